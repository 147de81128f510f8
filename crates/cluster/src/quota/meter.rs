//! Applies a member's account to its sockets and its calls.

use std::{
    convert::Infallible,
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
    time::Duration,
};

use bytes::Bytes;
use futures::StreamExt;
use http::{Request, Response};
use http_body_util::{BodyExt, BodyStream, StreamBody};
use hyper::body::{Frame, Incoming};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    sync::OwnedSemaphorePermit,
    time::{Sleep, sleep},
};
use tonic::{Status, body::Body, service::Routes};
use tower::ServiceExt;

pub(crate) use super::account::Opener;
use super::{Account, Resource};

/// Is told how many bytes were read. If they were too many, says how long to wait before reading more.
type Payer = Box<dyn Fn(usize) -> Option<Duration> + Send + Sync>;

/// A socket that stops reading while its peer has sent too much. TCP then holds the sender back,
/// which costs this node nothing. It lies under TLS and HTTP/2, so it counts their own frames too.
pub(crate) struct MeteredSocket {
    socket: TcpStream,
    payer: Option<Payer>,
    pause: Option<Pin<Box<Sleep>>>,
}

impl MeteredSocket {
    /// Nobody is charged until the handshake has shown who is at the other end.
    pub fn new(socket: TcpStream) -> Self {
        Self { socket, payer: None, pause: None }
    }

    /// The socket keeps its `place` among the member's connections until it is closed.
    pub fn charge_to(&mut self, account: Arc<Account>, opener: Opener, place: Option<OwnedSemaphorePermit>) {
        self.payer = Some(Box::new(move |bytes| {
            let _place = &place;
            account.charge_bytes(opener, bytes)
        }));
    }

    pub fn paced_by(socket: TcpStream, payer: Payer) -> Self {
        Self { socket, payer: Some(payer), pause: None }
    }

    /// Its bytes are no longer charged. It keeps its place until the second result is dropped.
    pub fn into_blocking(self) -> io::Result<(std::net::TcpStream, impl Send)> {
        let socket = self.socket.into_std()?;
        socket.set_nonblocking(false).map(|()| (socket, self.payer))
    }

    /// Whether the peer is known to have closed its end, even if some of its bytes are still unread.
    pub fn peer_has_hung_up(&self) -> bool {
        let ready = futures::FutureExt::now_or_never(self.socket.ready(tokio::io::Interest::READABLE));
        ready.is_some_and(|ready| ready.map_or(true, |ready| ready.is_read_closed()))
    }
}

impl AsyncRead for MeteredSocket {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf) -> Poll<io::Result<()>> {
        if let Some(pause) = &mut self.pause {
            ready!(pause.as_mut().poll(cx));
            self.pause = None;
        }
        let before = buf.filled().len();
        ready!(Pin::new(&mut self.socket).poll_read(cx, buf))?;
        if let Some(payer) = &self.payer {
            self.pause = payer(buf.filled().len() - before).map(sleep).map(Box::pin);
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for MeteredSocket {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write(cx, buf)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.socket).poll_write_vectored(cx, bufs)
    }

    fn is_write_vectored(&self) -> bool {
        self.socket.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.socket).poll_shutdown(cx)
    }
}

/// Passes a call to its handler if the member's quota allows, and refuses it otherwise.
pub(crate) async fn call(
    account: Arc<Account>,
    routes: Routes,
    request: Request<Incoming>,
) -> Result<Response<Body>, Infallible> {
    let permit = match account.admit_call() {
        Ok(permit) => Arc::new(permit),
        Err(exceeded) => return Ok(Status::from(exceeded).into_http()),
    };
    let response = routes.oneshot(request.map(|body| limit_messages(body, account))).await?;
    // A reply that its caller does not read takes memory too, so the permit lives as long as the reply.
    let holding_the_permit = move |frame: Frame<Bytes>| frame.map_data(|data| holding(data, permit.clone()));
    Ok(response.map(|body| Body::new(body.map_frame(holding_the_permit))))
}

/// Wraps bytes so that they keep `permit` for as long as any of them is kept. HTTP/2 drops a body once it has queued
/// the body's data, whether or not the peer ever lets that be sent.
pub(crate) fn holding(data: Bytes, permit: impl Send + 'static) -> Bytes {
    struct Held<P>(Bytes, P);
    impl<P> AsRef<[u8]> for Held<P> {
        fn as_ref(&self) -> &[u8] {
            &self.0
        }
    }
    Bytes::from_owner(Held(data, permit))
}

/// Fails the body as soon as it announces a message that is too long, before any room is set aside for it.
fn limit_messages(body: Incoming, account: Arc<Account>) -> Body {
    let mut messages = MessageLengths::default();
    Body::new(StreamBody::new(BodyStream::new(body).map(move |frame| {
        let frame = frame.map_err(|error| Status::from_error(error.into()))?;
        let longest = frame.data_ref().map_or(0, |data| messages.longest_announced(data));
        account.require(longest <= account.quota.message_bytes, Resource::MessageBytes)?;
        Ok::<_, Status>(frame)
    })))
}

/// Follows gRPC's framing, in which each message comes after a flag and its length in four bytes.
#[derive(Default)]
struct MessageLengths {
    prefix: Vec<u8>,
    /// What is still to come of the current message.
    remaining: usize,
}

impl MessageLengths {
    /// Takes the next bytes of the body, which may begin or end anywhere in a message.
    fn longest_announced(&mut self, mut data: &[u8]) -> usize {
        let mut longest = 0;
        loop {
            let skipped = self.remaining.min(data.len());
            self.remaining -= skipped;
            let Some((&byte, rest)) = data[skipped..].split_first() else { return longest };
            data = rest;
            self.prefix.push(byte);
            if let [_flag, a, b, c, d] = self.prefix[..] {
                self.prefix.clear();
                self.remaining = u32::from_be_bytes([a, b, c, d]) as usize;
                longest = longest.max(self.remaining);
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_message_is_seen_however_the_body_is_cut() {
        let body = [&[0, 0, 0, 0, 6][..], &[0xff; 6], &[0; 5], &[0, 0, 1, 0, 0], &[0xff; 9]].concat();
        for piece_bytes in 1..=body.len() {
            let mut messages = MessageLengths::default();
            let longest = body.chunks(piece_bytes).map(|piece| messages.longest_announced(piece)).max();
            assert_eq!(longest, Some(1 << 16), "in pieces of {piece_bytes}");
        }
    }
}
