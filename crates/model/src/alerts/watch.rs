//! Judging the rows that one version serves, between runs.
//!
//! A [`Watch`] reads the latest checkpoint and the journal since. It judges a row when the row changes, and when a fact
//! about its customer comes from another version or coordinator. So a switch, a rollback and a restore need no code of
//! their own: the new watch judges every row of which the facts say more than the version's seals.

use std::{collections::BTreeSet, mem, sync::Arc};

use arrayvec::ArrayVec;
use bytes::Bytes;
use charter::{MAX_MEMBERS, MemberId, MemberSet, Publication, Revision, Row, Version};
use foldhash::HashMap;
use rayon::prelude::*;

use super::{
    Absent, Alerts, Boundary, ByMember, Counts, History, Records,
    facts::{Customer, Event, Fact, Kind, Memory, Seen, UNKNOWN_PEAK, UNSEEN},
    favourites::Safest,
    journal::{Batch, BatchId, BrokenBoundary, Coverage, Journal, LogStep, Reading},
    judge::{Evidence, Thresholds, is_news, judge},
    leaps::{Threshold, is_leap, known_fall},
    own_head::Steps,
    row_set::RowSet,
    sharded_map::ShardedMap,
};
use crate::Heads;

/// Who is on a version's roster.
pub trait Customers: Send + Sync {
    fn at(&self, row: Row) -> Customer;
    /// The customer's rows. There are several only if different customers share a stable key.
    fn rows_of(&self, customer: Customer) -> Vec<Row>;
}

/// The version that a [`Watch`] judges.
pub struct Watched {
    pub version: Version,
    pub members: Vec<String>,
    /// The tag of each member's towers.
    pub towers: Vec<u16>,
    pub boundaries: Vec<Boundary>,
    /// The number by which an `Outlying` alert refers to this version's `boundaries`.
    pub boundary_number: u16,
    pub customers: Arc<dyn Customers>,
    /// A later run has sealed other tables, so this version's rows may be older than their peaks.
    pub is_rollback: bool,
    /// The latest checkpoint is lost, and nothing tells what it held. Every updated row then gets a `replay`.
    pub is_blind: bool,
}

pub struct Watch {
    heads: Heads,
    of: Watched,
    /// For each sealed row: every member's view and the checkpoint's peak, and then its alerts. It may be mapped from a disk.
    table: Bytes,
    sealed_rows: usize,
    members: Vec<Member>,
    absent: Absent,
    checkpoint: Coverage,
    added: Vec<Customer>,
    /// Each added customer's latest row.
    places: HashMap<Customer, Row>,
    /// `None` until the journal has been followed.
    reading: Option<Reading>,
    /// The version that is rolling out, if [`Self::follow`] has skipped any of its batches.
    passed_over: Option<Version>,
    /// The alerts that entries have put in place of the sealed ones.
    shown: ShardedMap<Row, Alerts>,
    due: RowSet,
    behind: MemberSet,
    catching_up: MemberSet,
}

struct Member {
    base: Base,
    /// So many of this version's rows are leaps from the latest run's peaks that that run's table must have been broken.
    has_a_flood: bool,
    /// The rows that are in the base's `notes`. Most are not, and this spares them a search.
    noted: Records,
    /// The memories that the journal has changed.
    memories: ShardedMap<Customer, Memory>,
    sent: ShardedMap<Row, Sent>,
    withheld: BTreeSet<Row>,
    /// Rows to judge once the member has caught up. Until then it counts as missing, and they may not be its latest.
    deferred: RowSet,
    /// The facts of the rows that the member has sent since the last batch was written.
    arrivals: Vec<(Row, Fact)>,
    has_recorded_its_boundary: bool,
    threshold: Threshold,
    safest: Safest,
}

/// What the version's seal and the latest checkpoint say of one member's rows.
#[derive(Clone)]
struct Base {
    /// The records that the member has sealed in this version.
    records: Records,
    /// Those that it has sealed in the latest run, and those that it is known to have held at any time.
    latest_records: Records,
    held: Records,
    /// See [`Memory::is_released`].
    released: Records,
    /// The rows whose peaks are no higher than when this version's own run judged them.
    settled: Records,
    /// The checkpoint's memories that say more than a peak, in the order of the rows.
    notes: Vec<(Row, Memory)>,
}

/// The row that a member has sent in place of the sealed one.
#[derive(Clone, Copy)]
struct Sent {
    view: Steps,
    /// The riskiest view that this version has had. Only a view above it counts as a rise, so that moving one row up
    /// and down lifts no threshold.
    highest: Steps,
    has_record: bool,
    is_from_table: bool,
    is_outlying: bool,
    /// See [`Evidence::passes`].
    passes: bool,
    /// See [`Evidence::is_new`]. It is cleared once the row has been judged.
    is_new: bool,
    /// Some updated record was safer than the sealed row, or much riskier. Any excuse that the run gave the seal is then lost.
    has_departed: bool,
}

/// What one [`Arrival`] changes.
#[derive(Default)]
struct Weighed {
    sent: Option<Sent>,
    /// How far the arrival's view lies above the row's highest so far.
    rise: Option<Steps>,
    fact: Option<Fact>,
}

/// One of a member's changes to a version.
#[derive(Clone, Copy)]
pub struct Arrival<'a> {
    pub row: Row,
    pub sent: Change<'a>,
    /// No version has served it before.
    pub is_new: bool,
    /// The row comes from the member's update log, and not from its table.
    pub is_logged: bool,
}

#[derive(Clone, Copy)]
pub enum Change<'a> {
    Row {
        embedding: &'a [u8],
        has_record: bool,
    },
    /// The sealed row counts again. That is an update like any other, so it may be a leap.
    Seal,
    Withheld,
}

/// What a [`WatchBuilder`] needs of one shard. Any number can be made at once.
pub struct WatchPart {
    pub table: Vec<u8>,
    history: History,
    records: Vec<Records>,
    settled: Vec<Records>,
    views: Vec<Counts<Steps>>,
}

/// Makes a [`Watch`] from a version's shards, in order.
pub struct WatchBuilder {
    members: Vec<Base>,
    views: Vec<Counts<Steps>>,
    thresholds: Vec<Steps>,
    rows: usize,
}

/// Fewer rows are judged on the caller's own thread.
const ROWS_IN_A_SHARE: usize = 4096;
/// The journal's small batches are applied together, up to about this many facts.
const FACTS_AT_ONCE: usize = 1 << 18;
/// A rollback shows none of a member's leaps if they cover more than this share of the roster, and more than this count.
const FLOOD: (f64, usize) = (0.02, 100);
/// The copy of a checkpoint lists at most so many of a member's empty rows. Any others may become peaks, if it is needed.
const MOST_EMPTIED: usize = 1 << 18;
const MARKS_BYTES: usize = 2 * size_of::<Steps>();

impl WatchPart {
    /// Prepares one shard, from each member's embeddings, the `sealed` alerts, and the `latest` checkpoint's history of
    /// these rows. Who holds a record is read from the version's `own` checkpoint, or failing that from the alerts.
    pub fn new(
        heads: &Heads,
        embeddings: &[Vec<u8>],
        sealed: &[u8],
        latest: History,
        own: Option<&History>,
    ) -> Self {
        let (layout, rows) = (heads.layout(), latest.rows().len());
        let views =
            Vec::from_iter(layout.members().iter().zip(embeddings).map(|(id, it)| heads.views(id, it)));
        let alerts = |row: usize| &sealed[row * layout.alert_bytes()..][..layout.alert_bytes()];
        let records = |id: MemberId| match own {
            Some(own) => own.members[id.index()].records.clone(),
            None => Records::from_fn(rows, |row| {
                layout.record_rule().is_held(Alerts::from_bytes(alerts(row)), id)
            }),
        };
        let mut table = Vec::with_capacity(rows * (views.len() * MARKS_BYTES + layout.alert_bytes()));
        for row in 0..rows {
            for (views, past) in views.iter().zip(&latest.members) {
                table.extend([views[row], past.all.peaks[row]].map(Steps::to_le_bytes).as_flattened());
            }
            table.extend(alerts(row));
        }
        let settled = |(at, views): (usize, &Vec<Steps>)| {
            let peak = |history: &History, row: usize| history.members[at].all.peaks[row];
            Records::from_fn(rows, |row| {
                own.is_some_and(|own| peak(&latest, row) <= peak(own, row).max(views[row]))
            })
        };
        let settled = views.iter().enumerate().map(settled).collect();
        let (records, views) =
            (layout.members().iter().map(records), views.iter().map(|it| Counts::of_views(it)));
        Self { table, history: latest, records: records.collect(), settled, views: views.collect() }
    }
}

impl WatchBuilder {
    /// A builder for a roster of so many `rows`.
    pub fn new(members: usize, rows: usize) -> Self {
        let [records, latest_records, held, released, settled] = [rows; 5].map(Records::none);
        let member = Base { records, latest_records, held, released, settled, notes: Vec::new() };
        Self {
            members: vec![member; members],
            views: vec![Counts::default(); members],
            thresholds: vec![0; members],
            rows: 0,
        }
    }

    /// Adds the next shard.
    #[must_use]
    pub fn and(mut self, part: WatchPart) -> Self {
        let rows = self.rows..self.rows + part.history.rows().len();
        for (at, ((past, sealed), views)) in
            part.history.members.iter().zip(part.records).zip(part.views).enumerate()
        {
            let Base { records, latest_records, held, released, settled, notes } = &mut self.members[at];
            records.place(rows.clone(), &sealed.0);
            latest_records.place(rows.clone(), &past.records.0);
            held.place(rows.clone(), &past.held().0);
            released.place(rows.clone(), &past.released.0);
            settled.place(rows.clone(), &part.settled[at].0);
            notes.extend(past.all.notes.iter().map(|(row, &note)| (Row(rows.start as u32 + row.0), note)));
            self.thresholds[at] = self.thresholds[at].max(past.threshold);
            self.views[at].add(views);
        }
        Self { rows: rows.end, ..self }
    }

    /// Ranks updated rows among these sealed `views`, for a watch that has only a sample of the roster.
    #[must_use]
    pub(super) fn ranking_among(self, views: Vec<Counts<Steps>>) -> Self {
        Self { views, ..self }
    }

    /// Makes the watch. `table` is every part's table, end to end. `absent` has all whom the version's roster lacks.
    pub fn finish(
        self,
        heads: Heads,
        of: Watched,
        table: Bytes,
        (absent, checkpoint): (Absent, Coverage),
    ) -> Watch {
        let (count, everyone) = (self.views.len(), heads.layout().members());
        let threshold = |id: MemberId| {
            Threshold::new(self.thresholds[id.index()], heads.own_head(id).scale, self.rows, count)
        };
        let member = |(id, base): (MemberId, Base)| Member {
            has_a_flood: false,
            noted: base.notes.iter().fold(Records::none(self.rows), |mut noted, (row, _)| {
                noted.set(row.0 as usize, true);
                noted
            }),
            base,
            memories: ShardedMap::default(),
            sent: ShardedMap::default(),
            withheld: BTreeSet::new(),
            deferred: RowSet::default(),
            arrivals: Vec::new(),
            has_recorded_its_boundary: false,
            threshold: threshold(id),
            safest: Safest::among(&self.views[id.index()], count),
        };
        let members = Vec::from_iter(everyone.iter().zip(self.members).map(member));
        let notes = members.iter().flat_map(|it| &it.base.notes);
        let mut due = RowSet::default();
        due.extend(notes.filter(|(_, it)| it.is_updated || of.is_rollback && it.is_alerted()).map(|it| it.0));
        let (added, places, shown) = Default::default();
        let mut watch = Watch {
            heads,
            of,
            table,
            sealed_rows: self.rows,
            members,
            absent,
            checkpoint,
            added,
            places,
            reading: None,
            passed_over: None,
            shown,
            due,
            behind: everyone,
            catching_up: everyone,
        };
        if watch.of.is_rollback {
            watch.review_the_seals();
        }
        watch
    }
}

impl Watch {
    /// How many rows there are: the version's roster, and the customers who have been added since.
    pub fn rows(&self) -> usize {
        self.sealed_rows + self.added.len()
    }

    /// Marks the rows of a rollback on which the latest checkpoint may disagree with the sealed alerts.
    fn review_the_seals(&mut self) {
        let rows = || (0..self.sealed_rows as u32).into_par_iter().map(Row);
        let names_a_member =
            |row: &Row| self.sealed(MemberId(0), *row).is_some_and(|it| !it.2.named().is_empty());
        let mut due: Vec<_> = rows().filter(names_a_member).collect();
        let most = FLOOD.1.max((FLOOD.0 * self.sealed_rows as f64) as usize);
        for (id, at) in (0..).map(MemberId).zip(0..self.members.len()) {
            let Member { base, threshold, .. } = &self.members[at];
            let is_a_leap = |&row: &Row| {
                !base.settled.holds(row.0 as usize)
                    && self
                        .sealed(id, row)
                        .is_some_and(|(view, peak, _)| peak.saturating_sub(view) > threshold.sealed)
            };
            let leaps = (0..self.sealed_rows as u32).into_par_iter().map(Row).filter(is_a_leap);
            let leaps: Vec<_> = leaps.take_any(most + 1).collect();
            match leaps.len() > most {
                true => self.members[at].has_a_flood = true,
                false => due.extend(leaps),
            }
        }
        self.due.extend(due);
    }

    /// The members of whose leaps a rollback shows none, since they are so many that a later table must have been broken.
    pub fn floods(&self) -> impl Iterator<Item = &str> {
        self.of.members.iter().zip(&self.members).filter(|it| it.1.has_a_flood).map(|it| it.0.as_str())
    }

    /// Whether a run of this release has recorded how alerts ended. An earlier release's checkpoint has not.
    fn has_facts(&self) -> bool {
        self.checkpoint.through.is_some() && !self.of.is_blind
    }

    /// Makes room for a customer whom the bank has added.
    pub fn add_row(&mut self, customer: Customer) {
        let row = Row(self.rows() as u32);
        self.places.insert(customer, row);
        self.added.push(customer);
        self.due.insert(row);
    }

    fn customer(&self, row: Row) -> Customer {
        (row.0 as usize)
            .checked_sub(self.sealed_rows)
            .map_or_else(|| self.of.customers.at(row), |at| self.added[at])
    }

    /// The member's sealed view, the checkpoint's peak, and the sealed alerts. `None` for a customer who has been added.
    fn sealed(&self, member: MemberId, row: Row) -> Option<(Steps, Steps, Alerts)> {
        let marks = self.members.len() * MARKS_BYTES;
        let width = marks + self.heads.layout().alert_bytes();
        let (marks, alerts) = self.table.get(row.0 as usize * width..)?.get(..width)?.split_at(marks);
        let [a, b, c, d] = marks.as_chunks::<MARKS_BYTES>().0[member.index()];
        Some((Steps::from_le_bytes([a, b]), Steps::from_le_bytes([c, d]), Alerts::from_bytes(alerts)))
    }

    /// The checkpoint's memory of a customer, without the journal. Passing their `row` saves a search.
    fn checkpointed(&self, id: MemberId, customer: Customer, row: Option<Row>) -> Memory {
        let row = row.filter(|it| (it.0 as usize) < self.sealed_rows);
        let row = row.or_else(|| self.of.customers.rows_of(customer).pop());
        let Some((row, (view, peak, _))) = row.and_then(|row| Some((row, self.sealed(id, row)?))) else {
            return self.absent.get(customer, id);
        };
        let (Member { base, noted, .. }, at) = (&self.members[id.index()], row.0 as usize);
        let note = noted.holds(at).then(|| base.notes[base.notes.partition_point(|it| it.0 < row)].1);
        // The latest run's view is known only if that run sealed this version.
        let (view, records) =
            if self.of.is_rollback { (UNSEEN, &base.latest_records) } else { (view, &base.records) };
        let memory = note.unwrap_or(Memory { view, holds: records.holds(at), ..Memory::NONE });
        // Before 8.0.0, a checkpoint forgot a record once the bank had accepted its withdrawal.
        let has_held =
            base.held.holds(at) || base.records.holds(at) && !(self.of.is_rollback && self.has_facts());
        Memory {
            peak,
            has_held,
            is_released: base.released.holds(at),
            towers: self.of.towers[id.index()],
            ..memory
        }
    }

    fn remembered(&self, id: MemberId, customer: Customer, row: Option<Row>) -> Memory {
        let memories = &self.members[id.index()].memories;
        memories.get(&customer).copied().unwrap_or_else(|| self.checkpointed(id, customer, row))
    }

    /// Applies facts to the memories, in order. Each may come with its customer's row, which saves a search.
    fn apply(&mut self, facts: impl Iterator<Item = (Option<Row>, Fact)>) {
        let mut by_member = vec![Vec::new(); self.members.len()];
        facts.for_each(|it| by_member[it.1.member.index()].push(it));
        for (at, facts) in by_member.into_iter().enumerate() {
            let mut memories = mem::take(&mut self.members[at].memories);
            memories.update_each(
                facts,
                |it| it.1.customer,
                |memory, &(row, Fact { customer, member, event })| {
                    memory.or_insert_with(|| self.checkpointed(member, customer, row)).apply(event);
                },
            );
            self.members[at].memories = memories;
        }
    }

    /// Marks these customers' rows to be judged. Returns each one's row on the sealed roster, if they have one.
    fn make_due(&mut self, customers: &[Customer]) -> Vec<Option<Row>> {
        let find = |customers: &[Customer]| {
            let mut due = Vec::with_capacity(customers.len());
            let last = customers.iter().map(|customer| {
                let sealed = self.of.customers.rows_of(*customer);
                due.extend(sealed.iter().chain(self.places.get(customer)));
                sealed.last().copied()
            });
            (Vec::from_iter(last), due)
        };
        let (last, due): (Vec<Vec<_>>, Vec<Vec<Row>>) =
            customers.par_chunks(ROWS_IN_A_SHARE).map(find).unzip();
        self.due.extend(due.into_iter().flatten());
        last.concat()
    }

    fn take_in(&mut self, facts: Vec<Fact>) {
        let rows = self.make_due(&Vec::from_iter(facts.iter().map(|it| it.customer)));
        self.apply(rows.into_iter().zip(facts));
    }

    /// Takes in the journal's new batches. It skips those of a `successor` that is rolling out, since this version does
    /// not serve their rows. If that roll-out is given up, it reads the journal again with them.
    pub fn follow(&mut self, journal: &Journal, successor: Option<Version>) {
        let is_stale = self.reading.as_mut().is_none_or(|it| it.has_missed_some(journal));
        if is_stale || self.passed_over.is_some_and(|it| Some(it) != successor) {
            let memories = Vec::from_iter(self.members.iter_mut().map(|it| mem::take(&mut it.memories)));
            self.make_due(&Vec::from_iter(memories.into_iter().flat_map(ShardedMap::into_keys)));
            self.reading = Some(Reading::new(self.checkpoint.clone(), self.of.members.clone(), journal));
            self.passed_over = None;
        }
        let mut facts = Vec::new();
        for (id, batch) in self.reading().unread(journal) {
            match Some(batch.version) == successor && batch.copy_of.is_none() {
                true => self.passed_over = successor,
                false => facts.extend(self.facts_in(id, &batch)),
            }
            if facts.len() >= FACTS_AT_ONCE {
                self.take_in(mem::take(&mut facts));
            }
        }
        self.take_in(facts);
    }

    /// What the checkpoint and the facts since account for.
    pub fn coverage(&self) -> &Coverage {
        self.reading.as_ref().map_or(&self.checkpoint, |it| &it.coverage)
    }

    fn reading(&mut self) -> &mut Reading {
        self.reading.as_mut().expect("the journal has been followed")
    }

    /// Takes in a batch that comes after all that have been read.
    pub fn read(&mut self, id: BatchId, batch: &Batch) {
        let facts = self.facts_in(id, batch).collect();
        self.take_in(facts);
    }

    fn facts_in<'a>(&mut self, id: BatchId, batch: &'a Batch) -> impl Iterator<Item = Fact> + use<'a> {
        // Ignore a later version's endings, since this version may still serve the row that raised the alert.
        let is_later = batch.version > self.of.version;
        self.reading()
            .read(id, batch)
            .filter(move |it| !(is_later && matches!(it.event, Event::Ended { .. })))
    }

    /// Takes in one member's changes, of which no two may be to one row. Only the entry's writer sets `will_judge`,
    /// since no other coordinator needs to make their facts.
    pub fn receive(&mut self, id: MemberId, arrivals: &[Arrival], will_judge: bool) {
        let weigh = |arrivals: &[Arrival]| {
            let mut embeddings = Vec::new();
            for arrival in arrivals {
                if let Change::Row { embedding, .. } = arrival.sent {
                    embeddings.extend_from_slice(embedding);
                }
            }
            let outliers = self.of.boundaries[id.index()].outliers(&embeddings);
            let views = self.heads.views(id, &embeddings).into_iter().enumerate();
            let mut views = views.map(|(nth, view)| (view, outliers.binary_search(&nth).is_ok()));
            Vec::from_iter(arrivals.iter().map(|it| self.weigh(id, it, &mut views, will_judge)))
        };
        let weighed: Vec<_> = arrivals.par_chunks(ROWS_IN_A_SHARE).map(weigh).collect();
        let weighed = || arrivals.iter().zip(weighed.iter().flatten());
        let member = &mut self.members[id.index()];
        for (&Arrival { row, sent, .. }, Weighed { rise, fact, .. }) in weighed() {
            match sent {
                Change::Withheld => member.withheld.insert(row),
                _ => member.withheld.remove(&row),
            };
            rise.iter().for_each(|&rise| member.threshold.note_rise(rise));
            member.arrivals.extend(fact.filter(|_| will_judge).map(|fact| (row, fact)));
        }
        member.sent.set_each(weighed().filter_map(|(arrival, it)| Some((arrival.row, Some(it.sent?)))));
        self.due.extend(arrivals.iter().map(|it| it.row));
    }

    /// Works out what one arrival changes. `views` yields each remaining embedding's view, and whether it is an
    /// outlier.
    fn weigh(
        &self,
        id: MemberId,
        &Arrival { row, sent, is_new, is_logged }: &Arrival,
        views: &mut impl Iterator<Item = (Steps, bool)>,
        will_judge: bool,
    ) -> Weighed {
        let (sealed, customer) = (self.sealed(id, row), self.customer(row));
        let is_catching_up = is_logged && self.catching_up.contains(id);
        let (member, fact) = (&self.members[id.index()], |event| Some(Fact { customer, member: id, event }));
        let before = member.sent.get(&row).copied();
        let ((view, is_outlying), has_record, embedding) = match (sent, sealed) {
            (Change::Row { embedding, has_record }, _) => {
                (views.next().expect("each embedding has a view"), has_record, embedding)
            }
            (Change::Seal, Some((view, ..))) if before.is_some() => {
                ((view, false), member.base.records.holds(row.0 as usize), &[][..])
            }
            (Change::Seal, _) => return Weighed::default(),
            (Change::Withheld, _) => {
                return Weighed { fact: fact(Event::Withheld { is_catching_up }), ..Weighed::default() };
            }
        };
        let (threshold, towers) = (member.threshold.sealed, self.of.towers[id.index()]);
        let highest =
            before.map(|it| it.highest).or(sealed.map(|(view, peak, _)| view.max(peak))).unwrap_or(UNSEEN);
        let rise = (highest != UNSEEN && has_record).then(|| view.saturating_sub(highest));
        let has_departed =
            has_record && !self.is_as_sealed(id, row, view) || before.is_some_and(|it| it.has_departed);
        let highest = if has_record { highest.max(view) } else { highest };
        let is_from_table = !is_logged || matches!(sent, Change::Seal);
        let mut sent = Sent {
            view,
            highest,
            has_record,
            is_from_table,
            is_outlying,
            passes: false,
            is_new,
            has_departed,
        };
        if !will_judge {
            return Weighed { sent: Some(sent), rise, fact: None };
        }
        let memory = self.remembered(id, customer, Some(row));
        sent.is_new = match (self.of.is_rollback, before, sealed) {
            // A member answers for a customer whom this version's table lacks with an empty row. That withdraws nothing.
            (true, None, None) => is_new && has_record,
            (true, ..) => is_new,
            // A row may lie early in its log and yet never have been served, since it has waited for its customer. It is
            // new unless the facts have it. New towers see the same row differently, but only by so much.
            (false, None, None) => {
                let is_riskier = view.saturating_sub(memory.view) > threshold;
                let differs = if memory.towers == towers { view != memory.view } else { is_riskier };
                is_new || is_logged && memory.view != UNSEEN && differs
            }
            (false, ..) => is_new || is_logged && !memory.is_updated,
        };
        // Release 1's entries cannot be read, so nothing has recorded the rows that it served.
        sent.is_new |= self.checkpoint.through.is_none() && !memory.is_updated && !self.of.is_rollback;
        sent.passes = self.passes(id, memory, embedding);
        // New towers see an unchanged row differently, and an added customer has no sealed row to show how much. The
        // bank cannot tell whether the row is unchanged, so the peak follows the view down by at most the threshold.
        let may_drift = sealed.is_none() && before.is_none() && memory.towers != towers;
        let drift = match memory.view {
            _ if !may_drift || memory.replay.is_some() || matches!(memory.peak, UNKNOWN_PEAK | UNSEEN) => 0,
            UNSEEN => threshold,
            last => last.saturating_sub(view).clamp(0, threshold),
        };
        // Whether a changed row is the latest is filled in when it is judged. An added customer's unchanged row says so
        // here, since the run that puts them on the roster keeps no earlier view.
        let is_latest =
            sealed.is_none() && (memory.view, memory.holds, memory.towers) == (view, has_record, towers);
        let is_old = self.of.is_rollback && !sent.is_new;
        let seen = Seen {
            view,
            has_record,
            is_update: true,
            is_latest,
            is_old,
            is_from_table,
            is_catching_up,
            towers,
            drift,
        };
        Weighed { sent: Some(sent), rise, fact: fact(Event::Seen(seen)) }
    }

    /// Whether a view is the sealed one, or only a little riskier.
    fn is_as_sealed(&self, id: MemberId, row: Row, view: Steps) -> bool {
        let rises = 0..=self.members[id.index()].threshold.sealed;
        self.sealed(id, row).is_some_and(|(sealed, ..)| rises.contains(&view.saturating_sub(sealed)))
    }

    /// Whether the row and its peak are as this version's own run judged them, so that any excuse that it gave holds.
    fn is_as_examined(&self, id: MemberId, row: Row, memory: &Memory) -> bool {
        let Member { base, sent, .. } = &self.members[id.index()];
        self.sealed(id, row).is_some_and(|(view, peak, _)| memory.peak <= peak.max(view))
            && sent.get(&row).is_none_or(|it| !it.has_departed && self.is_as_sealed(id, row, it.view))
            && (!self.of.is_rollback || base.settled.holds(row.0 as usize))
    }

    fn passes(&self, id: MemberId, memory: Memory, embedding: &[u8]) -> bool {
        let Some(Kind::Outlying(number)) = memory.anomaly.map(|it| it.kind) else { return false };
        let wanted = (&self.of.members[id.index()], number, self.of.towers[id.index()]);
        let broken =
            self.coverage().boundaries.iter().find(|it| (&it.member, it.number, it.towers) == wanted);
        !embedding.is_empty() && broken.is_some_and(|it| it.boundary.outliers(embedding).is_empty())
    }

    /// Notes where an entry leaves the members: who is `behind` in its log, and who `owes` rows for customers whom the
    /// bank has added again. Returns the members that have just caught up on both.
    pub fn note_progress(&mut self, behind: MemberSet, owes: MemberSet) -> MemberSet {
        let before = mem::replace(&mut self.catching_up, MemberSet::EMPTY);
        self.catching_up = before.iter().filter(|&it| behind.contains(it) || owes.contains(it)).collect();
        self.set_behind(behind);
        before.iter().filter(|&it| !self.catching_up.contains(it)).collect()
    }

    pub fn set_behind(&mut self, behind: MemberSet) {
        self.behind = behind;
        for (_, member) in (0..).map(MemberId).zip(&mut self.members).filter(|it| !behind.contains(it.0)) {
            self.due.extend(member.deferred.take());
        }
    }

    /// At most how many of each member's rows are to be judged once it has caught up.
    pub fn deferred_rows(&self) -> Vec<usize> {
        self.members.iter().map(|it| it.deferred.most()).collect()
    }

    /// Has the next batch judge at `most` so many deferred rows of these `members`. They have sent all their rows, and count
    /// as behind only until the last is judged. Call it after [`Self::note_progress`].
    pub fn judge_some_of(&mut self, members: MemberSet, mut most: usize) {
        self.behind = self.behind.iter().filter(|&it| !members.contains(it)).collect();
        for id in members.iter() {
            let rows = self.members[id.index()].deferred.take_some(most);
            most -= rows.len();
            self.due.extend(rows);
        }
    }

    /// Takes in the alerts that another coordinator has written.
    pub fn show(&mut self, alerts: &[(Row, Alerts)]) {
        self.shown.set_each(alerts.iter().map(|&(row, alerts)| (row, Some(alerts))));
        self.due.extend(alerts.iter().map(|it| it.0));
    }

    /// The alerts that the version serves.
    pub fn alerts(&self, row: Row) -> Alerts {
        self.shown.get(&row).copied().or_else(|| Some(self.sealed(MemberId(0), row)?.2)).unwrap_or_default()
    }

    /// Whether some due row calls for a new fact or different alerts, so that an entry is needed even with no changes.
    pub fn has_work(&mut self) -> bool {
        let due = self.due.take();
        let calls_for_work = |&row: &Row| !self.judged(row).is_empty() || self.news(row).is_some();
        let (work, done): (Vec<_>, Vec<_>) =
            due.into_par_iter().with_min_len(ROWS_IN_A_SHARE).partition(calls_for_work);
        self.finish_with(&done);
        self.due.extend(work.iter().copied());
        !work.is_empty()
    }

    fn finish_with(&mut self, rows: &[Row]) {
        for id in (0..self.members.len() as u8).map(MemberId) {
            let is_behind = self.behind.contains(id);
            let is_chosen = |&row: &Row| match is_behind {
                true => self.has_a_say_in(id, row),
                false => self.members[id.index()].sent.get(&row).is_some_and(|it| it.is_new),
            };
            let chosen: Vec<_> =
                rows.par_iter().with_min_len(ROWS_IN_A_SHARE).copied().filter(is_chosen).collect();
            let member = &mut self.members[id.index()];
            match is_behind {
                true => member.deferred.extend(chosen),
                false => member.sent.update_each(
                    chosen,
                    |&row| row,
                    |sent, _| _ = sent.and_modify(|it| it.is_new = false),
                ),
            }
        }
    }

    /// Whether the row must be [judged](Self::judged) again once this member has caught up. Without this test, each
    /// member that caught up would have every other member's rows judged again.
    fn has_a_say_in(&self, id: MemberId, row: Row) -> bool {
        self.members[id.index()].sent.get(&row).is_some() || {
            let memory = self.remembered(id, self.customer(row), Some(row));
            memory.is_updated
                || self.seen(id, row, &memory).is_some_and(|it| it.is_latest && it.view != memory.view)
        }
    }

    /// Judges every due row, and returns this version's batch for an entry, with the rows whose alerts have changed.
    /// `identify` is called on the batch to get its place in the journal.
    pub fn write(
        &mut self,
        revision: Revision,
        logs: Vec<LogStep>,
        identify: impl FnOnce(&Batch) -> BatchId,
    ) -> (Batch, Vec<Row>) {
        let (version, members) = (self.of.version, self.of.members.clone());
        let arrivals = self.members.iter_mut().flat_map(|it| mem::take(&mut it.arrivals));
        let (rows, mut facts): (Vec<_>, Vec<_>) = arrivals.unzip();
        self.apply(rows.into_iter().map(Some).zip(facts.iter().copied()));
        let mut places = ShardedMap::default();
        places.set_each(facts.iter().enumerate().map(|(at, it)| ((it.customer, it.member), Some(at))));
        let (due, mut boundaries) = (self.due.take(), Vec::new());
        let judge = |rows: &[Row]| {
            let facts =
                rows.iter().flat_map(|&row| self.judged(row).into_iter().map(move |fact| (row, fact)));
            Vec::from_iter(facts.map(|(row, it)| (row, it, places.get(&(it.customer, it.member)).copied())))
        };
        let judged: Vec<_> = due.par_chunks(ROWS_IN_A_SHARE).map(judge).collect();
        self.apply(judged.iter().flatten().map(|&(row, fact, _)| (Some(row), fact)));
        for (_, fact, arrival) in judged.into_iter().flatten() {
            match (fact.event, arrival.map(|at| &mut facts[at].event)) {
                // One fact can say both that the row has come and that it is the latest.
                (Event::Seen(seen), Some(Event::Seen(came))) if came.view == seen.view => {
                    came.is_latest = seen.is_latest
                }
                _ => facts.push(fact),
            }
            let at = fact.member.index();
            if let Event::Raised { kind: Kind::Outlying(number), .. } = fact.event
                && !mem::replace(&mut self.members[at].has_recorded_its_boundary, true)
            {
                let (member, boundary) = (members[at].clone(), self.of.boundaries[at].clone());
                boundaries.push(BrokenBoundary {
                    member,
                    number,
                    towers: self.of.towers[at],
                    boundary,
                    runs: 0,
                });
            }
        }
        self.finish_with(&due);
        let news = |watch: &Self| {
            let due = due.par_iter().with_min_len(ROWS_IN_A_SHARE);
            due.filter_map(|&row| Some((row, watch.news(row)?))).collect::<Vec<_>>()
        };
        let mut changed = news(self);
        let showings = || changed.iter().flat_map(|(row, it)| it.1.iter().map(|&fact| (Some(*row), fact)));
        facts.extend(showings().map(|it| it.1));
        self.apply(showings());
        let batch =
            Batch { revision, copy_of: None, publication: None, version, members, logs, boundaries, facts };
        let doubts = self.reading().read(identify(&batch), &batch).filter(|it| it.event == Event::Doubted);
        let doubts = Vec::from_iter(doubts.map(|fact| (None, fact)));
        if !doubts.is_empty() {
            self.apply(doubts.into_iter());
            changed = news(self);
        }
        changed.retain(|(row, (alerts, _))| *alerts != self.alerts(*row));
        self.shown.set_each(changed.iter().map(|&(row, (alerts, _))| (row, Some(alerts))));
        (batch, changed.into_iter().map(|it| it.0).collect())
    }

    /// The row that this version serves for the member: its update, or else its sealed row.
    fn seen(&self, id: MemberId, row: Row, memory: &Memory) -> Option<Seen> {
        let (member, is_latest) = (&self.members[id.index()], !self.of.is_rollback);
        let seen = Seen { towers: self.of.towers[id.index()], is_old: !is_latest, ..Seen::default() };
        match member.sent.get(&row) {
            Some(&Sent { view, has_record, is_new, is_from_table, .. }) => {
                let is_known = (memory.view, memory.holds, memory.towers) == (view, has_record, seen.towers);
                let is_latest = is_latest || is_new || is_known;
                Some(Seen {
                    view,
                    has_record,
                    is_update: true,
                    is_latest,
                    is_old: !is_latest,
                    is_from_table,
                    ..seen
                })
            }
            None => {
                let (view, ..) = self.sealed(id, row)?;
                Some(Seen { view, has_record: member.base.records.holds(row.0 as usize), is_latest, ..seen })
            }
        }
    }

    fn is_served(&self, id: MemberId, row: Row) -> bool {
        !self.behind.contains(id) && !self.members[id.index()].withheld.contains(&row)
    }

    /// How far the member's latest view has fallen, given the row that is `seen`. One that may be older than its peak has
    /// seen no improvement, so it excuses nobody. Nor does a withdrawn record, whose empty row is no view of the customer.
    fn fall(&self, id: MemberId, row: Row, memory: &Memory, seen: Option<Seen>) -> Steps {
        let served = seen.filter(|it| it.is_latest && self.is_served(id, row));
        let (view, holds) = served.map_or((memory.view, memory.holds), |it| (it.view, it.has_record));
        if view == UNSEEN || memory.has_held && !holds { 0 } else { known_fall(memory.peak, view).max(0) }
    }

    /// See [`Evidence::borne_out`].
    fn borne_out(&self, member: MemberId, row: Row) -> Steps {
        let fall = |id| {
            let memory = self.remembered(id, self.customer(row), Some(row));
            self.fall(id, row, &memory, self.seen(id, row, &memory))
        };
        ByMember::from_fn(self.members.len(), |at| fall(MemberId(at as u8))).middle_of_others(member.index())
            [1]
    }

    /// Judges one row for every member, and returns the facts that change what is remembered.
    fn judged(&self, row: Row) -> Vec<Fact> {
        let (customer, count) = (self.customer(row), self.members.len());
        // A customer who was added more than once is judged only at their latest row.
        if self.places.get(&customer).is_some_and(|&latest| latest != row) {
            return Vec::new();
        }
        let ids = || (0..count as u8).map(MemberId);
        let memories: ArrayVec<_, MAX_MEMBERS> =
            ids().map(|id| self.remembered(id, customer, Some(row))).collect();
        let is_served = |id: MemberId| self.is_served(id, row);
        // A run has judged every seal, except those that an update might have replaced.
        let is_judged = |id: MemberId| {
            is_served(id)
                && (memories[id.index()].is_updated || self.members[id.index()].sent.get(&row).is_some())
        };
        if !ids().any(is_judged) {
            return Vec::new();
        }
        let rows: ArrayVec<_, MAX_MEMBERS> =
            ids().zip(&memories).map(|(id, it)| self.seen(id, row, it)).collect();
        let is_new = |id: MemberId| {
            is_served(id) && self.members[id.index()].sent.get(&row).is_some_and(|it| it.is_new)
        };
        let falls =
            ByMember::from_fn(count, |at| self.fall(MemberId(at as u8), row, &memories[at], rows[at]));
        let has_a_new_seal = |id: &MemberId| {
            let (memory, threshold) = (&memories[id.index()], self.members[id.index()].threshold.sealed);
            rows[id.index()].is_some_and(|it| is_news(it, memory.peak, threshold))
                && (is_served(*id) || !memory.is_updated)
        };
        let new_seals = MemberSet::from_iter(ids().filter(has_a_new_seal));
        let views = ByMember::of_views(count, |at| rows[at].filter(|it| it.has_record).map(|it| it.view));
        let has_news = ids().any(|id| is_new(id) && rows[id.index()].is_some_and(|it| it.has_record));
        let mut facts = Vec::new();
        for (id, (&memory, seen)) in ids().zip(memories.iter().zip(&rows)).filter(|it| is_judged(it.0)) {
            let (member, at) = (&self.members[id.index()], id.index());
            let (sent, sealed) = (member.sent.get(&row), self.sealed(id, row));
            let Some(seen) = *seen else { continue };
            let (sealed_alerts, others) = (sealed.map(|it| it.2).unwrap_or_default(), views.others_view(at));
            // A sealed row can end only alerts that its own run saw. It is older than any raised since.
            let is_new = is_new(id)
                || sent.is_none()
                    && seen.is_latest
                    && self.checkpointed(id, customer, Some(row)).alerts().eq(memory.alerts());
            // The run has ranked the sealed view among all the others, and its verdict on that view stands. It has also
            // held the sealed embedding to this same boundary.
            let is_unchanged = sealed.is_some_and(|(view, ..)| view == seen.view);
            let is_known = is_unchanged && sealed_alerts.anomaly.contains(id);
            let outlying = sent
                .filter(|it| it.is_outlying && !is_known)
                .map(|_| Kind::Outlying(self.of.boundary_number));
            let disputed = sent.filter(|it| !is_unchanged && member.safest.is_disputed(it.view, others));
            let disputed = disputed.map(|_| Kind::Disputed);
            let evidence = Evidence {
                seen,
                is_new,
                has_news: is_new || has_news || !new_seals.without(id).is_empty(),
                borne_out: falls.middle_of_others(at)[1],
                others,
                is_excused: self.is_as_examined(id, row, &memory) && !sealed_alerts.replay.contains(id),
                anomaly: outlying.or(disputed),
                is_ranked: false,
                passes: sent.map_or(!sealed_alerts.anomaly.contains(id), |it| it.passes),
            };
            let Threshold { sealed, now, .. } = member.threshold;
            let lifted = if sealed_alerts.replay.contains(id) { sealed } else { now };
            let mut after = memory;
            for event in judge(memory, &evidence, Thresholds { sealed, lifted }) {
                let before = after;
                after.apply(event);
                // A second leap may leave the memory as it was, and a clearing that was ordered before must still hear of it.
                let is_news = after != before || matches!(event, Event::Raised { .. });
                facts.extend(is_news.then_some(Fact { customer, member: id, event }));
            }
        }
        facts
    }

    /// Whether the row has a `replay` that is no fact, and so lasts only while the row is served.
    ///
    /// That is one that was sealed with it, or one for an old row that a rollback has brought back. Either way a rollback
    /// goes by today's peak and threshold. A clearing has lowered that peak, so it is not undone.
    fn is_an_old_leap(&self, id: MemberId, row: Row, memory: &Memory, has_no_record: bool) -> bool {
        let (member, Some(seen)) = (&self.members[id.index()], self.seen(id, row, memory)) else {
            return false;
        };
        let (fall, threshold) = (memory.peak.saturating_sub(seen.view), member.threshold.sealed);
        let is_a_leap = fall > threshold;
        if !seen.is_update && self.sealed(id, row).is_some_and(|it| it.2.replay.contains(id)) {
            // The run has left its verdict to this watch, which has made a fact of it if it holds.
            if memory.is_updated && !self.of.is_rollback && self.has_facts() && !self.behind.contains(id) {
                return false;
            }
            let has_aged = memory.has_aged && memory.accepted != UNSEEN;
            // The run could not count on the others' updates. They bear out only a row that its member is known to stand by.
            let is_upheld = (UNSEEN + 1..=seen.view).contains(&memory.view)
                && memory.holds == seen.has_record
                && self.is_as_examined(id, row, memory);
            let borne_out = if is_upheld { self.borne_out(id, row) } else { 0 };
            return is_leap(fall, borne_out, threshold)
                || has_aged
                || !(self.of.is_rollback && self.has_facts() && memory.peak != UNSEEN);
        }
        // An updated record has been judged. An empty row gains nothing for a customer who is referred for the lack of one.
        let is_old = !seen.is_latest && if seen.has_record { !seen.is_update } else { !has_no_record };
        is_old && is_a_leap && !member.has_a_flood && !self.is_as_examined(id, row, memory)
    }

    /// The row's [`Self::findings`], unless they are known already.
    fn news(&self, row: Row) -> Option<(Alerts, Vec<Fact>)> {
        Some(self.findings(row)).filter(|(alerts, facts)| *alerts != self.alerts(row) || !facts.is_empty())
    }

    /// The alerts that the facts call for, and the new facts that say which of them only a rollback [shows](Event::Shown).
    fn findings(&self, row: Row) -> (Alerts, Vec<Fact>) {
        let (customer, at, mut facts) = (self.customer(row), row.0 as usize, Vec::new());
        let sealed = self.sealed(MemberId(0), row).map(|it| it.2);
        let holds = |member: usize| {
            let Member { sent, base, .. } = &self.members[member];
            sent.get(&row).map_or_else(|| sealed.is_some() && base.records.holds(at), |it| it.has_record)
        };
        let mut alerts = self.heads.layout().record_rule().alerts(holds);
        // A new customer needs an answer from all members but one. That one counts as missing instead.
        let answers = self.members.iter().filter(|it| it.sent.get(&row).is_some()).count();
        alerts.no_record |= sealed.is_none() && answers + 1 < self.members.len();
        let sealed = sealed.unwrap_or_default();
        for (id, member) in (0..).map(MemberId).zip(&self.members) {
            let memory = self.remembered(id, customer, Some(row));
            let (is_sent, is_withheld) = (member.sent.get(&row).is_some(), member.withheld.contains(&row));
            let is_doubted = memory.is_doubted || self.of.is_blind && is_sent;
            let add =
                |named: &mut MemberSet, is_named| *named = if is_named { named.with(id) } else { *named };
            let is_an_old_leap = !is_withheld && self.is_an_old_leap(id, row, &memory, alerts.no_record);
            add(&mut alerts.replay, memory.replay.is_some() || is_doubted || is_an_old_leap);
            let is_accepted = |(view, _, _)| {
                self.of.is_rollback && !memory.has_aged && memory.accepts(view, member.threshold.sealed)
            };
            let is_sealed =
                sealed.anomaly.contains(id) && !is_withheld && !self.sealed(id, row).is_some_and(is_accepted);
            add(&mut alerts.anomaly, memory.anomaly.is_some() || is_sealed);
            let is_no_fact =
                is_an_old_leap && memory.replay.is_none() || is_sealed && memory.anomaly.is_none();
            let shown = (self.of.is_rollback && is_no_fact).then(|| self.seen(id, row, &memory)).flatten();
            let view = shown.map_or(UNSEEN, |it| it.view);
            facts.extend((view != memory.shown).then_some(Fact {
                customer,
                member: id,
                event: Event::Shown { view },
            }));
            // A rollback may go back to before a record that the member still holds.
            let is_too_early = self.of.is_rollback && memory.holds && !sealed.withdrawn.contains(id);
            let has_withdrawn = memory.has_held && !holds(id.index()) && !memory.is_released && !is_too_early;
            add(&mut alerts.withdrawn, alerts.no_record && has_withdrawn);
        }
        (alerts, facts)
    }

    /// What the latest run's seals cannot tell of its checkpoint, as a batch that can replace that if it is lost: the alerts
    /// that stand, and which rows are empty. It names the `publication` that is watched, unless that is a rollback.
    pub fn copy_of_checkpoint(&self, publication: Option<Publication>) -> Batch {
        let sealed = (0..).map(MemberId).zip(&self.members).flat_map(|(id, member)| {
            let alerted =
                member.base.notes.iter().filter(|it| it.1.is_alerted()).map(|it| (self.customer(it.0), it.0));
            alerted.map(move |(customer, row)| (customer, id, self.checkpointed(id, customer, Some(row))))
        });
        let raised = |(customer, member, memory): (_, _, Memory)| {
            let event = move |it: super::Standing| Event::Raised {
                kind: it.kind,
                view: it.name,
                peak: memory.peak,
                threshold: it.threshold,
            };
            memory.alerts().map(move |it| Fact { customer, member, event: event(it) })
        };
        let mut emptied = Vec::new();
        for (member, Member { base, .. }) in
            (0..).map(MemberId).zip(&self.members).filter(|_| !self.of.is_rollback)
        {
            let fact = |row: Row| {
                let (view, peak, _) = self.sealed(member, row).filter(|it| it.0 > it.1)?;
                Some(Fact { customer: self.customer(row), member, event: Event::Emptied { view, peak } })
            };
            let withdrawn = base.held.without(&base.latest_records);
            emptied.extend(withdrawn.rows().filter_map(|at| fact(Row(at as u32))).take(MOST_EMPTIED));
        }
        let Coverage { run, through, examined, boundaries, .. } = self.checkpoint.clone();
        let step = |(member, until)| LogStep { member, floor: <_>::default(), until, has_caught_up: true };
        Batch {
            revision: through.unwrap_or_default(),
            copy_of: Some(run),
            publication: publication.filter(|_| !self.of.is_rollback),
            version: self.of.version,
            members: self.of.members.clone(),
            logs: examined.into_iter().map(step).collect(),
            boundaries,
            facts: emptied
                .into_iter()
                .chain(sealed.chain(self.absent.among(0..=u64::MAX)).flat_map(raised))
                .collect(),
        }
    }
}
