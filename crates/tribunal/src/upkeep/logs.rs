//! A node's log, on standard error: text for a terminal, and otherwise one JSON object a line.

use std::{
    collections::HashMap,
    fmt,
    io::{self, IsTerminal},
};

use charter::Role;
use cluster::{
    Node,
    quota::{Rate, TokenBucket},
};
use parking_lot::Mutex;
use prometheus_client::metrics::counter::Counter;
use serde::Serialize;
use serde_json::{Map, Value};
use tracing::{
    Event, Level, Subscriber,
    callsite::Identifier,
    field::{Field, Visit},
    span::{Attributes, Id},
};
use tracing_subscriber::{
    EnvFilter, Layer,
    fmt::{
        FmtContext, FormatEvent, FormatFields,
        format::Writer,
        time::{FormatTime, SystemTime},
    },
    layer::{Context, SubscriberExt},
    registry::{LookupSpan, Scope},
    util::SubscriberInitExt,
};

/// For each place in the code that logs. Other members and strangers can provoke many of those lines at will.
const LINES: Rate = Rate::per_second(5).with_burst(200);

pub fn start(node: &Node) {
    let filter = EnvFilter::try_from_default_env().unwrap_or_else(|_| "info".into());
    let log =
        tracing_subscriber::fmt().with_env_filter(filter).log_internal_errors(false).with_writer(io::stderr);
    let help = "Lines left out of the log because too many of their kind came at once";
    let dropped = node.register("log_lines_dropped", help, Counter::default());
    let limit = RateLimit { buckets: Mutex::default(), dropped };
    if io::stderr().is_terminal() {
        return log.finish().with(limit).init();
    }
    let peer = node.identity.peer();
    let member = node.charter.name(peer.member).to_owned();
    log.event_format(Author { node: node.name.clone(), member, role: peer.role })
        .finish()
        .with(limit)
        .with(SpanFields)
        .init();
}

/// Keeps each span's fields with it, so that every line logged within the span can repeat them.
struct SpanFields;

impl<S: Subscriber + for<'a> LookupSpan<'a>> Layer<S> for SpanFields {
    fn on_new_span(&self, attributes: &Attributes<'_>, id: &Id, context: Context<'_, S>) {
        let mut fields = Fields::default();
        attributes.record(&mut fields);
        context.span(id).into_iter().for_each(|span| span.extensions_mut().insert(fields.clone()));
    }
}

/// Holds each kind of line to [`LINES`]. Debugging output has been asked for, and is left alone.
struct RateLimit {
    buckets: Mutex<HashMap<Identifier, TokenBucket>>,
    dropped: Counter,
}

impl<S: Subscriber> Layer<S> for RateLimit {
    fn event_enabled(&self, event: &Event<'_>, _: Context<'_, S>) -> bool {
        let mut buckets = self.buckets.lock();
        let bucket = buckets.entry(event.metadata().callsite()).or_insert_with(|| TokenBucket::new(LINES));
        let allowed = *event.metadata().level() > Level::INFO || bucket.take();
        self.dropped.inc_by((!allowed).into());
        allowed
    }
}

#[derive(Serialize)]
struct Author {
    node: String,
    member: String,
    role: Role,
}

#[derive(Serialize)]
struct Line<'a> {
    time: &'a str,
    level: &'a str,
    #[serde(flatten)]
    author: &'a Author,
    message: Option<Value>,
    /// Kept apart, so that an event about another member cannot hide whose log this is.
    #[serde(skip_serializing_if = "Map::is_empty")]
    fields: Map<String, Value>,
}

impl<S, N> FormatEvent<S, N> for Author
where
    S: Subscriber + for<'a> LookupSpan<'a>,
    N: for<'a> FormatFields<'a> + 'static,
{
    fn format_event(
        &self,
        context: &FmtContext<'_, S, N>,
        mut out: Writer<'_>,
        event: &Event<'_>,
    ) -> fmt::Result {
        let (mut time, mut fields) = (String::new(), Fields::default());
        SystemTime.format_time(&mut Writer::new(&mut time))?;
        for span in context.event_scope().into_iter().flat_map(Scope::from_root) {
            fields.0.extend(span.extensions().get::<Fields>().into_iter().flat_map(|its| its.0.clone()));
        }
        event.record(&mut fields);
        let (level, message) = (event.metadata().level().as_str(), fields.0.remove("message"));
        let line = Line { time: &time, level, author: self, message, fields: fields.0 };
        writeln!(out, "{}", serde_json::to_string(&line).map_err(|_| fmt::Error)?)
    }
}

#[derive(Clone, Default)]
struct Fields(Map<String, Value>);

impl Fields {
    fn add(&mut self, field: &Field, value: impl Into<Value>) {
        self.0.insert(field.name().to_owned(), value.into());
    }
}

impl Visit for Fields {
    fn record_u64(&mut self, field: &Field, value: u64) {
        self.add(field, value);
    }

    fn record_str(&mut self, field: &Field, value: &str) {
        self.add(field, value);
    }

    fn record_debug(&mut self, field: &Field, value: &dyn fmt::Debug) {
        self.add(field, format!("{value:?}"));
    }
}
