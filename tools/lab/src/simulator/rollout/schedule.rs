//! One seed's story: roll-outs in a storm of faults, then calm, an outage of the ledger that scoring
//! must ride out, and a last roll-out that must finish.

use std::time::Duration;

use commit::{Outcome, rollout::RENEWAL};
use rand::RngExt;

use super::{Clock, Event, Party, Serving};
use crate::simulator::{
    Broken, Protocol, Simulation, Tally, agenda::Agenda, ledger::COORDINATORS, promise::require,
};

const LONGEST_STORM_MS: u64 = 90_000;
/// Long enough for a lease to run out, and for a whole roll-out after that.
const LONGEST_DELAY_MS: u64 = 30_000;
const OUTAGE_MS: u64 = 10_000;
/// How long after a fault or a switch every gateway must have its full lease back.
const RECOVERY_MS: u64 = 2_000;
/// A takeover, a dead gateway's lease, and loading.
const ROLLOUT_MS: u64 = 25_000;
/// On top of that, if a gateway never loads anything.
const PATIENCE_MS: u64 = 60_000;
const TIMEOUT_MS: u64 = 500;
const LISTING_MS: u64 = 200;
/// One part in a hundred either way, which is far worse than any working clock.
const DRIFT_PPM: i32 = 10_000;

struct Schedule {
    agenda: Agenda<Event, Party>,
    world: Serving,
    chances: Chances,
    machines: usize,
    never_loads: Option<usize>,
    /// By machine: until when none of its calls reach the ledger.
    cut_off_until_ms: Vec<u64>,
    /// The last time that the storm blew or a switch was under way.
    troubled_ms: u64,
}

/// For each event.
struct Chances {
    failure: f64,
    delay: f64,
    pause: f64,
    partition: f64,
    gateway_crash: f64,
    coordinator_crash: f64,
    takeover: f64,
    cancellation: f64,
    /// With this, the ledger is also backed up now and then.
    restore: Option<f64>,
}

pub fn simulate(simulation: Simulation, seed: u64) -> Result<Tally, Broken> {
    let mut agenda = Agenda::new(seed, LONGEST_STORM_MS, simulation.trace);
    let machines = agenda.rng.random_range(1..=4);
    let chances = Chances {
        failure: agenda.draw_chance(0.1),
        delay: agenda.draw_chance(0.01),
        pause: agenda.draw_chance(0.01),
        partition: agenda.draw_chance(0.005),
        gateway_crash: agenda.draw_chance(0.003),
        coordinator_crash: agenda.draw_chance(0.003),
        takeover: agenda.draw_chance(0.003),
        cancellation: agenda.draw_chance(0.01),
        restore: (simulation.protocol == Protocol::Restores).then(|| agenda.rng.random_range(0.0..0.003)),
    };
    let mut schedule = Schedule {
        world: Serving::new(std::array::from_fn(|_| draw_clock(&mut agenda)), simulation.flaw),
        never_loads: (machines > 1 && agenda.rng.random_bool(0.03)).then_some(1),
        cut_off_until_ms: vec![0; machines],
        troubled_ms: agenda.storm_ms,
        agenda,
        chances,
        machines,
    };
    (0..machines).for_each(|machine| schedule.start_gateway(machine));
    schedule.run_until(|it| !it.agenda.is_stormy(), LONGEST_STORM_MS + TIMEOUT_MS)?;
    schedule.ride_out_an_outage()?;
    schedule.finish()?;
    Ok(schedule.agenda.tally)
}

fn draw_clock(agenda: &mut Agenda<Event, Party>) -> Clock {
    let offset = Duration::from_millis(agenda.rng.random_range(0..1_000_000));
    Clock { offset, drift_ppm: agenda.rng.random_range(-DRIFT_PPM..=DRIFT_PPM) }
}

impl Schedule {
    fn ride_out_an_outage(&mut self) -> Result<(), Broken> {
        self.run_until(|it| it.agenda.now_ms > it.troubled_ms + RECOVERY_MS, ROLLOUT_MS)?;
        self.agenda.pause(Party::Ledger, OUTAGE_MS);
        let end_ms = self.agenda.now_ms + OUTAGE_MS;
        while self.agenda.now_ms < end_ms {
            self.step()?;
            let scoring = self.world.gateways.values().all(|gateway| gateway.holds_lease(self.world.now));
            require(scoring, Broken::ScoringStopped)?;
        }
        Ok(())
    }

    fn finish(&mut self) -> Result<(), Broken> {
        let within_ms = ROLLOUT_MS + self.never_loads.map_or(0, |_| PATIENCE_MS);
        self.run_until(|it| it.world.is_idle(), within_ms)?;
        self.agenda.apply(&mut self.world, Event::Order { rollback: false })?;
        self.run_until(|it| it.world.is_idle(), within_ms)?;
        let outcome = self.world.ledger.record.runs.last().and_then(|run| run.outcome.as_ref());
        require(outcome == Some(&Outcome::Served), Broken::Stuck)
    }

    fn run_until(&mut self, done: impl Fn(&Self) -> bool, within_ms: u64) -> Result<(), Broken> {
        let deadline_ms = self.agenda.now_ms + within_ms;
        while !done(self) {
            require(self.agenda.now_ms < deadline_ms, Broken::Stuck)?;
            self.step()?;
        }
        Ok(())
    }

    fn step(&mut self) -> Result<(), Broken> {
        let event = self.agenda.next(Event::party).ok_or(Broken::Stuck)?;
        self.world.now = self.agenda.now();
        let (from, active) = (event.party(), self.world.ledger.record.serving.version());
        let was_switching = self.world.ledger.record.is_switching();
        if matches!(event, Event::Expire(..)) {
            self.agenda.tally.add("presences expired", 1);
        }
        for event in self.agenda.apply(&mut self.world, event)? {
            self.send(from, event);
        }
        if self.world.ledger.record.serving.version() != active {
            let what =
                if self.agenda.is_stormy() { "activations in a storm" } else { "activations after it" };
            self.agenda.tally.add(what, 1);
        } else if was_switching && !self.world.ledger.record.is_switching() {
            self.agenda.tally.add("switches postponed", 1);
        }
        if self.world.ledger.record.is_switching() || self.world.is_stale() {
            self.troubled_ms = self.troubled_ms.max(self.agenda.now_ms);
        }
        self.carry_on();
        self.strike();
        Ok(())
    }

    fn send(&mut self, from: Party, event: Event) {
        let Self { agenda, chances, .. } = self;
        let mut delay_ms = match event {
            Event::Renew(_) => RENEWAL.as_millis() as u64,
            Event::List(_) => agenda.rng.random_range(1..LISTING_MS),
            Event::Loaded(process, _) if Some(process.machine) == self.never_loads => return,
            Event::Loaded(..) => agenda.rng.random_range(1..2_000),
            _ => agenda.rng.random_range(1..20),
        };
        if agenda.strikes(chances.delay, "long delays") {
            delay_ms += agenda.draw_delay_ms(LONGEST_DELAY_MS);
        }
        let is_cut_off =
            matches!(from, Party::Gateway(machine) if agenda.now_ms < self.cut_off_until_ms[machine]);
        let times_out = agenda.paused_for_ms(&Party::Ledger) > TIMEOUT_MS;
        match event.failure() {
            Some((error, write))
                if is_cut_off || times_out || agenda.strikes(chances.failure, "failed calls") =>
            {
                let error_ms = agenda.rng.random_range(1..TIMEOUT_MS);
                agenda.add(error_ms, error);
                if let Some(write) = write.filter(|_| !is_cut_off && agenda.strikes(0.5, "ambiguous writes"))
                {
                    let most_ms = if agenda.rng.random() { TIMEOUT_MS } else { LONGEST_DELAY_MS };
                    let late_ms = agenda.draw_delay_ms(most_ms);
                    agenda.add(late_ms, write);
                }
            }
            _ => agenda.add(delay_ms, event),
        }
    }

    /// What goes on in any weather.
    fn carry_on(&mut self) {
        if self.agenda.rng.random_bool(0.1) {
            let machine = self.agenda.rng.random_range(0..self.machines);
            self.agenda.add(0, Event::Request(machine));
        }
        let node = self.agenda.rng.random_range(0..COORDINATORS);
        let can_seize =
            [Party::Ledger, Party::Coordinator(node)].iter().all(|it| self.agenda.paused_for_ms(it) == 0);
        if !self.world.is_led() && can_seize && !self.world.is_stale() {
            self.agenda.add(0, Event::Seize(node));
        }
        if self.world.is_stale()
            && self.agenda.rng.random_bool(if self.agenda.is_stormy() { 0.003 } else { 0.3 })
        {
            self.agenda.add(0, Event::Repair);
        }
    }

    fn strike(&mut self) {
        if !self.agenda.is_stormy() {
            return;
        }
        let rng = &mut self.agenda.rng;
        let (machine, node) = (rng.random_range(0..self.machines), rng.random_range(0..COORDINATORS));
        if self.world.is_idle() && self.agenda.strikes(0.05, "orders") {
            let rollback = self.agenda.rng.random();
            self.agenda.add(0, Event::Order { rollback });
        }
        if self.agenda.strikes(self.chances.pause, "pauses and outages") {
            let party = match self.agenda.rng.random_range(0..6) {
                0 => Party::Ledger,
                1 => Party::Coordinator(node),
                _ => Party::Gateway(machine),
            };
            let for_ms = self.agenda.draw_delay_ms(LONGEST_DELAY_MS);
            self.agenda.pause(party, for_ms);
        }
        if self.agenda.strikes(self.chances.partition, "gateways cut off") {
            self.cut_off_until_ms[machine] = self.agenda.now_ms + self.agenda.draw_delay_ms(LONGEST_DELAY_MS);
        }
        if self.agenda.strikes(self.chances.gateway_crash, "gateway crashes") {
            self.start_gateway(machine);
        }
        for (chance, what, event) in [
            (self.chances.coordinator_crash, "coordinator crashes", Event::Crash(node)),
            (self.chances.takeover, "takeovers", Event::Seize(node)),
            (self.chances.cancellation, "cancellations", Event::Cancel),
        ] {
            if self.agenda.strikes(chance, what) {
                self.agenda.add(0, event);
            }
        }
        if let Some(chance) = self.chances.restore {
            self.back_up_and_restore(chance);
        }
    }

    /// A switch is over in a moment, so both are made likelier during one. Recent backups are the harder to notice.
    fn back_up_and_restore(&mut self, chance: f64) {
        let Serving { ledger, copy, .. } = &self.world;
        let chance = chance * if ledger.record.is_switching() || copy.is_switching() { 20.0 } else { 1.0 };
        if self.agenda.strikes(5.0 * chance, "backups") {
            self.agenda.add(0, Event::BackUp);
        }
        let backups = self.world.backups.len();
        if backups > 0 && self.agenda.strikes(chance, "restores") {
            let age = self.agenda.rng.random::<f64>().powi(4) * backups as f64;
            self.agenda.add(0, Event::Restore(backups - 1 - age as usize));
        }
    }

    fn start_gateway(&mut self, machine: usize) {
        let clock = draw_clock(&mut self.agenda);
        self.agenda.add(0, Event::Start(machine, clock));
    }
}
