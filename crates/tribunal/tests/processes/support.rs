//! What every test here shares: a consortium to drive, and ways to wait and to judge a command.

use std::{
    fs,
    io::Write,
    path::{Path, PathBuf},
    process::Output,
    sync::{LazyLock, Once},
    time::{Duration, Instant},
};

use charter::CustomerId;
use client::{Answer, Client, Gateways};
use cluster::{
    config::{self, Limits, NodeConfig, RoleConfig},
    ledger::Ledger,
};
use control::operator::{Operator, Published, Status};
use data::synth::{self, World};
use local::{Lifetime, LocalCluster, LocalNode, Settings};
use rustix::process::Signal;
use serde::de::DeserializeOwned;
use tempfile::TempDir;
use tokio::{
    process::Command,
    sync::{Semaphore, SemaphorePermit},
    time::{sleep, timeout},
};

pub const PROGRAM: &str = env!("CARGO_BIN_EXE_tribunal");
pub const MEMBERS: [&str; 5] = ["bank", "insurer", "payroll", "retailer", "telecom"];
pub const RICH: &str = "privacy.disclosure = 'rich'";
/// Only there to turn a hang into a failure. No test here measures speed.
pub const PATIENCE: Duration = Duration::from_secs(600);

/// Far above the default, since a busy machine must not make a member absent.
pub const PRESENCE: Duration = Duration::from_secs(2);
/// Below the default, so that waiting for one to run out is quick.
pub const LEASE: Duration = Duration::from_secs(15);

/// Returns once no ping that has been sent so far can keep a member present.
pub async fn outlast_presence() {
    sleep(PRESENCE).await;
}

/// Each consortium is two dozen processes, which mostly wait, so one runs for every two cores.
static TURNS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(std::thread::available_parallelism().map_or(1, usize::from).div_ceil(2)));

/// A failure's message goes beside its test's name too, since a log that is cut short loses it among the nodes' lines.
fn tell_failures_at_once() {
    let captured = std::panic::take_hook();
    std::panic::set_hook(Box::new(move |failure| {
        writeln!(std::io::stderr(), "{:.600}", failure.to_string().replace('\n', " ")).ok();
        captured(failure);
    }));
}

pub async fn turn() -> SemaphorePermit<'static> {
    static FIRST: Once = Once::new();
    FIRST.call_once(tell_failures_at_once);
    TURNS.acquire().await.unwrap()
}

/// A synthetic world and a cluster on it, which are gone when this is dropped.
pub struct Consortium {
    pub world: World,
    pub settings: Settings,
    pub cluster: LocalCluster,
    /// The only member or token that may be named for exceeding a quota, or several joined by `or`.
    pub flooder: Option<&'static str>,
    _folder: TempDir,
    _turn: SemaphorePermit<'static>,
}

pub fn small_world() -> synth::Settings {
    synth::Settings { customers: 6000, features: 40, unlabelled: 0.1, ..Default::default() }
}

impl Consortium {
    pub async fn up() -> Self {
        Self::up_with(small_world(), |_| ()).await
    }

    /// One node of each role.
    pub async fn without_standbys() -> Self {
        Self::under(small_world(), &[]).await
    }

    /// One node of each role, on any world, and with these terms in the charter.
    pub async fn under(world: synth::Settings, terms: &[&str]) -> Self {
        Self::up_with(world, |settings| {
            settings.replicas = 1;
            settings.amendments.extend(terms.iter().map(|&term| term.to_owned()));
        })
        .await
    }

    /// `adjust` may also edit the files in `settings.data`.
    pub async fn up_with(world: synth::Settings, adjust: impl FnOnce(&mut Settings)) -> Self {
        let turn = turn().await;
        let folder = tempfile::tempdir().unwrap();
        let mut settings = Settings {
            dir: folder.path().join("cluster"),
            data: folder.path().join("data"),
            program: PROGRAM.into(),
            replicas: 2,
            seed: Some(7),
            amendments: vec![
                format!("serving.presence_ms = {}", PRESENCE.as_millis()),
                format!("serving.lease_seconds = {}", LEASE.as_secs()),
            ],
            // A busy machine must not make a request late, nor the disk.
            limits: Limits { deadline_ms: 2000, log_timeout_ms: 60_000, ..Limits::default() },
            ..Settings::default()
        };
        let world = World::new(world).unwrap();
        world.write(&settings.data, |_| ()).unwrap();
        adjust(&mut settings);
        let cluster = LocalCluster::up(&settings, Lifetime::Tethered).await.unwrap();
        Self { world, settings, cluster, flooder: None, _folder: folder, _turn: turn }
    }

    /// Runs `tribunal <arguments> --dir DIR`. The future borrows nothing, so it can be spawned.
    pub fn command(&self, arguments: &[&str]) -> impl Future<Output = Output> + use<> {
        tribunal(&[arguments, &["--dir", text(&self.cluster.dir)]].concat())
    }

    pub fn json<T: DeserializeOwned>(&self, arguments: &[&str]) -> impl Future<Output = T> + use<T> {
        let command = self.command(&[arguments, &["--json"]].concat());
        async { serde_json::from_str(&success(command.await)).unwrap() }
    }

    pub fn train(&self) -> impl Future<Output = Published> + use<> {
        self.json(&["train"])
    }

    /// Trains although these members' files have changed beyond recognition.
    pub async fn train_accepting(&self, members: &[&str]) -> Published {
        let flags = members.iter().flat_map(|&member| ["--accept-data-change", member]);
        self.json(&["train"].into_iter().chain(flags).collect::<Vec<_>>()).await
    }

    /// Has the bank give its safest customer's columns to one in twenty, so that some answers have alerts.
    pub async fn refresh_with_a_replay(&self) {
        let (world, file) = (&self.world, self.file("bank"));
        let indices = 0..world.settings().customers;
        let donor =
            indices.clone().min_by(|&a, &b| world.probability(a).total_cmp(&world.probability(b))).unwrap();
        let pairs =
            indices.map(|at| (world.customer(at), world.customer(if at % 20 == 0 { donor } else { at })));
        local::Records::read(&file).unwrap().borrowed(pairs).unwrap().write(&file).unwrap();
        success(self.command(&["refresh"]).await);
    }

    pub async fn status(&self) -> Status {
        self.json(&["status"]).await
    }

    pub fn operator(&self) -> Operator {
        Operator::new(&self.cluster.operator_config().unwrap()).unwrap()
    }

    pub fn ledger(&self) -> Ledger {
        let config = self.cluster.operator_config().unwrap();
        Ledger::connect(&config.ledger, &config.identity.load().unwrap().1).unwrap()
    }

    /// Has `tribunal check` work some answers out again, by its own copy of the rules.
    pub async fn passes_the_checker(&self) {
        let history = self.cluster.dir.join("history");
        let load =
            ["load", "--rate", "1000", "--seconds", "0.5", "--keys", "uniform", "--history", text(&history)];
        success(self.command(&load).await);
        success(self.command(&["check", text(&history)]).await);
    }

    /// Checks receipts offline, against the charter and the heads that are served.
    pub async fn verify(&self, receipts: &str) -> Output {
        let [charter, heads, file] =
            ["charter.toml", "heads", "receipts"].map(|name| self.cluster.dir.join(name));
        success(self.command(&["heads", "--out", text(&heads)]).await);
        fs::write(&file, receipts).unwrap();
        tribunal(&["review", "verify", "--charter", text(&charter), "--heads", text(&heads), text(&file)])
            .await
    }

    /// From their next start, these nodes run under a program that sets their scene and then becomes them, such as `env`.
    pub fn run_under(&mut self, part: &str, wrapper: &[&str]) {
        for node in self.cluster.nodes.iter_mut().filter(|node| node.name.contains(part)) {
            node.command.splice(..0, wrapper.iter().map(|&word| word.to_owned()));
        }
    }

    /// Compiles a C library, and returns the setting that has a process load it before any other.
    pub fn preload(&self, name: &str, code: &str) -> String {
        let [source, library] = ["c", "so"].map(|kind| self.cluster.dir.join(format!("{name}.{kind}")));
        fs::write(&source, code).unwrap();
        let arguments = ["-shared", "-fPIC", text(&source), "-o", text(&library)];
        let compiled = std::process::Command::new("cc").args(arguments).output();
        success(
            compiled.expect("this test needs a C compiler as `cc`. To get it: `sudo apt-get install gcc`"),
        );
        format!("LD_PRELOAD={}", text(&library))
    }

    pub fn gateways(&self) -> Gateways {
        Gateways {
            urls: self.cluster.gateways.clone(),
            token: self.cluster.token.clone(),
            authority_pem: self.cluster.authority.as_ref().map(|file| fs::read_to_string(file).unwrap()),
        }
    }

    pub fn client(&self) -> Client {
        Client::new(self.gateways()).unwrap()
    }

    pub fn customers(&self) -> Vec<CustomerId> {
        (0..self.world.settings().customers).map(|index| self.world.customer(index)).collect()
    }

    /// Every customer's answer, with its panels.
    pub async fn answers(&self) -> Vec<Answer> {
        self.client().score_all(&self.customers(), true).await.unwrap()
    }

    pub fn file(&self, member: &str) -> PathBuf {
        self.settings.data.join(format!("{member}.parquet"))
    }

    /// The nodes with this in their names, such as `telecom-embedder` or `gateway-1`.
    pub fn nodes(&self, part: &str) -> Vec<LocalNode> {
        let nodes: Vec<_> =
            self.cluster.nodes.iter().filter(|node| node.name.contains(part)).cloned().collect();
        assert!(!nodes.is_empty(), "no node is called {part}");
        nodes
    }

    pub fn signal(&self, part: &str, signal: Signal) {
        self.nodes(part).iter().for_each(|node| node.signal(signal));
    }

    pub async fn kill(&self, part: &str) {
        self.signal(part, Signal::KILL);
        eventually("the nodes die", async || self.nodes(part).iter().all(|node| node.running().is_none()))
            .await;
    }

    pub async fn stop(&self, part: &str) {
        self.signal(part, Signal::TERM);
        eventually("the nodes drain", async || self.nodes(part).iter().all(|node| node.running().is_none()))
            .await;
    }

    pub async fn leader(&self) -> LocalNode {
        let mut leaders = Vec::new();
        eventually("one coordinator leads", async || {
            leaders.clear();
            for node in self.nodes("coordinator") {
                leaders
                    .extend((node.metric("tribunal_coordinator_leading").await == Some(1.0)).then_some(node));
            }
            leaders.len() == 1
        })
        .await;
        leaders.remove(0)
    }

    /// Kills a member's embedders, and returns once every answer must say that it is missing.
    pub async fn lose(&self, member: &str) {
        self.kill(&format!("{member}-embedder")).await;
        outlast_presence().await;
    }

    /// Starts nodes that are down, and does not wait for them.
    pub fn start(&mut self, part: &str) {
        for node in self.nodes(part) {
            self.cluster.start(&node.name, Lifetime::Tethered).unwrap();
        }
    }

    /// Starts one more node like an existing one, on the same ports of another address.
    pub async fn add(&mut self, name: &str, like: &str) {
        let model = self.cluster.node(like).unwrap().clone();
        let mut config = config_of(&model);
        let file = model.config.with_file_name(format!("{name}.toml"));
        [&mut config.listen, &mut config.metrics].into_iter().for_each(|at| at.set_ip([127, 0, 0, 3].into()));
        (config.name, config.pid_file) = (name.into(), Some(file.with_extension("pid")));
        config.data_dir.set_file_name(name);
        match &mut config.role {
            RoleConfig::Embedder(embedder) => {
                embedder.enlist.advertise = config.listen.to_string();
                embedder.intake.iter_mut().for_each(|intake| intake.listen.set_ip(config.listen.ip()));
            }
            _ => self.cluster.gateways.push(format!("http://{}", config.listen)),
        }
        fs::write(&file, toml::to_string(&config).unwrap()).unwrap();
        self.cluster.nodes.push(LocalNode {
            name: config.name,
            data_dir: config.data_dir,
            command: model.command.iter().map(|word| word.replace(like, name)).collect(),
            metrics: format!("http://{}/metrics", config.metrics),
            address: config.listen.to_string(),
            config: file,
            ..model
        });
        self.start(name);
        self.ready(name).await;
    }

    pub async fn ready(&self, part: &str) {
        for node in self.nodes(part) {
            eventually(&format!("{} is ready", node.name), async || node.is_ready().await).await;
        }
    }
}

impl Drop for Consortium {
    fn drop(&mut self) {
        self.signal("", Signal::KILL);
        self.cluster.down().ok();
        let panics: Vec<_> =
            self.cluster.nodes.iter().filter(|node| node.log().contains("panicked")).collect();
        if std::thread::panicking() || !panics.is_empty() {
            print_last_lines(&self.cluster);
        }
        assert!(std::thread::panicking() || panics.is_empty(), "{} panicked", panics[0].name);
        // Whatever faults a test has caused, they must not make an honest member look greedy.
        let logs: String = self.cluster.nodes.iter().map(LocalNode::log).collect();
        let mut breaches = logs.lines().filter(|line| line.contains(r#""resource":"#));
        let is_flooder = |line: &str| {
            self.flooder
                .is_some_and(|it| it.split(" or ").any(|it| line.contains(&format!("{it} has exceeded"))))
        };
        let unjust = breaches.find(|line| !is_flooder(line));
        assert!(std::thread::panicking() || unjust.is_none(), "somebody honest was named: {unjust:?}");
    }
}

pub fn print_last_lines(cluster: &LocalCluster) {
    for node in &cluster.nodes {
        let log = node.log();
        let lines: Vec<_> = log.lines().collect();
        eprintln!("--- {}\n{}", node.name, lines[lines.len().saturating_sub(20)..].join("\n"));
    }
}

pub fn config_of(node: &LocalNode) -> NodeConfig {
    config::read(&node.config).unwrap()
}

/// It takes effect when the node next starts.
pub fn edit_config(node: &LocalNode, edit: impl FnOnce(&mut NodeConfig)) {
    let mut config = config_of(node);
    edit(&mut config);
    fs::write(&node.config, toml::to_string(&config).unwrap()).unwrap();
}

/// The `PATH` of a user who has installed the program.
pub fn path_with_program() -> String {
    format!("{}:{}", Path::new(PROGRAM).parent().unwrap().display(), std::env::var("PATH").unwrap())
}

pub fn tribunal(arguments: &[&str]) -> impl Future<Output = Output> + use<> {
    let mut command = Command::new(PROGRAM);
    command.args(arguments).kill_on_drop(true);
    async move { timeout(PATIENCE, command.output()).await.expect("the command hangs").unwrap() }
}

/// The standard output of a command that must have succeeded.
pub fn success(output: Output) -> String {
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

/// Checks that a command failed, and that its error holds all these words.
#[track_caller]
pub fn assert_fails_naming(output: Output, words: &[&str]) {
    let stderr = String::from_utf8(output.stderr).unwrap();
    assert!(matches!(output.status.code(), Some(1 | 2)), "it ended with {}: {stderr}", output.status);
    let error = stderr.rsplit_once("error: ").map_or("", |(_, error)| error);
    assert!(words.iter().all(|word| error.contains(word)), "expected {words:?} in: {stderr}");
}

pub async fn eventually(what: &str, mut holds: impl AsyncFnMut() -> bool) {
    let began = Instant::now();
    while !holds().await {
        assert!(began.elapsed() < PATIENCE, "gave up waiting until {what}");
        sleep(Duration::from_millis(20)).await;
    }
}

pub fn text(path: &Path) -> &str {
    path.to_str().unwrap()
}
