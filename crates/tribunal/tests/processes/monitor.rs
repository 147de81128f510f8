//! The monitoring page, from the decision log and a file of outcomes.

use std::fs;

use client::{Action, Answer, Application, Client, Gateways};
use cluster::config::{self, Token, Tokens};
use report::Monitoring;
use serde_json::Value;

use crate::support::*;

#[tokio::test]
async fn the_page_counts_real_applications_and_none_of_the_operators_questions() {
    let consortium = Consortium::without_standbys().await;
    consortium.train().await;
    let (customers, client) = (&consortium.customers()[..2000], consortium.client());
    let [file, groups, page] =
        ["outcomes.csv", "groups.csv", "page.html"].map(|name| consortium.cluster.dir.join(name));
    success(consortium.command(&["score", customers[0].as_str()]).await);
    success(consortium.command(&["explain", customers[0].as_str()]).await);
    success(consortium.command(&["load", "--rate", "100", "--seconds", "1"]).await);

    let ids: Vec<_> = (0..customers.len()).map(|at| format!("A-{at}")).collect();
    let apply =
        |(&customer, id)| Application { application_id: Some(id), ..Application::new(customer, false) };
    let applications: Vec<_> = customers.iter().zip(ids.iter().map(String::as_str)).map(apply).collect();
    // These are sent again below, and must count once.
    client.decide_all(&applications[900..1100]).await.unwrap();
    let mut answers = client.decide_all(&applications[..1000]).await.unwrap();
    success(consortium.command(&["refresh"]).await);
    answers.extend(client.decide_all(&applications[1000..]).await.unwrap());
    let defaults = |at: usize| consortium.world.defaults(at as u64);
    let rows: String = (0..1500).map(|at| format!("7,{},{}\n", ids[at], u8::from(defaults(at)))).collect();
    fs::write(&file, format!("customer_id,application_id,default\n{rows}7,A-1500,\n7,never sent,1\n"))
        .unwrap();

    let command = ["monitor", "--outcomes", text(&file), "--out", text(&page), "--json"];
    let monitoring: Monitoring = serde_json::from_str(&success(consortium.command(&command).await)).unwrap();
    assert_eq!(monitoring.unmatched_outcomes, 1);
    assert_eq!(count(&monitoring, None), 2000);
    assert_eq!(
        count(&monitoring, Some("refer")),
        answers.iter().filter(|it| it.action == Action::Refer).count() as u64
    );
    let outcomes = monitoring.outcomes.unwrap();
    let predicted = answers[..1500].iter().map(|answer| answer.risk.unwrap()).sum::<f64>() / 1500.0;
    assert_eq!(outcomes.default_rate, (0..1500).filter(|&at| defaults(at)).count() as f64 / 1500.0);
    assert!((outcomes.predicted_rate - predicted).abs() < 1e-9, "{outcomes:?}");
    let month = monitoring.months.values().max_by_key(|month| month.answers).unwrap();
    assert!(month.without_baseline == 0 && month.drift.unwrap() < 0.1, "{month:?}");
    assert!(fs::read_to_string(&page).unwrap().contains("1 outcomes are left out"));
    assert!(consortium.cluster.store("bank").join("baselines/1").exists());

    fs::write(&groups, format!("customer_id,band\n{},young\n", customers[0])).unwrap();
    let fairness: Value = consortium.json(&["review", "fairness", "--groups", text(&groups)]).await;
    assert_eq!(fairness["applications"], 2000);

    fs::write(&file, "application_id,default\nA-1,0\nA-1,1\n").unwrap();
    assert_fails_naming(
        consortium.command(&command).await,
        &["outcomes.csv", "`application_id`", "duplicate"],
    );
    fs::write(&file, "customer_id,default\n7,0\n").unwrap();
    assert_fails_naming(consortium.command(&command).await, &["no `application_id` column"]);
}

#[tokio::test]
async fn no_application_is_mistaken_for_another_with_the_same_id() {
    let consortium = Consortium::without_standbys().await;
    consortium.train().await;
    let [tokens_file, outcomes] =
        ["tokens.toml", "outcomes.csv"].map(|name| consortium.cluster.dir.join(name));
    let (mut tokens, token) = (config::read::<Tokens>(&tokens_file).unwrap(), "the token of a rival lender");
    tokens.tokens.push(Token { name: "rival".into(), token: token.into(), ..tokens.tokens[0].clone() });
    fs::write(&tokens_file, toml::to_string(&tokens).unwrap()).unwrap();
    let rival = Client::new(Gateways { token: token.into(), ..consortium.gateways() }).unwrap();
    let (own, customers) = (consortium.client(), consortium.customers());
    let apply = async |client: &Client, id, at: usize| {
        client
            .decide(&Application { application_id: Some(id), ..Application::new(customers[at], true) })
            .await
    };

    // The rival reuses one ID for a stranger, and one for the same customer. The last is only sent twice.
    let told = apply(&own, "A-1", 1).await.unwrap();
    for (id, at) in [("A-2", 2), ("A-3", 3), ("A-3", 4), ("A-4", 5), ("A-4", 5)] {
        apply(&own, id, at).await.unwrap();
    }
    eventually("the token is known", async || apply(&rival, "A-1", 0).await.is_ok()).await;
    apply(&rival, "A-2", 2).await.unwrap();
    fs::write(&outcomes, "application_id,default\nA-1,0\nA-2,0\nA-3,0\nA-4,1\n").unwrap();
    let monitor = ["monitor", "--outcomes", text(&outcomes), "--json", "--token", "trial"];
    eventually("the decisions are in the store", async || {
        let printed = consortium.command(&monitor[..4]).await.stdout;
        serde_json::from_slice(&printed).is_ok_and(|it| count(&it, None) == 7)
    })
    .await;

    let explain = async |how: &[&str]| consortium.command(&[&["explain"], how].concat()).await;
    for id in ["A-1", "A-2"] {
        assert_fails_naming(explain(&["--application-id", id]).await, &["rival", "trial", "--token"]);
    }
    assert_fails_naming(explain(&["--logged", customers[2].as_str()]).await, &["rival"]);
    assert_fails_naming(explain(&["--application-id", "A-3"]).await, &[customers[4].as_str(), "--logged"]);
    assert_fails_naming(
        consortium.command(&["notice", "write", "--application-id", "A-1"]).await,
        &["rival"],
    );
    success(explain(&["--application-id", "A-3", "--logged", customers[3].as_str()]).await);
    success(explain(&["--application-id", "A-4"]).await);
    assert_eq!(
        consortium.json::<Answer>(&["explain", "--application-id", "A-1", "--token", "trial"]).await,
        told
    );

    let groups = consortium.cluster.dir.join("groups.csv");
    fs::write(&groups, format!("customer_id,band\n{},young\n", customers[0])).unwrap();
    let fairness = ["review", "fairness", "--groups", text(&groups), "--token", "rival"];
    assert_eq!(consortium.json::<Value>(&fairness).await["applications"], 2);
    for (command, counted) in [(&monitor[..4], 1), (&monitor[..], 3)] {
        let output = consortium.command(command).await;
        let warning = format!("{} outcomes are left out", 4 - counted);
        assert!(String::from_utf8_lossy(&output.stderr).contains(&warning), "{output:?}");
        let monitoring: Monitoring = serde_json::from_slice(&output.stdout).unwrap();
        assert_eq!(monitoring.outcomes.unwrap().applications, counted);
    }
}

#[tokio::test]
async fn with_dates_a_loan_meets_its_prediction_only_at_the_horizon() {
    let consortium = Consortium::without_standbys().await;
    consortium.train().await;
    let [file, page] = ["outcomes.csv", "page.html"].map(|name| consortium.cluster.dir.join(name));
    let command = ["monitor", "--outcomes", text(&file), "--out", text(&page)];
    let monitor = async |more: &[&str]| consortium.json::<Monitoring>(&[&command, more].concat()).await;

    // A book from before the log has vintages by its own dates.
    let earlier = "A,1,2020-01-13,20200320\nB,0,2020-01-13,\nC,1,20 Feb 2020,2021-06-30\n";
    fs::write(&file, format!("application_id,default,applied_on,default_date\n{earlier}")).unwrap();
    let vintages = monitor(&[]).await.vintages.unwrap();
    assert_eq!(vintages.months["2020-01"].defaulted[..4], [0.0, 0.0, 0.5, 0.5]);
    assert_eq!((vintages.as_of.as_str(), vintages.months["2020-02"].defaulted.len()), ("2021-06-30", 16));

    // The table of loans has a null for a declined application, and other files for a running loan.
    fs::write(&file, format!("application_id,default,applied_on,default_date\n{earlier}D,,2020-01-12,\n"))
        .unwrap();
    assert_fails_naming(
        consortium.command(&command).await,
        &["\"D\"", "--nulls left-out", "--nulls running"],
    );
    for (meaning, loans) in [("left-out", 2), ("running", 3)] {
        assert_eq!(monitor(&["--nulls", meaning]).await.vintages.unwrap().months["2020-01"].loans, loans);
    }

    let ids = Vec::from_iter((0..400).map(|at| format!("A-{at}")));
    let apply =
        |(customer, id)| Application { application_id: Some(id), ..Application::new(customer, false) };
    let applications = consortium.customers().into_iter().zip(ids.iter().map(String::as_str)).map(apply);
    let answers = consortium.client().decide_all(&Vec::from_iter(applications)).await.unwrap();
    // One loan in ten defaults in its third month, and as many in their ninth. The rest are running.
    let day = |days| chrono::Utc::now().date_naive() + chrono::Days::new(days);
    let row = |at: usize| match at % 10 {
        0 => format!("A-{at},1,{}\n", day(75)),
        1 => format!("A-{at},1,{}\n", day(260)),
        _ => format!("A-{at},,\n"),
    };
    let rows = format!("application_id,default,default_date\n{}", String::from_iter((0..400).map(row)));
    fs::write(&file, &rows).unwrap();
    let running = async |more: &[&str]| monitor(&[&["--nulls", "running"], more].concat()).await;
    let young = running(&[]).await;
    assert_eq!((young.outcomes, young.vintages.unwrap().young), (None, 400));
    let at_six = running(&["--horizon", "6"]).await.outcomes.unwrap();
    assert_eq!((at_six.applications, at_six.default_rate), (400, 0.1));
    let at_twelve = running(&["--as-of", &day(370).to_string(), "--challenger", "1"]).await;
    assert_eq!(at_twelve.outcomes.unwrap().default_rate, 0.2);
    assert_eq!(at_twelve.challenge.unwrap().challenger_outcomes.unwrap().default_rate, 0.2);
    assert!(fs::read_to_string(&page).unwrap().contains("Defaults by months on book"));

    // Unless the lender says so, a declined application with a null made no loan.
    let is_declined = |at: usize| answers[at].action == client::Action::Decline;
    let (declined, lent) = (|at| format!("A-{at},,\n"), (0..400).filter(|&at| !is_declined(at)).count());
    let all = (0..400).map(|at| if is_declined(at) { declined(at) } else { row(at) });
    fs::write(&file, format!("application_id,default,default_date\n{}", String::from_iter(all))).unwrap();
    let obeyed = monitor(&["--horizon", "6"]).await;
    assert!(lent < 400);
    assert_eq!(
        (obeyed.outcomes.unwrap().applications, obeyed.vintages.unwrap().nulls_left_out),
        (lent, 400 - lent)
    );

    // Beside later loans that were repaid, the log shows what the nulls are.
    let with_day = |at: usize| format!("A-{at},,,{}\n", day(0));
    let ended = format!("R,0,,{}\nX,1,{},{}\n", day(9), day(300), day(9));
    let nulls = String::from_iter((0..400).map(with_day));
    fs::write(&file, format!("application_id,default,default_date,applied_on\n{nulls}{ended}")).unwrap();
    assert_eq!(monitor(&["--horizon", "6"]).await.outcomes.unwrap().applications, lent);

    // A mistyped year or two ages no loan.
    for strays in [format!("X,1,{}\n", day(600)), "X,1,2999-01-01\nY,1,2999-02-01\n".into()] {
        fs::write(&file, format!("{rows}{strays}")).unwrap();
        let vintages = running(&[]).await.vintages.unwrap();
        assert_eq!((vintages.as_of, vintages.young), (day(260).to_string(), 400));
    }
    for (line, words) in [
        ("X,1,\n", ["\"X\"", "no `default_date`"]),
        ("X,0,2020-01-01\n", ["\"X\"", "`default` is 0"]),
        ("X,1,soon\n", ["row 401", "`default_date`"]),
        ("X,1,9999-12-31\n", ["\"X\"", "--as-of"]),
    ] {
        fs::write(&file, format!("{rows}{line}")).unwrap();
        assert_fails_naming(consortium.command(&command).await, &words);
    }
    fs::write(&file, "application_id,default\nA-1,0\n").unwrap();
    let undated = consortium.command(&[&command[..], &["--horizon", "6"]].concat()).await;
    assert_fails_naming(undated, &["--horizon", "`default_date`"]);
}

#[tokio::test]
async fn a_products_page_has_only_its_own_applications_outcomes_and_baseline() {
    let consortium = crate::products::selling_two_products(&["held_out = 0.3"]).await;
    let (ids, product) =
        (Vec::from_iter((0..3000).map(|at| format!("A-{at}"))), |at| ["card", "auto", "auto"][at % 3]);
    let apply = |(at, customer): (usize, _)| Application {
        application_id: Some(&ids[at]),
        product: Some(product(at)),
        ..Application::new(customer, false)
    };
    let applications = consortium.customers().into_iter().take(ids.len()).enumerate().map(apply);
    let answers = consortium.client().decide_all(&Vec::from_iter(applications)).await.unwrap();
    let file = consortium.cluster.dir.join("outcomes.csv");
    let rows = String::from_iter((0..3000).map(|at| format!("A-{at},{}\n", u8::from(at % 30 == 0))));
    fs::write(&file, format!("application_id,default\n{rows}")).unwrap();

    let of = |product| ["monitor", "--outcomes", text(&file), "--product", product];
    let cards: Monitoring = consortium.json(&of("card")).await;
    let outcomes = cards.outcomes.unwrap();
    let predicted = answers.iter().step_by(3).map(|answer| answer.risk.unwrap()).sum::<f64>() / 1000.0;
    assert_eq!((count(&cards, None), cards.unmatched_outcomes, outcomes.default_rate), (1000, 0, 0.1));
    assert!((outcomes.predicted_rate - predicted).abs() < 1e-9, "{outcomes:?}");
    assert!(cards.months.values().all(|month| month.without_baseline == 0), "{cards:?}");
    assert_fails_naming(consortium.command(&of("boat")).await, &["`boat`", "auto", "card"]);

    let earlier = "X,1,card,2020-01-05,2020-02-01\nY,0,card,2020-01-05,\nZ,1,auto,2020-01-05,2021-03-01\n";
    fs::write(&file, format!("application_id,default,product,applied_on,default_date\n{earlier}")).unwrap();
    let vintages = consortium.json::<Monitoring>(&of("card")).await.vintages.unwrap();
    assert_eq!((vintages.months["2020-01"].loans, vintages.months["2020-01"].defaulted[12]), (2, 0.5));
}

/// The answers of all months, or only those with one action.
fn count(monitoring: &Monitoring, action: Option<&str>) -> u64 {
    monitoring.months.values().map(|month| action.map_or(month.answers, |action| month.actions[action])).sum()
}
