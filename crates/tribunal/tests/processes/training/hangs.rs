//! Tables and stores that never answer, as on a dead mount.

use std::fs;

use cluster::config::RoleConfig;
use local::LocalNode;

use super::{damage::*, trial::*};
use crate::support::*;

/// From its next start, this node alone has a table whose description never answers.
fn hang_the_table(trial: &Trial, node: &LocalNode) -> Hang {
    let mount = trial.cluster.dir.join(format!("mount-of-{}", node.name));
    let description = mount.join(format!("{}.toml", node.member));
    fs::create_dir(&mount).unwrap();
    fs::write(&description, "").unwrap();
    edit_config(node, |config| match &mut config.role {
        RoleConfig::Trainer(trainer) => trainer.data = mount.clone(),
        RoleConfig::Coordinator(coordinator) => coordinator.data = mount.clone(),
        _ => unreachable!(),
    });
    Hang::of(description)
}

#[tokio::test]
async fn a_leader_and_a_trainer_whose_tables_hang_give_way_to_their_standbys() {
    let mut trial = Trial::up().await;
    let hung = ["bank-coordinator-0", "insurer-trainer-0"];
    trial.crash(&["coordinator", "insurer-trainer"]).await;
    let _hangs = hung.map(|name| hang_the_table(&trial, &trial.nodes(name)[0]));
    trial.revive(&hung).await;
    trial.leader().await;
    let train = trial.order();
    trial.paused_for("bank", "answer").await;
    trial.revive(&["coordinator-1"]).await;
    trial.paused_for("insurer", "has not answered").await;
    trial.revive(&["insurer-trainer-1"]).await;
    trial.finish(train).await;
}

#[tokio::test]
async fn a_store_that_hangs_while_the_labels_are_read_is_a_pause() {
    let mut trial = Trial::up().await;
    // A write hangs for as long as the file `hung` exists, unless it is one of the ledger's copies.
    let code = r#"
        #define _GNU_SOURCE
        #include <dlfcn.h>
        #include <stdlib.h>
        #include <string.h>
        #include <unistd.h>

        int mkdir(const char *path, unsigned mode) {
            const char *store = getenv("STORE"), *within = strstr(path, store) ? path + strlen(store) : NULL;
            while (within && !strstr(within, "/ledger") && !strstr(within, "/.") && !access(getenv("HUNG"), F_OK))
                usleep(10000);
            return ((int (*)(const char *, unsigned))dlsym(RTLD_NEXT, "mkdir"))(path, mode);
        }
    "#;
    let (preload, hung) = (trial.preload("hang", code), trial.cluster.dir.join("hung"));
    let scene = [format!("STORE={}", text(&trial.store("bank"))), format!("HUNG={}", text(&hung))];
    trial.restart_under("coordinator", &["env", &preload, &scene[0], &scene[1]]).await;
    trial.leader().await;
    fs::write(&hung, "").unwrap();
    let train = trial.order();
    trial.paused_for("bank", "taking long").await;
    fs::remove_file(hung).unwrap();
    trial.finish(train).await;
}
