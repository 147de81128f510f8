//! Holding each month of a dated history to the month before, by the same tests as a night's table.
//!
//! It follows a sample of customers through the rows that loans would learn from, whichever loans the bank names. A history
//! also shows what a night cannot: whether such a change comes every year, or in most months, and so is in a column's nature.
//! A hundredfold change is neither.

use std::{
    collections::{BTreeMap, BTreeSet},
    mem::discriminant,
    ops::RangeInclusive,
};

use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{Change, Finding, Succession, Tolerance, identity, odd_month, unit};
use crate::{
    Binned, Calendar, MISSING, Month, Preprocessing, Profile, Span,
    profile::Counts,
    source::dated::{customers_part, period_in},
    spill::Entry,
    transpose::transpose,
};

/// How many customers are followed. It is twice a night's sample, since some have left or are yet to come.
const CUSTOMERS: usize = 2048;
/// Only this many of the latest months are compared.
const MAX_MONTHS: usize = 240;
/// A column that changes in more months than this does so by nature. A broken month counts twice, coming and going.
const MAX_BREAKS: usize = 4;
/// How many months apart two changes are seasonal. A season may begin a month early or late.
const A_YEAR: RangeInclusive<i32> = 11..=13;
/// Months are compared if they are no further apart than this many of the history's usual gaps.
const MAX_GAPS: f64 = 3.0;
/// For so many months after it begins, a sum or a count may still grow by a large part of itself.
const YOUNG: i32 = 3;
/// Rows that usually resemble their last ones less than this may seem shuffled by chance.
const STEADY: f64 = 0.5;
/// A month in which a column has lost less than this share of its usual values only draws a warning, since a payment
/// holiday or a late supplier truly leaves them empty.
const GRAVE_LOSS: f64 = 0.2;

/// A sample of a dated history: the customers whose IDs hash lowest, by that hash, with the last of their rows to begin
/// in each month.
#[derive(Default, Serialize, Deserialize)]
pub(crate) struct Followed(BTreeMap<u64, BTreeMap<Month, HeldRow>>);

#[derive(Serialize, Deserialize)]
struct HeldRow {
    span: Span,
    #[serde(with = "hex")]
    cells: Vec<u8>,
}

/// How the rows at a month's end differ from those that were there before it.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Break {
    month: Month,
    finding: Finding,
    /// Whether the change comes neither every year nor in many months.
    is_unusual: bool,
    /// Whether it has an ordinary explanation, so that even an unusual one only draws a warning.
    #[serde(default)]
    may_be_honest: bool,
}

/// What the tests find from one month's end to the next.
struct Step {
    month: Month,
    findings: Vec<Finding>,
    /// The highest resemblance that any column has to its last values.
    resemblance: f64,
    /// For each column afterwards: the share of the rows that have a value, and whether those differ.
    filled: Vec<f64>,
    varies: Vec<bool>,
}

impl Step {
    /// Whether the history's `steps` suggest an ordinary reason for a change in this one.
    fn may_be_honest(
        &self,
        change: &Change,
        steps: &[Self],
        (bins, tolerance): (&Preprocessing, &Tolerance),
    ) -> bool {
        let may_be_a_season = steps.iter().all(|it| it.month.since(self.month).abs() < 12);
        match (change, place_of(change, bins)) {
            (Change::SwappedForAMonth, _) => may_be_a_season,
            // A customer who is absent from a snapshot has no record then, which misleads no tower.
            (Change::FewerCustomers, _) => true,
            (_, None) => {
                let usual = median(steps.iter().map(|it| it.resemblance));
                usual < STEADY || self.resemblance > 0.75 * usual
            }
            // The month before may have been the odd one, as when a bonus is null for the rest of the year.
            (Change::FewerValues(_), Some(at)) => {
                let usual = median(steps.iter().map(|it| it.filled[at]));
                usual == 0.0 || self.filled[at] > (1.0 - GRAVE_LOSS.max(tolerance.max_loss())) * usual
            }
            (_, Some(at)) => {
                let began = steps.iter().find(|it| it.varies[at]);
                may_be_a_season || began.is_some_and(|it| self.month.since(it.month) < YOUNG)
            }
        }
    }
}

/// The median: the higher of two middle numbers, and 0 if there are none.
fn median(numbers: impl Iterator<Item = f64>) -> f64 {
    let mut numbers = Vec::from_iter(numbers);
    numbers.sort_by(f64::total_cmp);
    numbers.get(numbers.len() / 2).copied().unwrap_or_default()
}

/// Takes a column's place and its two resemblances for each month in which it changed. Gives each column's medians, in
/// percent, if it has changed too often for broken months to decide that.
fn usual_resemblances(changes: impl Iterator<Item = (usize, [f64; 2])>) -> Vec<(usize, [u8; 2])> {
    let mut by_column = BTreeMap::<_, Vec<_>>::new();
    changes.for_each(|(at, found)| by_column.entry(at).or_default().push(found));
    let often = by_column.into_iter().filter(|(_, own)| own.len() > MAX_BREAKS);
    often
        .map(|(at, own)| (at, [0, 1].map(|of| (100.0 * median(own.iter().map(|it| it[of]))) as u8)))
        .collect()
}

fn place_of(change: &Change, bins: &Preprocessing) -> Option<usize> {
    change.column().and_then(|name| bins.columns().position(|it| it == name))
}

impl Followed {
    /// The highest hash of a customer that the sample would still take.
    pub fn highest(&self) -> u64 {
        self.0.keys().next_back().filter(|_| self.0.len() >= CUSTOMERS).copied().unwrap_or(u64::MAX)
    }

    /// Takes rows, each with its customer's hash.
    pub fn add<'a>(&mut self, rows: impl Iterator<Item = (u64, Span, &'a [u8])>) {
        let mut rows = Vec::from_iter(rows.filter(|(_, span, _)| span.from < span.end));
        rows.sort_unstable_by_key(|&(customer, ..)| customer);
        for &(customer, span, cells) in rows.chunk_by(|a, b| a.0 == b.0).take(CUSTOMERS).flatten() {
            self.keep(customer, HeldRow { span, cells: cells.to_vec() });
        }
        self.trim();
    }

    pub fn join(&mut self, other: Self) {
        for (customer, rows) in other.0 {
            rows.into_values().for_each(|row| self.keep(customer, row));
        }
        self.trim();
    }

    fn keep(&mut self, customer: u64, row: HeldRow) {
        let (own, month) = (self.0.entry(customer).or_default(), Month::of(row.span.from));
        if own.get(&month).is_none_or(|kept| kept.span < row.span) {
            own.insert(month, row);
        }
    }

    /// Whether nobody's row ever changes.
    pub fn is_still(&self) -> bool {
        let is_still = |own: &BTreeMap<Month, HeldRow>| {
            own.values().zip(own.values().skip(1)).all(|(row, next)| row.cells == next.cells)
        };
        !self.0.is_empty() && self.0.values().all(is_still)
    }

    fn trim(&mut self) {
        while self.0.len() > CUSTOMERS {
            self.0.pop_last();
        }
    }

    /// The latest months that follow one in which some row begins.
    fn months(&self) -> Vec<Month> {
        let months = BTreeSet::from_iter(self.0.values().flat_map(BTreeMap::keys).map(|it| it.plus(1)));
        months.into_iter().rev().take(MAX_MONTHS).rev().collect()
    }

    /// Whether, in most months, a column goes forward for most of the customers who have it.
    fn moves_on(&self, at: usize, months: &[Month]) -> bool {
        let goes_forward = |pair: &&[Month]| {
            let cells = self.rows_in([pair[0], pair[1]]).into_iter().map(|it| it.map(|row| row[at]));
            let cells = Vec::from_iter(cells.filter(|it| !it.contains(&MISSING)));
            2 * cells.iter().filter(|[before, now]| now > before).count() > cells.len()
        };
        2 * months.windows(2).filter(goes_forward).count() > months.windows(2).len()
    }

    /// All that the tests find from each month to the next.
    pub fn breaks(&self, bins: &Preprocessing, tolerance: &Tolerance) -> Vec<Break> {
        let months = self.months();
        let dates = bins.columns().enumerate().filter(|&(at, _)| {
            bins.column(at).has_dates() || bins.column(at).reads_as_times() && self.moves_on(at, &months)
        });
        let mut tolerance = tolerance.clone();
        tolerance.volatile.extend(dates.map(|(_, name)| name.into()));
        // Much may change honestly across a gap, as when only the ends of the older years were kept.
        let gap = |pair: &[Month]| f64::from(pair[1].since(pair[0]));
        let widest = MAX_GAPS * median(months.windows(2).map(gap));
        let pairs = Vec::from_iter(months.windows(2).filter(|pair| gap(pair) <= widest));
        let profiles = |pair: &[Month]| [pair[0], pair[1]].map(|month| self.profile(month, bins, &tolerance));
        let survey = |pair: &&[Month]| {
            let [earlier, now] = profiles(pair);
            identity::survey(&Succession::under(bins, &earlier, &now))
        };
        let (best, changed): (Vec<_>, Vec<_>) = pairs.par_iter().map(survey).unzip();
        let usual = usual_resemblances(changed.into_iter().flatten());
        let amounts = Vec::from_iter((0..bins.columns().len()).map(|at| bins.amounts(at)));
        let step = |(pair, resemblance): (&&[Month], f64)| {
            let [mut earlier, now] = profiles(pair);
            for &(at, usual) in &usual {
                let column = &mut earlier.columns[at];
                [column.usual_resemblance, column.movers_resemblance] = usual.map(Some);
            }
            let mut findings = Succession::under(bins, &earlier, &now).findings();
            findings.retain(|it| can_break_a_month(&it.change, bins, [&earlier, &now]));
            let next = pairs.iter().find(|it| it[0] == pair[1]).map(|it| it[1]);
            for change in self.oddities(([pair[0], pair[1]], next), (bins, &amounts), &tolerance) {
                if !findings.iter().any(|it| it.halts && subject(&it.change) == subject(&change)) {
                    findings.retain(|it| subject(&it.change) != subject(&change));
                    findings.push(change.halting());
                }
            }
            Step {
                month: pair[1].plus(-1),
                findings,
                resemblance,
                filled: now.columns.iter().map(|it| it.present as f64 / now.customers as f64).collect(),
                varies: now.columns.iter().map(|it| it.varies).collect(),
            }
        };
        let steps: Vec<_> = pairs.par_iter().zip(best).map(step).collect();
        let mut by_column = BTreeMap::<_, Vec<_>>::new();
        for step in &steps {
            step.findings
                .iter()
                .for_each(|it| by_column.entry(subject(&it.change)).or_default().push((step, it)));
        }
        // A short history needs some quiet months, to show what is usual.
        let most = MAX_BREAKS.min(months.len() / 2);
        let judge = |own: Vec<(&Step, &Finding)>| {
            let is_yearly =
                |step: &Step| own.iter().any(|other| A_YEAR.contains(&other.0.month.since(step.month).abs()));
            let may_be_honest =
                |step: &Step, it: &Finding| step.may_be_honest(&it.change, &steps, (bins, &tolerance));
            // However often a column loses a few of its values, it does not lose many by nature.
            let counts = |&&(step, it): &&(&Step, &Finding)| {
                it.halts
                    && !is_yearly(step)
                    && !(matches!(it.change, Change::FewerValues(_)) && may_be_honest(step, it))
            };
            let are_few = own.iter().filter(counts).count() <= most;
            let judged = own.iter().map(|&(step, finding)| Break {
                month: step.month,
                is_unusual: finding.halts && are_few && !is_yearly(step) && months.len() > 2,
                may_be_honest: may_be_honest(step, finding),
                finding: finding.clone(),
            });
            Vec::from_iter(judged)
        };
        let mut breaks = self.changes_of_unit(&months, bins);
        let is_new =
            |it: &Break| breaks.iter().all(|unit| unit.month != it.month || unit.subject() != it.subject());
        breaks.extend(Vec::from_iter(by_column.into_values().flat_map(judge).filter(is_new)));
        breaks.sort_by_key(|it| it.month);
        breaks
    }

    /// The rows of the customers who have one for a loan of each of these months.
    fn rows_in<const N: usize>(&self, months: [Month; N]) -> Vec<[&[u8]; N]> {
        let rows = self.0.values().map(|own| months.map(|month| row_of(own, month)));
        rows.filter(|it| !it.contains(&None)).map(|it| it.map(Option::unwrap_or_default)).collect()
    }

    /// The [signs](odd_month) that the second of a `pair` of months is broken in part. `amounts` has each column's.
    fn oddities(
        &self,
        (pair, next): ([Month; 2], Option<Month>),
        (bins, amounts): (&Preprocessing, &[Option<[f64; 256]>]),
        tolerance: &Tolerance,
    ) -> Vec<Change> {
        let pairs = self.rows_in(pair);
        let triples = next.map(|next| self.rows_in([pair[0], pair[1], next])).unwrap_or_default();
        let (mut changes, mut swapped) = (Vec::new(), 0);
        for (at, name) in
            bins.columns().enumerate().filter(|it| bins.has_a_unit(it.0) && !tolerance.is_volatile(it.1))
        {
            swapped += usize::from(odd_month::are_swapped_for_a_month(
                triples.iter().map(|it| it.map(|row| row[at])),
            ));
            let cells = pairs.iter().map(|it| it.map(|row| row[at]));
            if amounts[at].as_ref().is_some_and(|amounts| odd_month::is_out_of_scale(cells, amounts)) {
                changes.push(Change::OutOfScale(name.into()));
            }
        }
        // A shuffle moves whole rows. In one column, payments may just have slipped.
        changes.extend((swapped > 1).then_some(Change::SwappedForAMonth));
        changes
    }

    /// The hundredfold changes between any two of these months that follow each other. Nothing excuses one.
    fn changes_of_unit(&self, months: &[Month], bins: &Preprocessing) -> Vec<Break> {
        let columns = bins.columns().enumerate().filter_map(|(at, name)| Some((at, name, bins.amounts(at)?)));
        let columns = Vec::from_iter(columns);
        let find = |pair: &[Month]| {
            let rows = self.rows_in([pair[0], pair[1]]);
            let changed = columns.iter().filter(|(at, _, amounts)| {
                unit::has_changed_hundredfold(rows.iter().map(|both| both.map(|row| row[*at])), amounts)
            });
            Vec::from_iter(changed.map(|&(_, name, _)| Break {
                month: pair[1].plus(-1),
                finding: Change::Hundredfold(name.into()).halting(),
                is_unusual: true,
                may_be_honest: false,
            }))
        };
        months.par_windows(2).flat_map_iter(find).collect()
    }

    /// The profile of the sampled rows that a loan of this month would learn from.
    fn profile(&self, month: Month, bins: &Preprocessing, tolerance: &Tolerance) -> Profile {
        let (mut entries, mut rows, width) = (Vec::new(), Vec::new(), bins.columns().len());
        for (customer, own) in &self.0 {
            if let Some(row) = row_of(own, month) {
                let key = charter::CustomerKey(bytemuck::cast([customer.to_be_bytes(); 4]));
                entries.push(Entry::new(key, 0, false));
                rows.push(row);
            }
        }
        let (mut counts, columns) = (Counts::new(width), transpose(&rows, width));
        counts.add(&entries, &Vec::from_iter(columns.chunks(rows.len().max(1))), &rows.concat());
        // A row with no value counts, or a table of one column could lose it all and seem only to have fewer customers.
        Profile { customers: rows.len() as u64, ..Profile::of(bins, &counts, tolerance.clone()) }
    }
}

/// Compares the months of a raw history, since its grades would hide a broken column from the trainer.
#[derive(Default)]
pub struct RawMonths(Followed);

impl RawMonths {
    pub fn add(&mut self, binned: &Binned, calendar: &Calendar, bins: &Preprocessing) {
        let highest = self.0.highest();
        let rows = binned.keys().iter().zip(binned.cells.chunks(bins.columns().len().max(1)));
        let live =
            rows.zip(&binned.periods).filter(|it| it.1.is_some_and(|it| !it.is_deletion())).map(|it| it.0);
        let rows = live.filter(|(key, _)| customers_part(key) <= highest);
        self.0.add(rows.map(|(key, cells)| (customers_part(key), calendar.span(period_in(key)), cells)));
    }

    /// What a trainer would find in them.
    pub fn findings(&self, bins: &Preprocessing, tolerance: &Tolerance) -> Vec<Finding> {
        self.0.breaks(bins, tolerance).iter().filter(|it| it.is_unusual).map(Break::in_its_month).collect()
    }
}

/// The cells that a customer's loan of this month would learn from.
fn row_of(own: &BTreeMap<Month, HeldRow>, month: Month) -> Option<&[u8]> {
    let (&latest, row) = own.range(..month).next_back()?;
    let spans = own.range(latest..).take(2).map(|(_, row)| row.span);
    Span::holding(spans, month.start()).map(|_| &row.cells[..])
}

/// What a finding is about: one column, or the number of rows, or whose rows they are.
fn subject(change: &Change) -> (Option<&str>, bool) {
    (change.column(), *change == Change::FewerCustomers)
}

/// Whether a change counts between two months. It does not for a figure that is the same for everyone, such as a rate
/// of interest, which can only move all at once. New categories are sought in the history as a whole.
fn can_break_a_month(change: &Change, bins: &Preprocessing, months: [&Profile; 2]) -> bool {
    match (change, place_of(change, bins)) {
        (Change::NewCategories(_), _) => false,
        (Change::FewerValues(_), _) | (_, None) => true,
        (_, Some(at)) => months.iter().any(|it| it.columns[at].varies),
    }
}

impl Break {
    fn in_its_month(&self) -> Finding {
        Finding {
            change: Change::InMonth(self.month, self.finding.change.clone().into()),
            halts: !self.may_be_honest,
        }
    }

    fn subject(&self) -> (Option<&str>, bool) {
        subject(&self.finding.change)
    }

    /// Whether a version that had this break has thereby accepted the other. One that passed unasked has not accepted a
    /// change of unit, or a grave loss.
    fn covers(&self, other: &Self) -> bool {
        let is_alike = discriminant(&self.finding.change) == discriminant(&other.finding.change);
        let is_grave = matches!(other.finding.change, Change::Hundredfold(_) | Change::FewerValues(_));
        self.month == other.month
            && self.subject() == other.subject()
            && match is_grave && !other.may_be_honest {
                true => self.finding.halts && !self.may_be_honest && (self.is_unusual || is_alike),
                false => self.finding.halts || is_alike,
            }
    }
}

impl Profile {
    /// The unusual months of a dated history, but for those that the served version's had too, which have been accepted.
    pub(super) fn broken_months(&self, earlier: Option<&Self>) -> Vec<Finding> {
        let is_known = |new: &Break| earlier.is_some_and(|it| it.breaks.iter().any(|old| old.covers(new)));
        self.breaks.iter().filter(|it| it.is_unusual && !is_known(it)).map(Break::in_its_month).collect()
    }

    /// Keeps the accepted months that this run has not found. Other bins or another sample may find them again.
    pub(super) fn keep_accepted_months(&mut self, earlier: &Self) {
        let is_missed = |old: &&Break| {
            old.finding.halts && !self.breaks.iter().any(|new| new.covers(old) && new.finding.halts)
        };
        let missed = earlier.breaks.iter().filter(is_missed);
        let missed = Vec::from_iter(missed.map(|old| Break { is_unusual: false, ..old.clone() }));
        self.breaks.extend(missed);
    }
}
