//! One request, from its first byte to its reply: whose it is, and what it has cost beyond its decisions.
//!
//! Refusing a flood at once cures nothing, because a refusal costs nearly as much as an answer and the next
//! request follows straight away. So when a token's requests that bring no decision exceed its quota, their
//! replies are held back. A request that is held costs nothing, and keeps its connection or its stream from
//! bringing another.

use std::sync::{
    Arc, OnceLock,
    atomic::{AtomicBool, AtomicUsize, Ordering::Relaxed},
};

use axum::http::StatusCode;
use cluster::{config::Permission, net::Caller, quota::Resource};
use tokio::time::sleep;

use super::{
    request::Rejection,
    tokens::{Holder, Tokens},
};
use crate::{
    limits::{HEALTH_CHECKS, MAX_SINGLE_BYTES, REQUEST_OVERHEAD_BYTES},
    quota::Account,
};

pub struct Visit {
    pub caller: Arc<Caller>,
    /// A proxy has asked for a status by which it can tell that a batch should go to another gateway.
    pub can_fail_over: bool,
    holder: OnceLock<Holder>,
    /// The request showed a token while the gateway could not tell whether any is valid.
    is_unchecked: AtomicBool,
    strangers: &'static Account,
    /// The bytes of the body that have been read and not yet paid for.
    body_bytes: AtomicUsize,
    applications: AtomicUsize,
    is_refused_for_debt: AtomicBool,
}

impl Visit {
    pub fn new(caller: Arc<Caller>, tokens: &Tokens) -> Self {
        let (holder, is_unchecked, body_bytes, applications, is_refused_for_debt) = Default::default();
        Self {
            caller,
            can_fail_over: false,
            holder,
            is_unchecked,
            strangers: tokens.strangers,
            body_bytes,
            applications,
            is_refused_for_debt,
        }
    }

    /// If the token is valid, charges this request and its connection to the token's account.
    pub fn identify(&self, tokens: &Tokens, token: Option<&[u8]>) {
        match token.map(|token| tokens.holder(token)) {
            Some(Ok(holder)) => {
                self.caller.vouch_for(&holder.account.owner);
                self.holder.get_or_init(|| holder);
            }
            Some(Err(Rejection::NoTokens)) => self.is_unchecked.store(true, Relaxed),
            _ => {}
        }
    }

    /// Checks the token's permission. Call this before any of the body is read.
    pub fn authorize(&self, needed: Permission) -> Result<Holder, Rejection> {
        let unknown =
            || if self.is_unchecked.load(Relaxed) { Rejection::NoTokens } else { Rejection::BadToken };
        let holder = *self.holder.get().ok_or_else(unknown)?;
        holder.permissions.require(needed).map(|()| holder)
    }

    pub fn account(&self) -> &'static Account {
        self.holder.get().map_or(self.strangers, |holder| holder.account)
    }

    pub fn note_read(&self, bytes: usize) {
        self.body_bytes.fetch_add(bytes, Relaxed);
    }

    /// Notes how many applications the request has brought. A request with none is charged as overhead, so pass 0 if
    /// they are turned away through the client's own fault.
    pub fn note_applications(&self, count: usize) {
        self.applications.store(count, Relaxed);
    }

    /// Charges the request's overhead, and returns once its reply may leave.
    pub async fn settle(&self, status: StatusCode, reply_bytes: usize, is_health_check: bool) {
        let mut overhead = self.take_excess_bytes();
        if self.applications.load(Relaxed) == 0 {
            overhead += REQUEST_OVERHEAD_BYTES + reply_bytes;
        }
        let mut debt = self.charge(overhead);
        if is_health_check {
            debt = debt.and_then(|_| self.caller.charge_health_check(HEALTH_CHECKS));
        }
        if let Some(debt) = debt {
            Box::pin(sleep(debt)).await;
        }
        tracing::debug!(status = status.as_u16(), "replied");
    }

    pub fn note_refusal_for_debt(&self) {
        self.is_refused_for_debt.store(true, Relaxed);
    }

    fn charge(&self, overhead: usize) -> Option<std::time::Duration> {
        match self.is_refused_for_debt.load(Relaxed) {
            true => self.account().charge_refusal(overhead),
            false => self.account().charge(Resource::Overhead, overhead),
        }
    }

    /// A body that is padded far beyond what its applications need is overhead too.
    fn take_excess_bytes(&self) -> usize {
        self.body_bytes.swap(0, Relaxed).saturating_sub(self.applications.load(Relaxed) * MAX_SINGLE_BYTES)
    }
}

/// A client that hangs up before its reply still pays for what it sent.
impl Drop for Visit {
    fn drop(&mut self) {
        self.charge(self.take_excess_bytes());
    }
}
