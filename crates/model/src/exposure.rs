//! How much of a column the values that a member has sealed explain.

use nalgebra::{DMatrix, DVector};

/// A direction in which the values vary less than this, beside the widest, is rounding error.
const NEGLIGIBLE_VARIANCE: f64 = 1e-9;

/// Least squares from some customers' values to anything else that is known of them.
pub struct Regression {
    /// An orthonormal basis of the centred values, with a row for each customer.
    basis: DMatrix<f64>,
}

impl Regression {
    /// Takes each value for all the customers in turn. There must be one value at least.
    pub fn on(values: &[Vec<f64>]) -> Self {
        let values = DMatrix::from_columns(&values.iter().map(|value| centred(value)).collect::<Vec<_>>());
        let mut spread = (values.transpose() * &values).symmetric_eigen();
        let widest = spread.eigenvalues.max();
        for (mut direction, &variance) in spread.eigenvectors.column_iter_mut().zip(&spread.eigenvalues) {
            direction /= variance.sqrt();
        }
        let varying = (0..values.ncols()).filter(|&at| spread.eigenvalues[at] > NEGLIGIBLE_VARIANCE * widest);
        Self { basis: values * spread.eigenvectors.select_columns(&varying.collect::<Vec<_>>()) }
    }

    /// The share of the target's variance that the values explain, less what so many values would explain
    /// by chance: the adjusted R².
    pub fn explains(&self, target: &[f64]) -> f64 {
        let (target, (customers, values)) = (centred(target), self.basis.shape());
        if target.norm_squared() < NEGLIGIBLE_VARIANCE {
            return 0.0;
        }
        let unexplained = 1.0 - self.basis.tr_mul(&target).norm_squared() / target.norm_squared();
        let freedom = customers.saturating_sub(values + 1).max(1);
        (1.0 - unexplained * (customers - 1) as f64 / freedom as f64).clamp(0.0, 1.0)
    }
}

fn centred(numbers: &[f64]) -> DVector<f64> {
    let numbers = DVector::from_column_slice(numbers);
    numbers.add_scalar(-numbers.mean())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rng::SeededRng;

    #[test]
    fn views_add_up_and_neither_noise_nor_repeats_count() {
        let mut rng = SeededRng::new(1, "test");
        let mut draw = || Vec::from_iter((0..2000).map(|_| f64::from(rng.within(1.0))));
        let (column, mask) = (draw(), draw());
        let masked = Vec::from_iter(column.iter().zip(&mask).map(|(x, mask)| x + mask));
        let explained = |values: &[Vec<f64>]| Regression::on(values).explains(&column);

        let mut values = vec![masked.clone(), masked, vec![1.0; 2000]];
        values.extend((0..200).map(|_| draw()));
        assert!((explained(&values) - 0.5).abs() < 0.05);
        assert!(explained(&values[3..]) < 0.03 && explained(&values[2..3]) == 0.0);
        values.push(mask);
        assert!(explained(&values) > 0.999);
    }
}
