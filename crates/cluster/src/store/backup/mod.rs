//! Copying a running store into a folder, and back. Both happen under a [`Hold`].
//!
//! ```text
//! FOLDER/NAME               each object, as the latest snapshot that has it found it
//!        .snapshots/N.json  what the N-th backup found, written once all of that is durable
//!        .earlier/DIGEST    what an object held before it changed
//! ```
//!
//! Nothing there is deleted, so neither an interrupted backup nor one of a damaged store spoils an earlier snapshot.
//! In neither direction does a copy replace a [sounder](Soundness) one.

mod regress;
mod restore;
mod shelf;
mod soundness;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
    time::SystemTime,
};

use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tokio::sync::Semaphore;

pub use self::{
    regress::{BatchRun, ReadPack},
    restore::Restore,
    shelf::Owner,
    soundness::OwnCheck,
};
use self::{
    shelf::{Lock, Saved, Shelf, Snapshot},
    soundness::{Judge, Soundness},
};
use super::{
    LOG_POINTER, Listed, Store, check, digest,
    hold::{self, Hold},
    top_folder,
};
use crate::folders;

const OBJECTS_AT_ONCE: usize = 32;
/// A larger object is copied alone.
const BYTES_AT_ONCE: u32 = 1 << 30;
/// What to do about a store that has lost all signs of use.
pub const IS_IT_MOUNTED: &str = "is it mounted? If it is lost, restore it or run `tribunal train` first";
/// A store that has had an object in one of these folders always keeps one, and no node writes there of its own accord.
const SIGNS_OF_USE: [&str; 2] = [folders::SIGNED, folders::DRAWS];
/// An empty object, from a restore's first write until one has come to its end.
const RESTORING: &str = "unfinished-restore";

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
    owner: Owner,
    listed: BTreeMap<String, Listed>,
    own_check: OwnCheck,
    read_pack: ReadPack,
    disowned: Vec<String>,
    number: u64,
    last: BTreeMap<String, Saved>,
    /// The first covers the log of updates too, and ends once that is copied.
    holds: (Hold, Hold),
    _lock: Lock,
}

impl Backup {
    pub async fn begin(store: &Store, owner: Owner, folder: &Path) -> Result<Self> {
        if store.decision_log.is_none()
            && let Some(url) = store.get(LOG_POINTER).await?
        {
            bail!(
                "the store {} keeps its decision log at {}, so no snapshot is made without that. Set `decision_log_url` \
                 as its nodes do. If you have moved the log back, delete `{LOG_POINTER}` from the store",
                store.url,
                String::from_utf8_lossy(&url)
            );
        }
        let (shelf, _lock) = Shelf::open_to_write(folder, store)?;
        let newest = shelf.newest()?;
        let last = newest.map(|number| shelf.snapshot(number, &owner)).transpose()?.unwrap_or_default();
        let holds = tokio::try_join!(store.hold(), store.hold_but_for_updates())?;
        let was_restoring = store.get(RESTORING).await?.is_some();
        let listed = as_of_one_moment(store).await?;
        if was_restoring || listed.contains_key(RESTORING) {
            tokio::try_join!(holds.0.release(), holds.1.release())?;
            bail!(
                "a restore of the store {} is under way or was cut short, so no snapshot is made. Let it end, or run it \
                 again. To give it up, delete `{RESTORING}` from the store",
                store.url
            );
        }
        let was_used = shelf.is_of_a_used_store()?;
        if listed.is_empty() || was_used && !shows_use(listed.keys()) {
            tokio::try_join!(holds.0.release(), holds.1.release())?;
            let lack = if was_used { "has none of the versions that were backed up" } else { "is empty" };
            bail!("the store {} {lack}; {IS_IT_MOUNTED}", store.url);
        }
        let (store, number) = (store.clone(), newest.unwrap_or(0) + 1);
        Ok(Self {
            store,
            shelf,
            owner,
            listed,
            own_check: |_, _| None,
            read_pack: |_, _| None,
            disowned: Vec::new(),
            number,
            last,
            holds,
            _lock,
        })
    }

    /// Has the backup also check objects of a format that this crate does not know.
    #[must_use]
    pub fn checking(self, own_check: OwnCheck) -> Self {
        Self { own_check, ..self }
    }

    /// Has the backup also record the batches in each pack of updates.
    #[must_use]
    pub fn reading_packs(self, read_pack: ReadPack) -> Self {
        Self { read_pack, ..self }
    }

    /// Has the backup note these for [`Restore::disowned`]. Their objects are saved like any other.
    #[must_use]
    pub fn disowning(self, disowned: Vec<String>) -> Self {
        Self { disowned, ..self }
    }

    pub fn names(&self) -> Vec<String> {
        self.listed.keys().cloned().collect()
    }

    /// What the calls of `progress` will add up to.
    pub fn bytes(&self) -> u64 {
        self.listed.values().map(|it| it.bytes).sum()
    }

    /// If some of the store's objects are damaged, it makes the snapshot, and then fails.
    pub async fn finish(self, progress: impl Fn(u64)) -> Result<Copied> {
        let (store, shelf, last) = (&self.store, &self.shelf, &self.last);
        let judge = &Judge::new(self.own_check, self.listed.keys(), store, shelf);
        let (mut vanished, was_used) = (BTreeSet::from_iter(self.names()), shows_use(self.listed.keys()));
        let (updates, rest) =
            self.listed.into_iter().partition(|(name, _)| top_folder(name) == hold::UPDATES);
        let mut taken = anyhow::Ok(Vec::new());
        for (listed, hold) in [(updates, self.holds.0), (rest, self.holds.1)] {
            let save = |name, it| Self::save(store, shelf, judge, self.read_pack, last.get(name), name, it);
            let more =
                async { Ok([taken?, each(&listed, |it| it.bytes, &progress, save).await?].concat()) }.await;
            taken = hold.release().await.and(more);
        }
        let taken: Vec<_> = taken?.into_iter().flatten().collect();
        taken.iter().for_each(|it| _ = vanished.remove(&it.name));
        if !vanished.is_empty() {
            let now = store.list("").await?;
            let mut was_hidden = was_used && !shows_use(now.iter());
            // Garage can go on listing a name that has been deleted, so only a read shows that one is back.
            for name in now.iter().filter(|name| vanished.contains(*name)) {
                was_hidden = was_hidden || store.get_part(name, 0..1).await?.is_some();
            }
            if was_hidden {
                bail!(
                    "the store {} hid some objects for a while, so no snapshot is made; is it mounted?",
                    store.url
                );
            }
        }
        let sizes = taken.iter().filter(|it| it.is_new).map(|it| it.saved.bytes).collect();
        let copied = Copied::new(self.number, taken.len(), sizes);
        let objects = taken.iter().map(|it| (it.name.clone(), it.saved.clone())).collect();
        self.shelf
            .add(self.number, &Snapshot { owner: self.owner, objects, disowned: self.disowned })
            .await?;

        let damaged = Vec::from_iter(taken.iter().filter(|it| it.is_damaged));
        let Some(worst) = damaged.iter().min_by_key(|it| it.saved.soundness) else { return Ok(copied) };
        let remedy = match worst.saved.soundness {
            Some(Soundness::Damaged) => {
                "This backup has no sound copy of that one, so restore it from another"
            }
            _ => "The snapshot has the last sound copy of each, which `tribunal restore` puts back",
        };
        bail!(
            "snapshot {} is saved, but the store has damaged {} of its objects, such as {}. {remedy}",
            self.number,
            damaged.len(),
            worst.name
        )
    }

    /// An object that has vanished was on its way out before the hold, so whatever replaced it is listed too.
    async fn save(
        store: &Store,
        shelf: &Shelf,
        judge: &Judge,
        read_pack: ReadPack,
        last: Option<&Saved>,
        name: &str,
        listed: &Listed,
    ) -> Result<Option<Taken>> {
        check(name)?;
        let take =
            |saved, is_new, is_damaged| Ok(Some(Taken { name: name.into(), saved, is_new, is_damaged }));
        let held = shelf.get(name).await?;
        let last = last.filter(|last| held.as_ref().is_some_and(|(digest, _)| *digest == last.digest));
        if let Some(last) = last
            && last.stamp == listed.stamp
            && last.soundness > Some(Soundness::Damaged)
        {
            let batches = held.and_then(|(_, bytes)| read_pack(name, &bytes));
            return take(Saved { batches, ..last.clone() }, false, false);
        }
        let Some(bytes) = store.get(name).await? else { return Ok(None) };
        let digest = digest(bytes.clone()).await;
        // A store that still lists an object whose bytes it has lost gives none.
        let has_lost_its_bytes = bytes.is_empty() && listed.bytes > 0;
        let soundness =
            if has_lost_its_bytes { Soundness::Damaged } else { judge.of(name, digest, &bytes).await? };
        let (stamp, written) = (listed.stamp.clone(), listed.written);
        let batches = read_pack(name, &bytes);
        let saved =
            Saved { bytes: bytes.len() as u64, stamp, written, digest, soundness: Some(soundness), batches };
        let is_damaged = soundness == Soundness::Damaged;
        match held {
            Some((same, _)) if same == digest => return take(saved, false, is_damaged),
            Some((earlier, held)) => {
                let before = judge.of(name, earlier, &held).await?;
                if before > soundness {
                    // With no stamp, the next backup looks at the store's object again.
                    let kept = Saved {
                        bytes: held.len() as u64,
                        stamp: String::new(),
                        written: last.map_or(SystemTime::UNIX_EPOCH, |last| last.written),
                        digest: earlier,
                        soundness: Some(before),
                        batches: read_pack(name, &held),
                    };
                    return take(kept, false, true);
                }
                shelf.set_aside(earlier, held).await?;
            }
            None => {}
        }
        shelf.put(name, bytes).await?;
        take(saved, true, is_damaged)
    }
}

/// What a backup did with one object.
#[derive(Clone)]
struct Taken {
    name: String,
    saved: Saved,
    /// The folder lacked it.
    is_new: bool,
    /// The store's copy is. The snapshot's may be an earlier one.
    is_damaged: bool,
}

/// Whether these are a used store's objects, and not just what running nodes have written under a bare mount point.
fn shows_use<'a>(mut names: impl Iterator<Item = &'a String>) -> bool {
    names.any(|name| SIGNS_OF_USE.contains(&top_folder(name)))
}

/// A listing takes time, so it can have a new object and lack an earlier one that the first refers to. The second
/// listing has those, and the store's own dates say which they are. A wrong date drops nothing of the first listing.
async fn as_of_one_moment(store: &Store) -> Result<BTreeMap<String, Listed>> {
    let mut listed = store.survey("").await?;
    let latest = listed.values().map(|it| it.written).max();
    listed.extend(store.survey("").await?.into_iter().filter(|(_, it)| Some(it.written) <= latest));
    let is_a_claim = |name: &str| [folders::WRITER, folders::CLAIMS].iter().any(|it| name.starts_with(it));
    listed.retain(|name, _| top_folder(name) != hold::FOLDER && !is_a_claim(name));
    // A restore may go to a store whose log lies elsewhere.
    listed.remove(LOG_POINTER);
    Ok(listed)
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
