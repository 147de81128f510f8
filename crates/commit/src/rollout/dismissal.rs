//! Ending a silent gateway's lease early, with no help from it or from any clock.
//!
//! Every answer waits for a mirror to acknowledge its decision, even while the store stands in for a site. So the leader
//! tells every mirror that the gateway could call that its key is *dismissed*, and only then deletes its registration. A
//! mirror's acknowledgements pass that on, and a gateway that hears it drops every answer made under that key.
//!
//! | a mirror that | knows, or is not used, because |
//! |---|---|
//! | cannot be told | the leader then dismisses nobody, and the lease runs out as usual |
//! | starts later, on any disk | the leader first notes the key in the bank's store, which a mirror reads before it serves |
//! | the gateway finds later | the gateway first registers its address, and then reads the store too |
//! | starts later, with its disk and the store both put back | the gateway's [`Suspicion`] has it hear the members' floors first |
//!
//! A reply that names the version and logs nothing gets no acknowledgement. It waits instead for a mirror's answer to a
//! ping, or for a read of the ledger.

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use crate::Moment;

/// The silence after which a gateway may be dismissed. One that was only slow then answers nothing for one store read.
pub(super) const DISMISSED_AFTER: Duration = Duration::from_millis(1500);

/// Whether a gateway's key has been dismissed. All the views that it makes under one key share this.
#[derive(Clone, Debug, Default)]
pub struct Dismissal(Arc<AtomicBool>);

impl Dismissal {
    /// Whether the key is dismissed. Ask once the log has taken an answer's decision. If it is, the answer must not
    /// leave.
    pub fn has_come(&self) -> bool {
        self.0.load(SeqCst)
    }

    pub(crate) fn announce(&self) {
        self.0.store(true, SeqCst);
    }
}

/// What a gateway can tell of a dismissal that it has not heard of.
#[derive(Debug, Default)]
pub(crate) struct Suspicion {
    /// When the ledger last took the gateway's registration after a silence that was long enough for a dismissal.
    returned: Moment,
    /// When the latest ping was sent to which a mirror answered that it knew of no dismissal.
    pub denied: Moment,
    /// When the gateway last found a new mirror before an old one had vouched for such a silence. The new one may not
    /// know.
    pub met_a_stranger: Option<Moment>,
}

impl Suspicion {
    /// Notes a write of the registration. `written` is when the write before it began.
    pub fn on_registered(&mut self, written: Option<Moment>, now: Moment) {
        if is_silent(written, now) {
            self.returned = now;
        }
    }

    pub fn on_other_mirrors(&mut self, written: Option<Moment>, now: Moment) {
        if is_silent(written, now) || self.denied < self.returned {
            self.met_a_stranger = Some(now);
        }
    }
}

pub(crate) fn is_silent(written: Option<Moment>, now: Moment) -> bool {
    written.is_some_and(|at| now.since(at) > DISMISSED_AFTER)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_mirror_is_suspect_from_a_long_silence_until_an_old_one_has_spoken_for_it() {
        let at = |seconds| Moment(Duration::from_secs(seconds));
        for (registered, denied, is_suspect) in [
            (&[9][..], 0, false),
            (&[1], 9, true),
            (&[1, 9], 8, true),
            (&[1, 8, 9], 9, false),
            (&[], 0, false),
        ] {
            let (mut suspicion, mut written) =
                (Suspicion { denied: at(denied), ..Suspicion::default() }, None);
            for &seconds in registered {
                suspicion.on_registered(written.replace(at(seconds)), at(seconds));
            }
            suspicion.on_other_mirrors(written, at(10));
            assert_eq!(suspicion.met_a_stranger.is_some(), is_suspect, "{registered:?} {denied}");
        }
    }
}
