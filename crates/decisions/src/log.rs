//! The log as a gateway sees it, and its two threads: one writes the gateway's own copy, and one keeps the time.

use std::{
    convert::Infallible,
    io,
    path::PathBuf,
    sync::{
        Arc,
        mpsc::{self, RecvTimeoutError},
    },
    thread,
    time::{Duration, Instant},
};

use chrono::{DateTime, Utc};
use cluster::{identity::Identity, retry::Backoff, store::Store};
use futures::{FutureExt, future::pending};
use tokio::{
    sync::{Notify, watch},
    time::timeout,
};
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use crate::{
    converter::{Converter, RESCAN},
    disk::Disk,
    lines::{Lines, Progress},
    outbox::{Counts, Outbox},
    records::{Group, Records, Ticket},
    stand_in,
    stream::{Origin, Stream},
    writer::Writer,
};

/// How often waits are timed, and an idle disk is checked.
const TICK: Duration = Duration::from_millis(50);
/// A site's silence must be noticed within an answer's deadline.
const SITE_TICK: Duration = Duration::from_millis(10);
/// How long after a failure the gateway's disk is tried again. Each return costs a stream, so while the mirrors are
/// enough, that doubles up to the second figure, until the disk has lasted for the third.
const RETRY: Backoff = Backoff::new(Duration::from_secs(1), Duration::from_secs(16));
const TRUSTED_AFTER: Duration = Duration::from_secs(60);

#[derive(Clone)]
pub struct Settings {
    /// For the segments.
    pub folder: PathBuf,
    /// For the files that the store has yet to take.
    pub outbox: PathBuf,
    pub origin: Origin,
    /// The gateway's, which endorses each stream. Without one, a stream counts only if the ledger names it.
    pub identity: Option<Identity>,
    /// With one, every decision has a copy off it: on a mirror of another site, or else in the store.
    pub site: Option<String>,
    /// How often a segment is finished and sent to the store.
    pub file_every: Duration,
    /// How long an answer may wait for two copies, and any copy may take.
    pub timeout: Duration,
    pub clock: fn() -> DateTime<Utc>,
    pub counts: Counts,
}

pub struct DecisionLog {
    own: OwnDisk,
    latest: watch::Receiver<Option<Stream>>,
    converter: Converter,
    /// The gateway's own copy has ended for good.
    stopped: CancellationToken,
    /// Dropping it stops the clock.
    _ticking: mpsc::Sender<()>,
    _standing_in: AbortOnDropHandle<Infallible>,
}

#[derive(Clone)]
struct OwnDisk {
    folder: PathBuf,
    lines: Lines,
    segment_finished: Arc<Notify>,
}

impl DecisionLog {
    /// Nothing is recorded until one of its [`Self::lines`] is fed, and no segment reaches the store unless
    /// [`Self::ship`] is running.
    pub async fn open(settings: Settings, store: Store) -> anyhow::Result<Self> {
        let outbox = Outbox::open(&settings.outbox, store.clone(), settings.counts.clone()).await?;
        let converter = Converter::new(outbox, Disk::of_a_gateway(&settings.folder))?;
        let (folder, tick) = (
            settings.folder.clone(),
            if settings.site.is_some() { SITE_TICK } else { TICK }.min(settings.timeout / 4),
        );
        let ((announcer, latest), (_ticking, dropped)) = (watch::channel(None), mpsc::channel());
        let lines = Lines::new(settings, announcer.clone());
        let own = OwnDisk { folder, lines: lines.clone(), segment_finished: Arc::default() };
        let stopped = CancellationToken::new();
        let _standing_in =
            AbortOnDropHandle::new(tokio::spawn(cluster::vital(stand_in::keep(lines.clone(), store))));
        let log =
            Self { own: own.clone(), latest, converter, stopped: stopped.clone(), _ticking, _standing_in };
        thread::Builder::new().name("decision-log".into()).spawn(move || {
            let _until_the_copy_ends = (announcer, stopped.drop_guard());
            own.keep_writing();
        })?;
        thread::Builder::new().name("decision-clock".into()).spawn(move || {
            let mut last = Instant::now();
            while dropped.recv_timeout(tick) == Err(RecvTimeoutError::Timeout) {
                // A pause of this process is not held against the copies, whose replies it has yet to read.
                let elapsed = std::mem::replace(&mut last, Instant::now()).elapsed().min(3 * tick);
                lines.run(|sequencer, world| sequencer.tick(elapsed, world));
            }
        })?;
        Ok(log)
    }

    /// Sends the records to every copy, and never waits. Tickets that succeed do so in the order of these calls.
    pub fn append(&self, records: &Records) -> Ticket {
        let (group, ticket) = Group::of(records);
        let (rows, bytes) = (group.rows, group.bytes.len() as u64);
        self.own.lines.run(|sequencer, world| sequencer.append(group, rows, bytes, world));
        ticket
    }

    /// Whether this token is within its share of the disks, on which decisions [wait](crate::backlog) for the store.
    pub fn has_room_for(&self, token: &str) -> bool {
        let due = self.converter.outbox.backlog.room_due_from(token);
        due == 0 || self.own.lines.have_room(due)
    }

    pub fn counts(&self) -> &Counts {
        &self.converter.outbox.counts
    }

    pub fn lines(&self) -> Lines {
        self.own.lines.clone()
    }

    /// See [`Lines::are_enough`].
    pub fn is_writable(&self) -> bool {
        self.own.lines.are_enough()
    }

    /// The last stream that all its copies have begun.
    pub fn stream(&self) -> watch::Receiver<Option<Stream>> {
        self.latest.clone()
    }

    /// The open stream, and before it those that have ended and are not [forgotten](Self::forget).
    pub fn progress(&self) -> Vec<Progress> {
        self.own.lines.progress(|all| all.clone())
    }

    /// Call this once the stream's final count is known elsewhere.
    pub fn forget(&self, stream: &Stream) {
        self.own.lines.progress(|all| all.retain(|it| it.stream != *stream));
    }

    /// How far into a stream the store has been given its decisions.
    pub async fn stored(&self, stream: &Stream) -> u64 {
        self.converter.outbox.stored.lock().await.get(stream).copied().unwrap_or_default()
    }

    /// Moves finished segments to the store, those of earlier processes too. Returns once the log has
    /// been closed, and what is left has been offered to the store.
    pub async fn ship(&self) {
        let convert = || self.converter.convert_finished(&self.own.folder, false);
        let converting = async {
            loop {
                convert().await;
                let finished = timeout(RESCAN, self.own.segment_finished.notified());
                if self.stopped.run_until_cancelled(finished).await.is_none() {
                    break convert().await;
                }
            }
        };
        let outbox = &self.converter.outbox;
        tokio::select! {
            () = outbox.send_during(converting) => {}
            () = outbox.weigh_leftovers().then(|()| pending()) => {}
        }
    }

    /// Ends the stream after the groups that are being synced. Later decisions get an error.
    pub fn close(&self) {
        self.own.lines.close();
    }
}

impl Drop for DecisionLog {
    fn drop(&mut self) {
        self.own.lines.abandon();
    }
}

impl OwnDisk {
    fn keep_writing(&self) {
        let mut pause = RETRY;
        while !self.lines.is_closed() {
            let began = Instant::now();
            let Err(error) = self.write() else { return };
            tracing::error!(%error, folder = %self.folder.display(), "cannot write the decision log to this disk");
            if began.elapsed() > TRUSTED_AFTER {
                pause = RETRY;
            }
            let failed = Instant::now();
            while failed.elapsed() < if self.lines.are_enough() { pause.wait() } else { RETRY.wait() }
                && !self.lines.is_closed()
            {
                thread::sleep(TICK);
            }
            pause = pause.doubled();
        }
    }

    /// Succeeds once the log has been closed.
    fn write(&self) -> io::Result<()> {
        let disk = Disk::of_a_gateway(&self.folder);
        let mut writer = Writer::new(disk.clone(), self.folder.clone(), self.segment_finished.clone())?;
        let Some((line, steps)) = self.lines.add_own_disk(disk.name()?) else { return Ok(()) };
        loop {
            let first = match steps.recv_timeout(2 * TICK) {
                Err(RecvTimeoutError::Disconnected) if self.lines.is_closed() => return Ok(()),
                Err(RecvTimeoutError::Disconnected) => return Err(io::Error::other("it is too slow")),
                first => first.ok(),
            };
            let steps = Vec::from_iter(first.into_iter().chain(steps.try_iter()));
            let last = steps.last().map(|&(number, _)| number);
            if let Err(error) = writer.append(steps.into_iter().map(|(_, step)| step)) {
                self.lines.run(|sequencer, world| sequencer.lose_line(line, world));
                return Err(error);
            }
            if let Some(number) = last {
                self.lines.synced(line, number, writer.room());
            }
        }
    }
}
