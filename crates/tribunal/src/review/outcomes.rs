//! Reading the file of outcomes that `tribunal monitor` is given.

use std::path::Path;

use anyhow::{Context, anyhow, bail, ensure};
use charter::Row;
use chrono::{Months, NaiveDate, Utc};
use clap::{Args, ValueEnum};
use data::{CustomerList, Description, LoanTerms, Moment, Roster};
use report::{DatedOutcomes, Known, LoanDates, Nulls};

const DEFAULT_DATE: &str = "default_date";
const APPLIED_ON: &str = "applied_on";
const USUAL_HORIZON_MONTHS: u32 = 12;
/// A latest default that lies so long after every other date is more likely a typing error, or a code for "never".
const STRAY_AFTER: Months = Months::new(12);
/// The last few defaults are strays if a gap of over a month, and of this many usual gaps, parts them from the others.
const STRAY_GAPS: i64 = 20;

#[derive(Args)]
pub struct Ageing {
    /// With a `default_date`, compare each prediction with the defaults of its loan's first months [default: 12]
    #[arg(long, value_name = "MONTHS", requires = "outcomes", value_parser = clap::value_parser!(u32).range(1..=600))]
    horizon: Option<u32>,
    /// The last day whose defaults are all among the outcomes [default: their latest `default_date`]
    #[arg(long, value_name = "YYYY-MM-DD", requires = "outcomes")]
    as_of: Option<NaiveDate>,
    /// With a `default_date`, what a null `default` is [default: a running loan, unless it was declined]
    #[arg(long, value_name = "MEANING", requires = "outcomes")]
    nulls: Option<NullMeaning>,
}

#[derive(Clone, Copy, ValueEnum)]
enum NullMeaning {
    /// A loan that has not defaulted so far
    Running,
    /// No loan, as in the table of loans that a training reads
    LeftOut,
}

pub struct Outcomes {
    pub applications: Roster,
    /// Their IDs, in the same order.
    pub ids: CustomerList,
    pub known: Known,
    /// The places of those that the file itself gives another product than the one that is asked about.
    pub of_other_products: Vec<usize>,
}

/// The file is read as a table of labels, with applications in the place of customers. Its errors are reworded to match.
pub fn read(file: &Path, ageing: &Ageing, product: Option<&str>) -> anyhow::Result<Outcomes> {
    let read = || {
        let mut table = Description::at(file)?;
        table.id.get_or_insert("application_id".into());
        let source = cluster::tables::open(table)?;
        let (applications, labels) = source.labels()?;
        let roster = Roster::for_inspection(&applications)?;
        let names_products = LoanTerms::require_product(&source).is_ok();
        let mut of_other_products = Vec::new();
        if let Some(product) = product.filter(|_| names_products) {
            let places = LoanTerms::read(&source, &[], &[product.into()], &roster)?;
            of_other_products.extend((0..labels.len()).filter(|&at| places.pick(&[Row(at as u32)])[0] < 0.0));
        }
        let Some(defaulted) = source.dates(DEFAULT_DATE, &roster)? else {
            ensure!(
                ageing.horizon.is_none() && ageing.as_of.is_none() && ageing.nulls.is_none(),
                "{}: `--horizon`, `--as-of` and `--nulls` need a column `{DEFAULT_DATE}`",
                file.display()
            );
            return Ok(Outcomes {
                applications: roster,
                ids: applications,
                known: Known::Final(labels),
                of_other_products,
            });
        };
        let began = source.dates(APPLIED_ON, &roster)?;
        ensure!(
            began.is_none() || product.is_none() || names_products,
            "{}: beside `{APPLIED_ON}`, `--product` needs a column `product`, since the log may lack those loans",
            file.display()
        );
        let began = began.unwrap_or_else(|| vec![None; labels.len()]);
        let dates =
            |((began, defaulted), label): ((Option<Moment>, Option<Moment>), &Option<bool>)| LoanDates {
                began: began.map(Moment::date),
                defaulted: defaulted.map(Moment::date),
                is_null: label.is_none() && defaulted.is_none(),
            };
        let loans = began.into_iter().zip(defaulted).zip(&labels).map(dates).collect();
        let dated = dated(&applications, &labels, loans, ageing);
        let known = Known::Dated(dated.map_err(|error| anyhow!("{}: {error}", file.display()))?);
        Ok(Outcomes { applications: roster, ids: applications, known, of_other_products })
    };
    read().map_err(|error| anyhow!(error.to_string().replace("each customer", "each application")))
}

/// For the application at this place, whose null neither the file nor the log explains.
pub fn unclear_null(ids: &CustomerList, at: usize) -> anyhow::Error {
    anyhow!(
        "application {:?} has a null `default`, later ones have 0, and the log has no answer to it. Give `--nulls \
         left-out` if a null is no loan, as when it was declined, or `--nulls running` if it is a loan that has not ended",
        ids.customer(Row(at as u32)).as_str()
    )
}

fn dated(
    applications: &CustomerList,
    labels: &[Option<bool>],
    loans: Vec<LoanDates>,
    ageing: &Ageing,
) -> anyhow::Result<DatedOutcomes> {
    let id = |at: usize| applications.customer(Row(at as u32));
    for (at, (label, loan)) in labels.iter().zip(&loans).enumerate() {
        match (label, loan.defaulted) {
            (Some(true), None) => {
                bail!("application {:?} has defaulted, and has no `{DEFAULT_DATE}`", id(at).as_str())
            }
            (Some(false), Some(day)) => bail!(
                "application {:?} has the `{DEFAULT_DATE}` {day}, and its `default` is 0; leave the date empty unless the \
                 loan has defaulted",
                id(at).as_str()
            ),
            (_, Some(day)) if loan.began > Some(day) => {
                bail!("application {:?} has a `{DEFAULT_DATE}` before its `{APPLIED_ON}`", id(at).as_str())
            }
            _ => {}
        }
    }
    let as_of = match ageing.as_of {
        Some(day) => day,
        None => {
            let days = || loans.iter().enumerate().filter_map(|(at, loan)| Some((loan.defaulted?, at)));
            let (latest, at) = days().max().context("no loan has a `default_date`, so give `--as-of`")?;
            let others = days().map(|(day, _)| day).filter(|&day| day < latest);
            let before = others.fold(Utc::now().date_naive(), NaiveDate::max);
            ensure!(
                latest <= before + STRAY_AFTER,
                "application {:?} has the `{DEFAULT_DATE}` {latest}, which is over a year after any other, and after today; \
                 mend it, or give `--as-of`",
                id(at).as_str()
            );
            let as_of = last_before_strays(days().map(|(day, _)| day).collect());
            if as_of < latest {
                eprintln!(
                    "warning: application {:?} has the `{DEFAULT_DATE}` {latest}, long after nearly all others, so ages are \
                     counted up to {as_of}. If that date is right, give `--as-of`",
                    id(at).as_str()
                );
            }
            as_of
        }
    };
    let nulls = ageing.nulls.map(|it| match it {
        NullMeaning::Running => Nulls::Running,
        NullMeaning::LeftOut => Nulls::LeftOut,
    });
    let with_zero = labels.iter().zip(&loans).filter(|(label, _)| **label == Some(false));
    let last_zero = with_zero.filter_map(|(_, loan)| loan.began).max();
    let horizon_months = ageing.horizon.unwrap_or(USUAL_HORIZON_MONTHS);
    Ok(DatedOutcomes { loans, as_of, horizon_months, nulls, last_zero })
}

/// The latest of these days that is no stray, or a mistyped year would age every young loan. `days` must not be empty.
fn last_before_strays(mut days: Vec<NaiveDate>) -> NaiveDate {
    days.sort_unstable();
    let last = days.len() - 1;
    let ends_them = |&at: &usize| {
        let (gap, span) = ((days[at + 1] - days[at]).num_days(), (days[at] - days[0]).num_days());
        gap > 31 && gap * at as i64 > STRAY_GAPS * span
    };
    days[(last - days.len() / 20..last).find(ends_them).unwrap_or(last)]
}
