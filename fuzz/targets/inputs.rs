//! The roster and the labelled rows that the bank supplies to a trainer, damaged.
#![no_main]

use bytes::Bytes;
use charter::{CustomerId, Row, Secret};
use data::{CustomerList, Labelled, Roster};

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
    let list = CustomerList::sorted((0..40).map(CustomerId::from));
    let roster = Roster::new(&list, &Secret::new([7; 32])).unwrap();
    let labelled = Labelled::new(&[Row(0), Row(39)], &roster).unwrap();
    let Ok(roster) = Roster::from_bytes(edit(roster.to_bytes(), input.0)) else { return };
    let key = CustomerId::from(input.2).key();
    let fingerprint = key.fingerprint(&roster.salt());
    assert!(roster.row_of_key(&key).is_none_or(|row| roster.fingerprint(row) == fingerprint));
    let Ok(labelled) = Labelled::from_bytes(edit(labelled.to_bytes(), input.1), &roster) else { return };
    for row in labelled.rows(&Vec::from_iter(0..labelled.count() as u32)) {
        assert!((row.0 as usize) < roster.len());
    }
});
