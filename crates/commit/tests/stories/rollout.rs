use std::time::Duration;

use charter::{Contents, Digest, Manifest, Publication, RunId, Version};
use commit::{
    Job, Moment, Order, Record, Run,
    rollout::{Decision, Lease, Registration, Rollout, Sighting, StaleLedger},
};

const LEASE: Duration = Duration::from_secs(15);
const V1: Option<Version> = Some(Version(1));
const V2: Option<Version> = Some(Version(2));

fn at(seconds: u64) -> Moment {
    Moment(Duration::from_secs(seconds))
}

fn seen(gateway: &str, revision: i64, yielded_at: Option<u64>) -> Sighting {
    Sighting {
        gateway: gateway.into(),
        revision,
        registration: Registration { lease: LEASE, ready: V2, yielded_at },
    }
}

fn write(record: &mut Record, change: impl FnOnce(&mut Record)) {
    change(record);
    record.sequence += 1;
}

/// Version 1 is active, and version 2 is announced.
fn announced() -> Record {
    let mut record = Record::default();
    for number in 1..=2 {
        let (run, none) = (RunId(number), Digest::default());
        let contents = Contents { run, ..Contents::default() };
        let manifest = Manifest { contents, ..Manifest::default() };
        record.start(Run::new(&Order::new(run, Job::Refresh), none, 0));
        record.announce(Publication { version: Version(number), manifest, ..Publication::default() });
        if number == 1 {
            record.activate(1);
        }
    }
    record
}

fn decide(rollout: &mut Rollout, record: &Record, now: Moment) -> Decision {
    rollout.decide(record, now).unwrap()
}

#[test]
fn a_gateway_that_sleeps_through_a_switch_wakes_without_a_lease() {
    let (mut record, mut rollout) = (announced(), Rollout::default());
    let (mut awake, mut sleeper) = (Lease::new(LEASE), Lease::new(LEASE));
    sleeper.observe(&record, at(0), Some(at(0))).unwrap();
    rollout.observe(vec![seen("awake", 1, None), seen("sleeper", 2, None)], at(0));
    assert_eq!(decide(&mut rollout, &record, at(0)), Decision::Switch);
    write(&mut record, Record::switch);

    // One yields, and from now on asks the ledger about each request. The other may still answer.
    awake.observe(&record, at(1), Some(at(1))).unwrap();
    assert!(!awake.covers(at(1)) && sleeper.covers(at(14)));
    let listing =
        |revision| vec![seen("awake", revision, awake.registration(V2).yielded_at), seen("sleeper", 2, None)];
    assert_eq!(rollout.observe(listing(3), at(14)), []);
    assert_eq!(decide(&mut rollout, &record, at(14)), Decision::Postpone);
    // That was the only postponement, even though its write was lost.
    assert_eq!(decide(&mut rollout, &record, at(14)), Decision::Wait(vec!["sleeper".into()]));

    assert_eq!(rollout.observe(listing(4), at(17)), [seen("sleeper", 2, None)]);
    rollout.observe(vec![seen("awake", 5, awake.registration(V2).yielded_at)], at(17));
    assert_eq!(decide(&mut rollout, &record, at(17)), Decision::Activate);
    write(&mut record, |record| record.activate(1));

    assert!(sleeper.version() == V1 && !sleeper.covers(at(17)));
    sleeper.observe(&record, at(18), None).unwrap();
    assert!(sleeper.version() == V2 && sleeper.covers(at(17)));
}

#[test]
fn a_gateway_that_dies_in_a_switch_costs_the_other_its_lease_only_briefly() {
    let (mut record, mut rollout, mut lease) = (announced(), Rollout::default(), Lease::new(LEASE));
    rollout.observe(vec![seen("alive", 1, None), seen("dead", 2, None)], at(0));
    write(&mut record, Record::switch);
    lease.observe(&record, at(0), Some(at(0))).unwrap();
    let first_yield = lease.registration(V2).yielded_at;

    rollout.observe(vec![seen("alive", 3, first_yield), seen("dead", 2, None)], at(2));
    assert_eq!(decide(&mut rollout, &record, at(2)), Decision::Postpone);
    write(&mut record, Record::postpone);
    lease.observe(&record, at(3), Some(at(3))).unwrap();
    assert!(lease.version() == V1 && lease.covers(at(17)));
    assert_eq!(decide(&mut rollout, &record, at(3)), Decision::Wait(vec!["dead".into()]));

    rollout.observe(vec![seen("alive", 4, first_yield)], at(17));
    assert_eq!(decide(&mut rollout, &record, at(17)), Decision::Switch);
    write(&mut record, Record::switch);

    // It has held a lease since it first yielded, so it must yield again.
    assert_eq!(decide(&mut rollout, &record, at(17)), Decision::Wait(vec!["alive".into()]));
    lease.observe(&record, at(17), Some(at(17))).unwrap();
    rollout.observe(vec![seen("alive", 5, lease.registration(V2).yielded_at)], at(17));
    assert_eq!(decide(&mut rollout, &record, at(17)), Decision::Activate);
}

#[test]
fn a_late_reply_does_not_give_back_a_lease_that_was_yielded() {
    let mut record = announced();
    let before_the_switch = record.clone();
    write(&mut record, Record::switch);

    let mut lease = Lease::new(LEASE);
    lease.observe(&record, at(2), None).unwrap();
    assert_eq!(lease.observe(&before_the_switch, at(1), Some(at(1))), Err(StaleLedger));
    assert!(!lease.covers(at(3)));
}

#[test]
fn each_gateway_is_waited_for_as_long_as_its_own_lease_lasts() {
    let (mut rollout, brief) = (Rollout::default(), seen("brief", 1, None));
    let registration = Lease::new(4 * LEASE).registration(V2);
    let long = Sighting { gateway: "long".into(), revision: 2, registration };
    let listing = || vec![brief.clone(), long.clone()];
    assert_eq!(rollout.observe(listing(), at(0)), []);
    assert_eq!(rollout.observe(listing(), at(63)), std::slice::from_ref(&brief));
    assert_eq!(rollout.observe(listing(), at(65)), listing());
}

/// A switch is postponed only once, so a second try at once would last as long as the dead gateway's lease.
#[test]
fn a_switch_is_not_tried_again_while_the_gateway_that_postponed_it_is_silent() {
    let (mut record, mut rollout) = (announced(), Rollout::default());
    write(&mut record, Record::switch);
    let yielded = Some(record.sequence);
    let mut postponed = false;
    for step in 0..200 {
        let now = Moment(Duration::from_millis(25) * step);
        rollout.observe(vec![seen("alive", step.into(), yielded), seen("dead", 0, None)], now);
        match decide(&mut rollout, &record, now) {
            Decision::Postpone => {
                write(&mut record, Record::postpone);
                postponed = true;
            }
            decision => assert_eq!(decision, Decision::Wait(vec!["dead".into()]), "at {now:?}"),
        }
    }
    assert!(postponed);
}
