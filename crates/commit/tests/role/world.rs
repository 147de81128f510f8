//! A member's embedders, each with the shipped [`Role`], on a pretend store and network. Time passes in steps.

use std::time::Duration;

use commit::{
    Moment,
    writer::{
        Ticket,
        role::{Action, Cause, Facts, Found, Role, Route, SILENCE},
    },
};
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;

const STEP: Duration = Duration::from_millis(20);
/// After this long a client tries the next embedder. It doubles with each round of them all.
const CLIENTS_PATIENCE: Duration = Duration::from_secs(4);
/// Each of this many calls that the store has under way makes the next take as long again.
const STORES_WIDTH: f64 = 8.0;

/// A round, and the embedder that made it.
type Claim = (u32, usize);

#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub enum Health {
    #[default]
    Sound,
    Dead,
    Frozen,
    /// Its calls and its checks wait, and it answers probes.
    Hung,
    /// Its calls wait for something that no check tries.
    HungUnseen,
    Loading,
    /// It refuses each call at once, for a reason that no check finds.
    Failing,
}

#[derive(Clone, Copy)]
enum Job {
    List,
    /// The probe has been sent, and has failed at this time if it has had no reply.
    Probe(Claim, Moment),
    Check,
    ListToBid(Option<Claim>),
    PutClaim(Claim),
    ListAfterClaim(Claim),
    /// The intent and the listing after it.
    Announce(Claim),
    PutBatch,
}

#[derive(Default)]
pub struct Embedder {
    pub health: Health,
    pub is_asked: bool,
    role: Role<Claim>,
    tenure: Option<Claim>,
    jobs: Vec<(Moment, Job)>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Routing,
    /// It was forwarded under this claim, and its embedder has yet to read it.
    Sent(Claim),
    Taken {
        by: usize,
        ticket: Ticket,
        under: Option<Claim>,
        is_in_commit: bool,
    },
    /// The writer has failed it, and it waits for another.
    Failed(Claim),
}

struct Call {
    born: Moment,
    entry: usize,
    attempts: u32,
    gives_up_at: Moment,
    /// How long it takes between the start of its commit and its intent.
    numbering: Duration,
    stage: Stage,
}

pub struct World {
    pub dice: ChaCha8Rng,
    pub embedders: Vec<Embedder>,
    pub put: Duration,
    pub list: Duration,
    /// Only the log's own puts are slow, so a check is misled.
    pub checks_are_quick: bool,
    pub is_parted: bool,
    /// Whether clients move to the next embedder when one is slow.
    pub clients_move: bool,
    pub calls_per_second: f64,
    /// How long each acknowledged call has taken.
    pub waits: Vec<Duration>,
    pub store_calls: usize,
    now: Moment,
    highest: Option<Claim>,
    last_batch: Option<(usize, Moment)>,
    calls: Vec<Call>,
}

impl World {
    /// Two or three embedders under a steady feed, of which one has become the writer.
    pub fn new(seed: u64) -> Self {
        let mut dice = ChaCha8Rng::seed_from_u64(seed);
        let mut world = Self {
            embedders: Vec::from_iter((0..dice.random_range(2..=3)).map(|_| Embedder::default())),
            put: Duration::from_millis(dice.random_range(10..100)),
            list: Duration::from_millis(dice.random_range(10..100)),
            calls_per_second: dice.random_range(0.3..8.0),
            dice,
            checks_are_quick: false,
            is_parted: false,
            clients_move: true,
            waits: Vec::new(),
            store_calls: 0,
            now: Moment::default(),
            highest: None,
            last_batch: None,
            calls: Vec::new(),
        };
        world.send(0, Duration::ZERO);
        let seconds = world.dice.random_range(8.0..12.0);
        world.run(seconds);
        world
    }

    pub fn takeovers(&self) -> u32 {
        self.highest.map_or(0, |(round, _)| round)
    }

    pub fn writer(&self) -> usize {
        self.highest.expect("somebody has bid").1
    }

    /// The longest that any call has waited, whether or not it has been acknowledged.
    pub fn longest_wait(&self) -> Duration {
        let waiting = self.calls.iter().map(|it| self.now.since(it.born));
        waiting.chain(self.waits.iter().copied()).max().unwrap_or_default()
    }

    pub fn restart(&mut self, at: usize, health: Health) {
        self.embedders[at].health = Health::Dead;
        self.run(0.1);
        for mut call in std::mem::take(&mut self.calls) {
            if matches!(call.stage, Stage::Taken { by, .. } if by == at) {
                self.leave(&mut call);
            }
            self.calls.push(call);
        }
        self.embedders[at] = Embedder { health, ..Embedder::default() };
    }

    /// The embedder's log takes the role by itself, as it does to store an erasure.
    pub fn seize(&mut self, at: usize) {
        if self.embedders[at].tenure != self.highest {
            self.highest = Some((self.takeovers() + 1, at));
            self.embedders[at].tenure = self.highest;
        }
    }

    pub fn send(&mut self, entry: usize, numbering: Duration) {
        let (born, gives_up_at) = (self.now, self.now + CLIENTS_PATIENCE + numbering * 20);
        self.calls.push(Call { born, entry, attempts: 0, gives_up_at, numbering, stage: Stage::Routing });
    }

    pub fn run(&mut self, seconds: f64) {
        for _ in 0..(seconds / STEP.as_secs_f64()) as usize {
            self.now = self.now + STEP;
            if self.dice.random_bool(self.calls_per_second * STEP.as_secs_f64()) {
                let entry = self.dice.random_range(0..self.embedders.len());
                self.send(entry, Duration::ZERO);
            }
            for mut call in std::mem::take(&mut self.calls) {
                self.move_on(&mut call);
                self.calls.push(call);
            }
            for at in 0..self.embedders.len() {
                if self.is_running(at) {
                    self.end_jobs(at);
                    self.take_turn(at);
                    self.begin_commit(at);
                }
            }
        }
    }

    fn is_running(&self, at: usize) -> bool {
        !matches!(self.embedders[at].health, Health::Dead | Health::Frozen)
    }

    fn begin(&mut self, at: usize, job: Job, calls: &[Duration]) {
        let is_at_store = |(_, job): &&(Moment, Job)| !matches!(job, Job::Probe(..));
        let load = self.embedders.iter().flat_map(|it| &it.jobs).filter(is_at_store).count() as f64;
        let time =
            calls.iter().sum::<Duration>().mul_f64(self.dice.random_range(0.7..1.3) + load / STORES_WIDTH);
        self.store_calls += calls.len();
        self.embedders[at].jobs.push((self.now + time, job));
    }

    fn take_turn(&mut self, at: usize) {
        let is_waiting_here = |call: &Call| match call.stage {
            Stage::Taken { by, .. } if by == at => self.embedders[at].tenure.is_none(),
            _ => call.entry == at,
        };
        let own = &self.embedders[at];
        let facts = Facts {
            tenure: own.tenure,
            has_calls: self.calls.iter().any(is_waiting_here),
            has_version: true,
            is_loading: own.health == Health::Loading,
            is_asked: own.is_asked && own.health != Health::Loading,
            is_working: self.calls.iter().any(|it| {
                !it.numbering.is_zero()
                    && matches!(it.stage, Stage::Taken { by, is_in_commit: true, .. } if by == at)
            }),
            has_seen_a_peer_write: self
                .last_batch
                .is_some_and(|(by, then)| by != at && self.now.since(then) < SILENCE),
            ..Facts::default()
        };
        for action in self.embedders[at].role.turn(facts, self.now) {
            match action {
                Action::List => self.begin(at, Job::List, &[self.list]),
                Action::Probe(claim) => self.begin(at, Job::Probe(claim, self.now + SILENCE), &[]),
                Action::Check(_) if self.checks_are_quick => self.begin(at, Job::Check, &[STEP]),
                Action::Check(Cause::Stall) => self.begin(at, Job::Check, &[self.list, self.put]),
                Action::Check(_) => self.begin(at, Job::Check, &[self.list]),
                Action::Bid(outbid) => self.begin(at, Job::ListToBid(outbid), &[self.list]),
            }
        }
    }

    fn end_jobs(&mut self, at: usize) {
        let now = self.now;
        for (_, job) in Vec::from_iter(self.embedders[at].jobs.extract_if(.., |(due, _)| *due <= now)) {
            let (highest, own) = (self.highest, &mut self.embedders[at]);
            match job {
                Job::List => {
                    own.tenure.take_if(|it| Some(*it) != highest);
                    let found = highest.filter(|it| it.1 != at).map_or(Found::Nobody(highest), |claim| {
                        Found::Other { claim, round: claim.0.into() }
                    });
                    own.role.on_listed(Some(found), now);
                }
                Job::Probe(claim, fails_at) => {
                    let is_heard = self.is_running(claim.1) && !self.is_parted;
                    let report = is_heard.then(|| self.embedders[claim.1].role.report());
                    match is_heard || now >= fails_at || self.embedders[claim.1].health == Health::Dead {
                        true => self.embedders[at].role.on_probed(claim, report, now),
                        false => self.begin(at, job, &[]),
                    }
                }
                Job::Check if own.health == Health::Hung => own.jobs.push((now, job)),
                Job::Check => own.role.on_checked(true, now),
                Job::ListToBid(outbid) if highest > outbid => own.role.on_bid(false, now),
                Job::ListToBid(_) => self.begin(at, Job::PutClaim((self.takeovers() + 1, at)), &[self.put]),
                Job::PutClaim(claim) => {
                    self.highest = highest.max(Some(claim));
                    self.begin(at, Job::ListAfterClaim(claim), &[self.list; 2]);
                }
                Job::ListAfterClaim(claim) => {
                    own.tenure = highest.filter(|&it| it == claim);
                    own.role.on_bid(false, now);
                }
                Job::Announce(claim) if highest == Some(claim) => self.begin(at, Job::PutBatch, &[self.put]),
                Job::Announce(claim) => {
                    own.tenure.take_if(|it| *it == claim);
                    self.set_in_commit(at, false);
                }
                Job::PutBatch => {
                    own.role.progress.on_progress();
                    self.last_batch = Some((at, now));
                    let is_done = |it: &mut Call| matches!(it.stage, Stage::Taken { by, is_in_commit: true, .. } if by == at);
                    for mut call in Vec::from_iter(self.calls.extract_if(.., is_done)) {
                        self.leave(&mut call);
                        // A client whose embedder is not running hears nothing, and sends it again.
                        match self.is_running(call.entry) {
                            true => self.waits.push(now.since(call.born)),
                            false => self.calls.push(call),
                        }
                    }
                }
            }
        }
    }

    /// Returns how long the calls that it has changed take to be numbered, if there are any.
    fn set_in_commit(&mut self, at: usize, to: bool) -> Option<Duration> {
        let changed = self.calls.iter_mut().filter_map(|call| match &mut call.stage {
            Stage::Taken { by, is_in_commit, .. } if *by == at => {
                *is_in_commit = to;
                Some(call.numbering)
            }
            _ => None,
        });
        changed.max()
    }

    fn begin_commit(&mut self, at: usize) {
        let own = &self.embedders[at];
        let is_busy = own.jobs.iter().any(|(_, job)| matches!(job, Job::Announce(_) | Job::PutBatch));
        if let Some(claim) = own.tenure.filter(|_| !is_busy && own.health == Health::Sound)
            && let Some(numbering) = self.set_in_commit(at, true)
        {
            self.begin(at, Job::Announce(claim), &[self.put, self.list]);
            let (due, _) = self.embedders[at].jobs.last_mut().unwrap();
            *due = *due + numbering;
        }
    }

    fn leave(&mut self, call: &mut Call) {
        if let Stage::Taken { by, ticket, .. } = std::mem::replace(&mut call.stage, Stage::Routing) {
            self.embedders[by].role.progress.end(ticket);
        }
    }

    fn take(&mut self, by: usize, under: Option<Claim>) -> Stage {
        Stage::Taken { by, ticket: self.embedders[by].role.progress.begin(), under, is_in_commit: false }
    }

    fn try_the_next(&mut self, call: &mut Call) {
        self.leave(call);
        (call.entry, call.attempts) = ((call.entry + 1) % self.embedders.len(), call.attempts + 1);
        let rounds = call.attempts / self.embedders.len() as u32;
        call.gives_up_at = self.now + CLIENTS_PATIENCE * (1 << rounds.min(4)) + call.numbering * 20;
    }

    fn move_on(&mut self, call: &mut Call) {
        let (now, entry) = (self.now, call.entry);
        if self.embedders[entry].health == Health::Dead || self.clients_move && now >= call.gives_up_at {
            return self.try_the_next(call);
        }
        if !self.is_running(entry) {
            return;
        }
        let route = self.embedders[entry].role.route();
        match call.stage {
            Stage::Routing => match route {
                Route::Unknown => {}
                Route::Forward(claim) => call.stage = Stage::Sent(claim),
                Route::Here(_) | Route::Vacant => call.stage = self.take(entry, None),
            },
            Stage::Failed(claim) if route != Route::Forward(claim) => call.stage = Stage::Routing,
            Stage::Failed(_) => {}
            Stage::Sent(claim) | Stage::Taken { under: Some(claim), .. } if matches!(route, Route::Here(it) | Route::Forward(it) if it != claim) =>
            {
                self.leave(call);
            }
            Stage::Sent(claim) | Stage::Taken { under: Some(claim), .. }
                if self.embedders[claim.1].health == Health::Dead =>
            {
                self.leave(call);
                self.embedders[entry].role.on_gone(claim, false, now);
            }
            Stage::Sent(claim) if self.is_running(claim.1) && !self.is_parted => {
                call.stage = self.take(claim.1, Some(claim));
            }
            Stage::Sent(_) => {}
            Stage::Taken { by, .. } if !self.is_running(by) => {}
            Stage::Taken { by, under, .. }
                if matches!(self.embedders[by].role.route(), Route::Forward(_)) =>
            {
                self.leave(call);
                under.inspect(|&claim| self.embedders[entry].role.on_gone(claim, true, now));
            }
            Stage::Taken { by, under, .. } if self.embedders[by].health == Health::Failing => {
                self.leave(call);
                self.embedders[by].role.on_own_trouble(now);
                match under.filter(|&claim| self.embedders[entry].role.on_failure(claim, now)) {
                    Some(claim) => call.stage = Stage::Failed(claim),
                    None => self.try_the_next(call),
                }
            }
            Stage::Taken { .. } => {}
        }
    }
}
