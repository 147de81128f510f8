//! A member's log, and its embedders' answers.

use charter::{BatchId, Cursor, LogCursor, SignedCursor, StreamId, StreamMark};
use commit::overlay::{Offer, Question};

use super::BANK;

/// One for each of a member's embedders.
pub const STREAMS: [StreamId; 2] =
    [StreamId { first_position: 1, random: 0 }, StreamId { first_position: 1, random: 1 }];

/// How many of the stream's batches the cursor has.
pub fn count(cursor: &LogCursor, stream: StreamId) -> u64 {
    cursor.mark(stream).map_or(0, |mark| mark.number)
}

pub fn cursor(mut count: impl FnMut(StreamId) -> u64) -> LogCursor {
    LogCursor::new(
        STREAMS.map(|stream| (stream, count(stream))).map(|(it, at)| (it, StreamMark::whole(at, at))),
        0,
    )
}

#[derive(Clone, Debug)]
pub struct Changes {
    /// The updates that these hold, whatever cursors are put on them.
    pub after: LogCursor,
    pub through: LogCursor,
    /// Each by its batch in the bank's log.
    pub erasures: Vec<BatchId>,
}

#[derive(Default)]
pub struct Member {
    pub head: LogCursor,
    pub erasures: Vec<BatchId>,
    pub acknowledged: LogCursor,
    pub down_until_ms: u64,
    /// What it has said before, which it could say again.
    pub said: Vec<Offer<Changes>>,
}

impl Member {
    pub fn submit(&mut self, stream: StreamId, is_erasure: bool) {
        let batch = advance(&mut self.head, stream);
        self.erasures.extend(is_erasure.then_some(batch));
    }

    pub fn is_served(&self) -> bool {
        self.acknowledged == self.head
    }

    /// It takes at most `bound` steps. The bank first sends the erasures that the version's roster has not heeded.
    ///
    /// Either stream may come first, as when a batch turns up late. So two versions' cursors may each lack something.
    pub fn answer(&mut self, question: Question, unheeded: &[BatchId], bound: u64) -> Offer<Changes> {
        let bound = bound as usize;
        let (since, is_bank) = (question.since.clone(), question.member == BANK);
        let owed =
            if is_bank { unheeded.get(since.roster_changes as usize..).unwrap_or_default() } else { &[] };
        let mut erasures: Vec<_> = owed.iter().copied().take(bound).collect();
        let is_owing = erasures.len() < owed.len();
        let (after, mut through) = (since.log.cursor().clone(), since.log.cursor().clone());
        for _ in erasures.len()..bound {
            let mut streams = [bound % 2, 1 - bound % 2].map(|at| STREAMS[at]).into_iter();
            let Some(stream) = streams.find(|&it| count(&through, it) < count(&self.head, it)) else { break };
            erasures
                .extend(Some(advance(&mut through, stream)).filter(|batch| self.erasures.contains(batch)));
        }
        let made = since.roster_changes + erasures.len() as u64;
        let until = Cursor {
            log: SignedCursor::unsigned(through.clone()),
            roster_changes: if is_bank { made } else { question.roster_changes },
        };
        let is_all = through == self.head && !is_owing;
        let changes = (until != since).then_some(Changes { after, through, erasures });
        // Every other offer is large, so that entries leave some waiting.
        let rows = usize::from(changes.is_some()) << (until.log.position() % 2 * 15);
        let offer = Offer { question, since, until, changes, rows, is_all };
        self.said.extend(offer.changes.is_some().then(|| offer.clone()));
        offer
    }
}

fn advance(cursor: &mut LogCursor, stream: StreamId) -> BatchId {
    let number = count(cursor, stream) + 1;
    cursor.advance(stream, StreamMark::whole(number, number));
    BatchId { stream, number }
}
