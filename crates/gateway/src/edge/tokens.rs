//! Who may do what. The file is read again each second, so tokens rotate without a restart.

use std::{convert::Infallible, path::PathBuf, sync::Arc};

use cluster::{
    Node,
    config::{self, NO_TOKEN, Token},
};
use parking_lot::RwLock;
use tokio::runtime::Handle;

use super::request::Permissions;
use crate::{limits::TOKENS_REFRESH, quota::Account};

/// What a token stands for.
#[derive(Clone, Copy)]
pub struct Holder {
    pub account: &'static Account,
    pub permissions: Permissions,
}

pub struct Tokens {
    node: Arc<Node>,
    file: PathBuf,
    /// Pays for every request that has no valid token.
    pub strangers: &'static Account,
    known: RwLock<Known>,
}

#[derive(Default)]
struct Known {
    /// Hashed, so that the time a comparison takes says nothing about a token.
    holders: Vec<(blake3::Hash, Holder)>,
    /// One for each name that the file has ever had, so that a new token does not bring a new quota.
    accounts: Vec<&'static Account>,
}

impl Tokens {
    pub fn read(node: Arc<Node>, file: PathBuf) -> anyhow::Result<Self> {
        let mut known = Known::default();
        let strangers = known.account(&node, NO_TOKEN);
        known.replace(&node, config::Tokens::read(&file)?);
        Ok(Self { node, file, strangers, known: RwLock::new(known) })
    }

    pub fn holder(&self, token: &[u8]) -> Option<Holder> {
        let hash = blake3::hash(token);
        let known = self.known.read();
        known.holders.iter().find(|(known, _)| *known == hash).map(|&(_, holder)| holder)
    }

    pub async fn watch(&self) -> Infallible {
        loop {
            tokio::time::sleep(TOKENS_REFRESH).await;
            let file = self.file.clone();
            match cluster::blocking(move || config::Tokens::read(&file)).await {
                Ok(read) => self.known.write().replace(&self.node, read),
                Err(error) => tracing::warn!("keeping the old tokens: {error:#}"),
            }
        }
    }
}

impl Known {
    fn replace(&mut self, node: &Node, tokens: Vec<Token>) {
        self.holders.clear();
        for Token { name, token, permissions, quota_factor } in tokens {
            let account = self.account(node, &name);
            account.set_factor(quota_factor.unwrap_or(1.0));
            let holder = Holder { account, permissions: Permissions::of(&permissions) };
            self.holders.push((blake3::hash(token.as_bytes()), holder));
        }
    }

    fn account(&mut self, node: &Node, name: &str) -> &'static Account {
        self.accounts.iter().copied().find(|account| account.name == name).unwrap_or_else(|| {
            let (breaches, threads) =
                (node.identity.accounts().of_token(name), Handle::current().metrics().num_workers());
            let account = Account::open(self.accounts.len(), name, breaches, threads);
            self.accounts.push(account);
            account
        })
    }
}
