//! The part of a step that needs no weights, and so can be done while the step before it waits for its gradients.

use std::{
    borrow::Cow,
    ops::Range,
    sync::{Arc, Mutex, MutexGuard, PoisonError},
};

use charter::{Input, Secret};
use rayon::prelude::*;

use crate::{
    dither::Dithers,
    kernel::{bytes::Shifted, widely},
    network::{BLOCK_ROWS, Shape},
    share::Fill,
};

/// Makes a step's rows ready for one member's towers.
#[derive(Clone)]
pub struct Loader {
    shape: Shape,
    dithers: Dithers,
    /// The blocks of steps that are over. Fresh memory would cost more than filling it does.
    spare: Arc<Mutex<Vec<RowBlock>>>,
}

/// The inputs and dithers of some rows.
pub struct Loaded(pub(crate) Vec<RowBlock>);

#[derive(Default)]
pub struct RowBlock {
    pub inputs: Shifted<false>,
    /// Row by row, one for each of the towers' outputs.
    dithers: Vec<f32>,
    /// One for each row.
    pub slope_dithers: Vec<f32>,
}

impl Loader {
    pub(crate) fn new(shape: Shape, dither_key: Secret) -> Self {
        Self { shape, dithers: Dithers(dither_key), spare: Arc::default() }
    }

    /// `customers` has a number for each row that stands for that customer in every roster. `fill` is as for
    /// [`Towers`](crate::Towers).
    pub fn load(&self, customers: &[u64], fill: impl Fn(Range<usize>, &mut [Input]) + Sync) -> Loaded {
        self.load_by(customers, &fill)
    }

    fn load_by(&self, customers: &[u64], fill: Fill) -> Loaded {
        let width = self.shape.all_outputs();
        let load = |(index, customers): (usize, &[u64])| {
            let mut block = self.spare().pop().unwrap_or_default();
            let rows = index * BLOCK_ROWS..index * BLOCK_ROWS + customers.len();
            widely(
                #[inline(always)]
                || block.inputs.fill(rows.len(), self.shape.inputs, |out| fill(rows, out)),
            );
            block.dithers.clear();
            block.slope_dithers.clear();
            let mut own = vec![0.0; width + 1];
            for &customer in customers {
                self.dithers.fill(customer, &mut own);
                block.dithers.extend(&own[..width]);
                block.slope_dithers.push(own[width]);
            }
            block
        };
        Loaded(customers.par_chunks(BLOCK_ROWS).enumerate().map(load).collect())
    }

    pub(crate) fn take_back(&self, rows: Loaded) {
        self.spare().extend(rows.0);
    }

    fn spare(&self) -> MutexGuard<'_, Vec<RowBlock>> {
        self.spare.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Loaded {
    pub fn rows(&self) -> usize {
        self.0.iter().map(RowBlock::rows).sum()
    }
}

impl RowBlock {
    pub fn rows(&self) -> usize {
        self.slope_dithers.len()
    }

    /// Those of some of the outputs, row by row.
    pub fn dithers(&self, outputs: Range<usize>) -> Cow<'_, [f32]> {
        match self.dithers.len() / self.rows() {
            width if width == outputs.len() => Cow::Borrowed(&self.dithers),
            width => self.dithers.chunks(width).flat_map(|row| &row[outputs.clone()]).copied().collect(),
        }
    }
}
