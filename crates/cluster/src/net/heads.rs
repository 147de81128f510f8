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
/// A client begins with so many bytes that are no frame.
const PREFACE_BYTES: usize = 24;
/// How many calls may be overtaken by later ones. This also bounds the heads that a server can save up.
const MAX_OVERTAKEN: u32 = 1024;

/// A connection to a server, above TLS.
pub(super) struct OneHeadEach<S> {
    stream: S,
    heads: Heads,
}

impl<S> OneHeadEach<S> {
    pub fn new(stream: S) -> Self {
        Self { stream, heads: Heads::new() }
    }
}

/// Follows HTTP/2's framing, in which each payload comes after its length, kind, flags and stream in nine bytes.
#[derive(Default)]
struct Frames {
    prefix: Vec<u8>,
    /// What is still to come of the current payload.
    remaining: usize,
}

impl Frames {
    /// Takes bytes, which may begin or end anywhere in a frame, up to the next head. Returns its call and its flags.
    fn next_head(&mut self, data: &mut &[u8]) -> Option<(u32, u8)> {
        loop {
            let skipped = self.remaining.min(data.len());
            self.remaining -= skipped;
            *data = &data[skipped..];
            self.prefix.push(*data.split_off_first()?);
            if let [l0, l1, l2, kind, flags, s0, s1, s2, s3] = self.prefix[..] {
                self.prefix.clear();
                self.remaining = u32::from_be_bytes([0, l0, l1, l2]) as usize;
                if kind == HEADERS {
                    return Some((u32::from_be_bytes([s0 & 0x7f, s1, s2, s3]).div_ceil(2), flags));
                }
            }
        }
    }
}

#[derive(Default)]
struct Heads {
    sent: Frames,
    received: Frames,
    /// The latest call that was made.
    made: u32,
    /// The latest that the server has answered.
    answered: u32,
    /// The heads that may still come for the calls up to that one.
    due: u32,
}

impl Heads {
    fn new() -> Self {
        Self { sent: Frames { remaining: PREFACE_BYTES, ..Frames::default() }, ..Self::default() }
    }

    fn on_sent(&mut self, mut data: &[u8]) {
        while let Some((call, _)) = self.sent.next_head(&mut data) {
            self.made = self.made.max(call);
        }
    }

    /// Returns `None` at a head too many. HTTP/2 itself lets a malformed one pass for a call that was never made.
    fn on_received(&mut self, mut data: &[u8]) -> Option<()> {
        while let Some((call, flags)) = self.received.next_head(&mut data) {
            if call > self.made {
                return None;
            }
            if flags & END_STREAM == 0 {
                self.due =
                    (self.due + call.saturating_sub(self.answered)).min(MAX_OVERTAKEN).checked_sub(1)?;
                self.answered = self.answered.max(call);
            }
        }
        Some(())
    }
}

impl<S: AsyncRead + Unpin> AsyncRead for OneHeadEach<S> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &mut ReadBuf) -> Poll<io::Result<()>> {
        let before = buf.filled().len();
        ready!(Pin::new(&mut self.stream).poll_read(cx, buf))?;
        let followed = self.heads.on_received(&buf.filled()[before..]);
        Poll::Ready(followed.ok_or_else(|| {
            buf.set_filled(before);
            io::Error::other("it has sent more replies than it was sent calls")
        }))
    }
}

impl<S: AsyncWrite + Unpin> AsyncWrite for OneHeadEach<S> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, buf: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(buf)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        bufs: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        let written = ready!(Pin::new(&mut self.stream).poll_write_vectored(cx, bufs))?;
        let mut rest = written;
        for buf in bufs {
            let sent = rest.min(buf.len());
            self.heads.on_sent(&buf[..sent]);
            rest -= sent;
        }
        Poll::Ready(Ok(written))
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
        let calls =
            [&[HEADERS; PREFACE_BYTES][..], &[1, 3, 5, 7].map(|it| frame(HEADERS, 4, it)).concat()].concat();
        for piece_bytes in 1..=replies.len() {
            let mut heads = Heads::new();
            calls.chunks(piece_bytes).for_each(|piece| heads.on_sent(piece));
            assert!(replies.chunks(piece_bytes).all(|piece| heads.on_received(piece).is_some()));
            assert!(heads.on_received(&frame(HEADERS, 4, 7 + 2 * (piece_bytes as u8 % 2))).is_none());
        }
    }
}
