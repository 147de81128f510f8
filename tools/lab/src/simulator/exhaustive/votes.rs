//! One switch, with the real [`Lease`] at a gateway and the real [`Booth`] at each mirror.
//!
//! Other gateways do all that the rule allows: they pass on any word that a mirror has had, and serve the new version as soon as
//! two voters have closed. The real one must serve the new version no sooner, and the old one no later.
//!
//! Any step may come at any time or never, so a node may be frozen or cut off, and a site lost, at no cost to the budget.
//! The clock moves only where something depends on the order: at a restore, when a lease's time passes, and when the new
//! version is first seen. [`super::rollout`] searches how the leader learns that every gateway has yielded.

use std::{sync::Arc, time::Duration};

use charter::{Contents, Digest, Manifest, Publication, RunId, Version};
use commit::{
    Job, Moment, Order, Phase, Record, Run,
    overlay::Head,
    rollout::{
        Disbelief, Lease, Reading, StoredCopy,
        votes::{Begun, Booth, Vote, Voter},
        with_slack,
    },
};
use stateright::{Model, Property};

use super::{PROMISES, check};

const LEASE: Duration = Duration::from_secs(60);
const INSTANT: Duration = Duration::from_millis(1);
const OLD: Option<Version> = Some(Version(1));
const NEW: Option<Version> = Some(Version(2));

#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    /// The leader activates the version while both votes may be open.
    ActivationWithOpenVotes,
    /// A gateway serves the new version once one mirror's vote has closed.
    OneVoteBegins,
    /// A gateway takes the ledger's word alone for a decided switch.
    LedgerAloneAfterTheDecision,
    /// A mirror keeps its token on its disk, which may be put back to an old image.
    TokenOnDisk,
    /// The leader closes the votes before the bank's store has the decision.
    ClosedBeforeTheCopy,
    /// The leader does not look whether the ledger still has the decision once the store has it.
    NoSecondLook,
}

struct Switch {
    /// How many mirrors answer as the switch begins.
    voters: usize,
    faults: u8,
    flaw: Option<Flaw>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct World {
    now: Moment,
    ledger: Arc<Record>,
    /// Every record that the ledger has had.
    backups: Vec<Arc<Record>>,
    restored: Moment,
    copy: Arc<Record>,
    leader: Leader,
    mirrors: [Booth; 3],
    /// The mirrors that the leader would choose as voters.
    voters: [usize; 2],
    /// The word that has closed a vote, which another gateway may have heard.
    word: Option<Begun>,
    gateway: Gateway,
    /// A reply that is long on its way.
    delayed: Option<Reply>,
    /// When a request arrived just after the new version could first have been seen.
    seen: Option<Moment>,
    faults: u8,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Leader {
    record: Arc<Record>,
    is_copied: bool,
    /// The word that closes the votes, and when the leader first had it.
    closing: Option<(Begun, Moment)>,
    has_closed_one: bool,
}

#[derive(Clone, Debug, PartialEq, Hash)]
struct Gateway {
    lease: Lease,
    copy: Option<StoredCopy>,
}

#[derive(Clone, Debug, PartialEq, Hash)]
enum Reply {
    Record(Arc<Record>, Reading),
    Vote(Voter, Moment, Box<Vote>),
}

/// Whom the gateway asks.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Call {
    Ledger,
    Voter(usize),
}

#[derive(Clone, Debug, PartialEq)]
enum Move {
    Ask(Call),
    Deliver,
    Lead,
    Close(usize),
    PassOn(usize),
    Strike(Fault),
}

#[derive(Clone, Debug, PartialEq)]
enum Fault {
    Delay(Call),
    Restore(usize),
    /// On whatever disk.
    RestartMirror(usize),
    RestartGateway,
    TakeOver,
    /// The switch is put off, and one of its voters will be another mirror the next time.
    Postpone,
    PassALease,
}

impl World {
    fn new(voters: usize, faults: u8) -> Self {
        let mut record = Record::default();
        for number in 1..=2 {
            let run = RunId(number);
            let manifest =
                Manifest { contents: Contents { run, ..Contents::default() }, ..Manifest::default() };
            record.start(Run::new(&Order::new(run, Job::Refresh), Digest::default(), 0));
            record.announce(Publication { version: Version(number), manifest, ..Publication::default() });
            if number == 1 {
                record.activate(1, LEASE);
            }
        }
        let (record, now) = (Arc::new(record), Moment(INSTANT));
        let copy = Some(StoredCopy { record: Record::clone(&record), asked: now });
        let mut world = Self {
            now,
            ledger: record.clone(),
            backups: vec![record.clone()],
            restored: Moment::default(),
            copy: record.clone(),
            leader: Leader { record, is_copied: true, closing: None, has_closed_one: false },
            mirrors: [0, 1, 2].map(|at| Booth::new(first_token(at))),
            voters: [0, voters - 1],
            word: None,
            gateway: Gateway { lease: Lease::new(LEASE), copy },
            delayed: None,
            seen: None,
            faults,
        };
        while !world.gateway.lease.covers(now) {
            let reply = world.ask(Call::Ledger).expect("the ledger answers");
            world.deliver(reply, None);
        }
        world
    }

    /// Returns a moment after all that has happened, and before all that will.
    fn tick(&mut self) -> Moment {
        let between = self.now + INSTANT;
        self.now = between + INSTANT;
        between
    }

    fn ask(&mut self, call: Call) -> Option<Reply> {
        let Call::Voter(nth) = call else {
            // A gateway registers only once it has believed a record.
            let renewed_at = self.gateway.lease.version().map(|_| self.now);
            let read = Reading { began: self.now, unbroken_since: self.restored, renewed_at };
            return Some(Reply::Record(self.ledger.clone(), read));
        };
        let (voter, begun) = self.gateway.lease.ballot()?.question(nth)?;
        let vote = self.booth(&voter).vote(voter.token, begun);
        Some(Reply::Vote(voter, self.now, vote.into()))
    }

    fn booth(&mut self, voter: &Voter) -> &mut Booth {
        &mut self.mirrors[voter.address.parse::<usize>().expect("a mirror's address is its number")]
    }

    fn deliver(&mut self, reply: Reply, flaw: Option<Flaw>) {
        let Gateway { lease, copy } = &mut self.gateway;
        match reply {
            Reply::Record(mut record, read) => {
                if flaw == Some(Flaw::LedgerAloneAfterTheDecision) && record.phase() == Some(Phase::Decided) {
                    Arc::make_mut(&mut record).serving.next.iter_mut().for_each(|next| next.voters = None);
                }
                let Some(record) = lease.in_light_of_the_votes(&record, read.began) else { return };
                if lease.observe(&record, read, copy.take().as_ref()) == Err(Disbelief::NeedsCopy) {
                    *copy = Some(StoredCopy { record: Record::clone(&self.copy), asked: self.now });
                }
            }
            Reply::Vote(voter, sent, vote) => {
                let alleged = vote.begun.as_ref().filter(|_| flaw == Some(Flaw::OneVoteBegins));
                for voter in alleged.map_or(vec![voter], |begun| begun.voters.to_vec()) {
                    if let Some((_, record, read)) = lease.on_vote(&voter, sent, Vote::clone(&vote), self.now)
                    {
                        lease.observe(&record, read, None).expect("it follows on from the last record");
                    }
                }
            }
        }
    }

    /// Fails, as a compare-and-swap does, unless the ledger has the leader's record.
    fn write(&mut self, change: impl FnOnce(&mut Record)) -> Option<()> {
        (self.ledger == self.leader.record && !self.ledger.is_behind(&self.copy)).then_some(())?;
        let mut record = Record { sequence: self.ledger.sequence + 1, ..Record::clone(&self.ledger) };
        change(&mut record);
        self.ledger = Arc::new(record);
        self.backups.push(self.ledger.clone());
        self.leader =
            Leader { record: self.ledger.clone(), is_copied: false, closing: None, has_closed_one: false };
        Some(())
    }

    fn lead(&mut self, flaw: Option<Flaw>) -> Option<()> {
        let Leader { record, is_copied, closing, has_closed_one } = self.leader.clone();
        let is_hasty = flaw == Some(Flaw::ClosedBeforeTheCopy) && record.phase() == Some(Phase::Decided);
        if !is_copied && !is_hasty {
            self.leader.is_copied = true;
            if record.sequence >= self.copy.sequence {
                self.copy = record;
            }
            return Some(());
        }
        match (record.phase()?, closing) {
            (Phase::Announced, _) => {
                let chosen = self.voters;
                let mut voter = |at: usize| Voter {
                    address: at.to_string(),
                    token: self.mirrors[at].vote(0, None).token,
                };
                let voters = chosen.map(&mut voter);
                self.write(|record| record.begin_switch(Some(voters)))
            }
            (Phase::Switching, _) => {
                let lease = &self.gateway.lease;
                let has_yielded = lease.registration(None).yielded_at == Some(record.sequence);
                (has_yielded || lease.version().is_none()).then_some(())?;
                self.write(|record| record.enter(Phase::Yielded))
            }
            (Phase::Yielded, _) => self.write(|record| record.enter(Phase::Decided)),
            (Phase::Decided, None) => {
                (self.ledger == record || flaw == Some(Flaw::NoSecondLook)).then_some(())?;
                self.leader.closing = Some((Begun::of(&record, Head::default(), LEASE)?, self.now));
                Some(())
            }
            (Phase::Decided, Some((_, since))) => {
                let has_waited = self.now.since(since) >= with_slack(LEASE);
                (has_closed_one || has_waited || flaw == Some(Flaw::ActivationWithOpenVotes)).then_some(())?;
                self.write(|record| record.activate(1, LEASE))
            }
        }
    }

    fn strike(&mut self, fault: Fault, flaw: Option<Flaw>) -> Option<()> {
        self.faults -= 1;
        match fault {
            Fault::Delay(call) => self.delayed = Some(self.ask(call)?),
            Fault::Restore(backup) => {
                (self.ledger, self.restored) = (self.backups[backup].clone(), self.tick())
            }
            Fault::RestartMirror(at) => {
                let random =
                    if flaw == Some(Flaw::TokenOnDisk) { 0 } else { 10 + 10 * u64::from(self.faults) };
                self.mirrors[at] = Booth::new(first_token(at) + random);
            }
            Fault::RestartGateway => {
                (self.gateway, self.delayed) = (Gateway { lease: Lease::new(LEASE), copy: None }, None);
            }
            Fault::TakeOver => {
                self.leader.record = self.ledger.clone();
                self.write(|_| ())?;
            }
            Fault::Postpone => {
                (self.leader.record.phase() == Some(Phase::Switching) && self.leader.is_copied)
                    .then_some(())?;
                self.voters = [1, 2];
                self.write(|record| record.enter(Phase::Announced))?;
            }
            Fault::PassALease => self.now = self.now + with_slack(LEASE),
        }
        Some(())
    }

    fn close(&mut self, nth: usize, begun: Begun) {
        let voter = begun.voters[nth].clone();
        self.word = self.booth(&voter).vote(voter.token, Some(begun)).begun.or(self.word.take());
    }

    fn may_be_served(&mut self) -> bool {
        let voters = self.word.clone().map(|it| it.voters);
        self.ledger.serving.version() == NEW
            || voters.is_some_and(|both| both.iter().all(|it| self.booth(it).vote(0, None).token != it.token))
    }

    fn keeps_the_order(&self) -> bool {
        let lease = &self.gateway.lease;
        match self.seen {
            Some(arrived) => lease.version() != OLD || !lease.covers(arrived),
            None => lease.version() != NEW,
        }
    }
}

fn first_token(mirror: usize) -> u64 {
    100 * (mirror as u64 + 1)
}

impl Model for Switch {
    type State = World;
    type Action = Move;

    fn init_states(&self) -> Vec<World> {
        vec![World::new(self.voters, self.faults)]
    }

    fn actions(&self, world: &World, moves: &mut Vec<Move>) {
        let calls = [Call::Ledger, Call::Voter(0), Call::Voter(1)];
        moves.extend(calls.map(Move::Ask).into_iter().chain([Move::Deliver, Move::Lead]));
        moves.extend((0..2).flat_map(|nth| [Move::Close(nth), Move::PassOn(nth)]));
        if world.faults > 0 {
            let delays = calls.into_iter().filter(|_| world.delayed.is_none()).map(Fault::Delay);
            let restores = (0..world.backups.len()).map(Fault::Restore);
            let restarts = [Fault::RestartMirror(0), Fault::RestartMirror(1), Fault::RestartGateway];
            let others = [Fault::TakeOver, Fault::Postpone, Fault::PassALease];
            moves.extend(delays.chain(restores).chain(restarts).chain(others).map(Move::Strike));
        }
    }

    fn next_state(&self, world: &World, chosen: Move) -> Option<World> {
        let mut world = world.clone();
        match chosen {
            Move::Ask(call) => world.ask(call).map(|reply| world.deliver(reply, self.flaw))?,
            Move::Deliver => world.delayed.take().map(|reply| world.deliver(reply, self.flaw))?,
            Move::Lead => world.lead(self.flaw)?,
            Move::Close(nth) => {
                world.close(nth, world.leader.closing.clone()?.0);
                world.leader.has_closed_one = true;
            }
            Move::PassOn(nth) => world.close(nth, world.word.clone()?),
            Move::Strike(fault) => world.strike(fault, self.flaw)?,
        }
        if world.seen.is_none() && world.may_be_served() {
            world.seen = Some(world.tick());
        }
        Some(world)
    }

    fn properties(&self) -> Vec<Property<Self>> {
        vec![
            Property::<Self>::always(PROMISES, |_, world| world.keeps_the_order()),
            Property::<Self>::sometimes("the gateway switches before the ledger does", |_, world| {
                let lease = &world.gateway.lease;
                world.ledger.serving.version() == OLD && lease.version() == NEW && lease.covers(world.now)
            }),
            Property::<Self>::sometimes("it is activated though no vote has closed", |_, world| {
                world.ledger.serving.version() == NEW && world.word.is_none()
            }),
        ]
    }
}

#[test]
fn no_version_goes_back_through_any_one_fault_in_a_switch() {
    assert_eq!(check(Switch { voters: 2, faults: 1, flaw: None }), [""; 0]);
}

#[test]
fn no_version_goes_back_through_any_one_fault_in_a_switch_with_one_voter() {
    assert_eq!(check(Switch { voters: 1, faults: 1, flaw: None }), [""; 0]);
    for flaw in [Flaw::ActivationWithOpenVotes, Flaw::TokenOnDisk, Flaw::NoSecondLook] {
        assert!(check(Switch { voters: 1, faults: 1, flaw: Some(flaw) }).contains(&PROMISES), "{flaw:?}");
    }
}

#[test]
#[ignore = "takes minutes"]
fn no_version_goes_back_through_any_two_faults_in_a_switch() {
    for voters in [1, 2] {
        assert_eq!(check(Switch { voters, faults: 2, flaw: None }), [""; 0]);
    }
}

#[test]
fn the_search_of_a_switch_finds_planted_flaws() {
    use Flaw::*;
    for flaw in [
        ActivationWithOpenVotes,
        OneVoteBegins,
        LedgerAloneAfterTheDecision,
        TokenOnDisk,
        ClosedBeforeTheCopy,
        NoSecondLook,
    ] {
        assert!(check(Switch { voters: 2, faults: 1, flaw: Some(flaw) }).contains(&PROMISES), "{flaw:?}");
    }
}
