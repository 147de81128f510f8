//! The compression of heads, from RFC 7541. Each direction of a connection has a table of the fields that it sent lately.

use std::collections::VecDeque;

use http::{HeaderMap, HeaderValue, StatusCode};

use super::huffman;

/// Each table's size, unless its reader's settings say otherwise. Ours never do.
const TABLE_BYTES: usize = 4096;
/// What a field counts for beside its name and value, in a table and in the limit on a head.
pub const FIELD_BYTES: usize = 32;

#[rustfmt::skip]
const FIXED_FIELDS: [(&str, &str); 61] = [
    (":authority", ""), (":method", "GET"), (":method", "POST"), (":path", "/"), (":path", "/index.html"),
    (":scheme", "http"), (":scheme", "https"), (":status", "200"), (":status", "204"), (":status", "206"),
    (":status", "304"), (":status", "400"), (":status", "404"), (":status", "500"), ("accept-charset", ""),
    ("accept-encoding", "gzip, deflate"), ("accept-language", ""), ("accept-ranges", ""), ("accept", ""),
    ("access-control-allow-origin", ""), ("age", ""), ("allow", ""), ("authorization", ""),
    ("cache-control", ""), ("content-disposition", ""), ("content-encoding", ""), ("content-language", ""),
    ("content-length", ""), ("content-location", ""), ("content-range", ""), ("content-type", ""),
    ("cookie", ""), ("date", ""), ("etag", ""), ("expect", ""), ("expires", ""), ("from", ""), ("host", ""),
    ("if-match", ""), ("if-modified-since", ""), ("if-none-match", ""), ("if-range", ""),
    ("if-unmodified-since", ""), ("last-modified", ""), ("link", ""), ("location", ""),
    ("max-forwards", ""), ("proxy-authenticate", ""), ("proxy-authorization", ""), ("range", ""),
    ("referer", ""), ("refresh", ""), ("retry-after", ""), ("server", ""), ("set-cookie", ""),
    ("strict-transport-security", ""), ("transfer-encoding", ""), ("user-agent", ""), ("vary", ""),
    ("via", ""), ("www-authenticate", ""),
];
// Fields are numbered from 1: first the fixed ones, and then the table's, newest first.
const STATUS_OK: u8 = 8;
const CONTENT_LENGTH: u8 = 28;
const CONTENT_TYPE: u8 = 31;
const DATE: u8 = 33;
const NEWEST: u8 = 62;

// The first bits of an instruction. With none of these, a field is spelt out and not kept.
const KNOWN: u8 = 0x80;
const KEPT: u8 = 0x40;
const RESIZE: u8 = 0x20;
/// The first bit of a string.
const HUFFMAN: u8 = 0x80;

pub struct Decoder {
    /// Newest first: each name and value end to end, and the name's length.
    table: VecDeque<(Box<[u8]>, usize)>,
    used_bytes: usize,
    max_bytes: usize,
}

impl Decoder {
    pub fn new() -> Self {
        Self { table: VecDeque::new(), used_bytes: 0, max_bytes: TABLE_BYTES }
    }

    /// Shows `take` each name and value. After `None`, from here or from `take`, the table cannot be used again.
    pub fn decode(
        &mut self,
        mut block: &[u8],
        mut take: impl FnMut(&[u8], &[u8]) -> Option<()>,
    ) -> Option<()> {
        while block.first().is_some_and(|first| first & (KNOWN | KEPT | RESIZE) == RESIZE) {
            self.max_bytes = take_number(&mut block, 5).filter(|&bytes| bytes <= TABLE_BYTES)?;
            self.evict();
        }
        let mut field = Vec::with_capacity(128);
        while let Some(&first) = block.first() {
            let is_kept = match first {
                KNOWN.. => {
                    let (name, value) = self.field(take_number(&mut block, 7)?)?;
                    take(name, value)?;
                    continue;
                }
                KEPT.. => true,
                RESIZE.. => return None,
                _ => false,
            };
            field.clear();
            match take_number(&mut block, if is_kept { 6 } else { 4 })? {
                0 => take_string(&mut block, &mut field)?,
                number => field.extend_from_slice(self.field(number)?.0),
            }
            let name_bytes = field.len();
            take_string(&mut block, &mut field)?;
            take(&field[..name_bytes], &field[name_bytes..])?;
            if is_kept {
                self.used_bytes += field.len() + FIELD_BYTES;
                self.table.push_front((field[..].into(), name_bytes));
                self.evict();
            }
        }
        Some(())
    }

    fn field(&self, number: usize) -> Option<(&[u8], &[u8])> {
        match FIXED_FIELDS.get(number.checked_sub(1)?) {
            Some((name, value)) => Some((name.as_bytes(), value.as_bytes())),
            None => self.table.get(number - usize::from(NEWEST)).map(|(field, name)| field.split_at(*name)),
        }
    }

    fn evict(&mut self) {
        while let Some((field, _)) = self.table.pop_back_if(|_| self.used_bytes > self.max_bytes) {
            self.used_bytes -= field.len() + FIELD_BYTES;
        }
    }
}

/// It begins in the lowest `bits` of a byte, and may go on in four more.
fn take_number(block: &mut &[u8], bits: u32) -> Option<usize> {
    let full = (1 << bits) - 1;
    let mut number = usize::from(*block.split_off_first()?) & full;
    if number < full {
        return Some(number);
    }
    for seventh in 0..4 {
        let byte = *block.split_off_first()?;
        number += usize::from(byte & 0x7f) << (7 * seventh);
        if byte < 0x80 {
            return Some(number);
        }
    }
    None
}

fn take_string(block: &mut &[u8], text: &mut Vec<u8>) -> Option<()> {
    let is_coded = block.first()? & HUFFMAN != 0;
    let length = take_number(block, 7)?;
    let bytes = block.split_off(..length)?;
    if is_coded {
        return huffman::decode(bytes, text);
    }
    text.extend_from_slice(bytes);
    Some(())
}

/// Has the client's table keep only what every plain answer repeats: its type and its date.
#[derive(Default)]
pub struct Encoder {
    /// The newest field in the client's table. The type is the one before.
    kept_date: Option<HeaderValue>,
    has_no_table: bool,
    must_say_so: bool,
}

impl Encoder {
    pub fn note_clients_table(&mut self, bytes: usize) {
        self.has_no_table |= bytes < TABLE_BYTES;
        self.must_say_so |= bytes < TABLE_BYTES;
    }

    pub fn put_json_head(
        &mut self,
        block: &mut Vec<u8>,
        status: StatusCode,
        date: &HeaderValue,
        length: usize,
    ) {
        self.put_head(block, Some(status), &HeaderMap::new());
        if self.has_no_table || self.kept_date.as_ref() != Some(date) {
            let keep = !self.has_no_table;
            put_named(block, CONTENT_TYPE, b"application/json", keep);
            put_named(block, DATE, date.as_bytes(), keep);
            self.kept_date = Some(date.clone());
        } else {
            block.extend_from_slice(&[KNOWN | (NEWEST + 1), KNOWN | NEWEST]);
        }
        put_named(block, CONTENT_LENGTH, itoa::Buffer::new().format(length).as_bytes(), false);
    }

    /// Trailers have no status.
    pub fn put_head(&mut self, block: &mut Vec<u8>, status: Option<StatusCode>, fields: &HeaderMap) {
        if std::mem::take(&mut self.must_say_so) {
            put_number(block, RESIZE, 5, 0);
        }
        match status {
            Some(StatusCode::OK) => block.push(KNOWN | STATUS_OK),
            Some(status) => put_named(block, STATUS_OK, status.as_str().as_bytes(), false),
            None => {}
        }
        for (name, value) in fields {
            block.push(0);
            put_string(block, name.as_ref());
            put_string(block, value.as_bytes());
        }
    }
}

/// A field that has the same name as a fixed one.
fn put_named(block: &mut Vec<u8>, number: u8, value: &[u8], keep: bool) {
    let (instruction, bits) = if keep { (KEPT, 6) } else { (0, 4) };
    put_number(block, instruction, bits, number.into());
    put_string(block, value);
}

fn put_string(block: &mut Vec<u8>, text: &[u8]) {
    put_number(block, 0, 7, text.len());
    block.extend_from_slice(text);
}

fn put_number(block: &mut Vec<u8>, instruction: u8, bits: u32, number: usize) {
    let full = (1 << bits) - 1;
    block.push(instruction | number.min(full) as u8);
    let Some(mut rest) = number.checked_sub(full) else { return };
    while rest >= 0x80 {
        block.push(rest as u8 | 0x80);
        rest >>= 7;
    }
    block.push(rest as u8);
}
