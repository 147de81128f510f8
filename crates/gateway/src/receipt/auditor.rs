//! Working an answer out again from its receipt.

use bundle::excerpt;
use charter::{Charter, CustomerId, Digest, MemberId, MemberSet, Row, Unsigned};
use model::{
    Heads, Layout, WeightsError,
    alerts::Alerts,
    seal::{Sealing, crown_bytes, place_in_crown},
    verdict::Rule,
};
use serde::Deserialize;
use serde_json::{Map, Value, json};

use super::{Contribution, Receipt};
use crate::{
    Mark,
    answer::{Answer, Refusal, Terms},
};

/// Trusts one charter, and nothing else: the heads must be those that its members signed for.
pub struct Auditor {
    charter: Charter,
    heads: Heads,
    heads_digest: Digest,
    layout: Layout,
}

#[derive(Debug, thiserror::Error)]
pub enum Forgery {
    #[error("it is not an answer with a receipt, as `tribunal score --receipt` prints: {0}")]
    Malformed(#[from] serde_json::Error),
    #[error(transparent)]
    Unsigned(#[from] Unsigned),
    #[error("its version was made under another charter; give the one whose digest is {0}")]
    OtherCharter(Digest),
    #[error("its version has other heads; `tribunal heads --version {0}` writes them")]
    OtherHeads(charter::Version),
    #[error("it must have one contribution for each member, of which at most one is null")]
    Contributions,
    #[error("the contribution of {0} is not the one that it sealed for this customer")]
    Unsealed(String),
    #[error("the proof of its alerts does not lead to the manifest")]
    Alerts,
    #[error("its `{field}` is {stated}, but should be {due}")]
    Misstated { field: String, stated: Value, due: Value },
}

impl Auditor {
    pub fn new(charter: Charter, heads: &[u8]) -> Result<Self, WeightsError> {
        let layout = Layout::of(&charter);
        Ok(Self {
            heads: Heads::from_bytes(&layout, heads)?,
            heads_digest: Digest::of(heads),
            charter,
            layout,
        })
    }

    /// Checks every field of an answer. That a member was missing, and whether it failed its seal
    /// or was silent, cannot be proved, and is taken as recorded.
    pub fn verify(&self, mut stated: Map<String, Value>) -> Result<(), Forgery> {
        let receipt = Receipt::deserialize(stated.remove("receipt").unwrap_or_default())?;
        let customer = stated.get("customer_id").and_then(Value::as_str).and_then(|id| id.parse().ok());
        let customer =
            customer.ok_or_else(|| <serde_json::Error as serde::de::Error>::missing_field("customer_id"))?;
        let mut answer = self.recompute(customer, &receipt)?;
        // The client chose it, and no member signed it.
        answer.application_id = stated.get("application_id").and_then(Value::as_str).map(str::to_owned);

        let alerts = stated.get("alerts").and_then(Value::as_array).map_or(&[][..], Vec::as_slice);
        let blamed = |member| json!({"member": self.charter.name(member), "kind": Mark::SealMismatch.name()});
        answer.mismatched =
            answer.missing.iter().filter(|&member| alerts.contains(&blamed(member))).collect();

        let terms =
            Terms { version: receipt.publication.version, charter: &self.charter, layout: &self.layout };
        let due = Map::deserialize(serde_json::to_value(answer.under(Some(terms)))?)?;
        match due.keys().chain(stated.keys()).find(|&field| due.get(field) != stated.get(field)) {
            None => Ok(()),
            Some(field) => {
                let [stated, due] =
                    [&stated, &due].map(|answer| answer.get(field).cloned().unwrap_or_default());
                Err(Forgery::Misstated { field: field.clone(), stated, due })
            }
        }
    }

    fn recompute(&self, customer: CustomerId, receipt: &Receipt) -> Result<Answer, Forgery> {
        let (publication, row) = (&receipt.publication, Row(receipt.row));
        let (manifest, everyone) = (&publication.manifest, self.charter.everyone());
        publication.verify(&self.charter)?;
        if manifest.contents.charter != self.charter.digest() {
            return Err(Forgery::OtherCharter(manifest.contents.charter));
        }
        if manifest.contents.heads != self.heads_digest {
            return Err(Forgery::OtherHeads(publication.version));
        }
        if receipt.contributions.len() != everyone.len() {
            return Err(Forgery::Contributions);
        }

        let mut embeddings = Vec::new();
        for (member, contribution) in everyone.iter().zip(&receipt.contributions) {
            let unsealed = || Forgery::Unsealed(self.charter.name(member).into());
            let sealed =
                |contribution| self.sealed(member, customer, receipt, contribution).ok_or_else(unsealed);
            embeddings.push(contribution.as_ref().map(sealed).transpose()?);
        }
        let missing: MemberSet =
            everyone.iter().filter(|member| embeddings[member.index()].is_none()).collect();
        let all_alerts = (manifest.alerts, manifest.customers as usize * Alerts::BYTES);
        let alerts = excerpt::check(all_alerts, Alerts::place(row), &receipt.alerts_proof);
        let alerts =
            Alerts::from_bytes(alerts.and_then(|bytes| bytes.try_into().ok()).ok_or(Forgery::Alerts)?);

        let risks = self.heads.risks(&embeddings, 1);
        let verdict = Rule::new(everyone, self.charter.cutoff).judge(missing, alerts, &risks);
        let verdict = verdict.ok_or(Forgery::Contributions)?;
        Ok(Answer {
            verdict: Ok(verdict),
            drivers: Some(Box::new(self.heads.drivers(&embeddings, verdict.risk))),
            missing,
            alerts,
            risks: Some(risks),
            ..Answer::refused(customer, Refusal::TooFewMembers)
        })
    }

    /// The embedding, if its path leads to the root that the members signed.
    fn sealed<'a>(
        &self,
        member: MemberId,
        customer: CustomerId,
        receipt: &Receipt,
        contribution: &'a Contribution,
    ) -> Option<&'a [u8]> {
        let (manifest, row) = (&receipt.publication.manifest, Row(receipt.row));
        let crown = (manifest.seals.get(member.index())?.root, crown_bytes(manifest.customers as usize));
        let top = excerpt::check(crown, place_in_crown(row), &contribution.proof)?;
        let sealing = Sealing::new(manifest.contents.digest(), member, self.layout.embedding_bytes(member));
        sealing.check(&top, (customer.key().fingerprint(&manifest.contents.salt), row), &contribution.opening)
    }
}
