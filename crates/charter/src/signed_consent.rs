//! A member's word on its consent to raw columns, as the bank keeps it for that member's embedders.

use serde::{Deserialize, Serialize};

use crate::{Digest, PublicKey, Secret, Signature};

/// A note that only its member reads. Without the signature, the bank could withdraw the consent in the member's name.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SignedConsent {
    /// The highest stands.
    pub number: u64,
    note: String,
    signature: Signature,
}

impl SignedConsent {
    /// The bank keeps none whose note takes more than this as a string of JSON.
    pub const MAX_BYTES: usize = 2 << 10;

    pub fn sign(number: u64, note: String, secret: &Secret) -> Self {
        Self { signature: Signature::on(statement(number, &note), secret), number, note }
    }

    /// The note, if the member with this key has signed it.
    pub fn note_by(&self, key: &PublicKey) -> Option<&str> {
        key.has_signed(statement(self.number, &self.note), &self.signature).then_some(&self.note)
    }

    /// The one to keep of two copies, in whichever order they come.
    pub fn later(one: Option<&Self>, other: Option<&Self>) -> Option<Self> {
        let fits = |it: &&Self| serde_json::json!(it.note).to_string().len() <= Self::MAX_BYTES;
        one.into_iter()
            .chain(other)
            .filter(fits)
            .max_by_key(|&it| (it.number, &it.note, it.signature.0))
            .cloned()
    }
}

fn statement(number: u64, note: &str) -> Digest {
    Digest::of_json(&("tribunal consent", number, note))
}
