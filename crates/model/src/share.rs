//! The part of a step that is done where the rows are: forward to their embeddings, and back to [exact sums](crate::sums).

use std::{mem, ops::Range, sync::Arc};

use bytemuck::{cast_slice, cast_slice_mut};
use charter::{Input, MemberId, Secret};
use rayon::prelude::*;

use crate::{
    Layout, Levels,
    dither::Dithers,
    encoding::{GRADIENT_BYTES, squash},
    kernel::{Rounded, add_input_product, widely},
    matrix::Floats,
    network::{BLOCK_ROWS, Block, Network, Shape},
    sums::{Counter, Scales},
};

/// As a type parameter, it would have the towers' loops compiled again in each caller's crate.
pub(crate) type Fill<'a> = &'a (dyn Fn(Range<usize>, &mut [Input]) + Sync);

/// Towers whose first layer has been rounded, once for any number of rows.
pub struct RoundedTowers {
    pub(crate) first: Rounded,
    /// All the other weights, as a network with no inputs.
    pub(crate) rest: Network,
}

impl RoundedTowers {
    pub(crate) fn of(network: &Network) -> Self {
        let weights = network.weights[network.shape.ranges().hidden_weight.end..].into();
        let rest = Network { shape: Shape { inputs: 0, ..network.shape }, weights };
        Self { first: Rounded::of(network.hidden_weight()), rest }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let [lines, steps] = self.first.bytes();
        [cast_slice(&self.rest.weights), lines, steps].concat()
    }

    /// Embeds the block of this `index`, with one dither for each value.
    pub(crate) fn embed(
        &self,
        block: &mut Block<Vec<Input>>,
        index: usize,
        fill: Fill,
        (levels, dithers): (&Levels, &[f32]),
        out: &mut [u8],
    ) {
        let (first, rows) = (index * BLOCK_ROWS, out.len() / self.rest.shape.all_outputs());
        block.inputs.resize(rows * self.first.depth, Input::ZERO);
        fill(first..first + rows, &mut block.inputs);
        self.rest.forward_with(block, rows, |hidden, inputs| add_input_product(hidden, inputs, &self.first));
        let values = out.iter_mut().zip(block.outputs.iter()).zip(dithers);
        widely(
            #[inline(always)]
            || {
                for ((byte, &output), &dither) in values {
                    *byte = levels.round(squash(output), dither);
                }
            },
        );
    }
}

/// Takes some of each step's rows through a member's towers. How the rows are dealt among shares changes no bit.
pub struct Share {
    shape: Shape,
    levels: Levels,
    dithers: Dithers,
    /// The towers and the rows of the last `forward`, until their gradients come.
    pending: Option<(Arc<RoundedTowers>, usize)>,
    blocks: Vec<Block<Vec<Input>>>,
    /// One for each thread, with a sum for each weight.
    sums: Vec<Floats>,
}

impl Share {
    /// The key is [`TowerTraining::dither_key`](crate::TowerTraining::dither_key).
    pub fn new(layout: &Layout, member: MemberId, inputs: usize, dither_key: Secret) -> Self {
        Self {
            shape: layout.towers_shape(member, inputs),
            levels: layout.training_levels(member).clone(),
            dithers: Dithers(dither_key),
            pending: None,
            blocks: Vec::new(),
            sums: Vec::new(),
        }
    }

    /// Leaves a share that has no step and no buffers.
    pub(crate) fn take(&mut self) -> Self {
        let (shape, levels, dithers) = (self.shape, self.levels.clone(), self.dithers.clone());
        mem::replace(
            self,
            Self { shape, levels, dithers, pending: None, blocks: Vec::new(), sums: Vec::new() },
        )
    }

    /// `None` unless these are the [`RoundedTowers::to_bytes`] of towers of this shape.
    pub fn read_towers(&self, bytes: &[u8]) -> Option<Arc<RoundedTowers>> {
        let shape = Shape { inputs: 0, ..self.shape };
        let mut weights = Floats::zeros(shape.weights());
        let (rest, first) = bytes.split_at_checked(size_of_val(&weights[..]))?;
        cast_slice_mut(&mut weights).copy_from_slice(rest);
        let first = Rounded::from_bytes(self.shape.inputs, shape.all_hidden(), first)?;
        Some(Arc::new(RoundedTowers { first, rest: Network { shape, weights } }))
    }

    /// Embeds these customers, dithered and rounded to [`Layout::training_levels`]. `fill` is as for
    /// [`Towers`](crate::Towers).
    pub fn forward(
        &mut self,
        towers: Arc<RoundedTowers>,
        customers: &[u64],
        fill: impl Fn(Range<usize>, &mut [Input]) + Sync,
    ) -> Vec<u8> {
        let (rows, width) = (customers.len(), self.shape.all_outputs());
        let mut embeddings = vec![0; rows * width];
        self.blocks.resize_with(self.blocks.len().max(rows.div_ceil(BLOCK_ROWS)), Block::default);
        let blocks = embeddings.par_chunks_mut(BLOCK_ROWS * width).zip(&mut self.blocks).enumerate();
        blocks.for_each(|(index, (out, block))| {
            let dithers = self.dithers.of(&customers[index * BLOCK_ROWS..][..out.len() / width], width);
            towers.embed(block, index, &fill, (&self.levels, &dithers), out);
        });
        self.pending = Some((towers, rows));
        embeddings
    }

    /// Each weight's gradient, summed over the rows of the last `forward`. `None` unless there was one, and the
    /// scales and the gradients fit it.
    pub fn backward(&mut self, scales: &Scales, gradients: &[u8]) -> Option<&[u8]> {
        let ((towers, rows), width) = (self.pending.take()?, self.shape.all_outputs());
        let counter =
            Counter::new(&towers, scales).filter(|_| gradients.len() == rows * width * GRADIENT_BYTES)?;
        let blocks = &mut self.blocks[..rows.div_ceil(BLOCK_ROWS)];
        let each = blocks.len().div_ceil(rayon::current_num_threads()).max(1);
        self.sums.resize_with(self.sums.len().max(blocks.len().div_ceil(each)).max(1), Floats::default);
        let cleared = |sums| cleared(sums, self.shape);
        if rows == 0 {
            return Some(cast_slice(cleared(&mut self.sums[0])));
        }
        let received = gradients.as_chunks().0.par_chunks(each * BLOCK_ROWS * width);
        let parts = (&mut self.sums, blocks.par_chunks_mut(each), received).into_par_iter();
        let parts = parts.map(|(sums, blocks, received)| {
            let sums = cleared(sums);
            for (block, received) in blocks.iter_mut().zip(received.chunks(BLOCK_ROWS * width)) {
                counter.add(block, received, sums);
            }
            sums
        });
        let total = parts.reduce_with(|sums, more| {
            widely(
                #[inline(always)]
                || sums.iter_mut().zip(more).for_each(|(sum, more)| *sum = sum.wrapping_add(*more)),
            );
            sums
        });
        Some(cast_slice(total?))
    }
}

/// The room is that of floats only for its alignment.
pub(crate) fn cleared(room: &mut Floats, shape: Shape) -> &mut [i32] {
    let sums = cast_slice_mut(room.reuse(shape.weights()));
    sums.fill(0);
    sums
}
