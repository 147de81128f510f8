//! Notes of additions, when a later process is told of the same ones again.

use super::*;

/// The notes are bounded, so each copy takes room that later additions need.
#[tokio::test]
#[should_panic(expected = "open bug TO6")]
async fn a_restarted_embedder_takes_no_more_notes_for_additions_that_are_noted_already() {
    let folder = TempDir::new().unwrap();
    let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
    let added = Found::from_iter((0..1024).map(|id| (key(id), Vec::new())));
    let notes = given::folder_in(given::ADDITIONS, TABLE);
    let start_and_note = async || {
        Notebook::of_additions(&store, None, notes.clone()).await.unwrap().note(&added).await.unwrap();
        store.list(&notes).await.unwrap().len()
    };
    assert_eq!(start_and_note().await, 2);
    assert_eq!(start_and_note().await, 2, "open bug TO6: every addition is noted again");
}
