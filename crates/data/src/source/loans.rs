//! The bank's table of loans, from which a dated history takes its rows and its labels.

use std::{collections::BTreeMap, ops::RangeInclusive};

use charter::{CustomerKey, Row};
use chrono::Datelike;
use rayon::prelude::*;

use super::{
    Batch, Description, Doubted, Source, dated::Loans, description::is_toml, find_columns,
    midnights::TimesOfDay,
};
use crate::{
    CustomerList, CustomerListBuilder, DataError, LABEL_COLUMN, LoanTerms, Moment, Month, Period, Problem,
    Roster,
};

/// A month's loans count as all made by this day, since a month may end in days on which nobody lends.
const LAST_LENDING_DAY: u32 = 28;
/// After more months than this with no loan, lending must go on for three before it is believed.
const LONGEST_PAUSE: i32 = 12;
/// Lending that has only just resumed is believed once it has so many loans and days. One day's batch may share a wrong year.
const FEWEST_RESUMED: [usize; 2] = [10, 3];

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
            true => open(Description { loan_id: Some(terms.id.clone()), ..Description::at(&terms.source)? })?,
            false => match open(history.lent_to(terms)) {
                Err(error) if error.is_bad_input() && history.id.is_some() => {
                    open(Description { id: None, ..history.lent_to(terms) }).map_err(|_| error)?
                }
                opened => opened?,
            },
        };
        let (mut loans, borrowers) = every_loan(&source, terms)?;
        let end = last_month(&loans);
        let is_stray = |loan: &Loan| Some(Month::of(loan.began)) > end;
        let labelled_strays = loans.iter().filter(|it| is_stray(it) && it.label.is_some());
        if let Some(row) = labelled_strays.map(|it| u64::from(it.line) + 1).min() {
            return Err(source.error(Problem::StrayLoan { column: terms.date.clone(), row }));
        }
        loans.retain(|loan| !is_stray(loan));
        let latest = loans.iter().map(|it| it.began).max().ok_or_else(|| source.error(Problem::Empty))?;
        let (last, listed) = (last_matured(&loans, latest, terms.matures_months), loans.len());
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

    /// A hash of each loan's ID, which is never 0.
    pub fn ids(&self) -> Vec<u64> {
        self.loans.iter().map(|loan| (loan.id as u64).max(1)).collect()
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
        let Self { id, id_form, csv, missing, change_marks, label, s3, zone, .. } = self.clone();
        let (source, loan_id) = (loans.source.clone(), Some(loans.id.clone()));
        Self {
            source,
            id,
            id_form,
            csv,
            missing,
            change_marks,
            label,
            s3,
            zone,
            loan_id,
            is_lent: true,
            ..Self::default()
        }
    }
}

/// Reads and checks every loan, however young. Also returns the customer of each of the table's rows.
fn every_loan(source: &Source, terms: &Loans) -> Result<(Vec<Loan>, CustomerList), DataError> {
    source.require_labels()?;
    source.refuse_undeclared_marks(Doubted::Table)?;
    let (ours, theirs): (Vec<_>, Vec<_>) =
        source.columns.iter().map(|(a, b)| (a.as_str(), b.as_str())).unzip();
    let find = |name: &String| {
        let found = find_columns(&[name], &theirs)[0].map(|at| ours[at]);
        found.ok_or_else(|| source.error(Problem::NoLoanColumn(name.clone())))
    };
    source.refuse_log_keyed_by(find(&terms.id)?)?;
    let (mut loans, mut borrowers) = (Vec::new(), CustomerListBuilder::default());
    let (date, mut times) = (find(&terms.date)?, TimesOfDay::default());
    source.scan(&[find(&terms.id)?, date, LABEL_COLUMN], |batch| {
        (0..batch.ids.keys.len()).for_each(|at| borrowers.push(&batch.ids.customer(at)));
        let dates =
            source.moments(&batch.columns[1], date, batch.first_row).map_err(|it| source.error(it))?;
        times += &TimesOfDay::of(&batch.columns[1], &dates, 1);
        take_loans((&batch, &dates), terms, &mut loans).map_err(|it| source.error(it))
    })?;
    source.require_zone(date, &times).map_err(|it| source.error(it))?;
    loans.par_sort_unstable_by_key(|loan| (loan.id, loan.line));
    let repeats = loans.windows(2).filter(|pair| pair[0].id == pair[1].id);
    if let Some([row, first]) = repeats.map(|pair| [1, 0].map(|at| u64::from(pair[at].line) + 1)).min() {
        return Err(source.error(Problem::RepeatedLoan { column: terms.id.clone(), row, first }));
    }
    Ok((loans, borrowers.finish()))
}

/// Adds the loans of a batch whose columns are their IDs, their dates and their labels.
fn take_loans(
    (batch, dates): (&Batch, &[Option<Moment>]),
    terms: &Loans,
    loans: &mut Vec<Loan>,
) -> Result<(), Problem> {
    let ids = &batch.columns[0];
    let (texts, labels) = (ids.text(), batch.labels(2)?);
    for (at, &customer) in batch.live() {
        let row = batch.row_number(at);
        let id = texts
            .as_ref()
            .map_or_else(|| ids.value(at).into(), |texts| texts.value(at).trim_ascii().to_vec());
        if ids.is_null(at) {
            return Err(Problem::NoLoanId { column: terms.id.clone(), row });
        }
        // An application that was never drawn may have no date, and counts for nothing anyway.
        let began = dates[at].or(labels[at].is_none().then_some(Period::NO_END));
        loans.push(Loan {
            customer,
            began: began.ok_or_else(|| Problem::NoDate { column: terms.date.clone(), row })?,
            id: xxhash_rust::xxh3::xxh3_128(&id),
            line: (row - 1)
                .try_into()
                .map_err(|_| Problem::TooMany { what: "rows", limit: Roster::MAX_ROWS })?,
            label: labels[at],
        });
    }
    Ok(())
}

/// The last month by which ages are counted. Quiet months count if they follow the rest with no gap. What lies beyond an
/// empty month counts only if it looks like lending that has resumed, or a few mistyped years and dates for "not yet"
/// would age every loan.
fn last_month(loans: &[Loan]) -> Option<Month> {
    // Each month's rows, and how many of those have a label.
    let mut months = BTreeMap::<Month, [usize; 2]>::new();
    for loan in loans.iter().filter(|it| it.began.is_likely()) {
        let [rows, labelled] = months.entry(Month::of(loan.began)).or_default();
        (*rows, *labelled) = (*rows + 1, *labelled + usize::from(loan.label.is_some()));
    }
    let sum =
        |range: RangeInclusive<Month>, kind: usize| months.range(range).map(|it| it.1[kind]).sum::<usize>();
    let filled = Vec::from_iter(months.keys().copied());
    let mut runs = filled.chunk_by(|&one, &next| next.since(one) == 1).map(|it| (it[0], it[it.len() - 1]));
    let (first, mut last) = runs.next()?;
    for (start, end) in runs {
        let year = first.max(last.plus(-11))..=last;
        let length = last.since(*year.start()) as usize + 1;
        let (count, usual) = (sum(start..=end, 0), sum(year, 0));
        let are_many = 2 * length * count >= usual
            || days_of_lending(loans, start..=end)
                .is_some_and(|days| 2 * length * count * 30 >= usual * days);
        // A warehouse gives all its undrawn applications one far date, however many they are.
        let is_credible = start.since(last) <= LONGEST_PAUSE
            || end.since(start) >= 2
            || sum(start..=end, 1) > sum(first..=last, 1);
        if are_many && is_credible {
            last = end;
        }
    }
    Some(last)
}

/// How many days the loans of some months span, unless they are too few to show a pace.
fn days_of_lending(loans: &[Loan], months: RangeInclusive<Month>) -> Option<usize> {
    let within = months.start().start()..months.end().plus(1).start();
    let mut days =
        Vec::from_iter(loans.iter().filter(|it| within.contains(&it.began)).map(|it| it.began.midnight()));
    let count = days.len();
    days.sort_unstable();
    days.dedup();
    let span = (days.last()?.0 - days[0].0) / Moment::MICROS_PER_DAY + 1;
    (count >= FEWEST_RESUMED[0] && days.len() >= FEWEST_RESUMED[1]).then_some(span as usize)
}

/// The last month whose loans have matured. They do so together, or members would learn the day of each.
fn last_matured(loans: &[Loan], latest: Moment, months: u16) -> Month {
    let is_running = latest.date().day() < LAST_LENDING_DAY && (months > 0 || !may_be_whole(loans, latest));
    Month::of(latest).plus(-i32::from(months) - i32::from(is_running))
}

/// Whether chance explains that the latest month has no loan on the later days on which the others have some. In a list of
/// matured loans, no later month can show that a quiet one is over.
fn may_be_whole(loans: &[Loan], latest: Moment) -> bool {
    let last_day = loans.iter().map(|it| it.began.date().day()).max().unwrap_or(1).min(LAST_LENDING_DAY);
    let start = Month::of(latest).start();
    let count = loans.iter().filter(|it| it.began >= start).count();
    libm::pow(f64::from(latest.date().day()) / f64::from(last_day), count as f64) > 0.001
}
