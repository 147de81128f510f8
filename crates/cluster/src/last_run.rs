//! The highest run that a node knows to have begun, or the highest version that it knows to have been served. It is kept
//! on the node's own disk, where no restore of a store or of the ledger can reach it, so that no number is given out again.

use std::{convert::Infallible, time::Duration};

use charter::{RunId, Version};
use serde::{Serialize, de::DeserializeOwned};
use tokio::{sync::watch, time::sleep};

use crate::{FloorFile, Node};

const RETRY: Duration = Duration::from_secs(5);

pub type LastRun = Highest<RunId>;
pub type LastVersion = Highest<Version>;

pub struct Highest<T> {
    file: FloorFile<T>,
    highest: watch::Sender<T>,
}

impl LastRun {
    pub fn of(node: &Node) -> Self {
        Self::named(node, "last-run.json")
    }
}

impl LastVersion {
    pub fn of(node: &Node) -> Self {
        Self::named(node, "last-version.json")
    }
}

impl<T: Copy + Ord + Default + Serialize + DeserializeOwned> Highest<T> {
    fn named(node: &Node, name: &str) -> Self {
        let file = FloorFile::at(node.data_dir.join(name), &node.charter);
        Self { highest: watch::Sender::new(file.read()), file }
    }

    pub fn get(&self) -> T {
        *self.highest.borrow()
    }

    pub fn raise_to(&self, number: T) {
        self.highest.send_if_modified(|highest| number > std::mem::replace(highest, number.max(*highest)));
    }

    /// Writes each new number down. Other nodes remember the same, so no run waits for this disk.
    pub async fn keep(&self) -> Infallible {
        let (mut highest, mut written) = (self.highest.subscribe(), self.file.read());
        loop {
            let number = highest.wait_for(|&it| it > written).await.map_or(written, |it| *it);
            match self.file.write(&number).await {
                Ok(()) => written = number,
                Err(error) => {
                    tracing::warn!("{error:#}");
                    sleep(RETRY).await;
                }
            }
        }
    }
}
