//! A member's half of every panel that seats it.

use std::{iter, ops::Range, sync::Arc};

use charter::{Digest, Disclosure, Input, MemberId, Secret, TopLayer};
use rayon::prelude::*;

use crate::{
    Layout, Levels, Loaded, Loader, Plan,
    dither::Dithers,
    encoding::GRADIENT_BYTES,
    layout::seed_name,
    learner::Learner,
    network::{BLOCK_ROWS, Block, Network},
    rates::LearningRates,
    rng::SeededRng,
    share::{RoundedTowers, Share, StepTowers},
    sums::Scales,
    tensors::{Reader, WeightsError, Writer},
};

const PREFIX: &str = "towers";
const BLANK: &str = "blank";
const SALT: &str = "salt";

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
    /// The inputs of a customer with no record, if the sealed levels have a mark for one.
    blank: Option<Vec<Input>>,
}

impl Towers {
    pub fn inputs(&self) -> usize {
        self.network.shape.inputs
    }

    /// The values to seal, one byte each, rounded to the nearest of [`Layout::sealed_levels`].
    pub fn embed(&self, rows: usize, fill: impl Fn(Range<usize>, &mut [Input]) + Sync) -> Vec<u8> {
        let width = self.network.shape.all_outputs();
        let mut embeddings = vec![0; rows * width];
        let towers = RoundedTowers::of(&self.network);
        let blocks = embeddings.par_chunks_mut(BLOCK_ROWS * width).enumerate();
        let undithered = vec![0.0; rows.min(BLOCK_ROWS) * width];
        blocks.for_each_init(Block::default, |block, (index, out)| {
            towers.embed(block, (index, false), &fill, (&self.sealed_levels, &undithered), out);
            let Some(blank) = &self.blank else { return };
            for (row, out) in out.chunks_mut(width).enumerate() {
                if block.inputs[row * blank.len()..].starts_with(blank) {
                    out.fill(Levels::NO_RECORD);
                }
            }
        });
        embeddings
    }

    /// Has these towers recognise a customer with no record by the inputs that `fill` writes.
    #[must_use]
    pub fn with_blank(self, fill: impl FnOnce(&mut [Input])) -> Self {
        let mut inputs = vec![Input::ZERO; self.inputs()];
        fill(&mut inputs);
        Self { blank: self.sealed_levels.marks_no_record().then_some(inputs), ..self }
    }

    /// These towers with as many levels as a byte can hold, for values that never leave their member.
    #[must_use]
    pub fn unrounded(self) -> Self {
        Self { sealed_levels: Levels::new(Levels::FINEST), blank: None, ..self }
    }

    /// These towers under a digest that is new for each nonce, and so does not show whether they have changed.
    #[must_use]
    pub fn blinded(self, nonce: Digest) -> Self {
        Self { salt: nonce.then(Digest(self.salt)).0, ..self }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut writer = Writer::default();
        writer.weights(PREFIX, self.network.shape, &self.network.weights);
        writer.vector(SALT, &self.salt);
        if let Some(blank) = &self.blank {
            writer.vector(BLANK, &Vec::from_iter(blank.iter().map(|input| i16::from(input.0))));
        }
        writer.finish()
    }

    pub fn from_bytes(layout: &Layout, member: MemberId, bytes: &[u8]) -> Result<Self, WeightsError> {
        let reader = Reader::new(bytes)?;
        let shape = layout.towers_shape(member, reader.inputs(PREFIX)?);
        let network = Network { shape, weights: reader.weights(PREFIX, shape)? };
        let blank = (reader.count_under(BLANK) > 0).then(|| reader.vector::<i16>(BLANK, shape.inputs));
        let blank = blank.transpose()?.map(|it| it.into_iter().map(|steps| Input(steps as i8)).collect());
        Ok(Self {
            network,
            sealed_levels: layout.sealed_levels(member).clone(),
            salt: read_salt(&reader)?,
            blank,
        })
    }
}

/// One member's towers, with their optimiser.
pub struct TowerTraining {
    learner: Learner,
    sealed_levels: Levels,
    salt: Salt,
    salt_key: Secret,
    /// The step that has gone forward, until its gradients come.
    pending: Option<(Arc<StepTowers>, Vec<u64>)>,
    /// For a caller that holds all of the rows itself.
    whole: Share,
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
            sealed_levels: layout.sealed_levels(member).clone(),
            salt: *salt_key.derive("untrained").expose(),
            salt_key,
            pending: None,
            whole: Share::new(layout, member, inputs, Self::dither_key(secret)),
        }
    }

    /// What [`Share::new`] needs of the member's secret.
    pub fn dither_key(secret: &Secret) -> Secret {
        Dithers::new(secret, "embedding dithers").0
    }

    /// The length of what [`Share::backward`] returns.
    pub fn sum_bytes(&self) -> usize {
        self.learner.network.weights.len() * size_of::<i32>()
    }

    /// Begins a step, whose rows may be dealt among any [`Share`]s. `customers` has a number for each row that stands
    /// for that customer in every roster.
    pub fn begin_step(&mut self, customers: Vec<u64>) -> Arc<StepTowers> {
        let towers = Arc::new(StepTowers::of(&self.learner.network));
        self.pending = Some((towers.clone(), customers));
        towers
    }

    /// What every share must count in, given the gradients of all of the step's rows.
    ///
    /// # Panics
    /// Unless a step has begun, and there are [`Layout::gradient_bytes`] for each of its rows.
    pub fn scales(&self, gradients: &[u8]) -> Scales {
        let (towers, customers) = self.pending.as_ref().expect("a step has begun");
        assert_eq!(
            gradients.len(),
            customers.len() * self.learner.network.shape.all_outputs() * GRADIENT_BYTES
        );
        towers.scales(gradients)
    }

    /// Applies the step's update, from what each share's `backward` has returned.
    ///
    /// # Panics
    /// Unless a step has begun, and each of the sums is [`Self::sum_bytes`] long.
    pub fn end_step(&mut self, gradients: &[u8], scales: &Scales, sums: &[&[u8]]) {
        let (towers, customers) = self.pending.take().expect("a step has begun");
        self.note_step(&customers, gradients);
        towers.descend(&mut self.learner, scales, customers.len(), sums);
    }

    /// Adds a step to the [`Salt`].
    pub(crate) fn note_step(&mut self, customers: &[u64], gradients: &[u8]) {
        let mut salt = blake3::Hasher::new_keyed(self.salt_key.expose());
        salt.update(&self.salt).update(bytemuck::cast_slice(customers));
        self.salt = salt.update(gradients).finalize().into();
    }

    /// Each tower by itself, before any step. Since towers share nothing, they learn the same bits apart.
    pub(crate) fn apart(&self) -> impl Iterator<Item = Learner> {
        self.learner.apart()
    }

    pub(crate) fn rejoined<'a>(&self, apart: impl Iterator<Item = &'a Learner>) -> Towers {
        let mut towers = self.towers();
        apart.enumerate().for_each(|(at, tower)| towers.network.rejoin(at, &tower.network));
        towers
    }

    pub fn loader(&self) -> &Loader {
        self.whole.loader()
    }

    /// Begins a step with all of its rows in one share. See [`Loader::load`].
    pub fn forward(
        &mut self,
        customers: &[u64],
        fill: impl Fn(Range<usize>, &mut [Input]) + Sync,
    ) -> Vec<u8> {
        self.forward_loaded(customers.to_vec(), self.loader().load(customers, fill))
    }

    /// Begins a step with rows that its [`Self::loader`] has already loaded.
    pub fn forward_loaded(&mut self, customers: Vec<u64>, rows: Loaded) -> Vec<u8> {
        let towers = self.begin_step(customers);
        self.whole.forward(towers, rows)
    }

    /// Ends the step of the last `forward`.
    ///
    /// # Panics
    /// Unless it follows a `forward`, with [`Layout::gradient_bytes`] for each of its rows.
    pub fn backward(&mut self, gradients: &[u8]) {
        let scales = self.scales(gradients);
        let (towers, customers) = self.pending.take().expect("a step has begun");
        self.note_step(&customers, gradients);
        let sums =
            self.whole.backward(&scales, gradients).expect("every backward follows a forward of its own");
        towers.descend(&mut self.learner, &scales, customers.len(), &[sums]);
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
            blank: None,
        }
    }
}
