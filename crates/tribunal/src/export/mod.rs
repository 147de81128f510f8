//! Writing out the parts of a version, for people and programs outside the cluster.

mod contributions;
mod customers;
mod heads;
mod labels;
mod towers;

use clap::Subcommand;

use crate::{answers::reasons, updates};

#[derive(Subcommand)]
pub enum Command {
    /// Write a version's heads to a file, for an auditor
    Heads(heads::Heads),
    /// Write the values that the bank holds from one member, for every customer, as Parquet
    Contributions(contributions::Contributions),
    /// Write out another part of a version
    #[command(subcommand)]
    Export(Export),
}

#[derive(Subcommand)]
pub enum Export {
    /// Print the first few IDs on the served roster, one a line
    Customers(customers::Customers),
    /// At the bank: write the noisy labels that training uses, for a member to fit a grader to
    Labels(labels::Labels),
    /// At a member: print the IDs that the bank has added, and for which neither its table nor its updates have a row
    NewCustomers(updates::NewCustomers),
    /// At the bank: write what a member needs for `reasons`, once for each version
    Slopes(reasons::Slopes),
    /// At a member: write its towers and preprocessing to a folder, from its own store
    Towers(towers::Towers),
}

impl Command {
    pub async fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Heads(heads) => heads.run().await,
            Self::Contributions(contributions) => contributions.run().await,
            Self::Export(Export::Customers(customers)) => customers.run().await,
            Self::Export(Export::Labels(labels)) => labels.run().await,
            Self::Export(Export::NewCustomers(customers)) => customers.run().await,
            Self::Export(Export::Slopes(slopes)) => slopes.run().await,
            Self::Export(Export::Towers(towers)) => towers.run().await,
        }
    }
}
