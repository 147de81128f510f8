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
    /// A repair has handed the erasure in, and these date the repair. A row up to there may be older or newer.
    pub is_repaired: bool,
}

/// [`ErasedAfter`], for all of a version's members at once.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct ErasurePositions {
    /// By member. It is empty if the customer was never erased, or if no position is known.
    pub positions: Vec<u64>,
    pub version: Version,
    pub is_repaired: bool,
}

impl ErasurePositions {
    pub fn of_each(&self) -> impl Iterator<Item = ErasedAfter> {
        let Self { ref positions, version, is_repaired } = *self;
        positions.iter().map(move |&position| ErasedAfter { position, version, is_repaired })
    }
}

impl ErasedAfter {
    pub fn to_bytes(self) -> [u8; 17] {
        let mut bytes = [self.is_repaired.into(); 17];
        bytes[..8].copy_from_slice(&self.position.to_le_bytes());
        bytes[8..16].copy_from_slice(&self.version.0.to_le_bytes());
        bytes
    }

    pub fn from_bytes(bytes: [u8; 17]) -> Self {
        let number = |at: usize| u64::from_le_bytes(bytes.as_chunks().0[at]);
        Self { position: number(0), version: Version(number(1)), is_repaired: bytes[16] != 0 }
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
