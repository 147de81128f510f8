use bytes::Bytes;
use charter::{CustomerId, Row, Secret};
use data::{CustomerList, Roster};
use proptest::prelude::*;

use crate::support::{Export, assert_refused, roster, roster_of};

fn any_id() -> impl Strategy<Value = CustomerId> {
    let text = prop_oneof!["[+-]?0?[0-9]{1,3}", "\\PC{1,32}", "x{120}[ab]{1,8}"];
    prop_oneof![any::<u64>().prop_map(CustomerId::from), text.prop_map(|text| text.parse().unwrap())]
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn finds_its_customers_and_no_others(
        ids in prop::collection::btree_set(any_id(), 1..2_000),
        others in prop::collection::vec(any_id(), 500),
    ) {
        let list = CustomerList::from_bytes(CustomerList::sorted(ids.iter().copied()).to_bytes()).unwrap();
        let roster = roster_of(&list);
        for id in ids.iter().chain(&others) {
            prop_assert_eq!(roster.row(*id).map(|row| list.customer(row)), ids.get(id).copied());
        }
    }
}

#[test]
fn ids_that_were_chosen_to_crowd_one_bucket_are_all_found() {
    let crowd = (0..).map(CustomerId::from).filter(|id| id.key().0[0] == 0);
    let (list, stranger) =
        (CustomerList::sorted(crowd.clone().take(1_000)), crowd.clone().nth(1_000).unwrap());
    let roster = roster_of(&list);
    assert!(list.iter().map(|id| roster.row(id)).eq((0..1_000).map(|row| Some(Row(row)))));
    assert_eq!(roster.row(stranger), None);
}

#[test]
fn the_salt_cannot_be_known_before_the_roster_is_closed() {
    assert_eq!(roster(100).salt(), roster(100).salt());
    assert_ne!(roster(100).salt(), roster(101).salt());
    let list = CustomerList::sorted((0..100).map(CustomerId::from));
    assert_ne!(Roster::new(&list, &Secret::new([2; 32])).unwrap().salt(), roster(100).salt());
}

#[test]
fn an_id_of_any_length_takes_under_17_bytes() {
    let list = CustomerList::sorted((0..10_000).map(|number| format!("{number:0128}").parse().unwrap()));
    assert!(roster_of(&list).to_bytes().len() < 17 * list.len());
}

#[test]
fn loads_at_any_alignment() {
    let file = roster(257).to_bytes();
    for offset in 0..8 {
        let loaded =
            Roster::from_bytes(Bytes::from([&vec![0; offset], &file[..]].concat()).slice(offset..)).unwrap();
        assert!((0..257).all(|id| loaded.row(CustomerId::from(id)).is_some()));
        assert_eq!(loaded.to_bytes(), file);
    }
}

#[test]
fn refuses_a_damaged_roster() {
    let file = roster(20).to_bytes();
    for length in 0..file.len() {
        assert_refused(Roster::from_bytes(file.slice(..length)), &["roster", "damaged"]);
    }
    let sorted = CustomerList::sorted([1, 2].map(CustomerId::from));
    let new = |rows: &[u32]| {
        Roster::new(&rows.iter().map(|&row| sorted.customer(Row(row))).collect(), &Secret::new([1; 32]))
    };
    assert_refused(new(&[1, 0]), &["do not rise"]);
    assert_refused(new(&[1, 1]), &["do not rise"]);
    assert_refused(new(&[]), &["0 customers"]);
}

#[test]
fn no_table_is_made_under_a_roster_that_is_out_of_order() {
    let roster = roster(20);
    let (mut file, first) = (roster.to_bytes().to_vec(), roster.fingerprint(Row(0)).0);
    let start = file.windows(first.len()).position(|bytes| bytes == first).unwrap();
    file[start..][..2 * first.len()].rotate_left(first.len());
    let swapped = Roster::from_bytes(file.into()).unwrap();
    assert_refused(Export::csv("customer_id,pay\n1,2\n").inputs(&swapped), &["do not rise"]);
}
