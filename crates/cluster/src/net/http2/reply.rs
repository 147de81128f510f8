//! From a handler to frames, as far as the client's windows and the connection's buffer allow.

use std::{
    pin::Pin,
    task::{Context, Poll, ready},
};

use axum::{body::Body, response::Response};
use bytes::{Buf, Bytes};
use futures::future::BoxFuture;
use http::{
    HeaderMap, StatusCode,
    header::{CONNECTION, CONTENT_LENGTH, DATE},
};
use hyper::body::Body as _;

use super::{
    frame::{self, DATA, END_STREAM, MAX_PAYLOAD_BYTES},
    hpack::Encoder,
};
use crate::net::plain::with_date;

/// A reply's next frame waits while this much is unsent. Until then its stream stays open, and its memory is counted.
pub const FULL_BYTES: usize = 32 << 10;
/// Every window's size until settings or updates change it.
pub const FIRST_WINDOW_BYTES: usize = 65_535;

/// What a connection has yet to send, and how much more the client will take.
pub struct Outbox {
    pub bytes: Vec<u8>,
    pub window: i64,
    /// A stream's window is this and its own credit. So a change of settings need not visit every stream.
    pub stream_window: i64,
    pub encoder: Encoder,
    /// Kept between heads for the sake of its memory.
    block: Vec<u8>,
}

pub enum Reply<'a> {
    Plain(BoxFuture<'a, (StatusCode, Vec<u8>)>),
    Routed(BoxFuture<'a, Response>),
    Sending { data: Bytes, rest: Option<Body> },
}

pub enum Progress {
    Sent,
    /// It waits for a window or for the buffer, and nothing will wake it.
    Blocked,
    Failed,
}

impl Outbox {
    pub fn new() -> Self {
        let (window, (bytes, encoder, block)) = (FIRST_WINDOW_BYTES as i64, Default::default());
        Self { bytes, window, stream_window: window, encoder, block }
    }

    pub fn put_head(
        &mut self,
        stream: u32,
        status: Option<StatusCode>,
        fields: &HeaderMap,
        ends_stream: bool,
    ) {
        self.block.clear();
        self.encoder.put_head(&mut self.block, status, fields);
        frame::put_head(&mut self.bytes, stream, &self.block, ends_stream);
    }

    fn put_json_head(&mut self, stream: u32, status: StatusCode, length: usize) {
        self.block.clear();
        with_date(|date| self.encoder.put_json_head(&mut self.block, status, date, length));
        frame::put_head(&mut self.bytes, stream, &self.block, false);
    }

    /// Fails with how many bytes are left, if it is blocked.
    fn put_data(
        &mut self,
        stream: u32,
        credit: &mut i64,
        mut data: &[u8],
        ends_stream: bool,
    ) -> Result<(), usize> {
        loop {
            let room = self.window.min(self.stream_window + *credit).clamp(0, MAX_PAYLOAD_BYTES as i64);
            let (length, is_all) = (data.len().min(room as usize), data.len() <= room as usize);
            if self.bytes.len() >= FULL_BYTES || (length == 0 && !is_all) {
                return Err(data.len());
            }
            let flags = if is_all && ends_stream { END_STREAM } else { 0 };
            frame::put(&mut self.bytes, DATA, flags, stream, &data[..length]);
            data.advance(length);
            self.window -= length as i64;
            *credit -= length as i64;
            if is_all {
                return Ok(());
            }
        }
    }
}

impl Reply<'_> {
    pub fn poll(
        &mut self,
        stream: u32,
        credit: &mut i64,
        out: &mut Outbox,
        context: &mut Context,
    ) -> Poll<Progress> {
        loop {
            *self = match self {
                Self::Plain(answering) => {
                    let (status, json) = ready!(answering.as_mut().poll(context));
                    out.put_json_head(stream, status, json.len());
                    let Err(left) = out.put_data(stream, credit, &json, true) else {
                        return Poll::Ready(Progress::Sent);
                    };
                    Self::Sending { data: Bytes::copy_from_slice(&json[json.len() - left..]), rest: None }
                }
                Self::Routed(answering) => {
                    let (mut head, body) = ready!(answering.as_mut().poll(context)).into_parts();
                    head.headers.remove(CONNECTION);
                    head.headers.insert(DATE, with_date(Clone::clone));
                    let has_ended = body.is_end_stream();
                    if let Some(length) = body.size_hint().exact().filter(|_| !has_ended) {
                        head.headers.entry(CONTENT_LENGTH).or_insert_with(|| length.into());
                    }
                    out.put_head(stream, Some(head.status), &head.headers, has_ended);
                    if has_ended {
                        return Poll::Ready(Progress::Sent);
                    }
                    Self::Sending { data: Bytes::new(), rest: Some(body) }
                }
                Self::Sending { data, rest } => {
                    if (!data.is_empty() || rest.is_none())
                        && let Err(left) = out.put_data(stream, credit, data, rest.is_none())
                    {
                        data.advance(data.len() - left);
                        return Poll::Ready(Progress::Blocked);
                    }
                    // Its memory may be counted against a token.
                    *data = Bytes::new();
                    let Some(body) = rest else { return Poll::Ready(Progress::Sent) };
                    match ready!(Pin::new(&mut *body).poll_frame(context))
                        .map(|it| it.map(|it| it.into_data()))
                    {
                        None => Self::Sending { data: Bytes::new(), rest: None },
                        Some(Ok(Ok(data))) => {
                            Self::Sending { data, rest: rest.take().filter(|it| !it.is_end_stream()) }
                        }
                        Some(Ok(Err(trailers))) => {
                            out.put_head(stream, None, &trailers.into_trailers().unwrap_or_default(), true);
                            return Poll::Ready(Progress::Sent);
                        }
                        Some(Err(_)) => return Poll::Ready(Progress::Failed),
                    }
                }
            };
        }
    }
}
