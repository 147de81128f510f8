//! Whether the other gateways hear members that this one does not. By itself a gateway cannot tell its own cut line from
//! a member that is away, and a proxy cannot tell a degraded answer from a full one.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
};

use charter::Role;
use cluster::ledger::Ledger;
use control::ledger::{
    heartbeat::{Heartbeat, News},
    keys::HEARTBEATS,
};
use tokio::time::{sleep, timeout};

use crate::{
    limits::{SIBLINGS_EVERY, SIBLINGS_SILENCE},
    view::Views,
};

pub struct Siblings {
    views: Arc<Views>,
    do_better: AtomicBool,
}

impl Siblings {
    pub fn new(views: Arc<Views>) -> Self {
        Self { views, do_better: false.into() }
    }

    /// It is only a hint: a proxy that finds no better gateway asks again, and is then answered.
    pub fn do_better(&self) -> bool {
        self.do_better.load(Relaxed) && self.lacks_a_member()
    }

    fn lacks_a_member(&self) -> bool {
        self.views.current().is_some_and(|view| !view.missing.is_empty())
    }

    pub async fn keep(&self, ledger: &Ledger) -> Infallible {
        loop {
            sleep(SIBLINGS_EVERY).await;
            self.do_better.store(self.lacks_a_member() && half_hear_everyone(ledger).await, Relaxed);
        }
    }
}

/// Half of the gateways can carry the load, as when a site is lost. If one were enough, a member could steer all
/// traffic to the only one that it answers.
async fn half_hear_everyone(ledger: &Ledger) -> bool {
    let gateways = format!("{HEARTBEATS}{}/", Role::Gateway);
    let Ok(Ok(entries)) = timeout(SIBLINGS_SILENCE, ledger.list(&gateways)).await else { return false };
    let live =
        Vec::from_iter(entries.iter().filter_map(Heartbeat::of).filter(|it| it.age() < SIBLINGS_SILENCE));
    let is_whole =
        |it: &&Heartbeat| matches!(it.news, News::Gateway { hears_everyone: true, refusal: None, .. });
    2 * live.iter().filter(is_whole).count() >= live.len().max(1)
}
