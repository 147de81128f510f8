//! What a node tells Prometheus. `docs/observability.md` lists it all.

mod process;

use std::{
    fmt,
    sync::{Arc, LazyLock},
};

use prometheus_client::{
    encoding::{EncodeMetric, MetricEncoder},
    metrics::{MetricType, counter::Counter, info::Info},
    registry::Registry,
};

use crate::delays::Gauges;

/// A process is one node, so these are counted where they happen, with no handle to carry there.
pub(crate) static ERRORS: LazyLock<Errors> = LazyLock::new(Errors::default);

#[derive(Default)]
pub(crate) struct Errors {
    pub store: Counter,
    pub ledger: Counter,
    pub disk: Counter,
}

/// What every role exports.
pub(crate) fn registry() -> Registry {
    let mut registry = Registry::default();
    process::register(&mut registry);
    let build = Info::new([("release", crate::release::number())]);
    registry.register("tribunal_build", "The program that this node runs", build);
    let help = "The shortest wait of the last few seconds, by its cause";
    registry.register("tribunal_delay_seconds", help, Gauges::Seconds);
    registry.register("tribunal_slow", "1 while that wait is too long", Gauges::IsSlow);
    for (name, help, counter) in [
        ("tribunal_store_errors", "Calls to the store that failed, or found damage", &ERRORS.store),
        ("tribunal_ledger_errors", "Calls to the ledger that no server answered", &ERRORS.ledger),
        ("tribunal_disk_errors", "Failures of the cache's disk, or the embedded ledger's", &ERRORS.disk),
    ] {
        registry.register(name, help, counter.clone());
    }
    registry
}

/// A gauge that is worked out at each scrape, so it costs nothing between them and is never stale.
#[derive(Clone)]
pub struct Reading(Arc<dyn Fn() -> f64 + Send + Sync>);

impl Reading {
    pub fn new(read: impl Fn() -> f64 + Send + Sync + 'static) -> Self {
        Self(Arc::new(read))
    }
}

impl EncodeMetric for Reading {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        encoder.encode_gauge(&self.0())
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Gauge
    }
}

impl fmt::Debug for Reading {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0().fmt(f)
    }
}
