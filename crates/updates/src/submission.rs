//! What a member hands in, and what becomes of it.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use charter::{CustomerKey, Digest, Erasure, ErasureBounds, ErasureOrigin, Life, Version};
use data::Rows;

use crate::{
    Effect, Likeness, RowKind,
    batch::{RowHead, compress},
    dating::Dating,
    repair::LostErasure,
};

/// Makes the bank's record from its name, its customers, and its bounds and origin in the bank's log.
type Sign = dyn Fn(Digest, Vec<CustomerKey>, ErasureBounds, ErasureOrigin) -> Erasure + Send + Sync;

/// One call's rows or erasures. It is applied once, and all or nothing.
#[derive(Clone)]
pub struct Submission {
    pub(crate) id: Digest,
    pub(crate) body: Digest,
    pub(crate) likeness: Likeness,
    pub(crate) change: Change,
    pub(crate) made_after: Option<u64>,
    pub(crate) repair: Option<Repair>,
    pub(crate) room: Option<(Version, usize)>,
}

#[derive(Clone)]
pub(crate) enum Change {
    /// Each piece's rows, and their compressed cells.
    Rows(Arc<Vec<(Vec<RowHead>, Bytes)>>),
    /// One row, and its line among those that were read with it.
    Line(RowHead, Arc<Rows>, usize),
    Erasure(Arc<[CustomerKey]>, Arc<Sign>, ErasedAt),
}

/// Where an erasure falls among the bank's rows. A row that knew of it always follows it.
#[derive(Clone, Copy)]
pub(crate) enum ErasedAt {
    Now,
    /// It is lost, and was first acknowledged here. The rows above follow it.
    Position(u64),
    /// It is lost, and was made by this position as far as anyone knows. A customer for whom the log has taken a row
    /// above that has returned, and that row follows it. The others are erased as of now.
    By(u64),
}

#[derive(Clone, Copy)]
pub(crate) struct Repair {
    pub position: u64,
    pub dating: Dating,
    /// See [`Submission::while_lost_from`].
    pub lost_from: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Appended {
    /// It is durable at this position, now or from before.
    At(u64),
    /// Its ID has come with another body, which is stored or may yet be.
    IdTaken,
    /// It may be a retry of one that was lost, at or below this position.
    MayBeLost { through: u64 },
    /// It is a repair whose position was chosen for another gap than the log has now.
    GapHasMoved,
}

impl Submission {
    /// A submission of rows, in pieces of at most [`crate::PART_ROWS`]. This blocks.
    pub fn of_rows(id: Digest, body: Digest, pieces: &[Rows]) -> Self {
        let piece = |rows: &Rows| ((0..rows.len()).map(|line| head(rows, line)).collect(), compress(rows));
        let made: Vec<(Vec<_>, _)> = pieces.iter().map(piece).collect();
        let lines = made.iter().enumerate().flat_map(|(piece, (rows, _))| {
            rows.iter().enumerate().map(move |(line, row)| (row.customer, piece, line))
        });
        let likeness = Likeness::of_lines(pieces, lines);
        Self {
            id,
            body,
            likeness,
            change: Change::Rows(made.into()),
            made_after: None,
            repair: None,
            room: None,
        }
    }

    /// A submission of one line of these rows. Neighbours in a batch that are lines of the same rows are stored
    /// together.
    pub fn of_line(id: Digest, body: Digest, rows: Arc<Rows>, line: usize) -> Self {
        let row = head(&rows, line);
        let likeness = Likeness::of_lines(std::slice::from_ref(&rows), [(row.customer, 0, line)].into_iter());
        Self {
            id,
            body,
            likeness,
            change: Change::Line(row, rows, line),
            made_after: None,
            repair: None,
            room: None,
        }
    }

    /// Marks the rows as part of a larger file, which has this likeness.
    #[must_use]
    pub fn part_of(self, likeness: Likeness) -> Self {
        Self { likeness, ..self }
    }

    /// Its rows for these customers are known to be from these lives, whenever their file was first sent.
    #[must_use]
    pub fn in_lives(mut self, lives: &BTreeMap<CustomerKey, Life>) -> Self {
        if let Change::Rows(pieces) = &mut self.change {
            for row in Arc::make_mut(pieces).iter_mut().flat_map(|(rows, _)| rows) {
                row.life = lives.get(&row.customer).copied().unwrap_or(row.life);
            }
        }
        self
    }

    pub fn id(&self) -> Digest {
        self.id
    }

    /// A submission of erasures. `sign` makes each record from its name, customers, position and origin, and must not
    /// use the log.
    pub fn of_erasures(
        id: Digest,
        body: Digest,
        customers: Vec<CustomerKey>,
        sign: impl Fn(Digest, Vec<CustomerKey>, u64, ErasureOrigin) -> Erasure + Send + Sync + 'static,
    ) -> Self {
        let sign = move |name, customers, own: ErasureBounds, origin| sign(name, customers, own.ends, origin);
        Self::erasing([id, body], customers, None, sign)
    }

    /// Like [`Self::of_erasures`], but it may repair a `lost` erasure, so `sign` is given the bank's whole bounds.
    pub fn erasing(
        [id, body]: [Digest; 2],
        customers: Vec<CustomerKey>,
        lost: Option<&LostErasure>,
        sign: impl Fn(Digest, Vec<CustomerKey>, ErasureBounds, ErasureOrigin) -> Erasure + Send + Sync + 'static,
    ) -> Self {
        let erased_at = lost.map_or(ErasedAt::Now, |it| it.erased_at);
        Self {
            id,
            body,
            likeness: Likeness::default(),
            change: Change::Erasure(customers.into(), Arc::new(sign), erased_at),
            made_after: None,
            repair: None,
            room: None,
        }
    }

    /// Records the sender's word that the first attempt came after the log had reached this position (`Made-After`).
    #[must_use]
    pub fn made_after(self, position: impl Into<Option<u64>>) -> Self {
        Self { made_after: position.into(), ..self }
    }

    /// Records how many changes it makes to a version's roster. A writer that takes over while it may land keeps that
    /// room free.
    #[must_use]
    pub fn taking_room(self, version: Version, changes: usize) -> Self {
        Self { room: Some((version, changes)), ..self }
    }

    /// Makes this a repair of a loss. Rows take this position, and an erasure takes a new one.
    #[must_use]
    pub fn repaired_at(self, position: u64, is_undated: bool) -> Self {
        let dating = if is_undated { Dating::Undated } else { Dating::Exact };
        Self { repair: Some(Repair { position, dating, lost_from: None }), ..self }
    }

    /// Makes this a repair, at a position that was chosen only to put the rows before or after what has survived.
    #[must_use]
    pub fn repaired_about(self, position: u64) -> Self {
        Self { repair: Some(Repair { position, dating: Dating::Estimated, lost_from: None }), ..self }
    }

    /// Makes this a repair at the loss's end. The rows follow what has survived, and are undated against what returns
    /// later.
    #[must_use]
    pub fn repaired_as_newer(self, position: u64) -> Self {
        Self { repair: Some(Repair { position, dating: Dating::Newer, lost_from: None }), ..self }
    }

    /// Has the repair refused unless the gap still begins here, since it would outrank whatever has come back from
    /// there.
    #[must_use]
    pub fn while_lost_from(self, lost_from: Option<u64>) -> Self {
        Self { repair: self.repair.map(|it| Repair { lost_from, ..it }), ..self }
    }

    pub fn erases(&self) -> bool {
        matches!(self.change, Change::Erasure(..))
    }

    pub fn rows(&self) -> usize {
        match &self.change {
            Change::Rows(pieces) => pieces.iter().map(|(rows, _)| rows.len()).sum(),
            Change::Line(..) => 1,
            Change::Erasure(customers, ..) => customers.len(),
        }
    }

    /// Roughly how many bytes of work it takes to number it. A single line counts for more, as it is yet to be
    /// compressed.
    pub(crate) fn work(&self) -> usize {
        if let Change::Line(..) = self.change { 32 << 10 } else { self.rows() * size_of::<RowHead>() }
    }

    pub fn effects(&self) -> Vec<(CustomerKey, Effect)> {
        let of_row = |row: &RowHead| (row.customer, row.kind.into());
        match &self.change {
            Change::Rows(pieces) => pieces.iter().flat_map(|(rows, _)| rows).map(of_row).collect(),
            Change::Line(row, ..) => vec![of_row(row)],
            Change::Erasure(customers, ..) => customers.iter().map(|&it| (it, Effect::Erasure)).collect(),
        }
    }
}

fn head(rows: &Rows, line: usize) -> RowHead {
    let kind = if rows.is_withdrawn(line) { RowKind::Withdrawn } else { RowKind::Whole };
    RowHead { kind, ..RowHead::new(rows.customer(line).key()) }
}
