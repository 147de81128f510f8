//! What a trainer node does around its state machine.

use charter::{Digest, MemberSet, Step, Term};
use commit::training::{Breach, Trainer, TrainerAction};

use super::{
    Event, Events, Party, Process, Put, Training,
    store::Name,
    toy::{Toy, WIDTHS},
};
use crate::simulator::{Broken, Flaw, ledger::Attempt};

/// The newest term that a trainer has heard of since it started.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Session {
    term: Term,
    coordinator: usize,
    committed: Step,
    machine: Option<Trainer<Toy>>,
}

impl Session {
    pub fn is_training(&self, term: Term) -> bool {
        self.term == term && self.machine.is_some()
    }
}

impl Training {
    pub(super) fn survey(&mut self, to: Process, attempt: Attempt, term: Term, names: &[Name]) -> Vec<Event> {
        if self.sessions.get(&to).is_some_and(|session| session.term >= term) {
            return Vec::new();
        }
        let committed = names.last().map_or(Step(0), |name| name.0);
        self.sessions.insert(to, Session { term, coordinator: attempt.node, committed, machine: None });
        let steps = self.intact(to.member.index(), names.iter().copied());
        vec![Event::Held { attempt, member: to.member, steps }]
    }

    pub(super) fn resume(&mut self, to: Process, term: Term, from: Option<Name>) -> Events {
        let towers = self.load(to.member.index(), from);
        let session = self.sessions.get_mut(&to).filter(|session| session.term == term);
        let (Some(session), Some(towers)) = (session, towers) else { return Ok(Vec::new()) };
        let step = from.map_or(Step(0), |name| name.0);
        let (machine, actions) = Trainer::resume(self.shape.course(term), WIDTHS, towers, step);
        session.machine = Some(machine);
        self.drive_trainer(to, |_| Ok(actions))
    }

    pub(super) fn acknowledge(&mut self, process: Process, (step, digest): Name) -> Events {
        self.drive_trainer(process, |it| Ok(it.stored(step, digest)))
    }

    pub(super) fn drive_trainer(
        &mut self,
        process: Process,
        input: impl FnOnce(&mut Trainer<Toy>) -> Result<Vec<TrainerAction>, Breach>,
    ) -> Events {
        let Some(&mut Session { term, coordinator: node, committed, machine: Some(ref mut machine) }) =
            self.sessions.get_mut(&process)
        else {
            return Ok(Vec::new());
        };
        // The coordinators are always honest here, so a trainer has nobody to blame.
        let actions =
            input(machine).map_err(|_| Broken::WrongBlame { named: MemberSet::EMPTY, liar: None })?;
        self.shape.check_trainer_memory(machine)?;

        let (member, store) = (process.member, process.member.index());
        let liar = self.liar.filter(|liar| liar.member == member);
        let mut events = Vec::new();
        for action in actions {
            match action {
                TrainerAction::Send(mut message) => {
                    liar.inspect(|liar| liar.tamper(&mut message, committed));
                    events.push(Event::FromTrainer { node, member, message });
                }
                TrainerAction::Store { step, checkpoint } => {
                    let skips_put = liar.is_some_and(|liar| liar.skips_put(step));
                    if skips_put || self.flaw == Some(Flaw::EarlyAcknowledgement) {
                        events.extend(self.acknowledge(process, (step, Digest::of(&checkpoint)))?);
                    }
                    let put =
                        Put { store, by: Party::Trainer(process), term, step, checkpoint, transcript: None };
                    events.extend((!skips_put).then_some(Event::Put(put)));
                }
                TrainerAction::Discard { below } => events.extend(self.discard(store, below)),
            }
        }
        Ok(events)
    }
}
