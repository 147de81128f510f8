use std::collections::BTreeMap;

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::{Charter, Digest, MemberSet, Secret};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature(#[serde(with = "hex")] pub [u8; 64]);

impl Signature {
    pub(crate) fn on(statement: Digest, secret: &Secret) -> Self {
        Self(signing_key(secret).sign(&statement.0).to_bytes())
    }
}

/// The Ed25519 key that checks a member's signatures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicKey(#[serde(with = "hex")] [u8; 32]);

impl PublicKey {
    pub fn of(secret: &Secret) -> Self {
        Self(signing_key(secret).verifying_key().to_bytes())
    }

    pub fn digest(&self) -> Digest {
        Digest::of(&self.0)
    }

    pub(crate) fn has_signed(&self, statement: Digest, signature: &Signature) -> bool {
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
        VerifyingKey::from_bytes(&self.0).and_then(|key| key.verify_strict(&statement.0, &signature)).is_ok()
    }
}

fn signing_key(secret: &Secret) -> SigningKey {
    SigningKey::from_bytes(secret.derive("signing").expose())
}

/// The members' signatures on a charter, by name. They cover its text, and not its parsed terms, so
/// that they outlive a release that adds a term with a default.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
#[serde(transparent)]
pub struct Signatures(BTreeMap<String, Signature>);

impl Signatures {
    /// Drops any that are left from another text, so that the members' files merge line by line.
    pub fn add(&mut self, text: &str, charter: &Charter, member: &str, secret: &Secret) {
        let lacking = self.lacking(text, charter);
        self.0.retain(|name, _| charter.member(name).is_some_and(|member| !lacking.contains(member)));
        self.0.insert(member.to_owned(), Signature::on(statement(text), secret));
    }

    /// The members of `charter` that have not signed `text`, from which it was read.
    pub fn lacking(&self, text: &str, charter: &Charter) -> MemberSet {
        let signed = |member: &crate::Member| {
            self.0.get(&member.name).is_some_and(|its| member.public_key.has_signed(statement(text), its))
        };
        charter.everyone().iter().filter(|member| !signed(&charter.members[member.index()])).collect()
    }
}

fn statement(text: &str) -> Digest {
    Digest::of_json(&("tribunal charter", text))
}
