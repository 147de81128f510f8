use charter::{Contents, CustomerId, Manifest, Member, Publication};
use cluster::store::{HeldClaim, StoreConfig};
use commit::overlay::Summary;
use data::CustomerList;
use futures::TryStreamExt;

use super::*;

const NAMES: [&str; 3] = ["bank", "insurer", "telecom"];

fn secret(name: &str) -> Secret {
    Secret::of_trial(1, name)
}

fn base(version: u64) -> Arc<Base> {
    let member = |name: &str| Member {
        name: name.into(),
        public_key: PublicKey::of(&secret(name)),
        authority: String::new(),
    };
    let charter = Charter::new(NAMES.map(member).into(), "bank", 1);
    let contents = Contents { members: charter.member_names(), ..Contents::default() };
    let manifest = Manifest { contents, ..Manifest::default() };
    let publication = Publication { version: Version(version), manifest, ..Publication::default() };
    let roster = Roster::for_inspection(&CustomerList::sorted((0..9).map(CustomerId::from))).unwrap();
    let keys = bank_keys(&charter, &charter);
    Base::new(&publication, charter, keys, roster).into()
}

fn after(head: &Head, firsts: &[(u64, u64)]) -> Stored {
    let firsts = firsts.iter().map(|&(version, first)| (Version(version), Revision(first))).collect();
    let summary = Summary { firsts, ..Summary::default() };
    Stored::sign((head.revision.next(), head.digest), summary, (Vec::new(), &[]), &secret("bank"))
}

async fn extend(shelf: &Shelf, head: &mut Head, through: u64, firsts: &[(u64, u64)]) -> Option<HeldClaim> {
    let mut claim = None;
    while head.revision.0 < through {
        let entry = after(head, firsts);
        claim = Some(shelf.write(claim, &entry).await.unwrap().unwrap());
        *head = entry.head;
    }
    claim
}

async fn read(reader: &mut Reader, head: &Head) -> Result<Vec<u64>, ReadError> {
    let mut revisions = Vec::new();
    while let Some(entries) = reader.next(head).await? {
        revisions.extend(entries.iter().map(|entry| entry.revision.0));
    }
    Ok(revisions)
}

#[tokio::test]
async fn a_pack_or_an_entry_that_is_cut_short_is_told_from_a_whole_one() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
    let (shelf, mut head) = (Shelf(store.clone()), Head::default());
    extend(&shelf, &mut head, 300, &[(1, 1)]).await;
    shelf.tidy(&head).await.unwrap();
    for name in store.list("overlay").await.unwrap() {
        let bytes = store.get(&name).await.unwrap().unwrap();
        assert!(!is_unreadable(&name, &bytes), "{name}");
        assert_eq!(is_unreadable(&name, &bytes.slice(..bytes.len() / 2)), !bytes.is_empty(), "{name}");
    }
}

#[tokio::test]
async fn copies_spare_a_reader_the_store_and_wrong_ones_are_passed_over() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
    let first = after(&Head::default(), &[(1, 1)]);
    let (second, twin) = (after(&first.head, &[(1, 1)]), after(&Head::default(), &[(1, 1), (2, 1)]));
    let forged = Stored::sign(
        (Revision(2), first.head.digest),
        second.head.summary.clone(),
        (Vec::new(), &[]),
        &secret("telecom"),
    );
    let read_with = async |copies: &[&Stored]| {
        let mut reader = Reader::new(&store, base(1));
        assert_eq!(reader.lacking(&second.head), Some(1..=2));
        reader.hand_copies(&second.head, copies.iter().map(|it| it.to_bytes()).collect()).await;
        read(&mut reader, &second.head).await.ok()
    };
    let wrong: [&[&Stored]; 5] = [
        &[&first],
        &[&second],
        &[&twin, &second],
        &[&first, &forged],
        &[&twin, &after(&twin.head, &[(1, 1)])],
    ];
    assert_eq!(read_with(&[&first, &second]).await, Some(vec![1, 2]), "the store has neither");
    for copies in wrong {
        assert_eq!(read_with(copies).await, None);
    }
    extend(&Shelf(store.clone()), &mut Head::default(), 2, &[(1, 1)]).await;
    for copies in wrong {
        assert_eq!(read_with(copies).await, Some(vec![1, 2]));
    }
}

#[tokio::test]
async fn packing_changes_nothing_that_is_read_and_entries_go_with_their_version() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
    let (shelf, mut head) = (Shelf(store.clone()), Head::default());
    let slept = extend(&shelf, &mut head, 10, &[(1, 1)]).await;
    let (early, mut slow) = (head.clone(), Reader::new(&store, base(1)));
    read(&mut slow, &early).await.unwrap();
    extend(&shelf, &mut head, 99, &[(1, 1)]).await;
    extend(&shelf, &mut head, 400, &[(1, 1), (2, 100)]).await;

    shelf.tidy(&head).await.unwrap();
    assert_eq!(shelf.packs().await.unwrap(), [1..=99, 100..=355, 356..=368]);
    assert_eq!(store.list("overlay/entries").await.unwrap().len(), ALWAYS_LOOSE);
    // A coordinator that has slept since then finds a free name, and what it writes there does not count.
    assert_eq!(shelf.write(slept, &after(&early, &[])).await.unwrap(), None);
    assert_eq!(shelf.newest().await.unwrap(), head);
    assert_eq!(read(&mut slow, &head).await.unwrap(), Vec::from_iter(11..=400));
    assert_eq!(read(&mut Reader::new(&store, base(1)), &early).await.unwrap(), Vec::from_iter(1..=10));

    extend(&shelf, &mut head, 401, &[(2, 100)]).await;
    shelf.tidy(&head).await.unwrap();
    assert_eq!(shelf.packs().await.unwrap(), [100..=355, 356..=368]);
    let mut second = Reader::new(&store, base(2));
    assert_eq!(read(&mut second, &head).await.unwrap(), Vec::from_iter(100..=401));

    let pack = store.list("overlay/packs").await.unwrap().remove(0);
    let mut damaged = store.get(&pack).await.unwrap().unwrap().to_vec();
    let digit = damaged.windows(10).position(|bytes| bytes == br#""record":0"#).unwrap() + 9;
    damaged[digit] = b'1';
    store.put(&pack, damaged.into()).await.unwrap();
    assert!(matches!(read(&mut Reader::new(&store, base(2)), &head).await, Err(ReadError::Lost(_))));
    extend(&shelf, &mut head, 402, &[(2, 402)]).await;
    assert!(matches!(read(&mut second, &head).await, Err(ReadError::Restarted(_))));

    extend(&shelf, &mut head, 403, &[]).await;
    shelf.tidy(&head).await.unwrap();
    assert!(shelf.packs().await.unwrap().is_empty());
    assert_eq!(store.list("overlay/entries").await.unwrap().len(), 1);
}

#[tokio::test]
async fn an_old_ledger_and_a_damaged_or_forged_entry_lower_no_floor() {
    for is_forged in [false, true] {
        let folder = tempfile::tempdir().unwrap();
        let shelf = Shelf(Store::open(&StoreConfig::folder(folder.path())).unwrap());
        let mut heads = vec![Head::default()];
        for (floor, signer) in [(1, "bank"), (7, "bank"), (9, if is_forged { "telecom" } else { "bank" })] {
            let (last, floors) =
                (heads.last().unwrap(), [("telecom".into(), charter::CursorSet::converted(floor))].into());
            let summary = Summary { floors, ..Summary::default() };
            let entry = Stored::sign(
                (last.revision.next(), last.digest),
                summary,
                (Vec::new(), &[]),
                &secret(signer),
            );
            assert!(shelf.write(None, &entry).await.unwrap().is_some());
            heads.push(entry.head);
        }
        if !is_forged {
            let newest = shelf.0.list("overlay/entries").await.unwrap().remove(2);
            shelf.0.put(&newest, "rot".into()).await.unwrap();
        }
        let (old, bank) = (heads[1].clone(), &base(1).bank_keys);
        let Err(ReadError::Lost(revision)) = shelf.later_than(old.clone(), bank).await else {
            panic!("believed")
        };
        let head = shelf.past_damage(old, revision, bank).await.unwrap();
        assert_eq!((head.revision, head.summary.floor("telecom").position()), (Revision(3), 7));
    }
}

#[tokio::test]
async fn objects_that_are_put_late_after_their_deletion_change_nothing_that_is_read() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
    let (shelf, mut head, mut objects) = (Shelf(store.clone()), Head::default(), Vec::new());
    let slept = extend(&shelf, &mut head, 149, &[(1, 1), (2, 100)]).await;
    let early = head.clone();
    for (through, firsts) in [(300, &[(1, 1), (2, 100)][..]), (600, &[(2, 100)])] {
        extend(&shelf, &mut head, through, firsts).await;
        for _ in 0..2 {
            for name in store.list("overlay").await.unwrap() {
                objects.push((store.get(&name).await.unwrap().unwrap(), name));
            }
            shelf.tidy(&head).await.unwrap();
        }
    }
    let (tidy, cited) = (store.list("overlay").await.unwrap(), shelf.find(Revision(150)).await.unwrap().head);
    // This one is a rival of the true entry, from a coordinator that has slept.
    assert_eq!(shelf.write(slept, &after(&early, &[])).await.unwrap(), None);
    for (bytes, name) in objects {
        store.put(&name, bytes).await.unwrap();
    }
    assert_eq!(shelf.find(Revision(150)).await.unwrap().head, cited);
    assert_eq!(shelf.newest().await.unwrap(), head);
    assert_eq!(read(&mut Reader::new(&store, base(2)), &head).await.unwrap(), Vec::from_iter(100..=600));
    shelf.tidy(&head).await.unwrap();
    assert_eq!(store.list("overlay").await.unwrap(), tidy);
}

/// A link to nothing is listed and cannot be read, as in Garage after a put that was cut short.
#[tokio::test]
async fn a_name_that_a_put_left_without_an_object_is_no_loss() {
    let folder = tempfile::tempdir().unwrap();
    let (shelf, mut head) =
        (Shelf(Store::open(&StoreConfig::folder(folder.path())).unwrap()), Head::default());
    let tear = async |revision: usize| {
        let file = folder.path().join(&shelf.0.list("overlay/entries").await.unwrap()[revision - 1]);
        std::fs::remove_file(&file).unwrap();
        std::os::unix::fs::symlink("nothing", file).unwrap();
    };
    extend(&shelf, &mut head, 2, &[(1, 1)]).await;
    let (announced, bank) = (head.clone(), &base(1).bank_keys);
    extend(&shelf, &mut head, 3, &[(1, 1)]).await;
    extend(&shelf, &mut head.clone(), 4, &[(1, 1), (2, 4)]).await;
    tear(4).await;
    assert_eq!(shelf.0.list("overlay/entries").await.unwrap().len(), 4);
    assert_eq!(shelf.settled(announced.clone(), bank).await.unwrap(), head);

    // The name shows that the entry before it was chosen.
    tear(3).await;
    assert!(matches!(shelf.later_than(announced, bank).await, Err(ReadError::Lost(Revision(3)))));
    extend(&shelf, &mut head, 5, &[(1, 1)]).await;
    assert_eq!(shelf.newest().await.unwrap(), head);
}

/// UO4.
#[tokio::test]
async fn an_entry_that_is_restored_after_its_neighbours_were_packed_is_packed_too() {
    let folder = tempfile::tempdir().unwrap();
    let (shelf, mut head) =
        (Shelf(Store::open(&StoreConfig::folder(folder.path())).unwrap()), Head::default());
    extend(&shelf, &mut head, 300, &[(1, 1)]).await;
    let name = shelf.0.list("overlay/entries").await.unwrap().remove(10);
    let bytes = shelf.0.get(&name).await.unwrap().unwrap();
    shelf.0.delete(&name).await.unwrap();
    shelf.tidy(&head).await.unwrap();
    shelf.0.put(&name, bytes).await.unwrap();
    shelf.tidy(&head).await.unwrap();
    assert_eq!(read(&mut Reader::new(&shelf.0, base(1)), &head).await.unwrap(), Vec::from_iter(1..=300));
    assert_eq!(shelf.0.list("overlay/entries").await.unwrap().len(), ALWAYS_LOOSE);
}

#[tokio::test]
async fn what_survives_a_loss_is_packed_and_kept_as_long_as_its_version() {
    let folder = tempfile::tempdir().unwrap();
    let (shelf, mut head) =
        (Shelf(Store::open(&StoreConfig::folder(folder.path())).unwrap()), Head::default());
    let surviving = async |head: &Head| {
        let batches: Vec<_> =
            shelf.surviving(1..=head.revision.0).await.unwrap().try_collect().await.unwrap();
        let mut stretches = Stretches::new(base(1));
        let runs = batches.into_iter().flat_map(|stored| stretches.take(stored));
        Vec::from_iter(runs.flat_map(|run| run.entries).map(|entry| entry.revision.0))
    };
    extend(&shelf, &mut head, 20, &[(1, 1)]).await;
    shelf.0.delete(&shelf.0.list("overlay/entries").await.unwrap()[10]).await.unwrap();
    head.revision = Revision(1000);
    extend(&shelf, &mut head, 1040, &[(1, 1001)]).await;
    head.summary.restarted = [(Version(1), Revision(1))].into();

    for _ in 0..2 {
        assert_eq!(surviving(&head).await, Vec::from_iter((1..=10).chain(1001..=1040)));
        shelf.tidy(&head).await.unwrap();
        assert_eq!(shelf.packs().await.unwrap(), [1..=10, 12..=20, 1001..=1008]);
    }
    extend(&shelf, &mut head, 1041, &[(2, 1041)]).await;
    shelf.tidy(&head).await.unwrap();
    assert!(shelf.packs().await.unwrap().is_empty());
}

#[tokio::test]
async fn entries_follow_on_across_a_leap_whether_loose_or_packed_but_not_across_a_loss() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
    let (shelf, mut head) = (Shelf(store.clone()), Head::default());
    extend(&shelf, &mut head, 3, &[(1, 1)]).await;
    let [mut keeping_up, mut away] = [(); 2].map(|()| Reader::new(&store, base(1)));
    for reader in [&mut keeping_up, &mut away] {
        read(reader, &head).await.unwrap();
    }
    head.revision = Revision(5000);
    extend(&shelf, &mut head, 5001, &[(1, 1)]).await;
    assert_eq!(read(&mut keeping_up, &head).await.unwrap(), [5001]);
    assert_eq!(read(&mut Reader::new(&store, base(1)), &head).await.unwrap(), [1, 2, 3, 5001]);

    extend(&shelf, &mut head, 5040, &[(1, 1)]).await;
    shelf.tidy(&head).await.unwrap();
    assert_eq!(shelf.packs().await.unwrap(), [1..=3, 5001..=5008]);
    let all = Vec::from_iter((1..=3).chain(5001..=5040));
    assert_eq!(read(&mut away, &head).await.unwrap(), all[3..]);
    assert_eq!(read(&mut Reader::new(&store, base(1)), &head).await.unwrap(), all);
    let surviving: Vec<_> = shelf.surviving(1..=5040).await.unwrap().try_collect().await.unwrap();
    let runs = Stretches::new(base(1)).take(surviving.concat());
    assert_eq!(Vec::from_iter(runs.iter().map(|it| it.entries.len())), [all.len()]);

    for lost in ["000000005001-000000005008", "000000000001-000000000003"] {
        let name = format!("overlay/packs/{lost}");
        let pack = store.get(&name).await.unwrap().unwrap();
        store.delete(&name).await.unwrap();
        let outcome = read(&mut Reader::new(&store, base(1)), &head).await;
        assert!(matches!(outcome, Err(ReadError::Lost(_))), "without {lost}");
        store.put(&name, pack).await.unwrap();
    }
}
