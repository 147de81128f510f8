//! Converts the log that releases 1 to 4 kept. Nothing else reads their formats.
//!
//! Each entry becomes the batch of [`StreamId::CONVERTED`] whose number is its position. Packs are written first, then a
//! summary, and last the mark `updates/converted/HEAD-VERSION`. The same log always gives the same objects, and no former
//! one is changed. So any number of nodes may convert at once, and any may die at any point.

mod batches;
mod format;
mod journal;
mod reader;
#[cfg(test)]
mod tests;
mod timeline;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use charter::{Secret, StreamId, Version};
use cluster::{blocking, folders::number_at};

use self::{
    batches::Converter,
    format::Origin,
    reader::{ARCHIVE, BALLOTS, FormerLog, Listing, PACKED},
    timeline::Timeline,
};
use crate::{
    BatchSet, Loss, Objects,
    batch_set::{Point, Span},
    pack::Encoded,
    shelf,
};

const CONVERTED: &str = "updates/converted";
/// What else only the former log used.
const INDEXES: &str = "updates/indexes";
const AGES: &str = "updates/ages";
/// So much of the log is in memory at once, and becomes one pack.
const WINDOW_BYTES: usize = if cfg!(test) { 4 << 10 } else { 8 << 20 };
const GO_BACK: &str = "see \"From an earlier major release\" in docs/installing.md";

/// What the bank needs in order to make records of its former erasures.
#[derive(Clone)]
pub struct Bank {
    pub name: String,
    pub secret: Secret,
    /// Each member, with the last version that it had no part in, or 0.
    pub members: BTreeMap<String, Version>,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "its log of updates is still as release 4 left it; start one of its embedders or trainers, which converts it"
)]
pub struct Unconverted;

/// Whether the store has no former entry that today's log lacks.
pub async fn is_converted(store: &dyn Objects) -> Result<bool> {
    let reach = Listing::of(store).await?.reach();
    Ok(reach == 0 || mark(store).await?.is_some_and(|(head, _)| head >= reach))
}

/// Whether an embedder's disk still has the former journal, which [`convert`] must compare with the store.
pub fn has_journal(folder: &Path) -> bool {
    !journal::files(folder).is_empty()
}

/// Once the conversion has passed it, the former journal has nothing that the store lacks.
pub fn delete_journal(folder: &Path) -> std::io::Result<()> {
    journal::files(folder).iter().try_for_each(std::fs::remove_file)
}

/// It refuses a log that the former release had yet to mend. `newest` is the last version that the member has signed.
pub async fn convert(
    store: &dyn Objects,
    journal: Option<&Path>,
    bank: Option<Bank>,
    newest: Version,
) -> Result<()> {
    let listing = Listing::of(store).await?;
    if listing.reach() == 0 && mark(store).await?.is_some() {
        // The former objects have expired, and so has all that a journal can have of them.
        return Ok(());
    }
    let log = FormerLog::survey(store, &listing).await?;
    require_settled(store, &log).await?;

    let files = journal.map(journal::files).unwrap_or_default();
    let journalled =
        blocking(move || journal::entries(&files)).await.context("cannot read the former journal")?;
    let mut timeline = scout(store, &log, journalled).await?;
    if is_converted(store).await? {
        return Ok(());
    }
    tracing::info!("converting the log of updates, which release 4 left at position {}", log.head);
    for window in log.windows(WINDOW_BYTES) {
        log.read(store, window).await?.values().for_each(|parts| timeline.note(parts));
    }

    let lost = BatchSet::from_iter(log.lost.iter().copied().map(span));
    let converter = std::sync::Arc::new(Converter { timeline, bank, head: log.head, lost });
    let mut packed = BatchSet::default();
    for window in log.windows(WINDOW_BYTES) {
        let (converter, entries) = (converter.clone(), log.read(store, window.clone()).await?);
        let pack = blocking(move || converter.pack(window, &entries)).await?;
        packed.add(&pack.label.batches);
        shelf::write_pack(store, &*Encoded::of(pack).await).await?;
    }
    shelf::write_summary(store, &packed, &[], false).await?;
    store.put(&format!("{CONVERTED}/{}-{newest}", log.head), Bytes::new()).await
}

async fn require_settled(store: &dyn Objects, log: &FormerLog) -> Result<()> {
    if let Some(Loss { first, last }) = log.open_loss() {
        bail!(
            "release 4 must first repair the updates that were lost at positions {first} to {last}; {GO_BACK}"
        );
    }
    // A vote holds a submission that may yet count. Its other ballots are empty.
    let next = format!("{BALLOTS}/{:020}.", log.head + 1);
    for ballot in store.list(BALLOTS).await?.iter().filter(|name| name.starts_with(&next)) {
        let is_vote = store.get(ballot).await?.is_some_and(|bytes| !bytes.is_empty());
        ensure!(!is_vote, "release 4 must first finish the write in {ballot}; {GO_BACK}");
    }
    Ok(())
}

/// The timeline's first pass. It fails if the log lacks one of the journal's entries.
async fn scout(
    store: &dyn Objects,
    log: &FormerLog,
    mut journalled: BTreeSet<(u64, u64)>,
) -> Result<Timeline> {
    journalled.retain(|&(position, accepted_ms)| !log.has(position, accepted_ms));
    let mut timeline = Timeline::default();
    for window in log.windows(WINDOW_BYTES) {
        for parts in log.read(store, window).await?.values() {
            timeline.scout(parts);
            if let Some(Origin::Journal { position, accepted_ms }) = parts[0].entry.origin {
                journalled.remove(&(position, accepted_ms));
            }
        }
    }
    if let Some(((first, _), (last, _))) = journalled.first().zip(journalled.last()) {
        bail!(
            "this embedder's journal has updates at positions {first} to {last} that the store lacks. If the store is \
             mounted, release 4 must first put them back; {GO_BACK}"
        );
    }
    Ok(timeline)
}

/// Deletes the former objects whose rows only versions before `oldest` can have used, as the former release would have.
pub(crate) async fn expire(store: &dyn Objects, oldest: Version) -> Result<()> {
    let Some((head, newest)) = mark(store).await? else { return Ok(()) };
    let listing = Listing::of(store).await?;
    if listing.reach() > head {
        return Ok(());
    }
    let mut names = store.list(ARCHIVE).await?;
    if newest < oldest {
        names.extend(listing.loose.into_values().chain(listing.packs.into_iter().map(|pack| pack.name)));
        for folder in [INDEXES, BALLOTS, PACKED] {
            names.extend(store.list(folder).await?);
        }
        names.push(AGES.into());
    } else {
        names.retain(|name| number_at(name, 2).is_some_and(|version| version < oldest.0));
    }
    for name in names {
        store.delete(&name).await?;
    }
    Ok(())
}

/// The last position that has been converted, and the last version that had been signed by then.
async fn mark(store: &dyn Objects) -> Result<Option<(u64, Version)>> {
    let parse = |name: &String| {
        let (head, version) = name.rsplit('/').next()?.split_once('-')?;
        Some((head.parse().ok()?, Version(version.parse().ok()?)))
    };
    Ok(store.list(CONVERTED).await?.iter().filter_map(parse).max())
}

/// The batches that these positions become.
fn span(Loss { first, last }: Loss) -> Span {
    let point = |position| Point { number: position, position };
    Span { stream: StreamId::CONVERTED, after: point(first.saturating_sub(1)), through: point(last) }
}
