//! One person holds all of a trial's data, so its trainers consent to everything.

use cluster::config::{self, Consent, NodeConfig, RoleConfig};

use crate::{LocalNode, found::write_toml};

impl LocalNode {
    /// A folder that release 4.0 made has no word on consent. Any that a user has written is left alone.
    pub(crate) fn consent_unless_stated(&self) -> anyhow::Result<()> {
        // If the file is broken, the node says so as it starts.
        let Ok(mut config) = config::read::<NodeConfig>(&self.config) else { return Ok(()) };
        match &mut config.role {
            RoleConfig::Trainer(trainer) if trainer.consent.is_none() => {
                trainer.consent = Some(Consent::FULL)
            }
            _ => return Ok(()),
        }
        write_toml(&self.config, &config)
    }
}
