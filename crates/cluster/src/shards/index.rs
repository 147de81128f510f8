use std::ops::Range;

use bytes::{Buf, BufMut, Bytes};
use charter::Digest;
use serde::{Deserialize, Serialize};

/// No object that is stored whole begins so. As the length of a safetensors header it would be 6 EB.
const MAGIC: &[u8] = b"TRSHARDS";
const SHARD_BYTES: usize = size_of::<Digest>() + size_of::<u64>() + size_of::<u32>();

/// What an [`Index`] says of one shard.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Shard {
    pub digest: Digest,
    pub bytes: u64,
    pub rows: u32,
}

impl Shard {
    pub fn of(bytes: &[u8], rows: usize) -> Self {
        Self { digest: Digest::of(bytes), bytes: bytes.len() as u64, rows: rows as u32 }
    }
}

/// Lists an object's shards, in the order of their keys. Its own digest names the whole object.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Index {
    /// Whatever holds for all the shards, in the object's own format.
    pub header: Bytes,
    pub shards: Vec<Shard>,
}

impl Index {
    pub fn to_bytes(&self) -> Bytes {
        let mut file = MAGIC.to_vec();
        file.put_u32_le(self.shards.len() as u32);
        for shard in &self.shards {
            file.put_slice(&shard.digest.0);
            file.put_u64_le(shard.bytes);
            file.put_u32_le(shard.rows);
        }
        file.put_slice(&self.header);
        file.into()
    }

    /// `None` if the file is no index.
    pub fn from_bytes(file: &Bytes) -> Option<Self> {
        let mut rest = file.strip_prefix(MAGIC)?;
        let count = rest.try_get_u32_le().ok()? as usize;
        let (listed, header) = rest.split_at_checked(count.checked_mul(SHARD_BYTES)?)?;
        let shard = |mut entry: &[u8]| {
            let mut digest = Digest::default();
            entry.copy_to_slice(&mut digest.0);
            Shard { digest, bytes: entry.get_u64_le(), rows: entry.get_u32_le() }
        };
        let shards: Vec<_> = listed.chunks(SHARD_BYTES).map(shard).collect();
        shards.iter().try_fold(0usize, |sum, shard| sum.checked_add(shard.bytes.try_into().ok()?))?;
        Some(Self { header: file.slice_ref(header), shards })
    }

    pub fn digest(&self) -> Digest {
        Digest::of(&self.to_bytes())
    }

    pub fn rows(&self) -> usize {
        self.shards.iter().map(|shard| shard.rows as usize).sum()
    }

    /// Of all the shards together.
    pub fn bytes(&self) -> usize {
        self.shards.iter().map(|shard| shard.bytes as usize).sum()
    }

    /// Each shard's rows.
    pub fn row_ranges(&self) -> Vec<Range<usize>> {
        self.ranges(|shard| shard.rows as usize)
    }

    /// Where each shard lies, once they are laid end to end.
    pub fn byte_ranges(&self) -> Vec<Range<usize>> {
        self.ranges(|shard| shard.bytes as usize)
    }

    fn ranges(&self, length: fn(&Shard) -> usize) -> Vec<Range<usize>> {
        let next = |end: &mut usize, shard| Some(std::mem::replace(end, *end + length(shard))..*end);
        self.shards.iter().scan(0, next).collect()
    }
}
