//! What a gateway counts, for Prometheus and for the console.

use std::{sync::atomic::AtomicU64, time::Duration};

use bundle::Snapshot;
use charter::{Charter, MAX_MEMBERS, MemberId, Revision};
use cluster::Node;
use control::traffic::{Latencies, Traffic};
use model::offer::Action;
use prometheus_client::metrics::{counter::Counter, family::Family, gauge::Gauge, histogram::Histogram};

use super::{
    answer::{Answer, Refusal, Status},
    core_time::CoreTime,
    edge::listener,
    mark::Mark,
    referral::Cause,
    scorer::Judged,
};

/// One of them is the promised 150 ms, so that the share of late requests is exact.
pub const LATENCY_BUCKETS_S: [f64; 13] =
    [0.001, 0.0025, 0.005, 0.01, 0.02, 0.035, 0.05, 0.075, 0.1, 0.15, 0.25, 1.0, 5.0];

pub struct Metrics {
    pub version: Gauge,
    revision: Gauge,
    revisions_behind: Gauge,
    pub entries_from_memory: Counter,
    request_seconds: Histogram,
    batch_request_seconds: Histogram,
    latencies: Latencies,
    answers: Vec<Counter>,
    actions: [Counter; Action::ALL.len()],
    referrals: Vec<Counter>,
    no_record: Counter,
    refusals: [Counter; Refusal::ALL.len()],
    members: Vec<MemberMetrics>,
}

pub struct MemberMetrics {
    name: String,
    pub embedders_up: Gauge,
    /// By the member's own word, in its last reply to a ping.
    pub update_wait_seconds: Gauge<f64, AtomicU64>,
    update_position: Gauge,
    tally: [Counter; Mark::ALL.len()],
}

impl Metrics {
    pub fn new(node: &Node) -> Self {
        let labelled = |name, help, label: &'static str| {
            let family = node.register(name, help, Family::<[(&str, String); 1], Counter>::default());
            move |value: &str| family.get_or_create_owned(&[(label, value.to_owned())])
        };
        let answers = labelled("answers", "Applications answered", "status");
        let actions = labelled("actions", "What the lender was told to do", "action");
        let referrals = labelled("referrals", "Applications referred to a person", "cause");
        let refusals = labelled("refusals", "Applications refused", "reason");
        let up = Family::<[(&str, String); 1], Gauge>::default();
        let up = node.register("embedders_up", "A member's embedders that answer this gateway", up);
        let waits = Family::<[(&str, String); 1], Gauge<f64, AtomicU64>>::default();
        let waits =
            node.register("update_wait_seconds", "The age of a member's oldest update not yet served", waits);
        let positions = Family::<[(&str, String); 1], Gauge>::default();
        let positions =
            node.register("update_position", "How far a member's log of updates is served", positions);

        let tally = Family::<[(&str, String); 2], Counter>::default();
        let tally = node.register("tally", "Answers that gave a member a mark", tally);
        let member = |name: &str| MemberMetrics {
            name: name.into(),
            tally: Mark::ALL.map(|mark| {
                tally.get_or_create_owned(&[("member", name.into()), ("mark", mark.name().into())])
            }),
            embedders_up: up.get_or_create_owned(&[("member", name.into())]),
            update_wait_seconds: waits.get_or_create_owned(&[("member", name.into())]),
            update_position: positions.get_or_create_owned(&[("member", name.into())]),
        };

        let help = "How long the threads that serve clients have run, and waited for a core";
        node.register("client_thread_seconds", help, CoreTime { thread_name: listener::CLIENTS_THREADS });

        let latency = |name, help| node.register(name, help, Histogram::new(LATENCY_BUCKETS_S));
        Self {
            version: node.register("version", "The version being served", Gauge::default()),
            revision: node.register("revision", "The revision being served", Gauge::default()),
            revisions_behind: node.register(
                "revisions_behind",
                "Announced, and not yet served",
                Gauge::default(),
            ),
            entries_from_memory: node.register(
                "entries_from_memory",
                "Entries of updates that the bank's embedders gave, which spared a read of the store",
                Counter::default(),
            ),
            request_seconds: latency("request_seconds", "From reading one application to its answer"),
            batch_request_seconds: latency("batch_request_seconds", "The same, for a request with several"),
            refusals: Refusal::ALL.map(|refusal| refusals(refusal.name())),
            latencies: Latencies::default(),
            answers: Status::ALL.iter().map(|status| answers(status.name())).collect(),
            actions: Action::ALL.map(|action| actions(action.name())),
            referrals: Cause::all().map(|cause| referrals(cause.name())).collect(),
            no_record: node.register(
                "no_record",
                "Answers about customers whom most members do not know",
                Counter::default(),
            ),
            members: node.charter.members.iter().map(|m| member(&m.name)).collect(),
        }
    }

    pub fn note_call(&self, applications: usize, took: Duration) {
        let latency = if applications == 1 { &self.request_seconds } else { &self.batch_request_seconds };
        latency.observe(took.as_secs_f64());
        self.latencies.note(took, applications);
    }

    /// Every thread shares the counters, so this adds to each only once.
    pub fn note_answers(&self, judged: &Judged) {
        let mut counts = Counts::default();
        judged.all().for_each(|answer| counts.add(&answer));
        add_to(&self.answers, &counts.answers);
        add_to(&self.actions, &counts.actions);
        add_to(&self.referrals, &counts.referrals);
        add_to(&self.refusals, &counts.refusals);
        add_to(std::slice::from_ref(&self.no_record), &[counts.no_record]);
        // The version's members may stand in other places than the gateway's, and an expelled one has no tally.
        let names = judged.snapshot().map(|snapshot| &snapshot.bundle.charter.members);
        for (member, marks) in names.into_iter().flatten().zip(&counts.marks) {
            if marks.iter().any(|&count| count > 0) {
                let own = self.members.iter().find(|own| own.name == member.name);
                own.inspect(|own| add_to(&own.tally, marks));
            }
        }
    }

    pub fn note_freshness(&self, served: &Snapshot, announced: Revision) {
        self.revision.set(served.revision.0 as i64);
        self.revisions_behind.set(announced.0.saturating_sub(served.revision.0) as i64);
        for own in &self.members {
            if let Some(member) = served.bundle.charter.member(&own.name) {
                own.update_position.set(served.cursors[member.index()].position() as i64);
            }
        }
    }

    pub fn totals(&self, charter: &Charter) -> Traffic {
        let answers =
            Status::ALL.map(|status| (status.name().into(), self.answers[status as usize].get() as f64));
        let marks = charter.members.iter().zip(&self.members).flat_map(|(member, its)| {
            Mark::ALL.map(|mark| {
                (format!("{}/{}", member.name, mark.name()), its.tally[mark as usize].get() as f64)
            })
        });
        Traffic {
            answers: answers.into_iter().collect(),
            referrals: Cause::all()
                .map(|it| (it.name().into(), self.referrals[it.index()].get() as f64))
                .collect(),
            marks: marks.collect(),
            latencies: self.latencies.counts(),
        }
    }

    pub fn of(&self, member: MemberId) -> &MemberMetrics {
        &self.members[member.index()]
    }
}

/// What one request adds to the counters.
#[derive(Default)]
struct Counts {
    answers: [u32; Status::ALL.len()],
    actions: [u32; Action::ALL.len()],
    referrals: [u32; Cause::COUNT],
    refusals: [u32; Refusal::ALL.len()],
    no_record: u32,
    marks: [[u32; Mark::ALL.len()]; MAX_MEMBERS],
}

impl Counts {
    fn add(&mut self, answer: &Answer) {
        let status = answer.status();
        self.answers[status as usize] += 1;
        self.actions[answer.action() as usize] += 1;
        if let Some(refusal) = answer.refusal() {
            self.refusals[refusal as usize] += 1;
        }
        if let Some(cause) = Cause::of(answer) {
            self.referrals[cause.index()] += 1;
        }
        self.no_record += u32::from(answer.alerts().no_record);
        if !matches!(status, Status::Certified | Status::Anchored) {
            let is_usual = answer.alerts().is_empty() && answer.outcome.missing.is_empty();
            for &mark in if is_usual { &[Mark::CouldFlip, Mark::Dissent][..] } else { &Mark::ALL } {
                answer.marked(mark).iter().for_each(|member| self.marks[member.index()][mark as usize] += 1);
            }
        }
    }
}

fn add_to(counters: &[Counter], counts: &[u32]) {
    for (counter, &count) in counters.iter().zip(counts).filter(|&(_, &count)| count > 0) {
        counter.inc_by(count.into());
    }
}
