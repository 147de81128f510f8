//! `tribunal export customers`.

use std::io::{BufWriter, Write};

use clap::Args;

use crate::common::Target;

#[derive(Args)]
pub struct Customers {
    #[command(flatten)]
    cluster: Target,
    /// How many to print
    #[arg(long, value_name = "N", default_value_t = 10)]
    count: usize,
}

impl Customers {
    pub async fn run(self) -> anyhow::Result<()> {
        let mut out = BufWriter::new(std::io::stdout());
        self.cluster.operator()?.show_customers(self.count, |customer| writeln!(out, "{customer}")).await?;
        Ok(out.flush()?)
    }
}
