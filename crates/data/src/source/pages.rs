//! Reads the pages that nearly every writer makes, plain or with a dictionary, as [`Coded`] cells.
//!
//! The parquet crate finds, checks and decompresses the pages, but offers no way to get a page's indices. Anything
//! else, whether another type, another encoding or damage, gives `None`, and the crate's own reader then takes over.

use std::sync::Arc;

use arrow_array::{ArrayRef, BooleanArray, StringArray, builder::BinaryBuilder, make_array};
use arrow_buffer::{BooleanBuffer, BooleanBufferBuilder, Buffer};
use arrow_cast::cast;
use arrow_data::ArrayData;
use arrow_schema::DataType;
use bytes::{Buf, Bytes};
use parquet::{
    basic::{Encoding, Type},
    column::page::{Page, PageReader},
};

use super::{
    coded::{Coded, joined},
    hybrid::Hybrid,
};

/// A few bytes can claim any number of rows, and each takes a bit of memory.
const MAX_PAGE_ROWS: usize = 1 << 24;
/// So many strings of this length still fit one array.
const MAX_STRINGS: usize = 1 << 18;
const MAX_STRING_BYTES: usize = i32::MAX as usize / MAX_STRINGS;

/// The pages of each of a column's chunks, with how many rows they must have.
pub(super) type Chunks = Box<dyn Iterator<Item = Option<(Box<dyn PageReader>, usize)>> + Send>;

pub(super) struct Pages {
    chunks: Chunks,
    kind: DataType,
    physical: Type,
    is_optional: bool,
    /// With the rows that its later pages must have.
    chunk: Option<(Box<dyn PageReader>, usize)>,
    dictionary: Option<ArrayRef>,
    page: Option<OpenPage>,
}

/// The rows of a page that have not been read yet.
struct OpenPage {
    values: ArrayRef,
    indices: Option<Hybrid>,
    valid: BooleanBuffer,
}

impl Pages {
    pub fn new(chunks: Chunks, kind: &DataType, physical: Type, is_optional: bool) -> Option<Self> {
        use DataType::*;
        let is_known = matches!(
            (physical, kind),
            (Type::BOOLEAN, Boolean)
                | (Type::INT32, Int8 | Int16 | Int32 | UInt32 | Date32)
                | (Type::INT64, Int64 | UInt64 | Timestamp(..) | Duration(_))
                | (Type::FLOAT, Float32)
                | (Type::DOUBLE, Float64)
                | (Type::BYTE_ARRAY, Utf8 | Binary)
        );
        let pages = Self {
            chunks,
            kind: kind.clone(),
            physical,
            is_optional,
            chunk: None,
            dictionary: None,
            page: None,
        };
        (is_known && cfg!(target_endian = "little")).then_some(pages)
    }

    pub fn read(&mut self, mut rows: usize) -> Option<Vec<Coded>> {
        let mut pieces = Vec::new();
        while rows > 0 {
            let page = self.page()?;
            let count = rows.min(page.valid.len());
            pieces.push(page.read(count)?);
            rows -= count;
        }
        Some(pieces)
    }

    /// Some rows alone. They must rise, and there must be one.
    pub fn pick(mut self, mut rows: &[usize]) -> Option<ArrayRef> {
        (rows.len() <= MAX_STRINGS || self.physical != Type::BYTE_ARRAY).then_some(())?;
        let (mut pieces, mut first) = (Vec::new(), 0);
        while !rows.is_empty() {
            let page = self.next_page()?;
            let end = first + page.valid.len();
            let within = rows.split_off(..rows.partition_point(|&row| row < end))?;
            if !within.is_empty() {
                pieces.push(page.pick(within.iter().map(|row| row - first))?.decode());
            }
            first = end;
        }
        Some(joined(&pieces))
    }

    fn page(&mut self) -> Option<&mut OpenPage> {
        while self.page.as_ref().is_none_or(|page| page.valid.is_empty()) {
            self.page = Some(self.next_page()?);
        }
        self.page.as_mut()
    }

    fn next_page(&mut self) -> Option<OpenPage> {
        loop {
            let Some((pages, left @ 1..)) = &mut self.chunk else {
                (self.chunk, self.dictionary) = (Some(self.chunks.next()??), None);
                continue;
            };
            let page = pages.get_next_page().ok()??;
            let rows = page.num_values() as usize;
            if page.is_data_page() {
                *left = left.checked_sub(rows).filter(|_| rows <= MAX_PAGE_ROWS)?;
                (*left > 0 || pages.get_next_page().ok()?.is_none()).then_some(())?;
                return self.open(page, rows);
            }
            let is_plain = matches!(page.encoding(), Encoding::PLAIN | Encoding::PLAIN_DICTIONARY);
            (is_plain && self.dictionary.is_none()).then_some(())?;
            self.dictionary = Some(self.plain(page.buffer(), rows)?);
        }
    }

    fn open(&self, page: Page, rows: usize) -> Option<OpenPage> {
        let mut bytes = page.buffer().clone();
        let levels = match page {
            Page::DataPageV2 { def_levels_byte_len, rep_levels_byte_len: 0, .. } => def_levels_byte_len,
            Page::DataPage { .. } if !self.is_optional => 0,
            Page::DataPage { def_level_encoding: Encoding::RLE, .. } => bytes.try_get_u32_le().ok()?,
            _ => return None,
        };
        let levels = split_off(&mut bytes, levels)?;
        let valid = match self.is_optional {
            true => Hybrid::new(levels, 1)?.into_bits(rows)?,
            false => BooleanBuffer::new_set(rows),
        };
        let truths = || -> ArrayRef { Arc::new(BooleanArray::from(vec![false, true])) };
        let (values, indices) = match (page.encoding(), self.physical) {
            (Encoding::RLE_DICTIONARY | Encoding::PLAIN_DICTIONARY, _) => {
                let width = bytes.try_get_u8().ok()?;
                (self.dictionary.clone()?, Some(Hybrid::new(bytes, width)?))
            }
            (Encoding::PLAIN, Type::BOOLEAN) => (truths(), Some(Hybrid::of_bits(bytes))),
            (Encoding::RLE, Type::BOOLEAN) => {
                let len = bytes.try_get_u32_le().ok()?;
                (truths(), Some(Hybrid::new(split_off(&mut bytes, len)?, 1)?))
            }
            (Encoding::PLAIN, _) => (self.plain(&bytes, valid.count_set_bits())?, None),
            _ => return None,
        };
        Some(OpenPage { values, indices, valid })
    }

    fn plain(&self, bytes: &Bytes, count: usize) -> Option<ArrayRef> {
        if self.physical == Type::BYTE_ARRAY {
            let (mut strings, mut bytes) =
                (BinaryBuilder::with_capacity(count.min(bytes.len()), bytes.len()), &bytes[..]);
            for _ in 0..count {
                let len = bytes.try_get_u32_le().ok()? as usize;
                strings.append_value(bytes.split_off(..len).filter(|_| len <= MAX_STRING_BYTES)?);
            }
            return Some(match self.kind {
                DataType::Utf8 => Arc::new(StringArray::try_from_binary(strings.finish()).ok()?),
                _ => Arc::new(strings.finish()),
            });
        }
        let stored =
            if matches!(self.kind, DataType::Int8 | DataType::Int16) { &DataType::Int32 } else { &self.kind };
        let numbers = ArrayData::builder(stored.clone()).len(count).add_buffer(Buffer::from(bytes.clone()));
        let numbers = make_array(numbers.align_buffers(true).build().ok()?);
        cast(&numbers, &self.kind).ok().filter(|numbers| numbers.null_count() == 0)
    }
}

fn split_off(bytes: &mut Bytes, len: u32) -> Option<Bytes> {
    (len as usize <= bytes.len()).then(|| bytes.split_to(len as usize))
}

impl OpenPage {
    fn read(&mut self, rows: usize) -> Option<Coded> {
        let valid = self.valid.slice(0, rows);
        self.valid = self.valid.slice(rows, self.valid.len() - rows);
        let present = valid.count_set_bits();
        let Some(hybrid) = &mut self.indices else {
            let values = self.values.slice(0, present);
            self.values = self.values.slice(present, self.values.len() - present);
            return Some(Coded { values, indices: None, valid });
        };
        let mut indices = Vec::with_capacity(present);
        hybrid.read(present, &mut indices)?;
        self.coded(indices, valid)
    }

    fn pick(mut self, rows: impl ExactSizeIterator<Item = usize>) -> Option<Coded> {
        let (mut indices, mut valid) =
            (Vec::with_capacity(rows.len()), BooleanBufferBuilder::new(rows.len()));
        // Each word of the bitmap, with how many values come before it.
        let count = |before: &mut u32, word: u64| {
            Some((word, std::mem::replace(before, *before + word.count_ones())))
        };
        let (words, mut next) = (Vec::from_iter(self.valid.bit_chunks().iter_padded().scan(0, count)), 0);
        for row in rows {
            let ((word, before), bit) = (words[row / 64], 1u64 << (row % 64));
            let nth = before + (word & (bit - 1)).count_ones();
            valid.append(word & bit != 0);
            match &mut self.indices {
                _ if word & bit == 0 => {}
                Some(hybrid) => {
                    hybrid.skip((nth - next) as usize)?;
                    hybrid.read(1, &mut indices)?;
                    next = nth + 1;
                }
                None => indices.push(nth),
            }
        }
        self.coded(indices, valid.finish())
    }

    fn coded(&self, indices: Vec<u32>, valid: BooleanBuffer) -> Option<Coded> {
        let count = self.values.len() as u32;
        let is_sound = indices.iter().fold(true, |is_sound, &at| is_sound & (at < count));
        is_sound.then(|| Coded { values: self.values.clone(), indices: Some(indices), valid })
    }
}
