//! A consortium with a go-between before each of the telecom's trainers, and the oracle watching.

use std::{
    collections::BTreeMap,
    fs,
    ops::{Deref, DerefMut},
    path::PathBuf,
    process::Output,
    sync::{Arc, Mutex},
    time::Duration,
};

use charter::{Digest, Version};
use cluster::config::RoleConfig;
use commit::Record;
use control::operator::{Operator, Published, State, Training};
use data::synth;
use futures::future::{BoxFuture, FutureExt, Shared};
use lab::proxy::{GoBetween, Message};
use local::{LocalNode, Settings};
use rustix::process::Signal;
use tokio::{sync::OnceCell, time::sleep};
use tokio_util::task::AbortOnDropHandle;

use super::{
    damage::{files, number},
    trap::Trap,
};
use crate::support::*;

/// Every node that training needs.
pub const TRAINING_NODES: &[&str] = &["trainer", "coordinator", "ledger"];

/// All that decides the model's digest.
#[derive(Clone, Debug)]
pub struct Shape {
    pub world: synth::Settings,
    pub amendments: &'static [&'static str],
}

impl Default for Shape {
    /// 127 steps or so, once a twentieth is held out.
    fn default() -> Self {
        Self { world: synth::Settings { customers: 6316, ..small_world() }, amendments: &[] }
    }
}

impl Shape {
    async fn up(&self, commit_steps: u64, adjust: impl FnOnce(&mut Settings)) -> Consortium {
        let amend = |settings: &mut Settings| {
            settings.amendments.extend(self.amendments.iter().map(|&amendment| amendment.to_owned()));
            settings.amendments.push(format!("learning.commit_steps = {commit_steps}"));
            adjust(settings);
        };
        Consortium::up_with(self.world.clone(), amend).await
    }

    /// From another cluster, with other commit groups, that nothing has happened to.
    async fn fault_free(&self) -> Digest {
        static KNOWN: Mutex<BTreeMap<String, Arc<OnceCell<Digest>>>> = Mutex::new(BTreeMap::new());
        let known = KNOWN.lock().unwrap().entry(format!("{self:?}")).or_default().clone();
        let train = async || self.up(1000, |settings| settings.replicas = 1).await.train().await.model_digest;
        *known.get_or_init(train).await
    }
}

/// A `tribunal train` under way.
pub type Train = AbortOnDropHandle<Output>;

pub struct Trial {
    pub operator: Operator,
    fault_free: Shared<BoxFuture<'static, Digest>>,
    go_betweens: Vec<(LocalNode, GoBetween)>,
    /// The trainer at which the trap that is set has last caught something.
    caught: Arc<Mutex<Option<LocalNode>>>,
    oracle: AbortOnDropHandle<()>,
    consortium: Consortium,
}

impl Trial {
    /// The default shape, in commit groups of ten steps.
    pub async fn up() -> Self {
        Self::up_with(Shape::default(), 10, |_| ()).await
    }

    pub async fn up_with(shape: Shape, commit_steps: u64, adjust: impl FnOnce(&mut Settings)) -> Self {
        let fault_free = shape.fault_free().await;
        Self::on(shape.up(commit_steps, adjust).await, async move { fault_free }.boxed()).await
    }

    /// For a long run of a shape that no other test has. The fault-free run goes on beside it, if there is a turn for each.
    pub async fn up_beside_fault_free(
        shape: Shape,
        commit_steps: u64,
        adjust: impl FnOnce(&mut Settings),
    ) -> Self {
        let twin = shape.clone();
        let mut fault_free = async move { twin.fault_free().await }.boxed();
        // That run must ask for its turn first, or this one could hold the only turn while waiting for it.
        assert!(futures::poll!(&mut fault_free).is_pending());
        let fault_free = AbortOnDropHandle::new(tokio::spawn(fault_free)).map(Result::unwrap).boxed();
        Self::on(shape.up(commit_steps, adjust).await, fault_free).await
    }

    async fn on(mut consortium: Consortium, fault_free: BoxFuture<'static, Digest>) -> Self {
        let mut go_betweens = Vec::new();
        for trainer in consortium.nodes("telecom-trainer") {
            let go_between = GoBetween::stand_before(&mut consortium.cluster, &trainer.name).await.unwrap();
            go_betweens.push((trainer, go_between));
        }
        consortium.ready("telecom-trainer").await;
        // A go-between knows only the coordinator's calls, so workers go to where the trainers now listen.
        if consortium.settings.workers > 0 {
            let moved = go_betweens.iter().map(|(trainer, _)| config_of(trainer).listen.to_string());
            for worker in consortium.nodes("telecom-worker") {
                edit_config(&worker, |config| match &mut config.role {
                    RoleConfig::Worker(worker) => worker.trainers = moved.clone().collect(),
                    _ => unreachable!(),
                });
            }
            consortium.kill("telecom-worker").await;
            consortium.start("telecom-worker");
        }
        let operator = consortium.operator();
        let oracle = watch(operator.clone());
        Self {
            operator,
            fault_free: fault_free.shared(),
            go_betweens,
            caught: Arc::default(),
            oracle,
            consortium,
        }
    }

    pub fn order(&self) -> Train {
        AbortOnDropHandle::new(tokio::spawn(self.command(&["train", "--json"])))
    }

    /// Lets the run go, and checks that it ends with the fault-free digest.
    pub async fn finish(&self, train: Train) -> Version {
        self.meddle(|message| vec![message]);
        self.succeeds(train).await
    }

    pub async fn succeeds(&self, train: Train) -> Version {
        let published: Published = serde_json::from_str(&success(train.await.unwrap())).unwrap();
        assert_eq!(published.model_digest, self.fault_free.clone().await);
        assert!(!self.oracle.is_finished(), "the committed step fell");
        published.version
    }

    /// Checks that the run halts with these words, and that `status` says the same. Returns the reason.
    pub async fn halts(&self, train: Train, words: &[&str]) -> String {
        assert_fails_naming(train.await.unwrap(), words);
        let training = self.status().await.training;
        let reason = training.reason.unwrap();
        assert!(
            training.state == State::Halted && words.iter().all(|word| reason.contains(word)),
            "{reason}"
        );
        assert!(!self.oracle.is_finished(), "the committed step fell");
        reason
    }

    /// For when the bank has lost every copy of its history, and so cannot keep its promise.
    pub fn forget_history(&mut self) {
        self.operator = self.consortium.operator();
        self.oracle = watch(self.operator.clone());
    }

    /// Each of the telecom's trainers gets its own copy of `meddle`.
    pub fn meddle(&self, meddle: impl FnMut(Message) -> Vec<Message> + Clone + Send + 'static) {
        self.go_betweens.iter().for_each(|(_, go_between)| go_between.meddle(meddle.clone()));
    }

    /// Sets a trap in place of the last.
    pub fn set(&mut self, trap: Trap) {
        self.caught = Arc::default();
        for (trainer, go_between) in &self.go_betweens {
            let (trainer, caught) = (trainer.clone(), self.caught.clone());
            go_between.meddle(move |message| {
                if !trap.catches(&message) {
                    return vec![message];
                }
                *caught.lock().unwrap() = Some(trainer.clone());
                Vec::new()
            });
        }
    }

    pub fn feign_work(&self) {
        self.go_betweens.iter().for_each(|(_, go_between)| go_between.feign_work());
    }

    /// Waits for the trap to spring, and returns the telecom's trainer that sprang it.
    pub async fn sprung(&self) -> LocalNode {
        self.until("the trap springs", async || self.caught.lock().unwrap().is_some()).await;
        self.caught.lock().unwrap().clone().unwrap()
    }

    /// Orders a run, and holds it where `step` is committed.
    pub async fn order_until(&mut self, step: u64) -> Train {
        self.set(Trap::Embeddings(step));
        let train = self.order();
        self.sprung().await;
        self.committed(step).await;
        train
    }

    /// Lets the run go on until `step` is committed. Returns the telecom's seated trainer.
    pub async fn advance_to(&mut self, step: u64) -> LocalNode {
        self.set(Trap::Embeddings(step));
        self.committed(step).await;
        self.sprung().await
    }

    pub async fn committed(&self, step: u64) {
        let reached = async || {
            let record = self.operator.record().await.unwrap_or_default();
            // It is shown a moment later, once the bank's store has it too.
            let is_shown =
                async || self.operator.status().await.is_ok_and(|it| it.training.committed_step.0 >= step);
            record.active_run().is_some_and(|run| run.committed_step().0 >= step) && is_shown().await
        };
        self.until(&format!("step {step} is committed"), reached).await;
    }

    /// Waits until `status` says that training is paused for this member alone, with this in its reason.
    pub async fn paused_for(&self, member: &str, reason: &str) -> Training {
        let mut paused = None;
        let says_so = async || {
            paused = self.operator.status().await.ok().map(|status| status.training).filter(|training| {
                (training.state, &training.waiting_for) == (State::Paused, &vec![member.to_owned()])
                    && training.reason.as_ref().is_some_and(|said| said.contains(reason))
            });
            paused.is_some()
        };
        self.until(&format!("training is paused for {member}: {reason}"), says_so).await;
        paused.unwrap()
    }

    /// Like `eventually`, but gives up at once if the run halts meanwhile.
    pub async fn until(&self, what: &str, mut holds: impl AsyncFnMut() -> bool) {
        let mut watched = None;
        let holds = async || {
            let held = holds().await;
            if let Some(run) = self.operator.record().await.ok().and_then(|mut record| record.runs.pop()) {
                let ended = run.outcome.as_ref().filter(|_| watched == Some(run.id) && !held);
                assert!(ended.is_none(), "the run ended before {what}: {ended:?}");
                watched = run.outcome.is_none().then_some(run.id);
            }
            held
        };
        eventually(what, holds).await;
    }

    pub async fn record(&self) -> Record {
        let mut record = None;
        let answers = async || {
            record = self.operator.record().await.ok();
            record.is_some()
        };
        eventually("the ledger answers", answers).await;
        record.unwrap()
    }

    /// Kills the nodes with any of these in their names, so that none sees another die.
    pub async fn crash(&self, parts: &[&str]) {
        parts.iter().for_each(|part| self.signal(part, Signal::STOP));
        for part in parts {
            self.kill(part).await;
        }
    }

    pub async fn revive(&mut self, parts: &[&str]) {
        parts.iter().for_each(|part| self.start(part));
        for node in parts.iter().flat_map(|part| self.nodes(part)) {
            eventually("the node runs", async || node.running().is_some()).await;
        }
    }

    pub async fn restart_under(&mut self, part: &str, wrapper: &[&str]) {
        self.crash(&[part]).await;
        self.run_under(part, wrapper);
        self.revive(&[part]).await;
    }

    pub fn store(&self, member: &str) -> PathBuf {
        self.cluster.store(member)
    }

    /// The steps of the first run for which this member's store has `towers` or `heads`, in order.
    pub fn checkpoints(&self, member: &str, kind: &str) -> Vec<u64> {
        let mut steps: Vec<_> = files(&self.store(member).join("scratch/1").join(kind))
            .iter()
            .filter_map(|file| number(file))
            .collect();
        steps.sort_unstable();
        steps.dedup();
        steps
    }

    /// The step that the latest term resumed from.
    pub fn resumed_from(&self) -> u64 {
        let events: Vec<_> = self.nodes("coordinator").iter().flat_map(LocalNode::events).collect();
        let resumptions = events.iter().filter(|event| event["message"] == "resuming");
        resumptions.max_by_key(|event| event["time"].as_str()).unwrap()["fields"]["step"].as_u64().unwrap()
    }
}

/// Ends only if `status` ever goes back to an earlier run or step.
fn watch(operator: Operator) -> AbortOnDropHandle<()> {
    AbortOnDropHandle::new(tokio::spawn(async move {
        let mut reached = Default::default();
        loop {
            if let Ok(status) = operator.status().await {
                let now = (status.training.run, status.training.committed_step);
                assert!(now >= reached, "the committed step fell from {reached:?} to {now:?}");
                reached = now;
            }
            sleep(Duration::from_millis(20)).await;
        }
    }))
}

/// The most memory that the node's process has held.
pub fn peak_megabytes(node: &LocalNode) -> u64 {
    let status =
        fs::read_to_string(format!("/proc/{}/status", node.running().unwrap().as_raw_pid())).unwrap();
    let peak = status.lines().find_map(|line| line.strip_prefix("VmHWM:")?.trim().strip_suffix(" kB"));
    peak.unwrap().parse::<u64>().unwrap() / 1024
}

impl Deref for Trial {
    type Target = Consortium;

    fn deref(&self) -> &Consortium {
        &self.consortium
    }
}

impl DerefMut for Trial {
    fn deref_mut(&mut self) -> &mut Consortium {
        &mut self.consortium
    }
}
