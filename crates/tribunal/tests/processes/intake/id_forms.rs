//! The bank erases a customer by the ID that its own table writes.

use serde_json::Value;

use super::*;
use crate::onboarding::rotation::replace_secret;

/// The first version has the IDs as they are written, and the second as the `id_form` rewrites them.
#[tokio::test]
async fn an_erasure_goes_through_the_banks_id_form_and_holds_in_a_version_from_before_it() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    let (data, customers) = (consortium.settings.data.clone(), consortium.customers());
    let row = |(at, customer): (usize, &CustomerId)| {
        let hyphen = if at < 2 { "-" } else { "" };
        format!("{hyphen}{customer},{},{}\n", at % 20, usize::from(at % 20 > 12 + at % 7))
    };
    let rows = String::from_iter(customers.iter().enumerate().map(row));
    fs::remove_file(consortium.file("bank")).unwrap();
    fs::write(data.join("bank.csv"), format!("customer_id,debt,default\n{rows}")).unwrap();
    success(consortium.command(&["train"]).await);
    fs::write(data.join("bank.toml"), "source = 'bank.csv'\nid_form.remove = '-'").unwrap();
    success(consortium.command(&["refresh"]).await);

    let [erased, spared] = [0, 1].map(|at| format!("-{}", customers[at]).parse::<CustomerId>().unwrap());
    let is_known = async |customer: CustomerId| {
        consortium.ask_each(customer).await.iter().any(|it| it.reason.as_deref() != Some("unknown customer"))
    };
    assert!(is_known(customers[0]).await);
    let done: Value = consortium.json(&["erase", erased.as_str(), "no-body"]).await;
    assert_eq!((&done["rows"], &done["unknown"]), (&json!(1), &json!(["no-body"])));
    assert!(!is_known(customers[0]).await && is_known(customers[1]).await);

    success(consortium.command(&["rollback"]).await);
    assert!(!is_known(erased).await && is_known(spared).await);

    // This repair goes through no embedder.
    consortium.kill("").await;
    replace_secret(&mut consortium, "bank").await;
    consortium.ready("ledger").await;
    success(consortium.command(&["repair", "former-erasures", erased.as_str()]).await);
    let charter = consortium.operator().charter.clone();
    let served = consortium.operator().record().await.unwrap().serving.active.unwrap();
    let named =
        control::former_erasures::named(&consortium.store_of("bank"), &charter, &served).await.unwrap();
    assert_eq!(named, Some([erased.key(), customers[0].key()].into()));
}

/// TC1.
#[tokio::test]
async fn no_change_of_the_banks_id_form_brings_an_erased_customer_back_under_another_id() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    let (data, customers) = (consortium.settings.data.clone(), consortium.customers());
    let written = |at: usize| format!("{}{}", if at < 3 { "#" } else { "" }, customers[at]);
    let row = |at: usize| format!("{},{},{}\n", written(at), at % 20, usize::from(at % 20 > 12 + at % 7));
    let rows = String::from_iter((0..customers.len()).map(row));
    fs::remove_file(consortium.file("bank")).unwrap();
    fs::write(data.join("bank.csv"), format!("customer_id,debt,default\n{rows}")).unwrap();
    success(consortium.command(&["train"]).await);
    let is_known = async |id: &str| {
        let answers = consortium.ask_each(id.parse().unwrap()).await;
        answers.iter().any(|it| it.reason.as_deref() != Some("unknown customer"))
    };

    success(consortium.command(&["erase", &written(0)]).await);
    let description = "source = 'bank.csv'\ncontains_updates = 0\nid_form.remove = '#'";
    fs::write(data.join("bank.toml"), description).unwrap();
    assert_fails_naming(consortium.command(&["refresh"]).await, &["1 erased customers", "`id_form`"]);
    success(consortium.command(&["erase", &written(0)]).await);
    success(consortium.command(&["refresh"]).await);
    assert!(!is_known(customers[0].as_str()).await && is_known(customers[1].as_str()).await);

    success(consortium.command(&["erase", customers[1].as_str()]).await);
    assert_fails_naming(consortium.command(&["rollback"]).await, &["1 erased customers", "`id_form`"]);
    success(consortium.command(&["erase", &written(1)]).await);
    success(consortium.command(&["rollback"]).await);
    assert!(!is_known(&written(1)).await && is_known(&written(2)).await);
}

/// TM1.
#[tokio::test]
async fn no_rollback_to_an_id_form_that_the_bank_has_dropped_brings_an_erased_customer_back() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    let (data, customers) = (consortium.settings.data.clone(), consortium.customers());
    let written = |at: usize| format!("{}{}", if at < 3 { "#" } else { "" }, customers[at]);
    let row = |at: usize| format!("{},{},{}\n", written(at), at % 20, usize::from(at % 20 > 12 + at % 7));
    let rows = String::from_iter((0..customers.len()).map(row));
    fs::remove_file(consortium.file("bank")).unwrap();
    fs::write(data.join("bank.csv"), format!("customer_id,debt,default\n{rows}")).unwrap();
    fs::write(data.join("bank.toml"), "source = 'bank.csv'\nid_form.remove = '#'").unwrap();
    success(consortium.command(&["train"]).await);
    fs::write(data.join("bank.toml"), "source = 'bank.csv'").unwrap();
    success(consortium.command(&["refresh"]).await);
    // With nobody erased there is nothing to lose.
    success(consortium.command(&["rollback", "--to", "1"]).await);
    success(consortium.command(&["refresh"]).await);

    success(consortium.command(&["erase", &written(0)]).await);
    assert_fails_naming(consortium.command(&["rollback"]).await, &["`id_form`", "--weights-of"]);
    success(consortium.command(&["refresh", "--weights-of", "3"]).await);
}

/// Gives the bank a table in which the first three IDs begin with `#`, and a form that removes that.
fn write_ids_with_a_mark(consortium: &Consortium) {
    let (data, customers) = (&consortium.settings.data, consortium.customers());
    let row = |(at, customer): (usize, &CustomerId)| {
        let mark = if at < 3 { "#" } else { "" };
        format!("{mark}{customer},{},{}\n", at % 20, usize::from(at % 20 > 12 + at % 7))
    };
    let rows = String::from_iter(customers.iter().enumerate().map(row));
    fs::remove_file(consortium.file("bank")).unwrap();
    fs::write(data.join("bank.csv"), format!("customer_id,debt,default\n{rows}")).unwrap();
    let description = "source = 'bank.csv'\ncontains_updates = 0\nid_form.remove = '#'";
    fs::write(data.join("bank.toml"), description).unwrap();
}

fn drop_the_form(consortium: &Consortium) {
    fs::write(consortium.settings.data.join("bank.toml"), "source = 'bank.csv'\ncontains_updates = 0")
        .unwrap();
}

async fn is_scored(consortium: &Consortium, id: &str) -> bool {
    let answers = consortium.ask_each(id.parse().unwrap()).await;
    answers.iter().any(|it| it.reason.as_deref() != Some("unknown customer"))
}

/// TM5.
#[tokio::test]
async fn the_erasure_that_a_run_asks_for_is_taken_after_the_bank_has_dropped_its_id_form() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    let customers = consortium.customers();
    let [erased, spared] = [0, 1].map(|at| format!("#{}", customers[at]));
    write_ids_with_a_mark(&consortium);
    success(consortium.command(&["train"]).await);
    success(consortium.command(&["erase", customers[0].as_str()]).await);

    drop_the_form(&consortium);
    assert_fails_naming(consortium.command(&["refresh"]).await, &["1 erased customers", "`id_form`"]);
    success(consortium.command(&["erase", &erased]).await);
    success(consortium.command(&["refresh"]).await);
    assert!(!is_scored(&consortium, &erased).await && is_scored(&consortium, &spared).await);
}

/// TM6.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn no_approval_brings_back_a_customer_who_was_erased_while_another_id_form_waited() {
    let consortium = Consortium::under(world(), &["gates.approval = true"]).await;
    let customers = consortium.customers();
    let [erased, spared] = [0, 1].map(|at| format!("#{}", customers[at]));
    let train_while_erasing = async |customer: Option<&str>| {
        let (mut run, operator) = (tokio::task::JoinSet::new(), consortium.operator());
        run.spawn(consortium.command(&["train", "--epochs", "1"]));
        let is_held = async || operator.record().await.unwrap().active_run().is_some_and(|it| it.is_held());
        eventually("the candidate is held", is_held).await;
        if let Some(customer) = customer {
            success(consortium.command(&["erase", customer]).await);
        }
        // The training's own result says how the run ended.
        operator.approve(None, <_>::default(), |_| ()).await.ok();
        run.join_all().await.remove(0)
    };
    write_ids_with_a_mark(&consortium);
    success(train_while_erasing(None).await);

    drop_the_form(&consortium);
    success(train_while_erasing(Some(customers[0].as_str())).await);
    // The former ID means nothing once the new form is served.
    success(consortium.command(&["erase", customers[1].as_str()]).await);
    assert!(!is_scored(&consortium, &erased).await && is_scored(&consortium, &spared).await);
}

/// TM6. The new form removes what the former one kept, and the embedders have yet to be given it.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn an_erasure_by_the_served_id_holds_in_a_candidate_whose_ids_no_longer_show_it() {
    let mut consortium = Consortium::under(world(), &["gates.approval = true"]).await;
    let (customers, operator) = (consortium.customers(), consortium.operator());
    let embedders = consortium.cluster.dir.join("embedders-data");
    write_ids_with_a_mark(&consortium);
    let description = consortium.settings.data.join("bank.toml");
    let with_the_form = fs::read(&description).unwrap();
    drop_the_form(&consortium);
    fs::create_dir(&embedders).and_then(|()| fs::copy(&description, embedders.join("bank.toml"))).unwrap();
    consortium.kill("bank-embedder").await;
    edit_config(&consortium.nodes("bank-embedder")[0], |config| {
        let cluster::config::RoleConfig::Embedder(embedder) = &mut config.role else { unreachable!() };
        embedder.intake.as_mut().unwrap().data = embedders.clone();
    });
    consortium.start("bank-embedder");

    for erased in [None, Some(format!("#{}", customers[0]))] {
        let mut run = tokio::task::JoinSet::new();
        run.spawn(consortium.command(&["train", "--epochs", "1"]));
        let is_held = async || operator.record().await.unwrap().active_run().is_some_and(|it| it.is_held());
        eventually("the candidate is held", is_held).await;
        if let Some(erased) = erased {
            success(consortium.command(&["erase", &erased]).await);
        }
        operator.approve(None, <_>::default(), |_| ()).await.ok();
        success(run.join_all().await.remove(0));
        fs::write(&description, &with_the_form).unwrap();
    }
    assert!(!is_scored(&consortium, customers[0].as_str()).await);
    assert!(is_scored(&consortium, customers[1].as_str()).await);
}

/// UL3.
#[tokio::test]
async fn an_erasure_by_the_written_id_holds_in_the_served_version_although_the_form_has_changed() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    let customers = consortium.customers();
    write_ids_with_a_mark(&consortium);
    success(consortium.command(&["train"]).await);
    let description = consortium.settings.data.join("bank.toml");
    fs::write(description, "source = 'bank.csv'\ncontains_updates = 0\nid_form.remove = '%'").unwrap();
    success(consortium.command(&["erase", &format!("#{}", customers[0])]).await);
    assert!(!is_scored(&consortium, customers[0].as_str()).await);
    assert!(is_scored(&consortium, customers[1].as_str()).await);
}

/// TC7.
#[tokio::test]
async fn the_description_of_a_version_that_a_rollback_serves_again_is_not_out_of_date() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    let describe = |line: &str| {
        let description = format!("source = 'bank.parquet'\ncontains_updates = 0\n{line}");
        fs::write(consortium.settings.data.join("bank.toml"), description).unwrap();
    };
    let customers = consortium.customers();
    describe("missing = [98765]");
    consortium.train().await;
    describe("missing = [56789]");
    success(consortium.command(&["refresh"]).await);
    success(consortium.command(&["rollback"]).await);
    describe("missing = [98765]");
    success(consortium.command(&["erase", customers[0].as_str()]).await);
}
