//! Where a store's objects lie: in a folder or a bucket, and the decision log's perhaps in a second one.
//!
//! The second may keep every version of an object, and so must get nothing that an erasure has to reach. Whatever of the
//! log lies in the first is still found there, so nothing need be moved when a bank gives its log a bucket.

use std::{collections::BTreeMap, ops::Range, path::Path, sync::Arc, time::Duration};

use bytes::Bytes;

use super::{
    Listed, StoreConfig,
    bucket::{Bucket, Failure, Haste},
    folder::{Durability, Folder},
    top_folder,
};

/// The decision log's files, and all that says which of them count. Its spares come and go, so they are not among these.
pub const DECISION_LOG: [&str; 5] =
    ["decisions", "decision-days", "decision-gaps", "decision-streams", "decision-vouchers"];

pub type OpenFolder = fn(&Path, Durability) -> std::io::Result<Folder>;

#[derive(Clone)]
pub enum Place {
    Folder(Folder),
    Bucket(Arc<Bucket>),
}

pub fn is_of_the_decision_log(name: &str) -> bool {
    DECISION_LOG.contains(&top_folder(name))
}

impl Place {
    /// The store's own place, and the decision log's if it has one.
    pub fn open_both(
        config: &StoreConfig,
        persistence: Duration,
        open: OpenFolder,
    ) -> Result<(Self, Option<Self>), Failure> {
        let open = |url: &str| Self::open(url, config, persistence, open);
        let Some(log) = &config.decision_log_url else { return Ok((open(&config.url)?, None)) };
        let [own_folder, log_folder] = [&config.url, log].map(|it| format!("{}/", it.trim_end_matches('/')));
        if own_folder.starts_with(&log_folder) || log_folder.starts_with(&own_folder) {
            return Err("neither of `url` and `decision_log_url` may lie within the other".into());
        }
        if log.split(':').next() != config.url.split(':').next() {
            return Err("`url` and `decision_log_url` must both be buckets, or both be folders".into());
        }
        Ok((open(&config.url)?, Some(open(log)?)))
    }

    fn open(
        url: &str,
        config: &StoreConfig,
        persistence: Duration,
        open: OpenFolder,
    ) -> Result<Self, Failure> {
        let StoreConfig { url: own, decision_log_url, .. } = config.clone();
        let urls_alone = StoreConfig { url: own, decision_log_url, ..StoreConfig::default() };
        match url.split_once("://") {
            Some(("file", _)) if *config != urls_alone => Err("a folder takes no setting but `url`".into()),
            Some(("file", path)) if path.starts_with('/') => {
                Ok(Self::Folder(open(Path::new(path), Durability::Synced)?))
            }
            Some(("s3", location)) => {
                Ok(Self::Bucket(Arc::new(Bucket::open(location, config, persistence)?)))
            }
            _ => Err("`url` must be file:///path or s3://bucket/prefix".into()),
        }
    }

    pub async fn put(&self, name: &str, bytes: Bytes, haste: Haste) -> Result<(), Failure> {
        match self {
            Self::Folder(folder) => Ok(folder.write(name, bytes).await?),
            Self::Bucket(bucket) if matches!(haste, Haste::Bulk) => bucket.put_in_bulk(name, bytes).await,
            Self::Bucket(bucket) => bucket.put(name, bytes, haste).await,
        }
    }

    pub async fn get(&self, name: &str) -> Result<Option<Bytes>, Failure> {
        match self {
            Self::Folder(folder) => Ok(folder.read(name, Folder::get).await?.map(Bytes::from)),
            Self::Bucket(bucket) => bucket.get(name).await,
        }
    }

    pub async fn get_part(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, Failure> {
        match self {
            Self::Folder(folder) => {
                Ok(folder.read(name, |folder, name| folder.get_part(name, range)).await?.map(Bytes::from))
            }
            Self::Bucket(bucket) => bucket.get_part(name, range).await,
        }
    }

    /// Makes an object durable that has just been read as `bytes`.
    pub async fn secure(&self, name: &str, bytes: Bytes) -> Result<(), Failure> {
        match self {
            Self::Folder(folder) => Ok(folder.read(name, Folder::secure).await?),
            Self::Bucket(bucket) => bucket.put(name, bytes, Haste::Patient).await,
        }
    }

    /// The names below `prefix` that sort after `after`, in any order.
    pub async fn list(&self, prefix: &str, after: Option<&str>) -> Result<Vec<String>, Failure> {
        let mut names = match self {
            Self::Folder(folder) => folder.read(prefix, Folder::list).await?,
            Self::Bucket(bucket) => bucket.list(prefix, after).await?.into_keys().collect(),
        };
        names.retain(|name| Some(name.as_str()) > after);
        Ok(names)
    }

    pub async fn survey(&self, prefix: &str) -> Result<BTreeMap<String, Listed>, Failure> {
        match self {
            Self::Folder(folder) => Ok(folder.run(prefix, Folder::survey).await?),
            Self::Bucket(bucket) => bucket.list(prefix, None).await,
        }
    }

    pub async fn delete(&self, name: &str) -> Result<(), Failure> {
        match self {
            Self::Folder(folder) => Ok(folder.run(name, Folder::delete).await?),
            Self::Bucket(bucket) => bucket.delete(name).await,
        }
    }
}
