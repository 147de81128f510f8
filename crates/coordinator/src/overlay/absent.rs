//! The alerts of customers who are not on a version's roster.
//!
//! An alert belongs to a customer in one life, and not to a row. The alert history has a row only for those on the
//! roster, so each run lists the others' alerts beside it. A customer who gets a place again, by an update or in a later
//! table, takes theirs from that list.

use std::collections::BTreeMap;

use model::alerts::Steps;
use serde::{Deserialize, Serialize};

use super::peaks::{Owner, Peaks};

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
}
