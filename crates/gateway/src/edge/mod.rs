//! Where clients meet a gateway: connections, tokens, and every path that it serves. Only this
//! folder and [`super::answer`] know how a client spells things.

mod body;
mod console;
mod inference;
pub mod listener;
mod openapi;
mod reply;
pub mod request;
pub mod tokens;
mod v1;
mod visit;

use std::{
    sync::Arc,
    time::{Duration, Instant},
};

use axum::{
    Router,
    extract::{Request, State},
    http::{StatusCode, header},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use bundle::{NoReceipt, entries::ReadError};
use cluster::{
    Node,
    net::{Caller, Site},
    quota::{Exceeded, Resource},
    store::Store,
};
use tokio::{runtime::Handle, time::timeout};
use tracing::Instrument;

use self::{
    reply::json,
    request::{Application, Rejection},
    tokens::Tokens,
    visit::Visit,
};
use super::{
    admission::Admission,
    answer::{Answer, Refusal},
    console::Console,
    limits::{EXPLANATION_WEIGHT, SMALL_CALL_APPLICATIONS},
    log::Log,
    metrics::Metrics,
    quota::Account,
    view::{View, Views},
};

const HEALTH_PATHS: [&str; 6] = [
    "/healthz",
    "/readyz",
    "/v2/health/live",
    "/v2/health/ready",
    "/inference.GRPCInferenceService/ServerLive",
    "/inference.GRPCInferenceService/ServerReady",
];

pub struct Edge {
    pub node: Arc<Node>,
    pub tokens: Arc<Tokens>,
    pub admission: Admission,
    pub views: Arc<Views>,
    pub log: Arc<Log>,
    /// The bank's store.
    pub store: Store,
    /// How long a request waits for its receipt.
    pub receipt_timeout: Duration,
    pub metrics: Arc<Metrics>,
    pub console: Arc<Console>,
}

pub struct Api {
    edge: Arc<Edge>,
    routes: Router,
}

impl Site for Api {
    fn respond(&self, request: Request, caller: &Arc<Caller>) -> impl Future<Output = Response> {
        let visit = Arc::new(Visit::new(caller.clone(), &self.edge.tokens));
        let credentials = request.headers().get(header::AUTHORIZATION);
        visit.identify(&self.edge.tokens, credentials.and_then(|value| request::token(value.as_bytes())));
        let span = tracing::debug_span!("request", path = request.uri().path(), token = visit.account().name);
        self.attend(visit, request).instrument(span)
    }
}

impl Api {
    pub fn new(edge: Edge) -> Self {
        let edge = Arc::new(edge);
        Self { routes: routes().with_state(edge.clone()), edge }
    }

    /// Every request passes here, so none can cost anything that its token is not charged for.
    async fn attend(&self, visit: Arc<Visit>, mut request: Request) -> Response {
        // The connection is being closed, which ends this too.
        let Some(underway) = visit.caller.begin_request() else { return std::future::pending().await };
        let is_health_check = HEALTH_PATHS.contains(&request.uri().path());
        // Nearly every request is this one, and the router would add a tenth to its cost.
        let mut reply = if request.uri().path() == "/v1/score" {
            v1::score(&self.edge, &visit, request).await.into_response()
        } else {
            request.extensions_mut().insert(visit.clone());
            Box::pin(self.routes.respond(request, &visit.caller)).await
        };
        visit.settle(&mut reply, is_health_check).await;
        underway.answered();
        tracing::debug!(status = reply.status().as_u16(), "replied");
        reply
    }
}

fn routes() -> Router<Arc<Edge>> {
    Router::new()
        .route("/v1/score/batch", post(v1::score_batch))
        .route("/healthz", get(StatusCode::OK))
        .route("/readyz", get(async |State(edge): State<Arc<Edge>>| edge.node.readiness()))
        .route("/openapi.json", get(async || json(StatusCode::OK, openapi::DOCUMENT.as_str())))
        .merge(inference::rest::routes())
        .merge(inference::grpc::routes())
        .merge(console::routes())
        .method_not_allowed_fallback(async || Rejection::WrongMethod)
        .fallback(async || Rejection::NoSuchPath)
}

/// How much work a call is, in plain applications.
fn weight(applications: &[Application]) -> usize {
    applications.iter().map(|application| if application.explain { EXPLANATION_WEIGHT } else { 1 }).sum()
}

/// Whether a call is too much work for a thread that serves clients.
fn is_large(applications: &[Application]) -> bool {
    weight(applications) > SMALL_CALL_APPLICATIONS
}

impl Edge {
    /// Every protocol gets its answers here, so none can send one that is not in the decision log.
    pub async fn score(
        &self,
        applications: Vec<Application>,
        visit: &Visit,
    ) -> Result<Vec<Answer>, Rejection> {
        let (began, account) = (Instant::now(), visit.account());
        visit.note_applications(applications.len());
        let permit = self.admission.admit(account.number, weight(&applications)).await;
        if let Ok(permit) = &permit {
            permit.take_turn().await;
        }
        let scorer = match permit {
            Err(refusal) => Err(refusal),
            Ok(_) if pay_for(&applications, account, self.log.waiting()).is_err() => {
                visit.note_applications(0);
                Err(Refusal::Overload)
            }
            Ok(_) => self.views.settled().await,
        };
        if let Ok(scorer) = &scorer {
            self.check(&applications, scorer).inspect_err(|_| visit.note_applications(0))?;
        }
        let wants_receipt = scorer.is_ok() && applications.iter().any(|application| application.receipt);
        let mut answers = account.work(is_large(&applications), move || judge(applications, scorer)).await;
        tracing::debug!(applications = answers.len(), elapsed = ?began.elapsed(), "scored");
        account.charge(Resource::Decisions, answers.iter().filter(|it| it.version.is_some()).count());
        account.charge(Resource::LogBytes, answers.iter().map(Answer::chosen_bytes).sum());
        self.log.record(&mut answers, &account.name).await;
        tracing::debug!(elapsed = ?began.elapsed(), "logged");
        self.metrics.note_request(&answers, began.elapsed());
        // The store may be silent for long, and others can have the place meanwhile.
        drop(permit);
        if wants_receipt {
            let (runtime, store) = (Handle::current(), self.store.clone());
            let add = async move {
                for answer in &mut answers {
                    answer
                        .add_receipt(&store)
                        .await
                        .inspect_err(|error| tracing::warn!("no receipt: {error}"))?;
                }
                Ok::<_, NoReceipt>(answers)
            };
            // The worker stays taken while the store is read, which bounds what a token can have read at once.
            let made =
                timeout(self.receipt_timeout, account.make_receipts(move || runtime.block_on(add))).await;
            if let Ok(Err(NoReceipt::Read(ReadError::Lost(_)))) = made {
                self.views.report_lost_entries().await;
            }
            return made.ok().and_then(Result::ok).ok_or(Rejection::NoReceipt);
        }
        Ok(answers)
    }

    fn check(&self, applications: &[Application], scorer: &View) -> Result<(), Rejection> {
        applications.iter().enumerate().try_for_each(|(at, application)| {
            application.check(scorer.charter(), &self.node.charter).map_err(|rejection| match applications {
                [_] => rejection,
                _ => Rejection::InApplication(at, rejection.into()),
            })
        })
    }
}

/// The log's bytes are charged once they are known, so here it is enough that they are not in debt.
fn pay_for(applications: &[Application], account: &Account, waiting: i64) -> Result<(), Exceeded> {
    account.spend(Resource::LogBytes, 0)?;
    if applications.iter().any(|application| application.receipt) {
        account.spend(Resource::Receipts, 1)?;
    }
    account.spend_applications(applications.len(), waiting)
}

fn judge(applications: Vec<Application>, scorer: Result<Arc<View>, Refusal>) -> Vec<Answer> {
    let answer = |application: Application| {
        let Application { customer, cutoff, explain, .. } = application;
        let answer = match &scorer {
            Ok(scorer) => scorer.score(customer, application.field_values(scorer.charter()), cutoff, explain),
            Err(refusal) => Answer::refused(customer, *refusal),
        };
        Answer { application_id: application.id, cutoff, ..answer }
    };
    applications.into_iter().map(answer).collect()
}
