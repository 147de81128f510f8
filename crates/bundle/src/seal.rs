//! Seals: a member's commitment to one embedding for each customer.
//!
//! A [`Seal`] commits to the same embeddings in two ways. One is the digest over their shards, which a
//! gateway checks at the speed of memory. The other is the root of a Merkle tree, through which a
//! receipt proves one customer's embedding without showing anybody else's.
//!
//! The tree has three levels. A *leaf* is a salted hash of a customer and their embedding. A *page* is
//! 1,024 leaves end to end. The *cap* is the pages' digests end to end, and the root is the cap's digest.
//! Only the cap is stored, and a receipt computes the one page that it needs.
//!
//! The bank seals the alerts in the same way, so a receipt shows nobody else's alerts either.

use std::{io, ops::Range, sync::OnceLock};

use bytes::{Buf, Bytes};
use charter::{Contents, Digest, Fingerprint, Manifest, MemberId, Row, Seal, Secret, hash_each};
use cluster::shards::{Index, Shard};
use data::Roster;
use rayon::prelude::*;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::{
    SealedRows,
    excerpt::{self, Chunks, Tree},
    packed::pack,
};

const PAGE_ROWS: usize = 1024;
const HASH_BYTES: usize = 32;
/// A proof shows the leaves of so many rows.
const CHUNK_ROWS: usize = blake3::CHUNK_LEN / HASH_BYTES;
/// Each takes a kilobyte once a receipt has needed it, so receipts add at most 64 MiB to a seal.
const REMEMBERED_PAGES: usize = 1 << 16;

/// An embedding has so few possible values that, without a salt, whoever holds a receipt could
/// work out the neighbours' embeddings from their leaves.
pub(crate) type Salt = [u8; 16];

/// What the rows under a seal hold.
#[derive(Clone, Copy)]
pub enum Subject {
    Embeddings(MemberId),
    Alerts,
}

impl Subject {
    pub(crate) fn member(self) -> Option<MemberId> {
        match self {
            Self::Embeddings(member) => Some(member),
            Self::Alerts => None,
        }
    }

    pub(crate) fn seal(self, manifest: &Manifest) -> Option<Seal> {
        match self {
            Self::Embeddings(member) => manifest.seals.get(member.index()).copied(),
            Self::Alerts => Some(Seal { embeddings: manifest.alerts, root: manifest.alerts_root }),
        }
    }
}

/// Makes one seal, a shard at a time, in any order and on any machines. A member and the bank each seal the member's
/// embeddings, and the member signs only if both got the same seal.
#[derive(Clone, Serialize, Deserialize)]
pub struct Sealer {
    leaves: Leaves,
    salt_key: Secret,
    width: usize,
}

/// What a seal needs to know of one shard. Pages go by the roster's rows, so one may begin in one shard and end in another.
#[derive(Clone, Serialize, Deserialize)]
pub struct SealedShard {
    pub shard: Shard,
    /// The leaves that belong to a page which an earlier shard began.
    head: Vec<Digest>,
    /// The digests of the pages that lie wholly in this one.
    pages: Vec<Digest>,
    /// The leaves after those.
    tail: Vec<Digest>,
}

/// What a seal's index says of all its shards. The key also salts the index's digest, which members see.
pub(crate) struct Header {
    pub width: usize,
    pub salt_key: Secret,
    pub cap: Bytes,
}

pub(crate) struct Prover {
    leaves: Leaves,
    cap: Tree,
    pages: Vec<OnceLock<Chunks>>,
}

/// One customer's embedding or alerts, with the path to the root of their seal.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Opening {
    #[serde(with = "hex")]
    #[schemars(with = "String", pattern("^[0-9a-f]*$"))]
    value: Vec<u8>,
    #[serde(with = "hex")]
    #[schemars(with = "String", pattern("^[0-9a-f]*$"))]
    salt: Salt,
    /// From the leaf to its page's digest.
    #[serde(serialize_with = "quickly_in_hex", deserialize_with = "hex::deserialize")]
    #[schemars(with = "String", pattern("^[0-9a-f]*$"))]
    page_proof: Vec<u8>,
    /// From the page's digest to the root.
    #[serde(serialize_with = "quickly_in_hex", deserialize_with = "hex::deserialize")]
    #[schemars(with = "String", pattern("^[0-9a-f]*$"))]
    cap_proof: Vec<u8>,
}

/// These are most of a receipt. As a raw value, the digits are not searched one by one for any to escape.
fn quickly_in_hex<S: serde::Serializer>(bytes: &[u8], serializer: S) -> Result<S::Ok, S::Error> {
    let quoted = RawValue::from_string(["\"", &const_hex::encode(bytes), "\""].concat());
    quoted.map_err(serde::ser::Error::custom)?.serialize(serializer)
}

impl Sealer {
    /// `width` is the number of bytes in a row.
    pub fn new(contents: &Contents, subject: Subject, salt_key: &Secret, width: usize) -> Self {
        Self { leaves: Leaves::new(contents, subject), salt_key: salt_key.clone(), width }
    }

    /// Returns the file of the shard that begins at row `first`, which the bank saves in the bundle's folder.
    ///
    /// # Panics
    /// Unless there is a row of `values` for each customer.
    pub fn shard(&self, first: usize, customers: &[Fingerprint], values: &[u8]) -> (Bytes, SealedShard) {
        let (rows, width) = (customers.len(), self.width);
        assert_eq!(values.len(), rows * width);
        let leaves = |part: Range<usize>| {
            let values = (&values[part.start * width..part.end * width], width);
            self.leaves.of(first + part.start, &customers[part], &self.salt_key, values)
        };
        let loose = |part| leaves(part).as_chunks().0.iter().copied().map(Digest).collect();
        let head = rows.min(first.next_multiple_of(PAGE_ROWS) - first);
        let tail = rows - (rows - head) % PAGE_ROWS;
        let pages = self.pages(first + head, &customers[head..tail], &values[head * width..tail * width]);
        let file = pack(values);
        let shard = Shard::of(&file, rows);
        (file, SealedShard { shard, head: loose(0..head), pages, tail: loose(tail..rows) })
    }

    /// The digests of some pages, from the one that begins at row `first`. Only the roster's last may be short.
    pub fn pages(&self, first: usize, customers: &[Fingerprint], values: &[u8]) -> Vec<Digest> {
        assert_eq!(values.len(), customers.len() * self.width);
        let pages = customers.par_chunks(PAGE_ROWS).zip(values.par_chunks(PAGE_ROWS * self.width));
        let digest = |(at, (customers, values))| {
            Digest::of(&self.leaves.of(
                first + at * PAGE_ROWS,
                customers,
                &self.salt_key,
                (values, self.width),
            ))
        };
        pages.enumerate().map(digest).collect()
    }

    /// The seal that [`Self::finish`] gives, for a member, which keeps no files. It takes all of the roster's shards,
    /// values and [pages](Self::pages).
    pub fn whole(&self, shards: &[Range<usize>], values: &[u8], pages: &[Digest]) -> Seal {
        let shard = |rows: &Range<usize>| {
            Shard::of(&pack(&values[rows.start * self.width..rows.end * self.width]), rows.len())
        };
        let cap = Vec::from_iter(pages.iter().flat_map(|page| page.0));
        self.close(shards.par_iter().map(shard).collect(), &cap).1
    }

    /// Takes all the roster's shards, in order. The bank saves the index after their files.
    pub fn finish(&self, sealed: impl IntoIterator<Item = SealedShard>) -> (Index, Seal) {
        let (mut shards, mut cap, mut page) = (Vec::new(), Vec::new(), Vec::new());
        for SealedShard { shard, head, pages, tail } in sealed {
            shards.push(shard);
            page.extend(head.iter().flat_map(|leaf| leaf.0));
            if page.len() == PAGE_ROWS * HASH_BYTES {
                cap.extend(Digest::of(&std::mem::take(&mut page)).0);
            }
            cap.extend(pages.iter().flat_map(|page| page.0));
            page.extend(tail.iter().flat_map(|leaf| leaf.0));
        }
        if !page.is_empty() {
            cap.extend(Digest::of(&page).0);
        }
        self.close(shards, &cap)
    }

    fn close(&self, shards: Vec<Shard>, cap: &[u8]) -> (Index, Seal) {
        let header = [&(self.width as u32).to_le_bytes()[..], self.salt_key.expose(), cap].concat().into();
        let index = Index { header, shards };
        let seal = Seal { embeddings: index.digest(), root: Digest::of(cap) };
        (index, seal)
    }
}

impl Header {
    pub fn from_bytes(header: &Bytes) -> Option<Self> {
        let mut rest = &header[..];
        let width = rest.try_get_u32_le().ok()? as usize;
        let (salt_key, cap) = rest.split_first_chunk()?;
        Some(Self { width, salt_key: Secret::new(*salt_key), cap: header.slice_ref(cap) })
    }
}

impl SealedRows {
    /// `contents` and `subject` must be those that it was sealed for.
    pub(crate) fn open(
        &self,
        contents: &Contents,
        subject: Subject,
        roster: &Roster,
        row: Row,
    ) -> io::Result<Opening> {
        let Header { width, salt_key, cap } = &self.header;
        let prover = self.prover.get_or_init(|| Prover {
            leaves: Leaves::new(contents, subject),
            cap: Tree::default(),
            pages: cap.chunks(HASH_BYTES).take(REMEMBERED_PAGES).map(|_| OnceLock::new()).collect(),
        });
        let leaves_around = |rows: usize| {
            let first = row.0 as usize / rows * rows;
            let rows = first..roster.len().min(first + rows);
            prover.leaves.of(
                first,
                &roster.fingerprints()[rows.clone()],
                salt_key,
                (&self.values(rows), *width),
            )
        };
        let (page, slot) = place(row);
        let hash_page = || Chunks::of(&leaves_around(PAGE_ROWS));
        let prove = |page: &Chunks| page.prove(slot / CHUNK_ROWS, &leaves_around(CHUNK_ROWS));
        Ok(Opening {
            value: self.values(row.0 as usize..row.0 as usize + 1),
            salt: salts(salt_key, row.0 as usize, 1)[0],
            page_proof: match prover.pages.get(page) {
                Some(remembered) => prove(remembered.get_or_init(hash_page)),
                None => prove(&hash_page()),
            },
            cap_proof: prover.cap.prove(cap, hash_at(page))?,
        })
    }
}

impl Opening {
    /// The value, if it was sealed for this customer under this manifest.
    pub(crate) fn check(
        &self,
        manifest: &Manifest,
        subject: Subject,
        customer: Fingerprint,
        row: Row,
    ) -> Option<&[u8]> {
        let ((page, slot), rows) = (place(row), manifest.customers as usize);
        let cap = (subject.seal(manifest)?.root, rows.div_ceil(PAGE_ROWS) * HASH_BYTES);
        let digest = Digest(excerpt::check(cap, hash_at(page), &self.cap_proof)?.try_into().ok()?);
        let leaves = (digest, PAGE_ROWS.min(rows - page * PAGE_ROWS) * HASH_BYTES);
        let sealed = excerpt::check(leaves, hash_at(slot), &self.page_proof)?;
        let leaf = Leaves::new(&manifest.contents, subject).leaf(customer, &self.salt, &self.value);
        (sealed == leaf).then_some(&self.value)
    }
}

/// Hashes the leaves of one seal on one version's contents. No leaf is valid under another.
#[derive(Clone, Serialize, Deserialize)]
struct Leaves {
    key: [u8; 32],
}

impl Leaves {
    fn new(contents: &Contents, subject: Subject) -> Self {
        let contents = &contents.digest().0[..];
        let key = match subject {
            Subject::Embeddings(member) => {
                blake3::derive_key("tribunal seal leaf", &[contents, &[member.0]].concat())
            }
            Subject::Alerts => blake3::derive_key("tribunal alerts leaf", contents),
        };
        Self { key }
    }

    fn leaf(&self, customer: Fingerprint, salt: &Salt, value: &[u8]) -> [u8; HASH_BYTES] {
        blake3::keyed_hash(&self.key, &[&customer.0, salt, value].concat()).into()
    }

    /// End to end, for some rows of one page, from `first` on.
    fn of(
        &self,
        first: usize,
        customers: &[Fingerprint],
        salt_key: &Secret,
        (values, width): (&[u8], usize),
    ) -> Vec<u8> {
        let salts = salts(salt_key, first, values.len() / width);
        let rows = customers.iter().zip(&salts).zip(values.chunks(width));
        let mut leaves = Vec::with_capacity(customers.len());
        // Each is a [`Self::leaf`].
        let parts = rows.map(|((customer, salt), value)| [&customer.0[..], salt, value]);
        hash_each(Some(&self.key), parts, |leaf| leaves.push(leaf));
        leaves.into_flattened()
    }
}

/// For some rows of one page.
fn salts(salt_key: &Secret, first: usize, rows: usize) -> Vec<Salt> {
    let (mut salts, (page, slot)) = (vec![Salt::default(); rows], place(Row(first as u32)));
    let mut stream =
        blake3::Hasher::new_keyed(salt_key.expose()).update(&(page as u64).to_le_bytes()).finalize_xof();
    stream.set_position((slot * size_of::<Salt>()) as u64);
    stream.fill(salts.as_flattened_mut());
    salts
}

/// A row's page, and its place within the page.
fn place(row: Row) -> (usize, usize) {
    (row.0 as usize / PAGE_ROWS, row.0 as usize % PAGE_ROWS)
}

pub(crate) fn hash_at(index: usize) -> Range<usize> {
    index * HASH_BYTES..(index + 1) * HASH_BYTES
}

#[cfg(test)]
mod tests {
    use charter::{CustomerId, RunId};
    use data::CustomerList;

    use super::*;

    const ROWS: u32 = 5 * PAGE_ROWS as u32 + 37;
    const MEMBER: Subject = Subject::Embeddings(MemberId(1));

    /// Neighbours share their embeddings, as they often do with few levels.
    fn values() -> Vec<u8> {
        (0..ROWS).flat_map(|row| [(row / 2 % 15) as u8; 7]).collect()
    }

    fn sealer() -> Sealer {
        Sealer::new(&Contents::default(), MEMBER, &Secret::new([7; 32]), 7)
    }

    fn cut_at(roster: &Roster, cuts: &[usize]) -> (SealedRows, Seal) {
        let shard = |it: &[usize]| {
            sealer().shard(it[0], &roster.fingerprints()[it[0]..it[1]], &values()[it[0] * 7..it[1] * 7])
        };
        let (files, shards): (Vec<_>, Vec<_>) = cuts.windows(2).map(shard).unzip();
        let (index, seal) = sealer().finish(shards);
        (SealedRows::of_shards(&index, &files.concat().into()).unwrap(), seal)
    }

    fn sealed() -> (Roster, SealedRows, Manifest) {
        let roster =
            Roster::for_inspection(&CustomerList::sorted((0..u64::from(ROWS)).map(CustomerId::from)))
                .unwrap();
        let contents = Contents::default();
        let ((sealed, seal), alerts) = (cut_at(&roster, &[0, 2500, ROWS as usize]), Digest::default());
        let manifest =
            Manifest { contents, customers: ROWS, seals: vec![seal; 3], alerts, alerts_root: seal.root };
        (roster, sealed, manifest)
    }

    #[test]
    fn an_opening_proves_one_embedding_for_one_customer_member_and_version() {
        let (roster, sealed, manifest) = sealed();
        let later =
            Manifest { contents: Contents { run: RunId(2), ..Contents::default() }, ..manifest.clone() };
        for row in (0..ROWS - 1).step_by(97).chain([1023, 1024, ROWS - 2]).map(Row) {
            let (customer, neighbour) = (roster.fingerprint(row), Row(row.0 ^ 1));
            let mut opening = sealed.open(&manifest.contents, MEMBER, &roster, row).unwrap();
            assert_eq!(
                opening.check(&manifest, MEMBER, customer, row),
                Some(&values()[row.0 as usize * 7..][..7])
            );

            assert_eq!(opening.check(&manifest, MEMBER, roster.fingerprint(neighbour), row), None);
            assert_eq!(opening.check(&manifest, MEMBER, roster.fingerprint(neighbour), neighbour), None);
            for other in [Subject::Embeddings(MemberId(2)), Subject::Alerts] {
                assert_eq!(opening.check(&manifest, other, customer, row), None);
            }
            assert_eq!(opening.check(&later, MEMBER, customer, row), None);
            for beyond in [ROWS, 6 * PAGE_ROWS as u32, u32::MAX] {
                assert_eq!(opening.check(&manifest, MEMBER, customer, Row(beyond)), None);
            }
            opening.value[6] ^= 1;
            assert_eq!(opening.check(&manifest, MEMBER, customer, row), None);
        }
    }

    #[test]
    fn the_root_and_the_rows_are_the_same_however_the_roster_is_cut() {
        let ((roster, _, manifest), values, rows) = (sealed(), values(), ROWS as usize);
        for cuts in [&[0, rows][..], &[0, 0, 5, 9, 1024, 1024, 1030, 4096, 5130, rows, rows]] {
            let (sealed, seal) = cut_at(&roster, cuts);
            assert_eq!(seal.root, manifest.alerts_root);
            assert_eq!(sealed.values(3..rows), values[21..]);
            for (row, expected) in (0..).zip(values.chunks(7)) {
                let mut value = [0; 7];
                sealed.read(sealed.place(Row(row)).unwrap(), &mut value);
                assert_eq!(value, expected);
            }
        }
    }

    #[test]
    fn no_two_rows_share_a_salt() {
        let key = Secret::new([7; 32]);
        let all: std::collections::BTreeSet<_> =
            (0..3).flat_map(|page| salts(&key, page * PAGE_ROWS, PAGE_ROWS)).collect();
        assert_eq!(all.len(), 3 * PAGE_ROWS);
    }
}
