//! Joins the [`Sequencer`] to the world: to the gateway's own disk, its [mirrors](crate::Mirror), and the tickets.
//! Whichever thread has news runs it, under one lock, so no group waits for a thread in between.

use std::{
    collections::{BTreeMap, VecDeque},
    mem,
    pin::{Pin, pin},
    sync::{Arc, mpsc},
    task::{Context, Poll, Waker},
    time::{Duration, Instant},
};

use bytes::Bytes;
use charter::Secret;
use chrono::{DateTime, NaiveDate, NaiveTime, TimeDelta, Utc};
use cluster::wire::{
    self,
    mirror::{self, Entry, Synced, step::Kind},
};
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio_util::sync::CancellationToken;
use tonic::Status;

use crate::{
    DecisionId, Settings,
    disk::DiskName,
    records::{Group, PIECE_BYTES},
    sequencer::{Effects, LineId, Place, Sequencer, Step},
    stand_in::{Retained, Unreleased},
    stream::{Origin, Stream},
    vouchers,
};

/// An entry takes another step only within this size, which leaves it within a mirror's quota.
const ENTRY_BYTES: usize = 7 * PIECE_BYTES / 2;
/// The next day's stream is begun this long before midnight.
const EVE: TimeDelta = TimeDelta::seconds(1);
/// While the ledger is away, the counts of this many streams are kept for it.
const MAX_ENDED_STREAMS: usize = 1024;

/// A gateway's lines to its copies.
#[derive(Clone)]
pub struct Lines(Arc<Mutex<State>>);

/// How far a stream has come. A count that was paired with the wrong stream would be a false gap for ever.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Progress {
    pub stream: Stream,
    /// How many of its decisions have had their answers released.
    pub logged: u64,
    /// The gateway has left the stream, so the count is final.
    pub ended: bool,
}

/// What is sent to one mirror.
pub struct Entries(Lines, LineId);

/// A step, and the number to report once it has been synced.
pub type Numbered = (u64, mirror::Step);

struct State {
    sequencer: Sequencer<Arc<Named>, Group>,
    world: World,
}

pub struct Named {
    id: u64,
    pub stream: Stream,
    pub secret: Secret,
    endorsement: Bytes,
    first_decision: DecisionId,
}

pub struct World {
    pub settings: Settings,
    now: DateTime<Utc>,
    /// The last that was given to a line or a stream.
    last_id: u64,
    is_closed: bool,
    own_disk: Option<(LineId, mpsc::Sender<Numbered>)>,
    mirrors: BTreeMap<LineId, Queue>,
    /// Oldest first: the streams whose final counts have yet to be passed on, and then the open one.
    progress: Vec<Progress>,
    latest: Option<watch::Sender<Option<Stream>>>,
    pub unreleased: Unreleased,
    last_on_one_site: Option<Instant>,
    /// These are told once the lock has been let go, since waking another thread takes a system call.
    settled: Vec<(Group, Option<DecisionId>)>,
}

/// What waits to be sent to one mirror.
struct Queue {
    steps: VecDeque<Numbered>,
    waker: Option<Waker>,
    has_ended: bool,
    dropped: CancellationToken,
}

/// Takes a line out of use, however its call ends.
struct Registered<'a>(&'a Lines, LineId);

impl Lines {
    pub(crate) fn new(settings: Settings, latest: watch::Sender<Option<Stream>>) -> Self {
        let sequencer = Sequencer::new(settings.timeout, settings.file_every, settings.site.is_some());
        let (now, last_id, is_closed, own_disk, mirrors, progress, settled) = Default::default();
        let (latest, unreleased, last_on_one_site) = (Some(latest), Unreleased::default(), None);
        let world = World {
            settings,
            now,
            last_id,
            is_closed,
            own_disk,
            mirrors,
            progress,
            latest,
            unreleased,
            last_on_one_site,
            settled,
        };
        Self(Arc::new(Mutex::new(State { sequencer, world })))
    }

    /// Has the decisions so far go to the store now, and not when their file is due.
    pub fn finish_segment(&self) {
        self.0.lock().sequencer.finish_segment();
    }

    /// Keeps one mirror supplied until its call ends. `call` is given the entries, and returns the replies.
    pub async fn feed<Replies, Calling>(&self, call: impl FnOnce(Entries) -> Calling) -> Result<(), Status>
    where
        Calling: Future<Output = Result<Replies, Status>>,
        Replies: futures::Stream<Item = Result<Synced, Status>>,
    {
        let dropped = CancellationToken::new();
        let line = self.run(|_, world| world.add_queue(dropped.clone()));
        let _registered = Registered(self, line);
        let mut replies = pin!(call(Entries(self.clone(), line)).await?);
        let Some(first) = replies.next().await.transpose()?.filter(|first| !first.leaving) else {
            return Ok(());
        };
        self.run(|sequencer, world| match world.is_closed {
            true => world.hang_up(line, false),
            false => sequencer.add_line(line, world.place_of(&first.site), first.disk, world),
        });
        let listen = async {
            while let Some(Synced { number, leaving, room, .. }) = replies.next().await.transpose()? {
                match leaving {
                    true => self.run(|sequencer, world| sequencer.let_go(line, world)),
                    false => self.synced(line, number, room),
                }
            }
            Ok(())
        };
        let too_slow = || Err(Status::deadline_exceeded("it has fallen too far behind"));
        dropped.run_until_cancelled(listen).await.unwrap_or_else(too_slow)
    }

    /// How many mirrors hold the open stream.
    pub fn mirrors(&self) -> usize {
        self.0.lock().sequencer.holders().filter(|&place| place != Place::OwnDisk).count()
    }

    /// Whether the gateway's own disk holds it.
    pub fn have_own_disk(&self) -> bool {
        self.0.lock().sequencer.holders().any(|place| place == Place::OwnDisk)
    }

    /// Whether the gateway has a site, and its answers wait for the store, since the disks that keep up are on one.
    pub fn are_on_one_site(&self) -> bool {
        self.0.lock().sequencer.is_on_one_site()
    }

    /// Whether it refuses them, since the store does not take them either.
    pub fn are_cut_off(&self) -> bool {
        self.0.lock().sequencer.is_cut_off()
    }

    /// When an answer last left that had waited for the store.
    pub fn last_on_one_site(&self) -> Option<Instant> {
        self.0.lock().world.last_on_one_site
    }

    /// Whether there is an open stream, which takes two working disks, and it is not [cut off](Self::are_cut_off).
    pub fn are_enough(&self) -> bool {
        let sequencer = &self.0.lock().sequencer;
        sequencer.is_serving() && !sequencer.is_cut_off()
    }

    /// Whether enough of the open stream's disks have so many bytes free. Without a stream, room is not what is lacking.
    pub(crate) fn have_room(&self, bytes: u64) -> bool {
        self.0.lock().sequencer.has_room(bytes)
    }

    pub(crate) fn synced(&self, line: LineId, number: u64, room: u64) {
        self.run(|sequencer, world| {
            sequencer.note_room(line, room);
            sequencer.synced(line, number, world);
        });
    }

    /// `None` once the log has been closed.
    pub(crate) fn add_own_disk(&self, disk: DiskName) -> Option<(LineId, mpsc::Receiver<Numbered>)> {
        self.run(|sequencer, world| {
            (!world.is_closed).then(|| {
                let (line, (sender, steps)) = (world.new_id(), mpsc::channel());
                world.own_disk = Some((line, sender));
                sequencer.add_line(line, Place::OwnDisk, disk, world);
                (line, steps)
            })
        })
    }

    pub(crate) fn is_closed(&self) -> bool {
        self.0.lock().world.is_closed
    }

    pub(crate) fn close(&self) {
        self.run(|sequencer, world| {
            world.is_closed = true;
            sequencer.close(world);
        });
    }

    /// Ends every line with no word to its copy, as a crash would.
    pub(crate) fn abandon(&self) {
        self.run(|sequencer, world| {
            *sequencer = Sequencer::new(Duration::ZERO, Duration::ZERO, false);
            (world.is_closed, world.own_disk, world.latest) = (true, None, None);
            world.mirrors.values_mut().for_each(|queue| queue.has_ended = true);
        });
    }

    pub(crate) fn progress<T>(&self, read: impl FnOnce(&mut Vec<Progress>) -> T) -> T {
        read(&mut self.0.lock().world.progress)
    }

    pub(crate) fn run<T>(&self, news: impl FnOnce(&mut Sequencer<Arc<Named>, Group>, &mut World) -> T) -> T {
        let mut state = self.0.lock();
        let State { sequencer, world } = &mut *state;
        world.now = (world.settings.clock)();
        let had_prospects = sequencer.has_prospects();
        let result = news(sequencer, world);
        let has_stopped = had_prospects && !sequencer.has_prospects() && !world.is_closed;
        if world.settled.iter().any(|(_, first)| first.is_some()) {
            world.settings.counts.syncs.inc();
        }
        let settled = mem::take(&mut world.settled);
        let due = world.mirrors.values_mut().filter(|queue| queue.waker.is_some() && queue.is_due());
        let wakers = Vec::from_iter(due.filter_map(|queue| queue.waker.take()));
        drop(state);

        wakers.into_iter().for_each(Waker::wake);
        for (group, first) in settled {
            first.map(|first| group.released.send(first));
        }
        if has_stopped {
            tracing::error!("the decision log has no two disks to write to, so no application is answered");
        }
        result
    }
}

impl World {
    fn new_id(&mut self) -> u64 {
        self.last_id += 1;
        self.last_id
    }

    /// A node that names no site is taken to share the other's.
    fn place_of(&self, site: &str) -> Place {
        let differs = self.settings.site.as_ref().is_some_and(|own| !site.is_empty() && own != site);
        if differs { Place::OtherSite } else { Place::SameSite }
    }

    fn add_queue(&mut self, dropped: CancellationToken) -> LineId {
        let line = self.new_id();
        self.mirrors.insert(line, Queue { steps: VecDeque::new(), waker: None, has_ended: false, dropped });
        line
    }

    fn push(&mut self, line: LineId, step: Numbered) {
        match (&self.own_disk, self.mirrors.get_mut(&line)) {
            (_, Some(queue)) => queue.steps.push_back(step),
            (Some((own, sender)), None) if *own == line => _ = sender.send(step),
            _ => {}
        }
    }
}

impl Effects<Arc<Named>, Group> for World {
    fn days(&self) -> (NaiveDate, NaiveDate) {
        let now = self.now.naive_utc();
        (now.date(), now.checked_add_signed(EVE).unwrap_or(now).date())
    }

    fn name_stream(&mut self, day: NaiveDate) -> Arc<Named> {
        let begins = self.now.max(day.and_time(NaiveTime::MIN).and_utc());
        let (stream, secret) = Stream::new(&self.settings.origin.gateway, begins)
            .expect("the system has a source of randomness");
        let endorse = |gateway| {
            wire::json(
                &vouchers::endorse(gateway, &[stream.clone()].into()).expect("this key signs our handshakes"),
            )
        };
        let endorsement = self.settings.identity.as_ref().map(endorse).unwrap_or_default();
        Arc::new(Named {
            id: self.new_id(),
            first_decision: DecisionId::new(&stream, 0),
            stream,
            secret,
            endorsement,
        })
    }

    fn send(&mut self, line: LineId, number: u64, named: &Arc<Named>, step: Step<&Group>) {
        let of = |kind| mirror::Step { stream: named.id, kind: Some(kind) };
        let kind = match step {
            Step::Group(group) => {
                let (unix_us, mut pieces) = (self.now.timestamp_micros(), group.pieces().peekable());
                while let Some((rows, decisions)) = pieces.next() {
                    // Only the last piece completes the step.
                    let number = number - u64::from(pieces.peek().is_some());
                    self.push(line, (number, of(Kind::Group(mirror::Group { unix_us, rows, decisions }))));
                }
                return;
            }
            Step::Begin(seat) => {
                let Origin { gateway, members } = self.settings.origin.clone();
                Kind::Begin(mirror::Begin {
                    stream: named.stream.to_string(),
                    gateway,
                    members,
                    secret: Bytes::copy_from_slice(named.secret.expose()),
                    seat: seat.number,
                    seats: seat.of.seats,
                    far_seats: seat.of.far,
                    store_stands_in: seat.of.store_stands_in,
                    endorsement: named.endorsement.clone(),
                })
            }
            Step::Confirm => Kind::Confirm(true),
            Step::Rotate => Kind::Rotate(true),
            Step::Release => Kind::Release(true),
            Step::Close => Kind::Close(true),
        };
        self.push(line, (number, of(kind)));
    }

    fn hang_up(&mut self, line: LineId, is_behind: bool) {
        self.own_disk.take_if(|own| own.0 == line);
        if let Some(queue) = self.mirrors.get_mut(&line) {
            queue.has_ended = true;
            if is_behind {
                queue.dropped.cancel();
            }
        }
    }

    fn settle(&mut self, group: Group, place: Option<(&Arc<Named>, u64)>) {
        self.settled.push((group, place.map(|(named, first)| named.first_decision.after(first))));
    }

    fn progress(&mut self, named: &Arc<Named>, logged: u64, ended: bool) {
        let stream = &named.stream;
        self.unreleased.forget(named, if ended { u64::MAX } else { logged });
        if let Some(open) = self.progress.last_mut().filter(|last| !last.ended) {
            return (open.logged, open.ended) = (logged, ended);
        }
        if self.progress.len() == MAX_ENDED_STREAMS {
            self.progress.remove(0);
        }
        self.progress.push(Progress { stream: stream.clone(), logged, ended });
        self.latest.iter().for_each(|latest| _ = latest.send_replace(Some(stream.clone())));
    }

    fn retain(&mut self, named: &Arc<Named>, number: u64, first: u64, Group { rows, bytes, .. }: &Group) {
        let (named, unix_us) = (named.clone(), self.now.timestamp_micros());
        self.unreleased.retain(Retained {
            named,
            number,
            first,
            unix_us,
            rows: *rows,
            decisions: bytes.clone(),
        });
    }

    fn ask_store(&mut self, number: u64) {
        self.unreleased.want(number);
    }

    fn store_stood_in(&mut self, rows: u32) {
        self.settings.counts.on_one_site.inc_by(rows.into());
        self.last_on_one_site = Some(Instant::now());
    }
}

impl Queue {
    fn is_due(&self) -> bool {
        self.has_ended || !self.steps.is_empty()
    }

    fn take_entry(&mut self) -> Option<Entry> {
        let (mut entry, mut bytes) = (Entry::default(), 0);
        while let Some(step) = self.steps.pop_front_if(|step| bytes == 0 || bytes + size(step) <= ENTRY_BYTES)
        {
            bytes += size(&step);
            entry.number = step.0;
            entry.steps.push(step.1);
        }
        (bytes > 0).then_some(entry)
    }
}

impl futures::Stream for Entries {
    type Item = Entry;

    fn poll_next(self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Entry>> {
        let mut state = self.0.0.lock();
        let Some(queue) = state.world.mirrors.get_mut(&self.1) else { return Poll::Ready(None) };
        if queue.is_due() {
            return Poll::Ready(queue.take_entry());
        }
        queue.waker = Some(context.waker().clone());
        Poll::Pending
    }
}

impl Drop for Registered<'_> {
    fn drop(&mut self) {
        let queue = self.0.run(|sequencer, world| {
            sequencer.lose_line(self.1, world);
            world.mirrors.remove(&self.1)
        });
        queue.and_then(|queue| queue.waker).into_iter().for_each(Waker::wake);
    }
}

/// No less than the step takes in a message, but for a beginning's names and endorsement.
fn size((_, step): &Numbered) -> usize {
    40 + if let Some(Kind::Group(group)) = &step.kind { group.decisions.len() } else { 0 }
}
