//! Knowing Garage from other S3 servers, and putting objects there without losing any.
//!
//! If a put is cut short in its last step, Garage before 2.6 takes the new version back after that has replaced the old,
//! and no object is left. So an object is replaced by a multipart upload, which is never taken back. Nor does a node hang
//! up on a put of a new name, since its own repeat on another server may have overtaken it.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use object_store::{ObjectStoreExt, PutResult, aws::AmazonS3, multipart::MultipartStore, path::Path as Key};
use parking_lot::Mutex;
use tokio::{
    sync::{Semaphore, oneshot},
    time::timeout,
};

use super::bucket::Failure;

/// Garage stores a smaller object in one step, which it never takes back.
const INLINE_BYTES: usize = 3072;
/// For how long a put goes on once nobody waits for it. A server that runs gives up on each of its few steps after 5 s.
const LINGER: Duration = Duration::from_secs(60);
/// How many may do so at once. A store that hangs must not take all of a node's sockets.
const MOST_LINGERING: usize = 128;

/// One bucket's puts.
pub struct Puts {
    /// By the last reply, if there has been one.
    is_garage: Mutex<Option<bool>>,
    lingering: Semaphore,
}

impl Default for Puts {
    fn default() -> Self {
        Self { is_garage: Mutex::default(), lingering: Semaphore::new(MOST_LINGERING) }
    }
}

impl Puts {
    pub fn go_to_garage(&self) -> bool {
        *self.is_garage.lock() == Some(true)
    }

    /// It may be dropped at any point, and may then land late.
    pub async fn put(self: &Arc<Self>, server: &AmazonS3, key: &Key, bytes: Bytes) -> Result<(), Failure> {
        if bytes.len() < INLINE_BYTES || *self.is_garage.lock() == Some(false) {
            return self.put_plainly(server, key, bytes).await;
        }
        let (this, server, key) = (self.clone(), server.clone(), key.clone());
        let (mut reply, replied) = oneshot::channel();
        tokio::spawn(async move {
            let mut put = Box::pin(this.put_or_replace(&server, &key, bytes));
            tokio::select! {
                done = &mut put => drop(reply.send(done)),
                () = reply.closed() => if let Ok(_place) = this.lingering.try_acquire() {
                    timeout(LINGER, put).await.ok();
                }
            }
        });
        replied.await?
    }

    async fn put_or_replace(&self, server: &AmazonS3, key: &Key, bytes: Bytes) -> Result<(), Failure> {
        if !self.go_to_garage() || !exists(server, key).await? {
            return self.put_plainly(server, key, bytes).await;
        }
        // An upload that is left unfinished goes when the object is next replaced or deleted.
        let upload = server.create_multipart(key).await?;
        let part = server.put_part(key, &upload, 0, bytes.into()).await?;
        server.complete_multipart(key, &upload, vec![part]).await?;
        Ok(())
    }

    async fn put_plainly(&self, server: &AmazonS3, key: &Key, bytes: Bytes) -> Result<(), Failure> {
        let reply = server.put(key, bytes.into()).await?;
        *self.is_garage.lock() = Some(is_garages(&reply));
        Ok(())
    }
}

async fn exists(server: &AmazonS3, key: &Key) -> object_store::Result<bool> {
    match server.head(key).await {
        Err(object_store::Error::NotFound { .. }) => Ok(false),
        found => found.map(|_| true),
    }
}

/// Garage does not give its name, but it answers every put with a version of 64 hex digits.
fn is_garages(reply: &PutResult) -> bool {
    reply.version.as_ref().is_some_and(|it| it.len() == 64 && it.bytes().all(|it| it.is_ascii_hexdigit()))
}
