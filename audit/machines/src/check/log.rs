//! The decision log holds every answer, but for the last moments before a crash, and nothing unasked.

use super::{Evidence, Findings, Promise::*};
use crate::answer::REFUSED;
use crate::decisions::Decision;
use crate::record::{Reply, SECOND_US};
use crate::world::customer_id;

/// A gateway writes a file this often. A crash may lose that much, and a lost disk one file more.
const FILE_US: u64 = 2 * SECOND_US;
/// The documents allow "the moment that writing a file takes".
const WRITING_US: u64 = SECOND_US;

pub fn check(evidence: &Evidence, findings: &mut Findings) {
    let replies = &evidence.record.replies;
    let decision = |reply: &Reply| Decision::new(reply.gateway, customer_id(reply.customer), reply.answer);
    let mut logged = evidence.decisions.clone();
    logged.sort_unstable();

    // Equal answers cannot be told apart, so those that may not be lost come first, and are matched first.
    let answered = replies.iter().filter(|reply| reply.answer.status >= REFUSED);
    let mut given: Vec<_> =
        answered.map(|reply| (decision(reply), may_be_lost(evidence, reply), reply)).collect();
    given.sort_unstable_by_key(|(decision, excused, _)| (*decision, *excused));
    let mut unmatched = logged.iter().copied().peekable();
    for (decision, excused, reply) in given {
        let found = take(&mut unmatched, decision);
        findings.hold(EveryAnswerIsLogged, found || excused, reply);
        findings.count("decisions lost in crashes", !found && excused);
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

fn may_be_lost(evidence: &Evidence, reply: &Reply) -> bool {
    evidence.faults.iter().filter(|fault| fault.crashed.contains(&reply.gateway)).any(|fault| {
        let reach_us = WRITING_US + if fault.wiped { 2 * FILE_US } else { FILE_US };
        fault.from_us <= reply.received_us + reach_us && reply.sent_us <= fault.to_us
    })
}
