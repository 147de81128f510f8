//! One seed's run: its size, its liar if it has one, and a storm of faults followed by calm.

use charter::{MemberId, Step};
use rand::{RngExt, seq::IndexedRandom};

use super::{Damage, Ending, Event, Liar, Lie, Party, Process, Shape, Training};
use crate::simulator::{Broken, Simulation, Tally, agenda::Agenda, ledger::COORDINATORS, promise::require};

const LONGEST_STORM_MS: u64 = 2_000;
/// Many steps, so that what is held back arrives in a later commit group or term.
const LONGEST_DELAY_MS: u64 = 300;
/// Several times what the longest run needs, from step 0.
const CALM_MS: u64 = 3_000;
const TIMEOUT_MS: u64 = 10;

struct Schedule {
    agenda: Agenda<Event, Party>,
    world: Training,
    chances: Chances,
}

/// For each event.
struct Chances {
    loss: f64,
    duplicate: f64,
    delay: f64,
    early_repeat: f64,
    pause: f64,
    crash: f64,
    takeover: f64,
    new_term: f64,
    damage: f64,
}

pub fn simulate(simulation: Simulation, seed: u64) -> Result<Tally, Broken> {
    let mut agenda = Agenda::new(seed, LONGEST_STORM_MS, simulation.trace);
    let rng = &mut agenda.rng;
    let shape = Shape {
        members: rng.random_range(3..=5),
        batches: rng.random_range(1..=4),
        last_step: Step(rng.random_range(1..=24)),
        commit_steps: rng.random_range(1..=4),
    };
    let liar = Liar {
        member: MemberId(rng.random_range(0..shape.members as u8)),
        lie: Lie::ALL[rng.random_range(0..Lie::ALL.len())],
        from: Step(rng.random_range(0..shape.last_step.0)),
    };
    let world = Training::new(shape, rng.random_bool(0.3).then_some(liar), simulation.flaw);
    let chances = Chances {
        loss: agenda.draw_chance(0.2),
        duplicate: agenda.draw_chance(0.3),
        delay: agenda.draw_chance(0.05),
        early_repeat: agenda.draw_chance(0.1),
        pause: agenda.draw_chance(0.01),
        crash: agenda.draw_chance(0.02),
        takeover: agenda.draw_chance(0.01),
        new_term: agenda.draw_chance(0.02),
        damage: agenda.draw_chance(0.02),
    };
    Schedule { agenda, world, chances }.run()
}

impl Schedule {
    fn run(mut self) -> Result<Tally, Broken> {
        let ending = loop {
            if let Some(ending) = self.world.ending {
                break ending;
            }
            require(self.agenda.now_ms < self.agenda.storm_ms + CALM_MS, Broken::Stuck)?;
            let Some(event) = self.agenda.next(Event::party) else {
                self.world.timeouts().into_iter().for_each(|event| self.agenda.add(TIMEOUT_MS, event));
                continue;
            };
            self.count(&event);
            for event in self.agenda.apply(&mut self.world, event)? {
                self.send(event);
            }
            self.strike();
        };
        let ending = match ending {
            Ending::Finished => "runs that finished with the fault-free digest",
            Ending::Halted { named } if named.len() == 1 => "runs that halted naming the liar alone",
            Ending::Halted { .. } => "runs that halted naming the liar among others",
        };
        self.agenda.tally.add(ending, 1);
        Ok(self.agenda.tally)
    }

    fn count(&mut self, event: &Event) {
        let what = match *event {
            Event::Written { accepted: false, .. } => "writes fenced off",
            Event::Delete { .. } => "checkpoints collected",
            Event::Resume { to, from, .. } if to.member == MemberId(0) => {
                let is_behind = from.map_or(Step(0), |name| name.0) < self.world.committed_step();
                if is_behind {
                    "terms that resumed below the committed step"
                } else {
                    "terms that resumed at it"
                }
            }
            _ => return,
        };
        self.agenda.tally.add(what, 1);
    }

    fn send(&mut self, event: Event) {
        let Self { agenda, chances, .. } = self;
        if event.is_message() && agenda.strikes(chances.duplicate, "duplicates") {
            let delay_ms = agenda.draw_delay_ms(LONGEST_DELAY_MS);
            agenda.add(delay_ms, event.clone());
        }
        // Any other loss ends a term, so at the same rate a storm would never see a commit.
        let loss = if event.is_message() { chances.loss } else { chances.loss / 10.0 };
        let event = if agenda.strikes(loss, "losses") { event.lost() } else { Some(event) };
        let mut delay_ms = agenda.rng.random_range(1..=4);
        if agenda.strikes(chances.delay, "long delays") {
            delay_ms += agenda.draw_delay_ms(LONGEST_DELAY_MS);
        }
        event.into_iter().for_each(|event| agenda.add(delay_ms, event));
    }

    fn strike(&mut self) {
        if self.agenda.strikes(self.chances.early_repeat, "early repeats") {
            let process = self.any_process();
            self.agenda.add(0, Event::Silence(process));
        }
        if self.agenda.strikes(self.chances.pause, "pauses") {
            let (party, for_ms) = (self.any_party(), self.agenda.draw_delay_ms(LONGEST_DELAY_MS));
            self.agenda.pause(party, for_ms);
        }
        if self.agenda.strikes(self.chances.crash, "crashes") {
            let victims = if self.agenda.rng.random_bool(0.2) { 30 } else { 1 };
            for _ in 0..victims {
                let node = self.any_node();
                self.agenda.add(0, Event::Crash(node));
            }
        }
        if self.agenda.strikes(self.chances.takeover, "takeovers") {
            let node = self.any_coordinator();
            self.agenda.add(0, Event::Seize(node));
        }
        if self.agenda.strikes(self.chances.new_term, "terms given up") {
            let standbys = self.world.members().iter().filter(|_| self.agenda.rng.random()).collect();
            let node = self.any_coordinator();
            self.agenda.add(0, Event::Begin { node, standbys });
        }
        if self.agenda.strikes(self.chances.damage, "stores damaged") {
            let (store, after_ms) = (self.any_store(), self.agenda.draw_delay_ms(LONGEST_DELAY_MS / 3));
            let kinds = [Damage::Emptied, Damage::Restored, Damage::NewestCorrupted];
            let damage = *kinds.choose(&mut self.agenda.rng).expect("there are kinds");
            self.agenda.add(0, Event::BackUp(store));
            self.agenda.add(after_ms, Event::Damage(store, damage));
        }
    }

    fn any_party(&mut self) -> Party {
        match self.agenda.rng.random_range(0..6) {
            0 => Party::Ledger,
            1 | 2 => Party::Store(self.any_store()),
            _ => self.any_node(),
        }
    }

    fn any_node(&mut self) -> Party {
        if self.agenda.rng.random_bool(0.3) {
            Party::Coordinator(self.any_coordinator())
        } else {
            Party::Trainer(self.any_process())
        }
    }

    fn any_coordinator(&mut self) -> usize {
        self.agenda.rng.random_range(0..COORDINATORS)
    }

    fn any_process(&mut self) -> Process {
        let member = MemberId(self.agenda.rng.random_range(0..self.world.shape.members as u8));
        Process { member, standby: self.agenda.rng.random() }
    }

    fn any_store(&mut self) -> usize {
        self.agenda.rng.random_range(0..self.world.stores.len())
    }
}
