//! The one task that decides whether this embedder bids to be the writer. It drives [`commit::writer::role`].
//!
//! A call only says that it is waiting and what it has met, and goes where it is told.

use std::{
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
    time::Duration,
};

use bytes::Bytes;
use charter::Digest;
use cluster::wire::writer::Nothing;
use commit::{
    Moment,
    writer::{
        Ticket,
        role::{self, Action, Cause, Facts, Found, Report, Role, Route},
    },
};
use futures::{FutureExt, StreamExt, TryFutureExt, stream::FuturesUnordered};
use parking_lot::Mutex;
use tokio::{
    sync::{Notify, watch},
    time::{Instant, sleep, timeout},
};
use updates::{Deposed, Tenure};

use super::{
    Intake, PARSERS,
    forwarding::OtherWriter,
    request::{Refusal, deposed, unavailable},
};
use crate::timers;

/// The least pace at which a sound writer commits a large submission.
const ROWS_PER_SECOND: u64 = 100_000;
const BYTES_PER_SECOND: u64 = 8 << 20;

pub struct WritersRole {
    machine: Mutex<Role<Tenure>>,
    began: Instant,
    woken: Notify,
    route: watch::Sender<Route<Tenure>>,
    /// Why this embedder's last attempt to find or become the writer failed, and whether that holds for a repair too.
    failure: watch::Sender<Option<(Refusal, bool)>>,
    /// The last other writer that was found.
    other: Mutex<Option<Arc<OtherWriter>>>,
    calls: AtomicUsize,
    repairs: AtomicUsize,
    /// Until when each large submission may take over its commit.
    allowances: Mutex<Vec<Instant>>,
}

/// A call that needs a writer, until this is dropped.
pub struct Demand<'a>(&'a AtomicUsize);

/// A call that this embedder takes itself, until this is dropped.
pub struct Taking<'a>(&'a WritersRole, Ticket);

/// Long work that is no stall, until this is dropped or its time is up.
pub struct Allowance<'a>(&'a WritersRole, Instant);

impl Default for WritersRole {
    fn default() -> Self {
        Self {
            machine: Mutex::default(),
            began: Instant::now(),
            woken: Notify::new(),
            route: watch::Sender::new(Route::Unknown),
            failure: watch::Sender::default(),
            other: Mutex::default(),
            calls: AtomicUsize::default(),
            repairs: AtomicUsize::default(),
            allowances: Mutex::default(),
        }
    }
}

impl WritersRole {
    /// Gives the machine an event. Whoever asks for the route afterwards gets one that knows of it.
    pub fn tell<T>(&self, event: impl FnOnce(&mut Role<Tenure>, Moment) -> T) -> T {
        self.woken.notify_one();
        self.change(event)
    }

    fn change<T>(&self, change: impl FnOnce(&mut Role<Tenure>, Moment) -> T) -> T {
        let mut machine = self.machine.lock();
        let outcome = change(&mut machine, Moment(self.began.elapsed()));
        self.route.send_if_modified(|route| std::mem::replace(route, machine.route()) != *route);
        outcome
    }

    pub fn report(&self) -> Report {
        self.machine.lock().report()
    }

    pub fn route(&self) -> Route<Tenure> {
        *self.route.borrow()
    }

    pub async fn until_route(&self, is_wanted: impl Fn(Route<Tenure>) -> bool) -> Route<Tenure> {
        let mut routes = self.route.subscribe();
        *routes.wait_for(|&route| is_wanted(route)).await.expect("the sender is borrowed")
    }

    /// The embedder that has this tenure, unless a later one has been found.
    pub fn other(&self, tenure: Tenure) -> Option<Arc<OtherWriter>> {
        self.other.lock().clone().filter(|it| it.tenure == tenure)
    }

    pub fn demand(&self, is_repair: bool) -> Demand<'_> {
        let count = if is_repair { &self.repairs } else { &self.calls };
        if count.fetch_add(1, SeqCst) == 0 && !matches!((self.route(), is_repair), (Route::Forward(_), false))
        {
            self.woken.notify_one();
        }
        Demand(count)
    }

    pub fn begin_taking(&self) -> Taking<'_> {
        Taking(self, self.machine.lock().progress.begin())
    }

    pub fn note_progress(&self) {
        self.machine.lock().progress.on_progress();
    }

    /// A small submission gets no allowance, or a stream of them would hide a hang.
    pub fn allow_for(&self, rows: usize, bytes: usize) -> Option<Allowance<'_>> {
        let seconds = rows as u64 / ROWS_PER_SECOND + bytes as u64 / BYTES_PER_SECOND;
        (seconds > 0).then(|| {
            let ends = Instant::now() + Duration::from_secs(seconds);
            self.allowances.lock().push(ends);
            Allowance(self, ends)
        })
    }

    fn fail(&self, refusal: Refusal, holds_for_repairs: bool) {
        self.failure.send_replace(Some((refusal, holds_for_repairs)));
    }
}

impl Drop for Demand<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, SeqCst);
    }
}

impl Drop for Taking<'_> {
    fn drop(&mut self) {
        self.0.machine.lock().progress.end(self.1);
    }
}

impl Drop for Allowance<'_> {
    fn drop(&mut self) {
        let mut allowances = self.0.allowances.lock();
        allowances.iter().position(|&ends| ends == self.1).map(|at| allowances.swap_remove(at));
    }
}

impl Intake {
    /// Waits for such a route. It fails if this embedder meanwhile finds that it cannot get one.
    pub(super) async fn wait_for_route(
        &self,
        is_repair: bool,
        is_wanted: impl Fn(Route<Tenure>) -> bool,
    ) -> Result<Route<Tenure>, Refusal> {
        let route = self.role.route();
        if is_wanted(route) {
            return Ok(route);
        }
        let (failure, _demand) = (self.next_failure(is_repair), self.role.demand(is_repair));
        tokio::select! {
            biased;
            route = self.role.until_route(is_wanted) => Ok(route),
            refusal = failure => Err(refusal),
            () = sleep(timers::ROLE_AWAITED_FOR) => {
                Err(unavailable("this embedder can neither reach the writer nor take over; send this again"))
            }
        }
    }

    /// Why this embedder cannot write, once an attempt after this call has shown that.
    pub(super) fn next_failure(&self, is_repair: bool) -> impl Future<Output = Refusal> {
        let mut failures = self.role.failure.subscribe();
        async move {
            while let Some(Ok(())) = self.home.node.stopping.run_until_cancelled(failures.changed()).await {
                match failures.borrow_and_update().clone() {
                    Some((refusal, holds_for_repairs)) if holds_for_repairs || !is_repair => return refusal,
                    _ => {}
                }
            }
            unavailable("this embedder is stopping")
        }
    }

    /// Waits until this embedder is the writer. Except for a repair, it fails as soon as another can take the call.
    pub(super) async fn until_writer(&self, is_repair: bool) -> Result<Tenure, Refusal> {
        let tenure = match self.home.log.tenure() {
            Some(tenure) => tenure,
            None => {
                let is_settled = |route| match route {
                    // The task may have yet to see that a tenure has ended.
                    Route::Here(tenure) => self.home.log.tenure() == Some(tenure),
                    Route::Forward(_) => !is_repair,
                    Route::Unknown | Route::Vacant => false,
                };
                let Route::Here(tenure) = self.wait_for_route(is_repair, is_settled).await? else {
                    return Err(deposed());
                };
                tenure
            }
        };
        self.require_stay_in_store().await.map(|()| tenure)
    }

    pub(super) async fn keep_role(self: Arc<Self>) {
        let mut jobs = FuturesUnordered::new();
        loop {
            for action in self.role.change(|machine, now| machine.turn(self.facts(), now)) {
                jobs.push(match action {
                    Action::List => self.list_claims().boxed(),
                    Action::Probe(tenure) => self.probe(tenure).boxed(),
                    Action::Check(cause) => self.check(cause).boxed(),
                    Action::Bid(outbid) => self.bid(outbid).boxed(),
                });
            }
            tokio::select! {
                Some(()) = jobs.next() => {}
                () = self.role.woken.notified() => {}
                () = sleep(timers::ROLE_TICK) => {}
            }
        }
    }

    fn facts(&self) -> Facts<Tenure> {
        let (home, now) = (&self.home, Instant::now());
        let (has_version, has_table) = (home.served_version().is_some(), home.served_table().is_some());
        Facts {
            tenure: home.log.tenure(),
            has_calls: self.role.calls.load(SeqCst) > 0,
            has_repair: self.role.repairs.load(SeqCst) > 0,
            has_version,
            // Only the bank needs the roster to take a submission: to count its room, and to name unknown IDs.
            is_loading: home.is_bank && has_version && !has_table,
            is_asked: home.is_asked() && has_table && !home.lack.is_seen(),
            is_working: self.parsers.available_permits() < PARSERS
                || self.role.allowances.lock().iter().any(|&ends| now < ends),
            has_seen_a_peer_write: home.log.since_a_peers_batch() < role::SILENCE,
        }
    }

    async fn list_claims(&self) {
        let log = &self.home.log;
        let found = async {
            log.find_writer().await?;
            let Some(tenure) = log.last_known_tenure() else { return anyhow::Ok(Found::Nobody(None)) };
            let address = log.other_writer().await?;
            Ok(match self.role.other(tenure).or_else(|| OtherWriter::at(&self.home, tenure, &address?)) {
                Some(other) => {
                    *self.role.other.lock() = Some(other);
                    Found::Other { claim: tenure, round: tenure.round() }
                }
                None => Found::Nobody(Some(tenure)),
            })
        };
        let found = found.await.map_err(|error| self.role.fail(unavailable(error), true));
        self.role.change(|machine, now| machine.on_listed(found.ok(), now));
    }

    async fn probe(&self, tenure: Tenure) {
        let report = async {
            let mut client = self.role.other(tenure)?.client.clone();
            let reply = timeout(role::SILENCE, client.probe(Nothing {})).await.ok()?.ok()?.into_inner();
            Some(Report {
                is_writer: reply.is_writer,
                stalled_for: Duration::from_millis(reply.stalled_ms),
                is_doubtful: reply.is_doubtful,
                offers_role: reply.offers_role,
            })
        };
        let report = report.await;
        self.role.change(|machine, now| machine.on_probed(tenure, report, now));
    }

    /// Goes through all that a submission needs before its commit.
    async fn check(&self, cause: Cause) {
        let is_repair = cause == Cause::Repair;
        let check = async {
            let put = async {
                self.require_own_store(is_repair).await?;
                if cause == Cause::Stall { self.try_a_put().await } else { Ok(()) }
            };
            // The end of a repair has no rows to read.
            let describe = async { if is_repair { Ok(()) } else { self.description().await.map(drop) } };
            let journal = self.home.log.require_journal().map_err(unavailable);
            tokio::try_join!(put, describe, journal)?;
            self.require_stay_in_store().await
        };
        let late = || Err(unavailable("this embedder's store or one of its folders does not answer"));
        let checked = timeout(timers::ROLE_AWAITED_FOR, check).await.unwrap_or_else(|_| late());
        let could_write = checked.map_err(|refusal| self.role.fail(refusal, is_repair)).is_ok();
        self.role.change(|machine, now| machine.on_checked(could_write, now));
    }

    /// Each embedder has a name of its own. On Garage, deleting an object fails another's upload of the same name.
    async fn try_a_put(&self) -> Result<(), Refusal> {
        let name = format!("probe-{:.16}", Digest::of(self.home.node.name.as_bytes()));
        let store = self.home.store.clone();
        store.put(&name, Bytes::from_static(b"probe")).await.map_err(unavailable)?;
        tokio::spawn(async move { store.delete(&name).await });
        Ok(())
    }

    async fn bid(&self, outbid: Option<Tenure>) {
        let taken = self.home.log.take_over_if(|tenure| Some(tenure) <= outbid).await;
        let fault = taken.err().filter(|error| !error.is::<Deposed>());
        let has_failed = fault.map(|error| self.role.fail(unavailable(error), true)).is_some();
        self.role.change(|machine, now| machine.on_bid(has_failed, now));
    }

    /// Has what a commit needs of the bank's store read before the first submission comes.
    pub(super) async fn read_ahead_while_asked(self: Arc<Self>) {
        let mut questions = self.home.questions.subscribe();
        while questions.changed().await.is_ok() {
            if self.home.served_table().is_some() {
                self.headroom.read_ahead(&self.home).await;
            }
        }
    }
}
