//! One gateway that is paused and cut off, while a member's two embedders go on reporting updates as served.
//!
//! Some other gateway always has every update, and relays what the leader declares, so only this one is waited for.
//! Each entry holds one update, so a revision is also a position.

use std::time::Duration;

use charter::{CursorSet, LogCursor, MemberId, Revision, ServingTerms};
use commit::{
    Floor, Floors, Moment,
    overlay::{Head, Summary},
    presence::{Reply, Timers},
    rollout::{RENEWAL, Registration, Rollout, Sighting, StoredCopy},
    view::{self, Need, Told},
};
use rand::RngExt;

use super::{
    Broken, Flaw, Simulation, Tally,
    agenda::Agenda,
    promise::require,
    viewer::{self, BANK as MEMBER, Snapshot, VERSION},
};

const LEASE: Duration = Duration::from_secs(5);
const LONGEST_STORM_MS: u64 = 60_000;
const LONGEST_TROUBLE_MS: u64 = 9_000;
/// How long after the storm every update must be reported, and the gateway must be answering.
const AFTERMATH_MS: u64 = 8_000;
const POLL_MS: u64 = 100;
/// Under [`Flaw::OnlyHeardGateways`], how long an embedder waits for a silent gateway.
const SILENCE_MS: u64 = 3_000;

#[derive(Debug)]
enum Event {
    /// The gateway begins to read the record, ...
    Read,
    /// ... has it, and may read the heads in the ledger and the store, ...
    RecordRead(Box<view::Read>),
    /// ... and takes in those that it needs.
    HeadRead {
        read: Box<view::Read>,
        heads: [u64; 2],
        asked: Moment,
        unbroken_since: Moment,
    },
    Write,
    WriteLands {
        began: Moment,
        floor: Box<Floor>,
    },
    Written {
        began: Moment,
    },
    Poll,
    Applied {
        head: u64,
    },
    Ping {
        embedder: usize,
    },
    Request,
    /// The leader stores an entry.
    Update,
    /// The leader announces the store's newest entry, and reads the head, ...
    Look,
    /// ... lists the gateways, ...
    List {
        head: u64,
        began: Moment,
    },
    /// ... and declares the head served.
    Declare {
        head: u64,
        /// What the ledger had as served when the leader read it.
        over: u64,
    },
    /// The other gateway tells an embedder what has been declared.
    Relay {
        embedder: usize,
        served: u64,
    },
    Weather,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
enum Party {
    Gateway,
    Leader,
    Others,
}

#[derive(Clone, Default)]
struct Ledger {
    /// The gateway's floor, and the revision at which it was written.
    registration: Option<(Floor, i64)>,
    writes: i64,
    announced: u64,
    served: u64,
}

#[derive(Default)]
struct Embedder {
    told: Floor,
    /// When the gateway's last ping came, and how far it had got.
    heard: Option<(u64, u64)>,
    /// Until when the gateway cannot reach it.
    cut_until_ms: u64,
}

struct Gateway {
    node: viewer::Gateway,
    applied: u64,
    /// Until when it cannot reach the ledger, cannot write to it, and cannot read the store.
    cut_until_ms: u64,
    mute_until_ms: u64,
    stalled_until_ms: u64,
}

struct Scene {
    agenda: Agenda<Event, Party>,
    flaw: Option<Flaw>,
    ledger: Ledger,
    backup: Ledger,
    /// When the ledger was last restored, which breaks every connection to it.
    restored: Moment,
    /// The newest entry in the bank's store.
    stored: u64,
    rollout: Rollout,
    gateway: Gateway,
    embedders: [Embedder; 2],
    /// The most that either embedder has reported as served.
    reported: u64,
}

fn head(revision: u64) -> Head {
    let summary =
        Summary { floors: [(MEMBER.into(), CursorSet::converted(revision))].into(), ..Summary::default() };
    Head { revision: Revision(revision), summary, ..Head::default() }
}

pub(super) fn simulate(Simulation { flaw, trace, .. }: Simulation, seed: u64) -> Result<Tally, Broken> {
    let mut scene = Scene::new(Agenda::new(seed, LONGEST_STORM_MS, trace), flaw);
    let party = |event: &Event| match event {
        Event::Update | Event::Look | Event::List { .. } | Event::Declare { .. } => Party::Leader,
        Event::WriteLands { .. } | Event::Relay { .. } | Event::Weather => Party::Others,
        _ => Party::Gateway,
    };
    while let Some(event) = scene.agenda.next(party)
        && scene.agenda.now_ms < scene.agenda.storm_ms + AFTERMATH_MS
    {
        if trace {
            eprintln!("{:>7} ms  {event:?}", scene.agenda.now_ms);
        }
        scene.agenda.tally.add("events", 1);
        scene.apply(event)?;
    }
    require(scene.answers() && scene.reported == scene.stored, Broken::Stuck).map(|()| scene.agenda.tally)
}

impl Scene {
    fn new(mut agenda: Agenda<Event, Party>, flaw: Option<Flaw>) -> Self {
        use Event::*;
        let pings = [0, 1].map(|embedder| Ping { embedder });
        for event in [Weather, Read, Write, Poll, Request, Update, Look].into_iter().chain(pings) {
            agenda.add(0, event);
        }
        let mut rollout = Rollout::new(LEASE);
        rollout.founded = Some(Moment::default());
        let gateway = Gateway {
            node: viewer::Gateway::started(
                1,
                Timers { lease: LEASE, ..Timers::new(&ServingTerms::default()) },
            ),
            applied: 0,
            cut_until_ms: 0,
            mute_until_ms: 0,
            stalled_until_ms: 0,
        };
        let (ledger, backup, restored, stored, embedders, reported) = Default::default();
        Self { agenda, flaw, ledger, backup, restored, stored, rollout, gateway, embedders, reported }
    }

    fn now(&self) -> Moment {
        Moment(self.agenda.now())
    }

    fn has(&self, flaw: Flaw) -> bool {
        self.flaw == Some(flaw)
    }

    /// A message is usually prompt, and in the storm now and then very late.
    fn send(&mut self, event: Event) {
        let is_late = self.agenda.strikes(0.02, "late messages");
        let after_ms = self.agenda.draw_delay_ms(if is_late { 3_000 } else { 20 });
        self.agenda.add(after_ms + 1, event);
    }

    fn answers(&mut self) -> bool {
        let now = self.now();
        self.gateway.node.outlook(now).served(now).is_ok()
    }

    fn apply(&mut self, event: Event) -> Result<(), Broken> {
        let (now, now_ms) = (self.now(), self.agenda.now_ms);
        let (is_cut, renewal_ms) = (now_ms < self.gateway.cut_until_ms, RENEWAL.as_millis() as u64);
        match event {
            Event::Read => self.send(Event::RecordRead(Box::new(self.gateway.node.viewer.begin_read(now)))),
            Event::RecordRead(_) if is_cut => self.agenda.add(POLL_MS, Event::Read),
            Event::RecordRead(read) => {
                let heads = match self.flaw {
                    Some(Flaw::NoHeadAfterLapse) => [0, 0],
                    Some(Flaw::HeadFromLedgerAlone) => [self.ledger.announced; 2],
                    _ => [self.ledger.announced, self.stored],
                };
                self.send(Event::HeadRead { read, heads, asked: now, unbroken_since: self.restored });
            }
            Event::HeadRead { mut read, heads: [announced, stored], asked, unbroken_since } => {
                let record = self.gateway.node.record;
                while let Err(need) =
                    self.gateway.node.tell(now).on_record(&read, record, unbroken_since, now)
                {
                    match need {
                        Need::Copy => read.copy = Some(StoredCopy { record: record.clone(), asked: now }),
                        Need::Head => read.head = Some(head(announced)),
                        Need::StoredHead => read.stored_head = Some((head(stored), asked)),
                        Need::NewKey | Need::Belief(_) => unreachable!("the record never changes"),
                    }
                }
                self.agenda.add(renewal_ms, Event::Read);
            }
            Event::Write => {
                let mut floor = self.gateway.node.viewer.status(now).floor;
                if self.has(Flaw::UnkeptFloor) {
                    floor.raise_to(&head(self.ledger.announced));
                }
                self.send(Event::WriteLands { began: now, floor: Box::new(floor) });
            }
            Event::WriteLands { .. } if is_cut || now_ms < self.gateway.mute_until_ms => {
                self.agenda.add(POLL_MS, Event::Write)
            }
            Event::WriteLands { began, floor } => {
                self.ledger.writes += 1;
                self.ledger.registration = Some((*floor, self.ledger.writes));
                self.send(Event::Written { began });
            }
            Event::Written { began } => {
                self.gateway.node.tell(now).on_registered(began, now);
                self.agenda.add(renewal_ms, Event::Write);
            }
            Event::Poll if is_cut => self.agenda.add(POLL_MS, Event::Poll),
            Event::Poll => {
                let viewer = self.gateway.node.tell(now);
                viewer.on_head(&head(self.ledger.announced), now, now);
                viewer.on_served(&head(self.ledger.served), None, now);
                viewer.on_pulse(Some(now_ms as i64), VERSION, now, self.restored, now);
                let stalled_ms = self.gateway.stalled_until_ms.saturating_sub(now_ms);
                self.agenda.add(stalled_ms + 1, Event::Applied { head: self.ledger.announced });
            }
            Event::Applied { head: revision } => {
                self.gateway.applied = self.gateway.applied.max(revision);
                let applied = self.gateway.applied;
                let snapshot = Snapshot { revision: applied, cursor: LogCursor::converted(applied) };
                self.gateway.node.apply(snapshot, &head(revision), now);
                self.agenda.add(POLL_MS, Event::Poll);
            }
            Event::Ping { embedder: at } => {
                let embedder = &mut self.embedders[at];
                if now_ms >= embedder.cut_until_ms {
                    embedder.heard = Some((now_ms, self.gateway.applied));
                    embedder.told.remember(self.gateway.node.viewer.floors().shared());
                    let told = Told { floor: Some(embedder.told.clone()), ..Told::default() };
                    let reply = Reply { sent: now, stands_by: vec![VERSION], ..Reply::default() };
                    self.gateway.node.tell(now).on_reply(MemberId(0), &at.to_string(), told, &reply, now);
                }
                self.agenda.add(POLL_MS, Event::Ping { embedder: at });
            }
            Event::Request => {
                self.reported = self.embedders.iter().map(|it| self.report(it)).fold(self.reported, u64::max);
                let is_behind = self.gateway.applied < self.reported;
                require(!(self.answers() && is_behind), Broken::UpdateLost { member: MemberId(0) })?;
                self.agenda.tally.add("requests while an acknowledged update was lacking", is_behind.into());
                let after_ms = self.agenda.rng.random_range(1..80);
                self.agenda.add(after_ms, Event::Request);
            }
            Event::Update if self.agenda.is_stormy() => {
                self.stored += 1;
                let after_ms = self.agenda.rng.random_range(1..2_000);
                self.agenda.add(after_ms, Event::Update);
            }
            Event::Update => {}
            Event::Look => {
                self.ledger.announced = self.stored;
                self.send(Event::List { head: self.ledger.announced, began: now });
            }
            Event::List { head: revision, began } => match self.list(&head(revision), began) {
                true if self.restored <= began => {
                    self.send(Event::Declare { head: revision, over: self.ledger.served })
                }
                _ => self.agenda.add(POLL_MS, Event::Look),
            },
            Event::Declare { head, over } => {
                if self.has(Flaw::ListingBeforeHead) {
                    self.ledger.announced = self.stored;
                }
                // A leader that was paused sends this write to a ledger that may have been restored meanwhile.
                if self.ledger.served == over {
                    let served = if self.has(Flaw::ListingBeforeHead) { self.ledger.announced } else { head };
                    self.ledger.served = served;
                    (0..2).for_each(|embedder| self.send(Event::Relay { embedder, served }));
                }
                self.agenda.add(POLL_MS, Event::Look);
            }
            Event::Relay { embedder, served } => {
                let mut other = Floors::default();
                other.on_record(&self.gateway.node.record.serving, MEMBER);
                other.on_served(&head(served));
                self.embedders[embedder].told.remember(other.shared());
            }
            Event::Weather => self.change_the_weather(),
        }
        Ok(())
    }

    /// How far this embedder says that the member's log is served.
    fn report(&self, embedder: &Embedder) -> u64 {
        if !self.has(Flaw::OnlyHeardGateways) {
            return embedder.told.of(MEMBER).position();
        }
        let heard = embedder.heard.filter(|&(at_ms, _)| self.agenda.now_ms - at_ms < SILENCE_MS);
        heard.map_or(self.ledger.announced, |(_, applied)| applied)
    }

    /// Lists the gateways as the leader does, and returns whether this head is served.
    fn list(&mut self, head: &Head, began: Moment) -> bool {
        let (listed, now) = (self.ledger.registration.clone(), self.now());
        let registration = Registration { lease: LEASE, ..Registration::default() };
        let sighting =
            |&(_, revision): &(Floor, i64)| Sighting { gateway: String::new(), revision, registration };
        if !self.rollout.observe(listed.iter().map(sighting).collect(), self.restored, now).is_empty() {
            self.ledger.registration = None;
            self.agenda.tally.add("expired leases", 1);
        }
        (self.has(Flaw::ForgottenLease) || self.rollout.lists_every_lease(self.gateway.node.record, began))
            && listed.is_none_or(|(floor, _)| floor.has_reached(head))
    }

    fn change_the_weather(&mut self) {
        let (agenda, gateway) = (&mut self.agenda, &mut self.gateway);
        let [first, second] = &mut self.embedders;
        for (until_ms, fault) in [
            (&mut gateway.cut_until_ms, "cuts from the ledger"),
            (&mut gateway.mute_until_ms, "spells of failing writes"),
            (&mut gateway.stalled_until_ms, "stalls of the store"),
            (&mut first.cut_until_ms, "cuts from an embedder"),
            (&mut second.cut_until_ms, "cuts from an embedder"),
        ] {
            if agenda.strikes(0.25, fault) {
                *until_ms = agenda.now_ms + agenda.draw_delay_ms(LONGEST_TROUBLE_MS);
            }
        }
        for party in [Party::Gateway, Party::Leader] {
            if agenda.strikes(0.15, "pauses") {
                let paused_ms = agenda.draw_delay_ms(LONGEST_TROUBLE_MS);
                agenda.pause(party, paused_ms);
            }
        }
        if agenda.strikes(0.2, "backups of the ledger") {
            self.backup = self.ledger.clone();
        } else if agenda.strikes(0.2, "restores of the ledger") {
            (self.ledger, self.restored) = (self.backup.clone(), Moment(agenda.now()));
        }
        if agenda.is_stormy() {
            let after_ms = agenda.draw_delay_ms(LONGEST_TROUBLE_MS / 2);
            agenda.add(after_ms + 1, Event::Weather);
        }
    }
}
