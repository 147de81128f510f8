//! The few values that an embedding may take.
//!
//! A value is always one signed byte, read as 127ths. A member that rounds to 15 levels uses only 15 of
//! those bytes, evenly spaced from -127 to 127. The fewer the levels, the less a value says about the
//! columns that it was computed from.

use crate::encoding::{decode_embedding, encode_embedding};

/// An odd number of evenly spaced values from -1 to 1, or an even number and one more for a customer with no record.
#[derive(Clone, Debug)]
pub struct Levels {
    each_side: u8,
    marks_no_record: bool,
    /// For every byte, the byte of the level that is nearest to it.
    nearest: [u8; 256],
}

impl Levels {
    /// As many as a byte can hold.
    pub const FINEST: usize = 255;

    /// No value is rounded to this byte by levels that mark who has no record.
    pub const NO_RECORD: u8 = 0;

    /// # Panics
    /// Unless the count is odd, and from 3 to [`Self::FINEST`].
    pub fn new(count: usize) -> Self {
        Self::of(count, false)
    }

    /// One of them is [`Self::NO_RECORD`]. The others are the middles of equal parts of -1 to 1.
    pub(crate) fn marking_no_record(count: usize) -> Self {
        let mut levels = Self::of(count, true);
        levels.nearest[usize::from(Self::NO_RECORD)] = Self::NO_RECORD;
        levels
    }

    pub(crate) fn marks_no_record(&self) -> bool {
        self.marks_no_record
    }

    fn of(count: usize, marks_no_record: bool) -> Self {
        assert!(count % 2 == 1 && (3..=Self::FINEST).contains(&count));
        let levels = Self { each_side: (count / 2) as u8, marks_no_record, nearest: [0; 256] };
        Self {
            nearest: std::array::from_fn(|byte| levels.round(decode_embedding(byte as u8), 0.0)),
            ..levels
        }
    }

    pub fn count(&self) -> usize {
        2 * usize::from(self.each_side) + 1
    }

    /// The byte of the nearest level. Heads read every byte this way, so a member that sends bytes
    /// between the levels achieves nothing that it could not with the levels themselves.
    pub fn nearest(&self, byte: u8) -> u8 {
        self.nearest[usize::from(byte)]
    }

    /// What the heads read each byte as.
    pub(crate) fn values(&self) -> [f32; 256] {
        self.nearest.map(decode_embedding)
    }

    /// The byte to send for a value from -1 to 1. The dither is added first, in units of one level.
    #[inline(always)]
    pub(crate) fn round(&self, value: f32, dither: f32) -> u8 {
        let each_side = f32::from(self.each_side);
        let scaled = value * each_side + dither;
        let level = match self.marks_no_record {
            true => scaled.floor().max(-each_side).min(each_side - 1.0) + 0.5,
            false => (scaled + 0.5f32.copysign(scaled)).trunc().max(-each_side).min(each_side),
        };
        if scaled.is_nan() { 0 } else { encode_embedding(level / each_side) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rounding by which release 4.0.0 sealed.
    impl Levels {
        fn byte(&self, index: usize) -> u8 {
            let value = (index as f32 - f32::from(self.each_side)) / f32::from(self.each_side);
            (value * 127.0 + 0.5f32.copysign(value)) as i8 as u8
        }

        fn index_of(&self, value: f32, dither: f32) -> usize {
            let scaled = value * f32::from(self.each_side) + dither;
            let from_zero = (scaled + 0.5f32.copysign(scaled)) as i32;
            (from_zero + i32::from(self.each_side)).clamp(0, 2 * i32::from(self.each_side)) as usize
        }
    }

    #[test]
    fn values_are_sealed_as_they_always_were() {
        for levels in [3, 7, 15, Levels::FINEST].map(Levels::new) {
            for value in (-35_600..=35_600).map(|it| it as f32 / 35_560.0).chain([f32::NAN, -0.0]) {
                assert_eq!(levels.round(value, 0.0), levels.byte(levels.index_of(value, 0.0)), "{value}");
            }
        }
    }

    #[test]
    fn every_byte_has_a_nearest_level_and_a_level_is_its_own() {
        for levels in [3, 5, 7, 15, Levels::FINEST].map(Levels::new) {
            let index_of = |byte| levels.index_of(decode_embedding(byte), 0.0);
            assert!((0..levels.count()).all(|index| index_of(levels.byte(index)) == index));
            assert_eq!([0, levels.count() - 1].map(|index| levels.byte(index) as i8), [-127, 127]);
            for byte in 0..=u8::MAX {
                assert_eq!(levels.nearest(byte), levels.byte(index_of(byte)));
                let moved = (decode_embedding(levels.nearest(byte)) - decode_embedding(byte)).abs();
                assert!(moved <= 1.0 / (levels.count() - 1) as f32 + 0.005);
            }
        }
    }

    #[test]
    fn only_no_record_is_read_as_no_record() {
        let levels = Levels::marking_no_record(31);
        let mut read: Vec<_> = (i8::MIN..=i8::MAX).map(|byte| levels.nearest(byte as u8) as i8).collect();
        assert!(read.is_sorted() && read.iter().filter(|&&byte| byte == 0).count() == 1);
        read.dedup();
        assert!(read.len() == 31 && read.iter().all(|&byte| levels.nearest(byte as u8) == byte as u8));
        assert_eq!([-1.0, -1e-9, 0.0, 1.0].map(|value| levels.round(value, 0.0) as i8), [-123, -4, 4, 123]);
    }

    #[test]
    fn dithered_rounding_is_right_on_average_over_customers() {
        let levels = Levels::new(7);
        for value in [-0.9, -0.1, 0.0, 0.04, 0.5] {
            let dithers = (0..1000).map(|step| (step as f32 + 0.5) / 1000.0 - 0.5);
            let sum: f32 = dithers.map(|dither| decode_embedding(levels.round(value, dither))).sum();
            assert!((sum / 1000.0 - value).abs() < 0.004, "{value}");
        }
    }
}
