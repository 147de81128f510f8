//! The part of `tribunal monitor`'s page that is about a challenger.

use maud::{Markup, html};
use model::offer::Action;

use super::{number, percent};
use crate::Challenge;

impl Challenge {
    pub(super) fn section(&self) -> Markup {
        let rows = [
            ("as served", self.served_outcomes),
            (self.challenger.as_str(), self.challenger_outcomes),
            ("approvals that it would not have made", self.swapped_out),
        ];
        html! {
            h2 { "The challenger: " (self.challenger) }
            table {
                tr { th { "served" } @for action in Action::ALL { th { "it would " (action.name()) } } }
                @for served in Action::ALL {
                    tr { td { (served.name()) } @for action in Action::ALL { td { (self.actions[served.name()][action.name()]) } } }
                }
            }
            table {
                tr { th {} th { "outcomes" } th { "predicted" } th { "defaulted" } th { "AUC" } }
                @for (name, it) in rows {
                    tr {
                        td { (name) }
                        td { (it.map_or(0, |it| it.applications)) }
                        td { (percent(it.map(|it| it.predicted_rate))) }
                        td { (percent(it.map(|it| it.default_rate))) }
                        td { (number(it.and_then(|it| it.auc))) }
                    }
                }
            }
            p.note { (self.unscored) " predictions are left out, since the challenger does not know their customers or would refuse them." }
            p.note { (self.earlier) " more came before its rows were read, so that those may show their outcomes." }
        }
    }

    /// What the comparison cannot know.
    pub(super) fn warnings(&self) -> [String; 2] {
        [
            format!(
                "The challenger would approve {} applicants who were declined or referred, and have no outcome. \
                 Nothing here says whether they would have repaid.",
                self.swapped_in_without_outcome
            ),
            "The challenger is scored on the rows that its own run read, with no later updates. If the served versions \
             had fresher rows, it looks worse than it is."
                .into(),
        ]
    }
}
