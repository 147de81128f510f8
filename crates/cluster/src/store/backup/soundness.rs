//! How far some bytes can be shown to be those that belong under an object's name.

use std::{
    collections::{BTreeSet, HashMap},
    sync::Arc,
};

use anyhow::Result;
use bytes::Bytes;
use charter::{Charter, Digest, RunId, SignedCharter};
use data::{HISTORY, Packing, Preprocessing};
use serde::{Deserialize, Serialize, de::IgnoredAny};
use tokio::sync::OnceCell;

use super::Shelf;
use crate::{
    blocking, folders,
    store::{Store, unless_lost},
};

/// Whether an object's own format proves it to be sound or damaged, or `None` if that proves neither.
pub type OwnCheck = fn(&str, &Bytes) -> Option<bool>;

/// From worst to best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Soundness {
    /// It fails a check that everything of its kind passes.
    Damaged,
    Unknown,
    /// It is whole JSON, which nodes may have rewritten.
    Note,
    /// It matches its name, or its own checksums.
    Proven,
}

pub struct Judge {
    own_check: OwnCheck,
    /// By run. A shard is named by its digest before it was packed, so it is checked with its run's bins.
    bins: HashMap<u64, RunsBins>,
    store: Store,
    shelf: Shelf,
}

#[derive(Default)]
struct RunsBins {
    digests: Vec<Digest>,
    /// `None` if any is lost, since a shard may have been packed by that one.
    packings: OnceCell<Option<Arc<[Packing]>>>,
}

impl Judge {
    pub fn new<'a>(
        own_check: OwnCheck,
        names: impl Iterator<Item = &'a String>,
        store: &Store,
        shelf: &Shelf,
    ) -> Self {
        let mut bins = HashMap::<_, RunsBins>::new();
        for name in names {
            if let ["sealed", run, "preprocessing", digest] = parts(name)[..]
                && let (Ok(run), Ok(digest)) = (run.parse(), digest.parse())
            {
                bins.entry(run).or_default().digests.push(digest);
            }
        }
        Self { own_check, bins, store: store.clone(), shelf: shelf.clone() }
    }

    /// `digest` is that of `bytes`.
    pub async fn of(&self, name: &str, digest: Digest, bytes: &Bytes) -> Result<Soundness> {
        if name.contains(&digest.to_string()) {
            return Ok(Soundness::Proven);
        }
        if is_named_by_digest(name) {
            return Ok(Soundness::Damaged);
        }
        let packings = match parts(name)[..] {
            ["sealed", run, "table" | folders::JOINED, _] | ["scratch", run, HISTORY, _] => {
                self.packings(run).await?
            }
            _ => None,
        };
        let (own_check, name, bytes) = (self.own_check, name.to_owned(), bytes.clone());
        let judge = move || {
            let unpacks =
                |it: &Packing| it.unpack(&bytes).is_ok_and(|it| name.ends_with(&Digest::of(&it).to_string()));
            let proof = packings.map(|all| all.iter().any(unpacks)).or_else(|| proves_itself(&name, &bytes));
            match proof.or_else(|| own_check(&name, &bytes)) {
                Some(true) => Soundness::Proven,
                Some(false) => Soundness::Damaged,
                None if is_a_stand_in(&name, &bytes) => Soundness::Unknown,
                None if serde_json::from_slice::<IgnoredAny>(&bytes).is_ok() => Soundness::Note,
                None => Soundness::Unknown,
            }
        };
        Ok(blocking(judge).await)
    }

    async fn packings(&self, run: &str) -> Result<Option<Arc<[Packing]>>> {
        let Some((&run, bins)) = run.parse().ok().and_then(|run| self.bins.get_key_value(&run)) else {
            return Ok(None);
        };
        let load = async || {
            let (folder, mut packings) = (folders::sealed(RunId(run), "preprocessing"), Vec::new());
            for &digest in &bins.digests {
                let json = match self.shelf.find(&format!("{folder}/{digest}"), digest).await? {
                    None => unless_lost(self.store.load(&folder, digest).await)?,
                    found => found,
                };
                let bins = json.and_then(|json| serde_json::from_slice::<Preprocessing>(&json).ok());
                packings.push(bins.as_ref().map(Packing::of));
            }
            anyhow::Ok(packings.into_iter().collect())
        };
        bins.packings.get_or_try_init(load).await.cloned()
    }
}

/// Whether an object that carries its own digest or signatures matches them.
fn proves_itself(name: &str, bytes: &Bytes) -> Option<bool> {
    match parts(name)[..] {
        ["charters", digest] => {
            let filed = serde_json::from_slice::<SignedCharter>(bytes).ok();
            let is_named = |it: &SignedCharter| Digest::of(it.text.as_bytes()).to_string() == digest;
            match filed.filter(is_named) {
                // This release may not read the terms of an earlier one.
                Some(filed) => Charter::from_toml(&filed.text).ok().map(|_| filed.verified().is_some()),
                None => Some(false),
            }
        }
        ["sealed", _, "strangers", leaf] if leaf.starts_with("of-") => {
            Some(bytes.split_first_chunk().is_some_and(|(&digest, rest)| Digest(digest) == Digest::of(rest)))
        }
        _ => None,
    }
}

/// Whether this is a note of what some weights have learned from, filed after their run's answers were lost. A coordinator that
/// starts on an emptied store files those at once, and the note that the run itself left is the better one.
fn is_a_stand_in(name: &str, bytes: &Bytes) -> bool {
    #[derive(Deserialize)]
    struct Origin {
        held_out_through: u64,
    }
    matches!(parts(name)[..], ["models", "weights", _] | ["sealed", _, folders::WAITING_WEIGHTS, "origin"])
        && serde_json::from_slice::<Origin>(bytes).is_ok_and(|it| it.held_out_through == u64::MAX)
}

fn parts(name: &str) -> Vec<&str> {
    name.split('/').collect()
}

/// Whether the name must have the digest of the object's own bytes. Some others have the digest of what they are about.
/// A kind that is left out here is still found to be damaged if any copy of it matches its name.
pub fn is_named_by_digest(name: &str) -> bool {
    let is_of_the_kind = match parts(name)[..] {
        [
            "decisions"
            | "decision-days"
            | "decision-vouchers"
            | folders::DRAWS
            | folders::LEDGER_COPIES
            | folders::SIGNED,
            ..,
        ]
        | ["declared" | "draw-notes" | "reports" | "served" | folders::SIGNATURES, ..]
        | ["tables", "opened" | "seen", _]
        | ["updates", "dropped", _]
        | ["sealed", "added" | "releases" | "runs" | "trainings", ..]
        | ["sealed", "weights", _, _]
        | ["models", "objects", _] => true,
        ["sealed", _, "patch", leaf] => !leaf.starts_with("of-"),
        ["sealed", _, kind, ..] => [
            "alert-history",
            "answers",
            "blanks",
            "bundle",
            "charter",
            "given",
            "listing",
            "lives",
            "preprocessing",
            "roster",
            "seals",
            "source",
            "towers",
            "waiting",
        ]
        .contains(&kind),
        _ => false,
    };
    let leaf = name.rsplit('/').next().unwrap_or(name);
    is_of_the_kind && leaf.split(['-', '.']).any(|word| word.parse::<Digest>().is_ok())
}

/// Objects that nothing here may be able to prove sound, and that no node rewrites. A run may rewrite its own until it is
/// among the `signed`.
pub fn is_written_once(name: &str, signed: &BTreeSet<RunId>) -> bool {
    match parts(name)[..] {
        ["overlay", "entries" | "packs", _]
        | ["updates", "log" | "packs", _]
        | ["sealed", _, "strangers" | "table" | folders::JOINED, _]
        | ["tables", "read", _]
        | ["approvals" | "baselines" | "handed-peaks" | "models", ..] => true,
        [
            "sealed",
            run,
            "coverage" | "history-coverage" | "id-form" | "label-counts" | "nulls" | "patch" | "profile",
            ..,
        ] => run.parse().is_ok_and(|run| signed.contains(&RunId(run))),
        _ => false,
    }
}
