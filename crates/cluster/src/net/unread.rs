//! A request may be refused from its head, before its body has come. HTTP/1.1 would then close the connection without
//! having said so, and the client's next request on it would be lost. So a short body is still read, and thrown away.

use std::{
    pin::Pin,
    task::{Context, Poll},
    time::Duration,
};

use bytes::Bytes;
use http::{Request, Version, header::EXPECT};
use http_body_util::BodyExt;
use hyper::body::{Body, Frame, Incoming, SizeHint};
use tokio::{runtime::Handle, time::timeout};

const MAX_BYTES: u64 = 64 << 10;
const PATIENCE: Duration = Duration::from_secs(5);

/// It has its body until it is dropped.
struct ReadToItsEnd(Option<Incoming>);

pub(super) fn read_in_any_case(request: Request<Incoming>) -> Request<axum::body::Body> {
    let is_short = request.body().size_hint().exact().is_some_and(|bytes| bytes <= MAX_BYTES);
    // A client that waits for leave to send its body never sends it.
    match is_short && request.version() == Version::HTTP_11 && !request.headers().contains_key(EXPECT) {
        true => request.map(|body| axum::body::Body::new(ReadToItsEnd(Some(body)))),
        false => request.map(axum::body::Body::new),
    }
}

impl Body for ReadToItsEnd {
    type Data = Bytes;
    type Error = hyper::Error;

    fn poll_frame(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
    ) -> Poll<Option<hyper::Result<Frame<Bytes>>>> {
        self.0.as_mut().map_or(Poll::Ready(None), |body| Pin::new(body).poll_frame(cx))
    }

    fn is_end_stream(&self) -> bool {
        self.0.as_ref().is_none_or(Incoming::is_end_stream)
    }

    fn size_hint(&self) -> SizeHint {
        self.0.as_ref().map(Incoming::size_hint).unwrap_or_default()
    }
}

impl Drop for ReadToItsEnd {
    fn drop(&mut self) {
        if let Some(mut body) = self.0.take().filter(|body| !body.is_end_stream())
            && let Ok(runtime) = Handle::try_current()
        {
            let discard = async move { while let Some(Ok(_)) = body.frame().await {} };
            runtime.spawn(timeout(PATIENCE, discard));
        }
    }
}
