//! A further copy of the gateways' streams, on one of the bank's embedders.
//!
//! A mirror appends the same segments as its gateway, and does not read them unless the store comes to lack one. It
//! then makes the very file that the gateway would have, so nobody has to take over from a gateway that has died.
//! Each call has a folder of its own, so that no call can touch what another has written.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
    sync::{Arc, OnceLock},
    thread,
    time::Duration,
};

use cluster::{
    blocking,
    store::Store,
    wire::mirror::{Entry, Synced},
};
use parking_lot::Mutex;
use tokio::{
    sync::Notify,
    time::{sleep, timeout},
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};
use tonic::Status;

use crate::{
    converter::{Converter, RESCAN},
    disk::{Disk, DiskName},
    joiner::Joiner,
    outbox::{Counts, Outbox},
    segment,
    spares::Sweeper,
    writer::Writer,
};

/// Each has a thread. It is enough for 64 gateways, and the calls that they have abandoned across a cut.
const MAX_CALLS: usize = 256;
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
    /// Read once, so that all calls agree even if the disk is emptied between two of them.
    disk_name: OnceLock<DiskName>,
}

/// What one call is writing.
struct Call {
    calls: Arc<Calls>,
    folder: PathBuf,
}

impl Mirror {
    /// Nothing reaches the store unless [`Self::ship`] is running.
    pub async fn open(
        log_dir: &Path,
        store: Store,
        counts: Counts,
        stopping: CancellationToken,
    ) -> anyhow::Result<Self> {
        let (folder, outbox) =
            (log_dir.join("decisions"), Outbox::open(&log_dir.join("outbox"), store, counts).await?);
        let converter = Converter::new(outbox, Disk::of_a_mirror(&folder))?;
        Ok(Self { folder, converter, calls: Arc::default(), stopping })
    }

    /// Serves one gateway's call, on a thread of its own. Each of the `arrivals` is synced as a whole.
    pub fn keep(
        &self,
        mut arrivals: impl Iterator<Item = Vec<Entry>> + Send + 'static,
        reply: impl Fn(Result<Synced, Status>) + Clone + Send + 'static,
    ) -> Result<(), Status> {
        let name = getrandom::u64().map_err(|error| Status::internal(error.to_string()))?;
        let folder = self.folder.join(format!("{name:016x}"));
        let mut live = self.calls.live.lock();
        if live.len() == MAX_CALLS {
            return Err(Status::resource_exhausted(format!("a mirror takes at most {MAX_CALLS} calls")));
        }
        live.insert(folder.clone());
        drop(live);

        let (call, disk) = (Call { calls: self.calls.clone(), folder }, Disk::of_a_mirror(&self.folder));
        let (stopping, tell) = (self.stopping.clone(), reply.clone());
        let parting = AbortOnDropHandle::new(tokio::spawn(async move {
            stopping.cancelled().await;
            tell(Ok(Synced { leaving: true, ..Synced::default() }));
        }));
        thread::Builder::new().name("decision-mirror".into()).spawn(move || {
            let _parting = parting;
            let ended = call.run(disk, &mut arrivals, |synced| reply(Ok(synced)));
            let folder = call.folder.clone();
            // The gateway hears of the end only once the copy has ended.
            drop(call);
            if let Err(error) = ended {
                tracing::error!(%error, folder = %folder.display(), "cannot mirror a gateway's decisions");
                reply(Err(Status::failed_precondition(error.to_string())));
            }
        })?;
        Ok(())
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
            never = Sweeper::of(&self.converter.outbox).keep_sweeping() => match never {},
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
        arrivals: impl Iterator<Item = Vec<Entry>>,
        report: impl Fn(Synced),
    ) -> io::Result<()> {
        let mut writer = Writer::new(disk.clone(), self.folder.clone(), self.calls.segment_finished.clone())?;
        let name = disk.name()?;
        report(Synced { disk: *self.calls.disk_name.get_or_init(|| name), ..Synced::default() });
        for entries in arrivals {
            let last = entries.last().map_or(0, |last| last.number);
            writer.append(entries.into_iter().flat_map(|entry| entry.steps))?;
            report(Synced { number: last, room: writer.room(), ..Synced::default() });
        }
        Ok(())
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.calls.live.lock().remove(&self.folder);
        self.calls.segment_finished.notify_one();
    }
}
