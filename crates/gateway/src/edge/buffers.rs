//! The memory that batch calls may hold: their bodies as they come, and their answers until sent.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use cluster::net::Caller;
use tokio::{
    sync::{OwnedSemaphorePermit, Semaphore},
    time::sleep,
};
use tokio_util::task::AbortOnDropHandle;

const BUDGET_BYTES: usize = 256 << 20;
/// A client that has not taken its answers by then loses its connection, and so its share.
const READER_PATIENCE: Duration = Duration::from_secs(10);

pub struct Buffers(Arc<Semaphore>);

/// One call's share of the budget.
pub struct Share {
    budget: Arc<Semaphore>,
    held: Option<OwnedSemaphorePermit>,
}

pub struct Exhausted;

struct Unsent {
    reply: Vec<u8>,
    _share: Share,
    _patience: AbortOnDropHandle<()>,
}

impl Default for Buffers {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(BUDGET_BYTES)))
    }
}

impl Buffers {
    pub fn share(&self) -> Share {
        Share { budget: self.0.clone(), held: None }
    }
}

impl Share {
    pub fn grow(&mut self, bytes: usize) -> Result<(), Exhausted> {
        let bytes = u32::try_from(bytes).map_err(|_| Exhausted)?;
        let more = self.budget.clone().try_acquire_many_owned(bytes).map_err(|_| Exhausted)?;
        match &mut self.held {
            Some(held) => held.merge(more),
            none => *none = Some(more),
        }
        Ok(())
    }

    /// Gives the share back only when the last of `reply` has left for the client.
    pub fn hold_until_sent(self, reply: Vec<u8>, caller: Arc<Caller>) -> Bytes {
        let patience = tokio::spawn(async move {
            sleep(READER_PATIENCE).await;
            caller.dismiss();
        });
        Bytes::from_owner(Unsent { reply, _share: self, _patience: AbortOnDropHandle::new(patience) })
    }
}

impl AsRef<[u8]> for Unsent {
    fn as_ref(&self) -> &[u8] {
        &self.reply
    }
}
