//! Versions rolling out, one after another: gateways, two coordinators, the ledger and its backups.

mod clock;
mod coordinator;
mod event;
mod gateway;
mod schedule;
#[cfg(test)]
mod stories;

use std::{collections::BTreeMap, sync::Arc, time::Duration};

use charter::{RunId, Version};
use commit::{
    Job, Order, Record,
    rollout::{Registration, Sighting},
};

use super::{
    Broken, Flaw, World,
    ledger::{COORDINATORS, Ledger},
};
pub use clock::Clock;
use coordinator::CoordinatorNode;
pub use event::Event;
use event::{Party, Process, Read, Restored, Snapshot};
use gateway::Gateway;
pub use schedule::simulate;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Serving {
    /// Real time, which no node can read.
    pub now: Duration,
    pub ledger: Ledger,
    flaw: Option<Flaw>,
    order: Order,
    pub registrations: BTreeMap<String, Sighting>,
    presence_revision: i64,
    gateways: BTreeMap<usize, Gateway>,
    coordinators: [CoordinatorNode; COORDINATORS],
    /// The bank's copy of the record.
    copy: Arc<Record>,
    backups: Vec<Backup>,
    restored: Restored,
    /// The highest version that was ever active, which some client could have seen.
    seen: Option<Version>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Backup {
    ledger: Ledger,
    order: Order,
    registrations: BTreeMap<String, Sighting>,
    presence_revision: i64,
}

impl World for Serving {
    type Event = Event;

    fn apply(&mut self, event: Event) -> Result<Vec<Event>, Broken> {
        let events = match event.party() {
            Party::Ledger => self.at_ledger(event)?.into_iter().collect(),
            Party::Gateway(machine) => self.at_gateway(machine, event)?,
            Party::Coordinator(node) => self.coordinators[node].apply(
                event,
                &mut self.ledger,
                &mut self.copy,
                &self.order,
                [self.now, self.restored],
            ),
            Party::Outside => {
                self.operate(&event);
                Vec::new()
            }
        };
        self.seen = self.seen.max(self.ledger.record.serving.version());
        self.gateways.values().try_for_each(|gateway| gateway.check_lease(self.now, self.seen))?;
        Ok(events)
    }
}

impl Serving {
    /// Version 1 is active, and the next is on order.
    pub fn new(coordinators: [Clock; COORDINATORS], flaw: Option<Flaw>) -> Self {
        let mut order = Order::new(RunId(1), Job::Refresh);
        let mut record = Record::default();
        coordinator::announce(&mut record, &order);
        record.activate(coordinator::KEPT_VERSIONS, gateway::LEASE);
        order.run = order.run.next();
        Self {
            now: Duration::ZERO,
            copy: Arc::new(record.clone()),
            backups: Vec::new(),
            restored: Duration::ZERO,
            seen: record.serving.version(),
            ledger: Ledger::new(record),
            flaw,
            order,
            registrations: BTreeMap::new(),
            presence_revision: 0,
            gateways: BTreeMap::new(),
            coordinators: std::array::from_fn(|node| CoordinatorNode::new(node, coordinators[node], flaw)),
        }
    }

    /// Whether the last order has been carried out or cancelled.
    fn is_idle(&self) -> bool {
        self.ledger.record.active_run().is_none() && self.ledger.record.last_run() >= self.order.run
    }

    fn is_stale(&self) -> bool {
        self.ledger.record.is_behind(&self.copy)
    }

    fn is_led(&self) -> bool {
        self.coordinators.iter().any(|node| node.leadership.truly_leads(&self.ledger))
    }

    fn operate(&mut self, event: &Event) {
        match *event {
            Event::Order { rollback } if self.is_idle() => {
                let past = self.ledger.record.serving.past.last().filter(|_| rollback);
                let job = past.map_or(Job::Refresh, |past| Job::Rollback { to: past.version });
                self.order = Order::new(self.ledger.record.last_run().next(), job);
            }
            Event::Cancel => self.order.cancelled = true,
            Event::BackUp => self.backups.push(Backup {
                ledger: self.ledger.clone(),
                order: self.order.clone(),
                registrations: self.registrations.clone(),
                presence_revision: self.presence_revision,
            }),
            Event::Restore(backup) => {
                let Backup { ledger, order, registrations, presence_revision } = self.backups[backup].clone();
                (self.ledger, self.order, self.restored) = (ledger, order, self.now);
                (self.registrations, self.presence_revision) = (registrations, presence_revision);
            }
            Event::Repair if self.is_stale() => {
                let mut record = Record::clone(&self.copy).restored();
                record.sequence = record.sequence.max(self.ledger.record.sequence + 1);
                self.ledger.put(Arc::new(record));
                // The leader's next pulse is refused.
                self.coordinators.iter_mut().for_each(|node| node.leadership.resign());
            }
            _ => {}
        }
    }

    fn at_ledger(&mut self, event: Event) -> Result<Option<Event>, Broken> {
        Ok(match event {
            Event::Put { by, registration, began } => {
                self.put(by, registration);
                began.map(|_| Event::PutReturned { to: by, began })
            }
            Event::Read(read) => {
                Some(Event::ReadReturned(read, Some((Snapshot(self.ledger.record.clone()), self.restored))))
            }
            // A restore drops no write, since a node that was frozen or cut off sends its own over a new connection.
            Event::Write(write) => {
                let (attempt, active) = (write.attempt, self.ledger.record.serving.version());
                let accepted = self.ledger.write(write, self.flaw)?;
                gateway::check_answer(self.ledger.record.serving.version(), active)?;
                Some(if accepted { Event::Written(attempt) } else { Event::Failed(attempt) })
            }
            Event::List(attempt) => {
                Some(Event::Listed(attempt, self.registrations.values().cloned().collect(), self.restored))
            }
            Event::Expire(seen) => {
                let unchanged = self.registrations.get(&seen.gateway) == Some(&seen);
                if unchanged || self.flaw == Some(Flaw::UnconditionalExpiry) {
                    self.registrations.remove(&seen.gateway);
                }
                None
            }
            _ => unreachable!("{event:?} does not happen at the ledger"),
        })
    }

    fn put(&mut self, by: Process, registration: Registration) {
        self.presence_revision += 1;
        let gateway = format!("{}-{}", by.machine, by.incarnation);
        self.registrations
            .insert(gateway.clone(), Sighting { gateway, revision: self.presence_revision, registration });
    }

    fn at_gateway(&mut self, machine: usize, event: Event) -> Result<Vec<Event>, Broken> {
        if let Event::Start(_, clock) = event {
            let incarnation = self.gateways.get(&machine).map_or(0, |last| last.process.incarnation + 1);
            let process = Process { machine, incarnation };
            self.gateways.insert(machine, Gateway::new(process, clock, self.flaw, &self.copy, self.now));
            return Ok(vec![Event::Renew(process)]);
        }
        self.gateways
            .get_mut(&machine)
            .map_or(Ok(Vec::new()), |gateway| gateway.apply(event, self.now, self.seen, &self.copy))
    }
}
