//! The real [`Suspicion`], at a gateway whose mirrors forget a dismissal whenever they restart.
//!
//! That is the loss of their disks and of the bank's store together, which [`super::dismissals`] leaves out. The ledger may
//! be restored too, and no other member answers. A dismissal is one step here, since a restore does not fall within one.
//!
//! On two sites the first mirror is near, and is never told. Its answers wait for the store, which may be put back too.
//! Under a charter that allows no near mirrors, two sites behave as one does.

use std::time::Duration;

use commit::{
    Moment,
    rollout::{Reading, suspicion::Suspicion},
};
use stateright::{Model, Property};

use super::{PROMISES, check};

const ADDRESSES: [&str; 2] = ["one", "other"];
const SILENCE: Duration = Duration::from_secs(2);
const INSTANT: Duration = Duration::from_millis(1);

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// A stranger vouches for itself.
    AnyMirror,
    /// A reply counts from when it came, and not from when its ping was sent.
    LateReply,
    /// A process is known by its address.
    AddressAlone,
    /// A ledger's word counts although it may have been restored.
    AnyLedger,
    /// The ledger's word counts before it has taken the registration again.
    Unregistered,
    /// The store's word is enough while the gateway is silent in the ledger.
    StoreInASilence,
    /// The store's word is enough once a silence has ended.
    StoreAfterASilence,
    /// A near mirror's word counts as another's does.
    NearWitness,
}

struct Restarts {
    has_two_sites: bool,
    flaw: Option<Flaw>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct World {
    now: Moment,
    suspicion: Suspicion,
    written: Moment,
    is_silent: bool,
    mirrors: [Mirror; 2],
    /// The process that the gateway has last heard at each address. Only that one's acknowledgements release answers.
    met: [u64; 2],
    /// A reply that is long on its way.
    delayed: Option<Reply>,
    is_listed: bool,
    store_knows: bool,
    /// An erasure has been reported as served, and the gateway would answer without it.
    is_behind: bool,
    ledger_has_the_erasure: bool,
    restored: Moment,
    /// Whose word ended the last doubt.
    settled_by: Option<Witness>,
    left: Budget,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Mirror {
    life: u64,
    knows: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Reply {
    at: usize,
    from: Mirror,
    sent: Moment,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
enum Witness {
    Mirror,
    Ledger,
}

#[derive(Clone, Copy, Debug, PartialEq, Hash)]
struct Budget {
    restarts: u8,
    silences: u8,
    writes: u8,
    restores: u8,
    delays: u8,
}

#[derive(Clone, Copy, Debug, PartialEq)]
enum Move {
    FallSilent,
    Dismiss,
    /// Another erasure is served, while the ledger does not list the gateway.
    Erase,
    Register,
    Read,
    RestoreLedger,
    RestoreStore,
    Restart(usize),
    Ping(usize),
    Delay(usize),
    Deliver,
}

fn spend(left: &mut u8) -> Option<()> {
    left.checked_sub(1).map(|rest| *left = rest)
}

impl World {
    fn tick(&mut self) -> Moment {
        self.now = self.now + INSTANT;
        self.now
    }

    /// `None` if the gateway hears that it is dismissed, which ends the story well.
    fn hear(&mut self, Reply { at, from, sent }: Reply, flaw: Option<Flaw>) -> Option<()> {
        (!from.knows).then_some(())?;
        let life = if flaw == Some(Flaw::AddressAlone) { 0 } else { from.life };
        self.suspicion.on_mirror(ADDRESSES[at], life, Some(self.written), self.now);
        let was_in_doubt = self.suspicion.met_a_stranger().is_some();
        let witness = ADDRESSES[if flaw == Some(Flaw::NearWitness) { 1 } else { at }];
        self.suspicion.on_denial(witness, if flaw == Some(Flaw::LateReply) { self.now } else { sent });
        if flaw == Some(Flaw::AnyMirror) {
            self.suspicion.on_settled();
        }
        if was_in_doubt && self.suspicion.met_a_stranger().is_none() {
            self.settled_by = Some(Witness::Mirror);
        }
        if std::mem::replace(&mut self.met[at], from.life) != from.life {
            self.tick();
        }
        Some(())
    }

    fn read(&mut self, flaw: Option<Flaw>) -> Option<()> {
        let renewed_at = Some(if flaw == Some(Flaw::Unregistered) { self.now } else { self.written });
        let unbroken_since = if flaw == Some(Flaw::AnyLedger) { Moment::default() } else { self.restored };
        self.suspicion.is_settled_by(Reading { began: self.now, unbroken_since, renewed_at }).then(|| {
            self.suspicion.on_settled();
            self.is_behind &= !self.ledger_has_the_erasure;
            self.settled_by = Some(Witness::Ledger);
        })
    }

    fn would_answer(&self, flaw: Option<Flaw>) -> bool {
        let releases = |at: usize| {
            let Mirror { life, knows } = self.mirrors[at];
            life == self.met[at] && !knows && !(self.store_knows && self.suspicion.is_near(ADDRESSES[at]))
        };
        let rests_on_the_store = self.suspicion.rests_on_the_store(Some(self.written), self.now);
        self.suspicion.met_a_stranger().is_none()
            && (!rests_on_the_store || flaw == Some(Flaw::StoreInASilence))
            && (0..2).any(releases)
    }
}

impl Model for Restarts {
    type State = World;
    type Action = Move;

    fn init_states(&self) -> Vec<World> {
        let now = Moment(INSTANT);
        let mut world = World {
            now,
            suspicion: Suspicion::default(),
            written: now,
            is_silent: false,
            mirrors: [Mirror { life: 0, knows: false }; 2],
            met: [0; 2],
            delayed: None,
            is_listed: true,
            store_knows: false,
            is_behind: false,
            ledger_has_the_erasure: false,
            restored: Moment::default(),
            settled_by: None,
            left: Budget { restarts: 2, silences: 1, writes: 2, restores: 1, delays: 1 },
        };
        assert!(!world.suspicion.on_site(ADDRESSES[0], self.has_two_sites));
        (0..2).for_each(|at| _ = world.hear(Reply { at, from: world.mirrors[at], sent: now }, None));
        vec![world]
    }

    fn actions(&self, _: &World, moves: &mut Vec<Move>) {
        use Move::*;
        moves.extend([FallSilent, Dismiss, Erase, Register, Read, RestoreLedger, Deliver]);
        moves.extend(self.has_two_sites.then_some(RestoreStore));
        moves.extend((0..2).flat_map(|at| [Restart(at), Ping(at), Delay(at)]));
    }

    fn next_state(&self, world: &World, chosen: Move) -> Option<World> {
        let mut world = world.clone();
        let reply = |world: &World, at: usize| Reply { at, from: world.mirrors[at], sent: world.now };
        match chosen {
            Move::FallSilent => {
                spend(&mut world.left.silences)?;
                (world.now, world.is_silent) = (world.now + SILENCE, true);
            }
            Move::Dismiss => {
                (world.is_silent && world.is_listed).then_some(())?;
                world.mirrors[usize::from(self.has_two_sites)..].iter_mut().for_each(|it| it.knows = true);
                (world.is_listed, world.store_knows) = (false, self.has_two_sites);
                world.tick();
            }
            Move::Erase => {
                (!world.is_listed).then_some(())?;
                (world.is_behind, world.ledger_has_the_erasure) = (true, true);
            }
            Move::Register => {
                spend(&mut world.left.writes)?;
                let now = world.tick();
                let before = Some(std::mem::replace(&mut world.written, now));
                world.suspicion.on_registered(before, now);
                if self.flaw == Some(Flaw::StoreAfterASilence) && world.met == [0; 2] {
                    world.suspicion.on_settled();
                }
                (world.is_silent, world.is_listed) = (false, true);
            }
            Move::Read => world.read(self.flaw)?,
            Move::RestoreLedger => {
                spend(&mut world.left.restores)?;
                (world.restored, world.ledger_has_the_erasure) = (world.tick(), false);
            }
            Move::RestoreStore => {
                std::mem::take(&mut world.store_knows).then_some(())?;
                world.now = world.now + SILENCE;
            }
            Move::Restart(at) => {
                spend(&mut world.left.restarts)?;
                world.mirrors[at] = Mirror { life: world.mirrors[at].life + 1, knows: false };
            }
            Move::Ping(at) => world.hear(reply(&world, at), self.flaw)?,
            Move::Delay(at) => {
                spend(&mut world.left.delays)?;
                world.delayed = Some(reply(&world, at));
            }
            Move::Deliver => world.delayed.take().and_then(|reply| world.hear(reply, self.flaw))?,
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(PROMISES, |it, world| !(world.is_behind && world.would_answer(it.flaw))),
            Property::<Self>::sometimes("an old mirror ends a doubt with no ledger", |_, world| {
                world.settled_by == Some(Witness::Mirror) && world.is_silent && world.would_answer(None)
            }),
            Property::<Self>::sometimes("the ledger ends a doubt once both have restarted", |_, world| {
                world.settled_by == Some(Witness::Ledger) && world.met == [1, 1] && world.would_answer(None)
            }),
        ]
    }
}

#[test]
fn a_doubt_about_new_mirrors_ends_only_once_no_forgotten_dismissal_can_matter() {
    for has_two_sites in [false, true] {
        assert_eq!(check(Restarts { has_two_sites, flaw: None }), [""; 0]);
    }
}

#[test]
fn the_search_of_a_doubt_finds_planted_flaws() {
    use Flaw::*;
    let on_one = [AnyMirror, LateReply, AddressAlone, AnyLedger, Unregistered].map(|flaw| (false, flaw));
    let on_two = [StoreInASilence, StoreAfterASilence, NearWitness].map(|flaw| (true, flaw));
    for (has_two_sites, flaw) in on_one.into_iter().chain(on_two) {
        assert!(check(Restarts { has_two_sites, flaw: Some(flaw) }).contains(&PROMISES), "{flaw:?}");
    }
}
