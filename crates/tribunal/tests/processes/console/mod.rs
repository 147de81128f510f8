//! The web console, in a real browser.

mod look_up;
mod states;

use std::fs;

use charter::CustomerId;
use client::Answer;
use lab::flood::{Attack, Flood};
use rustix::process::Signal;
use serde_json::json;
use servers::Browser;
use tokio_util::task::AbortOnDropHandle;

use crate::support::{Consortium, success};

const PLAIN_TOKEN: &str = "a-token-that-may-not-explain";

#[tokio::test(flavor = "multi_thread")]
async fn the_console_shows_the_cluster_to_those_with_a_token() -> anyhow::Result<()> {
    let mut consortium = Consortium::up().await;
    consortium.flooder = Some("retailer");
    let tokens = consortium.cluster.dir.join("tokens.toml");
    let plain = format!("name = 'plain'\ntoken = {PLAIN_TOKEN:?}\npermissions = ['score', 'overview']");
    fs::write(&tokens, format!("{}\n[[tokens]]\n{plain}\n", fs::read_to_string(&tokens)?))?;
    let (mut browser, console) = (Browser::start()?, consortium.cluster.console());

    browser.open(&console)?;
    browser.submit("#token", "not-the-token-at-all")?;
    browser.sees("#sign-in-error", "does not know that token")?;
    assert!(!browser.evaluate("document.body.textContent")?.to_string().contains("telecom"));
    for request in ["'api/session'", "'api/overview'", "'reports/1', {method: 'POST', body: 'token='}"] {
        assert_eq!(browser.evaluate(&format!("fetch({request}).then((reply) => reply.status)"))?, 401);
    }
    browser.submit("#token", &consortium.cluster.token)?;
    browser.sees("#summary", "No version is served yet")?;

    consortium.train().await;
    browser.sees("#summary", "All 25 nodes are up")?;
    browser.sees("#versions", "served")?;
    counts_the_traffic_of_another_gateway(&mut browser, &consortium)?;
    let customer = looks_up_as_the_api_does(&mut browser, &consortium).await?;

    browser.open(&format!("{console}#token={PLAIN_TOKEN}&customer={customer}"))?;
    browser.sees("#sign-in-error", "A link cannot sign you in")?;
    browser.submit("#token", PLAIN_TOKEN)?;
    browser.sees("#answer", "lacks the explain permission")?;
    assert_eq!(browser.evaluate("location.href")?, console);
    browser.sees("#versions", "served")?;
    assert_eq!(browser.evaluate("document.querySelectorAll('#versions button').length")?, 0);
    browser.evaluate("document.querySelector('#application').value = 'A-1001'")?;
    browser.submit("#customer", &customer.to_string())?;
    browser.sees("#application-id", "A-1001")?;
    browser.evaluate("document.querySelector('#sign-out').click()")?;
    browser.submit("#token", &consortium.cluster.token)?;

    shows_faults(&mut browser, &consortium, customer).await?;

    let gateway = format!("{}/", consortium.cluster.gateways[0]);
    assert_eq!(browser.requests().into_iter().find(|url| !url.starts_with(&gateway)), None);
    let (refusals, others): (Vec<_>, _) =
        browser.errors().into_iter().partition(|error| error.contains("status of 401"));
    assert_eq!((refusals.len(), others), (4, vec![]));
    assert!(browser.evaluate("document.body.innerHTML = '<b>'").is_err(), "markup must be refused");
    opens_a_report(&mut browser)
}

fn opens_a_report(browser: &mut Browser) -> anyhow::Result<()> {
    browser.sees("#versions button", "Report")?;
    let auc = browser.evaluate("document.querySelector('#versions td.number').textContent")?;
    // In this tab rather than a new one, since it is all that the test can see.
    browser
        .evaluate("document.forms.report.target = '', document.querySelector('#versions button').click()")?;
    browser.sees("h1", "Version 1")?;
    browser.sees(".tiles", auc.as_str().unwrap())?;
    assert_eq!(browser.evaluate("origin")?, "null");
    assert_eq!(browser.errors().into_iter().find(|error| error.contains("Content Security Policy")), None);
    Ok(())
}

/// Returns a customer whose ID a JavaScript number cannot hold.
async fn looks_up_as_the_api_does(
    browser: &mut Browser,
    consortium: &Consortium,
) -> anyhow::Result<CustomerId> {
    let answers = consortium.answers().await;
    let telling = |answer: &&Answer| answer.customer_id.len() == 20 && !answer.could_flip.is_empty();
    let answer = answers.iter().find(telling).unwrap();
    browser.submit("#customer", &answer.customer_id)?;
    browser.sees("#status", "flagged")?;
    browser.sees("#answer > :first-child strong", "Refer to a person.")?;
    assert_draws(browser, answer)?;

    let (discounted, member) = answers.iter().find_map(|it| Some((it, it.discounted.as_ref()?))).unwrap();
    let mut without = discounted.panels.iter().flatten().filter(|panel| !panel.members.contains(member));
    assert!(without.all(|panel| panel.risk <= 0.12) && discounted.panels.as_ref().unwrap()[10].risk > 0.12);
    browser.submit("#customer", &discounted.customer_id)?;
    browser.sees("#answer", &format!("Bad news from {member} was discounted"))?;
    let words = success(consortium.command(&["explain", &discounted.customer_id]).await);
    assert!(words.contains(&format!("discounted: bad news from {member} alone")), "{words}");

    browser.submit("#customer", &"1".repeat(129))?;
    browser.sees("#answer", "not a customer ID")?;
    browser.submit("#customer", "18446744073709551615")?;
    browser.sees("#answer", "Refused: unknown customer")?;
    Ok(answer.customer_id.parse()?)
}

/// Reads the picture itself: who is seated in each row, and on which side of the line its mark is.
fn assert_draws(browser: &mut Browser, answer: &Answer) -> anyhow::Result<()> {
    let drawn = browser.evaluate(
        "[...document.querySelectorAll('.panels .panel')].map((row) => {
            const middle = (part) => ((box) => box.x + box.width / 2)(row.querySelector(part).getBoundingClientRect());
            const seated = [...row.querySelectorAll('.seat')].map((seat) => seat.textContent).filter(Boolean);
            return [seated, row.querySelector('.number').textContent, middle('.mark') > middle('.cutoff')];
        })",
    )?;
    let percent = |risk: f64| format!("{:.2}%", 100.0 * risk);
    let mut panels: Vec<_> =
        answer.panels.iter().flatten().filter(|panel| panel.members.len() == 3).collect();
    panels.sort_by(|a, b| a.risk.total_cmp(&b.risk));
    let expected = panels.iter().map(|panel| json!([panel.members, percent(panel.risk), panel.risk > 0.12]));
    assert_eq!(drawn, json!(expected.collect::<Vec<_>>()));
    assert_eq!(panels.len(), 10);

    let flippers = "[...document.querySelectorAll('.drivers tr:has(.flagged) th')].map((name) => name.textContent).sort()";
    assert_eq!(browser.evaluate(flippers)?, json!(answer.could_flip));
    browser.sees("#offer-risk", &percent(answer.offer.unwrap().risk))?;
    browser.sees("#risk", &percent(answer.risk.unwrap()))
}

fn counts_the_traffic_of_another_gateway(
    browser: &mut Browser,
    consortium: &Consortium,
) -> anyhow::Result<()> {
    let mut gateways = consortium.gateways();
    gateways.urls.remove(0);
    let (client, strangers) = (client::Client::new(gateways)?, [CustomerId::from(u64::MAX); 50]);
    let _asking = AbortOnDropHandle::new(tokio::spawn(async move {
        while client.score_all(&strangers, false).await.is_ok() {}
    }));
    browser.sees("#mix dl > :last-child dd", "100%")?;
    browser.sees("#rate", "across 2 gateways")
}

async fn shows_faults(
    browser: &mut Browser,
    consortium: &Consortium,
    customer: CustomerId,
) -> anyhow::Result<()> {
    let killed = ["telecom-embedder-0", "telecom-embedder-1", "insurer-trainer-1", "bank-coordinator-1"];
    let paused = ["payroll-embedder-0", "retailer-trainer-0", "bank-gateway-1"];
    killed.iter().for_each(|name| consortium.signal(name, Signal::KILL));
    paused.iter().for_each(|name| consortium.signal(name, Signal::STOP));
    for name in killed.iter().chain(&paused) {
        browser.sees(&format!("[data-node={name}][data-condition=down]"), "✕")?;
    }
    browser.sees("#summary", "7 nodes are down")?;
    browser.sees("[data-node=bank-coordinator-0]", "leading")?;
    browser.sees(".members [data-member=telecom]", "Not scoring")?;
    paused.iter().for_each(|name| consortium.signal(name, Signal::CONT));

    browser.submit("#customer", &customer.to_string())?;
    browser.sees("#answer", "telecom is missing")?;
    assert_draws(browser, &consortium.client().score(customer, true).await?)?;

    let [from, victim] = ["retailer-embedder-0", "coordinator-0"].map(|it| consortium.nodes(it).remove(0));
    let flood = Flood::start(Attack::HalfSent, &from, &victim)?;
    browser.sees("#summary", "retailer has exceeded its quota")?;
    drop(flood);

    consortium.signal("ledger", Signal::STOP);
    browser.sees("#summary", "The ledger is not answering")?;
    browser.sees("[data-node^=embedded][data-condition=down]", "")?;
    consortium.signal("ledger", Signal::CONT);
    browser.sees("#summary", "4 nodes are down")
}
