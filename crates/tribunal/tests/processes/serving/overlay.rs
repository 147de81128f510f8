//! No update that was acknowledged is lost, repeated or reordered on the bank's side, whatever fails or lies.
//!
//! The oracle needs no model. Once every member has given a customer a donor's row, every version must score the
//! two alike. Each change picks another donor, so an update that is lost, or that comes back late, shows at once.

use std::{
    collections::BTreeMap,
    fs,
    path::PathBuf,
    time::{Duration, Instant},
};

use charter::CustomerId;
use client::{Answer, Client, Status};
use cluster::quota::{Resource, Spender};
use data::synth;
use futures::future::join_all;
use lab::{
    forger::{Forger, Forgery},
    liar::Liar,
};
use local::Records;
use rustix::process::Signal;

use super::scene::{BOTH, Scene};
use crate::support::*;

/// The customers whose rows are changed in turn. The last is not in the files.
const TARGETS: usize = 4;

/// The members' operators, and what they have been told is served.
struct Desk {
    dir: PathBuf,
    tables: BTreeMap<&'static str, Records>,
    gateways: Vec<Client>,
    targets: Vec<CustomerId>,
    donors: Vec<CustomerId>,
    changes: usize,
    donor_of: BTreeMap<CustomerId, CustomerId>,
    erased: Vec<CustomerId>,
    /// A member that has yet to give its updates under this version. Its rows may be old for as long as it is missing.
    behind: Option<&'static str>,
}

impl Desk {
    fn new(scene: &Scene) -> Self {
        let tables = MEMBERS.map(|member| (member, Records::read(&scene.file(member)).unwrap()));
        let mut donors = scene.customers();
        for (_, table) in &tables {
            let known: std::collections::BTreeSet<_> = table.customers().unwrap().into_iter().collect();
            donors.retain(|customer| known.contains(customer));
        }
        Self {
            dir: scene.cluster.dir.clone(),
            tables: tables.into(),
            gateways: BOTH.iter().map(|&at| Client::new(scene.only(&[at])).unwrap()).collect(),
            targets: donors.drain(..TARGETS - 1).chain([CustomerId::from(987_654_321_012)]).collect(),
            donors,
            changes: 0,
            donor_of: BTreeMap::new(),
            erased: Vec::new(),
            behind: None,
        }
    }

    async fn update(&self, member: &str, target: CustomerId, donor: CustomerId) {
        let file = self.dir.join(format!("{member}-update.parquet"));
        self.tables[member].borrowed([(target, donor)].into_iter()).unwrap().write(&file).unwrap();
        success(tribunal(&["update", "--dir", text(&self.dir), "--member", member, text(&file)]).await);
    }

    /// Has these members give the next target the next donor's row.
    async fn change_at(&mut self, members: &[&str]) -> (CustomerId, CustomerId) {
        let (target, donor) = (self.targets[self.changes % TARGETS], self.donors[self.changes]);
        // Only the bank can add a customer.
        self.update(members[0], target, donor).await;
        join_all(members[1..].iter().map(|member| self.update(member, target, donor))).await;
        self.changes += 1;
        self.donor_of.insert(target, donor);
        (target, donor)
    }

    async fn change(&mut self) {
        self.change_at(&MEMBERS).await;
        self.verify().await;
    }

    /// Keeps changing rows while `fault` runs, and once more for each target afterwards.
    async fn through(&mut self, fault: impl Future<Output = ()>) {
        let is_over = std::cell::Cell::new(false);
        let work = async {
            while !is_over.get() {
                self.change().await;
            }
            self.change().await;
        };
        tokio::join!(work, async {
            fault.await;
            is_over.set(true);
        });
    }

    async fn erase(&mut self) {
        let customer = self.donors.pop().unwrap();
        success(tribunal(&["erase", "--dir", text(&self.dir), &customer.to_string()]).await);
        self.erased.push(customer);
    }

    /// A gateway may refuse for a while, or lack a member. Whatever it does say must be right at the first try.
    async fn verify(&self) {
        for gateway in &self.gateways {
            eventually("a gateway gives full answers", async || self.verify_at(gateway, None).await).await;
        }
    }

    /// Returns whether nobody but `absent` was missing. Panels that seat `absent` are not compared.
    async fn verify_at(&self, gateway: &Client, absent: Option<&str>) -> bool {
        let pairs = self.donor_of.iter().flat_map(|(&target, &donor)| [target, donor]);
        let asked: Vec<_> = self.erased.iter().copied().chain(pairs).collect();
        let Ok(answers) = gateway.score_all(&asked, true).await else { return false };
        let (erased, pairs) = answers.split_at(self.erased.len());
        assert!(
            erased.iter().all(|it| it.status == Status::Refused),
            "an erased customer is back: {erased:?}"
        );
        pairs.chunks(2).all(|pair| {
            // While the bank's updates wait, it can be missing for some customers and not for others.
            let awaits_the_bank = pair[0].reason.as_deref() == Some("too few members")
                && pair[0].missing.iter().any(|member| member == "bank");
            if pair[1].status == Status::Refused || awaits_the_bank {
                return false;
            }
            let without =
                absent.or(self.behind.filter(|&it| pair[0].missing.iter().any(|member| member == it)));
            assert_eq!(panels(&pair[0], without), panels(&pair[1], without), "{pair:?}");
            assert!(!panels(&pair[0], without).is_empty());
            pair[0].missing.iter().all(|member| Some(member.as_str()) == absent)
        })
    }

    /// Exports the tables again, with the updates in them. The bank's still lists those whom it has erased.
    fn export(&self, scene: &Scene) {
        for (member, table) in &self.tables {
            let mut sources: BTreeMap<_, _> =
                table.customers().unwrap().into_iter().map(|it| (it, it)).collect();
            sources.extend(&self.donor_of);
            table.borrowed(sources.into_iter()).unwrap().write(&scene.file(member)).unwrap();
        }
    }
}

fn panels(answer: &Answer, without: Option<&str>) -> Vec<f64> {
    let panels = answer.panels.iter().flatten();
    panels
        .filter(|it| it.members.iter().all(|member| Some(member.as_str()) != without))
        .map(|it| it.risk)
        .collect()
}

async fn passes(scene: &Scene, revision: u64) {
    eventually("updates flow", async || {
        scene.operator.status().await.is_ok_and(|it| it.revision.0 > revision)
    })
    .await;
}

async fn flows(scene: &Scene) {
    passes(scene, scene.status().await.revision.0 + 3).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn updates_and_erasures_outlive_failovers_a_restored_ledger_and_lost_entries() {
    let mut scene = Scene::up().await;
    let mut desk = Desk::new(&scene);
    assert_eq!(scene.status().await.revision.0, 0, "no updates, no entries");
    desk.change().await;
    let backup = scene.back_up_ledger();
    desk.erase().await;

    let watch = scene.watch(BOTH);
    desk.through(async {
        for fault in [Signal::KILL, Signal::STOP, Signal::KILL] {
            flows(&scene).await;
            let struck = scene.leader().await;
            struck.signal(fault);
            flows(&scene).await;
            match fault {
                Signal::STOP => struck.signal(Signal::CONT),
                _ => {
                    fs::remove_dir_all(&struck.data_dir).unwrap();
                    scene.start(&struck.name);
                }
            }
        }
    })
    .await;
    scene
        .heard(watch)
        .await
        .assert_all(|it| it.status.is_full() || desk.erased[0].as_str() == it.customer_id);

    // With no coordinator to mend it, the old ledger names a revision from before the erasure.
    let revision = scene.status().await.revision.0;
    scene.kill("coordinator").await;
    scene.stop("gateway-1").await;
    scene.put_ledger_back(backup).await;
    assert!(scene.status().await.revision.0 < revision);
    scene.start("gateway-1");
    desk.verify().await;
    scene.start("coordinator");
    passes(&scene, revision - 1).await;
    desk.through(flows(&scene)).await;
    scene.sample(BOTH).await;
    scene.check().await;

    // Only a gateway that starts has to read the old entries, and it finds that one is gone.
    let revision = scene.status().await.revision.0;
    fs::remove_file(super::revisions::entry_in(&scene.cluster.store("bank"), revision - 2)).unwrap();
    scene.stop("gateway-1").await;
    scene.start("gateway-1");
    let watch = scene.watch(&[0]);
    desk.verify().await;
    desk.change().await;
    scene
        .heard(watch)
        .await
        .assert_all(|it| it.status.is_full() || desk.erased[0].as_str() == it.customer_id);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_that_starts_while_updates_are_collected_anew_waits_for_the_answers_like_the_others() {
    let mut scene = Scene::up().await;
    scene.kill("telecom-embedder-1").await;
    let liar = Liar::stand_before(&mut scene.cluster, "telecom-embedder-0").await.unwrap();
    let mut desk = Desk::new(&scene);
    // Telecom hands in nothing, so it is never behind. It only has to answer for the newcomer.
    desk.changes = TARGETS - 1;
    let (newcomer, _) = desk.change_at(&MEMBERS[..4]).await;
    let ask = async |at: usize| desk.gateways[at].score(newcomer, false).await.ok();
    eventually("all have answered", async || ask(0).await.is_some_and(|it| it.status.is_full())).await;

    liar.forge(Forgery::Amnesia, Forger::new(&scene.cluster, "telecom-trainer-0").await.unwrap());
    scene.stop("gateway-1").await;
    let began = Instant::now();
    fs::remove_file(super::revisions::entry_in(&scene.cluster.store("bank"), 1)).unwrap();
    scene.start("gateway-1");
    // Telecom will not answer again, so this ends only when everyone's patience does.
    eventually("the newcomer is scored", async || ask(1).await.is_some_and(|it| it.risk.is_some())).await;
    assert!(began.elapsed() >= Duration::from_secs(6), "it did not wait for telecom: {:?}", ask(1).await);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn updates_and_erasures_outlive_a_retrain_a_refresh_and_every_rollback() {
    // With a short lease, payroll's embedders would soon disown a version that lacks its updates, and so hide
    // whether the bank's own floors work.
    let lease = "serving.lease_seconds = 60".to_owned();
    let mut scene = Scene::up_with(|settings| settings.amendments.push(lease)).await;
    let mut desk = Desk::new(&scene);
    for _ in 0..TARGETS {
        desk.change().await;
    }
    desk.erase().await;

    // The files are as old as ever, so each of these versions must be given every update again.
    let watch = scene.watch(BOTH);
    for command in [&["train", "--epochs", "1"][..], &["refresh"], &["rollback", "--to", "1"]] {
        desk.through(async { drop(scene.publish(command).await) }).await;
    }
    desk.export(&scene);
    let exported = scene.publish(&["refresh"]).await.version.to_string();
    desk.verify().await;
    desk.erase().await;
    desk.through(async { drop(scene.publish(&["rollback", "--to", "2"]).await) }).await;
    let is_erased = |answer: &Answer| desk.erased.iter().any(|it| it.as_str() == answer.customer_id);
    scene.heard(watch).await.assert_all(|it| it.status.is_full() || is_erased(it));

    // Payroll's embedders cannot bring the version up to date, so it is missing until they can.
    scene.kill("payroll").await;
    scene.publish(&["rollback", "--to", &exported]).await;
    assert!(scene.status().await.lagging.contains_key("payroll"));
    for gateway in &desk.gateways {
        eventually("the others are there", async || desk.verify_at(gateway, Some("payroll")).await).await;
    }
    // It answers pings at once, but stays missing for as long as nobody can ask it for its updates.
    scene.signal("coordinator", Signal::STOP);
    scene.start("payroll");
    scene.in_use("payroll-embedder-0").await;
    scene.sample(BOTH).await.assert_all(|it| it.missing == ["payroll"] || is_erased(it));
    scene.signal("coordinator", Signal::CONT);
    desk.behind = Some("payroll");
    desk.verify().await;
    desk.behind = None;
    desk.change().await;
    eventually("nobody lags", async || scene.status().await.lagging.is_empty()).await;
    scene.check().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_replays_equivocates_or_floods_is_named_and_harms_only_itself() {
    let world = synth::Settings { customers: 20_000, ..small_world() };
    let mut scene = Scene::of(world, |_| ()).await;
    scene.kill("telecom-embedder-1").await;
    scene.flooder = Some("telecom");
    let liar = Liar::stand_before(&mut scene.cluster, "telecom-embedder-0").await.unwrap();
    let mut desk = Desk::new(&scene);
    desk.change().await;
    let (honest, bystanders) = (&MEMBERS[..4], desk.donors.split_off(desk.donors.len() - 200));
    let scores = async |without| -> Vec<_> {
        let answers = scene.client().score_all(&bystanders, true).await.unwrap();
        answers.iter().map(|answer| panels(answer, without)).collect()
    };
    let before = (scores(None).await, scores(Some("telecom")).await);

    for (forgery, resource, reason) in [
        (Forgery::Replay, Resource::BadChanges, "replay"),
        (Forgery::Equivocation, Resource::BadChanges, "second meaning"),
        (Forgery::BareCursor, Resource::BadChanges, "valid signature"),
        (Forgery::Flood, Resource::ChangedRows, "quota"),
    ] {
        liar.forge(forgery, Forger::new(&scene.cluster, "telecom-trainer-0").await.unwrap());
        eventually("it is named", async || {
            let status = scene.status().await;
            let named = (Spender::Member("telecom".into()), resource);
            status.quota_breaches.into_iter().any(|it| (it.breach.spender, it.breach.resource) == named)
                && status.lagging.get("telecom").is_some_and(|lag| lag.contains(reason))
        })
        .await;
        desk.change_at(honest).await;
        assert!(desk.verify_at(&desk.gateways[0], Some("telecom")).await);
        assert_eq!(scores(Some("telecom")).await, before.1);
        assert_eq!(scores(None).await == before.0, forgery != Forgery::Flood, "only a flood is true changes");
    }

    // It has raised its floor to where it will bring no other version, and that holds up no rollback.
    desk.erase().await;
    success(scene.command(&["rollback", "--to", "1"]).await);
    eventually("the others are there", async || desk.verify_at(&desk.gateways[0], Some("telecom")).await)
        .await;
    assert_eq!(scores(Some("telecom")).await, before.1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_row_that_goes_back_to_its_seal_is_scored_proved_and_exported_as_sealed() {
    let mut scene = Scene::up().await;
    scene.kill("telecom-embedder-1").await;
    scene.flooder = Some("telecom");
    let liar = Liar::stand_before(&mut scene.cluster, "telecom-embedder-0").await.unwrap();
    scene.settle(BOTH).await;
    let (customers, desk) = (scene.customers(), Desk::new(&scene));
    let held = async || Vec::from_iter(scene.operator.contributions(None, "telecom").await.unwrap().iter());
    let scores = async || -> Vec<_> {
        desk.gateways[0]
            .score_all(&customers[..200], true)
            .await
            .unwrap()
            .iter()
            .map(|it| panels(it, None))
            .collect()
    };
    let sealed = (held().await, scores().await);
    for at in 0..3 {
        desk.update("telecom", desk.targets[at], desk.donors[at]).await;
    }
    assert_ne!(scores().await, sealed.1);

    liar.forge(Forgery::Recantation, Forger::new(&scene.cluster, "telecom-trainer-0").await.unwrap());
    eventually("the sealed rows are scored", async || scores().await == sealed.1).await;
    assert_eq!(held().await, sealed.0);
    let answer =
        desk.gateways[0].receipt(&client::Application::new(desk.targets[0], true)).await.unwrap().to_string();
    success(scene.verify(&answer).await);
    assert!(
        answer.parse::<serde_json::Value>().unwrap()["receipt"]["contributions"][4]["sealed"].is_object()
    );
}

/// M5.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_key_and_one_training_undo_a_thiefs_cursors_and_lose_no_true_update() {
    let mut scene = Scene::with_short_leases().await;
    scene.kill("telecom-embedder-1").await;
    scene.flooder = Some("telecom");
    let displaced = scene.nodes("telecom-embedder-0").remove(0).config;
    let own_config = std::fs::read(&displaced).unwrap();
    let liar = Liar::stand_before(&mut scene.cluster, "telecom-embedder-0").await.unwrap();
    let mut desk = Desk::new(&scene);
    desk.change().await;
    let floor = async || scene.operator.head().await.unwrap().summary.floor("telecom").clone();
    let honest = floor().await;
    liar.forge(Forgery::Flood, Forger::new(&scene.cluster, "telecom-trainer-0").await.unwrap());
    eventually("the thief has raised the floor", async || !honest.covers_all(&floor().await)).await;
    desk.erase().await;

    scene.stop("").await;
    drop(liar);
    std::fs::write(displaced, own_config).unwrap();
    crate::onboarding::rotation::replace_secret(&mut scene, "telecom").await;
    scene.reconnect();
    scene.publish(&["train", "--epochs", "1"]).await;
    desk.verify().await;
    desk.change().await;
}
