//! An embedder's own copy of the newest part of the log, on its own disk, which a restore of the store does not touch.
//!
//! The journal is some numbered files, and each file is a row of records. A record is never changed, and nothing is
//! added to a file after a restart or a failed write, so only the end of one can be torn. Whatever is damaged is passed
//! over, since the store is the first copy.
//!
//! A file's age is the time for which its embedder has run since, by a clock that is never set.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use bytes::{Buf, BufMut, Bytes};
use charter::{Digest, LogCursor};
use serde::{Deserialize, Serialize};

use crate::{
    BatchSet, Clock, Disk,
    pack::{Encoded, Layout, decode, encode},
    surroundings::work,
};

/// A file is closed once it is this large or this old, so that it can expire.
const FILE_BYTES: usize = 16 << 20;
const FILE_AGE: Duration = Duration::from_hours(24);
/// The journal notes its uptime this often, so that a restart forgets little of it.
const NOTE_EVERY: Duration = Duration::from_mins(10);

pub(crate) struct Journal {
    disk: Arc<dyn Disk>,
    clock: Arc<dyn Clock>,
    pub kept_for: Duration,
    /// Beyond this total size, the oldest files are deleted early.
    pub most_bytes: usize,
    /// For how long this disk's embedder had run before this process.
    earlier_uptime: Duration,
    files: BTreeMap<u64, JournalFile>,
    /// The other files on the disk, once it has been listed. Only a file that has been read may be deleted.
    unread: Option<BTreeSet<u64>>,
    last_file: u64,
    /// If the last file may be appended to: the uptimes at which it was begun, and at which it got its last [`Note`].
    filling: Option<(Duration, Duration)>,
    /// Every batch that it has ever had. Their names outlast them, so that their loss is still noticed.
    named: LogCursor,
    missed: BTreeMap<Digest, LogCursor>,
    /// The batches that have been let go for their age or for room, and so are not copied again.
    pub expired: BatchSet,
    /// What the files hold.
    batches: BatchSet,
    pub is_failing: bool,
}

#[derive(Default)]
struct JournalFile {
    batches: BatchSet,
    bytes: usize,
    /// The uptime by which the file had all of its batches.
    filled: Duration,
    /// The uptime at which some of its batches were last read, to be put back in the store.
    resent: Duration,
}

/// What the last look at the store found.
#[derive(Default)]
pub(crate) struct Seen {
    /// How long ago it began.
    pub ago: Duration,
    /// The journal's batches that the store did not have.
    pub lacked: BatchSet,
    /// See [`Store::settling`](cluster::store::Store::settling).
    pub settling: Duration,
}

impl JournalFile {
    /// Whether the store was seen to have this file's batches, so long after their puts that it will not forget them.
    fn is_settled(&self, seen: &Seen, now: Duration) -> bool {
        let sent = self.filled.max(self.resent);
        let is_seen = seen.settling.is_zero() || sent + seen.settling + seen.ago <= now;
        is_seen && !self.batches.overlaps(&seen.lacked)
    }
}

/// What the journal remembers besides its batches. Each record is either a note or the bytes of a pack.
#[derive(Serialize, Deserialize)]
struct Note {
    uptime: Duration,
    named: LogCursor,
    expired: BatchSet,
    missed: BTreeMap<Digest, LogCursor>,
}

impl Journal {
    /// Opens the journal. Any file that cannot be read yet is left alone, and [`Self::tend`] tries it again.
    pub async fn open(
        disk: Arc<dyn Disk>,
        clock: Arc<dyn Clock>,
        kept_for: Duration,
        most_bytes: usize,
    ) -> Self {
        let mut journal = Self {
            disk,
            clock,
            kept_for,
            most_bytes,
            earlier_uptime: Duration::ZERO,
            files: BTreeMap::new(),
            unread: None,
            last_file: 0,
            filling: None,
            named: LogCursor::EMPTY,
            missed: BTreeMap::new(),
            expired: BatchSet::default(),
            batches: BatchSet::default(),
            is_failing: false,
        };
        journal.read_unread().await.ok();
        // A test write, so that on a disk that takes nothing the first submission is refused before it is stored.
        journal.append(Vec::new()).await.ok();
        journal
    }

    /// Reads the files that have not been read yet. Fails only if they cannot be listed.
    async fn read_unread(&mut self) -> Result<()> {
        let mut unread = match &self.unread {
            Some(unread) => unread.clone(),
            None => self.disk.files().await?.into_iter().collect(),
        };
        // A file that is read late may have this process's own notes.
        let run_for = if self.unread.is_some() { self.clock.uptime() } else { Duration::ZERO };
        for number in unread.clone() {
            self.last_file = self.last_file.max(number);
            let Some(records) = self.records(number).await else { continue };
            let mut file = JournalFile::default();
            for record in records {
                file.bytes += record.len();
                if let Ok((label, _)) = Layout::read(&record).and_then(|layout| layout.label(&record)) {
                    file.batches.add(&label.batches);
                    file.filled = self.earlier_uptime + run_for;
                } else if let Ok(Note { uptime, named, expired, missed }) = decode(&record) {
                    self.earlier_uptime = self.earlier_uptime.max(uptime.saturating_sub(run_for));
                    self.named = self.named.union(&named);
                    self.expired.add(&expired);
                    for (key, batches) in missed {
                        let known = self.missed.entry(key).or_default();
                        *known = known.union(&batches);
                    }
                }
            }
            self.files.insert(number, file);
            unread.remove(&number);
        }
        self.unread = Some(unread);
        self.recount();
        Ok(())
    }

    pub fn batches(&self) -> &BatchSet {
        &self.batches
    }

    /// Every batch that the journal has ever had, and those found to be lost while the member had this key.
    pub fn named(&self, key: Digest) -> LogCursor {
        self.named.union(self.missed.get(&key).unwrap_or(&LogCursor::EMPTY))
    }

    /// Remembers that these batches have existed, if the disk allows.
    pub async fn note_missed(&mut self, key: Digest, batches: &LogCursor) {
        let missed = self.missed.entry(key).or_default();
        if !missed.covers(batches) {
            *missed = missed.union(batches);
            self.append(Vec::new()).await.ok();
        }
    }

    /// Which of these batches the journal should have, and has not.
    pub fn lacks(&self, batches: &BatchSet) -> BatchSet {
        batches.without(&self.batches).without(&self.expired)
    }

    /// Appends the objects, which are durable once this returns. With none, it writes a [`Note`].
    pub async fn append(&mut self, objects: Vec<Arc<Encoded>>) -> Result<()> {
        let written = self.write(objects).await;
        let was_failing = std::mem::replace(&mut self.is_failing, written.is_err());
        if let (Err(error), false) = (&written, was_failing) {
            tracing::warn!("cannot copy the log of updates to the journal: {error:#}");
        }
        written
    }

    async fn write(&mut self, objects: Vec<Arc<Encoded>>) -> Result<()> {
        // No number is known to be free until the files have been listed.
        if self.unread.is_none() {
            self.read_unread().await?;
        }
        let now = self.uptime();
        let has_room = self.files.get(&self.last_file).is_some_and(|file| file.bytes < FILE_BYTES);
        let is_young = |&(begun, _): &(Duration, _)| now < begun + FILE_AGE.min(self.kept_for);
        let filling = self.filling.take().filter(|it| has_room && is_young(it));
        self.last_file += u64::from(filling.is_none());
        let noted =
            filling.map(|(_, noted)| noted).filter(|&noted| now < noted + NOTE_EVERY && !objects.is_empty());
        let note = || {
            encode(&Note {
                uptime: now,
                named: self.named.clone(),
                expired: self.expired.clone(),
                missed: self.missed.clone(),
            })
        };
        let records = noted.is_none().then(note).into_iter().chain(objects.iter().map(|it| it.bytes.clone()));
        let records = Vec::from_iter(records);
        let bytes = work(records.iter().map(Bytes::len).sum(), move || frame(&records)).await;

        let length = bytes.len();
        if let Err(error) = self.disk.append(self.last_file, bytes).await {
            if filling.is_none() {
                self.disk.delete(self.last_file).await.ok();
            }
            return Err(error);
        }
        self.filling = Some((filling.map_or(now, |(begun, _)| begun), noted.unwrap_or(now)));
        let file = self.files.entry(self.last_file).or_default();
        file.bytes += length;
        for batches in objects.iter().map(|object| &object.pack.label.batches) {
            file.filled = now;
            file.batches.add(batches);
            self.batches.add(batches);
            batches.spans().for_each(|span| self.named.advance(span.stream, span.through.mark()));
        }
        Ok(())
    }

    /// Reads the `wanted` batches from the first file that has any. Those found damaged there no longer count as held.
    pub async fn read_some(&mut self, wanted: &BatchSet) -> Option<Vec<Arc<Encoded>>> {
        let (&number, _) = self.files.iter().find(|(_, file)| file.batches.overlaps(wanted))?;
        let mut objects = Vec::new();
        if let Some(records) = self.records(number).await {
            for record in records {
                objects.extend(Encoded::read(record).await);
            }
            let now = self.uptime();
            let file = self.files.get_mut(&number)?;
            (file.batches, file.resent) = (objects.iter().map(|it| &it.pack.label.batches).collect(), now);
        } else {
            self.files.remove(&number);
            self.unread.get_or_insert_default().insert(number);
            self.filling = None;
        }
        self.recount();
        let mut found = Vec::new();
        for object in objects.into_iter().filter(|it| wanted.overlaps(&it.pack.label.batches)) {
            found.push(object.among(wanted).await);
        }
        Some(found)
    }

    /// Deletes the files that are too old or too many, and finds out whether a disk that failed works again.
    pub async fn tend(&mut self, seen: &Seen) -> Result<()> {
        self.read_unread().await?;
        let now = self.uptime();
        let mut bytes: usize = self.files.values().map(|file| file.bytes).sum();
        let mut doomed = Vec::new();
        for (&number, file) in self.files.range(..self.last_file) {
            let is_due = bytes > self.most_bytes || file.filled + self.kept_for < now;
            if file.batches.is_empty() || is_due && file.is_settled(seen, now) {
                bytes -= file.bytes;
                self.expired.add(&file.batches);
                doomed.push(number);
            }
        }
        let is_noted = doomed.is_empty()
            && self.filling.is_some_and(|(_, noted)| now < noted + NOTE_EVERY.min(self.kept_for));
        // A full disk needs the room more than the note.
        let noted = if is_noted { Ok(()) } else { self.append(Vec::new()).await };
        for number in doomed {
            self.disk.delete(number).await?;
            self.files.remove(&number);
            self.recount();
        }
        noted
    }

    fn uptime(&self) -> Duration {
        self.earlier_uptime + self.clock.uptime()
    }

    fn recount(&mut self) {
        self.batches = self.files.values().map(|file| &file.batches).collect();
        self.named = self.named.union(&self.batches.cursor());
    }

    async fn records(&self, file: u64) -> Option<Vec<Bytes>> {
        let bytes = self.disk.read(file).await.inspect_err(|error| tracing::warn!("{error:#}")).ok()?;
        let (records, is_whole) = work(bytes.len(), move || unframe(bytes)).await;
        if !is_whole {
            tracing::warn!("passing over a damaged part of file {file} in the journal of updates");
        }
        Some(records)
    }
}

/// Frames records for a file: each comes after its length and its digest.
fn frame(records: &[Bytes]) -> Bytes {
    let mut bytes = Vec::new();
    for record in records {
        bytes.put_u64(record.len() as u64);
        bytes.put_slice(&Digest::of(record).0);
        bytes.put_slice(record);
    }
    bytes.into()
}

/// Returns a file's sound records, and whether all of them were sound.
fn unframe(mut bytes: Bytes) -> (Vec<Bytes>, bool) {
    let (mut records, mut is_whole) = (Vec::new(), true);
    while !bytes.is_empty() {
        let length = bytes.try_get_u64().ok().and_then(|length| usize::try_from(length).ok());
        let Some(length) = length.filter(|it| it.saturating_add(size_of::<Digest>()) <= bytes.len()) else {
            return (records, false);
        };
        let (digest, record) = (bytes.split_to(size_of::<Digest>()), bytes.split_to(length));
        match Digest::of(&record).0 == digest[..] {
            true => records.push(record),
            false => is_whole = false,
        }
    }
    (records, is_whole)
}
