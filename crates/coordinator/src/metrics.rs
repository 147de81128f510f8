use std::{sync::atomic::AtomicU64, time::Duration};

use charter::{Charter, MemberId};
use cluster::Node;
use commit::{Outcome, Record};
use control::ledger::keys::Pulse;
use prometheus_client::{
    metrics::{TypedMetric, counter::Counter, family::Family, gauge::Gauge},
    registry::Metric,
};
use report::Sheet;

type Seconds = Counter<f64, AtomicU64>;

pub struct Metrics {
    pub leading: Gauge,
    pub terms: Counter,
    pub step: Gauge,
    pub committed_step: Gauge,
    pub batches_in_flight: Gauge,
    /// By member.
    pub waited_seconds: Vec<Seconds>,
    /// By member.
    paused_seconds: Vec<Seconds>,
    pub revision: Gauge,
    run: Gauge,
    steps: Gauge,
    running: Gauge,
    halted: Gauge,
    stale_ledger: Gauge,
    version: Gauge,
    published: Gauge,
    rejected: Gauge,
    candidate: Gauge,
    /// By member.
    waiting_for: Vec<Gauge>,
}

impl Metrics {
    pub fn new(node: &Node) -> Self {
        let gauge = |name, help| node.register(&format!("coordinator_{name}"), help, Gauge::default());
        let named = |name, help| node.register(name, help, Gauge::default());
        let max_age: Gauge = named("version_max_age_seconds", "A version this old has missed a night");
        max_age.set(node.charter.max_version_age().as_secs() as i64);
        Self {
            waited_seconds: by_member(
                node,
                "waited_seconds",
                "How long training has waited for this member alone",
            ),
            paused_seconds: by_member(node, "paused_seconds", "How long runs were paused for this member"),
            leading: gauge("leading", "1 while this coordinator leads"),
            terms: node.register("coordinator_terms", "Terms begun", Counter::default()),
            step: gauge("step", "The step of the heads in memory"),
            committed_step: gauge("committed_step", "The last step that it committed"),
            batches_in_flight: gauge("batches_in_flight", "Batches received and not yet answered"),
            revision: gauge("revision", "The newest revision that it has written or read"),
            run: gauge("run", "The latest run"),
            steps: gauge("planned_steps", "The steps that the latest run needs in all"),
            running: gauge("running", "1 while a run is active"),
            halted: gauge("halted", "1 if the latest run halted"),
            stale_ledger: gauge("stale_ledger", "1 while it refuses a ledger that has gone back in time"),
            version: gauge("version", "The version that the ledger says is active"),
            published: named(
                "last_publication_timestamp_seconds",
                "When the served version was published, or 0",
            ),
            rejected: named(
                "candidate_rejected",
                "1 if the gates have rejected a candidate since the last publication",
            ),
            candidate: named("candidate_waiting", "1 while a candidate waits for approval"),
            waiting_for: by_member(node, "waiting_for", "1 while the run is paused for this member"),
        }
    }

    /// What `tribunal status` would say.
    pub fn show(&self, record: &Record, pulse: &Pulse) {
        let run = record.runs.last();
        self.run.set(record.last_run().0 as i64);
        self.steps.set(run.and_then(|run| run.inputs.as_ref()).map_or(0, |inputs| inputs.steps as i64));
        self.running.set(record.active_run().is_some().into());
        self.halted.set(run.is_some_and(|run| matches!(run.outcome, Some(Outcome::Halted { .. }))).into());
        self.stale_ledger.set(pulse.refusal.is_some().into());
        self.version.set(record.serving.version().map_or(0, |version| version.0 as i64));
        self.published.set(record.published_unix_ms.map_or(0, |unix_ms| unix_ms as i64 / 1000));
        self.candidate.set(record.waiting().is_some().into());
        self.rejected.set(record.rejected.is_some().into());
        for (member, waiting) in (0..).map(MemberId).zip(&self.waiting_for) {
            waiting.set(pulse.pause.as_ref().is_some_and(|pause| pause.members.contains(member)).into());
        }
    }

    /// A wait for approval is nobody's fault.
    pub fn count_pause(&self, record: &Record, pulse: &Pulse, time: Duration) {
        let pause = pulse.pause.as_ref().filter(|_| record.active_run().is_some_and(|run| !run.is_held()));
        for member in pause.iter().flat_map(|pause| pause.members.iter()) {
            self.paused_seconds[member.index()].inc_by(time.as_secs_f64());
        }
    }

    pub fn conduct(&self, charter: &Charter) -> Sheet {
        let mut sheet = Sheet::default();
        for member in charter.everyone().iter() {
            let its = sheet.of(charter.name(member));
            its.waited_seconds = self.waited_seconds[member.index()].get();
            its.paused_seconds = self.paused_seconds[member.index()].get();
        }
        sheet
    }

    /// What a deposed leader last knew must not keep an alert firing.
    pub fn stand_down(&self) {
        self.leading.set(0);
        self.show(&Record::default(), &Pulse::default());
    }
}

fn by_member<M: Metric + TypedMetric + Clone + Default>(node: &Node, name: &str, help: &str) -> Vec<M> {
    let family =
        node.register(&format!("coordinator_{name}"), help, Family::<[(&str, String); 1], M>::default());
    let of = |member| family.get_or_create_owned(&[("member", member)]);
    node.charter.member_names().into_iter().map(of).collect()
}
