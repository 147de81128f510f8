//! What a row takes over from another version, or from entries that are lost.

use charter::{MemberId, Row};

use super::{Marks, Watch, count_leap};
use crate::alerts::{Steps, UNKNOWN_PEAK};

/// How a version differs from the one whose peaks it takes over.
#[derive(Clone, Copy)]
pub struct Switch {
    /// Its history was made from that one's, which is not so after a rollback or a loss of entries.
    pub is_successor: bool,
    /// The member's towers are not the same in the two.
    pub other_towers: bool,
}

/// What a row takes over. A member sends a new version only its latest rows, and not those that it leapt from.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Inherited {
    pub peak: Steps,
    /// If this version's history has ended an alert on the row, that was an earlier alert.
    pub outlasts_ending: bool,
    /// A `replay` may have been raised on it already, so no threshold that updates have lifted counts for it.
    pub is_raised: bool,
    /// This version's history has not heard of the latest leap, so the alert's count of versions starts again.
    pub has_leapt_again: bool,
    /// The row has an `anomaly`, which stays for as long as the other members dispute its view.
    pub is_disputed: bool,
    pub bearing: Bearing,
}

/// How a peak bears on its row. Entries store these numbers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Bearing {
    /// The row that the member has sent is judged by it.
    OnUpdate = 0,
    /// The member has sent this version no such row, so its sealed one is judged, as an update would be.
    OnSeal = 1,
    /// The true peak is lost, and this one stands in for it.
    Doubt = 2,
    /// The true peaks have turned up, so the row goes back to what it would have had without the doubt.
    EndOfDoubt = 3,
}

impl Bearing {
    pub fn from_number(number: u32) -> Option<Self> {
        [Self::OnUpdate, Self::OnSeal, Self::Doubt, Self::EndOfDoubt]
            .into_iter()
            .find(|&it| it as u32 == number)
    }
}

impl Inherited {
    pub const DOUBT: Self = Self::recalled(UNKNOWN_PEAK, Bearing::Doubt);

    /// A peak of which nothing else is known, so it may have had an alert.
    pub const fn recalled(peak: Steps, bearing: Bearing) -> Self {
        Self {
            peak,
            outlasts_ending: true,
            is_raised: true,
            has_leapt_again: false,
            is_disputed: false,
            bearing,
        }
    }
}

/// What a row that is in doubt would have otherwise.
pub struct Undoubted {
    pub(super) peak: Steps,
    threshold: Steps,
    came_raised: bool,
}

impl Watch {
    /// What a row that has just been updated takes over from the same member and customer under an earlier version.
    pub fn inheritance(
        &self,
        (id, row): (MemberId, Row),
        (earlier, their_id, their_row): (&Self, MemberId, Row),
        switch: Switch,
    ) -> Option<Inherited> {
        let (ours, theirs) = (&self.pasts[id.index()], &earlier.pasts[their_id.index()]);
        let at = their_row.0 as usize;
        // An added customer has no history, so only a peak says that the member has held a record of them.
        let is_withdrawn = theirs.held.holds(at) && !theirs.records.holds(at);
        let if_withdrawn = || (is_withdrawn && self.is_added(row)).then(|| earlier.peak(their_id, their_row));
        let is_disputed = earlier.disputed_view(their_id, their_row).is_some() && !self.has_accepted(id, row);
        let peak = earlier.leapt_from(their_id, their_row).or_else(if_withdrawn);
        let mut peak = peak.or(is_disputed.then_some(Steps::MIN))?;
        // Other towers see an unchanged row differently, and no seal shows that of an added customer. The bank cannot
        // tell whether the row is unchanged, so the peak follows the view only as far as honest views are known to move.
        let is_raised = earlier.findings(their_row).replay.contains(their_id);
        if switch.other_towers && earlier.is_added(their_row) && !is_raised {
            let before = earlier.marks(their_id.index(), their_row).view;
            let drift = before.saturating_sub(self.marks(id.index(), row).view);
            peak = peak.saturating_sub(drift.clamp(0, ours.threshold.sealed.max(theirs.threshold.sealed)));
        }
        let heard = ours.leaps_heard.get(&row).filter(|_| switch.is_successor);
        let has_leapt_again =
            is_raised && theirs.leaps_again.get(&their_row).is_some_and(|it| Some(it) != heard);
        // The earlier version began with every other ending, so a peak that it has must have come after that.
        let outlasts_ending = has_leapt_again || !(switch.is_successor && ours.just_ended.contains(&row));
        let bearing = Bearing::OnUpdate;
        let inherited = Inherited { peak, outlasts_ending, is_raised, has_leapt_again, is_disputed, bearing };
        // No update makes an unknown peak, so it cannot have come after the ending.
        (outlasts_ending || peak != UNKNOWN_PEAK).then_some(inherited)
    }

    /// The same for a sealed row, whose customer was added to the earlier version. The member answered that from its old
    /// table, so it has no update to send this version, whose history may be from before the answer.
    pub fn inheritance_of_seal(
        &self,
        (id, row): (MemberId, Row),
        theirs @ (earlier, _, their_row): (&Self, MemberId, Row),
        switch: Switch,
    ) -> Option<Inherited> {
        let is_settled = self.sealed(row.0 as usize)?.replay.contains(id)
            || self.pasts[id.index()].ended.contains_key(&row)
            || self.pasts[id.index()].left_out.contains(&row);
        if !switch.is_successor || !earlier.is_added(their_row) || self.is_changed(id, row) || is_settled {
            return None;
        }
        let inherited = self.inheritance((id, row), theirs, switch)?;
        (inherited.peak > self.peak(id, row)).then_some(Inherited { bearing: Bearing::OnSeal, ..inherited })
    }

    /// What a row takes over of a peak that it is owed, once its member has caught up and so has nothing more to send.
    /// Rises that came after a leap may be sent again with it or before it. So a peak that is no higher than the row's own
    /// still counts, if only a lifted threshold hides the fall.
    pub fn settlement(&self, id: MemberId, row: Row, peak: Steps) -> Option<Inherited> {
        let is_sent = self.is_changed(id, row) || self.pasts[id.index()].withheld.contains(&row);
        let bearing = if is_sent { Bearing::OnUpdate } else { Bearing::OnSeal };
        let has_a_row = is_sent || self.serves_the_seal(id, row);
        let (past, Marks { view, peak: present }) = (&self.pasts[id.index()], self.marks(id.index(), row));
        let is_hidden = self.is_changed(id, row)
            && !self.has_fallen(id, row)
            && peak > view
            && present.saturating_sub(view) > past.threshold.sealed
            && !self.keeps_its_excuse(id, row);
        (has_a_row && peak > present || is_hidden).then_some(Inherited::recalled(peak, bearing))
    }

    /// What an added customer's row takes over of the peak that they left an earlier version with. Other towers are allowed
    /// as much as [`Self::inheritance`] allows them at most.
    pub fn on_return(&self, id: MemberId, row: Row, peak: Steps, other_towers: bool) -> Option<Inherited> {
        let past = &self.pasts[id.index()];
        let peak = if other_towers { peak.saturating_sub(past.threshold.sealed) } else { peak };
        let counts =
            self.is_added(row) && self.is_changed(id, row) && !past.is_afresh && peak > self.peak(id, row);
        counts.then_some(Inherited { is_raised: false, ..Inherited::recalled(peak, Bearing::OnUpdate) })
    }

    /// A run lets a seal set no peak if it expects an accepted update in its place. These are the seals for which none has
    /// come from a member that has caught up. They are served, so they set their peaks after all.
    pub fn seals_without_a_peak(&self, id: MemberId) -> impl Iterator<Item = (Row, Inherited)> {
        let rows = self.pasts[id.index()].ended.keys().filter(move |&&row| self.serves_the_seal(id, row));
        rows.filter_map(move |&row| {
            let inherited = self.settlement(id, row, self.marks(id.index(), row).view)?;
            Some((row, Inherited { is_raised: false, ..inherited }))
        })
    }

    /// The view of an update that has an `anomaly` of its own.
    pub fn disputed_view(&self, id: MemberId, row: Row) -> Option<Steps> {
        let at = row.0 as usize;
        let is_sent = self.is_changed(id, row) && self.pasts[id.index()].records.holds(at);
        (is_sent && self.is_disputed(id.index(), at, &self.all_marks(row)))
            .then(|| self.marks(id.index(), row).view)
    }

    /// The views of earlier versions' updates, whose `anomaly` this version's seals keep up.
    pub fn sealed_disputes(&self, id: MemberId) -> impl Iterator<Item = (Row, Steps)> {
        self.pasts[id.index()].sealed_disputes.iter().map(|(&row, &view)| (row, view))
    }

    /// What an update takes over of the `anomaly` that it had in entries that are lost, or under a version that is gone.
    pub fn dispute(&self, id: MemberId, row: Row) -> Option<Inherited> {
        let nothing = Inherited::recalled(Steps::MIN, Bearing::OnUpdate);
        let is_sent = self.is_changed(id, row) && self.pasts[id.index()].records.holds(row.0 as usize);
        (is_sent && !self.has_accepted(id, row)).then_some(Inherited {
            is_raised: false,
            is_disputed: true,
            ..nothing
        })
    }

    /// The peak that a row which is in doubt would have otherwise.
    pub fn undoubted_peak(&self, id: MemberId, row: Row) -> Option<Steps> {
        self.pasts[id.index()].doubted.get(&row).map(|it| it.peak)
    }

    /// What takes each of the member's rows out of doubt.
    pub fn ends_of_doubt(&self, id: MemberId) -> impl Iterator<Item = (Row, Inherited)> {
        let doubted = self.pasts[id.index()].doubted.iter();
        doubted.map(|(&row, it)| (row, Inherited::recalled(it.peak, Bearing::EndOfDoubt)))
    }

    fn serves_the_seal(&self, id: MemberId, row: Row) -> bool {
        let past = &self.pasts[id.index()];
        let is_absent = self.is_added(row) || past.withheld.contains(&row) || past.left_out.contains(&row);
        !is_absent && !self.is_changed(id, row)
    }

    /// Whether an alert on the row's present view has ended.
    pub(super) fn has_accepted(&self, id: MemberId, row: Row) -> bool {
        let (past, view) = (&self.pasts[id.index()], self.marks(id.index(), row).view);
        past.ended.get(&row).is_some_and(|age| age.still_accepts(view, past.threshold.sealed))
    }

    /// Takes any of those over, unless that alert has ended in this version.
    pub fn inherit(&mut self, id: MemberId, row: Row, inherited: Inherited) {
        let Inherited { peak, outlasts_ending, is_raised, has_leapt_again, is_disputed, bearing } = inherited;
        let (Marks { view, peak: present }, at) = (self.marks(id.index(), row), row.0 as usize);
        let (is_added, counts) = (self.is_added(row), outlasts_ending || !self.has_accepted(id, row));
        let past = &mut self.pasts[id.index()];
        match bearing {
            Bearing::OnUpdate => {}
            Bearing::OnSeal => {
                past.changed.set(at, true);
                past.peaked.set(at, true);
            }
            Bearing::Doubt => {
                let threshold = past.fallen.get(&row).copied().unwrap_or(past.threshold.now);
                let came_raised = past.came_raised.contains(&row);
                past.doubted.entry(row).or_insert(Undoubted { peak: present, threshold, came_raised });
            }
            Bearing::EndOfDoubt => return self.end_doubt(id, row),
        }
        if is_added {
            past.held.set(at, true);
            past.peaked.set(at, true);
        }
        if !counts {
            return;
        }
        if let Some(undoubted) = past.doubted.get_mut(&row).filter(|_| bearing != Bearing::Doubt) {
            undoubted.peak = undoubted.peak.max(peak);
            undoubted.came_raised |= is_raised;
        }
        past.moved.insert(row, Marks { view, peak: peak.max(present) });
        if is_raised {
            past.came_raised.insert(row);
            past.departed.set(at, true);
        }
        if has_leapt_again {
            count_leap(&mut past.leaps_again, row);
        }
        if is_disputed {
            past.came_disputed.entry(row).or_insert(view);
        }
        self.judge_fall(id, row, is_raised);
    }

    fn end_doubt(&mut self, id: MemberId, row: Row) {
        let (view, is_added) = (self.marks(id.index(), row).view, self.is_added(row));
        let past = &mut self.pasts[id.index()];
        let Some(Undoubted { peak, threshold, came_raised }) = past.doubted.remove(&row) else { return };
        past.moved.insert(row, Marks { view, peak });
        past.fallen.insert(row, threshold);
        if !came_raised {
            past.came_raised.remove(&row);
        }
        if is_added && peak == Steps::MIN {
            past.held.set(row.0 as usize, false);
            past.peaked.set(row.0 as usize, false);
        }
        self.judge_fall(id, row, came_raised);
    }
}
