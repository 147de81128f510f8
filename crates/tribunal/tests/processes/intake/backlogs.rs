//! Updates that no coordinator collects make their members missing for the customers concerned, and for nobody else.

use std::time::Duration;

use client::Status;
use lab::{
    campaign::disk::{self, StoreOutage},
    liar::{Liar, Lie},
};
use rustix::process::Signal;

use super::*;

impl Consortium {
    /// Who is missing for this customer, and whether the answer has a risk. Every gateway must say the same.
    pub(super) async fn lacks(&self, customer: CustomerId, missing: &[&str], is_scored: bool) -> bool {
        self.ask_each(customer).await.iter().all(|it| it.missing == missing && it.risk.is_some() == is_scored)
    }
}

/// New customers, in the order of the rows that they get if one submission adds them all.
fn in_order_of_rows(count: usize) -> Vec<CustomerId> {
    let mut added = Vec::from_iter((0..count).map(|it| format!("added {it}").parse::<CustomerId>().unwrap()));
    added.sort_by_key(CustomerId::key);
    added
}

#[tokio::test]
async fn with_no_coordinator_only_the_customers_with_waiting_updates_lack_a_member() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [donor, other, once, twice, erased, returned] = consortium.customers()[..6].try_into().unwrap();
    let [added, other_added, erased_added, pending, stranger] =
        ["added", "other added", "erased added", "pending", "stranger"].map(|it| it.parse().unwrap());
    success(consortium.command(&["erase", returned.as_str()]).await);
    let newcomers =
        consortium.lend("bank", &[added, other_added, erased_added, returned].map(|it| (it, donor)));
    success(consortium.command(&["update", "--member", "bank", text(&newcomers)]).await);
    eventually("all have answered", async || consortium.lacks(other_added, &[], true).await).await;

    consortium.kill("coordinator").await;
    let hand_in = async |member: &str, customers: &[CustomerId]| {
        let rows = consortium.lent(member, &Vec::from_iter(customers.iter().map(|&it| (it, donor))));
        consortium.intake(member).update("waiting", rows).await.unwrap()
    };
    hand_in("payroll", &[once, twice, added, stranger]).await;
    hand_in("telecom", &[twice, returned]).await;
    hand_in("bank", &[pending]).await;
    let erasure = consortium.intake("bank").erase("erasure", &[erased, erased_added]).await.unwrap();
    tokio::time::sleep(consortium.operator().charter.serving.staleness() + PRESENCE).await;

    for restarts in [false, true] {
        if restarts {
            for part in ["gateway", "embedder"] {
                consortium.kill(part).await;
                consortium.start(part);
            }
            consortium.ready("gateway").await;
        }
        eventually("the others are scored in full", async || {
            for customer in [erased, erased_added, pending] {
                let answers = consortium.ask_each(customer).await;
                assert!(answers.iter().all(|it| it.status == Status::Refused));
                // A client would take that as final.
                assert!(answers.iter().all(|it| it.reason.as_deref() != Some("unknown customer")));
                assert!(customer != pending || answers.iter().all(|it| it.version.is_none()));
            }
            assert!(!consortium.lacks(once, &[], true).await);
            consortium.lacks(other, &[], true).await
                && consortium.lacks(other_added, &[], true).await
                && consortium.lacks(once, &["payroll"], true).await
                && consortium.lacks(added, &["payroll"], true).await
                && consortium.lacks(returned, &["telecom"], true).await
                && consortium.lacks(twice, &["payroll", "telecom"], false).await
        })
        .await;
    }
    let receipts = success(consortium.command(&["score", "--receipt", once.as_str(), other.as_str()]).await);
    success(consortium.verify(&receipts).await);

    consortium.start("coordinator");
    consortium.intake("bank").served(erasure.position).await.unwrap();
    eventually("the updates are served", async || consortium.lacks(twice, &[], true).await).await;
}

#[tokio::test]
async fn an_overdue_withdrawal_is_refused_like_an_erasure_only_if_it_is_the_banks() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [withdrawn, payrolls, other] = consortium.customers()[..3].try_into().unwrap();
    let added: CustomerId = "added".parse().unwrap();
    consortium.update_with("bank", added, other).await;

    consortium.kill("coordinator").await;
    for (member, customers) in [("bank", &[withdrawn, added][..]), ("payroll", &[payrolls])] {
        let rows = String::from_iter(customers.iter().map(|it| format!("{it},true\n")));
        let rows = format!("customer_id,__deleted\n{rows}");
        consortium.intake(member).update("waiting", rows.into()).await.unwrap();
    }
    eventually("both backlogs are known", async || {
        consortium.lacks(payrolls, &["payroll"], true).await
            && consortium.ask_each(withdrawn).await.iter().all(|it| it.missing == ["bank"])
            && consortium.lacks(other, &[], true).await
    })
    .await;
    for customer in [withdrawn, added] {
        let answers = consortium.ask_each(customer).await;
        assert!(answers.iter().all(|it| it.status == Status::Refused), "{answers:?}");
    }
}

#[tokio::test]
async fn a_false_backlog_makes_only_the_liar_missing() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let honest = consortium.answers().await;
    let liar = Liar::stand_before(&mut consortium.cluster, "telecom-embedder-0").await.unwrap();
    liar.tell(Some(Lie::Erasing));
    eventually("the liar is missing for half of the customers", async || {
        let answers = consortium.client().score_all(&consortium.customers(), false).await.unwrap_or_default();
        let is_unchanged = |(answer, honest): &(&Answer, &Answer)| {
            (answer.status, answer.risk) == (honest.status, honest.risk)
        };
        let degraded = answers.iter().filter(|it| it.status == Status::Degraded && it.missing == ["telecom"]);
        [degraded.count(), answers.iter().zip(&honest).filter(is_unchanged).count()] == [honest.len() / 2; 2]
    })
    .await;

    // Its claim to have listed every update to come does not outlast it.
    liar.tell(None);
    consortium.kill("coordinator").await;
    let customers = consortium.customers();
    let rows = consortium.lent("telecom", &Vec::from_iter(customers[..40].iter().map(|&it| (it, it))));
    consortium.intake("telecom").update("waiting", rows).await.unwrap();
    eventually("the true backlog counts", async || {
        let answers = consortium.client().score_all(&customers[..80], false).await.unwrap_or_default();
        answers.iter().map(|it| it.missing == ["telecom"]).eq((0..80).map(|at| at < 40))
    })
    .await;
}

#[tokio::test]
async fn however_many_customers_were_added_a_waiting_update_stops_no_scoring() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let donor = consortium.customers()[0];
    // Under this lease a gateway asks about the first 32,768.
    let added = Vec::from_iter((0..33_000).map(|it| format!("added {it}").parse::<CustomerId>().unwrap()));
    let newcomers = consortium.lend("bank", &Vec::from_iter(added.iter().map(|&it| (it, donor))));
    success(consortium.command(&["update", "--member", "bank", text(&newcomers)]).await);
    let (early, spared, late) = (added[0], added[5000], added[32_999]);
    eventually("all have answered", async || consortium.lacks(late, &[], true).await).await;

    consortium.kill("coordinator").await;
    let rows = consortium.lent("payroll", &[(early, donor), (late, donor)]);
    consortium.intake("payroll").update("waiting", rows).await.unwrap();
    eventually("payroll is missing only for those two, and for those who were not asked about", async || {
        consortium.lacks(early, &["payroll"], true).await
            && consortium.lacks(late, &["payroll"], true).await
            && consortium.lacks(spared, &[], true).await
            && consortium.lacks(donor, &[], true).await
    })
    .await;
}

/// The questions about the added customers take as long as the test likes, as they would if there were very many.
#[tokio::test]
async fn the_sealed_roster_does_not_wait_for_the_questions_about_added_customers() {
    let world = synth::Settings { customers: 10_000, ..world() };
    let mut consortium = Consortium::up_with(world, |settings| settings.replicas = 1).await;
    consortium.train().await;
    let sealed = consortium.customers();
    let rows_for = |customers: &[CustomerId]| Vec::from_iter(customers.iter().map(|&it| (it, sealed[0])));
    let added = in_order_of_rows(5000);
    let newcomers = consortium.lend("bank", &rows_for(&added));
    success(consortium.command(&["update", "--member", "bank", text(&newcomers)]).await);
    eventually("all have answered", async || consortium.lacks(added[4999], &[], true).await).await;
    let liar = Liar::stand_before(&mut consortium.cluster, "payroll-embedder-0").await.unwrap();
    liar.tell(Some(Lie::Reticent));

    // One reply cannot hold this. Its first and last parts each have a customer from both pages of the added ones.
    consortium.kill("coordinator").await;
    let waiting = [&[added[1], added[4998]], &sealed[..9000], &[added[2], added[4997]]].concat();
    let (intake, rows) = (consortium.intake("payroll"), consortium.lent("payroll", &rows_for(&waiting)));
    eventually("it is taken", async || intake.update("waiting", rows.clone()).await.is_ok()).await;
    let sample = [&sealed[..20], &sealed[8980..9020], &added[..20], &added[4980..]].concat();
    let lacks_only = async |lacking: &[CustomerId]| {
        let answers = consortium.client().score_all(&sample, false).await.unwrap_or_default();
        let expected = sample.iter().map(|it| Vec::from_iter(lacking.contains(it).then_some("payroll")));
        answers.len() == sample.len()
            && answers.iter().zip(expected).all(|(it, missing)| it.missing == missing)
    };
    let unasked = [&waiting[..], &added[4096..]].concat();
    eventually("the rest of the sealed roster is scored in full", async || lacks_only(&unasked).await).await;
    liar.tell(None);
    eventually("so are the other added customers", async || lacks_only(&waiting).await).await;
}

#[tokio::test]
async fn an_added_customer_who_was_not_asked_about_is_refused_only_if_an_overdue_update_erases_somebody() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    // Under this lease a gateway asks about the first 32,768.
    let (donor, added) = (consortium.customers()[0], in_order_of_rows(33_000));
    let newcomers = consortium.lend("bank", &Vec::from_iter(added.iter().map(|&it| (it, donor))));
    success(consortium.command(&["update", "--member", "bank", text(&newcomers)]).await);
    let (asked, unasked) = (added[0], added[32_999]);
    eventually("all have answered", async || consortium.lacks(unasked, &[], true).await).await;

    consortium.kill("coordinator").await;
    let rows = consortium.lent("bank", &[("pending".parse().unwrap(), donor)]);
    consortium.intake("bank").update("waiting", rows).await.unwrap();
    eventually("the bank is only missing", async || {
        consortium.lacks(unasked, &["bank"], true).await && consortium.lacks(asked, &[], true).await
    })
    .await;
    consortium.intake("bank").erase("erasure", &added[1..2]).await.unwrap();
    eventually("the erasure may be theirs", async || {
        consortium.lacks(unasked, &["bank"], false).await && consortium.lacks(asked, &[], true).await
    })
    .await;
}

#[tokio::test]
async fn an_overdue_update_that_a_journal_puts_back_is_still_overdue() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [changed, other] = consortium.customers().as_chunks().0[0];
    consortium.update_with("payroll", other, other).await;
    consortium.kill("coordinator").await;
    disk::snapshot(&consortium.cluster.store("payroll").join("updates")).unwrap();
    let rows = consortium.lent("payroll", &[(changed, other)]);
    consortium.intake("payroll").update("waiting", rows).await.unwrap();
    eventually("it is overdue", async || consortium.lacks(changed, &["payroll"], true).await).await;
    outlast_presence().await;

    consortium.kill("payroll-embedder").await;
    outlast_presence().await;
    consortium.put_back("payroll", true).await;
    eventually("payroll is back", async || consortium.lacks(other, &[], true).await).await;
    assert!(!consortium.lacks(changed, &[], true).await, "the replaced row is served in full");
}

/// To an embedder that starts with its clock behind, an overdue update looks just like this new one.
#[tokio::test]
async fn an_embedder_that_starts_does_not_take_the_date_of_a_waiting_update_for_its_age() {
    let mut consortium = Consortium::up_with(world(), |settings| {
        settings.replicas = 1;
        settings.amendments.push("serving.lease_seconds = 60".into());
    })
    .await;
    consortium.train().await;
    let [changed, other] = consortium.customers().as_chunks().0[0];
    consortium.update_with("payroll", other, other).await;
    consortium.kill("coordinator").await;
    let rows = consortium.lent("payroll", &[(changed, other)]);
    consortium.intake("payroll").update("waiting", rows).await.unwrap();

    consortium.kill("payroll-embedder").await;
    eventually("payroll is away", async || consortium.lacks(other, &["payroll"], true).await).await;
    // As after a reboot, only the update's date is left to tell its age.
    std::fs::remove_file(consortium.nodes("payroll-embedder")[0].data_dir.join("last-looks")).ok();
    consortium.start("payroll-embedder");
    eventually("payroll is back", async || consortium.lacks(other, &[], true).await).await;
    assert!(!consortium.lacks(changed, &[], true).await, "the replaced row is served in full");
}

#[tokio::test]
async fn an_embedder_that_was_struck_off_may_still_be_taking_updates_that_its_peer_cannot_see() {
    let mut consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let (customer, silent) = (consortium.customers()[0], consortium.nodes("payroll-embedder-0").remove(0));
    // No gateway can tell this from one that is cut off.
    consortium.kill(&silent.name).await;
    success(consortium.command(&["repair", "forget", &silent.address]).await);
    let operator = consortium.operator();
    let is_listed = async || operator.enlisted().await.unwrap().iter().any(|it| it.1 == silent.address);
    assert!(!is_listed().await);
    // The peer reads the store well after that.
    tokio::time::sleep(4 * PRESENCE).await;

    let outage = StoreOutage::begin(&consortium.cluster.store("payroll")).unwrap();
    tokio::time::sleep(LEASE + 2 * PRESENCE).await;
    assert!(!consortium.lacks(customer, &[], true).await, "payroll is present on one embedder's word");
    outage.end().unwrap();
    consortium.start(&silent.name);
    eventually("it enlists again", is_listed).await;
}

#[tokio::test]
async fn an_embedder_that_was_replaced_has_no_say_when_its_members_store_goes_down() {
    let mut consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let customer = consortium.customers()[0];
    consortium.add("payroll-embedder-2", "payroll-embedder-1").await;
    let (gateways, up) = (consortium.nodes("gateway"), r#"tribunal_embedders_up{member="payroll"}"#);
    for gateway in &gateways {
        eventually("the gateway hears all three", async || gateway.metric(up).await == Some(3.0)).await;
    }
    consortium.stop("payroll-embedder-1").await;
    for gateway in &gateways {
        eventually("the gateway hears two", async || gateway.metric(up).await == Some(2.0)).await;
    }
    // Its peers read the store well after that.
    tokio::time::sleep(4 * PRESENCE).await;

    let _outage = StoreOutage::begin(&consortium.cluster.store("payroll")).unwrap();
    tokio::time::sleep(LEASE + 2 * PRESENCE).await;
    eventually("payroll is present", async || consortium.lacks(customer, &[], true).await).await;
}

#[tokio::test]
async fn a_listed_erasure_holds_when_the_bank_goes_missing() {
    let consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let [erased, other] = consortium.customers().as_chunks().0[0];
    consortium.kill("coordinator").await;
    // This one never learns of the erasure.
    consortium.signal("bank-embedder-1", Signal::STOP);
    eventually("it is taken", async || consortium.intake("bank").erase("one", &[erased]).await.is_ok()).await;
    eventually("it is listed", async || {
        consortium.lacks(erased, &["bank"], false).await && consortium.lacks(other, &[], true).await
    })
    .await;

    consortium.kill("bank-embedder-0").await;
    let _outage = StoreOutage::begin(&consortium.cluster.store("bank").join("updates")).unwrap();
    consortium.signal("bank-embedder-1", Signal::CONT);
    eventually("the bank is missing", async || consortium.lacks(other, &["bank"], true).await).await;
    assert!(consortium.lacks(erased, &["bank"], false).await, "the erased customer is scored");
}

#[tokio::test]
async fn a_new_gateway_does_not_trust_an_embedder_that_has_seen_less_than_one_that_retired() {
    let mut consortium = Consortium::up_with(world(), |_| ()).await;
    consortium.train().await;
    let [changed, other] = consortium.customers().as_chunks().0[0];
    eventually("all are present", async || consortium.lacks(changed, &[], true).await).await;
    let old = consortium.ask_each(changed).await.remove(0);
    assert!(old.missing.is_empty() && old.panels.is_some(), "{old:?}");
    let retired = consortium.nodes("payroll-embedder-0").remove(0);
    // This one never reads the update.
    consortium.signal("payroll-embedder-1", Signal::STOP);
    let rows = consortium.lent("payroll", &[(changed, other)]);
    let intake = consortium.intake("payroll");
    eventually("it is taken", async || intake.update("last", rows.clone()).await.is_ok()).await;
    consortium.signal(&retired.name, Signal::TERM);
    eventually("it has stopped", async || retired.running().is_none()).await;

    let outage = StoreOutage::begin(&consortium.cluster.store("payroll").join("updates")).unwrap();
    consortium.signal("payroll-embedder-1", Signal::CONT);
    consortium.kill("gateway").await;
    tokio::time::sleep(LEASE).await;
    consortium.start("gateway");
    consortium.ready("gateway").await;
    eventually("the others are heard", async || {
        consortium.ask_each(other).await.iter().all(|it| it.risk.is_some())
    })
    .await;
    tokio::time::sleep(2 * PRESENCE).await;
    for answer in consortium.ask_each(changed).await {
        assert!(
            answer.risk.is_none() || answer.missing.iter().any(|it| it == "payroll"),
            "payroll is present on the word of one that saw less: {answer:?}"
        );
    }
    outage.end().unwrap();
    eventually("payroll is back with the new row", async || {
        let is_new = |it: &Answer| it.missing.is_empty() && it.panels.is_some() && it.panels != old.panels;
        consortium.ask_each(changed).await.iter().all(is_new)
    })
    .await;
}

#[tokio::test]
async fn a_log_with_more_streams_than_a_cursor_lists_is_served_listed_and_rolled_back() {
    let mut consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let (customers, [safe, risky]) = (consortium.customers(), consortium.opposites().await);
    let mut others = customers.into_iter().filter(|it| ![safe, risky].contains(it));
    let changed = Vec::from_iter(others.by_ref().take(charter::LogCursor::MAX_STREAMS + 3));
    for &customer in &changed {
        consortium.kill("embedder").await;
        consortium.start("embedder");
        consortium.ready("embedder").await;
        futures::future::join_all(MEMBERS.map(|member| consortium.update_with(member, customer, risky)))
            .await;
    }
    let floors = consortium.operator().head().await.unwrap().summary.floors;
    assert!(floors.values().flat_map(|it| it.iter()).all(|it| it.omitted() > 0));

    let erased = others.next().unwrap();
    for command in [&["refresh"][..], &["erase", erased.as_str()], &["rollback"]] {
        success(consortium.command(command).await);
    }
    for &customer in &changed {
        assert!(consortium.are_alike(customer, risky).await);
    }
    assert!(consortium.lacks(erased, &[], false).await);

    consortium.kill("coordinator").await;
    consortium
        .intake("payroll")
        .update("waiting", consortium.lent("payroll", &[(safe, risky)]))
        .await
        .unwrap();
    eventually("payroll is missing for that customer alone", async || {
        consortium.lacks(safe, &["payroll"], true).await && consortium.lacks(changed[0], &[], true).await
    })
    .await;
}

/// Each such row waits for the coordinator's next question, so every reply stops short of one.
#[tokio::test]
async fn a_steady_feed_of_strangers_rows_is_no_backlog() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let intake = consortium.intake("payroll");
    let row = consortium.lent("payroll", &[("stranger".parse().unwrap(), consortium.customers()[0])]);
    let feeds = (0..4).map(async |feed| {
        for sent in 0.. {
            intake.update(&format!("{feed}-{sent}"), row.clone()).await.unwrap();
        }
    });
    let watch = async {
        for _ in 0..16 {
            tokio::time::sleep(Duration::from_millis(500)).await;
            let lagging = consortium.status().await.lagging;
            assert!(lagging.values().all(|lag| !lag.contains("backlog")), "{lagging:?}");
        }
    };
    tokio::select! {
        _ = futures::future::join_all(feeds) => unreachable!("the feeds never end"),
        () = watch => {}
    }
}

#[tokio::test]
async fn a_waiting_erasure_refuses_only_its_own_row_of_an_inference_call() {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let [erased, other, earlier] = consortium.customers().as_chunks().0[0];
    let revision = consortium.json::<Value>(&["erase", earlier.as_str()]).await["revision"].as_u64().unwrap();
    consortium.kill("coordinator").await;
    consortium.intake("bank").erase("erasure", &[erased]).await.unwrap();
    let infer = async |customers: &[CustomerId]| {
        let input = json!({"name": "customer_id", "datatype": "BYTES", "shape": [customers.len()], "data": customers});
        let body = json!({"inputs": [input], "outputs": [{"name": "reason"}, {"name": "revision"}]});
        let reply = consortium.client().post(0, "/v2/models/tribunal/infer", body.to_string().into()).await;
        serde_json::from_slice::<Value>(&reply.map_or("null".into(), |it| it.1)).unwrap()
    };
    let mut reply = Value::Null;
    eventually("the other customer is scored beside the refusal", async || {
        reply = infer(&[erased, other]).await;
        reply["outputs"][0]["data"] == json!(["too few members", ""])
    })
    .await;
    assert_eq!(
        (&reply["model_version"], &reply["outputs"][1]["data"]),
        (&json!("1"), &json!([revision, revision]))
    );
    assert_eq!(infer(&[erased]).await["outputs"][0]["data"], json!(["too few members"]));
    let application =
        client::Application { application_id: Some("A-1"), ..client::Application::new(erased, false) };
    let answer = consortium.client().decide(&application).await.unwrap();
    assert_eq!(
        (answer.version, answer.revision, answer.missing),
        (Some(1), Some(revision), vec!["bank".into()])
    );
    assert!(answer.decision_id.is_some(), "an answer that names a version must be in the log");
}

/// X88.
#[tokio::test]
async fn a_waiting_update_keeps_its_age_when_its_embedder_is_killed_and_started_again() {
    let mut consortium = Consortium::under(world(), &["serving.lease_seconds = 60"]).await;
    consortium.train().await;
    let [customer, donor] = consortium.customers().as_chunks().0[0];
    let file = consortium.nodes("payroll-embedder")[0].data_dir.join("last-looks");
    consortium.kill("payroll-embedder").await;
    fs::remove_file(&file).ok();
    let began = std::time::Instant::now();
    consortium.start("payroll-embedder");
    eventually("a look is kept", async || fs::metadata(&file).is_ok_and(|it| it.len() > 0)).await;
    consortium
        .intake("payroll")
        .update("waiting", consortium.lent("payroll", &[(customer, donor)]))
        .await
        .unwrap();
    let acknowledged = std::time::Instant::now();

    let active = consortium.operator().record().await.unwrap().serving.active.unwrap();
    let place = active.manifest.contents.place("payroll").unwrap();
    let version = active.signed_versions().nth(place.index()).unwrap();
    // A ping with no cursor comes from a gateway that has no update.
    let ping = cluster::wire::PresenceRequest { versions: vec![(&version).into()], ..<_>::default() };
    let (gateway, embedder) =
        (consortium.nodes("gateway").remove(0), consortium.nodes("payroll-embedder").remove(0));
    let (identity, peer) = (gateway.identity().unwrap(), embedder.identity().unwrap().peer());
    let channel = || net::channel(&identity, &embedder.address, peer).unwrap();
    for _ in 0..2 {
        consortium.kill("payroll-embedder").await;
        consortium.start("payroll-embedder");
        consortium.ready("payroll-embedder").await;
        let least = acknowledged.elapsed().min(Duration::from_mins(1));
        let reply = EmbedderClient::new(channel()).ping(ping.clone()).await.unwrap().into_inner();
        let waited = Duration::from_millis(reply.waited_ms[0] + 1);
        assert!(
            (least..=began.elapsed()).contains(&waited),
            "{waited:?} is not from {least:?} to {:?}",
            began.elapsed()
        );
    }
}
