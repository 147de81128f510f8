//! A slow store gets no more calls for being slow, and the writer's role goes only to an embedder that can use it.

use std::{collections::BTreeSet, fmt::Write, time::Duration};

use cluster::{
    config::{EmbedderConfig, RoleConfig},
    wire::{
        self,
        writer::{Piece, writer_client::WriterClient},
    },
};
use futures::{StreamExt, future::join_all, stream};
use http::Method;
use rustix::{
    fs::{CWD, Mode, mkfifoat},
    process::Signal,
};
use tokio::time::{sleep, timeout};

use super::{
    slow_bucket::{Call, SlowBucket},
    *,
};

/// Turns a hang into a failure, well before the client gives up.
const HANG: Duration = Duration::from_secs(55);

/// Three members with one column each, and the customers `c0` to `c1999`.
async fn narrow(bucket: Option<&SlowBucket>, replicas: usize) -> Consortium {
    Consortium::up_with(world(), |settings| {
        (settings.replicas, settings.store) = (replicas, bucket.map(|it| it.config(0)));
        fs::remove_dir_all(&settings.data).and_then(|()| fs::create_dir(&settings.data)).unwrap();
        for (member, labels) in
            [("bank", [",default", ",0", ",1"]), ("payroll", [""; 3]), ("telecom", [""; 3])]
        {
            let mut table = format!("customer_id,value{}\n", labels[0]);
            for number in 0..2000 {
                writeln!(table, "c{number},{}{}", number % 100, labels[1 + usize::from(number % 100 >= 80)])
                    .unwrap();
            }
            fs::write(settings.data.join(format!("{member}.csv")), table).unwrap();
        }
    })
    .await
}

/// Two rows, so that they are not read with others.
fn rows() -> Bytes {
    "customer_id,value\nc1,1\nc2,2\n".into()
}

fn seconds_if(is_slow: impl Fn(&Call) -> bool, seconds: f64) -> impl Fn(&Call) -> Duration {
    move |call| Duration::from_secs_f64(if is_slow(call) { seconds } else { 0.0 })
}

impl Consortium {
    async fn restart_with(&mut self, name: &str, edit: impl FnOnce(&mut EmbedderConfig)) {
        self.kill(name).await;
        edit_config(&self.nodes(name)[0], |config| {
            let RoleConfig::Embedder(embedder) = &mut config.role else { unreachable!() };
            edit(embedder);
        });
        self.start(name);
    }

    /// Ends the coordinators' questions, which also move the role. Returns the number of the member's writer.
    async fn settled_writer(&self, member: &str) -> usize {
        self.kill("coordinator").await;
        sleep(Duration::from_secs(4)).await;
        self.writer_of(member, &"customer_id,value\nc1,1\n".into()).await
    }
}

#[tokio::test]
async fn submissions_that_wait_for_a_slow_store_share_each_reading() {
    let bucket = SlowBucket::start();
    let consortium = narrow(Some(&bucket), 1).await;
    consortium.train().await;
    let intake = consortium.intake("payroll");
    intake.update("first", rows()).await.unwrap();

    let is_reading =
        |it: &Call| it.name.starts_with("payroll/stays") || it.name.starts_with("payroll/described");
    bucket.delay(seconds_if(is_reading, 6.0));
    // The last readings run out.
    sleep(Duration::from_secs(7)).await;
    let ids = Vec::from_iter((0..40).map(|number| number.to_string()));
    let sending = join_all(ids.iter().map(|id| intake.update(id, rows())));
    let recover = async {
        sleep(Duration::from_secs(10)).await;
        let most = bucket.most_held_at_once();
        bucket.delay(|_| Duration::ZERO);
        most
    };
    let (sent, most) = tokio::join!(sending, recover);
    assert!(most < 20, "the store had {most} of those calls at once");
    assert!(sent.iter().all(Result::is_ok));
}

#[tokio::test]
async fn a_row_is_reported_as_served_with_no_call_to_the_members_store() {
    let bucket = SlowBucket::start();
    let consortium = narrow(Some(&bucket), 1).await;
    consortium.train().await;
    let intake = consortium.intake("payroll");
    let position = intake.update("first", rows()).await.unwrap().position;
    intake.served(position).await.unwrap();

    bucket.delay(seconds_if(|it| it.name.starts_with("payroll/"), 3600.0));
    timeout(HANG, intake.served(position)).await.unwrap().unwrap();
}

#[tokio::test]
async fn the_notes_of_many_added_customers_are_put_side_by_side() {
    let bucket = SlowBucket::start();
    let consortium = narrow(Some(&bucket), 1).await;
    consortium.train().await;
    bucket
        .delay(seconds_if(|it| it.method == Method::PUT && it.name.starts_with("payroll/sealed/added"), 0.5));
    let mut added = String::from("customer_id,value\n");
    (0..8 * 512).for_each(|number| writeln!(added, "n{number},0").unwrap());
    consortium.intake("bank").update("added", added.into()).await.unwrap();
    let notes = || BTreeSet::from_iter(bucket.calls(&Method::PUT, "payroll/sealed/added"));
    eventually("payroll has noted them", async || notes().len() >= 8).await;
    assert!(bucket.most_held_at_once() >= 4, "{} at once", bucket.most_held_at_once());
}

#[tokio::test]
async fn a_roster_is_fetched_once_although_tidying_wants_it_while_it_loads() {
    let bucket = SlowBucket::start();
    let mut consortium = narrow(Some(&bucket), 1).await;
    consortium.train().await;
    let intake = consortium.intake("payroll");
    intake.served(intake.update("first", rows()).await.unwrap().position).await.unwrap();
    consortium.kill("payroll-trainer").await;
    consortium.kill("payroll-embedder").await;
    fs::remove_dir_all(config_of(&consortium.nodes("payroll-embedder")[0]).data_dir.join("cache")).unwrap();
    bucket.delay(seconds_if(|it| it.name.starts_with("payroll/") && it.name.contains("/roster/"), 4.0));
    consortium.start("payroll-embedder");
    intake.served(intake.update("second", rows()).await.unwrap().position).await.unwrap();
    eventually("the log is tidied", async || !bucket.calls(&Method::PUT, "payroll/updates/index").is_empty())
        .await;

    // Each load of the roster ends by reading both of these, and the towers need the second too. A slow call may be
    // repeated, so the lower count stands.
    let reads = |part| bucket.calls(&Method::GET, &format!("payroll/sealed/1/{part}/")).into_iter();
    let objects_read = |part| reads(part).filter(|name| bucket.size_of(name) > 0).count();
    assert_eq!(objects_read("waiting").min(objects_read("preprocessing") - 1), 1);
}

#[tokio::test]
async fn slow_puts_leave_the_role_where_it_is() {
    let bucket = SlowBucket::start();
    let consortium = narrow(Some(&bucket), 2).await;
    consortium.train().await;
    let other = &consortium.each_intake_of("payroll")[1 - consortium.settled_writer("payroll").await];
    bucket.delay(seconds_if(|it| it.method == Method::PUT && it.name.starts_with("payroll/"), 3.5));
    let send = async |number: u64| {
        sleep(Duration::from_secs(number)).await;
        other.update(&number.to_string(), rows()).await
    };
    let sent = join_all((0..8).map(send)).await;
    assert_eq!(bucket.calls(&Method::PUT, "payroll/updates/writer/claim-"), [""; 0]);
    assert!(sent.iter().all(Result::is_ok));
}

#[tokio::test]
async fn a_writer_that_is_still_loading_the_roster_loses_the_role_to_one_that_has_it() {
    let bucket = SlowBucket::start();
    let mut consortium = narrow(Some(&bucket), 2).await;
    consortium.train().await;
    let (intakes, loaded) = (consortium.each_intake_of("bank"), consortium.settled_writer("bank").await);
    intakes[loaded].erase("first", &["c3".parse().unwrap()]).await.unwrap();
    let names = [loaded, 1 - loaded].map(|at| format!("bank-embedder-{at}"));
    bucket.delay(seconds_if(|it| it.address == 1 && it.name.contains("/roster/"), 600.0));
    consortium.kill(&names[1]).await;
    fs::remove_dir_all(config_of(&consortium.nodes(&names[1])[0]).data_dir.join("cache")).unwrap();
    consortium.restart_with(&names[1], |it| it.store.endpoints = bucket.config(1).endpoints).await;

    // With no other to be had, the one that is loading takes what it can.
    consortium.signal(&names[0], Signal::STOP);
    intakes[1 - loaded].update("meanwhile", rows()).await.unwrap();
    consortium.signal(&names[0], Signal::CONT);
    let erased = timeout(HANG, intakes[loaded].erase("second", &["c4".parse().unwrap()])).await;
    erased.expect("it waits for the roster").unwrap();
}

#[tokio::test]
async fn a_writer_whose_folder_hangs_loses_the_role_and_is_named() {
    let mut consortium = narrow(None, 2).await;
    let folders = [0, 1].map(|at| consortium.cluster.dir.join(format!("folder-{at}")));
    for (at, folder) in folders.iter().enumerate() {
        fs::create_dir(folder).unwrap();
        let edit = |it: &mut EmbedderConfig| it.intake.as_mut().unwrap().data.clone_from(folder);
        consortium.restart_with(&format!("bank-embedder-{at}"), edit).await;
    }
    consortium.train().await;
    let intakes = consortium.each_intake_of("bank");
    let hung = consortium.writer_of("bank", &"customer_id,value\nc1,1\n".into()).await;
    mkfifoat(CWD, folders[hung].join("bank.toml"), Mode::RWXU).unwrap();

    for at in [1 - hung, hung] {
        let erased = timeout(HANG, intakes[at].erase(&at.to_string(), &["c3".parse().unwrap()])).await;
        erased.expect("it waits for the folder").unwrap();
    }
    let is_named = async || {
        let slow = consortium.status().await.slow;
        slow.iter().any(|it| it.node == format!("bank-embedder-{hung}") && it.detail.contains("intake.data"))
    };
    timeout(HANG, eventually("`status` names it", is_named)).await.unwrap();
}

#[tokio::test]
async fn a_submission_that_takes_longer_to_read_than_a_turn_is_taken_by_embedders_that_take_turns() {
    let bucket = SlowBucket::start();
    let mut consortium = narrow(Some(&bucket), 2).await;
    for at in 0..2 {
        let edit = |it: &mut EmbedderConfig| {
            it.advertise_to_peers = Some(format!("127.0.0.1:{}", at + 1));
            it.store.endpoints = bucket.config(at).endpoints;
        };
        consortium.restart_with(&format!("payroll-embedder-{at}"), edit).await;
    }
    consortium.train().await;
    let [quick, slow] = consortium.each_intake_of("payroll");
    slow.update("first", rows()).await.unwrap();
    bucket.delay(seconds_if(|it| it.address == 1 && it.name.starts_with("payroll/described"), 3.5));
    let feed = async {
        for number in 0.. {
            quick.update(&number.to_string(), rows()).await.unwrap();
            sleep(Duration::from_millis(50)).await;
        }
    };
    let slowly_read = async {
        sleep(Duration::from_secs(4)).await;
        eventually("it is taken", async || slow.update("slowly read", rows()).await.is_ok()).await;
    };
    tokio::select! {
        taken = timeout(4 * HANG, slowly_read) => taken.expect("it is always deposed"),
        () = feed => unreachable!(),
    }
}

#[tokio::test]
async fn rows_that_match_no_customer_are_counted_while_the_writer_is_not_the_embedder_that_is_asked() {
    let mut consortium = narrow(None, 2).await;
    consortium.stop("payroll-embedder-1").await;
    consortium.train().await;
    let [asked, other] = consortium.each_intake_of("payroll");
    asked.served(asked.update("first", rows()).await.unwrap().position).await.unwrap();
    consortium.start("payroll-embedder-1");
    // A repair moves the role, and the coordinator goes on asking the same embedder.
    other.update_again("repair", rows(), 0).await.unwrap();
    let position = asked.update("wrong", "customer_id,value\n001,1\n002,2\n".into()).await.unwrap().position;
    assert_eq!(asked.served_as("wrong", position).await.unwrap().unmatched, Some(2));
}

#[tokio::test]
async fn a_forwarded_submission_that_is_cancelled_half_way_is_not_taken() {
    let consortium = narrow(None, 1).await;
    consortium.train().await;
    let (intake, embedder) = (consortium.intake("payroll"), consortium.nodes("payroll-embedder").remove(0));
    let before = intake.update("first", rows()).await.unwrap().position;
    let identity = embedder.identity().unwrap();
    let mut peer = WriterClient::new(net::channel(&identity, &embedder.address, identity.peer()).unwrap());
    let whole = "customer_id,value\nc1,1\nc2,25\n";
    let headers = [("idempotency-key", "cut".into()), ("content-length", whole.len().to_string())];
    let first = Piece {
        path: "/v1/updates".into(),
        headers: headers.into_iter().map(|(name, value)| (name.into(), value.into())).collect(),
        random_id: wire::bytes(charter::Digest::default()),
        body: whole[..whole.len() - 2].into(),
    };
    // A stream that is cancelled and one that ends look the same to its reader.
    let cancelled = peer.forward(stream::iter([first.clone()]).chain(stream::pending()));
    assert!(timeout(Duration::from_secs(1), cancelled).await.is_err());
    assert_ne!(peer.forward(stream::iter([first])).await.unwrap().get_ref().status, 200);
    assert_eq!(intake.position().await.unwrap(), before);
    intake.update("cut", whole.into()).await.unwrap();
}
