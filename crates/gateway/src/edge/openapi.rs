//! The document at `/openapi.json`.
//!
//! Every schema in it is derived from the type that the gateway really reads or writes, and the doc comments
//! on those types become its descriptions. The status codes come from [`Rejection`] and [`Refusal`]. What is
//! left for this file is to list the operations.

use std::sync::LazyLock;

use axum::http::StatusCode;
use cluster::config::Permission;
use schemars::{JsonSchema, Schema, SchemaGenerator, generate::SchemaSettings};
use serde_json::{Map, Value, json};

use super::{
    inference::{
        self,
        rest::{
            InferRequest, InferResponse, JSON_LENGTH, ModelMetadata, ModelReady, ServerLive, ServerMetadata,
            ServerReady,
        },
    },
    reply::ErrorJson,
    request::{Batch, Rejection, Single},
    v1::AnswersJson,
};
use crate::{
    answer::{AnswerJson, Refusal},
    limits::{MAX_BATCH_BYTES, MAX_BATCH_CUSTOMERS, MAX_SINGLE_BYTES},
};

pub static DOCUMENT: LazyLock<String> = LazyLock::new(|| format!("{:#}", document()));

const JSON: &str = "application/json";

/// Adds a type's schema to the document's components, and returns a reference to it.
type Body = fn(&mut SchemaGenerator) -> Schema;

fn body<T: JsonSchema>(generator: &mut SchemaGenerator) -> Schema {
    generator.subschema_for::<T>()
}

fn operations() -> Vec<Operation> {
    let mut operations = scoring();
    operations.extend(health("/healthz", "/readyz", [("live", None), ("ready", None)]));
    operations.extend(health(
        "/v2/health/live",
        "/v2/health/ready",
        [("serverLive", Some(body::<ServerLive>)), ("serverReady", Some(body::<ServerReady>))],
    ));
    operations.extend(model("/v2/models/{name}", "model"));
    operations.extend(model("/v2/models/{name}/versions/{version}", "version"));
    operations.extend([
        Operation::get("/v2", "serverMetadata", "The server's name and extensions").needs_token().replies(
            StatusCode::OK,
            "The server.",
            Some(body::<ServerMetadata>),
        ),
        Operation::get("/openapi.json", "document", "This document").replies(
            StatusCode::OK,
            "This document.",
            Some(body::<Map<String, Value>>),
        ),
    ]);
    operations
}

fn scoring() -> Vec<Operation> {
    let single = Operation::post("/v1/score", "score", "Score one application", body::<Single>)
        .takes_at_most(&format!("{MAX_SINGLE_BYTES} bytes"))
        .replies(StatusCode::OK, "Certified, anchored, flagged or degraded.", Some(body::<AnswerJson>));
    let single = Refusal::ALL.into_iter().fold(single, |single, refusal| {
        single.replies(refusal.status(), &format!("Refused: {}.", refusal.reason()), Some(body::<AnswerJson>))
    });
    let single = single
        .fails(StatusCode::BAD_GATEWAY, "The bank's store cannot give what a receipt must cite.")
        .fails(Rejection::Busy.status(), "The token is over its quota.");
    let batch = Operation::post(
        "/v1/score/batch",
        "scoreBatch",
        "Score many, all from one version and revision",
        body::<Batch>,
    )
    .takes_a_batch()
    .replies(
        StatusCode::OK,
        "In order. Each answer has its own status, and may be a refusal.",
        Some(body::<AnswersJson>),
    );
    vec![single, batch]
}

fn health(live_path: &str, ready_path: &str, names_and_bodies: [(&str, Option<Body>); 2]) -> [Operation; 2] {
    let [(live, live_body), (ready, ready_body)] = names_and_bodies;
    let not_ready = "It is catching up, cannot write its decision log or read its tokens, or is stopping.";
    [
        Operation::get(live_path, live, "Whether the process answers").replies(
            StatusCode::OK,
            "It does.",
            live_body,
        ),
        Operation::get(ready_path, ready, "Whether to send this gateway traffic")
            .replies(StatusCode::OK, "It knows what to serve, even if that is nothing yet.", ready_body)
            .replies(StatusCode::SERVICE_UNAVAILABLE, not_ready, ready_body),
    ]
}

/// The inference protocol has these once for the served version, and once for a version that is named.
fn model(path: &str, prefix: &str) -> [Operation; 3] {
    let (ready, infer) = (format!("{path}/ready"), format!("{path}/infer"));
    let rows = "One row for each customer, in order, all from `model_version`.";
    let operations = [
        Operation::get(path, &format!("{prefix}Metadata"), "The served version, and its tensors")
            .needs_token()
            .replies(StatusCode::OK, "The model.", Some(body::<ModelMetadata>)),
        Operation::get(&ready, &format!("{prefix}Ready"), "Whether it is served").needs_token().replies(
            StatusCode::OK,
            "It is.",
            Some(body::<ModelReady>),
        ),
        Operation::post(&infer, &format!("{prefix}Infer"), "Score customers", body::<InferRequest>)
            .takes_a_batch()
            .allows_raw_tensors()
            .replies(StatusCode::OK, rows, Some(body::<InferResponse>)),
    ];
    operations.map(|operation| {
        operation
            .fails(StatusCode::NOT_FOUND, "There is no such model, or that version is not the served one.")
            .fails(Refusal::NoVersion.status(), "This gateway cannot score at present. Try another.")
    })
}

#[derive(Default)]
struct Operation {
    path: String,
    id: String,
    summary: &'static str,
    /// Only a `POST` has one.
    request: Option<Body>,
    replies: Vec<(StatusCode, String, Vec<Body>)>,
    needs_token: bool,
    allows_raw_tensors: bool,
}

impl Operation {
    fn get(path: &str, id: &str, summary: &'static str) -> Self {
        Self { path: path.into(), id: id.into(), summary, ..Self::default() }
    }

    fn post(path: &str, id: &str, summary: &'static str, request: Body) -> Self {
        Self { request: Some(request), ..Self::get(path, id, summary) }
            .needs_token()
            .fails(Rejection::NotAnObject.status(), "The request is malformed.")
            .fails(Rejection::SlowBody.status(), "The body did not arrive in time.")
            .fails(Rejection::Unwritable.status(), "The answer could not be written.")
    }

    fn needs_token(self) -> Self {
        Self { needs_token: true, ..self }
            .fails(Rejection::BadToken.status(), "The token is missing or unknown.")
            .fails(
                Rejection::Forbidden(Permission::Score).status(),
                "The token lacks a permission, which the error names.",
            )
            .fails(Rejection::NoTokens.status(), "This gateway cannot read its tokens. Try another.")
    }

    fn takes_at_most(self, limit: &str) -> Self {
        self.fails(Rejection::TooManyCustomers.status(), &format!("The request has over {limit}."))
    }

    fn takes_a_batch(self) -> Self {
        self.takes_at_most(&format!("{MAX_BATCH_BYTES} bytes or {MAX_BATCH_CUSTOMERS} customers"))
            .fails(Rejection::Busy.status(), "Overload, or the token is over its quota. Try another gateway.")
    }

    fn allows_raw_tensors(self) -> Self {
        Self { allows_raw_tensors: true, ..self }
    }

    fn fails(self, status: StatusCode, description: &str) -> Self {
        self.replies(status, description, Some(body::<ErrorJson>))
    }

    /// A second reply with the same status adds to the description of the first, and to its possible bodies.
    fn replies(mut self, status: StatusCode, description: &str, body: Option<Body>) -> Self {
        match self.replies.iter_mut().find(|(earlier, ..)| *earlier == status) {
            Some((_, earlier, bodies)) => {
                *earlier += &format!(" {description}");
                bodies.extend(body);
            }
            None => self.replies.push((status, description.into(), Vec::from_iter(body))),
        }
        self
    }

    fn describe(&self, requests: &mut SchemaGenerator, replies: &mut SchemaGenerator) -> Value {
        let tag = match self.path.split('/').nth(1) {
            Some("v1") => "scoring",
            Some("v2") => "inference",
            _ => "health",
        };
        let mut described = json!({"operationId": self.id, "summary": self.summary, "tags": [tag], "parameters": self.parameters()});
        if !self.needs_token {
            described["security"] = json!([]);
        }
        if let Some(request) = self.request {
            described["requestBody"] =
                json!({"required": true, "content": {JSON: {"schema": request(requests)}}});
        }
        for (status, description, bodies) in &self.replies {
            let reply = &mut described["responses"][status.as_str()];
            reply["description"] = json!(description);
            let mut schemas: Vec<_> = bodies.iter().map(|body| body(replies)).collect();
            schemas.dedup();
            match &schemas[..] {
                [] => {}
                [only] => reply["content"][JSON] = json!({"schema": only}),
                several => reply["content"][JSON] = json!({"schema": {"anyOf": several}}),
            }
            if *status == StatusCode::UNAUTHORIZED {
                reply["headers"]["WWW-Authenticate"] =
                    json!({"required": true, "schema": {"const": "Bearer"}});
            }
            if *status == StatusCode::OK && self.allows_raw_tensors {
                reply["headers"][JSON_LENGTH.as_str()] = json_length_header();
                reply["content"]["application/octet-stream"] = json!({});
            }
        }
        described
    }

    fn parameters(&self) -> Vec<Value> {
        let in_path = [
            ("name", json!({"enum": [inference::NAME]})),
            ("version", json!({"type": "string", "pattern": "^[1-9][0-9]*$", "examples": ["1"]})),
        ];
        let mut parameters: Vec<_> = (in_path.into_iter())
            .filter(|(name, _)| self.path.contains(&format!("{{{name}}}")))
            .map(|(name, schema)| json!({"name": name, "in": "path", "required": true, "schema": schema}))
            .collect();
        if self.allows_raw_tensors {
            let mut header = json_length_header();
            (header["name"], header["in"]) = (json!(JSON_LENGTH.as_str()), json!("header"));
            parameters.push(header);
        }
        parameters
    }
}

fn json_length_header() -> Value {
    json!({
        "description": "With raw tensors: the length of the JSON that they follow.",
        "schema": {"type": "integer", "minimum": 0},
    })
}

fn document() -> Value {
    let settings =
        SchemaSettings::draft2020_12().with(|it| it.definitions_path = "/components/schemas".into());
    // A field that is always written need not always be sent, so each direction has a generator of its own.
    let mut requests = settings.clone().for_deserialize().into_generator();
    let mut replies = settings.for_serialize().into_generator();
    let mut paths = json!({});
    for operation in operations() {
        let method = if operation.request.is_some() { "post" } else { "get" };
        paths[&operation.path][method] = operation.describe(&mut requests, &mut replies);
    }
    let mut schemas = requests.take_definitions(true);
    schemas.extend(replies.take_definitions(true));
    json!({
        "openapi": "3.1.0",
        "info": {
            "title": "Tribunal gateway",
            "version": cluster::release::number(),
            "license": {"name": "MIT", "identifier": "MIT"},
            "description": "Credit-risk scoring that no single member can steer. Any other path gets 404, and any \
                other method 405, each with an `Error`. The console and gRPC share this port, and are not described here.",
        },
        "security": [{"token": []}],
        "paths": paths,
        "components": {"securitySchemes": {"token": {"type": "http", "scheme": "bearer"}}, "schemas": schemas},
    })
}
