//! A hash map in many parts, for what is kept of each changed row.
//!
//! One table stands still for seconds while it doubles at 30 million keys, and every member's rows would wait for that.
//! Parts double one at a time, and several threads can write to them at once.

use std::{collections::hash_map::Entry, hash::Hash};

use charter::Row;
use foldhash::HashMap;
use rayon::prelude::*;

use super::Customer;

const PARTS: usize = 256;
/// Fewer items are not worth waking another thread.
const LEAST_SHARED: usize = 8192;

/// Neighbours on a roster share a part, so that a pass over many rows stays within the processor's cache.
pub trait Key: Copy + Hash + Eq + Send + Sync {
    fn part(&self) -> usize;
}

impl Key for Row {
    fn part(&self) -> usize {
        self.0 as usize / 1024 % PARTS
    }
}

impl Key for Customer {
    fn part(&self) -> usize {
        (self.stable >> (u64::BITS - PARTS.ilog2())) as usize
    }
}

impl<K: Key, T: Copy + Hash + Eq + Send + Sync> Key for (K, T) {
    fn part(&self) -> usize {
        self.0.part()
    }
}

pub struct ShardedMap<K, V> {
    /// Empty until the first write.
    parts: Vec<HashMap<K, V>>,
}

impl<K, V> Default for ShardedMap<K, V> {
    fn default() -> Self {
        Self { parts: Vec::new() }
    }
}

impl<K: Key, V: Send + Sync> ShardedMap<K, V> {
    pub fn get(&self, key: &K) -> Option<&V> {
        self.parts.get(key.part())?.get(key)
    }

    pub fn into_keys(self) -> impl Iterator<Item = K> {
        self.parts.into_iter().flat_map(HashMap::into_keys)
    }

    /// Calls `update` on each item, with the map's entry for its `key`. Items that share a key keep their order.
    pub fn update_each<T: Sync>(
        &mut self,
        items: impl IntoIterator<Item = T>,
        key: impl Fn(&T) -> K + Sync,
        update: impl Fn(Entry<K, V>, &T) + Sync,
    ) {
        let items = Vec::from_iter(items);
        if items.is_empty() {
            return;
        }
        self.parts.resize_with(PARTS, HashMap::default);
        if items.len() < LEAST_SHARED {
            for item in &items {
                update(self.parts[key(item).part()].entry(key(item)), item);
            }
            return;
        }
        let mut dealt = Vec::from_iter((0..PARTS).map(|_| Vec::with_capacity(items.len() / PARTS * 5 / 4)));
        items.iter().for_each(|item| dealt[key(item).part()].push(item));
        let parts = self.parts.par_iter_mut().zip(dealt).with_min_len(PARTS * LEAST_SHARED / 2 / items.len());
        parts.for_each(|(part, items)| items.into_iter().for_each(|it| update(part.entry(key(it)), it)));
    }

    /// Sets each key's value, or removes the key if that is `None`.
    pub fn set_each(&mut self, values: impl IntoIterator<Item = (K, Option<V>)>)
    where
        V: Copy,
    {
        self.update_each(
            values,
            |it| it.0,
            |entry, &(_, value)| match (entry, value) {
                (entry, Some(value)) => _ = entry.insert_entry(value),
                (Entry::Occupied(entry), None) => _ = entry.remove(),
                (Entry::Vacant(_), None) => {}
            },
        );
    }
}

#[test]
fn each_keys_items_come_in_order_on_one_thread_and_on_many() {
    for count in [LEAST_SHARED - 1, 50 * LEAST_SHARED] {
        let mut map = ShardedMap::<Row, Vec<usize>>::default();
        let row = |item: &usize| Row(*item as u32 % 1000 * 77);
        map.update_each(0..count, row, |entry, &item| entry.or_default().push(item));
        for key in 0..1000 {
            assert_eq!(map.get(&row(&key)), Some(&Vec::from_iter((key..count).step_by(1000))));
        }
        assert_eq!(map.into_keys().count(), 1000);
    }
    let mut map = ShardedMap::default();
    map.set_each(
        [(1, Some(1)), (2, Some(2)), (1, None), (2, Some(3)), (3, None)].map(|it| (Row(it.0), it.1)),
    );
    assert_eq!([1, 2, 3].map(|key| map.get(&Row(key)).copied()), [None, Some(3), None]);
}
