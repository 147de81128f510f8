//! What reasons need to know of a version's updates: how far each member's came, and whom the bank added.
//!
//! The entries that say so go once the version is no longer kept, and its decisions must be explained for longer.
//! So an outline of them is filed beside the version's [`models`](crate::models).
//!
//! Entries that were collected anew after a loss do not say what was served before. They leave out a return that a later
//! erasure has undone, and have the members' later answers. The bank's own log of updates then says who is in doubt.

use std::collections::{BTreeSet, HashSet};

use anyhow::{Result, ensure};
use bundle::{
    changes::is_withheld,
    entries::{Base, ReadError, Reader, bank_keys},
};
use charter::{
    Addition, Charter, Cursor, CustomerKey, Digest, ErasedAfter, Hindsight, MemberId, Publication, Revision,
    RosterChange, Version,
};
use cluster::{
    store::{Store, StoreError, unless_lost},
    wire,
};
use commit::overlay::{Head, Origin};
use data::Roster;
use serde::{Deserialize, Serialize};

/// A series of the revisions at which the updates were collected anew, after a loss of entries.
const RESTARTS: &str = "models/outlines/restarts";
/// Where earlier builds kept the last of those.
const FORMER_RESTART: &str = "models/outlines/restart";
/// The `known_from` of a version whose entries cannot be read at all.
const NEVER: Revision = Revision(u64::MAX);

#[derive(Default, Serialize, Deserialize)]
pub struct Outline {
    cursors: Vec<Cursor>,
    added: Vec<Added>,
    /// The entries before this were lost. A return from before then has a later revision here than it had.
    #[serde(default)]
    known_from: Revision,
    /// The customers whom those entries may have added again. If this is `None`, they may have added anyone.
    #[serde(default)]
    in_doubt: Option<BTreeSet<Digest>>,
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
    /// By member: the position at which it first answered, and whether that was with anything but nulls.
    answers: Vec<Option<(u64, bool)>>,
    /// By member: see [`Addition::erased_after`].
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    erased_after: Vec<ErasedAfter>,
}

impl Outline {
    /// Reads a kept version's entries, up to `head`. `present` is the charter in force. If they are lost, or are in
    /// the format of 1.0.0, the outline [is blank](Self::is_blank).
    pub async fn read(
        store: &Store,
        present: &Charter,
        publication: &Publication,
        head: &Head,
    ) -> Result<Self> {
        let (origin, contents) =
            (Origin::of(publication, &present.label_holder), &publication.manifest.contents);
        let mut outline = match Self::replay(store, present, publication, head).await {
            Err(error) if !is_passing(&error) => Self { known_from: NEVER, ..Self::default() },
            outline => outline?,
        };
        if !outline.has_lost(None) {
            return Ok(outline);
        }
        let (start, floor) =
            (origin.cursors[origin.bank.index()].position, head.summary.floor(&present.label_holder));
        let keys = match updates::may_have_returned(store, start, floor).await {
            Err(error) if !is_passing(&error) => None,
            keys => keys?,
        };
        // Members need not hear of the others, since they refuse whoever is neither on the roster nor added.
        let roster = unless_lost(store.load(&bundle::folder(contents.run), contents.roster).await)?;
        let roster = roster.map(Roster::from_bytes).transpose()?;
        let added: HashSet<_> = outline.added.iter().map(|it| it.key).collect();
        let is_known = |key: &CustomerKey| {
            added.contains(&Digest(key.0)) || roster.as_ref().is_none_or(|it| it.row_of_key(key).is_some())
        };
        outline.in_doubt =
            keys.map(|keys| keys.into_iter().filter(is_known).map(|key| Digest(key.0)).collect());
        Ok(outline)
    }

    /// The full outline to put in place of a blank one, if the entries that it was to be made from have come back.
    pub async fn recover(
        store: &Store,
        present: &Charter,
        publication: &Publication,
        head: &Head,
    ) -> Option<Self> {
        // A head that has been begun anew knows no entries of this version, as if there had been none.
        head.summary.firsts.get(&publication.version)?;
        Self::replay(store, present, publication, head).await.ok().filter(|it| !it.has_lost(None))
    }

    async fn replay(
        store: &Store,
        present: &Charter,
        publication: &Publication,
        head: &Head,
    ) -> Result<Self> {
        let (origin, summary) = (Origin::of(publication, &present.label_holder), &head.summary);
        let mut outline = Self { cursors: summary.cursors(&origin).to_vec(), ..Self::default() };
        let Some(&first) = summary.firsts.get(&origin.version) else { return Ok(outline) };
        if restarts(store).await?.contains(&first) {
            outline.known_from = first;
        }
        if summary.cursors.contains_key(&origin.version) && summary.roster_changes(&origin) == 0 {
            return Ok(outline);
        }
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
                        let erased_after = changes.positions_before.of_each(place).collect();
                        outline.added.push(Added { key: Digest(key.0), returned, answers, erased_after });
                    }
                    let width = changes.embeddings.len() / changes.rows.len().max(1);
                    for (place, (row, &has_record)) in changes.rows.iter().zip(&changes.records).enumerate() {
                        if let Some(at) = (row.0 as usize).checked_sub(roster.len()) {
                            // A withheld row is signed as no record, but it is not an answer of nulls.
                            let has_record =
                                has_record || is_withheld(&changes.embeddings[place * width..][..width]);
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

    /// Whether it knows nothing but who is in doubt.
    pub fn is_blank(&self) -> bool {
        self.known_from == NEVER
    }

    /// Whether the entries that were served at this revision are lost, or with `None`, those at any.
    fn has_lost(&self, revision: Option<Revision>) -> bool {
        revision.unwrap_or_default() < self.known_from
    }

    /// Whether anyone at all may have been added again by this revision, without its showing here.
    pub fn doubts_everyone(&self, revision: Option<Revision>) -> bool {
        self.has_lost(revision) && self.in_doubt.is_none()
    }

    /// Fails unless it is known whether this customer had been added again by `revision`.
    pub fn require_returns(&self, revision: Revision, key: Digest) -> Result<()> {
        ensure!(
            !self.has_lost(Some(revision)) || self.in_doubt.as_ref().is_some_and(|it| !it.contains(&key)),
            "the entries that were served at revision {revision} are lost or unreadable, and the customer may have been \
             erased and added again, so nobody can tell which row was scored"
        );
        Ok(())
    }

    /// See [`charter::Slopes::in_doubt`]. With neither a position nor a revision, the latest return counts, if any shows.
    /// It cannot list everyone, so no slopes may be made if the outline [doubts them all](Self::doubts_everyone).
    pub fn in_doubt(&self, (position, revision): (Option<u64>, Option<Revision>)) -> Option<Vec<Digest>> {
        let is_for_now = position.is_none() && revision.is_none();
        let shown: HashSet<_> = self.added.iter().filter(|_| is_for_now).map(|it| it.key).collect();
        let keys = self.in_doubt.iter().flatten().filter(|key| !shown.contains(key));
        self.has_lost(revision).then(|| keys.copied().collect())
    }

    /// A blank outline replaces no other.
    pub async fn file(&self, store: &Store, version: Version) -> Result<(), StoreError> {
        match self.is_blank() {
            true => store.put_if_absent(&name(version), wire::json(self)).await.map(drop),
            false => store.put(&name(version), wire::json(self)).await,
        }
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
        added.map(move |&Added { key, returned, ref answers, ref erased_after }| {
            // No slopes explain a decision from before the loss for these, so their new answers are the ones that count.
            let has_moved = returned.is_some() || self.in_doubt.as_ref().is_some_and(|it| it.contains(&key));
            let (no_record_through, hindsight) = match answers.get(member.index()).copied().flatten() {
                None => (None, Some(Hindsight::Unanswered)),
                Some((position, has_record)) if self.has_lost(revision) && !has_moved => {
                    (None, Some(Hindsight::Answered { position, has_record }))
                }
                Some((position, has_record)) => ((!has_record).then_some(position), None),
            };
            let erased_after = erased_after.get(member.index()).copied().unwrap_or_default();
            Addition { key, returned, no_record_through, hindsight, erased_after }
        })
    }
}

/// Whether the store has failed to answer, so that another try may do better.
fn is_passing(error: &anyhow::Error) -> bool {
    match error.downcast_ref() {
        Some(ReadError::Store(error)) => !error.is_lost(),
        _ => error.downcast_ref::<StoreError>().is_some_and(|error| !error.is_lost()),
    }
}

async fn restarts(store: &Store) -> Result<Vec<Revision>, StoreError> {
    let noted = store.series(RESTARTS).list().await?.into_iter().map(|(revision, _)| Revision(revision));
    Ok(noted.chain(store.get_json(FORMER_RESTART).await?).collect())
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
    assert_eq!(restarts(&store).await.unwrap(), [9, 20].map(Revision));
}
