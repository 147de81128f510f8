//! CSV, split into cells by one thread. What the cells mean is left to [`Cells`].

use std::io::{self, Chain, Read, Take};

use arrow_array::BinaryArray;
use csv::ByteRecord;
use rayon::prelude::*;

use super::{
    BATCH_ROWS, Cells, Reader,
    cells::DecimalMark,
    storage::{Cursor, Window},
};
use crate::Problem;

const BATCH_BYTES: usize = 4 << 20;
const MAX_ROW_BYTES: u64 = 16 << 20;
/// A line of our own, read after the file's. The csv crate lets an unclosed quote swallow every later row
/// in silence; it then swallows this one too, which is how we can tell.
const LAST_LINE: &[u8] = b"\n\0end";

pub(super) struct CsvReader {
    lines: csv::Reader<Take<Chain<Cursor, &'static [u8]>>>,
    header: ByteRecord,
    mark: DecimalMark,
    columns: Vec<usize>,
    records: Vec<ByteRecord>,
    finished: bool,
}

impl CsvReader {
    pub fn open(file: &Window, delimiter: u8, mark: DecimalMark, columns: &[usize]) -> Result<Self, Problem> {
        let mut lines = csv::ReaderBuilder::new()
            .delimiter(delimiter)
            .has_headers(false)
            .flexible(true)
            .buffer_capacity(1 << 18)
            .from_reader(file.cursor(0).chain(LAST_LINE).take(MAX_ROW_BYTES));
        let mut header = ByteRecord::new();
        // Excel takes a first line such as `sep=;` for a note to itself.
        while header.is_empty() || (header[0].starts_with(b"sep=") && header.as_slice().len() <= 5) {
            if !next_record(&mut lines, &mut header, 0)? {
                return Err(Problem::Empty);
            }
        }
        Ok(Self { lines, header, mark, columns: columns.to_vec(), records: Vec::new(), finished: false })
    }

    pub fn names(&self) -> Vec<String> {
        self.header.iter().map(|name| String::from_utf8_lossy(name.trim_ascii()).into_owned()).collect()
    }
}

impl Reader for CsvReader {
    fn read(&mut self, first_row: u64) -> Result<Option<Vec<Cells>>, Problem> {
        let (mut rows, mut bytes) = (0, 0);
        while !self.finished && rows < BATCH_ROWS && bytes < BATCH_BYTES {
            if rows == self.records.len() {
                self.records.push(ByteRecord::new());
            }
            let (record, row) = (&mut self.records[rows], first_row + rows as u64);
            if !next_record(&mut self.lines, record, row)? {
                self.finished = true;
            } else if record.len() > 1 && record.as_slice().is_empty() {
                // A spreadsheet writes rows that were once used as bare delimiters.
            } else if record.len() != self.header.len() {
                return Err(Problem::Ragged { row, found: record.len(), expected: self.header.len() });
            } else {
                rows += 1;
                bytes += record.as_slice().len() + record.len();
            }
        }
        let records = &self.records[..rows];
        let cells = |&column: &usize| {
            Cells::Text(
                BinaryArray::from_iter_values(records.iter().map(|record| &record[column])),
                self.mark,
            )
        };
        // The header was read afresh for this pass, and is only narrower if the file has changed.
        if self.columns.iter().any(|&column| column >= self.header.len()) {
            return Err(Problem::Changed);
        }
        Ok((rows > 0).then(|| self.columns.par_iter().map(cells).collect()))
    }
}

/// Returns false at the end of the file.
fn next_record(
    lines: &mut csv::Reader<Take<impl Read>>,
    record: &mut ByteRecord,
    row: u64,
) -> Result<bool, Problem> {
    lines.get_mut().set_limit(MAX_ROW_BYTES);
    let found = lines.read_byte_record(record).map_err(io::Error::from)?;
    if !found || lines.get_ref().limit() == 0 || record.as_slice().ends_with(LAST_LINE) {
        return Err(Problem::Endless { row });
    }
    Ok(record.as_slice() != &LAST_LINE[1..])
}
