//! Working an answer out again from its receipt.

use bundle::{Proven, Receipt, Unproven};
use charter::{Charter, CustomerId, Digest, FieldValues, MemberSet};
use model::{
    Heads, Layout, WeightsError,
    scoring::{Case, Recipe},
};
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::answer::{Answer, Terms};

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
    Unproven(#[from] Unproven),
    #[error("its version was made under another charter; give the one whose digest is {0}")]
    OtherCharter(Digest),
    #[error("its version has other heads; `tribunal heads --version {0}` writes them")]
    OtherHeads(charter::Version),
    #[error("no answer is given while two members are missing")]
    TooFewMembers,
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

    /// Checks every field of an answer. Whether a member was present cannot be proved, so `missing` and
    /// `within_grace` are taken as stated, if the charter allows them. The gateway's decision log is
    /// the record of that.
    pub fn verify(&self, mut stated: Map<String, Value>) -> Result<(), Forgery> {
        let receipt = Receipt::deserialize(stated.remove("receipt").unwrap_or_default())?;
        let customer = stated.get("customer_id").and_then(Value::as_str).and_then(|id| id.parse().ok());
        let customer =
            customer.ok_or_else(|| <serde_json::Error as serde::de::Error>::missing_field("customer_id"))?;
        let missing = stated.get("missing").and_then(Value::as_array).into_iter().flatten();
        let missing = missing.filter_map(|name| self.charter.member(name.as_str()?)).collect();
        let recently_present = stated.contains_key("within_grace");
        // No member signs the terms. The answer must be the one that is due for those that it states.
        let application =
            FieldValues::new(&self.charter, |name| stated.get("application")?.get(name)?.as_f64());
        let mut answer = self.recompute((customer, application), missing, recently_present, &receipt)?;
        // The client chose it, and no member signed it.
        answer.application_id = stated.get("application_id").and_then(Value::as_str).map(str::to_owned);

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

    fn recompute(
        &self,
        (customer, application): (CustomerId, FieldValues),
        missing: MemberSet,
        recently_present: bool,
        receipt: &Receipt,
    ) -> Result<Answer, Forgery> {
        let Proven { embeddings, alerts } = receipt.verify(&self.charter, customer)?;
        let (publication, manifest) = (&receipt.publication, &receipt.publication.manifest);
        if manifest.contents.charter != self.charter.digest() {
            return Err(Forgery::OtherCharter(manifest.contents.charter));
        }
        if publication.heads.digest != self.heads_digest {
            return Err(Forgery::OtherHeads(publication.version));
        }

        let fields = application.of(&self.charter);
        let case = Case { embeddings: &embeddings, alerts, fields, missing, recently_present };
        let ruling =
            Recipe::of(&self.charter).apply(&self.heads, &case, true).ok_or(Forgery::TooFewMembers)?;
        Ok(Answer { application, missing, ..Answer::ruled(customer, Some(ruling)) })
    }
}
