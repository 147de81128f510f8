//! Which recent applicants a candidate would treat differently. Lenders call them its swap set.

use std::collections::BTreeMap;

use charter::Version;
use model::offer::Action;
use serde::{Deserialize, Serialize};

/// From the worst for an applicant to the best.
const BY_FAVOUR: [Action; 4] = [Action::Decline, Action::Refer, Action::ApproveLimited, Action::Approve];
/// Among fewer applications than this, the share of changed actions is mostly chance.
const MIN_APPLICATIONS: usize = 30;

/// A sample of the decision log, scored again under the served version and under the candidate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SwapSet {
    pub served_version: Version,
    pub applications: usize,
    /// How many more could not be scored on the same data under both, such as those of customers who have been added
    /// since the candidate's tables, or erased.
    #[serde(default)]
    pub left_out: usize,
    /// The added customers' applications among those, if the towers are the same. They are tried on the rows that are served
    /// now, which show no change in a member's table, so they are judged apart.
    #[serde(default)]
    pub newcomers: usize,
    #[serde(default)]
    pub changed_newcomers: usize,
    #[serde(default)]
    pub newcomers_by_token: Vec<TokenChanges>,
    /// By token, the added customers' applications if the towers are new. Nobody has embedded them with those yet.
    #[serde(default)]
    pub untried: BTreeMap<String, usize>,
    /// How many would get a better action. A referral lies between a decline and a limited approval.
    pub better: usize,
    pub worse: usize,
    /// One for each way in which some action would change.
    pub swaps: Vec<Swap>,
    pub tokens: Vec<TokenChanges>,
    /// The swap set of each product's applications alone.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub products: BTreeMap<String, Self>,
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
    /// From each token's applications. Each has its actions under the served version and the candidate, unless it is left
    /// out. There is none without applications.
    pub fn new(served_version: Version, by_token: &[(String, Vec<Option<[Action; 2]>>)]) -> Option<Self> {
        let count = |(token, pairs): &(String, Vec<Option<[Action; 2]>>)| TokenChanges {
            token: token.clone(),
            applications: pairs.iter().flatten().count(),
            changed: pairs.iter().flatten().filter(|[from, to]| from != to).count(),
        };
        let all = || by_token.iter().flat_map(|(_, pairs)| pairs);
        let mut set = Self {
            served_version,
            applications: all().flatten().count(),
            left_out: all().filter(|it| it.is_none()).count(),
            newcomers: 0,
            changed_newcomers: 0,
            newcomers_by_token: Vec::new(),
            untried: BTreeMap::new(),
            better: 0,
            worse: 0,
            swaps: Vec::new(),
            products: BTreeMap::new(),
            tokens: by_token.iter().map(count).filter(|it| it.applications > 0).collect(),
        };
        for (before, from) in BY_FAVOUR.iter().enumerate() {
            for (after, to) in BY_FAVOUR.iter().enumerate().filter(|&(after, _)| after != before) {
                let applications = all().filter(|&&pair| pair == Some([*from, *to])).count();
                *if after > before { &mut set.better } else { &mut set.worse } += applications;
                if applications > 0 {
                    set.swaps.push(Swap { from: from.name().into(), to: to.name().into(), applications });
                }
            }
        }
        all().next().map(|_| set)
    }

    #[must_use]
    pub fn with_newcomers(self, by_token: &[(String, Vec<[Action; 2]>)]) -> Self {
        let count = |(token, pairs): &(String, Vec<[Action; 2]>)| TokenChanges {
            token: token.clone(),
            applications: pairs.len(),
            changed: pairs.iter().filter(|[from, to]| from != to).count(),
        };
        let tokens = Vec::from_iter(by_token.iter().map(count).filter(|it| it.applications > 0));
        Self {
            newcomers: tokens.iter().map(|it| it.applications).sum(),
            changed_newcomers: tokens.iter().map(|it| it.changed).sum(),
            newcomers_by_token: tokens,
            ..self
        }
    }

    /// How many of a token's compared applications would change, and how many it has.
    fn of_token(&self, token: &str) -> (usize, usize) {
        self.tokens.iter().find(|it| it.token == token).map_or((0, 0), |it| (it.changed, it.applications))
    }

    /// The share of actions that would change in either direction, among all applications, the newcomers', or any one
    /// token's of either kind or both, whichever is highest. So no token can water the others' share down.
    ///
    /// A quiet week counts as [`MIN_APPLICATIONS`], so that a change or two reject nothing. But there is no share if it only
    /// looks quiet, because so many are left out.
    pub fn changed(&self) -> Option<f64> {
        let apart =
            self.tokens.iter().chain(&self.newcomers_by_token).map(|it| (it.changed, it.applications));
        let together = self.newcomers_by_token.iter().map(|new| {
            let (changed, among) = self.of_token(&new.token);
            (changed + new.changed, among + new.applications)
        });
        let groups = apart.chain(together).chain([(self.changed_newcomers, self.newcomers)]);
        let shares = groups
            .filter(|&(_, among)| among >= MIN_APPLICATIONS)
            .map(|(changed, among)| share(changed, among));
        (self.applications >= MIN_APPLICATIONS || self.left_out < MIN_APPLICATIONS)
            .then(|| shares.fold(share(self.better + self.worse, self.applications), f64::max))
    }

    /// Like [`Self::changed`], but `None` if the untried applications could take a share within `limit` beyond it.
    pub fn changed_against(&self, limit: f64) -> Option<f64> {
        let of_token = |(token, untried): (&String, &usize)| {
            let (changed, among) = self.of_token(token);
            (among + untried >= MIN_APPLICATIONS).then(|| share(changed + untried, among + untried))
        };
        let untried: usize = self.untried.values().sum();
        let overall = share(self.better + self.worse + untried, self.applications + untried);
        let at_most = self.untried.iter().filter_map(of_token).fold(overall, f64::max);
        self.changed().filter(|&changed| changed > limit || at_most <= limit)
    }
}

fn share(changed: usize, among: usize) -> f64 {
    changed as f64 / among.max(MIN_APPLICATIONS) as f64
}

#[cfg(test)]
mod tests {
    use super::{Action::*, *};

    #[test]
    fn changes_are_counted_in_each_direction() {
        let pairs =
            [[Approve, Refer], [Approve, Refer], [Approve, Approve], [Decline, Refer], [Refer, Refer]];
        let set = SwapSet::new(Version(1), &[("branch".into(), pairs.map(Some).into())]).unwrap();
        assert_eq!((set.better, set.worse, set.changed()), (1, 2, Some(0.1)));
        let swaps: Vec<_> = set.swaps.iter().map(|it| (&*it.from, &*it.to, it.applications)).collect();
        assert_eq!(swaps, [("decline", "refer", 1), ("approve", "refer", 2)]);
        assert_eq!(SwapSet::new(Version(1), &[]), None);
    }

    #[test]
    fn one_tokens_steady_customers_hide_no_change_among_anothers() {
        let changed = |branch: usize| {
            let mut pairs = vec![Some([Approve; 2]); branch];
            pairs[..branch / 5].fill(Some([Approve, Decline]));
            let tokens = [("branch".into(), pairs), ("padder".into(), vec![Some([Approve; 2]); 50_000])];
            SwapSet::new(Version(1), &tokens).unwrap().changed().unwrap()
        };
        assert_eq!([3000, 40].map(changed), [0.2; 2]);
        assert!(changed(25) < 0.001);
    }

    #[test]
    fn one_tokens_newcomers_hide_no_change_among_anothers() {
        let changed = |known: usize, new: usize| {
            let (swap, same) = ([Approve, Decline], [Approve; 2]);
            let known =
                [("broker".into(), vec![Some(swap); known]), ("branch".into(), vec![Some(same); 1000])];
            let new = [("broker".into(), vec![swap; new]), ("branch".into(), vec![same; 1000])];
            SwapSet::new(Version(1), &known).unwrap().with_newcomers(&new).changed().unwrap()
        };
        assert_eq!([changed(0, 100), changed(15, 15)], [1.0; 2]);
        assert!(changed(10, 10) < 0.01);
    }

    #[test]
    fn a_share_is_unknown_only_if_untried_applications_could_take_it_over_the_limit() {
        let changed = |limit, token: &str, untried: usize| {
            let branch = [vec![Some([Approve, Decline]); 100], vec![Some([Approve; 2]); 900]].concat();
            let set = SwapSet::new(Version(1), &[("branch".into(), branch)]).unwrap();
            SwapSet { untried: [(token.into(), untried)].into(), ..set }.changed_against(limit)
        };
        assert_eq!([0, 200, 201].map(|it| changed(0.25, "branch", it)), [Some(0.1), Some(0.1), None]);
        assert_eq!([29, 30].map(|it| changed(0.25, "web", it)), [Some(0.1), None]);
        assert_eq!(changed(0.05, "branch", 500), Some(0.1), "a failure could be waived");
    }

    #[test]
    fn applications_that_are_left_out_water_nothing_down() {
        let changed = |compared: usize| {
            let pairs = [vec![Some([Approve, Decline]); compared], vec![None; 1000]].concat();
            SwapSet::new(Version(1), &[("branch".into(), pairs)]).unwrap().changed()
        };
        assert_eq!([30, 29].map(changed), [Some(1.0), None]);
    }
}
