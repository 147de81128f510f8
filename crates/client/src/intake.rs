//! Hands a member's updates to its own embedders. Every call may be repeated safely, so one that fails or goes
//! silent is simply made again at the next embedder.

use std::{
    sync::atomic::{AtomicUsize, Ordering::Relaxed},
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use charter::CustomerId;
use http::{HeaderValue, Method, StatusCode, header};
use http_body_util::BodyExt;
use serde::{Deserialize, de::DeserializeOwned};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use crate::{Gateways, Http, endpoint::Endpoint};

/// An embedder refuses a larger body.
pub const MAX_UPDATE_BYTES: usize = 256 << 20;
/// How long the first round of attempts waits for each reply, besides the time to send the body. It then doubles.
const SILENCE: Duration = Duration::from_secs(4);
const SLOWEST_BYTES_PER_S: usize = 2 << 20;
const ROUND_PAUSE: Duration = Duration::from_millis(200);
/// A call fails once no embedder has taken it for this long.
const PERSISTENCE: Duration = Duration::from_secs(60);

pub struct Intake {
    embedders: Vec<Endpoint>,
    /// The one that answered last. Two that append at once only get in each other's way.
    preferred: AtomicUsize,
}

/// A submission that is durable.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Accepted {
    pub rows: u64,
    /// Where it ends in the member's log.
    pub position: u64,
    /// Of an erasure, the IDs that are no customer's in the served version.
    #[serde(default)]
    pub unknown: Vec<CustomerId>,
}

impl Intake {
    pub fn new(urls: Vec<String>, token: String, authority_pem: Option<String>) -> Result<Self> {
        let embedders = Endpoint::all(&Gateways { urls, token, authority_pem }, Http::One)?;
        Ok(Self { embedders, preferred: 0.into() })
    }

    /// `rows` is Parquet or CSV. A submission is applied once, however often its ID comes.
    pub async fn update(&self, id: &str, rows: Bytes) -> Result<Accepted> {
        self.call("/v1/updates", Some((id, rows))).await
    }

    pub async fn erase(&self, id: &str, customers: &[CustomerId]) -> Result<Accepted> {
        self.call("/v1/erasures", Some((id, json!({ "customer_ids": customers }).to_string().into()))).await
    }

    /// The first and the last position that the member's store has lost, unless that has been repaired.
    pub async fn lost(&self) -> Result<Option<(u64, u64)>> {
        let reply: Value = self.call("/v1/lost", None).await?;
        Ok(reply["lost"]["first"].as_u64().zip(reply["lost"]["last"].as_u64()))
    }

    /// Says that whatever was lost has been handed in again, so that new versions may be served.
    pub async fn repair(&self, id: &str) -> Result<Accepted> {
        self.call("/v1/repairs", Some((id, Bytes::new()))).await
    }

    /// Waits until every live gateway serves this position, and returns a revision that all have reached.
    pub async fn served(&self, position: u64) -> Result<u64> {
        loop {
            let reply: Value = self.call(&format!("/v1/served/{position}"), None).await?;
            match reply["revision"].as_u64() {
                Some(revision) => return Ok(revision),
                // This embedder may be the one that the gateways cannot reach.
                None => self.preferred.fetch_add(1, Relaxed),
            };
        }
    }

    /// The customers whom the bank has added, and for whom the member has handed in no row.
    pub async fn new_customers(&self) -> Result<Vec<CustomerId>> {
        let mut reply: Value = self.call("/v1/new-customers", None).await?;
        Ok(serde_json::from_value(reply["customer_ids"].take())?)
    }

    async fn call<T: DeserializeOwned>(&self, path: &str, submission: Option<(&str, Bytes)>) -> Result<T> {
        let (began, first) = (Instant::now(), self.preferred.load(Relaxed));
        let (id, body) = submission.unzip();
        let id =
            id.map(HeaderValue::from_str).transpose().context("an ID must be one line of printable text")?;
        let body = body.unwrap_or_default();
        let mut patience = SILENCE + Duration::from_secs((body.len() / SLOWEST_BYTES_PER_S) as u64);
        loop {
            let mut failures = Vec::new();
            for at in (first..).take(self.embedders.len()) {
                let embedder = &self.embedders[at % self.embedders.len()];
                let attempt = timeout(patience, attempt(embedder, path, id.clone(), body.clone())).await;
                let failure = match attempt.unwrap_or_else(|_| Err(anyhow!("no answer"))) {
                    Ok((StatusCode::OK, reply)) => {
                        self.preferred.compare_exchange(first, at, Relaxed, Relaxed).ok();
                        return Ok(serde_json::from_value(reply)?);
                    }
                    Ok((status, reply)) => match reply["error"].as_str().unwrap_or_default() {
                        error if status.is_client_error() => bail!("{error}"),
                        error => error.to_owned(),
                    },
                    Err(error) => format!("{error:#}"),
                };
                failures.push(format!("{}: {failure}", embedder.url));
            }
            if began.elapsed() > PERSISTENCE {
                let advice = id
                    .iter()
                    .flat_map(HeaderValue::to_str)
                    .map(|id| format!(". It may have been applied, so repeat it with the ID {id}"));
                bail!(
                    "none of the member's embedders answers ({}){}",
                    failures.join("; "),
                    String::from_iter(advice)
                );
            }
            patience = (patience * 2).min(patience.max(PERSISTENCE));
            sleep(ROUND_PAUSE).await;
        }
    }
}

async fn attempt(
    embedder: &Endpoint,
    path: &str,
    id: Option<HeaderValue>,
    body: Bytes,
) -> Result<(StatusCode, Value)> {
    let method = if id.is_some() { Method::POST } else { Method::GET };
    let mut request = embedder.request(method, path.parse()?, body);
    request.headers_mut().remove(header::CONTENT_TYPE);
    request.headers_mut().extend(id.map(|id| (header::HeaderName::from_static("idempotency-key"), id)));
    let mut connection = embedder.connect().await?.remove(0);
    let (head, reply) = connection.send(request).await?.into_parts();
    Ok((head.status, serde_json::from_slice(&reply.collect().await?.to_bytes())?))
}
