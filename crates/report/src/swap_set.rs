//! Which recent applicants a candidate would treat differently. Lenders call them its swap set.

use charter::Version;
use model::offer::Action;
use serde::{Deserialize, Serialize};

/// From the worst for an applicant to the best.
const BY_FAVOUR: [Action; 4] = [Action::Decline, Action::Refer, Action::ApproveLimited, Action::Approve];

/// A sample of the decision log, scored again under the served version and under the candidate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SwapSet {
    pub served_version: Version,
    pub applications: usize,
    /// How many would get a better action. A referral lies between a decline and a limited approval.
    pub better: usize,
    pub worse: usize,
    /// One for each way in which some action would change.
    pub swaps: Vec<Swap>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Swap {
    pub from: String,
    pub to: String,
    pub applications: usize,
}

impl SwapSet {
    /// From each application's action under either version. There is none without applications.
    pub fn new((served_version, served): (Version, &[Action]), candidate: &[Action]) -> Option<Self> {
        let mut set =
            Self { served_version, applications: served.len(), better: 0, worse: 0, swaps: Vec::new() };
        for (before, from) in BY_FAVOUR.iter().enumerate() {
            for (after, to) in BY_FAVOUR.iter().enumerate().filter(|&(after, _)| after != before) {
                let applications = served.iter().zip(candidate).filter(|&pair| pair == (from, to)).count();
                *if after > before { &mut set.better } else { &mut set.worse } += applications;
                if applications > 0 {
                    set.swaps.push(Swap { from: from.name().into(), to: to.name().into(), applications });
                }
            }
        }
        (!served.is_empty()).then_some(set)
    }

    /// The share of the applications whose action would change, in either direction.
    pub fn changed(&self) -> f64 {
        (self.better + self.worse) as f64 / self.applications as f64
    }
}

#[cfg(test)]
mod tests {
    use super::{Action::*, *};

    #[test]
    fn changes_are_counted_in_each_direction() {
        let served = [Approve, Approve, Approve, Decline, Refer];
        let set = SwapSet::new((Version(1), &served), &[Refer, Refer, Approve, Refer, Refer]).unwrap();
        assert_eq!((set.better, set.worse, set.changed()), (1, 2, 0.6));
        let swaps: Vec<_> = set.swaps.iter().map(|it| (&*it.from, &*it.to, it.applications)).collect();
        assert_eq!(swaps, [("decline", "refer", 1), ("approve", "refer", 2)]);
        assert_eq!(SwapSet::new((Version(1), &[]), &[]), None);
    }
}
