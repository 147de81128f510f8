//! What one entry of updates holds.

use bundle::{
    Bundle,
    entries::{Base, Reader},
};
use charter::Version;
use cluster::{
    cache::Cache,
    store::{Store, StoreConfig},
};

use super::*;

async fn trained_with_one_of_each_node() -> Consortium {
    let consortium = Consortium::up_with(world(), |settings| {
        settings.replicas = 1;
        settings.amendments.push("privacy.label_epsilon = 'off'".into());
    })
    .await;
    consortium.train().await;
    consortium
}

#[tokio::test]
async fn a_row_that_one_entry_changes_twice_is_judged_twice_and_has_a_receipt() {
    let consortium = trained_with_one_of_each_node().await;
    let ([customer, other, _], risky) = consortium.safe_and_risky().await;
    consortium.update_with("payroll", other, other).await;
    let (payroll, embedder) = (consortium.intake("payroll"), consortium.nodes("payroll-embedder").remove(0));
    let sent = async || embedder.metric("tribunal_embedder_rows_sent_total").await.unwrap();

    // The entry with the first row cannot be stored, so the other two wait together.
    let [entries, aside] =
        ["entries", "aside"].map(|it| consortium.cluster.store("bank").join("overlay").join(it));
    fs::rename(&entries, &aside).unwrap();
    fs::write(&entries, "").unwrap();
    let mut position = 0;
    for (id, pair) in [("held", (other, other)), ("risky", (customer, risky)), ("safe", (customer, customer))]
    {
        let before = sent().await;
        position = payroll.update(id, consortium.lent("payroll", &[pair])).await.unwrap().position;
        eventually("the row is sent", async || sent().await > before).await;
    }
    fs::remove_file(&entries).unwrap();
    fs::rename(&aside, &entries).unwrap();
    payroll.served(position).await.unwrap();
    assert!(consortium.has_a_replay(customer).await);

    let operator = consortium.operator();
    let answer = success(consortium.command(&["score", "--receipt", customer.as_str()]).await);
    let auditor = gateway::auditor::Auditor::new(
        operator.charter.as_ref().clone(),
        &operator.heads(None).await.unwrap(),
    );
    auditor.unwrap().verify(serde_json::from_str(&answer).unwrap()).unwrap();

    let store = Store::open(&StoreConfig::folder(&consortium.cluster.store("bank"))).unwrap();
    let cache = Cache::open(&consortium.cluster.dir.join("test-cache"), store.clone()).unwrap();
    let active = operator.record().await.unwrap().serving.active.unwrap();
    let bundle = Bundle::load(&cache, &operator.charter, active).await.unwrap();
    let mut reader = Reader::new(&store, Base::of(&bundle).into());
    let written = reader.next(&operator.head().await.unwrap()).await.unwrap().unwrap();
    assert!(written.iter().any(|entry| entry.changes.len() > 1), "no entry has both rows");
}

/// The version could be activated between two entries, and would then serve the sealed row with no alert.
#[tokio::test]
async fn an_alert_that_a_late_row_raises_in_the_next_version_comes_in_the_same_entry() {
    let mut consortium = trained_with_one_of_each_node().await;
    let ([customer, ..], risky) = consortium.safe_and_risky().await;
    consortium.stop("coordinator").await;
    let row = consortium.lent("payroll", &[(customer, risky)]);
    let position = consortium.intake("payroll").update("late", row).await.unwrap().position;
    consortium.kill("payroll-embedder").await;
    consortium.kill("gateway").await;
    consortium.start("coordinator");

    // The next table has the safe row, and is said to contain the risky one, so its version is never sent that.
    consortium.state_position("payroll", position);
    let (refresh, leader) = (tokio::spawn(consortium.command(&["refresh"])), consortium.leader().await);
    let has_loaded = |line: &str| line.contains("taking updates") && line.contains(r#""version":2"#);
    eventually("the next version is loaded", async || {
        refresh.is_finished() || leader.log().lines().any(has_loaded)
    })
    .await;
    consortium.start("payroll-embedder");
    let firsts = async || consortium.operator().head().await.unwrap().summary.firsts;
    eventually("the row is in an entry", async || firsts().await.contains_key(&Version(1))).await;
    let firsts = firsts().await;
    assert!(firsts.get(&Version(2)).is_some_and(|&first| first <= firsts[&Version(1)]), "{firsts:?}");
    consortium.start("gateway");
    success(refresh.await.unwrap());
    assert!(consortium.has_a_replay(customer).await);
}
