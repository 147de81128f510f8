//! When a `replay` or an `anomaly` ends.
//!
//! Honest customers do recover, and nothing tells that from a lie that is kept up. So an alert is raised in
//! only so many versions, or until the bank clears it. The member's view of the customer is then accepted, and
//! later leaps are measured from it.

use super::own_head::Steps;

/// An alert on one member for one customer. One that is still raised is forgotten as soon as the tests find nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Age {
    /// How many versions have had the alert, or [`Self::ENDED`].
    pub versions: i16,
    /// The member's view in the last of them.
    pub view: Steps,
}

impl Age {
    const ENDED: i16 = 0;

    /// The age of an alert that the tests have found in a new version. A further leap starts it afresh, so
    /// that a lie cannot ride on an alert that is about to end.
    pub fn next(before: Option<Self>, view: Steps, is_leap: bool, threshold: Steps) -> Self {
        match before {
            Some(before) if before.still_accepts(view, threshold) && !is_leap => before,
            Some(before) if before.view.saturating_sub(view) <= threshold => {
                Self { versions: before.versions + 1, view }
            }
            _ => Self { versions: 1, view },
        }
    }

    pub fn has_ended(self) -> bool {
        self.versions == Self::ENDED
    }

    /// An alert that has ended is remembered while the view stays put, so that it does not return as an anomaly.
    pub fn still_accepts(self, view: Steps, threshold: Steps) -> bool {
        self.has_ended() && self.view.abs_diff(view) <= threshold.unsigned_abs()
    }

    /// Accepts the view that was last alerted, and nothing that the member may seal after it.
    pub fn end(&mut self, peak: &mut Steps) {
        if !self.has_ended() {
            (self.versions, *peak) = (Self::ENDED, self.view);
        }
    }
}
