//! People whom the members' tables have, and whom the bank adds between versions.

use std::path::Path;

use client::AlertKind;

use super::*;
use crate::anchored::ANCHORED;

/// So many of the customers have a twin.
const TWINS: u64 = 1500;

/// Every member but the bank has the customer's own row for their twin.
fn twin(customer: CustomerId) -> CustomerId {
    format!("twin of {customer}").parse().unwrap()
}

fn files_below(folder: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(folder).into_iter().flatten().flatten().map(|it| it.path());
    paths.flat_map(|path| if path.is_dir() { files_below(&path) } else { vec![path] }).collect()
}

impl Consortium {
    async fn with_twins(terms: &[&str]) -> Self {
        let it = Self::under(world(), &[&["privacy.label_epsilon = 'off'"], terms].concat()).await;
        MEMBERS[1..].iter().for_each(|member| it.write_twins(member, |customer| customer));
        it
    }

    fn write_twins(&self, member: &str, donor: impl Fn(CustomerId) -> CustomerId) {
        let own = self.customers().into_iter().map(|it| (it, it));
        let twins = (0..TWINS).map(|at| self.world.customer(at)).map(|it| (twin(it), donor(it)));
        fs::rename(self.lend(member, &Vec::from_iter(own.chain(twins))), self.file(member)).unwrap();
    }

    async fn add_twins_of(&self, customers: &[CustomerId]) {
        let file = self.lend("bank", &Vec::from_iter(customers.iter().map(|&it| (twin(it), it))));
        success(self.command(&["update", "--member", "bank", text(&file)]).await);
    }

    async fn assert_like_their_twins(&self, customers: &[CustomerId]) {
        let (client, twins) = (self.client(), Vec::from_iter(customers.iter().copied().map(twin)));
        let score = async |customers| client.score_all(customers, true).await.unwrap();
        let (mut due, mut told) = (Vec::new(), Vec::new());
        eventually("all have answered", async || {
            (due, told) = (score(customers).await, score(&twins).await);
            due.iter().chain(&told).all(|it| it.status.is_full())
        })
        .await;
        due.iter().zip(told).for_each(|(due, told)| assert_eq!(due.panels, told.panels));
    }

    async fn lacking_at_payroll(&self) -> Vec<String> {
        let listed = success(self.command(&["export", "new-customers", "--member", "payroll"]).await);
        let mut listed = Vec::from_iter(listed.lines().map(String::from));
        listed.sort();
        listed
    }

    fn has_key_of(&self, member: &str, folder: &str, customer: CustomerId) -> bool {
        let (files, key) = (files_below(&self.cluster.store(member).join(folder)), customer.key().0);
        files.iter().flat_map(fs::read).any(|bytes| bytes.windows(key.len()).any(|it| it == key))
    }
}

#[tokio::test]
async fn a_newcomer_is_scored_on_each_versions_table_and_explained_when_it_has_gone() {
    let it = Consortium::with_twins(&[ANCHORED, "keep_versions = 1"]).await;
    it.train().await;
    let customers = &it.customers()[..TWINS as usize];
    let ([never_added, erased, ann, other], unknown) = (customers.as_chunks().0[0], "a".parse().unwrap());
    success(it.command(&["erase", twin(erased).as_str()]).await);
    it.add_twins_of(&customers[1..]).await;
    it.assert_like_their_twins(&customers[2..]).await;
    it.update_with("bank", unknown, ann).await;
    eventually("all have answered", async || it.lacks(unknown, &[], true).await).await;
    assert_eq!(it.lacking_at_payroll().await, [unknown.as_str(), twin(erased).as_str()]);
    success(it.verify(&success(it.command(&["score", "--receipt", twin(ann).as_str()]).await)).await);
    let history = it.cluster.dir.join("history");
    let answer = it.client().score(twin(ann), false).await.unwrap();
    let line = json!({
        "customer_id": twin(ann), "due": 0.0, "sent": 0.0, "received": 0.1, "http_status": 200, "answer": answer,
        "request": 0, "requests": 1, "started_unix": 0.0, "explain": false, "retries": 0, "hedges": 0
    });
    fs::write(&history, format!("{line}\n")).unwrap();
    success(it.command(&["check", text(&history)]).await);

    let assert_explained = async || {
        for options in [&["--version", "1"][..], &["--version", "1", "--position", "0"]] {
            let given = it.payrolls_reasons(twin(ann), options).await;
            assert_eq!(given["no_record"], false);
            assert_eq!(given["log_odds"], it.payrolls_reasons(ann, options).await["log_odds"]);
        }
        for customer in [twin(erased), unknown] {
            assert_eq!(it.payrolls_reasons(customer, &["--version", "1"]).await["no_record"], true);
        }
    };
    assert_ne!(
        it.payrolls_reasons(ann, &[]).await["log_odds"],
        it.payrolls_reasons(other, &[]).await["log_odds"]
    );
    assert_explained().await;

    it.write_twins("payroll", |_| other);
    success(it.command(&["refresh", "--accept-data-change", "payroll"]).await);
    it.assert_like_their_twins(&[other]).await;
    let held = it.held_from("payroll").await;
    assert!(customers[2..].iter().all(|&customer| held[&twin(customer).key()] == held[&other.key()]));
    assert!(it.has_key_of("payroll", "sealed/2", twin(never_added)));
    assert!(!it.has_key_of("payroll", "sealed/2", twin(erased)));
    assert!(!it.has_key_of("bank", "", twin(never_added)));
    success(it.command(&["rollback"]).await);
    it.assert_like_their_twins(&customers[2..]).await;

    it.write_twins("payroll", |customer| customer);
    for _ in 0..3 {
        success(it.command(&["refresh"]).await);
    }
    eventually("the rest have gone", async || !it.has_key_of("payroll", "sealed/1", twin(never_added))).await;
    assert_explained().await;
}

#[tokio::test]
async fn a_members_update_or_withdrawal_outranks_its_table_for_a_newcomer() {
    let it = Consortium::with_twins(&[]).await;
    it.train().await;
    let [updated, withdrawn, donor] = it.customers().as_chunks().0[0];
    let file = it.cluster.dir.join("withdrawal.csv");
    fs::write(&file, format!("customer_id,__deleted\n{withdrawn},true\n{},true\n", twin(withdrawn))).unwrap();
    success(it.command(&["update", "--member", "payroll", text(&file)]).await);
    for customer in [updated, twin(updated)] {
        it.update_with("payroll", customer, donor).await;
    }
    it.add_twins_of(&[updated, withdrawn, donor]).await;
    it.assert_like_their_twins(&[updated, withdrawn, donor]).await;

    success(it.command(&["erase", twin(donor).as_str()]).await);
    it.add_twins_of(&[donor]).await;
    eventually("all have answered", async || it.lacks(twin(donor), &[], true).await).await;
    assert!(it.ask_each(twin(donor)).await[0].alerts.iter().any(|alert| alert.kind == AlertKind::NoRecord));
}

#[tokio::test]
async fn a_graded_member_answers_through_a_lost_disk_and_a_restore_and_is_missing_for_damaged_rows() {
    let mut it = Consortium::with_twins(&[]).await;
    let [raw, grader, backup, away] =
        ["raw.parquet", "grader", "backup", "away"].map(|name| it.cluster.dir.join(name));
    let (graded, labels, store) = (it.file("payroll"), it.file("bank"), it.cluster.store("payroll"));
    fs::rename(&graded, &raw).unwrap();
    for (verb, option, input, out) in
        [("fit", "--labels", &labels, &grader), ("apply", "--grader", &grader, &graded)]
    {
        success(
            tribunal(&["grade", verb, "--table", text(&raw), option, text(input), "--out", text(out)]).await,
        );
    }
    it.train().await;
    success(it.command(&["backup", "--member", "payroll", "--out", text(&backup)]).await);
    let customers = it.customers();
    let [while_dead, while_unmounted, while_damaged, once_restored] = customers.as_chunks::<20>().0[..4]
    else {
        unreachable!()
    };

    it.kill("payroll-embedder").await;
    fs::remove_dir_all(&it.nodes("payroll-embedder")[0].data_dir).unwrap();
    it.add_twins_of(&while_dead).await;
    it.start("payroll-embedder");
    it.assert_like_their_twins(&while_dead).await;

    fs::rename(store.join("sealed"), &away).unwrap();
    it.add_twins_of(&while_unmounted).await;
    assert!(it.lacks(twin(while_unmounted[0]), &["payroll"], true).await);
    // A node may have written there meanwhile.
    for file in files_below(&away) {
        let place = store.join("sealed").join(file.strip_prefix(&away).unwrap());
        fs::create_dir_all(place.parent().unwrap()).unwrap();
        fs::rename(file, place).unwrap();
    }
    it.assert_like_their_twins(&while_unmounted).await;

    files_below(&store.join("sealed/1/strangers")).iter().for_each(|file| fs::write(file, "rot").unwrap());
    it.add_twins_of(&while_damaged).await;
    it.update_with("payroll", customers[2000], customers[2001]).await;
    eventually("the others answer", async || it.lacks(twin(while_damaged[0]), &["payroll"], true).await)
        .await;
    let lacking = it.lacking_at_payroll().await;
    assert!(while_damaged.iter().all(|&customer| lacking.contains(&twin(customer).to_string())));

    success(it.command(&["restore", "--member", "payroll", text(&backup)]).await);
    it.add_twins_of(&once_restored).await;
    it.assert_like_their_twins(&once_restored).await;
    success(it.command(&["refresh"]).await);
    it.assert_like_their_twins(&customers[..80]).await;
}

/// The bank's additions reach payroll several replies before its log reaches their rows.
#[tokio::test]
async fn a_newcomer_whose_row_is_late_in_a_backlog_draws_no_replay_in_a_rollback() {
    let it = Consortium::under(world(), &["privacy.label_epsilon = 'off'"]).await;
    it.train().await;
    success(it.command(&["refresh"]).await);
    let customers = &it.customers()[..TWINS as usize];
    let strangers = (0..250_000).map(|at| (format!("stranger {at}").parse().unwrap(), customers[0]));
    let twins = Vec::from_iter(customers.iter().map(|&it| (twin(it), it)));
    let update = async |member, rows: &[_]| {
        success(it.command(&["update", "--member", member, text(&it.lend(member, rows))]).await);
    };
    update("payroll", &Vec::from_iter(strangers)).await;
    for member in MEMBERS.into_iter().rev() {
        update(member, &twins).await;
    }
    it.assert_like_their_twins(customers).await;

    success(it.command(&["rollback"]).await);
    it.assert_like_their_twins(customers).await;
    let answers = it.client().score_all(&Vec::from_iter(twins.iter().map(|it| it.0)), false).await.unwrap();
    let alerts = answers.iter().flat_map(|it| &it.alerts);
    assert_eq!(alerts.filter(|it| it.kind == AlertKind::Replay).count(), 0);
}
