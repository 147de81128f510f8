//! The bank's half of every panel.
//!
//! Embeddings come as one slice for each member. Every function here panics if a slice is not
//! [`Layout::embedding_bytes`] for each row, so check what arrives from the network first.
//!
//! Where the charter names application fields, the refit gives every head an input for each. An `application`
//! has a value for each, or NaN, which is read as the median. An empty one stands for the median loan.
//! Where it names products, an `application` ends with the place of one.

use std::ops::Range;

use arrayvec::ArrayVec;
use charter::{Charter, Disclosure, Epsilon, MemberId, Secret, Step, TopLayer};
use rayon::prelude::*;

use crate::{
    Layout, Levels, Plan, Schedule,
    alerts::{Alerts, Boundary, Examined, OwnHead, Records},
    applicant_lanes::ApplicantLanes,
    embeddings::{Embeddings, Replies},
    fields::{Applications, FieldInputs, Fields},
    head_lanes::{HeadLanes, LANES},
    layout::seed_name,
    learner::{Learner, TASK_WEIGHTS, shard_rows},
    matrix::cut,
    monotone::Monotone,
    network::{BLOCK_ROWS, Block, Gradient, Network},
    privacy::{Noise, base_log_odds, log_odds, sigmoid},
    rates::LearningRates,
    refit::Refit,
    rng::SeededRng,
    slopes,
    sum_head::{self, GradientRounding},
    tensors::{Reader, WeightsError, Writer},
    terms,
};

/// A guess at any lender's odds of default. The true odds would leak into the first gradients.
const FIRST_LOG_ODDS: f32 = -2.0;

/// So many rows go through sums sooner than another thread could wake.
const TASK_ROWS: usize = 3072;

/// Only the heads of the anchored layer have a tensor of this name.
const ANCHORED: &str = "anchored";
const NO_RECORD: &str = "no_record";
const BASE_LOG_ODDS: &str = "base_log_odds";
const SLOPES: &str = "slopes";
const TYPICAL: &str = "typical";

/// Customers whose true outcomes the bank knows. Every part is row by row.
#[derive(Clone, Copy)]
pub struct Outcomes<'a> {
    /// A number that stands for the customer in every roster.
    pub customers: &'a [u64],
    /// By member, from frozen towers.
    pub embeddings: &'a [&'a [u8]],
    pub applications: Applications<'a>,
    pub defaulted: &'a [bool],
}

impl<'a> Outcomes<'a> {
    pub fn without_fields(customers: &'a [u64], embeddings: &'a [&'a [u8]], defaulted: &'a [bool]) -> Self {
        Self { customers, embeddings, applications: Applications::default(), defaulted }
    }
}

/// One head for each of the layout's panels.
#[derive(Clone)]
pub struct Heads {
    layout: Layout,
    networks: Vec<Network>,
    /// What every refit over these towers starts from, so that the same data always gives the same heads.
    starts: Vec<Network>,
    /// The heads' weights again, arranged for scoring one applicant, and many.
    lanes: HeadLanes,
    applicant_lanes: ApplicantLanes,
    /// For each member that has a [term](terms), what that is for a customer of whom it holds no record.
    no_record: Vec<f32>,
    /// The log-odds of default among the refit's labels. No member has a hand in it.
    base_log_odds: f32,
    /// By member. They describe the heads that the towers trained through, and the refit leaves them alone.
    slopes: Vec<Vec<f32>>,
    /// By member, the mean of each of its values on the refit's rows.
    typical: Vec<Vec<f32>>,
    /// For each member, a head that hears nobody else. Only the alerts use them.
    own_heads: Vec<OwnHead>,
    /// There are none before the refit.
    fields: Fields,
}

impl Heads {
    fn new(layout: Layout, networks: Vec<Network>, base_log_odds: f32) -> Self {
        let slopes = slopes::of_sum_head(&layout);
        let own_heads = layout.members().iter().map(|member| OwnHead::unfitted(&layout, member)).collect();
        let (lanes, fields) = (HeadLanes::new(&layout, &networks), Fields::default());
        let typical = slopes.iter().map(|slopes| vec![0.0; slopes.len()]).collect();
        Self {
            lanes,
            applicant_lanes: ApplicantLanes::new(&layout, &networks),
            no_record: layout.members_with_terms().map(|_| 0.0).collect(),
            layout,
            starts: networks.clone(),
            networks,
            base_log_odds,
            slopes,
            typical,
            own_heads,
            fields,
        }
    }

    /// Heads that have learned nothing yet.
    pub fn seeded(layout: &Layout, seed: u64) -> Self {
        let seeded = |&panel| {
            let rng = SeededRng::new(seed, &format!("head of {}", seed_name(panel)));
            let mut head = at_first_guess(Network::seeded(layout.head_shape(panel), [rng]));
            Monotone::of(&head, &layout.rises(panel, &[])).reflect(&mut head);
            head
        };
        Self::new(layout.clone(), layout.panels().iter().map(seeded).collect(), FIRST_LOG_ODDS)
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// This and [`Self::typical`] are all that a member may be told about the heads. No true label has a part in them.
    pub fn slopes(&self, member: MemberId) -> &[f32] {
        &self.slopes[member.index()]
    }

    pub fn typical(&self, member: MemberId) -> &[f32] {
        &self.typical[member.index()]
    }

    /// Writes each panel's probability of default for one customer, with the bench's last. It allocates
    /// nothing, and gives the same bits as [`Self::risks`].
    pub fn customer_risks(&self, embeddings: &[&[u8]], application: &[f64], risks: &mut [f32]) {
        self.customer_scores(embeddings, application, risks);
        risks.iter_mut().for_each(|score| *score = sigmoid(*score));
    }

    /// Writes the log-odds that [`Layout::scores`] counts.
    pub(crate) fn customer_scores(&self, embeddings: &[&[u8]], application: &[f64], scores: &mut [f32]) {
        assert_eq!(embeddings.len(), self.layout.members().len());
        self.write_scores(self.layout.values_of(embeddings), application, scores);
    }

    fn write_scores(&self, value: impl Fn(MemberId, usize) -> f32, application: &[f64], scores: &mut [f32]) {
        assert_eq!(scores.len(), self.layout.scores());
        let (fields, median) = (self.fields.inputs(application), FieldInputs::default());
        let (panels, rest) = scores.split_at_mut(self.networks.len());
        self.lanes.score(&value, &fields, panels);
        if let [bank_alone] = rest {
            *bank_alone = panels[0];
            if fields != median {
                self.lanes.score(&value, &median, panels);
            }
            self.add_bank_to_terms(|member| value(member, 0) != 0.0, panels);
        }
    }

    /// Turns what the heads of terms have given into their panels' log-odds.
    fn add_bank_to_terms(&self, holds: impl Fn(MemberId) -> bool, scores: &mut [f32]) {
        for (panel, (member, no_record)) in (1..).zip(self.layout.members_with_terms().zip(&self.no_record)) {
            scores[panel] = scores[0] + if holds(member) { scores[panel] } else { *no_record };
        }
    }

    /// [`Self::customer_scores`] for many, row by row. A row of `contributions` is the members' embeddings side by side.
    pub(crate) fn write_all_scores(&self, contributions: &[u8], applications: &[f64], scores: &mut [f32]) {
        let (lanes, width, count) = (&self.applicant_lanes, self.layout.scores(), self.fields.terms());
        assert_eq!(contributions.len() * width, scores.len() * lanes.row_bytes());
        let (mut room, mut applications) = (lanes.room(), applications.chunks(count.max(1)));
        for (rows, scores) in
            contributions.chunks(LANES * lanes.row_bytes()).zip(scores.chunks_mut(LANES * width))
        {
            let asked: ArrayVec<_, LANES> =
                applications.by_ref().take(LANES).map(|it| self.fields.inputs(it)).collect();
            for at in 0..width {
                let (panel, fields) = match self.layout.top_layer() {
                    TopLayer::Panels => (at, &asked[..]),
                    TopLayer::Anchored if at + 1 == width => (0, &asked[..]),
                    TopLayer::Anchored => (at, &[][..]),
                };
                let of_panel = lanes.score(panel, rows, fields, &mut room);
                scores.chunks_exact_mut(width).zip(of_panel).for_each(|(row, score)| row[at] = score);
            }
        }
        if !self.no_record.is_empty() {
            for (row, scores) in contributions.chunks(lanes.row_bytes()).zip(scores.chunks_mut(width)) {
                self.add_bank_to_terms(|member| row[lanes.start_of(member)] != Levels::NO_RECORD, scores);
            }
        }
    }

    /// An application field's median among the loans that the heads were fitted to.
    pub fn median_of(&self, field: &str) -> Option<f64> {
        self.fields.median(field)
    }

    pub(crate) fn fields(&self) -> &Fields {
        &self.fields
    }

    /// Those of the charter's products that some loan in the refit had.
    pub fn learned_products(&self) -> Vec<String> {
        self.fields.products().base_log_odds().map(|(name, _)| name.into()).collect()
    }

    /// The cut-off that is hardest to meet, as one for a loan of average risk. A product that defaults twice as often
    /// as the book needs a customer who would meet half its cut-off.
    pub fn strictest_cutoff(&self, charter: &Charter) -> f64 {
        let of_product = |(name, base): (&str, f32)| {
            f64::from(sigmoid(log_odds(charter.lowest_cutoff(Some(name))) - base + self.base_log_odds))
        };
        let cutoffs = self.fields.products().base_log_odds().map(of_product);
        cutoffs.reduce(f64::min).unwrap_or_else(|| charter.lowest_cutoff(None))
    }

    /// A customer's sealed alerts, and those that the application draws by itself.
    pub fn alerts_with(&self, sealed: Alerts, application: &[f64]) -> Alerts {
        self.fields.alert(application, sealed)
    }

    /// Examines a whole seal at once. `seed` is as in [`Self::boundary`].
    pub fn examine(&self, member: MemberId, embeddings: &[u8], records: Records, seed: u64) -> Examined {
        let width = self.layout.embedding_bytes(member);
        let row = |row: usize| embeddings[row * width..][..width].to_vec();
        let boundary = self.boundary(member, embeddings.len() / width, row, seed);
        self.view(member, embeddings, records, boundary).with_outliers()
    }

    /// `row` gives one of the `rows` in a member's seal. `seed` picks those that outliers are measured against, and must
    /// be hidden from the member.
    pub fn boundary(
        &self,
        member: MemberId,
        rows: usize,
        row: impl Fn(usize) -> Vec<u8>,
        seed: u64,
    ) -> Boundary {
        Boundary::of(&self.layout, member, (rows, row), self.own_head(member).rare_distance, seed)
    }

    /// Examines one shard of a seal, but for its outliers.
    pub fn view(
        &self,
        member: MemberId,
        embeddings: &[u8],
        records: Records,
        boundary: Boundary,
    ) -> Examined {
        Examined::new(self, member, embeddings, records, boundary)
    }

    /// How risky the member's embeddings alone make each of their customers.
    pub fn views(&self, member: MemberId, embeddings: &[u8]) -> Vec<crate::alerts::Steps> {
        self.own_head(member).views(&self.layout, member, embeddings)
    }

    pub(crate) fn own_head(&self, member: MemberId) -> &OwnHead {
        &self.own_heads[member.index()]
    }

    /// Each panel's probability of default, row by row. `applications` has each row's values, end to end.
    pub fn risks(&self, embeddings: &[&[u8]], applications: &[f64], rows: usize) -> Vec<f32> {
        let scores = self.scores(embeddings, applications, rows);
        scores
            .chunks(self.layout.scores())
            .flat_map(|row| &row[..self.networks.len()])
            .copied()
            .map(sigmoid)
            .collect()
    }

    /// Each panel's log-odds for one customer, if `value` gives what lies at each place in each member's embedding.
    pub(crate) fn scores_of(&self, value: impl Fn(MemberId, usize) -> f32, application: &[f64]) -> Vec<f32> {
        let mut scores = vec![0.0; self.layout.scores()];
        self.write_scores(value, application, &mut scores);
        scores
    }

    /// Each panel's log-odds of default, row by row.
    pub(crate) fn scores(&self, embeddings: &[&[u8]], applications: &[f64], rows: usize) -> Vec<f32> {
        let fields = if applications.is_empty() { 0 } else { self.fields.terms() };
        assert_eq!(applications.len(), rows * fields);
        let (layout, mut scores) = (&self.layout, vec![0.0; rows * self.layout.scores()]);
        let widths: Vec<_> = layout.members().iter().map(|member| layout.embedding_bytes(member)).collect();
        assert_eq!(embeddings.len(), widths.len());
        let tables = || embeddings.iter().zip(&widths);
        assert!(tables().all(|(table, width)| table.len() == rows * width));

        let mut customer = Vec::new();
        for (row, scores) in scores.chunks_mut(layout.scores()).enumerate() {
            customer.clear();
            customer.extend(tables().map(|(table, width)| &table[row * width..]));
            self.customer_scores(&customer, &applications[row * fields..][..fields], scores);
        }
        scores
    }

    /// Fits the heads to true labels, over frozen towers. Nothing of this may be sent to a member,
    /// and the result must never start a run. This is where the application fields enter, so no gradient
    /// that a member gets depends on them.
    #[must_use]
    pub fn refit(self, outcomes: Outcomes, seed: u64) -> Self {
        let Outcomes { customers, embeddings: tables, applications, defaulted: true_labels } = outcomes;
        if true_labels.is_empty() {
            return self;
        }
        let fields = Fields::fit(applications, self.layout.products(), true_labels);
        assert_eq!(applications.values.len(), true_labels.len() * fields.terms());
        let field_inputs: Vec<_> =
            applications.values.chunks(fields.terms().max(1)).map(|row| fields.inputs(row)).collect();
        let embeddings = Embeddings::sealed(&self.layout, tables, true_labels.len())
            .with_fields(fields.input_count(), &field_inputs);
        let plan = Plan::refit(true_labels.len());
        let mut schedule = Schedule::new(&plan, seed, customers.iter().copied());
        let steps = (0..plan.steps).map(|step| schedule.positions(Step(step))).collect();
        let base_log_odds = base_log_odds(true_labels);
        let refit =
            Refit { layout: &self.layout, embeddings, defaulted: true_labels, base_log_odds, plan, steps };
        let fit = |(panel, start): (usize, &Network)| {
            let mut head = start.with_more_inputs(fields.input_count());
            if self.layout.disclosure() == Disclosure::Scores {
                // These heads are fresh, and the true base rate is a better start than a guess.
                head.weights[head.shape.ranges().output_bias].fill(base_log_odds);
            }
            let mut rises = self.layout.rises(self.layout.panels()[panel], applications.fields);
            rises.resize(head.shape.inputs, false);
            refit.fit(panel, head, &rises)
        };
        let (whole, of_terms) = self.starts.split_at(self.starts.len() - self.no_record.len());
        let mut networks: Vec<_> = whole.par_iter().enumerate().map(fit).collect();
        let bank = if of_terms.is_empty() { Vec::new() } else { refit.outputs(0, &networks[0]) };
        let fit_term = |(at, start): (usize, &Network)| {
            let mut head = start.with_more_inputs(fields.input_count());
            let no_record = terms::fit(&refit, 1 + at, &mut head, &bank);
            (head, no_record)
        };
        let (of_terms, no_record): (Vec<_>, _) = of_terms.par_iter().enumerate().map(fit_term).unzip();
        networks.extend(of_terms);
        let describe = |(at, table): (_, &&[u8])| {
            let (layout, member) = (&self.layout, MemberId(at as u8));
            (slopes::typical(layout, member, table), OwnHead::fit(layout, member, table, true_labels))
        };
        let (typical, own_heads) = tables.par_iter().enumerate().map(describe).unzip();
        let lanes = HeadLanes::new(&self.layout, &networks);
        let applicant_lanes = ApplicantLanes::new(&self.layout, &networks);
        Self {
            networks,
            no_record,
            lanes,
            applicant_lanes,
            base_log_odds,
            typical,
            own_heads,
            fields,
            ..self
        }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut writer = Writer::default();
        for (panel, (head, start)) in self.networks.iter().zip(&self.starts).enumerate() {
            writer.weights(&prefix(panel), head.shape, &head.weights);
            writer.weights(&start_prefix(panel), start.shape, &start.weights);
        }
        writer.number(BASE_LOG_ODDS, self.base_log_odds);
        if self.layout.top_layer() == TopLayer::Anchored {
            writer.number(ANCHORED, 1f32);
        }
        if !self.no_record.is_empty() {
            writer.vector(NO_RECORD, &self.no_record);
        }
        self.fields.write(&mut writer);
        for member in self.layout.members().iter() {
            writer.vector(&member_name(SLOPES, member), self.slopes(member));
            writer.vector(&member_name(TYPICAL, member), self.typical(member));
            self.own_head(member).write(member, &mut writer);
        }
        writer.finish()
    }

    pub fn from_bytes(layout: &Layout, bytes: &[u8]) -> Result<Self, WeightsError> {
        let reader = Reader::new(bytes)?;
        if (reader.count_under(ANCHORED) > 0) != (layout.top_layer() == TopLayer::Anchored) {
            return Err(WeightsError::OtherLayer);
        }
        let fields = Fields::read(layout.fields(), layout.products(), &reader)?;
        let (mut networks, mut starts) = (Vec::new(), Vec::new());
        for (at, &panel) in layout.panels().iter().enumerate() {
            let read = |prefix: String, shape| {
                reader.weights(&prefix, shape).map(|weights| Network { shape, weights })
            };
            let head = read(prefix(at), layout.head_shape(panel).with_more_inputs(fields.input_count()))?;
            if !Monotone::of(&head, &layout.rises(panel, layout.fields())).holds(&head) {
                return Err(WeightsError::NotMonotone);
            }
            networks.push(head);
            starts.push(read(start_prefix(at), layout.head_shape(panel))?);
        }
        let by_member = |part| {
            let read = |member| reader.vector(&member_name(part, member), layout.embedding_bytes(member));
            layout.members().iter().map(read).collect::<Result<_, _>>()
        };
        let own_heads = layout.members().iter().map(|member| OwnHead::read(layout, member, &reader));
        let own_heads = own_heads.collect::<Result<_, _>>()?;
        let no_record = match layout.members_with_terms().count() {
            0 => Vec::new(),
            terms => reader.vector(NO_RECORD, terms)?,
        };
        Ok(Self {
            starts,
            no_record,
            slopes: by_member(SLOPES)?,
            typical: by_member(TYPICAL)?,
            own_heads,
            fields,
            ..Self::new(layout.clone(), networks, reader.number(BASE_LOG_ODDS)?)
        })
    }
}

/// The heads, with their optimisers. It never sees a true label unless privacy is off.
pub struct HeadTraining {
    layout: Layout,
    noise: Noise,
    learners: Vec<Learner>,
    rounding: GradientRounding,
    seed: u64,
}

impl HeadTraining {
    /// `seed` is the charter's, and `secret` the bank's.
    pub fn new(layout: &Layout, plan: &Plan, seed: u64, epsilon: Epsilon, secret: &Secret) -> Self {
        let heads = match layout.disclosure() {
            Disclosure::Scores => vec![at_first_guess(sum_head::network()); layout.panels().len()],
            Disclosure::Rich => Heads::seeded(layout, seed).networks,
        };
        let learners =
            heads.into_iter().map(|head| Learner::new(head, LearningRates::of_heads(plan))).collect();
        let noise = Noise::of(epsilon);
        let rounding = GradientRounding::new(noise, layout.bank(), secret);
        Self { layout: layout.clone(), noise, learners, rounding, seed }
    }

    /// Applies one update, and returns each member's gradients under the weights before it. `customers`
    /// has a number for each row that stands for that customer in every roster.
    pub fn step(&mut self, customers: &[u64], embeddings: &[&[u8]], noisy_labels: &[bool]) -> Vec<Vec<u8>> {
        self.step_with(&self.dithers()(customers), embeddings, noisy_labels)
    }

    /// Gives all that a step needs of its customers, which can be done before their embeddings come.
    pub fn dithers(&self) -> impl Fn(&[u64]) -> Vec<f32> + Send + Sync + use<> {
        let rounding = self.rounding.clone();
        move |customers| customers.par_iter().with_min_len(TASK_ROWS).map(|&it| rounding.dither(it)).collect()
    }

    /// [`Self::step`], given its customers' [`Self::dithers`].
    pub fn step_with(
        &mut self,
        dithers: &[f32],
        embeddings: &[&[u8]],
        noisy_labels: &[bool],
    ) -> Vec<Vec<u8>> {
        let rows = noisy_labels.len();
        assert_eq!(dithers.len(), rows);
        let embeddings = Embeddings::of_step(&self.layout, embeddings, rows);
        let blank = |member| vec![0; rows * self.layout.gradient_bytes(member)];
        let mut gradients: Vec<_> = self.layout.members().iter().map(blank).collect();
        let shard_rows = shard_rows(rows);
        let ranges: Vec<_> = cut(rows, shard_rows).collect();
        let shards = (ranges, Replies::shards(&self.layout, &mut gradients, shard_rows)).into_par_iter();
        let shard = |(rows, replies)| match self.layout.disclosure() {
            Disclosure::Scores => self.through_sums(dithers, &embeddings, noisy_labels, rows, replies),
            Disclosure::Rich => self.through_networks(&embeddings, noisy_labels, rows, replies),
        };
        let task_shards = match self.layout.disclosure() {
            Disclosure::Scores => TASK_ROWS / shard_rows,
            Disclosure::Rich => 1,
        };
        let shards: Vec<_> = shards.with_min_len(task_shards).map(shard).collect();
        // Small heads are updated sooner than another thread could wake.
        let task_heads = TASK_WEIGHTS / self.learners[0].network.weights.len();
        self.learners.par_iter_mut().with_min_len(task_heads).enumerate().for_each(|(panel, learner)| {
            learner.update(&shards.iter().map(|by_panel| &by_panel[panel]).collect::<Vec<_>>(), rows);
        });
        gradients
    }

    /// Writes the members' gradients for some of a step's rows, and returns each head's own.
    fn through_sums(
        &self,
        dithers: &[f32],
        embeddings: &Embeddings,
        labels: &[bool],
        rows: Range<usize>,
        mut replies: Replies,
    ) -> Vec<Gradient> {
        let (dithers, labels, mut risks) =
            (&dithers[rows.clone()], &labels[rows.clone()], vec![0.0; rows.len()]);
        let through = |(panel, learner): (usize, &Learner)| {
            embeddings.add_up(panel, rows.start, &mut risks);
            sum_head::risks(&learner.network, &mut risks);
            let (at_bias, for_members) = self.rounding.gradients(&mut risks, labels, dithers);
            replies.write(panel, |member| &for_members[usize::from(self.rounding.applies_to(member))]);
            let mut gradient = Gradient::default();
            gradient.clear(learner.network.shape);
            gradient.at_weights[0] = at_bias;
            gradient
        };
        self.learners.iter().enumerate().map(through).collect()
    }

    /// Does the same with heads that have hidden units.
    fn through_networks(
        &self,
        embeddings: &Embeddings,
        labels: &[bool],
        rows: Range<usize>,
        mut replies: Replies,
    ) -> Vec<Gradient> {
        let mut block = Block::default();
        let through = |(panel, learner): (usize, &Learner)| {
            let head = &learner.network;
            let mut gradient = Gradient::default();
            gradient.clear(head.shape);
            for within in cut(rows.len(), BLOCK_ROWS) {
                let rows = rows.start + within.start..rows.start + within.end;
                head.forward(&mut block, rows.len(), |inputs| embeddings.gather(panel, rows.clone(), inputs));
                head.learn(&mut block, self.noise, labels[rows].iter().copied(), &mut gradient);
                replies.scatter(panel, within, &head.input_gradient(&gradient));
            }
            gradient
        };
        self.learners.iter().enumerate().map(through).collect()
    }

    pub fn checkpoint(&self) -> Vec<u8> {
        let mut writer = Writer::default();
        for (panel, learner) in self.learners.iter().enumerate() {
            learner.write(&prefix(panel), &mut writer);
        }
        writer.finish()
    }

    /// Changes nothing if it fails.
    pub fn restore(&mut self, checkpoint: &[u8]) -> Result<(), WeightsError> {
        let reader = Reader::new(checkpoint)?;
        let learners =
            self.learners.iter().enumerate().map(|(panel, learner)| learner.read(&prefix(panel), &reader));
        self.learners = learners.collect::<Result<_, _>>()?;
        Ok(())
    }

    /// The heads that the refit starts from. A plain sum is no start for a network, so with `scores` they are fresh.
    pub fn heads(&self) -> Heads {
        if self.layout.disclosure() == Disclosure::Scores {
            return Heads::seeded(&self.layout, self.seed);
        }
        let networks = self.learners.iter().map(|learner| learner.network.clone()).collect();
        let heads = Heads::new(self.layout.clone(), networks, FIRST_LOG_ODDS);
        Heads {
            slopes: self
                .layout
                .members()
                .iter()
                .map(|member| {
                    slopes::measure(&self.layout, member, |embeddings, rows| {
                        heads.scores(embeddings, &[], rows)
                    })
                })
                .collect(),
            ..heads
        }
    }
}

fn at_first_guess(mut head: Network) -> Network {
    head.weights[head.shape.ranges().output_bias].fill(FIRST_LOG_ODDS);
    head
}

fn prefix(panel: usize) -> String {
    format!("head.{panel:02}")
}

fn start_prefix(panel: usize) -> String {
    format!("start.{panel:02}")
}

fn member_name(part: &str, member: MemberId) -> String {
    format!("{part}.{:02}", member.index())
}
