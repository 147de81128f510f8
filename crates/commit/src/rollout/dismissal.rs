//! Ending a silent gateway's lease early, with no help from it or from any clock.
//!
//! Every answer waits for a mirror to acknowledge its decision. So the leader tells the mirrors that the gateway could call
//! that its key is *dismissed*, and only then deletes its registration. A mirror's acknowledgements pass that on, and a
//! gateway that hears it drops every answer made under that key.
//!
//! | a mirror that | knows, or is not relied on, because |
//! |---|---|
//! | is *near*, which is at the gateway's own site, [if the charter allows](super::suspicion::allows_near_mirrors) | it releases answers only together with another site's mirror or with the bank's store, where the gateway then looks for its dismissal |
//! | is not near, and cannot be told | the leader then dismisses nobody, and the lease runs out as usual |
//! | starts later, on any disk | the leader first notes the key in the bank's store, which a mirror reads before it serves |
//! | the gateway finds later | the gateway first registers its address, and then reads the store too |
//! | starts later, with its disk and the store both put back | the gateway first has it vouched for, by the rule in [`super::suspicion`] |
//!
//! A reply that names the version and logs nothing gets no acknowledgement. It waits instead for an answer to a ping
//! from a mirror that is not near, for a read of the ledger, or for a look in the store.
//!
//! A dismissal may never cost service. The ledger cannot show whether a silent gateway is dead or is answering, but the
//! mirrors can, since it pings them. So the leader first asks them for its [`Condition`].

use std::{
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::SeqCst},
    },
    time::Duration,
};

use serde::{Deserialize, Serialize};

use crate::Moment;

/// The silence after which a gateway may be dismissed. One that was only slow then answers nothing for one store read.
pub(super) const DISMISSED_AFTER: Duration = Duration::from_millis(1500);
/// The most that a gateway may ask for. It is enough for a ledger whose calls take 3 s.
const LONGEST_PATIENCE: Duration = Duration::from_secs(12);
/// Between two renewals a gateway may end a read, make another and send the write. The fourth call is slack.
const CALLS_IN_A_RENEWAL: u32 = 4;
/// A gateway that has not been dismissed for this long stops asking for more patience on that account.
const DISMISSALS_COUNT_FOR: Duration = Duration::from_mins(5);
/// How long a mirror vouches for a gateway's [`Condition`]. A gateway that runs pings it at least five times in this long.
pub const CONDITION_HOLDS_FOR: Duration = Duration::from_secs(1);

/// How many members a gateway's answers rest on, or 0 if it gives none.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Fullness(pub u32);

/// What a gateway says of itself in each ping to a mirror.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Condition {
    pub fullness: Fullness,
    /// How long its silence in the ledger must last before it is dismissed. See [`Pace`].
    pub patience: Duration,
}

impl Fullness {
    pub const NO_ANSWERS: Self = Self(0);

    /// Whether a gateway that is this full can take the clients of a silent one, which last `registered` its own
    /// fullness. One that no mirror has `heard` gives no answers now, but might on waking.
    pub fn relieves(self, registered: Self, heard: Option<Condition>) -> bool {
        self >= heard.map_or(registered.min(Self(1)), |it| it.fullness)
    }
}

/// How slow a gateway's own line to the ledger is, and how often that has had it dismissed.
#[derive(Debug, Default)]
pub struct Pace {
    pub last_read: Duration,
    pub last_write: Duration,
    /// The patience that it asks for since its last dismissal, and when that came.
    after_dismissal: Option<(Duration, Moment)>,
}

impl Pace {
    pub fn on_dismissed(&mut self, now: Moment) {
        self.after_dismissal = Some((2 * self.least_patience(now), now));
    }

    pub fn patience(&self, now: Moment) -> Duration {
        let renewal = CALLS_IN_A_RENEWAL * self.last_read.max(self.last_write);
        renewal.min(LONGEST_PATIENCE).max(self.least_patience(now))
    }

    fn least_patience(&self, now: Moment) -> Duration {
        let recent = self.after_dismissal.filter(|&(_, at)| now.since(at) < DISMISSALS_COUNT_FOR);
        recent.map_or(DISMISSED_AFTER, |(patience, _)| patience.min(LONGEST_PATIENCE))
    }
}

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

pub(crate) fn is_silent(written: Option<Moment>, now: Moment) -> bool {
    written.is_some_and(|at| now.since(at) > DISMISSED_AFTER)
}
