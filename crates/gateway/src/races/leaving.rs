use cluster::config::Limits;
use control::ledger::keys;
use std::sync::Arc;

use super::{Gateway, with_the_clock_stopped};
use crate::view::Views;

fn views(Gateway { node, metrics, ledger, store, .. }: &Gateway) -> Arc<Views> {
    let (cache, limits) = (node.cache(store).unwrap(), Limits::default());
    let views =
        Views::new(node.clone(), ledger.clone(), (cache.store().clone(), cache), metrics.clone(), &limits);
    Arc::new(views.unwrap())
}

#[tokio::test(start_paused = true)]
async fn a_write_under_way_at_sigterm_leaves_no_registration_for_a_roll_out_to_wait_for() {
    with_the_clock_stopped(async {
        let gateway = &mut Gateway::new();
        let views = views(gateway);
        let Gateway { ledger, registrations, .. } = gateway;

        // SIGTERM drops the keeping, wherever it has got to.
        let write = tokio::select! {
            write = registrations.recv() => write.unwrap(),
            never = views.keep() => match never {},
        };
        let land_late = async {
            // Calls share one line, so a deletion that did not wait has been carried out when this returns.
            ledger.list(keys::GATEWAYS).await.unwrap();
            write.land();
        };
        tokio::join!(biased; views.leave(), land_late);
        assert_eq!(ledger.list(keys::GATEWAYS).await.unwrap(), []);
    })
    .await;
}

#[tokio::test]
async fn a_write_that_was_given_up_and_lands_after_the_leave_fails_and_the_next_process_still_registers() {
    let gateway = &mut Gateway::new();
    let (leaving, next) = (views(gateway), views(gateway));
    let given_up = tokio::select! {
        write = gateway.registrations.recv() => write.unwrap(),
        never = leaving.keep() => match never {},
    };
    leaving.leave().await;
    given_up.land();
    let ledger = gateway.ledger.clone().patient(super::PATIENCE);
    assert_eq!(ledger.list(keys::GATEWAYS).await.unwrap(), []);

    let registered = async {
        while ledger.list(keys::GATEWAYS).await.unwrap().is_empty() {
            gateway.registrations.recv().await.unwrap().land();
        }
    };
    tokio::select! {
        () = registered => {}
        never = next.keep() => match never {},
    }
}

#[tokio::test]
async fn a_leave_that_meets_a_restart_of_the_ledger_is_tried_again() {
    let gateway = &mut Gateway::new();
    let views = views(gateway);
    tokio::select! {
        write = gateway.registrations.recv() => write.unwrap().land(),
        never = views.keep() => match never {},
    }
    gateway.ledger_fails_once.store(true, std::sync::atomic::Ordering::Relaxed);
    views.leave().await;
    assert_eq!(gateway.ledger.clone().patient(super::PATIENCE).list(keys::GATEWAYS).await.unwrap(), []);
}

/// An expired entry is deleted by its revision and its bytes, and a restored ledger gives the revision out again.
#[tokio::test]
async fn no_two_renewals_have_the_same_bytes() {
    let gateway = &mut Gateway::new();
    let views = views(gateway);
    let Gateway { ledger, registrations, .. } = gateway;
    let watch = async {
        let mut seen = Vec::new();
        registrations.recv().await.unwrap().land();
        while seen.len() < 3 {
            let next = registrations.recv().await.unwrap();
            let entry = ledger.list(keys::GATEWAYS).await.unwrap().remove(0);
            assert!(!seen.contains(&entry.value), "{entry:?}");
            seen.push(entry.value);
            next.land();
        }
    };
    tokio::select! {
        () = watch => {}
        never = views.keep() => match never {},
    }
}
