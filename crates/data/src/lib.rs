//! Parquet and CSV to binned tables, and synthetic worlds.
//!
//! A member opens its table's [`Description`] as a [`Source`], fits a [`Preprocessing`] on it, and reads it as a
//! [`SortedFile`], whose shards follow the [`Roster`]. A [`Table`] over those shards decodes rows into the towers' inputs.
//!
//! Everything here blocks, and runs on rayon's ambient pool. The bytes that come out depend on the data
//! alone: not on threads, the processor, or the order of the file's rows and columns.

mod binned;
mod binning;
mod calendar;
mod census;
mod checks;
mod customer_list;
mod doubt;
mod error;
mod ingest;
mod join;
mod known_keys;
mod labelled;
mod loan_terms;
mod month;
mod packing;
mod prefetch;
mod preprocessing;
mod profile;
pub mod reasons;
mod record;
mod roster;
mod roster_slice;
mod rows;
mod scratch;
mod source;
mod spill;
pub mod synth;
mod table;
mod tensor;
mod transpose;

pub use binned::Binned;
pub use binning::{BinStretch, Binning, UncheckedFile};
pub use calendar::{Calendar, Ending, Span};
pub use census::Census;
pub use checks::{Change, Fall, Far, Finding, RawMonths, Snapshot, Succession, Tables, Tolerance};
pub use customer_list::{CustomerList, CustomerListBuilder};
pub use doubt::Doubt;
pub use error::{DataError, Problem};
pub use ingest::{KeyedRows, MAX_RANGES_AT_ONCE, Merge, SortedFile, carry_on};
pub use join::Join;
pub use labelled::Labelled;
pub use loan_terms::{FieldProfile, LoanTerms};
pub use month::{Moment, Month, Months};
pub use packing::Packing;
pub use prefetch::prefetch;
pub use preprocessing::{
    ByCategory, Gauges, Kind, MISSING, OTHER, Preprocessing, RowBinner, Search, Sifted, has_record,
};
pub use profile::Profile;
pub use record::Record;
pub use roster::{NewRoster, Roster};
pub use roster_slice::RosterSlice;
pub use rows::{LoneRow, Rows};
pub use scratch::Scratch;
pub use source::LoanBook;
pub use source::{
    CheckedDates, Comparison, DateSurvey, Description, Entry, Helpers, IdRewriter, Loans, MAX_COLUMNS,
    Overlap, Period, Question, S3Access, Shape, Source, Storage, Stretch, Survey, UnclearId, Views,
    digest_of_both, history_in, members_in,
};
pub use spill::{KeyRange, Shelf, Spill};
pub use table::{Shard, Table};
pub use tensor::Tensor;

/// Every shard of a table but the last has this many rows.
pub const SHARD_ROWS: usize = 65_536;
/// The folder, within a folder of data, that holds the rows as they stood when the outcomes began.
pub const HISTORY: &str = "history";
pub const ID_COLUMN: &str = "customer_id";
pub const LABEL_COLUMN: &str = "default";
/// In a file of labels for a dated table, the month of each loan.
pub const MONTH_COLUMN: &str = "month";
/// The only column of a graded table, beside the IDs.
pub const GRADE_COLUMN: &str = "grade";
