//! Notes of additions, when a later process is told of the same ones again.

use std::ops::Range;

use super::*;

fn added(ids: Range<u64>) -> Found {
    ids.map(|id| (key(id), Vec::new())).collect()
}

async fn start(store: &Store) -> Notebook {
    Notebook::of_additions(store, None, given::folder_in(given::ADDITIONS, TABLE)).await.unwrap()
}

#[tokio::test]
async fn a_restarted_embedder_takes_no_more_notes_for_additions_that_are_noted_already() {
    // The notes are read if they are few, or if the additions are many.
    for (noted, again) in [(10, 10), (1024, 1024), (100 * 512, 1024)] {
        let folder = TempDir::new().unwrap();
        let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
        start(&store).await.note(&added(0..noted)).await.unwrap();
        let mut restarted = start(&store).await;
        assert_eq!(restarted.note(&added(0..again)).await.unwrap().len(), 0);
        assert_eq!(restarted.note(&added(noted - 1..noted + 1)).await.unwrap().len(), 1);
        assert_eq!(given::added(&store, Some(TABLE)).await.unwrap().len() as u64, noted + 1);
    }
}

#[tokio::test]
async fn copies_of_the_same_additions_leave_room_for_new_ones_but_notes_of_a_few_use_it_up() {
    for (rows, has_room) in [(512, true), (1, false)] {
        let folder = TempDir::new().unwrap();
        let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
        let name = start(&store).await.note(&added(0..rows)).await.unwrap().remove(0);
        let note = folder.path().join(name);
        for number in 0..given::MAX_NOTES {
            let copy = note.ancestors().nth(2).unwrap().join(format!("{number:016x}"));
            std::fs::create_dir(&copy).unwrap();
            std::fs::hard_link(&note, copy.join(note.file_name().unwrap())).unwrap();
        }
        assert_eq!(start(&store).await.note(&added(512..513)).await.is_ok(), has_room);
    }
}
