//! What may cross the network in each mode, and what its receiver cannot do to learn more.

use std::{collections::BTreeSet, ops::Range};

use charter::{Charter, Disclosure, Epsilon, Input, MemberId, Secret};
use model::{HeadTraining, Heads, Layout, Levels, Plan, TowerTraining, decode_gradient, encode_gradient};

use crate::{MODES, charter_of, secret, slices};

const BANK: MemberId = MemberId(0);
const TELECOM: MemberId = MemberId(4);
const INPUTS: usize = 3;
const CUSTOMERS: Range<u64> = 0..2000;

fn charter(disclosure: Disclosure) -> Charter {
    charter_of(5, disclosure)
}

fn plan(charter: &Charter) -> Plan {
    Plan::new(charter, CUSTOMERS.count(), None)
}

fn column(customer: u64, column: usize) -> Input {
    Input(blake3::hash(&customer.to_le_bytes()).as_bytes()[column] as i8 / 2)
}

fn columns(customers: &[u64]) -> impl Fn(Range<usize>, &mut [Input]) + Sync {
    move |rows, out| {
        let cells =
            customers[rows].iter().flat_map(|&customer| (0..INPUTS).map(move |at| column(customer, at)));
        out.iter_mut().zip(cells).for_each(|(out, cell)| *out = cell);
    }
}

/// A member's towers, pulled until their values spread out along the first column.
fn trained(charter: &Charter, member: MemberId, secret: &Secret) -> TowerTraining {
    let (layout, plan, customers) = (Layout::of(charter), plan(charter), Vec::from_iter(CUSTOMERS));
    let mut towers = TowerTraining::new(&layout, member, INPUTS, &plan, secret);
    for _ in 0..plan.steps / 2 {
        towers.forward(&customers, columns(&customers));
        let pull = |&customer: &u64| {
            encode_gradient(column(customer, 0).value()).repeat(layout.embedding_bytes(member))
        };
        towers.backward(&customers.iter().flat_map(pull).collect::<Vec<_>>());
    }
    towers
}

fn distinct(bytes: &[u8]) -> usize {
    BTreeSet::from_iter(bytes).len()
}

#[test]
fn a_member_sends_only_the_levels_of_its_mode() {
    let customers = Vec::from_iter(CUSTOMERS);
    for (disclosure, values, levels) in [(Disclosure::Scores, 7, [5, 15]), (Disclosure::Rich, 28, [5, 7])] {
        let sent = |member| {
            let mut towers = trained(&charter(disclosure), member, &secret(1));
            [
                towers.forward(&customers, columns(&customers)),
                towers.towers().embed(customers.len(), columns(&customers)),
            ]
        };
        assert_eq!(sent(TELECOM).map(|bytes| bytes.len()), [values * customers.len(); 2]);
        for (bytes, levels) in sent(TELECOM).iter().zip(levels.map(Levels::new)) {
            assert!(distinct(bytes) >= 5 && bytes.iter().all(|&byte| byte == levels.nearest(byte)));
        }
        assert!(sent(BANK).iter().all(|bytes| distinct(bytes) > 100));
    }
}

#[test]
fn the_first_scores_say_nothing() {
    let (charter, customers) = (charter(Disclosure::Scores), Vec::from_iter(CUSTOMERS));
    let mut towers = TowerTraining::new(&Layout::of(&charter), TELECOM, INPUTS, &plan(&charter), &secret(1));
    assert!(towers.forward(&customers, columns(&customers)).iter().all(|&byte| byte == 0));
}

/// The bank chooses the roster, the order of rows and the number of epochs and runs, and may propose a seed.
#[test]
fn nothing_that_the_bank_can_vary_draws_another_dither() {
    for disclosure in MODES {
        let (charter, everyone) = (charter(disclosure), Vec::from_iter(CUSTOMERS));
        let mut towers = trained(&charter, TELECOM, &secret(1));
        let (weights, first) = (towers.checkpoint(), towers.forward(&everyone, columns(&everyone)));
        let resumed = |charter: &Charter, plan: &Plan, secret: &Secret, customers: &[u64]| {
            let mut towers = TowerTraining::new(&Layout::of(charter), TELECOM, INPUTS, plan, secret);
            towers.restore(&weights).unwrap();
            towers.forward(customers, columns(customers))
        };

        let other_charter = Charter { seed: 2, ..charter.clone() };
        let other_plan = Plan::new(&other_charter, 77, Some(500));
        let others: Vec<_> = CUSTOMERS.rev().step_by(3).chain([5, 5, 5]).collect();
        let width = first.len() / everyone.len();
        let again = resumed(&other_charter, &other_plan, &secret(1), &others);
        for (&customer, again) in others.iter().zip(again.chunks(width)) {
            assert_eq!(again, &first[customer as usize * width..][..width]);
        }

        // Under another secret these weights round otherwise, so there is a dither, and it is the secret's.
        let stranger = resumed(&charter, &plan(&charter), &secret(2), &everyone);
        assert!(stranger.iter().zip(&first).filter(|(a, b)| a != b).count() > first.len() / 10);
    }
}

/// Each member's embeddings of all customers, as arbitrary bytes.
fn arbitrary(layout: &Layout) -> Vec<Vec<u8>> {
    let table = |member: MemberId| {
        let mut bytes = vec![0; CUSTOMERS.count() * layout.embedding_bytes(member)];
        blake3::Hasher::new().update(&[member.0]).finalize_xof().fill(&mut bytes);
        bytes
    };
    layout.members().iter().map(table).collect()
}

#[test]
fn bytes_between_the_levels_achieve_nothing_that_the_levels_would_not() {
    let (customers, labels) = (Vec::from_iter(CUSTOMERS), Vec::from_iter(CUSTOMERS.map(|at| at % 3 == 0)));
    for charter in MODES.map(charter) {
        let (layout, plan) = (Layout::of(&charter), plan(&charter));
        let on = |levels: &Levels| {
            let mut tables = arbitrary(&layout);
            tables[TELECOM.index()].iter_mut().for_each(|byte| *byte = levels.nearest(*byte));
            tables
        };
        let step = |tables: Vec<Vec<u8>>| {
            let mut heads = HeadTraining::new(&layout, &plan, 1, Epsilon::Off, &secret(0));
            (heads.step(&customers, &slices(&tables), &labels), heads.checkpoint())
        };
        assert!(step(arbitrary(&layout)) == step(on(layout.training_levels(TELECOM))));
        let serve = |tables: Vec<Vec<u8>>| {
            let heads = Heads::seeded(&layout, 1)
                .refit(model::Outcomes::without_fields(&customers, &slices(&tables), &labels), 1);
            heads.risks(&slices(&tables), &[], customers.len())
        };
        assert!(serve(arbitrary(&layout)) == serve(on(layout.sealed_levels(TELECOM))));
    }
}

#[test]
fn gradients_of_scores_are_rounded_alike_for_a_customer_every_time() {
    let charter = charter(Disclosure::Scores);
    let (layout, plan) = (Layout::of(&charter), plan(&charter));
    let gradients = |seed, secret: &Secret, customers: &[u64]| {
        let silence = vec![0; customers.len() * layout.embedding_bytes(TELECOM)];
        let mut heads = HeadTraining::new(&layout, &plan, seed, Epsilon::default(), secret);
        let sent = heads.step(customers, &[&silence[..]; 5], &vec![false; customers.len()]);
        let values: Vec<_> =
            sent[TELECOM.index()].as_chunks().0.iter().copied().map(decode_gradient).collect();
        let rows = values.chunks(layout.embedding_bytes(TELECOM));
        assert!(rows.clone().all(|towers| towers.iter().all(|&value| value == towers[0])));
        rows.map(|towers| towers[0]).collect::<Vec<_>>()
    };
    let first = gradients(1, &secret(0), &Vec::from_iter(CUSTOMERS));
    assert_eq!(BTreeSet::from_iter(first.iter().map(|value| value.to_bits())).len(), 2);
    // At ε = 1, a risk of 11.9% gives a noisy label of 1 in 32.4% of cases.
    assert!((first.iter().sum::<f32>() / first.len() as f32 - 0.324).abs() < 0.02);
    assert!(gradients(2, &secret(0), &Vec::from_iter(CUSTOMERS.rev())).iter().eq(first.iter().rev()));
    assert_ne!(gradients(1, &secret(9), &Vec::from_iter(CUSTOMERS)), first);
}

/// A panel's intercept is shared among its head's bias and its towers' biases. If they followed different
/// losses, they would pull against each other until the towers' values were pressed against ±1.
#[test]
fn the_bank_and_the_members_are_pulled_alike_on_average() {
    let (charter, customers) = (charter(Disclosure::Scores), Vec::from_iter(CUSTOMERS));
    let (layout, labels) = (Layout::of(&charter), Vec::from_iter(CUSTOMERS.map(|at| at % 2 == 0)));
    let mut heads = HeadTraining::new(&layout, &plan(&charter), 1, Epsilon::default(), &secret(0));
    let sent = heads.step(&customers, &slices(&arbitrary(&layout)), &labels);
    // Every member's last tower is the bench's.
    let mean = |member: MemberId| {
        let rows = sent[member.index()].as_chunks().0.chunks(layout.embedding_bytes(member));
        rows.map(|towers| decode_gradient(towers[towers.len() - 1])).sum::<f32>() / customers.len() as f32
    };
    assert!((mean(BANK) - mean(TELECOM)).abs() < 0.015, "{} and {}", mean(BANK), mean(TELECOM));
}
