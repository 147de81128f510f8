//! `tribunal-lab strike`.

use std::{
    collections::BTreeSet,
    path::PathBuf,
    time::{Duration, SystemTime},
};

use anyhow::{Result, ensure};
use charter::Role;
use clap::{Args, ValueEnum};
use futures::future::try_join_all;
use lab::campaign::{
    self, Fault, Ground, Span,
    disk::{self, Damage},
};
use local::LocalNode;
use rand::SeedableRng;
use rand_chacha::ChaCha8Rng;
use serde_json::{Value, json};

#[derive(Args)]
pub struct Strike {
    /// The folder of a cluster that `tribunal up --detach` started on this machine
    #[arg(long)]
    dir: PathBuf,
    kind: Kind,
    /// How long the fault lasts, or how long the random faults go on
    seconds: f64,
    /// Strike the nodes that have one of these in their names [default: all]
    nodes: Vec<String>,
    /// Fixes the random faults
    #[arg(long, default_value_t = 0)]
    seed: u64,
}

#[derive(Clone, Copy, ValueEnum)]
enum Kind {
    Pause,
    /// Let it run for 10 ms in every 100
    Slow,
    Terminate,
    Kill,
    /// Kill, and start again on an empty disk
    Wipe,
    /// Kill, and start again on the disk as it was at the first strike
    OldDisk,
    /// Kill, and start again with a bit flipped in every file
    Corrupt,
    /// About one fault a second, of these kinds but `slow`, and outages of a store
    Random,
}

impl Strike {
    /// Prints one line of the audit's fault log as each fault ends.
    pub async fn run(self) -> Result<()> {
        let ground = Ground::open(&self.dir)?;
        let is_named = |node: &&LocalNode| self.nodes.iter().any(|part| node.name.contains(part));
        let nodes: Vec<_> =
            ground.nodes.iter().filter(|it| self.nodes.is_empty() || is_named(it)).cloned().collect();
        ensure!(!nodes.is_empty(), "no node is called {}; see cluster.json", self.nodes.join(" or "));
        let mut disks = ground.nodes.iter().map(|node| &node.data_dir);
        disks
            .try_for_each(|it| if it.with_extension("old").exists() { Ok(()) } else { disk::snapshot(it) })?;

        try_join_all(self.plan(&ground, nodes)?.iter().map(async |strike| {
            tokio::time::sleep(strike.at).await;
            eprintln!("{strike}");
            let span = ground.suffer(strike).await?;
            println!("{}", log_line(strike, &span, &ground.nodes));
            anyhow::Ok(())
        }))
        .await
        .map(drop)
    }

    fn plan(&self, ground: &Ground, nodes: Vec<LocalNode>) -> Result<Vec<campaign::Strike>> {
        let lasts = Duration::try_from_secs_f64(self.seconds)?;
        let fault = match self.kind {
            Kind::Pause => Fault::Pause,
            Kind::Slow => Fault::Slow,
            Kind::Terminate => Fault::Terminate,
            Kind::Kill => Fault::Kill(None),
            Kind::Wipe => Fault::Kill(Some(Damage::Wiped)),
            Kind::OldDisk => Fault::Kill(Some(Damage::Old)),
            Kind::Corrupt => Fault::Kill(Some(Damage::Corrupt)),
            Kind::Random => {
                let mut strikes = campaign::draw(&mut ChaCha8Rng::seed_from_u64(self.seed), &nodes, lasts);
                strikes.retain(|strike| match (strike.fault, strike.nodes.first()) {
                    (_, None) | (Fault::Network { .. }, _) => false,
                    (fault, Some(node)) => fault != Fault::StoreOutage || ground.has_folder(&node.member),
                });
                return Ok(strikes);
            }
        };
        Ok(vec![campaign::Strike { at: Duration::ZERO, lasts, fault, nodes }])
    }
}

fn log_line(strike: &campaign::Strike, span: &Span, all: &[LocalNode]) -> Value {
    let micros =
        |time: SystemTime| time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_micros() as u64;
    let is_struck = |node: &LocalNode| strike.nodes.iter().any(|struck| struck.name == node.name);
    let role = |node: &LocalNode| format!("{}-{}", node.member, node.role);
    let still_answers = matches!(strike.fault, Fault::StoreOutage | Fault::Slow);
    let spared = all.iter().filter(|node| still_answers || !is_struck(node));
    let silenced = &all.iter().map(role).collect::<BTreeSet<_>>() - &spared.map(role).collect();
    let gateways = all.iter().filter(|node| node.role == Role::Gateway).enumerate();
    let loses_disks = matches!(strike.fault, Fault::Kill(Some(_)));
    let bank = all.iter().find(|node| node.role == Role::Gateway).map(|node| &node.member);
    let is_mirror = |node: &LocalNode| node.role == Role::Embedder && Some(&node.member) == bank;
    json!({
        "kind": format!("{:?}", strike.fault),
        "from_us": micros(span.from),
        "to_us": micros(span.to),
        "lifted_us": (strike.fault == Fault::Pause).then(|| micros(SystemTime::now())),
        "silenced": silenced,
        "gateways": gateways.filter(|(_, node)| is_struck(node)).map(|(at, _)| at).collect::<Vec<_>>(),
        "lost_disks": loses_disks,
        "lost_mirrors": loses_disks && strike.nodes.iter().any(is_mirror),
    })
}
