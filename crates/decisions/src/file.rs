//! The log's files in the bank's store. A stream's folder is `decisions/day=<date>/<stream>/`, and holds:
//!
//! - `<first sequence number>-<rows>-<digest>.parquet`: decisions, the digest of the file before, and a signature;
//! - `<first sequence number>-<the one after the last>-joined-<digest>.parquet`: many of those, `joined` unchanged;
//! - `_closed-<digest>.json`: a [`Closing`], once a node's copy of the stream has ended;
//! - `_damaged-<digest>.msgpack`: a segment that could be read only in part, in case more can be saved;
//! - `_damaged-<digest>.bin`: a file that no longer matched its digest when it left an outbox, likewise.
//!
//! Readers of Parquet folders skip names that begin with an underscore. The digests mean that no file
//! can replace another, and that one which is sent twice is still there once.

use std::ops::Range;

use anyhow::Result;
use bytes::Bytes;
use charter::{Digest, Secret};
use chrono::NaiveDate;
use cluster::wire;
use parquet::{
    arrow::{ArrowWriter, arrow_reader::ParquetRecordBatchReaderBuilder},
    file::metadata::KeyValue,
};
use serde::{Deserialize, Serialize};

use crate::{
    Decision,
    closing::Closing,
    columns::{self, Rows},
    segment::Contents,
    signing::{self, Proof},
    stream::Stream,
};

pub const FOLDER: &str = "decisions";
/// The key, in a Parquet file's metadata, of the digest of the file before it.
const PREVIOUS: &str = "tribunal.previous";
/// Rows are turned into columns this many at a time, which stay in the processor's cache.
const TABLE_ROWS: usize = 2048;

#[derive(Serialize, Deserialize)]
struct SignedClosing {
    #[serde(flatten)]
    closing: Closing,
    proof: Option<Proof>,
}

pub struct File {
    pub name: String,
    pub digest: Digest,
    pub bytes: Bytes,
}

/// What a file's name says about it.
pub struct Name {
    pub stream: Stream,
    pub kind: Kind,
    pub digest: Digest,
}

#[derive(Clone, Copy)]
pub enum Kind {
    Decisions { first: u64, rows: u32 },
    Joined { first: u64, end: u64 },
    Closing,
    Damaged,
}

impl File {
    pub fn of_decisions(
        stream: &Stream,
        first: u64,
        previous: Option<Digest>,
        segment: &Contents,
    ) -> Result<Self> {
        let mut rows = Rows { first, ..Rows::default() };
        let schema = columns::table(stream, &segment.origin, &rows)?.schema();
        let mut writer = ArrowWriter::try_new(Vec::new(), schema, Some(columns::properties()))?;
        for group in &segment.groups {
            let mut decoder = rmp_serde::Deserializer::from_read_ref(group.decisions);
            for _ in 0..group.rows {
                if rows.decisions.len() == TABLE_ROWS {
                    writer.write(&columns::table(stream, &segment.origin, &rows)?)?;
                    rows.first += TABLE_ROWS as u64;
                    rows.decisions.clear();
                    rows.unix_us.clear();
                }
                rows.decisions.push(Decision::deserialize(&mut decoder)?);
                rows.unix_us.push(group.unix_us);
            }
        }
        writer.write(&columns::table(stream, &segment.origin, &rows)?)?;
        writer.append_key_value_metadata(KeyValue::new(PREVIOUS.into(), previous.map(|it| it.to_string())));
        let mut bytes = writer.into_inner()?;
        if let Some(secret) = &segment.secret {
            signing::sign_parquet(&mut bytes, first, secret);
        }
        Ok(Self::new(stream, &format!("{first:012}-{}", segment.rows()), "parquet", bytes.into()))
    }

    pub fn of_joined(stream: &Stream, rows: Range<u64>, bytes: Vec<u8>) -> Self {
        Self::new(stream, &format!("{:012}-{:012}-joined", rows.start, rows.end), "parquet", bytes.into())
    }

    pub fn of_closing(stream: &Stream, closing: Closing, secret: Option<&Secret>) -> Self {
        let proof = secret.map(|secret| Proof::of(closing.statement(), secret));
        Self::new(stream, "_closed", "json", wire::json(&SignedClosing { closing, proof }))
    }

    pub fn of_damaged_segment(stream: &Stream, bytes: Vec<u8>) -> Self {
        Self::new(stream, "_damaged", "msgpack", bytes.into())
    }

    pub fn of_damaged_file(stream: &Stream, bytes: Bytes) -> Self {
        Self::new(stream, "_damaged", "bin", bytes)
    }

    fn new(stream: &Stream, title: &str, extension: &str, bytes: Bytes) -> Self {
        let digest = Digest::of(&bytes);
        Self { name: format!("{}/{stream}/{title}-{digest}.{extension}", folder(stream.day)), digest, bytes }
    }

    /// `None` if these are not the bytes that were given this name.
    pub fn checked(name: &str, bytes: Bytes) -> Option<Self> {
        let digest = Name::parse(name)?.digest;
        (Digest::of(&bytes) == digest).then(|| Self { name: name.into(), digest, bytes })
    }

    /// Whether this file of decisions lacks the signature that its stream's name calls for.
    pub fn is_forged(&self) -> bool {
        let Some(Name { stream, kind: Kind::Decisions { first, .. }, .. }) = Name::parse(&self.name) else {
            return true;
        };
        stream.is_signed() && !signing::is_signed_parquet(&self.bytes, first, &stream)
    }

    /// `None` unless this is a closing record, with any signature that its stream's name calls for.
    pub fn closing(&self) -> Option<Closing> {
        let stream = Name::parse(&self.name)?.stream;
        let SignedClosing { closing, proof } = serde_json::from_slice(&self.bytes).ok()?;
        let is_proved = proof.is_some_and(|proof| proof.holds(closing.statement(), &stream));
        (is_proved || !stream.is_signed()).then_some(closing)
    }

    /// The digest of the file before this one, and a reader of its decisions.
    pub fn open(self) -> Result<(Option<Digest>, ParquetRecordBatchReaderBuilder<Bytes>)> {
        let reader = ParquetRecordBatchReaderBuilder::try_new(self.bytes)?;
        let mut pairs = reader.metadata().file_metadata().key_value_metadata().into_iter().flatten();
        let previous =
            pairs.find(|pair| pair.key == PREVIOUS).and_then(|pair| pair.value.as_ref()?.parse().ok());
        Ok((previous, reader))
    }
}

impl Name {
    pub fn parse(name: &str) -> Option<Self> {
        let mut path = name.rsplit('/');
        let (title, digest) = path.next()?.split_once('.')?.0.rsplit_once('-')?;
        let kind = match title {
            "_closed" => Kind::Closing,
            "_damaged" => Kind::Damaged,
            numbers => {
                let (first, rest) = numbers.split_once('-')?;
                let first = first.parse().ok().filter(|&first| first < u64::MAX / 2)?;
                match rest.strip_suffix("-joined") {
                    Some(end) => Kind::Joined { first, end: end.parse().ok()? },
                    None => Kind::Decisions { first, rows: rest.parse().ok()? },
                }
            }
        };
        Some(Self { stream: path.next()?.parse().ok()?, kind, digest: digest.parse().ok()? })
    }
}

pub fn folder(day: NaiveDate) -> String {
    format!("{FOLDER}/day={day}")
}

pub fn folder_of(name: &str) -> &str {
    name.rsplit_once('/').map_or(name, |(folder, _)| folder)
}

/// The sequence numbers in the file of this name, if it is one of decisions as a converter makes them.
pub fn numbers(name: &str) -> Option<Range<u64>> {
    match Name::parse(name)?.kind {
        Kind::Decisions { first, rows } => Some(first..first + u64::from(rows)),
        _ => None,
    }
}

/// The same for a joined file.
pub fn joined_numbers(name: &str) -> Option<Range<u64>> {
    match Name::parse(name)?.kind {
        Kind::Joined { first, end } => Some(first..end),
        _ => None,
    }
}

/// How many decisions the file of this name holds, unless it is a joined one.
pub fn rows(name: &str) -> u32 {
    numbers(name).map_or(0, |numbers| (numbers.end - numbers.start) as u32)
}
