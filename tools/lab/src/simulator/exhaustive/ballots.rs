//! Writers that put one name, in a store that honours no condition. A put lands at any time after it is sent, and
//! as often as it likes. A writer that dies, or whose call fails, is one that is never given another turn.

use std::collections::BTreeSet;

use charter::Digest;
use commit::ballot::{Ballot, Call, Writer};
use stateright::{Model, Property};

use super::{PROMISES, check};

struct Race {
    writers: u8,
    /// How often, between them, the writers may start again.
    retries: u8,
    /// Whether ballots are deleted once the object exists, and late puts bring them back.
    tidies: bool,
    shortcut: Option<Shortcut>,
}

/// A step that the writers leave out, to show that each is needed.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Shortcut {
    Adoption,
    SecondListing,
    LastLook,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct Bucket {
    writers: Vec<Racer>,
    ballots: BTreeSet<Ballot>,
    deleted: BTreeSet<Ballot>,
    /// The bytes of every put of the object that has been sent.
    published: BTreeSet<Digest>,
    exists: bool,
    retries: u8,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Racer {
    /// `None` once its put is over.
    writer: Option<Writer>,
    has_voted: bool,
    listing: Option<Listing>,
}

/// A listing in progress shows what is there throughout, and any of what comes or goes meanwhile.
#[derive(Clone, Debug, PartialEq, Hash)]
struct Listing {
    throughout: BTreeSet<Ballot>,
    fleeting: BTreeSet<Ballot>,
}

#[derive(Clone, Debug, PartialEq)]
enum Move {
    /// The bits say which fleeting ballots show, if this ends a listing.
    Turn(usize, u32),
    Land,
    Delete(Ballot),
    LandAgain(Ballot),
}

impl Bucket {
    fn set(&mut self, ballot: Ballot, is_there: bool) {
        let (to, from) = match is_there {
            true => (&mut self.ballots, &mut self.deleted),
            false => (&mut self.deleted, &mut self.ballots),
        };
        to.insert(ballot);
        from.remove(&ballot);
        for listing in self.writers.iter_mut().filter_map(|it| it.listing.as_mut()) {
            listing.throughout.remove(&ballot);
            listing.fleeting.insert(ballot);
        }
    }

    /// Returns the writer as it is afterwards, unless its put is over.
    fn turn(&mut self, at: usize, shown: u32, shortcut: Option<Shortcut>) -> Option<Writer> {
        let Racer { writer, has_voted, listing } = &mut self.writers[at];
        let (mut writer, skips) = ((*writer)?, |step| shortcut == Some(step));
        match (writer.call(), listing.take()) {
            (Call::Look, _) if self.exists && !(*has_voted && skips(Shortcut::LastLook)) => return None,
            (Call::Look, _) => writer.done(),
            (Call::Put(ballot), _) => {
                *has_voted = ballot.vote.is_some();
                self.set(ballot, true);
                writer.done();
                if ballot.vote.is_some() && skips(Shortcut::SecondListing) {
                    writer.listed(&[ballot]);
                }
            }
            (Call::List, None) => {
                *listing = Some(Listing { throughout: self.ballots.clone(), fleeting: BTreeSet::new() });
            }
            (Call::List, Some(Listing { throughout, fleeting })) => {
                let fleeting = fleeting.into_iter().enumerate().filter(|(bit, _)| shown >> bit & 1 == 1);
                let mut ballots: Vec<_> = throughout.into_iter().chain(fleeting.map(|it| it.1)).collect();
                ballots.retain(|it| *has_voted || it.vote.is_none() || !skips(Shortcut::Adoption));
                writer.listed(&ballots);
            }
            (Call::Adopt(vote), _) if self.ballots.contains(&vote) => writer.done(),
            (Call::Adopt(_), _) => writer.start_again(),
            (Call::Pause, _) => {
                (self.retries, *has_voted) = (self.retries.checked_sub(1)?, false);
                writer.done();
            }
            (Call::Publish(bytes), _) => {
                self.published.insert(bytes);
                return None;
            }
        }
        Some(writer)
    }
}

impl Model for Race {
    type State = Bucket;
    type Action = Move;

    fn init_states(&self) -> Vec<Bucket> {
        let writer = |number: u8| Some(Writer::new(number.into(), Digest::of(&[number])));
        let racer = |number| Racer { writer: writer(number), has_voted: false, listing: None };
        let writers = (0..self.writers).map(racer).collect();
        vec![Bucket { writers, retries: self.retries, ..Bucket::default() }]
    }

    fn actions(&self, state: &Bucket, moves: &mut Vec<Move>) {
        for (at, racer) in state.writers.iter().enumerate().filter(|(_, it)| it.writer.is_some()) {
            let fleeting = racer.listing.as_ref().map_or(0, |it| it.fleeting.len());
            moves.extend((0..1 << fleeting).map(|shown| Move::Turn(at, shown)));
        }
        moves.extend((!state.exists && !state.published.is_empty()).then_some(Move::Land));
        if state.exists && self.tidies {
            moves.extend(state.ballots.iter().copied().map(Move::Delete));
            moves.extend(state.deleted.iter().copied().map(Move::LandAgain));
        }
    }

    fn next_state(&self, state: &Bucket, chosen: Move) -> Option<Bucket> {
        let mut state = state.clone();
        match chosen {
            Move::Turn(at, shown) => {
                let writer = state.turn(at, shown, self.shortcut);
                let racer = &mut state.writers[at];
                (racer.writer, racer.has_voted) = (writer, racer.has_voted && writer.is_some());
            }
            Move::Land => state.exists = true,
            Move::Delete(ballot) => state.set(ballot, false),
            Move::LandAgain(ballot) => state.set(ballot, true),
        }
        Some(state)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::always(PROMISES, |_, state: &Bucket| state.published.len() <= 1),
            Property::sometimes("the object is written", |_, state: &Bucket| state.exists),
        ]
    }
}

#[test]
fn writers_of_one_name_only_ever_put_the_same_bytes() {
    assert_eq!(check(Race { writers: 2, retries: 1, tidies: true, shortcut: None }), [""; 0]);
    assert_eq!(check(Race { writers: 3, retries: 1, tidies: false, shortcut: None }), [""; 0]);
}

#[test]
fn no_step_of_a_put_can_be_left_out() {
    for shortcut in [Shortcut::Adoption, Shortcut::SecondListing, Shortcut::LastLook] {
        let failed = check(Race { writers: 2, retries: 0, tidies: true, shortcut: Some(shortcut) });
        assert!(failed.contains(&PROMISES), "{shortcut:?}");
    }
}
