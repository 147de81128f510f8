//! One gateway's view of its members, while its link congests, is cut or pauses, and one member misbehaves.

use std::time::Duration;

use charter::{MemberId, MemberSet, ServingTerms};
use commit::{
    Moment,
    presence::{Absence, Reply, Timers},
    view::{Hold, Told},
};
use rand::RngExt;

use super::{
    Broken, Flaw, Simulation, Tally,
    agenda::Agenda,
    promise::require,
    viewer::{Gateway, VERSION},
};

const LONGEST_STORM_MS: u64 = 20_000;
/// Everyone has replied by then, and the first fault may come.
const START_MS: u64 = 1_000;
/// How long a gateway may go on doubting itself after its trouble has ended.
const AFTERMATH_MS: u64 = 5_000;
const LONGEST_ROUND_TRIP_MS: u64 = 120;
const ADDRESSES: [&str; 2] = ["first", "second"];

#[derive(Debug)]
enum Event {
    /// The gateway notes that it runs, and pings every embedder.
    Tick,
    Reply {
        embedder: usize,
        sent_ms: u64,
        stands_by: bool,
    },
    Request,
    /// The gateway's next trouble begins, and the culprit changes its ways.
    Weather,
}

/// The gateway's own troubles, each of which is over before the next begins.
#[derive(Clone, Copy, Debug)]
enum Trouble {
    /// A queue grows, stands and drains. While it is full it drops packets, which TCP sends again later.
    Congestion {
        growth: f64,
        longest_ms: f64,
        loss: f64,
    },
    Cut,
    Pause,
}

#[derive(Clone, Copy)]
enum Conduct {
    Honest,
    Silent,
    Disowning,
    Late { by_ms: u64 },
    Erratic,
}

#[derive(Clone, Copy)]
struct Embedder {
    member: MemberId,
    address: &'static str,
    round_trip_ms: u64,
    /// A connection delivers in order, so one lost packet holds up those behind it.
    last_arrival_ms: u64,
}

struct World {
    agenda: Agenda<Event, bool>,
    flaw: Option<Flaw>,
    timers: Timers,
    gateway: Gateway,
    embedders: Vec<Embedder>,
    /// The one member that may misbehave.
    culprit: MemberSet,
    conduct: Conduct,
    /// The latest, with when it began and when it ends.
    trouble: Option<(Trouble, u64, u64)>,
    /// By member: until when it has truly been present.
    present_until_ms: Vec<Option<u64>>,
}

pub(super) fn simulate(Simulation { flaw, trace, .. }: Simulation, seed: u64) -> Result<Tally, Broken> {
    let mut world = World::new(Agenda::new(seed, LONGEST_STORM_MS, trace), flaw);
    let end_ms = world.agenda.storm_ms.max(START_MS) + 2 * AFTERMATH_MS;
    // Only the gateway is ever paused, and the weather goes on without it.
    while let Some(event) = world.agenda.next(|event| !matches!(event, Event::Weather)) {
        if trace {
            eprintln!("{:>7} ms  {event:?}", world.agenda.now_ms);
        }
        world.agenda.tally.add("events", 1);
        match event {
            Event::Tick => world.tick(),
            Event::Reply { embedder, sent_ms, stands_by } => world.reply(embedder, sent_ms, stands_by),
            Event::Request if world.agenda.now_ms > end_ms => break,
            Event::Request => world.request()?,
            Event::Weather => world.change_weather(),
        }
    }
    require(world.absence().missing.is_empty(), Broken::Stuck).map(|()| world.agenda.tally)
}

fn at(ms: u64) -> Moment {
    Moment(Duration::from_millis(ms))
}

impl World {
    fn new(mut agenda: Agenda<Event, bool>, flaw: Option<Flaw>) -> Self {
        let (members, timers) = (agenda.rng.random_range(3..=6), Timers::new(&ServingTerms::default()));
        let mut embedders = Vec::new();
        for member in MemberSet::all(members).iter() {
            let round_trip_ms = agenda.rng.random_range(1..=LONGEST_ROUND_TRIP_MS);
            for &address in &ADDRESSES[..agenda.rng.random_range(1..=ADDRESSES.len())] {
                embedders.push(Embedder { member, address, round_trip_ms, last_arrival_ms: 0 });
            }
        }
        let flawed_timers = match flaw {
            Some(Flaw::DoubtEndsWithTheQueue) => Timers { recovery: timers.limit, ..timers },
            Some(Flaw::SilenceIsCongestion) => Timers { silence: timers.lease, ..timers },
            _ => timers,
        };
        let gateway = Gateway::leased(members, flawed_timers);
        agenda.add(0, Event::Tick);
        agenda.add(START_MS, Event::Request);
        agenda.add(START_MS, Event::Weather);
        // Of three members, each needs the votes of both others, so a culprit could withhold its excuse.
        let has_culprit = members > 3 && agenda.rng.random_bool(0.7);
        let culprit = has_culprit.then(|| MemberId(agenda.rng.random_range(0..members as u8)));
        Self {
            agenda,
            flaw,
            timers,
            gateway,
            embedders,
            culprit: culprit.into_iter().collect(),
            conduct: Conduct::Honest,
            trouble: None,
            present_until_ms: vec![None; members],
        }
    }

    fn change_weather(&mut self) {
        if !self.agenda.is_stormy() {
            self.conduct = Conduct::Honest;
            return;
        }
        let (is_calm, now_ms) = (self.is_calm(), self.agenda.now_ms);
        let (for_ms, rng) = (self.agenda.draw_delay_ms(4_000), &mut self.agenda.rng);
        let late = Conduct::Late { by_ms: rng.random_range(0..600) };
        self.conduct = [Conduct::Honest, Conduct::Silent, Conduct::Disowning, late, Conduct::Erratic]
            [rng.random_range(0..5)];
        let congestion = Trouble::Congestion {
            growth: rng.random_range(0.1..3.0),
            longest_ms: rng.random_range(150.0..1200.0),
            loss: rng.random_range(0.0..0.02),
        };
        let trouble = [congestion, congestion, Trouble::Cut, Trouble::Pause][rng.random_range(0..4)];
        if is_calm && self.agenda.strikes(0.5, "troubles of the gateway") {
            self.trouble = Some((trouble, now_ms, now_ms + for_ms));
            if matches!(trouble, Trouble::Pause) {
                self.agenda.pause(true, for_ms);
            }
        }
        self.agenda.add(for_ms + 1, Event::Weather);
    }

    fn is_calm(&self) -> bool {
        self.trouble.is_none_or(|(_, _, end_ms)| self.agenda.now_ms > end_ms + AFTERMATH_MS)
    }

    /// How long the gateway's own link holds back a ping that is sent now.
    fn link_delay_ms(&mut self) -> u64 {
        let now_ms = self.agenda.now_ms;
        match self.trouble {
            Some((Trouble::Cut, _, end_ms)) => end_ms.saturating_sub(now_ms),
            Some((Trouble::Congestion { growth, longest_ms, loss }, began_ms, end_ms)) => {
                let grown_ms = (growth * (now_ms.min(end_ms) - began_ms) as f64).min(longest_ms);
                let queue_ms = grown_ms - now_ms.saturating_sub(end_ms) as f64;
                let is_lost = queue_ms >= longest_ms && self.agenda.strikes(loss, "pings lost");
                queue_ms as u64 + if is_lost { self.agenda.rng.random_range(200..1_200) } else { 0 }
            }
            _ => 0,
        }
    }

    fn tick(&mut self) {
        let sent_ms = self.agenda.now_ms;
        self.gateway.tell(at(sent_ms)).tick(at(sent_ms));
        for embedder in 0..self.embedders.len() {
            let (Embedder { member, address, .. }, beat) =
                (self.embedders[embedder], sent_ms / self.timers.ping.as_millis() as u64);
            if !self.gateway.viewer.presence().is_due(member, address, beat, at(sent_ms)) {
                continue;
            }
            let is_culprit = self.culprit.contains(member);
            let (late_ms, stands_by) = match if is_culprit { self.conduct } else { Conduct::Honest } {
                Conduct::Honest => (0, true),
                Conduct::Silent => continue,
                Conduct::Disowning => (0, false),
                Conduct::Late { by_ms } => (by_ms, true),
                Conduct::Erratic => (self.agenda.rng.random_range(0..400), self.agenda.rng.random_bool(0.8)),
            };
            let delay_ms = late_ms + self.link_delay_ms() + self.agenda.rng.random_range(0..10);
            let line = &mut self.embedders[embedder];
            line.last_arrival_ms = line.last_arrival_ms.max(sent_ms + line.round_trip_ms + delay_ms);
            self.agenda.add(line.last_arrival_ms - sent_ms, Event::Reply { embedder, sent_ms, stands_by });
        }
        self.agenda.add(self.timers.ping.as_millis() as u64, Event::Tick);
    }

    fn reply(&mut self, embedder: usize, sent_ms: u64, stands_by: bool) {
        let (Embedder { member, address, .. }, now_ms) = (self.embedders[embedder], self.agenda.now_ms);
        let until_ms = sent_ms + self.timers.limit.as_millis() as u64;
        if stands_by && now_ms < until_ms {
            let truth = &mut self.present_until_ms[member.index()];
            *truth = Some(until_ms).max(*truth);
        }
        let (sent_ms, now_ms) = match self.flaw {
            Some(Flaw::PresenceFromReply) => (now_ms, now_ms),
            Some(Flaw::LateReplyRenewsGrace) => (sent_ms, now_ms.min(until_ms - 1)),
            _ => (sent_ms, now_ms),
        };
        let stands_by = Vec::from_iter(stands_by.then_some(VERSION));
        let reply = Reply { sent: at(sent_ms), stands_by, ..Reply::default() };
        self.gateway.tell(at(now_ms)).on_reply(member, address, Told::default(), &reply, at(now_ms));
    }

    fn absence(&mut self) -> Absence {
        let (now, everyone) = (at(self.agenda.now_ms), MemberSet::all(self.present_until_ms.len()));
        // The flaws and the check of the grace need more than a view shows.
        let within = self.gateway.viewer.presence().absence(VERSION, everyone, now);
        let absence = match self.gateway.outlook(now).view(now) {
            Ok(view) => Absence { missing: view.missing, in_doubt: false, ..within },
            Err(hold) => {
                assert_eq!(hold, Hold::InDoubt);
                Absence { in_doubt: true, ..within }
            }
        };
        match self.flaw {
            Some(Flaw::NoSelfDoubt) => Absence { in_doubt: false, ..absence },
            Some(Flaw::DoubtForgives) if absence.in_doubt => Absence::default(),
            Some(Flaw::DoubtOnOneAbsence) => Absence { in_doubt: !absence.missing.is_empty(), ..absence },
            _ => absence,
        }
    }

    fn request(&mut self) -> Result<(), Broken> {
        let (absence, now_ms) = (self.absence(), self.agenda.now_ms);
        let after_ms = self.agenda.rng.random_range(1..20);
        self.agenda.add(after_ms, Event::Request);
        let cut_for_ms = match self.trouble {
            Some((Trouble::Cut, began_ms, end_ms)) if now_ms < end_ms => Some(now_ms - began_ms),
            _ => None,
        };
        if absence.in_doubt {
            self.agenda.tally.add("refusals in doubt", 1);
            require(!self.is_calm(), Broken::NeedlessDoubt)?;
            return require(cut_for_ms < Some(1_000), Broken::NeedlessDoubt);
        }

        let was_cut = matches!(self.trouble, Some((Trouble::Cut, ..))) && !self.is_calm();
        for (member, until_ms) in (0..).map(MemberId).zip(&self.present_until_ms) {
            let until_ms = until_ms.expect("everyone has replied by the start");
            if absence.missing.contains(member) {
                require(was_cut || self.culprit.contains(member), Broken::WronglyMissing { member })?;
                require(absence.longest >= at(now_ms).since(at(until_ms)), Broken::GraceRenewed { member })?;
            } else {
                require(now_ms < until_ms, Broken::WronglyPresent { member })?;
            }
        }
        let answer = ["full answers", "degraded answers", "refusals for too few members"];
        self.agenda.tally.add(answer[absence.missing.len().min(2)], 1);
        Ok(())
    }
}
