//! An embedder's reply, damaged. Whatever passes the seal must be what was sealed.
#![no_main]

use std::sync::LazyLock;

use charter::{Digest, Fingerprint, MemberId, Row, Secret};
use model::seal::{Contributions, Pages, Sealing};

const ROWS: u8 = 37;
const WIDTH: usize = 28;

static SEALED: LazyLock<(Sealing, Vec<u8>, Vec<u8>)> = LazyLock::new(|| {
    let sealing = Sealing::new(Digest::default(), MemberId(1), WIDTH);
    let customers: Vec<_> = (0..ROWS).map(|row| Fingerprint([row; 16])).collect();
    let embeddings: Vec<_> = (0..ROWS).flat_map(|row| [row; WIDTH]).collect();
    let (pages, crown) = sealing.seal(&Secret::new([7; 32]), &customers, &embeddings);
    (sealing, pages, crown)
});

#[derive(Debug, arbitrary::Arbitrary)]
struct Input {
    /// Each row that was asked for, and the row that is opened instead.
    rows: Vec<(u8, u32)>,
    damage: Vec<(u16, u8)>,
    tail: Vec<u8>,
}

libfuzzer_sys::fuzz_target!(|input: Input| {
    let ((sealing, pages, crown), mut openings) = (&*SEALED, Vec::new());
    for &(_, opened) in &input.rows {
        Pages { embedding_bytes: WIDTH }.open(pages, opened as usize, &mut openings);
    }
    for (at, flipped) in input.damage {
        openings.get_mut(at as usize).into_iter().for_each(|byte| *byte ^= flipped);
    }
    openings.extend(input.tail);

    let asked: Vec<_> =
        input.rows.iter().map(|&(row, _)| (Fingerprint([row; 16]), Row(row.into()))).collect();
    let mut contributions = Contributions::none(sealing, asked.len());
    contributions.admit(sealing, crown, &asked, openings.into());
    for (at, embedding) in contributions.embeddings().chunks(WIDTH).enumerate() {
        assert!(!contributions.has(at) || embedding == [input.rows[at].0; WIDTH]);
    }
});
