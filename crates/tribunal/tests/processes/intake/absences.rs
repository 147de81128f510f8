//! An alert waits for a customer whom the served version does not have.

use client::AlertKind;

use super::*;

/// A consortium whose bank's table lacks `absent`, of whom the other members have rows.
struct Scene {
    consortium: Consortium,
    /// The bank's table with everyone in it.
    everyone: Records,
    absent: CustomerId,
    /// Payroll finds these two safe, as it does the absent one. They are in the bank's table.
    listed: [CustomerId; 2],
    risky: CustomerId,
}

impl Scene {
    /// Version 2 is served.
    async fn new(terms: &[&str]) -> Self {
        let consortium =
            Consortium::under(world(), &[&["privacy.label_epsilon = 'off'"], terms].concat()).await;
        publish(&consortium, "train").await;
        let ([absent, listed @ ..], risky) = consortium.safe_and_risky().await;
        let everyone = Records::read(&consortium.file("bank")).unwrap();
        let scene = Self { consortium, everyone, absent, listed, risky };
        scene.refresh_without(&[absent]).await;
        scene
    }

    /// The bank's table contains all its updates, and lacks these customers.
    async fn export_without(&self, gone: &[CustomerId]) {
        let kept = self.consortium.customers().into_iter().filter(|it| !gone.contains(it));
        self.everyone
            .borrowed(kept.map(|it| (it, it)))
            .unwrap()
            .write(&self.consortium.file("bank"))
            .unwrap();
        self.consortium.state_all_updates("bank").await;
    }

    async fn refresh_without(&self, gone: &[CustomerId]) {
        self.export_without(gone).await;
        publish(&self.consortium, "refresh").await;
    }

    async fn add(&self, customer: CustomerId) {
        let file = self.consortium.cluster.dir.join("addition.parquet");
        self.everyone.borrowed([(customer, customer)].into_iter()).unwrap().write(&file).unwrap();
        success(self.consortium.command(&["update", "--member", "bank", text(&file)]).await);
    }

    async fn delete(&self, customer: CustomerId) {
        self.consortium.delete("bank", customer).await;
    }

    async fn leap(&self, customer: CustomerId) {
        self.consortium.update_with("payroll", customer, self.risky).await;
        self.consortium.update_with("payroll", customer, customer).await;
        assert!(self.has_a_replay(customer).await, "the leap has raised no alert");
    }

    async fn has_a_replay(&self, customer: CustomerId) -> bool {
        self.consortium.until_all_have_answered(customer).await;
        self.consortium.has_a_replay(customer).await
    }
}

impl Consortium {
    pub(super) async fn delete(&self, member: &str, customer: CustomerId) {
        let file = self.cluster.dir.join("deletion.csv");
        fs::write(&file, format!("customer_id,__deleted\n{customer},true\n")).unwrap();
        success(self.command(&["update", "--member", member, text(&file)]).await);
    }

    pub(super) async fn until_all_have_answered(&self, customer: CustomerId) {
        let is_full = |it: &Answer| it.risk.is_some() && it.missing.is_empty();
        eventually("the members have answered", async || self.ask_each(customer).await.iter().all(is_full))
            .await;
    }

    /// Orders a run, and returns once it has ended or its candidate waits for approval.
    pub(super) async fn order(&self, command: &str) -> tokio::task::JoinHandle<std::process::Output> {
        let (run, operator) = (tokio::spawn(self.command(&[command])), self.operator());
        let waits = async || operator.record().await.unwrap().waiting().is_some();
        eventually("the candidate is made", async || run.is_finished() || waits().await).await;
        run
    }
}

/// Approves the candidate, if the charter asks for that.
pub(super) async fn publish(consortium: &Consortium, command: &str) {
    let run = consortium.order(command).await;
    if !run.is_finished() {
        success(consortium.command(&["approve"]).await);
    }
    success(run.await.unwrap());
}

#[tokio::test]
async fn a_replay_outlasts_the_banks_deleting_and_adding_a_customer() {
    let scene = Scene::new(&[]).await;
    scene.add(scene.absent).await;
    scene.leap(scene.absent).await;
    scene.delete(scene.absent).await;
    scene.add(scene.absent).await;
    assert!(scene.has_a_replay(scene.absent).await, "the alert has ended");
}

#[tokio::test]
async fn a_replay_waits_for_a_customer_whom_the_banks_tables_lack() {
    let scene = Scene::new(&[]).await;
    let (added, [by_update, by_table]) = (scene.absent, scene.listed);
    let (all, consortium) = ([added, by_update, by_table], &scene.consortium);
    scene.add(added).await;
    for customer in all {
        scene.leap(customer).await;
        scene.delete(customer).await;
    }
    consortium.state_all_updates("payroll").await;
    for _ in 0..2 {
        scene.refresh_without(&all).await;
    }
    for customer in [added, by_update] {
        scene.add(customer).await;
        assert!(scene.has_a_replay(customer).await, "the alert has ended");
    }
    scene.refresh_without(&[]).await;
    for customer in all {
        assert!(scene.has_a_replay(customer).await, "the alert has ended in the table");
    }
    success(consortium.command(&["repair", "clear-alerts", "--member", "payroll", "--all"]).await);
    scene.refresh_without(&[]).await;
    for customer in all {
        assert!(!scene.has_a_replay(customer).await, "the alert cannot be cleared");
    }
}

#[tokio::test]
async fn a_sealed_replay_waits_too_until_an_erasure_or_its_last_version() {
    let scene = Scene::new(&["policy.alert_versions = 3"]).await;
    let (consortium, [erased, late]) = (&scene.consortium, scene.listed);
    let (all, honest) = ([scene.absent, erased, late], fs::read(consortium.file("payroll")).unwrap());
    consortium.export("payroll", &all.map(|it| (it, scene.risky)));
    scene.refresh_without(&[]).await;
    fs::write(consortium.file("payroll"), honest).unwrap();
    scene.refresh_without(&[]).await;
    for customer in all {
        assert!(scene.has_a_replay(customer).await);
    }
    scene.refresh_without(&all).await;
    scene.add(scene.absent).await;
    assert!(scene.has_a_replay(scene.absent).await, "the alert has ended");

    success(consortium.command(&["erase", erased.as_str()]).await);
    scene.add(erased).await;
    consortium.update_with("payroll", erased, erased).await;
    assert!(!scene.has_a_replay(erased).await, "the erased rows have raised an alert");
    for _ in 0..3 {
        scene.refresh_without(&[late]).await;
    }
    scene.add(late).await;
    assert!(!scene.has_a_replay(late).await, "the alert never ends");
}

/// The absent customer comes with version 3, and leaps there. Version 4 is a rollback to one that lacks them.
async fn rolled_back_past_the_customer(terms: &[&str]) -> Scene {
    let scene = Scene::new(terms).await;
    scene.refresh_without(&[]).await;
    scene.leap(scene.absent).await;
    success(scene.consortium.command(&["rollback"]).await);
    scene
}

#[tokio::test]
async fn a_replay_outlasts_a_rollback_to_a_version_that_lacks_the_customer() {
    let mut scene = rolled_back_past_the_customer(&[]).await;
    scene.consortium.stop("coordinator").await;
    fs::remove_dir_all(scene.consortium.nodes("coordinator")[0].data_dir.join("peaks")).unwrap();
    fs::remove_dir_all(scene.consortium.cluster.store("bank").join("handed-peaks")).ok();
    scene.consortium.start("coordinator");
    scene.consortium.state_all_updates("payroll").await;
    scene.refresh_without(&[]).await;
    assert!(scene.has_a_replay(scene.absent).await, "the alert has ended");
}

#[tokio::test]
async fn a_replay_outlasts_undoing_that_rollback() {
    let scene = rolled_back_past_the_customer(&["keep_versions = 1"]).await;
    for _ in 0..2 {
        success(scene.consortium.command(&["rollback"]).await);
        assert!(scene.has_a_replay(scene.absent).await, "the alert has ended");
        success(scene.consortium.command(&["rollback"]).await);
    }
    scene.add(scene.absent).await;
    assert!(scene.has_a_replay(scene.absent).await, "the alert has ended for the added customer");
}

#[tokio::test]
async fn a_replay_that_comes_after_the_candidate_was_examined_waits_too() {
    leap_while_a_candidate_waits("keep_versions = 3").await.returns_with_a_replay().await;
}

#[tokio::test]
async fn so_it_does_if_no_past_version_is_kept() {
    leap_while_a_candidate_waits("keep_versions = 0").await.returns_with_a_replay().await;
}

async fn leap_while_a_candidate_waits(term: &str) -> Scene {
    let scene = Scene::new(&["gates.approval = true", term]).await;
    let run = scene.consortium.order("refresh").await;
    scene.add(scene.absent).await;
    scene.leap(scene.absent).await;
    scene.delete(scene.absent).await;
    success(scene.consortium.command(&["approve"]).await);
    success(run.await.unwrap());
    scene
}

impl Scene {
    async fn returns_with_a_replay(&self) {
        self.add(self.absent).await;
        assert!(self.has_a_replay(self.absent).await, "the alert has ended");
    }
}

/// Only the store's entries have the facts.
#[tokio::test]
async fn so_it_does_if_no_coordinator_lives_through_the_switch() {
    after_a_switch_that_nobody_saw("keep_versions = 3").await.returns_with_a_replay().await;
}

#[tokio::test]
async fn so_it_does_if_no_past_version_is_kept_either() {
    let scene = after_a_switch_that_nobody_saw("keep_versions = 0").await;
    scene.add(scene.absent).await;
    assert!(scene.has_a_replay(scene.absent).await, "the alert has ended");
}

async fn after_a_switch_that_nobody_saw(term: &str) -> Scene {
    let mut scene = leap_while_a_candidate_waits(term).await;
    scene.consortium.stop("coordinator").await;
    fs::remove_dir_all(scene.consortium.cluster.store("bank").join("handed-peaks")).ok();
    for node in scene.consortium.nodes("coordinator") {
        fs::remove_dir_all(node.data_dir.join("peaks")).unwrap();
    }
    scene.consortium.start("coordinator");
    scene
}

#[tokio::test]
async fn no_record_goes_on_naming_who_withdrew_an_added_customers_record() {
    let consortium = Consortium::under(world(), &[]).await;
    consortium.train().await;
    let (added, donor) = ("newcomer".parse().unwrap(), consortium.customers()[0]);
    for member in ["bank", "telecom", "payroll"] {
        consortium.update_with(member, added, donor).await;
    }
    consortium.delete("payroll", added).await;
    for command in ["status", "refresh", "refresh", "rollback"] {
        success(consortium.command(&[command]).await);
        consortium.until_all_have_answered(added).await;
        let alerts = consortium.ask_each(added).await.remove(0).alerts;
        let named = alerts.iter().filter(|it| it.kind == AlertKind::NoRecord).map(|it| it.member.as_deref());
        assert_eq!(Vec::from_iter(named), [Some("payroll")], "after {command}");
    }
}

impl Scene {
    /// One customer of the table and one who is added leap under version 2, from peaks that updates have set.
    async fn with_two_leaps(terms: &[&str]) -> (Self, [CustomerId; 2]) {
        let scene = Self::new(terms).await;
        let leapers = [scene.absent, scene.listed[0]];
        scene.add(scene.absent).await;
        for customer in leapers {
            scene.leap(customer).await;
        }
        (scene, leapers)
    }

    /// Payroll's table contains all its updates, and finds these customers risky.
    async fn refresh_with_risky(&self, customers: &[CustomerId]) {
        self.consortium.export("payroll", &Vec::from_iter(customers.iter().map(|&it| (it, self.risky))));
        self.consortium.state_all_updates("payroll").await;
        self.refresh_without(&[]).await;
        for &customer in customers {
            assert!(!self.has_a_replay(customer).await, "the table has not taken the leap back");
        }
    }

    async fn roll_back_to(&self, version: &str) {
        success(self.consortium.command(&["rollback", "--to", version]).await);
    }

    async fn replays(&self, customers: &[CustomerId]) -> Vec<bool> {
        futures::future::join_all(customers.iter().map(|&it| self.has_a_replay(it))).await
    }
}

/// A20. The bystander was updated too, and was never risky.
#[tokio::test]
async fn a_rollback_serves_an_update_with_the_replay_that_a_later_table_had_ended() {
    let (scene, [added, listed]) = Scene::with_two_leaps(&[]).await;
    let (bystander, all) = (scene.listed[1], [added, listed, scene.listed[1]]);
    scene.consortium.update_with("payroll", bystander, bystander).await;
    let table = fs::read(scene.consortium.file("payroll")).unwrap();
    for _ in 0..2 {
        scene.refresh_with_risky(&[added, listed]).await;
    }
    scene.roll_back_to("2").await;
    assert_eq!(scene.replays(&all).await, [true, true, false]);
    fs::write(scene.consortium.file("payroll"), table).unwrap();
    scene.refresh_without(&[]).await;
    assert_eq!(scene.replays(&all).await, [true, true, false]);
}

/// A20. The leaps were under neither the rollback's target nor the version that it replaces.
#[tokio::test]
async fn so_does_a_longer_rollback_that_the_member_misses() {
    let (mut scene, leapers) = Scene::with_two_leaps(&[]).await;
    scene.refresh_with_risky(&leapers).await;
    scene.consortium.kill("payroll-embedder").await;
    scene.roll_back_to("1").await;
    scene.consortium.start("payroll-embedder");
    assert_eq!(scene.replays(&leapers).await, [true, true]);
}

/// A20.
#[tokio::test]
async fn no_rollback_undoes_a_clearing_and_a_new_leap_still_counts() {
    let (scene, leapers) = Scene::with_two_leaps(&["keep_versions = 5"]).await;
    scene.refresh_without(&[]).await;
    success(scene.consortium.command(&["repair", "clear-alerts", "--member", "payroll", "--all"]).await);
    scene.refresh_without(&[]).await;
    scene.roll_back_to("4").await;
    assert_eq!(scene.replays(&leapers).await, [false, false]);
    scene.refresh_without(&[]).await;
    assert_eq!(scene.replays(&leapers).await, [false, false]);
    scene.roll_back_to("2").await;
    assert_eq!(scene.replays(&leapers).await, [false, false]);
    for customer in leapers {
        scene.leap(customer).await;
    }
}

/// A21.
#[tokio::test]
async fn a_rollback_brings_customers_back_with_their_replays() {
    let (scene, leapers) = Scene::with_two_leaps(&[]).await;
    scene.refresh_without(&leapers).await;
    scene.roll_back_to("2").await;
    assert_eq!(scene.replays(&leapers).await, [true, true]);
}

/// A21. No run has listed this alert, so only the coordinator's disk has it.
#[tokio::test]
async fn so_it_does_if_the_leap_came_after_the_candidate_was_examined() {
    let scene = Scene::new(&["gates.approval = true"]).await;
    let leaper = scene.listed[0];
    scene.export_without(&[leaper]).await;
    let run = scene.consortium.order("refresh").await;
    scene.leap(leaper).await;
    success(scene.consortium.command(&["approve"]).await);
    success(run.await.unwrap());
    scene.roll_back_to("2").await;
    assert!(scene.has_a_replay(leaper).await, "the alert has ended");
}

#[tokio::test]
async fn a_leap_across_a_version_that_lacks_the_customer_raises_a_replay() {
    let scene = Scene::new(&[]).await;
    scene.refresh_without(&[scene.risky]).await;
    scene.consortium.export("payroll", &[(scene.risky, scene.listed[0])]);
    scene.refresh_without(&[]).await;
    assert!(scene.has_a_replay(scene.risky).await, "they count as new");
}

#[tokio::test]
async fn a_replay_outlasts_the_versions_in_which_its_member_withholds_an_added_customers_row() {
    let scene = Scene::new(&[]).await;
    let (consortium, added) = (&scene.consortium, "newcomer".parse().unwrap());
    let safe = scene.listed[0];
    for (member, donor) in [("bank", safe), ("payroll", scene.risky), ("payroll", safe)] {
        consortium.update_with(member, added, donor).await;
    }
    assert!(scene.has_a_replay(added).await);
    consortium.state_all_updates("payroll").await;
    for _ in 0..2 {
        publish(consortium, "refresh").await;
    }
    for member in ["bank", "payroll"] {
        consortium.export(member, &[(added, safe)]);
        consortium.state_all_updates(member).await;
    }
    publish(consortium, "refresh").await;
    assert!(scene.has_a_replay(added).await, "the alert has ended");
}

/// A33. Payroll's old table finds both customers risky, and the candidate's only one of them.
#[tokio::test]
async fn a_seal_leaps_from_the_row_of_a_customer_who_was_added_while_it_waited() {
    let scene = Scene::new(&["gates.approval = true"]).await;
    let (consortium, both) = (&scene.consortium, [scene.absent, scene.listed[0]]);
    let honest = fs::read(consortium.file("payroll")).unwrap();
    consortium.export("payroll", &both.map(|it| (it, scene.risky)));
    scene.refresh_without(&both).await;
    fs::write(consortium.file("payroll"), honest).unwrap();
    consortium.export("payroll", &[(both[1], scene.risky)]);
    scene.export_without(&[]).await;
    let run = consortium.order("refresh").await;
    for customer in both {
        scene.add(customer).await;
    }
    assert_eq!(scene.replays(&both).await, [false, false]);
    success(consortium.command(&["approve"]).await);
    success(run.await.unwrap());
    assert_eq!(scene.replays(&both).await, [true, false], "the row that was served set no peak");
    publish(consortium, "refresh").await;
    assert_eq!(scene.replays(&both).await, [true, false], "in the next version");
    success(consortium.command(&["rollback"]).await);
    assert_eq!(scene.replays(&both).await, [true, false], "after a rollback");
}

#[tokio::test]
async fn a_peak_waits_for_a_return_by_update_or_by_table_until_an_erasure_or_its_last_version() {
    let scene = Scene::new(&["policy.alert_versions = 3"]).await;
    let (consortium, [erased, late], by_update) = (&scene.consortium, scene.listed, scene.absent);
    let (all, honest) =
        ([by_update, erased, late, scene.risky], fs::read(consortium.file("payroll")).unwrap());
    consortium.export("payroll", &all.map(|it| (it, scene.risky)));
    scene.refresh_without(&[]).await;
    fs::write(consortium.file("payroll"), honest).unwrap();
    for _ in 0..2 {
        scene.refresh_without(&all).await;
    }
    for customer in [by_update, scene.risky] {
        scene.add(customer).await;
    }
    success(consortium.command(&["erase", erased.as_str()]).await);
    scene.add(erased).await;
    consortium.until_payroll_has_the_erasures_of(erased).await;
    consortium.update_with("payroll", erased, erased).await;
    assert_eq!(scene.replays(&[by_update, erased, scene.risky]).await, [true, false, false]);
    for _ in 0..2 {
        scene.refresh_without(&[late]).await;
        assert_eq!(scene.replays(&[by_update, erased, scene.risky]).await, [true, false, false]);
    }
    scene.refresh_without(&[]).await;
    assert_eq!(scene.replays(&all).await, [false; 4], "the alert, or the peak that waits, never ends");
}

#[tokio::test]
async fn so_does_a_peak_that_is_set_after_the_candidate_which_lacks_the_customer_was_examined() {
    let scene = Scene::new(&["gates.approval = true"]).await;
    let (consortium, leaver) = (&scene.consortium, scene.listed[0]);
    scene.export_without(&[leaver]).await;
    let run = consortium.order("refresh").await;
    consortium.update_with("payroll", leaver, scene.risky).await;
    success(consortium.command(&["approve"]).await);
    success(run.await.unwrap());
    consortium.update_with("payroll", leaver, leaver).await;
    scene.add(leaver).await;
    assert!(scene.has_a_replay(leaver).await, "the row that was served set no peak");
}

#[tokio::test]
async fn so_does_the_peak_of_a_customer_who_is_added_and_withdrawn_while_the_candidate_waits() {
    let scene = Scene::new(&["gates.approval = true"]).await;
    let (consortium, both) = (&scene.consortium, [scene.absent, scene.listed[0]]);
    scene.refresh_without(&both).await;
    let run = consortium.order("refresh").await;
    for customer in both {
        scene.add(customer).await;
        consortium.update_with("payroll", customer, scene.risky).await;
        scene.delete(customer).await;
    }
    success(consortium.command(&["approve"]).await);
    success(run.await.unwrap());
    consortium.update_with("payroll", both[0], both[0]).await;
    for customer in both {
        scene.add(customer).await;
    }
    assert_eq!(scene.replays(&both).await, [true, false], "the row that was served set no peak");
}

/// A39. Payroll's table never contains its updates, so every version is sent them again.
#[tokio::test]
async fn a_clearing_ends_a_leap_that_was_made_again_before_it_was_examined_and_no_later_one() {
    let (scene, [_, customer]) = Scene::with_two_leaps(&["gates.approval = true"]).await;
    let (consortium, operator) = (&scene.consortium, scene.consortium.operator());
    let clear = async |leaps_meanwhile| {
        let run =
            tokio::spawn(consortium.command(&["repair", "clear-alerts", "--member", "payroll", "--all"]));
        eventually("the clearing waits", async || operator.record().await.unwrap().waiting().is_some()).await;
        if leaps_meanwhile {
            scene.leap(customer).await;
        }
        success(consortium.command(&["approve"]).await);
        success(run.await.unwrap());
    };
    publish(consortium, "refresh").await;
    scene.leap(customer).await;
    publish(consortium, "refresh").await;
    clear(true).await;
    assert!(
        scene.has_a_replay(customer).await,
        "the leap was taken for one that an earlier run had heard of"
    );
    scene.leap(customer).await;
    clear(false).await;
    assert!(!scene.has_a_replay(customer).await, "the alert cannot be cleared");
}

/// A40. One customer left before the version whose history is lost, and two with it. One of those returns unchanged.
#[tokio::test]
async fn leavers_keep_the_peaks_that_the_version_before_a_lost_history_has() {
    let scene = Scene::new(&[]).await;
    let (consortium, all) = (&scene.consortium, [scene.listed[0], scene.listed[1], scene.risky]);
    let honest = fs::read(consortium.file("payroll")).unwrap();
    consortium.export("payroll", &all.map(|it| (it, scene.risky)));
    for gone in [&[], &all[..1], &all] {
        scene.refresh_without(gone).await;
    }
    fs::remove_dir_all(consortium.cluster.store("bank").join("sealed/5/alert-history")).unwrap();
    scene.refresh_without(&all).await;
    fs::write(consortium.file("payroll"), honest).unwrap();
    scene.refresh_without(&[]).await;
    assert_eq!(scene.replays(&all).await, [true, true, false]);
}
