//! What happens to a customer of a dated world, month by month.
//!
//! Months are numbered from 0. Snapshot `n` is taken on the last day before month `n`, so it is the one that a loan of
//! that month is learned from. Nothing here depends on how many months the world has, so a world with more is the same
//! world later on.

use std::ops::Range;

use chrono::{Days, Months, NaiveDate};

use super::{Purpose, World, risk::Factors};

const FIRST_DAY: NaiveDate = NaiveDate::from_ymd_opt(2024, 1, 1).expect("it is a date");
/// Each month, one customer in this many leaves, and as many join.
const MONTHLY_TURNOVER: u64 = 200;
/// A loan that defaults does so within this many months.
pub(super) const MATURES_MONTHS: u32 = 12;
/// A default shows in the members' rows for this many months, in which the customer gets no loan.
const ARREARS_MONTHS: u32 = 18;
/// How far a default shows in the rows, in standard deviations, unless the settings say.
const ARREARS: f32 = 1.5;
/// The share of a factor's variance that passes with the years.
const PASSING: f32 = 0.3;
/// The chance that a member who keeps periods writes a customer's row again in a month.
const REWRITES: f64 = 0.25;

/// One loan of a dated world.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Application {
    /// The customer's index.
    pub customer: u64,
    pub month: u32,
    /// The month in which it defaults, if it ever does.
    pub default_month: Option<u32>,
}

pub(super) fn first_day(month: u32) -> NaiveDate {
    FIRST_DAY + Months::new(month)
}

pub(super) fn snapshot_day(snapshot: u32) -> NaiveDate {
    first_day(snapshot) - Days::new(1)
}

impl World {
    /// The people who may be in one of a member's snapshots.
    pub(super) fn people_in(&self, member: usize, snapshot: u32) -> Range<u64> {
        let left = self.settings.customers / MONTHLY_TURNOVER * u64::from(snapshot);
        left..left + self.settings.people_at(member)
    }

    /// A customer's loans in the months before `end`, in order.
    pub fn applications(&self, customer: u64, end: u32) -> Vec<Application> {
        let (mut loans, rng) = (Vec::new(), self.rng(Purpose::Applications, customer));
        for month in 0..end {
            if !rng.after(month as usize).chance(self.settings.applying.unwrap_or(super::APPLYING))
                || !self.people_in(0, month).contains(&customer)
                || is_in_arrears(&loans, month)
            {
                continue;
            }
            let mut fate = rng.fork(month.into());
            let defaults = fate.chance(self.risk.probability(&self.factors_in(customer, month)));
            let after = 1 + (fate.bits() % u64::from(MATURES_MONTHS - 1)) as u32;
            loans.push(Application { customer, month, default_month: defaults.then_some(month + after) });
        }
        loans
    }

    /// The lasting factors, with a part that glides from one year's draw to the next.
    pub(super) fn factors_in(&self, customer: u64, month: u32) -> Factors {
        let rng = self.rng(Purpose::Years, customer);
        let [this, next] = [0, 1].map(|ahead| Factors::draw(rng.fork(u64::from(month / 12 + ahead))));
        let gone = (month % 12) as f32 / 12.0;
        let shares = [1.0 - PASSING, PASSING * (1.0 - gone), PASSING * gone];
        let loan = self.rng(Purpose::Terms, customer).fork(month.into());
        Factors::mix([self.factors(customer), this, next], shares, loan)
    }

    /// What a snapshot's rows reflect.
    pub(super) fn factors_shown(&self, customer: u64, snapshot: u32) -> Factors {
        let shift = if self.settings.arrears > 0.0 { self.settings.arrears as f32 } else { ARREARS };
        let factors = self.factors_in(customer, snapshot);
        match is_in_arrears(&self.applications(customer, snapshot), snapshot) {
            true => factors.in_arrears(shift),
            false => factors,
        }
    }

    /// The snapshots for which each of a person's rows holds, up to the `last`, at a member who keeps periods.
    pub(super) fn periods(&self, member: usize, person: u64, last: u32) -> Vec<Range<u32>> {
        let (loans, rng) = (self.applications(person, last), self.rng(Purpose::Rewrites, person));
        let mut periods: Vec<Range<u32>> = Vec::new();
        for snapshot in (0..=last).filter(|&it| self.people_in(member, it).contains(&person)) {
            let is_stale = |period: &Range<u32>| {
                rng.after(snapshot as usize).chance(REWRITES)
                    || is_in_arrears(&loans, snapshot) != is_in_arrears(&loans, period.start)
            };
            match periods.last_mut() {
                Some(period) if !is_stale(period) => period.end += 1,
                _ => periods.push(snapshot..snapshot + 1),
            }
        }
        periods
    }
}

/// Whether a default shows in the customer's rows on the eve of this month.
fn is_in_arrears(loans: &[Application], month: u32) -> bool {
    let defaults = loans.iter().filter_map(|loan| loan.default_month);
    defaults.into_iter().any(|default| (default + 1..=default + ARREARS_MONTHS).contains(&month))
}
