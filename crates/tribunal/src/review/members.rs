//! `tribunal review members`: the evidence for a decision to expel one.

use std::{iter, path::PathBuf};

use clap::Args;
use decisions::Day;
use report::Dossier;

use crate::common::Reporting;

#[derive(Args)]
pub struct Members {
    #[command(flatten)]
    target: Reporting,
    /// How many days to cover, up to today
    #[arg(long, default_value_t = 28, value_parser = clap::value_parser!(u16).range(1..=3660))]
    days: u16,
    // This makes a page that every member may see, which has no gain to measure. It is off by default, since the bank
    // needs the whole. Turn it on before you pass the page on. See `journal/stalling.md`.
    /// Leave out what only the bank may see: the members' values, and the reasons for their vetoes
    #[arg(long)]
    shareable: bool,
    /// Write the page to this HTML file [default: members.html, or none with --json]
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

impl Members {
    pub async fn run(self) -> anyhow::Result<()> {
        let (operator, store) = (self.target.cluster.operator()?, self.target.cluster.store()?);
        // The log is counted first, so that answers which come meanwhile do not seem to have been left out.
        let (today, mut logged) = (report::day_of(control::clock::unix_ms()), 0_u64);
        for day in iter::successors(Some(today), Day::pred_opt).take(self.days.into()) {
            logged = logged.saturating_add(decisions::count(&store, day).await?);
        }
        let sheets = control::conduct::read(&store, self.days.into()).await?;
        let reports = if self.shareable { None } else { Some(operator.reports().all().await?) };
        let dossier = Dossier::new(
            &operator.charter.names(operator.charter.everyone()),
            sheets,
            logged,
            reports.as_deref(),
        );
        let title = if self.shareable { "The page for the members" } else { "The page for the bank alone" };
        self.target.print_with_page(&dossier, (self.out, "members.html"), || dossier.page(), title)
    }
}
