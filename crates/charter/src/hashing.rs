//! BLAKE3 for millions of short inputs, such as IDs and a seal's leaves.
//!
//! The library hashes many inputs side by side only if they are whole blocks, which these are not. Its plain function
//! copies an input into a block and loads it at once, and that load waits until the hash before it has ended. So here each
//! block is laid out a few turns before the library's compression function gets it, and its hash is read a few turns after.
//! That function is one long chain, and the processor does the rest meanwhile. See `journal/a-cheaper-night.md`.

use blake3::{BLOCK_LEN, platform::Platform};

const LAG: usize = 4;
const RING: usize = 4 * LAG;
/// From the specification: the key of the unkeyed hash, the flags of a block that is a whole input, and a keyed hash's.
const IV: [u32; 8] =
    [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19];
const ONLY_BLOCK: u8 = 0b1011;
const KEYED: u8 = 0b1_0000;

/// Shows [`blake3::hash`] of each input in turn or, with a key, [`blake3::keyed_hash`]. An input is its parts, end to end.
#[inline]
pub fn hash_each<'a, const PARTS: usize>(
    key: Option<&[u8; 32]>,
    inputs: impl IntoIterator<Item = [&'a [u8]; PARTS]>,
    mut show: impl FnMut([u8; 32]),
) {
    let words = |bytes: &[u8; 32]| std::array::from_fn(|at| u32::from_le_bytes(bytes.as_chunks().0[at]));
    let (first, flags) = key.map_or((IV, ONLY_BLOCK), |key| (words(key), ONLY_BLOCK | KEYED));
    let (platform, mut inputs) = (Platform::detect(), inputs.into_iter().fuse());
    // One that is longer than a block has no length here, and its hash as its state.
    let (mut blocks, mut states, mut lengths) = ([[0; BLOCK_LEN]; RING], [first; RING], [None; RING]);
    let (mut count, mut long) = (0, Vec::new());
    for turn in 0usize.. {
        if let Some(parts) = inputs.next() {
            let (at, length) = (turn % RING, parts.iter().map(|part| part.len()).sum::<usize>());
            (blocks[at], states[at], count) = ([0; BLOCK_LEN], first, count + 1);
            lengths[at] = (length <= BLOCK_LEN).then_some(length as u8);
            if length <= BLOCK_LEN {
                let mut end = 0;
                for part in parts {
                    blocks[at][end..][..part.len()].copy_from_slice(part);
                    end += part.len();
                }
            } else {
                long.clear();
                parts.iter().for_each(|part| long.extend_from_slice(part));
                let hash = key.map_or_else(|| blake3::hash(&long), |key| blake3::keyed_hash(key, &long));
                states[at] = words(hash.as_bytes());
            }
        }
        if let Some(at) = turn.checked_sub(LAG).filter(|&it| it < count).map(|it| it % RING)
            && let Some(length) = lengths[at]
        {
            platform.compress_in_place(&mut states[at], &blocks[at], length, 0, flags);
        }
        match turn.checked_sub(2 * LAG) {
            Some(done) if done == count => return,
            Some(done) => {
                let mut state = states[done % RING];
                state.iter_mut().for_each(|word| *word = word.to_le());
                show(bytemuck::cast(state));
            }
            None => {}
        }
    }
}

#[test]
fn every_length_and_count_gives_what_the_library_does() {
    let (key, bytes) = (blake3::hash(b"key").into(), Vec::from_iter(1..=200));
    for count in (0..2 * RING).chain([200]) {
        let inputs = (0..count).map(|at| &bytes[..at * 7 % 200]);
        let (mut plain, mut keyed) = (Vec::new(), Vec::new());
        hash_each(None, inputs.clone().map(|it| [it]), |hash| plain.push(hash));
        hash_each(Some(&key), inputs.clone().map(|it| [&it[..it.len() / 3], &it[it.len() / 3..]]), |hash| {
            keyed.push(hash)
        });
        assert!(inputs.clone().map(blake3::hash).eq(plain));
        assert!(inputs.map(|it| blake3::keyed_hash(&key, it)).eq(keyed));
    }
}
