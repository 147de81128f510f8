//! Who has exceeded which limit at this node. Each is named in the log, in the metrics and in `status`.

use std::{collections::BTreeMap, fmt, sync::Arc, time::Duration};

use parking_lot::Mutex;
use prometheus_client::metrics::{counter::Counter, family::Family};
use serde::{Deserialize, Serialize};
use tokio::time::Instant;

use super::Resource;

/// Whoever keeps exceeding one limit gets a line in the log this often.
const LOG_EVERY: Duration = Duration::from_secs(10);

pub(super) type Counters = Family<[(&'static str, String); 2], Counter>;

/// Whoever has a quota.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Spender {
    Member(String),
    /// A gateway's client, by the name that the file of tokens gives it.
    Token(String),
}

impl fmt::Display for Spender {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Member(name) => f.write_str(name),
            Self::Token(name) => write!(f, "token {name}"),
        }
    }
}

/// One member or token has exceeded one limit.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Breach {
    #[serde(flatten)]
    pub spender: Spender,
    pub resource: Resource,
    /// How often it was refused or slowed down for this, since the node started.
    pub count: u64,
    pub seconds_ago: u64,
}

impl Breach {
    /// How long a breach is reported after it last happened.
    pub const REMEMBERED: Duration = Duration::from_mins(15);
}

#[derive(Clone, Debug, thiserror::Error)]
#[error("{spender} has exceeded its quota of {resource} (see docs/quotas.md)")]
pub struct Exceeded {
    spender: Spender,
    resource: Resource,
}

impl From<Exceeded> for tonic::Status {
    fn from(exceeded: Exceeded) -> Self {
        Self::resource_exhausted(exceeded.to_string())
    }
}

/// The record of one spender's breaches.
pub struct Breaches {
    spender: Spender,
    history: Mutex<BTreeMap<Resource, History>>,
}

struct History {
    count: Counter,
    latest: Option<Instant>,
    logged: Option<Instant>,
}

impl Breaches {
    pub(crate) fn new(spender: Spender, counters: &Counters) -> Self {
        let (who, resources) = match &spender {
            Spender::Member(name) => (("member", name.clone()), &Resource::OF_MEMBERS[..]),
            // The encoder writes a label as it is, and a token's name may hold any character.
            Spender::Token(name) => {
                (("token", name.replace(['"', '\\', '\n'], "_")), &Resource::OF_TOKENS[..])
            }
        };
        // Every counter exists from the start, or Prometheus would miss its first increase.
        let history = |&resource: &Resource| {
            let count = counters.get_or_create_owned(&[who.clone(), ("resource", resource.label())]);
            (resource, History { count, latest: None, logged: None })
        };
        Self { history: Mutex::new(resources.iter().map(history).collect()), spender }
    }

    pub fn record(&self, resource: Resource) -> Exceeded {
        let (exceeded, now) = (Exceeded { spender: self.spender.clone(), resource }, Instant::now());
        let mut histories = self.history.lock();
        let history = histories.get_mut(&resource).expect("every resource of the spender has a history");
        history.count.inc();
        history.latest = Some(now);
        if history.logged.is_none_or(|logged| now - logged >= LOG_EVERY) {
            history.logged = Some(now);
            let (member, token) = match &self.spender {
                Spender::Member(name) => (Some(name.as_str()), None),
                Spender::Token(name) => (None, Some(name.as_str())),
            };
            let count = history.count.get();
            tracing::warn!(member, token, resource = resource.label(), count, "{exceeded}");
        }
        exceeded
    }

    /// The limits that were exceeded within [`Breach::REMEMBERED`].
    pub fn recent(&self) -> Vec<Breach> {
        let recent = |(&resource, history): (_, &History)| {
            let ago = Some(history.latest?.elapsed()).filter(|&ago| ago < Breach::REMEMBERED)?;
            let spender = self.spender.clone();
            Some(Breach { spender, resource, count: history.count.get(), seconds_ago: ago.as_secs() })
        };
        self.history.lock().iter().filter_map(recent).collect()
    }

    /// A record that no node reports, for tests of what breaches it.
    pub fn unreported(token: &str) -> Arc<Self> {
        Arc::new(Self::new(Spender::Token(token.into()), &Counters::default()))
    }
}
