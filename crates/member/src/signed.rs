//! A member's own record of the manifests that it has signed.

use anyhow::{Context, bail};
use charter::{Manifest, Version};
use cluster::{
    folders::number_at,
    store::{Store, StoreError},
    wire,
};

/// Holds `<version>/<the manifest's digest>` for each signature.
const SIGNED: &str = "signed";

pub fn folder(version: Version) -> String {
    format!("{SIGNED}/{version}")
}

/// 0 if there is none.
pub async fn highest(store: &Store) -> Result<Version, StoreError> {
    Ok(Version(store.list(SIGNED).await?.iter().filter_map(|name| number_at(name, 1)).max().unwrap_or(0)))
}

pub async fn manifest(store: &Store, version: Version) -> anyhow::Result<Manifest> {
    match &store.list(&folder(version)).await?[..] {
        [name] => Ok(wire::document(&store.get(name).await?.context("the store has lost the manifest")?)?),
        [] => bail!("this member has not signed version {version}; `tribunal status` shows the served one"),
        _ => bail!("the bank proposed several manifests as version {version}"),
    }
}
