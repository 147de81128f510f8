//! The embedders of one member, taking over from each other as in `updates::log::writing`.
//!
//! A process that is paused or dead is one that is given no turn. A put that has failed may land at any later time.
//! There are no clocks, which is as bad as any wrong one: a position is just above the highest that its writer knows of.

use std::collections::BTreeSet;

use commit::{
    claim::Claim,
    writer::{self, Check, Seat},
};
use stateright::{Model, Property};

use super::check;

const ONE_BODY: &str = "an ID has one body at one position";
const IN_ORDER: &str =
    "what was acknowledged before another was first sent is lower, or is seen to be parted from it";
const NOT_PARTED: &str = "only a restore parts two batches";
const NOT_BLIND: &str = "a writer reads the store anew if that is from before its last commit";

#[derive(Clone, Copy)]
struct Member {
    processes: u8,
    /// How many calls the clients make, with up to three IDs, of which the first has two bodies.
    calls: u8,
    failed_puts: u8,
    restores: u8,
    shortcut: Option<Shortcut>,
}

/// A step that is left out, to show that each is needed.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Shortcut {
    /// The batch is put first, and the claims are listed after it.
    Intents,
    CheckingTheClaim,
    CheckingTheLastIntent,
    ReadingTheLogLast,
    NumberingAboveIntents,
    NamingIntents,
    PassingOverVoidIntents,
    PreferringTheHigherClaim,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Submission {
    id: u8,
    body: u8,
}

/// A batch of one submission, or its intent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Batch {
    /// The number of the call that made it.
    name: u8,
    claim: Claim,
    submission: Submission,
    /// The batch's own, and the submission's, which may be an earlier attempt's.
    position: u8,
    given: u8,
    /// A bit for the name of each batch or intent that its writer knew of.
    knew: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Object {
    Claim(Claim),
    Intent(Batch),
    /// An intent that has been emptied, since its batch is stored.
    Mark(u8),
    Batch(Batch),
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Step {
    Idle,
    PutClaim(Claim),
    ReadIntents(Claim),
    ReadLog(Claim),
    PutIntent(Batch),
    Check(Batch),
    PutBatch(Batch),
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Process {
    seat: Seat,
    step: Step,
    call: Option<(u8, Submission)>,
    memory: BTreeSet<Object>,
    last: Option<u8>,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct World {
    processes: Vec<Process>,
    store: BTreeSet<Object>,
    late: BTreeSet<Object>,
    backup: Option<BTreeSet<Object>>,
    /// Every batch whose put has begun.
    sent: BTreeSet<Batch>,
    acknowledged: BTreeSet<Batch>,
    /// For each ID that has been sent, what had been acknowledged when it first was.
    preceded_by: Vec<BTreeSet<Batch>>,
    calls: u8,
    failed_puts: u8,
    restores: u8,
    was_blind: bool,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Move {
    Call(usize, Submission),
    Turn(usize),
    FailPut(usize),
    Land(Object),
    BackUp,
    Restore,
}

impl Step {
    fn put(self) -> Option<Object> {
        match self {
            Self::PutClaim(claim) => Some(Object::Claim(claim)),
            Self::PutIntent(batch) => Some(Object::Intent(batch)),
            Self::PutBatch(batch) => Some(Object::Batch(batch)),
            _ => None,
        }
    }
}

fn batches(objects: &BTreeSet<Object>) -> impl Iterator<Item = Batch> + Clone {
    objects.iter().filter_map(|it| if let Object::Batch(batch) = it { Some(*batch) } else { None })
}

fn intents(objects: &BTreeSet<Object>) -> impl Iterator<Item = Batch> + Clone {
    objects.iter().filter_map(|it| if let Object::Intent(batch) = it { Some(*batch) } else { None })
}

fn highest(objects: &BTreeSet<Object>) -> Option<Claim> {
    objects.iter().filter_map(|it| if let Object::Claim(claim) = it { Some(*claim) } else { None }).max()
}

impl Batch {
    fn knew_of(&self, other: &Self) -> bool {
        self.knew >> other.name & 1 == 1
    }

    fn is_parted_from(&self, other: &Self) -> bool {
        self.name != other.name && !self.knew_of(other) && !other.knew_of(self)
    }
}

impl Member {
    fn skips(&self, step: Shortcut) -> bool {
        self.shortcut == Some(step)
    }

    /// What the writer makes of its call. With `None` it has answered from its memory.
    fn number(&self, process: &Process) -> Option<Batch> {
        let ((name, submission), claim) = (process.call?, process.seat.tenure()?);
        let (stored, intended) = (batches(&process.memory), intents(&process.memory));
        if stored.clone().any(|it| it.submission.id == submission.id) {
            return None;
        }
        let is_void = |intent: &Batch| {
            writer::is_void(
                intent.position.into(),
                stored.clone().map(|it| (it.position.into(), it.knew_of(intent))),
            ) && !self.skips(Shortcut::PassingOverVoidIntents)
        };
        let rank = |it: &Batch| if self.skips(Shortcut::PreferringTheHigherClaim) { claim } else { it.claim };
        let rivals = intended.clone().filter(|it| it.submission.id == submission.id && !is_void(it));
        let rival = writer::binding(rivals.map(|it| (rank(&it), it)).collect()).first().copied();
        if rival.is_some_and(|it| it.submission != submission) {
            return None;
        }
        let known = |unless| stored.clone().chain(intended.clone().filter(move |_| !self.skips(unless)));
        let position = known(Shortcut::NumberingAboveIntents).map(|it| it.position).max().unwrap_or(0) + 1;
        let knew = known(Shortcut::NamingIntents).fold(0, |bits, it| bits | 1 << it.name);
        Some(Batch { name, claim, submission, position, given: rival.map_or(position, |it| it.given), knew })
    }

    fn commit(&self, process: &Process) -> Step {
        let first = if self.skips(Shortcut::Intents) { Step::PutBatch } else { Step::PutIntent };
        self.number(process).map_or(Step::Idle, first)
    }

    /// Ends the process's call to the store, and returns its next.
    fn turn(&self, world: &mut World, at: usize) -> Step {
        let (process, store) = (&mut world.processes[at], &mut world.store);
        store.extend(process.step.put());
        let reads_the_log_first = self.skips(Shortcut::ReadingTheLogLast);
        let acknowledged = match process.step {
            Step::Idle => return Step::Idle,
            Step::PutClaim(bid) => {
                (process.memory, process.last) =
                    (batches(&process.memory).map(Object::Batch).collect(), None);
                return if reads_the_log_first { Step::ReadLog(bid) } else { Step::ReadIntents(bid) };
            }
            Step::ReadIntents(bid) => {
                process.seat.hear(highest(store));
                process.memory.extend(intents(store).map(Object::Intent));
                if highest(store) != Some(bid) {
                    return Step::Idle;
                } else if !reads_the_log_first {
                    return Step::ReadLog(bid);
                }
                process.seat.begin(bid);
                return self.commit(process);
            }
            Step::ReadLog(bid) => {
                process.memory.extend(batches(store).map(Object::Batch));
                if reads_the_log_first {
                    return Step::ReadIntents(bid);
                }
                process.seat.begin(bid);
                return self.commit(process);
            }
            Step::PutIntent(batch) => return Step::Check(batch),
            Step::Check(batch) => {
                let is_listed =
                    |name| store.contains(&Object::Mark(name)) || intents(store).any(|it| it.name == name);
                let has_last = process.last.is_none_or(is_listed);
                let is_as_left = self.skips(Shortcut::Intents)
                    || store.contains(&Object::Intent(batch))
                        && (has_last || self.skips(Shortcut::CheckingTheLastIntent));
                let highest =
                    if self.skips(Shortcut::CheckingTheClaim) { Some(batch.claim) } else { highest(store) };
                // The intent stays, as if its deletion had failed.
                if !process.seat.confirm(Check { highest, is_as_left }) {
                    return Step::Idle;
                }
                let has_no_trace = |last| batches(store).chain(intents(store)).all(|it| it.name != last);
                world.was_blind |= process.last.is_some_and(has_no_trace);
                if !self.skips(Shortcut::Intents) {
                    return Step::PutBatch(batch);
                }
                batch
            }
            Step::PutBatch(batch) if self.skips(Shortcut::Intents) => return Step::Check(batch),
            Step::PutBatch(batch) => batch,
        };
        // A restore between the batch and the mark is not modelled. The writer then learns of it by its next look.
        store.remove(&Object::Intent(acknowledged));
        store.insert(Object::Mark(acknowledged.name));
        process.last = Some(acknowledged.name);
        process.memory.insert(Object::Batch(acknowledged));
        world.acknowledged.insert(acknowledged);
        Step::Idle
    }
}

impl World {
    fn pairs(&self) -> impl Iterator<Item = (&Batch, &Batch)> {
        self.sent.iter().flat_map(|one| self.sent.iter().map(move |other| (one, other)))
    }

    /// A restore can hide a first attempt. Its copies are then parted, and the rule for repeats decides.
    fn has_one_body(&self) -> bool {
        let agree = |a: &Batch, b: &Batch| (a.submission, a.given) == (b.submission, b.given);
        self.restores > 0 || self.pairs().all(|(a, b)| a.submission.id != b.submission.id || agree(a, b))
    }

    fn is_in_order(&self) -> bool {
        self.sent.iter().all(|later| {
            let follows = |earlier: &Batch| {
                // A retry stands where its first attempt did, which a restore may have parted from the earlier one.
                let is_hidden = later.is_parted_from(earlier) || later.given != later.position;
                earlier.given < later.given || self.restores > 0 && is_hidden
            };
            self.preceded_by[usize::from(later.submission.id)].iter().all(follows)
        })
    }
}

impl Model for Member {
    type State = World;
    type Action = Move;

    fn init_states(&self) -> Vec<World> {
        let process = |random| Process {
            seat: Seat::new(u64::from(random)),
            step: Step::Idle,
            call: None,
            memory: BTreeSet::new(),
            last: None,
        };
        vec![World { processes: (0..self.processes).map(process).collect(), ..World::default() }]
    }

    fn actions(&self, world: &World, moves: &mut Vec<Move>) {
        let sent = world.preceded_by.len() as u8;
        let others = (sent > 0).then_some(Submission { id: 0, body: 1 });
        let submissions = (0..=sent.min(2)).map(|id| Submission { id, body: 0 }).chain(others);
        for (at, process) in world.processes.iter().enumerate() {
            if process.step != Step::Idle {
                moves.push(Move::Turn(at));
            } else if world.calls < self.calls {
                moves.extend(submissions.clone().map(|it| Move::Call(at, it)));
            }
            if process.step.put().is_some() && world.failed_puts < self.failed_puts {
                moves.push(Move::FailPut(at));
            }
        }
        moves.extend(world.late.iter().copied().map(Move::Land));
        if world.restores < self.restores {
            moves.push(if world.backup.is_none() { Move::BackUp } else { Move::Restore });
        }
    }

    fn next_state(&self, world: &World, action: Move) -> Option<World> {
        let mut world = world.clone();
        let (at, step) = match action {
            Move::Call(at, submission) => {
                if world.preceded_by.len() == usize::from(submission.id) {
                    world.preceded_by.push(world.acknowledged.clone());
                }
                let process = &mut world.processes[at];
                process.call = Some((world.calls, submission));
                world.calls += 1;
                if process.seat.tenure().is_some() {
                    (at, self.commit(process))
                } else {
                    process.seat.hear(highest(&world.store));
                    (at, Step::PutClaim(process.seat.bid()))
                }
            }
            Move::Turn(at) => (at, self.turn(&mut world, at)),
            Move::FailPut(at) => {
                world.late.extend(world.processes[at].step.put());
                world.failed_puts += 1;
                world.processes[at].seat.resign();
                (at, Step::Idle)
            }
            Move::Land(object) => {
                world.store.extend(world.late.take(&object));
                return Some(world);
            }
            Move::BackUp => return Some(World { backup: Some(world.store.clone()), ..world }),
            Move::Restore => {
                (world.store, world.restores) = (world.backup.take()?, world.restores + 1);
                return Some(world);
            }
        };
        if let Step::PutBatch(batch) = step {
            world.sent.insert(batch);
        }
        world.processes[at].step = step;
        world.processes[at].call.take_if(|_| step == Step::Idle);
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(ONE_BODY, |_, world: &World| world.has_one_body()),
            Property::always(IN_ORDER, |_, world: &World| world.is_in_order()),
            Property::always(NOT_PARTED, |_, world: &World| {
                world.restores > 0 || world.pairs().all(|(a, b)| !a.is_parted_from(b))
            }),
            Property::always(NOT_BLIND, |_, world: &World| !world.was_blind),
            Property::sometimes("a retry follows a deposed writer's late batch", |_, world: &World| {
                let is_followed = |late: &Batch, retry: &Batch| {
                    late.claim < retry.claim
                        && late.given == retry.given
                        && late.submission == retry.submission
                };
                world.pairs().any(|(a, b)| is_followed(a, b) && world.acknowledged.contains(b))
            }),
        ]
    }
}

const PAUSES: Member = Member { processes: 2, calls: 4, failed_puts: 1, restores: 0, shortcut: None };
const THREE: Member = Member { processes: 3, calls: 3, ..PAUSES };
const RESTORES: Member = Member { calls: 3, restores: 1, ..PAUSES };

#[test]
fn a_takeover_keeps_ids_and_order_through_pauses_late_puts_and_restores() {
    for member in [PAUSES, THREE, RESTORES] {
        assert_eq!(check(member), [""; 0]);
    }
}

#[test]
fn no_step_of_a_takeover_or_a_commit_can_be_left_out() {
    use Shortcut::*;
    for (shortcut, member) in [
        (Intents, PAUSES),
        (CheckingTheClaim, PAUSES),
        (CheckingTheLastIntent, RESTORES),
        (ReadingTheLogLast, PAUSES),
        (NumberingAboveIntents, PAUSES),
        (NamingIntents, PAUSES),
        (PassingOverVoidIntents, PAUSES),
        (PreferringTheHigherClaim, PAUSES),
    ] {
        let failed = check(Member { shortcut: Some(shortcut), ..member });
        let is_a_promise = |it: &&str| [ONE_BODY, IN_ORDER, NOT_PARTED, NOT_BLIND].contains(it);
        println!("without {shortcut:?}: {failed:?}");
        assert!(failed.iter().any(is_a_promise), "{shortcut:?}");
    }
}
