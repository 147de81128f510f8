//! Whole training runs in one process, on a toy world.

use std::ops::Range;

use charter::{Charter, CustomerId, Digest, Disclosure, Epsilon, Input, MemberId, Step, TopLayer};
use model::{
    HeadTraining, Heads, Layer, Layout, Lesson, Outcomes, Plan, Retraining, Scales, Schedule, Share,
    TowerTraining, Towers, randomised_response,
};

use crate::{MODES, charter_of, noise, secret, slices};

const SEED: u64 = 11;

/// Member `m` has `3 * m` columns, so the first has none. Every column hints at one hidden risk.
#[derive(Clone)]
struct World {
    charter: Charter,
    layout: Layout,
    plan: Plan,
    tables: Vec<Vec<Vec<f32>>>,
    labels: Vec<bool>,
    risks: Vec<f32>,
    /// A member that sends this byte throughout, whatever its towers say.
    forged: Option<(MemberId, u8)>,
}

impl World {
    fn new(
        disclosure: Disclosure,
        members: usize,
        rows: usize,
        epochs: Option<u32>,
        step_rows: Option<usize>,
    ) -> Self {
        let mut charter = charter_of(members, disclosure);
        charter.learning.step_rows = step_rows;
        let hidden: Vec<_> = (0..rows).map(|row| noise(row, 99, 0)).collect();
        let risks: Vec<_> = hidden.iter().map(|hidden| 1.0 / (1.0 + (2.5 - 3.0 * hidden).exp())).collect();
        let cells = |member, row: usize| {
            (0..3 * member).map(|c| 1.5 * hidden[row] + 0.5 * noise(row, member, c)).collect()
        };
        Self {
            layout: Layout::of(&charter),
            plan: Plan::new(&charter, rows, epochs),
            tables: (0..members).map(|member| (0..rows).map(|row| cells(member, row)).collect()).collect(),
            labels: (0..rows).map(|row| noise(row, 99, 1) < 2.0 * risks[row] - 1.0).collect(),
            risks,
            forged: None,
            charter,
        }
    }

    /// The second member becomes the bank, since it has columns to learn the true labels from.
    fn under(self, top_layer: TopLayer) -> Self {
        let charter = Charter { top_layer, label_holder: "m1".into(), ..self.charter };
        Self { layout: Layout::of(&charter), charter, ..self }
    }

    /// Six steps, each of several shards and a ragged last block.
    fn brief(disclosure: Disclosure, members: usize) -> Self {
        Self::new(disclosure, members, 1000, Some(4), Some(701))
    }

    fn fill(&self, member: usize, positions: &[u32]) -> impl Fn(Range<usize>, &mut [Input]) + Sync {
        move |range, out| {
            let cells = positions[range].iter().flat_map(|&position| &self.tables[member][position as usize]);
            out.iter_mut().zip(cells).for_each(|(out, cell)| *out = Input::nearest(*cell));
        }
    }

    fn sent(&self, mut embeddings: Vec<Vec<u8>>) -> Vec<Vec<u8>> {
        if let Some((member, byte)) = self.forged {
            embeddings[member.index()].fill(byte);
        }
        embeddings
    }
}

struct Run<'a> {
    world: &'a World,
    towers: Vec<TowerTraining>,
    heads: HeadTraining,
}

impl<'a> Run<'a> {
    fn new(world: &'a World) -> Self {
        let World { layout, plan, .. } = world;
        let towers = |member: MemberId| {
            TowerTraining::new(layout, member, 3 * member.index(), plan, &secret(member.0))
        };
        let heads = HeadTraining::new(layout, plan, SEED, Epsilon::default(), &secret(0));
        Self { world, towers: layout.members().iter().map(towers).collect(), heads }
    }

    fn whole(world: &'a World) -> Self {
        Self::new(world).train(0..world.plan.steps)
    }

    fn train(mut self, steps: Range<u64>) -> Self {
        let mut schedule = Schedule::new(&self.world.plan, SEED, 0..self.world.plan.rows as u64);
        for step in steps {
            let positions = schedule.positions(Step(step));
            let noisy = |&position: &u32| {
                let label = self.world.labels[position as usize];
                randomised_response(
                    &secret(1),
                    Epsilon::default(),
                    CustomerId::from(u64::from(position)).key(),
                    label,
                )
            };
            let customers: Vec<u64> = positions.iter().map(|&position| position.into()).collect();
            let labels: Vec<_> = positions.iter().map(noisy).collect();
            let embeddings: Vec<_> = (self.towers.iter_mut().enumerate())
                .map(|(member, towers)| towers.forward(&customers, self.world.fill(member, &positions)))
                .collect();
            let gradients = self.heads.step(&customers, &slices(&self.world.sent(embeddings)), &labels);
            self.towers.iter_mut().zip(gradients).for_each(|(towers, gradients)| towers.backward(&gradients));
        }
        self
    }

    fn checkpoints(&self) -> Vec<Vec<u8>> {
        self.towers.iter().map(TowerTraining::checkpoint).chain([self.heads.checkpoint()]).collect()
    }

    /// The towers that everyone seals with, which have been through their file format.
    fn frozen(&self) -> Vec<Towers> {
        let mut towers: Vec<_> = self.towers.iter().map(TowerTraining::towers).collect();
        if Lesson::is_due(&self.world.layout, &self.world.plan) {
            towers[self.world.charter.bank().index()] = self.retrained(self.embeddings_by(&towers));
        }
        let reread = |(member, towers): (_, Towers)| {
            Towers::from_bytes(&self.world.layout, member, &towers.to_bytes())
        };
        self.world.layout.members().iter().zip(towers).map(reread).map(Result::unwrap).collect()
    }

    fn embeddings(&self) -> Vec<Vec<u8>> {
        self.embeddings_by(&self.frozen())
    }

    fn embeddings_by(&self, towers: &[Towers]) -> Vec<Vec<u8>> {
        let positions = self.world.plan.refit_positions();
        let embed = |(member, towers): (_, &Towers)| {
            towers.embed(positions.len(), self.world.fill(member, &positions))
        };
        self.world.sent(towers.iter().enumerate().map(embed).collect())
    }

    /// The bank's towers after a lesson that has been through its file format.
    fn retrained(&self, embeddings: Vec<Vec<u8>>) -> Towers {
        let (World { layout, plan, .. }, bank) = (self.world, self.world.charter.bank());
        let file = Lesson { embeddings, defaulted: self.world.labels.clone() }.to_bytes();
        let (lesson, customers) =
            (Lesson::from_bytes(layout, plan.rows, &file).unwrap(), 0..plan.rows as u64);
        let mut retraining =
            Retraining::new(layout, lesson, customers.collect(), 3 * bank.index(), SEED, &secret(bank.0));
        while retraining
            .step(|positions, out| self.world.fill(bank.index(), positions)(0..positions.len(), out))
        {
        }
        retraining.towers()
    }

    fn refitted(&self) -> Heads {
        let (customers, embeddings): (Vec<_>, _) =
            ((0..self.world.plan.rows as u64).collect(), self.embeddings());
        let heads = self
            .heads
            .heads()
            .refit(Outcomes::without_fields(&customers, &slices(&embeddings), &self.world.labels), SEED);
        Heads::from_bytes(&self.world.layout, &heads.to_bytes()).unwrap()
    }

    /// For each panel, its output for every row, which under the panels is its risk.
    fn risks(&self, heads: &Heads) -> Vec<Vec<f32>> {
        let embeddings = self.embeddings();
        let layer = Layer::of(&self.world.charter);
        let outputs = layer.outputs(heads, &slices(&embeddings), &[], self.world.plan.rows);
        let of_panel = |panel| outputs.iter().copied().skip(panel).step_by(layer.width()).collect();
        (0..self.world.layout.panels().len()).map(of_panel).collect()
    }
}

#[test]
fn the_defaults_learn_the_true_risk_through_noisy_labels() {
    let worlds = MODES.map(|disclosure| World::new(disclosure, 3, 30_000, None, None));
    let [scores, rich] = worlds.each_ref().map(Run::whole);
    let cases = [
        (&rich, rich.heads.heads(), 0.04),
        (&rich, rich.refitted(), 0.025),
        (&scores, scores.refitted(), 0.03),
    ];
    for (run, heads, tolerance) in cases {
        let bench = run.risks(&heads).pop().unwrap();
        let error = bench.iter().zip(&run.world.risks).map(|(a, b)| (a - b).abs()).sum::<f32>() / 30_000.0;
        assert!(error < tolerance, "{error}");
    }
}

#[test]
fn the_number_of_threads_changes_no_bit() {
    for disclosure in MODES {
        let world = World::brief(disclosure, 5);
        let [one, three, eight] = [1, 3, 8].map(|threads| {
            rayon::ThreadPoolBuilder::new().num_threads(threads).build().unwrap().install(|| {
                let run = Run::whole(&world);
                (run.checkpoints(), run.embeddings(), run.refitted().to_bytes())
            })
        });
        assert!(one == three && one == eight);
    }
}

#[test]
fn how_the_rows_are_dealt_among_shares_changes_no_bit() {
    for disclosure in MODES {
        let (world, member) = (World::brief(disclosure, 5), MemberId(4));
        let (layout, width) = (&world.layout, world.layout.embedding_bytes(member));
        let fresh = || TowerTraining::new(layout, member, 12, &world.plan, &secret(4));
        // The last share gets no rows.
        for count in [2, 4, 9] {
            let (mut whole, mut dealt) = (fresh(), fresh());
            let mut shares: Vec<_> = (0..count)
                .map(|_| Share::new(layout, member, 12, TowerTraining::dither_key(&secret(4))))
                .collect();
            for step in 0..6 {
                let rows: Vec<u32> = (0..701).collect();
                let keys = |rows: &[u32]| Vec::from_iter(rows.iter().map(|&row| u64::from(row)));
                let gradient =
                    |at| model::encode_gradient(noise(at, step, 0).max(0.0) * 1e3_f32.powi(step as i32 - 4));
                let gradients: Vec<_> = (0..701 * width).flat_map(gradient).collect();
                let embeddings = whole.forward(&keys(&rows), world.fill(4, &rows));
                whole.backward(&gradients);

                let towers = dealt.begin_step(keys(&rows)).to_bytes();
                let scales = dealt.scales(&gradients);
                let mut sums = Vec::new();
                for (index, share) in (0..).zip(&mut shares) {
                    let own = Vec::from_iter(
                        rows.iter().copied().filter(|row| (row / 3 + step as u32) % (count - 1) == index),
                    );
                    let pick = |all: &[u8]| {
                        let row = |&row| all.chunks(all.len() / 701).nth(row as usize).unwrap();
                        own.iter().flat_map(row).copied().collect::<Vec<_>>()
                    };
                    let towers = share.read_towers(&towers).unwrap();
                    let loaded = share.loader().load(&keys(&own), world.fill(4, &own));
                    assert!(share.forward(towers, loaded) == pick(&embeddings));
                    sums.push(
                        share.backward(&Scales::from_bytes(&scales.to_bytes()), &pick(&gradients)).unwrap(),
                    );
                }
                dealt.end_step(&gradients, &scales, &sums);
                assert!(dealt.checkpoint() == whole.checkpoint());
            }
        }
    }
}

#[test]
fn a_restored_run_ends_as_an_unbroken_one() {
    for disclosure in MODES {
        let world = World::brief(disclosure, 5);
        let saved = Run::new(&world).train(0..3).checkpoints();
        let mut run = Run::new(&world).train(0..5);
        run.towers
            .iter_mut()
            .zip(&saved)
            .for_each(|(towers, checkpoint)| towers.restore(checkpoint).unwrap());
        run.heads.restore(&saved[5]).unwrap();
        assert!(run.train(3..world.plan.steps).checkpoints() == Run::whole(&world).checkpoints());
    }
}

#[test]
fn a_wrong_checkpoint_is_refused_and_changes_nothing() {
    for disclosure in MODES {
        let world = World::brief(disclosure, 3);
        let mut run = Run::whole(&world);
        let saved = run.checkpoints();
        let error = run.towers[1].restore(&saved[2]).unwrap_err().to_string();
        assert!(error.contains("towers.hidden.weight"), "{error}");
        assert!(run.towers[1].restore(&saved[1][..100]).is_err());
        assert!(run.heads.restore(&saved[1]).is_err());
        assert!(run.checkpoints() == saved);
    }
}

#[test]
fn true_labels_teach_the_banks_towers_what_a_few_noisy_ones_cannot_and_blinding_changes_no_value() {
    let world = World::brief(Disclosure::Scores, 3).under(TopLayer::Anchored);
    let (run, positions) = (Run::whole(&world), world.plan.refit_positions());
    let sealed = |towers: &Towers| towers.embed(positions.len(), world.fill(1, &positions));
    // How much higher the lone tower's value is for those who are truly the riskier half.
    let gap = |towers: &Towers| {
        let signed = |(row, &risk): (&[u8], &f32)| f32::from(row[0] as i8) * (risk - 0.076).signum();
        sealed(towers).chunks(3).zip(&world.risks).map(signed).sum::<f32>() / 127.0 / 500.0
    };
    let (noisy, retrained) = (run.towers[1].towers(), run.retrained(run.embeddings()));
    assert!(gap(&retrained) > 0.5 && gap(&noisy) < 0.25, "{} and {}", gap(&retrained), gap(&noisy));

    let [one, other] = [b"1", b"2"].map(|nonce| retrained.clone().blinded(Digest::of(nonce)));
    assert!(one.to_bytes() != other.to_bytes() && sealed(&one) == sealed(&retrained));
}

#[test]
fn a_lesson_is_due_only_if_it_teaches_more_than_the_training_did() {
    let is_due = |disclosure, label_epsilon, rows| {
        let mut charter = charter_of(3, disclosure);
        charter.privacy.label_epsilon = label_epsilon;
        Lesson::is_due(&Layout::of(&charter), &Plan::new(&charter, rows, None))
    };
    let (scores, usual) = (Disclosure::Scores, Epsilon::default());
    assert!(
        is_due(scores, usual, 1) && is_due(scores, usual, 12_000_000) && !is_due(scores, usual, 14_000_000)
    );
    assert!(!is_due(scores, Epsilon::Off, 1000) && !is_due(Disclosure::Rich, usual, 1000));
}

const POISONER: MemberId = MemberId(2);

fn assert_poison_is_confined(disclosure: Disclosure, members: usize, poison: impl Fn(&mut World)) {
    for top_layer in [TopLayer::Panels, TopLayer::Anchored] {
        let honest = World::brief(disclosure, members).under(top_layer);
        let mut poisoned = honest.clone();
        poison(&mut poisoned);
        let [before, after] = [&honest, &poisoned].map(|world| {
            let run = Run::whole(world);
            run.risks(&run.refitted())
        });
        for (index, panel) in honest.layout.panels().iter().enumerate() {
            let case = format!("{panel:?} of {members}, {disclosure:?}, forged {:?}", poisoned.forged);
            assert_eq!(before[index] != after[index], panel.contains(POISONER), "{case}");
        }
    }
}

#[test]
fn poisoned_features_reach_only_the_panels_that_seat_the_poisoner() {
    for disclosure in MODES {
        for (members, poison) in [(3, 4.0), (3, -4.0), (4, 4.0), (5, 4.0), (5, -4.0), (8, 4.0)] {
            assert_poison_is_confined(disclosure, members, |world| {
                world.tables[POISONER.index()].iter_mut().step_by(3).for_each(|row| row.fill(poison));
            });
        }
    }
}

#[test]
fn forged_embeddings_reach_only_the_panels_that_seat_the_poisoner() {
    for disclosure in MODES {
        for members in [3, 5] {
            for byte in [0, 0x7f, 0x80] {
                assert_poison_is_confined(disclosure, members, |world| world.forged = Some((POISONER, byte)));
            }
        }
    }
}

#[test]
fn a_row_scores_the_same_alone_and_whatever_the_members_that_its_panel_lacks_say() {
    for disclosure in MODES {
        let world = World::brief(disclosure, 5);
        let run = Run::whole(&world);
        let (heads, embeddings, liar) = (run.refitted(), run.embeddings(), MemberId(3));
        let (together, towers) = (run.risks(&heads), run.frozen());
        for row in [0, 95, 96, 999] {
            let embed =
                |member: MemberId| towers[member.index()].embed(1, world.fill(member.index(), &[row]));
            let alone: Vec<_> = world.layout.members().iter().map(embed).collect();
            for (alone, all) in alone.iter().zip(&embeddings) {
                assert_eq!(alone[..], all[row as usize * alone.len()..][..alone.len()]);
            }
            let mut risks = [0.0; 11];
            heads.customer_risks(&slices(&alone), &[], &mut risks);
            assert!(risks.into_iter().eq(together.iter().map(|panel| panel[row as usize])));
            let (mut sent, lie) = (slices(&alone), vec![127; alone[liar.index()].len()]);
            sent[liar.index()] = &lie;
            for ((risk, panel), together) in
                heads.risks(&sent, &[], 1).into_iter().zip(world.layout.panels()).zip(&together)
            {
                assert_eq!(risk != together[row as usize], panel.contains(liar));
            }
        }
    }
}

#[test]
fn plans_are_sound_at_every_size() {
    for rows in [1, 2, 300, 10_000, 400_000, (1 << 20) + 1, 40_000_000] {
        let plan = Plan::new(&charter_of(5, Disclosure::Scores), rows, None);
        assert!(plan.steps * plan.step_rows as u64 >= rows as u64 * u64::from(plan.epochs));
        assert!(plan.steps <= 5000 && plan.steps / plan.commit_steps >= plan.steps.min(20));
        let positions = plan.refit_positions();
        assert!(positions.is_sorted_by(|a, b| a < b) && (positions[positions.len() - 1] as usize) < rows);
        assert_eq!(
            plan.warning(Epsilon::Of(1.0)).is_some_and(|text| text.contains("epsilon")),
            rows <= 10_000
        );
        assert_eq!(plan.warning(Epsilon::Off), None);
    }
    for disclosure in MODES {
        let world = World::new(disclosure, 3, 1, None, None);
        let run = Run::whole(&world);
        assert!(run.risks(&run.refitted()).concat().iter().all(|risk| (0.0..=1.0).contains(risk)));
    }
}

#[test]
fn a_short_run_finds_a_base_rate_far_from_its_first_guess() {
    for disclosure in MODES {
        for one_in in [2, 100] {
            let mut world = World::new(disclosure, 3, 2000, None, None);
            world.labels = (0..2000).map(|row| row % one_in == 0).collect();
            let run = Run::whole(&world);
            for risks in run.risks(&run.refitted()) {
                let ratio = risks.iter().sum::<f32>() * one_in as f32 / 2000.0;
                assert!((ratio - 1.0).abs() < 0.15, "{ratio} for one in {one_in}");
            }
        }
    }
}
