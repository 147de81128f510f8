//! Every published version's charter and heads, which the bank's store keeps for as long as the decision
//! log: nothing deletes them. With them, any decision can be worked out again from its record.

use anyhow::Context;
use bytes::Bytes;
use charter::{CarriedOver, Charter, Digest, MemberId, Publication, Version};
use cluster::{
    store::{Store, StoreError, unless_lost},
    wire,
};

/// By digest, so that a night which changes neither adds nothing here.
const OBJECTS: &str = "models/objects";

fn name(version: Version) -> String {
    format!("models/versions/{version}")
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
    store.put(&name(publication.version), wire::json(&(digests, publication.carried_over))).await
}

/// The charter that a version was made under, and its heads.
pub async fn load(store: &Store, version: Version) -> anyhow::Result<(Charter, Bytes)> {
    let ([charter, heads], _) = entry(store, version).await?;
    let (charter, heads) = tokio::try_join!(store.load(OBJECTS, charter), store.load(OBJECTS, heads))?;
    Ok((Charter::from_toml(str::from_utf8(&charter)?)?, heads))
}

/// The number by which a member knows a version. It is an earlier one if a rollback did without that member.
pub async fn signed_as(store: &Store, version: Version, member: MemberId) -> anyhow::Result<Version> {
    let (_, carried_over) = entry(store, version).await?;
    Ok(carried_over.filter(|it| it.member == member).map_or(version, |it| it.version))
}

async fn entry(store: &Store, version: Version) -> anyhow::Result<([Digest; 2], Option<CarriedOver>)> {
    let json = store.get(&name(version)).await?;
    Ok(wire::document(&json.with_context(|| format!("the bank's store has no version {version}"))?)?)
}
