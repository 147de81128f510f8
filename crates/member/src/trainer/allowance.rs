//! Counting the trainings of a member's towers against the yearly limit in its consent.
//!
//! The count is in the member's store, so that all of its trainers share it, and on each trainer's disk, so that it
//! outlives a restore of the store. It bounds only what an honest bank learns, since one
//! that cheats can read a column in a single training.

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    time::{Duration, SystemTime},
};

use charter::Digest;
use cluster::{
    config::Trainings,
    store::{Series, Store, StoreConfig, StoreError, unless_lost},
    wire,
};
use serde::{Deserialize, Serialize};

use super::{grading::is_raw, session::Session};
use crate::error::TrainerError;

/// A series of [`Note`]s, numbered by the Unix time in seconds. Like the bank's knowledge, they outlive every run.
const NOTES: &str = "sealed/trainings";
/// How soon a standby's disk learns of a training, and a restored store gets its notes back.
const LEVEL_EVERY: Duration = Duration::from_secs(10);

/// A training has one from before its first step, and one from after its last.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Note {
    inputs: Digest,
    charter: Digest,
    /// It was the first under an amendment, to which this member has agreed by signing.
    is_free: bool,
    /// A member cannot see the labels, so only the result shows whether a retry was identical.
    towers: Option<Digest>,
}

/// The member's [`Note`]s: all that either its store or this trainer's disk has.
#[derive(Clone)]
pub struct TrainingNotes {
    shared: Series,
    own: Series,
}

/// One training's claim on the limit.
pub struct Allowance {
    notes: TrainingNotes,
    limit: u32,
    now: Duration,
    /// Of all that the member knows the training to depend on.
    inputs: Digest,
    charter: Digest,
    is_amended: bool,
}

impl Session {
    /// `None` if this term's training is not limited. A grade shows no more for being trained on again.
    pub fn allowance(&self) -> Result<Option<Allowance>, TrainerError> {
        let (material, charter) = (self.material()?, self.charter());
        let Trainings::AtMost(limit) = self.home.consent.trainings_a_year else { return Ok(None) };
        let inputs = (
            charter.digest(),
            material.ingested.table,
            Digest::of(&material.labelled.to_bytes()),
            material.epochs,
        );
        Ok(is_raw(&material.preprocessing).then(|| Allowance {
            notes: self.home.trainings.clone(),
            limit,
            now: SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default(),
            inputs: Digest::of_json(&inputs),
            charter: charter.digest(),
            is_amended: !charter.amends.is_empty(),
        }))
    }
}

impl TrainingNotes {
    pub fn open(store: &Store, data_dir: &Path) -> anyhow::Result<Self> {
        let disk = Store::open(&StoreConfig::folder(&data_dir.join("consent")))?;
        Ok(Self { shared: store.series(NOTES), own: disk.series(NOTES) })
    }

    pub async fn keep_level(&self) {
        loop {
            if let Err(error) = self.level().await {
                tracing::debug!("cannot compare the count of trainings with the store's yet: {error}");
            }
            tokio::time::sleep(LEVEL_EVERY).await;
        }
    }

    /// Gives each side what only the other has. The disk is only a second copy, so its faults stop no run.
    async fn level(&self) -> Result<(), StoreError> {
        let warn =
            |error: &StoreError| tracing::warn!("this disk cannot keep the count of trainings: {error}");
        let (shared, own) =
            (self.shared.list().await?, self.own.list().await.inspect_err(warn).unwrap_or_default());
        for &(seconds, digest) in own.iter().filter(|note| !shared.contains(note)) {
            match self.own.load(seconds, digest).await {
                Ok(json) => _ = self.shared.save(seconds, json).await?,
                Err(_) => self.shared.note(seconds, digest).await?,
            }
        }
        for &(seconds, digest) in shared.iter().filter(|note| !own.contains(note)) {
            if let Some(json) = unless_lost(self.shared.load(seconds, digest).await)? {
                _ = self.own.save(seconds, json).await.inspect_err(warn);
            }
        }
        Ok(())
    }

    /// Each with its time. A damaged one stands for a training of its own.
    async fn all(&self) -> Result<Vec<(Duration, Note)>, StoreError> {
        self.level().await?;
        let mut notes = Vec::new();
        for (seconds, digest) in self.shared.list().await? {
            let json = unless_lost(self.shared.load(seconds, digest).await)?;
            let note = json.and_then(|json| wire::document(&json).ok());
            notes.push((
                Duration::from_secs(seconds),
                note.unwrap_or(Note { inputs: digest, ..Note::default() }),
            ));
        }
        Ok(notes)
    }
}

impl Allowance {
    /// Counts a training that is about to begin or resume, or refuses it.
    pub async fn begin(&self) -> Result<(), TrainerError> {
        let notes = self.notes.all().await?;
        let year = self.year(&notes);
        // Inputs that have led to different towers are no longer taken for a retry's.
        if year.results.get(&self.inputs).is_some_and(|towers| towers.len() <= 1) {
            return Ok(());
        }
        let is_free = self.is_amended && notes.iter().all(|(_, note)| note.charter != self.charter);
        if !is_free && year.spent() >= self.limit as usize {
            return Err(TrainerError::TrainingsSpent { limit: self.limit });
        }
        Ok(self.keep(Note { is_free, ..self.note() }).await?)
    }

    /// Notes the towers that a training has ended with. A retry that ends with new ones then counts after all.
    pub async fn end(&self, towers: Digest) -> Result<(), StoreError> {
        let year = self.year(&self.notes.all().await?);
        if year.results.get(&self.inputs).is_some_and(|known| known.contains(&towers)) {
            return Ok(());
        }
        self.keep(Note { towers: Some(towers), ..self.note() }).await
    }

    fn note(&self) -> Note {
        Note { inputs: self.inputs, charter: self.charter, ..Note::default() }
    }

    async fn keep(&self, note: Note) -> Result<(), StoreError> {
        self.notes.shared.save(self.now.as_secs(), wire::json(&note)).await?;
        self.notes.level().await
    }

    /// A note from the future counts too, so that a clock which goes back frees nothing.
    fn year(&self, notes: &[(Duration, Note)]) -> Year {
        let mut year = Year::default();
        for (_, note) in notes.iter().filter(|(time, _)| self.now.saturating_sub(*time) < Trainings::YEAR) {
            year.results.entry(note.inputs).or_default().extend(note.towers);
            year.free.extend(note.is_free.then_some(note.charter));
        }
        year
    }
}

/// The trainings of the last 365 days.
#[derive(Default)]
struct Year {
    /// By their inputs, the towers that they have ended with.
    results: BTreeMap<Digest, BTreeSet<Digest>>,
    /// The amendments that have paid for one.
    free: BTreeSet<Digest>,
}

impl Year {
    /// A training that never ended has sent embeddings too, so it counts.
    fn spent(&self) -> usize {
        self.results.values().map(|towers| towers.len().max(1)).sum::<usize>() - self.free.len()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn notes_in(folder: &Path, store: &str, disk: &str) -> TrainingNotes {
        let store = Store::open(&StoreConfig::folder(&folder.join(store))).unwrap();
        TrainingNotes::open(&store, &folder.join(disk)).unwrap()
    }

    #[tokio::test]
    async fn a_standbys_disk_alone_puts_the_count_back() {
        let folder = tempfile::tempdir().unwrap();
        let notes = |store, disk| notes_in(folder.path(), store, disk);
        notes("store", "active").shared.save(1, wire::json(&Note::default())).await.unwrap();
        notes("store", "standby").level().await.unwrap();
        notes("restored", "standby").level().await.unwrap();
        assert_eq!(notes("restored", "empty").all().await.unwrap().len(), 1);
    }

    /// Whether each of these trainings is allowed, at two a year. Each has its day, the number of amendments so far,
    /// its data, and the towers that it ends with, if it ends.
    async fn allowed<const N: usize>(trainings: [(u32, u8, &str, Option<&str>); N]) -> [bool; N] {
        let folder = tempfile::tempdir().unwrap();
        let mut allowed = [false; N];
        for ((day, amendments, data, towers), is_allowed) in trainings.into_iter().zip(&mut allowed) {
            let allowance = Allowance {
                notes: notes_in(folder.path(), "store", "disk"),
                limit: 2,
                now: Duration::from_hours(24) * day,
                inputs: Digest::of_json(&(amendments, data)),
                charter: Digest::of(&[amendments]),
                is_amended: amendments > 0,
            };
            *is_allowed = allowance.begin().await.is_ok();
            if let Some(towers) = towers.filter(|_| *is_allowed) {
                allowance.end(Digest::of(towers.as_bytes())).await.unwrap();
            }
        }
        allowed
    }

    #[tokio::test]
    async fn a_training_counts_for_a_year_even_if_it_never_ends_or_the_clock_goes_back() {
        let trainings = [(9, "a"), (20, "b"), (21, "c"), (1, "c"), (373, "c"), (374, "c"), (375, "d")];
        let allowed = allowed(trainings.map(|(day, data)| (day, 0, data, None))).await;
        assert_eq!(allowed, [true, true, false, false, false, true, false]);
    }

    #[tokio::test]
    async fn a_retry_is_free_only_while_it_ends_with_the_same_towers() {
        let train = |(data, towers)| (1, 0, data, Some(towers));
        let same = [("a", "1"), ("a", "1"), ("a", "1"), ("b", "2"), ("a", "1"), ("c", "3")];
        assert_eq!(allowed(same.map(train)).await, [true, true, true, true, true, false]);
        let other_labels = [("a", "1"), ("a", "2"), ("a", "3"), ("b", "4")];
        assert_eq!(allowed(other_labels.map(train)).await, [true, true, false, false]);
    }

    #[tokio::test]
    async fn each_amendment_pays_for_one_training() {
        let trainings = [(0, "a"), (1, "a"), (1, "b"), (1, "c"), (2, "c"), (2, "c"), (2, "d"), (1, "d")];
        let allowed = allowed(trainings.map(|(amendments, data)| (1, amendments, data, None))).await;
        assert_eq!(allowed, [true, true, true, false, true, true, false, false]);
    }
}
