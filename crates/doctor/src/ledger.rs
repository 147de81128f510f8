//! The ledger's servers, and what the ledger says of the work.

use std::time::Duration;

use charter::{Charter, Publication};
use cluster::{
    identity::Identity,
    ledger::{EtcdStatus, Ledger, LedgerConfig, LedgerError},
};
use control::operator::{Operator, State};
use futures::future::try_join_all;

use crate::{Check, Finding, Severity, identity::expiry, report::Subject, with_grace};

/// Long enough for a busy server to render its metrics.
const STATUS_PATIENCE: Duration = Duration::from_secs(6);
const UPGRADE: &str = "upgrade etcd to 3.5.28, 3.6.9 or later, one server at a time; see docs/etcd-and-s3.md";
const RENEW: &str = "have etcd's authority issue a new one, and move it and its key over the old ones. Nothing needs a restart";

/// The certificate that `user` shows etcd, and the authority that it trusts there.
pub fn certificate(user: &str, config: &LedgerConfig) -> Option<Finding> {
    let subject = Check::Certificate.of(format!("{user}'s for etcd"));
    let found = config.tls.as_ref()?.expiry();
    Some(found.map_or_else(|error| subject.failed(error, RENEW), |it| expiry(&subject, it, RENEW)))
}

/// Asks each server alone, since the others would cover for one that is down. Also says whether any answers.
pub async fn servers(config: &LedgerConfig, identity: &Identity) -> (Vec<Finding>, bool) {
    let server = async |url: &String| {
        let alone = LedgerConfig { urls: vec![url.clone()], ..config.clone() };
        let (subject, ledger) = (Check::Ledger.of(url), Ledger::connect(&alone, identity)?);
        let fix = "start or resume this server. If its disk is lost or in doubt, see docs/etcd-and-s3.md";
        let answer = with_grace(async || match ledger.get("doctor").await {
            Ok(_) => subject.ok("it answers"),
            Err(error) => subject.failed(error, fix),
        });
        // Under some alarms a server answers no read, but still says why.
        let patient = ledger.clone().patient(STATUS_PATIENCE);
        let (answer, statuses, shown) = tokio::join!(answer, patient.etcd_statuses(), ledger.etcd_expiry());
        let answers = answer.severity != Severity::Failed;
        let mut findings = vec![answer];
        findings.extend(statuses.iter().flat_map(|status| etcd(&subject, status, config)));
        findings.extend(shown.map(|it| expiry(&Check::Certificate.of(url), it, RENEW)));
        Ok::<_, LedgerError>((findings, answers))
    };
    let found = async {
        Ledger::connect(config, identity)?;
        try_join_all(config.urls.iter().map(server)).await
    };
    match found.await {
        Ok(found) => {
            let any_answers = found.iter().any(|&(_, answers)| answers);
            (found.into_iter().flat_map(|(findings, _)| findings).collect(), any_answers)
        }
        Err(error) => {
            (vec![Check::Configuration.of("ledger").failed(error, "correct the `ledger` settings")], false)
        }
    }
}

/// Checks an etcd's status. A flawed release fails, except in a trial, which runs whatever the machine's packages
/// offer.
fn etcd(subject: &Subject, status: &EtcdStatus, config: &LedgerConfig) -> Vec<Finding> {
    let flaw = status.flaw().map(|flaw| {
        (!config.is_on_loopback(), format!("it runs etcd {}, which {flaw}", status.release), UPGRADE)
    });
    let troubles = status.troubles().into_iter().map(|it| (it.is_grave, it.problem, it.fix));
    let finding = |(is_grave, problem, fix)| {
        if is_grave { subject.failed(problem, fix) } else { subject.warning(problem, fix) }
    };
    flaw.into_iter().chain(troubles).map(finding).collect()
}

pub async fn leader(operator: &Operator) -> Finding {
    let subject = Check::Training.of("the coordinators");
    let fix = "start a coordinator. If one is running, its log says why it cannot write to the ledger";
    with_grace(async || match operator.is_led().await {
        Ok(true) => subject.ok("one is leading"),
        Ok(false) => subject.failed("none is leading, so no run can proceed", fix),
        Err(error) => subject.failed(error, fix),
    })
    .await
}

pub async fn record(operator: &Operator) -> Finding {
    let subject = Check::Ledger.of("the record");
    with_grace(async || match operator.is_ledger_stale().await {
        Ok(false) => subject.ok("it is not behind the bank's store"),
        Ok(true) => subject.failed(
            "it is behind the copy in the bank's store, or has forked from it",
            "run `tribunal repair restore-ledger`",
        ),
        Err(error) => subject.failed(error, "bring back the ledger, and run one release on every node"),
    })
    .await
}

/// A paused or halted run is only a warning. Its cause may be gone, and if not, another check fails.
pub async fn last_run(operator: &Operator) -> Option<Finding> {
    let training = operator.status().await.ok()?.training;
    let (subject, reason) =
        (Check::Training.of(format!("run {}", training.run?)), training.reason.unwrap_or_default());
    Some(match training.state {
        State::Halted => {
            subject.warning(format!("halted: {reason}"), "mend the cause, and run `tribunal train`")
        }
        State::Paused => subject.warning(
            format!("paused for {}: {reason}", training.waiting_for.join(", ")),
            "mend the cause, and it goes on by itself",
        ),
        State::Running => subject.ok("under way"),
        State::Idle => subject.ok("ended"),
    })
}

/// Other reasons to lag pass by themselves, or fail another check.
pub async fn lost_updates(operator: &Operator) -> Vec<Finding> {
    let lagging = operator.status().await.map(|status| status.lagging).unwrap_or_default();
    let losses = [
        (
            "repair lost-updates",
            "start any of its embedders that is down, or see \"Lost updates\" in docs/recovery.md",
        ),
        ("store lacks the served version", "see \"An old store\" in docs/recovery.md"),
    ];
    let failure = |(member, lag): (&String, &String)| {
        let (_, fix) = losses.iter().find(|(words, _)| lag.contains(words))?;
        Some(Check::Store.of(member).failed(format!("it {lag}"), *fix))
    };
    lagging.iter().filter_map(failure).collect()
}

pub async fn served(charter: &Charter, served: &Publication, operator: &Operator) -> Vec<Finding> {
    let name = format!("version {}", served.version);
    let (terms, reach) = (Check::Charter.of(&name), Check::Reachability.of(&name));
    // A store that does not answer fails a check of its own.
    let filed = operator.earlier_charters(Some(served)).await.unwrap_or_default();
    let terms = match charter.may_follow(served, &filed) {
        Err(error) => terms.failed(
            format!("this charter may not follow its own: {error}"),
            "go back to a charter with the members and keys that signed it",
        ),
        Ok(()) if !served.has_members_of(charter) => terms.warning(
            format!("it was made by {}, before an amendment", served.manifest.contents.members.join(", ")),
            "once every node has this charter, run `tribunal train`",
        ),
        Ok(()) if served.manifest.contents.charter == charter.digest() => terms.ok("made under this charter"),
        Ok(()) => terms.warning(
            "it was made under another charter, whose terms it keeps",
            "once every node has this charter, run `tribunal refresh` or `tribunal train`",
        ),
    };
    let fix =
        "that member runs `tribunal doctor --config` on its embedders, and checks their logs and its store";
    let reach = with_grace(async || match operator.lacking_everywhere().await {
        None => reach.ok("no member is missing from it"),
        Some(members) => {
            reach.failed(format!("no gateway can get it from {}", charter.names(members).join(" or ")), fix)
        }
    });
    vec![terms, reach.await]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_release_with_stale_reads_fails_anywhere_but_on_loopback() {
        let severities = |release: &str, urls: &[&str]| {
            let status = EtcdStatus { release: release.into(), ..Default::default() };
            let config =
                LedgerConfig { urls: urls.iter().map(|&it| it.into()).collect(), tls: None, prefix: None };
            Vec::from_iter(etcd(&Check::Ledger.of("etcd"), &status, &config).iter().map(|it| it.severity))
        };
        let (here, there) = ("etcd://127.0.0.2:2379", "etcd://etcd.bank.example:2379");
        assert_eq!(severities("3.5.27", &[here, there]), [Severity::Failed]);
        assert_eq!(severities("3.5.27", &[here, "etcd://[::1]:2379"]), [Severity::Warning]);
        assert_eq!(severities("3.5.28", &[there]), []);
    }
}
