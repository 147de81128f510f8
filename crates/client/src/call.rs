//! One call's way to a reply: wait for room at a gateway, send, and ask another gateway if need be.
//!
//! A *retry* follows an attempt that failed. A *hedge* is a second attempt beside one whose gateway has gone
//! silent, as a gateway does when it is paused, is cut off or loses power.

use std::{
    future::poll_fn,
    sync::{Arc, Weak},
    task::Poll,
    time::{Duration, Instant},
};

use bytes::Bytes;
use futures::{FutureExt, future::join_all};
use http::{Method, StatusCode, uri::PathAndQuery};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{sleep, sleep_until, timeout, timeout_at},
};

use crate::{
    Error, Gateways, Options, Reply,
    balancer::{Balancer, Ending},
    endpoint::Endpoint,
    pool::Pool,
    tally::Tally,
};

const MAX_ATTEMPTS: usize = 4;
const PROBE_TIMEOUT: Duration = Duration::from_secs(1);
const REWARM_EVERY: Duration = Duration::from_millis(500);
/// Dropping an HTTP/1.1 request closes its connection, and opening another costs the gateway more than the
/// request did. So an attempt that nobody waits for gets this long to finish.
const LINGER: Duration = Duration::from_secs(2);
/// A request that was refused for overload counts as in flight for this much longer. Otherwise the gateway
/// that refuses at once would look the quickest, and be sent the most.
const BACK_OFF: Duration = Duration::from_millis(30);

/// What came of a call.
pub struct Exchange {
    pub reply: Result<Reply, Error>,
    /// Who replied or failed, as a position in the list of URLs.
    pub gateway: Option<usize>,
    pub retries: u32,
    pub hedges: u32,
}

impl Exchange {
    pub fn failed(error: Error) -> Self {
        Self { reply: Err(error), gateway: None, retries: 0, hedges: 0 }
    }
}

impl Options {
    pub(crate) fn silence(&self) -> Duration {
        self.deadline / 4
    }
}

pub(crate) struct Shared {
    options: Options,
    /// By gateway.
    pub pools: Vec<Pool>,
    balancer: Mutex<Balancer>,
    /// Wakes the calls that wait for room, newest first. Under overload the newest can still be on time,
    /// whereas serving the oldest would make every call late.
    room: Notify,
}

/// One attempt's share of a gateway's limit.
struct Slot {
    shared: Arc<Shared>,
    gateway: usize,
    sent: Instant,
    /// It is a call's first, and went to a gateway that was ailing.
    is_a_check: bool,
    has_ended: bool,
}

impl Shared {
    pub fn new(gateways: &Gateways, options: Options) -> Result<Self, Error> {
        if options.connections == 0 || options.deadline.is_zero() {
            return Err(Error::setup("a client needs at least one connection, and a deadline above zero"));
        }
        let endpoints = Endpoint::all(gateways, options.http).map_err(Error::setup)?;
        Ok(Self {
            options,
            balancer: Mutex::new(Balancer::new(endpoints.len(), options, Instant::now())),
            pools: endpoints.into_iter().map(|endpoint| Pool::new(endpoint, options.connections)).collect(),
            room: Notify::new(),
        })
    }

    /// Of several replies, the one that settles the most customers stands, then the fullest, and among equals the last.
    pub async fn call(
        self: &Arc<Self>,
        path: &'static str,
        body: Bytes,
        tally: fn(&Reply) -> Tally,
    ) -> Exchange {
        let (began, patience) = (Instant::now(), self.options.deadline + self.options.grace);
        let Some(first) = self.wait_for_room(began).await else { return Exchange::failed(Error::Shed) };

        let checked = first.is_a_check.then_some(first.gateway);
        let mut exchange = Exchange::failed(Error::Deadline(patience));
        let (mut tried, mut attempts, mut next) = (Vec::new(), Vec::new(), Some(first));
        let (give_up, mut review, mut best) = (began + patience, began, (0, 0));
        loop {
            if let Some(slot) = next.take() {
                tried.push(slot.gateway);
                review = slot.sent + self.options.silence();
                attempts.push(Box::pin(slot.attempt(path, body.clone(), tally)));
            }
            tokio::select! {
                biased;
                ended = first_to_end(&mut attempts) => {
                    let Some((gateway, ending, tally, reply)) = ended else { break };
                    // A refusal says more than an error does.
                    let merit = (tally.settled(), tally.full);
                    if (reply.is_ok(), merit) >= (exchange.reply.is_ok(), best) {
                        (exchange.gateway, exchange.reply, best) = (Some(gateway), reply, merit);
                    }
                    if !matches!(ending, Ending::Refused | Ending::Failed) {
                        if checked == Some(gateway) && tally.falls_short() {
                            next = self.another_slot(&tried, Balancer::second_opinion);
                        }
                        if next.is_none() {
                            break;
                        }
                    } else if attempts.is_empty() {
                        next = self.another_slot(&tried, Balancer::retry);
                    }
                    exchange.retries += u32::from(next.is_some());
                }
                () = sleep_until(review.min(give_up).into()) => {
                    let now = Instant::now();
                    if now >= give_up {
                        break;
                    }
                    next = self.another_slot(&tried, Balancer::hedge);
                    exchange.hedges += u32::from(next.is_some());
                    // Ever more rarely, or a long stall's timers would keep the thread busy.
                    review = now + (now - began) / 8;
                }
            }
        }
        if !attempts.is_empty() {
            tokio::spawn(timeout(LINGER, join_all(attempts)));
        }
        exchange
    }

    /// Asks a gateway whether it is ready, and takes it into use if it is.
    pub async fn probe(&self, gateway: usize, patience: Duration) -> Result<bool, Error> {
        let (pool, path) = (&self.pools[gateway], PathAndQuery::from_static("/readyz"));
        let reply = pool.send_within(patience, Method::GET, path, Bytes::new()).await;
        if reply.is_err() {
            // A machine that lost power closed none of its connections, and each would cost a probe.
            pool.close_idle();
        }
        let is_ready = reply.map(|(status, _)| status == StatusCode::OK);
        self.balancer.lock().probed(gateway, matches!(is_ready, Ok(true)), Instant::now());
        self.room.notify_last();
        is_ready
    }

    /// Keeps this many lanes open to a gateway while it is healthy, until the client is dropped.
    pub async fn keep_warm(client: Weak<Self>, gateway: usize, lanes: usize) {
        loop {
            sleep(REWARM_EVERY).await;
            let Some(shared) = client.upgrade() else { return };
            if shared.balancer.lock().is_healthy(gateway, Instant::now()) {
                shared.pools[gateway].warm(lanes).await.ok();
            }
        }
    }

    async fn wait_for_room(self: &Arc<Self>, began: Instant) -> Option<Slot> {
        if let Some(slot) = self.first_slot(began) {
            return Some(slot);
        }
        let shed_at = began + self.options.deadline * 2 / 3;
        while timeout_at(shed_at.into(), self.room.notified()).await.is_ok() {
            let now = Instant::now();
            if let Some(slot) = self.first_slot(now) {
                // There may be room for more than one.
                self.room.notify_last();
                return Some(slot);
            }
        }
        None
    }

    fn first_slot(self: &Arc<Self>, now: Instant) -> Option<Slot> {
        let mut balancer = self.balancer.lock();
        let (to_probe, chosen) = (balancer.take_probe(now), balancer.begin(now));
        let is_a_check = chosen.is_some_and(|it| balancer.is_ailing(it));
        drop(balancer);
        if let Some(gateway) = to_probe {
            let shared = self.clone();
            tokio::spawn(async move { shared.probe(gateway, PROBE_TIMEOUT).await });
        }
        Some(Slot { shared: self.clone(), gateway: chosen?, sent: now, is_a_check, has_ended: false })
    }

    fn another_slot(
        self: &Arc<Self>,
        tried: &[usize],
        choose: fn(&mut Balancer, &[usize], Instant) -> Option<usize>,
    ) -> Option<Slot> {
        let sent = Instant::now();
        let gateway =
            (tried.len() < MAX_ATTEMPTS).then(|| choose(&mut self.balancer.lock(), tried, sent))??;
        Some(Slot { shared: self.clone(), gateway, sent, is_a_check: false, has_ended: false })
    }
}

/// Waits for the first attempt to end, and takes it out. `None` if there are none. They are so few that all are polled.
fn first_to_end<F: Future + Unpin>(attempts: &mut Vec<F>) -> impl Future<Output = Option<F::Output>> {
    poll_fn(|context| {
        for at in 0..attempts.len() {
            if let Poll::Ready(ended) = attempts[at].poll_unpin(context) {
                attempts.remove(at);
                return Poll::Ready(Some(ended));
            }
        }
        if attempts.is_empty() { Poll::Ready(None) } else { Poll::Pending }
    })
}

/// A proxy that has lost its gateway may say so with any status, and not only with one that has a call sent elsewhere.
fn is_a_proxys((status, body): &Reply) -> bool {
    if status.is_server_error() || *status == StatusCode::TOO_MANY_REQUESTS {
        return false;
    }
    if status.is_success() {
        return !body.trim_ascii_start().starts_with(b"{");
    }
    let fields = serde_json::from_slice::<serde_json::Value>(body).unwrap_or_default();
    !fields["error"].is_string() && !fields["status"].is_string()
}

impl Slot {
    async fn attempt(
        mut self,
        path: &'static str,
        body: Bytes,
        tally: fn(&Reply) -> Tally,
    ) -> (usize, Ending, Tally, Result<Reply, Error>) {
        let gateway = self.gateway;
        let reply =
            self.shared.pools[gateway].send(Method::POST, PathAndQuery::from_static(path), body).await;
        let reply =
            reply.and_then(|it| if is_a_proxys(&it) { Err(Error::not_an_answer(&it)) } else { Ok(it) });
        let tally = reply.as_ref().map(tally).unwrap_or_default();
        let ending = match &reply {
            Ok((StatusCode::TOO_MANY_REQUESTS, _)) => Ending::Overloaded,
            Ok((status, _)) if !status.is_server_error() && tally.refused == 0 => Ending::Answered,
            Ok(_) => Ending::Refused,
            Err(_) => Ending::Failed,
        };
        self.end(ending, tally);
        if ending == Ending::Overloaded {
            tokio::spawn(async move {
                sleep(BACK_OFF).await;
                drop(self);
            });
        }
        (gateway, ending, tally, reply)
    }

    fn end(&mut self, ending: Ending, tally: Tally) {
        self.has_ended = true;
        let mut balancer = self.shared.balancer.lock();
        balancer.observe(self.gateway, ending, self.sent, Instant::now());
        balancer.judge(self.gateway, tally);
    }
}

impl Drop for Slot {
    fn drop(&mut self) {
        if !self.has_ended {
            self.end(Ending::Abandoned, Tally::default());
        }
        self.shared.balancer.lock().release(self.gateway);
        self.shared.room.notify_last();
    }
}
