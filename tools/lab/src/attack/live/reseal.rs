//! Sealing embeddings that no file could give. The attacker puts a seal of its own making in its
//! store, and hands that to the bank. Its unchanged trainer then signs for it, and its embedder serves it.

use anyhow::{Context, Result, bail};
use charter::{Digest, RunId, Secret};
use cluster::{
    config::{self, NodeConfig, RoleConfig},
    store::Store,
    wire,
};
use commit::Job;
use data::Roster;
use member::SealIndex;
use model::seal::Sealing;
use tokio::{runtime::Handle, task::block_in_place};

use super::Rig;
use crate::{attack::Seal, proxy::Message};

/// Publishes the next version, with this in place of its member's honest seal.
pub async fn refresh(rig: &Rig, seal: Seal) -> Result<()> {
    let attacker = seal.member;
    let trainer = rig.cluster.node(&format!("{}-trainer-0", rig.scene.charter.name(attacker)))?;
    let RoleConfig::Trainer(config) = config::read::<NodeConfig>(&trainer.config)?.role else {
        bail!("{} is no trainer", trainer.name)
    };
    let forger = Forger {
        store: Store::open(&config.store)?,
        run: rig.operator.status().await?.training.run.context("nothing is trained yet")?.next(),
        roster: rig.operator.roster().await?,
        seal,
    };
    rig.trainers[attacker.index()].meddle(move |message| match message {
        // If this fails the bank gets no seal, and halts the run.
        Message::Sealed(honest) => {
            let forged = block_in_place(|| Handle::current().block_on(forger.replace(&honest)));
            forged.into_iter().map(Message::Sealed).collect()
        }
        other => vec![other],
    });
    rig.run(Job::Refresh).await
}

struct Forger {
    store: Store,
    run: RunId,
    /// A refresh keeps the served one, since the bank's customers are the same.
    roster: Roster,
    seal: Seal,
}

impl Forger {
    async fn replace(&self, honest: &wire::SealReply) -> Result<wire::SealReply> {
        let folder = SealIndex::folder(self.run);
        let honest: SealIndex =
            wire::document(&self.store.load(&folder, wire::digest(&honest.index)?).await?)?;
        let sealing = Sealing::new(honest.contents, self.seal.member, self.seal.sheet.width);
        let (pages, crown) =
            sealing.seal(&Secret::new([0; 32]), self.roster.fingerprints(), &self.seal.sheet.bytes);
        let shards = vec![self.store.save(&folder, pages.into()).await?];
        let index = wire::json(&SealIndex { root: Digest::of(&crown), shards, ..honest });
        Ok(wire::SealReply {
            index: wire::bytes(self.store.save(&folder, index).await?),
            crown: crown.into(),
            records: self.seal.records().into_bytes().into(),
        })
    }
}
