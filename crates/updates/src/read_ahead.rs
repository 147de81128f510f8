//! Reading the objects of a backlog while its earlier rows are being embedded.

use std::{collections::BTreeMap, sync::Arc};

use charter::{BatchId, LogCursor};
use futures::{
    FutureExt,
    future::{BoxFuture, Shared},
};
use tokio::sync::Semaphore;
use tokio_util::task::AbortOnDropHandle;

use crate::{
    BatchSet,
    pack::Encoded,
    reader::Reader,
    shelf::{self, Read},
};

/// No further object is read ahead once this many are held, or [`MOST_BYTES`].
const MOST_OBJECTS: usize = 512;
const MOST_BYTES: usize = 96 << 20;
/// So many megabytes are on their way at once, the oldest first. A small object counts as one.
const MEGABYTES_AT_ONCE: usize = 48;

type Reading = Shared<BoxFuture<'static, Option<Arc<Encoded>>>>;

/// The objects that follow one reader's cursor, by name. They bypass the log's cache, which is for fresh rows. Dropping
/// this ends the reads.
pub struct ReadAhead {
    objects: BTreeMap<String, (BatchSet, Reading)>,
    room: Arc<Semaphore>,
}

impl Default for ReadAhead {
    fn default() -> Self {
        Self { objects: BTreeMap::new(), room: Semaphore::new(MEGABYTES_AT_ONCE).into() }
    }
}

impl ReadAhead {
    /// Awaits the object with this batch. `None` if it is not being read, or the read failed. The caller then reads it
    /// itself.
    pub(crate) async fn object_with(&self, batch: BatchId) -> Option<Arc<Encoded>> {
        self.objects.values().find(|(batches, _)| batches.contains(batch))?.1.clone().await
    }

    /// Lets go of the objects that this exact cursor has passed, and begins to read the next.
    pub(crate) fn move_to(&mut self, reader: &Reader, cursor: &LogCursor) {
        let unread = |batches: &BatchSet| batches.spans().any(|span| !cursor.contains(span.last()));
        let mut holders = reader.holders(unread);
        holders.sort_by_cached_key(|(_, stored)| stored.label.batches.position());
        let (mut earlier, mut bytes) = (std::mem::take(&mut self.objects), 0);
        for (name, stored) in holders {
            if bytes >= MOST_BYTES || self.objects.len() >= MOST_OBJECTS {
                break;
            }
            if let Some(begun) = earlier.remove(&name) {
                self.objects.insert(name, begun);
            } else if !reader.cache.lock().has(&name)
                && reader.index.read().has_rows_in(&stored.label.batches)
            {
                let reading = self.begin(reader, name.clone(), stored.bytes);
                self.objects.insert(name, (stored.label.batches, reading));
            } else {
                continue;
            }
            bytes += stored.bytes;
        }
    }

    fn begin(&self, reader: &Reader, name: String, bytes: usize) -> Reading {
        let megabytes = (bytes >> 20).clamp(1, MEGABYTES_AT_ONCE) as u32;
        let (store, mut turn) =
            (reader.store.clone(), Box::pin(self.room.clone().acquire_many_owned(megabytes)));
        // Poll once now to take a place in the semaphore's queue, since spawned tasks may start in any order.
        let at_once = (&mut turn).now_or_never();
        let read = async move {
            let _room = match at_once {
                Some(room) => room,
                None => turn.await,
            };
            match shelf::read(&*store, &name).await {
                Ok(Read::Found(object)) => Some(object),
                _ => None,
            }
        };
        AbortOnDropHandle::new(tokio::spawn(read)).map(|read| read.ok().flatten()).boxed().shared()
    }
}
