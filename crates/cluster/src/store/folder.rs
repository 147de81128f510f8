//! Named objects as files under one directory, which several processes may share.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    io::{self, ErrorKind, Read, Seek, SeekFrom},
    ops::Range,
    os::unix::fs::MetadataExt,
    path::{Path, PathBuf},
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use parking_lot::Mutex;
use tempfile::NamedTempFile;
use tokio::sync::Semaphore;

use super::{
    Listed, is_name,
    lost_calls::{Call, LostCalls},
};

/// Where a file is written before it takes its name. No object's name begins with a dot.
const DRAFTS: &str = ".drafts";
/// A delete elsewhere may remove an empty directory between our making it and moving into it.
const PLACING_ATTEMPTS: usize = 64;
const EMPTY_DRAFT_LIFETIME: Duration = Duration::from_secs(3600);
/// Far longer than the largest object takes on a slow disk.
pub const DISK_TIMEOUT: Duration = Duration::from_secs(300);
/// A call that hangs keeps its thread after its caller has given up. So one folder gets only a quarter of the runtime's.
const MAX_THREADS: usize = 128;
/// Probes have threads of their own, so that those which never return leave some for the calls that matter.
const MAX_PROBE_THREADS: usize = 32;

#[derive(Clone, Copy, PartialEq)]
pub enum Durability {
    /// A put survives a loss of power.
    Synced,
    /// After a loss of power, a file may hold anything.
    Unsynced,
    /// After a loss of power, a file is whole or absent. Like a synced one, it is [paced](crate::pacing).
    Paced,
}

#[derive(Clone)]
pub struct Folder {
    root: Arc<Path>,
    durability: Durability,
    calls: Arc<Calls>,
}

/// What all of a process's calls to one folder share.
struct Calls {
    threads: Arc<Semaphore>,
    probe_threads: Arc<Semaphore>,
    lost: LostCalls,
}

impl Default for Calls {
    fn default() -> Self {
        let [threads, probe_threads] = [MAX_THREADS, MAX_PROBE_THREADS].map(|it| Semaphore::new(it).into());
        Self { threads, probe_threads, lost: LostCalls::default() }
    }
}

/// The attempts at one put. None may place its draft once the put has returned, or it could undo a later put or deletion.
#[derive(Default)]
struct Attempts {
    drafts: Vec<PathBuf>,
    has_succeeded: bool,
}

impl Folder {
    pub fn open(root: &Path, durability: Durability) -> io::Result<Self> {
        fs::create_dir_all(root)?;
        let folder = Self::at(root, durability)?;
        folder.sweep_drafts();
        Ok(folder)
    }

    /// A path that holds no folder is still refused, since all its objects would pass for absent.
    pub fn open_even_if_away(root: &Path, durability: Durability) -> io::Result<Self> {
        Self::open(root, durability).or_else(|error| match unless_absent(fs::metadata(root)) {
            Ok(found) if found.as_ref().is_none_or(|found| !found.is_dir()) => Err(error),
            _ => Self::at(root, durability),
        })
    }

    /// However often a process opens one path, its calls share one bound.
    fn at(root: &Path, durability: Durability) -> io::Result<Self> {
        static BOUNDS: Mutex<BTreeMap<Arc<Path>, Weak<Calls>>> = Mutex::new(BTreeMap::new());
        let (root, mut bounds) = (Arc::from(std::path::absolute(root)?), BOUNDS.lock());
        bounds.retain(|_, calls| calls.strong_count() > 0);
        let calls = bounds.get(&root).and_then(Weak::upgrade).unwrap_or_default();
        bounds.insert(Arc::clone(&root), Arc::downgrade(&calls));
        Ok(Self { root, durability, calls })
    }

    #[must_use]
    pub fn paced(&self) -> Self {
        Self { durability: Durability::Paced, ..self.clone() }
    }

    pub fn root(&self) -> &Path {
        &self.root
    }

    /// Calls the methods below from async code, and gives up on a disk that hangs.
    pub async fn run<T: Send + 'static>(
        &self,
        name: &str,
        work: impl FnOnce(&Self, &str) -> io::Result<T> + Send + 'static,
    ) -> io::Result<T> {
        let (folder, name) = (self.clone(), name.to_owned());
        let run = async {
            let thread =
                self.calls.threads.clone().acquire_owned().await.expect("the semaphore is never closed");
            crate::blocking(move || (work(&folder, &name), thread).0).await
        };
        tokio::time::timeout(DISK_TIMEOUT, run).await?
    }

    /// [Runs](Self::run) work that changes nothing, and repeats it if the call is [lost](super::lost_calls).
    pub async fn read<T: Send + 'static>(
        &self,
        name: &str,
        work: impl FnOnce(&Self, &str) -> io::Result<T> + Clone + Send + Sync + 'static,
    ) -> io::Result<T> {
        self.calls.lost.outlast(Call::Read, || self.run(name, work.clone()), || self.probe()).await
    }

    /// [Puts](Self::put) an object, and repeats that if the call is [lost](super::lost_calls).
    pub async fn write(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        let attempts = Arc::<Mutex<Attempts>>::default();
        let attempt = || {
            let (attempts, bytes) = (attempts.clone(), bytes.clone());
            self.run(name, move |folder, name| folder.attempt_put(name, &bytes, &attempts))
        };
        self.calls.lost.outlast(Call::Write { bytes: bytes.len() }, attempt, || self.probe()).await
    }

    async fn probe(&self) -> bool {
        let Ok(thread) = self.calls.probe_threads.clone().try_acquire_owned() else { return false };
        let root = self.root.clone();
        crate::blocking(move || (fs::read_dir(root).is_ok(), thread).0).await
    }

    fn attempt_put(&self, name: &str, bytes: &[u8], attempts: &Mutex<Attempts>) -> io::Result<()> {
        let draft = self.draft(bytes)?;
        let own = draft.path().to_owned();
        let is_needed = {
            let mut attempts = attempts.lock();
            attempts.drafts.push(own.clone());
            !attempts.has_succeeded
        };
        if is_needed
            && let Err(error) = self.publish(draft, name)
            && !attempts.lock().has_succeeded
        {
            return Err(error);
        }
        let drafts = {
            let mut attempts = attempts.lock();
            attempts.has_succeeded = true;
            attempts.drafts.clone()
        };
        // A draft that is gone cannot be renamed, even by a call that is already under way.
        let mut others = drafts.iter().filter(|it| **it != own);
        others.try_for_each(|it| unless_absent(fs::remove_file(it)).map(drop))
    }

    /// Whoever wrote it may not have synced its directory yet.
    pub fn secure(&self, name: &str) -> io::Result<()> {
        self.sync_directories_above(&self.root.join(name))
    }

    /// Replaces the object in one step, and returns its file. No file is ever changed in place.
    pub fn put(&self, name: &str, bytes: &[u8]) -> io::Result<File> {
        self.publish(self.draft(bytes)?, name)
    }

    fn draft(&self, bytes: &[u8]) -> io::Result<NamedTempFile> {
        self.sweep_drafts();
        fs::create_dir_all(self.drafts())?;
        let draft = NamedTempFile::new_in(self.drafts())?;
        draft.as_file().lock()?;
        crate::pacing::write_at_if(self.durability != Durability::Unsynced, draft.as_file(), bytes, 0)?;
        match self.durability {
            Durability::Synced => draft.as_file().sync_all()?,
            Durability::Paced => draft.as_file().sync_data()?,
            Durability::Unsynced => {}
        }
        Ok(draft)
    }

    fn publish(&self, draft: NamedTempFile, name: &str) -> io::Result<File> {
        let path = self.root.join(name);
        let file = place(draft, &path)?;
        if self.durability == Durability::Synced {
            self.sync_directories_above(&path)?;
        }
        Ok(file)
    }

    pub fn file(&self, name: &str) -> io::Result<Option<File>> {
        unless_absent(File::open(self.root.join(name)))
    }

    pub fn get(&self, name: &str) -> io::Result<Option<Vec<u8>>> {
        unless_absent(fs::read(self.root.join(name)))
    }

    pub fn get_part(&self, name: &str, range: Range<u64>) -> io::Result<Option<Vec<u8>>> {
        let read = |mut file: File| {
            let length = range.end.min(file.metadata()?.len()).saturating_sub(range.start);
            let mut part = Vec::with_capacity(length as usize);
            file.seek(SeekFrom::Start(range.start))?;
            file.take(length).read_to_end(&mut part).map(|_| part)
        };
        unless_absent(File::open(self.root.join(name)).and_then(read))
    }

    pub fn list(&self, prefix: &str) -> io::Result<Vec<String>> {
        let (mut names, mut unread) = (Vec::new(), vec![PathBuf::from(prefix)]);
        while let Some(directory) = unread.pop() {
            for entry in unless_absent(fs::read_dir(self.root.join(&directory)))?.into_iter().flatten() {
                let entry = entry?;
                let name = directory.join(entry.file_name());
                match unless_absent(entry.file_type())? {
                    _ if !entry.file_name().to_str().is_some_and(is_name) => {}
                    Some(kind) if kind.is_dir() => unread.push(name),
                    Some(_) => names.extend(name.to_str().map(str::to_owned)),
                    None => {}
                }
            }
        }
        Ok(names)
    }

    pub fn survey(&self, prefix: &str) -> io::Result<BTreeMap<String, Listed>> {
        let mut listed = BTreeMap::new();
        for name in self.list(prefix)? {
            if let Some(file) = unless_absent(fs::metadata(self.root.join(&name)))? {
                let stamp = format!("{} {}.{}", file.ino(), file.ctime(), file.ctime_nsec());
                listed.insert(name, Listed { bytes: file.len(), written: file.modified()?, stamp });
            }
        }
        Ok(listed)
    }

    pub fn delete(&self, name: &str) -> io::Result<()> {
        let path = self.root.join(name);
        unless_absent(fs::remove_file(&path))?;
        // Removing a directory fails unless it is empty, which is where to stop.
        let mut parents = path.ancestors().skip(1).take_while(|&parent| parent != self.root());
        let _ = parents.try_for_each(|parent| unless_absent(fs::remove_dir(parent)).map(drop));
        Ok(())
    }

    /// All of them, not only those we made: another process may have made one and not synced it yet.
    fn sync_directories_above(&self, path: &Path) -> io::Result<()> {
        let top = self.root.parent().unwrap_or(&self.root);
        for directory in path.ancestors().skip(1).take_while(|directory| directory.starts_with(top)) {
            // A directory that has gone took our object with it: a delete came after us.
            unless_absent(File::open(directory))?.map_or(Ok(()), |directory| directory.sync_all())?;
        }
        Ok(())
    }

    /// Removes what crashed writers left. A writer locks its draft before the first byte, and holds
    /// the lock until the draft has its name, so an unlocked draft that is not empty is an orphan.
    fn sweep_drafts(&self) {
        let sweep = |path: PathBuf| {
            let draft = File::open(&path)?;
            let metadata = draft.metadata()?;
            // By the file system's clock, not ours: if ours were ahead, every new draft would look old.
            let now = fs::metadata(self.drafts())?.modified()?;
            let old = now.duration_since(metadata.modified()?).is_ok_and(|age| age > EMPTY_DRAFT_LIFETIME);
            if (metadata.len() > 0 || old) && draft.try_lock().is_ok() {
                fs::remove_file(path)
            } else {
                Ok(())
            }
        };
        for draft in fs::read_dir(self.drafts()).into_iter().flatten().flatten() {
            let _: io::Result<()> = sweep(draft.path());
        }
    }

    fn drafts(&self) -> PathBuf {
        self.root.join(DRAFTS)
    }
}

fn place(mut draft: NamedTempFile, path: &Path) -> io::Result<File> {
    let mut attempts = 1..PLACING_ATTEMPTS;
    loop {
        let made = path.parent().map_or(Ok(()), fs::create_dir_all);
        match draft.persist(path) {
            Ok(file) => return Ok(file),
            Err(failed) if failed.error.kind() == ErrorKind::NotFound && attempts.next().is_some() => {
                draft = failed.file;
            }
            Err(failed) => return made.and(Err(failed.error)),
        }
    }
}

/// As in S3, a name that leads to a directory, or through a file, names no object.
fn unless_absent<T>(result: io::Result<T>) -> io::Result<Option<T>> {
    use ErrorKind::{IsADirectory, NotADirectory, NotFound};
    match result {
        Err(error) if matches!(error.kind(), NotFound | IsADirectory | NotADirectory) => Ok(None),
        result => result.map(Some),
    }
}

#[cfg(test)]
mod tests {
    use std::sync::RwLock;

    use futures::FutureExt;

    use super::*;

    #[test]
    fn an_attempt_at_a_put_that_wakes_after_another_has_succeeded_brings_nothing_back() {
        let root = tempfile::tempdir().unwrap();
        let (folder, attempts) = (Folder::open(root.path(), Durability::Synced).unwrap(), Mutex::default());
        let about_to_be_placed = folder.draft(b"erased").unwrap();
        *attempts.lock() = Attempts { drafts: vec![about_to_be_placed.path().into()], has_succeeded: false };
        folder.attempt_put("rows", b"erased", &attempts).unwrap();
        assert_eq!(folder.get("rows").unwrap().unwrap(), b"erased");

        folder.delete("rows").unwrap();
        assert!(folder.publish(about_to_be_placed, "rows").is_err());
        folder.attempt_put("rows", b"erased", &attempts).unwrap();
        assert_eq!(folder.get("rows").unwrap(), None);
    }

    #[tokio::test]
    async fn a_folder_that_hangs_leaves_threads_for_other_work() {
        static DISK: RwLock<()> = RwLock::new(());
        let [hung, sound] = [(); 2].map(|()| tempfile::tempdir().unwrap());
        let open = |root: &Path| Folder::open(root, Durability::Synced).unwrap();
        let (stall, stalled) = std::sync::mpsc::channel::<()>();
        let (end, ended) = std::sync::mpsc::channel::<()>();
        std::thread::spawn(move || (DISK.write(), drop(stall), ended.recv()).2);
        stalled.recv().ok();

        // Each caller gives up at once, and together they are more than the runtime has threads.
        for _ in 0..1000 {
            open(hung.path()).run("object", |_, _| Ok(DISK.read().is_ok())).now_or_never();
            tokio::task::yield_now().await;
        }
        let read = async |root| open(root).run("object", Folder::get).await.unwrap();
        let other = tokio::time::timeout(DISK_TIMEOUT / 5, read(sound.path())).await;
        drop(end);
        assert_eq!(other, Ok(None), "no thread was left");
        assert_eq!(read(hung.path()).await, None);
    }
}
