//! Working an answer out again from its receipt or from its record in the log.

use bundle::{Proven, Receipt, Unproven, entries::bank_keys};
use charter::{Charter, CustomerId, Digest, FieldValues, MemberSet, PublicKey, Revision, Version};
use model::{
    Heads, Layout, WeightsError,
    alerts::Alerts,
    scoring::{Case, Recipe},
};
use serde::Deserialize;
use serde_json::{Map, Value};

use crate::{
    answer::{Answer, Outcome, Terms, json::Json},
    application::{Application, Details},
};

/// Trusts one charter, and nothing else: the heads must be those that its members signed for.
pub struct Auditor {
    charter: Charter,
    bank_keys: Vec<PublicKey>,
    heads: Heads,
    heads_digest: Digest,
    layout: Layout,
}

/// Release 5.0.0 shared an anchored risk out among the drivers otherwise, and its receipts are no forgeries.
#[derive(Clone, Copy)]
enum Release {
    Five,
    Current,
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
    OtherHeads(Version),
    #[error("its charter does not allow a cut-off of {0}")]
    Cutoff(f64),
    #[error("it must name one of its charter's products, {0:?}")]
    Product(Vec<String>),
    #[error("its contributions do not fit its version")]
    Contributions,
    #[error("the data of {0} was out of date at that revision, so it must be missing")]
    Behind(String),
    #[error("a member's data was out of date at that revision, so it cannot be `within_grace`")]
    Grace,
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
            bank_keys: bank_keys(&charter, &charter),
            charter,
            layout,
        })
    }

    /// Also trusts the bank's key in this charter, for updates that were served after the bank had replaced its own.
    #[must_use]
    pub fn with_later_charter(mut self, later: &Charter) -> Self {
        self.bank_keys.extend(bank_keys(later, later));
        self.bank_keys.dedup();
        self
    }

    /// Checks every field of an answer. Whether a member was present cannot be proved, so `missing` and
    /// `within_grace` are taken as stated, if the charter allows them. The gateway's decision log is
    /// the record of that.
    pub fn verify(&self, mut stated: Map<String, Value>) -> Result<(), Forgery> {
        let receipt = Receipt::deserialize(stated.remove("receipt").unwrap_or_default())?;
        let Proven { revision, behind, embeddings, alerts } =
            receipt.verify(&self.charter, &self.bank_keys, customer(&stated)?)?;
        let (publication, manifest) = (&receipt.publication, &receipt.publication.manifest);
        if manifest.contents.charter != self.charter.digest() {
            return Err(Forgery::OtherCharter(manifest.contents.charter));
        }
        if publication.heads.digest != self.heads_digest {
            return Err(Forgery::OtherHeads(publication.version));
        }
        let embeddings: Vec<_> = embeddings.iter().map(AsRef::as_ref).collect();
        let given_by =
            |release| self.recompute((publication.version, revision), &stated, &embeddings, alerts, release);
        let former = given_by(Release::Five)?;
        let due = if former == stated { former } else { given_by(Release::Current)? };
        if let Some(member) = behind.iter().find(|&member| !self.members(&stated, "missing").contains(member))
        {
            return Err(Forgery::Behind(self.charter.name(member).into()));
        }
        if !behind.is_empty() && stated.get("within_grace") == Some(&Value::Bool(true)) {
            return Err(Forgery::Grace);
        }
        compare(due.keys().chain(stated.keys()).map(String::as_str), &stated, &due)
    }

    /// Gives the answer that a record of the log stands for, with its explanation, unless the record's
    /// outcome does not follow from its inputs. Those are the bank's own word, and nothing proves them.
    pub fn recompute_logged(&self, version: Version, record: &Map<String, Value>) -> Result<Value, Forgery> {
        let bytes: Vec<u8> = hex::deserialize(record.get("contributions").unwrap_or(&Value::Null))?;
        let mut rest = &bytes[..];
        let embeddings =
            self.charter.everyone().iter().map(|it| rest.split_off(..self.layout.embedding_bytes(it)));
        let embeddings = embeddings.collect::<Option<Vec<_>>>().ok_or(Forgery::Contributions)?;

        let of_kind = |kind: &'static str| {
            record
                .get("alerts")
                .and_then(Value::as_array)
                .into_iter()
                .flatten()
                .filter(move |it| it["kind"] == kind)
        };
        let named =
            |kind| of_kind(kind).filter_map(|it| self.charter.member(it["member"].as_str()?)).collect();
        let alerts = Alerts {
            replay: named("replay"),
            anomaly: named("anomaly"),
            no_record: of_kind("no_record").next().is_some(),
            withdrawn: named("no_record"),
            unknown_to: self.members(record, "unknown_to"),
            ..Alerts::default()
        };
        let revision = Revision::deserialize(record.get("revision").unwrap_or(&Value::Null))?;
        let due = self.recompute((version, revision), record, &embeddings, alerts, Release::Current)?;
        let outcome =
            ["status", "prediction", "action", "risk", "risk_bounds", "offer", "could_flip", "alerts"];
        // An answer of the panels lacks this field, which is null in its record, or absent from an older one.
        let holds_against = Some("holds_against").filter(|&field| due.contains_key(field));
        compare(outcome.into_iter().chain(holds_against), record, &due)?;
        Ok(due.into())
    }

    fn members(&self, stated: &Map<String, Value>, field: &str) -> MemberSet {
        let names = stated.get(field).and_then(Value::as_array).into_iter().flatten();
        names.filter_map(|name| self.charter.member(name.as_str()?)).collect()
    }

    fn recompute(
        &self,
        (version, revision): (Version, Revision),
        stated: &Map<String, Value>,
        embeddings: &[&[u8]],
        alerts: Alerts,
        release: Release,
    ) -> Result<Map<String, Value>, Forgery> {
        let missing = self.members(stated, "missing");
        let recently_present = stated.get("within_grace") == Some(&Value::Bool(true));
        // No member signs the application's fields or product, so the answer is checked against the ones that it states.
        let product = stated.get("product").and_then(Value::as_str);
        if !self.charter.products.is_empty()
            && product.is_none_or(|it| !self.charter.products.contains_key(it))
        {
            return Err(Forgery::Product(self.charter.product_names()));
        }
        let application =
            FieldValues::new(&self.charter, product, |name| stated.get("application")?.get(name)?.as_f64());
        // The client chose the application's ID, and the log the decision's. No member signed those either.
        let application_id = stated.get("application_id").and_then(Value::as_str).map(str::to_owned);
        let decision_id = stated.get("decision_id").and_then(|id| id.as_str()?.parse().ok());
        let cutoff = stated.get("cutoff").and_then(Value::as_f64);
        if let Some(cutoff) = cutoff.filter(|&it| !self.charter.may_answer_at(product, it)) {
            return Err(Forgery::Cutoff(cutoff));
        }

        let case =
            Case { embeddings, alerts, fields: application.of(&self.charter), missing, recently_present };
        let recipe = Recipe::of(&self.charter);
        let mut ruling =
            recipe.at(case.fields, cutoff).apply(&self.heads, &case, true).ok_or(Forgery::TooFewMembers)?;
        if let (Release::Five, Some(explanation)) = (release, &mut ruling.explanation)
            && let Some(drivers) = recipe.layer().former_drivers(&self.heads, embeddings, case.fields)
        {
            explanation.drivers = drivers;
        }
        let fields = application.named(&self.charter).map(|(name, value)| (name.into(), value)).collect();
        let customer = customer(stated)?;
        let details = &Details {
            id: application_id,
            fields,
            product: product.map(Into::into),
            cutoff,
            ..Details::NONE
        };
        let answer = Answer {
            asked: Application { customer: customer.as_str(), details },
            outcome: &Outcome { ruling: Ok(ruling), missing, record: Some(0) },
            under: Some(Terms { version, revision, charter: &self.charter, layout: &self.layout }),
            first_record: decision_id.as_ref(),
        };
        let mut json = Vec::new();
        answer.write_json(None, &mut Json(&mut json));
        Ok(serde_json::from_slice(&json)?)
    }
}

fn customer(stated: &Map<String, Value>) -> Result<CustomerId, serde_json::Error> {
    let customer = stated.get("customer_id").and_then(Value::as_str).and_then(|id| id.parse().ok());
    customer.ok_or_else(|| serde::de::Error::missing_field("customer_id"))
}

fn compare<'a>(
    fields: impl IntoIterator<Item = &'a str>,
    stated: &Map<String, Value>,
    due: &Map<String, Value>,
) -> Result<(), Forgery> {
    let Some(field) = fields.into_iter().find(|&field| due.get(field) != stated.get(field)) else {
        return Ok(());
    };
    let [stated, due] = [stated, due].map(|answer| answer.get(field).cloned().unwrap_or_default());
    Err(Forgery::Misstated { field: field.into(), stated, due })
}
