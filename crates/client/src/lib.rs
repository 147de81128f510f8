//! Scores customers at a consortium's gateways.
//!
//! Make one [`Client`] and share it. It spreads calls over the gateways, and moves a call to another
//! gateway if the first fails or goes silent. When the gateways are overloaded it adds little to their
//! trouble, because its connections are bounded, its retries have a budget, and every call has a deadline.
//!
//! A call that is moved may already have been decided by the first gateway. The application is then
//! decided and logged twice, though the caller sees only one answer. Give it an `application_id`, so that
//! the two records can be matched.
//!
//! | file | holds |
//! |---|---|
//! | `call.rs` | one call, from the queue through its attempts to a reply |
//! | `balancer.rs` | which gateway to ask, how much to ask of it, and the retry budget, with no I/O |
//! | `tally.rs` | how many of a reply's answers are full, degraded or refused |
//! | `pool.rs`, `endpoint.rs`, `lane.rs` | the connections to one gateway |
//! | `lanes.rs` | which of those connections takes the next request, with no I/O |
//! | `intake.rs` | a member's updates, which go to its own embedders |

mod answer;
mod balancer;
mod call;
mod endpoint;
mod error;
mod intake;
mod lane;
mod lanes;
mod pool;
mod tally;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use charter::CustomerId;
use futures::future::join_all;
use http::{Method, StatusCode, uri::PathAndQuery};
use serde::{Deserialize, Serialize, de::DeserializeOwned};
use serde_json::{Value, json};
use tokio::time::timeout;

pub use answer::*;
pub use call::Exchange;
use call::Shared;
pub use endpoint::Http;
pub use error::Error;
pub use intake::{Accepted, Intake, Losses, MAX_UPDATE_BYTES, Served, Span, Withheld};
pub use pool::Reply;
use tally::Tally;

pub const SCORE_PATH: &str = "/v1/score";
const BATCH_PATH: &str = "/v1/score/batch";
const BATCH_CUSTOMERS: usize = 1_000;
/// The largest body that a gateway takes.
const BATCH_BYTES: usize = 512 << 10;
/// How long [`Client::post`] waits for a reply, and [`Client::connect`] for its connections.
const DIRECT_TIMEOUT: Duration = Duration::from_secs(5);

/// Where to score, and with what right.
#[derive(Clone)]
pub struct Gateways {
    pub urls: Vec<String>,
    pub token: String,
    /// A certificate authority to trust besides the machine's own.
    pub authority_pem: Option<String>,
}

/// The defaults suit commands and batches. For live applications, set `deadline` to about 150 ms.
#[derive(Clone, Copy, Debug)]
pub struct Options {
    /// How long a call may take, with all its attempts. The client's other times follow from it. A gateway
    /// whose replies are overdue by a quarter of it is silent. A call that has queued for two thirds of it is shed.
    /// A reply that is slower than the gateway's best by a fifth of it is a sign of overload.
    pub deadline: Duration,
    /// How long after the deadline a late answer is still wanted.
    pub grace: Duration,
    /// The most requests in flight to each gateway. Over HTTP/2, 64 of them share a connection. Allow for a
    /// tenth of a second of the traffic that a gateway gets once another has failed.
    pub connections: usize,
    pub http: Http,
    /// How many of the first URLs are on the caller's own site. The others are then asked only when those fail or are full.
    pub near: usize,
}

impl Default for Options {
    fn default() -> Self {
        Self {
            deadline: Duration::from_secs(15),
            grace: Duration::ZERO,
            connections: 256,
            http: Http::Two,
            near: 0,
        }
    }
}

/// One request for a decision.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Application<'a> {
    pub customer_id: CustomerId,
    /// The lender's own name for the application, which the decision log keeps.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub application_id: Option<&'a str>,
    /// The terms of the loan, if the charter names application fields.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub application: Option<&'a Fields>,
    /// One of the charter's `products`, which is required if it has any.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub product: Option<&'a str>,
    /// In place of the charter's, and within its `policy.cutoff_range`. The token needs the `cutoff` permission.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub cutoff: Option<f64>,
    pub explain: bool,
}

impl Application<'_> {
    pub fn new(customer_id: CustomerId, explain: bool) -> Self {
        Self { customer_id, application_id: None, application: None, product: None, cutoff: None, explain }
    }

    pub fn to_json(&self) -> Bytes {
        serde_json::to_vec(self).expect("strings, numbers and booleans can always be written").into()
    }
}

/// Clones share their connections, their view of the gateways and their retry budget.
#[derive(Clone)]
pub struct Client(Arc<Shared>);

impl Client {
    pub fn new(gateways: Gateways) -> Result<Self, Error> {
        Self::with_options(&gateways, Options::default())
    }

    pub fn with_options(gateways: &Gateways, options: Options) -> Result<Self, Error> {
        Ok(Self(Arc::new(Shared::new(gateways, options)?)))
    }

    /// Opens connections for this many requests in flight to each gateway that is ready, and from then on
    /// replaces those that close. Neither the first calls nor a failover then waits for a handshake. It fails
    /// only if no gateway can be reached.
    pub async fn connect(&self, connections: usize) -> Result<(), Error> {
        let connect = async |gateway: usize| {
            if self.0.probe(gateway, DIRECT_TIMEOUT).await? {
                // Connections that are not open by then are opened by the calls that need them.
                let _ = timeout(DIRECT_TIMEOUT, self.0.pools[gateway].warm(connections)).await;
            }
            Ok(())
        };
        let reached = join_all((0..self.0.pools.len()).map(connect)).await;
        for gateway in 0..self.0.pools.len() {
            tokio::spawn(Shared::keep_warm(Arc::downgrade(&self.0), gateway, connections));
        }
        reached.into_iter().reduce(Result::or).unwrap_or(Ok(()))
    }

    /// A refusal is an answer. An error means that no gateway gave one.
    pub async fn decide(&self, application: &Application<'_>) -> Result<Answer, Error> {
        parse(self.exchange(application).await)
    }

    pub async fn score(&self, customer: CustomerId, explain: bool) -> Result<Answer, Error> {
        self.decide(&Application::new(customer, explain)).await
    }

    /// Like [`Self::decide`], but leaves the reply unparsed, and says what it took to get it.
    pub async fn exchange(&self, application: &Application<'_>) -> Exchange {
        self.0.call(SCORE_PATH, application.to_json(), Tally::of_single).await
    }

    /// An answer with its receipt, with nothing left out or added.
    pub async fn receipt(&self, application: &Application<'_>) -> Result<Value, Error> {
        let mut body = json!(application);
        body["receipt"] = true.into();
        let reply = self.0.call(SCORE_PATH, body.to_string().into(), Tally::of_single).await.reply?;
        let answer = serde_json::from_slice::<Value>(&reply.1).ok();
        answer.filter(|answer| answer.get("status").is_some()).ok_or_else(|| Error::not_an_answer(&reply))
    }

    /// One answer for each customer, in order. Each thousand customers, or as many as fit, are one call with its own deadline.
    pub async fn score_all(&self, customers: &[CustomerId], explain: bool) -> Result<Vec<Answer>, Error> {
        self.in_batches(customers, |some| json!({"customer_ids": some, "explain": explain})).await
    }

    /// Like [`Self::score_all`], for whole applications.
    pub async fn decide_all(&self, applications: &[Application<'_>]) -> Result<Vec<Answer>, Error> {
        self.in_batches(applications, |some| json!({"applications": some})).await
    }

    async fn in_batches<T>(&self, items: &[T], body: impl Fn(&[T]) -> Value) -> Result<Vec<Answer>, Error> {
        let mut all = Vec::with_capacity(items.len());
        let mut unsent: Vec<_> = items.chunks(BATCH_CUSTOMERS).rev().collect();
        while let Some(some) = unsent.pop() {
            let body = body(some).to_string();
            if body.len() > BATCH_BYTES && some.len() > 1 {
                let (first, second) = some.split_at(some.len() / 2);
                unsent.extend([second, first]);
                continue;
            }
            let Batch { answers } = parse(self.0.call(BATCH_PATH, body.into(), Tally::of_batch).await)?;
            if answers.len() != some.len() {
                return Err(Error::WrongCount { asked: some.len(), answered: answers.len() });
            }
            all.extend(answers);
        }
        Ok(all)
    }

    /// Posts any body to the gateway at this position in `urls`, with no failover. This is for diagnosis.
    pub async fn post(&self, gateway: usize, path: &str, body: Bytes) -> Result<(StatusCode, Bytes), Error> {
        let pool = self
            .0
            .pools
            .get(gateway)
            .ok_or_else(|| Error::setup(format!("there is no gateway {gateway}")))?;
        let path: PathAndQuery = path.parse().map_err(Error::setup)?;
        pool.send_within(DIRECT_TIMEOUT, Method::POST, path, body).await
    }
}

#[derive(Deserialize)]
struct Batch<T> {
    answers: Vec<T>,
}

fn parse<T: DeserializeOwned>(exchange: Exchange) -> Result<T, Error> {
    let reply = exchange.reply?;
    serde_json::from_slice(&reply.1).map_err(|_| Error::not_an_answer(&reply))
}
