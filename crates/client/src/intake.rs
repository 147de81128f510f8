//! Hands a member's updates to its own embedders. Every call may be repeated safely, so one that fails or goes
//! silent is simply made again at the next embedder.

use std::{
    sync::{
        Mutex,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::{Context, Result, anyhow, bail};
use bytes::Bytes;
use charter::{CustomerId, Digest};
use futures::future::select_ok;
use http::{HeaderMap, HeaderValue, Method, StatusCode, header};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use crate::{Gateways, Http, endpoint::Endpoint, lane::Lane};

/// An embedder refuses a larger body.
pub const MAX_UPDATE_BYTES: usize = 256 << 20;
/// How long the first round of attempts waits for each reply, besides the time to send the body. It then doubles.
const SILENCE: Duration = Duration::from_secs(4);
const SLOWEST_BYTES_PER_S: usize = 2 << 20;
const ROUND_PAUSE: Duration = Duration::from_millis(200);
/// A call fails once no embedder has taken it for this long.
const PERSISTENCE: Duration = Duration::from_secs(60);
/// A call that has failed for this long says why, since that is more than an embedder's restart.
const QUIET_FOR: Duration = Duration::from_secs(3);
/// A connection that has been idle for longer is not used again, since something on the way may have forgotten it.
const IDLE_FOR: Duration = Duration::from_secs(2);

struct Embedder {
    endpoint: Endpoint,
    /// The longest idle first.
    idle: Mutex<Vec<(Instant, Lane)>>,
}

pub struct Intake {
    embedders: Vec<Embedder>,
    /// The one that answered last.
    preferred: AtomicUsize,
    made_after: Option<u64>,
    tell: fn(&str),
}

/// A submission that is durable.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Accepted {
    pub rows: u64,
    /// Its place in the order of the member's submissions.
    pub position: u64,
    /// Of an erasure, the IDs that are no customer's in the served version.
    #[serde(default)]
    pub unknown: Vec<CustomerId>,
    /// About cells that were taken, but that the served version may not read as they were meant.
    #[serde(default)]
    pub warnings: Vec<String>,
    /// Of lost rows, the digests of the repaired files that take the place of some. Each must be a newer file.
    #[serde(default)]
    pub outranked_by: Vec<Digest>,
    #[serde(flatten)]
    pub withheld: Withheld,
}

/// A submission that every live gateway serves.
#[derive(Clone, Debug, PartialEq, Eq, Deserialize)]
pub struct Served {
    /// One that all of them have reached.
    pub revision: u64,
    #[serde(flatten)]
    pub withheld: Withheld,
    /// How many of its rows were for no known customer, unless no embedder can tell. The bank's add theirs.
    pub unmatched: Option<u64>,
}

/// The rows of a submission that crossed an erasure, so that nobody can tell which came first.
#[derive(Clone, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(default)]
pub struct Withheld {
    #[serde(rename = "withheld")]
    pub rows: u64,
    /// The first thousand.
    #[serde(rename = "withheld_ids")]
    pub customers: Vec<CustomerId>,
}

/// Positions in a member's log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Span {
    pub first: u64,
    pub last: u64,
}

/// What a member's store has lost since the last repair.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
pub struct Losses {
    /// It must be handed in again.
    pub lost: Option<Span>,
    /// The embedders have put it back from their journals.
    #[serde(default)]
    pub recovered: Option<Span>,
    /// Whether this is the bank's log, which has the erasures too.
    #[serde(default)]
    pub has_erasures: bool,
    /// As a repair begins: no node of the bank's has said how far the log had come, so later positions may be lost too.
    #[serde(default)]
    pub may_be_more: bool,
}

#[derive(Clone, Default)]
struct Call<'a> {
    id: Option<&'a str>,
    /// A call that has one is a submission.
    body: Option<Bytes>,
    repair_after: Option<u64>,
    first_at: Option<HeaderValue>,
}

impl<'a> Call<'a> {
    fn submit(id: &'a str, body: impl Into<Bytes>, repair_after: Option<u64>) -> Self {
        Self { id: Some(id), body: Some(body.into()), repair_after, first_at: None }
    }
}

impl Intake {
    pub fn new(urls: Vec<String>, token: String, authority_pem: Option<String>) -> Result<Self> {
        let embedders = Endpoint::all(&Gateways { urls, token, authority_pem }, Http::One)?;
        let embedders =
            embedders.into_iter().map(|endpoint| Embedder { endpoint, idle: Mutex::default() }).collect();
        Ok(Self { embedders, preferred: 0.into(), made_after: None, tell: |_| {} })
    }

    /// Once in each call that keeps failing, `tell` is given what went wrong at every embedder.
    #[must_use]
    pub fn telling(self, tell: fn(&str)) -> Self {
        Self { tell, ..self }
    }

    /// Vouches that no ID which this hands in was sent before the log had reached this position. For a while after the
    /// store has lost IDs, the embedders take no submission that could be one of those.
    #[must_use]
    pub fn made_after(self, position: u64) -> Self {
        Self { made_after: Some(position), ..self }
    }

    /// A position that the log has reached by now.
    pub async fn position(&self) -> Result<u64> {
        let mut reply: Value = self.call("/v1/position", Call::default()).await?;
        Ok(serde_json::from_value(reply["position"].take())?)
    }

    /// `rows` is Parquet or CSV. A submission is applied once, however often its ID comes.
    pub async fn update(&self, id: &str, rows: Bytes) -> Result<Accepted> {
        self.call("/v1/updates", Call::submit(id, rows, None)).await
    }

    pub async fn erase(&self, id: &str, customers: &[CustomerId]) -> Result<Accepted> {
        self.call("/v1/erasures", Call::submit(id, erasures(customers), None)).await
    }

    /// Hands in lost rows, which everything after this position outranks. So do the rows that were handed in before them.
    pub async fn update_again(&self, id: &str, rows: Bytes, after: u64) -> Result<Accepted> {
        self.call("/v1/updates", Call::submit(id, rows, Some(after))).await
    }

    /// Hands in lost rows that were first acknowledged at `first_at`, which a table from there on outranks. That may
    /// also be one of the words that the header `First-At` takes.
    pub async fn update_again_as_of(
        &self,
        id: &str,
        rows: Bytes,
        after: u64,
        first_at: impl ToString,
    ) -> Result<Accepted> {
        let first_at = HeaderValue::try_from(first_at.to_string())?;
        self.call("/v1/updates", Call { first_at: Some(first_at), ..Call::submit(id, rows, Some(after)) })
            .await
    }

    /// Hands in lost erasures, less those of customers of whom the log has anything after this position.
    pub async fn erase_again(&self, id: &str, customers: &[CustomerId], after: u64) -> Result<Accepted> {
        self.call("/v1/erasures", Call::submit(id, erasures(customers), Some(after))).await
    }

    /// Hands in lost erasures that were first acknowledged at `first_at`, which may also be `newer`. The bank's rows above
    /// it add them again.
    pub async fn erase_again_as_of(
        &self,
        id: &str,
        customers: &[CustomerId],
        after: u64,
        first_at: impl ToString,
    ) -> Result<Accepted> {
        let call = Call::submit(id, erasures(customers), Some(after));
        self.call("/v1/erasures", Call { first_at: Some(first_at.to_string().try_into()?), ..call }).await
    }

    /// What the member's store has lost, unless that has been put back or repaired.
    pub async fn lost(&self) -> Result<Option<Span>> {
        Ok(self.losses().await?.lost)
    }

    pub async fn losses(&self) -> Result<Losses> {
        self.call("/v1/lost", Call::default()).await
    }

    /// The losses, as the first step of a repair. Unless one is open, it waits for a gateway or a coordinator.
    pub async fn losses_to_repair(&self) -> Result<Losses> {
        let ask = || self.call::<Losses>("/v1/lost", Call { body: Some(Bytes::new()), ..Call::default() });
        let mut losses = ask().await?;
        // A coordinator speaks to only one of the embedders.
        for _ in 1..self.embedders.len() {
            if losses.may_be_more {
                self.preferred.fetch_add(1, Relaxed);
                losses = ask().await?;
            }
        }
        Ok(losses)
    }

    /// Says that what was lost at these positions has been handed in again, so that new versions may pass them.
    pub async fn repair(&self, id: &str, lost: Span) -> Result<Accepted> {
        self.call("/v1/repairs", Call::submit(id, json!(lost).to_string(), Some(lost.last))).await
    }

    /// Says that it is in the member's next table. Only versions that start after these positions get past them.
    pub async fn repair_by_table(&self, id: &str, lost: Span) -> Result<Accepted> {
        let body = json!({ "first": lost.first, "last": lost.last, "in_table": true });
        self.call("/v1/repairs", Call::submit(id, body.to_string(), Some(lost.last))).await
    }

    /// Waits until every live gateway serves this position, and returns a revision that all have reached.
    pub async fn served(&self, position: u64) -> Result<u64> {
        Ok(self.wait_for(position, None).await?.revision)
    }

    /// Waits until the gateways serve the submission with this ID and position. It fails if the store has lost that.
    pub async fn served_as(&self, id: &str, position: u64) -> Result<Served> {
        let mut served = self.wait_for(position, Some(id)).await?;
        if served.unmatched.is_none() {
            // Only the embedder that the coordinator asks knows whom the bank has added.
            let path = format!("/v1/served/{position}");
            let ask = async |embedder| {
                let (_, reply) = attempt(embedder, &path, HeaderMap::new(), None).await?;
                reply["unmatched"].as_u64().context("it cannot tell")
            };
            let first = timeout(SILENCE, select_ok(self.embedders.iter().map(|it| Box::pin(ask(it))))).await;
            served.unmatched = first.ok().and_then(Result::ok).map(|(unmatched, _)| unmatched);
        }
        Ok(served)
    }

    async fn wait_for(&self, position: u64, id: Option<&str>) -> Result<Served> {
        loop {
            let reply: Value =
                self.call(&format!("/v1/served/{position}"), Call { id, ..Call::default() }).await?;
            if !reply["revision"].is_null() {
                return Ok(serde_json::from_value(reply)?);
            }
            // This embedder may be the one that the gateways cannot reach.
            self.preferred.fetch_add(1, Relaxed);
        }
    }

    /// The customers whom the bank has added, and for whom the member has handed in no row that counts.
    pub async fn new_customers(&self) -> Result<Vec<CustomerId>> {
        #[derive(Deserialize)]
        struct Page {
            customer_ids: Vec<CustomerId>,
            next: Option<u32>,
        }
        let (mut customers, mut next) = (Vec::new(), Some(0));
        while let Some(from) = next {
            let page: Page = self.call(&format!("/v1/new-customers?from={from}"), Call::default()).await?;
            customers.extend(page.customer_ids);
            next = page.next;
        }
        Ok(customers)
    }

    async fn call<T: DeserializeOwned>(&self, path: &str, call: Call<'_>) -> Result<T> {
        let (began, first) = (Instant::now(), self.preferred.load(Relaxed));
        let id = call.id.map(HeaderValue::from_str).transpose();
        let id = id.context("an ID must be one line of printable text")?.map(|id| ("idempotency-key", id));
        let after = call.repair_after.map(|position| ("repair-after", position.into()));
        let made_after = self.made_after.map(|position| ("made-after", position.into()));
        let headers = HeaderMap::from_iter(
            id.into_iter()
                .chain(after)
                .chain(call.first_at.clone().map(|it| ("first-at", it)))
                .chain(made_after)
                .map(|(name, value)| (header::HeaderName::from_static(name), value)),
        );
        let bytes = call.body.as_ref().map_or(0, Bytes::len);
        let mut patience = SILENCE + Duration::from_secs((bytes / SLOWEST_BYTES_PER_S) as u64);
        let mut has_told = false;
        loop {
            let (mut failures, mut unauthorized) = (Vec::new(), 0);
            for at in (first..).take(self.embedders.len()) {
                let embedder = &self.embedders[at % self.embedders.len()];
                let attempt =
                    timeout(patience, attempt(embedder, path, headers.clone(), call.body.clone())).await;
                let failure = match attempt.unwrap_or_else(|_| Err(anyhow!("no answer"))) {
                    Ok((StatusCode::OK, reply)) => {
                        self.preferred.compare_exchange(first, at, Relaxed, Relaxed).ok();
                        return Ok(serde_json::from_value(reply)?);
                    }
                    Ok((status, reply)) => match reply["error"].as_str().unwrap_or_default() {
                        // Each embedder has its own file of tokens.
                        error
                            if status == StatusCode::UNAUTHORIZED
                                && unauthorized + 1 < self.embedders.len() =>
                        {
                            unauthorized += 1;
                            error.to_owned()
                        }
                        error if status.is_client_error() => bail!("{error}"),
                        error => error.to_owned(),
                    },
                    Err(error) => format!("{error:#}"),
                };
                failures.push(format!("{}: {failure}", embedder.endpoint.url));
            }
            if began.elapsed() > QUIET_FOR && !std::mem::replace(&mut has_told, true) {
                (self.tell)(&failures.join("; "));
            }
            if began.elapsed() > PERSISTENCE {
                let advice = call
                    .body
                    .and(call.id)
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

fn erasures(customers: &[CustomerId]) -> String {
    json!({ "customer_ids": customers }).to_string()
}

async fn attempt(
    embedder: &Embedder,
    path: &str,
    headers: HeaderMap,
    body: Option<Bytes>,
) -> Result<(StatusCode, Value)> {
    let method = if body.is_some() { Method::POST } else { Method::GET };
    let exchange = async |mut connection: Lane| {
        let mut request =
            embedder.endpoint.request(method.clone(), path.parse()?, body.clone().unwrap_or_default());
        request.headers_mut().remove(header::CONTENT_TYPE);
        request.headers_mut().extend(headers.clone());
        let (status, reply) = connection.send(|| request).await?;
        let reply = serde_json::from_slice(&reply)?;
        if status.is_success() {
            embedder.idle().push((Instant::now(), connection));
        }
        anyhow::Ok((status, reply))
    };
    let idle = embedder.idle().pop();
    // The embedder may have closed it since.
    if let Some((_, connection)) = idle
        && let Ok(reply) = exchange(connection).await
    {
        return Ok(reply);
    }
    exchange(embedder.endpoint.connect().await?.remove(0)).await
}

impl Embedder {
    fn idle(&self) -> std::sync::MutexGuard<'_, Vec<(Instant, Lane)>> {
        let mut idle = self.idle.lock().expect("no holder panics");
        let stale = idle.partition_point(|(since, _)| since.elapsed() > IDLE_FOR);
        idle.drain(..stale);
        idle
    }
}
