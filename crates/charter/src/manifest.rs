use serde::{Deserialize, Serialize};

use crate::{Charter, Digest, Lives, MemberId, PublicKey, RosterSalt, RunId, Secret, Signature, Version};

/// Everything that a version's embeddings were computed from. Every sealed leaf binds its digest.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Contents {
    /// The run that sealed these contents, under which every store files them.
    pub run: RunId,
    pub charter: Digest,
    /// The names of that charter's members, in its order. A node's own charter may have others by now.
    pub members: Vec<String>,
    pub roster: Digest,
    /// The roster's own, repeated so that an auditor can work out a customer's fingerprint without it.
    pub salt: RosterSalt,
    /// Members see these contents, so they hold only the [`Blinded::commitment`] to the heads' digest.
    pub heads_commitment: Digest,
    /// Each member's weights, in the charter's order, as are the lists below.
    pub towers: Vec<Digest>,
    pub preprocessing: Vec<Digest>,
    pub tables: Vec<Digest>,
    /// The highest position in each member's log of updates that its table contains. The listings that `tables` names
    /// say exactly which updates those are. Before 5.0.0 they were all up to this position.
    pub positions: Vec<u64>,
    /// The digest of the roster's [`Lives`]. A version from before 5.0.0 has none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub lives: Option<Digest>,
}

impl Contents {
    /// Where this member stands in the version's lists, if it took part.
    pub fn place(&self, member: &str) -> Option<MemberId> {
        self.members.iter().position(|name| name == member).map(|at| MemberId(at as u8))
    }

    /// The digest under which stores have the roster's [`Lives`]. An empty list is not stored.
    pub fn lives_file(&self) -> Option<Digest> {
        self.lives.filter(|&digest| digest != Lives::default().digest())
    }

    pub fn digest(&self) -> Digest {
        Digest::of_json(self)
    }
}

/// The digest of a version's heads, with the random nonce that hides it from the members. The heads are
/// fitted to true labels, so a member that could see whether their digest had moved could read those.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Blinded {
    pub digest: Digest,
    pub nonce: Digest,
    /// Present if the bank's own towers have learned from true labels too.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub towers: Option<UnblindedTowers>,
}

/// Towers that have learned from true labels are filed with their training's nonce in their salt, so the digest that the
/// manifest has for them is new in each training. This is the digest that they had before, which follows from the weights.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct UnblindedTowers {
    pub member: MemberId,
    pub digest: Digest,
}

impl Blinded {
    /// It binds the bank to the digests, and says nothing of them to anyone who lacks the nonce.
    pub fn commitment(&self) -> Digest {
        self.towers.iter().map(Digest::of_json).fold(self.nonce.then(self.digest), Digest::then)
    }
}

/// All that members are shown of a version.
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

    /// The objects in a version's bundle that a gateway or a coordinator needs.
    pub fn parts(&self, heads: Digest) -> Vec<Digest> {
        let (contents, embeddings) = (&self.contents, self.seals.iter().map(|seal| seal.embeddings));
        embeddings
            .chain([contents.charter, heads, contents.roster, self.alerts])
            .chain(contents.lives_file())
            .collect()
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

/// What a run has made, before it has a number or any signature.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Candidate {
    pub manifest: Manifest,
    pub heads: Blinded,
}

impl Candidate {
    /// The digest of all weights, and of nothing else. No member may see it.
    pub fn model_digest(&self) -> Digest {
        let unblinded = |(member, &filed)| {
            self.heads.towers.filter(|it| it.member.index() == member).map_or(filed, |it| it.digest)
        };
        self.manifest.contents.towers.iter().enumerate().map(unblinded).fold(self.heads.digest, Digest::then)
    }
}

/// A candidate under a version number, with every member's signature on the number and the manifest.
/// It opens the commitment to the heads, so it is for gateways and auditors, and not for members.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Publication {
    pub version: Version,
    pub manifest: Manifest,
    pub heads: Blinded,
    pub signatures: Vec<Signature>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub carried_over: Option<CarriedOver>,
}

/// A rollback may do without one member other than the bank. That member's signature is then the one that
/// it gave the same manifest under an earlier number.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CarriedOver {
    pub member: MemberId,
    pub version: Version,
}

#[derive(Debug, thiserror::Error)]
pub enum Unsigned {
    #[error("version {version} lacks a valid signature from {member}")]
    By { version: Version, member: String },
    #[error("version {version} was made by other members than the charter's")]
    OtherMembers { version: Version },
    #[error("version {version} has more signatures than the charter has members")]
    Extra { version: Version },
    #[error("version {version} names other heads than its members signed for")]
    Heads { version: Version },
}

impl Publication {
    pub fn candidate(&self) -> Candidate {
        Candidate { manifest: self.manifest.clone(), heads: self.heads }
    }

    /// The number under which this member signed the manifest, and so knows it.
    fn signed_as(&self, member: MemberId) -> Version {
        self.carried_over.filter(|it| it.member == member).map_or(self.version, |it| it.version)
    }

    /// Each member's signature, in the charter's order.
    pub fn signed_versions(&self) -> impl Iterator<Item = SignedVersion> {
        let manifest = self.manifest.digest();
        let signatures = (0..=u8::MAX).map(MemberId).zip(self.signatures.iter().cloned());
        signatures.map(move |(member, signature)| SignedVersion {
            version: self.signed_as(member),
            manifest,
            signature,
        })
    }

    /// For each of the version's members, its place in a charter that may be a later one. It has none if that
    /// charter does not list it with the key that signed.
    pub fn places_in(&self, charter: &Charter) -> Vec<Option<MemberId>> {
        let mut signed = self.signed_versions();
        let place = |name: &String| {
            let signed = signed.next()?;
            charter.member(name).filter(|it| signed.is_by(&charter.members[it.index()].public_key))
        };
        self.manifest.contents.members.iter().map(place).collect()
    }

    /// Whether it was made by exactly this charter's members, with the keys that the charter gives them.
    pub fn has_members_of(&self, charter: &Charter) -> bool {
        self.verify(charter).is_ok()
    }

    pub fn verify(&self, charter: &Charter) -> Result<(), Unsigned> {
        if self.manifest.contents.members != charter.member_names() {
            return Err(Unsigned::OtherMembers { version: self.version });
        }
        if self.heads.commitment() != self.manifest.contents.heads_commitment {
            return Err(Unsigned::Heads { version: self.version });
        }
        let mut signed = self.signed_versions();
        for (id, member) in charter.everyone().iter().zip(&charter.members) {
            let is_in_time =
                |version| version == self.version || version < self.version && id != charter.bank();
            if !signed.next().is_some_and(|it| is_in_time(it.version) && it.is_by(&member.public_key)) {
                return Err(Unsigned::By { version: self.version, member: member.name.clone() });
            }
        }
        let extra = Unsigned::Extra { version: self.version };
        if self.signatures.len() == charter.members.len() { Ok(()) } else { Err(extra) }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::charter::tests::card;

    /// Whether version 5 stands if the bank, the insurer and the telecom have signed it under these numbers.
    fn stands(numbers: [u64; 3], carried_over: Option<u8>) -> bool {
        let names = ["bank", "insurer", "telecom"];
        let secrets = names.map(|name| Secret::of_trial(1, name));
        let charter = Charter::new(names.map(|name| card(name, 1)).into(), "bank", 1);
        let mut publication = Publication { version: Version(5), ..Publication::default() };
        publication.manifest.contents.members = charter.member_names();
        publication.manifest.contents.heads_commitment = publication.heads.commitment();
        let sign = |(number, secret)| publication.manifest.sign(Version(number), secret);
        publication.signatures = numbers.into_iter().zip(&secrets).map(sign).collect();
        publication.carried_over = carried_over
            .map(|at| CarriedOver { member: MemberId(at), version: Version(numbers[usize::from(at)]) });
        publication.verify(&charter).is_ok()
    }

    #[test]
    fn one_earlier_signature_is_carried_over_unless_it_is_the_banks() {
        assert!(stands([5, 5, 5], None) && stands([5, 5, 2], Some(2)));
        assert!(!stands([5, 5, 2], None) && !stands([5, 2, 2], Some(2)));
        assert!(!stands([2, 5, 5], Some(0)) && !stands([5, 5, 6], Some(2)));
    }
}
