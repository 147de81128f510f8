//! The `replay` alerts of customers who are not on a version's roster.
//!
//! An alert belongs to a customer in one life, and not to a row. The alert history has a row only for those on the
//! roster, so each run lists the others' alerts beside it. A customer who gets a place again, by an update or in a later
//! table, takes theirs from that list.

use std::collections::{BTreeMap, HashSet};

use bytes::Bytes;
use cluster::wire;
use model::alerts::Steps;
use serde::{Deserialize, Serialize};

use super::{
    erasures::Erasures,
    peaks::{Owner, Peaks},
};

#[derive(Default)]
pub struct AbsentAlerts(pub BTreeMap<Owner, Waiting>);

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct Waiting {
    pub peak: Steps,
    /// For how many versions it is listed, counting this one.
    pub versions: u16,
}

impl AbsentAlerts {
    pub fn peaks(&self) -> Peaks {
        self.0.iter().map(|(&owner, it)| (owner, it.peak)).collect()
    }

    /// What the next version lists for this peak. One that is listed here goes on ageing, as it would have on the roster,
    /// and any other has the whole `lifetime`.
    pub fn next(&self, owner: &Owner, peak: Steps, lifetime: u16) -> Option<Waiting> {
        let listed = self.0.get(owner).filter(|it| it.peak >= peak);
        let versions = listed.map_or(lifetime, |it| it.versions.saturating_sub(1));
        (versions > 0).then_some(Waiting { peak, versions })
    }

    /// No row would take their peaks, but nor may the bank keep them. This blocks.
    #[must_use]
    pub fn without_the_erased(mut self, erasures: &Erasures) -> Self {
        let listed = HashSet::<_>::from_iter(self.0.keys().map(|it| it.stable));
        let erased = erasures.lives_among(|stable| listed.contains(&stable));
        self.0.retain(|owner, _| {
            erased.get(&owner.stable).is_none_or(|&now| owner.life.stands_for(now, erasures))
        });
        self
    }

    pub fn to_bytes(&self) -> Bytes {
        wire::json(&Vec::from_iter(&self.0))
    }

    /// A version from before 6.0.0 has no bytes, and lists nobody.
    pub fn from_bytes(bytes: &[u8]) -> Option<Self> {
        let listed: Vec<_> = if bytes.is_empty() { Vec::new() } else { wire::document(bytes).ok()? };
        Some(Self(listed.into_iter().collect()))
    }
}
