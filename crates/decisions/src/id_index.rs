//! The index of IDs: for a run of one stream's decisions, where a `customer_id` or an `application_id` cannot be.
//!
//! The run is cut into 256 *slices*. An ID's hash picks a *page*, whose entries are two more bytes of a hash and the
//! number of a slice that has it. The file begins with its *head*: the stream's signature, and each page's end and
//! digest. So a look-up reads two small parts of it, and can trust both.
//!
//! An index only ever spares a search some files. Where one is absent, damaged or forged, they are all read.

use std::{collections::BTreeMap, ops::Range};

use anyhow::Result;
use charter::{Digest, Secret};
use cluster::store::{Store, StoreError};
use siphasher::sip::SipHasher13;

use crate::{
    Decision,
    file::File,
    segment::Contents,
    signing::{PROOF_BYTES, Proof},
    stream::Stream,
};

/// A run ends at this many decisions or files. Until then a search must read them.
const FULL: Size = Size { rows: 1 << 19, files: 256 };
/// Less than this is as quickly read as an index, and is not worth a name in the store.
const LEAST: Size = Size { rows: 1 << 14, files: 16 };
const SLICES: u64 = 1 << u8::BITS;
/// With two IDs each, one page in 32 names a slice in vain.
const PAGE_ROWS: u64 = 1024;
const ENTRY_BYTES: usize = 3;
/// A page's end, and its digest.
const LISTING_BYTES: usize = 4 + 32;

struct Size {
    rows: usize,
    files: usize,
}

/// Gathers the IDs of the segments that a node converts. A crash loses only the index of its last run.
#[derive(Default)]
pub struct Indexer(BTreeMap<Stream, Run>);

struct Run {
    secret: Secret,
    first: u64,
    files: usize,
    /// Of each decision's two IDs, or twice of its one.
    hashes: Vec<[u32; 2]>,
}

/// What follows from the name of an index.
struct Shape<'a> {
    stream: &'a Stream,
    rows: Range<u64>,
}

impl Indexer {
    /// Notes a segment that begins at `first`. Returns the indexes that are now complete, as a stream's last one is
    /// unless it `goes_on`.
    pub fn add(
        &mut self,
        stream: &Stream,
        first: u64,
        segment: &Contents,
        goes_on: bool,
    ) -> Result<Vec<File>> {
        let mut run = self.0.remove(stream);
        let broken = run.take_if(|run| run.first + run.hashes.len() as u64 != first);
        let begin = |secret| Run { secret, first, files: 0, hashes: Vec::new() };
        let mut run = run.or_else(|| segment.secret.clone().map(begin));
        if let Some(run) = &mut run {
            run.add(stream, segment)?;
        }
        self.0.extend(run.take_if(|run| goes_on && !run.reaches(FULL)).map(|run| (stream.clone(), run)));
        let ended = broken.into_iter().chain(run).filter(|run| run.reaches(LEAST));
        Ok(ended.filter(|run| !run.hashes.is_empty()).map(|run| run.index(stream)).collect())
    }
}

impl Run {
    fn add(&mut self, stream: &Stream, segment: &Contents) -> Result<()> {
        let hash = hasher(stream);
        for group in &segment.groups {
            let mut records = group.decisions;
            for _ in 0..group.rows {
                let (customer, application) = Decision::decode_ids(&mut records)?;
                let customer = hash(customer);
                self.hashes.push([customer, application.map_or(customer, &hash)]);
            }
        }
        self.files += 1;
        Ok(())
    }

    fn reaches(&self, size: Size) -> bool {
        self.hashes.len() >= size.rows || self.files >= size.files
    }

    fn index(&self, stream: &Stream) -> File {
        let shape = Shape { stream, rows: self.first..self.first + self.hashes.len() as u64 };
        let mut pages = vec![Vec::<[u8; ENTRY_BYTES]>::new(); shape.pages()];
        for (slice, hashes) in self.hashes.chunks(shape.slice_rows() as usize).enumerate() {
            for &hash in hashes.as_flattened() {
                let (page, [low, high]) = shape.place(hash);
                let entry = [low, high, slice as u8];
                if pages[page].last() != Some(&entry) {
                    pages[page].push(entry);
                }
            }
        }
        let (mut listings, mut body) = (Vec::new(), Vec::new());
        for page in pages {
            body.extend_from_slice(page.as_flattened());
            listings.extend((body.len() as u32).to_le_bytes());
            listings.extend(Digest::of(page.as_flattened()).0);
        }
        let proof = Proof::of(shape.statement(&listings), &self.secret).to_bytes();
        File::of_index(stream, shape.rows, [proof, listings, body].concat())
    }
}

impl Shape<'_> {
    fn pages(&self) -> usize {
        (self.rows.end - self.rows.start).div_ceil(PAGE_ROWS).min(1 << 16) as usize
    }

    fn slice_rows(&self) -> u64 {
        (self.rows.end - self.rows.start).div_ceil(SLICES)
    }

    /// The page, and the bytes that stand for the ID there.
    fn place(&self, hash: u32) -> (usize, [u8; 2]) {
        (((hash >> 16) as usize * self.pages()) >> 16, (hash as u16).to_le_bytes())
    }

    fn statement(&self, listings: &[u8]) -> Digest {
        Digest::of_json(&("index", self.stream, &self.rows, Digest::of(listings)))
    }

    /// Where a page lies after the head, and its digest, if the stream's key has signed the head.
    fn listing(&self, head: &[u8], page: usize) -> Option<(Range<u64>, Digest)> {
        let (proof, listings) = head.split_first_chunk()?;
        Proof::from_bytes(proof)?.holds(self.statement(listings), self.stream).then_some(())?;
        let listings = listings.as_chunks::<LISTING_BYTES>().0;
        let end = |page: usize| Some(u64::from(u32::from_le_bytes(*listings.get(page)?.first_chunk()?)));
        let start = page.checked_sub(1).map_or(Some(0), end)?;
        Some((start..end(page)?, Digest(*listings[page].last_chunk()?)))
    }
}

/// Clients never learn a stream's whole name, so they cannot choose IDs that collide.
fn hasher(stream: &Stream) -> impl Fn(&[u8]) -> u32 + use<> {
    let hasher = SipHasher13::new_with_key(&Digest::of_json(stream).0.as_chunks().0[0]);
    move |id| hasher.hash(id) as u32
}

/// The sequence numbers that cannot have this ID, by the index of these `rows`, which has this name.
pub async fn rule_out(
    store: &Store,
    stream: &Stream,
    (name, rows): (String, Range<u64>),
    id: &str,
) -> Result<Vec<Range<u64>>, StoreError> {
    let shape = Shape { stream, rows: rows.clone() };
    let (page, fingerprint) = shape.place(hasher(stream)(id.as_bytes()));
    let Some(page) = read_page(store, &name, &shape, page).await? else {
        tracing::warn!("the index {name} is damaged or forged, so its decisions are all read");
        return Ok(Vec::new());
    };
    let mut may_have = [false; SLICES as usize];
    for &[low, high, slice] in page.as_chunks().0 {
        may_have[usize::from(slice)] |= [low, high] == fingerprint;
    }
    let slices = rows.clone().step_by(shape.slice_rows() as usize).zip(may_have);
    let without = slices.filter(|&(_, may_have)| !may_have);
    Ok(without.map(|(start, _)| start..rows.end.min(start + shape.slice_rows())).collect())
}

async fn read_page(
    store: &Store,
    name: &str,
    shape: &Shape<'_>,
    page: usize,
) -> Result<Option<bytes::Bytes>, StoreError> {
    let head_bytes = (PROOF_BYTES + shape.pages() * LISTING_BYTES) as u64;
    let head = store.get_part(name, 0..head_bytes).await?.unwrap_or_default();
    let Some((place, digest)) = shape.listing(&head, page) else { return Ok(None) };
    let page = match place.is_empty() {
        true => Some(Default::default()),
        false => store.get_part(name, head_bytes + place.start..head_bytes + place.end).await?,
    };
    Ok(page.filter(|page| Digest::of(page) == digest))
}
