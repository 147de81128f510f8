//! A member's own record of the manifests that it has signed. It covers the versions that are kept and
//! the highest that was ever signed, below which the member signs nothing more.

use anyhow::{Context, bail};
use charter::{Digest, Manifest, Version};
use cluster::{
    folders::{delete_where, number_at},
    store::{Store, StoreError},
    wire,
};

/// Holds `<version>/<the manifest's digest>` for each signature.
const SIGNED: &str = "signed";

fn folder(version: Version) -> String {
    format!("{SIGNED}/{version}")
}

/// 0 if there is none.
pub async fn highest(store: &Store) -> Result<Version, StoreError> {
    Ok(Version(store.list(SIGNED).await?.iter().filter_map(|name| number_at(name, 1)).max().unwrap_or(0)))
}

pub async fn manifest(store: &Store, version: Version) -> anyhow::Result<Manifest> {
    match &store.list(&folder(version)).await?[..] {
        [name] => Ok(wire::document(&store.get(name).await?.context("the store has lost the manifest")?)?),
        [] => bail!(
            "this member has not signed version {version}, or it is not kept; `tribunal status` shows the served one"
        ),
        _ => bail!("the bank proposed several manifests as version {version}"),
    }
}

/// Records that this member signs `manifest` as `version`, unless it has a rival. The bank could ask
/// two of the member's trainers at once, so each writes before it looks, and one at least sees the other.
pub async fn claim(store: &Store, version: Version, manifest: &Manifest) -> Result<bool, StoreError> {
    let (folder, statement) = (folder(version), wire::json(manifest));
    let own = format!("{folder}/{}", Digest::of(&statement));
    // A rival may have been pruned, but only after a higher version was signed. So that is checked last.
    let unrivalled = async || {
        Ok(store.list(&folder).await?.iter().all(|name| *name == own) && highest(store).await? <= version)
    };
    if !unrivalled().await? {
        return Ok(false);
    }
    store.put(&own, statement).await?;
    unrivalled().await
}

/// Forgets the versions up to `through`, except for the kept ones and the highest.
pub async fn prune(store: &Store, through: Version, kept: &[Version]) -> Result<(), StoreError> {
    let highest = highest(store).await?;
    let is_old = |version| version <= through && version < highest && !kept.contains(&version);
    delete_where(store, SIGNED, |name| number_at(name, 1).map(Version).is_some_and(is_old)).await
}

#[cfg(test)]
mod tests {
    use cluster::store::StoreConfig;

    use super::*;

    fn manifest(name: &str) -> Manifest {
        Manifest { alerts: Digest::of(name.as_bytes()), ..Manifest::default() }
    }

    #[tokio::test]
    async fn two_manifests_never_get_one_number() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
        let sign = async |version, name| claim(&store, Version(version), &manifest(name)).await.unwrap();
        assert_eq!([sign(1, "a").await, sign(1, "b").await, sign(1, "a").await], [true, false, true]);
        for version in 2..20 {
            assert_ne!(tokio::join!(sign(version, "a"), sign(version, "b")), (true, true));
        }
    }

    #[tokio::test]
    async fn a_number_stays_spent_once_its_signature_is_pruned() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
        let sign = async |version, name| claim(&store, Version(version), &manifest(name)).await.unwrap();
        for version in 1..=9 {
            assert!(sign(version, "a").await);
        }
        prune(&store, Version(9), &[Version(2)]).await.unwrap();
        assert_eq!(
            (store.list(SIGNED).await.unwrap().len(), highest(&store).await.unwrap()),
            (2, Version(9))
        );
        assert_eq!(super::manifest(&store, Version(2)).await.unwrap(), manifest("a"));
        assert_eq!([sign(5, "b").await, sign(9, "b").await, sign(10, "b").await], [false, false, true]);
    }
}
