//! The standard interfaces, as outside tools see them. The checks are in `clients/python/tests`.

use std::{
    fs,
    path::Path,
    process::{Command, Stdio},
};

use servers::Python;
use tokio::time::timeout;

use crate::{anchored::ANCHORED, support::*};

const CLIENT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../../clients/python");

async fn run(command: Command) {
    let mut command = tokio::process::Command::from(command);
    let output = timeout(PATIENCE, command.stdin(Stdio::null()).kill_on_drop(true).output()).await;
    let output = output.expect("Python hangs").unwrap();
    let [stdout, stderr] = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text));
    assert!(output.status.success(), "{stdout}\n{stderr}");
    println!("{stdout}");
}

/// With the machine's own pip, as a user would.
async fn install_client(python: &Python, into: &Path) {
    let mut pip = Command::new("python3");
    pip.args([
        "-m",
        "pip",
        "install",
        "--quiet",
        "--no-index",
        "--no-deps",
        "--no-build-isolation",
        CLIENT,
        "--target",
    ]);
    pip.arg(into).env("PYTHONPATH", &python.packages);
    run(pip).await;
}

#[tokio::test]
async fn the_python_client_is_strictly_typed() {
    let python = cluster::blocking(Python::fetch).await.unwrap();
    let mut mypy = python.module("mypy");
    mypy.current_dir(CLIENT).arg("--cache-dir").arg(python.packages.join(".mypy_cache"));
    run(mypy).await;
}

#[tokio::test]
async fn outside_tools_get_what_the_documents_say() {
    let (python, scratch) = (cluster::blocking(Python::fetch).await.unwrap(), tempfile::tempdir().unwrap());
    let consortium = Consortium::up_with(small_world(), |settings| settings.tls = true).await;
    tokio::join!(consortium.train(), install_client(&python, scratch.path()));

    let mut pytest = python.module("pytest");
    pytest.args(["-p", "no:cacheprovider", "--basetemp=pytest"]).arg(format!("{CLIENT}/tests"));
    // Python looks for modules in its working directory, and finds the client there.
    pytest.current_dir(scratch.path()).env("TRIBUNAL_CLUSTER", &consortium.cluster.dir);
    run(pytest).await;
}

#[tokio::test]
async fn python_hands_in_rows_and_erasures_past_an_embedder_that_is_down() {
    let python = cluster::blocking(Python::fetch).await.unwrap();
    let consortium = Consortium::up_with(small_world(), |settings| settings.replicas = 2).await;
    consortium.train().await;
    consortium.kill("payroll-embedder-0").await;
    let mut script = python.script(&format!("{CLIENT}/tests/feeding_cluster.py"));
    script
        .env("PYTHONPATH", format!("{}:{CLIENT}/src", python.packages.display()))
        .arg(&consortium.cluster.dir);
    run(script).await;
}

#[tokio::test]
async fn python_reads_anchored_answers_and_reproduces_their_risks() {
    let (python, weights) = (cluster::blocking(Python::fetch).await.unwrap(), tempfile::tempdir().unwrap());
    let consortium = Consortium::under(
        small_world(),
        &[ANCHORED, "privacy.label_epsilon = 4", "policy.cutoff_range = [0.05, 0.3]"],
    )
    .await;
    consortium.train().await;
    success(consortium.command(&["heads", "--out", text(&weights.path().join("heads.safetensors"))]).await);
    for trainer in consortium.nodes("-trainer-0") {
        let out = weights.path().join(&trainer.member);
        success(
            tribunal(&["export", "towers", "--config", text(&trainer.config), "--out", text(&out)]).await,
        );
    }
    let mut script = python.script(&format!("{CLIENT}/tests/anchored_cluster.py"));
    script.arg(&consortium.cluster.dir).arg(weights.path());
    script.env("PYTHONPATH", format!("{}:{CLIENT}/src:{CLIENT}/examples", python.packages.display()));
    run(script).await;
}

#[tokio::test]
async fn python_and_the_inference_protocols_clients_name_products() {
    let python = cluster::blocking(Python::fetch).await.unwrap();
    let consortium = crate::products::selling_two_products(&[]).await;
    let mut script = python.script(&format!("{CLIENT}/tests/products_cluster.py"));
    script
        .env("PYTHONPATH", format!("{}:{CLIENT}/src", python.packages.display()))
        .arg(&consortium.cluster.dir);
    run(script).await;
}

#[tokio::test]
async fn a_data_scientist_goes_from_five_frames_to_a_report_and_scored_applications() {
    let fetched = cluster::blocking(|| anyhow::Ok((Python::fetch()?, servers::credit_table()?)));
    let ((python, table), scratch) = (fetched.await.unwrap(), tempfile::tempdir().unwrap());
    let (_turn, out) = (turn().await, scratch.path().join("out"));
    let mut script = python.script(&format!("{CLIENT}/examples/five_frames.py"));
    script.arg(table).arg(&out).env("PATH", path_with_program());
    script.env("PYTHONPATH", format!("{}:{CLIENT}/src", python.packages.display()));
    run(script).await;

    assert!(fs::read_to_string(out.join("report.html")).unwrap().contains("AUC"));
    let scored = fs::read_to_string(out.join("scored.csv")).unwrap();
    let mut rows = scored.lines().map(|line| line.split(',').collect::<Vec<_>>());
    assert_eq!(rows.next().unwrap(), ["customer_id", "status", "prediction", "action", "risk", "default"]);
    let rows: Vec<_> = rows.collect();
    assert!(rows.len() == 3000 && rows.iter().all(|row| row[1] != "refused"));
    let defaults_among = |prediction| {
        let group = rows.iter().filter(|row| row[2] == prediction);
        group.clone().filter(|row| row[5] == "1").count() as f64 / group.count() as f64
    };
    assert!(defaults_among("decline") > 2.5 * defaults_among("approve"), "the model has learnt too little");
}
