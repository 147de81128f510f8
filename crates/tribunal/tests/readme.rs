//! The README's first command names no package and no binary, so Cargo has to choose one.

use std::process::Command;

use serde_json::Value;

/// Asks Cargo what the workspace holds and chooses as it does, since really running it would build it again.
#[test]
fn a_bare_cargo_run_at_the_root_runs_tribunal() {
    let metadata = Command::new(env!("CARGO"))
        .args(["metadata", "--no-deps", "--offline", "--format-version", "1"])
        .current_dir(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."))
        .output()
        .unwrap();
    assert!(metadata.status.success(), "{}", String::from_utf8_lossy(&metadata.stderr));
    let workspace: Value = serde_json::from_slice(&metadata.stdout).unwrap();
    let packages = list(&workspace["packages"])
        .filter(|package| list(&workspace["workspace_default_members"]).any(|id| *id == package["id"]));

    let defaults: Vec<_> = packages.clone().filter_map(|package| package["default_run"].as_str()).collect();
    let candidates: Vec<_> = (packages.flat_map(|package| list(&package["targets"])))
        .filter(|target| target["kind"][0] == "bin")
        .filter_map(|target| target["name"].as_str())
        .filter(|name| defaults.len() != 1 || defaults.contains(name))
        .collect();
    assert_eq!(candidates, ["tribunal"], "exactly one package must have a `default-run`, of \"tribunal\"");
}

fn list(array: &Value) -> impl Iterator<Item = &Value> + Clone {
    array.as_array().unwrap().iter()
}
