//! `backup` and `restore`.

use std::path::{Path, PathBuf, absolute};

use anyhow::Context;
use clap::Args;
use cluster::{
    config::{self, NodeConfig},
    store::{
        Store,
        backup::{self, Copied},
    },
};
use indicatif::DecimalBytes;
use local::LocalCluster;

use crate::{
    common::{self, enter_node},
    runs::progress::progress_bar,
};

#[derive(Args)]
struct MembersStore {
    /// The folder that `up` made, or one that holds the configuration of one of the member's nodes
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
        let folder = absolute(&self.out)?;
        super::mounted::require(&self.of.member, node_files(&absolute(&self.of.dir)?)?).await?;
        let backup = backup::Backup::begin(&self.of.open()?, &self.of.member, &folder).await?;
        let bar = progress_bar().with_message("copying");
        bar.set_length(backup.bytes());
        let copied = backup.checking(updates::is_intact).finish(move |bytes| bar.inc(bytes)).await?;
        self.of.print("Saved", &copied)
    }
}

impl Restore {
    pub async fn run(self) -> anyhow::Result<()> {
        let folder = absolute(&self.folder)?;
        let restore =
            backup::Restore::begin(&self.to.open()?, &self.to.member, &folder, self.snapshot).await?;
        let bar = progress_bar().with_message("copying");
        bar.set_length(restore.bytes());
        let copied = restore.checking(updates::is_intact).finish(move |bytes| bar.inc(bytes)).await?;
        self.to.print("Restored", &copied)
    }
}

impl MembersStore {
    /// Opens it as the member's nodes do, which moves to the folder of their configuration.
    fn open(&self) -> anyhow::Result<Store> {
        let mut members = Vec::new();
        for file in node_files(&absolute(&self.dir)?)? {
            let config = enter_node(&file)?;
            let Some(store) = config.role.store() else { continue };
            let identity = config.identity.load()?.1;
            let member = identity.charter().name(identity.peer().member);
            if member == self.member {
                return Ok(Store::open(store)?);
            }
            members.push(member.to_owned());
        }
        members.sort();
        members.dedup();
        let others =
            if members.is_empty() { String::new() } else { format!(", only of {}", members.join(", ")) };
        anyhow::bail!("{} has no configuration of a node of {}{others}", self.dir.display(), self.member)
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
