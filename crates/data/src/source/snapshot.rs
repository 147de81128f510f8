use std::{
    fs::{self, File, Metadata},
    io::{self, BufReader, Read},
    os::unix::fs::{FileExt, MetadataExt},
    path::Path,
    sync::Arc,
};

use bytes::Bytes;
use parquet::{
    errors::ParquetError,
    file::reader::{ChunkReader, Length},
};

/// One version of a file. It stays open, so a replacement renamed over it is not seen, and
/// [`Snapshot::has_changed`] catches a write in place. Reads carry their offset, so threads can share it.
#[derive(Clone, Debug)]
pub(super) struct Snapshot {
    file: Arc<File>,
    opened: Arc<Metadata>,
}

impl Snapshot {
    pub fn open(path: &Path) -> io::Result<Self> {
        // Opening a pipe would block for ever.
        if !fs::metadata(path)?.is_file() {
            return Err(io::Error::other("it is not a plain file"));
        }
        let file = File::open(path)?;
        Ok(Self { opened: Arc::new(file.metadata()?), file: Arc::new(file) })
    }

    pub fn has_changed(&self) -> io::Result<bool> {
        let now = self.file.metadata()?;
        let written = |file: &Metadata| (file.len(), file.mtime(), file.mtime_nsec());
        let touched = |file: &Metadata| (file.ctime(), file.ctime_nsec());
        // A writer can put the modification time back, but not the change time. Unlinking moves that too.
        let unlinked = now.nlink() < self.opened.nlink();
        Ok(written(&now) != written(&self.opened) || (touched(&now) != touched(&self.opened) && !unlinked))
    }

    pub fn cursor(&self, offset: u64) -> Cursor {
        Cursor { file: self.file.clone(), offset }
    }
}

pub(super) struct Cursor {
    file: Arc<File>,
    offset: u64,
}

impl Read for Cursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.file.read_at(buffer, self.offset)?;
        self.offset += read as u64;
        Ok(read)
    }
}

impl Length for Snapshot {
    fn len(&self) -> u64 {
        self.opened.len()
    }
}

impl ChunkReader for Snapshot {
    type T = BufReader<Cursor>;

    fn get_read(&self, start: u64) -> Result<Self::T, ParquetError> {
        Ok(BufReader::new(self.cursor(start)))
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes, ParquetError> {
        // Checked before allocating, because the length comes from the file.
        if start.saturating_add(length as u64) > self.len() {
            return Err(ParquetError::EOF("a range lies outside the file".into()));
        }
        let mut bytes = vec![0; length];
        self.file.read_exact_at(&mut bytes, start)?;
        Ok(bytes.into())
    }
}
