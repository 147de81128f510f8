//! What the top layer said of some customers, and what any cut-off would make of it.

use model::{Layer, verdict::Verdict};
use serde::{Deserialize, Serialize};

use crate::{Calibration, Ranking, share};

struct Scored {
    risk: f64,
    bench: f64,
    /// The risk's bounds. A cut-off outside them makes the answer certified, or anchored.
    bounds: [f64; 2],
    alerted: bool,
    /// Its place among the customers.
    row: usize,
    defaulted: Option<bool>,
}

/// In rising order of served risk.
pub struct ScoredBatch(Vec<Scored>);

/// What one cut-off does. All but the default rates are shares of every customer. Under the anchored layer, which
/// certifies nothing, the figures of that name are those of the `anchored` answers.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct AtCutoff {
    pub cutoff: f64,
    /// By the prediction, whatever the action.
    pub approvals: f64,
    pub certified_approvals: f64,
    pub certified_declines: f64,
    /// Among the approvals whose outcome is known.
    pub default_rate: Option<f64>,
    /// Among those of them that are certified.
    pub certified_default_rate: Option<f64>,
}

impl AtCutoff {
    pub fn certified(self) -> f64 {
        self.certified_approvals + self.certified_declines
    }
}

impl ScoredBatch {
    /// `outputs` has a row for each customer. `customers` says of each whether they have an alert, and whether they
    /// defaulted.
    pub fn new(
        layer: &Layer,
        outputs: &[f32],
        customers: impl IntoIterator<Item = (bool, Option<bool>)>,
    ) -> Self {
        let hear = |(row, (outputs, (alerted, defaulted))): (_, (&[f32], _))| {
            // Neither the served risk nor its bounds depend on the layer's cut-off.
            let Verdict { risk, risk_bounds: bounds, .. } = layer.full(outputs);
            Scored { risk, bench: layer.assess(outputs).bench_risk, bounds, alerted, row, defaulted }
        };
        let mut scored: Vec<_> = outputs.chunks(layer.width()).zip(customers).enumerate().map(hear).collect();
        scored.sort_by(|a, b| a.risk.total_cmp(&b.risk));
        Self(scored)
    }

    pub fn served(&self) -> Option<Ranking> {
        Ranking::of(self.known(|scored| scored.risk))
    }

    pub fn bench(&self) -> Option<Ranking> {
        Ranking::of(self.known(|scored| scored.bench))
    }

    pub fn calibration(&self) -> Option<Calibration> {
        Calibration::of(self.known(|scored| scored.risk))
    }

    pub fn at_cutoff(&self, cutoff: f64) -> AtCutoff {
        self.at_cutoffs(cutoff, |_| cutoff)
    }

    /// With each customer at the cut-off for their row. `cutoff` is the one that the figures are filed under.
    pub fn at_cutoffs(&self, cutoff: f64, own: impl Fn(usize) -> f64) -> AtCutoff {
        let own = &own;
        let predicted = |approves: bool| self.0.iter().filter(move |it| (it.risk <= own(it.row)) == approves);
        let certified =
            |it: &&Scored| !it.alerted && (it.bounds[1] <= own(it.row) || it.bounds[0] > own(it.row));
        let of_all = |count: usize| count as f64 / self.0.len() as f64;
        AtCutoff {
            cutoff,
            approvals: of_all(predicted(true).count()),
            certified_approvals: of_all(predicted(true).filter(certified).count()),
            certified_declines: of_all(predicted(false).filter(certified).count()),
            default_rate: share(predicted(true).filter_map(|scored| scored.defaulted)),
            certified_default_rate: share(predicted(true).filter(certified).filter_map(|it| it.defaulted)),
        }
    }

    /// At the cut-off that approves this share of the customers.
    pub fn at_approvals(&self, share: f64) -> AtCutoff {
        let approved = (share * self.0.len() as f64).round() as usize;
        self.at_cutoff(self.0[approved.clamp(1, self.0.len()) - 1].risk)
    }

    fn known(&self, score: fn(&Scored) -> f64) -> impl Iterator<Item = (f64, bool)> {
        self.0.iter().filter_map(move |scored| Some((score(scored), scored.defaulted?)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::lending::tests::charter;

    const RISKS: [[f32; 4]; 4] =
        [[0.1, 0.1, 0.2, 0.9], [0.1, 0.2, 0.7, 0.0], [0.3, 0.4, 0.5, 0.4], [0.6, 0.8, 0.9, 0.8]];

    fn shares(it: AtCutoff) -> [f64; 3] {
        [it.approvals, it.certified_approvals, it.certified_declines]
    }

    #[test]
    fn four_customers_are_counted_as_by_hand() {
        let customers = [false, true, false, true].map(|defaulted| (false, Some(defaulted)));
        let scored = ScoredBatch::new(&Layer::of(&charter()), RISKS.as_flattened(), customers);
        assert_eq!((scored.served().unwrap().auc, scored.bench().unwrap().auc), (0.75, 0.25));

        assert_eq!(shares(scored.at_approvals(0.5)), [0.5, 0.25, 0.5]);
        assert_eq!(shares(scored.at_cutoff(0.55)), [0.75, 0.5, 0.25]);
        assert_eq!(scored.at_cutoff(0.75).certified_default_rate, Some(1.0 / 3.0));
    }

    #[test]
    fn an_alert_demotes_and_an_unknown_outcome_counts_in_shares_alone() {
        let customers = [(true, None), (false, Some(true)), (false, Some(false)), (false, None)];
        let at_half =
            ScoredBatch::new(&Layer::of(&charter()), RISKS.as_flattened(), customers).at_approvals(0.5);
        assert_eq!(shares(at_half), [0.5, 0.0, 0.5]);
        assert_eq!((at_half.default_rate, at_half.certified_default_rate), (Some(1.0), None));
    }
}
