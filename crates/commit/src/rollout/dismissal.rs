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

use std::sync::{
    Arc,
    atomic::{AtomicBool, Ordering::SeqCst},
};

/// Shared by all the views that a gateway makes under one key.
#[derive(Clone, Debug, Default)]
pub struct Dismissal(Arc<AtomicBool>);

impl Dismissal {
    /// Ask once the log has taken an answer's decision. If so, the answer must not leave.
    pub fn has_come(&self) -> bool {
        self.0.load(SeqCst)
    }

    pub(crate) fn announce(&self) {
        self.0.store(true, SeqCst);
    }
}
