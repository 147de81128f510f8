//! Whether the signed tables show every row that any run was given.
//!
//! They do only if **each earlier run number has a signed table, and each run opened one table, read it as tonight's is
//! read, and had no history**. Nothing notes what went wrong. A run that halted, and one that a restore took away, simply
//! lack what is asked for here.

use std::collections::BTreeSet;

use charter::{Digest, RunId};
use cluster::{
    store::{Store, StoreError, unless_lost},
    wire,
};
use data::Source;
use serde::{Deserialize, Serialize};

/// Each [`Opening`], under its run's number.
const OPENINGS: &str = "tables/opened";

/// What a run was given. It holds nothing of any customer.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Opening {
    run: RunId,
    /// It makes for a second note if the run begins again on other files.
    stamp: Digest,
    /// A digest of how the table is read, such as the form of its IDs.
    manner: Digest,
    has_history: bool,
}

impl Opening {
    pub fn of(run: RunId, table: &Source, has_history: bool) -> Self {
        let manner = data::digest_of_both((table, Digest::default()), None);
        Self { run, stamp: table.stamp(), manner, has_history }
    }

    /// This comes before the rows are read.
    pub async fn note(&self, store: &Store) -> Result<(), StoreError> {
        store.series(OPENINGS).save(self.run.0, wire::json(self)).await.map(drop)
    }

    /// `signed` are the runs whose tables this member has signed for.
    pub(super) async fn accounts_for_every_run(
        &self,
        store: &Store,
        signed: &BTreeSet<RunId>,
    ) -> Result<bool, StoreError> {
        let series = store.series(OPENINGS);
        let notes = series.list().await?;
        if !signed.iter().map(|it| it.0).eq(1..self.run.0) || !notes.iter().map(|it| it.0).eq(1..=self.run.0)
        {
            return Ok(false);
        }
        for (run, digest) in notes {
            let json = unless_lost(series.load(run, digest).await)?;
            let note = json.and_then(|json| wire::document::<Self>(&json).ok());
            if note.is_none_or(|it| it.has_history || it.manner != self.manner) {
                return Ok(false);
            }
        }
        Ok(true)
    }
}

#[tokio::test]
async fn a_run_is_accounted_for_only_by_a_signed_table_and_one_plain_opening() {
    let other = Digest::of(b"other");
    let plain =
        |run| Opening { run: RunId(run), stamp: <_>::default(), manner: <_>::default(), has_history: false };
    for (case, signed, second) in [
        ("sound", &[1, 2][..], vec![plain(2)]),
        ("sound, and begun again", &[1, 2], vec![plain(2), plain(2)]),
        ("halted", &[1], vec![plain(2)]),
        ("lost in a restore", &[1], vec![]),
        ("of an earlier release", &[1, 2], vec![]),
        ("begun again on other files", &[1, 2], vec![plain(2), Opening { stamp: other, ..plain(2) }]),
        ("read in another way", &[1, 2], vec![Opening { manner: other, ..plain(2) }]),
        ("with a history", &[1, 2], vec![Opening { has_history: true, ..plain(2) }]),
    ] {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(&cluster::store::StoreConfig::folder(folder.path())).unwrap();
        for opening in second.into_iter().chain([plain(1), plain(3)]) {
            opening.note(&store).await.unwrap();
        }
        let signed = signed.iter().copied().map(RunId).collect();
        let is_whole = plain(3).accounts_for_every_run(&store, &signed).await.unwrap();
        assert_eq!(is_whole, case.starts_with("sound"), "{case}");
    }
}
