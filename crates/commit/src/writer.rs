//! How a member's embedders agree which of them writes its log of updates, in a store that honours no condition.
//!
//! The *writer* holds the highest [`Claim`], and decides IDs and positions from its memory. It commits a batch so:
//!
//! 1. It puts an *intent*, which has the batch's IDs and positions and none of its rows.
//! 2. It lists the claims, and gives up unless its own is still the highest.
//! 3. It puts the batch.
//!
//! [`role`] says when to take over. To do so, a process puts a higher claim, and then reads the intents and the log. An intent goes only once its batch
//! is stored, or will never be put. So the new writer knows of every batch that may still land, however late. It numbers
//! above those, gives a retry the position that its first attempt had, and refuses another body under the same ID.
//!
//! The check comes before the batch because readers count every batch that is stored. They cannot tell one that a deposed
//! writer has put late from one that was acknowledged, and that a restore has hidden for a while.

mod progress;
pub mod role;

pub use self::progress::{Progress, Ticket};
use crate::claim::Claim;

/// What one process knows of who writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct Seat {
    random: u64,
    /// The highest claim that it has ever seen or made. A restore may have removed that from the store.
    to_outbid: Claim,
    listed: Option<Claim>,
    tenure: Option<Claim>,
}

/// What the listing between an intent and its batch has shown.
#[derive(Clone, Copy, Debug)]
pub struct Check {
    pub highest: Option<Claim>,
    /// The store has the intent that was just put and the one before it, and none later. If not, it may have been
    /// restored.
    pub is_as_left: bool,
}

impl Seat {
    pub fn new(random: u64) -> Self {
        Self { random, to_outbid: Claim::default(), listed: None, tenure: None }
    }

    /// The claim under which this process writes. It may have been outbid since the last listing.
    pub fn tenure(&self) -> Option<Claim> {
        self.tenure
    }

    /// The highest claim in the last listing.
    pub fn listed(&self) -> Option<Claim> {
        self.listed
    }

    /// Notes the highest claim in a listing. A lower one ends no tenure, since the listing may be older than that.
    pub fn hear(&mut self, highest: Option<Claim>) {
        self.to_outbid = self.to_outbid.max(highest.unwrap_or_default());
        self.tenure.take_if(|own| highest > Some(*own));
        self.listed = self.tenure.or(highest);
    }

    /// The claim to put, in order to take over.
    pub fn bid(&mut self) -> Claim {
        (self.tenure, self.to_outbid) = (None, self.to_outbid.outbid_by(self.random));
        self.to_outbid
    }

    /// Begins the tenure. Call it once a later listing has shown the bid highest, and the intents and log have been
    /// read.
    pub fn begin(&mut self, bid: Claim) {
        self.tenure = Some(bid).filter(|&bid| bid == self.to_outbid);
    }

    /// Ends the tenure unless the check is clean. Returns whether the batch may be put.
    pub fn confirm(&mut self, check: Check) -> bool {
        self.tenure.take_if(|own| check.highest != Some(*own) || !check.is_as_left);
        self.hear(check.highest);
        self.tenure.is_some()
    }

    /// Ends the tenure after a commit has failed or was dropped, since only the store can say what that has left.
    pub fn resign(&mut self) {
        self.tenure = None;
    }
}

/// Whether an intent must have failed its check, so that its batch was never put. `first` is the lowest new position
/// that it gave out. `batches` has each stored batch's position, and whether its writer knew of the intent.
///
/// A deposed writer numbers from an old memory. A retry that took such a position could fall below a row that was
/// acknowledged before it was first sent.
pub fn is_void(first: u64, mut batches: impl Iterator<Item = (u64, bool)>) -> bool {
    batches.any(|(position, knew_of_it)| position >= first && !knew_of_it)
}

/// Of several intents' attempts under one ID, those that a retry must follow: the highest claim's. If a lower claim's
/// intent had passed its check, the higher would have known of it, and would say the same.
pub fn binding<T>(said: Vec<(Claim, T)>) -> Vec<T> {
    let highest = said.iter().map(|(claim, _)| *claim).max();
    said.into_iter().filter(|(claim, _)| Some(*claim) == highest).map(|(_, it)| it).collect()
}
