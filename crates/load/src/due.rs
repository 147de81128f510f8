//! The requests that have fallen due. They belong to no sender until one takes them, so a sender that has lost its
//! core holds up none but those it has already sent.

use std::{collections::VecDeque, thread};

use parking_lot::Mutex;

use crate::{Request, TICK};

/// A sender that is behind starts this many, and then does all the other work that is ready. If it
/// started all it could, they would spread over thousands of cold connections and it would slow down.
pub const MAX_ROUND: usize = 64;
const MAX_WAITING: usize = 1 << 20;

#[derive(Default)]
pub struct Due(Mutex<VecDeque<Request>>);

impl Due {
    /// Empties the round into the queue. If that is full, it also waits a moment.
    pub fn add(&self, round: &mut Vec<Request>) {
        let mut waiting = self.0.lock();
        waiting.extend(round.drain(..));
        let excess = waiting.len().saturating_sub(MAX_WAITING);
        drop(waiting);
        if excess > 0 {
            thread::sleep(TICK * excess.div_ceil(MAX_ROUND) as u32);
        }
    }

    /// Moves the oldest to `round`, and returns whether any are left.
    pub fn take(&self, round: &mut Vec<Request>) -> bool {
        let mut waiting = self.0.lock();
        let count = waiting.len().min(MAX_ROUND);
        round.extend(waiting.drain(..count));
        !waiting.is_empty()
    }
}
