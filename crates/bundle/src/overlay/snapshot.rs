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
    Cursor, CustomerId, CustomerKey, Fingerprint, LogCursor, MAX_MEMBERS, MemberId, MemberSet, Revision,
    RosterChange, Row,
};
use commit::{
    presence::Applied,
    view::{Loaded, Progress},
};
use model::alerts::Alerts;
use parking_lot::RwLock;
use rayon::prelude::*;

use super::cells::{Cells, Column};
use crate::{
    Bundle, Place, Subject,
    changes::{Change, TABLE, is_withheld},
    entries::{Entry, is_catching_up},
};

/// The columns before these are the members'. Each of their cells holds a position, and then an embedding.
const ALERTS: Column = MAX_MEMBERS as Column;
/// A cell in this column marks its row as erased. An erased row is never used again.
const ERASED: Column = ALERTS + 1;
/// The added customers are spread over this many sets, so that a look-up seldom waits for the writer.
const ADDED_SHARDS: usize = 256;
/// So many neighbours go to one thread, since they share a cache line of the cells' bitmap.
const ROWS_IN_A_RUN: usize = 512;
const POSITION_BYTES: usize = size_of::<u64>();
/// Stands in a cell for the position of no row.
const NO_ROW: u64 = u64::MAX;
static NUMBERINGS: AtomicU64 = AtomicU64::new(0);

/// One version at one revision. It never changes, and stays readable for as long as it is held.
pub struct Snapshot {
    pub bundle: Arc<Bundle>,
    pub revision: Revision,
    /// The digest of that revision's entry.
    pub entry: charter::Digest,
    /// How far each member's log has been applied.
    pub cursors: Vec<LogCursor>,
    /// How many rows each member has sent.
    pub changed_rows: Vec<u64>,
    /// The members that have acknowledged updates which this lacks.
    pub behind: MemberSet,
    /// It has changes that were stored before there were streams. A coordinator collects those anew.
    pub lacks_positions: bool,
    /// The number of rows: those of the roster, and one for each addition.
    rows: u32,
    changes: Arc<Changed>,
}

impl Loaded for Snapshot {
    fn progress(&self) -> Progress {
        let Self { revision, entry, behind, lacks_positions, .. } = *self;
        Progress { revision, entry, behind, lacks_positions }
    }

    fn applied(&self, place: MemberId) -> Applied<'_> {
        Applied { cursor: &self.cursors[place.index()], rows: self.rows, numbering: self.numbering() }
    }

    fn grace(&self) -> std::time::Duration {
        self.bundle.charter.policy.absence_grace()
    }
}

/// What all the snapshots of a version share.
struct Changed {
    numbering: u64,
    bank: MemberId,
    places: ArrayVec<Range<usize>, MAX_MEMBERS>,
    cells: Cells,
    /// Added customers are found by their whole key. The roster's salt is public by then, so an attacker could have
    /// prepared two IDs that share a fingerprint.
    added: Vec<RwLock<BTreeSet<(CustomerKey, Row)>>>,
    /// The fingerprint of each added row, in order.
    fingerprints: RwLock<Vec<Fingerprint>>,
}

/// For each member, which of its rows is scored, as in [`crate::changes::Changes::positions`].
pub type Positions = ArrayVec<Option<u64>, MAX_MEMBERS>;

/// All that a version holds about one customer at one revision.
pub struct Inputs {
    /// Every member's embedding, side by side in the charter's order.
    pub contributions: Vec<u8>,
    pub alerts: Alerts,
    /// The members that must count as missing, because they have withheld this row, or have yet to answer for this added
    /// customer. The alert `no_record` is no excuse, since their silence may be its only cause.
    pub awaited: MemberSet,
    pub positions: Positions,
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

    /// `None` for a customer who is unknown, which includes one whom the bank has erased, or whose record it has withdrawn.
    pub fn row(&self, customer: CustomerId) -> Option<Row> {
        self.row_of_key(customer.key()).filter(|&row| !self.is_withdrawn_by_the_bank(row))
    }

    /// [`Self::row`] for many, whose cache misses overlap. It also brings in what [`Self::write_inputs`] will read.
    pub fn rows_of(
        &self,
        keys: impl ExactSizeIterator<Item = CustomerKey>,
    ) -> Vec<(CustomerKey, Option<Row>)> {
        let mut rows = Vec::with_capacity(keys.len());
        self.bundle
            .roster
            .find_each(keys, |key, row| rows.push((*key, row.inspect(|&row| self.prefetch(row)))));
        for (key, row) in &mut rows {
            *row = self.live_row(*key, *row).filter(|&row| !self.is_withdrawn_by_the_bank(row));
        }
        rows
    }

    fn prefetch(&self, row: Row) {
        self.changes.cells.prefetch(row);
        if let Some(at) = self.bundle.alerts.place(row) {
            self.bundle.alerts.prefetch(at);
            self.bundle.members.iter().for_each(|table| table.prefetch(at));
        }
    }

    /// Such a customer keeps their place, since the other members' seals are for it, and the bank may send a row again.
    fn is_withdrawn_by_the_bank(&self, row: Row) -> bool {
        let bank = self.changes.bank;
        let is_withdrawn = |_, value: &[u8]| self.change_in((row, bank.0), value).is_withdrawal();
        self.changed_rows[bank.index()] > 0
            && !self.lacks_positions
            && self.newest((row, bank.0), is_withdrawn) == Some(true)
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
        let mut contributions = vec![0; self.contribution_bytes()];
        let mut positions = Positions::from_iter(self.bundle.members.iter().map(|_| None));
        let (alerts, awaited) = self.write_inputs(row, &mut contributions, &mut positions);
        Inputs { contributions, alerts, awaited, positions, places: self.bundle.places() }
    }

    /// The size of one customer's [`Inputs::contributions`].
    pub fn contribution_bytes(&self) -> usize {
        self.changes.places.last().map_or(0, |last| last.end)
    }

    /// [`Self::inputs`] with nothing allocated. It returns the alerts, and the members that are awaited.
    pub fn write_inputs(
        &self,
        row: Row,
        contributions: &mut [u8],
        positions: &mut [Option<u64>],
    ) -> (Alerts, MemberSet) {
        let (members, places) = (&self.bundle.members, &self.changes.places);
        let sealed = self.bundle.alerts.place(row);
        let mut alerts =
            sealed.map_or(Alerts { no_record: true, ..Alerts::default() }, |at| self.sealed_alerts(at));
        let mut is_changed = [false; MAX_MEMBERS];
        self.changes.cells.read(row, self.revision, |column, _, value| match column {
            ERASED => {}
            ALERTS => alerts = Alerts::from_bytes(value),
            member => {
                let (at, change) = (usize::from(member), self.change_in((row, member), value));
                contributions[places[at].clone()].copy_from_slice(change.embedding);
                (positions[at], is_changed[at]) = (change.position, !change.restores_the_seal());
            }
        });
        let mut awaited = MemberSet::EMPTY;
        for (at, place) in places.iter().enumerate() {
            let contribution = &mut contributions[place.clone()];
            if let Some(sealed) = sealed
                && !is_changed[at]
            {
                members[at].read(sealed, contribution);
                positions[at] = TABLE;
            } else if !is_changed[at] || is_withheld(contribution) {
                contribution.fill(0);
                positions[at] = None;
                awaited = awaited.with(MemberId(at as u8));
            }
        }
        (alerts, awaited)
    }

    /// A cell does not say whether the member has a record, which only the alerts need.
    fn change_in<'a>(&self, (row, member): (Row, u8), value: &'a [u8]) -> Change<'a> {
        let position = Some(u64::from_le_bytes(value.as_chunks().0[0])).filter(|&it| it != NO_ROW);
        let embedding = &value[POSITION_BYTES..][..self.bundle.layout.embedding_bytes(MemberId(member))];
        Change { row, embedding, has_record: false, position }
    }

    /// The revision whose entry has this row's embedding or alerts, unless they are the sealed ones.
    pub(crate) fn source(&self, subject: Subject, row: Row) -> Option<Revision> {
        let Subject::Embeddings(MemberId(member)) = subject else { return self.last_change(subject, row) };
        let source = |revision, value: &[u8]| {
            (!self.change_in((row, member), value).restores_the_seal()).then_some(revision)
        };
        self.newest((row, member), source).flatten()
    }

    pub(crate) fn last_change(&self, subject: Subject, row: Row) -> Option<Revision> {
        self.newest((row, subject.member().map_or(ALERTS, |member| member.0)), |revision, _| revision)
    }

    fn sealed_alerts(&self, at: Place) -> Alerts {
        let value = &mut [0; size_of::<u64>()][..self.bundle.alerts.shape()[1]];
        self.bundle.alerts.read(at, value);
        Alerts::from_bytes(value)
    }

    fn row_of_key(&self, key: CustomerKey) -> Option<Row> {
        self.live_row(key, self.bundle.roster.row_of_key(&key))
    }

    fn live_row(&self, key: CustomerKey, on_roster: Option<Row>) -> Option<Row> {
        let added = || {
            let shard = self.changes.shard(key).read();
            shard.range((key, Row(0))..(key, Row(self.rows))).next_back().map(|&(_, row)| row)
        };
        let is_live = |&row: &Row| self.newest((row, ERASED), |_, _| ()).is_none();
        on_roster.filter(is_live).or_else(|| added().filter(is_live))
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
            bank: bundle.charter.bank(),
            places: bundle.places(),
            cells: Cells::new(
                rows,
                (POSITION_BYTES + bundle.embedding_bytes()).max(bundle.layout.alert_bytes()),
            ),
            added: (0..ADDED_SHARDS).map(|_| RwLock::default()).collect(),
            fingerprints: RwLock::default(),
        };
        Self {
            revision: Revision(0),
            entry: <_>::default(),
            cursors: bundle
                .charter
                .everyone()
                .iter()
                .map(|it| Cursor::at_start(contents, it).log.cursor().clone())
                .collect(),
            behind: MemberSet::EMPTY,
            lacks_positions: false,
            changed_rows: vec![0; bundle.members.len()],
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
        self.apply_all(vec![entry]);
    }

    /// Applies entries in order. Each write waits for memory, so a node that is catching up gives each thread some of the
    /// roster. A row's writes then still come in order, and no thread waits for another until all are done.
    pub fn apply_all(&mut self, entries: Vec<Entry>) {
        let rows = entries.iter().flat_map(|it| &it.changes).map(|(_, changes)| changes.rows.len()).sum();
        let shares = if is_catching_up(entries.len(), rows) { rayon::current_num_threads() } else { 1 };
        // Nobody can come to hold the snapshots in between, so their cells may be written afterwards.
        let oldest_reads = Vec::from_iter(entries.iter().map(|entry| self.advance(entry)));
        let write = |share: usize| {
            let is_own = |row: Row| row.0 as usize / ROWS_IN_A_RUN % shares == share;
            for (entry, &oldest_read) in entries.iter().zip(&oldest_reads) {
                self.newest.write_rows(entry, oldest_read, is_own);
            }
        };
        if shares == 1 { write(0) } else { (0..shares).into_par_iter().for_each(write) }
    }

    /// Makes the next snapshot, but for its rows. Returns the oldest revision that anybody may then still read.
    fn advance(&mut self, entry: &Entry) -> Revision {
        while self.earlier.pop_front_if(|snapshot| snapshot.strong_count() == 0).is_some() {}
        let oldest_read = self.earlier.iter().find_map(Weak::upgrade).unwrap_or(self.newest.clone()).revision;
        let &Entry { revision, digest, ref cursors, behind, ref changes, .. } = entry;
        let Snapshot { bundle, rows, changes: shared, .. } = &*self.newest;
        let mut next = Snapshot {
            bundle: bundle.clone(),
            revision,
            entry: digest,
            cursors: cursors.iter().map(|it| it.log.cursor().clone()).collect(),
            lacks_positions: self.newest.lacks_positions || changes.iter().any(|(_, it)| it.lack_positions()),
            changed_rows: self.newest.changed_rows.clone(),
            behind,
            rows: *rows,
            changes: shared.clone(),
        };
        for (member, changes) in changes {
            for change in &changes.roster_changes {
                if let Some(row) = next.row_of_key(change.key()) {
                    shared.cells.write((row, ERASED), revision, &[], oldest_read);
                }
                if let RosterChange::Added(customer, _) = change {
                    next.add(customer.key());
                }
            }
            next.changed_rows[member.index()] += changes.rows.len() as u64;
        }
        self.earlier.push_back(Arc::downgrade(&self.newest));
        self.newest = next.into();
        oldest_read
    }
}

impl Snapshot {
    /// Writes the `chosen` rows of an entry. All earlier entries' cells for those rows have been written, and no later one's.
    fn write_rows(&self, entry: &Entry, oldest_read: Revision, is_chosen: impl Fn(Row) -> bool) {
        let write = |cell, value: &[u8]| self.changes.cells.write(cell, entry.revision, value, oldest_read);
        let mut value = Vec::new();
        for (member, changes) in &entry.changes {
            for change in changes.iter().filter(|it| is_chosen(it.row)) {
                value.clear();
                value.extend(change.position.unwrap_or(NO_ROW).to_le_bytes());
                value.extend(change.embedding);
                write((change.row, member.0), &value);
            }
        }
        // Most changes leave a customer's alerts as they were, and those take no room.
        let alerts = entry.alerts.iter().flat_map(|it| it.iter());
        for Change { row, embedding: value, .. } in alerts.filter(|it| is_chosen(it.row)) {
            let value = &value[..self.bundle.layout.alert_bytes()];
            let sealed = self.bundle.alerts.place(row).map(|at| self.sealed_alerts(at));
            let before = self.newest((row, ALERTS), |_, value| Alerts::from_bytes(value)).or(sealed);
            if before != Some(Alerts::from_bytes(value)) {
                write((row, ALERTS), value);
            }
        }
    }
}
