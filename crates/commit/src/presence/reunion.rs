//! Coming back into touch with a member.
//!
//! A member acknowledges an update once every gateway that pings it serves the update, so it does not wait for
//! one that has been silent. After a silence the gateway may therefore lack updates that clients have been
//! promised, and must not take the member's word until it is known to have them.

use std::time::Duration;

use charter::ServingTerms;

use crate::Moment;

/// Tracks whether a gateway may have missed some of one member's updates while the two were out of touch.
pub struct Reunion {
    silence: Duration,
    /// When the newest ping that has been answered was sent.
    asked: Option<Moment>,
    /// When a silence ended, if the gateway may lack updates from before then.
    since: Option<Moment>,
}

impl Reunion {
    pub fn new(terms: &ServingTerms) -> Self {
        // The member times the silence too, and its clock may run faster.
        Self { silence: terms.gone_after().mul_f32(0.9), asked: None, since: None }
    }

    /// Takes in a reply. `waited` is the age of the oldest update that the gateway lacks, or zero if it lacks none.
    pub fn on_reply(&mut self, sent: Moment, waited: Duration, now: Moment) {
        // A reply this late makes nobody present, so it does not end a silence either.
        if now.since(sent) >= self.silence {
            return;
        }
        // The first reply ends a silence too, since the gateway may have started while it was cut off.
        if self.asked.is_none_or(|asked| now.since(asked) >= self.silence) {
            self.since = Some(now);
        }
        self.asked = self.asked.max(Some(sent));
        self.since.take_if(|since| waited.is_zero() || waited < sent.since(*since));
    }

    /// The gateway must already serve every update that the ledger had announced by `current_at`.
    pub fn may_lack_updates(&self, current_at: Moment) -> bool {
        self.since.is_some_and(|since| current_at < since)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn after_a_silence_only_the_member_or_the_ledger_can_show_that_nothing_was_missed() {
        let (ms, mut reunion) = (Duration::from_millis, Reunion::new(&ServingTerms::default()));
        let mut lacks = |sent, waited, now, current_at| {
            reunion.on_reply(Moment(ms(sent)), ms(waited), Moment(ms(now)));
            reunion.may_lack_updates(Moment(ms(current_at)))
        };
        assert!(lacks(900, 800, 910, 0) && !lacks(930, 0, 940, 0), "it may have started in a silence");
        assert!(
            !lacks(1000, 900, 1010, 0) && !lacks(1030, 930, 1040, 0),
            "updates may lag while pings go on"
        );
        // This reply was written before a pause.
        lacks(1060, 0, 5000, 1000);
        assert!(lacks(5010, 2000, 5020, 1000) && lacks(5040, 2030, 5050, 1000));
        assert!(!lacks(5070, 2060, 5080, 5030), "the ledger has announced no more");
        assert!(!lacks(5500, 300, 5510, 1000), "all that waits is newer than the silence");
        assert!(!lacks(9000, 0, 9010, 1000), "nothing waits");
    }
}
