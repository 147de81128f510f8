//! A member's log of updates: the rows that have changed since its files were written, and the bank's erasures.
//!
//! The log is a set of *batches* in the member's own store. One embedder at a time is its [writer](commit::writer).
//! Each process writes *streams* of batches under names that nobody else makes, so recovery is a union of sets. A
//! *position* gives order only. Which row is served is [a pure function](rule) of the set. A batch is stored *loose*,
//! and later joined into a *pack*. Besides rows and erasures it may hold *notes*, which record losses and repairs.
//!
//! An embedder holds an [`UpdateLog`], and everyone else reads a [`LogView`]. Both keep an [`Index`] in memory, which a
//! *look* brings up to date with the store.
//!
//! A store that is put back to an older copy lacks batches that others still name. An embedder's journal puts those
//! back. Any that none has are a *gap*, which no version may pass until the operator has written it off.

mod batch;
mod batch_set;
mod dating;
mod dead;
mod expiry;
mod fetch;
pub mod former;
mod index;
mod intact;
mod intent;
mod journal;
mod likeness;
mod log;
mod numbering;
mod pack;
pub mod pool;
#[cfg(test)]
mod pretend;
mod read_ahead;
mod reader;
pub mod repair;
pub mod rule;
#[cfg(test)]
mod schedules;
mod shelf;
mod stock;
mod stored_rows;
mod submission;
mod surroundings;
pub mod tables;
mod tally;
pub mod version_table;
mod view;
mod waits;

pub use self::{
    batch::{PART_ROWS, RowKind},
    batch_set::{BatchSet, Loss},
    dead::Needs,
    expiry::{expire, expired_below},
    fetch::Fetched,
    index::{Index, Known, LoggedRow, Look, Step, StepKind, WriteOff},
    intact::{batches_in_pack, is_intact},
    likeness::Likeness,
    log::{Deposed, Settings, Tenure, UpdateLog},
    numbering::EPOCH_UNIX_US,
    read_ahead::ReadAhead,
    shelf::writers_address,
    submission::{Appended, Submission},
    surroundings::{Clock, Disk, Objects, Surroundings},
    tally::{Effect, Made, Tally},
    view::LogView,
};

#[cfg(test)]
mod tests;
