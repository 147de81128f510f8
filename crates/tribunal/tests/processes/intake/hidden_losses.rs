//! Whatever is written after a restore, and whoever has yet to hear of a loss, it is still reported.

use cluster::config::RoleConfig;
use lab::campaign::disk::{self, Damage};
use rustix::process::Signal;

use super::*;

const GIVE_UP: [&str; 5] = ["repair", "lost-updates", "--member", "bank", "--give-up"];

impl Consortium {
    /// The bank must report the loss of this erasure, and the members must uphold it even once that is given up.
    async fn assert_reported_and_upheld(&self, erased: CustomerId, position: u64, bystander: CustomerId) {
        eventually("the loss is reported", async || {
            assert!(self.ask_each(erased).await.iter().all(|it| it.risk.is_none()));
            self.intake("bank")
                .lost()
                .await
                .unwrap()
                .is_some_and(|it| (it.first..=it.last).contains(&position))
        })
        .await;
        success(self.command(&GIVE_UP).await);
        eventually("the others are scored", async || self.lacks(bystander, &[], true).await).await;
        // While the erasure that was handed back waits to be served, the refusal names the bank as missing.
        eventually("the customer is unknown", async || {
            let answers = self.ask_each(erased).await;
            assert!(answers.iter().all(|it| it.risk.is_none()), "{answers:?}");
            answers.iter().all(|it| it.reason.as_deref() == Some("unknown customer"))
        })
        .await;
    }

    async fn erase_at(&self, customer: CustomerId) -> u64 {
        self.json::<Value>(&["erase", customer.as_str()]).await["position"].as_u64().unwrap()
    }
}

/// U113.
#[tokio::test]
async fn an_erasure_and_a_repair_while_no_gateway_is_up_hide_no_later_loss() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [erased, later, bystander] = consortium.customers().as_chunks().0[0];
    let (intake, updates) = (consortium.intake("bank"), consortium.cluster.store("bank").join("updates"));
    let first = consortium.send_row("bank", bystander, bystander).await;
    let first_batch = disk::files(&updates.join("log")).unwrap().remove(0);
    consortium.send_row("bank", later, later).await;
    disk::snapshot(&updates).unwrap();
    let position = consortium.erase_at(erased).await;

    for role in ["gateway", "coordinator", "bank-embedder"] {
        consortium.kill(role).await;
    }
    Damage::Old.befall(&updates).and_then(|()| fs::remove_file(first_batch)).unwrap();
    consortium.lose_journals("bank");
    consortium.start("bank-embedder");
    assert_eq!(consortium.noticed_loss("bank").await.last, first);
    let lost = intake.losses_to_repair().await.unwrap().lost.unwrap();
    intake.erase_again("later", &["nobody".parse().unwrap()], first).await.unwrap();
    assert!(intake.repair("repair", lost).await.unwrap().position > position);
    assert_eq!(intake.lost().await.unwrap(), None);

    ["gateway", "coordinator"].into_iter().for_each(|role| consortium.start(role));
    eventually("it listens", async || consortium.client().post(0, "/v1/score", "{}".into()).await.is_ok())
        .await;
    consortium.assert_reported_and_upheld(erased, position, bystander).await;
}

/// These nodes sleep through an erasure, which is then lost with the store and the other embedder's journal. They wake
/// to find nobody but each other, and the embedder puts back what it has.
async fn sleep_through_a_lost_erasure(sleepers: &[&str], others: &[&str]) {
    let mut consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let [erased, bystander] = consortium.customers().as_chunks().0[0];
    let [peer, sleeper] = consortium.nodes("bank-embedder").try_into().ok().unwrap();
    let second = consortium.second_intake("bank");
    let before = second.update("before", consortium.lent("bank", &[(bystander, bystander)])).await.unwrap();
    second.served(before.position).await.unwrap();
    sleepers.iter().for_each(|node| consortium.signal(node, Signal::STOP));
    let position = consortium.erase_at(erased).await;

    for node in others {
        consortium.kill(node).await;
    }
    for lost in [&peer.data_dir, &consortium.cluster.store("bank").join("updates")] {
        Damage::Wiped.befall(lost).unwrap();
    }
    let mut out_of_reach = [consortium.nodes("embedder"), consortium.nodes("ledger")].concat();
    out_of_reach.retain(|it| it.name != peer.name && it.name != sleeper.name);
    out_of_reach.iter().for_each(|node| consortium.signal(&node.name, Signal::STOP));
    sleepers.iter().for_each(|node| consortium.signal(node, Signal::CONT));
    eventually("it has written its note", async || second.position().await.unwrap() > position).await;

    out_of_reach.iter().for_each(|node| consortium.signal(&node.name, Signal::CONT));
    others.iter().for_each(|node| consortium.start(node));
    for gateway in 0..2 {
        let listens = async || consortium.client().post(gateway, "/v1/score", "{}".into()).await.is_ok();
        eventually("it listens", listens).await;
    }
    consortium.assert_reported_and_upheld(erased, position, bystander).await;
}

/// U125.
#[tokio::test]
async fn an_embedder_that_was_cut_off_hides_no_lost_erasure() {
    sleep_through_a_lost_erasure(&["bank-embedder-1"], &["bank-embedder-0", "gateway", "coordinator"]).await;
}

/// U128.
#[tokio::test]
async fn an_embedder_and_a_gateway_that_were_cut_off_together_hide_no_lost_erasure() {
    let others = ["bank-embedder-0", "gateway-0", "coordinator"];
    sleep_through_a_lost_erasure(&["bank-embedder-1", "gateway-1"], &others).await;
}

/// U126. With no gateway up, only the embedder that the leader asks is told how far the log had come.
#[tokio::test]
async fn a_repair_finds_the_embedder_that_knows_of_the_loss() {
    let mut consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let customer = consortium.customers()[0];
    consortium.update_with("payroll", customer, customer).await;
    for role in ["gateway", "payroll-embedder"] {
        consortium.kill(role).await;
    }
    let disks = consortium.nodes("payroll-embedder").into_iter().map(|it| it.data_dir);
    for lost in disks.chain([consortium.cluster.store("payroll").join("updates")]) {
        Damage::Wiped.befall(&lost).unwrap();
    }
    consortium.start("payroll-embedder-1");
    let second = consortium.second_intake("payroll");
    eventually("it is told", async || second.lost().await.is_ok_and(|it| it.is_some())).await;
    consortium.start("payroll-embedder-0");
    let first = consortium.nodes("payroll-embedder-0").remove(0);
    let RoleConfig::Embedder(config) = config_of(&first).role else { unreachable!() };
    let address = config.intake.unwrap().listen;
    eventually("it listens", async || tokio::net::TcpStream::connect(address).await.is_ok()).await;
    success(consortium.command(&["repair", "lost-updates", "--member", "payroll", "--in-table"]).await);
    assert_eq!(second.lost().await.unwrap(), None);
}
