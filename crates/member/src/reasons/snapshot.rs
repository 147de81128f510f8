//! What a member kept of a version: its roster, table and towers, each checked against the manifest
//! that it signed.

use anyhow::{Context, Result, ensure};
use charter::{Charter, CustomerId, Digest, MemberId, Row, RunId, Slopes, Version};
use cluster::{folders, store::Store, wire};
use data::{Preprocessing, Roster, SHARD_ROWS, Table};
use model::{Layout, Towers};

use crate::signed;

pub struct Snapshot {
    pub preprocessing: Preprocessing,
    /// Unrounded, since a column can count against a customer without moving them to another level.
    pub towers: Towers,
    roster: Roster,
    shards: Vec<Digest>,
    objects: Objects,
}

/// Where a version's objects lie.
struct Objects {
    store: Store,
    run: RunId,
    version: Version,
}

impl Snapshot {
    pub async fn load(store: Store, trusted: &Charter, member: MemberId, slopes: &Slopes) -> Result<Self> {
        let (version, name) = (slopes.version, trusted.name(member));
        ensure!(slopes.member == name, "these slopes are for {}; ask the bank for {name}'s", slopes.member);
        let contents = signed::manifest(&store, version).await?.contents;
        let charter = Charter::from_toml(&slopes.charter)?;
        ensure!(
            charter.digest() == contents.charter,
            "the charter with the slopes is not version {version}'s"
        );
        let layout = Layout::of(&charter);
        ensure!(slopes.slopes.len() == layout.embedding_bytes(member), "the slopes do not fit the towers");

        let objects = Objects { store, run: contents.run, version };
        let own = |digests: &[Digest]| digests.get(member.index()).copied().unwrap_or_default();
        Ok(Self {
            preprocessing: wire::document(
                &objects.load("preprocessing", own(&contents.preprocessing)).await?,
            )?,
            towers: Towers::from_bytes(
                &layout,
                member,
                &objects.load("towers", own(&contents.towers)).await?,
            )?
            .unrounded(),
            roster: Roster::from_bytes(objects.load("roster", contents.roster).await?)?,
            shards: wire::document(&objects.load("table", own(&contents.tables)).await?)?,
            objects,
        })
    }

    pub fn row(&self, customer: CustomerId) -> Result<Row> {
        let version = self.objects.version;
        self.roster
            .row(customer)
            .with_context(|| format!("customer {customer} is not on version {version}'s roster"))
    }

    /// About this many rows, in up to so many evenly spaced shards.
    pub fn spread(&self, rows: usize, shards: usize) -> Vec<Row> {
        let shards = shards.min(self.shards.len());
        let within = |nth: usize| {
            let first = nth * self.shards.len() / shards * SHARD_ROWS;
            let (height, taken) = (SHARD_ROWS.min(self.roster.len() - first), rows / shards);
            (0..taken).map(move |step| Row((first + step * height / taken) as u32))
        };
        (0..shards).flat_map(within).collect()
    }

    /// Each row's cells. Holds one shard at a time, and fetches it once.
    pub async fn cells(&self, rows: &[Row]) -> Result<Vec<Vec<u8>>> {
        let shard_of = |&at: &usize| rows[at].0 as usize / SHARD_ROWS;
        let (mut order, mut cells) = (Vec::from_iter(0..rows.len()), vec![Vec::new(); rows.len()]);
        order.sort_unstable_by_key(shard_of);
        for neighbours in order.chunk_by(|a, b| shard_of(a) == shard_of(b)) {
            let shard = self.objects.load("table", self.shards[shard_of(&neighbours[0])]).await?;
            let table = Table::new(self.preprocessing.clone(), vec![shard])?;
            for &at in neighbours {
                cells[at] = table.cells(Row(rows[at].0 % SHARD_ROWS as u32)).to_vec();
            }
        }
        Ok(cells)
    }
}

impl Objects {
    async fn load(&self, kind: &str, digest: Digest) -> Result<bytes::Bytes> {
        let loaded = self.store.load(&folders::sealed(self.run, kind), digest).await;
        loaded.with_context(|| {
            format!(
                "cannot load the {kind} of version {}, which lasts as long as `keep_versions` says",
                self.version
            )
        })
    }
}
