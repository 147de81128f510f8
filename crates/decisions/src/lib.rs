//! The decision log: the bank's record of every answer that a gateway gave.
//!
//! A decision takes these steps, one module each:
//!
//! 1. `log`: the thread that made it adds it to a group, and holds the answer back.
//! 2. `writer`: one thread sends all the waiting groups to the gateway's `mirrors`. Once any one [`Mirror`] has synced
//!    them, it appends them to a `segment` on the gateway's disk, and syncs that. Only then may the answers leave.
//!    The gateway and every mirror take the remaining steps, each by itself.
//! 3. `converter`: each finished segment becomes a Parquet `file`, which names the digest of the one before.
//!    The stream's own key signs it (`signing`).
//! 4. `outbox`: the file waits on the disk until the bank's store takes it. It is then kept among the `sent`, in
//!    case the store loses it.
//! 5. `joiner`: the mirrors replace the store's small files with `joined` ones, so that it does not run out of names.
//!
//! Decisions are numbered within a [`Stream`], and the [`index`] names every stream. A [`Search`] reads them back,
//! and states every [`Gap`].

mod columns;
mod converter;
mod disk;
mod file;
mod gaps;
mod id;
pub mod index;
mod joined;
mod joiner;
mod log;
mod mirror;
mod mirrors;
mod outbox;
pub mod recent;
mod repeats;
mod search;
mod segment;
mod sent;
mod shared;
mod signing;
mod stream;
mod writer;

pub use chrono::NaiveDate as Day;
pub use columns::{Decision, Logged};
pub use file::folder;
pub use gaps::{Coverage, Gap, Loss};
pub use id::DecisionId;
pub use joiner::Joiner;
pub use log::Log;
pub use mirror::Mirror;
pub use mirrors::{Entries, Mirrors};
pub use outbox::Counts;
pub use search::{Search, Witnessed, count, has_arrived};
pub use shared::{Progress, Settings, Unavailable};
pub use stream::{Origin, Stream};
