//! The whole recipe for one application: the heads, the alerts, the verdict, the offer and the explanation.
//! Whatever serves a decision, or works one out again, does it here.

use std::borrow::Cow;

use charter::{Charter, MemberId, MemberSet, Policy};

use crate::{
    Layer, Weighed, alerts::Alerts, drivers::Drivers, heads::Heads, offer::Advice, verdict::Verdict,
};

/// What a charter adds to a version's heads.
#[derive(Clone)]
pub struct Recipe {
    layer: Layer,
    policy: Policy,
    cutoff: f64,
    /// This recipe at each product's cut-off.
    by_product: Vec<Self>,
}

/// All that a decision depends on, apart from its version.
pub struct Case<'a> {
    /// One for each member, in the charter's order.
    pub embeddings: &'a [&'a [u8]],
    /// The customer's alerts, as they were sealed with the version.
    pub alerts: Alerts,
    /// A value for each of the charter's [loan terms](Charter::loan_terms), or NaN.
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
    /// The risk of each of the layout's panels.
    pub risks: Vec<f64>,
    pub drivers: Drivers,
    /// The member whose bad news the clamp kept from declining the application.
    pub discounted: Option<MemberId>,
}

impl Recipe {
    pub fn of(charter: &Charter) -> Self {
        let (layer, policy) = (Layer::of(charter), charter.policy);
        let plain = Self { layer, policy, cutoff: charter.cutoff, by_product: Vec::new() };
        Self {
            by_product: charter.products.values().map(|it| plain.with_cutoff(it.cutoff)).collect(),
            ..plain
        }
    }

    fn with_cutoff(&self, cutoff: f64) -> Self {
        Self { layer: self.layer.at(cutoff), policy: self.policy, cutoff, by_product: Vec::new() }
    }

    /// The recipe for a request with these loan terms: at any cut-off that it has named, or else at its product's.
    /// It allocates nothing.
    pub fn at(&self, terms: &[f64], cutoff: Option<f64>) -> Cow<'_, Self> {
        let product = terms.last().filter(|&&place| place >= 0.0);
        let usual = product.and_then(|&place| self.by_product.get(place as usize)).unwrap_or(self);
        cutoff.map_or(Cow::Borrowed(usual), |cutoff| Cow::Owned(self.with_cutoff(cutoff)))
    }

    pub fn cutoff(&self) -> f64 {
        self.cutoff
    }

    pub fn layer(&self) -> &Layer {
        &self.layer
    }

    /// There is no ruling while too many members are missing for the top layer.
    pub fn apply(&self, heads: &Heads, case: &Case, explain: bool) -> Option<Ruling> {
        let Case { embeddings, fields, missing, recently_present, .. } = *case;
        let outputs = &mut [0.0; Layer::MAX_OUTPUTS][..self.layer.width()];
        self.layer.write_outputs(heads, embeddings, fields, outputs);
        let ruling = self.rule(outputs, heads.alerts_with(case.alerts, fields), missing, recently_present)?;
        let explanation = explain.then(|| {
            Box::new(Explanation {
                risks: self.layer.panel_risks(outputs),
                drivers: self.layer.drivers(heads, embeddings, fields, ruling.verdict.risk),
                discounted: self.layer.discounted(outputs),
            })
        });
        Some(Ruling { explanation, ..ruling })
    }

    /// The rest of the recipe, once the heads have given their outputs. `alerts` includes the application's own.
    pub fn rule(
        &self,
        outputs: &[f32],
        alerts: Alerts,
        missing: MemberSet,
        recently_present: bool,
    ) -> Option<Ruling> {
        self.conclude(&self.layer.weigh(outputs), alerts, missing, recently_present)
    }

    /// The rest of the recipe, once its own layer has weighed the heads' outputs.
    #[inline]
    pub fn conclude(
        &self,
        Weighed { full, assessment }: &Weighed,
        alerts: Alerts,
        missing: MemberSet,
        recently_present: bool,
    ) -> Option<Ruling> {
        let verdict = self.layer.serve(*full, missing, alerts)?;
        // The grace covers only one member.
        let recently_present = recently_present && missing.len() < 2;
        let advice = assessment.advise((&self.policy, self.cutoff), &verdict, alerts, recently_present);
        Some(Ruling { verdict, advice, alerts, explanation: None })
    }
}
