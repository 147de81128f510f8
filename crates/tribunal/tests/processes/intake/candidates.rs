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
        let customers = self.customers();
        self.until_all_have_answered(customers[0]).await;
        self.client().score_all(&customers[..count], false).await.unwrap();
        self.until_logged(&customers[..count]).await;
    }

    async fn until_logged(&self, applicants: &[CustomerId]) {
        let log = self.cluster.dir.join("log.parquet");
        eventually("the decisions are in the store", async || {
            self.command(&["decisions", "--out", text(&log)]).await.status.success()
                && Records::read(&log).is_ok_and(|rows| {
                    let logged = rows.customers().unwrap();
                    applicants.iter().all(|it| logged.contains(it))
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

#[tokio::test]
async fn a_candidates_book_lacks_a_withdrawn_customer_whom_no_served_version_knew() {
    let consortium = Consortium::under(world(), &["gates.approval = true"]).await;
    let [withdrawn, other] = consortium.customers().as_chunks().0[0];
    let (_, table) = consortium.hold_back_the_new();
    publish(&consortium, "train").await;
    fs::write(consortium.file("bank"), table).unwrap();
    let run = consortium.order("refresh").await;
    consortium.delete("bank", withdrawn).await;
    let book = consortium.book_of("candidate").await;
    success(consortium.command(&["approve"]).await);
    success(run.await.unwrap());
    assert!(consortium.ask_each(withdrawn).await.iter().all(|it| it.risk.is_none()));
    assert_eq!([withdrawn, other].map(|it| book.contains(&it)), [false, true]);
}

#[tokio::test]
async fn applications_whose_cutoff_a_candidate_forbids_count_as_changed() {
    let consortium =
        Consortium::under(world(), &[TERMS[0], TERMS[1], "policy.cutoff_range = [0.001, 0.3]"]).await;
    consortium.train().await;
    let applicants = &consortium.customers()[..100];
    let strict = |&it| client::Application { cutoff: Some(0.001), ..client::Application::new(it, false) };
    consortium.client().decide_all(&Vec::from_iter(applicants.iter().map(strict))).await.unwrap();
    consortium.until_logged(applicants).await;
    success(consortium.command(&["refresh"]).await);
    success(consortium.command(&["amend", "--set", "policy.cutoff_range=[0.1, 0.3]"]).await);
    assert_fails_naming(consortium.command(&["refresh"]).await, &["rejected", "max_changed_actions"]);
}

/// The applicants in the bank's table are declined at either cut-off. Those who have been added are approved only at the first.
async fn lower_the_cutoff_for_added_applicants(command: &[&str]) -> std::process::Output {
    let consortium = Consortium::under(world(), &TERMS).await;
    let (new, _) = consortium.hold_back_the_new();
    consortium.train().await;
    success(consortium.command(&["update", "--member", "bank", text(&new)]).await);
    let customers = consortium.customers();
    consortium.until_all_have_answered(customers[0]).await;
    let book = consortium.operator().book(None).await.unwrap();
    let fields = charter::FieldValues::new(&book.snapshot.bundle.charter, None, |_| None);
    let action =
        |it: CustomerId| book.rule(book.row(it).unwrap(), &fields, None).unwrap().advice.action.name();
    let declined = customers[NEW..].iter().filter(|&&it| action(it) == "decline");
    let applicants = Vec::from_iter(customers[..NEW].iter().chain(declined).copied());
    assert!(applicants.len() >= NEW + 30, "too few are declined");
    consortium.client().score_all(&applicants, false).await.unwrap();
    consortium.until_logged(&applicants).await;
    success(consortium.command(&["refresh"]).await);
    success(consortium.command(&["amend", "--set", "cutoff=0.001"]).await);
    consortium.command(command).await
}

#[tokio::test]
async fn a_refresh_that_changes_only_added_applicants_actions_is_rejected() {
    assert_fails_naming(
        lower_the_cutoff_for_added_applicants(&["refresh"]).await,
        &["rejected", "max_changed_actions"],
    );
}

#[tokio::test]
async fn so_is_a_training_that_changes_only_added_applicants_actions() {
    assert_fails_naming(
        lower_the_cutoff_for_added_applicants(&["train", "--epochs", "7"]).await,
        &["rejected", "max_changed_actions", "cannot be measured"],
    );
}
