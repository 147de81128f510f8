//! Reading a version's alert history back, a shard at a time.

use std::{ops::Range, sync::Arc};

use bundle::Bundle;
use charter::{Manifest, MemberId, Row, RunId};
use cluster::{
    blocking,
    cache::Cache,
    folders,
    shards::{AT_ONCE, Index, Spool},
    store::{Store, StoreError, unless_lost},
};
use futures::{StreamExt, TryStreamExt, stream};
use model::alerts::{History, Watch, WatchBuilder, WatchPart};

use crate::{attachments, overlay::listed::ListedAlerts};

/// The kind of attachment that holds the index of a version's history. Its header has the [`ListedAlerts`].
pub const KIND: &str = "alert-history";

/// Where a version's history has its shards.
pub fn shards(run: RunId) -> String {
    format!("{}/shards", folders::sealed(run, KIND))
}

pub struct KeptHistory {
    store: Store,
    folder: String,
    members: usize,
    files: Files,
    pub listed: ListedAlerts,
}

enum Files {
    /// As it was stored before 5.0.0.
    Whole(Arc<History>),
    Sharded(Index),
}

impl KeptHistory {
    /// `None` if it is lost.
    pub async fn open(store: &Store, manifest: &Manifest) -> Result<Option<Self>, StoreError> {
        let Some(file) = attachments::load(store, KIND, manifest).await? else {
            return Ok(None);
        };
        let (members, rows) = (manifest.contents.members.len(), manifest.customers as usize);
        let index = Index::from_bytes(&file);
        let header = index.as_ref().map(|it| it.header.clone()).unwrap_or_default();
        let Some(listed) = blocking(move || ListedAlerts::from_bytes(&header)).await else { return Ok(None) };
        let files = match index {
            Some(index) => Some(Files::Sharded(index)),
            None => blocking(move || History::from_bytes(&file, members, rows))
                .await
                .ok()
                .map(Arc::new)
                .map(Files::Whole),
        };
        let folder = shards(manifest.contents.run);
        Ok(files.map(|files| Self { store: store.clone(), folder, members, files, listed }))
    }

    /// The history of these `rows` of some roster. For each of them, `earlier` gives the same customer's row in this
    /// version's, if they were on it. `None` if a shard that it needs is lost.
    pub async fn gather(
        &self,
        rows: Range<usize>,
        earlier: Vec<Option<Row>>,
    ) -> Result<Option<History>, StoreError> {
        let (members, earlier) = (self.members, Arc::new(earlier));
        let take_over = async |mut history: History, from: Arc<History>| {
            let earlier = earlier.clone();
            blocking(move || {
                history.take_over(&from, &earlier);
                history
            })
            .await
        };
        let mut history = History::empty_shard(members, rows);
        let index = match &self.files {
            Files::Whole(whole) => return Ok(Some(take_over(history, whole.clone()).await)),
            Files::Sharded(index) => index,
        };
        // Rosters are in one order. Even a shard of newcomers reads one, since each has the members' thresholds.
        let [first, last] = [earlier.iter().flatten().next(), earlier.iter().flatten().next_back()]
            .map(|row| row.map_or(0, |row| row.0 as usize));
        for (shard, rows) in index.shards.iter().zip(index.row_ranges()) {
            if rows.start <= last && first < rows.end {
                let Some(file) = unless_lost(self.store.load(&self.folder, shard.digest).await)? else {
                    return Ok(None);
                };
                let Ok(from) = blocking(move || History::of_shard(&file, members, rows)).await else {
                    return Ok(None);
                };
                history = take_over(history, from.into()).await;
            }
        }
        Ok(Some(history))
    }
}

/// What [`KeptHistory::gather`] takes for rows of the version's own roster.
pub fn same_rows(rows: Range<usize>) -> Vec<Option<Row>> {
    (rows.start as u32..rows.end as u32).map(Row).map(Some).collect()
}

/// Builds what works out the alerts of the rows that are updated after a version was sealed. This reads every embedding,
/// which takes seconds at full size. It does without any of the history that is lost.
pub async fn watch(
    cache: &Cache,
    bundle: Arc<Bundle>,
    kept: Option<&KeptHistory>,
) -> Result<Watch, StoreError> {
    let sealed = bundle.clone();
    let mut builder = blocking(move || {
        // No member is told the nonce, so none can know which rows its outliers are measured against.
        let seed = u64::from_le_bytes(std::array::from_fn(|at| sealed.publication.heads.nonce.0[at]));
        let rows = sealed.roster.len();
        let boundary = |id: MemberId| {
            sealed.heads.boundary(id, rows, |row| sealed.members[id.index()].values(row..row + 1), seed)
        };
        WatchBuilder::new(
            sealed.heads.clone(),
            rows,
            sealed.charter.everyone().iter().map(boundary).collect(),
        )
    })
    .await;
    let part = async |rows: Range<usize>| {
        let history = match kept {
            Some(kept) => kept.gather(rows.clone(), same_rows(rows.clone())).await?,
            None => None,
        };
        let sealed = bundle.clone();
        let part = move || {
            let embeddings = Vec::from_iter(sealed.members.iter().map(|it| it.values(rows.clone())));
            WatchPart::new(&sealed.heads, &embeddings, &sealed.alerts.values(rows), history)
        };
        Ok::<_, StoreError>(blocking(part).await)
    };
    let mut parts =
        stream::iter(Vec::from_iter(bundle.roster.shards().into_iter().map(part))).buffered(AT_ONCE);
    // A run reads the served version afresh, beside the track that follows it.
    let mut table = Spool::named(cache, bundle.publication.manifest.digest());
    while let Some(part) = parts.try_next().await? {
        table.push(&part.table).await;
        builder = blocking(move || builder.and(part)).await;
    }
    Ok(builder.finish(table.finish().await?))
}
