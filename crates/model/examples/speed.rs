//! Times the model's hot paths at the consortium's size: five members with 400 inputs each.
//!
//!     RAYON_NUM_THREADS=1 cargo run --release -p model --example speed

use std::{hint::black_box, ops::Range, time::Instant};

use charter::{Charter, Epsilon, Input, Member, MemberId, PublicKey, Secret};
use model::{HeadTraining, Layout, Plan, TowerTraining};

const INPUTS: usize = 400;
const ROUNDS: usize = 31;

fn main() {
    let public_key = PublicKey::of(&Secret::new([0; 32]));
    let member = Member { name: "member".into(), public_key, authority: String::new() };
    let charter = Charter::new(vec![member; 5], "member", 1);
    let (layout, plan) = (Layout::of(&charter), Plan::new(&charter, 40_000_000, None));
    let rows = plan.step_rows;

    let table: Vec<_> = (0..rows * INPUTS).map(|at| Input((at * 7919 % 251) as i8 / 2)).collect();
    let fill = |range: Range<usize>, out: &mut [Input]| {
        out.copy_from_slice(&table[range.start * INPUTS..range.end * INPUTS]);
    };
    let labels: Vec<_> = (0..rows).map(|row| row % 3 == 0).collect();
    let mut towers = TowerTraining::new(&layout, MemberId(0), INPUTS, &plan, &Secret::new([0; 32]));
    let mut training = HeadTraining::new(&layout, &plan, 1, Epsilon::default());
    let embeddings = towers.forward(rows, fill);
    let gradients = training.step(&[&embeddings[..]; 5], &labels).remove(0);

    println!("{} threads, steps of {rows} rows, median of {ROUNDS}", rayon::current_num_threads());
    let first_layer_flop = 2 * INPUTS * layout.panels_of(MemberId(0)).count() * charter.learning.tower_hidden;
    let frozen = towers.towers();
    let embed_ns = time("towers, embed", rows, || frozen.embed(rows, fill));
    let step_ns = time("towers, step", rows, || {
        towers.forward(rows, fill);
        towers.backward(&gradients);
    });
    time("heads, step", rows, || training.step(&[&embeddings[..]; 5], &labels));
    let heads = training.heads();
    for batch in [1, 10, 1000] {
        let sent = [Some(&embeddings[..batch * layout.embedding_bytes(MemberId(0))]); 5];
        time(&format!("risks, {batch} at once"), 100 * batch, || {
            (0..100).for_each(|_| drop(black_box(heads.risks(&sent, batch))));
        });
    }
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
