//! What the stores keep from night to night, and what they let go.

use std::fs;

use charter::{RunId, Version};
use control::reports::Report;
use data::synth;
use lab::campaign::disk::{self, StoreOutage};

use super::damage::files;
use crate::support::*;

async fn trained() -> Consortium {
    let consortium = Consortium::under(
        synth::Settings { members: 3, ..small_world() },
        &["keep_versions = 2", "explain_days = 0"],
    )
    .await;
    consortium.train().await;
    consortium
}

#[tokio::test]
async fn members_keep_signatures_only_for_the_versions_that_are_kept() {
    let consortium = trained().await;
    for job in ["refresh", "rollback", "refresh", "rollback", "rollback", "train"] {
        success(consortium.command(&[job]).await);
    }
    for member in consortium.world.members() {
        let store = consortium.cluster.store(member);
        eventually("the last run's scratch is deleted", async || files(&store.join("scratch")).is_empty())
            .await;
        eventually("the old signatures are pruned", async || files(&store.join("signed")).len() <= 3).await;
        let signed = fs::read_dir(store.join("signed")).unwrap().map(|file| file.unwrap().file_name());
        let mut kept: Vec<_> = signed.map(|name| name.to_str().unwrap()[..2].to_owned()).collect();
        kept.sort();
        assert_eq!(kept, ["5-", "6-", "7-"]);
    }
}

#[tokio::test]
async fn a_second_rollback_that_names_no_version_undoes_the_first() {
    let (consortium, mut digests) = (trained().await, Vec::new());
    for job in [&["train", "--epochs", "5"][..], &["rollback"], &["rollback"]] {
        digests.push(consortium.json::<control::operator::Published>(job).await.model_digest);
    }
    assert!(digests[1] != digests[0] && digests[2] == digests[0]);
}

#[tokio::test]
async fn a_void_report_that_cannot_be_deleted_never_becomes_valid() {
    let consortium = trained().await;
    let (file, reports) = (consortium.file("bank"), consortium.cluster.store("bank").join("reports"));
    fs::rename(&file, file.with_extension("aside")).unwrap();
    assert_fails_naming(consortium.command(&["train"]).await, &["run 2 halted"]);
    fs::rename(file.with_extension("aside"), &file).unwrap();
    for _ in 0..4 {
        success(consortium.command(&["refresh"]).await);
        disk::copy(&reports.join("1"), &reports.join("2")).ok();
        assert_fails_naming(consortium.command(&["report", "--run", "2", "--json"]).await, &["no report"]);
    }
}

#[tokio::test]
async fn no_report_is_lost_while_the_store_cannot_reach_them() {
    let consortium = trained().await;
    let first: Report = consortium.json(&["report"]).await;
    let outage = StoreOutage::begin(&consortium.cluster.store("bank").join("reports")).unwrap();
    success(consortium.command(&["rollback", "--to", "1"]).await);
    let refresh = tokio::spawn(consortium.command(&["refresh"]));
    let waits = async || consortium.status().await.training.reason.is_some_and(|it| it.contains("reports/3"));
    eventually("the refresh waits for its report, or has ended", async || {
        refresh.is_finished() || waits().await
    })
    .await;
    outage.end().unwrap();
    success(refresh.await.unwrap());

    for version in [2, 3] {
        let report: Report = consortium.json(&["report", "--version", &version.to_string()]).await;
        assert_eq!((report.run, report.version), (RunId(version), Some(Version(version))));
        assert_eq!(report.figures, first.figures);
    }
}
