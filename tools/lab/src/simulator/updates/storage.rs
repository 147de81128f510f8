//! The bank's store and the ledger, as far as updates use them.

use std::collections::BTreeMap;

use charter::{BatchId, Digest, LogCursor, MemberId, MemberSet, Revision, Version};
use commit::overlay::{Head, Origin};

use super::{Broken, Flaw, member::Changes, require};

#[derive(Clone, Debug, Default)]
pub struct Ledger {
    /// Counts all writes. A restore takes it back, as it does etcd's revisions.
    pub writes: u64,
    pub seat: u64,
    pub leader: usize,
    pub head: Head,
    pub head_written: u64,
    /// Some node has found entries to be lost.
    pub has_report: bool,
}

#[derive(Clone, Debug)]
pub struct Entry {
    pub head: Head,
    pub previous: Digest,
    pub parts: Vec<(Version, MemberId, Changes)>,
}

/// One version's overlay at one revision.
#[derive(Clone)]
pub struct Applied {
    pub cursors: Vec<LogCursor>,
    pub erasures: Vec<BatchId>,
    pub behind: MemberSet,
}

#[derive(Default)]
pub struct Store {
    loose: BTreeMap<u64, Entry>,
    packed: BTreeMap<u64, Entry>,
    mark: u64,
    /// What each revision meant when it was first written. No node can see this.
    meanings: BTreeMap<Revision, Digest>,
}

impl Store {
    /// Returns whether the entry counts as written.
    pub fn put(&mut self, entry: Entry, flaw: Option<Flaw>) -> bool {
        let revision = entry.head.revision;
        self.meanings.entry(revision).or_insert(entry.head.digest);
        let is_free = !self.loose.contains_key(&revision.0) || flaw == Some(Flaw::OverwrittenEntry);
        if is_free {
            self.loose.insert(revision.0, entry);
        }
        is_free && (self.mark < revision.0 || flaw == Some(Flaw::UnmarkedDeletion))
    }

    /// Packs what leads to this head, but for the newest entry.
    pub fn tidy(&mut self, head: &Head) {
        let mut wanted = (head.revision.0, head.digest);
        while let Some(entry) = self.loose.get(&wanted.0).filter(|it| it.head.digest == wanted.1) {
            if wanted.0 < head.revision.0 {
                self.packed.insert(wanted.0, entry.clone());
                self.mark = self.mark.max(wanted.0);
            }
            wanted = (wanted.0 - 1, entry.previous);
        }
        self.loose.retain(|&revision, _| revision > self.mark);
    }

    pub fn lose(&mut self, revision: u64) {
        self.loose.remove(&revision);
        self.packed.remove(&revision);
    }

    pub fn newest(&self) -> Head {
        let loose = self.loose.values().next_back().filter(|it| it.head.revision.0 > self.mark);
        let head = loose.or(self.packed.values().next_back()).map(|it| it.head.clone()).unwrap_or_default();
        match head.revision.0 < self.mark {
            true => Head { revision: Revision(self.mark), digest: Digest::default(), ..head },
            false => head,
        }
    }

    /// `None` if an entry is lost. It applies whatever it finds, so that only the sequencer keeps the order.
    pub fn read(&self, origin: &Origin, head: &Head) -> Option<Result<Applied, Broken>> {
        let first = head.summary.firsts.get(&origin.version).unwrap_or(&head.revision.next()).0;
        let (mut chain, mut digest) = (Vec::new(), head.digest);
        for revision in (first..=head.revision.0).rev() {
            let mut found = [&self.loose, &self.packed].into_iter().filter_map(|place| place.get(&revision));
            let entry = found.find(|entry| entry.head.digest == digest)?;
            digest = entry.previous;
            chain.push(entry);
        }
        let mut applied = Applied {
            cursors: origin.cursors.iter().map(|it| it.log.cursor().clone()).collect(),
            erasures: Vec::new(),
            behind: head.summary.behind(origin),
        };
        let parts = chain.iter().rev().flat_map(|entry| &entry.parts);
        for &(_, member, ref changes) in parts.filter(|part| part.0 == origin.version) {
            let cursor = &mut applied.cursors[member.index()];
            if changes.after != *cursor {
                return Some(Err(Broken::OutOfOrder { member }));
            }
            cursor.clone_from(&changes.through);
            applied.erasures.extend(&changes.erasures);
        }
        Some(Ok(applied))
    }

    pub fn require_one_meaning(&self, Head { revision, digest, .. }: &Head) -> Result<(), Broken> {
        let is_first = self.meanings.get(revision).is_none_or(|first| first == digest);
        require(is_first || *digest == Digest::default(), Broken::TwoMeanings { revision: *revision })
    }
}
