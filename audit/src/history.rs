//! What each version must hold. That follows from the orders alone, and not from any answer.

use std::collections::BTreeMap;

use crate::faults::{Fault, ledger_was_old};
use crate::operator::Order;
use crate::record::Ordered;

/// The order that made each version.
pub struct History(pub BTreeMap<u64, Order>);

impl History {
    pub fn of(orders: &[Ordered], faults: &[Fault]) -> Self {
        let (mut versions, mut interrupted) = (BTreeMap::new(), None);
        for ordered in orders {
            let Ok(published) = &ordered.outcome else {
                let excused = ledger_was_old(faults, ordered.sent_us, ordered.received_us);
                interrupted = interrupted.or(excused.then_some(ordered.order));
                continue;
            };
            // A run outlives an old ledger, though its command does not. It may publish before the order
            // is repeated.
            let next = versions.keys().last().map_or(1, |last| last + 1);
            if let Some(order) = interrupted.take().filter(|_| next < published.version) {
                versions.insert(next, order);
            }
            versions.entry(published.version).or_insert(ordered.order);
        }
        Self(versions)
    }

    /// The training or refresh whose contents this version has: its own, unless it is a rollback.
    pub fn source(&self, version: u64) -> Option<u64> {
        match *self.0.get(&version)? {
            Order::Rollback { to } => self.source(Some(to).filter(|&to| to < version)?),
            _ => Some(version),
        }
    }

    /// Whether a training or a refresh made this version.
    pub fn is_run(&self, version: u64) -> bool {
        self.source(version) == Some(version)
    }

    /// The last training or refresh up to this version, whose alerts stand in it.
    pub fn latest_run(&self, version: u64) -> Option<u64> {
        self.0.range(..=version).map(|(&version, _)| version).rfind(|&version| self.is_run(version))
    }

    /// The night and the epochs of the training whose weights this version has.
    pub fn training(&self, version: u64) -> Option<(u8, u8)> {
        let source = self.source(version)?;
        match self.0[&source] {
            Order::Train { night, epochs } => Some((night, epochs)),
            _ => self.training(*self.0.range(..source).next_back()?.0),
        }
    }
}
