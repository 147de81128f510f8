//! What orders and polls say of training.

use std::collections::BTreeMap;

use super::{Evidence, Findings, Promise::*};
use crate::operator::Order;
use crate::record::Ordered;
use crate::twin::Contents;
use crate::world::BROKEN_NIGHT;

/// Returns what each version must hold. That follows from the orders alone, and not from any answer.
pub fn check(evidence: &Evidence, findings: &mut Findings) -> BTreeMap<u64, Contents> {
    let mut versions = BTreeMap::new();
    let mut interrupted = None;
    for ordered in &evidence.record.orders {
        if matches!(ordered.order, Order::Refresh { night: BROKEN_NIGHT }) {
            let rejected = ordered.outcome.as_ref().is_err_and(|error| error.contains("min_auc"));
            findings.hold(GatesRejectBrokenData, rejected, ordered);
            continue;
        }
        let excused = evidence.ledger_was_old(ordered.sent_us, ordered.received_us);
        findings.hold(OrdersSucceed, ordered.outcome.is_ok() || excused, ordered);
        let Ok(published) = &ordered.outcome else {
            interrupted = interrupted.or(contents_of(ordered, &versions).filter(|_| excused));
            continue;
        };
        // A run outlives an old ledger, though its command does not. It may publish before the order is repeated.
        let next = versions.keys().last().map_or(1, |last| last + 1);
        if let Some(contents) = interrupted.take().filter(|_| next < published.version) {
            findings.count("runs that outlived their command", true);
            versions.insert(next, contents);
        }
        findings.hold(OrdersRaiseTheVersion, versions.keys().all(|v| *v < published.version), ordered);
        let Some(contents) = contents_of(ordered, &versions) else { continue };
        let trained = matches!(ordered.order, Order::Train { .. });
        let same = evidence.twin.get(&contents).is_some_and(|twin| {
            twin.published.model_digest == published.model_digest
                && (!trained || twin.published.steps == published.steps)
        });
        findings.hold(ModelsAreTheTwins, same, ordered);
        findings.count("trainings", trained);
        findings.count("refreshes", matches!(ordered.order, Order::Refresh { .. }));
        findings.count("rollbacks", matches!(ordered.order, Order::Rollback { .. }));
        findings
            .count("switches to other contents", versions.values().last().is_some_and(|c| *c != contents));
        versions.insert(published.version, contents);
    }

    let polls = &evidence.record.polls;
    for poll in polls.iter().filter(|poll| !evidence.ledger_was_old(poll.sent_us, poll.received_us)) {
        let training = &poll.status.training;
        let higher = polls.iter().find(|earlier| {
            earlier.received_us < poll.sent_us
                && earlier.status.training.run == training.run
                && earlier.status.training.committed_step > training.committed_step
        });
        findings.hold(CommittedStepNeverFalls, higher.is_none(), (higher, poll));
        findings.hold(RunsNeverHalt, training.state != "halted", poll);
        if let Some(twin) = poll.status.version.and_then(|version| evidence.twin.get(versions.get(&version)?))
        {
            let same = poll.status.model_digest.as_ref() == Some(&twin.published.model_digest);
            findings.hold(ModelsAreTheTwins, same, poll);
        }
    }
    versions
}

fn contents_of(ordered: &Ordered, earlier: &BTreeMap<u64, Contents>) -> Option<Contents> {
    match ordered.order {
        Order::Train { night, epochs } => {
            Some(Contents { trained_night: night, epochs, sealed_night: night })
        }
        Order::Refresh { night } => Some(Contents { sealed_night: night, ..*earlier.values().last()? }),
        Order::Rollback { to } => earlier.get(&to).copied(),
    }
}
