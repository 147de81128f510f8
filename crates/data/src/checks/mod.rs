//! Noticing a table that can be read but is broken. Four tests compare its [`Profile`] with an earlier one:
//!
//! - [range]: values lie far beyond any that the model was trained on.
//! - [loss]: rows, or a column's values, have gone.
//! - [identity]: rows do not resemble the same customers' last ones.
//! - [shift]: a column's distribution has moved.
//!
//! [months] applies them within a dated history, and seeks a hundredfold change of [unit] and an [odd_month] there.
//!
//! A [`Change`] is told to the bank, so it names a column but gives no value of it, and no count either. A profile
//! covers the member's whole file: if it covered the roster, the bank could ask about one customer's cells.

mod change;
mod history;
mod identity;
mod loss;
mod months;
mod odd_month;
mod range;
mod shift;
mod unit;

use std::collections::{BTreeSet, HashMap};

use charter::CustomerKey;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

pub use self::{
    change::{Change, Fall, Finding},
    history::Tables,
    months::RawMonths,
    range::Far,
};
pub(crate) use self::{
    months::{Break, Followed},
    range::Limits,
};
use crate::{
    Kind, Preprocessing, Profile,
    preprocessing::{Cohort, Pairs},
    profile::ColumnProfile,
};

/// What a table's owner has said is usual in it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Tolerance {
    /// The columns whose distribution may move.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub volatile: BTreeSet<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_loss: Option<f64>,
}

impl Tolerance {
    /// The share of a table's rows, or of a column's values, that may go at once.
    pub fn max_loss(&self) -> f64 {
        self.max_loss.unwrap_or(0.1)
    }

    /// Adds the other's volatile columns, and its `max_loss` if this states none.
    pub fn extend(&mut self, other: &Self) {
        self.volatile.extend(other.volatile.iter().cloned());
        self.max_loss = self.max_loss.or(other.max_loss);
    }

    pub(crate) fn is_default(&self) -> bool {
        *self == Self::default()
    }

    fn is_volatile(&self, column: &str) -> bool {
        self.volatile.iter().any(|it| charter::column_key(it) == charter::column_key(column))
    }
}

/// A profile, with the bins that made its cells.
#[derive(Clone, Copy)]
pub struct Snapshot<'a> {
    pub profile: &'a Profile,
    pub bins: &'a Preprocessing,
}

/// A table beside an earlier one.
#[derive(Clone, Copy)]
pub struct Succession<'a> {
    pub earlier: Snapshot<'a>,
    pub now: Snapshot<'a>,
    /// Whether the bins were fitted to the newer table itself. A new unit or new names then do no harm, provided that
    /// they are new in every row, and in whatever else the bins are used on.
    pub is_refitted: bool,
    /// Customers whom the member has withdrawn, and who are therefore not lost.
    pub withdrawn: &'a [CustomerKey],
}

/// A column that is in both tables.
struct Column<'a> {
    earlier: &'a ColumnProfile,
    now: &'a ColumnProfile,
    /// Its place in the newer table's bins.
    at: usize,
    pairs: Pairs,
    is_volatile: bool,
}

impl<'a> Succession<'a> {
    /// A pair of tables that the same bins have read, and from which nobody was withdrawn.
    pub fn under(bins: &'a Preprocessing, earlier: &'a Profile, now: &'a Profile) -> Self {
        let [earlier, now] = [earlier, now].map(|profile| Snapshot { profile, bins });
        Self { earlier, now, is_refitted: false, withdrawn: &[] }
    }

    /// What all four tests find, with the findings that halt a run first. A column draws one halt at most.
    pub fn findings(&self) -> Vec<Finding> {
        let columns = self.columns();
        let of_rows = [loss::of_rows(self), identity::of_rows(self, &columns)];
        let of_columns = self.findings_in(&columns);
        let mut findings = Vec::from_iter(of_rows.into_iter().flatten().chain(of_columns));
        findings.sort_by_key(|finding| !finding.halts);
        findings
    }

    /// The findings without the tests of whole rows, for a table that may be a selection of its customers.
    pub fn findings_in_columns(&self) -> Vec<Finding> {
        self.findings_in(&self.columns())
    }

    /// Whether the table has fewer customers than chance explains, be that allowed or not.
    pub fn has_shrunk(&self) -> bool {
        Fall::of(self.earlier.profile.customers, self.now.profile.customers).is_some()
    }

    /// Whether the test for lost rows fails, which is the only case in which [`Self::withdrawn`] matters.
    pub fn has_lost_rows(&self) -> bool {
        loss::of_rows(self).is_some()
    }

    /// The newer profile as the next table should find it: with how far its columns usually resemble their last values.
    pub fn remembered(&self) -> Profile {
        let mut profile = self.now.profile.clone();
        for (at, usual) in identity::usual_after(self, &self.columns()) {
            let column = &mut profile.columns[at];
            [column.usual_resemblance, column.movers_resemblance] = usual;
        }
        profile
    }

    /// The columns of amounts whose distribution has moved as far as halts a run. Dates and categories move on with time.
    pub fn shifted_amounts(&self) -> BTreeSet<String> {
        let shifted = self.shifted().into_iter().filter(|it| self.now.bins.column(it.at).has_amounts());
        shifted.map(|it| it.now.name.clone()).collect()
    }

    fn shifted(&self) -> Vec<Column<'a>> {
        let mut columns = self.columns();
        columns.retain(|it| !it.is_volatile && shift::has_moved_as_a_whole(self, it));
        columns
    }

    fn findings_in(&self, columns: &[Column]) -> Vec<Finding> {
        let is_gone = |old: &&ColumnProfile| columns.iter().all(|it| it.now.name != old.name);
        let gone = self.earlier.profile.columns.iter().filter(is_gone);
        let gone = gone.map(|it| Change::ColumnGone(it.name.clone()).halting());
        let tests =
            [loss::of_kind, loss::of_values, range::of_categories, shift::of_column, range::of_numbers];
        let gravest = |column: &Column| {
            let found = tests.iter().filter_map(|test| test(self, column));
            found.min_by_key(|finding| !finding.halts)
        };
        // A column that new bins leave out has lost nothing in the file.
        let read = columns.iter().filter(|it| !self.now.bins.column(it.at).is_left_out);
        let mut findings = Vec::from_iter(gone.chain(read.clone().filter_map(gravest)));
        for column in read.filter(|it| it.earlier.varies && !it.now.varies && it.now.present > 1) {
            let change = Change::Constant(column.name());
            if !column.is_volatile && findings.iter().all(|it| it.change != change) {
                findings.push(change.warning());
            }
        }
        findings
    }

    fn columns(&self) -> Vec<Column<'a>> {
        let (earlier, now) = (self.earlier, self.now);
        let rows = Cohort::in_both(&earlier.profile.cohort, &now.profile.cohort);
        let places =
            HashMap::<_, _>::from_iter(earlier.profile.columns.iter().map(|it| it.name.as_str()).zip(0..));
        let column = |(at, new): (usize, &'a ColumnProfile)| {
            let old_at = *places.get(new.name.as_str())?;
            Some(Column {
                earlier: &earlier.profile.columns[old_at],
                now: new,
                at,
                pairs: Pairs::of(&rows, (earlier.bins, old_at), (now.bins, at)),
                is_volatile: self.tolerance().is_volatile(&new.name),
            })
        };
        now.profile.columns.par_iter().enumerate().filter_map(column).collect()
    }

    /// How many of the sampled customers who are in both tables have another cell in some column, and how many are in both.
    fn changed_rows(&self) -> (usize, usize) {
        let rows = Cohort::in_both(&self.earlier.profile.cohort, &self.now.profile.cohort);
        (self.now.bins.count_changed(self.earlier.bins, &rows), rows.len())
    }

    fn tolerance(&self) -> &Tolerance {
        &self.now.profile.tolerance
    }
}

impl Column<'_> {
    fn name(&self) -> String {
        self.now.name.clone()
    }

    fn has_numbers(&self) -> bool {
        self.now.kind == Kind::Numbers
    }
}
