//! Replacing the store's small files with joined ones. A gateway adds 43,000 names a day, and a store may have room for
//! only a few million.
//!
//! One round stores joined files, and the next deletes the loose files that they hold, so that a listing that is under
//! way meets one or the other. Joined files are never deleted. So any number of mirrors may do this at
//! once, and stop at any point. Those that see the same loose files make the same joined one.
//!
//! If the store refuses the deletes, the mirrors warn and stop joining.

use std::{collections::BTreeSet, convert::Infallible, time::Duration};

use anyhow::{Context, Result};
use cluster::{blocking, store::Store};
use futures::{StreamExt, TryStreamExt, stream};
use tokio::time::sleep;

use crate::{
    file::{self, FOLDER, File, Kind, Name},
    joined::{self, MAX_FILES},
    sent::Sent,
};

const JOIN_EVERY: Duration = Duration::from_mins(10);
/// The round that deletes follows this soon, since whoever reads the files directly meets those decisions twice until then.
const DELETE_AFTER: Duration = Duration::from_secs(5);
/// Files are joined once they have this many decisions, which bounds the memory that it takes.
const FULL_ROWS: u64 = 1 << 20;
const PARALLEL_FILES: usize = 8;

pub struct Joiner {
    store: Store,
    sent: Sent,
    /// The joined files that were in the store in the last round, beside loose files that they hold.
    ripe: BTreeSet<String>,
    /// Those that this process has put. Another's put may have been cut short, and have reached only one server.
    durable: BTreeSet<String>,
}

/// One stream's folder, as it was listed.
struct Folder {
    loose: BTreeSet<String>,
    joined: Vec<String>,
    is_closed: bool,
}

impl Joiner {
    pub(crate) fn new(store: Store, sent: Sent) -> Self {
        Self { store, sent, ripe: BTreeSet::new(), durable: BTreeSet::new() }
    }

    pub(crate) async fn keep_joining(mut self) -> Infallible {
        // Mirrors that were started together would otherwise each read, join and put the same files.
        sleep(JOIN_EVERY * u32::from(getrandom::u32().unwrap_or_default() as u8) / 256).await;
        loop {
            sleep(JOIN_EVERY).await;
            let mut outcome = self.round().await;
            if !self.ripe.is_empty() {
                sleep(DELETE_AFTER).await;
                outcome = self.delete_ripe().await.and(outcome);
            }
            if let Err(error) = outcome {
                tracing::warn!("cannot join the decision log's small files in the store: {error:#}");
            }
        }
    }

    /// Nothing more is joined while a loose file waits to be deleted. So a store that refuses deletes does not come
    /// to hold the whole log twice.
    pub async fn round(&mut self) -> Result<()> {
        let Some(folders) = self.delete_ripe().await? else { return Ok(()) };
        // A batch that cannot be read holds up no other.
        let mut joined = Ok(());
        for batch in folders.iter().flat_map(Folder::batches) {
            joined = joined.and(self.join(batch).await);
        }
        joined
    }

    /// Returns what is left, unless some loose files have only now been found to be joined.
    async fn delete_ripe(&mut self) -> Result<Option<Vec<Folder>>> {
        let listed = self.store.list(FOLDER).await?;
        let streams = listed.chunk_by(|a, b| file::folder_of(a) == file::folder_of(b));
        let (mut folders, mut holding) = (Vec::new(), BTreeSet::new());
        for names in streams {
            let mut folder = Folder::of(names);
            for joined in &folder.joined {
                if self.holds_any(joined, &folder.loose).await {
                    holding.insert(joined.clone());
                    if self.ripe.contains(joined) && self.delete_held(joined, &mut folder.loose).await? {
                        holding.remove(joined);
                    }
                }
            }
            folders.push(folder);
        }
        let is_waiting = !holding.is_subset(&self.ripe);
        self.durable.retain(|name| holding.contains(name));
        self.ripe = holding;
        Ok((!is_waiting).then_some(folders))
    }

    async fn holds_any(&self, joined: &str, loose: &BTreeSet<String>) -> bool {
        let numbers = file::joined_numbers(joined).unwrap_or_default();
        let may_hold = |name: &String| file::numbers(name).is_some_and(|it| numbers.contains(&it.start));
        loose.iter().any(may_hold)
            && joined::contents(&self.store, joined).await.iter().flatten().any(|it| loose.contains(&it.0))
    }

    /// Returns `false` if it cannot read some back intact from the joined file. They then stay, to be joined again.
    async fn delete_held(&mut self, joined: &str, loose: &mut BTreeSet<String>) -> Result<bool> {
        let (name, bytes) = (joined.to_owned(), self.store.get(joined).await.ok().flatten());
        let check = move || File::checked(&name, bytes?).map(|file| (joined::intact_files(&file), file));
        let Some((held, file)) = blocking(check).await else { return Ok(false) };
        if !self.durable.contains(joined) {
            self.store.put(joined, file.bytes.clone()).await?;
            self.durable.insert(joined.into());
        }
        // The store may be put back at any moment to a backup that has the loose files alone, which we then delete.
        let date =
            self.sent.replace(&held, file).await.context("this node's disk cannot keep a joined file")?;
        let delete = async |name: String| self.store.delete(&name).await;
        let doomed = Vec::from_iter(held.into_iter().filter(|name| loose.remove(name)));
        stream::iter(doomed).map(delete).buffered(PARALLEL_FILES).try_collect::<()>().await?;
        // That danger is over if the store still has it. An old day must not push newer ones out of what we keep.
        if self.store.get_part(joined, 0..1).await?.is_some() {
            self.sent.backdate(joined, date).await;
        }
        Ok(!self.holds_any(joined, loose).await)
    }

    /// A damaged file stays as it is.
    async fn join(&mut self, names: Vec<String>) -> Result<()> {
        let get = async |name: String| self.store.get(&name).await.map(|bytes| Some((name, bytes?)));
        let found: Vec<_> = stream::iter(names).map(get).buffered(PARALLEL_FILES).try_collect().await?;
        // If one has gone, another mirror has joined it since the listing.
        let Some(found) = found.into_iter().collect::<Option<Vec<_>>>() else { return Ok(()) };
        let intact = found.into_iter().filter_map(|(name, bytes)| File::checked(&name, bytes));
        if let Some(File { name, bytes, .. }) = blocking(|| joined::join(intact.collect())).await? {
            self.store.put(&name, bytes).await?;
            self.durable.insert(name.clone());
            self.ripe.insert(name);
        }
        Ok(())
    }
}

impl Folder {
    fn of(names: &[String]) -> Self {
        let mut folder = Self { loose: BTreeSet::new(), joined: Vec::new(), is_closed: false };
        for name in names {
            match Name::parse(name).map(|name| name.kind) {
                Some(Kind::Decisions { .. }) => _ = folder.loose.insert(name.clone()),
                Some(Kind::Joined { .. }) => folder.joined.push(name.clone()),
                Some(Kind::Closing) => folder.is_closed = true,
                Some(Kind::Spare { .. } | Kind::Index { .. } | Kind::Damaged) | None => {}
            }
        }
        folder
    }

    /// The last files wait for more, until the stream has been closed.
    fn batches(&self) -> Vec<Vec<String>> {
        let (mut batches, mut batch, mut rows) = (Vec::new(), Vec::new(), 0);
        for name in &self.loose {
            batch.push(name.clone());
            rows += u64::from(file::rows(name));
            if batch.len() == MAX_FILES || rows >= FULL_ROWS {
                batches.push(std::mem::take(&mut batch));
                rows = 0;
            }
        }
        batches.extend((self.is_closed && batch.len() > 1).then_some(batch));
        batches
    }
}

#[cfg(test)]
mod tests {
    use charter::Digest;

    use super::*;

    #[test]
    fn a_day_of_one_gateways_files_takes_43_names() {
        let name =
            |at| format!("decisions/day=2027-01-02/2027-01-02-a/{at:012}-1-{}.parquet", Digest::of(b""));
        let mut folder = Folder::of(&Vec::from_iter((0..43_200).map(name)));
        assert_eq!(Vec::from_iter(folder.batches().iter().map(Vec::len)), [MAX_FILES; 42]);
        folder.is_closed = true;
        assert_eq!(folder.batches().len(), 43);
    }
}
