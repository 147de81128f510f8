//! The protocol in gRPC, on the gateway's one port. A generated service would read and write bodies
//! outside the gateway's bounds on time and memory, so each call's one message is framed here.

use std::{convert::Infallible, future::ready, sync::Arc};

use axum::{
    Extension, Router,
    body::Body,
    extract::{Request, State},
    http::{HeaderMap, HeaderName, HeaderValue, StatusCode, header},
    response::{IntoResponse, Response},
    routing::post,
};
use bytes::Bytes;
use charter::CustomerId;
use cluster::{
    config::Permission,
    wire::inference::{
        Health, ModelInferRequest, ModelInferResponse, ModelMetadataResponse, ModelRequest,
        ServerMetadataResponse, TensorContents, TensorMetadata,
    },
};
use http_body_util::{BodyExt, Full};
use prost::Message;
use tonic::{Code, Status};

use super::{
    Call, EXTENSIONS, Failure, Model, NAME, Reply,
    input::{self, Datatype, Input, Sorted},
    output::{self, Metadata},
};
use crate::edge::{
    Edge,
    body::{self, Share},
    visit::Visit,
};

const SERVICE: &str = "/inference.GRPCInferenceService/";

pub fn routes() -> Router<Arc<Edge>> {
    Router::new().route(&format!("{SERVICE}{{method}}"), post(respond))
}

async fn respond(
    State(edge): State<Arc<Edge>>,
    Extension(visit): Extension<Arc<Visit>>,
    request: Request,
) -> Response {
    let message = match request.uri().path().strip_prefix(SERVICE).unwrap_or_default() {
        "ServerLive" => Ok(health(true)),
        "ServerReady" => Ok(health(edge.node.readiness().is_success())),
        "ServerMetadata" => receive(&visit, request, Ok).await.map(|((), _)| server_metadata()),
        "ModelReady" => model_ready(&edge, &visit, request).await,
        "ModelMetadata" => model_metadata(&edge, &visit, request).await,
        "ModelInfer" => infer(&edge, &visit, request).await,
        _ => return Status::unimplemented("that method is not in the Open Inference Protocol").into_http(),
    };
    message.map_or_else(|failure| Status::from(failure).into_http(), send)
}

fn health(well: bool) -> Bytes {
    frame(&Health { well }).into()
}

fn server_metadata() -> Bytes {
    let extensions = EXTENSIONS.map(String::from).into();
    frame(&ServerMetadataResponse {
        name: NAME.into(),
        version: cluster::release::number().into(),
        extensions,
    })
    .into()
}

async fn model_ready(edge: &Edge, visit: &Visit, request: Request) -> Result<Bytes, Failure> {
    let (ModelRequest { name, version }, _) = receive(visit, request, Ok).await?;
    Ok(health(Model { name, version }.resolve(edge).await.is_ok()))
}

async fn model_metadata(edge: &Edge, visit: &Visit, request: Request) -> Result<Bytes, Failure> {
    let (ModelRequest { name, version }, _) = receive(visit, request, Ok).await?;
    let served = Model { name, version }.resolve(edge).await?;
    let (version, (inputs, outputs)) = (served.version(), output::signature(&served.charter));
    let metadata = ModelMetadataResponse {
        name: NAME.into(),
        versions: vec![version.to_string()],
        platform: NAME.into(),
        inputs: inputs.into_iter().map(TensorMetadata::from).collect(),
        outputs: outputs.into_iter().map(TensorMetadata::from).collect(),
    };
    Ok(frame(&metadata).into())
}

async fn infer(edge: &Arc<Edge>, visit: &Visit, request: Request) -> Result<Bytes, Failure> {
    let ((call, id), share) = receive(visit, request, call).await?;
    let encode = move |Reply { version, answers, outputs }: Reply| {
        let rows = answers.iter().len() as i64;
        let (outputs, raw_output_contents) =
            outputs.iter().map(|it| (it.metadata(rows).into(), it.raw(answers).into())).unzip();
        let (model_name, model_version, id) = (NAME.into(), version.to_string(), id.clone());
        ((), frame(&ModelInferResponse { model_name, model_version, id, outputs, raw_output_contents }))
    };
    Ok(call.answer(edge, visit, share, encode).await?.1)
}

/// The call, and the ID that the client gave it.
fn call(request: ModelInferRequest) -> Result<(Call, String), Failure> {
    let (tensors, raw) = (&request.inputs, &request.raw_input_contents);
    let mixed = !raw.is_empty()
        && (raw.len() != tensors.len()
            || tensors.iter().flat_map(|it| &it.contents).any(|it| it.encoded_len() > 0));
    if mixed {
        return Err(Failure::malformed(
            "send either each input's `contents`, or one `raw_input_contents` for each",
        ));
    }
    let none = TensorContents::default();
    let inputs: Vec<_> = tensors
        .iter()
        .enumerate()
        .map(|(at, it)| (it, it.contents.as_ref().unwrap_or(&none), raw.get(at)))
        .collect();
    let Sorted { customers: &(tensor, contents, raw), application_ids, products, fields } =
        input::sort(&inputs, |(tensor, ..)| (&tensor.name, &tensor.datatype))?;
    let input = Input::new(&tensor.datatype, &tensor.shape)?;
    let mut applications = match (raw, input.datatype) {
        (None, Datatype::Uint64) => {
            input.customers(contents.uint64_contents.iter().map(|&id| Some(CustomerId::from(id))))
        }
        (None, Datatype::Int64) => {
            input.customers(contents.int64_contents.iter().map(|&id| Some(CustomerId::from_integer(id))))
        }
        (None, Datatype::Bytes) => {
            input.texts(contents.bytes_contents.iter().map(|id| str::from_utf8(id).ok()))
        }
        (Some(raw), _) => input.raw(raw),
    }?;
    if let Some((tensor, contents, raw)) = application_ids {
        let listed = contents.bytes_contents.iter().map(|id| Some(&id[..]));
        let raw = input::raw_strings(raw.map_or(&[], |raw| raw));
        input::add_ids(&mut applications, &tensor.datatype, listed.chain(raw))?;
    }
    if let Some((_, contents, raw)) = products {
        let listed = contents.bytes_contents.iter().map(|name| Some(&name[..]));
        input::add_products(&mut applications, listed.chain(input::raw_strings(raw.map_or(&[], |raw| raw))))?;
    }
    for &(tensor, contents, raw) in fields {
        let listed = (contents.fp64_contents.iter().copied())
            .chain(contents.fp32_contents.iter().map(|&value| value.into()))
            .chain(contents.int64_contents.iter().map(|&value| value as f64))
            .chain(contents.int_contents.iter().map(|&value| value.into()));
        let raw = raw.map_or(&[][..], |raw| raw);
        input::add_field(&mut applications, (&tensor.name, &tensor.datatype), listed.map(Some), raw)?;
    }
    let outputs = output::requested(request.outputs.iter().map(|output| output.name.as_str()))?;
    let model = Model { name: request.model_name, version: request.model_version };
    Ok((Call { model, applications, outputs }, request.id))
}

/// Decodes the request's one message, and has `check` make sense of it.
async fn receive<M: Message + Default, T: Send + 'static>(
    visit: &Visit,
    request: Request,
    check: impl FnOnce(M) -> Result<T, Failure> + Send + 'static,
) -> Result<(T, Share), Failure> {
    visit.authorize(Permission::Score)?;
    let parse = |body: &[u8]| match body.split_first_chunk() {
        Some((&prefix, message)) if prefix == prefix_of(message.len()) => {
            check(M::decode(message).map_err(|error| Failure::malformed(error.to_string()))?)
        }
        _ => Err(Failure::malformed("send exactly one message, without compression")),
    };
    body::read_batch(visit, request.into_body(), parse).await
}

fn send(message: Bytes) -> Response {
    let ok = HeaderMap::from_iter([(HeaderName::from_static("grpc-status"), HeaderValue::from_static("0"))]);
    let body = Full::new(message).with_trailers(ready(Some(Ok::<_, Infallible>(ok))));
    ([(header::CONTENT_TYPE, "application/grpc")], Body::new(body)).into_response()
}

fn frame(message: &impl Message) -> Vec<u8> {
    let (prefix, bytes) = (prefix_of(message.encoded_len()), message.encoded_len());
    let mut frame = Vec::with_capacity(prefix.len() + bytes);
    frame.extend(prefix);
    message.encode(&mut frame).expect("a vector takes any write");
    frame
}

/// A zero, which says that the message is not compressed, and then its length.
fn prefix_of(message_bytes: usize) -> [u8; 5] {
    let [a, b, c, d] = (message_bytes as u32).to_be_bytes();
    [0, a, b, c, d]
}

impl From<Metadata> for TensorMetadata {
    fn from(Metadata { name, datatype, shape }: Metadata) -> Self {
        Self { name, datatype: datatype.into(), shape }
    }
}

impl From<Failure> for Status {
    fn from(failure: Failure) -> Self {
        let code = match failure.status() {
            StatusCode::BAD_REQUEST | StatusCode::PAYLOAD_TOO_LARGE => Code::InvalidArgument,
            StatusCode::UNAUTHORIZED => Code::Unauthenticated,
            StatusCode::FORBIDDEN => Code::PermissionDenied,
            StatusCode::NOT_FOUND => Code::NotFound,
            StatusCode::TOO_MANY_REQUESTS => Code::ResourceExhausted,
            StatusCode::SERVICE_UNAVAILABLE => Code::Unavailable,
            _ => Code::Internal,
        };
        Self::new(code, cluster::quote(failure.to_string()))
    }
}
