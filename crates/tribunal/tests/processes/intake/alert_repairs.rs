//! A clearing, `void-run` and a restore each end only the alerts that they should.

use control::operator::Published;
use lab::campaign::disk;
use rustix::process::Signal;

use super::*;

const EXACT: &str = "privacy.label_epsilon = 'off'";

impl Consortium {
    async fn leap_by_update(&self, customer: CustomerId, risky: CustomerId) {
        self.update_with("payroll", customer, risky).await;
        self.update_with("payroll", customer, customer).await;
        assert!(self.has_a_replay(customer).await);
    }

    /// Runs a command while payroll's table gives these customers the `risky` row. The table is then as it was.
    async fn with_risky_rows<T>(
        &self,
        customers: &[CustomerId],
        risky: CustomerId,
        run: impl Future<Output = T>,
    ) -> T {
        let table = fs::read(self.file("payroll")).unwrap();
        self.export("payroll", &Vec::from_iter(customers.iter().map(|&it| (it, risky))));
        let output = run.await;
        fs::write(self.file("payroll"), table).unwrap();
        output
    }

    async fn refresh_with_risky_rows(&self, customers: &[CustomerId], risky: CustomerId) {
        self.with_risky_rows(customers, risky, async { success(self.command(&["refresh"]).await) }).await;
    }

    async fn until_the_record(&self, what: &str, holds: impl Fn(&commit::Record) -> bool) {
        eventually(what, async || self.operator().record().await.is_ok_and(|it| holds(&it))).await
    }

    /// Orders a run, and approves it once it has waited for as long as `meanwhile` takes.
    async fn approved(&self, command: &[&str], meanwhile: impl Future<Output = ()>) {
        let run = tokio::spawn(self.command(command));
        self.until_the_record("the candidate waits", |it| it.waiting().is_some()).await;
        meanwhile.await;
        success(self.command(&["approve"]).await);
        success(run.await.unwrap());
    }

    async fn clear_all(&self) {
        success(self.command(&["repair", "clear-alerts", "--member", "payroll", "--all"]).await);
    }

    async fn void(&self, run: &str) -> String {
        let published: Published =
            self.json(&["repair", "void-run", "--member", "payroll", "--run", run]).await;
        published.warning.unwrap_or_default()
    }
}

#[tokio::test]
async fn a_clearing_ends_no_leap_that_comes_while_its_run_is_under_way() {
    let consortium = Consortium::under(world(), &[EXACT]).await;
    consortium.train().await;
    let ([seen, again, unseen], risky) = consortium.safe_and_risky().await;
    consortium.leap_by_update(seen, risky).await;
    consortium.leap_by_update(again, risky).await;
    let trainers = consortium.nodes("telecom-trainer");
    trainers.iter().for_each(|it| it.signal(Signal::STOP));
    let clearing =
        tokio::spawn(consortium.command(&["repair", "clear-alerts", "--member", "payroll", "--all"]));
    consortium.until_the_record("the run has begun", |it| it.active_run().is_some()).await;
    consortium.leap_by_update(again, risky).await;
    consortium.leap_by_update(unseen, risky).await;
    trainers.iter().for_each(|it| it.signal(Signal::CONT));
    success(clearing.await.unwrap());
    assert_eq!(consortium.replays_of([seen, again, unseen]).await, [false, true, true]);
}

#[tokio::test]
async fn a_clearing_that_is_approved_after_a_night_ends_no_later_alert() {
    let hour = (std::time::SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() / 3600 + 12) % 24;
    let schedule = format!("schedule.at_utc = '{hour:02}:00'");
    let mut consortium = Consortium::under(world(), &[EXACT, "gates.approval = true", &schedule]).await;
    consortium.restart_with_a_movable_clock("coordinator").await;
    consortium.until_the_record("the schedule begins", |it| !it.nights.done().is_empty()).await;
    consortium.approved(&["train"], async {}).await;
    let ([seen, before_the_night, after_it], risky) = consortium.safe_and_risky().await;
    consortium.leap_by_update(seen, risky).await;
    let meanwhile = async {
        consortium.leap_by_update(before_the_night, risky).await;
        consortium.go_to_day(1);
        consortium
            .until_the_record("the night is served", |it| it.serving.version() == Some(charter::Version(2)))
            .await;
        consortium.leap_by_update(after_it, risky).await;
    };
    consortium.approved(&["repair", "clear-alerts", "--member", "payroll", "--all"], meanwhile).await;
    assert_eq!(consortium.replays_of([seen, before_the_night, after_it]).await, [false, true, true]);
}

#[tokio::test]
async fn voiding_a_run_keeps_the_peak_that_an_earlier_table_set_for_an_updated_customer() {
    let consortium = Consortium::under(world(), &[EXACT]).await;
    consortium.train().await;
    let ([leaper, honest, _], risky) = consortium.safe_and_risky().await;
    consortium.update_with("payroll", leaper, leaper).await;
    consortium.state_all_updates("payroll").await;
    consortium.refresh_with_risky_rows(&[leaper], risky).await;
    consortium.update_with("payroll", leaper, leaper).await;
    consortium.refresh_with_risky_rows(&[honest], risky).await;
    success(consortium.command(&["rollback"]).await);
    consortium.void("3").await;
    assert_eq!(consortium.replays_of([leaper, honest]).await, [true, false]);
}

#[tokio::test]
async fn a_run_is_not_voided_if_the_one_before_it_is_no_longer_kept() {
    let consortium = Consortium::under(world(), &[EXACT, "keep_versions = 2"]).await;
    consortium.train().await;
    let ([leaper, honest, _], risky) = consortium.safe_and_risky().await;
    consortium.refresh_with_risky_rows(&[leaper], risky).await;
    success(consortium.command(&["rollback"]).await);
    consortium.refresh_with_risky_rows(&[honest], risky).await;
    success(consortium.command(&["rollback"]).await);
    let warning = consortium.void("4").await;
    assert!(consortium.has_a_replay(leaper).await, "the alert rested on run 2");
    assert!(warning.contains("nothing was voided"), "{warning}");
}

#[tokio::test]
async fn rows_that_come_while_a_run_is_being_voided_keep_only_the_replays_that_they_deserve() {
    let consortium = Consortium::under(world(), &[EXACT, "gates.approval = true"]).await;
    consortium.approved(&["train"], async {}).await;
    let ([leaper, honest, _], risky) = consortium.safe_and_risky().await;
    consortium.with_risky_rows(&[honest], risky, consortium.approved(&["refresh"], async {})).await;
    success(consortium.command(&["rollback"]).await);
    let meanwhile = async {
        consortium.update_with("payroll", honest, honest).await;
        assert!(consortium.has_a_replay(honest).await);
        consortium.leap_by_update(leaper, risky).await;
    };
    consortium.approved(&["repair", "void-run", "--member", "payroll", "--run", "2"], meanwhile).await;
    assert_eq!(consortium.replays_of([leaper, honest]).await, [true, false]);
    consortium.approved(&["refresh"], async {}).await;
    assert_eq!(consortium.replays_of([leaper, honest]).await, [true, false]);
}

#[tokio::test]
async fn voiding_a_run_forgets_its_tables_row_for_an_added_customer() {
    let consortium = Consortium::under(world(), &[EXACT]).await;
    consortium.train().await;
    let (([safe, ..], risky), added) = (consortium.safe_and_risky().await, "newcomer".parse().unwrap());
    consortium.export("payroll", &[(added, safe)]);
    success(consortium.command(&["refresh"]).await);
    consortium.update_with("bank", added, safe).await;
    consortium.until_all_have_answered(added).await;
    consortium.refresh_with_risky_rows(&[added], risky).await;
    consortium.until_all_have_answered(added).await;
    success(consortium.command(&["rollback"]).await);
    consortium.until_all_have_answered(added).await;
    assert!(consortium.has_a_replay(added).await);
    consortium.void("3").await;
    consortium.until_all_have_answered(added).await;
    assert!(!consortium.has_a_replay(added).await);
}

/// The clearing's run seals the risky row again, and the update is served in its place.
#[tokio::test]
async fn voiding_a_run_brings_back_no_replay_that_was_cleared_on_an_update() {
    let consortium = Consortium::under(world(), &[EXACT]).await;
    consortium.train().await;
    let ([cleared, safe, _], risky) = consortium.safe_and_risky().await;
    consortium.export("payroll", &[(cleared, risky)]);
    success(consortium.command(&["refresh"]).await);
    consortium.update_with("payroll", cleared, safe).await;
    assert!(consortium.has_a_replay(cleared).await);
    consortium.clear_all().await;
    consortium.state_all_updates("payroll").await;
    success(consortium.command(&["refresh"]).await);
    success(consortium.command(&["rollback"]).await);
    consortium.export("payroll", &[(cleared, safe)]);
    consortium.void("4").await;
    assert!(!consortium.has_a_replay(cleared).await);
}

#[tokio::test]
async fn voiding_the_run_that_carried_a_clearing_brings_back_no_replay_and_ends_no_other() {
    let consortium = Consortium::under(world(), &[EXACT]).await;
    consortium.train().await;
    let ([cleared, leaper, honest], risky) = consortium.safe_and_risky().await;
    consortium.refresh_with_risky_rows(&[cleared, leaper], risky).await;
    success(consortium.command(&["refresh"]).await);
    assert_eq!(consortium.replays_of([cleared, leaper, honest]).await, [true, true, false]);
    let clear = ["repair", "clear-alerts", "--member", "payroll", cleared.as_str()];
    let clear = async { success(consortium.command(&clear).await) };
    consortium.with_risky_rows(&[cleared, leaper, honest], risky, clear).await;
    success(consortium.command(&["rollback"]).await);
    let warning = consortium.void("4").await;
    assert_eq!(consortium.replays_of([cleared, leaper, honest]).await, [false, true, false], "{warning}");
}

#[tokio::test]
async fn voiding_a_second_run_undoes_no_clearing_since_the_first() {
    let consortium = Consortium::under(world(), &[EXACT, "keep_versions = 8"]).await;
    consortium.train().await;
    let ([cleared, honest, _], risky) = consortium.safe_and_risky().await;
    consortium.refresh_with_risky_rows(&[honest], risky).await;
    consortium.void("2").await;
    consortium.leap_by_update(cleared, risky).await;
    consortium.clear_all().await;
    consortium.state_all_updates("payroll").await;
    consortium.refresh_with_risky_rows(&[cleared, honest], risky).await;
    consortium.void("5").await;
    assert_eq!(consortium.replays_of([cleared, honest]).await, [false, false]);
}

#[tokio::test]
async fn one_clearing_ends_the_replays_that_a_rollback_shows_for_the_customers_that_it_names() {
    let consortium = Consortium::under(world(), &[EXACT]).await;
    consortium.train().await;
    let ([named, other, _], risky) = consortium.safe_and_risky().await;
    consortium.refresh_with_risky_rows(&[named, other], risky).await;
    success(consortium.command(&["rollback"]).await);
    assert_eq!(consortium.replays_of([named, other]).await, [true, true]);
    success(consortium.command(&["repair", "clear-alerts", "--member", "payroll", named.as_str()]).await);
    assert_eq!(consortium.replays_of([named, other]).await, [false, true]);
}

#[tokio::test]
async fn a_risky_update_that_a_rollback_serves_again_undoes_no_clearing() {
    let consortium = Consortium::under(world(), &[EXACT]).await;
    consortium.train().await;
    let ([cleared, ..], risky) = consortium.safe_and_risky().await;
    consortium.update_with("payroll", cleared, risky).await;
    consortium.export("payroll", &[(cleared, cleared)]);
    consortium.state_all_updates("payroll").await;
    success(consortium.command(&["refresh"]).await);
    assert!(consortium.has_a_replay(cleared).await);
    consortium.clear_all().await;
    success(consortium.command(&["rollback", "--to", "1"]).await);
    success(consortium.command(&["refresh"]).await);
    assert!(!consortium.has_a_replay(cleared).await);
}

/// Everything else goes back to a backup, the members' floors too, so nothing shows that updates were lost.
#[tokio::test]
async fn a_coordinator_that_returns_only_after_the_next_run_gives_back_its_peaks() {
    let mut consortium = Consortium::up_with(world(), |it| {
        it.replicas = 2;
        it.amendments.push(EXACT.into());
    })
    .await;
    consortium.train().await;
    let ([leaper, honest, _], risky) = consortium.safe_and_risky().await;
    let folders = ["stores", "disks"].map(|it| consortium.cluster.dir.join(it));
    consortium.stop("").await;
    folders.iter().for_each(|it| disk::snapshot(it).unwrap());
    consortium.start("");
    consortium.ready("").await;
    consortium.until_all_have_answered(leaper).await;
    consortium.leap_by_update(leaper, risky).await;
    let (late, peaks) = (consortium.leader().await, consortium.cluster.dir.join("peaks"));
    let revision = consortium.update_with("payroll", honest, honest).await;
    let is_on_the_disk = |it: fs::DirEntry| {
        let name = it.file_name().into_string().unwrap();
        name.strip_prefix("facts-").and_then(|it| it.split('-').next()?.parse().ok()) >= Some(revision)
    };
    eventually("the disk has the facts", async || {
        fs::read_dir(late.data_dir.join("peaks")).unwrap().flatten().any(is_on_the_disk)
    })
    .await;

    consortium.stop("").await;
    disk::copy(&late.data_dir.join("peaks"), &peaks).unwrap();
    folders.iter().for_each(|it| disk::Damage::Old.befall(it).unwrap());
    disk::copy(&peaks, &late.data_dir.join("peaks")).unwrap();
    fs::remove_file(consortium.cluster.store("ledger.redb")).unwrap();
    for node in consortium.cluster.nodes.clone().iter().filter(|it| it.name != late.name) {
        consortium.start(&node.name);
    }
    let restore = async || consortium.command(&["repair", "restore-ledger"]).await.status.success();
    eventually("the ledger is restored", restore).await;
    success(consortium.command(&["refresh"]).await);
    consortium.until_all_have_answered(leaper).await;
    assert!(!consortium.has_a_replay(leaper).await);
    consortium.start(&late.name);
    eventually("the alert is back", async || consortium.has_a_replay(leaper).await).await;
    success(consortium.command(&["refresh"]).await);
    assert_eq!(consortium.replays_of([leaper, honest]).await, [true, false]);
}

#[tokio::test]
async fn records_that_a_table_lacked_come_back_with_no_replay_although_its_history_is_lost() {
    let mut consortium = Consortium::up_with(world(), |it| {
        it.replicas = 1;
        it.amendments.push(EXACT.into());
    })
    .await;
    consortium.train().await;
    let (([lacked, leaper, _], risky), file) =
        (consortium.safe_and_risky().await, consortium.file("payroll"));
    let (whole, table) = (fs::read(&file).unwrap(), Records::read(&file).unwrap());
    let kept = table.customers().unwrap().into_iter().filter(|&it| it != lacked);
    table.borrowed(kept.map(|it| (it, if it == leaper { risky } else { it }))).unwrap().write(&file).unwrap();
    success(consortium.command(&["refresh"]).await);
    let handed = consortium.cluster.store("bank").join("handed-peaks");
    let is_the_copy = |it: fs::DirEntry| it.file_name().to_string_lossy().starts_with("standing-2-");
    eventually("the history is copied", async || {
        fs::read_dir(&handed).is_ok_and(|files| files.flatten().any(is_the_copy))
    })
    .await;
    consortium.stop("coordinator").await;
    fs::remove_dir_all(consortium.cluster.store("bank").join("sealed/2/alert-history")).unwrap();
    consortium.start("coordinator");
    fs::write(&file, whole).unwrap();
    success(consortium.command(&["refresh"]).await);
    assert_eq!(consortium.replays_of([lacked, leaper]).await, [false, true]);
}

impl Consortium {
    async fn with_one_coordinator(terms: &[&str]) -> Self {
        Self::up_with(world(), |it| {
            it.replicas = 1;
            it.amendments
                .extend([EXACT, "serving.lease_seconds = 8"].iter().chain(terms).map(|&it| it.into()));
        })
        .await
    }

    async fn back_up_the_bank(&mut self) {
        self.stop("coordinator").await;
        disk::snapshot(&self.cluster.store("bank")).unwrap();
        self.start("coordinator");
    }

    /// Waits until the coordinator's disk has the copy of a checkpoint that names this version.
    async fn until_the_disk_has(&self, version: u64) {
        let (folder, mark) = (
            self.nodes("coordinator")[0].data_dir.join("peaks"),
            format!(r#""version":{version},"members""#),
        );
        let has_it = |it: fs::DirEntry| {
            it.file_name().to_string_lossy().starts_with("standing")
                && fs::read(it.path()).is_ok_and(|file| String::from_utf8_lossy(&file).contains(&mark))
        };
        eventually("the disk has it", async || {
            fs::read_dir(&folder).is_ok_and(|it| it.flatten().any(has_it))
        })
        .await;
    }

    /// The bank's store goes back to its backup, and the ledger is lost.
    async fn restore_the_bank(&mut self, keeps_the_disk: bool) {
        self.stop("").await;
        disk::Damage::Old.befall(&self.cluster.store("bank")).unwrap();
        fs::remove_file(self.cluster.store("ledger.redb")).unwrap();
        MEMBERS.iter().for_each(|it| _ = fs::remove_dir_all(self.cluster.store(it).join("chain")));
        if !keeps_the_disk {
            fs::remove_dir_all(&self.nodes("coordinator")[0].data_dir).unwrap();
        }
        self.start("");
        let restore = async || self.command(&["repair", "restore-ledger"]).await.status.success();
        eventually("the ledger is restored", restore).await;
    }
}

/// Version 2 alone finds the first customer risky, and the `later` orders follow it. The bank is then restored to when the
/// `kept` version was served.
/// Returns who has a `replay` after the next training, of that customer and an honest one, and the training's warning.
async fn after_a_restore(kept: u64, later: &[&str], keeps_the_disk: bool) -> (Vec<bool>, String) {
    let mut consortium = Consortium::with_one_coordinator(&[]).await;
    consortium.train().await;
    let ([leaper, honest, _], risky) = consortium.safe_and_risky().await;
    if kept == 1 {
        consortium.back_up_the_bank().await;
    }
    consortium.refresh_with_risky_rows(&[leaper], risky).await;
    consortium.until_the_disk_has(2).await;
    if kept == 2 {
        consortium.back_up_the_bank().await;
    }
    for (version, &order) in (3..).zip(later) {
        success(consortium.command(&[order]).await);
        consortium.until_the_disk_has(version).await;
    }
    consortium.restore_the_bank(keeps_the_disk).await;
    replays_after_a_training(&consortium, [leaper, honest]).await
}

async fn replays_after_a_training(
    consortium: &Consortium,
    customers: [CustomerId; 2],
) -> (Vec<bool>, String) {
    let train = ["train", "--accept-data-change", "bank", "--json"];
    let published = published_after_a_restore(consortium, &train).await;
    (consortium.replays_of(customers).await, published.warning.unwrap_or_default())
}

async fn published_after_a_restore(consortium: &Consortium, order: &[&str]) -> Published {
    let mut outcome = consortium.command(order).await;
    // As the manual says, the first may only find out which numbers are spent.
    if !outcome.status.success() {
        outcome = consortium.command(order).await;
    }
    serde_json::from_str(&success(outcome)).unwrap()
}

#[tokio::test]
async fn a_coordinators_disk_gives_back_the_peaks_of_a_version_that_the_record_has_lost() {
    let (replays, warning) = after_a_restore(1, &[], true).await;
    assert_eq!(replays, [true, false]);
    assert!(warning.contains("which a coordinator's disk had"), "{warning}");
}

#[tokio::test]
async fn everyone_is_doubted_if_no_disk_has_a_version_that_the_record_has_lost() {
    let (replays, warning) = after_a_restore(1, &[], false).await;
    assert_eq!(replays, [true, true]);
    assert!(warning.contains("every customer has a `replay`"), "{warning}");
}

#[tokio::test]
async fn everyone_is_doubted_if_the_record_has_lost_more_runs_than_a_disk_gives_back() {
    let (replays, warning) = after_a_restore(1, &["refresh"], true).await;
    assert_eq!(replays, [true, true]);
    assert!(warning.contains("every customer has a `replay`"), "{warning}");
}

#[tokio::test]
async fn nobody_is_doubted_if_the_record_has_lost_only_a_rollback() {
    assert_eq!(after_a_restore(2, &["rollback"], true).await.0, [true, false]);
}

#[tokio::test]
async fn a_lost_run_is_given_back_although_a_rollback_has_followed_it() {
    assert_eq!(after_a_restore(1, &["rollback"], true).await.0, [true, false]);
}

#[tokio::test]
async fn a_lost_run_is_given_back_after_a_second_loss_with_only_a_rollback_between() {
    let mut consortium = Consortium::with_one_coordinator(&[]).await;
    consortium.train().await;
    let ([leaper, honest, _], risky) = consortium.safe_and_risky().await;
    success(consortium.command(&["refresh"]).await);
    consortium.back_up_the_bank().await;
    consortium.refresh_with_risky_rows(&[leaper], risky).await;
    consortium.until_the_disk_has(3).await;
    consortium.restore_the_bank(true).await;
    let published = published_after_a_restore(&consortium, &["rollback", "--to", "1", "--json"]).await;
    consortium.until_the_disk_has(published.version.0).await;
    consortium.restore_the_bank(true).await;
    assert_eq!(replays_after_a_training(&consortium, [leaper, honest]).await.0, [true, false]);
}

#[tokio::test]
async fn a_candidate_that_comes_back_with_a_backup_is_not_served_in_place_of_the_lost_runs() {
    let mut consortium = Consortium::with_one_coordinator(&["gates.approval = true"]).await;
    consortium.approved(&["train"], async {}).await;
    let ([leaper, ..], risky) = consortium.safe_and_risky().await;
    let refresh = tokio::spawn(consortium.command(&["refresh"]));
    consortium.until_the_record("the candidate waits", |it| it.waiting().is_some()).await;
    let store = cluster::store::Store::open(&consortium.cluster.operator_config().unwrap().store).unwrap();
    let copied = async || {
        let copy = control::ledger::mirror::newest(&store).await;
        copy.is_ok_and(|it| it.waiting().is_some())
    };
    eventually("the store's copy of the record has it", copied).await;
    consortium.back_up_the_bank().await;
    success(consortium.command(&["approve"]).await);
    success(refresh.await.unwrap());
    consortium.with_risky_rows(&[leaper], risky, consortium.approved(&["refresh"], async {})).await;
    consortium.restore_the_bank(false).await;

    consortium.command(&["approve"]).await;
    consortium.until_the_record("the restored run has ended", |it| it.active_run().is_none()).await;
    let record = consortium.operator().record().await.unwrap();
    let outcome = format!("{:?}", record.runs.last().unwrap().outcome);
    assert!(outcome.contains("came back with a backup"), "{outcome}");
    consortium.approved(&["train", "--accept-data-change", "bank"], async {}).await;
    assert!(consortium.has_a_replay(leaper).await);
}

#[tokio::test]
async fn a_rollback_halts_if_the_alerts_of_later_versions_are_lost() {
    let mut consortium = Consortium::with_one_coordinator(&[]).await;
    consortium.train().await;
    let ([leaper, ..], risky) = consortium.safe_and_risky().await;
    success(consortium.command(&["refresh"]).await);
    consortium.back_up_the_bank().await;
    consortium.refresh_with_risky_rows(&[leaper], risky).await;
    consortium.restore_the_bank(false).await;
    let rollback = consortium.command(&["rollback", "--to", "1"]).await;
    let said = String::from_utf8_lossy(&rollback.stderr);
    assert!(!rollback.status.success() && said.contains("lost the alert history"), "{said}");
    success(consortium.command(&["train", "--accept-data-change", "bank"]).await);
    assert!(consortium.has_a_replay(leaper).await);
}
