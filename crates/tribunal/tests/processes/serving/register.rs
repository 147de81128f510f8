//! The register of erasures crosses in both directions, and no member can forge it or hold others up with it.

use std::fs;

use charter::CustomerId;
use client::Status;
use cluster::{
    quota::Resource,
    store::{Store, StoreConfig},
};
use lab::{
    campaign::disk::{self, Damage},
    liar::{Liar, Lie},
};
use updates::LogView;

use super::scene::{BOTH, Scene};
use crate::{onboarding::rotation::replace_secret, support::*};

impl Scene {
    async fn has_stored_the_erasure(&self, member: &str, customer: CustomerId) -> bool {
        let store = Store::open(&StoreConfig::folder(&self.cluster.store(member))).unwrap();
        let log = LogView::read(&store, &<_>::default()).await.unwrap();
        !log.index().register().of(&customer.key()).is_empty()
    }

    async fn is_unknown(&self, customer: CustomerId) -> bool {
        self.ask(0, customer).await.is_some_and(|it| it.reason.as_deref() == Some("unknown customer"))
    }

    /// Erases some customers, and then takes away every trace of that but these members' logs. All nodes are left down.
    async fn forget_an_erasure_but_at(&self, keepers: &[&str], customers: &[CustomerId]) {
        let others = MEMBERS[1..].iter().filter(|it| !keepers.contains(it));
        let others = Vec::from_iter(others.map(|member| self.cluster.store(member)));
        self.signal("", rustix::process::Signal::STOP);
        others.iter().for_each(|store| disk::snapshot(store).unwrap());
        let ledger = self.back_up_the_bank();
        self.signal("", rustix::process::Signal::CONT);
        let erase = Vec::from_iter(["erase"].into_iter().chain(customers.iter().map(|it| it.as_str())));
        success(self.command(&erase).await);
        for keeper in keepers {
            eventually("it is stored", async || self.has_stored_the_erasure(keeper, customers[0]).await)
                .await;
        }
        self.kill("").await;
        self.wipe("");
        self.put_the_bank_back(ledger);
        others.iter().for_each(|store| Damage::Old.befall(store).unwrap());
        for keeper in keepers {
            for floors in ["served", "declared"] {
                fs::remove_dir_all(self.cluster.store(keeper).join(floors)).ok();
            }
        }
    }

    /// The training must wait until the bank has said that it erased this customer.
    async fn train_and_confirm(&self, erased: CustomerId) {
        let mut training = std::pin::pin!(self.train());
        let asks = async || {
            self.status().await.training.reason.is_some_and(|it| it.contains("repair former-erasures"))
        };
        tokio::select! {
            _ = &mut training => panic!("one member's word for the former key was enough"),
            () = eventually("the run waits for the bank's word", asks) => {}
        }
        assert!(!self.has_stored_the_erasure("bank", erased).await);
        let is_refused = async || self.ask(0, erased).await.is_some_and(|it| it.risk.is_none());
        eventually("they are refused meanwhile", is_refused).await;
        success(self.command(&["repair", "former-erasures", erased.as_str()]).await);
        training.await;
        self.settle(BOTH).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_member_hands_back_an_erasure_that_no_floor_remembers_and_everyone_stores_it() {
    let mut scene = Scene::with_short_leases().await;
    let erased = scene.world.customer(1);
    scene.forget_an_erasure_but_at(&["payroll"], &[erased]).await;
    scene.start("");
    eventually("the customer is erased again", async || scene.is_unknown(erased).await).await;
    for member in MEMBERS {
        eventually("it is stored", async || scene.has_stored_the_erasure(member, erased).await).await;
    }
    success(scene.command(&["refresh"]).await);
    scene.settle(BOTH).await;
    assert!(scene.is_unknown(erased).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn after_a_new_key_the_bank_signs_what_it_has_again_and_what_it_had_lost() {
    let mut scene = Scene::with_short_leases().await;
    let [kept, lost] = [1, 2].map(|it| scene.world.customer(it));
    success(scene.command(&["erase", kept.as_str()]).await);
    scene.forget_an_erasure_but_at(&["payroll", "telecom"], &[lost]).await;
    replace_secret(&mut scene, "bank").await;
    scene.reconnect();
    for member in MEMBERS {
        eventually("it is stored", async || scene.has_stored_the_erasure(member, lost).await).await;
    }
    let is_unscored = async || scene.ask(0, lost).await.is_some_and(|it| it.risk.is_none());
    eventually("the old version does not score them", is_unscored).await;

    scene.train().await;
    scene.settle(BOTH).await;
    assert!(scene.is_unknown(kept).await && scene.is_unknown(lost).await);
    assert!(scene.status().await.lost_erasures.is_empty());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn from_the_first_version_under_a_new_key_the_old_one_erases_nobody_and_status_counts_what_it_signed() {
    let mut scene = Scene::with_short_leases().await;
    let (lost, log) = (scene.world.customer(2), scene.cluster.store("payroll").join("updates"));
    scene.forget_an_erasure_but_at(&["payroll"], &[lost]).await;
    let hidden = scene.cluster.dir.join("hidden");
    fs::rename(&log, &hidden).unwrap();
    replace_secret(&mut scene, "bank").await;
    scene.reconnect();
    scene.train().await;

    scene.kill("payroll-embedder").await;
    fs::remove_dir_all(&log).ok();
    fs::rename(&hidden, &log).unwrap();
    scene.start("payroll-embedder");
    // The count comes with the next exchange.
    success(scene.command(&["erase", scene.world.customer(1).as_str()]).await);
    let is_reported = async || scene.status().await.lost_erasures == [("payroll".into(), 1)].into();
    eventually("`status` counts it", is_reported).await;
    assert!(success(scene.command(&["status"]).await).contains("lost 1 of the erasures that payroll has"));
    assert!(!scene.has_stored_the_erasure("bank", lost).await, "a thief of the old key could erase anyone");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn under_later_versions_the_old_key_erases_whom_two_members_have_or_the_bank_names() {
    let mut scene = Scene::with_short_leases().await;
    let (lost, keepers) = ([1, 2].map(|it| scene.world.customer(it)), ["payroll", "telecom"]);
    scene.forget_an_erasure_but_at(&keepers, &lost).await;
    let places = keepers.map(|it| (scene.cluster.store(it).join("updates"), scene.cluster.dir.join(it)));
    places.iter().for_each(|(log, hidden)| fs::rename(log, hidden).unwrap());
    replace_secret(&mut scene, "bank").await;
    scene.reconnect();
    scene.train().await;
    let bring_back = async |scene: &mut Scene, at: usize| {
        let (embedders, (log, hidden)) = (format!("{}-embedder", keepers[at]), &places[at]);
        scene.kill(&embedders).await;
        fs::remove_dir_all(log).ok();
        fs::rename(hidden, log).unwrap();
        scene.start(&embedders);
    };

    bring_back(&mut scene, 0).await;
    let is_reported = async || scene.status().await.lost_erasures == [("payroll".into(), 1)].into();
    eventually("`status` counts it", is_reported).await;
    success(scene.command(&["refresh"]).await);
    success(scene.command(&["repair", "former-erasures", lost[0].as_str()]).await);
    eventually("the one who was named is erased", async || scene.is_unknown(lost[0]).await).await;
    assert!(!scene.has_stored_the_erasure("bank", lost[1]).await, "one member's word was enough");

    bring_back(&mut scene, 1).await;
    eventually("the other is erased", async || scene.is_unknown(lost[1]).await).await;
    eventually("none is counted", async || scene.status().await.lost_erasures.is_empty()).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bank_that_has_lost_served_updates_and_replaced_its_secret_can_train() {
    let mut scene = Scene::with_short_leases().await;
    let (erased, log) = (scene.world.customer(1), scene.cluster.store("bank").join("updates"));
    disk::snapshot(&log).unwrap();
    success(scene.command(&["erase", erased.as_str()]).await);
    for member in MEMBERS {
        eventually("it is stored", async || scene.has_stored_the_erasure(member, erased).await).await;
    }
    scene.kill("").await;
    scene.wipe("bank-embedder");
    Damage::Old.befall(&log).unwrap();
    replace_secret(&mut scene, "bank").await;
    scene.reconnect();
    success(scene.command(&["train", "--epochs", "1"]).await);
    scene.settle(BOTH).await;
    assert_eq!(scene.client().score(erased, false).await.unwrap().risk, None);
    assert!(scene.has_stored_the_erasure("bank", erased).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_customer_whose_erasure_was_lost_with_the_banks_key_is_not_scored() {
    let mut scene = Scene::with_short_leases().await;
    let erased = scene.world.customer(2);
    scene.forget_an_erasure_but_at(&["payroll"], &[erased]).await;
    replace_secret(&mut scene, "bank").await;
    scene.reconnect();
    scene.train_and_confirm(erased).await;
    assert!(scene.is_unknown(erased).await, "an erased customer is scored");
    for member in MEMBERS {
        eventually("it is stored", async || scene.has_stored_the_erasure(member, erased).await).await;
    }
    assert!(scene.status().await.lost_erasures.is_empty());
}

/// Payroll's embedders are kept down, which holds the moment before their first reply. Every byte that can be reached is
/// then as if nobody had been erased, so this is a limit (K21).
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_erasure_under_the_banks_former_key_counts_only_once_its_only_holder_has_answered() {
    let mut scene = Scene::with_short_leases().await;
    let (erased, log) = (scene.world.customer(2), scene.cluster.store("payroll").join("updates"));
    scene.forget_an_erasure_but_at(&["payroll"], &[erased]).await;
    let hidden = scene.cluster.dir.join("hidden");
    fs::rename(&log, &hidden).unwrap();
    replace_secret(&mut scene, "bank").await;
    scene.reconnect();
    scene.kill("payroll-embedder").await;
    fs::remove_dir_all(&log).ok();
    fs::rename(&hidden, &log).unwrap();
    assert!(scene.has_stored_the_erasure("payroll", erased).await);
    let is_scored = async |it| scene.ask(0, it).await.is_some_and(|it| it.risk.is_some());
    let other = scene.world.customer(3);
    eventually("both are scored", async || is_scored(erased).await && is_scored(other).await).await;

    scene.start("payroll-embedder");
    let is_scored = async |it| scene.ask(0, it).await.is_some_and(|it| it.risk.is_some());
    let is_refused_alone =
        async || is_scored(other).await && !is_scored(erased).await && is_scored(other).await;
    eventually("the gateway scores only the others", is_refused_alone).await;
}

/// Payroll's record is just what it would make with the stolen key.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn one_member_with_the_banks_former_key_erases_nobody_whom_the_bank_does_not_name() {
    let mut scene = Scene::with_short_leases().await;
    let [erased, victim] = [2, 3].map(|it| scene.world.customer(it));
    scene.forget_an_erasure_but_at(&["payroll"], &[erased, victim]).await;
    replace_secret(&mut scene, "bank").await;
    scene.reconnect();
    scene.train_and_confirm(erased).await;
    assert!(scene.is_unknown(erased).await);
    assert!(!scene.has_stored_the_erasure("bank", victim).await);
    let is_scored = async || scene.ask(0, victim).await.is_some_and(|it| it.risk.is_some());
    eventually("the victim is scored", is_scored).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_forges_an_erasure_or_never_ends_the_exchange_holds_up_nobody_else() {
    let mut scene = Scene::up().await;
    scene.kill("telecom-embedder-1").await;
    scene.flooder = Some("telecom");
    let liar = Liar::stand_before(&mut scene.cluster, "telecom-embedder-0").await.unwrap();
    let victim = scene.world.customer(0);

    for (at, lie) in (1..).zip([Lie::HandingBack(victim.key()), Lie::NeverLevel, Lie::Inventive]) {
        liar.tell(Some(lie));
        let erased = scene.world.customer(at);
        success(scene.command(&["erase", erased.as_str()]).await);
        assert!(scene.is_unknown(erased).await);
        eventually("payroll has it", async || scene.has_stored_the_erasure("payroll", erased).await).await;
        eventually("the forger is named", async || {
            scene.status().await.quota_breaches.iter().any(|it| it.breach.resource == Resource::BadChanges)
        })
        .await;
        assert_ne!(scene.ask(0, victim).await.unwrap().status, Status::Refused);
    }
    success(scene.command(&["rollback", "--to", "1"]).await);
    assert!(!scene.has_stored_the_erasure("bank", victim).await);
}
