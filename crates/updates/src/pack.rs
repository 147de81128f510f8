//! The bytes of some batches. A loose batch is a pack of one, so the store and the journal have a single format.
//!
//! ```text
//! MAGIC, and the lengths of the next three
//! the label     which batches these are
//! the heads     all but the cells, so that an index is built without reading those
//! the cells
//! ```
//!
//! The label and the heads are MessagePack, in Zstandard frames that have checksums. The label has the cells' digest.

use std::{collections::BTreeMap, sync::Arc};

use anyhow::{Context, Result, ensure};
use bytes::{Buf, BufMut, Bytes};
use charter::{BatchId, Digest};
use serde::{Deserialize, Serialize, de::DeserializeOwned};

use crate::{
    BatchSet,
    batch::{Batch, Head},
    surroundings::work,
};

const MAGIC: &[u8; 8] = b"batches1";
const PREFIX_BYTES: usize = MAGIC.len() + 3 * 8;
const FRAME_LEVEL: i32 = -1;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Label {
    /// The pack answers for all of these. One that it has no head for holds nothing any more.
    pub batches: BatchSet,
    /// Whether it may lack rows that another copy of its batches has.
    pub is_thinned: bool,
}

#[derive(Clone, Debug, Default)]
pub(crate) struct Pack {
    pub label: Label,
    pub batches: BTreeMap<BatchId, Batch>,
}

/// A pack without its cells.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Heads {
    pub label: Label,
    pub heads: Vec<Arc<Head>>,
}

/// Where each section of a pack's bytes ends.
#[derive(Clone, Copy)]
pub(crate) struct Layout {
    pub label: usize,
    pub heads: usize,
    pub cells: usize,
}

impl Layout {
    pub fn read(bytes: &[u8]) -> Result<Self> {
        let mut lengths = bytes.strip_prefix(MAGIC).context("it is no pack of batches")?;
        let mut after = |start: usize| {
            anyhow::Ok(start.saturating_add(lengths.try_get_u64()? as usize).min(isize::MAX as usize))
        };
        let label = after(PREFIX_BYTES)?;
        let heads = after(label)?;
        Ok(Self { label, heads, cells: after(heads)? })
    }

    /// With the digest of the cells.
    pub fn label(self, bytes: &[u8]) -> Result<(Label, Digest)> {
        decode(bytes.get(PREFIX_BYTES..self.label).context("it is cut short")?)
    }

    /// Each with the length of its parts' cells.
    fn heads(self, bytes: &[u8]) -> Result<Vec<(Arc<Head>, Vec<usize>)>> {
        decode(bytes.get(self.label..self.heads).context("it is cut short")?)
    }
}

impl Heads {
    pub fn from_bytes(bytes: &[u8]) -> Result<Self> {
        let layout = Layout::read(bytes)?;
        let heads = layout.heads(bytes)?.into_iter().map(|(head, _)| head).collect();
        Ok(Self { label: layout.label(bytes)?.0, heads })
    }
}

impl Pack {
    pub fn of(batches: impl IntoIterator<Item = Batch>) -> Self {
        let batches = BTreeMap::from_iter(batches.into_iter().map(|batch| (batch.head.id, batch)));
        let spans = batches.values().map(|batch| batch.head.span()).collect();
        Self { label: Label { batches: spans, is_thinned: false }, batches }
    }

    pub fn heads(&self) -> Heads {
        Heads { label: self.label.clone(), heads: self.batches.values().map(|it| it.head.clone()).collect() }
    }

    /// Its one batch, if it is just what that batch's writer stored.
    pub fn loose(&self) -> Option<&Head> {
        let head = &*self.batches.values().next()?.head;
        (!self.label.is_thinned && self.label.batches.spans().eq([head.span()])).then_some(head)
    }

    pub fn bytes(&self) -> usize {
        self.batches.values().map(Batch::bytes).sum()
    }

    pub fn among(&self, wanted: &BatchSet) -> Self {
        let batches = self.batches.iter().filter(|(id, _)| wanted.contains(**id));
        Self {
            label: Label { batches: self.label.batches.among(wanted), ..self.label },
            batches: batches.map(|(&id, batch)| (id, batch.clone())).collect(),
        }
    }

    /// Of two copies of a batch, what either has thinned stays thinned.
    pub async fn union(objects: Vec<Arc<Encoded>>) -> Result<Self> {
        work(objects.iter().map(|object| object.bytes.len()).sum(), move || {
            let mut union = Self::default();
            objects.iter().try_for_each(|object| union.add(&object.pack)).map(|()| union)
        })
        .await
    }

    fn add(&mut self, other: &Self) -> Result<()> {
        let shared = other.label.batches.among(&self.label.batches);
        if !shared.is_empty() {
            self.batches.retain(|id, _| !shared.contains(*id) || other.batches.contains_key(id));
        }
        for (&id, batch) in &other.batches {
            match self.batches.get_mut(&id) {
                Some(own) => *own = own.thinned(|row| batch.head.has(row.offset), 0)?,
                None if shared.contains(id) => {}
                None => _ = self.batches.insert(id, batch.clone()),
            }
        }
        self.label.batches.add(&other.label.batches);
        self.label.is_thinned |= other.label.is_thinned;
        Ok(())
    }

    pub fn to_bytes(&self) -> Bytes {
        let lengths = |batch: &Batch| Vec::from_iter(batch.cells.iter().map(Bytes::len));
        let heads = encode(&Vec::from_iter(self.batches.values().map(|it| (&it.head, lengths(it)))));
        let cells = Vec::from_iter(self.batches.values().flat_map(|it| &it.cells).map(|it| &it[..])).concat();
        let sections = [&encode(&(&self.label, Digest::of(&cells)))[..], &heads, &cells];
        let mut bytes = MAGIC.to_vec();
        sections.iter().for_each(|section| bytes.put_u64(section.len() as u64));
        bytes.reserve_exact(sections.iter().map(|section| section.len()).sum());
        sections.iter().for_each(|section| bytes.put_slice(section));
        bytes.into()
    }

    pub fn from_bytes(bytes: &Bytes) -> Result<Self> {
        let layout = Layout::read(bytes)?;
        let ((label, digest), heads) = (layout.label(bytes)?, layout.heads(bytes)?);
        let mut cells = bytes.slice(layout.heads..);
        let expected: usize = heads.iter().flat_map(|(_, lengths)| lengths).sum();
        ensure!(
            cells.len() == expected && Digest::of(&cells) == digest,
            "its cells do not match their digest"
        );
        let batch = |(head, lengths): (Arc<Head>, Vec<usize>)| {
            (
                head.id,
                Batch { head, cells: lengths.into_iter().map(|length| cells.split_to(length)).collect() },
            )
        };
        Ok(Self { label, batches: heads.into_iter().map(batch).collect() })
    }
}

/// A pack together with its bytes.
pub(crate) struct Encoded {
    pub pack: Pack,
    pub bytes: Bytes,
}

impl Encoded {
    pub async fn of(pack: Pack) -> Arc<Self> {
        work(pack.bytes(), || Arc::new(Self { bytes: pack.to_bytes(), pack })).await
    }

    pub async fn among(self: Arc<Self>, wanted: &BatchSet) -> Arc<Self> {
        if wanted.covers(&self.pack.label.batches) { self } else { Self::of(self.pack.among(wanted)).await }
    }

    pub async fn read(bytes: Bytes) -> Result<Arc<Self>> {
        work(bytes.len(), || Ok(Arc::new(Self { pack: Pack::from_bytes(&bytes)?, bytes }))).await
    }
}

pub(crate) fn encode(value: &impl Serialize) -> Bytes {
    let encode = || {
        let mut compressor = zstd::bulk::Compressor::new(FRAME_LEVEL)?;
        compressor.include_checksum(true)?;
        anyhow::Ok(compressor.compress(&rmp_serde::to_vec(value)?)?)
    };
    encode().expect("memory takes any write").into()
}

pub(crate) fn decode<T: DeserializeOwned>(frame: &[u8]) -> Result<T> {
    Ok(rmp_serde::from_slice(&zstd::decode_all(frame)?)?)
}
