//! The site and the README. `src/documented.rs` parses the commands in them.

use std::{
    collections::HashSet,
    fs,
    path::{Path, PathBuf},
    process::Command,
};

use serde_json::Value;
use servers::Python;

const ROOT: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/../..");
/// Begins the line in which a bug's entry names the tests that have taken the place of its first ones.
const HEIRS: &str = "**Heirs.**";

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

/// An entry is history, and may name tests that have gone. But one of its tests must exist, and so must all its heirs.
#[test]
fn every_past_bug_that_had_a_test_still_has_one() {
    let sources = ["audit", "clients", "crates", "tools"]
        .into_iter()
        .flat_map(|it| files_in(&Path::new(ROOT).join(it)));
    let mut defined = HashSet::new();
    for source in sources.filter(|it| it.extension().is_some_and(|it| it == "rs" || it == "py")) {
        let text = fs::read_to_string(source).unwrap();
        let names = ["fn ", "def "].into_iter().flat_map(|keyword| text.split(keyword).skip(1));
        defined.extend(names.filter_map(|rest| Some(rest.split_once('(')?.0.to_owned())));
    }
    let has_lost_its_test = |entry: &PathBuf| {
        let text = fs::read_to_string(entry).unwrap();
        let heirs = text.lines().filter(|line| line.starts_with(HEIRS)).flat_map(tests_named_in);
        let (named, is_gone) = (tests_named_in(&text), |name: &&str| !defined.contains(*name));
        Vec::from_iter(heirs).iter().any(is_gone) || !named.is_empty() && named.iter().all(is_gone)
    };
    let entries = files_in(&Path::new(ROOT).join("journal/bugs"));
    let orphans = Vec::from_iter(entries.into_iter().filter(has_lost_its_test));
    assert!(
        orphans.is_empty(),
        "name each one's present test, in a line that begins {HEIRS:?}: {orphans:#?}"
    );
}

/// A test's name is a sentence, so it has at least five words.
fn tests_named_in(markdown: &str) -> Vec<&str> {
    let names = markdown.split('`').skip(1).step_by(2).filter_map(|code| code.rsplit("::").next());
    let is_word = |word: &str| word.chars().all(|it| it.is_ascii_lowercase() || it.is_ascii_digit());
    names.filter(|name| name.split('_').count() >= 5 && name.split('_').all(is_word)).collect()
}

/// It leaves out what a build or a tool has put there.
fn files_in(folder: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(folder).unwrap().map(Result::unwrap);
    let own =
        entries.filter(|it| it.file_name() != "target" && !it.file_name().to_string_lossy().starts_with('.'));
    own.flat_map(|it| if it.file_type().unwrap().is_dir() { files_in(&it.path()) } else { vec![it.path()] })
        .collect()
}
