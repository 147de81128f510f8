//! A charter's top layer, whichever it is.
//!
//! A layer reads a few *outputs* of the heads for each application. They are probabilities under the panels, and
//! log-odds under the anchored layer, so only the layer that gave them can make sense of them.

use arrayvec::ArrayVec;
use charter::{Charter, MAX_MEMBERS, MemberId, MemberSet, Panel, TopLayer};

use crate::{
    Drivers, Heads,
    alerts::Alerts,
    kernel::{sigmoids, widely},
    offer::{Assessment, OfferRule},
    verdict::{AnchoredRule, PanelRule, Risks, Verdict, widen},
};

#[derive(Clone)]
pub struct Layer {
    rules: Rules,
    /// For each output, the members that have a hand in it.
    hands: ArrayVec<Panel, { Self::MAX_OUTPUTS }>,
    suspects: MemberSet,
}

/// What a layer makes of one application's outputs, before it hears of alerts or of who is missing.
#[derive(Debug, PartialEq)]
pub struct Weighed {
    pub(crate) full: Verdict,
    pub(crate) assessment: Assessment,
}

#[derive(Clone)]
enum Rules {
    Panels(PanelRule, OfferRule),
    Anchored(AnchoredRule),
}

impl Layer {
    /// There is a panel for each pair of members, and the bench.
    pub const MAX_OUTPUTS: usize = MAX_MEMBERS * (MAX_MEMBERS - 1) / 2 + 1;

    pub fn of(charter: &Charter) -> Self {
        let (everyone, bank) = (charter.everyone(), charter.bank());
        let mut hands = ArrayVec::from_iter(charter.top_layer.panels(everyone, bank));
        let (rules, trusts_bank) = match charter.top_layer {
            TopLayer::Panels => {
                let rule = PanelRule::new(everyone, charter.cutoff);
                (Rules::Panels(rule, OfferRule::of(charter)), charter.policy.trust_label_holder)
            }
            TopLayer::Anchored => {
                hands.push(MemberSet::only(bank));
                let anchor = charter.anchor.unwrap_or_default();
                (Rules::Anchored(AnchoredRule::new(everyone, bank, anchor, charter.cutoff)), true)
            }
        };
        Self { rules, hands, suspects: if trusts_bank { everyone.without(bank) } else { everyone } }
    }

    /// This layer, judging at another cut-off.
    pub(crate) fn at(&self, cutoff: f64) -> Self {
        let rules = match &self.rules {
            Rules::Panels(verdict, offer) => Rules::Panels(verdict.at(cutoff), offer.at(cutoff)),
            Rules::Anchored(rule) => Rules::Anchored(rule.at(cutoff)),
        };
        Self { rules, hands: self.hands.clone(), suspects: self.suspects }
    }

    /// How many outputs one application has.
    pub fn width(&self) -> usize {
        self.hands.len()
    }

    /// The members against which its offers protect.
    pub fn suspects(&self) -> MemberSet {
        self.suspects
    }

    /// Row by row. `applications` has each row's fields, end to end.
    pub fn outputs(
        &self,
        heads: &Heads,
        embeddings: &[&[u8]],
        applications: &[f64],
        rows: usize,
    ) -> Vec<f32> {
        match self.rules {
            Rules::Panels(..) => heads.risks(embeddings, applications, rows),
            Rules::Anchored(_) => heads.scores(embeddings, applications, rows),
        }
    }

    /// Writes one customer's [outputs](Self::outputs). It allocates nothing.
    pub fn write_outputs(
        &self,
        heads: &Heads,
        embeddings: &[&[u8]],
        application: &[f64],
        outputs: &mut [f32],
    ) {
        match self.rules {
            Rules::Panels(..) => heads.customer_risks(embeddings, application, outputs),
            Rules::Anchored(_) => heads.customer_scores(embeddings, application, outputs),
        }
    }

    /// Writes many customers' outputs, equal to the bit. A row of `contributions` has the members' embeddings side by
    /// side.
    pub fn write_all_outputs(
        &self,
        heads: &Heads,
        contributions: &[u8],
        applications: &[f64],
        outputs: &mut [f32],
    ) {
        heads.write_all_scores(contributions, applications, outputs);
        if let Rules::Panels(..) = self.rules {
            sigmoids(outputs);
        }
    }

    pub(crate) fn serve(&self, full: Verdict, missing: MemberSet, alerts: Alerts) -> Option<Verdict> {
        match &self.rules {
            Rules::Panels(..) => PanelRule::serve(full, missing, alerts),
            Rules::Anchored(rule) => rule.serve(full, missing, alerts),
        }
    }

    pub fn weigh(&self, outputs: &[f32]) -> Weighed {
        Weighed { full: self.full(outputs), assessment: self.assess(outputs) }
    }

    /// Adds one to `all` for each row of outputs.
    pub fn weigh_all(&self, mut outputs: &[f32], all: &mut Vec<Weighed>) {
        const LANES: usize = 8;
        if let Rules::Panels(verdicts, offers) = &self.rules {
            widely(
                #[inline(always)]
                || {
                    while let Some(rows) = outputs.split_off(..LANES * self.width()) {
                        let risks = Risks::<LANES>::of(rows);
                        let (full, assess) = (verdicts.full_by_lane(&risks), offers.assess_by_lane(&risks));
                        all.extend(
                            (0..LANES).map(|lane| Weighed { full: full(lane), assessment: assess(lane) }),
                        );
                    }
                },
            );
        }
        all.extend(outputs.chunks_exact(self.width()).map(|row| self.weigh(row)));
    }

    /// The verdict when every member is present and holds a record, and there is no alert.
    pub fn full(&self, outputs: &[f32]) -> Verdict {
        match &self.rules {
            Rules::Panels(rule, _) => rule.full(outputs),
            Rules::Anchored(rule) => rule.full(outputs),
        }
    }

    pub fn assess(&self, outputs: &[f32]) -> Assessment {
        match &self.rules {
            Rules::Panels(_, rule) => rule.assess(outputs),
            Rules::Anchored(rule) => rule.assess(outputs),
        }
    }

    /// Each panel's probability of default, as an explanation shows it.
    pub fn panel_risks(&self, outputs: &[f32]) -> Vec<f64> {
        match &self.rules {
            Rules::Panels(..) => outputs.iter().copied().map(widen).collect(),
            Rules::Anchored(rule) => rule.panel_risks(outputs),
        }
    }

    /// The member whose bad news the panels' clamp kept from declining the application.
    pub fn discounted(&self, outputs: &[f32]) -> Option<MemberId> {
        match &self.rules {
            Rules::Panels(_, rule) => rule.discounted(outputs),
            Rules::Anchored(_) => None,
        }
    }

    /// Which members and which fields drove one application's served `risk`.
    pub fn drivers(&self, heads: &Heads, embeddings: &[&[u8]], application: &[f64], risk: f64) -> Drivers {
        match &self.rules {
            Rules::Panels(..) => heads.drivers(embeddings, application, risk),
            Rules::Anchored(rule) => heads.anchored_drivers(rule, embeddings, application),
        }
    }

    /// The drivers that a receipt of release 5.0.0 states, where those are not [`Self::drivers`].
    pub fn former_drivers(
        &self,
        heads: &Heads,
        embeddings: &[&[u8]],
        application: &[f64],
    ) -> Option<Drivers> {
        let Rules::Anchored(rule) = &self.rules else { return None };
        Some(heads.drivers_with_the_rest_as_the_banks(rule, embeddings, application))
    }

    /// Turns every output that the liars have a hand in to certain default, or else to certain repayment. What is lent
    /// never rises with such an output, so no real lie does more.
    pub fn assume_worst(&self, liars: MemberSet, to_default: bool, outputs: &mut [f32]) {
        let extremes = match self.rules {
            Rules::Panels(..) => [0.0, 1.0],
            Rules::Anchored(_) => [f32::MIN, f32::MAX],
        };
        for (output, hands) in outputs.iter_mut().zip(&self.hands) {
            if liars.iter().any(|liar| hands.contains(liar)) {
                *output = extremes[usize::from(to_default)];
            }
        }
    }
}
