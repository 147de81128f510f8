//! Which of a member's embedders have taken their leave.
//!
//! A *stay* is one process's time at one address, and has a random number. That a stay has ended remains true for ever.
//! So a ledger that is put back cannot bring back the leave of an embedder which has returned: that is another stay.
//!
//! Calls may be served late, so their order proves nothing. A stay ends only by its own leave, or by the word of a
//! process that was told of it while that process had the address.

use charter::Digest;
use cluster::quota::{MAX_ADDRESSES, MAX_OPEN_STAYS};
use serde::{Deserialize, Serialize};

/// What is forgotten only makes gateways wary for a while.
const KEPT_ADDRESSES: usize = 2 * MAX_ADDRESSES;
/// It is more than one call can name, so that a call which is repeated changes nothing.
const KEPT_ENDED: usize = 2 * MAX_OPEN_STAYS;

/// The digest of an address, and the number of a stay there, which is 0 if it is not known.
pub type Stay = (Digest, u64);

/// One member's, with the address that has changed last at the end.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Stays(Vec<AtAddress>);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct AtAddress {
    address: Digest,
    /// The stays that are not known to have ended, in the order of their coming.
    pub open: Vec<u64>,
    pub ended: Vec<u64>,
}

impl AtAddress {
    pub fn has(&self, number: u64) -> bool {
        self.open.contains(&number) || self.ended.contains(&number)
    }

    fn end(&mut self, number: u64) {
        self.open.retain(|&it| it != number);
        if !self.ended.contains(&number) {
            self.ended.push(number);
        }
    }
}

impl Stays {
    pub fn at(&self, address: Digest) -> Option<&AtAddress> {
        self.0.iter().find(|it| it.address == address)
    }

    /// Whether a process that this one has not followed may be at this address. Its leave must then not strike that off.
    pub fn has_another(&self, (address, number): Stay, follows: &[u64]) -> bool {
        self.at(address).is_some_and(|it| it.open.iter().any(|it| *it != number && !follows.contains(it)))
    }

    /// The open stays that came before this one.
    pub fn before(&self, (address, number): Stay) -> Vec<u64> {
        let open = self.at(address).map_or(&[][..], |it| &it.open);
        open[..open.iter().position(|&it| it == number).unwrap_or(0)].to_vec()
    }

    /// Takes in an embedder's call. `stored` are the stays that the bank's store has at that address, which the ledger may
    /// have lost.
    pub fn note(&mut self, (address, number): Stay, is_leaving: bool, follows: &[u64], stored: &[u64]) {
        let mut now = self.at(address).cloned().unwrap_or(AtAddress { address, ..AtAddress::default() });
        // A call may be served after those of the process that came next.
        if number != 0 && now.ended.contains(&number) {
            return;
        }
        follows.iter().filter(|&&it| it != number).for_each(|&it| now.end(it));
        if is_leaving {
            now.end(number);
        } else {
            for &other in stored.iter().filter(|&&it| it != number) {
                match other {
                    // It only stood in for a number that had yet to be recorded.
                    0 => now.end(0),
                    _ if now.has(other) => {}
                    _ => now.open.insert(0, other),
                }
            }
            if !now.open.contains(&number) {
                now.ended.retain(|&it| it != number);
                now.open.push(number);
            }
        }
        while now.open.len() > MAX_OPEN_STAYS {
            now.end(now.open[0]);
        }
        now.ended.drain(..now.ended.len().saturating_sub(KEPT_ENDED));
        if self.at(address) != Some(&now) {
            self.0.retain(|it| it.address != address);
            self.0.push(now);
            self.0.drain(..self.0.len().saturating_sub(KEPT_ADDRESSES));
        }
    }
}
