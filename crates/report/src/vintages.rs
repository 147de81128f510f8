//! Defaults by months on book. A young loan has shown only its early defaults, so each is judged at one age.

use std::collections::BTreeMap;

use chrono::{Datelike, Months, NaiveDate};
use model::offer::Action;
use serde::{Deserialize, Serialize};

/// No curve is longer, whatever a mistyped year says.
const LONGEST_MONTHS: u32 = 600;

/// What the file of outcomes says of one loan.
#[derive(Clone, Copy)]
pub struct LoanDates {
    /// When the loan began. If the file does not say, it began when its application was last answered.
    pub began: Option<NaiveDate>,
    pub defaulted: Option<NaiveDate>,
    /// It has neither a `default` nor the date of one. That may be a running loan, or an application that made none.
    pub is_null: bool,
}

/// What the lender means by a [null](LoanDates::is_null).
#[derive(Clone, Copy, PartialEq)]
pub enum Nulls {
    Running,
    LeftOut,
}

/// The file's loans, and when to judge them.
pub struct DatedOutcomes {
    pub loans: Vec<LoanDates>,
    /// The last day whose defaults are all in the file.
    pub as_of: NaiveDate,
    pub horizon_months: u32,
    /// If the lender has not said, a null is a running loan unless the log shows that it was turned away.
    pub nulls: Option<Nulls>,
    /// When the latest loan began whose `default` is 0.
    pub last_zero: Option<NaiveDate>,
}

/// An application's last answer.
#[derive(Clone, Copy)]
pub(crate) struct Answered {
    pub day: NaiveDate,
    pub action: Action,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vintages {
    /// As `YYYY-MM-DD`.
    pub as_of: String,
    pub horizon_months: u32,
    /// By the month in which the loans began, as `YYYY-MM`.
    pub months: BTreeMap<String, Vintage>,
    /// The loans that are younger than the horizon, and so are not compared with their predictions.
    pub young: usize,
    /// The loans that are left out, since they defaulted before their application was last answered.
    pub defaulted_before_answer: usize,
    /// The nulls that are left out, as no loans.
    pub nulls_left_out: usize,
    /// The nulls that are taken for running loans on nobody's word, though they were not approved, or are old and in no log.
    pub nulls_in_doubt: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Vintage {
    pub loans: usize,
    /// The share that had defaulted after 1, 2, 3... months on book, for as many as all of the loans have had.
    pub defaulted: Vec<f64>,
}

impl DatedOutcomes {
    /// A table of loans may leave its young loans null. An older null, beside loans that have a 0, may be either kind.
    fn is_old_null(&self, loan: &LoanDates) -> bool {
        self.nulls.is_none() && loan.is_null && loan.began.is_some() && loan.began < self.last_zero
    }

    /// The place of an old null that is not in the log, unless an approved one shows that such are running loans.
    pub(crate) fn unclear_null(&self, answers: &[Option<Answered>]) -> Option<usize> {
        let old = || (0..self.loans.len()).filter(|&at| self.is_old_null(&self.loans[at]));
        let are_running = old().any(|at| answers[at].is_some_and(|it| it.action == Action::Approve));
        old().find(|&at| !are_running && answers[at].is_none())
    }

    /// Makes the vintages, given each loan's last answer. Also returns whether each had defaulted by the horizon, if it
    /// is that old and its answer came before its default.
    pub(crate) fn judge(&self, answers: &[Option<Answered>]) -> (Vintages, Vec<Option<bool>>) {
        let loans = || self.loans.iter().zip(answers.iter().copied());
        let is_declined = |answer: Option<Answered>| answer.is_some_and(|it| it.action == Action::Decline);
        let is_no_loan = |loan: &LoanDates, answer| {
            loan.is_null && self.nulls.map_or(is_declined(answer), |nulls| nulls == Nulls::LeftOut)
        };
        let is_in_doubt = |&(loan, answer): &(&LoanDates, Option<Answered>)| {
            let is_unapproved = answer.map_or(self.is_old_null(loan), |it| it.action == Action::Refer);
            loan.is_null && self.nulls.is_none() && is_unapproved && !is_no_loan(loan, answer)
        };
        let (mut months, mut young, mut defaulted_before_answer) = (BTreeMap::<_, Vec<_>>::new(), 0, 0);
        let judge = |(loan, answer): (&LoanDates, Option<Answered>)| {
            if is_no_loan(loan, answer) {
                return None;
            }
            let answered = answer.map(|it| it.day);
            let is_late =
                loan.defaulted.zip(answered).is_some_and(|(defaulted, answered)| defaulted < answered);
            defaulted_before_answer += usize::from(is_late);
            let began = loan.began.or(answered.filter(|_| !is_late))?;
            months.entry((began.year(), began.month())).or_default().push((began, loan.defaulted));
            let horizon = after(began, self.horizon_months);
            young += usize::from(horizon > self.as_of);
            (horizon <= self.as_of && !is_late).then(|| loan.defaulted.is_some_and(|day| day <= horizon))
        };
        let at_horizon = loans().map(judge).collect();
        let vintage =
            |((year, month), loans): (_, Vec<_>)| (format!("{year}-{month:02}"), self.vintage(&loans));
        let vintages = Vintages {
            as_of: self.as_of.to_string(),
            horizon_months: self.horizon_months,
            months: months.into_iter().map(vintage).collect(),
            young,
            defaulted_before_answer,
            nulls_left_out: loans().filter(|&(loan, answer)| is_no_loan(loan, answer)).count(),
            nulls_in_doubt: loans().filter(is_in_doubt).count(),
        };
        (vintages, at_horizon)
    }

    fn vintage(&self, loans: &[(NaiveDate, Option<NaiveDate>)]) -> Vintage {
        let youngest = loans.iter().map(|&(began, _)| began).max().unwrap_or(NaiveDate::MAX);
        let defaults =
            Vec::from_iter(loans.iter().filter_map(|&(began, defaulted)| Some((began, defaulted?))));
        let share = |age| {
            let by_then = defaults.iter().filter(|&&(began, defaulted)| defaulted <= after(began, age));
            by_then.count() as f64 / loans.len() as f64
        };
        let ages = (1..=LONGEST_MONTHS).take_while(|&age| after(youngest, age) <= self.as_of);
        Vintage { loans: loans.len(), defaulted: ages.map(share).collect() }
    }
}

fn after(day: NaiveDate, months: u32) -> NaiveDate {
    day.checked_add_months(Months::new(months)).unwrap_or(NaiveDate::MAX)
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each loan's start in the file, its last answer and its default, on a horizon of three months.
    fn judged(as_of: &str, loans: &[[&str; 3]]) -> (Vintages, Vec<Option<bool>>) {
        let dates = |[began, _, defaulted]: &[&str; 3]| LoanDates {
            began: began.parse().ok(),
            defaulted: defaulted.parse().ok(),
            is_null: false,
        };
        let (as_of, horizon_months) = (as_of.parse().unwrap(), 3);
        let outcomes = DatedOutcomes {
            loans: loans.iter().map(dates).collect(),
            as_of,
            horizon_months,
            nulls: None,
            last_zero: None,
        };
        let answer =
            |[_, day, _]: &[&str; 3]| Some(Answered { day: day.parse().ok()?, action: Action::Approve });
        outcomes.judge(&Vec::from_iter(loans.iter().map(answer)))
    }

    #[test]
    fn an_old_null_is_unclear_only_if_the_log_shows_neither_it_nor_another_that_was_approved() {
        let day = NaiveDate::from_ymd_opt(2026, 1, 10).unwrap();
        let outcomes = DatedOutcomes {
            loans: [LoanDates { began: Some(day), defaulted: None, is_null: true }; 2].into(),
            as_of: after(day, 3),
            horizon_months: 3,
            nulls: None,
            last_zero: Some(after(day, 1)),
        };
        let [approved, declined] =
            [Action::Approve, Action::Decline].map(|action| Some(Answered { day, action }));
        let logs = [[None, None], [declined, None], [declined, declined], [approved, None]];
        assert_eq!(logs.map(|log| outcomes.unclear_null(&log)), [Some(0), Some(1), None, None]);
        assert_eq!(outcomes.judge(&[approved, None]).0.nulls_in_doubt, 1);
    }

    #[test]
    fn a_null_is_a_running_loan_unless_the_lender_says_otherwise_or_its_own_application_was_declined() {
        let day = NaiveDate::from_ymd_opt(2026, 1, 10).unwrap();
        let judged = |nulls, defaulter| {
            let loan =
                |is_null: bool| LoanDates { began: None, defaulted: (!is_null).then_some(day), is_null };
            let (loans, as_of) = ([false, true, true, true].map(loan).into(), after(day, 3));
            let actions = [defaulter, Action::Approve, Action::Refer, Action::Decline];
            let (vintages, at_horizon) =
                DatedOutcomes { loans, as_of, horizon_months: 3, nulls, last_zero: None }
                    .judge(&actions.map(|action| Some(Answered { day, action })));
            assert_eq!(at_horizon.iter().flatten().count(), vintages.months["2026-01"].loans);
            (vintages.months["2026-01"].loans, vintages.nulls_left_out, vintages.nulls_in_doubt)
        };
        assert_eq!(judged(None, Action::Approve), (3, 1, 1));
        assert_eq!(judged(None, Action::Decline), (3, 1, 1));
        assert_eq!(judged(Some(Nulls::Running), Action::Approve), (4, 0, 0));
        assert_eq!(judged(Some(Nulls::LeftOut), Action::Decline), (1, 3, 0));
    }

    #[test]
    fn a_loan_counts_once_it_is_old_enough_however_early_it_defaults() {
        let loans = [
            ["", "2026-01-10", "2026-02-01"],
            ["", "2026-01-10", "2026-04-10"],
            ["", "2026-01-10", "2026-04-11"],
            ["", "2026-01-31", ""],
            ["", "2026-04-02", "2026-04-20"],
            ["", "2026-04-02", ""],
        ];
        let (vintages, at_horizon) = judged("2026-05-30", &loans);
        assert_eq!(at_horizon, [Some(true), Some(true), Some(false), Some(false), None, None]);
        assert_eq!(vintages.months["2026-01"], Vintage { loans: 4, defaulted: vec![0.25, 0.25, 0.5] });
        assert_eq!(vintages.months["2026-04"], Vintage { loans: 2, defaulted: vec![0.5] });
        assert_eq!(vintages.young, 2);
        assert_eq!(judged("2026-05-31", &loans).0.months["2026-01"].defaulted, [0.25, 0.25, 0.5, 0.75]);
    }

    #[test]
    fn the_files_own_start_counts_and_no_answer_is_judged_on_a_default_that_came_before_it() {
        let loans = [
            ["2025-01-05", "", "2025-02-01"],
            ["2025-01-05", "2026-01-10", "2025-02-01"],
            ["", "2026-01-10", "2025-02-01"],
            ["", "", ""],
        ];
        let (vintages, at_horizon) = judged("2026-05-30", &loans);
        assert_eq!(at_horizon, [Some(true), None, None, None]);
        assert_eq!((vintages.months.len(), vintages.months["2025-01"].loans), (1, 2));
        assert_eq!(vintages.defaulted_before_answer, 2);
    }
}
