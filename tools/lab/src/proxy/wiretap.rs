//! Keeps all that passes between organisations, as it is inside TLS. It knows nothing of the
//! services, so it also sees whatever they come to carry later.

use std::{
    collections::HashMap,
    sync::{Arc, Mutex, PoisonError},
};

use anyhow::Result;
use axum::extract::{Request, State};
use charter::Role;
use cluster::{identity::Peer, net::Channel};
use http::{HeaderMap, Response, StatusCode};
use http_body_util::BodyExt;
use hyper::body::Frame;
use local::{LocalCluster, LocalNode};
use tokio_util::sync::DropGuard;
use tonic::body::Body;
use tower::ServiceExt;

use crate::imposter::Imposter;

/// The roles that another organisation calls.
const CALLED: [Role; 3] = [Role::Trainer, Role::Embedder, Role::Coordinator];

/// Listens until it is dropped.
pub struct Wiretap {
    tapes: Tapes,
    _listening: Vec<DropGuard>,
}

/// One for each direction of each call, so that no value is cut in two by another call's.
#[derive(Clone, Default)]
struct Tapes(Arc<Mutex<Vec<Vec<u8>>>>);

#[derive(Clone)]
struct Line {
    /// To the real node, in the name of each caller.
    channels: Arc<HashMap<Peer, Channel>>,
    tapes: Tapes,
}

impl Wiretap {
    /// Restarts the nodes behind it.
    pub async fn on(cluster: &mut LocalCluster) -> Result<Self> {
        let (tapes, mut listening, nodes) = (Tapes::default(), Vec::new(), cluster.nodes.clone());
        let callers = nodes.iter().map(LocalNode::identity).collect::<Result<Vec<_>>>()?;
        for node in nodes.iter().filter(|node| CALLED.contains(&node.role)) {
            let imposter = Imposter::displace(node).await?;
            let channels = callers.iter().map(|caller| Ok((caller.peer(), imposter.line_from(caller)?)));
            let line = Line { channels: Arc::new(channels.collect::<Result<_>>()?), tapes: tapes.clone() };
            let routes = axum::Router::new().fallback(pass).with_state(line);
            listening.push(imposter.serve(cluster, routes.into())?);
        }
        Ok(Self { tapes, _listening: listening })
    }

    pub fn heard(&self) -> Vec<u8> {
        self.tapes.0.lock().unwrap_or_else(PoisonError::into_inner).concat()
    }
}

async fn pass(State(line): State<Line>, request: Request) -> Result<Response<Body>, StatusCode> {
    let channel = request.extensions().get().and_then(|caller| line.channels.get(caller));
    let channel = channel.ok_or(StatusCode::FORBIDDEN)?.clone();
    let (head, body) = request.into_parts();
    let body = line.tapes.record(&head.headers, Body::new(body));
    let response = channel.oneshot(Request::from_parts(head, body)).await;
    let (head, body) = response.map_err(|_| StatusCode::SERVICE_UNAVAILABLE)?.into_parts();
    let body = line.tapes.record(&head.headers, body);
    Ok(Response::from_parts(head, body))
}

impl Tapes {
    fn record(&self, headers: &HeaderMap, body: Body) -> Body {
        let (tapes, mut all) = (self.0.clone(), self.0.lock().unwrap_or_else(PoisonError::into_inner));
        let tape = all.len();
        all.push(values(headers));
        Body::new(body.map_frame(move |frame: Frame<bytes::Bytes>| {
            let tape = &mut tapes.lock().unwrap_or_else(PoisonError::into_inner)[tape];
            tape.extend(frame.data_ref().into_iter().flatten());
            tape.extend(frame.trailers_ref().into_iter().flat_map(values));
            frame
        }))
    }
}

/// A call's error travels among these.
fn values(headers: &HeaderMap) -> Vec<u8> {
    headers.values().flat_map(|value| value.as_bytes()).copied().collect()
}
