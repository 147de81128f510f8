//! Loss: more than `max_loss` of a table's rows, or of a column's values, have gone.

use std::collections::HashSet;

use super::{Change, Column, Finding, Succession, change::expected_part};
use crate::Kind;

/// This many rows or values may go from any table, however small.
const FEW: u64 = 16;

/// Finds that the table has shrunk. New customers make up for those who have left, so churn is no loss.
pub(super) fn of_rows(it: &Succession) -> Option<Finding> {
    let (earlier, now) = (it.earlier.profile, it.now.profile);
    // The log may hold withdrawals that the earlier table had already, or of customers whom it never had. Its sample shows
    // how many of those who have really gone were withdrawn.
    let withdrawn = HashSet::<_>::from_iter(it.withdrawn.iter().map(|customer| customer.prefix()));
    let gone = Vec::from_iter(earlier.cohort.missing_from(&now.cohort));
    let excused = gone.iter().filter(|customer| withdrawn.contains(customer)).count() as u64;
    let fewer = earlier.customers.saturating_sub(now.customers);
    let lost = fewer - fewer * excused / gone.len().max(1) as u64;
    is_too_many(it, lost, earlier.customers).then(|| Change::FewerCustomers.halting())
}

pub(super) fn of_values(it: &Succession, column: &Column) -> Option<Finding> {
    let before = (column.earlier.present, it.earlier.profile.customers);
    has_fallen(it, before, (column.now.present, it.now.profile.customers))
        .then(|| Change::FewerValues(column.name()).halting())
}

/// Finds a column of numbers that has turned into categories, or the reverse.
pub(super) fn of_kind(it: &Succession, column: &Column) -> Option<Finding> {
    let (before, now) = (column.earlier.kind, column.now.kind);
    // Bins from before release 5.0.0 took many dates and amounts for categories, so the file need not have changed.
    let is_read_better = before == Kind::Categories && it.earlier.bins.has_whole_ids.is_none();
    (before != now && ![before, now].contains(&Kind::Nothing) && !is_read_better)
        .then(|| Change::OtherKind { column: column.name(), before, now }.halting())
}

/// Whether a part of a whole has lost more than `max_loss` and chance allow. Each is given as `(part, whole)`.
pub(super) fn has_fallen(it: &Succession, before: (u64, u64), (now, whole_now): (u64, u64)) -> bool {
    let expected = expected_part(before, whole_now);
    let lost = expected.saturating_sub(now);
    // Five standard deviations of a binomial count, since other customers may have a value each night.
    let variance = expected * before.1.saturating_sub(before.0) / before.1.max(1);
    lost > (25 * variance).isqrt() && is_too_many(it, lost, expected)
}

fn is_too_many(it: &Succession, lost: u64, of: u64) -> bool {
    lost > FEW && lost as f64 > it.tolerance().max_loss() * of as f64
}
