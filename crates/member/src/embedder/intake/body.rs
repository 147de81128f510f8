//! Receiving a submission's body, within a bound on the memory of them all.
//!
//! A body takes room only as its bytes come, so a slow sender holds no more than it has sent. When the shared room runs
//! out, one body at a time moves to a room that fits the largest. That one can always finish, so bodies that have each
//! come half way cannot block each other.

use axum::{
    body::Body,
    http::{Request, StatusCode, Version, header},
};
use bytes::Bytes;
use futures::{FutureExt, StreamExt};
use tokio::{
    sync::{Semaphore, SemaphorePermit},
    task::unconstrained,
    time::timeout,
};

use super::request::{Refusal, malformed, unavailable};
use crate::timers;

const MAX_BODY_BYTES: usize = 256 << 20;
/// The room that erasures share, apart from rows so that no upload holds them up. It fits a million IDs.
const ERASURES_BYTES: usize = 32 << 20;
/// A small body may grow as it is read, so it counts as this much while it is being taken.
const LEAST_BODY_BYTES: usize = 2 << 20;
/// A small body that is plain text need count only as this many times its length.
const TEXT_GROWTH: usize = 16;

pub struct Buffers {
    max_body_bytes: usize,
    shared: Semaphore,
    erasures: Semaphore,
    /// Its one permit is the room for the largest body.
    overflow: Semaphore,
    /// What small bodies count beyond their length. Only whole bodies hold this, so no sender can keep it.
    growth: Semaphore,
}

/// What one body holds until its call ends.
pub type Room<'a> = SemaphorePermit<'a>;

impl Default for Buffers {
    fn default() -> Self {
        Self::for_bodies_of(MAX_BODY_BYTES)
    }
}

impl Buffers {
    fn for_bodies_of(max_body_bytes: usize) -> Self {
        Self {
            max_body_bytes,
            shared: Semaphore::new(max_body_bytes),
            erasures: Semaphore::new(ERASURES_BYTES),
            overflow: Semaphore::new(1),
            growth: Semaphore::new(MAX_BODY_BYTES),
        }
    }

    /// Reads a request's body, and takes room for it as it comes. `note_read` is told the size of each piece.
    pub async fn read(
        &self,
        request: Request<Body>,
        note_read: impl Fn(usize),
    ) -> Result<(Bytes, Room<'_>), Refusal> {
        let announced =
            request.headers().get(header::CONTENT_LENGTH).and_then(|it| it.to_str().ok()?.parse().ok());
        self.require_to_fit(announced.unwrap_or(0))?;
        let shared = if request.uri().path() == "/v1/erasures" { &self.erasures } else { &self.shared };
        // An HTTP/2 stream must not wait for room. Left unread, it would stall the other bodies on its connection.
        let may_wait = request.version() < Version::HTTP_2;
        let (mut room, mut has_overflowed) = (shared.acquire_many(0).await.map_err(unavailable)?, false);
        let mut body = Vec::with_capacity(announced.unwrap_or(0).min(LEAST_BODY_BYTES));
        let mut chunks = request.into_body().into_data_stream();
        while let Some(chunk) =
            timeout(timers::BODY_SILENCE, chunks.next()).await.map_err(|_| unavailable("the body stalled"))?
        {
            let chunk = chunk.map_err(malformed)?;
            note_read(chunk.len());
            self.require_to_fit(body.len() + chunk.len())?;
            if !has_overflowed {
                let taking = async {
                    tokio::select! {
                        biased;
                        more = shared.acquire_many(chunk.len() as u32) => more.map(|it| room.merge(it)),
                        all = self.overflow.acquire() => all.map(|it| (room, has_overflowed) = (it, true)),
                    }
                };
                // `unconstrained` keeps Tokio's budget from making free room look taken.
                let taken = if may_wait { Some(taking.await) } else { unconstrained(taking).now_or_never() };
                let no_room =
                    || unavailable("other submissions fill this embedder's memory; send this again");
                taken.ok_or_else(no_room)?.map_err(unavailable)?;
            }
            body.extend_from_slice(&chunk);
        }
        // A forwarded body that is cancelled seems to end.
        if announced.is_some_and(|bytes| bytes != body.len()) {
            return Err(unavailable("the body was cut short; send it again"));
        }
        Ok((body.into(), room))
    }

    /// Takes room for a small body to grow as it is parsed. An embedder that only forwards a body takes none, or two
    /// that forward to each other at a takeover could each wait for the other's room.
    pub async fn room_to_grow(&self, body: &[u8]) -> Result<Room<'_>, Refusal> {
        let counted = match body.len() < LEAST_BODY_BYTES && str::from_utf8(body).is_ok() {
            true => LEAST_BODY_BYTES.min(body.len() * TEXT_GROWTH),
            false => LEAST_BODY_BYTES,
        };
        self.growth.acquire_many(counted.saturating_sub(body.len()) as u32).await.map_err(unavailable)
    }

    fn require_to_fit(&self, bytes: usize) -> Result<(), Refusal> {
        if bytes <= self.max_body_bytes {
            return Ok(());
        }
        let advice =
            format!("a submission may have at most {} MB; split it, or refresh", MAX_BODY_BYTES >> 20);
        Err(Refusal(StatusCode::PAYLOAD_TOO_LARGE, advice))
    }
}

#[cfg(test)]
mod tests {
    use std::{convert::Infallible, pin::pin};

    use futures::{future::join_all, stream};
    use tokio::task::yield_now;

    use super::*;

    const MOST: usize = 1000;

    /// Its bytes come one at a time, and others get a turn in between.
    async fn send<'a>(
        buffers: &'a Buffers,
        (path, version): (&str, Version),
        bytes: usize,
    ) -> Result<Room<'a>, StatusCode> {
        let pieces = stream::iter(0..bytes).then(|_| yield_now().map(|()| Ok::<_, Infallible>("x")));
        let request = Request::post(path).version(version).body(Body::from_stream(pieces)).unwrap();
        let (body, room) = buffers.read(request, |_| ()).await.map_err(|refusal| refusal.0)?;
        assert_eq!(body.len(), bytes);
        Ok(room)
    }

    const ROWS: (&str, Version) = ("/v1/updates", Version::HTTP_11);
    const MULTIPLEXED: (&str, Version) = ("/v1/updates", Version::HTTP_2);

    #[tokio::test]
    async fn the_largest_bodies_all_finish_although_they_do_not_fit_together() {
        let buffers = Buffers::for_bodies_of(MOST);
        let one = async |_| send(&buffers, ROWS, MOST).await.map(drop);
        assert_eq!(join_all((0..7).map(one)).await, [Ok(()); 7]);
        assert_eq!(send(&buffers, ROWS, MOST + 1).await.err(), Some(StatusCode::PAYLOAD_TOO_LARGE));
    }

    #[tokio::test(start_paused = true)]
    async fn with_no_room_an_erasure_is_read_a_stream_is_refused_and_other_rows_wait() {
        let buffers = Buffers::for_bodies_of(MOST);
        let both = tokio::try_join!(send(&buffers, MULTIPLEXED, MOST), send(&buffers, MULTIPLEXED, MOST));
        let full = both.unwrap();
        assert!(send(&buffers, ("/v1/erasures", Version::HTTP_2), 100).await.is_ok());
        assert_eq!(send(&buffers, MULTIPLEXED, 1).await.err(), Some(StatusCode::SERVICE_UNAVAILABLE));
        let mut waiting = pin!(send(&buffers, ROWS, 1));
        assert!(timeout(2 * timers::BODY_SILENCE, &mut waiting).await.is_err());
        drop(full);
        assert!(waiting.await.is_ok());
    }

    #[tokio::test]
    async fn small_bodies_that_are_only_passed_on_leave_the_room_to_those_that_are_parsed() {
        let (buffers, binary, fitting) = (Buffers::default(), [0xff; 8], MAX_BODY_BYTES / LEAST_BODY_BYTES);
        let receive = || buffers.read(Request::new(Body::from(binary.to_vec())), |_| ());
        let grow = || unconstrained(buffers.room_to_grow(&binary)).now_or_never()?.ok();
        let passed_on = (0..2 * fitting).map_while(|_| unconstrained(receive()).now_or_never()?.ok());
        let passed_on = Vec::from_iter(passed_on);
        let parsed = Vec::from_iter((0..2 * fitting).map_while(|_| grow()));
        assert_eq!((passed_on.len(), parsed.len()), (2 * fitting, fitting));
    }
}
