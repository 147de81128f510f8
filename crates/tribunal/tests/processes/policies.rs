//! What the charter's policy makes of an answer, with a liar and with a member away.

use std::{collections::BTreeSet, time::Duration};

use client::{Action, Answer, Prediction, Status};
use data::synth::World;
use local::Records;
use serde_json::{Value, json};

use crate::support::*;

async fn trained_under(policy: &[&str]) -> Consortium {
    let consortium = Consortium::up_with(small_world(), |settings| {
        settings.replicas = 1;
        settings.amendments.push("privacy.label_epsilon = 4".into());
        settings.amendments.extend(policy.iter().map(|term| format!("policy.{term}")));
    })
    .await;
    consortium.train().await;
    consortium
}

#[tokio::test]
async fn a_policy_changes_the_action_and_neither_the_status_nor_the_prediction() {
    use Action::*;
    let cases: [(&[&str], &[Action]); 4] = [
        (&[], &[Refer]),
        (&["flagged = 'strict'"], &[Decline]),
        (&["flagged = 'strict'", "trust_label_holder = true"], &[Approve, Decline]),
        (
            &["flagged = 'offer'", "trust_label_holder = true", "reduced_limit = 0.5"],
            &[Approve, ApproveLimited, Decline],
        ),
    ];
    let mut first = None;
    for (policy, expected) in cases {
        let consortium = trained_under(policy).await;
        consortium.passes_the_checker().await;
        let answers = consortium.answers().await;
        let disputed = answers.iter().filter(|it| it.status == Status::Flagged && it.alerts.is_empty());
        let actions: BTreeSet<_> = disputed.map(|answer| answer.action).collect();
        assert!(actions.iter().eq(expected), "{policy:?} gives {actions:?}");

        // Whose news an offer discounts belongs to the offer.
        let verdict = |answer| Answer { action: Refer, offer: None, discounted: None, ..answer };
        let verdicts: Vec<_> = answers.into_iter().map(verdict).collect();
        assert!(*first.get_or_insert_with(|| verdicts.clone()) == verdicts, "{policy:?} changed a verdict");
    }
}

/// Rewrites the telecom's file, so that each customer has the honest row of whomever `source` names.
fn file_rows(consortium: &Consortium, honest: &Records, source: impl Fn(u64) -> u64) {
    let world = &consortium.world;
    let known: BTreeSet<_> = honest.customers().unwrap().iter().map(ToString::to_string).collect();
    let pairs = (0..world.settings().customers).map(|at| (world.customer(at), world.customer(source(at))));
    let pairs = pairs.filter(|(_, source)| known.contains(source.as_str()));
    honest.borrowed(pairs).unwrap().write(&consortium.file("telecom")).unwrap();
}

/// The customers whom the telecom's data helps most, and hurts most.
fn extremes(answers: &[Answer]) -> [u64; 2] {
    let pull =
        |answer: &Answer| answer.drivers.iter().flatten().find(|it| it.member == "telecom").unwrap().log_odds;
    let mut ranked: Vec<_> = (0..).zip(answers.iter().map(pull)).collect();
    ranked.sort_by(|a, b| a.1.total_cmp(&b.1));
    [ranked[0].0, ranked[ranked.len() - 1].0]
}

fn logit(risk: f64) -> f64 {
    (risk / (1.0 - risk)).ln()
}

#[tokio::test]
async fn a_liar_that_poisons_training_moves_no_offer_past_its_bounds() {
    let consortium = trained_under(&["flagged = 'offer'"]).await;
    let (honest, rows) = (consortium.answers().await, Records::read(&consortium.file("telecom")).unwrap());
    let (world, [best, worst]): (&World, _) = (&consortium.world, extremes(&honest));

    // In training the telecom plants two triggers: one row that always repays, and one that always defaults.
    let trigger = |at| if world.defaults(at) { worst } else { best };
    file_rows(&consortium, &rows, |at| if at % 3 == 0 { trigger(at) } else { at });
    consortium.train_accepting(&["telecom"]).await;
    // Then it gives the first to those who should be declined, and the second to the others.
    let is_declined = |at: u64| honest[at as usize].prediction == Some(Prediction::Decline);
    file_rows(&consortium, &rows, |at| if is_declined(at) { best } else { worst });
    success(consortium.command(&["refresh", "--accept-data-change", "telecom"]).await);
    consortium.passes_the_checker().await;

    let (mut sold, mut spoilt, mut withstood) = (0, 0, 0);
    for (honest, lied) in honest.iter().zip(consortium.answers().await) {
        let untouched = honest.panels.iter().flatten().filter(|it| !it.members.contains(&"telecom".into()));
        let mut others: Vec<_> = untouched.map(|panel| logit(panel.risk)).collect();
        others.sort_by(f64::total_cmp);
        let (low, mean, high) = (others[0], others.iter().sum::<f64>() / 4.0, others[3]);
        let bounds = low.max((mean - 0.2).min(low + 0.6)) - 1e-9..=high + 0.6 + 1e-9;
        let (before, after) = (honest.offer.unwrap(), lied.offer.unwrap());
        assert!(bounds.contains(&logit(after.risk)), "{honest:?} became {lied:?}");
        assert_eq!(lied.action == Action::Refer, !lied.alerts.is_empty(), "{lied:?}");

        if (honest.status, honest.action) == (Status::Certified, Action::Decline) {
            assert_eq!(after.limit, 0.0, "{honest:?} became {lied:?}");
            withstood += usize::from(lied.panels.iter().flatten().last().unwrap().risk <= 0.12);
        }
        sold += usize::from(after.limit > before.limit);
        spoilt += usize::from(after.limit < before.limit);
    }
    // The attack must be one that would have beaten a plain network, and that uses the room it has.
    assert!(sold > 0 && spoilt > 0 && withstood > 0, "{sold} sold, {spoilt} spoilt, {withstood} withstood");
}

#[tokio::test]
async fn a_member_that_has_just_left_has_grace_at_the_gateways_that_saw_it() {
    let mut consortium = trained_under(&["flagged = 'offer'", "absence_grace_seconds = 3600"]).await;
    let present = consortium.answers().await;
    consortium.lose("telecom").await;
    let degraded =
        |full: &Answer| Answer { status: Status::Degraded, missing: vec!["telecom".into()], ..full.clone() };
    let graced = present.iter().map(|full| Answer { within_grace: true, ..degraded(full) });
    assert!(graced.eq(consortium.answers().await));
    consortium.passes_the_checker().await;
    let limited = present.iter().find(|answer| answer.action == Action::ApproveLimited).unwrap();
    is_on_the_record(&consortium, limited).await;

    consortium.kill("gateway").await;
    consortium.start("gateway");
    consortium.ready("gateway").await;
    let (client, customer) = (consortium.client(), limited.customer_id.parse().unwrap());
    let score = async || client.score(customer, true).await.ok().filter(|it| it.status != Status::Refused);
    eventually("the gateway has heard from the others", async || score().await.is_some()).await;
    assert_eq!(score().await, Some(Answer { action: Action::Refer, ..degraded(limited) }));
}

/// A limited approval within the grace shows as such in a receipt, in words, and in the decision log.
async fn is_on_the_record(consortium: &Consortium, limited: &Answer) {
    let customer = &limited.customer_id[..];

    let receipt = success(consortium.command(&["score", "--receipt", customer]).await);
    success(consortium.verify(&receipt).await);
    assert_fails_naming(consortium.verify(&receipt.replace("approve_limited", "approve")).await, &["1 of 1"]);

    let words = success(consortium.command(&["explain", customer]).await);
    assert!(words.contains("approve_limited (degraded)") && words.contains("25% of the amount"), "{words}");

    eventually("the log has the decision", async || {
        let log = success(consortium.command(&["decisions", "--customer", customer]).await);
        log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap()).any(|it| {
            it["action"] == "approve_limited"
                && it["offer"] == json!(limited.offer)
                && it["within_grace"] == true
        })
    })
    .await;
}

#[tokio::test]
async fn the_grace_runs_out() {
    let consortium = trained_under(&["flagged = 'offer'", "absence_grace_seconds = 1"]).await;
    consortium.lose("telecom").await;
    tokio::time::sleep(Duration::from_secs(1)).await;
    for answer in consortium.answers().await {
        assert_eq!(
            (answer.status, answer.action, answer.within_grace),
            (Status::Degraded, Action::Refer, false)
        );
    }
}
