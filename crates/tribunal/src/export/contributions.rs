//! `tribunal contributions`.

use std::{fs::File, path::PathBuf, sync::Arc};

use anyhow::Context;
use arrow_array::{ArrayRef, Float32Array, RecordBatch, StringArray};
use charter::{CustomerId, Version};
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
        let customers = write_whole(&self.out, Readers::Owner, async |file| write(&held, file)).await?;
        let (version, revision) = (held.version, held.revision);
        eprintln!(
            "wrote {}'s values for the {customers} customers of version {version}, at revision {revision}, to {}",
            self.member,
            self.out.display()
        );
        Ok(())
    }
}

/// Returns how many customers it has written.
fn write(held: &Held, file: &File) -> anyhow::Result<i64> {
    let names = value_names(held);
    let batch = |rows: &[(CustomerId, Box<[u8]>)]| {
        let ids = StringArray::from_iter_values(rows.iter().map(|(customer, _)| customer.as_str()));
        let values = names.iter().enumerate().map(|(at, name)| {
            let values = rows.iter().map(|(_, embedding)| decode_embedding(embedding[at]));
            (name.as_str(), Arc::new(Float32Array::from_iter_values(values)) as ArrayRef)
        });
        RecordBatch::try_from_iter([("customer_id", Arc::new(ids) as ArrayRef)].into_iter().chain(values))
    };
    let (mut all, mut writer) = (held.iter(), ArrowWriter::try_new(file, batch(&[])?.schema(), None)?);
    while let rows @ [_, ..] = &Vec::from_iter(all.by_ref().take(BATCH_ROWS))[..] {
        writer.write(&batch(rows)?)?;
    }
    Ok(writer.close().context("cannot finish the file")?.file_metadata().num_rows())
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
