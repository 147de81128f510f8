//! Races that real processes would have to win within a timeout. Here the clock stands still, and each
//! test says which reply comes when.

mod leaving;
mod ledger;

use std::{
    fs,
    path::Path,
    sync::{Arc, atomic::AtomicBool, mpsc},
    time::Duration,
};

use charter::{Charter, Role, Secret};
use cluster::{
    Node,
    config::{GatewayConfig, IdentityConfig, Limits, NodeConfig, RoleConfig},
    files::{self, Readers},
    identity::{CharterFile, Keys},
    ledger::{Ledger, LedgerConfig},
    store::StoreConfig,
};
use tempfile::TempDir;
use tokio::{sync::mpsc::UnboundedReceiver, task::spawn_blocking};

use self::ledger::HeldWrite;
use super::metrics::Metrics;

/// In real time, so that a test that would hang fails.
const PATIENCE: Duration = Duration::from_secs(120);

/// The parts of a gateway that a race needs, none of them running yet.
struct Gateway {
    node: Arc<Node>,
    metrics: Arc<Metrics>,
    ledger: Ledger,
    registrations: UnboundedReceiver<HeldWrite>,
    ledger_fails_once: Arc<AtomicBool>,
    store: StoreConfig,

    _folder: TempDir,
}

impl Gateway {
    fn new() -> Self {
        let folder = tempfile::tempdir().unwrap();
        let identity = found(folder.path());
        let ledger_fails_once = Arc::<AtomicBool>::default();
        let (address, registrations) =
            ledger::serve(&folder.path().join("ledger"), ledger_fails_once.clone());
        let ledger = LedgerConfig { urls: vec![format!("etcd://{address}")], tls: None, prefix: None };
        let store = StoreConfig::folder(&folder.path().join("store"));
        let unused = ([127, 0, 0, 1], 0).into();
        let node = Node::new(&NodeConfig {
            name: "gateway".into(),
            listen: unused,
            metrics: unused,
            data_dir: folder.path().join("disk"),
            log_dir: None,
            pid_file: None,
            threads: None,
            site: None,
            identity,
            role: RoleConfig::Gateway(GatewayConfig {
                tokens: folder.path().join("tokens.toml"),
                tls: None,
                limits: Limits::default(),
                store: store.clone(),
                ledger: ledger.clone(),
            }),
        });
        let node = node.unwrap();
        let metrics = Arc::new(Metrics::new(&node));
        let ledger = Ledger::connect(&ledger, &node.identity).unwrap();
        Self { node, metrics, ledger, registrations, ledger_fails_once, store, _folder: folder }
    }
}

/// Writes a signed charter and a gateway's certificate.
fn found(folder: &Path) -> IdentityConfig {
    let keys = ["bank", "insurer", "telecom"]
        .map(|name| Keys::create(&folder.join(name), name, Secret::new([0; 32]).derive(name)).unwrap());
    let [charter, certificate, key] =
        ["charter.toml", "gateway.crt", "gateway.key"].map(|name| folder.join(name));
    let members = keys.iter().map(|keys| keys.card().clone()).collect();
    fs::write(&charter, Charter::new(members, "bank", 0).to_toml()).unwrap();
    let mut draft = CharterFile::read(&charter).unwrap();
    keys.iter().for_each(|keys| draft.sign(keys).unwrap());

    let [bank, ..] = keys;
    let credentials = bank.issue("gateway", Role::Gateway, 1).unwrap();
    files::create(&certificate, &credentials.certificate_pem, Readers::Anyone).unwrap();
    files::create(&key, &credentials.key_pem, Readers::Owner).unwrap();
    IdentityConfig { charter, certificate, key }
}

/// A paused clock would leap ahead whenever a socket kept everyone waiting, but not while a blocking task runs.
async fn with_the_clock_stopped(story: impl Future<Output = ()>) {
    let (_running, ended) = mpsc::channel::<()>();
    tokio::select! {
        _ = spawn_blocking(move || ended.recv_timeout(PATIENCE)) => panic!("the story is stuck"),
        () = story => {}
    }
}
