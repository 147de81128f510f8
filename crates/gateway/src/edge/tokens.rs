//! Who may do what. The file is read again each second, so tokens rotate without a restart.

use std::{
    convert::Infallible,
    path::{Path, PathBuf},
    sync::{PoisonError, RwLock},
    time::Duration,
};

use anyhow::Context;
use arrayvec::ArrayString;
use cluster::config::{self, MAX_TOKEN_NAME_BYTES, Permission};

use super::request::{Permissions, Rejection};

/// What a token stands for. Every request takes a copy, so that threads share no reference count.
#[derive(Clone, Copy)]
pub struct Holder {
    pub name: ArrayString<MAX_TOKEN_NAME_BYTES>,
    pub permissions: Permissions,
}

pub struct Tokens {
    file: PathBuf,
    /// Hashed, so that the time a comparison takes says nothing about a token.
    known: RwLock<Vec<(blake3::Hash, Holder)>>,
}

impl Tokens {
    pub fn read(file: PathBuf) -> anyhow::Result<Self> {
        Ok(Self { known: RwLock::new(parse(&file)?), file })
    }

    /// The holder of a token, if it is known and has this permission.
    pub fn authorize(&self, token: Option<&[u8]>, needed: Permission) -> Result<Holder, Rejection> {
        let hash = blake3::hash(token.ok_or(Rejection::BadToken)?);
        let known = self.known.read().unwrap_or_else(PoisonError::into_inner);
        let &(_, holder) = known.iter().find(|(known, _)| *known == hash).ok_or(Rejection::BadToken)?;
        holder.permissions.require(needed).map(|()| holder)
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

fn parse(file: &Path) -> anyhow::Result<Vec<(blake3::Hash, Holder)>> {
    let known = |config::Token { name, token, permissions }| {
        let name = ArrayString::from(&name).ok().context("a token's name is too long")?;
        Ok((blake3::hash(token.as_bytes()), Holder { name, permissions: Permissions::of(&permissions) }))
    };
    config::Tokens::read(file)?.into_iter().map(known).collect()
}
