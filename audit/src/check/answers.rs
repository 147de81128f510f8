//! Every answer, against the table of statuses, the twin and the honest twin.

use super::{Evidence, Findings, Promise::*};
use crate::answer::{Answer, CERTIFIED, DEGRADED, FLAGGED, Offer, REFER, REFUSED, SILENCE, STATUSES};
use crate::history::History;
use crate::record::Reply;
use crate::twin::Twin;
use crate::verdict::Truth;
use crate::world::LIAR;

pub fn check(evidence: &Evidence, replies: &[Reply], history: &History, findings: &mut Findings) {
    let customers = evidence.twin.values().next().map_or(0, |known| known.customers.len());
    for reply in replies {
        let answer = &reply.answer;
        findings.count(STATUSES[usize::from(answer.status)], true);
        if answer.status == SILENCE {
            continue;
        }
        findings.hold(RepliesFollowTheTable, follows_the_table(reply), reply);
        let stranger = reply.customer as usize >= customers;
        let fits = if stranger { answer.status < DEGRADED } else { reply.http != 404 };
        findings.hold(OnlyStrangersAreUnknown, fits, reply);
        if answer.status < DEGRADED || stranger {
            continue;
        }
        let truth_in = |twin: &Twin| {
            twin.get(&history.source(answer.version)?)?.customers.get(reply.customer as usize).copied()
        };
        let truths = truth_in(&evidence.twin).zip(truth_in(&evidence.honest_twin));
        findings.hold(EveryVersionWasOrdered, truths.is_some(), reply);
        if let Some((truth, honest)) = truths {
            against_twin(reply, &truth, findings);
            against_honest_twin(reply, &honest, findings);
        }
    }
}

pub fn compare_twins(evidence: &Evidence, findings: &mut Findings) {
    for (known, honest) in evidence.twin.values().zip(evidence.honest_twin.values()) {
        for pair in known.customers.iter().zip(&honest.customers) {
            findings.hold(LiarTouchesNoOtherPanel, pair.0.without(LIAR).eq(pair.1.without(LIAR)), pair);
        }
    }
}

fn follows_the_table(reply: &Reply) -> bool {
    let answer = &reply.answer;
    match answer.status {
        REFUSED => {
            let codes: &[u16] = if reply.batched == 1 { &[200] } else { &[404, 429, 503] };
            let predicts = answer.prediction != 0 || answer.risk != 0.0 || answer.risk_bounds != [0.0; 2];
            let predicts = predicts || answer.offer != Offer::default();
            // With a version in hand, only a stranger or two absent members can keep a gateway from predicting.
            let has_cause = reply.http != 503 || answer.version == 0 || answer.missing.count_ones() >= 2;
            has_cause && codes.contains(&reply.http) && answer.action == REFER && !predicts
        }
        DEGRADED => reply.http == 200 && answer.missing.count_ones() == 1,
        FLAGGED | CERTIFIED => reply.http == 200 && answer.missing == 0,
        _ => false,
    }
}

fn against_twin(reply: &Reply, truth: &Truth, findings: &mut Findings) {
    let answer = reply.answer;
    let (promise, expected) = match (answer.status, answer.missing.count_ones()) {
        (DEGRADED, 1) => (DegradedAnswersAreTheTwins, truth.degraded(answer.missing)),
        _ => (FullAnswersAreTheTwins, truth.full()),
    };
    let panels = if reply.explained == 1 { expected.panels } else { 0 };
    let expected = Answer { version: answer.version, revision: answer.revision, panels, ..expected };
    findings.hold(promise, answer.is_about(expected), (reply, expected));
}

fn against_honest_twin(reply: &Reply, honest: &Truth, findings: &mut Findings) {
    let (answer, offer_bounds, honest) = (&reply.answer, honest.offer_bounds(LIAR), honest.full());
    if answer.status == CERTIFIED {
        findings.hold(
            CertifiedIsTheHonestPrediction,
            answer.prediction == honest.prediction,
            (reply, honest),
        );
    }
    let within = (answer.risk_bounds[0]..=answer.risk_bounds[1]).contains(&honest.risk);
    findings.hold(HonestRiskIsWithinBounds, within, (reply, honest));
    findings.hold(OffersAreWithinBounds, offer_bounds.contains(&answer.offer.risk), (reply, offer_bounds));
    findings.count("predictions that the liar flipped", answer.prediction != honest.prediction);
    findings.count("answers with an alert", answer.replay | answer.anomaly != 0);
}
