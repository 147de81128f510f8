//! `backup` and `restore`.

use std::{
    collections::BTreeSet,
    path::{Path, PathBuf, absolute},
    sync::Arc,
    time::Duration,
};

use anyhow::Context;
use charter::{Charter, Revision};
use clap::Args;
use cluster::{
    config::{self, NodeConfig, OperatorConfig},
    identity::Identity,
    ledger::{Ledger, LedgerConfig},
    store::{
        Store,
        backup::{self, Copied, Owner, Retention},
    },
};
use control::operator::Operator;
use decisions::{Stream, Vouchers, Witnessed};
use indicatif::DecimalBytes;
use local::LocalCluster;
use updates::Loss;

use super::answered;
use crate::{
    common::{self, enter_node},
    runs::progress::{progress_bar, spinning},
};

/// A call to the ledger also has to connect.
const LEDGER_PATIENCE: Duration = Duration::from_secs(3);

#[derive(Args)]
struct MembersStore {
    /// The folder that `up` made, or one that holds the configuration of one of the member's nodes. For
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
    /// At the bank, if you let old decisions expire: the first day that is kept, as 2027-01-31
    #[arg(long, value_name = "DAY")]
    since: Option<decisions::Day>,
    /// Take the store as it is, although objects have gone or changed. Later backups into this folder then go by that
    #[arg(long)]
    accept_losses: bool,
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
        let remembered = super::mounted::require(&self.of.member, node_files(&dir)?).await?;
        let (store, charter, identity) = self.of.open()?;
        // The wait below may write to the log, which would move the store's pointer to it.
        store.require_its_log().await?;
        let (mut heard, mut served) = (None, Revision(0));
        if self.of.member == charter.label_holder {
            let answered = answered::wait(&store, operator(&dir, &store), self.accept_gaps);
            let answered = spinning("waiting for the latest decisions", answered);
            let (answered, announced) = tokio::join!(answered, announced_revision(&dir));
            // A backup goes on without the ledger.
            (heard, served) = (Some(answered?), announced.map_or(remembered, |it| it.max(remembered)));
        }
        let (gaps, witnessed) = heard.unzip();
        // This comes first, since a journal may put the batches back after the backup has chosen its objects.
        let key = &charter.members[identity.peer().member.index()].public_key;
        let loss =
            spinning("reading the log of updates", updates::tables::open_loss(&store, &self.of.member, key))
                .await;
        let mut backup = backup::Backup::begin(&store, self.of.owner(&charter), &folder).await?;
        if let Some(witnessed) = witnessed {
            let witnessed = Witnessed { identity: Some(identity), ..witnessed };
            let strangers = witnessed.strangers(&store, &backup.names()).await?;
            backup = backup.disowning(strangers.into_iter().map(String::from).collect());
        }
        let bar = progress_bar().with_message("copying");
        bar.set_length(backup.bytes());
        let retention = Retention {
            since: self.since.map(|day| day.to_string()),
            past_versions: charter.keep_versions,
            read_entries: bundle::entries::links,
            served,
        };
        let copied = backup
            .keeping(retention)
            .accepting_losses(self.accept_losses)
            .checking(OWN_CHECK)
            .reading_packs(updates::batches_in_pack)
            .finish(move |bytes| bar.inc(bytes))
            .await?;
        if let Some(gaps) = gaps {
            gaps.accept_gaps().await?;
        }
        if !self.accept_losses
            && let Some(Loss { first, last }) =
                loss.context("the snapshot is saved, but its log of updates is unchecked")?
        {
            anyhow::bail!(
                "snapshot {} is saved, but the store has lost the updates at positions {first} to {last}. Keep your \
                 other backups, and restore one that has them. Or start the embedders, which put back what their \
                 journals have, and run `tribunal repair lost-updates` for the rest",
                copied.snapshot
            );
        }
        self.of.print("Saved", &copied)
    }
}

impl Restore {
    pub async fn run(self) -> anyhow::Result<()> {
        let (folder, dir) = (absolute(&self.folder)?, absolute(&self.to.dir)?);
        let (store, charter, identity) = self.to.open()?;
        let restore = backup::Restore::begin(&store, self.to.owner(&charter), &folder, self.snapshot).await?;
        let bar = progress_bar().with_message("copying");
        bar.set_length(restore.bytes());
        let disowned = restore.disowned().iter().filter_map(|name| name.parse().ok()).collect();
        let streams = &decisions::streams_among(&restore.names()) - &disowned;
        let restore = restore.checking(OWN_CHECK).reading_packs(updates::batches_in_pack);
        let mut copied = restore.finish(move |bytes| bar.inc(bytes)).await;
        if self.to.member == charter.label_holder {
            // A restore that fails for a damaged file has put the others back.
            let taken_in = take_in(&dir, &store, identity, &streams).await;
            copied = copied.and_then(|copied| taken_in.map(|()| copied));
        }
        self.to.print("Restored", &copied?)
    }
}

/// These streams were the log's when the snapshot was made. The ledger and the keys that said so may be gone.
async fn take_in(
    dir: &Path,
    store: &Store,
    judge: Identity,
    streams: &BTreeSet<Stream>,
) -> anyhow::Result<()> {
    let mut vouchers = Vouchers::new(store.clone(), judge);
    let lacking = streams - &vouchers.streams(None).await?;
    if lacking.is_empty() {
        return Ok(());
    }
    match ledgers_client(dir) {
        Ok((_, _, signer)) => Vouchers::new(store.clone(), signer).take_in(&lacking).await,
        Err(error) if vouchers.show_an_adoption().await? => Err(error.context(format!(
            "the snapshot is restored, but {} of its streams of decisions need a signature; restore it again with \
             another --dir",
            lacking.len()
        ))),
        // The gateways have yet to adopt the log, with all that it then has.
        Err(_) => Ok(()),
    }
}

/// The formats that the store itself does not know.
const OWN_CHECK: backup::OwnCheck = |name, bytes| {
    updates::is_intact(name, bytes)
        .or_else(|| member::is_intact_volume(name, bytes).then_some(true))
        .or_else(|| bundle::entries::is_unreadable(name, bytes).then_some(false))
};

impl MembersStore {
    /// Opens it as the member's nodes do, which moves to the folder of their configuration.
    fn open(&self) -> anyhow::Result<(Store, Arc<Charter>, Identity)> {
        let (mut members, dir) = (Vec::new(), absolute(&self.dir)?);
        for file in node_files(&dir)? {
            let config = enter_node(&file)?;
            let Some(store) = config.role.store() else { continue };
            let (charter, identity) = config.identity.load()?;
            let member = charter.name(identity.peer().member);
            if member == self.member {
                return Ok((Store::open(store)?, charter, identity));
            }
            members.push(member.to_owned());
        }
        if dir.join("operator.toml").exists() {
            let config = OperatorConfig::in_folder(&dir)?;
            let (charter, identity) = config.identity.load()?;
            if charter.label_holder == self.member {
                return Ok((Store::open(&config.store)?, charter, identity));
            }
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

fn operator(dir: &Path, store: &Store) -> anyhow::Result<Operator> {
    let (ledger, charter, identity) = ledgers_client(dir)?;
    Ok(Operator::over(charter, Ledger::connect(&ledger, &identity)?.patient(LEDGER_PATIENCE), store.clone()))
}

async fn announced_revision(dir: &Path) -> anyhow::Result<Revision> {
    let (ledger, _, identity) = ledgers_client(dir)?;
    let ledger = Ledger::connect(&ledger, &identity)?.patient(LEDGER_PATIENCE);
    Ok(control::ledger::keys::overlay(&ledger).await?.0.revision)
}

/// A gateway or a coordinator in this folder, or else the operator.
fn ledgers_client(dir: &Path) -> anyhow::Result<(LedgerConfig, Arc<Charter>, Identity)> {
    for file in node_files(dir)? {
        let config = enter_node(&file)?;
        if let Some(ledger) = config.role.ledger() {
            let (charter, identity) = config.identity.load()?;
            return Ok((ledger.clone(), charter, identity));
        }
    }
    let lacks = || format!("{} has no gateway's, coordinator's or operator's configuration", dir.display());
    let config = OperatorConfig::in_folder(dir).with_context(lacks)?;
    let (charter, identity) = config.identity.load()?;
    Ok((config.ledger, charter, identity))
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
