//! Seals: a member's commitment to one embedding for each customer.
//!
//! Sixteen neighbouring rows make a *page*, a small Merkle tree that the member keeps whole. The
//! pages' top hashes, end to end, are the *crown*, which gateways keep. The seal's root is the
//! crown's BLAKE3 digest, itself a Merkle root. So an opening needs a path of only four hashes.

use std::ops::Range;

use bytes::Bytes;
use charter::{Digest, Fingerprint, MemberId, Row, Secret};
use rayon::prelude::*;

const PAGE_HEIGHT: usize = 4;
const PAGE_ROWS: usize = 1 << PAGE_HEIGHT;
/// Without a salt, the bank could test guesses at an embedding that it has not been sent.
pub const SALT_BYTES: usize = 16;
const HASH_BYTES: usize = 32;

type Hash = [u8; HASH_BYTES];

/// Where things lie in a page: each row's salt and embedding, then the tree's nodes. Node 1 is the
/// top, which goes to the crown instead, and node `n` has children `2n` and `2n + 1`.
#[derive(Clone, Copy, Debug)]
pub struct Pages {
    pub embedding_bytes: usize,
}

impl Pages {
    fn page_bytes(self) -> usize {
        self.node_at(2 * PAGE_ROWS)
    }

    pub fn opening_bytes(self) -> usize {
        self.entry_bytes() + PAGE_HEIGHT * HASH_BYTES
    }

    /// Appends the opening of the `row`th row of `pages`, if they reach that far.
    pub fn open(self, pages: &[u8], row: usize, openings: &mut Vec<u8>) -> Option<()> {
        let page = pages.chunks_exact(self.page_bytes()).nth(row / PAGE_ROWS)?;
        let slot = row % PAGE_ROWS;
        openings.extend_from_slice(&page[slot * self.entry_bytes()..][..self.entry_bytes()]);
        for level in 0..PAGE_HEIGHT {
            let sibling = (PAGE_ROWS + slot) >> level ^ 1;
            openings.extend_from_slice(&page[self.node_at(sibling)..][..HASH_BYTES]);
        }
        Some(())
    }

    /// Every row's salt and embedding, which is all that it takes to compute the crown again.
    pub fn entries(self, pages: &[u8]) -> Vec<u8> {
        let pages = pages.chunks_exact(self.page_bytes());
        pages.map(|page| &page[..self.node_at(2)]).collect::<Vec<_>>().concat()
    }

    fn entry_bytes(self) -> usize {
        SALT_BYTES + self.embedding_bytes
    }

    fn node_at(self, node: usize) -> usize {
        PAGE_ROWS * self.entry_bytes() + (node - 2) * HASH_BYTES
    }
}

/// The hashing for one member's seal on one version's contents. Nothing carries over to another.
#[derive(Clone, Debug)]
pub struct Sealing {
    pages: Pages,
    leaf_key: Hash,
    node_key: Hash,
}

impl Sealing {
    pub fn new(contents: Digest, member: MemberId, embedding_bytes: usize) -> Self {
        let material = [&contents.0[..], &[member.0]].concat();
        Self {
            pages: Pages { embedding_bytes },
            leaf_key: blake3::derive_key("tribunal seal leaf", &material),
            node_key: blake3::derive_key("tribunal seal node", &material),
        }
    }

    /// Seals a stretch of the roster that starts on a page boundary. Returns its pages, and its
    /// part of the crown.
    pub fn seal(&self, secret: &Secret, customers: &[Fingerprint], embeddings: &[u8]) -> (Vec<u8>, Vec<u8>) {
        let salt_key = secret.derive("salts");
        let mut pages = vec![0; customers.len().div_ceil(PAGE_ROWS) * self.pages.page_bytes()];
        let crown: Vec<Hash> = pages
            .par_chunks_mut(self.pages.page_bytes())
            .zip(customers.par_chunks(PAGE_ROWS))
            .zip(embeddings.par_chunks(PAGE_ROWS * self.pages.embedding_bytes))
            .map(|((page, customers), embeddings)| self.fill(page, &salt_key, customers, embeddings))
            .collect();
        (pages, crown.into_flattened())
    }

    fn fill(&self, page: &mut [u8], salt_key: &Secret, customers: &[Fingerprint], embeddings: &[u8]) -> Hash {
        let mut salts = [[0; SALT_BYTES]; PAGE_ROWS];
        let mut hasher = blake3::Hasher::new_keyed(salt_key.expose());
        hasher.update(&self.leaf_key).update(&customers[0].0);
        hasher.finalize_xof().fill(salts.as_flattened_mut());

        let (entries, tree) = page.split_at_mut(self.pages.node_at(2));
        let rows =
            entries.chunks_mut(self.pages.entry_bytes()).zip(embeddings.chunks(self.pages.embedding_bytes));
        for (slot, (entry, embedding)) in rows.enumerate() {
            entry[..SALT_BYTES].copy_from_slice(&salts[slot]);
            entry[SALT_BYTES..].copy_from_slice(embedding);
        }
        let nodes = self.tree(customers.iter().copied(), entries);
        tree.copy_from_slice(nodes[2..].as_flattened());
        nodes[1]
    }

    fn tree(&self, customers: impl Iterator<Item = Fingerprint>, entries: &[u8]) -> [Hash; 2 * PAGE_ROWS] {
        // The last page's spare leaves stay zero, which no opening hashes to.
        let mut nodes = [Hash::default(); 2 * PAGE_ROWS];
        for (slot, (customer, entry)) in customers.zip(entries.chunks(self.pages.entry_bytes())).enumerate() {
            nodes[PAGE_ROWS + slot] = self.leaf(customer, entry);
        }
        for node in (1..PAGE_ROWS).rev() {
            nodes[node] = self.parent([nodes[2 * node], nodes[2 * node + 1]]);
        }
        nodes
    }

    /// The size of [`Pages::entries`] for a whole roster.
    pub fn entries_bytes(&self, rows: usize) -> usize {
        rows.next_multiple_of(PAGE_ROWS) * self.pages.entry_bytes()
    }

    /// Every row's embedding, if `entries` are exactly those that were sealed under `crown`.
    pub fn check_all(
        &self,
        crown: &[u8],
        rows: usize,
        customer: impl Fn(Row) -> Fingerprint + Sync,
        mut entries: Vec<u8>,
    ) -> Option<Vec<u8>> {
        let (entry_bytes, width) = (self.pages.entry_bytes(), self.pages.embedding_bytes);
        let matches = |(page, entries): (usize, &[u8])| {
            let customers = (page * PAGE_ROWS..rows).take(PAGE_ROWS).map(|row| customer(Row(row as u32)));
            crown.as_chunks().0.get(page) == Some(&self.tree(customers, entries)[1])
        };
        let sealed = entries.len() == self.entries_bytes(rows)
            && entries.par_chunks(PAGE_ROWS * entry_bytes).enumerate().all(matches);
        sealed.then(|| {
            for row in 0..rows {
                entries.copy_within(row * entry_bytes + SALT_BYTES..(row + 1) * entry_bytes, row * width);
            }
            entries.truncate(rows * width);
            entries.shrink_to_fit();
            entries
        })
    }

    /// The embedding in `opening`, if it is the one sealed for this customer.
    /// `top` is what the crown holds for the row's page.
    pub fn check<'a>(
        &self,
        top: &[u8],
        (customer, row): (Fingerprint, Row),
        opening: &'a [u8],
    ) -> Option<&'a [u8]> {
        if opening.len() != self.pages.opening_bytes() {
            return None;
        }
        let row = row.0 as usize;
        let (entry, path) = opening.split_at(self.pages.entry_bytes());
        let reached = path.as_chunks().0.iter().enumerate().fold(
            self.leaf(customer, entry),
            |hash, (level, &sibling)| {
                self.parent(if row >> level & 1 == 0 { [hash, sibling] } else { [sibling, hash] })
            },
        );
        (reached == top).then(|| &entry[SALT_BYTES..])
    }

    fn leaf(&self, customer: Fingerprint, entry: &[u8]) -> Hash {
        let mut hasher = blake3::Hasher::new_keyed(&self.leaf_key);
        hasher.update(&customer.0).update(entry).finalize().into()
    }

    fn parent(&self, children: [Hash; 2]) -> Hash {
        blake3::keyed_hash(&self.node_key, children.as_flattened()).into()
    }
}

pub fn crown_bytes(customers: usize) -> usize {
    customers.div_ceil(PAGE_ROWS) * HASH_BYTES
}

pub fn place_in_crown(row: Row) -> Range<usize> {
    let page = row.0 as usize / PAGE_ROWS;
    page * HASH_BYTES..(page + 1) * HASH_BYTES
}

/// One member's contributions to a batch. An embedding gets in only by passing its seal.
#[derive(Debug)]
pub struct Contributions {
    embeddings: Vec<u8>,
    /// For each row, the reply whose opening passed.
    sources: Vec<Option<usize>>,
    /// Kept for receipts, without a copy.
    replies: Vec<Bytes>,
    mismatched: bool,
}

impl Contributions {
    pub fn none(sealing: &Sealing, rows: usize) -> Self {
        Self {
            embeddings: vec![0; rows * sealing.pages.embedding_bytes],
            sources: vec![None; rows],
            replies: Vec::new(),
            mismatched: false,
        }
    }

    /// Takes from one embedder's reply whatever is still lacking and passes. Says if all are now in.
    pub fn admit(
        &mut self,
        sealing: &Sealing,
        crown: &[u8],
        asked: &[(Fingerprint, Row)],
        openings: Bytes,
    ) -> bool {
        let pages = sealing.pages;
        if openings.len() == asked.len() * pages.opening_bytes() {
            let places = self.embeddings.chunks_mut(pages.embedding_bytes).zip(&mut self.sources);
            for ((place, source), (&asked, opening)) in
                places.zip(asked.iter().zip(openings.chunks(pages.opening_bytes())))
            {
                if source.is_none()
                    && let Some(top) = crown.get(place_in_crown(asked.1))
                    && let Some(embedding) = sealing.check(top, asked, opening)
                {
                    place.copy_from_slice(embedding);
                    *source = Some(self.replies.len());
                }
            }
            self.replies.push(openings);
        }
        let complete = !self.sources.contains(&None);
        self.mismatched |= !complete;
        complete
    }

    pub fn has(&self, at: usize) -> bool {
        self.sources[at].is_some()
    }

    pub fn opening(&self, at: usize) -> Option<&[u8]> {
        let reply = &self.replies[self.sources[at]?];
        reply.chunks(reply.len() / self.sources.len()).nth(at)
    }

    pub fn embedding(&self, at: usize) -> Option<&[u8]> {
        self.embeddings.chunks(self.embeddings.len() / self.sources.len()).nth(at).filter(|_| self.has(at))
    }

    /// Whether any reply failed its seal, as opposed to not coming.
    pub fn mismatched(&self) -> bool {
        self.mismatched
    }

    /// Row by row, with zeros for those that are lacking.
    pub fn embeddings(&self) -> &[u8] {
        &self.embeddings
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ROWS: usize = 37;
    const WIDTH: usize = 28;

    fn sealing(contents: &[u8], member: u8) -> Sealing {
        Sealing::new(Digest::of(contents), MemberId(member), WIDTH)
    }

    fn asked(row: usize) -> (Fingerprint, Row) {
        (Fingerprint([row as u8; 16]), Row(row as u32))
    }

    /// Every row's opening, and the crown.
    fn sealed() -> (Vec<Vec<u8>>, Vec<u8>) {
        let customers: Vec<_> = (0..ROWS).map(|row| asked(row).0).collect();
        let embeddings: Vec<_> = (0..ROWS * WIDTH).map(|at| (at / WIDTH) as u8).collect();
        let sealing = sealing(b"v1", 2);
        let (pages, crown) = sealing.seal(&Secret::new([7; 32]), &customers, &embeddings);
        let open = |row| {
            let mut opening = Vec::new();
            sealing.pages.open(&pages, row, &mut opening).unwrap();
            opening
        };
        ((0..ROWS).map(open).collect(), crown)
    }

    fn passes(sealing: &Sealing, crown: &[u8], asked: (Fingerprint, Row), opening: &[u8]) -> bool {
        Contributions::none(sealing, 1).admit(sealing, crown, &[asked], opening.to_vec().into())
    }

    #[test]
    fn an_opening_passes_only_for_its_own_customer_member_and_contents() {
        let (openings, crown) = sealed();
        assert_eq!(crown.len(), crown_bytes(ROWS));
        for (row, opening) in openings.iter().enumerate() {
            for other in 0..ROWS {
                assert_eq!(passes(&sealing(b"v1", 2), &crown, asked(other), opening), other == row);
            }
            assert!(!passes(&sealing(b"v1", 2), &crown, (Fingerprint([99; 16]), asked(row).1), opening));
            assert!(!passes(&sealing(b"v1", 3), &crown, asked(row), opening));
            assert!(!passes(&sealing(b"v2", 2), &crown, asked(row), opening));
        }
    }

    #[test]
    fn no_bit_of_an_opening_can_change() {
        let (openings, crown) = sealed();
        for bit in 0..openings[20].len() * 8 {
            let mut forged = openings[20].clone();
            forged[bit / 8] ^= 1 << (bit % 8);
            assert!(!passes(&sealing(b"v1", 2), &crown, asked(20), &forged));
        }
        assert!(!passes(&sealing(b"v1", 2), &crown, asked(20), &openings[20][1..]));
    }

    #[test]
    fn a_second_reply_fills_what_the_first_got_wrong() {
        let ((openings, crown), sealing) = (sealed(), sealing(b"v1", 2));
        let batch = [asked(3), asked(36)];
        let mut contributions = Contributions::none(&sealing, 2);
        assert!(!contributions.admit(
            &sealing,
            &crown,
            &batch,
            [&openings[3][..], &openings[4]].concat().into()
        ));
        assert!(contributions.has(0) && !contributions.has(1) && contributions.mismatched());
        assert!(contributions.admit(
            &sealing,
            &crown,
            &batch,
            [&openings[4][..], &openings[36]].concat().into()
        ));
        assert_eq!(contributions.embeddings(), [[3; WIDTH], [36; WIDTH]].concat());
        assert_eq!([0, 1].map(|at| contributions.opening(at).unwrap()), [&openings[3], &openings[36]]);
    }

    #[test]
    fn only_the_sealed_entries_can_be_shown() {
        let customers: Vec<_> = (0..ROWS).map(|row| asked(row).0).collect();
        let embeddings: Vec<_> = (0..ROWS * WIDTH).map(|at| at as u8).collect();
        let sealing = sealing(b"v1", 2);
        let (pages, crown) = sealing.seal(&Secret::new([7; 32]), &customers, &embeddings);
        let show = |entries| sealing.check_all(&crown, ROWS, |row| customers[row.0 as usize], entries);
        let entries = sealing.pages.entries(&pages);
        assert_eq!(show(entries.clone()), Some(embeddings));
        assert_eq!(show(entries[..2 * PAGE_ROWS * sealing.pages.entry_bytes()].to_vec()), None);
        for at in 0..ROWS * sealing.pages.entry_bytes() {
            let mut forged = entries.clone();
            forged[at] ^= 1;
            assert_eq!(show(forged), None);
        }
    }
}
