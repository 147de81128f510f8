//! From customers' keys back to their IDs, which only the table has.

use std::collections::{HashMap, HashSet};

use charter::{CustomerId, CustomerKey};

use super::Source;
use crate::DataError;

impl Source {
    /// The IDs of those of these customers who have a row. The table is read only if there are any to look for.
    pub fn ids_of(
        &self,
        customers: &HashSet<CustomerKey>,
    ) -> Result<HashMap<CustomerKey, CustomerId>, DataError> {
        let mut found = HashMap::new();
        if !customers.is_empty() {
            self.scan(&[], |batch| {
                for (at, key) in batch.live().filter(|(_, key)| customers.contains(key)) {
                    found.insert(*key, batch.ids.text.value(at).parse().expect("every ID was checked"));
                }
                Ok(())
            })?;
        }
        Ok(found)
    }

    /// Those of these customers who have no row, not even one that is marked as deleted.
    pub fn unmentioned(
        &self,
        mut customers: HashSet<CustomerKey>,
    ) -> Result<HashSet<CustomerKey>, DataError> {
        if !customers.is_empty() {
            self.scan(&[], |batch| {
                batch.ids.keys.iter().for_each(|key| _ = customers.remove(key));
                Ok(())
            })?;
        }
        Ok(customers)
    }
}
