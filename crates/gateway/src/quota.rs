//! What one token may make this gateway spend. The figures are in [`crate::limits`].
//!
//! The processor has no fixed quota, because a lender that is alone may use all of it. It is shared instead:
//! small calls by [`crate::admission`], and large ones by [`Account::work`].

use std::{sync::Arc, time::Duration};

use cluster::{
    net::Owner,
    quota::{Breaches, Exceeded, Rate, Resource, TokenBucket},
};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::limits::{
    APPLICATIONS, APPLICATIONS_IN_A_BACKLOG, BACKLOG_DECISIONS, BUFFER_BYTES_PER_TOKEN, DECISIONS, LOG_BYTES,
    OVERHEAD_BYTES, RECEIPTS, REPORTS,
};

const RATES: [(Resource, Rate); 6] = [
    (Resource::Decisions, DECISIONS),
    (Resource::Applications, APPLICATIONS),
    (Resource::LogBytes, LOG_BYTES),
    (Resource::Receipts, RECEIPTS),
    (Resource::Reports, REPORTS),
    (Resource::Overhead, OVERHEAD_BYTES),
];

/// These have bursts that take hours to earn. The others' take no longer than a restart.
const LONG_BURSTS: [Resource; 2] = [Resource::Decisions, Resource::Applications];

/// How much of each of the [`LONG_BURSTS`] an account has used.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Used {
    factor: f64,
    amounts: [u64; LONG_BURSTS.len()],
}

/// There is one for each name in the file of tokens, and one for all clients with no valid token.
pub struct Account {
    /// Accounts are numbered from 0, in the order in which they were opened.
    pub number: usize,
    pub name: String,
    pub owner: Arc<Owner>,
    pub buffer_bytes: Semaphore,
    workers: Semaphore,
    receipt_workers: Semaphore,
    buckets: Mutex<Buckets>,
}

struct Buckets {
    factor: f64,
    by_resource: [(Resource, TokenBucket); RATES.len()],
    in_a_backlog: TokenBucket,
    refused_for_debt: TokenBucket,
}

impl Account {
    /// An account is leaked, so that requests need no reference count. Only the operator's file of tokens can add one.
    pub fn open(number: usize, name: &str, breaches: Arc<Breaches>, workers: usize) -> &'static Self {
        Box::leak(Box::new(Self {
            number,
            name: name.into(),
            owner: Owner::new(breaches),
            buffer_bytes: Semaphore::new(BUFFER_BYTES_PER_TOKEN),
            workers: Semaphore::new(workers),
            receipt_workers: Semaphore::new(workers),
            buckets: Mutex::new(Buckets::new(1.0)),
        }))
    }

    pub fn set_factor(&self, factor: f64) {
        let mut buckets = self.buckets.lock();
        if buckets.factor != factor {
            *buckets = Buckets::new(factor);
        }
    }

    /// `None` if it is under a hundredth of each, as it is for a token that keeps to its rates.
    pub fn used(&self) -> Option<Used> {
        let mut buckets = self.buckets.lock();
        let each = LONG_BURSTS.map(|resource| (buckets.of(resource).used(), buckets.of(resource).burst()));
        let matters = each.iter().any(|&(used, burst)| used > burst / 100);
        matters.then(|| Used { factor: buckets.factor, amounts: each.map(|(used, _)| used) })
    }

    /// Takes up where an earlier process left off. A new factor begins afresh, as it does without a restart.
    pub fn resume(&self, Used { factor, amounts }: Used) {
        let mut buckets = self.buckets.lock();
        if buckets.factor == factor {
            for (resource, amount) in LONG_BURSTS.into_iter().zip(amounts) {
                buckets.of(resource).charge(amount as usize);
            }
        }
    }

    /// Spends the amount, unless the account is already in debt for this resource. To spend 0 only asks.
    pub fn spend(&self, resource: Resource, amount: usize) -> Result<(), Exceeded> {
        let allowed = self.buckets.lock().of(resource).spend(amount);
        if allowed { Ok(()) } else { Err(self.owner.breaches.record(resource)) }
    }

    /// `waiting` is how many decisions this gateway's disk holds for the store.
    pub fn spend_applications(&self, amount: usize, waiting: i64) -> Result<(), Exceeded> {
        if waiting >= BACKLOG_DECISIONS && !self.buckets.lock().in_a_backlog.spend(amount) {
            return Err(self.owner.breaches.record(Resource::Applications));
        }
        self.spend(Resource::Applications, amount)
    }

    /// For a cost that has already been incurred. If it leaves a debt, returns how long that will last.
    pub fn charge(&self, resource: Resource, amount: usize) -> Option<Duration> {
        let debt = (amount > 0).then(|| self.buckets.lock().of(resource).charge(amount)).flatten();
        debt.inspect(|_| drop(self.owner.breaches.record(resource)))
    }

    /// Like a [charge](Self::charge) of overhead, for a batch that was refused because of that debt. It must not add to
    /// the debt, or a token's ordinary calls would keep each other refused for ever.
    pub fn charge_refusal(&self, amount: usize) -> Option<Duration> {
        self.buckets.lock().refused_for_debt.charge(amount)
    }

    /// Does a small job here, and a large one on a worker. One token's jobs wait only for each other, and the
    /// operating system shares the cores among different tokens' workers and the threads that serve clients.
    pub async fn work<T: Send + 'static>(
        &'static self,
        is_large: bool,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        if !is_large {
            return job();
        }
        on_one_of(&self.workers, job).await
    }

    /// Receipts wait for the bank's store, so they have workers of their own, and can hold up only each other.
    pub async fn make_receipts<T: Send + 'static>(
        &'static self,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        on_one_of(&self.receipt_workers, job).await
    }
}

async fn on_one_of<T: Send + 'static>(
    workers: &'static Semaphore,
    job: impl FnOnce() -> T + Send + 'static,
) -> T {
    let worker = workers.acquire().await;
    cluster::blocking(move || {
        // The worker stays taken until the job ends, even if the client hangs up.
        let _worker = worker;
        job()
    })
    .await
}

impl Buckets {
    fn new(factor: f64) -> Self {
        Self {
            factor,
            by_resource: RATES.map(|(resource, rate)| (resource, TokenBucket::new(rate.times(factor)))),
            in_a_backlog: TokenBucket::new(APPLICATIONS_IN_A_BACKLOG.times(factor)),
            refused_for_debt: TokenBucket::new(OVERHEAD_BYTES.times(factor)),
        }
    }

    fn of(&mut self, resource: Resource) -> &mut TokenBucket {
        let found = self.by_resource.iter_mut().find(|(each, _)| *each == resource);
        &mut found.expect("the resource has a rate").1
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::advance;

    use super::*;

    fn account() -> &'static Account {
        Account::open(0, "lender", Breaches::unreported("lender"), 1)
    }

    #[tokio::test(start_paused = true)]
    async fn a_day_at_the_peak_with_long_ids_and_a_rescoring_of_everyone_fit_the_quota() {
        let account = account();
        for second in 0..86_400 {
            let rescored = if second < 20 { 2_000_000 } else { 0 };
            account.spend(Resource::Applications, 30_000 + rescored).unwrap();
            assert_eq!(account.charge(Resource::Decisions, 30_000 + rescored), None);
            assert_eq!(account.charge(Resource::LogBytes, 30_000 * 128), None);
            advance(Duration::from_secs(1)).await;
        }
        assert!(account.owner.breaches.recent().is_empty());
    }

    #[tokio::test(start_paused = true)]
    async fn while_the_store_is_away_a_token_fills_the_disk_little_faster_than_an_honest_one() {
        let (honest, mut waiting, mut taken) = (account(), 0, 0);
        // The gateway restarts every ten minutes, which gives the flood a new account.
        for _ in 0..6 {
            let flood = account();
            for _ in 0..600 {
                honest.spend_applications(30_000, waiting).unwrap();
                let calls = (0..100).filter(|_| flood.spend_applications(10_000, waiting).is_ok()).count();
                taken += calls as i64 * 10_000;
                waiting += calls as i64 * 10_000 + 30_000;
                advance(Duration::from_secs(1)).await;
            }
        }
        assert!(taken < 3600 * 30_000 * 3 / 2, "{taken}");
    }

    #[tokio::test(start_paused = true)]
    async fn the_factor_scales_a_rate_and_reading_it_again_refills_nothing() {
        let account = account();
        let reports = || (0..1000).filter(|_| account.spend(Resource::Reports, 1).is_ok()).count();
        account.set_factor(2.0);
        assert_eq!(reports(), 100);
        account.set_factor(2.0);
        assert_eq!(reports(), 0);
    }

    #[tokio::test]
    async fn a_client_that_hangs_up_does_not_free_its_worker() {
        let (account, (finish, finished)) = (account(), std::sync::mpsc::channel::<()>());
        assert!(futures::FutureExt::now_or_never(account.work(true, move || finished.recv())).is_none());
        assert_eq!(account.workers.available_permits(), 0);
        drop(finish);
        account.work(true, || ()).await;
    }
}
