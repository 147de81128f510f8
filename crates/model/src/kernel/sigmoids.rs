//! Many sigmoids at once, with the bits of [`sigmoid`].

use super::widely;
use crate::privacy::sigmoid;

/// Within this, the exponential is a normal number, so it can be scaled by adding to its exponent.
const ORDINARY: f32 = 80.0;

pub fn sigmoids(values: &mut [f32]) {
    widely(
        #[inline(always)]
        || {
            if values.iter().fold(true, |all, value| all & (value.abs() < ORDINARY)) {
                for value in values {
                    *value = 1.0 / (1.0 + exp(-*value));
                }
            } else {
                values.iter_mut().for_each(|value| *value = sigmoid(*value));
            }
        },
    );
}

/// The steps and constants of `libm::expf`, with selections in place of its branches, so that it can be vectorised.
#[inline(always)]
fn exp(x: f32) -> f32 {
    const LN2_HIGH: f32 = f32::from_bits(0x3f31_7200);
    const LN2_LOW: f32 = f32::from_bits(0x35bf_be8e);
    const P1: f32 = 0.166_666_25;
    const P2: f32 = -0.002_766_733_3;
    /// Adding this leaves a small whole number in the lowest bits.
    const TO_INTEGER: f32 = (3 << 22) as f32;
    let is_above = |bits| x.abs() > f32::from_bits(bits);

    let near = if is_above(0x3eb1_7218) { 1f32.copysign(x) } else { 0.0 };
    let far = (std::f32::consts::LOG2_E * x + 0.5f32.copysign(x)).trunc();
    let doublings = if is_above(0x3f85_1592) { far } else { near };
    let (high, low) = (x - doublings * LN2_HIGH, doublings * LN2_LOW);
    let rest = high - low;
    let square = rest * rest;
    let c = rest - square * (P1 + square * P2);
    let of_rest = 1.0 + (rest * c / (2.0 - c) - low + high);
    let scaled = f32::from_bits(of_rest.to_bits().wrapping_add((doublings + TO_INTEGER).to_bits() << 23));
    if is_above(0x3900_0000) { scaled } else { 1.0 + x }
}

#[cfg(test)]
mod tests {
    use rayon::prelude::*;

    use super::*;

    fn assert_same_bits(stride: usize) {
        (0..1u32 << 16).into_par_iter().for_each(|high| {
            let inputs =
                (high % stride as u32..1 << 16).step_by(stride).map(|low| f32::from_bits(high << 16 | low));
            let mut outputs = Vec::from_iter(inputs.clone());
            sigmoids(&mut outputs);
            for (input, output) in inputs.zip(outputs) {
                assert!(output == sigmoid(input) || input.is_nan() && output.is_nan(), "{input:e}");
            }
        });
    }

    #[test]
    fn floats_of_every_size_get_the_bits_of_one_at_a_time() {
        assert_same_bits(251);
    }

    #[test]
    #[ignore = "it takes a minute of processor time; run it when `libm` is upgraded"]
    fn every_float_gets_the_bits_of_one_at_a_time() {
        assert_same_bits(1);
    }
}
