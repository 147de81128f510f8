use serde::{Deserialize, Serialize};

use crate::{Charter, Digest, PublicKey, RosterSalt, RunId, Secret, Signature, Version};

/// Everything that a version's embeddings were computed from. Every sealed leaf binds its digest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Contents {
    /// The run that sealed these contents, under which every store files them.
    pub run: RunId,
    pub charter: Digest,
    pub roster: Digest,
    /// The roster's own, repeated so that an auditor can work out a customer's fingerprint without it.
    pub salt: RosterSalt,
    pub heads: Digest,
    /// Each member's weights, in the charter's order, as are the lists below.
    pub towers: Vec<Digest>,
    pub preprocessing: Vec<Digest>,
    pub tables: Vec<Digest>,
}

impl Contents {
    pub fn digest(&self) -> Digest {
        Digest::of_json(self)
    }

    /// The digest of all weights, and of nothing else.
    pub fn model_digest(&self) -> Digest {
        self.towers.iter().copied().fold(self.heads, Digest::then)
    }
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Manifest {
    pub contents: Contents,
    /// The size of the roster, which gives the trees under the seals and the alerts their shape.
    pub customers: u32,
    pub seals: Vec<Seal>,
    /// The file with the alerts that the bank raised on examining the seals.
    pub alerts: Digest,
    /// The root of a Merkle tree over the same alerts, which receipts lead to.
    pub alerts_root: Digest,
}

/// One member's commitment to the embedding of every customer on the roster.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Seal {
    /// The digest of the file with the embeddings, which gateways check before they serve from it.
    pub embeddings: Digest,
    /// The root of a Merkle tree over the same embeddings, which receipts lead to.
    pub root: Digest,
}

impl Manifest {
    pub fn digest(&self) -> Digest {
        Digest::of_json(self)
    }

    pub fn sign(&self, version: Version, secret: &Secret) -> Signature {
        Signature::on(statement(version, self.digest()), secret)
    }

    pub fn is_signed(&self, version: Version, key: &PublicKey, signature: &Signature) -> bool {
        key.has_signed(statement(version, self.digest()), signature)
    }
}

fn statement(version: Version, manifest: Digest) -> Digest {
    Digest::of_json(&("tribunal version", version, manifest))
}

/// One member's signature on a version, with just enough beside it to check it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct SignedVersion {
    pub version: Version,
    /// The manifest's digest.
    pub manifest: Digest,
    pub signature: Signature,
}

impl SignedVersion {
    pub fn is_by(&self, key: &PublicKey) -> bool {
        key.has_signed(statement(self.version, self.manifest), &self.signature)
    }
}

/// A manifest under a version number, with every member's signature on both.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Publication {
    pub version: Version,
    pub manifest: Manifest,
    pub signatures: Vec<Signature>,
}

#[derive(Debug, thiserror::Error)]
pub enum Unsigned {
    #[error("version {version} lacks a valid signature from {member}")]
    By { version: Version, member: String },
    #[error("version {version} has more signatures than the charter has members")]
    Extra { version: Version },
}

impl Publication {
    /// Each member's signature, in the charter's order.
    pub fn signed_versions(&self) -> impl Iterator<Item = SignedVersion> {
        let (version, manifest) = (self.version, self.manifest.digest());
        self.signatures.iter().cloned().map(move |signature| SignedVersion { version, manifest, signature })
    }

    pub fn verify(&self, charter: &Charter) -> Result<(), Unsigned> {
        for (index, member) in charter.members.iter().enumerate() {
            let valid = |signature| self.manifest.is_signed(self.version, &member.public_key, signature);
            if !self.signatures.get(index).is_some_and(valid) {
                return Err(Unsigned::By { version: self.version, member: member.name.clone() });
            }
        }
        let extra = Unsigned::Extra { version: self.version };
        if self.signatures.len() == charter.members.len() { Ok(()) } else { Err(extra) }
    }
}
