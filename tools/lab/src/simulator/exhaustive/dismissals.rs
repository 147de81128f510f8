//! The order of the steps in [`commit::rollout::dismissal`], for one gateway whose clock has stopped.
//!
//! One mirror's acknowledgement is taken to release an answer, as it does beside the gateway's own disk. Any step may come
//! at any time or never, so any node may be cut off. The third mirror is new to the gateway, and any mirror may leave the
//! directory and go on running. [`super::lost_site`] has the mirrors that need not be told.

use stateright::{Model, Property};

use super::{PROMISES, check};

const MIRRORS: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// The leader makes do with most of the mirrors.
    MajorityOfMirrors,
    /// The leader tells only the mirrors in the directory.
    OnlyTheDirectory,
    /// The leader tells the mirrors first, and the store afterwards.
    StoreLast,
    /// The leader deletes the registration although it has been renewed.
    UnconditionalDeletion,
    /// A mirror that starts goes by its own disk alone.
    DiskAlone,
    /// A mirror that starts goes by the store alone.
    StoreAlone,
    /// A gateway calls a new mirror without having registered its address.
    UnregisteredMirror,
    /// A gateway calls a new mirror without reading the store.
    UnreadStore,
}

/// The store and a mirror's disk are each other's copy, so the search loses either, as often as it likes.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Loss {
    /// Mirrors come back on empty or old disks, and a new one joins.
    Disks,
    /// The bank's store is put back to a backup.
    Store,
}

struct Dismissals {
    loss: Loss,
    flaw: Option<Flaw>,
}

type Set = [bool; MIRRORS];

#[derive(Clone, Debug, PartialEq, Hash)]
struct World {
    is_in_store: bool,
    mirrors: [Mirror; MIRRORS],
    directory: Set,
    /// The mirrors that the gateway's entry names, and how often that has been written.
    entry: Option<(Set, u8)>,
    writes: u8,
    /// How far the gateway has come towards calling each mirror.
    uses: [Use; MIRRORS],
    has_heard: bool,
    leader: Leader,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Mirror {
    is_serving: bool,
    knows: bool,
    is_on_disk: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd, Hash)]
enum Use {
    Unknown,
    Named,
    Registered,
    Called,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Leader {
    Watching,
    Saw((Set, u8)),
    Noted((Set, u8)),
    /// With the mirrors that it has yet to tell.
    Telling((Set, u8), Set),
    /// It has deleted the entry, and reports changes as served without the gateway.
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Move {
    Lead,
    Tell(usize),
    /// The leader is replaced, or the ledger is restored, after which it begins again from a fresh entry.
    BeginAgain,
    Register,
    /// The gateway's next step towards calling this mirror, or hearing it.
    Approach(usize),
    Start(usize),
    Serve(usize),
    EnlistOrLeave(usize),
    Wipe(usize),
    RestoreStore,
}

impl Dismissals {
    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn lead(&self, world: &mut World) -> Option<Leader> {
        Some(match world.leader {
            Leader::Watching => Leader::Saw(world.entry?),
            Leader::Saw(entry) => {
                world.is_in_store |= !self.has(Flaw::StoreLast);
                Leader::Noted(entry)
            }
            Leader::Noted(entry) => {
                let is_told =
                    |at: usize| world.directory[at] || entry.0[at] && !self.has(Flaw::OnlyTheDirectory);
                Leader::Telling(entry, std::array::from_fn(is_told))
            }
            Leader::Telling(entry, untold) => {
                let spared = usize::from(self.has(Flaw::MajorityOfMirrors));
                (untold.iter().filter(|&&it| it).count() <= spared).then_some(())?;
                world.is_in_store |= self.has(Flaw::StoreLast);
                (world.entry.take() == Some(entry) || self.has(Flaw::UnconditionalDeletion))
                    .then_some(Leader::Done)?
            }
            Leader::Done => return None,
        })
    }

    fn approach(&self, world: &mut World, at: usize) -> Option<Use> {
        Some(match world.uses[at] {
            Use::Unknown if self.has(Flaw::UnregisteredMirror) => {
                world.directory[at].then_some(Use::Registered)?
            }
            Use::Unknown => world.directory[at].then_some(Use::Named)?,
            Use::Named => return None,
            Use::Registered => {
                world.has_heard |= world.is_in_store && !self.has(Flaw::UnreadStore);
                Use::Called
            }
            Use::Called => {
                world.has_heard |= world.mirrors[at].is_serving && world.mirrors[at].knows;
                Use::Called
            }
        })
    }
}

impl Model for Dismissals {
    type State = World;
    type Action = Move;

    fn init_states(&self) -> Vec<World> {
        let (mirror, two) =
            (Mirror { is_serving: true, knows: false, is_on_disk: false }, [true, true, false]);
        vec![World {
            is_in_store: false,
            mirrors: [mirror; MIRRORS],
            directory: two,
            entry: Some((two, 0)),
            writes: 0,
            uses: [Use::Called, Use::Called, Use::Unknown],
            has_heard: false,
            leader: Leader::Watching,
        }]
    }

    fn actions(&self, _: &World, moves: &mut Vec<Move>) {
        use Move::*;
        moves.extend([Lead, BeginAgain, Register]);
        for at in 0..if self.loss == Loss::Disks { MIRRORS } else { MIRRORS - 1 } {
            moves.extend([Tell(at), Approach(at), Start(at), Serve(at), EnlistOrLeave(at)]);
            moves.push(if self.loss == Loss::Disks { Wipe(at) } else { RestoreStore });
        }
    }

    fn next_state(&self, world: &World, chosen: Move) -> Option<World> {
        let mut world = world.clone();
        match chosen {
            Move::Lead => world.leader = self.lead(&mut world)?,
            Move::Tell(at) => {
                let Leader::Telling(_, untold) = &mut world.leader else { return None };
                (untold[at] && world.mirrors[at].is_serving).then_some(())?;
                untold[at] = false;
                world.mirrors[at] = Mirror { is_serving: true, knows: true, is_on_disk: true };
            }
            Move::BeginAgain => world.leader = (world.leader != Leader::Done).then_some(Leader::Watching)?,
            Move::Register => {
                world.writes = Some(world.writes + 1).filter(|&writes| writes <= 2)?;
                world.entry = Some((world.uses.map(|it| it >= Use::Named), world.writes));
                world.uses = world.uses.map(|it| if it == Use::Named { Use::Registered } else { it });
            }
            Move::Approach(at) => world.uses[at] = self.approach(&mut world, at)?,
            Move::Start(at) => {
                let mirror = &mut world.mirrors[at];
                mirror.is_serving = false;
                mirror.knows = mirror.is_on_disk && !self.has(Flaw::StoreAlone)
                    || world.is_in_store && !self.has(Flaw::DiskAlone);
            }
            Move::Serve(at) => world.mirrors[at].is_serving = true,
            Move::EnlistOrLeave(at) => world.directory[at] ^= true,
            Move::Wipe(at) => world.mirrors[at].is_on_disk = false,
            Move::RestoreStore => world.is_in_store = false,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(PROMISES, |_, world| {
                let would_acknowledge = |(mirror, used): (&Mirror, Use)| {
                    used == Use::Called && mirror.is_serving && !mirror.knows
                };
                world.leader != Leader::Done
                    || world.has_heard
                    || !world.mirrors.iter().zip(world.uses).any(would_acknowledge)
            }),
            Property::<Self>::sometimes("a gateway that hears nothing is dismissed", |_, world| {
                world.leader == Leader::Done && !world.has_heard
            }),
        ]
    }
}

#[test]
fn a_dismissed_gateway_has_no_answer_acknowledged_whether_disks_or_the_store_are_lost() {
    for loss in [Loss::Disks, Loss::Store] {
        assert_eq!(check(Dismissals { loss, flaw: None }), [""; 0], "{loss:?}");
    }
}

#[test]
fn the_search_of_a_dismissal_finds_planted_flaws() {
    use Flaw::*;
    let flaws = [
        MajorityOfMirrors,
        OnlyTheDirectory,
        StoreLast,
        UnconditionalDeletion,
        DiskAlone,
        UnregisteredMirror,
        UnreadStore,
    ];
    for (loss, flaw) in flaws.map(|flaw| (Loss::Disks, flaw)).into_iter().chain([(Loss::Store, StoreAlone)]) {
        assert!(check(Dismissals { loss, flaw: Some(flaw) }).contains(&PROMISES), "{flaw:?}");
    }
}
