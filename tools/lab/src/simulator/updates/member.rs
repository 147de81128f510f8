//! A member's log, and its embedders' answers.

use charter::Cursor;
use commit::overlay::{Offer, Question};

use super::BANK;

#[derive(Clone, Debug)]
pub struct Changes {
    /// The updates that these hold, whatever cursors are put on them.
    pub after: u64,
    pub through: u64,
    /// Each by its position in the bank's log.
    pub erasures: Vec<u64>,
}

#[derive(Default)]
pub struct Member {
    pub head: u64,
    pub erasures: Vec<u64>,
    pub acknowledged: u64,
    pub down_until_ms: u64,
    /// What it has said before, which it could say again.
    pub said: Vec<Offer<Changes>>,
}

impl Member {
    pub fn submit(&mut self, is_erasure: bool) {
        self.head += 1;
        self.erasures.extend(is_erasure.then_some(self.head));
    }

    pub fn is_served(&self) -> bool {
        self.acknowledged == self.head
    }

    /// It takes at most `bound` steps. The bank first sends the erasures that the version's roster has not heeded.
    pub fn answer(&mut self, question: Question, unheeded: &[u64], bound: u64) -> Offer<Changes> {
        let (since, is_bank) = (question.since, question.member == BANK);
        let owed =
            if is_bank { unheeded.get(since.roster_changes as usize..).unwrap_or_default() } else { &[] };
        let mut erasures: Vec<_> = owed.iter().copied().take(bound as usize).collect();
        let is_owing = erasures.len() < owed.len();
        let through = self.head.min(since.position + bound - erasures.len() as u64).max(since.position);
        erasures.extend(self.erasures.iter().filter(|&&at| since.position < at && at <= through));
        let made = since.roster_changes + erasures.len() as u64;
        let until = Cursor {
            position: through,
            roster_changes: if is_bank { made } else { question.roster_changes },
        };
        let changes = (until != since).then_some(Changes { after: since.position, through, erasures });
        let offer =
            Offer { question, since, until, changes, is_all: through == self.head && !is_owing, whole_at: 0 };
        self.said.extend(offer.changes.is_some().then(|| offer.clone()));
        offer
    }
}
