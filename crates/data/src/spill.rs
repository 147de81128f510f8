//! Sorts a file's rows by their customers' keys, which is every roster's order, writing and reading each once.
//!
//! Keys are spread evenly, so their first bits deal the rows into parts that each fit in memory. Only the keys
//! stay there meanwhile. A part's cells wait in a file that has no name, so not even a crash leaves it behind.

use std::{
    fs::{self, File},
    io::{self, Read, Seek, Write},
    path::{Path, PathBuf},
};

use charter::CustomerKey;
use rayon::prelude::*;
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

const PART_BITS: u32 = 7;
const WRITE_BYTES: usize = 512 << 10;

pub(crate) struct Spill {
    pub scratch: PathBuf,
    pub columns: usize,
    pub parts: Vec<Part>,
    rows: u32,
}

#[derive(Default)]
pub(crate) struct Part {
    pub entries: Vec<Entry>,
    file: Option<File>,
    /// The checksum of all that has gone to the file.
    written: Xxh3Default,
    buffer: Vec<u8>,
}

pub(crate) struct Entry {
    pub key: CustomerKey,
    /// Where it was in the member's file, from 0.
    row: u32,
    /// Where its cells are among its part's.
    pub slot: u32,
}

impl Spill {
    pub fn new(scratch: &Path, columns: usize) -> io::Result<Self> {
        fs::create_dir_all(scratch)?;
        let parts = (0..1 << PART_BITS).map(|_| Part::default()).collect();
        Ok(Self { scratch: scratch.into(), columns, parts, rows: 0 })
    }

    /// Takes the file's next rows. There may be no more of them in all than a roster can hold.
    pub fn put(&mut self, keys: &[CustomerKey], cells: &[u8]) -> io::Result<()> {
        let (first_row, known) =
            (self.rows, Vec::from_iter(self.parts.iter().map(|part| part.entries.len())));
        for &key in keys {
            let part = &mut self.parts[(key.prefix() >> (u64::BITS - PART_BITS)) as usize];
            part.entries.push(Entry { key, row: self.rows, slot: part.entries.len() as u32 });
            self.rows += 1;
        }
        self.parts.par_iter_mut().zip(known).try_for_each(|(part, known)| {
            for entry in &part.entries[known..] {
                part.buffer.extend(&cells[(entry.row - first_row) as usize * self.columns..][..self.columns]);
            }
            if part.buffer.len() >= WRITE_BYTES {
                let file = match &mut part.file {
                    Some(file) => file,
                    none => none.insert(tempfile::tempfile_in(&self.scratch)?),
                };
                file.write_all(&part.buffer)?;
                part.written.update(&part.buffer);
                part.buffer.clear();
            }
            Ok(())
        })
    }

    /// If a customer comes twice, returns the two rows.
    pub fn sort(&mut self) -> Result<(), [u32; 2]> {
        self.parts.par_iter_mut().for_each(|Part { entries, .. }| {
            entries.sort_unstable_by(|a, b| {
                a.key.prefix().cmp(&b.key.prefix()).then_with(|| (a.key, a.row).cmp(&(b.key, b.row)))
            });
        });
        let mut neighbours = self.parts.iter().flat_map(|part| part.entries.windows(2));
        neighbours
            .find(|pair| pair[0].key == pair[1].key)
            .map_or(Ok(()), |pair| Err([pair[0].row, pair[1].row]))
    }
}

impl Part {
    /// Overwrites `cells` with this part's, slot after slot.
    pub fn read(&self, cells: &mut Vec<u8>) -> io::Result<()> {
        cells.clear();
        if let Some(mut file) = self.file.as_ref() {
            file.rewind()?;
            file.read_to_end(cells)?;
            if xxh3_64(cells) != self.written.digest() {
                return Err(io::Error::new(io::ErrorKind::InvalidData, "what was written there has changed"));
            }
        }
        cells.extend(&self.buffer);
        Ok(())
    }
}

#[test]
fn cells_that_change_on_the_disk_are_refused() {
    let (scratch, mut cells) = (tempfile::tempdir().unwrap(), Vec::new());
    let mut spill = Spill::new(scratch.path(), WRITE_BYTES).unwrap();
    spill.put(&[CustomerKey([0; 32]); 2], &vec![1; 2 * WRITE_BYTES]).unwrap();
    let part = &spill.parts[0];
    part.read(&mut cells).unwrap();
    std::os::unix::fs::FileExt::write_all_at(part.file.as_ref().unwrap(), &[2], 7).unwrap();
    assert_eq!(part.read(&mut cells).unwrap_err().kind(), io::ErrorKind::InvalidData);
}
