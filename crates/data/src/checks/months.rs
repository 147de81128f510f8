//! Holding each month of a dated history to the month before, by the same tests as a night's table.
//!
//! It follows a sample of customers through the rows that loans would learn from, whichever loans the bank names. A history
//! also shows what a night cannot: whether such a change comes every year, or in most months, and so is in a column's nature.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::discriminant,
    ops::RangeInclusive,
};

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{Change, Finding, Succession, Tolerance};
use crate::{Month, Preprocessing, Profile, profile::Counts, spill::Entry, transpose::transpose};

/// Twice a night's sample, since those who have left or are yet to come take places too.
const CUSTOMERS: usize = 2048;
/// Only so many of the latest are compared.
const MAX_MONTHS: usize = 240;
/// A broken month differs from the one before and from the next, so this allows for two.
const MAX_BREAKS: usize = 4;
/// A season's first month may be a month early or late.
const A_YEAR: RangeInclusive<i32> = 11..=13;

/// The rows of those customers whose IDs hash lowest.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Followed(BTreeMap<u64, Vec<HeldRow>>);

#[derive(Serialize, Deserialize)]
struct HeldRow {
    /// Those whose loans learn from it.
    months: RangeInclusive<Month>,
    #[serde(with = "hex")]
    cells: Vec<u8>,
}

/// How the rows at a month's end differ from those that were there before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Break {
    month: Month,
    finding: Finding,
    /// Whether it comes neither in season nor often.
    is_unusual: bool,
}

impl Followed {
    /// The highest hash that it would still take.
    pub fn highest(&self) -> u64 {
        self.0.keys().next_back().filter(|_| self.0.len() >= CUSTOMERS).copied().unwrap_or(u64::MAX)
    }

    /// Takes rows, each with its customer's hash and the months that it serves.
    pub fn add<'a>(&mut self, rows: impl Iterator<Item = (u64, RangeInclusive<Month>, &'a [u8])>) {
        let mut rows = Vec::from_iter(rows.filter(|(_, months, _)| !months.is_empty()));
        rows.sort_unstable_by_key(|&(customer, ..)| customer);
        for (customer, months, cells) in rows.chunk_by(|a, b| a.0 == b.0).take(CUSTOMERS).flatten() {
            self.0
                .entry(*customer)
                .or_default()
                .push(HeldRow { months: months.clone(), cells: cells.to_vec() });
        }
        self.trim();
    }

    pub fn join(&mut self, other: Self) {
        other.0.into_iter().for_each(|(customer, rows)| self.0.entry(customer).or_default().extend(rows));
        self.trim();
    }

    fn trim(&mut self) {
        while self.0.len() > CUSTOMERS {
            self.0.pop_last();
        }
    }

    /// All that the tests find from each month to the next.
    pub fn breaks(&self, bins: &Preprocessing, tolerance: &Tolerance) -> Vec<Break> {
        let months = BTreeSet::from_iter(self.0.values().flatten().map(|row| *row.months.start()));
        let months = Vec::from_iter(months.into_iter().rev().take(MAX_MONTHS).rev());
        // Dates move on with time.
        let dates = bins.columns().enumerate().filter(|&(at, _)| bins.column(at).has_dates());
        let mut tolerance = tolerance.clone();
        tolerance.volatile.extend(dates.map(|(_, name)| name.into()));
        let step = |pair: &[Month]| {
            let [earlier, now] = [pair[0], pair[1]].map(|month| self.profile(month, bins, &tolerance));
            let mut findings = Succession::under(bins, &earlier, &now).findings();
            findings.retain(|it| can_break_a_month(&it.change, bins, [&earlier, &now]));
            Vec::from_iter(findings.into_iter().map(|finding| (pair[1].plus(-1), finding)))
        };
        let found: Vec<_> = months.par_windows(2).flat_map_iter(step).collect();
        let mut by_column = BTreeMap::<_, Vec<_>>::new();
        found
            .iter()
            .for_each(|(month, it)| by_column.entry(subject(&it.change)).or_default().push((*month, it)));
        // A short history needs some quiet months, to show what is usual.
        let most = MAX_BREAKS.min(months.len() / 2);
        let judge = |own: Vec<(Month, &Finding)>| {
            let is_yearly =
                |month: Month| own.iter().any(|other| A_YEAR.contains(&other.0.since(month).abs()));
            let are_few = own.iter().filter(|(month, it)| it.halts && !is_yearly(*month)).count() <= most;
            let judged = own.iter().map(|&(month, finding)| Break {
                month,
                is_unusual: finding.halts && are_few && !is_yearly(month) && months.len() > 2,
                finding: finding.clone(),
            });
            Vec::from_iter(judged)
        };
        let mut breaks = Vec::from_iter(by_column.into_values().flat_map(judge));
        breaks.sort_by_key(|it| it.month);
        breaks
    }

    /// Of the rows that a loan of this month would learn from.
    fn profile(&self, month: Month, bins: &Preprocessing, tolerance: &Tolerance) -> Profile {
        let (mut entries, mut rows, width) = (Vec::new(), Vec::new(), bins.columns().len());
        for (customer, own) in &self.0 {
            if let Some(row) = own.iter().find(|row| row.months.contains(&month)) {
                let key = charter::CustomerKey(bytemuck::cast([customer.to_be_bytes(); 4]));
                entries.push(Entry::new(key, 0, false));
                rows.push(&row.cells[..]);
            }
        }
        let (mut counts, columns) = (Counts::new(width), transpose(&rows, width));
        counts.add(&entries, &Vec::from_iter(columns.chunks(rows.len().max(1))), &rows.concat());
        // A row with no value counts, or a table of one column could lose it all and seem only to have fewer customers.
        Profile { customers: rows.len() as u64, ..Profile::of(bins, &counts, tolerance.clone()) }
    }
}

/// Findings with the same subject are about one column, or about the number of rows, or about whose they are.
fn subject(change: &Change) -> (Option<&str>, bool) {
    (change.column(), *change == Change::FewerCustomers)
}

/// A figure that is the same for everyone, such as a rate of interest, can only move all at once. Categories that the bins
/// lack are found in the history as a whole.
fn can_break_a_month(change: &Change, bins: &Preprocessing, months: [&Profile; 2]) -> bool {
    let at = change.column().and_then(|name| bins.columns().position(|it| it == name));
    match (change, at) {
        (Change::NewCategories(_), _) => false,
        (Change::FewerValues(_), _) | (_, None) => true,
        (_, Some(at)) => months.iter().any(|it| it.columns[at].varies),
    }
}

impl Profile {
    /// The unusual months of a dated history, but for those that the served version's had too, which have been accepted.
    pub(super) fn broken_months(&self, earlier: Option<&Self>) -> Vec<Finding> {
        let is_known = |new: &Break| {
            let (now, olds) = (&new.finding.change, earlier.into_iter().flat_map(|it| &it.breaks));
            olds.filter(|old| old.month == new.month && subject(&old.finding.change) == subject(now))
                .any(|old| old.finding.halts || discriminant(&old.finding.change) == discriminant(now))
        };
        let finding = |it: &Break| Finding {
            change: Change::InMonth(it.month, it.finding.change.clone().into()),
            // A customer who is absent from a snapshot has no record then, which misleads no tower.
            halts: it.finding.change != Change::FewerCustomers,
        };
        self.breaks.iter().filter(|it| it.is_unusual && !is_known(it)).map(finding).collect()
    }
}
