//! What the gateways' pings say: which version is served, and how far this member's log is. It is how a member learns
//! that an update is served, without any word with the ledger.

use std::{convert::Infallible, time::Duration};

use charter::{Revision, SignedVersion, Version};
use cluster::FloorFile;
use commit::Floor;
use tokio::{sync::watch, time::sleep};

/// However often the floor rises, the bank can make this node's disk take no more writes than this allows.
const FLOOR_WRITE_SPACING: Duration = Duration::from_millis(200);

#[derive(Default)]
pub struct Gateways {
    /// The active version, according to the latest ping.
    pub version: Option<SignedVersion>,
    /// One that a ping has named beside it, since this was last taken.
    pub next_version: Option<SignedVersion>,
    /// The highest position in this member's log that a gateway or a coordinator has reported.
    pub highest_position: u64,
    /// The last position of the log's open loss, or 0. It is kept here so that a ping need not wait for the log.
    pub lost_through: u64,
    /// At the bank, the floor of the gateway that has come furthest. Each ping wakes its watchers.
    pub furthest: watch::Sender<Floor>,
    /// The latest that a ping has said is served, with this member's position. What the disk remembers does not count,
    /// since the member may have been admitted anew, with a new log.
    served: Option<(Version, Revision, u64)>,
    /// The highest floor that any gateway has sent, which this node remembers on the bank's behalf.
    floor: watch::Sender<Floor>,
}

impl Gateways {
    pub fn new(remembered: Floor) -> Self {
        Self { floor: watch::Sender::new(remembered), ..Self::default() }
    }

    /// Takes in a ping's floor, and returns the one remembered if that is higher. `member` is this one's name.
    pub fn hear(&mut self, told: &Floor, member: &str) -> Option<Floor> {
        self.served = self.served.max(Some((told.version, told.revision, told.position(member))));
        self.floor.send_if_modified(|floor| {
            let before = floor.clone();
            floor.remember(told);
            *floor != before
        });
        Some(self.floor.borrow().clone()).filter(|floor| floor != told)
    }

    /// Takes in a gateway's own floor, which rises before anything is declared served.
    pub fn hear_own(&self, own: Floor) {
        self.furthest.send_modify(|furthest| {
            if (own.version, own.revision) >= (furthest.version, furthest.revision) {
                *furthest = own;
            }
        });
    }

    /// If no gateway will answer without this position, a revision that all of them have reached.
    pub fn revision_serving(&self, position: u64) -> Option<u64> {
        self.served.filter(|&(.., served)| served >= position).map(|(_, revision, _)| revision.0)
    }

    /// Writes the floor to the disk whenever it has risen.
    pub fn keep_floor(&self, file: FloorFile) -> impl Future<Output = Infallible> + use<> {
        let (mut floor, mut failing) = (self.floor.subscribe(), false);
        async move {
            loop {
                if !failing {
                    floor.changed().await.ok();
                }
                let newest = floor.borrow_and_update().clone();
                let written = file.write(&newest).await;
                if let (Err(error), false) = (&written, failing) {
                    tracing::warn!("cannot remember what has been served: {error:#}");
                }
                failing = written.is_err();
                sleep(FLOOR_WRITE_SPACING).await;
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn floor(version: u64, revision: u64, position: u64) -> Floor {
        let positions = [("payroll".into(), position)].into();
        Floor { version: Version(version), revision: Revision(revision), positions, ..Floor::default() }
    }

    #[test]
    fn a_position_is_served_once_a_ping_says_so_and_a_gateway_that_knows_less_is_told() {
        let mut gateways = Gateways::new(floor(1, 14, 4));
        assert_eq!(gateways.revision_serving(4), None, "that may have been a position in a former log");
        assert_eq!(gateways.hear(&floor(1, 14, 4), "payroll"), None);
        assert_eq!([4, 5].map(|it| gateways.revision_serving(it)), [Some(14), None]);
        assert_eq!(gateways.hear(&floor(1, 15, 5), "payroll"), None);
        assert_eq!(gateways.hear(&floor(1, 0, 0), "payroll"), Some(floor(1, 15, 5)));
        assert_eq!(gateways.revision_serving(5), Some(15));
    }
}
