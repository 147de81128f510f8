//! A thread that sends its share of the requests, through a [`Client`] of its own.

use std::{
    mem,
    panic::resume_unwind,
    sync::Arc,
    sync::mpsc as blocking,
    thread::Scope,
    time::{Duration, Instant},
};

use anyhow::{Context, Result};
use client::{Application, Client, Error, Exchange, Gateways, Http, Options};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    sync::mpsc,
    task::{JoinSet, yield_now},
};

use crate::{Clock, DEADLINE, Loan, Outcome, PATIENCE, Request, tally::Sample};

/// A sender that is behind starts this many, and then does all the other work that is ready. If it
/// started all it could, they would spread over thousands of cold connections and it would slow down.
pub const MAX_ROUND: usize = 64;
/// Enough that the runtime runs out of ready tasks before it starts the next round.
const POLLS_PER_ROUND: u32 = 4096;
/// Outcomes go to the recorder in batches, since waking it costs more than recording one.
const BATCH: usize = 256;
const MAX_QUEUED_ROUNDS: usize = 1 << 12;
/// A sender that is fewer requests behind than this sends them all, however late they are.
const SHORT_BACKLOG: f64 = 1000.0;
/// With one gateway lost, there is still room for every answer to take this long.
const LONGEST_LATENCY_S: f64 = 0.1;
/// Enough connections are kept open for every answer to take this long, likewise with one gateway lost.
const WARM_LATENCY_S: f64 = 0.025;

type Round = Vec<Request>;

/// How each sender of one load works.
#[derive(Clone)]
pub struct Plan {
    pub loan: Option<Arc<Loan>>,
    pub explain: bool,
    pub keeps_history: bool,
    pub options: Options,
    warm_connections: usize,
    /// A sender that is this late sheds requests unsent, so that those it does send can be on time.
    max_lag: Duration,
}

impl Plan {
    pub fn new(per_second: f64, threads: usize, gateways: usize, http: Http) -> Self {
        let (pools, surviving_pools) = (threads * gateways.max(1), threads * (gateways.max(2) - 1));
        let in_flight = |latency_s: f64| (per_second * latency_s / surviving_pools as f64).ceil() as usize;
        let affordable =
            if http == Http::One { (raise_file_limit() / 8 * 7) as usize / pools } else { usize::MAX };
        let connections =
            in_flight(LONGEST_LATENCY_S).max(Options::default().connections).min(affordable).max(1);
        let short_backlog = Duration::from_secs_f64(SHORT_BACKLOG * threads as f64 / per_second);
        Self {
            loan: None,
            explain: false,
            keeps_history: false,
            options: Options { deadline: DEADLINE, grace: PATIENCE - DEADLINE, connections, http, near: 0 },
            warm_connections: in_flight(WARM_LATENCY_S) + 4,
            max_lag: short_backlog.clamp(DEADLINE / 2, PATIENCE),
        }
    }
}

/// Returns how many files this process may now have open.
fn raise_file_limit() -> u64 {
    let Rlimit { current, maximum } = getrlimit(Resource::Nofile);
    let raised = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
    raised.map_or(current, |()| maximum).unwrap_or(u64::MAX)
}

/// Outcomes, ready to be recorded. The senders do the parsing and the formatting, because one thread could
/// not do it for all of them.
#[derive(Default)]
pub struct Batch {
    pub samples: Vec<Sample>,
    /// Their lines of the history.
    pub lines: Vec<u8>,
}

/// What a sender needs to know once the load has started.
#[derive(Clone)]
pub struct Start {
    pub clock: Clock,
    pub requests: usize,
    pub recorder: blocking::SyncSender<Batch>,
}

/// The thread finishes what it was given, and ends, once this is dropped.
pub struct Sender {
    requests: mpsc::Sender<Round>,
    warm: blocking::Receiver<Result<(), Error>>,
    start: blocking::Sender<Start>,
}

impl Sender {
    pub fn spawn<'scope>(scope: &'scope Scope<'scope, '_>, gateways: &Gateways, plan: Plan) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .event_interval(POLLS_PER_ROUND)
            .build()?;
        let client = Client::with_options(gateways, plan.options)?;
        let (requests, queue) = mpsc::channel(MAX_QUEUED_ROUNDS);
        let ((report_warm, warm), (start, started)) = (blocking::channel(), blocking::channel());
        scope.spawn(move || {
            report_warm.send(runtime.block_on(client.connect(plan.warm_connections))).ok()?;
            runtime.block_on(send_all(client, plan, queue, started.recv().ok()?))
        });
        Ok(Self { requests, warm, start })
    }

    pub fn wait_until_warm(&self) -> Result<()> {
        self.warm.recv()?.context("no gateway can be reached: is the cluster up?")
    }

    pub fn start(&self, start: Start) -> Result<()> {
        Ok(self.start.send(start)?)
    }

    pub fn send(&self, round: Round) -> Result<()> {
        // Not tokio's `blocking_send`, which panics if the caller happens to be inside a runtime.
        Ok(futures::executor::block_on(self.requests.send(round))?)
    }
}

/// Returns `None` if the recorder has stopped, which then reports why.
async fn send_all(client: Client, plan: Plan, mut queue: mpsc::Receiver<Round>, start: Start) -> Option<()> {
    let (Start { clock, requests, recorder }, explain) = (start, plan.explain);
    let (mut in_flight, mut batch) = (JoinSet::new(), Batch::default());
    let mut record = |outcome: Outcome| {
        if plan.keeps_history {
            outcome.line(requests, clock).append_to(&mut batch.lines);
        }
        batch.samples.push(Sample::of(&outcome, clock));
        if batch.samples.len() == BATCH { recorder.send(mem::take(&mut batch)).ok() } else { Some(()) }
    };
    loop {
        tokio::select! {
            biased;
            Some(ended) = in_flight.join_next() => {
                record(ended.unwrap_or_else(|error| resume_unwind(error.into_panic())))?;
            }
            Some(round) = queue.recv() => {
                let sent = Instant::now();
                for request in round {
                    let loan = plan.loan.clone();
                    if sent > request.due + plan.max_lag {
                        let exchange = Exchange::failed(Error::Shed);
                        record(Outcome { request, loan, explain, sent, received: sent, exchange })?;
                    } else {
                        in_flight.spawn(send(client.clone(), request, loan, explain));
                    }
                }
                yield_now().await;
            }
            else => return recorder.send(batch).ok(),
        }
    }
}

async fn send(client: Client, request: Request, loan: Option<Arc<Loan>>, explain: bool) -> Outcome {
    let sent = Instant::now();
    let asked = loan
        .as_ref()
        .map_or(Application::new(request.customer, explain), |it| it.application(request.customer, explain));
    let exchange = client.exchange(&asked).await;
    Outcome { request, loan, explain, sent, received: Instant::now(), exchange }
}
