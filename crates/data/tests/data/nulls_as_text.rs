//! Whoever reads cells as text, as `review fairness` does, is not handed the spelling of a null.

use data::Source;

#[test]
fn every_spelling_of_a_null_is_empty() {
    let folder = tempfile::tempdir().unwrap();
    let file = folder.path().join("groups.csv");
    std::fs::write(&file, "customer_id,sex\n1,F\n2,NULL\n3,NA\n4,\n").unwrap();
    let mut groups = Vec::new();
    Source::at(&file).unwrap().for_each_row(&["sex"], |_, cell| groups.push(cell(0))).unwrap();
    assert_eq!(groups, ["F", "", "", ""]);
}
