//! Having a call answered by one of a bucket's servers. Every call may be repeated safely.
//!
//! **A slower store gets fewer calls.** A slow call is repeated at another server, but only out of the [`Budget`], which
//! prompt answers fill. A failed call waits longer each time. A server that fails or is outrun is [passed over](Standing).
//!
//! About one call to S3 in a hundred takes a second or more, for reasons that the next call does not share. That is
//! worth a repeat, unless the loser could do harm by landing late. So a [`Kind::Write`] leaves only a silent server.

mod budget;
mod standing;
#[cfg(test)]
mod tests;

use std::{sync::Arc, time::Duration};

use futures::{FutureExt, StreamExt, future::BoxFuture, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, sleep_until};

use self::{
    budget::{Budget, Delay},
    standing::Standing,
};
use super::{
    bucket::Failure,
    failures::{Refusal, asks_for_less, is_refusal},
};
use crate::{explain, retry::Backoff};

/// A step that moves bytes is slow only once a sound server would have moved them, at this rate.
const USUAL_BYTES_PER_MS: u64 = 20 << 10;
/// A download makes a step only with this many bytes, or one that trickles would never be slow.
const LEAST_STEP_BYTES: usize = 256 << 10;
/// A write is slow after this long. It then looks at its server again at half this interval.
const WRITE_DELAY: Duration = Duration::from_millis(500);
/// A single repeat may be slow too, which at 15 calls a second would hold up a member's rows every few minutes.
const MOST_AT_ONCE: usize = 4;
const AFTER_A_FAILURE: Backoff = Backoff::new(Duration::from_millis(100), Duration::from_secs(1));

pub trait Server: Sync {
    fn name(&self) -> &str;
    /// The cheapest call that a sound server answers.
    fn read_nothing(&self) -> BoxFuture<'_, Result<(), Failure>>;
}

/// Calls of one kind take about as long as each other.
#[derive(Clone, Copy, PartialEq)]
pub enum Kind {
    Read,
    Listing,
    /// A put whose caller has allowed for a copy that lands late.
    PromptPut,
    /// Any other put, or a deletion.
    Write,
}

pub struct Calls<S> {
    servers: Vec<(S, Standing)>,
    /// For this long, a call that every server has failed is tried again.
    persistence: Duration,
    budget: Budget,
    reads: Delay,
    listings: Delay,
    prompt_puts: Delay,
}

/// How far an attempt has come. An attempt of several steps reports each, so that a long one does not pass for slow.
#[derive(Clone)]
pub struct Progress {
    delay: Duration,
    step: Arc<Mutex<Step>>,
}

struct Step {
    began: Instant,
    allowed: Duration,
    follows_a_slow_one: bool,
    is_downloading: bool,
}

/// One server's try at a call. One that is abandoned while it is overdue counts against the server. Otherwise a caller
/// with a shorter deadline than ours would go back to a silent server for ever.
struct Attempt<'a> {
    server: usize,
    standing: &'a Standing,
    began: Instant,
    progress: Progress,
    is_answered: bool,
}

impl<S: Server> Calls<S> {
    /// `None` if there are no servers.
    pub fn new(servers: Vec<S>, persistence: Duration) -> Option<Self> {
        let servers = Vec::from_iter(servers.into_iter().map(|it| (it, Standing::default())));
        let (budget, reads, listings, prompt_puts) = Default::default();
        (!servers.is_empty()).then_some(Self { servers, persistence, budget, reads, listings, prompt_puts })
    }

    pub fn servers(&self) -> impl ExactSizeIterator<Item = &S> + Clone {
        self.servers.iter().map(|(server, _)| server)
    }

    /// Makes a call. The object's `name` picks the first server, which spreads a table's shards over all of them. The
    /// attempts that lose are dropped, though what they have sent may still land.
    pub async fn ask<'a, T, F>(
        &'a self,
        name: &str,
        kind: Kind,
        call: impl Fn(&'a S, Progress) -> F,
    ) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        self.ask_from(self.first_for(name, kind), kind, self.persistence, call).await
    }

    async fn ask_from<'a, T, F>(
        &'a self,
        mut next: usize,
        kind: Kind,
        persistence: Duration,
        call: impl Fn(&'a S, Progress) -> F,
    ) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let (began, mut pause, mut repeats) = (Instant::now(), AFTER_A_FAILURE, 0u32);
        let delay = self.delay_of(kind).map_or(WRITE_DELAY, Delay::get);
        let (mut attempts, mut outcomes) = (Vec::<Attempt>::new(), FuturesUnordered::new());
        let mut tries = vec![0; self.servers.len()];
        let mut failures = Vec::from_iter(self.servers.iter().map(|_| None::<Failure>));
        loop {
            let ((server, standing), progress) = (&self.servers[next], Progress::new(delay));
            let own = progress.clone();
            outcomes.push(call(server, progress.clone()).map(|outcome| (own, outcome)));
            let began_now = Instant::now();
            attempts.push(Attempt { server: next, standing, began: began_now, progress, is_answered: false });
            tries[next] += 1;
            let earliest_repeat = began_now + delay * repeats.clamp(1, MOST_AT_ONCE as u32);
            loop {
                // Repeats must end too, or each that failed would be followed by another for ever.
                let may_repeat = !self.persistence.is_zero()
                    && (failures.iter().any(Option::is_none) || began.elapsed() < persistence);
                let (progress, outcome) = tokio::select! {
                    biased;
                    Some(ended) = outcomes.next() => ended,
                    () = self.until_repeat(kind, &attempts, earliest_repeat).boxed(), if may_repeat => {
                        repeats += 1;
                        break;
                    }
                };
                let at = attempts.iter().position(|it| Arc::ptr_eq(&it.progress.step, &progress.step));
                let mut attempt = attempts.remove(at.expect("each outcome is of an attempt under way"));
                let failure = match outcome {
                    Ok(answer) => {
                        attempt.is_answered = true;
                        attempt.standing.answered(!progress.was_slow());
                        // The answers of a store that is working off a backlog must not pay for more calls to it.
                        if !progress.was_slow() {
                            self.budget.earn();
                        }
                        self.delay_of(kind).inspect(|it| it.learn(delay, repeats > 0 || progress.was_slow()));
                        return Ok(answer);
                    }
                    Err(failure) => failure,
                };
                attempt.standing.strike(attempt.began);
                let (is_refused, wants_less) = (is_refusal(&failure), asks_for_less(&failure));
                failures[attempt.server] = Some(failure);
                // The slowest server may be the only one that can do it.
                if !attempts.is_empty() {
                    continue;
                }
                let has_untried = failures.iter().any(Option::is_none);
                if !has_untried {
                    let are_refusals = failures.iter().flatten().all(is_refusal);
                    if are_refusals || began.elapsed() >= persistence {
                        return Err(self.failure_of_all(&failures, are_refusals));
                    }
                }
                if !has_untried || wants_less || !(is_refused || self.budget.spend()) {
                    sleep(pause.jittered()).await;
                    pause = pause.doubled();
                }
                break;
            }
            let is_under_way = |at| attempts.iter().any(|it| it.server == at);
            let rank = |&at: &usize| (is_under_way(at), tries[at], self.servers[at].1.doubt());
            next = (0..self.servers.len()).min_by_key(rank).unwrap_or(next);
        }
    }

    /// The name's own server, unless that is passed over. The others then share its names evenly.
    fn first_for(&self, name: &str, kind: Kind) -> usize {
        let lane: usize = name.bytes().map(usize::from).sum();
        let own = lane % self.servers.len();
        // A server that may be silent is tried again only by a call that can leave it at once.
        let may_try = matches!(kind, Kind::Read | Kind::Listing) && self.budget.is_ample();
        if self.servers[own].1.takes_a_call(may_try) {
            return own;
        }
        let sound =
            Vec::from_iter((0..self.servers.len()).filter(|&at| !self.servers[at].1.is_passed_over()));
        match sound.len() {
            0 => (0..self.servers.len()).min_by_key(|&at| self.servers[at].1.doubt()).unwrap_or(own),
            count => sound[lane / self.servers.len() % count],
        }
    }

    fn delay_of(&self, kind: Kind) -> Option<&Delay> {
        match kind {
            Kind::Read => Some(&self.reads),
            Kind::Listing => Some(&self.listings),
            Kind::PromptPut => Some(&self.prompt_puts),
            Kind::Write => None,
        }
    }

    /// Returns once the call should have one more attempt, and the budget has paid for it.
    async fn until_repeat(&self, kind: Kind, attempts: &[Attempt<'_>], earliest: Instant) {
        let is_write = kind == Kind::Write;
        let most = if is_write { MOST_AT_ONCE.min(self.servers.len()) } else { MOST_AT_ONCE };
        let Some(latest) = attempts.last().filter(|_| attempts.len() < most) else {
            return std::future::pending().await;
        };
        loop {
            // A server that answers other calls is at work on a write too.
            let due = |it: &Attempt| it.progress.due_after(it.standing.last_answer().filter(|_| is_write));
            let due = attempts.iter().map(due).fold(earliest, Ord::max);
            // A download may be slow because the link is full, and each copy then slows the others. So it gets one
            // repeat, and only if that can go to another server.
            let downloads = attempts.iter().filter(|it| it.progress.step.lock().is_downloading).count();
            if Instant::now() < due {
                sleep_until(due).await;
            } else if downloads >= self.servers.len().min(2) {
                sleep(latest.progress.delay).await;
            } else if is_write && !latest.standing.is_silent_since(latest.began) {
                self.look_at(latest.server).await;
            } else if self.budget.spend() {
                return;
            } else {
                sleep(latest.progress.delay).await;
            }
        }
    }

    /// Finds out whether a server answers at all, by one ordinary read there. The writes that wait for it share that.
    fn look_at(&self, server: usize) -> BoxFuture<'_, ()> {
        Box::pin(async move {
            if let Ok(_turn) = self.servers[server].1.looking.try_lock()
                && self.budget.spend()
                && self.ask_from(server, Kind::Read, Duration::ZERO, |it, _| it.read_nothing()).await.is_ok()
            {
                return;
            }
            sleep(WRITE_DELAY / 2).await;
        })
    }

    fn failure_of_all(&self, failures: &[Option<Failure>], are_refusals: bool) -> Failure {
        let reason =
            |(server, failure): (&S, &Failure)| format!("{}: {}", server.name(), explain(&**failure));
        let reasons = Vec::from_iter(self.servers().zip(failures.iter().flatten()).map(reason)).join("; ");
        if are_refusals { Refusal::with_advice(&reasons).into() } else { reasons.into() }
    }
}

impl Progress {
    fn new(delay: Duration) -> Self {
        let step =
            Step { began: Instant::now(), allowed: delay, follows_a_slow_one: false, is_downloading: false };
        Self { delay, step: Arc::new(step.into()) }
    }

    /// The next step begins. `bytes` is how many it sends, or a repeat would have to fetch again.
    pub fn step(&self, bytes: usize) {
        let allowed = self.delay + Duration::from_millis(bytes as u64 / USUAL_BYTES_PER_MS);
        let follows_a_slow_one = self.was_slow();
        *self.step.lock() =
            Step { began: Instant::now(), allowed, follows_a_slow_one, is_downloading: false };
    }

    /// The server has answered, and is sending the bytes. So many have come.
    pub fn downloads(&self, bytes: usize) {
        self.step(bytes);
        self.step.lock().is_downloading = true;
    }

    /// A download that had `before` bytes now has `after`.
    pub fn received(&self, before: usize, after: usize) {
        if before / LEAST_STEP_BYTES < after / LEAST_STEP_BYTES {
            self.downloads(after);
        }
    }

    /// When the step becomes slow, if its time runs from no earlier than `since`.
    fn due_after(&self, since: Option<Instant>) -> Instant {
        let step = self.step.lock();
        since.map_or(step.began, |it| it.max(step.began)) + step.allowed
    }

    fn is_overdue(&self) -> bool {
        Instant::now() >= self.due_after(None)
    }

    fn was_slow(&self) -> bool {
        self.is_overdue() || self.step.lock().follows_a_slow_one
    }
}

impl Drop for Attempt<'_> {
    fn drop(&mut self) {
        if !self.is_answered && self.progress.is_overdue() {
            self.standing.strike(self.began);
        }
    }
}
