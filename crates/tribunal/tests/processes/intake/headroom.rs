//! More new customers than a version has room for.

use std::{
    fmt::Write,
    ops::Range,
    sync::{Arc, OnceLock},
};

use charter::{Digest, Version};
use cluster::store::Store;
use futures::future::BoxFuture;
use rustix::fs::{CWD, Mode, OFlags, mkfifoat, open};
use updates::{Objects, Settings, Submission, Surroundings, UpdateLog};

use super::*;

/// Three quarters of the additions and erasures that a version can take.
const ROOM: usize = 3 << 20;

async fn with_narrow_tables(replicas: usize) -> Consortium {
    let consortium = Consortium::up_with(world(), |settings| {
        settings.replicas = replicas;
        fs::remove_dir_all(&settings.data).and_then(|()| fs::create_dir(&settings.data)).unwrap();
        // Tables of one column keep millions of rows cheap.
        for member in ["bank", "payroll", "telecom"] {
            let mut table = format!("customer_id,value{}\n", if member == "bank" { ",default" } else { "" });
            for number in 0..2000 {
                let label = if member == "bank" { [",0", ",1"][usize::from(number % 100 >= 80)] } else { "" };
                writeln!(table, "c{number},{}{label}", number % 100).unwrap();
            }
            fs::write(settings.data.join(format!("{member}.csv")), table).unwrap();
        }
    })
    .await;
    consortium.train().await;
    consortium
}

fn rows(new: std::ops::Range<usize>) -> Bytes {
    let mut rows = String::from("customer_id,value\nc1,0\n");
    new.for_each(|number| writeln!(rows, "n{number},0").unwrap());
    rows.into()
}

#[tokio::test]
async fn new_customers_are_refused_before_they_leave_no_room_for_erasures() {
    let consortium = with_narrow_tables(1).await;
    let intake = consortium.intake("bank");
    intake.update("few", rows(0..10)).await.unwrap();

    // Customers who are known, or have been added already, take no room.
    let refusal = intake.update("many", rows(0..ROOM + 1)).await.unwrap_err().to_string();
    let room = ROOM - 10;
    assert!(refusal.contains(&format!("room for {room} more")), "{refusal}");
    assert!(refusal.contains(&format!("has {};", room + 1)) && refusal.contains("refresh"), "{refusal}");
    success(consortium.command(&["erase", "c2"]).await);
}

/// A store in which no batch lands.
struct Unfinishing(Store);

impl Objects for Unfinishing {
    fn put<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, anyhow::Result<()>> {
        match name.starts_with(cluster::folders::UPDATE_LOG) {
            true => Box::pin(async { anyhow::bail!("the writer has died") }),
            false => Objects::put(&self.0, name, bytes),
        }
    }
    fn get<'a>(&'a self, name: &'a str) -> BoxFuture<'a, anyhow::Result<Option<Bytes>>> {
        Objects::get(&self.0, name)
    }
    fn get_part<'a>(
        &'a self,
        name: &'a str,
        range: Range<u64>,
    ) -> BoxFuture<'a, anyhow::Result<Option<Bytes>>> {
        Objects::get_part(&self.0, name, range)
    }
    fn list<'a>(&'a self, folder: &'a str) -> BoxFuture<'a, anyhow::Result<Vec<String>>> {
        Objects::list(&self.0, folder)
    }
    fn delete<'a>(&'a self, name: &'a str) -> BoxFuture<'a, anyhow::Result<()>> {
        Objects::delete(&self.0, name)
    }
    fn lists_in_order(&self) -> bool {
        false
    }
}

/// Another writer takes over, and dies in the put of a submission that takes this much room in the first version.
async fn leave_room_taken(store: &Store, id: &str, body: &[u8], room: usize) {
    let journal = tempfile::tempdir().unwrap();
    let dying = Arc::new(Unfinishing(store.clone()));
    let surroundings = Surroundings { store: dying, ..Surroundings::real(store.clone(), journal.path()) };
    let log = UpdateLog::open(surroundings, Settings { is_bank: true, ..Settings::default() }).await;
    let submission = Submission::of_rows(Digest::of(id.as_bytes()), Digest::of(body), &[]);
    let error = log.append(&[submission.taking_room(Version(1), room)]).await.unwrap_err();
    assert_eq!(error.to_string(), "the writer has died");
}

#[tokio::test]
async fn room_that_a_dead_writer_may_still_take_is_not_given_out_again_until_its_submission_is_in_the_log() {
    let consortium = with_narrow_tables(1).await;
    let (intake, store) = (consortium.intake("bank"), consortium.store_of("bank"));
    intake.update("few", rows(0..10)).await.unwrap();
    let cut_short = rows(10..2000);
    leave_room_taken(&store, "cut short", cut_short.as_ref(), ROOM - 1000).await;
    let (before, many) = (intake.position().await.unwrap(), rows(2000..72_000));
    let embedder = consortium.nodes("bank-embedder").remove(0);
    let refused = async || embedder.metric("tribunal_embedder_requests_refused_total").await;
    let refused_before = refused().await;
    let release = async {
        eventually("it is put off", async || refused().await > refused_before).await;
        assert_eq!(intake.position().await.unwrap(), before);
        success(consortium.command(&["erase", "c2"]).await);
        intake.update("cut short", cut_short).await.unwrap();
    };
    tokio::join!(intake.update("many", many), release).0.unwrap();
}

/// N25.
#[tokio::test]
async fn two_embedders_together_take_no_more_new_customers_than_there_is_room_for() {
    let consortium = with_narrow_tables(2).await;
    let intakes = [consortium.intake("bank"), consortium.second_intake("bank")];
    let half = ROOM / 2 + 1;
    let (one, other) = tokio::join!(
        intakes[0].update("one", rows(0..half)),
        intakes[1].update("other", rows(half..2 * half))
    );
    assert!(one.is_ok() != other.is_ok(), "{one:?} {other:?}");
    intakes[0].erase("erasure", &["c2".parse().unwrap()]).await.unwrap();
}

/// E93.
#[tokio::test]
async fn room_is_held_while_a_batch_is_written_although_its_caller_has_hung_up() {
    let consortium = with_narrow_tables(1).await;
    let (intake, store) = (consortium.intake("bank"), consortium.store_of("bank"));
    intake.update("few", rows(0..10)).await.unwrap();
    leave_room_taken(&store, "cut short", b"", ROOM - 100_000).await;
    intake.update("a few more", rows(10..20)).await.unwrap();
    // While another's batch may still land, each commit reads the log first. So it waits for as long as this pipe is open.
    let pipe = consortium.cluster.store("bank").join(format!("updates/log/{:016}-{:032}-1", 1, 0));
    mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
    let writer = OnceLock::new();
    let is_read = async || {
        open(&pipe, OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())
            .is_ok_and(|it| writer.set(it).is_ok())
    };
    eventually("the log is being read", is_read).await;
    // Whichever of the two has its room first waits in its commit, and the other is put off.
    let embedder = consortium.nodes("bank-embedder").remove(0);
    let refused = async || embedder.metric("tribunal_embedder_requests_refused_total").await;
    let before = refused().await;
    tokio::select! {
        reply = intake.update("one", rows(20..70_000)) => panic!("the commit did not wait: {reply:?}"),
        reply = intake.update("another", rows(140_000..210_000)) => panic!("the commit did not wait: {reply:?}"),
        () = eventually("one is put off", async || refused().await > before) => {}
    }
    drop(intake);
    // Long enough for the embedder to see that both have hung up.
    tokio::time::sleep(std::time::Duration::from_secs(2)).await;

    let (intake, before) = (consortium.intake("bank"), refused().await);
    tokio::select! {
        reply = intake.update("other", rows(70_000..140_000)) => panic!("it was not put off: {reply:?}"),
        () = eventually("it is put off", async || refused().await > before) => {}
    }
}
