//! One file of the log: `decisions/day=<date>/<first time>-<rows>-<digest>.parquet`, in UTC.
//!
//! The digest means that no file can replace another, whatever becomes of clocks and disks, and that
//! one which is sent twice is still there once.

use bytes::Bytes;
use charter::{Charter, Digest};
use chrono::{DateTime, NaiveDate};
use parquet::{arrow::ArrowWriter, errors::ParquetError};

use crate::{Decision, columns};

pub const FOLDER: &str = "decisions";
const DAY_US: i64 = 86_400_000_000;
const MAX_ROWS: usize = 1 << 18;
/// Rows are turned into columns this many at a time, which stay in the processor's cache.
const TABLE_ROWS: usize = 2048;

pub struct File {
    pub(crate) name: String,
    pub(crate) bytes: Bytes,
}

impl File {
    /// As few files as will hold these decisions in order of time, each within one day.
    pub fn all(
        gateway: &str,
        charter: &Charter,
        mut decisions: Vec<Decision>,
    ) -> Result<Vec<Self>, ParquetError> {
        decisions.sort_by_key(|decision| decision.unix_us);
        let days = decisions.chunk_by(|a, b| a.unix_us / DAY_US == b.unix_us / DAY_US);
        days.flat_map(|day| day.chunks(MAX_ROWS)).map(|some| Self::write(gateway, charter, some)).collect()
    }

    fn write(gateway: &str, charter: &Charter, decisions: &[Decision]) -> Result<Self, ParquetError> {
        let schema = columns::table(gateway, charter, &[])?.schema();
        let mut writer = ArrowWriter::try_new(Vec::new(), schema, Some(columns::properties()))?;
        for some in decisions.chunks(TABLE_ROWS) {
            writer.write(&columns::table(gateway, charter, some)?)?;
        }
        let bytes = Bytes::from(writer.into_inner()?);
        let first = DateTime::from_timestamp_micros(decisions[0].unix_us).unwrap_or_default();
        let (folder, time, rows) = (folder(first.date_naive()), first.format("%H%M%S%3f"), decisions.len());
        Ok(Self { name: format!("{folder}/{time}-{rows}-{}.parquet", Digest::of(&bytes)), bytes })
    }

    /// `None` if these are not the bytes that were given this name.
    pub(crate) fn checked(name: &str, bytes: Bytes) -> Option<Self> {
        name.ends_with(&format!("-{}.parquet", Digest::of(&bytes))).then(|| Self { name: name.into(), bytes })
    }
}

pub fn folder(day: NaiveDate) -> String {
    format!("{FOLDER}/day={day}")
}

/// How many decisions the file of this name holds.
pub fn rows(name: &str) -> u32 {
    name.rsplit('-').nth(1).and_then(|rows| rows.parse().ok()).unwrap_or(0)
}
