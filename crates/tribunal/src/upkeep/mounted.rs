//! What the nodes' disks say of a store, for a backup that has no earlier snapshot to hold it to.

use std::{env, path::PathBuf};

use charter::Revision;
use cluster::{
    FloorFile,
    store::{Store, backup::IS_IT_MOUNTED},
};

use crate::common::enter_node;

/// Refuses a bare mount point, by the disks of those of the member's nodes that are on this machine. Returns the highest
/// revision that they know to have been served.
pub async fn require(member: &str, node_files: Vec<PathBuf>) -> anyhow::Result<Revision> {
    let (here, mut served) = (env::current_dir()?, Revision(0));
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
            served = served.max(FloorFile::new(&config.data_dir, identity.charter()).read().revision);
        }
    }
    env::set_current_dir(here)?;
    Ok(served)
}
