//! One version at one revision, and how an entry makes the next.

use std::{
    collections::{BTreeSet, VecDeque},
    ops::Range,
    sync::{
        Arc, Weak,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use arrayvec::ArrayVec;
use charter::{
    Cursor, CustomerId, CustomerKey, Fingerprint, MAX_MEMBERS, MemberId, MemberSet, Revision, RosterChange,
    Row,
};
use model::alerts::Alerts;
use parking_lot::RwLock;

use super::cells::{Cells, Column};
use crate::{
    Bundle, Subject,
    changes::{Change, is_withheld},
    entries::Entry,
};

/// The columns before these hold the members' embeddings.
const ALERTS: Column = MAX_MEMBERS as Column;
/// A cell in this column marks its row as erased. An erased row is never used again.
const ERASED: Column = ALERTS + 1;
/// The added customers are spread over this many sets, so that a look-up seldom waits for the writer.
const ADDED_SHARDS: usize = 256;
static NUMBERINGS: AtomicU64 = AtomicU64::new(0);

/// One version at one revision. It never changes, and stays readable for as long as it is held.
pub struct Snapshot {
    pub bundle: Arc<Bundle>,
    pub revision: Revision,
    /// The digest of that revision's entry.
    pub entry: charter::Digest,
    /// How far each member's log has been applied.
    pub positions: Vec<u64>,
    /// The members that have acknowledged updates which this lacks.
    pub behind: MemberSet,
    /// The number of rows: those of the roster, and one for each addition.
    rows: u32,
    changes: Arc<Changed>,
}

/// What all the snapshots of a version share.
struct Changed {
    numbering: u64,
    cells: Cells,
    /// Added customers are found by their whole key. The roster's salt is public by then, so an attacker could have
    /// prepared two IDs that share a fingerprint.
    added: Vec<RwLock<BTreeSet<(CustomerKey, Row)>>>,
    /// The fingerprint of each added row, in order.
    fingerprints: RwLock<Vec<Fingerprint>>,
}

/// All that a version holds about one customer at one revision.
pub struct Inputs {
    /// Every member's embedding, side by side in the charter's order.
    pub contributions: Vec<u8>,
    pub alerts: Alerts,
    /// The members that must count as missing, because they have withheld this row, or have yet to answer for this added
    /// customer. The alert `no_record` is no excuse, since their silence may be its only cause.
    pub awaited: MemberSet,
    /// Where each member's embedding lies in `contributions`.
    places: ArrayVec<Range<usize>, MAX_MEMBERS>,
}

impl Inputs {
    pub fn embeddings(&self) -> ArrayVec<&[u8], MAX_MEMBERS> {
        self.places.iter().map(|place| &self.contributions[place.clone()]).collect()
    }
}

impl Snapshot {
    /// Whether the bank is behind. Any other member would just count as missing, but the bank's news may be an erasure.
    pub fn may_lack_erasures(&self) -> bool {
        self.behind.contains(self.bundle.charter.bank())
    }

    /// `None` for a customer who is unknown, which includes one who has been erased.
    pub fn row(&self, customer: CustomerId) -> Option<Row> {
        self.row_of_key(customer.key())
    }

    /// How many rows there are, with those of added and erased customers.
    pub fn rows(&self) -> u32 {
        self.rows
    }

    /// Snapshots that agree in this give added customers the same rows. An overlay that begins again may not.
    pub fn numbering(&self) -> u64 {
        self.changes.numbering
    }

    pub fn fingerprint(&self, row: Row) -> Option<Fingerprint> {
        let roster = &self.bundle.roster;
        (row.0 < self.rows).then(|| match (row.0 as usize).checked_sub(roster.len()) {
            None => roster.fingerprint(row),
            Some(nth) => self.changes.fingerprints.read()[nth],
        })
    }

    /// There are zeros from each member that has withheld the row, or has yet to answer for an added customer.
    pub fn inputs(&self, row: Row) -> Inputs {
        let (members, places) = (&self.bundle.members, self.bundle.places());
        let mut contributions = vec![0; places[members.len() - 1].end];
        let mut alerts = self.sealed_alerts(row).unwrap_or(Alerts { no_record: true, ..Alerts::default() });
        let mut unanswered = 0;
        if (row.0 as usize) < self.bundle.roster.len() {
            let embeddings = places.iter().cloned().zip(members);
            embeddings.for_each(|(place, sealed)| contributions[place].copy_from_slice(sealed.value(row)));
        } else {
            unanswered = MemberSet::all(members.len()).bits();
        }
        self.changes.cells.read(row, self.revision, |column, _, value| match column {
            ERASED => {}
            ALERTS => alerts = Alerts::from_bytes(value),
            member => {
                let contribution = &mut contributions[places[usize::from(member)].clone()];
                let width = contribution.len();
                if is_withheld(&value[..width]) {
                    contribution.fill(0);
                    unanswered |= 1 << member;
                } else {
                    contribution.copy_from_slice(&value[..width]);
                    unanswered &= !(1 << member);
                }
            }
        });
        let awaited = MemberSet::from_bits(unanswered);
        Inputs { contributions, alerts, awaited, places }
    }

    /// The revision whose entry has this row's embedding or alerts, unless they are still the sealed ones.
    pub(crate) fn source(&self, subject: Subject, row: Row) -> Option<Revision> {
        let column = match subject {
            Subject::Embeddings(MemberId(member)) => member,
            Subject::Alerts => ALERTS,
        };
        self.newest((row, column), |revision, _| revision)
    }

    fn sealed_alerts(&self, row: Row) -> Option<Alerts> {
        ((row.0 as usize) < self.bundle.roster.len())
            .then(|| Alerts::from_bytes(self.bundle.alerts.value(row)))
    }

    fn row_of_key(&self, key: CustomerKey) -> Option<Row> {
        let added = || {
            let shard = self.changes.shard(key).read();
            shard.range((key, Row(0))..(key, Row(self.rows))).next_back().map(|&(_, row)| row)
        };
        let is_live = |&row: &Row| self.newest((row, ERASED), |_, _| ()).is_none();
        self.bundle.roster.row_of_key(&key).filter(is_live).or_else(|| added().filter(is_live))
    }

    /// Reads a cell, if it has been written.
    fn newest<T>(&self, (row, wanted): (Row, Column), read: impl Fn(Revision, &[u8]) -> T) -> Option<T> {
        let mut found = None;
        self.changes.cells.read(row, self.revision, |column, revision, value| {
            if column == wanted {
                found = Some(read(revision, value));
            }
        });
        found
    }
}

impl Changed {
    fn shard(&self, key: CustomerKey) -> &RwLock<BTreeSet<(CustomerKey, Row)>> {
        &self.added[usize::from(key.0[0]) % ADDED_SHARDS]
    }
}

impl Snapshot {
    /// The version as it was sealed.
    pub fn sealed(bundle: Arc<Bundle>) -> Self {
        let (rows, contents) = (bundle.roster.len(), &bundle.publication.manifest.contents);
        let changes = Changed {
            numbering: NUMBERINGS.fetch_add(1, Relaxed),
            cells: Cells::new(rows, bundle.embedding_bytes().max(bundle.layout.alert_bytes())),
            added: (0..ADDED_SHARDS).map(|_| RwLock::default()).collect(),
            fingerprints: RwLock::default(),
        };
        Self {
            revision: Revision(0),
            entry: <_>::default(),
            positions: bundle
                .charter
                .everyone()
                .iter()
                .map(|it| Cursor::at_start(contents, it).position)
                .collect(),
            behind: MemberSet::EMPTY,
            rows: rows as u32,
            changes: changes.into(),
            bundle,
        }
    }

    /// Adds a customer, always at a new row, so that nothing that was known of an erased customer returns.
    fn add(&mut self, customer: CustomerKey) {
        let Self { bundle, rows, changes, .. } = self;
        let fingerprint = customer.fingerprint(&bundle.roster.salt());
        changes.fingerprints.write().push(fingerprint);
        changes.shard(customer).write().insert((customer, Row(*rows)));
        *rows += 1;
    }
}

/// The one writer of what a version's snapshots share.
pub(super) struct Writer {
    pub newest: Arc<Snapshot>,
    /// The snapshots before it that somebody may still hold, oldest first.
    earlier: VecDeque<Weak<Snapshot>>,
}

impl Writer {
    pub fn new(bundle: Arc<Bundle>) -> Self {
        Self { newest: Snapshot::sealed(bundle).into(), earlier: VecDeque::new() }
    }

    /// Makes the next snapshot. No earlier one sees any of the entry, and this one sees all of it.
    pub fn apply(&mut self, entry: Entry) {
        while self.earlier.pop_front_if(|snapshot| snapshot.strong_count() == 0).is_some() {}
        let oldest_read = self.earlier.iter().find_map(Weak::upgrade).unwrap_or(self.newest.clone()).revision;
        let Entry { revision, digest, cursors, behind, changes, alerts, .. } = entry;
        let Snapshot { bundle, rows, changes: shared, .. } = &*self.newest;
        let write = |cell, value: &[u8]| shared.cells.write(cell, revision, value, oldest_read);
        let mut next = Snapshot {
            bundle: bundle.clone(),
            revision,
            entry: digest,
            positions: cursors.iter().map(|cursor| cursor.position).collect(),
            behind,
            rows: *rows,
            changes: shared.clone(),
        };

        for (member, changes) in &changes {
            for change in &changes.roster_changes {
                next.row_of_key(change.key()).inspect(|&row| write((row, ERASED), &[]));
                if let RosterChange::Added(customer) = change {
                    next.add(customer.key());
                }
            }
            changes.iter().for_each(|change| write((change.row, member.0), change.embedding));
        }
        // Most changes leave a customer's alerts as they were, and those take no room.
        for Change { row, embedding: value, .. } in alerts.iter().flat_map(|alerts| alerts.iter()) {
            let value = &value[..bundle.layout.alert_bytes()];
            let before =
                next.newest((row, ALERTS), |_, value| Alerts::from_bytes(value)).or(next.sealed_alerts(row));
            if before != Some(Alerts::from_bytes(value)) {
                write((row, ALERTS), value);
            }
        }
        self.earlier.push_back(Arc::downgrade(&self.newest));
        self.newest = next.into();
    }
}
