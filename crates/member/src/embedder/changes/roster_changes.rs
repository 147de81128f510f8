//! The customers whom the bank has added to one version's roster, and erased from it.

use std::collections::HashMap;

use charter::{CustomerKey, Fingerprint, Life, RosterChange, RosterChecksums, Row};
use data::Roster;

/// This bounds what the bank can make an embedder hold for one version, at about 600 MB.
pub const MAX_ROSTER_CHANGES: usize = 4 << 20;

#[derive(Default)]
pub struct RosterChanges {
    changes: Vec<Held>,
    checksums: RosterChecksums,
    /// For each addition, its index in `changes`.
    additions: Vec<u32>,
    /// For each customer who has a change, the index of their latest.
    latest: HashMap<CustomerKey, u32>,
    /// For this many of the changes, this embedder has checked which additions the member has already answered.
    pub checked: usize,
}

struct Held {
    key: CustomerKey,
    /// The added customer's ID, or `None` for an erasure.
    added: Option<Box<str>>,
    /// What `latest` held for the customer before.
    earlier: Option<u32>,
    /// The life for which the customer was added.
    life: Life,
}

/// A customer whom the bank has added, and has not erased since.
pub struct Addition<'a> {
    pub customer: &'a str,
    pub key: CustomerKey,
    /// How many changes come before it.
    pub place: usize,
}

impl RosterChanges {
    pub fn len(&self) -> usize {
        self.changes.len()
    }

    pub fn push(&mut self, change: &RosterChange) {
        let (key, place) = (change.key(), self.changes.len() as u32);
        let (added, life) = match *change {
            RosterChange::Added(customer, life) => (Some(customer.as_str().into()), life),
            RosterChange::Erased(_) => (None, Life::EMPTY),
        };
        self.checksums.push(change);
        self.additions.extend(added.is_some().then_some(place));
        self.changes.push(Held { key, added, earlier: self.latest.insert(key, place), life });
    }

    /// Keeps only the first `len` changes, or none if those have another checksum. Returns whether it now has those.
    pub fn keep_first(&mut self, len: usize, checksum: u64) -> bool {
        if len <= self.len() {
            self.truncate(if self.checksums.of_first(len) == checksum { len } else { 0 });
        }
        len == self.len()
    }

    pub fn truncate(&mut self, len: usize) {
        for Held { key, earlier, .. } in self.changes.drain(len.min(self.changes.len())..).rev() {
            match earlier {
                Some(earlier) => self.latest.insert(key, earlier),
                None => self.latest.remove(&key),
            };
        }
        self.checksums.truncate(len);
        self.checked = self.checked.min(len);
        self.additions.truncate(self.additions_before(len));
    }

    /// The customer's row, unless they are unknown or erased, or were added only after the first `changes`.
    pub fn row(&self, roster: &Roster, key: &CustomerKey, changes: usize) -> Option<Row> {
        let Some(&place) = self.latest.get(key) else { return roster.row_of_key(key) };
        let counts = (place as usize) < changes && self.changes[place as usize].added.is_some();
        counts.then(|| Row((roster.len() + self.additions_before(place as usize)) as u32))
    }

    /// The life for which the customer was added, if that is their latest change.
    pub fn added_for(&self, key: &CustomerKey) -> Option<Life> {
        let latest = &self.changes[*self.latest.get(key)? as usize];
        latest.added.is_some().then_some(latest.life)
    }

    pub fn fingerprint(&self, roster: &Roster, row: Row) -> Option<Fingerprint> {
        let Some(addition) = (row.0 as usize).checked_sub(roster.len()) else {
            return Some(roster.fingerprint(row));
        };
        Some(self.changes[*self.additions.get(addition)? as usize].key.fingerprint(&roster.salt()))
    }

    /// The additions in this range of the changes that no later change has undone or repeated.
    pub fn additions(&self, places: std::ops::Range<usize>) -> impl Iterator<Item = Addition<'_>> {
        places.filter_map(|place| {
            let Held { key, added, .. } = &self.changes[place];
            let customer = added.as_deref().filter(|_| self.latest[key] as usize == place)?;
            Some(Addition { customer, key: *key, place })
        })
    }

    /// The [additions](Self::additions) of the wanted customers.
    pub fn additions_among(
        &self,
        is_wanted: impl Fn(&CustomerKey) -> bool,
    ) -> impl Iterator<Item = Addition<'_>> {
        let places = (0..self.len()).filter(move |&place| is_wanted(&self.changes[place].key));
        places.flat_map(|place| self.additions(place..place + 1))
    }

    fn additions_before(&self, place: usize) -> usize {
        self.additions.partition_point(|&addition| (addition as usize) < place)
    }
}

#[cfg(test)]
mod tests {
    use charter::CustomerId;
    use data::CustomerList;

    use super::*;

    #[test]
    fn a_customer_who_returns_gets_a_new_row_and_truncating_undoes_it() {
        let roster = Roster::for_inspection(&CustomerList::sorted((0..3).map(CustomerId::from))).unwrap();
        let [old, new] = [1, 7].map(CustomerId::from);
        let mut changes = RosterChanges::default();
        let rows =
            |changes: &RosterChanges, counted| [old, new].map(|it| changes.row(&roster, &it.key(), counted));
        [
            RosterChange::Added(new, Life::EMPTY),
            RosterChange::Erased(old.key()),
            RosterChange::Added(old, Life([1; 16])),
        ]
        .iter()
        .for_each(|change| changes.push(change));
        assert_eq!(rows(&changes, 3), [Some(Row(4)), Some(Row(3))]);
        assert_eq!(rows(&changes, 2), [None, Some(Row(3))]);
        assert_eq!(changes.fingerprint(&roster, Row(4)), Some(old.key().fingerprint(&roster.salt())));
        assert_eq!(changes.added_for(&old.key()), Some(Life([1; 16])));
        changes.truncate(2);
        assert_eq!((rows(&changes, 3), changes.fingerprint(&roster, Row(4))), ([None, Some(Row(3))], None));
        changes.truncate(0);
        assert_eq!(rows(&changes, 3), [roster.row(old), None]);
    }

    #[test]
    fn a_list_is_kept_only_if_it_is_the_coordinators() {
        let list = |ids: [u64; 3]| {
            let mut changes = RosterChanges::default();
            ids.iter().for_each(|&id| changes.push(&RosterChange::Added(id.into(), Life::EMPTY)));
            changes
        };
        let kept = |len: usize, coordinators| {
            let mut held = list([1, 2, 3]);
            (held.keep_first(len, list(coordinators).checksums.of_first(len.min(3))), held.len())
        };
        assert_eq!([kept(3, [1, 2, 3]), kept(2, [1, 2, 9])], [(true, 3), (true, 2)]);
        assert_eq!([kept(3, [9, 2, 3]), kept(4, [1, 2, 3])], [(false, 0), (false, 3)]);
    }
}
