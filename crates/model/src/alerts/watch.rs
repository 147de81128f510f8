//! Alerts on the rows that change between versions.
//!
//! A member's alerts on a customer are the sealed ones until it changes that customer's row. From then on they
//! follow from the nightly tests, and are worked out again whenever any member changes the row.

use std::collections::{BTreeMap, BTreeSet};

use charter::{MemberId, MemberSet, Row};

use super::{
    Alerts, ByMember, Examined, History, Records, Trace,
    favourites::Safest,
    history::MemberHistory,
    leaps::{Threshold, is_leap},
    lifetime::Age,
    others_view,
    own_head::Steps,
};
use crate::{Heads, Layout};

/// What it takes to examine updates to one version: about 26 bytes a customer, with five members.
pub struct Watch {
    heads: Heads,
    sealed: Vec<u8>,
    /// Their views and records are kept up to date.
    members: Vec<Examined>,
    pasts: Vec<Past>,
}

/// How a version differs from the one whose peaks it takes over.
#[derive(Clone, Copy)]
pub struct Switch {
    /// Its history was made from that one's, which is not so after a rollback or a loss of entries.
    pub is_successor: bool,
    /// The member's towers are not the same in the two.
    pub other_towers: bool,
}

/// A peak that a row takes over. A member sends a new version only its latest rows, and not those that it leapt from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Inherited {
    pub peak: Steps,
    /// If this version's history has ended an alert on the row, that was an earlier alert.
    pub outlasts_ending: bool,
}

struct Past {
    peaks: Vec<Steps>,
    /// The records that the member has ever held.
    held: Records,
    /// The alerts that have ended, with the views that were accepted.
    ended: BTreeMap<Row, Age>,
    /// Those of them that this version's own run ended.
    just_ended: BTreeSet<Row>,
    changed: Records,
    /// The rows of the roster that updates to earlier versions had changed.
    ever_updated: Records,
    /// The sealed view of each changed row, and whether it had a record.
    as_sealed: BTreeMap<Row, (Steps, bool)>,
    /// The rows in which an update has set a peak, which the next history may never hear of.
    peaked: Records,
    outlying: Records,
    threshold: Threshold,
    safest: Safest,
}

impl Watch {
    /// `members` are the examined seals, whose records are replaced here, and `sealed` is the version's alerts. With
    /// no history, leaps are measured from the seals, and records are read from those alerts.
    pub fn new(heads: Heads, mut members: Vec<Examined>, sealed: Vec<u8>, history: Option<History>) -> Self {
        let (count, rows, layout) = (members.len(), members[0].views.len(), heads.layout());
        let history = history.unwrap_or_else(|| {
            let mut history = History::empty(count, rows);
            for (id, (past, member)) in layout.members().iter().zip(history.members.iter_mut().zip(&members))
            {
                let is_held = |row| {
                    sealed_at(layout, &sealed, row).is_some_and(|it| layout.record_rule().is_held(it, id))
                };
                (past.peaks, past.records) = (member.views.clone(), Records::from_fn(rows, is_held));
            }
            history
        });
        let past = |(member, history): (&mut Examined, MemberHistory)| {
            let MemberHistory {
                peaks, threshold, records, withdrawn, ever_updated, ages, just_ended, ..
            } = history;
            let held = Records::from_fn(rows, |row| records.holds(row) || withdrawn.holds(row));
            member.records = records;
            Past {
                peaks,
                held,
                ended: ages.into_iter().filter(|(_, age)| age.has_ended()).collect(),
                just_ended,
                changed: Records::none(rows),
                ever_updated,
                as_sealed: BTreeMap::new(),
                peaked: Records::none(rows),
                outlying: Records::none(rows),
                threshold: Threshold::new(threshold, member, count),
                safest: Safest::among(&member.views, count),
            }
        };
        let pasts = members.iter_mut().zip(history.members).map(past).collect();
        Self { heads, sealed, members, pasts }
    }

    /// The version's roster, and the customers who have been added since.
    pub fn rows(&self) -> usize {
        self.members[0].views.len()
    }

    /// Makes room for a new customer, of whom no member has said anything yet.
    pub fn add_row(&mut self) {
        let row = self.rows();
        for (member, past) in self.members.iter_mut().zip(&mut self.pasts) {
            member.views.push(0);
            past.peaks.push(Steps::MIN);
            for bitmap in
                [&mut member.records, &mut past.held, &mut past.changed, &mut past.peaked, &mut past.outlying]
            {
                bitmap.set(row, false);
            }
        }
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
        let outliers = self.members[id.index()].boundary.outliers(embeddings);
        for (at, (&row, view)) in rows.iter().zip(views).enumerate() {
            self.set(id, row, (view, has_record(at)), outliers.binary_search(&at).is_ok());
        }
    }

    /// The member's sealed embedding counts again. That is an update like any other, so it may be a leap.
    pub fn restore(&mut self, id: MemberId, row: Row) {
        if let Some(&sealed) = self.pasts[id.index()].as_sealed.get(&row) {
            self.set(id, row, sealed, false);
        }
    }

    fn set(&mut self, id: MemberId, row: Row, (view, has_record): (Steps, bool), is_outlying: bool) {
        let (is_added, at) = (self.is_added(row), row.0 as usize);
        let (member, past) = (&mut self.members[id.index()], &mut self.pasts[id.index()]);
        if !is_added && !past.changed.holds(at) {
            past.as_sealed.insert(row, (member.views[at], member.records.holds(at)));
        }
        member.views[at] = view;
        member.records.set(at, has_record);
        past.held.set(at, has_record || past.held.holds(at));
        past.changed.set(at, true);
        past.outlying.set(at, is_outlying);
        let peak = &mut past.peaks[at];
        // Only a new peak counts as a rise, so that moving one row up and down lifts no threshold.
        if *peak != Steps::MIN {
            past.threshold.note_rise(view.saturating_sub(*peak));
        }
        // A member that does not know a new customer yet has no view to leap from.
        if past.held.holds(at) && view > *peak {
            *peak = view;
            past.peaked.set(at, true);
        }
    }

    fn is_added(&self, row: Row) -> bool {
        self.sealed(row.0 as usize).is_none()
    }

    fn sealed(&self, row: usize) -> Option<Alerts> {
        sealed_at(self.heads.layout(), &self.sealed, row)
    }

    /// The riskiest view that the member has had of the row.
    pub fn peak(&self, id: MemberId, row: Row) -> Steps {
        self.pasts[id.index()].peaks[row.0 as usize]
    }

    /// The peak that the member has fallen from, if the row has a `replay`, or may get one from an update's peak.
    pub fn leapt_from(&self, id: MemberId, row: Row) -> Option<Steps> {
        let (past, at) = (&self.pasts[id.index()], row.0 as usize);
        // No history has a customer who is on no roster, and the next version may be sent a table's row in its place.
        let may_leap = past.peaked.holds(at)
            && (self.is_added(row) || past.peaks[at] > self.members[id.index()].views[at]);
        (may_leap || self.alerts(row).replay.contains(id)).then_some(past.peaks[at])
    }

    /// The same, for every row that has one and that the member may send again. A rollback forgets what only seals have said.
    pub fn all_leapt_from(&self, id: MemberId) -> impl Iterator<Item = (Row, Steps)> {
        let Past { changed, ever_updated, .. } = &self.pasts[id.index()];
        let may_have = move |&at: &usize| {
            changed.holds(at)
                || self.sealed(at).is_some_and(|it| it.replay.contains(id) && ever_updated.holds(at))
        };
        let rows = (0..self.rows()).filter(may_have).map(|at| Row(at as u32));
        rows.filter_map(move |row| Some((row, self.leapt_from(id, row)?)))
    }

    /// What a row that has just been updated takes over from the same member and customer under an earlier version.
    pub fn inheritance(
        &self,
        (id, row): (MemberId, Row),
        (earlier, their_id, their_row): (&Self, MemberId, Row),
        switch: Switch,
    ) -> Option<Inherited> {
        let (ours, theirs) = (&self.pasts[id.index()], &earlier.pasts[their_id.index()]);
        let mut peak = earlier.leapt_from(their_id, their_row)?;
        // Other towers see an unchanged row differently, and no seal shows that of an added customer. The bank cannot
        // tell whether the row is unchanged, so the peak follows the view only as far as honest views are known to move.
        let is_alerted = || earlier.alerts(their_row).replay.contains(their_id);
        if switch.other_towers && earlier.is_added(their_row) && !is_alerted() {
            let before = earlier.members[their_id.index()].views[their_row.0 as usize];
            let drift = before.saturating_sub(self.members[id.index()].views[row.0 as usize]);
            peak = peak.saturating_sub(drift.clamp(0, ours.threshold.sealed.max(theirs.threshold.sealed)));
        }
        // The earlier version began with every other ending, so a peak that it has must have come after that.
        let outlasts_ending = !(switch.is_successor && ours.just_ended.contains(&row));
        Some(Inherited { peak, outlasts_ending })
    }

    /// Takes over what [`Self::inheritance`] gave, unless that alert has ended in this version.
    pub fn inherit(&mut self, id: MemberId, row: Row, Inherited { peak, outlasts_ending }: Inherited) {
        let (past, at) = (&mut self.pasts[id.index()], row.0 as usize);
        let view = self.members[id.index()].views[at];
        let is_accepted =
            past.ended.get(&row).is_some_and(|age| age.still_accepts(view, past.threshold.sealed));
        if outlasts_ending || !is_accepted {
            past.peaks[at] = peak.max(past.peaks[at]);
        }
    }

    pub fn is_changed(&self, id: MemberId, row: Row) -> bool {
        self.pasts[id.index()].changed.holds(row.0 as usize)
    }

    /// What the member's updates have said of each row that they changed, for [`History::take_in`].
    pub fn traces(&self, id: MemberId) -> impl Iterator<Item = (Row, Trace)> {
        let (member, past) = (&self.members[id.index()], &self.pasts[id.index()]);
        (0..self.rows()).filter(|&at| past.changed.holds(at)).map(move |at| {
            let Alerts { replay, anomaly, .. } = self.alerts(Row(at as u32));
            let trace = Trace {
                peak: past.peaks[at],
                view: member.views[at],
                is_replay: replay.contains(id),
                is_anomaly: anomaly.contains(id),
                has_record: member.records.holds(at),
                has_held: past.held.holds(at),
            };
            (Row(at as u32), trace)
        })
    }

    pub fn alerts(&self, row: Row) -> Alerts {
        let (row, count) = (row.0 as usize, self.members.len());
        let sealed = self.sealed(row);
        let mut alerts = sealed.unwrap_or_default();
        let those = |is: &dyn Fn(usize) -> bool| -> MemberSet {
            (0..count).filter(|&at| is(at)).map(|at| MemberId(at as u8)).collect()
        };
        let changed = those(&|at| self.pasts[at].changed.holds(row));
        let falls = ByMember::from_fn(count, |at| {
            self.pasts[at].peaks[row].saturating_sub(self.members[at].views[row]).max(0)
        });
        alerts.replay = those(&|at| {
            let (member, Threshold { sealed, now, .. }) = (MemberId(at as u8), &self.pasts[at].threshold);
            // A member that lifts its threshold does not thereby end an alert that was sealed.
            let (was_raised, borne_out) = (alerts.replay.contains(member), falls.middle_of_others(at)[1]);
            match changed.contains(member) {
                true => is_leap(falls.steps[at], borne_out, if was_raised { *sealed } else { *now }),
                false => was_raised,
            }
        });
        // The seal's test looks at whole bands of customers, which one row cannot repeat. So its finding stands.
        alerts.anomaly = those(&|at| {
            let (member, past) = (MemberId(at as u8), &self.pasts[at]);
            let is_disputed =
                || past.safest.is_disputed(self.members[at].views[row], others_view(&self.members, at, row));
            alerts.anomaly.contains(member)
                || changed.contains(member) && (past.outlying.holds(row) || is_disputed())
        });

        let holders = those(&|at| self.members[at].records.holds(row));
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

fn sealed_at(layout: &Layout, sealed: &[u8], row: usize) -> Option<Alerts> {
    sealed.chunks_exact(layout.alert_bytes()).nth(row).map(Alerts::from_bytes)
}
