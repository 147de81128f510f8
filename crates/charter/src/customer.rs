//! Three ways to name a customer, from the longest to the shortest.
//!
//! A [`CustomerId`] is the text that people and files use. A [`CustomerKey`] is its 32-byte hash, for
//! records that must follow a customer from one roster to the next. A [`Fingerprint`] has 16 bytes, and
//! stands for the customer within one roster and its seals.

use std::{borrow::Cow, cmp::Ordering, fmt, str::FromStr};

use arrayvec::ArrayString;
use bytemuck::{Pod, Zeroable};
use schemars::{JsonSchema, Schema, SchemaGenerator, json_schema};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};
use siphasher::sip::SipHasher24;

use crate::{Digest, Secret, hash_each};

/// A customer, as every member knows them: a string of 1 to 128 bytes, compared exactly.
///
/// An integer stands for its shortest decimal form. So 42 and "42" are one customer, while "042" and "+42"
/// are two others. The text is held inline, so an ID is never allocated. Millions of them belong in a
/// `data::CustomerList`, which takes no more room than their text.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub struct CustomerId(ArrayString<{ Self::MAX_BYTES }>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum InvalidId {
    #[error("a customer's ID cannot be empty")]
    Empty,
    #[error("a customer's ID may have at most {} bytes", CustomerId::MAX_BYTES)]
    TooLong,
    #[error("a customer's ID must be text in UTF-8")]
    NotText,
}

impl CustomerId {
    pub const MAX_BYTES: usize = 128;

    /// Whether this text is an ID, without copying it.
    #[inline]
    pub fn check(text: &str) -> Result<(), InvalidId> {
        match text.len() {
            0 => Err(InvalidId::Empty),
            1..=Self::MAX_BYTES => Ok(()),
            _ => Err(InvalidId::TooLong),
        }
    }

    pub fn from_utf8(bytes: &[u8]) -> Result<Self, InvalidId> {
        str::from_utf8(bytes).map_err(|_| InvalidId::NotText)?.parse()
    }

    /// The ID that an integer of any type stands for.
    pub fn from_integer(integer: impl itoa::Integer) -> Self {
        itoa::Buffer::new().format(integer).parse().expect("an integer has from 1 to 40 characters")
    }

    #[inline]
    pub fn as_str(&self) -> &str {
        &self.0
    }

    pub fn key(&self) -> CustomerKey {
        CustomerKey::of(self.as_str())
    }
}

impl FromStr for CustomerId {
    type Err = InvalidId;

    fn from_str(text: &str) -> Result<Self, InvalidId> {
        Self::check(text)?;
        ArrayString::from(text).map(Self).map_err(|_| InvalidId::TooLong)
    }
}

impl From<u64> for CustomerId {
    fn from(integer: u64) -> Self {
        Self::from_integer(integer)
    }
}

impl Default for CustomerId {
    fn default() -> Self {
        Self::from(0)
    }
}

/// Shorter IDs come first, which puts unsigned integers in their usual order.
impl Ord for CustomerId {
    fn cmp(&self, other: &Self) -> Ordering {
        (self.0.len(), self.as_str()).cmp(&(other.0.len(), other.as_str()))
    }
}

impl PartialOrd for CustomerId {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl fmt::Display for CustomerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.pad(self.as_str())
    }
}

impl fmt::Debug for CustomerId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}", self.as_str())
    }
}

impl Serialize for CustomerId {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(self.as_str())
    }
}

/// Only a string is read. Many writers of JSON round large numbers, which would name another customer.
impl<'de> Deserialize<'de> for CustomerId {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        struct Text;

        impl de::Visitor<'_> for Text {
            type Value = CustomerId;

            fn expecting(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
                f.write_str("a customer's ID as a string, such as \"42\"")
            }

            fn visit_str<E: de::Error>(self, text: &str) -> Result<CustomerId, E> {
                text.parse().map_err(E::custom)
            }
        }

        deserializer.deserialize_str(Text)
    }
}

impl JsonSchema for CustomerId {
    fn schema_name() -> Cow<'static, str> {
        "CustomerId".into()
    }

    fn json_schema(_: &mut SchemaGenerator) -> Schema {
        json_schema!({
            "description": "A string of 1 to 128 bytes in UTF-8, compared exactly. An integer ID is written in \
                decimal, with no plus sign and no leading zeros. Outside ASCII, the limit in bytes is stricter than `maxLength`.",
            "type": "string",
            "examples": ["42"],
            "minLength": 1,
            "maxLength": Self::MAX_BYTES,
        })
    }
}

/// The BLAKE3 hash of an ID. It never changes, and nobody can find two IDs that share one.
/// Every roster is sorted by it, so two rosters can be merged in one pass.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct CustomerKey(#[serde(with = "hex")] pub [u8; 32]);

impl CustomerKey {
    /// The [key](CustomerId::key) of text that is known to be an ID.
    pub fn of(id: &str) -> Self {
        Self::of_bytes(id.as_bytes())
    }

    /// The [key](CustomerId::key) of bytes that are known to be an ID.
    pub fn of_bytes(id: &[u8]) -> Self {
        Self(blake3::hash(id).into())
    }

    pub fn of_each<'a>(ids: impl IntoIterator<Item = &'a [u8]>) -> Vec<Self> {
        let ids = ids.into_iter();
        let mut keys = Vec::with_capacity(ids.size_hint().0);
        hash_each(None, ids.map(|id| [id]), |hash| keys.push(Self(hash)));
        keys
    }

    /// The first eight bytes, as a number that rises with the key.
    #[inline]
    pub fn prefix(&self) -> u64 {
        u64::from_be_bytes(self.0.as_chunks().0[0])
    }

    #[inline]
    pub fn fingerprint(&self, salt: &RosterSalt) -> Fingerprint {
        let mut fingerprint = [0; Fingerprint::BYTES];
        fingerprint[..8].copy_from_slice(&self.0[..8]);
        fingerprint[8..].copy_from_slice(&SipHasher24::new_with_key(&salt.0).hash(&self.0).to_le_bytes());
        Fingerprint(fingerprint)
    }
}

/// What stands for a customer in one roster: the key's prefix, then eight bytes that depend on the salt.
///
/// Sixteen bytes of a fixed hash would not do. A birthday search finds two IDs that share them in 2^64
/// steps, and the attacker could then become a customer under one of the two. But the salt is unknown until
/// the roster is closed, so no pair can be prepared. What is left is to match a fingerprint that is already
/// on the roster, which takes about 2^103 steps if it has 40 million.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Pod, Zeroable)]
#[repr(transparent)]
pub struct Fingerprint(pub [u8; Fingerprint::BYTES]);

impl Fingerprint {
    pub const BYTES: usize = 16;

    /// The key's [prefix](CustomerKey::prefix), which is the same in every roster. It is fit to seed a
    /// customer's random numbers, but is too short to tell customers apart.
    #[inline]
    pub fn stable(&self) -> u64 {
        u64::from_be_bytes(self.0.as_chunks().0[0])
    }
}

/// Makes one roster's fingerprints differ from every other's. It becomes public with the roster.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct RosterSalt(#[serde(with = "hex")] pub [u8; 16]);

impl RosterSalt {
    /// It changes whenever a customer joins the list, and only the bank can tell what it will become.
    pub fn derive(bank_secret: &Secret, customer_list: Digest) -> Self {
        let derived = bank_secret.derive(&format!("roster salt {customer_list}"));
        Self(std::array::from_fn(|at| derived.expose()[at]))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::HashSet;

    use super::*;

    #[test]
    fn an_integer_is_its_shortest_decimal_form_and_no_other_spelling() {
        let id = |text: &str| text.parse::<CustomerId>().unwrap();
        assert_eq!(CustomerId::from(42), id("42"));
        assert_eq!(CustomerId::from_integer(i64::MIN), id("-9223372036854775808"));
        assert_ne!(CustomerId::from_integer(-1i64), CustomerId::from(u64::MAX));
        let spellings = ["42", "042", "+42", "42.0", " 42", "42 ", "42\0", "-42", "é", "e\u{301}", "a", "A"];
        assert_eq!(
            spellings.iter().map(|text| id(text).key()).collect::<HashSet<_>>().len(),
            spellings.len()
        );
    }

    #[test]
    fn the_limit_counts_bytes() {
        assert!("é".repeat(64).parse::<CustomerId>().is_ok());
        assert_eq!(("é".repeat(64) + "a").parse::<CustomerId>(), Err(InvalidId::TooLong));
        assert_eq!("".parse::<CustomerId>(), Err(InvalidId::Empty));
        assert_eq!(CustomerId::from_utf8(b"\xff"), Err(InvalidId::NotText));
    }

    /// These are the pairs that a birthday search would give, if one could be afforded.
    #[test]
    fn keys_that_differ_in_any_one_byte_have_different_fingerprints() {
        let (key, salt) = (CustomerId::from(42).key(), RosterSalt([1; 16]));
        for at in 0..key.0.len() {
            let mut twin = key;
            twin.0[at] ^= 1;
            assert_ne!(twin.fingerprint(&salt), key.fingerprint(&salt));
        }
        let elsewhere = key.fingerprint(&RosterSalt([2; 16]));
        assert_ne!(elsewhere, key.fingerprint(&salt));
        assert_eq!(elsewhere.stable(), key.prefix());
    }
}
