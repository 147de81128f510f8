//! Which releases may run side by side. No earlier release exists yet, so the others here are this program
//! with another number written into its file. That tests the procedure and the rule, but no change of format.

use std::process::Command;

use client::Status;
use cluster::store::{Store, StoreConfig};
use control::ledger::{keys::RECORD, mirror};
use doctor::{Report, Severity};

use super::rotation::restart;
use crate::{
    serving::scene::{BOTH, Scene},
    support::*,
};

const OURS: &str = env!("CARGO_PKG_VERSION");

/// Has these nodes run the release that is so many minor numbers after ours, from their next start.
fn install(scene: &mut Scene, part: &str, minors: u8) -> String {
    let minor = env!("CARGO_PKG_VERSION_MINOR").parse::<u8>().unwrap() + minors;
    let release = format!("{}.{minor}.{}", env!("CARGO_PKG_VERSION_MAJOR"), env!("CARGO_PKG_VERSION_PATCH"));
    assert_eq!(release.len(), OURS.len(), "a longer number would move the rest of the program");
    let program = scene.cluster.dir.join(format!("tribunal-{release}"));
    let script = r#"[ -e "$1" ] || LC_ALL=C sed "s/$2/$3/" "$0" > "$1"; chmod +x "$1"; "$1" --version"#;
    let stamps = [OURS, &release].map(|number| format!("tribunal release {number}"));
    let version = Command::new("sh").args(["-ec", script, PROGRAM, text(&program)]).args(stamps).output();
    assert_eq!(success(version.unwrap()), format!("tribunal {release}\n"));
    for node in scene.cluster.nodes.iter_mut().filter(|node| node.name.contains(part)) {
        node.command[0] = text(&program).into();
    }
    release
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_cluster_is_upgraded_with_no_answer_lost_and_a_member_that_skips_a_release_is_refused() {
    let mut scene = Scene::up().await;
    let next = install(&mut scene, "", 1);
    restart(&mut scene, 0).await;

    // Half-way, the standbys of the old release have taken over. With the new ones, they train and roll out.
    let watch = scene.watch(BOTH);
    scene.stop("telecom-trainer-1").await;
    scene.publish(&["train", "--epochs", "1"]).await;
    let heard = scene.heard(watch).await;
    heard.assert_full();
    assert_eq!(heard.versions(), [1, 2]);

    restart(&mut scene, 1).await;
    for node in &scene.cluster.nodes {
        assert!(node.fetch("/metrics").await.unwrap().contains(&format!(r#"release="{next}""#)));
    }

    let is_stamped = async || scene.operator.record().await.unwrap().release.as_ref() == Some(&next);
    eventually("the new leader has put its release in the record", is_stamped).await;

    let too_new = install(&mut scene, "telecom", 3);
    scene.stop("telecom").await;
    scene.start("telecom");
    outlast_presence().await;
    let logs = async |node: &str, words: String| {
        eventually(&words, async || scene.nodes(node)[0].log().contains(&words)).await;
    };
    let rule = "may not run beside this one";
    logs("telecom-embedder", format!("it runs release {next}, which {rule}, {too_new}")).await;
    logs("coordinator", format!("telecom's embedder runs a release that {rule}, {next}")).await;
    scene.sample(BOTH).await.assert_all(|it| it.status == Status::Degraded && it.missing == ["telecom"]);
    let report: Report = serde_json::from_slice(&scene.command(&["doctor", "--json"]).await.stdout).unwrap();
    let refused = report.findings.iter().filter(|it| it.severity == Severity::Failed);
    let refused = refused.filter(|it| it.detail.contains(&format!("release {too_new}, which {rule}")));
    assert_eq!(refused.count(), scene.nodes("telecom").len(), "{report}");

    // Going back to the release that the others run mends it.
    install(&mut scene, "telecom", 1);
    scene.stop("telecom").await;
    scene.start("telecom");
    scene.settle(BOTH).await;
    scene.publish(&["refresh"]).await;
    scene.check().await;
}

/// etcd asks nobody for their release, so the record has to tell.
#[tokio::test]
async fn a_record_from_a_release_that_is_too_far_away_is_refused() {
    let consortium = Consortium::without_standbys().await;
    consortium.train().await;
    consortium.kill("coordinator").await;
    let (operator, release) = (consortium.operator(), format!("{}.99.0", env!("CARGO_PKG_VERSION_MAJOR")));
    let record = commit::Record { release: Some(release.clone()), ..operator.record().await.unwrap() };
    consortium.ledger().put(RECORD, cluster::wire::json(&record), &[]).await.unwrap();
    assert_fails_naming(consortium.command(&["status"]).await, &[&release, "may not run beside this one"]);
}

#[tokio::test]
async fn a_ledger_or_a_store_from_several_releases_ago_can_be_restored() {
    let mut consortium = Consortium::without_standbys().await;
    let (operator, ledger) = (consortium.operator(), consortium.ledger());
    let store = Store::open(&StoreConfig::folder(&consortium.cluster.store("bank"))).unwrap();
    let stamped = |release: &str, record| commit::Record { release: Some(release.into()), ..record };
    consortium.train().await;
    let backup = operator.record().await.unwrap();
    for (is_ledger_empty, is_store_old) in [(false, false), (true, true), (false, true)] {
        success(consortium.command(&["refresh"]).await);
        consortium.kill("coordinator").await;
        let mut old = stamped("0.1.0", backup.clone());
        if is_store_old {
            old = stamped("0.1.0", operator.record().await.unwrap());
            old.sequence += 1;
            mirror::write(&store, &old).await.unwrap();
        }
        match is_ledger_empty {
            true => _ = ledger.delete(RECORD, &[]).await.unwrap(),
            false => _ = ledger.put(RECORD, cluster::wire::json(&old), &[]).await.unwrap(),
        }
        success(consortium.command(&["repair", "restore-ledger"]).await);
        operator.record().await.unwrap();
        consortium.start("coordinator");
    }
    assert_eq!(consortium.train().await.version.0, 5);

    // An old command would drop what a later release has added to the record.
    consortium.kill("coordinator").await;
    let mut newer = stamped("99.0.0", operator.record().await.unwrap());
    newer.sequence += 1;
    mirror::write(&store, &newer).await.unwrap();
    assert_fails_naming(consortium.command(&["repair", "restore-ledger"]).await, &["99.0.0"]);
}
