//! One embedder restarts where its store's folder is empty, as after a failed mount, while its peer has the store.

use std::path::Path;

use cluster::{
    config::{self, RoleConfig, ServersConfig, Tokens},
    store::StoreConfig,
};

use super::*;

impl Consortium {
    /// Restarts the member's second embedder on this folder, and waits until it has been told the served version.
    async fn restart_on(&mut self, member: &str, folder: &Path) {
        let node = self.nodes(&format!("{member}-embedder-1")).remove(0);
        self.kill(&node.name).await;
        edit_config(&node, |config| {
            let RoleConfig::Embedder(embedder) = &mut config.role else { unreachable!() };
            embedder.store = StoreConfig::folder(folder);
        });
        self.start(&node.name);
        let intake = self.second_intake(member);
        eventually("it knows the version", async || intake.position().await.is_ok()).await;
    }

    pub(super) fn second_intake(&self, member: &str) -> Intake {
        let mut intakes: HashMap<String, ServersConfig> =
            config::read(&self.cluster.dir.join("updates.toml")).unwrap();
        let ServersConfig { mut urls, tokens, .. } = intakes.remove(member).unwrap();
        let token = Tokens::read(&self.cluster.dir.join(tokens)).unwrap().remove(0).token;
        Intake::new(urls.split_off(1), token, None).unwrap()
    }
}

#[tokio::test]
async fn an_embedder_on_an_empty_folder_gives_out_no_position() {
    let mut consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let [erased, other] = consortium.customers().as_chunks().0[0];
    let second = consortium.second_intake("bank");
    let head = second.update("before", consortium.lent("bank", &[(other, other)])).await.unwrap().position;
    second.served(head).await.unwrap();
    consortium.restart_on("bank", &consortium.cluster.dir.join("unmounted")).await;

    // This call, like the embedder's own upkeep, would note what the journal has put back.
    second.losses().await.unwrap();
    assert_eq!(second.position().await.unwrap(), head, "a note has taken a position");
    // The client keeps trying for a minute.
    let taken = tokio::time::timeout(LEASE, second.erase("erasure", &[erased])).await;
    assert!(taken.is_err(), "it runs a log of its own");
    success(consortium.command(&["erase", erased.as_str()]).await);
    assert!(consortium.ask_each(erased).await.iter().all(|it| it.risk.is_none()));

    consortium.restart_on("bank", &consortium.cluster.store("bank")).await;
    let position = second.erase("after", &[other]).await.unwrap().position;
    second.served_as("after", position).await.unwrap();
    assert!(second.lost().await.unwrap().is_none());
}

#[tokio::test]
async fn an_embedder_on_an_empty_folder_does_not_vouch_that_no_update_is_waiting() {
    let mut consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let [changed, other] = consortium.customers().as_chunks().0[0];
    consortium.restart_on("payroll", &consortium.cluster.dir.join("unmounted")).await;
    consortium.update_with("payroll", other, other).await;
    let second = consortium.second_intake("payroll");
    eventually("it reports a loss", async || second.lost().await.unwrap().is_some()).await;
    consortium.kill("coordinator").await;
    let rows = consortium.lent("payroll", &[(changed, other)]);
    consortium.intake("payroll").update("waiting", rows).await.unwrap();

    tokio::time::sleep(consortium.operator().charter.serving.staleness() + 2 * PRESENCE).await;
    eventually("the others are scored in full", async || consortium.lacks(other, &[], true).await).await;
    assert!(!consortium.lacks(changed, &[], true).await, "the replaced row is served in full");
}

/// D54. Here it is the folder of data that is empty.
#[tokio::test]
async fn an_embedder_that_lacks_the_tables_description_reads_no_update_without_it() {
    let mut consortium = Consortium::up_with(world(), |settings| {
        let description = "source = 'insurer.parquet'\ncsv = { delimiter = ';', decimal = ',' }";
        fs::write(settings.data.join("insurer.toml"), description).unwrap();
    })
    .await;
    consortium.train().await;
    let [customer, donor] = consortium.customers().as_chunks().0[0];
    let (node, empty) =
        (consortium.nodes("insurer-embedder-1").remove(0), consortium.cluster.dir.join("empty"));
    consortium.kill(&node.name).await;
    edit_config(&node, |config| {
        let RoleConfig::Embedder(embedder) = &mut config.role else { unreachable!() };
        embedder.intake.as_mut().unwrap().data = empty.clone();
    });
    consortium.start(&node.name);
    let second = consortium.second_intake("insurer");
    eventually("it knows the version", async || second.position().await.is_ok()).await;

    // While the other embedder is the writer, that one reads the rows. The client keeps trying for a minute.
    consortium.kill("insurer-embedder-0").await;
    let rows = consortium.lent("insurer", &[(customer, donor)]);
    let update = || second.update("row", rows.clone());
    let taken = tokio::time::timeout(LEASE, update()).await;
    assert!(!matches!(taken, Ok(Ok(_))), "it has read the rows as plain ones");
    consortium.start("insurer-embedder-0");
    consortium.ready("insurer-embedder-0").await;
    consortium.update_with("insurer", donor, customer).await;

    fs::remove_file(consortium.settings.data.join("insurer.toml")).unwrap();
    success(consortium.command(&["refresh"]).await);
    update().await.unwrap();
}

/// D69.
#[tokio::test]
async fn an_embedder_reads_no_update_by_a_description_that_a_later_run_has_replaced() {
    let [old, new] = ["'.'", "','"]
        .map(|mark| format!("source = 'insurer.parquet'\ncsv = {{ delimiter = ';', decimal = {mark} }}"));
    let mut consortium =
        Consortium::up_with(world(), |settings| fs::write(settings.data.join("insurer.toml"), &old).unwrap())
            .await;
    let (node, own) = (consortium.nodes("insurer-embedder-1").remove(0), consortium.cluster.dir.join("own"));
    fs::create_dir(&own).unwrap();
    // A copy need not say all that the table's own file does.
    fs::write(own.join("insurer.toml"), format!("{old}\nignore = ['name']")).unwrap();
    consortium.kill(&node.name).await;
    edit_config(&node, |config| {
        let RoleConfig::Embedder(embedder) = &mut config.role else { unreachable!() };
        embedder.intake.as_mut().unwrap().data = own.clone();
    });
    consortium.start(&node.name);
    consortium.train().await;
    let [customer, donor] = consortium.customers().as_chunks().0[0];
    let rows = consortium.lent("insurer", &[(customer, donor)]);
    fs::write(consortium.settings.data.join("insurer.toml"), &new).unwrap();
    consortium.update_with("insurer", donor, customer).await;
    success(consortium.command(&["refresh"]).await);

    // While the other embedder is the writer, that one reads the rows. The client keeps trying for a minute.
    consortium.kill("insurer-embedder-0").await;
    let second = consortium.second_intake("insurer");
    eventually("it knows the version", async || second.position().await.is_ok()).await;
    let taken = tokio::time::timeout(LEASE, second.update("row", rows.clone())).await;
    assert!(!matches!(taken, Ok(Ok(_))), "it has read the rows by the old description");
    fs::write(own.join("insurer.toml"), &new).unwrap();
    second.update("row", rows).await.unwrap();

    // A run that halts replaces no description.
    fs::write(consortium.settings.data.join("insurer.toml"), &old).unwrap();
    let customers = consortium.customers();
    let reversed = Vec::from_iter(customers.iter().copied().zip(customers.iter().copied().rev()));
    consortium.export("insurer", &reversed);
    assert_fails_naming(consortium.command(&["refresh"]).await, &["insurer"]);
    second.update("another", consortium.lent("insurer", &[(donor, customer)])).await.unwrap();
}

/// D57.
#[tokio::test]
async fn a_run_that_halts_without_the_tables_description_lets_no_update_be_read_without_it() {
    let consortium = Consortium::up_with(world(), |settings| {
        let description = "source = 'insurer.parquet'\ncsv = { delimiter = ';', decimal = ',' }";
        fs::write(settings.data.join("insurer.toml"), description).unwrap();
    })
    .await;
    consortium.train().await;
    let customers = consortium.customers();
    let rows = consortium.lent("insurer", &[(customers[0], customers[1])]);
    fs::remove_file(consortium.settings.data.join("insurer.toml")).unwrap();
    let reversed = Vec::from_iter(customers.iter().copied().zip(customers.iter().copied().rev()));
    consortium.export("insurer", &reversed);
    assert_fails_naming(consortium.command(&["refresh"]).await, &["insurer", "resemble"]);

    // The client keeps trying for a minute.
    let second = consortium.second_intake("insurer");
    eventually("it knows the version", async || second.position().await.is_ok()).await;
    let taken = tokio::time::timeout(LEASE, second.update("row", rows)).await;
    assert!(!matches!(taken, Ok(Ok(_))), "it has read the rows as plain ones");
}

#[tokio::test]
async fn a_leader_on_an_empty_folder_gives_way_to_a_standby_that_has_the_store() {
    let mut consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let [customer, other] = consortium.customers().as_chunks().0[0];
    consortium.update_with("payroll", customer, other).await;
    consortium.kill("coordinator").await;
    let (astray, standby) = (consortium.nodes("coordinator-0").remove(0), "coordinator-1");
    edit_config(&astray, |config| {
        let RoleConfig::Coordinator(coordinator) = &mut config.role else { unreachable!() };
        coordinator.store = StoreConfig::folder(&consortium.cluster.dir.join("unmounted"));
    });
    let leads = async || astray.metric("tribunal_coordinator_leading").await;
    consortium.start(&astray.name);
    eventually("it leads", async || leads().await == Some(1.0)).await;

    consortium.start(standby);
    eventually("the standby takes over", async || leads().await == Some(0.0)).await;
    consortium.update_with("payroll", other, customer).await;
    eventually("everyone is present", async || consortium.lacks(other, &[], true).await).await;
}

#[tokio::test]
async fn a_repeat_that_an_embedder_cannot_read_is_not_taken_for_an_empty_submission() {
    let mut consortium = Consortium::up_with(world(), |settings| {
        settings.replicas = 1;
        let description = "source = 'insurer.parquet'\ncsv = { delimiter = ';', decimal = ',' }";
        fs::write(settings.data.join("insurer.toml"), description).unwrap();
    })
    .await;
    consortium.train().await;
    let [one, other] = consortium.customers().as_chunks().0[0];
    let file = consortium.lend("insurer", &[(one, other), (other, one)]);
    consortium.kill("coordinator").await;
    let send = async |intake: Intake| intake.update("feed", fs::read(&file).unwrap().into()).await.unwrap();
    let first = send(consortium.intake("insurer")).await;

    fs::remove_file(consortium.settings.data.join("insurer.toml")).unwrap();
    let repeat = send(consortium.intake("insurer")).await;
    assert_eq!((repeat.rows, repeat.position), (2, first.position));
    let command = consortium.json::<Value>(&["update", "--member", "insurer", "--id", "feed", text(&file)]);
    consortium.start("coordinator");
    let said = command.await;
    assert!(said["rows"] == 2 && said["revision"].as_u64() > Some(0), "{said}");
}
