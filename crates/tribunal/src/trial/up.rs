//! `tribunal up`.

use std::{path::PathBuf, time::Duration};

use charter::Epsilon;
use clap::Args;
use cluster::config::{self, Limits};
use local::{Lifetime, LocalCluster, Settings};

#[derive(Args)]
pub struct Up {
    /// Where to keep the cluster's keys, configuration, stores and logs
    #[arg(long)]
    dir: PathBuf,
    /// A folder with one <member>.parquet or <member>.csv for each member
    #[arg(long)]
    data: PathBuf,
    /// Nodes of each role
    #[arg(long, default_value_t = 2)]
    replicas: usize,
    /// Workers for each member, which share the work of its trainer
    #[arg(long, value_name = "W", default_value_t = 0)]
    workers: usize,
    /// With 2, spread the bank over two sites, with an embedder and etcd and S3 servers on a third
    #[arg(long, value_name = "S", default_value_t = 1, value_parser = clap::value_parser!(u8).range(1..=2))]
    sites: u8,
    /// Decline above this probability of default [default: 0.12]
    #[arg(long, value_name = "P")]
    cutoff: Option<f64>,
    /// Label privacy: smaller hides more, and needs more rows [default: 1]
    #[arg(long, value_name = "E|off")]
    label_epsilon: Option<Epsilon>,
    // A seed gives the same digests on every run, which has no gain to measure. There is none by default, since anyone
    // who knows it can undo the noise. Give one only in tests and trials. See `journal/label-coins.md`.
    /// Derive the charter's seed and the members' secrets from this, to repeat a model exactly. Neither labels nor columns are then private
    #[arg(long)]
    seed: Option<u64>,
    /// Amend the charter, as in --set learning.commit_steps=1
    #[arg(long, value_name = "FIELD=VALUE")]
    set: Vec<String>,
    /// How long a request may wait at a gateway before it is refused
    #[arg(long, default_value_t = Limits::default().deadline_ms)]
    deadline_ms: u64,

    /// Use etcd, as this file describes, instead of the embedded ledger
    #[arg(long, value_name = "FILE")]
    ledger: Option<PathBuf>,
    /// Use S3, as this file describes, instead of folders
    #[arg(long, value_name = "FILE")]
    store: Option<PathBuf>,
    // This keeps tokens and answers private on the wire. Its cost was not measured by itself. It is off by default,
    // since a trial listens on loopback and its clients would need the bank's certificate. Turn it on to try clients
    // as they will run in production. See `journal/failover.md` for what handshakes cost.
    /// Have the gateways serve HTTPS
    #[arg(long)]
    tls: bool,
    /// Start nothing, and write a folder to copy to the machines that this file lists
    #[arg(long, value_name = "FILE", conflicts_with_all = ["replicas", "workers", "sites", "store", "detach"])]
    machines: Option<PathBuf>,
    /// Return once every node is ready, and leave them running
    #[arg(long)]
    detach: bool,
}

impl Up {
    pub async fn run(self) -> anyhow::Result<()> {
        let mut amendments = self.set;
        amendments.extend(self.cutoff.map(|cutoff| format!("cutoff = {cutoff:?}")));
        amendments.extend(self.label_epsilon.map(|epsilon| format!("privacy.label_epsilon = \"{epsilon}\"")));
        let settings = Settings {
            dir: self.dir,
            data: self.data,
            program: std::env::current_exe()?,
            replicas: self.replicas,
            workers: self.workers,
            seed: self.seed,
            amendments,
            limits: Limits { deadline_ms: self.deadline_ms, ..Limits::default() },
            ledger: self.ledger.as_deref().map(config::read).transpose()?,
            store: self.store.as_deref().map(config::read).transpose()?,
            tls: self.tls,
            two_sites: self.sites == 2,
        };
        if let Some(machines) = &self.machines {
            let dir = LocalCluster::spread(&settings, &config::read(machines)?)?.dir;
            eprintln!(
                "Copy {0} to each machine, and there run: tribunal start --dir {0} --host HOST",
                dir.display()
            );
            return Ok(());
        }
        let lifetime = if self.detach { Lifetime::Detached } else { Lifetime::Tethered };
        let mut cluster = LocalCluster::up(&settings, lifetime).await?;
        eprintln!(
            "{} nodes are ready, with gateways at {}.",
            cluster.nodes.len(),
            cluster.gateways.join(" and ")
        );
        eprintln!(
            "The console is at {}, and its token in {}.",
            cluster.console(),
            settings.dir.join("cluster.json").display()
        );
        eprintln!("Next: tribunal train --dir {}", settings.dir.display());
        if self.detach {
            return Ok(());
        }

        let interruption = crate::interruption()?;
        eprintln!("Ctrl-C stops them.");
        // An amendment replaces this process's nodes by others, and may change which there are.
        let current = || LocalCluster::open(&settings.dir);
        let any_runs = || current().is_ok_and(|it| it.is_running());
        let all_gone = async {
            while cluster.reap() > 0 || any_runs() {
                tokio::time::sleep(Duration::from_millis(200)).await;
            }
        };
        tokio::select! {
            () = interruption => {
                cluster.nodes = current().map_or_else(|_| cluster.nodes.clone(), |it| it.nodes);
                cluster.down()
            }
            () = all_gone => Ok(()),
        }
    }
}
