//! Checking the log's objects for a backup, which cannot tell from their names whether they are whole.

use bytes::Bytes;
use cluster::store::backup::BatchRun;
use serde::de::IgnoredAny;

use crate::{
    BatchSet,
    batch_set::Span,
    pack::{Layout, Pack, decode},
    shelf::{DEAD, INDEX, LOG, MISSED, PACKS, WAITS},
};

/// Whether a batch or a pack is whole. Any other object gives `None`, except that a damaged note gives `Some(false)`.
pub fn is_intact(name: &str, bytes: &Bytes) -> Option<bool> {
    let (folder, leaf) = name.rsplit_once('/')?;
    let is_note = [INDEX, WAITS].contains(&name)
        || [DEAD, MISSED].iter().any(|it| folder.starts_with(it))
        || folder == LOG && leaf.contains("-summary-");
    if is_note {
        // Most notes are rewritten in place, so a whole one may still be out of date.
        return decode::<IgnoredAny>(bytes).is_err().then_some(false);
    }
    // Release 4 kept another format in these folders, under names of other shapes.
    let is_ours = match (folder, &Vec::from_iter(leaf.split('-'))[..]) {
        (LOG, [_, _, _]) => true,
        (PACKS, [_, digest]) => digest.parse::<charter::Digest>().is_ok(),
        _ => false,
    };
    is_ours.then(|| Pack::from_bytes(bytes).is_ok())
}

/// The batches that a pack's label lists, or that a note says are missed. `None` if this is neither, or cannot be read.
pub fn batches_in_pack(name: &str, bytes: &Bytes) -> Option<Vec<BatchRun>> {
    let batches = if name.starts_with(MISSED) {
        BatchSet::of(&decode(bytes).ok()?)
    } else {
        name.strip_prefix(PACKS)?;
        Layout::read(bytes).and_then(|layout| layout.label(bytes)).ok()?.0.batches
    };
    let run = |it: Span| BatchRun {
        stream: it.stream.to_string(),
        first: it.after.number + 1,
        last: it.through.number,
    };
    Some(batches.spans().map(run).collect())
}

#[test]
fn a_note_is_damaged_unless_its_frame_is_whole() {
    let whole = crate::pack::encode(&crate::BatchSet::default());
    for name in [INDEX, WAITS, "updates/dead/1/a", "updates/missed/a/b", "updates/log/1-summary-a"] {
        assert_eq!(is_intact(name, &whole), None, "{name}");
        assert!((0..whole.len()).all(|end| is_intact(name, &whole.slice(..end)) == Some(false)), "{name}");
    }
}
