//! CSV, split into cells. What the cells mean is left to [`Cells`].
//!
//! The text is cut into chunks at line breaks, and several are split at once. That is a guess: a break may lie within
//! quotes, and earlier rows can bear on later ones. A chunk for which the guess was wrong is split again, in its turn.

use std::{
    collections::VecDeque,
    io::{self, Read},
    mem::take,
    ops::Range,
};

use arrow_array::{BinaryArray, builder::BinaryBuilder};
use csv::ByteRecord;
use encoding_rs::{Encoding, UTF_8};
use rayon::prelude::*;

use super::{
    BATCH_ROWS, Cells, Reader,
    encoding::{self, has_undecoded},
    header::CsvLayout,
    id_form::{capitals_of, is_name, is_words, name_before_number, says_total},
    storage::Window,
};
use crate::Problem;

const CHUNK_BYTES: usize = 4 << 20;
const HEADER_BYTES: usize = 64 << 10;
const MAX_CHUNKS_AT_ONCE: usize = 16;
pub(super) const MAX_ROW_BYTES: u64 = 16 << 20;
/// A line of our own, which ends each chunk. The csv crate lets an unclosed quote swallow every later row
/// in silence; it then swallows this one too, which is how we can tell.
const LAST_LINE: &[u8] = b"\n\0end";

pub(super) struct CsvReader {
    text: Chunks,
    splitter: Splitter,
    /// The chunks that have been read ahead.
    ahead: Vec<Vec<u8>>,
    /// A row that the last chunk has left within quotes.
    unfinished: Vec<u8>,
    seen: Seen,
    ready: VecDeque<Result<Vec<Cells>, Problem>>,
}

struct Chunks {
    text: Box<dyn Read + Send>,
    /// What follows the last cut.
    rest: Vec<u8>,
}

struct Splitter {
    header: ByteRecord,
    layout: CsvLayout,
    columns: Vec<usize>,
}

/// All that earlier rows mean for later ones.
#[derive(Clone, Copy, Default, PartialEq)]
struct Seen {
    swallowing: Swallowing,
    totals: Totals,
}

/// One chunk's rows, up to any problem.
#[derive(Default)]
struct Split {
    batches: Vec<Vec<Cells>>,
    rows: u64,
    seen: Seen,
    unfinished: Vec<u8>,
    problem: Option<Problem>,
}

impl Chunks {
    /// About so many more bytes, cut just before a line break, and then the [`LAST_LINE`].
    fn next(&mut self, bytes: usize) -> io::Result<Option<Vec<u8>>> {
        let mut chunk = take(&mut self.rest);
        while chunk.len() as u64 <= 2 * MAX_ROW_BYTES {
            let (known, mut text) = (chunk.len(), self.text.by_ref().take(bytes as u64));
            // A small update needs no room for a whole chunk.
            if text.by_ref().take(HEADER_BYTES as u64).read_to_end(&mut chunk)? == HEADER_BYTES {
                chunk.reserve(bytes);
                text.read_to_end(&mut chunk)?;
            }
            if text.limit() > 0 {
                break;
            }
            if let Some(at) =
                chunk[known..].iter().rposition(|byte| b"\r\n".contains(byte)).filter(|at| known + at > 0)
            {
                self.rest = chunk.split_off(known + at);
                break;
            }
        }
        if chunk.is_empty() {
            return Ok(None);
        }
        chunk.extend(LAST_LINE);
        Ok(Some(chunk))
    }

    fn several(&mut self) -> io::Result<Vec<Vec<u8>>> {
        let count = rayon::current_num_threads().min(MAX_CHUNKS_AT_ONCE);
        (0..count).map_while(|_| self.next(CHUNK_BYTES).transpose()).collect()
    }
}

impl CsvReader {
    pub fn open(file: &Window, layout: CsvLayout, columns: &[usize]) -> Result<Self, Problem> {
        Self::of(encoding::text(file, layout.encoding), layout, columns)
    }

    /// For the lines that follow the breaks within some bytes. It fails unless the file is read as it is written.
    pub fn open_part(
        file: &Window,
        layout: CsvLayout,
        columns: &[usize],
        bytes: Range<u64>,
    ) -> Result<Self, Problem> {
        let mut first = [0; 3];
        file.cursor(0).read_exact(&mut first)?;
        let (encoding, mark) = Encoding::for_bom(&first).unwrap_or((UTF_8, 0));
        if layout.encoding.is_some() || encoding != UTF_8 {
            return Err(Problem::Changed);
        }
        let start = if bytes.start == 0 { mark as u64 } else { file.next_break(bytes.start)? };
        let text = Box::new(file.cursor(start).take(file.next_break(bytes.end)? - start));
        if bytes.start == 0 {
            return Self::of(text, layout, columns);
        }
        Ok(Self { text: Chunks { text, rest: Vec::new() }, ..Self::open(file, layout, columns)? })
    }

    /// Whether it has met no row whose meaning depends on the rest of the file.
    pub fn stands_alone(&self) -> bool {
        self.seen.totals.first_row.is_none() && self.seen.swallowing.first_address.is_none()
    }

    fn of(text: Box<dyn Read + Send>, layout: CsvLayout, columns: &[usize]) -> Result<Self, Problem> {
        let mut text = Chunks { text, rest: Vec::new() };
        io::copy(&mut text.text.by_ref().take(layout.start), &mut io::sink())?;
        let (mut header, mut chunk) = (ByteRecord::new(), Vec::new());
        loop {
            let lack = if chunk.is_empty() { Problem::Empty } else { Problem::Endless { row: 0 } };
            chunk.extend(text.next(HEADER_BYTES.max(chunk.len()))?.ok_or(lack)?);
            let mut lines = Lines::of(&chunk, layout.delimiter);
            if lines.next(&mut header, 0)? {
                text.rest.splice(..0, lines.unread().iter().copied());
                break;
            }
            chunk = lines.unread().to_vec();
        }
        // UTF-16 with no byte-order mark passes for UTF-8 that is half NULs.
        if header.iter().any(|name| str::from_utf8(name).is_err() || name.contains(&0)) {
            return Err(Problem::NotUtf8 { row: 0 });
        }
        // Such a name may hold whole rows, and names are shown to the bank.
        if header.iter().any(|name| spans_lines(name.trim_ascii())) {
            return Err(Problem::BreakInHeader);
        }
        let (ahead, unfinished, seen, ready) = Default::default();
        Ok(Self {
            text,
            splitter: Splitter { header, layout, columns: columns.to_vec() },
            ahead,
            unfinished,
            seen,
            ready,
        })
    }

    /// Says where the IDs are, which helps to tell a cell of several lines from several rows.
    pub fn with_ids_in(mut self, id_column: Option<usize>) -> Self {
        self.seen.swallowing.id_column = id_column;
        self
    }

    pub fn names(&self) -> Vec<String> {
        self.splitter
            .header
            .iter()
            .map(|name| String::from_utf8_lossy(name.trim_ascii()).into_owned())
            .collect()
    }
}

impl Reader for CsvReader {
    fn read(&mut self, mut row: u64) -> Result<Option<Vec<Cells>>, Problem> {
        let splitter = &self.splitter;
        // The header was read afresh for this pass, and is only narrower if the file has changed.
        if splitter.columns.iter().any(|&column| column >= splitter.header.len()) {
            return Err(Problem::Changed);
        }
        while self.ready.is_empty() {
            let chunks = if self.ahead.is_empty() { self.text.several()? } else { take(&mut self.ahead) };
            if chunks.is_empty() {
                // With no row to be the total of, it may be a customer whose name is such a word.
                if row == 1 && self.seen.totals.is_named {
                    return Err(Problem::LoneTotals);
                }
                return if self.unfinished.is_empty() { Ok(None) } else { Err(Problem::Endless { row }) };
            }
            let assumed = self.seen;
            let guess =
                || chunks.par_iter().map(|chunk| splitter.split(chunk, assumed, row)).collect::<Vec<_>>();
            let (ahead, guesses) = rayon::join(|| self.text.several(), guess);
            self.ahead = ahead?;
            for (chunk, mut split) in chunks.iter().zip(guesses) {
                // A guess does not know the numbers of its rows, so it must not have noted any.
                if !self.unfinished.is_empty()
                    || [self.seen, split.seen] != [assumed; 2]
                    || split.problem.is_some()
                {
                    split = splitter.split(&[&self.unfinished[..], chunk].concat(), self.seen, row);
                }
                (row, self.seen, self.unfinished) = (row + split.rows, split.seen, split.unfinished);
                self.ready.extend(split.batches.into_iter().map(Ok).chain(split.problem.map(Err)));
                if matches!(self.ready.back(), Some(Err(_))) {
                    break;
                }
            }
        }
        self.ready.pop_front().transpose()
    }
}

impl Splitter {
    fn split(&self, chunk: &[u8], seen: Seen, first_row: u64) -> Split {
        let (mut lines, mut split) =
            (Lines::of(chunk, self.layout.delimiter), Split { seen, ..Split::default() });
        loop {
            match self.batch(&mut lines, &mut split.seen, first_row + split.rows) {
                Err(problem) => return Split { problem: Some(problem), ..split },
                Ok((columns, rows)) => {
                    split.batches.extend((rows > 0).then_some(columns));
                    split.rows += rows as u64;
                    if rows < BATCH_ROWS {
                        return Split { unfinished: lines.unread().to_vec(), ..split };
                    }
                }
            }
        }
    }

    /// The chosen columns of the next rows, and how many those are.
    fn batch(
        &self,
        lines: &mut Lines,
        seen: &mut Seen,
        first_row: u64,
    ) -> Result<(Vec<Cells>, usize), Problem> {
        let mut columns = Vec::from_iter(self.columns.iter().map(|_| BinaryBuilder::with_capacity(0, 0)));
        let (record, mut rows) = (&mut ByteRecord::new(), 0);
        while rows < BATCH_ROWS && lines.next(record, first_row + rows as u64)? {
            let row = first_row + rows as u64;
            if is_blank(record)
                || repeats(record, &self.header)
                || seen.totals.are_in(record, seen.swallowing.id_column, row)?
            {
                continue;
            }
            if record.len() != self.header.len() {
                return Err(Problem::Ragged { row, found: record.len(), expected: self.header.len() });
            }
            seen.swallowing.check(record, self.layout.delimiter, lines.spans_lines, row)?;
            columns.iter_mut().zip(&self.columns).for_each(|(cells, &at)| cells.append_value(&record[at]));
            rows += 1;
        }
        let columns = columns.iter_mut().map(|cells| self.checked(cells.finish(), first_row));
        Ok((columns.collect::<Result<_, _>>()?, rows))
    }

    /// Columns that nobody reads may be in any encoding.
    fn checked(&self, cells: BinaryArray, first_row: u64) -> Result<Cells, Problem> {
        if !cells.value_data().is_ascii() {
            for (row, cell) in (first_row..).zip(cells.iter().flatten()) {
                let cell = str::from_utf8(cell).map_err(|_| Problem::NotUtf8 { row })?;
                if has_undecoded(cell, self.layout.encoding) {
                    return Err(Problem::OtherEncoding { row });
                }
            }
        }
        Ok(Cells::Text(cells, self.layout.notation))
    }
}

/// The records of one chunk.
struct Lines<'a> {
    reader: csv::Reader<&'a [u8]>,
    chunk: &'a [u8],
    delimiter: u8,
    /// Where the last whole record ended, and whether it had several lines.
    end: usize,
    spans_lines: bool,
}

impl<'a> Lines<'a> {
    fn of(chunk: &'a [u8], delimiter: u8) -> Self {
        let reader = csv::ReaderBuilder::new()
            .delimiter(delimiter)
            .has_headers(false)
            .flexible(true)
            .from_reader(chunk);
        Self { reader, chunk, delimiter, end: 0, spans_lines: false }
    }

    /// Returns false once no whole record is left.
    fn next(&mut self, record: &mut ByteRecord, row: u64) -> Result<bool, Problem> {
        self.reader.read_byte_record(record).map_err(io::Error::from)?;
        let end = self.reader.position().byte() as usize;
        let written = &self.chunk[self.end..end];
        if written.len() as u64 > MAX_ROW_BYTES {
            return Err(Problem::Endless { row });
        }
        if end == self.chunk.len() && record.as_slice() != &LAST_LINE[1..] {
            return Ok(false);
        }
        (self.end, self.spans_lines) = (end, spans_lines(record.as_slice()));
        if self.spans_lines && has_stray_quotes(written, self.delimiter) {
            return Err(if row == 0 { Problem::BreakInHeader } else { Problem::StrayQuote { row } });
        }
        Ok(end < self.chunk.len())
    }

    fn unread(&self) -> &'a [u8] {
        self.chunk.get(self.end..self.chunk.len() - LAST_LINE.len()).unwrap_or_default()
    }
}

fn spans_lines(text: &[u8]) -> bool {
    memchr::memchr2(b'\n', b'\r', text).is_some()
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

/// Tells a row of totals from a customer. If the file has bare words for IDs, then `total` may be one of them. Among
/// IDs such as `ann7` it could be either, unless its capitals set it apart.
#[derive(Clone, Copy, Default, PartialEq)]
struct Totals {
    first_row: Option<u64>,
    /// Whether such a row has had its word in the column of IDs.
    is_named: bool,
    has_names_for_ids: bool,
    /// The [capitals](capitals_of) of those words, and of the names that have a number after them.
    capitals: [u8; 2],
}

impl Totals {
    fn are_in(&mut self, record: &ByteRecord, id_column: Option<usize>, row: u64) -> Result<bool, Problem> {
        let Some(id_column) = id_column.filter(|_| !self.has_names_for_ids) else { return Ok(false) };
        let id = record.get(id_column).unwrap_or_default().trim_ascii();
        let are_totals = if id.is_empty() { record.iter().any(says_total) } else { says_total(id) };
        if are_totals {
            if capitals_of(id) & self.capitals[1] != 0 {
                return Err(Problem::Totals { row });
            }
            self.first_row.get_or_insert(row);
            self.is_named |= !id.is_empty();
            self.capitals[0] |= capitals_of(id);
            return Ok(true);
        }
        self.has_names_for_ids = is_name(id);
        self.capitals[1] |= name_before_number(id).map_or(0, capitals_of);
        self.first_row
            .filter(|_| self.has_names_for_ids || self.capitals[0] & self.capitals[1] != 0)
            .map_or(Ok(false), |row| Err(Problem::Totals { row }))
    }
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
    record.iter().enumerate().filter_map(rows_in).flatten().filter(|row| row.len() == record.len())
}

/// Tells a cell of several lines from several rows. An address can have the shape of rows, so such a cell is read if
/// those rows would have words for IDs, and no other ID in the file is like that.
#[derive(Clone, Copy, Default, PartialEq)]
struct Swallowing {
    id_column: Option<usize>,
    first_address: Option<u64>,
    has_words_for_ids: bool,
}

impl Swallowing {
    fn check(
        &mut self,
        record: &ByteRecord,
        delimiter: u8,
        spans_lines: bool,
        row: u64,
    ) -> Result<(), Problem> {
        let id_column = self.id_column.filter(|&at| at < record.len());
        let rows = if spans_lines { Vec::from_iter(swallowed_rows(record, delimiter)) } else { Vec::new() };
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

/// The csv crate allows text after a closing quote. On one line, as in `"Best" Bakery`, that is harmless. Over several,
/// it means that two stray quotes have swallowed the rows between them.
fn has_stray_quotes(written: &[u8], delimiter: u8) -> bool {
    let follow = |place, &byte: &u8| {
        let ends_line = matches!(byte, b'\r' | b'\n');
        Some(match (place, byte) {
            (Place::Quoted { spans_lines }, b'"') => Place::AfterQuote { spans_lines },
            (Place::Quoted { spans_lines }, _) => Place::Quoted { spans_lines: spans_lines || ends_line },
            (Place::AfterQuote { spans_lines }, b'"') => Place::Quoted { spans_lines },
            (Place::StartOfCell, b'"') => Place::Quoted { spans_lines: false },
            _ if ends_line || byte == delimiter => Place::StartOfCell,
            (Place::AfterQuote { spans_lines: true }, _) => return None,
            _ => Place::Unquoted,
        })
    };
    written.iter().try_fold(Place::StartOfCell, follow).is_none()
}
