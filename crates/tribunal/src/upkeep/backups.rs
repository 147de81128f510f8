//! `backup` and `restore`.

use std::{
    path::{Path, PathBuf, absolute},
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use charter::Charter;
use clap::Args;
use cluster::{
    config::{self, NodeConfig, OperatorConfig},
    ledger::Ledger,
    store::{
        Store,
        backup::{self, Copied, Owner},
    },
};
use control::operator::Operator;
use indicatif::DecimalBytes;
use local::LocalCluster;

use super::answered;
use crate::{
    common::{self, enter_node},
    runs::progress::{progress_bar, spinning},
};

/// A call to the ledger also has to connect.
const LEDGER_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Args)]
struct MembersStore {
    /// The folder that `up` made, or one that holds the configuration of one of the member's nodes. To back up
    /// the bank, it needs a gateway's, a coordinator's or the operator's
    #[arg(long)]
    dir: PathBuf,
    /// Whose store it is
    #[arg(long)]
    member: String,
    /// Print one JSON object
    #[arg(long)]
    json: bool,
}

#[derive(Args)]
pub struct Backup {
    #[command(flatten)]
    of: MembersStore,
    /// An empty folder, or an earlier backup, to which what is new is added
    #[arg(long, value_name = "FOLDER")]
    out: PathBuf,
    /// At the bank: go on if answered decisions do not reach the store. Later backups then do not wait for the same gaps
    #[arg(long)]
    accept_gaps: bool,
}

#[derive(Args)]
pub struct Restore {
    #[command(flatten)]
    to: MembersStore,
    /// What `backup` was given as --out
    folder: PathBuf,
    /// The number that `backup` printed. The default is the newest
    #[arg(long)]
    snapshot: Option<u64>,
}

impl Backup {
    pub async fn run(self) -> anyhow::Result<()> {
        let (folder, dir) = (absolute(&self.out)?, absolute(&self.of.dir)?);
        super::mounted::require(&self.of.member, node_files(&dir)?).await?;
        let (store, charter) = self.of.open()?;
        let mut gaps = None;
        if self.of.member == charter.label_holder {
            let answered = answered::wait(&store, operator(&dir, &store), self.accept_gaps);
            gaps = Some(spinning("waiting for the latest decisions", answered).await?);
        }
        let backup = backup::Backup::begin(&store, self.of.owner(&charter), &folder).await?;
        let bar = progress_bar().with_message("copying");
        bar.set_length(backup.bytes());
        let copied = backup.checking(OWN_CHECK).finish(move |bytes| bar.inc(bytes)).await?;
        if let Some(gaps) = gaps {
            gaps.accept_gaps().await?;
        }
        self.of.print("Saved", &copied)
    }
}

impl Restore {
    pub async fn run(self) -> anyhow::Result<()> {
        let folder = absolute(&self.folder)?;
        let (store, charter) = self.to.open()?;
        let restore = backup::Restore::begin(&store, self.to.owner(&charter), &folder, self.snapshot).await?;
        let bar = progress_bar().with_message("copying");
        bar.set_length(restore.bytes());
        let copied = restore.checking(OWN_CHECK).finish(move |bytes| bar.inc(bytes)).await?;
        self.to.print("Restored", &copied)
    }
}

/// The formats that the store itself does not know.
const OWN_CHECK: backup::OwnCheck = |name, bytes| {
    updates::is_intact(name, bytes).or_else(|| bundle::entries::is_unreadable(name, bytes).then_some(false))
};

impl MembersStore {
    /// Opens it as the member's nodes do, which moves to the folder of their configuration.
    fn open(&self) -> anyhow::Result<(Store, Arc<Charter>)> {
        let mut members = Vec::new();
        for file in node_files(&absolute(&self.dir)?)? {
            let config = enter_node(&file)?;
            let Some(store) = config.role.store() else { continue };
            let (charter, identity) = config.identity.load()?;
            let member = charter.name(identity.peer().member);
            if member == self.member {
                return Ok((Store::open(store)?, charter));
            }
            members.push(member.to_owned());
        }
        members.sort();
        members.dedup();
        let others =
            if members.is_empty() { String::new() } else { format!(", only of {}", members.join(", ")) };
        anyhow::bail!("{} has no configuration of a node of {}{others}", self.dir.display(), self.member)
    }

    fn owner(&self, charter: &Charter) -> Owner {
        Owner { member: self.member.clone(), consortium: Some(charter.consortium()) }
    }

    fn print(&self, verb: &str, it: &Copied) -> anyhow::Result<()> {
        let Copied { snapshot, objects, copied, copied_bytes } = *it;
        let size = DecimalBytes(copied_bytes);
        let words = format!(
            "{verb} snapshot {snapshot}. Of its {objects} objects, {copied} needed copying ({size})."
        );
        common::print(self.json, it, words)
    }
}

/// Reaches the ledger as a gateway or a coordinator in this folder does, or else as the operator.
fn operator(dir: &Path, store: &Store) -> anyhow::Result<Operator> {
    for file in node_files(dir)? {
        let config = enter_node(&file)?;
        if let Some(ledger) = config.role.ledger() {
            let (charter, identity) = config.identity.load()?;
            let ledger = Ledger::connect(ledger, &identity)?.patient(LEDGER_PATIENCE);
            return Ok(Operator::over(charter, ledger, store.clone()));
        }
    }
    let lacks = || format!("{} has no gateway's, coordinator's or operator's configuration", dir.display());
    Operator::new(&OperatorConfig::in_folder(dir).with_context(lacks)?)
}

fn node_files(dir: &Path) -> anyhow::Result<Vec<PathBuf>> {
    if let Some(trial) = LocalCluster::find(dir)? {
        return Ok(trial.nodes.iter().map(|node| node.config.clone()).collect());
    }
    let entries = dir.read_dir().with_context(|| format!("cannot read {}", dir.display()))?;
    let is_a_nodes = |file: &PathBuf| {
        file.extension().is_some_and(|it| it == "toml") && config::read::<NodeConfig>(file).is_ok()
    };
    let mut files: Vec<_> = entries.flatten().map(|entry| entry.path()).filter(is_a_nodes).collect();
    files.sort();
    Ok(files)
}
