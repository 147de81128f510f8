use std::{fs::File, io, path::PathBuf, sync::Arc};

use bytes::Bytes;
use data::Scratch;

use super::room::SMALL_BYTES;
use crate::{blocking, cache::Cache, pacing, store::StoreError};

/// Collects something for every customer, piece by piece. Like a joined object, a large result lies in a file with no
/// name. It falls back on memory if the disk fails.
pub struct Spool {
    dir: Option<PathBuf>,
    file: Option<Arc<File>>,
    written: usize,
    rest: Vec<u8>,
    has_failed: bool,
    is_paced: bool,
}

impl Spool {
    pub fn new(cache: &Cache) -> Self {
        Self { dir: cache.spill_dir(), is_paced: cache.is_paced(), ..Self::in_memory() }
    }

    /// For a reader that has no cache.
    pub(super) fn in_scratch() -> Self {
        Self { dir: Some(Scratch::folder()), ..Self::in_memory() }
    }

    pub fn in_memory() -> Self {
        Self { dir: None, file: None, written: 0, rest: Vec::new(), has_failed: false, is_paced: false }
    }

    #[expect(clippy::len_without_is_empty, reason = "nobody asks")]
    pub fn len(&self) -> usize {
        self.written + self.rest.len()
    }

    pub async fn push(&mut self, piece: &[u8]) {
        self.rest.extend_from_slice(piece);
        if self.rest.len() > SMALL_BYTES {
            self.write().await;
        }
    }

    async fn write(&mut self) {
        let Some(dir) = self.dir.clone().filter(|_| !self.has_failed) else { return };
        let (file, rest, at) = (self.file.clone(), std::mem::take(&mut self.rest), self.written as u64);
        let is_paced = self.is_paced;
        let write = move || {
            let file = Scratch::require_room(&dir, rest.len())
                .and_then(|()| file.map_or_else(|| tempfile::tempfile_in(dir).map(Arc::new), Ok));
            (file.and_then(|file| pacing::write_at_if(is_paced, &file, &rest, at).map(|()| file)), rest)
        };
        match blocking(write).await {
            (Ok(file), rest) => (self.file, self.written) = (Some(file), self.written + rest.len()),
            (Err(error), rest) => {
                tracing::warn!("using memory instead of the disk: {error}");
                (self.rest, self.has_failed) = (rest, true);
            }
        }
    }

    pub async fn finish(mut self) -> Result<Bytes, StoreError> {
        if self.file.is_some() {
            self.write().await;
        }
        let Self { dir, file: Some(file), written, rest, .. } = self else { return Ok(self.rest.into()) };
        let join = move || {
            let mapped = map(&file)?.slice(..written);
            Ok(if rest.is_empty() { mapped } else { [&mapped[..], &rest].concat().into() })
        };
        blocking(join).await.map_err(|error: io::Error| StoreError::Disk {
            dir: dir.unwrap_or_default(),
            name: "a file of working data".into(),
            reason: error.to_string(),
        })
    }
}

#[expect(unsafe_code, reason = "results larger than memory are read in place")]
fn map(file: &File) -> io::Result<Bytes> {
    // SAFETY: the file has no name, and its spool writes no more.
    Ok(Bytes::from_owner(unsafe { memmap2::Mmap::map(file) }?))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn nothing_is_lost_whenever_the_disk_fails() {
        let (dir, pieces) = (tempfile::tempdir().unwrap(), [vec![1; SMALL_BYTES + 1], vec![2; 7]]);
        for sound_writes in 0..3 {
            let dir = Some(dir.path().join(if sound_writes == 0 { "absent" } else { "" }));
            let mut spool = Spool { dir, ..Spool::in_memory() };
            spool.push(&pieces[0]).await;
            assert_eq!(spool.rest.is_empty(), sound_writes > 0);
            spool.has_failed |= sound_writes == 1;
            spool.push(&pieces[1]).await;
            assert!(spool.finish().await.unwrap() == pieces.concat());
        }
    }
}
