//! A joined file: many of one stream's files, each unchanged, as one Parquet file.
//!
//! It begins with Parquet's magic word and its contents, one file a line: the name, the offset and the length. Then
//! come the files, and last a footer that points to all their row groups. Other readers of Parquet use only that
//! footer. We use only the contents, and read each file as if it were still loose. So the chain of digests holds as
//! it did, and damage costs no more than the file that it falls in.

use std::{
    collections::{BTreeMap, BTreeSet},
    ops::Range,
};

use anyhow::{Context, Result};
use cluster::{
    blocking,
    store::{Store, StoreError},
};
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use parquet::{
    arrow::ARROW_SCHEMA_META_KEY,
    file::metadata::{
        ColumnChunkMetaData, FileMetaData, ParquetMetaData, ParquetMetaDataReader, ParquetMetaDataWriter,
        RowGroupMetaData,
    },
};

use crate::file::{self, File, Name};

pub const MAX_FILES: usize = 1024;
const PARALLEL_FILES: usize = 8;
const MAGIC: &str = "PAR1\n";
/// No line of the contents is longer.
const LINE_BYTES: usize = 128;
const CONTENTS_BYTES: usize = MAGIC.len() + MAX_FILES * LINE_BYTES;
/// Under heavy load there are many joined files, each of a few large ones.
const SHORT_CONTENTS_BYTES: u64 = 4 << 10;

/// Joins at most [`MAX_FILES`] of one stream. It leaves out any that is not Parquet, or has other columns than the
/// first, as a later release may give it. `None` if that leaves nothing.
pub fn join(files: Vec<File>) -> Result<Option<File>> {
    let open = |file: File| {
        let footer = ParquetMetaDataReader::new().parse_and_finish(&file.bytes).ok()?;
        Some((file::numbers(&file.name)?, footer, file))
    };
    let mut files = Vec::from_iter(files.into_iter().filter_map(open));
    let Some((numbers, footer, file)) = files.first() else { return Ok(None) };
    let (mut numbers, model) = (numbers.clone(), footer.file_metadata().clone());
    let stream = Name::parse(&file.name).context("a file has a strange name")?.stream;
    files.retain(|(_, footer, _)| footer.file_metadata().schema() == model.schema());

    let contents_end = MAGIC.len() + files.len() * LINE_BYTES;
    let (mut contents, mut bytes, mut groups) = (MAGIC.to_owned(), vec![b'\n'; contents_end], Vec::new());
    for (held, footer, file) in files {
        let leaf = file.name.rsplit('/').next().unwrap_or_default();
        contents += &format!("{leaf} {} {}\n", bytes.len(), file.bytes.len());
        for group in footer.row_groups() {
            groups.push(moved(group, bytes.len() as i64, groups.len())?);
        }
        bytes.extend_from_slice(&file.bytes);
        numbers = numbers.start.min(held.start)..numbers.end.max(held.end);
    }
    let room = bytes[..contents_end].get_mut(..contents.len()).context("the files' names are too long")?;
    room.copy_from_slice(contents.as_bytes());

    let mut pairs = model.key_value_metadata().cloned().unwrap_or_default();
    pairs.retain(|pair| pair.key == ARROW_SCHEMA_META_KEY);
    let whole = FileMetaData::new(
        model.version(),
        groups.iter().map(RowGroupMetaData::num_rows).sum(),
        model.created_by().map(String::from),
        Some(pairs),
        model.schema_descr_ptr(),
        model.column_orders().cloned(),
    );
    ParquetMetaDataWriter::new(&mut bytes, &ParquetMetaData::new(whole, groups)).finish()?;
    Ok(Some(File::of_joined(&stream, numbers, bytes)))
}

/// The row group of a file that now begins at `by`. Its indexes of pages hold offsets of their own, and are left out.
fn moved(group: &RowGroupMetaData, by: i64, ordinal: usize) -> Result<RowGroupMetaData> {
    let column = |column: &ColumnChunkMetaData| {
        (column.clone().into_builder())
            .set_data_page_offset(column.data_page_offset() + by)
            .set_dictionary_page_offset(column.dictionary_page_offset().map(|offset| offset + by))
            .set_offset_index_offset(None)
            .set_offset_index_length(None)
            .set_column_index_offset(None)
            .set_column_index_length(None)
            .build()
    };
    Ok((group.clone().into_builder())
        .set_column_metadata(group.columns().iter().map(column).collect::<Result<_, _>>()?)
        .set_file_offset(group.file_offset().unwrap_or_default() + by)
        .set_ordinal(ordinal.try_into()?)
        .build()?)
}

/// The names that a joined file in the store says that it holds, and where in it each is.
pub async fn contents(store: &Store, joined: &str) -> Result<Vec<(String, Range<u64>)>, StoreError> {
    let mut start = store.get_part(joined, 0..SHORT_CONTENTS_BYTES).await?.unwrap_or_default();
    if start.get(MAGIC.len()..).and_then(end_of_contents).is_none() {
        start = store.get_part(joined, 0..CONTENTS_BYTES as u64).await?.unwrap_or_default();
    }
    Ok(read_contents(joined, &start))
}

/// The names of the files that are intact in a joined one.
pub fn intact_files(joined: &File) -> Vec<String> {
    let intact = |(name, range): (String, Range<u64>)| {
        let bytes = joined.bytes.get(range.start as usize..range.end as usize)?;
        Some(File::checked(&name, joined.bytes.slice_ref(bytes))?.name)
    };
    read_contents(&joined.name, &joined.bytes).into_iter().filter_map(intact).collect()
}

/// A damaged line is passed over.
fn read_contents(joined: &str, bytes: &[u8]) -> Vec<(String, Range<u64>)> {
    let read = |line: &[u8]| {
        let [leaf, offset, length] = Vec::from_iter(str::from_utf8(line).ok()?.split(' '))[..] else {
            return None;
        };
        let (offset, length) = (offset.parse::<u32>().ok()?, length.parse::<u32>().ok()?);
        let name = format!("{}/{leaf}", file::folder_of(joined));
        let is_sound = length > 0 && leaf.ends_with(".parquet") && !leaf.contains('/');
        file::numbers(&name).filter(|_| is_sound)?;
        Some((name, offset.into()..u64::from(offset) + u64::from(length)))
    };
    let lines = bytes.get(MAGIC.len()..bytes.len().min(CONTENTS_BYTES)).unwrap_or_default();
    lines[..end_of_contents(lines).unwrap_or(lines.len())]
        .split(|&byte| byte == b'\n')
        .filter_map(read)
        .collect()
}

/// Empty lines follow the last, and then the first file, in case those are damaged. The files hold text that clients
/// have chosen, which may look like a line.
fn end_of_contents(lines: &[u8]) -> Option<usize> {
    lines.windows(4).position(|bytes| bytes == b"\n\n\n\n" || bytes == b"PAR1")
}

/// Files of decisions by their own names, whether they are loose or joined, or become joined while they are read.
pub struct Shelf<'a> {
    store: &'a Store,
    known: Mutex<Known>,
}

#[derive(Default)]
struct Known {
    places: BTreeMap<String, Vec<Place>>,
    joined: BTreeSet<String>,
}

#[derive(Clone)]
enum Place {
    Loose,
    Joined(String, Range<u64>),
}

impl<'a> Shelf<'a> {
    pub async fn of(store: &'a Store, listed: Vec<String>) -> Result<Self, StoreError> {
        let shelf = Self { store, known: Mutex::default() };
        let (loose, others): (Vec<_>, Vec<_>) =
            listed.into_iter().partition(|name| file::numbers(name).is_some());
        shelf.known.lock().places.extend(loose.into_iter().map(|name| (name, vec![Place::Loose])));
        let opening = Vec::from_iter(others.into_iter().map(|name| shelf.open_if_joined(name)));
        stream::iter(opening).buffered(PARALLEL_FILES).try_collect::<()>().await?;
        Ok(shelf)
    }

    /// In order, and each once.
    pub fn names(&self) -> Vec<String> {
        self.known.lock().places.keys().cloned().collect()
    }

    /// `None` if no copy is intact.
    pub async fn get(&self, name: &str) -> Result<Option<File>, StoreError> {
        if let Some(file) = self.get_known(name).await? {
            return Ok(Some(file));
        }
        // A loose file is deleted only after a joined one has been stored.
        for name in self.store.list(file::folder_of(name)).await? {
            self.open_if_joined(name).await?;
        }
        self.get_known(name).await
    }

    async fn get_known(&self, name: &str) -> Result<Option<File>, StoreError> {
        // Only the files of a stream's chain are among the known names. No other is ever joined.
        let places = self.known.lock().places.get(name).cloned().unwrap_or_else(|| vec![Place::Loose]);
        for place in places {
            let bytes = match place {
                Place::Loose => self.store.get(name).await?,
                Place::Joined(joined, range) => self.store.get_part(&joined, range).await?,
            };
            let name = name.to_owned();
            if let Some(file) = blocking(move || File::checked(&name, bytes?)).await {
                return Ok(Some(file));
            }
        }
        Ok(None)
    }

    async fn open_if_joined(&self, joined: String) -> Result<(), StoreError> {
        if file::joined_numbers(&joined).is_none() || self.known.lock().joined.contains(&joined) {
            return Ok(());
        }
        let contents = contents(self.store, &joined).await?;
        let mut known = self.known.lock();
        if known.joined.insert(joined.clone()) {
            for (name, range) in contents {
                known.places.entry(name).or_default().push(Place::Joined(joined.clone(), range));
            }
        }
        Ok(())
    }
}

#[test]
fn what_a_client_has_put_in_a_file_is_no_line_of_the_contents() {
    let line = |first| format!("{first}-2-{}.parquet 300 9\n", charter::Digest::of(b""));
    for padding in ["\n\n\n\n\n", "\n\n?\n\n"] {
        let bytes = format!("{MAGIC}{}{}{padding}PAR1..\n{}", line(0), line(2), line(4));
        assert_eq!(read_contents("decisions/day=2027-01-02/2027-01-02-a/joined", bytes.as_bytes()).len(), 2);
    }
}
