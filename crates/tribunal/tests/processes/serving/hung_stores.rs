//! A rollback while a member's store never answers.

use std::{fs, time::Duration};

use data::synth;
use tokio::time::timeout;

use super::{revisions::update, scene::Scene};
use crate::support::{small_world, text};

/// Opening anything below `STORE` waits for as long as the file `HUNG` exists.
const HANG: &str = r#"
    #define _GNU_SOURCE
    #include <dlfcn.h>
    #include <stdlib.h>
    #include <string.h>
    #include <unistd.h>

    static void hang(const char *path) {
        while (strstr(path, getenv("STORE")) && !access(getenv("HUNG"), F_OK)) usleep(10000);
    }

    void *opendir(const char *path) {
        hang(path);
        return ((void *(*)(const char *))dlsym(RTLD_NEXT, "opendir"))(path);
    }

    int open64(const char *path, int flags, int mode) {
        hang(path);
        return ((int (*)(const char *, int, int))dlsym(RTLD_NEXT, "open64"))(path, flags, mode);
    }
"#;
/// Far longer than an embedder needs to stand by a version.
const GRACE: Duration = Duration::from_secs(8);

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "open bug K32")]
async fn a_member_whose_store_hangs_is_present_after_a_rollback() {
    let world = synth::Settings { members: 3, ..small_world() };
    let mut scene = Scene::of(world, |settings| settings.replicas = 1).await;
    scene.publish(&["train", "--epochs", "1"]).await;
    let (preload, hung) = (scene.preload("hang", HANG), scene.cluster.dir.join("hung"));
    let store = format!("STORE={}", text(&scene.cluster.store("telecom")));
    scene.stop("telecom-").await;
    scene.run_under("telecom-", &["env", &preload, &store, &format!("HUNG={}", text(&hung))]);
    scene.start("telecom-");
    scene.ready("telecom-").await;
    scene.settle(&[0]).await;
    let known = local::Records::read(&scene.file("telecom")).unwrap().customers().unwrap();
    update(&scene, "telecom", &[(known[1], known[2])]).await;

    fs::write(&hung, "").unwrap();
    assert_eq!(scene.publish(&["rollback", "--to", "1"]).await.version.0, 3);
    let is_present = timeout(GRACE, scene.settle(&[0])).await.is_ok();
    fs::remove_file(hung).unwrap();
    // So nothing but its store has kept the member away.
    scene.settle(&[0]).await;
    assert!(is_present, "open bug K32: the member is missing until its store returns");
}
