//! One column of a Parquet file, written straight into its pages. The library writes their headers and the footer.
//!
//! Its own column writers take arrays, and hash every word of them, which costs several times what this does. See
//! `journal/the-decision-record.md`.

use std::{collections::HashMap, io::Write};

use anyhow::Result;
use bytes::Bytes;
use parquet::{
    basic::{Compression, Encoding, Type},
    column::{
        page::{CompressedPage, Page, PageWriter},
        writer::ColumnCloseResult,
    },
    file::{
        metadata::{ColumnChunkMetaData, OffsetIndexBuilder},
        page_index::offset_index::OffsetIndexMetaData,
        writer::{SerializedPageWriter, SerializedRowGroupWriter, TrackedWrite},
    },
    schema::types::ColumnDescPtr,
};

use crate::record::put_number;

/// So many words of a dictionary are searched one by one, which is quicker than hashing.
const FIRST_WORDS: usize = 16;

pub struct Column<'a> {
    description: ColumnDescPtr,
    /// The definition level of a value that is present. A lower one says which of its containers is null or empty.
    present: u8,
    /// These four hold the page that is being filled. Only lists have repetition levels.
    definitions: Vec<u8>,
    repetitions: Vec<u8>,
    plain: Vec<u8>,
    codes: Vec<u32>,
    words: Vec<&'a str>,
    later_words: HashMap<&'a str, u32>,
    /// The dictionary of a column of numbers.
    numbers: Vec<u64>,
    /// Each with its number of rows.
    pages: Vec<(CompressedPage, usize)>,
}

/// A finished column, somewhere among `bytes`.
pub struct Chunk {
    pub bytes: Bytes,
    pub metadata: ColumnChunkMetaData,
    /// Lets a reader pass over pages. Without it, those of a list must be decompressed to count their rows.
    pub offset_index: Option<OffsetIndexMetaData>,
}

pub struct Compressor {
    zstd: zstd::bulk::Compressor<'static>,
    /// Has room for a page that does not shrink. If each page kept that much, a file would take four times its size.
    scratch: Vec<u8>,
}

impl Compressor {
    pub fn new() -> Result<Self> {
        Ok(Self { zstd: zstd::bulk::Compressor::new(1)?, scratch: Vec::new() })
    }

    fn compress(&mut self, page: &[u8]) -> Result<Bytes> {
        self.scratch.clear();
        self.scratch.reserve(zstd::zstd_safe::compress_bound(page.len()));
        self.zstd.compress_to_buffer(page, &mut self.scratch)?;
        Ok(Bytes::copy_from_slice(&self.scratch))
    }
}

impl<'a> Column<'a> {
    pub fn new(description: ColumnDescPtr) -> Self {
        let (definitions, repetitions, plain, codes, words, later_words, numbers, pages) = Default::default();
        let present = description.max_def_level() as u8;
        Self {
            description,
            present,
            definitions,
            repetitions,
            plain,
            codes,
            words,
            later_words,
            numbers,
            pages,
        }
    }

    /// That of the table's column, of which this may be only a part.
    pub fn name(&self) -> &str {
        &self.description.path().parts()[0]
    }

    /// Begins its dictionary, so that [`Self::code`] can name these words by their places.
    pub fn with_words(mut self, words: impl IntoIterator<Item = &'a str>) -> Self {
        self.words.extend(words);
        self
    }

    pub fn code(&mut self, code: usize) {
        self.codes.push(code as u32);
    }

    /// Text that goes in the dictionary. A column has either this or [`Self::bytes`].
    #[inline]
    pub fn word(&mut self, word: &'a str) {
        match self
            .words
            .iter()
            .take(FIRST_WORDS)
            .position(|&known| std::ptr::eq(known, word) || known == word)
        {
            Some(code) => self.code(code),
            None => self.later_word(word),
        }
    }

    #[cold]
    fn later_word(&mut self, word: &'a str) {
        self.codes.push(*self.later_words.entry(word).or_insert_with(|| {
            self.words.push(word);
            self.words.len() as u32 - 1
        }));
    }

    pub fn bytes(&mut self, bytes: impl AsRef<[u8]>) {
        self.small(bytes.as_ref().len() as u32);
        self.plain.extend_from_slice(bytes.as_ref());
    }

    pub fn number(&mut self, number: u64) {
        self.plain.extend_from_slice(&number.to_le_bytes());
    }

    /// Adds a number that is nearly always one of the last few. It goes in the dictionary, which spares the compressor.
    #[inline]
    pub fn steady_number(&mut self, number: u64) {
        let back = self.numbers.iter().rev().take(FIRST_WORDS).position(|&known| known == number);
        if back.is_none() {
            self.numbers.push(number);
        }
        self.code(self.numbers.len() - 1 - back.unwrap_or(0));
    }

    /// A column has words or numbers, and never both.
    fn dictionary_len(&self) -> usize {
        self.words.len() + self.numbers.len()
    }

    /// An integer of 32 bits or fewer.
    pub fn small(&mut self, number: impl Into<u32>) {
        self.plain.extend_from_slice(&number.into().to_le_bytes());
    }

    pub fn float(&mut self, number: f64) {
        self.number(number.to_bits());
    }

    pub fn flag(&mut self, flag: bool) {
        self.plain.push(flag.into());
    }

    /// A row of a column that can be null.
    #[inline]
    pub fn optional<T>(&mut self, value: Option<T>, put: impl Fn(&mut Self, T)) {
        self.definitions.push(value.is_some().into());
        value.into_iter().for_each(|value| put(self, value));
    }

    /// A row of a list or a map. With no items it is null if it can be, and otherwise empty.
    #[inline(always)]
    pub fn list<T>(&mut self, items: impl IntoIterator<Item = Option<T>>, put: impl Fn(&mut Self, T)) {
        let mut repeats = 0;
        for item in items {
            self.levels(self.present - u8::from(item.is_none()), repeats);
            item.into_iter().for_each(|item| put(self, item));
            repeats = 1;
        }
        if repeats == 0 {
            self.levels(0, 0);
        }
    }

    /// A row of a list that can be null, and is only empty.
    pub fn empty_list(&mut self) {
        self.levels(1, 0);
    }

    #[inline]
    fn levels(&mut self, definition: u8, repetition: u8) {
        self.definitions.push(definition);
        self.repetitions.push(repetition);
    }

    /// `rows` have been added since the last page.
    pub fn end_page(&mut self, rows: usize, zstd: &mut Compressor) -> Result<()> {
        let (mut page, num_values) = (Vec::new(), rows.max(self.definitions.len()) as u32);
        for (levels, highest) in [(&mut self.repetitions, 1), (&mut self.definitions, self.present)] {
            if !levels.is_empty() {
                let run = run(levels, bits_of(highest.into()));
                page.extend((run.len() as u32).to_le_bytes());
                page.extend(run);
                levels.clear();
            }
        }
        let encoding = if self.codes.is_empty() { Encoding::PLAIN } else { Encoding::RLE_DICTIONARY };
        if encoding == Encoding::RLE_DICTIONARY {
            let bits = bits_of(self.dictionary_len() - 1);
            page.push(bits as u8);
            page.extend(run(&self.codes, bits));
        } else if self.description.physical_type() == Type::BOOLEAN {
            pack(&mut page, &self.plain, 1);
        } else {
            page.extend(&self.plain);
        }
        self.codes.clear();
        self.plain.clear();
        let data = Page::DataPage {
            buf: zstd.compress(&page)?,
            num_values,
            encoding,
            def_level_encoding: Encoding::RLE,
            rep_level_encoding: Encoding::RLE,
            statistics: None,
        };
        self.pages.push((CompressedPage::new(data, page.len()), rows));
        Ok(())
    }

    /// Its pages must all have been ended.
    pub fn finish(mut self, zstd: &mut Compressor) -> Result<Chunk> {
        let mut out = TrackedWrite::new(Vec::new());
        let mut writer = SerializedPageWriter::new(&mut out);
        let (mut encodings, mut uncompressed, mut data_offset) = (vec![Encoding::PLAIN, Encoding::RLE], 0, 0);
        if self.pages.iter().any(|(page, _)| page.encoding() == Encoding::RLE_DICTIONARY) {
            let num_values = self.dictionary_len() as u32;
            std::mem::take(&mut self.numbers).into_iter().for_each(|number| self.number(number));
            std::mem::take(&mut self.words).into_iter().for_each(|word| self.bytes(word));
            let buf = zstd.compress(&self.plain)?;
            let page = Page::DictionaryPage { buf, num_values, encoding: Encoding::PLAIN, is_sorted: false };
            let written = writer.write_page(CompressedPage::new(page, self.plain.len()))?;
            (uncompressed, data_offset) = (written.uncompressed_size, written.bytes_written);
            encodings.push(Encoding::RLE_DICTIONARY);
        }
        let values = self.pages.iter().map(|(page, _)| i64::from(page.num_values())).sum();
        let mut offsets = OffsetIndexBuilder::new();
        for (page, rows) in self.pages {
            let written = writer.write_page(page)?;
            uncompressed += written.uncompressed_size;
            offsets.append_row_count(rows as i64);
            offsets.append_offset_and_size(written.offset as i64, written.compressed_size as i32);
        }
        let metadata = ColumnChunkMetaData::builder(self.description)
            .set_compression(Compression::ZSTD(Default::default()))
            .set_encodings(encodings)
            .set_num_values(values)
            .set_total_uncompressed_size(uncompressed as i64)
            .set_total_compressed_size(out.bytes_written() as i64)
            .set_dictionary_page_offset((data_offset > 0).then_some(0))
            .set_data_page_offset(data_offset as i64);
        let offset_index = Some(offsets.build());
        Ok(Chunk { bytes: out.into_inner()?.into(), metadata: metadata.build()?, offset_index })
    }
}

/// Copies a column of so many rows, as it is.
pub fn append(
    group: &mut SerializedRowGroupWriter<impl Write + Send>,
    Chunk { bytes, metadata, offset_index }: Chunk,
    rows_written: u64,
) -> Result<()> {
    let (bloom_filter, column_index) = Default::default();
    let bytes_written = metadata.compressed_size() as u64;
    let column =
        ColumnCloseResult { bytes_written, rows_written, metadata, bloom_filter, column_index, offset_index };
    Ok(group.append_column(&bytes, column)?)
}

/// How many bits we give to values up to this one.
fn bits_of(highest: usize) -> usize {
    if highest > u8::MAX.into() { 32 } else { highest.max(1).ilog2() as usize + 1 }
}

/// One run of Parquet's hybrid encoding: a value and its count if all are the same, or else all their bits.
fn run<T: Copy + Eq + Into<u64>>(values: &[T], bits: usize) -> Vec<u8> {
    let (mut out, count) = (Vec::new(), values.len());
    if values[1..] == values[..count - 1] {
        put_number(&mut out, (count as u64) << 1);
        out.extend(&values[0].into().to_le_bytes()[..bits.div_ceil(8)]);
    } else {
        put_number(&mut out, (count.div_ceil(8) as u64) << 1 | 1);
        pack(&mut out, values, bits);
    }
    out
}

/// Lowest bits first, padded to a multiple of eight values.
fn pack<T: Copy + Into<u64>>(out: &mut Vec<u8>, values: &[T], bits: usize) {
    let (start, length) = (out.len(), values.len().div_ceil(8) * bits);
    if bits == 32 {
        out.extend(values.iter().flat_map(|&value| (value.into() as u32).to_le_bytes()));
    } else {
        out.resize(start + length + size_of::<u64>(), 0);
        let word = |values: &[T]| values.iter().rfold(0, |word, &value| word << bits | value.into());
        let (eights, rest) = values.as_chunks::<8>();
        for (nth, word) in eights.iter().map(|eight| word(eight)).chain([word(rest)]).enumerate() {
            out[start + nth * bits..][..size_of::<u64>()].copy_from_slice(&u64::to_le_bytes(word));
        }
    }
    out.resize(start + length, 0);
}
