//! HTTP/2 for a public listener, straight on the `h2` crate. `journal/plain-path.md` has the gain.
//!
//! A request that the site takes plainly is answered within its connection's task, and its head is dropped as soon as
//! it has been read. Any other gets a task of its own, as it would from hyper.

use std::{
    future::poll_fn,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, Waker, ready},
};

use bytes::Bytes;
use futures::{StreamExt, stream::FuturesUnordered};
use h2::{RecvStream, server::SendResponse};
use http::{
    HeaderMap, HeaderValue, Method, Request, Response, StatusCode,
    header::{AUTHORIZATION, CONNECTION, CONTENT_LENGTH, CONTENT_TYPE, DATE},
};
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, SizeHint};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite};

use super::{
    Caller, Site,
    plain::with_date,
    public::{MAX_HEAD_BYTES, Server},
    sips::Sips,
};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const MAX_STREAMS: u32 = 256;
const WINDOW_BYTES: u32 = 256 << 10;
/// HTTP/2 compresses heads, so that they seldom come near this.
const USUAL_HEAD_BYTES: usize = 1 << 10;

/// A request's body.
struct Received {
    /// It was read to see whether the request is plain.
    first: Option<Result<Bytes, h2::Error>>,
    rest: RecvStream,
    /// By the head's word, which `h2` holds the client to.
    bytes_left: Option<u64>,
}

/// Leaves the stream at its beginning. `None` if it fails, or the listener stops, before that is known.
pub(super) async fn is_spoken_by(stream: &mut Sips<impl AsyncRead + Unpin>, caller: &Caller) -> Option<bool> {
    let mut first = Vec::from(std::mem::take(&mut stream.put_back));
    while first.len() < PREFACE.len() && PREFACE.starts_with(&first) {
        tokio::select! {
            biased;
            read = stream.read_buf(&mut first) => if read.ok()? == 0 { break },
            () = poll_fn(|context| caller.draining.poll(context)) => return None,
        }
    }
    stream.put_back = first.into();
    Some(stream.put_back.starts_with(PREFACE))
}

impl<S: Site> Server<S> {
    pub(super) async fn serve_http2(
        &self,
        stream: impl AsyncRead + AsyncWrite + Unpin,
        caller: &Arc<Caller>,
    ) {
        let handshake = h2::server::Builder::new()
            .max_concurrent_streams(MAX_STREAMS)
            .max_pending_accept_reset_streams(super::max_cancelled_calls(MAX_STREAMS as usize))
            .max_header_list_size(MAX_HEAD_BYTES as u32)
            .initial_connection_window_size(WINDOW_BYTES)
            .initial_window_size(WINDOW_BYTES)
            .handshake(stream);
        let Ok(mut connection) = handshake.await else { return };
        let mut plain = FuturesUnordered::new();
        let mut is_draining = false;
        poll_fn(|context| {
            if !is_draining && caller.draining.poll(context).is_ready() {
                is_draining = true;
                connection.graceful_shutdown();
            }
            // Answers that are ready go into the same write.
            while let Poll::Ready(Some(_)) = plain.poll_next_unpin(context) {}
            while let Poll::Ready(accepted) = connection.poll_accept(context) {
                let Some(Ok((request, mut reply))) = accepted else { return Poll::Ready(()) };
                self.table.hear(caller, true);
                caller.pace.account_for(USUAL_HEAD_BYTES);
                let mut request = request.map(|rest| Received { first: None, rest, bytes_left: None });
                match self.take_plainly(&mut request, caller) {
                    // Boxed, or each layer of `async` around it would hold another copy.
                    Some(answering) => {
                        let answering = Box::pin(answering);
                        plain.push(
                            async move { send_json(unless_reset(&mut reply, answering).await?, reply) },
                        );
                    }
                    None => self.spawn(request, reply, caller.clone()),
                }
            }
            while let Poll::Ready(Some(_)) = plain.poll_next_unpin(context) {}
            Poll::Pending
        })
        .await;
    }

    /// Offers the site a request whose whole body came in one piece with its head.
    fn take_plainly<'a>(
        &'a self,
        request: &mut Request<Received>,
        caller: &Arc<Caller>,
    ) -> Option<impl Future<Output = (StatusCode, Vec<u8>)> + use<'a, S>> {
        (request.method() == Method::POST && Some(request.uri().path()) == S::PLAIN_PATH).then_some(())?;
        let Poll::Ready(first) = request.body_mut().poll_data(&mut Context::from_waker(Waker::noop())) else {
            return None;
        };
        request.body_mut().first = first;
        let Received { first: Some(Ok(body)), rest, .. } = request.body() else { return None };
        let credentials = request.headers().get(AUTHORIZATION).filter(|_| rest.is_end_stream())?;
        let can_fail_over = request.headers().contains_key(super::FAIL_OVER);
        let answering = self.site.respond_plainly(credentials.as_bytes(), can_fail_over, body, caller)?;
        caller.note_read(body.len());
        Some(answering)
    }

    fn spawn(&self, mut request: Request<Received>, mut reply: SendResponse<Bytes>, caller: Arc<Caller>) {
        let length = request.headers().get(CONTENT_LENGTH);
        request.body_mut().bytes_left = length.and_then(|it| it.to_str().ok()?.parse().ok());
        let (site, request) = (self.site.clone(), request.map(axum::body::Body::new));
        tokio::spawn(async move {
            let response = unless_reset(&mut reply, pin!(site.respond(request, &caller))).await?;
            send(response, reply).await
        });
    }
}

/// A client that cancels its request, or hangs up, must give up its place in any queue.
fn unless_reset<T>(
    reply: &mut SendResponse<Bytes>,
    mut work: Pin<impl std::ops::DerefMut<Target: Future<Output = T>>>,
) -> impl Future<Output = Option<T>> {
    poll_fn(move |context| match work.as_mut().poll(context) {
        Poll::Pending => reply.poll_reset(context).map(|_| None),
        done => done.map(Some),
    })
}

fn send_json((status, json): (StatusCode, Vec<u8>), mut reply: SendResponse<Bytes>) -> Option<()> {
    let mut headers = HeaderMap::with_capacity(3);
    headers.insert(CONTENT_TYPE, const { HeaderValue::from_static("application/json") });
    headers.insert(DATE, with_date(HeaderValue::clone));
    headers.insert(CONTENT_LENGTH, json.len().into());
    let mut head = Response::new(());
    (*head.status_mut(), *head.headers_mut()) = (status, headers);
    reply.send_response(head, false).ok()?.send_data(json.into(), true).ok()
}

/// On any failure the stream is dropped unfinished, which resets it.
async fn send(response: axum::response::Response, mut reply: SendResponse<Bytes>) -> Option<()> {
    let (mut head, mut body) = response.into_parts();
    head.headers.remove(CONNECTION);
    head.headers.insert(DATE, with_date(HeaderValue::clone));
    let mut has_ended = body.is_end_stream();
    if let Some(length) = body.size_hint().exact().filter(|_| !has_ended) {
        head.headers.entry(CONTENT_LENGTH).or_insert_with(|| length.into());
    }
    let mut stream = reply.send_response(Response::from_parts(head, ()), has_ended).ok()?;
    while !has_ended {
        let data = match unless_reset(&mut reply, pin!(body.frame())).await? {
            None => return stream.send_data(Bytes::new(), true).ok(),
            Some(frame) => match frame.ok()?.into_data() {
                Ok(data) => data,
                Err(frame) => return stream.send_trailers(frame.into_trailers().ok()?).ok(),
            },
        };
        // `h2` would buffer any amount, so each piece waits until the client has room for some of it.
        stream.reserve_capacity(data.len().min(1));
        while stream.capacity() == 0 && !data.is_empty() {
            poll_fn(|context| stream.poll_capacity(context)).await?.ok()?;
        }
        has_ended = body.is_end_stream();
        stream.send_data(data, has_ended).ok()?;
    }
    Some(())
}

impl Received {
    fn poll_data(&mut self, context: &mut Context) -> Poll<Option<Result<Bytes, h2::Error>>> {
        if self.first.is_some() {
            return Poll::Ready(self.first.take());
        }
        let data = ready!(self.rest.poll_data(context));
        if let Some(Ok(data)) = &data {
            self.rest.flow_control().release_capacity(data.len()).ok();
        }
        Poll::Ready(data)
    }
}

impl Body for Received {
    type Data = Bytes;
    type Error = h2::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        context: &mut Context<'_>,
    ) -> Poll<Option<Result<Frame<Bytes>, h2::Error>>> {
        self.poll_data(context).map_ok(|data| {
            self.bytes_left = self.bytes_left.map(|left| left.saturating_sub(data.len() as u64));
            Frame::data(data)
        })
    }

    fn is_end_stream(&self) -> bool {
        self.first.is_none() && self.rest.is_end_stream()
    }

    fn size_hint(&self) -> SizeHint {
        self.bytes_left.map(SizeHint::with_exact).unwrap_or_default()
    }
}
