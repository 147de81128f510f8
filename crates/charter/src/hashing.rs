//! BLAKE3 for millions of short inputs, such as IDs and a seal's leaves.
//!
//! The library hashes many inputs side by side only if they are whole blocks, which these are not. Its plain function
//! copies an input into a block and loads it at once, and that load waits until the hash before it has ended. So a batch of
//! blocks is laid out first, and then given to the library's compression function. See `journal/a-cheaper-night.md`.

use blake3::{BLOCK_LEN, platform::Platform};

const BATCH: usize = 32;
/// From the specification: the key of the unkeyed hash, the flags of a block that is a whole input, and a keyed hash's.
const IV: [u32; 8] =
    [0x6A09E667, 0xBB67AE85, 0x3C6EF372, 0xA54FF53A, 0x510E527F, 0x9B05688C, 0x1F83D9AB, 0x5BE0CD19];
const ONLY_BLOCK: u8 = 0b1011;
const KEYED: u8 = 0b1_0000;

/// [`blake3::hash`] of each input or, with a key, [`blake3::keyed_hash`].
pub fn hash_each(
    key: Option<&[u8; 32]>,
    inputs: impl IntoIterator<Item: AsRef<[u8]>>,
    mut take: impl FnMut(&[[u8; 32]]),
) {
    let (words, flags) = match key {
        Some(key) => {
            (std::array::from_fn(|at| u32::from_le_bytes(key.as_chunks().0[at])), ONLY_BLOCK | KEYED)
        }
        None => (IV, ONLY_BLOCK),
    };
    let (platform, mut inputs) = (Platform::detect(), inputs.into_iter());
    loop {
        let (mut blocks, mut states) = ([[0; BLOCK_LEN]; BATCH], [words; BATCH]);
        let (mut lengths, mut hashes, mut count) = ([None; BATCH], [[0; 32]; BATCH], 0);
        for input in inputs.by_ref().take(BATCH) {
            let input = input.as_ref();
            match (blocks[count].get_mut(..input.len()), key) {
                (Some(block), _) => {
                    block.copy_from_slice(input);
                    lengths[count] = Some(input.len() as u8);
                }
                (None, Some(key)) => hashes[count] = blake3::keyed_hash(key, input).into(),
                (None, None) => hashes[count] = blake3::hash(input).into(),
            }
            count += 1;
        }
        let short = || (0..count).filter_map(|at| Some((at, lengths[at]?)));
        short().for_each(|(at, length)| {
            platform.compress_in_place(&mut states[at], &blocks[at], length, 0, flags)
        });
        states.as_flattened_mut().iter_mut().for_each(|word| *word = word.to_le());
        short().for_each(|(at, _)| hashes[at] = bytemuck::cast(states[at]));
        take(&hashes[..count]);
        if count < BATCH {
            return;
        }
    }
}

#[test]
fn every_length_and_count_gives_what_the_library_does() {
    let (key, bytes) = (blake3::hash(b"key").into(), Vec::from_iter(1..=200));
    for count in [0, 1, BATCH - 1, BATCH, BATCH + 1, 200] {
        let inputs = (0..count).map(|at| &bytes[..at * 7 % 200]);
        let (mut plain, mut keyed) = (Vec::new(), Vec::new());
        hash_each(None, inputs.clone(), |hashes| plain.extend_from_slice(hashes));
        hash_each(Some(&key), inputs.clone(), |hashes| keyed.extend_from_slice(hashes));
        assert!(inputs.clone().map(blake3::hash).eq(plain));
        assert!(inputs.map(|it| blake3::keyed_hash(&key, it)).eq(keyed));
    }
}
