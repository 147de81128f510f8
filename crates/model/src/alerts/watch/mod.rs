//! Alerts on the rows that change between versions.
//!
//! A member's alerts on a customer are the sealed ones until it changes that customer's row. From then on they
//! follow from the nightly tests, and are worked out again whenever any member changes the row.
//!
//! Crowds and changes of grader are judged on the seals alone, so one customer's update changes no alert on a customer
//! who has had none. For a customer whom the bank's table lacks, a leap just at a switch to other towers must be up to
//! twice as large. An alert on an update starts to age once the member's table is as safe as that update.

mod inheritance;

use std::collections::{BTreeMap, BTreeSet, HashMap};

use arrayvec::ArrayVec;
use bytes::Bytes;
use charter::{MAX_MEMBERS, MemberId, MemberSet, Row};

use self::inheritance::Undoubted;
pub use self::inheritance::{Bearing, Inherited, Switch};
use super::{
    Alerts, Boundary, ByMember, Counts, Examined, History, Records, Trace,
    favourites::{Safest, is_still_disputed},
    history::{MemberHistory, is_afresh},
    leaps::{Threshold, is_leap, known_fall},
    lifetime::Age,
    own_head::Steps,
};
use crate::Heads;

/// What it takes to examine updates to one version. Beside its table, that is 8 bits for each member and customer, and
/// the rows that have changed.
pub struct Watch {
    heads: Heads,
    /// For each sealed row: every member's view and peak, and then its alerts. It may be mapped from a disk.
    table: Bytes,
    /// The version's roster, and the customers who have been added since.
    rows: usize,
    pasts: Vec<Past>,
}

/// Makes a [`Watch`] from a version's shards, in order.
pub struct WatchBuilder {
    watch: Watch,
    views: Vec<Counts<Steps>>,
    thresholds: Vec<Steps>,
}

/// What a [`WatchBuilder`] needs of one shard. Any number can be made at once.
pub struct WatchPart {
    pub table: Vec<u8>,
    history: History,
    views: Vec<Counts<Steps>>,
}

const MARKS_BYTES: usize = 2 * size_of::<Steps>();

/// What one member makes of one row.
#[derive(Clone, Copy)]
struct Marks {
    view: Steps,
    peak: Steps,
}

/// Which of a version's `replay` alerts are meant.
#[derive(Clone, Copy)]
pub enum Scope {
    All,
    /// Those that an update has had a part in, under any version.
    OnUpdates,
    /// Those on rows that have changed under this version. They are found without a pass over the roster.
    SinceSeal,
}

struct Past {
    /// The rows that are no longer as the table has them.
    moved: HashMap<Row, Marks>,
    boundary: Boundary,
    records: Records,
    sealed_records: Records,
    /// The records that the member has ever held.
    held: Records,
    /// The alerts that have ended, with the views that were accepted.
    ended: BTreeMap<Row, Age>,
    /// Those of them that this version's own run ended.
    just_ended: BTreeSet<Row>,
    changed: Records,
    /// The rows whose updates have said something that the seal did not. The others keep any excuse that its fall was given.
    departed: Records,
    /// The rows that the member has withheld, and not sent since.
    withheld: BTreeSet<Row>,
    /// See [`MemberHistory::left_out`].
    left_out: BTreeSet<Row>,
    /// The rows whose sealed `replay` an update to an earlier version had a part in.
    on_updates: Records,
    /// The rows in which an update has set a peak, which the next history may never hear of.
    peaked: Records,
    outlying: Records,
    /// The changed rows whose fall exceeds a threshold, each with the one that it first exceeded. It is judged by that
    /// until it is taken back, so a member that lifts its threshold ends no alert.
    fallen: HashMap<Row, Steps>,
    /// The rows that have taken over the peak of a `replay`, which this version's towers or threshold may have ended.
    came_raised: BTreeSet<Row>,
    /// The rows that have taken over an `anomaly`, each with the view that was disputed.
    came_disputed: BTreeMap<Row, Steps>,
    /// See [`MemberHistory::disputed`].
    sealed_disputes: BTreeMap<Row, Steps>,
    doubted: BTreeMap<Row, Undoubted>,
    /// How many leaps of their own updates have made in each row with a sealed alert. Its last view need not show them.
    leaps_again: BTreeMap<Row, i16>,
    /// See [`MemberHistory::leaps_heard`].
    leaps_heard: BTreeMap<Row, i16>,
    is_afresh: bool,
    threshold: Threshold,
    safest: Safest,
}

impl WatchPart {
    /// Takes a shard's embeddings, by member, and its `sealed` alerts.
    pub fn new(heads: &Heads, embeddings: &[Vec<u8>], sealed: &[u8], history: Option<History>) -> Self {
        let views = |(id, it): (_, &Vec<u8>)| heads.own_head(id).views(heads.layout(), id, it);
        Self::of_views(
            heads,
            heads.layout().members().iter().zip(embeddings).map(views).collect(),
            sealed,
            history,
        )
    }

    /// With no history, leaps are measured from the seals, and records are read from the alerts.
    fn of_views(heads: &Heads, views: Vec<Vec<Steps>>, sealed: &[u8], history: Option<History>) -> Self {
        let (layout, rows) = (heads.layout(), views[0].len());
        let width = layout.alert_bytes();
        let alerts = |row: usize| &sealed[row * width..][..width];
        let history = history.unwrap_or_else(|| {
            let mut history = History::empty(views.len(), rows);
            for (id, (past, views)) in layout.members().iter().zip(history.members.iter_mut().zip(&views)) {
                let is_held = |row| layout.record_rule().is_held(Alerts::from_bytes(alerts(row)), id);
                (past.peaks, past.records) = (views.clone(), Records::from_fn(rows, is_held));
            }
            history
        });
        let mut table = Vec::with_capacity(rows * (views.len() * MARKS_BYTES + width));
        for row in 0..rows {
            for (views, past) in views.iter().zip(&history.members) {
                table.extend([views[row], past.peaks[row]].map(Steps::to_le_bytes).as_flattened());
            }
            table.extend(alerts(row));
        }
        Self { table, history, views: views.iter().map(|it| Counts::of_views(it)).collect() }
    }
}

impl WatchBuilder {
    /// For a roster of so many `rows`, given each member's boundary.
    pub fn new(heads: Heads, rows: usize, boundaries: Vec<Boundary>) -> Self {
        let count = boundaries.len();
        let past = |(member, boundary)| Past {
            moved: HashMap::new(),
            boundary,
            records: Records::none(rows),
            sealed_records: Records::none(0),
            held: Records::none(rows),
            ended: BTreeMap::new(),
            just_ended: BTreeSet::new(),
            changed: Records::none(rows),
            departed: Records::none(rows),
            withheld: BTreeSet::new(),
            left_out: BTreeSet::new(),
            on_updates: Records::none(rows),
            peaked: Records::none(rows),
            outlying: Records::none(rows),
            fallen: HashMap::new(),
            came_raised: BTreeSet::new(),
            came_disputed: BTreeMap::new(),
            sealed_disputes: BTreeMap::new(),
            doubted: BTreeMap::new(),
            leaps_again: BTreeMap::new(),
            leaps_heard: BTreeMap::new(),
            is_afresh: true,
            threshold: Threshold::new(0, heads.own_head(member).scale, rows, count),
            safest: Safest::among(&Counts::default(), count),
        };
        let pasts = heads.layout().members().iter().zip(boundaries).map(past).collect();
        let watch = Watch { heads, table: Bytes::new(), rows: 0, pasts };
        Self { watch, views: vec![Counts::default(); count], thresholds: vec![0; count] }
    }

    /// Takes the next shard.
    #[must_use]
    pub fn and(mut self, part: WatchPart) -> Self {
        let (first, rows) = (self.watch.rows, part.history.rows().len());
        let on_roster = |row: Row| Row(first as u32 + row.0);
        for (at, (history, views)) in part.history.members.into_iter().zip(part.views).enumerate() {
            let MemberHistory {
                threshold,
                records,
                withdrawn,
                on_updates,
                ages,
                just_ended,
                left_out,
                leaps_heard,
                disputed,
                ..
            } = history;
            let past = &mut self.watch.pasts[at];
            past.left_out.extend(left_out.into_iter().map(on_roster));
            past.leaps_heard.extend(leaps_heard.into_iter().map(|(row, leaps)| (on_roster(row), leaps)));
            past.sealed_disputes.extend(disputed.into_iter().map(|(row, view)| (on_roster(row), view)));
            past.records.place(first..first + rows, &records.0);
            past.on_updates.place(first..first + rows, &on_updates.0);
            past.held.place(first..first + rows, &records.0);
            past.held.place(first..first + rows, &withdrawn.0);
            let ended = ages.into_iter().filter(|(_, age)| age.has_ended());
            past.ended.extend(ended.map(|(row, age)| (on_roster(row), age)));
            past.just_ended.extend(just_ended.into_iter().map(on_roster));
            self.thresholds[at] = self.thresholds[at].max(threshold);
            self.views[at].add(views);
        }
        self.watch.rows += rows;
        self
    }

    /// `table` has each part's, end to end.
    pub fn finish(self, table: Bytes) -> Watch {
        let (mut watch, count) = (Watch { table, ..self.watch }, self.views.len());
        for (id, past) in watch.heads.layout().members().iter().zip(&mut watch.pasts) {
            let scale = watch.heads.own_head(id).scale;
            past.threshold = Threshold::new(self.thresholds[id.index()], scale, watch.rows, count);
            past.is_afresh = is_afresh(self.thresholds[id.index()]);
            past.safest = Safest::among(&self.views[id.index()], count);
            past.sealed_records = past.records.clone();
        }
        watch
    }
}

impl Watch {
    /// For a whole roster at once. `members` are the examined seals, and `sealed` is the version's alerts.
    pub fn new(heads: Heads, members: Vec<Examined>, sealed: Vec<u8>, history: Option<History>) -> Self {
        let (views, boundaries): (Vec<_>, _) = members.into_iter().map(|it| (it.views, it.boundary)).unzip();
        let (rows, mut part) = (views[0].len(), WatchPart::of_views(&heads, views, &sealed, history));
        let table = std::mem::take(&mut part.table);
        WatchBuilder::new(heads, rows, boundaries).and(part).finish(table.into())
    }

    /// The version's roster, and the customers who have been added since.
    pub fn rows(&self) -> usize {
        self.rows
    }

    /// Makes room for a new customer, of whom no member has said anything yet.
    pub fn add_row(&mut self) {
        for past in &mut self.pasts {
            for bitmap in [
                &mut past.records,
                &mut past.held,
                &mut past.changed,
                &mut past.departed,
                &mut past.peaked,
                &mut past.outlying,
            ] {
                bitmap.set(self.rows, false);
            }
        }
        self.rows += 1;
    }

    fn row_bytes(&self) -> usize {
        self.pasts.len() * MARKS_BYTES + self.heads.layout().alert_bytes()
    }

    /// `None` for a customer who has been added.
    fn in_table(&self, row: usize) -> Option<&[u8]> {
        self.table.get(row * self.row_bytes()..(row + 1) * self.row_bytes())
    }

    fn sealed_marks(&self, member: usize, row: Row) -> Option<Marks> {
        let &[a, b, c, d] = self.in_table(row.0 as usize)?.as_chunks::<MARKS_BYTES>().0.get(member)?;
        Some(Marks { view: Steps::from_le_bytes([a, b]), peak: Steps::from_le_bytes([c, d]) })
    }

    fn marks(&self, member: usize, row: Row) -> Marks {
        let known = self.pasts[member].moved.get(&row).copied().or_else(|| self.sealed_marks(member, row));
        known.unwrap_or(Marks { view: 0, peak: Steps::MIN })
    }

    /// Takes in one member's new embeddings of these rows, laid end to end. `has_record` takes an index into `rows`.
    pub fn update(
        &mut self,
        id: MemberId,
        rows: &[Row],
        embeddings: &[u8],
        has_record: impl Fn(usize) -> bool,
    ) {
        let views = self.heads.own_head(id).views(self.heads.layout(), id, embeddings);
        let outliers = self.pasts[id.index()].boundary.outliers(embeddings);
        for (at, (&row, view)) in rows.iter().zip(views).enumerate() {
            self.set(id, row, (view, has_record(at)), outliers.binary_search(&at).is_ok());
        }
        // All of these rows' rises count first, so that their order does not matter.
        rows.iter().for_each(|&row| self.judge_fall(id, row, false));
    }

    /// The member's sealed embedding counts again. That is an update like any other, so it may be a leap.
    pub fn restore(&mut self, id: MemberId, row: Row) {
        self.pasts[id.index()].withheld.remove(&row);
        let (past, at) = (&self.pasts[id.index()], row.0 as usize);
        if let Some(sealed) = self.sealed_marks(id.index(), row).filter(|_| past.moved.contains_key(&row)) {
            self.set(id, row, (sealed.view, past.sealed_records.holds(at)), false);
            self.judge_fall(id, row, false);
        }
    }

    /// That says nothing of the customer, so the alerts go on from the row that was served before, if any was.
    pub fn withhold(&mut self, id: MemberId, row: Row) {
        self.pasts[id.index()].withheld.insert(row);
    }

    fn set(&mut self, id: MemberId, row: Row, (view, has_record): (Steps, bool), is_outlying: bool) {
        let (Marks { view: before, mut peak }, at) = (self.marks(id.index(), row), row.0 as usize);
        let has_an_age = self.sealed(at).is_some_and(|it| it.replay.contains(id) || it.anomaly.contains(id));
        let sealed = self.sealed_marks(id.index(), row);
        let past = &mut self.pasts[id.index()];
        let falls = |from: Steps, to| from.saturating_sub(to) > past.threshold.sealed;
        if has_an_age && (falls(before, view) || falls(peak, view) && !falls(peak, before)) {
            count_leap(&mut past.leaps_again, row);
        }
        if sealed.is_none_or(|it| view < it.view || falls(view, it.view)) || past.left_out.contains(&row) {
            past.departed.set(at, true);
        }
        past.records.set(at, has_record);
        past.held.set(at, has_record || past.held.holds(at));
        past.changed.set(at, true);
        past.withheld.remove(&row);
        past.outlying.set(at, is_outlying);
        // Only a new peak counts as a rise, so that moving one row up and down lifts no threshold.
        if peak != Steps::MIN {
            past.threshold.note_rise(view.saturating_sub(peak));
        }
        // A member that does not know a new customer yet has no view to leap from.
        if past.held.holds(at) && view > peak {
            peak = view;
            past.peaked.set(at, true);
        }
        past.doubted.entry(row).and_modify(|it| it.peak = it.peak.max(view));
        past.moved.insert(row, Marks { view, peak });
    }

    /// Brings [`Past::fallen`] up to date for a row whose view or peak has moved.
    fn judge_fall(&mut self, id: MemberId, row: Row, is_raised: bool) {
        let Marks { view, peak } = self.marks(id.index(), row);
        let is_raised = is_raised || self.sealed(row.0 as usize).is_some_and(|it| it.replay.contains(id));
        let is_excused = !is_raised && self.keeps_its_excuse(id, row);
        let Past { fallen, threshold: Threshold { sealed, now, .. }, .. } = &mut self.pasts[id.index()];
        let first_exceeded = fallen.remove(&row);
        let threshold = if is_raised { *sealed } else { first_exceeded.unwrap_or(*now) };
        if peak.saturating_sub(view) > threshold && !is_excused {
            fallen.insert(row, threshold);
        }
    }

    /// Whether the row's updates have said nothing that its seal did not.
    fn keeps_its_excuse(&self, id: MemberId, row: Row) -> bool {
        self.sealed_marks(id.index(), row).is_some_and(|it| it.peak == self.peak(id, row))
            && !self.pasts[id.index()].departed.holds(row.0 as usize)
    }

    /// Whether a changed row's fall exceeds its threshold. That is a `replay`, unless the other members bear it out.
    pub fn has_fallen(&self, id: MemberId, row: Row) -> bool {
        self.pasts[id.index()].fallen.contains_key(&row)
    }

    fn is_added(&self, row: Row) -> bool {
        self.sealed(row.0 as usize).is_none()
    }

    fn sealed(&self, row: usize) -> Option<Alerts> {
        Some(Alerts::from_bytes(&self.in_table(row)?[self.pasts.len() * MARKS_BYTES..]))
    }

    pub fn view(&self, id: MemberId, row: Row) -> Steps {
        self.marks(id.index(), row).view
    }

    /// The riskiest view that the member has had of the row.
    pub fn peak(&self, id: MemberId, row: Row) -> Steps {
        self.marks(id.index(), row).peak
    }

    /// The same, if the member has ever held a record of the customer.
    pub fn peak_of_record(&self, id: MemberId, row: Row) -> Option<Steps> {
        self.pasts[id.index()].held.holds(row.0 as usize).then(|| self.peak(id, row))
    }

    /// The peaks that sealed rows have reached since.
    pub fn peaks_over_seals(&self, id: MemberId) -> impl Iterator<Item = (Row, Steps)> {
        let moved = self.pasts[id.index()].moved.iter().map(|(&row, it)| (row, it.peak));
        moved.filter(move |&(row, peak)| self.sealed_marks(id.index(), row).is_some_and(|it| it.peak < peak))
    }

    /// The peak that the member has fallen from, if the row has a `replay`, or may get one from an update's peak.
    pub fn leapt_from(&self, id: MemberId, row: Row) -> Option<Steps> {
        let (past, Marks { view, peak }) = (&self.pasts[id.index()], self.marks(id.index(), row));
        // No history has a customer who is on no roster, and the next version may be sent a table's row in its place.
        let may_leap = past.peaked.holds(row.0 as usize) && (self.is_added(row) || peak > view);
        (may_leap || self.findings(row).replay.contains(id)).then_some(peak)
    }

    /// The same, for every row that has one and that the member may send again. A rollback forgets what only seals have said.
    pub fn all_leapt_from(&self, id: MemberId) -> impl Iterator<Item = (Row, Steps)> {
        self.rows_in(id, Scope::OnUpdates).filter_map(move |row| Some((row, self.leapt_from(id, row)?)))
    }

    /// The rows that have a `replay` on the member, each with the peak that it has fallen from.
    pub fn replays(&self, id: MemberId, scope: Scope) -> impl Iterator<Item = (Row, Steps)> {
        self.rows_in(id, scope).filter_map(move |row| {
            // In an alert's last version, the peak has already come down to the view.
            let Marks { view, peak } = self.marks(id.index(), row);
            (peak > view && self.findings(row).replay.contains(id)).then_some((row, peak))
        })
    }

    /// The changed rows that have a `replay`, or came with one and are still below its peak, each with that peak.
    pub fn raised_on_updates(&self, id: MemberId) -> impl Iterator<Item = (Row, Steps)> {
        let came_raised = self.pasts[id.index()].came_raised.iter().filter_map(move |&row| {
            let Marks { view, peak } = self.marks(id.index(), row);
            (peak > view).then_some((row, peak))
        });
        self.replays(id, Scope::SinceSeal).chain(came_raised)
    }

    /// The peaks that have come for rows which the member has withheld. No view has been judged by them yet.
    pub fn unjudged(&self, id: MemberId) -> impl Iterator<Item = (Row, Steps)> {
        let rows = self.pasts[id.index()].came_raised.iter().filter(move |&&row| !self.is_changed(id, row));
        rows.map(move |&row| (row, self.peak(id, row)))
            .filter(move |&(row, peak)| self.sealed_marks(id.index(), row).is_none_or(|it| it.peak < peak))
    }

    /// Every row that may have a `replay`.
    fn rows_in(&self, id: MemberId, scope: Scope) -> Box<dyn Iterator<Item = Row> + '_> {
        let Past { changed, on_updates, fallen, .. } = &self.pasts[id.index()];
        let may_have = move |&at: &usize| {
            changed.holds(at)
                || self.sealed(at).is_some_and(|it| it.replay.contains(id))
                    && (matches!(scope, Scope::All) || on_updates.holds(at))
        };
        match scope {
            Scope::SinceSeal => Box::new(fallen.keys().copied()),
            _ => Box::new((0..self.rows()).filter(may_have).map(|at| Row(at as u32))),
        }
    }

    pub fn is_changed(&self, id: MemberId, row: Row) -> bool {
        self.pasts[id.index()].changed.holds(row.0 as usize)
    }

    /// What the member's updates have said of each row that they changed, for [`History::take_in`].
    pub fn traces(&self, id: MemberId) -> impl Iterator<Item = (Row, Trace)> {
        let past = &self.pasts[id.index()];
        (0..self.rows()).filter(|&at| past.changed.holds(at)).map(move |at| {
            let Alerts { replay, anomaly, .. } = self.findings(Row(at as u32));
            let Marks { view, peak } = self.marks(id.index(), Row(at as u32));
            let trace = Trace {
                peak,
                view,
                sealed_view: self.sealed_marks(id.index(), Row(at as u32)).map_or(Steps::MAX, |it| it.view),
                is_replay: replay.contains(id),
                leaps_again: past.leaps_again.get(&Row(at as u32)).copied().unwrap_or(0),
                is_anomaly: anomaly.contains(id),
                is_disputed: self.is_disputed(id.index(), at, &self.all_marks(Row(at as u32))),
                has_record: past.records.holds(at),
                has_held: past.held.holds(at),
            };
            (Row(at as u32), trace)
        })
    }

    fn all_marks(&self, row: Row) -> ArrayVec<Marks, MAX_MEMBERS> {
        (0..self.pasts.len()).map(|at| self.marks(at, row)).collect()
    }

    /// Whether a changed row has an `anomaly` of its own: the other members dispute it, or its towers dispute each other.
    /// As with a seal, a view that has been accepted has none.
    fn is_disputed(&self, member: usize, row: usize, marks: &[Marks]) -> bool {
        let views =
            ByMember::of_views(marks.len(), |at| self.pasts[at].records.holds(row).then_some(marks[at].view));
        let (past, view, others) = (&self.pasts[member], marks[member].view, views.others_view(member));
        let stays = |&disputed| is_still_disputed((view, others), disputed, past.threshold.sealed);
        let is_found = past.outlying.holds(row)
            || past.safest.is_disputed(view, others)
            || past.came_disputed.get(&Row(row as u32)).is_some_and(stays);
        is_found && !self.has_accepted(MemberId(member as u8), Row(row as u32))
    }

    pub fn alerts(&self, row: Row) -> Alerts {
        let mut alerts = self.findings(row);
        // An alert's last version has already accepted the view, so the tests find nothing in a row that is sent again.
        for member in self.sealed(row.0 as usize).unwrap_or_default().replay.iter() {
            if self.has_accepted(member, row) && !self.pasts[member.index()].left_out.contains(&row) {
                alerts.replay = alerts.replay.with(member);
            }
        }
        alerts
    }

    /// What the tests find, which is all that another version may take over.
    fn findings(&self, row: Row) -> Alerts {
        let count = self.pasts.len();
        let marks = self.all_marks(row);
        let row = row.0 as usize;
        let sealed = self.sealed(row);
        let mut alerts = sealed.unwrap_or_default();
        let those = |is: &dyn Fn(usize) -> bool| -> MemberSet {
            (0..count).filter(|&at| is(at)).map(|at| MemberId(at as u8)).collect()
        };
        // The bank cannot know that a row which was left out will not be served, so it is examined like any other.
        let is_unserved = |past: &Past| {
            past.left_out.contains(&Row(row as u32))
                && (past.withheld.contains(&Row(row as u32)) || past.records.holds(row))
        };
        [alerts.replay, alerts.anomaly] = [alerts.replay, alerts.anomaly]
            .map(|named| named.iter().filter(|it| !is_unserved(&self.pasts[it.index()])).collect());
        let changed = those(&|at| self.pasts[at].changed.holds(row));
        let falls = ByMember::from_fn(count, |at| known_fall(marks[at].peak, marks[at].view).max(0));
        alerts.replay = those(&|at| {
            let (member, fallen) = (MemberId(at as u8), self.pasts[at].fallen.get(&Row(row as u32)));
            let fall = marks[at].peak.saturating_sub(marks[at].view);
            match changed.contains(member) {
                true => fallen.is_some_and(|&it| is_leap(fall, falls.middle_of_others(at)[1], it)),
                false => alerts.replay.contains(member),
            }
        });
        // The seal's test looks at whole bands of customers, which one row cannot repeat. So its finding stands.
        alerts.anomaly = those(&|at| {
            let member = MemberId(at as u8);
            alerts.anomaly.contains(member) || changed.contains(member) && self.is_disputed(at, row, &marks)
        });

        let holders = those(&|at| self.pasts[at].records.holds(row));
        // A new customer needs an answer from all members but one. That one counts as missing instead.
        let is_unheard_of = sealed.is_none() && changed.len() + 1 < count;
        let by_records = self.heads.layout().record_rule().alerts(|at| holders.contains(MemberId(at as u8)));
        alerts.no_record = by_records.no_record || is_unheard_of;
        alerts.unknown_to = by_records.unknown_to;
        alerts.withdrawn = those(&|at| {
            alerts.no_record && self.pasts[at].held.holds(row) && !holders.contains(MemberId(at as u8))
        });
        alerts
    }
}

/// It wraps, since counts are only ever told apart, and one that stuck could hide the next leap.
fn count_leap(leaps: &mut BTreeMap<Row, i16>, row: Row) {
    leaps.entry(row).and_modify(|it| *it = *it % i16::MAX + 1).or_insert(1);
}
