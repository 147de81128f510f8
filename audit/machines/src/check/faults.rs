//! What must happen while a member is silent, and once the faults are over.

use std::cmp::Ordering;

use serde::Deserialize;

use super::{Evidence, Findings, Promise::*};
use crate::answer::{DEGRADED, FLAGGED};
use crate::record::{Poll, SECOND_US};
use crate::world::{LIAR, MEMBERS};

/// A commit that was under way may land, and `status` calls a run paused only after 4 s.
const NOTICE_US: u64 = 5 * SECOND_US;
const RECOVERY_US: u64 = 30 * SECOND_US;

/// One line of the fault log. The fault was surely in force between the two times, which are since 1970.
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
