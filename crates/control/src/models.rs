//! Every published version's charter and heads, which the bank's store keeps for as long as the decision
//! log: nothing deletes them. With them, any decision can be worked out again from its record.

use std::collections::BTreeSet;

use anyhow::Context;
use bytes::Bytes;
use charter::{CarriedOver, Charter, Digest, MemberId, Publication, Version};
use cluster::{
    store::{Store, StoreError, unless_lost},
    wire,
};
use serde::{Deserialize, Serialize};

use crate::last_served::{self, LastServed};

/// Releases before 5.0.0 wrote the first two fields as a list.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
struct Entry {
    /// Of the version's charter and heads.
    digests: [Digest; 2],
    carried_over: Option<CarriedOver>,
    #[serde(default)]
    names_rows: bool,
}

/// By digest, so that a night which changes neither adds nothing here.
pub const OBJECTS: &str = "models/objects";
const VERSIONS: &str = "models/versions";
/// A coordinator's disk has copies of the latest so many, which outlast the decisions that nodes can send again.
const COPIED_VERSIONS: usize = 64;

fn name(version: Version) -> String {
    format!("{VERSIONS}/{version}")
}

/// This must be done before the version is served. It is harmless to repeat.
pub async fn keep(store: &Store, publication: &Publication) -> Result<(), StoreError> {
    let contents = &publication.manifest.contents;
    let digests = [contents.charter, publication.heads.digest];
    for digest in digests {
        // What a rollback returns to was kept when it was first published.
        if let Some(object) = unless_lost(store.load(&bundle::folder(contents.run), digest).await)? {
            store.save(OBJECTS, object).await?;
        }
    }
    let entry = Entry { digests, carried_over: publication.carried_over, names_rows: true };
    store.put(&name(publication.version), wire::json(&entry)).await
}

/// Gives the store and a coordinator's disk whatever each lacks of the latest versions. A store that is put back is
/// sent its lost decisions again, and without these they could not be explained.
///
/// If it is `thorough`, it also reads the disk's copies, and replaces those that are damaged.
pub async fn reconcile(store: &Store, disk: &Store, thorough: bool) -> Result<(), StoreError> {
    let listed = async |place: &Store| Ok::<_, StoreError>(BTreeSet::from_iter(place.list("models").await?));
    let (stored, mut unwanted) = (listed(store).await?, listed(disk).await?);
    let number = |name: &String| name.strip_prefix(VERSIONS)?.strip_prefix('/')?.parse().ok().map(Version);
    let versions = BTreeSet::from_iter(stored.union(&unwanted).filter_map(number));
    let mut on_disk = unwanted.clone();
    for version in versions.into_iter().rev().take(COPIED_VERSIONS) {
        let name = name(version);
        let (in_store, copy): (Option<Entry>, Option<Entry>) =
            (store.get_json(&name).await?, disk.get_json(&name).await?);
        let Some(entry) = in_store.or(copy) else { continue };
        for digest in entry.digests {
            let object = format!("{OBJECTS}/{digest}");
            if thorough && unwanted.contains(&object) && disk.load(OBJECTS, digest).await.is_err() {
                on_disk.remove(&object);
            }
            for (has_it, to, from) in [(&stored, store, disk), (&on_disk, disk, store)] {
                if !has_it.contains(&object)
                    && let Some(bytes) = unless_lost(from.load(OBJECTS, digest).await)?
                {
                    to.save(OBJECTS, bytes).await?;
                }
            }
            unwanted.remove(&object);
        }
        for (found, place) in [(in_store, store), (copy, disk)] {
            if found != Some(entry) {
                place.put(&name, wire::json(&entry)).await?;
            }
        }
        unwanted.remove(&name);
        // This has no digest, and most damage leaves it readable. So the copy is held to the store's.
        let served = last_served::name(version);
        if thorough || stored.contains(&served) != on_disk.contains(&served) {
            match (LastServed::filed(store, version).await?, LastServed::filed(disk, version).await?) {
                (Some(filed), copy) if copy.as_ref() != Some(&filed) => filed.file(disk, version).await?,
                (None, Some(copy)) => copy.file(store, version).await?,
                _ => {}
            }
        }
        unwanted.remove(&served);
    }
    for name in unwanted {
        disk.delete(&name).await?;
    }
    Ok(())
}

/// The charter that a version was made under, and its heads.
pub async fn load(store: &Store, version: Version) -> anyhow::Result<(Charter, Bytes)> {
    let [charter, heads] = entry(store, version).await?.digests;
    let (charter, heads) = tokio::try_join!(store.load(OBJECTS, charter), store.load(OBJECTS, heads))?;
    Ok((Charter::from_toml(str::from_utf8(&charter)?)?, heads))
}

/// The number by which a member knows a version. It is an earlier one if a rollback did without that member.
pub async fn signed_as(store: &Store, version: Version, member: MemberId) -> anyhow::Result<Version> {
    let carried_over = entry(store, version).await?.carried_over;
    Ok(carried_over.filter(|it| it.member == member).map_or(version, |it| it.version))
}

/// Whether the `positions` in all of a version's decisions name rows. Before 5.0.0 they said how far each log was served.
pub async fn names_rows(store: &Store, version: Version) -> anyhow::Result<bool> {
    Ok(entry(store, version).await?.names_rows)
}

async fn entry(store: &Store, version: Version) -> anyhow::Result<Entry> {
    let json = store.get(&name(version)).await?;
    Ok(wire::document(&json.with_context(|| format!("the bank's store has no version {version}"))?)?)
}

/// D52.
#[tokio::test]
async fn a_damaged_copy_is_replaced_while_the_store_has_a_sound_one() {
    let folders = [(); 2].map(|()| tempfile::tempdir().unwrap());
    let [store, disk] =
        folders.each_ref().map(|it| Store::open(&cluster::store::StoreConfig::folder(it.path())).unwrap());
    let (version, heads) = (Version(1), store.save(OBJECTS, "heads".into()).await.unwrap());
    store.put(&name(version), wire::json(&([heads; 2], None::<CarriedOver>))).await.unwrap();
    LastServed::default().file(&store, version).await.unwrap();
    let (served, sound) = (last_served::name(version), wire::json(&LastServed::default()));
    reconcile(&store, &disk, false).await.unwrap();

    for damage in ["{", r#"{"cursors":[],"additions":{}}"#] {
        disk.put(&served, damage.into()).await.unwrap();
        disk.put(&format!("{OBJECTS}/{heads}"), damage.into()).await.unwrap();
        reconcile(&store, &disk, true).await.unwrap();
        std::fs::remove_dir_all(folders[0].path().join("models")).unwrap();
        reconcile(&store, &disk, false).await.unwrap();
        assert_eq!(store.get(&served).await.unwrap(), Some(sound.clone()));
        assert_eq!(store.load(OBJECTS, heads).await.unwrap(), "heads");
    }
    store.put(&served, "{".into()).await.unwrap();
    reconcile(&store, &disk, true).await.unwrap();
    assert_eq!(disk.get(&served).await.unwrap(), Some(sound), "damage in the store has spread");
}
