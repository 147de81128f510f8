//! Missing an entry of the served updates, with no earlier snapshot to go by.
//!
//! Revisions leap after a restore, so a hole among them proves nothing. But each entry names the digest of the one before.

use anyhow::Result;
use bytes::Bytes;
use charter::{Digest, Revision};

use super::{
    Retention,
    records::{Objects, leading_number},
    regress::BatchRun,
};

pub const ENTRIES: &str = "overlay/entries";
const PACKS: &str = "overlay/packs";

/// What a backup needs of one entry.
pub struct EntryLink {
    pub previous: Digest,
    pub digest: Digest,
    /// The oldest entry that no tidying deletes while this one is the newest.
    pub first_needed: Revision,
    /// The entry with which a leader last began to collect the updates anew. That wrote off the losses before it.
    pub restarted_at: Option<Revision>,
}

/// The entries in the loose entry or the pack of this name. This crate does not know that format.
pub type ReadEntries = fn(&str, &Bytes) -> Option<Vec<EntryLink>>;

/// It gives none if the object is damaged, which is reported as such.
pub async fn read(now: Objects<'_>, name: &str, retention: &Retention) -> Result<Vec<EntryLink>> {
    Ok(now.bytes(name).await?.and_then(|it| (retention.read_entries)(name, &it)).unwrap_or_default())
}

/// The last revision of each stretch of entries that a kept version needs and the store lacks.
pub async fn missed(now: Objects<'_>, retention: &Retention) -> Result<Vec<u64>> {
    let mut objects = Vec::from_iter(now.under("overlay").filter_map(|name| Some((entries_in(name)?, name))));
    objects.sort();
    let newest = objects.iter().max_by_key(|it| it.0.last);
    let served = retention.served.0;
    let mut missed = Vec::from_iter((served > newest.map_or(0, |it| it.0.last)).then_some(served));
    let Some((_, newest)) = newest else { return Ok(missed) };
    let Some(newest) = read(now, newest, retention).await?.pop() else { return Ok(missed) };
    let (needed, mut reached) = (newest.first_needed.max(newest.restarted_at.unwrap_or_default()), 0u64);
    for (run, name) in &objects {
        if run.first > needed.0.max(reached.saturating_add(1))
            && let Some(next) = read(now, name, retention).await?.first()
        {
            // On a bucket a revision may have several entries, of which one was chosen.
            let mut follows_on = false;
            for (_, name) in objects.iter().filter(|it| it.0.last == reached) {
                follows_on |=
                    read(now, name, retention).await?.pop().is_some_and(|it| it.digest == next.previous);
            }
            missed.extend((!follows_on).then_some(run.first - 1));
        }
        reached = reached.max(run.last);
    }
    Ok(missed)
}

/// The revisions in an entry or a pack of them.
pub fn entries_in(name: &str) -> Option<BatchRun> {
    let ((folder, leaf), first) = (name.rsplit_once('/')?, leading_number(name)?);
    let last = match folder {
        ENTRIES => first,
        PACKS => leaf.split_once('-')?.1.parse().ok()?,
        _ => return None,
    };
    Some(BatchRun { stream: String::new(), first, last })
}
