//! In each state that needs an operator, the console says what is wrong, and `status` gives the same verdict.

use std::time::Duration;

use charter::CustomerId;
use client::{Action, Status};
use data::synth;
use rustix::process::Signal;
use serde_json::Value;
use servers::Browser;
use tokio_util::task::AbortOnDropHandle;

use crate::support::*;

const VERDICT: &str = "#summary > :first-child";

fn watch(consortium: &Consortium) -> anyhow::Result<Browser> {
    let mut browser = Browser::start()?;
    browser.sign_in(&consortium.cluster.console(), &consortium.cluster.token)?;
    Ok(browser)
}

async fn both_say(browser: &mut Browser, consortium: &Consortium, words: &str) -> anyhow::Result<()> {
    browser.sees(VERDICT, words)?;
    eventually("`status` agrees", async || {
        let said = success(consortium.command(&["status"]).await).replace('`', "");
        let shown = browser.evaluate(&format!("document.querySelector('{VERDICT}').textContent")).unwrap();
        let first_line = said.lines().next().unwrap_or_default();
        first_line.contains(words) && shown.as_str().is_some_and(|shown| shown.starts_with(first_line))
    })
    .await;
    Ok(())
}

fn keep_asking(consortium: &Consortium, customers: Vec<CustomerId>) -> AbortOnDropHandle<()> {
    let client = consortium.client();
    AbortOnDropHandle::new(tokio::spawn(async move {
        loop {
            client.score_all(&customers, false).await.ok();
            tokio::time::sleep(Duration::from_millis(50)).await;
        }
    }))
}

#[tokio::test(flavor = "multi_thread")]
async fn stopped_nodes_stay_listed_and_a_total_outage_reads_as_one() -> anyhow::Result<()> {
    let mut consortium = Consortium::under(small_world(), &["policy.absence_grace_seconds = 0"]).await;
    consortium.train().await;
    let mut browser = watch(&consortium)?;
    browser.sees(VERDICT, "All 13 nodes are up")?;
    let _asking = keep_asking(&consortium, consortium.customers()[..50].to_vec());

    consortium.stop("insurer-trainer").await;
    let address = &consortium.nodes("insurer-trainer")[0].address;
    // A page that never saw the node knows of it too.
    let mut browser = watch(&consortium)?;
    browser.sees("#summary", &format!("1 node is stopped: insurer-trainer-0 at {address}"))?;
    browser.sees("[data-node=insurer-trainer-0][data-condition=stopped]", "")?;
    assert_eq!(browser.evaluate("document.querySelector('#summary .good')")?, Value::Null);
    success(consortium.command(&["repair", "forget", address]).await);
    browser.sees("#summary", "insurer cannot train")?;
    browser.sees("#health:not(:has([data-node=insurer-trainer-0]))", "")?;
    consortium.start("insurer-trainer");

    consortium.stop("telecom-embedder").await;
    both_say(&mut browser, &consortium, "Answers are degraded: without telecom").await?;
    browser.sees("#referred [data-cause=member_missing]", "100.0% a member is missing")?;
    consortium.start("telecom-embedder");
    browser.sees(VERDICT, "All 13 nodes are up")?;

    // This is one member too, but nothing is answered without it.
    consortium.stop("bank-embedder").await;
    both_say(&mut browser, &consortium, "every application is refused: too few members, with bank missing")
        .await?;
    assert_eq!(browser.evaluate("document.querySelector('#summary .degraded')")?, Value::Null);
    browser.submit("#customer", &consortium.world.customer(0).to_string())?;
    browser.sees("#answer", "A score needs the bank")?;
    consortium.start("bank-embedder");
    browser.sees(VERDICT, "Serving version 1.")?;
    assert_eq!(
        browser.evaluate("/bank/.test(document.querySelector('#summary .degraded')?.textContent)")?,
        false
    );
    both_say(&mut browser, &consortium, "Serving version 1.").await
}

#[tokio::test(flavor = "multi_thread")]
async fn the_verdict_is_not_green_beside_refusals_a_warning_or_a_frozen_gateway() -> anyhow::Result<()> {
    let consortium = Consortium::under(synth::Settings { members: 3, ..small_world() }, &[]).await;
    consortium.train().await;
    let mut browser = watch(&consortium)?;
    let is_not_green_beside =
        |browser: &mut Browser, words: &str| browser.sees("#summary:not(:has(.good))", words);
    // So small a world always draws a warning, which the page is then spared.
    is_not_green_beside(&mut browser, "Run 1 gave a warning")?;
    browser.evaluate(
        "Response.prototype.json = async function () {
            return JSON.parse(await this.text(), (key, value) => (key === 'warning' ? null : value));
        }, 0",
    )?;
    browser.sees("#summary .good", "Serving version 1.")?;

    // The page may have said more by the time that the test looks, so the page notes what it has said.
    browser.evaluate(
        "new MutationObserver(() => window.said += document.querySelector('#summary:not(:has(.good))')?.textContent)
            .observe(document.querySelector('#summary'), { subtree: true, childList: true }), window.said = ''",
    )?;
    consortium.signal("gateway-0", Signal::STOP);
    is_not_green_beside(&mut browser, "The gateway did not answer")?;
    assert_eq!(browser.evaluate("said.includes('This gateway is slow to answer')")?, true);
    consortium.signal("gateway-0", Signal::CONT);

    browser.sees("#summary .good", "Serving version 1.")?;
    let _asking = keep_asking(&consortium, vec![CustomerId::from(u64::MAX); 10]);
    is_not_green_beside(&mut browser, "Most recent applications were refused: unknown customer.")
}

#[tokio::test(flavor = "multi_thread")]
async fn the_share_referred_is_not_the_share_flagged() -> anyhow::Result<()> {
    let consortium = Consortium::under(small_world(), &["policy.flagged = 'offer'"]).await;
    consortium.train().await;
    let answers = consortium.answers().await;
    let offered = answers.iter().filter(|it| it.status == Status::Flagged && it.action != Action::Refer);
    let mut customers = Vec::from_iter(offered.take(3).map(|it| it.customer_id.parse().unwrap()));
    customers.push(CustomerId::from(u64::MAX));
    let mut browser = watch(&consortium)?;
    let _asking = keep_asking(&consortium, customers);
    browser.sees("#referred [data-cause=unknown_customer]", "25.0% refused: unknown customer")?;
    browser.sees("#share-referred", "25.0%")?;
    browser.sees("#mix", "flagged75%")
}

#[tokio::test(flavor = "multi_thread")]
async fn a_waiting_candidate_and_a_rollback_show_among_the_versions() -> anyhow::Result<()> {
    let world = synth::Settings { members: 3, ..small_world() };
    let consortium = Consortium::under(world, &["gates = { approval = true }"]).await;
    let mut browser = watch(&consortium)?;
    for run in 1..=2 {
        let train = tokio::spawn(consortium.command(&["train", "--epochs", &run.to_string()]));
        browser.sees("#summary", &format!("The candidate of run {run} waits for approval"))?;
        browser.sees(&format!("#versions [data-run='{run}']"), "waits for approval")?;
        browser.sees(&format!("#versions [data-run='{run}'] .number"), "0.")?;
        browser.sees("#training .badge", "waits for approval")?;
        assert_eq!(browser.evaluate("/paused/.test(document.body.innerText)")?, false);
        success(consortium.command(&["approve"]).await);
        success(train.await?);
    }
    success(consortium.command(&["rollback"]).await);
    browser.sees("#versions [data-version='3']", "served rollback to 1")?;
    browser.sees("#versions [data-version='2']", "rolled back kept")?;
    browser.sees("#outcome", "published")
}
