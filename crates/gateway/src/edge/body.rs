//! Receiving a request's body, within bounds of size, memory and time.

use std::time::Duration;

use axum::body::Body;
use http_body_util::BodyExt;
use tokio::time::timeout;

use super::{buffers::Share, request::Rejection};

pub const MAX_BATCH_BYTES: usize = 512 << 10;
/// How much of a body that is too large is read and thrown away.
const MAX_DISCARDED_BYTES: usize = 128 << 20;
const BODY_PATIENCE: Duration = Duration::from_secs(5);
/// A gateway that was itself frozen wakes to a timer that has run out, and a body that it has yet to read.
const BODY_LAST_CALL: Duration = Duration::from_millis(500);

/// Reads on past the limit without keeping anything: a client that is cut off while it is still
/// sending sees a broken pipe instead of the reason.
pub async fn read(
    mut body: Body,
    max_bytes: usize,
    mut share: Option<&mut Share>,
) -> Result<Vec<u8>, Rejection> {
    let (mut kept, mut seen) = (Ok(Vec::new()), 0);
    let reading = async {
        while seen < MAX_DISCARDED_BYTES
            && let Some(frame) = body.frame().await
        {
            let data = frame.map_err(|_| Rejection::SlowBody)?.into_data().unwrap_or_default();
            seen += data.len();
            match &mut kept {
                _ if seen > max_bytes => kept = Err(Rejection::TooLarge { max_bytes }),
                Ok(_) if share.as_mut().is_some_and(|share| share.grow(data.len()).is_err()) => {
                    kept = Err(Rejection::Busy)
                }
                Ok(kept) => kept.extend_from_slice(&data),
                Err(_) => {}
            }
        }
        kept
    };
    tokio::pin!(reading);
    match timeout(BODY_PATIENCE, &mut reading).await {
        Ok(read) => read,
        Err(_) => timeout(BODY_LAST_CALL, reading).await.map_err(|_| Rejection::SlowBody)?,
    }
}
