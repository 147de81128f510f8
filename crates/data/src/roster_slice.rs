//! The rows of a roster that one task needs, so that no worker has to load the whole.

use charter::{CustomerKey, Fingerprint, RosterSalt};

/// Some consecutive rows of a [`Roster`](crate::Roster). If their keys do not rise, a search may miss, but is never wrong.
#[derive(Clone, Copy)]
pub struct RosterSlice<'a> {
    pub salt: RosterSalt,
    pub fingerprints: &'a [Fingerprint],
}

impl RosterSlice<'_> {
    /// Gives a function that finds a customer's position among the rows.
    pub(crate) fn finder(self) -> impl Fn(&CustomerKey) -> Option<u32> {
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
        move |key| {
            let [start, end] = [0, 1].map(|next| starts[bucket(key.prefix()) + next] as usize);
            // Anyone can choose IDs that crowd one bucket.
            let first = start + rows[start..end].partition_point(|row| row.stable() < key.prefix());
            let mut alike = (first..end).take_while(|&at| rows[at].stable() == key.prefix());
            alike.find(|&at| rows[at] == key.fingerprint(&self.salt)).map(|at| at as u32)
        }
    }
}
