//! The second copy, on one of the bank's embedders.
//!
//! A mirror writes the same segments as its gateway, and converts and sends them in the same way. That gives files of
//! the same names, so the store holds each once, and nobody has to take over from a gateway that has died.
//! Each call has a folder of its own, so that no call can touch what another has written.

use std::{
    collections::BTreeSet,
    fs, io,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::Duration,
};

use charter::Secret;
use cluster::{
    blocking,
    store::Store,
    wire::mirror::{Begin, Entry, Group, Synced, entry::Step},
};
use futures::{StreamExt, TryStreamExt, future::ready, stream, stream::BoxStream};
use parking_lot::Mutex;
use rayon::ThreadPool;
use tokio::{
    sync::{Notify, mpsc},
    time::{sleep, timeout},
};
use tokio_util::sync::CancellationToken;
use tonic::Status;

use crate::{
    converter::{self, Converter, RESCAN},
    disk,
    joiner::Joiner,
    outbox::{Counts, Outbox},
    segment::{self, Segment},
    stream::{Origin, Seat, Stream},
};

/// Each has a thread. It is enough for 64 gateways, and the calls that they have abandoned across a cut.
const MAX_CALLS: usize = 256;
/// This many of a call's entries may wait for the disk, and are then synced together.
const MAX_WAITING: usize = 64;
/// A mirror that is stopping waits this long for its gateways to end their calls.
const PARTING: Duration = Duration::from_secs(2);
const PARTING_POLL: Duration = Duration::from_millis(10);

pub struct Mirror {
    folder: PathBuf,
    outbox: Outbox,
    counts: Counts,
    converting: Arc<ThreadPool>,
    calls: Arc<Calls>,
    stopping: CancellationToken,
}

#[derive(Default)]
struct Calls {
    /// The folders of those that have not ended.
    live: Mutex<BTreeSet<PathBuf>>,
    segment_finished: Notify,
}

/// What one call is writing.
struct Call {
    calls: Arc<Calls>,
    folder: PathBuf,
    open: Option<OpenStream>,
}

struct OpenStream {
    stream: Stream,
    origin: Origin,
    secret: Secret,
    seat: Seat,
    segment: Segment,
    /// The sequence numbers of the segment's first decision, and of the next one.
    first: u64,
    next: u64,
}

impl Mirror {
    /// Nothing reaches the store unless [`Self::ship`] is running.
    pub async fn open(
        data_dir: &Path,
        store: Store,
        counts: Counts,
        stopping: CancellationToken,
    ) -> anyhow::Result<Self> {
        let outbox = Outbox::open(&data_dir.join("outbox"), store, counts.clone()).await?;
        let (folder, converting) = (data_dir.join("decisions"), converter::pool()?);
        Ok(Self { folder, outbox, counts, converting, calls: Arc::default(), stopping })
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

        let mut call = Call { calls: self.calls.clone(), folder, open: None };
        let ((arrived, mut waiting), (reply, replies)) = (mpsc::channel(MAX_WAITING), mpsc::channel(1));
        thread::Builder::new().name("decision-mirror".into()).spawn(move || {
            if let Err(error) = call.run(&mut waiting, &reply) {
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
        let leaving = leaving.map(|()| Some(Ok(Synced { number: 0, leaving: true })));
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
            () = self.outbox.send_during(converting) => {}
            never = self.joiner().keep_joining() => match never {},
        }
    }

    /// [`Self::ship`] runs one.
    pub fn joiner(&self) -> Joiner {
        Joiner::new(self.outbox.store.clone(), self.outbox.sent.clone())
    }

    async fn convert_finished(&self) {
        let root = self.folder.clone();
        let folders = blocking(move || Vec::from_iter(fs::read_dir(root).into_iter().flatten().flatten()));
        for folder in folders.await.iter().map(fs::DirEntry::path) {
            let has_ended = !self.calls.live.lock().contains(&folder);
            let (outbox, counts, pool) = (&self.outbox, &self.counts, self.converting.clone());
            Converter { folder: &folder, outbox, counts, pool }.convert_finished().await;
            if has_ended {
                blocking(move || segment::remove_folder_if_empty(&folder)).await;
            }
        }
    }
}

impl Call {
    fn run(
        &mut self,
        waiting: &mut mpsc::Receiver<Entry>,
        reply: &mpsc::Sender<Result<Synced, Status>>,
    ) -> io::Result<()> {
        // Each mirror that joins costs the gateway a new stream, so one whose disk fails must not offer to.
        segment::make_folder(&self.folder)?;
        disk::check_room(&self.folder)?;
        segment::try_disk(&self.folder)?;
        let (mut entries, mut synced) = (Vec::new(), 0);
        loop {
            reply.blocking_send(Ok(Synced { number: synced, leaving: false })).ok();
            if waiting.blocking_recv_many(&mut entries, MAX_WAITING) == 0 {
                return Ok(());
            }
            for Entry { number, step } in entries.drain(..) {
                self.write(step.ok_or_else(|| io::Error::other("an entry is of an unknown kind"))?)?;
                synced = number;
            }
            self.open.as_mut().map_or(Ok(()), |open| open.segment.sync())?;
        }
    }

    fn write(&mut self, step: Step) -> io::Result<()> {
        match (step, self.open.take()) {
            (Step::Begin(Begin { stream, gateway, members, secret, seat, seats }), None) => {
                let (stream, origin) =
                    (stream.parse().map_err(io::Error::other)?, Origin { gateway, members });
                let secret = Secret::new(secret[..].try_into().map_err(io::Error::other)?);
                let seat = Seat { number: seat, of: seats };
                let segment = Segment::create(&self.folder, &stream, 0, &origin, &secret, Some(seat))?;
                self.open = Some(OpenStream { stream, origin, secret, seat, segment, first: 0, next: 0 });
                return Ok(());
            }
            (Step::Seats(seats), Some(mut open)) => {
                open.seat.of = seats;
                open.segment.change_seat(Some(open.seat))?;
                self.open = Some(open);
                return Ok(());
            }
            (Step::Group(Group { unix_us, rows, decisions }), Some(mut open)) => {
                open.segment.write_group(unix_us, rows, [&decisions[..]])?;
                open.next += u64::from(rows);
                self.open = Some(open);
                return Ok(());
            }
            (Step::Rotate(_), Some(mut open)) if open.next > open.first => {
                open.segment.sync()?;
                disk::check_room(&self.folder)?;
                let OpenStream { stream, origin, secret, seat, next, .. } = &open;
                let segment = Segment::create(&self.folder, stream, *next, origin, secret, Some(*seat))?;
                open.segment.mark_continued()?;
                self.open = Some(OpenStream { segment, first: open.next, ..open });
            }
            (Step::Close(true), Some(open)) => open.segment.mark_closed()?,
            // This copy has all that the gateway sent, so it needs no other mirror's word.
            (Step::Close(false), Some(mut open)) => open.segment.change_seat(None)?,
            _ => return Err(io::Error::other("the entries are out of order")),
        }
        self.calls.segment_finished.notify_one();
        Ok(())
    }
}

impl Drop for Call {
    fn drop(&mut self) {
        self.open = None;
        self.calls.live.lock().remove(&self.folder);
        self.calls.segment_finished.notify_one();
    }
}
