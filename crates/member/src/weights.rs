//! A member's half of a version, read from its own store with no word from the bank. The weights of its latest
//! trainings outlast their versions, so that the bank can go back to them. They hold no customer's row.

use std::collections::BTreeSet;

use anyhow::Context;
use bytes::Bytes;
use charter::{Digest, KEPT_TRAININGS, RunId, Version, latest_trainings};
use cluster::{
    folders::{self, delete_where},
    store::{Store, StoreError, unless_lost},
};

use crate::signed;

/// Each name is `VERSION-TRAINING/DIGEST`, after the first version that had those weights.
const KEPT: &str = "sealed/weights";
/// A member cannot tell which of the trainings that it has signed were never served, so it keeps a few more than the bank.
const SPARE_TRAININGS: usize = 4;

/// A member's towers and preprocessing, as exactly the bytes whose digests it signed.
pub struct Weights {
    pub version: Version,
    /// Safetensors.
    pub towers: Bytes,
    /// JSON.
    pub preprocessing: Bytes,
}

impl Weights {
    /// Loads the weights of this version, or else of the newest that the member has signed.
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

/// An earlier run's `towers` or `preprocessing`, from that run's folder or else from among the kept trainings.
pub async fn earlier(store: &Store, kind: &str, (run, digest): (RunId, Digest)) -> Result<Bytes, StoreError> {
    let loaded = store.load(&folders::sealed(run, kind), digest).await;
    if loaded.as_ref().is_err_and(StoreError::is_lost) {
        let (names, leaf) = (store.list(KEPT).await?, format!("/{digest}"));
        if let Some(folder) = names.iter().find_map(|name| name.strip_suffix(&leaf)) {
            return store.load(folder, digest).await;
        }
    }
    loaded
}

/// Copies the weights of the latest trainings that this member has signed out of their runs' folders, and deletes older copies.
pub async fn keep(store: &Store, member: &str) -> anyhow::Result<()> {
    let (names, signed) = (store.list(KEPT).await?, signed::numbered_manifests(store).await?);
    let trainings = signed.iter().map(|(version, manifest)| (*version, manifest.contents.training()));
    let known = names.iter().filter_map(|name| training_in(name)).chain(trainings);
    let latest = latest_trainings(known, KEPT_TRAININGS + SPARE_TRAININGS);
    let mut held = BTreeSet::from_iter(names);
    for contents in signed.iter().map(|(_, manifest)| &manifest.contents) {
        let training = contents.training();
        let Some((first, place)) = latest.get(&training).zip(contents.place(member)) else { continue };
        let folder = format!("{KEPT}/{first}-{training}");
        for (kind, digests) in [("towers", &contents.towers), ("preprocessing", &contents.preprocessing)] {
            let Some(&digest) = digests.get(place.index()) else { continue };
            if !held.contains(&format!("{folder}/{digest}"))
                && let Some(object) = unless_lost(earlier(store, kind, (contents.run, digest)).await)?
            {
                held.insert(format!("{folder}/{}", store.save(&folder, object).await?));
            }
        }
    }
    let is_old = |name: &str| {
        let oldest = latest.values().min();
        training_in(name)
            .is_some_and(|(first, training)| !latest.contains_key(&training) && Some(&first) < oldest)
    };
    Ok(delete_where(store, KEPT, is_old).await?)
}

fn training_in(name: &str) -> Option<(Version, Digest)> {
    let (first, training) = name.split('/').nth(2)?.split_once('-')?;
    Some((Version(first.parse().ok()?), training.parse().ok()?))
}
