//! Picks out one version's entries from whatever survives in the store.
//!
//! A *stretch* runs from an entry with which the version's overlay began, or began again, until the next such entry or
//! the first that is lost. Each starts from the version as it was sealed, so it needs nothing of the one before.

use std::sync::Arc;

use charter::{Cursor, Digest, Fingerprint, Revision};

use super::{Base, Entry, Stored, check};

pub struct Stretches {
    base: Arc<Base>,
    /// The last entry that was given out, and where the version stood after it.
    last: (Revision, Digest),
    cursors: Vec<Cursor>,
    added: Vec<Fingerprint>,
}

/// Entries that follow each other in one stretch.
pub struct Run {
    /// If not, they follow the run before.
    pub begins_a_stretch: bool,
    pub entries: Vec<Entry>,
}

impl Stretches {
    pub fn new(base: Arc<Base>) -> Self {
        Self { base, last: Default::default(), cursors: Vec::new(), added: Vec::new() }
    }

    /// The revision of the last entry that was given out.
    pub fn revision(&self) -> Revision {
        self.last.0
    }

    /// Those of these rising entries that are new, are in a stretch, and pass a [`super::Reader`]'s checks. This blocks.
    pub fn take(&mut self, mut stored: Vec<Stored>) -> Vec<Run> {
        stored.retain(|entry| entry.head.revision > self.revision());
        let version = self.base.origin.version;
        let begins = |it: &Stored| it.head.summary.firsts.get(&version) == Some(&it.head.revision);
        let follows = |(revision, digest): (Revision, Digest), it: &Stored| {
            digest == it.previous && (Revision(1)..it.head.revision).contains(&revision)
        };
        let mut runs = Vec::new();
        for chain in stored.chunk_by(|a, b| follows((a.head.revision, a.head.digest), b) && !begins(b)) {
            let begins_a_stretch = begins(&chain[0]);
            let (cursors, mut added) = match begins_a_stretch {
                true => (self.base.origin.cursors.clone(), Vec::new()),
                false if follows(self.last, &chain[0]) => (self.cursors.clone(), self.added.clone()),
                false => continue,
            };
            // A damaged entry ends its chain, since the next one holds another digest.
            let signed = chain.iter().rposition(|it| it.is_by(&self.base.bank_keys)).map_or(0, |at| at + 1);
            if let Some(entries) = check(&self.base, chain[..signed].into(), cursors, &mut added)
                && let Some(last) = entries.last()
            {
                (self.last, self.added) = ((last.revision, last.digest), added);
                self.cursors.clone_from(&last.cursors);
                runs.push(Run { begins_a_stretch, entries });
            }
        }
        runs
    }
}
