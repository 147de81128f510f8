//! The bank on two sites and a third vote, on real etcd and S3 servers.

use std::{collections::BTreeSet, path::Path, process::Command};

use cluster::store::Store;
use local::{Lifetime, LocalServer, ServerKind};
use rustix::process::Signal;

use super::*;

struct Site {
    name: &'static str,
    nodes: Vec<local::LocalNode>,
    servers: Vec<LocalServer>,
}

impl Site {
    fn of(consortium: &Consortium, name: &'static str) -> Self {
        let cluster = &consortium.cluster;
        let nodes = cluster.nodes.iter().filter(|it| it.site.as_deref() == Some(name)).cloned().collect();
        Self { name, nodes, servers: cluster.servers.iter().filter(|it| it.site == name).cloned().collect() }
    }

    fn signal(&self, signal: Signal) {
        self.nodes.iter().for_each(|it| it.signal(signal));
        self.servers.iter().for_each(|it| it.signal(signal));
    }

    fn disks(&self) -> impl Iterator<Item = &Path> {
        self.nodes.iter().map(|it| &*it.data_dir).chain(self.servers.iter().map(|it| &*it.data_dir))
    }

    fn take_images(&self) {
        self.signal(Signal::STOP);
        for disk in self.disks().filter(|disk| disk.exists()) {
            success(
                Command::new("cp").arg("-a").arg(disk).arg(disk.with_extension("image")).output().unwrap(),
            );
        }
        self.signal(Signal::CONT);
    }

    /// Its disks go too. Their images take their places, if there are any.
    async fn lose(&self) {
        self.signal(Signal::KILL);
        let is_dead = async || {
            self.nodes.iter().all(|it| it.running().is_none())
                && self.servers.iter().all(|it| it.running().is_none())
        };
        eventually("the site is dead", is_dead).await;
        for disk in self.disks().filter(|disk| disk.exists()) {
            fs::remove_dir_all(disk).unwrap();
            fs::rename(disk.with_extension("image"), disk).ok();
        }
    }
}

/// It lies on a server's disk as it is, since it cannot be compressed.
fn noise(seed: &str) -> Vec<u8> {
    (0..500).flat_map(|at| charter::Digest::of_json(&(seed, at)).0).collect()
}

fn has_bytes(path: &Path, wanted: &[u8]) -> bool {
    match fs::read_dir(path) {
        Ok(entries) => entries.flatten().any(|it| has_bytes(&it.path(), wanted)),
        Err(_) => fs::read(path).is_ok_and(|bytes| bytes.windows(wanted.len()).any(|it| it == wanted)),
    }
}

/// What clients have been told, all of which must stay true.
#[derive(Default)]
struct Told {
    version: u64,
    decisions: BTreeSet<String>,
    /// Each customer, and whose row the bank has given them.
    updates: Vec<(CustomerId, CustomerId)>,
}

impl Told {
    async fn add_to(&mut self, consortium: &Consortium, donor: CustomerId) {
        let (client, customer) = (consortium.client(), consortium.customers()[100 + self.updates.len()]);
        let wanted = self.decisions.len() + 10;
        eventually("applications are answered in full", async || {
            let id = format!("A-{}", self.decisions.len());
            let application = client::Application {
                application_id: Some(&id),
                ..client::Application::new(customer, false)
            };
            if let Ok(answer) = client.decide(&application).await
                && answer.risk.is_some()
                && answer.missing.is_empty()
            {
                assert_eq!(answer.version, Some(self.version));
                self.decisions.insert(id);
            }
            self.decisions.len() == wanted
        })
        .await;
        let file = consortium.lend("bank", &[(customer, donor)]);
        let update = ["update", "--member", "bank", text(&file)];
        eventually("an update is served", async || consortium.command(&update).await.status.success()).await;
        self.updates.push((customer, donor));
    }

    async fn holds(&self, consortium: &Consortium) {
        eventually("every decision is in the store, and the log is whole", async || {
            let lines = String::from_utf8(consortium.command(&["decisions"]).await.stdout).unwrap();
            self.decisions.iter().all(|id| lines.contains(&format!("\"{id}\"")))
                && consortium.command(&["decisions", "--check"]).await.status.success()
        })
        .await;
        let held = consortium.held_from("bank").await;
        for (customer, donor) in &self.updates {
            assert_eq!(held[&customer.key()], held[&donor.key()], "the update of {customer} is lost");
        }
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn each_site_is_lost_in_turn_and_returns_with_old_or_empty_disks_and_nothing_is_lost() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.two_sites = true).await;
    let mut told = Told { version: consortium.train().await.version.0, ..Told::default() };
    let diagnosis = async |consortium: &Consortium, words: &str| {
        let says =
            async || String::from_utf8_lossy(&consortium.command(&["doctor"]).await.stdout).contains(words);
        eventually(&format!("doctor says {words:?}"), says).await;
    };
    diagnosis(&consortium, "south: the bank would go on without it").await;

    let [donor, _] = consortium.opposites().await;
    let [north, south, third] = ["north", "south", "third"].map(|name| Site::of(&consortium, name));
    let store = Store::open(&consortium.cluster.operator_config().unwrap().store).unwrap();
    north.take_images();
    for site in [north, south, third] {
        eprintln!("losing {}", site.name);
        told.add_to(&consortium, donor).await;
        // A stall of this machine may have passed for a silent site, and to lose the other then is a second fault.
        for gateway in consortium.nodes("gateway") {
            let spans_sites = async || gateway.metric("tribunal_decision_one_site").await == Some(0.0);
            eventually("decisions are on both sites", spans_sites).await;
        }
        told.holds(&consortium).await;

        site.lose().await;
        told.add_to(&consortium, donor).await;
        if site.name == "north" {
            diagnosis(&consortium, "south: its loss would leave no gateway").await;
        }
        let refreshed: control::operator::Published = consortium.json(&["refresh"]).await;
        assert!(refreshed.version.0 > told.version);
        told.version = refreshed.version.0;
        told.holds(&consortium).await;

        let missed = noise(site.name);
        eventually("it is stored", async || store.save("noise", missed.clone().into()).await.is_ok()).await;
        let host = site.servers[0].address.ip().to_string();
        consortium.cluster.start_all(&host, Lifetime::Tethered).await.unwrap();
        let server = site.servers.iter().find(|it| it.kind == ServerKind::S3).unwrap();
        assert!(has_bytes(&server.data_dir.join("data"), &missed), "{} lacks what it has missed", site.name);
    }
    for name in store.list("").await.unwrap() {
        eventually(&format!("{name} can be read"), async || store.get(&name).await.is_ok()).await;
    }
    consortium.passes_the_checker().await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_empty_server_of_the_store_is_refilled_although_writes_never_pause() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.two_sites = true).await;
    let store = Store::open(&consortium.cluster.operator_config().unwrap().store).unwrap();
    // Garage's objects are replaced in another way than they are made.
    for bytes in [noise("new"), noise("replaced"), noise("large").repeat(500), b"small".to_vec()] {
        let puts = (0..3).map(|_| store.put("replaced", bytes.clone().into()));
        futures::future::try_join_all(puts).await.unwrap();
        assert!(store.get("replaced").await.unwrap().unwrap() == bytes);
        assert_eq!(store.get_part("replaced", 1..4).await.unwrap().unwrap(), bytes[1..4]);
    }
    let mut north = Site { nodes: Vec::new(), ..Site::of(&consortium, "north") };
    north.servers.retain(|it| it.kind == ServerKind::S3);
    north.lose().await;
    let missed = Vec::from_iter((0..20).map(|at| noise(&format!("missed {at}"))));
    for bytes in &missed {
        eventually("it is stored", async || store.save("noise", bytes.clone().into()).await.is_ok()).await;
    }
    let write = async |writer| {
        for at in 0..u64::MAX {
            store.save("noise", noise(&format!("{writer} {at}")).into()).await.ok();
        }
    };
    let host = north.servers[0].address.ip().to_string();
    tokio::select! {
        _ = futures::future::join_all((0..4).map(&write)) => unreachable!(),
        started = consortium.cluster.start_all(&host, Lifetime::Tethered) => started.unwrap(),
    }
    assert!(missed.iter().all(|it| has_bytes(&north.servers[0].data_dir.join("data"), it)));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn answers_do_not_wait_for_the_store_while_either_site_is_silent() {
    let consortium = Consortium::up_with(world(), |settings| settings.two_sites = true).await;
    consortium.train().await;
    let body = serde_json::json!({"customer_id": consortium.customers()[0]}).to_string();
    let stores = Vec::from_iter(consortium.cluster.servers.iter().filter(|it| it.kind == ServerKind::S3));
    let answers = async |gateway| {
        let reply = consortium.client().post(gateway, "/v1/score", body.clone().into()).await;
        reply.is_ok_and(|(status, _)| status == 200)
    };
    eventually("both sites answer", async || answers(0).await && answers(1).await).await;
    stores.iter().for_each(|it| it.signal(Signal::STOP));
    for (gateway, silent) in [(0, "south"), (1, "north")] {
        let nodes = Site::of(&consortium, silent).nodes;
        nodes.iter().for_each(|it| it.signal(Signal::STOP));
        eventually("the other site answers", async || answers(gateway).await).await;
        nodes.iter().for_each(|it| it.signal(Signal::CONT));
    }
    stores.iter().for_each(|it| it.signal(Signal::CONT));
}
