//! Holds every `tribunal` command in the README and `docs/` to the real command line.

use std::{fs, path::Path};

use clap::{
    Parser,
    error::{ContextKind, ErrorKind},
};

use crate::Cli;

#[test]
fn every_command_in_the_documents_parses() {
    let root = Path::new(concat!(env!("CARGO_MANIFEST_DIR"), "/../.."));
    let pages = fs::read_dir(root.join("docs")).unwrap().map(|entry| entry.unwrap().path());
    let (mut commands, mut mistakes) = (0, Vec::new());
    for page in
        pages.chain([root.join("README.md")]).filter(|path| path.extension().is_some_and(|it| it == "md"))
    {
        for (command, outcome) in check(&fs::read_to_string(&page).unwrap()) {
            commands += 1;
            mistakes.extend(outcome.err().map(|error| format!("{}: {command}\n{error}", page.display())));
        }
    }
    assert!(mistakes.is_empty(), "{}", mistakes.join("\n"));
    assert!(commands > 100, "only {commands} commands were found");
}

#[test]
fn mistakes_are_caught_wherever_a_command_is_written() {
    let page = "Run `tribunal score`, and not `tribunal scores` or `tribunal score --everyone`.\n\
        ```sh\nID=$(tribunal export customers --dir d \\\n  --count many)\n\
        tribunal down --dir d | tribunal grade fit --table t  # incomplete\n```\n\
        \n    tribunal status --dir d --yaml\n";
    let passed: Vec<_> = check(page).iter().map(|(_, outcome)| outcome.is_ok()).collect();
    assert_eq!(passed, [true, false, false, false, true, false, false]);
}

/// Parses each command on a page. One in a block of code must be complete, and one in a sentence need not be.
fn check(page: &str) -> Vec<(String, Result<(), clap::Error>)> {
    let mut found = Vec::new();
    let mut fenced = false;
    // These variables stand where not every word will do.
    let page = page.replace("$role", "trainer").replace("$months", "37").replace("$TODAY", "2026-01-31");
    for line in page.replace("\\\n", " ").lines() {
        fenced ^= line.trim_start().starts_with("```");
        let in_block = fenced || line.starts_with("    ");
        let code: Vec<_> = if in_block { vec![line] } else { line.split('`').skip(1).step_by(2).collect() };
        for command in code.into_iter().flat_map(commands_in) {
            let words = shlex::split(&command).unwrap_or_else(|| panic!("a quote is open in: {command}"));
            let error = Cli::try_parse_from(words).err();
            let error = error.filter(|error| error.use_stderr() && (in_block || !is_only_incomplete(error)));
            found.push((command, error.map_or(Ok(()), Err)));
        }
    }
    found
}

/// Takes a line of shell apart at its pipes, lists and substitutions. A substitution leaves a word in its place.
fn commands_in(line: &str) -> Vec<String> {
    if let Some((before, (inner, after))) =
        line.split_once("$(").and_then(|(before, rest)| Some((before, rest.split_once(')')?)))
    {
        return [commands_in(inner), commands_in(&format!("{before}word{after}"))].concat();
    }
    let code = line.split(" #").next().unwrap_or_default();
    let parts = code.split(['|', '&', ';', '>', '(', ')']).map(|part| part.trim_start_matches([' ', '$']));
    parts.filter(|part| part.starts_with("tribunal ")).map(String::from).collect()
}

fn is_only_incomplete(error: &clap::Error) -> bool {
    match error.kind() {
        ErrorKind::MissingRequiredArgument | ErrorKind::DisplayHelpOnMissingArgumentOrSubcommand => true,
        ErrorKind::InvalidValue => {
            error.get(ContextKind::InvalidValue).is_some_and(|it| it.to_string().is_empty())
        }
        _ => false,
    }
}
