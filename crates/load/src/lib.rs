//! An open-loop load generator: requests fall due on a schedule that ignores how the gateways are
//! doing, and each is timed from when it was due.
//!
//! The calling thread keeps the schedule, and wakes the senders in turn to take what is due. A sender is a thread
//! with a [`client::Client`] of its own, which does all the failing over. One more thread keeps the record.

mod due;
mod history;
mod keys;
mod report;
mod sender;
mod tally;
mod trace;
mod traffic;

use std::{
    iter,
    path::PathBuf,
    sync::mpsc::{Receiver, sync_channel},
    thread,
    time::{Duration, Instant},
};

use anyhow::{Result, anyhow, ensure};
use client::{Gateways, Http};

use due::{Due, MAX_ROUND};
pub use history::{Clock, History, Line, Loan, Outcome, Request};
pub use keys::Keys;
pub use report::{ByStatus, Report, Second};
use sender::{Batch, Plan, Sender, Start};
use tally::Tally;
pub use traffic::Traffic;
use traffic::{Arrival, Schedule};

/// The users' deadline for an answer.
const DEADLINE: Duration = Duration::from_millis(150);
/// A request is given up when it has waited this long for its answer.
const PATIENCE: Duration = Duration::from_secs(5);
/// The schedule's shortest sleep. Waking for every request would cost more than sending it.
const TICK: Duration = Duration::from_micros(200);
/// Leaves a sender room, even over TLS, for bursts, for failing over and for catching up after a stall.
const REQUESTS_PER_THREAD_PER_S: f64 = 12_000.0;
const MAX_UNRECORDED_BATCHES: usize = 1 << 10;

pub struct Load {
    pub gateways: Gateways,
    pub traffic: Traffic,
    /// Where to write a [`Line`] of JSON for each request, in no fixed order.
    pub history: Option<PathBuf>,
    pub explain: bool,
    /// How many threads send. By default, enough for the rate.
    pub threads: Option<usize>,
}

impl Load {
    /// Blocks until every request is answered or given up.
    pub fn run(self) -> Result<Report> {
        self.run_over(Http::Two, 0, Loan::default())
    }

    /// Every request asks for the same loan. `near` is as in [`client::Options`].
    pub fn run_over(self, http: Http, near: usize, loan: Loan) -> Result<Report> {
        let schedule = self.traffic.schedule()?;
        let threads = self.threads.unwrap_or_else(|| threads_for(schedule.per_second()));
        ensure!(threads > 0, "the load needs at least one thread");
        let mut plan = Plan::new(schedule.per_second(), threads, self.gateways.urls.len(), http);
        (plan.explain, plan.keeps_history) = (self.explain, self.history.is_some());
        plan.options.near = near;
        plan.loan = (loan != Loan::default()).then(|| loan.into());
        let tally = Tally::new(schedule.seconds)?;
        let history = self.history.as_deref().map(History::create).transpose()?;

        let due = Due::default();
        thread::scope(|scope| {
            let spawn = |_| Sender::spawn(scope, &self.gateways, plan.clone(), &due);
            let senders: Vec<_> = (0..threads).map(spawn).collect::<Result<_>>()?;
            senders.iter().try_for_each(Sender::wait_until_warm)?;

            let ((recorder, unrecorded), clock) = (sync_channel(MAX_UNRECORDED_BATCHES), Clock::start());
            let start = Start { clock, requests: schedule.arrivals.len(), recorder };
            senders.iter().try_for_each(move |sender| sender.start(start.clone()))?;
            let recorder = scope.spawn(move || record(unrecorded, clock, tally, history));
            let dealt = deal(schedule, clock.started, &due, senders);
            let report = recorder.join().map_err(|_| anyhow!("the load's recorder panicked"))??;
            dealt.map(|()| report)
        })
    }
}

fn threads_for(per_second: f64) -> usize {
    let cores = thread::available_parallelism().map_or(1, usize::from);
    ((per_second / REQUESTS_PER_THREAD_PER_S).ceil() as usize).clamp(1, cores)
}

/// Wakes one sender for all that is due. Waking a sender for each request would be too much for one thread.
fn deal(schedule: Schedule, started: Instant, due: &Due, senders: Vec<Sender>) -> Result<()> {
    let on_clock = |(number, Arrival { due_s, customer })| Request {
        number,
        customer,
        due: started + Duration::from_secs_f64(due_s),
    };
    let mut requests = schedule.arrivals.enumerate().map(on_clock).peekable();
    let (mut turns, mut round) = (senders.iter().cycle(), Vec::new());
    while let Some(first) = requests.peek() {
        if let Some(early) = first.due.checked_duration_since(Instant::now()) {
            thread::sleep(early.max(TICK));
        }
        let now = Instant::now();
        round.extend(iter::from_fn(|| requests.next_if(|request| request.due <= now)).take(MAX_ROUND));
        due.add(&mut round);
        // A sender that has yet to heed its last call is passed over.
        for sender in turns.by_ref().take(senders.len()) {
            if sender.wake()? {
                break;
            }
        }
    }
    Ok(())
}

fn record(
    batches: Receiver<Batch>,
    clock: Clock,
    mut tally: Tally,
    mut history: Option<History>,
) -> Result<Report> {
    for Batch { samples, lines } in batches {
        samples.into_iter().for_each(|sample| tally.add(sample));
        history.iter_mut().try_for_each(|history| history.write(&lines))?;
    }
    tally.report(clock.started_unix)
}
