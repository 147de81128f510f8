//! The one thread that writes to the disk. Whatever gathers during one sync goes into the next.
//!
//! A group is released once one mirror and then this disk have synced it, and only then is the next one written. So
//! whichever mirror synced the last group holds every answer of the stream. No mirror can tell that it was that one.

use std::{
    io,
    sync::{Arc, atomic::Ordering::Relaxed, mpsc::Receiver},
    time::{Duration, Instant},
};

use bytes::Bytes;
use charter::Secret;
use chrono::{DateTime, Utc};
use cluster::wire::mirror::{self, entry::Step};

use crate::{
    DecisionId,
    segment::{self, Segment},
    shared::{Group, Lane, Shared},
    stream::{Origin, Seat, Stream},
};

/// How often an idle writer checks that its segment is still there, and not yet due.
const TICK: Duration = Duration::from_millis(100);
/// How long after a failure the disk is tried again.
const RETRY: Duration = Duration::from_secs(1);
/// For this long after the last mirror has gone, groups wait for another.
const MIRROR_PATIENCE: Duration = Duration::from_secs(2);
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
    /// When the writer found that it had no mirror. That may be long after it last had one, if it was paused.
    alone_since: Option<Instant>,
}

struct OpenStream {
    stream: Stream,
    secret: Secret,
    segment: Segment,
    segment_began: Instant,
    /// The sequence numbers of the segment's first decision, and of the next one.
    first: u64,
    next: u64,
    /// It is not announced until a mirror has it, since nobody could close it if this disk were lost.
    is_announced: bool,
}

impl Writer {
    pub fn new(shared: Arc<Shared>) -> Self {
        Self { shared, open: None, retry_at: Instant::now(), alone_since: None }
    }

    /// Returns when it is asked to close, or the log is dropped.
    pub fn run(mut self, requests: &Receiver<Request>) {
        let (mut groups, mut closing) = (Vec::new(), false);
        self.commit(&mut groups);
        while !closing {
            let first = match requests.recv_timeout(TICK) {
                Err(std::sync::mpsc::RecvTimeoutError::Disconnected) => return,
                first => first.ok(),
            };
            for request in first.into_iter().chain(requests.try_iter()) {
                match request {
                    Request::Sync(lane) => groups.extend(lane.take()),
                    Request::Close => closing = true,
                }
            }
            self.commit(&mut groups);
        }
        self.refuse_from_now_on();
        if let Some(Err(error)) = self.open.take().map(|open| self.close(open)) {
            tracing::error!(%error, "cannot close the decision log");
        }
    }

    fn refuse_from_now_on(&self) {
        self.shared.writable.store(false, Relaxed);
        self.shared.expects_a_mirror.store(false, Relaxed);
        self.shared.note(None);
    }

    /// Releases the groups or refuses them, unless they are left to wait for a mirror. A failure of the disk ends the
    /// stream: after a failed sync, the system may have dropped the pages that it could not write, so that a second
    /// sync would prove nothing.
    fn commit(&mut self, groups: &mut Vec<Group>) {
        groups.retain(|group| !group.is_settled());
        if self.open.is_none() && Instant::now() < self.retry_at {
            return groups.clear();
        }
        let shared = self.shared.clone();
        let mut written = Vec::new();
        let is_mirrored = self.write(groups, &mut written).unwrap_or_else(|error| {
            let folder = shared.settings.folder.display();
            tracing::error!(%error, %folder, "cannot write the decision log, so every application is refused");
            self.retry_at = Instant::now() + RETRY;
            shared.mirrors.end_stream(false);
            shared.segment_finished.notify_one();
            false
        });
        self.alone_since = (!is_mirrored).then(|| self.alone_since.unwrap_or_else(Instant::now));
        let is_patient =
            self.open.is_some() && self.alone_since.is_none_or(|it| it.elapsed() < MIRROR_PATIENCE);
        shared.expects_a_mirror.store(is_patient, Relaxed);
        if shared.writable.swap(is_mirrored, Relaxed) && !is_mirrored && self.open.is_some() {
            tracing::error!(
                "no embedder of the bank mirrors the decision log, so no application is answered"
            );
        }
        shared
            .note(self.open.as_ref().filter(|open| open.is_announced).map(|open| (&open.stream, open.next)));
        if let Some(open) = self.open.as_ref().filter(|_| is_mirrored) {
            let mut first = open.next - written.iter().map(|group| u64::from(group.rows)).sum::<u64>();
            for group in written {
                group.synced.send(DecisionId::new(&open.stream, first)).ok();
                first += u64::from(group.rows);
            }
        } else if !is_patient {
            groups.clear();
        }
    }

    /// Moves the groups to `written`, unless there is no mirror. Returns whether one has synced all of the stream.
    fn write(&mut self, groups: &mut Vec<Group>, written: &mut Vec<Group>) -> io::Result<bool> {
        let shared = self.shared.clone();
        let (settings, mirrors) = (&shared.settings, &shared.mirrors);
        let now = (settings.clock)();
        let goes_on = |open: &OpenStream| {
            open.stream.day == now.date_naive() && !mirrors.call_for_a_new_stream(open.next > 0)
        };
        let mut open = match self.open.take() {
            Some(open) if goes_on(&open) => self.rotate_if_due(open)?,
            Some(open) => self.close(open).and_then(|()| self.begin(now))?,
            None => self.begin(now)?,
        };
        if open.next == 0 {
            mirrors.admit(|Seat { number: seat, of: seats }| {
                let Origin { gateway, members } = settings.origin.clone();
                let secret = Bytes::copy_from_slice(open.secret.expose());
                mirror::Begin { stream: open.stream.to_string(), gateway, members, secret, seat, seats }
            });
        }
        let has_a_mirror = mirrors.count() > 0;
        if has_a_mirror {
            written.append(groups);
        }
        let (rows, unix_us) = (written.iter().map(|group| group.rows).sum(), now.timestamp_micros());
        for (rows, piece) in written.iter().flat_map(Group::pieces) {
            mirrors.send(Step::Group(mirror::Group {
                unix_us,
                rows,
                decisions: Bytes::copy_from_slice(piece),
            }));
        }
        // The mirror goes first. If this disk could run ahead, and came back damaged, it would give the store more
        // than any mirror's closing record counts, and the stream could never be closed.
        let is_mirrored = has_a_mirror && mirrors.wait(settings.timeout);
        if is_mirrored && rows > 0 {
            open.segment.write_group(unix_us, rows, written.iter().map(|group| &group.decisions[..]))?;
            open.segment.sync()?;
            open.next += u64::from(rows);
            settings.counts.syncs.inc();
        } else {
            open.segment.check_in_place()?;
        }
        open.is_announced |= is_mirrored;
        self.open = Some(open);
        Ok(is_mirrored)
    }

    fn begin(&self, now: DateTime<Utc>) -> io::Result<OpenStream> {
        let settings = &self.shared.settings;
        segment::make_folder(&settings.folder)?;
        let (stream, secret) = Stream::new(&settings.origin.gateway, now)?;
        let segment = Segment::create(&settings.folder, &stream, 0, &settings.origin, &secret, None)?;
        tracing::info!(%stream, "logging decisions");
        self.shared.segment_finished.notify_one();
        Ok(OpenStream {
            stream,
            secret,
            segment,
            segment_began: Instant::now(),
            first: 0,
            next: 0,
            is_announced: false,
        })
    }

    fn close(&self, open: OpenStream) -> io::Result<()> {
        open.segment.mark_closed()?;
        self.shared.mirrors.end_stream(true);
        Ok(())
    }

    fn rotate_if_due(&self, open: OpenStream) -> io::Result<OpenStream> {
        let (settings, rows) = (&self.shared.settings, open.next - open.first);
        if rows == 0 || (rows < FULL_SEGMENT_ROWS && open.segment_began.elapsed() < settings.file_every) {
            return Ok(open);
        }
        let segment =
            Segment::create(&settings.folder, &open.stream, open.next, &settings.origin, &open.secret, None)?;
        open.segment.mark_continued()?;
        self.shared.mirrors.send(Step::Rotate(true));
        self.shared.segment_finished.notify_one();
        Ok(OpenStream { segment, segment_began: Instant::now(), first: open.next, ..open })
    }
}

impl Drop for Writer {
    /// A gateway whose writer has panicked must not go on calling itself ready.
    fn drop(&mut self) {
        self.refuse_from_now_on();
        self.shared.mirrors.close();
    }
}
