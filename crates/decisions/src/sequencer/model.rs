//! A model check of [`Sequencer`], [`Closing`] and [`Chain`], as they are shipped.
//!
//! It visits every order of a few groups, syncs and mishaps. In each state the gateway then crashes, each copy has
//! synced any number of steps that it had yet to report, and each disk meets every [`Fate`].

use std::{
    collections::{BTreeSet, HashSet},
    hash::{DefaultHasher, Hash, Hasher},
};

use charter::Digest;

use super::*;
use crate::{
    closing::{Closing, Standing, Testimony},
    gaps::{Chain, Coverage},
    segment::End,
};

const TIMEOUT: Duration = Duration::from_secs(1);
const ONE_SITE: [(Place, DiskName); 3] = [(Place::OwnDisk, 0), (Place::SameSite, 1), (Place::SameSite, 2)];
const TWO_ADDRESSES: [(Place, DiskName); 3] =
    [(Place::OwnDisk, 0), (Place::SameSite, 1), (Place::SameSite, 1)];
const TWO_SITES: [(Place, DiskName); 3] = [(Place::OwnDisk, 0), (Place::SameSite, 1), (Place::OtherSite, 2)];

/// Each changes what surrounds the shipped logic, so that it acts as a mistake in it would.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Flaw {
    ReportsBeforeSyncing,
    OneCopyReleases,
    BeginningNeedsOnlyTwo,
    ConfirmationNeedsOnlyTwo,
    UnconfirmedCopyIsSilent,
    BackupVouches,
    EmptyDiskVouches,
    OneCopyCloses,
    ShipsBeforeRelease,
    TornCopyIsSilent,
    StoreReportsBeforeTaking,
    StoreHasNoSayInTheEnd,
    EachLineIsADisk,
}

#[derive(Debug, PartialEq)]
enum Broken {
    /// One disk, or one site, took a released decision with it.
    Loss,
    /// The check passes, though the store lacks a released decision.
    SilentLoss,
    /// The check fails, though only one disk, or one site, was harmed.
    FalseGap,
    /// Two disks and the store have all that they were sent, and yet nothing serves, a group waits, or a site is unused.
    Stuck,
}

#[derive(Clone, Copy, PartialEq)]
enum Fate {
    Intact,
    /// It comes back empty, or never.
    Lost,
    Torn,
    /// Its files come back as they were after so many steps.
    Backup(usize),
    /// So do its blocks, which no node can tell from a crash.
    Image(usize),
}

#[derive(Clone, Hash)]
struct State {
    sequencer: Sequencer<usize, ()>,
    world: World,
    /// Those that have yet to join.
    absent: Vec<(Place, DiskName)>,
    groups_left: u8,
    mishaps_left: u8,
    stalls_left: u8,
}

#[derive(Clone, Default, Hash)]
struct World {
    /// Day, the eve, and the next day.
    hour: u64,
    /// One of the places is on another site.
    has_site: bool,
    streams: Vec<Written>,
    unsettled: u8,
    /// The true disk of each line.
    disks: Vec<DiskName>,
    /// The step, stream and sequence number of each group that the store may be asked for.
    retained: Vec<(u64, usize, u64)>,
    /// The last step that the store has been asked for, and the last that it has answered for.
    asked: u64,
    answered: u64,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Written {
    /// As in [`World`], whatever the sequencer tells the copies.
    has_site: bool,
    copies: Vec<Copy>,
    released: u64,
    is_announced: bool,
    /// The decisions that the store has been asked to take as spares, and those that it has certainly taken.
    asked: BTreeSet<u64>,
    spared: BTreeSet<u64>,
}

#[derive(Clone, PartialEq, Eq, Hash)]
struct Copy {
    line: LineId,
    disk: DiskName,
    seat: Seat,
    steps: Vec<(u64, Step<()>)>,
    /// It has certainly synced so many.
    synced: usize,
}

/// What the store gets from one copy.
#[derive(Clone, Copy)]
struct Remains {
    fate: Fate,
    stored: u64,
    closing: Option<Closing>,
}

impl Effects<usize, ()> for World {
    fn days(&self) -> (NaiveDate, NaiveDate) {
        let day = |hour: u64| NaiveDate::default() + chrono::Days::new(hour / 2);
        (day(self.hour), day(self.hour + 1))
    }

    fn name_stream(&mut self, _: NaiveDate) -> usize {
        self.streams.push(Written { has_site: self.has_site, ..Written::default() });
        self.streams.len() - 1
    }

    fn send(&mut self, line: LineId, number: u64, &stream: &usize, step: Step<&()>) {
        let copies = &mut self.streams[stream].copies;
        let step = match step {
            Step::Begin(seat) => {
                copies.push(Copy {
                    line,
                    disk: self.disks[line as usize],
                    seat,
                    steps: Vec::new(),
                    synced: 0,
                });
                Step::Begin(seat)
            }
            Step::Confirm => Step::Confirm,
            Step::Group(()) => Step::Group(()),
            Step::Rotate => Step::Rotate,
            Step::Release => Step::Release,
            Step::Close => Step::Close,
        };
        copies.iter_mut().find(|copy| copy.line == line).unwrap().steps.push((number, step));
    }

    fn hang_up(&mut self, _: LineId, _: bool) {}

    fn settle(&mut self, (): (), place: Option<(&usize, u64)>) {
        self.unsettled -= 1;
        if let Some((&stream, first)) = place {
            assert_eq!(first, self.streams[stream].released);
            self.streams[stream].released += 1;
        }
    }

    fn progress(&mut self, &stream: &usize, released: u64, ended: bool) {
        assert!(released >= self.streams[stream].released);
        (self.streams[stream].released, self.streams[stream].is_announced) = (released, true);
        self.retained.retain(|&(_, its, sequence)| its != stream || !(ended || sequence < released));
    }

    fn retain(&mut self, &stream: &usize, number: u64, first: u64, (): &()) {
        self.retained.push((number, stream, first));
    }

    fn ask_store(&mut self, number: u64) {
        self.asked = number.max(self.asked);
        for &(_, stream, sequence) in self.retained.iter().filter(|it| it.0 <= number) {
            self.streams[stream].asked.insert(sequence);
        }
    }

    fn store_stood_in(&mut self, _: u32) {}
}

impl State {
    fn new(places: &[(Place, DiskName)], groups_left: u8, mishaps_left: u8) -> Self {
        let has_site = places.iter().any(|it| it.0 == Place::OtherSite);
        let sequencer = Sequencer::new(TIMEOUT, Duration::ZERO, has_site);
        let world = World { has_site, ..World::default() };
        Self { sequencer, world, absent: places.into(), groups_left, mishaps_left, stalls_left: 0 }
    }

    /// A stream of one segment serves two sites, and nothing befalls it but stalls. That leaves room for more groups.
    fn stalling(groups_left: u8, stalls_left: u8) -> Self {
        let calm = std::iter::successors(Some(Self::new(&TWO_SITES, 0, 0)), |it| it.successors(None).pop());
        let mut serving = calm.last().unwrap();
        serving.sequencer.file_every = Duration::MAX;
        Self { groups_left, stalls_left, ..serving }
    }

    fn successors(&self, flaw: Option<Flaw>) -> Vec<Self> {
        let mut all = Vec::new();
        let mut add = |is_mishap: bool, change: &dyn Fn(&mut Self)| {
            if let Some(mishaps_left) = self.mishaps_left.checked_sub(is_mishap.into()) {
                all.push(Self { mishaps_left, ..self.clone() });
                change(all.last_mut().unwrap());
            }
        };
        if self.groups_left > 0 {
            add(false, &|it| {
                (it.groups_left, it.world.unsettled) = (it.groups_left - 1, it.world.unsettled + 1);
                it.sequencer.append((), 1, 1, &mut it.world);
            });
        }
        if !self.absent.is_empty() {
            add(false, &|it| {
                let (line, (place, disk)) = (it.world.disks.len() as LineId, it.absent.remove(0));
                it.world.disks.push(disk);
                let name = if flaw == Some(Flaw::EachLineIsADisk) { line } else { disk };
                it.sequencer.add_line(line, place, name, &mut it.world);
            });
        }
        if self.world.asked > self.world.answered {
            add(false, &|it| {
                if flaw != Some(Flaw::StoreReportsBeforeTaking) {
                    it.world.streams.iter_mut().for_each(|stream| stream.spared = stream.asked.clone());
                }
                it.world.answered = it.world.asked;
                it.sequencer.stored(it.world.answered, &mut it.world);
            });
        }
        for line in &self.sequencer.lines.all {
            if let Some(&(number, ..)) = line.owed.front() {
                add(false, &|it| it.sync(line.id, number, flaw));
            }
            add(true, &|it| it.sequencer.let_go(line.id, &mut it.world));
            add(true, &|it| {
                it.absent.push((line.place, line.disk));
                it.sequencer.lose_line(line.id, &mut it.world);
            });
        }
        for (elapsed, hours) in [(HURRY, 0), (TIMEOUT, 0), (Duration::ZERO, 1), (Duration::ZERO, 2)] {
            // The eve leads to midnight with no further mishap.
            add(self.world.hour % 2 + hours != 2 || hours == 2, &|it| {
                it.world.hour += hours;
                it.sequencer.tick(elapsed, &mut it.world);
            });
        }
        add(true, &|it| it.sequencer.close(&mut it.world));
        if self.stalls_left > 0 {
            add(false, &|it| {
                it.stalls_left -= 1;
                it.sequencer.tick(SITE_PATIENCE, &mut it.world);
            });
        }
        all
    }

    fn sync(&mut self, line: LineId, number: u64, flaw: Option<Flaw>) {
        let has_it = |copy: &Copy| copy.steps.iter().position(|step| step.0 == number);
        let stream = self.world.streams.iter_mut().find(|it| it.copies.iter().any(|it| has_it(it).is_some()));
        let copies = &mut stream.unwrap().copies;
        let own = copies.iter_mut().find(|copy| copy.line == line).unwrap();
        let at = has_it(own).unwrap();
        own.synced = at + 1;
        let enough = match (flaw, own.steps[at].1) {
            (Some(Flaw::OneCopyReleases), Step::Group(())) => 1,
            (Some(Flaw::BeginningNeedsOnlyTwo), Step::Begin(_)) => 2,
            (Some(Flaw::ConfirmationNeedsOnlyTwo), Step::Confirm) => 2,
            _ => usize::MAX,
        };
        let passes_for_all = copies.iter().filter(|copy| copy.synced > at).count() >= enough;
        let heard = copies.iter().filter(|it| it.line == line || (passes_for_all && it.synced == at));
        for line in Vec::from_iter(heard.map(|copy| copy.line)) {
            self.sequencer.synced(line, number, &mut self.world);
        }
    }

    fn is_stuck(&self) -> bool {
        let lines = &self.sequencer.lines.all;
        let is_at_rest = lines.iter().any(|line| line.disk != lines[0].disk)
            && self.world.asked == self.world.answered
            && lines.iter().all(|line| line.owed.is_empty() && !line.is_leaving);
        let has_two_sites = lines.iter().any(|line| line.place == Place::OtherSite);
        // On the eve, a line that joins waits for the next day's stream.
        let spurns_a_site = has_two_sites && self.sequencer.is_on_one_site() && self.sequencer.next.is_none();
        is_at_rest && (!self.sequencer.is_serving() || self.world.unsettled > 0 || spurns_a_site)
    }
}

impl Copy {
    fn decisions(&self, steps: usize) -> u64 {
        self.steps[..steps].iter().filter(|step| step.1 == Step::Group(())).count() as u64
    }

    fn last(&self, steps: usize, wanted: Step<()>) -> Option<usize> {
        self.steps[..steps].iter().rposition(|step| step.1 == wanted)
    }

    fn all_remains(&self, flaw: Option<Flaw>) -> Vec<Remains> {
        let is_early = flaw == Some(Flaw::ReportsBeforeSyncing) && self.decisions(self.synced) > 0;
        let ships_at = if flaw == Some(Flaw::ShipsBeforeRelease) { Step::Rotate } else { Step::Release };
        let mut all = Vec::new();
        for steps in self.synced - usize::from(is_early)..=self.steps.len() {
            let cut = self.last(steps, ships_at).and_then(|at| self.last(at + 1, Step::Rotate));
            // Only a group is long enough to be torn.
            let torn = self.steps.get(steps).filter(|step| step.1 == Step::Group(())).map(|_| Fate::Torn);
            let older = (0..=steps).flat_map(|steps| [Fate::Backup(steps), Fate::Image(steps)]);
            for fate in [Fate::Intact, Fate::Lost].into_iter().chain(torn).chain(older) {
                let remains = self.remains(steps, fate, flaw);
                let shipped = self.decisions(cut.unwrap_or(0));
                all.extend([remains, Remains { stored: remains.stored.max(shipped), ..remains }]);
            }
        }
        let mut seen = HashSet::new();
        all.retain(|it| {
            seen.insert((std::mem::discriminant(&it.fate), it.stored, format!("{:?}", it.closing)))
        });
        all
    }

    fn remains(&self, steps: usize, fate: Fate, flaw: Option<Flaw>) -> Remains {
        let (steps, end) = match (fate, flaw) {
            (Fate::Intact, _) => (steps, End::Interrupted),
            (Fate::Lost, Some(Flaw::EmptyDiskVouches)) => (steps.min(2), End::Interrupted),
            (Fate::Lost, _) => (0, End::Interrupted),
            (Fate::Torn, _) => (steps, End::Damaged),
            (Fate::Backup(steps), Some(Flaw::BackupVouches)) | (Fate::Image(steps), _) => {
                (steps, End::Interrupted)
            }
            (Fate::Backup(steps), _) => (steps, End::Copied),
        };
        let end = self.last(steps, Step::Close).map_or(end, |_| End::Closed);
        let standing =
            self.last(steps, Step::Confirm).map_or(Standing::Begun, |_| Standing::Confirmed(self.seat));
        let stored = self.decisions(steps);
        let closing = Closing::of(standing, end, stored, None).filter(|_| steps > 0);
        let closing = match flaw {
            Some(Flaw::OneCopyCloses) if end == End::Interrupted => {
                let one_of_two = Testimony::Whole(Seat {
                    number: 0,
                    of: Copies { seats: 2, far: 0, store_stands_in: false },
                });
                closing.map(|it| Closing { copy: it.copy.and(Some(one_of_two)), ..it })
            }
            Some(Flaw::UnconfirmedCopyIsSilent) if standing == Standing::Begun => None,
            Some(Flaw::TornCopyIsSilent) if end == End::Damaged => None,
            _ => closing,
        };
        Remains { fate, stored, closing }
    }
}

impl Written {
    /// Judges every choice of one of each copy's remains, with and without the spares that are on their way.
    fn judge_all(
        &self,
        choices: &[Vec<Remains>],
        chosen: &mut Vec<Remains>,
        flaw: Option<Flaw>,
    ) -> Result<(), Broken> {
        let Some(next) = choices.get(chosen.len()) else {
            let mut all_spares =
                [&self.spared].into_iter().chain(Some(&self.asked).filter(|&it| *it != self.spared));
            return all_spares.try_for_each(|spares| self.judge(chosen, spares, flaw));
        };
        for &remains in next {
            chosen.push(remains);
            self.judge_all(choices, chosen, flaw)?;
            chosen.pop();
        }
        Ok(())
    }

    fn judge(&self, remains: &[Remains], spares: &BTreeSet<u64>, flaw: Option<Flaw>) -> Result<(), Broken> {
        let from_disks = remains.iter().map(|it| it.stored).max().unwrap();
        let stored = (from_disks..).find(|sequence| !spares.contains(sequence)).unwrap();
        let end = spares.last().map_or(stored, |last| stored.max(last + 1));
        let closings = Vec::from_iter(remains.iter().filter_map(|it| it.closing));
        let passes = |logged, is_announced: bool| {
            let (name, mut coverage) = (crate::Stream::whole_day(NaiveDate::MIN), Coverage::default());
            let mut chain = Chain::new(&name, &mut coverage);
            chain.add_intact(0..stored, Digest([0; _]), None);
            spares.range(stored..).for_each(|&sequence| chain.add_spare(sequence..sequence + 1));
            let end = if flaw == Some(Flaw::StoreHasNoSayInTheEnd) { 0 } else { end };
            chain.end(Closing::proven(&closings, logged, end), logged, None);
            coverage.gaps.is_empty() || !(is_announced || end > 0 || !closings.is_empty())
        };
        let (copies, harmed) =
            (self.copies[0].seat.of, set_of(remains.iter().map(|it| it.fate != Fate::Intact)));
        let is_within = |part: u32| harmed & !part == 0;
        let is_one_disk =
            self.copies.iter().any(|one| is_within(set_of(self.copies.iter().map(|it| it.disk == one.disk))));
        let is_one_site = self.has_site && (is_within(copies.far) || is_within(!copies.far));
        // After an image, only the ledger shows a second fault. Otherwise it may know nothing.
        let has_an_image = remains.iter().any(|it| matches!(it.fate, Fate::Image(_)));
        let logged = if has_an_image { self.released } else { 0 };
        // A stream that had no seat on the other site has no copy left there to say where it ended.
        let can_be_closed = is_one_disk || (is_one_site && copies.far != 0);
        if stored < self.released && (is_one_disk || is_one_site) {
            Err(Broken::Loss)
        } else if stored < self.released && passes(logged, has_an_image || harmed == copies.all()) {
            Err(Broken::SilentLoss)
        } else if can_be_closed && !(passes(0, self.is_announced) && passes(self.released, self.is_announced))
        {
            Err(Broken::FalseGap)
        } else {
            Ok(())
        }
    }
}

/// Returns how many states it has visited.
fn explore(first: State, flaw: Option<Flaw>) -> Result<usize, Broken> {
    let (mut unvisited, mut seen, mut judged) = (vec![first], HashSet::new(), HashSet::new());
    while let Some(state) = unvisited.pop() {
        if state.is_stuck() {
            return Err(Broken::Stuck);
        }
        unvisited.extend(state.successors(flaw).into_iter().filter(|next| seen.insert(fingerprint(next))));
        for mut stream in state.world.streams {
            for copy in &mut stream.copies {
                copy.line = 0;
                copy.steps.iter_mut().for_each(|step| step.0 = 0);
            }
            if judged.insert(fingerprint(&stream)) {
                let choices = Vec::from_iter(stream.copies.iter().map(|copy| copy.all_remains(flaw)));
                stream.judge_all(&choices, &mut Vec::new(), flaw)?;
            }
        }
    }
    Ok(seen.len())
}

fn fingerprint(value: &impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}

#[test]
fn no_order_of_mishaps_loses_an_answer_hides_a_loss_or_states_a_false_gap() {
    for (places, groups, mishaps) in
        [(&ONE_SITE[..], 2, 1), (&ONE_SITE[..2], 2, 2), (&TWO_SITES, 1, 1), (&TWO_ADDRESSES, 1, 1)]
    {
        let states = explore(State::new(places, groups, mishaps), None).unwrap();
        println!("{places:?}, {groups} groups, {mishaps} mishaps: {states} states");
    }
}

#[test]
fn every_planted_flaw_is_found() {
    for (flaw, broken) in [
        (Flaw::ReportsBeforeSyncing, Broken::Loss),
        (Flaw::OneCopyReleases, Broken::Loss),
        (Flaw::BeginningNeedsOnlyTwo, Broken::FalseGap),
        (Flaw::ConfirmationNeedsOnlyTwo, Broken::FalseGap),
        (Flaw::UnconfirmedCopyIsSilent, Broken::FalseGap),
        (Flaw::BackupVouches, Broken::SilentLoss),
        (Flaw::EmptyDiskVouches, Broken::SilentLoss),
        (Flaw::OneCopyCloses, Broken::SilentLoss),
        (Flaw::ShipsBeforeRelease, Broken::FalseGap),
        (Flaw::TornCopyIsSilent, Broken::FalseGap),
    ] {
        assert_eq!(explore(State::new(&ONE_SITE, 2, 0), Some(flaw)), Err(broken), "{flaw:?}");
    }
    assert_eq!(explore(State::new(&TWO_ADDRESSES, 1, 0), Some(Flaw::EachLineIsADisk)), Err(Broken::FalseGap));
}

#[test]
fn while_a_site_is_late_the_loss_of_either_loses_nothing_and_leaves_no_gap() {
    println!("{} states", explore(State::stalling(3, 2), None).unwrap());
    for (flaw, broken) in
        [(Flaw::StoreReportsBeforeTaking, Broken::Loss), (Flaw::StoreHasNoSayInTheEnd, Broken::FalseGap)]
    {
        assert_eq!(explore(State::stalling(3, 1), Some(flaw)), Err(broken), "{flaw:?}");
    }
}
