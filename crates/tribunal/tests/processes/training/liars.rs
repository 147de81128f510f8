//! A dishonest trainer harms only its own panels, or stops the run under its own name.

use std::{
    fs,
    sync::{
        Arc,
        atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed},
    },
    time::{Duration, Instant},
};

use client::Answer;
use cluster::wire::{Batch, FromTrainer, from_trainer::Body};
use lab::proxy::{Call, GoBetween, Message};
use local::Settings;
use serde_json::{Value, json};

use super::{damage::empty, trap::Trap, trial::*};
use crate::support::*;

type Forgery = fn(Batch) -> Vec<Batch>;

/// Has the telecom send whatever `lie` makes of each of its messages in training.
fn lie(trial: &Trial, lie: impl Fn(u64, Body) -> Vec<(u64, Body)> + Clone + Send + 'static) {
    trial.meddle(move |message| match message {
        Message::FromTrainer(FromTrainer { run, term, step, body: Some(body) }) => {
            let stamp =
                |(step, body)| Message::FromTrainer(FromTrainer { run, term, step, body: Some(body) });
            lie(step, body).into_iter().map(stamp).collect()
        }
        message => vec![message],
    });
}

/// Has the telecom forge its embeddings at one step.
fn lie_at(trial: &Trial, at: u64, forge: Forgery) {
    lie(trial, move |step, body| match body {
        Body::Embeddings(batch) if step == at => {
            forge(batch).into_iter().map(|batch| (step, Body::Embeddings(batch))).collect()
        }
        body => vec![(step, body)],
    });
}

fn reversed(batch: &Batch) -> Batch {
    Batch { values: batch.values.iter().rev().copied().collect(), ..batch.clone() }
}

async fn halts_under_its_name(trial: &Trial, train: Train, offence: &str) {
    let reason = trial.halts(train, &[offence]).await;
    assert!(reason.starts_with("telecom: "), "{reason}");
    let evidence: Value = trial.json(&["review", "members"]).await;
    for (member, its) in evidence["members"].as_object().unwrap() {
        assert_eq!(its["vetoes"] != json!([]), member == "telecom", "{member}: {its}");
    }
}

/// Each step's embeddings get through only when the trainer repeats them, half a second later.
fn dawdle(trial: &Trial) {
    let withheld = Arc::new(AtomicU64::new(0));
    lie(trial, move |step, body| match body {
        Body::Embeddings(_) if withheld.fetch_max(step, Relaxed) < step => Vec::new(),
        body => vec![(step, body)],
    });
}

#[tokio::test]
async fn a_breach_of_the_protocol_halts_the_run_under_the_liars_name() {
    let trial = Trial::up().await;
    let forgeries: [(&str, Forgery); 5] = [
        ("wrong shape", |batch| vec![Batch { values: batch.values.slice(1..), ..batch }]),
        ("too large", |batch| vec![Batch { values: vec![0; 1 << 20].into(), ..batch }]),
        ("other rows", |batch| vec![Batch { rows: vec![7; 32].into(), ..batch }]),
        ("other rows", |batch| vec![Batch { index: u32::MAX, ..batch }]),
        ("32 bytes", |batch| vec![Batch { rows: Default::default(), ..batch }]),
    ];
    for (offence, forge) in forgeries {
        lie_at(&trial, 25, forge);
        halts_under_its_name(&trial, trial.order(), offence).await;
    }
    lie_at(&trial, 25, |batch| vec![batch.clone(), reversed(&batch)]);
    halts_under_its_name(&trial, trial.order(), "different contents").await;

    lie(&trial, |step, body| vec![(if step == 25 { u64::MAX } else { step }, body)]);
    halts_under_its_name(&trial, trial.order(), "not reached").await;

    trial.meddle(|message| match message {
        Message::Frozen(_) => vec![message.clone(), message],
        message => vec![message],
    });
    halts_under_its_name(&trial, trial.order(), "were due").await;
    trial.finish(trial.order()).await;
}

#[tokio::test]
async fn changed_embeddings_are_blamed_on_the_liar_and_not_on_whoever_lost_a_store() {
    let mut trial = Trial::up().await;
    let train = trial.order_until(100).await;
    trial.crash(TRAINING_NODES).await;
    empty(&trial.store("insurer"));
    // By the first commit that the ledger still lists, this has changed what everyone sends.
    lie_at(&trial, 5, |batch| vec![reversed(&batch)]);
    trial.revive(TRAINING_NODES).await;
    halts_under_its_name(&trial, train, "recomputing").await;
}

/// Otherwise it could leave another checkpoint of the heads in the bank's store in every term.
#[tokio::test]
async fn embeddings_cannot_be_changed_in_a_later_term_even_if_they_were_never_committed() {
    let mut trial = Trial::up().await;
    trial.set(Trap::Stored(10));
    let train = trial.order();
    trial.until("the bank has stored", async || trial.checkpoints("bank", "transcripts") == [10]).await;
    trial.crash(&["coordinator"]).await;
    lie_at(&trial, 5, |batch| vec![reversed(&batch)]);
    trial.revive(&["coordinator"]).await;
    halts_under_its_name(&trial, train, "recomputing").await;
}

#[tokio::test]
async fn a_trainer_that_dawdles_over_every_step_is_named() {
    let mut trial = Trial::up().await;
    trial.flooder = Some("telecom");
    dawdle(&trial);
    let train = trial.order();
    let is_named = async || {
        let breaches = trial.status().await.quota_breaches;
        breaches
            .iter()
            .any(|it| it.breach.spender.to_string() == "telecom" && it.breach.resource.label() == "time")
    };
    trial.until("status names it", is_named).await;
    let counter = r#"tribunal_quota_breaches_total{member="telecom",resource="time"}"#;
    assert!(trial.leader().await.metric(counter).await > Some(0.0));
    trial.finish(train).await;
}

/// No step is so slow that the run counts as paused.
#[tokio::test]
async fn a_trainer_that_dawdles_past_the_deadline_cannot_leave_the_blame_to_another() {
    let deadline = |settings: &mut Settings| settings.amendments.push("stage_deadline_seconds = 16".into());
    let mut trial = Trial::up_with(Shape::default(), 10, deadline).await;
    trial.flooder = Some("telecom");
    dawdle(&trial);
    halts_under_its_name(&trial, trial.order(), "`training` has missed its deadline").await;
}

/// Nothing is committed unless every member has answered a ping of the last 3 s. The term ends only after 4.4 s.
#[tokio::test]
async fn a_trainer_that_stops_the_commits_with_late_pings_cannot_leave_the_blame_to_the_bank() {
    let deadline = |settings: &mut Settings| settings.amendments.push("stage_deadline_seconds = 30".into());
    let trial = Trial::up_with(Shape::default(), 10, deadline).await;
    let mut began = None;
    trial.meddle(move |message| {
        let is_ingested = message == Message::Reply(Call::Ingest);
        began = began.or(is_ingested.then(Instant::now));
        let is_held = began.map(|began| began.elapsed().as_millis()).is_some_and(|ms| {
            is_ingested && ms < 3500 || message == Message::Reply(Call::Ping) && ms % 3500 < 3300
        });
        if is_held { Vec::new() } else { vec![message] }
    });
    halts_under_its_name(&trial, trial.order(), "`training` has missed its deadline").await;
}

/// It answers at once, gives its seat up while an honest member is still reading, and never takes it again.
#[tokio::test]
async fn a_trainer_that_answers_and_then_hangs_cannot_leave_the_blame_to_a_slow_reader() {
    let mut consortium = Consortium::under(small_world(), &["stage_deadline_seconds = 45"]).await;
    let insurer = GoBetween::stand_before(&mut consortium.cluster, "insurer-trainer-0").await.unwrap();
    let telecom = GoBetween::stand_before(&mut consortium.cluster, "telecom-trainer-0").await.unwrap();
    let hold = |held| move |message| if message == held { Vec::new() } else { vec![message] };
    insurer.meddle(hold(Message::Reply(Call::Ingest)));
    let train = tokio::spawn(consortium.command(&["train"]));
    eventually("only it is left", async || consortium.status().await.training.working == ["insurer"]).await;

    telecom.meddle(hold(Message::Call(Call::Begin)));
    consortium.kill("telecom-trainer").await;
    let is_unseated = async || consortium.status().await.training.waiting_for.contains(&"telecom".into());
    eventually("it has lost its seat", is_unseated).await;
    consortium.start("telecom-trainer");
    tokio::time::sleep(Duration::from_secs(20)).await;
    insurer.stop_meddling();
    assert_fails_naming(train.await.unwrap(), &["telecom: the stage `ingest` has missed its deadline"]);
}

/// The others repeat their first step meanwhile, and the coordinator then reads all of that at once.
#[tokio::test]
async fn a_trainer_that_is_late_to_begin_gets_nobody_else_named() {
    let mut consortium =
        Consortium::under(small_world(), &["learning.step_rows = 256", "learning.batch_rows = 1"]).await;
    consortium.flooder = Some("telecom");
    let telecom = GoBetween::stand_before(&mut consortium.cluster, "telecom-trainer-0").await.unwrap();
    let mut asked = None;
    telecom.meddle(move |message| {
        let is_held = message == Message::Call(Call::Train)
            && asked.get_or_insert_with(Instant::now).elapsed() < Duration::from_secs(12);
        if is_held { Vec::new() } else { vec![message] }
    });
    success(consortium.command(&["train", "--epochs", "1"]).await);
    let breaches = consortium.status().await.quota_breaches;
    assert!(breaches.iter().all(|it| it.breach.spender.to_string() == "telecom"), "{breaches:?}");
}

#[tokio::test]
async fn acknowledging_a_checkpoint_that_was_never_made_halts_the_run() {
    let trial = Trial::up().await;
    lie(&trial, |step, body| match body {
        Body::Stored(_) => vec![(step, Body::Stored(vec![7; 32].into()))],
        body => vec![(step, body)],
    });
    halts_under_its_name(&trial, trial.order(), "acknowledged").await;
}

#[tokio::test]
async fn acknowledging_checkpoints_and_keeping_none_halts_the_run() {
    let trial = Trial::up().await;
    let towers = trial.store("telecom").join("scratch/1/towers");
    lie(&trial, move |step, body| {
        if let Body::Stored(_) = body {
            super::damage::numbered(&towers, step).iter().for_each(|file| drop(fs::remove_file(file)));
        }
        vec![(step, body)]
    });
    halts_under_its_name(&trial, trial.order(), "acknowledged").await;
}

#[tokio::test]
async fn the_bytes_of_nans_and_infinities_change_no_panel_that_the_liar_is_not_on() {
    let trial = Trial::up().await;
    trial.finish(trial.order()).await;
    let honest = trial.answers().await;

    let wild = |length| {
        let values = [f32::NAN, f32::INFINITY, f32::NEG_INFINITY, -f32::NAN].map(f32::to_le_bytes);
        values.as_flattened().iter().copied().cycle().take(length).collect()
    };
    trial.meddle(move |mut message| {
        match &mut message {
            Message::FromTrainer(FromTrainer { body: Some(Body::Embeddings(batch)), .. }) => {
                batch.values = wild(batch.values.len());
            }
            Message::Frozen(chunk) => chunk.data = wild(chunk.data.len()),
            _ => {}
        }
        vec![message]
    });
    trial.train().await;
    let poisoned = trial.answers().await;

    let risks = |answers: &[Answer], with_liar: bool| -> Vec<f64> {
        let panels = answers.iter().flat_map(|answer| answer.panels.as_ref().unwrap());
        let chosen = panels.filter(|panel| panel.members.contains(&"telecom".into()) == with_liar);
        chosen.map(|panel| panel.risk).collect()
    };
    assert!(risks(&poisoned, false) == risks(&honest, false));
    assert!(risks(&poisoned, true) != risks(&honest, true));
}

#[tokio::test]
async fn a_flood_of_repeats_does_not_fill_the_coordinators_memory() {
    const FLOOD_BYTES: usize = 512 << 20;
    // A run of scores is too small to carry such a flood.
    let shape = Shape { amendments: &[RICH], ..Shape::default() };
    let mut trial = Trial::up_with(shape, 10, |_| ()).await;
    trial.flooder = Some("telecom");
    let train = trial.order_until(20).await;
    let leader = trial.leader().await;
    let (before, flooded) = (peak_megabytes(&leader), Arc::new(AtomicUsize::new(0)));
    let counter = flooded.clone();
    lie(&trial, move |step, body| match &body {
        Body::Embeddings(batch) if counter.load(Relaxed) < FLOOD_BYTES => {
            counter.fetch_add(1000 * batch.values.len(), Relaxed);
            vec![(step, body); 1000]
        }
        _ => vec![(step, body)],
    });
    trial.succeeds(train).await;
    assert!(flooded.load(Relaxed) >= FLOOD_BYTES);
    assert!(peak_megabytes(&leader) < before + 128);
}

#[tokio::test]
async fn silence_at_any_point_is_a_pause_under_the_liars_name() {
    let mut trial = Trial::up().await;
    let traps = [
        (Trap::Call(Call::Begin), "taking"),
        (Trap::Reply(Call::Ingest), "taking"),
        (Trap::Embeddings(25), "step 25"),
        (Trap::Stored(50), "step 50"),
        (Trap::Call(Call::Seal), "taking"),
        (Trap::Call(Call::Sign), "taking"),
    ];
    trial.set(traps[0].0);
    let train = trial.order();
    for (trap, reason) in traps {
        trial.set(trap);
        trial.sprung().await;
        trial.paused_for("telecom", reason).await;
    }
    success(trial.command(&["cancel"]).await);
    assert_fails_naming(train.await.unwrap(), &["cancelled"]);
}

#[tokio::test]
async fn a_trainer_that_floods_its_stream_with_repeats_loses_the_term_and_is_named() {
    let mut trial = Trial::up().await;
    trial.flooder = Some("telecom");
    lie(&trial, |step, body| vec![(step, body); if step == 25 { 50_000 } else { 1 }]);
    let train = trial.order();
    trial.paused_for("telecom", "quota of training messages").await;
    trial.finish(train).await;
    let breaches = async || trial.status().await.quota_breaches;
    eventually("status names it", async || {
        breaches().await.iter().any(|it| it.breach.spender.to_string() == "telecom")
    })
    .await;
}

#[tokio::test]
async fn saying_that_it_is_busy_hides_no_delay_in_a_short_call() {
    let mut trial = Trial::up().await;
    trial.feign_work();
    trial.set(Trap::Call(Call::Freeze));
    let train = trial.order();
    trial.sprung().await;
    trial.paused_for("telecom", "taking").await;
    assert!(trial.status().await.quota_breaches.is_empty(), "it was believed until its minute was up");
    success(trial.command(&["cancel"]).await);
    assert_fails_naming(train.await.unwrap(), &["cancelled"]);
}

/// N44. New towers earn an allowance in the alerts, which a liar could otherwise have every night.
#[tokio::test]
async fn a_refresh_halts_under_the_name_of_a_member_that_seals_with_other_towers() {
    use cluster::wire::{Earlier, freeze_request::From};

    let mut consortium = Consortium::under(small_world(), &[]).await;
    let telecom = GoBetween::stand_before(&mut consortium.cluster, "telecom-trainer-0").await.unwrap();
    success(consortium.command(&["train", "--epochs", "2"]).await);
    let first = consortium.operator().record().await.unwrap().serving.active.unwrap().manifest.contents;
    let former = Earlier::new(first.run, first.towers[first.place("telecom").unwrap().index()]);
    success(consortium.command(&["train", "--epochs", "3"]).await);

    telecom.meddle(move |message| match message {
        Message::Weights(_) => vec![Message::Weights(From::Towers(former.clone()))],
        message => vec![message],
    });
    assert_fails_naming(consortium.command(&["refresh"]).await, &["telecom: ", "other towers"]);
    telecom.stop_meddling();
    success(consortium.command(&["refresh"]).await);
}
