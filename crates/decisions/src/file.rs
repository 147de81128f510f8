//! The log's files in the bank's store. A stream's folder is `decisions/day=<date>/<stream>/`, and holds:
//!
//! - `<first sequence number>-<rows>-<digest>.parquet`: decisions, the digest of the file before, and a signature;
//! - `<first sequence number>-<the one after the last>-joined-<digest>.parquet`: many of those, `joined` unchanged;
//! - `<first sequence number>-<rows>-spare-<digest>.parquet`: one of the `spares`, which no other file has replaced;
//! - `_index-<first sequence number>-<the one after the last>-<digest>.bin`: an `id_index`;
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
use cluster::{identity::Endorsement, wire};
use parquet::file::metadata::KeyValue;
use serde::{Deserialize, Serialize};

use crate::{
    closing::Closing,
    segment::Contents,
    signing::{self, Proof},
    stream::{Origin, Stream},
    table,
};

pub const FOLDER: &str = "decisions";
/// The key, in a Parquet file's metadata, of the digest of the file before it.
pub const PREVIOUS: &str = "tribunal.previous";

#[derive(Serialize, Deserialize)]
struct SignedClosing {
    #[serde(flatten)]
    closing: Closing,
    proof: Option<Proof>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    endorsement: Option<Endorsement>,
}

#[derive(Clone)]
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
    Spare { first: u64, rows: u32 },
    Joined { first: u64, end: u64 },
    Index { first: u64, end: u64 },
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
        let groups = segment.groups.iter().map(|group| (group.unix_us, group.rows, group.decisions));
        let previous = KeyValue::new(PREVIOUS.into(), previous.map(|it| it.to_string()));
        let mut bytes = table::write((stream, &segment.origin), first, groups, previous)?;
        if let Some(secret) = &segment.secret {
            signing::sign_parquet(&mut bytes, first, secret);
        }
        Ok(Self::new(stream, &format!("{first:012}-{}", segment.rows()), "parquet", bytes.into()))
    }

    /// Each of `groups` is as for [`table::write`].
    pub fn of_spare<'a>(
        (stream, origin): (&Stream, &Origin),
        numbers: Range<u64>,
        groups: impl Iterator<Item = (i64, u32, &'a [u8])>,
        secret: &Secret,
    ) -> Result<Self> {
        let Range { start: first, end } = numbers;
        let mut bytes = table::write((stream, origin), first, groups, KeyValue::new(PREVIOUS.into(), None))?;
        signing::sign_parquet(&mut bytes, first, secret);
        Ok(Self::new(stream, &format!("{first:012}-{}-spare", end - first), "parquet", bytes.into()))
    }

    pub fn of_joined(stream: &Stream, rows: Range<u64>, bytes: Vec<u8>) -> Self {
        Self::new(stream, &format!("{:012}-{:012}-joined", rows.start, rows.end), "parquet", bytes.into())
    }

    pub fn of_index(stream: &Stream, rows: Range<u64>, bytes: Vec<u8>) -> Self {
        Self::new(stream, &format!("_index-{:012}-{:012}", rows.start, rows.end), "bin", bytes.into())
    }

    pub fn of_closing(stream: &Stream, closing: Closing, segment: &Contents) -> Self {
        let proof = segment.secret.as_ref().map(|secret| Proof::of(closing.statement(), secret));
        let endorsement = segment.endorsement.clone();
        Self::new(stream, "_closed", "json", wire::json(&SignedClosing { closing, proof, endorsement }))
    }

    pub fn of_damaged_segment(stream: &Stream, bytes: Vec<u8>) -> Self {
        Self::new(stream, "_damaged", "msgpack", bytes.into())
    }

    pub fn of_damaged_file(stream: &Stream, bytes: Bytes) -> Self {
        Self::new(stream, "_damaged", "bin", bytes)
    }

    fn new(stream: &Stream, title: &str, extension: &str, bytes: Bytes) -> Self {
        let digest = Digest::of(&bytes);
        Self { name: format!("{}/{title}-{digest}.{extension}", stream_folder(stream)), digest, bytes }
    }

    /// `None` if these are not the bytes that were given this name.
    pub fn checked(name: &str, bytes: Bytes) -> Option<Self> {
        let digest = Name::parse(name)?.digest;
        (Digest::of(&bytes) == digest).then(|| Self { name: name.into(), digest, bytes })
    }

    /// Whether this file of decisions lacks the signature that its stream's name calls for.
    pub fn is_forged(&self) -> bool {
        let Some(Name { stream, kind: Kind::Decisions { first, .. } | Kind::Spare { first, .. }, .. }) =
            Name::parse(&self.name)
        else {
            return true;
        };
        stream.is_signed() && !signing::is_signed_parquet(&self.bytes, first, &stream)
    }

    /// `None` unless this is a closing record, with any signature that its stream's name calls for.
    pub fn closing(&self) -> Option<Closing> {
        let stream = Name::parse(&self.name)?.stream;
        let SignedClosing { closing, proof, .. } = serde_json::from_slice(&self.bytes).ok()?;
        let is_proved = proof.is_some_and(|proof| proof.holds(closing.statement(), &stream));
        (is_proved || !stream.is_signed()).then_some(closing)
    }

    /// What this closing record offers to show that a gateway began its stream.
    pub fn endorsement(&self) -> Option<Endorsement> {
        serde_json::from_slice::<SignedClosing>(&self.bytes).ok()?.endorsement
    }
}

impl Name {
    pub fn parse(name: &str) -> Option<Self> {
        let mut path = name.rsplit('/');
        let (title, digest) = path.next()?.split_once('.')?.0.rsplit_once('-')?;
        let kind = match title {
            "_closed" => Kind::Closing,
            "_damaged" => Kind::Damaged,
            _ if let Some(numbers) = title.strip_prefix("_index-") => {
                let (first, end) = numbers.split_once('-')?;
                let (first, end) = (first.parse().ok()?, end.parse().ok()?);
                (first < end && end < u64::MAX / 2).then_some(Kind::Index { first, end })?
            }
            numbers => {
                let (first, rest) = numbers.split_once('-')?;
                let first = first.parse().ok().filter(|&first| first < u64::MAX / 2)?;
                match rest.split_once('-') {
                    Some((end, "joined")) => Kind::Joined { first, end: end.parse().ok()? },
                    Some((rows, "spare")) => Kind::Spare { first, rows: rows.parse().ok()? },
                    Some(_) => return None,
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

pub fn stream_folder(stream: &Stream) -> String {
    format!("{}/{stream}", folder(stream.day))
}

pub fn folder_of(name: &str) -> &str {
    name.rsplit_once('/').map_or(name, |(folder, _)| folder)
}

pub fn is_closing(name: &str) -> bool {
    Name::parse(name).is_some_and(|it| matches!(it.kind, Kind::Closing))
}

/// The sequence numbers in the file of this name, if it is one of decisions as a converter makes them.
pub fn numbers(name: &str) -> Option<Range<u64>> {
    match Name::parse(name)?.kind {
        Kind::Decisions { first, rows } => Some(first..first + u64::from(rows)),
        _ => None,
    }
}

/// The sequence numbers in the file of this name, if it is a joined file.
pub fn joined_numbers(name: &str) -> Option<Range<u64>> {
    match Name::parse(name)?.kind {
        Kind::Joined { first, end } => Some(first..end),
        _ => None,
    }
}

/// The sequence numbers in the file of this name, if it is a spare.
pub fn spare_numbers(name: &str) -> Option<Range<u64>> {
    match Name::parse(name)?.kind {
        Kind::Spare { first, rows } => Some(first..first + u64::from(rows)),
        _ => None,
    }
}

/// The sequence numbers in the file of this name, if it is a converter's, a joined file or a spare.
pub fn held_numbers(name: &str) -> Option<Range<u64>> {
    numbers(name).or_else(|| joined_numbers(name)).or_else(|| spare_numbers(name))
}

/// The sequence numbers that the file of this name covers, if it is an index.
pub fn indexed_numbers(name: &str) -> Option<Range<u64>> {
    match Name::parse(name)?.kind {
        Kind::Index { first, end } => Some(first..end),
        _ => None,
    }
}

/// How many decisions the file of this name holds, unless it is a joined one.
pub fn rows(name: &str) -> u32 {
    numbers(name).map_or(0, |numbers| (numbers.end - numbers.start) as u32)
}

/// The parts of `wanted` that none of `held` has, in order.
pub fn holes(wanted: Range<u64>, held: impl IntoIterator<Item = Range<u64>>) -> Vec<Range<u64>> {
    let mut held =
        Vec::from_iter(held.into_iter().filter(|it| it.start < wanted.end && wanted.start < it.end));
    held.sort_by_key(|it| it.start);
    let (mut holes, mut next) = (Vec::new(), wanted.start);
    for Range { start, end } in held.into_iter().chain(std::iter::once(wanted.end..wanted.end)) {
        holes.extend((next < start).then_some(next..start));
        next = next.max(end);
    }
    holes
}
