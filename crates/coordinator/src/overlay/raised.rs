//! The `replay` alerts that updates raised under earlier versions, for as long as a rollback could go back to those.
//!
//! A later table may end such an alert, and the history then cannot tell its peak from one that only a seal has set. But a
//! rollback discards that table and serves the update again. So each run lists the alerts that it takes in.

use charter::RunId;
use serde::{Deserialize, Serialize};

use super::peaks::{self, Owner, Peaks, Rise};

/// Each with the run that took it in.
#[derive(Clone, Default, Serialize, Deserialize)]
pub struct RaisedAlerts(Vec<(RunId, Rise)>);

impl RaisedAlerts {
    /// Those that this run's history has never heard of. It has the others, or has ended them.
    pub fn since(&self, run: RunId) -> Peaks {
        let mut peaks = Peaks::new();
        peaks::merge(&mut peaks, self.0.iter().filter(|(by, _)| *by > run).map(|&(_, rise)| rise));
        peaks
    }

    /// What a `run` lists that takes in the `new` ones. No kept version was made before the `oldest` run.
    #[must_use]
    pub fn next(mut self, run: RunId, new: Peaks, oldest: RunId) -> Self {
        self.0.retain(|(by, (owner, peak))| *by > oldest && new.get(owner) < Some(peak));
        self.0.extend(new.into_iter().map(|rise| (run, rise)));
        self
    }

    pub fn owners(&self) -> impl Iterator<Item = &Owner> {
        self.0.iter().map(|(_, (owner, _))| owner)
    }

    /// Keeps those for which `change` gives an owner.
    #[must_use]
    pub fn filter_map(self, change: impl Fn(Owner) -> Option<Owner>) -> Self {
        Self(
            self.0.into_iter().filter_map(|(by, (owner, peak))| Some((by, (change(owner)?, peak)))).collect(),
        )
    }
}

#[test]
fn an_alert_is_listed_once_and_only_for_rollbacks_to_kept_versions_from_before_it() {
    let (member, life) = (charter::MemberId(1), peaks::LifeTag::of(charter::Life::EMPTY));
    let peaks = |all: &[_]| {
        Peaks::from_iter(all.iter().map(|&(stable, peak)| (Owner { member, stable, life }, peak)))
    };
    let listed = RaisedAlerts::default().next(RunId(2), peaks(&[(7, 40), (8, 40), (9, 40)]), RunId(1));
    let listed = listed.next(RunId(3), peaks(&[(7, 40), (8, 30)]), RunId(1));
    assert_eq!(listed.owners().count(), 4);
    assert_eq!(listed.since(RunId(1)), peaks(&[(7, 40), (8, 40), (9, 40)]));
    assert_eq!(listed.since(RunId(2)), peaks(&[(7, 40), (8, 30)]));
    assert_eq!(listed.since(RunId(3)), peaks(&[]));
    assert_eq!(listed.next(RunId(4), peaks(&[]), RunId(2)).owners().count(), 2);
}
