//! The decision log: the bank's record of every answer that a gateway gave.
//!
//! A decision takes these steps, one module each:
//!
//! 1. `records`: the thread that made it adds its `record` to a group, and holds the answer back.
//! 2. `sequencer`: the group goes down the `lines` to the gateway's own disk and to every [`Mirror`], where a `writer`
//!    appends it to a `segment`. Once any two have synced it, the answers may leave. On two sites those must be
//!    on both, or else the `stand_in` first gives the store one of its `spares`.
//! 3. `converter`: each finished segment becomes a Parquet `file`, which names the digest of the one before.
//!    `table` and `pages` write it, and its IDs go into an `id_index`.
//!    The stream's own key signs it (`signing`). The first copy does that, and the others only if it fails to.
//! 4. `outbox`: the file waits on the disk until the bank's store takes it. It is then kept among the `sent`, from
//!    which the `mender` replaces it if the store loses or damages it. The `backlog` says whose decisions wait.
//! 5. `joiner`: the mirrors replace the store's small files with `joined` ones, so that it does not run out of names.
//!
//! Decisions are numbered within a [`Stream`], and the [`index`] names every stream. A [`Search`] reads them back,
//! and states every [`Gap`]. `closing` has the rule for where a stream ended, and `plan` chooses the files to read.
//! `vouchers` has the rule for which streams are the log's at all.

mod appender;
mod awaited;
mod backlog;
mod closing;
mod columns;
mod converter;
mod disk;
mod export;
mod file;
mod former;
mod gaps;
mod id;
mod id_index;
pub mod index;
mod joined;
mod joiner;
mod lines;
mod log;
mod marks;
pub mod mender;
mod mirror;
mod newest;
mod opened;
mod outbox;
mod pages;
mod plan;
pub mod recent;
mod record;
mod records;
mod repeats;
mod search;
mod segment;
mod sent;
mod sequencer;
mod signing;
mod spares;
mod stand_in;
mod stream;
mod table;
mod vouchers;
mod writer;

pub use awaited::Awaited;
pub use chrono::NaiveDate as Day;
pub use columns::Logged;
pub use file::folder;
pub use gaps::{Coverage, Gap, Loss};
pub use id::DecisionId;
pub use joiner::Joiner;
pub use lines::{Entries, Lines, Progress};
pub use log::{DecisionLog, Settings};
pub use marks::{Marked, Marks};
pub use mirror::Mirror;
pub use newest::newest_version;
pub use outbox::Counts;
pub use record::{Decision, Outcome, Status};
pub use records::{Records, Ticket, Unavailable};
pub use search::{Challenger, Search, Witnessed, has_arrived};
pub use stream::{Origin, Stream};
pub use vouchers::{Vouchers, streams_among};
