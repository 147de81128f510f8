//! A member's durable objects, in a folder or in an S3 bucket.
//!
//! A name is a path such as `sealed/3/towers`. No call waits for ever.
//!
//! A write that returned an error may still take effect. So may a write that S3 was asked for twice:
//! a paused server can apply the first copy long after the second succeeded. Whatever must never go
//! backwards needs a new name each time, such as a digest or a sequence number.
//!
//! Only a put that has returned proves an object durable. One that was cut short may have reached one server, so that
//! some reads find the object and later ones do not. See [`Store::secure`]. Even then a node keeps its own copy
//! for a while: see [`Store::until_settled`].

pub mod backup;
pub(crate) mod bucket;
mod bulk;
mod calls;
mod certificates;
mod endpoint;
pub(crate) mod failures;
pub(crate) mod folder;
mod garage;
mod hold;
mod log_identity;
mod log_pointer;
mod lost_calls;
mod make;
mod place;
mod quota;
mod replies;
mod sequence;
mod series;
mod settling;
mod unfinished;

use std::{
    collections::BTreeMap,
    io::Read,
    ops::Range,
    path::{Path, PathBuf},
    sync::Arc,
    time::{Duration, SystemTime},
};

use bucket::{Failure, Haste};
use bytes::{Buf, Bytes};
use charter::Digest;
use data::{DataError, Packing, Preprocessing};
use folder::Folder;
use futures::FutureExt;
use place::{OpenFolder, Place, is_of_the_decision_log};
use quota::SpaceQuota;
use serde::{Deserialize, Serialize, de::DeserializeOwned};

pub use self::{
    hold::{Hold, UPDATES},
    log_identity::LogIdentity,
    sequence::{HeldClaim, Seat, Sequence, SequenceFolders, Vote},
    series::{Series, SeriesReader},
    settling::SETTLING,
    unfinished::remove_unfinished_uploads,
};
use crate::{
    blocking,
    metrics::ERRORS,
    quota::{Account, Exceeded},
};

/// The words by which [`StoreError::Full`] is known once it has crossed the network as text.
pub const STORE_IS_FULL: &str = "has no room left";

/// The folders below which runs keep their objects.
pub(crate) const RUN_FOLDERS: [&str; 2] = ["scratch", "sealed"];

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct StoreConfig {
    /// `file:///path` or `s3://bucket/prefix`. The fields from `endpoints` on are for S3 alone.
    pub url: String,
    /// The bank's decision log may have a bucket of its own, on the same servers, which alone may keep old versions.
    pub decision_log_url: Option<String>,
    /// The servers that hold the bucket, as `https://host:port`. The default is Amazon's.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub endpoints: Vec<String>,
    pub region: Option<String>,
    /// A TOML file with `access_key_id` and `secret_access_key`. The default is the `AWS_*` environment.
    pub credentials: Option<PathBuf>,
    /// A PEM file that vouches for the servers. The default is the system's authorities.
    pub authority: Option<PathBuf>,
    /// The oldest release among the servers, if they are Garage's. From "2.6" on, puts need no precautions.
    pub garage_version: Option<String>,
}

impl StoreConfig {
    pub fn folder(path: &Path) -> Self {
        let path = std::path::absolute(path).unwrap_or_else(|_| path.to_owned());
        Self { url: format!("file://{}", path.display()), ..Self::default() }
    }
}

#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error("cannot open the store {store}: {reason}")]
    Config { store: String, reason: String },
    #[error(
        "{0:?} cannot name an object: use letters, digits and `-_.=`, between single slashes, with no leading dot"
    )]
    Name(String),
    #[error("cannot {verb} {name:?} in the store {store}: {reason}")]
    Unreachable { store: String, verb: &'static str, name: String, reason: String },
    #[error("{store} {STORE_IS_FULL}, so make room in it: cannot write {name:?}: {reason}")]
    Full { store: String, name: String, reason: String },
    #[error("the store {store} has lost {name}")]
    Absent { store: String, name: String },
    #[error("{name} in the store {store} does not match its digest")]
    Corrupt { store: String, name: String },
    #[error("cannot keep {name} on this node's disk at {dir}: {reason}")]
    Disk { dir: PathBuf, name: String, reason: String },
    #[error("{0}. If the runs need that much, raise `store_quota_gb` in the trainer's configuration")]
    OverQuota(#[from] Exceeded),
}

impl StoreError {
    /// Whether the store answered and does not have the object, so that waiting will not help.
    pub fn is_lost(&self) -> bool {
        matches!(self, Self::Absent { .. } | Self::Corrupt { .. })
    }
}

/// Turns the loss of an object into `None`, for callers that can make it again.
pub fn unless_lost<T>(loaded: Result<T, StoreError>) -> Result<Option<T>, StoreError> {
    match loaded {
        Err(error) if error.is_lost() => Ok(None),
        loaded => loaded.map(Some),
    }
}

#[derive(Clone)]
pub struct Store {
    url: Arc<str>,
    place: Place,
    decision_log: Option<Place>,
    /// What the [`log_pointer`] should hold, and whether this process has made sure that it does.
    log_pointer: Option<Arc<(String, tokio::sync::OnceCell<()>)>>,
    quota: Option<Arc<SpaceQuota>>,
    packing: Option<Arc<Packing>>,
    holds: Arc<hold::SeenHolds>,
}

/// What a listing says of an object.
#[derive(Clone)]
pub(crate) struct Listed {
    pub bytes: u64,
    /// By the store's own clock.
    written: SystemTime,
    /// Changes whenever the object's contents may have.
    stamp: String,
}

impl Store {
    /// Opens a store. A folder is made if it is absent. A bucket must exist, but is not contacted yet.
    pub fn open(config: &StoreConfig) -> Result<Self, StoreError> {
        Self::open_with(config, bucket::PERSISTENCE, Folder::open)
    }

    /// For a command that may have no need of the store. A folder that is out of reach fails only when it is used.
    pub fn open_even_if_away(config: &StoreConfig) -> Result<Self, StoreError> {
        Self::open_with(config, bucket::PERSISTENCE, Folder::open_even_if_away)
    }

    /// The store as each of its servers alone offers it, with no retries to hide a fault. It is for diagnosis.
    pub fn open_each_server(config: &StoreConfig) -> Result<Vec<Self>, StoreError> {
        let alone = |endpoints: &[String]| {
            Self::open_with(
                &StoreConfig { endpoints: endpoints.into(), ..config.clone() },
                Duration::ZERO,
                Folder::open,
            )
        };
        if config.endpoints.is_empty() {
            Ok(vec![alone(&[])?])
        } else {
            config.endpoints.chunks(1).map(alone).collect()
        }
    }

    fn open_with(config: &StoreConfig, persistence: Duration, open: OpenFolder) -> Result<Self, StoreError> {
        let url = &config.url;
        let (place, decision_log) = Place::open_both(config, persistence, open)
            .map_err(|reason| StoreError::Config { store: url.clone(), reason: crate::explain(&*reason) })?;
        Ok(Self {
            url: url.as_str().into(),
            place,
            decision_log,
            log_pointer: config.decision_log_url.clone().map(|url| Arc::new((url, Default::default()))),
            quota: None,
            packing: None,
            holds: Arc::default(),
        })
    }

    /// Limits what runs may keep in this store to so many `bytes`. A refusal names `account`'s member.
    pub fn with_quota(self, bytes: u64, account: Arc<Account>) -> Self {
        Self { quota: Some(Arc::new(SpaceQuota::new(bytes, account))), ..self }
    }

    pub(crate) fn quota_bytes(&self) -> Option<u64> {
        self.quota.as_ref().map(|quota| quota.bytes())
    }

    /// Changes the quota of a store that has one, and of all its clones.
    pub(crate) fn set_quota(&self, bytes: u64) {
        self.quota.iter().for_each(|quota| quota.set(bytes));
    }

    /// A handle on this store for a table's shards. It packs them as they are saved, and unpacks them as they load.
    pub fn for_shards(&self, preprocessing: &Preprocessing) -> Self {
        Self { packing: Some(Packing::of(preprocessing).into()), ..self.clone() }
    }

    pub fn is_bucket(&self) -> bool {
        matches!(self.place, Place::Bucket(_))
    }

    /// Replaces the object in one step. When this returns, it is durable.
    pub async fn put(&self, name: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.put_with(name, bytes, Haste::Patient).await
    }

    /// [Puts](Self::put) an object that somebody is waiting for, a second time if the first is slow. Either may land after
    /// this has returned, so the name must never have other bytes, and whoever deletes it must look for it again.
    pub async fn put_promptly(&self, name: &str, bytes: Bytes) -> Result<(), StoreError> {
        self.put_with(name, bytes, Haste::Prompt).await
    }

    /// Does as much of a [prompt put](Self::put_promptly) as no reader can see, and returns the rest, which may be dropped.
    pub async fn prepare_put<'a>(
        &'a self,
        name: &'a str,
        bytes: Bytes,
    ) -> Result<impl Future<Output = Result<(), StoreError>> + 'a, StoreError> {
        check(name)?;
        let haste = match self.places(name).next() {
            Some(Place::Bucket(bucket)) => bucket.send_ahead(name, &bytes).await,
            _ => Ok(Haste::Prompt),
        };
        Ok(self.put_with(name, bytes, haste.map_err(|failure| self.unwritten(name, &failure))?))
    }

    async fn put_with(&self, name: &str, bytes: Bytes, haste: Haste) -> Result<(), StoreError> {
        check(name)?;
        if let Some(quota) = &self.quota {
            quota.reserve(self, name, bytes.len()).await?;
        }
        if let Some((url, pointed)) = self.log_pointer.as_deref().filter(|_| is_of_the_decision_log(name)) {
            pointed.get_or_try_init(|| self.point_to_log(url).boxed()).await?;
        }
        let place = self.places(name).next().unwrap_or(&self.place);
        place.put(name, bytes, haste).await.map_err(|failure| self.unwritten(name, &failure))
    }

    /// Where this object or folder may lie. It is put in the first.
    fn places(&self, name: &str) -> impl Iterator<Item = &Place> + use<'_> {
        let may_be_logs = name.is_empty() || is_of_the_decision_log(name);
        self.decision_log.as_ref().filter(|_| may_be_logs).into_iter().chain([&self.place])
    }

    /// Reads an object that somebody else put, and makes it durable. That must come before anyone is told that it is
    /// stored, and before what it replaces is deleted. It acts like a late put of the same bytes.
    ///
    /// One that reads as empty counts as absent, since the store may yet find its bytes, and the put would replace those.
    pub async fn secure(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        let found = self.find(name, None).await?.filter(|(_, bytes)| !bytes.is_empty());
        let Some((place, bytes)) = found else { return Ok(None) };
        let done = place.secure(name, bytes.clone()).await;
        done.map(|()| Some(bytes)).map_err(|failure| self.unwritten(name, &failure))
    }

    /// Reads an object, unchecked. A damaged one may have any bytes, and one whose bytes the store has lost has none.
    pub async fn get(&self, name: &str) -> Result<Option<Bytes>, StoreError> {
        Ok(self.find(name, None).await?.map(|(_, bytes)| bytes))
    }

    /// As much of this range of an object's bytes as it has.
    pub async fn get_part(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, StoreError> {
        Ok(self.find(name, Some(range)).await?.map(|(_, bytes)| bytes))
    }

    async fn find(
        &self,
        name: &str,
        range: Option<Range<u64>>,
    ) -> Result<Option<(&Place, Bytes)>, StoreError> {
        check(name)?;
        for place in self.places(name) {
            let found = match range.clone() {
                Some(range) => place.get_part(name, range).await,
                None => place.get(name).await,
            };
            if let Some(bytes) = found.map_err(|reason| self.unreachable("read", name, &reason))? {
                return Ok(Some((place, bytes)));
            }
        }
        Ok(None)
    }

    /// An object in JSON. `None` means that it is absent, since one that is damaged is [`StoreError::Corrupt`].
    pub async fn read_json<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, StoreError> {
        let parse = |json: Bytes| serde_json::from_slice(&json).map_err(|_| self.corrupt(name.into()));
        self.get(name).await?.map(parse).transpose()
    }

    /// An object in JSON, or `None` if it is absent or damaged. It is for callers that can do without it, or are about
    /// to replace it. A guard must not use it, unless it also refuses or warns when the object is absent.
    pub async fn get_json<T: DeserializeOwned>(&self, name: &str) -> Result<Option<T>, StoreError> {
        Ok(unless_lost(self.read_json(name).await)?.flatten())
    }

    /// The full names, sorted, of all objects below the folder `prefix`. So `runs/1` and `runs/1/`
    /// both cover `runs/1/a/b`, and neither covers `runs/10/a`. The empty prefix covers everything.
    pub async fn list(&self, prefix: &str) -> Result<Vec<String>, StoreError> {
        self.list_after(prefix, None).await
    }

    /// The names in [`Self::list`] that sort after a full name. A bucket then walks none of the deleted names before
    /// that.
    pub async fn list_after(&self, prefix: &str, after: Option<&str>) -> Result<Vec<String>, StoreError> {
        let prefix = prefix.strip_suffix('/').unwrap_or(prefix);
        if !prefix.is_empty() {
            check(prefix)?;
        }
        let _timer = crate::delays::Timer::start(crate::delays::Cause::Store);
        let mut names = Vec::new();
        for place in self.places(prefix) {
            let listed =
                place.list(prefix, after).await.map_err(|it| self.unreachable("list", prefix, &it))?;
            names.extend(listed.into_iter().filter(|name| self.may_lie_in(place, name)));
        }
        names.sort_unstable();
        names.dedup();
        Ok(names)
    }

    /// Each object that [`Self::list`] would name.
    async fn survey(&self, prefix: &str) -> Result<BTreeMap<String, Listed>, StoreError> {
        let mut all = BTreeMap::new();
        for place in self.places(prefix) {
            let listed = place.survey(prefix).await.map_err(|it| self.unreachable("list", prefix, &it))?;
            for (name, object) in listed.into_iter().filter(|(name, _)| self.may_lie_in(place, name)) {
                all.entry(name).or_insert(object);
            }
        }
        Ok(all)
    }

    /// Whether a name in this place counts. The log's bucket may once have been the whole store, and still hold the
    /// rest.
    fn may_lie_in(&self, place: &Place, name: &str) -> bool {
        std::ptr::eq(place, &self.place) || is_of_the_decision_log(name)
    }

    /// Whether the store's own bucket keeps what is deleted from it. It puts and deletes `probe` to see.
    pub async fn keeps_versions(&self, probe: &str) -> Result<bool, StoreError> {
        check(probe)?;
        let Place::Bucket(bucket) = &self.place else { return Ok(false) };
        bucket.keeps_versions(probe).await.map_err(|reason| self.unreachable("delete", probe, &reason))
    }

    /// Puts an empty object in the decision log's own bucket, if it has one, and reads it. That bucket may refuse
    /// deletions, so the object stays, where no reader of the log looks.
    pub async fn probe_decision_log(&self, folder: &str) -> Result<(), StoreError> {
        let (name, Some(place)) = (format!("{folder}/probe"), &self.decision_log) else { return Ok(()) };
        check(&name)?;
        place
            .put(&name, Bytes::new(), Haste::Patient)
            .await
            .map_err(|failure| self.unwritten(&name, &failure))?;
        place.get(&name).await.map(drop).map_err(|reason| self.unreachable("read", &name, &reason))
    }

    /// Deletes an object, if it exists. During a [`Hold`] the object stays, as if a restore had brought it back.
    pub async fn delete(&self, name: &str) -> Result<(), StoreError> {
        if self.is_held(name).await? { check(name) } else { self.delete_even_if_held(name).await }
    }

    /// Deletes an object even during a [`Hold`]. It is for one that no backup needs, and no later tidying would delete.
    pub async fn delete_even_if_held(&self, name: &str) -> Result<(), StoreError> {
        check(name)?;
        for place in self.places(name) {
            place.delete(name).await.map_err(|reason| self.unreachable("delete", name, &reason))?;
        }
        Ok(())
    }

    /// Puts the object at `<folder>/<its digest>`. A large one [gives way](bulk) to small calls, and does when it is loaded.
    pub async fn save(&self, folder: &str, bytes: Bytes) -> Result<Digest, StoreError> {
        let digest = digest(bytes.clone()).await;
        let name = name_by_digest(folder, digest)?;
        let stored = self.recode(bytes, Packing::pack).await;
        let stored = stored.map_err(|error| self.unwritten(&name, &error.into()))?;
        self.put_with(&name, stored, Haste::Bulk).await?;
        Ok(digest)
    }

    /// Gets what [`Self::save`] put, and checks it against its digest.
    pub async fn load(&self, folder: &str, expected: Digest) -> Result<Bytes, StoreError> {
        self.get_checked(name_by_digest(folder, expected)?, expected).await
    }

    async fn get_checked(&self, name: String, expected: Digest) -> Result<Bytes, StoreError> {
        let store = self.url.to_string();
        let Some(stored) = self.get_in_bulk(&name, None).await? else {
            return Err(StoreError::Absent { store, name });
        };
        match self.recode(stored, Packing::unpack).await {
            Ok(bytes) if digest(bytes.clone()).await == expected => Ok(bytes),
            _ => Err(self.corrupt(name)),
        }
    }

    async fn get_in_bulk(&self, name: &str, length: Option<usize>) -> Result<Option<Bytes>, StoreError> {
        match &self.place {
            Place::Bucket(bucket) if !is_of_the_decision_log(name) => {
                check(name)?;
                bucket
                    .get_in_bulk(name, length)
                    .await
                    .map_err(|reason| self.unreachable("read", name, &reason))
            }
            _ => self.get(name).await,
        }
    }

    /// The bytes of an object of about this `length`, as they are stored and unchecked. Reading them may wait for a disk.
    pub(crate) async fn reader(&self, name: &str, length: usize) -> Result<Box<dyn Read + Send>, StoreError> {
        let found: Option<Box<dyn Read + Send>> = match &self.place {
            Place::Folder(folder) if !is_of_the_decision_log(name) => {
                let file = folder.read(name, Folder::file).await;
                file.map_err(|error| self.unreachable("read", name, &error.into()))?
                    .map(|it| Box::new(it) as _)
            }
            _ => self.get_in_bulk(name, Some(length)).await?.map(|it| Box::new(it.reader()) as _),
        };
        found.ok_or_else(|| StoreError::Absent { store: self.url.to_string(), name: name.into() })
    }

    pub(crate) fn corrupt(&self, name: String) -> StoreError {
        ERRORS.store.inc();
        StoreError::Corrupt { store: self.url.to_string(), name }
    }

    async fn recode(
        &self,
        bytes: Bytes,
        how: fn(&Packing, &Bytes) -> Result<Bytes, DataError>,
    ) -> Result<Bytes, DataError> {
        match self.packing.clone() {
            Some(packing) => blocking(move || how(&packing, &bytes)).await,
            None => Ok(bytes),
        }
    }

    fn unwritten(&self, name: &str, failure: &Failure) -> StoreError {
        match self.unreachable("write", name, failure) {
            StoreError::Unreachable { store, name, reason, .. } if lacks_room(failure) => {
                StoreError::Full { store, name, reason }
            }
            error => error,
        }
    }

    pub(crate) fn unreachable(&self, verb: &'static str, name: &str, reason: &Failure) -> StoreError {
        ERRORS.store.inc();
        let (store, name) = (self.url.to_string(), name.to_owned());
        StoreError::Unreachable { store, verb, name, reason: without_body(&reason.to_string()) }
    }
}

/// Keeps only the code of an S3 server's error. The rest may quote credentials, and a member's errors reach the bank.
pub(crate) fn without_body(failure: &str) -> String {
    const STATUS: &str = "status code: ";
    const NO_LISTING: &str = "invalid list response";
    // A proxy's reply need not be XML.
    let after_status = failure.match_indices(STATUS).find_map(|(at, _)| {
        let body = at + STATUS.len() + failure[at + STATUS.len()..].find(": ")? + 2;
        (!failure[body..].starts_with(';')).then_some(body)
    });
    // The parser of a listing quotes a reply that is no listing.
    let after_listing = failure.find(NO_LISTING).map(|at| at + NO_LISTING.len());
    let begins = [after_status, after_listing, failure.find("<?xml"), failure.find("<Error")]
        .into_iter()
        .flatten()
        .min();
    let (context, body) = failure.split_at(begins.unwrap_or(failure.len()));
    let code = body.split_once("<Code>").and_then(|(_, rest)| rest.split('<').next());
    format!("{context}{}", code.unwrap_or_default())
}

pub(crate) fn name_by_digest(folder: &str, digest: Digest) -> Result<String, StoreError> {
    let name = format!("{folder}/{digest}");
    check(&name).map(|()| name)
}

fn top_folder(name: &str) -> &str {
    name.split_once('/').map_or(name, |(top, _)| top)
}

/// Refuses a name that could lead out of a folder or need escaping in a URL, since names may come from the network.
fn check(name: &str) -> Result<(), StoreError> {
    if is_name(name) { Ok(()) } else { Err(StoreError::Name(name.to_owned())) }
}

/// Whether a node can have put an object of this name. A listing passes over any other, such as `lost+found`.
fn is_name(name: &str) -> bool {
    let plain = |byte: u8| byte.is_ascii_alphanumeric() || b"-_.=".contains(&byte);
    name.split('/').all(|part| !part.is_empty() && !part.starts_with('.') && part.bytes().all(plain))
}

/// Whether a write failed for lack of room. These are HTTP's words, MinIO's and Ceph's. Garage says nothing.
fn lacks_room(failure: &Failure) -> bool {
    use std::io::ErrorKind::{FileTooLarge, QuotaExceeded, StorageFull};
    match failure.downcast_ref::<std::io::Error>() {
        Some(error) => matches!(error.kind(), StorageFull | QuotaExceeded | FileTooLarge),
        None => ["Insufficient Storage", "StorageFull", "QuotaExceeded", bucket::UNREADABLE]
            .iter()
            .any(|code| failure.to_string().contains(code)),
    }
}

async fn digest(bytes: Bytes) -> Digest {
    blocking(move || Digest::of(&bytes)).await
}

#[cfg(test)]
mod tests {
    #[tokio::test]
    async fn a_damaged_note_is_not_an_absent_one() {
        let folder = tempfile::tempdir().unwrap();
        let store = super::Store::open(&super::StoreConfig::folder(folder.path())).unwrap();
        store.put("torn", "[1".into()).await.unwrap();
        assert_eq!(store.read_json::<Vec<u8>>("absent").await.unwrap(), None);
        assert!(matches!(store.read_json::<Vec<u8>>("torn").await, Err(super::StoreError::Corrupt { .. })));
    }

    #[test]
    fn an_error_keeps_its_code_and_none_of_the_credentials_that_the_server_quotes() {
        let body = "<Error><Code>ExpiredToken</Code><Token-0>secret</Token-0></Error>";
        let failure = format!("400 Bad Request: <?xml version=\"1.0\"?>\n{body}");
        assert_eq!(super::without_body(&failure), "400 Bad Request: ExpiredToken");
    }
}
