//! What a member kept of a version: its roster, table and towers, each checked against the manifest
//! that it signed.

use anyhow::{Context, Result, ensure};
use charter::{Charter, Contents, CustomerId, Digest, MemberId, Row, Version};
use cluster::{folders, store::Store, wire};
use data::{Preprocessing, Roster, SHARD_ROWS, Table};
use model::{Layout, Towers};

use crate::{listing::Listing, signed};

pub struct Snapshot {
    pub preprocessing: Preprocessing,
    pub roster: Roster,
    shards: Vec<Digest>,
    objects: Objects,
}

/// Where one member's part of a version lies.
struct Objects {
    store: Store,
    member: MemberId,
    version: Version,
    contents: Contents,
}

impl Snapshot {
    pub async fn load(store: Store, member: MemberId, version: Version) -> Result<Self> {
        let contents = signed::manifest(&store, version).await?.contents;
        let objects = Objects { store, member, version, contents };
        let Contents { preprocessing, roster, tables, .. } = &objects.contents;
        Ok(Self {
            preprocessing: wire::document(&objects.own("preprocessing", preprocessing).await?)?,
            roster: Roster::from_bytes(objects.load("roster", *roster).await?)?,
            shards: wire::document::<Listing>(&objects.own("listing", tables).await?)?.shards,
            objects,
        })
    }

    /// `charter` must be the one that the version was made under, which says what shape the towers have.
    pub async fn towers(&self, charter: &Charter) -> Result<Towers> {
        let Objects { member, version, contents, .. } = &self.objects;
        ensure!(
            charter.digest() == contents.charter,
            "the charter with the slopes is not version {version}'s"
        );
        let bytes = self.objects.own("towers", &contents.towers).await?;
        Ok(Towers::from_bytes(&Layout::of(charter), *member, &bytes)?)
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
    /// Takes every member's digest, as a manifest lists them.
    async fn own(&self, kind: &str, digests: &[Digest]) -> Result<bytes::Bytes> {
        self.load(kind, digests.get(self.member.index()).copied().unwrap_or_default()).await
    }

    async fn load(&self, kind: &str, digest: Digest) -> Result<bytes::Bytes> {
        let loaded = self.store.load(&folders::sealed(self.contents.run, kind), digest).await;
        loaded.with_context(|| {
            format!(
                "cannot load the {kind} of version {}, which lasts as long as `keep_versions` says",
                self.version
            )
        })
    }
}
