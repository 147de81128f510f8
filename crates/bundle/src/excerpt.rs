//! Proving that a few bytes belong to an object whose digest is signed. A BLAKE3 digest is the root
//! of a Merkle tree, and Bao's slices are paths in it.

use std::{
    io::{self, Cursor, Read},
    ops::Range,
    sync::OnceLock,
};

use bao::{decode::SliceDecoder, encode::SliceExtractor};
use bytes::Bytes;
use charter::Digest;

/// An object's tree. It is built when the first proof is wanted, so serving never pays for it.
#[derive(Default)]
pub struct Tree(OnceLock<Vec<u8>>);

impl Tree {
    /// `object` must be the same each time.
    pub fn prove(&self, object: &Bytes, range: Range<usize>) -> io::Result<Vec<u8>> {
        let tree = Cursor::new(self.0.get_or_init(|| bao::encode::outboard(object).0));
        let (start, bytes, mut proof) = (range.start as u64, range.len() as u64, Vec::new());
        SliceExtractor::new_outboard(Cursor::new(object), tree, start, bytes).read_to_end(&mut proof)?;
        // A slice begins with the length, which nothing in it vouches for.
        Ok(proof.split_off(size_of::<u64>()))
    }
}

/// The bytes in `range` of the object that has this digest and length, if the proof is of just those.
pub fn check((digest, bytes): (Digest, usize), range: Range<usize>, proof: &[u8]) -> Option<Vec<u8>> {
    let slice = [&(bytes as u64).to_le_bytes(), proof].concat();
    let mut decoder = SliceDecoder::new(&slice[..], &digest.0.into(), range.start as u64, range.len() as u64);
    let mut excerpt = Vec::new();
    decoder.read_to_end(&mut excerpt).ok()?;
    (excerpt.len() == range.len() && decoder.into_inner().is_empty()).then_some(excerpt)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_proof_holds_only_for_its_own_object_and_place() {
        let object: Bytes = (0..5000u32).flat_map(u32::to_le_bytes).collect();
        let digest = (Digest::of(&object), object.len());
        let proof = Tree::default().prove(&object, 4096..4128).unwrap();
        assert_eq!(check(digest, 4096..4128, &proof).unwrap(), object[4096..4128]);
        assert_eq!(check(digest, 8192..8224, &proof), None);
        assert_eq!(check((Digest::of(&object[1..]), object.len()), 4096..4128, &proof), None);
        assert_eq!(check(digest, 4096..4128, &[&proof[..], &[0]].concat()), None);
        for at in 0..proof.len() {
            let mut forged = proof.clone();
            forged[at] ^= 1;
            assert_eq!(check(digest, 4096..4128, &forged), None);
        }
    }
}
