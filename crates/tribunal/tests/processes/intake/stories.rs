use std::{
    fmt::Write,
    process::Stdio,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use client::{AlertKind, Status};
use cluster::{
    config::ServersConfig,
    store::{Store, StoreConfig},
};
use lab::{
    churn::Pace,
    proxy::{Call, GoBetween, Message},
};

use super::*;
use crate::onboarding::rotation;

#[tokio::test]
async fn rows_change_customers_come_and_go_and_every_version_follows() {
    let consortium = Consortium::up_with(world(), |settings| {
        settings.tls = true;
        settings.amendments.extend(["keep_versions = 2".into(), "explain_days = 0".into()]);
        // The insurer keeps its table in a dialect of its own.
        let description = "source = 'insurer.parquet'\ncsv = { delimiter = ';', decimal = ',' }";
        fs::write(settings.data.join("insurer.toml"), description).unwrap();
    })
    .await;
    let early = consortium.lend("payroll", &[(1.into(), consortium.customers()[0])]);
    assert_fails_naming(
        consortium.command(&["update", "--member", "payroll", text(&early)]).await,
        &["train"],
    );
    consortium.train().await;
    let [safe, risky] = consortium.opposites().await;
    let mut others = consortium.customers().into_iter().filter(|it| ![safe, risky].contains(it));
    let [changed, erased, rewritten, spare] = std::array::from_fn(|_| others.next().unwrap());

    // An update is embedded exactly as a seal is, and every gateway serves it when the command returns.
    for member in MEMBERS {
        let revision = consortium.update_with(member, changed, risky).await;
        assert!(consortium.ask_each(changed).await.iter().all(|it| it.revision >= Some(revision)));
    }
    assert!(consortium.are_alike(changed, risky).await && !consortium.are_alike(changed, safe).await);
    only_sound_rows_from_the_member_itself_are_taken(&consortium, spare).await;
    a_retry_is_applied_once(&consortium, spare, [safe, risky]).await;
    let newcomer = a_customer_is_added(&consortium, safe).await;

    consortium.update_with("payroll", erased, safe).await;
    let output = consortium.command(&["erase", erased.as_str(), "mistyped"]).await;
    let warning = String::from_utf8_lossy(&output.stderr).into_owned();
    assert!(warning.contains("mistyped") && !warning.contains(erased.as_str()), "{warning}");
    assert!(success(output).starts_with("1 customer erased"));
    let all_holds = async |when: &str| {
        let answers = consortium.ask_each(erased).await;
        assert!(answers.iter().all(|it| it.status == Status::Refused), "{when}: {answers:?}");
        assert!(
            consortium.are_alike(changed, risky).await && consortium.are_alike(newcomer, safe).await,
            "{when}"
        );
    };
    all_holds("at once").await;
    for order in [&["refresh"][..], &["train"], &["rollback"]] {
        success(consortium.command(order).await);
        all_holds(order[0]).await;
    }

    // A file that differs from an update takes its place if its description says that it contains it, and not otherwise.
    for member in ["insurer", "telecom"] {
        consortium.update_with(member, rewritten, risky).await;
        let pairs =
            consortium.customers().into_iter().map(|it| (it, if it == rewritten { safe } else { it }));
        let file = consortium.file(member);
        Records::read(&file).unwrap().borrowed(pairs).unwrap().write(&file).unwrap();
    }
    fs::write(
        consortium.settings.data.join("insurer.toml"),
        "source = 'insurer.parquet'\ncontains_updates = 0",
    )
    .unwrap();
    let last = consortium.intake("telecom").position().await.unwrap();
    let line = format!("`contains_updates = {last}`");
    assert_fails_naming(consortium.command(&["refresh"]).await, &["telecom", &line]);
    consortium.state_position("telecom", last);
    success(consortium.command(&["refresh"]).await);
    for (member, donor) in [("insurer", risky), ("telecom", safe)] {
        let held = consortium.held_from(member).await;
        assert_eq!(held[&rewritten.key()], held[&donor.key()], "{member}");
    }

    // The erased customer's row leaves the member's store with the versions that had them.
    let store = Store::open(&StoreConfig::folder(&consortium.cluster.store("payroll"))).unwrap();
    let holds_row = async |customer: CustomerId| {
        let log = updates::LogView::of_customers(&store, &[customer.key()].into(), 0).await.ok()?;
        let rows = log.index().history(&customer.key());
        Some(rows.iter().any(|it| !it.is_thinned))
    };
    for _ in 0..3 {
        success(consortium.command(&["refresh"]).await);
    }
    let served = consortium.operator().record().await.unwrap().serving.active.unwrap();
    assert_eq!(
        served.manifest.customers as usize,
        consortium.customers().len() - 1,
        "the files still have them"
    );
    eventually("payroll has no row of the erased customer", async || holds_row(erased).await == Some(false))
        .await;
    eventually("it still has the other", async || holds_row(changed).await == Some(true)).await;

    // The bank can add them again, and nobody's old embedding comes back with them.
    consortium.update_with("bank", erased, safe).await;
    let answers = consortium.ask_each(erased).await;
    assert!(
        answers.iter().all(|it| it.alerts.iter().any(|alert| alert.kind == AlertKind::NoRecord)),
        "{answers:?}"
    );

    let pace = Pace { rate: 500, seconds: 2, every_ms: 200, ..Pace::default() };
    let report = lab::churn::run(&consortium.cluster.dir, synth::World::new(world()).unwrap(), pace, None)
        .await
        .unwrap();
    assert!(report.failed == 0 && report.rows.abs_diff(1000) <= 1, "{report:?}");
}

async fn only_sound_rows_from_the_member_itself_are_taken(consortium: &Consortium, customer: CustomerId) {
    let table = Source::at(&consortium.file("insurer")).unwrap();
    let preprocessing = data::Preprocessing::fit(&table, false).unwrap();
    // The columns of numbers come first.
    let columns: Vec<_> = preprocessing.columns().collect();
    let file = consortium.cluster.dir.join("rows.csv");
    let submit = async |columns: &[&str], rows: &[(&str, &str)]| {
        let mut csv = format!("customer_id;{}\n", columns.join(";"));
        for (customer, first) in rows {
            writeln!(csv, "{customer};{first}{}", ";".repeat(columns.len() - 1)).unwrap();
        }
        fs::write(&file, csv).unwrap();
        consortium.command(&["update", "--json", "--member", "insurer", text(&file)]).await
    };
    let before = consortium.intake("insurer").position().await.unwrap();
    let sound = (customer.as_str(), "1,5");
    assert_fails_naming(submit(&columns, &[sound, ("7", "plenty")]).await, &["row 2", columns[0]]);
    assert_fails_naming(submit(&columns, &[sound, sound]).await, &["row 2", "duplicate"]);
    assert_fails_naming(submit(&columns, &[sound, ("", "1")]).await, &["row 2", "customer_id"]);
    assert_fails_naming(
        submit(&columns[..columns.len() - 1], &[sound]).await,
        &["whole rows", columns[columns.len() - 1]],
    );
    assert_fails_naming(
        consortium.command(&["update", "--member", "nobody", text(&file)]).await,
        &["insurer"],
    );

    let intakes: HashMap<String, ServersConfig> =
        cluster::config::read(&consortium.cluster.dir.join("updates.toml")).unwrap();
    let banks = cluster::config::Tokens::read(&intakes["bank"].tokens).unwrap().remove(0).token;
    let rows = consortium.lent("insurer", &[(customer, customer)]);
    for token in [banks, consortium.cluster.token.clone()] {
        let authority = intakes["insurer"].authority.as_ref().map(|file| fs::read_to_string(file).unwrap());
        let intruder = Intake::new(intakes["insurer"].urls.clone(), token, authority).unwrap();
        assert!(intruder.update("x", rows.clone()).await.unwrap_err().to_string().contains("own tokens"));
    }
    let refusal = consortium.intake("insurer").erase("x", &[customer]).await.unwrap_err();
    assert!(refusal.to_string().contains("only the bank"));

    let after = consortium.intake("insurer").position().await.unwrap();
    assert_eq!(after, before, "nothing that was refused is in the log");
    let accepted: Value = serde_json::from_str(&success(submit(&columns, &[sound]).await)).unwrap();
    assert!(accepted["position"].as_u64() > Some(before));
}

async fn a_retry_is_applied_once(consortium: &Consortium, customer: CustomerId, donors: [CustomerId; 2]) {
    let [a, b] = donors.map(|donor| consortium.lend("retailer", &[(customer, donor)]));
    let submit = |file, id| consortium.command(&["update", "--member", "retailer", "--id", id, text(file)]);
    for (file, id, donor) in [(&a, "1", 0), (&b, "2", 1), (&a, "1", 1), (&a, "3", 0)] {
        success(submit(file, id).await);
        let held = consortium.held_from("retailer").await;
        assert_eq!(held[&customer.key()], held[&donors[donor].key()], "after submission {id}");
    }
    assert_fails_naming(submit(&b, "3").await, &["another submission"]);
}

async fn a_customer_is_added(consortium: &Consortium, donor: CustomerId) -> CustomerId {
    let newcomer: CustomerId = "newcomer".parse().unwrap();
    let lacks_records = async || {
        let answers = consortium.ask_each(newcomer).await;
        assert!(answers.iter().all(|answer| answer.risk.is_some()), "{answers:?}");
        answers
            .iter()
            .map(|it| it.alerts.iter().any(|alert| alert.kind == AlertKind::NoRecord))
            .collect::<Vec<_>>()
    };
    // This row waits in the log, and the bank hears nothing of it.
    consortium.update_with("telecom", newcomer, donor).await;
    assert!(consortium.ask_each(newcomer).await.iter().all(|answer| answer.status == Status::Refused));
    consortium.update_with("bank", newcomer, donor).await;
    assert_eq!(lacks_records().await, [true, true]);

    let listed =
        async |member| success(consortium.command(&["export", "new-customers", "--member", member]).await);
    eventually("payroll hears of the customer", async || listed("payroll").await == "newcomer\n").await;
    eventually("the telecom's row is sent", async || {
        let held = consortium.held_from("telecom").await;
        held[&newcomer.key()] == held[&donor.key()]
    })
    .await;
    assert_eq!((listed("telecom").await.as_str(), lacks_records().await), ("", vec![true, true]));
    for member in ["payroll", "insurer", "retailer"] {
        consortium.update_with(member, newcomer, donor).await;
        assert_eq!((listed(member).await.as_str(), lacks_records().await), ("", vec![false, false]));
    }
    newcomer
}

/// The served version's entries can be checked only with the bank's old key, and the next one's only with the new.
#[tokio::test]
async fn updates_and_erasures_outlast_the_banks_signing_key() {
    let mut consortium = Consortium::under(world(), &["serving.lease_seconds = 5"]).await;
    consortium.train().await;
    let [safe, risky] = consortium.opposites().await;
    let mut others = consortium.customers().into_iter().filter(|it| ![safe, risky].contains(it));
    let [changed, cited, erased, late] = std::array::from_fn(|_| others.next().unwrap());
    for member in MEMBERS {
        consortium.update_with(member, changed, risky).await;
        consortium.update_with(member, cited, risky).await;
    }
    success(consortium.command(&["erase", erased.as_str()]).await);

    let first = consortium.cluster.dir.join("first.toml");
    fs::copy(consortium.cluster.dir.join("charter.toml"), &first).unwrap();
    consortium.kill("").await;
    rotation::replace_secret(&mut consortium, "bank").await;
    let answers = consortium.ask_each(changed).await;
    assert!(answers.iter().all(|it| it.status == Status::Degraded && it.missing == ["bank"]), "{answers:?}");

    // The new key signs this update's entry, and the receipt cites it.
    consortium.update_with("payroll", cited, risky).await;
    let [heads, answer, charter] =
        ["heads", "answer", "charter.toml"].map(|name| consortium.cluster.dir.join(name));
    success(consortium.command(&["heads", "--out", text(&heads)]).await);
    fs::write(&answer, success(consortium.command(&["score", "--receipt", cited.as_str()]).await)).unwrap();
    let verify = ["review", "verify", "--charter", text(&first), "--heads", text(&heads), text(&answer)];
    assert_fails_naming(tribunal(&verify).await, &["rejected"]);
    success(tribunal(&[&verify[..], &["--later-charter", text(&charter)]].concat()).await);

    // The bank's embedder takes nothing until the next version is served, so the erasure is sent just before that is signed.
    let telecom = GoBetween::stand_before(&mut consortium.cluster, "telecom-trainer-0").await.unwrap();
    static IS_SIGNING: AtomicBool = AtomicBool::new(false);
    telecom.meddle(|message| {
        let is_held = message == Message::Call(Call::Sign);
        IS_SIGNING.fetch_or(is_held, Relaxed);
        if is_held { Vec::new() } else { vec![message] }
    });
    // The gateway holds the next version for a lease before it serves it, and no erasure is confirmed meanwhile.
    let erase = async {
        eventually("the run is about to be signed", async || IS_SIGNING.load(Relaxed)).await;
        let told = consortium.cluster.dir.join("told");
        let mut erase = tokio::process::Command::new(PROGRAM);
        erase.args(["erase", late.as_str(), "--dir", text(&consortium.cluster.dir)]).kill_on_drop(true);
        let mut erase = erase.stdout(Stdio::null()).stderr(fs::File::create(&told).unwrap()).spawn().unwrap();
        let told = || fs::read_to_string(&told).unwrap();
        eventually("the erasure waits", async || {
            assert_eq!(erase.try_wait().unwrap(), None, "{}", told());
            told().contains("still trying")
        })
        .await;
        telecom.stop_meddling();
        eventually("the erasure ends", async || erase.try_wait().unwrap().is_some()).await;
        assert!(erase.wait().await.unwrap().success(), "{}", told());
        consortium.ask_each(late).await
    };
    let (_, answers) = tokio::join!(consortium.train(), erase);
    let answers = [answers, consortium.ask_each(erased).await].concat();
    assert!(answers.iter().all(|it| it.status == Status::Refused && it.version.is_some()), "{answers:?}");
    assert!(consortium.are_alike(changed, risky).await);
    for member in MEMBERS {
        consortium.update_with(member, changed, safe).await;
    }
    assert!(consortium.are_alike(changed, safe).await);
}

/// J28. The update's entry is under a key that neither the first version's charter has, nor the last.
#[tokio::test]
async fn a_kept_versions_decisions_get_receipts_after_the_bank_has_replaced_its_key_twice() {
    let mut consortium = Consortium::under(world(), &["serving.lease_seconds = 5"]).await;
    consortium.train().await;
    let [customer, donor] = consortium.opposites().await;
    let [heads, answer, charter, first, second] =
        ["heads", "answer", "charter.toml", "first.toml", "second.toml"]
            .map(|it| consortium.cluster.dir.join(it));
    success(consortium.command(&["heads", "--out", text(&heads)]).await);
    fs::copy(&charter, &first).unwrap();
    consortium.kill("").await;
    rotation::replace_secret(&mut consortium, "bank").await;
    consortium.update_with("payroll", customer, donor).await;
    success(consortium.command(&["score", customer.as_str()]).await);
    let receipt = ["decisions", "--customer", customer.as_str(), "--receipt"];
    eventually("it is logged", async || consortium.command(&receipt).await.status.success()).await;
    let train = ["train", "--accept-data-change", "bank"];
    success(consortium.command(&train).await);

    fs::copy(&charter, &second).unwrap();
    consortium.kill("").await;
    rotation::replace_secret_by(&mut consortium, "bank", 100).await;
    success(consortium.command(&train).await);
    fs::write(&answer, success(consortium.command(&receipt).await)).unwrap();
    let verify = ["review", "verify", "--charter", text(&first), "--heads", text(&heads), text(&answer)];
    let with_the_last = [&verify[..], &["--later-charter", text(&charter)]].concat();
    assert_fails_naming(tribunal(&with_the_last).await, &["rejected"]);
    success(tribunal(&[&with_the_last[..], &["--later-charter", text(&second)]].concat()).await);
}

#[tokio::test]
async fn an_embedder_fetches_the_roster_before_its_first_update() {
    let consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    for embedder in consortium.nodes("embedder") {
        let folder = embedder.data_dir.join("cache/sealed/1/roster");
        eventually("it has the roster", async || folder.exists()).await;
    }
}

#[tokio::test]
async fn an_update_says_how_many_of_its_rows_matched_no_customer() {
    let mut consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let known = consortium.customers()[0];
    let [added, stranger] = ["added", "stranger"].map(|id| id.parse().unwrap());
    let unmatched = async |consortium: &Consortium, member, customers: &[CustomerId]| {
        let file = consortium.lend(member, &Vec::from_iter(customers.iter().map(|&it| (it, known))));
        let output = consortium.command(&["update", "--json", "--member", member, text(&file)]).await;
        let has_warned = String::from_utf8_lossy(&output.stderr).contains("matched no customer");
        let count = serde_json::from_str::<Value>(&success(output)).unwrap()["unmatched"].as_u64().unwrap();
        assert_eq!(has_warned, count > 0);
        count
    };
    assert_eq!(unmatched(&consortium, "bank", &[known, added]).await, 1);
    assert_eq!(unmatched(&consortium, "bank", &[known, added]).await, 0);
    // The command goes to the first embedder, and the coordinator is left asking each in turn.
    for other in ["payroll-embedder-0", "payroll-embedder-1"] {
        consortium.kill(other).await;
        assert_eq!(unmatched(&consortium, "payroll", &[known, added]).await, 0);
        consortium.start(other);
        consortium.ready(other).await;
        assert_eq!(unmatched(&consortium, "payroll", &[known, added, stranger]).await, 1);
    }
    success(consortium.command(&["erase", known.as_str()]).await);
    assert_eq!(unmatched(&consortium, "payroll", &[known, added]).await, 1);
}

#[tokio::test]
async fn an_update_fails_and_names_the_customer_whose_erasure_it_crossed() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [crossed, other] = consortium.opposites().await;
    consortium.kill("coordinator").await;
    let file = consortium.lend("payroll", &[(crossed, other), (other, other)]);
    consortium.intake("payroll").update("both", fs::read(&file).unwrap().into()).await.unwrap();
    let bank = consortium.intake("bank");
    let erasure = bank.erase("erasure", &[crossed]).await.unwrap();
    consortium.start("coordinator");
    bank.served(erasure.position).await.unwrap();
    consortium.update_with("bank", crossed, other).await;
    let lacks_payroll =
        async || consortium.ask_each(crossed).await.iter().all(|it| it.missing == ["payroll"]);
    eventually("the others have answered", lacks_payroll).await;
    let listed =
        async || success(consortium.command(&["export", "new-customers", "--member", "payroll"]).await);
    eventually("payroll lists them", async || listed().await.trim() == crossed.as_str()).await;

    let repeat = consortium.command(&["update", "--member", "payroll", "--id", "both", text(&file)]).await;
    assert_fails_naming(repeat, &[&format!("rows for {crossed} are withheld")]);
    consortium.update_with("payroll", crossed, other).await;
    assert!(consortium.ask_each(crossed).await.iter().all(|it| it.missing.is_empty()));
    assert_eq!(listed().await, "");
}
