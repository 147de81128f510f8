//! Proving that a few bytes belong to an object whose digest is signed. A BLAKE3 digest is the root
//! of a Merkle tree, and Bao's slices are paths in it.

use std::{
    io::{self, Cursor, Read},
    ops::Range,
    sync::OnceLock,
};

use bao::{decode::SliceDecoder, encode::SliceExtractor};
use blake3::{
    CHUNK_LEN,
    hazmat::{ChainingValue, HasherExt, Mode, merge_subtrees_non_root},
};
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

/// The hashes of a small object's chunks. With these, a proof needs only one chunk of the object.
pub struct Chunks(Box<[ChainingValue]>);

impl Chunks {
    pub fn of(object: &[u8]) -> Self {
        let hash = |(at, chunk)| blake3::Hasher::new().set_input_offset(at).update(chunk).finalize_non_root();
        Self((0..).step_by(CHUNK_LEN).zip(object.chunks(CHUNK_LEN)).map(hash).collect())
    }

    /// What [`Tree::prove`] gives for any bytes in the `nth` chunk: each pair of hashes on the way down, and the chunk.
    pub fn prove(&self, mut nth: usize, chunk: &[u8]) -> Vec<u8> {
        let (mut proof, mut below) = (Vec::with_capacity(2 * CHUNK_LEN), &self.0[..]);
        while let Some((left, right)) = halves(below) {
            proof.extend([merged(left), merged(right)].as_flattened());
            (below, nth) = if nth < left.len() { (left, nth) } else { (right, nth - left.len()) };
        }
        proof.extend(chunk);
        proof
    }
}

/// As BLAKE3 divides them, unless there is only one.
fn halves(chunks: &[ChainingValue]) -> Option<(&[ChainingValue], &[ChainingValue])> {
    (chunks.len() > 1).then(|| chunks.split_at(chunks.len().next_power_of_two() / 2))
}

fn merged(chunks: &[ChainingValue]) -> ChainingValue {
    let merge = |(left, right)| merge_subtrees_non_root(&merged(left), &merged(right), Mode::Hash);
    halves(chunks).map_or(chunks[0], merge)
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
    fn a_proof_from_one_chunk_is_the_same_as_from_the_whole_object() {
        for bytes in [32, 1024, 1056, 3072, 5152, 32 << 10] {
            let object: Bytes = (0..bytes / 4).flat_map(u32::to_le_bytes).collect();
            let (tree, chunks) = (Tree::default(), Chunks::of(&object));
            for (nth, chunk) in object.chunks(CHUNK_LEN).enumerate() {
                let at = nth * CHUNK_LEN;
                assert_eq!(chunks.prove(nth, chunk), tree.prove(&object, at..at + 32).unwrap());
            }
        }
    }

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
