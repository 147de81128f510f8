//! Files that can be read but are broken: each member compares its data with the served version's.

use std::{fs, process::Output};

use charter::Version;
use cluster::store::{Store, StoreConfig};
use control::operator::{Published, State};

use crate::support::*;

const CUSTOMERS: u64 = 3000;
/// Every value of `minutes` begins with these digits, which no message may repeat.
const RAW_VALUE: &str = "31337";

fn defaults(customer: u64) -> bool {
    customer.is_multiple_of(7)
}

fn bank(customer: u64) -> String {
    format!("{},{}", customer * 37 % 101, u8::from(defaults(customer)))
}

fn telecom(customer: u64) -> String {
    format!("{RAW_VALUE}.{},{}", customer * 13 % 997, ["prepaid", "contract"][customer as usize % 2])
}

/// Writes a member's file, with `cells` giving all of a customer's row but the ID.
fn write(data: &std::path::Path, member: &str, header: &str, rows: u64, cells: impl Fn(u64) -> String) {
    let rows: String = (0..rows).map(|customer| format!("{customer},{}\n", cells(customer))).collect();
    fs::write(data.join(format!("{member}.csv")), format!("customer_id,{header}\n{rows}")).unwrap();
}

fn write_sound_files(data: &std::path::Path) {
    write(data, "bank", "debt,default", CUSTOMERS, bank);
    write(data, "telecom", "minutes,plan", CUSTOMERS, telecom);
    write(data, "insurer", "claims", CUSTOMERS, |customer| (customer % 11).to_string());
}

async fn consortium(amendments: &[&str]) -> Consortium {
    let replace_the_world = |settings: &mut local::Settings| {
        fs::remove_dir_all(&settings.data).unwrap();
        fs::create_dir(&settings.data).unwrap();
        write_sound_files(&settings.data);
        settings.replicas = 1;
        settings.amendments.extend(amendments.iter().map(|&amendment| amendment.to_owned()));
    };
    Consortium::up_with(small_world(), replace_the_world).await
}

#[track_caller]
fn assert_stops(output: Output, words: &[&str]) {
    assert!(!format!("{output:?}").contains(RAW_VALUE), "{output:?}");
    assert_fails_naming(output, words);
}

#[track_caller]
fn assert_warns(output: Output, words: &[&str]) {
    let said = [&output.stdout, &output.stderr].map(|text| String::from_utf8_lossy(text)).concat();
    let warns = |line: &str| line.starts_with("warning") && words.iter().all(|word| line.contains(word));
    assert!(output.status.success() && said.lines().any(warns), "expected a warning of {words:?}: {said}");
    assert!(!said.contains(RAW_VALUE), "{said}");
}

#[tokio::test]
async fn a_collapse_stops_the_run_unless_that_one_run_accepts_it() {
    let consortium = consortium(&[]).await;
    let data = &consortium.settings.data;
    assert_eq!(consortium.train().await.warning.filter(|warning| warning.contains("column")), None);

    let no_minutes = |customer| if customer < 100 { telecom(customer) } else { ",prepaid".into() };
    let stray_text = |customer| if customer == 9 { "oops,prepaid".into() } else { telecom(customer) };
    let few_labels = |customer| if customer < 500 { bank(customer) } else { "1,".into() };
    type Cells<'a> = &'a dyn Fn(u64) -> String;
    let cases: [(&str, &str, u64, Cells, &str); 7] = [
        ("telecom", "minutes,plan", 50, &telecom, "customers"),
        ("telecom", "minutes,plan", CUSTOMERS, &no_minutes, "`minutes`"),
        ("telecom", "minutes,plan", CUSTOMERS, &stray_text, "`minutes`"),
        ("telecom", "minuets,plan", CUSTOMERS, &telecom, "`minutes`"),
        ("bank", "debt,default", 1000, &bank, "customers"),
        ("bank", "debt,default", CUSTOMERS, &few_labels, "labels"),
        ("bank", "debt,default", CUSTOMERS, &|customer| format!("{customer},0"), "defaults"),
    ];
    for (member, header, rows, cells, word) in cases {
        write(data, member, header, rows, cells);
        for job in ["refresh", "train"] {
            assert_stops(consortium.command(&[job]).await, &[member, word]);
        }
        write_sound_files(data);
    }
    // The served towers know nothing of categories with new names.
    write(data, "telecom", "minutes,plan", CUSTOMERS, |customer| telecom(customer) + " plus");
    assert_stops(consortium.command(&["refresh"]).await, &["telecom", "`plan`"]);
    assert_eq!(consortium.status().await.version, Some(Version(1)));

    write(data, "telecom", "minutes,plan", CUSTOMERS, |customer| {
        telecom((customer + 1501) * 7 % CUSTOMERS + customer / 2 % 2)
    });
    for job in ["refresh", "train"] {
        assert_stops(consortium.command(&[job]).await, &["telecom", "shuffled"]);
    }
    write(data, "telecom", "minutes,plan", CUSTOMERS, |customer| telecom(customer).replace('.', "00."));
    assert_stops(consortium.command(&["refresh"]).await, &["telecom", "`minutes`", "unit"]);

    write(data, "telecom", "minutes,plan", 1000, telecom);
    let accepting = |member| ["refresh", "--accept-data-change", member];
    assert_stops(consortium.command(&accepting("insurer")).await, &["--accept-data-change telecom"]);
    assert_stops(consortium.command(&accepting("nobody")).await, &["nobody", "bank, insurer, telecom"]);
    assert_warns(consortium.command(&accepting("telecom")).await, &["telecom", "accepted"]);
    // The accepted data is what later runs are compared with, and they accept nothing.
    assert_eq!(consortium.json::<Published>(&["refresh"]).await.version, Version(3));
    write(data, "telecom", "minutes,plan", 50, telecom);
    assert_stops(consortium.command(&["refresh"]).await, &["telecom"]);

    // A member that has yet to hear of the bank's new customers has lost nobody.
    write(data, "telecom", "minutes,plan", 1000, telecom);
    write(data, "bank", "debt,default", 2 * CUSTOMERS, bank);
    assert_eq!(consortium.train().await.version, Version(4));
}

#[tokio::test]
async fn a_scheduled_night_stops_too() {
    let consortium = consortium(&["schedule.every_seconds = 2"]).await;
    consortium.train().await;
    // Written aside and renamed, since a night may be reading the file.
    let (data, aside) = (&consortium.settings.data, tempfile::tempdir_in(&consortium.settings.data).unwrap());
    write(aside.path(), "telecom", "minutes,plan", 50, telecom);
    fs::rename(aside.path().join("telecom.csv"), data.join("telecom.csv")).unwrap();
    let (operator, began) = (consortium.operator(), consortium.status().await.version.unwrap());
    let halts = async || {
        let status = operator.status().await.unwrap();
        assert!(status.version.unwrap().0 <= began.0 + 1, "a night published the broken file");
        status.training.state == State::Halted && status.training.reason.unwrap().contains("telecom")
    };
    eventually("a night halts", halts).await;
}

#[tokio::test]
async fn doubtful_columns_draw_warnings_from_doctor_and_from_the_first_run() {
    let consortium = consortium(&[]).await;
    let data = &consortium.settings.data;
    let with_minutes = |cell: &'static str| {
        move |customer| if customer == 9 { format!("{cell},prepaid") } else { telecom(customer) }
    };
    write(data, "telecom", "minutes,plan", CUSTOMERS, with_minutes("n/a"));
    let seen = success(consortium.command(&["doctor"]).await);
    assert!(seen.contains("telecom: 3000 rows; columns: 1 of numbers, 1 of categories"), "{seen}");
    for column in ["`minutes`: numbers, mostly about 31000", "`plan`: categories, 2", "429 defaulted"] {
        assert!(seen.contains(column), "{seen}");
    }

    write(data, "telecom", "minutes,plan", CUSTOMERS, with_minutes("oops"));
    let outcome = |customer| ["repaid", "written off"][usize::from(defaults(customer))];
    write(data, "bank", "debt,default,outcome", CUSTOMERS, |id| format!("{},{}", bank(id), outcome(id)));
    let arrears = |customer| if defaults(customer) { 90 + customer % 50 } else { customer % 30 };
    write(data, "insurer", "arrears", CUSTOMERS, |customer| arrears(customer).to_string());
    let (doctor, train) = (consortium.command(&["doctor"]).await, consortium.command(&["train"]).await);
    for output in [&doctor, &train] {
        assert_warns(output.clone(), &["telecom", "`minutes`", "row 10"]);
        assert_warns(output.clone(), &["bank", "`outcome`", "label"]);
    }
    assert_warns(doctor, &["insurer", "`arrears`", "label"]);
    // The bank does not see another member's columns, but it sees what their embeddings predict.
    assert_warns(train, &["insurer", "label"]);

    write(data, "insurer", "arrears", CUSTOMERS, |_| "0".into());
    assert_stops(consortium.command(&["refresh"]).await, &["insurer", "`arrears`", "moved"]);
    let accepted = consortium.command(&["refresh", "--accept-data-change", "insurer"]).await;
    assert_warns(accepted, &["insurer", "`arrears`", "one value"]);
}

#[tokio::test]
async fn ids_that_have_lost_their_zeros_are_noticed_and_a_form_mends_them() {
    let consortium = consortium(&[]).await;
    let data = &consortium.settings.data;
    let padded: String = (0..CUSTOMERS).map(|id| format!("{id:04},{}\n", bank(id))).collect();
    fs::write(data.join("bank.csv"), format!("customer_id,debt,default\n{padded}")).unwrap();
    fs::write(data.join("insurer.toml"), "source = 'insurer.csv'\nid_form = { digits = 4 }").unwrap();
    assert_warns(consortium.command(&["doctor"]).await, &["telecom", "66.7% of the roster", "misses 33.3%"]);

    let published: Published = consortium.json(&["train"]).await;
    assert!(published.matched.values().eq(&[1.0, 1.0, 2.0 / 3.0]), "{:?}", published.matched);
    let warning = published.warning.unwrap();
    let warned: Vec<_> = warning.lines().filter(|line| line.contains("begins with a zero")).collect();
    assert!(matches!(warned[..], [only] if only.starts_with("telecom")), "{warning}");
    assert_eq!(consortium.json::<report::Report>(&["report"]).await.matched, published.matched);
}

#[tokio::test]
async fn the_banks_roster_draws_no_warning_about_a_members_column() {
    let consortium = consortium(&[]).await;
    consortium.train().await;
    // These customers all have one plan, which a warning would tell the bank.
    let even: String = (0..CUSTOMERS).step_by(2).map(|id| format!("{id},{}\n", bank(id))).collect();
    fs::write(consortium.settings.data.join("bank.csv"), format!("customer_id,debt,default\n{even}"))
        .unwrap();
    let published: Published = consortium.json(&["refresh", "--accept-data-change", "bank"]).await;
    assert_eq!(published.warning.filter(|warning| warning.contains("column")), None);
}

#[tokio::test]
async fn the_bank_notices_a_member_whose_ids_do_not_match_or_whose_values_are_all_alike() {
    let consortium = consortium(&[]).await;
    let (data, alike) = (&consortium.settings.data, "same values");
    let with_zeros = |from| {
        let row = |id| format!("{}{id},{}\n", if id < from { "" } else { "0" }, telecom(id));
        let rows: String = (0..CUSTOMERS).map(row).collect();
        fs::write(data.join("telecom.csv"), format!("customer_id,minutes,plan\n{rows}")).unwrap();
    };
    with_zeros(0);
    assert_stops(consortium.command(&["train"]).await, &["telecom", "none of the roster's customers"]);

    write(data, "telecom", "minutes,plan", CUSTOMERS, |id| format!("{},prepaid", id % 7 + id % 3));
    write(data, "insurer", "claims", CUSTOMERS / 2, |_| "0".into());
    let warning = consortium.train().await.warning.unwrap();
    let warned: Vec<_> = warning.lines().filter(|line| line.contains(alike)).collect();
    assert!(warned.iter().any(|it| it.starts_with("insurer")), "{warning}");
    assert!(!warned.iter().any(|it| it.starts_with("telecom")), "{warning}");

    with_zeros(1000);
    assert_stops(consortium.command(&["train"]).await, &["telecom", "1000 of the roster's customers"]);
}

#[tokio::test]
async fn an_application_field_in_another_unit_stops_every_run_that_would_fit_heads_to_it() {
    let consortium = consortium(&["application = ['amount']"]).await;
    let in_unit = |unit: u64| {
        let cells = |customer| format!("{},{RAW_VALUE}.{}e{unit}", bank(customer), customer * 17 % 991);
        write(&consortium.settings.data, "bank", "debt,default,amount", CUSTOMERS, cells);
    };
    in_unit(0);
    consortium.train().await;
    in_unit(1);
    // A refresh keeps the heads, so it does no harm. It must not make the new unit the usual one.
    success(consortium.command(&["refresh"]).await);
    for order in [&["refresh", "--refit"][..], &["train"]] {
        assert_stops(consortium.command(order).await, &["bank", "`amount`", "unit"]);
    }
    let accepted = consortium.command(&["refresh", "--refit", "--accept-data-change", "bank"]).await;
    assert_warns(accepted, &["bank", "`amount`", "unit"]);
    success(consortium.command(&["refresh", "--refit"]).await);
}

/// Gives every member a sound history, and returns its folder.
fn write_sound_history(consortium: &Consortium) -> std::path::PathBuf {
    let history = consortium.settings.data.join("history");
    fs::create_dir_all(&history).unwrap();
    write_sound_files(&history);
    history
}

#[tokio::test]
async fn the_bank_notices_a_history_whose_ids_do_not_match() {
    let consortium = consortium(&[]).await;
    let file = write_sound_history(&consortium).join("telecom.csv");
    let with_fractions = |from| {
        let row = |id| format!("{id}{},{}\n", if id < from { "" } else { ".0" }, telecom(id));
        fs::write(&file, format!("customer_id,minutes,plan\n{}", String::from_iter((0..CUSTOMERS).map(row))))
            .unwrap();
    };
    with_fractions(0);
    assert_stops(consortium.command(&["train"]).await, &["telecom", "its history has data on none"]);
    with_fractions(CUSTOMERS);
    consortium.train().await;
    with_fractions(1000);
    let refit = consortium.command(&["refresh", "--refit"]).await;
    assert_stops(refit, &["telecom", "its history has data on 1000"]);
}

#[tokio::test]
async fn after_a_rollback_files_are_compared_with_those_of_the_version_that_is_back() {
    let consortium = consortium(&[]).await;
    let data = &consortium.settings.data;
    consortium.train().await;
    write(data, "telecom", "minutes,plan", CUSTOMERS, |customer| telecom(customer).replace('.', "00."));
    success(consortium.command(&["refresh", "--accept-data-change", "telecom"]).await);
    success(consortium.command(&["rollback"]).await);
    assert_stops(consortium.command(&["refresh"]).await, &["telecom", "`minutes`"]);
    write_sound_files(data);
    success(consortium.command(&["refresh"]).await);
}

#[tokio::test]
async fn a_column_that_is_full_in_the_history_and_empty_today_stops_the_first_run() {
    let consortium = consortium(&[]).await;
    write_sound_history(&consortium);
    write(&consortium.settings.data, "telecom", "minutes,plan", CUSTOMERS, |_| ",prepaid".into());
    assert_stops(consortium.command(&["train"]).await, &["telecom", "beside its history", "`minutes`"]);
    consortium.train_accepting(&["telecom"]).await;
    success(consortium.command(&["refresh"]).await);
}

#[tokio::test]
async fn a_unit_that_changes_for_more_loans_each_night_stops_a_refit() {
    let consortium = consortium(&["application = ['amount']"]).await;
    let convert = |quarters: u64| {
        let unit = |customer| u8::from(customer % 4 < quarters);
        let cells = |id| format!("{},{RAW_VALUE}.{}e{}", bank(id), id * 17 % 991, unit(id));
        write(&consortium.settings.data, "bank", "debt,default,amount", CUSTOMERS, cells);
    };
    convert(0);
    consortium.train().await;
    convert(1);
    assert_warns(consortium.command(&["refresh", "--refit"]).await, &["bank", "`amount`", "unit"]);
    convert(2);
    assert_stops(consortium.command(&["refresh", "--refit"]).await, &["bank", "`amount`", "unit"]);
}

#[tokio::test]
async fn a_damaged_count_lets_no_broken_table_through() {
    let consortium = consortium(&[]).await;
    let data = &consortium.settings.data;
    consortium.train().await;
    let store = Store::open(&StoreConfig::folder(&consortium.cluster.store("bank"))).unwrap();
    let damage = async |kind: &str| {
        for name in store.list("sealed").await.unwrap().iter().filter(|name| name.contains(kind)) {
            store.put(name, "[30".into()).await.unwrap();
        }
    };

    damage("label-counts").await;
    write(data, "bank", "debt,default", CUSTOMERS, |it| {
        if it < 500 { bank(it) } else { format!("{},", it * 37 % 101) }
    });
    assert_stops(consortium.command(&["train"]).await, &["damaged", "--accept-data-change bank"]);
    write_sound_files(data);
    success(consortium.command(&["refresh", "--accept-data-change", "bank"]).await);

    damage("coverage/telecom").await;
    assert_stops(consortium.command(&["refresh"]).await, &["damaged", "--accept-data-change telecom"]);
    success(consortium.command(&["refresh", "--accept-data-change", "telecom"]).await);
    success(consortium.command(&["refresh"]).await);
}

#[tokio::test]
async fn rows_may_go_by_the_members_own_withdrawals_or_within_its_max_loss() {
    let consortium = consortium(&[]).await;
    let data = &consortium.settings.data;
    consortium.train().await;
    write(data, "telecom", "minutes,plan", 2400, telecom);
    assert_stops(consortium.command(&["refresh"]).await, &["telecom", "customers", "raise `max_loss`"]);

    // Each step also takes over a third of the records that the bank counts.
    let (folder, line) =
        (tempfile::tempdir().unwrap(), |id| format!("{{\"customer_id\":{id},\"__deleted\":true}}\n"));
    let withdrawals = folder.path().join("withdrawals.ndjson");
    fs::write(&withdrawals, String::from_iter((1500..CUSTOMERS).map(line))).unwrap();
    success(consortium.command(&["update", "--member", "telecom", text(&withdrawals)]).await);
    write(data, "telecom", "minutes,plan", 1500, telecom);
    success(consortium.command(&["refresh"]).await);

    write(data, "telecom", "minutes,plan", 800, telecom);
    assert_stops(consortium.command(&["refresh"]).await, &["telecom", "`max_loss`"]);
    write(data, "bank", "debt,default", 1800, bank);
    for member in ["bank", "telecom"] {
        fs::write(data.join(format!("{member}.toml")), format!("source = '{member}.csv'\nmax_loss = 0.5"))
            .unwrap();
    }
    success(consortium.command(&["refresh"]).await);
}

#[tokio::test]
async fn a_required_history_that_is_a_copy_stops_training_until_it_is_accepted_once() {
    let consortium = consortium(&["require_history = true"]).await;
    let history = write_sound_history(&consortium);
    write(&history, "bank", "debt,default", CUSTOMERS, |id| {
        format!("{},{}", id * 41 % 101, u8::from(defaults(id)))
    });
    write(&history, "insurer", "claims", CUSTOMERS, |id| (id % 10).to_string());
    assert_stops(consortium.command(&["train"]).await, &["telecom", "its history is a copy"]);
    consortium.train_accepting(&["telecom"]).await;
    consortium.train().await;
}
