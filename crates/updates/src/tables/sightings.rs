//! Which bytes a member's table has had, and the highest position that its owner's word alone can give them.
//!
//! **A table is sighted in every run, however that ends, or else once it has lain in place for a while, and no sighting is ever replaced or deleted.** Each is an object
//! whose name says all. So any two copies of the folder merge by union, and the trainers' disks can fill a store that was
//! put back.

use bytes::Bytes;
use charter::Digest;
use cluster::{
    store::{Store, StoreError},
    wire,
};
use data::Source;

use super::MembersLog;
use crate::shelf;

/// A [series](cluster::store::Series) by position.
pub const SIGHTINGS: &str = "tables/seen";

/// The bytes of a table whose digest has been taken, under whatever names.
fn note_of(table: &Source) -> Bytes {
    wire::json(&table.nameless_digest().expect("the table has been hashed"))
}

/// A table's very files, which takes no reading of them.
fn note_of_files(table: &Source) -> Bytes {
    wire::json(&("files", table.stamp()))
}

/// The highest position that a table's bytes may state unchecked.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Sighting {
    pub position: u64,
    /// It is only where the log ended when they were noticed. They may be older, so no halt may advise stating it.
    pub is_a_bound: bool,
}

impl Sighting {
    /// At a position that the bytes have stated, or that a run has found for them.
    pub fn at(position: u64) -> Self {
        Self { position, is_a_bound: false }
    }

    fn at_most(position: u64) -> Self {
        Self { position, is_a_bound: true }
    }

    /// What is stored for this sighting of the bytes or files that `note` names.
    fn stored(self, note: &Bytes) -> Bytes {
        if self.is_a_bound { wire::json(&("at most", Digest::of(note))) } else { note.clone() }
    }

    /// The lowest of the `listed` sightings of what `note` names.
    fn lowest(listed: &[(u64, Digest)], note: &Bytes) -> Option<Self> {
        let find = |kind: fn(u64) -> Self| {
            let own = Digest::of(&kind(0).stored(note));
            listed.iter().filter(|it| it.1 == own).map(|it| kind(it.0)).min()
        };
        [Self::at, Self::at_most].into_iter().filter_map(find).min()
    }

    async fn save(self, store: &Store, note: &Bytes) -> Result<(), StoreError> {
        store.series(SIGHTINGS).save(self.position, self.stored(note)).await.map(drop)
    }
}

/// Notes the files of a table that no run may ever read, at the position that they state. If an earlier table has stated
/// that too, their own may have yet to be written. They were open before this call, so they contain no more than the log has.
pub async fn sight_files(store: &Store, table: &Source) -> anyhow::Result<()> {
    let (note, stated) = (note_of_files(table), table.stated_position()?);
    let known = store.series(SIGHTINGS).list().await?;
    let sighting = match stated {
        Some(own) if known.iter().all(|&(position, _)| position != own) => Sighting::at(own),
        _ if Sighting::lowest(&known, &note).is_some() => return Ok(()),
        _ => {
            let listing = shelf::list_log(store, 0).await?;
            // The store may have lost its last updates, and the table still have them.
            let end = listing.names().filter_map(|name| shelf::position_of(name)).chain(stated).max();
            Sighting::at_most(end.unwrap_or(0))
        }
    };
    Ok(sighting.save(store, &note).await?)
}

impl MembersLog {
    /// The lowest sighting of this table's bytes or files.
    pub(super) async fn sighted_at(&self, table: &Source) -> Result<Option<Sighting>, StoreError> {
        let all = self.store().series(SIGHTINGS).list().await?;
        Ok([note_of(table), note_of_files(table)].iter().filter_map(|it| Sighting::lowest(&all, it)).min())
    }

    /// Notes the bytes of a table whose digest has been taken. They contain no more than they state, nor than the log had
    /// by the time that they were opened.
    pub async fn sight(&self, table: &Source) -> Result<(), StoreError> {
        let stated = table.stated_position().ok().flatten().filter(|&it| it == 0 || self.has_given_out(it));
        let known = self.sighted_at(table).await?;
        self.sight_at(table, known.into_iter().chain(stated.map(Sighting::at)).min()).await
    }

    /// With no `sighting`, the log's end is the bound.
    pub(super) async fn sight_at(
        &self,
        table: &Source,
        sighting: Option<Sighting>,
    ) -> Result<(), StoreError> {
        sighting
            .unwrap_or_else(|| Sighting::at_most(self.position()))
            .save(self.store(), &note_of(table))
            .await
    }
}
