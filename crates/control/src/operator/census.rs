//! What the ledger knows of who is at work.

use std::{collections::BTreeMap, time::Duration};

use charter::MemberSet;
use cluster::{
    identity::Peer,
    ledger::{EtcdStatus, LedgerError},
    work::Headcount,
};
use tokio::time::sleep;

use super::Operator;
use crate::ledger::{
    directory::{Directory, Listing},
    heartbeat::{Heartbeat, News},
    keys::{self, PULSE},
};

/// A few of the leader's beats.
const PULSE_WATCH: Duration = Duration::from_millis(500);

impl Operator {
    /// Every trainer and embedder that has enlisted and not taken its leave, with its address.
    pub async fn enlisted(&self) -> Result<Vec<(Peer, String)>, LedgerError> {
        let listings = self.directory().listings().await?;
        Ok(listings.into_iter().map(|listing| (listing.peer, listing.address)).collect())
    }

    /// Strikes off a node that died or stopped for good, and says whether it was listed. A live one enlists again.
    /// An embedder may only be cut off, so this does not end its [stay](commit::presence::Stay).
    pub async fn forget(&self, address: &str) -> Result<bool, LedgerError> {
        let (directory, is_it) = (self.directory(), |listing: &&Listing| listing.address == address);
        let (enlisted, stopped) = (directory.listings().await?, directory.stopped().await?);
        for listing in enlisted.iter().filter(is_it) {
            directory.update(listing.peer, |nodes| nodes.remove(address)).await?;
        }
        for listing in stopped.iter().filter(is_it) {
            directory.update_stopped(listing.peer, |nodes| _ = nodes.remove(address)).await?;
        }
        Ok(enlisted.iter().chain(&stopped).any(|listing| is_it(&listing)))
    }

    /// By member, if it has any, as the coordinator whose heartbeat is newest has heard.
    pub async fn workers(&self) -> Result<BTreeMap<String, Headcount>, LedgerError> {
        let mut beats = self.ledger.list(keys::HEARTBEATS).await?;
        beats.sort_by_key(|entry| entry.revision);
        let mut heard = beats.iter().rev().filter_map(Heartbeat::of).filter_map(|beat| match beat.news {
            News::Coordinator(attendance) => Some(attendance.workers),
            _ => None,
        });
        Ok(heard.next().unwrap_or_default())
    }

    /// The status of each of the ledger's servers that is an etcd and answers.
    pub async fn etcd_statuses(&self) -> Vec<EtcdStatus> {
        self.ledger.etcd_statuses().await
    }

    pub async fn is_led(&self) -> Result<bool, LedgerError> {
        let beat = async || Ok::<_, LedgerError>(self.ledger.get(PULSE).await?.map(|it| it.revision));
        let before = beat().await?;
        sleep(PULSE_WATCH).await;
        Ok(beat().await? != before)
    }

    pub async fn lacking_everywhere(&self) -> Option<MemberSet> {
        keys::lacking_everywhere(&self.ledger, &self.charter).await
    }

    fn directory(&self) -> Directory {
        Directory { ledger: self.ledger.clone(), charter: self.charter.clone() }
    }
}
