use std::{collections::BTreeMap, time::Duration};

mod approval;
mod draws;
mod leaps;
mod nights;
mod reports;
mod stage_clock;

use charter::{
    Charter, CharterError, Digest, Night, Publication, RunId, Schedule, SignedCharter, Step, Term, Version,
};
use serde::{Deserialize, Serialize};

pub use self::{
    approval::{Approval, NOT_APPROVED},
    draws::{Absences, Draw, DrawNote, Spent},
    leaps::Leap,
    nights::{Nights, Tonight},
    reports::ReportEntry,
    stage_clock::StageClock,
};
use crate::{Chain, Commit, Job, Order, Outcome, Run, rollout::votes::Voter};

/// How many commits are kept, so that a store restored from a recent copy rarely sends training back to step 0.
const KEPT_COMMITS: usize = 4;
/// How many runs are kept, so that a slow `tribunal train` still finds how its run ended.
const KEPT_RUNS: usize = 3;
/// No backup lacks more versions or runs than this.
pub(crate) const LONGEST_SKIP: u64 = 100_000;

/// All that the cluster has decided. The leading coordinator replaces it whole, by
/// compare-and-swap, so every change is atomic.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Record {
    /// Counts the writes, to tell a ledger that was restored from an old copy.
    pub sequence: u64,
    pub term: Term,
    pub chain: Chain,
    /// Oldest first. Only the last can be active.
    pub runs: Vec<Run>,
    /// A run that has ended, and whose candidate still waits for approval.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub set_aside: Option<Run>,
    pub stage_clock: Option<StageClock>,
    pub draw: Option<Draw>,
    /// What the members are asked to remember about the draws.
    pub draw_note: Option<DrawNote>,
    /// What the members' notes on the draws have shown so far. It is kept only while some member's note is unheard.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub absences: Option<Absences>,
    /// The digests of the towers of every version that was kept when a draw was last found to say the opposite of
    /// the true labels.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub suspect_towers: Vec<Digest>,
    /// The version that was served when that was found. Towers that a refresh brings back from it or before are suspect
    /// too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub suspect_through: Option<Version>,
    /// The highest version number ever offered for signing. None is offered twice.
    pub numbered: Version,
    pub serving: Serving,
    pub nights: Nights,
    /// How many scheduled nights have kept the towers since new ones were last published, or a night tried to train some.
    pub refit_nights: u32,
    /// The charter under which towers were last trained and not served.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub towers_failed_under: Option<Digest>,
    /// The charter under which new towers were last served. A refresh puts a later charter on the same towers.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub towers_served_under: Option<Digest>,
    /// When the served version was published, by the wall clock.
    pub published_unix_ms: Option<u64>,
    /// The last candidate to be rejected, unless a version has been published since.
    pub rejected: Option<Rejection>,
    /// How many candidates a gate on the AUC has judged. Each verdict spends ε of the held-out labels' privacy.
    #[serde(default)]
    pub auc_verdicts: u64,
    /// The reports that stand, oldest first.
    pub reports: Vec<ReportEntry>,
    /// Whether the record has ever been put back from the bank's copy. See [`Self::restored`].
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub was_restored: bool,
    /// The last time that it was, the lost record may have used any number up to these.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub leap: Option<Leap>,
    /// The release of the leader that wrote the record. Programs that meet only in the ledger check by this that their
    /// releases may run side by side.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub release: Option<String>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Rejection {
    pub run: RunId,
    pub reason: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Serving {
    pub active: Option<Publication>,
    /// No lease on the active version is longer, whatever a gateway's own charter says. So a lease that
    /// the ledger has forgotten can be waited out.
    pub longest_lease: Option<Duration>,
    pub next: Option<Next>,
    /// What a rollback can return to, oldest first.
    pub past: Vec<Publication>,
    /// If no past version is kept, the one that has just been replaced, until what it served last has been filed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub departed: Option<Publication>,
    /// While a rollback is served, the version of the latest run. The alerts go on from that run's checkpoint, so the bank
    /// keeps its objects however few versions are kept.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub latest_run: Option<Publication>,
    /// After a restore, the highest version that may have been served and that this record lacks. It stays until a new
    /// run is served, since that run must make up for the alerts of the lost ones.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub forgotten: Option<Version>,
    /// For each member that is not a founder, or has been expelled since, the version that last brought it in.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub admitted: BTreeMap<String, Version>,
    /// For each member that was admitted on an empty store, the first version that can have used the log of updates
    /// that it then began.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub logs: BTreeMap<String, Version>,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Next {
    pub publication: Publication,
    pub phase: Phase,
    /// The mirrors that vote in the switch. Without them, gateways ask the ledger alone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub voters: Option<[Voter; 2]>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Phase {
    /// Gateways are loading the version.
    Announced,
    /// Gateways are giving up their leases.
    Switching,
    /// Every gateway has given up its lease, for good. Once the bank's store has a copy of this, no restored ledger can
    /// give one.
    Yielded,
    /// The bank's store has its copy of `Yielded`, so whoever finds this may finish the switch. The store gets a copy
    /// of this phase too before any client can see the version.
    Decided,
}

#[derive(Debug, thiserror::Error)]
pub enum Impasse {
    #[error("this charter may not follow that of version {0}, which is served: {1}")]
    Unlawful(Version, CharterError),
    #[error(
        "the members or their keys have changed since version {0}, so its panels cannot be published again; \
         run `tribunal train`"
    )]
    OtherMembers(Version),
}

impl Serving {
    pub fn version(&self) -> Option<Version> {
        self.active.as_ref().map(|active| active.version)
    }

    /// The versions that gateways should hold ready, oldest first.
    pub fn wanted(&self) -> impl Iterator<Item = &Publication> {
        self.active.iter().chain(self.next.as_ref().map(|next| &next.publication))
    }

    /// Whether this job can be done under this charter, which may have other members than the kept versions.
    pub fn permits(&self, job: Job, charter: &Charter, filed: &[SignedCharter]) -> Result<(), Impasse> {
        let Some(active) = &self.active else { return Ok(()) };
        charter.may_follow(active, filed).map_err(|error| Impasse::Unlawful(active.version, error))?;
        let since = match job {
            Job::Train { .. } | Job::ExportLabels => return Ok(()),
            Job::Refit | Job::Refresh => active.version,
            Job::Rollback { to } => to,
        };
        let mut crossed = self.past.iter().chain([active]).filter(|it| it.version >= since);
        if crossed.all(|it| it.has_members_of(charter)) { Ok(()) } else { Err(Impasse::OtherMembers(since)) }
    }

    /// Whether the member has been in every version after this one. If not, it may have come back with a new log.
    pub fn has_stayed(&self, member: &str, since: Version) -> bool {
        let mut later = self.past.iter().chain(&self.active).filter(|it| it.version > since);
        later.all(|it| it.manifest.contents.place(member).is_some())
            && self.admitted.get(member).is_none_or(|&at| at <= since)
    }

    /// The first version of each run that has been served and is kept, or that made this `wanted` one. The latest run comes first.
    pub fn runs(&self, wanted: Option<&Publication>) -> Vec<Publication> {
        let mut runs = BTreeMap::new();
        for it in self.latest_run.iter().chain(&self.past).chain(&self.active).chain(wanted) {
            runs.entry(it.manifest.contents.run).or_insert(it);
        }
        runs.into_values().rev().cloned().collect()
    }

    /// The versions whose objects the stores must keep, oldest first.
    pub fn kept(&self) -> impl Iterator<Item = &Publication> {
        self.past.iter().chain(self.wanted())
    }
}

impl Record {
    pub fn last_run(&self) -> RunId {
        self.runs.last().map_or(RunId(0), |run| run.id)
    }

    pub fn active_run(&self) -> Option<&Run> {
        self.runs.last().filter(|run| run.outcome.is_none())
    }

    /// # Panics
    /// If no run is active.
    pub fn run_mut(&mut self) -> &mut Run {
        self.runs.last_mut().filter(|run| run.outcome.is_none()).expect("a run is active")
    }

    /// The present number of the run that was `ordered` under this number. The two differ only after a restore.
    pub fn number_of(&self, ordered: RunId) -> RunId {
        self.runs.iter().find(|run| run.ordered_as == Some(ordered)).map_or(ordered, |run| run.id)
    }

    pub fn awaits(&self, order: &Order) -> bool {
        self.active_run().is_none() && order.run > self.last_run()
    }

    /// Starts a run that an operator has ordered.
    pub fn start(&mut self, mut run: Run) {
        self.make_way_for(&mut run);
        self.push_run(run);
    }

    fn push_run(&mut self, run: Run) {
        assert!(self.active_run().is_none() && run.id > self.last_run(), "runs start one at a time");
        push_bounded(&mut self.runs, run, KEPT_RUNS);
    }

    /// What the next scheduled night should do, under the charter with this digest. While training
    /// would have to use stale noisy labels, nights keep the towers, and the heads learn today's labels at no ε.
    /// `None` if the night must wait for a candidate's approval, having no served model to refresh.
    pub fn nightly_job(&self, schedule: &Schedule, charter: Digest, labels_are_stale: bool) -> Option<Job> {
        let served_under = self.serving.active.as_ref().map(|it| it.manifest.contents.charter);
        // An amendment may have changed the model's shape, or what the members are willing to disclose.
        let has_towers = served_under == Some(charter);
        let are_due = self.refit_nights >= schedule.towers_every_nights - 1 && !labels_are_stale;
        let is_amended = !has_towers || self.towers_served_under.is_some_and(|it| it != charter);
        let are_wanted = are_due || is_amended && self.towers_failed_under != Some(charter);
        let have_just_failed = self.runs.last().is_some_and(|run| {
            matches!(run.job, Job::Train { .. })
                && run.charter == charter
                && run.outcome != Some(Outcome::Served)
        });
        if self.waiting().is_some() {
            has_towers.then_some(Job::Refresh)
        } else if self.serves_reversed_towers() || served_under.is_none() {
            Some(Job::Train { epochs: None })
        } else if !are_wanted || have_just_failed && self.refit_nights == 0 {
            Some(Job::Refit)
        } else {
            Some(Job::Train { epochs: None })
        }
    }

    /// Starts a night's run. Each training shows the bank more of the members' columns, and spends their consent. So
    /// even one that fails begins the interval between trainings again, and the nights after it refit the served model.
    pub fn start_night(&mut self, run: Run, night: Night) {
        self.refit_nights = if matches!(run.job, Job::Train { .. }) { 0 } else { self.refit_nights + 1 };
        self.nights.mark(night);
        self.push_run(Run { is_exempt: run.job == Job::Refresh, ..run });
    }

    /// Counts the active run's verdict on the AUC. It does so only once, since all of a run's terms reach the same one.
    pub fn count_auc_verdict(&mut self) {
        self.auc_verdicts += u64::from(!std::mem::replace(&mut self.run_mut().is_judged_on_auc, true));
    }

    pub fn commit(&mut self, commit: Commit) {
        let run = self.run_mut();
        assert!(commit.step > run.committed_step(), "the committed step only rises");
        let event = Digest::of_json(&(run.id, &commit));
        push_bounded(&mut run.commits, commit, KEPT_COMMITS);
        self.chain.push(event);
    }

    /// Gives the run's candidate the next version number. Each member stores the chain before it signs, so
    /// it remembers every version that could have been served.
    pub fn number(&mut self) {
        self.numbered = self.numbered.next();
        self.chain.push(Digest::of_json(&self.numbered));
        self.run_mut().version = Some(self.numbered);
    }

    /// Takes in the highest version that the members have `signed`, and the highest that any node knows was `served`.
    pub fn recall_versions(&mut self, signed: Version, served: Version) {
        let known = self.serving.wanted().map(|it| it.version).max().unwrap_or_default();
        let beyond = [(signed > self.numbered).then_some(signed), (served > known).then_some(served)];
        self.serving.forgotten = beyond.into_iter().fold(self.serving.forgotten, Option::max);
        self.numbered = self.numbered.max(signed);
    }

    /// Whether the active run's alerts make up for every [forgotten](Serving::forgotten) version but its own. Those of a
    /// candidate that came back with a backup do not.
    pub fn has_examined_every_loss(&self) -> bool {
        self.active_run().is_some_and(|run| {
            self.serving.forgotten <= run.examined_without || self.serving.forgotten == run.version
        })
    }

    /// Takes every number up to a gateway's floor as spent. Members never sign a lower number again, so one wild floor
    /// must not use them all up.
    pub fn skip_past(&mut self, floor: Version) {
        self.numbered = floor.clamp(self.numbered, Version(self.numbered.0.saturating_add(LONGEST_SKIP)));
    }

    pub fn announce(&mut self, publication: Publication) {
        assert!(Some(publication.version) > self.serving.version(), "versions only rise");
        assert!(self.serving.next.is_none(), "versions roll out one at a time");
        self.serving.next = Some(Next { publication, phase: Phase::Announced, voters: None });
    }

    pub fn enter(&mut self, phase: Phase) {
        assert!(self.phase() != Some(Phase::Decided), "a decision is final");
        assert!(self.phase() != Some(Phase::Yielded) || phase == Phase::Decided, "no lease is given back");
        let next = self.serving.next.as_mut().expect("a version was announced");
        next.phase = phase;
        next.voters.take_if(|_| phase == Phase::Announced);
    }

    pub fn begin_switch(&mut self, voters: Option<[Voter; 2]>) {
        self.enter(Phase::Switching);
        self.serving.next.as_mut().expect("a version was announced").voters = voters;
    }

    pub fn phase(&self) -> Option<Phase> {
        self.serving.next.as_ref().map(|next| next.phase)
    }

    pub fn is_switching(&self) -> bool {
        matches!(self.phase(), Some(Phase::Switching | Phase::Yielded | Phase::Decided))
    }

    /// Makes the announced version the one that is served, which ends its run.
    pub fn activate(&mut self, keep_versions: usize, longest_lease: Duration) {
        self.serving.longest_lease = Some(longest_lease);
        let next = self.serving.next.take().expect("a version was announced").publication;
        self.chain.push(Digest::of_json(&next));
        let latest = self.serving.runs(self.serving.active.as_ref()).into_iter().next();
        let is_a_new_run =
            latest.as_ref().is_none_or(|it| it.manifest.contents.run < next.manifest.contents.run);
        let makes_up = is_a_new_run && self.has_examined_every_loss();
        self.serving.forgotten.take_if(|_| makes_up);
        self.serving.latest_run = latest.filter(|it| it.manifest.contents.run > next.manifest.contents.run);
        if let Some(previous) = self.serving.active.replace(next.clone()) {
            let is_new = |it: &String| previous.manifest.contents.place(it).is_none();
            let admitted = next.manifest.contents.members.into_iter().filter(is_new);
            self.serving.admitted.extend(admitted.map(|it| (it, next.version)));
            self.serving.departed = (keep_versions == 0).then(|| previous.clone());
            push_bounded(&mut self.serving.past, previous, keep_versions);
        }
        self.published_unix_ms = self.run_mut().reached_unix_ms.values().last().copied();
        self.rejected = None;
        if self.brings_new_towers() {
            (self.refit_nights, self.towers_failed_under) = (0, None);
            self.towers_served_under = Some(self.run_mut().charter);
            // Training repeats itself to the bit, so the same towers come back if it was the labels that were wrong.
            let trained = self.served_towers();
            self.suspect_towers.retain(|&towers| Some(towers) != trained);
        }
        self.suspect_returned_towers();
        self.end(Outcome::Served);
    }

    pub fn end(&mut self, outcome: Outcome) {
        assert!(!self.is_switching(), "no run ends in the middle of a switch");
        self.serving.next = None;
        if let Outcome::Rejected { reason } = &outcome {
            self.rejected = Some(Rejection { run: self.last_run(), reason: reason.clone() });
        }
        // An adoption that halts or fails a gate leaves the candidate waiting, since today's data may be at fault.
        let is_adoption = self.adopted().is_some();
        let run = self.run_mut();
        // A training that halted before its first step has cost the members nothing, and so does not count as failed.
        if run.committed_step() > Step(0) && !matches!(outcome, Outcome::Served | Outcome::Cancelled) {
            self.towers_failed_under = Some(run.charter);
        }
        let run = self.run_mut();
        run.commits.drain(..run.commits.len().saturating_sub(1));
        run.replies.clear();
        match run.outcome.insert(outcome) {
            Outcome::Served if is_adoption => self.set_aside = None,
            Outcome::Cancelled if is_adoption => self.turn_down(),
            _ => {}
        }
        self.index_report();
    }

    /// Whether this lacks something that `other` has, because it is older or has forked from it.
    pub fn is_behind(&self, other: &Self) -> bool {
        self.sequence < other.sequence
            || self.sequence == other.sequence && self != other
            || self.chain.extends(other.chain.head()).is_err()
    }

    /// Turns the bank's copy of a lost record into one that gateways will go on from. Its sequence skips the last
    /// write, which the copy may lack and they may have seen. It is marked, so that nobody takes the consortium for a
    /// new one.
    #[must_use]
    pub fn restored(self) -> Self {
        Self { sequence: self.sequence + 2, was_restored: true, ..self }
    }
}

pub(crate) fn push_bounded<T>(items: &mut Vec<T>, item: T, most: usize) {
    items.push(item);
    items.drain(..items.len().saturating_sub(most));
}
