//! `tribunal --help`, on one screen. Clap would give every command a line of its own.

use clap::{Command, Subcommand, builder::Styles};

use crate::{answers, export, grading, repair, review, runs, stress, trial, updates, upkeep};

/// What a lender uses most, in the order in which a newcomer meets them. The others are only named.
const EVERYDAY: [&str; 10] =
    ["demo", "up", "train", "status", "score", "explain", "decisions", "report", "monitor", "rollback"];

pub fn template() -> String {
    let subjects = [
        ("trials", [commands::<trial::Command>(), commands::<stress::Command>()].concat()),
        ("versions", [commands::<runs::Command>(), commands::<export::Command>()].concat()),
        (
            "members",
            [commands::<updates::Command>(), commands::<answers::Command>(), commands::<review::Command>()]
                .concat(),
        ),
        ("production", commands::<upkeep::Command>()),
        ("graders", vec![grading::Command::augment_subcommands(Command::new("grade"))]),
        ("repairs", vec![repair::Command::augment_subcommands(Command::new("repair"))]),
    ];
    let styles = Styles::default();
    let (heading, bold) = (styles.get_header(), styles.get_literal());
    let all = || subjects.iter().flat_map(|(_, commands)| commands);

    let mut help = format!("{{about}}\n\n{{usage-heading}} {{usage}}\n\n{heading}Every day:{heading:#}\n");
    for name in EVERYDAY {
        let command = all().find(|command| command.get_name() == name).expect("it is a command");
        help += &format!("  {bold}{name:12}{bold:#}{}\n", command.get_about().cloned().unwrap_or_default());
    }
    help += &format!("\n{heading}More{heading:#} (`tribunal help COMMAND` describes each):\n");
    for (subject, commands) in &subjects {
        let rest = commands.iter().filter(|it| !it.has_subcommands() && !EVERYDAY.contains(&it.get_name()));
        if rest.clone().next().is_some() {
            help += &format!("  {:12}{}\n", format!("{subject}:"), names(rest, ", "));
        }
    }
    for group in all().filter(|command| command.has_subcommands()) {
        help +=
            &format!("  {bold}{:12}{bold:#}{}\n", group.get_name(), names(group.get_subcommands(), " | "));
    }
    help
}

fn commands<S: Subcommand>() -> Vec<Command> {
    S::augment_subcommands(Command::default()).get_subcommands().cloned().collect()
}

fn names<'a>(commands: impl Iterator<Item = &'a Command>, separator: &str) -> String {
    commands.map(Command::get_name).collect::<Vec<_>>().join(separator)
}
