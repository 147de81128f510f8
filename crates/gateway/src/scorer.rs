//! From customers to their answers: pin a version, see who is present, look each customer up in the
//! bundle, and follow [`model::scoring`]'s recipe. All of it happens in this process's memory.

use std::sync::Arc;

use bundle::Bundle;
use charter::{Charter, CustomerId, FieldValues, MemberSet};
use model::scoring::Case;

use crate::{
    answer::{Answer, Refusal},
    versions::{Served, Versions},
};

/// One version, and who was missing for it at one moment. All the answers of a call come from one.
pub struct Scorer {
    bundle: Arc<Bundle>,
    missing: MemberSet,
    /// Whether whoever is missing was present within the charter's grace.
    recently_present: bool,
}

impl Scorer {
    /// For a request that has already arrived.
    pub async fn pin(versions: &Versions) -> Result<Self, Refusal> {
        let Served { bundle, presence } = versions.pin().await?;
        let absence = presence.roll_call(versions.patience).await?;
        let recently_present = absence.longest < bundle.charter.policy.absence_grace();
        Ok(Self { bundle, missing: absence.missing, recently_present })
    }

    pub fn charter(&self) -> &Charter {
        &self.bundle.charter
    }

    pub fn score(&self, customer: CustomerId, application: FieldValues, explain: bool) -> Answer {
        let Self { ref bundle, missing, recently_present } = *self;
        let version = Some(bundle.clone());
        let Some(row) = bundle.roster.row(customer) else {
            return Answer { version, application, ..Answer::refused(customer, Refusal::UnknownCustomer) };
        };
        let (embeddings, fields) = (&bundle.embeddings(row), application.of(&bundle.charter));
        let case = Case { embeddings, alerts: bundle.alerts(row), fields, missing, recently_present };
        let ruling = bundle.recipe.apply(&bundle.heads, &case, explain);
        let contributions = if ruling.is_some() { embeddings.concat() } else { Vec::new() };
        Answer { version, application, missing, contributions, ..Answer::ruled(customer, ruling) }
    }
}
