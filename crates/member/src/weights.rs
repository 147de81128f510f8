//! A member's half of a version, read from its own store with no word from the bank.

use anyhow::Context;
use bytes::Bytes;
use charter::Version;
use cluster::{folders, store::Store};

use crate::signed;

/// Both are exactly the bytes whose digests the member signed.
pub struct Weights {
    pub version: Version,
    /// Safetensors.
    pub towers: Bytes,
    /// JSON.
    pub preprocessing: Bytes,
}

impl Weights {
    /// Of this version, or else of the newest that the member has signed.
    pub async fn load(store: &Store, member: &str, version: Option<Version>) -> anyhow::Result<Self> {
        let version = version.unwrap_or(signed::highest(store).await?);
        let contents = signed::manifest(store, version).await?.contents;
        let load = async |kind, digests: &[_]| {
            let digest = contents.place(member).and_then(|place| digests.get(place.index()));
            let digest = *digest.context("the manifest leaves this member out")?;
            let object = store.load(&folders::sealed(contents.run, kind), digest).await;
            object.with_context(|| format!("cannot read version {version}'s {kind}; is it still kept?"))
        };
        let towers = load("towers", &contents.towers).await?;
        Ok(Self { version, towers, preprocessing: load("preprocessing", &contents.preprocessing).await? })
    }
}
