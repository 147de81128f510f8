//! Receipts: one customer's part of a version at one revision, with proofs that lead to what the members signed.
//!
//! A receipt shows that each member signed its contribution for this customer and version, and had done so by this
//! revision. It cannot show that the member had sent nothing newer. It does give the member's cursor at
//! that revision, over the bank's signature, so the member itself can tell.
//!
//! The contributions and the alerts must also belong together: some revision held exactly these for the customer.

use std::{borrow::Cow, io};

use charter::{Charter, CustomerId, Fingerprint, MemberSet, PublicKey, Publication, Revision, Row, Unsigned};
use cluster::store::Store;
use commit::overlay::{Head, Origin};
use model::{Layout, alerts::Alerts};
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{
    Snapshot, Subject,
    changes::{ChangeOpening, is_withheld},
    entries::{Basis, ReadError, Shelf, SignedHead, authors},
    seal::Opening,
};

/// What `tribunal review verify` recomputes an answer from.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    /// The version's manifest, every member's signature, and the opening of its commitment to the heads.
    #[schemars(with = "serde_json::Map<String, serde_json::Value>")]
    pub publication: Publication,
    /// Absent at revision 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schemars(with = "SignedHead")]
    revision: Option<SignedHead>,
    /// Only in a receipt that was made after the fact: the answer's revision, if it came before the version's first change.
    /// Its entry need not have been kept, so `revision` is then a later one, which shows that there had been none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schemars(with = "u64")]
    unchanged_at: Option<Revision>,
    /// The customer's place on the roster, or after it if they were added. Every proof binds the one to the other.
    row: u32,
    /// One for each member, in the charter's order.
    contributions: Vec<Proof>,
    alerts: Proof,
}

/// Where one embedding, or the alerts, came from.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "snake_case")]
enum Proof {
    Sealed(Opening),
    Changed(Box<ChangeOpening>),
    /// The member had yet to answer for an added customer, so its embedding is all zeros.
    Awaited,
}

/// What a receipt proves about its customer.
pub struct Proven<'a> {
    pub revision: Revision,
    /// The members whose data was out of date, so that the answer must count them as missing.
    pub behind: MemberSet,
    /// One for each member, in the charter's order.
    pub embeddings: Vec<Cow<'a, [u8]>>,
    pub alerts: Alerts,
}

#[derive(Debug, thiserror::Error)]
pub enum Unproven {
    #[error(transparent)]
    Unsigned(#[from] Unsigned),
    #[error("the bank has not signed its revision, unless with a key from a later charter")]
    Revision,
    #[error("it must have one contribution for each member")]
    Contributions,
    #[error("the contribution of {0} is not one that it had signed for this customer by that revision")]
    Unsealed(String),
    #[error("the proof of its alerts does not lead to the manifest, or to the bank's signature")]
    Alerts,
    #[error("its alerts were worked out from other contributions than those that it shows")]
    Spliced,
    #[error("it says that its version had had no update by its revision, and does not show that")]
    Changed,
}

#[derive(Debug, thiserror::Error)]
pub enum NoReceipt {
    #[error(transparent)]
    Read(#[from] ReadError),
    #[error(transparent)]
    Proof(#[from] io::Error),
}

impl Snapshot {
    /// Making a receipt may hash a page of every seal, so keep it off the threads that serve. After updates it also reads
    /// the entries that it cites from the bank's store, since their signatures are not kept in memory.
    pub async fn receipt(&self, row: Row, store: &Store) -> Result<Receipt, NoReceipt> {
        let (shelf, charter) = (Shelf(store.clone()), &self.bundle.charter);
        let revision = self.signed_head(store).await?;
        let (mut contributions, mut last_change) = (Vec::new(), self.last_change(Subject::Alerts, row));
        for subject in charter.everyone().iter().map(Subject::Embeddings) {
            let source = self.source(subject, row);
            contributions.push(self.prove(subject, row, source, &shelf).await?);
            last_change = last_change.max(self.last_change(subject, row));
        }
        // Every entry signs the alerts of each row that it changes, even if they stay as they were.
        let alerts = self.prove(Subject::Alerts, row, last_change, &shelf).await?;
        Ok(Receipt {
            publication: self.bundle.publication.clone(),
            revision,
            unchanged_at: None,
            row: row.0,
            contributions,
            alerts,
        })
    }

    pub(crate) async fn signed_head(&self, store: &Store) -> Result<Option<SignedHead>, ReadError> {
        if self.revision == Revision(0) {
            return Ok(None);
        }
        let is_ours = |it: &SignedHead| (it.head.revision, it.head.digest) == (self.revision, self.entry);
        if let Some(head) = self.bundle.cited.lock().clone().filter(is_ours) {
            return Ok(Some(head));
        }
        let head = Shelf(store.clone()).find(self.revision).await?.signed_head();
        let head =
            head.filter(|it| it.is_by(&self.bundle.bank_keys)).ok_or(ReadError::Lost(self.revision))?;
        *self.bundle.cited.lock() = Some(head.clone());
        Ok(Some(head))
    }

    /// Cites the entry of the revision `source`, or else the seal.
    async fn prove(
        &self,
        subject: Subject,
        row: Row,
        source: Option<Revision>,
        shelf: &Shelf,
    ) -> Result<Proof, NoReceipt> {
        let (bundle, member) = (&self.bundle, subject.member());
        let Publication { version, ref manifest, .. } = bundle.publication;
        let Some(revision) = source else {
            if row.0 >= manifest.customers {
                return Ok(Proof::Awaited);
            }
            let sealed = member.map_or(&bundle.alerts, |member| &bundle.members[member.index()]);
            return Ok(Proof::Sealed(sealed.open(&manifest.contents, subject, &bundle.roster, row)?));
        };
        let entry = shelf.find(revision).await?;
        let mut authors =
            authors(&bundle.charter, &bundle.layout, &bundle.bank_keys, (version, manifest.digest()), member);
        let customers = |row| self.fingerprint(row);
        // An entry may change a row twice.
        let signed =
            entry.changes(version, member).filter(|it| it.changes.rows.binary_search(&row).is_ok()).last();
        let verified =
            signed.and_then(|it| authors.find_map(|author| it.clone().verify(author, customers).ok()));
        let opening = verified.map(|it| it.open(row, customers)).transpose()?.flatten();
        Ok(Proof::Changed(opening.ok_or(ReadError::Lost(revision))?.into()))
    }
}

impl Receipt {
    /// Turns a receipt at revision 0 into one at a later revision that still had no change, as an even later head shows.
    pub(crate) fn backdate(&mut self, head: Option<SignedHead>, revision: Revision) {
        (self.revision, self.unchanged_at) = (head, Some(revision));
    }

    /// Follows every proof up to the signatures of this charter's members. See [`crate::entries::bank_keys`].
    pub fn verify(
        &self,
        charter: &Charter,
        bank_keys: &[PublicKey],
        customer: CustomerId,
    ) -> Result<Proven<'_>, Unproven> {
        self.publication.verify(charter)?;
        let head = match &self.revision {
            Some(signed) if signed.is_by(bank_keys) => &signed.head,
            Some(_) => return Err(Unproven::Revision),
            None => &Head::default(),
        };
        if self.contributions.len() != charter.members.len() {
            return Err(Unproven::Contributions);
        }
        let customer = customer.key().fingerprint(&self.publication.manifest.contents.salt);
        let (origin, layout) = (Origin::of(&self.publication, &charter.label_holder), Layout::of(charter));
        let claim = Claim { receipt: self, charter, bank_keys, layout, origin, head, customer };

        let embeddings = charter.everyone().iter().zip(&self.contributions).map(|(member, proof)| {
            let embedding = claim.check(Subject::Embeddings(member), proof);
            embedding.ok_or_else(|| Unproven::Unsealed(charter.name(member).into()))
        });
        let mut embeddings = embeddings.collect::<Result<Vec<_>, _>>()?;
        let signed = claim.check(Subject::Alerts, &self.alerts).ok_or(Unproven::Alerts)?;
        let (alerts, basis) = signed.split_at_checked(claim.layout.alert_bytes()).ok_or(Unproven::Alerts)?;
        let alerts = Alerts::from_bytes(alerts);

        let changed = charter.everyone().iter().zip(&embeddings);
        let mut changed = changed
            .filter(|(member, _)| matches!(self.contributions[member.index()], Proof::Changed(_)))
            .map(|(member, embedding)| (member, &embedding[..]));
        let belong_together = match self.alerts {
            Proof::Changed(_) => basis == Basis::of(changed).0,
            _ => changed.next().is_none(),
        };
        if !belong_together {
            return Err(Unproven::Spliced);
        }
        if let Some(revision) = self.unchanged_at {
            let first_change = head.summary.firsts.get(&claim.origin.version).unwrap_or(&head.revision);
            let is_sealed =
                self.contributions.iter().chain([&self.alerts]).all(|it| matches!(it, Proof::Sealed(_)));
            let proven = Proven { revision, behind: MemberSet::EMPTY, embeddings, alerts };
            return (is_sealed && revision < *first_change).then_some(proven).ok_or(Unproven::Changed);
        }
        let mut behind = head.summary.behind(&claim.origin);
        for ((member, proof), embedding) in
            charter.everyone().iter().zip(&self.contributions).zip(&mut embeddings)
        {
            if matches!(proof, Proof::Awaited) || matches!(proof, Proof::Changed(_)) && is_withheld(embedding)
            {
                embedding.to_mut().fill(0);
                behind = behind.with(member);
            }
        }
        Ok(Proven { revision: head.revision, behind, embeddings, alerts })
    }
}

/// What every proof in a receipt must be about.
struct Claim<'a> {
    receipt: &'a Receipt,
    charter: &'a Charter,
    bank_keys: &'a [PublicKey],
    layout: Layout,
    origin: Origin,
    head: &'a Head,
    customer: Fingerprint,
}

impl Claim<'_> {
    fn check<'p>(&self, subject: Subject, proof: &'p Proof) -> Option<Cow<'p, [u8]>> {
        let Publication { version, ref manifest, .. } = self.receipt.publication;
        let (row, member) = (Row(self.receipt.row), subject.member());
        match proof {
            Proof::Sealed(opening) => opening.check(manifest, subject, self.customer, row).map(Cow::from),
            Proof::Changed(opening) => {
                let until = opening.until();
                let is_in_time = match member {
                    Some(member) => {
                        self.head.summary.cursors(&self.origin).get(member.index())?.covers(until)
                    }
                    // Alerts are signed with their revision in the place of a position.
                    None => until.log.position() <= self.head.revision.0,
                };
                authors(self.charter, &self.layout, self.bank_keys, (version, manifest.digest()), member)
                    .find_map(|author| opening.check(author, self.customer, row))
                    .filter(|_| is_in_time)
                    .map(Cow::from)
            }
            Proof::Awaited if row.0 < manifest.customers => None,
            Proof::Awaited => member.map(|member| vec![0; self.layout.embedding_bytes(member)].into()),
        }
    }
}
