//! The folder that holds a backup.

use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    os::unix::fs::DirBuilderExt,
    path::Path,
    time::SystemTime,
};

use anyhow::{Context, Result, ensure};
use bytes::Bytes;
use charter::Digest;
use serde::{Deserialize, Serialize};

use super::{BatchRun, SIGNS_OF_USE, Soundness, soundness::is_named_by_digest};
use crate::{
    folders,
    store::{
        Place, Store,
        folder::{Durability, Folder},
    },
    wire,
};

const SNAPSHOTS: &str = ".snapshots";
pub const EARLIER: &str = ".earlier";

/// Whose store a backup is of.
#[derive(Serialize, Deserialize)]
pub struct Owner {
    pub member: String,
    /// See [`charter::Charter::consortium`]. Snapshots from before release 6.0.0 do not say.
    pub consortium: Option<Digest>,
}

#[derive(Serialize, Deserialize)]
pub struct Snapshot {
    #[serde(flatten)]
    pub owner: Owner,
    pub objects: BTreeMap<String, Saved>,
    /// What the owner did not count as its own at the time, although the store had it.
    #[serde(default)]
    pub disowned: Vec<String>,
    /// What the store's records name, and the operator has given up for lost. A snapshot from before release 8.0.0 has no
    /// such list, and was not held to the one before it.
    #[serde(default)]
    pub given_up: Option<BTreeSet<String>>,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Saved {
    pub bytes: u64,
    /// The store's own, by which the next backup knows that the object is unchanged.
    pub stamp: String,
    pub written: SystemTime,
    pub digest: Digest,
    /// Backups before release 6.0.0 checked nothing.
    pub soundness: Option<Soundness>,
    /// The batches that the object holds, if it is a pack of updates.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub batches: Option<Vec<BatchRun>>,
    /// What the store had instead, if the object is written only once and nothing shows which copy is the sound one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rival: Option<Digest>,
}

impl Saved {
    /// A copy that the store did not supply. It has no stamp, so the next backup looks at the store's object again.
    pub fn of_an_earlier_copy(digest: Digest, bytes: &Bytes, last: Option<&Self>) -> Self {
        Self {
            bytes: bytes.len() as u64,
            stamp: String::new(),
            written: last.map_or(SystemTime::UNIX_EPOCH, |last| last.written),
            digest,
            soundness: last.and_then(|last| last.soundness),
            batches: last.and_then(|last| last.batches.clone()),
            rival: None,
        }
    }
}

/// Closing the file would not release it while a child process that is being started shares the descriptor.
pub struct Lock(File);

impl Drop for Lock {
    fn drop(&mut self) {
        self.0.unlock().ok();
    }
}

/// The backup's folder.
#[derive(Clone)]
pub struct Shelf(Folder);

impl Shelf {
    /// Also returns the lock that keeps other backups out.
    pub fn open_to_write(folder: &Path, store: &Store) -> Result<(Self, Lock)> {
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
        Ok((Self::open(folder)?, Lock(lock)))
    }

    pub fn open(folder: &Path) -> Result<Self> {
        Ok(Self(Folder::open(folder, Durability::Synced)?))
    }

    /// Whether any backup here has found the signs of use.
    pub fn is_of_a_used_store(&self) -> Result<bool> {
        let names: Result<Vec<_>, _> = SIGNS_OF_USE.iter().map(|folder| self.0.list(folder)).collect();
        Ok(!names?.concat().is_empty())
    }

    pub fn newest(&self) -> Result<Option<u64>> {
        let number = |name: &String| folders::number_at(name.strip_suffix(".json")?, 1);
        Ok(self.0.list(SNAPSHOTS)?.iter().filter_map(number).max())
    }

    pub fn snapshot(&self, number: u64, owner: &Owner) -> Result<BTreeMap<String, Saved>> {
        Ok(self.whole_snapshot(number, owner)?.objects)
    }

    pub fn whole_snapshot(&self, number: u64, owner: &Owner) -> Result<Snapshot> {
        let folder = self.0.root().display();
        let json = self.0.get(&snapshot_name(number))?;
        let json = json.with_context(|| format!("{folder} has no snapshot {number}"))?;
        let snapshot: Snapshot = serde_json::from_slice(&json)
            .with_context(|| format!("snapshot {number} in {folder} is damaged"))?;
        let Owner { member, consortium } = &snapshot.owner;
        ensure!(*member == owner.member, "{folder} is a backup of {member}, and not of {}", owner.member);
        ensure!(
            consortium.zip(owner.consortium).is_none_or(|(theirs, ours)| theirs == ours),
            "{folder} is a backup from another consortium"
        );
        Ok(snapshot)
    }

    /// Everything that it names must be here already.
    pub async fn add(&self, number: u64, snapshot: &Snapshot) -> Result<()> {
        self.put(&snapshot_name(number), wire::json(snapshot)).await
    }

    /// What this object held when it had this digest, unless that copy is lost or has changed.
    pub async fn find(&self, name: &str, digest: Digest) -> Result<Option<Bytes>> {
        for file in [name.to_owned(), format!("{EARLIER}/{digest}")] {
            if let Some((_, bytes)) = self.get(&file).await?.filter(|(it, _)| *it == digest) {
                return Ok(Some(bytes));
            }
        }
        Ok(None)
    }

    /// The latest copy of an object that no snapshot at hand names, unless its name shows that it has changed.
    pub async fn find_by_name(&self, name: &str) -> Result<Option<(Digest, Bytes)>> {
        let fits = |digest: &Digest| !is_named_by_digest(name) || name.contains(&digest.to_string());
        Ok(self.get(name).await?.filter(|(digest, _)| fits(digest)))
    }

    /// Keeps a copy that is about to be replaced.
    pub async fn set_aside(&self, digest: Digest, bytes: Bytes) -> Result<()> {
        self.put(&format!("{EARLIER}/{digest}"), bytes).await
    }

    pub async fn get(&self, name: &str) -> Result<Option<(Digest, Bytes)>> {
        let get = |folder: &Folder, name: &str| Ok(folder.get(name)?.map(|it| (Digest::of(&it), it.into())));
        self.0
            .run(name, get)
            .await
            .with_context(|| format!("cannot read {name} in {}", self.0.root().display()))
    }

    pub async fn put(&self, name: &str, bytes: Bytes) -> Result<()> {
        let put = move |folder: &Folder, name: &str| folder.put(name, &bytes).map(drop);
        self.0
            .run(name, put)
            .await
            .with_context(|| format!("cannot write {name} in {}", self.0.root().display()))
    }
}

fn snapshot_name(number: u64) -> String {
    format!("{SNAPSHOTS}/{number}.json")
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::store::StoreConfig;

    #[tokio::test]
    async fn a_lock_ends_with_its_backup_although_a_child_process_shares_the_descriptor() {
        let (own, folder) = (tempfile::tempdir().unwrap(), tempfile::tempdir().unwrap());
        let store = Store::open(&StoreConfig::folder(own.path())).unwrap();
        let (_, lock) = Shelf::open_to_write(folder.path(), &store).unwrap();
        let _inherited = lock.0.try_clone().unwrap();
        assert!(Shelf::open_to_write(folder.path(), &store).is_err());
        drop(lock);
        assert!(Shelf::open_to_write(folder.path(), &store).is_ok());
    }
}
