//! The part of the page of `tribunal monitor` that shows defaults by months on book.

use anyhow::Result;
use maud::{Markup, PreEscaped, html};

use super::{percent, plots};
use crate::Vintages;

/// More lines than this cannot be told apart.
const PLOTTED: usize = 6;
/// The table has a column for every so many months on book, up to twice the horizon.
const STEP_MONTHS: usize = 3;

impl Vintages {
    pub(super) fn warnings(&self) -> Vec<String> {
        let Self { as_of, horizon_months, young, defaulted_before_answer, .. } = self;
        let loans: usize = self.months.values().map(|it| it.loans).sum();
        let all_young = (loans > 0 && *young == loans).then(|| {
            format!(
                "No loan was {horizon_months} months old by {as_of}, so none is compared with its prediction. If the \
                 file has every default up to a later day, give that as `--as-of`."
            )
        });
        let late = (*defaulted_before_answer > 0).then(|| {
            format!(
                "{defaulted_before_answer} outcomes are not compared with a prediction, as their `default_date` is before \
                 their application's last answer."
            )
        });
        let left_out = (self.nulls_left_out > 0).then(|| {
            format!(
                "{} applications with a null `default` are left out, as no loans. If they are running loans, give \
                 `--nulls running`.",
                self.nulls_left_out
            )
        });
        let in_doubt = (self.nulls_in_doubt > 0).then(|| {
            format!(
                "{} applications with a null `default` count as running loans, though the log shows no approval. \
                 If they are no loans, the default rates are too low: take them out of the file.",
                self.nulls_in_doubt
            )
        });
        all_young.into_iter().chain(late).chain(left_out).chain(in_doubt).collect()
    }

    pub(super) fn section(&self) -> Result<Markup> {
        let horizon = self.horizon_months as usize;
        let grown = Vec::from_iter(self.months.iter().filter(|(_, it)| !it.defaulted.is_empty()));
        let longest = grown.iter().map(|(_, it)| it.defaulted.len()).max().unwrap_or(0);
        // The newest is always drawn, since that is where trouble shows first.
        let plotted = grown.iter().rev().step_by(grown.len().div_ceil(PLOTTED).max(1)).rev();
        let curves = Vec::from_iter(plotted.map(|(name, it)| (name.as_str(), &it.defaulted[..])));
        let ages = Vec::from_iter(
            (1..=longest.min(2 * horizon)).filter(|&it| it % STEP_MONTHS == 0 || it == horizon),
        );
        Ok(html! {
            h2 { "Vintages" }
            @if longest > 0 { (PreEscaped(plots::vintages(&curves)?)) }
            table {
                tr { th { "began in" } th { "loans" } @for age in &ages { th { (age) " months" } } }
                @for (name, it) in &self.months {
                    tr {
                        td { (name) }
                        td { (it.loans) }
                        @for age in &ages { td { (percent(it.defaulted.get(age - 1).copied())) } }
                    }
                }
            }
            p.note {
                "Each figure is the share of a month's loans that had defaulted at that age, as of " (self.as_of) ". Predictions are \
                 compared only with the defaults of a loan's first " (horizon) " months. That leaves out " (self.young) " younger loans, \
                 whether they have defaulted or not."
            }
        })
    }
}
