//! Ending the lease of a process that has died, so that no update and no roll-out waits for it to run out.
//!
//! A name or a copy of a disk proves nothing, since the other process may only be paused or cut off. A lock does, but
//! only under the kernel that gave it. So after a machine has restarted, the lease must still run out.

use std::{fs::File, os::unix::fs::MetadataExt, path::Path};

use charter::Digest;
use cluster::{
    ledger::{LedgerError, RETRY},
    retry,
};
use control::ledger::keys;

use super::Views;

/// A lock on the gateway's folder, for as long as it may answer.
pub struct FolderLock {
    /// No two processes that are alive have the same.
    pub name: Digest,
    _held: File,
}

impl FolderLock {
    pub fn take(folder: &Path) -> Option<Self> {
        let boot =
            std::fs::read_to_string("/proc/sys/kernel/random/boot_id").ok().filter(|it| !it.is_empty())?;
        let held = File::open(folder).ok()?;
        held.try_lock().ok()?;
        let about = held.metadata().ok()?;
        Some(Self {
            name: Digest::of_json(&(boot, about.dev(), about.ino(), about.created().ok())),
            _held: held,
        })
    }
}

impl Views {
    pub(super) async fn end_dead_leases(&self) {
        let Some(lock) = &self.folder_lock else { return };
        // A dead process's floor must stay in the ledger until this one has registered as much.
        let has_ended_all = async || {
            let own_key = self.key.lock().await.clone();
            let mut entries = self.ledger.list(&format!("{}{}/", keys::GATEWAYS, self.node.name)).await?;
            let own = entries.iter().find(|it| it.key == own_key).map(|it| keys::gateway_status(it).floor);
            entries.retain(|it| it.key != own_key && keys::gateway_status(it).lock == Some(lock.name));
            for entry in &entries {
                let dead = keys::gateway_status(entry).floor;
                if own
                    .as_ref()
                    .is_some_and(|own| own.version >= dead.version && own.revision >= dead.revision)
                {
                    self.ledger.delete_exactly(entry).await?;
                }
            }
            Ok::<_, LedgerError>(entries.is_empty())
        };
        retry::until_ok(RETRY, async || has_ended_all().await.unwrap_or(false).then_some(()).ok_or(())).await;
    }
}
