//! The population stability index: how far one population's risks lie from another's.

use serde::{Deserialize, Serialize};

pub const BANDS: usize = 10;
/// What an empty band is taken to hold, so that its logarithm is finite.
const LEAST_SHARE: f64 = 1e-4;
/// Rounded embeddings give many customers the very same risk. With sharp edges, the least shift would move
/// them all into the next band. So each risk is spread by a logistic kernel, whose scale in log-odds is one over this.
const SHARPNESS: i32 = 10;

/// How much of a population lies in each band of risk, from the safest.
pub type Shares = [f64; BANDS];

/// A population's tenths by risk, to measure others against. Ties can leave a band empty.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Baseline {
    /// Each band's highest risk. The last is 1.
    pub up_to: [f64; BANDS],
    /// The population's own, which ties and smoothing move away from a tenth.
    pub shares: Shares,
}

impl Baseline {
    /// `None` if there are no risks.
    pub fn of(risks: impl Iterator<Item = f64>) -> Option<Self> {
        let mut risks: Vec<_> = risks.collect();
        risks.sort_unstable_by(f64::total_cmp);
        let last = risks.len().checked_sub(1)?;
        let up_to =
            std::array::from_fn(|band| if band + 1 < BANDS { risks[(band + 1) * last / BANDS] } else { 1.0 });
        let bands = Self { up_to, shares: Shares::default() };
        Some(Self { shares: bands.shares_of(risks.into_iter())?, ..bands })
    }

    /// Where another population falls among these bands.
    pub fn shares_of(&self, risks: impl Iterator<Item = f64>) -> Option<Shares> {
        let (mut sums, mut count) = (Shares::default(), 0.0);
        for risk in risks {
            self.add(risk, &mut sums);
            count += 1.0;
        }
        (count > 0.0).then(|| sums.map(|sum| sum / count))
    }

    /// Spreads one customer over the bands.
    pub fn add(&self, risk: f64, sums: &mut Shares) {
        let odds = |risk: f64| risk.max(f64::MIN_POSITIVE) / (1.0 - risk);
        let mut placed = 0.0;
        for (sum, &edge) in sums.iter_mut().zip(&self.up_to) {
            let below =
                if edge < 1.0 { 1.0 / (1.0 + (odds(risk) / odds(edge)).powi(SHARPNESS)) } else { 1.0 };
            *sum += below - placed;
            placed = below;
        }
    }
}

pub fn index(expected: Shares, found: Shares) -> f64 {
    let term = |(expected, found): (f64, f64)| {
        let [expected, found] = [expected, found].map(|share| share.max(LEAST_SHARE));
        (found - expected) * (found / expected).ln()
    };
    expected.into_iter().zip(found).map(term).sum()
}
