//! What the ledger knows of who is at work, for an operator.

use std::{sync::Arc, time::Duration};

use charter::{Charter, MemberSet};
use cluster::{
    identity::Peer,
    ledger::{Ledger, LedgerError},
};
use tokio::time::sleep;

use crate::{
    directory::Directory,
    keys::{GATEWAYS, PULSE, Report},
};

/// A few of the leader's beats.
const PULSE_WATCH: Duration = Duration::from_millis(500);

pub struct Census(Directory);

impl Census {
    pub fn new(ledger: Ledger, charter: Arc<Charter>) -> Self {
        Self(Directory { ledger, charter })
    }

    /// Every trainer and embedder that has enlisted and not taken its leave, with its address.
    pub async fn enlisted(&self) -> Result<Vec<(Peer, String)>, LedgerError> {
        Ok(self.0.listings().await?.into_iter().map(|listing| (listing.peer, listing.address)).collect())
    }

    /// Strikes off a node that died for good, and says whether it was listed. A live one enlists again.
    pub async fn forget(&self, address: &str) -> Result<bool, LedgerError> {
        let mut listed = self.enlisted().await?;
        listed.retain(|(_, its)| its == address);
        for &(peer, _) in &listed {
            self.0.strike_off(peer, address).await?;
        }
        Ok(!listed.is_empty())
    }

    pub async fn is_led(&self) -> Result<bool, LedgerError> {
        let beat = async || Ok::<_, LedgerError>(self.0.ledger.get(PULSE).await?.map(|it| it.revision));
        let before = beat().await?;
        sleep(PULSE_WATCH).await;
        Ok(beat().await? != before)
    }

    pub async fn lacking_everywhere(&self) -> Option<MemberSet> {
        lacking_everywhere(&self.0.ledger).await
    }
}

/// The members that no gateway can get the version from. If only some cannot, the fault may be the bank's.
pub(crate) async fn lacking_everywhere(ledger: &Ledger) -> Option<MemberSet> {
    let entries = ledger.list(GATEWAYS).await.ok()?;
    let lacking = entries.iter().map(|entry| Report::of(entry).lacking.bits());
    lacking.reduce(|all, one| all & one).map(MemberSet::from_bits).filter(|members| !members.is_empty())
}
