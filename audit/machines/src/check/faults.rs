//! What must happen while a member is silent, and once the faults are over.

use std::cmp::Ordering;
use std::collections::BTreeMap;

use serde::Deserialize;

use super::availability::ON_TIME_US;
use super::{Evidence, Findings, Promise::*};
use crate::answer::{DEGRADED, FLAGGED, REFUSED};
use crate::record::{NOT_LOAD, Poll, SECOND_US};
use crate::world::{LIAR, MEMBERS};

/// A commit that was under way may land, and `status` calls a run paused only after 4 s.
const NOTICE_US: u64 = 5 * SECOND_US;
const RECOVERY_US: u64 = 30 * SECOND_US;

/// One line of the fault log. The fault was surely in force between the two times, by the client's clock.
#[derive(Clone, Debug, Default, Deserialize)]
pub struct Fault {
    pub kind: String,
    pub from_us: u64,
    pub to_us: u64,
    /// Roles of which the hub could hear no node, such as `telecom-embedder`.
    #[serde(default)]
    pub silenced: Vec<String>,
    /// Gateways, by their place in `cluster.json`, that were killed or lost power between the two times.
    #[serde(default)]
    pub crashed: Vec<u32>,
    /// Whether those also lost their disks.
    #[serde(default)]
    pub wiped: bool,
}

impl Fault {
    fn silences(&self, member: &str, role: &str) -> bool {
        self.silenced.contains(&format!("{member}-{role}"))
    }
}

impl Evidence {
    /// Between the ledger's return from a backup and the end of `restore-ledger`, runs halt by design.
    pub(super) fn ledger_was_old(&self, from_us: u64, to_us: u64) -> bool {
        self.faults.iter().any(|f| f.kind == "old ledger" && f.from_us <= to_us && from_us <= f.to_us)
    }
}

pub fn check(evidence: &Evidence, findings: &mut Findings) {
    for fault in &evidence.faults {
        findings.count("faults", true);
        for (index, member) in MEMBERS.iter().enumerate() {
            if fault.silences(member, "embedder") {
                without_embedders(evidence, fault, 1 << index, findings);
            }
            if fault.silences(member, "trainer") {
                without_trainers(evidence, fault, findings);
            }
        }
    }
    on_time_without_embedders(evidence, findings);
    afterwards(evidence, findings);
}

fn without_embedders(evidence: &Evidence, fault: &Fault, member: u8, findings: &mut Findings) {
    for reply in &evidence.record.replies {
        if fault.from_us < reply.sent_us && reply.received_us < fault.to_us {
            let kept = reply.answer.status < DEGRADED || reply.answer.missing == member;
            findings.hold(SilentMembersAreMissing, kept, (fault, reply));
        }
    }
}

/// Waiting for a silent member would also keep it out of every answer. So over all the silences that met
/// no other fault, 99 in 100 applications must get an answer or a refusal on time.
fn on_time_without_embedders(evidence: &Evidence, findings: &mut Findings) {
    let overlap = |a: &Fault, b: &Fault| a.from_us <= b.to_us && b.from_us <= a.to_us;
    let lone_silences = evidence.faults.iter().filter(|fault| {
        MEMBERS.iter().any(|member| fault.silences(member, "embedder"))
            && evidence.faults.iter().filter(|other| overlap(fault, other)).count() == 1
    });
    let mut applications: BTreeMap<u32, bool> = BTreeMap::new();
    for fault in lone_silences {
        let load = evidence.record.replies.iter().filter(|reply| reply.application != NOT_LOAD);
        for reply in load.filter(|reply| (fault.from_us..fault.to_us).contains(&reply.due_us)) {
            *applications.entry(reply.application).or_default() |=
                reply.answer.status >= REFUSED && reply.received_us <= reply.due_us + ON_TIME_US;
        }
    }
    let (due, late) = (applications.len(), applications.values().filter(|on_time| !**on_time).count());
    findings.hold(SilentMembersDelayNobody, due > 0 && late * 100 <= due, ("due", due, "late", late));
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
            findings.hold(SilentMembersPauseTraining, now.state == "paused", (fault, pair[1]));
        }
    }
}

/// Every gateway gives full answers again, to at least 99 in 100 requests, and versions are published.
fn afterwards(evidence: &Evidence, findings: &mut Findings) {
    let calm_us = evidence.faults.iter().map(|fault| fault.to_us).max().unwrap_or(0) + RECOVERY_US;
    let replies = &evidence.record.replies;
    for gateway in 0..=replies.iter().map(|reply| reply.gateway).max().unwrap_or(0) {
        let (mut asked, mut full) = (0u64, 0u64);
        for reply in replies.iter().filter(|reply| reply.gateway == gateway && reply.sent_us > calm_us) {
            asked += u64::from(reply.http != 404 && reply.answer.seal_mismatch != LIAR);
            full += u64::from(reply.answer.status >= FLAGGED);
        }
        findings.hold(AllRecovers, full > 0 && full * 100 >= asked * 99, ("gateway", gateway, asked, full));
    }
    let published = evidence.record.orders.iter().any(|o| o.received_us > calm_us && o.outcome.is_ok());
    findings.hold(AllRecovers, published, "no version was published after the faults");
}
