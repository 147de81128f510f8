//! What a member has given, from its own store alone.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use charter::{CustomerKey, Digest, LogCursor, RunId, Version};
use cluster::{
    config::Consent,
    folders::SIGNATURES,
    store::{Store, StoreError},
};
use serde::{Deserialize, Serialize};
use updates::LogView;

pub use crate::{
    new_ids::account::{Additions, List, NewIds, is_near},
    new_ids::{Kind, Verdict},
    signed::Signed,
};
use crate::{
    notes::{Notes, unix_time},
    reasons::{RELEASES, Release, Released},
    signed::{self, Signing},
    strangers::given,
    timers::WAIT_FOR_DISKS_NOTE,
    trainer::allowance,
};

/// [`Notes`], numbered by the run. Each is a [`Part`].
pub(crate) const PARTS: &str = "sealed/runs";

/// What a member can do in a run.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Act {
    /// It read its table, and said how many of the roster's customers that has.
    Read,
    /// It joined its dated history to the bank's loans, of which so many found a row. The bank may ask for the
    /// embedding of each.
    Joined(u64),
    /// It read a history with no dates, which has a record of so many customers of the bank's history.
    Matched(u64),
    /// It sent embeddings for gradients.
    Trained,
    /// It sent every customer's embedding.
    Sealed,
    /// It signed what this run sealed, or returned to. That is noted in [`SIGNATURES`].
    Signed(Version),
}

#[derive(Serialize, Deserialize)]
struct Part {
    act: Act,
    unix_seconds: u64,
}

#[derive(Serialize)]
pub struct Audit {
    pub runs: Vec<Run>,
    /// The trainings on raw columns in the last 365 days that count against the limit.
    pub trainings: usize,
    pub new_ids: NewIds,
    pub versions: Vec<Signed>,
    /// The hashes of the IDs that the bank has added between versions.
    pub added: BTreeSet<Digest>,
    /// The hashes of all the IDs that it has ever erased.
    pub erased: BTreeSet<Digest>,
    pub releases: Vec<Given>,
    /// How far the member's log of updates has come.
    pub position: u64,
    /// The positions of updates that the store has lost, and that await repair.
    pub lost_updates: Option<String>,
    /// How many notes are damaged, and so left out.
    pub damaged_notes: usize,
}

#[derive(Default, Serialize)]
pub struct Run {
    pub run: RunId,
    /// Unknown for a run from before release 5.0.0.
    pub unix_seconds: Option<u64>,
    pub acts: BTreeSet<Act>,
    /// The sum of the counts in the run's [`Act::Joined`].
    pub dated_rows: u64,
}

impl Run {
    fn add(&mut self, Part { act, unix_seconds }: Part) {
        self.unix_seconds = self.unix_seconds.into_iter().chain([unix_seconds]).min();
        if let (true, Act::Joined(rows)) = (self.acts.insert(act), act) {
            self.dated_rows += rows;
        }
    }
}

#[derive(Serialize)]
pub struct Given {
    pub unix_seconds: u64,
    pub by_hand: bool,
    #[serde(flatten)]
    pub release: Release,
}

/// Notes an act once, however many terms repeat it.
pub(crate) async fn note(parts: &Notes, run: RunId, act: Act) -> Result<(), StoreError> {
    let noted = parts.read::<Part>(|number, _| number == run.0).await?;
    if noted.iter().all(|(.., part)| part.as_ref().is_none_or(|it| it.act != act)) {
        parts
            .keep_within(WAIT_FOR_DISKS_NOTE, run.0, &Part { act, unix_seconds: unix_time().as_secs() })
            .await?;
    }
    Ok(())
}

/// Notes that this run has had a version signed, once, however many terms repeat that.
pub(crate) async fn note_signature(signatures: &Notes, run: RunId, signed: Signed) -> Result<(), StoreError> {
    let noted = signatures.read::<Signed>(|number, _| number == signed.version.0).await?;
    if noted.into_iter().filter_map(|(.., it)| it?.signing).all(|it| it.run != run) {
        let signed = Signed { signing: Some(Signing { run, unix_seconds: unix_time().as_secs() }), ..signed };
        signatures.keep_within(WAIT_FOR_DISKS_NOTE, signed.version.0, &signed).await?;
    }
    Ok(())
}

/// It lists the releases from this Unix time on.
pub async fn audit(store: &Store, member: &str, consent: Consent, releases_since: u64) -> Result<Audit> {
    let (mut runs, mut versions) = (BTreeMap::<RunId, Run>::new(), BTreeMap::new());
    let mut damaged_notes = 0;
    for (number, _, part) in Notes::in_store(store, PARTS).read::<Part>(|_, _| true).await? {
        damaged_notes += usize::from(part.is_none());
        let run = runs.entry(RunId(number)).or_default();
        if let Some(part) = part {
            run.add(part);
        }
    }
    // In this order, so that one which is noted meanwhile is not missed.
    let unnoted = signed::unnoted(store, member).await?.into_iter().map(Some);
    let noted = Notes::in_store(store, SIGNATURES).read::<Signed>(|_, _| true).await?;
    for signed in unnoted.chain(noted.into_iter().map(|(.., signed)| signed)) {
        damaged_notes += usize::from(signed.is_none());
        if let Some(signed) = signed {
            runs.entry(signed.run).or_default().acts.extend([Act::Read, Act::Sealed]);
            let key = (signed.version, signed.run);
            if let Some(Signing { run, unix_seconds }) = signed.signing {
                runs.entry(run).or_default().add(Part { act: Act::Signed(signed.version), unix_seconds });
                versions.insert(key, signed);
            } else {
                versions.entry(key).or_insert(signed);
            }
        }
    }
    for signed in versions.values().filter(|it| it.signing.is_none()) {
        runs.entry(signed.run).or_default().acts.insert(Act::Signed(signed.version));
    }
    let added = given::added(store, None).await?;
    let mut releases = Vec::new();
    let notes = Notes::in_store(store, RELEASES);
    for (unix_seconds, _, note) in notes.read::<Vec<Released>>(|seconds, _| seconds >= releases_since).await?
    {
        damaged_notes += usize::from(note.is_none());
        let given =
            |Released { release, question, .. }| Given { unix_seconds, by_hand: question.is_none(), release };
        releases.extend(note.into_iter().flatten().map(given));
    }
    let trainings = allowance::spent(store).await?;
    let new_ids = NewIds::read(store, consent.new_ids_a_month).await?;
    damaged_notes += new_ids.damaged_notes;
    let log = LogView::read(store, &LogCursor::EMPTY).await?;
    let (index, hash) = (log.index(), |key: &CustomerKey| Digest(key.0));
    Ok(Audit {
        runs: runs.into_iter().map(|(run, rest)| Run { run, ..rest }).collect(),
        trainings,
        new_ids,
        versions: versions.into_values().collect(),
        added: added.iter().map(hash).collect(),
        erased: index.register().customers().map(hash).collect(),
        releases,
        position: index.cursor().position(),
        lost_updates: index.gap().map(|loss| loss.to_string()),
        damaged_notes,
    })
}
