//! A gateway that is alive, on a slow line to the ledger or on none.

use std::time::Duration;

use commit::{
    Moment, Record,
    rollout::{
        Registration, Rollout, Sighting,
        dismissal::{Condition, Fullness, Pace},
    },
};

const LEASE: Duration = Duration::from_secs(60);
const LOOK: Duration = Duration::from_millis(100);

/// When a gateway is dismissed in two minutes, if it renews after each so many looks. `call` is what it knows its calls
/// to take, or `None` if no mirror hears it.
fn dismissals(looks_in_a_renewal: u32, call: Option<Duration>) -> Vec<Duration> {
    let (record, founded) = (Record::default(), Moment::default());
    let (mut rollout, mut pace, mut dismissals) = (Rollout::new(LEASE), Pace::default(), Vec::new());
    rollout.founded = Some(founded);
    pace.last_write = call.unwrap_or_default();
    for look in 0..1200 {
        // A gateway that is dismissed comes back under a new key.
        let (now, gateway) = (Moment(LOOK * look), format!("slow/{}", dismissals.len()));
        let registration = Registration { lease: 3 * LEASE, ..Registration::default() };
        let revision = (look / looks_in_a_renewal).into();
        rollout.observe(vec![Sighting { gateway: gateway.clone(), revision, registration }], founded, now);
        let heard = call.map(|_| Condition { patience: pace.patience(now), ..Condition::default() });
        rollout.on_condition(&gateway, heard);
        // The leader has watched its line for a minute when updates begin to flow, and it is always the last to have them.
        if !rollout.overdue(&record, |_| now.0 > LEASE, now, now).is_empty() {
            pace.on_dismissed(now);
            dismissals.push(now.0 - LEASE);
        }
    }
    dismissals
}

/// Scoring is to go on beside a ledger whose calls take under 3 s, and a renewal may take three of them.
#[test]
fn a_gateway_that_keeps_renewing_over_a_slow_line_is_not_dismissed() {
    for (looks, call_ms) in [(20, 2000), (48, 1600), (90, 3000)] {
        assert_eq!(dismissals(looks, Some(Duration::from_millis(call_ms))), [], "{call_ms} ms");
    }
}

#[test]
fn a_gateway_whose_quick_line_keeps_stalling_is_not_dismissed_again_and_again() {
    assert_eq!(dismissals(20, Some(Duration::ZERO)).len(), 1);
    assert_eq!(dismissals(100, Some(Duration::ZERO)).len(), 3);
}

#[test]
fn a_gateway_that_no_mirror_hears_gets_no_more_patience_however_often_it_is_dismissed() {
    let times = dismissals(u32::MAX, None);
    assert!(times.len() > 30 && times.is_sorted_by(|one, next| *next - *one < Duration::from_secs(2)));
}

#[test]
fn a_silent_gateway_is_relieved_only_by_one_that_gives_answers_at_least_as_full() {
    let relieves = |other, registered, heard: Option<u32>| {
        let heard = heard.map(|it| Condition { fullness: Fullness(it), ..Condition::default() });
        Fullness(other).relieves(Fullness(registered), heard)
    };
    assert!(relieves(5, 5, Some(5)) && !relieves(4, 5, Some(5)) && !relieves(0, 5, Some(5)));
    assert!(!relieves(4, 4, Some(5)), "a member has come back to it since it last registered");
    assert!(relieves(4, 5, Some(4)), "a member has left both");
    assert!(relieves(4, 5, None), "no member can make an erasure wait for a dead gateway");
    assert!(!relieves(0, 5, None), "it may only be paused, and the other gives no answers");
    assert!(relieves(0, 0, None), "there is no version yet");
}
