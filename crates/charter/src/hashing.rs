//! BLAKE3 for millions of short inputs, such as IDs and a seal's leaves.

/// Calls `show` with the [`blake3::hash`] of each input or, with a key, its [`blake3::keyed_hash`]. An input is its
/// parts, end to end.
#[inline]
pub fn hash_each<'a, const PARTS: usize>(
    key: Option<&[u8; 32]>,
    inputs: impl IntoIterator<Item = [&'a [u8]; PARTS]>,
    mut show: impl FnMut([u8; 32]),
) {
    let hash = |input: &[u8]| key.map_or_else(|| blake3::hash(input), |key| blake3::keyed_hash(key, input));
    let mut joined = Vec::new();
    for parts in inputs {
        if let [only] = parts[..] {
            show(hash(only).into());
        } else {
            joined.clear();
            parts.iter().for_each(|part| joined.extend_from_slice(part));
            show(hash(&joined).into());
        }
    }
}
