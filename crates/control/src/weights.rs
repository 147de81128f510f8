//! What the bank keeps of a retired version, so that `refresh --weights-of` can go back to its weights.
//!
//! None of it is any customer's. The heads are in [`models`], and each member keeps its own towers.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Context, bail, ensure};
use charter::{Charter, Digest, KEPT_TRAININGS, Publication, Version, column_key, latest_trainings};
use cluster::{
    store::{Store, StoreError},
    wire,
};
use commit::Serving;
use data::{FieldProfile, Month};
use serde::{Deserialize, Serialize};

use crate::models;

/// Each name is `VERSION-TRAINING`.
const FOLDER: &str = "models/weights";

#[derive(Serialize, Deserialize)]
pub struct Origin {
    pub publication: Publication,
    /// The weights have learned from no customer whose hold-out hash is this or lower. `None` if nobody was held out.
    pub held_out_through: Option<u64>,
    /// The weights have learned from no loan of this month or a later one. `None` if no months were held out.
    pub unlearned_from: Option<Month>,
    /// The application fields as the heads learned them.
    pub fields: BTreeMap<String, FieldProfile>,
}

fn name((version, training): (Version, Digest)) -> String {
    format!("{FOLDER}/{version}-{training}")
}

/// The versions that have an [`Origin`], each with its training.
pub async fn filed(store: &Store) -> Result<BTreeSet<(Version, Digest)>, StoreError> {
    let parse = |name: &String| {
        let (version, training) = name.rsplit('/').next()?.split_once('-')?;
        Some((Version(version.parse().ok()?), training.parse().ok()?))
    };
    Ok(store.list(FOLDER).await?.iter().filter_map(parse).collect())
}

impl Origin {
    pub async fn file(&self, store: &Store) -> Result<(), StoreError> {
        let Publication { version, manifest, .. } = &self.publication;
        store.put(&name((*version, manifest.contents.training())), wire::json(self)).await
    }

    pub async fn load(store: &Store, version: Version) -> Result<Option<Self>, StoreError> {
        match filed(store).await?.into_iter().find(|it| it.0 == version) {
            Some(found) => store.read_json(&name(found)).await,
            None => Ok(None),
        }
    }
}

/// Forgets the retired versions of all but the latest trainings.
pub async fn prune(store: &Store, serving: &Serving) -> Result<(), StoreError> {
    let filed = filed(store).await?;
    let latest = latest_trainings(filed.iter().copied(), KEPT_TRAININGS);
    let is_kept = |training| serving.kept().any(|it| it.manifest.contents.training() == training);
    for (version, training) in filed {
        if !latest.contains_key(&training) && !is_kept(training) {
            store.delete(&name((version, training))).await?;
        }
    }
    Ok(())
}

/// Fails unless today's tables may be sealed under this version's weights.
pub async fn require_usable(
    store: &Store,
    serving: &Serving,
    charter: &Charter,
    version: Version,
) -> anyhow::Result<()> {
    let served = || serving.past.iter().chain(&serving.active);
    let publication = match served().find(|it| it.version == version) {
        Some(kept) => kept.clone(),
        None => match Origin::load(store, version).await? {
            Some(origin) => origin.publication,
            None => {
                let filed = filed(store).await?.into_iter().map(|it| it.0);
                let versions = BTreeSet::from_iter(filed.chain(served().map(|it| it.version)));
                let [oldest, newest] = [versions.first(), versions.last()].map(|it| it.map_or(0, |it| it.0));
                bail!(
                    "the weights of version {version} are not kept. Those of the last {KEPT_TRAININGS} trainings \
                     are, which were served between versions {oldest} and {newest}"
                )
            }
        },
    };
    let have_stayed = charter.members.iter().all(|member| serving.has_stayed(&member.name, version));
    ensure!(
        publication.has_members_of(charter) && have_stayed,
        "the members or their secrets have changed since version {version}, so its weights cannot be served again"
    );
    let (earlier, _) = models::load(store, version)
        .await
        .with_context(|| format!("cannot read version {version}'s heads"))?;
    let bans = |it: &Charter| BTreeSet::from_iter(it.banned_columns.iter().map(|name| column_key(name)));
    let changes = [
        ("banned_columns", bans(&earlier) != bans(charter)),
        ("privacy.disclosure", earlier.privacy.disclosure != charter.privacy.disclosure),
        ("top_layer", earlier.top_layer != charter.top_layer),
    ];
    if let Some((term, _)) = changes.into_iter().find(|&(_, has_changed)| has_changed) {
        bail!(
            "`{term}` has changed since version {version}, so its weights cannot be served again; amend it back, or train"
        );
    }
    Ok(())
}
