//! Changes: one member's signed embeddings of the rows that it has updated since a version was sealed.
//!
//! As in a seal, the signature covers a salted leaf for each row, which binds the embedding to its customer.
//! So a receipt can prove one customer's change without showing anybody else's.

use std::{io, ops::Deref};

use bytes::Bytes;
use charter::{
    ChangesStatement, Cursor, Digest, ErasedAfter, ErasurePositions, Fingerprint, MemberId, PublicKey,
    RosterChange, Row, Secret, Signature, Version,
};
use cluster::wire;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    excerpt::{self, Tree},
    seal::{Salt, hash_at},
};

/// The most rows in one member's changes, and the most roster changes.
pub const MAX_ROWS: usize = 65_536;

/// A changed row whose embedding is this byte throughout is *withheld*: the version cannot read the member's latest row,
/// so the member counts as missing for that customer. No tower gives this byte, which lies below the lowest level.
pub const WITHHELD: u8 = i8::MIN as u8;

pub fn is_withheld(embedding: &[u8]) -> bool {
    embedding.iter().all(|&byte| byte == WITHHELD)
}

/// The furthest position that a member may claim for its log, and that its log skips to on a coordinator's word. So
/// whatever a thief of its key has claimed, the log can get there and go on.
///
/// A fixed bound would leave no room beyond itself. This one gains a million positions a second, which no log does.
/// Honest logs stay far below its least value, so no clock matters to them.
pub fn furthest_position() -> u64 {
    (cluster::clock::unix_us().max(0) as u64).max(1 << 48)
}

/// The rows and roster changes that take one member from the cursor `since` to `until`, under one version.
#[derive(Clone, Debug)]
pub struct Changes {
    pub version: Version,
    pub since: Cursor,
    pub until: Cursor,
    /// Only the bank makes these. They apply before the rows do.
    pub roster_changes: Vec<RosterChange>,
    pub positions_before: PositionsBefore,
    /// In rising order.
    pub rows: Vec<Row>,
    /// One embedding for each of `rows`, end to end.
    pub embeddings: Bytes,
    /// For each row, whether the member holds a record of the customer.
    pub records: Vec<bool>,
    pub salt_key: Secret,
}

/// For each of a list of roster changes, how far each member's log had come before that customer's latest erasure was
/// acknowledged. An addition has this too, since the version that adds a customer again need not have erased them.
///
/// Neighbours mostly agree, so each item is the place of a change, and the version and positions that hold from there on.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct PositionsBefore(Vec<(usize, ErasurePositions)>);

impl PositionsBefore {
    /// Gives the positions for the change at this place. Places must come in rising order.
    pub fn push(&mut self, place: usize, positions: ErasurePositions) {
        if self.0.last().map_or(&ErasurePositions::default(), |(_, last)| last) != &positions {
            self.0.push((place, positions));
        }
    }

    /// Adds those of further changes, which begin at this place.
    pub fn extend(&mut self, first: usize, changes: &Changes) {
        let runs = &changes.positions_before.0;
        if !changes.roster_changes.is_empty() && runs.first().is_none_or(|&(place, _)| place > 0) {
            self.push(first, ErasurePositions::default());
        }
        runs.iter().for_each(|(place, positions)| self.push(first + place, positions.clone()));
    }

    /// It is the default if the customer was never erased, or if no position is known.
    pub fn of(&self, place: usize, member: MemberId) -> ErasedAfter {
        self.of_each(place).nth(member.index()).unwrap_or_default()
    }

    pub fn of_each(&self, place: usize) -> impl Iterator<Item = ErasedAfter> {
        let run = self.0[..self.0.partition_point(|&(first, _)| first <= place)].last();
        run.into_iter().flat_map(|(_, positions)| positions.of_each())
    }

    /// Each item is its place, its version, 1 if it is a repair's, the number of its positions, and those. All are 8
    /// bytes, little-endian.
    fn to_bytes(&self) -> Vec<u8> {
        let numbers =
            self.0.iter().flat_map(|(place, ErasurePositions { positions, version, is_repaired })| {
                let header = [*place as u64, version.0, u64::from(*is_repaired), positions.len() as u64];
                header.into_iter().chain(positions.iter().copied())
            });
        numbers.flat_map(u64::to_le_bytes).collect()
    }

    fn parse(bytes: &[u8], changes: usize) -> Option<Self> {
        let (mut numbers, []) = bytes.as_chunks::<8>() else { return None };
        let (mut runs, mut least) = (Vec::new(), 0);
        while let Some((header, rest)) = numbers.split_first_chunk::<4>() {
            let [place, version, repairs, count] = header.map(u64::from_le_bytes);
            let (place, version, is_repaired) = (place as usize, Version(version), repairs == 1);
            let is_sound = (least..changes).contains(&place) && repairs <= 1;
            let (positions, rest) = rest.split_at_checked(count as usize).filter(|_| is_sound)?;
            let positions = positions.iter().copied().map(u64::from_le_bytes).collect();
            runs.push((place, ErasurePositions { positions, version, is_repaired }));
            (numbers, least) = (rest, place + 1);
        }
        numbers.is_empty().then_some(Self(runs))
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change<'a> {
    pub row: Row,
    pub embedding: &'a [u8],
    pub has_record: bool,
}

/// Changes as they are sent and stored. Nothing in them has been checked.
#[derive(Clone, Debug)]
pub struct SignedChanges {
    pub changes: Changes,
    pub signature: Signature,
}

/// [`SignedChanges::verify`] is the only way to get these, and only these may be applied.
#[derive(Clone, Debug)]
pub struct VerifiedChanges {
    signed: SignedChanges,
    statement: ChangesStatement,
}

/// Who must have signed some changes, and for which version.
#[derive(Clone, Copy)]
pub struct Author<'a> {
    pub version: Version,
    /// The digest of the version's manifest.
    pub manifest: Digest,
    pub key: &'a PublicKey,
    pub is_bank: bool,
    pub embedding_bytes: usize,
}

/// Why changes were refused. Each message is printed after the member's name.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum BadChanges {
    #[error("sent malformed changes: {0}")]
    Malformed(String),
    #[error("sent changes for another version")]
    OtherVersion,
    #[error("sent changes that do not move its cursor forward")]
    NotForward,
    #[error("sent roster changes that it may not make, or that do not match its cursor")]
    RosterChanges,
    #[error("sent a row that is not on the roster")]
    UnknownRow,
    #[error("sent changes without a valid signature")]
    Unsigned,
}

/// Gives the fingerprint of the customer at any row of a version, even one that was added or erased.
pub trait Customers: Fn(Row) -> Option<Fingerprint> {}

impl<F: Fn(Row) -> Option<Fingerprint>> Customers for F {}

impl Changes {
    pub fn iter(&self) -> impl Iterator<Item = Change<'_>> {
        let width = self.embeddings.len().checked_div(self.rows.len()).unwrap_or(0).max(1);
        let parts = self.rows.iter().zip(self.embeddings.chunks_exact(width)).zip(&self.records);
        parts.map(|((&row, embedding), &has_record)| Change { row, embedding, has_record })
    }

    pub fn sign(
        self,
        manifest: Digest,
        customers: impl Customers,
        secret: &Secret,
    ) -> Result<SignedChanges, BadChanges> {
        Ok(SignedChanges { signature: self.statement(manifest, customers)?.sign(secret), changes: self })
    }

    fn statement(&self, manifest: Digest, customers: impl Customers) -> Result<ChangesStatement, BadChanges> {
        let mut roster_changes = blake3::Hasher::new_keyed(self.salt_key.derive("roster changes").expose());
        for change in &self.roster_changes {
            roster_changes
                .update(&[matches!(change, RosterChange::Erased(_)).into()])
                .update(&change.key().0);
        }
        roster_changes.update(&self.positions_before.to_bytes());
        Ok(ChangesStatement {
            version: self.version,
            manifest,
            since: self.since,
            until: self.until,
            roster_changes: roster_changes.finalize().into(),
            rows: self.rows.len() as u32,
            leaves: Digest::of(&self.leaves(customers)?),
        })
    }

    fn leaves(&self, customers: impl Customers) -> Result<Vec<u8>, BadChanges> {
        let leaves = self.iter().zip(self.salts()).map(|(change, salt)| {
            customers(change.row).map(|customer| leaf(customer, &salt, change)).ok_or(BadChanges::UnknownRow)
        });
        Ok(leaves.collect::<Result<Vec<_>, _>>()?.into_flattened())
    }

    fn salts(&self) -> Vec<Salt> {
        let mut salts = vec![Salt::default(); self.rows.len()];
        blake3::Hasher::new_keyed(self.salt_key.expose()).finalize_xof().fill(salts.as_flattened_mut());
        salts
    }
}

fn leaf(customer: Fingerprint, salt: &Salt, change: Change) -> [u8; 32] {
    let mut hasher = blake3::Hasher::new_keyed(b"tribunal: the leaf of one change");
    hasher.update(&customer.0).update(salt).update(&change.row.0.to_le_bytes());
    hasher.update(&[change.has_record.into()]).update(change.embedding).finalize().into()
}

impl SignedChanges {
    /// Checks all that can be told from the changes alone. Whoever applies them must also see that `since` is
    /// where the member stood. For the bank, `customers` must cover the additions in these very changes.
    pub fn verify(self, author: Author, customers: impl Customers) -> Result<VerifiedChanges, BadChanges> {
        let Changes { version, since, until, roster_changes, rows, embeddings, records, .. } = &self.changes;
        if *version != author.version {
            return Err(BadChanges::OtherVersion);
        }
        if !until.is_after(*since) {
            return Err(BadChanges::NotForward);
        }
        let made = if author.is_bank { until.roster_changes - since.roster_changes } else { 0 };
        if roster_changes.len() as u64 != made {
            return Err(BadChanges::RosterChanges);
        }
        if (embeddings.len(), records.len()) != (rows.len() * author.embedding_bytes, rows.len())
            || !rows.is_sorted_by(|a, b| a < b)
        {
            return Err(BadChanges::Malformed("the rows must rise, and each must have one embedding".into()));
        }
        let statement = self.changes.statement(author.manifest, customers)?;
        match statement.is_signed(author.key, &self.signature) {
            true => Ok(VerifiedChanges { signed: self, statement }),
            false => Err(BadChanges::Unsigned),
        }
    }
}

impl Deref for VerifiedChanges {
    type Target = Changes;

    fn deref(&self) -> &Changes {
        &self.signed.changes
    }
}

impl VerifiedChanges {
    pub fn signed(&self) -> &SignedChanges {
        &self.signed
    }

    /// The proof of this row's change, if it is among them.
    pub fn open(&self, row: Row, customers: impl Customers) -> io::Result<Option<ChangeOpening>> {
        let Some((index, change)) = self.iter().enumerate().find(|(_, change)| change.row == row) else {
            return Ok(None);
        };
        let leaves = self.leaves(customers).map_err(io::Error::other)?;
        Ok(Some(ChangeOpening {
            value: change.embedding.into(),
            has_record: change.has_record,
            salt: self.salts()[index],
            index: index as u32,
            proof: Tree::default().prove(&leaves.into(), hash_at(index))?,
            statement: self.statement,
            signature: self.signed.signature.clone(),
        }))
    }
}

/// One customer's changed embedding, with the path to their member's signature.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct ChangeOpening {
    #[serde(with = "hex")]
    #[schemars(with = "String", pattern("^[0-9a-f]*$"))]
    value: Vec<u8>,
    has_record: bool,
    #[serde(with = "hex")]
    #[schemars(with = "String", pattern("^[0-9a-f]*$"))]
    salt: Salt,
    /// The leaf's place among those that were signed together.
    index: u32,
    #[serde(with = "hex")]
    #[schemars(with = "String", pattern("^[0-9a-f]*$"))]
    proof: Vec<u8>,
    #[schemars(with = "serde_json::Map<String, serde_json::Value>")]
    statement: ChangesStatement,
    #[schemars(with = "String", pattern("^[0-9a-f]*$"))]
    signature: Signature,
}

impl ChangeOpening {
    /// Where these changes left their author.
    pub fn until(&self) -> Cursor {
        self.statement.until
    }

    /// The embedding, if this author signed it for this customer.
    pub fn check(&self, author: Author, customer: Fingerprint, row: Row) -> Option<&[u8]> {
        let statement = &self.statement;
        let leaves = (statement.leaves, hash_at(statement.rows as usize).start);
        let signed = excerpt::check(leaves, hash_at(self.index as usize), &self.proof)?;
        let change = Change { row, embedding: &self.value, has_record: self.has_record };
        let holds = (statement.version, statement.manifest) == (author.version, author.manifest)
            && self.value.len() == author.embedding_bytes
            && signed == leaf(customer, &self.salt, change)
            && statement.is_signed(author.key, &self.signature);
        holds.then_some(&self.value)
    }
}

impl From<&SignedChanges> for wire::Changes {
    fn from(SignedChanges { changes, signature }: &SignedChanges) -> Self {
        let byte = |bits: &[bool]| bits.iter().rev().fold(0, |byte, &bit| byte << 1 | u8::from(bit));
        Self {
            version: changes.version.0,
            since: Some(changes.since.into()),
            until: Some(changes.until.into()),
            roster_changes: wire::RosterChange::list(&changes.roster_changes),
            positions_before: changes.positions_before.to_bytes().into(),
            rows: changes.rows.iter().map(|row| row.0).collect(),
            embeddings: changes.embeddings.clone(),
            records: changes.records.chunks(8).map(byte).collect(),
            salt_key: Bytes::copy_from_slice(changes.salt_key.expose()),
            signature: Bytes::copy_from_slice(&signature.0),
        }
    }
}

impl TryFrom<wire::Changes> for SignedChanges {
    type Error = BadChanges;

    fn try_from(sent: wire::Changes) -> Result<Self, BadChanges> {
        let rows = sent.rows.len();
        if rows > MAX_ROWS || sent.records.len() != rows.div_ceil(8) {
            return Err(BadChanges::Malformed(format!(
                "at most {MAX_ROWS} rows, with a record bit for each"
            )));
        }
        let roster_changes = wire::RosterChange::parse_list(sent.roster_changes, MAX_ROWS)
            .map_err(|status| BadChanges::Malformed(status.message().into()))?;
        let positions_before = PositionsBefore::parse(&sent.positions_before, roster_changes.len())
            .ok_or_else(|| BadChanges::Malformed("the positions do not fit the roster changes".into()))?;
        let parse = || {
            let changes = Changes {
                version: Version(sent.version),
                since: sent.since.unwrap_or_default().into(),
                until: sent.until.unwrap_or_default().into(),
                roster_changes,
                positions_before,
                rows: sent.rows.into_iter().map(Row).collect(),
                embeddings: sent.embeddings,
                records: (0..rows).map(|at| sent.records[at / 8] >> (at % 8) & 1 == 1).collect(),
                salt_key: Secret::new(wire::digest(&sent.salt_key)?.0),
            };
            wire::signature(&sent.signature).map(|signature| Self { changes, signature })
        };
        parse().map_err(|status| BadChanges::Malformed(status.message().into()))
    }
}

#[cfg(test)]
mod tests {
    use charter::{CustomerId, RosterSalt};

    use super::*;

    fn customers(row: Row) -> Option<Fingerprint> {
        (row.0 < 100).then(|| CustomerId::from(u64::from(row.0)).key().fingerprint(&RosterSalt::default()))
    }

    fn secret() -> Secret {
        Secret::new([1; 32])
    }

    fn author(key: &PublicKey) -> Author<'_> {
        Author { version: Version(3), manifest: Digest::of(b"m"), key, is_bank: true, embedding_bytes: 2 }
    }

    fn sent() -> wire::Changes {
        let changes = Changes {
            version: Version(3),
            since: Cursor { position: 4, roster_changes: 1 },
            until: Cursor { position: 6, roster_changes: 3 },
            roster_changes: vec![
                RosterChange::Added(99.into()),
                RosterChange::Erased(CustomerId::from(7).key()),
            ],
            positions_before: PositionsBefore(vec![(
                1,
                ErasurePositions { positions: vec![5, 8], version: Version(2), is_repaired: true },
            )]),
            rows: (50..100).map(Row).collect(),
            embeddings: (0..100).collect(),
            records: (0..50).map(|at| at % 3 == 0).collect(),
            salt_key: Secret::new([2; 32]),
        };
        (&changes.sign(Digest::of(b"m"), customers, &secret()).unwrap()).into()
    }

    #[test]
    fn the_signature_covers_every_field() {
        let key = PublicKey::of(&secret());
        let verify = |sent, author| SignedChanges::try_from(sent)?.verify(author, customers);
        let verified = verify(sent(), author(&key)).unwrap();
        assert_eq!(
            verified.iter().nth(9),
            Some(Change { row: Row(59), embedding: &[18, 19], has_record: true })
        );

        let forgeries: [fn(&mut wire::Changes); 12] = [
            |it| it.positions_before.clear(),
            |it| it.positions_before.truncate(24),
            |it| it.version += 1,
            |it| it.since.as_mut().unwrap().position += 1,
            |it| it.until.as_mut().unwrap().position += 1,
            |it| {
                let mut changes = wire::RosterChange::parse_list(it.roster_changes.clone(), 2).unwrap();
                changes.swap(0, 1);
                it.roster_changes = wire::RosterChange::list(&changes);
            },
            |it| it.rows[0] -= 1,
            |it| it.rows[49] += 1,
            |it| it.embeddings = (1..101).collect(),
            |it| it.embeddings.truncate(50),
            |it| it.records = vec![0; 7].into(),
            |it| it.salt_key = vec![0; 32].into(),
        ];
        for (number, forge) in forgeries.into_iter().enumerate() {
            let mut forged = sent();
            forge(&mut forged);
            assert!(verify(forged, author(&key)).is_err(), "forgery {number}");
        }
        let (stranger, own) = (PublicKey::of(&Secret::new([9; 32])), author(&key));
        for other in [
            author(&stranger),
            Author { is_bank: false, ..own },
            Author { manifest: Digest::default(), ..own },
        ] {
            assert!(verify(sent(), other).is_err());
        }
    }

    #[test]
    fn each_roster_change_keeps_its_own_positions() {
        let (changes, mut all) =
            (SignedChanges::try_from(sent()).unwrap().changes, PositionsBefore::default());
        [0, 2].into_iter().for_each(|first| all.extend(first, &changes));
        all.extend(4, &Changes { positions_before: PositionsBefore::default(), ..changes });
        assert_eq!([0, 1, 2, 3, 4].map(|place| all.of(place, MemberId(1)).position), [0, 8, 0, 8, 0]);
        assert_eq!(
            all.of(3, MemberId(1)),
            ErasedAfter { position: 8, version: Version(2), is_repaired: true }
        );
    }

    #[test]
    fn an_opening_proves_one_change_for_one_customer_and_version() {
        let key = PublicKey::of(&secret());
        let verified = SignedChanges::try_from(sent()).unwrap().verify(author(&key), customers).unwrap();
        assert!(verified.open(Row(3), customers).unwrap().is_none());
        let (row, customer) = (Row(90), customers(Row(90)).unwrap());
        let mut opening = verified.open(row, customers).unwrap().unwrap();
        assert_eq!(opening.check(author(&key), customer, row), Some(&[80, 81][..]));
        assert_eq!(opening.check(author(&key), customers(Row(91)).unwrap(), row), None);
        assert_eq!(opening.check(Author { version: Version(4), ..author(&key) }, customer, row), None);
        opening.value[0] ^= 1;
        assert_eq!(opening.check(author(&key), customer, row), None);
    }
}
