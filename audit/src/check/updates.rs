//! Updates and erasures: which rows each answer may rest on, given what the members had sent and been told.

use std::collections::HashMap;

use super::answers::against_honest_twin;
use super::{Evidence, Findings, Promise::*};
use crate::answer::{Answer, DEGRADED, REFER, REFUSED};
use crate::cast::{self, Rows};
use crate::faults::expulsion;
use crate::history::History;
use crate::record::{Reply, SECOND_US, Update};
use crate::world::{BANK, LIAR};

/// An update may wait for a gateway for this long.
const WAIT_US: u64 = 60 * SECOND_US;
/// A ping that was answered just before counts a little longer.
const MAX_WAIT_US: u64 = WAIT_US + SECOND_US;

/// A row that one member has handed in for one customer.
#[derive(Clone, Copy, Debug)]
struct Change {
    row: u8,
    sent_us: u64,
    /// From these two times on it must be served: because the member was told so, and because it has waited
    /// too long.
    promised_us: u64,
    overdue_us: u64,
}

/// Each member's changes to one customer, in order. The first is what its file holds.
type Changes = [Vec<Change>; 5];

pub fn check(evidence: &Evidence, history: &History, findings: &mut Findings) {
    check_submissions(evidence, findings);
    check_revisions(evidence, findings);
    let (mut changes, mut first_answers) = (changes(evidence), HashMap::new());
    for reply in evidence.record.replies.iter().filter(|reply| cast::is_changing(reply.customer)) {
        let (changes, answer) =
            (changes.entry(reply.customer).or_insert_with(|| filed(reply.customer)), reply.answer);
        check_erasure(reply, &changes[BANK], findings);
        let is_unknown =
            answer.status == REFUSED && (reply.http == 404 || reply.batched == 1 && answer.missing == 0);
        if answer.status >= DEGRADED {
            against_exemplars(evidence, history, reply, changes, findings);
        } else if is_unknown && answer.version != 0 {
            let may_be = possible_rows(reply, changes, |change| change.promised_us)[BANK] & 1 == 1;
            findings.hold(AcknowledgedUpdatesAreServed, may_be, (reply, changes[BANK].last()));
        } else {
            if is_overdue(reply, changes) {
                findings.hold(OverdueMembersAreMissing, true, reply);
            }
            continue;
        }
        let (named, bare) = (
            (answer.version, answer.revision, reply.customer, reply.cutoff.to_bits(), answer.missing),
            Answer { panels: 0, ..answer },
        );
        let first: &Reply = first_answers.entry(named).or_insert(reply);
        if !std::ptr::eq(first, reply) {
            findings.hold(
                RevisionsFixTheAnswer,
                Answer { panels: 0, ..first.answer } == bare,
                (first, reply),
            );
        }
    }
}

/// Every submission is accepted, and is served by the time that the cluster has recovered.
fn check_submissions(evidence: &Evidence, findings: &mut Findings) {
    for update in evidence.record.updates.iter().filter(|update| !is_too_late(evidence, update)) {
        let is_recent = update.sent_us > evidence.calm_us();
        findings.hold(
            UpdatesSucceed,
            update.refusal.is_none() && (update.served_us.is_some() || is_recent),
            update,
        );
    }
    for update in &evidence.record.updates {
        findings.count(if update.rows[0].1 == 0 { "erasures" } else { "updates" }, true);
    }
}

/// Once a member has been told a revision, later answers name that or a higher one, or name the member.
fn check_revisions(evidence: &Evidence, findings: &mut Findings) {
    let mut told: [Vec<(u64, u64)>; 5] = Default::default();
    for update in &evidence.record.updates {
        told[update.member].extend(update.served_us.map(|served_us| (served_us, update.revision)));
    }
    told.iter_mut().for_each(|told| told.sort_unstable());
    for reply in evidence.record.replies.iter().filter(|reply| reply.answer.status >= DEGRADED) {
        let present = told.iter().enumerate().filter(|(member, _)| reply.answer.missing & 1 << member == 0);
        let last_told =
            present.filter_map(|(_, told)| told[..told.partition_point(|it| it.0 < reply.sent_us)].last());
        if let Some(last) = last_told.max_by_key(|(_, revision)| revision) {
            findings.hold(AcknowledgedRevisionsAreNamed, last.1 <= reply.answer.revision, (reply, last));
        }
    }
}

fn check_erasure(reply: &Reply, at_bank: &[Change], findings: &mut Findings) {
    let is_due = |last: &&Change| last.row == 0 && last.promised_us < reply.sent_us;
    let Some(erasure) = at_bank[1..].last().filter(is_due) else { return };
    findings.hold(ErasedCustomersStayErased, reply.answer.status < DEGRADED, (reply, erasure));
}

/// Once an update of the bank's has waited too long, a customer whose erasure waits is refused, with the bank as missing.
pub fn awaits_erasure(evidence: &Evidence, reply: &Reply) -> bool {
    let waiting = evidence.record.updates.iter().filter(|update| {
        update.member == BANK
            && update.sent_us <= reply.received_us
            && update.served_us.is_none_or(|served_us| reply.sent_us <= served_us)
    });
    reply.answer.missing & 1 << BANK != 0
        && waiting.clone().any(|update| update.rows.contains(&(reply.customer, 0)))
        && waiting.clone().any(|update| update.sent_us + WAIT_US <= reply.received_us)
}

fn against_exemplars(
    evidence: &Evidence,
    history: &History,
    reply: &Reply,
    changes: &Changes,
    findings: &mut Findings,
) {
    let Some((twin, honest_twin)) = evidence.twins(history, reply, findings) else { return };
    // A twin cannot know the alerts, which depend on the rows before. `RevisionsFixTheAnswer` covers them.
    let fits = |rows: &Rows| {
        cast::exemplar(*rows).is_some_and(|exemplar| {
            let mut truth = twin[exemplar as usize];
            (truth.replay, truth.anomaly) = (reply.answer.replay, reply.answer.anomaly);
            reply.answer.is_about(truth.as_asked(reply), truth.layer())
        })
    };
    let rows_by = |due_us: fn(&Change) -> u64| combinations(possible_rows(reply, changes, due_us)).find(fits);
    let promised = rows_by(|change| change.promised_us);
    let sent = promised.or_else(|| rows_by(|_| u64::MAX));
    let is_early = sent.is_none() && may_lack_members(reply, &changes[BANK]);
    findings.count("new customers referred before every member had answered", is_early);
    findings.hold(UpdatedAnswersAreTheTwins, sent.is_some() || is_early, reply);
    if cast::is_left_to_the_files(reply.customer) && reply.answer.missing == 0 {
        findings.hold(ApplicantsHaveTheirFiledRows, sent.is_some(), reply);
    }
    let Some(mut rows) = sent else { return };
    let due = || possible_rows(reply, changes, |change| change.promised_us);
    findings.hold(
        AcknowledgedUpdatesAreServed,
        promised.is_some(),
        (reply, "has rows", rows, "and not these, as bits", due()),
    );
    if is_overdue(reply, changes) {
        findings.hold(OverdueMembersAreMissing, rows_by(|change| change.overdue_us).is_some(), (reply, rows));
    }
    // The honest telecom has sent no update at all.
    rows[LIAR.ilog2() as usize] = changes[LIAR.ilog2() as usize][0].row;
    if let Some(exemplar) = cast::exemplar(rows) {
        against_honest_twin(reply, &honest_twin[exemplar as usize], findings);
    }
}

/// Until every member has answered for a new customer, no exemplar is like them. They must then be referred, with a
/// member named as missing.
fn may_lack_members(reply: &Reply, at_bank: &[Change]) -> bool {
    let is_added =
        at_bank.get(1).is_some_and(|added| at_bank[0].row == 0 && added.sent_us <= reply.received_us);
    is_added && reply.answer.action == REFER && reply.answer.missing != 0
}

fn is_overdue(reply: &Reply, changes: &Changes) -> bool {
    changes.iter().flatten().any(|change| (change.overdue_us..change.promised_us).contains(&reply.sent_us))
}

/// For each member, as bits: the last row that was due when the request left, and any that it sent later,
/// until the answer came. Nothing is due from a member that the answer names as missing.
fn possible_rows(reply: &Reply, changes: &Changes, due_us: fn(&Change) -> u64) -> [u8; 5] {
    std::array::from_fn(|member| {
        let is_present = reply.answer.missing & 1 << member == 0;
        let sent = &changes[member][..changes[member].partition_point(|it| it.sent_us <= reply.received_us)];
        let due = sent.iter().rposition(|change| is_present && due_us(change) < reply.sent_us);
        sent[due.unwrap_or(0)..].iter().fold(0, |rows, change| rows | 1 << change.row)
    })
}

fn combinations(possible: [u8; 5]) -> impl Iterator<Item = Rows> {
    let grow = |so_far: Vec<Rows>, member: usize| {
        let with = |row| {
            so_far.iter().map(move |rows| std::array::from_fn(|it| if it == member { row } else { rows[it] }))
        };
        (0..4).filter(|row| possible[member] & 1 << row != 0).flat_map(with).collect()
    };
    (0..5).fold(vec![[0; 5]], grow).into_iter()
}

fn filed(customer: u32) -> Changes {
    cast::filed(customer)
        .unwrap_or_default()
        .map(|row| vec![Change { row, sent_us: 0, promised_us: 0, overdue_us: 0 }])
}

fn changes(evidence: &Evidence) -> HashMap<u32, Changes> {
    let mut changes = HashMap::new();
    for update in &evidence.record.updates {
        let if_owed =
            |time_us: Option<u64>| time_us.filter(|_| !is_too_late(evidence, update)).unwrap_or(u64::MAX);
        let promised_us = if_owed(update.served_us);
        let overdue_us = if_owed(update.durable_us.map(|durable_us| durable_us + MAX_WAIT_US));
        for &(customer, row) in &update.rows {
            let change = Change { row, sent_us: update.sent_us, promised_us, overdue_us };
            changes.entry(customer).or_insert_with(|| filed(customer))[update.member].push(change);
        }
    }
    changes
}

/// Nothing is owed to the telecom from its expulsion on.
fn is_too_late(evidence: &Evidence, update: &Update) -> bool {
    let served_us = update.served_us.unwrap_or(u64::MAX);
    1 << update.member == LIAR && expulsion(&evidence.faults).is_some_and(|it| it.from_us < served_us)
}
