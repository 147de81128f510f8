//! From when a change counts as waiting, and when a row has waited in vain.

use super::{thinning::needs, *};

/// U56. Once the batch is in the store, a peer may acknowledge a retry.
#[tokio::test]
async fn a_change_has_waited_since_its_put_began_however_late_that_is_answered() {
    let member = Member::default();
    let store = Arc::new(LateReplies { objects: PretendStore::default(), clock: member.clock.clone() });
    let surroundings =
        Surroundings { store, disk: Arc::<PretendDisk>::default(), clock: member.clock.clone() };
    let settings = Settings::default();
    let log = UpdateLog::open(surroundings, settings).await;
    send(&log, rows("ann,1")).await;
    assert_eq!(log.waited(&LogCursor::EMPTY), Some(PAUSE), "an overdue change is fresh again");
}

const PAUSE: Duration = Duration::from_secs(25);

/// A batch lands at once, and its writer hears so only after a [`PAUSE`].
struct LateReplies {
    objects: PretendStore,
    clock: Arc<PretendClock>,
}

impl Objects for LateReplies {
    fn put<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<()>> {
        let pause = if name.starts_with(shelf::LOG) { PAUSE } else { Duration::ZERO };
        self.objects.put(name, bytes).inspect(move |_| *self.clock.uptime.lock() += pause).boxed()
    }

    fn get<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Option<Bytes>>> {
        self.objects.get(name)
    }

    fn get_part<'a>(&'a self, name: &'a str, range: Range<u64>) -> BoxFuture<'a, Result<Option<Bytes>>> {
        self.objects.get_part(name, range)
    }

    fn list<'a>(&'a self, folder: &'a str) -> BoxFuture<'a, Result<Vec<String>>> {
        self.objects.list(folder)
    }

    fn delete<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<()>> {
        self.objects.delete(name)
    }

    fn lists_in_order(&self) -> bool {
        true
    }
}

/// U20. While the bank's updates are collected anew, the served version seems to have added nobody.
#[tokio::test]
async fn a_row_that_has_waited_long_outlasts_a_tidying_that_has_not_heard_of_its_customers_addition() {
    let member = Member::default();
    let log = member.embedder().await;
    let position = send(&log, rows("added,1 stranger,1")).await;
    for _ in 0..=31 {
        log.tidy(Needs { added: Some([].into()), ..needs(&log, 1, [member.table(&log, 0)]) }).await.unwrap();
        member.wait(DAY);
    }
    assert_eq!(served(&member.embedder().await, "added").await, Some(position));

    member.copy_in(&[(shelf::EXPIRED.into(), "2".into())].into());
    log.tidy(needs(&log, 2, [member.table(&log, 0)])).await.unwrap();
    let fresh = member.embedder().await;
    assert_eq!([served(&fresh, "added").await, served(&fresh, "stranger").await], [Some(position), None]);
}

/// It has read a stranger's row, which its peer has since dropped for waiting in vain.
async fn a_standby_with_a_dropped_row(is_packed: bool) -> UpdateLog {
    let member = Member::default();
    let log = member.embedder().await;
    let position = send(&log, rows("stranger,1")).await;
    if is_packed {
        log.join().await.unwrap();
    }
    let standby = member.embedder().await;
    assert_eq!(served(&standby, "stranger").await, Some(position));
    for day in 0..=31 {
        member.copy_in(&[(shelf::EXPIRED.into(), day.to_string().into())].into());
        log.tidy(needs(&log, day, [member.table(&log, 0)])).await.unwrap();
        member.wait(DAY);
    }
    assert_eq!(member.stored("stranger").await, []);
    standby
}

/// U88.
#[tokio::test]
async fn a_standby_forgets_a_row_that_its_peer_has_dropped_when_it_next_checks_the_packs() {
    for is_packed in [false, true] {
        let standby = a_standby_with_a_dropped_row(is_packed).await;
        standby.tend().await.unwrap();
        assert_eq!(served(&standby, "stranger").await, None, "packed: {is_packed}");
    }
}

/// A reply to the coordinator follows only a look.
#[tokio::test]
async fn a_standby_serves_no_row_from_its_cache_that_its_peer_has_dropped() {
    for is_packed in [false, true] {
        let standby = a_standby_with_a_dropped_row(is_packed).await;
        assert_eq!(served(&standby, "stranger").await, None, "no reasons can be given for that row");
    }
}
