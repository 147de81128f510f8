//! A gateway that is alive, on a slow line to the ledger.

use std::time::Duration;

use commit::{
    Moment, Record,
    rollout::{Registration, Rollout, Sighting},
};

const LEASE: Duration = Duration::from_secs(60);
const LOOK: Duration = Duration::from_millis(100);
/// The gateway's calls take 2 s, and scoring is to go on beside a ledger whose calls take under 3 s.
const LOOKS_IN_A_CALL: u32 = 20;

#[test]
#[should_panic(expected = "open bug X84")]
fn a_gateway_that_keeps_renewing_over_a_slow_line_is_not_dismissed_again_and_again() {
    let (record, founded) = (Record::default(), Moment::default());
    let (mut rollout, mut dismissals) = (Rollout::new(LEASE), 0);
    rollout.founded = Some(founded);
    for look in 0..1200 {
        // A gateway that is dismissed comes back under a new key.
        let (now, gateway) = (Moment(LOOK * look), format!("slow/{dismissals}"));
        let registration = Registration { lease: LEASE, ..Registration::default() };
        let revision = (look / LOOKS_IN_A_CALL).into();
        rollout.observe(vec![Sighting { gateway, revision, registration }], founded, now);
        // The leader has watched its line for a minute when updates begin to flow, and it is always the last to have them.
        dismissals += rollout.overdue(&record, |_| now.0 > LEASE, now, now).len();
    }
    assert!(dismissals <= 1, "open bug X84: it was dismissed {dismissals} times in a minute");
}
