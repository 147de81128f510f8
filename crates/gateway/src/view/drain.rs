//! A gateway that is told to stop says that it is not ready, and goes on answering while another is starting. So a
//! rolling restart leaves clients with a gateway, however hasty it is.
//!
//! The others speak only through the ledger, so their silence means nothing while it is slow. That silence is
//! therefore measured by this gateway's own renewals, which go the same way.

use std::time::Duration;

use cluster::{
    ledger::{Entry, LedgerError, RETRY},
    retry,
};
use commit::{rollout::RENEWAL, view::Service};
use control::ledger::keys;
use tokio::time::{Instant, sleep, timeout};

use super::Views;
use crate::limits;

impl Views {
    pub async fn drain(&self) {
        let is_of_use = self.tell(|viewer, now| {
            viewer.on_stopping();
            viewer.is_ready(now) && viewer.lease().version().is_some()
        });
        if is_of_use {
            let own = format!("{}{}/", keys::GATEWAYS, self.node.name);
            let relief = until_relieved(&own, || self.ledger.list(keys::GATEWAYS));
            timeout(limits::LONGEST_DRAIN, relief).await.ok();
        }
    }
}

/// Returns once another gateway serves, or none is starting. It fails if the ledger stays away, since none can then start.
async fn until_relieved<F: Future<Output = Result<Vec<Entry>, LedgerError>>>(
    own: &str,
    list: impl Fn() -> F,
) -> Result<(), LedgerError> {
    let list = || retry::within(limits::LEDGER_AWAITED_FOR, RETRY, &list);
    let is_starting =
        |it: &Entry| !it.key.starts_with(own) && keys::gateway_status(it).service == Service::Starting;
    let mut entries = list().await?;
    let mut silence = Duration::ZERO;
    let mut renewed = Instant::now();
    while silence
        < if entries.iter().any(is_starting) { limits::STARTING_SILENCE } else { limits::DRAIN_SILENCE }
    {
        sleep(limits::DRAIN_POLL).await;
        let before = std::mem::replace(&mut entries, list().await?);
        // A gateway that has died leaves its registration behind, so only renewals count.
        for renewal in entries.iter().filter(|it| !before.contains(it)) {
            match keys::gateway_status(renewal).service {
                _ if renewal.key.starts_with(own) => {
                    silence += std::mem::replace(&mut renewed, Instant::now()).elapsed().min(RENEWAL);
                }
                Service::Serving => return Ok(()),
                Service::Starting => silence = Duration::ZERO,
                Service::Out => {}
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use std::ops::Range;

    use cluster::{ledger::LedgerRevision, wire};
    use commit::view::GatewayStatus;

    use super::*;

    /// For how many whole seconds a gateway drains. Each call to the ledger takes `call_ms`, and fails in the seconds of
    /// the `outage`. Given the time, `other` says when the other gateway last ran, and as what.
    async fn drains_for(call_ms: u64, outage: Range<u64>, other: fn(f64) -> Option<(f64, Service)>) -> u64 {
        let (began, call) = (Instant::now(), Duration::from_millis(call_ms));
        let entry = |key: &str, (at, service): (f64, _)| Entry {
            key: key.into(),
            value: wire::json(&GatewayStatus { service, ..Default::default() }),
            revision: LedgerRevision((at / (RENEWAL + call).as_secs_f64()) as i64),
        };
        let list = || async {
            sleep(call).await;
            let now = began.elapsed().as_secs_f64();
            if outage.contains(&(now as u64)) {
                return Err(LedgerError::Unanswered("it is restarting".into()));
            }
            // A renewal that was under way at the signal still says this.
            let own = entry("own/1", (now, Service::Serving));
            Ok(other(now).map(|it| entry("other/1", it)).into_iter().chain([own]).collect())
        };
        until_relieved("own/", list).await.ok();
        began.elapsed().as_secs()
    }

    #[tokio::test(start_paused = true)]
    async fn a_gateway_waits_for_one_that_is_starting_although_the_ledger_is_slow_or_restarts() {
        let starting = |now| Some((now, if now < 10.0 { Service::Starting } else { Service::Serving }));
        assert_eq!(drains_for(0, 0..0, starting).await, 10);
        assert_eq!(drains_for(1500, 0..0, starting).await, 10);
        assert_eq!(drains_for(0, 0..4, starting).await, 10);
        let slow_to_register = |now| (now > 6.0).then_some((now, Service::Serving));
        assert_eq!(drains_for(1500, 0..0, slow_to_register).await, 6);
    }

    #[tokio::test(start_paused = true)]
    async fn a_gateway_stops_if_it_is_relieved_or_nobody_can_relieve_it() {
        assert_eq!(drains_for(0, 0..0, |now| Some((now, Service::Serving))).await, 0);
        assert_eq!(drains_for(0, 0..0, |_| None).await, 1);
        assert_eq!(drains_for(0, 0..0, |now| Some((now, Service::Out))).await, 1);
        assert_eq!(drains_for(0, 0..0, |_| Some((0.0, Service::Serving))).await, 1);
        assert_eq!(drains_for(0, 0..0, |_| Some((0.0, Service::Starting))).await, 5);
        assert_eq!(drains_for(0, 0..60, |_| None).await, 5);
    }
}
