//! Members' updates on their way to the gateways, through failovers, restores, losses, switches and rollbacks.
//!
//! An update is only a batch in one of its member's streams. The roll-out protocol is taken as given, so a gateway always
//! knows which version is active.

mod coordinator;
mod member;
mod storage;

use std::{collections::BTreeMap, ops::Range, time::Duration};

use charter::{BatchId, Cursor, LogCursor, MemberId, MemberSet, StreamId, Version};
use commit::{
    Moment,
    overlay::{Head, Offer, Origin, Wanted},
};
use rand::RngExt;

use self::{
    coordinator::{Coordinator, Stint},
    member::{Changes, Member, STREAMS, count, cursor},
    storage::{Applied, Entry, Ledger, Store},
};
use super::{
    Broken, Flaw, Protocol, Simulation, Tally, agenda::Agenda, ledger::COORDINATORS, promise::require,
};

const LONGEST_STORM_MS: u64 = 40_000;
/// Everything that was submitted or announced in the storm must be served this long after it.
const AFTERMATH_MS: u64 = 20_000;
const TICK_MS: u64 = 200;
const GATEWAYS: usize = 2;
const BANK: MemberId = MemberId(0);
const KEPT_VERSIONS: usize = 3;

#[derive(Debug)]
enum Event {
    /// Members submit, faults strike, operators give orders, and clients ask.
    Weather,
    Tick(usize),
    Reply(Stint, MemberId, Vec<Offer<Changes>>),
    /// It may reach the store long after its writer has gone.
    Put(Stint, Box<Entry>),
    Written(Stint, Box<Head>, bool),
    /// With the leader's seat, and the revision of the head's key, that it is fenced by.
    Announce(Box<Head>, [u64; 2]),
    Poll(usize),
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Party {
    Coordinator(usize),
    Gateway(usize),
    Nobody,
}

/// The chance of each fault, at each turn of the weather or with each message.
struct Climate {
    takeover: f64,
    crash: f64,
    outage: f64,
    gateway_restart: f64,
    late: f64,
    order: f64,
    restore: f64,
    loss: f64,
}

#[derive(Default)]
struct Gateway {
    /// It has none while it is starting.
    head: Option<Head>,
    overlays: BTreeMap<Version, Applied>,
}

struct World {
    agenda: Agenda<Event, Party>,
    flaw: Option<Flaw>,
    climate: Climate,
    /// Those that are written to.
    streams: &'static [StreamId],
    members: Vec<Member>,
    liar: MemberSet,
    /// Every version, with the bank's erasures from before its start that its roster has not heeded.
    versions: BTreeMap<Version, (Origin, Vec<BatchId>)>,
    /// A refresh or a rollback that has yet to be announced.
    order: Option<bool>,
    record: Wanted,
    ledger: Ledger,
    backups: Vec<Ledger>,
    store: Store,
    coordinators: Vec<Coordinator>,
    gateways: Vec<Gateway>,
}

pub(super) fn simulate(Simulation { protocol, flaw, trace }: Simulation, seed: u64) -> Result<Tally, Broken> {
    let streams = if protocol == Protocol::Streams { &STREAMS[..] } else { &STREAMS[..1] };
    let mut world = World::new(Agenda::new(seed, LONGEST_STORM_MS, trace), flaw, streams);
    let party = |event: &Event| match *event {
        Event::Tick(node) | Event::Reply(Stint { node, .. }, ..) | Event::Written(Stint { node, .. }, ..) => {
            Party::Coordinator(node)
        }
        Event::Poll(gateway) => Party::Gateway(gateway),
        Event::Weather | Event::Put(..) | Event::Announce(..) => Party::Nobody,
    };
    while let Some(event) = world.agenda.next(party)
        && world.agenda.now_ms < world.agenda.storm_ms + AFTERMATH_MS
    {
        if trace {
            eprintln!("{:>7} ms  {event:?}", world.agenda.now_ms);
        }
        world.agenda.tally.add("events", 1);
        match event {
            Event::Weather => world.weather()?,
            Event::Tick(node) => world.tick(node)?,
            Event::Reply(stint, member, offers) => world.on_reply(stint, member, offers)?,
            Event::Put(stint, entry) => world.put(stint, *entry),
            Event::Written(stint, head, is_ours) => world.on_written(stint, &head, is_ours),
            Event::Announce(head, fence) => world.announce(*head, fence)?,
            Event::Poll(gateway) => world.poll(gateway)?,
        }
    }
    let is_served = |(id, member): (MemberId, &Member)| member.is_served() || world.liar.contains(id);
    let is_done = (0..).map(MemberId).zip(&world.members).all(is_served);
    // A member may hold up a new version, as it can by not signing. It may not hold up a rollback.
    let is_held = !world.liar.is_empty() && !world.record.is_rollback;
    require(is_done && (world.record.next.is_none() || is_held), Broken::Stuck).map(|()| world.agenda.tally)
}

impl World {
    fn new(mut agenda: Agenda<Event, Party>, flaw: Option<Flaw>, streams: &'static [StreamId]) -> Self {
        let count = agenda.rng.random_range(3..=5);
        // If the store and the ledger both forget a revision, nothing can keep it from being used again.
        let [restore, loss] = if agenda.rng.random_bool(0.6) { [0.1, 0.0] } else { [0.0, 0.03] };
        let climate = Climate {
            takeover: agenda.draw_chance(0.1),
            crash: agenda.draw_chance(0.05),
            outage: agenda.draw_chance(0.05),
            gateway_restart: agenda.draw_chance(0.1),
            late: agenda.draw_chance(0.2),
            order: agenda.draw_chance(0.3),
            restore: agenda.draw_chance(restore),
            loss: agenda.draw_chance(loss),
        };
        let liar = agenda.rng.random_bool(0.4).then(|| MemberId(agenda.rng.random_range(1..count as u8)));
        let origin = Origin {
            version: Version(1),
            members: (0..count).map(|at| format!("member {at}")).collect(),
            bank: BANK,
            cursors: vec![Cursor::default(); count],
            follows_updates: false,
        };
        agenda.add(0, Event::Weather);
        (0..COORDINATORS).for_each(|node| agenda.add(0, Event::Tick(node)));
        (0..GATEWAYS).for_each(|gateway| agenda.add(0, Event::Poll(gateway)));
        let mut world = Self {
            agenda,
            flaw,
            climate,
            streams,
            members: (0..count).map(|_| Member::default()).collect(),
            liar: liar.into_iter().collect(),
            versions: [(Version(1), (origin.clone(), Vec::new()))].into(),
            order: None,
            record: Wanted { active: Some(origin), kept: vec![Version(1)], ..Wanted::default() },
            ledger: Ledger::default(),
            backups: Vec::new(),
            store: Store::default(),
            coordinators: (0..COORDINATORS).map(|_| Coordinator::default()).collect(),
            gateways: (0..GATEWAYS).map(|_| Gateway::default()).collect(),
        };
        world.seize(0);
        world
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    fn now(&self) -> Moment {
        Moment(Duration::from_millis(self.agenda.now_ms))
    }

    fn pick(&mut self, among: Range<usize>) -> usize {
        self.agenda.rng.random_range(among)
    }

    fn active(&self) -> &Origin {
        self.record.active.as_ref().expect("there is a version from the start")
    }

    fn send(&mut self, event: Event) {
        let is_late = self.agenda.strikes(self.climate.late, "late messages");
        let late_ms = if is_late { self.agenda.draw_delay_ms(8_000) } else { 0 };
        let delay_ms = late_ms + self.agenda.rng.random_range(1..50);
        self.agenda.add(delay_ms, event);
    }

    fn weather(&mut self) -> Result<(), Broken> {
        self.agenda.add(TICK_MS, Event::Weather);
        let (member, node) = (self.pick(0..self.members.len()), self.pick(0..COORDINATORS));
        let (gateway, for_ms) = (self.pick(0..GATEWAYS), self.agenda.draw_delay_ms(15_000));
        if self.agenda.strikes(0.8, "updates") {
            let is_erasure = member == BANK.index() && self.agenda.strikes(0.4, "erasures");
            let stream = match self.streams {
                &[only] => only,
                all => all[self.pick(0..all.len())],
            };
            self.members[member].submit(stream, is_erasure);
        }
        if self.agenda.strikes(self.climate.outage, "outages of a member") {
            self.members[member].down_until_ms = self.agenda.now_ms + for_ms;
        }
        if self.agenda.strikes(self.climate.takeover, "takeovers") {
            self.agenda.pause(Party::Coordinator((node + 1) % COORDINATORS), for_ms);
            self.seize(node);
        }
        if self.agenda.strikes(self.climate.crash, "crashes") {
            self.coordinators[node].crash();
        }
        if self.agenda.strikes(self.climate.gateway_restart, "restarts of a gateway") {
            self.gateways[gateway] = Gateway::default();
            self.agenda.pause(Party::Gateway((gateway + 1) % GATEWAYS), for_ms / 4);
        }
        if self.agenda.strikes(self.climate.order, "orders") {
            self.order = Some(self.agenda.rng.random_bool(0.5));
        }
        self.backups.push(self.ledger.clone());
        if self.agenda.strikes(self.climate.restore, "restores") {
            let backup = self.pick(0..self.backups.len());
            self.ledger = self.backups[backup].clone();
        }
        if self.ledger.head.revision.0 > 0 && self.agenda.strikes(self.climate.loss, "entries lost") {
            let revision = self.agenda.rng.random_range(1..=self.ledger.head.revision.0);
            self.store.lose(revision);
        }
        if !self.coordinators.iter().any(|coordinator| coordinator.leads(&self.ledger)) {
            self.seize(node);
        }
        self.acknowledge();
        self.gateways.iter().try_for_each(|gateway| self.check_answer(gateway))
    }

    /// As an embedder does, when every gateway that is up serves an update.
    fn acknowledge(&mut self) {
        let version = self.active().version;
        for (at, member) in self.members.iter_mut().enumerate() {
            let live = self.gateways.iter().filter(|gateway| gateway.head.is_some());
            let served = live.map(|gateway| {
                // A member that is behind counts as missing, and nothing more of its log is declared served.
                let is_served =
                    |it: &&Applied| ![BANK, MemberId(at as u8)].iter().any(|&id| it.behind.contains(id));
                let overlay = gateway.overlays.get(&version).filter(is_served);
                overlay.map_or(LogCursor::EMPTY, |overlay| overlay.cursors[at].clone())
            });
            let everywhere = cursor(|stream| served.clone().map(|it| count(&it, stream)).min().unwrap_or(0));
            member.acknowledged = member.acknowledged.union(&everywhere);
        }
    }

    fn check_answer(&self, gateway: &Gateway) -> Result<(), Broken> {
        let (origin, unheeded) = &self.versions[&self.active().version];
        let Some(overlay) = gateway.overlays.get(&origin.version) else { return Ok(()) };
        let behind = if self.has(Flaw::IgnoredFloor) { MemberSet::EMPTY } else { overlay.behind };
        if behind.contains(BANK) {
            return Ok(());
        }
        for (member, (state, cursor)) in (0..).map(MemberId).zip(self.members.iter().zip(&overlay.cursors)) {
            require(
                behind.contains(member) || cursor.covers(&state.acknowledged),
                Broken::UpdateLost { member },
            )?;
        }
        let bank = &self.members[BANK.index()];
        let is_due =
            |at: &&BatchId| !origin.cursors[BANK.index()].log.contains(**at) || unheeded.contains(at);
        let mut due = bank.erasures.iter().filter(|&&at| bank.acknowledged.contains(at)).filter(is_due);
        require(due.all(|at| overlay.erasures.contains(at)), Broken::ErasureUndone)
    }

    fn poll(&mut self, at: usize) -> Result<(), Broken> {
        self.agenda.add(TICK_MS, Event::Poll(at));
        let Gateway { head, overlays } = &self.gateways[at];
        let mut head = head.clone().unwrap_or_default().or_later(self.ledger.head.clone());
        let newest = self.record.next.as_ref().unwrap_or(self.active()).version;
        if !overlays.contains_key(&newest) && !self.has(Flaw::HeadFromLedgerAlone) {
            head = head.or_later(self.store.newest());
        }
        let (gateway, wanted) = (&mut self.gateways[at], self.record.active.iter().chain(&self.record.next));
        let mut overlays = BTreeMap::new();
        for origin in wanted {
            let known =
                gateway.overlays.get(&origin.version).filter(|_| gateway.head.as_ref() == Some(&head));
            let Some(overlay) = known.cloned().map(Ok).or_else(|| self.store.read(origin, &head)) else {
                self.ledger.has_report = true;
                return Ok(());
            };
            overlays.insert(origin.version, overlay?);
        }
        self.store.require_one_meaning(&head)?;
        *gateway = Gateway { head: Some(head), overlays };
        Ok(())
    }
}
