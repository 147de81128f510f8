use std::{fmt, ops::Range, sync::Arc};

use bytes::Bytes;
use charter::{CustomerId, CustomerKey, Digest, Fingerprint, RosterSalt, Row, Secret, Sharding};
use rayon::prelude::*;
use safetensors::Dtype;

use crate::{CustomerList, DataError, Scratch, prefetch, source::ROWS_PER_TASK, tensor::Tensor};

/// A fingerprint for each row, at the end of the file.
const ROSTER: Tensor = Tensor { name: "roster", dtype: Dtype::U8 };
const SALT: Tensor = Tensor { name: "roster's salt", dtype: Dtype::U8 };
const LIST_DIGEST: Tensor = Tensor { name: "roster's list digest", dtype: Dtype::U8 };
/// On average. It makes the buckets cost half a byte a customer.
const ROWS_PER_BUCKET: usize = 8;
/// Chance alone makes about one bucket in a million larger than this.
const MAX_SCANNED_ROWS: usize = 24;

/// The label holder's customers, in the order of their keys. A customer's position is their [`Row`] at
/// every member.
///
/// It holds a [`Fingerprint`] for each, and no ID. Keys are spread evenly, so the start of a key says which
/// bucket of a few rows to search. The file is used as it lies.
#[derive(Clone)]
pub struct Roster {
    file: Bytes,
    fingerprints: Bytes,
    /// The first row of each bucket, and then the number of rows.
    buckets: Arc<Vec<u32>>,
    salt: RosterSalt,
    list_digest: Digest,
}

/// What the bank makes of a list of its customers.
pub struct NewRoster<T> {
    pub roster: Roster,
    /// See [`Roster::tags`].
    pub tags: Bytes,
    /// What `pick` has picked, in the order of the rows.
    pub picked: Vec<T>,
}

impl Roster {
    pub(crate) const MAX_ROWS: usize = u32::MAX as usize;

    /// The list must be in strictly rising order of [`CustomerId::key`], as
    /// [`Source::labels`](crate::Source::labels) gives it.
    pub fn new(list: &CustomerList, bank_secret: &Secret) -> Result<Self, DataError> {
        Ok(Self::of_stored((list, Digest::of(&list.to_bytes())), false, bank_secret, |_, _| None::<()>)?
            .roster)
    }

    /// Makes the roster of a list that is stored under this digest, with all else that a run needs of its keys, so that
    /// each is worked out once. `pick` is shown the keys of some consecutive rows, with the first of the rows.
    ///
    /// A dated history's roster `is_of_loans`, and has a row for each. So its list may name a customer in several
    /// consecutive rows, of which a look-up gives the first. [`Months`](crate::Months) tell them apart.
    pub fn of_stored<P: IntoIterator<Item: Send>>(
        (list, digest): (&CustomerList, Digest),
        is_of_loans: bool,
        bank_secret: &Secret,
        pick: impl Fn(Row, &[CustomerKey]) -> P + Sync,
    ) -> Result<NewRoster<P::Item>, DataError> {
        let (key, salt) = (|row: usize| list.key(Row(row as u32)), RosterSalt::derive(bank_secret, digest));
        let (mut tags, tag, mut picked) = (Scratch::zeros(2 * list.len()), tagger(bank_secret), Vec::new());
        let roster = Self::filled((list.len(), key), (salt, digest), |fingerprints| {
            let places =
                fingerprints.par_chunks_mut(ROWS_PER_TASK).zip(tags.par_chunks_mut(2 * ROWS_PER_TASK));
            picked.par_extend(places.zip(list.par_keys()).flat_map_iter(
                |((fingerprints, tags), (first, keys))| {
                    fingerprints.iter_mut().zip(&keys).for_each(|(it, key)| *it = key.fingerprint(&salt));
                    tag(tags, &keys);
                    pick(first, &keys)
                },
            ));
        })?;
        let rises = |(row, pair): (usize, &[Fingerprint])| {
            let order = pair[0].stable().cmp(&pair[1].stable()).then_with(|| key(row).cmp(&key(row + 1)));
            order.is_lt() || is_of_loans && order.is_eq()
        };
        let is_sorted = roster.fingerprints().par_windows(2).enumerate().all(rises);
        let made = NewRoster { roster, tags: tags.into(), picked };
        if is_sorted { Ok(made) } else { Err(ROSTER.damaged("its keys do not rise")) }
    }

    /// For each row, two bytes that are the same for its customer every night, and that only the bank can work out. They
    /// show a member that a stable key has passed to another customer, which salted fingerprints cannot. Only trainers
    /// need them, so they are no part of the roster's file.
    pub fn tags(list: &CustomerList, bank_secret: &Secret) -> Bytes {
        let (mut tags, tag) = (Scratch::zeros(2 * list.len()), tagger(bank_secret));
        tags.par_chunks_mut(2 * ROWS_PER_TASK)
            .zip(list.par_keys())
            .for_each(|(tags, (_, keys))| tag(tags, &keys));
        tags.into()
    }

    /// A roster for a tool that reads the bank's file, but has no part in a run and so no secret.
    pub fn for_inspection(list: &CustomerList) -> Result<Self, DataError> {
        Self::new(list, &Secret::new([0; 32]))
    }

    /// `fill` must write the fingerprint of each row's `key`.
    fn filled(
        (rows, key): (usize, impl Fn(usize) -> CustomerKey + Sync),
        (salt, list_digest): (RosterSalt, Digest),
        fill: impl FnOnce(&mut [Fingerprint]),
    ) -> Result<Self, DataError> {
        let before = [(&LIST_DIGEST, &list_digest.0[..]), (&SALT, &salt.0)];
        let (mut file, start) = ROSTER.zeros_after(&before, &[rows, Fingerprint::BYTES])?;
        let fingerprints: &mut [Fingerprint] = bytemuck::cast_slice_mut(&mut file[start..]);
        fill(fingerprints);
        // Even two IDs that were made to share a prefix have only one chance in 2^64 of this.
        let is_anothers = |row: usize| {
            let (own, before) = (fingerprints[row], fingerprints[..row].iter().rev());
            let mut alike = before.take_while(|it| it.stable() == own.stable());
            // A customer's further loans repeat the first one's.
            (fingerprints[row - 1] != own || key(row - 1) != key(row)) && alike.any(|it| *it == own)
        };
        if (1..rows).into_par_iter().any(is_anothers) {
            return Err(ROSTER.damaged("its keys do not rise, or two of its customers have one fingerprint"));
        }
        Self::from_bytes(file.into())
    }

    /// Checks the shapes alone. Whatever else a damaged file holds, a look-up gives no row but one that has
    /// the customer's fingerprint. It reads every row, for the buckets.
    pub fn from_bytes(file: Bytes) -> Result<Self, DataError> {
        let ([rows, width], fingerprints) = ROSTER.read(&file)?;
        if !(1..=Self::MAX_ROWS).contains(&rows) {
            return Err(ROSTER.damaged(format!("it has {rows} customers")));
        }
        if width != Fingerprint::BYTES {
            return Err(ROSTER.damaged("its tensors have the wrong shapes"));
        }
        let (salt, list_digest) =
            (RosterSalt(SALT.read_array(&file)?), Digest(LIST_DIGEST.read_array(&file)?));
        let count = rows.div_ceil(ROWS_PER_BUCKET);
        let mut starts = vec![0; count + 1];
        bytemuck::cast_slice(&fingerprints)
            .iter()
            .for_each(|it: &Fingerprint| starts[bucket(it.stable(), count) + 1] += 1);
        (0..count).for_each(|bucket| starts[bucket + 1] += starts[bucket]);
        Ok(Self { file, fingerprints, buckets: starts.into(), salt, list_digest })
    }

    /// A member must not take the bank's word for it: its archive compares tables by merging their rosters.
    pub(crate) fn check_order(&self) -> Result<(), DataError> {
        let rises = self.fingerprints().is_sorted_by_key(Fingerprint::stable);
        if rises { Ok(()) } else { Err(ROSTER.damaged("its keys do not rise")) }
    }

    pub fn to_bytes(&self) -> Bytes {
        self.file.clone()
    }

    #[expect(clippy::len_without_is_empty, reason = "a roster is never empty")]
    pub fn len(&self) -> usize {
        self.fingerprints().len()
    }

    /// Each shard's rows.
    pub fn shards(&self) -> Vec<Range<usize>> {
        Sharding::of(self.len()).rows(self.fingerprints(), Fingerprint::stable)
    }

    pub fn salt(&self) -> RosterSalt {
        self.salt
    }

    /// The digest of the [`CustomerList`] that has each row's ID.
    pub fn list_digest(&self) -> Digest {
        self.list_digest
    }

    /// Reads [`Self::list_digest`] from the part of a roster's file that comes before its rows.
    pub fn list_digest_in(header: &[u8]) -> Result<Digest, DataError> {
        let before_salt = header.split_last_chunk::<{ size_of::<RosterSalt>() }>().map(|it| it.0);
        before_salt
            .and_then(<[u8]>::last_chunk)
            .copied()
            .map(Digest)
            .ok_or_else(|| ROSTER.damaged("it is cut short"))
    }

    pub fn row(&self, customer: CustomerId) -> Option<Row> {
        self.row_of_key(&customer.key())
    }

    pub fn row_of_key(&self, key: &CustomerKey) -> Option<Row> {
        let wanted = key.fingerprint(&self.salt);
        self.search(self.bucket_of(&wanted), &wanted)
    }

    pub fn rows_of_keys(&self, keys: &[CustomerKey]) -> Vec<Option<Row>> {
        let mut rows = Vec::with_capacity(keys.len());
        self.find_each(keys.iter().copied(), |_, row| rows.push(row));
        rows
    }

    /// Shows each key with its row, in order. The bucket and the rows of one are fetched from memory while later keys
    /// are hashed, so it pays to make the keys lazily.
    #[inline]
    pub fn find_each(
        &self,
        mut keys: impl ExactSizeIterator<Item = CustomerKey>,
        mut show: impl FnMut(&CustomerKey, Option<Row>),
    ) {
        const LAG: usize = 7;
        const RING: usize = (2 * LAG + 1).next_power_of_two();
        let (count, fingerprints) = (keys.len(), self.fingerprints());
        let mut ring = [(CustomerKey([0; _]), Fingerprint([0; _])); RING];
        for at in 0..count + 2 * LAG {
            if let Some(key) = keys.next() {
                let wanted = key.fingerprint(&self.salt);
                prefetch(self.buckets.get(bucket(wanted.stable(), self.buckets.len() - 1)));
                ring[at % RING] = (key, wanted);
            }
            if (LAG..count + LAG).contains(&at) {
                let Range { start, end } = self.bucket_of(&ring[(at - LAG) % RING].1);
                for row in [start, start.midpoint(end), end.saturating_sub(1)] {
                    prefetch(fingerprints.get(row));
                }
            }
            if let Some(at) = at.checked_sub(2 * LAG) {
                let (key, wanted) = &ring[at % RING];
                show(key, self.search(self.bucket_of(wanted), wanted));
            }
        }
    }

    /// The rows of the customers who have this [stable key](Fingerprint::stable). There is nearly always one at most.
    pub fn rows_with(&self, stable: u64) -> impl Iterator<Item = Row> {
        let rows = self.rows_in_bucket(stable);
        let first = rows.start + self.fingerprints()[rows].partition_point(|it| it.stable() < stable);
        let count = self.fingerprints()[first..].iter().take_while(|it| it.stable() == stable).count();
        (first as u32..(first + count) as u32).map(Row)
    }

    #[inline]
    fn bucket_of(&self, fingerprint: &Fingerprint) -> Range<usize> {
        self.rows_in_bucket(fingerprint.stable())
    }

    #[inline]
    fn rows_in_bucket(&self, stable: u64) -> Range<usize> {
        let bucket = bucket(stable, self.buckets.len() - 1);
        self.buckets[bucket] as usize..self.buckets[bucket + 1] as usize
    }

    #[inline]
    fn search(&self, bucket: Range<usize>, wanted: &Fingerprint) -> Option<Row> {
        let (mut first, mut rows) = (bucket.start, self.fingerprints().get(bucket)?);
        // Anyone can choose IDs that crowd one bucket, so a large one is first narrowed by bisection.
        if rows.len() > MAX_SCANNED_ROWS {
            let below = rows.partition_point(|row| row.stable() < wanted.stable());
            let not_above = rows.partition_point(|row| row.stable() <= wanted.stable());
            (first, rows) = (first + below, rows.get(below..not_above)?);
        }
        // A scan, unlike a bisection, waits for all of the bucket's cache lines at once.
        Some(Row((first + rows.iter().position(|row| row == wanted)?) as u32))
    }

    /// # Panics
    /// If the row is not of this roster.
    pub fn fingerprint(&self, row: Row) -> Fingerprint {
        self.fingerprints()[row.0 as usize]
    }

    /// For each row, a number that stands for its customer in every roster. A member's data reaches a row
    /// only if its ID gives that row's fingerprint, so the bank cannot give a customer another number.
    pub fn stable_keys(&self, rows: &[Row]) -> Vec<u64> {
        rows.iter().map(|&row| self.fingerprint(row).stable()).collect()
    }

    pub fn slice(&self, rows: Range<usize>) -> crate::RosterSlice<'_> {
        crate::RosterSlice { salt: self.salt, fingerprints: &self.fingerprints()[rows] }
    }

    /// Those of some rows, end to end and without a copy.
    pub fn fingerprint_bytes(&self, rows: Range<usize>) -> Bytes {
        self.fingerprints.slice(rows.start * Fingerprint::BYTES..rows.end * Fingerprint::BYTES)
    }

    /// By row.
    #[inline]
    pub fn fingerprints(&self) -> &[Fingerprint] {
        bytemuck::cast_slice(&self.fingerprints)
    }
}

/// Writes the [tags](Roster::tags) of some keys.
fn tagger(bank_secret: &Secret) -> impl Fn(&mut [u8], &[CustomerKey]) + Sync {
    // No list has this digest, so this salt is never published.
    let salt = RosterSalt::derive(bank_secret, Digest::default());
    move |tags, keys| {
        let tags = tags.as_chunks_mut().0.iter_mut();
        tags.zip(keys).for_each(|(tag, key)| *tag = key.fingerprint(&salt).0.as_chunks::<2>().0[7]);
    }
}

/// Divides the range of prefixes into `count` equal parts.
#[inline]
fn bucket(stable: u64, count: usize) -> usize {
    ((u128::from(stable) * count as u128) >> u64::BITS) as usize
}

impl fmt::Debug for Roster {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "Roster({} customers)", self.len())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Real IDs whose keys agree in 31 bytes cannot be found, so these keys are made by hand.
    fn near_twin(number: u8) -> CustomerKey {
        let mut key = CustomerId::from(42).key();
        key.0[31] = number;
        key
    }

    fn roster(keys: impl Iterator<Item = CustomerKey>) -> Result<Roster, DataError> {
        let salt = RosterSalt([1; 16]);
        let keys = Vec::from_iter(keys);
        let fill =
            |all: &mut [_]| all.iter_mut().zip(&keys).for_each(|(it, key)| *it = key.fingerprint(&salt));
        Roster::filled((keys.len(), |row| keys[row]), (salt, Digest::default()), fill)
    }

    #[test]
    fn keys_that_were_chosen_to_collide_are_told_apart() {
        let evens = roster((0..=u8::MAX).step_by(2).map(near_twin)).unwrap();
        for number in 0..=u8::MAX {
            let row = (number % 2 == 0).then_some(Row(u32::from(number) / 2));
            assert_eq!(evens.row_of_key(&near_twin(number)), row);
        }
    }

    #[test]
    fn a_later_term_works_out_the_tags_that_were_made_with_the_roster() {
        let (list, secret) = (CustomerList::sorted((0..2500).map(CustomerId::from)), Secret::new([1; 32]));
        let every_row =
            |Row(first), keys: &[CustomerKey]| Vec::from_iter((first..).map(Row).zip(keys.to_vec()));
        let made = Roster::of_stored((&list, Digest::default()), false, &secret, every_row).unwrap();
        assert_eq!(made.tags, Roster::tags(&list, &secret));
        assert!(made.picked.iter().map(|it| it.0).eq((0..2500).map(Row)));
        assert!(made.picked.iter().all(|(row, key)| made.roster.row_of_key(key) == Some(*row)));
    }

    #[test]
    fn no_two_rows_may_have_one_fingerprint() {
        let error = roster([1, 2, 1].into_iter().map(near_twin)).unwrap_err();
        assert!(error.to_string().contains("one fingerprint"));
    }
}
