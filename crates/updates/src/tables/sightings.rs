//! Which bytes a member's table has had, and the highest position that its owner's word alone can give them.
//!
//! **A table is sighted in every run, however that ends, or else once it has lain in place for a while, and no sighting is ever replaced or deleted.** Each is an object
//! whose name says all. So any two copies of the folder merge by union, and the trainers' disks can fill a store that was
//! put back.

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
fn note_of(table: &Source) -> bytes::Bytes {
    wire::json(&table.nameless_digest().expect("the table has been hashed"))
}

/// A table's very files, which takes no reading of them.
fn note_of_files(table: &Source) -> bytes::Bytes {
    wire::json(&("files", table.stamp()))
}

/// Notes the files of a table that no run may ever read, at the position that they state. If an earlier table has stated
/// that too, their own may have yet to be written. They were open before this call, so they contain no more than the log has.
pub async fn sight_files(store: &Store, table: &Source) -> anyhow::Result<()> {
    let (sightings, note, stated) = (store.series(SIGHTINGS), note_of_files(table), table.stated_position()?);
    let known = sightings.list().await?;
    let position = match stated {
        Some(own) if known.iter().all(|&(position, _)| position != own) => own,
        _ if known.iter().any(|&(_, digest)| digest == Digest::of(&note)) => return Ok(()),
        _ => {
            let listing = shelf::list_log(store, 0).await?;
            // The store may have lost its last updates, and the table still have them.
            listing.names().filter_map(|name| shelf::position_of(name)).chain(stated).max().unwrap_or(0)
        }
    };
    sightings.save(position, note).await?;
    Ok(())
}

impl MembersLog {
    /// The lowest position at which this table's bytes or files have been sighted.
    pub(super) async fn sighted_at(&self, table: &Source) -> Result<Option<u64>, StoreError> {
        let own = [note_of(table), note_of_files(table)].map(|it| Digest::of(&it));
        let all = self.store().series(SIGHTINGS).list().await?;
        Ok(all.into_iter().find(|(_, digest)| own.contains(digest)).map(|(position, _)| position))
    }

    /// Notes the bytes of a table whose digest has been taken. They contain no more than they state, nor than the log had
    /// by the time that they were opened.
    pub async fn sight(&self, table: &Source) -> Result<(), StoreError> {
        let stated = table.stated_position().ok().flatten().filter(|&it| it == 0 || self.has_given_out(it));
        let known = self.sighted_at(table).await?;
        self.sight_at(table, known.into_iter().chain(stated).min()).await
    }

    /// With no `position`, it takes the log's.
    pub(super) async fn sight_at(&self, table: &Source, position: Option<u64>) -> Result<(), StoreError> {
        let position = position.unwrap_or_else(|| self.position());
        self.store().series(SIGHTINGS).save(position, note_of(table)).await.map(drop)
    }
}
