//! Which embedders a member may have. One that is without its store speaks for the member only together with them all.
//!
//! A [`Stay`] is one process's time at one address. That it began, and that it ended, remain true for ever. So copies of
//! [`Stays`] are merged by union, and it does no harm if one is old, late or lost. The ledger, the bank's store, the
//! member's store, enlistments and pings all carry copies. Only embedders add anything, each through its [`OwnStay`].
//!
//! An embedder that has taken its leave keeps its say until another has read the store since, or has a cursor that
//! covers the one that it left with. One that is struck off keeps it until a peer with the store has seen it unlisted
//! for two hours. None acknowledges a submission before its member's store has its start.

use std::{
    collections::{BTreeMap, BTreeSet},
    time::Duration,
};

use charter::{Digest, LogCursor, SignedConsent};
use serde::{Deserialize, Serialize};

use super::LONGEST_ISOLATION;
use crate::Moment;

/// An embedder that the bank has not listed for this long takes no more submissions, even if a gateway went on naming the
/// version to it for a lease.
pub const UNLISTED_FOR: Duration = LONGEST_ISOLATION.saturating_mul(2);
/// In a longer silence the bank may have listed an address and lost it again, so that time begins anew.
const LONGEST_SILENCE: Duration = Duration::from_mins(1);

/// What stands for an embedder's address.
pub fn tag_of(address: &str) -> u64 {
    let digest = Digest::of(address.as_bytes());
    u64::from_be_bytes(std::array::from_fn(|at| digest.0[at]))
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Stay {
    /// When the process started, by its own clock. Of two at one address, only the later may end the other's stay.
    pub unix_ms: u64,
    /// The [tag](tag_of) of its address.
    pub tag: u64,
    pub random: u64,
}

/// One copy of what is known of one member's embedders.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stays {
    open: BTreeSet<Stay>,
    /// Each is numbered above those that were known to have ended before it, so that the oldest can be forgotten. If an old
    /// copy then brings such a stay back, gateways are wary until it is ended again.
    ended: BTreeSet<(u64, Stay)>,
    left_with: LogCursor,
    /// The trainers' latest word for the embedders. It goes with the stays because it must outlast the same losses.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    consent: Option<Box<SignedConsent>>,
}

impl Stays {
    pub const MAX_OPEN: usize = 32;
    pub const MAX_ENDED: usize = 64;
    /// No copy's JSON is longer.
    pub const MAX_BYTES: usize = 16 << 10;

    pub fn begin(&mut self, stay: Stay) {
        self.merge(&Self { open: [stay].into(), ..Self::default() });
    }

    /// `cursor` covers all that was acknowledged during the stay.
    pub fn end(&mut self, stay: Stay, cursor: &LogCursor) {
        let number = self.ended.last().map_or(0, |(last, _)| last.saturating_add(1));
        let ended = (!self.has_ended(stay)).then_some((number, stay)).into_iter().collect();
        self.merge(&Self { open: BTreeSet::new(), ended, left_with: cursor.clone(), consent: None });
    }

    /// Returns whether this copy has changed.
    pub fn merge(&mut self, other: &Self) -> bool {
        if self == other {
            return false;
        }
        let ended = &self.ended | &other.ended;
        let open = &(&self.open | &other.open) - &ended.iter().map(|&(_, stay)| stay).collect();
        // Only the latest streams are kept. Their writers had read the others, long after those had ended.
        let mut marks = Vec::from_iter(self.left_with.union(&other.left_with).marks());
        marks.sort_by_key(|(_, mark)| mark.position);
        let merged = Self {
            open: open.into_iter().take(Self::MAX_OPEN).collect(),
            ended: ended.into_iter().rev().take(Self::MAX_ENDED).collect(),
            left_with: LogCursor::new(marks.into_iter().rev().take(LogCursor::MAX_STREAMS), 0),
            consent: SignedConsent::later(self.consent(), other.consent()).map(Box::new),
        };
        std::mem::replace(self, merged) != *self
    }

    /// The tags of the addresses with an open stay, or `None` if there are so many that some may have been left out.
    pub fn tags(&self) -> Option<BTreeSet<u64>> {
        (self.open.len() < Self::MAX_OPEN).then(|| self.open.iter().map(|stay| stay.tag).collect())
    }

    /// Whether a gateway that has this copy would not do without the word of this stay's embedder.
    pub fn allows_for(&self, stay: Stay) -> bool {
        self.open.contains(&stay) || self.tags().is_none()
    }

    pub fn open_at(&self, address: &str) -> BTreeSet<Stay> {
        let tag = tag_of(address);
        self.open.iter().copied().filter(|stay| stay.tag == tag).collect()
    }

    /// Covers all that was acknowledged during the stays that have ended.
    pub fn left_with(&self) -> &LogCursor {
        &self.left_with
    }

    /// A trainer's copy, which has nothing else.
    pub fn of_consent(consent: SignedConsent) -> Self {
        Self { consent: Some(consent.into()), ..Self::default() }
    }

    pub fn consent(&self) -> Option<&SignedConsent> {
        self.consent.as_deref()
    }

    fn has_ended(&self, stay: Stay) -> bool {
        self.ended.iter().any(|&(_, ended)| ended == stay)
    }
}

/// An embedder's own stay, with its copy of them all.
#[derive(Clone)]
pub struct OwnStay {
    stay: Stay,
    pub copy: Stays,
    /// For each open stay, since when the bank has kept answering without its address.
    unlisted_since: BTreeMap<Stay, Moment>,
    last_listing: Moment,
}

impl OwnStay {
    pub fn begin(stay: Stay, mut copy: Stays) -> Self {
        copy.begin(stay);
        Self { stay, copy, unlisted_since: BTreeMap::new(), last_listing: Moment::default() }
    }

    /// Takes in the tags of the addresses that the bank lists.
    pub fn on_listing(&mut self, listed: &[u64], now: Moment) {
        if now.since(self.last_listing) > LONGEST_SILENCE {
            self.unlisted_since.clear();
        }
        let unlisted = self.copy.open.iter().filter(|stay| !listed.contains(&stay.tag));
        self.unlisted_since =
            unlisted.map(|stay| (*stay, *self.unlisted_since.get(stay).unwrap_or(&now))).collect();
        self.last_listing = now;
    }

    /// Ends the stays of those that died without taking their leave. The embedder still has its address, and has just
    /// read the log in its member's store as far as `cursor`, which therefore covers whatever they acknowledged.
    pub fn end_the_dead(&mut self, cursor: &LogCursor) {
        for other in self.copy.open.clone() {
            let is_replaced = other.tag == self.stay.tag && other.unix_ms < self.stay.unix_ms;
            let unlisted_for = self.unlisted_since.get(&other).map(|&it| self.last_listing.since(it));
            if is_replaced || other != self.stay && unlisted_for > Some(UNLISTED_FOR) {
                self.copy.end(other, cursor);
            }
        }
        // It may have found no room before.
        self.copy.begin(self.stay);
    }

    pub fn has_ended(&self) -> bool {
        self.copy.has_ended(self.stay)
    }

    /// Begins a later stay, for an embedder that may have been taken for dead.
    pub fn renew(&mut self) {
        self.stay.unix_ms += 1;
        self.copy.begin(self.stay);
    }

    /// Whether the embedder may acknowledge a submission, given the copy in its member's store.
    pub fn may_acknowledge(&self, stored: &Stays) -> bool {
        stored.allows_for(self.stay) && !self.has_ended()
    }

    /// The embedder has acknowledged nothing outside `cursor`, and never will.
    pub fn leave(&mut self, cursor: &LogCursor) {
        self.copy.end(self.stay, cursor);
    }
}
