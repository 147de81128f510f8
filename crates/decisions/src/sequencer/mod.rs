//! When a stream begins and ends, and when an answer may leave. This is a state machine with no disks, sockets or
//! clocks. It has a *line* to each node that can hold a copy, and the gateway's own disk is a line like any other.
//!
//! - A stream is begun on every line. Once all have synced that, it is confirmed on every line, and once all have
//!   synced that, it takes over from the stream before. So a copy that was confirmed knows that all the others can
//!   speak of the stream, and one that was not knows that it is empty. [`crate::closing`] rests on both.
//! - A group goes to all of the stream's copies at once, and is released when [enough](Copies::suffice) have it.
//! - A line that comes or goes calls for another stream, so nothing ever has to catch up.
//! - A disk has one seat, however many lines lead to it. The others wait until that one has gone.
//! - On two sites, the store stands in for a site that is late or has no seat. It is given what two disks have, and
//!   only then do those answers leave. A late site is still sent everything, so it is of use as soon as it catches up.

#[cfg(test)]
mod model;

use std::{collections::VecDeque, time::Duration};

use chrono::NaiveDate;

use crate::{
    closing::{Copies, Seat},
    disk::DiskName,
};

/// While no stream serves, a beginning waits this long for its slowest copy, and is then made again without it.
const HURRY: Duration = Duration::from_millis(100);
/// A site is late while each of its lines has owed a step for this long. That is over a round trip to the other site,
/// and leaves the store most of an answer's deadline.
const SITE_PATIENCE: Duration = Duration::from_millis(60);
/// For this long after the last stream has ended, groups wait for another.
const STREAM_PATIENCE: Duration = Duration::from_secs(2);
/// A segment with this many is finished early, which bounds the memory that converting it takes.
const FULL_SEGMENT_ROWS: u64 = 1 << 18;
/// While this much has been sent and not released, further groups wait. So slow copies slow the gateway down.
const MAX_FLYING_BYTES: u64 = 16 << 20;
/// While this much waits, further groups are refused.
const MAX_WAITING_BYTES: u64 = 64 << 20;
/// A line is dropped once it lacks this much of what has been released.
const MAX_LAG_BYTES: u64 = 64 << 20;

pub type LineId = u64;

/// All that the sequencer does to the world. `S` names a stream, and `G` is a group of decisions.
pub trait Effects<S, G> {
    /// The day in UTC, and the day that it will be in a moment.
    fn days(&self) -> (NaiveDate, NaiveDate);
    fn name_stream(&mut self, day: NaiveDate) -> S;
    fn send(&mut self, line: LineId, number: u64, stream: &S, step: Step<&G>);
    /// The line is sent nothing more. If it `is_behind`, what it has yet to be sent is thrown away.
    fn hang_up(&mut self, line: LineId, is_behind: bool);
    /// Gives the group its stream and first sequence number, or refuses it.
    fn settle(&mut self, group: G, place: Option<(&S, u64)>);
    /// The stream has released so many decisions. Once it has `ended` that is final, and only then is the next named.
    fn progress(&mut self, stream: &S, released: u64, ended: bool);
    /// The store may be asked for this group, which was sent as that step, until the stream has released it or ended.
    fn retain(&mut self, stream: &S, number: u64, first: u64, group: &G);
    /// The store should get the retained groups up to this step, and [`Sequencer::stored`] should then be called.
    fn ask_store(&mut self, number: u64);
    /// So many decisions are being released on the strength of that.
    fn store_stood_in(&mut self, rows: u32);
}

/// `mirror.proto` says what each means.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Step<G> {
    Begin(Seat),
    Confirm,
    Group(G),
    Rotate,
    Release,
    Close,
}

/// Where a line leads. Seats are given in this order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Place {
    OwnDisk,
    SameSite,
    OtherSite,
}

#[derive(Clone, Hash)]
pub struct Sequencer<S, G> {
    timeout: Duration,
    file_every: Duration,
    /// The gateway is on one of two sites.
    has_site: bool,
    /// The store has the groups up to this step, of those that have yet to be released.
    stored: u64,
    /// Somebody is waiting for the open segment's file.
    is_hurried: bool,
    /// The sum of the ticks.
    now: Duration,
    lines: Lines,
    /// Oldest first. Only the last may be serving, and the others have groups in flight.
    streams: VecDeque<Stream<S, G>>,
    next: Option<Beginning<S, G>>,
    waiting: Groups<G>,
    /// While no stream serves, groups are refused from this time on.
    patient_until: Duration,
}

#[derive(Clone, Default, Hash)]
struct Lines {
    /// In the order of their places.
    all: Vec<Line>,
    /// The number of the last step that was sent.
    sent: u64,
}

#[derive(Clone, Hash)]
struct Line {
    id: LineId,
    place: Place,
    disk: DiskName,
    /// The bytes that the log may yet take of that, as of its last sync.
    room: u64,
    is_leaving: bool,
    /// The number, time and bytes of each step that it has yet to sync.
    owed: VecDeque<(u64, Duration, u64)>,
    owed_bytes: u64,
}

#[derive(Clone, Hash)]
struct Stream<S, G> {
    name: S,
    day: NaiveDate,
    copies: Copies,
    /// For each seat, its line and the last step that it has synced. That still counts once the line has gone.
    seats: Vec<(LineId, u64)>,
    is_serving: bool,
    flying: Groups<G>,
    /// How many decisions have been sent, and how many released.
    sent: u64,
    released: u64,
    /// The first sequence number of the open segment, and when that began.
    segment: (u64, Duration),
    /// The copies are holding back the segment before it.
    owes_release: bool,
}

#[derive(Clone, Hash)]
struct Beginning<S, G> {
    stream: Stream<S, G>,
    /// The step that every copy must sync, and when it was sent.
    awaited: (u64, Duration),
    is_confirmed: bool,
}

#[derive(Clone, Hash)]
struct Groups<G> {
    all: VecDeque<Pending<G>>,
    bytes: u64,
}

#[derive(Clone, Hash)]
struct Pending<G> {
    /// It is gone once it has been refused for taking too long.
    group: Option<G>,
    rows: u32,
    bytes: u64,
    since: Duration,
    /// That of its step, once it has been sent.
    number: u64,
}

impl<S, G> Sequencer<S, G> {
    pub fn new(timeout: Duration, file_every: Duration, has_site: bool) -> Self {
        let (now, lines, streams, next, patient_until) = Default::default();
        Self {
            timeout,
            file_every,
            has_site,
            stored: 0,
            is_hurried: false,
            now,
            lines,
            streams,
            next,
            waiting: Groups::new(),
            patient_until,
        }
    }

    /// The open segment ends at the next tick, if it has any decisions.
    pub fn finish_segment(&mut self) {
        self.is_hurried = self.serving().is_some_and(|stream| stream.sent > stream.segment.0);
    }

    pub fn is_serving(&self) -> bool {
        self.serving().is_some()
    }

    /// Whether a stream serves, or one is being begun that groups can wait for.
    pub fn has_prospects(&self) -> bool {
        self.is_serving() || self.next.is_some()
    }

    /// The places of the lines that hold the stream which is serving.
    pub fn holders(&self) -> impl Iterator<Item = Place> {
        let holds = |line: &&Line| self.serving().is_some_and(|stream| stream.has(line.id));
        self.lines.all.iter().filter(holds).map(|line| line.place)
    }

    /// Whether a stream serves, and its answers wait for the store, since the disks that keep up are on one site.
    pub fn is_on_one_site(&self) -> bool {
        self.has_site
            && self.serving().is_some_and(|it| !it.copies.suffice(self.lines.prompt(it, self.now), false))
    }

    /// Whether a group has been refused for want of a copy off the site, and still has none.
    pub fn is_cut_off(&self) -> bool {
        self.streams.front().is_some_and(Stream::is_cut_off)
    }

    /// Whether the lines with this much room could release answers by themselves, or no stream serves.
    pub fn has_room(&self, bytes: u64) -> bool {
        self.serving().is_none_or(|stream| {
            let needs_the_store = stream.copies.need_the_store(self.lines.staying(stream));
            stream.copies.suffice(self.lines.seats_where(stream, |line| line.room >= bytes), needs_the_store)
        })
    }

    pub fn note_room(&mut self, id: LineId, room: u64) {
        self.lines.all.iter_mut().filter(|line| line.id == id).for_each(|line| line.room = room);
    }

    pub fn append(&mut self, group: G, rows: u32, bytes: u64, effects: &mut impl Effects<S, G>) {
        if self.waiting.bytes >= MAX_WAITING_BYTES || self.is_cut_off() {
            return effects.settle(group, None);
        }
        self.waiting.push(Pending { group: Some(group), rows, bytes, since: self.now, number: 0 });
        self.advance(effects);
    }

    /// No `id` may be used twice.
    pub fn add_line(&mut self, id: LineId, place: Place, disk: DiskName, effects: &mut impl Effects<S, G>) {
        if self.lines.all.len() == Copies::MAX_SEATS as usize {
            return effects.hang_up(id, false);
        }
        self.lines.all.push(Line {
            id,
            place,
            disk,
            room: u64::MAX,
            is_leaving: false,
            owed: VecDeque::new(),
            owed_bytes: 0,
        });
        self.lines.all.sort_by_key(|line| line.place);
        self.advance(effects);
    }

    pub fn synced(&mut self, id: LineId, number: u64, effects: &mut impl Effects<S, G>) {
        let number = number.min(self.lines.sent);
        if let Some(line) = self.lines.all.iter_mut().find(|line| line.id == id) {
            while let Some(&(_, _, bytes)) = line.owed.front().filter(|owed| owed.0 <= number) {
                line.owed_bytes -= bytes;
                line.owed.pop_front();
            }
        }
        let streams = self.streams.iter_mut().chain(self.next.as_mut().map(|next| &mut next.stream));
        for (_, synced) in streams.flat_map(|stream| &mut stream.seats).filter(|seat| seat.0 == id) {
            *synced = number.max(*synced);
        }
        self.advance(effects);
    }

    /// The store has what it was [asked](Effects::ask_store) for under this number.
    pub fn stored(&mut self, number: u64, effects: &mut impl Effects<S, G>) {
        self.stored = number.max(self.stored);
        self.advance(effects);
    }

    /// The line will be hung up once it has synced the end of its streams.
    pub fn let_go(&mut self, id: LineId, effects: &mut impl Effects<S, G>) {
        self.lines.all.iter_mut().for_each(|line| line.is_leaving |= line.id == id);
        self.advance(effects);
    }

    pub fn lose_line(&mut self, id: LineId, effects: &mut impl Effects<S, G>) {
        let is_own = self.lines.all.extract_if(.., |line| line.id == id).any(|it| it.place == Place::OwnDisk);
        self.advance(effects);
        // A mirror is often only restarting, but a disk that has failed is not about to mend.
        if is_own {
            self.lose_patience(effects);
        }
    }

    /// Lets every line go. Later groups are refused, unless lines are added.
    pub fn close(&mut self, effects: &mut impl Effects<S, G>) {
        self.lines.all.iter_mut().for_each(|line| line.is_leaving = true);
        self.advance(effects);
        self.lose_patience(effects);
    }

    pub fn tick(&mut self, elapsed: Duration, effects: &mut impl Effects<S, G>) {
        self.now += elapsed;
        let (now, timeout) = (self.now, self.timeout);
        let is_late = |since| now - since >= timeout;
        let mut has_timed_out = false;
        for groups in self.streams.iter_mut().map(|stream| &mut stream.flying).chain([&mut self.waiting]) {
            let late = groups.all.iter_mut().take_while(|pending| is_late(pending.since));
            for group in late.filter_map(|pending| pending.group.take()) {
                effects.settle(group, None);
                has_timed_out = true;
            }
        }
        self.lines.drop_those(|line| line.owed.front().is_some_and(|owed| is_late(owed.1)), effects);
        self.advance(effects);
        if has_timed_out {
            self.lose_patience(effects);
        }
    }

    fn lose_patience(&mut self, effects: &mut impl Effects<S, G>) {
        self.patient_until = Duration::ZERO;
        self.send_waiting(effects);
    }

    fn serving(&self) -> Option<&Stream<S, G>> {
        self.streams.back().filter(|stream| stream.is_serving)
    }

    fn advance(&mut self, effects: &mut impl Effects<S, G>) {
        let flying: u64 = self.streams.iter().map(|stream| stream.flying.bytes).sum();
        self.lines.drop_those(|line| line.owed_bytes > flying + MAX_LAG_BYTES, effects);
        let (today, soon) = effects.days();
        let can_go_on = |it: &Stream<S, G>| it.day == today && self.lines.staying(it).count_ones() >= 2;
        if self.serving().is_some_and(|stream| !can_go_on(stream)) {
            self.end_serving(effects);
            self.patient_until = self.now + STREAM_PATIENCE;
        }
        self.advance_beginning(today, soon, effects);
        self.begin_if_called_for(today, soon, effects);
        while let Some(oldest) = self.streams.front_mut() {
            oldest.release(&self.lines, self.stored, effects);
            oldest.ask_store_if_needed(&self.lines, self.now, effects);
            let has_ended = !oldest.is_serving && oldest.flying.all.is_empty();
            effects.progress(&oldest.name, oldest.released, has_ended);
            if !has_ended {
                break;
            }
            self.streams.pop_front();
        }
        self.send_waiting(effects);

        let serving = self.streams.back().filter(|stream| stream.is_serving);
        let is_done = |line: &mut Line| {
            line.is_leaving && line.owed.is_empty() && serving.is_none_or(|stream| !stream.has(line.id))
        };
        self.lines.all.extract_if(.., is_done).for_each(|line| effects.hang_up(line.id, false));
    }

    fn end_serving(&mut self, effects: &mut impl Effects<S, G>) {
        if let Some(stream) = self.streams.back_mut().filter(|stream| stream.is_serving) {
            stream.is_serving = false;
            self.lines.send(stream, Step::Close, (self.now, 0), effects);
        }
    }

    fn advance_beginning(&mut self, today: NaiveDate, soon: NaiveDate, effects: &mut impl Effects<S, G>) {
        let Some(mut next) = self.next.take() else { return };
        let (stream, (awaited, since)) = (&next.stream, next.awaited);
        let (all, done) = (stream.copies.all(), stream.holders_of(awaited));
        let is_wanted = stream.day == today || (stream.day == soon && self.is_serving());
        if !is_wanted || self.lines.staying(stream) != all {
            self.lines.send(stream, Step::Close, (self.now, 0), effects);
        } else if done == all && !next.is_confirmed {
            next.awaited = (self.lines.send(stream, Step::Confirm, (self.now, 0), effects), self.now);
            self.next = Some(Beginning { is_confirmed: true, ..next });
        } else if done == all && stream.day == today {
            self.end_serving(effects);
            self.streams.push_back(Stream { is_serving: true, segment: (0, self.now), ..next.stream });
        } else if !self.is_serving() && self.now - since >= HURRY && done.count_ones() >= 2 {
            self.lines.send(stream, Step::Close, (self.now, 0), effects);
            let is_prompt = |id| stream.seats.iter().any(|&(line, synced)| line == id && synced >= awaited);
            self.begin(today, |line| is_prompt(line.id), effects);
        } else {
            self.next = Some(next);
        }
    }

    /// The next day's stream is made ready just before midnight, so that no answer waits for it.
    fn begin_if_called_for(&mut self, today: NaiveDate, soon: NaiveDate, effects: &mut impl Effects<S, G>) {
        let is_as_wanted = |stream: &Stream<S, G>| {
            stream.day == soon
                && self.lines.staying(stream) == stream.copies.all()
                && self.lines.one_to_each_disk().all(|line| stream.has(line.id))
        };
        if self.next.is_none() && !self.serving().is_some_and(is_as_wanted) {
            self.begin(if self.is_serving() { soon } else { today }, |_| true, effects);
        }
    }

    fn begin(&mut self, day: NaiveDate, is_chosen: impl Fn(&Line) -> bool, effects: &mut impl Effects<S, G>) {
        let chosen = || self.lines.one_to_each_disk().filter(|line| is_chosen(line));
        if chosen().count() < 2 {
            return;
        }
        let seats = Vec::from_iter(chosen().map(|line| (line.id, 0)));
        let far = set_of(chosen().map(|line| line.place == Place::OtherSite));
        let has_one_site = far.count_ones() as usize == seats.len();
        let stream = Stream {
            name: effects.name_stream(day),
            day,
            copies: Copies {
                seats: seats.len() as u32,
                far: if has_one_site { 0 } else { far },
                store_stands_in: self.has_site,
            },
            seats,
            is_serving: false,
            flying: Groups::new(),
            sent: 0,
            released: 0,
            segment: (0, self.now),
            owes_release: false,
        };
        let step = |number| Step::Begin(Seat { number, of: stream.copies });
        let awaited = (self.lines.send_each(&stream, step, (self.now, 0), effects), self.now);
        self.next = Some(Beginning { stream, awaited, is_confirmed: false });
    }

    fn send_waiting(&mut self, effects: &mut impl Effects<S, G>) {
        let Some(stream) = self.streams.back_mut().filter(|stream| stream.is_serving) else {
            while self.now >= self.patient_until
                && let Some(pending) = self.waiting.pop()
            {
                pending.group.into_iter().for_each(|group| effects.settle(group, None));
            }
            return;
        };
        loop {
            if stream.owes_release && stream.released >= stream.segment.0 {
                stream.owes_release = false;
                self.lines.send(stream, Step::Release, (self.now, 0), effects);
            }
            let (rows, age) = (stream.sent - stream.segment.0, self.now - stream.segment.1);
            let is_due = rows >= FULL_SEGMENT_ROWS || age >= self.file_every || self.is_hurried;
            if !stream.owes_release && rows > 0 && is_due {
                self.is_hurried = false;
                self.lines.send(stream, Step::Rotate, (self.now, 0), effects);
                (stream.segment, stream.owes_release) = ((stream.sent, self.now), true);
                continue;
            }
            let has_room = stream.flying.bytes < MAX_FLYING_BYTES;
            let Some(pending) = has_room.then(|| self.waiting.pop()).flatten() else { return };
            if let Some(group) = &pending.group {
                let number = self.lines.send(stream, Step::Group(group), (self.now, pending.bytes), effects);
                if self.has_site {
                    effects.retain(&stream.name, number, stream.sent, group);
                }
                stream.sent += u64::from(pending.rows);
                stream.flying.push(Pending { number, ..pending });
            }
        }
    }
}

impl Lines {
    /// The lines that may be given seats.
    fn one_to_each_disk(&self) -> impl Iterator<Item = &Line> {
        let staying = || self.all.iter().filter(|line| !line.is_leaving);
        staying()
            .filter(move |line| staying().find(|it| it.disk == line.disk).is_some_and(|it| it.id == line.id))
    }

    /// The seats whose lines are there, and are not late.
    fn prompt<S, G>(&self, stream: &Stream<S, G>, now: Duration) -> u32 {
        self.seats_where(stream, |line| line.owed.front().is_none_or(|owed| now - owed.1 < SITE_PATIENCE))
    }

    /// The seats whose lines are there, and are not leaving.
    fn staying<S, G>(&self, stream: &Stream<S, G>) -> u32 {
        self.seats_where(stream, |line| !line.is_leaving)
    }

    fn seats_where<S, G>(&self, stream: &Stream<S, G>, holds: impl Fn(&Line) -> bool) -> u32 {
        set_of(stream.seats.iter().map(|seat| self.all.iter().any(|line| line.id == seat.0 && holds(line))))
    }

    /// Returns the step's number.
    fn send<S, G>(
        &mut self,
        stream: &Stream<S, G>,
        step: Step<&G>,
        time_and_bytes: (Duration, u64),
        effects: &mut impl Effects<S, G>,
    ) -> u64 {
        self.send_each(stream, |_| step, time_and_bytes, effects)
    }

    fn send_each<'a, S, G: 'a>(
        &mut self,
        stream: &Stream<S, G>,
        step_for: impl Fn(u32) -> Step<&'a G>,
        (now, bytes): (Duration, u64),
        effects: &mut impl Effects<S, G>,
    ) -> u64 {
        self.sent += 1;
        for (seat, &(id, _)) in (0..).zip(&stream.seats) {
            if let Some(line) = self.all.iter_mut().find(|line| line.id == id) {
                line.owed.push_back((self.sent, now, bytes));
                line.owed_bytes += bytes;
                effects.send(id, self.sent, &stream.name, step_for(seat));
            }
        }
        self.sent
    }

    fn drop_those<S, G>(&mut self, is_behind: impl Fn(&Line) -> bool, effects: &mut impl Effects<S, G>) {
        for line in self.all.extract_if(.., |line| is_behind(line)) {
            effects.hang_up(line.id, true);
        }
    }
}

impl<S, G> Stream<S, G> {
    fn has(&self, line: LineId) -> bool {
        self.seats.iter().any(|seat| seat.0 == line)
    }

    fn holders_of(&self, number: u64) -> u32 {
        set_of(self.seats.iter().map(|&(_, synced)| synced >= number))
    }

    fn is_cut_off(&self) -> bool {
        let lacks_the_store = |it: &Pending<G>| self.copies.need_the_store(self.holders_of(it.number));
        self.flying.all.front().is_some_and(|oldest| oldest.group.is_none() && lacks_the_store(oldest))
    }

    /// The store is given only what two disks have, so that it is never ahead of the copies that say where a stream ended.
    fn ask_store_if_needed(&self, lines: &Lines, now: Duration, effects: &mut impl Effects<S, G>) {
        if self.copies.store_stands_in && !self.copies.suffice(lines.prompt(self, now), false) {
            let on_two_disks =
                self.flying.all.partition_point(|it| self.copies.suffice(self.holders_of(it.number), true));
            if let Some(last) = self.flying.all.range(..on_two_disks).next_back() {
                effects.ask_store(last.number);
            }
        }
    }

    /// Settles the groups that enough copies have, and those that they can no longer come to have. A refused group
    /// is not logged again in another stream, since one copy may have it, and it would then be there twice.
    fn release(&mut self, lines: &Lines, stored: u64, effects: &mut impl Effects<S, G>) {
        let mut has_given_up = false;
        while let Some(oldest) = self.flying.all.front() {
            let holders = self.holders_of(oldest.number);
            let is_durable = !has_given_up && self.copies.suffice(holders, oldest.number <= stored);
            if !is_durable {
                let possible = holders | lines.seats_where(self, |_| true);
                // The next stream may have a site that this one lacks, and must not wait for the store behind it.
                has_given_up |=
                    !self.copies.suffice(possible, true) || (!self.is_serving && self.is_cut_off());
                if !has_given_up {
                    break;
                }
            }
            let Some(Pending { group, rows, .. }) = self.flying.pop() else { break };
            if let Some(group) = group {
                effects.settle(group, is_durable.then_some((&self.name, self.released)));
            }
            if is_durable {
                if self.copies.need_the_store(holders) {
                    effects.store_stood_in(rows);
                }
                self.released += u64::from(rows);
            }
        }
    }
}

impl<G> Groups<G> {
    fn new() -> Self {
        Self { all: VecDeque::new(), bytes: 0 }
    }

    fn push(&mut self, pending: Pending<G>) {
        self.bytes += pending.bytes;
        self.all.push_back(pending);
    }

    fn pop(&mut self) -> Option<Pending<G>> {
        self.all.pop_front().inspect(|pending| self.bytes -= pending.bytes)
    }
}

fn set_of(seats: impl Iterator<Item = bool>) -> u32 {
    seats.enumerate().fold(0, |set, (seat, is_in)| set | u32::from(is_in) << seat)
}
