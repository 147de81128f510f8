//! A trainer that answers its pings, and nothing else.

use std::sync::{Arc, OnceLock};

use data::synth;
use lab::proxy::{Call, GoBetween, Message};

use crate::support::*;

/// Whichever of the telecom's trainers is seated first falls mute at such a message.
async fn the_standby_takes_over_at(is_the_moment: fn(&Message) -> bool) {
    let mut consortium = Consortium::up_with(synth::Settings { members: 3, ..small_world() }, |settings| {
        settings.amendments.push("stage_deadline_seconds = 100".into());
    })
    .await;
    let (mute, mut go_betweens) = (Arc::new(OnceLock::new()), Vec::new());
    for (at, trainer) in consortium.nodes("telecom-trainer").into_iter().enumerate() {
        let go_between = GoBetween::stand_before(&mut consortium.cluster, &trainer.name).await.unwrap();
        let mute = mute.clone();
        go_between.meddle(move |message| {
            if is_the_moment(&message) {
                mute.get_or_init(|| at);
            }
            let is_ping = matches!(message, Message::Call(Call::Ping) | Message::Reply(Call::Ping));
            if mute.get() == Some(&at) && !is_ping { Vec::new() } else { vec![message] }
        });
        go_betweens.push(go_between);
    }
    consortium.ready("trainer").await;
    success(consortium.command(&["train", "--epochs", "1"]).await);
    assert!(mute.get().is_some(), "no trainer fell mute");
}

#[tokio::test]
async fn a_standby_takes_over_from_a_trainer_that_answers_only_pings_as_a_term_begins() {
    the_standby_takes_over_at(|message| *message == Message::Call(Call::Begin)).await;
}

#[tokio::test]
async fn a_standby_takes_over_from_a_trainer_that_answers_only_pings_in_a_step() {
    the_standby_takes_over_at(|message| matches!(message, Message::FromTrainer(_))).await;
}
