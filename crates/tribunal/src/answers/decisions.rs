//! `tribunal decisions`.

use std::{io, path::PathBuf};

use anyhow::Context;
use charter::CustomerId;
use clap::Args;
use cluster::store::Store;
use decisions::{Day, Search};
use tempfile::NamedTempFile;

use crate::common::Target;

#[derive(Args)]
pub struct Decisions {
    #[command(flatten)]
    cluster: Target,
    /// Only this day's, in UTC
    #[arg(long, value_name = "YYYY-MM-DD")]
    day: Option<Day>,
    /// Only this customer's
    #[arg(long, value_name = "ID")]
    customer: Option<CustomerId>,
    /// Write one Parquet file, instead of printing one decision a line
    #[arg(long, value_name = "FILE")]
    out: Option<PathBuf>,
}

impl Decisions {
    pub async fn run(self) -> anyhow::Result<()> {
        let store = Store::open(&self.cluster.config()?.store)?;
        let search = Search { day: self.day, customer: self.customer };
        let Some(out) = self.out else { return search.print(&store, io::stdout()).await };

        let (out, unwritable) = (std::path::absolute(&out)?, || format!("cannot write {}", out.display()));
        let draft = NamedTempFile::new_in(out.parent().unwrap_or(&out)).with_context(unwritable)?;
        let rows = search.export(&store, draft.as_file()).await?;
        draft.persist(&out).with_context(unwritable)?;
        eprintln!("wrote {rows} decisions to {}", out.display());
        Ok(())
    }
}
