//! Copies of the facts that outlast a loss in the bank's store. Each coordinator keeps them on its [`Disk`], and puts
//! back through [`Handover`] whatever the store lacks.
//!
//! A copy that is missing or cannot be read is never taken for an empty one. The facts say how much of each member's log
//! they account for, so their reader finds the gap, and refers whomever it could hide.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::{self, Write},
    iter,
    path::{Path, PathBuf},
    sync::mpsc,
    thread,
};

use bundle::entries::Shelf;
use bytes::{Buf, Bytes};
use charter::{Digest, Revision, Secret};
use cluster::{
    files,
    store::{Store, StoreError},
};
use commit::overlay::Head;
use model::alerts::BatchId;
use parking_lot::Mutex;
use tokio::{sync::oneshot, time::timeout};

use crate::timers;

/// How many batches may wait to be written to the disk. Any more get no copy there.
const QUEUE: usize = 4096;
const SEGMENT_BYTES: u64 = 64 << 20;
/// A file or an object of batches is named `facts-LAST-…`, and one with a checkpoint's alerts `standing-RUN-…`.
const FACTS: &str = "facts";
const STANDING: &str = "standing";
const HANDED: &str = "handed-peaks";

/// Frames a batch for a file: its digest, its length, and then the batch.
fn record(batch: &[u8]) -> Vec<u8> {
    [&Digest::of(batch).0[..], &(batch.len() as u64).to_le_bytes(), batch].concat()
}

/// Reads a file's batches, up to the first that is torn or damaged.
fn records(mut file: Bytes) -> impl Iterator<Item = Bytes> {
    iter::from_fn(move || {
        let mut digest = [0; 32];
        file.try_copy_to_slice(&mut digest).ok()?;
        let length = file.try_get_u64_le().ok().filter(|&it| it <= file.len() as u64)?;
        Some(file.split_to(length as usize)).filter(|it| Digest::of(it).0 == digest)
    })
}

fn kind_and_number(name: &str) -> Option<(&str, u64)> {
    let mut words = name.rsplit('/').next()?.split('-');
    Some((words.next()?, words.next()?.parse().ok()?))
}

/// Whether a file or object can be deleted, because no kept checkpoint needs it. One that an earlier release wrote is
/// needed for as long as any of that release's checkpoints is kept.
fn is_spare(name: &str, needed: Revision, last_copy: Option<u64>) -> bool {
    match kind_and_number(name) {
        Some((FACTS, last)) => last < needed.0,
        Some((STANDING, run)) => Some(run) < last_copy,
        _ => needed > Revision(0),
    }
}

fn last_copy(names: &[String]) -> Option<u64> {
    names.iter().filter_map(|it| kind_and_number(it)).filter(|it| it.0 == STANDING).map(|it| it.1).max()
}

/// This coordinator's copy of the facts. It has its own thread, so a disk that fails holds up no update.
pub struct Disk {
    folder: PathBuf,
    requests: mpsc::SyncSender<Request>,
}

enum Request {
    Keep(BatchId, Bytes),
    Read(oneshot::Sender<Vec<Bytes>>),
    DeleteBefore(Revision),
}

impl Disk {
    pub fn open(folder: PathBuf) -> Self {
        let (requests, inbox) = mpsc::sync_channel(QUEUE);
        let mut writer = Writer { folder: folder.clone(), segment: None, needed: Revision(0) };
        thread::spawn(move || {
            while let Ok(first) = inbox.recv() {
                let served = iter::once(first).chain(inbox.try_iter()).map(|request| writer.serve(request));
                let served = Vec::from_iter(served).into_iter().collect::<anyhow::Result<()>>();
                if let Err(error) = served.and_then(|()| writer.sync()) {
                    tracing::warn!("cannot keep the facts behind the alerts on this disk: {error:#}");
                    writer.segment = None;
                }
            }
        });
        Self { folder, requests }
    }

    pub fn folder(&self) -> &Path {
        &self.folder
    }

    pub fn keep(&self, id: BatchId, batch: Bytes) {
        self.requests.try_send(Request::Keep(id, batch)).ok();
    }

    pub fn delete_before(&self, needed: Revision) {
        self.requests.try_send(Request::DeleteBefore(needed)).ok();
    }

    /// Every batch on the disk, or none if the disk does not answer in time.
    pub async fn read(&self) -> Vec<Bytes> {
        let (reply, answer) = oneshot::channel();
        self.requests.try_send(Request::Read(reply)).ok();
        let Ok(Ok(batches)) = timeout(timers::FACTS_ON_DISK_AWAITED_FOR, answer).await else {
            tracing::warn!("cannot read the facts behind the alerts from this disk");
            return Vec::new();
        };
        batches
    }
}

struct Writer {
    folder: PathBuf,
    /// The file being appended to, and its last revision. That is also in its name, so it can be deleted unread.
    segment: Option<(File, PathBuf, Revision)>,
    needed: Revision,
}

impl Writer {
    fn names(&self) -> io::Result<Vec<String>> {
        fs::create_dir_all(&self.folder)?;
        fs::read_dir(&self.folder)?.map(|it| Ok(it?.file_name().to_string_lossy().into())).collect()
    }

    fn sync(&self) -> anyhow::Result<()> {
        self.segment.iter().try_for_each(|it| files::sync(&it.1))
    }

    fn close(&mut self) -> anyhow::Result<()> {
        self.sync().map(|()| self.segment = None)
    }

    fn serve(&mut self, request: Request) -> anyhow::Result<()> {
        match request {
            Request::Keep(BatchId { copy_of: Some(run), digest, .. }, batch) => {
                let (names, path) =
                    (self.names()?, self.folder.join(format!("{STANDING}-{run}-{digest:.16}")));
                fs::write(&path, record(&batch))?;
                files::sync(&path)?;
                for name in names
                    .iter()
                    .filter(|it| it.starts_with(STANDING) && is_spare(it, self.needed, Some(run.0)))
                {
                    fs::remove_file(self.folder.join(name))?;
                }
            }
            Request::Keep(id, batch) => {
                let is_full =
                    |it: &mut (File, _, _)| it.0.metadata().is_ok_and(|it| it.len() >= SEGMENT_BYTES);
                if self.segment.as_mut().is_some_and(is_full) {
                    self.close()?;
                }
                let last = self.segment.as_ref().map_or(id.revision, |it| it.2.max(id.revision));
                let path = self.folder.join(format!("{FACTS}-{last}-{:.16}", id.digest));
                let mut file = match self.segment.take() {
                    Some((file, old, _)) => fs::rename(old, &path).map(|()| file)?,
                    None => fs::create_dir_all(&self.folder).and_then(|()| File::create(&path))?,
                };
                file.write_all(&record(&batch))?;
                self.segment = Some((file, path, last));
            }
            Request::Read(reply) => {
                let mut batches = Vec::new();
                let mut names = self.names()?;
                names.retain(|it| matches!(kind_and_number(it), Some((FACTS | STANDING, _))));
                names.sort_by_key(|it| kind_and_number(it).map(|it| it.1));
                let read = names
                    .iter()
                    .map(|it| fs::read(self.folder.join(it)).map(|it| batches.extend(records(it.into()))));
                let read = Vec::from_iter(read);
                reply.send(batches).ok();
                read.into_iter().collect::<io::Result<()>>()?;
            }
            Request::DeleteBefore(needed) if needed > self.needed => {
                // The next batch begins a segment that a later checkpoint can free.
                self.close()?;
                for name in self.names()?.iter().filter(|it| is_spare(it, needed, None)) {
                    fs::remove_file(self.folder.join(name))?;
                }
                self.needed = needed;
            }
            Request::DeleteBefore(_) => {}
        }
        Ok(())
    }
}

/// Puts back in the bank's store the batches that its entries lack, since the coordinator that leads after a loss may
/// have lost its disk too. Each object begins with a keyed hash. Without one, whoever can write to the store could
/// force referrals.
pub struct Handover {
    store: Store,
    secret: Secret,
    /// The objects that this process has put or read, and the digests of their batches.
    known: Mutex<BTreeMap<String, Vec<Digest>>>,
}

impl Handover {
    pub fn new(store: &Store, secret: &Secret) -> Self {
        Self { store: store.clone(), secret: secret.clone(), known: Mutex::default() }
    }

    fn seal(&self, name: &str, records: &[u8]) -> Digest {
        blake3::keyed_hash(self.secret.derive(&format!("seal on {name}")).expose(), records).into()
    }

    /// Reads the objects that this process has not seen. Returns their names with their batches' digests, and the
    /// batches. The caller passes the former to [`Self::note_taken`] once it has taken in the latter.
    pub async fn take(&self) -> Result<(BTreeMap<String, Vec<Digest>>, Vec<Bytes>), StoreError> {
        let (mut names, mut taken, mut batches) =
            (self.store.list(HANDED).await?, BTreeMap::new(), Vec::new());
        self.known.lock().retain(|name, _| names.contains(name));
        names.retain(|it| !self.known.lock().contains_key(it));
        for name in names {
            if !matches!(kind_and_number(&name), Some((FACTS | STANDING, _))) {
                taken.insert(name, Vec::new());
                continue;
            }
            let Some(mut object) = self.store.get(&name).await? else { continue };
            let seal = object.split_to(size_of::<Digest>().min(object.len()));
            if seal != self.seal(&name, &object).0[..] {
                tracing::warn!(
                    "passing over {name} in the bank's store, which no coordinator with this secret wrote"
                );
                object.clear();
            }
            let found = Vec::from_iter(records(object));
            taken.insert(name, found.iter().map(|it| Digest::of(it)).collect());
            batches.extend(found);
        }
        Ok((taken, batches))
    }

    pub fn note_taken(&self, taken: BTreeMap<String, Vec<Digest>>) {
        self.known.lock().extend(taken);
    }

    /// Puts back those of the `held` batches that the store lacks, and deletes the objects that no checkpoint needs.
    /// Returns whether it put any back.
    pub async fn give(
        &self,
        mut held: Vec<BatchId>,
        head: &Head,
        needed: Revision,
        file: impl Fn(&BatchId) -> Option<Bytes>,
    ) -> Result<bool, StoreError> {
        let handed = BTreeSet::from_iter(self.known.lock().values().flatten().copied());
        held.retain(|it| !handed.contains(&it.digest));
        // If a version's updates were collected anew, an earlier entry in the store may be damaged or replaced.
        let restarts = head.summary.restarted.keys().filter_map(|it| head.summary.firsts.get(it));
        let sound_from = restarts.max().copied().unwrap_or(Revision(1));
        let stored = if held.is_empty() { Vec::new() } else { Shelf(self.store.clone()).spans().await? };
        let is_stored = |id: &BatchId| {
            let after = stored.partition_point(|it| *it.start() <= id.revision.0);
            id.copy_of.is_none()
                && id.revision >= sound_from
                && stored[..after].iter().rev().any(|it| it.contains(&id.revision.0))
        };
        held.retain(|it| !is_stored(it));
        for ids in held.chunk_by(|a, b| a.copy_of == b.copy_of) {
            let records = Vec::from_iter(ids.iter().filter_map(&file).flat_map(|it| record(&it)));
            let last = ids[ids.len() - 1];
            let (kind, number) = last.copy_of.map_or((FACTS, last.revision.0), |run| (STANDING, run.0));
            let name = format!("{HANDED}/{kind}-{number}-{:.16}", self.seal("its name", &records));
            self.store.put(&name, [&self.seal(&name, &records).0[..], &records].concat().into()).await?;
            self.known.lock().insert(name, ids.iter().map(|it| it.digest).collect());
        }
        let names = Vec::from_iter(self.known.lock().keys().cloned());
        // Only objects with a valid hash count, or a forged name could have the latest copy deleted as old.
        let sealed =
            Vec::from_iter(self.known.lock().iter().filter(|it| !it.1.is_empty()).map(|it| it.0.clone()));
        for name in names.iter().filter(|it| is_spare(it, needed, last_copy(&sealed))) {
            self.store.delete(name).await.ok();
        }
        Ok(!held.is_empty())
    }
}

#[tokio::test]
async fn a_disk_gives_back_its_batches_up_to_a_torn_end_until_no_checkpoint_needs_them() {
    let folder = tempfile::tempdir().unwrap();
    let keep = |disk: &Disk, revision, copy_of: Option<u64>, batch: &'static [u8]| {
        let (revision, copy_of) = (Revision(revision), copy_of.map(charter::RunId));
        disk.keep(
            BatchId { revision, copy_of, digest: Digest::of(batch), ..BatchId::default() },
            batch.into(),
        );
    };
    let disk = Disk::open(folder.path().into());
    keep(&disk, 3, None, b"early");
    keep(&disk, 4, None, b"torn");
    assert_eq!(disk.read().await, [&b"early"[..], b"torn"]);
    let path = fs::read_dir(folder.path()).unwrap().next().unwrap().unwrap().path();
    fs::write(&path, fs::read(&path).unwrap().split_last().unwrap().1).unwrap();

    let disk = Disk::open(folder.path().into());
    keep(&disk, 5, None, b"late");
    keep(&disk, 0, Some(1), b"old copy");
    keep(&disk, 0, Some(2), b"copy");
    assert_eq!(disk.read().await, [&b"copy"[..], b"early", b"late"]);
    disk.delete_before(Revision(5));
    assert_eq!(disk.read().await, [&b"copy"[..], b"late"]);
}
