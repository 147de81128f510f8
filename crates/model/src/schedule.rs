use charter::Step;

use crate::{Plan, rng::SeededRng};

/// Beyond this many rows, neighbours are shuffled together. That bounds the memory for an epoch's
/// order, and lets a table that is larger than memory be read in runs.
const MAX_RUNS: usize = 1 << 20;

/// Which rows each step learns from. Everyone derives the same schedule from the plan and the seed.
pub struct Schedule {
    rows: usize,
    step_rows: usize,
    run_rows: usize,
    seed: u64,
    /// The epoch that `order` was last shuffled for.
    epoch: Option<u64>,
    order: Vec<u32>,
}

impl Schedule {
    pub fn new(plan: &Plan, seed: u64) -> Self {
        let Plan { rows, step_rows, .. } = *plan;
        let run_rows = rows.div_ceil(MAX_RUNS).next_power_of_two();
        Self { rows, step_rows, run_rows, seed, epoch: None, order: Vec::new() }
    }

    /// The positions, among the labelled rows, that take the weights from this step to the next.
    pub fn positions(&mut self, step: Step) -> Vec<u32> {
        let mut positions = Vec::with_capacity(self.step_rows);
        while positions.len() < self.step_rows {
            let seen = u128::from(step.0) * self.step_rows as u128 + positions.len() as u128;
            let (epoch, start) = ((seen / self.rows as u128) as u64, (seen % self.rows as u128) as usize);
            self.shuffle_for(epoch);
            let end = self.rows.min(start + self.step_rows - positions.len());
            positions.extend((start..end).map(|place| self.position_at(place)));
        }
        positions
    }

    fn shuffle_for(&mut self, epoch: u64) {
        if self.epoch.replace(epoch) != Some(epoch) {
            self.order = (0..(self.rows / self.run_rows) as u32).collect();
            SeededRng::new(self.seed, &format!("epoch {epoch}")).shuffle(&mut self.order);
        }
    }

    /// The few rows after the last whole run keep their place.
    fn position_at(&self, place: usize) -> u32 {
        match self.order.get(place / self.run_rows) {
            Some(&run) => (run as usize * self.run_rows + place % self.run_rows) as u32,
            None => place as u32,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn schedule(rows: usize, step_rows: usize) -> Schedule {
        Schedule::new(&Plan { step_rows, ..Plan::refit(rows) }, 5)
    }

    #[test]
    fn every_epoch_meets_every_row_once_in_a_new_order() {
        for (rows, step_rows) in [(20, 64), (1000, 96), (2 * MAX_RUNS + 3, 50_000)] {
            let mut schedule = schedule(rows, step_rows);
            let seen: Vec<_> = (0..).flat_map(|step| schedule.positions(Step(step))).take(2 * rows).collect();
            assert_ne!(seen[..rows], seen[rows..]);
            for epoch in seen.chunks(rows) {
                let mut sorted = epoch.to_vec();
                sorted.sort_unstable();
                assert!(sorted.into_iter().eq(0..rows as u32));
            }
        }
    }

    #[test]
    fn a_step_does_not_depend_on_the_steps_asked_before() {
        let mut used = schedule(1000, 96);
        for step in [40, 10, 11, 0].map(Step) {
            assert_eq!(used.positions(step), schedule(1000, 96).positions(step));
        }
    }
}
