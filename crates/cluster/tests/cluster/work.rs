//! A trainer's crew and its workers, on real sockets, with tasks whose behaviour the test chooses.

use std::{convert::Infallible, fs, sync::Arc, time::Duration};

use charter::{Charter, Secret};
use cluster::{
    Node,
    config::{EnlistConfig, IdentityConfig, NodeConfig, RoleConfig, TrainerConfig, WorkerConfig},
    files::{self, Readers},
    identity::{CharterFile, Keys},
    net,
    store::{Store, StoreConfig},
    work::{self, Crew, Kinds, Task, Workshop},
};
use serde::{Deserialize, Serialize};
use tempfile::TempDir;
use tokio::time::{sleep, timeout};
use tonic::service::Routes;

use crate::consortium::listen_anywhere;

const PATIENCE: Duration = Duration::from_mins(10);
const OBJECT_BYTES: usize = 100_000;
/// Room for ten objects.
const QUOTA_BYTES: u64 = 1_050_000;

/// Gives the name of the node that did it. It hangs at all but the one named, so that no slowness can change that.
#[derive(Clone, Serialize, Deserialize)]
struct Errand {
    only_at: String,
    /// The byte to fill an object with, if any.
    stores: Option<u8>,
}

impl Task for Errand {
    const KIND: &str = "errand";
    /// With why the store refused.
    type Output = Result<String, String>;
    type Error = Infallible;

    async fn run(self, shop: Arc<Workshop>) -> Result<Self::Output, Infallible> {
        if shop.node.name != self.only_at {
            return std::future::pending().await;
        }
        if let Some(byte) = self.stores
            && let Err(error) =
                shop.cache.store().save("scratch/1/runs", vec![byte; OBJECT_BYTES].into()).await
        {
            return Ok(Err(error.to_string()));
        }
        Ok(Ok(self.only_at))
    }
}

async fn errand(crew: &Crew, only_at: &str, stores: Option<u8>) -> Result<String, String> {
    timeout(PATIENCE, crew.run(Errand { only_at: only_at.into(), stores }))
        .await
        .expect("it is stuck")
        .unwrap()
}

struct Member {
    folder: TempDir,
    keys: Keys,
    store: StoreConfig,
    trainer: String,
}

impl Member {
    fn with_crew() -> (Self, Crew) {
        let (folder, (listener, address)) = (tempfile::tempdir().unwrap(), listen_anywhere());
        let create = |name| Keys::create(&folder.path().join(name), name, Secret::new([0; 32]).derive(name));
        let keys = ["telecom", "bank", "insurer"].map(|name| create(name).unwrap());
        let (charter, cards) = (folder.path().join("charter.toml"), keys.iter().map(|it| it.card().clone()));
        fs::write(&charter, Charter::new(cards.collect(), "bank", 0).to_toml()).unwrap();
        let mut draft = CharterFile::read(&charter).unwrap();
        keys.iter().for_each(|keys| draft.sign(keys).unwrap());

        let ([keys, ..], store) = (keys, StoreConfig::folder(&folder.path().join("store")));
        let member = Self { folder, keys, store, trainer: address.to_string() };
        let role = RoleConfig::Trainer(TrainerConfig {
            data: "unused".into(),
            secret: "unused".into(),
            store: member.store.clone(),
            store_quota_gb: QUOTA_BYTES as f64 / 1e9,
            max_roster_mb: TrainerConfig::default_max_roster_mb(),
            consent: None,
            reason_codes: None,
            enlist: EnlistConfig { advertise: address.to_string(), coordinators: Vec::new() },
        });
        let node = member.node("trainer", role);
        let bank = node.identity.accounts().of(node.charter.bank()).clone();
        let cache = node.cache_of(Store::open(&member.store).unwrap().with_quota(QUOTA_BYTES, bank)).unwrap();
        let crew = Crew::new(Workshop::new(node.clone(), cache, "unused".into()));
        let routes = Routes::new(crew.service());
        tokio::spawn(async move {
            net::serve(listener, &node.identity, |_| true, routes, node.stopping.clone()).await
        });
        (member, crew)
    }

    fn node(&self, name: &str, role: RoleConfig) -> Arc<Node> {
        let path = |ending: &str| self.folder.path().join(format!("{name}.{ending}"));
        let (credentials, unused) =
            (self.keys.issue(name, role.role(), 1).unwrap(), ([127, 0, 0, 1], 0).into());
        files::create(&path("crt"), &credentials.certificate_pem, Readers::Anyone).unwrap();
        files::create(&path("key"), &credentials.key_pem, Readers::Owner).unwrap();
        let charter = self.folder.path().join("charter.toml");
        let node = Node::new(&NodeConfig {
            name: name.into(),
            listen: unused,
            metrics: unused,
            data_dir: path("disk"),
            log_dir: None,
            pid_file: None,
            threads: None,
            site: None,
            identity: IdentityConfig { charter, certificate: path("crt"), key: path("key") },
            role,
        });
        node.unwrap()
    }

    fn start_worker(&self, name: &str) -> Arc<Node> {
        let (listener, address) = listen_anywhere();
        let config = WorkerConfig {
            data: "unused".into(),
            advertise: address.to_string(),
            trainers: vec![self.trainer.clone()],
            coordinators: Vec::new(),
            store: self.store.clone(),
        };
        let (node, kinds) =
            (self.node(name, RoleConfig::Worker(config.clone())), Kinds::default().with::<Errand>());
        tokio::spawn(work::run(node.clone(), config, listener, kinds, |_| Routes::default()));
        node
    }
}

async fn await_workers(crew: &Crew, names: &[&str]) {
    let wait = async {
        while !crew.workers().iter().map(|it| &it.name).eq(names) {
            sleep(Duration::from_millis(10)).await;
        }
    };
    timeout(PATIENCE, wait).await.unwrap();
}

#[tokio::test]
async fn a_task_that_hangs_at_a_live_worker_goes_to_another_and_then_to_the_employer() {
    let ((member, crew), names) = (Member::with_crew(), ["first", "second"]);
    let _workers = names.map(|name| member.start_worker(name));
    // One of these goes to each worker, so the crew soon learns how long a task usually takes.
    await_workers(&crew, &names).await;
    tokio::select! {
        _ = errand(&crew, "first", None) => {}
        _ = errand(&crew, "first", None) => {}
    }
    // Whichever worker is the first choice, some of these hang there. One that has hung is used again after a rest.
    for name in ["first", "second", "trainer", "first"] {
        await_workers(&crew, &names).await;
        assert_eq!(errand(&crew, name, None).await.as_deref(), Ok(name));
    }
}

#[tokio::test]
async fn a_members_quota_covers_what_all_its_workers_store() {
    let (member, crew) = Member::with_crew();
    let first = member.start_worker("first");
    for byte in 0..6 {
        await_workers(&crew, &["first"]).await;
        errand(&crew, "first", Some(byte)).await.unwrap();
    }
    first.stopping.cancel();
    member.start_worker("second");
    for byte in 6..11 {
        await_workers(&crew, &["second"]).await;
        let refusal = errand(&crew, "second", Some(byte)).await.err();
        assert_eq!(
            refusal.as_ref().map(|it| it.contains("quota")),
            (byte == 10).then_some(true),
            "{refusal:?}"
        );
    }
    assert_eq!(crew.shop().cache.store().list("scratch").await.unwrap().len(), 10);
}

#[tokio::test]
async fn a_worker_that_is_left_out_gets_no_task() {
    let (member, crew) = Member::with_crew();
    let _worker = member.start_worker("first");
    await_workers(&crew, &["first"]).await;
    let rest = crew.without(crew.workers().into_iter().map(|it| it.address));
    // Had it gone to the worker first, that would have failed or lagged there, and the worker would then rest.
    assert_eq!(errand(&rest, "trainer", None).await.as_deref(), Ok("trainer"));
    assert_eq!(crew.workers().len(), 1);
}
