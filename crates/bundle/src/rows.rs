//! A seal's rows as the bank's store has them: [packed](crate::packed) shards, under an index.

use std::{ops::Range, sync::OnceLock};

use bytes::Bytes;
use charter::{Manifest, Row, Secret};
use cluster::shards::{Index, Source, Stored};
use safetensors::SafeTensors;

use crate::{
    BundleError, Subject,
    packed::Packed,
    seal::{Header, Prover},
};

/// A few bytes about every customer on the roster.
pub struct SealedRows {
    pub(crate) header: Header,
    /// The first row of each shard, and then the number of rows.
    starts: Vec<usize>,
    shards: Vec<Packed>,
    /// Shards for each row, in units of 2^-40.
    density: u64,
    /// It is made for the first receipt, so serving never pays for it.
    pub(crate) prover: OnceLock<Prover>,
}

/// A row's shard, and its place in that. All of a bundle's seals are cut alike, so it is found once for all of them.
#[derive(Clone, Copy)]
pub struct Place {
    shard: u32,
    row: u32,
}

impl SealedRows {
    /// From the bank's store. Each row must have `width` bytes.
    pub async fn load(
        source: &impl Source,
        manifest: &Manifest,
        subject: Subject,
        width: usize,
    ) -> Result<Self, BundleError> {
        let digest = subject.seal(manifest).ok_or(BundleError::Misshapen("seals"))?.embeddings;
        let folder = crate::folder(manifest.contents.run);
        let rows = match source.stored(&folder, digest).await? {
            Stored::Sharded(index) => Self::of_shards(&index, &source.join(&folder, &index).await?),
            Stored::Whole(file) => Self::of_release_4(&file),
        };
        let what = if subject.member().is_some() { "embeddings" } else { "alerts" };
        rows.filter(|it| it.shape() == [manifest.customers as usize, width])
            .ok_or(BundleError::Misshapen(what))
    }

    pub(crate) fn of_shards(index: &Index, joined: &Bytes) -> Option<Self> {
        let header = Header::from_bytes(&index.header)?;
        let shard = |(rows, bytes): (Range<usize>, _)| {
            Some((rows.len(), Packed::from_bytes(joined.slice(bytes), rows.len() * header.width)?))
        };
        let shards =
            index.row_ranges().into_iter().zip(index.byte_ranges()).map(shard).collect::<Option<_>>()?;
        Self::new(header, shards)
    }

    /// Earlier releases wrote one safetensors file, with a byte for each value.
    fn of_release_4(file: &Bytes) -> Option<Self> {
        let tensors = SafeTensors::deserialize(file).ok()?;
        let (values, cap) = (tensors.tensor("values").ok()?, tensors.tensor("cap").ok()?);
        let &[rows, width] = values.shape() else { return None };
        let salt_key = Secret::new(tensors.tensor("salt_key").ok()?.data().try_into().ok()?);
        let header = Header { width, salt_key, cap: file.slice_ref(cap.data()) };
        Self::new(header, vec![(rows, Packed::plain(file.slice_ref(values.data())))])
    }

    fn new(header: Header, shards: Vec<(usize, Packed)>) -> Option<Self> {
        let (mut starts, mut rows) = (vec![0], 0);
        for (height, _) in &shards {
            rows += height;
            starts.push(rows);
        }
        let density = ((shards.len() as u64) << 40).checked_div(rows as u64)?;
        let shards = shards.into_iter().map(|(_, shard)| shard).collect();
        Some(Self { header, starts, shards, density, prover: OnceLock::new() })
    }

    /// The number of rows, and of bytes in each.
    pub fn shape(&self) -> [usize; 2] {
        [self.starts[self.shards.len()], self.header.width]
    }

    /// Row by row.
    ///
    /// # Panics
    /// If there are not so many rows.
    pub fn values(&self, rows: Range<usize>) -> Vec<u8> {
        let width = self.header.width;
        let (mut values, mut row) = (vec![0; rows.len() * width], rows.start);
        while row < rows.end {
            let shard = self.shard_of(row);
            let end = rows.end.min(self.starts[shard + 1]);
            let place = &mut values[(row - rows.start) * width..(end - rows.start) * width];
            self.shards[shard].read((row - self.starts[shard]) * width, place);
            row = end;
        }
        values
    }

    /// `value` must have the width of a row.
    #[inline(always)]
    pub fn read(&self, at: Place, value: &mut [u8]) {
        self.shards[at.shard as usize].read(at.row as usize * self.header.width, value);
    }

    /// Begins to bring a row into the processor's cache.
    #[inline]
    pub(crate) fn prefetch(&self, at: Place) {
        self.shards[at.shard as usize].prefetch(at.row as usize * self.header.width);
    }

    /// `None` for a row beyond the roster.
    #[inline]
    pub fn place(&self, Row(row): Row) -> Option<Place> {
        let shard = ((row as usize) < self.shape()[0]).then(|| self.shard_of(row as usize))?;
        Some(Place { shard: shard as u32, row: row - self.starts[shard] as u32 })
    }

    pub(crate) fn is_cut_like(&self, other: &Self) -> bool {
        self.starts == other.starts
    }

    /// Shards are of nearly one size, so the first guess is seldom wrong.
    #[inline]
    fn shard_of(&self, row: usize) -> usize {
        let guess = ((row as u64 * self.density) >> 40) as usize;
        if (self.starts[guess]..self.starts[guess + 1]).contains(&row) {
            guess
        } else {
            self.starts.partition_point(|&start| start <= row) - 1
        }
    }
}
