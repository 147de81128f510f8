//! While the store takes nothing, the tokens share the disks.

use super::*;

impl Site {
    /// Its only mirror has so many bytes free.
    async fn start_with_room(&self, room: u64) -> DecisionLog {
        let log = self.unmirrored().await;
        let lines = log.lines();
        let cramped = move |entries: decisions::Entries| {
            let numbers = futures::stream::iter([0]).chain(entries.map(|entry| entry.number));
            ready(Ok(numbers.map(move |number| Ok(Synced { number, room, ..Synced::default() }))))
        };
        tokio::spawn(async move { lines.feed(cramped).await });
        eventually(|| log.is_writable()).await;
        log
    }
}

async fn ship_until(log: &DecisionLog, holds: impl Fn() -> bool) {
    tokio::select! {
        () = log.ship() => unreachable!(),
        () = eventually(holds) => {}
    }
}

#[tokio::test]
async fn a_token_leaves_room_on_the_mirror_even_after_a_restart_until_the_store_has_its_decisions() {
    let site = Site::new();
    fs::create_dir_all(site.path("store")).unwrap();
    fs::write(site.path("store/decisions"), "not a folder").unwrap();
    let log = site.start_with_room(100).await;
    assert!(log.has_room_for("branch"));
    record(&log, 0..1000).await.unwrap();
    log.close();
    log.ship().await;

    let log = site.start_with_room(100).await;
    ship_until(&log, || !log.has_room_for("branch")).await;
    assert!(log.has_room_for("another"));

    let roomy = site.join(&log, "roomy").await;
    assert!(log.has_room_for("branch"), "one full disk of three costs no answer");
    drop(roomy);
    eventually(|| log.lines().mirrors() == 1 && !log.has_room_for("branch")).await;

    fs::remove_file(site.path("store/decisions")).unwrap();
    ship_until(&log, || log.has_room_for("branch")).await;
}
