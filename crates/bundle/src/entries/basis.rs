//! Ties a row's alerts to the embeddings that they were worked out from.
//!
//! Members sign embeddings and the bank signs alerts, each by itself. Without this tie, a receipt could show an
//! embedding that drew an alert beside the alerts from before it came, or from after it was taken back.

use charter::{Digest, MAX_MEMBERS, MemberId, Row};
use model::alerts::ShardedMap;
use rayon::prelude::*;

use crate::changes::{Change, Changes};

/// Fewer rows are not worth a second thread.
const ROWS_IN_A_SHARE: usize = 4096;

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
pub struct Bases([ShardedMap<Row, ShortDigest>; MAX_MEMBERS]);

impl Bases {
    pub fn note(&mut self, member: MemberId, changes: &Changes) {
        let digest =
            |it: Change| (it.row, (!it.restores_the_seal()).then(|| short(Digest::of(it.embedding))));
        let changes = Vec::from_iter(changes.iter()).into_par_iter().with_min_len(ROWS_IN_A_SHARE);
        self.0[member.index()].set_each(changes.map(digest).collect::<Vec<_>>());
    }

    pub fn of(&self, row: Row) -> Basis {
        let members = (0..).map(MemberId).zip(&self.0);
        Basis::of_digests(members.filter_map(|(member, digests)| Some((member, *digests.get(&row)?))))
    }
}

fn short(digest: Digest) -> ShortDigest {
    std::array::from_fn(|at| digest.0[at])
}
