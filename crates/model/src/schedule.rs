//! Which rows each step learns from.
//!
//! A shuffle of the positions would be another order altogether as soon as one customer gained a label.
//! The model would then change from night to night for no reason in the data. That moves decisions, and
//! shows the bank a new view of each member's columns. So a keyed hash of the customer sets their place
//! in each epoch, and a newcomer takes a place among the others without disturbing their order.

use std::{hash::Hasher, ops::Range};

use charter::Step;
use rayon::prelude::*;
use siphasher::sip::SipHasher13;

use crate::Plan;

/// With more rows than this many bits can count, neighbours whose numbers start alike move together as a
/// run. That bounds the memory for an epoch's order, and lets a table larger than memory be read in runs.
const RUN_BITS: u32 = 20;
const TASK_RUNS: usize = 1 << 14;
const BUCKET_RUNS: usize = 4;

/// Everyone derives the same schedule from the plan, the seed and the labelled customers.
#[derive(Clone)]
pub struct Schedule {
    rows: usize,
    step_rows: usize,
    seed: u64,
    /// The epoch that `runs` was last sorted for.
    epoch: Option<u64>,
    runs: Vec<Run>,
    /// Room for sorting them.
    spare: Vec<Run>,
}

#[derive(Clone, Default)]
struct Run {
    /// What its customers' numbers have in common.
    prefix: u64,
    positions: Range<u32>,
    /// How many rows come before it in the epoch. During a sort, this is its hash.
    place: u64,
}

impl Schedule {
    /// `customers` has a number for each labelled row, which stands for that customer in every roster.
    ///
    /// # Panics
    /// Unless there is one for each of the plan's rows.
    pub fn new(plan: &Plan, seed: u64, customers: impl IntoIterator<Item = u64>) -> Self {
        let Plan { rows, step_rows, .. } = *plan;
        let shift = if rows > 1 << RUN_BITS { u64::BITS - RUN_BITS } else { 0 };
        let mut runs = Vec::<Run>::new();
        for (prefix, position) in customers.into_iter().map(|customer| customer >> shift).zip(0..) {
            match runs.last_mut() {
                Some(run) if run.prefix == prefix => run.positions.end += 1,
                _ => runs.push(Run { prefix, positions: position..position + 1, place: 0 }),
            }
        }
        assert_eq!(runs.last().map(|run| run.positions.end as usize), Some(rows));
        Self { rows, step_rows, seed, epoch: None, runs, spare: Vec::new() }
    }

    /// The positions, among the labelled rows, that take the weights from this step to the next.
    pub fn positions(&mut self, step: Step) -> Vec<u32> {
        let mut positions = Vec::with_capacity(self.step_rows);
        while positions.len() < self.step_rows {
            let seen = u128::from(step.0) * self.step_rows as u128 + positions.len() as u128;
            let (epoch, place) = ((seen / self.rows as u128) as u64, (seen % self.rows as u128) as u64);
            self.sort_for(epoch);
            let runs = &self.runs[self.runs.partition_point(|run| run.place <= place) - 1..];
            let rest =
                runs.iter().flat_map(|run| run.positions.clone()).skip((place - runs[0].place) as usize);
            positions.extend(rest.take(self.step_rows - positions.len()));
        }
        positions
    }

    fn sort_for(&mut self, epoch: u64) {
        if self.epoch.replace(epoch) == Some(epoch) {
            return;
        }
        self.runs.par_iter_mut().with_min_len(TASK_RUNS).for_each(|run| {
            let mut hasher = SipHasher13::new_with_keys(self.seed, epoch);
            hasher.write(&run.prefix.to_le_bytes());
            run.place = hasher.finish();
        });
        // Hashes are spread evenly, so their first bits nearly sort them.
        let bucket =
            |run: &Run| ((u128::from(run.place) * self.runs.len() as u128) >> 64) as usize / BUCKET_RUNS;
        let mut ends = vec![0_u32; self.runs.len().div_ceil(BUCKET_RUNS) + 1];
        self.runs.iter().for_each(|run| ends[bucket(run) + 1] += 1);
        (1..ends.len()).for_each(|at| ends[at] += ends[at - 1]);
        self.spare.resize(self.runs.len(), Run::default());
        for run in &self.runs {
            let end = &mut ends[bucket(run)];
            self.spare[*end as usize] = run.clone();
            *end += 1;
        }
        (self.spare.par_chunk_by_mut(|one, next| bucket(one) == bucket(next)))
            .for_each(|runs| runs.sort_unstable_by_key(|run| (run.place, run.positions.start)));
        std::mem::swap(&mut self.runs, &mut self.spare);
        let mut place = 0;
        for run in &mut self.runs {
            run.place = place;
            place += run.positions.len() as u64;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const LARGE: u64 = (2 << RUN_BITS) + 3;

    /// Numbers that rise evenly, as a roster's do.
    fn customers(rows: u64) -> Vec<u64> {
        (0..rows).map(|row| row * (u64::MAX / rows)).collect()
    }

    fn schedule(customers: &[u64], step_rows: usize) -> Schedule {
        Schedule::new(&Plan { step_rows, ..Plan::refit(customers.len()) }, 5, customers.iter().copied())
    }

    /// The customers of the first two epochs, in the order that they are met.
    fn met(customers: &[u64], step_rows: usize) -> Vec<u64> {
        let mut schedule = schedule(customers, step_rows);
        let positions = (0..).flat_map(|step| schedule.positions(Step(step))).take(2 * customers.len());
        positions.map(|at| customers[at as usize]).collect()
    }

    #[test]
    fn every_epoch_meets_every_row_once_in_a_new_order() {
        for (rows, step_rows) in [(20, 64), (1000, 96), (LARGE, 50_000)] {
            let customers = customers(rows);
            let mut met = met(&customers, step_rows);
            let (first, second) = met.split_at_mut(customers.len());
            assert_ne!(first, second);
            for epoch in [first, second] {
                epoch.sort_unstable();
                assert!(*epoch == customers);
            }
        }
    }

    #[test]
    fn new_labels_leave_everyone_else_in_the_same_order() {
        let is_regular = |customer: &u64| customer % 101 != 1;
        for (rows, step_rows) in [(1000, 96), (LARGE, 50_000)] {
            let tonight = customers(rows);
            let last_night: Vec<_> = tonight.iter().copied().filter(is_regular).collect();
            assert!(last_night.len() < tonight.len());
            assert!(met(&tonight, step_rows).into_iter().filter(is_regular).eq(met(&last_night, step_rows)));
        }
    }

    #[test]
    fn a_step_does_not_depend_on_the_steps_asked_before() {
        let fresh = schedule(&customers(1000), 96);
        let mut used = fresh.clone();
        for step in [40, 10, 11, 0].map(Step) {
            assert_eq!(used.positions(step), fresh.clone().positions(step));
        }
    }
}
