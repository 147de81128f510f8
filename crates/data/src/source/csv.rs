//! CSV, split into cells by one thread. What the cells mean is left to [`Cells`].

use std::io::{self, Chain, Read, Take};

use arrow_array::BinaryArray;
use csv::ByteRecord;
use rayon::prelude::*;

use super::{
    BATCH_ROWS, Cells, Reader,
    header::{self, CsvLayout},
    id_form::{is_name, is_words, says_total},
    storage::Window,
};
use crate::Problem;

const BATCH_BYTES: usize = 4 << 20;
pub(super) const MAX_ROW_BYTES: u64 = 16 << 20;
/// A line of our own, read after the file's. The csv crate lets an unclosed quote swallow every later row
/// in silence; it then swallows this one too, which is how we can tell.
const LAST_LINE: &[u8] = b"\n\0end";

type Lines = csv::Reader<Take<Quotes<Chain<Box<dyn Read + Send>, &'static [u8]>>>>;

pub(super) struct CsvReader {
    lines: Lines,
    header: ByteRecord,
    layout: CsvLayout,
    columns: Vec<usize>,
    swallowing: Swallowing,
    totals: Totals,
    records: Vec<ByteRecord>,
    finished: bool,
}

impl CsvReader {
    pub fn open(file: &Window, layout: CsvLayout, columns: &[usize]) -> Result<Self, Problem> {
        let (mut text, delimiter) = (header::text(file, layout.encoding), layout.delimiter);
        io::copy(&mut text.by_ref().take(layout.start), &mut io::sink())?;
        let mut lines = csv::ReaderBuilder::new()
            .delimiter(delimiter)
            .has_headers(false)
            .flexible(true)
            .buffer_capacity(1 << 18)
            .from_reader(Quotes::new(text.chain(LAST_LINE), delimiter).take(MAX_ROW_BYTES));
        let mut header = ByteRecord::new();
        if !next_record(&mut lines, &mut header, 0)? {
            return Err(Problem::Empty);
        }
        // UTF-16 with no byte-order mark passes for UTF-8 that is half NULs.
        if header.iter().any(|name| str::from_utf8(name).is_err() || name.contains(&0)) {
            return Err(Problem::NotUtf8 { row: 0 });
        }
        // Such a name may hold whole rows, and names are shown to the bank.
        if header.iter().any(|name| name.trim_ascii().iter().any(|byte| b"\r\n".contains(byte))) {
            return Err(Problem::BreakInHeader);
        }
        Ok(Self {
            lines,
            header,
            layout,
            columns: columns.to_vec(),
            swallowing: Swallowing::default(),
            totals: Totals::default(),
            records: Vec::new(),
            finished: false,
        })
    }

    /// Says where the IDs are, which helps to tell a cell of several lines from several rows.
    pub fn with_ids_in(self, id_column: Option<usize>) -> Self {
        Self { swallowing: Swallowing { id_column, ..Swallowing::default() }, ..self }
    }

    pub fn names(&self) -> Vec<String> {
        self.header.iter().map(|name| String::from_utf8_lossy(name.trim_ascii()).into_owned()).collect()
    }
}

impl CsvLayout {
    /// Columns that nobody reads may be in any encoding.
    fn cells(&self, records: &[ByteRecord], column: usize, first_row: u64) -> Result<Cells, Problem> {
        let cells = BinaryArray::from_iter_values(records.iter().map(|record| &record[column]));
        if !cells.value_data().is_ascii()
            && let Some(at) = records.iter().position(|record| str::from_utf8(&record[column]).is_err())
        {
            return Err(Problem::NotUtf8 { row: first_row + at as u64 });
        }
        Ok(Cells::Text(cells, self.notation))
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
            } else if is_blank(record)
                || repeats(record, &self.header)
                || self.totals.are_in(record, self.swallowing.id_column, row)?
            {
                // It is no customer's row.
            } else if record.len() != self.header.len() {
                return Err(Problem::Ragged { row, found: record.len(), expected: self.header.len() });
            } else {
                self.swallowing.check(record, self.layout.delimiter, row)?;
                rows += 1;
                bytes += record.as_slice().len() + record.len();
            }
        }
        // The header was read afresh for this pass, and is only narrower if the file has changed.
        if self.columns.iter().any(|&column| column >= self.header.len()) {
            return Err(Problem::Changed);
        }
        let (records, layout) = (&self.records[..rows], self.layout);
        let columns = self.columns.par_iter().map(|&column| layout.cells(records, column, first_row));
        // Collected twice, so that the error is the first column's whichever thread finishes first.
        (rows > 0).then(|| columns.collect::<Vec<_>>().into_iter().collect()).transpose()
    }
}

/// A spreadsheet writes rows that were once used as bare delimiters, SQL consoles rule a line under the header,
/// and DOS ends a file with Ctrl-Z.
fn is_blank(record: &ByteRecord) -> bool {
    record.as_slice().iter().all(|byte| byte.is_ascii_whitespace() || b"\0\x1a".contains(byte))
        || record.as_slice().len() > 2 * record.len() && record.as_slice().iter().all(|&byte| byte == b'-')
}

/// Files that were joined end to end have a header each, and perhaps a byte-order mark.
fn repeats(record: &ByteRecord, header: &ByteRecord) -> bool {
    let text = record.as_slice();
    text.strip_prefix("\u{feff}".as_bytes()).unwrap_or(text) == header.as_slice()
}

/// Tells a row of totals from a customer. If the file has bare words for IDs, then `total` may be one of them.
#[derive(Default)]
struct Totals {
    first_row: Option<u64>,
    has_names_for_ids: bool,
}

impl Totals {
    fn are_in(&mut self, record: &ByteRecord, id_column: Option<usize>, row: u64) -> Result<bool, Problem> {
        let Some(id_column) = id_column.filter(|_| !self.has_names_for_ids) else { return Ok(false) };
        let id = record.get(id_column).unwrap_or_default().trim_ascii();
        if if id.is_empty() { record.iter().any(says_total) } else { says_total(id) } {
            self.first_row.get_or_insert(row);
            return Ok(true);
        }
        self.has_names_for_ids = is_name(id);
        self.first_row
            .filter(|_| self.has_names_for_ids)
            .map_or(Ok(false), |row| Err(Problem::Totals { row }))
    }
}

/// Returns false at the end of the file.
fn next_record(lines: &mut Lines, record: &mut ByteRecord, row: u64) -> Result<bool, Problem> {
    lines.get_mut().set_limit(MAX_ROW_BYTES);
    let found = lines.read_byte_record(record).map_err(io::Error::from)?;
    if !found || lines.get_ref().limit() == 0 || record.as_slice().ends_with(LAST_LINE) {
        return Err(Problem::Endless { row });
    }
    if lines.get_ref().get_ref().stray_at.is_some_and(|at| at < lines.position().byte()) {
        return Err(if row == 0 { Problem::BreakInHeader } else { Problem::StrayQuote { row } });
    }
    Ok(record.as_slice() != &LAST_LINE[1..])
}

/// If a cell could be the rows between two stray quotes, the second of which ended its cell, these are the cells that
/// those rows would have. Its first and its last line must then make whole rows.
fn swallowed_rows(record: &ByteRecord, delimiter: u8) -> impl Iterator<Item = Vec<&[u8]>> {
    let rows_in = move |(column, cell)| {
        let lines = <[u8]>::split(cell, |byte| b"\r\n".contains(byte));
        let mut rows: Vec<Vec<_>> = lines.map(|line| line.split(|&it| it == delimiter).collect()).collect();
        let [first, .., last] = &mut rows[..] else { return None };
        first.splice(..0, record.iter().take(column));
        last.extend(record.iter().skip(column + 1));
        (first.len() == record.len() && last.len() == record.len()).then_some(rows)
    };
    let text = record.as_slice();
    let spans_lines = text.contains(&b'\n') || text.contains(&b'\r');
    let cells = record.iter().enumerate().take(if spans_lines { record.len() } else { 0 });
    cells.filter_map(rows_in).flatten().filter(|row| row.len() == record.len())
}

/// Tells a cell of several lines from several rows. An address can have the shape of rows, so such a cell is read if
/// those rows would have words for IDs, and no other ID in the file is like that.
#[derive(Default)]
struct Swallowing {
    id_column: Option<usize>,
    first_address: Option<u64>,
    has_words_for_ids: bool,
}

impl Swallowing {
    fn check(&mut self, record: &ByteRecord, delimiter: u8, row: u64) -> Result<(), Problem> {
        let id_column = self.id_column.filter(|&at| at < record.len());
        let rows = Vec::from_iter(swallowed_rows(record, delimiter));
        // One of them has this record's own ID.
        if rows.iter().filter(|row| id_column.is_none_or(|at| !is_words(row[at]))).count() > 1 {
            return Err(Problem::StrayQuote { row });
        }
        self.first_address = self.first_address.or((!rows.is_empty()).then_some(row));
        self.has_words_for_ids = self.has_words_for_ids || id_column.is_some_and(|at| is_words(&record[at]));
        let doubtful = self.first_address.filter(|_| self.has_words_for_ids);
        doubtful.map_or(Ok(()), |row| Err(Problem::StrayQuote { row }))
    }
}

/// Follows the quotes on their way to the csv crate, which allows text after a closing one. On one line, as in
/// `"Best" Bakery`, that is harmless. Over several, it means that two stray quotes have swallowed the rows between them.
struct Quotes<R> {
    bytes: R,
    delimiter: u8,
    position: u64,
    place: Place,
    /// Where text first follows a quoted cell that spans lines.
    stray_at: Option<u64>,
}

#[derive(Clone, Copy)]
enum Place {
    StartOfCell,
    Unquoted,
    Quoted {
        spans_lines: bool,
    },
    /// The next byte shows whether that quote closed the cell, or was the first of a pair.
    AfterQuote {
        spans_lines: bool,
    },
}

impl<R> Quotes<R> {
    fn new(bytes: R, delimiter: u8) -> Self {
        Self { bytes, delimiter, position: 0, place: Place::StartOfCell, stray_at: None }
    }

    fn follow(&mut self, byte: u8) {
        let ends_line = matches!(byte, b'\r' | b'\n');
        self.place = match (self.place, byte) {
            (Place::Quoted { spans_lines }, b'"') => Place::AfterQuote { spans_lines },
            (Place::Quoted { spans_lines }, _) => Place::Quoted { spans_lines: spans_lines || ends_line },
            (Place::AfterQuote { spans_lines }, b'"') => Place::Quoted { spans_lines },
            (Place::StartOfCell, b'"') => Place::Quoted { spans_lines: false },
            _ if ends_line || byte == self.delimiter => Place::StartOfCell,
            (Place::AfterQuote { spans_lines: true }, _) => {
                self.stray_at.get_or_insert(self.position);
                Place::Unquoted
            }
            _ => Place::Unquoted,
        };
        self.position += 1;
    }
}

impl<R: Read> Read for Quotes<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.bytes.read(buffer)?;
        let read = &buffer[..count];
        // The csv crate drops a byte order mark. And where there is no quote, only the last byte matters.
        let mut skipped = if self.position == 0 && read.starts_with("\u{feff}".as_bytes()) { 3 } else { 0 };
        if matches!(self.place, Place::StartOfCell | Place::Unquoted) && !read.contains(&b'"') {
            skipped = skipped.max(count.saturating_sub(1));
        }
        self.position += skipped as u64;
        read[skipped..].iter().for_each(|&byte| self.follow(byte));
        Ok(count)
    }
}
