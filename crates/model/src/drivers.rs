//! Which members and which fields drove a risk.
//!
//! A member's effect is how far the panels' log-odds would fall, on average, if it found the customer typical.
//! With `scores` the heads are monotone, so the effect is adverse just when the member's scores are worse than
//! its typical ones. The member can see that for itself, which is why its reasons agree with the drivers.
//!
//! The effects do not quite add up to the served risk, because heads bend and the clamp discounts a member that
//! stands alone. So they are scaled until they do, in a way that changes no sign.
//!
//! The anchored layer's risk is a sum, so nothing is scaled there. Each other member's effect is how far its own term
//! would fall, and the bank's is the rest, as long as that has the sign of the bank's own panel.
//!
//! The product is never a driver. Everything is measured against a typical customer who asks for the same one.

use charter::{Disclosure, MemberId, MemberSet};

use crate::{
    Heads,
    privacy::{log_odds, sigmoid},
    slopes,
    verdict::AnchoredRule,
};

/// Keeps the log-odds of a risk of 0 or 1 finite.
const LEAST_RISK: f64 = 1e-9;

#[derive(Clone, Debug, PartialEq)]
pub struct Drivers {
    /// The risk of a customer whom every member finds typical, with the median loan of the same product. Under the
    /// panels it is the bench's.
    pub base_risk: f64,
    /// What each member added to the log-odds of default, greatest first.
    pub log_odds: Vec<(MemberId, f64)>,
    /// What each application field added, against the median loan's, in the charter's order.
    pub fields: Vec<f64>,
}

impl Heads {
    /// Which members and which fields drove one application's served `risk`, under the panels.
    pub fn drivers(&self, embeddings: &[&[u8]], application: &[f64], risk: f64) -> Drivers {
        let layout = self.layout();
        let said = layout.values_of(embeddings);
        let asked = self.scores_of(said, application);
        let fall_to = |other: Vec<f32>| {
            let falls = asked.iter().zip(other).map(|(asked, other)| f64::from(asked - other));
            falls.sum::<f64>() / asked.len() as f64
        };
        let of_field = |field| fall_to(self.scores_of(said, &with_median(application, field)));
        let of_member = |member: MemberId| {
            let (slopes, typical) = (self.slopes(member), self.typical(member));
            let push = slopes::push(slopes, typical, &embeddings[member.index()][..slopes.len()]);
            let if_typical = |other: MemberId, at: usize| match layout.disclosure() {
                _ if other != member => said(other, at),
                // All of its scores move the same way, or their effects could differ in sign from their mean.
                Disclosure::Scores => said(member, at) - push / slopes.iter().sum::<f32>(),
                Disclosure::Rich => typical[at],
            };
            fall_to(self.scores_of(if_typical, application))
        };
        let fields: Vec<_> = (0..application.len().min(self.fields().len())).map(of_field).collect();
        let mut effects: Vec<_> = layout.members().iter().map(of_member).collect();

        let median = self.fields().median_like(application);
        let base = self.scores_of(|member, at| self.typical(member)[at], &median)[layout.panels().len() - 1];
        let whole = f64::from(log_odds(risk.clamp(LEAST_RISK, 1.0 - LEAST_RISK)) - base);
        let left_over = scale_to(&mut effects, whole - fields.iter().sum::<f64>());
        Drivers::new(sigmoid(base + left_over as f32).into(), effects, fields)
    }

    /// No driver has another sign than its member's own reasons, or a notice could cite a member, the bank included,
    /// whose own scores speak for the customer.
    pub(crate) fn anchored_drivers(
        &self,
        rule: &AnchoredRule,
        embeddings: &[&[u8]],
        application: &[f64],
    ) -> Drivers {
        let (layout, said) = (self.layout(), self.layout().values_of(embeddings));
        let bank = layout.bank().expect("an anchored layout has a bank");
        let mut drivers = self.drivers_with_the_rest_as_the_banks(rule, embeddings, application);
        let with_typical = |members: MemberSet| {
            let value = |member, at| {
                if members.contains(member) { self.typical(member)[at] } else { said(member, at) }
            };
            self.scores_of(value, &[])
        };
        let (asked, excess) = (with_typical(MemberSet::EMPTY), drivers.of(bank));
        // What the member's own values add to the panel at this place, beside typical ones.
        let own =
            |member, panel: usize| f64::from(asked[panel] - with_typical(MemberSet::only(member))[panel]);
        if excess * own(bank, 0) >= 0.0 {
            return drivers;
        }

        // The terms move with the bank's forecasts, and here by more than its own panel does. So the others take the excess.
        // None goes beyond what its term adds to a typical customer's, nor past zero against its own values.
        let (way, typical) = (excess.signum(), with_typical(layout.members()));
        let mut rooms = vec![0.0; layout.members().len()];
        for (panel, ((member, term), (_, usual))) in
            (1..).zip(rule.adjustments(&asked).zip(rule.adjustments(&typical)))
        {
            let furthest = if way * own(member, panel) > 0.0 { f64::INFINITY } else { 0.0 };
            rooms[member.index()] =
                ((way * (term - usual)).min(furthest) - way * drivers.of(member)).max(0.0);
        }
        let room: f64 = rooms.iter().sum();
        let share = (excess.abs() / room).min(1.0);
        let effect = |member: MemberId| match member == bank {
            true => 0.0,
            false => drivers.of(member) + way * share * rooms[member.index()],
        };
        let effects = layout.members().iter().map(effect).collect();
        if room < excess.abs() {
            let left_over = excess - way * room;
            drivers.base_risk = 1.0 / (1.0 + (1.0 / drivers.base_risk - 1.0) * libm::exp(-left_over));
        }
        Drivers::new(drivers.base_risk, effects, drivers.fields)
    }

    /// Each other member's own effect, and all the rest as the bank's. Receipts of release 5.0.0 state these bits.
    pub(crate) fn drivers_with_the_rest_as_the_banks(
        &self,
        rule: &AnchoredRule,
        embeddings: &[&[u8]],
        application: &[f64],
    ) -> Drivers {
        let (layout, said) = (self.layout(), self.layout().values_of(embeddings));
        let with_typical = |members: MemberSet, application: &[f64]| {
            let value = |member, at| {
                if members.contains(member) { self.typical(member)[at] } else { said(member, at) }
            };
            rule.log_odds(&self.scores_of(value, application))
        };
        let median = self.fields().median_like(application);
        let (asked, base) =
            (with_typical(MemberSet::EMPTY, application), with_typical(layout.members(), &median));
        let of_field = |field| asked - with_typical(MemberSet::EMPTY, &with_median(application, field));
        let fields: Vec<_> = (0..application.len().min(self.fields().len())).map(of_field).collect();
        let of_member = |member| {
            if layout.sealed_levels(member).marks_no_record() && said(member, 0) == 0.0 {
                // Having no record is the same news for everyone, whatever the bank would have forecast.
                return with_typical(layout.members().without(member), &median) - base;
            }
            asked - with_typical(MemberSet::only(member), application)
        };
        let mut effects: Vec<_> = layout.members().iter().map(of_member).collect();
        let rest = asked - base - effects.iter().chain(&fields).sum::<f64>();
        effects[layout.bank().expect("an anchored layout has a bank").index()] += rest;
        Drivers::new(1.0 / (1.0 + libm::exp(-base)), effects, fields)
    }
}

impl Drivers {
    /// `effects` is by member.
    fn new(base_risk: f64, effects: Vec<f64>, fields: Vec<f64>) -> Self {
        let mut log_odds: Vec<_> = (0..).map(MemberId).zip(effects).collect();
        log_odds.sort_by(|a, b| b.1.total_cmp(&a.1));
        Self { base_risk, log_odds, fields }
    }

    fn of(&self, member: MemberId) -> f64 {
        self.log_odds.iter().find(|it| it.0 == member).map_or(0.0, |it| it.1)
    }
}

fn with_median(application: &[f64], field: usize) -> Vec<f64> {
    let mut changed = application.to_vec();
    changed[field] = f64::NAN;
    changed
}

/// Multiplies the adverse effects by a factor, and divides the others by it, so that they add up to `total`.
/// That cannot be done if none has the total's sign. They then stay as they are, and this returns the shortfall.
fn scale_to(effects: &mut [f64], total: f64) -> f64 {
    let size = |sign: f64| effects.iter().map(|effect| (sign * effect).max(0.0)).sum::<f64>();
    let (adverse, favourable) = (size(1.0), size(-1.0));
    if !effects.iter().any(|effect| effect * total > 0.0) {
        return total - (adverse - favourable);
    }
    let scaled_size = (total * total + 4.0 * adverse * favourable).sqrt();
    for effect in effects {
        if *effect > 0.0 {
            *effect *= (scaled_size + total) / (2.0 * adverse);
        } else if *effect < 0.0 {
            *effect *= (scaled_size - total) / (2.0 * favourable);
        }
    }
    0.0
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn effects_are_scaled_to_any_total_and_keep_their_signs() {
        for before in [[0.3, -1.1, 2.0, 0.0], [0.3, 1.1, 2.0, 0.0], [-0.3, -1e-9, 0.0, 0.0], [0.0; 4]] {
            for total in [-4.0, -0.01, 0.0, 0.01, 4.0] {
                let mut after = before;
                let left_over = scale_to(&mut after, total);
                assert!((after.iter().sum::<f64>() + left_over - total).abs() < 1e-12);
                assert_eq!(after.map(|it| it.total_cmp(&0.0)), before.map(|it| it.total_cmp(&0.0)));
                assert!(left_over == 0.0 || before.iter().all(|effect| effect * total <= 0.0));
            }
        }
    }

    #[test]
    fn effects_that_add_up_are_left_as_they_are() {
        let mut effects = [0.25, -1.0, 2.0, 0.0];
        assert_eq!((scale_to(&mut effects, 1.25), effects), (0.0, [0.25, -1.0, 2.0, 0.0]));
    }
}
