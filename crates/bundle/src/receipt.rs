//! Receipts: one customer's part of a bundle, with proofs that lead to what the members signed.

use std::io;

use charter::{Charter, CustomerId, Publication, Revision, Row, Unsigned};
use model::alerts::Alerts;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Bundle, Subject, seal::Opening};

/// What `tribunal review verify` recomputes an answer from.
#[derive(Serialize, Deserialize, JsonSchema)]
#[serde(deny_unknown_fields)]
pub struct Receipt {
    /// The version's manifest, every member's signature, and the opening of its commitment to the heads.
    #[schemars(with = "serde_json::Map<String, serde_json::Value>")]
    pub publication: Publication,
    /// The customer's place on the roster. Every member's seal binds the one to the other.
    row: u32,
    /// One for each member, in the charter's order.
    contributions: Vec<Opening>,
    alerts: Opening,
}

/// What a receipt proves about its customer.
pub struct Proven<'a> {
    pub revision: Revision,
    /// One for each member, in the charter's order.
    pub embeddings: Vec<&'a [u8]>,
    pub alerts: Alerts,
}

#[derive(Debug, thiserror::Error)]
pub enum Unproven {
    #[error(transparent)]
    Unsigned(#[from] Unsigned),
    #[error("it must have one contribution for each member")]
    Contributions,
    #[error("the contribution of {0} is not the one that it sealed for this customer")]
    Unsealed(String),
    #[error("the proof of its alerts does not lead to the manifest")]
    Alerts,
}

impl Bundle {
    /// It hashes a page of every seal, so keep this off the threads that serve.
    pub fn receipt(&self, row: Row) -> io::Result<Receipt> {
        let contents = &self.publication.manifest.contents;
        let members = self.charter.everyone().iter().zip(&self.members);
        let openings = members
            .map(|(member, sealed)| sealed.open(contents, Subject::Embeddings(member), &self.roster, row));
        Ok(Receipt {
            publication: self.publication.clone(),
            row: row.0,
            contributions: openings.collect::<io::Result<_>>()?,
            alerts: self.alerts.open(contents, Subject::Alerts, &self.roster, row)?,
        })
    }
}

impl Receipt {
    /// Follows every proof up to the signatures of this charter's members.
    pub fn verify(&self, charter: &Charter, customer: CustomerId) -> Result<Proven<'_>, Unproven> {
        self.publication.verify(charter)?;
        if self.contributions.len() != charter.members.len() {
            return Err(Unproven::Contributions);
        }
        let (manifest, row) = (&self.publication.manifest, Row(self.row));
        let customer = customer.key().fingerprint(&manifest.contents.salt);
        let embeddings = charter.everyone().iter().zip(&self.contributions).map(|(member, opening)| {
            let sealed = opening.check(manifest, Subject::Embeddings(member), customer, row);
            sealed.ok_or_else(|| Unproven::Unsealed(charter.name(member).into()))
        });
        let embeddings = embeddings.collect::<Result<_, _>>()?;

        let alerts = self.alerts.check(manifest, Subject::Alerts, customer, row);
        let alerts = alerts.and_then(|bytes| bytes.try_into().ok()).ok_or(Unproven::Alerts)?;
        Ok(Proven { revision: Revision(0), embeddings, alerts: Alerts::from_bytes(alerts) })
    }
}
