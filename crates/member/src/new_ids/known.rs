//! The IDs that a member has been asked about, each as its key's [prefix](charter::CustomerKey::prefix).
//!
//! A prefix is enough: a member's row reaches only a roster place with its own prefix, so no ID can hide behind
//! another's.

use std::collections::HashSet;

use bytes::Bytes;
use charter::Fingerprint;
use data::Scratch;
use rayon::prelude::*;

/// A page of more IDs than this is mapped from a nameless file.
const HELD_IDS: usize = Scratch::SMALL_BYTES / size_of::<u64>();
const PAGE_IDS: usize = 2 * HELD_IDS;
const ROWS_PER_TASK: usize = 1 << 16;

/// Prefixes in rising order.
#[derive(Clone)]
pub struct Page(Bytes);

impl Page {
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let mut aligned = Scratch::zeros(bytes.len());
        aligned.copy_from_slice(bytes);
        Self(aligned.into())
    }

    pub fn of(mut ids: Vec<u64>) -> Self {
        ids.sort_unstable();
        ids.dedup();
        Self::from_bytes(bytemuck::cast_slice(&ids))
    }

    pub fn to_bytes(&self) -> Bytes {
        self.0.clone()
    }

    pub fn ids(&self) -> &[u64] {
        bytemuck::try_cast_slice(&self.0).unwrap_or_default()
    }

    pub fn has(&self, id: u64) -> bool {
        let ids = self.ids();
        (ids.first()..=ids.last()).contains(&Some(&id)) && ids.binary_search(&id).is_ok()
    }

    /// Removes this page's IDs from `wanted`, which is sorted. The search gallops, since either list may be far denser.
    fn strike_from(&self, wanted: &mut Vec<u64>) {
        let mut rest = self.ids();
        if wanted.last() < rest.first() || wanted.first() > rest.last() {
            return;
        }
        wanted.retain(|id| {
            let mut step = 1;
            while rest.get(step - 1).is_some_and(|it| it < id) {
                (rest, step) = (&rest[step..], 2 * step);
            }
            rest = &rest[rest[..rest.len().min(step - 1)].partition_point(|it| it < id)..];
            let is_here = rest.first() == Some(id);
            rest = &rest[usize::from(is_here)..];
            !is_here
        });
    }
}

#[derive(Default)]
pub struct Known {
    /// The first roster's pages come first, so that few IDs are left to look for in the others.
    pages: Vec<Page>,
    loose: HashSet<u64>,
}

impl Known {
    /// Whether an ID is known. Callers ask about additions, so the latest pages are searched first.
    pub fn has(&self, id: u64) -> bool {
        self.loose.contains(&id) || self.pages.iter().rev().any(|page| page.has(id))
    }

    pub fn add(&mut self, ids: impl IntoIterator<Item = u64>) {
        self.loose.extend(ids);
        if self.loose.len() > HELD_IDS {
            self.pages.push(Page::of(std::mem::take(&mut self.loose).into_iter().collect()));
        }
    }

    pub fn add_page(&mut self, page: Page) {
        if page.ids().len() > HELD_IDS { self.pages.push(page) } else { self.add(page.ids().iter().copied()) }
    }

    /// Counts a roster's distinct IDs, which repeat in a dated history, and returns those that are neither known nor in
    /// `also`. A roster that is out of order can only have more IDs counted, never fewer.
    pub fn compare(&self, roster: &[Fingerprint], also: &[Page]) -> (u64, Vec<Page>) {
        let sift = |task: usize| {
            let rows = task * ROWS_PER_TASK..roster.len().min((task + 1) * ROWS_PER_TASK);
            let before = rows.start.checked_sub(1).map(|row| roster[row].stable());
            let mut ids = Vec::from_iter(roster[rows].iter().map(Fingerprint::stable));
            ids.sort_unstable();
            ids.dedup();
            ids.drain(..usize::from(ids.first() == before.as_ref()));
            let count = ids.len() as u64;
            self.pages.iter().chain(also).for_each(|page| page.strike_from(&mut ids));
            ids.retain(|id| !self.loose.contains(id));
            (count, ids)
        };
        let (mut count, mut pages, mut new) = (0, Vec::new(), Vec::new());
        let tasks = Vec::from_iter(0..roster.len().div_ceil(ROWS_PER_TASK));
        for tasks in tasks.chunks(PAGE_IDS / ROWS_PER_TASK) {
            for (more, ids) in tasks.par_iter().map(|&task| sift(task)).collect::<Vec<_>>() {
                count += more;
                new.extend(ids);
                if new.len() >= PAGE_IDS {
                    pages.push(Page::of(std::mem::take(&mut new)));
                }
            }
        }
        pages.extend((!new.is_empty()).then(|| Page::of(new)));
        (count, pages)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn roster(ids: impl Iterator<Item = u64>) -> Vec<Fingerprint> {
        ids.map(|id| Fingerprint((u128::from(id) << 64).to_be_bytes())).collect()
    }

    fn all(pages: &[Page]) -> Vec<u64> {
        pages.iter().flat_map(Page::ids).copied().collect()
    }

    #[test]
    fn exactly_the_ids_that_no_page_has_are_new_and_a_repeat_counts_once() {
        let (mut known, end) = (Known::default(), 3 * (PAGE_IDS + HELD_IDS / 2) as u64);
        let (count, first) = known.compare(&roster((0..end).step_by(3)), &[]);
        assert_eq!((count, first.len()), (end / 3, 2));
        first.into_iter().for_each(|page| known.add_page(page));
        known.add([1, 7]);
        assert_eq!([0, 1, 2, end - 3, end].map(|id| known.has(id)), [true, true, false, true, false]);

        let also = [Page::of(vec![14, 35])];
        for step in [1, 7, 1001] {
            let ids = (0..end + 9).step_by(step);
            let is_new = |id: &u64| (!id.is_multiple_of(3) || *id >= end) && ![1, 7, 14, 35].contains(id);
            let loans = ids.clone().flat_map(|id| std::iter::repeat_n(id, if step == 1 { 1 } else { 3 }));
            let (count, new) = known.compare(&roster(loans), &also);
            assert_eq!(count, ids.clone().count() as u64);
            assert!(all(&new) == Vec::from_iter(ids.filter(is_new)), "every {step}");
        }
    }

    #[test]
    fn a_roster_out_of_order_hides_no_id() {
        let (_, new) = Known::default().compare(&roster([9, 2, 9, 5].into_iter()), &[Page::of(vec![5])]);
        assert_eq!(all(&new), [2, 9]);
    }
}
