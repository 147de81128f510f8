//! The part of the page that sets the products side by side.

use maud::{Markup, html};

use super::{gates_table, number, percent};
use crate::Report;

pub fn section(report: &Report) -> Markup {
    let headings = [
        "product",
        "cut-off",
        "loans",
        "AUC",
        "mean risk",
        "defaulted",
        "approved",
        "referred",
        "defaults, if approved",
    ];
    html! {
        @if !report.products.is_empty() {
            h2 { "Products" }
            table {
                tr { @for heading in headings { th { (heading) } } }
                @for (name, product) in &report.products {
                    tr {
                        td { (name) }
                        @if let Some(it) = &product.figures {
                            @let served = it.as_served();
                            td { (it.at_cutoff.cutoff) } td { (it.customers) } td { (number(it.auc())) }
                            td { (percent(it.calibration.as_ref().map(|it| it.mean_risk))) } td { (percent(it.default_rate)) }
                            td { (percent(served.map(|it| it.approvals()))) } td { (percent(served.map(|it| it.refer))) }
                            td { (percent(served.and_then(|it| it.default_rate))) }
                        } @else {
                            td colspan=(headings.len() - 1) { "None of its loans was held out." }
                        }
                    }
                }
            }
            p.note {
                "The whole book's AUC is usually above its products', since it also credits the model with telling them apart. "
                code { "tribunal report --product NAME" } " gives this whole page for one."
            }
            @for (name, product) in report.products.iter().filter(|(_, it)| !it.checks.is_empty()) {
                details { summary { "The gates' figures for " (name) } (gates_table(&product.checks)) }
            }
        }
    }
}
