//! Changes: one member's signed embeddings of the rows that it has updated since a version was sealed.
//!
//! As in a seal, the signature covers a salted leaf for each row, which binds the embedding to its customer.
//! So a receipt can prove one customer's change without showing anybody else's.

use std::{io, ops::Deref};

use bytes::Bytes;
use charter::{
    ChangesStatement, Cursor, Digest, Fingerprint, PublicKey, RosterChange, Row, Secret, Signature, Version,
};
use cluster::wire;
use rayon::prelude::*;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    excerpt::{self, Tree},
    seal::{Salt, hash_at},
};

/// The most rows in one member's changes, and the most roster changes.
pub const MAX_ROWS: usize = 65_536;

/// Up to this many rows are hashed on the caller's own thread, so that fresh ones never wait for a pool.
const LEAVES_IN_A_SHARE: usize = 8192;

/// A changed row whose embedding is this byte throughout has none of its own. No tower gives this byte, which lies below
/// the lowest level. If its position is the [`TABLE`]'s, the sealed embedding counts again. Otherwise the row is
/// *withheld*, and the member counts as missing for that customer.
pub const WITHHELD: u8 = i8::MIN as u8;

/// The position of a row that comes from the member's table, and not from its log.
pub const TABLE: Option<u64> = Some(0);

pub fn is_withheld(embedding: &[u8]) -> bool {
    embedding.iter().all(|&byte| byte == WITHHELD)
}

/// The rows and roster changes that take one member from the cursor `since` to `until`, under one version.
#[derive(Clone, Debug)]
pub struct Changes {
    pub version: Version,
    pub since: Cursor,
    pub until: Cursor,
    /// Only the bank makes these. They apply before the rows do.
    pub roster_changes: Vec<RosterChange>,
    /// In rising order.
    pub rows: Vec<Row>,
    /// One embedding for each of `rows`, end to end.
    pub embeddings: Bytes,
    /// For each row, whether the member holds a record of the customer.
    pub records: Vec<bool>,
    /// For each row, the position of the update that it was made from, or [`TABLE`], or `None` if there is no row.
    pub positions: Vec<Option<u64>>,
    /// For each row, the position of the update that withdrew it, or else 0. It is empty if all would be 0, as it always was
    /// before 8.0.0. Only a report needs it, to tell whether a later table contains the withdrawal.
    pub withdrawn_at: Vec<u64>,
    pub salt_key: Secret,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Change<'a> {
    pub row: Row,
    pub embedding: &'a [u8],
    pub has_record: bool,
    pub position: Option<u64>,
}

impl Change<'_> {
    /// Whether it says that the member no longer has a row. Changes from before there were positions cannot tell.
    pub fn is_withdrawal(&self) -> bool {
        self.position.is_none() && !is_withheld(self.embedding)
    }

    /// Whether it takes back the member's earlier changes to the row, since its table has turned out to be newer.
    pub fn restores_the_seal(&self) -> bool {
        self.position == TABLE && is_withheld(self.embedding)
    }
}

/// Changes as they are sent and stored. Nothing in them has been checked.
#[derive(Clone, Debug)]
pub struct SignedChanges {
    pub changes: Changes,
    pub signature: Signature,
    /// Set if they were stored before there were streams, to a field that their signature covers. Their rows have no
    /// positions, and their additions no lives.
    former: Option<Bytes>,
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
pub trait Customers: Fn(Row) -> Option<Fingerprint> + Sync {}

impl<F: Fn(Row) -> Option<Fingerprint> + Sync> Customers for F {}

impl Changes {
    pub fn iter(&self) -> impl Iterator<Item = Change<'_>> {
        let width = self.embeddings.len().checked_div(self.rows.len()).unwrap_or(0).max(1);
        let parts = self.rows.iter().zip(self.embeddings.chunks_exact(width)).zip(&self.records);
        let change =
            |(((&row, embedding), &has_record), &position)| Change { row, embedding, has_record, position };
        parts.zip(&self.positions).map(change)
    }

    pub fn sign(
        self,
        manifest: Digest,
        customers: impl Customers,
        secret: &Secret,
    ) -> Result<SignedChanges, BadChanges> {
        let signature = self.statement(manifest, customers, None)?.sign(secret);
        Ok(SignedChanges { changes: self, signature, former: None })
    }

    fn statement(
        &self,
        manifest: Digest,
        customers: impl Customers,
        former: Option<&[u8]>,
    ) -> Result<ChangesStatement, BadChanges> {
        Ok(ChangesStatement {
            version: self.version,
            manifest,
            since: self.since.clone(),
            until: self.until.clone(),
            roster_changes: self.digest_of_the_rest(former),
            rows: self.rows.len() as u32,
            leaves: Digest::of(&self.leaves(customers)?),
        })
    }

    /// Covers what no receipt shows.
    fn digest_of_the_rest(&self, former: Option<&[u8]>) -> Digest {
        let purpose = if former.is_some() { "roster changes" } else { "roster changes, lives and positions" };
        let mut hasher = blake3::Hasher::new_keyed(self.salt_key.derive(purpose).expose());
        for change in &self.roster_changes {
            hasher.update(&[matches!(change, RosterChange::Erased(_)).into()]).update(&change.key().0);
            if let (RosterChange::Added(_, life), None) = (change, former) {
                hasher.update(&life.0);
            }
        }
        match former {
            Some(field) => hasher.update(field),
            None => hasher.update(&Vec::from_iter(self.sent_positions().flat_map(u64::to_le_bytes))),
        };
        hasher.update(&Vec::from_iter(self.withdrawn_at.iter().flat_map(|it| it.to_le_bytes())));
        hasher.finalize().into()
    }

    fn sent_positions(&self) -> impl Iterator<Item = u64> {
        self.positions.iter().map(|position| position.map_or(0, |it| it.saturating_add(1)))
    }

    fn leaves(&self, customers: impl Customers) -> Result<Vec<u8>, BadChanges> {
        let (changes, salts) = (Vec::from_iter(self.iter()), self.salts());
        let mut leaves = vec![[0; 32]; changes.len()];
        let hash = |((leaves, changes), salts): ((&mut [_], &[Change]), &[Salt])| {
            let mut buffer = Vec::new();
            for ((place, &change), salt) in leaves.iter_mut().zip(changes).zip(salts) {
                *place =
                    leaf(customers(change.row).ok_or(BadChanges::UnknownRow)?, salt, change, &mut buffer);
            }
            Ok(())
        };
        let shares = leaves.par_chunks_mut(LEAVES_IN_A_SHARE).zip(changes.par_chunks(LEAVES_IN_A_SHARE));
        shares.zip(salts.par_chunks(LEAVES_IN_A_SHARE)).try_for_each(hash)?;
        Ok(leaves.into_flattened())
    }

    fn salts(&self) -> Vec<Salt> {
        let mut salts = vec![Salt::default(); self.rows.len()];
        blake3::Hasher::new_keyed(self.salt_key.expose()).finalize_xof().fill(salts.as_flattened_mut());
        salts
    }
}

/// One change's leaf in the Merkle tree. Hashing one `buffer` is quicker than feeding a hasher five small parts.
fn leaf(customer: Fingerprint, salt: &Salt, change: Change, buffer: &mut Vec<u8>) -> [u8; 32] {
    buffer.clear();
    let parts =
        [&customer.0[..], salt, &change.row.0.to_le_bytes(), &[change.has_record.into()], change.embedding];
    parts.iter().for_each(|part| buffer.extend_from_slice(part));
    blake3::keyed_hash(b"tribunal: the leaf of one change", buffer).into()
}

impl SignedChanges {
    /// Checks all that can be told from the changes alone. Whoever applies them must also see that `since` is
    /// where the member stood. For the bank, `customers` must cover the additions in these very changes.
    pub fn verify(self, author: Author, customers: impl Customers) -> Result<VerifiedChanges, BadChanges> {
        let Changes { version, since, until, roster_changes, rows, embeddings, records, positions, .. } =
            &self.changes;
        if *version != author.version {
            return Err(BadChanges::OtherVersion);
        }
        if !until.is_after(since) {
            return Err(BadChanges::NotForward);
        }
        let made = if author.is_bank { until.roster_changes - since.roster_changes } else { 0 };
        if roster_changes.len() as u64 != made {
            return Err(BadChanges::RosterChanges);
        }
        if (embeddings.len(), records.len()) != (rows.len() * author.embedding_bytes, rows.len())
            || positions.len() != rows.len()
            || ![0, rows.len()].contains(&self.changes.withdrawn_at.len())
            || !rows.is_sorted_by(|a, b| a < b)
        {
            return Err(BadChanges::Malformed("the rows must rise, and each must have one embedding".into()));
        }
        let statement = self.changes.statement(author.manifest, customers, self.former.as_deref())?;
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

    /// Whether they were stored before there were streams. No answer may come from those, since it could not name its rows.
    pub fn lack_positions(&self) -> bool {
        self.signed.former.is_some()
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
            statement: self.statement.clone(),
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
    pub fn until(&self) -> &Cursor {
        &self.statement.until
    }

    /// The embedding, if this author signed it for this customer.
    pub fn check(&self, author: Author, customer: Fingerprint, row: Row) -> Option<&[u8]> {
        let statement = &self.statement;
        let leaves = (statement.leaves, hash_at(statement.rows as usize).start);
        let signed = excerpt::check(leaves, hash_at(self.index as usize), &self.proof)?;
        let change = Change { row, embedding: &self.value, has_record: self.has_record, position: None };
        let holds = (statement.version, statement.manifest) == (author.version, author.manifest)
            && self.value.len() == author.embedding_bytes
            && signed == leaf(customer, &self.salt, change, &mut Vec::new())
            && statement.is_signed(author.key, &self.signature);
        holds.then_some(&self.value)
    }
}

impl From<&SignedChanges> for wire::Changes {
    fn from(SignedChanges { changes, signature, former }: &SignedChanges) -> Self {
        let byte = |bits: &[bool]| bits.iter().rev().fold(0, |byte, &bit| byte << 1 | u8::from(bit));
        Self {
            version: changes.version.0,
            since: Some((&changes.since).into()),
            until: Some((&changes.until).into()),
            roster_changes: wire::RosterChange::list(&changes.roster_changes),
            positions_before: former.clone().unwrap_or_default(),
            positions: changes.sent_positions().collect(),
            has_positions: former.is_none(),
            withdrawn_at: changes.withdrawn_at.clone(),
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
        let positions = match sent.has_positions {
            true => sent.positions.iter().take(MAX_ROWS + 1).map(|it| it.checked_sub(1)).collect(),
            false => vec![None; rows],
        };
        let former = (!sent.has_positions).then_some(sent.positions_before);
        let parse = || {
            let changes = Changes {
                version: Version(sent.version),
                since: sent.since.unwrap_or_default().try_into()?,
                until: sent.until.unwrap_or_default().try_into()?,
                roster_changes,
                positions,
                withdrawn_at: sent.withdrawn_at,
                rows: sent.rows.into_iter().map(Row).collect(),
                embeddings: sent.embeddings,
                records: (0..rows).map(|at| sent.records[at / 8] >> (at % 8) & 1 == 1).collect(),
                salt_key: Secret::new(wire::digest(&sent.salt_key)?.0),
            };
            wire::signature(&sent.signature).map(|signature| Self { changes, signature, former })
        };
        parse().map_err(|status| BadChanges::Malformed(status.message().into()))
    }
}

#[cfg(test)]
mod tests {
    use charter::{CustomerId, Life, RosterSalt};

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
            since: Cursor::converted(4, 1),
            until: Cursor::converted(6, 3),
            roster_changes: vec![
                RosterChange::Added(99.into(), Life([5; 16])),
                RosterChange::Erased(CustomerId::from(7).key()),
            ],
            positions: (0..50).map(Some).collect(),
            withdrawn_at: vec![0; 50],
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
            Some(Change { row: Row(59), embedding: &[18, 19], has_record: true, position: Some(9) })
        );

        let forgeries: [fn(&mut wire::Changes); 16] = [
            |it| it.withdrawn_at[3] += 1,
            |it| it.withdrawn_at.clear(),
            |it| it.positions[3] += 1,
            |it| it.positions.push(0),
            |it| it.has_positions = false,
            |it| it.version += 1,
            |it| it.since = Some((&Cursor::converted(5, 1)).into()),
            |it| it.until = Some((&Cursor::converted(7, 3)).into()),
            |it| {
                let mut changes = wire::RosterChange::parse_list(it.roster_changes.clone(), 2).unwrap();
                changes[0] = RosterChange::Added(99.into(), Life::EMPTY);
                it.roster_changes = wire::RosterChange::list(&changes);
            },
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
