//! A receipt that is put together from true parts is rejected, unless some revision gave that answer.

use bundle::{Receipt, Unproven, entries::bank_keys};
use charter::CustomerId;
use gateway::auditor::{Auditor, Forgery};
use local::Records;
use serde_json::{Value, json};

use crate::support::*;

/// Gives `customer` the row that this member has for `donor`.
async fn update(consortium: &Consortium, member: &str, customer: CustomerId, donor: CustomerId) {
    let file = consortium.cluster.dir.join("update.parquet");
    let records = Records::read(&consortium.file(member)).unwrap();
    records.borrowed([(customer, donor)].into_iter()).unwrap().write(&file).unwrap();
    success(consortium.command(&["update", "--member", member, text(&file)]).await);
}

async fn answer_with_receipt(consortium: &Consortium, customer: CustomerId) -> Value {
    success(consortium.command(&["score", "--receipt", customer.as_str()]).await).parse().unwrap()
}

/// A world in which every member knows every customer.
async fn trained(terms: &[&str]) -> Consortium {
    let consortium = Consortium::under(data::synth::Settings { absent: 0.0, ..small_world() }, terms).await;
    consortium.train().await;
    consortium
}

#[tokio::test]
async fn alerts_fit_only_the_contributions_that_they_were_worked_out_from() {
    let consortium = trained(&[]).await;
    let mut customers: Vec<_> = (0..1000).collect();
    customers.sort_by(|&a, &b| consortium.world.probability(a).total_cmp(&consortium.world.probability(b)));
    let [safe, risky] = [customers[0], customers[999]].map(|index| consortium.world.customer(index));

    // The bank's values are not rounded, so each of its two rows has an embedding of its own.
    let mut receipts = vec![answer_with_receipt(&consortium, risky).await["receipt"].take()];
    for (member, donor) in [("bank", safe), ("bank", risky), ("telecom", safe)] {
        update(&consortium, member, risky, donor).await;
        receipts.push(answer_with_receipt(&consortium, risky).await["receipt"].take());
    }

    let charter = consortium.operator().charter;
    for (of_contributions, one) in receipts.iter().enumerate() {
        for (of_alerts, other) in receipts.iter().enumerate() {
            let mut spliced = receipts[3].clone();
            (spliced["contributions"], spliced["alerts"]) =
                (one["contributions"].clone(), other["alerts"].clone());
            let spliced: Receipt = serde_json::from_value(spliced).unwrap();
            match spliced.verify(&charter, &bank_keys(&charter, &charter), risky) {
                Ok(_) => assert_eq!(of_contributions, of_alerts, "a splice was accepted"),
                Err(error) => {
                    assert!(of_contributions != of_alerts && matches!(error, Unproven::Spliced), "{error}")
                }
            }
        }
    }
}

#[tokio::test]
async fn a_member_that_has_yet_to_answer_for_a_customer_has_no_grace() {
    let consortium = trained(&["policy.absence_grace_seconds = 3600"]).await;
    let (newcomer, donor) = ("newcomer".parse().unwrap(), consortium.customers()[0]);
    consortium.lose("telecom").await;
    for member in ["bank", "insurer", "payroll", "retailer"] {
        update(&consortium, member, newcomer, donor).await;
    }
    let genuine = answer_with_receipt(&consortium, newcomer).await;
    assert_eq!(genuine["receipt"]["contributions"][4], "awaited");

    let operator = consortium.operator();
    let auditor =
        Auditor::new(operator.charter.as_ref().clone(), &operator.heads(None).await.unwrap()).unwrap();
    let verify = |answer: &Value| auditor.verify(answer.as_object().unwrap().clone());
    verify(&genuine).unwrap();
    let mut forged = genuine;
    forged["within_grace"] = json!(true);
    // The forger would also put right whatever else follows from the grace.
    while let Err(Forgery::Misstated { field, due, .. }) = verify(&forged) {
        forged[field] = due;
    }
    assert!(verify(&forged).is_err_and(|error| error.to_string().contains("within_grace")), "{forged}");
}
