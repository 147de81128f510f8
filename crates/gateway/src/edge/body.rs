//! Receiving a request's body and sending a batch's reply, within bounds of size, memory and time.

use std::{future::poll_fn, pin::Pin, sync::Arc, task::Poll};

use axum::body::{Body, HttpBody};
use bytes::Bytes;
use cluster::{net::Caller, quota::Resource};
use tokio::{sync::Semaphore, time::sleep};
use tokio_util::task::AbortOnDropHandle;

use super::{request::Rejection, visit::Visit};
use crate::{
    limits::{
        BODY_TIMEOUT, BUFFER_BYTES, DISCARDED_BYTES_DISCOUNT, LEAST_CHUNK_BYTES, MAX_BATCH_BYTES,
        MAX_DISCARDED_BYTES, MAX_SINGLE_BYTES, REPLY_TIMEOUT,
    },
    quota::Account,
};

static ALL_BUFFER_BYTES: Semaphore = Semaphore::const_new(BUFFER_BYTES);

/// The memory that one call holds: a batch's body and its reply, a receipt, or a report.
pub struct Share {
    account: &'static Account,
    bytes: usize,
}

struct Unsent {
    reply: Vec<u8>,
    _share: Share,
    _timeout: AbortOnDropHandle<()>,
}

pub async fn read_small(visit: &Visit, body: Body) -> Result<Vec<u8>, Rejection> {
    read(visit, body, MAX_SINGLE_BYTES, |_| Ok(())).await
}

/// Reads the body of a batch call, and has `parse` make sense of it.
pub async fn read_batch<T: Send + 'static, E: From<Rejection> + Send + 'static>(
    visit: &Visit,
    body: Body,
    parse: impl FnOnce(&[u8]) -> Result<T, E> + Send + 'static,
) -> Result<(T, Share), E> {
    let account = visit.account();
    let mut share = Share { account, bytes: 0 };
    let body = read(visit, body, MAX_BATCH_BYTES, |bytes| share.grow(bytes)).await?;
    let is_large = body.len() > MAX_SINGLE_BYTES;
    let parsed = account.work(is_large, move || {
        // Holding replies back does not slow a client that hangs up, so a token in debt is refused before parsing.
        account.spend(Resource::Overhead, 0).map_err(Rejection::from)?;
        parse(&body)
    });
    Ok((parsed.await?, share))
}

/// Counts a large reply against its token until it has been sent.
pub fn hold(visit: &Visit, reply: Vec<u8>) -> Result<Bytes, Rejection> {
    let mut share = Share { account: visit.account(), bytes: 0 };
    share.grow(reply.capacity())?;
    Ok(share.hold_until_sent(reply, visit.caller.clone()))
}

/// Reads on past the limit without keeping anything: a client that is cut off while it is still
/// sending sees a broken pipe instead of the reason.
async fn read(
    visit: &Visit,
    mut body: Body,
    max_bytes: usize,
    mut reserve: impl FnMut(usize) -> Result<(), Rejection>,
) -> Result<Vec<u8>, Rejection> {
    let (mut kept, mut seen, mut due) = (Ok(Vec::new()), 0, None);
    while seen < MAX_DISCARDED_BYTES && !body.is_end_stream() {
        // Most bodies have come with their heads, and need no timer.
        let frame = poll_fn(|context| {
            if let Poll::Ready(frame) = Pin::new(&mut body).poll_frame(context) {
                return Poll::Ready(frame.transpose().map_err(|_| Rejection::BrokenBody));
            }
            let due = due.get_or_insert_with(|| Box::pin(sleep(BODY_TIMEOUT)));
            due.as_mut().poll(context).map(|()| Err(Rejection::SlowBody))
        });
        let Some(frame) = frame.await? else { break };
        let data = frame.into_data().unwrap_or_default();
        seen += data.len();
        visit.caller.note_read(data.len());
        if seen > max_bytes {
            let cost = (data.len() / DISCARDED_BYTES_DISCOUNT).max(LEAST_CHUNK_BYTES);
            visit.account().spend(Resource::Overhead, cost)?;
            kept = Err(Rejection::TooLarge { max_bytes });
            continue;
        }
        visit.note_read(data.len().max(LEAST_CHUNK_BYTES));
        if let Ok(bytes) = &mut kept {
            match reserve(data.len()) {
                Ok(()) => bytes.extend_from_slice(&data),
                Err(rejection) => kept = Err(rejection),
            }
        }
    }
    kept
}

impl Share {
    pub fn grow(&mut self, bytes: usize) -> Result<(), Rejection> {
        let permits = u32::try_from(bytes).unwrap_or(u32::MAX);
        let own = self.account.buffer_bytes.try_acquire_many(permits);
        let own = own.map_err(|_| self.account.owner.breaches.record(Resource::BufferBytes))?;
        ALL_BUFFER_BYTES.try_acquire_many(permits).map_err(|_| Rejection::Busy)?.forget();
        own.forget();
        self.bytes += bytes;
        Ok(())
    }

    /// Gives the share back only when the last of `reply` has left for the client.
    pub fn hold_until_sent(self, reply: Vec<u8>, caller: Arc<Caller>) -> Bytes {
        let timeout = tokio::spawn(async move {
            sleep(REPLY_TIMEOUT).await;
            caller.dismiss();
        });
        Bytes::from_owner(Unsent { reply, _share: self, _timeout: AbortOnDropHandle::new(timeout) })
    }
}

impl Drop for Share {
    fn drop(&mut self) {
        self.account.buffer_bytes.add_permits(self.bytes);
        ALL_BUFFER_BYTES.add_permits(self.bytes);
    }
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.reply
    }
}
