//! Heads whose risk never falls as certain inputs rise.
//!
//! A unit whose weight to the output is positive may have only non-negative weights from those inputs, and so
//! rises with them in a convex curve. One whose weight is negative may have only non-positive ones, and so adds
//! a concave curve that also rises. Sums of both kinds can level off as well as steepen (Runje and
//! Shankaranarayana, "Constrained Monotonic Neural Networks", 2023).
//!
//! This holds exactly, in floating point. A head is a fixed chain of multiply-adds and rectifiers, each of which
//! keeps or reverses the order of its input, and rounding never puts two numbers out of order.

use crate::network::Network;

/// The signs that some of a head's weights must keep.
pub struct Monotone {
    /// A weight's position, and 1 or -1.
    signs: Vec<(usize, f32)>,
}

impl Monotone {
    /// `rises` says of each input whether the risk must rise with it. Each unit keeps the kind that it has.
    pub fn of(head: &Network, rises: &[bool]) -> Self {
        let (at, units) = (head.shape.ranges(), head.shape.hidden);
        let kinds = head.weights[at.output_weight.clone()].iter().map(|weight| weight.signum());
        let inputs = (0..)
            .zip(rises)
            .filter(|&(_, &rises)| rises)
            .map(|(input, _)| at.hidden_weight.start + input * units);
        let output = rises.contains(&true).then_some(at.output_weight.start);
        Self { signs: inputs.chain(output).flat_map(|first| (first..).zip(kinds.clone())).collect() }
    }

    /// Turns round each weight that has the wrong sign. It is for random weights, whose sizes should stay.
    pub fn reflect(&self, head: &mut Network) {
        for &(at, sign) in &self.signs {
            head.weights[at] = head.weights[at].copysign(sign);
        }
    }

    /// Sets to zero each weight that has the wrong sign. The zero has the right one, so a unit keeps its kind.
    pub fn project(&self, head: &mut Network) {
        for &(at, sign) in &self.signs {
            head.weights[at] = (head.weights[at] * sign).max(0.0).copysign(sign);
        }
    }

    pub fn holds(&self, head: &Network) -> bool {
        self.signs.iter().all(|&(at, sign)| head.weights[at] * sign >= 0.0)
    }
}
