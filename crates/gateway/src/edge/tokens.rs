//! Who may score. The file is read again each second, so tokens rotate without a restart.

use std::{
    convert::Infallible,
    path::{Path, PathBuf},
    sync::{PoisonError, RwLock},
    time::Duration,
};

use cluster::config;

#[derive(Clone, Copy)]
pub struct Permissions {
    pub explain: bool,
}

pub struct Tokens {
    file: PathBuf,
    /// Hashed, so that the time a comparison takes says nothing about a token.
    known: RwLock<Vec<(blake3::Hash, Permissions)>>,
}

impl Tokens {
    pub fn read(file: PathBuf) -> anyhow::Result<Self> {
        Ok(Self { known: RwLock::new(parse(&file)?), file })
    }

    pub fn permissions(&self, token: &[u8]) -> Option<Permissions> {
        let (hash, known) = (blake3::hash(token), self.known.read().unwrap_or_else(PoisonError::into_inner));
        known.iter().find(|(known, _)| *known == hash).map(|&(_, permissions)| permissions)
    }

    pub async fn watch(&self) -> Infallible {
        loop {
            tokio::time::sleep(Duration::from_secs(1)).await;
            let file = self.file.clone();
            match cluster::blocking(move || parse(&file)).await {
                Ok(known) => *self.known.write().unwrap_or_else(PoisonError::into_inner) = known,
                Err(error) => tracing::warn!("keeping the old tokens: {error:#}"),
            }
        }
    }
}

fn parse(file: &Path) -> anyhow::Result<Vec<(blake3::Hash, Permissions)>> {
    Ok(config::Tokens::read(file)?
        .iter()
        .map(|entry| (blake3::hash(entry.token.as_bytes()), Permissions { explain: entry.explain }))
        .collect())
}
