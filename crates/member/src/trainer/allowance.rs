//! Counting the trainings of a member's towers against the yearly limit in its consent.
//!
//! It bounds only what an honest bank learns, since one that cheats can read a column in a single training. So the
//! bank's word is taken for whether a training repeats an earlier one, and any other counts before its first step.
//! Checkpoints and towers are compared as well, since another member may hide that its table has changed.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use charter::{Digest, RunId, Step};
use cluster::{
    config::{Consent, Limit},
    store::{Store, StoreError},
};
use serde::{Deserialize, Serialize};

use super::session::Session;
use crate::{
    error::TrainerError,
    notes::{Notes, unix_time},
    raw_columns::is_raw,
};

/// [`Notes`], numbered by the Unix time in seconds. Like the bank's knowledge, they outlive every run.
pub const TRAININGS: &str = "sealed/trainings";

/// A training has one from before its first step, one for each [milestone](is_milestone), and one from after its last.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Note {
    inputs: Digest,
    /// See [`Allowance::shared_inputs`]. Notes from before release 8.0.0 have none.
    shared_inputs: Option<Digest>,
    charter: Digest,
    /// It was the first under an amendment, to which this member has agreed by signing.
    is_free: bool,
    /// Only the result proves that a retry was identical.
    towers: Option<Digest>,
    /// Set if `towers` is the digest of this step's checkpoint, and not of the finished towers.
    step: Option<Step>,
    /// It ended beyond the limit, so those towers were not frozen. It counts all the same.
    #[serde(default)]
    is_refused: bool,
    /// Notes from before release 6.0.0 have none.
    run: Option<RunId>,
}

impl Note {
    /// What a repeat of this training has in common with it.
    fn training(&self) -> (Digest, Option<Digest>) {
        (self.inputs, self.shared_inputs)
    }
}

/// One training's claim on the limit.
#[derive(Clone)]
pub struct Allowance {
    notes: Notes,
    limit: u32,
    run: RunId,
    now: Duration,
    /// Of all that the member knows the training to depend on.
    inputs: Digest,
    /// Of the other members' tables and the noisy labels, by the bank's word in this term.
    shared_inputs: Option<Digest>,
    charter: Digest,
    is_amended: bool,
}

impl Session {
    /// This member's part in the [shared inputs](Allowance::shared_inputs). Today's rows are no part of it if the member
    /// trains on a history.
    pub fn salted_training_table(&self) -> Result<Digest, TrainerError> {
        let (material, salt) = (self.material()?, self.home.secret.derive("training table"));
        let table = (material.ingested.preprocessing, &material.training().stored.shards);
        Ok(Digest(*salt.expose()).then(Digest::of_json(&table)))
    }

    /// `None` if this term's training does not count. A grade shows no more for being trained on again.
    pub fn allowance(&self) -> Result<Option<Allowance>, TrainerError> {
        let (material, charter) = (self.material()?, self.charter());
        // Without a limit it counts all the same, against any that is set within the year.
        let limit = match self.home.consent.trainings_a_year {
            Limit::AtMost(limit) => limit,
            Limit::Unlimited => u32::MAX,
        };
        let inputs = (
            charter.digest(),
            material.ingested.table,
            Digest::of(&material.labelled.to_bytes()),
            material.epochs,
        );
        Ok(is_raw(&material.preprocessing).then(|| Allowance {
            notes: self.home.trainings.clone(),
            limit,
            run: self.run,
            now: unix_time(),
            inputs: Digest::of_json(&inputs),
            shared_inputs: self.shared_inputs.get().copied(),
            charter: charter.digest(),
            is_amended: !charter.amends.is_empty(),
        }))
    }
}

/// Each with its time. A damaged one stands for a training of its own.
async fn all(notes: &Notes) -> Result<Vec<(Duration, Note)>, StoreError> {
    notes.level().await?;
    let timed = |(seconds, inputs, note): (_, _, Option<Note>)| {
        (Duration::from_secs(seconds), note.unwrap_or(Note { inputs, ..Note::default() }))
    };
    Ok(notes.read(|_, _| true).await?.into_iter().map(timed).collect())
}

/// How many trainings count against the limit now.
pub async fn spent(store: &Store) -> Result<usize, StoreError> {
    Ok(Year::before(unix_time(), &all(&Notes::in_store(store, TRAININGS)).await?).spent())
}

impl Allowance {
    /// Counts a training that is about to begin or resume, or refuses it.
    pub async fn begin(&self) -> Result<(), TrainerError> {
        let notes = all(&self.notes).await?;
        let (year, own) = (Year::before(self.now, &notes), self.note(&notes));
        // Inputs that have led to different towers are no longer taken for a retry's.
        let is_a_retry =
            year.results.get(&own.training()).is_some_and(|results| trainings_among(results) <= 1);
        // A run that has been counted may take any number of terms.
        let is_counted =
            |note: &Note| (note.run, note.inputs, note.is_refused) == (Some(self.run), self.inputs, false);
        if is_a_retry || notes.iter().any(|(_, note)| is_counted(note)) {
            return Ok(());
        }
        let is_free = self.is_amended && notes.iter().all(|(_, note)| note.charter != self.charter);
        if !is_free && year.spent() >= self.limit as usize {
            return Err(TrainerError::TrainingsSpent { limit: self.limit });
        }
        Ok(self.keep(Note { is_free, ..own }).await?)
    }

    /// Notes the towers that a training has ended with, before any use is made of them. A retry that ends with new ones
    /// counts after all, and is refused if that takes it beyond the limit.
    pub async fn end(&self, towers: Digest) -> Result<(), TrainerError> {
        self.reach(None, towers).await
    }

    /// Does the same for a checkpoint, since a training that is cancelled never ends.
    pub async fn pass(&self, step: Step, checkpoint: Digest) -> Result<(), TrainerError> {
        self.reach(Some(step), checkpoint).await
    }

    async fn reach(&self, step: Option<Step>, towers: Digest) -> Result<(), TrainerError> {
        let notes = all(&self.notes).await?;
        let (mut year, own) = (Year::before(self.now, &notes), self.note(&notes));
        let results = year.results.entry(own.training()).or_default().entry(step).or_default();
        let is_known = !results.insert(towers);
        if is_known && year.allowed.contains(&towers) {
            return Ok(());
        }
        let is_refused = results.len() > 1 && year.spent() > self.limit as usize;
        self.keep(Note { towers: Some(towers), step, is_refused, ..own }).await?;
        if is_refused { Err(TrainerError::TrainingsSpent { limit: self.limit }) } else { Ok(()) }
    }

    /// A run keeps the shared inputs of its first note. Otherwise a liar could have it count anew in every term.
    fn note(&self, earlier: &[(Duration, Note)]) -> Note {
        let first = earlier.iter().find(|(_, it)| (it.run, it.inputs) == (Some(self.run), self.inputs));
        let shared_inputs = first.map_or(self.shared_inputs, |(_, it)| it.shared_inputs);
        Note {
            inputs: self.inputs,
            shared_inputs,
            charter: self.charter,
            run: Some(self.run),
            ..Note::default()
        }
    }

    async fn keep(&self, note: Note) -> Result<(), StoreError> {
        self.notes.keep(self.now.as_secs(), &note).await
    }
}

/// Whether a retry is compared with the earlier training after so many commit groups. Another training nearly always differs
/// from its first steps, and each comparison leaves a note, so they grow rarer.
pub fn is_milestone(groups: u64) -> bool {
    groups.is_power_of_two() && groups.ilog2().is_multiple_of(2)
}

/// The towers that some inputs have led to, by step. `None` is the end.
type Results = BTreeMap<Option<Step>, BTreeSet<Digest>>;

/// A training that never ended has sent embeddings too, so it counts.
fn trainings_among(results: &Results) -> usize {
    results.values().map(BTreeSet::len).fold(1, usize::max)
}

/// The trainings of the last 365 days.
#[derive(Default)]
struct Year {
    /// By their inputs.
    results: BTreeMap<(Digest, Option<Digest>), Results>,
    /// The towers that the limit has let through.
    allowed: BTreeSet<Digest>,
    /// The amendments that have paid for one.
    free: BTreeSet<Digest>,
}

impl Year {
    /// A note from the future counts too, so that a clock which goes back frees nothing.
    fn before(now: Duration, notes: &[(Duration, Note)]) -> Self {
        let mut year = Self::default();
        for (_, note) in notes.iter().filter(|(time, _)| now.saturating_sub(*time) < Consent::YEAR) {
            year.results
                .entry(note.training())
                .or_default()
                .entry(note.step)
                .or_default()
                .extend(note.towers);
            year.allowed.extend(note.towers.filter(|_| !note.is_refused));
            year.free.extend(note.is_free.then_some(note.charter));
        }
        year
    }

    fn spent(&self) -> usize {
        self.results.values().map(trainings_among).sum::<usize>() - self.free.len()
    }
}

#[cfg(test)]
mod tests {
    use self::Outcome::{Allowed, RefusedAtBegin, RefusedAtEnd};
    use super::*;

    #[derive(Clone, Copy, Debug, PartialEq)]
    enum Outcome {
        Allowed,
        RefusedAtBegin,
        /// It has sent its embeddings by then.
        RefusedAtEnd,
    }

    /// What becomes of each of these trainings, at two a year. Each has its day, the number of amendments so far,
    /// its data, and the towers that it ends with, if it ends.
    async fn allowed<const N: usize>(trainings: [(u32, u8, &str, Option<&str>); N]) -> [Outcome; N] {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(&cluster::store::StoreConfig::folder(folder.path())).unwrap();
        let mut outcomes = [RefusedAtBegin; N];
        for (run, ((day, amendments, data, towers), outcome)) in
            (1..).zip(trainings.into_iter().zip(&mut outcomes))
        {
            let allowance = Allowance {
                notes: Notes::in_store(&store, TRAININGS),
                limit: 2,
                run: RunId(run),
                now: Duration::from_hours(24) * day,
                inputs: Digest::of_json(&(amendments, data)),
                shared_inputs: None,
                charter: Digest::of(&[amendments]),
                is_amended: amendments > 0,
            };
            if allowance.begin().await.is_err() {
                continue;
            }
            *outcome = Allowed;
            if let Some(towers) = towers {
                let end = async || allowance.end(Digest::of(towers.as_bytes())).await.is_ok();
                let is_allowed = end().await;
                *outcome = if is_allowed { Allowed } else { RefusedAtEnd };
                // A later term of the same run fares no better and no worse.
                assert_eq!(allowance.begin().await.is_ok() && end().await, is_allowed, "run {run}");
            }
        }
        outcomes
    }

    #[tokio::test]
    async fn a_training_counts_for_a_year_even_if_it_never_ends_or_the_clock_goes_back() {
        let trainings = [(9, "a"), (20, "b"), (21, "c"), (1, "c"), (373, "c"), (374, "c"), (375, "d")];
        let allowed = allowed(trainings.map(|(day, data)| (day, 0, data, None))).await;
        assert_eq!(
            allowed,
            [Allowed, Allowed, RefusedAtBegin, RefusedAtBegin, RefusedAtBegin, Allowed, RefusedAtBegin]
        );
    }

    #[tokio::test]
    async fn a_retry_is_free_only_while_it_ends_with_the_same_towers() {
        let train = |(data, towers)| (1, 0, data, Some(towers));
        let same = [("a", "1"), ("a", "1"), ("a", "1"), ("b", "2"), ("a", "1"), ("c", "3")];
        assert_eq!(
            allowed(same.map(train)).await,
            [Allowed, Allowed, Allowed, Allowed, Allowed, RefusedAtBegin]
        );
        let other_labels = [("a", "1"), ("a", "2"), ("a", "3"), ("b", "4")];
        assert_eq!(
            allowed(other_labels.map(train)).await,
            [Allowed, Allowed, RefusedAtBegin, RefusedAtBegin]
        );
    }

    #[tokio::test]
    async fn what_looks_like_a_retry_gets_no_new_towers_beyond_the_limit() {
        let trainings = [("a", "1"), ("b", "2"), ("a", "3"), ("b", "2")];
        assert_eq!(
            allowed(trainings.map(|(data, towers)| (1, 0, data, Some(towers)))).await,
            [Allowed, Allowed, RefusedAtEnd, Allowed]
        );
    }

    #[tokio::test]
    async fn each_amendment_pays_for_one_training() {
        let trainings = [(0, "a"), (1, "a"), (1, "b"), (1, "c"), (2, "c"), (2, "c"), (2, "d"), (1, "d")];
        let allowed = allowed(trainings.map(|(amendments, data)| (1, amendments, data, None))).await;
        assert_eq!(
            allowed,
            [Allowed, Allowed, Allowed, RefusedAtBegin, Allowed, Allowed, RefusedAtBegin, RefusedAtBegin]
        );
    }

    #[tokio::test]
    async fn a_retry_that_differs_at_a_checkpoint_counts_although_it_never_ends() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(&cluster::store::StoreConfig::folder(folder.path())).unwrap();
        let cancelled = async |run, checkpoint: &str| {
            let (notes, digest) = (Notes::in_store(&store, TRAININGS), Digest::default());
            let (run, now) = (RunId(run), unix_time());
            let it = Allowance {
                notes,
                limit: 1,
                run,
                now,
                inputs: digest,
                shared_inputs: None,
                charter: digest,
                is_amended: false,
            };
            let has_begun = it.begin().await.is_ok();
            let has_passed = has_begun && it.pass(Step(4), Digest::of(checkpoint.as_bytes())).await.is_ok();
            (has_begun, has_passed, spent(&store).await.unwrap())
        };
        assert_eq!([cancelled(1, "a").await, cancelled(2, "a").await], [(true, true, 1); 2]);
        assert_eq!([cancelled(3, "b").await, cancelled(4, "c").await], [(true, false, 2), (false, false, 2)]);
    }

    #[tokio::test]
    async fn a_training_on_other_shared_inputs_counts_before_its_first_step_and_once_in_a_run() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(&cluster::store::StoreConfig::folder(folder.path())).unwrap();
        let cancelled = async |run, shared: &str| {
            let (notes, digest) = (Notes::in_store(&store, TRAININGS), Digest::default());
            let (run, now, shared_inputs) = (RunId(run), unix_time(), Some(Digest::of(shared.as_bytes())));
            let it = Allowance {
                notes,
                limit: 2,
                run,
                now,
                inputs: digest,
                shared_inputs,
                charter: digest,
                is_amended: false,
            };
            let has_passed = it.begin().await.is_ok() && it.pass(Step(4), digest).await.is_ok();
            (has_passed, spent(&store).await.unwrap())
        };
        assert_eq!([cancelled(1, "a").await, cancelled(2, "a").await], [(true, 1); 2]);
        assert_eq!([cancelled(3, "b").await, cancelled(3, "a liar's").await], [(true, 2); 2]);
        assert_eq!([cancelled(4, "c").await, cancelled(5, "b").await], [(false, 2), (true, 2)]);
    }
}
