//! The bank's table of loans, from which a dated history takes its rows and its labels.

use std::collections::BTreeMap;

use charter::{CustomerKey, Row};
use chrono::Datelike;
use rayon::prelude::*;

use super::{
    Batch, Description, Source,
    dated::{Loans, moments},
    description::{Dates, is_toml},
    find_columns,
};
use crate::{
    CustomerList, CustomerListBuilder, DataError, LABEL_COLUMN, LoanTerms, Moment, Month, Problem, Roster,
};

/// A month's loans count as all made by this day, since a month may end in days on which nobody lends.
const LAST_LENDING_DAY: u32 = 28;
/// A month with fewer than the usual loans divided by this does not count for the table's latest date.
const STRAY_MONTH: usize = 10;

/// The loans that have a label and have matured, in a roster's order, and each customer's from the first on.
pub struct LoanBook {
    source: Source,
    loans: Vec<Loan>,
    /// The customer in each row of the table, whether its loan counts or not.
    borrowers: CustomerList,
    /// The latest date of the table, by which the loans' ages go.
    pub latest: Moment,
    /// How many loans are too young to count.
    pub young: usize,
}

struct Loan {
    customer: CustomerKey,
    began: Moment,
    /// A hash of its ID.
    id: u128,
    /// Its row in the table, from 0.
    line: u32,
    label: Option<bool>,
}

impl LoanBook {
    /// Reads the loans that the description of the bank's history names, if it does. `open` opens a table wherever it is.
    pub fn read(
        history: &Description,
        open: impl Fn(Description) -> Result<Source, DataError>,
    ) -> Result<Option<Self>, DataError> {
        let Some(terms) = &history.loans else { return Ok(None) };
        let source = match is_toml(&terms.source) {
            true => open(Description::at(&terms.source)?)?,
            false => match open(history.lent_to(terms)) {
                Err(error) if error.is_bad_input() && history.id.is_some() => {
                    open(Description { id: None, ..history.lent_to(terms) }).map_err(|_| error)?
                }
                opened => opened?,
            },
        };
        let (mut loans, borrowers) = every_loan(&source, terms)?;
        let latest = latest_date(&loans).ok_or_else(|| source.error(Problem::Empty))?;
        let (last, listed) = (last_matured(latest, terms.matures_months), loans.len());
        // The age alone decides. Members see which loans count, so an early default must not bring one in.
        loans.retain(|loan| Month::of(loan.began) <= last);
        if loans.is_empty() {
            let (latest, months) = (latest.date().to_string(), terms.matures_months);
            return Err(source.error(Problem::NoneMatured { latest, months }));
        }
        let young = listed - loans.len();
        loans.retain(|loan| loan.label.is_some());
        loans.par_sort_unstable_by_key(|loan| (loan.customer, loan.began, loan.id));
        Ok(Some(Self { source, loans, borrowers, latest, young }))
    }

    pub fn source(&self) -> &Source {
        &self.source
    }

    /// Takes out every loan of some customers.
    pub fn leave_out(&mut self, is_left_out: impl Fn(&CustomerKey) -> bool) {
        self.loans.retain(|loan| !is_left_out(&loan.customer));
    }

    /// Each loan's customer and month.
    pub fn matured(&self) -> impl ExactSizeIterator<Item = (CustomerKey, Month)> {
        self.loans.iter().map(|loan| (loan.customer, Month::of(loan.began)))
    }

    /// Each loan's customer, for a [roster of loans](Roster::of_stored).
    pub fn customers(&self) -> CustomerList {
        self.loans.iter().map(|loan| self.borrowers.customer(Row(loan.line))).collect()
    }

    pub fn labels(&self) -> Vec<Option<bool>> {
        self.loans.iter().map(|loan| loan.label).collect()
    }

    /// Each loan's application fields and product.
    pub fn terms(&self, fields: &[String], products: &[String]) -> Result<LoanTerms, DataError> {
        let mut rows = vec![None; self.borrowers.len()];
        (0..).zip(&self.loans).for_each(|(row, loan)| rows[loan.line as usize] = Some(Row(row)));
        let rows_of = |batch: &Batch| {
            let lines = (0..batch.ids.keys.len()).map(|at| batch.row_number(at) as usize - 1);
            lines.map(|line| rows.get(line).copied().flatten()).collect()
        };
        LoanTerms::read_rows(&self.source, (fields, products), self.loans.len(), rows_of)
    }
}

impl Description {
    /// The description of a table of loans that has none: as much of the history's as holds for any of the bank's
    /// tables.
    fn lent_to(&self, loans: &Loans) -> Self {
        let mut csv = self.csv.clone();
        csv.dates.take_if(|dates| matches!(dates, Dates::Patterns(it) if it.named().next().is_some()));
        let (id, id_form, label, s3) =
            (self.id.clone(), self.id_form.clone(), self.label.clone(), self.s3.clone());
        Self { source: loans.source.clone(), id, id_form, csv, label, s3, ..Self::default() }
    }
}

/// Reads and checks every loan, however young. Also returns the customer of each of the table's rows.
fn every_loan(source: &Source, terms: &Loans) -> Result<(Vec<Loan>, CustomerList), DataError> {
    source.require_labels()?;
    let (ours, theirs): (Vec<_>, Vec<_>) =
        source.columns.iter().map(|(a, b)| (a.as_str(), b.as_str())).unzip();
    let find = |name: &String| {
        let found = find_columns(&[name], &theirs)[0].map(|at| ours[at]);
        found.ok_or_else(|| source.error(Problem::NoLoanColumn(name.clone())))
    };
    source.refuse_log_keyed_by(find(&terms.id)?)?;
    let (mut loans, mut borrowers) = (Vec::new(), CustomerListBuilder::default());
    source.scan(&[find(&terms.id)?, find(&terms.date)?, LABEL_COLUMN], |batch| {
        (0..batch.ids.keys.len()).for_each(|at| borrowers.push(&batch.ids.customer(at)));
        take_loans(&batch, terms, &mut loans).map_err(|problem| source.error(problem))
    })?;
    loans.par_sort_unstable_by_key(|loan| (loan.id, loan.line));
    let repeats = loans.windows(2).filter(|pair| pair[0].id == pair[1].id);
    if let Some([row, first]) = repeats.map(|pair| [1, 0].map(|at| u64::from(pair[at].line) + 1)).min() {
        return Err(source.error(Problem::RepeatedLoan { column: terms.id.clone(), row, first }));
    }
    Ok((loans, borrowers.finish()))
}

/// Adds the loans of a batch whose columns are their IDs, their dates and their labels.
fn take_loans(batch: &Batch, terms: &Loans, loans: &mut Vec<Loan>) -> Result<(), Problem> {
    let (ids, dates) = (&batch.columns[0], moments(&batch.columns[1], &terms.date, batch.first_row)?);
    let (texts, labels) = (ids.text(), batch.labels(2)?);
    for (at, &customer) in batch.live() {
        let row = batch.row_number(at);
        let id = texts
            .as_ref()
            .map_or_else(|| ids.value(at).into(), |texts| texts.value(at).trim_ascii().to_vec());
        if ids.is_null(at) {
            return Err(Problem::NoLoanId { column: terms.id.clone(), row });
        }
        loans.push(Loan {
            customer,
            began: dates[at].ok_or_else(|| Problem::NoDate { column: terms.date.clone(), row })?,
            id: xxhash_rust::xxh3::xxh3_128(&id),
            line: (row - 1)
                .try_into()
                .map_err(|_| Problem::TooMany { what: "rows", limit: Roster::MAX_ROWS })?,
            label: labels[at],
        });
    }
    Ok(())
}

/// The table's latest date. A few loans in a month of their own do not count, or one mistyped year would age them all.
fn latest_date(loans: &[Loan]) -> Option<Moment> {
    let mut months = BTreeMap::new();
    for loan in loans {
        let (count, latest) = months.entry(Month::of(loan.began)).or_insert((0, loan.began));
        (*count, *latest) = (*count + 1, loan.began.max(*latest));
    }
    let mut counts = Vec::from_iter(months.values().map(|&(count, _)| count));
    counts.sort_unstable();
    let usual: usize = *counts.get(counts.len() / 2)?;
    months.into_values().rfind(|&(count, _)| count * STRAY_MONTH >= usual).map(|(_, latest)| latest)
}

/// The last month whose loans have matured. They do so together, or members would learn the day of each.
fn last_matured(latest: Moment, months: u16) -> Month {
    let is_running = latest.date().day() < LAST_LENDING_DAY && months > 0;
    Month::of(latest).plus(-i32::from(months) - i32::from(is_running))
}
