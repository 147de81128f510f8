//! The whole recipe for one application: the heads, the alerts, the verdict, the offer and the explanation.
//! Whatever serves a decision, or works one out again, does it here.

use charter::{Charter, MAX_MEMBERS, MemberId, MemberSet};

use crate::{
    alerts::Alerts,
    drivers::Drivers,
    heads::Heads,
    offer::{Advice, OfferRule},
    verdict::{Rule, Verdict},
};

/// There is a panel for each pair of members, and the bench.
const MAX_RISKS: usize = MAX_MEMBERS * (MAX_MEMBERS - 1) / 2 + 1;

/// What a charter adds to a version's heads.
pub struct Recipe {
    rule: Rule,
    offer_rule: OfferRule,
    risk_count: usize,
}

/// All that a decision depends on, apart from its version.
pub struct Case<'a> {
    /// One for each member, in the charter's order.
    pub embeddings: &'a [&'a [u8]],
    /// The customer's alerts, as they were sealed with the version.
    pub alerts: Alerts,
    /// A value for each of the charter's application fields, or NaN.
    pub fields: &'a [f64],
    pub missing: MemberSet,
    /// Whether whoever is missing was present within the charter's grace.
    pub recently_present: bool,
}

pub struct Ruling {
    pub verdict: Verdict,
    pub advice: Advice,
    /// The customer's, and those that the application draws by itself.
    pub alerts: Alerts,
    pub explanation: Option<Box<Explanation>>,
}

pub struct Explanation {
    /// Each panel's risk, and then the bench's.
    pub risks: Vec<f32>,
    pub drivers: Drivers,
    /// The member whose bad news the clamp kept from declining the application.
    pub discounted: Option<MemberId>,
}

impl Recipe {
    pub fn of(charter: &Charter) -> Self {
        Self {
            rule: Rule::new(charter.everyone(), charter.cutoff),
            offer_rule: OfferRule::of(charter),
            risk_count: charter.everyone().panels().len() + 1,
        }
    }

    /// There is no ruling while two members are missing.
    pub fn apply(&self, heads: &Heads, case: &Case, explain: bool) -> Option<Ruling> {
        let Case { embeddings, fields, missing, recently_present, .. } = *case;
        let risks = &mut [0.0; MAX_RISKS][..self.risk_count];
        heads.customer_risks(embeddings, fields, risks);
        let alerts = heads.alerts_with(case.alerts, fields);
        let verdict = self.rule.judge(missing, alerts, risks)?;
        let explanation = explain.then(|| {
            Box::new(Explanation {
                risks: risks.to_vec(),
                drivers: heads.drivers(embeddings, fields, verdict.risk),
                discounted: self.offer_rule.discounted(risks),
            })
        });
        let advice = self.offer_rule.advise(&verdict, alerts, recently_present, risks);
        Some(Ruling { verdict, advice, alerts, explanation })
    }
}
