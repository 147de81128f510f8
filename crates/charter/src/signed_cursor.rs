//! Cursors as the bank holds them: under their member's signature, so that they can be shown back to it as proof.

use std::ops::Deref;

use serde::{Deserialize, Serialize};

use crate::{Digest, InvalidCursor, LogCursor, PublicKey, Secret, Signature};

const SEAL_BYTES: usize = 32 + 64;

/// A member's word that its log has had these batches. Without it, the bank could make up a loss.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "WrittenCursor", from = "WrittenCursor")]
pub struct SignedCursor {
    cursor: LogCursor,
    seal: Option<(PublicKey, Signature)>,
}

impl SignedCursor {
    /// The most that [`Self::to_bytes`] gives.
    pub const MAX_BYTES: usize = 1 + SEAL_BYTES + LogCursor::MAX_BYTES;

    /// `cursor` must be a short one. The empty cursor claims nothing, and gets no signature.
    pub fn sign(cursor: LogCursor, secret: &Secret) -> Self {
        let seal = || (PublicKey::of(secret), Signature::on(statement(&cursor), secret));
        Self { seal: (cursor != LogCursor::EMPTY).then(seal), cursor }
    }

    pub fn unsigned(cursor: LogCursor) -> Self {
        Self { cursor, seal: None }
    }

    /// A position from before there were streams. Those were never signed.
    pub fn converted(position: u64) -> Self {
        Self::unsigned(LogCursor::converted(position))
    }

    pub fn cursor(&self) -> &LogCursor {
        &self.cursor
    }

    /// Who it claims to be signed by.
    pub fn signer(&self) -> Option<&PublicKey> {
        self.seal.as_ref().map(|(signer, _)| signer)
    }

    pub fn is_by(&self, key: &PublicKey) -> bool {
        let holds =
            |(signer, signature): &(_, _)| signer == key && key.has_signed(statement(self), signature);
        self.seal.as_ref().is_some_and(holds)
    }

    /// Whether the member with this key should take the batches to have existed.
    pub fn is_believed_by(&self, key: &PublicKey) -> bool {
        self.is_converted() || self.is_by(key)
    }

    /// Whether it is signed by another key than this, which is its member's present one.
    pub fn is_under_an_old_key(&self, key: &PublicKey) -> bool {
        self.signer().is_some_and(|signer| signer != key)
    }

    fn is_converted(&self) -> bool {
        *self == Self::converted(self.position())
    }

    /// A thief's cursor may cover anything, so it must not displace one under the key that replaced the stolen one.
    fn replaces(&self, other: &Self) -> bool {
        other.signer().is_none_or(|signer| self.signer() == Some(signer)) && self.covers(other)
    }

    /// For messages. The default gives no bytes.
    pub fn to_bytes(&self) -> Vec<u8> {
        match &self.seal {
            Some((signer, signature)) => {
                [&[1], &signer.0[..], &signature.0, &self.cursor.to_bytes()].concat()
            }
            None if self.cursor == LogCursor::EMPTY => Vec::new(),
            None => [&[0], &self.cursor.to_bytes()[..]].concat(),
        }
    }

    /// It does not check the signature.
    pub fn from_bytes(bytes: &[u8]) -> Result<Self, InvalidCursor> {
        match bytes {
            [] => Ok(Self::default()),
            [0, cursor @ ..] => LogCursor::from_bytes(cursor).map(Self::unsigned),
            [1, rest @ ..] => {
                let (&signer, rest) = rest.split_first_chunk().ok_or(InvalidCursor)?;
                let (&signature, cursor) = rest.split_first_chunk().ok_or(InvalidCursor)?;
                let seal = Some((PublicKey(signer), Signature(signature)));
                Ok(Self { cursor: LogCursor::from_bytes(cursor)?, seal })
            }
            _ => Err(InvalidCursor),
        }
    }
}

impl Deref for SignedCursor {
    type Target = LogCursor;

    fn deref(&self) -> &LogCursor {
        &self.cursor
    }
}

fn statement(cursor: &LogCursor) -> Digest {
    Digest::of_json(&("tribunal cursor", Digest::of(&cursor.to_bytes())))
}

/// The union of some of one member's cursors. The bank cannot sign a union, so it keeps those that no other covers.
///
/// That is nearly always one. It is written as a plain integer if it is empty or only [`SignedCursor::converted`].
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "WrittenSet", from = "WrittenSet")]
pub struct CursorSet(Vec<SignedCursor>);

impl CursorSet {
    /// This bounds what a member can make the bank remember.
    pub const MAX_CURSORS: usize = 8;
    /// The most that [`Self::to_bytes`] gives.
    pub const MAX_BYTES: usize = Self::MAX_CURSORS * (2 + SignedCursor::MAX_BYTES);

    pub fn empty() -> &'static Self {
        static EMPTY: CursorSet = CursorSet(Vec::new());
        &EMPTY
    }

    pub fn converted(position: u64) -> Self {
        SignedCursor::converted(position).into()
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn iter(&self) -> impl Iterator<Item = &SignedCursor> + Clone {
        self.0.iter()
    }

    /// The highest position. It is for people, and for an erasure's bounds.
    pub fn position(&self) -> u64 {
        self.iter().map(|cursor| cursor.position()).max().unwrap_or(0)
    }

    /// Whether one of them covers this.
    pub fn covers(&self, cursor: &LogCursor) -> bool {
        *cursor == LogCursor::EMPTY || self.iter().any(|own| own.covers(cursor))
    }

    pub fn covers_all(&self, other: &Self) -> bool {
        other.iter().all(|cursor| self.covers(cursor))
    }

    pub fn is_covered_by(&self, cursor: &LogCursor) -> bool {
        self.iter().all(|own| cursor.covers(own))
    }

    /// Returns whether the cursor was news. A full set gives up its highest for it, since a cursor that has stayed
    /// uncovered for long may be the only trace of a loss.
    pub fn insert(&mut self, cursor: &SignedCursor) -> bool {
        if cursor.cursor == LogCursor::EMPTY || self.iter().any(|own| own.replaces(cursor)) {
            return false;
        }
        self.0.retain(|own| !cursor.replaces(own));
        self.0.truncate(Self::MAX_CURSORS - 1);
        self.0.push(cursor.clone());
        self.0.sort_by_cached_key(|it| (it.position(), it.to_bytes()));
        true
    }

    pub fn merge(&mut self, other: &Self) {
        other.iter().for_each(|cursor| _ = self.insert(cursor));
    }

    pub fn retain(&mut self, keep: impl FnMut(&SignedCursor) -> bool) {
        self.0.retain(keep);
    }

    /// For messages: each cursor after its length.
    pub fn to_bytes(&self) -> Vec<u8> {
        let each = self.iter().map(SignedCursor::to_bytes);
        each.flat_map(|bytes| (bytes.len() as u16).to_be_bytes().into_iter().chain(bytes)).collect()
    }

    /// It checks no signature.
    pub fn from_bytes(mut bytes: &[u8]) -> Result<Self, InvalidCursor> {
        let mut cursors = Vec::new();
        while !bytes.is_empty() && cursors.len() < Self::MAX_CURSORS {
            let (&length, rest) = bytes.split_first_chunk().ok_or(InvalidCursor)?;
            let (cursor, rest) =
                rest.split_at_checked(u16::from_be_bytes(length).into()).ok_or(InvalidCursor)?;
            cursors.push(SignedCursor::from_bytes(cursor)?);
            bytes = rest;
        }
        bytes.is_empty().then_some(Self(cursors)).ok_or(InvalidCursor)
    }
}

impl From<SignedCursor> for CursorSet {
    fn from(cursor: SignedCursor) -> Self {
        Self::from_iter([&cursor])
    }
}

impl<'a> FromIterator<&'a SignedCursor> for CursorSet {
    fn from_iter<I: IntoIterator<Item = &'a SignedCursor>>(cursors: I) -> Self {
        let mut set = Self::default();
        cursors.into_iter().for_each(|cursor| _ = set.insert(cursor));
        set
    }
}

#[derive(Serialize, Deserialize)]
#[serde(untagged, deny_unknown_fields)]
enum WrittenCursor {
    Signed { cursor: LogCursor, signer: PublicKey, signature: Signature },
    Unsigned(LogCursor),
}

impl From<SignedCursor> for WrittenCursor {
    fn from(SignedCursor { cursor, seal }: SignedCursor) -> Self {
        match seal {
            Some((signer, signature)) => Self::Signed { cursor, signer, signature },
            None => Self::Unsigned(cursor),
        }
    }
}

impl From<WrittenCursor> for SignedCursor {
    fn from(written: WrittenCursor) -> Self {
        match written {
            WrittenCursor::Signed { cursor, signer, signature } => {
                Self { cursor, seal: Some((signer, signature)) }
            }
            WrittenCursor::Unsigned(cursor) => Self::unsigned(cursor),
        }
    }
}

#[derive(Serialize, Deserialize)]
#[serde(untagged)]
enum WrittenSet {
    Converted(u64),
    Cursors(Vec<SignedCursor>),
}

impl From<CursorSet> for WrittenSet {
    fn from(set: CursorSet) -> Self {
        match &set.0[..] {
            [] => Self::Converted(0),
            [only] if only.is_converted() => Self::Converted(only.position()),
            _ => Self::Cursors(set.0),
        }
    }
}

impl From<WrittenSet> for CursorSet {
    fn from(written: WrittenSet) -> Self {
        match written {
            WrittenSet::Converted(position) => Self::converted(position),
            WrittenSet::Cursors(cursors) => Self(cursors),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{StreamId, StreamMark};

    fn secret(byte: u8) -> Secret {
        Secret::new([byte; 32])
    }

    /// Each item is a stream, and the number and position of its last batch.
    fn signed(marks: &[(u64, u64)], by: u8) -> SignedCursor {
        let mark = |&(random, at)| (StreamId { first_position: 1, random }, StreamMark::whole(at, at));
        SignedCursor::sign(LogCursor::new(marks.iter().map(mark), 0), &secret(by))
    }

    #[test]
    fn a_member_believes_only_what_its_present_key_has_signed() {
        let (key, cursor) = (PublicKey::of(&secret(1)), signed(&[(1, 5)], 1));
        let further = signed(&[(1, 6)], 2);
        let forged = SignedCursor { cursor: further.cursor.clone(), ..cursor.clone() };
        let bare = SignedCursor::unsigned(cursor.cursor.clone());
        let believed =
            [cursor, further, forged, bare, SignedCursor::converted(3)].map(|it| it.is_believed_by(&key));
        assert_eq!(believed, [true, false, false, false, true]);
    }

    #[test]
    fn a_set_keeps_what_nothing_covers_whatever_the_order_of_arrival() {
        let all =
            [SignedCursor::converted(0), signed(&[(1, 4)], 1), signed(&[(2, 9)], 1), signed(&[(1, 5)], 1)];
        let set = CursorSet::from_iter(&all);
        assert!(set.iter().eq([&all[3], &all[2]]));
        assert_eq!(set, all.iter().rev().collect());
        assert!(!set.is_covered_by(&all[2]) && set.is_covered_by(&signed(&[(1, 5), (2, 9)], 1)));
        assert_eq!(CursorSet::from_bytes(&set.to_bytes()), Ok(set.clone()));
        assert_eq!(serde_json::from_value::<CursorSet>(serde_json::json!(set)).unwrap(), set);
    }

    #[test]
    fn made_up_streams_neither_grow_a_set_nor_push_out_the_trace_of_a_loss() {
        let all = Vec::from_iter((1..100).map(|it| signed(&[(it, it)], 1)));
        let set = CursorSet::from_iter(&all);
        assert_eq!(set.iter().count(), CursorSet::MAX_CURSORS);
        assert!(set.covers(&all[0]) && set.covers(&all[98]));
        assert_eq!(CursorSet::from_bytes(&set.to_bytes().repeat(2)), Err(InvalidCursor));
    }

    #[test]
    fn a_cursor_under_a_stolen_key_displaces_none_under_the_new_one() {
        let (stolen, honest) = (signed(&[(1, 900)], 1), signed(&[(1, 5)], 2));
        for order in [[&stolen, &honest], [&honest, &stolen]] {
            assert!(CursorSet::from_iter(order).iter().any(|it| *it == honest));
        }
    }

    #[test]
    fn an_integer_position_keeps_its_bytes() {
        for text in ["0", "1207"] {
            assert_eq!(serde_json::json!(serde_json::from_str::<CursorSet>(text).unwrap()).to_string(), text);
            assert_eq!(
                serde_json::json!(serde_json::from_str::<SignedCursor>(text).unwrap()).to_string(),
                text
            );
        }
    }
}
