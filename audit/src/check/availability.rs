//! How the load was served. A refusal breaks no promise, so this is reported apart from them.

use std::collections::BTreeMap;

use super::Evidence;
use crate::answer::{DEGRADED, FLAGGED, REFUSED};
use crate::record::{NOT_LOAD, Reply, SECOND_US};

pub const ON_TIME_US: u64 = 150_000;
const OUTCOMES: [&str; 7] = [
    "full and on time",
    "a stranger",
    "full but late",
    "degraded",
    "refused",
    "refused for want of a version",
    "unanswered",
];
/// The outcomes before this one are the best that the application could have had.
const FIRST_SHORTFALL: usize = 2;

type Outcomes = [u64; OUTCOMES.len()];

/// An application's best reply.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Served {
    outcome: u8,
    latency_us: u32,
    due_s: u32,
}

pub fn print(evidence: &Evidence) {
    let applications = best_replies(&evidence.record.replies);
    let mut seconds: BTreeMap<u64, Outcomes> = BTreeMap::new();
    for served in &applications {
        seconds.entry(served.due_s.into()).or_default()[usize::from(served.outcome)] += 1;
    }
    println!("\n{} applications in {} s", applications.len(), seconds.len());
    for (outcome, count) in OUTCOMES.iter().zip(sum(seconds.values())) {
        println!("{count:>12} {:>8.4}%  {outcome}", 100.0 * count as f64 / applications.len() as f64);
    }
    let mut latencies_us: Vec<u32> = applications.iter().map(|served| served.latency_us).collect();
    latencies_us.sort_unstable();
    for per_mille in [500, 990, 999] {
        let latency_us = latencies_us.get(latencies_us.len() * per_mille / 1000).unwrap_or(&0);
        println!("{:>9} ms  p{}", latency_us / 1000, per_mille as f64 / 10.0);
    }
    print_bad_spells(evidence, seconds);
}

fn print_bad_spells(evidence: &Evidence, mut seconds: BTreeMap<u64, Outcomes>) {
    seconds.retain(|_, counts| counts[FIRST_SHORTFALL..].iter().sum::<u64>() * 100 > counts.iter().sum());
    println!("\n{} s had a shortfall over 1%: {:?}", seconds.len(), &OUTCOMES[FIRST_SHORTFALL..]);
    for spell in seconds.iter().collect::<Vec<_>>().chunk_by(|a, b| a.0 + 1 == *b.0) {
        let (from_s, length_s) = (*spell[0].0, spell.len() as u64);
        let near = evidence.faults.iter().filter(|fault| {
            fault.from_us / SECOND_US <= from_s + length_s + 2 && from_s <= fault.to_us / SECOND_US + 2
        });
        let kinds: Vec<&str> = near.map(|fault| fault.kind.as_str()).collect();
        let shortfall = &sum(spell.iter().map(|second| second.1))[FIRST_SHORTFALL..];
        println!("{from_s} for {length_s:>3} s  {shortfall:?}  {}", kinds.join("; "));
    }
}

fn best_replies(replies: &[Reply]) -> Vec<Served> {
    let mut applications: Vec<Option<Served>> = Vec::new();
    for reply in replies.iter().filter(|reply| reply.application != NOT_LOAD) {
        let latency_us = reply.received_us.saturating_sub(reply.due_us);
        let outcome = match reply.answer.status {
            FLAGGED.. if latency_us <= ON_TIME_US => 0,
            REFUSED if reply.http == 404 => 1,
            FLAGGED.. => 2,
            DEGRADED => 3,
            REFUSED if reply.http == 503 && reply.answer.version == 0 => 5,
            REFUSED => 4,
            _ => 6,
        };
        let latency_us = if reply.http == 0 { u32::MAX } else { latency_us as u32 };
        let served = Served { outcome, latency_us, due_s: (reply.due_us / SECOND_US) as u32 };
        let place = reply.application as usize;
        applications.resize(applications.len().max(place + 1), None);
        applications[place] = Some(applications[place].map_or(served, |other| other.min(served)));
    }
    applications.into_iter().flatten().collect()
}

fn sum<'a>(seconds: impl Iterator<Item = &'a Outcomes>) -> Outcomes {
    seconds.fold(Outcomes::default(), |total, counts| std::array::from_fn(|n| total[n] + counts[n]))
}
