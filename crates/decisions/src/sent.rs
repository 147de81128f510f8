//! Files that the store has taken stay on the node's disk for a while, in case the store loses or damages them.

use std::{
    fs, io,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant, SystemTime},
};

use cluster::{
    blocking,
    store::{Store, StoreConfig, StoreError},
};
use tokio::sync::Notify;

use crate::{
    disk,
    file::{FOLDER, File, Kind, Name},
};

/// The files take at most this, and a quarter of the room that the disk would have without them.
const MAX_BYTES: u64 = 8 << 30;
/// This bounds the work of each check.
const MAX_FILES: usize = 100_000;
/// After the node has run for this long, a day that is deleted from the store on purpose stays deleted.
const MAX_AGE: Duration = Duration::from_hours(35 * 24);
/// A joined file's age if this node has none of the files in it. It is among the first to go, and lasts a day if there is room.
const UNKNOWN_AGE: Duration = Duration::from_hours(34 * 24);
/// An empty file, whose date is the last reading of the [`Clock`].
const CLOCK: &str = "clock";

#[derive(Clone)]
pub struct Sent {
    dir: PathBuf,
    disk: Store,
    clock: Clock,
    /// About how much the files take.
    bytes: Arc<AtomicU64>,
    crowded: Arc<Notify>,
}

/// The files are dated by this clock, which goes on only while the node runs. So no leap of the date ages them.
#[derive(Clone)]
struct Clock {
    file: PathBuf,
    at_start: SystemTime,
    start: Instant,
}

pub struct Kept {
    pub name: String,
    pub bytes: u64,
    pub age: Duration,
}

impl Sent {
    pub fn open(dir: PathBuf) -> Result<Self, StoreError> {
        let (disk, clock) = (Store::open(&StoreConfig::folder(&dir))?, Clock::in_folder(&dir));
        Ok(Self { disk, clock, dir, bytes: Arc::default(), crowded: Arc::default() })
    }

    /// Keeps this file under the name that the store has for it, and returns whether the disk allowed that.
    pub async fn keep(&self, file: PathBuf, name: &str) -> bool {
        let (kept, clock) = (self.dir.join(name), self.clock.clone());
        let keep = move || {
            kept.parent().map_or(Ok(()), fs::create_dir_all)?;
            clock.date(&file);
            let (bytes, (free, all)) = (fs::metadata(&file)?.len(), disk::room(&file)?);
            fs::rename(file, kept).map(|()| (bytes, if all > 0 { free } else { u64::MAX }))
        };
        let kept = blocking(keep).await;
        match &kept {
            &Ok((bytes, free)) if self.bytes.fetch_add(bytes, Relaxed) + bytes > free / 2 => {
                self.crowded.notify_one()
            }
            Ok(_) => {}
            Err(error) => {
                tracing::warn!(%error, name, "cannot keep a copy of decisions that the store has taken")
            }
        }
        kept.is_ok()
    }

    /// Returns once the files take a third of their room, so that they must be sorted out before a flood fills the disk.
    pub async fn until_crowded(&self) {
        self.crowded.notified().await;
    }

    /// Keeps a file that another node has sent.
    pub async fn add(&self, file: File) -> Result<(), StoreError> {
        self.disk.put(&file.name, file.bytes).await?;
        let (kept, clock) = (self.dir.join(&file.name), self.clock.clone());
        blocking(move || clock.date(&kept)).await;
        Ok(())
    }

    /// Keeps a joined file in place of those that it holds, for now as the newest of all. Returns its true date, which is
    /// that of the last of those.
    pub async fn replace(&self, held: &[String], joined: File) -> anyhow::Result<SystemTime> {
        let (dir, clock) = (self.dir.clone(), self.clock.clone());
        let copies = Vec::from_iter(held.iter().chain([&joined.name]).map(|name| dir.join(name)));
        let date = blocking(move || {
            fs::create_dir_all(&dir).and_then(|()| disk::check_room(&dir))?;
            let dates = copies.iter().filter_map(|file| fs::metadata(file).and_then(|it| it.modified()).ok());
            io::Result::Ok(dates.max().unwrap_or_else(|| clock.read() - UNKNOWN_AGE))
        })
        .await?;
        self.add(joined).await?;
        for name in held {
            self.disk.delete(name).await.ok();
        }
        Ok(date)
    }

    pub async fn backdate(&self, name: &str, date: SystemTime) {
        let kept = self.dir.join(name);
        blocking(move || fs::File::open(kept).and_then(|file| file.set_modified(date)).ok()).await;
    }

    /// `None` unless the disk gives it intact.
    pub async fn get(&self, name: &str) -> Option<File> {
        let (name, bytes) = (name.to_owned(), self.disk.get(name).await.ok()??);
        blocking(move || File::checked(&name, bytes)).await
    }

    pub async fn delete(&self, name: &str) {
        self.disk.delete(name).await.ok();
    }

    /// The files to keep, and those that are too much or too old. Each are in order of their names.
    pub async fn sort_out(&self) -> Result<[Vec<Kept>; 2], StoreError> {
        let (dir, clock, names) = (self.dir.clone(), self.clock.clone(), self.disk.list(FOLDER).await?);
        let sort_out = move || {
            let now = clock.read();
            let files = Vec::from_iter(names.into_iter().filter_map(|name| Kept::at(&dir, name, now)));
            let room =
                disk::room(&dir).map_or(0, |(free, _)| free) + files.iter().map(|it| it.bytes).sum::<u64>();
            let mut both = choose(files, MAX_BYTES.min(room / 4));
            both.iter_mut().for_each(|files| files.sort_unstable_by(|a, b| a.name.cmp(&b.name)));
            both
        };
        let both = blocking(sort_out).await;
        self.bytes.store(both[0].iter().map(|it| it.bytes).sum(), Relaxed);
        Ok(both)
    }
}

impl Clock {
    fn in_folder(dir: &Path) -> Self {
        let file = dir.join(CLOCK);
        let at_start = fs::metadata(&file).and_then(|it| it.modified()).unwrap_or_else(|_| SystemTime::now());
        Self { file, at_start, start: Instant::now() }
    }

    /// A disk that will not keep the reading only makes the files last longer.
    fn read(&self) -> SystemTime {
        let now = self.at_start + self.start.elapsed();
        set_date(&self.file, now).ok();
        now
    }

    fn date(&self, file: &Path) {
        fs::File::open(file).and_then(|file| file.set_modified(self.read())).ok();
    }
}

fn set_date(file: &Path, date: SystemTime) -> io::Result<()> {
    fs::File::options().append(true).create(true).open(file)?.set_modified(date)
}

impl Kept {
    fn at(dir: &Path, name: String, now: SystemTime) -> Option<Self> {
        let found = fs::metadata(dir.join(&name)).ok()?;
        let age = now.duration_since(found.modified().ok()?).unwrap_or_default();
        Some(Self { name, bytes: found.len(), age })
    }
}

/// The files to keep, and those to delete. The oldest go first, but closing records last, since with one of
/// those an older loss is at least a gap.
fn choose(mut files: Vec<Kept>, mut room: u64) -> [Vec<Kept>; 2] {
    let is_closing = |name: &str| Name::parse(name).is_some_and(|name| matches!(name.kind, Kind::Closing));
    files.sort_by_cached_key(|file| (!is_closing(&file.name), file.age));
    let (mut kept, mut excess) = (Vec::new(), Vec::new());
    for file in files {
        if file.age < MAX_AGE && file.bytes <= room && kept.len() < MAX_FILES {
            room -= file.bytes;
            kept.push(file);
        } else {
            excess.push(file);
        }
    }
    [kept, excess]
}

#[cfg(test)]
mod tests {
    use charter::Digest;

    use super::*;

    fn names(files: &[Kept]) -> Vec<String> {
        files.iter().map(|it| it.name.clone()).collect()
    }

    #[tokio::test]
    async fn a_file_ages_only_while_its_node_runs() {
        let (folder, name) = (tempfile::tempdir().unwrap(), "decisions/day=2027-01-02/2027-01-02-a/file");
        let (dir, posted) = (folder.path().join("sent"), folder.path().join("posted"));
        fs::write(&posted, "decisions").unwrap();
        Sent::open(dir.clone()).unwrap().keep(posted, name).await;
        let kept = async || names(&Sent::open(dir.clone()).unwrap().sort_out().await.unwrap()[0]);

        // To a node whose date has leapt ahead, all that it has written looks so old.
        let long_ago = SystemTime::now() - 2 * MAX_AGE;
        [name, CLOCK].into_iter().for_each(|file| set_date(&dir.join(file), long_ago).unwrap());
        assert_eq!(kept().await, [name]);
        set_date(&dir.join(CLOCK), long_ago + MAX_AGE).unwrap();
        assert!(kept().await.is_empty());
    }

    #[tokio::test]
    async fn only_files_that_crowd_the_disk_call_for_an_early_round() {
        let (folder, name) = (tempfile::tempdir().unwrap(), "decisions/day=2027-01-02/2027-01-02-a/file");
        let (sent, posted) = (Sent::open(folder.path().join("sent")).unwrap(), folder.path().join("posted"));
        for (bytes, crowds) in [(1, false), (disk::room(folder.path()).unwrap().0, true)] {
            // It has only a length, and takes no room.
            fs::File::create(&posted).unwrap().set_len(bytes).unwrap();
            sent.keep(posted.clone(), name).await;
            assert_eq!(futures::FutureExt::now_or_never(sent.until_crowded()).is_some(), crowds);
        }
    }

    #[test]
    fn the_oldest_decisions_go_first_and_closing_records_last() {
        let name = |title| format!("decisions/day=2027-01-02/2027-01-02-a/{title}-{}.x", Digest::of(b""));
        let files = || {
            let day = Duration::from_hours(24);
            let ages = [("0-1", MAX_AGE), ("_closed", 3 * day), ("1-1", 2 * day), ("2-1", day)];
            ages.map(|(title, age)| Kept { name: name(title), bytes: 10, age }).into()
        };
        assert_eq!(names(&choose(files(), 25)[0]), ["_closed", "2-1"].map(name));
        assert_eq!(names(&choose(files(), 1000)[1]), [name("0-1")]);
    }
}
