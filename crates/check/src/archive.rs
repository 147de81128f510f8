//! What each panel should say about a customer, worked out from the stores. No gateway or embedder
//! is asked, and every embedding is checked against the seal that its member signed.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context, Result, ensure};
use bundle::Loaded;
use bytes::Bytes;
use charter::{Charter, CustomerId, CustomerKey, Fingerprint, MemberId, Panel, Publication, Row, Version};
use client::{Alert, AlertKind};
use cluster::{
    blocking,
    cache::Cache,
    config::OperatorConfig,
    store::{Store, StoreConfig},
};
use control::operator::Operator;
use data::SHARD_ROWS;
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use member::SealIndex;
use model::{
    Drivers,
    alerts::Alerts,
    seal::{Contributions, Pages},
};
use rayon::prelude::*;

const PARALLEL_SHARDS: usize = 8;

pub struct Archive {
    operator: Operator,
    /// By member.
    stores: Vec<Store>,
    preserved: BTreeMap<Version, Arc<Reference>>,
}

/// What one version holds about those of the customers in question that are on its roster.
pub struct Reference {
    loaded: Arc<Loaded>,
    pub charter: Charter,
    /// The bench is last.
    pub panels: Vec<Panel>,
    /// In rising order.
    rows: Vec<Row>,
    recomputed: Recomputed,
}

#[derive(Default)]
struct Recomputed {
    /// Customer by customer, and then panel by panel.
    risks: Vec<f32>,
    /// Customer by customer, and then member by member.
    embeddings: Vec<u8>,
}

impl Extend<Self> for Recomputed {
    fn extend<I: IntoIterator<Item = Self>>(&mut self, parts: I) {
        for part in parts {
            self.risks.extend(part.risks);
            self.embeddings.extend(part.embeddings);
        }
    }
}

impl Reference {
    fn place(&self, customer: CustomerId) -> Option<usize> {
        self.rows.binary_search(&self.loaded.roster.row(customer)?).ok()
    }

    pub fn risks(&self, customer: CustomerId) -> Option<&[f32]> {
        self.recomputed.risks.chunks(self.panels.len()).nth(self.place(customer)?)
    }

    /// The alerts that were published with the version, in the order in which an answer lists them.
    pub fn alerts(&self, customer: CustomerId) -> Vec<Alert> {
        let Some(row) = self.loaded.roster.row(customer) else { return Vec::new() };
        let Alerts { replay, anomaly, no_record } = self.loaded.alerts(row);
        let named = |(kind, members)| {
            self.charter.names(members).into_iter().map(move |member| Alert::at(&member, kind))
        };
        [(AlertKind::Replay, replay), (AlertKind::Anomaly, anomaly)]
            .into_iter()
            .flat_map(named)
            .chain(no_record.then_some(Alert { member: None, kind: AlertKind::NoRecord }))
            .collect()
    }

    /// How the members who are not `missing` drove this customer's `risk`.
    pub fn drivers(&self, customer: CustomerId, missing: Option<MemberId>, risk: f64) -> Option<Drivers> {
        let (place, all) = (self.place(customer)?, &self.recomputed.embeddings);
        let mut rest = all.chunks(all.len() / self.rows.len()).nth(place)?;
        let next = |member| {
            let embedding = rest.split_off(..self.loaded.layout.embedding_bytes(member));
            embedding.filter(|_| Some(member) != missing)
        };
        let embeddings: Vec<_> = self.charter.everyone().iter().map(next).collect();
        Some(self.loaded.heads.drivers(&embeddings, risk))
    }
}

impl Archive {
    /// A member's store that is not in `stores` is taken to lie beside the bank's, under its own name.
    pub fn open(config: &OperatorConfig, stores: &BTreeMap<String, StoreConfig>) -> Result<Self> {
        let operator = Operator::new(config)?;
        let (charter, banks) = (&operator.charter, &config.store);
        for name in stores.keys() {
            charter.member(name).with_context(|| format!("the charter has no member called {name}"))?;
        }
        let parent = banks.url.trim_end_matches('/').rsplit_once('/').unwrap_or_default().0;
        let open = |name: &String| match stores.get(name) {
            Some(named) => Store::open(named),
            None if *name == charter.label_holder => Store::open(banks),
            None => Store::open(&StoreConfig { url: format!("{parent}/{name}"), ..banks.clone() }),
        };
        let stores = charter.names(charter.everyone()).iter().map(open).collect::<Result<_, _>>()?;
        Ok(Self { operator, stores, preserved: BTreeMap::new() })
    }

    /// Works out every customer's risks under the served version, and keeps them in memory. Its answers
    /// can then be checked after it has been retired.
    pub async fn preserve(&mut self) -> Result<()> {
        let served = self.operator.record().await?.serving.active.context("no version is served")?;
        let loaded = self.load(served).await?;
        let everyone = (0..loaded.roster.len() as u32).map(Row).collect();
        self.preserved.insert(loaded.publication.version, self.recompute(loaded, everyone).await?);
        Ok(())
    }

    pub(crate) async fn newest(&self) -> Result<Option<Version>> {
        Ok(self.operator.record().await?.serving.version())
    }

    /// `None` if the version is neither preserved nor kept by the cluster.
    pub(crate) async fn reference(
        &self,
        version: Version,
        customers: Vec<CustomerKey>,
    ) -> Result<Option<Arc<Reference>>> {
        if let Some(preserved) = self.preserved.get(&version) {
            return Ok(Some(preserved.clone()));
        }
        let serving = self.operator.record().await?.serving;
        let mut served = serving.past.into_iter().chain(serving.active);
        let Some(publication) = served.find(|served| served.version == version) else { return Ok(None) };
        let recomputed = async {
            let loaded = self.load(publication).await?;
            let rows = customers.par_iter().filter_map(|key| loaded.roster.row_of_key(key)).collect();
            self.recompute(loaded, rows).await
        };
        recomputed.await.map(Some).with_context(|| format!("cannot recompute version {version}"))
    }

    async fn load(&self, publication: Publication) -> Result<Arc<Loaded>> {
        let (charter, disk) = (&self.operator.charter, tempfile::tempdir()?);
        let cache = Cache::open(disk.path(), self.stores[charter.bank().index()].clone())?;
        Ok(Arc::new(Loaded::load(&cache, charter, publication).await?))
    }

    /// Goes shard by shard, so that memory grows with the customers in question and not with the roster.
    async fn recompute(&self, loaded: Arc<Loaded>, mut rows: Vec<Row>) -> Result<Arc<Reference>> {
        rows.par_sort_unstable();
        rows.dedup();
        let asked: Vec<_> = rows.iter().map(|&row| (loaded.roster.fingerprint(row), row)).collect();
        let folder = &SealIndex::folder(loaded.publication.manifest.contents.run);
        let mut indexes = Vec::new();
        for (store, seal) in self.stores.iter().zip(&loaded.seals) {
            indexes
                .push((store, serde_json::from_slice::<SealIndex>(&store.load(folder, seal.index).await?)?));
        }

        let shard_of = |(_, row): &(Fingerprint, Row)| row.0 as usize / SHARD_ROWS;
        let of_one_shard = async |asked: Vec<(Fingerprint, Row)>| {
            let shard = shard_of(&asked[0]);
            let mut loads = Vec::new();
            for (store, index) in &indexes {
                loads.push(store.load(folder, *index.shards.get(shard).context("a seal lacks a shard")?));
            }
            let (loaded, shards) = (loaded.clone(), try_join_all(loads).await?);
            blocking(move || recompute_shard(&loaded, &asked, &shards)).await
        };
        let by_shard = asked.chunk_by(|a, b| shard_of(a) == shard_of(b));
        let parts: Vec<_> = by_shard.map(|asked| of_one_shard(asked.to_vec())).collect();
        let recomputed = stream::iter(parts).buffered(PARALLEL_SHARDS).try_collect().await?;
        Ok(Arc::new(Reference {
            charter: loaded.charter.clone(),
            panels: loaded.layout.panels().to_vec(),
            rows,
            recomputed,
            loaded,
        }))
    }
}

/// `shards` holds, for each member, the one shard that all these rows lie in.
fn recompute_shard(loaded: &Loaded, asked: &[(Fingerprint, Row)], shards: &[Bytes]) -> Result<Recomputed> {
    let mut contributions = Vec::new();
    for (member, (seal, shard)) in loaded.charter.everyone().iter().zip(loaded.seals.iter().zip(shards)) {
        let (pages, mut openings) =
            (Pages { embedding_bytes: loaded.layout.embedding_bytes(member) }, Vec::new());
        for (_, row) in asked {
            pages.open(shard, row.0 as usize % SHARD_ROWS, &mut openings).context("a shard is too short")?;
        }
        let mut sealed = Contributions::none(&seal.sealing, asked.len());
        let passed = sealed.admit(&seal.sealing, &seal.crown, asked, openings.into());
        ensure!(passed, "the pages in the store of {} fail its seal", loaded.charter.name(member));
        contributions.push(sealed);
    }
    let embeddings: Vec<_> = contributions.iter().map(|member| Some(member.embeddings())).collect();
    let risks = loaded.heads.risks(&embeddings, asked.len());
    let of_customer = |place| contributions.iter().filter_map(move |member| member.embedding(place));
    Ok(Recomputed { risks, embeddings: (0..asked.len()).flat_map(of_customer).flatten().copied().collect() })
}
