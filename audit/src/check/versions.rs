//! Once anyone has seen a version, nothing that starts later gets less: at any gateway, order or poll.

use std::collections::BTreeMap;

use super::{Evidence, Findings, Promise::VersionsNeverGoBack};

#[derive(Debug)]
struct Sighting<'a> {
    version: u64,
    sent_us: u64,
    received_us: u64,
    by: &'a dyn std::fmt::Debug,
}

pub fn check(evidence: &Evidence, findings: &mut Findings) {
    let mut first_seen_us = BTreeMap::new();
    for sighting in sightings(evidence) {
        let first_us = first_seen_us.entry(sighting.version).or_insert(u64::MAX);
        *first_us = sighting.received_us.min(*first_us);
    }
    // From here on, it is when that version or any higher was first seen.
    let mut earliest_us = u64::MAX;
    for first_us in first_seen_us.values_mut().rev() {
        earliest_us = earliest_us.min(*first_us);
        *first_us = earliest_us;
    }
    for sighting in sightings(evidence) {
        let higher = first_seen_us.range(sighting.version + 1..).next();
        let kept = higher.is_none_or(|(_, seen_us)| sighting.sent_us <= *seen_us);
        findings.hold(VersionsNeverGoBack, kept, (sighting.by, higher));
    }
}

fn sightings(evidence: &Evidence) -> impl Iterator<Item = Sighting<'_>> {
    let record = &evidence.record;
    let replies = record.replies.iter().filter(|by| by.answer.version != 0).map(|by| Sighting {
        version: by.answer.version,
        sent_us: by.sent_us,
        received_us: by.received_us,
        by,
    });
    let orders = record.orders.iter().filter_map(|by| {
        let version = by.outcome.as_ref().ok()?.version;
        Some(Sighting { version, sent_us: by.sent_us, received_us: by.received_us, by })
    });
    let polls = record.polls.iter().filter_map(|by| {
        Some(Sighting { version: by.status.version?, sent_us: by.sent_us, received_us: by.received_us, by })
    });
    replies.chain(orders).chain(polls)
}
