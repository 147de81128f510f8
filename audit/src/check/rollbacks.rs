//! A twin would share a mistake in how a rollback is made, so its rollbacks are held to the runs that they come from.

use super::{Evidence, Findings, Promise::RollbacksAreOldRisksWithStandingAlerts};
use crate::history::History;
use crate::verdict::Truth;

pub fn check(evidence: &Evidence, history: &History, findings: &mut Findings) {
    for twin in [&evidence.twin, &evidence.honest_twin] {
        let customers = |version: Option<u64>| Some(&twin.get(&version?)?.customers);
        for &version in history.0.keys().filter(|&&version| !history.is_run(version)) {
            let versions = [Some(version), history.source(version), history.latest_run(version)];
            let [Some(served), Some(old), Some(latest)] = versions.map(customers) else {
                findings.hold(
                    RollbacksAreOldRisksWithStandingAlerts,
                    false,
                    ("the twin lacks one of", versions),
                );
                continue;
            };
            for (customer, ((served, old), latest)) in served.iter().zip(old).zip(latest).enumerate() {
                let witness = (versions, customer, served, old, latest);
                findings.hold(RollbacksAreOldRisksWithStandingAlerts, follows(served, old, latest), witness);
                findings.count("replays that outlasted a twin's rollback", served.replay & !old.replay != 0);
                findings.count(
                    "ended replays that a twin's rollback left ended",
                    old.replay & !served.replay != 0,
                );
            }
        }
    }
}

/// Every alert of the latest run stands, and the old version's anomalies return. Its replays return only if they are
/// still leaps, which no answer shows. There is no other alert, and all else is the old version's, bit for bit.
fn follows(served: &Truth, old: &Truth, latest: &Truth) -> bool {
    let replay = latest.replay | old.replay & served.replay;
    let expected = Truth { replay, anomaly: latest.anomaly | old.anomaly, ..*old };
    bytemuck::bytes_of(served) == bytemuck::bytes_of(&expected)
}
