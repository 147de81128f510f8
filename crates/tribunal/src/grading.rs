//! `tribunal grade`, which a member runs where its raw table is. It speaks to no node. Its only
//! connection is to the member's own bucket, if the table's description names one.

use std::{
    fmt::Write as _,
    io::{self, Write},
    path::{Path, PathBuf},
};

use anyhow::Context;
use charter::{Charter, CustomerId, Epsilon};
use clap::{Args, Subcommand};
use cluster::files::Readers;
use data::{DataError, Shape, Source, reasons::Reason};
use grade::{Applied, Findings, Grader, Notice, Settings};

use crate::common::{keep_inputs, print, read_input, share, write_whole};

/// Without `--json`, only so many of the most exposed columns are listed.
const LISTED_COLUMNS: usize = 20;
/// How every Parquet file begins.
const MAGIC: &[u8] = b"PAR1";

#[derive(Subcommand)]
pub enum Command {
    /// Fit a grader to labels, and show how much of each column its grades would expose
    Fit(Fit),
    /// Write the graded file, which is all that the member's trainer should be given
    Apply(Apply),
    /// Name the raw columns that counted most towards a customer's grade
    Reasons(Reasons),
}

#[derive(Args)]
pub struct Table {
    /// The member's raw table: Parquet, CSV, a folder of partitions, a TOML file that describes it, or - for standard input
    #[arg(long, value_name = "FILE")]
    table: PathBuf,
}

#[derive(Args)]
pub struct Fit {
    #[command(flatten)]
    raw: Table,
    /// Today's table, if --table is a history. Changed rows are then read as this table is
    #[arg(long, value_name = "FILE")]
    today: Option<PathBuf>,
    /// A table of `customer_id` and `default`: the member's own outcomes, or the bank's `export labels`
    #[arg(long, value_name = "FILE")]
    labels: PathBuf,
    /// Where to write the grader. Keep it as private as the table
    #[arg(long, value_name = "GRADER")]
    out: PathBuf,
    /// The noise that the labels already carry: the charter's ε for the bank's, and off for true ones
    #[arg(long, value_name = "E|off", default_value = "off")]
    label_epsilon: Epsilon,
    // This bounds what the bank can learn of any one column. There is no bound by default, since wider bands make the
    // grade less useful. Give one if `fit` prints an exposure that you cannot accept. `journal/grading.md` has what
    // was measured.
    /// Widen the bands until no column's exposure is above this share, from 0 to 1
    #[arg(long, value_name = "R2", value_parser = share)]
    max_exposure: Option<f64>,
    /// A grader whose grades the bank has had already, to count in the exposures. May be repeated
    #[arg(long, value_name = "GRADER")]
    earlier: Vec<PathBuf>,
    /// Leave out the columns that this charter bans
    #[arg(long, value_name = "FILE")]
    charter: Option<PathBuf>,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
pub struct Apply {
    #[command(flatten)]
    raw: Table,
    /// What `grade fit` wrote
    #[arg(long)]
    grader: PathBuf,
    /// The Parquet file to write, with `customer_id` and `grade`. Give - for standard output, as in a pipe to `update`
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
    // This lets an intended change through, which has no gain to measure. It is off by default, since a broken export
    // looks the same, and nobody else can see behind a grader. Give it once you have checked the table. See
    // `journal/bugs/D14-empty-column-unnoticed.md`.
    /// Grade the rows even if a column has changed since the grader was fitted, as by losing over `max_loss` of its values (a tenth by default)
    #[arg(long)]
    accept_data_change: bool,
}

#[derive(Args)]
pub struct Reasons {
    #[command(flatten)]
    raw: Table,
    /// The one that was in use when the decision was made
    #[arg(long)]
    grader: PathBuf,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
    #[arg(required = true, value_name = "CUSTOMER", allow_negative_numbers = true)]
    customers: Vec<CustomerId>,
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Fit(fit) => fit.run().await,
            Self::Apply(apply) => apply.run().await,
            Self::Reasons(reasons) => reasons.run(),
        }
    }
}

impl Table {
    fn open(&self) -> anyhow::Result<Source> {
        match self.table.as_os_str() == "-" {
            true => open_like(&Shape::default(), &self.table),
            false => Ok(cluster::tables::at(&self.table)?),
        }
    }
}

/// Opens rows for a grader. They are read as today's table is, unless a TOML file describes them.
pub fn open_like(shape: &Shape, table: &Path) -> anyhow::Result<Source> {
    if table.as_os_str() == "-" {
        return Ok(shape.open_rows(Path::new("standard input"), read_input(table)?.into())?);
    }
    Ok(shape.open(table)?.map_or_else(|| cluster::tables::at(table), Ok)?)
}

impl Fit {
    async fn run(self) -> anyhow::Result<()> {
        keep_inputs(
            &self.out,
            self.earlier
                .iter()
                .chain([&self.raw.table, &self.labels])
                .chain(&self.charter)
                .chain(&self.today),
        )?;
        let earlier: Vec<_> = self.earlier.iter().map(|file| read_grader(file)).collect::<Result<_, _>>()?;
        let charter = self.charter.as_deref().map(cluster::config::read::<Charter>).transpose()?;
        let settings = Settings {
            label_epsilon: self.label_epsilon,
            max_exposure: self.max_exposure,
            earlier: &earlier,
            charter: charter.as_ref(),
        };
        let table = self.raw.open()?;
        let mut unread = table.doubts_of_unnamed()?;
        unread.extend(table.doubt_of_default(self.raw.table != self.labels));
        let today = self.today.as_deref().map(cluster::tables::at).transpose()?;
        let (mut grader, mut findings) = grade::fit(table, &cluster::tables::at(&self.labels)?, &settings)?;
        if let Some(today) = &today {
            grader = grader.reading_as(today)?;
        }
        findings.warnings.extend(unread.iter().map(|doubt| doubt.with_advice()));
        write_whole(&self.out, Readers::Owner, async |mut file| Ok(file.write_all(&grader.to_json()?)?))
            .await?;
        findings.warnings.iter().for_each(|warning| eprintln!("warning: {warning}"));
        print(self.json, &findings, self.describe(&findings)?)
    }

    fn describe(&self, findings: &Findings) -> anyhow::Result<String> {
        let Findings { auc, auc_without_limit, exposure, band_width, labelled_rows, .. } = findings;
        let mut text =
            format!("From {labelled_rows} labelled rows, the grades have an AUC of about {auc:.3}.\n");
        if let count @ 1.. = findings.unmatched_labels {
            writeln!(
                text,
                "{count} more labels matched no record. If they should, check that both files write their IDs alike."
            )?;
        }
        if self.max_exposure.is_some() {
            writeln!(
                text,
                "Their bands are {band_width:.2} standard deviations wide. With no limit on exposure, the AUC would be {auc_without_limit:.3}."
            )?;
        }
        let mut columns = Vec::from_iter(exposure);
        columns.sort_by(|a, b| b.1.total_cmp(a.1));
        let with = if self.earlier.is_empty() { "" } else { " and the earlier ones" };
        writeln!(text, "The share of each column's variance that they{with} expose:")?;
        for (column, exposure) in columns.iter().take(LISTED_COLUMNS) {
            writeln!(text, "  {exposure:.2}  {column}")?;
        }
        if columns.len() > LISTED_COLUMNS {
            writeln!(text, "  and {} less exposed, which --json lists", columns.len() - LISTED_COLUMNS)?;
        }
        Ok(text)
    }
}

impl Apply {
    async fn run(self) -> anyhow::Result<()> {
        if self.out.as_os_str() == "-" {
            return self.pipe();
        }
        keep_inputs(&self.out, [&self.raw.table, &self.grader])?;
        let (grader, table) = self.open()?;
        let applied =
            write_whole(&self.out, Readers::Anyone, async |file| grader.apply(&table, file)).await?;
        warn(&applied);
        eprintln!("wrote the grades of {} rows to {}", applied.rows, self.out.display());
        Ok(())
    }

    fn open(&self) -> anyhow::Result<(Grader, Source)> {
        let grader = read_grader(&self.grader)?;
        let table = open_like(grader.shape(), &self.raw.table)?;
        Ok((if self.accept_data_change { grader.accepting_change() } else { grader }, table))
    }

    /// A shell reports only the last command of a pipe, and `update` takes no input for an empty submission. So the file
    /// is begun at once and ended only if every row is sound. However this fails, `update` then refuses what it gets.
    fn pipe(&self) -> anyhow::Result<()> {
        let (mut out, mut graded) = (io::stdout(), Vec::new());
        out.write_all(MAGIC).and_then(|()| out.flush())?;
        match self.open().and_then(|(grader, table)| grader.apply(&table, &mut graded)) {
            Ok(applied) => warn(&applied),
            Err(error) if error.downcast_ref().is_some_and(DataError::is_empty) => {
                if let Some(doubt) = error.downcast_ref().and_then(DataError::doubt_of_empty) {
                    eprintln!("warning: {doubt}");
                }
                grade::write_no_grades(&mut graded)?
            }
            Err(error) => return Err(error),
        }
        Ok(out.write_all(&graded[MAGIC.len()..]).and_then(|()| out.flush())?)
    }
}

fn warn(applied: &Applied) {
    applied.doubts.iter().for_each(|doubt| eprintln!("warning: {}", doubt.with_advice()));
    applied.mismatch.iter().for_each(|mismatch| eprintln!("warning: {mismatch}"));
}

impl Reasons {
    fn run(self) -> anyhow::Result<()> {
        let grader = read_grader(&self.grader)?;
        let notices = grader.notices(&open_like(grader.shape(), &self.raw.table)?, &self.customers)?;
        let mut text = String::new();
        for Notice { customer_id, grade, reasons, effects } in &notices {
            let grade = grade.map_or("no record, and so no grade".into(), |grade| format!("grade {grade}"));
            writeln!(text, "Customer {customer_id} has {grade}.")?;
            for Reason { column, value, log_odds } in reasons {
                writeln!(text, "  {log_odds:+.2}  {column} = {value}")?;
            }
            if reasons.is_empty() && !effects.is_empty() {
                writeln!(text, "  {}", data::reasons::NO_REASON)?;
            }
        }
        print(self.json, &serde_json::json!({ "notices": notices }), text)
    }
}

pub fn read_grader(file: &Path) -> anyhow::Result<Grader> {
    Grader::from_json(&read_input(file)?)
        .with_context(|| format!("{} is not what `tribunal grade fit` writes", file.display()))
}
