//! What must happen while a member or the ledger is silent, and once the faults are over.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use super::availability::ON_TIME_US;
use super::{Evidence, Findings, Promise::*};
use crate::answer::{DEGRADED, FLAGGED, REFUSED};
use crate::cast;
use crate::faults::{Fault, LOST_SITE};
use crate::record::{NOT_LOAD, Ordered, Poll, Reply, SECOND_US};
use crate::world::MEMBERS;

/// A commit that was under way may land, and `status` calls a run paused only after 4 s.
const NOTICE_US: u64 = 5 * SECOND_US;
const RECOVERY_US: u64 = 30 * SECOND_US;
/// A member counts as present for this long after the last ping that it answered was sent.
const PRESENCE_US: u64 = 250_000;
/// An answer that no mirror syncs within this time is refused.
const LOG_TIMEOUT_US: u64 = 2 * SECOND_US;
/// A lease of 60 s must carry scoring through this long without a ledger.
const LEDGER_OUTAGE_US: u64 = 45 * SECOND_US;

impl Evidence {
    /// Whether no other fault was in force from the start of this one until the given time.
    fn is_alone(&self, fault: &Fault, until_us: u64) -> bool {
        self.faults.iter().filter(|other| other.overlaps(fault.from_us, until_us)).count() == 1
    }

    /// By this time the cluster must have recovered from the last fault. With no fault, that is once it has a version.
    pub fn calm_us(&self) -> u64 {
        let first_version = self.record.orders.iter().find(|order| order.outcome.is_ok());
        let recovered_us = self.faults.iter().map(|fault| fault.to_us + RECOVERY_US).max();
        recovered_us.or(first_version.map(|order| order.received_us)).unwrap_or(0)
    }

    fn replies_within(&self, from_us: u64, to_us: u64) -> impl Iterator<Item = &Reply> {
        self.record.replies.iter().filter(move |reply| from_us < reply.sent_us && reply.received_us < to_us)
    }
}

pub fn check(evidence: &Evidence, findings: &mut Findings) {
    for fault in &evidence.faults {
        findings.count("faults", true);
        for (index, member) in MEMBERS.iter().enumerate() {
            if fault.silences(member, "embedder") {
                without_embedders(evidence, fault, 1 << index, findings);
                after_embedders_return(evidence, fault, 1 << index, findings);
            }
            if fault.silences(member, "trainer") {
                without_trainers(evidence, fault, findings);
            }
        }
        if fault.silences("bank", "ledger") {
            without_ledger(evidence, fault, findings);
        }
        if fault.kind == LOST_SITE {
            without_site(evidence, fault, findings);
        }
    }
    on_time_without_embedders(evidence, findings);
    afterwards(evidence, findings);
}

/// Those who are added and erased may rightly be refused, or lack a member that has yet to answer for them.
fn comes_or_goes(reply: &Reply) -> bool {
    cast::is_changing(reply.customer) && !cast::REGULARS.contains(&reply.customer)
}

fn without_embedders(evidence: &Evidence, fault: &Fault, member: u8, findings: &mut Findings) {
    for reply in evidence.replies_within(fault.from_us + PRESENCE_US, fault.to_us) {
        let kept = reply.answer.status < DEGRADED || reply.answer.missing & member != 0;
        findings.hold(SilentMembersAreMissing, kept, (fault, reply));
    }
}

/// Between one and two seconds after a member's return, at most 1 reply in 100 may still lack it.
fn after_embedders_return(evidence: &Evidence, fault: &Fault, member: u8, findings: &mut Findings) {
    let Some(lifted_us) = fault.lifted_us else { return };
    let (from_us, to_us) = (lifted_us + SECOND_US, lifted_us + 2 * SECOND_US);
    let replies = evidence.replies_within(from_us, to_us).filter(|reply| reply.answer.version != 0);
    let replies: Vec<_> = replies.filter(|reply| !comes_or_goes(reply)).collect();
    if evidence.is_alone(fault, to_us) && !replies.is_empty() {
        let lacking = replies.iter().filter(|reply| reply.answer.missing & member != 0).count();
        findings.hold(
            MembersReturnWithinASecond,
            lacking * 100 <= replies.len(),
            (fault, lacking, replies.len()),
        );
    }
}

/// A switch of versions needs the ledger, so this holds only for an outage that met no order.
fn without_ledger(evidence: &Evidence, fault: &Fault, findings: &mut Findings) {
    let to_us = fault.from_us + LEDGER_OUTAGE_US;
    let met_an_order =
        evidence.record.orders.iter().any(|order| fault.overlaps(order.sent_us, order.received_us));
    if to_us <= fault.to_us && evidence.is_alone(fault, to_us) && !met_an_order {
        for reply in evidence.replies_within(fault.from_us, to_us).filter(|reply| reply.batched == 0) {
            let scored = reply.answer.version != 0 || reply.http == 429;
            findings.hold(ScoringOutlivesTheLedger, scored, (fault, reply));
        }
    }
}

/// The other site gives full answers to 99 in 100 requests, and carries out an order from beginning to end.
fn without_site(evidence: &Evidence, fault: &Fault, findings: &mut Findings) {
    let replies = evidence.replies_within(fault.from_us, fault.to_us);
    let (asked, full) = count_full(replies.filter(|reply| !fault.gateways.contains(&reply.gateway)));
    findings.hold(WorkOutlivesASite, full > 0 && full * 100 >= asked * 99, (fault, asked, full));
    let is_within = |order: &Ordered| fault.from_us < order.sent_us && order.received_us < fault.to_us;
    let published = evidence.record.orders.iter().any(|order| is_within(order) && order.outcome.is_ok());
    findings.hold(WorkOutlivesASite, published, (fault, "no order was carried out"));
}

/// How many of these replies could have been full answers, and how many were.
fn count_full<'a>(replies: impl Iterator<Item = &'a Reply>) -> (u64, u64) {
    replies.filter(|reply| !comes_or_goes(reply)).fold((0, 0), |(asked, full), reply| {
        (asked + u64::from(reply.http != 404), full + u64::from(reply.answer.status >= FLAGGED))
    })
}

/// Waiting for a silent member would also keep it out of every answer. So over all the silences that met
/// no other fault, 99 in 100 applications must get an answer or a refusal on time. A fault that also
/// strikes every gateway leaves nobody to answer, so it is left out. One that spares a gateway is not.
fn on_time_without_embedders(evidence: &Evidence, findings: &mut Findings) {
    let last_gateway = evidence.record.replies.iter().map(|reply| reply.gateway).max().unwrap_or(0);
    let lone_silences = evidence.faults.iter().filter(|fault| {
        MEMBERS.iter().any(|member| fault.silences(member, "embedder"))
            && (0..=last_gateway).any(|gateway| !fault.gateways.contains(&gateway))
            && evidence.is_alone(fault, fault.to_us)
    });
    let mut applications: BTreeMap<u32, bool> = BTreeMap::new();
    for fault in lone_silences {
        let load = evidence.record.replies.iter().filter(|reply| reply.application != NOT_LOAD);
        for reply in load.filter(|reply| (fault.from_us..fault.to_us).contains(&reply.due_us)) {
            // Until the bank is missed, a gateway cannot tell its silent embedders from mirrors that are about to sync.
            let awaits_mirrors =
                fault.silences("bank", "embedder") && reply.due_us < fault.from_us + PRESENCE_US;
            let allowed_us = ON_TIME_US + if awaits_mirrors { LOG_TIMEOUT_US } else { 0 };
            *applications.entry(reply.application).or_default() |=
                reply.answer.status >= REFUSED && reply.received_us <= reply.due_us + allowed_us;
        }
    }
    let (due, late) = (applications.len(), applications.values().filter(|on_time| !**on_time).count());
    if due > 0 {
        findings.hold(SilentMembersDelayNobody, late * 100 <= due, ("due", due, "late", late));
    }
    for on_time in applications.into_values() {
        findings.count(if on_time { "on time in a lone silence" } else { "late in a lone silence" }, true);
    }
}

fn without_trainers(evidence: &Evidence, fault: &Fault, findings: &mut Findings) {
    let during = |poll: &&Poll| fault.from_us + NOTICE_US < poll.sent_us && poll.received_us < fault.to_us;
    let polls: Vec<&Poll> = evidence.record.polls.iter().filter(during).collect();
    for pair in polls.windows(2) {
        let (before, now) = (&pair[0].status.training, &pair[1].status.training);
        let still = match now.run.cmp(&before.run) {
            Ordering::Equal => now.committed_step == before.committed_step,
            Ordering::Greater => now.committed_step == 0,
            Ordering::Less => before.committed_step == 0,
        };
        findings.hold(SilentMembersStopCommits, still, (fault, pair));
        if now.stage.as_deref() == Some("training") {
            let silent = MEMBERS.into_iter().filter(|member| fault.silences(member, "trainer"));
            let is_named = !evidence.is_alone(fault, fault.to_us) || silent.eq(&now.waiting_for);
            findings.hold(SilentMembersPauseTraining, now.state == "paused" && is_named, (fault, pair[1]));
        }
    }
}

/// Every gateway gives full answers again, to at least 99 in 100 requests, and versions are published.
fn afterwards(evidence: &Evidence, findings: &mut Findings) {
    let calm_us = evidence.calm_us();
    let replies = &evidence.record.replies;
    for gateway in 0..=replies.iter().map(|reply| reply.gateway).max().unwrap_or(0) {
        let (asked, full) =
            count_full(replies.iter().filter(|it| it.gateway == gateway && it.sent_us > calm_us));
        findings.hold(AllRecovers, full > 0 && full * 100 >= asked * 99, ("gateway", gateway, asked, full));
    }
    let published = evidence.record.orders.iter().any(|o| o.received_us > calm_us && o.outcome.is_ok());
    findings.hold(AllRecovers, published, "no version was published after the faults");
}
