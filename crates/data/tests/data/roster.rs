use std::collections::BTreeSet;

use bytes::Bytes;
use charter::{CustomerId, Row};
use data::Roster;
use proptest::prelude::*;

use crate::support::{assert_refused, roster};

fn any_id() -> impl Strategy<Value = u64> {
    prop_oneof![any::<u64>(), 0..4_000u64, u64::MAX - 50..=u64::MAX]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn finds_its_customers_and_no_others(ids in prop::collection::btree_set(any_id(), 1..5_000)) {
        let ids: BTreeSet<u64> = ids;
        let roster = Roster::from_sorted(ids.iter().copied().map(CustomerId)).unwrap();
        for (row, &id) in (0..).map(Row).zip(&ids) {
            prop_assert_eq!(roster.row(CustomerId(id)), Some(row));
            prop_assert_eq!(roster.customer(row), CustomerId(id));
            for neighbour in [id.wrapping_sub(1), id.wrapping_add(1)] {
                prop_assert_eq!(roster.row(CustomerId(neighbour)).is_some(), ids.contains(&neighbour));
            }
        }
    }
}

#[test]
fn loads_at_any_alignment() {
    let file = roster(257).to_bytes();
    for offset in 0..8 {
        let loaded =
            Roster::from_bytes(Bytes::from([&vec![0; offset], &file[..]].concat()).slice(offset..)).unwrap();
        assert!(loaded.customers().eq((0..257).map(CustomerId)));
        assert_eq!(loaded.row(CustomerId(256)), Some(Row(256)));
        assert_eq!(loaded.to_bytes(), file);
    }
}

#[test]
fn refuses_a_damaged_roster() {
    let file = roster(20).to_bytes();
    for length in 0..file.len() {
        assert_refused(Roster::from_bytes(file.slice(..length)), &["roster", "damaged"]);
    }
    assert_refused(Roster::from_sorted([2, 1].map(CustomerId)), &["do not rise"]);
    assert_refused(Roster::from_sorted([1, 1].map(CustomerId)), &["do not rise"]);
    assert_refused(Roster::from_sorted([]), &["0 customers"]);
}
