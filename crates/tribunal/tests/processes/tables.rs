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

#[tokio::test]
async fn an_update_is_not_read_by_a_customer_id_that_is_the_members_own() {
    let world = World::new(small_world()).unwrap();
    let consortium = Consortium::up_with(small_world(), |settings| {
        settings.replicas = 1;
        for (member, header) in [("payroll", "party,pay,customer_id"), ("insurer", "party,pay,rank")] {
            let row = |id| format!("{},{},{}", world.customer(id), id * 37 % 1001, CUSTOMERS - id);
            fs::remove_file(settings.data.join(format!("{member}.parquet"))).unwrap();
            write(&settings.data.join(format!("{member}.csv")), header, row);
            let description = format!("source = '{member}.csv'\nid = 'party'");
            fs::write(settings.data.join(format!("{member}.toml")), description).unwrap();
        }
    })
    .await;
    consortium.train().await;
    let (file, customer) = (consortium.cluster.dir.join("rows"), world.customer(1));
    let update = async |member, rows: String| {
        fs::write(&file, rows).unwrap();
        consortium.command(&["update", "--member", member, text(&file)]).await
    };
    let deletion = |key: &str| format!("{{\"{key}\": \"{customer}\", \"__deleted\": true}}");
    assert_fails_naming(update("payroll", deletion("customer_id")).await, &["no `party` column"]);
    success(update("payroll", deletion("party")).await);
    success(update("insurer", deletion("customer_id")).await);

    // A job that found no changed rows has not failed.
    for nothing in ["party,pay\n", "null\n", ""] {
        success(update("payroll", nothing.into()).await);
    }
}

#[tokio::test]
async fn a_pipe_through_a_grader_passes_on_a_feed_and_fails_if_the_grader_does() {
    let (folder, world) = (tempfile::tempdir().unwrap(), World::new(small_world()).unwrap());
    let path = |name: &str| folder.path().join(name);
    write(&path("raw.csv"), "party;spend;default", |id| {
        format!("{};1.{:03};no", world.customer(id), id % 1000)
    });
    write(&path("labels.csv"), "customer_id,default", |id| {
        format!("{},{}", world.customer(id), u8::from(id % 1000 < 300))
    });
    let description = "source = 'raw.csv'\nid = 'party'\ncsv = { delimiter = ';', decimal = ',' }";
    fs::write(path("raw.toml"), description).unwrap();
    let shell = async |command: &str| {
        let mut shell = tokio::process::Command::new("sh");
        shell.args(["-c", command]).current_dir(folder.path()).env("PATH", path_with_program());
        shell.output().await.unwrap()
    };
    let fitted = shell("tribunal grade fit --table raw.toml --labels labels.csv --out grader.json").await;
    assert!(String::from_utf8_lossy(&fitted.stderr).contains("`default` does not reach the model"));
    success(shell("tribunal grade apply --table raw.toml --grader grader.json --out graded.parquet").await);
    let consortium = Consortium::up_with(small_world(), |settings| {
        settings.replicas = 1;
        fs::copy(path("graded.parquet"), settings.data.join("retailer.parquet")).unwrap();
    })
    .await;
    consortium.train().await;

    let (customer, dir) = (world.customer(990), text(&consortium.cluster.dir));
    let risk = async || {
        let answers = consortium.answers().await;
        answers.into_iter().find(|it| it.customer_id == customer.to_string()).unwrap().risk
    };
    let pipe = async |table: &str, rows: String| {
        fs::write(path("changed"), rows).unwrap();
        let apply = format!("tribunal grade apply --table {table} --grader grader.json --out - < changed");
        shell(&format!("{apply} | tribunal update --dir {dir} --member retailer -")).await
    };
    let (line, before) = (|rest: &str| format!("{{\"party\": \"{customer}\", {rest}}}\n"), risk().await);
    for table in ["-", "changed"] {
        success(pipe(table, line("\"__deleted\": \"true\"")).await);
        assert_ne!(risk().await, before);
        success(pipe(table, line("\"spend\": 1001") + &line("\"spend\": 1990")).await);
        assert_eq!(risk().await, before);
        success(pipe(table, format!("party;spend\n{customer};1.990\n")).await);
        assert_eq!(risk().await, before);
        let refused = pipe(table, line("\"spend\": \"plenty\"")).await;
        assert!(String::from_utf8_lossy(&refused.stderr).contains("`spend`, row 1"));
        assert_fails_naming(refused, &["cut short"]);
        success(pipe(table, "party;spend\n".into()).await);
    }
    success(pipe("changed", String::new()).await);
    // No bytes at all are all that a command leaves which never started.
    for table in ["-", "--no-such-option"] {
        let refused = pipe(table, String::new()).await;
        assert!(String::from_utf8_lossy(&refused.stderr).contains("nothing came from standard input"));
        assert!(!refused.status.success());
    }
}
