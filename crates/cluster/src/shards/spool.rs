use std::{fs::File, io, path::PathBuf, sync::Arc};

use bytes::Bytes;
use charter::Digest;
use data::Scratch;

use super::{mapped, room::SMALL_BYTES};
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
    name: Option<Digest>,
    /// An earlier result of that name, and how many bytes have been pushed. So far it has the same ones.
    twin: Option<(Bytes, usize)>,
}

impl Spool {
    pub fn new(cache: &Cache) -> Self {
        Self { dir: cache.spill_dir(), is_paced: cache.is_paced(), ..Self::in_memory() }
    }

    /// It writes nothing if it gets the very bytes that an earlier spool of this name did, whose result is still in use.
    pub fn named(cache: &Cache, name: Digest) -> Self {
        Self { name: Some(name), twin: mapped::find(name).map(|twin| (twin, 0)), ..Self::new(cache) }
    }

    pub fn in_memory() -> Self {
        Self {
            dir: None,
            file: None,
            written: 0,
            rest: Vec::new(),
            has_failed: false,
            is_paced: false,
            name: None,
            twin: None,
        }
    }

    #[expect(clippy::len_without_is_empty, reason = "nobody asks")]
    pub fn len(&self) -> usize {
        self.written + self.rest.len() + self.twin.as_ref().map_or(0, |(_, same)| *same)
    }

    pub async fn push(&mut self, piece: &[u8]) {
        match &mut self.twin {
            Some((twin, same)) if twin[*same..].starts_with(piece) => *same += piece.len(),
            _ => {
                self.leave_twin().await;
                self.append(piece).await;
            }
        }
    }

    async fn leave_twin(&mut self) {
        let Some((twin, same)) = self.twin.take() else { return };
        for piece in twin[..same].chunks(SMALL_BYTES) {
            self.append(piece).await;
        }
    }

    async fn append(&mut self, piece: &[u8]) {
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
        if let Some((twin, _)) = self.twin.take_if(|(twin, same)| twin.len() == *same) {
            return Ok(twin);
        }
        self.leave_twin().await;
        match self.name {
            Some(name) => Ok(mapped::offer(name, self.join().await?)),
            None => self.join().await,
        }
    }

    async fn join(mut self) -> Result<Bytes, StoreError> {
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

    #[tokio::test]
    async fn a_result_is_shared_only_with_a_spool_that_got_the_same_bytes() {
        let dir = tempfile::tempdir().unwrap();
        let store = crate::store::Store::open(&crate::store::StoreConfig::folder(dir.path())).unwrap();
        let (cache, large) = (Cache::open(dir.path(), store).unwrap(), vec![1; SMALL_BYTES + 1]);
        let ending_with = async |end: &[u8]| {
            let mut spool = Spool::named(&cache, Digest::of(b"name"));
            spool.push(&large).await;
            spool.push(end).await;
            spool.finish().await.unwrap()
        };
        for end in [&b"ab"[..], b"ax", b"a", b"abc"] {
            let (first, second) = (ending_with(b"ab").await, ending_with(end).await);
            assert!(second == [&large, end].concat());
            assert_eq!(first.as_ptr() == second.as_ptr(), end == b"ab");
        }
    }
}
