//! Stores that are put back, or lose objects, while their nodes stay up.

use super::{damage::*, trial::*};

#[tokio::test]
async fn what_a_store_loses_in_mid_run_is_stored_again_before_the_version_is_published() {
    let mut trial = Trial::up().await;
    let train = trial.order_until(50).await;
    let losses =
        [("bank", "listing"), ("insurer", "table"), ("payroll", "preprocessing"), ("retailer", "roster")];
    let folders = losses.map(|(member, kind)| trial.store(member).join("sealed/1").join(kind));
    folders.iter().for_each(|folder| empty(folder));
    trial.finish(train).await;
    for folder in folders {
        assert!(folder.exists() && !files(&folder).is_empty(), "{} is lost", folder.display());
    }
}
