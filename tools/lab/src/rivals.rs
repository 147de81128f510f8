//! The top layers that ours is measured against. All use the production towers and heads, and differ
//! only in who sits on which panel and how the panels' risks become an answer.

use charter::{Charter, MemberId, MemberSet};
use model::{
    Heads, Layer, Layout,
    verdict::{Prediction, widen},
};
use serde::Serialize;

use crate::attack::Sheet;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum TopLayer {
    /// One split network over every member.
    Plain,
    /// The majority of one model for each member.
    Singles,
    /// The majority of one model for each member, and one for each pair.
    SinglesAndPairs,
    /// The charter's own.
    Tribunal,
}

/// What any top layer says about one application.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Ruling {
    pub risk: f64,
    pub declines: bool,
    /// Whether the top layer claims that no one member could have changed the prediction.
    pub certified: bool,
    /// Under the anchored layer, which claims that of all members but the bank, how many of them could not have.
    pub holds_against: Option<u8>,
    /// Those that could have. A rival names none while a member is missing.
    pub could_flip: MemberSet,
}

impl TopLayer {
    pub const ALL: [Self; 4] = [Self::Plain, Self::Singles, Self::SinglesAndPairs, Self::Tribunal];

    pub fn name(self) -> &'static str {
        ["plain network", "singles", "singles and pairs", "Tribunal"][self as usize]
    }
}

/// A top layer under one charter.
#[derive(Clone)]
pub struct Court {
    pub layout: Layout,
    cutoff: f64,
    /// The rivals have none, and go by the majority.
    rule: Option<Layer>,
}

impl Court {
    pub fn new(top: TopLayer, charter: &Charter) -> Self {
        let everyone = charter.everyone();
        let singles = everyone.iter().map(MemberSet::only);
        let later = |a| everyone.iter().filter(move |&b| a < b).map(move |b| MemberSet::only(a).with(b));
        let seat = |panels| Layout::new(panels, &charter.learning);
        let layout = match top {
            TopLayer::Plain => seat(vec![everyone]),
            TopLayer::Singles => seat(singles.collect()),
            TopLayer::SinglesAndPairs => seat(singles.chain(everyone.iter().flat_map(later)).collect()),
            TopLayer::Tribunal => Layout::of(charter),
        };
        let rule = (top == TopLayer::Tribunal).then(|| Layer::of(charter));
        Self { layout, cutoff: charter.cutoff, rule }
    }

    /// For a missing member, give a rival that member's average embedding, and Tribunal its sealed one.
    pub fn hear(&self, heads: &Heads, said: &[Sheet], missing: Option<MemberId>) -> Vec<Ruling> {
        let (embeddings, rows) = (Vec::from_iter(said.iter().map(|sheet| &sheet.bytes[..])), said[0].rows());
        let (outputs, width) = match &self.rule {
            Some(layer) => (layer.outputs(heads, &embeddings, &[], rows), layer.width()),
            None => (heads.risks(&embeddings, &[], rows), self.layout.panels().len()),
        };
        outputs.chunks(width).map(|outputs| self.rule(outputs, missing)).collect()
    }

    pub fn rule(&self, risks: &[f32], missing: Option<MemberId>) -> Ruling {
        let Some(rule) = &self.rule else {
            let ruling = self.majority(risks);
            return missing.map_or(ruling, |_| Ruling {
                certified: false,
                could_flip: MemberSet::EMPTY,
                ..ruling
            });
        };
        let verdict = rule.full(risks);
        Ruling {
            risk: verdict.risk,
            declines: verdict.prediction == Prediction::Decline,
            certified: missing.is_none() && verdict.standing.is_firm(),
            holds_against: verdict.holds_against,
            could_flip: verdict.standing.could_flip(),
        }
    }

    pub fn is_rival(&self) -> bool {
        self.rule.is_none()
    }

    /// The median risk. It is certified if it has its majority among the panels without any one member.
    fn majority(&self, risks: &[f32]) -> Ruling {
        let mut sorted: Vec<_> = risks.iter().copied().map(widen).collect();
        sorted.sort_by(f64::total_cmp);
        let middle = sorted.len() / 2;
        let declines = sorted[middle] > self.cutoff;
        let needed = if declines { sorted.len() - middle } else { middle + 1 };
        let votes = self.layout.panels().iter().zip(risks);
        let agreeing = votes.filter(|&(_, &risk)| (widen(risk) > self.cutoff) == declines);
        let holds_without = |member| agreeing.clone().filter(|(p, _)| !p.contains(member)).count() >= needed;
        let could_flip: MemberSet =
            self.layout.members().iter().filter(|&member| !holds_without(member)).collect();
        Ruling {
            risk: sorted[middle],
            declines,
            certified: could_flip.is_empty(),
            holds_against: None,
            could_flip,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::attack::charter_of;

    #[test]
    fn a_majority_is_certified_exactly_when_no_member_can_turn_it() {
        let charter = charter_of(&["a", "b", "c", "d", "e"].map(String::from), "a");
        for top in [TopLayer::Plain, TopLayer::Singles, TopLayer::SinglesAndPairs] {
            let court = Court::new(top, &charter);
            let panels = court.layout.panels();
            for votes in 0..1u32 << panels.len() {
                let rule = |liar: MemberSet, lie: f32| {
                    let risk = |at: usize| match liar.iter().any(|member| panels[at].contains(member)) {
                        true => lie,
                        false => (votes >> at & 1) as f32,
                    };
                    court.rule(&(0..panels.len()).map(risk).collect::<Vec<_>>(), None)
                };
                let honest = rule(MemberSet::EMPTY, 0.0);
                let turns = |member| rule(MemberSet::only(member), f32::from(!honest.declines)).declines;
                let can_turn = charter.everyone().iter().any(|member| turns(member) != honest.declines);
                assert_eq!(honest.certified, !can_turn, "{top:?}, {votes:b}");
            }
        }
    }
}
