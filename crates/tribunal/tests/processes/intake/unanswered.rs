//! An added customer for whom a member has yet to answer.

use client::Status;

use super::*;

#[tokio::test]
async fn a_member_whose_silence_causes_no_record_is_named_as_missing() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let (donor, newcomer) = (consortium.customers()[0], "newcomer".parse().unwrap());
    // With the bank's, these two rows make the majority.
    for member in ["insurer", "retailer"] {
        consortium.update_with(member, newcomer, donor).await;
    }
    consortium.lose("retailer").await;
    consortium.update_with("bank", newcomer, donor).await;
    eventually("the others have answered", async || consortium.ask_each(newcomer).await[0].risk.is_some())
        .await;

    // The retailer comes back, and no coordinator is left to ask it.
    consortium.kill("coordinator").await;
    let embedder = consortium.nodes("retailer-embedder").remove(0);
    consortium.start(&embedder.name);
    eventually("the retailer is back", async || consortium.ask_each(donor).await[0].missing.is_empty()).await;
    let answer = consortium.ask_each(newcomer).await.remove(0);
    assert_eq!((answer.status, &answer.missing[..]), (Status::Degraded, &["retailer".to_owned()][..]));
    let receipt = success(consortium.command(&["score", "--receipt", "newcomer"]).await);
    success(consortium.verify(&receipt).await);
}
