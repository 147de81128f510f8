use cluster::config::Limits;
use control::ledger::keys;
use std::sync::Arc;

use super::{Gateway, with_the_clock_stopped};
use crate::versions::Versions;

#[tokio::test(start_paused = true)]
async fn a_write_under_way_at_sigterm_leaves_no_registration_for_a_roll_out_to_wait_for() {
    with_the_clock_stopped(async {
        let Gateway { node, metrics, members, ledger, registrations, store, .. } = &mut Gateway::new();
        let cache = node.cache(store).unwrap();
        let versions = Versions::new(
            node.clone(),
            ledger.clone(),
            cache,
            members.clone(),
            metrics.clone(),
            &Limits::default(),
        );
        let versions = Arc::new(versions.unwrap());

        // SIGTERM drops the keeping, wherever it has got to.
        let write = tokio::select! {
            write = registrations.recv() => write.unwrap(),
            never = versions.keep() => match never {},
        };
        let land_late = async {
            // Calls share one line, so a deletion that did not wait has been carried out when this returns.
            ledger.list(keys::GATEWAYS).await.unwrap();
            write.land();
        };
        tokio::join!(biased; versions.leave(), land_late);
        assert_eq!(ledger.list(keys::GATEWAYS).await.unwrap(), []);
    })
    .await;
}
