//! A version's data as it stands now: its bundle, and every change since it was sealed.
//!
//! One task owns the [`Overlay`] and applies entries to it. Everybody else reads a [`Snapshot`], which is
//! the version at one revision. A snapshot costs a few bytes, never changes, and stays readable for as long
//! as it is held. So a gateway answers a whole call from one while later entries arrive, and a checker can
//! hold one for every revision in a history.

mod cells;

use std::{
    collections::{BTreeSet, VecDeque},
    sync::{Arc, PoisonError, RwLock, Weak},
};

use arrayvec::ArrayVec;
use charter::{CustomerId, CustomerKey, Fingerprint, MAX_MEMBERS, MemberId, Revision, Row};
use model::alerts::Alerts;

use self::cells::{Cells, Column};
use crate::Bundle;

/// The columns before these hold the members' embeddings.
const ALERTS: Column = MAX_MEMBERS as Column;
/// It has no value. An erased row is never used again.
const ERASED: Column = ALERTS + 1;
/// The customers who were added are in so many sets, so that a look-up seldom waits for the writer.
const ADDED_SHARDS: usize = 256;

pub struct Overlay {
    newest: Arc<Snapshot>,
    /// The snapshots before it that somebody may still hold, oldest first.
    earlier: VecDeque<Weak<Snapshot>>,
}

/// One version at one revision.
#[derive(Clone)]
pub struct Snapshot {
    pub bundle: Arc<Bundle>,
    pub revision: Revision,
    /// The roster's, and one for each addition.
    rows: u32,
    changes: Arc<Changed>,
}

/// What all the snapshots of a version share.
struct Changed {
    cells: Cells,
    /// These go by the whole key. The roster's salt is public by the time that they are added, so two IDs
    /// could have been prepared to share a fingerprint.
    added: Vec<RwLock<BTreeSet<(CustomerKey, Row)>>>,
    /// Of each added row, in order.
    fingerprints: RwLock<Vec<Fingerprint>>,
}

/// All that a version holds about one customer at one revision.
pub struct Inputs {
    /// Every member's embedding, side by side in the charter's order.
    pub contributions: Vec<u8>,
    pub alerts: Alerts,
    width: usize,
}

impl Inputs {
    /// One for each member.
    pub fn embeddings(&self) -> ArrayVec<&[u8], MAX_MEMBERS> {
        self.contributions.chunks(self.width).collect()
    }
}

impl Snapshot {
    /// `None` for a customer who is unknown, which includes one who has been erased.
    pub fn row(&self, customer: CustomerId) -> Option<Row> {
        self.row_of_key(customer.key())
    }

    /// The number of rows, including those that have been erased.
    pub fn rows(&self) -> usize {
        self.rows as usize
    }

    pub fn fingerprint(&self, row: Row) -> Option<Fingerprint> {
        let roster = &self.bundle.roster;
        (row.0 < self.rows).then(|| match (row.0 as usize).checked_sub(roster.len()) {
            None => roster.fingerprint(row),
            Some(nth) => self.changes.fingerprints.read().unwrap_or_else(PoisonError::into_inner)[nth],
        })
    }

    /// An added customer has zeros from each member that has yet to answer for them.
    pub fn inputs(&self, row: Row) -> Inputs {
        let (members, width) = (&self.bundle.members, self.bundle.embedding_bytes());
        let mut contributions = vec![0; members.len() * width];
        let mut alerts = Alerts { no_record: true, ..Alerts::default() };
        if (row.0 as usize) < self.bundle.roster.len() {
            let embeddings = contributions.chunks_mut(width).zip(members);
            embeddings.for_each(|(embedding, sealed)| embedding.copy_from_slice(sealed.value(row)));
            alerts = alerts_in(self.bundle.alerts.value(row));
        }
        self.changes.cells.read(row, self.revision, |column, _, value| match column {
            ERASED => {}
            ALERTS => alerts = alerts_in(value),
            member => contributions[usize::from(member) * width..][..width].copy_from_slice(&value[..width]),
        });
        Inputs { contributions, alerts, width }
    }

    pub fn is_erased(&self, row: Row) -> bool {
        self.written(row, ERASED).is_some()
    }

    fn row_of_key(&self, key: CustomerKey) -> Option<Row> {
        let added = || {
            let shard = self.changes.shard(key).read().unwrap_or_else(PoisonError::into_inner);
            shard.range((key, Row(0))..(key, Row(self.rows))).next_back().map(|&(_, row)| row)
        };
        let is_live = |&row: &Row| !self.is_erased(row);
        self.bundle.roster.row_of_key(&key).filter(is_live).or_else(|| added().filter(is_live))
    }

    /// The revision that last wrote this cell, if any has.
    fn written(&self, row: Row, wanted: Column) -> Option<Revision> {
        let mut last = None;
        self.changes.cells.read(row, self.revision, |column, revision, _| {
            last = if column == wanted { Some(revision) } else { last };
        });
        last
    }
}

impl Changed {
    fn shard(&self, key: CustomerKey) -> &RwLock<BTreeSet<(CustomerKey, Row)>> {
        &self.added[usize::from(key.0[0]) % ADDED_SHARDS]
    }
}

fn alerts_in(value: &[u8]) -> Alerts {
    Alerts::from_bytes(value.as_chunks().0[0])
}

impl Overlay {
    /// The version as it was sealed.
    pub fn new(bundle: Arc<Bundle>) -> Self {
        let rows = bundle.roster.len();
        let changes = Changed {
            cells: Cells::new(rows, bundle.embedding_bytes().max(Alerts::BYTES)),
            added: (0..ADDED_SHARDS).map(|_| RwLock::default()).collect(),
            fingerprints: RwLock::default(),
        };
        let sealed = Snapshot { bundle, revision: Revision(0), rows: rows as u32, changes: changes.into() };
        Self { newest: sealed.into(), earlier: VecDeque::new() }
    }

    pub fn snapshot(&self) -> &Arc<Snapshot> {
        &self.newest
    }

    /// Makes the next snapshot. Nobody sees any of its changes until all are written.
    pub fn revise(&mut self, revision: Revision, change: impl FnOnce(&mut Draft)) {
        while self.earlier.pop_front_if(|snapshot| snapshot.strong_count() == 0).is_some() {}
        let oldest_read = self.earlier.iter().find_map(Weak::upgrade).unwrap_or(self.newest.clone()).revision;
        let mut draft = Draft { next: Snapshot { revision, ..Snapshot::clone(&self.newest) }, oldest_read };
        change(&mut draft);
        self.earlier.push_back(Arc::downgrade(&self.newest));
        self.newest = draft.next.into();
    }
}

/// A revision that is being written.
pub struct Draft {
    next: Snapshot,
    oldest_read: Revision,
}

impl Draft {
    /// It is always a new row, so nothing that was known of an erased customer returns.
    pub fn add(&mut self, customer: CustomerKey) {
        self.erase(customer);
        let Snapshot { bundle, rows, changes, .. } = &mut self.next;
        let fingerprint = customer.fingerprint(&bundle.roster.salt());
        changes.fingerprints.write().unwrap_or_else(PoisonError::into_inner).push(fingerprint);
        changes
            .shard(customer)
            .write()
            .unwrap_or_else(PoisonError::into_inner)
            .insert((customer, Row(*rows)));
        *rows += 1;
    }

    pub fn erase(&mut self, customer: CustomerKey) {
        if let Some(row) = self.next.row_of_key(customer) {
            self.write(row, ERASED, &[]);
        }
    }

    pub fn set_embedding(&mut self, member: MemberId, row: Row, embedding: &[u8]) {
        self.write(row, member.0, embedding);
    }

    /// Most changes leave a customer's alerts as they were, and those take no room.
    pub fn set_alerts(&mut self, row: Row, alerts: Alerts) {
        if self.next.inputs(row).alerts != alerts {
            self.write(row, ALERTS, &alerts.to_bytes());
        }
    }

    fn write(&self, row: Row, column: Column, value: &[u8]) {
        self.next.changes.cells.write((row, column), self.next.revision, value, self.oldest_read);
    }
}
