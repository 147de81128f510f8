//! The rows of a roster that one task needs, so that no worker has to load the whole.

use charter::{Fingerprint, RosterSalt};

use crate::{prefetch, spill::Entry};

/// Some consecutive rows of a [`Roster`](crate::Roster). If their keys do not rise, a search may miss, but is never wrong.
#[derive(Clone, Copy)]
pub struct RosterSlice<'a> {
    pub salt: RosterSalt,
    pub fingerprints: &'a [Fingerprint],
}

/// Looks customers up among a slice's rows.
pub(crate) struct Finder<'a> {
    slice: RosterSlice<'a>,
    lowest: u64,
    shift: u32,
    /// The first row of each bucket. Keys are spread evenly, so a bucket has a row or two.
    starts: Vec<u32>,
}

impl<'a> Finder<'a> {
    pub fn new(slice: RosterSlice<'a>) -> Self {
        let rows = slice.fingerprints;
        let [lowest, highest] = [rows.first(), rows.last()].map(|row| row.map_or(0, Fingerprint::stable));
        let width = highest.saturating_sub(lowest) / rows.len().max(2) as u64;
        let finder = Self { slice, lowest, shift: u64::BITS - width.leading_zeros(), starts: Vec::new() };
        let mut starts = vec![0u32; rows.len() + 2];
        rows.iter().for_each(|row| starts[finder.bucket(row.stable()) + 1] += 1);
        starts.iter_mut().fold(0, |before, start| {
            *start += before;
            *start
        });
        Self { starts, ..finder }
    }

    fn bucket(&self, stable: u64) -> usize {
        (stable.saturating_sub(self.lowest) >> self.shift).min(self.slice.fingerprints.len() as u64) as usize
    }

    /// Shows each entry in turn, with its customer's position among the rows.
    pub fn find(&self, entries: &[Entry], mut show: impl FnMut(&Entry, Option<u32>)) {
        const BATCH: usize = 64;
        let RosterSlice { salt, fingerprints: rows } = self.slice;
        // Each stage is done for a whole batch, and seldom branches, so that its cache misses and its hashes overlap.
        for entries in entries.chunks(BATCH) {
            let (mut places, mut wanted) = ([0; BATCH], [Fingerprint([0; _]); BATCH]);
            for (place, entry) in places.iter_mut().zip(entries) {
                *place = self.starts[self.bucket(entry.key().prefix())] as usize;
            }
            for ((wanted, entry), place) in wanted.iter_mut().zip(entries).zip(places) {
                [place, place + 4].into_iter().for_each(|row| prefetch(rows.get(row)));
                *wanted = entry.key().fingerprint(&salt);
            }
            for (place, wanted) in places.iter_mut().zip(&wanted[..entries.len()]) {
                let is_before = |row: &Fingerprint| row.stable() < wanted.stable();
                *place += match &rows[*place..] {
                    [a, b, c, d, e, ..] if !is_before(e) => {
                        [a, b, c, d].into_iter().map(|it| usize::from(is_before(it))).sum()
                    }
                    // Anyone can choose IDs that crowd one bucket.
                    _ => rows[*place..self.starts[self.bucket(wanted.stable()) + 1] as usize]
                        .partition_point(is_before),
                };
            }
            for ((entry, first), wanted) in entries.iter().zip(places).zip(&wanted) {
                let mut alike = rows[first..].iter().take_while(|row| row.stable() == wanted.stable());
                show(entry, alike.position(|row| row == wanted).map(|at| (first + at) as u32));
            }
        }
    }
}

#[test]
fn customers_are_found_in_a_crowded_bucket_and_strangers_are_not() {
    use charter::CustomerKey;

    let (salt, key) = (RosterSalt([1; 16]), |id: u32| CustomerKey::of(&id.to_string()));
    let crowded = |id: u32| CustomerKey(std::array::from_fn(|at| if at < 7 { 9 } else { key(id).0[at] }));
    for count in [0, 1, 2, 1000] {
        let mut keys = Vec::from_iter((0..count).map(|id| if id % 2 == 0 { key(id) } else { crowded(id) }));
        keys.sort_unstable();
        let fingerprints = &Vec::from_iter(keys.iter().map(|it| it.fingerprint(&salt)));
        keys.extend([key(count), crowded(count), CustomerKey([0; 32]), CustomerKey([255; 32])]);
        let (entries, mut found) =
            (Vec::from_iter(keys.iter().map(|&it| Entry::new(it, 0, false))), Vec::new());
        Finder::new(RosterSlice { salt, fingerprints }).find(&entries, |_, row| found.push(row));
        assert!(found.into_iter().eq((0..count).map(Some).chain([None; 4])));
    }
}
