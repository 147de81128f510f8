//! Copying a running store into a folder, and back. Both happen under a [`Hold`].
//!
//! ```text
//! FOLDER/NAME               each object, as the latest snapshot that has it found it
//!        .snapshots/N.json  what the N-th backup found, written once all of that is durable
//!        .earlier/DIGEST    what an object held before it changed
//! ```
//!
//! Nothing there is deleted, so neither an interrupted backup nor one of a damaged store spoils an earlier snapshot.

use std::{
    collections::BTreeMap,
    fs::{self, File},
    os::unix::fs::DirBuilderExt,
    path::Path,
    time::SystemTime,
};

use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use charter::Digest;
use futures::{StreamExt, TryStreamExt, stream};
use serde::{Deserialize, Serialize, de::IgnoredAny};
use tokio::sync::Semaphore;

use super::{
    Listed, Place, Store, check, digest,
    folder::{Durability, Folder},
    hold::{self, Hold},
    top_folder,
};
use crate::{folders, wire};

const SNAPSHOTS: &str = ".snapshots";
const EARLIER: &str = ".earlier";
const OBJECTS_AT_ONCE: usize = 32;
/// A larger object is copied alone.
const BYTES_AT_ONCE: u32 = 1 << 30;

#[derive(Serialize, Deserialize)]
struct Snapshot {
    member: String,
    objects: BTreeMap<String, Saved>,
}

#[derive(Clone, Serialize, Deserialize)]
struct Saved {
    bytes: u64,
    /// The store's own, by which the next backup knows that the object is unchanged.
    stamp: String,
    written: SystemTime,
    digest: Digest,
}

/// What a backup or a restore did.
#[derive(Debug, Serialize)]
pub struct Copied {
    pub snapshot: u64,
    pub objects: usize,
    /// Those that the other side lacked.
    pub copied: usize,
    pub copied_bytes: u64,
}

impl Copied {
    fn new(snapshot: u64, objects: usize, sizes: Vec<u64>) -> Self {
        Self { snapshot, objects, copied: sizes.len(), copied_bytes: sizes.iter().sum() }
    }
}

/// A backup that has chosen its objects, which include all that the store had when it began.
pub struct Backup {
    store: Store,
    shelf: Shelf,
    member: String,
    listed: BTreeMap<String, Listed>,
    number: u64,
    last: BTreeMap<String, Saved>,
    /// The first covers the log of updates too, and ends once that is copied.
    holds: (Hold, Hold),
    _lock: Lock,
}

/// Closing the file would not release it while a child process that is being started shares the descriptor.
struct Lock(File);

impl Drop for Lock {
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}

impl Backup {
    pub async fn begin(store: &Store, member: &str, folder: &Path) -> Result<Self> {
        let (shelf, _lock) = Shelf::open_to_write(folder, store)?;
        let newest = shelf.newest()?;
        let last = newest.map(|number| shelf.snapshot(number, member)).transpose()?.unwrap_or_default();
        let holds = tokio::try_join!(store.hold(), store.hold_but_for_updates())?;
        let listed = as_of_one_moment(store).await?;
        if listed.is_empty() {
            tokio::try_join!(holds.0.release(), holds.1.release())?;
            bail!("the store {} is empty, so there is nothing to back up; is it mounted?", store.url);
        }
        let number = newest.unwrap_or(0) + 1;
        Ok(Self { store: store.clone(), shelf, member: member.into(), listed, number, last, holds, _lock })
    }

    /// What the calls of `progress` will add up to.
    pub fn bytes(&self) -> u64 {
        self.listed.values().map(|it| it.bytes).sum()
    }

    pub async fn finish(self, progress: impl Fn(u64)) -> Result<Copied> {
        let (store, shelf, last) = (&self.store, &self.shelf, &self.last);
        let (updates, rest) =
            self.listed.into_iter().partition(|(name, _)| top_folder(name) == hold::UPDATES);
        let mut saved = anyhow::Ok(Vec::new());
        for (listed, hold) in [(updates, self.holds.0), (rest, self.holds.1)] {
            let save = |name, it| Self::save(store, shelf, last.get(name), name, it);
            let more =
                async { Ok([saved?, each(&listed, |it| it.bytes, &progress, save).await?].concat()) }.await;
            saved = hold.release().await.and(more);
        }
        let saved: Vec<_> = saved?.into_iter().flatten().collect();
        let sizes = saved.iter().filter(|(_, _, is_new)| *is_new).map(|(_, it, _)| it.bytes).collect();
        let copied = Copied::new(self.number, saved.len(), sizes);
        let objects = saved.into_iter().map(|(name, it, _)| (name, it)).collect();
        self.shelf
            .put(&snapshot_name(self.number), wire::json(&Snapshot { member: self.member, objects }))
            .await?;
        Ok(copied)
    }

    /// Also returns whether the folder lacked the object. One that has vanished was on its way out before the hold,
    /// so whatever replaced it is listed too.
    async fn save(
        store: &Store,
        shelf: &Shelf,
        last: Option<&Saved>,
        name: &str,
        listed: &Listed,
    ) -> Result<Option<(String, Saved, bool)>> {
        check(name)?;
        let held = shelf.get(name).await?;
        if let Some(last) = last
            && last.stamp == listed.stamp
            && held.as_ref().is_some_and(|(digest, _)| *digest == last.digest)
        {
            return Ok(Some((name.into(), last.clone(), false)));
        }
        let Some(bytes) = store.get(name).await? else { return Ok(None) };
        let digest = digest(bytes.clone()).await;
        let saved =
            Saved { bytes: bytes.len() as u64, stamp: listed.stamp.clone(), written: listed.written, digest };
        match held {
            Some((same, _)) if same == digest => return Ok(Some((name.into(), saved, false))),
            Some((earlier, held)) => shelf.put(&format!("{EARLIER}/{earlier}"), held).await?,
            None => {}
        }
        shelf.put(name, bytes).await?;
        Ok(Some((name.into(), saved, true)))
    }
}

/// A listing takes time, so it can have a new object and lack an earlier one that the first refers to. The second
/// listing has those, and the store's own dates say which they are. A wrong date drops nothing of the first listing.
async fn as_of_one_moment(store: &Store) -> Result<BTreeMap<String, Listed>> {
    let mut listed = store.survey("").await?;
    let latest = listed.values().map(|it| it.written).max();
    listed.extend(store.survey("").await?.into_iter().filter(|(_, it)| Some(it.written) <= latest));
    listed.retain(|name, _| top_folder(name) != hold::FOLDER && !name.starts_with(folders::CLAIMS));
    Ok(listed)
}

/// A restore that has chosen its objects. It deletes nothing, since the store may have what the backup lacks.
pub struct Restore {
    store: Store,
    shelf: Shelf,
    number: u64,
    objects: BTreeMap<String, Saved>,
    /// What the store had when the restore began.
    live: BTreeMap<String, Listed>,
    hold: Hold,
}

impl Restore {
    /// The default `snapshot` is the newest.
    pub async fn begin(store: &Store, member: &str, folder: &Path, snapshot: Option<u64>) -> Result<Self> {
        let unfinished = || format!("{} holds no finished backup by `tribunal backup`", folder.display());
        ensure!(folder.is_dir(), unfinished());
        let shelf = Shelf(Folder::open(folder, Durability::Synced)?);
        let newest = shelf.newest()?.with_context(unfinished)?;
        let number = snapshot.unwrap_or(newest);
        let mut objects = shelf.snapshot(number, member)?;
        // The store may have gone on from an older state, and its nodes would then dispute the backup's history.
        if highest_signed(&store.list(folders::SIGNED).await?) > highest_signed(objects.keys()) {
            objects.retain(|name, _| !is_of_the_ledger(name));
        }
        let live = store.survey("").await?;
        Ok(Self { store: store.clone(), shelf, number, objects, live, hold: store.hold().await? })
    }

    /// What the calls of `progress` will add up to.
    pub fn bytes(&self) -> u64 {
        self.objects.values().map(|it| it.bytes).sum()
    }

    /// If some of the backup's files are damaged, it restores the others, and then fails.
    pub async fn finish(self, progress: impl Fn(u64)) -> Result<Copied> {
        // The ledger's records go first. Nodes that see them tidy nothing away, even if this restore is cut short.
        let (first, rest) = self.objects.clone().into_iter().partition(|(name, _)| is_of_the_ledger(name));
        let put_back = async |objects: &BTreeMap<String, Saved>| {
            each(objects, |it| it.bytes, &progress, |name, it| self.put_back(name, it)).await
        };
        let outcomes = async { anyhow::Ok([put_back(&first).await?, put_back(&rest).await?]) }.await;
        self.hold.release().await?;
        let mut sizes = Vec::new();
        let mut damaged = Vec::new();
        for outcome in outcomes?.into_iter().flatten() {
            match outcome {
                Outcome::Present => {}
                Outcome::Copied(bytes) => sizes.push(bytes),
                Outcome::Damaged(name) => damaged.push(name),
            }
        }
        if let Some(name) = damaged.first() {
            let count = damaged.len();
            bail!(
                "the backup has lost or damaged {count} of its files, such as {name}. The rest are restored"
            );
        }
        Ok(Copied::new(self.number, self.objects.len(), sizes))
    }

    async fn put_back(&self, name: &str, saved: &Saved) -> Result<Outcome> {
        if let Some(held) = self.store.get(name).await? {
            let is_same = digest(held.clone()).await == saved.digest;
            // If it is not the very object that the backup found, a restore that was cut short may have left it.
            let is_rewritten = self.live.get(name).is_none_or(|live| live.stamp != saved.stamp);
            if is_same && is_rewritten && self.store.is_bucket() {
                self.store.put(name, held.clone()).await?;
            }
            if is_same || self.is_a_later_note(name, saved, &held) {
                return Ok(Outcome::Present);
            }
        }
        for file in [name.to_owned(), format!("{EARLIER}/{}", saved.digest)] {
            if let Some((_, bytes)) = self.shelf.get(&file).await?.filter(|(it, _)| *it == saved.digest) {
                self.store.put(name, bytes).await?;
                return Ok(Outcome::Copied(saved.bytes));
            }
        }
        Ok(Outcome::Damaged(name.into()))
    }

    /// Nodes rewrite a few small notes, such as the members' conduct, and those must not go back. They are JSON, and
    /// not named by their digest. Any other object that differs from the backup's is damaged, or can be made again.
    fn is_a_later_note(&self, name: &str, saved: &Saved, held: &[u8]) -> bool {
        self.live.get(name).is_some_and(|live| live.written > saved.written)
            && !name.contains(&saved.digest.to_string())
            && serde_json::from_slice::<IgnoredAny>(held).is_ok()
    }
}

enum Outcome {
    Present,
    Copied(u64),
    Damaged(String),
}

/// The backup's folder.
struct Shelf(Folder);

impl Shelf {
    /// Also returns the lock that keeps other backups out.
    fn open_to_write(folder: &Path, store: &Store) -> Result<(Self, Lock)> {
        let unwritable = || format!("cannot write in {}", folder.display());
        let snapshots = folder.join(SNAPSHOTS);
        if let Place::Folder(own) = &store.place {
            let real = std::path::absolute(folder)?.ancestors().find_map(|it| it.canonicalize().ok());
            let is_within = real.unwrap_or_default().starts_with(own.root().canonicalize()?);
            ensure!(!is_within, "{} is within the store; choose another folder", folder.display());
        }
        // A store holds its member's own rows.
        fs::DirBuilder::new().recursive(true).mode(0o700).create(folder).with_context(unwritable)?;
        ensure!(
            snapshots.is_dir()
                || folder.read_dir()?.all(|it| it.is_ok_and(|it| it.file_name() == "lost+found")),
            "{} is neither empty nor a backup; choose another folder",
            folder.display()
        );
        fs::create_dir_all(&snapshots).with_context(unwritable)?;
        let lock = File::create(snapshots.join(".lock")).with_context(unwritable)?;
        lock.try_lock().with_context(|| format!("another backup is writing in {}", folder.display()))?;
        Ok((Self(Folder::open(folder, Durability::Synced)?), Lock(lock)))
    }

    fn newest(&self) -> Result<Option<u64>> {
        let number = |name: &String| folders::number_at(name.strip_suffix(".json")?, 1);
        Ok(self.0.list(SNAPSHOTS)?.iter().filter_map(number).max())
    }

    fn snapshot(&self, number: u64, member: &str) -> Result<BTreeMap<String, Saved>> {
        let folder = self.0.root().display();
        let json = self.0.get(&snapshot_name(number))?;
        let json = json.with_context(|| format!("{folder} has no snapshot {number}"))?;
        let snapshot: Snapshot = serde_json::from_slice(&json)
            .with_context(|| format!("snapshot {number} in {folder} is damaged"))?;
        ensure!(
            snapshot.member == member,
            "{folder} is a backup of {}, and not of {member}",
            snapshot.member
        );
        Ok(snapshot.objects)
    }

    async fn get(&self, name: &str) -> Result<Option<(Digest, Bytes)>> {
        let get = |folder: &Folder, name: &str| Ok(folder.get(name)?.map(|it| (Digest::of(&it), it.into())));
        self.0
            .run(name, get)
            .await
            .with_context(|| format!("cannot read {name} in {}", self.0.root().display()))
    }

    async fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        let put = move |folder: &Folder, name: &str| folder.put(name, &bytes).map(drop);
        self.0
            .run(name, put)
            .await
            .with_context(|| format!("cannot write {name} in {}", self.0.root().display()))
    }
}

/// Copies several objects at once, within a bound on memory.
async fn each<'a, T, U, F: Future<Output = Result<U>>>(
    objects: &'a BTreeMap<String, T>,
    size: fn(&T) -> u64,
    progress: impl Fn(u64),
    copy: impl Fn(&'a str, &'a T) -> F,
) -> Result<Vec<U>> {
    let room = Semaphore::new(BYTES_AT_ONCE as usize);
    let copy_one = async |(name, object): (&'a String, &'a T)| {
        let _room = room.acquire_many(size(object).min(BYTES_AT_ONCE.into()) as u32).await?;
        copy(name, object).await.inspect(|_| progress(size(object)))
    };
    stream::iter(objects).map(|it| copy_one(it)).buffer_unordered(OBJECTS_AT_ONCE).try_collect().await
}

fn snapshot_name(number: u64) -> String {
    format!("{SNAPSHOTS}/{number}.json")
}

fn is_of_the_ledger(name: &str) -> bool {
    [folders::LEDGER_COPIES, commit::Chain::HEADS].contains(&top_folder(name))
}

fn highest_signed<'a>(names: impl IntoIterator<Item = &'a String>) -> Option<u64> {
    let version = |name: &String| {
        name.strip_prefix(folders::SIGNED)?.strip_prefix('/')?.split_once('-')?.0.parse().ok()
    };
    names.into_iter().filter_map(version).max()
}
