//! The decision log holds every answer that a client received, or says that it has a gap.

use std::{collections::BTreeMap, fs};

use bytes::Bytes;
use charter::Version;
use client::{Answer, Status};
use cluster::store::{Store, StoreConfig};
use cluster::wire::inference::{InputTensor, ModelInferRequest, TensorContents};
use control::ledger::streams;
use decisions::DecisionId;
use futures::StreamExt;
use gateway::auditor::Auditor;
use lab::campaign::disk::{Damage, StoreOutage};
use load::Line;
use prost::Message;
use rustix::process::Signal;
use serde_json::{Map, Value, json};

use crate::support::{Consortium, assert_fails_naming, eventually, small_world, success, text};

const GATEWAY: &str = "bank-gateway-0";
const COORDINATOR: &str = "bank-coordinator-0";
const MIRROR: &str = "bank-embedder-0";
const GRPC: &str = "/inference.GRPCInferenceService/ModelInfer";
/// How many groups of answers are synced under load, before the gateway is struck.
const UNDER_WAY: f64 = 100.0;
/// Each fault lasts as long as a file of its name lies in `FOLDER`.
const FAULTY_DISK: &str = r#"
#define _GNU_SOURCE
#include <errno.h>
#include <sys/syscall.h>
#include <unistd.h>
int fdatasync(int file) {
    while (!access(FOLDER "/hung", F_OK)) usleep(1000);
    if (!access(FOLDER "/failing", F_OK)) return errno = EIO, -1;
    return syscall(SYS_fdatasync, file);
}
ssize_t pwrite64(int file, const void *bytes, size_t count, off64_t at) {
    if (!access(FOLDER "/full", F_OK)) return errno = ENOSPC, -1;
    return syscall(SYS_pwrite64, file, bytes, count, at);
}"#;

async fn serving(log_timeout_ms: u64) -> Consortium {
    let consortium = Consortium::up_with(small_world(), |settings| {
        (settings.replicas, settings.limits.log_every_ms) = (1, 300);
        settings.limits.log_timeout_ms = log_timeout_ms;
    })
    .await;
    consortium.train().await;
    consortium
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_answer_is_lost_to_a_stop_or_a_crash_and_two_destroyed_disks_are_a_gap() {
    let mut consortium = serving(60_000).await;
    let customers = [consortium.customers()[0], "1".parse().unwrap()];
    let mut told = consortium.client().score_all(&customers, false).await.unwrap();
    assert_eq!(told[1].status, Status::Refused);
    // The log outlives the versions that gave its answers.
    for _ in 0..3 {
        success(consortium.command(&["refresh"]).await);
    }
    told.extend(strike_under_load(&consortium, Signal::TERM).await);
    assert_eq!(tally(&logged(&consortium, &[]).await), tally(&told));

    // The second crash comes in an outage of the store.
    restart(&mut consortium).await;
    told.extend(strike_under_load(&consortium, Signal::KILL).await);
    restart(&mut consortium).await;
    // A gateway is ready before it has heard from the last member.
    eventually("no member is missing", async || {
        told.extend(consortium.client().score_all(&customers, false).await.unwrap());
        told[told.len() - 2].risk.is_some() && told[told.len() - 2].missing.is_empty()
    })
    .await;
    consortium.lose("telecom").await;
    let outage = StoreOutage::begin(&consortium.cluster.store("bank")).unwrap();
    let burst = consortium.client().score_all(&consortium.customers(), false).await.unwrap();
    assert_eq!(burst.iter().find(|answer| answer.status != Status::Degraded), None);
    told.extend(burst);
    consortium.kill(GATEWAY).await;
    outage.end().unwrap();
    restart(&mut consortium).await;
    eventually("both are recovered", async || {
        let coverage = coverage(&consortium).await;
        coverage["recovered"].as_array().unwrap().len() == 2 && coverage["gaps"] == json!([])
    })
    .await;
    let log = logged(&consortium, &[]).await;
    let in_log = tally(&log);
    let lost: Vec<_> = tally(&told).into_iter().filter(|(answer, n)| in_log.get(answer) < Some(n)).collect();
    assert_eq!(lost, []);
    // A crash under load may leave answers in the log that never arrived. The second crash leaves none.
    let degraded = |answers: &[Answer]| answers.iter().filter(|it| it.status == Status::Degraded).count();
    assert_eq!(degraded(&log), degraded(&told), "recovery has logged some answers twice");
    let theirs: Vec<_> =
        log.into_iter().filter(|answer| answer.customer_id == customers[0].to_string()).collect();
    assert_eq!(logged(&consortium, &["--customer", &customers[0].to_string()]).await, theirs);

    // Both disks are destroyed, and the store never heard of the process that was writing to them.
    let stream = coverage(&consortium).await["open"][0].as_str().unwrap().to_owned();
    consortium.client().score_all(&customers, false).await.unwrap();
    for node in [MIRROR, GATEWAY] {
        consortium.signal(node, Signal::STOP);
    }
    for node in [MIRROR, GATEWAY] {
        consortium.kill(node).await;
        Damage::Wiped.befall(&consortium.cluster.node(node).unwrap().data_dir).unwrap();
    }
    fs::remove_dir_all(
        consortium.cluster.store("bank").join(format!("decisions/day={}/{stream}", &stream[..10])),
    )
    .ok();
    let gap = json!([{"stream": stream, "from": 0, "until": null, "loss": "unclosed"}]);
    assert_eq!(coverage(&consortium).await["gaps"], gap, "even before the gateway is back");
    consortium.start(MIRROR);
    restart(&mut consortium).await;
    eventually("the gap is stated", async || coverage(&consortium).await["gaps"] == gap).await;
    assert_fails_naming(consortium.command(&["decisions", "--check"]).await, &["not complete"]);
    let export = consortium.cluster.dir.join("decisions.parquet");
    let exported = consortium.command(&["decisions", "--out", text(&export)]).await;
    assert!(String::from_utf8_lossy(&exported.stderr).contains(&format!("gap in the stream {stream}")));
    success(exported);
}

#[tokio::test]
async fn a_store_that_has_lost_a_versions_heads_gets_them_back_from_a_coordinator() {
    let mut consortium = serving(60_000).await;
    let disk = consortium.cluster.node(COORDINATOR).unwrap().data_dir.clone();
    eventually("they are copied", async || disk.join("kept/models/versions/1").exists()).await;
    consortium.kill(COORDINATOR).await;
    fs::remove_dir_all(consortium.cluster.store("bank").join("models")).unwrap();
    consortium.start(COORDINATOR);
    let store = Store::open(&StoreConfig::folder(&consortium.cluster.store("bank"))).unwrap();
    eventually("they are back", async || control::models::load(&store, Version(1)).await.is_ok()).await;
}

#[tokio::test]
async fn a_stream_is_known_outside_the_store_however_many_have_followed_it() {
    let mut consortium = serving(60_000).await;
    consortium.kill(GATEWAY).await;
    let (ledger, note, store) =
        (consortium.ledger(), streams::Note::default(), consortium.cluster.store("bank"));
    let (first, index) = ("2020-01-02-first", store.join("decision-streams"));
    fs::create_dir_all(&index).unwrap();
    let enter = async |stream: String| {
        fs::write(index.join(&stream), "").unwrap();
        eventually("it is entered", async || streams::enter(&ledger, &stream, &note).await.is_ok()).await;
    };
    enter(first.into()).await;
    futures::stream::iter(0..4096).map(|it| format!("2020-01-03-{it}")).for_each_concurrent(16, enter).await;
    restart(&mut consortium).await;
    let is_trimmed = async || matches!(ledger.get(&format!("log-streams/{first}")).await, Ok(None));
    eventually("the ledger is trimmed", is_trimmed).await;
    consortium.kill(GATEWAY).await;

    let check = async |consortium: &Consortium, words: &str| {
        let checked = consortium.command(&["decisions", "--check", "--day", "2020-01-02"]).await;
        let warnings = String::from_utf8_lossy(&checked.stderr);
        assert!(warnings.contains(words), "{warnings}");
        assert_fails_naming(checked, &["not complete"]);
    };
    // A forger puts a stream of their own in its place, and then takes away the day's list too.
    fs::rename(index.join(first), index.join("2020-01-02-forged")).unwrap();
    check(&consortium, &format!("gap in the stream {first}")).await;
    fs::remove_dir_all(store.join("decision-days")).unwrap();
    check(&consortium, "gap in the day 2020-01-02").await;

    // L21. A restore takes the list away too, and the gateway has kept a copy.
    restart(&mut consortium).await;
    let lists = Store::open(&StoreConfig::folder(&store)).unwrap();
    eventually("the list is back", async || !lists.list("decision-days").await.unwrap().is_empty()).await;
    check(&consortium, &format!("gap in the stream {first}")).await;
}

#[tokio::test]
async fn a_stream_that_is_deleted_after_midnight_is_missed_whatever_goes_with_it() {
    let mut consortium = serving(60_000).await;
    consortium.restart_with_a_movable_clock(GATEWAY).await;
    consortium.ready(GATEWAY).await;
    let mut streams: Vec<String> = Vec::new();
    for day in 1..=3 {
        consortium.go_to_day(day);
        let id = format!("A-{day}");
        let (path, body) = &requests(&consortium.customers()[0].to_string(), &id)[0];
        assert_eq!(consortium.client().post(0, path, body.clone()).await.unwrap().0, 200);
        eventually("the day's stream is stored and known to be open", async || {
            let found = consortium.command(&["decisions", "--application-id", &id]).await.stdout;
            let Ok(row) = serde_json::from_slice::<Value>(&found) else { return false };
            let coverage = coverage(&consortium).await;
            coverage["open"] == json!([row["stream"]]) && coverage["gaps"] == json!([])
        })
        .await;
        streams.push(coverage(&consortium).await["open"][0].as_str().unwrap().into());
    }
    let (store, lost) = (consortium.cluster.store("bank"), &streams[0]);
    let folder = |stream: &str| store.join(format!("decisions/day={}/{stream}", &stream[..10]));
    let is_missed = async || {
        for day in [&["--day", &lost[..10]][..], &[]] {
            let checked = consortium.command(&[&["decisions", "--check"], day].concat()).await;
            assert!(String::from_utf8_lossy(&checked.stderr).contains(&format!("gap in the stream {lost}")));
            assert_fails_naming(checked, &["not complete"]);
        }
    };
    // Otherwise the nodes would send it all again.
    for node in [GATEWAY, MIRROR] {
        let disk = &consortium.cluster.node(node).unwrap().data_dir;
        eventually("the outbox is empty", async || !disk.join("outbox/decisions").exists()).await;
        fs::remove_dir_all(disk.join("sent")).unwrap();
    }
    fs::remove_dir_all(folder(lost)).unwrap();
    is_missed().await;

    // A stream that is still open is missed too, although its gateway is idle.
    let (open, aside) = (folder(&streams[2]), consortium.cluster.dir.join("aside"));
    fs::rename(&open, &aside).unwrap();
    let gap = json!({"stream": streams[2], "from": 0, "until": 1, "loss": "missing"});
    eventually("it is missed", async || coverage(&consortium).await["gaps"][1] == gap).await;
    fs::rename(aside, open).unwrap();

    // Now nothing in the store names the first, and no older day is left.
    consortium.stop(GATEWAY).await;
    fs::remove_dir_all(store.join("decision-streams")).unwrap();
    let later = |day: &fs::DirEntry| day.file_name().to_str().unwrap()[4..] >= streams[1][..10];
    for day in fs::read_dir(store.join("decisions")).unwrap().map(Result::unwrap).filter(|day| !later(day)) {
        fs::remove_dir_all(day.path()).unwrap();
    }
    is_missed().await;
    success(consortium.command(&["decisions", "--check", "--since", &streams[1][..10]]).await);

    consortium.kill("ledger").await;
    assert_fails_naming(consortium.command(&["decisions", "--check"]).await, &["only the ledger can say"]);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_that_cannot_write_refuses_by_every_protocol_until_it_can() {
    let mut consortium = serving(2000).await;
    let dir = consortium.cluster.dir.clone();
    let preload = consortium.preload("faulty-disk", &format!("#define FOLDER {:?}{FAULTY_DISK}", text(&dir)));
    consortium.kill(GATEWAY).await;
    consortium.run_under("gateway", &["env", &preload]);
    restart(&mut consortium).await;

    let (client, customer) = (consortium.client(), consortium.customers()[0].to_string());
    let mut answered = Vec::new();
    // Each protocol is the first to meet a fault, so none is refused merely because another found it.
    for (protocol, fault) in ["failing", "full", "hung", "failing"].into_iter().enumerate() {
        fs::write(dir.join(fault), "").unwrap();
        let small = requests(&customer, "never-sent").into_iter().cycle().skip(protocol).take(4);
        // Its reply is drafted before the log has answered.
        let large = json!({"customer_ids": vec![&customer; 100]}).to_string();
        for (path, body) in small.chain([("/v1/score/batch", large.into())]) {
            let (status, reply) = client.post(0, path, body).await.unwrap();
            let reply = String::from_utf8_lossy(&reply);
            assert!(!reply.contains("approve") && !reply.contains("decline"), "{fault}: {reply}");
            assert!(path == GRPC || reply.contains("cannot write its decision log"), "{fault}: {reply}");
            assert!(status == 503 || path == GRPC || path.ends_with("batch"));
        }
        assert!(!consortium.nodes(GATEWAY)[0].is_ready().await, "{fault}");

        fs::remove_file(dir.join(fault)).unwrap();
        consortium.ready(GATEWAY).await;
        let id = format!("A-{protocol}");
        for (path, body) in requests(&customer, &id) {
            let (status, reply) = client.post(0, path, body).await.unwrap();
            let reply = String::from_utf8_lossy(&reply);
            assert!(status == 200 && reply.contains(&id) && !reply.contains("refused"), "{path}: {reply}");
        }
        answered.push(id);
    }

    consortium.stop(GATEWAY).await;
    assert_eq!(coverage(&consortium).await["gaps"], json!([]));
    for id in answered {
        let lines = success(consortium.command(&["decisions", "--application-id", &id]).await);
        let rows = lines.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        let found: Vec<_> = rows.map(|row| json!([row["customer_id"], row["token"]])).collect();
        assert_eq!(found, vec![json!([customer, "trial"]); 4]);
    }
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_gateway_with_two_mirrors_answers_whatever_its_own_disk_does() {
    let mut consortium = Consortium::up().await;
    consortium.train().await;
    let dir = consortium.cluster.dir.clone();
    let preload = consortium.preload("faulty-disk", &format!("#define FOLDER {:?}{FAULTY_DISK}", text(&dir)));
    consortium.kill(GATEWAY).await;
    consortium.run_under(GATEWAY, &["env", &preload]);
    restart(&mut consortium).await;

    let (client, gateway) = (consortium.client(), consortium.nodes(GATEWAY).remove(0));
    let has_copies = async |own| {
        gateway.metric("tribunal_decision_own_copy").await == Some(own)
            && gateway.metric("tribunal_decision_mirrors").await == Some(2.0)
    };
    let (path, body) = &requests(&consortium.customers()[0].to_string(), "A-1")[0];
    for fault in ["failing", "full", "hung"] {
        eventually("there are three copies", async || has_copies(1.0).await).await;
        fs::write(dir.join(fault), "").unwrap();
        assert_eq!(client.post(0, path, body.clone()).await.unwrap().0, 200, "{fault}");
        eventually("the disk is left out", async || has_copies(0.0).await).await;
        assert_eq!(client.post(0, path, body.clone()).await.unwrap().0, 200, "{fault}");
        fs::remove_file(dir.join(fault)).unwrap();
    }
    eventually("the log is whole", async || coverage(&consortium).await["gaps"] == json!([])).await;
    eventually("it has each once", async || {
        logged(&consortium, &["--application-id", "A-1"]).await.len() == 6
    })
    .await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_malformed_request_is_not_logged_and_a_record_with_another_outcome_is_not_explained() {
    let consortium = serving(60_000).await;
    let (client, customer) = (consortium.client(), consortium.customers()[0]);
    for (explain, expected) in [(json!("yes"), 400), (json!(false), 200)] {
        let body = json!({"customer_id": customer, "application_id": "A-1", "explain": explain});
        assert_eq!(client.post(0, "/v1/score", body.to_string().into()).await.unwrap().0, expected);
    }
    consortium.stop(GATEWAY).await;
    let lines = success(consortium.command(&["decisions", "--application-id", "A-1"]).await);
    assert_eq!(lines.lines().count(), 1, "{lines}");

    // This is what `explain` does with the record that it finds.
    let record: Map<String, Value> = serde_json::from_str(&lines).unwrap();
    let store = Store::open(&consortium.cluster.operator_config().unwrap().store).unwrap();
    let (charter, heads) = control::models::load(&store, Version(1)).await.unwrap();
    let auditor = Auditor::new(charter, &heads).unwrap();
    auditor.recompute_logged(Version(1), &record).unwrap();
    let other = |field: &str, [one, two]: [&str; 2]| json!(if record[field] == one { two } else { one });
    for (field, forged) in [
        ("status", other("status", ["certified", "flagged"])),
        ("prediction", other("prediction", ["approve", "decline"])),
        ("action", other("action", ["approve", "refer"])),
        ("risk", json!(record["risk"].as_f64().unwrap().next_up())),
        ("risk_bounds", json!([0.0, 1.0])),
    ] {
        let mut record = record.clone();
        record[field] = forged;
        assert!(auditor.recompute_logged(Version(1), &record).is_err(), "another {field} passed");
    }
}

#[tokio::test]
async fn a_decision_id_names_the_one_record_of_an_application_that_was_repeated_over_every_protocol() {
    let consortium = serving(60_000).await;
    let (client, mut told) = (consortium.client(), Vec::new());
    for (nth, customer) in consortium.customers()[..4].iter().enumerate() {
        let (path, body) = requests(customer.as_str(), "A-1")[nth].clone();
        let (_, reply) = client.post(0, path, body).await.unwrap();
        let id = |text| str::from_utf8(text).ok()?.parse::<DecisionId>().ok();
        told.push((*customer, reply.windows(DecisionId::BYTES).find_map(id).expect(path).to_string()));
    }
    assert_eq!(client.score(told[0].0, false).await.unwrap().decision_id, None);
    consortium.stop(GATEWAY).await;
    let found = told.iter().map(async |(customer, id)| {
        let record = success(consortium.command(&["decisions", "--decision", id]).await);
        let explained: Answer = consortium.json(&["explain", "--decision", id]).await;
        for answer in [serde_json::from_str(&record).unwrap(), explained] {
            assert_eq!((answer.customer_id, answer.decision_id.as_ref()), (customer.to_string(), Some(id)));
        }
        let notice: Value = consortium.json(&["notice", "write", "--decision", id]).await;
        assert_eq!(notice["customer_id"], customer.as_str());
    });
    futures::future::join_all(found).await;
    let unused = told[0].1.parse::<DecisionId>().unwrap().after(1000).to_string();
    assert_fails_naming(consortium.command(&["explain", "--decision", &unused]).await, &["no such decision"]);
    assert_fails_naming(
        consortium.command(&["explain", "--decision", "A-1"]).await,
        &["not a `decision_id`"],
    );
}

#[tokio::test]
async fn explain_finds_the_decision_of_a_moment_ago_long_before_its_file_is_due() {
    let hourly = |it: &mut local::Settings| (it.replicas, it.limits.log_every_ms) = (1, 3_600_000);
    let consortium = Consortium::up_with(small_world(), hourly).await;
    consortium.train().await;
    let (path, body) = requests(consortium.customers()[0].as_str(), "A-1")[0].clone();
    for _ in 0..3 {
        let told: Answer =
            serde_json::from_slice(&consortium.client().post(0, path, body.clone()).await.unwrap().1)
                .unwrap();
        let explained: Answer = consortium.json(&["explain", "--application-id", "A-1"]).await;
        assert_eq!(explained.decision_id, told.decision_id);
    }
}

/// One application, in each of the four ways to send it.
fn requests(customer: &str, id: &str) -> [(&'static str, Bytes); 4] {
    let application = json!({"customer_id": customer, "application_id": id});
    let inputs = [("application_id", id), ("customer_id", customer)];
    let rest =
        inputs.map(|(name, text)| json!({"name": name, "datatype": "BYTES", "shape": [1], "data": [text]}));
    let tensor = |(name, text): (&str, &str)| InputTensor {
        name: name.into(),
        datatype: "BYTES".into(),
        shape: vec![1],
        contents: Some(TensorContents { bytes_contents: vec![text.to_owned().into()], ..Default::default() }),
    };
    let grpc = ModelInferRequest {
        model_name: "tribunal".into(),
        inputs: inputs.map(tensor).into(),
        ..Default::default()
    };
    let framed = [&[0][..], &(grpc.encoded_len() as u32).to_be_bytes(), &grpc.encode_to_vec()].concat();
    [
        ("/v1/score", application.to_string().into()),
        ("/v1/score/batch", json!({"applications": [application]}).to_string().into()),
        ("/v2/models/tribunal/infer", json!({"inputs": rest}).to_string().into()),
        (GRPC, framed.into()),
    ]
}

/// Returns the answers that the load got, but for refusals with no version, which are not logged.
async fn strike_under_load(consortium: &Consortium, signal: Signal) -> Vec<Answer> {
    let syncs =
        async || consortium.nodes(GATEWAY)[0].metric("tribunal_decision_syncs_total").await.unwrap_or(0.0);
    let history = consortium.cluster.dir.join("history");
    let load = consortium.command(&["load", "--rate", "1000", "--seconds", "3", "--history", text(&history)]);
    let (before, load) = (syncs().await, tokio::spawn(load));
    eventually("load is logged", async || syncs().await > before + UNDER_WAY || load.is_finished()).await;
    consortium.signal(GATEWAY, signal);
    load.await.unwrap();
    eventually("it stops", async || consortium.nodes(GATEWAY)[0].running().is_none()).await;

    let history = fs::read_to_string(history).unwrap();
    let lines = history.lines().map(|line| serde_json::from_str::<Line>(line).unwrap());
    let answers = lines.filter_map(|line| line.parsed_answer().unwrap());
    let answers: Vec<_> = answers.filter(|answer| answer.version.is_some()).collect();
    assert!(!answers.is_empty());
    answers
}

async fn restart(consortium: &mut Consortium) {
    consortium.start(GATEWAY);
    consortium.ready(GATEWAY).await;
}

#[tokio::test]
async fn a_check_outlasts_a_ledger_that_is_too_slow_for_one_handshake() {
    let consortium = serving(60_000).await;
    consortium.client().score_all(&consortium.customers()[..1], false).await.unwrap();
    consortium.signal("ledger", rustix::process::Signal::STOP);
    let wake = async {
        tokio::time::sleep(std::time::Duration::from_secs(4)).await;
        consortium.signal("ledger", rustix::process::Signal::CONT);
    };
    assert!(tokio::join!(coverage(&consortium), wake).0["gaps"].is_array());
}

async fn coverage(consortium: &Consortium) -> Value {
    let checked = consortium.command(&["decisions", "--check"]).await;
    serde_json::from_slice(&checked.stdout).unwrap_or_else(|_| panic!("{checked:?}"))
}

async fn logged(consortium: &Consortium, search: &[&str]) -> Vec<Answer> {
    let lines = success(consortium.command(&[&["decisions"], search].concat()).await);
    lines.lines().map(|line| serde_json::from_str(line).unwrap()).collect()
}

/// How often each answer occurs.
fn tally(answers: &[Answer]) -> BTreeMap<String, usize> {
    let mut tally = BTreeMap::new();
    answers.iter().for_each(|answer| *tally.entry(format!("{answer:?}")).or_default() += 1);
    tally
}

/// L24. With a gateway's stolen key, a forger's stream differs from a true one in nothing but this.
#[tokio::test]
async fn explain_warns_of_a_decision_from_a_stream_that_the_ledger_never_knew() {
    let mut consortium = serving(60_000).await;
    let customer = consortium.customers()[0];
    consortium.client().score(customer, false).await.unwrap();
    let is_doubted = async |consortium: &Consortium| {
        let explained = consortium.command(&["explain", "--logged", customer.as_str()]).await;
        explained
            .status
            .success()
            .then(|| String::from_utf8_lossy(&explained.stderr).contains("may be forged"))
    };
    eventually("the true decision is explained", async || is_doubted(&consortium).await == Some(false)).await;

    consortium.stop(GATEWAY).await;
    let ledger = consortium.ledger();
    for listed in streams::list(&ledger).await.unwrap() {
        streams::remove(&ledger, &listed.stream).await.unwrap();
    }
    assert_eq!(is_doubted(&consortium).await, Some(true));
    restart(&mut consortium).await;
    eventually("the ledger is told again", async || is_doubted(&consortium).await == Some(false)).await;
}

/// The check speaks of the store as it is, so it passes only once the nodes have sent their copies again.
#[tokio::test]
async fn the_check_fails_after_a_restore_only_until_running_nodes_have_made_it_good() {
    let consortium = serving(60_000).await;
    let (store, backup) = (consortium.cluster.store("bank"), consortium.cluster.dir.join("backup"));
    let (customers, mut told) = (&consortium.customers()[..20], Vec::new());
    let is_whole = async || consortium.command(&["decisions", "--check"]).await.status.success();
    for is_backed_up in [true, false] {
        told.extend(consortium.client().score_all(customers, false).await.unwrap());
        eventually("all is stored", is_whole).await;
        if is_backed_up {
            lab::campaign::disk::copy(&store.join("decisions"), &backup).unwrap();
        }
    }
    fs::rename(store.join("decisions"), consortium.cluster.dir.join("lost")).unwrap();
    lab::campaign::disk::copy(&backup, &store.join("decisions")).unwrap();
    eventually("the check passes again", is_whole).await;
    assert_eq!(tally(&logged(&consortium, &[]).await), tally(&told));
}

#[tokio::test]
async fn explain_warns_of_a_forged_file_whatever_day_its_rows_name() {
    let consortium = serving(60_000).await;
    let customer = consortium.customers()[0];
    consortium.client().score(customer, false).await.unwrap();
    let store = Store::open(&StoreConfig::folder(&consortium.cluster.store("bank"))).unwrap();
    let stored =
        async || store.list("decisions").await.unwrap().into_iter().find(|it| it.ends_with(".parquet"));
    eventually("the decision is stored", async || stored().await.is_some()).await;
    let (name, stream) = (stored().await.unwrap(), format!("2020-01-02-000000000-old-{}", "0".repeat(32)));
    let forged = format!("decisions/day=2020-01-02/{stream}/{}", name.rsplit('/').next().unwrap());
    let is_adopted =
        async || control::ledger::streams::is_adopted(&consortium.ledger()).await.unwrap_or(false);
    eventually("the log is adopted", is_adopted).await;
    store.put(&forged, store.get(&name).await.unwrap().unwrap()).await.unwrap();

    let warns = async |words: &str| {
        let explained = consortium.command(&["explain", "--logged", &customer.to_string()]).await;
        let warnings = String::from_utf8_lossy(&explained.stderr);
        assert!(warnings.contains(&format!("{stream}: {words}")), "no {words:?} in: {warnings}");
    };
    warns("its decisions are left out").await;
    success(consortium.command(&["repair", "vouch", &stream]).await);
    warns("decisions 0 to 0 may have been altered").await;
}
