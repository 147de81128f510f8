//! A client with no sense: it keeps asking one gateway, whatever state that is in.
//!
//! A load steers round a gateway that is silent or not ready, and so would never hear what a stale one
//! has to say. A patrol's requests are already waiting when a paused gateway wakes.

use std::{
    path::Path,
    sync::{Arc, Mutex, PoisonError},
    time::{Duration, Instant},
};

use anyhow::Result;
use charter::CustomerId;
use client::{Application, Client, Exchange, Gateways, SCORE_PATH};
use load::{Clock, History, Line, Outcome, Request};
use tokio::time::sleep;
use tokio_util::task::{AbortOnDropHandle, TaskTracker};

pub struct Patrol {
    clock: Clock,
    rounds: AbortOnDropHandle<()>,
    requests: TaskTracker,
    outcomes: Arc<Mutex<Vec<Outcome>>>,
}

impl Patrol {
    /// Asks each gateway about the next customer, once every `pace`.
    pub fn start(gateways: Gateways, customers: Vec<CustomerId>, pace: Duration) -> Result<Self> {
        let (count, client) = (gateways.urls.len(), Client::new(gateways)?);
        let (clock, requests, outcomes) =
            (Clock::start(), TaskTracker::new(), Arc::<Mutex<Vec<_>>>::default());
        let (tracker, ended) = (requests.clone(), outcomes.clone());
        let rounds = tokio::spawn(async move {
            for (number, customer) in customers.into_iter().cycle().enumerate() {
                let (request, gateway) = (Request { number, customer, due: Instant::now() }, number % count);
                let (client, ended) = (client.clone(), ended.clone());
                tracker.spawn(async move {
                    let outcome = ask(&client, gateway, request).await;
                    ended.lock().unwrap_or_else(PoisonError::into_inner).push(outcome);
                });
                if gateway == count - 1 {
                    sleep(pace).await;
                }
            }
        });
        Ok(Self { clock, rounds: AbortOnDropHandle::new(rounds), requests, outcomes })
    }

    /// How many requests have been answered or given up.
    pub fn ended(&self) -> usize {
        self.outcomes.lock().unwrap_or_else(PoisonError::into_inner).len()
    }

    /// Waits for the requests under way, writes the history, and returns it in the order of asking.
    pub async fn finish(self, path: &Path) -> Result<Vec<Line>> {
        self.rounds.abort();
        self.rounds.await.ok();
        self.requests.close();
        self.requests.wait().await;
        let mut outcomes = std::mem::take(&mut *self.outcomes.lock().unwrap_or_else(PoisonError::into_inner));
        outcomes.sort_by_key(|outcome| outcome.request.number);
        let requests = outcomes.len();
        let lines: Vec<_> = outcomes.iter().map(|outcome| outcome.line(requests, self.clock)).collect();
        let mut text = Vec::new();
        lines.iter().for_each(|line| line.append_to(&mut text));
        History::create(path)?.write(&text).map(|()| lines)
    }
}

async fn ask(client: &Client, gateway: usize, request: Request) -> Outcome {
    let sent = Instant::now();
    let reply = client.post(gateway, SCORE_PATH, Application::new(request.customer, true).to_json()).await;
    // Copied, since the body is a slice of the connection's buffer and would keep all of it alive.
    let reply = reply.map(|(status, body)| (status, body.to_vec().into()));
    let exchange = Exchange { reply, gateway: Some(gateway), retries: 0, hedges: 0 };
    Outcome { request, loan: None, explain: true, sent, received: Instant::now(), exchange }
}
