//! What a coordinator does around its watch on the gateways.

use std::{sync::Arc, time::Duration};

use charter::{Contents, Digest, Manifest, Publication};
use commit::{
    Job, Moment, Order, Outcome, Phase, Record, Run,
    rollout::{Decision, Rollout},
};

use super::{Clock, Event, gateway::LEASE};
use crate::simulator::{
    Flaw,
    ledger::{Leadership, Ledger, Write},
};

pub const KEPT_VERSIONS: usize = 2;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CoordinatorNode {
    pub leadership: Leadership,
    clock: Clock,
    flaw: Option<Flaw>,
    rollout: Rollout,
}

impl CoordinatorNode {
    pub fn new(node: usize, clock: Clock, flaw: Option<Flaw>) -> Self {
        Self { leadership: Leadership::new(node), clock, flaw, rollout: Rollout::new(LEASE) }
    }

    pub fn apply(
        &mut self,
        event: Event,
        ledger: &mut Ledger,
        copy: &mut Arc<Record>,
        order: &Order,
        [now, restored]: [Duration; 2],
    ) -> Vec<Event> {
        let (current, now) = (self.leadership.attempt, self.clock.read(now));
        let mut events = Vec::new();
        match event {
            Event::Seize(_) => {
                self.leadership.seize(ledger);
                self.rollout = Rollout::new(LEASE);
                self.rollout.founded = Some(self.clock.read(Duration::ZERO));
                events.extend(self.begin(ledger, copy));
            }
            Event::Crash(_) => self.leadership.resign(),
            Event::Failed(attempt) if attempt == current && self.leadership.truly_leads(ledger) => {
                events.extend(self.begin(ledger, copy));
            }
            Event::Failed(attempt) if attempt == current => self.leadership.resign(),
            Event::Written(attempt) if attempt == current => {
                if self.leadership.record.is_behind(copy) {
                    self.leadership.resign();
                    return events;
                }
                keep_newest(copy, &self.leadership.record);
                self.rollout.on_written(&self.leadership.record, self.clock.read(restored));
                let write = (self.flaw == Some(Flaw::StaleListing)).then(|| self.work(order, now)).flatten();
                events.push(write.map_or(Event::List(attempt), Event::Write));
            }
            Event::Listed(attempt, mut sightings, restored) if attempt == current => {
                if self.flaw == Some(Flaw::StaleYield)
                    && self.leadership.record.phase() == Some(Phase::Switching)
                {
                    let sequence = self.leadership.record.sequence;
                    let yields = sightings.iter_mut().filter_map(|it| it.registration.yielded_at.as_mut());
                    yields.filter(|at| **at + 2 == sequence).for_each(|at| *at = sequence);
                }
                let noticed = if self.flaw == Some(Flaw::ForgottenLease) { Duration::ZERO } else { restored };
                let expired = self.rollout.observe(sightings, self.clock.read(noticed), now);
                events.extend(expired.into_iter().map(Event::Expire));
                events.push(self.work(order, now).map_or(Event::List(attempt), Event::Write));
            }
            // It was meant for an attempt that has been given up.
            _ => {}
        }
        events
    }

    fn begin(&mut self, ledger: &Ledger, copy: &mut Arc<Record>) -> Option<Event> {
        if ledger.record.is_behind(copy) {
            self.leadership.resign();
            return None;
        }
        keep_newest(copy, &ledger.record);
        self.leadership.begin(ledger).map(Event::Write)
    }

    fn work(&mut self, order: &Order, now: Moment) -> Option<Write> {
        let record = &self.leadership.record;
        if record.awaits(order) {
            return self.leadership.write(|record| announce(record, order));
        }
        // A later order takes the active run's place. A repair can bring back a run that had ended when it was given.
        if (order.cancelled || order.run > record.last_run()) && record.phase()? == Phase::Announced {
            return self.leadership.write(|record| record.end(Outcome::Cancelled));
        }
        match self.rollout.decide(record, now)? {
            Decision::Wait(_) => None,
            Decision::Enter(phase)
                if phase != Phase::Yielded || self.flaw != Some(Flaw::UncopiedDecision) =>
            {
                self.leadership.write(|record| record.enter(phase))
            }
            Decision::Enter(_) | Decision::Activate => {
                self.leadership.write(|record| record.activate(KEPT_VERSIONS, LEASE))
            }
        }
    }
}

/// The bank's store keeps every copy, and whoever reads it takes the one with the highest sequence number.
fn keep_newest(copy: &mut Arc<Record>, record: &Arc<Record>) {
    if record.sequence >= copy.sequence {
        *copy = record.clone();
    }
}

/// Takes an order straight to its announcement: nothing before that concerns the gateways.
pub fn announce(record: &mut Record, order: &Order) {
    let earlier = record.serving.past.iter().find(|past| order.job == Job::Rollback { to: past.version });
    let none = Digest::default();
    let contents = Contents { run: order.run, ..Contents::default() };
    let manifest = earlier.map_or(Manifest { contents, ..Manifest::default() }, |past| past.manifest.clone());
    record.start(Run::new(order, none, 0));
    record.number();
    record.announce(Publication { version: record.numbered, manifest, ..Publication::default() });
}
