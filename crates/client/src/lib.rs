//! A plain scoring client, for the command line, the demo and tests.

mod answer;
pub mod endpoint;
pub mod pool;

use std::{
    sync::atomic::{AtomicUsize, Ordering},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, ensure};
use bytes::Bytes;
use charter::CustomerId;
use http::{Method, StatusCode};
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};

pub use answer::{Action, Alert, AlertKind, Answer, Driver, PanelRisk, Prediction, Status};
use endpoint::Endpoint;
pub use endpoint::Http;
use pool::Pool;

pub const SCORE_PATH: &str = "/v1/score";
const BATCH_PATH: &str = "/v1/score/batch";
const BATCH_CUSTOMERS: usize = 1_000;
const CONNECTIONS_PER_GATEWAY: usize = 256;
const TIMEOUT: Duration = Duration::from_secs(5);

/// Where to score, and with what right.
#[derive(Clone)]
pub struct Gateways {
    pub urls: Vec<String>,
    pub token: String,
    /// A certificate authority to trust besides the machine's own.
    pub authority_pem: Option<String>,
}

/// Stays with one gateway until it fails or answers 5xx, and then moves to the next.
pub struct Client {
    pools: Vec<Pool>,
    current: AtomicUsize,
}

impl Client {
    pub fn new(gateways: Gateways) -> Result<Self> {
        let pools =
            Endpoint::all(&gateways, Http::One)?.into_iter().map(|to| Pool::new(to, CONNECTIONS_PER_GATEWAY));
        Ok(Self { pools: pools.collect(), current: AtomicUsize::new(0) })
    }

    /// A refusal is an answer. An error means that no gateway gave one.
    pub async fn score(&self, customer: CustomerId, explain: bool) -> Result<Answer> {
        self.ask(SCORE_PATH, application(customer, explain), |_| true).await
    }

    /// An answer with its receipt, with nothing left out or added.
    pub async fn receipt(&self, customer: CustomerId) -> Result<Value> {
        let body = json!({"customer_id": customer.to_string(), "receipt": true}).to_string();
        let answer: Value = self.ask(SCORE_PATH, body.into(), |_| true).await?;
        ensure!(answer.get("status").is_some(), "the gateway sent no answer: {answer}");
        Ok(answer)
    }

    /// One answer for each customer, in order.
    pub async fn score_all(&self, customers: &[CustomerId], explain: bool) -> Result<Vec<Answer>> {
        #[derive(Deserialize)]
        struct Batch {
            answers: Vec<Answer>,
        }
        // A batch has no status of its own to say that this gateway cannot score and another might.
        let scored = |batch: &Batch| batch.answers.iter().any(|answer| answer.status != Status::Refused);

        let mut all = Vec::with_capacity(customers.len());
        for customers in customers.chunks(BATCH_CUSTOMERS) {
            let ids: Vec<_> = customers.iter().map(CustomerId::to_string).collect();
            let body = json!({"customer_ids": ids, "explain": explain}).to_string();
            let Batch { answers } = self.ask(BATCH_PATH, body.into(), scored).await?;
            ensure!(answers.len() == ids.len(), "{} answers came for {} customers", answers.len(), ids.len());
            all.extend(answers);
        }
        Ok(all)
    }

    /// Posts any body to the gateway at this position in `urls`, with no failover.
    pub async fn post(&self, gateway: usize, path: &str, body: Bytes) -> Result<(StatusCode, Bytes)> {
        let pool = self.pools.get(gateway).with_context(|| format!("there is no gateway {gateway}"))?;
        tokio::time::timeout(TIMEOUT, pool.send(Method::POST, path.parse()?, body))
            .await
            .with_context(|| format!("gateway {} did not answer within {TIMEOUT:?}", pool.endpoint.url))?
            .map_err(Into::into)
    }

    async fn ask<T: DeserializeOwned>(&self, path: &str, body: Bytes, is_final: fn(&T) -> bool) -> Result<T> {
        let first = self.current.load(Ordering::Relaxed);
        let mut best = Err(anyhow!("no gateway to ask"));
        for gateway in (first..self.pools.len()).chain(0..first) {
            let outcome = match self.post(gateway, path, body.clone()).await {
                Ok((status, reply)) => {
                    let outcome =
                        serde_json::from_slice(&reply).with_context(|| not_an_answer(status, &reply));
                    if !status.is_server_error() && outcome.as_ref().map_or(true, is_final) {
                        self.current.store(gateway, Ordering::Relaxed);
                        return outcome;
                    }
                    outcome
                }
                Err(error) => Err(error),
            };
            best = best.or(outcome);
        }
        best
    }
}

pub fn application(customer: CustomerId, explain: bool) -> Bytes {
    format!(r#"{{"customer_id":{},"explain":{explain}}}"#, json!(customer)).into()
}

pub fn not_an_answer(status: StatusCode, body: &[u8]) -> String {
    const QUOTED_BYTES: usize = 200;
    let quote = String::from_utf8_lossy(&body[..body.len().min(QUOTED_BYTES)]);
    format!("the gateway sent HTTP {status} and no answer: {quote}")
}
