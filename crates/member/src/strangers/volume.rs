//! One object of rows in the order of their keys, of which any page can be read and checked alone.
//!
//! The head has the first key and the digest of each page. The pages follow. A row is its key and its packed cells, so
//! no size depends on anyone's cells.

use std::ops::Range;

use bytes::Bytes;
use charter::{CustomerKey, Digest, RunId};
use data::{Packing, SHARD_ROWS};
use serde::{Deserialize, Serialize};

/// With 400 columns, this makes a page about as large as a full volume's head: 32 KB.
const PAGE_ROWS: usize = 128;
const KEY_BYTES: usize = size_of::<CustomerKey>();
const HEAD_BYTES_PER_PAGE: usize = KEY_BYTES + size_of::<Digest>();

#[derive(Serialize, Deserialize)]
pub struct Volume {
    pub first: CustomerKey,
    rows: usize,
    /// Of the head, and so of everything.
    pub digest: Digest,
}

pub struct Page {
    pub first: CustomerKey,
    pub digest: Digest,
    pub range: Range<u64>,
}

impl Volume {
    /// There must be a row.
    pub fn write(keys: &[CustomerKey], cells: &[u8], packing: &Packing) -> (Self, Bytes) {
        let (rows, width) = (keys.len(), packing.columns());
        let (mut head, mut bytes) = (Vec::new(), vec![0; head_bytes(rows)]);
        bytes.reserve(rows * row_bytes(packing));
        for (page, keys) in keys.chunks(PAGE_ROWS).enumerate() {
            let start = bytes.len();
            for (at, key) in (page * PAGE_ROWS..).zip(keys) {
                write_row(key, &cells[at * width..][..width], packing, &mut bytes);
            }
            head.extend([keys[0].0, Digest::of(&bytes[start..]).0].as_flattened());
        }
        bytes[..head.len()].copy_from_slice(&head);
        (Self { first: keys[0], rows, digest: Digest::of(&head) }, bytes.into())
    }

    pub fn name(&self, run: RunId) -> String {
        format!("{}/{}", super::folder(run), self.digest)
    }

    pub fn head(&self) -> Range<u64> {
        0..head_bytes(self.rows) as u64
    }

    pub fn pages(&self, head: &[u8], packing: &Packing) -> Vec<Page> {
        let start = |page: usize| (head.len() + self.rows.min(page * PAGE_ROWS) * row_bytes(packing)) as u64;
        let page = |(at, &[first, digest]): (usize, &[_; 2])| Page {
            first: CustomerKey(first),
            digest: Digest(digest),
            range: start(at)..start(at + 1),
        };
        head.as_chunks().0.as_chunks().0.iter().enumerate().map(page).collect()
    }
}

/// Whether an object is a volume that matches its name in every byte. It needs neither the list nor the bins.
pub fn is_intact_volume(name: &str, bytes: &[u8]) -> bool {
    let ["sealed", _, "strangers", leaf] = Vec::from_iter(name.split('/'))[..] else { return false };
    let Ok(digest) = leaf.parse::<Digest>() else { return false };
    let splits = (1..=SHARD_ROWS.div_ceil(PAGE_ROWS)).rev();
    let mut splits = splits.filter_map(|pages| bytes.split_at_checked(pages * HEAD_BYTES_PER_PAGE));
    let Some((head, body)) = splits.find(|(head, _)| Digest::of(head) == digest) else { return false };
    let digests = || head.as_chunks().0.as_chunks().0.iter().map(|&[_, digest]| Digest(digest));
    // Only the last page can be short, which leaves few widths that a row can have.
    let sizes = (KEY_BYTES..).map(|row_bytes| PAGE_ROWS * row_bytes);
    let sizes = sizes.skip_while(|&size| body.len().div_ceil(size) > digests().len());
    let mut sizes = sizes.take_while(|&size| body.len().div_ceil(size) == digests().len());
    match digests().len() {
        1 => digests().eq([Digest::of(body)]),
        _ => sizes.any(|size| body.chunks(size).map(Digest::of).eq(digests())),
    }
}

pub fn write_row(key: &CustomerKey, cells: &[u8], packing: &Packing, page: &mut Vec<u8>) {
    page.extend(key.0);
    packing.pack_rows(cells, page).expect("the same bins made the cells and the packing");
}

/// Each with its cells still packed.
pub fn rows<'a>(page: &'a [u8], packing: &Packing) -> impl ExactSizeIterator<Item = (CustomerKey, &'a [u8])> {
    page.chunks_exact(row_bytes(packing)).map(|row| {
        let (&key, cells) = row.split_first_chunk().expect("a row begins with its key");
        (CustomerKey(key), cells)
    })
}

fn head_bytes(rows: usize) -> usize {
    rows.div_ceil(PAGE_ROWS) * HEAD_BYTES_PER_PAGE
}

fn row_bytes(packing: &Packing) -> usize {
    KEY_BYTES + packing.row_bytes()
}
