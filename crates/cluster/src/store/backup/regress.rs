//! Noticing that a snapshot was made of a store which had gone back, and so is not the best one to restore.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use anyhow::{Result, bail};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Owner, Saved, Shelf, Snapshot, records::leading_number};
use crate::{
    folders,
    store::{LogIdentity, top_folder},
};

/// Batches in a row of one stream in the log of updates, by their numbers. Decisions and entries are counted likewise.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BatchRun {
    pub stream: String,
    pub first: u64,
    pub last: u64,
}

/// The batches in the object with this name and these bytes, if it is a pack, or those that it says are missed. This crate does not know that format.
pub type ReadPack = fn(&str, &Bytes) -> Option<Vec<BatchRun>>;

/// A set of batches, as runs sorted by stream and then number. No two runs touch.
#[derive(Default)]
pub struct Batches(Vec<BatchRun>);

impl Batches {
    pub fn of(runs: impl IntoIterator<Item = BatchRun>) -> Self {
        let mut all = Self::default();
        all.add(runs.into_iter().collect());
        all
    }

    fn add(&mut self, runs: Vec<BatchRun>) {
        self.0.extend(runs);
        self.0.sort_unstable();
        self.0.dedup_by(|next, run| {
            let touches = next.stream == run.stream && next.first <= run.last.saturating_add(1);
            if touches {
                run.last = run.last.max(next.last);
            }
            touches
        });
    }

    pub fn has(&self, run: &BatchRun) -> bool {
        let begun =
            &self.0[..self.0.partition_point(|it| (&it.stream, it.first) <= (&run.stream, run.first))];
        begun.last().is_some_and(|it| it.stream == run.stream && it.last >= run.last)
    }
}

/// The manifests that a store has signed, by their versions.
#[derive(Default)]
pub struct History(BTreeSet<(u64, String)>);

impl History {
    pub fn among<'a>(names: impl IntoIterator<Item = &'a String>) -> Self {
        let signed = names.into_iter().filter(|name| top_folder(name) == folders::SIGNED);
        Self(signed.filter_map(|name| Some((leading_number(name)?, name.clone()))).collect())
    }

    /// Whether this has given one of the other's versions to another manifest. Every member had then gone back to before
    /// that version, so the other's objects are not lost, and no store may have both.
    pub fn has_abandoned(&self, other: &Self) -> bool {
        let versions = BTreeSet::from_iter(self.0.iter().map(|it| it.0));
        other.0.difference(&self.0).any(|(version, _)| versions.contains(version))
    }
}

/// Fails unless this snapshot has the latest version, every batch and every decision that any earlier one of its log and
/// its history has.
/// The log never lets go of a batch's name, however it is packed or thinned, so one that is missing has been lost.
/// Decisions expire by whole days, oldest first.
pub async fn require_furthest(
    shelf: &Shelf,
    owner: &Owner,
    number: u64,
    own: &BTreeMap<String, Saved>,
    read_pack: ReadPack,
) -> Result<()> {
    let mut reader = Reader { shelf, read_pack, unrecorded: HashMap::new() };
    let (mut furthest, mut held, mut needed) = (reach(own), Batches::default(), Vec::new());
    held.add(reader.batches(own).await?.into_iter().map(|it| it.1).collect());
    held.add(own.keys().filter_map(|name| decisions_in(name)).collect());
    let first_day = own.keys().filter(|name| name.starts_with("decisions/")).find_map(|it| decision_day(it));
    let (log, mut history) = (LogIdentity::among(own.keys()), History::among(own.keys()));
    for earlier in (1..number).rev() {
        // One that cannot be read could not be restored either.
        let Ok(Snapshot { objects, disowned, .. }) = shelf.whole_snapshot(earlier, owner) else { continue };
        if LogIdentity::among(objects.keys()).differs_from(log)
            || reader.has_begun_anew(&objects, own).await?
        {
            continue;
        }
        let its = History::among(objects.keys());
        if history.has_abandoned(&its) {
            continue;
        }
        // The store may have forgotten the manifest that shows an earlier snapshot to be abandoned.
        history.0.extend(its.0);
        let mut runs = Vec::from_iter(reader.batches(&objects).await?.into_iter().map(|it| it.1));
        let kept = objects.keys().filter(|name| decision_day(name) >= first_day);
        runs.extend(kept.filter_map(|name| decisions_in(name)).filter(|it| !disowned.contains(&it.stream)));
        if reach(&objects) > furthest || !runs.iter().all(|run| held.has(run)) {
            furthest = furthest.max(reach(&objects));
            held.add(runs);
            needed.push(earlier);
        }
    }
    let Some(latest) = needed.first() else { return Ok(()) };
    let steps = String::from_iter(needed.iter().rev().map(|it| format!("`--snapshot {it}`, ")));
    bail!(
        "snapshot {number} lacks versions, updates or decisions that snapshot {latest} has, so its store had gone back. \
         Restore {steps}and then `--snapshot {number}`"
    )
}

/// See [`Reader::has_begun_anew`].
pub async fn has_begun_anew(
    shelf: &Shelf,
    (last, now): (&BTreeMap<String, Saved>, &BTreeMap<String, Saved>),
    read_pack: ReadPack,
) -> Result<bool> {
    Reader { shelf, read_pack, unrecorded: HashMap::new() }.has_begun_anew(last, now).await
}

/// The objects in `last` that hold a batch which `now` lacks.
pub async fn with_lost_batches(
    shelf: &Shelf,
    (last, now): (&BTreeMap<String, Saved>, &BTreeMap<String, Saved>),
    read_pack: ReadPack,
) -> Result<BTreeSet<String>> {
    let mut reader = Reader { shelf, read_pack, unrecorded: HashMap::new() };
    let held = Batches::of(reader.batches(now).await?.into_iter().map(|it| it.1));
    Ok(reader.batches(last).await?.into_iter().filter(|it| !held.has(&it.1)).map(|it| it.0.clone()).collect())
}

struct Reader<'a> {
    shelf: &'a Shelf,
    read_pack: ReadPack,
    /// The batches that have been read from packs, since snapshots from before release 7.0.0 do not record them.
    unrecorded: HashMap<String, Vec<BatchRun>>,
}

impl Reader<'_> {
    /// Whether a member's later store has signed versions on a log that neither has nor misses any batch of the earlier
    /// one. Its tables then take no account of those batches, which would replace newer rows. That is how a member looks
    /// that was admitted again before logs had [identities](LogIdentity). The bank never is.
    async fn has_begun_anew(
        &mut self,
        earlier: &BTreeMap<String, Saved>,
        later: &BTreeMap<String, Saved>,
    ) -> Result<bool> {
        let is_the_banks = earlier.keys().any(|name| top_folder(name) == folders::LEDGER_COPIES);
        // A store forgets its versions in time, but none of these, and no node's disk has a copy to put in a new one.
        let lasts = |name: &&String| {
            ["charters/", "sealed/errors/", "sealed/views/"].iter().any(|it| name.starts_with(it))
        };
        let is_the_same_store = earlier.keys().filter(lasts).any(|name| later.contains_key(name));
        let first_signed = LogIdentity::among(later.keys()).first_signed.map(|it| it.0);
        if is_the_banks
            || is_the_same_store
            || highest_signed(earlier.keys()).is_none_or(|last| first_signed <= Some(last))
        {
            return Ok(false);
        }
        let mut known = BTreeSet::from_iter(self.batches(later).await?.into_iter().map(|it| it.1.stream));
        for (name, saved) in later.iter().filter(|(name, _)| name.starts_with(MISSED)) {
            let missed =
                self.shelf.find(name, saved.digest).await?.and_then(|it| (self.read_pack)(name, &it));
            let Some(missed) = missed else { return Ok(false) };
            known.extend(missed.into_iter().map(|it| it.stream));
        }
        let former = self.batches(earlier).await?;
        Ok(!former.is_empty() && former.iter().all(|it| !known.contains(&it.1.stream)))
    }

    /// Each after the name of its object.
    async fn batches<'a>(
        &mut self,
        objects: &'a BTreeMap<String, Saved>,
    ) -> Result<Vec<(&'a String, BatchRun)>> {
        let mut runs = Vec::new();
        for (name, saved) in objects.iter().filter(|(name, _)| !name.starts_with(MISSED)) {
            let own = if let Some(recorded) = &saved.batches {
                recorded.clone()
            } else if name.starts_with(PACKS) {
                if !self.unrecorded.contains_key(name) {
                    let pack = self.shelf.find(name, saved.digest).await?;
                    let read = pack.and_then(|bytes| (self.read_pack)(name, &bytes));
                    self.unrecorded.insert(name.clone(), read.unwrap_or_default());
                }
                self.unrecorded[name].clone()
            } else {
                Vec::from_iter(loose_batch(name))
            };
            runs.extend(own.into_iter().map(|run| (name, run)));
        }
        Ok(runs)
    }
}

/// The decisions in a file of that log, whose name begins `FIRST-ROWS` or `FIRST-END-joined`.
pub fn decisions_in(name: &str) -> Option<BatchRun> {
    let ["decisions", _, stream, leaf] = Vec::from_iter(name.split('/'))[..] else { return None };
    let mut words = leaf.split('-');
    let (first, second): (u64, u64) = (words.next()?.parse().ok()?, words.next()?.parse().ok()?);
    let end = if words.next() == Some("joined") { second } else { first.checked_add(second)? };
    (first < end).then(|| BatchRun { stream: stream.into(), first, last: end - 1 })
}

/// The day that an object of the decision log is filed under, as `2027-01-31`.
pub fn decision_day(name: &str) -> Option<&str> {
    let part = name.strip_prefix("decision")?.split('/').nth(1)?;
    let day = part.trim_start_matches("day=").get(..10)?;
    day.split('-').map(str::len).eq([4, 2, 2]).then_some(day)
}

const PACKS: &str = "updates/packs/";
const MISSED: &str = "updates/missed/";

/// The batch in a loose object of the log, whose name is `POSITION-STREAM-NUMBER`.
fn loose_batch(name: &str) -> Option<BatchRun> {
    let leaf = name.strip_prefix(folders::UPDATE_LOG)?.strip_prefix('/')?;
    let [_, stream, number] = Vec::from_iter(leaf.split('-'))[..] else { return None };
    let number = number.parse().ok().filter(|_| stream != "summary")?;
    Some(BatchRun { stream: stream.into(), first: number, last: number })
}

/// The latest version, and then the latest position, which is all that the names in release 4's log show.
fn reach(objects: &BTreeMap<String, Saved>) -> (Option<u64>, Option<u64>) {
    (highest_signed(objects.keys()), highest_in(folders::UPDATE_LOG, objects.keys()))
}

pub fn highest_signed<'a>(names: impl IntoIterator<Item = &'a String>) -> Option<u64> {
    highest_in(folders::SIGNED, names)
}

fn highest_in<'a>(folder: &str, names: impl IntoIterator<Item = &'a String>) -> Option<u64> {
    let number =
        |name: &String| name.strip_prefix(folder)?.strip_prefix('/')?.split_once('-')?.0.parse().ok();
    names.into_iter().filter_map(number).max()
}
