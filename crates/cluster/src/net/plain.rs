//! HTTP/1.1 without hyper, for the one request that nearly every connection repeats. `journal/plain-path.md` has the gain.
//!
//! This path never refuses anything. It answers a request only if there is just one way to read it, and the site takes
//! it. At the first bytes that are anything else, hyper gets them and the rest of the connection.

#[cfg(test)]
mod tests;

use std::{
    cell::RefCell,
    mem::MaybeUninit,
    pin::pin,
    sync::Arc,
    time::{Duration, SystemTime, UNIX_EPOCH},
};

use http::{HeaderValue, StatusCode};
use httparse::Status;
use tokio::{
    io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt},
    time::{Instant, timeout_at},
};

use super::{Caller, FAIL_OVER, Site, public::Server, sips::Sips};

/// For a request's head and body together.
const MAX_BYTES: usize = 4 << 10;
const USUAL_BYTES: usize = 512;
const MAX_HEADERS: usize = 32;
/// Some clients write the body after the head. One that takes longer than this is left to the site's own patience.
const BODY_WAIT: Duration = Duration::from_millis(50);
const REPLY_HEAD_BYTES: usize = 160;

pub(super) enum Handover {
    Closed,
    AtTheStart,
    /// The connection has spoken HTTP/1.1, so it may speak nothing else.
    Midway,
}

/// What some bytes begin with.
enum Reading<'a> {
    Plain { credentials: &'a [u8], can_fail_over: bool, body: &'a [u8], bytes: usize },
    PartOfHead,
    PartOfBody,
}

/// `None` if they cannot be the beginning of a plain request.
fn read<'a>(path: &str, bytes: &'a [u8]) -> Option<Reading<'a>> {
    let (mut headers, mut request) = ([MaybeUninit::uninit(); MAX_HEADERS], httparse::Request::new(&mut []));
    let parsed = request.parse_with_uninit_headers(bytes, &mut headers).ok()?;
    if request.method.is_some_and(|it| it != "POST")
        || request.path.is_some_and(|it| it != path)
        || request.version == Some(0)
    {
        return None;
    }
    let Status::Complete(head_bytes) = parsed else {
        return (bytes.len() < MAX_BYTES).then_some(Reading::PartOfHead);
    };
    let (mut credentials, mut length, mut can_fail_over) = (None, None, false);
    for &httparse::Header { name, value } in &*request.headers {
        let is = |known: &str| name.eq_ignore_ascii_case(known);
        can_fail_over |= is(FAIL_OVER);
        let is_plain = if is("authorization") {
            credentials.replace(value).is_none()
        } else if is("content-length") {
            length.replace(value).is_none()
        } else if is("connection") {
            value.eq_ignore_ascii_case(b"keep-alive")
        } else {
            !(is("transfer-encoding") || is("expect") || is("upgrade"))
        };
        is_plain.then_some(())?;
    }
    let digits = length.filter(|it| (1..=4).contains(&it.len()) && it.iter().all(u8::is_ascii_digit))?;
    let end = head_bytes + digits.iter().fold(0, |length, digit| 10 * length + usize::from(digit - b'0'));
    let credentials = credentials.filter(|_| end <= MAX_BYTES)?;
    Some(bytes.get(head_bytes..end).map_or(Reading::PartOfBody, |body| Reading::Plain {
        credentials,
        can_fail_over,
        body,
        bytes: end,
    }))
}

/// Shows the value for a reply's `Date` header.
pub(super) fn with_date<T>(show: impl FnOnce(&HeaderValue) -> T) -> T {
    thread_local! {
        static DATE: RefCell<(u64, HeaderValue)> = const { RefCell::new((u64::MAX, HeaderValue::from_static(""))) };
    }
    DATE.with_borrow_mut(|(written_at, date)| {
        let second = SystemTime::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs();
        if second != *written_at {
            let text = httpdate::fmt_http_date(UNIX_EPOCH + Duration::from_secs(second));
            (*written_at, *date) = (second, text.try_into().expect("a date is printable"));
        }
        show(date)
    })
}

/// The very bytes that hyper would send.
fn reply(status: StatusCode, json: &[u8], is_last: bool) -> Vec<u8> {
    let mut reply = Vec::with_capacity(REPLY_HEAD_BYTES + json.len());
    let mut write = |text: &str| reply.extend_from_slice(text.as_bytes());
    match status {
        StatusCode::OK => write("HTTP/1.1 200 OK"),
        _ => write(&format!("HTTP/1.1 {status}")),
    }
    write("\r\ncontent-type: application/json\r\ncontent-length: ");
    write(itoa::Buffer::new().format(json.len()));
    write(if is_last { "\r\nconnection: close\r\ndate: " } else { "\r\ndate: " });
    with_date(|date| reply.extend_from_slice(date.as_bytes()));
    reply.extend_from_slice(b"\r\n\r\n");
    reply.extend_from_slice(json);
    reply
}

impl<S: Site> Server<S> {
    /// Answers plain requests, and leaves the stream at the beginning of the first other one.
    pub(super) async fn serve_plainly(
        &self,
        stream: &mut Sips<impl AsyncRead + AsyncWrite + Unpin>,
        caller: &Arc<Caller>,
    ) -> Handover {
        let Some(path) = S::PLAIN_PATH else { return Handover::AtTheStart };
        let (mut unread, mut handover, mut body_due) =
            (Vec::with_capacity(USUAL_BYTES), Handover::AtTheStart, None);
        while let Some(reading) =
            if unread.is_empty() { Some(Reading::PartOfHead) } else { read(path, &unread) }
        {
            let Reading::Plain { credentials, can_fail_over, body, bytes } = reading else {
                let read = if let Reading::PartOfBody = reading {
                    let due = *body_due.get_or_insert_with(|| Instant::now() + BODY_WAIT);
                    timeout_at(due, stream.read_buf(&mut unread)).await.ok()
                } else {
                    caller.draining.run_until_raised(stream.read_buf(&mut unread)).await
                };
                match read {
                    Some(Ok(1..)) => continue,
                    Some(_) => return Handover::Closed,
                    None => break,
                }
            };
            let Some(answering) = self.site.respond_plainly(credentials, can_fail_over, body, caller) else {
                break;
            };
            self.table.hear(caller, false);
            caller.pace.account_for(MAX_BYTES);
            unread.drain(..bytes);
            (handover, body_due) = (Handover::Midway, None);

            // A client that hangs up must give up its place in any queue, so the socket is watched meanwhile.
            let mut answering = pin!(answering);
            let (status, json) = tokio::select! {
                biased;
                answer = &mut answering => answer,
                read = stream.read_buf(&mut unread), if unread.is_empty() => match read {
                    Ok(1..) => answering.await,
                    _ => return Handover::Closed,
                },
            };
            let is_last = caller.draining.is_raised();
            let is_sent = stream.write_all(&reply(status, &json, is_last)).await.is_ok()
                && stream.flush().await.is_ok();
            if is_last || !is_sent {
                stream.shutdown().await.ok();
                return Handover::Closed;
            }
        }
        stream.put_back = unread.into();
        handover
    }
}
