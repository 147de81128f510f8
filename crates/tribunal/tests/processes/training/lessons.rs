//! The bank's towers learn from the true labels, through faults, and with no trace in what any member sees.

use std::sync::{
    Arc,
    atomic::{AtomicUsize, Ordering::Relaxed},
};

use lab::proxy::{Call, GoBetween, Message};

use super::trial::*;
use crate::{anchored::ANCHORED, support::*};

#[tokio::test]
async fn an_anchored_run_outlasts_crashes_in_training_and_all_round_the_lesson() {
    let shape = Shape { amendments: &[ANCHORED], ..Shape::default() };
    let mut trial = Trial::up_with(shape, 10, |settings| settings.replicas = 1).await;
    let bank = GoBetween::stand_before(&mut trial.cluster, "bank-trainer-0").await.unwrap();
    let train = trial.order_until(50).await;
    // The bank's trainer gets each of these calls twice in a term, and the second is the lesson's.
    for (call, is_reply) in [(Call::Freeze, false), (Call::Freeze, true), (Call::Embed, true)] {
        trial.crash(TRAINING_NODES).await;
        trial.meddle(|message| vec![message]);
        let seen = Arc::new(AtomicUsize::new(0));
        let counter = seen.clone();
        bank.meddle(move |message| {
            let counts = matches!((&message, is_reply), (Message::Call(it), false) | (Message::Reply(it), true) if *it == call);
            if counts && counter.fetch_add(1, Relaxed) > 0 { Vec::new() } else { vec![message] }
        });
        trial.revive(TRAINING_NODES).await;
        trial.until("the lesson is reached", async || seen.load(Relaxed) > 1).await;
    }
    trial.crash(TRAINING_NODES).await;
    for lost in ["scratch/1/lesson", "sealed/1/towers"] {
        std::fs::remove_dir_all(trial.store("bank").join(lost)).unwrap();
    }
    bank.meddle(|message| vec![message]);
    trial.revive(TRAINING_NODES).await;
    trial.finish(train).await;
}

#[tokio::test]
async fn the_banks_towers_and_seal_get_new_digests_in_each_training_though_the_model_is_the_same() {
    let consortium = Consortium::without_standbys().await;
    let operator = consortium.operator();
    let publish = async |order: &[&str]| {
        success(consortium.command(order).await);
        operator.record().await.unwrap().serving.active.unwrap().candidate()
    };
    let (first, again) = (publish(&["train"]).await, publish(&["train"]).await);
    assert_eq!(first.model_digest(), again.model_digest());
    let [before, after] = [&first, &again].map(|it| (&it.manifest.contents.towers, it.manifest.seals[0]));
    assert_eq!(before.0[1..], after.0[1..]);
    assert!(
        before.0[0] != after.0[0]
            && before.1.embeddings != after.1.embeddings
            && before.1.root != after.1.root
    );

    for order in [&["refresh"][..], &["refresh", "--refit"]] {
        let later = publish(order).await;
        assert_eq!((&later.manifest.contents.towers, later.model_digest()), (after.0, again.model_digest()));
    }
}
