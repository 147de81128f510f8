//! Runs the commands in `docs/tutorial.md` on the samples in `deploy/`. Each organisation's machine
//! is a folder and a loopback address.

use std::{
    fs,
    path::{Path, PathBuf},
    process::Stdio,
};

use charter::Role;
use client::{Answer, Status};
use cluster::{config::NodeConfig, net::metrics_page};
use data::synth::World;
use doctor::{Check, Report, Severity};
use local::Records;
use serde_json::Value;
use tokio::process::{Child, Command};

use crate::support::*;

const TUTORIAL: &str = include_str!("../../../../../docs/tutorial.md");
/// It begins the blocks of the trial that needs no consortium.
const ALONE: &str = "# On one machine\n";

fn blocks() -> impl Iterator<Item = &'static str> {
    TUTORIAL.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0)
}

struct Machine {
    member: &'static str,
    host: String,
    root: PathBuf,
    nodes: Vec<Child>,
    /// Those that have yet to be seen ready, each with its place among the nodes.
    unready: Vec<(usize, NodeConfig)>,
}

impl Machine {
    /// What the tutorial's first step leaves.
    fn install(folder: &Path, member: &'static str, host: String) -> Self {
        let machine =
            Self { member, host, root: folder.join(member), nodes: Vec::new(), unready: Vec::new() };
        for made in ["etc/tribunal", "srv/tribunal", "deploy"] {
            fs::create_dir_all(machine.root.join(made)).unwrap();
        }
        let file = format!("{member}.parquet");
        let place = if member == "payroll" { "raw.parquet".into() } else { format!("srv/tribunal/{file}") };
        fs::rename(folder.join(&file), machine.root.join(place)).unwrap();
        for sample in fs::read_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy")).unwrap().flatten() {
            if let Ok(text) = fs::read_to_string(sample.path()) {
                fs::write(machine.root.join("deploy").join(sample.file_name()), machine.localise(&text))
                    .unwrap();
            }
        }
        machine
    }

    fn localise(&self, text: &str) -> String {
        let text = text.replace("127.0.0.1:", "0.0.0.0:").replace("0.0.0.0", &self.host);
        let folders = ["/etc/tribunal", "/srv/tribunal", "/var/lib/tribunal", "/var/cache/tribunal"];
        folders
            .iter()
            .fold(text, |text, folder| text.replace(folder, &format!("{}{folder}", self.root.display())))
    }

    /// Returns what the block printed. A line for systemd always comes last.
    async fn run(&mut self, block: &str, bank: &str, post: &Path) -> String {
        let (script, units) = block.split_once("sudo systemctl enable --now").unwrap_or((block, ""));
        let path = path_with_program();
        let mut shell = Command::new("bash");
        shell.args(["-euc", &self.localise(script)]).current_dir(&self.root);
        shell.envs([("HOME", text(&self.root)), ("PATH", &path), ("POST", text(post))]);
        shell.env("PRIVATE", post.parent().unwrap());
        shell.envs([("ME", self.member), ("HOST", &self.host), ("BANK", bank)]).kill_on_drop(true);
        let output = tokio::time::timeout(PATIENCE, shell.output()).await.expect("a step hangs").unwrap();
        assert!(output.status.success(), "{} cannot take this step:\n{block}\n{output:?}", self.member);
        for unit in units.split_whitespace() {
            self.start(unit.strip_prefix("tribunal@").unwrap()).await;
        }
        success(output)
    }

    /// Runs the unit's own command. A gateway is ready only with a mirror, so it is waited for with the embedder.
    async fn start(&mut self, instance: &str) {
        let unit = include_str!("../../../../../deploy/systemd/tribunal@.service");
        let command = unit.lines().find_map(|line| line.strip_prefix("ExecStart=/usr/local/bin/tribunal "));
        let command = self.localise(&command.unwrap().replace("%i", instance));
        let mut node = Command::new(PROGRAM);
        node.args(command.split(' ')).arg("--tethered").stdin(Stdio::piped()).env("RUST_LOG", "error");
        let node = node.kill_on_drop(true).spawn().unwrap();
        let config: NodeConfig = cluster::config::read(command.rsplit(' ').next().unwrap().as_ref()).unwrap();
        self.unready.push((self.nodes.len(), config));
        self.nodes.push(node);
        for (place, config) in
            self.unready.extract_if(.., |(_, it)| instance == "embedder" || it.role.role() != Role::Gateway)
        {
            let node = &mut self.nodes[place];
            eventually(&format!("{} is ready", config.name), async || {
                assert!(node.try_wait().unwrap().is_none(), "{} exited", config.name);
                matches!(
                    metrics_page(&format!("http://{}/metrics", config.metrics), "/readyz").await,
                    Ok(Some(_))
                )
            })
            .await;
        }
    }
}

#[tokio::test]
async fn a_lender_follows_the_tutorial_through_a_year_of_dated_loans() {
    let (_turn, folder) = (turn().await, tempfile::tempdir().unwrap());
    // The nodes are detached, so they must be stopped whatever fails.
    let script = format!(
        "trap 'tribunal down --dir trial' ERR\n{}",
        String::from_iter(blocks().filter(|it| it.starts_with(ALONE)))
    );
    let mut shell = Command::new("bash");
    shell.args(["-euc", &script]).current_dir(&folder).env("PATH", path_with_program());
    let output = shell.output().await.unwrap();
    assert!(output.status.success(), "{output:?}");
    let [page, notices, vintages] = ["report.html", "notices.ndjson", "monitor.html"]
        .map(|it| fs::read_to_string(folder.path().join(it)).unwrap());
    assert!(notices.contains("reasons") && vintages.contains("months on book"), "{output:?}");
    assert!(page.contains("<h1>Version 14</h1>") && page.contains("2026-11 to 2026-12"), "{page}");
}

#[tokio::test]
async fn five_organisations_follow_the_tutorial_to_answers_updates_and_erasures() {
    let (_turn, folder) = (turn().await, tempfile::tempdir().unwrap());
    let (post, [a, b]) = (folder.path().join("post"), local::random().unwrap());
    fs::create_dir(&post).unwrap();
    World::new(small_world()).unwrap().write(folder.path(), |_| ()).unwrap();
    let install = |(member, n)| Machine::install(folder.path(), member, format!("127.{}.{b}.{n}", a | 128));
    let mut machines: Vec<_> = MEMBERS.into_iter().zip(1..).map(install).collect();

    let (bank, mut printed) = (machines[0].host.clone(), String::new());
    for block in blocks().filter(|block| !block.starts_with(ALONE)) {
        let takers: &[&str] = match block.lines().next().unwrap() {
            "# The bank" => &["bank"],
            "# Payroll" => &["payroll"],
            "# Each member that trusts the bank" => &["insurer", "retailer", "telecom"],
            "# Every member" => &MEMBERS,
            other => panic!("{other:?} does not say who takes the step"),
        };
        for machine in machines.iter_mut().filter(|it| takers.contains(&it.member)) {
            printed += &machine.run(block, &bank, &post).await;
        }
    }
    let answer: Answer =
        serde_json::from_str(printed.lines().rfind(|line| line.starts_with('{')).unwrap()).unwrap();
    assert!(answer.version == Some(1) && answer.status != Status::Refused, "{answer:?}");

    let posted: String =
        fs::read_dir(&post).unwrap().map(|file| fs::read_to_string(file.unwrap().path()).unwrap()).collect();
    for machine in &machines {
        let secret = fs::read_to_string(machine.root.join("keys/secret.toml")).unwrap();
        assert!(!posted.contains(secret.split('"').nth(1).unwrap()) && !posted.contains("PRIVATE"));
    }

    // The bank sees nothing of another member's machine, and still finds what is wrong there.
    let dir = machines[0].root.join("etc/tribunal");
    let operator = |command: &[&str]| tribunal(&[command, &["--dir", text(&dir)]].concat());
    for command in [&["status"][..], &["review", "members", "--json"]] {
        success(operator(command).await);
    }
    assert_eq!(printed.matches("read its table, trained, sealed, signed version 1").count(), 10, "{printed}");
    // A real customer's row and erasure reach the gateway too.
    let (telecom, id) =
        (machines.iter().find(|it| it.member == "telecom").unwrap(), answer.customer_id.as_str());
    let (its_dir, row) = (telecom.root.join("etc/tribunal"), telecom.root.join("row.parquet"));
    let table = Records::read(&telecom.root.join("srv/tribunal/telecom.parquet")).unwrap();
    table
        .borrowed([(id.parse().unwrap(), table.customers().unwrap()[0])].into_iter())
        .unwrap()
        .write(&row)
        .unwrap();
    let update = ["update", "--dir", text(&its_dir), "--member", "telecom", "--json", text(&row)];
    let updated: Value = serde_json::from_str(&success(tribunal(&update).await)).unwrap();
    let later: Answer = serde_json::from_str(&success(operator(&["score", id]).await)).unwrap();
    assert!(later.revision >= updated["revision"].as_u64() && later.revision > answer.revision, "{later:?}");
    success(operator(&["erase", id]).await);
    assert!(String::from_utf8(operator(&["score", id]).await.stdout).unwrap().contains("unknown customer"));
    assert!(
        success(tribunal(&["status", "--dir", text(&its_dir)]).await)
            .contains("telecom last signed version 1")
    );

    machines[1].nodes[0].kill().await.unwrap();
    success(operator(&["repair", "forget", &format!("{}:7001", machines[1].host)]).await);
    machines[2].nodes[1].kill().await.unwrap();
    let report: Report = serde_json::from_slice(&operator(&["doctor", "--json"]).await.stdout).unwrap();
    let failed = |subject: &str, words: &str| {
        report.findings.iter().any(|it| {
            (it.severity, it.check) == (Severity::Failed, Check::Reachability)
                && it.subject.starts_with(subject)
                && it.detail.contains(words)
        })
    };
    assert!(
        failed("insurer's trainer", "none has enlisted") && failed("payroll's embedder", "down"),
        "{report}"
    );
}
