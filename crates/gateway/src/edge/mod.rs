//! Where clients meet a gateway: connections, tokens, and every path that it serves. Only this
//! folder and [`super::answer`] know how a client spells things.

mod body;
pub mod buffers;
mod console;
mod inference;
pub mod listener;
mod openapi;
mod reply;
pub mod request;
pub mod tokens;
mod v1;

use std::{sync::Arc, time::Instant};

use axum::{
    Router,
    body::Body,
    extract::{Request, State},
    http::{StatusCode, header},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use cluster::{
    Node,
    config::Permission,
    net::{Caller, Site},
};

use self::{
    buffers::Buffers,
    reply::json,
    request::{Application, Rejection},
    tokens::{Holder, Tokens},
};
use super::{
    admission::{APPLICATIONS_PER_TURN, Admission},
    answer::{Answer, Refusal},
    console::Console,
    log::Log,
    metrics::Metrics,
    scorer::Scorer,
    versions::Versions,
};

pub struct Edge {
    pub node: Arc<Node>,
    pub tokens: Arc<Tokens>,
    pub admission: Admission,
    pub versions: Arc<Versions>,
    pub buffers: Buffers,
    pub log: Arc<Log>,
    pub metrics: Arc<Metrics>,
    pub console: Arc<Console>,
}

pub struct Api {
    edge: Arc<Edge>,
    routes: Router,
}

impl Site for Api {
    async fn respond(&self, mut request: Request, caller: &Arc<Caller>) -> Response {
        // Nearly every request is this one, and the router would add a tenth to its cost.
        if request.uri().path() == "/v1/score" {
            return v1::score(&self.edge, request, caller).await.into_response();
        }
        request.extensions_mut().insert(caller.clone());
        Box::pin(self.routes.respond(request, caller)).await
    }
}

impl Api {
    pub fn new(edge: Edge) -> Self {
        let edge = Arc::new(edge);
        Self { routes: routes().with_state(edge.clone()), edge }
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

/// Why none of a call's applications was scored.
#[derive(Debug, thiserror::Error)]
enum Unanswered {
    #[error("{}", .0.reason())]
    Refused(Refusal),
    #[error(transparent)]
    Rejected(#[from] Rejection),
}

impl From<Refusal> for Unanswered {
    fn from(refusal: Refusal) -> Self {
        Self::Refused(refusal)
    }
}

impl Edge {
    /// Checks the token and its permission, before any of the body is read.
    pub fn admit(
        &self,
        request: Request,
        caller: &Caller,
        needed: Permission,
    ) -> Result<(Holder, Body), Rejection> {
        let token =
            request.headers().get(header::AUTHORIZATION).and_then(|value| request::token(value.as_bytes()));
        let holder = self.tokens.authorize(token, needed)?;
        caller.vouch_for();
        Ok((holder, request.into_body()))
    }

    async fn judge(&self, applications: &[Application]) -> Result<Vec<Answer>, Unanswered> {
        let (scorer, mut answers) =
            (Scorer::pin(&self.versions).await?, Vec::with_capacity(applications.len()));
        for (at, application) in applications.iter().enumerate() {
            application.check_fields(scorer.charter(), &self.node.charter).map_err(|rejection| {
                match applications {
                    [_] => rejection,
                    _ => Rejection::InApplication(at, rejection.into()),
                }
            })?;
        }
        for some in applications.chunks(APPLICATIONS_PER_TURN) {
            if !answers.is_empty() {
                tokio::task::yield_now().await;
            }
            answers.extend(some.iter().map(|application| {
                scorer.score(
                    application.customer,
                    application.field_values(scorer.charter()),
                    application.explain,
                )
            }));
        }
        Ok(answers)
    }

    /// Every protocol gets its answers here, so none can send one that is not in the decision log.
    pub async fn score(
        &self,
        applications: &mut [Application],
        holder: &Holder,
    ) -> Result<Vec<Answer>, Rejection> {
        let began = Instant::now();
        let permit = self.admission.admit(applications.len()).await;
        let judged = match permit {
            Ok(_) => self.judge(applications).await,
            Err(refusal) => Err(refusal.into()),
        };
        let mut answers = match judged {
            Ok(answers) => answers,
            Err(Unanswered::Refused(refusal)) => applications
                .iter()
                .map(|application| Answer::refused(application.customer, refusal))
                .collect(),
            Err(Unanswered::Rejected(rejection)) => return Err(rejection),
        };
        for (answer, application) in answers.iter_mut().zip(applications) {
            answer.application_id = application.id.take();
        }
        self.log.record(&mut answers, &holder.name).await;
        self.metrics.note_request(&answers, began.elapsed());
        Ok(answers)
    }
}
