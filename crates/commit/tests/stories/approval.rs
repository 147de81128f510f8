//! Every order in which nights, operators and failures can meet a candidate that waits for approval.

use std::collections::{BTreeSet, HashSet};

use charter::{Candidate, Digest, Night, Publication, RunId, Schedule};
use commit::{Approval, Job, Order, Outcome, Record, Run, Stage};

const EVENTS: usize = 11;

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct World {
    record: Record,
    /// The runs whose weights someone has approved.
    approved: BTreeSet<RunId>,
    /// Those that were turned down before they were served.
    turned_down: BTreeSet<RunId>,
}

/// Stands for the weights that a run has learned.
fn weights_of(run: RunId) -> Digest {
    Digest::of_json(&run)
}

fn approval(run: RunId) -> Approval {
    Approval { run, by: String::new(), account: String::new(), unix_ms: 0 }
}

impl World {
    fn run(&self, job: Job, approval: Option<Approval>) -> Run {
        Run::new(&Order { approval, ..Order::new(self.record.last_run().next(), job) }, Digest::default(), 0)
    }

    fn nightly_job(&self) -> Option<Job> {
        self.record.nightly_job(&Schedule::default(), Digest::default(), false)
    }

    /// What a term does, under a charter that asks for approval.
    fn work(&mut self, run: &Run) {
        let mut candidate = Candidate::default();
        match run.job {
            Job::Rollback { .. } => candidate = self.record.serving.past[0].candidate(),
            Job::Refresh => candidate.heads = self.record.weights().unwrap().heads,
            _ => candidate.heads.digest = weights_of(run.id),
        }
        let is_rollback = matches!(run.job, Job::Rollback { .. });
        if !is_rollback {
            candidate.manifest.contents.run = run.id;
        }
        self.record.run_mut().nominate(candidate, None);
        match is_rollback || run.is_exempt {
            true => self.publish(),
            false => self.record.run_mut().reach(Stage::Approval, 0),
        }
    }

    fn publish(&mut self) {
        let (run, served) = (self.record.run_mut().clone(), self.record.serving.active.clone());
        let Candidate { manifest, heads } = run.candidate.unwrap();
        let made_by = self.approved.iter().find(|&&it| weights_of(it) == heads.digest);
        assert!(!self.turned_down.contains(made_by.expect("only approved weights are served")));
        if !matches!(run.job, Job::Rollback { .. }) {
            assert!(
                served.as_ref().is_none_or(|it| it.manifest.contents.run < manifest.contents.run),
                "older data"
            );
            assert!(run.approval.is_some() || served.is_some_and(|it| it.heads == heads), "no record of who");
        }
        let adopted = self.record.adopted().cloned();
        self.record.number();
        self.record.announce(Publication {
            version: self.record.numbered,
            manifest,
            heads,
            ..<_>::default()
        });
        self.record.activate(1, <_>::default());
        if let Some(adopted) = adopted {
            assert_eq!((adopted.candidate.unwrap().heads, self.record.waiting()), (heads, None));
        }
    }

    fn successors(&self) -> Vec<Self> {
        let mut all = Vec::new();
        let mut try_out = |event: &dyn Fn(&mut Self)| {
            let mut next = self.clone();
            event(&mut next);
            all.push(next);
        };
        let record = &self.record;
        match record.active_run() {
            Some(run) if run.is_held() => {
                assert!(record.set_aside.is_none(), "two candidates wait");
                try_out(&|it| {
                    it.approved.insert(run.id);
                    it.record.run_mut().approval = Some(approval(run.id));
                    it.publish();
                });
                try_out(&|it| it.record.end(Outcome::Rejected { reason: String::new() }));
                assert_eq!(self.nightly_job(), record.serving.active.as_ref().map(|_| Job::Refresh));
                if self.nightly_job().is_some() {
                    try_out(&|it| it.record.put_aside());
                }
            }
            Some(run) => {
                try_out(&|it| it.work(run));
                try_out(&|it| {
                    it.record.end(Outcome::Halted { reason: String::new() });
                    assert_eq!(it.record.set_aside, record.set_aside, "a halt has lost the candidate");
                });
                try_out(&|it| it.record.end(Outcome::Cancelled));
            }
            None => {
                let night = Night(record.last_run().0 as i64);
                try_out(&|it| it.record.start_night(it.run(it.nightly_job().unwrap(), None), night));
                try_out(&|it| it.record.start(it.run(Job::Train { epochs: None }, None)));
                if let Some(past) = record.serving.past.first() {
                    try_out(&|it| it.record.start(it.run(Job::Rollback { to: past.version }, None)));
                }
                // An approval may also come late, for a candidate that has gone.
                let waiting = record.set_aside.as_ref().map(|it| it.id);
                for run in waiting.into_iter().chain(self.turned_down.last().copied()) {
                    try_out(&|it| {
                        it.approved.insert(run);
                        it.record.start(it.run(Job::Refresh, Some(approval(run))));
                        assert_eq!(it.record.adopted().is_some(), Some(run) == waiting);
                    });
                }
            }
        }
        if let Some(waiting) = &record.set_aside {
            try_out(&|it| {
                it.record.turn_down();
                it.turned_down.extend(it.record.set_aside.is_none().then_some(waiting.id));
            });
        }
        all
    }
}

#[test]
fn only_approved_weights_are_served_and_never_on_older_data() {
    let (mut worlds, mut adoptions) = (HashSet::from([World::default()]), 0);
    for _ in 0..EVENTS {
        worlds = worlds.iter().flat_map(World::successors).collect();
        adoptions += worlds.iter().filter(|it| it.record.adopted().is_some()).count();
    }
    assert!(adoptions > 100, "only {adoptions} adoptions were tried");
}
