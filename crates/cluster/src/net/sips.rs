//! Reads a stranger a little at a time.
//!
//! HTTP/2 fits a request in a dozen bytes, and starts a task for every request in what it has read, before any
//! handler can look at a token. So a stranger's bytes come in sips, and after each the handlers have their turn. They
//! either vouch for the caller, which ends this, or dismiss it while most of its requests are still unread.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll, ready},
};

use bytes::Bytes;
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    task::{JoinHandle, yield_now},
};

use super::connection_table::Caller;

const SIP_BYTES: usize = 256;

pub(super) struct Sips<S> {
    stream: S,
    caller: Arc<Caller>,
    /// A task that only yields, and so ends after the handlers that the last sip began. To yield here
    /// would not do, since HTTP/2 asks for more bytes many times before its own task gives way.
    pause: Option<JoinHandle<()>>,
    /// Bytes that were read once, and are to be read again before any others.
    pub put_back: Bytes,
}

impl<S> Sips<S> {
    pub fn new(stream: S, caller: Arc<Caller>) -> Self {
        Self { stream, caller, pause: None, put_back: Bytes::new() }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for Sips<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf) -> Poll<io::Result<()>> {
        if !self.put_back.is_empty() {
            let mut rest = std::mem::take(&mut self.put_back);
            buf.put_slice(&rest.split_to(rest.len().min(buf.remaining())));
            self.put_back = rest;
            return Poll::Ready(Ok(()));
        }
        if self.caller.pace.owner.get().is_some() {
            return Pin::new(&mut self.stream).poll_read(cx, buf);
        }
        if let Some(pause) = &mut self.pause {
            ready!(Pin::new(pause).poll(cx)).ok();
            self.pause = None;
        }
        let mut sip = ReadBuf::new(buf.initialize_unfilled_to(SIP_BYTES.min(buf.remaining())));
        ready!(Pin::new(&mut self.stream).poll_read(cx, &mut sip))?;
        let bytes = sip.filled().len();
        buf.advance(bytes);
        self.pause = (bytes == SIP_BYTES).then(|| tokio::spawn(yield_now()));
        Poll::Ready(Ok(()))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for Sips<S> {
    fn poll_write(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write(cx, buf)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.stream).poll_write_vectored(cx, bufs)
    }

    /// If told that it may write vectors, HTTP/2 sends each answer by itself, where it otherwise sends all that are ready.
    fn is_write_vectored(&self) -> bool {
        false
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}
