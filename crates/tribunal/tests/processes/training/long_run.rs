//! A crash that leaves the bank at step 91,200 and the telecom at step 91,180.

use data::synth;
use lab::proxy::Call;

use super::{damage::Backup, trap::Trap, trial::*};

#[tokio::test]
async fn all_crash_with_the_bank_at_step_91_200_and_the_telecom_at_91_180() {
    let shape = Shape {
        world: synth::Settings { customers: 1000, features: 6, members: 3, ..Default::default() },
        amendments: &[
            "learning = { step_rows = 4, epochs = 365 }",
            "learning = { tower_hidden = 2, embedding_width = 1, head_hidden = 2 }",
        ],
    };
    let mut trial = Trial::up_beside_fault_free(shape, 20, |settings| settings.replicas = 1).await;
    let newest = |trial: &Trial, member, kind| trial.checkpoints(member, kind).pop();
    let train = trial.order_until(1000).await;
    let long_ago = Backup::of(&trial.store("telecom"));

    trial.set(Trap::Gradients(91_199));
    trial.committed(91_180).await;
    let bank = |trial: &Trial| ["heads", "towers"].map(|kind| newest(trial, "bank", kind));
    trial.until("the bank has stored step 91,200", async || bank(&trial) == [Some(91_200); 2]).await;
    trial.crash(TRAINING_NODES).await;
    assert_eq!(newest(&trial, "telecom", "towers"), Some(91_180));
    let lately = Backup::of(&trial.store("telecom"));
    trial.set(Trap::Embeddings(91_200));
    trial.revive(TRAINING_NODES).await;
    trial.advance_to(91_200).await;
    assert_eq!(trial.resumed_from(), 91_180);

    // The harder form: the ledger has committed a step that the telecom's store has forgotten.
    for (backup, resumed_from, step) in [(lately, 91_180, 91_220), (long_ago, 0, 91_240)] {
        trial.crash(TRAINING_NODES).await;
        backup.restore();
        trial.set(Trap::Reply(Call::Train));
        trial.revive(TRAINING_NODES).await;
        trial.sprung().await;
        assert_eq!(trial.resumed_from(), resumed_from);
        trial.advance_to(step).await;
    }
    trial.finish(train).await;
}
