//! What a coordinator node does around its state machine.

use std::collections::BTreeMap;

use charter::{MemberId, MemberSet, Step, Term};
use commit::{
    Commit,
    training::{Coordinator, CoordinatorAction, Halt, resume_point},
};

use super::{
    Ending, Event, Events, Party, Process, Put, Training,
    toy::{Toy, WIDTHS},
};
use crate::simulator::ledger::{Attempt, Leadership};

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct CoordinatorNode {
    pub leadership: Leadership,
    standbys: MemberSet,
    phase: Phase,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
enum Phase {
    Idle,
    TakingTerm,
    Surveying(BTreeMap<MemberId, Vec<Step>>),
    Training { machine: Box<Coordinator<Toy>>, committing: bool },
}

impl CoordinatorNode {
    pub fn new(node: usize) -> Self {
        Self { leadership: Leadership::new(node), standbys: MemberSet::EMPTY, phase: Phase::Idle }
    }

    pub fn crash(&mut self) {
        self.leadership.resign();
        self.phase = Phase::Idle;
    }

    pub fn term(&self) -> Term {
        self.leadership.record.term
    }

    pub fn trainer(&self, member: MemberId) -> Process {
        Process { member, standby: self.standbys.contains(member) }
    }

    pub fn taken_term(&self) -> Option<Term> {
        matches!(self.phase, Phase::Surveying(_) | Phase::Training { .. }).then(|| self.term())
    }

    /// And not waiting for the ledger.
    pub fn is_training(&self) -> bool {
        matches!(self.phase, Phase::Training { committing: false, .. })
    }

    fn commits(&self) -> &[Commit] {
        &self.leadership.record.runs[0].commits
    }
}

impl Training {
    pub(super) fn seize(&mut self, node: usize) -> Vec<Event> {
        self.coordinators[node].leadership.seize(&mut self.ledger);
        self.begin(node, self.coordinators[node].standbys)
    }

    pub(super) fn begin(&mut self, node: usize, standbys: MemberSet) -> Vec<Event> {
        let node = &mut self.coordinators[node];
        let write = node.leadership.begin(&self.ledger);
        (node.standbys, node.phase) = (standbys, Phase::TakingTerm);
        write.map(Event::Write).into_iter().collect()
    }

    pub(super) fn written(&mut self, attempt: Attempt, accepted: bool) -> Events {
        let members = self.members();
        let node = &mut self.coordinators[attempt.node];
        if node.leadership.attempt != attempt {
            return Ok(Vec::new());
        }
        if !accepted {
            node.phase = Phase::Idle;
            return Ok(Vec::new());
        }
        if let Phase::Training { committing, .. } = &mut node.phase {
            *committing = false;
            let commits = node.commits().to_vec();
            return self.drive_coordinator(attempt.node, |it| it.committed(commits));
        }
        node.phase = Phase::Surveying(BTreeMap::new());
        let survey = |member: MemberId| {
            let names = node.commits().iter().map(|it| (it.step, it.towers[member.index()])).collect();
            Event::Survey { to: node.trainer(member), attempt, term: node.term(), names }
        };
        let surveys = members.iter().map(survey).collect();
        self.check_terms()?;
        Ok(surveys)
    }

    pub(super) fn held(&mut self, attempt: Attempt, member: MemberId, steps: Vec<Step>) -> Events {
        let node = &mut self.coordinators[attempt.node];
        let Phase::Surveying(held) = &mut node.phase else { return Ok(Vec::new()) };
        if node.leadership.attempt == attempt {
            held.insert(member, steps);
        }
        if held.len() < self.shape.members {
            return Ok(Vec::new());
        }
        let held = held.values().cloned().collect();
        self.start(attempt.node, held)
    }

    fn start(&mut self, index: usize, mut held: Vec<Vec<Step>>) -> Events {
        let node = &self.coordinators[index];
        let heads = |commit: &Commit| (commit.step, commit.heads);
        held.push(self.intact(self.bank_store(), node.commits().iter().map(heads)));
        let from = resume_point(node.commits(), &held);
        let Some(restored) = self.load(self.bank_store(), from.map(heads)) else { return Ok(Vec::new()) };

        let resume = |member: MemberId| Event::Resume {
            to: node.trainer(member),
            term: node.term(),
            from: from.map(|commit| (commit.step, commit.towers[member.index()])),
        };
        let mut events: Vec<_> = self.members().iter().map(resume).collect();
        let (course, widths) = (self.shape.course(node.term()), vec![WIDTHS; self.shape.members]);
        let machine = Box::new(Coordinator::resume(course, widths, restored, node.commits().to_vec(), from));
        self.coordinators[index].phase = Phase::Training { machine, committing: false };
        events.extend(self.drive_coordinator(index, |_| Ok(Vec::new()))?);
        Ok(events)
    }

    pub(super) fn drive_coordinator(
        &mut self,
        index: usize,
        input: impl FnOnce(&mut Coordinator<Toy>) -> Result<Vec<CoordinatorAction>, Halt>,
    ) -> Events {
        let Phase::Training { machine, committing } = &mut self.coordinators[index].phase else {
            return Ok(Vec::new());
        };
        let actions = match input(machine) {
            Ok(_) if machine.is_finished() => return self.end(Ending::Finished),
            Ok(actions) => actions,
            Err(halt) => return self.end(Ending::Halted { named: self.blame(&halt) }),
        };
        *committing |= actions.iter().any(|action| matches!(action, CoordinatorAction::Commit(_)));
        if !actions.is_empty() {
            self.shape.check_coordinator_memory(machine)?;
        }

        let (store, mut events) = (self.bank_store(), Vec::new());
        for action in actions {
            let node = &mut self.coordinators[index];
            match action {
                CoordinatorAction::Send(member, message) => {
                    events.push(Event::ToTrainer(node.trainer(member), message));
                }
                CoordinatorAction::Store { step, checkpoint, transcript } => {
                    let (by, term, transcript) = (Party::Coordinator(index), node.term(), Some(transcript));
                    events.push(Event::Put(Put { store, by, term, step, checkpoint, transcript }));
                }
                CoordinatorAction::Commit(commit) => {
                    events.extend(node.leadership.write(|record| record.commit(commit)).map(Event::Write));
                }
                CoordinatorAction::Discard { below } => events.extend(self.discard(store, below)),
            }
        }
        Ok(events)
    }

    fn blame(&self, halt: &Halt) -> MemberSet {
        match *halt {
            Halt::Breach { member, .. } => MemberSet::EMPTY.with(member),
            Halt::Diverged { suspects, .. } => {
                self.stores[self.bank_store()].first_to_differ().unwrap_or(suspects)
            }
        }
    }

    fn end(&mut self, ending: Ending) -> Events {
        self.check_ending(ending)?;
        self.ending = Some(ending);
        Ok(Vec::new())
    }
}
