//! How long this node waits for each thing that it depends on, so that a slow node can be named with its cause.
//!
//! A delay is the *shortest* wait of the last few seconds, since a burst or a stall is no fault. A call that hangs
//! counts for as long as it has. A process is one node, so waits are noted where they happen, with no handle to carry.

use std::{
    collections::{BTreeMap, VecDeque},
    fmt,
    io::Write,
    path::{Path, PathBuf},
    sync::Arc,
    thread,
    time::{Duration, Instant},
};

use parking_lot::Mutex;
use prometheus_client::{
    encoding::{EncodeMetric, MetricEncoder},
    metrics::MetricType,
};
use serde::{Deserialize, Serialize};

const WINDOW: Duration = Duration::from_secs(8);
/// Waits that are this close together count as one, and a delay needs [`LEAST_SAMPLES`] of those.
const SAMPLE: Duration = Duration::from_secs(1);
const LEAST_SAMPLES: usize = 2;
const PROBE_EVERY: Duration = Duration::from_secs(2);
/// With fewer, slow links to all of them may as well be the others' fault.
const LINKS_THAT_BLAME_OUR_OWN: usize = 3;

static WAITS: Mutex<Waits> = Mutex::new(Waits(BTreeMap::new()));

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Processor,
    Disk,
    Store,
    Ledger,
    /// From a gateway to one of the bank's embedders.
    Mirror,
    /// As that embedder has told the gateway.
    MirrorDisk,
    /// From a gateway to another member's embedder.
    Member,
    /// From a gateway to every embedder.
    Link,
    /// An embedder's folder `intake.data`, by its own measure or as it has told the coordinator.
    Intake,
}

impl Cause {
    fn limit(self) -> Duration {
        Duration::from_millis(match self {
            Self::Disk | Self::MirrorDisk => 10,
            Self::Processor | Self::Mirror | Self::Link => 25,
            Self::Ledger | Self::Member => 100,
            Self::Store | Self::Intake => 1000,
        })
    }

    pub fn fix(self) -> &'static str {
        match self {
            Self::Processor => "give it more cores or `threads`, or move other work off its machine",
            Self::Disk | Self::MirrorDisk => "move other work off that disk, or replace it",
            Self::Store => "check the store's servers, and the link to them",
            Self::Ledger => "check the ledger's disks, and the link to it",
            Self::Mirror | Self::Member => "check the link to that embedder, and its processors",
            Self::Link => "check this gateway's own link, which may be full",
            Self::Intake => "check that folder's mount, since no submission can be read without it",
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Delay {
    pub cause: Cause,
    /// The embedder that the cause is about, if any.
    pub peer: String,
    pub ms: u64,
}

impl Delay {
    fn is_slow(&self) -> bool {
        Duration::from_millis(self.ms) >= self.cause.limit()
    }
}

impl fmt::Display for Delay {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { cause, peer, ms } = self;
        match cause {
            Cause::Processor => write!(f, "its work waits {ms} ms for a processor"),
            Cause::Disk | Cause::MirrorDisk => write!(f, "its disk takes {ms} ms to sync"),
            Cause::Store => write!(f, "its store takes {ms} ms to list a folder"),
            Cause::Ledger => write!(f, "the ledger takes {ms} ms over each of its writes"),
            Cause::Mirror | Cause::Member => write!(f, "its link to {peer} takes {ms} ms"),
            Cause::Link => write!(f, "its links to all embedders take {ms} ms or more"),
            Cause::Intake => write!(f, "its folder `intake.data` takes {ms} ms to read"),
        }
    }
}

#[derive(Default)]
struct Waits(BTreeMap<(Cause, String), Series>);

#[derive(Default)]
struct Series {
    /// When each sample began, and its shortest wait. Oldest first.
    samples: VecDeque<(Instant, Duration)>,
    /// When each call began that has yet to end.
    pending: Vec<Instant>,
}

impl Series {
    fn note(&mut self, wait: Duration, now: Instant) {
        self.samples.retain(|&(at, _)| now - at < WINDOW);
        match self.samples.back_mut() {
            Some((at, shortest)) if now - *at < SAMPLE => *shortest = wait.min(*shortest),
            _ => self.samples.push_back((now, wait)),
        }
    }

    fn delay(&self, now: Instant) -> Option<Duration> {
        let recent = || self.samples.iter().filter(|&&(at, _)| now - at < WINDOW).map(|&(_, wait)| wait);
        let hung = self.pending.iter().map(|&began| now - began).max().filter(|&wait| wait > WINDOW / 2);
        // Calls that end in time show that the one which hangs has a reason of its own.
        let is_enough = hung.is_some() || recent().count() >= LEAST_SAMPLES;
        recent().chain(hung).min().filter(|_| is_enough)
    }
}

impl Waits {
    fn of(&mut self, cause: Cause, peer: &str) -> &mut Series {
        self.0.entry((cause, peer.into())).or_default()
    }

    fn delays(&mut self, now: Instant) -> Vec<Delay> {
        self.0.retain(|_, it| !it.pending.is_empty() || it.samples.iter().any(|&(at, _)| now - at < WINDOW));
        let delay = |((cause, peer), series): (&(Cause, String), &Series)| {
            Some(Delay { cause: *cause, peer: peer.clone(), ms: series.delay(now)?.as_millis() as u64 })
        };
        let mut all = Vec::from_iter(self.0.iter().filter_map(delay));
        let is_link = |it: &Delay| matches!(it.cause, Cause::Mirror | Cause::Member);
        let links = Vec::from_iter(all.iter().filter(|it| is_link(it)).map(|it| it.ms));
        let own = Delay { cause: Cause::Link, peer: String::new(), ms: *links.iter().min().unwrap_or(&0) };
        if links.len() >= LINKS_THAT_BLAME_OUR_OWN && own.is_slow() {
            all.retain(|it| !is_link(it));
            all.push(own);
        }
        all
    }
}

pub fn note(cause: Cause, peer: &str, wait: Duration) {
    WAITS.lock().of(cause, peer).note(wait, Instant::now());
}

/// Times a call until this is dropped.
pub struct Timer(Cause, Instant);

impl Timer {
    pub fn start(cause: Cause) -> Self {
        let began = Instant::now();
        WAITS.lock().of(cause, "").pending.push(began);
        Self(cause, began)
    }
}

impl Drop for Timer {
    fn drop(&mut self) {
        let (mut waits, &mut Self(cause, began)) = (WAITS.lock(), self);
        let series = waits.of(cause, "");
        series.pending.iter().position(|&it| it == began).map(|at| series.pending.swap_remove(at));
        series.note(began.elapsed(), Instant::now());
    }
}

pub fn slow() -> Vec<Delay> {
    WAITS.lock().delays(Instant::now()).into_iter().filter(Delay::is_slow).collect()
}

pub fn disk() -> Duration {
    WAITS.lock().of(Cause::Disk, "").delay(Instant::now()).unwrap_or_default()
}

/// Syncs a nameless file now and then, so that a disk which is not in use is timed too.
pub fn watch_disk(folder: PathBuf) {
    thread::spawn(move || {
        loop {
            let timer = Timer::start(Cause::Disk);
            probe(&folder);
            drop(timer);
            thread::sleep(PROBE_EVERY);
        }
    });
}

/// Times a trainer's disk, without calling it slow, since the trainer's own work may keep it busy for hours. It holds
/// how long the last probe took, and when the one under way began.
pub struct DiskProbe(Arc<Mutex<(Duration, Option<Instant>)>>);

impl DiskProbe {
    pub fn start(folder: PathBuf) -> Self {
        let times = Arc::new(Mutex::new((Duration::ZERO, None)));
        let shared = Arc::downgrade(&times);
        thread::spawn(move || {
            while let Some(times) = shared.upgrade() {
                let began = Instant::now();
                times.lock().1 = Some(began);
                probe(&folder);
                *times.lock() = (began.elapsed(), None);
                thread::sleep(PROBE_EVERY);
            }
        });
        Self(times)
    }

    pub fn wait(&self) -> Duration {
        let (last, began) = *self.0.lock();
        last.max(began.map_or(Duration::ZERO, |it| it.elapsed()))
    }
}

/// Whatever needs the disk reports its errors.
fn probe(folder: &Path) {
    _ = tempfile::tempfile_in(folder).and_then(|mut it| it.write_all(&[0]).and_then(|()| it.sync_all()));
}

pub async fn watch_processor() {
    loop {
        let due = tokio::time::Instant::now() + PROBE_EVERY;
        tokio::time::sleep_until(due).await;
        note(Cause::Processor, "", due.elapsed());
    }
}

/// A gauge for each delay.
#[derive(Debug)]
pub(crate) enum Gauges {
    Seconds,
    IsSlow,
}

impl EncodeMetric for Gauges {
    fn encode(&self, mut encoder: MetricEncoder) -> fmt::Result {
        let delays = WAITS.lock().delays(Instant::now());
        // A mirror reports its own disk.
        for delay in delays.iter().filter(|it| it.cause != Cause::MirrorDisk) {
            let cause = format!("{:?}", delay.cause).to_lowercase();
            // A member chooses its embedders' addresses, and the encoder escapes nothing.
            let peer = delay.peer.replace(|it: char| !it.is_ascii_graphic() || "\"\\".contains(it), "_");
            let value = match self {
                Self::Seconds => delay.ms as f64 / 1000.0,
                Self::IsSlow => delay.is_slow().into(),
            };
            encoder.encode_family(&[("cause", cause), ("peer", peer)])?.encode_gauge(&value)?;
        }
        Ok(())
    }

    fn metric_type(&self) -> MetricType {
        MetricType::Gauge
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is slow after these waits, in milliseconds, one second apart.
    fn slow_after(series: &[(Cause, &str, &[u64])]) -> Vec<String> {
        let (mut waits, began) = (Waits::default(), Instant::now());
        for &(cause, peer, all_ms) in series {
            for (second, &ms) in (0..).zip(all_ms) {
                waits.of(cause, peer).note(Duration::from_millis(ms), began + SAMPLE * second);
            }
        }
        waits.delays(began + 3 * SAMPLE).iter().filter(|it| it.is_slow()).map(Delay::to_string).collect()
    }

    #[test]
    fn only_a_wait_that_lasts_is_slow() {
        assert_eq!(slow_after(&[(Cause::Disk, "", &[900, 40, 70])]), ["its disk takes 40 ms to sync"]);
        assert!(slow_after(&[(Cause::Disk, "", &[900, 1, 900]), (Cause::Ledger, "", &[900])]).is_empty());
    }

    #[test]
    fn a_call_that_hangs_counts_and_a_fault_that_is_over_is_forgotten() {
        let (mut series, began) = (Series::default(), Instant::now());
        series.note(Duration::from_millis(1), began);
        series.pending.push(began + SAMPLE);
        assert_eq!(series.delay(began + WINDOW + SAMPLE), Some(WINDOW));
        series.pending.clear();
        assert_eq!(series.delay(began + WINDOW + SAMPLE), None);
    }

    #[test]
    fn a_gateway_that_is_far_from_every_embedder_blames_its_own_link() {
        let with = |near: &'static [u64]| {
            slow_after(&[
                (Cause::Mirror, "a", near),
                (Cause::Mirror, "b", &[40, 40]),
                (Cause::Member, "c", &[50, 50]),
            ])
        };
        assert_eq!(with(&[1, 1]), ["its link to b takes 40 ms"]);
        assert_eq!(with(&[30, 30]), ["its links to all embedders take 30 ms or more"]);
    }
}
