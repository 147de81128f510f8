//! Every answer, against the table of statuses, the twin and the honest twin.

use super::updates::awaits_erasure;
use super::{Evidence, Findings, Promise::*};
use crate::answer::{ANCHORED, CERTIFIED, DEGRADED, FLAGGED, Offer, REFER, REFUSED, SILENCE, STATUSES};
use crate::cast;
use crate::faults::expulsion;
use crate::history::History;
use crate::record::Reply;
use crate::verdict::{Layer, OWN_CUTOFFS, Truth};
use crate::world::{BANK, LIAR};

pub fn check(evidence: &Evidence, replies: &[Reply], history: &History, findings: &mut Findings) {
    let customers = evidence.twin.values().next().map_or(0, |known| known.customers.len());
    let layer = evidence.twin.values().next().map_or(Layer::Panels, |known| known.customers[0].layer());
    for reply in replies {
        let answer = &reply.answer;
        findings.count(STATUSES[usize::from(answer.status)], true);
        if answer.status == SILENCE {
            continue;
        }
        findings.hold(RepliesFollowTheTable, follows_the_table(evidence, reply, layer), reply);
        if cast::is_changing(reply.customer) {
            continue;
        }
        let stranger = reply.customer as usize >= customers;
        let fits = if stranger { answer.status < DEGRADED } else { reply.http != 404 };
        findings.hold(OnlyStrangersAreUnknown, fits, reply);
        if answer.status < DEGRADED || stranger {
            continue;
        }
        if let Some((twin, honest_twin)) = evidence.twins(history, reply, findings) {
            // A rollback has the risks of the version that it repeats, and alerts of its own.
            let Truth { replay, anomaly, .. } =
                evidence.twin[&answer.version].customers[reply.customer as usize];
            let expected = Truth { replay, anomaly, ..twin[reply.customer as usize] }.as_asked(reply);
            let promise =
                if answer.status == DEGRADED { DegradedAnswersAreTheTwins } else { FullAnswersAreTheTwins };
            findings.hold(promise, answer.is_about(expected, layer), (reply, expected));
            if expected.prediction != twin[reply.customer as usize].full().prediction {
                findings.hold(OwnCutoffsDecide, answer.prediction == expected.prediction, (reply, expected));
            }
            against_honest_twin(reply, &honest_twin[reply.customer as usize], findings);
        }
    }
}

impl Evidence {
    /// What the twin and the honest twin know of every customer, under the run whose contents a reply's version has.
    pub fn twins(
        &self,
        history: &History,
        reply: &Reply,
        findings: &mut Findings,
    ) -> Option<(&[Truth], &[Truth])> {
        let source =
            history.source(reply.answer.version).filter(|_| self.twin.contains_key(&reply.answer.version));
        let twins = source.and_then(|source| self.twin.get(&source).zip(self.honest_twin.get(&source)));
        findings.hold(EveryVersionWasOrdered, twins.is_some(), reply);
        if let Some(expulsion) = expulsion(&self.faults).filter(|it| it.to_us < reply.sent_us) {
            let has_liar = twins.is_some_and(|(twin, _)| twin.customers[0].expelled == 0);
            let is_named = reply.answer.missing & LIAR != 0 && reply.answer.action == REFER;
            findings.hold(ExpelledMembersHaveNoSay, has_liar == is_named, (expulsion, reply));
            findings.count("answers between an expulsion and the next version", has_liar);
        }
        twins.map(|(twin, honest_twin)| (&twin.customers[..], &honest_twin.customers[..]))
    }
}

pub fn compare_twins(evidence: &Evidence, history: &History, findings: &mut Findings) {
    let versions = evidence.twin.iter().zip(evidence.honest_twin.values());
    for ((_, known), honest) in versions.filter(|((version, _), _)| history.is_run(**version)) {
        for pair in known.customers.iter().zip(&honest.customers) {
            findings.hold(LiarTouchesNoOtherPanel, pair.0.without(LIAR).eq(pair.1.without(LIAR)), pair);
        }
        for cutoff in OWN_CUTOFFS {
            swap_rows(&known.customers, (&known.customers, 0), cutoff, findings);
            swap_rows(&known.customers, (&honest.customers, LIAR), cutoff, findings);
        }
    }
}

/// One exemplar is another for whom some members have lied, with a stock row or with none. In the `other` world the `liars`
/// may have done anything else besides, in training too.
fn swap_rows(twin: &[Truth], (other, liars): (&[Truth], u8), cutoff: f64, findings: &mut Findings) {
    let exemplars = |truths: &[Truth]| {
        Vec::from_iter(
            cast::EXEMPLARS.filter_map(|it| Some((cast::filed(it)?, truths[it as usize].at(cutoff)))),
        )
    };
    let (layer, swapped) = (twin[0].layer(), exemplars(other));
    for (rows, answer) in exemplars(twin) {
        let is_covered = |others: &cast::Rows| {
            let differ = (0..rows.len()).filter(|&member| rows[member] != others[member]);
            let liars = differ.fold(liars, |liars, member| liars | 1 << member) & !twin[0].expelled;
            match layer {
                Layer::Panels => answer.could_flip == 0 && liars.count_ones() <= 1,
                Layer::Anchored => {
                    liars & 1 << BANK == 0 && u64::from(liars.count_ones()) <= answer.holds_against
                }
            }
        };
        let flipped =
            swapped.iter().find(|(rows, it)| it.prediction != answer.prediction && is_covered(rows));
        findings.hold(PredictionsHoldAgainstAsManyAsTheySay, flipped.is_none(), (rows, answer, flipped));
        findings.count("exemplars that hold against two or more", answer.holds_against >= 2);
    }
}

fn follows_the_table(evidence: &Evidence, reply: &Reply, layer: Layer) -> bool {
    let answer = &reply.answer;
    let lacks_too_many =
        answer.missing.count_ones() >= 2 && (layer == Layer::Panels || answer.missing & 1 << BANK != 0);
    match answer.status {
        REFUSED => {
            let codes: &[u16] = if reply.batched == 1 { &[200] } else { &[404, 429, 503] };
            let predicts = answer.prediction != 0 || answer.risk != 0.0 || answer.risk_bounds != [0.0; 2];
            let predicts = predicts || answer.offer != Offer::default();
            // With a version in hand, only a stranger, too many absent members or an erasure that waits can keep a
            // gateway from predicting. One that may lack the bank's erasures names no version.
            let has_cause =
                reply.http != 503 || answer.version == 0 || lacks_too_many || awaits_erasure(evidence, reply);
            has_cause && codes.contains(&reply.http) && answer.action == REFER && !predicts
        }
        DEGRADED => reply.http == 200 && answer.missing != 0 && !lacks_too_many,
        FLAGGED | CERTIFIED | ANCHORED => reply.http == 200 && answer.missing == 0,
        _ => false,
    }
}

pub fn against_honest_twin(reply: &Reply, honest: &Truth, findings: &mut Findings) {
    let (answer, offer_bounds, rounding) =
        (&reply.answer, honest.offer_bounds(LIAR), honest.layer().rounding());
    let honest = honest.at(reply.cutoff);
    if matches!(answer.status, CERTIFIED | ANCHORED) {
        findings.hold(
            CertifiedIsTheHonestPrediction,
            answer.prediction == honest.prediction,
            (reply, honest),
        );
    }
    let within = (answer.risk_bounds[0] - rounding..=answer.risk_bounds[1] + rounding).contains(&honest.risk);
    findings.hold(HonestRiskIsWithinBounds, within, (reply, honest));
    findings.hold(OffersAreWithinBounds, offer_bounds.contains(&answer.offer.risk), (reply, offer_bounds));
    let flipped = answer.prediction != honest.prediction;
    findings.count("predictions that the liar flipped", flipped);
    findings.count(
        "predictions that the liar flipped, of updated customers",
        flipped && cast::is_changing(reply.customer),
    );
    findings.count("answers with an alert", answer.replay | answer.anomaly != 0);
}
