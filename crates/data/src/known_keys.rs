//! Remembering how customers' keys begin, since a dated table has each customer in many rows, and to hash an ID for its
//! key takes longer than all else that is done with its row.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};

use rayon::prelude::*;

/// The most cache lines that are used, which come to a gigabyte.
const MAX_LINES: usize = 1 << 24;

/// A cache of key prefixes. It fills up and then evicts nobody, since every snapshot asks for all customers in turn.
pub(crate) struct KnownKeys(Vec<Line>);

#[derive(Default)]
#[repr(align(64))]
struct Line([Slot; 4]);

/// One customer's entry. Each half is 0 until it is written, and is written once.
#[derive(Default)]
struct Slot {
    tag: AtomicU64,
    prefix: AtomicU64,
}

/// 128 bits that tell one ID from another, and cost far less than its key. One half picks a line, and one is a tag.
pub(crate) type IdHash = [u64; 2];

impl KnownKeys {
    pub fn with_room_for(customers: usize) -> Self {
        Self(
            (0..customers.div_ceil(4).clamp(1, MAX_LINES)).into_par_iter().map(|_| Line::default()).collect(),
        )
    }

    #[inline]
    fn line(&self, [place, _]: IdHash) -> &Line {
        &self.0[((u128::from(place) * self.0.len() as u128) >> u64::BITS) as usize]
    }

    #[inline]
    pub fn prefetch(&self, id: IdHash) {
        crate::prefetch(Some(self.line(id)));
    }

    /// The prefix of a customer's key, from `work_out` unless it is known.
    #[inline]
    pub fn prefix(&self, id: IdHash, work_out: impl FnOnce() -> u64) -> u64 {
        let (Line(slots), tag) = (self.line(id), id[1] | 1);
        // Which slot has it cannot be foreseen, so all four are read with no branch.
        let own = |it: &Slot| it.prefix.load(Relaxed) * u64::from(it.tag.load(Relaxed) == tag);
        match slots.iter().fold(0, |found, slot| found | own(slot)) {
            0 => {
                let prefix = work_out();
                let take = |it: &&Slot| {
                    it.tag.load(Relaxed) == 0 && it.tag.compare_exchange(0, tag, Relaxed, Relaxed).is_ok()
                };
                slots.iter().find(take).inspect(|slot| slot.prefix.store(prefix, Relaxed));
                prefix
            }
            prefix => prefix,
        }
    }
}

#[test]
fn a_key_is_worked_out_once_if_there_is_room_for_it_and_otherwise_each_time() {
    let (known, mut worked_out) = (KnownKeys::with_room_for(4), Vec::new());
    for customer in (1..=6).chain(1..=6) {
        let work_out = || {
            worked_out.push(customer);
            100 + customer
        };
        assert_eq!(known.prefix([customer, 2 * customer], work_out), 100 + customer);
    }
    assert_eq!(worked_out, [1, 2, 3, 4, 5, 6, 5, 6]);
}
