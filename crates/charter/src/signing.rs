//! Ed25519 signatures, and the keys that check them.

use ed25519_dalek::{Signer, SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};

use crate::{Digest, Secret};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Signature(#[serde(with = "hex")] pub [u8; 64]);

impl Signature {
    pub(crate) fn on(statement: Digest, secret: &Secret) -> Self {
        Self(signing_key(secret).sign(&statement.0).to_bytes())
    }

    /// The bank's, on the entry of updates whose head has this digest.
    pub fn on_entry(entry: Digest, secret: &Secret) -> Self {
        Self::on(entry_statement(entry), secret)
    }

    /// The bank's, on a declaration of what has been served.
    pub fn on_declaration(declaration: Digest, secret: &Secret) -> Self {
        Self::on(declaration_statement(declaration), secret)
    }

    /// A stream's own, on a part of the decision log.
    pub fn on_decisions(part: Digest, secret: &Secret) -> Self {
        Self::on(decisions_statement(part), secret)
    }
}

/// The Ed25519 key that checks a member's signatures.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct PublicKey(#[serde(with = "hex")] pub [u8; 32]);

impl PublicKey {
    pub fn of(secret: &Secret) -> Self {
        Self(signing_key(secret).verifying_key().to_bytes())
    }

    pub fn digest(&self) -> Digest {
        Digest::of(&self.0)
    }

    pub fn has_signed_entry(&self, entry: Digest, signature: &Signature) -> bool {
        self.has_signed(entry_statement(entry), signature)
    }

    pub fn has_signed_declaration(&self, declaration: Digest, signature: &Signature) -> bool {
        self.has_signed(declaration_statement(declaration), signature)
    }

    pub fn has_signed_decisions(&self, part: Digest, signature: &Signature) -> bool {
        self.has_signed(decisions_statement(part), signature)
    }

    pub(crate) fn has_signed(&self, statement: Digest, signature: &Signature) -> bool {
        let signature = ed25519_dalek::Signature::from_bytes(&signature.0);
        VerifyingKey::from_bytes(&self.0).and_then(|key| key.verify_strict(&statement.0, &signature)).is_ok()
    }
}

fn entry_statement(entry: Digest) -> Digest {
    Digest::of_json(&("tribunal entry", entry))
}

fn declaration_statement(declaration: Digest) -> Digest {
    Digest::of_json(&("tribunal served", declaration))
}

fn decisions_statement(part: Digest) -> Digest {
    Digest::of_json(&("tribunal decisions", part))
}

fn signing_key(secret: &Secret) -> SigningKey {
    SigningKey::from_bytes(secret.derive("signing").expose())
}
