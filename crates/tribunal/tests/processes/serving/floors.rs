//! Gateways and members remember what was served, so the bank's backups take nothing back.

use std::{fs, path::Path, time::Duration};

use charter::{CustomerId, Version};
use client::{Answer, Status};
use cluster::{
    FloorFile,
    store::{Store, StoreConfig},
};
use commit::{Floor, Record, overlay::Head};
use control::{
    ledger::{
        keys::{self, GATEWAYS, GatewayStatus, PULSE, Pulse, RECORD},
        mirror,
        vouching::Watch,
    },
    operator::State,
};
use lab::campaign::disk::{self, Damage, StoreOutage};
use local::{LocalNode, Records};
use rustix::process::Signal;
use serde_json::json;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};

use super::scene::{BOTH, Scene};
use crate::support::{MEMBERS, assert_fails_naming, eventually, success, text};

/// Short, since every restore is followed by the wait for forgotten leases.
const LEASE: &str = "serving.lease_seconds = 8";

impl Scene {
    pub(super) async fn with_short_leases() -> Self {
        Self::up_with(|settings| settings.amendments.push(LEASE.into())).await
    }

    pub(super) async fn ask(&self, gateway: usize, customer: CustomerId) -> Option<Answer> {
        let body = json!({ "customer_id": customer }).to_string();
        let (_, reply) = self.client().post(gateway, "/v1/score", body.into()).await.ok()?;
        serde_json::from_slice(&reply).ok()
    }

    /// The version in the status that this gateway gives its console.
    async fn version_in_the_console(&self, gateway: &LocalNode) -> Option<u64> {
        let (token, mut reply) = (&self.cluster.token, String::new());
        let request = format!("GET /console/api/overview HTTP/1.0\r\nauthorization: Bearer {token}\r\n\r\n");
        let mut socket = TcpStream::connect(&gateway.address).await.ok()?;
        socket.write_all(request.as_bytes()).await.ok()?;
        socket.read_to_string(&mut reply).await.ok()?;
        let overview: serde_json::Value = serde_json::from_str(reply.split_once("\r\n\r\n")?.1).ok()?;
        overview["status"]["version"].as_u64()
    }

    /// Backs up the bank's store, and returns a backup of the ledger.
    pub(super) fn back_up_the_bank(&self) -> Vec<u8> {
        let ledger = self.back_up_ledger();
        disk::snapshot(&self.cluster.store("bank")).unwrap();
        ledger
    }

    /// The ledger and the coordinators must be down.
    pub(super) fn put_the_bank_back(&self, ledger: Vec<u8>) {
        fs::write(self.cluster.store("ledger.redb"), ledger).unwrap();
        let store = self.cluster.store("bank");
        fs::rename(&store, store.with_extension("broken")).unwrap();
        fs::rename(store.with_extension("old"), store).unwrap();
    }

    /// As step 3 of the recovery does. The trainers must be down.
    fn forget_the_chain(&self) {
        MEMBERS.iter().for_each(|member| _ = fs::remove_dir_all(self.cluster.store(member).join("chain")));
    }

    pub(super) fn wipe(&self, part: &str) {
        self.nodes(part).iter().for_each(|node| _ = Damage::Wiped.befall(&node.data_dir));
    }

    async fn until_remembered(&self, part: &str, is_enough: impl Fn(Floor) -> bool) {
        for node in self.nodes(part) {
            let file = FloorFile::new(&node.data_dir, &self.operator.charter);
            eventually("the floor is on the disk", async || is_enough(file.read())).await;
        }
    }

    /// Waits until the gateways have loaded what the old ledger names, and checks that none of them names it.
    async fn assert_refuses_below(&mut self, served: u64) {
        for (at, gateway) in self.nodes("gateway").into_iter().enumerate() {
            eventually("the gateway has loaded an old version", async || {
                let named = self.ask(at, self.world.customer(0)).await.and_then(|it| it.version);
                assert!(named.is_none_or(|it| it >= served), "version {named:?} came after {served}");
                gateway.metric("tribunal_version").await == Some(1.0)
                    && gateway.log().contains("An old ledger")
            })
            .await;
        }
        assert_eq!(self.sample(BOTH).await.versions(), [0; 0]);
        eventually("`status` names no version", async || self.status().await.version.is_none()).await;
    }

    async fn update(&self, file: &Path) -> u64 {
        let updated: serde_json::Value = self.json(&["update", "--member", "payroll", text(file)]).await;
        updated["revision"].as_u64().unwrap()
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_erasure_is_served_only_once_a_paused_gateway_has_no_lease_and_a_restored_ledger_cannot_hide_it() {
    let mut scene = Scene::with_short_leases().await;
    let (erased, backup) = (scene.world.customer(1), scene.back_up_ledger());
    scene.signal("gateway-0", Signal::STOP);
    success(scene.command(&["erase", erased.as_str()]).await);
    let registered = scene.ledger().list(GATEWAYS).await.unwrap();
    assert!(registered.iter().all(|it| !it.key.contains("gateway-0")), "it may still be answering");

    // Now only the store has the erasure.
    scene.kill("coordinator").await;
    scene.kill("gateway-1").await;
    scene.kill("embedder").await;
    scene.wipe("embedder");
    scene.put_ledger_back(backup).await;
    scene.start("embedder");
    scene.signal("gateway-0", Signal::CONT);
    eventually("the customer is unknown", async || {
        let answer = scene.ask(0, erased).await.inspect(|it| assert_eq!(it.status, Status::Refused));
        answer.is_some_and(|it| it.reason.as_deref() == Some("unknown customer"))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn with_every_store_restored_the_gateways_disks_keep_a_version_from_going_back_or_being_used_twice() {
    let mut scene = Scene::with_short_leases().await;
    MEMBERS.iter().for_each(|member| disk::snapshot(&scene.cluster.store(member)).unwrap());
    scene.publish(&["refresh"]).await;
    assert_eq!(scene.sample(BOTH).await.versions(), [2]);

    scene.kill("").await;
    scene.wipe("embedder");
    scene.wipe("coordinator");
    MEMBERS.iter().for_each(|member| Damage::Old.befall(&scene.cluster.store(member)).unwrap());
    fs::remove_file(scene.cluster.store("ledger.redb")).unwrap();
    scene.start("");
    eventually("it is repaired", async || scene.operator.restore_ledger().await.is_ok()).await;
    scene.assert_refuses_below(2).await;
    let training = scene.status().await.training;
    assert!(training.state == State::Halted && training.reason.unwrap().contains("tribunal train"));

    assert_eq!(scene.train().await.version, Version(3));
    scene.settle(BOTH).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn status_names_the_version_while_gateways_are_down_but_none_from_the_banks_backups() {
    let mut scene = Scene::with_short_leases().await;
    let (ledger, mut watch) = (scene.back_up_the_bank(), Watch::new(scene.ledger()));
    scene.publish(&["refresh"]).await;
    assert_eq!(scene.sample(BOTH).await.versions(), [2]);
    let vouches = async || {
        let pulse = keys::read::<Pulse>(&scene.ledger(), PULSE).await.ok().and_then(|(pulse, _)| pulse);
        pulse.is_some_and(|it| it.vouches)
    };
    eventually("the leader has seen a gateway register", vouches).await;
    scene.kill("gateway-0").await;
    scene.stop("gateway-1").await;
    eventually("the leader speaks for them", async || scene.status().await.version == Some(Version(2))).await;

    // This is a `status` that is under way as the backups are put back.
    scene.kill("coordinator").await;
    for _ in 0..2 {
        eventually("the ledger is read", async || watch.look().await.is_ok()).await;
    }
    scene.kill("bank-").await;
    scene.put_the_bank_back(ledger);
    scene.start("ledger");
    scene.ready("ledger").await;
    eventually("the restored ledger is read", async || watch.look().await.is_ok()).await;
    assert!(!watch.is_vouched_for(), "the backup's registrations passed for new ones");
    let status = scene.status().await;
    assert_eq!((status.version, status.version_is_unconfirmed), (None, true));

    // A leader that has heard from no gateway is no better informed.
    scene.wipe("coordinator");
    scene.start("coordinator");
    scene.ready("coordinator").await;
    assert_eq!(scene.status().await.version, None);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_members_remember_a_later_version_than_a_backup_from_a_roll_out_would_end_on() {
    let mut scene = Scene::with_short_leases().await;
    scene.signal("gateway", Signal::STOP);
    let refresh = tokio::spawn(scene.command(&["refresh"]));
    let store = Store::open(&scene.cluster.operator_config().unwrap().store).unwrap();
    let is_announced = async || mirror::newest(&store).await.unwrap().serving.next.is_some();
    eventually("version 2 is announced", is_announced).await;
    let ledger = scene.back_up_the_bank();
    scene.signal("gateway", Signal::CONT);
    success(refresh.await.unwrap());
    scene.publish(&["refresh"]).await;
    for member in &MEMBERS[1..] {
        scene.until_remembered(&format!("{member}-embedder"), |it| it.version == Version(3)).await;
    }

    // The bank loses all of its disks too.
    scene.kill("").await;
    scene.wipe("bank-");
    scene.put_the_bank_back(ledger);
    scene.forget_the_chain();
    scene.start("");
    scene.ready("ledger").await;
    scene.assert_refuses_below(3).await;
    let has_ended = async || scene.operator.record().await.is_ok_and(|it| it.active_run().is_none());
    eventually("the old roll-out ends", has_ended).await;
    assert_eq!(scene.operator.record().await.unwrap().serving.version(), Some(Version(1)));
    assert!(scene.status().await.training.reason.unwrap().contains("version 2 may not be served"));

    assert_eq!(scene.train().await.version, Version(4));
    scene.settle(BOTH).await;
}

/// R60.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_under_a_restored_ledger_keeps_the_rows_that_later_versions_were_served_on() {
    let mut scene = Scene::with_short_leases().await;
    let ([customer, other], folder) =
        ([0, 1].map(|it| scene.world.customer(it)), scene.cluster.store("payroll"));
    let (ledger, file) = (scene.back_up_the_bank(), scene.cluster.dir.join("row.parquet"));
    scene.publish(&["refresh"]).await;
    let mut positions = Vec::new();
    for (customer, donor) in [(other, 2), (customer, 3), (customer, 4)] {
        let rows = Records::read(&scene.file("payroll")).unwrap();
        let pair = (customer, rows.customers().unwrap()[donor]);
        rows.borrowed(std::iter::once(pair)).unwrap().write(&file).unwrap();
        let updated: serde_json::Value = scene.json(&["update", "--member", "payroll", text(&file)]).await;
        positions.push(updated["position"].as_u64().unwrap());
    }
    scene.until_remembered("payroll-embedder", |it| it.version == Version(2)).await;

    scene.kill("").await;
    scene.wipe("bank-");
    scene.put_the_bank_back(ledger);
    // A tidying may have come between the last two updates and the crash.
    fs::remove_dir_all(folder.join("updates/dead")).ok();
    scene.start("");
    scene.ready("ledger").await;
    eventually("version 1 has collected the updates", async || {
        let cursors =
            scene.operator.head().await.ok().and_then(|mut it| it.summary.cursors.remove(&Version(1)));
        cursors.is_some_and(|it| it.iter().any(|cursor| cursor.log.position() >= positions[2]))
    })
    .await;
    // The replaced row must not be listed to go with version 1.
    let store = Store::open(&StoreConfig::folder(&folder)).unwrap();
    let lists = async || store.list("updates/dead").await.unwrap();
    eventually("the row is found dead", async || !lists().await.is_empty()).await;
    assert_eq!(lists().await, ["updates/dead/2"]);

    scene.kill("trainer").await;
    scene.forget_the_chain();
    scene.start("trainer");
    assert_eq!(scene.train().await.version, Version(3));
    scene.update(&file).await;
    let log = updates::LogView::of_customers(&store, &[customer.key()].into(), 0).await.unwrap();
    let replaced = log.index().history(&customer.key()).into_iter().find(|it| it.position == positions[1]);
    assert_eq!(log.rows(&[replaced.unwrap()]).await.unwrap().len(), 1);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_members_remember_an_erasure_that_the_banks_whole_site_has_forgotten() {
    let mut scene = Scene::with_short_leases().await;
    let (other, erased, ledger) =
        (scene.world.customer(0), scene.world.customer(1), scene.back_up_the_bank());
    success(scene.command(&["erase", erased.as_str()]).await);
    for member in &MEMBERS[1..] {
        scene.until_remembered(&format!("{member}-embedder"), |it| !it.of("bank").is_empty()).await;
    }

    scene.kill("").await;
    scene.wipe("bank-");
    scene.put_the_bank_back(ledger);
    scene.start("");
    let stays_erased = async || {
        for &gateway in BOTH {
            scene.ask(gateway, erased).await.inspect(|it| assert_eq!(it.status, Status::Refused));
        }
    };
    let intake = local::intake_in(&scene.cluster.dir, "bank").unwrap();
    eventually("the loss is noticed", async || {
        stays_erased().await;
        intake.lost().await.is_ok_and(|lost| lost.is_some())
    })
    .await;
    assert_fails_naming(scene.command(&["refresh"]).await, &["repair lost-updates"]);

    let repair = ["repair", "lost-updates", "--member", "bank", "--erase", erased.as_str(), "--give-up"];
    let repairing = tokio::spawn(scene.command(&repair));
    eventually("the others are scored again", async || {
        stays_erased().await;
        scene.ask(0, other).await.is_some_and(|it| it.status.is_full())
    })
    .await;
    success(repairing.await.unwrap());
    stays_erased().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_erasure_that_two_members_remember_holds_while_one_of_them_is_down() {
    let mut scene = Scene::with_short_leases().await;
    let (erased, ledger) = (scene.world.customer(1), scene.back_up_the_bank());
    success(scene.command(&["erase", erased.as_str()]).await);
    let [up, down] = [MEMBERS[1], MEMBERS[2]];
    for member in [up, down] {
        scene.until_remembered(&format!("{member}-embedder"), |it| !it.of("bank").is_empty()).await;
    }

    scene.kill("").await;
    scene.wipe("bank-");
    MEMBERS[3..].iter().for_each(|member| scene.wipe(&format!("{member}-embedder")));
    scene.put_the_bank_back(ledger);
    let others = MEMBERS.into_iter().filter(|&member| member != down);
    others.for_each(|member| scene.start(&format!("{member}-")));
    for (at, gateway) in scene.nodes("gateway").into_iter().enumerate() {
        eventually("the gateway believes the one that is up", async || {
            scene.ask(at, erased).await.inspect(|it| assert_eq!(it.status, Status::Refused));
            !FloorFile::new(&gateway.data_dir, &scene.operator.charter).read().of("bank").is_empty()
        })
        .await;
    }
    // A new submission must not hide the loss.
    let another = scene.command(&["erase", scene.world.customer(2).as_str()]);
    tokio::time::timeout(Duration::from_secs(3), another).await.ok();

    let intake = local::intake_in(&scene.cluster.dir, "bank").unwrap();
    eventually("the loss is noticed", async || intake.lost().await.is_ok_and(|lost| lost.is_some())).await;
    for &gateway in BOTH {
        let answer = scene.ask(gateway, erased).await.unwrap();
        assert_eq!((answer.status, answer.version), (Status::Refused, None));
    }
}

/// The ledger and the bank's store go back four updates, and the coordinators start before the gateways.
async fn restore_before_the_gateways_start(wipes_the_coordinators: bool) {
    let mut scene = Scene::with_short_leases().await;
    let (customer, rows) = (scene.world.customer(0), scene.cluster.dir.join("rows.parquet"));
    let records = Records::read(&scene.file("payroll")).unwrap();
    records.borrowed(std::iter::once((customer, customer))).unwrap().write(&rows).unwrap();
    let (ledger, mut served) = (scene.back_up_the_bank(), 0);
    for _ in 0..4 {
        served = scene.update(&rows).await;
    }
    let floor = scene.operator.head().await.unwrap().summary.floor("payroll").clone();
    for node in scene.nodes("coordinator") {
        let file = node.data_dir.join("last-revision.json");
        eventually("it has written a revision down", async || file.exists()).await;
    }
    for role in ["gateway", "ledger", "coordinator"] {
        scene.kill(role).await;
    }
    scene.put_the_bank_back(ledger);
    if wipes_the_coordinators {
        scene.wipe("coordinator");
    }
    ["ledger", "coordinator"].into_iter().for_each(|role| scene.start(role));
    let (ledger, mut revision) = (scene.ledger(), 0);
    eventually("the updates are announced again", async || {
        let head = control::ledger::keys::overlay(&ledger).await.map(|(head, _)| head).unwrap_or_default();
        revision = head.revision.0;
        head.summary.floor("payroll").covers_all(&floor)
    })
    .await;
    assert!(revision > served, "revision {revision} has been given out twice");
    scene.start("gateway");
    assert!(scene.update(&rows).await > revision);
    scene.settle(BOTH).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_that_starts_before_the_gateways_gives_out_no_revision_twice() {
    restore_before_the_gateways_start(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_leader_on_an_empty_disk_that_starts_before_the_gateways_gives_out_no_revision_twice() {
    restore_before_the_gateways_start(true).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_that_alone_remembers_an_entry_answers_from_no_other_of_the_same_number() {
    let mut scene = Scene::with_short_leases().await;
    let (customer, rows) = (scene.world.customer(0), scene.cluster.dir.join("rows.parquet"));
    let records = Records::read(&scene.file("payroll")).unwrap();
    records.borrowed(std::iter::once((customer, customer))).unwrap().write(&rows).unwrap();
    scene.update(&rows).await;
    scene.kill("coordinator").await;
    let (Head { revision, digest, .. }, _) = keys::overlay(&scene.ledger()).await.unwrap();
    scene.until_remembered("gateway-0", |it| it.revision >= revision).await;
    scene.stop("gateway-0").await;

    // This is the disk that it would have if that entry had been lost, and made again.
    let file = FloorFile::new(&scene.nodes("gateway-0")[0].data_dir, &scene.operator.charter);
    file.write(&Floor { entry: Some((revision, digest.then(digest))), ..file.read() }).await.unwrap();
    scene.start("gateway-0");
    let is_answered = async || {
        let answer = scene.ask(0, customer).await.filter(|it| it.risk.is_some());
        answer.inspect(|it| assert!(it.revision > Some(revision.0), "a revision has two meanings")).is_some()
    };
    let began = std::time::Instant::now();
    eventually("it has stopped waiting for a leader", async || {
        is_answered().await || began.elapsed() > 2 * commit::PATIENCE_FOR_A_LEADER
    })
    .await;
    scene.start("coordinator");
    eventually("the leader goes on above it", async || {
        let answer = scene.ask(0, customer).await.filter(|it| it.risk.is_some());
        answer.is_some_and(|it| it.revision > Some(revision.0))
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn gateways_that_outlive_the_banks_restore_take_later_revisions_and_versions_by_themselves() {
    let mut scene = Scene::with_short_leases().await;
    let (customer, rows) = (scene.world.customer(0), scene.cluster.dir.join("rows.parquet"));
    Records::read(&scene.file("payroll"))
        .unwrap()
        .borrowed(std::iter::once((customer, customer)))
        .unwrap()
        .write(&rows)
        .unwrap();
    for goes_back_a_version in [false, true] {
        let (ledger, mut served) = (scene.back_up_the_bank(), 0);
        for _ in 0..4 {
            served = scene.update(&rows).await;
        }
        if goes_back_a_version {
            success(scene.command(&["refresh"]).await);
            scene.settle(BOTH).await;
        }
        for role in ["ledger", "coordinator", "trainer"] {
            scene.kill(role).await;
        }
        scene.put_the_bank_back(ledger);
        fs::rename(scene.cluster.store("bank.broken"), scene.cluster.dir.join(format!("broken-{served}")))
            .unwrap();
        scene.forget_the_chain();
        ["ledger", "coordinator", "trainer"].into_iter().for_each(|role| scene.start(role));
        scene.ready("ledger").await;
        if goes_back_a_version {
            scene.assert_refuses_below(2).await;
            assert_eq!(scene.train().await.version, Version(3));
        }
        assert!(scene.update(&rows).await > served, "no revision is given out twice");
        scene.settle(BOTH).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_that_slept_through_a_restore_does_not_serve_its_candidate_under_anothers_number() {
    let mut scene = Scene::with_short_leases().await;
    MEMBERS.iter().for_each(|member| disk::snapshot(&scene.cluster.store(member)).unwrap());
    // The switch waits for as long as this gateway's lease seems to last.
    let status = GatewayStatus::default();
    scene.ledger().put(&format!("{GATEWAYS}slow"), cluster::wire::json(&status), &[]).await.unwrap();
    let lost = tokio::spawn(scene.command(&["train", "--epochs", "1"]));
    eventually("the gateway has loaded the candidate", async || {
        let entries = scene.ledger().list(GATEWAYS).await.unwrap_or_default();
        let mut own = entries.iter().filter(|it| it.key.contains("gateway-1"));
        own.any(|it| keys::gateway_status(it).registration.ready == Some(Version(2)))
    })
    .await;
    scene.signal("gateway-1", Signal::STOP);
    lost.abort();

    let others = ["ledger", "coordinator", "gateway-0", "trainer", "embedder"];
    for part in others {
        scene.kill(part).await;
    }
    MEMBERS.iter().for_each(|member| Damage::Old.befall(&scene.cluster.store(member)).unwrap());
    fs::remove_file(scene.cluster.store("ledger.redb")).unwrap();
    others.into_iter().for_each(|part| scene.start(part));
    eventually("it is repaired", async || scene.operator.restore_ledger().await.is_ok()).await;
    assert_eq!(scene.train().await.version, Version(2));

    scene.signal("gateway-1", Signal::CONT);
    scene.settle(BOTH).await;
    let customer = scene.world.customer(0);
    let [right, woken] = [scene.ask(0, customer).await.unwrap(), scene.ask(1, customer).await.unwrap()];
    assert_eq!((woken.version, woken.risk), (Some(2), right.risk));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_that_was_away_does_not_believe_a_ledger_that_went_back_without_breaking_its_connection() {
    let scene = Scene::with_short_leases().await;
    scene.kill("coordinator").await;
    let (ledger, old) = (scene.ledger(), scene.operator.record().await.unwrap());
    // A pause would break the connection, and a record that cannot be read does not.
    ledger.put(RECORD, "away".into(), &[]).await.unwrap();
    let gateway = scene.nodes("gateway-1").remove(0);
    eventually("its lease runs out", async || !gateway.is_ready().await).await;

    // Only the bank's store shows what has happened meanwhile.
    let store = Store::open(&scene.cluster.operator_config().unwrap().store).unwrap();
    mirror::write(&store, &Record { sequence: old.sequence + 1, ..old.clone() }).await.unwrap();
    ledger.put(RECORD, cluster::wire::json(&old), &[]).await.unwrap();
    eventually("it refuses the ledger", async || {
        assert_eq!(scene.ask(1, scene.world.customer(0)).await.and_then(|it| it.version), None);
        gateway.log().contains("restore-ledger")
    })
    .await;
}

/// Who still knows of version 2, once every other disk is lost and every other store is put back.
#[derive(Clone, Copy, PartialEq)]
enum Survivor {
    InsurersDisks,
    InsurersStore,
    CoordinatorsDisks,
    /// The coordinators' disks, though the coordinators stop again before the ledger is repaired.
    StoppedCoordinators,
    StandbysDisk,
}

async fn a_version_is_remembered_by(survivor: Survivor) {
    let mut scene = Scene::with_short_leases().await;
    MEMBERS.iter().for_each(|member| disk::snapshot(&scene.cluster.store(member)).unwrap());
    scene.publish(&["refresh"]).await;
    scene.until_remembered("insurer-embedder", |it| it.version == Version(2)).await;
    let is_kept = |node: &LocalNode| match survivor {
        Survivor::InsurersDisks => node.member == "insurer",
        Survivor::InsurersStore => false,
        Survivor::CoordinatorsDisks | Survivor::StoppedCoordinators => node.name.contains("coordinator"),
        Survivor::StandbysDisk => node.name.contains("coordinator-1"),
    };
    let has_it = |node: &LocalNode| {
        fs::read_to_string(node.data_dir.join("last-version.json")).is_ok_and(|it| it.contains(r#""2""#))
    };
    let stored = Store::open(&StoreConfig::folder(&scene.cluster.store("insurer"))).unwrap().series("served");
    eventually("it is written down", async || match survivor {
        Survivor::InsurersDisks => true,
        Survivor::InsurersStore => stored.list().await.unwrap().iter().any(|&(version, _)| version == 2),
        _ => scene.nodes("coordinator").iter().all(has_it),
    })
    .await;

    scene.kill("").await;
    scene.nodes("").iter().filter(|node| !is_kept(node)).for_each(|node| scene.wipe(&node.name));
    for member in MEMBERS.into_iter().filter(|&it| (survivor, it) != (Survivor::InsurersStore, "insurer")) {
        Damage::Old.befall(&scene.cluster.store(member)).unwrap();
    }
    fs::remove_file(scene.cluster.store("ledger.redb")).unwrap();
    let ledger = scene.ledger();
    let is_in_the_ledger = async |key| ledger.get(key).await.is_ok_and(|it| it.is_some());
    if survivor == Survivor::StandbysDisk {
        ["ledger", "coordinator-0"].into_iter().for_each(|part| scene.start(part));
        eventually("the other leads", async || is_in_the_ledger(PULSE).await).await;
    }
    scene.nodes("").iter().filter(|it| it.running().is_none()).for_each(|it| scene.start(&it.name));
    if matches!(survivor, Survivor::StoppedCoordinators | Survivor::StandbysDisk) {
        eventually("a coordinator has spoken", async || is_in_the_ledger(keys::REMEMBERED).await).await;
    }
    if survivor == Survivor::StoppedCoordinators {
        scene.kill("coordinator").await;
    }
    eventually("it is repaired", async || scene.operator.restore_ledger().await.is_ok()).await;
    scene.assert_refuses_below(2).await;
    scene.until_remembered("gateway", |it| it.version == Version(2)).await;
    assert_eq!(scene.status().await.training.state, State::Halted);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_disk_of_one_member_keeps_a_version_from_going_back() {
    a_version_is_remembered_by(Survivor::InsurersDisks).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_store_of_one_member_keeps_a_version_from_going_back() {
    a_version_is_remembered_by(Survivor::InsurersStore).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_disks_of_the_coordinators_keep_a_version_from_going_back() {
    a_version_is_remembered_by(Survivor::CoordinatorsDisks).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_word_of_the_coordinators_outlasts_them_and_the_repair_of_the_ledger() {
    a_version_is_remembered_by(Survivor::StoppedCoordinators).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_disk_of_a_standby_coordinator_keeps_a_version_from_going_back() {
    a_version_is_remembered_by(Survivor::StandbysDisk).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_that_starts_while_no_coordinator_runs_waits_for_one_and_then_serves() {
    let mut scene = Scene::with_short_leases().await;
    scene.kill("coordinator").await;
    scene.stop("gateway-0").await;
    let began = std::time::Instant::now();
    scene.start("gateway-0");
    scene.settle(&[0]).await;
    assert!(began.elapsed() > commit::PATIENCE_FOR_A_LEADER, "a standby had no time to take over");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_console_names_no_older_version_than_its_gateway_has_served() {
    let mut scene = Scene::with_short_leases().await;
    let (ledger, gateway) = (scene.back_up_the_bank(), scene.nodes("gateway-0").remove(0));
    scene.publish(&["refresh"]).await;
    assert_eq!(scene.sample(BOTH).await.versions(), [2]);
    eventually("it names version 2", async || scene.version_in_the_console(&gateway).await == Some(2)).await;

    // No gateway registers its floor with a ledger that is behind the bank's copy.
    scene.kill("bank-").await;
    scene.put_the_bank_back(ledger);
    fs::remove_file(scene.cluster.store("ledger.redb")).unwrap();
    ["ledger", "gateway-0"].into_iter().for_each(|part| scene.start(part));
    eventually("it refuses the ledger", async || gateway.log().contains("restore-ledger")).await;
    for _ in 0..10 {
        assert_eq!(scene.version_in_the_console(&gateway).await, None);
        tokio::time::sleep(Duration::from_millis(200)).await;
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_site_that_has_reached_no_other_member_names_no_version_and_takes_no_position() {
    let mut scene = Scene::with_short_leases().await;
    scene.kill("").await;
    scene.start("bank-");
    let customer = scene.world.customer(0);
    for &gateway in BOTH {
        eventually("only the bank is present", async || {
            let answer = scene.ask(gateway, customer).await;
            answer.is_some_and(|it| it.missing.len() == MEMBERS.len() - 1)
        })
        .await;
    }
    // This outlasts a gateway's patience for members that do not reply.
    tokio::time::sleep(Duration::from_secs(6)).await;
    for &gateway in BOTH {
        assert_eq!(scene.ask(gateway, customer).await.and_then(|it| it.version), None);
    }
    let (intake, erased) = (local::intake_in(&scene.cluster.dir, "bank").unwrap(), [customer]);
    let is_taken = async || {
        matches!(
            tokio::time::timeout(Duration::from_secs(2), intake.erase("early", &erased)).await,
            Ok(Ok(_))
        )
    };
    assert!(!is_taken().await, "only the others know which positions are spent");

    for member in &MEMBERS[1..3] {
        scene.start(&format!("{member}-embedder"));
        scene.ready(&format!("{member}-embedder")).await;
    }
    tokio::time::sleep(Duration::from_secs(6)).await;
    assert!(!is_taken().await, "the two that are away may be the only ones to know");

    scene.start(&format!("{}-embedder", MEMBERS[3]));
    eventually("it is taken with one member away", async || intake.erase("early", &erased).await.is_ok())
        .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn embedders_that_were_down_during_an_erasure_learn_of_it_from_their_members_stores() {
    let mut scene = Scene::with_short_leases().await;
    let (erased, ledger) = (scene.world.customer(1), scene.back_up_the_bank());
    let stale = Vec::from_iter(MEMBERS[1..].iter().map(|member| format!("{member}-embedder-0")));
    for embedder in &stale {
        scene.kill(embedder).await;
    }
    success(scene.command(&["erase", erased.as_str()]).await);
    for member in &MEMBERS[1..] {
        let stored =
            Store::open(&StoreConfig::folder(&scene.cluster.store(member))).unwrap().series("declared");
        eventually("the peer has stored it", async || !stored.list().await.unwrap().is_empty()).await;
    }

    scene.kill("").await;
    scene.wipe("bank-");
    scene.put_the_bank_back(ledger);
    stale.iter().for_each(|embedder| scene.start(embedder));
    scene.start("bank-");
    let intake = local::intake_in(&scene.cluster.dir, "bank").unwrap();
    eventually("the loss is noticed", async || {
        for &gateway in BOTH {
            scene.ask(gateway, erased).await.inspect(|it| assert_eq!(it.status, Status::Refused));
        }
        intake.lost().await.is_ok_and(|lost| lost.is_some())
    })
    .await;
}

async fn the_ledger_forgets_an_embedder(restarts_the_gateway: bool) {
    let mut scene = Scene::with_stored_stays().await;
    let customer = scene.world.customer(0);
    // No gateway can tell this from one that is cut off.
    scene.kill("payroll-embedder-0").await;
    scene.kill("ledger").await;
    fs::remove_file(scene.cluster.store("ledger.redb")).unwrap();
    scene.start("ledger");
    eventually("it is repaired", async || scene.operator.restore_ledger().await.is_ok()).await;
    if restarts_the_gateway {
        scene.stop("gateway-0").await;
        scene.start("gateway-0");
    }
    let lacks = async |missing: &[&str]| {
        scene.ask(0, customer).await.is_some_and(|it| it.risk.is_some() && it.missing == missing)
    };
    eventually("everyone is present", async || lacks(&[]).await).await;
    // The peer reads the store well after that.
    tokio::time::sleep(4 * scene.operator.charter.serving.presence()).await;

    let outage = StoreOutage::begin(&scene.cluster.store("payroll")).unwrap();
    eventually("one embedder's word is not enough", async || lacks(&["payroll"]).await).await;
    outage.end().unwrap();
    eventually("payroll is back", async || lacks(&[]).await).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_embedder_that_a_lost_ledger_has_forgotten_may_still_be_taking_updates() {
    the_ledger_forgets_an_embedder(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_gateway_learns_from_the_banks_store_that_the_ledger_has_forgotten_an_embedder() {
    the_ledger_forgets_an_embedder(true).await;
}

impl Scene {
    /// Both stores know of both of payroll's embedders, which they may learn only after the first version is served.
    async fn with_stored_stays() -> Self {
        let scene = Self::with_short_leases().await;
        for owner in ["bank", "payroll"] {
            scene.until_stored(owner, 2).await;
        }
        scene
    }

    /// Kills one of payroll's embedders, and takes it out of both of the bank's records.
    async fn forget_an_embedder_twice(&mut self) {
        let parts = ["ledger", "coordinator", "gateway"];
        // No gateway can tell this from one that is cut off, and is still taking updates.
        self.kill("payroll-embedder-0").await;
        for part in parts {
            self.kill(part).await;
        }
        fs::remove_file(self.cluster.store("ledger.redb")).unwrap();
        fs::remove_dir_all(self.cluster.store("bank").join("stays/payroll")).unwrap();
        parts.into_iter().for_each(|part| self.start(part));
        eventually("it is repaired", async || self.operator.restore_ledger().await.is_ok()).await;
    }

    /// Payroll's store must be away.
    async fn assert_wants_the_forgotten_embedders_word(&self) {
        let serving = &self.operator.charter.serving;
        tokio::time::sleep(serving.staleness() + 4 * serving.presence()).await;
        for _ in 0..100 {
            let is_full = self.ask(0, self.world.customer(0)).await.is_some_and(|it| it.status.is_full());
            assert!(!is_full, "one embedder's word is taken for the member's");
            tokio::time::sleep(Duration::from_millis(200)).await;
        }
    }
}

async fn both_records_forget_an_embedder(restarts_its_peer: bool) {
    let mut scene = Scene::with_stored_stays().await;
    scene.forget_an_embedder_twice().await;
    if restarts_its_peer {
        scene.kill("payroll-embedder-1").await;
        scene.start("payroll-embedder-1");
        scene.ready("payroll-embedder-1").await;
    }
    scene.settle(&[0]).await;
    tokio::time::sleep(4 * scene.operator.charter.serving.presence()).await;

    let outage = StoreOutage::begin(&scene.cluster.store("payroll")).unwrap();
    scene.assert_wants_the_forgotten_embedders_word().await;
    eventually("the others are scored without payroll", async || {
        let answer = scene.ask(0, scene.world.customer(0)).await;
        answer.is_some_and(|it| it.risk.is_some() && it.missing == ["payroll"])
    })
    .await;
    outage.end().unwrap();
    scene.settle(&[0]).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_gateway_allows_for_an_embedder_that_the_ledger_and_the_banks_store_have_both_forgotten() {
    both_records_forget_an_embedder(false).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_embedder_that_starts_learns_of_a_forgotten_peer_from_its_members_store() {
    both_records_forget_an_embedder(true).await;
}

/// The peer is left as if it had been cut off for the whole life of the other.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_new_gateway_allows_for_a_forgotten_embedder_of_which_its_peer_never_heard() {
    let mut scene = Scene::with_stored_stays().await;
    let store = scene.cluster.store("payroll");
    scene.kill("payroll-embedder-1").await;
    scene.forget_an_embedder_twice().await;
    fs::remove_dir_all(store.join("stays")).unwrap();
    scene.start("payroll-embedder-1");
    scene.settle(&[0]).await;

    let _outage = StoreOutage::begin(&store).unwrap();
    scene.assert_wants_the_forgotten_embedders_word().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_erasure_is_reported_only_once_two_members_have_it_and_so_outlasts_the_banks_site() {
    let mut scene = Scene::with_short_leases().await;
    let (erased, ledger) = (scene.world.customer(1), scene.back_up_the_bank());
    for member in &MEMBERS[2..] {
        scene.kill(&format!("{member}-embedder")).await;
    }
    let intake = local::intake_in(&scene.cluster.dir, "bank").unwrap();
    let position = intake.erase("erasure", &[erased]).await.unwrap().position;
    let is_declared = |it: Floor| it.declaration.is_some_and(|it| it.of("bank").position() >= position);
    scene.until_remembered(&format!("{}-embedder", MEMBERS[1]), is_declared).await;
    let is_reported = async || {
        matches!(tokio::time::timeout(Duration::from_secs(5), intake.served(position)).await, Ok(Ok(_)))
    };
    assert!(!is_reported().await, "it is reported while only one member has it");
    scene.start(&format!("{}-embedder-0", MEMBERS[2]));
    eventually("it is reported with two members away", is_reported).await;

    scene.kill("").await;
    scene.wipe("bank-");
    scene.put_the_bank_back(ledger);
    MEMBERS.into_iter().filter(|&it| it != MEMBERS[1]).for_each(|member| scene.start(&format!("{member}-")));
    let is_scored = async |customer| scene.ask(0, customer).await.is_some_and(|it| it.risk.is_some());
    eventually("the loss is noticed", async || {
        assert!(!is_scored(erased).await, "the erased customer is scored");
        intake.lost().await.is_ok_and(|lost| lost.is_some())
    })
    .await;
    assert!(!is_scored(erased).await, "the erased customer is scored");
    let repair = ["repair", "lost-updates", "--member", "bank", "--erase", erased.as_str(), "--give-up"];
    let repairing = tokio::spawn(scene.command(&repair));
    eventually("scoring goes on without one member", async || {
        assert!(!is_scored(erased).await, "the erased customer is scored");
        is_scored(scene.world.customer(0)).await
    })
    .await;
    success(repairing.await.unwrap());
    assert!(!is_scored(erased).await, "the erased customer is scored");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn the_anchored_layer_answers_with_any_members_away_unless_the_bank_may_have_been_restored() {
    let terms = [LEASE, crate::anchored::ANCHORED, "policy.absence_grace_seconds = 600"];
    let mut scene = Scene::up_with(|settings| settings.amendments.extend(terms.map(String::from))).await;
    let (customer, ledger) = (scene.world.customer(0), scene.back_up_the_bank());
    scene.publish(&["refresh"]).await;
    scene.until_remembered("embedder", |floor| floor.version == Version(2)).await;
    let others = Vec::from_iter(scene.operator.charter.member_names().into_iter().filter(|it| it != "bank"));
    for away in 1..=others.len() {
        scene.kill(&format!("{}-", others[away - 1])).await;
        let names_them = |it: &Answer| it.status == Status::Degraded && it.missing == others[..away];
        eventually("they are named", async || scene.ask(0, customer).await.is_some_and(|it| names_them(&it)))
            .await;
        let is_referred = |it: &Answer| !it.within_grace && it.action == client::Action::Refer;
        scene
            .sample(&[0])
            .await
            .assert_all(|it| it.version.is_none() || names_them(it) && (away == 1 || is_referred(it)));
    }
    scene.check().await;

    // Only the members that are away know of version 2.
    scene.kill("").await;
    scene.wipe("bank-");
    scene.put_the_bank_back(ledger);
    scene.start("bank-");
    for gateway in scene.nodes("gateway") {
        let hears_the_bank =
            async || gateway.metric(r#"tribunal_embedders_up{member="bank"}"#).await > Some(0.0);
        eventually("it has the old version", async || gateway.metric("tribunal_version").await == Some(1.0))
            .await;
        eventually("it hears the bank", hears_the_bank).await;
    }
    scene.ready("gateway").await;
    assert_eq!(scene.sample(BOTH).await.versions(), [0; 0]);
    others.iter().for_each(|member| scene.start(&format!("{member}-embedder")));
    scene.assert_refuses_below(2).await;
}
