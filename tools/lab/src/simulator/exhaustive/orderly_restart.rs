//! Whether a leader could skip its wait for forgotten leases after the whole hub has stopped in good order and started again.
//! None of these rules is built, and this search shows why.
//!
//! A copy is made while all is stopped. The hub may then have a *second life*, in which a gateway gets a lease, and be put
//! back to the copy. The gateway survives, and hears nothing more from the ledger. The copy lists only the first mirror.

use stateright::{Model, Property};

use super::{PROMISES, check};

const LISTED: usize = 0;

/// Each rule includes those before it.
#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
enum Rule {
    /// The ledger says that it continues the life that stopped in good order.
    LedgerAlone,
    /// So does every listed mirror's disk, which takes a lease's life before the mirror acknowledges an answer under it.
    Disks,
    /// A mirror that the leader has asked refuses the leases of any other life.
    Fence,
    /// No gateway answers in a new life until a mirror of the last one has noted it.
    Introduction,
    /// The bank's store, too, notes that life first, and the leader asks the store as well.
    Store,
}

#[derive(Clone, Copy, Debug)]
struct Restart {
    rule: Rule,
    /// The listed mirror's disk is put back with the ledger.
    restores_disks: bool,
    /// Another mirror may join in the second life, and survive with the gateway.
    has_a_new_mirror: bool,
    /// The bank's store is put back too, as when a trial's whole folder is.
    restores_the_store: bool,
}

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct World {
    stage: Stage,
    has_a_lease: bool,
    /// By mirror, whether its disk names the second life.
    has_noted: [bool; 2],
    is_introduced: bool,
    is_in_store: bool,
    is_fenced: bool,
    /// The gateway has answered after the leader had gone on without it.
    is_stale: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Stage {
    #[default]
    Stopped,
    SecondLife,
    /// From the files as they were at the stop, whether those are the originals or the copy.
    Started,
    Skipped,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Move {
    Live,
    Start,
    Skip,
    /// The gateway has this mirror acknowledge an answer.
    Answer(usize),
}

impl Model for Restart {
    type State = World;
    type Action = Move;

    fn init_states(&self) -> Vec<World> {
        vec![World::default()]
    }

    fn actions(&self, _: &World, moves: &mut Vec<Move>) {
        moves.extend([Move::Live, Move::Start, Move::Skip, Move::Answer(LISTED)]);
        moves.extend(self.has_a_new_mirror.then_some(Move::Answer(1)));
    }

    fn next_state(&self, world: &World, chosen: Move) -> Option<World> {
        let mut world = world.clone();
        match (chosen, world.stage) {
            (Move::Live, Stage::Stopped) => (world.stage, world.has_a_lease) = (Stage::SecondLife, true),
            (Move::Start, Stage::Stopped | Stage::SecondLife) => {
                world.has_noted[LISTED] &= !self.restores_disks;
                world.is_in_store &= !self.restores_the_store;
                world.stage = Stage::Started;
            }
            (Move::Skip, _) if self.rule == Rule::Store && world.is_in_store => return None,
            (Move::Skip, Stage::Started) if self.rule < Rule::Disks || !world.has_noted[LISTED] => {
                (world.stage, world.is_fenced) = (Stage::Skipped, self.rule >= Rule::Fence);
            }
            (Move::Answer(at), _) if world.has_a_lease && !(at == LISTED && world.is_fenced) => {
                world.is_in_store |= at == LISTED && !world.is_introduced;
                world.is_introduced |= at == LISTED;
                (world.is_introduced || self.rule < Rule::Introduction).then_some(())?;
                world.has_noted[at] = true;
                world.is_stale |= world.stage == Stage::Skipped;
            }
            _ => return None,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(PROMISES, |_, world| !world.is_stale),
            Property::<Self>::sometimes("a true restart costs no wait", |_, world| {
                world.stage == Stage::Skipped && !world.has_a_lease
            }),
        ]
    }
}

/// In the last column, all that the leader can reach is just as after a true restart. So no other rule could do better.
#[test]
fn no_rule_that_skips_the_wait_after_an_orderly_stop_is_safe_under_every_restore() {
    let restores = [
        (false, false, false),
        (true, false, false),
        (false, true, false),
        (true, true, false),
        (true, true, true),
    ];
    for (rule, is_safe) in [
        (Rule::LedgerAlone, [false, false, false, false, false]),
        (Rule::Disks, [false, false, false, false, false]),
        (Rule::Fence, [true, true, false, false, false]),
        (Rule::Introduction, [true, true, true, false, false]),
        (Rule::Store, [true, true, true, true, false]),
    ] {
        let holds = |(restores_disks, has_a_new_mirror, restores_the_store)| {
            !check(Restart { rule, restores_disks, has_a_new_mirror, restores_the_store }).contains(&PROMISES)
        };
        assert_eq!(restores.map(holds), is_safe, "{rule:?}");
    }
}
