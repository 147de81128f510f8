//! Handing in again what a member's store has lost, and no embedder's journal has.

use std::path::PathBuf;

use anyhow::{Context, bail, ensure};
use charter::{CustomerId, Digest};
use clap::Args;
use client::{Losses, Span};
use updates::{
    Loss,
    repair::{Call, FirstAt, Order},
};

use crate::updates::{in_doubt, intake_in, random_id, read_rows};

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
    erased_at: Vec<FirstAt>,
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
    first_at: Vec<FirstAt>,
    /// The files of rows, oldest first
    files: Vec<PathBuf>,
}

impl LostUpdates {
    pub async fn run(self) -> anyhow::Result<()> {
        let Self { dir, member, erase, erased_at, in_table, give_up, first_at, files } = self;
        let is_empty = erase.is_empty() && files.is_empty();
        let in_table = in_table || is_empty;
        let intake = intake_in(&dir, &member)?;
        // A file that cannot be read must stop the repair before any of it is served.
        let mut bodies = files.iter().map(|file| read_rows(file)).collect::<anyhow::Result<Vec<_>>>()?;
        let digests = Vec::from_iter(bodies.iter().map(|it| Digest::of(it)));
        let order = Order::new(&erase, &erased_at, &digests, &first_at)?;
        let Losses { lost, recovered, has_erasures, may_be_more } = intake.losses_to_repair().await?;
        ensure!(!is_empty || lost.or(recovered).is_some(), "{member} has lost no updates that it knows of");
        let span @ Span { first, last } = lost.unwrap_or(Span { first: 0, last: 0 });
        ensure!(
            give_up || !may_be_more,
            "positions {first} to {last} of {member}'s log are lost, and later ones may be, since nobody has told its \
             embedder how far the log had come. Start a gateway or a coordinator. If none can be started, hand in \
             everything since the backup, with `--give-up`"
        );
        let (after, calls) = order.calls(lost.map(|_| Loss { first, last }))?;
        // A table makes up for every lost row, but nothing can show that files or a list of erasures are complete.
        if lost.is_some() && !give_up && (has_erasures || !in_table) {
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
        for call in calls {
            let id = random_id()?;
            let (at, first_at) = match call {
                Call::HandIn(at, first_at) => (at, first_at),
                Call::Erase(customers, erased_at) => {
                    match erased_at {
                        Some(erased_at) => intake.erase_again_as_of(&id, customers, after, erased_at).await?,
                        None => intake.erase_again(&id, customers, after).await?,
                    };
                    continue;
                }
            };
            let (name, rows) = (files[at].display(), std::mem::take(&mut bodies[at]).into());
            let accepted = match first_at {
                Some(first_at) => intake.update_again_as_of(&id, rows, after, first_at).await,
                None => intake.update_again(&id, rows, after).await,
            };
            let accepted = accepted.with_context(|| match at + 1 == files.len() {
                true => format!("the repair stopped at {name}"),
                false => format!(
                    "the repair stopped at {name}, and the files that you listed after it stay stored"
                ),
            })?;
            ensure!(
                order.lists_after(at, &accepted.outranked_by),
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
                "{member}'s log lacks no position that it knows of. Whatever you have listed is in its place."
            ),
        }
        Ok(())
    }
}
