//! Whether a column that is [presumed](super::Notation::is_presumed) to have a decimal point really has one.
//!
//! Online spreadsheets put commas between cells in every locale, so `1.250` may be 1250 there too. The cells are read
//! with a point as they come, and are judged once the file has ended, since any row may show the mark.

use serde::{Deserialize, Serialize};

use super::{Cells, Numbers, notation::has_two_meanings};

/// What some consecutive cells of one column have shown.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Points {
    /// By a cell such as `12.5`.
    is_shown: bool,
    /// Whether some number has no point. A program that writes `1.250` for 1.25 would have given it three decimals too.
    has_bare_number: bool,
    /// The row of the first cell like `1.250`.
    first_doubtful: Option<u64>,
    /// The row of the first cell with two meanings whose presumed one is unlike the column's known numbers.
    first_unlikely: Option<u64>,
}

impl Points {
    /// `is_unlikely` is given the number that a cell with two meanings was read as, and whether that cell has a point.
    pub fn add(
        &mut self,
        (cells, numbers): (&Cells, &Numbers),
        first_row: u64,
        is_unlikely: impl Fn(f64, bool) -> bool,
    ) {
        let Some(text) = cells.text().filter(|_| cells.notation().is_presumed && !self.is_shown) else {
            return;
        };
        let mut filled =
            (0..cells.len()).filter(|&at| numbers.values[at].is_finite() && !numbers.is_time(at));
        if memchr::memchr2(b'.', b',', text.value_data()).is_none() {
            self.has_bare_number |= filled.next().is_some();
            return;
        }
        for at in filled {
            let (cell, row) = (text.value(at), Some(first_row + at as u64));
            let (has_point, is_doubtful) = (cell.contains(&b'.'), has_two_meanings(cell));
            if has_point && !is_doubtful {
                if cells.notation().cannot_be_shown {
                    continue;
                }
                self.is_shown = true;
                return;
            }
            self.has_bare_number |= !has_point;
            self.first_doubtful = self.first_doubtful.or(row.filter(|_| has_point));
            if self.first_unlikely.is_none() && is_doubtful && is_unlikely(numbers.values[at], has_point) {
                self.first_unlikely = row;
            }
        }
    }

    /// The position of the first cell that would be refused if it came alone.
    pub fn first_unlikely(
        (cells, numbers): (&Cells, &Numbers),
        is_unlikely: impl Fn(f64, bool) -> bool,
    ) -> Option<usize> {
        let text = cells.text().filter(|_| cells.notation().is_presumed)?;
        let is_refused = |(at, cell): (usize, Option<&[u8]>)| {
            cell.is_some_and(|cell| {
                has_two_meanings(cell) && is_unlikely(numbers.values[at], cell.contains(&b'.'))
            })
        };
        text.iter().enumerate().position(is_refused)
    }

    /// What the reader of some later rows begins from.
    pub fn fork(self) -> Self {
        Self { is_shown: self.is_shown, ..Self::default() }
    }

    pub fn join(&mut self, next: Self) {
        self.is_shown |= next.is_shown;
        self.has_bare_number |= next.has_bare_number;
        self.first_doubtful = self.first_doubtful.or(next.first_doubtful);
        self.first_unlikely = self.first_unlikely.or(next.first_unlikely);
    }

    /// Once the file has ended, the row of a cell that must be refused. A few rows may have `1.250` beside `3` by chance,
    /// so that counts only if the column `may_have_thousands`.
    pub fn ambiguous_row(self, may_have_thousands: impl FnOnce() -> bool) -> Option<u64> {
        let beside_bare = || self.first_doubtful.filter(|_| self.has_bare_number && may_have_thousands());
        self.first_unlikely.or_else(beside_bare).filter(|_| !self.is_shown)
    }
}
