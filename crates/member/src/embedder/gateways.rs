//! What the gateways' pings say: which version is served, and how far each gateway has followed this member's log.
//! It is how a member learns that an update is served, without any word with the ledger.

use std::{collections::HashMap, time::Duration};

use charter::{ServingTerms, SignedVersion};
use tokio::time::Instant;

/// Every live gateway finds an embedder within this time of its starting, or waking from a pause.
const FOUND_WITHIN: Duration = Duration::from_secs(1);
const MAX_GATEWAYS: usize = 256;

#[derive(Default)]
pub struct Gateways {
    /// A gateway that has sent no ping for this long is not waited for. It must catch up before it answers again.
    gone_after: Duration,
    by_name: HashMap<String, Progress>,
    /// The times of the first and the latest ping in the current run of pings. A long silence starts a new run.
    heard: Option<(Instant, Instant)>,
    /// The active version, according to the latest ping.
    pub version: Option<SignedVersion>,
    /// One that a ping has named beside it, since this was last taken.
    pub next_version: Option<SignedVersion>,
    /// The highest position in this member's log that a gateway or a coordinator has reported.
    pub highest_position: u64,
    /// The last position of the log's open loss, or 0. It is kept here so that a ping need not wait for the log.
    pub lost_through: u64,
}

#[derive(Clone, Copy)]
struct Progress {
    heard: Instant,
    position: u64,
    revision: u64,
}

impl Gateways {
    pub fn new(terms: &ServingTerms) -> Self {
        Self { gone_after: terms.gone_after(), ..Self::default() }
    }

    pub fn hear(&mut self, gateway: String, version: &SignedVersion, position: u64, revision: u64) {
        let now = Instant::now();
        let began =
            self.heard.filter(|&(_, latest)| now - latest < FOUND_WITHIN).map_or(now, |(began, _)| began);
        self.heard = Some((began, now));
        if self.version.as_ref() != Some(version) {
            self.version = Some(version.clone());
        }
        if self.by_name.len() == MAX_GATEWAYS {
            self.by_name.retain(|_, progress| now - progress.heard < self.gone_after);
        }
        if self.by_name.len() < MAX_GATEWAYS || self.by_name.contains_key(&gateway) {
            self.by_name.insert(gateway, Progress { heard: now, position, revision });
        }
    }

    /// If every live gateway serves this position, a revision that all of them have reached.
    pub fn revision_serving(&self, position: u64) -> Option<u64> {
        let (began, latest) = self.heard.filter(|&(_, latest)| latest.elapsed() < FOUND_WITHIN)?;
        let live = self.by_name.values().filter(|progress| latest - progress.heard < self.gone_after);
        let all_serve = latest - began >= FOUND_WITHIN && live.clone().all(|it| it.position >= position);
        live.map(|progress| progress.revision).min().filter(|_| all_serve)
    }
}

#[cfg(test)]
mod tests {
    use charter::{Digest, Signature, Version};

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_position_is_served_once_no_live_gateway_lacks_it() {
        let version =
            SignedVersion { version: Version(1), manifest: Digest::default(), signature: Signature([0; 64]) };
        let mut gateways = Gateways::new(&ServingTerms::default());
        let mut after = async |tenths: u32, pings: &[(&str, u64)]| {
            for _ in 0..tenths {
                tokio::time::advance(Duration::from_millis(100)).await;
                pings.iter().for_each(|&(name, position)| {
                    gateways.hear(name.into(), &version, position, 10 + position)
                });
            }
            gateways.revision_serving(5)
        };
        assert_eq!(after(5, &[("a", 5)]).await, None, "another may have yet to find this embedder");
        assert_eq!(after(20, &[("a", 6), ("b", 4)]).await, None);
        assert_eq!(after(1, &[("a", 6), ("b", 5)]).await, Some(15));
        assert_eq!(after(100, &[]).await, None);
        assert_eq!(after(1, &[("a", 6)]).await, None, "it is this embedder that was paused");
        assert_eq!(after(10, &[("a", 6)]).await, Some(16));
    }
}
