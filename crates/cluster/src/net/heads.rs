//! Hangs up on a server that sends more heads than it has been sent calls.
//!
//! HTTP/2 lets any number of interim heads come before a reply. No window holds them back, and each byte of one can
//! stand for a whole header, so they take about a hundred times their size in memory. No node sends any.

use std::{
    io::{self, IoSlice},
    pin::Pin,
    task::{Context, Poll, ready},
};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

const HEADERS: u8 = 1;
const END_STREAM: u8 = 1;
/// How many calls may be overtaken by later ones. This also bounds the heads that a server can save up.
const MAX_OVERTAKEN: u32 = 1024;

/// A connection to a server, above TLS.
pub(super) struct OneHeadEach<S> {
    stream: S,
    heads: Heads,
}

impl<S> OneHeadEach<S> {
    pub fn new(stream: S) -> Self {
        Self { stream, heads: Heads::default() }
    }
}

/// Follows HTTP/2's framing, in which each payload comes after its length, kind, flags and stream in nine bytes.
#[derive(Default)]
struct Heads {
    prefix: Vec<u8>,
    /// What is still to come of the current payload.
    remaining: usize,
    /// The calls up to the latest that the server has answered. HTTP/2 hangs up if that was never made.
    calls: u32,
    /// The heads that may still come for those calls.
    due: u32,
}

impl Heads {
    /// Takes the next bytes, which may begin or end anywhere in a frame. Returns `None` at a head too many.
    fn follow(&mut self, mut data: &[u8]) -> Option<()> {
        loop {
            let skipped = self.remaining.min(data.len());
            self.remaining -= skipped;
            let Some((&byte, rest)) = data[skipped..].split_first() else { return Some(()) };
            data = rest;
            self.prefix.push(byte);
            if let [l0, l1, l2, kind, flags, s0, s1, s2, s3] = self.prefix[..] {
                self.prefix.clear();
                self.remaining = u32::from_be_bytes([0, l0, l1, l2]) as usize;
                if kind == HEADERS && flags & END_STREAM == 0 {
                    let calls = self.calls.max(u32::from_be_bytes([s0 & 0x7f, s1, s2, s3]).div_ceil(2));
                    self.due = (self.due + calls - self.calls).min(MAX_OVERTAKEN).checked_sub(1)?;
                    self.calls = calls;
                }
            }
        }
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for OneHeadEach<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = buf.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buf))?;
        let followed = self.heads.follow(&buf.filled()[before..]);
        Poll::Ready(followed.ok_or_else(|| {
            buf.set_filled(before);
            io::Error::other("it has answered one call more than once")
        }))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for OneHeadEach<S> {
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

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.stream).poll_shutdown(cx)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn calls_may_be_answered_in_any_order_but_only_once_however_the_bytes_are_cut() {
        let frame = |kind, flags, stream| [0, 0, 2, kind, flags, 0, 0, 0, stream, HEADERS, 0];
        let reply =
            |stream| [frame(HEADERS, 4, stream), frame(0, 0, stream), frame(HEADERS, 5, stream)].concat();
        let replies = [5, 1, 7, 3].map(reply).concat();
        for piece_bytes in 1..=replies.len() {
            let mut heads = Heads::default();
            assert!(replies.chunks(piece_bytes).all(|piece| heads.follow(piece).is_some()));
            assert!(heads.follow(&frame(HEADERS, 4, 7)).is_none());
        }
    }
}
