//! A table's digest, which is taken from the bytes as they are read for their rows, on whichever machine that is.
//!
//! It covers a digest of each piece of each file. Stretches do not end where pieces do. But BLAKE3 is a tree, so each
//! stretch hashes its own leaves, and any piece whose leaves are all known need not be read again.

use std::{collections::BTreeSet, ops::Range};

use blake3::{
    Hasher,
    hazmat::{ChainingValue, HasherExt, Mode, merge_subtrees_non_root, merge_subtrees_root},
};
use charter::Digest;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};

use super::{Source, first_error};
use crate::{DataError, Problem};

/// Earlier releases have stored digests, so this cannot change.
const PIECE_BYTES: u64 = 8 << 20;
pub(super) const LEAF_BYTES: u64 = 64 << 10;

/// The hashes of some consecutive leaves of a file.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Leaves {
    file: usize,
    first: usize,
    hashes: Vec<Digest>,
}

impl Source {
    /// A digest of its files' bytes, and of their names within its folder, which a copy shares.
    pub fn digest(&self) -> Result<Digest, DataError> {
        self.digest_from(&[])
    }

    /// A digest of its files' bytes alone, whatever they are called. It is known once [`Self::digest`] has been taken.
    pub fn nameless_digest(&self) -> Option<Digest> {
        self.nameless_digest.get().copied()
    }

    /// The table's [digest](Self::digest), reading only what these leaves do not cover.
    pub(crate) fn digest_from(&self, known: &[Leaves]) -> Result<Digest, DataError> {
        let mut leaves = Vec::from_iter(self.files.iter().map(|it| vec![None; leaves_of(&(0..it.len)).end]));
        for Leaves { file, first, hashes } in known {
            leaves[*file][*first..].iter_mut().zip(hashes).for_each(|(leaf, hash)| *leaf = Some(hash.0));
        }
        let files = self.files.iter().zip(&leaves);
        let pieces = files.flat_map(|file| cut(0..file.0.len, PIECE_BYTES).map(move |piece| (file, piece)));
        let digests = Vec::from_iter(pieces).into_par_iter().map(|((file, leaves), piece)| {
            let digest = match leaves[leaves_of(&piece)].iter().copied().collect::<Option<Vec<_>>>() {
                Some(leaves) => Digest(join(&leaves, true)),
                None => Digest::of(&self.storage.read(file, piece)?),
            };
            Ok::<_, Problem>((&file.name, digest))
        });
        let pieces = self.unless_changed(first_error(digests).map_err(|it| self.error(it)))?;
        let nameless = BTreeSet::from_iter(pieces.iter().map(|(_, digest)| digest));
        self.nameless_digest.get_or_init(|| Digest::of_json(&nameless));
        Ok(Digest::of_json(&pieces))
    }

    /// `bytes` must be whole leaves, of which a file's last may be short.
    pub(super) fn hash(&self, file: usize, start: u64, bytes: &[u8]) -> Leaves {
        let hash = |(start, leaf): (u64, &[u8])| match start % PIECE_BYTES {
            // The only leaf of a piece is its root.
            0 if self.files[file].len - start <= LEAF_BYTES => Digest::of(leaf),
            within => Digest(Hasher::new().set_input_offset(within).update(leaf).finalize_non_root()),
        };
        let leaves = (start..).step_by(LEAF_BYTES as usize).zip(bytes.chunks(LEAF_BYTES as usize));
        Leaves { file, first: (start / LEAF_BYTES) as usize, hashes: leaves.map(hash).collect() }
    }
}

fn join(leaves: &[ChainingValue], is_root: bool) -> ChainingValue {
    if let [only] = leaves {
        return *only;
    }
    let (left, right) = leaves.split_at(leaves.len().next_power_of_two() / 2);
    let (left, right) = (join(left, false), join(right, false));
    match is_root {
        true => merge_subtrees_root(&left, &right, Mode::Hash).into(),
        false => merge_subtrees_non_root(&left, &right, Mode::Hash),
    }
}

/// Those that hold any of these bytes.
pub(super) fn leaves_of(bytes: &Range<u64>) -> Range<usize> {
    (bytes.start / LEAF_BYTES) as usize..bytes.end.div_ceil(LEAF_BYTES) as usize
}

pub(super) fn cut(bytes: Range<u64>, most: u64) -> impl Iterator<Item = Range<u64>> {
    bytes.clone().step_by(most as usize).map(move |start| start..bytes.end.min(start + most))
}
