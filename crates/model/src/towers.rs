//! A member's half of every panel that seats it.

use std::{iter, ops::Range};

use charter::{Digest, Disclosure, Input, MemberId, Secret, TopLayer};
use rayon::prelude::*;

use crate::{
    Layout, Levels, Plan,
    dither::Dithers,
    encoding::{GRADIENT_BYTES, decode_gradient, squash, squash_slope},
    kernel::{Rounded, add_input_product, add_transposed_input_product, widely},
    layout::seed_name,
    learner::{Learner, shard_rows},
    network::{BLOCK_ROWS, Block, Gradient, Network},
    rates::LearningRates,
    rng::SeededRng,
    tensors::{Reader, WeightsError, Writer},
};

const PREFIX: &str = "towers";
const SALT: &str = "salt";

/// Each shard clears, fills and hands over a whole gradient, which fewer rows would not repay.
const MIN_SHARD_ROWS: usize = 2 * BLOCK_ROWS;

/// A keyed hash of everything that the bank has had these towers learn from, which is stored beside them.
///
/// The bank sees the digests of weights. Without this it could swap two customers, or their gradients, and
/// tell from an unchanged digest that their rows are equal. With it, any two trainings differ.
type Salt = [u8; 32];

fn read_salt(reader: &Reader) -> Result<Salt, WeightsError> {
    Ok(bytemuck::pod_read_unaligned(&reader.vector(SALT, size_of::<Salt>())?))
}

/// One member's towers.
///
/// Their inputs come from a closure, `fill(range, out)`, that writes those rows of the call into
/// `out`, row by row. Inputs should be roughly standardised.
#[derive(Clone)]
pub struct Towers {
    network: Network,
    sealed_levels: Levels,
    salt: Salt,
}

impl Towers {
    pub fn inputs(&self) -> usize {
        self.network.shape.inputs
    }

    /// The values to seal, one byte each, rounded to the nearest of [`Layout::sealed_levels`].
    pub fn embed(&self, rows: usize, fill: impl Fn(Range<usize>, &mut [Input]) + Sync) -> Vec<u8> {
        let width = self.network.shape.all_outputs();
        let mut embeddings = vec![0; rows * width];
        let embedding = Embedding::by(&self.network, &self.sealed_levels);
        let blocks = embeddings.par_chunks_mut(BLOCK_ROWS * width).enumerate();
        let undithered = vec![0.0; rows.min(BLOCK_ROWS) * width];
        blocks.for_each_init(Block::default, |block, (index, out)| {
            embedding.block(block, index, &fill, &undithered, out)
        });
        embeddings
    }

    /// The same towers with as many levels as a byte can hold, for values that never leave their member.
    #[must_use]
    pub fn unrounded(self) -> Self {
        Self { sealed_levels: Levels::new(Levels::FINEST), ..self }
    }

    /// The same weights under a digest that is new for each nonce, and so does not show whether they have changed.
    #[must_use]
    pub fn blinded(self, nonce: Digest) -> Self {
        Self { salt: nonce.then(Digest(self.salt)).0, ..self }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut writer = Writer::default();
        writer.weights(PREFIX, self.network.shape, &self.network.weights);
        writer.vector(SALT, &self.salt);
        writer.finish()
    }

    pub fn from_bytes(layout: &Layout, member: MemberId, bytes: &[u8]) -> Result<Self, WeightsError> {
        let reader = Reader::new(bytes)?;
        let shape = layout.towers_shape(member, reader.inputs(PREFIX)?);
        let network = Network { shape, weights: reader.weights(PREFIX, shape)? };
        Ok(Self { network, sealed_levels: layout.sealed_levels(member).clone(), salt: read_salt(&reader)? })
    }
}

/// One member's towers, with their optimiser.
pub struct TowerTraining {
    learner: Learner,
    training_levels: Levels,
    sealed_levels: Levels,
    dithers: Dithers,
    salt: Salt,
    salt_key: Secret,
    /// The customers of the last `forward`, until their gradients come.
    pending: Option<Vec<u64>>,
    blocks: Vec<Block<Vec<Input>>>,
    shards: Vec<Gradient>,
}

impl TowerTraining {
    /// The first weights come from the member's secret. Whoever knew them could solve the first
    /// embeddings for the member's columns.
    pub fn new(layout: &Layout, member: MemberId, inputs: usize, plan: &Plan, secret: &Secret) -> Self {
        let rates = match layout.top_layer() {
            TopLayer::Panels => LearningRates::of_towers(plan, inputs),
            TopLayer::Anchored => LearningRates::of_anchored_towers(plan, inputs),
        };
        Self::at_rates(layout, member, inputs, (plan, rates), secret)
    }

    pub(crate) fn at_rates(
        layout: &Layout,
        member: MemberId,
        inputs: usize,
        (plan, rates): (&Plan, LearningRates),
        secret: &Secret,
    ) -> Self {
        let shape = layout.towers_shape(member, inputs);
        let network = match layout.disclosure() {
            // Towers that start apart would each show the bank another mixture of the columns. These start
            // alike and silent, and differ only as far as their panels need them to.
            Disclosure::Scores => {
                let mut network =
                    Network::seeded(shape, iter::repeat_with(|| SeededRng::secret(secret, "towers")));
                network.weights[shape.ranges().output_weight].fill(0.0);
                network
            }
            Disclosure::Rich => {
                let rng = |panel| SeededRng::secret(secret, &format!("tower of {}", seed_name(panel)));
                Network::seeded(shape, layout.panels_of(member).map(rng))
            }
        };
        let Plan { rows, steps, step_rows, .. } = plan;
        let salt_key =
            secret.derive(&format!("towers' salt, in {steps} steps of {step_rows} among {rows} rows"));
        Self {
            learner: Learner::new(network, rates),
            training_levels: layout.training_levels(member).clone(),
            sealed_levels: layout.sealed_levels(member).clone(),
            dithers: Dithers::new(secret, "embedding dithers"),
            salt: *salt_key.derive("untrained").expose(),
            salt_key,
            pending: None,
            blocks: Vec::new(),
            shards: Vec::new(),
        }
    }

    /// Embeds all the rows of a step, dithered and rounded to [`Layout::training_levels`]. `customers` has
    /// a number for each row that stands for that customer in every roster.
    pub fn forward(
        &mut self,
        customers: &[u64],
        fill: impl Fn(Range<usize>, &mut [Input]) + Sync,
    ) -> Vec<u8> {
        let (embedding, rows) =
            (Embedding::by(&self.learner.network, &self.training_levels), customers.len());
        let width = embedding.network.shape.all_outputs();
        let mut embeddings = vec![0; rows * width];
        self.pending = Some(customers.to_vec());
        self.blocks.resize_with(rows.div_ceil(BLOCK_ROWS), Block::default);
        let blocks = embeddings.par_chunks_mut(BLOCK_ROWS * width).zip(&mut self.blocks).enumerate();
        blocks.for_each(|(index, (out, block))| {
            let dithers = self.dithers.of(&customers[index * BLOCK_ROWS..][..out.len() / width], width);
            embedding.block(block, index, &fill, &dithers, out);
        });
        embeddings
    }

    /// Applies one update, for the rows of the last `forward`.
    ///
    /// # Panics
    /// Unless it follows a `forward`, with [`Layout::gradient_bytes`] for each of its rows.
    pub fn backward(&mut self, gradients: &[u8]) {
        let customers = self.pending.take().expect("every backward follows a forward of its own");
        let rows = customers.len();
        let mut salt = blake3::Hasher::new_keyed(self.salt_key.expose());
        let customers: Vec<_> = customers.into_iter().map(u64::to_le_bytes).collect();
        self.salt =
            salt.update(&self.salt).update(customers.as_flattened()).update(gradients).finalize().into();

        let network = &self.learner.network;
        let width = network.shape.all_outputs();
        assert_eq!(gradients.len(), rows * width * GRADIENT_BYTES);

        let shard_rows = shard_rows(rows).max(MIN_SHARD_ROWS);
        self.shards.resize_with(rows.div_ceil(shard_rows), Gradient::default);
        let shards = (
            &mut self.shards,
            self.blocks.par_chunks_mut(shard_rows / BLOCK_ROWS),
            gradients.as_chunks().0.par_chunks(shard_rows * width),
        );
        shards.into_par_iter().for_each(|(gradient, blocks, received)| {
            gradient.clear(network.shape);
            for (block, received) in blocks.iter_mut().zip(received.chunks(BLOCK_ROWS * width)) {
                for (output, &bytes) in block.outputs.iter_mut().zip(received) {
                    *output = decode_gradient(bytes) * squash_slope(*output);
                }
                network.backward_with(block, gradient, |at_weight, at_hidden| {
                    add_transposed_input_product(at_weight, &block.inputs, &Rounded::of(at_hidden));
                });
            }
        });
        self.learner.update(&self.shards.iter().collect::<Vec<_>>(), rows);
    }

    pub fn checkpoint(&self) -> Vec<u8> {
        let mut writer = Writer::default();
        self.learner.write(PREFIX, &mut writer);
        writer.vector(SALT, &self.salt);
        writer.finish()
    }

    /// Changes nothing if it fails.
    pub fn restore(&mut self, checkpoint: &[u8]) -> Result<(), WeightsError> {
        let reader = Reader::new(checkpoint)?;
        (self.learner, self.salt) = (self.learner.read(PREFIX, &reader)?, read_salt(&reader)?);
        self.pending = None;
        Ok(())
    }

    pub fn towers(&self) -> Towers {
        Towers {
            network: self.learner.network.clone(),
            sealed_levels: self.sealed_levels.clone(),
            salt: self.salt,
        }
    }
}

/// Towers whose first layer has been rounded, once for any number of blocks.
struct Embedding<'a> {
    network: &'a Network,
    hidden_weight: Rounded,
    levels: &'a Levels,
}

impl<'a> Embedding<'a> {
    fn by(network: &'a Network, levels: &'a Levels) -> Self {
        Self { network, hidden_weight: Rounded::of(network.hidden_weight()), levels }
    }

    fn block(
        &self,
        block: &mut Block<Vec<Input>>,
        index: usize,
        fill: impl Fn(Range<usize>, &mut [Input]),
        dithers: &[f32],
        out: &mut [u8],
    ) {
        let shape = self.network.shape;
        let (first, rows) = (index * BLOCK_ROWS, out.len() / shape.all_outputs());
        block.inputs.resize(rows * shape.inputs, Input::ZERO);
        fill(first..first + rows, &mut block.inputs);
        self.network.forward_with(block, rows, |hidden, inputs| {
            add_input_product(hidden, inputs, &self.hidden_weight)
        });
        let values = out.iter_mut().zip(block.outputs.iter()).zip(dithers);
        widely(
            #[inline(always)]
            || {
                for ((byte, &output), &dither) in values {
                    *byte = self.levels.round(squash(output), dither);
                }
            },
        );
    }
}
