//! An erasure that reached no member, and comes back from a journal after its customer has returned.

use lab::campaign::disk::{self, Damage};

use super::*;

#[tokio::test]
async fn a_late_journal_does_not_erase_a_customer_who_has_returned_since_the_repair() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 2).await;
    consortium.train().await;
    let [returned, other] = consortium.customers().as_chunks().0[0];
    consortium.update_with("bank", other, other).await;
    consortium.kill("bank-embedder-1").await;
    let updates = consortium.cluster.store("bank").join("updates");
    disk::snapshot(&updates).unwrap();
    consortium.kill("coordinator").await;
    consortium.intake("bank").erase("erasure", &[returned]).await.unwrap();
    consortium.until_the_gateways_have_heard("bank-embedder-0").await;

    consortium.kill("bank-embedder-0").await;
    Damage::Old.befall(&updates).unwrap();
    consortium.start("bank-embedder-1");
    consortium.start("coordinator");
    consortium.noticed_loss("bank").await;
    let repair = ["repair", "lost-updates", "--member", "bank", "--give-up", "--erase", returned.as_str()];
    success(consortium.command(&repair).await);
    consortium.update_with("bank", returned, returned).await;
    eventually("they are scored", async || consortium.lacks(returned, &[], true).await).await;

    consortium.start("bank-embedder-0");
    consortium.ready("bank-embedder-0").await;
    let store = consortium.store_of("bank");
    eventually("the erasure is back", async || {
        let log = updates::LogView::read(&store, &charter::LogCursor::EMPTY).await.unwrap();
        log.index().register().of(&returned.key()).len() > 1
    })
    .await;
    consortium.update_with("bank", other, other).await;
    let answers = consortium.ask_each(returned).await;
    assert!(
        answers.iter().all(|it| it.reason.as_deref() != Some("unknown customer")),
        "they are erased again"
    );
    assert!(consortium.lacks(returned, &[], true).await);
}
