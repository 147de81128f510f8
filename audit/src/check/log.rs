//! The decision log holds every answer that named a version, and nothing unasked. Only the loss of both a gateway's
//! disk and a mirror's may cost it anything, and then it must say so.

use std::collections::BTreeSet;

use super::{Evidence, Findings, Promise::*};
use crate::answer::application_id;
use crate::decisions::Decision;
use crate::record::{Reply, SECOND_US};
use crate::world::customer_id;

/// How long a running gateway may keep a decision out of the store: 2 s to fill a file, 2 s for the
/// file before it to reach the store, and 1 s for writing.
const ON_DISK_ONLY_US: u64 = 5 * SECOND_US;
/// From -7 to 7, and null. A member that grades can show the bank no more kinds of row than this.
const GRADES: usize = 16;

pub fn decision(reply: &Reply) -> Decision {
    let (customer, application) = (customer_id(reply.customer), application_id(reply.application));
    Decision::new(reply.gateway, (&customer, application.as_deref(), reply.decision_id), reply.answer)
}

pub fn check(evidence: &Evidence, findings: &mut Findings) {
    let (replies, losses) = (&evidence.record.replies, excusable_losses(evidence));
    let may_be_lost = |reply: &Reply| {
        losses.iter().any(|&(gateway, from_us, to_us)| {
            gateway == reply.gateway && from_us <= reply.received_us && reply.sent_us <= to_us
        })
    };
    let mut logged = evidence.log.decisions.clone();
    logged.sort_unstable();

    // Equal answers cannot be told apart, so those that may not be lost come first, and are matched first.
    let answered = replies.iter().filter(|reply| reply.answer.version != 0);
    let mut given: Vec<_> = answered.map(|reply| (decision(reply), may_be_lost(reply), reply)).collect();
    given.sort_unstable_by_key(|(decision, excused, _)| (*decision, *excused));
    let mut unmatched = logged.iter().copied().peekable();
    let mut losers = BTreeSet::new();
    for (decision, excused, reply) in given {
        let found = take(&mut unmatched, decision);
        findings.hold(EveryAnswerIsLogged, found || excused, reply);
        findings.count("decisions lost with disks", !found && excused);
        losers.extend((!found).then_some(reply.gateway));
    }
    check_gaps(evidence, &losers, &losses, findings);
    for version in evidence.log.graded.chunk_by(|a, b| a[0] == b[0]) {
        findings.hold(
            GradesAreAllThatLeaves,
            version.len() <= GRADES,
            ("version", version[0][0], version.len()),
        );
    }

    let mut asked: Vec<u64> = replies.iter().map(|reply| decision(reply).question).collect();
    asked.sort_unstable();
    let mut unmatched = asked.into_iter().peekable();
    for decision in logged {
        findings.hold(NothingElseIsLogged, take(&mut unmatched, decision.question), decision);
    }
}

/// Moves along a sorted sequence, and uses up one `wanted` if it is there.
fn take<T: Ord>(sorted: &mut std::iter::Peekable<impl Iterator<Item = T>>, wanted: T) -> bool {
    while sorted.next_if(|next| *next < wanted).is_some() {}
    sorted.next_if_eq(&wanted).is_some()
}

/// A gateway that lost decisions must have a gap, and a gap must have a cause.
fn check_gaps(
    evidence: &Evidence,
    losers: &BTreeSet<u32>,
    losses: &[(u32, u64, u64)],
    findings: &mut Findings,
) {
    let gaps = &evidence.log.gaps;
    let unstated = losers.iter().find(|&&loser| !gaps.iter().any(|gap| gap.gateway() == Some(loser)));
    findings.hold(GapsAreStatedTruly, unstated.is_none(), ("no gap is stated for gateway", unstated));
    for gap in gaps {
        findings.hold(GapsAreStatedTruly, losses.iter().any(|loss| gap.gateway() == Some(loss.0)), gap);
        findings.count("stated gaps", true);
    }
}

/// Each gateway that lost a disk, with the span of time whose decisions may have been on no third one. The span
/// reaches back to when the gateway last ran undisturbed for long enough to empty it. It counts only if a mirror
/// lost its disk too, in that span or before the cluster next had as long a rest.
fn excusable_losses(evidence: &Evidence) -> Vec<(u32, u64, u64)> {
    let mut losses = Vec::new();
    for loss in evidence.faults.iter().filter(|fault| fault.lost_disks) {
        for &gateway in &loss.gateways {
            let mut from_us = loss.from_us;
            let own = || evidence.faults.iter().filter(|fault| fault.gateways.contains(&gateway));
            while let Some(earlier) =
                own().find(|it| it.from_us < from_us && from_us <= it.to_us + ON_DISK_ONLY_US)
            {
                from_us = earlier.from_us;
            }
            let (from_us, mut rest_us) = (from_us.saturating_sub(ON_DISK_ONLY_US), loss.to_us);
            while let Some(later) = evidence
                .faults
                .iter()
                .find(|it| rest_us < it.to_us && it.from_us <= rest_us + ON_DISK_ONLY_US)
            {
                rest_us = later.to_us;
            }
            if evidence.faults.iter().any(|it| it.lost_mirrors && it.overlaps(from_us, rest_us)) {
                losses.push((gateway, from_us, loss.to_us));
            }
        }
    }
    losses
}
