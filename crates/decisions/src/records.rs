//! What a thread that answers clients hands to the log, and what it gets back.

use std::{
    pin::Pin,
    task::{Context, Poll},
};

use bytes::Bytes;
use futures::channel::oneshot;

use crate::{Decision, DecisionId};

/// A piece of a group passes this by one decision at most, which leaves it well within a mirror's quota.
pub const PIECE_BYTES: usize = 32 << 10;
const USUAL_RECORD_BYTES: usize = 192;

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the decision log cannot be written")]
pub struct Unavailable;

/// Encoded decisions, to be [appended](crate::DecisionLog::append) together. It can be cleared and used again.
#[derive(Default)]
pub struct Records {
    rows: u32,
    bytes: Vec<u8>,
    /// Where they are cut into pieces for the mirrors: after so many rows, and so many bytes.
    cuts: Vec<(u32, usize)>,
}

/// Gives the ID of the first of some [`Records`] once their answers may leave. After an error they must not, though
/// the decisions may still turn up in the log. It needs no runtime and no timer: the log ends a wait that is too long.
#[must_use]
pub struct Ticket(oneshot::Receiver<DecisionId>);

/// Records that the log has taken.
pub struct Group {
    pub rows: u32,
    pub bytes: Bytes,
    cuts: Vec<(u32, usize)>,
    /// Dropping it unused refuses the group.
    pub released: oneshot::Sender<DecisionId>,
}

impl Records {
    pub fn with_room_for(rows: usize) -> Self {
        Self { bytes: Vec::with_capacity(rows * USUAL_RECORD_BYTES), ..Self::default() }
    }

    pub fn push(&mut self, decision: &Decision) {
        if self.bytes.len() >= self.cuts.last().map_or(0, |&(_, bytes)| bytes) + PIECE_BYTES {
            self.cuts.push((self.rows, self.bytes.len()));
        }
        decision.encode(&mut self.bytes);
        self.rows += 1;
    }

    pub fn rows(&self) -> u32 {
        self.rows
    }

    pub fn clear(&mut self) {
        self.rows = 0;
        self.bytes.clear();
        self.cuts.clear();
    }
}

impl Group {
    pub fn of(Records { rows, bytes, cuts }: &Records) -> (Self, Ticket) {
        let (released, ticket) = oneshot::channel();
        (
            Self { rows: *rows, bytes: Bytes::copy_from_slice(bytes), cuts: cuts.clone(), released },
            Ticket(ticket),
        )
    }

    /// Whole decisions, and how many they are, in pieces that fit a message.
    pub fn pieces(&self) -> impl Iterator<Item = (u32, Bytes)> {
        let starts = [(0, 0)].into_iter().chain(self.cuts.iter().copied());
        let ends = self.cuts.iter().copied().chain([(self.rows, self.bytes.len())]);
        starts.zip(ends).map(|((first, start), (next, end))| (next - first, self.bytes.slice(start..end)))
    }
}

impl Future for Ticket {
    type Output = Result<DecisionId, Unavailable>;

    fn poll(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Self::Output> {
        Pin::new(&mut self.0).poll(context).map_err(|_| Unavailable)
    }
}
