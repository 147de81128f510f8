//! Products, from the charter through training to everything that reads an answer.

use std::{collections::HashMap, fs, sync::Arc};

use arrow_array::StringArray;
use client::{Action, Alert, AlertKind, Answer, Application, Prediction};
use control::reports::Report;
use data::synth::{self, World};
use local::Records;
use serde_json::{Value, json};
use servers::Browser;

use crate::{anchored::ANCHORED, onboarding::rotation::amend, support::*};

const PRODUCTS: &str = "products={card={cutoff=0.2},auto={cutoff=0.05}}";
const INFER: &str = "/v2/models/tribunal/infer";

/// Cards are a third of the repaid loans and two thirds of the others, so their odds of default are four times a car's.
fn product_of(world: &World, index: u64) -> &'static str {
    if index.is_multiple_of(3) == world.defaults(index) { "auto" } else { "card" }
}

fn write_products(file: &std::path::Path, world: &World, product: impl Fn(&World, u64) -> &'static str) {
    let named = HashMap::<_, _>::from_iter(world.roster().map(|at| (world.customer(at), product(world, at))));
    let records = Records::read(file).unwrap();
    let cells = StringArray::from_iter_values(records.customers().unwrap().iter().map(|it| named[it]));
    records.with("product", Arc::new(cells)).unwrap().write(file).unwrap();
}

pub async fn with_products(world: synth::Settings, terms: &[&str]) -> Consortium {
    let consortium = Consortium::under(world, terms).await;
    write_products(&consortium.file("bank"), &consortium.world, product_of);
    consortium
}

pub async fn selling_two_products(terms: &[&str]) -> Consortium {
    let consortium = with_products(three_members(), &[terms, &[PRODUCTS]].concat()).await;
    consortium.train().await;
    consortium
}

fn three_members() -> synth::Settings {
    synth::Settings { members: 3, ..small_world() }
}

async fn post(consortium: &Consortium, path: &str, body: Value) -> (u16, Value) {
    let (status, reply) = consortium.client().post(0, path, body.to_string().into()).await.unwrap();
    (status.as_u16(), serde_json::from_slice(&reply).unwrap())
}

async fn answers_for(consortium: &Consortium, product: &str, explain: bool) -> Vec<Answer> {
    let apply = |&customer| Application { product: Some(product), ..Application::new(customer, explain) };
    consortium
        .client()
        .decide_all(&Vec::from_iter(consortium.customers()[..600].iter().map(apply)))
        .await
        .unwrap()
}

async fn restart_under(consortium: &mut Consortium, term: &str) {
    amend(consortium, &["--set", term]).await;
    consortium.kill("").await;
    consortium.start("");
    consortium.ready("").await;
}

fn log_odds(risk: Option<f64>) -> f64 {
    risk.map(|risk| (risk / (1.0 - risk)).ln()).unwrap()
}

async fn each_product_has_its_own_risk_and_cutoff(consortium: &Consortium) {
    let mut means = Vec::new();
    for (product, cutoff) in [("auto", 0.05), ("card", 0.2)] {
        let explained = answers_for(consortium, product, true).await;
        for (answer, plain) in explained.iter().zip(answers_for(consortium, product, false).await) {
            assert_eq!((answer.product.as_deref(), answer.cutoff), (Some(product), Some(cutoff)));
            assert_eq!(answer.prediction == Some(Prediction::Decline), answer.risk > Some(cutoff));
            let outcome = |it: &Answer| (it.risk, it.status, it.action, it.offer, it.could_flip.clone());
            assert_eq!(outcome(answer), outcome(&plain));
            // The members' drivers alone lead to the risk, so nothing is put down to the product.
            let drivers: f64 = answer.drivers.iter().flatten().map(|driver| driver.log_odds).sum();
            assert!((log_odds(answer.base_risk) + drivers - log_odds(answer.risk)).abs() < 1e-3);
            assert_eq!(answer.field_drivers, None);
        }
        assert!(explained.iter().any(|it| (0.05..0.2).contains(&it.risk.unwrap())));
        let mean =
            |of: fn(&Answer) -> Option<f64>| explained.iter().map(|it| log_odds(of(it))).sum::<f64>() / 600.0;
        means.push([mean(|it| it.risk), mean(|it| it.base_risk)]);
    }
    for (auto, card) in means[0].into_iter().zip(means[1]) {
        assert!((card - auto - 4_f64.ln()).abs() < 0.4, "{means:?}");
    }
    let report: Report = consortium.json(&["report"]).await;
    assert!(!report.columns["bank"].contains(&"product".into()));
}

async fn a_request_must_name_a_listed_product(consortium: &Consortium) {
    let customer = consortium.world.customer(0).to_string();
    let tensors = |product: &Value| {
        let mut inputs = vec![
            json!({"name": "customer_id", "datatype": "BYTES", "shape": [2], "data": [customer, customer]}),
        ];
        let products =
            json!({"name": "product", "datatype": "BYTES", "shape": [2], "data": ["auto", product]});
        inputs.extend((!product.is_null()).then_some(products));
        json!({"inputs": inputs, "outputs": [{"name": "product"}, {"name": "cutoff"}]})
    };
    for product in [json!(null), json!("lease"), json!("Card"), json!(""), json!(1), json!("c".repeat(41))] {
        let sound = json!({"customer_id": customer, "product": "auto"});
        for (path, body) in [
            ("/v1/score", json!({"customer_id": customer, "product": product})),
            ("/v1/score/batch", json!({"customer_ids": [customer], "product": product})),
            (
                "/v1/score/batch",
                json!({"applications": [sound, {"customer_id": customer, "product": product}]}),
            ),
            (INFER, tensors(&product)),
        ] {
            let (status, reply) = post(consortium, path, body).await;
            assert!(status == 400 && reply["error"].to_string().contains("`product`"), "{product}: {reply}");
        }
    }
    let (_, reply) = post(consortium, INFER, tensors(&json!("card"))).await;
    assert_eq!(
        [0, 1].map(|at| &reply["outputs"][at]["data"]),
        [&json!(["auto", "card"]), &json!([0.05, 0.2])]
    );
    let mixed = [
        json!({"customer_id": customer}),
        json!({"customer_id": customer, "product": "auto", "cutoff": 0.3}),
    ];
    let (_, reply) =
        post(consortium, "/v1/score/batch", json!({"applications": mixed, "product": "card"})).await;
    let terms = [0, 1].map(|at| json!([reply["answers"][at]["product"], reply["answers"][at]["cutoff"]]));
    assert_eq!(terms, [json!(["card", 0.2]), json!(["auto", 0.3])]);
}

async fn the_log_notices_and_receipts_repeat_the_product(consortium: &Consortium) {
    let answers = answers_for(consortium, "auto", false).await;
    let customer = &answers.iter().find(|it| it.action == Action::Decline).unwrap().customer_id;
    let request =
        json!({"customer_id": customer, "application_id": "A-1", "product": "auto", "explain": true});
    let told: Answer = serde_json::from_value(post(consortium, "/v1/score", request).await.1).unwrap();
    let logged = ["explain", "--application-id", "A-1"];
    eventually("it is in the log", async || consortium.command(&logged).await.status.success()).await;
    assert_eq!(consortium.json::<Answer>(&logged).await, told);
    assert!(success(consortium.command(&logged).await).contains("product auto, at a cut-off of 0.05"));
    let record = success(consortium.command(&["decisions", "--application-id", "A-1"]).await);
    let notice: Value = consortium.json(&["notice", "write", "--application-id", "A-1"]).await;
    for repeated in [&serde_json::from_str(&record).unwrap(), &notice] {
        assert_eq!((&repeated["product"], &repeated["cutoff"]), (&json!("auto"), &json!(0.05)));
    }
    assert!(notice["reasons"].as_array().unwrap().iter().all(|reason| reason["member"].is_string()));

    let receipt = success(consortium.command(&["score", "--receipt", "--product", "auto", customer]).await);
    success(consortium.verify(&receipt).await);
    let of_the_log = consortium.command(&["decisions", "--application-id", "A-1", "--receipt"]).await;
    success(consortium.verify(&success(of_the_log)).await);
    for (product, cutoff) in
        [(Some("card"), Some(0.2)), (Some("auto"), Some(0.051)), (Some("auto"), None), (None, None)]
    {
        let mut forged: serde_json::Map<_, _> = serde_json::from_str(&receipt).unwrap();
        forged.extend([("product".into(), json!(product)), ("cutoff".into(), json!(cutoff))]);
        forged.retain(|_, value| !value.is_null());
        assert_fails_naming(consortium.verify(&json!(forged).to_string()).await, &["1 of 1"]);
    }
}

async fn check_and_the_whole_book_agree_with_the_gateway(consortium: &Consortium) {
    let [history, book] = ["history", "book.parquet"].map(|name| consortium.cluster.dir.join(name));
    let load =
        ["load", "--rate", "500", "--seconds", "0.5", "--product", "card", "--history", text(&history)];
    success(consortium.command(&load).await);
    success(consortium.command(&["check", text(&history)]).await);
    let as_if_for_a_car = |line: &str| line.replacen(r#""card""#, r#""auto""#, 1) + "\n";
    fs::write(
        &history,
        String::from_iter(fs::read_to_string(&history).unwrap().lines().map(as_if_for_a_car)),
    )
    .unwrap();
    assert!(!consortium.command(&["check", text(&history)]).await.status.success());

    let all = ["score", "--all", "--out", text(&book)];
    assert_fails_naming(consortium.command(&all).await, &["--product", "auto, card"]);
    success(consortium.command(&[&all[..], &["--product", "auto"]].concat()).await);
    let book = Records::read(&book).unwrap();
    let actions = book.customers().unwrap().into_iter().zip(book.texts("action").unwrap());
    let actions = HashMap::<_, _>::from_iter(actions);
    for answer in answers_for(consortium, "auto", false).await {
        assert_eq!(actions[&answer.customer_id.parse().unwrap()], answer.action.to_string());
    }
}

async fn serves_products_under(layer: &str) {
    let consortium = selling_two_products(&[layer, "policy.cutoff_range = [0.1, 0.3]"]).await;
    each_product_has_its_own_risk_and_cutoff(&consortium).await;
    a_request_must_name_a_listed_product(&consortium).await;
    the_log_notices_and_receipts_repeat_the_product(&consortium).await;
    check_and_the_whole_book_agree_with_the_gateway(&consortium).await;
}

#[tokio::test]
async fn the_panels_decide_each_product_at_its_own_risk_and_cutoff() {
    serves_products_under("top_layer = 'panels'").await;
}

#[tokio::test]
async fn the_anchored_layer_decides_each_product_at_its_own_risk_and_cutoff() {
    serves_products_under(ANCHORED).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn the_console_asks_for_a_product_beside_the_application_fields() -> anyhow::Result<()> {
    let world = synth::Settings { application: 0.4, ..three_members() };
    let consortium = with_products(world, &[PRODUCTS, "application = ['amount', 'term']"]).await;
    consortium.train().await;
    let (mut browser, customer) = (Browser::start()?, consortium.world.customer(0).to_string());
    browser.sign_in(&consortium.cluster.console(), &consortium.cluster.token)?;
    browser.sees("#serving", "5% for auto, 20% for card")?;
    browser.evaluate("document.querySelector('#product').value = 'card'")?;
    browser.evaluate("document.querySelector('[name=amount]').value = '12000'")?;
    browser.submit("#customer", &customer)?;
    browser.sees("#answer-product", "card")?;
    browser.sees("#cutoff", "20%")?;
    browser.sees("#answer", "12000 (odds")
}

#[tokio::test]
async fn a_table_with_no_product_or_with_other_names_for_them_halts_the_run() {
    let consortium = Consortium::under(three_members(), &[PRODUCTS]).await;
    assert_fails_naming(consortium.command(&["train"]).await, &["no column `product`"]);
    write_products(&consortium.file("bank"), &consortium.world, |_, _| "CC");
    assert_fails_naming(consortium.command(&["train"]).await, &["no labelled loan", "auto"]);

    write_products(&consortium.file("bank"), &consortium.world, |_, at| {
        [" Card", "AUTO", "lease"][at as usize % 3]
    });
    let said = String::from_utf8(consortium.command(&["train"]).await.stderr).unwrap();
    assert!(
        said.contains("no `product` that the charter lists") && !said.contains("referred until"),
        "{said}"
    );
}

#[tokio::test]
async fn products_are_introduced_launched_retired_and_rolled_back() {
    let mut consortium = with_products(three_members(), &["keep_versions = 8"]).await;
    consortium.train().await;
    let request = json!({"customer_id": consortium.world.customer(0), "product": "card"});
    assert_eq!(post(&consortium, "/v1/score", request.clone()).await.0, 400);

    // Clients may begin to name a product while the served version still has none.
    restart_under(&mut consortium, "products={card={cutoff=0.2}}").await;
    let early = answers_for(&consortium, "card", true).await;
    assert_eq!(early, consortium.answers().await[..600]);
    assert_fails_naming(consortium.command(&["refresh"]).await, &["`products`", "train afresh"]);
    consortium.train().await;
    let cards = answers_for(&consortium, "card", false).await;
    success(consortium.command(&["rollback"]).await);
    let rolled_back = answers_for(&consortium, "card", false).await;
    assert!(rolled_back.iter().zip(&early).all(|(it, early)| (it.risk, it.cutoff) == (early.risk, None)));
    success(consortium.command(&["rollback", "--to", "2"]).await);

    // A new product takes the first place in the list, and heads that have never learned it refer it.
    restart_under(&mut consortium, "products.auto.cutoff = 0.05").await;
    let unlearned = Alert { member: None, kind: AlertKind::Anomaly };
    let is_served_without_cars = async |consortium: &Consortium| {
        let risks = |answers: &[Answer]| Vec::from_iter(answers.iter().map(|it| (it.risk, it.cutoff)));
        assert_eq!(risks(&answers_for(consortium, "card", false).await), risks(&cards));
        let cars = answers_for(consortium, "auto", false).await;
        assert!(cars.iter().all(|it| it.alerts.contains(&unlearned) && it.action == Action::Refer));
    };
    success(consortium.command(&["refresh"]).await);
    is_served_without_cars(&consortium).await;
    let told = consortium.json::<Report>(&["report", "--product", "auto"]).await.figures.unwrap();
    assert_eq!((told.as_served().unwrap().refer, told.at_cutoff.certified()), (1.0, 0.0));
    success(consortium.command(&["refresh", "--refit"]).await);
    let cars = answers_for(&consortium, "auto", false).await;
    assert!(cars.iter().all(|it| !it.alerts.contains(&unlearned)));

    // A rollback brings its own list and cut-offs back, until the next run.
    restart_under(&mut consortium, "products={auto={cutoff=0.06}}").await;
    success(consortium.command(&["rollback", "--to", "5"]).await);
    is_served_without_cars(&consortium).await;
    success(consortium.command(&["rollback", "--to", "6"]).await);
    success(consortium.command(&["refresh"]).await);
    let later = answers_for(&consortium, "auto", false).await;
    assert!(later.iter().zip(&cars).all(|(it, before)| (it.risk, it.cutoff) == (before.risk, Some(0.06))));
    assert_eq!(post(&consortium, "/v1/score", request).await.0, 400);
}

#[tokio::test]
async fn the_report_gives_each_products_figures_and_judges_each_loan_at_its_own_cutoff() {
    let world = synth::Settings { months: Some(18), applying: Some(0.3), ..three_members() };
    let terms =
        [PRODUCTS, "held_out = 0.4", "held_out_months = 2", "gates = { min_auc = 0.5, max_drift = 5.0 }"];
    let consortium = Consortium::under(world, &terms).await;
    consortium.train().await;
    success(consortium.command(&["refresh", "--refit"]).await);
    let whole: Report = consortium.json(&["report"]).await;
    let mut sums = [0.0; 5];
    let counts = |report: &Report| {
        let figures = report.figures.as_ref().unwrap();
        let shares = [
            1.0,
            figures.at_cutoff.approvals,
            figures.at_cutoff.certified(),
            figures.as_served().unwrap().refer,
        ];
        let [loans, approvals, certified, referred] =
            shares.map(|it| (it * figures.customers as f64).round());
        [loans, approvals, certified, referred, report.out_of_time.as_ref().unwrap().loans as f64]
    };
    let mut rates = Vec::new();
    for (name, cutoff) in [("auto", 0.05), ("card", 0.2)] {
        let own: Report = consortium.json(&["report", "--product", name]).await;
        let figures = own.figures.as_ref().unwrap();
        assert_eq!((own.product.as_deref(), figures.at_cutoff.cutoff), (Some(name), cutoff));
        assert_eq!(own.comparison.as_ref().unwrap().customers, figures.customers);
        assert_eq!(json!(Vec::from_iter(own.checks.iter().map(|it| it.finding))), json!(["shown", "passed"]));
        sums.iter_mut().zip(counts(&own)).for_each(|(sum, count)| *sum += count);
        rates.push([figures.default_rate.unwrap(), figures.calibration.as_ref().unwrap().mean_risk]);
    }
    assert_eq!(sums, counts(&whole));
    assert!((0..2).all(|at| rates[1][at] > 1.4 * rates[0][at]), "{rates:?}");

    let page = consortium.cluster.dir.join("report.html");
    success(consortium.command(&["report", "--out", text(&page)]).await);
    assert!(fs::read_to_string(&page).unwrap().contains("<td>card</td><td>0.2</td>"));
    success(consortium.command(&["report", "--product", "card", "--out", text(&page)]).await);
    assert_fails_naming(consortium.command(&["report", "--product", "lease"]).await, &["`lease`", "card"]);
}

#[tokio::test]
async fn a_small_product_whose_actions_change_is_not_hidden_by_a_large_one() {
    let mut consortium = selling_two_products(&["gates = { max_changed_actions = 0.1 }"]).await;
    let customers = consortium.customers();
    let apply = |(at, &customer)| Application {
        product: Some(if at % 20 == 0 { "auto" } else { "card" }),
        ..Application::new(customer, false)
    };
    consortium.client().decide_all(&Vec::from_iter((0..4000).zip(&customers).map(apply))).await.unwrap();
    let log = consortium.cluster.dir.join("log.parquet");
    eventually("the decisions are in the store", async || {
        consortium.command(&["decisions", "--out", text(&log)]).await.status.success()
            && Records::read(&log).is_ok_and(|rows| rows.customers().unwrap().len() == 4000)
    })
    .await;
    success(consortium.command(&["refresh"]).await);

    // The log has the cut-off that applied, but the candidate must be tried at its own.
    restart_under(&mut consortium, "products.auto.cutoff = 0.5").await;
    assert_fails_naming(
        consortium.command(&["refresh"]).await,
        &["for the product `auto`", "max_changed_actions"],
    );
    let swap_set = consortium.json::<Report>(&["report", "--run", "3"]).await.swap_set.unwrap();
    assert!(
        swap_set.changed() < Some(0.1) && swap_set.products["card"].changed() == Some(0.0),
        "{swap_set:?}"
    );
}
