//! What the bank remembers from one version to the next, in order to find leaps and withdrawn records.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use charter::{MemberId, Row};
use rayon::prelude::*;

use super::{Records, lifetime::Age, own_head::Steps};
use crate::tensors::{Reader, WeightsError, Writer};

/// Troughs only calibrate the threshold, so they are kept for this many rows. A roster is in the order
/// of a hash, so its first rows are a fair sample, and much the same one every night.
pub(super) const TROUGH_ROWS: usize = 1 << 18;

/// It belongs to one version and that version's roster, and takes 20 bits for each member and customer. It may
/// be of one shard, and its rows then count from the shard's first.
#[derive(Clone, Debug, PartialEq)]
pub struct History {
    pub(super) members: Vec<MemberHistory>,
    /// The roster's row at which it begins.
    pub(super) first: usize,
}

#[derive(Clone, Debug, PartialEq)]
pub(super) struct MemberHistory {
    /// For each row, the riskiest view that the member has held, less what has faded since.
    pub peaks: Vec<Steps>,
    /// The peaks as they would be if no member had ever sent an update, for the rows where that differs.
    pub sealed_peaks: BTreeMap<Row, Steps>,
    /// Like `peaks`, the safest view, for the first rows only.
    pub troughs: Vec<Steps>,
    pub threshold: Steps,
    /// How far the peaks, the troughs and the threshold fade before the next version is compared with them.
    pub fade: Steps,
    /// The records that the member holds in this version.
    pub records: Records,
    /// The records that it held in an earlier version, and not in this one.
    pub withdrawn: Records,
    /// The rows whose `replay` an update has had a part in. A run starts with every row that was updated under the served
    /// version too, and keeps those that get the alert.
    pub on_updates: Records,
    /// The rows that had no alert when its table first lacked the record that its latest update has. As a rule it serves that
    /// update or withholds the row, so the seal is no view of the customer.
    pub left_out: BTreeSet<Row>,
    /// The updated views that had an `anomaly`, for as long as the seals keep it up.
    pub disputed: BTreeMap<Row, Steps>,
    /// Its `replay` and `anomaly` alerts.
    pub ages: BTreeMap<Row, Age>,
    /// The same, as they would be if no member had ever sent an update.
    pub sealed_ages: BTreeMap<Row, Age>,
    /// The rows whose alerts were ended by the run that made this version.
    pub just_ended: BTreeSet<Row>,
    /// Those whose alerts the bank has cleared since, which become the next version's `just_ended`.
    pub cleared: BTreeSet<Row>,
    /// How many further leaps the run has heard of in each row that had a sealed alert. More may come while its candidate
    /// waits. They are of one version's updates, so [the next run](History::for_next_run) starts without them.
    pub leaps_heard: BTreeMap<Row, i16>,
    /// The rows that it has updated under the served version. They last only until the next is examined.
    pub updated: BTreeMap<Row, Updated>,
}

/// What one member's updates to a version have said of one customer.
#[derive(Clone, Copy, Debug)]
pub struct Trace {
    pub(super) peak: Steps,
    pub(super) view: Steps,
    pub(super) sealed_view: Steps,
    pub(super) is_replay: bool,
    /// How many leaps have come after the version's sealed alert.
    pub(super) leaps_again: i16,
    pub(super) is_anomaly: bool,
    /// The update has an `anomaly` of its own.
    pub(super) is_disputed: bool,
    pub(super) has_record: bool,
    pub(super) has_held: bool,
}

/// The member's next table may lack the update, which will then be served in place of the sealed row.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct Updated {
    pub view: Steps,
    /// The view that the update replaced. An added customer has none, so any may be the table's.
    pub sealed_view: Steps,
    /// `Some(false)` if the record is withdrawn, and `Some(true)` if only the update holds it.
    pub record: Option<bool>,
}

impl MemberHistory {
    /// The row's updated view, if an alert on that has ended. The row that is `sealed` now is then only one that the
    /// update replaces, unless the table has come to find the customer riskier.
    pub fn accepted_update(&self, row: Row, sealed: Steps) -> Option<Steps> {
        let view =
            self.updated.get(&row).filter(|it| sealed.saturating_sub(it.sealed_view) <= self.threshold)?.view;
        self.ages.get(&row)?.still_accepts(view, self.threshold).then_some(view)
    }

    /// The peaks and alerts that the history would have if no member had ever sent an update.
    pub fn of_seals_alone(&self) -> Self {
        let mut sealed = self.clone();
        self.sealed_peaks.iter().for_each(|(row, &peak)| sealed.peaks[row.0 as usize] = peak);
        sealed.ages.clone_from(&self.sealed_ages);
        sealed.updated.clear();
        sealed.left_out.clear();
        sealed.disputed.clear();
        sealed
    }

    /// Keeps what [`Self::of_seals_alone`] needs in order to give `sealed` back.
    pub fn keep_beside(&mut self, sealed: Self) {
        let peaks = (0..).map(Row).zip(sealed.peaks);
        self.sealed_peaks = peaks.filter(|&(row, peak)| peak != self.peaks[row.0 as usize]).collect();
        self.sealed_ages = sealed.ages;
    }

    /// Brings `left_out` up to date, once `withdrawn` is the new version's.
    pub fn note_the_left_out(&mut self) {
        let mut rows = std::mem::take(&mut self.left_out);
        rows.extend(self.updated.keys().filter(|row| !self.is_alerted(row.0 as usize)));
        rows.retain(|row| {
            self.withdrawn.holds(row.0 as usize)
                && self.updated.get(row).is_none_or(|it| it.record != Some(false))
        });
        self.left_out = rows;
    }

    pub fn is_alerted(&self, row: usize) -> bool {
        self.ages.get(&Row(row as u32)).is_some_and(|age| !age.has_ended())
    }
}

impl History {
    /// A history in which no customer has been seen, so that nobody can leap.
    pub fn empty(members: usize, rows: usize) -> Self {
        Self::empty_shard(members, 0..rows)
    }

    /// The same, for these rows of a roster.
    pub fn empty_shard(members: usize, shard: Range<usize>) -> Self {
        let (first, rows) = (shard.start, shard.len());
        let (peaks, troughs) = (vec![Steps::MIN; rows], vec![Steps::MAX; trough_rows(&shard)]);
        let (records, withdrawn) = (Records::none(rows), Records::none(rows));
        let (sealed_peaks, ages, sealed_ages, just_ended, cleared, updated) = Default::default();
        Self {
            first,
            members: vec![
                MemberHistory {
                    peaks,
                    sealed_peaks,
                    troughs,
                    threshold: 0,
                    fade: 0,
                    records,
                    withdrawn,
                    on_updates: Records::none(rows),
                    left_out: BTreeSet::new(),
                    disputed: BTreeMap::new(),
                    leaps_heard: BTreeMap::new(),
                    ages,
                    sealed_ages,
                    just_ended,
                    cleared,
                    updated
                };
                members
            ],
        }
    }

    /// Takes in what updates have said since the history was made. The next seal is measured against that too, whether
    /// or not its table contains them, since only the member's word says that it will send them again.
    pub fn take_in(&mut self, member: MemberId, row: Row, trace: Trace) {
        self.raise(member, row, trace.peak);
        let (past, at, view) = (&mut self.members[member.index()], row.0 as usize, trace.view);
        // The alert on a row that was left out is the seal's, which this update has kept from being served.
        if trace.has_record && past.left_out.remove(&row) && past.is_alerted(at) {
            past.ages.remove(&row);
        }
        match past.ages.get_mut(&row).filter(|age| !age.has_ended()) {
            Some(age)
                if trace.is_replay
                    && trace.leaps_again == 0
                    && age.view.saturating_sub(view) <= past.threshold => {}
            _ if trace.is_replay => _ = past.ages.insert(row, Age { versions: 1, view }),
            // An alert does not age while an update has taken its row's place.
            Some(age) if !trace.is_anomaly => age.versions = 1,
            _ => {}
        }
        past.leaps_heard.extend((trace.leaps_again > 0).then_some((row, trace.leaps_again)));
        past.disputed.extend(trace.is_disputed.then_some((row, view)));
        let is_sealed = trace.has_record && past.records.holds(at);
        let record = (trace.has_held && !is_sealed).then_some(trace.has_record);
        if record.is_some() {
            past.records.set(at, false);
            past.withdrawn.set(at, true);
        }
        past.updated.insert(row, Updated { view, sealed_view: trace.sealed_view, record });
    }

    /// Takes in a peak that an update has set.
    pub fn raise(&mut self, member: MemberId, row: Row, peak: Steps) {
        self.members[member.index()].on_updates.set(row.0 as usize, true);
        self.lift(member, row, peak);
    }

    /// Takes in the view of an update that had an `anomaly`, and that the served version has yet to be sent.
    pub fn dispute(&mut self, member: MemberId, row: Row, view: Steps) {
        self.members[member.index()].disputed.entry(row).or_insert(view);
    }

    /// An update that is lost may have set any peak. It is not known to have, so a rollback does not inherit this alert.
    pub fn doubt(&mut self, member: MemberId, row: Row) {
        self.lift(member, row, super::UNKNOWN_PEAK);
        // Any view is a leap from this one, which starts the count of versions again.
        self.members[member.index()].ages.insert(row, Age { versions: 1, view: super::UNKNOWN_PEAK });
    }

    fn lift(&mut self, member: MemberId, row: Row, peak: Steps) {
        let (past, at) = (&mut self.members[member.index()], row.0 as usize);
        if peak > past.peaks[at] {
            past.sealed_peaks.entry(row).or_insert(past.peaks[at]);
            past.peaks[at] = peak;
        }
    }

    /// Takes in the peak of a customer who was on an earlier roster, unless an update has already brought it.
    pub fn take_back(&mut self, member: MemberId, row: Row, peak: Steps) {
        let past = &mut self.members[member.index()];
        if past.peaks[row.0 as usize] == Steps::MIN && !is_afresh(past.threshold) {
            past.peaks[row.0 as usize] = peak;
        }
    }

    /// What the next version keeps of the peak of a customer who has no row here. It fares as it would have in one.
    pub fn faded(&self, member: MemberId, peak: Steps) -> Steps {
        match &self.members[member.index()] {
            past if is_afresh(past.threshold) => Steps::MIN,
            _ if peak == super::UNKNOWN_PEAK => peak,
            past => peak.saturating_sub(past.fade),
        }
    }

    /// Notes that a `replay` on this row was raised under a version that the history knows nothing of, so that no crowd
    /// or overhaul excuses it. Its peak must have been [raised](Self::raise). An alert that has just been cleared stays so.
    pub fn resume(&mut self, member: MemberId, row: Row) {
        let past = &mut self.members[member.index()];
        if !past.is_alerted(row.0 as usize) && !past.cleared.contains(&row) {
            // The next view is a leap from this one, which starts the count of versions again.
            past.ages.insert(row, Age { versions: 1, view: past.peaks[row.0 as usize] });
        }
    }

    /// Ends the member's `replay` and `anomaly` alerts on the rows that are chosen, and returns those that had one.
    pub fn clear_alerts(&mut self, member: MemberId, is_chosen: impl Fn(Row) -> bool) -> Vec<Row> {
        let MemberHistory { ages, peaks, sealed_ages, sealed_peaks, cleared, disputed, .. } =
            &mut self.members[member.index()];
        // An update's anomaly has no age until a seal has kept it up.
        for (&row, &view) in disputed.iter().filter(|(row, _)| is_chosen(**row)) {
            ages.entry(row).or_insert(Age { versions: 1, view });
        }
        for (&row, age) in sealed_ages.iter_mut().filter(|(row, _)| is_chosen(**row)) {
            age.end(sealed_peaks.entry(row).or_insert(peaks[row.0 as usize]));
        }
        let end = |(&row, age): (&Row, &mut Age)| {
            sealed_peaks.entry(row).or_insert(peaks[row.0 as usize]);
            age.end(&mut peaks[row.0 as usize]);
            cleared.insert(row);
            row
        };
        ages.iter_mut().filter(|(row, age)| is_chosen(**row) && !age.has_ended()).map(end).collect()
    }

    /// Forgets that the member ever held the records that it has withdrawn, on the rows that are chosen.
    /// Returns those that had one.
    pub fn clear_withdrawals(&mut self, member: MemberId, is_chosen: impl Fn(Row) -> bool) -> Vec<Row> {
        let MemberHistory { withdrawn, peaks, .. } = &mut self.members[member.index()];
        let rows = (0..peaks.len() as u32).map(Row);
        let rows = Vec::from_iter(rows.filter(|&row| withdrawn.holds(row.0 as usize) && is_chosen(row)));
        rows.iter().for_each(|row| withdrawn.set(row.0 as usize, false));
        rows
    }

    /// What a later run starts from, given a published version's history.
    #[must_use]
    pub fn for_next_run(mut self) -> Self {
        self.members.iter_mut().for_each(|it| it.leaps_heard.clear());
        self
    }

    /// Carries the history over to another membership. For each of its members, `earlier` gives their place
    /// in this history, unless they are new.
    #[must_use]
    pub fn reseated(self, earlier: &[Option<MemberId>]) -> Self {
        let (first, rows) = (self.first, self.rows());
        let mut members: Vec<_> = self.members.into_iter().map(Some).collect();
        let take = |place: &Option<MemberId>| {
            let known = place.and_then(|place| members[place.index()].take());
            known.unwrap_or_else(|| Self::empty_shard(1, rows.clone()).members.remove(0))
        };
        Self { first, members: earlier.iter().map(take).collect() }
    }

    /// Carries the history over to another roster. For each of its rows, `earlier` gives the same
    /// customer's row in this history's roster, if they were on it.
    #[must_use]
    pub fn reordered(self, earlier: &[Option<Row>]) -> Self {
        let mut later = Self::empty(self.members.len(), earlier.len());
        later.take_over(&self, earlier);
        later
    }

    /// Copies what one shard of another roster's history has of this one's customers. For each row here, `earlier` gives
    /// the same customer's row on that roster, if they were on it.
    pub fn take_over(&mut self, from: &Self, earlier: &[Option<Row>]) {
        let theirs = from.rows();
        let within = |(row, earlier): (usize, &Option<Row>)| {
            Some(earlier.as_ref()?.0 as usize)
                .filter(|it| theirs.contains(it))
                .map(|it| (it - from.first, row))
        };
        let mut pairs = Vec::from_iter(earlier.iter().enumerate().filter_map(within));
        pairs.sort_unstable();
        let span = pairs.first().zip(pairs.last()).map_or(0..0, |(first, last)| first.0..last.0 + 1);
        let span = Row(span.start as u32)..Row(span.end as u32);
        let later = |row: &Row| {
            pairs
                .binary_search_by_key(&(row.0 as usize), |pair| pair.0)
                .ok()
                .map(|at| Row(pairs[at].1 as u32))
        };
        self.members.par_iter_mut().zip(&from.members).for_each(|(new, old)| {
            // Every field is named, so that a new one cannot be forgotten. No version is published with any `updated`.
            let MemberHistory {
                peaks,
                sealed_peaks,
                troughs,
                threshold,
                fade,
                records,
                withdrawn,
                on_updates,
                left_out,
                disputed,
                ages,
                sealed_ages,
                just_ended,
                cleared,
                leaps_heard,
                updated: _,
            } = old;
            (new.threshold, new.fade) = (*threshold, *fade);
            for &(was, row) in &pairs {
                new.peaks[row] = peaks[was];
                if let Some((new, &old)) = new.troughs.get_mut(row).zip(troughs.get(was)) {
                    *new = old;
                }
                new.records.set(row, records.holds(was));
                new.withdrawn.set(row, withdrawn.holds(was));
                new.on_updates.set(row, on_updates.holds(was));
            }
            new.sealed_peaks.extend(moved(sealed_peaks.range(span.clone()), later));
            new.disputed.extend(moved(disputed.range(span.clone()), later));
            new.leaps_heard.extend(moved(leaps_heard.range(span.clone()), later));
            new.ages.extend(moved(ages.range(span.clone()), later));
            new.sealed_ages.extend(moved(sealed_ages.range(span.clone()), later));
            new.just_ended.extend(just_ended.range(span.clone()).filter_map(later));
            new.left_out.extend(left_out.range(span.clone()).filter_map(later));
            new.cleared.extend(cleared.range(span.clone()).filter_map(later));
        });
    }

    /// The roster's rows that it is of.
    pub fn rows(&self) -> Range<usize> {
        self.first..self.first + self.members[0].peaks.len()
    }

    pub fn into_bytes(self) -> Vec<u8> {
        let mut writer = Writer::default();
        for (index, member) in self.members.into_iter().enumerate() {
            writer.vector(&format!("{index}.peaks"), &member.peaks);
            writer.vector(&format!("{index}.troughs"), &member.troughs);
            writer.vector(&format!("{index}.threshold"), &[member.threshold]);
            writer.vector(&format!("{index}.fade"), &[member.fade]);
            writer.vector(&format!("{index}.records"), &member.records.0);
            writer.vector(&format!("{index}.withdrawn"), &member.withdrawn.0);
            let rows = member.peaks.len();
            let mut write_ages = |prefix, ages: &BTreeMap<Row, Age>| {
                let values = Vec::from_iter(ages.values().flat_map(|age| [age.versions, age.view]));
                writer.vector(&format!("{index}.{prefix}aged"), &bitmap(ages.keys(), rows).0);
                writer.vector(&format!("{index}.{prefix}ages"), &values);
            };
            write_ages("", &member.ages);
            if member.sealed_ages != member.ages {
                write_ages("sealed_", &member.sealed_ages);
            }
            writer.vector(&format!("{index}.ever_updated"), &member.on_updates.0);
            if !member.just_ended.is_empty() {
                writer.vector(&format!("{index}.just_ended"), &bitmap(member.just_ended.iter(), rows).0);
            }
            if !member.left_out.is_empty() {
                writer.vector(&format!("{index}.left_out"), &bitmap(member.left_out.iter(), rows).0);
            }
            if !member.cleared.is_empty() {
                writer.vector(&format!("{index}.cleared"), &bitmap(member.cleared.iter(), rows).0);
            }
            if !member.updated.is_empty() {
                let entry = |it: &Updated| [it.view, it.sealed_view, it.record.map_or(-1, Steps::from)];
                writer.vector(&format!("{index}.updated"), &bitmap(member.updated.keys(), rows).0);
                writer.vector(
                    &format!("{index}.updates"),
                    &Vec::from_iter(member.updated.values().flat_map(entry)),
                );
            }
            let mut write_by_row = |which, what, by_row: BTreeMap<Row, Steps>| {
                if !by_row.is_empty() {
                    writer.vector(&format!("{index}.{which}"), &bitmap(by_row.keys(), rows).0);
                    writer.vector(&format!("{index}.{what}"), &Vec::from_iter(by_row.into_values()));
                }
            };
            write_by_row("raised", "sealed_peaks", member.sealed_peaks);
            write_by_row("disputed", "disputed_views", member.disputed);
            write_by_row("leapt_again", "leaps_heard", member.leaps_heard);
        }
        writer.finish()
    }

    pub fn from_bytes(bytes: &[u8], members: usize, rows: usize) -> Result<Self, WeightsError> {
        Self::of_shard(bytes, members, 0..rows)
    }

    /// The same, for these rows of a roster.
    pub fn of_shard(bytes: &[u8], members: usize, shard: Range<usize>) -> Result<Self, WeightsError> {
        let (reader, rows) = (Reader::new(bytes)?, shard.len());
        let records = |name: String| reader.vector(&name, Records::bytes(rows)).map(Records);
        let rows_in =
            |set: Records| Vec::from_iter((0..rows as u32).filter(|&row| set.holds(row as usize)).map(Row));
        let read = |index| {
            let read_by_row = |which, what| -> Result<BTreeMap<Row, Steps>, WeightsError> {
                let Ok(rows) = records(format!("{index}.{which}")).map(rows_in) else {
                    return Ok(BTreeMap::new());
                };
                let values = reader.vector(&format!("{index}.{what}"), rows.len())?;
                Ok(rows.into_iter().zip(values).collect())
            };
            let sealed_peaks = read_by_row("raised", "sealed_peaks")?;
            let read_ages = |prefix| -> Result<BTreeMap<_, _>, WeightsError> {
                let aged = rows_in(records(format!("{index}.{prefix}aged"))?);
                let ages = reader.vector(&format!("{index}.{prefix}ages"), 2 * aged.len())?;
                let ages = ages.as_chunks().0.iter().map(|&[versions, view]| Age { versions, view });
                Ok(aged.into_iter().zip(ages).collect())
            };
            let mut updated = BTreeMap::new();
            if let Ok(rows) = records(format!("{index}.updated")).map(rows_in) {
                let entries = reader.vector(&format!("{index}.updates"), 3 * rows.len())?;
                let entry = |&[view, sealed_view, record]: &[Steps; 3]| Updated {
                    sealed_view,
                    view,
                    record: (record >= 0).then_some(record == 1),
                };
                updated.extend(rows.into_iter().zip(entries.as_chunks().0.iter().map(entry)));
            }
            Ok(MemberHistory {
                updated,
                // Release 4 kept only the rows whose peaks an update had raised.
                on_updates: records(format!("{index}.ever_updated"))
                    .unwrap_or_else(|_| bitmap(sealed_peaks.keys(), rows)),
                sealed_peaks,
                disputed: read_by_row("disputed", "disputed_views")?,
                leaps_heard: read_by_row("leapt_again", "leaps_heard")?,
                ages: read_ages("")?,
                just_ended: records(format!("{index}.just_ended")).into_iter().flat_map(rows_in).collect(),
                left_out: records(format!("{index}.left_out")).into_iter().flat_map(rows_in).collect(),
                cleared: records(format!("{index}.cleared")).into_iter().flat_map(rows_in).collect(),
                sealed_ages: read_ages("sealed_").or_else(|_| read_ages(""))?,
                peaks: reader.vector(&format!("{index}.peaks"), rows)?,
                troughs: reader.vector(&format!("{index}.troughs"), trough_rows(&shard))?,
                threshold: reader.vector(&format!("{index}.threshold"), 1)?[0],
                fade: reader.vector(&format!("{index}.fade"), 1)?[0],
                records: records(format!("{index}.records"))?,
                withdrawn: records(format!("{index}.withdrawn"))?,
            })
        };
        Ok(Self { first: shard.start, members: (0..members).map(read).collect::<Result<_, WeightsError>>()? })
    }
}

/// Whether a history with this threshold has forgotten the member's earlier views, as it does in an overhaul.
pub(super) fn is_afresh(threshold: Steps) -> bool {
    threshold == 0
}

fn trough_rows(shard: &Range<usize>) -> usize {
    shard.len().min(TROUGH_ROWS.saturating_sub(shard.start))
}

/// `later` gives each row's place on another roster, if it has one.
fn moved<'a, T: Copy + 'a>(
    by_row: impl Iterator<Item = (&'a Row, &'a T)>,
    later: impl Fn(&Row) -> Option<Row>,
) -> impl Iterator<Item = (Row, T)> {
    by_row.filter_map(move |(row, &it)| Some((later(row)?, it)))
}

fn bitmap<'a>(chosen: impl Iterator<Item = &'a Row>, rows: usize) -> Records {
    let mut bitmap = Records::none(rows);
    chosen.for_each(|row| bitmap.set(row.0 as usize, true));
    bitmap
}

#[test]
fn an_updates_anomaly_can_be_cleared_before_it_is_sealed() {
    let mut history = History::empty_shard(1, 0..2);
    history.members[0].disputed.extend([(Row(0), -90), (Row(1), -90)]);
    assert_eq!(history.clear_alerts(MemberId(0), |row| row == Row(0)), [Row(0)]);
}
