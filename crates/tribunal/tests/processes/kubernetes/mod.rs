//! The Helm chart. Five members follow `docs/installing.md`, and real nodes run from what the chart renders for each.

mod stand_in;

use std::{fs, path::Path, process::Output};

use client::{Answer, Status};
use cluster::config::{NodeConfig, OperatorConfig};
use data::synth::World;
use serde_json::{Value, json};
use servers::{Etcd, Python, S3};
use stand_in::{Kubernetes, list};
use tokio::process::Command;

use crate::support::*;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
/// What the tutorial's steps 2 to 4 leave.
const SIGN: &str = r#"
    for member; do tribunal keys new --member $member --keys $member/keys; done
    tribunal charter draft */keys/card.toml --label-holder bank --set serving.presence_ms=2000 --set require_history=false --out charter.toml
    for member; do tribunal charter sign charter.toml --keys $member/keys; done
    for member; do cp charter.* $member/; done
    echo "tokens = [{ name = 'operator', token = 'sixteen-characters' }]" > bank/tokens.toml"#;

/// Stands in for `kubectl create configmap` and `kubectl create secret generic`.
const KUBECTL: &str = r#"
    kubectl() {
        [ $2 = secret ] && shift; name=$3; shift 3; mkdir -p objects/$name
        for file; do file=${file#--from-file=}; cp ${file#*=} objects/$name/$(basename ${file%=*}); done
    }
"#;

async fn helm(namespace: &str, values: &Value) -> Output {
    helm_beside(namespace, values, &json!({})).await
}

/// `pods` are those that exist already, by name.
async fn helm_beside(namespace: &str, values: &Value, pods: &Value) -> Output {
    let python = cluster::blocking(Python::with_helm).await.unwrap();
    let mut render = python.script(&format!("{ROOT}/crates/tribunal/tests/processes/kubernetes/render.py"));
    render.args([&format!("{ROOT}/deploy/helm"), namespace, &values.to_string(), &pods.to_string()]);
    Command::from(render).output().await.unwrap()
}

async fn render(namespace: &str, values: &Value) -> Vec<Value> {
    serde_json::from_str(&success(helm(namespace, values).await)).unwrap()
}

fn values_of(member: &str) -> Value {
    let claim = |name| json!({"persistentVolumeClaim": {"claimName": name}});
    json!({
        "member": member,
        "labelHolder": member == "bank",
        "image": {"repository": "registry.example/tribunal"},
        "coordinators": ["tribunal-coordinator-0.bank.svc.cluster.local:7003", "tribunal-coordinator-1.bank.svc.cluster.local:7003"],
        "data": claim("exports"),
        "consent": {"rawColumns": member != "bank", "newIdsAMonth": if member == "insurer" { json!("unlimited") } else { json!(5_000_000) }},
        "store": {"volume": claim("store")},
        "updates": {"secret": if member == "insurer" { "" } else { "tribunal-updates" }},
        "trainer": {"replicas": 1, "threads": 1},
        "coordinator": {"threads": 1},
        "gateway": {"limits": {"deadline_ms": 2000, "log_timeout_ms": 60_000}},
    })
}

async fn shell(folder: &Path, script: &str, hosts: &[(&str, &str)]) {
    let mut shell = Command::new("bash");
    shell.args(["-euc", &format!("{KUBECTL}{script}"), "bash"]).args(MEMBERS).current_dir(folder);
    success(shell.env("PATH", path_with_program()).envs(hosts.iter().copied()).output().await.unwrap());
}

/// Installs the chart for every member, trains, updates, and scores through the loss of the bank's pods.
async fn runs_a_consortium(adjust: impl Fn(&Kubernetes, &str, &mut Value)) {
    let folder = tempfile::tempdir().unwrap();
    let (folder, world) = (folder.path(), World::new(small_world()).unwrap());
    let mut kubernetes = Kubernetes::new(folder);
    world.write(folder, |_| ()).unwrap();
    shell(folder, SIGN, &[]).await;
    let page = fs::read_to_string(format!("{ROOT}/docs/installing.md")).unwrap();
    for member in MEMBERS {
        let (mut values, file) = (values_of(member), format!("{member}.parquet"));
        adjust(&kubernetes, member, &mut values);
        kubernetes.apply(member, render(member, &values).await);
        fs::rename(folder.join(&file), kubernetes.object(member, "exports").join(file)).unwrap();
        for (number, host) in list(&values["trainer"]["hosts"]).enumerate() {
            let service = &kubernetes.names[&format!("tribunal-trainer-{number}.{member}.svc.cluster.local")];
            kubernetes.names.insert(host.as_str().unwrap().into(), service.clone());
        }
        let gateway = &kubernetes.names["tribunal-gateway.bank.svc.cluster.local"];
        let updates = kubernetes.names.get(&format!("tribunal-updates.{member}.svc.cluster.local"));
        let hosts = [("GATEWAY", &gateway[..]), ("UPDATES", updates.map_or("unused", String::as_str))];
        for block in page.split("```sh\n").skip(1).map(|rest| rest.split_once("```").unwrap().0) {
            if member == "bank" || block.starts_with("# Every member") {
                shell(&folder.join(member), block, &hosts).await;
            }
        }
    }
    kubernetes.start().await;
    assert!(!kubernetes.pod("insurer", "tribunal-embedder-0").has("/srv/tribunal/data"));
    let gateway = kubernetes.pod("bank", "tribunal-gateway-0");
    assert!(!gateway.has("/srv/tribunal/data") && !gateway.has("/etc/tribunal/member"));
    let coordinator = kubernetes.pod("bank", "tribunal-coordinator-0");
    assert!(
        !coordinator.has("/etc/tribunal/https/tls.key") && !coordinator.has("/etc/tribunal/updates/tls.key")
    );

    let operator = |kubernetes: &Kubernetes, command: &str| {
        kubernetes
            .pod("bank", "tribunal-coordinator-0")
            .exec(&format!("{command} --dir /etc/tribunal/config"))
    };
    success(operator(&kubernetes, "train --epochs 1").await);
    eventually("the doctor is content", async || operator(&kubernetes, "doctor").await.status.success())
        .await;
    let update = "update --member telecom /srv/tribunal/data/telecom.parquet --dir /etc/tribunal/config";
    success(kubernetes.pod("telecom", "tribunal-embedder-1").exec(update).await);
    success(operator(&kubernetes, &format!("erase {}", world.customer(1))).await);
    for part in ["gateway", "ledger", "coordinator"] {
        kubernetes.delete(part).await;
    }
    assert!(kubernetes.object("bank", "disk-tribunal-gateway-0").join("node/decisions").exists());
    kubernetes.start().await;
    eventually("answers are full", async || {
        let printed = operator(&kubernetes, &format!("score {}", world.customer(0))).await.stdout;
        serde_json::from_slice::<Answer>(&printed)
            .is_ok_and(|it| it.version == Some(1) && it.status.is_full())
    })
    .await;
    let erased = operator(&kubernetes, &format!("score {}", world.customer(1))).await.stdout;
    assert_eq!(serde_json::from_slice::<Answer>(&erased).unwrap().status, Status::Refused);
}

#[tokio::test]
async fn the_chart_runs_a_consortium_on_volumes_and_the_embedded_ledger() {
    let _turn = turn().await;
    runs_a_consortium(|_, _, _| ()).await;
}

#[tokio::test]
async fn the_chart_runs_a_consortium_on_s3_and_etcd() {
    let _turn = turn().await;
    let (etcd, s3) = cluster::blocking(|| (Etcd::start().unwrap(), S3::start(&["bank"]).unwrap())).await;
    let (ledger, store) = (etcd.config(), s3.config("bank"));
    runs_a_consortium(|kubernetes, member, values| {
        values["trainer"]["hosts"] = json!([format!("trainer.{member}.example")]);
        values["trainer"]["service"] = json!({"type": "LoadBalancer"});
        values["worker"] = json!({"replicas": u8::from(["bank", "telecom"].contains(&member)), "threads": 1});
        if member == "bank" {
            let tls = ledger.tls.as_ref().unwrap();
            for (file, object, key) in [
                (&tls.authority, "tribunal-etcd", "ca.crt"),
                (&tls.certificate, "tribunal-etcd", "tls.crt"),
                (&tls.key, "tribunal-etcd", "tls.key"),
                (store.credentials.as_ref().unwrap(), "s3-key", "key.toml"),
                (store.authority.as_ref().unwrap(), "s3-authority", "ca.crt"),
            ] {
                fs::copy(file, kubernetes.object(member, object).join(key)).unwrap();
            }
            values["etcd"] = json!({"urls": ledger.urls});
            values["store"] = json!({
                "url": store.url, "endpoints": store.endpoints, "credentials": "s3-key", "authority": "s3-authority",
            });
        }
    })
    .await;
}

#[tokio::test]
async fn the_chart_protects_its_pods_and_says_what_is_wrong_with_its_values() {
    let objects = render("bank", &values_of("bank")).await;
    let of_kind =
        |kind: &'static str| objects.iter().filter(move |it| it["kind"] == kind).map(|it| &it["spec"]);
    assert_eq!((of_kind("StatefulSet").count(), of_kind("Secret").count()), (5, 0));
    for set in of_kind("StatefulSet") {
        let budgeted = of_kind("PodDisruptionBudget").any(|budget| budget["selector"] == set["selector"]);
        assert_eq!(budgeted, set["replicas"] != 1, "{set}");
        assert_eq!(set["podManagementPolicy"], "Parallel", "a pod must be replaced while another is down");
        let pod = &set["template"]["spec"];
        assert_eq!(pod["securityContext"]["runAsNonRoot"], true);
        assert!(pod["containers"][0]["resources"]["limits"]["memory"].is_string());
        let image = concat!("registry.example/tribunal:", env!("CARGO_PKG_VERSION"));
        assert_eq!(pod["containers"][0]["image"], image);
        let role = |selector: &Value| selector["matchLabels"]["app.kubernetes.io/component"].clone();
        let apart = &pod["affinity"]["podAntiAffinity"]["requiredDuringSchedulingIgnoredDuringExecution"];
        for (one, other) in [("gateway", "embedder"), ("embedder", "gateway")] {
            if role(&set["selector"]) == one {
                assert!(set["volumeClaimTemplates"].is_array() && role(&apart[0]["labelSelector"]) == other);
            }
        }
    }
    for (field, value, complaint) in [
        ("coordinators", json!([]), "list the bank's `coordinators`"),
        ("sites", json!({"own": "north"}), "with `sites.own`, set `etcd.urls`"),
        ("store", json!({}), "either `store.url` or `store.volume`"),
        ("embedder", json!({"hosts": ["one.example"]}), "one entry for each of the 2 replicas"),
        ("embedder", json!({"replcas": 3}), "replcas"),
    ] {
        let mut values = values_of("telecom");
        values[field] = value;
        assert_fails_naming(helm("telecom", &values).await, &[complaint]);
    }
}

#[tokio::test]
async fn an_upgrade_holds_back_only_the_roles_whose_last_ready_pod_it_would_take() {
    let pod =
        |ready: &str| json!({"metadata": {}, "status": {"conditions": [{"type": "Ready", "status": ready}]}});
    let mut leaving = pod("True");
    leaving["metadata"]["deletionTimestamp"] = "2027-01-01T00:00:00Z".into();
    let mut values = values_of("bank");
    (values["trainer"]["replicas"], values["worker"]) = (2.into(), json!({"replicas": 3}));
    let pods = json!({
        "tribunal-embedder-0": pod("False"), "tribunal-embedder-1": pod("True"),
        "tribunal-gateway-0": leaving, "tribunal-gateway-1": pod("True"),
        "tribunal-coordinator-0": pod("True"), "tribunal-coordinator-1": pod("False"),
        "tribunal-trainer-1": pod("True"),
        "tribunal-worker-1": pod("True"), "tribunal-worker-2": pod("True"),
        "tribunal-ledger-0": pod("True"),
    });
    let objects: Vec<Value> =
        serde_json::from_str(&success(helm_beside("bank", &values, &pods).await)).unwrap();
    for (role, held) in
        [("embedder", 2), ("gateway", 2), ("trainer", 2), ("coordinator", 0), ("worker", 0), ("ledger", 0)]
    {
        let is_it =
            |it: &&Value| it["kind"] == "StatefulSet" && it["metadata"]["name"] == format!("tribunal-{role}");
        let set = objects.iter().find(is_it).unwrap();
        assert_eq!(set["spec"]["updateStrategy"]["rollingUpdate"]["partition"], held, "{role}");
    }
}

#[tokio::test]
async fn the_chart_for_one_of_two_sites_names_it_and_knows_the_other() {
    let mut values = values_of("bank");
    let other = json!({"name": "south-gateway", "role": "gateway", "metrics": "http://south:9700/metrics"});
    values["sites"] = json!({"own": "north", "servers": {"etcd://a:1": "third"}, "otherNodes": [other]});
    values["coordinators"] = json!(["south:7003"]);
    (values["etcd"], values["store"]) = (json!({"urls": ["etcd://a:1"]}), json!({"url": "s3://bank"}));
    values["trainer"]["hosts"] = json!(["trainer.north"]);
    values["embedder"] = json!({"hosts": ["embedder-0.north", "embedder-1.north"]});
    let objects = render("bank", &values).await;
    let file = |name: &str| objects.iter().find_map(|it| it["data"][name].as_str()).unwrap();

    let embedder: NodeConfig = toml::from_str(file("tribunal-embedder-0.toml")).unwrap();
    assert_eq!(
        (&embedder.name[..], embedder.site.as_deref()),
        ("bank-north-tribunal-embedder-0", Some("north"))
    );
    let coordinators = &embedder.role.enlist().unwrap().coordinators;
    assert_eq!((coordinators.len(), &coordinators[0][..]), (3, "south:7003"));
    let operator: OperatorConfig = toml::from_str(file("operator.toml")).unwrap();
    assert_eq!(operator.sites["etcd://a:1"], "third");
    for name in [&embedder.name, "south-gateway"] {
        assert!(operator.nodes.iter().any(|it| it.name == name), "{name}");
    }
}

#[tokio::test]
async fn the_chart_for_the_third_site_runs_only_embedders() {
    let mut values = values_of("bank");
    (values["sites"], values["data"]) = (json!({"own": "third", "third": true}), json!({}));
    (values["coordinators"], values["updates"]) = (json!(["north:7003", "south:7003"]), json!({}));
    (values["etcd"], values["store"]) = (json!({"urls": ["etcd://a:1"]}), json!({"url": "s3://bank"}));
    values["embedder"] = json!({"replicas": 1, "hosts": ["embedder.third"]});
    let objects = render("bank", &values).await;
    assert_eq!(objects.iter().filter(|it| it["kind"] == "StatefulSet").count(), 1);
    let file = objects.iter().find_map(|it| it["data"]["tribunal-embedder-0.toml"].as_str()).unwrap();
    let embedder: NodeConfig = toml::from_str(file).unwrap();
    assert_eq!(embedder.site.as_deref(), Some("third"));
    assert_eq!(embedder.role.enlist().unwrap().coordinators, ["north:7003", "south:7003"]);
}

#[test]
fn every_part_of_a_release_has_the_same_number() {
    for (file, before) in [
        ("CHANGELOG.md", "## "),
        ("clients/python/pyproject.toml", "version = \""),
        ("deploy/helm/Chart.yaml", "version: "),
    ] {
        let text = fs::read_to_string(format!("{ROOT}/{file}")).unwrap();
        let number = text.lines().find_map(|line| line.strip_prefix(before)).unwrap();
        assert_eq!(number.trim_end_matches('"'), env!("CARGO_PKG_VERSION"), "in {file}");
    }
}
