//! Listings that begin above the deleted names.

use std::collections::BTreeSet;

use super::*;

/// A bucket that keeps the names of deleted objects, and that can hold up the next put into one folder.
#[derive(Default)]
struct Versioned {
    store: Arc<TestStore>,
    deleted: Mutex<BTreeSet<String>>,
    walked: Mutex<usize>,
    stalls_in: Mutex<Option<&'static str>>,
    stalled: tokio::sync::Notify,
    woken: tokio::sync::Notify,
}

impl Objects for Versioned {
    fn put<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<()>> {
        async move {
            if self.stalls_in.lock().take_if(|folder| name.starts_with(*folder)).is_some() {
                self.stalled.notify_one();
                self.woken.notified().await;
            }
            self.store.put(name, bytes).await
        }
        .boxed()
    }

    fn get<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Option<Bytes>>> {
        self.store.get(name)
    }

    fn get_part<'a>(&'a self, name: &'a str, range: Range<u64>) -> BoxFuture<'a, Result<Option<Bytes>>> {
        self.store.get_part(name, range)
    }

    fn list<'a>(&'a self, folder: &'a str) -> BoxFuture<'a, Result<Vec<String>>> {
        self.list_from(folder, 0)
    }

    fn list_from<'a>(&'a self, folder: &'a str, position: u64) -> BoxFuture<'a, Result<Vec<String>>> {
        let is_walked =
            |name: &&String| name.starts_with(folder) && shelf::position_of(name) >= Some(position);
        *self.walked.lock() += self.deleted.lock().iter().filter(is_walked).count();
        self.store.list_from(folder, position)
    }

    fn delete<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<()>> {
        self.deleted.lock().insert(name.into());
        self.store.delete(name)
    }

    fn lists_in_order(&self) -> bool {
        true
    }
}

impl Member {
    async fn on_versioned(&self) -> (Arc<Versioned>, UpdateLog) {
        let store = Arc::new(Versioned { store: self.store.clone(), ..Versioned::default() });
        let surroundings = Surroundings {
            store: store.clone(),
            disk: Arc::<PretendDisk>::default(),
            clock: self.clock.clone(),
        };
        let settings = Settings::default();
        let log = UpdateLog::open(surroundings, settings).await;
        log.look().await.unwrap();
        (store, log)
    }

    /// Commits ten rows, joins them, and lets the embedder move its start.
    async fn go_on(&self, log: &UpdateLog, round: usize) {
        for at in 0..10 {
            send(log, rows(&format!("c{round}-{at},1"))).await;
        }
        log.join().await.unwrap();
        self.wait(Duration::from_mins(1));
        log.tend().await.unwrap();
    }
}

/// J10.
#[tokio::test]
async fn a_commit_walks_no_name_that_was_deleted_before_the_last_join() {
    let member = Member::default();
    let (store, log) = member.on_versioned().await;
    for round in 0..3 {
        member.go_on(&log, round).await;
        *store.walked.lock() = 0;
        send(&log, rows(&format!("ann,{round}"))).await;
        assert_eq!(*store.walked.lock(), 0, "after {} deletions", store.deleted.lock().len());
    }
}

#[tokio::test]
async fn a_commit_that_a_join_overtakes_is_found_by_a_peers_next_look() {
    for (stalls_in, times) in [(shelf::WRITER, 2), (shelf::LOG, 1)] {
        let member = Member::default();
        let ((store, slow), peer) = (member.on_versioned().await, member.embedder().await);
        *store.stalls_in.lock() = Some(stalls_in);
        let overtake = async {
            for round in 1..=times {
                store.stalled.notified().await;
                member.go_on(&peer, round).await;
                *store.stalls_in.lock() = (round < times).then_some(stalls_in);
                store.woken.notify_one();
            }
        };
        let (position, ()) = tokio::join!(send(&slow, rows("ann,1")), overtake);
        assert_eq!(served(&peer, "ann").await, Some(position), "{stalls_in}");
    }
}

#[tokio::test]
async fn an_erasure_that_a_join_overtakes_is_found_by_a_peers_next_look() {
    let member = Member::default();
    let ((store, slow), peer) = (member.on_versioned().await, member.embedder().await);
    let erasure = sign(Digest::of(b"erasure"), vec![key("ann")], 0);
    *store.stalls_in.lock() = Some(shelf::LOG);
    let overtake = async {
        store.stalled.notified().await;
        member.go_on(&peer, 0).await;
        store.woken.notify_one();
    };
    tokio::join!(slow.store_erasures(vec![erasure.clone()]), overtake).0.unwrap();
    peer.look().await.unwrap();
    assert!(peer.index().register().has(&erasure));
}

#[tokio::test]
async fn a_batch_that_lands_below_the_start_is_found_once_it_is_named_or_at_the_next_check() {
    for is_named in [true, false] {
        let member = Member::default();
        let lost = member.embedder().await;
        let position = send(&lost, rows("ann,1")).await;
        let backup = member.backup();
        member.restore(&Backup::new());
        let log = member.embedder().await;
        member.go_on(&log, 0).await;
        member.copy_in(&backup);
        if is_named {
            log.show(&cursor(&lost));
        } else {
            member.wait(Duration::from_mins(1));
            log.tend().await.unwrap();
        }
        assert_eq!(served(&log, "ann").await, Some(position), "{is_named}");
        assert_eq!(log.index().gap(), None);
    }
}
