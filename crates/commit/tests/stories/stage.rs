//! A term of training in which the story decides which messages and puts get through.

use std::collections::VecDeque;

use bytes::Bytes;
use charter::{Digest, MemberId, RunId, Step, Term};
use commit::{
    Commit, Job, Order, Record, Run,
    training::{
        Coordinator, CoordinatorAction, Course, Halt, Rows, ToTrainer, TrainableHeads, TrainableTowers,
        Trainer, TrainerAction, Transcript, Widths, resume_point,
    },
};

pub const INSURER: MemberId = MemberId(1);
pub const TELECOM: MemberId = MemberId(2);
const MEMBERS: usize = 3;
const WIDTHS: Widths = Widths { embedding_bytes: 1, gradient_bytes: 1 };

/// Weights that remember everything ever applied to them. Each batch is one row.
#[derive(Clone)]
pub struct Memory {
    weights: Digest,
    batches: usize,
    /// The step at which it sends something else.
    lies_at: Option<Step>,
}

impl Memory {
    fn values(&self) -> impl Iterator<Item = u8> {
        (0..self.batches).map(|row| self.weights.0[row % 32] ^ (row / 32) as u8)
    }
}

impl TrainableTowers for Memory {
    fn forward(&mut self, step: Step) -> (Vec<Rows>, Bytes) {
        let lie = u8::from(self.lies_at == Some(step));
        (self.rows(step), self.values().map(|value| value ^ lie).collect())
    }

    fn backward(&mut self, gradients: &[u8]) {
        self.weights = self.weights.then(Digest::of(gradients));
    }

    fn checkpoint(&self) -> Bytes {
        self.weights.0.to_vec().into()
    }
}

impl TrainableHeads for Memory {
    fn rows(&mut self, step: Step) -> Vec<Rows> {
        (0..self.batches).map(|row| Rows { digest: Digest::of_json(&(step, row)), count: 1 }).collect()
    }

    fn update(&mut self, embeddings: &[Vec<u8>]) -> Vec<Bytes> {
        self.backward(&embeddings.concat());
        vec![self.values().collect(); MEMBERS]
    }

    fn checkpoint(&self) -> Bytes {
        TrainableTowers::checkpoint(self)
    }
}

/// What outlives a crash.
pub struct Consortium {
    pub record: Record,
    /// The members' in order, and then the coordinator's.
    pub stores: Vec<Vec<(Step, Bytes)>>,
    pub transcripts: Vec<Transcript>,
    pub liar: Option<(MemberId, Step)>,
    course: Course,
    batches: usize,
}

/// What does not.
pub struct Stage<'a> {
    pub consortium: &'a mut Consortium,
    pub coordinator: Coordinator<Memory>,
    pub trainers: Vec<Trainer<Memory>>,
    /// What each trainer has asked for and not yet had done.
    pub backlogs: Vec<VecDeque<TrainerAction>>,
    pub paused: Option<MemberId>,
    pub hears_no_news: Option<MemberId>,
}

impl Consortium {
    pub fn new(steps: u64, commit_steps: u64, batches: usize) -> Self {
        let run = RunId(1);
        let mut record = Record::default();
        let order = Order::new(run, Job::Train { epochs: None });
        record.start(Run::new(&order, Digest::default(), MEMBERS));
        let course = Course { run, term: Term(0), last_step: Step(steps), commit_steps };
        Self {
            record,
            stores: vec![Vec::new(); MEMBERS + 1],
            transcripts: Vec::new(),
            liar: None,
            course,
            batches,
        }
    }

    pub fn commits(&self) -> &[Commit] {
        &self.record.runs[0].commits
    }

    pub fn new_term(&mut self) -> Stage<'_> {
        self.course.term = self.course.term.next();
        let held: Vec<Vec<_>> =
            self.stores.iter().map(|store| store.iter().map(|it| it.0).collect()).collect();
        let from = resume_point(self.commits(), &held);
        let step = from.map_or(Step(0), |commit| commit.step);
        let load = |party: usize| {
            let stored = self.stores[party].iter().find(|it| it.0 == step);
            Memory {
                weights: stored.map_or(Digest::of(&[party as u8]), |it| Digest(it.1[..].try_into().unwrap())),
                batches: self.batches,
                lies_at: self.liar.filter(|(liar, _)| liar.index() == party).map(|(_, step)| step),
            }
        };
        let (trainers, backlogs) = (0..MEMBERS)
            .map(|member| Trainer::resume(self.course, WIDTHS, load(member), step))
            .map(|(trainer, actions)| (trainer, VecDeque::from(actions)))
            .unzip();
        let commits = self.commits().to_vec();
        let coordinator =
            Coordinator::resume(self.course, vec![WIDTHS; MEMBERS], load(MEMBERS), commits, from);
        Stage { consortium: self, coordinator, trainers, backlogs, paused: None, hears_no_news: None }
    }

    /// The last commit of a new term in which nothing goes wrong.
    pub fn finish(&mut self) -> Result<Commit, Halt> {
        self.new_term().finish()
    }
}

impl Stage<'_> {
    pub fn finish(&mut self) -> Result<Commit, Halt> {
        self.run_until(|_| false)?;
        assert!(self.coordinator.is_finished());
        Ok(self.consortium.commits().last().unwrap().clone())
    }

    /// Or until nobody who is awake has anything to do.
    pub fn run_until(&mut self, reached: impl Fn(&Self) -> bool) -> Result<(), Halt> {
        for member in (0..MEMBERS as u8).map(MemberId).cycle() {
            let is_idle =
                |index: usize| self.backlogs[index].is_empty() || self.paused == Some(MemberId(index as u8));
            if reached(self) || (0..MEMBERS).all(is_idle) {
                break;
            }
            if !is_idle(member.index()) {
                self.act(member)?;
            }
        }
        Ok(())
    }

    fn act(&mut self, member: MemberId) -> Result<(), Halt> {
        let index = member.index();
        match self.backlogs[index].pop_front().unwrap() {
            TrainerAction::Send(message) => {
                let actions = self.coordinator.receive(member, message)?;
                self.coordinate(actions)?;
            }
            TrainerAction::Store { step, checkpoint } => {
                self.backlogs[index].extend(self.trainers[index].stored(step, Digest::of(&checkpoint)));
                self.consortium.stores[index].push((step, checkpoint));
            }
            TrainerAction::Discard { below } => self.consortium.stores[index].retain(|it| it.0 >= below),
        }
        Ok(())
    }

    fn coordinate(&mut self, actions: Vec<CoordinatorAction>) -> Result<(), Halt> {
        let mut actions = VecDeque::from(actions);
        while let Some(action) = actions.pop_front() {
            match action {
                CoordinatorAction::Send(member, message) => {
                    let is_news = matches!(message.body, ToTrainer::Committed { .. });
                    if !(is_news && self.hears_no_news == Some(member)) {
                        let answer = self.trainers[member.index()].receive(message).unwrap();
                        self.backlogs[member.index()].extend(answer);
                    }
                }
                CoordinatorAction::Store { step, checkpoint, transcript } => {
                    actions.extend(self.coordinator.stored(step, Digest::of(&checkpoint))?);
                    self.consortium.stores[MEMBERS].push((step, checkpoint));
                    self.consortium.transcripts.push(transcript);
                }
                CoordinatorAction::Commit(commit) => {
                    self.consortium.record.commit(commit);
                    actions.extend(self.coordinator.committed(self.consortium.commits().to_vec())?);
                }
                CoordinatorAction::Discard { below } => {
                    self.consortium.stores[MEMBERS].retain(|it| it.0 >= below)
                }
            }
        }
        Ok(())
    }
}
