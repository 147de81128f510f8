use std::time::Duration;

use charter::{Contents, Digest, Manifest, Publication, RunId, Version};
use commit::{
    Job, Moment, Order, Phase, Record, Run,
    overlay::Head,
    rollout::{
        Decision, Delay, Disbelief, Lease, Reading, Registration, Rollout, Sighting, StoredCopy,
        votes::{Begun, Booth, Voter},
    },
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
        registration: Registration { lease: LEASE, ready: V2, yielded_at, ..Registration::default() },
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
            record.activate(1, LEASE);
        }
    }
    record
}

/// A watch on a ledger that has never been restored.
fn founded() -> Rollout {
    let mut rollout = Rollout::new(LEASE);
    rollout.founded = Some(at(0));
    rollout
}

/// A read of a ledger that has never been restored.
fn read(
    lease: &mut Lease,
    record: &Record,
    began: Moment,
    renewed_at: Option<Moment>,
) -> Result<(), Disbelief> {
    let copy = StoredCopy { record: record.clone(), asked: at(0) };
    lease.observe(record, Reading { began, unbroken_since: at(0), renewed_at }, Some(&copy))
}

fn wait_for(gateway: &str) -> Decision {
    Decision::Wait(Delay::Gateways(vec![gateway.into()]))
}

fn decide(rollout: &mut Rollout, record: &Record, now: Moment) -> Decision {
    rollout.decide(record, now).unwrap()
}

#[test]
fn a_gateway_that_sleeps_through_a_switch_wakes_without_a_lease() {
    let (mut record, mut rollout) = (announced(), founded());
    let (mut awake, mut sleeper) = (Lease::new(LEASE), Lease::new(LEASE));
    read(&mut sleeper, &record, at(0), Some(at(0))).unwrap();
    rollout.observe(vec![seen("awake", 1, None), seen("sleeper", 2, None)], at(0), at(0));
    assert_eq!(decide(&mut rollout, &record, at(0)), Decision::Enter(Phase::Switching));
    write(&mut record, |record| record.enter(Phase::Switching));

    // One yields, and from now on asks the ledger about each request. The other may still answer.
    read(&mut awake, &record, at(1), Some(at(1))).unwrap();
    assert!(!awake.covers(at(1)) && sleeper.covers(at(14)));
    let listing =
        |revision| vec![seen("awake", revision, awake.registration(V2).yielded_at), seen("sleeper", 2, None)];
    assert_eq!(rollout.observe(listing(3), at(0), at(14)), []);
    assert_eq!(decide(&mut rollout, &record, at(14)), Decision::Enter(Phase::Announced));
    // That was the only postponement, even though its write was lost.
    assert_eq!(decide(&mut rollout, &record, at(14)), wait_for("sleeper"));

    assert_eq!(rollout.observe(listing(4), at(0), at(17)), [seen("sleeper", 2, None)]);
    rollout.observe(vec![seen("awake", 5, awake.registration(V2).yielded_at)], at(0), at(17));
    assert_eq!(decide(&mut rollout, &record, at(17)), Decision::Enter(Phase::Yielded));
    write(&mut record, |record| record.activate(1, LEASE));

    assert!(sleeper.version() == V1 && !sleeper.covers(at(17)));
    read(&mut sleeper, &record, at(18), None).unwrap();
    assert!(sleeper.version() == V2 && sleeper.covers(at(17)));
}

#[test]
fn a_gateway_that_dies_in_a_switch_costs_the_other_its_lease_only_briefly() {
    let (mut record, mut rollout, mut lease) = (announced(), founded(), Lease::new(LEASE));
    rollout.observe(vec![seen("alive", 1, None), seen("dead", 2, None)], at(0), at(0));
    write(&mut record, |record| record.enter(Phase::Switching));
    read(&mut lease, &record, at(0), Some(at(0))).unwrap();
    let first_yield = lease.registration(V2).yielded_at;

    rollout.observe(vec![seen("alive", 3, first_yield), seen("dead", 2, None)], at(0), at(2));
    assert_eq!(decide(&mut rollout, &record, at(2)), Decision::Enter(Phase::Announced));
    write(&mut record, |record| record.enter(Phase::Announced));
    read(&mut lease, &record, at(3), Some(at(3))).unwrap();
    assert!(lease.version() == V1 && lease.covers(at(17)));
    assert_eq!(decide(&mut rollout, &record, at(3)), wait_for("dead"));

    rollout.observe(vec![seen("alive", 4, first_yield)], at(0), at(17));
    assert_eq!(decide(&mut rollout, &record, at(17)), Decision::Enter(Phase::Switching));
    write(&mut record, |record| record.enter(Phase::Switching));

    // It has held a lease since it first yielded, so it must yield again.
    assert_eq!(decide(&mut rollout, &record, at(17)), wait_for("alive"));
    read(&mut lease, &record, at(17), Some(at(17))).unwrap();
    rollout.observe(vec![seen("alive", 5, lease.registration(V2).yielded_at)], at(0), at(17));
    assert_eq!(decide(&mut rollout, &record, at(17)), Decision::Enter(Phase::Yielded));
}

#[test]
fn a_late_reply_does_not_give_back_a_lease_that_was_yielded() {
    let mut record = announced();
    let before_the_switch = record.clone();
    write(&mut record, |record| record.enter(Phase::Switching));

    let mut lease = Lease::new(LEASE);
    read(&mut lease, &record, at(2), None).unwrap();
    assert_eq!(read(&mut lease, &before_the_switch, at(1), Some(at(1))), Err(Disbelief::BehindGateway));
    assert!(!lease.covers(at(3)));
}

#[test]
fn each_gateway_is_waited_for_as_long_as_its_own_lease_lasts() {
    let (mut rollout, brief) = (founded(), seen("brief", 1, None));
    let registration = Lease::new(4 * LEASE).registration(V2);
    let long = Sighting { gateway: "long".into(), revision: 2, registration };
    let listing = || vec![brief.clone(), long.clone()];
    assert_eq!(rollout.observe(listing(), at(0), at(0)), []);
    assert_eq!(rollout.observe(listing(), at(0), at(63)), std::slice::from_ref(&brief));
    assert_eq!(rollout.observe(listing(), at(0), at(65)), listing());
}

/// A switch is postponed only once, so a second try at once would last as long as the dead gateway's lease.
#[test]
fn a_switch_is_not_tried_again_while_the_gateway_that_postponed_it_is_silent() {
    let (mut record, mut rollout) = (announced(), founded());
    write(&mut record, |record| record.enter(Phase::Switching));
    let yielded = Some(record.sequence);
    let mut postponed = false;
    for step in 0..200 {
        let now = Moment(Duration::from_millis(25) * step);
        rollout.observe(vec![seen("alive", step.into(), yielded), seen("dead", 0, None)], at(0), now);
        match decide(&mut rollout, &record, now) {
            Decision::Enter(Phase::Announced) => {
                write(&mut record, |record| record.enter(Phase::Announced));
                postponed = true;
            }
            decision => assert_eq!(decision, wait_for("dead"), "at {now:?}"),
        }
    }
    assert!(postponed);
}

#[test]
fn a_new_connection_waits_out_the_longest_lease_that_the_active_version_allows() {
    let (mut record, mut rollout, mut lease) = (announced(), founded(), Lease::new(4 * LEASE));
    read(&mut lease, &record, at(99), Some(at(99))).unwrap();
    assert!(lease.covers(at(113)) && !lease.covers(at(114)));

    write(&mut record, |record| record.enter(Phase::Switching));
    rollout.observe(vec![seen("known", 1, Some(record.sequence))], at(100), at(100));
    assert_eq!(decide(&mut rollout, &record, at(100)), Decision::Enter(Phase::Announced));
    write(&mut record, |record| record.enter(Phase::Announced));
    let left = Delay::ForgottenLeases(Duration::from_secs(1));
    assert_eq!(decide(&mut rollout, &record, at(115)), Decision::Wait(left));
    assert_eq!(decide(&mut rollout, &record, at(117)), Decision::Enter(Phase::Switching));
}

#[test]
fn a_gateway_needs_the_banks_store_only_for_a_connection_made_outside_its_lease() {
    let (record, mut lease) = (announced(), Lease::new(LEASE));
    read(&mut lease, &record, at(0), Some(at(0))).unwrap();
    let connected = |seconds| Reading { began: at(50), unbroken_since: at(seconds), renewed_at: None };
    assert_eq!(lease.clone().observe(&record, connected(14), None), Ok(()));
    let copy = |seconds| StoredCopy { record: record.clone(), asked: at(seconds) };
    assert_eq!(lease.observe(&record, connected(16), Some(&copy(15))), Err(Disbelief::NeedsCopy));
    assert_eq!(lease.observe(&record, connected(16), Some(&copy(17))), Ok(()));
}

#[test]
fn a_gateway_goes_on_without_lost_writes_only_if_the_banks_store_lacks_them_too() {
    let (backup, mut lease) = (announced(), Lease::new(LEASE));
    let repaired = backup.clone().restored();
    read(&mut lease, &repaired, at(1), Some(at(1))).unwrap();

    let reading = Reading { began: at(3), unbroken_since: at(2), renewed_at: Some(at(3)) };
    let copy = |record: &Record| StoredCopy { record: record.clone(), asked: at(3) };
    assert_eq!(lease.observe(&backup, reading, None), Err(Disbelief::NeedsCopy));
    assert_eq!(lease.observe(&backup, reading, Some(&copy(&repaired))), Err(Disbelief::BehindCopy));
    assert_eq!(lease.observe(&backup, reading, Some(&copy(&backup))), Ok(()));
    assert_eq!(lease.until().since(at(3)), LEASE);
}

#[test]
fn a_coordinator_that_saw_a_lost_ledger_empty_still_waits_for_the_leases_that_it_forgot() {
    let (record, mut rollout) = (announced().restored(), founded());
    rollout.observe(vec![seen("back", 1, None)], at(0), at(1));
    assert_eq!(decide(&mut rollout, &record, at(1)), Decision::Wait(Delay::ForgottenLeases(LEASE)));
    rollout.observe(vec![seen("back", 2, None)], at(0), at(17));
    assert_eq!(decide(&mut rollout, &record, at(17)), Decision::Enter(Phase::Switching));
}

#[test]
fn only_the_leader_that_saw_every_yield_and_wrote_that_down_decides_straight_after_a_restart() {
    let (mut record, mut rollout) = (announced(), founded());
    write(&mut record, |record| record.enter(Phase::Switching));
    let listing = vec![seen("gateway", 1, Some(record.sequence))];
    rollout.observe(listing.clone(), at(0), at(99));
    assert_eq!(decide(&mut rollout, &record, at(99)), Decision::Enter(Phase::Yielded));
    write(&mut record, |record| record.enter(Phase::Yielded));

    let after_a_restart = |mut rollout: Rollout, record: &Record, wrote_over| {
        rollout.on_written(record, wrote_over);
        rollout.observe(listing.clone(), at(100), at(101));
        decide(&mut rollout, record, at(101))
    };
    let wait = Decision::Wait(Delay::ForgottenLeases(LEASE));
    assert_eq!(after_a_restart(rollout.clone(), &record, at(0)), Decision::Enter(Phase::Decided));
    assert_eq!(after_a_restart(rollout, &record, at(100)), wait, "it may have written to a backup");
    assert_eq!(after_a_restart(founded(), &record, at(0)), wait, "it has only found the record");
}

#[test]
fn scoring_goes_on_if_the_ledger_and_the_leader_restart_at_any_step_of_a_switch() {
    let (mut record, mut lease) = (announced(), Lease::new(LEASE));
    for phase in [Phase::Switching, Phase::Yielded, Phase::Decided] {
        write(&mut record, |record| record.enter(phase));
        read(&mut lease, &record, at(99), None).unwrap();

        let mut successor = founded();
        successor.observe(vec![seen("gateway", 1, Some(record.sequence))], at(100), at(101));
        let reading = Reading { began: at(101), unbroken_since: at(100), renewed_at: None };
        let copy = StoredCopy { record: record.clone(), asked: at(101) };
        let is_answering = lease.clone().observe(&record, reading, Some(&copy)).is_ok();
        let activates = decide(&mut successor, &record, at(101)) == Decision::Activate;
        assert_eq!(
            (is_answering, activates),
            (phase != Phase::Decided, phase == Phase::Decided),
            "{phase:?}"
        );
    }
}

/// A switch in this phase with two voters, and a gateway that read it at second 1, having renewed its lease just before.
fn voting(phase: Phase) -> (Record, Lease, [(Voter, Booth); 2]) {
    let (mut record, mut lease) = (announced(), Lease::new(LEASE));
    let voters = [10, 20].map(|token| Voter { address: token.to_string(), token });
    write(&mut record, |record| record.begin_switch(Some(voters.clone())));
    read(&mut lease, &record, at(1), Some(at(1))).unwrap();
    write(&mut record, |record| record.enter(phase));
    read(&mut lease, &record, at(1), Some(at(1))).unwrap();
    (record, lease, voters.map(|voter| (voter.clone(), Booth::new(voter.token))))
}

fn ask(lease: &mut Lease, nth: usize, booth: &mut Booth, now: Moment) {
    let (voter, begun) = lease.ballot().unwrap().question(nth).unwrap();
    if let Some((_, record, read)) = lease.on_vote(&voter, now, booth.vote(voter.token, begun), now) {
        lease.observe(&record, read, None).unwrap();
    }
}

#[test]
fn any_two_of_the_three_voters_confirm_the_old_version_and_the_mirrors_alone_only_for_a_lease() {
    let (record, mut lease, [(_, mut one), (_, mut other)]) = voting(Phase::Decided);
    ask(&mut lease, 0, &mut one, at(3));
    assert!(!lease.covers(at(2)));
    ask(&mut lease, 1, &mut other, at(3));
    assert!(lease.covers(at(2)) && !lease.covers(at(3)));

    read(&mut lease, &record, at(5), Some(at(5))).unwrap();
    assert!(!lease.covers(at(4)));
    ask(&mut lease, 1, &mut other, at(5));
    assert!(lease.covers(at(4)));

    ask(&mut lease, 0, &mut one, at(99));
    ask(&mut lease, 1, &mut other, at(99));
    assert_eq!((lease.version(), lease.until()), (V1, at(1) + LEASE));
}

#[test]
fn a_gateway_passes_on_the_word_that_one_voter_had_and_begins_the_version_without_the_ledger() {
    let (mut record, mut lease, [(voter, mut one), (_, mut other)]) = voting(Phase::Yielded);
    let yielded = record.clone();
    write(&mut record, |record| record.enter(Phase::Decided));
    one.vote(voter.token, Begun::of(&record, Head::default(), LEASE));
    ask(&mut lease, 0, &mut one, at(3));
    assert_eq!(lease.version(), V1);
    ask(&mut lease, 1, &mut other, at(3));
    assert_eq!((lease.version(), lease.until()), (V2, at(1) + LEASE));

    assert_eq!(lease.in_light_of_the_votes(&yielded, at(2)), None);
    assert_eq!(lease.in_light_of_the_votes(&record, at(4)).unwrap().serving.version(), V2);
}

#[test]
fn a_gateway_is_dismissed_only_once_it_has_been_both_silent_and_in_the_way_for_a_while() {
    let (record, mut rollout) = (announced(), founded());
    let mut overdue = |second: u64, is_awaited: bool, connected| {
        let listing = vec![seen("slow", second as i64, None), seen("dead", -1, None)];
        rollout.observe(listing, at(connected), at(second));
        rollout.overdue(&record, |_| is_awaited, at(second), at(second))
    };
    for (second, is_awaited) in [(0, false), (5, false), (6, true), (7, true)] {
        assert_eq!(overdue(second, is_awaited, 0), [""; 0], "at {second}");
    }
    assert_eq!(overdue(8, true, 0), ["dead"]);
    for second in 9..20 {
        assert_eq!(overdue(second, true, 9), [""; 0], "the ledger may have been restored");
    }
}

#[test]
fn a_rollback_gives_a_gateway_that_does_not_load_only_as_long_again_as_the_first_took() {
    let (mut record, mut rollout) = (announced(), founded());
    record.run_mut().job = Job::Rollback { to: Version(1) };
    let switches_at = (0..99).find(|&second| {
        let [mut first, mut stuck] = ["first", "stuck"].map(|name| seen(name, second as i64, None));
        first.registration.ready = if second < 8 { V1 } else { V2 };
        stuck.registration.ready = V1;
        rollout.observe(vec![first, stuck], at(0), at(second));
        decide(&mut rollout, &record, at(second)) == Decision::Enter(Phase::Switching)
    });
    assert_eq!(switches_at, Some(16));
}
