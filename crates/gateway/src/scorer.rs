//! From customers to their answers: pin a version, see who is present, look each customer up in the
//! bundle, run the heads, and apply the verdict rule and the charter's policy. All of it happens in this
//! process's memory.

use std::sync::Arc;

use bundle::Bundle;
use charter::{Charter, CustomerId, FieldValues, MAX_MEMBERS, MemberSet};

use crate::{
    answer::{Answer, Explanation, Refusal},
    versions::{Served, Versions},
};

/// There is a panel for each pair of members, and the bench.
const MAX_RISKS: usize = MAX_MEMBERS * (MAX_MEMBERS - 1) / 2 + 1;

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
        let (bundle, missing) = (&self.bundle, self.missing);
        let refused = |refusal| Answer {
            version: Some(bundle.clone()),
            application,
            ..Answer::refused(customer, refusal)
        };
        let Some(row) = bundle.roster.row(customer) else { return refused(Refusal::UnknownCustomer) };

        let (embeddings, fields, mut room) =
            (bundle.embeddings(row), application.of(&bundle.charter), [0.0; MAX_RISKS]);
        let alerts = bundle.heads.alerts_with(bundle.alerts(row), fields);
        let risks = &mut room[..bundle.layout.panels().len()];
        bundle.heads.customer_risks_with(&embeddings, fields, risks);
        let Some(verdict) = bundle.rule.judge(missing, alerts, risks) else {
            return Answer { missing, ..refused(Refusal::TooFewMembers) };
        };
        let explain = explain.then(|| Explanation {
            drivers: bundle.heads.drivers(&embeddings, fields, verdict.risk),
            risks: risks.to_vec(),
        });
        Answer {
            customer,
            application_id: None,
            application,
            version: Some(bundle.clone()),
            verdict: Ok(verdict),
            advice: Some(bundle.offer_rule.advise(&verdict, alerts, self.recently_present, risks)),
            missing,
            alerts,
            explanation: explain.map(Box::new),
            receipt: None,
        }
    }
}
