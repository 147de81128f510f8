//! The site and the README. `src/documented.rs` parses the commands in them.

use std::process::Command;

use serde_json::Value;
use servers::Python;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");

/// `mkdocs.yml` makes an error of any link to a file or a heading that is not there.
#[test]
fn the_site_builds_with_no_broken_link_and_can_be_searched() {
    let site = tempfile::tempdir().unwrap();
    let mut mkdocs = Python::with_mkdocs().unwrap().module("mkdocs");
    let built = mkdocs.args(["build", "--site-dir"]).arg(site.path()).current_dir(ROOT).output().unwrap();
    assert!(built.status.success(), "{}", String::from_utf8_lossy(&built.stderr));

    let index = std::fs::read(site.path().join("search/search_index.json")).unwrap();
    let index: Value = serde_json::from_slice(&index).unwrap();
    for page in ["index.html", "docs/glossary.html", "ARCHITECTURE.html", "journal/ten-panels.html"] {
        assert!(list(&index["docs"]).any(|entry| entry["location"] == page), "the search lacks {page}");
    }
}

/// The README's first command names no package and no binary, so Cargo has to choose one.
/// This asks Cargo what the workspace holds and chooses as it does, since really running it would build it again.
#[test]
fn a_bare_cargo_run_at_the_root_runs_tribunal() {
    let metadata = Command::new(env!("CARGO"))
        .args(["metadata", "--no-deps", "--offline", "--format-version", "1"])
        .current_dir(ROOT)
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
