//! One HTML page for a report, which needs no script and no other file.

mod challenge;
mod lending;
mod members;
mod monitor;
mod plots;
mod products;
mod vintages;

use anyhow::{Context, Result};
use charter::TopLayer;
use chrono::DateTime;
use commit::Job;
use maud::{DOCTYPE, Markup, PreEscaped, html};

use crate::{Check, Comparison, Economics, Figures, Finding, Lending, Report};

/// What the reader would like to see. Whatever is left out follows from the charter.
#[derive(Clone, Copy, Debug, Default)]
pub struct Assumptions {
    pub cutoff: Option<f64>,
    pub margin: Option<f64>,
    pub loss: Option<f64>,
}

impl Assumptions {
    /// The cut-off that was measured nearest to the one that is asked for.
    fn lending(self, figures: &Figures) -> Result<&Lending> {
        if let Some(own) = figures.at_own_cutoffs.as_ref().filter(|_| self.cutoff.is_none()) {
            return Ok(own);
        }
        let distance = |at: &Lending| (at.cutoff - self.cutoff.unwrap_or(figures.at_cutoff.cutoff)).abs();
        let nearest = figures.lending.iter().min_by(|a, b| distance(a).total_cmp(&distance(b)));
        nearest.context("the report has no cut-offs")
    }
}

impl Report {
    pub fn page(&self, assumptions: Assumptions) -> Result<String> {
        let body = html! {
            @if let Some(shortfall) = self.figures.as_ref().and_then(Figures::shortfall) {
                p.warning {
                    b { (shortfall) } " What the other members add, if anything, is spent on label privacy and on bounding \
                    the members' influence."
                }
            }
            (self.origin())
            @if let Some(figures) = &self.figures {
                (summary(figures))
                (self.basis())
                (self.latest_months())
                @if let Some(warning) = self.warning() { p.warning { "Note that " (warning) "." } }
                (self.gates())
                (products::section(self))
                (self.swaps())
                @let economics = Economics::new(figures.at_cutoff.cutoff, assumptions.margin, assumptions.loss);
                (lending::section(figures, assumptions.lending(figures)?, economics)?)
                (ranking(figures)?)
                (holders(figures))
                (cutoff(figures)?)
                (calibration(figures)?)
                (stability(self.comparison.as_ref(), figures.top_layer)?)
                (members(figures))
            } @else {
                p.warning { "Nobody was held out, so nothing was measured. Label more customers, or raise the charter's " code { "held_out" } "." }
                (self.latest_months())
                (self.gates())
                (self.swaps())
            }
            (self.privacy())
            (self.columns())
        };
        Ok(document(&self.title(), body))
    }

    pub fn title(&self) -> String {
        let product =
            self.product.as_ref().map(|name| format!(", for the product {name}")).unwrap_or_default();
        match self.version {
            Some(version) => format!("Version {version}{product}"),
            None => format!("The candidate of run {}{product}", self.run),
        }
    }

    fn origin(&self) -> Markup {
        let time = |unix_ms: u64| {
            DateTime::from_timestamp_millis(unix_ms as i64)
                .unwrap_or_default()
                .format("%Y-%m-%d at %H:%M UTC")
        };
        html! {
            p.note {
                "Run " (self.run)
                @match self.job {
                    Job::Train { .. } => " trained model ",
                    Job::Refit => " refitted the heads over the served towers, giving model ",
                    Job::Refresh | Job::ExportLabels => " sealed new data under model ",
                    Job::Rollback { to } => { " returned to version " (to) ", whose figures these are. It has model " },
                }
                code { (format!("{:.12}", self.model_digest)) }
                ". Assessed on " (time(self.assessed_unix_ms)) "."
                @if let Some(approval) = &self.approval {
                    " " (approval.by) " approved the candidate of run " (approval.run) " on " (time(approval.unix_ms))
                    ", from the account " code { (approval.account) } "."
                }
            }
            @if let Some(reason) = self.rejection() {
                p.warning { b { "Not published: " } (reason) "." }
            }
        }
    }

    fn basis(&self) -> Markup {
        html! {
            @match self.unseen_updates {
                None => p.note { "These figures leave out any updates that the members' tables did not contain." },
                Some(0.0) => {},
                Some(share) => p.warning {
                    (format!("{:.1}%", 100.0 * share)) " of the held-out customers may have updates that the members' tables did "
                    "not contain, and that this report could not see. The tables' rows stand in for those, and whoever would have too "
                    "few records for that reason is left out. The next refresh's report has them in full."
                },
            }
            @if self.history {
                @if !self.dated {
                    p.warning {
                        b { "The history has no dates, so every labelled loan must have begun after its rows were taken. " }
                        "A row from later on may show the default, and these figures are then far too good. For loans that began "
                        "on different days, give each member's history " code { "as_of" } " or " code { "valid" } "."
                    }
                }
                p.note {
                    @if self.dated {
                        "These figures come from the members' histories: each matured loan with the rows as they stood before its "
                        "month. A held-out customer counts once for each of their loans. "
                    } @else {
                        "These figures come from the members' histories: the rows as they stood before the outcomes. "
                    }
                    "The drift, the "
                    "change in the certified share and each member's alerts come from today's rows. A history has no alerts, "
                    "so as many of its customers are taken to be referred for one as are today."
                }
            } @else {
                p.warning {
                    b { "There is no history, so these figures may be far too good. " }
                    "The model was trained and measured on today's rows. If those were recorded after the outcomes, a defaulter's row "
                    "shows the default, and new applicants will default more often than this page says. Have every member add "
                    code { "history/" } " to its data, with the rows as they stood before the outcomes."
                }
            }
        }
    }

    fn latest_months(&self) -> Markup {
        let Some(it) = &self.out_of_time else { return html! {} };
        html! {
            h2 { "Out of time" }
            table {
                tr { th { "months" } th { "loans" } th { "AUC" } th { "standard error" } th { "predicted defaults" } th { "realised" } }
                tr {
                    td { (it.months[0]) " to " (it.months[1]) } td { (it.loans) }
                    td { (number(it.auc)) } td { (number(it.auc_standard_error)) }
                    td { (percent(it.predicted)) } td { (percent(it.realised)) }
                }
            }
            p.note { "These are the latest months that have matured. The model has learned from no loan of theirs, nor any later one." }
        }
    }

    fn gates(&self) -> Markup {
        html! {
            @if !self.checks.is_empty() {
                h2 { "Gates" }
                (gates_table(&self.checks))
            }
        }
    }

    fn swaps(&self) -> Markup {
        let Some(set) = &self.swap_set else { return html! {} };
        let share = |applications: usize| percent(applications as f64 / set.applications.max(1) as f64);
        html! {
            h2 { "Actions that would change" }
            p {
                "Of " (set.applications) " applications from the last week's decision log, " b { (share(set.better)) }
                " would get a better action than version " (set.served_version) " gives, and " b { (share(set.worse)) } " a worse one."
                @if set.left_out > 0 {
                    " Another " (set.left_out) " are left out, since their customers are not in this one's tables yet, or are no longer served."
                }
                @if set.newcomers > 0 {
                    " Of the " (set.newcomers) " from added customers, " b { (set.changed_newcomers) } " would get another action on today's rows."
                }
            }
            table {
                tr { th { "version " (set.served_version) } th { "this one" } th { "applications" } th { "share" } }
                @for swap in &set.swaps {
                    tr { td { (swap.from) } td { (swap.to) } td { (swap.applications) } td { (share(swap.applications)) } }
                }
            }
            table {
                tr { th { "token" } th { "applications" } th { "changed" } }
                @for it in &set.tokens {
                    tr { td { (it.token) } td { (it.applications) } td { (percent(it.changed as f64 / it.applications as f64)) } }
                }
            }
            p.note { "A customer counts once for each token, and a refusal does not count. Both score each application as it was made, with every member present. New data, weights, alerts and terms of the charter all count." }
        }
    }

    fn columns(&self) -> Markup {
        html! {
            @if !self.matched.is_empty() {
                h2 { "Share of the roster" }
                p.note { "A member that holds fewer customers than it expects may write their IDs otherwise than the bank does." }
                ul { @for (member, &share) in &self.matched { li { (member) ": " (percent(share)) } } }
            }
            @if !self.matched_loans.is_empty() {
                h2 { "Share of the loans that found a row" }
                p.note { "The others were learned as having no record at that member." }
                ul { @for (member, &share) in &self.matched_loans { li { (member) ": " (percent(share)) } } }
            }
            h2 { "Columns" }
            p.note { "These are the columns that each member says it uses. Nobody else can check that." }
            @for (member, columns) in &self.columns {
                details { summary { (member) ": " (columns.len()) } p { (columns.join(", ")) } }
            }
        }
    }

    fn privacy(&self) -> Markup {
        html! {
            h2 { "Label privacy" }
            @if let Some(privacy) = self.label_privacy { p { (privacy) } }
            p.note {
                "ε bounds what a customer's own label adds to the gradients that members see. It does not hide the model's \
                 estimate of them. This page comes from true labels, with no noise, and ε does not cover it."
            }
        }
    }
}

fn document(title: &str, body: Markup) -> String {
    let page = html! {
        (DOCTYPE)
        html lang="en" {
            head {
                meta charset="utf-8";
                meta name="viewport" content="width=device-width, initial-scale=1";
                title { "Tribunal: " (title) }
                style { (PreEscaped(include_str!("style.css"))) }
            }
            body { h1 { (title) } (body) }
        }
    };
    page.into_string()
}

fn gates_table(checks: &[Check]) -> Markup {
    html! {
        table {
            tr { th { "measure" } th { "gate" } th { "limit" } th { "measured" } th { "finding" } }
            @for check in checks {
                tr {
                    td { (check.gate.measure()) }
                    td { code { (check.gate) } }
                    td { (check.limit) }
                    td { (number(check.measured)) }
                    td {
                        @match check.finding {
                            Finding::Passed => "passed",
                            Finding::Failed => b { "failed" },
                            Finding::Waived if check.is_incomparable => b { "waived by the operator: it could not be measured" },
                            Finding::Waived => "waived: nothing to compare with",
                            Finding::Shown => "not judged for this product",
                        }
                    }
                }
            }
        }
    }
}

fn summary(figures: &Figures) -> Markup {
    let (at, served) = (figures.at_cutoff, figures.as_served());
    let tiles = [
        (percent(served.map(|it| it.approvals())), "approved"),
        (percent(served.map(|it| it.refer)), "referred"),
        (percent(served.map(|it| it.decline)), "declined"),
        (percent(served.and_then(|it| it.default_rate)), "defaults, if approved"),
        (percent(at.certified()), figures.top_layer.firm_status()),
        (number(figures.auc()), "AUC"),
    ];
    html! {
        div.tiles { @for (figure, name) in tiles { div { b { (figure) } (name) } } }
        p.note {
            "These are the actions under the policy " code { (figures.policy.name()) }
            @if figures.at_own_cutoffs.is_some() { " at each product's cut-off" } @else { " at the cut-off of " (at.cutoff) }
            ", on " (figures.customers) " held-out customers, whose labels neither training nor \
             the refit has seen. " (figures.labelled) " of them have a label, and " (percent(figures.default_rate))
            " of those defaulted. An answer with an alert is referred, and is not " (figures.top_layer.firm_status()) "."
        }
    }
}

fn ranking(figures: &Figures) -> Result<Markup> {
    let bench = match figures.top_layer {
        TopLayer::Panels => "the split network over all members",
        TopLayer::Anchored => "the sum of all members' terms with no caps",
    };
    let named =
        [("served", &figures.served), ("the bench", &figures.bench), ("the bank alone", &figures.bank_alone)];
    let rankings: Vec<_> =
        named.iter().filter_map(|(name, ranking)| Some((*name, ranking.as_ref()?))).collect();
    Ok(html! {
        h2 { "Ranking" }
        div.pair {
            (PreEscaped(plots::ranking(&rankings)?))
            div {
                table {
                    tr { th { "risk" } th { "AUC" } th { "standard error" } th { "Gini" } th { "KS" } }
                    @for (name, it) in &rankings {
                        tr { td { (name) } @for figure in [it.auc, it.auc_standard_error, it.gini, it.ks] { td { (number(figure)) } } }
                    }
                }
                p.note { b { "The bench" } " is " (bench) ", unprotected: any one of them can steer it." }
                p.note {
                    b { "The bank alone" } " is a small network over the bank's own columns, trained on the true labels of up to a \
                    quarter of a million training customers. A model that the bank tuned by hand could do a little better."
                }
            }
        }
    })
}

fn holders(figures: &Figures) -> Markup {
    html! {
        @if !figures.by_holders.is_empty() {
            h2 { "By how many members hold a record" }
            table {
                tr { @for heading in ["members", "customers", "defaulted", "referred", "AUC", "AUC of the bank alone"] { th { (heading) } } }
                @for it in &figures.by_holders {
                    tr {
                        td { (it.holders) }
                        @for share in [Some(it.share), it.default_rate, Some(it.referred)] { td { (percent(share)) } }
                        td { (number(it.auc)) } td { (number(it.bank_alone_auc)) }
                    }
                }
            }
            p.note { "Records are today's, also with a history. The bank counts as one, unless its row is all null. Chance alone puts small groups some way off." }
        }
    }
}

fn cutoff(figures: &Figures) -> Result<Markup> {
    Ok(html! {
        h2 { "Predictions against the cut-off" }
        div.pair { (PreEscaped(plots::shares(figures)?)) (PreEscaped(plots::defaults(figures)?)) }
        p.note {
            "Choosing a cut-off from these curves lets members' data sway it."
        }
    })
}

fn calibration(figures: &Figures) -> Result<Markup> {
    let named = [("risk", &figures.calibration), ("offer.risk", &figures.offer_calibration)];
    let calibrations: Vec<_> = named.iter().filter_map(|(name, it)| Some((*name, it.as_ref()?))).collect();
    Ok(html! {
        h2 { "Calibration" }
        div.pair {
            (PreEscaped(plots::calibration(&calibrations)?))
            div {
                table {
                    tr { th { "field" } th { "mean" } th { "defaulted" } th { "mean error of a tenth" } }
                    @for (name, it) in &calibrations {
                        tr { td { code { (name) } } @for share in [Some(it.mean_risk), figures.default_rate, Some(it.error)] { td { (percent(share)) } } }
                    }
                }
                p.note {
                    "Use " code { "risk" } " to rank applicants and to explain a prediction. It discounts what one member alone \
                    says, so it can understate the default rate. Use " code { "offer.risk" } " to set a limit or a price: it \
                    is cautious on purpose, and one member can move it only so far. For provisions, read the default rate from this \
                    plot instead of taking either at its word. Chance alone puts small groups some way off."
                }
            }
        }
    })
}

fn stability(comparison: Option<&Comparison>, top_layer: TopLayer) -> Result<Markup> {
    Ok(html! {
        h2 { "Population stability" }
        @if let Some(comparison) = comparison {
            div.pair {
                (PreEscaped(plots::stability(comparison)?))
                div {
                    p {
                        "The drift from version " (comparison.served_version) ", which was being served, is "
                        b { (number(comparison.drift)) } "."
                    }
                    p.note {
                        "That is the population stability index of the served risk, over the tenths of the older version, \
                        with each risk smoothed a little so that ties do not count as drift. \
                         By custom, under 0.1 is stable and over 0.25 is a shift. New customers, data and weights all count."
                    }
                    table {
                        tr { th { (comparison.customers) " held out by both" } th { "version " (comparison.served_version) } th { "this one" } }
                        @if let Some(auc) = comparison.auc {
                            @let judged: usize = comparison.outcomes.iter().sum();
                            tr { td { "AUC, by the newer labels" @if judged > 0 { " of " (judged) } } td { (number(auc.served)) } td { (number(auc.candidate)) } }
                        }
                        @if let Some(certified) = comparison.certified {
                            tr { td { (top_layer.firm_status()) } td { (percent(certified.served)) } td { (percent(certified.candidate)) } }
                        }
                    }
                }
            }
        } @else {
            p { "There was nothing to compare with: no version was served, or the store has no held-out answers of it." }
        }
    })
}

fn members(figures: &Figures) -> Markup {
    let most_value = figures.members.iter().filter_map(|member| member.value).fold(0.001, f64::max);
    let most_flips = figures.members.iter().map(|member| member.could_flip).fold(0.001, f64::max);
    html! {
        h2 { "Members" }
        table {
            tr { th { "member" } th { "AUC without it" } th { "value" } th { "could flip" } th { "alerts" } }
            @for member in &figures.members {
                tr {
                    td { (member.name) }
                    td { (number(member.auc_without)) }
                    td { (number(member.value)) meter value=[member.value] max=(most_value) {} }
                    td { (percent(member.could_flip)) meter value=(member.could_flip) max=(most_flips) {} }
                    td { (percent(member.alerted)) }
                }
            }
        }
        p.note {
            b { "Value" } " is the served AUC, less what it would be if that member told nothing: if it gave every \
            customer its average embedding. Nothing is retrained, so this is how much the model leans on a member, and \
            not what a consortium without it would lose. Members that know the same things each show little, and \
            values do not add up."
        }
        p.note {
            b { "Could flip" } " is the share of answers whose prediction that member could have decided. It is no accusation."
        }
    }
}

fn number(figure: impl Into<Option<f64>>) -> String {
    figure.into().map_or("–".into(), |figure| format!("{figure:.3}"))
}

fn percent(share: impl Into<Option<f64>>) -> String {
    share.into().map_or("–".into(), |share| format!("{:.1}%", 100.0 * share))
}
