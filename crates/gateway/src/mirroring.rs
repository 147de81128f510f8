//! Keeps a call open to each of the bank's embedders, which hold further copies of the decision log.
//! They have connections and a thread of their own, so that no ping waits behind decisions, nor they behind other work.

use std::{collections::BTreeMap, convert::Infallible, sync::Arc, time::Duration};

use charter::Role;
use cluster::{Node, net, wire::mirror::Synced};
use decisions::Lines;
use futures::{FutureExt, TryFutureExt, TryStreamExt};
use prometheus_client::metrics::gauge::Gauge;
use tokio::time::{Instant, sleep, sleep_until};
use tokio_util::task::AbortOnDropHandle;
use tonic::{Code, Status};

use crate::{limits, view::Views};

/// The embedders are among those that the gateway pings, so it finds them just as well while the ledger is away.
pub async fn keep(node: Arc<Node>, views: Arc<Views>, lines: Lines) -> Infallible {
    let help = "The bank's embedders that hold a copy of what this gateway logs";
    let count = node.register("decision_mirrors", help, Gauge::<i64>::default());
    let help = "Whether this gateway's own disk holds a copy of what it logs";
    let own_copy = node.register("decision_own_copy", help, Gauge::<i64>::default());
    let help = "1 while this gateway has a `site`, and the store stands in for a mirror on another";
    let one_site = node.register("decision_one_site", help, Gauge::<i64>::default());
    let looker = views.clone();
    lines.look_beside_each_spare(move || looker.clone().look_for_a_dismissal().boxed());
    let mut calls = BTreeMap::<String, AbortOnDropHandle<()>>::new();
    loop {
        let addresses = views.mirrors();
        calls.retain(|address, call| addresses.contains(address) && !call.is_finished());
        // The calls are on this very thread, so those that were dropped have ended.
        views.name_mirrors(addresses.clone());
        for address in addresses {
            calls.entry(address).or_insert_with_key(|address| {
                AbortOnDropHandle::new(tokio::spawn(keep_calling(
                    node.clone(),
                    views.clone(),
                    address.clone(),
                    lines.clone(),
                )))
            });
        }
        views.note_log(lines.are_enough());
        count.set(lines.mirrors() as i64);
        one_site.set(lines.are_on_one_site().into());
        own_copy.set(lines.have_own_disk().into());
        sleep(limits::MIRRORS_REFRESH).await;
    }
}

async fn keep_calling(node: Arc<Node>, views: Arc<Views>, address: String, lines: Lines) {
    views.clear_mirror(&address).await;
    let mut pause = limits::MIRROR_RETRY;
    loop {
        let began = Instant::now();
        let mut own_site = node.site.as_ref();
        let heed = |it: &Synced| {
            // A mirror that names no site releases no answer without the store, wherever it is.
            if let Some(own) = own_site.take().filter(|_| !it.site.is_empty()) {
                views.note_site(&address, it.site == *own);
            }
            views.heed_dismissals(&it.dismissed);
        };
        let call = |entries| {
            net::dial(&node.identity, &address, node.bank(Role::Embedder), entries)
                .map_ok(|replies| replies.inspect_ok(heed))
        };
        let ended = lines.feed(call).await;
        if began.elapsed() > limits::MIRROR_TRUSTED_AFTER {
            pause = limits::MIRROR_RETRY;
        }
        match ended {
            // Each mirror that comes or goes begins a new stream, so one that keeps failing is asked ever less often.
            Err(failure) if is_the_mirrors_fault(&failure) => {
                tracing::warn!(
                    address,
                    "an embedder is not mirroring the log: {}",
                    cluster::explain(&failure)
                );
                rest(pause.wait(), &failure, || lines.are_enough()).await;
                pause = pause.doubled();
            }
            _ => sleep_until(began + limits::REDIAL_AFTER).await,
        }
    }
}

/// A gateway with too few copies refuses everything, so it does not wait out the pause for a mirror that only fell silent.
/// That one cannot be dialled too often, since each silence takes a while.
async fn rest(pause: Duration, failure: &Status, has_enough: impl Fn() -> bool) {
    let end = Instant::now() + pause;
    sleep(limits::REDIAL_AFTER).await;
    while Instant::now() < end && (failure.code() != Code::DeadlineExceeded || has_enough()) {
        sleep(limits::MIRRORS_REFRESH).await;
    }
}

/// As opposed to the connection's.
fn is_the_mirrors_fault(failure: &Status) -> bool {
    use Code::{DeadlineExceeded, FailedPrecondition, ResourceExhausted, Unimplemented};
    matches!(failure.code(), DeadlineExceeded | FailedPrecondition | ResourceExhausted | Unimplemented)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_mirror_that_fell_silent_is_dialled_again_as_soon_as_there_is_no_other() {
        let (pause, second) = (Duration::from_secs(4), Duration::from_secs(1));
        for (code, other_lasts, rests) in [
            (Code::DeadlineExceeded, Duration::ZERO, limits::REDIAL_AFTER),
            (Code::DeadlineExceeded, second, second),
            (Code::DeadlineExceeded, Duration::MAX, pause),
            (Code::ResourceExhausted, Duration::ZERO, pause),
        ] {
            let began = Instant::now();
            rest(pause, &Status::new(code, ""), || began.elapsed() < other_lasts).await;
            assert!(began.elapsed().abs_diff(rests) <= limits::MIRRORS_REFRESH, "{code} {other_lasts:?}");
        }
    }
}
