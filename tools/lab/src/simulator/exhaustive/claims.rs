//! Writers of one sequence, in a store that honours no condition. A put lands at any time after it is sent, and until it
//! has succeeded, each listing may show it or not. A writer that dies is one that is never given another turn.

use std::collections::{BTreeMap, BTreeSet};

use commit::claim::{Call, Claim, Put};
use stateright::{Model, Property};

use super::{PROMISES, check};

const NUMBERS: u8 = 2;

struct Race {
    writers: u8,
    /// How often, between them, the writers may start again.
    retries: u8,
    shortcut: Option<Shortcut>,
}

/// A step that the writers leave out, to show that each is needed.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Shortcut {
    LookAfterTheClaim,
    ListingAfterTheVote,
    PuttingAFoundVoteAgain,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Object {
    Claim(Claim),
    Vote { number: u8, claim: Claim, bytes: u8 },
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Bucket {
    /// `None` once it has lost, or has written every number.
    writers: Vec<Option<Writer>>,
    durable: BTreeSet<Object>,
    chosen: BTreeSet<(u8, u8)>,
    retries: u8,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Writer {
    /// `None` until it has read the newest vote, which it finishes before it goes on with bytes of its own.
    put: Option<Put>,
    number: u8,
    bytes: u8,
}

impl Writer {
    fn sending(&self) -> Option<Object> {
        match self.put?.call() {
            Call::Claim(claim) => Some(Object::Claim(claim)),
            Call::Vote(claim) => Some(Object::Vote { number: self.number, claim, bytes: self.bytes }),
            _ => None,
        }
    }
}

impl Bucket {
    /// The bits of `shown` say whose unfinished puts are listed.
    fn listing(&self, shown: u32) -> BTreeSet<Object> {
        let writers = self.writers.iter().enumerate().filter(|(at, _)| shown >> at & 1 == 1);
        writers.filter_map(|(_, it)| it.as_ref()?.sending()).chain(self.durable.iter().copied()).collect()
    }

    fn turn(&mut self, at: usize, shown: u32, shortcut: Option<Shortcut>) -> Option<Writer> {
        let (writer, listing, own) = (self.writers[at]?, self.listing(shown), at as u8);
        let unclaimed = Put::new(0, own.into());
        let newest = match listing.last() {
            Some(&Object::Vote { number, claim, bytes }) => Some((number, claim, bytes)),
            _ => None,
        };
        let Some(mut put) = writer.put else {
            let Some((number, claim, bytes)) = newest else {
                return Some(Writer { put: Some(unclaimed), ..writer });
            };
            let mut put = unclaimed.under(claim);
            if shortcut == Some(Shortcut::PuttingAFoundVoteAgain) {
                put.done(None);
            }
            return Some(Writer { put: Some(put), number, bytes });
        };
        self.durable.extend(writer.sending());
        let mut highest = None;
        match put.call() {
            Call::Look => {
                let is_taken = |(number, _, bytes)| {
                    number > writer.number || number == writer.number && bytes != writer.bytes
                };
                (!newest.is_some_and(is_taken)).then_some(())?;
            }
            Call::ListClaims => {
                highest = listing.iter().rev().find_map(|it| match it {
                    Object::Claim(claim) => Some(*claim),
                    Object::Vote { .. } => None,
                });
            }
            Call::Claim(_) if shortcut == Some(Shortcut::LookAfterTheClaim) => put.done(None),
            Call::Vote(claim) if shortcut == Some(Shortcut::ListingAfterTheVote) => {
                put.done(None);
                highest = Some(claim);
            }
            Call::Claim(_) | Call::Vote(_) => {}
            Call::Pause => self.retries = self.retries.checked_sub(1)?,
            Call::Chosen(claim) => {
                self.chosen.insert((writer.number, writer.bytes));
                let put = match writer.bytes == own {
                    true => unclaimed.under(claim),
                    false => unclaimed,
                };
                let next = Writer { put: Some(put), number: writer.number + 1, bytes: own };
                return Some(next).filter(|it| it.number <= NUMBERS);
            }
        }
        put.done(highest);
        Some(Writer { put: Some(put), ..writer })
    }

    /// Whatever a listing shows, a chosen object is its number's highest vote.
    fn keeps_what_is_chosen(&self) -> bool {
        (0..1 << self.writers.len()).all(|shown| {
            let highest = BTreeMap::from_iter(self.listing(shown).into_iter().filter_map(|it| match it {
                Object::Vote { number, bytes, .. } => Some((number, bytes)),
                Object::Claim(_) => None,
            }));
            self.chosen.iter().all(|(number, bytes)| highest.get(number) == Some(bytes))
        })
    }
}

impl Model for Race {
    type State = Bucket;
    type Action = (usize, u32);

    fn init_states(&self) -> Vec<Bucket> {
        let writers = (0..self.writers).map(|bytes| Some(Writer { put: None, number: 1, bytes })).collect();
        vec![Bucket { writers, retries: self.retries, ..Bucket::default() }]
    }

    fn actions(&self, state: &Bucket, moves: &mut Vec<Self::Action>) {
        for at in (0..state.writers.len()).filter(|&at| state.writers[at].is_some()) {
            moves.extend((0..1 << self.writers).map(|shown| (at, shown)));
        }
    }

    fn next_state(&self, state: &Bucket, (at, shown): Self::Action) -> Option<Bucket> {
        let mut state = state.clone();
        state.writers[at] = state.turn(at, shown, self.shortcut);
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PROMISES, |_, state: &Bucket| state.keeps_what_is_chosen()),
            Property::sometimes("one writer follows another", |_, state: &Bucket| {
                state.chosen == [(1, 0), (2, 1)].into()
            }),
        ]
    }
}

#[test]
fn a_chosen_object_is_never_outranked_by_other_bytes() {
    assert_eq!(check(Race { writers: 2, retries: 3, shortcut: None }), [""; 0]);
    assert_eq!(check(Race { writers: 3, retries: 1, shortcut: None }), [""; 0]);
}

#[test]
fn no_step_of_a_put_can_be_left_out() {
    use Shortcut::*;
    for shortcut in [LookAfterTheClaim, ListingAfterTheVote, PuttingAFoundVoteAgain] {
        let failed = check(Race { writers: 2, retries: 0, shortcut: Some(shortcut) });
        assert!(failed.contains(&PROMISES), "{shortcut:?}");
    }
}
