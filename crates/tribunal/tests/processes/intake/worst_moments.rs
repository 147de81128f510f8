//! Faults that strike updates at the worst moment. Each of these once lost an update, or held one up for good.

use std::{os::unix::fs::symlink, sync::Arc, time::Duration};

use bundle::{Bundle, Overlay, Snapshot};
use charter::Revision;
use client::Status;
use cluster::{
    cache::Cache,
    config::RoleConfig,
    quota::{Resource, Spender},
    store::{Store, StoreConfig},
    wire,
};
use lab::{
    campaign::disk::StoreOutage,
    forger::{Forger, Forgery},
    liar::Liar,
};
use rustix::process::Signal;
use tokio::time::sleep;

use super::*;

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_fault_at_the_worst_moment_loses_an_update_or_holds_one_up() {
    let mut consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let donors = consortium.opposites().await;
    an_embedder_that_lags_the_log_loses_no_waiting_row(&mut consortium, donors).await;
    an_embedder_that_is_cut_from_its_store_holds_up_no_erasure(&mut consortium, donors).await;
    a_member_misses_a_busy_rollback_and_returns_from_an_old_store(&mut consortium, donors).await;
    a_member_that_has_not_answered_for_a_new_customer_is_missing(&mut consortium, donors).await;
    a_replayed_erasure_drops_no_row(&mut consortium, donors).await;
}

#[tokio::test]
async fn an_embedder_that_is_cut_from_its_store_does_not_hide_the_updates_that_its_peer_took() {
    let mut consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let customer = consortium.customers()[0];
    let link = cut_off_the_one_in_use(&mut consortium, "payroll", customer).await;
    consortium.kill("coordinator").await;
    let rows = consortium.lent("payroll", &[(customer, customer)]);
    consortium.intake("payroll").update("waiting", rows).await.unwrap();
    sleep(LEASE).await;
    for peer in ["answers", "is gone"] {
        outlast_presence().await;
        let answers = consortium.ask_each(customer).await;
        assert!(answers.iter().all(|it| !it.status.is_full()), "while its peer {peer}: {answers:?}");
        consortium.kill("payroll-embedder-1").await;
    }
    mend(&consortium, "payroll", link);
    consortium.start("coordinator");
    let is_whole = async || consortium.ask_each(customer).await.iter().all(|it| it.status.is_full());
    eventually("payroll is back", is_whole).await;

    // A store that no embedder can reach takes no update, so its member stays present.
    let _outage = StoreOutage::begin(&consortium.cluster.store("telecom")).unwrap();
    sleep(LEASE + 2 * PRESENCE).await;
    assert!(is_whole().await);
}

#[tokio::test]
async fn a_row_that_is_sent_after_an_erasure_waits_for_its_customer() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [donor, risky] = consortium.opposites().await;
    let mut others = consortium.customers().into_iter().filter(|it| ![donor, risky].contains(it));
    let [returning, gone] = std::array::from_fn(|_| others.next().unwrap());
    consortium.update_with("payroll", gone, donor).await;
    success(consortium.command(&["erase", returning.as_str()]).await);
    consortium.update_with("payroll", returning, donor).await;

    // The embedder hears of the first erasure anew. The second ends a row.
    consortium.kill("payroll-embedder").await;
    consortium.start("payroll-embedder");
    consortium.update_with("payroll", risky, risky).await;
    success(consortium.command(&["erase", gone.as_str()]).await);
    assert_only_the_first_keeps_its_row(&consortium, [returning, gone], donor).await;
}

#[tokio::test]
async fn a_row_whose_member_had_not_heard_of_an_earlier_erasure_is_withheld_until_it_is_sent_again() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [donor, _] = consortium.opposites().await;
    let mut others = consortium.customers().into_iter().filter(|it| *it != donor);
    let [returning, gone] = std::array::from_fn(|_| others.next().unwrap());
    consortium.update_with("payroll", gone, donor).await;
    consortium.kill("coordinator").await;
    consortium.intake("bank").erase("both", &[returning, gone]).await.unwrap();
    let (payroll, row) = (consortium.intake("payroll"), consortium.lent("payroll", &[(returning, donor)]));
    let position = payroll.update("later", row).await.unwrap().position;

    // The row is served before the coordinator can hear of the erasure.
    consortium.signal("bank-embedder", Signal::STOP);
    consortium.start("coordinator");
    consortium.until_every_gateway_has("payroll", position).await;
    consortium.signal("bank-embedder", Signal::CONT);
    payroll.served(position).await.unwrap();
    consortium.update_with("bank", returning, donor).await;
    assert!(consortium.is_withheld_by("payroll", returning).await, "only the clocks say which came first");
    consortium.update_with("payroll", returning, donor).await;
    assert_only_the_first_keeps_its_row(&consortium, [returning, gone], donor).await;
}

/// Adds two erased customers again, to each of whom payroll has given the donor's row.
async fn assert_only_the_first_keeps_its_row(
    consortium: &Consortium,
    [keeps, loses]: [CustomerId; 2],
    donor: CustomerId,
) {
    let rowless: CustomerId = "rowless".parse().unwrap();
    for customer in [keeps, loses, rowless] {
        consortium.update_with("bank", customer, donor).await;
    }
    consortium.update_with("payroll", donor, donor).await;
    let held = consortium.held_from("payroll").await;
    assert_ne!(held[&donor.key()], held[&rowless.key()]);
    assert_eq!([&held[&keeps.key()], &held[&loses.key()]], [&held[&donor.key()], &held[&rowless.key()]]);
}

/// Has the coordinator ask this member's first embedder, and then cuts that one off from the store. Returns
/// the link to the store, which now leads nowhere.
async fn cut_off_the_one_in_use(consortium: &mut Consortium, member: &str, donor: CustomerId) -> PathBuf {
    let [first, second] = [0, 1].map(|at| format!("{member}-embedder-{at}"));
    let link = consortium.cluster.dir.join(format!("{member}-link"));
    symlink(consortium.cluster.store(member), &link).unwrap();
    consortium.kill(&format!("{member}-embedder")).await;
    edit_config(&consortium.nodes(&first)[0], |config| match &mut config.role {
        RoleConfig::Embedder(own) => own.store = StoreConfig::folder(&link),
        _ => unreachable!(),
    });
    consortium.start(&first);
    consortium.update_with(member, donor, donor).await;
    consortium.start(&second);
    consortium.ready(&second).await;
    fs::remove_file(&link).unwrap();
    symlink(&link, &link).unwrap();
    link
}

fn mend(consortium: &Consortium, member: &str, link: PathBuf) {
    fs::remove_file(&link).unwrap();
    symlink(consortium.cluster.store(member), link).unwrap();
}

async fn an_embedder_that_is_cut_from_its_store_holds_up_no_erasure(
    consortium: &mut Consortium,
    donors: [CustomerId; 2],
) {
    let link = cut_off_the_one_in_use(consortium, "bank", donors[0]).await;
    let erased = consortium.customers().into_iter().rfind(|it| !donors.contains(it)).unwrap();
    success(consortium.command(&["erase", erased.as_str()]).await);
    assert!(consortium.ask_each(erased).await.iter().all(|answer| answer.status == Status::Refused));
    mend(consortium, "bank", link);
}

async fn an_embedder_that_lags_the_log_loses_no_waiting_row(
    consortium: &mut Consortium,
    [_, donor]: [CustomerId; 2],
) {
    let (link, newcomer) =
        (cut_off_the_one_in_use(consortium, "insurer", donor).await, "early".parse().unwrap());
    consortium.signal("insurer-embedder-0", Signal::STOP);
    consortium.update_with("insurer", newcomer, donor).await;
    consortium.kill("insurer-embedder-1").await;
    consortium.signal("insurer-embedder-0", Signal::CONT);

    let stale = consortium.nodes("insurer-embedder-0").remove(0);
    let sent = stale.metric("tribunal_embedder_rows_sent_total").await;
    consortium.update_with("bank", newcomer, donor).await;
    eventually("it has been asked about the new customer", async || {
        stale.metric("tribunal_embedder_rows_sent_total").await > sent
            || consortium.status().await.lagging.get("insurer").is_some_and(|lag| lag.contains("log"))
    })
    .await;
    mend(consortium, "insurer", link);
    consortium.start("insurer-embedder-1");
    consortium.update_with("insurer", donor, donor).await;
    let held = consortium.held_from("insurer").await;
    assert_eq!(held[&newcomer.key()], held[&donor.key()], "the row that was waiting is lost");
}

async fn a_member_misses_a_busy_rollback_and_returns_from_an_old_store(
    consortium: &mut Consortium,
    [donor, _]: [CustomerId; 2],
) {
    consortium.update_with("payroll", donor, donor).await;
    consortium.kill("payroll").await;
    let (intake, rows) = (consortium.intake("retailer"), consortium.lent("retailer", &[(donor, donor)]));
    let keep_updating = async {
        for number in 0.. {
            intake.update(&format!("steady {number}"), rows.clone()).await.unwrap();
            sleep(Duration::from_millis(50)).await;
        }
    };
    tokio::select! {
        output = consortium.command(&["rollback", "--to", "1"]) => drop(success(output)),
        () = keep_updating => unreachable!(),
    }
    // No gateway now serves a position that the old copy lacks, so no ping tells the member of its loss.
    fs::remove_dir_all(consortium.cluster.store("payroll").join("updates")).unwrap();
    consortium.lose_journals("payroll");
    consortium.start("payroll");
    eventually("the loss is noticed", async || consortium.is_said_to_have_lost_updates("payroll").await)
        .await;
    assert!(consortium.ask_each(donor).await.iter().all(|it| it.missing == ["payroll"]));
    let rows = consortium.lend("payroll", &[(donor, donor)]);
    success(
        consortium
            .command(&["repair", "lost-updates", "--member", "payroll", "--give-up", text(&rows)])
            .await,
    );
    let is_whole = async || consortium.ask_each(donor).await.iter().all(|it| it.status.is_full());
    eventually("payroll is back", is_whole).await;
}

async fn a_member_that_has_not_answered_for_a_new_customer_is_missing(
    consortium: &mut Consortium,
    [donor, _]: [CustomerId; 2],
) {
    consortium.kill("telecom-embedder-1").await;
    consortium.flooder = Some("telecom");
    // It answers every ping, and nothing that it sends the coordinator counts.
    let liar = Liar::stand_before(&mut consortium.cluster, "telecom-embedder-0").await.unwrap();
    consortium.update_with("telecom", donor, donor).await;
    liar.forge(Forgery::Equivocation, Forger::new(&consortium.cluster, "telecom-trainer-0").await.unwrap());
    eventually("it is named", async || consortium.status().await.lagging.contains_key("telecom")).await;
    let newcomer = "unanswered".parse().unwrap();
    for member in &MEMBERS[..4] {
        consortium.update_with(member, newcomer, donor).await;
    }
    for (new, old) in consortium.ask_each(newcomer).await.iter().zip(consortium.ask_each(donor).await) {
        assert!(new.status == Status::Degraded && new.missing == ["telecom"], "{new:?}");
        assert!(old.status.is_full(), "{old:?}");
    }
}

/// A version that is catching up erases a customer some time before it adds them again.
async fn a_replayed_erasure_drops_no_row(consortium: &mut Consortium, [returned, donor]: [CustomerId; 2]) {
    success(consortium.command(&["erase", returned.as_str()]).await);
    for member in ["bank", "retailer"] {
        consortium.update_with(member, returned, donor).await;
    }
    success(consortium.command(&["rollback", "--to", "1"]).await);
    let held = consortium.held_from("retailer").await;
    assert_eq!(held[&returned.key()], held[&donor.key()]);

    // While we have a coordinator's keys: a list that would swell in memory is not even decoded.
    let bloated = wire::ChangesRequest { versions: vec![Default::default(); 100_000], ..Default::default() };
    assert!(
        consortium.embedder_of("retailer").changes(bloated).await.unwrap_err().message().contains("fields")
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_member_that_keeps_asking_for_the_roster_changes_is_named() {
    let world = synth::Settings { customers: 30_000, ..world() };
    let mut consortium = Consortium::up_with(world, |settings| settings.replicas = 1).await;
    success(consortium.command(&["train", "--epochs", "1"]).await);
    let (bank, customers) = (consortium.intake("bank"), consortium.customers());
    bank.served(bank.erase("most", &customers[1..]).await.unwrap().position).await.unwrap();
    consortium.flooder = Some("telecom");
    let liar = Liar::stand_before(&mut consortium.cluster, "telecom-embedder-0").await.unwrap();
    liar.forge(Forgery::Amnesia, Forger::new(&consortium.cluster, "telecom-trainer-0").await.unwrap());
    eventually("it is named", async || {
        let named = (Spender::Member("telecom".into()), Resource::ChangedRows);
        let breaches = consortium.status().await.quota_breaches;
        breaches.into_iter().any(|it| (it.breach.spender, it.breach.resource) == named)
    })
    .await;
    consortium.update_with("payroll", customers[0], customers[1]).await;
}

/// A run replays the served version's updates, to try its candidate beside them. If that kept every value, a member
/// that rewrote the same rows all day would make it take days.
#[tokio::test]
async fn a_replay_for_the_swap_set_stops_where_the_files_do_and_keeps_no_history() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    success(consortium.command(&["train", "--epochs", "1"]).await);
    let (customers, operator, mut revisions) = (consortium.customers(), consortium.operator(), Vec::new());
    let mut positions = Vec::new();
    for &donor in &customers[1..6] {
        revisions.push(Revision(consortium.update_with("bank", customers[0], donor).await));
        positions.push(consortium.intake("bank").position().await.unwrap());
    }
    let store = Store::open(&consortium.cluster.operator_config().unwrap().store).unwrap();
    let cache = Cache::open(&consortium.cluster.dir.join("replay"), store.clone()).unwrap();
    let served = operator.record().await.unwrap().serving.active.unwrap();
    let bundle = Bundle::load(&cache, &operator.charter, served).await.unwrap();
    let replayed =
        Overlay::within(bundle.into(), &store, &operator.head().await.unwrap(), &[positions[3]; 5]).await;
    let mut replayed = Arc::into_inner(replayed).unwrap();
    assert_eq!(Vec::from_iter(replayed.cursors.iter().map(|it| it.position())), [positions[3], 0, 0, 0, 0]);

    // The bank's values are the finest, so two customers' differ.
    let banks = |snapshot: &Snapshot, at: usize| {
        snapshot.inputs(snapshot.row(customers[at]).unwrap()).embeddings()[0].to_vec()
    };
    let sealed = Snapshot::sealed(replayed.bundle.clone());
    assert_eq!(banks(&replayed, 0), banks(&sealed, 4));
    assert_ne!(banks(&sealed, 0), banks(&sealed, 1));
    replayed.revision = revisions[0];
    assert_eq!(banks(&replayed, 0), banks(&sealed, 0), "the first update's value must be gone");
}
