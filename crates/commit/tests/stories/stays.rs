//! The list of a member's embedders, while its copies are lost, put back and delivered late.

use std::time::Duration;

use charter::{Digest, LogCursor, StreamId, StreamMark};
use commit::{
    Moment,
    presence::{OwnStay, Stay, Stays, UNLISTED_FOR},
};

const ADDRESSES: usize = 3;
const STEPS: u64 = 80;

fn stay(tag: u64, unix_ms: u64) -> Stay {
    Stay { unix_ms, tag, random: 0 }
}

fn batch(stream: u64, position: u64) -> LogCursor {
    LogCursor::new(
        [(StreamId { first_position: 1, random: stream }, StreamMark::whole(position, position))],
        0,
    )
}

fn minute(minutes: u64) -> Moment {
    Moment(Duration::from_mins(minutes))
}

/// A rule that an embedder must keep, and that the model can leave out to show that it would notice.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    AcknowledgesUnstored,
    EndsOthersUnread,
    KeepsItsStayAfterIsolation,
    NumbersByAddress,
}

struct Process {
    own: OwnStay,
    read: LogCursor,
    was_isolated: bool,
}

#[derive(Default)]
struct World {
    flaw: Option<Flaw>,
    processes: [Option<Process>; ADDRESSES],
    /// The member's store's, the ledger's and the bank's store's.
    records: [Stays; 3],
    /// Every copy that there has been. Any may come back, from a backup or in a late message.
    past: Vec<Stays>,
    log: LogCursor,
    /// Each batch, with its writer's address, and the copy that the member's store had when it was acknowledged.
    acknowledged: Vec<(LogCursor, u64, Stays)>,
}

impl World {
    fn step(&mut self, step: u64, [action, address, record, past, clock]: [usize; 5]) {
        let (tag, record) = ((address % ADDRESSES) as u64, record % self.records.len());
        let past = self.past[past % self.past.len()].clone();
        let slot = &mut self.processes[tag as usize];
        let Some(process) = slot else {
            // The clock may have been set back since the last process.
            let own = match self.flaw {
                Some(Flaw::NumbersByAddress) => stay(tag, 0),
                _ => Stay { random: step, ..stay(tag, 10 * step + clock as u64) },
            };
            let own = OwnStay::begin(own, self.records[0].clone());
            *slot = Some(Process { own, read: LogCursor::EMPTY, was_isolated: false });
            return;
        };
        match action % 9 {
            0 => self.records[record] = past,
            1 => _ = process.own.copy.merge(&past),
            2 => _ = self.records[record].merge(&process.own.copy),
            3 | 4 => {
                let has_returned = std::mem::take(&mut process.was_isolated);
                if process.own.has_ended()
                    || has_returned && self.flaw != Some(Flaw::KeepsItsStayAfterIsolation)
                {
                    process.own.renew();
                }
                if record != 0 {
                    self.records[0].merge(&process.own.copy);
                }
                if process.own.may_acknowledge(&self.records[0])
                    || self.flaw == Some(Flaw::AcknowledgesUnstored)
                {
                    let batch = batch(tag, step);
                    (process.read, self.log) = (process.read.union(&batch), self.log.union(&batch));
                    self.acknowledged.push((batch, tag, self.records[0].clone()));
                }
            }
            action @ (5 | 6) => {
                if action == 6 {
                    (0..=121).for_each(|it| process.own.on_listing(&[tag], minute(200 * step + it)));
                }
                if self.flaw != Some(Flaw::EndsOthersUnread) {
                    process.read = self.log.clone();
                }
                process.own.end_the_dead(&process.read);
            }
            7 => process.own.leave(&process.read),
            _ => {}
        }
        self.past.push(process.own.copy.clone());
        match action % 9 {
            6 => self.processes.iter_mut().flatten().for_each(|it| it.was_isolated = true),
            7 | 8 => *slot = None,
            _ => {}
        }
    }

    /// Whoever has once known of a writer wants its word or its batches, whichever copies they take in afterwards.
    fn hides_a_batch(&self) -> bool {
        self.acknowledged.iter().any(|(batch, tag, stored)| {
            let hides = |copy: &Stays| !copy.tags().unwrap().contains(tag) && !copy.left_with().covers(batch);
            let mut with_all = stored.clone();
            self.past.iter().any(|other| {
                let mut with_one = stored.clone();
                with_one.merge(other);
                with_all.merge(other);
                hides(&with_one) || hides(&with_all)
            })
        })
    }
}

fn first_failing_seed(flaw: Option<Flaw>) -> Option<u64> {
    (0..2000).find(|seed| {
        let mut world = World { flaw, past: vec![Stays::default()], ..World::default() };
        for step in 1..=STEPS {
            let dice = Digest::of(format!("{seed} {step}").as_bytes());
            world.step(step, std::array::from_fn(|at| dice.0[at].into()));
        }
        world.hides_a_batch()
    })
}

#[test]
fn no_old_or_late_copy_hides_an_acknowledged_batch() {
    assert_eq!(first_failing_seed(None), None);
}

#[test]
fn each_of_an_embedders_rules_is_needed() {
    use Flaw::*;
    for flaw in [AcknowledgesUnstored, EndsOthersUnread, KeepsItsStayAfterIsolation, NumbersByAddress] {
        assert!(first_failing_seed(Some(flaw)).is_some(), "{flaw:?}");
    }
}

#[test]
fn a_leave_in_any_copy_ends_that_stay_and_no_later_one() {
    let mut first = OwnStay::begin(stay(1, 10), Stays::default());
    let mut backup = first.copy.clone();
    first.leave(&batch(1, 8));
    backup.merge(&first.copy);
    assert_eq!((backup.tags(), backup.left_with()), (Some([].into()), &batch(1, 8)));

    let mut second = OwnStay::begin(stay(1, 20), Stays::default());
    second.copy.merge(&first.copy);
    assert!(second.may_acknowledge(&second.copy) && !second.may_acknowledge(&backup));
}

#[test]
fn of_two_processes_at_one_address_only_the_later_ends_the_others_stay() {
    let mut first = OwnStay::begin(stay(1, 10), Stays::default());
    let mut second = OwnStay::begin(stay(1, 20), first.copy.clone());
    first.copy.merge(&second.copy);
    first.end_the_dead(&LogCursor::EMPTY);
    second.end_the_dead(&LogCursor::EMPTY);
    first.copy.merge(&second.copy);
    assert!(first.has_ended() && second.may_acknowledge(&first.copy));
}

#[test]
fn a_dead_peers_stay_ends_once_the_bank_has_kept_answering_without_it_for_two_hours() {
    assert!(UNLISTED_FOR > commit::presence::LONGEST_ISOLATION + charter::LONGEST_LEASE);
    let ends_at = |is_listed: fn(u64) -> bool, is_heard: fn(u64) -> bool| {
        let mut own = OwnStay::begin(stay(1, 0), OwnStay::begin(stay(2, 0), Stays::default()).copy);
        (0..1000).find(|&now| {
            if is_heard(now) {
                own.on_listing(if is_listed(now) { &[1, 2] } else { &[1] }, minute(now));
            }
            own.end_the_dead(&LogCursor::EMPTY);
            !own.copy.allows_for(stay(2, 0))
        })
    };
    assert_eq!(ends_at(|_| true, |_| true), None);
    assert_eq!(ends_at(|now| now == 99, |_| true), Some(221));
    assert_eq!(
        ends_at(|_| false, |now| !(10..300).contains(&now)),
        Some(421),
        "it may have been listed meanwhile"
    );
}

#[test]
fn a_copy_is_bounded_and_one_that_is_full_vouches_for_nothing() {
    let mut copy = Stays::default();
    (1..100).for_each(|it| copy.end(stay(it, 100 - it), &batch(it, it)));
    assert_eq!(*copy.left_with(), (84..100).fold(LogCursor::EMPTY, |all, it| all.union(&batch(it, it))));
    [1, 99].into_iter().for_each(|it| copy.begin(stay(it, 100 - it)));
    assert_eq!(copy.tags(), Some([1].into()), "the first to end is the first to be forgotten");
    (100..1000).for_each(|it| copy.begin(stay(it, it)));
    assert_eq!(copy.tags(), None);
    copy.end(stay(100, 100), &LogCursor::EMPTY);
    assert_eq!(copy.tags().unwrap().len(), Stays::MAX_OPEN - 1);
}
