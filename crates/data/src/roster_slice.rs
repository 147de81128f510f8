//! The rows of a roster that one task needs, so that no worker has to load the whole.

use charter::{CustomerKey, Fingerprint, RosterSalt};

/// Some consecutive rows of a [`Roster`](crate::Roster). If their keys do not rise, a search may miss, but is never wrong.
#[derive(Clone, Copy)]
pub struct RosterSlice<'a> {
    pub salt: RosterSalt,
    pub fingerprints: &'a [Fingerprint],
}

impl RosterSlice<'_> {
    /// Each customer's position among the rows.
    pub(crate) fn find(self, keys: impl Iterator<Item = CustomerKey> + Clone) -> Vec<Option<u32>> {
        let rows = self.fingerprints;
        let [lowest, highest] = [rows.first(), rows.last()].map(|row| row.map_or(0, Fingerprint::stable));
        // Keys are spread evenly, so a bucket has a row or two.
        let width = highest.saturating_sub(lowest) / rows.len().max(2) as u64;
        let shift = u64::BITS - width.leading_zeros();
        let bucket =
            move |stable: u64| (stable.saturating_sub(lowest) >> shift).min(rows.len() as u64) as usize;
        let mut starts = vec![0u32; rows.len() + 2];
        rows.iter().for_each(|row| starts[bucket(row.stable()) + 1] += 1);
        (0..=rows.len()).for_each(|at| starts[at + 1] += starts[at]);
        // Each stage is done for all before the next, and seldom branches, so that their cache misses overlap.
        let mut places = Vec::from_iter(keys.clone().map(|key| starts[bucket(key.prefix())] as usize));
        for (place, key) in places.iter_mut().zip(keys.clone()) {
            let (rest, is_before) = (&rows[*place..], |row: &Fingerprint| row.stable() < key.prefix());
            *place += match rest {
                [a, b, c, d, e, ..] if !is_before(e) => {
                    [a, b, c, d].into_iter().map(|it| usize::from(is_before(it))).sum()
                }
                // Anyone can choose IDs that crowd one bucket.
                _ => rows[*place..starts[bucket(key.prefix()) + 1] as usize].partition_point(is_before),
            };
        }
        let confirm = |(first, key): (usize, CustomerKey)| {
            let wanted = key.fingerprint(&self.salt);
            let mut alike = rows[first..].iter().take_while(|row| row.stable() == key.prefix());
            alike.position(|row| *row == wanted).map(|at| (first + at) as u32)
        };
        places.into_iter().zip(keys).map(confirm).collect()
    }
}

#[test]
fn customers_are_found_in_a_crowded_bucket_and_strangers_are_not() {
    let (salt, key) = (RosterSalt([1; 16]), |id: u32| CustomerKey::of(&id.to_string()));
    let crowded = |id: u32| CustomerKey(std::array::from_fn(|at| if at < 7 { 9 } else { key(id).0[at] }));
    for count in [0, 1, 2, 1000] {
        let mut keys = Vec::from_iter((0..count).map(|id| if id % 2 == 0 { key(id) } else { crowded(id) }));
        keys.sort_unstable();
        let fingerprints = &Vec::from_iter(keys.iter().map(|it| it.fingerprint(&salt)));
        keys.extend([key(count), crowded(count), CustomerKey([0; 32]), CustomerKey([255; 32])]);
        let found = RosterSlice { salt, fingerprints }.find(keys.into_iter());
        assert!(found.into_iter().eq((0..count).map(Some).chain([None; 4])));
    }
}
