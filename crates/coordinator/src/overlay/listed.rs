//! What a run lists beside its history, by customer and not by row.

use std::collections::HashSet;

use bytes::Bytes;
use charter::{Digest, RunId};
use cluster::wire;
use serde::Deserialize;

use super::{
    absent::{AbsentAlerts, Waiting},
    erasures::Erasures,
    peaks::Owner,
    raised::RaisedAlerts,
};

#[derive(Default)]
pub struct ListedAlerts {
    /// The `replay` alerts.
    pub absent: AbsentAlerts,
    /// The `anomaly` alerts on updates, each with the disputed view in place of a peak.
    pub disputed: AbsentAlerts,
    pub raised: RaisedAlerts,
    /// The shards of its [`Leavers`](super::leavers::Leavers).
    pub leavers: Vec<Digest>,
    pub doubted: Doubted,
}

/// Each run that has doubted all of a member's rows, with its name, for as long as a rollback could go back to before it.
pub type Doubted = Vec<(RunId, String)>;

#[derive(Default, Deserialize)]
struct Stored(
    Vec<(Owner, Waiting)>,
    RaisedAlerts,
    Vec<Digest>,
    #[serde(default)] Doubted,
    #[serde(default)] Vec<(Owner, Waiting)>,
);

impl ListedAlerts {
    /// No row would take their peaks, but nor may the bank keep them. This blocks.
    #[must_use]
    pub fn without_the_erased(self, erasures: &Erasures) -> Self {
        let Self { mut absent, mut disputed, raised, leavers, doubted } = self;
        let owners = absent.0.keys().chain(disputed.0.keys()).chain(raised.owners());
        let listed = HashSet::<_>::from_iter(owners.map(|it| it.stable));
        let erased = erasures.lives_among(|stable| listed.contains(&stable));
        let stands =
            |owner: &Owner| erased.get(&owner.stable).is_none_or(|&now| owner.life.stands_for(now, erasures));
        absent.0.retain(|owner, _| stands(owner));
        disputed.0.retain(|owner, _| stands(owner));
        Self {
            absent,
            disputed,
            raised: raised.filter_map(|owner| Some(owner).filter(stands)),
            leavers,
            doubted,
        }
    }

    pub fn to_bytes(&self) -> Bytes {
        let [absent, disputed] = [&self.absent, &self.disputed].map(|it| Vec::from_iter(&it.0));
        wire::json(&(absent, &self.raised, &self.leavers, &self.doubted, disputed))
    }

    /// A version from before 6.0.0 has no bytes, and lists nobody.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let Stored(absent, raised, leavers, doubted, disputed) =
            if bytes.is_empty() { Default::default() } else { wire::document(bytes).ok()? };
        let [absent, disputed] = [absent, disputed].map(|it| AbsentAlerts(it.into_iter().collect()));
        Some(Self { absent, disputed, raised, leavers, doubted })
    }
}
