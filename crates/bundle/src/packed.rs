//! Bytes that take few distinct values, in as few bits as those need.
//!
//! Members round their values to 15 levels or so, and most customers have no alert. The packing goes by the bytes that
//! are there, and not by the charter, so it gives back exactly what was sealed, even by a member that does not round.
//!
//! A file is the number of bits in a code, the byte that each code stands for, the codes from the lowest bit up, and
//! padding. With eight bits, the bytes follow as they are.

use bytes::Bytes;

/// So many codes lie within any eight bytes, wherever in the first they begin.
const CODES_PER_WORD: usize = 8;
/// With more values than this, a look-up table is worth making.
const MANY_VALUES: usize = 1024;
/// Lets the last code be read as part of a whole word.
const PADDING: usize = size_of::<u64>();

pub fn pack(values: &[u8]) -> Bytes {
    let mut is_used = [false; 256];
    values.iter().for_each(|&value| is_used[usize::from(value)] = true);
    let mut palette = Vec::from_iter((0..=u8::MAX).filter(|&value| is_used[usize::from(value)]));
    let bits = palette.len().next_power_of_two().ilog2() as usize;
    if bits == 8 {
        return [&[8], values].concat().into();
    }
    let mut codes = [0; 256];
    (0u64..).zip(&palette).for_each(|(code, &value)| codes[usize::from(value)] = code);
    palette.resize(1 << bits, 0);

    let mut file = [&[bits as u8], &palette[..]].concat();
    let length = file.len() + (values.len() * bits).div_ceil(8) + PADDING;
    let start = file.len();
    file.resize(length, 0);
    let (groups, rest) = values.as_chunks::<CODES_PER_WORD>();
    // A whole word is quicker to write than a part of one, and the padding has room for it.
    let mut write = |nth: usize, group: &[u8]| {
        let word = group.iter().rfold(0, |word, &value| word << bits | codes[usize::from(value)]);
        file[start + nth * bits..][..PADDING].copy_from_slice(&word.to_le_bytes());
    };
    groups.iter().enumerate().for_each(|(nth, group)| write(nth, group));
    write(groups.len(), rest);
    file.into()
}

/// `None` unless the file holds `count` values.
pub fn unpack(file: Bytes, count: usize) -> Option<Vec<u8>> {
    let packed = Packed::from_bytes(file, count)?;
    let mut values = vec![0; count];
    packed.read(0, &mut values);
    Some(values)
}

/// What [`pack`] wrote, to be read in place.
pub(crate) struct Packed {
    codes: Bytes,
    bits: usize,
    palette: [u8; 128],
}

impl Packed {
    pub fn plain(values: Bytes) -> Self {
        Self { codes: values, bits: 8, palette: [0; _] }
    }

    pub fn from_bytes(file: Bytes, count: usize) -> Option<Self> {
        let bits = usize::from(*file.first().filter(|&&bits| bits <= 8)?);
        if bits == 8 {
            return (file.len() - 1 == count).then(|| Self::plain(file.slice(1..)));
        }
        let (used, codes) = file[1..].split_at_checked(1 << bits)?;
        let mut palette = [0; _];
        palette[..used.len()].copy_from_slice(used);
        let is_whole = codes.len() == count.checked_mul(bits)?.div_ceil(8) + PADDING;
        is_whole.then(|| Self { codes: file.slice_ref(codes), bits, palette })
    }

    /// Fills `values` with those from `first` on.
    #[inline(always)]
    pub fn read(&self, first: usize, values: &mut [u8]) {
        // A member's row is nearly always so, and then takes no loop: its first four values, and its last four.
        if let (4, count @ 4..=CODES_PER_WORD) = (self.bits, values.len()) {
            let word = self.word_at(4 * first);
            for start in [0, count - 4] {
                let codes = (word >> (4 * start)) as usize;
                values[start..start + 4]
                    .copy_from_slice(&[0, 4, 8, 12].map(|bit| self.palette[codes >> bit & 15]));
            }
        } else {
            self.read_any(first, values);
        }
    }

    #[inline]
    fn word_at(&self, bit: usize) -> u64 {
        u64::from_le_bytes(*self.codes[bit / 8..].first_chunk().expect("the codes are padded")) >> (bit % 8)
    }

    fn read_any(&self, first: usize, values: &mut [u8]) {
        let bits = self.bits;
        if bits == 8 {
            return values.copy_from_slice(&self.codes[first..][..values.len()]);
        }
        // Members' 15 levels take four bits, so each whole byte of codes stands for two values.
        if bits == 4 && values.len() > MANY_VALUES {
            let (odd, rest) = values.split_at_mut(first % 2);
            let (first_pair, (pairs, last)) = (first.div_ceil(2), rest.as_chunks_mut());
            let table: [_; 256] =
                std::array::from_fn(|byte| [byte & 15, byte >> 4].map(|it| self.palette[it]));
            pairs
                .iter_mut()
                .zip(&self.codes[first_pair..])
                .for_each(|(pair, &it)| *pair = table[usize::from(it)]);
            self.read_any(first, odd);
            return self.read_any(2 * (first_pair + pairs.len()), last);
        }
        let mask = ((1 << bits) - 1) % self.palette.len();
        for (nth, group) in values.chunks_mut(CODES_PER_WORD).enumerate() {
            let word = self.word_at((first + nth * CODES_PER_WORD) * bits);
            for (at, value) in (0..CODES_PER_WORD).zip(group) {
                *value = self.palette[(word >> (at * bits)) as usize & mask];
            }
        }
    }

    /// Begins to fetch the word that a value begins in, which may lie in two cache lines.
    #[inline]
    pub fn prefetch(&self, at: usize) {
        for byte in [0, PADDING - 1] {
            data::prefetch(self.codes.get(at * self.bits / 8 + byte));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_bytes_come_back_from_any_place_in_as_few_bits_as_they_need() {
        for (distinct, bits) in [(1, 0), (2, 1), (7, 3), (15, 4), (31, 5), (128, 7), (129, 8), (256, 8)] {
            let values = Vec::from_iter((0..2 * MANY_VALUES + 3).map(|at| (at * 11 % distinct * 17) as u8));
            let file = pack(&values);
            assert!(file.len() <= values.len() * bits / 8 + (1 << (bits % 8)) + 10, "{distinct}");
            assert_eq!(unpack(file.clone(), values.len()).unwrap(), values);
            assert_eq!(unpack(file.slice(..file.len() - 1), values.len()), None);
            let packed = Packed::from_bytes(file, values.len()).unwrap();
            for (first, expected) in [3, 4, 7, 8, 19, MANY_VALUES + 1, MANY_VALUES + 2]
                .into_iter()
                .flat_map(|it| values.windows(it).enumerate())
            {
                let mut read = vec![0; expected.len()];
                packed.read(first, &mut read);
                assert_eq!(read, expected);
            }
        }
        assert_eq!(unpack(pack(&[]), 0), Some(Vec::new()));
        assert_eq!(unpack(Bytes::from_static(&[9; 600]), 0), None);
    }
}
