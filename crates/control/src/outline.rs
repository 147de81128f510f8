//! What reasons need to know of a version's updates: how far each member's came, and whom the bank added.
//!
//! The entries that say so go once the version is no longer kept, and its decisions must be explained for longer.
//! So an outline of them is filed beside the version's [`models`](crate::models).

use std::collections::HashSet;

use anyhow::{Result, ensure};
use bundle::entries::{Base, Reader, bank_keys};
use charter::{Addition, Charter, Cursor, Digest, MemberId, Publication, Revision, RosterChange, Version};
use cluster::{
    store::{Store, StoreError},
    wire,
};
use commit::overlay::{Head, Origin};
use data::Roster;
use serde::{Deserialize, Serialize};

/// A series of the revisions at which the updates were collected anew, after a loss of entries.
const RESTARTS: &str = "models/outlines/restarts";
/// Where earlier builds kept the last of those.
const FORMER_RESTART: &str = "models/outlines/restart";

#[derive(Default, Serialize, Deserialize)]
pub struct Outline {
    cursors: Vec<Cursor>,
    added: Vec<Added>,
    /// The entries before this were lost. A return from before then has a later revision here than it had.
    #[serde(default)]
    known_from: Revision,
}

#[derive(Debug, thiserror::Error)]
#[error(
    "the bank's store has lost the outline of version {0}'s updates, so nobody can tell which row was scored"
)]
pub struct Lost(pub Version);

#[derive(Serialize, Deserialize)]
struct Added {
    key: Digest,
    returned: Option<Revision>,
    /// By member: the position at which it first answered, and whether that was with a record.
    answers: Vec<Option<(u64, bool)>>,
    /// By member: see [`Addition::erased_after`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    erased_after: Vec<u64>,
}

impl Outline {
    /// Reads a kept version's entries, up to `head`. `present` is the charter in force.
    pub async fn read(
        store: &Store,
        present: &Charter,
        publication: &Publication,
        head: &Head,
    ) -> Result<Self> {
        let (origin, summary) = (Origin::of(publication, &present.label_holder), &head.summary);
        let mut outline = Self { cursors: summary.cursors(&origin).to_vec(), ..Self::default() };
        let is_summed_up =
            summary.cursors.contains_key(&origin.version) || !summary.firsts.contains_key(&origin.version);
        if is_summed_up && summary.roster_changes(&origin) == 0 {
            return Ok(outline);
        }
        let restart = last_restart(store).await?;
        let first = summary.firsts.get(&origin.version).copied();
        outline.known_from = restart.filter(|_| first >= restart).unwrap_or_default();
        let contents = &publication.manifest.contents;
        let folder = bundle::folder(contents.run);
        let charter = Charter::from_toml(str::from_utf8(&store.load(&folder, contents.charter).await?)?)?;
        let roster = Roster::from_bytes(store.load(&folder, contents.roster).await?)?;
        let keys = bank_keys(&charter, present);
        let mut reader = Reader::new(store, Base::new(publication, charter, keys, roster.clone()).into());
        let mut known = HashSet::new();
        while let Some(entries) = reader.next(head).await? {
            for entry in entries {
                for (member, changes) in &entry.changes {
                    let all = changes.roster_changes.iter().enumerate();
                    for (place, change) in all.filter(|(_, it)| matches!(it, RosterChange::Added(_))) {
                        let key = change.key();
                        let has_returned = !known.insert(key) || roster.row_of_key(&key).is_some();
                        let (returned, answers) =
                            (has_returned.then_some(entry.revision), vec![None; origin.members.len()]);
                        let erased_after = changes.positions_before.at(place).to_vec();
                        outline.added.push(Added { key: Digest(key.0), returned, answers, erased_after });
                    }
                    for (row, &has_record) in changes.rows.iter().zip(&changes.records) {
                        if let Some(at) = (row.0 as usize).checked_sub(roster.len()) {
                            outline.added[at].answers[member.index()]
                                .get_or_insert((changes.until.position, has_record));
                        }
                    }
                }
                outline.cursors = entry.cursors;
            }
        }
        Ok(outline)
    }

    /// This must be done before the first entry after a loss is written.
    pub async fn note_restart(store: &Store, revision: Revision) -> Result<(), StoreError> {
        store.series(RESTARTS).note(revision.0, Digest::default()).await
    }

    /// Fails unless it is known whether the chosen customers had been added again by `revision`.
    pub fn require_returns(&self, revision: Revision, is_chosen: impl Fn(Digest) -> bool) -> Result<()> {
        ensure!(
            revision >= self.known_from
                || !self.added.iter().any(|it| it.returned.is_some() && is_chosen(it.key)),
            "the bank's store has lost the entries before revision {}, so nobody can tell which row was scored at revision \
             {revision} for a customer who was erased and added again; for any other customer, leave out `--revision`",
            self.known_from
        );
        Ok(())
    }

    pub async fn file(&self, store: &Store, version: Version) -> Result<(), StoreError> {
        store.put(&name(version), wire::json(self)).await
    }

    pub async fn filed(store: &Store, version: Version) -> Result<Option<Self>> {
        Ok(store.get(&name(version)).await?.map(|json| wire::document(&json)).transpose()?)
    }

    pub fn cursor(&self, member: MemberId) -> Cursor {
        self.cursors.get(member.index()).copied().unwrap_or_default()
    }

    /// Oldest first, without the returns that came after `revision`.
    pub fn additions(&self, member: MemberId, revision: Option<Revision>) -> impl Iterator<Item = Addition> {
        let added = self.added.iter().filter(move |it| revision.is_none() || it.returned <= revision);
        added.map(move |Added { key, returned, answers, erased_after }| {
            let (position, has_record) =
                answers.get(member.index()).copied().flatten().unwrap_or((u64::MAX, false));
            Addition {
                key: *key,
                returned: *returned,
                no_record_through: (!has_record).then_some(position),
                erased_after: erased_after.get(member.index()).copied().unwrap_or(0),
            }
        })
    }
}

async fn last_restart(store: &Store) -> Result<Option<Revision>, StoreError> {
    let noted = store.series(RESTARTS).list().await?.pop().map(|(revision, _)| Revision(revision));
    Ok(noted.max(store.get_json(FORMER_RESTART).await?))
}

pub(crate) fn name(version: Version) -> String {
    format!("models/outlines/{version}")
}

/// S3 may apply a put again long after it was acknowledged.
#[tokio::test]
async fn a_late_put_does_not_hide_a_later_loss_of_entries() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(&cluster::store::StoreConfig::folder(folder.path())).unwrap();
    for revision in [9, 20, 9] {
        Outline::note_restart(&store, Revision(revision)).await.unwrap();
    }
    assert_eq!(last_restart(&store).await.unwrap(), Some(Revision(20)));
}
