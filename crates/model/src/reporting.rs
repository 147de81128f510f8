//! From the heads' scores to those that the panels report, which are all that the verdict rule and
//! `explain` ever see. The bench's is left as it is.

use charter::{Charter, Panel};

use crate::{
    agreement::blend,
    leeway::{Leeway, direction},
    privacy::log_odds,
};

#[derive(Clone, Debug)]
pub struct Reporting {
    /// Each with the direction of its lean.
    panels: Vec<(Panel, f32)>,
    agreement: f32,
    leeway: f32,
    cutoff_log_odds: f32,
}

impl Reporting {
    pub fn of(charter: &Charter) -> Self {
        let everyone = charter.everyone();
        Self {
            panels: everyone.panels().into_iter().map(|panel| (panel, direction(everyone, panel))).collect(),
            agreement: charter.agreement as f32,
            leeway: charter.leeway as f32,
            cutoff_log_odds: log_odds(charter.cutoff),
        }
    }

    /// A lean parts floor from ceiling, and says nothing about a panel's members.
    pub fn upright(&self) -> Self {
        Self { leeway: 0.0, ..self.clone() }
    }

    /// With three members, the panels are solos already.
    pub fn needs_solos(&self) -> bool {
        self.agreement > 0.0 && self.panels.iter().any(|(panel, _)| panel.len() > 1)
    }

    /// Each row has the panels' scores, then the bench's, then any solos'.
    pub fn adjust<'a>(&self, rows: impl Iterator<Item = &'a mut [f32]>, base_log_odds: f32) {
        let leeway = Leeway::new(self.leeway, self.cutoff_log_odds, base_log_odds);
        for row in rows {
            let (scores, solos) = row.split_at_mut(self.panels.len() + 1);
            for (score, &(panel, direction)) in scores.iter_mut().zip(&self.panels) {
                if !solos.is_empty() {
                    *score = blend(self.agreement, panel, *score, solos);
                }
                *score = leeway.lean(direction, *score);
            }
        }
    }
}
