//! The one thread that writes to the disk. Whatever gathers during one sync goes into the next.

use std::{
    fs::{self, File},
    io,
    sync::{Arc, atomic::Ordering::Relaxed, mpsc::Receiver},
    time::{Duration, Instant},
};

use chrono::{DateTime, Utc};

use crate::{
    segment::Segment,
    shared::{Group, Lane, Shared},
    stream::Stream,
};

/// How often an idle writer checks that its segment is still there, and not yet due.
const TICK: Duration = Duration::from_millis(100);
/// How long after a failure the disk is tried again.
const RETRY: Duration = Duration::from_secs(1);
/// A segment with this many is finished early, which bounds the memory that converting it takes.
const FULL_SEGMENT_ROWS: u64 = 1 << 18;

pub enum Request {
    /// Take this lane's group, if it still has one.
    Sync(Arc<Lane>),
    Close,
}

pub struct Writer {
    shared: Arc<Shared>,
    /// Absent before the first write, and after one has failed.
    open: Option<OpenStream>,
    retry_at: Instant,
}

struct OpenStream {
    stream: Stream,
    segment: Segment,
    segment_began: Instant,
    /// The sequence numbers of the segment's first decision, and of the next one.
    first: u64,
    next: u64,
}

impl Writer {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, open: None, retry_at: Instant::now() }
    }

    /// Returns when it is asked to close, or the log is dropped.
    pub fn run(mut self, requests: &Receiver<Request>) {
        let (mut groups, mut closing) = (Vec::new(), false);
        self.commit(&[]);
        while !closing {
            let first = match requests.recv_timeout(TICK) {
                Err(std::sync::mpsc::RecvTimeoutError::Disconnected) => return,
                first => first.ok(),
            };
            for request in first.into_iter().chain(requests.try_iter()) {
                match request {
                    Request::Sync(lane) => groups.extend(lane.take().filter(|group| !group.is_settled())),
                    Request::Close => closing = true,
                }
            }
            if self.commit(&groups) {
                groups.drain(..).for_each(|group| _ = group.synced.send(()));
            }
            groups.clear();
        }
        self.shared.writable.store(false, Relaxed);
        self.shared.note(None);
        if let Some(Err(error)) = self.open.map(|open| open.segment.mark_closed()) {
            tracing::error!(%error, "cannot close the decision log");
        }
    }

    /// Whether the groups are now on the disk. A failure ends the stream: after a failed sync, the
    /// system may have dropped the pages that it could not write, so that a second sync would prove nothing.
    fn commit(&mut self, groups: &[Group]) -> bool {
        if self.open.is_none() && Instant::now() < self.retry_at {
            return false;
        }
        let written = self.write(groups).inspect_err(|error| {
            let folder = self.shared.settings.folder.display();
            tracing::error!(%error, %folder, "cannot write the decision log, so every application is refused");
            self.retry_at = Instant::now() + RETRY;
            self.shared.segment_finished.notify_one();
        });
        self.open = written.ok();
        self.shared.note(self.open.as_ref().map(|open| (&open.stream, open.next)));
        self.shared.writable.store(self.open.is_some(), Relaxed);
        self.open.is_some()
    }

    fn write(&mut self, groups: &[Group]) -> io::Result<OpenStream> {
        let now = (self.shared.settings.clock)();
        let mut open = match self.open.take() {
            Some(open) if open.stream.day == now.date_naive() => self.rotate_if_due(open)?,
            Some(yesterday) => {
                yesterday.segment.mark_closed()?;
                self.begin(now)?
            }
            None => self.begin(now)?,
        };
        let rows = groups.iter().map(|group| group.rows).sum();
        if rows == 0 {
            open.segment.check_in_place()?;
        } else {
            let decisions = groups.iter().map(|group| &group.decisions[..]);
            open.segment.append_group(now.timestamp_micros(), rows, decisions)?;
            open.next += u64::from(rows);
            self.shared.settings.counts.syncs.inc();
        }
        Ok(open)
    }

    fn begin(&self, now: DateTime<Utc>) -> io::Result<OpenStream> {
        let settings = &self.shared.settings;
        fs::create_dir_all(&settings.folder)?;
        // The node's `data_dir` may be as new as the folder in it.
        for parent in std::path::absolute(&settings.folder)?.ancestors().skip(1).take(2) {
            File::open(parent).map_or(Ok(()), |parent| parent.sync_all())?;
        }
        let stream = Stream::new(&settings.origin.gateway, now)?;
        let segment = Segment::create(&settings.folder, &stream, 0, &settings.origin)?;
        tracing::info!(%stream, "logging decisions");
        self.shared.segment_finished.notify_one();
        Ok(OpenStream { stream, segment, segment_began: Instant::now(), first: 0, next: 0 })
    }

    fn rotate_if_due(&self, open: OpenStream) -> io::Result<OpenStream> {
        let (settings, rows) = (&self.shared.settings, open.next - open.first);
        if rows == 0 || (rows < FULL_SEGMENT_ROWS && open.segment_began.elapsed() < settings.file_every) {
            return Ok(open);
        }
        let segment = Segment::create(&settings.folder, &open.stream, open.next, &settings.origin)?;
        open.segment.mark_continued()?;
        self.shared.segment_finished.notify_one();
        Ok(OpenStream { segment, segment_began: Instant::now(), first: open.next, ..open })
    }
}
