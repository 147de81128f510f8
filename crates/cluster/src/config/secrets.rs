//! The private files that a configuration points to: keys, tokens and a member's secret.

use std::{
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Context;
use charter::{Charter, Secret};
use serde::{Deserialize, Serialize};

use super::read_private;
use crate::{
    files,
    identity::{CharterFile, Credentials, Identity, Key},
};

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct IdentityConfig {
    /// Its signatures lie beside it. Changes to it take effect at the next start.
    pub charter: PathBuf,
    /// Changes to this and the key take effect within a second.
    pub certificate: PathBuf,
    pub key: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct HttpsConfig {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Tokens {
    pub tokens: Vec<Token>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Token {
    pub token: String,
    /// Whether its holder may see each panel's risk, and get receipts.
    #[serde(default)]
    pub explain: bool,
}

/// One member's secret, as a file.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct SecretFile {
    pub secret: Secret,
}

impl IdentityConfig {
    pub fn load(&self) -> anyhow::Result<(Arc<Charter>, Identity)> {
        let charter = Arc::new(CharterFile::read(&self.charter)?.signed()?);
        let identity = Identity::new(charter.clone(), &self.credentials()?)
            .and_then(|identity| identity.check_signer().map(|()| identity))
            .with_context(|| format!("cannot use {}", self.certificate.display()))?;
        Ok((charter, identity))
    }

    pub(crate) fn credentials(&self) -> anyhow::Result<Credentials> {
        credentials(&self.certificate, &self.key)
    }
}

impl Tokens {
    pub fn read(file: &Path) -> anyhow::Result<Vec<Token>> {
        let Self { tokens } = read_private(file)?;
        let long_enough = tokens.iter().all(|entry| entry.token.len() >= 16);
        anyhow::ensure!(long_enough, "every token in {} must have at least 16 characters", file.display());
        Ok(tokens)
    }
}

impl HttpsConfig {
    pub fn load(&self) -> anyhow::Result<Key> {
        Key::new(&self.credentials()?).with_context(|| {
            format!("cannot serve {} with {}", self.certificate.display(), self.key.display())
        })
    }

    pub(crate) fn credentials(&self) -> anyhow::Result<Credentials> {
        credentials(&self.certificate, &self.key)
    }
}

fn credentials(certificate: &Path, key: &Path) -> anyhow::Result<Credentials> {
    Ok(Credentials { certificate_pem: files::read(certificate)?, key_pem: files::read(key)? })
}
