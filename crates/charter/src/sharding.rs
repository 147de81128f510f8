//! How a roster is cut into shards, which are fixed ranges of the customers' keys.

use std::ops::Range;

/// A roster up to this size is one shard. Each fourfold growth doubles both the shards and their rows.
const ONE_SHARD_ROWS: usize = 4096;

/// Equal ranges of the keys' [prefixes](crate::CustomerKey::prefix). Their number follows from the roster's size
/// alone: 2 above 4,096 customers, 16 at a million, 128 at 40 million and 256 at 250 million. It is a power of two,
/// so a shard of one roster is a whole number of another's, or lies within one. A shard may be empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sharding {
    bits: u32,
}

impl Sharding {
    pub fn of(customers: usize) -> Self {
        Self { bits: customers.div_ceil(ONE_SHARD_ROWS).next_power_of_two().ilog2().div_ceil(2) }
    }

    /// The one that has so many shards, which must be a power of two.
    pub fn with_count(count: usize) -> Self {
        Self { bits: count.max(1).ilog2() }
    }

    pub fn count(self) -> usize {
        1 << self.bits
    }

    /// The shard of the customer with this prefix, or [stable key](crate::Fingerprint::stable).
    pub fn shard_of(self, prefix: u64) -> usize {
        prefix.checked_shr(u64::BITS - self.bits).unwrap_or(0) as usize
    }

    /// Each shard's rows, among rows that are in the order of their keys.
    pub fn rows<T>(self, sorted: &[T], prefix: impl Fn(&T) -> u64) -> Vec<Range<usize>> {
        let start = |shard| sorted.partition_point(|row| self.shard_of(prefix(row)) < shard);
        (0..self.count()).map(|shard| start(shard)..start(shard + 1)).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn shards_follow_from_the_size_and_cover_every_key_once() {
        let counts = [0, 4096, 4097, 1_000_000, 40_000_000, 250_000_000].map(|it| Sharding::of(it).count());
        assert_eq!(counts, [1, 1, 2, 16, 128, 256]);
        let keys = [0, (1 << 62) - 1, 1 << 62, u64::MAX];
        assert_eq!(Sharding::of(20_000).rows(&keys, |&key| key), [0..2, 2..3, 3..3, 3..4]);
        assert_eq!(Sharding::of(4).shard_of(u64::MAX), 0);
    }
}
