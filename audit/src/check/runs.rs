//! What orders and polls say of training and of quotas.

use std::collections::BTreeMap;

use super::{Evidence, Findings, Promise::*};
use crate::faults::{FLOOD, expulsion, ledger_was_old};
use crate::flood;
use crate::history::History;
use crate::operator::Order;
use crate::world::BROKEN_NIGHT;

pub fn check(evidence: &Evidence, history: &History, findings: &mut Findings) {
    check_orders(evidence, history, findings);
    check_polls(evidence, history, findings);
    check_quotas(evidence, findings);
}

/// The telecom lies only in its data, so every node is honest. A fault may make one slow, which is named as `time`.
fn check_quotas(evidence: &Evidence, findings: &mut Findings) {
    let polls = &evidence.record.polls;
    for poll in polls {
        let mut breaches = poll.status.quota_breaches.iter();
        let unjust = breaches.find(|breach| breach.member.is_some() && breach.resource != "time");
        findings.hold(HonestMembersKeepTheirQuotas, unjust.is_none(), (poll.sent_us, unjust));
    }
    for fault in evidence.faults.iter().filter(|fault| fault.kind == FLOOD) {
        let during = polls.iter().filter(|poll| fault.overlaps(poll.sent_us, poll.received_us));
        let mut named = during.flat_map(|poll| &poll.status.quota_breaches);
        findings.hold(
            FloodsAreNamed,
            named.any(|breach| breach.token.as_deref() == Some(flood::NAME)),
            fault,
        );
    }
}

fn check_orders(evidence: &Evidence, history: &History, findings: &mut Findings) {
    let (mut highest, mut digests) = (0, BTreeMap::new());
    for ordered in &evidence.record.orders {
        if matches!(ordered.order, Order::Refresh { night: BROKEN_NIGHT }) {
            let rejected = ordered.outcome.as_ref().is_err_and(|error| error.contains("min_auc"));
            findings.hold(GatesRejectBrokenData, rejected, ordered);
            continue;
        }
        let excused = ledger_was_old(&evidence.faults, ordered.sent_us, ordered.received_us);
        findings.hold(OrdersSucceed, ordered.outcome.is_ok() || excused, ordered);
        let Ok(published) = &ordered.outcome else { continue };
        findings.hold(OrdersRaiseTheVersion, highest < published.version, ordered);

        let (source, trained) =
            (history.source(published.version), matches!(ordered.order, Order::Train { .. }));
        let same = source.and_then(|source| evidence.twin.get(&source)).is_some_and(|twin| {
            twin.published.model_digest == published.model_digest
                && (!trained || twin.published.steps == published.steps)
        });
        // The twin would share a mistake that came from the versions before, so this is checked apart.
        let is_of_four = expulsion(&evidence.faults).is_some_and(|it| it.from_us < ordered.sent_us);
        let first_digest = digests
            .entry((history.training(published.version), is_of_four))
            .or_insert(&published.model_digest);
        findings.hold(ModelsAreTheTwins, same && **first_digest == published.model_digest, ordered);

        findings.count("trainings", trained);
        findings.count("refreshes", matches!(ordered.order, Order::Refresh { .. }));
        findings.count("rollbacks", matches!(ordered.order, Order::Rollback { .. }));
        findings.count("switches to other contents", highest > 0 && history.source(highest) != source);
        highest = highest.max(published.version);
    }
}

fn check_polls(evidence: &Evidence, history: &History, findings: &mut Findings) {
    let polls = &evidence.record.polls;
    for poll in polls.iter().filter(|poll| !ledger_was_old(&evidence.faults, poll.sent_us, poll.received_us))
    {
        let training = &poll.status.training;
        let higher = polls.iter().filter(|earlier| earlier.received_us < poll.sent_us).find(|earlier| {
            let earlier = &earlier.status.training;
            earlier.committed_step > 0
                && (earlier.run, earlier.committed_step) > (training.run, training.committed_step)
        });
        findings.hold(
            CommittedStepNeverFalls,
            higher.is_none() && training.committed_step <= training.steps,
            (higher, poll),
        );
        findings.hold(RunsNeverHalt, ["idle", "running", "paused"].contains(&training.state.as_str()), poll);
        if let Some(twin) =
            poll.status.version.and_then(|version| evidence.twin.get(&history.source(version)?))
        {
            let same = poll.status.model_digest.as_ref() == Some(&twin.published.model_digest);
            findings.hold(ModelsAreTheTwins, same, poll);
        }
    }
}
