//! Where a CSV file's header is, and what separates its cells. The name of the column of IDs shows both.

use std::io::{BufRead, BufReader, Read};

use charter::column_key;
use encoding_rs::Encoding;

use super::{
    Description,
    csv::MAX_ROW_BYTES,
    encoding::text,
    notation::{DecimalMark, Delimiter, Notation},
    storage::Window,
};
use crate::Problem;

const DELIMITERS: [u8; 4] = *b",;\t|";
/// The header must begin within so many lines, and so many bytes.
const HEAD_LINES: usize = 64;
const HEAD_BYTES: u64 = 64 << 10;

/// How to read one CSV file.
#[derive(Clone, Copy)]
pub(super) struct CsvLayout {
    pub encoding: Option<&'static Encoding>,
    /// Where the header begins in the file's [`text`].
    pub start: u64,
    pub delimiter: u8,
    pub notation: Notation,
}

impl CsvLayout {
    /// `usual` is the delimiter that the file's name suggests.
    pub fn find(table: &Description, file: &Window, usual: u8) -> Result<Self, Problem> {
        let (encoding, stated) = (table.csv.encoding(), table.csv.delimiter.map(|it| it as u8));
        let (mut text, mut head) = (BufReader::new(text(file, encoding)), Vec::new());
        text.by_ref().take(HEAD_BYTES).read_to_end(&mut head)?;
        text.take(MAX_ROW_BYTES).read_until(if head.contains(&b'\r') { b'\r' } else { b'\n' }, &mut head)?;
        let mut marks = head.iter().filter(|byte| !byte.is_ascii_whitespace());
        if let (Some(b'{'), Some(b'"')) | (Some(b'['), Some(b'{' | b']')) = (marks.next(), marks.next()) {
            let advice = "export it as CSV or Parquet or, if it is an update, as UTF-8 with one object on each line and no array";
            return Err(Problem::Foreign("JSON", advice));
        }
        let lines = head.split_inclusive(|byte| b"\r\n".contains(byte));
        let lines: Vec<_> = lines.take(HEAD_LINES).collect();

        let expected = stated.unwrap_or(usual);
        let is_id = |name: &String| column_key(name) == column_key(table.id());
        let delimiters =
            || [expected].into_iter().chain(DELIMITERS.into_iter().filter(move |&it| it != expected));
        // Of equals, the first counts.
        let widest = |at: usize, is_header: &dyn Fn(&[String]) -> bool| {
            let splits = delimiters().map(|delimiter| (at, delimiter, split(lines[at], delimiter)));
            splits.filter(|(.., names)| is_header(names)).rev().max_by_key(|(.., names)| count_words(names))
        };
        let with_id = |at| widest(at, &|names| names.iter().any(is_id) && count_words(names) > 0);
        let (at, delimiter) = match (0..lines.len()).find_map(with_id) {
            Some((mut at, mut delimiter, mut names)) => {
                // A note such as "Sorted by, customer_id" names it too.
                if count_words(&names) <= 2
                    && let Some(later) = (at + 1..lines.len()).find_map(with_id)
                    && count_words(&later.2) > count_words(&names)
                    && !table.id().is_empty()
                {
                    (at, delimiter, names) = later;
                }
                if stated.is_some_and(|stated| stated != delimiter) {
                    return Err(Problem::OtherDelimiter(delimiter.into()));
                }
                let id_column = names.iter().position(is_id).unwrap_or_default();
                if lines[..at].iter().any(|line| is_row(&split(line, delimiter), names.len(), id_column)) {
                    return Err(Problem::RowsAboveHeader);
                }
                (at, delimiter)
            }
            // The IDs are then in the name of a folder, or nowhere. Excel takes `sep=;` for a note to itself.
            None => {
                let is_filled = |line: &&[u8]| !line.trim_ascii().is_empty() && !line.starts_with(b"sep=");
                let is_all = lines.len() < HEAD_LINES && (head.len() as u64) < HEAD_BYTES;
                let lack = || if is_all { Problem::Empty } else { Problem::NoIds(table.id().into()) };
                let at = lines.iter().position(is_filled).ok_or_else(lack)?;
                (at, stated.or_else(|| Some(widest(at, &|_| true)?.1)).unwrap_or(usual))
            }
        };
        // Where commas separate the cells, a decimal comma is rare enough to need saying.
        let is_presumed = table.csv.decimal.is_none() && delimiter == b',';
        let notation = Notation {
            mark: table.csv.decimal.or(is_presumed.then_some(DecimalMark::Point)),
            delimiter: Some(Delimiter { byte: delimiter, was_expected: delimiter == expected }),
            is_presumed,
            ..table.csv.notation()
        };
        Ok(Self {
            encoding,
            start: lines[..at].iter().map(|line| line.len() as u64).sum(),
            delimiter,
            notation,
        })
    }
}

/// No more cells than a header may have, and some, so that a vast line costs little.
fn split(line: &[u8], delimiter: u8) -> Vec<String> {
    let reader = csv::ReaderBuilder::new().delimiter(delimiter).has_headers(false).from_reader(line);
    let record = reader.into_byte_records().flatten().next().unwrap_or_default();
    let cells = record.iter().take(4 * super::MAX_COLUMNS);
    cells.map(|cell| String::from_utf8_lossy(cell.trim_ascii()).into()).collect()
}

fn count_words(cells: &[String]) -> usize {
    cells.iter().filter(|cell| cell.contains(char::is_alphabetic)).count()
}

/// Whether a line above the header may be a customer's, as when a file has been sorted together with its header.
fn is_row(cells: &[String], width: usize, id_column: usize) -> bool {
    let filled = cells.iter().filter(|cell| !cell.is_empty()).count();
    cells.len() == width
        && 2 * filled > width
        && cells[id_column].contains(|letter: char| letter.is_ascii_digit())
        && !cells[id_column].contains(' ')
}
