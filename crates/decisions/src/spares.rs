//! A spare is a small signed file of decisions that the store took before their answers left, in place of a mirror of
//! the other site. It waits in `decision-spares/<stream>/`, and the mirrors sweep it away once the usual files have its
//! decisions. If those do not come, as when the gateway's site is lost, they first copy it into the stream's folder.

use std::{
    collections::{BTreeMap, BTreeSet},
    convert::Infallible,
    ops::Range,
    time::Duration,
};

use anyhow::Result;
use cluster::{
    blocking,
    store::{Store, StoreError},
};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

use crate::{
    file::{self, File, Name},
    joined,
    outbox::Outbox,
    sent::Sent,
    stream::Stream,
};

const FOLDER: &str = "decision-spares";
const SWEEP_EVERY: Duration = Duration::from_secs(5);
const PARALLEL_FILES: usize = 16;

pub struct Sweeper {
    store: Store,
    sent: Sent,
    /// The last spare of each stream in the round before.
    latest: BTreeSet<String>,
}

struct Spare {
    name: String,
    numbers: Range<u64>,
}

pub async fn put(store: &Store, File { name, bytes, .. }: File) -> Result<()> {
    let stream_and_leaf = name.splitn(3, '/').last().unwrap_or_default();
    Ok(store.put(&format!("{FOLDER}/{stream_and_leaf}"), bytes).await?)
}

/// For each stream that has spares waiting, the number after their last decision.
pub async fn ends(store: &Store) -> Result<BTreeMap<Stream, u64>, StoreError> {
    let end = |spares: Vec<Spare>| spares.iter().map(|it| it.numbers.end).max().unwrap_or_default();
    Ok(list(store).await?.into_iter().map(|(stream, spares)| (stream, end(spares))).collect())
}

async fn list(store: &Store) -> Result<BTreeMap<Stream, Vec<Spare>>, StoreError> {
    let mut streams = BTreeMap::<_, Vec<_>>::new();
    for name in store.list(FOLDER).await? {
        if let Some((Name { stream, .. }, numbers)) = Name::parse(&name).zip(file::spare_numbers(&name)) {
            streams.entry(stream).or_default().push(Spare { name, numbers });
        }
    }
    Ok(streams)
}

impl Sweeper {
    pub fn of(Outbox { store, sent, .. }: &Outbox) -> Self {
        Self { store: store.clone(), sent: sent.clone(), latest: BTreeSet::new() }
    }

    pub async fn keep_sweeping(mut self) -> Infallible {
        loop {
            sleep(SWEEP_EVERY).await;
            if let Err(error) = self.round().await {
                tracing::warn!("cannot sweep the decision log's spares in the store: {error:#}");
            }
        }
    }

    /// Any number of mirrors may do this at once, and stop at any point. A stream that fails holds up no other.
    async fn round(&mut self) -> Result<()> {
        let (mut outcome, mut latest) = (Ok(()), BTreeSet::new());
        for (stream, spares) in list(&self.store).await? {
            let last = spares[spares.len() - 1].name.clone();
            // To adopt the spares of a gateway that lives would only waste names.
            let has_fallen_silent = self.latest.contains(&last);
            outcome = outcome.and(self.sweep(&stream, spares, has_fallen_silent).await);
            latest.insert(last);
        }
        self.latest = latest;
        outcome
    }

    async fn sweep(&self, stream: &Stream, mut spares: Vec<Spare>, has_fallen_silent: bool) -> Result<()> {
        let folder = file::stream_folder(stream);
        let listed = self.store.list(&folder).await?;
        let mut files =
            Vec::from_iter(listed.into_iter().filter_map(|it| Some((file::held_numbers(&it)?, it))));
        files.retain(|(held, _)| {
            spares.iter().any(|it| it.numbers.start < held.end && held.start < it.numbers.end)
        });
        if has_fallen_silent {
            let is_needed = |it: &&Spare| !it.is_within(files.iter().map(|(held, _)| held));
            let adoptions = Vec::from_iter(spares.iter().filter(is_needed).map(|it| self.adopt(it, &folder)));
            stream::iter(adoptions).buffered(PARALLEL_FILES).try_collect::<()>().await?;
        }
        // A backup is under way, and every deletion would be dropped.
        if self.store.is_held(FOLDER).await? {
            return Ok(());
        }
        let mut safe = Vec::new();
        for (_, name) in files {
            safe.extend(self.secure(name).await?);
            let replaced = Vec::from_iter(spares.extract_if(.., |it| it.is_within(&safe)));
            let deletions = Vec::from_iter(replaced.iter().map(|it| self.store.delete(&it.name)));
            stream::iter(deletions).buffered(PARALLEL_FILES).try_collect::<()>().await?;
        }
        Ok(())
    }

    /// One that is damaged stays where it is, so that its stream is not taken for whole.
    async fn adopt(&self, spare: &Spare, folder: &str) -> Result<()> {
        let name = spare.name.replacen(file::folder_of(&spare.name), folder, 1);
        let bytes = self.store.get(&spare.name).await?;
        if let Some(file) = blocking(move || File::checked(&name, bytes?)).await {
            self.store.put(&file.name, file.bytes.clone()).await?;
            // A disk that keeps nothing must not hold up the rest.
            self.sent.add(file).await.ok();
        }
        Ok(())
    }

    /// Returns the numbers that a file holds intact, and would still hold after the loss of a site. A listing does not
    /// show that, since the file's put may have reached only one of the store's servers.
    async fn secure(&self, name: String) -> Result<Vec<Range<u64>>> {
        let bytes = self.store.secure(&name).await?;
        let intact = move || {
            let file = File::checked(&name, bytes?)?;
            match file::joined_numbers(&name) {
                Some(_) => Some(joined::intact_files(&file)),
                None => (!file.is_forged()).then(|| vec![name]),
            }
        };
        Ok(blocking(intact).await.iter().flatten().filter_map(|name| file::held_numbers(name)).collect())
    }
}

impl Spare {
    fn is_within<'a>(&self, held: impl IntoIterator<Item = &'a Range<u64>>) -> bool {
        file::holes(self.numbers.clone(), held.into_iter().cloned()).is_empty()
    }
}
