//! What another version would have done with the logged applications, beside what was done.

use std::collections::BTreeMap;

use charter::Version;
use model::offer::Action;
use serde::{Deserialize, Serialize};

use crate::{Outcomes, Served};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Challenge {
    /// In words, such as `version 4`.
    pub challenger: String,
    /// How many applications there were, by the action that was served and then by the challenger's.
    pub actions: BTreeMap<String, BTreeMap<String, u64>>,
    /// The predictions that are left out, because the challenger does not know their customer or would refuse.
    pub unscored: u64,
    /// How many are left out because they came before the challenger's rows were read, which may show their outcomes.
    pub earlier: u64,
    /// The outcomes under the served version and under the challenger, over the same applications.
    pub served_outcomes: Option<Outcomes>,
    pub challenger_outcomes: Option<Outcomes>,
    /// The approvals that the challenger would have declined or referred, with its risks.
    pub swapped_out: Option<Outcomes>,
    /// The challenger's approvals that were not served as such and have no outcome. Nobody knows if they would have repaid.
    pub swapped_in_without_outcome: u64,
}

impl Challenge {
    /// How many applications both have scored.
    pub fn compared(&self) -> u64 {
        self.actions.values().flat_map(BTreeMap::values).sum()
    }
}

/// What shows that an application came after a challenger's rows were read. Either will do.
#[derive(Clone, Copy)]
pub struct Made {
    /// When its run was assessed, unless its report is lost.
    pub unix_ms: Option<u64>,
    /// Whatever this version or a later one answered came afterwards, whatever the clocks say. A candidate has none.
    pub version: Option<Version>,
}

impl Made {
    fn is_before(self, served: &Served) -> bool {
        self.unix_ms.is_some_and(|made| served.unix_us > 1000 * made as i64)
            || self.version.is_some_and(|version| served.version >= version)
    }
}

/// Takes each application once, in any order.
pub struct Challenges {
    made: Made,
    /// By place among the outcomes, or `None` if several applications share the ID.
    known: BTreeMap<usize, Option<Pair>>,
    actions: [[u64; Action::ALL.len()]; Action::ALL.len()],
    unscored: u64,
    earlier: u64,
}

/// The risk and the action that were served, and the challenger's.
type Pair = [(f64, Action); 2];

impl Challenges {
    pub fn new(made: Made) -> Self {
        Self { made, known: BTreeMap::new(), actions: Default::default(), unscored: 0, earlier: 0 }
    }

    pub fn add(&mut self, served: Served, challenger: Option<(f64, Action)>) {
        let Some(risk) = served.risk else { return };
        let is_later = self.made.is_before(&served);
        let challenger = challenger.filter(|_| is_later);
        match challenger {
            Some((_, action)) => self.actions[served.action as usize][action as usize] += 1,
            None if is_later => self.unscored += 1,
            None => self.earlier += 1,
        }
        if let Some((at, _)) = served.outcome {
            let pair = challenger.map(|challenger| [(risk, served.action), challenger]);
            self.known.entry(at).and_modify(|shared| *shared = None).or_insert(pair);
        }
    }

    pub(crate) fn finish(self, challenger: String, defaulted: &[Option<bool>]) -> Challenge {
        let known = Vec::from_iter(self.known.iter().filter_map(|(&at, pair)| pair.zip(defaulted[at])));
        let outcomes = |side: usize, counts: &dyn Fn(Pair) -> bool| {
            let counted = known.iter().filter(|&&(pair, _)| counts(pair));
            Outcomes::of(&Vec::from_iter(counted.map(|&(pair, defaulted)| (pair[side].0, defaulted))))
        };
        let count = |served: Action, other: Action| self.actions[served as usize][other as usize];
        let pairs = Action::ALL.into_iter().flat_map(|served| Action::ALL.map(|other| (served, other)));
        let swapped_in = pairs.filter(|&(served, other)| alone_lends(other, served));
        let swapped_in: u64 = swapped_in.map(|(served, other)| count(served, other)).sum();
        let with_outcome = known.iter().filter(|([served, other], _)| alone_lends(other.1, served.1)).count();
        let row = |served| Action::ALL.map(|other| (other.name().into(), count(served, other))).into();
        Challenge {
            challenger,
            actions: Action::ALL.map(|served| (served.name().into(), row(served))).into(),
            unscored: self.unscored,
            earlier: self.earlier,
            served_outcomes: outcomes(0, &|_| true),
            challenger_outcomes: outcomes(1, &|_| true),
            swapped_out: outcomes(1, &|[served, other]| alone_lends(served.1, other.1)),
            swapped_in_without_outcome: swapped_in - with_outcome as u64,
        }
    }
}

fn alone_lends(action: Action, other: Action) -> bool {
    [action, other].map(|it| matches!(it, Action::Approve | Action::ApproveLimited)) == [true, false]
}

#[test]
fn both_are_judged_on_the_same_outcomes_and_new_approvals_without_one_are_counted_apart() {
    use Action::{Approve, ApproveLimited, Decline, Refer};
    let made = Made { unix_ms: None, version: Some(Version(1)) };
    let mut challenges = Challenges::new(made);
    for (outcome, (risk, action), challenger) in [
        (Some(0), (0.1, Approve), Some((0.5, Decline))),
        (Some(1), (0.2, Refer), Some((0.1, Approve))),
        (Some(2), (0.1, Approve), None),
        // Two applications share this ID.
        (Some(3), (0.1, Approve), Some((0.1, Approve))),
        (Some(3), (0.1, Approve), Some((0.1, Approve))),
        (Some(4), (0.3, Decline), Some((0.1, Approve))),
        (None, (0.3, Decline), Some((0.1, ApproveLimited))),
    ] {
        let (version, outcome) = (Version(1), outcome.map(|at| (at, 0)));
        challenges.add(Served { unix_us: 0, version, action, risk: Some(risk), outcome }, challenger);
    }
    let challenge =
        challenges.finish("version 2".into(), &[Some(true), Some(false), Some(true), Some(true), None]);
    let judged = [challenge.served_outcomes, challenge.challenger_outcomes, challenge.swapped_out];
    assert_eq!(
        judged.map(|it| it.map(|it| (it.applications, it.auc)).unwrap()),
        [(2, Some(0.0)), (2, Some(1.0)), (1, None)]
    );
    assert_eq!(
        [challenge.unscored, challenge.swapped_in_without_outcome, challenge.actions["approve"]["decline"]],
        [1, 2, 1]
    );
}

#[test]
fn only_applications_from_after_the_challengers_rows_are_compared() {
    let made = Made { unix_ms: Some(5), version: Some(Version(2)) };
    let mut challenges = Challenges::new(made);
    // The last came from a gateway whose clock is slow.
    for (at, (unix_us, version)) in [(4_000, 1), (6_000, 1), (4_000, 2)].into_iter().enumerate() {
        let (version, action) = (Version(version), Action::Approve);
        let served = Served { unix_us, version, action, risk: Some(0.1), outcome: Some((at, 0)) };
        challenges.add(served, Some((0.9, Action::Decline)));
    }
    let challenge = challenges.finish("version 2".into(), &[Some(true); 3]);
    assert_eq!([challenge.earlier, challenge.compared(), challenge.unscored], [1, 2, 0]);
    assert_eq!(challenge.challenger_outcomes.unwrap().applications, 2);
}
