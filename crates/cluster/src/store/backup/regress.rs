//! Noticing that a snapshot was made of a store which had gone back, and so is not the best one to restore.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, bail};
use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Owner, Saved, Shelf};
use crate::folders;

/// Batches in a row of one stream in the log of updates, by their numbers.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BatchRun {
    pub stream: String,
    pub first: u64,
    pub last: u64,
}

/// The batches in the object with this name and these bytes, if it is a pack. This crate does not know that format.
pub type ReadPack = fn(&str, &Bytes) -> Option<Vec<BatchRun>>;

/// A set of batches, as runs sorted by stream and then number. No two runs touch.
#[derive(Default)]
struct Batches(Vec<BatchRun>);

impl Batches {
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

    fn has(&self, run: &BatchRun) -> bool {
        let begun =
            &self.0[..self.0.partition_point(|it| (&it.stream, it.first) <= (&run.stream, run.first))];
        begun.last().is_some_and(|it| it.stream == run.stream && it.last >= run.last)
    }
}

/// Fails unless this snapshot has the latest version, and every batch, that any earlier one has. The log never lets go of
/// a batch's name, however it is packed or thinned, so one that is missing has been lost.
pub async fn require_furthest(
    shelf: &Shelf,
    owner: &Owner,
    number: u64,
    own: &BTreeMap<String, Saved>,
    read_pack: ReadPack,
) -> Result<()> {
    let mut reader = Reader { shelf, read_pack, unrecorded: HashMap::new() };
    let (mut furthest, mut batches, mut needed) = (reach(own), Batches::default(), Vec::new());
    batches.add(reader.batches(own).await?);
    for earlier in (1..number).rev() {
        // One that cannot be read could not be restored either.
        let Ok(objects) = shelf.snapshot(earlier, owner) else { continue };
        let runs = reader.batches(&objects).await?;
        if reach(&objects) > furthest || !runs.iter().all(|run| batches.has(run)) {
            furthest = furthest.max(reach(&objects));
            batches.add(runs);
            needed.push(earlier);
        }
    }
    let Some(latest) = needed.first() else { return Ok(()) };
    let steps = String::from_iter(needed.iter().rev().map(|it| format!("`--snapshot {it}`, ")));
    bail!(
        "snapshot {number} lacks versions or updates that snapshot {latest} has, so its store had gone back. Restore \
         {steps}and then `--snapshot {number}`"
    )
}

struct Reader<'a> {
    shelf: &'a Shelf,
    read_pack: ReadPack,
    /// The batches that have been read from packs, since snapshots from before release 7.0.0 do not record them.
    unrecorded: HashMap<String, Vec<BatchRun>>,
}

impl Reader<'_> {
    async fn batches(&mut self, objects: &BTreeMap<String, Saved>) -> Result<Vec<BatchRun>> {
        let mut runs = Vec::new();
        for (name, saved) in objects {
            if let Some(recorded) = &saved.batches {
                runs.extend_from_slice(recorded);
            } else if name.starts_with(PACKS) {
                if !self.unrecorded.contains_key(name) {
                    let pack = self.shelf.find(name, saved.digest).await?;
                    let read = pack.and_then(|bytes| (self.read_pack)(name, &bytes));
                    self.unrecorded.insert(name.clone(), read.unwrap_or_default());
                }
                runs.extend_from_slice(&self.unrecorded[name]);
            } else {
                runs.extend(loose_batch(name));
            }
        }
        Ok(runs)
    }
}

const PACKS: &str = "updates/packs/";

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
