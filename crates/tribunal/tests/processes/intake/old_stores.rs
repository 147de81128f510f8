//! A store is put back to a copy that lacks acknowledged updates.

use charter::{Cursor, CursorSet, Life, RosterChange};
use client::Status;
use cluster::{
    net,
    store::{Store, StoreConfig},
    wire::{self, embedder_client::EmbedderClient},
};
use lab::campaign::disk::{self, Damage};

use super::*;

impl Consortium {
    /// Otherwise the embedders would put back by themselves what the store loses.
    pub(super) fn lose_journals(&self, member: &str) {
        for embedder in self.nodes(&format!("{member}-embedder")) {
            let journal = embedder.data_dir.join("updates");
            if journal.exists() {
                fs::remove_dir_all(journal).unwrap();
            }
        }
    }

    pub(super) async fn is_said_to_have_lost_updates(&self, member: &str) -> bool {
        self.status().await.lagging.get(member).is_some_and(|lag| lag.contains("repair lost-updates"))
    }
}

#[tokio::test]
async fn a_bank_that_has_forgotten_an_erasure_scores_nobody_until_it_is_made_again() {
    let mut consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let [erased, other] = consortium.customers().as_chunks().0[0];
    consortium.update_with("bank", other, other).await;
    let store = consortium.cluster.store("bank");
    disk::snapshot(&store).unwrap();
    success(consortium.command(&["erase", erased.as_str()]).await);
    let stays_erased = async |consortium: &Consortium| {
        let answer = consortium.client().score(erased, false).await;
        assert!(answer.as_ref().ok().is_none_or(|it| it.status == Status::Refused), "{answer:?}");
    };

    // Only the ledger is left to remember that there was more.
    consortium.kill("").await;
    Damage::Old.befall(&store).unwrap();
    consortium.lose_journals("bank");
    consortium.start("");
    consortium.ready("ledger").await;
    eventually("the loss is noticed", async || {
        stays_erased(&consortium).await;
        consortium.is_said_to_have_lost_updates("bank").await
    })
    .await;
    assert_fails_naming(consortium.command(&["refresh"]).await, &["repair lost-updates"]);
    stays_erased(&consortium).await;

    let repair = ["repair", "lost-updates", "--member", "bank", "--erase", erased.as_str(), "--give-up"];
    let repairing = tokio::spawn(consortium.command(&repair));
    eventually("the others are scored again", async || {
        stays_erased(&consortium).await;
        consortium.client().score(other, false).await.is_ok_and(|it| it.status.is_full())
    })
    .await;
    success(repairing.await.unwrap());
    for order in ["refresh", "rollback"] {
        success(consortium.command(&[order]).await);
        assert!(consortium.ask_each(erased).await.iter().all(|it| it.status == Status::Refused), "{order}");
    }
}

#[tokio::test]
async fn no_new_version_does_without_a_members_lost_update() {
    let mut consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let [safe, risky] = consortium.opposites().await;
    let store = consortium.cluster.store("payroll");
    let repair = ["repair", "lost-updates", "--member", "payroll", "--give-up"];

    let sealed = consortium.held_from("payroll").await;
    let differs = |it: &CustomerId| *it != safe && sealed[&it.key()] != sealed[&risky.key()];
    let customers = consortium.customers().into_iter().filter(differs);
    for (customer, is_restarted) in customers.zip([true, false]) {
        let rows = consortium.lend("payroll", &[(customer, risky)]);
        success(consortium.command(&["update", "--member", "payroll", text(&rows)]).await);
        let notices = |consortium: &Consortium| {
            let logs = consortium.nodes("payroll-embedder").into_iter().map(|node| node.log());
            Vec::from_iter(logs.map(|log| log.matches("has lost").count()))
        };
        let before = notices(&consortium);
        if is_restarted {
            consortium.kill("payroll").await;
        }
        // The journals are out of action until the loss is noticed, or a running embedder might begin a new one.
        let journals = consortium.nodes("payroll-embedder").into_iter().map(|it| it.data_dir.join("updates"));
        let journals = Vec::from_iter(journals);
        for journal in &journals {
            while fs::write(journal, "").is_err() {
                fs::remove_dir_all(journal).ok();
            }
        }
        fs::rename(store.join("updates"), store.with_extension(customer.as_str())).unwrap();
        if is_restarted {
            consortium.start("payroll");
        }
        let has_the_update = async || {
            let held = consortium.held_from("payroll").await;
            assert_eq!(held[&customer.key()], held[&risky.key()], "restarted: {is_restarted}");
        };
        let both_notice = async || notices(&consortium).iter().zip(&before).all(|(now, before)| now > before);
        eventually("both embedders notice", both_notice).await;
        journals.iter().for_each(|journal| fs::remove_file(journal).unwrap());

        // The served version has the update, and goes on taking more.
        consortium.update_with("payroll", safe, safe).await;
        let refresh = tokio::spawn(consortium.command(&["refresh"]));
        eventually("the next version waits", async || {
            has_the_update().await;
            consortium.is_said_to_have_lost_updates("payroll").await
        })
        .await;
        success(consortium.command(&[&repair[..], &[text(&rows)]].concat()).await);
        success(refresh.await.unwrap());
        has_the_update().await;
    }
    assert_fails_naming(consortium.command(&repair).await, &["has lost no"]);
}

#[tokio::test]
async fn a_bank_that_names_positions_far_ahead_cannot_fill_a_members_store() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let served = consortium.operator().record().await.unwrap().serving.active.unwrap();
    let signed = served.signed_versions().nth(served.manifest.contents.place("payroll").unwrap().index());
    // Release 4's positions are the only cursors that need no signature.
    let ping = |position| wire::PresenceRequest {
        versions: signed.iter().map(Into::into).collect(),
        cursors: vec![Bytes::new()],
        shown: vec![CursorSet::converted(position).to_bytes().into()],
        gateway: "liar".into(),
        ..Default::default()
    };
    let [gateway, embedder] = ["gateway", "payroll-embedder"].map(|it| consortium.nodes(it).remove(0));
    let peer = embedder.identity().unwrap().peer();
    let mut client =
        EmbedderClient::new(net::channel(&gateway.identity().unwrap(), &embedder.address, peer).unwrap());
    let store = Store::open(&StoreConfig::folder(&consortium.cluster.store("payroll"))).unwrap();
    let (intake, before) = (consortium.intake("payroll"), store.list("updates").await.unwrap());
    for position in (1..=20).map(|step| step << 32) {
        client.ping(ping(position)).await.unwrap();
        assert_eq!(intake.lost().await.unwrap().map(|lost| lost.last), Some(position));
    }
    // The embedder's first claim to be the writer may land after the earlier listing.
    let mut after = store.list("updates").await.unwrap();
    if let Some(at) = after.iter().position(|it| it.contains("writer/claim-1-") && !before.contains(it)) {
        after.remove(at);
    }
    assert_eq!(after, before);
}

#[tokio::test]
async fn a_lost_row_that_was_waiting_for_its_customer_is_not_taken_for_nulls() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let ([_, donor], newcomer) = (consortium.opposites().await, "newcomer".parse().unwrap());
    consortium.update_with("payroll", newcomer, donor).await;
    consortium.kill("payroll-embedder").await;
    fs::remove_dir_all(consortium.cluster.store("payroll").join("updates")).unwrap();
    consortium.lose_journals("payroll");
    consortium.start("payroll-embedder");
    for member in MEMBERS.into_iter().filter(|&member| member != "payroll") {
        consortium.update_with(member, newcomer, donor).await;
    }
    // The served version has passed the loss, so it still takes payroll's other updates.
    consortium.update_with("payroll", donor, donor).await;
    let answers = consortium.ask_each(newcomer).await;
    assert!(answers.iter().all(|it| it.missing == ["payroll"]), "{answers:?}");
    eventually("it is named", async || consortium.is_said_to_have_lost_updates("payroll").await).await;

    let rows = consortium.lend("payroll", &[(newcomer, donor)]);
    success(
        consortium
            .command(&["repair", "lost-updates", "--member", "payroll", "--give-up", text(&rows)])
            .await,
    );
    consortium.update_with("payroll", donor, donor).await;
    assert!(consortium.are_alike(newcomer, donor).await);
}

#[tokio::test]
async fn the_reply_that_passes_a_loss_brings_the_rows_that_replace_it() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let ([customer, donor], stranger) = (consortium.customers().as_chunks().0[0], "new".parse().unwrap());
    consortium.update_with("payroll", customer, donor).await;
    let served = consortium.operator().record().await.unwrap().serving.active.unwrap();
    let floor = consortium.operator().head().await.unwrap().summary.floor("payroll").clone();
    consortium.kill("coordinator").await;
    consortium.kill("payroll-embedder").await;
    fs::remove_dir_all(consortium.cluster.store("payroll").join("updates")).unwrap();
    consortium.lose_journals("payroll");
    consortium.start("payroll-embedder");
    let intake = consortium.intake("payroll");
    eventually("the loss is noticed", async || intake.lost().await.unwrap().is_some()).await;
    let lost = intake.lost().await.unwrap().unwrap();
    let intake = intake.made_after(lost.last);

    // This is what a coordinator asks for a new version.
    let signed = served.signed_versions().nth(served.manifest.contents.place("payroll").unwrap().index());
    let mut wanted =
        wire::ChangesWanted { version: 2, signed: signed.as_ref().map(Into::into), ..Default::default() };
    let mut client = consortium.embedder_of("payroll");
    let mut ask = async |wanted: &wire::ChangesWanted| {
        let request = wire::ChangesRequest { versions: vec![wanted.clone()], ..Default::default() };
        let changes = client.changes(request).await.unwrap().into_inner().versions.remove(0).changes?;
        Some(Cursor::try_from(changes.until.unwrap()).unwrap())
    };
    assert_eq!(ask(&wanted).await, None);

    // A submission with a stranger in it is held back for one question, which must not part it from the loss.
    let rows = consortium.lent("payroll", &[(customer, donor), (stranger, donor)]);
    intake.update_again("again", rows, lost.last).await.unwrap();
    let repaired = intake.repair("repair", lost).await.unwrap().position;
    eventually("it passes the loss", async || {
        ask(&wanted).await.inspect(|until| assert_eq!(until.log.position(), repaired)).is_some()
    })
    .await;

    // A version that was already past the loss must not answer for a new customer before it has the repaired rows.
    wanted.version = 3;
    wanted.since = Some((&Cursor { log: floor.iter().next().unwrap().clone(), roster_changes: 0 }).into());
    wanted.roster_changes = wire::RosterChange::list(&[RosterChange::Added(stranger, Life::EMPTY)]);
    eventually("it answers for the new customer", async || {
        let until = ask(&wanted).await.filter(|until| until.roster_changes > 0);
        until.inspect(|until| assert!(until.log.position() >= repaired, "{until:?}")).is_some()
    })
    .await;
}
