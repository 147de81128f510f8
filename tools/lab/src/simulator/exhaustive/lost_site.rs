//! A [dismissal](commit::rollout::dismissal) that the mirrors of the gateway's own site are not told of. No clock runs.
//!
//! The store is three servers, as Garage's is. A put reaches them one at a time and returns after two, and a read asks any
//! two, one at a time. One that was cut short stays where it got to. Any step may come at any time or never. Either mirror
//! may start again at the other site, and an old write of the registration may land late.

use commit::rollout::suspicion::Suspicion;
use stateright::{Model, Property};

use super::{PROMISES, check};

const ADDRESSES: [&str; 2] = ["one", "other"];
const SERVERS: usize = 3;
const QUORUM: usize = 2;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// A spare releases its answers with no look for the dismissal.
    NoLook,
    /// A look that began before the request arrived will do.
    EarlierLook,
    /// A read asks one server.
    OneServer,
    /// The leader does not put a note that it finds in the store.
    FoundNote,
    /// The leader does without any one mirror.
    AnyOneMirror,
    /// The gateway keeps its key when a near mirror has moved to the other site.
    KeptKey,
}

struct LostSite(Option<Flaw>);

type Mirrors = [bool; 2];
type Servers = [bool; SERVERS];
/// The mirrors that a registration names as near, and which write it was.
type Entry = (Mirrors, u8);

#[derive(Clone, Debug, Default, PartialEq, Hash)]
struct World {
    has_the_note: Servers,
    is_at_own_site: Mirrors,
    knows: Mirrors,
    has_moved: bool,
    suspicion: Suspicion,
    /// Whether the gateway has a line to the process that is now at each address.
    has_a_line: Mirrors,
    entry: Option<Entry>,
    late_write: Option<Entry>,
    writes: u8,
    /// The servers that the gateway's look has asked so far.
    asked: Servers,
    /// If a request has arrived, whether the leader had gone on without the gateway by then.
    request: Option<bool>,
    /// If an answer has left, likewise.
    answer: Option<bool>,
    leader: Leader,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Hash)]
enum Leader {
    #[default]
    Watching,
    /// With the servers that have taken this put.
    Noting(Entry, Servers),
    /// With the mirrors that have been told.
    Telling(Entry, Mirrors),
    Done,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Move {
    Lead,
    Put(usize),
    Tell(usize),
    BeginAgain,
    Register,
    RegisterLate,
    Land,
    Dial(usize),
    /// The mirror starts again at the other site. It reads the store, and does not ask this server.
    Relocate(usize, usize),
    Arrive,
    Ask(usize),
    Acknowledge(usize),
}

fn count(set: &[bool]) -> usize {
    set.iter().filter(|&&it| it).count()
}

impl LostSite {
    fn has(&self, flaw: Flaw) -> bool {
        self.0 == Some(flaw)
    }

    fn lead(&self, world: &mut World) -> Option<Leader> {
        Some(match world.leader {
            Leader::Watching => Leader::Noting(world.entry?, Servers::default()),
            Leader::Noting(entry, taken) => {
                let is_found = self.has(Flaw::FoundNote) && count(&world.has_the_note) > 0;
                (count(&taken) >= QUORUM || is_found).then_some(Leader::Telling(entry, Mirrors::default()))?
            }
            Leader::Telling(entry, told) => {
                let is_enough = (0..2).all(|at| told[at] || entry.0[at])
                    || self.has(Flaw::AnyOneMirror) && count(&told) > 0;
                (is_enough && world.entry.take() == Some(entry)).then_some(Leader::Done)?
            }
            Leader::Done => return None,
        })
    }
}

impl World {
    fn registration(&mut self) -> Option<Entry> {
        self.writes = Some(self.writes + 1).filter(|&writes| writes <= 2)?;
        Some((ADDRESSES.map(|it| self.suspicion.is_near(it)), self.writes))
    }
}

impl Model for LostSite {
    type State = World;
    type Action = Move;

    fn init_states(&self) -> Vec<World> {
        let entry = Some(Entry::default());
        vec![World { is_at_own_site: [true, false], entry, ..World::default() }]
    }

    fn actions(&self, world: &World, moves: &mut Vec<Move>) {
        use Move::*;
        if world.answer.is_none() {
            moves.extend([Lead, BeginAgain, Register, RegisterLate, Land, Arrive]);
            moves.extend((0..2).flat_map(|at| [Tell(at), Dial(at), Acknowledge(at)]));
            moves.extend((0..SERVERS).flat_map(|it| [Put(it), Ask(it), Relocate(0, it), Relocate(1, it)]));
        }
    }

    /// A gateway that hears of its dismissal, or gives its key up, ends the story well.
    fn next_state(&self, world: &World, chosen: Move) -> Option<World> {
        let mut world = world.clone();
        match chosen {
            Move::Lead => world.leader = self.lead(&mut world)?,
            Move::Put(server) => {
                let Leader::Noting(_, taken) = &mut world.leader else { return None };
                (taken[server], world.has_the_note[server]) = (true, true);
            }
            Move::Tell(at) => {
                let Leader::Telling(_, told) = &mut world.leader else { return None };
                (told[at], world.knows[at]) = (true, true);
            }
            Move::BeginAgain => world.leader = (world.leader != Leader::Done).then_some(Leader::Watching)?,
            Move::Register => world.entry = Some(world.registration()?),
            Move::RegisterLate => world.late_write = Some(world.registration()?),
            Move::Land => world.entry = Some(world.late_write.take()?),
            Move::Dial(at) => {
                let gives_up = world.suspicion.on_site(ADDRESSES[at], world.is_at_own_site[at]);
                (!gives_up || self.has(Flaw::KeptKey)).then_some(())?;
                world.has_a_line[at] = true;
            }
            Move::Relocate(at, unasked) => {
                (!std::mem::replace(&mut world.has_moved, true)).then_some(())?;
                world.knows[at] = (0..SERVERS).any(|it| it != unasked && world.has_the_note[it]);
                (world.is_at_own_site[at], world.has_a_line[at]) = (!world.is_at_own_site[at], false);
            }
            Move::Arrive => {
                world.request = Some(world.leader == Leader::Done);
                if !self.has(Flaw::EarlierLook) {
                    world.asked = Servers::default();
                }
            }
            Move::Ask(server) => world.asked[server] = (!world.has_the_note[server]).then_some(true)?,
            Move::Acknowledge(at) => {
                let needed = match self.0 {
                    Some(Flaw::NoLook) => 0,
                    Some(Flaw::OneServer) => 1,
                    _ => QUORUM,
                };
                let suffices = !world.is_at_own_site[at] || count(&world.asked) >= needed;
                (world.has_a_line[at] && !world.knows[at] && suffices).then_some(())?;
                world.answer = Some(world.request?);
            }
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(PROMISES, |_, world| world.answer != Some(true)),
            Property::<Self>::sometimes("a lost site's gateway is dismissed", |_, world| {
                world.leader == Leader::Done && !world.has_moved && !world.knows[0]
            }),
            Property::<Self>::sometimes("a site answers with the store standing in", |_, world| {
                world.answer.is_some() && !world.has_moved && !world.has_a_line[1]
            }),
        ]
    }
}

#[test]
fn a_gateway_that_is_dismissed_through_the_store_answers_no_later_request() {
    assert_eq!(check(LostSite(None)), [""; 0]);
}

#[test]
fn the_search_of_a_lost_site_finds_planted_flaws() {
    use Flaw::*;
    for flaw in [NoLook, EarlierLook, OneServer, FoundNote, AnyOneMirror, KeptKey] {
        assert!(check(LostSite(Some(flaw))).contains(&PROMISES), "{flaw:?}");
    }
}
