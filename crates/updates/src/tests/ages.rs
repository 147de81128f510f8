//! Only time that has really passed ages an entry. These tests move the steady clock, and leave the date alone.

use super::*;
use crate::ages::Stopwatch;

async fn pass(hours: u64) {
    tokio::time::pause();
    tokio::time::advance(Duration::from_hours(hours)).await;
    tokio::time::resume();
}

#[tokio::test]
async fn a_row_waits_thirty_days_from_when_its_customer_is_found_to_be_away() {
    let member = Member::new();
    let log = member.embedder().await;
    append(&log, member.rows("a", &[(1, 1), (2, 2)])).await;
    let overdue = async |stopwatch: &mut Stopwatch, away: &[u64]| {
        let is_away = |customer: &CustomerKey| away.iter().any(|&it| key(it) == *customer);
        let overdue = stopwatch.lap(&member.store, is_away).await.unwrap();
        [(1, 1), (2, 1), (1, 2)].map(|(customer, position)| overdue.has(&key(customer), position))
    };
    let [mut one, mut other] = [Stopwatch::default(), Stopwatch::default()];
    overdue(&mut one, &[]).await;
    pass(40 * 24).await;
    assert_eq!(
        overdue(&mut one, &[1, 2]).await,
        [false; 3],
        "the rows are old, but their wait has just begun"
    );
    pass(29 * 24).await;
    append(&log, member.rows("b", &[(1, 3)])).await;
    assert_eq!(overdue(&mut one, &[1]).await, [false; 3]);
    pass(24).await;
    assert_eq!(overdue(&mut one, &[1, 2]).await, [true, false, false], "one came back, and one row is new");

    pass(20 * 24).await;
    overdue(&mut other, &[1]).await;
    overdue(&mut other, &[1, 2]).await;
    pass(20 * 24).await;
    assert!(!overdue(&mut one, &[1, 2]).await[1], "time from before another embedder's note does not count");
}

#[tokio::test]
async fn a_submission_whose_rows_are_dropped_is_remembered_for_a_day_of_steady_time() {
    let (member, mut stopwatch) = (Member::new(), Stopwatch::default());
    for (id, customer) in [("a", 1), ("b", 2)] {
        append(&member.embedder().await, member.rows(id, &[(customer, 1)])).await;
    }
    for (hours, (id, customer), position) in [(0, ("a", 1), 1), (25, ("b", 2), 3)] {
        pass(hours).await;
        stopwatch.lap(&member.store, |_| false).await.unwrap();
        let is_needless = Box::new(move |it: &CustomerKey, _: &Entry| *it == key(customer));
        let needs = Needs { version: Version(1), served: 2, contained: 2, is_needless };
        compact::sweep(&member.store, needs).await.unwrap();
        assert_eq!(append(&member.embedder().await, member.rows(id, &[(customer, 1)])).await, position);
    }
}

#[tokio::test]
async fn an_entry_has_waited_for_as_long_as_it_may_have_gone_unseen() {
    let member = Member::new();
    let (taker, other) = (member.embedder().await, member.embedder().await);
    append(&taker, member.rows("a", &[(1, 5)])).await;
    std::thread::sleep(Duration::from_millis(300));
    other.catch_up().await.unwrap();
    assert!(other.waited_ms(0) >= 299);
}
