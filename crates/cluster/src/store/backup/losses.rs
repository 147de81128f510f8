//! Telling which of the last snapshot's objects a store has lost, from those that its nodes have tidied away.
//!
//! The rule for each kind says when no node can have deleted it. A kind with no rule is one that nodes make again, or
//! need only for a while.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use charter::{Digest, KEPT_TRAININGS, Manifest, Publication, Revision, RunId, Version, latest_trainings};

use super::{
    Soundness,
    entries::{self, ENTRIES, ReadEntries, entries_in},
    records::{Objects, kept, leading_number},
    regress::{BatchRun, Batches, decision_day, decisions_in},
};
use crate::folders::{self, ARCHIVED_KINDS, JOINED, SIGNATURES, SIGNED};

/// What a backup must be told of how much the store keeps.
#[derive(Clone)]
pub struct Retention {
    /// The first day of the decision log that the operator keeps, as `2027-01-31`.
    pub since: Option<String>,
    /// The charter's `keep_versions`.
    pub past_versions: usize,
    pub read_entries: ReadEntries,
    /// A revision that had been served before the backup began, by the word of the ledger or of a disk.
    pub served: Revision,
}

impl Default for Retention {
    fn default() -> Self {
        Self { since: None, past_versions: 0, read_entries: |_, _| None, served: Revision(0) }
    }
}

impl Retention {
    /// Whether the operator may have let an object of the decision log expire, or a version's heads or charter. One with
    /// no day in its name goes by its date.
    fn has_expired(&self, name: &str, objects: Objects) -> bool {
        let written = || time::OffsetDateTime::from(objects.saved[name].written).date().to_string();
        self.since.as_ref().is_some_and(|since| decision_day(name).map_or_else(written, Into::into) < *since)
    }

    /// The first version that may have made a decision which is kept. Each earlier one had been replaced by then.
    fn first_version(&self, objects: Objects) -> u64 {
        objects
            .numbered(VERSIONS)
            .iter()
            .rfind(|(_, name)| self.has_expired(name, objects))
            .map_or(0, |it| it.0)
    }
}

const VERSIONS: &str = "models/versions";

/// The objects that `last` has and `now` should have too, other than the batches of updates, and what the bank's records
/// of past versions name. `disowned` are the streams of decisions that were not the bank's own.
pub async fn lost(
    (last, now): (Objects<'_>, Objects<'_>),
    disowned: &[String],
    retention: &Retention,
) -> Result<BTreeSet<String>> {
    let (manifests, earlier_manifests) = (now.manifests().await?, last.manifests().await?);
    let signed_runs = BTreeSet::from_iter(manifests.values().map(|it| it.contents.run));
    let kept_runs = kept_runs(now, &manifests, retention).await?;
    let highest = now.highest(SIGNED);
    let latest = Vec::from_iter(
        now.numbered(SIGNATURES).iter().rev().take(retention.past_versions + 1).map(|it| it.0),
    );
    let expired: Version = now.json("updates/expired").await?.unwrap_or_default();
    let decisions = Batches::of(now.under("decisions").filter_map(|name| decisions_in(name)));
    let entries = Batches::of(now.under("overlay").filter_map(|name| entries_in(name)));
    let first_needed = match now.numbered(ENTRIES).last() {
        Some((_, name)) => entries::read(now, name, retention).await?.pop().map(|it| it.first_needed),
        // The newest entry is never deleted.
        None => Some(Revision(0)),
    };
    let trainings = ["models/weights", "sealed/weights"].map(|folder| {
        let known = last.under(folder).chain(now.under(folder)).filter_map(|name| training_in(name));
        latest_trainings(known, KEPT_TRAININGS)
    });
    let first_version = retention.first_version(last).max(retention.first_version(now));
    let tops = BTreeMap::from_iter(SERIES.map(|it| (it, (last.highest(it), now.highest(it)))));

    let is_lost = |name: &String| {
        let (folder, leaf) = name.rsplit_once('/').unwrap_or_default();
        let is_emptied = || now.under(folder).next().is_none();
        // A note that grows is written anew under a later name.
        let has_no_later_edition = || now.under(folder).next_back().is_none_or(|it| it < name);
        match Vec::from_iter(name.split('/'))[..] {
            [
                "decisions" | "decision-days" | "decision-gaps" | "decision-streams" | "decision-vouchers",
                ..,
            ] => {
                let is_anyones = leaf.starts_with("_damaged") || disowned.iter().any(|it| name.contains(it));
                let is_joined = decisions_in(name).is_some_and(|it| decisions.has(&it));
                !is_anyones && !is_joined && !retention.has_expired(name, last)
            }
            ["models" | "sealed", "weights", ..] => {
                let latest = &trainings[usize::from(name.starts_with("sealed"))];
                let has_expired = |version: Version| name.starts_with("models") && version.0 < first_version;
                training_in(name)
                    .is_some_and(|(version, it)| latest.contains_key(&it) && !has_expired(version))
            }
            // Those that a later version still names are found below.
            ["models", "objects", _] => !retention.has_expired(name, last),
            ["baselines" | "models", ..] => leading_number(name).is_none_or(|it| it >= first_version),
            [
                "approvals"
                | "charters"
                | "checked-dates"
                | "conduct"
                | "described"
                | "former-erasures"
                | "notes"
                | "profile"
                | folders::LOG_IDENTITY
                | SIGNATURES,
                ..,
            ]
            | ["consent", "raw-columns"]
            | ["tables", "seen", _]
            | ["updates", "converted" | "expired" | "index" | "missed" | "waits", ..]
            | [
                "sealed",
                "dated-views" | "errors" | "new-ids" | "past-views" | "releases" | "runs" | "trainings"
                | "views",
                ..,
            ] => true,
            ["sealed", "added", ..] => has_no_later_edition(),
            ["sealed", run, kind, ..] => run.parse().map(RunId).is_ok_and(|run| match kind {
                "given" => signed_runs.contains(&run) && has_no_later_edition(),
                "lives" | "nulls" | "preprocessing" | "source" | "towers" | "waiting" => {
                    signed_runs.contains(&run)
                }
                // The records name the first three. A refresh joins again whatever it lacks of the last.
                "listing" | "patch" | "table" | JOINED => false,
                _ => kept_runs.contains(&run),
            }),
            [SIGNED, _] => earlier_manifests.iter().any(|(&(version, its), Manifest { contents, .. })| {
                // After a rollback, a run's objects may be there for the later version alone.
                let is_reused =
                    manifests.iter().any(|(later, it)| later.0 > version && it.contents.run == contents.run);
                let is_kept = latest.contains(&version.0) && has_sealed(now, contents.run) && !is_reused;
                // A member forgets a version together with its note of when that was retired, and never the highest.
                its == name
                    && (is_kept || Some(version.0) > highest || now.has(&format!("retired/{version}")))
            }),
            ["updates", "dead", _] => leading_number(name) >= Some(expired.0),
            ["updates", "log", _] => {
                leaf.contains("-summary-") && now.under(folder).all(|it| !it.contains("-summary-"))
            }
            ["overlay", "entries" | "packs", _] => {
                entries_in(name).zip(first_needed).is_some_and(|(run, first)| {
                    run.last >= first.0 && !entries.has(&BatchRun { first: run.first.max(first.0), ..run })
                })
            }
            // The operator may have had the member forget a history that was abandoned.
            [commit::Chain::HEADS, _] | ["stays", _, _] => is_emptied(),
            // A record that was restored counts its writes on from an earlier number.
            [folders::LEDGER_COPIES, _] if highest > last.highest(SIGNED) => is_emptied(),
            _ => tops.get(folder).is_some_and(|&(was, is)| is < was && leading_number(name) == was),
        }
    };
    // One that was damaged anyway may have been deleted for that.
    let sound = last.saved.iter().filter(|(_, it)| it.soundness != Some(Soundness::Damaged)).map(|it| it.0);
    let mut lost = BTreeSet::from_iter(sound.filter(|it| !now.has(it) && is_lost(it)).cloned());

    // The highest version is never forgotten.
    let last_signed = now.highest(SIGNATURES).filter(|&it| Some(it) > highest && lost.is_empty());
    lost.extend(last_signed.map(|version| format!("{SIGNED}/{version}")));
    for (_, name) in now.numbered(VERSIONS).into_iter().filter(|it| it.0 >= first_version) {
        let digests = now.json::<PastVersion>(name).await?.into_iter().flat_map(|it| it.digests);
        lost.extend(digests.map(|it| format!("models/objects/{it}")).filter(|it| !now.has(it)));
    }
    if lost.is_empty() {
        lost = lacked_by_kept_versions(now, &manifests, first_version, retention).await?;
        let missed = entries::missed(now, retention).await?;
        lost.extend(missed.into_iter().map(|revision| format!("{ENTRIES}/{revision:012}.{ANY}")));
    }
    Ok(lost)
}

/// What every kept version has, although no record gives its name. So no earlier snapshot is needed to miss it. A folder
/// that must not be empty is named with [`ANY`].
async fn lacked_by_kept_versions(
    now: Objects<'_>,
    manifests: &BTreeMap<(Version, &String), Manifest>,
    first_version: u64,
    retention: &Retention,
) -> Result<BTreeSet<String>> {
    let (mut names, mut kinds) = (Vec::new(), Vec::new());
    // Versions have had the last kind of each list since they have had lives.
    let of_its_time = |Manifest { contents, .. }: &Manifest, kinds: &[&str]| {
        let kinds = &kinds[..kinds.len() - usize::from(contents.lives.is_none())];
        Vec::from_iter(kinds.iter().map(|kind| folders::sealed(contents.run, kind)))
    };
    if let Some(record) = now.record().await? {
        for Publication { version, manifest, .. } in kept(&record) {
            kinds.extend(of_its_time(manifest, &["charter", "seals", "alert-history", "blanks"]));
            let is_served = record.serving.version() == Some(*version) && version.0 >= first_version;
            names.extend(is_served.then(|| format!("{VERSIONS}/{version}")));
        }
    } else if let Some(((version, _), manifest)) = manifests.last_key_value()
        && now.highest("served") == Some(version.0)
    {
        kinds.extend(of_its_time(manifest, &["charter", "seals", "strangers"]));
    }
    names.retain(|name| !now.has(name));
    names.extend(kinds.iter().filter(|it| now.under(it).next().is_none()).map(|it| format!("{it}/{ANY}")));

    for (version, name) in now.numbered(SIGNATURES).into_iter().rev().take(retention.past_versions + 1) {
        let Some(Signature { run }) = now.json(name).await? else { continue };
        if has_sealed(now, run) && manifests.values().all(|it| it.contents.run != run) {
            names.push(format!("{SIGNED}/{version}"));
        }
    }
    Ok(names.into_iter().collect())
}

const ANY: &str = "any";

#[derive(serde::Deserialize)]
struct Signature {
    run: RunId,
}

/// The folders whose older objects are deleted once there is one with a higher number.
const SERIES: [&str; 8] = [
    "declared",
    "dismissed",
    "draw-notes",
    folders::LEDGER_COPIES,
    "overlay/marks",
    "served",
    "tables/read",
    "updates/dropped",
];

#[derive(serde::Deserialize)]
struct PastVersion {
    digests: [Digest; 2],
}

/// The runs whose versions are certainly kept, so that nothing of them has been retired.
async fn kept_runs(
    now: Objects<'_>,
    manifests: &BTreeMap<(Version, &String), Manifest>,
    retention: &Retention,
) -> Result<BTreeSet<RunId>> {
    if let Some(record) = now.record().await? {
        return Ok(kept(&record).iter().map(|it| it.manifest.contents.run).collect());
    }
    // A member is not told which those are. One of its latest may never have been served, and then has nothing left.
    let is_served = |version: Version| [now.highest("served"), now.highest(SIGNED)] == [Some(version.0); 2];
    let latest = manifests.iter().rev().take(retention.past_versions + 1);
    let kept = latest.filter(|((version, _), it)| is_served(*version) || has_sealed(now, it.contents.run));
    Ok(kept.map(|(_, it)| it.contents.run).collect())
}

/// Whether the run has any of the objects that go when it is retired.
fn has_sealed(now: Objects, run: RunId) -> bool {
    let goes = |name: &String| name.split('/').nth(2).is_some_and(|kind| !ARCHIVED_KINDS.contains(&kind));
    now.under(&format!("sealed/{run}")).any(goes)
}

/// The version and the training in the name of some weights.
fn training_in(name: &str) -> Option<(Version, Digest)> {
    let (version, training) = name.split('/').nth(2)?.split_once('-')?;
    Some((Version(version.parse().ok()?), training.parse().ok()?))
}
