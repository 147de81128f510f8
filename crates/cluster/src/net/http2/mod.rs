//! HTTP/2 for a public listener. `journal/http2-at-the-edge.md` says why it is not the `h2` crate's.
//!
//! All of a connection's requests are answered within its own task. This file moves its bytes, and `connection` has the
//! rules and the limits. A request passes `frame`, `hpack` and `head`, waits in one of the `slots` while its body goes
//! through an `inbox`, and ends in a `reply`.

mod connection;
mod frame;
mod head;
mod hpack;
mod huffman;
mod inbox;
mod reply;
mod slots;
#[cfg(test)]
mod tests;

use std::{
    future::poll_fn,
    io,
    pin::{Pin, pin},
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::Buf;
use futures::FutureExt;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    task::coop::unconstrained,
};

use self::{connection::Connection, frame::Reason, reply::FULL_BYTES};
use super::{Caller, Site, public::Server, sips::Sips};

const PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const INPUT_BYTES: usize = frame::PREFIX_BYTES + frame::MAX_PAYLOAD_BYTES;
/// After so many, the thread's other connections have their turn.
const READS_AT_ONCE: usize = 16;
/// A client is not read while this much waits for it. Replies' bodies cannot bring that about, but heads and pongs can.
const MAX_UNSENT_BYTES: usize = 3 * FULL_BYTES;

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
    /// The stream must be at its beginning, and [speak HTTP/2](is_spoken_by).
    pub(super) async fn serve_http2(
        &self,
        mut stream: Sips<impl AsyncRead + AsyncWrite + Unpin>,
        caller: &Arc<Caller>,
    ) {
        stream.put_back.advance(PREFACE.len());
        let mut link = Link {
            stream,
            input: Vec::with_capacity(INPUT_BYTES),
            connection: Connection::new(self, caller),
        };
        let ended = poll_fn(|context| link.poll(caller.draining.poll(context).is_ready(), context)).await;
        let Link { mut stream, mut connection, .. } = link;
        connection.end(*ended.as_ref().unwrap_or(&Reason::NoError));
        if ended.is_ok() && stream.write_all(&connection.out.bytes).await.is_ok() {
            stream.shutdown().await.ok();
        }
    }
}

struct Link<'a, S, T> {
    stream: T,
    /// Less than a frame, between reads.
    input: Vec<u8>,
    connection: Connection<'a, S>,
}

impl<S: Site, T: AsyncRead + AsyncWrite + Unpin> Link<'_, S, T> {
    /// Ready with the reason to give the client, or with an error if it is gone.
    fn poll(&mut self, is_draining: bool, context: &mut Context) -> Poll<io::Result<Reason>> {
        // Answers that are ready give up their places before new requests ask for any.
        without_budget(|| self.connection.poll_woken(context.waker()));
        let has_read_all = match self.read(context)? {
            Ok(has_read_all) => has_read_all,
            Err(reason) => return Poll::Ready(Ok(reason)),
        };
        without_budget(|| self.connection.begin_the_rest());
        if is_draining {
            self.connection.drain();
        }
        if self.write(context)?.is_ready() && self.connection.is_finished() {
            return Poll::Ready(Ok(Reason::NoError));
        }
        if !has_read_all && self.connection.out.bytes.len() < MAX_UNSENT_BYTES {
            context.waker().wake_by_ref();
        }
        Poll::Pending
    }

    /// Returns whether it has read all that has come, so that the socket will wake the task.
    fn read(&mut self, context: &mut Context) -> io::Result<Result<bool, Reason>> {
        for _ in 0..READS_AT_ONCE {
            if self.connection.out.bytes.len() >= MAX_UNSENT_BYTES {
                break;
            }
            match pin!(self.stream.read_buf(&mut self.input)).poll(context)? {
                Poll::Ready(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
                Poll::Ready(_) => {}
                Poll::Pending => {
                    self.connection.recent_cancels = 0;
                    return Ok(Ok(true));
                }
            }
            let mut rest = &self.input[..];
            if let Err(reason) = without_budget(|| self.connection.receive(&mut rest)) {
                return Ok(Err(reason));
            }
            self.input.drain(..self.input.len() - rest.len());
        }
        Ok(Ok(false))
    }

    /// Ready once all has gone that the client's windows allow.
    fn write(&mut self, context: &mut Context) -> Poll<io::Result<()>> {
        loop {
            without_budget(|| self.connection.retry_blocked());
            let bytes = &mut self.connection.out.bytes;
            if bytes.is_empty() {
                bytes.shrink_to(2 * FULL_BYTES);
                return Pin::new(&mut self.stream).poll_flush(context);
            }
            match ready!(Pin::new(&mut self.stream).poll_write(context, bytes))? {
                0 => return Poll::Ready(Err(io::ErrorKind::WriteZero.into())),
                written => drop(bytes.drain(..written)),
            }
        }
    }
}

/// Tokio lets a task use only so many channels and sockets in one turn. The handlers must not take those from each other
/// or from the socket, and the limits on streams and reads already bound a turn.
fn without_budget<T>(work: impl FnOnce() -> T) -> T {
    unconstrained(async { work() }).now_or_never().expect("it awaits nothing")
}
