//! The roster and the labelled rows that the bank supplies to a trainer, damaged.
#![no_main]

use bytes::Bytes;
use charter::{CustomerId, Row};
use data::{Labelled, Roster};

/// Where to cut, how much, and what to put there.
type Edits = Vec<(u16, u8, Vec<u8>)>;

fn edit(file: Bytes, edits: Edits) -> Bytes {
    let mut file = file.to_vec();
    for (at, length, new) in edits {
        let at = file.len().min(at.into());
        file.splice(at..file.len().min(at + usize::from(length)), new);
    }
    file.into()
}

libfuzzer_sys::fuzz_target!(|input: (Edits, Edits, u64)| {
    let roster = Roster::from_sorted((0..40).map(|row| CustomerId(row << 56))).unwrap();
    let labelled = Labelled::new(&[Row(0), Row(39)], &roster).unwrap();
    let Ok(roster) = Roster::from_bytes(edit(roster.to_bytes(), input.0)) else { return };
    assert!(roster.row(CustomerId(input.2)).is_none_or(|row| roster.customer(row).0 == input.2));
    let Ok(labelled) = Labelled::from_bytes(edit(labelled.to_bytes(), input.1), &roster) else { return };
    for row in labelled.rows(&Vec::from_iter(0..labelled.count() as u32)) {
        assert_eq!(roster.row(roster.customer(row)), Some(row));
    }
});
