//! What is done to each shard of a version, at the bank's workers or in the coordinator.

use std::{ops::Range, sync::Arc};

use bundle::{BundleError, SealedShard, Sealer};
use bytes::Bytes;
use charter::{Charter, Digest, MemberId, Row, RunId};
use cluster::{
    blocking,
    shards::{AT_ONCE, Shard, Source},
    work::{Blob, Kinds, Task, Workshop},
};
use futures::{TryFutureExt, future::try_join_all};
use model::{
    Heads, Layout,
    alerts::{Boundary, Examined, Excerpt, History, Records, Rules, Survey, Tally},
};
use serde::{Deserialize, Serialize};

use crate::{
    alerts::{checkpoint, history_shards},
    error::RunError,
    runs::alert_history,
};

pub fn tasks(kinds: Kinds) -> Kinds {
    kinds.with::<Bundling>().with::<Surveying>().with::<Raising>()
}

/// Much of each task takes one thread, or waits for the store.
fn shards_at_once(threads: usize) -> usize {
    2 * threads.min(AT_ONCE)
}

/// Seals each member's embeddings of one shard, and stores them in the bundle.
#[derive(Clone, Serialize, Deserialize)]
pub struct Bundling {
    pub run: RunId,
    pub first: usize,
    pub customers: Blob,
    pub members: Vec<(Sealer, Blob)>,
}

impl Task for Bundling {
    const KIND: &str = "bundle";
    /// Each sealed shard, with the digest of the very values that it has sealed.
    type Output = Vec<(SealedShard, Digest)>;
    type Error = RunError;

    fn at_once(&self, threads: usize) -> usize {
        shards_at_once(threads)
    }

    async fn run(self, shop: Arc<Workshop>) -> Result<Self::Output, RunError> {
        let (first, Blob(customers)) = (self.first, self.customers);
        let seal = move || {
            let seal = |(sealer, values): &(Sealer, Blob)| {
                let (file, sealed) = sealer.shard(first, bytemuck::cast_slice(&customers), &values.0);
                (file, (sealed, Digest::of(&values.0)))
            };
            self.members.iter().map(seal).unzip()
        };
        let ((files, sealed), folder): ((Vec<_>, _), _) = (blocking(seal).await, bundle::folder(self.run));
        try_join_all(files.into_iter().map(|file| shop.cache.store().save(&folder, file))).await?;
        Ok(sealed)
    }
}

/// By member, the boundaries that its standing alerts are held to.
type BrokenBoundaries = Vec<Vec<(u16, Boundary)>>;

/// What the tests read of one shard. Each list is by member.
#[derive(Clone, Serialize, Deserialize)]
pub struct Evidence {
    pub run: RunId,
    pub charter: Digest,
    pub heads: Digest,
    pub rows: Range<usize>,
    pub embeddings: Vec<Digest>,
    /// The coordinator's own copy of the embeddings, with their digests. If those match, the store need not be read.
    #[serde(skip)]
    pub at_hand: Vec<(Bytes, Digest)>,
    pub records: Vec<Blob>,
    pub boundaries: Vec<Boundary>,
    /// In [`alert_history::carried`].
    pub history: Digest,
}

impl Evidence {
    /// Hands `test` each member's examination, and the history that the run starts from. Outliers are sought only if the
    /// `broken` boundaries are given.
    async fn examine<T: Send + 'static>(
        self,
        shop: &Workshop,
        broken: Option<BrokenBoundaries>,
        test: impl FnOnce(&Layout, &[Examined], History) -> T + Send + 'static,
    ) -> Result<T, RunError> {
        let (folder, carried) = (bundle::folder(self.run), alert_history::carried(self.run));
        let load_heads = async {
            let charter = shop.cache.part(&folder, self.charter).await?;
            let charter =
                Charter::from_toml(&String::from_utf8_lossy(&charter)).map_err(BundleError::from)?;
            let heads = shop.cache.part(&folder, self.heads).await?;
            Ok::<_, RunError>(Heads::from_bytes(&Layout::of(&charter), &heads)?)
        };
        let heads = shop.keep(self.charter.then(self.heads), load_heads).await?;
        // Copies of the shards would take as much of the disk again as the members' replies.
        let (store, layout, rows) = (shop.cache.store(), heads.layout(), self.rows.len());
        let load = async |(member, &digest): (MemberId, _)| {
            let own = self.at_hand.get(member.index()).cloned();
            let intact = move || own.map(|it| (it.0.to_vec(), it.1)).filter(|it| Digest::of(&it.0) == it.1);
            if let Some((values, _)) = blocking(intact).await {
                return Ok(values);
            }
            let (file, bytes) = (store.load(&folder, digest).await?, rows * layout.embedding_bytes(member));
            let values = blocking(move || bundle::unpack(file, bytes)).await;
            Ok::<_, RunError>(values.ok_or(BundleError::Misshapen("embeddings"))?)
        };
        let values = try_join_all(Vec::from_iter(layout.members().iter().zip(&self.embeddings).map(load)));
        let (values, history) = tokio::try_join!(values, store.load(&carried, self.history).err_into())?;
        blocking(move || {
            let layout = heads.layout();
            let examine =
                |((member, embeddings), (Blob(records), boundary)): ((MemberId, Vec<u8>), (Blob, _))| {
                    let viewed =
                        heads.view(member, &embeddings, Records::from_bytes(records.into(), rows)?, boundary);
                    let Some(broken) = &broken else { return Some(viewed) };
                    Some(viewed.with_outliers().held_to(broken[member.index()].clone()))
                };
            let members =
                layout.members().iter().zip(values).zip(self.records.into_iter().zip(self.boundaries));
            let members: Option<Vec<_>> = members.map(examine).collect();
            let members = members.ok_or(BundleError::Misshapen("embeddings"))?;
            Ok(test(layout, &members, history_shards::read(&history, members.len(), self.rows)?))
        })
        .await
    }
}

/// One shard's part in the next pass of the rules.
#[derive(Clone, Serialize, Deserialize)]
pub struct Surveying(pub Evidence, pub Rules);

impl Task for Surveying {
    const KIND: &str = "survey";
    type Output = Survey;
    type Error = RunError;

    fn at_once(&self, threads: usize) -> usize {
        shards_at_once(threads)
    }

    async fn run(self, shop: Arc<Workshop>) -> Result<Survey, RunError> {
        let Self(evidence, rules) = self;
        evidence.examine(&shop, None, move |_, members, history| rules.survey(members, &history)).await
    }
}

/// Raises one shard's alerts. It stores their seal, and the new version's history.
#[derive(Clone, Serialize, Deserialize)]
pub struct Raising {
    pub evidence: Evidence,
    pub rules: Rules,
    pub broken: BrokenBoundaries,
    pub sealer: Sealer,
    pub customers: Blob,
    /// The shard's rows that the candidate is measured on, which count from its first.
    pub sampled: Vec<Row>,
}

#[derive(Serialize, Deserialize)]
pub struct Raised {
    pub alerts: Blob,
    pub sealed: SealedShard,
    pub history: Shard,
    pub tally: Tally,
    pub excerpt: Excerpt,
}

impl Task for Raising {
    const KIND: &str = "raise";
    type Output = Raised;
    type Error = RunError;

    fn at_once(&self, threads: usize) -> usize {
        shards_at_once(threads)
    }

    async fn run(self, shop: Arc<Workshop>) -> Result<Raised, RunError> {
        let Self { evidence, rules, broken, sealer, customers: Blob(customers), sampled } = self;
        let (run, rows) = (evidence.run, evidence.rows.clone());
        let raise = move |layout: &Layout, members: &[Examined], mut history: History| {
            let (alerts, tally) = rules.raise(members, &mut history);
            let alerts = Blob(alerts.into_iter().flat_map(|it| it.to_bytes(layout)).collect());
            let sealed = sealer.shard(rows.start, bytemuck::cast_slice(&customers), &alerts.0);
            let excerpt = Excerpt::of(members, &history, &sampled);
            (alerts, sealed, history_shards::write(history), tally, excerpt)
        };
        let (alerts, (file, sealed), history, tally, excerpt) =
            evidence.examine(&shop, Some(broken), raise).await?;
        let (store, folders) = (shop.cache.store(), [bundle::folder(run), checkpoint::shards(run)]);
        let (_, history) = tokio::try_join!(
            store.save(&folders[0], file),
            store.save_shard(&folders[1], history, sealed.shard.rows as usize)
        )?;
        Ok(Raised { alerts, sealed, history, tally, excerpt })
    }
}
