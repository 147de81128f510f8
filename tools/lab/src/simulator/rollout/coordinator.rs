//! What a coordinator does around its watch on the gateways.

use std::time::Duration;

use charter::{Contents, Digest, Manifest, Publication};
use commit::{
    Job, Moment, Order, Outcome, Record, Run,
    rollout::{Decision, Rollout},
};

use super::{Clock, Event};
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
        Self { leadership: Leadership::new(node), clock, flaw, rollout: Rollout::default() }
    }

    pub fn apply(&mut self, event: Event, ledger: &mut Ledger, order: &Order, now: Duration) -> Vec<Event> {
        let (current, now) = (self.leadership.attempt, self.clock.read(now));
        let mut events = Vec::new();
        match event {
            Event::Seize(_) => {
                self.leadership.seize(ledger);
                self.rollout = Rollout::default();
                events.extend(self.begin(ledger));
            }
            Event::Crash(_) => self.leadership.resign(),
            Event::Failed(attempt) if attempt == current && self.leadership.truly_leads(ledger) => {
                events.extend(self.begin(ledger));
            }
            Event::Failed(attempt) if attempt == current => self.leadership.resign(),
            Event::Written(attempt) if attempt == current => {
                let write = (self.flaw == Some(Flaw::StaleListing)).then(|| self.work(order, now)).flatten();
                events.push(write.map_or(Event::List(attempt), Event::Write));
            }
            Event::Listed(attempt, mut sightings) if attempt == current => {
                if self.flaw == Some(Flaw::StaleYield) {
                    let sequence = self.leadership.record.sequence;
                    let yields = sightings.iter_mut().filter_map(|it| it.registration.yielded_at.as_mut());
                    yields.filter(|at| **at + 2 == sequence).for_each(|at| *at = sequence);
                }
                events.extend(self.rollout.observe(sightings, now).into_iter().map(Event::Expire));
                events.push(self.work(order, now).map_or(Event::List(attempt), Event::Write));
            }
            // It was meant for an attempt that has been given up.
            _ => {}
        }
        events
    }

    fn begin(&mut self, ledger: &Ledger) -> Option<Event> {
        self.leadership.begin(ledger).map(Event::Write)
    }

    fn work(&mut self, order: &Order, now: Moment) -> Option<Write> {
        let record = &self.leadership.record;
        if record.awaits(order) {
            return self.leadership.write(|record| announce(record, order));
        }
        if order.cancelled && !record.serving.next.as_ref()?.switching {
            return self.leadership.write(|record| record.end(Outcome::Cancelled));
        }
        match self.rollout.decide(record, now)? {
            Decision::Wait(_) => None,
            Decision::Switch => self.leadership.write(Record::switch),
            Decision::Postpone => self.leadership.write(Record::postpone),
            Decision::Activate => self.leadership.write(|record| record.activate(KEPT_VERSIONS)),
        }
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
