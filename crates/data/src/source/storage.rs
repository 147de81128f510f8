//! Where a table's bytes are: one file, a folder, memory, or whatever else implements [`Storage`].

use std::{
    fs::{self, File, Metadata},
    io::{self, Read},
    ops::Range,
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    sync::Arc,
    time::SystemTime,
};

use bytes::Bytes;
use parking_lot::Mutex;
use parquet::{
    errors::ParquetError,
    file::reader::{ChunkReader, Length},
};
use rayon::prelude::*;

use crate::Problem;

/// Deeper than any real partitioning, and a stop to links that go round in a circle.
const MAX_DEPTH: usize = 16;
/// The least that is read at once from a disk, and over a network.
const READ_AHEAD: [u64; 2] = [512 << 10, 2 << 20];
/// About how many bytes could be read in the time that one more call takes, likewise.
const COST_OF_A_CALL: [u64; 2] = [64 << 10, 1 << 20];
/// The most that one call fetches of several chunks, and the most that one reader holds of those.
const MAX_SPAN_BYTES: u64 = 8 << 20;
const MAX_FETCHED_BYTES: u64 = 256 << 20;

pub trait Storage: Send + Sync {
    /// Every file, as it stands now.
    fn list(&self) -> Result<Vec<Entry>, Problem>;
    /// Exactly those bytes of a file that was listed.
    fn read(&self, file: &Entry, range: Range<u64>) -> Result<Bytes, Problem>;
    /// Whether a read takes a round trip over a network.
    fn is_remote(&self) -> bool {
        false
    }
    /// Whether a read at this place in a file takes a round trip over a network.
    fn is_remote_at(&self, _file: &Entry, _offset: u64) -> bool {
        self.is_remote()
    }
    /// Whether no write from now on can leave a listed file's stamp as it is, even one that keeps its length and its time.
    fn vouches_for(&self, file: &Entry) -> bool {
        self.is_remote() && !file.stamp.is_empty()
    }
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    /// The path within the table's folder. It is empty if the table is this one file.
    pub name: String,
    pub len: u64,
    pub written: SystemTime,
    /// Differs whenever the contents may.
    pub stamp: String,
}

pub(super) fn at(path: &Path) -> Result<Arc<dyn Storage>, Problem> {
    let found = fs::metadata(path)?;
    if found.is_dir() {
        // Resolve links now, so that moving one to tomorrow's export does not change what we read.
        Ok(Arc::new(Folder(path.canonicalize()?)))
    } else if found.is_file() {
        let file = File::open(path)?;
        Ok(Arc::new(OpenFile { opened: file.metadata()?, file }))
    } else {
        // Opening a pipe would block for ever.
        Err(io::Error::other("it is not a plain file").into())
    }
}

/// The one hidden name that is listed, since it shows that the other files are no plain table.
pub(super) const HUDI_FOLDER: &str = ".hoodie";

/// It stays open, so a replacement that is renamed over it is not seen.
struct OpenFile {
    file: File,
    opened: Metadata,
}

impl Storage for OpenFile {
    fn list(&self) -> Result<Vec<Entry>, Problem> {
        let now = self.file.metadata()?;
        // Unlinking moves the change time, though the contents are the same.
        let stamp = stamp(if now.nlink() < self.opened.nlink() { &self.opened } else { &now });
        Ok(vec![Entry { name: String::new(), len: now.len(), written: now.modified()?, stamp }])
    }

    fn read(&self, _: &Entry, range: Range<u64>) -> Result<Bytes, Problem> {
        read_at(&self.file, range)
    }

    fn vouches_for(&self, _: &Entry) -> bool {
        has_sure_stamp(&self.file)
    }
}

/// A folder of partitions. They may be too many to keep open, so a change to one while it is read is an error.
struct Folder(PathBuf);

impl Folder {
    fn walk(&self, within: &Path, found: &mut Vec<Entry>) -> io::Result<()> {
        if within.components().count() > MAX_DEPTH {
            return Err(io::Error::other("its folders are nested too deeply"));
        }
        for entry in fs::read_dir(self.0.join(within))? {
            let entry = entry?;
            if entry.file_name().as_encoded_bytes().starts_with(b".") && entry.file_name() != HUDI_FOLDER {
                continue;
            }
            let (name, file) = (within.join(entry.file_name()), fs::metadata(entry.path())?);
            if file.is_dir() {
                self.walk(&name, found)?;
            } else if file.is_file() {
                let name = name.to_string_lossy().into();
                found.push(Entry { name, len: file.len(), written: file.modified()?, stamp: stamp(&file) });
            }
        }
        Ok(())
    }
}

impl Storage for Folder {
    fn list(&self) -> Result<Vec<Entry>, Problem> {
        let mut found = Vec::new();
        self.walk(Path::new(""), &mut found)?;
        Ok(found)
    }

    fn read(&self, file: &Entry, range: Range<u64>) -> Result<Bytes, Problem> {
        read_at(&File::open(self.0.join(&file.name))?, range)
    }

    fn vouches_for(&self, file: &Entry) -> bool {
        File::open(self.0.join(&file.name)).is_ok_and(|file| has_sure_stamp(&file))
    }
}

impl Storage for Bytes {
    fn list(&self) -> Result<Vec<Entry>, Problem> {
        let (name, stamp) = Default::default();
        Ok(vec![Entry { name, len: self.len() as u64, written: SystemTime::UNIX_EPOCH, stamp }])
    }

    fn read(&self, _: &Entry, range: Range<u64>) -> Result<Bytes, Problem> {
        Ok(self.slice(range.start as usize..range.end as usize))
    }
}

/// A writer can put the modification time back, but not the change time.
fn stamp(file: &Metadata) -> String {
    format!("{} {}.{}", file.ino(), file.ctime(), file.ctime_nsec())
}

/// Whether every later write changes the file's stamp. FUSE, SMB and FAT may make up the change time from the other one,
/// and a time in whole seconds misses a quick second write.
///
/// A write through a shared mapping moves the time only if its page was clean, so this cleans them all. That is not known
/// to be enough on ZFS or overlayfs, and on tmpfs it is not.
fn has_sure_stamp(file: &File) -> bool {
    /// ext4, XFS, Btrfs and NFS.
    const KEEP_CHANGE_TIMES: [u32; 4] = [0xEF53, 0x5846_5342, 0x9123_683E, 0x6969];
    // To clean a large file that has only just been written could take so long that the disk seemed to hang.
    let is_quick = |it: &Metadata| {
        it.len() < 1 << 27 || it.modified().is_ok_and(|at| at.elapsed().is_ok_and(|age| age.as_secs() > 300))
    };
    rustix::fs::fstatfs(file).is_ok_and(|it| KEEP_CHANGE_TIMES.contains(&(it.f_type as u32)))
        && file.metadata().is_ok_and(|it| it.ctime_nsec() != 0 && is_quick(&it))
        && file.sync_data().is_ok()
}

fn read_at(file: &File, range: Range<u64>) -> Result<Bytes, Problem> {
    let mut bytes = vec![0; (range.end - range.start) as usize];
    file.read_exact_at(&mut bytes, range.start)?;
    Ok(bytes.into())
}

/// One listed file, for the parsers. It reads a little ahead, so that they make few requests.
#[derive(Clone)]
pub(super) struct Window {
    storage: Arc<dyn Storage>,
    file: Arc<Entry>,
    /// Reading ahead stops at these offsets, in rising order.
    stops: Arc<[u64]>,
    /// What was read beforehand, each with where it begins, in rising order.
    fetched: Arc<[(u64, Bytes)]>,
    /// The bytes last read, and where they begin.
    held: Arc<Mutex<(u64, Bytes)>>,
    /// The parsers would take a failed read for a corrupt file.
    failure: Arc<Mutex<Option<Problem>>>,
}

impl Window {
    pub fn new(storage: Arc<dyn Storage>, file: Entry) -> Self {
        Self {
            storage,
            file: file.into(),
            stops: [].into(),
            fetched: [].into(),
            held: Arc::default(),
            failure: Arc::default(),
        }
    }

    /// Gives a function that makes a window for each column, given where the columns' chunks are. Where calls would
    /// cost more than bytes, neighbouring chunks are read together, now.
    pub fn for_chunks(
        &self,
        mut chunks: Vec<Range<u64>>,
    ) -> Result<impl Fn() -> Self + Sync + use<>, Problem> {
        chunks.retain(|chunk| chunk.start < chunk.end && chunk.end <= self.len());
        chunks.sort_unstable_by_key(|chunk| chunk.end);
        let size = |ranges: &[Range<u64>]| ranges.iter().map(|it| it.end - it.start).sum::<u64>();
        let is_remote = chunks.iter().any(|chunk| self.storage.is_remote_at(&self.file, chunk.start));
        let mut spans = Vec::<Range<u64>>::new();
        let call = COST_OF_A_CALL[usize::from(is_remote)];
        for chunk in &chunks {
            match spans.last_mut() {
                Some(span) if chunk.start < span.end => {}
                Some(span) if chunk.start <= span.end + call && chunk.end <= span.start + MAX_SPAN_BYTES => {
                    span.end = chunk.end;
                }
                _ => spans.push(chunk.clone()),
            }
        }
        if size(&spans) > MAX_FETCHED_BYTES || !is_remote && size(&chunks) > call * chunks.len() as u64 {
            spans.clear();
        }
        let fetch = |span: Range<u64>| Ok((span.start, self.storage.read(&self.file, span)?));
        let fetched: Result<Vec<_>, Problem> = spans.into_par_iter().map(fetch).collect();
        let stops = chunks.iter().map(|chunk| chunk.end).collect();
        let shared = Self { stops, fetched: fetched?.into(), ..self.clone() };
        Ok(move || Self { held: Arc::default(), ..shared.clone() })
    }

    /// Frees what was last read.
    pub fn let_go(&self) {
        *self.held.lock() = Default::default();
    }

    pub fn cursor(&self, offset: u64) -> Cursor {
        Cursor { window: self.clone(), offset }
    }

    /// Where the first line break is from an offset on, or else the file's end.
    pub fn next_break(&self, mut offset: u64) -> io::Result<u64> {
        while offset < self.len() {
            let bytes = self.bytes(offset, 1, 1)?;
            match memchr::memchr2(b'\n', b'\r', &bytes) {
                Some(at) => return Ok(offset + at as u64),
                None => offset += bytes.len() as u64,
            }
        }
        Ok(offset)
    }

    /// An error for a parser to trip over, behind which [`Self::blame`] finds the problem.
    pub fn fail(&self, problem: Problem) -> io::Error {
        *self.failure.lock() = Some(problem);
        io::ErrorKind::Other.into()
    }

    /// What lies behind a parser's complaint.
    pub fn blame(&self, complaint: Problem) -> Problem {
        self.failure.lock().take().unwrap_or(complaint)
    }

    /// The bytes from `start` on: at least `least` of them, and `wanted` if they have to be fetched.
    fn bytes(&self, start: u64, least: usize, wanted: usize) -> io::Result<Bytes> {
        // Checked before allocating, because the range comes from the file.
        let end = start.checked_add(least as u64).filter(|&end| end <= self.len());
        let end = end.ok_or(io::ErrorKind::UnexpectedEof)?;
        if let Some((at, bytes)) = self.fetched[..self.fetched.partition_point(|it| it.0 <= start)].last()
            && end <= at + bytes.len() as u64
        {
            return Ok(bytes.slice((start - at) as usize..));
        }
        let mut held = self.held.lock();
        if start < held.0 || end > held.0 + held.1.len() as u64 {
            // Once one read has failed, no other column need wait to fail too.
            if self.failure.lock().is_some() {
                return Err(io::ErrorKind::Other.into());
            }
            let stop = self.stops.get(self.stops.partition_point(|&stop| stop < end));
            let ahead = start
                + READ_AHEAD[usize::from(self.storage.is_remote_at(&self.file, start))].max(wanted as u64);
            let range = start..ahead.min(*stop.unwrap_or(&u64::MAX)).min(self.len());
            let bytes = self.storage.read(&self.file, range).map_err(|problem| {
                *self.failure.lock() = Some(problem);
                io::ErrorKind::Other
            })?;
            *held = (start, bytes);
        }
        Ok(held.1.slice((start - held.0) as usize..))
    }
}

pub(super) struct Cursor {
    window: Window,
    offset: u64,
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.offset >= self.window.len() {
            return Ok(0);
        }
        let read = self.window.bytes(self.offset, 1, buffer.len())?.as_ref().read(buffer)?;
        self.offset += read as u64;
        Ok(read)
    }
}

impl Length for Window {
    fn len(&self) -> u64 {
        self.file.len
    }
}

impl ChunkReader for Window {
    type T = Cursor;

    fn get_read(&self, start: u64) -> Result<Cursor, ParquetError> {
        Ok(self.cursor(start))
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        Ok(if length == 0 { Bytes::new() } else { self.bytes(start, length, length)?.slice(..length) })
    }
}
