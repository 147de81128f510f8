//! Where each former row and erasure falls among its customer's others.
//!
//! The former log applied entries in the order in which they stood, and asked apart which tables contained one that
//! had been appended again. Today one position answers both. So such a row takes its first position, but never goes
//! before an earlier row of its customer.

use std::collections::{HashMap, HashSet};

use charter::CustomerKey;

use super::{
    format::keys,
    reader::{Part, customers},
};

#[derive(Default)]
pub struct Timeline {
    /// Only those who were erased, or have a row that was appended again, need any of this.
    followed: HashSet<CustomerKey>,
    /// For each of their rows in order, where it stood, and its position today.
    rows: HashMap<CustomerKey, Vec<(u64, u64)>>,
    /// Those who have been erased since their last row so far.
    erased: HashSet<CustomerKey>,
}

impl Timeline {
    /// The first of two passes over the entries.
    pub fn scout(&mut self, parts: &[Part]) {
        let entry = &parts[0].entry;
        if entry.erases || entry.first_position() < entry.position {
            self.followed.extend(customers(parts));
        }
        self.followed.extend(keys(entry.renewed()));
    }

    /// The second pass, which takes the entries in order.
    pub fn note(&mut self, parts: &[Part]) {
        let entry = &parts[0].entry;
        for customer in customers(parts).into_iter().filter(|it| self.followed.contains(it)) {
            if entry.erases {
                self.erased.insert(customer);
                continue;
            }
            let rows = self.rows.entry(customer).or_default();
            // An erasure needs a position between the rows that it ends and the one that follows it.
            let lowest = rows.last().map_or(0, |row| row.1) + u64::from(self.erased.remove(&customer));
            rows.push((entry.position, entry.first_position().max(lowest)));
        }
    }

    /// Today's position of the row that stood here.
    pub fn position(&self, customer: &CustomerKey, stood: u64) -> u64 {
        self.row_from(customer, stood).unwrap_or(stood)
    }

    /// Today's position of the customer's first row that stood here or later.
    pub fn row_from(&self, customer: &CustomerKey, stood: u64) -> Option<u64> {
        let rows = self.rows.get(customer)?;
        rows.get(rows.partition_point(|row| row.0 < stood)).map(|row| row.1)
    }

    pub fn last_row(&self, customer: &CustomerKey) -> Option<u64> {
        self.rows.get(customer)?.last().map(|row| row.1)
    }
}
