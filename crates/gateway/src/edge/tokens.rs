//! Who may do what. The file is read again each second, so tokens rotate without a restart.
//!
//! A token works only while the file can be seen to list it. So a gateway that cannot read the file knows no
//! tokens, is not ready, and sends its clients to another.

use std::{convert::Infallible, path::PathBuf, pin::pin, sync::Arc};

use cluster::{
    Node,
    config::{self, NO_TOKEN, SiftedTokens, Token},
    retry::Failures,
};
use parking_lot::RwLock;
use siphasher::sip128::SipHasher24;
use tokio::{
    runtime::Handle,
    time::{sleep, timeout},
};

use super::request::{Permissions, Rejection};
use crate::{
    allowances::{Allowances, AllowancesFile},
    limits::{ALLOWANCES_WRITTEN_EVERY, TOKENS_REFRESH, TOKENS_SECOND_LOOK, TOKENS_TIMEOUT},
    quota::Account,
};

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
    allowances: AllowancesFile,
    known: RwLock<Known>,
}

#[derive(Default)]
struct Known {
    /// Hashed with a secret key, so that the time a comparison takes says nothing about a token.
    holders: Vec<(u128, Holder)>,
    hasher: SipHasher24,
    /// One for each name that the file has ever had, so that a new token does not bring a new quota.
    accounts: Vec<&'static Account>,
    /// What an earlier process knew of the names that have no account yet.
    earlier: Allowances,
    is_unreadable: bool,
    /// What was wrong with the file when it was last read, so that the log says it only once.
    faults: Vec<String>,
}

impl Tokens {
    pub fn read(node: Arc<Node>, file: PathBuf) -> anyhow::Result<Self> {
        let (allowances, earlier) = AllowancesFile::open(&node);
        let hasher = SipHasher24::new_with_keys(getrandom::u64()?, getrandom::u64()?);
        let mut known = Known { earlier, hasher, ..Known::default() };
        let strangers = known.account(&node, NO_TOKEN);
        let sifted = config::Tokens::sift(&file)?;
        let tokens = Self { node, file, strangers, allowances, known: RwLock::new(known) };
        tokens.apply(Ok(sifted));
        Ok(tokens)
    }

    pub fn holder(&self, token: &[u8]) -> Result<Holder, Rejection> {
        let known = self.known.read();
        let hash = known.hasher.hash(token).as_u128();
        let found = known.holders.iter().find(|(known, _)| *known == hash).map(|&(_, holder)| holder);
        found.ok_or(if known.is_unreadable { Rejection::NoTokens } else { Rejection::BadToken })
    }

    pub fn are_readable(&self) -> bool {
        !self.known.read().is_unreadable
    }

    /// How many entries of a readable file do not work.
    pub fn mistaken(&self) -> usize {
        let known = self.known.read();
        if known.is_unreadable { 0 } else { known.faults.len() }
    }

    pub async fn keep_allowances(&self) -> Infallible {
        let mut failures = Failures::default();
        loop {
            sleep(ALLOWANCES_WRITTEN_EVERY).await;
            failures.note(self.write_allowances().await, "cannot remember what the tokens have used");
        }
    }

    pub fn write_allowances(&self) -> impl Future<Output = anyhow::Result<()>> {
        let known = self.known.read();
        let open = known.accounts.iter().filter_map(|it| Some((it.name.clone(), it.used()?)));
        self.allowances.write(known.earlier.clone().into_iter().chain(open).collect())
    }

    pub async fn watch(&self) -> Infallible {
        loop {
            sleep(TOKENS_REFRESH).await;
            let mut read = self.look().await;
            // The file may be half written, so whatever looks amiss must be seen twice.
            if !read.as_ref().is_ok_and(|it| it.faults.is_empty() && !it.sound.is_empty()) {
                sleep(TOKENS_SECOND_LOOK).await;
                read = self.look().await;
            }
            self.apply(read);
        }
    }

    /// A read that hangs is waited for, so that no more pile up behind it, but the tokens do not outlast it.
    async fn look(&self) -> anyhow::Result<SiftedTokens> {
        let file = self.file.clone();
        let mut read = pin!(cluster::blocking(move || config::Tokens::sift(&file)));
        if let Ok(read) = timeout(TOKENS_TIMEOUT, &mut read).await {
            return read;
        }
        self.apply(Err(anyhow::anyhow!("reading {} hangs", self.file.display())));
        read.await
    }

    fn apply(&self, read: anyhow::Result<SiftedTokens>) {
        let is_unreadable = read.is_err();
        let SiftedTokens { sound, faults } = read
            .unwrap_or_else(|error| SiftedTokens { sound: Vec::new(), faults: vec![format!("{error:#}")] });
        let mut known = self.known.write();
        known.replace(&self.node, sound);
        known.is_unreadable = is_unreadable;
        let reported = std::mem::replace(&mut known.faults, faults.clone());
        drop(known);
        let effect = if is_unreadable { "no token works" } else { "a token does not work" };
        for fault in faults.iter().filter(|fault| !reported.contains(fault)) {
            tracing::warn!("{effect} until the file is mended: {fault}");
        }
    }
}

impl Known {
    fn replace(&mut self, node: &Node, tokens: Vec<Token>) {
        self.holders.clear();
        for Token { name, token, permissions, quota_factor } in tokens {
            let account = self.account(node, &name);
            account.set_factor(quota_factor.unwrap_or(1.0));
            self.earlier.remove(&name).into_iter().for_each(|used| account.resume(used));
            let holder = Holder { account, permissions: Permissions::of(&permissions) };
            self.holders.push((self.hasher.hash(token.as_bytes()).as_u128(), holder));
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
