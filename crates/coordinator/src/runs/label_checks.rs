//! Noticing that the bank's roster, labels or application fields are broken, or that a member's data gives the labels away.

use std::collections::BTreeMap;

use charter::{Contents, Digest, RunId};
use cluster::store::{StoreError, unless_lost};
use cluster::{folders, wire};
use commit::{Job, Record, Run};
use data::{Change, DataError, Fall, FieldProfile};
use serde::{Deserialize, Serialize};

use crate::{error::RunError, hub::Hub};

/// No honest predictor of default comes near this.
const SUSPECT_AUC: f64 = 0.98;
const MIN_PER_OUTCOME: usize = 30;
const MAX_EXAMINED_ROWS: usize = 16_384;

/// What the bank's file held. It is kept beside each version, as each member keeps a [`data::Profile`].
#[derive(Clone, Serialize, Deserialize)]
struct Counts {
    customers: u64,
    repaid: u64,
    defaulted: u64,
    /// By name: the application fields as they were at the last training, or when a change was last accepted.
    #[serde(default)]
    fields: BTreeMap<String, FieldProfile>,
}

impl Counts {
    fn of(customers: usize, labels: &[Option<bool>], fields: BTreeMap<String, FieldProfile>) -> Self {
        let count = |outcome| labels.iter().filter(|&&label| label == Some(outcome)).count() as u64;
        Self { customers: customers as u64, repaid: count(false), defaulted: count(true), fields }
    }

    fn name(run: RunId, roster: Digest) -> String {
        format!("{}/{roster}", folders::sealed(run, "label-counts"))
    }

    /// Each count that has fallen and each field that has moved, in words. One that only fell in step with a wider one is left out.
    fn falls_since(&self, served: &Self, max_loss: f64) -> Vec<(Fall, String)> {
        let [before, now] = [served, self].map(|counts| {
            let labelled = counts.repaid + counts.defaulted;
            [
                ("customers", (counts.customers, 1)),
                ("labels in `default`", (labelled, counts.customers)),
                ("defaults in `default`", (counts.defaulted, labelled)),
                ("repaid loans in `default`", (counts.repaid, labelled)),
            ]
        });
        let of_field =
            |(name, now): (&String, &FieldProfile)| now.change_since(served.fields.get(name)?, name);
        before
            .into_iter()
            .zip(now)
            .filter_map(|((what, before), (_, now))| {
                let (fall, words) =
                    (Fall::of_part(before, now)?, format!("it has {} {what}, down from {}", now.0, before.0));
                Some(match (what, fall) {
                    ("customers", _) if (before.0 - now.0) as f64 <= max_loss * before.0 as f64 => {
                        (Fall::Notable, words)
                    }
                    ("customers", Fall::Collapse) => {
                        (fall, format!("{words} ({})", Change::FewerCustomers.remedy()))
                    }
                    _ => (fall, words),
                })
            })
            .chain(self.fields.iter().filter_map(of_field))
            .collect()
    }
}

/// By name, the application fields as some heads have learned them.
pub type Fields = BTreeMap<String, FieldProfile>;

/// The fields as a version's heads learned them. There are none unless the store still has its run's counts.
pub async fn fields_of(hub: &Hub, contents: &Contents) -> Result<Fields, StoreError> {
    let counts = hub.store().get_json::<Counts>(&Counts::name(contents.run, contents.roster)).await?;
    Ok(counts.map(|it| it.fields).unwrap_or_default())
}

/// What a table is compared with. Without it a broken one would pass, so damage halts a run that does not accept changes.
pub fn baseline<T>(
    read: Result<Option<T>, StoreError>,
    member: &str,
    is_accepted: bool,
) -> Result<Option<T>, RunError> {
    match read {
        Err(error) if error.is_lost() && !is_accepted => {
            Err(RunError::NoBaseline { damage: error, member: member.into() })
        }
        read => Ok(unless_lost(read)?.flatten()),
    }
}

/// Files the counts for later runs, and compares them with the served version's. Returns the warnings,
/// or halts the run on a collapse that it does not accept. This must come before any noisy label is
/// drawn, since a draw made from a broken file would be kept.
pub async fn check(
    hub: &Hub,
    (record, run): (&Record, &Run),
    (roster, customers, max_loss): (Digest, usize, f64),
    labels: &[Option<bool>],
    mut fields: BTreeMap<String, FieldProfile>,
) -> Result<Vec<String>, RunError> {
    let (charter, active) = (hub.charter(), record.serving.active.as_ref().map(|it| &it.manifest.contents));
    let counts_of = async |contents: &Contents| {
        let read = hub.store().read_json::<Counts>(&Counts::name(contents.run, contents.roster)).await;
        baseline(read, &charter.label_holder, run.accepted_changes.contains(charter.bank()))
    };
    let mut served = match active {
        Some(active) => counts_of(active).await?,
        None => None,
    };
    if let Some((served, earlier)) = served.as_mut().zip(super::origins::borrowed(hub, record).await?) {
        served.fields = earlier.fields;
    }
    // A refresh keeps the heads, so it also keeps the fields that the next heads are held to.
    if let Some(served) = served.as_ref().filter(|it| run.job == Job::Refresh && !it.fields.is_empty()) {
        fields.clone_from(&served.fields);
    }
    let counts = Counts::of(customers, labels, fields);
    let (mut filed, is_accepted) = (counts.clone(), run.accepted_changes.contains(charter.bank()));
    // A refit hands them on too, or a unit could change for a few more loans each night, and never halt one.
    if let Some(served) = served.as_ref().filter(|_| run.job == Job::Refit && !is_accepted) {
        filed.fields.extend(served.fields.clone());
    }
    hub.store().put(&Counts::name(run.id, roster), wire::json(&filed)).await?;
    let Some(served) = served else {
        let lost = "its labels were not checked, as its store has lost the served version's counts";
        return Ok(active.map(|_| lost.into()).into_iter().collect());
    };
    let (falls, words): (Vec<_>, Vec<_>) = counts.falls_since(&served, max_loss).into_iter().unzip();
    if falls.contains(&Fall::Collapse) && !is_accepted {
        let collapse =
            DataError::Collapsed { member: charter.label_holder.clone(), changes: words.join("; ") };
        return Err(RunError::of(charter.bank(), collapse));
    }
    Ok(words)
}

/// Whether any one value of a member's embeddings ranks these labels almost perfectly. Members do not
/// have the labels, so this is the only way to notice that one of their columns copies them.
pub fn gives_labels_away(embeddings: &[u8], labels: &[bool]) -> bool {
    let (width, stride) = (embeddings.len() / labels.len(), labels.len().div_ceil(MAX_EXAMINED_ROWS));
    let rows = || embeddings.chunks_exact(width).zip(labels).step_by(stride);
    let is_suspect = |at: usize| {
        let scored: Vec<_> = rows().map(|(row, &label)| (f64::from(row[at] as i8), label)).collect();
        (report::auc(&scored) - 0.5).abs() >= SUSPECT_AUC - 0.5
    };
    let is_common = |outcome| rows().filter(|&(_, &label)| label == outcome).count() >= MIN_PER_OUTCOME;
    is_common(false) && is_common(true) && (0..width).any(is_suspect)
}
