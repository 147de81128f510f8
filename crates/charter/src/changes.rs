//! The words for what changes between one version and the next. `bundle::changes` puts them to use.

use serde::{Deserialize, Serialize};

use crate::{Contents, CustomerId, CustomerKey, Digest, MemberId, PublicKey, Secret, Signature, Version};

/// How far one member's changes reach under one version.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cursor {
    /// In the member's log of updates.
    pub position: u64,
    /// How many of the version's roster changes the member has answered, or made if it is the bank.
    pub roster_changes: u64,
}

/// How far one member's log had come before a customer was erased. The default ends no row.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ErasedAfter {
    pub position: u64,
    /// The version that was served then. The position says nothing of a row that was sent under a later one, since the
    /// member may have been admitted again in between, with a new log.
    pub version: Version,
}

impl ErasedAfter {
    pub fn to_bytes(self) -> [u8; 16] {
        (u128::from(self.version.0) << 64 | u128::from(self.position)).to_le_bytes()
    }

    pub fn from_bytes(bytes: [u8; 16]) -> Self {
        let both = u128::from_le_bytes(bytes);
        Self { position: both as u64, version: Version((both >> 64) as u64) }
    }
}

impl Cursor {
    /// Where a member stands in a version that has had no changes.
    pub fn at_start(contents: &Contents, member: MemberId) -> Self {
        Self { position: contents.positions.get(member.index()).copied().unwrap_or(0), roster_changes: 0 }
    }

    /// Whether it is further on than `earlier` in some way, and behind it in none.
    pub fn is_after(self, earlier: Self) -> bool {
        self != earlier && self.position >= earlier.position && self.roster_changes >= earlier.roster_changes
    }
}

/// The bank's word that a customer has joined or left a version's roster. Each addition takes the next
/// row after the roster's last, also for a customer who had another row before being erased.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RosterChange {
    Added(CustomerId),
    Erased(CustomerKey),
}

impl RosterChange {
    pub fn key(&self) -> CustomerKey {
        match self {
            Self::Added(customer) => customer.key(),
            Self::Erased(key) => *key,
        }
    }
}

/// What a member signs when it sends changes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChangesStatement {
    pub version: Version,
    pub manifest: Digest,
    pub since: Cursor,
    pub until: Cursor,
    pub roster_changes: Digest,
    pub rows: u32,
    /// The digest of one salted leaf for each row, end to end.
    pub leaves: Digest,
}

impl ChangesStatement {
    pub fn sign(&self, secret: &Secret) -> Signature {
        Signature::on(self.digest(), secret)
    }

    pub fn is_signed(&self, key: &PublicKey, signature: &Signature) -> bool {
        key.has_signed(self.digest(), signature)
    }

    fn digest(&self) -> Digest {
        Digest::of_json(&("tribunal changes", self))
    }
}
