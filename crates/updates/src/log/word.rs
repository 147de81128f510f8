//! Whether the bank's word on how far the log has come is still current. While an embedder is cut off from the bank, its
//! peers give out positions that it knows of only through the store, so a restore can leave it with no sign of them.

use std::time::Duration;

use tokio::time::Instant;

use super::Log;

/// A coordinator calls about once a second, and a gateway more often.
pub(crate) const WORD_LASTS: Duration = Duration::from_secs(2);
/// The first calls after a silence may have waited in a socket ever since it began.
const QUEUED_FOR: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(super) struct Word {
    /// When the latest call came, and from when calls count.
    calls: Option<(Instant, Instant)>,
    /// An append is going ahead without a current word.
    pub is_waived: bool,
}

impl Log {
    /// Notes that the bank has just said how far it has seen the log come. Unlike [`Self::hear`], it ends no first wait.
    pub fn renew_word(&self, served: u64) {
        if self.has_heard() {
            self.hear(served);
        }
        self.word.send_modify(|word| {
            let now = Instant::now();
            let counts_from = match word.calls {
                None => now,
                Some((latest, counts_from)) if now - latest < WORD_LASTS => counts_from,
                Some(_) => now + QUEUED_FOR,
            };
            *word = Word { calls: Some((now, counts_from)), is_waived: false };
        });
    }

    /// Whether the bank has spoken, but not lately.
    pub fn is_word_old(&self) -> bool {
        let calls = self.word.borrow().calls;
        calls.is_some_and(|(latest, counts_from)| latest < counts_from || latest.elapsed() >= WORD_LASTS)
    }

    /// The furthest position that the bank has seen, if a recovery may append after it.
    pub(super) fn current_word(&self) -> Option<u64> {
        let is_waived = self.word.borrow().is_waived;
        if is_waived || !self.is_word_old() { *self.heard.borrow() } else { None }
    }
}
