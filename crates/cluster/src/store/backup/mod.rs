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
//!
//! A listing shows only what is left. So a snapshot is held to what the store's [`records`] name, and to the last snapshot
//! for any other [`losses`]. Whatever the store has lost or damaged, the snapshot has from the folder, and the backup fails.

mod copier;
mod entries;
mod losses;
mod records;
mod regress;
mod restore;
mod shelf;
mod soundness;

use std::{
    collections::{BTreeMap, BTreeSet},
    path::Path,
};

use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, stream};
use serde::Serialize;
use tokio::sync::Semaphore;

use self::{
    copier::{Copier, Taken, saved},
    records::Objects,
    regress::History,
    shelf::{EARLIER, Lock, Saved, Shelf, Snapshot},
    soundness::{Judge, Soundness},
};
pub use self::{
    entries::EntryLink,
    losses::Retention,
    regress::{BatchRun, ReadPack},
    restore::Restore,
    shelf::Owner,
    soundness::OwnCheck,
};
use super::{
    Listed, LogIdentity, Store,
    hold::{self, Hold},
    log_pointer::LOG_POINTER,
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
    retention: Retention,
    accepts_losses: bool,
    number: u64,
    /// The last snapshot, unless that is of a former log or an abandoned history.
    last: Option<Snapshot>,
    /// The first covers the log of updates too, and ends once that is copied.
    holds: Vec<Hold>,
    _lock: Lock,
}

impl Backup {
    pub async fn begin(store: &Store, owner: Owner, folder: &Path) -> Result<Self> {
        store.require_its_log_mounted().await?;
        let (shelf, _lock) = Shelf::open_to_write(folder, store)?;
        let newest = shelf.newest()?;
        let last = newest.map(|number| shelf.whole_snapshot(number, &owner)).transpose()?;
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
        let log = LogIdentity::among(listed.keys()).filed;
        let last = last.filter(|last| !LogIdentity::among(last.objects.keys()).is_before(log));
        let history = History::among(listed.keys());
        let last = last.filter(|last| !history.has_abandoned(&History::among(last.objects.keys())));
        let (store, number) = (store.clone(), newest.unwrap_or(0) + 1);
        Ok(Self {
            store,
            shelf,
            owner,
            listed,
            own_check: |_, _| None,
            read_pack: |_, _| None,
            disowned: Vec::new(),
            retention: Retention::default(),
            accepts_losses: false,
            number,
            last,
            holds: vec![holds.0, holds.1],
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

    #[must_use]
    pub fn keeping(self, retention: Retention) -> Self {
        Self { retention, ..self }
    }

    /// Has the backup take the store's word for what is gone, and for what has changed although it is written only once.
    #[must_use]
    pub fn accepting_losses(self, accepts_losses: bool) -> Self {
        Self { accepts_losses, ..self }
    }

    pub fn names(&self) -> Vec<String> {
        self.listed.keys().cloned().collect()
    }

    /// What the calls of `progress` will add up to.
    pub fn bytes(&self) -> u64 {
        self.listed.values().map(|it| it.bytes).sum()
    }

    /// If the store has lost or damaged some objects, it makes the snapshot, and then fails.
    pub async fn finish(mut self, progress: impl Fn(u64)) -> Result<Copied> {
        let (holds, last) = (std::mem::take(&mut self.holds), self.last.take());
        let (last, disowned, given_up) =
            last.map_or_else(Default::default, |it| (it.objects, it.disowned, it.given_up));
        let last = Objects { shelf: &self.shelf, saved: &last };
        let copier = Copier {
            backup: &self,
            judge: Judge::new(self.own_check, self.listed.keys(), &self.store, &self.shelf),
            last,
            signed_runs: last.signed_runs().await?,
            is_last_of_this_format: given_up.is_some(),
        };
        let (updates, rest) = self.listed.iter().partition(|(name, _)| top_folder(name) == hold::UPDATES);
        let mut taken = anyhow::Ok(Vec::new());
        for (listed, hold) in [updates, rest].into_iter().zip(holds) {
            let listed: BTreeMap<&String, &Listed> = listed;
            let save = |name, it: &&Listed| copier.save(name, (*it).clone());
            let more =
                async { Ok([taken?, each(&listed, |it| it.bytes, &progress, save).await?].concat()) }.await;
            taken = hold.release().await.and(more);
        }
        let mut taken = BTreeMap::from_iter(taken?.into_iter().flatten());
        self.require_nothing_hidden(&taken).await?;
        let mut given_up = given_up.unwrap_or_default();
        let mut uncopied = copier.make_up_for_losses(&mut taken, &disowned).await?;
        let damaged = taken.iter().filter(|(_, it)| it.is_beyond_mending()).map(|(name, _)| name);
        let hopeless = BTreeSet::from_iter(uncopied.iter().chain(damaged).cloned());
        given_up = if self.accepts_losses { hopeless } else { &given_up & &hopeless };
        uncopied.retain(|name| !given_up.contains(name));
        taken.iter_mut().for_each(|(name, it)| it.is_faulty &= !given_up.contains(name));

        let sizes = taken.values().filter(|it| it.is_new).map(|it| it.saved.bytes).collect();
        let copied = Copied::new(self.number, taken.len(), sizes);
        let snapshot = Snapshot {
            owner: self.owner,
            objects: saved(&taken),
            disowned: self.disowned,
            given_up: Some(given_up),
        };
        self.shelf.add(self.number, &snapshot).await?;
        match complaint(&taken, &uncopied) {
            Some(complaint) => bail!("snapshot {} is saved, but {complaint}", self.number),
            None => Ok(copied),
        }
    }

    /// Fails if an object was listed, could not be read, and is back.
    async fn require_nothing_hidden(&self, taken: &BTreeMap<String, Taken>) -> Result<()> {
        let has_vanished = |name: &String| self.listed.contains_key(name) && !taken.contains_key(name);
        if !self.listed.keys().any(has_vanished) {
            return Ok(());
        }
        let now = self.store.list("").await?;
        let mut was_hidden = shows_use(self.listed.keys()) && !shows_use(now.iter());
        // Garage can go on listing a name that has been deleted, so only a read shows that one is back.
        for name in now.iter().filter(|name| has_vanished(name)) {
            was_hidden = was_hidden || self.store.get_part(name, 0..1).await?.is_some();
        }
        if was_hidden {
            bail!(
                "the store {} hid some objects for a while, so no snapshot is made; is it mounted?",
                self.store.url
            );
        }
        Ok(())
    }
}

/// Why the backup fails, if it does. `uncopied` are the lost objects of which the folder has no copy either.
fn complaint(taken: &BTreeMap<String, Taken>, uncopied: &BTreeSet<String>) -> Option<String> {
    let faulty = Vec::from_iter(taken.iter().filter(|(_, it)| it.is_faulty));
    let disputed = faulty.iter().find_map(|(name, it)| Some((name, it.saved.rival?)));
    let hopeless = faulty.iter().find(|(_, it)| it.is_beyond_mending()).map(|it| it.0);
    // The wrong one of two copies may name objects that never existed, so a dispute comes first.
    let (name, remedy) = if let Some(name) = hopeless.or(uncopied.first()).filter(|_| disputed.is_none()) {
        let remedy = format!(
            "This backup has no {}copy of that one, so restore it from another. If it is lost for good, back up once \
             with --accept-losses",
            if hopeless.is_some() { "sound " } else { "" }
        );
        (name, remedy)
    } else if let Some((name, rival)) = disputed {
        let remedy = format!(
            "That one is written only once, and either copy may be the damaged one. The backup's folder has the \
             earlier under that name, and the store's as {EARLIER}/{rival}. To keep the earlier, restore this snapshot \
             with --snapshot. To keep the store's, back up once with --accept-losses"
        );
        (*name, remedy)
    } else {
        let remedy = "The snapshot has the last sound copy of each, which `tribunal restore` puts back. If you have let \
                      old decisions expire, give the first day that is kept as --since. If you have deleted anything \
                      else on purpose, back up once with --accept-losses";
        (faulty.first()?.0, remedy.into())
    };
    let count = faulty.len() + uncopied.len();
    Some(format!("the store has lost or damaged {count} of its objects, such as {name}. {remedy}"))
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
async fn each<'a, K: AsRef<str>, T, U, F: Future<Output = Result<U>>>(
    objects: &'a BTreeMap<K, T>,
    size: fn(&T) -> u64,
    progress: impl Fn(u64),
    copy: impl Fn(&'a str, &'a T) -> F,
) -> Result<Vec<U>> {
    let room = Semaphore::new(BYTES_AT_ONCE as usize);
    let copy_one = async |(name, object): (&'a K, &'a T)| {
        let _room = room.acquire_many(size(object).min(BYTES_AT_ONCE.into()) as u32).await?;
        copy(name.as_ref(), object).await.inspect(|_| progress(size(object)))
    };
    stream::iter(objects).map(|it| copy_one(it)).buffer_unordered(OBJECTS_AT_ONCE).try_collect().await
}
