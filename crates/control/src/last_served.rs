//! How far a version's updates have come, and whom the bank has added to it.
//!
//! A decision names its own rows, and needs none of this. It is for reasons that are asked for with only a version, and
//! is filed beside the version's [`models`](crate::models), since the entries go once the version is no longer kept.

use std::collections::BTreeMap;

use anyhow::Result;
use bundle::{
    charters::bank_keys_since,
    entries::{Base, Reader},
};
use charter::{
    Addition, Charter, Cursor, Digest, ExplainedRows, FormerPositions, Life, MemberId, Publication,
    RosterChange, Version,
};
use cluster::{
    shards::Source,
    store::{Store, StoreError},
    wire,
};
use commit::overlay::{Head, Origin};
use data::Roster;
use serde::{Deserialize, Serialize};

#[derive(Default, PartialEq, Serialize, Deserialize)]
pub struct LastServed {
    /// By member.
    cursors: Vec<Cursor>,
    /// By key, each added customer's latest life, and its index among the roster changes. What a release before 5.0.0
    /// filed has no such list.
    #[serde(default)]
    additions: Option<BTreeMap<Digest, (Life, u64)>>,
}

impl LastServed {
    /// Reads a kept version's entries, up to `head`. `present` is the charter in force.
    pub async fn read(
        store: &Store,
        present: &Charter,
        publication: &Publication,
        head: &Head,
    ) -> Result<Self> {
        let (origin, summary) = (Origin::of(publication, &present.label_holder), &head.summary);
        let (mut cursors, mut additions) = (summary.cursors(&origin).to_vec(), BTreeMap::new());
        let is_summarised =
            summary.cursors.contains_key(&origin.version) && summary.roster_changes(&origin) == 0;
        if summary.firsts.contains_key(&origin.version) && !is_summarised {
            let contents = &publication.manifest.contents;
            let folder = bundle::folder(contents.run);
            let charter = Charter::from_toml(str::from_utf8(&store.load(&folder, contents.charter).await?)?)?;
            let file = store.cut(&folder, contents.roster).await?.file;
            let roster = cluster::blocking(|| Roster::from_bytes(file)).await?;
            let keys = bank_keys_since(store, &charter, present).await?;
            let mut reader = Reader::new(store, Base::new(publication, charter, keys, roster).into());
            while let Some(entries) = reader.next(head).await? {
                for entry in entries {
                    for (_, changes) in &entry.changes {
                        for (index, change) in (changes.since.roster_changes..).zip(&changes.roster_changes) {
                            if let RosterChange::Added(customer, life) = change {
                                additions.insert(Digest(customer.key().0), (*life, index));
                            }
                        }
                    }
                    cursors = entry.cursors;
                }
            }
        }
        Ok(Self { cursors, additions: Some(additions) })
    }

    /// `None` if an earlier release had lost the entries when it filed this.
    pub fn rows(&self, member: MemberId, bank: MemberId) -> Option<ExplainedRows> {
        let (own, banks) = (self.cursors.get(member.index())?, self.cursors.get(bank.index())?);
        let Some(additions) = &self.additions else {
            let (members, banks) = (own.log.position(), Some(banks.log.position()));
            return Some(ExplainedRows::AsOf(FormerPositions { members, banks }));
        };
        let addition =
            |(&key, &(life, index))| Addition { key, life: (index < own.roster_changes).then_some(life) };
        Some(ExplainedRows::Latest {
            cursor: own.log.cursor().clone(),
            added: additions.iter().map(addition).collect(),
        })
    }

    pub async fn file(&self, store: &Store, version: Version) -> Result<(), StoreError> {
        store.put(&name(version), wire::json(self)).await
    }

    /// `None` if it is absent or damaged.
    pub async fn filed(store: &Store, version: Version) -> Result<Option<Self>, StoreError> {
        store.get_json(&name(version)).await
    }
}

/// Earlier releases filed the same cursors here, with much else.
pub(crate) fn name(version: Version) -> String {
    format!("models/outlines/{version}")
}
