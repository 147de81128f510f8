//! The protocol in JSON, with the extension by which raw tensors follow the JSON in the same body.

use std::sync::Arc;

use axum::{
    Extension, Json, Router,
    extract::{FromRequestParts, Path, Request, State},
    http::{HeaderName, HeaderValue, StatusCode, header, request::Parts},
    response::{IntoResponse, Response},
    routing::{get, post},
};
use charter::CustomerId;
use cluster::config::Permission;
use schemars::JsonSchema;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use super::{
    ANSWER_BYTES, Call, EXTENSIONS, Failure, Model, NAME, Reply,
    input::{self, Datatype, Input, Sorted},
    output::{self, Elements, Metadata},
};
use crate::{
    answer::json,
    application::Applications,
    edge::{Edge, body, loose::Loose, reply, request, visit::Visit},
    limits::MAX_BATCH_CUSTOMERS,
};

/// Where the JSON ends and the raw tensors begin.
pub const JSON_LENGTH: HeaderName = HeaderName::from_static("inference-header-content-length");

pub fn routes() -> Router<Arc<Edge>> {
    let model = Router::new()
        .route("/", get(model_metadata))
        .route("/ready", get(model_ready))
        .route("/infer", post(infer));
    Router::new()
        .route("/v2", get(server_metadata))
        .route("/v2/health/live", get(async || Json(ServerLive { live: true })))
        .route("/v2/health/ready", get(server_ready))
        .nest("/v2/models/{name}", model.clone())
        .nest("/v2/models/{name}/versions/{version}", model)
}

#[derive(Deserialize, JsonSchema)]
#[schemars(example = json!({"inputs": [{"name": input::NAME, "datatype": "BYTES", "shape": [1], "data": ["42"]}]}))]
pub struct InferRequest<'a> {
    id: Option<String>,
    parameters: Option<Parameters>,
    #[schemars(length(min = 1, max = 4 + crate::limits::MAX_SENT_FIELDS))]
    #[serde(borrow)]
    inputs: Vec<InputJson<'a>>,
    /// Each at most once. To name none is to ask for all.
    outputs: Option<Vec<RequestedOutput>>,
}

#[derive(Deserialize, JsonSchema)]
#[schemars(rename = "Input")]
struct InputJson<'a> {
    /// `customer_id`, `application_id`, `product`, `cutoff`, or one of the charter's application fields.
    #[schemars(extend("examples" = [input::NAME, input::APPLICATION_ID]))]
    name: String,
    #[schemars(extend("enum" = ["BYTES", "INT64", "UINT64", "INT32", "FP32", "FP64"]))]
    datatype: String,
    /// `[n]` or `[n, 1]`.
    #[schemars(length(min = 1, max = 2), inner(range(min = 0, max = MAX_BATCH_CUSTOMERS)))]
    shape: Vec<i64>,
    parameters: Option<Parameters>,
    /// Strings if the datatype is `BYTES`, and otherwise numbers. Null leaves an application field out.
    #[serde(borrow)]
    #[schemars(with = "Option<Vec<Value>>")]
    data: Option<Vec<Element<'a>>>,
}

/// A tensor of shape `[n, 1]` may put each element in a list of its own.
#[derive(Deserialize)]
#[serde(from = "Loose<'a, Loose<'a>>")]
struct Element<'a>(#[serde(borrow)] Loose<'a>);

impl<'a> From<Loose<'a, Loose<'a>>> for Element<'a> {
    fn from(element: Loose<'a, Loose<'a>>) -> Self {
        Self(match element {
            Loose::Null => Loose::Null,
            Loose::Text(text) => Loose::Text(text),
            Loose::Number(number) => Loose::Number(number),
            Loose::List(mut nested) if nested.len() == 1 => nested.remove(0),
            _ => Loose::Other,
        })
    }
}

impl Element<'_> {
    fn text(&self) -> Option<&str> {
        if let Loose::Text(text) = &self.0 { Some(text) } else { None }
    }

    fn number(&self) -> Option<&serde_json::Number> {
        if let Loose::Number(number) = &self.0 { Some(number) } else { None }
    }
}

#[derive(Deserialize, JsonSchema)]
struct RequestedOutput {
    #[schemars(extend("enum" = output::ALL.map(|output| output.name)))]
    name: String,
    parameters: Option<Parameters>,
}

/// Those of the extension for raw tensors. The protocol lets a server ignore any others.
#[derive(Clone, Copy, Deserialize, JsonSchema)]
struct Parameters {
    /// On a tensor that is sent raw, in place of `data`.
    binary_data_size: Option<usize>,
    /// On a request, to have all of its outputs sent raw.
    binary_data_output: Option<bool>,
    /// On one requested output, to have it sent raw.
    binary_data: Option<bool>,
}

#[derive(Serialize, JsonSchema)]
#[schemars(deny_unknown_fields)]
pub struct InferResponse<'a> {
    model_name: &'a str,
    model_version: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schemars(with = "String")]
    id: Option<&'a str>,
    outputs: Vec<OutputJson>,
}

#[derive(Serialize, JsonSchema)]
#[schemars(rename = "Output")]
struct OutputJson {
    #[serde(flatten)]
    metadata: Metadata,
    #[serde(flatten)]
    contents: Contents,
}

#[derive(Serialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
#[expect(dead_code, reason = "only its schema is used")]
enum Contents {
    Data(Elements),
    Parameters { binary_data_size: usize },
}

#[derive(Serialize, JsonSchema)]
#[schemars(deny_unknown_fields)]
pub struct ServerMetadata {
    name: &'static str,
    version: &'static str,
    extensions: &'static [&'static str],
}

#[derive(Serialize, JsonSchema)]
#[schemars(deny_unknown_fields)]
pub struct ModelMetadata {
    name: &'static str,
    /// Only the served one.
    versions: [String; 1],
    platform: &'static str,
    inputs: Vec<Metadata>,
    outputs: Vec<Metadata>,
}

#[derive(Serialize, JsonSchema)]
#[schemars(deny_unknown_fields)]
pub struct ServerLive {
    live: bool,
}

#[derive(Serialize, JsonSchema)]
#[schemars(deny_unknown_fields)]
pub struct ServerReady {
    ready: bool,
}

#[derive(Serialize, JsonSchema)]
#[schemars(deny_unknown_fields)]
pub struct ModelReady {
    name: &'static str,
    ready: bool,
}

type Shared = State<Arc<Edge>>;
type Visiting = Extension<Arc<Visit>>;

async fn server_metadata(Extension(visit): Visiting) -> Result<Json<ServerMetadata>, Failure> {
    visit.authorize(Permission::Score)?;
    Ok(Json(ServerMetadata { name: NAME, version: cluster::release::number(), extensions: &EXTENSIONS }))
}

async fn model_metadata(
    State(edge): Shared,
    Extension(visit): Visiting,
    model: Model,
) -> Result<Json<ModelMetadata>, Failure> {
    visit.authorize(Permission::Score)?;
    let served = model.resolve(&edge).await?;
    let (versions, (inputs, outputs)) = ([served.version().to_string()], output::signature(&served.charter));
    Ok(Json(ModelMetadata { name: NAME, versions, platform: NAME, inputs, outputs }))
}

async fn server_ready(State(edge): Shared) -> (StatusCode, Json<ServerReady>) {
    let status = edge.node.readiness();
    (status, Json(ServerReady { ready: status.is_success() }))
}

async fn model_ready(edge: Shared, visit: Visiting, model: Model) -> Result<Json<ModelReady>, Failure> {
    model_metadata(edge, visit, model).await.map(|_| Json(ModelReady { name: NAME, ready: true }))
}

async fn infer(
    State(edge): Shared,
    Extension(visit): Visiting,
    model: Model,
    request: Request,
) -> Result<Response, Failure> {
    visit.authorize(Permission::Score)?;
    let json_length = request.headers().get(JSON_LENGTH).cloned();
    let parse = move |body: &[u8]| {
        let (json, raw) = split(body, json_length)?;
        let InferRequest { id, parameters, inputs, outputs } = request::parse(json)?;
        let (applications, request) = (applications(inputs, raw)?, Wishes { id, parameters, outputs });
        let outputs = output::requested(request.outputs.iter().flatten().map(|output| output.name.as_str()))?;
        Ok::<_, Failure>((Call { model, applications, outputs }, request))
    };
    let ((call, request), share) = body::read_batch(&visit, request.into_body(), parse).await?;
    let (json_length, body) = call.answer(&edge, &visit, share, move |reply| request.encode(reply)).await?;
    let Some(length) = json_length else { return Ok(reply::json(StatusCode::OK, body)) };
    let mixed = HeaderValue::from_static("application/octet-stream");
    Ok(([(header::CONTENT_TYPE, mixed), (JSON_LENGTH, length.into())], body).into_response())
}

fn split(body: &[u8], json_length: Option<HeaderValue>) -> Result<(&[u8], &[u8]), Failure> {
    let Some(length) = json_length else { return Ok((body, &[])) };
    let length = length.to_str().ok().and_then(|length| length.parse().ok());
    length.and_then(|length| body.split_at_checked(length)).ok_or_else(|| {
        Failure::malformed(format!(
            "`{JSON_LENGTH}` must be the number of bytes of JSON that the body begins with"
        ))
    })
}

/// The raw tensors lie in the order of their inputs.
fn applications<'a>(inputs: Vec<InputJson<'a>>, mut raw: &[u8]) -> Result<Applications, Failure> {
    let unaccounted = || {
        Failure::malformed(
            "each input must have either `data`, or a `binary_data_size` that counts its bytes after the JSON",
        )
    };
    let with_bytes =
        |input: InputJson<'a>| match (&input.data, input.parameters.and_then(|it| it.binary_data_size)) {
            (Some(_), None) => Some((input, &[][..])),
            (None, Some(size)) => Some((input, raw.split_off(..size)?)),
            _ => None,
        };
    let inputs: Option<Vec<_>> = inputs.into_iter().map(with_bytes).collect();
    let inputs = inputs.filter(|_| raw.is_empty()).ok_or_else(unaccounted)?;

    let Sorted { customers: (customers, raw), application_ids, products, fields } =
        input::sort(&inputs, |(input, _)| (&input.name, &input.datatype))?;
    let input = Input::new(&customers.datatype, &customers.shape)?;
    let mut applications = match (&customers.data, input.datatype) {
        (None, _) => input.raw(raw),
        (_, Datatype::Uint64) => {
            input.customers(customers.elements().map(|id| id.number()?.as_u64().map(CustomerId::from)))
        }
        (_, Datatype::Int64) => input
            .customers(customers.elements().map(|id| id.number()?.as_i64().map(CustomerId::from_integer))),
        (_, Datatype::Bytes) => input.texts(customers.elements().map(Element::text)),
    }?;
    if let Some((ids, raw)) = application_ids {
        let listed = ids.elements().map(|id| id.text().map(str::as_bytes));
        input::add_ids(&mut applications, &ids.datatype, listed.chain(input::raw_strings(raw)))?;
    }
    if let Some((names, raw)) = products {
        let listed = names.elements().map(|name| name.text().map(str::as_bytes));
        input::add_products(&mut applications, listed.chain(input::raw_strings(raw)))?;
    }
    for (field, raw) in fields {
        let listed = field
            .elements()
            .map(|value| if let Loose::Null = value.0 { Some(f64::NAN) } else { value.number()?.as_f64() });
        input::add_field(&mut applications, (&field.name, &field.datatype), listed, raw)?;
    }
    Ok(applications)
}

impl InputJson<'_> {
    fn elements(&self) -> impl Iterator<Item = &Element<'_>> {
        self.data.iter().flatten()
    }
}

/// What a request says about its reply.
struct Wishes {
    id: Option<String>,
    parameters: Option<Parameters>,
    outputs: Option<Vec<RequestedOutput>>,
}

impl Wishes {
    fn wants_raw(&self, output: &str) -> bool {
        let requested = self.outputs.iter().flatten().find(|requested| requested.name == output);
        let own = requested.and_then(|requested| requested.parameters?.binary_data);
        own.or_else(|| self.parameters?.binary_data_output).unwrap_or(false)
    }

    /// The body, and the length of its JSON if any tensor is raw.
    fn encode(&self, Reply { version, answers, outputs }: Reply) -> (Option<usize>, Vec<u8>) {
        let (rows, mut raw) = (answers.iter().len(), Vec::new());
        let mut body = Vec::with_capacity(rows * ANSWER_BYTES);
        let out = &mut json::Json(&mut body);
        out.raw(r#"{"model_name":"#).text(NAME).raw(r#","model_version":""#).count(version.0).raw("\"");
        if let Some(id) = &self.id {
            out.raw(r#","id":"#).text(id);
        }
        out.raw(r#","outputs":["#);
        for output in outputs {
            let Metadata { name, datatype, shape } = output.metadata(rows as i64);
            out.raw(r#"{"name":"#)
                .text(&name)
                .raw(r#","datatype":"#)
                .text(datatype)
                .raw(r#","shape":"#)
                .any(&shape);
            if self.wants_raw(&name) {
                let bytes = output.raw(answers);
                out.raw(r#","parameters":{"binary_data_size":"#).count(bytes.len() as u64).raw("}");
                raw.push(bytes);
            } else {
                output.write_json(answers, out.raw(r#","data":"#));
            }
            out.raw("},");
        }
        out.end_list().raw("}");
        let json_length = (!raw.is_empty()).then_some(body.len());
        raw.iter().for_each(|bytes| body.extend_from_slice(bytes));
        (json_length, body)
    }
}

impl<S: Send + Sync> FromRequestParts<S> for Model {
    type Rejection = Failure;

    async fn from_request_parts(parts: &mut Parts, state: &S) -> Result<Self, Failure> {
        Path::from_request_parts(parts, state)
            .await
            .map(|Path(model)| model)
            .map_err(|_| Failure::NoSuchModel)
    }
}

impl IntoResponse for Failure {
    fn into_response(self) -> Response {
        reply::error(self.status(), &self)
    }
}
