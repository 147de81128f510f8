//! A gateway that is told to stop says that it is not ready, and goes on answering while another is still starting. So a
//! rolling restart leaves clients with a gateway, however hasty it is.

use commit::view::Service;
use control::{clock, ledger::keys};
use tokio::time::{sleep, timeout};

use super::Views;
use crate::limits;

impl Views {
    pub async fn drain(&self) {
        let is_of_use = self.tell(|viewer, now| {
            viewer.on_stopping();
            viewer.is_ready(now) && viewer.lease().version().is_some()
        });
        if is_of_use {
            timeout(limits::LONGEST_DRAIN, self.until_relieved()).await.ok();
        }
    }

    /// Returns once another gateway serves, or none is starting, or the ledger cannot say.
    async fn until_relieved(&self) -> Option<()> {
        // A renewal of its own that was under way may still say that it serves.
        let own = format!("{}{}/", keys::GATEWAYS, self.node.name);
        let list = async |patience| {
            let mut entries = timeout(patience, self.ledger.list(keys::GATEWAYS)).await.ok()?.ok()?;
            entries.retain(|it| !it.key.starts_with(&own));
            Some(entries)
        };
        let mut before = list(limits::DRAIN_SILENCE).await?;
        let mut last_sign = clock::now();
        loop {
            let is_one_starting =
                before.iter().any(|it| matches!(keys::gateway_status(it).service, Service::Starting));
            let patience = if is_one_starting { limits::STARTING_SILENCE } else { limits::DRAIN_SILENCE };
            if clock::now().since(last_sign) >= patience {
                return Some(());
            }
            sleep(limits::DRAIN_POLL).await;
            let entries = list(patience).await?;
            // A gateway that has died leaves its registration behind, so only renewals count.
            for renewal in entries.iter().filter(|it| !before.contains(it)) {
                match keys::gateway_status(renewal).service {
                    Service::Serving => return Some(()),
                    Service::Starting => last_sign = clock::now(),
                    Service::Out => {}
                }
            }
            before = entries;
        }
    }
}
