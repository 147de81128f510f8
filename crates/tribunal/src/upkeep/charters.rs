//! `tribunal charter`: drafting, reviewing and signing. Only public files pass between members.

use std::{
    fmt::Write,
    path::{Path, PathBuf},
};

use anyhow::Context;
use charter::{Amendment, Charter, Member};
use clap::{Args, Subcommand};
use cluster::{
    config,
    files::{self, Readers},
    identity::{CharterFile, Keys},
};

use super::keys::Folder;

const FIELDS_WARNING: &str = "\
WARNING: every panel takes these from the bank on trust, so a certificate is no defence against a lie in them.
They must be only the terms that bind the loan, such as its amount and length. A claim about the applicant,
such as income, must stay an ordinary column of the bank's. Nothing but your review can tell the two apart.";

#[derive(Subcommand)]
pub enum Command {
    /// Draft a charter from the members' cards. It has gates, and requires a history unless you --set require_history=false
    Draft {
        /// Each member's card.toml
        #[arg(required = true, value_name = "CARD")]
        cards: Vec<PathBuf>,
        /// The member that holds the labels and runs the hub
        #[arg(long, value_name = "MEMBER")]
        label_holder: String,
        /// Seeds the order of rows and the heads' first weights [default: random]
        #[arg(long)]
        seed: Option<u64>,
        // On a small table chance alone fails the gates. Otherwise leave them on. See `journal/safe-defaults.md`.
        /// Leave out the usual gates, so that a candidate is published however much worse it is than the served version
        #[arg(long)]
        no_gates: bool,
        #[command(flatten)]
        draft: Drafting,
    },
    /// Draft a successor to a charter, which each of its members must sign. It may expel or admit one
    Amend {
        charter: PathBuf,
        /// A member's new card. May be repeated
        #[arg(long)]
        card: Vec<PathBuf>,
        /// Leave this member out. It takes the signatures of all the others, and not its own
        #[arg(long, value_name = "MEMBER")]
        expel: Option<String>,
        /// Add the member with this card. It takes everyone's signature, and the newcomer's
        #[arg(long, value_name = "CARD")]
        admit: Option<PathBuf>,
        #[command(flatten)]
        draft: Drafting,
    },
    /// Show a charter's terms, its members' fingerprints, and who has signed
    Review {
        charter: PathBuf,
        /// Show only what differs from this charter, and fail unless the other may replace it
        #[arg(long, value_name = "FILE")]
        against: Option<PathBuf>,
    },
    /// Add this member's signature to the .signatures file beside a charter
    Sign {
        charter: PathBuf,
        #[command(flatten)]
        folder: Folder,
    },
}

#[derive(Args)]
pub struct Drafting {
    /// Set a term, as in --set cutoff=0.1. May be repeated
    #[arg(long, value_name = "FIELD=VALUE")]
    set: Vec<String>,
    /// Where to write the draft
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl Command {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Draft { cards, label_holder, seed, no_gates, draft } => {
                let mut members = read_cards(&cards)?;
                members.sort_by(|a, b| a.name.cmp(&b.name));
                let seed = seed.map_or_else(|| local::random().map(u32::from_le_bytes).map(u64::from), Ok)?;
                let mut charter = Charter::draft(members, &label_holder, seed);
                charter.gates.take_if(|_| no_gates);
                draft.write(&charter.amended(&draft.set)?)
            }
            Self::Amend { charter, card, expel, admit, draft } => {
                let (cards, admit) = (read_cards(&card)?, read_cards(admit.as_slice())?.pop());
                let amendment = Amendment { terms: draft.set.clone(), cards, expel, admit };
                let former = CharterFile::read(&charter)?.draft;
                let mut next = former.successor(&amendment)?;
                // A charter that was signed without its fields' directions must state them once it gains a field.
                if next.application.iter().any(|field| !former.application.contains(field)) {
                    next.risk_may_fall_with.get_or_insert_default();
                    next.validate()?;
                }
                draft.write(&next)
            }
            Self::Review { charter, against } => review(&charter, against.as_deref()),
            Self::Sign { charter, folder } => {
                let mut file = CharterFile::read(&charter)?;
                file.sign(&Keys::open(&folder.keys)?)?;
                println!("{}", standing(&file));
                Ok(())
            }
        }
    }
}

impl Drafting {
    fn write(&self, charter: &Charter) -> anyhow::Result<()> {
        files::create(&self.out, &charter.to_toml(), Readers::Anyone)?;
        println!("{}", standing(&CharterFile::read(&self.out)?));
        Ok(())
    }
}

fn read_cards(files: &[PathBuf]) -> anyhow::Result<Vec<Member>> {
    // A secret that is given here by mistake must not be quoted back.
    files.iter().map(|file| config::read_private(file)).collect()
}

fn review(charter: &Path, against: Option<&Path>) -> anyhow::Result<()> {
    let file = CharterFile::read(charter)?;
    let (terms, mut text) = (terms(&file.draft), String::new());
    match against {
        None => {
            terms.iter().try_for_each(|term| writeln!(text, "{term}"))?;
            file.draft.amends.iter().try_for_each(|it| writeln!(text, "amends the charter {it:.32}"))?;
        }
        Some(path) => {
            let former = CharterFile::read(path)?.draft;
            let unlawful = || format!("{} may not replace {}", charter.display(), path.display());
            file.draft.may_succeed(&former).with_context(unlawful)?;
            let former = self::terms(&former);
            for (mark, these, others) in [('-', &former, &terms), ('+', &terms, &former)] {
                let mut changed = these.iter().filter(|term| !others.contains(term));
                changed.try_for_each(|term| writeln!(text, "{mark} {term}"))?;
            }
        }
    }
    crate::common::print(false, &(), format!("{text}\n{}", standing(&file)))
}

/// Every term in force, defaults included, one a line. A card is shown by its fingerprint.
fn terms(charter: &Charter) -> Vec<String> {
    fn flatten(path: &str, value: &serde_json::Value, terms: &mut Vec<String>) {
        match value.as_object() {
            Some(table) => {
                table.iter().for_each(|(key, value)| flatten(&format!("{path}.{key}"), value, terms))
            }
            None if value.is_null() || [".members", ".amends"].contains(&path) => {}
            None => terms.push(format!("{} = {value}", &path[1..])),
        }
    }
    let mut terms = Vec::new();
    flatten("", &serde_json::json!(charter), &mut terms);
    for member in &charter.members {
        terms.push(format!("member {} with the card {}", member.name, member.fingerprint()));
    }
    terms
}

fn standing(file: &CharterFile) -> String {
    let (digest, unsigned) = (file.draft.digest(), file.draft.names(file.unsigned_by()));
    let signatures = match &unsigned[..] {
        [] => format!("Charter {digest:.32} is signed by every member."),
        _ => format!("Charter {digest:.32} awaits the signature of {}.", unsigned.join(", ")),
    };
    match &file.draft.application[..] {
        [] => signatures,
        fields => format!("Application fields: {}.\n{FIELDS_WARNING}\n\n{signatures}", fields.join(", ")),
    }
}
