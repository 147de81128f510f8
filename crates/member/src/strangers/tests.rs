mod restarts;

use std::{collections::HashSet, fs, sync::atomic::AtomicBool};

use charter::CustomerId;
use cluster::store::StoreConfig;
use data::{CustomerList, Roster, SortedFile, Source};
use tempfile::TempDir;

use super::{given::Notebook, *};

const TABLE: TableId = TableId { run: RunId(1), listing: Digest([7; 32]) };
const ERASED: u64 = 1;

fn key(id: u64) -> CustomerKey {
    CustomerId::from(id).key()
}

/// A table of which every tenth customer is on the roster.
struct Stored {
    folder: TempDir,
    store: Store,
    bins: Preprocessing,
    /// For all of its customers, and for as many whom it lacks.
    due: Found,
}

impl Stored {
    async fn new(rows: u64) -> Self {
        let (folder, cancelled) = (TempDir::new().unwrap(), AtomicBool::new(false));
        let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
        let lines: String = (0..rows).map(|id| format!("{id},{},{}\n", id % 50, id % 3)).collect();
        fs::write(folder.path().join("a.csv"), format!("customer_id,b,c\n{lines}")).unwrap();
        let source = Source::find(folder.path(), "a").unwrap();
        let bins = Preprocessing::fit(&source, false).unwrap();
        let file = SortedFile::read(&source, &bins, folder.path(), &cancelled).unwrap();
        let listed = CustomerList::sorted((0..rows).step_by(10).map(CustomerId::from));
        let (roster, mut volumes) = (Roster::for_inspection(&listed).unwrap(), Volumes::default());
        for keys in file.ranges() {
            let (_, rows) =
                keys.strangers(roster.slice(keys.rows_in(&roster)), |it| *it != key(ERASED)).unwrap();
            volumes.extend(Volumes::save(&store, TABLE.run, &bins, rows).await.unwrap());
        }
        volumes.file_under(&store, TABLE).await.unwrap();

        let mut due = Found::from_iter((0..2 * rows).map(|id| (key(id), vec![MISSING; 2])));
        let strangers = (0..rows).filter(|&id| id % 10 != 0 && id != ERASED);
        due.extend(file.cells_of(&strangers.map(key).collect()).unwrap());
        Self { folder, store, bins, due }
    }

    async fn strangers(&self) -> Strangers {
        Strangers::open(&self.store, TABLE, &self.bins).await.unwrap().unwrap()
    }
}

#[tokio::test]
async fn every_stranger_is_found_and_damage_never_passes_for_an_absence() {
    let it = Stored::new(75_000).await;
    let (strangers, everyone) = (it.strangers().await, Vec::from_iter(it.due.keys().copied()));
    assert!(strangers.find(&everyone).await.unwrap() == it.due);

    let [first, second] = &strangers.volumes[..] else { panic!("they fill two volumes") };
    let file = it.folder.path().join(second.name(TABLE.run));
    let intact = fs::read(&file).unwrap();
    assert!(is_intact_volume(&second.name(TABLE.run), &intact));
    let in_second = everyone.iter().filter(|&&key| key >= second.first).count();
    for (at, lost) in [(intact.len() - 1, 1..500), (0, in_second..in_second + 1)] {
        let mut bytes = intact.clone();
        bytes[at] ^= 1;
        assert!(!is_intact_volume(&second.name(TABLE.run), &bytes));
        fs::write(&file, bytes).unwrap();
        let found = strangers.find(&everyone).await.unwrap();
        assert!(lost.contains(&(everyone.len() - found.len())));
        assert!(found.iter().all(|(key, cells)| it.due[key] == *cells));
    }
    assert!(Strangers::are_stored(&it.store, TABLE).await.unwrap());
    it.store.delete(&first.name(TABLE.run)).await.unwrap();
    assert!(!Strangers::are_stored(&it.store, TABLE).await.unwrap());
}

#[tokio::test]
async fn notes_keep_each_row_once_in_few_objects() {
    let it = Stored::new(600).await;
    let mut notebook = Notebook::open(&it.store, TABLE, &it.bins).await.unwrap();
    let hold = it.store.hold().await.unwrap();
    for end in [1, 2, 2, 511, 512, 1100, 1200] {
        notebook.note(&it.due.clone().into_iter().take(end).collect()).await.unwrap();
    }
    hold.release().await.unwrap();
    let unheld = Store::open(&StoreConfig::folder(it.folder.path())).unwrap();
    given::tidy(&unheld, TABLE).await.unwrap();
    assert_eq!(it.store.list("sealed/1/given").await.unwrap().len(), 3);
    let wanted = HashSet::from_iter((0..1300).map(key));
    assert!(given::find(&it.store, TABLE, &it.bins, &wanted).await.unwrap() == it.due);
}
