//! How well a risk reads as a probability.

use serde::{Deserialize, Serialize};

use crate::share;

const GROUPS: usize = 10;

/// Customers of about the same risk, whose outcomes are known.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Group {
    pub customers: usize,
    pub mean_risk: f64,
    pub default_rate: f64,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Calibration {
    pub mean_risk: f64,
    /// How far the risk is from the share who defaulted, on average over the groups.
    pub error: f64,
    /// They are of nearly equal size, and in rising order of risk.
    pub groups: Vec<Group>,
}

impl Calibration {
    /// Takes each customer's risk, and whether they defaulted. It is `None` if there are no customers.
    pub fn of(known: impl IntoIterator<Item = (f64, bool)>) -> Option<Self> {
        let mut known: Vec<_> = known.into_iter().collect();
        known.sort_by(|a, b| a.0.total_cmp(&b.0));
        let group = |group: &[(f64, bool)]| {
            Some(Group {
                customers: group.len(),
                mean_risk: group.iter().map(|(risk, _)| risk).sum::<f64>() / group.len() as f64,
                default_rate: share(group.iter().map(|&(_, defaulted)| defaulted))?,
            })
        };
        let edge = |at| at * known.len() / GROUPS;
        let groups: Vec<_> = (0..GROUPS).filter_map(|at| group(&known[edge(at)..edge(at + 1)])).collect();
        let excess = |group: &Group| (group.mean_risk - group.default_rate).abs() * group.customers as f64;
        let error = groups.iter().map(excess).sum::<f64>() / known.len() as f64;
        Some(Self { mean_risk: group(&known)?.mean_risk, error, groups })
    }
}
