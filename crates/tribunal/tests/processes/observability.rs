//! What an operator sees from outside: metrics, alert rules, readiness and logs.

use std::{collections::BTreeSet, fs, path::Path, process::Command};

use charter::CustomerId;
use local::LocalNode;
use rustix::process::Signal;

use crate::support::{Consortium, eventually, text};

const PROMETHEUS: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../deploy/prometheus");
const GUIDE: &str = include_str!("../../../../docs/observability.md");
const RULES: &str = include_str!("../../../../deploy/prometheus/alerts.yml");

#[test]
fn the_alert_rules_pass_their_tests_and_each_says_what_to_do() {
    promtool(&["check", "config", "--lint-fatal", "prometheus.yml"], None);
    promtool(&["check", "rules", "--lint-fatal", "alerts.yml"], None);
    promtool(&["test", "rules", "alerts.test.yml"], None);

    let tests = fs::read_to_string(Path::new(PROMETHEUS).join("alerts.test.yml")).unwrap();
    for alert in RULES.lines().filter_map(|line| line.trim().strip_prefix("- alert: ")) {
        assert!(tests.contains(&format!(r#"alertname="{alert}""#)), "{alert} has no test");
        assert!(RULES.contains(&format!("observability.md#{}\n", alert.to_lowercase())), "{alert}");
        assert!(GUIDE.contains(&format!("### {alert}\n")), "nothing says what to do about {alert}");
    }
}

#[tokio::test]
async fn every_node_tells_what_it_is_doing_and_what_is_wrong() {
    let mut consortium = Consortium::without_standbys().await;
    consortium.train().await;
    let [gateway, coordinator] = ["gateway", "coordinator"].map(|role| consortium.nodes(role).remove(0));
    for customer in [consortium.customers()[0], CustomerId::from(1)] {
        consortium.client().score(customer, false).await.unwrap();
    }
    reads(&gateway, "tribunal_request_seconds_count", 2.0).await;
    reads(&gateway, r#"tribunal_refusals_total{reason="unknown_customer"}"#, 1.0).await;
    reads(&gateway, "tribunal_decision_wait_seconds_count", 2.0).await;
    let running = gateway.metric(r#"tribunal_client_thread_seconds_total{state="running"}"#).await;
    assert!(running > Some(0.0), "{running:?}");
    reads(&coordinator, "tribunal_coordinator_version", 1.0).await;
    the_rules_and_the_guide_name_only_what_is_exported(&consortium).await;

    consortium.kill("telecom").await;
    let train = tokio::spawn(consortium.train());
    reads(&gateway, r#"tribunal_embedders_up{member="telecom"}"#, 0.0).await;
    reads(&coordinator, r#"tribunal_coordinator_waiting_for{member="telecom"}"#, 1.0).await;
    reads(&coordinator, r#"tribunal_coordinator_waiting_for{member="insurer"}"#, 0.0).await;
    consortium.start("telecom");
    train.await.unwrap();
    reads(&gateway, r#"tribunal_embedders_up{member="telecom"}"#, 1.0).await;
    reads(&coordinator, r#"tribunal_coordinator_waiting_for{member="telecom"}"#, 0.0).await;

    consortium.signal("ledger", Signal::STOP);
    for node in [&gateway, &coordinator, &consortium.nodes("insurer-trainer")[0]] {
        reads(node, "tribunal_ready", 0.0).await;
        assert!(!node.is_ready().await && node.fetch("/healthz").await.is_some(), "{}", node.name);
    }
    reads(&gateway, "tribunal_lease_remaining_seconds", 0.0).await;
    assert!(gateway.metric("tribunal_ledger_errors_total").await > Some(0.0));
    consortium.signal("ledger", Signal::CONT);
    consortium.ready("").await;

    consortium.nodes("").iter().for_each(every_line_of_the_log_names_its_author);
    let events = coordinator.events();
    assert!(events.iter().any(|event| event["message"] == "serving" && event["fields"]["version"] == 2));
}

async fn the_rules_and_the_guide_name_only_what_is_exported(consortium: &Consortium) {
    let mut pages = String::new();
    for node in consortium.nodes("") {
        let (reply, file) = (node.fetch("/metrics").await.unwrap(), node.config.with_extension("prom"));
        let page = reply.split_once("\r\n\r\n").unwrap().1;
        fs::write(&file, page).unwrap();
        promtool(&["check", "metrics"], Some(&file));
        assert!(node.metric("process_resident_memory_bytes").await > Some(1e6), "{}", node.name);
        pages += page;
    }
    let exported = metric_names(&pages);
    let missing: Vec<_> = [RULES, GUIDE].into_iter().flat_map(metric_names).collect();
    let missing: Vec<_> = missing.iter().filter(|name| !exported.contains(*name)).collect();
    assert!(missing.is_empty(), "no node exports {missing:?}");
}

fn metric_names(text: &str) -> BTreeSet<&str> {
    let words = text.split(|c: char| !c.is_ascii_alphanumeric() && c != '_');
    words.filter(|word| word.starts_with("tribunal_") || word.starts_with("process_")).collect()
}

fn every_line_of_the_log_names_its_author(node: &LocalNode) {
    node.signal(Signal::STOP);
    let events = node.events();
    assert!(!events.is_empty() && events.len() == node.log().lines().count(), "{}", node.log());
    for event in events {
        assert!(event["node"] == node.name && event["member"] == node.member, "{event}");
        assert!(event["role"] == node.role.to_string() && event["message"].is_string(), "{event}");
    }
}

async fn reads(node: &LocalNode, metric: &str, value: f64) {
    eventually(&format!("{metric} is {value}"), async || node.metric(metric).await == Some(value)).await;
}

fn promtool(arguments: &[&str], input: Option<&Path>) {
    let mut promtool = Command::new(servers::promtool().unwrap());
    if let Some(file) = input {
        promtool.stdin(fs::File::open(file).unwrap());
    }
    let output = promtool.args(arguments).current_dir(PROMETHEUS).output().unwrap();
    let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
    assert!(output.status.success(), "promtool {arguments:?} {:?}: {said}", input.map(text));
}
