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
    #[ignore = "it rests on fixed waits"]
    u113_an_append_during_an_open_loss_hides_a_later_one,
    #[ignore = "it needs root and nft"]
    u128_a_cut_off_gateway_renews_an_old_word,
}

/// This bug is fixed. Its script stays, since no smaller test shows it on real processes.
#[tokio::test]
#[ignore = "it needs 6 GB of memory"]
async fn n25_two_embedders_together_take_too_many_new_customers() {
    check("n25_two_embedders_together_take_too_many_new_customers").await;
}

/// This bug is fixed too, and `updates` has a smaller test of it.
#[tokio::test]
#[ignore = "it rests on fixed waits"]
async fn u72_a_restart_forgets_an_unmarked_recovery() {
    check("u72_a_restart_forgets_an_unmarked_recovery").await;
}

/// This bug is fixed too, and `updates` has smaller tests of it.
#[tokio::test]
#[ignore = "it rests on fixed waits"]
async fn u74_swept_entries_come_back_without_their_rows() {
    check("u74_swept_entries_come_back_without_their_rows").await;
}

/// This bug is fixed too. Here the leader's packets are dropped, where the process test refuses its connections.
#[tokio::test]
#[ignore = "it needs root and nft"]
async fn v48_an_idle_leader_that_is_cut_off_stays() {
    check("v48_an_idle_leader_that_is_cut_off_stays").await;
}

/// This bug is fixed too.
#[tokio::test]
#[ignore = "it rests on fixed waits"]
async fn u46_two_late_journals_leave_a_customer_erased() {
    check("u46_two_late_journals_leave_a_customer_erased").await;
}

/// This bug is fixed too, and `intake::journals` has a smaller test of it.
#[tokio::test]
#[ignore = "it rests on fixed waits"]
async fn u73_a_second_late_journal_drops_erasures() {
    check("u73_a_second_late_journal_drops_erasures").await;
}

/// This bug is fixed too, and `updates` has a smaller test of it.
#[tokio::test]
#[ignore = "it needs root and nft"]
async fn u125_an_old_word_hides_a_lost_erasure() {
    check("u125_an_old_word_hides_a_lost_erasure").await;
}

/// This bug is fixed too.
#[tokio::test]
#[ignore = "it rests on fixed waits"]
async fn u126_a_repair_asks_the_embedder_that_was_not_told() {
    check("u126_a_repair_asks_the_embedder_that_was_not_told").await;
}
