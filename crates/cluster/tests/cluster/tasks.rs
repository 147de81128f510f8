use std::{env, process::Command};

/// It runs itself again, as the process that must end.
#[tokio::test]
async fn a_panic_in_a_vital_task_ends_the_process() {
    const IS_THE_NODE: &str = "TRIBUNAL_TEST_IS_THE_NODE";
    if env::var_os(IS_THE_NODE).is_some() {
        return drop(tokio::spawn(cluster::vital(async { panic!("as a library might") })).await);
    }
    let mut node = Command::new(env::current_exe().unwrap());
    let ended = node.arg("a_panic_in_a_vital_task_ends_the_process").env(IS_THE_NODE, "1").output().unwrap();
    assert_eq!(ended.status.code(), Some(101));
}
