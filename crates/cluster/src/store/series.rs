//! Numbered objects that come and go by the second: checkpoints, copies of the ledger, heads of the chain.
//!
//! All lie in one folder, as `<number>-<digest>`. With a folder for each number, some S3 servers keep
//! the empty ones for minutes and walk them all, and a listing then takes tens of seconds. A walk can also
//! miss both an object that is deleted meanwhile and the newer one that replaced it.

use std::time::Duration;

use bytes::Bytes;
use charter::Digest;
use tokio::time::Instant;

use super::{Store, StoreError, digest, unless_lost};

#[derive(Clone)]
pub struct Series {
    store: Store,
    folder: String,
}

impl Store {
    pub fn series(&self, folder: &str) -> Series {
        Series { store: self.clone(), folder: folder.to_owned() }
    }
}

impl Series {
    pub async fn save(&self, number: u64, bytes: Bytes) -> Result<Digest, StoreError> {
        let digest = digest(bytes.clone()).await;
        self.store.put(&self.name(number, digest), bytes).await.map(|()| digest)
    }

    /// Like [`Self::save`], for an object that may safely [come back](Store::put_promptly) after it has been deleted.
    pub async fn save_promptly(&self, number: u64, bytes: Bytes) -> Result<(), StoreError> {
        self.store.put_promptly(&self.name(number, digest(bytes.clone()).await), bytes).await
    }

    /// Files an empty object, whose name says all.
    pub async fn note(&self, number: u64, digest: Digest) -> Result<(), StoreError> {
        self.store.put(&self.name(number, digest), Bytes::new()).await
    }

    pub async fn load(&self, number: u64, digest: Digest) -> Result<Bytes, StoreError> {
        self.store.get_checked(self.name(number, digest), digest).await
    }

    pub async fn has(&self, number: u64, digest: Digest) -> Result<bool, StoreError> {
        Ok(self.store.get(&self.name(number, digest)).await?.is_some())
    }

    /// Each object's number and digest, the lowest first. A number may have more than one object.
    pub async fn list(&self) -> Result<Vec<(u64, Digest)>, StoreError> {
        let parse = |name: &String| {
            let (number, digest) = name.rsplit('/').next()?.split_once('-')?;
            Some((number.parse().ok()?, digest.parse().ok()?))
        };
        let mut all: Vec<_> = self.store.list(&self.folder).await?.iter().filter_map(parse).collect();
        all.sort_unstable();
        Ok(all)
    }

    /// The intact object with the highest number. A listing is stale as soon as it is made: what it names
    /// may be deleted, because newer objects have come. So each loss is followed by a new listing.
    pub async fn newest(&self) -> Result<Option<Bytes>, StoreError> {
        self.newest_of(self.list().await?).await
    }

    async fn newest_of(&self, mut listed: Vec<(u64, Digest)>) -> Result<Option<Bytes>, StoreError> {
        let mut lost = Vec::new();
        while let Some(&(number, digest)) = listed.iter().rfind(|object| !lost.contains(*object)) {
            if let Some(bytes) = unless_lost(self.load(number, digest).await)? {
                return Ok(Some(bytes));
            }
            lost.push((number, digest));
            listed = self.list().await?;
        }
        Ok(None)
    }

    pub async fn delete(&self, number: u64, digest: Digest) -> Result<(), StoreError> {
        self.store.delete(&self.name(number, digest)).await
    }

    pub async fn delete_even_if_held(&self, number: u64, digest: Digest) -> Result<(), StoreError> {
        self.store.delete_even_if_held(&self.name(number, digest)).await
    }

    pub async fn delete_below(&self, floor: u64) -> Result<(), StoreError> {
        for (number, digest) in self.list().await?.into_iter().take_while(|&(number, _)| number < floor) {
            self.delete(number, digest).await?;
        }
        Ok(())
    }

    fn name(&self, number: u64, digest: Digest) -> String {
        format!("{}/{number}-{digest}", self.folder)
    }
}

/// Reads a series again and again, whose writers delete what they replace. A bucket's listing costs twelve times as much as a
/// get, so there it lists only once the one object that it knows of has gone.
pub struct SeriesReader {
    series: Series,
    /// The last listing, and until when it may be used.
    listed: Option<(Vec<(u64, Digest)>, Instant)>,
}

impl SeriesReader {
    /// How often the series is listed anyway, in case a writer has died before deleting what it replaced.
    const LIST_EVERY: Duration = Duration::from_mins(1);
    /// How often an empty series is listed. Its first object replaces none, so no get can show that it has come.
    const LIST_EMPTY_EVERY: Duration = Duration::from_secs(20);

    pub fn new(series: Series) -> Self {
        Self { series, listed: None }
    }

    pub async fn list(&mut self) -> Result<Vec<(u64, Digest)>, StoreError> {
        if let Some((listed, _)) = self.listed.as_ref().filter(|(_, until)| Instant::now() < *until) {
            match listed[..] {
                [] => return Ok(Vec::new()),
                [(number, digest)] if self.series.has(number, digest).await? => return Ok(listed.clone()),
                _ => {}
            }
        }
        let listed = self.series.list().await?;
        let until =
            Instant::now() + if listed.is_empty() { Self::LIST_EMPTY_EVERY } else { Self::LIST_EVERY };
        self.listed = self.series.store.is_bucket().then(|| (listed.clone(), until));
        Ok(listed)
    }

    /// See [`Series::newest`].
    pub async fn newest(&mut self) -> Result<Option<Bytes>, StoreError> {
        let listed = self.list().await?;
        self.series.newest_of(listed).await
    }

    /// Saves an object in place of those with lower numbers.
    pub async fn replace(&mut self, number: u64, bytes: Bytes) -> Result<(), StoreError> {
        self.listed = None;
        self.series.save(number, bytes).await?;
        self.series.delete_below(number).await
    }
}

#[cfg(test)]
mod tests {
    use super::{super::StoreConfig, *};

    #[tokio::test]
    async fn the_newest_is_found_although_all_that_was_listed_has_been_replaced() {
        let folder = tempfile::tempdir().unwrap();
        let series = Store::open(&StoreConfig::folder(folder.path())).unwrap().series("ledger");
        series.save(1, "old".into()).await.unwrap();
        let stale = series.list().await.unwrap();
        series.save(2, "new".into()).await.unwrap();
        series.note(3, Digest::of(b"damaged")).await.unwrap();
        series.delete_below(2).await.unwrap();
        assert_eq!(series.newest_of(stale).await.unwrap().unwrap(), "new");
    }
}
