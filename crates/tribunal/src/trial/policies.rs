//! The demo's last act: what each policy does with the same applicants, with and without a liar.
//!
//! A cluster serves one policy at a time. So this takes the panels that it served, and gives them to the
//! rule that its gateways use.

use std::collections::HashSet;

use charter::{Charter, FlaggedPolicy, Policy};
use client::Answer;
use model::offer::{Action, OfferRule};

use super::replay::Attack;

pub fn show(charter: &Charter, attack: &Attack) {
    let helped: HashSet<_> = attack.helped.iter().map(|customer| customer.as_str()).collect();
    let scenes = [
        ("no liar", &attack.before, Alerts::Heeded),
        ("the liar", &attack.after, Alerts::Heeded),
        ("the liar, without alerts", &attack.after, Alerts::Ignored),
    ];
    println!("   {:34}approve  limited  decline    refer  lent to its {}", "policy", helped.len());
    for flagged in FlaggedPolicy::ALL {
        let charter = Charter { policy: Policy { flagged, ..charter.policy }, ..charter.clone() };
        for (scene, answers, alerts) in scenes {
            let actions = actions(&charter, answers, alerts);
            let count = |wanted| actions.iter().filter(|&&action| action == wanted).count();
            let counts = Action::ALL.map(|action| format!("{:7}", count(action))).join("  ");
            let of_helped =
                answers.iter().zip(&actions).filter(|(it, _)| helped.contains(&it.customer_id[..]));
            let lent: f64 = of_helped.map(|(_, action)| action.share_lent(&charter.policy)).sum();
            let percent = 100.0 * lent / helped.len().max(1) as f64;
            println!("   {:8}{scene:26}{counts}  {percent:14.0}%", flagged.name());
        }
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Alerts {
    Heeded,
    /// As if the liar had been too subtle for them.
    Ignored,
}

fn actions(charter: &Charter, answers: &[Answer], alerts: Alerts) -> Vec<Action> {
    let rule = OfferRule::of(charter);
    let action = |answer: &Answer| match &answer.panels {
        Some(panels) if answer.alerts.is_empty() || alerts == Alerts::Ignored => {
            let risks: Vec<_> = panels.iter().map(|panel| panel.risk as f32).collect();
            rule.assess(&risks).action(&charter.policy, charter.cutoff)
        }
        _ => Action::Refer,
    };
    answers.iter().map(action).collect()
}
