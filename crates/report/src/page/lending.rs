//! The part of the page that a lender acts on.

use anyhow::Result;
use charter::FlaggedPolicy;
use maud::{Markup, PreEscaped, html};

use super::{percent, plots};
use crate::{Economics, Figures, Lending, WorstLie};

pub fn section(figures: &Figures, at: &Lending, economics: Economics) -> Result<Markup> {
    let name = |policy: FlaggedPolicy| {
        html! { td { code { (policy.name()) } @if policy == figures.policy { " (the charter's)" } } }
    };
    let profit = |profit: f64| format!("{:.2}", 100.0 * profit);
    let lie = |WorstLie { member, book }: &WorstLie, share: Option<f64>| {
        html! { td { (member) } td { (percent(share)) } td { (profit(book.profit(economics))) } }
    };
    let of_defaulters = |lent: f64| figures.default_rate.filter(|&rate| rate > 0.0).map(|rate| lent / rate);
    let of_repayers =
        |lent: f64| figures.default_rate.filter(|&rate| rate < 1.0).map(|rate| lent / (1.0 - rate));
    Ok(html! {
        @if figures.at_own_cutoffs.as_ref() == Some(at) {
            h2 { "What each policy does at each product's cut-off" }
        } @else {
            h2 { "What each policy does at a cut-off of " (at.cutoff) }
        }
        table {
            tr { @for heading in ["policy", "approve", "approve_limited", "decline", "refer", "defaults, if approved", "profit"] { th { (heading) } } }
            @for it in &at.policies {
                tr {
                    (name(it.policy))
                    @for share in [it.approve, it.approve_limited, it.decline, it.refer] { td { (percent(share)) } }
                    td { (percent(it.default_rate)) }
                    td { (profit(it.book.profit(economics))) }
                }
            }
            @if figures.bank_alone.is_some() {
                @let lent = at.bank_alone.repaid + at.bank_alone.defaulted;
                tr {
                    td { "the bank alone" }
                    @for share in [lent, 0.0, 1.0 - lent, 0.0] { td { (percent(share)) } }
                    td { (percent((lent > 0.0).then(|| at.bank_alone.defaulted / lent))) }
                    td { (profit(at.bank_alone.profit(economics))) }
                }
            }
        }
        @if let Some(no_record) = figures.no_record.filter(|&share| share > 0.0) {
            p {
                "The alert " code { "no_record" } " refers " b { (percent(no_record)) } " of these customers, which is "
                (percent(no_record / at.under(figures.policy).refer)) " of the referrals under the charter's policy. Too few \
                members hold a record of them. If you expected fewer, check that all members write their IDs alike."
            }
        }
        p.note {
            b { "Profit" } " is for each 100 that applicants ask for, if all ask for the same amount. A repaid loan earns "
            (percent(economics.margin)) " and a default loses " (percent(economics.loss)) ". A referred application earns \
            nothing here, and its review costs nothing. To see other terms, run " code { "tribunal report" } " with "
            code { "--cutoff" } ", " code { "--margin" } " and " code { "--loss" } "."
        }
        div.pair {
            (PreEscaped(plots::actions(figures)?))
            (PreEscaped(plots::profits(figures, economics)?))
        }
        h3 { "Bad news that is discounted" }
        @let offer = at.under(FlaggedPolicy::Offer);
        table {
            tr { th { "under " code { "offer" } } th { "customers" } th { "defaulted" } }
            @for (action, it) in [("approve", offer.discounted_in_full), ("approve_limited", offer.discounted_limited)] {
                tr { td { code { (action) } } td { (it.customers) } td { (percent(it.default_rate)) } }
            }
        }
        p.note {
            "The bench would have declined these customers, but the bad news came from one member alone, and no one member \
            may decide. If they default more often than the cut-off allows, raise the charter's " code { "policy.max_surcharge" }
            ". That turns such full approvals into limited ones, and lets a spoiler do the same to good customers. "
            code { "tribunal explain" } " names the member in each case. The other policies approve none of them."
        }
        h3 { "If one member lies" }
        table {
            tr {
                th { "policy" } th { "lent to defaulters" } th { "worst seller" } th { "lent if it sells" } th { "profit if it sells" }
                th { "lent to repayers" } th { "worst spoiler" } th { "lent if it spoils" } th { "profit if it spoils" }
            }
            @for it in &at.policies {
                tr {
                    (name(it.policy))
                    td { (percent(of_defaulters(it.book.defaulted))) }
                    (lie(&it.sold, of_defaulters(it.sold.book.defaulted)))
                    td { (percent(of_repayers(it.book.repaid))) }
                    (lie(&it.spoiled, of_repayers(it.spoiled.book.repaid)))
                }
            }
        }
        p.note {
            "These liars are stronger than any real one. Each knows who will default, and sets its panels to whatever suits \
            it. A " b { "seller" } " favours everyone who will default, and a " b { "spoiler" } " smears everyone who will \
            repay. The shares are of all that those customers ask for. Naming a member here is no accusation. A member can \
            also have every application referred by raising alerts, but the alerts then name it."
        }
    })
}
