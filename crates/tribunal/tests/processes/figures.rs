//! The figures of `report`, `monitor` and `review`, each held to a computation from the answers that clients got.

use std::{
    collections::{BTreeMap, HashSet},
    fs,
    path::Path,
};

use charter::CustomerId;
use chrono::{Days, Utc};
use client::{Action, AlertKind, Answer, Application, Client, Gateways, Prediction, Status};
use cluster::config::{self, Token, Tokens};
use data::synth;
use local::Records;
use report::{Figures, Monitoring, Report};
use serde_json::Value;

use crate::{products::with_products, support::*};

const SENDERS: [&str; 3] = ["insurer", "payroll", "telecom"];
const ACTIONS: [Action; 4] = [Action::Approve, Action::ApproveLimited, Action::Decline, Action::Refer];
const BROKER: &str = "the token of a broker";

/// One application, with its last answer.
#[derive(Clone)]
struct Loan {
    id: String,
    customer: CustomerId,
    product: String,
    token: &'static str,
    defaults: bool,
    answer: Answer,
}

impl Loan {
    fn risk(&self) -> f64 {
        self.answer.risk.unwrap()
    }

    fn has_no_record(&self) -> bool {
        self.answer.alerts.iter().any(|it| it.kind == AlertKind::NoRecord)
    }

    fn is_alerted_on(&self, member: &str) -> bool {
        self.answer.alerts.iter().any(|it| it.member.as_deref() == Some(member))
    }
}

#[track_caller]
fn assert_near(told: impl Into<Option<f64>>, true_value: f64) {
    match told.into() {
        Some(told) => assert!((told - true_value).abs() < 1e-5, "{told} was told, and {true_value} is true"),
        None => assert!(true_value.is_nan(), "nothing was told, and {true_value} is true"),
    }
}

fn mean<'a>(loans: impl IntoIterator<Item = &'a Loan>, of: impl Fn(&Loan) -> f64) -> f64 {
    let values = Vec::from_iter(loans.into_iter().map(of));
    values.iter().sum::<f64>() / values.len() as f64
}

fn share<'a>(loans: impl IntoIterator<Item = &'a Loan>, is_so: impl Fn(&Loan) -> bool) -> f64 {
    mean(loans, |it| f64::from(is_so(it)))
}

fn those(loans: &[Loan], is_chosen: impl Fn(&Loan) -> bool) -> Vec<Loan> {
    loans.iter().filter(|it| is_chosen(it)).cloned().collect()
}

/// By comparing every defaulted loan with every repaid one.
fn auc(loans: &[Loan], risk: impl Fn(&Loan) -> f64) -> f64 {
    let repaid = Vec::from_iter(loans.iter().filter(|it| !it.defaults).map(&risk));
    let beaten = |loan: &Loan| {
        let own = risk(loan);
        repaid.iter().map(|&it| f64::from(own > it) + f64::from(own == it) / 2.0).sum::<f64>()
            / repaid.len() as f64
    };
    mean(loans.iter().filter(|it| it.defaults), beaten)
}

/// Takes every other customer's row out of some members' tables, and leaves those rows in `folder`.
fn hold_back(consortium: &Consortium, folder: &Path) {
    let late = HashSet::<_>::from_iter(consortium.customers().into_iter().step_by(2));
    for member in SENDERS {
        let (file, sent) = (consortium.file(member), folder.join(format!("{member}.parquet")));
        let table = Records::read(&file).unwrap();
        for (file, is_late) in [(sent, true), (file, false)] {
            let part = table.customers().unwrap().into_iter().filter(|it| late.contains(it) == is_late);
            table.borrowed(part.map(|it| (it, it))).unwrap().write(&file).unwrap();
        }
    }
}

/// Sends those rows as updates, and withdraws a few others. The tables go on lacking all of that.
async fn send(consortium: &Consortium, folder: &Path) {
    let (withdrawals, gone) =
        (folder.join("withdrawals.ndjson"), consortium.customers().into_iter().skip(1).step_by(20));
    let withdrawal = |customer| format!("{{\"customer_id\": \"{customer}\", \"__deleted\": true}}\n");
    fs::write(&withdrawals, String::from_iter(gone.map(withdrawal))).unwrap();
    for member in SENDERS {
        for file in [&folder.join(format!("{member}.parquet")), &withdrawals] {
            success(consortium.command(&["update", "--member", member, text(file)]).await);
        }
        state_contained(consortium, member, 0);
    }
}

fn state_contained(consortium: &Consortium, member: &str, position: u64) {
    let description = format!("source = '{member}.parquet'\ncontains_updates = {position}\n");
    fs::write(consortium.settings.data.join(format!("{member}.toml")), description).unwrap();
}

/// Every customer applies for the product of their past loan, and every fifth through a broker.
async fn apply(consortium: &Consortium) -> Vec<Loan> {
    let (table, mut loans) = (Records::read(&consortium.file("bank")).unwrap(), Vec::new());
    let [products, labels] = ["product", "default"].map(|it| table.texts(it).unwrap());
    let customers = table.customers().unwrap();
    let ids = Vec::from_iter((0..customers.len()).map(|at| format!("A-{at}")));
    let broker = Client::new(Gateways { token: BROKER.into(), ..consortium.gateways() }).unwrap();
    for (client, token) in [(consortium.client(), "trial"), (broker, "broker")] {
        let own = Vec::from_iter((0..ids.len()).filter(|at| (at % 5 == 0) == (token == "broker")));
        let applications = Vec::from_iter(own.iter().map(|&at| Application {
            application_id: Some(&ids[at]),
            product: Some(&products[at]),
            ..Application::new(customers[at], true)
        }));
        eventually("the token is known", async || client.decide(&applications[0]).await.is_ok()).await;
        for (at, answer) in own.into_iter().zip(client.decide_all(&applications).await.unwrap()) {
            assert!(answer.status.is_full(), "{answer:?}");
            let (id, product, defaults) =
                (ids[at].clone(), products[at].clone(), ["1", "true"].contains(&&*labels[at]));
            loans.push(Loan { id, customer: customers[at], product, token, defaults, answer });
        }
    }
    loans
}

/// Those of whom the members are sent no label.
async fn held_out(consortium: &Consortium, loans: &[Loan]) -> Vec<Loan> {
    let file = consortium.cluster.dir.join("labels.parquet");
    success(consortium.command(&["export", "labels", "--out", text(&file)]).await);
    let labels = Records::read(&file).unwrap();
    let labels = labels.customers().unwrap().into_iter().zip(labels.texts("default").unwrap());
    let taught = HashSet::<_>::from_iter(labels.filter(|(_, label)| !label.is_empty()).map(|it| it.0));
    those(loans, |it| !taught.contains(&it.customer))
}

fn check_report(figures: &Figures, loans: &[Loan]) {
    assert_eq!([figures.customers, figures.labelled], [loans.len(); 2]);
    assert_near(figures.default_rate, share(loans, |it| it.defaults));
    assert_near(figures.no_record, share(loans, Loan::has_no_record));

    let served = figures.served.as_ref().unwrap();
    assert_near(served.auc, auc(loans, Loan::risk));
    assert_near(served.gini, 2.0 * auc(loans, Loan::risk) - 1.0);
    let above =
        |risk, defaults| share(loans.iter().filter(|it| it.defaults == defaults), |it| it.risk() >= risk);
    let gaps = loans.iter().map(|it| (above(it.risk(), true) - above(it.risk(), false)).abs());
    assert_near(served.ks, gaps.fold(0.0, f64::max));
    let bench = |loan: &Loan| loan.answer.panels.as_ref().unwrap().last().unwrap().risk;
    assert_near(figures.bench.as_ref().unwrap().auc, auc(loans, bench));
    assert_near(figures.calibration.as_ref().unwrap().mean_risk, mean(loans, Loan::risk));
    let offered = |loan: &Loan| loan.answer.offer.as_ref().unwrap().risk;
    assert_near(figures.offer_calibration.as_ref().unwrap().mean_risk, mean(loans, offered));

    let (at, approved) = (figures.at_cutoff, |it: &Loan| it.answer.prediction == Some(Prediction::Approve));
    let certified = |it: &Loan| it.answer.status == Status::Certified;
    assert_near(at.approvals, share(loans, approved));
    assert_near(at.certified_approvals, share(loans, |it| certified(it) && approved(it)));
    assert_near(at.certified_declines, share(loans, |it| certified(it) && !approved(it)));
    assert_near(at.default_rate, share(&those(loans, approved), |it| it.defaults));
    assert_near(
        at.certified_default_rate,
        share(&those(loans, |it| certified(it) && approved(it)), |it| it.defaults),
    );

    let policy = figures.as_served().unwrap();
    for (told, action) in
        [policy.approve, policy.approve_limited, policy.decline, policy.refer].into_iter().zip(ACTIONS)
    {
        assert_near(told, share(loans, |it| it.answer.action == action));
    }
    let lent = |it: &Loan| match it.answer.action {
        Action::Approve | Action::ApproveLimited => it.answer.offer.as_ref().unwrap().limit,
        Action::Decline | Action::Refer => 0.0,
    };
    assert_near(policy.default_rate, share(&those(loans, |it| lent(it) > 0.0), |it| it.defaults));
    assert_near(policy.book.repaid, mean(loans, |it| lent(it) * f64::from(!it.defaults)));
    assert_near(policy.book.defaulted, mean(loans, |it| lent(it) * f64::from(it.defaults)));
    for member in &figures.members {
        assert_near(member.alerted, share(loans, |it| it.is_alerted_on(&member.name)));
        assert_near(member.could_flip, share(loans, |it| it.answer.could_flip.contains(&member.name)));
    }
    let referred: f64 = figures.by_holders.iter().map(|it| it.share * it.referred).sum();
    assert_near(referred, policy.refer);
}

/// The lender overrides one decline in three, and lends to everyone whom it was not told to decline. A loan that has not
/// defaulted has a null, unless it was an override. So does an application that made no loan.
async fn check_monitor(consortium: &Consortium, loans: &[Loan], baselines: &BTreeMap<Option<&str>, Figures>) {
    let (file, today) = (consortium.cluster.dir.join("outcomes.csv"), Utc::now().date_naive());
    let is_declined = |it: &Loan| it.answer.action == Action::Decline;
    let is_lent = |it: &Loan| !is_declined(it) || it.id.ends_with(['1', '4', '7']);
    // These default in their second month, and the others in their ninth.
    let is_early = |it: &Loan| it.defaults && !it.id.ends_with(['0', '1']);
    let row = |it: &Loan| {
        let outcome = match (is_lent(it), it.defaults) {
            (true, true) => format!("1,{}", today + Days::new(if is_early(it) { 45 } else { 260 })),
            (true, false) if is_declined(it) => "0,".into(),
            _ => ",".into(),
        };
        format!("{},{},{today},{outcome}\n", it.id, it.product)
    };
    let rows = String::from_iter(loans.iter().map(row));
    fs::write(&file, format!("application_id,product,applied_on,default,default_date\n{rows}")).unwrap();
    assert!(loans.iter().any(|it| is_declined(it) && is_lent(it) && it.defaults));

    for (token, product) in
        [(None, None), (Some("broker"), None), (None, Some("card")), (Some("trial"), Some("auto"))]
    {
        let as_of = (today + Days::new(370)).to_string();
        let mut command = vec![
            "monitor",
            "--outcomes",
            text(&file),
            "--horizon",
            "6",
            "--as-of",
            &as_of,
            "--challenger",
            "3",
        ];
        command.extend(token.into_iter().flat_map(|it| ["--token", it]));
        command.extend(product.into_iter().flat_map(|it| ["--product", it]));
        let told: Monitoring = consortium.json(&command).await;
        let asked = those(loans, |it| {
            token.is_none_or(|name| name == it.token) && product.is_none_or(|name| name == it.product)
        });
        for action in ACTIONS {
            let counted: u64 = told.months.values().map(|it| it.actions[&action.to_string()]).sum();
            assert_eq!(counted as usize, those(&asked, |it| it.answer.action == action).len(), "{command:?}");
        }
        // At the turn of a month, the applicants are split in a way that only the log knows.
        if let [month] = Vec::from_iter(told.months.values())[..] {
            assert_near(month.drift, drift(&baselines[&product], &asked));
        }

        let lent = those(&asked, is_lent);
        let judged = Vec::from_iter(lent.iter().map(|it| Loan { defaults: is_early(it), ..it.clone() }));
        let outcomes = told.outcomes.unwrap();
        assert_eq!((outcomes.applications, told.ambiguous_outcomes), (lent.len(), 0), "{command:?}");
        assert_near(outcomes.default_rate, share(&judged, |it| it.defaults));
        assert_near(outcomes.predicted_rate, mean(&judged, Loan::risk));
        assert_near(
            outcomes.standard_error,
            (mean(&judged, |it| it.risk() * (1.0 - it.risk())) / lent.len() as f64).sqrt(),
        );
        assert_near(outcomes.auc, auc(&judged, Loan::risk));

        let challenge = told.challenge.unwrap();
        let unchanged: u64 = challenge.actions.iter().map(|(served, other)| other[served]).sum();
        assert_eq!(unchanged as usize, asked.len(), "a version disagrees with itself: {challenge:?}");
        assert_near(challenge.challenger_outcomes.unwrap().predicted_rate, outcomes.predicted_rate);

        let vintages = told.vintages.unwrap();
        let in_doubt = those(&lent, |it| it.answer.action == Action::Refer && !it.defaults).len();
        assert_eq!(
            [vintages.nulls_left_out, vintages.nulls_in_doubt, vintages.young],
            [asked.len() - lent.len(), in_doubt, 0]
        );
        let vintage = &vintages.months[&today.format("%Y-%m").to_string()];
        assert_eq!((vintage.loans, vintage.defaulted.len()), (lent.len(), 12));
        for (age, &defaulted) in (1..).zip(&vintage.defaulted) {
            assert_near(defaulted, share(&lent, |it| age >= 2 && is_early(it) || age >= 9 && it.defaults));
        }
    }
}

/// The population stability index, with each risk spread over the bands by a logistic curve of a tenth of a log-odds.
fn drift(figures: &Figures, loans: &[Loan]) -> f64 {
    let (baseline, log_odds) = (figures.baseline.as_ref().unwrap(), |risk: f64| (risk / (1.0 - risk)).ln());
    let below =
        |edge: f64| mean(loans, |it| 1.0 / (1.0 + (10.0 * (log_odds(it.risk()) - log_odds(edge))).exp()));
    let edges = Vec::from_iter([0.0].into_iter().chain(baseline.up_to.map(below)));
    let term = |(band, expected): (&[f64], f64)| {
        let [found, expected] = [band[1] - band[0], expected].map(|it| it.max(1e-4));
        (found - expected) * (found / expected).ln()
    };
    edges.windows(2).zip(baseline.shares).map(term).sum()
}

async fn check_reviews(consortium: &Consortium, loans: &[Loan]) {
    let file = consortium.cluster.dir.join("groups.csv");
    let group = |it: &Loan| match (it.id.ends_with("00"), it.defaults) {
        (true, _) => "unknown",
        (false, true) => "Y",
        (false, false) => "N",
    };
    let row = |it: &Loan| {
        let spelled = if it.id.ends_with('3') {
            group(it).replace('Y', "yes").replace('N', "no")
        } else {
            group(it).into()
        };
        format!("{},{spelled}\n", it.customer)
    };
    fs::write(&file, format!("customer_id,group\n{}", String::from_iter(loans.iter().map(row)))).unwrap();
    for token in ["trial", "broker"] {
        let told: Value =
            consortium.json(&["review", "fairness", "--groups", text(&file), "--token", token]).await;
        let (attribute, asked) = (&told["attributes"]["group"], those(loans, |it| it.token == token));
        assert_eq!([&told["applications"], &told["unmatched"]], [asked.len(), 0]);
        let rate = |name: &str, action| {
            share(&those(&asked, |it| group(it) == name), |it| it.answer.action == action)
        };
        let large = ["N", "Y", "unknown"]
            .into_iter()
            .filter(|&name| those(&asked, |it| group(it) == name).len() >= 30);
        let reference =
            large.max_by(|a, b| rate(a, Action::Approve).total_cmp(&rate(b, Action::Approve))).unwrap();
        assert_eq!(attribute["reference"], reference);
        for (name, told) in attribute["groups"].as_object().unwrap() {
            assert_eq!(told["applications"], those(&asked, |it| group(it) == name).len());
            for action in ACTIONS {
                let [rate, base] = [name, reference].map(|it| rate(it, action));
                assert_near(told["rates"][action.to_string()].as_f64(), rate);
                assert_near(
                    told["ratios"][action.to_string()].as_f64(),
                    if base > 0.0 { rate / base } else { f64::NAN },
                );
            }
        }
    }

    let mut told = Value::Null;
    eventually("the page has its sheets", async || {
        told = consortium.json(&["review", "members"]).await;
        told["answers"] == loans.len()
    })
    .await;
    for member in consortium.world.members() {
        let could_flip = |it: &Loan| it.answer.could_flip.iter().any(|it| it == member);
        let dissents = |it: &Loan| it.answer.could_flip.len() == 4 && !could_flip(it);
        let marked =
            [those(loans, could_flip), those(loans, dissents), those(loans, |it| it.is_alerted_on(member))];
        for (mark, marked) in ["could_flip", "dissent", "alerted"].into_iter().zip(marked) {
            let count = told["members"][member]["marks"][mark].as_u64().unwrap_or_default();
            assert_eq!(count as usize, marked.len(), "{mark} of {member}");
        }
    }
}

#[tokio::test]
async fn every_figure_follows_from_the_answers_with_products_tokens_updates_and_overridden_declines() {
    let terms = [
        "products = { card = { cutoff = 0.2 }, auto = { cutoff = 0.06 } }",
        "privacy.label_epsilon = 5",
        "policy.flagged = 'offer'",
        "serving.presence_ms = 10000",
        "held_out = 0.3",
    ];
    let consortium = with_products(synth::Settings { unlabelled: 0.0, ..small_world() }, &terms).await;
    let (sent, tokens_file) = (tempfile::tempdir().unwrap(), consortium.cluster.dir.join("tokens.toml"));
    let mut tokens = config::read::<Tokens>(&tokens_file).unwrap();
    tokens.tokens.push(Token { name: "broker".into(), token: BROKER.into(), ..tokens.tokens[0].clone() });
    fs::write(&tokens_file, toml::to_string(&tokens).unwrap()).unwrap();
    hold_back(&consortium, sent.path());
    consortium.train().await;
    // Each application is sent again below, and counts by its last answer.
    let before = apply(&consortium).await;
    send(&consortium, sent.path()).await;
    // The first of these raises new alerts on the updates, and the second keeps them.
    for _ in 0..2 {
        success(consortium.command(&["refresh"]).await);
    }
    let loans = apply(&consortium).await;
    assert!(
        share(&before, Loan::has_no_record) > 0.4
            && (0.04..0.1).contains(&share(&loans, Loan::has_no_record))
    );

    let (held_out, mut figures) = (held_out(&consortium, &loans).await, BTreeMap::new());
    for product in [None, Some("auto"), Some("card")] {
        let command = Vec::from_iter(
            ["report"].into_iter().chain(product.into_iter().flat_map(|it| ["--product", it])),
        );
        let report: Report = consortium.json(&command).await;
        assert_eq!(report.unseen_updates, Some(0.0));
        check_report(
            report.figures.as_ref().unwrap(),
            &those(&held_out, |it| product.is_none_or(|name| name == it.product)),
        );
        figures.insert(product, report.figures.unwrap());
    }
    check_monitor(&consortium, &loans, &figures).await;
    check_reviews(&consortium, &loans).await;

    // New towers embed no update before they are signed. The report says so, and still knows who holds a record.
    success(consortium.command(&["train", "--epochs", "1"]).await);
    let report: Report = consortium.json(&["report"]).await;
    assert!(report.unseen_updates.unwrap() > 0.4, "{:?}", report.unseen_updates);
    assert_near(report.figures.unwrap().no_record, share(&held_out, Loan::has_no_record));
}

#[tokio::test]
async fn a_report_refers_as_many_for_no_record_as_gateways_do() {
    let sent = tempfile::tempdir().unwrap();
    let consortium = Consortium::up_with(small_world(), |settings| {
        settings.replicas = 1;
        let customers = Records::read(&settings.data.join("bank.parquet")).unwrap().customers().unwrap();
        let late = std::collections::HashSet::<_>::from_iter(customers.into_iter().step_by(2));
        for name in SENDERS.map(|member| format!("{member}.parquet")) {
            let table = Records::read(&settings.data.join(&name)).unwrap();
            for (folder, is_late) in [(sent.path(), true), (&settings.data, false)] {
                let part = table.customers().unwrap().into_iter().filter(|it| late.contains(it) == is_late);
                table.borrowed(part.map(|it| (it, it))).unwrap().write(&folder.join(&name)).unwrap();
            }
        }
    })
    .await;
    consortium.train().await;
    for member in SENDERS {
        let file = sent.path().join(format!("{member}.parquet"));
        success(consortium.command(&["update", "--member", member, text(&file)]).await);
        fs::write(
            consortium.settings.data.join(format!("{member}.toml")),
            format!("source = '{member}.parquet'\ncontains_updates = 0\n"),
        )
        .unwrap();
    }
    success(consortium.command(&["refresh"]).await);
    let answers = consortium.answers().await;
    let referred =
        answers.iter().filter(|it| it.alerts.iter().any(|alert| alert.kind == AlertKind::NoRecord));
    let served = referred.count() as f64 / answers.len() as f64;
    let told = consortium.json::<Report>(&["report"]).await.figures.unwrap().no_record.unwrap();
    assert!(told < served + 0.1, "a report leaves out the rows that are still updates: {told}, not {served}");
}

/// A trained consortium whose reports are for about 1,800 customers.
async fn trained() -> Consortium {
    let terms = ["privacy.label_epsilon = 5", "serving.presence_ms = 10000", "held_out = 0.3"];
    let consortium = Consortium::under(synth::Settings { unlabelled: 0.0, ..small_world() }, &terms).await;
    consortium.train().await;
    consortium
}

/// The served version's figures, and what gateways answer for the same customers.
async fn told_and_served(consortium: &Consortium) -> (Figures, Vec<Loan>) {
    let loan = |(customer, answer): (CustomerId, Answer)| {
        assert!(answer.status.is_full(), "{answer:?}");
        Loan { id: String::new(), customer, product: String::new(), token: "", defaults: false, answer }
    };
    let loans = Vec::from_iter(consortium.customers().into_iter().zip(consortium.answers().await).map(loan));
    (consortium.json::<Report>(&["report"]).await.figures.unwrap(), held_out(consortium, &loans).await)
}

/// Sends a file of updates, and returns its position.
async fn update(consortium: &Consortium, member: &str, file: &Path) -> u64 {
    let sent: Value = consortium.json(&["update", "--member", member, text(file)]).await;
    sent["position"].as_u64().unwrap()
}

/// Payroll sends every customer the next one's row, and then their own again. Its table contains neither.
async fn with_replays_among_updates() -> Consortium {
    let (consortium, folder) = (trained().await, tempfile::tempdir().unwrap());
    let (table, wrong) =
        (Records::read(&consortium.file("payroll")).unwrap(), folder.path().join("wrong.parquet"));
    let customers = table.customers().unwrap();
    table.borrowed(customers.windows(2).map(|it| (it[0], it[1]))).unwrap().write(&wrong).unwrap();
    for file in [wrong, consortium.file("payroll")] {
        update(&consortium, "payroll", &file).await;
    }
    state_contained(&consortium, "payroll", 0);
    consortium
}

/// The share of the held-out customers with an alert on payroll, in the report and at the gateways.
async fn alerted_on_payroll(consortium: &Consortium) -> (f64, f64) {
    let (told, served) = told_and_served(consortium).await;
    let told = told.members.into_iter().find(|it| it.name == "payroll").unwrap().alerted;
    (told, share(&served, |it| it.is_alerted_on("payroll")))
}

#[tokio::test]
async fn a_report_has_the_alerts_that_its_own_version_raises_on_updates() {
    let consortium = with_replays_among_updates().await;
    success(consortium.command(&["refresh"]).await);
    let (told, served) = alerted_on_payroll(&consortium).await;
    assert!(served > 0.05, "{served}");
    assert_near(told, served);
}

#[tokio::test]
async fn a_report_lacks_the_alerts_on_updates_that_its_run_clears() {
    let consortium = with_replays_among_updates().await;
    // This raises all that a new version would, so that the clearing leaves none.
    success(consortium.command(&["refresh"]).await);
    success(consortium.command(&["repair", "clear-alerts", "--member", "payroll", "--all"]).await);
    let (told, served) = alerted_on_payroll(&consortium).await;
    assert!(served < 0.02, "{served}");
    assert_near(told, served);
}

/// Three members withdraw the records of two groups in turn, and a refresh has their embedders send both withdrawals at once.
/// Their next tables contain the first withdrawals alone, and have a record of everyone. Returns the two groups.
async fn withdraw_twice(consortium: &Consortium) -> [Vec<CustomerId>; 2] {
    let (folder, customers) = (tempfile::tempdir().unwrap(), consortium.customers());
    let (groups, mut firsts) = ([customers[..900].to_vec(), customers[900..1500].to_vec()], Vec::new());
    for member in SENDERS {
        for (nth, group) in groups.iter().enumerate() {
            let file = folder.path().join("withdrawals.ndjson");
            let withdrawal = |it| format!("{{\"customer_id\": \"{it}\", \"__deleted\": true}}\n");
            fs::write(&file, String::from_iter(group.iter().map(withdrawal))).unwrap();
            firsts.extend(Some(update(consortium, member, &file).await).filter(|_| nth == 0));
        }
        state_contained(consortium, member, 0);
    }
    success(consortium.command(&["refresh"]).await);
    for (member, first) in SENDERS.into_iter().zip(firsts) {
        // The first group's new rows are each other's.
        let table = Records::read(&consortium.file(member)).unwrap();
        let next = BTreeMap::from_iter(groups[0].windows(2).map(|it| (it[0], it[1])));
        let pairs = table.customers().unwrap().into_iter().map(|it| (it, *next.get(&it).unwrap_or(&it)));
        table.borrowed(pairs).unwrap().write(&consortium.file(member)).unwrap();
        state_contained(consortium, member, first);
    }
    groups
}

#[tokio::test]
async fn a_report_counts_just_the_withdrawals_that_the_tables_do_not_contain() {
    let consortium = trained().await;
    let groups = withdraw_twice(&consortium).await;
    // Even new towers' embedding of no record is known, so their report has the risks too.
    let accepted = SENDERS.map(|member| ["--accept-data-change", member]);
    for command in [[&["refresh"], accepted.as_flattened()].concat(), vec!["train", "--epochs", "1"]] {
        success(consortium.command(&command).await);
        let (told, served) = told_and_served(&consortium).await;
        let referred = |group: &[CustomerId]| {
            share(&those(&served, |it| group.contains(&it.customer)), Loan::has_no_record)
        };
        assert!(referred(&groups[0]) < 0.1 && referred(&groups[1]) > 0.9);
        assert_near(told.no_record, share(&served, Loan::has_no_record));
        assert_near(told.calibration.unwrap().mean_risk, mean(&served, Loan::risk));
    }
}

/// Writes the rows of a `table` for which `is_chosen` holds.
fn write_part(table: &Records, file: &Path, is_chosen: impl Fn(&CustomerId) -> bool) {
    let part = table.customers().unwrap().into_iter().filter(is_chosen);
    table.borrowed(part.map(|it| (it, it))).unwrap().write(file).unwrap();
}

async fn withdraw(consortium: &Consortium, member: &str, customers: &[CustomerId]) {
    let file = consortium.cluster.dir.join("withdrawals.ndjson");
    let withdrawal = |it| format!("{{\"customer_id\": \"{it}\", \"__deleted\": true}}\n");
    fs::write(&file, String::from_iter(customers.iter().map(withdrawal))).unwrap();
    update(consortium, member, &file).await;
}

/// Refreshes, and returns the report with the answers for those of the held-out customers whom gateways know.
async fn refreshed(consortium: &Consortium) -> (Report, Vec<Loan>) {
    let accepted = ["bank", "insurer", "payroll", "telecom"].map(|member| ["--accept-data-change", member]);
    success(consortium.command(&[&["refresh"], accepted.as_flattened()].concat()).await);
    let loan = |(customer, answer): (CustomerId, Answer)| Loan {
        id: String::new(),
        customer,
        product: String::new(),
        token: "",
        defaults: false,
        answer,
    };
    let loans = Vec::from_iter(consortium.customers().into_iter().zip(consortium.answers().await).map(loan));
    let known = those(&loans, |it| it.answer.risk.is_some());
    (consortium.json(&["report"]).await, held_out(consortium, &known).await)
}

#[track_caller]
fn assert_is_for(report: &Report, loans: &[Loan]) {
    let figures = report.figures.as_ref().unwrap();
    assert_eq!(figures.customers, loans.len());
    assert_near(figures.no_record, share(loans, Loan::has_no_record));
    assert_near(figures.calibration.as_ref().unwrap().mean_risk, mean(loans, Loan::risk));
}

#[tokio::test]
async fn a_report_agrees_with_gateways_on_every_customer_that_it_does_not_call_unseen() {
    let terms = ["privacy.label_epsilon = 5", "serving.presence_ms = 10000", "held_out = 0.3"];
    let consortium = Consortium::under(synth::Settings { unlabelled: 0.0, ..small_world() }, &terms).await;
    let (customers, sent) = (consortium.customers(), consortium.cluster.dir.join("sent.parquet"));
    let [by_table, by_update, gone] = [0, 300, 600].map(|from| &customers[from..from + 300]);
    let table = |member| Records::read(&consortium.file(member)).unwrap();
    let (banks, tables) = (table("bank"), SENDERS.map(|member| (member, table(member))));
    for member in SENDERS.into_iter().chain(["bank"]) {
        write_part(&table(member), &consortium.file(member), |it| !customers[..600].contains(it));
    }
    consortium.train().await;

    // One group comes by the bank's table, and the members' rows for it wait in their logs. Another comes by the bank's update and
    // the members' tables, and the members then withdraw it. The bank withdraws a third.
    write_part(&banks, &sent, |it| by_update.contains(it));
    state_contained(&consortium, "bank", update(&consortium, "bank", &sent).await);
    banks.write(&consortium.file("bank")).unwrap();
    let is_answered = async || consortium.answers().await[300..600].iter().all(|it| it.status.is_full());
    eventually("every member has answered the additions", is_answered).await;
    withdraw(&consortium, "bank", gone).await;
    let mut positions = Vec::new();
    for (member, table) in &tables {
        write_part(table, &consortium.file(member), |it| !by_table.contains(it));
        state_contained(&consortium, member, 0);
        write_part(table, &sent, |it| by_table.contains(it));
        positions.push(update(&consortium, member, &sent).await);
        withdraw(&consortium, member, by_update).await;
    }
    let (report, served) = refreshed(&consortium).await;
    assert!(served.iter().all(|it| !gone.contains(&it.customer)));
    assert!(share(&those(&served, |it| by_update.contains(&it.customer)), Loan::has_no_record) > 0.9);
    assert_is_for(&report, &those(&served, |it| !by_table.contains(&it.customer)));
    assert_near(report.unseen_updates, share(&served, |it| by_table.contains(&it.customer)));

    // A table contains the rows that waited, and then the one before it is put back. No entry has those rows any more.
    let (member, table) = &tables[0];
    for (contained, has_gone_back) in [(positions[0], false), (0, true), (0, false)] {
        write_part(table, &consortium.file(member), |it| contained > 0 || !by_table.contains(it));
        state_contained(&consortium, member, contained);
        let (report, served) = refreshed(&consortium).await;
        // Only the withdrawals come after both tables.
        assert_near(
            report.unseen_updates,
            share(&served, |it| has_gone_back && !by_update.contains(&it.customer)),
        );
        if !has_gone_back {
            assert_is_for(&report, &served);
        }
    }
}

#[tokio::test]
#[should_panic(expected = "open bug TC8")]
async fn a_trainings_report_has_the_risks_of_updated_rows() {
    let consortium = with_replays_among_updates().await;
    success(consortium.command(&["train", "--epochs", "1"]).await);
    let unseen = consortium.json::<Report>(&["report"]).await.unseen_updates.unwrap();
    assert_eq!(unseen, 0.0, "open bug TC8: new towers have not embedded the updates");
    let (told, served) = told_and_served(&consortium).await;
    assert_near(told.calibration.unwrap().mean_risk, mean(&served, Loan::risk));
}
