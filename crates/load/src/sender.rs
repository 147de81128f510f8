//! A thread that sends its share of the requests.

use std::{
    mem,
    panic::resume_unwind,
    sync::{Arc, mpsc as blocking},
    thread::Scope,
};

use anyhow::{Context, Result};
use client::endpoint::Endpoint;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    sync::mpsc,
    task::{JoinSet, yield_now},
};

use crate::{
    DEADLINE,
    failover::{Failover, Outcome, Request},
    link::Link,
};

/// A sender that is behind starts this many, and then does all the other work that is ready. If it
/// started all it could, they would spread over thousands of cold connections and it would slow down.
pub const MAX_ROUND: usize = 64;
/// Enough that the runtime runs out of ready tasks before it starts the next round.
const POLLS_PER_ROUND: u32 = 4096;
/// Outcomes go to the recorder in bundles, since waking it costs more than recording one.
const BUNDLE: usize = 256;
const MAX_QUEUED_ROUNDS: usize = 1 << 12;
/// One address has some 28,000 ports from which to reach another.
const MAX_CONNECTIONS: u64 = 24_000;

type Round = Vec<Request>;

/// How many connections one sender keeps to one gateway.
#[derive(Clone, Copy)]
pub struct Connections {
    pub warm: usize,
    pub max: usize,
}

impl Connections {
    /// HTTP/1.1 needs a connection for each request in flight. Enough are opened beforehand for every
    /// answer to take until the deadline, and up to four times as many when they take longer.
    pub fn plan(per_second: f64, links: usize) -> Self {
        let warm = (per_second * DEADLINE.as_secs_f64() / links as f64).ceil() as usize + 4;
        let affordable = (raise_file_limit() / 8 * 7).min(MAX_CONNECTIONS) as usize / links;
        let max = (4 * warm).max(256).min(affordable).max(1);
        Self { warm: warm.min(max), max }
    }
}

/// Returns how many files this process may now have open.
fn raise_file_limit() -> u64 {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let raised = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    raised.map_or(current, |()| maximum).unwrap_or(u64::MAX)
}

/// The thread finishes what it was given, and ends, once this is dropped.
pub struct Sender {
    requests: mpsc::Sender<Round>,
    warm: blocking::Receiver<Result<()>>,
}

impl Sender {
    pub fn start<'scope>(
        scope: &'scope Scope<'scope, '_>,
        endpoints: &[Endpoint],
        connections: Connections,
        explain: bool,
        outcomes: blocking::SyncSender<Vec<Outcome>>,
    ) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .event_interval(POLLS_PER_ROUND)
            .build()?;
        let links = endpoints.iter().map(|endpoint| Arc::new(Link::new(endpoint, connections))).collect();
        let failover = Arc::new(Failover::new(links, explain));
        let (requests, queue) = mpsc::channel(MAX_QUEUED_ROUNDS);
        let (report_warm, warm) = blocking::channel();
        let max_in_flight = connections.max * endpoints.len();
        scope.spawn(move || {
            if report_warm.send(runtime.block_on(failover.connect())).is_ok() {
                runtime.block_on(send_all(failover, max_in_flight, queue, outcomes));
            }
        });
        Ok(Self { requests, warm })
    }

    pub fn wait_until_warm(&self) -> Result<()> {
        self.warm.recv()?.context("no gateway can be reached: is the cluster up?")
    }

    pub fn send(&self, round: Round) -> Result<()> {
        // Not tokio's `blocking_send`, which panics if the caller happens to be inside a runtime.
        Ok(futures::executor::block_on(self.requests.send(round))?)
    }
}

/// Requests beyond `max_in_flight` would only wait for a connection. They wait in the queue instead,
/// where they cost nothing, and are still timed from when they were due.
async fn send_all(
    failover: Arc<Failover>,
    max_in_flight: usize,
    mut queue: mpsc::Receiver<Round>,
    outcomes: blocking::SyncSender<Vec<Outcome>>,
) {
    let (mut in_flight, mut bundle) = (JoinSet::new(), Vec::new());
    loop {
        tokio::select! {
            biased;
            Some(ended) = in_flight.join_next() => {
                bundle.push(ended.unwrap_or_else(|error| resume_unwind(error.into_panic())));
                if bundle.len() == BUNDLE && outcomes.send(mem::take(&mut bundle)).is_err() {
                    return;
                }
            }
            Some(round) = queue.recv(), if in_flight.len() < max_in_flight => {
                let gateway = failover.favourite();
                for request in round {
                    in_flight.spawn(failover.clone().score(request, gateway));
                }
                yield_now().await;
            }
            else => break,
        }
    }
    // If the recorder has stopped, it reports why.
    let _ = outcomes.send(bundle);
}
