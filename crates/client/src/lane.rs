//! One request and its reply, over either version of HTTP.
//!
//! HTTP/2 goes to `h2` directly. Through hyper, each request would cost a channel and a task of its own.

use std::{
    io, iter,
    task::{Context, Poll, Waker},
};

use bytes::Bytes;
use h2::{Reason, client::ResponseFuture};
use http::{Request, header};
use http_body_util::{BodyExt, Full, Limited};
use hyper::client::conn::http1;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite};

use crate::{Http, Reply};

const MAX_REPLY_BYTES: usize = 64 << 20;
/// How many requests share a connection. Few enough that a busy client reaches each of a gateway's threads, and enough
/// that a burst does not fill the gateway's table of connections.
const STREAMS_PER_CONNECTION: usize = 64;
/// How much of one reply may be on its way, and of all of a connection's. The protocol's 64 kB would slow batches down.
const STREAM_WINDOW_BYTES: u32 = 2 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 5 << 20;
const MAX_HEAD_BYTES: u32 = 16 << 10;

/// Carries one request at a time.
pub enum Lane {
    Connection(http1::SendRequest<Full<Bytes>>),
    Stream(h2::client::SendRequest<Bytes>),
}

impl Lane {
    /// Speaks HTTP over a new connection, and returns its lanes. Its errors reach whoever is waiting for a reply.
    pub async fn all_of(
        stream: impl AsyncRead + AsyncWrite + Send + Unpin + 'static,
        http: Http,
    ) -> io::Result<Vec<Self>> {
        if http == Http::One {
            let (connection, driver) =
                http1::handshake(TokioIo::new(stream)).await.map_err(io::Error::other)?;
            tokio::spawn(driver);
            return Ok(vec![Self::Connection(connection)]);
        }
        let handshake = h2::client::Builder::new()
            .initial_max_send_streams(STREAMS_PER_CONNECTION)
            .initial_window_size(STREAM_WINDOW_BYTES)
            .initial_connection_window_size(CONNECTION_WINDOW_BYTES)
            .max_header_list_size(MAX_HEAD_BYTES)
            .enable_push(false)
            .handshake(stream);
        let (connection, driver) = handshake.await.map_err(io::Error::other)?;
        tokio::spawn(driver);
        Ok(iter::repeat_n(connection, STREAMS_PER_CONNECTION).map(Self::Stream).collect())
    }

    pub fn is_closed(&mut self) -> bool {
        match self {
            Self::Connection(connection) => connection.is_closed(),
            Self::Stream(stream) => {
                matches!(stream.poll_ready(&mut Context::from_waker(Waker::noop())), Poll::Ready(Err(_)))
            }
        }
    }

    /// Sends a request. It is made only here, since one that was made beforehand would be copied with every future
    /// above.
    pub async fn send(&mut self, request: impl FnOnce() -> Request<Bytes>) -> io::Result<Reply> {
        match self {
            Self::Connection(connection) => Box::pin(send_over_http1(connection, request())).await,
            Self::Stream(stream) => {
                let reply = begin_stream(stream, request()).map_err(io::Error::other)?;
                read_stream(reply).await
            }
        }
    }
}

async fn send_over_http1(
    connection: &mut http1::SendRequest<Full<Bytes>>,
    request: Request<Bytes>,
) -> io::Result<Reply> {
    connection.ready().await.map_err(io::Error::other)?;
    let reply = connection.send_request(request.map(Full::new)).await.map_err(io::Error::other)?;
    let status = reply.status();
    let body = Limited::new(reply.into_body(), MAX_REPLY_BYTES).collect().await.map_err(io::Error::other)?;
    Ok((status, body.to_bytes()))
}

/// A lane's last stream has ended, so it is ready for another. `h2` holds that back while the server has no room.
fn begin_stream(
    stream: &mut h2::client::SendRequest<Bytes>,
    request: Request<Bytes>,
) -> Result<ResponseFuture, h2::Error> {
    let (mut head, body) = request.into_parts();
    if !body.is_empty() {
        head.headers.insert(header::CONTENT_LENGTH, body.len().into());
    }
    let (reply, mut sending) = stream.send_request(Request::from_parts(head, ()), body.is_empty())?;
    if !body.is_empty() {
        sending.send_data(body, true)?;
    }
    Ok(reply)
}

async fn read_stream(reply: ResponseFuture) -> io::Result<Reply> {
    let (status, mut body) = reply.await.map(|it| (it.status(), it.into_body())).map_err(io::Error::other)?;
    let mut bytes = Vec::new();
    while let Some(piece) = body.data().await {
        let piece = match piece {
            // This is how a server says that it has replied without reading the whole request.
            Err(error) if error.is_reset() && error.reason() == Some(Reason::NO_ERROR) => break,
            piece => piece.map_err(io::Error::other)?,
        };
        if bytes.len() + piece.len() > MAX_REPLY_BYTES {
            return Err(io::Error::other("the reply is too long"));
        }
        bytes.extend_from_slice(&piece);
        body.flow_control().release_capacity(piece.len()).map_err(io::Error::other)?;
    }
    Ok((status, bytes.into()))
}
