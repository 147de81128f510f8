//! One gateway and one honest member with a steady feed, while the coordinator and the member's store come and go, and
//! an embedder retires.

use std::{collections::BTreeMap, time::Duration};

use charter::{LogCursor, MemberId, Row, ServingTerms};
use commit::{
    Moment,
    overlay::Head,
    presence::{Applied, Backlog, Listing, Reply, Stay, Stays, Timers, tag_of},
    view::{HeldBacklog, Told},
};
use rand::RngExt;

use super::{
    Broken, Flaw, Simulation, Tally,
    agenda::Agenda,
    promise::require,
    viewer::{Gateway, ROWS, Snapshot, VERSION},
};

const MEMBER: MemberId = MemberId(0);
const LONGEST_STORM_MS: u64 = 60_000;
const TICK_MS: u64 = 100;

#[derive(Debug)]
enum Event {
    Tick,
    Reply(usize, Reply),
    Listed(LogCursor, Listing),
    Weather,
}

#[derive(Default)]
struct Embedder {
    /// For each entry that it knows of, from when it counts that as waiting.
    arrivals_ms: Vec<u64>,
    read_ms: u64,
    is_cut_from_store: bool,
    has_retired: bool,
}

struct World {
    agenda: Agenda<Event, bool>,
    flaw: Option<Flaw>,
    timers: Timers,
    gateway: Gateway,
    applied: LogCursor,
    /// Each entry's row, and when it was acknowledged. The last row is never updated.
    log: Vec<(u32, u64)>,
    embedders: [Embedder; 2],
    has_coordinator: bool,
    /// Since when every embedder that has not retired has had its store.
    well_since_ms: Option<u64>,
}

pub(super) fn simulate(Simulation { flaw, trace, .. }: Simulation, seed: u64) -> Result<Tally, Broken> {
    let timers = Timers::new(&ServingTerms { lease_seconds: 5, ..ServingTerms::default() });
    let mut world = World {
        agenda: Agenda::new(seed, LONGEST_STORM_MS, trace),
        flaw,
        timers,
        gateway: Gateway::leased(1, timers),
        applied: LogCursor::EMPTY,
        log: Vec::new(),
        embedders: Default::default(),
        has_coordinator: true,
        well_since_ms: Some(0),
    };
    world.agenda.add(0, Event::Tick);
    world.agenda.add(0, Event::Weather);
    while let Some(event) = world.agenda.next(|_| false).filter(|_| world.agenda.is_stormy()) {
        if trace {
            eprintln!("{:>7} ms  {event:?}", world.agenda.now_ms);
        }
        let now = at(world.agenda.now_ms);
        match event {
            Event::Tick => world.tick(),
            Event::Reply(from, reply) => {
                world.gateway.tell(now).on_reply(MEMBER, &from.to_string(), Told::default(), &reply, now)
            }
            Event::Listed(cursor, listing) => {
                let HeldBacklog { load, backlog, .. } = world.held();
                let mut backlog = Backlog::clone(&backlog);
                backlog.extend(applied(&cursor), &listing);
                world.gateway.tell(now).on_backlog(load, MEMBER, backlog);
            }
            Event::Weather => world.change_weather(),
        }
        world.request()?;
    }
    Ok(world.agenda.tally)
}

fn applied(cursor: &LogCursor) -> Applied<'_> {
    Applied { cursor, rows: ROWS, numbering: 0 }
}

fn at(ms: u64) -> Moment {
    Moment(Duration::from_millis(ms))
}

impl World {
    fn held(&self) -> HeldBacklog<Snapshot> {
        self.gateway.viewer.backlog(VERSION, MEMBER).expect("the version is loaded")
    }

    fn change_weather(&mut self) {
        let (now_ms, rng) = (self.agenda.now_ms, &mut self.agenda.rng);
        self.has_coordinator = rng.random_bool(0.3);
        self.embedders.iter_mut().for_each(|it| it.is_cut_from_store = rng.random_bool(0.4));
        self.embedders[1].has_retired |= rng.random_bool(0.1);
        let is_well = self.embedders.iter().all(|it| it.has_retired || !it.is_cut_from_store);
        self.well_since_ms = self.well_since_ms.or(Some(now_ms)).filter(|_| is_well);
        let after_ms = rng.random_range(1..12_000);
        self.agenda.add(after_ms, Event::Weather);
    }

    fn tick(&mut self) {
        let now_ms = self.agenda.now_ms;
        let addresses = [0, 1].map(|it| it.to_string());
        let listed = &addresses[..2 - usize::from(self.embedders[1].has_retired)];
        if self.embedders[1].has_retired {
            let known = if self.flaw == Some(Flaw::RetiredHasNoSay) {
                0
            } else {
                self.embedders[1].arrivals_ms.len()
            };
            let mut stays = Stays::default();
            stays.end(Stay { unix_ms: 0, tag: tag_of("1"), random: 0 }, &LogCursor::converted(known as u64));
            self.gateway.tell(at(now_ms)).on_stays(MEMBER, &stays, at(now_ms));
        }
        self.gateway.tell(at(now_ms)).on_directory(MEMBER, listed, &Stays::default(), at(now_ms));
        for from in 0..listed.len() {
            self.follow_log(from);
            self.ping(from);
        }
        self.agenda.add(TICK_MS, Event::Tick);
    }

    fn follow_log(&mut self, from: usize) {
        let (now_ms, embedder) = (self.agenda.now_ms, &mut self.embedders[from]);
        if embedder.is_cut_from_store {
            return;
        }
        let since_ms = if self.flaw == Some(Flaw::WaitFromSighting) { now_ms } else { embedder.read_ms };
        embedder.arrivals_ms.resize(self.log.len(), since_ms);
        embedder.read_ms = now_ms;
        if self.has_coordinator {
            self.applied = LogCursor::converted(self.log.len() as u64);
            self.gateway.apply(
                Snapshot { revision: 0, cursor: self.applied.clone() },
                &Head::default(),
                at(now_ms),
            );
        }
        if self.agenda.rng.random_bool(0.02) {
            self.log.push((self.agenda.rng.random_range(0..ROWS - 1), now_ms));
            embedder.arrivals_ms.push(now_ms);
        }
    }

    fn ping(&mut self, from: usize) {
        let (now, embedder, limit) = (at(self.agenda.now_ms), &self.embedders[from], self.timers.staleness);
        let waited = |position: u64| {
            embedder.arrivals_ms.get(position as usize).map_or(Duration::ZERO, |&ms| now.since(at(ms)))
        };
        let listed = self.held().backlog.reach(applied(&self.applied)).position();
        let reply = Reply {
            sent: now,
            stands_by: Vec::from_iter((waited(listed) <= limit).then_some(VERSION)),
            overdue: BTreeMap::from_iter(
                (waited(self.applied.position()) > limit).then_some((VERSION, LogCursor::converted(listed))),
            ),
            unseen: now.since(at(embedder.read_ms)),
            cursor: LogCursor::converted(embedder.arrivals_ms.len() as u64),
            ..Reply::default()
        };
        let took_ms = self.agenda.rng.random_range(1..TICK_MS);
        if waited(listed) > limit / 2 {
            let through = embedder.arrivals_ms.len();
            let changed = self.log[listed as usize..through].iter().map(|&(row, _)| row).collect();
            let listing =
                Listing { through: LogCursor::converted(through as u64), changed, ..Listing::default() };
            self.agenda.add(took_ms, Event::Listed(self.applied.clone(), listing));
        }
        self.agenda.add(took_ms, Event::Reply(from, reply));
    }

    fn request(&mut self) -> Result<(), Broken> {
        let now = at(self.agenda.now_ms);
        let view = self.gateway.outlook(now).view(now).ok();
        let backlog = view.as_ref().and_then(|it| it.partly.first()).map(|it| &*it.backlog);
        let is_present = |row| {
            let is_spared = |backlog: &Backlog| match self.flaw {
                Some(Flaw::IgnoredBacklog) => true,
                Some(Flaw::OverdueDisownsAll) => false,
                _ => !backlog.concerns(Row(row)),
            };
            view.as_ref().is_some_and(|it| it.missing.is_empty()) && backlog.is_none_or(is_spared)
        };
        let Timers { staleness, limit, recovery, .. } = self.timers;
        let mut waiting = self.log[self.applied.position() as usize..].iter();
        let is_stale = waiting.any(|&(row, ms)| now.since(at(ms)) > staleness + limit && is_present(row));
        require(!is_stale, Broken::UpdateLost { member: MEMBER })?;
        let is_well = self.well_since_ms.is_some_and(|ms| now.since(at(ms)) > recovery);
        require(!is_well || is_present(ROWS - 1), Broken::WronglyMissing { member: MEMBER })?;
        self.agenda.tally.add("answers beside a backlog", u64::from(backlog.is_some()));
        Ok(())
    }
}
