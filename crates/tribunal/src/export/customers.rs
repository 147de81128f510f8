//! `tribunal export customers`.

use std::io::Write;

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
        let print = |customer| writeln!(std::io::stdout(), "{customer}");
        Ok(self.cluster.operator()?.with_customers(|all| all.take(self.count).try_for_each(print)).await??)
    }
}
