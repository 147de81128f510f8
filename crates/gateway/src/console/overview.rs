//! All that the console shows of the cluster, as one document.

use std::{collections::BTreeMap, sync::Arc};

use bundle::Snapshot;
use charter::{Revision, Role, RunId, Version};
use cluster::Node;
use commit::{Job, Outcome, Record};
use control::{
    clock,
    ledger::directory::Directory,
    operator::{Glances, Level, Notice, Operator, Scoring, Status, ledger_notice},
    reports::Headline,
    traffic::{Counts, Meter, Traffic},
};
use serde::Serialize;
use tokio::time::timeout;

use super::{
    headlines::Headlines,
    health::{Condition, NodeHealth, Roll},
};
use crate::{edge::tokens::Tokens, limits, log::Log, metrics::Metrics, view::Views};

/// Where an overview comes from.
pub struct Sources {
    pub node: Arc<Node>,
    pub directory: Directory,
    pub operator: Operator,
    pub views: Arc<Views>,
    pub log: Arc<Log>,
    pub metrics: Arc<Metrics>,
    pub tokens: Arc<Tokens>,
}

#[derive(Serialize)]
pub struct Overview {
    at_unix_ms: u64,
    gateway: String,
    label_holder: String,
    members: Vec<String>,
    /// What this gateway scores with now.
    served: Option<Served>,
    /// Whether applications are answered, and what else needs attention, as `tribunal status` says them.
    verdict: Notice,
    notices: Vec<Notice>,
    nodes: Vec<NodeHealth>,
    traffic: Rates,
    /// This and the next are absent while the ledger is away.
    status: Option<Status>,
    history: Option<History>,
    /// The run is held for a person's decision, and by no fault.
    awaits_approval: bool,
}

#[derive(Serialize)]
struct Served {
    version: Version,
    revision: Revision,
    /// By member.
    freshness: BTreeMap<String, Freshness>,
    /// Those that made it. After an amendment they may not be the charter's.
    members: Vec<String>,
    cutoff: f64,
    top_layer: charter::TopLayer,
    /// The names of its application fields.
    application: Vec<String>,
    products: BTreeMap<String, charter::Product>,
}

#[derive(Serialize)]
struct Freshness {
    /// How many changed rows it has sent on top of what it sealed.
    updates: u64,
    /// How long its oldest update that this gateway lacks has waited, by its own word.
    wait_seconds: f64,
    /// It has acknowledged updates that this version lacks.
    behind: bool,
}

#[derive(Serialize)]
struct Rates {
    /// How many gateways these are the sum of. None means this one alone, for want of the ledger.
    gateways: Option<usize>,
    answers: Counts<String>,
    referrals: Counts<String>,
    marks: Counts<String>,
    p50_ms: Option<f64>,
    p99_ms: Option<f64>,
}

/// Newest first.
#[derive(Serialize)]
struct History {
    kept: Vec<Version>,
    reports: Vec<Headline>,
    runs: Vec<PastRun>,
}

#[derive(Serialize)]
struct PastRun {
    run: RunId,
    job: Job,
    outcome: Option<Outcome>,
    began_unix_ms: Option<u64>,
    latest_unix_ms: Option<u64>,
}

/// Makes one overview after another.
pub struct Observer {
    sources: Sources,
    roll: Roll,
    glances: Glances,
    meter: Meter,
    headlines: Headlines,
}

impl Observer {
    pub fn new(sources: Sources) -> Self {
        Self {
            meter: Meter::new(sources.metrics.totals(&sources.node.charter)),
            roll: Roll::default(),
            glances: Glances::default(),
            headlines: Headlines::new(sources.operator.reports()),
            sources,
        }
    }

    pub async fn look(&mut self) -> Overview {
        let Sources { node, directory, operator, views, log, metrics, tokens } = &self.sources;
        let (_, servers, etcd, status, record, served, own_news) = tokio::join!(
            promptly(self.roll.take(directory, &node.name)),
            directory.ledger.survey(),
            directory.ledger.etcd_statuses(),
            promptly(operator.status_after(Some(&mut self.glances))),
            promptly(operator.record()),
            views.served(),
            crate::news(node, views, log, tokens, Traffic::default()),
        );
        let (charter, served) = (&node.charter, served.ok());
        let is_newest = |version| {
            served.as_ref().map_or_else(|| views.vouches_for(version), |it| it.bundle.version() <= version)
        };
        let status = status.map(|it| if it.version.is_some_and(is_newest) { it } else { it.unconfirmed() });
        // This gateway speaks for itself, since the ledger may be taking no heartbeats.
        let others = self.roll.news().filter(|&(name, _)| name != node.name);
        let scoring = Scoring::of(others.chain([(node.name.as_str(), &own_news)]));
        let verdict = status.as_ref().map_or_else(|| without_the_ledger(&scoring), |it| it.verdict(&scoring));
        let notices = status.iter().flat_map(|it| it.run_notice().into_iter().chain(it.notices(&scoring)));
        let notices = ledger_notice(&etcd).into_iter().chain(notices).collect();
        let mut nodes = self.roll.nodes(charter, views);
        nodes.extend(servers.into_iter().map(|(url, answered)| NodeHealth {
            name: url,
            member: charter.label_holder.clone(),
            role: Role::Ledger,
            address: None,
            condition: if answered { Condition::Up } else { Condition::Down },
        }));
        let own = self.meter.rates(metrics.totals(charter));
        Overview {
            at_unix_ms: clock::unix_ms(),
            gateway: node.name.clone(),
            label_holder: charter.label_holder.clone(),
            members: charter.member_names(),
            served: served.map(|snapshot| Served::of(&snapshot, &self.sources)),
            verdict,
            notices,
            nodes,
            traffic: Rates::of(self.roll.traffic().collect(), own),
            awaits_approval: status.as_ref().is_some_and(Status::only_awaits_approval),
            status,
            history: record.map(|record| History::of(&record, self.headlines.latest(&record))),
        }
    }
}

fn without_the_ledger(scoring: &Scoring) -> Notice {
    let detail = match &scoring.refusing {
        Some(reason) => format!("This gateway refuses every application: {reason}."),
        None => "This gateway scores on until its lease runs out.".into(),
    };
    Notice::new(Level::Failure, "The ledger is not answering.", detail)
}

async fn promptly<T, E>(call: impl Future<Output = Result<T, E>>) -> Option<T> {
    timeout(limits::OVERVIEW_TIMEOUT, call).await.ok()?.ok()
}

impl Served {
    fn of(snapshot: &Snapshot, Sources { node, metrics, .. }: &Sources) -> Self {
        let (publication, charter) = (&snapshot.bundle.publication, &snapshot.bundle.charter);
        let freshness = charter.everyone().iter().filter_map(|member| {
            let name = charter.name(member);
            let freshness = Freshness {
                updates: snapshot.changed_rows[member.index()],
                wait_seconds: metrics.of(node.charter.member(name)?).update_wait_seconds.get(),
                behind: snapshot.behind.contains(member),
            };
            Some((name.to_owned(), freshness))
        });
        Self {
            version: publication.version,
            revision: snapshot.revision,
            freshness: freshness.collect(),
            members: charter.member_names(),
            cutoff: charter.cutoff,
            top_layer: charter.top_layer,
            application: charter.application.clone(),
            products: charter.products.clone(),
        }
    }
}

impl Rates {
    fn of(everywhere: Vec<&Traffic>, here: Traffic) -> Self {
        let (gateways, traffic) = match everywhere.len() {
            0 => (None, here),
            count => (Some(count), everywhere.iter().fold(Traffic::default(), |sum, one| sum.plus(one, 1.0))),
        };
        let (p50_ms, p99_ms) = (traffic.quantile_ms(0.5), traffic.quantile_ms(0.99));
        Self {
            gateways,
            answers: traffic.answers,
            referrals: traffic.referrals,
            marks: traffic.marks,
            p50_ms,
            p99_ms,
        }
    }
}

impl History {
    fn of(record: &Record, reports: Vec<Headline>) -> Self {
        let runs = record.runs.iter().rev().map(|run| PastRun {
            run: run.id,
            job: run.job,
            outcome: run.outcome.clone(),
            began_unix_ms: run.reached_unix_ms.values().next().copied(),
            latest_unix_ms: run.reached_unix_ms.values().last().copied(),
        });
        let mut kept: Vec<_> = record.serving.kept().map(|kept| kept.version).collect();
        kept.reverse();
        Self { kept, reports, runs: runs.collect() }
    }
}
