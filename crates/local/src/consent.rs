//! One person holds all of a trial's data, so its trainers consent to everything.

use charter::Role;
use cluster::config::{self, Consent, NodeConfig, RoleConfig};

use crate::{LocalCluster, LocalNode, found::write_toml};

impl LocalCluster {
    /// Gives that consent in a folder that release 4.0 made, where no trainer has a word on it. In any other, a trainer
    /// without one has had it deleted on purpose.
    pub(crate) fn consent_if_never_asked(&self) -> anyhow::Result<()> {
        let with_consent = |node: &LocalNode| {
            // If the file is broken, the node says so as it starts.
            let mut config = config::read::<NodeConfig>(&node.config).ok()?;
            let RoleConfig::Trainer(trainer) = &mut config.role else { return None };
            trainer.consent.replace(Consent::FULL).is_none().then(|| (node.config.clone(), config))
        };
        let trainers = self.nodes.iter().filter(|node| node.role == Role::Trainer);
        let configs: Option<Vec<_>> = trainers.map(with_consent).collect();
        configs.iter().flatten().try_for_each(|(file, config)| write_toml(file, config))
    }
}
