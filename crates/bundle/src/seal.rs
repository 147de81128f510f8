//! Seals: a member's commitment to one embedding for each customer.
//!
//! A [`Seal`] commits to the same embeddings in two ways. One is the digest of the whole file, which a
//! gateway checks at the speed of memory. The other is the root of a Merkle tree, through which a
//! receipt proves one customer's embedding without showing anybody else's.
//!
//! The tree has three levels. A *leaf* is a salted hash of a customer and their embedding. A *page* is
//! 1,024 leaves end to end. The *cap* is the pages' digests end to end, and the root is the cap's digest.
//! Only the cap is stored, and a receipt computes the one page that it needs.
//!
//! The bank seals the alerts in the same way, so a receipt shows nobody else's alerts either.

use std::{io, ops::Range, sync::OnceLock};

use bytes::Bytes;
use charter::{Contents, Digest, Fingerprint, Manifest, MemberId, Row, Seal, Secret};
use cluster::store::Store;
use data::{DataError, Roster};
use rayon::prelude::*;
use safetensors::{Dtype, SafeTensors, tensor::TensorView};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;

use crate::{
    BundleError,
    excerpt::{self, Chunks, Tree},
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

    fn root(self, manifest: &Manifest) -> Option<Digest> {
        match self {
            Self::Embeddings(member) => manifest.seals.get(member.index()).map(|seal| seal.root),
            Self::Alerts => Some(manifest.alerts_root),
        }
    }
}

/// A few bytes about every customer on the roster, as a safetensors file in the bank's store.
pub struct SealedRows {
    file: Bytes,
    /// Row by row.
    pub(crate) values: Bytes,
    width: usize,
    salt_key: Secret,
    cap: Bytes,
    /// It is made for the first receipt, so serving never pays for it.
    prover: OnceLock<Prover>,
}

struct Prover {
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

impl SealedRows {
    /// A member and the bank each seal the member's embeddings, and the member signs only if both got the same seal.
    ///
    /// # Panics
    /// If `values` is not a whole number of bytes for each row of the roster.
    pub fn new(
        contents: &Contents,
        subject: Subject,
        roster: &Roster,
        salt_key: &Secret,
        values: &[u8],
    ) -> Self {
        let (leaves, width) = (Leaves::new(contents, subject), values.len() / roster.len());
        let digest =
            |(page, values)| Digest::of(&leaves.of(page * PAGE_ROWS, roster, salt_key, (values, width))).0;
        let cap: Vec<_> = values.par_chunks(PAGE_ROWS * width).enumerate().map(digest).collect();

        let tensors = [
            ("values", vec![roster.len(), width], values),
            ("salt_key", vec![HASH_BYTES], salt_key.expose()),
            ("cap", vec![cap.len(), HASH_BYTES], cap.as_flattened()),
        ];
        let views = tensors.map(|(name, shape, bytes)| {
            (name, TensorView::new(Dtype::U8, shape, bytes).expect("every row has a value"))
        });
        let file = safetensors::serialize(views, None).expect("the tensors are well formed");
        Self::from_bytes(file.into()).expect("it was just written")
    }

    /// Reads one member's embeddings from the bank's store.
    pub async fn load(store: &Store, manifest: &Manifest, member: MemberId) -> Result<Self, BundleError> {
        let seal = manifest.seals.get(member.index()).ok_or(BundleError::Misshapen("seals"))?;
        Ok(Self::from_bytes(store.load(&crate::folder(manifest.contents.run), seal.embeddings).await?)?)
    }

    pub(crate) fn from_bytes(file: Bytes) -> Result<Self, DataError> {
        let read = || {
            let tensors = SafeTensors::deserialize(&file).ok()?;
            let (values, cap) = (tensors.tensor("values").ok()?, tensors.tensor("cap").ok()?);
            Some(Self {
                width: *values.shape().get(1).filter(|&&width| width > 0)?,
                values: file.slice_ref(values.data()),
                salt_key: Secret::new(tensors.tensor("salt_key").ok()?.data().try_into().ok()?),
                cap: file.slice_ref(cap.data()),
                prover: OnceLock::new(),
                file: file.clone(),
            })
        };
        read()
            .ok_or_else(|| DataError::Damaged { what: "sealed rows", reason: "a tensor is malformed".into() })
    }

    pub fn to_bytes(&self) -> Bytes {
        self.file.clone()
    }

    /// Hashes the whole file.
    pub fn seal(&self) -> Seal {
        Seal { embeddings: Digest::of(&self.file), root: Digest::of(&self.cap) }
    }

    /// The number of rows, and of bytes in each.
    pub fn shape(&self) -> [usize; 2] {
        [self.values.len() / self.width, self.width]
    }

    /// Row by row.
    pub fn values(&self) -> &[u8] {
        &self.values
    }

    pub fn value(&self, row: Row) -> &[u8] {
        &self.values[row.0 as usize * self.width..][..self.width]
    }

    /// `contents` and `subject` must be those that it was sealed for.
    pub(crate) fn open(
        &self,
        contents: &Contents,
        subject: Subject,
        roster: &Roster,
        row: Row,
    ) -> io::Result<Opening> {
        let prover = self.prover.get_or_init(|| Prover {
            leaves: Leaves::new(contents, subject),
            cap: Tree::default(),
            pages: self.cap.chunks(HASH_BYTES).take(REMEMBERED_PAGES).map(|_| OnceLock::new()).collect(),
        });
        let leaves_around = |rows: usize| {
            let nth = row.0 as usize / rows;
            let values = self.values.chunks(rows * self.width).nth(nth).unwrap_or_default();
            prover.leaves.of(nth * rows, roster, &self.salt_key, (values, self.width))
        };
        let (page, slot) = place(row);
        let hash_page = || Chunks::of(&leaves_around(PAGE_ROWS));
        let prove = |page: &Chunks| page.prove(slot / CHUNK_ROWS, &leaves_around(CHUNK_ROWS));
        Ok(Opening {
            value: self.value(row).into(),
            salt: salts(&self.salt_key, row.0 as usize, 1)[0],
            page_proof: match prover.pages.get(page) {
                Some(remembered) => prove(remembered.get_or_init(hash_page)),
                None => prove(&hash_page()),
            },
            cap_proof: prover.cap.prove(&self.cap, hash_at(page))?,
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
        let cap = (subject.root(manifest)?, rows.div_ceil(PAGE_ROWS) * HASH_BYTES);
        let digest = Digest(excerpt::check(cap, hash_at(page), &self.cap_proof)?.try_into().ok()?);
        let leaves = (digest, PAGE_ROWS.min(rows - page * PAGE_ROWS) * HASH_BYTES);
        let sealed = excerpt::check(leaves, hash_at(slot), &self.page_proof)?;
        let leaf = Leaves::new(&manifest.contents, subject).leaf(customer, &self.salt, &self.value);
        (sealed == leaf).then_some(&self.value)
    }
}

/// Hashes the leaves of one seal on one version's contents. No leaf is valid under another.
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
        let mut hasher = blake3::Hasher::new_keyed(&self.key);
        hasher.update(&customer.0).update(salt).update(value).finalize().into()
    }

    /// End to end, for the rows from `first` on, whose `values` these are.
    fn of(
        &self,
        first: usize,
        roster: &Roster,
        salt_key: &Secret,
        (values, width): (&[u8], usize),
    ) -> Vec<u8> {
        let salts = salts(salt_key, first, values.len() / width);
        let rows = (first as u32..).map(Row).zip(values.chunks(width)).zip(salts);
        let leaves = rows.map(|((row, value), salt)| self.leaf(roster.fingerprint(row), &salt, value));
        leaves.collect::<Vec<_>>().into_flattened()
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

    const ROWS: u32 = 2 * PAGE_ROWS as u32 + 37;
    const MEMBER: Subject = Subject::Embeddings(MemberId(1));

    fn sealed() -> (Roster, SealedRows, Manifest) {
        let roster =
            Roster::for_inspection(&CustomerList::sorted((0..u64::from(ROWS)).map(CustomerId::from)))
                .unwrap();
        // Neighbours share their embeddings, as they often do with few levels.
        let values: Vec<u8> = (0..ROWS).flat_map(|row| [(row / 2) as u8; 7]).collect();
        let contents = Contents::default();
        let sealed = SealedRows::new(&contents, MEMBER, &roster, &Secret::new([7; 32]), &values);
        let (seal, alerts) = (sealed.seal(), Digest::default());
        let manifest =
            Manifest { contents, customers: ROWS, seals: vec![seal; 3], alerts, alerts_root: seal.root };
        (roster, sealed, manifest)
    }

    #[test]
    fn an_opening_proves_one_embedding_for_one_customer_member_and_version() {
        let (roster, sealed, manifest) = sealed();
        let later =
            Manifest { contents: Contents { run: RunId(2), ..Contents::default() }, ..manifest.clone() };
        for row in [0, 1023, 1024, ROWS - 2].map(Row) {
            let (customer, neighbour) = (roster.fingerprint(row), Row(row.0 ^ 1));
            let mut opening = sealed.open(&manifest.contents, MEMBER, &roster, row).unwrap();
            assert_eq!(opening.check(&manifest, MEMBER, customer, row), Some(sealed.value(row)));

            assert_eq!(opening.check(&manifest, MEMBER, roster.fingerprint(neighbour), row), None);
            assert_eq!(opening.check(&manifest, MEMBER, roster.fingerprint(neighbour), neighbour), None);
            for other in [Subject::Embeddings(MemberId(2)), Subject::Alerts] {
                assert_eq!(opening.check(&manifest, other, customer, row), None);
            }
            assert_eq!(opening.check(&later, MEMBER, customer, row), None);
            for beyond in [ROWS, 3 * PAGE_ROWS as u32, u32::MAX] {
                assert_eq!(opening.check(&manifest, MEMBER, customer, Row(beyond)), None);
            }
            opening.value[6] ^= 1;
            assert_eq!(opening.check(&manifest, MEMBER, customer, row), None);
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
