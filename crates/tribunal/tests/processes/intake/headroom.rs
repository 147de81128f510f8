//! More new customers than a version has room for.

use std::{fmt::Write, sync::OnceLock};

use rustix::fs::{CWD, Mode, OFlags, mkfifoat, open};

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

#[tokio::test]
async fn room_that_another_embedder_has_claimed_is_not_given_out_again() {
    let consortium = with_narrow_tables(1).await;
    let (intake, store) = (consortium.intake("bank"), consortium.store_of("bank"));
    let claim = format!("updates/claims/1-{}-another", ROOM - 1000);
    store.put(&claim, Bytes::new()).await.unwrap();
    let (before, many) = (intake.position().await.unwrap(), rows(0..70_000));
    let embedder = consortium.nodes("bank-embedder").remove(0);
    let refused = async || embedder.metric("tribunal_embedder_requests_refused_total").await;
    let refused_before = refused().await;
    let release = async {
        eventually("it is put off", async || refused().await > refused_before).await;
        assert_eq!(intake.position().await.unwrap(), before);
        success(consortium.command(&["erase", "c2"]).await);
        store.delete(&claim).await.unwrap();
    };
    tokio::join!(intake.update("many", many), release).0.unwrap();
    eventually("its own claim goes", async || store.list("updates/claims").await.unwrap().is_empty()).await;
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

#[tokio::test]
async fn a_claim_that_a_crash_has_left_ends_with_its_embedders_restart_or_its_submissions_commit() {
    let mut consortium = with_narrow_tables(1).await;
    let (intake, store) = (consortium.intake("bank"), consortium.store_of("bank"));
    intake.update("landed", rows(0..10)).await.unwrap();
    consortium.kill("bank-embedder").await;
    for owner in [["abandoned", "bank-embedder-0"], ["landed", "dead"], ["retried", "dead"]] {
        let [id, node] = owner.map(|it| charter::Digest::of(it.as_bytes()));
        store.put(&format!("updates/claims/1-{ROOM}-{id}-{node:.16}-0"), Bytes::new()).await.unwrap();
    }
    consortium.start("bank-embedder");
    consortium.ready("bank-embedder").await;
    eventually("its own claim goes", async || store.list("updates/claims").await.unwrap().len() == 2).await;
    intake.update("retried", rows(0..70_000)).await.unwrap();
}

/// E93.
#[tokio::test]
async fn room_is_held_while_a_batch_is_written_although_its_caller_has_hung_up() {
    let consortium = with_narrow_tables(1).await;
    let (intake, store) = (consortium.intake("bank"), consortium.store_of("bank"));
    intake.update("few", rows(0..10)).await.unwrap();
    store.put(&format!("updates/claims/1-{}-another", ROOM - 100_000), Bytes::new()).await.unwrap();
    // A commit reads the other claims to IDs, so it waits for as long as this pipe is open.
    let claims = consortium.cluster.store("bank").join("updates/claims-of-ids");
    let pipe = claims.join("silent");
    fs::create_dir_all(claims).unwrap();
    mkfifoat(CWD, &pipe, Mode::RWXU).unwrap();
    let writer = OnceLock::new();
    let is_read = async || {
        open(&pipe, OFlags::WRONLY | OFlags::NONBLOCK | OFlags::CLOEXEC, Mode::empty())
            .is_ok_and(|it| writer.set(it).is_ok())
    };
    tokio::select! {
        reply = intake.update("abandoned", rows(0..70_000)) => panic!("the commit did not wait: {reply:?}"),
        () = eventually("the commit has begun", is_read) => drop(intake),
    }

    let (intake, embedder) = (consortium.intake("bank"), consortium.nodes("bank-embedder").remove(0));
    let refused = async || embedder.metric("tribunal_embedder_requests_refused_total").await;
    let before = refused().await;
    tokio::select! {
        reply = intake.update("other", rows(70_000..140_000)) => panic!("it was not put off: {reply:?}"),
        () = eventually("it is put off", async || refused().await > before) => {}
    }
    let abandoned = charter::Digest::of(b"abandoned").to_string();
    assert!(store.list("updates/claims").await.unwrap().iter().any(|it| it.contains(&abandoned)));
}
