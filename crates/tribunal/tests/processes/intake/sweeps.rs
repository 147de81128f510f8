//! The sweep drops no row that a version still needs.

use std::time::Duration;

use charter::LogCursor;
use cluster::store::{Store, StoreConfig};
use updates::LogView;

use super::*;

impl Consortium {
    pub(super) fn store_of(&self, member: &str) -> Store {
        Store::open(&StoreConfig::folder(&self.cluster.store(member))).unwrap()
    }

    /// A dead row does not count, although it stays in the store until its version expires. Nor does a row's head
    /// without its cells.
    pub(super) async fn has_in_its_log(&self, member: &str, customer: CustomerId) -> bool {
        let log = LogView::read(&self.store_of(member), &LogCursor::EMPTY).await.unwrap();
        log.index().history(&customer.key()).iter().any(|row| !row.is_thinned)
    }

    /// Not even a row's head is left.
    pub(super) async fn has_no_trace_in_its_log(&self, member: &str, customer: CustomerId) -> bool {
        let log = LogView::read(&self.store_of(member), &LogCursor::EMPTY).await.unwrap();
        log.index().history(&customer.key()).is_empty()
    }

    /// Until then, a row that payroll sends for this customer is withheld.
    pub(super) async fn until_payroll_has_the_erasures_of(&self, customer: CustomerId) {
        let life_at = async |member| {
            let log = LogView::read(&self.store_of(member), &LogCursor::EMPTY).await.unwrap();
            log.index().register().life(&customer.key())
        };
        eventually("payroll has heard", async || life_at("payroll").await == life_at("bank").await).await;
    }

    /// Writes the member's table again, with the donor's row for the first customer of each pair.
    pub(super) fn export(&self, member: &str, changed: &[(CustomerId, CustomerId)]) {
        let (file, table) = (self.file(member), Records::read(&self.file(member)).unwrap());
        let mut kept = table.customers().unwrap();
        kept.retain(|it| changed.iter().all(|(customer, _)| customer != it));
        let pairs = kept.into_iter().map(|it| (it, it)).chain(changed.iter().copied());
        table.borrowed(pairs).unwrap().write(&file).unwrap();
    }

    /// A new position comes with a new export, which here has the same rows in other bytes. Otherwise a run would take it
    /// for one that had failed.
    pub(super) fn state_position(&self, member: &str, position: impl std::fmt::Display) {
        let description = format!("source = '{member}.parquet'\ncontains_updates = {position}");
        let file = self.settings.data.join(format!("{member}.toml"));
        if fs::read_to_string(&file).ok().as_ref() != Some(&description) {
            // Nothing points to the bytes just before a Parquet file's footer, whose length is in its last eight.
            let mut table = fs::read(self.file(member)).unwrap();
            let footer = 8 + u32::from_le_bytes(table[table.len() - 8..][..4].try_into().unwrap()) as usize;
            let at = table.len() - footer;
            table.splice(at..at, description.bytes());
            fs::write(self.file(member), table).unwrap();
        }
        fs::write(file, description).unwrap();
    }

    /// Runs a `refresh`, and waits until payroll has swept its log under the new version. The sign of that is
    /// that the row of a customer who is then erased has gone.
    pub(super) async fn refresh_and_sweep(&self, doomed: CustomerId) {
        success(self.command(&["refresh"]).await);
        self.update_with("payroll", doomed, doomed).await;
        success(self.command(&["erase", doomed.as_str()]).await);
        eventually("payroll sweeps", async || !self.has_in_its_log("payroll", doomed).await).await;
    }
}

#[tokio::test]
async fn a_store_that_lists_no_version_is_not_swept() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [customer, donor] = consortium.customers().as_chunks().0[0];
    let roster = consortium.nodes("payroll-embedder")[0].data_dir.join("cache/sealed/1/roster");
    eventually("the embedder has loaded the version", async || roster.exists()).await;
    fs::remove_dir_all(consortium.cluster.store("payroll").join("signed")).unwrap();
    // The first sweep comes within two seconds of the first update. Such a store takes only a repair's rows.
    let (intake, rows) = (consortium.intake("payroll"), consortium.lent("payroll", &[(customer, donor)]));
    intake.served(intake.update_again("rows", rows, 0).await.unwrap().position).await.unwrap();
    tokio::time::sleep(Duration::from_secs(6)).await;
    assert!(consortium.has_in_its_log("payroll", customer).await);
}

#[tokio::test]
async fn the_row_of_a_customer_who_was_erased_and_added_again_stays_while_a_kept_version_adds_them() {
    let consortium = Consortium::up_with(world(), |settings| {
        settings.replicas = 1;
        settings.amendments.push("keep_versions = 2".into());
    })
    .await;
    consortium.train().await;
    let [safe, risky] = consortium.opposites().await;
    let mut others = consortium.customers().into_iter().filter(|it| ![safe, risky].contains(it));
    let [returning, ordinary] = std::array::from_fn(|_| others.next().unwrap());
    success(consortium.command(&["erase", returning.as_str()]).await);
    let returned = consortium.send_row("bank", returning, returning).await;
    consortium.update_with("payroll", returning, risky).await;
    consortium.update_with("payroll", ordinary, risky).await;
    consortium.export("payroll", &[(returning, risky), (ordinary, risky)]);
    consortium.state_all_updates("payroll").await;
    consortium.state_position("bank", 0);
    for _ in 0..3 {
        consortium.refresh_and_sweep(others.next().unwrap()).await;
    }
    assert!(
        consortium.has_no_trace_in_its_log("payroll", ordinary).await,
        "every kept version's table has this row"
    );

    // The next version does not replay the erasure, but the one before it does again.
    consortium.state_position("bank", returned);
    consortium.refresh_and_sweep(others.next().unwrap()).await;
    assert!(consortium.has_in_its_log("payroll", returning).await);
    success(consortium.command(&["rollback"]).await);
    consortium.update_with("payroll", safe, safe).await;
    let held = consortium.held_from("payroll").await;
    assert_eq!(held[&returning.key()], held[&risky.key()]);
}

#[tokio::test]
async fn a_leap_of_the_date_drops_no_waiting_row_and_forgets_no_submission() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let ([customer, donor, doomed], stranger) =
        (consortium.customers().as_chunks().0[0], "new".parse().unwrap());
    let (intake, older) = (consortium.intake("payroll"), consortium.lent("payroll", &[(customer, donor)]));
    let position = intake.update("older", older.clone()).await.unwrap().position;
    consortium.update_with("payroll", customer, customer).await;
    consortium.update_with("payroll", stranger, donor).await;

    consortium.go_to_day(40);
    consortium.restart_with_a_movable_clock("payroll-embedder").await;
    consortium.refresh_and_sweep(doomed).await;
    assert!(consortium.has_in_its_log("payroll", stranger).await);
    consortium.kill("payroll-embedder").await;
    consortium.start("payroll-embedder");
    assert_eq!(intake.update("older", older).await.unwrap().position, position);
}

#[tokio::test]
async fn an_erased_customers_row_leaves_the_store_once_no_decision_can_need_it() {
    let consortium = Consortium::under(world(), &["keep_versions = 1", "explain_days = 0"]).await;
    consortium.train().await;
    let [erased, other, donor] = consortium.customers().as_chunks().0[0];
    let file = consortium.lend("payroll", &[(erased, donor), (other, donor)]);
    success(consortium.command(&["update", "--member", "payroll", text(&file)]).await);
    success(consortium.command(&["erase", erased.as_str()]).await);
    let store = consortium.store_of("payroll");
    let is_stored = async || {
        let log = LogView::of_customers(&store, &[erased.key()].into(), 0).await.unwrap();
        log.index().history(&erased.key()).iter().any(|row| !row.is_thinned)
    };
    success(consortium.command(&["refresh"]).await);
    let is_listed = async || !store.list("updates/dead").await.unwrap().is_empty() || !is_stored().await;
    eventually("the row is found dead", is_listed).await;
    for _ in 0..2 {
        success(consortium.command(&["refresh"]).await);
    }
    eventually("the row is thinned", async || !is_stored().await).await;
    success(consortium.command(&["refresh"]).await);
    let held = consortium.held_from("payroll").await;
    assert_eq!(held[&other.key()], held[&donor.key()]);

    // Its head stays for as long as a table has the row that it replaced.
    consortium.state_all_updates("payroll").await;
    for _ in 0..5 {
        consortium.refresh_and_sweep(consortium.customers()[3]).await;
    }
    let is_gone = async || {
        let log = LogView::of_customers(&store, &[erased.key()].into(), 0).await.unwrap();
        log.index().history(&erased.key()).is_empty()
    };
    eventually("its head is thinned", is_gone).await;
}
