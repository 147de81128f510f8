//! Appends what one line brings to one folder. A gateway's own disk and its mirrors all do it so.
//!
//! Whatever may be synced together is. Going on to the next segment makes no answer wait for a further sync, since its
//! file was made ahead of time. That matters because all copies go on at once, so none could stand in for another.

use std::{
    collections::BTreeMap,
    io, mem,
    path::{Path, PathBuf},
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    thread::{self, JoinHandle},
    time::{Duration, Instant},
};

use charter::Secret;
use cluster::wire::mirror::{Begin, Group, Step, step::Kind};
use tokio::sync::Notify;

use crate::{
    closing::{Copies, Seat, Standing},
    disk::Disk,
    segment::{Header, Segment},
    stream::Origin,
};

/// One that serves, and one that is to follow it.
const MAX_OPEN_STREAMS: usize = 2;
const MEASURE_ROOM_EVERY: Duration = Duration::from_millis(100);

/// After an error it must be dropped, which ends its copies. The system may have thrown away the pages that it could
/// not write, so that a second sync would prove nothing.
pub struct Writer {
    disk: Disk,
    folder: PathBuf,
    open: BTreeMap<u64, OpenStream>,
    /// The segments that are finished once they have been synced.
    finishing: Vec<Segment>,
    has_new_names: bool,
    /// The disk's room, and when that was measured.
    room: (u64, Instant),
    segment_finished: Arc<Notify>,
}

struct OpenStream {
    header: Header,
    seat: Seat,
    /// The next segment. It is dropped first, so it is gone before anyone may take the segments for finished.
    successor: Option<Successor>,
    /// How many zeros the successor should begin with.
    zeros: u64,
    segment: Segment,
    /// The segment before, which stays locked until it is released. If the store had decisions that only this copy
    /// holds, and this disk were then lost, no other copy's closing record could account for them.
    held_back: Option<Segment>,
    /// The sequence numbers of the segment's first decision, and of the next one.
    first: u64,
    next: u64,
}

/// The next segment, which a thread of its own makes.
struct Successor {
    thread: Option<JoinHandle<io::Result<Segment>>>,
    is_needed: Arc<AtomicBool>,
}

impl Writer {
    /// Tries the disk first. Each line that joins costs the gateway a stream, so one that would fail must not.
    pub fn new(disk: Disk, folder: PathBuf, segment_finished: Arc<Notify>) -> io::Result<Self> {
        disk.try_out(&folder)?;
        Ok(Self {
            room: (disk.room(), Instant::now()),
            disk,
            folder,
            open: BTreeMap::new(),
            finishing: Vec::new(),
            has_new_names: false,
            segment_finished,
        })
    }

    /// When this returns, the steps would survive a loss of power. With none, it sees that the files are still there.
    pub fn append(&mut self, steps: impl IntoIterator<Item = Step>) -> io::Result<()> {
        for Step { stream, kind } in steps {
            self.write(stream, kind.ok_or_else(|| io::Error::other("a step is of an unknown kind"))?)?;
        }
        self.sync(None)?;
        self.open.values().try_for_each(|open| open.segment.check_in_place())
    }

    /// See [`Disk::room`].
    pub fn room(&mut self) -> u64 {
        if self.room.1.elapsed() >= MEASURE_ROOM_EVERY {
            self.room = (self.disk.room(), Instant::now());
        }
        self.room.0
    }

    fn write(&mut self, id: u64, step: Kind) -> io::Result<()> {
        let out_of_order = || io::Error::other("the steps are out of order");
        if let Kind::Group(Group { unix_us, rows, decisions }) = &step {
            let open = self.open.get_mut(&id).filter(|open| open.header.standing != Standing::Begun);
            let open = open.ok_or_else(out_of_order)?;
            open.next += u64::from(*rows);
            return open.segment.add_group(*unix_us, *rows, decisions);
        }
        if matches!(step, Kind::Rotate(_)) && self.open.get(&id).is_some_and(|open| open.successor.is_none())
        {
            self.sync(None)?;
        }
        let open = match (step, self.open.remove(&id)) {
            (Kind::Begin(begin), None) if self.open.len() < MAX_OPEN_STREAMS => self.begin(begin)?,
            (Kind::Confirm(_), Some(open)) => open.confirmed()?,
            (Kind::Rotate(_), Some(mut open)) if open.next > open.first && open.held_back.is_none() => {
                self.disk.wait_for_room()?;
                // Try again if the successor could not be made, since the disk may have mended.
                let mut segment = match open.successor.take().and_then(|mut it| it.wait()) {
                    Some(segment) => segment,
                    None => Segment::successor(&self.folder, &open.header, open.first, 0, || true)?,
                };
                open.segment.continue_in(&mut segment, &open.header.stream, open.next)?;
                let zeros = open.segment.zeros_for_another(self.room());
                OpenStream { segment, zeros, held_back: Some(open.segment), first: open.next, ..open }
            }
            (Kind::Release(_), Some(mut open)) => {
                self.finishing.extend(open.held_back.take());
                open
            }
            (Kind::Close(_), Some(mut open)) => {
                open.successor = None;
                open.segment.add_closed()?;
                self.finishing.extend(open.held_back.into_iter().chain([open.segment]));
                return Ok(());
            }
            _ => return Err(out_of_order()),
        };
        self.open.insert(id, open);
        Ok(())
    }

    fn begin(&mut self, begin: Begin) -> io::Result<OpenStream> {
        let Begin { stream, gateway, members, secret, seat, seats, far_seats, store_stands_in, endorsement } =
            begin;
        let header = Header {
            stream: stream.parse().map_err(io::Error::other)?,
            origin: Origin { gateway, members },
            secret: Secret::new(secret[..].try_into().map_err(io::Error::other)?),
            endorsement: serde_json::from_slice(&endorsement).ok(),
            standing: Standing::Begun,
        };
        let seat = Seat { number: seat, of: Copies { seats, far: far_seats, store_stands_in } };
        // It gets its name only once its header is safe.
        let mut segment = Segment::draft(&self.folder, &header)?;
        self.sync(Some(&mut segment))?;
        segment.name(&header.stream, 0)?;
        self.has_new_names = true;
        Ok(OpenStream {
            header,
            seat,
            successor: None,
            zeros: 0,
            segment,
            held_back: None,
            first: 0,
            next: 0,
        })
    }

    fn sync(&mut self, draft: Option<&mut Segment>) -> io::Result<()> {
        let open = self.open.values_mut().flat_map(|it| it.held_back.iter_mut().chain([&mut it.segment]));
        let mut segments = Vec::from_iter(draft.into_iter().chain(open).chain(&mut self.finishing));
        segments.retain(|segment| segment.is_dirty());
        let folder = mem::take(&mut self.has_new_names).then_some(&self.folder);
        thread::scope(|scope| {
            let (own, mut helpers) = (segments.pop(), Vec::new());
            for segment in segments {
                helpers.push(thread::Builder::new().spawn_scoped(scope, || segment.sync())?);
            }
            if let Some(folder) = folder {
                helpers.push(
                    thread::Builder::new().spawn_scoped(scope, || cluster::durable::sync_names(folder))?,
                );
            }
            own.map_or(Ok(()), Segment::sync)?;
            helpers.into_iter().try_for_each(|helper| helper.join().expect("syncing does not panic"))
        })?;
        self.finishing.iter_mut().try_for_each(Segment::take_due_name)?;
        for open in self.open.values_mut() {
            open.segment.take_due_name()?;
            if open.successor.is_none() && open.header.standing != Standing::Begun {
                open.successor = Some(Successor::begin(&self.folder, open)?);
            }
        }
        if !self.finishing.is_empty() {
            self.finishing.drain(..).try_for_each(|segment| segment.check_in_place())?;
            self.segment_finished.notify_one();
        }
        Ok(())
    }
}

impl OpenStream {
    fn confirmed(mut self) -> io::Result<Self> {
        self.header.standing = Standing::Confirmed(self.seat);
        self.segment.add_standing(self.header.standing).map(|()| self)
    }
}

impl Successor {
    fn begin(folder: &Path, open: &OpenStream) -> io::Result<Self> {
        let (folder, header, first) = (folder.to_owned(), open.header.clone(), open.first);
        let thread = thread::Builder::new().name("next-segment".into());
        let (zeros, is_needed) = (open.zeros, Arc::new(AtomicBool::new(false)));
        let must_stop = is_needed.clone();
        let make = move || Segment::successor(&folder, &header, first, zeros, || must_stop.load(Relaxed));
        Ok(Self { thread: Some(thread.spawn(make)?), is_needed })
    }

    fn wait(&mut self) -> Option<Segment> {
        self.is_needed.store(true, Relaxed);
        self.thread.take()?.join().expect("making a segment does not panic").ok()
    }
}

impl Drop for Successor {
    fn drop(&mut self) {
        self.wait().into_iter().for_each(Segment::discard);
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.open.clear();
        self.finishing.clear();
        self.segment_finished.notify_one();
    }
}
