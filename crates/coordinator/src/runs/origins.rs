//! Where a refresh's weights come from, when that is not the served version.

use charter::{Candidate, Publication, RunId, Version};
use cluster::{folders, store::unless_lost, wire};
use commit::Record;
use control::weights::{self, Origin};
use data::Month;
use serde::{Deserialize, Serialize};

use super::{assess, label_checks};
use crate::{error::RunError, hub::Hub};

/// Files what a later refresh would need of each served version, while its run's objects are still there.
pub async fn keep(hub: &Hub, record: &Record) -> Result<(), RunError> {
    let filed = weights::filed(hub.store()).await?;
    for publication in record.serving.past.iter().chain(&record.serving.active) {
        if filed.iter().all(|it| it.0 != publication.version) {
            of(hub, publication.candidate()).await?.under(publication.clone()).file(hub.store()).await?;
        }
    }
    Ok(weights::prune(hub.store(), &record.serving).await?)
}

/// The run whose candidate is set aside, if its rows have [expired](Record::has_outlived_candidate) and its weights no longer
/// need them. Those are filed apart as soon as it is set aside, so that no adoption is reading what is about to go.
pub async fn outlived_candidate(hub: &Hub, record: &Record) -> Option<RunId> {
    let candidate = record.set_aside.as_ref()?.candidate.clone()?;
    let (store, run) = (hub.store(), candidate.manifest.contents.run);
    let file = async {
        if filed(hub, run).await?.is_none() {
            if let Some(heads) = unless_lost(store.load(&bundle::folder(run), candidate.heads.digest).await)?
            {
                store.save(&waiting_folder(run), heads).await?;
            }
            store.put(&waiting_note(run), wire::json(&of(hub, candidate).await?)).await?;
        }
        Ok::<_, RunError>(())
    };
    file.await.inspect_err(|error| tracing::warn!(%error, "cannot file the waiting weights yet")).ok()?;
    record.has_outlived_candidate().then_some(run)
}

/// Where a run's heads are, if it is a kept version's or its candidate is set aside.
pub async fn folder_of_heads(hub: &Hub, record: &Record, run: RunId) -> Result<String, RunError> {
    let is_filed = record.adopted().is_some() && filed(hub, run).await?.is_some();
    Ok(if is_filed { waiting_folder(run) } else { bundle::folder(run) })
}

async fn filed(hub: &Hub, run: RunId) -> Result<Option<Borrowed>, RunError> {
    Ok(hub.store().get_json(&waiting_note(run)).await?)
}

fn waiting_folder(run: RunId) -> String {
    folders::sealed(run, folders::WAITING_WEIGHTS)
}

fn waiting_note(run: RunId) -> String {
    format!("{}/origin", waiting_folder(run))
}

/// Fails unless the active run may go back to this version's weights.
pub async fn require_usable(hub: &Hub, record: &Record, version: Version) -> Result<(), RunError> {
    let checked = weights::require_usable(hub.store(), &record.serving, hub.charter(), version).await;
    checked.map_err(RunError::EarlierWeights)
}

/// Some weights, and what they have learned from. See [`Origin`].
#[derive(Serialize, Deserialize)]
pub struct Borrowed {
    pub candidate: Candidate,
    pub held_out_through: Option<u64>,
    pub unlearned_from: Option<Month>,
    pub fields: label_checks::Fields,
}

impl Borrowed {
    fn under(self, publication: Publication) -> Origin {
        let Self { held_out_through, unlearned_from, fields, .. } = self;
        Origin { publication, held_out_through, unlearned_from, fields }
    }
}

/// The weights that the active run takes in place of the served ones: an approved candidate's, or an earlier version's.
pub async fn borrowed(hub: &Hub, record: &Record) -> Result<Option<Borrowed>, RunError> {
    let Some(version) = record.active_run().and_then(|run| run.weights_of) else {
        return match record.adopted().and_then(|run| run.candidate.clone()) {
            Some(candidate) => match filed(hub, candidate.manifest.contents.run).await? {
                Some(filed) => Ok(Some(filed)),
                None => of(hub, candidate).await.map(Some),
            },
            None => Ok(None),
        };
    };
    if let Some(kept) = record.serving.kept().find(|it| it.version == version) {
        return of(hub, kept.candidate()).await.map(Some);
    }
    let origin = Origin::load(hub.store(), version).await.map_err(RunError::irreplaceable)?;
    let Origin { publication, held_out_through, unlearned_from, fields } =
        origin.ok_or(RunError::NoSuchVersion)?;
    Ok(Some(Borrowed { candidate: publication.candidate(), held_out_through, unlearned_from, fields }))
}

async fn of(hub: &Hub, candidate: Candidate) -> Result<Borrowed, RunError> {
    Ok(Borrowed {
        held_out_through: assess::highest_held_out_lot(hub, &candidate.manifest).await?,
        unlearned_from: assess::unlearned_from(hub, &candidate.manifest).await?,
        fields: label_checks::fields_of(hub, &candidate.manifest.contents).await?,
        candidate,
    })
}
