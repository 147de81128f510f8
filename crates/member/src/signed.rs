//! A member's own record of the manifests that it has signed. It covers the versions that it can still
//! explain, and the highest that was ever signed, below which the member signs nothing more. A short note of each stays for good.

use anyhow::bail;
use charter::{Digest, Manifest, RunId, SignedVersion, Version};
use cluster::{
    folders::{SIGNATURES, SIGNED},
    store::{Store, StoreError, unless_lost},
    wire,
};
use serde::{Deserialize, Serialize};

use crate::notes::Notes;

#[derive(Serialize, Deserialize)]
pub struct Signed {
    pub version: Version,
    /// The run that sealed it.
    pub run: RunId,
    pub customers: u32,
    pub towers: Option<Digest>,
    /// Releases before 6.0.0 did not note it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub signing: Option<Signing>,
}

/// When a version was signed. A rollback signs what an earlier run sealed.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Signing {
    pub run: RunId,
    pub unix_seconds: u64,
}

impl Signed {
    pub(crate) fn of(
        version: Version,
        Manifest { contents, customers, .. }: &Manifest,
        member: &str,
    ) -> Self {
        let towers = contents.place(member).and_then(|it| contents.towers.get(it.index()).copied());
        Self { version, run: contents.run, customers: *customers, towers, signing: None }
    }
}

/// The versions that have a manifest, and no note in [`SIGNATURES`] yet.
pub async fn unnoted(store: &Store, member: &str) -> Result<Vec<Signed>, StoreError> {
    let (series, noted, mut unnoted) =
        (store.series(SIGNED), store.series(SIGNATURES).list().await?, Vec::new());
    for (number, digest) in series.list().await? {
        if noted.binary_search_by_key(&number, |it| it.0).is_err()
            && let Some(json) = unless_lost(series.load(number, digest).await)?
            && let Ok(manifest) = wire::document(&json)
        {
            unnoted.push(Signed::of(Version(number), &manifest, member));
        }
    }
    Ok(unnoted)
}

/// Whether a release before 6.0.0 signed this version, as its note shows.
pub async fn is_from_before_release_6(store: &Store, version: Version) -> Result<bool, StoreError> {
    let notes = Notes::in_store(store, SIGNATURES).read::<Signed>(|number, _| number == version.0).await?;
    Ok(notes.iter().all(|(.., note)| note.as_ref().is_some_and(|it| it.signing.is_none())))
}

pub async fn note_all(store: &Store, member: &str) -> Result<(), StoreError> {
    for signed in unnoted(store, member).await? {
        store.series(SIGNATURES).save(signed.version.0, wire::json(&signed)).await?;
    }
    Ok(())
}

/// The highest version that the member has signed, or 0.
pub async fn highest(store: &Store) -> Result<Version, StoreError> {
    Ok(versions(store).await?.pop().unwrap_or_default())
}

/// The versions that the member has signed, in rising order.
pub async fn versions(store: &Store) -> Result<Vec<Version>, StoreError> {
    Ok(store.series(SIGNED).list().await?.into_iter().map(|(version, _)| Version(version)).collect())
}

/// The signed manifests, less any that the store has lost or damaged.
pub async fn manifests(store: &Store) -> anyhow::Result<Vec<Manifest>> {
    Ok(numbered_manifests(store).await?.into_iter().map(|(_, manifest)| manifest).collect())
}

pub async fn numbered_manifests(store: &Store) -> anyhow::Result<Vec<(Version, Manifest)>> {
    let (series, mut manifests) = (store.series(SIGNED), Vec::new());
    for (number, digest) in series.list().await? {
        let json = unless_lost(series.load(number, digest).await)?;
        let manifest = json.map(|json| wire::document::<Manifest>(&json)).transpose()?;
        manifests.extend(manifest.map(|manifest| (Version(number), manifest)));
    }
    Ok(manifests)
}

pub async fn manifest(store: &Store, version: Version) -> anyhow::Result<Manifest> {
    let series = store.series(SIGNED);
    let mut signed = series.list().await?;
    signed.retain(|&(number, _)| number == version.0);
    match signed[..] {
        [(number, digest)] => Ok(wire::document(&series.load(number, digest).await?)?),
        [] => bail!(
            "this member has not signed version {version}, or it is not kept: see the charter's `explain_days`"
        ),
        _ => bail!("the bank proposed several manifests as version {version}"),
    }
}

/// The manifest that this signature is on.
pub async fn exactly(store: &Store, signed: &SignedVersion) -> anyhow::Result<Manifest> {
    Ok(wire::document(&store.series(SIGNED).load(signed.version.0, signed.manifest).await?)?)
}

/// Records that this member signs `manifest` as `version`, unless it has signed a later version or another such
/// manifest. The bank could ask two trainers at once, so each writes before it looks, and at least one sees the other.
pub async fn claim(store: &Store, version: Version, manifest: &Manifest) -> Result<bool, StoreError> {
    let (series, statement) = (store.series(SIGNED), wire::json(manifest));
    let own = (version.0, Digest::of(&statement));
    // A rival may have been pruned, but only after a higher version was signed.
    let unrivalled = async || Ok(series.list().await?.iter().all(|&other| other == own || other.0 < own.0));
    if !unrivalled().await? {
        return Ok(false);
    }
    series.save(version.0, statement).await?;
    unrivalled().await
}

/// Deletes the manifests of these versions, but never that of the highest.
pub async fn forget(store: &Store, versions: &[Version]) -> Result<(), StoreError> {
    let (series, highest) = (store.series(SIGNED), highest(store).await?);
    for (number, digest) in series.list().await? {
        let version = Version(number);
        if version < highest && versions.contains(&version) {
            series.delete(number, digest).await?;
        }
    }
    Ok(())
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
        forget(&store, &[1, 3, 4, 5, 6, 7, 8, 9].map(Version)).await.unwrap();
        assert_eq!(
            (store.list(SIGNED).await.unwrap().len(), highest(&store).await.unwrap()),
            (2, Version(9))
        );
        assert_eq!(super::manifest(&store, Version(2)).await.unwrap(), manifest("a"));
        assert_eq!([sign(5, "b").await, sign(9, "b").await, sign(10, "b").await], [false, false, true]);
    }
}
