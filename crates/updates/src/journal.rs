//! An embedder's own copy of the newest part of the log, on its own disk, which a restore of the store does not touch.
//!
//! The journal is a folder of numbered files, and each file is a row of records, each after its length. A record is
//! never changed, and no process adds to a file that another began, so a crash can tear only the end of a file.
//! Each record has a checksum. Whatever is damaged is passed over, since the store is the first copy.
//!
//! A file's age is the time for which its embedder has run since, by a clock that is never set.

use std::{
    collections::{BTreeMap, BTreeSet, btree_map},
    fs::{self, File},
    io::{self, Write},
    path::{Path, PathBuf},
    sync::{
        Arc, Mutex, MutexGuard, PoisonError,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use bytes::Bytes;
use cluster::blocking;
use serde::{Deserialize, Serialize};

use crate::{
    losses::Losses,
    segment::{self, Entry, Index, Loss, Segment, Stamp, Stamps, Swept},
};

/// Beyond this size, the oldest files go early.
const JOURNAL_BYTES: u64 = 512 << 20;
/// A file is closed once it is this large or this old, so that it can expire.
const FILE_BYTES: u64 = 16 << 20;
const FILE_AGE: Duration = Duration::from_hours(24);
/// An idle journal notes its uptime this often, so that a restart forgets little of it.
const NOTE_UPTIME_EVERY: Duration = Duration::from_mins(10);
/// Appends wait for the journal, so they give up on a disk that hangs.
const DISK_TIMEOUT: Duration = Duration::from_secs(30);

#[derive(Clone)]
pub(crate) struct Journal(Arc<Shared>);

#[derive(Debug, thiserror::Error)]
#[error("the embedder cannot write its journal in {}", .0.display())]
pub(crate) struct Unwritable(PathBuf);

struct Shared {
    folder: PathBuf,
    kept_for: Duration,
    /// The highest position that this embedder has known.
    reached: AtomicU64,
    /// Every entry up to here has been copied. Later ones are here only if this embedder took them itself.
    copied: AtomicU64,
    /// The file that is being filled, and when it was begun.
    filling: Mutex<Option<(PathBuf, Instant)>>,
    uptime: Mutex<Uptime>,
}

/// For how long this disk's embedder has run, over all its restarts.
struct Uptime {
    at_start: Duration,
    started: Instant,
    /// What it was when each file was last written.
    files: BTreeMap<PathBuf, Duration>,
}

impl Uptime {
    fn now(&self) -> Duration {
        self.at_start + self.started.elapsed()
    }
}

/// Each record repeats the two positions, so that they outlive the files that expire.
#[derive(Default, Serialize, Deserialize)]
struct Record {
    reached: u64,
    copied: u64,
    /// Entries of earlier records that have since been appended again, and are no longer this journal's to put back.
    moved: Vec<(u64, Stamp)>,
    segment: Segment,
    #[serde(default)]
    uptime: Duration,
    /// An object for the archive, with the rows that a sweep had taken from a segment before it was copied.
    #[serde(default)]
    archived: Option<(Swept, Bytes)>,
}

/// What a journal has, and the store lacks.
#[derive(Default)]
pub(crate) struct Lacking {
    /// By position and stamp, since a log that has forked gave one position to two entries.
    pub entries: BTreeMap<(u64, Stamp), (Entry, Bytes)>,
    /// The lost positions of which the journal knows, including those that held nothing any more.
    pub covered: Vec<Loss>,
    /// These entries may not be the ones that were lost, so they make up for no position.
    pub is_unproven: bool,
    /// What sweeps had taken from the lost positions before they were copied.
    pub swept: Vec<Swept>,
    /// By name, the objects that have those rows.
    pub archived: BTreeMap<String, Bytes>,
}

impl Journal {
    /// A journal that cannot be read counts as empty, like a new disk.
    /// It also returns its gaps, which are the positions that were marked as lost when it last copied them.
    pub async fn open(folder: &Path, kept_for: Duration) -> (Self, Vec<Loss>) {
        let (reached, copied, filling) = Default::default();
        let uptime =
            Uptime { at_start: Duration::ZERO, started: Instant::now(), files: BTreeMap::new() }.into();
        let shared = Shared { folder: folder.into(), kept_for, reached, copied, filling, uptime };
        blocking(move || {
            let mut gaps = Vec::new();
            shared.read(|path, record| {
                let mut uptime = shared.uptime();
                uptime.at_start = uptime.at_start.max(record.uptime);
                uptime.files.insert(path.into(), record.uptime);
                shared.reached.fetch_max(record.reached, Relaxed);
                shared.copied.store(record.copied, Relaxed);
                let Index { first, last, entries, .. } = record.segment.index;
                if first <= last {
                    Loss { first, last }.take_from(&mut gaps);
                }
                entries.iter().filter_map(Entry::loss).for_each(|loss| loss.add_to(&mut gaps));
            });
            (Self(shared.into()), gaps)
        })
        .await
    }

    pub fn kept_for(&self) -> Duration {
        self.0.kept_for
    }

    pub fn reached(&self) -> u64 {
        self.0.reached.load(Relaxed)
    }

    pub fn copied(&self) -> u64 {
        self.0.copied.load(Relaxed)
    }

    /// The entries up to here are too old to be worth copying.
    pub fn skip_to(&self, position: u64) {
        self.0.copied.fetch_max(position, Relaxed);
    }

    /// The log has changed after this position, so that part must be copied again.
    pub fn rewind_to(&self, position: u64) {
        self.0.copied.fetch_min(position, Relaxed);
    }

    /// When this returns, the segment is on the disk.
    pub async fn keep(&self, segment: Segment) -> Result<()> {
        self.run(|shared| shared.write(Record { segment, ..Record::default() })).await
    }

    /// The same for the object that this note names.
    pub async fn keep_archived(&self, note: Swept, object: Bytes) -> Result<()> {
        self.run(|shared| shared.write(Record { archived: Some((note, object)), ..Record::default() })).await
    }

    /// Notes that these entries now have other places in the log.
    pub async fn forget(&self, moved: Vec<(u64, Stamp)>) -> Result<()> {
        self.run(|shared| shared.write(Record { moved, ..Record::default() })).await
    }

    /// Deletes the files that are too old, or beyond the bound.
    pub async fn expire(&self) -> Result<()> {
        self.run(Shared::expire).await
    }

    /// Compares the whole journal, and then these other copies, with a log that has these stamps and these losses.
    pub async fn lacking(&self, stamps: Stamps, losses: Losses, copies: Vec<Segment>) -> Lacking {
        let (shared, mut lacking) = (self.0.clone(), Lacking::default());
        let compare = move |Record { moved, segment, archived, .. }, lacking: &mut Lacking| {
            let is_lost = |note: &Swept| {
                !losses.impassable_within(note.positions.first, note.positions.last).is_empty()
            };
            lacking.archived.extend(archived.filter(|it| is_lost(&it.0)).map(|(note, it)| (note.name, it)));
            lacking.swept.extend(segment.index.swept.iter().filter(|it| is_lost(it)).cloned());
            for (position, stamp) in moved {
                lacking.entries.remove(&(position, stamp));
                Loss { first: position, last: position }.take_from(&mut lacking.covered);
            }
            let mut covered = losses.impassable_within(segment.index.first, segment.last());
            for (entry, cells) in segment.index.entries.into_iter().zip(segment.cells) {
                match entry.loss() {
                    Some(loss) => loss.take_from(&mut covered),
                    None if stamps.agree(entry.position, Some(entry.stamp())) => {}
                    None if entry.is_blank() && !covered.iter().any(|it| it.contains(entry.position)) => {}
                    // A later copy of the same entry may have been swept, so the first is the best.
                    None => match lacking.entries.entry((entry.position, entry.stamp())) {
                        btree_map::Entry::Vacant(place) => _ = place.insert((entry, cells)),
                        btree_map::Entry::Occupied(_) => {}
                    },
                }
            }
            covered.into_iter().for_each(|range| range.add_to(&mut lacking.covered));
        };
        blocking(move || {
            let mut moved = BTreeSet::<(u64, Stamp)>::new();
            shared.read(|_, record| {
                moved.extend(&record.moved);
                compare(record, &mut lacking);
            });
            for mut segment in copies {
                let entries = segment.index.entries.into_iter().zip(segment.cells);
                (segment.index.entries, segment.cells) =
                    entries.filter(|(it, _)| !moved.contains(&(it.position, it.stamp()))).unzip();
                compare(Record { segment, ..Record::default() }, &mut lacking);
            }
            lacking
        })
        .await
    }

    async fn run(&self, work: impl FnOnce(&Shared) -> io::Result<()> + Send + 'static) -> Result<()> {
        let shared = self.0.clone();
        let done = tokio::time::timeout(DISK_TIMEOUT, blocking(move || work(&shared))).await;
        done.unwrap_or_else(|elapsed| Err(elapsed.into())).with_context(|| Unwritable(self.0.folder.clone()))
    }
}

impl Shared {
    /// By number, which is the order of their writing.
    fn files(&self) -> io::Result<BTreeMap<u64, PathBuf>> {
        let mut files = BTreeMap::new();
        if self.folder.exists() {
            for file in fs::read_dir(&self.folder)? {
                let file = file?;
                files.extend(file.file_name().to_str().and_then(|it| it.parse().ok()).zip(Some(file.path())));
            }
        }
        Ok(files)
    }

    fn uptime(&self) -> MutexGuard<'_, Uptime> {
        self.uptime.lock().unwrap_or_else(PoisonError::into_inner)
    }

    fn read(&self, mut each: impl FnMut(&Path, Record)) {
        let warn = |path: &Path, error: &dyn std::fmt::Display| {
            tracing::warn!("passing over a part of the journal of updates in {}: {error}", path.display());
        };
        for path in self.files().inspect_err(|error| warn(&self.folder, error)).unwrap_or_default().values() {
            let bytes = fs::read(path).inspect_err(|error| warn(path, error)).unwrap_or_default();
            let mut rest = &bytes[..];
            while let Some((length, after)) = rest.split_first_chunk()
                && let Some((record, after)) = after.split_at_checked(u64::from_le_bytes(*length) as usize)
                && !record.is_empty()
            {
                segment::decode(record).map_or_else(|error| warn(path, &error), |it| each(path, it));
                rest = after;
            }
        }
    }

    fn write(&self, mut record: Record) -> io::Result<()> {
        let mut filling = self.filling.lock().unwrap_or_else(PoisonError::into_inner);
        let (first, last, copied) = (record.segment.index.first, record.segment.last(), &self.copied);
        let was_copied = copied.load(Relaxed);
        record.reached = self.reached.load(Relaxed).max(last);
        record.copied = if first <= was_copied + 1 { was_copied.max(last) } else { was_copied };
        record.uptime = self.uptime().now();
        // The file is given up if this write fails, since it may then end in half a record.
        let has_room = |(path, begun): &(PathBuf, Instant)| {
            begun.elapsed() < FILE_AGE && fs::metadata(path).is_ok_and(|it| it.len() < FILE_BYTES)
        };
        let (path, begun) = filling.take().filter(has_room).map_or_else(|| self.begin_file(), Ok)?;
        self.uptime().files.insert(path.clone(), record.uptime);
        let (mut file, bytes) = (File::options().append(true).open(&path)?, segment::encode(&record));
        file.write_all(&[&(bytes.len() as u64).to_le_bytes(), &bytes[..]].concat())?;
        file.sync_data()?;
        *filling = Some((path, begun));
        self.reached.fetch_max(record.reached, Relaxed);
        // If it was rewound meanwhile, that stands.
        copied.compare_exchange(was_copied, record.copied, Relaxed, Relaxed).ok();
        Ok(())
    }

    fn begin_file(&self) -> io::Result<(PathBuf, Instant)> {
        fs::create_dir_all(&self.folder)?;
        let number = self.files()?.last_key_value().map_or(1, |(number, _)| number.saturating_add(1));
        let path = self.folder.join(format!("{number:020}"));
        File::create_new(&path)?;
        // The node's `data_dir` may be as new as the folder in it.
        for folder in std::path::absolute(&self.folder)?.ancestors().take(3) {
            File::open(folder)?.sync_all()?;
        }
        Ok((path, Instant::now()))
    }

    fn expire(&self) -> io::Result<()> {
        let (files, mut bytes, mut expired) = (self.files()?, 0, Vec::new());
        let (now, mut noted) = (self.uptime().now(), None);
        for path in files.values().rev() {
            // A file with no sound record is as old as this process.
            let written = {
                let uptime = self.uptime();
                uptime.files.get(path).copied().unwrap_or(uptime.at_start)
            };
            if bytes > JOURNAL_BYTES || written + self.kept_for < now {
                expired.push(path);
            }
            bytes += fs::metadata(path)?.len();
            noted = noted.max(Some(written));
        }
        if !expired.is_empty() && expired.len() == files.len() {
            self.filling.lock().unwrap_or_else(PoisonError::into_inner).take();
            self.write(Record::default())?;
        }
        for path in expired.into_iter().rev() {
            fs::remove_file(path)?;
            self.uptime().files.remove(path);
        }
        match noted.is_some_and(|noted| noted + NOTE_UPTIME_EVERY.min(self.kept_for / 2) < now) {
            true => self.write(Record::default()),
            false => Ok(()),
        }
    }
}
