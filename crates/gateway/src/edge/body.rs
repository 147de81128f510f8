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
        BODY_TIMEOUT, BUFFER_BYTES, BUFFER_BYTES_PER_TOKEN, DISCARDED_BYTES_DISCOUNT, LEAST_CHUNK_BYTES,
        MAX_BATCH_BYTES, MAX_DISCARDED_BYTES, MAX_SINGLE_BYTES, REPLY_TIMEOUT,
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
        account.spend(Resource::Overhead, 0).map(|()| parse(&body))
    });
    let parsed = parsed.await.inspect_err(|_| visit.note_refusal_for_debt()).map_err(Rejection::from)?;
    Ok((parsed?, share))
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
        let held = BUFFER_BYTES_PER_TOKEN - self.account.buffer_bytes.available_permits();
        let own = self.account.buffer_bytes.try_acquire_many(permits);
        let own = own.map_err(|_| self.account.owner.breaches.record(Resource::BufferBytes))?;
        let common = ALL_BUFFER_BYTES.try_acquire_many(permits).map_err(|_| Rejection::Busy)?;
        // A token must leave as much free as it already holds. So busy tokens settle at even shares, and one more such
        // share stays free for a token that holds nothing. This is Choudhury and Hahne's rule for a switch's buffers.
        if ALL_BUFFER_BYTES.available_permits() < held {
            return Err(Rejection::Busy);
        }
        common.forget();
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

#[cfg(test)]
mod tests {
    use cluster::quota::Breaches;

    use super::*;

    /// About the largest that a reply can be.
    const REPLY_BYTES: usize = 17 << 20;

    #[test]
    fn busy_tokens_leave_room_for_another_and_one_alone_has_its_whole_quota() {
        let token = |number| Account::open(number, "lender", Breaches::unreported("lender"), 1);
        let call = |account, bytes| {
            let mut share = Share { account, bytes: 0 };
            share.grow(bytes).ok().map(|()| share)
        };
        let alone = token(0);
        let whole = Vec::from_iter((0..300).map_while(|_| call(alone, 1 << 20)));
        assert_eq!(whole.len(), 256);
        drop(whole);

        for count in 2..=12 {
            let busy = Vec::from_iter((0..count).map(token));
            let _held = Vec::from_iter(busy.repeat(15).into_iter().filter_map(|it| call(it, REPLY_BYTES)));
            assert!(call(alone, REPLY_BYTES).is_some(), "{count} tokens have taken all the room");
        }
    }
}
