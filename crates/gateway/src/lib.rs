//! Answers clients. An application comes in at the [`edge`], passes [`admission`], gets its bundle and
//! its missing members from a [`view`], and is judged in [`scorer`]. Its answer is
//! kept in the [`log`], which [`mirroring`] copies to a second node. All that bounds it on the way is in [`limits`].

mod admission;
mod allowances;
mod answer;
mod application;
pub mod auditor;
mod console;
mod core_time;
mod edge;
mod former_fields;
mod limits;
mod log;
mod mark;
mod metrics;
mod mirroring;
mod quota;
#[cfg(test)]
mod races;
mod referral;
mod registrar;
mod scorer;
mod siblings;
mod stranded_switch;
pub mod strict_json;
mod view;

use std::{sync::Arc, time::Duration};

use cluster::{Node, config::GatewayConfig, ledger::Ledger, store::Store};
use control::traffic::{Meter, Traffic};
use control::{
    ledger::{
        directory::Directory,
        heartbeat::{self, News},
        seniority::Seniority,
    },
    operator::Operator,
};
use tokio::{net::TcpListener, time::timeout};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

pub use self::edge::request;
use self::{
    admission::Admission,
    console::Console,
    edge::{Api, Edge, listener, tokens::Tokens},
    former_fields::FormerFields,
    log::Log,
    metrics::Metrics,
    siblings::Siblings,
    view::Views,
};

pub async fn run(node: Arc<Node>, config: GatewayConfig, socket: TcpListener) -> anyhow::Result<()> {
    let limits = config.limits;
    anyhow::ensure!(
        limits.deadline_ms > 0
            && limits.max_connections > 0
            && limits.log_every_ms > 0
            && limits.log_timeout_ms > 0,
        "the gateway's `deadline_ms`,  `max_connections`, `log_every_ms` and `log_timeout_ms` \
         must be at least 1"
    );
    let deadline = Duration::from_millis(limits.deadline_ms);
    let listener = listener::open(socket, node.https.clone(), limits.max_connections)?;
    let tokens = Arc::new(Tokens::read(node.clone(), config.tokens)?);
    let watched = Arc::downgrade(&tokens);
    node.ready_only_while(move || watched.upgrade().is_some_and(|tokens| tokens.are_readable()));
    let ledger = Ledger::connect(&config.ledger, &node.identity)?;
    let store = Store::open(&config.store)?;
    let bundles = node.cache(&config.store)?.resident();
    let (log, shipping) = Log::open(&node, &limits, store.clone()).await?;
    let log = Arc::new(log);
    let metrics = Arc::new(Metrics::new(&node));
    let operator = Operator::over(node.charter.clone(), ledger.clone(), store.clone());

    let views = Arc::new(Views::new(
        node.clone(),
        ledger.clone(),
        (store.clone(), bundles),
        metrics.clone(),
        &limits,
    )?);
    // This outlives the rest, so that the mirrors hear that the stream was closed.
    let mut mirroring =
        AbortOnDropHandle::new(listener::own_thread("decision-lines")?.spawn(mirroring::keep(
            node.clone(),
            views.clone(),
            log.lines(),
        )));

    let console = Arc::new(Console::new(operator.reports()));
    let siblings = Arc::new(Siblings::new(views.clone()));
    let former_fields = Arc::new(FormerFields::default());
    let api = Api::new(Edge {
        former_fields: former_fields.clone(),
        node: node.clone(),
        tokens: tokens.clone(),
        admission: Admission::new(deadline),
        rounds: Default::default(),
        views: views.clone(),
        siblings: siblings.clone(),
        log: log.clone(),
        store: store.clone(),
        receipt_timeout: deadline * limits::RECEIPT_DEADLINES,
        metrics: metrics.clone(),
        console: console.clone(),
    });

    let directory = Directory { ledger: ledger.clone(), charter: node.charter.clone() };
    let sources = console::Sources {
        tokens: tokens.clone(),
        node: node.clone(),
        directory,
        operator,
        views: views.clone(),
        log: log.clone(),
        metrics: metrics.clone(),
    };
    let mut meter = Meter::new(metrics.totals(&node.charter));
    let news = || news(&node, &views, &log, &tokens, meter.rates(metrics.totals(&node.charter)));
    let seniority = Seniority::new(&node, ledger.clone());
    let finisher = stranded_switch::Finisher {
        charter: &node.charter,
        ledger: ledger.clone().patient(limits::LEDGER_TIMEOUT),
        store: &store,
        voters: control::voters::Voters::new(node.clone()),
    };
    let drained = CancellationToken::new();
    let drain = async {
        node.stopping.cancelled().await;
        views.drain().await;
        drained.cancel();
        std::future::pending().await
    };
    tokio::select! {
        () = listener.serve(api, drained.clone()) => {}
        () = drain => {}
        never = views.keep() => match never {},
        never = seniority.keep() => match never {},
        never = finisher.keep() => match never {},
        never = log.keep_announcing(&ledger) => match never {},
        ended = &mut mirroring => match ended? {},
        never = siblings.keep(&ledger) => match never {},
        never = tokens.keep_allowances() => match never {},
        never = former_fields.load(&store, &node.charter) => match never {},
        never = tokens.watch() => match never {},
        never = heartbeat::keep(&node, &ledger, news) => match never {},
        never = control::conduct::keep(&node, &store, Default::default) => match never {},
        never = console.keep(sources) => match never {},
    }
    let allowances = timeout(limits::ALLOWANCES_WRITTEN_EVERY, tokens.write_allowances());
    _ = tokio::join!(views.leave(), log.close(shipping, &ledger), allowances);
    Ok(())
}

/// The gateway's state, for the heartbeat and the console. It takes an application's first steps, so that it knows of
/// refusals with no traffic.
async fn news(node: &Node, views: &Views, log: &Log, tokens: &Tokens, traffic: Traffic) -> News {
    let view = timeout(limits::HEARTBEAT_PIN_TIMEOUT, views.settled()).await;
    let hears_everyone = matches!(&view, Ok(Ok(view)) if view.missing.is_empty());
    let missing = match &view {
        Ok(Ok(view)) => view.charter().names(view.missing),
        _ => Vec::new(),
    };
    let refusal = match view {
        Ok(Ok(scorer)) => scorer.why_refusing(),
        _ => Some("a gateway has yet to load the version, or to confirm it".into()),
    };
    let ready = node.readiness().is_success();
    let unlogged = || {
        let bank = &node.charter.label_holder;
        let reason = format!(
            "the decision log cannot be written to two disks, for which a gateway needs an embedder of {bank}"
        );
        (!log.is_writable()).then_some(reason)
    };
    let unready = || {
        (!ready)
            .then(|| "a gateway is not ready, so load balancers send it nothing, and its log says why".into())
    };
    News::Gateway {
        ready,
        traffic,
        refusal: refusal.or_else(unlogged).or_else(unready),
        log_warning: log.warning(),
        mistaken_tokens: tokens.mistaken(),
        hears_everyone,
        missing,
    }
}
