//! A file's bytes as UTF-8.

use std::io::{self, Read};

use encoding_rs::Encoding;
use encoding_rs_io::DecodeReaderBytesBuilder;

use super::storage::Window;
use crate::Problem;

/// No encoding with one byte a letter has so many beyond ASCII in a row that are all valid UTF-8, so the rest need not be
/// read. In one such as GBK many letters are, and a sorted column may repeat one, so only the whole file can tell.
const CONVINCING_BYTES: usize = 64;

/// The file in UTF-8, by its byte-order mark or else by the encoding. With neither, its bytes pass unchecked.
pub(super) fn text(file: &Window, encoding: Option<&'static Encoding>) -> Box<dyn Read + Send> {
    let mut decoder = DecodeReaderBytesBuilder::new();
    decoder.encoding(encoding).bom_override(true).utf8_passthru(encoding.is_none()).strip_bom(true);
    let unchecked = encoding.is_some_and(Encoding::is_ascii_compatible).then(Vec::new);
    let convincing =
        if encoding.is_some_and(Encoding::is_single_byte) { CONVINCING_BYTES } else { usize::MAX };
    let (bytes, file) = (file.cursor(0), file.clone());
    Box::new(decoder.build(NotUtf8 {
        bytes,
        file,
        unchecked,
        beyond_ascii: 0,
        convincing,
        encoding,
        may_have_moved: false,
    }))
}

/// Whether a few rows are plain ones in UTF-8, though their table has this encoding. Text in another is valid UTF-8 only if
/// it has NULs or escapes, or if its letters take two bytes each, or by a freak.
pub(super) fn are_plain(rows: &[u8], encoding: &'static Encoding) -> bool {
    str::from_utf8(rows).is_ok_and(|text| {
        let may_be_pairs = !encoding.is_single_byte()
            && encoding.is_ascii_compatible()
            && text.chars().map(char::len_utf8).max() == Some(2);
        !text.contains(['\0', '\x1b']) && !may_be_pairs
    })
}

/// Whether the decoder has put U+FFFD in place of some bytes. UTF-16 can hold that letter itself.
pub(super) fn has_undecoded(cell: &str, encoding: Option<&'static Encoding>) -> bool {
    encoding.is_some_and(|it| it.output_encoding() == it) && cell.contains(char::REPLACEMENT_CHARACTER)
}

/// Passes bytes on, but fails if they prove to be UTF-8. Nearly any bytes are text in an encoding such as Windows-1252,
/// so an export that had moved to UTF-8 would be garbled in silence.
struct NotUtf8<R> {
    bytes: R,
    file: Window,
    /// A letter that the last read cut in two. `None` once there is nothing left to watch for.
    unchecked: Option<Vec<u8>>,
    beyond_ascii: usize,
    convincing: usize,
    encoding: Option<&'static Encoding>,
    /// Whether any letter so far is more than a [chance](is_by_chance).
    may_have_moved: bool,
}

/// Whether this letter of UTF-8 is rather one of the encoding's own pairs of bytes, as Ů is 女 in GBK. An export that has
/// moved to UTF-8 has the letters that it had before, and the encoding cannot write this one.
fn is_by_chance(letter: char, encoding: &'static Encoding) -> bool {
    !encoding.is_single_byte() && letter.len_utf8() == 2 && encoding.encode(letter.encode_utf8(&mut [0; 4])).2
}

impl<R: Read> Read for NotUtf8<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let count = self.bytes.read(buffer)?;
        let Some(mut bytes) = self.unchecked.take() else { return Ok(count) };
        bytes.extend(&buffer[..count]);
        let valid = match str::from_utf8(&bytes) {
            // The mark overrides the stated encoding.
            Ok(text) if self.beyond_ascii == 0 && text.starts_with('\u{feff}') => return Ok(count),
            Ok(text) => text.len(),
            Err(error) if error.error_len().is_none() && count > 0 => error.valid_up_to(),
            Err(_) => return Ok(count),
        };
        self.may_have_moved = self.may_have_moved
            || (String::from_utf8_lossy(&bytes[..valid]).chars()).any(|letter| {
                !letter.is_ascii() && !self.encoding.is_some_and(|it| is_by_chance(letter, it))
            });
        self.beyond_ascii += bytes.drain(..valid).filter(|byte| !byte.is_ascii()).count();
        self.unchecked = Some(bytes);
        let has_ended = count == 0 && !buffer.is_empty();
        if self.beyond_ascii >= self.convincing || has_ended && self.may_have_moved {
            return Err(self.file.fail(Problem::IsUtf8));
        }
        Ok(count)
    }
}
