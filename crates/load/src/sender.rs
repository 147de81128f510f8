//! A thread that sends its share of the requests, through a [`Client`] of its own.

use std::{
    mem,
    panic::resume_unwind,
    sync::Arc,
    sync::mpsc as blocking,
    thread::Scope,
    time::{Duration, Instant},
};

use anyhow::{Context, Result, bail};
use client::{Application, Client, Error, Exchange, Gateways, Http, Options};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::{
    sync::mpsc::{self, error::TrySendError},
    task::{JoinSet, yield_now},
};

use crate::{Clock, DEADLINE, Loan, Outcome, PATIENCE, Request, due::Due, tally::Sample};

/// Enough that the runtime runs out of ready tasks before it starts the next round.
const POLLS_PER_ROUND: u32 = 4096;
/// Outcomes go to the recorder in batches, since waking it costs more than recording one.
const BATCH: usize = 256;
/// A sender that is fewer requests behind than this sends them all, however late they are.
const SHORT_BACKLOG: f64 = 1000.0;
/// With one gateway lost, there is still room for every answer to take this long.
const LONGEST_LATENCY_S: f64 = 0.1;
/// Enough connections are kept open for every answer to take this long, likewise with one gateway lost.
const WARM_LATENCY_S: f64 = 0.025;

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

/// The thread finishes what is due, and ends, once this is dropped.
pub struct Sender {
    calls: mpsc::Sender<()>,
    warm: blocking::Receiver<Result<(), Error>>,
    start: blocking::Sender<Start>,
}

impl Sender {
    pub fn spawn<'scope>(
        scope: &'scope Scope<'scope, '_>,
        gateways: &Gateways,
        plan: Plan,
        due: &'scope Due,
    ) -> Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread()
            .enable_all()
            .event_interval(POLLS_PER_ROUND)
            .build()?;
        let client = Client::with_options(gateways, plan.options)?;
        let (calls, called) = mpsc::channel(1);
        let ((report_warm, warm), (start, started)) = (blocking::channel(), blocking::channel());
        scope.spawn(move || {
            report_warm.send(runtime.block_on(client.connect(plan.warm_connections))).ok()?;
            runtime.block_on(send_all(client, plan, due, called, started.recv().ok()?))
        });
        Ok(Self { calls, warm, start })
    }

    pub fn wait_until_warm(&self) -> Result<()> {
        self.warm.recv()?.context("no gateway can be reached: is the cluster up?")
    }

    pub fn start(&self, start: Start) -> Result<()> {
        Ok(self.start.send(start)?)
    }

    /// Has it take what is due. Returns false if it has yet to heed the last call, and will do so then.
    pub fn wake(&self) -> Result<bool> {
        match self.calls.try_send(()) {
            Err(TrySendError::Closed(())) => bail!("a thread of the load stopped early"),
            sent => Ok(sent.is_ok()),
        }
    }
}

/// Returns `None` if the recorder has stopped, which then reports why.
async fn send_all(
    client: Client,
    plan: Plan,
    due: &Due,
    mut called: mpsc::Receiver<()>,
    start: Start,
) -> Option<()> {
    let (Start { clock, requests, recorder }, explain) = (start, plan.explain);
    let (mut in_flight, mut batch) = (JoinSet::new(), Batch::default());
    let mut record = |outcome: Outcome| {
        let answer = outcome.answer();
        if plan.keeps_history {
            outcome.line_with(&answer, requests, clock).append_to(&mut batch.lines);
        }
        batch.samples.push(Sample::of(&outcome, answer.map(|(status, _)| status), clock));
        if batch.samples.len() < BATCH {
            return Some(());
        }
        let next = Batch {
            samples: Vec::with_capacity(BATCH),
            lines: Vec::with_capacity(batch.lines.len() * 9 / 8),
        };
        recorder.send(mem::replace(&mut batch, next)).ok()
    };
    let (mut round, mut is_more_due) = (Vec::new(), false);
    loop {
        tokio::select! {
            biased;
            Some(ended) = in_flight.join_next() => {
                record(ended.unwrap_or_else(|error| resume_unwind(error.into_panic())))?;
            }
            Some(()) = async { if is_more_due { Some(()) } else { called.recv().await } } => {
                is_more_due = due.take(&mut round);
                let sent = Instant::now();
                for request in round.drain(..) {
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
