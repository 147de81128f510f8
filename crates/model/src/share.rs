//! The part of a step that is done where the rows are: forward to their embeddings, and back to [exact sums](crate::sums).

use std::{
    ops::Range,
    sync::{Arc, Mutex},
};

use bytemuck::{cast_slice, cast_slice_mut};
use charter::{Input, MemberId, Secret};
use rayon::{iter::Either, prelude::*};

use crate::{
    Layout, Levels, Loaded, Loader,
    coarse::{self, CoarseTowers, Scratch, Trace, add_to},
    encoding::{GRADIENT_BYTES, squash},
    kernel::{MAX_SHALLOW_INPUTS, Rounded, ShallowTowers, add_input_product, widely},
    learner::Learner,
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

    fn from_bytes(whole: Shape, bytes: &[u8]) -> Option<Self> {
        let shape = Shape { inputs: 0, ..whole };
        let mut weights = Floats::zeros(shape.weights());
        let (rest, first) = bytes.split_at_checked(size_of_val(&weights[..]))?;
        cast_slice_mut(&mut weights).copy_from_slice(rest);
        let first = Rounded::from_bytes(whole.inputs, shape.all_hidden(), first)?;
        Some(Self { first, rest: Network { shape, weights } })
    }

    /// Embeds the block of this `index`, with one dither for each value. It has its hidden units only if it `is_to_learn`.
    pub(crate) fn embed(
        &self,
        block: &mut Block<Vec<Input>>,
        (index, is_to_learn): (usize, bool),
        fill: Fill,
        (levels, dithers): (&Levels, &[f32]),
        out: &mut [u8],
    ) {
        let (first, rows) = (index * BLOCK_ROWS, out.len() / self.rest.shape.all_outputs());
        block.inputs.resize(rows * self.first.depth, Input::ZERO);
        fill(first..first + rows, &mut block.inputs);
        let (first, Network { shape, weights }) = (&self.first, &self.rest);
        if !is_to_learn && shape.outputs == 1 && first.depth <= MAX_SHALLOW_INPUTS {
            let at = shape.ranges();
            let [hidden_bias, output_weight, output_bias] =
                [at.hidden_bias, at.output_weight, at.output_bias].map(|part| &weights[part]);
            let towers = ShallowTowers { first, hidden_bias, output_weight, output_bias };
            towers.forward(&block.inputs, block.outputs.reuse(out.len()));
        } else {
            self.rest.forward_with(block, rows, |hidden, inputs| add_input_product(hidden, inputs, first));
        }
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

/// The towers as one step of their training uses them.
pub struct StepTowers(Precision);

enum Precision {
    Coarse(CoarseTowers),
    /// With several outputs, each unit has a slope of its own, and bytes are too few for those.
    Fine(RoundedTowers),
}

impl StepTowers {
    pub(crate) fn of(network: &Network) -> Self {
        Self(match network.shape.outputs {
            1 => Precision::Coarse(CoarseTowers::of(network)),
            _ => Precision::Fine(RoundedTowers::of(network)),
        })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        match &self.0 {
            Precision::Coarse(towers) => towers.to_bytes(),
            Precision::Fine(towers) => towers.to_bytes(),
        }
    }

    pub(crate) fn scales(&self, gradients: &[u8]) -> Scales {
        match &self.0 {
            Precision::Coarse(towers) => towers.scales(gradients.as_chunks().0),
            Precision::Fine(towers) => Scales::new(towers, gradients.as_chunks().0),
        }
    }

    pub(crate) fn descend(&self, learner: &mut Learner, scales: &Scales, rows: usize, sums: &[&[u8]]) {
        match self.0 {
            Precision::Coarse(_) => coarse::descend(learner, scales, rows, sums),
            Precision::Fine(_) => scales.descend(learner, rows, sums),
        }
    }
}

/// Takes some of each step's rows through a member's towers. How the rows are dealt among shares changes no bit.
pub struct Share {
    shape: Shape,
    levels: Levels,
    loader: Loader,
    /// The towers and the rows of the last `forward`, until their gradients come.
    pending: Option<(Arc<StepTowers>, Loaded)>,
    /// What each block has left behind, under coarse towers or under fine ones.
    blocks: Vec<(Trace, Block<Vec<Input>>)>,
    /// One for each thread, with a sum for each weight.
    sums: Vec<(Floats, Scratch)>,
}

impl Share {
    /// The key is [`TowerTraining::dither_key`](crate::TowerTraining::dither_key).
    pub fn new(layout: &Layout, member: MemberId, inputs: usize, dither_key: Secret) -> Self {
        let shape = layout.towers_shape(member, inputs);
        Self {
            shape,
            levels: layout.training_levels(member).clone(),
            loader: Loader::new(shape, dither_key),
            pending: None,
            blocks: Vec::new(),
            sums: Vec::new(),
        }
    }

    pub fn loader(&self) -> &Loader {
        &self.loader
    }

    /// `None` unless these are the [`StepTowers::to_bytes`] of towers of this shape.
    pub fn read_towers(&self, bytes: &[u8]) -> Option<Arc<StepTowers>> {
        Some(Arc::new(StepTowers(match self.shape.outputs {
            1 => Precision::Coarse(CoarseTowers::from_bytes(self.shape, bytes)?),
            _ => Precision::Fine(RoundedTowers::from_bytes(self.shape, bytes)?),
        })))
    }

    /// Embeds rows from its [`Self::loader`], dithered and rounded to [`Layout::training_levels`].
    pub fn forward(&mut self, towers: Arc<StepTowers>, rows: Loaded) -> Vec<u8> {
        let width = self.shape.all_outputs();
        let mut embeddings = vec![0; rows.rows() * width];
        self.blocks.resize_with(self.blocks.len().max(rows.0.len()), Default::default);
        let blocks =
            (embeddings.par_chunks_mut(BLOCK_ROWS * width), &rows.0, &mut self.blocks).into_par_iter();
        blocks.with_max_len(1).for_each(|(out, rows, (trace, block))| match &towers.0 {
            Precision::Coarse(towers) => towers.embed(rows, 0, &self.levels, trace, out),
            Precision::Fine(towers) => {
                let rounding = (&self.levels, &rows.dithers(0..width)[..]);
                towers.embed(block, (0, true), &|_, inputs| rows.inputs.read(inputs), rounding, out);
            }
        });
        self.pending = Some((towers, rows));
        embeddings
    }

    /// Each weight's sum over the rows of the last `forward`. `None` unless there was one, and the scales and the
    /// gradients fit it.
    pub fn backward(&mut self, scales: &Scales, gradients: &[u8]) -> Option<&[u8]> {
        let ((towers, rows), shape, width) = (self.pending.take()?, self.shape, self.shape.all_outputs());
        (gradients.len() == rows.rows() * width * GRADIENT_BYTES).then_some(())?;
        let adder = match &towers.0 {
            Precision::Coarse(towers) => Either::Left((scales.0.len() == width).then_some(towers)?),
            Precision::Fine(towers) => Either::Right(Counter::new(towers, scales)?),
        };
        self.sums.resize_with(rayon::current_num_threads(), Default::default);
        let threads = rows.0.len().clamp(1, self.sums.len());
        let received = gradients.as_chunks().0.chunks(BLOCK_ROWS * width);
        // A thread that comes too late for any block has no sums to clear, or to add.
        let blocks = Mutex::new(rows.0.iter().zip(&mut self.blocks).zip(received));
        let parts =
            self.sums[..threads].par_iter_mut().enumerate().filter_map(|(thread, (sums, scratch))| {
                let mut blocks = std::iter::from_fn(|| blocks.lock().ok()?.next()).peekable();
                let sums = (blocks.peek().is_some() || thread == 0).then(|| cleared(sums, shape))?;
                for ((rows, (trace, block)), received) in blocks {
                    match &adder {
                        Either::Left(towers) => towers.add((rows, trace), (scales, received), scratch, sums),
                        Either::Right(counter) => counter.add(block, received, sums),
                    }
                }
                Some(sums)
            });
        let total = parts.reduce_with(|sums, more| {
            widely(
                #[inline(always)]
                || add_to(sums, more),
            );
            sums
        });
        self.loader.take_back(rows);
        Some(cast_slice(total?))
    }
}

/// The room is that of floats only for its alignment.
pub(crate) fn cleared(room: &mut Floats, shape: Shape) -> &mut [i32] {
    let sums = cast_slice_mut(room.reuse(shape.weights()));
    sums.fill(0);
    sums
}
