//! `tribunal export labels`.

use std::{io::Write, path::PathBuf};

use clap::Args;
use cluster::files::Readers;

use crate::{
    common::{Target, write_whole},
    runs::progress::Progress,
};

#[derive(Args)]
pub struct Labels {
    #[command(flatten)]
    cluster: Target,
    /// The Parquet file to write, with `customer_id` and `default`
    #[arg(long, value_name = "FILE")]
    out: PathBuf,
}

impl Labels {
    pub async fn run(self) -> anyhow::Result<()> {
        let (operator, progress) = (self.cluster.operator()?, Progress::new());
        write_whole(&self.out, Readers::Owner, async |mut file| {
            Ok(file.write_all(&operator.noisy_labels(|training| progress.show(training)).await?)?)
        })
        .await?;
        drop(progress);
        eprintln!(
            "wrote the noisy labels to {}; a member should give them to `tribunal grade fit` with --label-epsilon {}",
            self.out.display(),
            operator.charter.privacy.label_epsilon
        );
        Ok(())
    }
}
