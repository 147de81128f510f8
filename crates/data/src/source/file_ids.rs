//! Putting a whole file's IDs in a roster's order, and finding any that comes twice.
//!
//! Any number of threads deal their batches into buckets, by the first byte of each key. Each bucket is then sorted by
//! itself. An ID travels with the next four bytes of its key, so it is hashed again only if those are another's too.

use std::{
    fs::File,
    io::{self, Write},
    ops::Range,
    os::unix::fs::FileExt,
    sync::OnceLock,
};

use bytemuck::{Pod, Zeroable};
use charter::CustomerKey;
use parking_lot::Mutex;

use super::{Batch, Source};
use crate::{CustomerList, DataError, Problem, Roster, Scratch, preprocessing::SAMPLE_ROWS};

const BUCKETS: usize = 1 << u8::BITS;
/// How much stays in memory before the rest goes to a file, so that a small table needs no disk.
const IN_MEMORY_BYTES: usize = 2 * Scratch::SMALL_BYTES;

pub(crate) struct FileIds<'a> {
    source: &'a Source,
    /// The runs so far, in any order, and the bytes that they take.
    runs: Mutex<(Vec<Run>, usize)>,
    /// Holds the runs that do not fit in memory. It has no name, so not even a crash leaves it behind.
    file: OnceLock<Option<Mutex<File>>>,
}

/// Some batches' IDs, bucket by bucket, each after its [`Head`].
struct Run {
    /// Where each bucket begins, and then where the last one ends.
    starts: [u32; BUCKETS + 1],
    rows: [u32; BUCKETS],
    place: Place,
}

enum Place {
    Memory(Vec<u8>),
    Disk(u64),
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Head {
    /// The key's second byte to its fifth.
    rank: [u8; 4],
    /// The ID's row in the file, counted from 0.
    position: [u8; 4],
    /// 0 or 1, or 2 if the row has no label.
    label: u8,
    length: u8,
}

const HEAD_BYTES: usize = size_of::<Head>();

/// A file's customers in a roster's order.
pub(crate) struct SortedIds {
    pub customers: CustomerList,
    pub labels: Vec<Option<bool>>,
    /// Where each of the first [`SAMPLE_ROWS`] was read, counted from 0.
    pub positions: Vec<u32>,
}

impl<'a> FileIds<'a> {
    pub fn new(source: &'a Source) -> Self {
        Self { source, runs: Mutex::default(), file: OnceLock::new() }
    }

    /// Takes the rows that are `kept` of a few batches. `labels` has one for each of their rows, or is empty.
    pub fn add(
        &self,
        batches: &[Batch],
        labels: &[Option<bool>],
        is_kept: impl Fn(&Batch, usize) -> bool,
    ) -> Result<(), Problem> {
        if batches.iter().any(|it| it.row_number(it.ids.keys.len()) - 1 > Roster::MAX_ROWS as u64) {
            return Err(Problem::TooMany { what: "rows", limit: Roster::MAX_ROWS });
        }
        let all = || batches.iter().flat_map(|batch| (0..batch.ids.keys.len()).map(move |at| (batch, at)));
        let kept = || all().enumerate().filter(|&(_, (batch, at))| is_kept(batch, at));
        let (mut starts, mut rows) = ([0; BUCKETS + 1], [0; BUCKETS]);
        kept().for_each(|(_, (batch, at))| {
            let bucket = usize::from(batch.ids.keys[at].0[0]);
            starts[bucket + 1] += HEAD_BYTES as u32 + batch.ids.text.value_length(at) as u32;
            rows[bucket] += 1;
        });
        (0..BUCKETS).for_each(|bucket| starts[bucket + 1] += starts[bucket]);
        let (mut bytes, mut next) = (vec![0; starts[BUCKETS] as usize], starts);
        kept().for_each(|(nth, (batch, at))| {
            let ([bucket, a, b, c, d, ..], id) = (batch.ids.keys[at].0, batch.ids.text.value(at).as_bytes());
            let head = Head {
                rank: [a, b, c, d],
                position: ((batch.row_number(at) - 1) as u32).to_le_bytes(),
                label: labels.get(nth).copied().flatten().map_or(2, u8::from),
                length: id.len() as u8,
            };
            let next = &mut next[usize::from(bucket)];
            let (front, back) = bytes[*next as usize..][..HEAD_BYTES + id.len()].split_at_mut(HEAD_BYTES);
            front.copy_from_slice(bytemuck::bytes_of(&head));
            back.copy_from_slice(id);
            *next += (HEAD_BYTES + id.len()) as u32;
        });
        let place = self.keep(bytes);
        self.runs.lock().0.push(Run { starts, rows, place });
        Ok(())
    }

    /// Keeps a run's bytes, in the file once memory has had its share. If the disk fails or is full, they stay in
    /// memory.
    fn keep(&self, bytes: Vec<u8>) -> Place {
        let end = {
            let end = &mut self.runs.lock().1;
            *end += bytes.len();
            *end
        };
        let write = || {
            let offset = (end - bytes.len()).checked_sub(IN_MEMORY_BYTES)? as u64;
            Scratch::require_room(&Scratch::folder(), bytes.len()).ok()?;
            let file =
                self.file.get_or_init(|| tempfile::tempfile_in(Scratch::folder()).ok().map(Mutex::new));
            // The system lets one thread write a file at a time, and has the others spin.
            file.as_ref()?.lock().write_all_at(&bytes, offset).ok().map(|()| offset)
        };
        write().map_or(Place::Memory(bytes), Place::Disk)
    }

    /// Sorts all the IDs, and refuses one that comes twice.
    pub fn into_sorted(self) -> Result<SortedIds, DataError> {
        let (runs, file) =
            (self.runs.into_inner().0, self.file.into_inner().flatten().map(Mutex::into_inner));
        let rows = |bucket: usize| runs.iter().map(|run| run.rows[bucket] as usize).sum::<usize>();
        let bytes = |bucket: usize| runs.iter().map(|run| run.bytes_of(bucket).len()).sum::<usize>();
        let mut labels = vec![None; (0..BUCKETS).map(rows).sum()];
        let mut positions = vec![0; labels.len().min(SAMPLE_ROWS)];
        let (mut labels_left, mut positions_left) = (&mut labels[..], &mut positions[..]);
        let part = |bucket: usize| {
            let (rows, bytes) = (rows(bucket), bytes(bucket));
            let positions = positions_left.split_off_mut(..rows.min(positions_left.len()))?;
            Some((
                bytes - rows * (HEAD_BYTES - 1),
                (bucket, bytes, labels_left.split_off_mut(..rows)?, positions),
            ))
        };
        let write = |(bucket, bytes, labels, positions): (_, _, &mut [_], &mut [_]), mut list: &mut [u8]| {
            let bytes =
                gather(&runs, file.as_ref(), bucket, bytes).map_err(DataError::disk(Scratch::folder()))?;
            let (sorted, mut positions) = (sort(&bytes, labels.len()), positions.iter_mut());
            let twice = |(head, id): (Head, &[u8])| Problem::DuplicateId {
                column: self.source.id_column(),
                row: u64::from(u32::from_le_bytes(head.position)) + 1,
                customer: String::from_utf8_lossy(id).into(),
            };
            for ((head, id), label) in sorted.map_err(|it| self.source.error(twice(it)))?.zip(labels) {
                list.write_all(&[head.length])
                    .and_then(|()| list.write_all(id))
                    .expect("its room was measured");
                *label = (head.label < 2).then_some(head.label == 1);
                positions.next().into_iter().for_each(|it| *it = u32::from_le_bytes(head.position));
            }
            Ok::<_, DataError>(())
        };
        let customers = CustomerList::of_parts((0..BUCKETS).filter_map(part).collect(), write)?;
        Ok(SortedIds { customers, labels, positions })
    }
}

impl Run {
    fn bytes_of(&self, bucket: usize) -> Range<usize> {
        self.starts[bucket] as usize..self.starts[bucket + 1] as usize
    }
}

/// One bucket from every run, which together have so many `bytes` of it.
fn gather(runs: &[Run], file: Option<&File>, bucket: usize, bytes: usize) -> io::Result<Vec<u8>> {
    let mut all = vec![0; bytes];
    let mut rest = &mut all[..];
    for run in runs {
        let own = run.bytes_of(bucket);
        let place = rest.split_off_mut(..own.len()).expect("its room was measured");
        match &run.place {
            Place::Memory(bytes) => place.copy_from_slice(&bytes[own]),
            Place::Disk(at) => {
                file.ok_or(io::ErrorKind::NotFound)?.read_exact_at(place, at + own.start as u64)?
            }
        }
    }
    Ok(all)
}

type Record<'a> = (Head, &'a [u8]);

/// A bucket's records by key. If an ID comes twice, the error is its later record.
fn sort(bucket: &[u8], rows: usize) -> Result<impl Iterator<Item = Record<'_>>, Record<'_>> {
    // Sort plain numbers: a record's rank in the high bits, and its offset in the bucket in the low ones.
    let (start_bits, mut start) = (u64::from(u32::MAX) | ((bucket.len() as u64).next_power_of_two() - 1), 0);
    let record = move |number: u64| {
        let (head, rest) = bucket[(number & start_bits) as usize..].split_at(HEAD_BYTES);
        let head: Head = *bytemuck::from_bytes(head);
        (head, &rest[..head.length.into()])
    };
    let mut numbers = Vec::from_iter((0..rows).map(|_| {
        let (head, id) = record(start);
        let number = u64::from(u32::from_be_bytes(head.rank)) << u32::BITS & !start_bits | start;
        start += (HEAD_BYTES + id.len()) as u64;
        number
    }));
    numbers.sort_unstable();
    for alike in numbers.chunk_by_mut(|a, b| (a ^ b) & !start_bits == 0).filter(|alike| alike.len() > 1) {
        let place = |(head, id): Record| (CustomerKey::of_bytes(id), u32::from_le_bytes(head.position));
        alike.sort_by_cached_key(|&number| place(record(number)));
        if let Some(pair) = alike.windows(2).find(|pair| record(pair[0]).1 == record(pair[1]).1) {
            return Err(record(pair[1]));
        }
    }
    Ok(numbers.into_iter().map(record))
}

#[cfg(test)]
mod tests {
    use charter::CustomerId;

    use super::*;

    #[test]
    fn ids_of_one_rank_go_by_their_whole_keys_and_a_repeat_is_its_later_row() {
        let record = |(position, id): (u32, &&str)| {
            let head = Head { position: position.to_le_bytes(), length: id.len() as u8, ..Head::zeroed() };
            [bytemuck::bytes_of(&head), id.as_bytes()].concat()
        };
        let bucket =
            |ids: &[&str]| Vec::from_iter((0..).zip(ids).map(record)).into_iter().rev().flatten().collect();
        let mut ids = ["a", "bb", "c", "ddd", "e"];
        let distinct: Vec<_> = bucket(&ids);
        ids.sort_by_key(|id| CustomerKey::of(id));
        assert!(sort(&distinct, 5).ok().unwrap().map(|it| it.1).eq(ids.map(str::as_bytes)));
        let repeating = bucket(&["a", "bb", "c", "bb", "bb"]);
        let (head, id) = sort(&repeating, 5).err().unwrap();
        assert_eq!((u32::from_le_bytes(head.position), id), (3, &b"bb"[..]));
    }

    #[test]
    fn more_ids_than_stay_in_memory_keep_their_labels() {
        let rows = 3 * IN_MEMORY_BYTES / 2 / CustomerId::MAX_BYTES;
        let line = |row: usize| format!("x{row:0127},{}\n", ["0", "1", ""][row % 3]);
        let file = tempfile::NamedTempFile::with_suffix(".csv").unwrap();
        std::fs::write(&file, "customer_id,default\n".to_owned() + &String::from_iter((0..rows).map(line)))
            .unwrap();
        let (customers, labels) = Source::at(file.path()).unwrap().labels().unwrap();
        assert!(customers.len() == rows && customers.keys(0..rows).is_sorted_by(|a, b| a < b));
        let label =
            |id: CustomerId| [Some(false), Some(true), None][id.as_str()[1..].parse::<usize>().unwrap() % 3];
        assert!(customers.iter().map(label).eq(labels));
    }
}
