//! Handing in again what a member's store has lost, and no embedder's journal has.

use std::{collections::BTreeMap, path::PathBuf};

use anyhow::{Context, bail, ensure};
use charter::{CustomerId, Digest};
use clap::Args;
use client::{Losses, Span};

use crate::updates::{in_doubt, intake_in, random_id, read_rows};

/// The rank of the word `newer` among positions.
const NEWER: u64 = u64::MAX;

/// Give everything that was handed in since the store's backup was made. Whatever you leave out is given up for good,
/// unless an embedder's journal has it.
#[derive(Args)]
pub struct LostUpdates {
    /// The folder that `up` made, or the one that holds the member's updates.toml
    #[arg(long)]
    dir: PathBuf,
    /// Whose store has lost them
    #[arg(long)]
    member: String,
    /// At the bank: a customer whose erasure was lost. Repeat it for each
    #[arg(long, value_name = "CUSTOMER", allow_negative_numbers = true)]
    erase: Vec<CustomerId>,
    /// The position at which an erasure was first acknowledged, so that a later file adds its customer again. Give one for
    /// each --erase, or none. Where you no longer know it, give `newer`
    #[arg(long, value_name = "POSITION")]
    erased_at: Vec<String>,
    // This spares the operator the lost files, which has no gain to measure. It is off by default when files are
    // given, since those are then taken for all that was lost. Give it if some lost rows are only in the table. See
    // `journal/bugs/R3-repair-without-files.md`.
    /// The lost rows are in the member's next table, and in no file. That is taken for granted if you give nothing
    #[arg(long, conflicts_with = "files")]
    in_table: bool,
    // This brings the member back when no copy survives, which has no gain to measure. It is off by default, since it
    // loses acknowledged updates. Give it only once every embedder's disk is known to be gone. See
    // `journal/bugs/U9-U10-R8-what-a-repair-left-out.md`.
    /// Go on although no embedder has a copy of what was lost, and give up whatever is not handed in here
    #[arg(long)]
    give_up: bool,
    /// The position at which a file was first acknowledged. Give one for each file if the repair asks for them. If you
    /// no longer know it, give `older` or `newer`
    #[arg(long, value_name = "POSITION")]
    first_at: Vec<String>,
    /// The files of rows, oldest first
    files: Vec<PathBuf>,
}

impl LostUpdates {
    pub async fn run(self) -> anyhow::Result<()> {
        let Self { dir, member, erase, erased_at, in_table, give_up, first_at, files } = self;
        let erase = by_position(&erase, &erased_at)?;
        if !first_at.is_empty() {
            require_order(&first_at, files.len())?;
        }
        let in_table = in_table || (erase.is_empty() && files.is_empty());
        let intake = intake_in(&dir, &member)?;
        // A file that cannot be read must stop the repair before any of it is served.
        let bodies = files.iter().map(|file| read_rows(file)).collect::<anyhow::Result<Vec<_>>>()?;
        let Losses { lost, recovered, has_erasures, may_be_more } = intake.losses_to_repair().await?;
        let span =
            lost.or(recovered).with_context(|| format!("{member} has lost no updates that it knows of"))?;
        ensure!(
            give_up || !may_be_more,
            "positions {} to {} of {member}'s log are lost, and later ones may be, since nobody has told its embedder \
             how far the log had come. Start a gateway or a coordinator. If none can be started, hand in everything \
             since the backup, with `--give-up`",
            span.first,
            span.last
        );
        // `older` stands for the start of the loss, where that file would outrank this one.
        if first_at.first().is_some_and(|it| it == "older")
            && let Some(kept) = first_at.iter().find(|it| it.parse().is_ok_and(|it: u64| it < span.first))
        {
            bail!(
                "the file at position {kept} is from before the loss, which begins at {}, so those that are older than it \
                 were not lost. Leave them out, or give their positions",
                span.first
            );
        }
        // A table makes up for every lost row, but nothing can show that files or a list of erasures are complete.
        if let Some(Span { first, last }) = lost.filter(|_| !give_up && (has_erasures || !in_table)) {
            let at_stake = match has_erasures {
                true => {
                    "A lost erasure that no other member has, and that you do not list with `--erase`, is undone, and a customer whose return was lost stays erased until you add them again"
                }
                false => "A lost row that is in none of your files is gone",
            };
            bail!(
                "no running embedder has a copy of positions {first} to {last} of {member}'s log. Start any that is \
                 down and still has its disk. If there is none, run this again with `--give-up`. {at_stake}. The lost \
                 IDs stay lost, so for about two days a feed that names its submissions must send `Made-After`"
            );
        }
        // Nothing is replaced that the log has after this position, so whatever is newest goes in first.
        let (Span { first, last }, after) = (span, lost.map_or(span.first - 1, |lost| lost.last));
        for (&position, customers) in erase.iter().rev() {
            match position {
                NEWER => intake.erase_again(&random_id()?, customers, after).await?,
                _ => intake.erase_again_as_of(&random_id()?, customers, last, position).await?,
            };
        }
        let digests = Vec::from_iter(bodies.iter().map(|it| Digest::of(it)));
        for (at, rows) in bodies.into_iter().enumerate().rev() {
            let (name, newer) = (files[at].display(), &digests[at + 1..]);
            let (id, rows) = (random_id()?, rows.into());
            let first_at =
                if lost.is_some() { first_at.get(at).map(String::as_str) } else { Some("before-recovered") };
            let accepted = match first_at {
                Some(position) => intake.update_again_as_of(&id, rows, after, position).await,
                None => intake.update_again(&id, rows, after).await,
            };
            let accepted = accepted.with_context(|| match newer {
                [] => format!("the repair stopped at {name}"),
                _ => format!(
                    "the repair stopped at {name}, and the files that you listed after it stay stored"
                ),
            })?;
            ensure!(
                accepted.outranked_by.iter().all(|it| newer.contains(it)),
                "an earlier attempt at this repair has stored rows that outrank some in {name}, from a file that you do \
                 not list after it. If that file is newer, list it so. If not, give the position at which each file was \
                 first acknowledged, with one `--first-at` for each. Failing that, hand in the present rows of this \
                 file's customers with `tribunal update`, and run the repair again while that waits"
            );
            if accepted.withheld.rows > 0 {
                eprintln!("warning: {}", in_doubt(&accepted.withheld));
            }
        }
        match in_table {
            true => intake.repair_by_table(&random_id()?, span).await?,
            false => intake.repair(&random_id()?, span).await?,
        };
        if let Some(Span { first, last }) = intake.lost().await? {
            bail!("{member}'s store has meanwhile lost positions {first} to {last}; run the repair again");
        }
        match lost {
            Some(_) if in_table => println!(
                "Positions {first} to {last} of {member}'s log are left to its table. Export that afresh, state \
                 `contains_updates = {last}` or more, and have the bank run `train`. Earlier versions cannot get those \
                 rows back. No table makes up for a lost erasure, or adds a customer whom the backup has as erased. \
                 A member other than the bank must then hand in its rows for those whom `export new-customers` lists."
            ),
            Some(_) => println!(
                "Positions {first} to {last} of {member}'s log are replaced, and no version waits for them. \
                 No embedder had a copy of them all, so whatever you left out is given up. The next table that has \
                 changed must state its `contains_updates`, unless one has already stated {last} or more."
            ),
            None => println!(
                "The embedders had already put back positions {first} to {last} of {member}'s log from their journals."
            ),
        }
        Ok(())
    }
}

fn by_position(erase: &[CustomerId], erased_at: &[String]) -> anyhow::Result<BTreeMap<u64, Vec<CustomerId>>> {
    ensure!(
        erased_at.is_empty() || erased_at.len() == erase.len(),
        "give one `--erased-at` for each `--erase`"
    );
    let mut erasures = BTreeMap::<_, Vec<_>>::new();
    for (at, &customer) in erase.iter().enumerate() {
        let position = match erased_at.get(at).filter(|it| *it != "newer") {
            Some(it) => it
                .parse()
                .with_context(|| format!("`--erased-at` takes a position or `newer`, and not `{it}`"))?,
            None => NEWER,
        };
        erasures.entry(position).or_default().push(customer);
    }
    Ok(erasures)
}

fn require_order(first_at: &[String], files: usize) -> anyhow::Result<()> {
    let rank = |it: &String| match it.as_str() {
        "older" => Ok(0),
        "newer" => Ok(NEWER),
        _ => it
            .parse()
            .with_context(|| format!("`--first-at` takes a position, `older` or `newer`, and not `{it}`")),
    };
    let ranks = first_at.iter().map(rank).collect::<anyhow::Result<Vec<_>>>()?;
    ensure!(ranks.len() == files && ranks.is_sorted(), "give one `--first-at` for each file, oldest first");
    // A position is trusted to say which erasures a file followed, so one that is plainly made up must not pass.
    ensure!(
        ranks.is_sorted_by(|a, b| a < b || [0, NEWER].contains(a)),
        "no two files were acknowledged at one position; if you no longer know a file's, give `older` or `newer`"
    );
    Ok(())
}
