//! Keeps on the gateway's disk how much of their bursts the tokens have used, so that a restart does not renew them.

use std::{collections::BTreeMap, path::PathBuf, sync::Arc};

use cluster::{
    Node,
    files::{self, Readers},
};
use tokio::sync::Mutex;

use crate::quota::Used;

/// By the name of the token.
pub type Allowances = BTreeMap<String, Used>;

pub struct AllowancesFile {
    path: PathBuf,
    /// What the file has. The lock is held until a write has ended, even if nobody waits for it.
    written: Arc<Mutex<Allowances>>,
}

impl AllowancesFile {
    /// Also returns what it has. A gateway answers without its disk, so a file that cannot be read stops nothing.
    pub fn open(node: &Node) -> (Self, Allowances) {
        let path = node.data_dir.join("allowances.json");
        let read = || anyhow::Ok(serde_json::from_str::<Allowances>(&files::read(&path)?)?);
        let complain = |error: &_| tracing::warn!("every token's allowance begins afresh: {error:#}");
        let found = path.exists().then(|| read().inspect_err(complain).ok()).flatten().unwrap_or_default();
        (Self { path, written: Arc::new(found.clone().into()) }, found)
    }

    /// Nothing changes while all tokens keep to their rates, and the disk is then left alone.
    pub async fn write(&self, used: Allowances) -> anyhow::Result<()> {
        let (mut written, path) = (self.written.clone().lock_owned().await, self.path.clone());
        if *written == used {
            return Ok(());
        }
        cluster::blocking(move || {
            files::replace(&path, &serde_json::to_string(&used)?, Readers::Owner)?;
            files::sync(&path).map(|()| *written = used)
        })
        .await
    }
}
