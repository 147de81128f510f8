//! A batch: what one group commit stores. Its [`Head`] lists the rows, and their cells lie apart from that.

use std::{
    collections::{BTreeMap, BTreeSet},
    num::NonZeroU64,
    ops::Range,
    sync::Arc,
};

use anyhow::Result;
use bytes::Bytes;
use charter::{BatchId, CustomerKey, Digest, Erasure, Life, LogCursor, StreamId};
use data::Rows;
use serde::{Deserialize, Serialize};

use crate::{
    Likeness,
    batch_set::{BatchSet, Point, Span},
};

/// The most rows in one [`Part`]. A larger submission takes several, which are stored together but served in turn.
pub const PART_ROWS: usize = 8192;
const CELLS_LEVEL: i32 = 1;

#[derive(Clone, Debug)]
pub(crate) struct Batch {
    pub head: Arc<Head>,
    /// For each part, the compressed [`Rows`] that are not thinned, or nothing if there are none. Small parts
    /// share the cost of the columns: a part that has nothing here has the next lines of the last part that has something.
    pub cells: Vec<Bytes>,
}

/// All of a batch but its cells.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Head {
    pub id: BatchId,
    /// The stream's batch before this one.
    pub follows: Point,
    /// No submission in the batch has a higher position, and every batch that its writer had seen has a lower one.
    pub position: u64,
    /// The batches that its writer knew of, as a short cursor.
    pub seen: LogCursor,
    /// The streams that the previous batch's `seen` listed and this one's does not. A reader would otherwise have to go
    /// through every earlier batch to find them.
    pub unlisted: LogCursor,
    /// In a repair, the first position of the loss. The batch is served from there, so that no cursor passes the lost
    /// batches without what makes up for them.
    pub repairs_from: Option<u64>,
    pub parts: Vec<Part>,
    /// The commits that may have been under way beside this one, as the highest position in each of their streams. Only a
    /// batch of submissions tells. Fields are stored by their order, so only the last may be left out.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub overlapped: Option<BTreeMap<StreamId, u64>>,
}

/// A stretch of a batch that is served all at once.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Part {
    /// The row offsets that it takes up in a cursor. Thinning does not change them.
    pub start: u32,
    pub end: u32,
    pub content: Content,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Content {
    Rows(RowList),
    /// An erasure has a receipt if it was submitted to this log, and none if it came from the exchange with the bank.
    Erasure {
        receipt: Option<Receipt>,
        erasure: Arc<Erasure>,
    },
    /// A note that these batches are in the store again. A cursor may have passed them, so their customers are served
    /// afresh.
    Found {
        batches: BatchSet,
        by_journal: bool,
        customers: Vec<CustomerKey>,
    },
    /// The operator has given these batches up. If `in_table`, their rows are left to the member's next table.
    WrittenOff {
        batches: BatchSet,
        in_table: bool,
    },
    /// These lost batches were in [streams of notes](crate::numbering::has_only_notes), so nobody need repair them.
    Lapsed {
        batches: BatchSet,
    },
    /// These batches were written after the `lost` one, and with no sign of it, whatever their positions say.
    Blind {
        batches: BatchSet,
        lost: BatchId,
    },
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct RowList {
    pub receipt: Receipt,
    #[serde(with = "packed_rows")]
    pub rows: Vec<RowHead>,
    pub is_repaired: bool,
    pub is_undated: bool,
    /// The system whose numbers the rows' `source_order` gives.
    pub source: Option<Box<str>>,
    /// See [`crate::rule::Logged::is_estimated`]. Fields are stored by their order, so only the last may be left out.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_estimated: bool,
}

/// Which submission a part is from.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Receipt {
    /// The submission's ID. It is `None` if an earlier release had forgotten it.
    pub id: Option<Digest>,
    pub body: Digest,
    pub position: u64,
    /// IDs up to this position had expired by then, so an earlier submission there with the same ID is no copy of this
    /// one.
    pub forgotten: u64,
    /// What the rows look like in any format. Fields are stored by their order, so only the last may be left out.
    #[serde(default, skip_serializing_if = "Likeness::is_unknown")]
    pub likeness: Likeness,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum RowKind {
    #[default]
    Whole,
    /// The member has no record of the customer.
    Withdrawn,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct RowHead {
    pub customer: CustomerKey,
    /// The row's place among those that the batch had at first. A batch converted from release 4 skips most places.
    pub offset: u32,
    pub life: Life,
    pub kind: RowKind,
    /// The row's cells have been deleted, and only this head is left.
    pub is_thinned: bool,
    /// An earlier release had dropped the row from its log. It stays only to explain that release's decisions.
    pub is_retired: bool,
    pub source_order: Option<NonZeroU64>,
}

/// How much of a row is to stay.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Keep {
    Nothing,
    Head,
    All,
}

impl RowHead {
    pub fn new(customer: CustomerKey) -> Self {
        Self {
            customer,
            offset: 0,
            life: Life::EMPTY,
            kind: RowKind::Whole,
            is_thinned: false,
            is_retired: false,
            source_order: None,
        }
    }
}

impl Content {
    /// Makes a `Found` note, in as many parts as its customers need. With no batches, it only has them served afresh.
    pub fn found(batches: &BatchSet, by_journal: bool, customers: BTreeSet<CustomerKey>) -> Vec<Self> {
        let customers = Vec::from_iter(customers);
        let pieces = customers
            .chunks(PART_ROWS)
            .chain((customers.is_empty() && !batches.is_empty()).then_some(&[][..]));
        pieces
            .map(|it| Self::Found { batches: batches.clone(), by_journal, customers: it.to_vec() })
            .collect()
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Rows(list) => list.rows.len(),
            _ => self.keys().len(),
        }
    }

    pub fn customers(&self) -> impl Iterator<Item = CustomerKey> + '_ {
        self.rows().iter().map(|row| row.customer).chain(self.keys().iter().copied())
    }

    pub fn rows(&self) -> &[RowHead] {
        if let Self::Rows(list) = self { &list.rows } else { &[] }
    }

    fn keys(&self) -> &[CustomerKey] {
        match self {
            Self::Erasure { erasure, .. } => &erasure.customers,
            Self::Found { customers, .. } => customers,
            Self::Rows(_) | Self::WrittenOff { .. } | Self::Lapsed { .. } | Self::Blind { .. } => &[],
        }
    }

    pub fn receipt(&self) -> Option<&Receipt> {
        match self {
            Self::Rows(list) => Some(&list.receipt),
            Self::Erasure { receipt, .. } => receipt.as_ref(),
            Self::Found { .. } | Self::WrittenOff { .. } | Self::Lapsed { .. } | Self::Blind { .. } => None,
        }
    }
}

impl Head {
    /// The head of an empty batch that has seen nothing, and follows the number and position just below its own.
    pub fn new(id: BatchId, position: u64) -> Self {
        Self {
            id,
            follows: Point { number: id.number - 1, position: position.saturating_sub(1) },
            position,
            seen: LogCursor::EMPTY,
            unlisted: LogCursor::EMPTY,
            repairs_from: None,
            parts: Vec::new(),
            overlapped: None,
        }
    }

    pub fn was_blind_to(&self, other: &Self) -> bool {
        self.had_no_sign_of(other.id, other.position)
    }

    /// Whether this batch's writer surely found neither the `other` batch, which has this position, nor its intent.
    pub fn had_no_sign_of(&self, other: BatchId, position: u64) -> bool {
        let misses = |overlapped: &BTreeMap<_, u64>| overlapped.get(&other.stream) < Some(&position);
        self.id.stream != other.stream
            && position > self.seen.omitted()
            && !self.seen.contains(other)
            && self.overlapped.as_ref().is_some_and(misses)
    }

    pub fn span(&self) -> Span {
        let through = Point { number: self.id.number, position: self.position };
        Span { stream: self.id.stream, after: self.follows, through }
    }

    /// How many customers it names.
    pub fn len(&self) -> usize {
        self.contents().map(Content::len).sum()
    }

    /// Whether this head can be dropped: it is empty, and the stream's next, which says as much, is among `batches`.
    pub fn is_needless_in(&self, batches: &BatchSet) -> bool {
        let next = BatchId { number: self.id.number + 1, ..self.id };
        self.parts.is_empty() && self.unlisted.is_empty() && batches.contains(next)
    }

    pub fn contents(&self) -> impl Iterator<Item = &Content> {
        self.parts.iter().map(|part| &part.content)
    }

    pub fn rows(&self) -> impl Iterator<Item = &RowHead> {
        self.contents().flat_map(Content::rows)
    }

    /// The index of the part that has this row offset, or else of the next part.
    pub fn part_at(&self, offset: u32) -> usize {
        self.parts.partition_point(|part| part.end <= offset)
    }

    pub fn row(&self, offset: u32) -> Option<(&RowList, &RowHead)> {
        let Part { start, content: Content::Rows(list), .. } = self.parts.get(self.part_at(offset))? else {
            return None;
        };
        // Until its part is thinned, a row lies where its offset says. A search misses the cache at every step.
        let in_place = list.rows.get(offset.wrapping_sub(*start) as usize).filter(|row| row.offset == offset);
        let search = || Some(&list.rows[list.rows.binary_search_by_key(&offset, |row| row.offset).ok()?]);
        Some((list, in_place.or_else(search)?))
    }

    /// How much this copy of the batch has of a row.
    pub fn has(&self, offset: u32) -> Keep {
        self.row(offset).map_or(Keep::Nothing, |(_, row)| if row.is_thinned { Keep::Head } else { Keep::All })
    }

    pub fn thinned(&self, mut keep: impl FnMut(&RowHead) -> Keep) -> Self {
        let mut head = self.clone();
        for part in &mut head.parts {
            if let Content::Rows(list) = &mut part.content {
                list.rows.retain_mut(|row| {
                    let keep = keep(row);
                    row.is_thinned |= keep < Keep::All;
                    keep > Keep::Nothing
                });
                list.rows.shrink_to_fit();
            }
        }
        head
    }
}

impl Batch {
    pub fn new(head: Head) -> Self {
        Self { cells: vec![Bytes::new(); head.parts.len()], head: head.into() }
    }

    /// Adds a part, and gives its rows their offsets.
    pub fn push(&mut self, mut content: Content, cells: Bytes) {
        let parts = &mut Arc::make_mut(&mut self.head).parts;
        let start = parts.last().map_or(0, |part| part.end);
        if let Content::Rows(list) = &mut content {
            list.rows.iter_mut().zip(start..).for_each(|(row, offset)| row.offset = offset);
        }
        parts.push(Part { start, end: start + content.len().max(1) as u32, content });
        self.cells.push(cells);
    }

    /// Roughly how much memory it takes.
    pub fn bytes(&self) -> usize {
        self.head.len() * size_of::<RowHead>() + self.cells.iter().map(Bytes::len).sum::<usize>()
    }

    /// The *blocks*: runs of parts that share one string of cells, which is stored with the first of them.
    pub fn blocks(&self) -> impl Iterator<Item = Range<usize>> {
        self.cells.chunk_by(|_, next| next.is_empty()).scan(0, |start, run| {
            let parts = *start..*start + run.len();
            *start = parts.end;
            Some(parts)
        })
    }

    /// The rows whose cells a block has, in their order.
    pub fn lines(&self, block: Range<usize>) -> impl Iterator<Item = &RowHead> {
        self.head.parts[block].iter().flat_map(|part| part.content.rows()).filter(|row| !row.is_thinned)
    }

    /// A copy with only as much of each row as `keep` says. A part that loses all its rows stays for its ID, unless its
    /// position is at or below `forgotten`.
    pub fn thinned(&self, keep: impl Fn(&RowHead) -> Keep, forgotten: u64) -> Result<Self> {
        let mut head = self.head.thinned(&keep);
        let is_needless = |part: &Part| matches!(&part.content, Content::Rows(it) if it.rows.is_empty() && it.receipt.position <= forgotten);
        let (mut thinned, mut cells) = (std::mem::take(&mut head.parts).into_iter(), Vec::new());
        for block in self.blocks() {
            let chosen = Vec::from_iter(self.lines(block.clone()).map(|row| keep(row) == Keep::All));
            let before = &self.cells[block.start];
            cells.extend(match (chosen.contains(&true), chosen.contains(&false)) {
                (false, _) => None,
                (true, false) => Some(before.clone()),
                (true, true) => Some(compress(&decompress(before)?.filter(&chosen))),
            });
            head.parts.extend(thinned.by_ref().take(block.len()).filter(|part| !is_needless(part)));
            cells.resize(head.parts.len(), Bytes::new());
        }
        Ok(Self { head: head.into(), cells })
    }
}

pub(crate) fn compress(rows: &Rows) -> Bytes {
    zstd::bulk::compress(&rows.to_bytes(), CELLS_LEVEL).expect("memory takes any write").into()
}

pub(crate) fn decompress(cells: &[u8]) -> Result<Rows> {
    Ok(Rows::from_bytes(&zstd::decode_all(cells)?)?)
}

/// Stores a part's row heads as one string of bytes, since a log has millions.
mod packed_rows {
    use bytes::{Buf, BufMut};
    use serde::{Deserializer, Serializer, de::Error};

    use super::*;

    const BYTES: usize = 32 + 16 + 4 + 1 + 1 + 8;

    pub fn serialize<S: Serializer>(rows: &[RowHead], serializer: S) -> Result<S::Ok, S::Error> {
        let mut bytes = Vec::with_capacity(rows.len() * BYTES);
        for row in rows {
            bytes.put_slice(&row.customer.0);
            bytes.put_slice(&row.life.0);
            bytes.put_u32(row.offset);
            bytes.put_u8(row.kind as u8);
            bytes.put_u8(u8::from(row.is_thinned) | u8::from(row.is_retired) << 1);
            bytes.put_u64(row.source_order.map_or(0, NonZeroU64::get));
        }
        serializer.serialize_bytes(&bytes)
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<Vec<RowHead>, D::Error> {
        let read = |bytes: &[u8; BYTES]| {
            let (mut bytes, mut row) = (&bytes[..], RowHead::new(CustomerKey([0; 32])));
            bytes.copy_to_slice(&mut row.customer.0);
            bytes.copy_to_slice(&mut row.life.0);
            row.offset = bytes.get_u32();
            row.kind = *[RowKind::Whole, RowKind::Withdrawn].get(usize::from(bytes.get_u8()))?;
            let flags = bytes.get_u8();
            (row.is_thinned, row.is_retired) = (flags & 1 != 0, flags & 2 != 0);
            row.source_order = NonZeroU64::new(bytes.get_u64());
            Some(row)
        };
        let rows: Option<_> = Bytes::deserialize(deserializer)?.as_chunks().0.iter().map(read).collect();
        rows.ok_or_else(|| D::Error::custom("a row is of an unknown kind"))
    }
}
