//! Scripts that show open bugs on real processes. The README lists those, and the ones that smaller tests show.
//!
//! Every test is expected to fail. One whose script finds that the promise holds fails the build, so that whoever
//! fixes a bug also takes it off the list. Those that could hold by chance, or that need more than the other tests do,
//! run only with `cargo test --test known_issues -- --ignored`.

use std::sync::LazyLock;

use servers::Python;
use tokio::sync::Semaphore;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// Each script starts two dozen processes, so only a few run at once.
static TURNS: LazyLock<Semaphore> =
    LazyLock::new(|| Semaphore::new(std::thread::available_parallelism().map_or(1, usize::from).div_ceil(4)));

/// A script exits with 0 if the promise holds, 1 if it is broken, and 2 if it did not get far enough to tell.
/// The scripts' waits are short, so a slow machine can cause a 2, which therefore does not fail the build.
async fn check(name: &str) {
    let python = Python::for_known_issues().unwrap();
    let _turn = TURNS.acquire().await.unwrap();
    let mut script = python.script(&format!("crates/tribunal/tests/known_issues/{name}.py"));
    let ended = script.env("TRIBUNAL", env!("CARGO_BIN_EXE_tribunal")).current_dir(ROOT).output().unwrap();
    let (seen, errors) = (String::from_utf8_lossy(&ended.stdout), String::from_utf8_lossy(&ended.stderr));
    // Python also exits with 1 if the script itself is at fault, and it has then reported nothing.
    assert!(!seen.trim().is_empty(), "the script could not run: {errors}");
    assert!(ended.status.success(), "not known to be fixed ({}): {seen}", ended.status);
}

macro_rules! expected_to_fail {
    ($($(#[$attribute:meta])* $name:ident,)*) => {$(
        $(#[$attribute])*
        #[tokio::test]
        #[should_panic(expected = "not known to be fixed")]
        async fn $name() {
            check(stringify!($name)).await;
        }
    )*};
}

expected_to_fail! {
    #[ignore = "it rests on fixed waits"]
    r23_a_retired_embedder_stays_in_the_copy,
    #[ignore = "it rests on fixed waits"]
    r51_a_retired_embedder_stays_among_its_peers,
}

/// This bug is fixed. Here the leader's packets are dropped, where the process test refuses its connections.
#[tokio::test]
#[ignore = "it needs root and nft"]
async fn v48_an_idle_leader_that_is_cut_off_stays() {
    check("v48_an_idle_leader_that_is_cut_off_stays").await;
}
