//! One run of training: two coordinators, two trainers for each member, their stores and the ledger.

mod checks;
mod coordinator;
mod event;
mod liar;
mod schedule;
mod store;
mod toy;
mod trainer;

use std::collections::BTreeMap;

use charter::{Digest, MemberSet, RunId, Step};
use commit::{Job, Order, Record, Run};

use super::{
    Broken, Flaw, World,
    ledger::{COORDINATORS, Ledger},
};
use coordinator::CoordinatorNode;
use event::Put;
pub use event::{Event, Party, Process};
pub use liar::{Liar, Lie};
pub use schedule::simulate;
pub use store::Damage;
use store::{Name, Store};
pub use toy::Shape;
use toy::Toy;
use trainer::Session;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Training {
    pub shape: Shape,
    pub ending: Option<Ending>,
    pub liar: Option<Liar>,
    flaw: Option<Flaw>,
    ledger: Ledger,
    coordinators: [CoordinatorNode; COORDINATORS],
    sessions: BTreeMap<Process, Session>,
    stores: Vec<Store>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Ending {
    Finished,
    Halted { named: MemberSet },
}

type Events = Result<Vec<Event>, Broken>;

impl World for Training {
    type Event = Event;

    fn apply(&mut self, event: Event) -> Events {
        match event {
            Event::Seize(node) => return Ok(self.seize(node)),
            Event::Begin { node, standbys } => return Ok(self.begin(node, standbys)),
            Event::Write(write) => {
                let (attempt, before) = (write.attempt, self.committed_step());
                let accepted = self.ledger.write(write, self.flaw)?;
                self.check_commit(before)?;
                return Ok(vec![Event::Written { attempt, accepted }]);
            }
            Event::Written { attempt, accepted } => return self.written(attempt, accepted),
            Event::Survey { to, attempt, term, names } => return Ok(self.survey(to, attempt, term, &names)),
            Event::Held { attempt, member, steps } => return self.held(attempt, member, steps),
            Event::Resume { to, term, from } => return self.resume(to, term, from),
            Event::ToTrainer(to, message) => return self.drive_trainer(to, |it| it.receive(message)),
            Event::FromTrainer { node, member, message } => {
                return self.drive_coordinator(node, |it| it.receive(member, message));
            }
            Event::Silence(process) => return self.drive_trainer(process, |it| Ok(it.repeat())),
            Event::Put(put) => return self.put(put),
            Event::Delete { store, name } => {
                self.check_collection(name.0)?;
                self.stores[store].delete(name);
            }
            Event::Crash(Party::Coordinator(node)) => self.coordinators[node].crash(),
            Event::Crash(Party::Trainer(process)) => drop(self.sessions.remove(&process)),
            Event::Crash(Party::Ledger | Party::Store(_)) => {}
            Event::BackUp(store) => self.stores[store].back_up(),
            Event::Damage(store, damage) => self.stores[store].damage(damage),
        }
        Ok(Vec::new())
    }
}

impl Training {
    pub fn new(shape: Shape, liar: Option<Liar>, flaw: Option<Flaw>) -> Self {
        let order = Order::new(RunId(1), Job::Train { epochs: None });
        let mut record = Record::default();
        record.start(Run::new(&order, Digest::default(), shape.members));
        Self {
            shape,
            ending: None,
            liar,
            flaw,
            ledger: Ledger::new(record),
            coordinators: std::array::from_fn(CoordinatorNode::new),
            sessions: BTreeMap::new(),
            stores: vec![Store::default(); shape.members + 1],
        }
    }

    /// What the nodes' timers do once nothing is in flight. A term in which every node is well is
    /// never given up, so the machines alone must get it moving again.
    pub fn timeouts(&self) -> Vec<Event> {
        let Some(node) = self.coordinators.iter().position(|node| node.leadership.truly_leads(&self.ledger))
        else {
            return vec![Event::Seize(0)];
        };
        let leader = &self.coordinators[node];
        let trainers = self.members().iter().map(|member| leader.trainer(member));
        let is_well = |process| self.sessions.get(&process).is_some_and(|it| it.is_training(leader.term()));
        if leader.is_training() && trainers.clone().all(is_well) {
            trainers.map(Event::Silence).collect()
        } else {
            vec![Event::Begin { node, standbys: MemberSet::EMPTY }]
        }
    }

    fn committed_step(&self) -> Step {
        self.run().committed_step()
    }

    fn run(&self) -> &Run {
        &self.ledger.record.runs[0]
    }

    fn members(&self) -> MemberSet {
        MemberSet::all(self.shape.members)
    }

    fn bank_store(&self) -> usize {
        self.shape.members
    }

    fn put(&mut self, Put { store, by, term, step, checkpoint, transcript }: Put) -> Events {
        let digest = Digest::of(&checkpoint);
        self.stores[store].put((step, digest), checkpoint, transcript);
        match by {
            Party::Coordinator(node) if self.coordinators[node].term() == term => {
                self.drive_coordinator(node, |it| it.stored(step, digest))
            }
            Party::Trainer(process) if self.sessions.get(&process).is_some_and(|it| it.is_training(term)) => {
                self.acknowledge(process, (step, digest))
            }
            _ => Ok(Vec::new()),
        }
    }

    fn intact(&self, store: usize, names: impl IntoIterator<Item = Name>) -> Vec<Step> {
        let is_intact = |name: &Name| self.stores[store].get(*name, self.flaw).is_some();
        names.into_iter().filter(is_intact).map(|(step, _)| step).collect()
    }

    fn load(&self, store: usize, from: Option<Name>) -> Option<Toy> {
        match from {
            Some(name) => Toy::load(&self.shape, self.stores[store].get(name, self.flaw)?),
            None => Some(Toy::seeded(&self.shape, store)),
        }
    }

    fn discard(&self, store: usize, below: Step) -> impl Iterator<Item = Event> {
        self.stores[store].below(below).map(move |name| Event::Delete { store, name })
    }
}
