//! Sorting more short records than fit in memory, if each begins with a number that is spread evenly.

use std::{
    fs::File,
    os::unix::fs::FileExt,
    sync::{
        OnceLock,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
};

use bytemuck::{Pod, Zeroable};
use parking_lot::Mutex;
use rayon::prelude::*;

use super::first_error;
use crate::{DataError, Scratch};

/// How many piles the records are dealt into. Each is sorted by itself, in memory.
const PILES: usize = 1024;
/// So much of each pile stays in memory, so that a small table needs no disk.
const PIECE_BYTES: usize = 32 << 10;

pub(super) struct Piles<const N: usize> {
    piles: Vec<Mutex<Pile<N>>>,
    /// Holds the piles' full pieces. It has no name, so not even a crash leaves it behind.
    file: OnceLock<File>,
    end: AtomicU64,
}

#[derive(Default)]
struct Pile<const N: usize> {
    /// Where each of its pieces begins in the file, and how many records it has.
    written: Vec<(u64, usize)>,
    latest: Vec<[i64; N]>,
}

impl<const N: usize> Default for Piles<N> {
    fn default() -> Self {
        Self { piles: (0..PILES).map(|_| Mutex::default()).collect(), file: OnceLock::new(), end: 0.into() }
    }
}

impl<const N: usize> Piles<N>
where
    [i64; N]: Pod,
{
    pub fn add(&self, records: &[[i64; N]]) -> Result<(), DataError> {
        let pile_of = |record: &[i64; N]| (record[0] as u64 >> (u64::BITS - PILES.ilog2())) as usize;
        let (mut ends, mut dealt) = ([0; PILES + 1], vec![[0; N]; records.len()]);
        records.iter().for_each(|record| ends[pile_of(record) + 1] += 1);
        (0..PILES).for_each(|pile| ends[pile + 1] += ends[pile]);
        for record in records {
            dealt[ends[pile_of(record)]] = *record;
            ends[pile_of(record)] += 1;
        }
        let starts = [0].into_iter().chain(ends);
        for ((pile, start), end) in
            self.piles.iter().zip(starts).zip(ends).filter(|((_, start), end)| start < end)
        {
            let Pile { written, latest } = &mut *pile.lock();
            latest.extend_from_slice(&dealt[start..end]);
            if size_of_val(&latest[..]) >= PIECE_BYTES {
                let offset =
                    self.write(bytemuck::cast_slice(latest)).map_err(DataError::disk(Scratch::folder()))?;
                written.push((offset, latest.len()));
                latest.clear();
            }
        }
        Ok(())
    }

    fn write(&self, bytes: &[u8]) -> std::io::Result<u64> {
        let file = match self.file.get() {
            Some(file) => file,
            None => tempfile::tempfile_in(Scratch::folder()).map(|new| self.file.get_or_init(|| new))?,
        };
        let offset = self.end.fetch_add(bytes.len() as u64, Relaxed);
        file.write_all_at(bytes, offset).map(|()| offset)
    }

    /// What `look` finds in each pile, once that is sorted. Records that begin alike are in one pile, and one that begins
    /// like no other may be left out.
    pub fn map<T: Send>(&self, look: impl Fn(&[[i64; N]]) -> T + Sync) -> Result<Vec<T>, DataError> {
        let sort = |pile: &Mutex<Pile<N>>| {
            let Pile { written, latest } = &*pile.lock();
            let mut all = latest.clone();
            for (file, &(offset, count)) in self.file.get().into_iter().cycle().zip(written) {
                let start = all.len();
                all.resize(start + count, Zeroable::zeroed());
                let read = file.read_exact_at(bytemuck::cast_slice_mut(&mut all[start..]), offset);
                read.map_err(DataError::disk(Scratch::folder()))?;
            }
            keep_those_that_may_repeat(&mut all);
            all.sort_unstable();
            Ok(look(&all))
        };
        first_error(self.piles.par_iter().map(sort))
    }
}

/// Drops most records that begin like no other. Of a sound snapshot, that leaves a sixteenth to sort.
fn keep_those_that_may_repeat<const N: usize>(records: &mut Vec<[i64; N]>) {
    let words = records.len().div_ceil(4).next_power_of_two();
    let place = |record: &[i64; N]| ((record[0] as usize / 64) & (words - 1), 1u64 << (record[0] & 63));
    let mut marks = vec![(0, 0); words];
    for (word, bit) in records.iter().map(place) {
        let (once, twice) = &mut marks[word];
        *twice |= *once & bit;
        *once |= bit;
    }
    records.retain(|record| {
        let (word, bit) = place(record);
        marks[word].1 & bit != 0
    });
}

#[test]
fn records_that_have_been_on_the_disk_come_back_in_order_with_the_rest() {
    let record = |at: i64| [((at % 3) << 62) | (at % 5), at];
    let piles = Piles::default();
    Vec::from_iter((0..20_000).map(record)).chunks(700).for_each(|records| piles.add(records).unwrap());
    assert!(piles.file.get().is_some());
    let mut expected = Vec::from_iter((0..20_000).map(record));
    expected.sort_by_key(|it| (it[0] as u64, it[1]));
    assert_eq!(piles.map(<[_]>::to_vec).unwrap().concat(), expected);
}
