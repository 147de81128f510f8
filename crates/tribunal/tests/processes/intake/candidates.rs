//! What the gates and the books make of a candidate, once there have been updates and erasures.

use control::reports::Report;

use super::{absences::publish, *};

const TERMS: [&str; 2] = ["privacy.label_epsilon = 'off'", "gates.max_changed_actions = 0.25"];
const NEW: usize = 400;

impl Consortium {
    /// The bank's table loses its first [`NEW`] customers. Returns a file of their rows, and the table as it was.
    fn hold_back_the_new(&self) -> (PathBuf, Vec<u8>) {
        let (own, file) =
            (Vec::from_iter(self.customers().into_iter().map(|it| (it, it))), self.file("bank"));
        let held_back = (self.lend("bank", &own[..NEW]), fs::read(&file).unwrap());
        fs::copy(self.lend("bank", &own[NEW..]), file).unwrap();
        self.state_position("bank", 0);
        held_back
    }

    /// The first so many customers apply, and their decisions reach the store.
    async fn take_applications(&self, count: usize) {
        let (customers, log) = (self.customers(), self.cluster.dir.join("log.parquet"));
        self.until_all_have_answered(customers[0]).await;
        self.client().score_all(&customers[..count], false).await.unwrap();
        eventually("the decisions are in the store", async || {
            self.command(&["decisions", "--out", text(&log)]).await.status.success()
                && Records::read(&log).is_ok_and(|rows| {
                    let logged = rows.customers().unwrap();
                    customers[..count].iter().all(|it| logged.contains(it))
                })
        })
        .await;
    }

    async fn book_of(&self, version: &str) -> Vec<CustomerId> {
        let file = self.cluster.dir.join("book.parquet");
        success(self.command(&["score", "--all", "--version", version, "--out", text(&file)]).await);
        Records::read(&file).unwrap().customers().unwrap()
    }
}

#[tokio::test]
async fn applicants_whom_the_candidates_tables_lack_do_not_water_the_changed_actions_down() {
    let consortium = Consortium::under(world(), &TERMS).await;
    let (new, _) = consortium.hold_back_the_new();
    consortium.train().await;
    success(consortium.command(&["update", "--member", "bank", text(&new)]).await);

    // Nothing can be measured on these alone.
    consortium.take_applications(NEW).await;
    assert_fails_naming(
        consortium.command(&["refresh"]).await,
        &["max_changed_actions", "cannot be measured"],
    );
    consortium.take_applications(NEW + 100).await;
    success(consortium.command(&["refresh"]).await);

    success(consortium.command(&["amend", "--set", "cutoff=0.001"]).await);
    assert_fails_naming(consortium.command(&["refresh"]).await, &["rejected", "max_changed_actions"]);
    let report: Value = consortium.json(&["report", "--run", "4"]).await;
    assert_eq!([&report["swap_set"]["applications"], &report["swap_set"]["left_out"]], [100, NEW]);
}

#[tokio::test]
async fn a_table_that_lacks_one_members_update_makes_no_swap_of_anothers() {
    let consortium = Consortium::under(world(), &TERMS).await;
    let ((new, table), customers) = (consortium.hold_back_the_new(), consortium.customers());
    consortium.train().await;
    consortium.state_position("telecom", 0);
    consortium.update_with("telecom", customers[NEW], customers[0]).await;
    success(consortium.command(&["update", "--member", "bank", text(&new)]).await);
    consortium.take_applications(NEW + 100).await;
    fs::write(consortium.file("bank"), table).unwrap();
    consortium.state_all_updates("bank").await;
    success(consortium.command(&["refresh"]).await);
    let swap_set = consortium.json::<Report>(&["report"]).await.swap_set.unwrap();
    assert_eq!(swap_set.applications, NEW + 100);
    // The seals are examined anew, which may raise or end an `anomaly`.
    assert!(swap_set.better + swap_set.worse < 10, "{swap_set:?}");
}

#[tokio::test]
async fn a_candidates_book_lacks_those_erased_since_it_was_made_and_no_others() {
    let consortium = Consortium::under(world(), &["gates.approval = true"]).await;
    let ((_, table), customers) = (consortium.hold_back_the_new(), consortium.customers());
    let [new, returned, erased] = [customers[0], customers[NEW], customers[NEW + 1]];
    publish(&consortium, "train").await;
    success(consortium.command(&["erase", returned.as_str()]).await);
    consortium.update_with("bank", returned, returned).await;
    fs::write(consortium.file("bank"), table).unwrap();
    consortium.state_all_updates("bank").await;
    let run = consortium.order("refresh").await;
    success(consortium.command(&["erase", new.as_str(), erased.as_str()]).await);

    let book = consortium.book_of("candidate").await;
    assert_eq!([new, erased, returned].map(|it| book.contains(&it)), [false, false, true]);
    assert_eq!(book.len(), customers.len() - 2);
    success(consortium.command(&["cancel"]).await);
    run.await.unwrap();
}

#[tokio::test]
async fn an_older_versions_contributions_have_nothing_from_before_an_erasure() {
    let consortium = Consortium::under(world(), &[]).await;
    let [before, since] = consortium.customers().as_chunks().0[0];
    consortium.train().await;
    for customer in [before, since] {
        success(consortium.command(&["erase", customer.as_str()]).await);
        consortium.update_with("bank", customer, customer).await;
        success(consortium.command(&["refresh"]).await);
    }
    for (version, expected) in [(1, [true, false]), (2, [true, true])] {
        // Version 2 was told of the second erasure and return itself.
        let held =
            consortium.operator().contributions(Some(charter::Version(version)), "bank").await.unwrap();
        let held = Vec::from_iter(held.iter().map(|(customer, _)| customer));
        assert_eq!([before, since].map(|it| held.contains(&it)), expected, "version {version}");
    }
}

#[tokio::test]
async fn a_customer_whom_the_bank_has_withdrawn_is_not_listed_until_it_sends_their_row_again() {
    let consortium = Consortium::under(world(), &["gates.approval = true"]).await;
    let (customer, file) = (consortium.customers()[0], consortium.cluster.dir.join("deletion.ndjson"));
    publish(&consortium, "train").await;
    let run = consortium.order("refresh").await;
    let is_listed = async || {
        let exported = success(consortium.command(&["export", "customers", "--count", "9999"]).await);
        [
            exported.lines().any(|it| it == customer.as_str()),
            consortium.book_of("candidate").await.contains(&customer),
        ]
    };
    fs::write(&file, json!({"customer_id": customer, "__deleted": true}).to_string()).unwrap();
    success(consortium.command(&["update", "--member", "bank", text(&file)]).await);
    assert_eq!(is_listed().await, [false; 2]);
    consortium.update_with("bank", customer, customer).await;
    assert_eq!(is_listed().await, [true; 2]);
    success(consortium.command(&["cancel"]).await);
    run.await.unwrap();

    // Or until its table has them after the withdrawal.
    success(consortium.command(&["update", "--member", "bank", text(&file)]).await);
    consortium.state_all_updates("bank").await;
    let run = consortium.order("refresh").await;
    assert_eq!(is_listed().await, [false, true]);
    success(consortium.command(&["cancel"]).await);
    run.await.unwrap();
}
