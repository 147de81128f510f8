//! A node reads its certificates again each second, so they rotate without a restart. Open
//! connections carry on, and new ones show the new certificate.

use std::{convert::Infallible, path::Path, sync::Arc, time::Duration};

use anyhow::ensure;

use crate::{
    Node, blocking,
    config::NodeConfig,
    identity::{Credentials, Key, tls::Certified},
};

const EVERY: Duration = Duration::from_secs(1);

impl Node {
    pub async fn renew_certificates(self: Arc<Self>, config: NodeConfig) -> Infallible {
        let (config, mut complaint) = (Arc::new(config), None);
        loop {
            tokio::time::sleep(EVERY).await;
            let (node, config) = (self.clone(), config.clone());
            let failure = blocking(move || node.renew(&config)).await.err().map(|error| format!("{error:#}"));
            if let Some(error) = failure.as_ref().filter(|_| failure != complaint) {
                tracing::warn!(error, "keeping the old certificate");
            }
            complaint = failure;
        }
    }

    fn renew(&self, config: &NodeConfig) -> anyhow::Result<()> {
        let own = adopt(&self.identity.key, &config.identity.certificate, &config.identity.key, |renewed| {
            let peer = self.identity.recognise(renewed.chain())?;
            ensure!(peer == self.identity.peer(), "the new one is for {}", self.identity.describe(peer));
            Ok(renewed.check_signer(&self.charter.members[peer.member.index()])?)
        });
        if let (Some(key), Some(files)) = (&self.https, config.role.https()) {
            adopt(key, &files.certificate, &files.key, |renewed| {
                ensure!(!renewed.expiry.has_passed(), "the new one for HTTPS has expired");
                Ok(())
            })?;
        }
        own
    }
}

fn adopt(
    key: &Key,
    certificate_file: &Path,
    key_file: &Path,
    check: impl FnOnce(&Certified) -> anyhow::Result<()>,
) -> anyhow::Result<()> {
    let credentials = Credentials::read(certificate_file, key_file)?;
    if key.current().is_from(&credentials) {
        return Ok(());
    }
    let found = Certified::new(&credentials)?;
    if found.chain() != key.current().chain() {
        check(&found)?;
        tracing::info!(expires = %found.expiry, "took up a new certificate");
        key.replace(found);
    }
    Ok(())
}
