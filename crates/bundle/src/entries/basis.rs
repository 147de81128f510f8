//! Ties a row's alerts to the embeddings that they were worked out from.
//!
//! Members sign embeddings and the bank signs alerts, each by itself. Without this tie, a receipt could show an
//! embedding that drew an alert beside the alerts from before it came, or from after it was taken back.

use std::collections::BTreeMap;

use charter::{Digest, MemberId, Row};

use crate::changes::Changes;

type ShortDigest = [u8; Basis::BYTES];

/// A digest of the embeddings that a row has in place of its sealed ones. It is signed together with the row's alerts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Basis(pub(crate) ShortDigest);

impl Basis {
    pub(crate) const BYTES: usize = 16;

    /// `changed` must be in the charter's order.
    pub(crate) fn of<'a>(changed: impl Iterator<Item = (MemberId, &'a [u8])>) -> Self {
        Self::of_digests(changed.map(|(member, embedding)| (member, short(Digest::of(embedding)))))
    }

    fn of_digests(changed: impl Iterator<Item = (MemberId, ShortDigest)>) -> Self {
        let mut hasher = blake3::Hasher::new_keyed(b"tribunal: basis of a row's alert");
        for (member, digest) in changed {
            hasher.update(&[member.0]).update(&digest);
        }
        Self(short(hasher.finalize().into()))
    }
}

/// What a coordinator keeps of one version's changes, so that it can give any row's [`Basis`].
#[derive(Default)]
pub struct Bases(BTreeMap<(Row, MemberId), ShortDigest>);

impl Bases {
    pub fn note(&mut self, member: MemberId, changes: &Changes) {
        for change in changes.iter() {
            match change.restores_the_seal() {
                true => self.0.remove(&(change.row, member)),
                false => self.0.insert((change.row, member), short(Digest::of(change.embedding))),
            };
        }
    }

    pub fn of(&self, row: Row) -> Basis {
        let changed = self.0.range((row, MemberId(0))..=(row, MemberId(u8::MAX)));
        Basis::of_digests(changed.map(|(&(_, member), &digest)| (member, digest)))
    }
}

fn short(digest: Digest) -> ShortDigest {
    std::array::from_fn(|at| digest.0[at])
}
