//! The highest run that a node knows to have begun. It is kept on the node's own disk, where no restore of a store or of
//! the ledger can reach it, so that a run's number is never given out again.

use std::{convert::Infallible, time::Duration};

use charter::RunId;
use tokio::{sync::watch, time::sleep};

use crate::{FloorFile, Node};

const RETRY: Duration = Duration::from_secs(5);

pub struct LastRun {
    file: FloorFile<RunId>,
    highest: watch::Sender<RunId>,
}

impl LastRun {
    pub fn of(node: &Node) -> Self {
        let file = FloorFile::at(node.data_dir.join("last-run.json"), &node.charter);
        Self { highest: watch::Sender::new(file.read()), file }
    }

    pub fn get(&self) -> RunId {
        *self.highest.borrow()
    }

    pub fn raise_to(&self, run: RunId) {
        self.highest.send_if_modified(|highest| run > std::mem::replace(highest, run.max(*highest)));
    }

    /// Writes each new number down. Other nodes remember the same, so no run waits for this disk.
    pub async fn keep(&self) -> Infallible {
        let (mut highest, mut written) = (self.highest.subscribe(), self.file.read());
        loop {
            let run = highest.wait_for(|&run| run > written).await.map_or(written, |run| *run);
            match self.file.write(&run).await {
                Ok(()) => written = run,
                Err(error) => {
                    tracing::warn!("{error:#}");
                    sleep(RETRY).await;
                }
            }
        }
    }
}
