//! Which recent applicants a candidate would treat differently. Lenders call them its swap set.

use charter::Version;
use model::offer::Action;
use serde::{Deserialize, Serialize};

/// From the worst for an applicant to the best.
const BY_FAVOUR: [Action; 4] = [Action::Decline, Action::Refer, Action::ApproveLimited, Action::Approve];
/// Among fewer applications than this, the share of changed actions is mostly chance.
const MIN_APPLICATIONS: usize = 30;
/// One token's share is allowed this many standard errors, since a bank may have many small clients.
const CHANCE: f64 = 3.0;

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
    pub tokens: Vec<TokenChanges>,
}

/// The part of a swap set that one token asked about.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct TokenChanges {
    pub token: String,
    pub applications: usize,
    pub changed: usize,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Swap {
    pub from: String,
    pub to: String,
    pub applications: usize,
}

impl SwapSet {
    /// From each application's action under either version. They come token by token, so many of each.
    /// There is none without applications.
    pub fn new(
        (served_version, served): (Version, &[Action]),
        candidate: &[Action],
        tokens: Vec<(String, usize)>,
    ) -> Option<Self> {
        let mut pairs = served.iter().zip(candidate);
        let count = |(token, applications)| {
            let changed = pairs.by_ref().take(applications).filter(|(from, to)| from != to).count();
            TokenChanges { token, applications, changed }
        };
        let tokens = tokens.into_iter().map(count).collect();
        let mut set = Self {
            served_version,
            applications: served.len(),
            better: 0,
            worse: 0,
            swaps: Vec::new(),
            tokens,
        };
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

    /// The share of actions that would change in either direction, among all applications or among any one
    /// token's, whichever is highest. So no token can water the others' share down.
    pub fn changed(&self) -> Option<f64> {
        let share = |changed: usize, applications: usize, errors: f64| {
            let share = changed as f64 / applications as f64;
            let error = (share * (1.0 - share) / applications as f64).sqrt();
            (applications >= MIN_APPLICATIONS).then_some(share - errors * error)
        };
        let by_token = self.tokens.iter().filter_map(|it| share(it.changed, it.applications, CHANCE));
        by_token.chain(share(self.better + self.worse, self.applications, 0.0)).reduce(f64::max)
    }
}

#[cfg(test)]
mod tests {
    use super::{Action::*, *};

    #[test]
    fn changes_are_counted_in_each_direction() {
        let served = [Approve, Approve, Approve, Decline, Refer];
        let set =
            SwapSet::new((Version(1), &served), &[Refer, Refer, Approve, Refer, Refer], Vec::new()).unwrap();
        assert_eq!((set.better, set.worse, set.changed()), (1, 2, None));
        let swaps: Vec<_> = set.swaps.iter().map(|it| (&*it.from, &*it.to, it.applications)).collect();
        assert_eq!(swaps, [("decline", "refer", 1), ("approve", "refer", 2)]);
        assert_eq!(SwapSet::new((Version(1), &[]), &[], Vec::new()), None);
    }

    #[test]
    fn one_tokens_steady_customers_hide_no_change_among_anothers() {
        let changed = |branch: usize| {
            let tokens = vec![("branch".into(), branch), ("padder".into(), 50_000)];
            let served = vec![Approve; branch + 50_000];
            let mut candidate = served.clone();
            candidate[..branch / 5].fill(Decline);
            SwapSet::new((Version(1), &served), &candidate, tokens).unwrap().changed().unwrap()
        };
        assert!((changed(3000) - 0.178).abs() < 0.001);
        assert!(changed(40) < 0.02);
    }
}
