//! `tribunal repair vouch`. A true stream that nothing speaks for is like a forged one, so only a person can take it in.

use std::collections::BTreeSet;

use anyhow::ensure;
use clap::Args;
use decisions::{Stream, Vouchers, index};

use crate::common::Target;

#[derive(Args)]
pub struct Vouch {
    #[command(flatten)]
    target: Target,
    /// As `tribunal decisions --check` names them
    #[arg(required = true, value_name = "STREAM")]
    streams: Vec<Stream>,
}

impl Vouch {
    pub async fn run(self) -> anyhow::Result<()> {
        let (store, streams) = (self.target.store()?, BTreeSet::from_iter(self.streams));
        let vouchers = Vouchers::new(store.clone(), self.target.config()?.identity.load()?.1);
        for day in index::days(&streams) {
            let present = vouchers.survey(Some(day)).await?;
            for stream in streams.iter().filter(|stream| stream.day == day) {
                ensure!(
                    present.contains_key(stream),
                    "the bank's store has no file of {stream}; put it back first"
                );
            }
        }
        vouchers.take_in(&streams).await?;
        index::add(&store, &streams).await?;
        println!("The decision log now counts {} more of the store's streams.", streams.len());
        Ok(())
    }
}
