//! A file with the embedder's [last looks](UpdateLog::last_looks) at its log, so that a change keeps its age through a restart.
//!
//! They are timed by the machine's uptime, which nobody can set. The file is therefore void once the machine has
//! restarted, and is never synced.

use std::{
    fs::{self, File},
    io,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use charter::Digest;
use cluster::{Node, blocking, clock};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;
use updates::{Look, UpdateLog};

use super::Home;
use crate::timers;

#[derive(Serialize, Deserialize)]
struct Kept {
    boot: String,
    /// The machine's, just before the looks' ages were taken.
    uptime: Duration,
    looks: Vec<Look>,
}

fn file_of(node: &Node) -> PathBuf {
    node.data_dir.join("last-looks")
}

fn boot() -> io::Result<String> {
    fs::read_to_string("/proc/sys/kernel/random/boot_id")
}

/// The looks of the last process on this disk, with their ages by now. There are none if anything is amiss.
pub async fn read(node: &Node) -> Vec<Look> {
    let file = file_of(node);
    blocking(move || read_from(&file)).await.and_then(|it| it.by(clock::now().0)).unwrap_or_default()
}

fn read_from(file: &Path) -> Option<Kept> {
    let text = fs::read_to_string(file).ok()?;
    let (digest, json) = text.lines().next()?.split_once(' ')?;
    let kept: Kept = serde_json::from_str(json).ok()?;
    (digest == Digest::of(json.as_bytes()).to_string() && kept.boot == boot().ok()?).then_some(kept)
}

impl Kept {
    fn by(self, uptime: Duration) -> Option<Vec<Look>> {
        let since = uptime.checked_sub(self.uptime)?;
        Some(self.looks.into_iter().map(|it| Look { ago: it.ago + since, ..it }).collect())
    }
}

/// Writes over the first line. To truncate or rename the file would have some file systems sync it.
fn write(file: &Path, log: &UpdateLog) -> io::Result<()> {
    let json =
        serde_json::to_string(&Kept { boot: boot()?, uptime: clock::now().0, looks: log.last_looks() })?;
    let line = format!("{} {json}\n", Digest::of(json.as_bytes()));
    File::options().write(true).create(true).truncate(false).open(file)?.write_all_at(line.as_bytes(), 0)
}

impl Home {
    pub async fn keep_last_looks(self: Arc<Self>) {
        loop {
            let home = self.clone();
            if let Err(error) = blocking(move || write(&file_of(&home.node), &home.log)).await {
                tracing::debug!(%error, "cannot keep the ages of the waiting updates on this disk");
            }
            sleep(timers::KEEP_LOOKS_EVERY).await;
        }
    }
}
