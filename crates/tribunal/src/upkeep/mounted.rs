//! Refusing a bare mount point, for a backup that has no earlier snapshot to hold it to.

use std::{env, path::PathBuf};

use cluster::store::{Store, backup::IS_IT_MOUNTED};

use crate::common::enter_node;

/// Holds the member's store to the disks of those of its nodes that are on this machine.
pub async fn require(member: &str, node_files: Vec<PathBuf>) -> anyhow::Result<()> {
    let here = env::current_dir()?;
    for file in node_files {
        let config = enter_node(&file)?;
        // Another node's key may be for other eyes, and the command needs only one node.
        let (Some(store), Ok((_, identity))) = (config.role.store(), config.identity.load()) else {
            continue;
        };
        if identity.name() == member {
            anyhow::ensure!(
                !member::is_belied_by(&Store::open(store)?, &config.data_dir, identity.charter()).await?,
                "the store {} has no version, though {} remembers one; {IS_IT_MOUNTED}",
                store.url,
                config.name
            );
        }
    }
    Ok(env::set_current_dir(here)?)
}
