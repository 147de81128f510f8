//! A further copy of the gateways' streams, on one of the bank's embedders.
//!
//! A mirror appends the same segments as its gateway, and does not read them unless the store comes to lack one. It
//! then makes the very file that the gateway would have, so nobody has to take over from a gateway that has died.
//! Each call has a folder of its own, so that no call can touch what another has written.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use cluster::{
    blocking,
    store::Store,
    wire::mirror::{Entry, Synced},
};
use futures::{StreamExt, TryStreamExt, future::ready, stream, stream::BoxStream};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, mpsc},
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;
use tonic::Status;

use crate::{
    converter::{Converter, RESCAN},
    disk::Disk,
    joiner::Joiner,
    outbox::{Counts, Outbox},
    segment,
    writer::Writer,
};

/// Each has a thread. It is enough for 64 gateways, and the calls that they have abandoned across a cut.
const MAX_CALLS: usize = 256;
/// This many of a call's entries may wait for the disk, and are then synced together. Beyond that the call is not read.
const MAX_WAITING: usize = 64;
/// A mirror that is stopping waits this long for its gateways to end their calls.
const PARTING: Duration = Duration::from_secs(2);
const PARTING_POLL: Duration = Duration::from_millis(10);

pub struct Mirror {
    folder: PathBuf,
    converter: Converter,
    calls: Arc<Calls>,
    stopping: CancellationToken,
}

#[derive(Default)]
struct Calls {
    /// The folders of those that have not ended.
    live: Mutex<BTreeSet<PathBuf>>,
    segment_finished: Arc<Notify>,
}

/// What one call is writing.
struct Call {
    calls: Arc<Calls>,
    folder: PathBuf,
}

impl Mirror {
    /// Nothing reaches the store unless [`Self::ship`] is running.
    pub async fn open(
        data_dir: &Path,
        store: Store,
        counts: Counts,
        stopping: CancellationToken,
    ) -> anyhow::Result<Self> {
        let converter = Converter::new(Outbox::open(&data_dir.join("outbox"), store, counts).await?)?;
        Ok(Self { folder: data_dir.join("decisions"), converter, calls: Arc::default(), stopping })
    }

    /// Serves one gateway's call, and returns the replies.
    pub fn keep(
        &self,
        entries: impl futures::Stream<Item = Result<Entry, Status>> + Send + 'static,
    ) -> Result<BoxStream<'static, Result<Synced, Status>>, Status> {
        let name = getrandom::u64().map_err(|error| Status::internal(error.to_string()))?;
        let folder = self.folder.join(format!("{name:016x}"));
        let mut live = self.calls.live.lock();
        if live.len() == MAX_CALLS {
            return Err(Status::resource_exhausted(format!("a mirror takes at most {MAX_CALLS} calls")));
        }
        live.insert(folder.clone());
        drop(live);

        let (call, disk) = (Call { calls: self.calls.clone(), folder }, Disk::of_a_mirror(&self.folder));
        let ((arrived, mut waiting), (reply, replies)) = (mpsc::channel(MAX_WAITING), mpsc::channel(1));
        thread::Builder::new().name("decision-mirror".into()).spawn(move || {
            if let Err(error) = call.run(disk, &mut waiting, &reply) {
                tracing::error!(%error, folder = %call.folder.display(), "cannot mirror a gateway's decisions");
                drop(call);
                reply.blocking_send(Err(Status::failed_precondition(error.to_string()))).ok();
            }
        })?;
        tokio::spawn(async move {
            let pass_on = entries.try_for_each(async |entry| {
                arrived.send(entry).await.map_err(|_| Status::cancelled("the copy has ended"))
            });
            tokio::select! {
                _ = pass_on => {}
                () = arrived.closed() => {}
            }
        });

        let replies = stream::unfold(replies, async |mut replies| Some((replies.recv().await?, replies)));
        let leaving = stream::once(self.stopping.clone().cancelled_owned());
        let leaving = leaving.map(|()| Some(Ok(Synced { leaving: true, ..Synced::default() })));
        // The replies end with the copy, whether or not the mirror is stopping.
        let both = stream::select(replies.map(Some).chain(stream::iter([None])), leaving);
        Ok(both.scan((), |(), reply| ready(reply)).boxed())
    }

    /// Moves finished segments to the store, those of earlier processes too. Returns once the node is stopping,
    /// and what is left has been offered to the store.
    pub async fn ship(&self) {
        let converting = async {
            loop {
                self.convert_finished().await;
                let finished = timeout(RESCAN, self.calls.segment_finished.notified());
                if self.stopping.run_until_cancelled(finished).await.is_none() {
                    break;
                }
            }
            let parted = async {
                while !self.calls.live.lock().is_empty() {
                    sleep(PARTING_POLL).await;
                }
            };
            timeout(PARTING, parted).await.ok();
            self.convert_finished().await;
        };
        tokio::select! {
            () = self.converter.outbox.send_during(converting) => {}
            never = self.joiner().keep_joining() => match never {},
        }
    }

    /// [`Self::ship`] runs one.
    pub fn joiner(&self) -> Joiner {
        Joiner::new(self.converter.outbox.store.clone(), self.converter.outbox.sent.clone())
    }

    async fn convert_finished(&self) {
        let root = self.folder.clone();
        let folders = blocking(move || Vec::from_iter(fs::read_dir(root).into_iter().flatten().flatten()));
        for folder in folders.await.iter().map(fs::DirEntry::path) {
            let has_ended = !self.calls.live.lock().contains(&folder);
            let is_patient = !has_ended && !self.stopping.is_cancelled();
            self.converter.convert_finished(&folder, is_patient).await;
            if has_ended {
                blocking(move || segment::remove_folder_if_empty(&folder)).await;
            }
        }
    }
}

impl Call {
    fn run(
        &self,
        disk: Disk,
        waiting: &mut mpsc::Receiver<Entry>,
        reply: &mpsc::Sender<Result<Synced, Status>>,
    ) -> io::Result<()> {
        let mut writer = Writer::new(disk, self.folder.clone(), self.calls.segment_finished.clone())?;
        let (mut entries, mut synced) = (Vec::new(), 0);
        loop {
            reply.blocking_send(Ok(Synced { number: synced, ..Synced::default() })).ok();
            if waiting.blocking_recv_many(&mut entries, MAX_WAITING) == 0 {
                return Ok(());
            }
            synced = entries.last().map_or(synced, |last| last.number);
            writer.append(entries.drain(..).flat_map(|entry| entry.steps))?;
        }
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.calls.live.lock().remove(&self.folder);
        self.calls.segment_finished.notify_one();
    }
}
