use std::{collections::BTreeMap, mem};

use bytes::Bytes;
use charter::{Digest, MemberId, MemberSet, Step};

use super::{
    Batch, Breach, Course, FromTrainer, Halt, Message, Rows, Slots, ToTrainer, Transcript,
    UNCOMMITTED_GROUPS, Widths, differing,
};
use crate::Commit;

/// The bank's half of the mathematics. It must be deterministic.
pub trait TrainableHeads {
    /// The batches of the update from `step`.
    fn rows(&mut self, step: Step) -> Vec<Rows>;
    /// Updates the heads on the rows last asked for, and returns each member's gradients.
    fn update(&mut self, embeddings: &[Vec<u8>]) -> Vec<Bytes>;
    fn checkpoint(&self) -> Bytes;
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum CoordinatorAction {
    Send(MemberId, Message<ToTrainer>),
    /// Make both durable, and only then call [`Coordinator::stored`].
    Store {
        step: Step,
        checkpoint: Bytes,
        transcript: Transcript,
    },
    /// Write this to the ledger, fenced by the term, and only then call [`Coordinator::committed`].
    Commit(Commit),
    /// Delete the checkpoints below this step. Keep every [`Transcript`] until the run ends, to tell who diverged.
    Discard {
        below: Step,
    },
}

/// The bank's side of a term.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Coordinator<H> {
    course: Course,
    widths: Vec<Widths>,
    heads: H,
    step: Step,
    current: Exchange,
    /// Kept so that a repeat is answered from the first result.
    previous: Option<(Exchange, Vec<Vec<Batch>>)>,
    sent: Vec<Digest>,
    transcript: Transcript,
    groups: BTreeMap<Step, Group>,
    /// The ledger's commits. They lie ahead of `settled` while a lost checkpoint is recomputed.
    commits: Vec<Commit>,
    /// Up to here, every group of this term is stored and agrees with the ledger.
    settled: Step,
    committing: bool,
}

/// The embeddings of one step.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Exchange {
    rows: Vec<Rows>,
    embeddings: Vec<Slots>,
}

/// A commit group whose checkpoints are on their way to the stores.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Group {
    heads: Option<Digest>,
    towers: Vec<Option<Digest>>,
    sent: Vec<Digest>,
}

type Actions = Result<Vec<CoordinatorAction>, Halt>;

impl<H: TrainableHeads> Coordinator<H> {
    /// `heads` must hold the weights of `from`, which is one of the ledger's `commits`, or of step 0.
    pub fn resume(
        course: Course,
        widths: Vec<Widths>,
        mut heads: H,
        commits: Vec<Commit>,
        from: Option<&Commit>,
    ) -> Self {
        let step = from.map_or(Step(0), |commit| commit.step);
        let sent = from.map_or_else(|| vec![Digest::default(); widths.len()], |commit| commit.sent.clone());
        Self {
            current: Exchange::open(&course, &mut heads, step, widths.len()),
            previous: None,
            transcript: Transcript::starting_from(&sent),
            sent,
            groups: BTreeMap::new(),
            settled: step,
            committing: false,
            course,
            widths,
            heads,
            step,
            commits,
        }
    }

    /// Has everyone delete the checkpoints that no commit needs. A term begins with this too, since a backup holds
    /// deletions up, and the store that those have filled has no room for another commit.
    pub fn tidy(&self) -> Vec<CoordinatorAction> {
        let news = self.members().map(|member| CoordinatorAction::Send(member, self.news()));
        [CoordinatorAction::Discard { below: self.floor() }].into_iter().chain(news).collect()
    }

    pub fn step(&self) -> Step {
        self.step
    }

    pub fn is_finished(&self) -> bool {
        self.settled == self.course.last_step
    }

    /// The members whose embeddings or checkpoints hold training up.
    pub fn waiting_for(&self) -> MemberSet {
        let late = |member: &MemberId| match self.groups.values().next() {
            Some(group) if self.must_commit_first() => group.towers[member.index()].is_none(),
            _ => self.current.embeddings[member.index()].empty > 0,
        };
        self.members().filter(late).collect()
    }

    /// Batches received and not yet answered.
    pub fn batches_in_flight(&self) -> usize {
        self.current.embeddings.iter().map(|slots| slots.values.len() - slots.empty).sum()
    }

    pub fn receive(&mut self, member: MemberId, message: Message<FromTrainer>) -> Actions {
        if !self.course.owns(&message) {
            return Ok(Vec::new());
        }
        let step = message.step;
        let answer = match message.body {
            FromTrainer::Embeddings(batch) => self.take_embeddings(member, step, batch),
            FromTrainer::Stored(checkpoint) => self.take_checkpoint(member, step, checkpoint),
        };
        match answer.map_err(|breach| Halt::Breach { member, step, breach })? {
            Some(repeat) => Ok(vec![CoordinatorAction::Send(member, repeat)]),
            None => self.advance(),
        }
    }

    pub fn stored(&mut self, step: Step, checkpoint: Digest) -> Actions {
        self.groups.get_mut(&step).expect("only open groups are stored").heads = Some(checkpoint);
        self.advance()
    }

    /// `commits` is what the ledger now lists.
    pub fn committed(&mut self, commits: Vec<Commit>) -> Actions {
        assert!(mem::take(&mut self.committing), "only what was asked for is committed");
        self.commits = commits;
        self.advance()
    }

    fn take_embeddings(
        &mut self,
        member: MemberId,
        step: Step,
        batch: Batch,
    ) -> Result<Option<Message<ToTrainer>>, Breach> {
        let (sender, index) = (member.index(), batch.index as usize);
        let row_bytes = self.widths[sender].embedding_bytes;
        match &mut self.previous {
            _ if step > self.step => Err(Breach::Premature),
            _ if step == self.step => {
                self.current.embeddings[sender].fill(batch, &self.current.rows, row_bytes).map(|()| None)
            }
            Some((previous, gradients)) if step.next() == self.step => {
                previous.embeddings[sender].fill(batch, &previous.rows, row_bytes)?;
                Ok(Some(self.course.stamp(step, ToTrainer::Gradients(gradients[sender][index].clone()))))
            }
            _ => Ok(None),
        }
    }

    fn take_checkpoint(
        &mut self,
        member: MemberId,
        step: Step,
        checkpoint: Digest,
    ) -> Result<Option<Message<ToTrainer>>, Breach> {
        if step <= self.settled {
            return Ok(Some(self.news()));
        }
        let group = self.groups.get_mut(&step).ok_or(Breach::Premature)?;
        let first = *group.towers[member.index()].get_or_insert(checkpoint);
        if first == checkpoint { Ok(None) } else { Err(Breach::ChangedRepeat) }
    }

    fn advance(&mut self) -> Actions {
        let mut actions = Vec::new();
        self.settle(&mut actions)?;
        if !self.must_commit_first() && self.current.embeddings.iter().all(|slots| slots.empty == 0) {
            self.update(&mut actions);
        }
        Ok(actions)
    }

    /// Moves stored groups into the ledger in order, or checks them against it if it has them.
    fn settle(&mut self, actions: &mut Vec<CoordinatorAction>) -> Result<(), Halt> {
        while !self.committing
            && let Some(stored) = self.groups.first_key_value().and_then(|(&step, group)| group.commit(step))
        {
            if self.commits.last().is_none_or(|last| last.step < stored.step) {
                self.committing = true;
                actions.push(CoordinatorAction::Commit(stored));
                break;
            }
            if let Some(committed) = self.commits.iter().find(|c| c.step == stored.step && **c != stored) {
                let sent = differing(&committed.sent, &stored.sent);
                let suspects =
                    if sent.is_empty() { differing(&committed.towers, &stored.towers) } else { sent };
                return Err(Halt::Diverged { step: stored.step, suspects });
            }
            self.groups.pop_first();
            self.settled = stored.step;
            actions.extend(self.tidy());
        }
        Ok(())
    }

    fn update(&mut self, actions: &mut Vec<CoordinatorAction>) {
        let embeddings: Vec<_> = self.current.embeddings.iter().map(Slots::joined).collect();
        for (sent, embeddings) in self.sent.iter_mut().zip(&embeddings) {
            *sent = sent.then(Digest::of(embeddings));
        }
        self.transcript.0.push(self.sent.clone());

        let gradients: Vec<_> = (self.heads.update(&embeddings).into_iter().zip(&self.widths))
            .map(|(values, widths)| Batch::cut(values, &self.current.rows, widths.gradient_bytes))
            .collect();
        for (member, batches) in self.members().zip(&gradients) {
            let message = |batch: &Batch| self.course.stamp(self.step, ToTrainer::Gradients(batch.clone()));
            actions.extend(batches.iter().map(|batch| CoordinatorAction::Send(member, message(batch))));
        }

        self.step = self.step.next();
        if self.course.ends_group(self.step) {
            let group = Group { heads: None, towers: vec![None; self.widths.len()], sent: self.sent.clone() };
            self.groups.insert(self.step, group);
            let checkpoint = self.heads.checkpoint();
            let transcript = mem::replace(&mut self.transcript, Transcript::starting_from(&self.sent));
            actions.push(CoordinatorAction::Store { step: self.step, checkpoint, transcript });
        }
        let next = Exchange::open(&self.course, &mut self.heads, self.step, self.widths.len());
        self.previous = Some((mem::replace(&mut self.current, next), gradients));
    }

    fn must_commit_first(&self) -> bool {
        self.groups.len() >= UNCOMMITTED_GROUPS || self.step == self.course.last_step
    }

    fn floor(&self) -> Step {
        self.commits.first().map_or(Step(0), |oldest| oldest.step)
    }

    fn news(&self) -> Message<ToTrainer> {
        self.course.stamp(self.settled, ToTrainer::Committed { floor: self.floor() })
    }

    fn members(&self) -> impl Iterator<Item = MemberId> + use<H> {
        MemberSet::all(self.widths.len()).iter()
    }
}

impl Exchange {
    fn open(course: &Course, heads: &mut impl TrainableHeads, step: Step, members: usize) -> Self {
        let rows = if step < course.last_step { heads.rows(step) } else { Vec::new() };
        Self { embeddings: vec![Slots::new(rows.len()); members], rows }
    }
}

impl Group {
    fn commit(&self, step: Step) -> Option<Commit> {
        let heads = self.heads?;
        let towers = self.towers.iter().copied().collect::<Option<_>>()?;
        Some(Commit { step, heads, towers, sent: self.sent.clone() })
    }
}
