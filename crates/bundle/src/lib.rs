//! The bank's half of a version: all that it takes to check contributions and judge them.

pub mod excerpt;

use bytes::Bytes;
use charter::{Charter, Digest, MemberId, Publication, Row, RunId};
use cluster::{cache::Cache, folders};
use data::Roster;
use model::{Heads, Layout, alerts::Alerts, seal::Sealing, verdict::Rule};

use crate::excerpt::Tree;

/// Where the bank's store keeps a version's charter, roster, heads, crowns and alerts.
pub fn folder(run: RunId) -> String {
    folders::sealed(run, "hub")
}

pub struct Loaded {
    pub publication: Publication,
    /// The one that the version was made under, which may have been amended since.
    pub charter: Charter,
    pub layout: Layout,
    pub roster: Roster,
    pub heads: Heads,
    pub rule: Rule,
    /// By member.
    pub seals: Vec<LoadedSeal>,
    /// Row by row.
    pub alerts: Bytes,
    pub alerts_tree: Tree,
}

pub struct LoadedSeal {
    pub index: Digest,
    pub sealing: Sealing,
    pub crown: Bytes,
    pub tree: Tree,
}

impl Loaded {
    /// Everything is checked against the manifest, and the manifest against the members' signatures.
    pub async fn load(cache: &Cache, trusted: &Charter, publication: Publication) -> anyhow::Result<Self> {
        publication.verify(trusted)?;
        let contents = &publication.manifest.contents;
        let folder = folder(contents.run);
        let charter = Charter::from_toml(str::from_utf8(&cache.load(&folder, contents.charter).await?)?)?;
        anyhow::ensure!(
            charter.names(charter.everyone()) == trusted.names(trusted.everyone())
                && publication.manifest.seals.len() == charter.members.len(),
            "version {} has other members than this node's charter",
            publication.version
        );
        let layout = Layout::of(&charter);
        let mut seals = Vec::new();
        for (member, seal) in (0..).map(MemberId).zip(&publication.manifest.seals) {
            let sealing = Sealing::new(contents.digest(), member, layout.embedding_bytes(member));
            seals.push(LoadedSeal {
                index: seal.index,
                sealing,
                crown: cache.load(&folder, seal.root).await?,
                tree: Tree::default(),
            });
        }
        let roster = cache.load(&folder, contents.roster).await?;
        let roster = cluster::blocking(|| Roster::from_bytes(roster)).await?;
        let alerts = cache.load(&folder, publication.manifest.alerts).await?;
        anyhow::ensure!(alerts.len() == roster.len() * Alerts::BYTES, "the alerts are for another roster");
        Ok(Self {
            roster,
            alerts,
            alerts_tree: Tree::default(),
            heads: Heads::from_bytes(&layout, &cache.load(&folder, contents.heads).await?)?,
            rule: Rule::new(charter.everyone(), charter.cutoff),
            publication,
            charter,
            layout,
            seals,
        })
    }

    pub fn alerts(&self, row: Row) -> Alerts {
        Alerts::from_bytes(self.alerts.as_chunks().0[row.0 as usize])
    }
}
