//! `tribunal contributions`.

use std::{fs::File, path::PathBuf, sync::Arc};

use anyhow::Context;
use arrow_array::{ArrayRef, Float32Array, RecordBatch, StringArray};
use charter::{Row, Version};
use clap::Args;
use cluster::files::Readers;
use control::operator::Contributions as Held;
use model::{Layout, decode_embedding};
use parquet::arrow::ArrowWriter;

use crate::common::{Target, write_whole};

const BATCH_ROWS: usize = 65_536;

#[derive(Args)]
pub struct Contributions {
    #[command(flatten)]
    cluster: Target,
    /// The member whose embeddings to write, with its updates
    #[arg(long)]
    member: String,
    /// A version that is still kept [default: the served one]
    #[arg(long)]
    version: Option<Version>,
    /// The Parquet file to write
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl Contributions {
    pub async fn run(self) -> anyhow::Result<()> {
        let operator = self.cluster.operator()?;
        let held = operator.contributions(self.version, &self.member).await?;
        write_whole(&self.out, Readers::Owner, async |file| write(&held, file)).await?;
        let (customers, version, revision) = (held.customers.len(), held.version, held.revision);
        eprintln!(
            "wrote {}'s values for the {customers} customers of version {version}, at revision {revision}, to {}",
            self.member,
            self.out.display()
        );
        Ok(())
    }
}

fn write(held: &Held, file: &File) -> anyhow::Result<()> {
    let names = value_names(held);
    let batch = |rows: std::ops::Range<usize>| {
        let rows = || rows.clone().map(|row| Row(row as u32));
        let ids = StringArray::from_iter_values(rows().map(|row| held.customers.customer(row).to_string()));
        let values = names.iter().enumerate().map(|(at, name)| {
            let values =
                rows().map(|row| decode_embedding(held.embeddings[row.0 as usize * names.len() + at]));
            (name.as_str(), Arc::new(Float32Array::from_iter_values(values)) as ArrayRef)
        });
        RecordBatch::try_from_iter([("customer_id", Arc::new(ids) as ArrayRef)].into_iter().chain(values))
    };
    let (rows, mut writer) = (held.customers.len(), ArrowWriter::try_new(file, batch(0..0)?.schema(), None)?);
    for first in (0..rows).step_by(BATCH_ROWS) {
        writer.write(&batch(first..rows.min(first + BATCH_ROWS))?)?;
    }
    writer.close().map(drop).context("cannot finish the file")
}

/// Each value is named after the members of its panel, and numbered if a tower sends several.
fn value_names(held: &Held) -> Vec<String> {
    let layout = Layout::of(&held.charter);
    let of_panel = |panel| {
        let name = held.charter.names(panel).join("+");
        match layout.embedding_width() {
            1 => vec![name],
            width => (0..width).map(|nth| format!("{name}/{nth}")).collect(),
        }
    };
    layout.panels_of(held.member).flat_map(of_panel).collect()
}
