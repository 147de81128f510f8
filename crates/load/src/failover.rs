//! One request's way to an answer: which gateway to ask, and when to ask another.
//!
//! A *retry* follows an error or a 5xx at once. A *hedge* is a second attempt beside one that is
//! still waiting. Hedges away from a sick gateway are free, since it is not doing the work. The
//! rest are rationed, so that a cluster that is merely slow gets at most a tenth more to do.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use anyhow::Result;
use charter::CustomerId;
use client::application;
use futures::{StreamExt, future::join_all, stream::FuturesUnordered};
use http::StatusCode;
use tokio::time::{sleep_until, timeout_at};

use crate::{DEADLINE, PATIENCE, link::Link};

/// Longer than a healthy answer takes (45 ms), and early enough for a second one to be on time.
const HEDGE_AFTER: Duration = Duration::from_millis(60);
const REQUESTS_PER_HEDGE: usize = 10;
const MAX_SAVED_HEDGES: usize = 1_000;
const MAX_ATTEMPTS: usize = 4;
const WARM_TIMEOUT: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub struct Request {
    /// Its position in the schedule.
    pub number: usize,
    pub customer: CustomerId,
    pub due: Instant,
}

pub struct Outcome {
    pub request: Request,
    pub explain: bool,
    pub sent: Instant,
    pub received: Instant,
    /// Who gave `reply`.
    pub gateway: Option<usize>,
    pub reply: Result<(StatusCode, Vec<u8>), String>,
    pub retries: u32,
    pub hedges: u32,
}

pub struct Failover {
    links: Vec<Arc<Link>>,
    explain: bool,
    turn: AtomicUsize,
    /// Each request earns one, and a rationed hedge costs `REQUESTS_PER_HEDGE`.
    credit: AtomicUsize,
}

impl Failover {
    pub fn new(links: Vec<Arc<Link>>, explain: bool) -> Self {
        Self { links, explain, turn: AtomicUsize::new(0), credit: AtomicUsize::new(0) }
    }

    /// Warms every link and starts its heartbeat. Fails only if no gateway can be reached.
    pub async fn connect(&self) -> Result<()> {
        let admissions = self.links.iter().map(|link| async {
            let reached = link.admit(WARM_TIMEOUT).await;
            tokio::spawn(link.clone().watch());
            reached
        });
        join_all(admissions).await.into_iter().reduce(Result::or).unwrap_or(Ok(()))
    }

    /// Where the next requests should go first. Those that go together can share a packet.
    pub fn favourite(&self) -> Option<usize> {
        self.choose(&[], Instant::now())
    }

    pub async fn score(self: Arc<Self>, request: Request, first: Option<usize>) -> Outcome {
        let Request { customer, due, .. } = request;
        let sent = Instant::now();
        let give_up = sent + PATIENCE;
        let body = application(customer, self.explain);
        let attempt = |gateway: usize| {
            let (link, body) = (self.links[gateway].clone(), body.clone());
            async move { (gateway, link.score(body).await) }
        };
        self.earn_credit();

        let (mut tried, mut waiting) = (Vec::new(), FuturesUnordered::new());
        let (mut retries, mut hedges) = (0, 0);
        let mut best = None;
        let mut next = first.filter(|_| sent < due + PATIENCE);
        let mut review = sent;
        loop {
            if let Some(gateway) = next.take() {
                tried.push(gateway);
                waiting.push(attempt(gateway));
                review = Instant::now() + HEDGE_AFTER;
            }
            tokio::select! {
                biased;
                ended = waiting.next() => {
                    let Some((gateway, reply)) = ended else { break };
                    let failed = reply.as_ref().map_or(true, |(status, _)| status.is_server_error());
                    // A refusal says more than an error does.
                    if reply.is_ok() || !matches!(best, Some((_, Ok(_)))) {
                        best = Some((gateway, reply));
                    }
                    if !failed {
                        break;
                    }
                    if waiting.is_empty() {
                        next = self.choose(&tried, Instant::now());
                        retries += u32::from(next.is_some());
                    }
                }
                () = sleep_until(review.min(give_up).into()) => {
                    let now = Instant::now();
                    if now >= give_up {
                        break;
                    }
                    next = self.hedge(&tried, due, now);
                    hedges += u32::from(next.is_some());
                    // Ever more rarely, or a long stall's backlog would take the whole thread.
                    review = now + (now - sent) / 6;
                }
            }
        }

        let received = Instant::now();
        if !waiting.is_empty() {
            // Dropping an HTTP/1.1 request closes its connection, so let the losers finish.
            tokio::spawn(timeout_at(give_up.into(), waiting.count()));
        }
        let (gateway, reply) = match best {
            Some((gateway, reply)) => (Some(gateway), reply.map_err(|error| error.to_string())),
            None if tried.is_empty() => (None, Err(format!("no connection was free within {PATIENCE:?}"))),
            None => (None, Err(format!("no answer within {PATIENCE:?}"))),
        };
        // Copied, since the reply is a slice of the connection's buffer and would keep all of it alive.
        let reply = reply.map(|(status, body)| (status, body.to_vec()));
        Outcome { request, explain: self.explain, sent, received, gateway, reply, retries, hedges }
    }

    /// The least burdened of the well gateways not yet tried, or failing those, of the sick. Equals take turns.
    fn choose(&self, tried: &[usize], now: Instant) -> Option<usize> {
        if tried.len() == MAX_ATTEMPTS {
            return None;
        }
        let (count, turn) = (self.links.len(), self.turn.fetch_add(usize::from(tried.is_empty()), Relaxed));
        let untried = (turn..turn + count).map(|at| at % count).filter(|gateway| !tried.contains(gateway));
        untried.min_by_key(|&at| (!self.links[at].is_well(now), self.links[at].burden(now)))
    }

    fn hedge(&self, tried: &[usize], due: Instant, now: Instant) -> Option<usize> {
        let other = self.choose(tried, now).filter(|&other| self.links[other].is_well(now))?;
        let stranded = tried.iter().all(|&gateway| !self.links[gateway].is_well(now));
        (stranded || (now < due + DEADLINE && self.spend_credit())).then_some(other)
    }

    fn earn_credit(&self) {
        if self.credit.load(Relaxed) < MAX_SAVED_HEDGES * REQUESTS_PER_HEDGE {
            self.credit.fetch_add(1, Relaxed);
        }
    }

    fn spend_credit(&self) -> bool {
        self.credit.try_update(Relaxed, Relaxed, |credit| credit.checked_sub(REQUESTS_PER_HEDGE)).is_ok()
    }
}
