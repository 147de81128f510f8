use charter::MemberId;
use cluster::Node;
use prometheus_client::metrics::{
    counter::Counter,
    family::Family,
    gauge::Gauge,
    histogram::{Histogram, exponential_buckets},
};

use super::answer::{Answer, Status};
use crate::tally::Mark;

pub struct Metrics {
    pub version: Gauge,
    pub batch_rows: Histogram,
    pub batch_seconds: Histogram,
    answers: Vec<Counter>,
    members: Vec<MemberMetrics>,
}

pub struct MemberMetrics {
    pub hedges: Counter,
    pub missing: Counter,
    pub seal_mismatches: Counter,
    tally: [Counter; Mark::ALL.len()],
}

impl Metrics {
    pub fn new(node: &Node) -> Self {
        let labelled = |name, help, label: &'static str| {
            let family = node.register(name, help, Family::<[(&str, String); 1], Counter>::default());
            move |value: &str| family.get_or_create_owned(&[(label, value.to_owned())])
        };
        let answers = labelled("answers", "Applications answered", "status");
        let hedges = labelled("hedges", "Lookups repeated at another embedder", "member");
        let missing = labelled("missing", "Applications that a member did not contribute to", "member");
        let seal_mismatches = labelled("seal_mismatches", "Replies that failed their seal", "member");
        let tally = Family::<[(&str, String); 2], Counter>::default();
        let tally = node.register("tally", "Answers that gave a member a mark", tally);
        let member = |name: &str| MemberMetrics {
            tally: Mark::ALL.map(|mark| {
                tally.get_or_create_owned(&[("member", name.into()), ("mark", mark.name().into())])
            }),
            hedges: hedges(name),
            missing: missing(name),
            seal_mismatches: seal_mismatches(name),
        };
        let histogram = |name, help, least| {
            node.register(name, help, Histogram::new(exponential_buckets(least, 2.0, 13)))
        };
        Self {
            version: node.register("version", "The version being served", Gauge::default()),
            batch_rows: histogram("batch_rows", "Applications in a batch", 1.0),
            batch_seconds: histogram(
                "batch_seconds",
                "From a batch's first arrival to its answers",
                0.000_25,
            ),
            answers: Status::ALL.iter().map(|status| answers(status.name())).collect(),
            members: node.charter.members.iter().map(|m| member(&m.name)).collect(),
        }
    }

    pub fn count(&self, answer: &Answer) {
        let status = answer.status();
        self.answers[status as usize].inc();
        if status != Status::Certified {
            for mark in Mark::ALL {
                for member in mark.on(answer).iter() {
                    self.of(member).tally[mark as usize].inc();
                }
            }
        }
    }

    pub fn of(&self, member: MemberId) -> &MemberMetrics {
        &self.members[member.index()]
    }
}
