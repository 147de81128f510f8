//! Which positions the store has lost, and which of those a repair has made up for.

use crate::segment::{Entry, Loss, Mark};

#[derive(Clone, Default)]
pub struct Losses {
    /// It spans all that is lost and not repaired.
    pub open: Option<Loss>,
    /// The position of the latest repair.
    pub repaired: u64,
    /// What a journal has put back since then, if anything.
    pub recovered: Option<Loss>,
    /// The parts of `open`.
    unrepaired: Vec<Loss>,
    /// What the repairs have named. A hole that opens later, outside all of these, is a new loss.
    excused: Vec<Loss>,
    /// What only a table makes up for. No version that starts before one of these ever passes it.
    in_table: Vec<Loss>,
    /// What repairs have left to a table, even if a journal has put it back since.
    once_in_table: Vec<Loss>,
    /// The position of each repair, and the first that it stood for.
    repairs: Vec<(u64, Option<u64>)>,
}

impl Losses {
    /// Whether repairs have made up for every one of these positions.
    pub fn is_repaired(&self, loss: Loss) -> bool {
        self.excused.iter().any(|range| range.first <= loss.first && loss.last <= range.last)
    }

    /// Whether a table at this position may be newer than some files of a repair that comes now, and older than others.
    /// Those are all since the backup, so they include what a journal has put back just before the open loss.
    pub fn would_straddle(&self, table: u64) -> bool {
        self.open.is_some_and(|open| {
            let recovered = self.recovered.filter(|it| it.last + 1 >= open.first);
            (recovered.map_or(open.first, |it| it.first.min(open.first))..open.last).contains(&table)
        })
    }

    /// Whether a repair has left any of these positions to the member's table.
    pub fn is_left_to_table(&self, loss: Loss) -> bool {
        self.in_table.iter().any(|range| range.within(loss.first, loss.last).is_some())
    }

    /// The first position that the files of a repair may go back to, if one of them stands at this position.
    pub(crate) fn first_repaired_by(&self, position: u64) -> Option<u64> {
        let repair = self.repairs.iter().find(|&&(mark, _)| mark > position);
        repair.map_or_else(|| self.first_since_backup(self.open), |&(_, first)| first)
    }

    /// A repair has all since the backup, which includes what a journal has put back just before the loss.
    pub(crate) fn first_since_backup(&self, lost: Option<Loss>) -> Option<u64> {
        let first = lost?.first;
        Some(self.recovered.filter(|it| it.last + 1 >= first).map_or(first, |it| it.first.min(first)))
    }

    /// It changes with each repair, and whenever a journal puts back what was left to a table.
    pub fn mending(&self) -> (u64, u64) {
        (self.repaired, self.in_table.iter().map(|range| range.last + 1 - range.first).sum())
    }

    /// Whether a version that has moved from `start` to `cursor` may have made the erasure at this position, and then
    /// have taken a return that the log now lacks, even if a repair has made up for it.
    pub fn may_hide_return(&self, erased: u64, start: u64, cursor: u64) -> bool {
        // The version may have been made while the log lacked the erasure too.
        let was_away = self.once_in_table.iter().any(|range| range.contains(erased));
        let first = if was_away { erased.max(start + 1) } else { erased };
        let mut ranges = self.unrepaired.iter().chain(&self.excused).chain(&self.in_table);
        cursor > start && ranges.any(|range| range.within(first, cursor).is_some())
    }

    /// The ranges between these two positions that no version can have passed without their entries.
    pub(crate) fn impassable_within(&self, first: u64, last: u64) -> Vec<Loss> {
        let mut ranges = self.open_within(first, last);
        self.in_table.iter().filter_map(|it| it.within(first, last)).for_each(|it| it.add_to(&mut ranges));
        ranges
    }

    /// The ranges between these two positions that are lost and not repaired.
    pub(crate) fn open_within(&self, first: u64, last: u64) -> Vec<Loss> {
        self.unrepaired.iter().filter_map(|range| range.within(first, last)).collect()
    }

    pub(crate) fn note(&mut self, entry: &Entry) {
        if let Some(Mark::Replaced(ranges) | Mark::InTable(ranges)) = &entry.mark {
            // A journal may have put back some of what the repair named.
            let lost = self.open.into_iter().chain(Loss::spanning(ranges)).min_by_key(|it| it.first);
            self.repairs.push((entry.position, self.first_since_backup(lost)));
        }
        match &entry.mark {
            None | Some(Mark::Renewed(_)) => return,
            Some(Mark::Recovered(loss)) => self.recovered = Some(*loss),
            Some(Mark::LostFrom(first)) => {
                Loss { first: *first, last: entry.position }.add_to(&mut self.unrepaired)
            }
            Some(Mark::Repaired) => self.excuse(&[Loss { first: 0, last: entry.position }], entry.position),
            Some(Mark::Replaced(ranges)) => self.excuse(ranges, entry.position),
            Some(Mark::InTable(ranges)) => {
                (self.repaired, self.recovered) = (entry.position, None);
                ranges.iter().for_each(|range| range.add_to(&mut self.once_in_table));
                for range in Vec::from_iter(ranges.iter().flat_map(|it| self.open_within(it.first, it.last)))
                {
                    range.take_from(&mut self.unrepaired);
                    range.add_to(&mut self.in_table);
                }
            }
        }
        self.open = Loss::spanning(&self.unrepaired);
    }

    fn excuse(&mut self, ranges: &[Loss], position: u64) {
        (self.repaired, self.recovered) = (position, None);
        for range in ranges {
            range.take_from(&mut self.unrepaired);
            range.add_to(&mut self.excused);
        }
    }
}

/// A list of ranges is kept in rising order, and no two of them touch.
impl Loss {
    pub(crate) fn spanning(ranges: &[Self]) -> Option<Self> {
        Some(Self { first: ranges.first()?.first, last: ranges.last()?.last })
    }

    pub(crate) fn contains(self, position: u64) -> bool {
        self.first <= position && position <= self.last
    }

    pub(crate) fn within(self, first: u64, last: u64) -> Option<Self> {
        Some(Self { first: self.first.max(first), last: self.last.min(last) })
            .filter(|it| it.first <= it.last)
    }

    pub(crate) fn add_to(mut self, ranges: &mut Vec<Self>) {
        let from = ranges.partition_point(|range| range.last + 1 < self.first);
        let to = ranges.partition_point(|range| range.first <= self.last + 1);
        if let Some(joined) = Self::spanning(&ranges[from..to]) {
            self = Self { first: self.first.min(joined.first), last: self.last.max(joined.last) };
        }
        ranges.splice(from..to, [self]);
    }

    pub(crate) fn take_from(self, ranges: &mut Vec<Self>) {
        let from = ranges.partition_point(|range| range.last < self.first);
        let to = ranges.partition_point(|range| range.first <= self.last);
        let Some(cut) = Self::spanning(&ranges[from..to]) else { return };
        let before = self.first.checked_sub(1).and_then(|last| cut.within(0, last));
        ranges.splice(from..to, before.into_iter().chain(cut.within(self.last + 1, u64::MAX)));
    }
}
