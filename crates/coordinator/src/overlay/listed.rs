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
    pub absent: AbsentAlerts,
    pub raised: RaisedAlerts,
    /// The shards of its [`Leavers`](super::leavers::Leavers).
    pub leavers: Vec<Digest>,
    pub doubted: Doubted,
}

/// Each run that has doubted all of a member's rows, with its name, for as long as a rollback could go back to before it.
pub type Doubted = Vec<(RunId, String)>;

#[derive(Default, Deserialize)]
struct Stored(Vec<(Owner, Waiting)>, RaisedAlerts, Vec<Digest>, #[serde(default)] Doubted);

impl ListedAlerts {
    /// No row would take their peaks, but nor may the bank keep them. This blocks.
    #[must_use]
    pub fn without_the_erased(self, erasures: &Erasures) -> Self {
        let Self { mut absent, raised, leavers, doubted } = self;
        let listed = HashSet::<_>::from_iter(absent.0.keys().chain(raised.owners()).map(|it| it.stable));
        let erased = erasures.lives_among(|stable| listed.contains(&stable));
        let stands =
            |owner: &Owner| erased.get(&owner.stable).is_none_or(|&now| owner.life.stands_for(now, erasures));
        absent.0.retain(|owner, _| stands(owner));
        Self { absent, raised: raised.filter_map(|owner| Some(owner).filter(stands)), leavers, doubted }
    }

    pub fn to_bytes(&self) -> Bytes {
        wire::json(&(Vec::from_iter(&self.absent.0), &self.raised, &self.leavers, &self.doubted))
    }

    /// A version from before 6.0.0 has no bytes, and lists nobody.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let Stored(absent, raised, leavers, doubted) =
            if bytes.is_empty() { Default::default() } else { wire::document(bytes).ok()? };
        Some(Self { absent: AbsentAlerts(absent.into_iter().collect()), raised, leavers, doubted })
    }
}
