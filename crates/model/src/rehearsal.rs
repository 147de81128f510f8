//! A training run that one member can hold alone, with invented labels and invented partners.
//!
//! The invented risk is a sum of random mixtures of the member's own inputs, one for each member. Each
//! partner sends its mixture, so the member's towers are left with different things to learn on
//! different panels, as they are in a real run.

use charter::{Charter, Input, MemberId, Secret, Step};
use nalgebra::DVector;

use crate::{
    HeadTraining, Layout, Plan, Schedule, TowerTraining, Towers,
    encoding::{encode_embedding, squash},
    privacy::Noise,
    rng::SeededRng,
};

const BASE_LOGIT: f32 = -2.5;
/// The standard deviation of each mixture, in log-odds.
const SPREAD: f32 = 0.5;

/// The towers that `member` ends with. `inputs` has a row for each of the `customers`, and each `secret`
/// gives another kind of risk.
pub fn rehearse(
    charter: &Charter,
    member: MemberId,
    customers: &[u64],
    inputs: &[Input],
    secret: &Secret,
) -> Towers {
    let (rows, width) = (customers.len(), inputs.len() / customers.len());
    let (mut rng, row) = (SeededRng::secret(secret, "rehearsal"), |at: usize| &inputs[at * width..][..width]);
    let mut mixture = |_| {
        let weights: Vec<_> = (0..width).map(|_| rng.within(1.0)).collect();
        let mix = |at, _| row(at).iter().zip(&weights).map(|(input, weight)| input.value() * weight).sum();
        let mixed = DVector::<f32>::from_fn(rows, mix);
        mixed.add_scalar(-mixed.mean()) * (SPREAD / mixed.variance().sqrt().max(1e-6))
    };
    let mixtures: Vec<_> = charter.everyone().iter().map(&mut mixture).collect();
    let epsilon = charter.privacy.label_epsilon;
    let logit = |at| BASE_LOGIT + mixtures.iter().map(|mixture: &DVector<f32>| mixture[at]).sum::<f32>();
    let labels: Vec<_> =
        (0..rows).map(|at: usize| rng.within(0.5) + 0.5 < Noise::of(epsilon).noisy_rate(logit(at))).collect();

    let (layout, plan) = (Layout::of(charter), Plan::new(charter, rows, None));
    let mut towers = TowerTraining::new(&layout, member, width, &plan, secret);
    let mut heads = HeadTraining::new(&layout, &plan, charter.seed, epsilon, secret);
    let mut schedule = Schedule::new(&plan, charter.seed);
    for step in (0..plan.steps).map(Step) {
        let batch: Vec<_> = schedule.positions(step).into_iter().map(|at| at as usize).collect();
        let (customers, labels): (Vec<_>, Vec<_>) =
            batch.iter().map(|&at| (customers[at], labels[at])).unzip();
        let of_partner = |partner: MemberId| -> Vec<u8> {
            let value = |&at: &usize| encode_embedding(squash(mixtures[partner.index()][at] / 2.0));
            batch
                .iter()
                .flat_map(|at| std::iter::repeat_n(value(at), layout.embedding_bytes(partner)))
                .collect()
        };
        let mut sent: Vec<_> = charter.everyone().iter().map(of_partner).collect();
        sent[member.index()] = towers.forward(&customers, |range, out| {
            out.chunks_exact_mut(width.max(1))
                .zip(&batch[range])
                .for_each(|(out, &at)| out.copy_from_slice(row(at)));
        });
        let gradients = heads.step(&customers, &sent.iter().map(Vec::as_slice).collect::<Vec<_>>(), &labels);
        towers.backward(&gradients[member.index()]);
    }
    towers.towers()
}
