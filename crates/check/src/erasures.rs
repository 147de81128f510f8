//! The erasures and withdrawals that the bank's log has and a revision lacks. Only one of those lets a gateway name a
//! version, and refuse a customer on its roster for want of the bank alone.

use std::collections::HashMap;

use bundle::Snapshot;
use charter::{CustomerId, CustomerKey};
use updates::{EPOCH_UNIX_US, Effect, LogView};

/// For each customer, the position of the first.
pub struct WaitingErasures(HashMap<CustomerKey, u64>);

impl WaitingErasures {
    pub fn of(snapshot: &Snapshot, banks_log: &LogView) -> Self {
        let (index, mut first) = (banks_log.index(), HashMap::new());
        let applied = &snapshot.cursors[snapshot.bundle.charter.bank().index()];
        for step in index.outside(applied) {
            for (customer, _) in step.effects().into_iter().filter(|(_, it)| !matches!(it, Effect::Row)) {
                first.entry(customer).or_insert(step.position());
            }
        }
        Self(first)
    }

    /// Whether one for this customer had been made by this time, as its position tells.
    pub fn has(&self, customer: CustomerId, unix_s: f64) -> bool {
        self.0.get(&customer.key()).is_some_and(|position| (EPOCH_UNIX_US + position) as f64 <= unix_s * 1e6)
    }
}
