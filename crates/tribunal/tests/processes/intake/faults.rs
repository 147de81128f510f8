use std::{
    collections::BTreeSet,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    time::Duration,
};

use futures::future::join_all;
use rand::{RngExt, SeedableRng};
use rand_chacha::ChaCha8Rng;
use rustix::process::Signal;
use tokio::time::sleep;
use updates::rule::Batches;

use super::*;

const WRITERS: usize = 3;
/// Each writer goes round this many customers of its own, and gives each the other donor's row on every lap.
const CUSTOMERS: usize = 40;

#[tokio::test(flavor = "multi_thread")]
async fn no_acknowledged_update_is_lost_repeated_or_reordered_while_embedders_fail_and_versions_change() {
    let mut consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let donors = consortium.opposites().await;
    let customers = Vec::from_iter(consortium.customers().into_iter().filter(|it| !donors.contains(it)));
    let customers = &customers[..WRITERS * CUSTOMERS];
    let rows = |&customer| donors.map(|donor| consortium.lent("payroll", &[(customer, donor)]));
    let rows: Vec<_> = customers.iter().map(rows).collect();

    // Half of the submissions are sent twice, the second time after the next one, as a careless client might.
    let (stop, dir) = (AtomicBool::new(false), consortium.cluster.dir.clone());
    let write = async |writer: usize| {
        let (intake, mut positions) = (local::intake_in(&dir, "payroll").unwrap(), Vec::new());
        let submit = async |number: usize| {
            let rows = rows[writer * CUSTOMERS + number % CUSTOMERS][number / CUSTOMERS % 2].clone();
            intake.update(&format!("{writer} {number}"), rows).await.unwrap().position
        };
        while !stop.load(Relaxed) || positions.len() < 2 * CUSTOMERS {
            positions.push(submit(positions.len()).await);
            if let Some(earlier) = positions.len().checked_sub(2).filter(|number| number % 2 == 0) {
                assert_eq!(submit(earlier).await, positions[earlier]);
            }
            sleep(Duration::from_millis(20)).await;
        }
        positions
    };
    let strike = async {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for (round, order) in ["refresh", "train", "rollback"].into_iter().enumerate() {
            let order = tokio::spawn(consortium.command(&[order]));
            for victim in ["payroll-embedder-0", "payroll-embedder-1", "payroll-embedder"] {
                sleep(Duration::from_millis(rng.random_range(100..700))).await;
                if round == 1 && victim.ends_with('0') {
                    consortium.signal(victim, Signal::STOP);
                    sleep(Duration::from_secs(5)).await;
                    consortium.signal(victim, Signal::CONT);
                    continue;
                }
                consortium.kill(victim).await;
                consortium.nodes(victim).iter().for_each(|node| fs::remove_dir_all(&node.data_dir).unwrap());
                consortium.start(victim);
                consortium.ready(victim).await;
            }
            success(order.await.unwrap());
        }
        stop.store(true, Relaxed);
    };
    let (acknowledged, ()) = tokio::join!(join_all((0..WRITERS).map(write)), strike);

    let mut all = acknowledged.concat();
    all.sort_unstable();
    assert!(acknowledged.iter().all(|positions| positions.is_sorted()));
    assert!(all.is_sorted_by(|a, b| a < b), "two submissions have one position");
    consortium.intake("payroll").served(all[all.len() - 1]).await.unwrap();
    let keys = customers.iter().map(CustomerId::key).collect();
    let log = updates::LogView::of_customers(&consortium.store_of("payroll"), &keys, 0).await.unwrap();
    let logged = keys.iter().flat_map(|key| log.index().history(key)).map(|row| row.submission);
    assert_eq!(BTreeSet::from_iter(logged).len(), all.len(), "the log has each submission, and no other");
    for rows in keys.iter().map(|key| log.index().history(key)) {
        for (at, row) in rows.iter().enumerate() {
            // Only a retry that could not see its first attempt may leave a second copy.
            for copy in rows[..at].iter().filter(|it| it.submission == row.submission) {
                let was_known = copy.batch == row.batch || log.index().has_seen(row.batch, copy.batch);
                assert!(!was_known, "{} repeats {}", row.position, copy.position);
            }
        }
    }
    let stored_at = keys.iter().flat_map(|key| log.index().history(key)).map(|row| row.position);
    assert_eq!(
        Vec::from_iter(BTreeSet::from_iter(stored_at)),
        all,
        "each submission has one position, and no other is taken"
    );
    let holds_the_last_rows = async |consortium: &Consortium| {
        let held = consortium.held_from("payroll").await;
        for (writer, positions) in acknowledged.iter().enumerate() {
            for number in positions.len() - CUSTOMERS..positions.len() {
                let customer = customers[writer * CUSTOMERS + number % CUSTOMERS];
                assert_eq!(
                    held[&customer.key()],
                    held[&donors[number / CUSTOMERS % 2].key()],
                    "{writer} {number}"
                );
            }
        }
    };
    holds_the_last_rows(&consortium).await;
    // By now the log has been packed, and a new version reads all of it from the start.
    success(consortium.command(&["refresh"]).await);
    holds_the_last_rows(&consortium).await;

    // A store that is put back to a copy from before every update must not pass new ones off as served.
    consortium.kill("payroll-embedder").await;
    fs::remove_dir_all(consortium.cluster.store("payroll").join("updates")).unwrap();
    consortium.start("payroll-embedder");
    for donor in donors {
        consortium.update_with("payroll", customers[0], donor).await;
        let held = consortium.held_from("payroll").await;
        assert_eq!(held[&customers[0].key()], held[&donor.key()]);
    }

    // With no coordinator an update is still taken. Once it has waited too long, its member counts as missing.
    consortium.kill("coordinator").await;
    let (intake, client) = (consortium.intake("payroll"), consortium.client());
    let accepted = intake.update("waiting", rows[0][0].clone()).await.unwrap();
    let missing = async || client.score(customers[0], false).await.unwrap().missing;
    eventually("payroll is missing", async || missing().await == ["payroll"]).await;
    consortium.start("coordinator");
    intake.served(accepted.position).await.unwrap();
    eventually("payroll is back", async || missing().await.is_empty()).await;
}
