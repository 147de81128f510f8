//! Whether the log has lost anything since a table was exported, without reading its rows.
//!
//! A trainer must know that before it signs, and a rollback waits only seconds for a signature.

use std::collections::BTreeMap;

use anyhow::Result;
use charter::{CursorSet, Digest, LogCursor, PublicKey, StreamId};
use cluster::store::Store;
use futures::{StreamExt, TryStreamExt, stream};

use super::MembersLog;
use crate::{
    BatchSet, Loss, Objects, former,
    numbering::has_only_notes,
    shelf::{self, Read},
};

/// How many objects' labels are read at once. Each is a few kilobytes.
const LABELS_AT_ONCE: usize = 64;
/// How often the log is surveyed, since an object may be packed between being listed and being read.
const ATTEMPTS: usize = 3;

/// Whether a batch above this position may be lost. It is `false` only if the store has every such batch that an
/// embedder with this `key` has missed, or that a batch of rows has seen. A repair has seen the batches that it makes
/// up for, so `false` also means that no repair reaches beyond the position.
pub async fn may_have_lost_after(store: &dyn Objects, key: &PublicKey, position: u64) -> Result<bool> {
    let missed = shelf::missed(store, Digest::of_json(&Some(key))).await?;
    for _ in 0..ATTEMPTS {
        if let Some((held, seen)) = survey(store, position).await? {
            let named = missed.iter().fold(seen.union(&held.cursor()), |named, it| named.union(it));
            let lost = BatchSet::of(&named).without(&held);
            return Ok(lost.position() > position || named.omitted() > position);
        }
    }
    Ok(true)
}

/// What the log shows by itself that it has lost, and that neither a journal nor a repair has made up for. It reads the
/// rows' heads only if something may be missing.
pub async fn open_loss(store: &Store, member: &str, key: &PublicKey) -> Result<Option<Loss>> {
    if !former::is_converted(store).await? || !may_have_lost_after(store, key, 0).await? {
        return Ok(None);
    }
    let log = MembersLog::once_refilled(store, member, key, CursorSet::empty()).await?;
    Ok(log.view.index().gap())
}

/// The batches in the objects that reach beyond the position, and all that those have seen. `None` if one cannot be read.
async fn survey(store: &dyn Objects, position: u64) -> Result<Option<(BatchSet, LogCursor)>> {
    // In this order, since a loose batch is deleted only once a pack has it.
    let mut names = shelf::list_log(store, 0).await?.batches;
    names.extend(shelf::list_packs(store).await?);
    names.retain(|name| shelf::position_of(name).is_none_or(|highest| highest > position));
    let label = async |name: String| shelf::read_label(store, &name).await.map(|label| (name, label));
    let labels: Vec<_> =
        stream::iter(names).map(label).buffer_unordered(LABELS_AT_ONCE).try_collect().await?;

    // A stream's last batch has seen all that its earlier ones have.
    let (mut held, mut lasts) = (BatchSet::default(), BTreeMap::<StreamId, (u64, String)>::new());
    for (name, label) in labels {
        let Read::Found((label, _)) = label else { return Ok(None) };
        held.add(&label.batches);
        for span in label.batches.spans().filter(|it| it.through.position > position) {
            let last = lasts.entry(span.stream).or_default();
            if span.through.number > last.0 {
                *last = (span.through.number, name.clone());
            }
        }
    }
    lasts.retain(|&stream, _| !has_only_notes(stream));
    let mut names = Vec::from_iter(lasts.into_values().map(|(_, name)| name));
    names.sort_unstable();
    names.dedup();
    let read = async |name: String| shelf::read_heads(store, &name).await;
    let (mut reads, mut seen) =
        (stream::iter(names).map(read).buffer_unordered(shelf::CALLS), LogCursor::EMPTY);
    while let Some(read) = reads.try_next().await? {
        let Read::Found(object) = read else { return Ok(None) };
        seen = object.heads.iter().fold(seen, |seen, head| seen.union(&head.seen));
    }
    Ok(Some((held, seen)))
}
