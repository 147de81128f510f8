//! Which of a member's embedders have taken their leave.
//!
//! A *stay* is one process's time at one address, and has a random number. That a stay has ended remains true for ever.
//! So a ledger that is put back cannot bring back the leave of an embedder which has returned: that is another stay.

use charter::Digest;
use cluster::quota::MAX_ADDRESSES;
use serde::{Deserialize, Serialize};

/// What is forgotten only makes gateways wary for a while.
const KEPT_ADDRESSES: usize = 2 * MAX_ADDRESSES;
const KEPT_STAYS: usize = 8;

/// The digest of an address, and the number of a stay there, which is 0 if it is not known.
pub type Stay = (Digest, u64);

/// One member's, with the address that has changed last at the end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stays(Vec<AtAddress>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AtAddress {
    address: Digest,
    /// The stays that the latest has followed, oldest first.
    pub earlier: Vec<u64>,
    pub latest: u64,
    pub has_left: bool,
}

impl AtAddress {
    pub fn has(&self, number: u64) -> bool {
        self.latest == number || self.earlier.contains(&number)
    }
}

impl Stays {
    pub fn at(&self, address: Digest) -> Option<&AtAddress> {
        self.0.iter().find(|it| it.address == address)
    }

    /// Takes in an embedder's call. `stored` are the stays that the bank's store had at that address before the call
    /// came, which the caller has therefore followed.
    pub fn note(&mut self, (address, number): Stay, is_leaving: bool, stored: &[u64]) {
        let first = AtAddress { address, latest: number, ..AtAddress::default() };
        let mut now = self.at(address).cloned().unwrap_or(first);
        // A call may be served after those of the process that came next.
        if number != 0 && now.earlier.contains(&number) {
            return;
        }
        let before = std::mem::replace(&mut now.latest, number);
        now.earlier.retain(|&it| it != number);
        for &other in std::iter::once(&before).chain(stored) {
            if !now.has(other) {
                now.earlier.push(other);
            }
        }
        now.earlier.drain(..now.earlier.len().saturating_sub(KEPT_STAYS));
        now.has_left = is_leaving;
        if self.at(address) != Some(&now) {
            self.0.retain(|it| it.address != address);
            self.0.push(now);
            self.0.drain(..self.0.len().saturating_sub(KEPT_ADDRESSES));
        }
    }
}
