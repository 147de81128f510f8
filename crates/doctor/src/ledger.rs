//! The ledger's servers, and what the ledger says of the work.

use charter::{Charter, Publication};
use cluster::{
    identity::Identity,
    ledger::{Ledger, LedgerConfig, LedgerError},
};
use control::operator::{Operator, State};
use futures::future::join_all;

use crate::{Check, Finding, with_grace};

/// etcd's makers have withdrawn these.
const FORKING_RELEASES: [&str; 3] = ["3.5.0", "3.5.1", "3.5.2"];

/// Asks each server alone, since the others would cover for one that is down.
pub async fn servers(config: &LedgerConfig, identity: &Identity) -> Vec<Finding> {
    if let Err(error) = Ledger::connect(config, identity) {
        return vec![Check::Configuration.of("ledger").failed(error, "correct the `ledger` settings")];
    }
    let server = async |url: &String| {
        let (subject, alone) =
            (Check::Ledger.of(url), LedgerConfig { urls: vec![url.clone()], ..config.clone() });
        let ask = async || {
            let ledger = Ledger::connect(&alone, identity)?;
            ledger.get("doctor").await?;
            Ok::<_, LedgerError>(ledger.etcd_release().await)
        };
        let fix = "start or resume this server. If its disk is lost or in doubt, see docs/etcd-and-s3.md";
        with_grace(async || match ask().await {
            Ok(Some(release)) if FORKING_RELEASES.contains(&release.as_str()) => subject.warning(
                format!("it runs etcd {release}, which can drop a write when it restarts"),
                "upgrade etcd; see docs/etcd-and-s3.md",
            ),
            Ok(_) => subject.ok("it answers"),
            Err(error) => subject.failed(error, fix),
        })
        .await
    };
    join_all(config.urls.iter().map(server)).await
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
