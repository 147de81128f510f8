//! The two things that cross the network, as bytes.
//!
//! An embedding's value is one signed byte, so every message is a point in a small box: there is
//! no way to send a NaN or a huge number. A gradient's value is a little-endian bfloat16.

use half::bf16;

pub const GRADIENT_BYTES: usize = 2;

const LEVELS: f32 = 127.0;

/// Far above any honest gradient, and low enough that the optimiser's squares stay finite.
const MAX_GRADIENT: f32 = 1e4;

/// Squashes a tower's output into -1..1, by operations that every processor rounds alike.
#[inline]
pub fn squash(output: f32) -> f32 {
    output / (1.0 + output * output).sqrt()
}

/// The slope of [`squash`]. Training treats the rounding to a byte as if it were not there.
#[inline]
pub fn squash_slope(output: f32) -> f32 {
    let square = 1.0 + output * output;
    1.0 / (square * square.sqrt())
}

/// For a value from -1 to 1.
#[inline]
pub fn encode_embedding(value: f32) -> u8 {
    crate::kernel::nearest((value * LEVELS + 0.5f32.copysign(value)).trunc()) as u8
}

#[inline]
pub fn decode_embedding(byte: u8) -> f32 {
    f32::from(byte as i8) * (1.0 / LEVELS)
}

#[inline]
pub fn encode_gradient(value: f32) -> [u8; GRADIENT_BYTES] {
    bf16::from_f32(value).to_le_bytes()
}

/// Anything implausible counts as zero. It is judged value by value, so no other panel notices.
#[inline]
pub fn decode_gradient(bytes: [u8; GRADIENT_BYTES]) -> f32 {
    let value = f32::from_bits(u32::from(u16::from_le_bytes(bytes)) << 16);
    if value.abs() <= MAX_GRADIENT { value } else { 0.0 }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_survive_to_within_their_precision() {
        for value in (-1000..=1000).map(|n| n as f32 / 1000.0) {
            assert!((decode_embedding(encode_embedding(value)) - value).abs() <= 0.501 / LEVELS);
            assert!((decode_gradient(encode_gradient(value)) - value).abs() <= value.abs() / 256.0);
        }
    }

    #[test]
    fn wild_gradients_count_as_zero() {
        for value in [f32::NAN, f32::INFINITY, -1e30] {
            assert_eq!(decode_gradient(encode_gradient(value)), 0.0);
        }
    }
}
