//! The page of `tribunal monitor`.

use anyhow::Result;
use maud::{Markup, PreEscaped, html};
use model::offer::Action;

use super::{document, number, percent, plots};
use crate::{Challenge, Monitoring, Month, Outcomes, Vintages};

/// By custom, a population stability index above this is a shift.
const SHIFT: f64 = 0.25;
/// With fewer answers, chance alone gives an index near that.
const FEW_ANSWERS: u64 = 200;

impl Monitoring {
    pub fn page(&self) -> Result<String> {
        let body = html! {
            p.note { "These are the applications in the decision log, by the month in which they were answered, in UTC." }
            @for warning in self.warnings() { p.warning { (warning) } }
            @if !self.months.is_empty() { (self.actions()?) (self.defaults()?) }
            @if let Some(vintages) = &self.vintages { (vintages.section()?) }
            @if !self.months.is_empty() { (self.drift()?) }
            @if let Some(challenge) = &self.challenge { (challenge.section()) }
        };
        Ok(document("Monitoring", body))
    }

    /// What the reader should see first, in sentences.
    pub fn warnings(&self) -> Vec<String> {
        let mut warnings = Vec::new();
        for (name, month) in &self.months {
            let is_off =
                |it: &Outcomes| (it.default_rate - it.predicted_rate).abs() > 3.0 * it.standard_error;
            if let Some(outcomes) = month.outcomes.filter(is_off) {
                let [found, predicted] = [outcomes.default_rate, outcomes.predicted_rate].map(percent);
                warnings.push(format!("In {name}, {found} defaulted where {predicted} were predicted to, which chance does not explain."));
            }
            if let Some(drift) = month.drift.filter(|&drift| drift > SHIFT && month.answers >= FEW_ANSWERS) {
                warnings.push(format!(
                    "In {name}, applicants had drifted by {drift:.2} from their versions' baselines."
                ));
            }
        }
        if self.unmatched_outcomes > 0 {
            let count = self.unmatched_outcomes;
            warnings.push(format!(
                "{count} outcomes are left out, as the log has no prediction under their `application_id`."
            ));
        }
        if self.ambiguous_outcomes > 0 {
            let count = self.ambiguous_outcomes;
            warnings.push(format!(
                "{count} outcomes are left out, as several tokens or customers share their `application_id`."
            ));
        }
        if let Some(first) = self.gaps.first() {
            warnings.push(format!(
                "The figures are incomplete. The log has {} gaps, and the first is: {first}.",
                self.gaps.len()
            ));
        }
        warnings.extend(self.vintages.iter().flat_map(Vintages::warnings));
        warnings.extend(self.challenge.iter().flat_map(Challenge::warnings));
        warnings
    }

    fn actions(&self) -> Result<Markup> {
        let lines = Action::ALL.map(|action| (action.name(), self.series(|month| Some(month.share(action)))));
        Ok(html! {
            h2 { "Actions" }
            (PreEscaped(plots::over_time("Actions", &self.month_names(), &lines, plots::percent)?))
            table {
                tr { th { "month" } th { "versions" } th { "answers" } @for action in Action::ALL { th { (action.name()) } } th { "refused" } }
                @for (name, month) in &self.months {
                    tr {
                        td { (name) }
                        td { (versions(month)) }
                        td { (month.answers) }
                        @for action in Action::ALL { td { (percent(month.share(action))) } }
                        td { (percent(month.refused as f64 / month.answers as f64)) }
                    }
                }
            }
            p.note { "A refusal is also counted under " code { "refer" } ". An application that was repeated under its ID counts once, by its last answer." }
        })
    }

    fn defaults(&self) -> Result<Markup> {
        let rate = |of: fn(Outcomes) -> f64| self.series(|month| month.outcomes.map(of));
        let lines = [("predicted", rate(|it| it.predicted_rate)), ("defaulted", rate(|it| it.default_rate))];
        let months = self.months.iter().map(|(name, month)| (name.as_str(), month.outcomes));
        Ok(html! {
            h2 { "Defaults" }
            @if let Some(calibration) = &self.calibration {
                div.pair {
                    (PreEscaped(plots::over_time("Default rate", &self.month_names(), &lines, plots::percent)?))
                    (PreEscaped(plots::calibration(&[("risk", calibration)])?))
                }
                table {
                    tr { th { "month" } th { "outcomes" } th { "predicted" } th { "defaulted" } th { "standard error" } th { "AUC" } }
                    @for (name, it) in months.chain([("all", self.outcomes)]) {
                        tr {
                            td { (name) }
                            td { (it.map_or(0, |it| it.applications)) }
                            td { (percent(it.map(|it| it.predicted_rate))) }
                            td { (percent(it.map(|it| it.default_rate))) }
                            td { (percent(it.map(|it| it.standard_error))) }
                            td { (number(it.and_then(|it| it.auc))) }
                        }
                    }
                }
                p.note {
                    "Both rates are over the applications whose outcome is known, each with the last risk that it was given. \
                     Only loans that were made have outcomes, so the AUC is lower than over all applicants."
                    @if self.vintages.is_none() {
                        " A young month misleads until its loans have had the time to default, so give each default's "
                        code { "default_date" } "."
                    }
                }
            } @else {
                p { "No outcome is known yet." }
            }
        })
    }

    fn drift(&self) -> Result<Markup> {
        let lines = [
            ("drift", self.series(|month| month.drift)),
            ("a shift, by custom", self.series(|_| Some(SHIFT))),
        ];
        Ok(html! {
            h2 { "Drift" }
            div.pair {
                (PreEscaped(plots::over_time("Population stability index", &self.month_names(), &lines, |index| format!("{index:.2}"))?))
                table {
                    tr { th { "month" } th { "drift" } th { "left out, with no baseline" } }
                    @for (name, month) in &self.months {
                        tr { td { (name) } td { (number(month.drift)) } td { (month.without_baseline) } }
                    }
                }
            }
            p.note {
                "A version's baseline is the risks that it gave its held-out customers, and each applicant is compared with that of \
                 the version that answered. People who apply differ from customers at large, so watch the trend as well as the level."
            }
        })
    }

    fn month_names(&self) -> Vec<String> {
        self.months.keys().cloned().collect()
    }

    fn series(&self, of: impl Fn(&Month) -> Option<f64>) -> Vec<Option<f64>> {
        self.months.values().map(of).collect()
    }
}

fn versions(month: &Month) -> String {
    match (month.versions.first(), month.versions.last()) {
        (Some(first), Some(last)) if first < last => format!("{first} to {last}"),
        (first, _) => first.map(ToString::to_string).unwrap_or_default(),
    }
}
