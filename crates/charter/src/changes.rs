//! The words for what changes between one version and the next. `bundle::changes` puts them to use.

use serde::{Deserialize, Serialize};

use crate::{
    Contents, CustomerId, CustomerKey, Digest, Life, MemberId, PublicKey, Secret, Signature, SignedCursor,
    Version,
};

/// How far one member's changes reach under one version.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Cursor {
    /// In the member's log of updates. Stored signatures cover the field's name.
    #[serde(rename = "position")]
    pub log: SignedCursor,
    /// How many of the version's roster changes the member has answered, or made if it is the bank.
    pub roster_changes: u64,
}

impl Cursor {
    /// Where a member stands in a version that has had no changes. Only the member knows which batches its table
    /// contains, so it starts before them all, unless the version was made before there were streams.
    pub fn at_start(contents: &Contents, member: MemberId) -> Self {
        let position = contents.positions.get(member.index()).filter(|_| contents.lives.is_none());
        Self::converted(position.copied().unwrap_or(0), 0)
    }

    pub fn converted(position: u64, roster_changes: u64) -> Self {
        Self { log: SignedCursor::converted(position), roster_changes }
    }

    pub fn covers(&self, other: &Self) -> bool {
        self.log.covers(&other.log) && self.roster_changes >= other.roster_changes
    }

    /// Whether it differs from `earlier`, and is behind it in no way.
    pub fn is_after(&self, earlier: &Self) -> bool {
        self != earlier && self.covers(earlier)
    }
}

/// The bank's word that a customer has joined or left a version's roster. Each addition takes the next
/// row after the roster's last, so each of a customer's lives has a place of its own.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum RosterChange {
    /// It also ends any place that the customer had.
    Added(CustomerId, Life),
    /// The customer was erased, or the bank no longer has a record of them.
    Erased(CustomerKey),
}

impl RosterChange {
    pub fn key(&self) -> CustomerKey {
        match self {
            Self::Added(customer, _) => customer.key(),
            Self::Erased(key) => *key,
        }
    }
}

/// A checksum of each beginning of a list of roster changes. It tells a coordinator and an embedder whether the one's
/// list goes on from the other's, which need not be so once the bank's store has been restored.
#[derive(Default)]
pub struct RosterChecksums(Vec<u64>);

impl RosterChecksums {
    /// The list must have this many changes.
    pub fn of_first(&self, count: usize) -> u64 {
        count.checked_sub(1).map_or(0, |last| self.0[last])
    }

    pub fn push(&mut self, change: &RosterChange) {
        let mut hasher = blake3::Hasher::new();
        hasher.update(&self.of_first(self.0.len()).to_le_bytes());
        match change {
            RosterChange::Added(id, life) => {
                hasher.update(&[0]).update(&life.0).update(id.as_str().as_bytes())
            }
            RosterChange::Erased(key) => hasher.update(&[1]).update(&key.0),
        };
        self.0.push(u64::from_le_bytes(hasher.finalize().as_bytes().as_chunks().0[0]));
    }

    pub fn truncate(&mut self, count: usize) {
        self.0.truncate(count);
    }
}

/// What a member signs when it sends changes.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct ChangesStatement {
    pub version: Version,
    pub manifest: Digest,
    pub since: Cursor,
    pub until: Cursor,
    /// A salted digest of the roster changes, and of the rows' positions.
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
