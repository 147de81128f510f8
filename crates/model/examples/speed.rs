//! Times the model's hot paths at the consortium's size: five members with 400 inputs each.
//!
//!     RAYON_NUM_THREADS=1 cargo run --release -p model --example speed [rich]

use std::{hint::black_box, ops::Range, time::Instant};

use charter::{Charter, Disclosure, Epsilon, Input, Member, MemberId, PublicKey, Secret};
use model::{Applications, HeadTraining, Layout, Outcomes, Plan, TowerTraining};

const INPUTS: usize = 400;
const ROUNDS: usize = 31;

fn main() {
    let secret = Secret::new([0; 32]);
    let public_key = PublicKey::of(&secret);
    let member = Member { name: "member".into(), public_key, authority: String::new() };
    let mut charter = Charter::new(vec![member; 5], "member", 1);
    if std::env::args().any(|argument| argument == "rich") {
        charter.privacy.disclosure = Disclosure::Rich;
    }
    let (layout, plan) = (Layout::of(&charter), Plan::new(&charter, 40_000_000, None));
    let rows = plan.step_rows;

    let table: Vec<_> = (0..rows * INPUTS).map(|at| Input((at * 7919 % 251) as i8 / 2)).collect();
    let fill = |range: Range<usize>, out: &mut [Input]| {
        out.copy_from_slice(&table[range.start * INPUTS..range.end * INPUTS]);
    };
    let customers: Vec<_> = (0..rows as u64).collect();
    let labels: Vec<_> = (0..rows).map(|row| row % 3 == 0).collect();
    let mut towers = TowerTraining::new(&layout, MemberId(1), INPUTS, &plan, &secret);
    let mut training = HeadTraining::new(&layout, &plan, 1, Epsilon::default(), &secret);
    let embeddings = towers.forward(&customers, fill);
    let gradients = training.step(&customers, &[&embeddings[..]; 5], &labels).remove(0);

    println!("{} threads, steps of {rows} rows, median of {ROUNDS}", rayon::current_num_threads());
    let first_layer_flop = 2 * INPUTS * layout.panels_of(MemberId(1)).count() * charter.learning.tower_hidden;
    let frozen = towers.towers();
    let embed_ns = time("towers, embed", rows, || frozen.embed(rows, fill));
    let step_ns = time("towers, step", rows, || {
        towers.forward(&customers, fill);
        towers.backward(&gradients);
    });
    time("heads, step", rows, || training.step(&customers, &[&embeddings[..]; 5], &labels));
    let heads = training.heads();
    let mut risks = vec![0.0; layout.panels().len()];
    time("heads, one customer", rows, || {
        for embedding in embeddings.chunks(layout.embedding_bytes(MemberId(1))) {
            heads.customer_risks(&[embedding; 5], &[], black_box(&mut risks));
        }
    });
    let fields = ["amount", "term"].map(String::from);
    let values: Vec<_> = (0..2 * rows).map(|at| (at * 7919 % 9973) as f64).collect();
    let applications = Applications { fields: &fields, values: &values };
    let outcomes = Outcomes {
        customers: &customers,
        embeddings: &[&embeddings[..]; 5],
        applications,
        defaulted: &labels,
    };
    let heads = heads.refit(outcomes, 1);
    time("the same, two fields", rows, || {
        for (embedding, terms) in embeddings.chunks(layout.embedding_bytes(MemberId(1))).zip(values.chunks(2))
        {
            heads.customer_risks(&[embedding; 5], terms, black_box(&mut risks));
        }
    });
    println!(
        "GFLOP/s, counting only the first layer's work: {:.0} embedding, {:.0} training",
        first_layer_flop as f64 / embed_ns,
        2.0 * first_layer_flop as f64 / step_ns
    );
}

/// Prints and returns the nanoseconds for one row.
fn time<T>(what: &str, rows: usize, mut work: impl FnMut() -> T) -> f64 {
    let mut rounds = [(); ROUNDS].map(|()| {
        let start = Instant::now();
        black_box(work());
        start.elapsed()
    });
    rounds.sort();
    let row_ns = rounds[ROUNDS / 2].as_nanos() as f64 / rows as f64;
    println!("{what:22}{row_ns:8.0} ns a row{:12.0} rows/s", 1e9 / row_ns);
    row_ns
}
