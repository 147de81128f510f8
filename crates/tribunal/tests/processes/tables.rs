//! A consortium whose members keep their tables in their own ways, one of them in S3.

use std::{
    fs,
    io::{BufRead, BufReader, Write},
    net::TcpListener,
    path::Path,
    thread,
};

use cluster::store::{Store, StoreConfig};
use data::synth::World;
use servers::S3;

use crate::support::*;

const CUSTOMERS: u64 = 3000;
const TOKEN: &str = "a-session-token";

/// Starts a server that refuses as Amazon's does, by quoting the request with its credentials. Returns its URL.
fn deny() -> String {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    let body = format!("<Error><CanonicalRequest>x-amz-security-token:{TOKEN}</CanonicalRequest></Error>");
    let head = format!("HTTP/1.1 403 Forbidden\r\nconnection: close\r\ncontent-length: {}", body.len());
    thread::spawn(move || {
        for mut socket in listener.incoming().flatten() {
            BufReader::new(&socket).lines().map_while(Result::ok).find(String::is_empty);
            write!(socket, "{head}\r\n\r\n{body}").ok();
        }
    });
    url
}

fn write(path: &Path, header: &str, row: impl Fn(u64) -> String) {
    fs::create_dir_all(path.parent().unwrap()).unwrap();
    fs::write(path, format!("{header}\n{}", (0..CUSTOMERS).map(|id| row(id) + "\n").collect::<String>()))
        .unwrap();
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn described_tables_train_the_same_model_as_plain_ones_and_outlast_an_outage() {
    let mut s3 = S3::start(&["exports"]).unwrap();
    let (config, defaults) = (s3.config("exports"), |id: u64| id.is_multiple_of(7));
    let world = World::new(small_world()).unwrap();
    let plain = |settings: &mut local::Settings| {
        settings.replicas = 1;
        let bank = |id| format!("{},{}.5,{}", world.customer(id), id * 37 % 1001, u8::from(defaults(id)));
        fs::remove_file(settings.data.join("bank.parquet")).unwrap();
        write(&settings.data.join("bank.csv"), "customer_id,debt,default", bank);
    };
    let consortium = Consortium::up_with(small_world(), plain).await;
    let (data, expected) = (&consortium.settings.data, consortium.train().await.model_digest);

    let loan = |id| {
        format!(
            "{};Name {id};{},5;{}",
            world.customer(id),
            id * 37 % 1001,
            ["Good", "Bad"][usize::from(defaults(id))]
        )
    };
    write(&data.join("exports/loans.csv"), "party;name;debt;outcome", loan);
    let bank = "source = 'exports/loans.csv'\nid = 'party'\nignore = ['name']\n\
        csv = { delimiter = ';', decimal = ',' }\nlabel = { column = 'outcome', bad = ['Bad'], good = ['Good'] }";
    fs::write(data.join("bank.toml"), bank).unwrap();
    fs::remove_file(data.join("bank.csv")).unwrap();

    let (store, file) = (Store::open(&config).unwrap(), consortium.file("telecom"));
    store.put("nightly/day=1/part-0.parquet", fs::read(&file).unwrap().into()).await.unwrap();
    store.put("nightly/_SUCCESS", Default::default()).await.unwrap();
    fs::remove_file(file).unwrap();
    let StoreConfig { endpoints, credentials: Some(key), authority: Some(pem), .. } = &config else {
        panic!()
    };
    let describe = |source: &str, rest: &str| {
        let s3 = format!("s3 = {{ endpoints = {endpoints:?}, credentials = {key:?}, authority = {pem:?} }}");
        fs::write(data.join("telecom.toml"), format!("source = 's3://{source}'\n{s3}\n{rest}")).unwrap();
    };
    describe("exports/nihgtly", "");
    assert_fails_naming(consortium.command(&["train"]).await, &["telecom", "no Parquet"]);
    describe("elsewhere/nightly", "");
    assert_fails_naming(consortium.command(&["train"]).await, &["telecom", "bucket's name"]);
    let denying =
        format!("source = 's3://exports'\ns3 = {{ endpoints = ['{}'], credentials = {key:?} }}", deny());
    fs::write(data.join("telecom.toml"), denying).unwrap();
    assert_fails_naming(consortium.command(&["train"]).await, &["telecom", "credentials"]);
    let told = consortium.status().await.training.reason.unwrap();
    assert!(!told.contains(TOKEN) && !told.contains("403 Forbidden"), "{told}");
    let log = consortium.nodes("telecom-trainer-0")[0].log();
    assert!(log.contains("403 Forbidden") && !log.contains(TOKEN), "{log}");
    describe("exports/nightly/day=1/part-0.parquet", "");
    assert_eq!(consortium.train().await.model_digest, expected);
    describe("exports/nightly/", "ignore = ['day']");
    let seen = success(consortium.command(&["doctor"]).await);
    assert!(seen.contains("telecom: `day`: ignored") && seen.contains("bank: `debt`: numbers"), "{seen}");

    // With its bucket out of reach, a member makes the run wait, and does not call its table broken.
    (0..3).for_each(|server| s3.kill(server));
    let mend = async {
        let is_waiting = async || {
            let reason = consortium.status().await.training.reason;
            reason.is_some_and(|reason| reason.contains("cannot be reached"))
        };
        eventually("the run waits for the bucket", is_waiting).await;
        s3.restart(&[0, 1, 2]).unwrap();
    };
    assert_eq!(tokio::join!(consortium.train(), mend).0.model_digest, expected);
}

#[tokio::test]
async fn a_table_must_have_the_label_that_its_description_names_unless_there_is_a_history() {
    let folder = tempfile::tempdir().unwrap();
    let [table, description] = ["loans.csv", "bank.toml"].map(|name| folder.path().join(name));
    write(&table, "customer_id,debt,outcome", |id| format!("{id},{},{}", id % 97, id % 2));
    let doctor = async |column: &str| {
        fs::write(&description, format!("source = 'loans.csv'\nlabel = {{ column = '{column}' }}")).unwrap();
        tribunal(&["doctor", "--table", text(&description)]).await
    };
    success(doctor("outcome").await);
    let misspelled = doctor("outcoem").await;
    assert!(!misspelled.status.success() && String::from_utf8_lossy(&misspelled.stdout).contains("outcoem"));
    fs::create_dir(folder.path().join("history")).unwrap();
    success(doctor("outcoem").await);
}
