//! What a node remembers on its own disk, where no restore of a store or of the ledger can reach it.

use std::{collections::BTreeMap, convert::Infallible, time::Duration};

use charter::{Charter, Digest, RunId, Version};
use commit::presence::Stays;
use serde::{Serialize, de::DeserializeOwned};
use tokio::sync::watch;

use crate::{FloorFile, Node, config::NodeConfig, retry};

const RETRY: Duration = Duration::from_secs(5);

pub struct Remembered<T> {
    file: FloorFile<T>,
    value: watch::Sender<T>,
}

impl<T: Clone + Default + PartialEq + Serialize + DeserializeOwned> Remembered<T> {
    pub fn in_file(node: &Node, name: &str) -> Self {
        let file = FloorFile::at(node.data_dir.join(name), &node.charter);
        Self { value: watch::Sender::new(file.read()), file }
    }

    pub fn get(&self) -> T {
        self.value.borrow().clone()
    }

    pub fn modify(&self, change: impl FnOnce(&mut T)) {
        self.value.send_modify(change);
    }

    /// Writes each new value down. Other nodes remember the same, so no run waits for this disk.
    pub async fn keep(&self) -> Infallible {
        let (mut values, mut written) = (self.value.subscribe(), self.file.read());
        loop {
            values.wait_for(|value| *value != written).await.ok();
            let write = async || {
                let value = self.get();
                self.file.write(&value).await.map(|()| value)
            };
            written = retry::until_ok_warning("cannot write to this node's disk yet", RETRY, write).await;
        }
    }
}

/// The highest run that a node knows to have begun, so that its number is never given out again.
pub type LastRun = Remembered<RunId>;

impl LastRun {
    pub fn of(node: &Node) -> Self {
        Self::in_file(node, "last-run.json")
    }
}

/// The highest version that a node knows to have been served, for the same reason.
pub type LastVersion = Remembered<Version>;

impl LastVersion {
    pub fn of(node: &Node) -> Self {
        Self::in_file(node, "last-version.json")
    }
}

impl<T: Copy + Default + Ord + Serialize + DeserializeOwned> Remembered<T> {
    pub fn raise_to(&self, number: T) {
        self.modify(|highest| *highest = number.max(*highest));
    }
}

/// The digest of the charter under which a node last ran. Signatures never expire, so nothing else shows that a charter has
/// been replaced, along with the keys and the members that it admits.
pub type LastCharter = Remembered<Option<Digest>>;

impl LastCharter {
    const FILE: &str = "last-charter.json";

    /// Fails unless this is the same charter, or follows it by amendments.
    pub(crate) fn admit(config: &NodeConfig, charter: &Charter) -> anyhow::Result<()> {
        let path = config.data_dir.join(Self::FILE);
        match FloorFile::<Option<Digest>>::at(path.clone(), charter).read() {
            Some(last) if !charter.descends_from(last) => anyhow::bail!(
                "this node has run under the charter {last:.32}, and {} is neither that nor an amendment of it. Install the \
                 newest charter. To undo an amendment, amend it again. Only if every member has agreed to abandon it, delete {} \
                 and the store's copy under `charters/`",
                config.identity.charter.display(),
                path.display(),
            ),
            _ => Ok(()),
        }
    }

    pub fn of(node: &Node) -> Self {
        let last = Self::in_file(node, Self::FILE);
        last.modify(|digest| *digest = Some(node.charter.digest()));
        last
    }
}

/// A copy of each member's stays, by its name, which outlasts the loss of the ledger and of the bank's store.
pub type RememberedStays = Remembered<BTreeMap<String, Stays>>;

impl RememberedStays {
    pub fn of(node: &Node) -> Self {
        Self::in_file(node, "stays.json")
    }

    /// Returns all that is then remembered of this member.
    pub fn merge(&self, member: &str, copy: &Stays) -> Stays {
        self.value.send_if_modified(|all| all.entry(member.to_owned()).or_default().merge(copy));
        self.value.borrow()[member].clone()
    }
}
