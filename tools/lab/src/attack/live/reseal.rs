//! Sealing embeddings that no file could give. The attacker sends them in place of its trainer's, and
//! signs the version itself, since its unchanged trainer would not.

use anyhow::{Context, Result};
use cluster::{
    config::{self, NodeConfig},
    wire,
};
use commit::Job;

use super::Rig;
use crate::{attack::Seal, proxy::Message};

/// Publishes the next version, with this in place of its member's honest seal.
pub async fn refresh(rig: &Rig, seal: Seal) -> Result<()> {
    let trainer = rig.cluster.node(&format!("{}-trainer-0", rig.scene.charter.name(seal.member)))?;
    let config: NodeConfig = config::read(&trainer.config)?;
    let secret = config::read_secret(config.role.secret().context("a trainer has a secret")?)?;

    let attacker = &rig.trainers[seal.member.index()];
    attacker.meddle(move |message| match message {
        Message::Sealed(honest) => vec![Message::Sealed(wire::SealReply {
            embeddings: seal.sheet.bytes.clone().into(),
            records: seal.records().into_bytes().into(),
            ..honest
        })],
        other => vec![other],
    });
    attacker.sign_anything(secret);
    rig.run(Job::Refresh).await
}
