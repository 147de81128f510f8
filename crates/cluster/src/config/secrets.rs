//! The private files that a configuration points to: keys and tokens.

use std::{
    fmt,
    path::{Path, PathBuf},
    sync::Arc,
};

use anyhow::Context;
use charter::Charter;
use serde::{Deserialize, Serialize};

use crate::{
    files::read_private_toml,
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

/// The sound entries of a file of tokens, and what is wrong with each of the others.
#[derive(Default)]
pub struct SiftedTokens {
    pub sound: Vec<Token>,
    pub faults: Vec<String>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Token {
    /// Who holds it. The decision log records this with every answer. While one token replaces another,
    /// the two may share a name.
    pub name: String,
    pub token: String,
    #[serde(default = "only_scoring")]
    pub permissions: Vec<Permission>,
    /// Multiplies the rates in `docs/quotas.md`. Tokens that share a name share a quota.
    pub quota_factor: Option<f64>,
}

const MAX_TOKEN_NAME_BYTES: usize = 64;
/// The name under which a gateway counts all clients that have no valid token.
pub const NO_TOKEN: &str = "(none)";
/// The name of the token that our own commands use. What is asked with a token whose name begins so is
/// logged like any answer, but is not counted as an application.
pub const OPERATOR_TOKEN: &str = "operator";

/// What the holder of a token may ask of a gateway. None implies another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Permission {
    /// Get answers, by any protocol.
    Score,
    /// See the panels and drivers behind an answer.
    Explain,
    /// Get receipts, which hold every member's embedding of the customer.
    Receipts,
    /// Read the reports on held-out customers.
    Reports,
    /// See the console's overview: health, traffic, training and the reports' headlines.
    Overview,
    /// Name a cut-off within the charter's `policy.cutoff_range`.
    Cutoff,
    /// Hand in updates. It is a member's embedders that ask for this one, and they have their own file of tokens.
    Update,
}

impl Permission {
    /// All that mean something to a gateway.
    pub const ALL: [Self; 6] =
        [Self::Score, Self::Explain, Self::Receipts, Self::Reports, Self::Overview, Self::Cutoff];
}

impl fmt::Display for Permission {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        self.serialize(f)
    }
}

fn only_scoring() -> Vec<Permission> {
    vec![Permission::Score]
}

impl IdentityConfig {
    pub fn load(&self) -> anyhow::Result<(Arc<Charter>, Identity)> {
        self.load_under(CharterFile::read(&self.charter)?)
    }

    pub(crate) fn load_under(&self, charter: CharterFile) -> anyhow::Result<(Arc<Charter>, Identity)> {
        let charter = Arc::new(charter.signed()?);
        let identity = Identity::new(charter.clone(), &Credentials::read(&self.certificate, &self.key)?)
            .and_then(|identity| identity.check_signer().map(|()| identity))
            .with_context(|| format!("cannot use {}", self.certificate.display()))?;
        Ok((charter, identity))
    }
}

impl Tokens {
    /// Fails unless every entry is sound, so it suits only what checks or rewrites the file. Whatever uses a token
    /// [sifts](Self::sift) it. An empty file has no tokens.
    pub fn read(file: &Path) -> anyhow::Result<Vec<Token>> {
        let SiftedTokens { sound, faults } = Self::sift(file)?;
        faults.into_iter().next().map_or(Ok(sound), |fault| Err(anyhow::anyhow!(fault)))
    }

    /// Judges each entry by itself, so that a mistake in one neither keeps another alive nor takes it away.
    pub fn sift(file: &Path) -> anyhow::Result<SiftedTokens> {
        #[derive(Deserialize)]
        #[serde(deny_unknown_fields)]
        struct Entries {
            #[serde(default)]
            tokens: Vec<toml::Table>,
        }
        let Entries { tokens: entries } = read_private_toml(file)?;
        let mut sifted = SiftedTokens::default();
        for (at, entry) in entries.iter().enumerate() {
            // Two entries for one token may grant different things, so neither is believed.
            let copies = entries.iter().filter(|other| other.get("token") == entry.get("token")).count();
            let checked = match entry.clone().try_into::<Token>() {
                Err(error) => Err(format!("is not valid: {}", error.message())),
                Ok(_) if copies > 1 => Err("is repeated; give each holder a token of its own".into()),
                Ok(token) => token.check(&sifted.sound).map(|()| token).map_err(|error| error.to_string()),
            };
            match checked {
                Ok(token) => sifted.sound.push(token),
                Err(fault) => {
                    sifted.faults.push(format!("token number {} in {} {fault}", at + 1, file.display()));
                }
            }
        }
        Ok(sifted)
    }
}

impl Token {
    fn check(&self, earlier: &[Self]) -> anyhow::Result<()> {
        let Self { name, token, quota_factor, .. } = self;
        anyhow::ensure!(token.len() >= 16, "must have at least 16 characters");
        anyhow::ensure!(
            (1..=MAX_TOKEN_NAME_BYTES).contains(&name.len()) && !name.contains(token),
            "needs a `name` of 1 to {MAX_TOKEN_NAME_BYTES} bytes, which must not hold the token"
        );
        anyhow::ensure!(name != NO_TOKEN, "needs another `name`, since {NO_TOKEN} is reserved");
        anyhow::ensure!(
            quota_factor.is_none_or(|factor| (0.001..=1000.0).contains(&factor))
                && earlier.iter().all(|other| other.name != *name || other.quota_factor == *quota_factor),
            "needs a `quota_factor` from 0.001 to 1000, and the same as any other token of its name"
        );
        Ok(())
    }
}

impl HttpsConfig {
    pub fn load(&self) -> anyhow::Result<Key> {
        Key::new(&Credentials::read(&self.certificate, &self.key)?).with_context(|| {
            format!("cannot serve {} with {}", self.certificate.display(), self.key.display())
        })
    }
}
