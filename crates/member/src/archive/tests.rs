use std::{fs, ops::Range, sync::atomic::AtomicBool};

use charter::{
    Charter, Contents, CustomerId, Digest, ExplainedRows, LogCursor, Manifest, PublicKey, RunId, Secret,
    Slopes,
};
use cluster::{folders, store::StoreConfig};
use data::{CustomerList, Description, Preprocessing, Roster, RowBinner, Source, Table};
use tempfile::TempDir;
use updates::{Settings, Submission, Surroundings, UpdateLog};

use super::*;
use crate::listing::{Listing, Part};

/// A member's store, and what each version really held.
struct Nights {
    folder: TempDir,
    archive: Archive,
    tables: Vec<(Roster, Table)>,
}

impl Nights {
    fn new() -> Self {
        let folder = TempDir::new().unwrap();
        let store = Store::open(&StoreConfig::folder(&folder.path().join("store"))).unwrap();
        Self { folder, archive: Archive { store, member: "bank".into(), days: 90 }, tables: Vec::new() }
    }

    /// Stores and signs the next version, as a run would.
    async fn seal(&mut self, customers: Range<u64>, header: &str, cells: impl Fn(u64) -> String) {
        self.seal_rows(header, customers.map(|id| (id.into(), cells(id))).collect()).await;
    }

    async fn seal_rows(&mut self, header: &str, customers: Vec<(CustomerId, String)>) {
        let (dir, store, number) = (self.folder.path(), &self.archive.store, self.tables.len() as u64 + 1);
        let rows: String = customers.iter().map(|(id, cells)| format!("{id},{cells}\n")).collect();
        fs::write(dir.join("a.csv"), format!("customer_id,{header}\n{rows}")).unwrap();
        let list = CustomerList::sorted(customers.iter().map(|&(id, _)| id));
        let (source, roster) =
            (Source::find(dir, "a").unwrap(), Roster::new(&list, &Secret::new([0; 32])).unwrap());
        let (bins, mut shards) = (Preprocessing::fit(&source, false).unwrap(), Vec::new());
        let keep = |shard| {
            shards.push(shard);
            Ok(())
        };
        let cancelled = AtomicBool::new(false);
        let file = data::SortedFile::read(&source, &bins, dir, &cancelled).unwrap();
        let (profile, _) = file.into_shards(&roster, &cancelled, keep).unwrap();

        let run = RunId(number);
        let save = async |kind, bytes| store.save(&folders::sealed(run, kind), bytes).await.unwrap();
        let preprocessing = save("preprocessing", wire::json(&bins)).await;
        let (packed, folder) = (store.for_shards(&bins), folders::sealed(run, "table"));
        let save_shard = async |shard: &bytes::Bytes| packed.save(&folder, shard.clone()).await.unwrap();
        let current = Part {
            records: 0,
            roster: save("roster", roster.to_bytes()).await,
            shards: futures::future::join_all(shards.iter().map(save_shard)).await,
            profile,
        };
        let listing = Listing {
            months: None,
            position: 0,
            contains: <_>::default(),
            tags: Some(save("roster", Roster::tags(&list, &Secret::new([0; 32]))).await),
            preprocessing,
            current,
            history: None,
            salt: Digest::default(),
        };
        let (preprocessing, tables) =
            (vec![preprocessing], vec![save("listing", wire::json(&listing)).await]);
        let contents =
            Contents { run, members: vec!["bank".into()], preprocessing, tables, ..Contents::default() };
        assert!(
            signed::claim(store, Version(number), &Manifest { contents, ..Manifest::default() })
                .await
                .unwrap()
        );
        self.tables.push((roster, Table::new(bins, shards).unwrap()));
    }

    /// The bank keeps only these versions. Two trainers hear so.
    async fn tidy(&self, versions: &[u64], day: u32) {
        self.tidy_by_clocks(versions, day, day).await;
    }

    async fn tidy_by_clocks(&self, versions: &[u64], day: u32, banks_day: u32) {
        let last = self.tables.len() as u64;
        let kept = Kept {
            runs: Retirement {
                through: RunId(last),
                kept: versions.iter().copied().map(RunId).collect(),
                weights_of: None,
            },
            through: Version(last),
            versions: versions.iter().copied().map(Version).collect(),
            said: Some(SystemTime::UNIX_EPOCH + DAY * banks_day),
        };
        let tidy = || self.archive.tidy(&kept, SystemTime::UNIX_EPOCH + DAY * day);
        tokio::try_join!(tidy(), tidy()).unwrap();
    }

    /// Whether the version can still be read. If so, it must be exactly as it was sealed.
    async fn has(&self, version: u64) -> bool {
        let snapshot = Snapshot::load(self.archive.store.clone(), "bank", Version(version)).await;
        let Ok(snapshot) = snapshot else { return false };
        let customers: Vec<_> = (0..80_000).step_by(7).map(CustomerId::from).collect();
        let keys: Vec<_> = customers.iter().map(|customer| customer.key().prefix()).collect();
        let (sample, (roster, table)) =
            (snapshot.sample(&keys).await.unwrap(), &self.tables[version as usize - 1]);
        for customer in customers {
            assert_eq!(sample.cells_of(customer).ok(), roster.row(customer).map(|row| table.cells(row)));
        }
        assert_eq!(sample.peers()[5], table.cells(charter::Row(5)));
        true
    }

    async fn of(versions: u64) -> Self {
        let mut nights = Self::new();
        for night in 1..=versions {
            nights.seal(0..50, "a", |id| ((id + night) % 50).to_string()).await;
        }
        nights
    }

    async fn signed(&self) -> Vec<u64> {
        signed::versions(&self.archive.store).await.unwrap().into_iter().map(|version| version.0).collect()
    }

    async fn bytes(&self, run: u64) -> usize {
        let (store, mut bytes) = (&self.archive.store, 0);
        for name in store.list(&format!("sealed/{run}")).await.unwrap() {
            bytes += store.get(&name).await.unwrap().unwrap().len();
        }
        bytes
    }
}

#[tokio::test]
async fn every_version_reads_as_it_was_sealed_and_only_its_changes_are_stored() {
    let mut nights = Nights::new();
    let first = |id: u64| format!("{},{}", id % 50, id % 3);
    nights.seal(0..70_000, "b,c", first).await;
    let whole = nights.bytes(1).await;
    nights.seal(0..70_000, "b,c", first).await;
    nights.seal(100..70_200, "b,c", |id| first(id + u64::from(id % 100 == 0))).await;
    // Every row changes, which takes two pieces. A column goes, and another comes before the one that stays.
    nights.seal(100..70_200, "a,b", |id| format!("{},{}", id % 11, (id + 1) % 50)).await;
    nights.seal(69_000..80_000, "b,c", first).await;
    nights.tidy(&[5], 0).await;
    for version in 1..=5 {
        assert!(nights.has(version).await);
    }
    let sizes = [nights.bytes(1).await, nights.bytes(2).await];
    assert!(sizes[0] < whole / 100 && sizes[1] < whole / 20, "{sizes:?} of {whole}");
}

#[tokio::test]
async fn a_version_lasts_for_its_days_once_retired_and_longer_if_another_leans_on_it() {
    let mut nights = Nights::new();
    for night in 1..=9 {
        nights.seal(0..50, "a", |id| ((id + night) % 50).to_string()).await;
    }
    let left = async || {
        let has = futures::future::join_all((1..=9).map(|version| nights.has(version))).await;
        (1..).zip(has).filter_map(|(version, has)| has.then_some(version)).collect::<Vec<_>>()
    };
    // The bank retires version 2 by mistake, and then says that it is kept.
    nights.tidy(&[1, 3, 4, 5, 6, 7, 8, 9], 0).await;
    for (day, banks_day) in [(1000, 1000), (0, 1000), (1090, 1090)] {
        nights.tidy_by_clocks(&[2, 9], day, banks_day).await;
        assert_eq!(left().await, [1, 2, 3, 4, 5, 6, 7, 8, 9]);
    }
    nights.tidy(&[2, 9], 1091).await;
    assert_eq!(nights.bytes(1).await, 0);
    assert_eq!(left().await, [2, 9]);

    nights.tidy(&[9], 1091).await;
    assert_eq!(left().await, [2, 9]);
    nights.tidy(&[9], 1182).await;
    assert_eq!(left().await, [9]);
    let listed =
        crate::audit::audit(&nights.archive.store, "bank", Default::default(), 0).await.unwrap().versions;
    assert!(listed.iter().map(|it| (it.version.0, it.run.0)).eq((1..=9).zip(1..)));
    let mut names = nights.archive.store.list("").await.unwrap();
    assert_eq!(names.extract_if(.., |name| name.starts_with("signatures/")).count(), 9);
    // All nine have the same bins, and no towers.
    assert_eq!(names.extract_if(.., |name| name.starts_with("sealed/weights/1-")).count(), 1);
    assert!(
        names.iter().all(|name| name.starts_with("sealed/9/") || name.starts_with("signed/9-")),
        "{names:?}"
    );
}

#[tokio::test]
async fn no_one_wrong_clock_shortens_a_versions_days_or_lengthens_them_once_it_is_set() {
    for (day, banks_day) in [(2000, 1000), (1000, 2000), (0, 1000), (1000, 0)] {
        let nights = Nights::of(3).await;
        nights.tidy(&[2, 3], 1000).await;
        for _ in 0..2 {
            nights.tidy_by_clocks(&[3], day, banks_day).await;
        }
        nights.tidy(&[3], 1000).await;
        nights.tidy(&[3], 1090).await;
        assert_eq!(nights.signed().await, [1, 2, 3], "{day} and {banks_day}");
        nights.tidy(&[3], 1091).await;
        assert_eq!(nights.signed().await, [3], "{day} and {banks_day}");
    }
}

#[tokio::test]
async fn all_of_a_days_versions_expire_together_and_two_wrong_clocks_cost_only_the_oldest_days() {
    let nights = Nights::of(9).await;
    nights.tidy(&[7, 8, 9], 0).await;
    nights.tidy(&[8, 9], 3).await;
    nights.tidy(&[9], 6).await;
    let runs = Retirement { through: RunId(9), kept: vec![RunId(9)], weights_of: None };
    let now = SystemTime::UNIX_EPOCH + DAY * 1000;
    let kept = Kept { runs, through: Version(9), versions: vec![Version(9)], said: Some(now) };
    nights.archive.tidy(&kept, now).await.unwrap();
    assert_eq!(nights.signed().await, [7, 8, 9]);
}

#[tokio::test]
async fn a_damaged_patch_is_reported_and_costs_no_later_version_nor_any_room() {
    let mut nights = Nights::of(2).await;
    nights.tidy(&[2], 0).await;
    let store = nights.archive.store.clone();
    check_patches(&store, "bank").await.unwrap();
    let patch = store.list("sealed/1/patch").await.unwrap().pop().unwrap();
    store.put(&patch, "{".into()).await.unwrap();
    nights.seal(0..50, "a", |id| id.to_string()).await;
    nights.tidy(&[3], 1).await;
    assert_eq!(store.list("sealed/2/table").await.unwrap(), [""; 0]);
    assert!(nights.has(2).await && nights.has(3).await);
    assert!(Snapshot::load(store.clone(), "bank", Version(1)).await.unwrap().sample(&[]).await.is_err());
    assert!(check_patches(&store, "bank").await.unwrap_err().to_string().contains(&patch));
}

#[tokio::test]
async fn a_lost_roster_is_reported() {
    let nights = Nights::of(1).await;
    let store = &nights.archive.store;
    check_patches(store, "bank").await.unwrap();
    for name in store.list("sealed/1/roster").await.unwrap() {
        store.delete(&name).await.unwrap();
    }
    let lost = check_patches(store, "bank").await.unwrap_err();
    assert!(format!("{lost:#}").contains("sealed/1/roster"), "{lost:#}");
}

#[tokio::test]
async fn a_plain_copy_that_the_tidying_overtakes_is_found_to_be_torn() {
    let mut nights = Nights::of(2).await;
    nights.tidy(&[2], 0).await;
    nights.seal(0..50, "a", |id| id.to_string()).await;
    let store = nights.archive.store.clone();
    let [live, backup] = ["store", "backup"].map(|it| nights.folder.path().join(it));
    let copy = |names: Vec<String>| {
        for name in names.into_iter().filter(|name| live.join(name).exists()) {
            fs::create_dir_all(backup.join(&name).parent().unwrap()).unwrap();
            fs::copy(live.join(&name), backup.join(&name)).unwrap();
        }
    };
    copy(store.list("signed").await.unwrap());
    let listed = store.list("sealed").await.unwrap();
    nights.tidy(&[3], 1).await;
    copy(listed);

    let restored = Store::open(&StoreConfig::folder(&backup)).unwrap();
    let torn = check_patches(&restored, "bank").await.expect_err("a torn copy passes for a whole one");
    assert!(format!("{torn:#}").contains("sealed/2/"), "{torn:#}");
}

#[tokio::test]
async fn a_backup_that_the_tidying_overtakes_has_every_table() {
    let mut nights = Nights::of(2).await;
    nights.tidy(&[2], 0).await;
    nights.seal(0..50, "a", |id| id.to_string()).await;
    let folder = nights.folder.path().join("backup");
    let backup = cluster::store::backup::Backup::begin(
        &nights.archive.store,
        cluster::store::backup::Owner { member: "bank".into(), consortium: None },
        &folder,
    )
    .await
    .unwrap();
    nights.tidy(&[3], 1).await;
    backup.finish(|_| ()).await.unwrap();
    nights.archive.store = Store::open(&StoreConfig::folder(&folder)).unwrap();
    assert!(nights.has(1).await && nights.has(2).await && nights.has(3).await);
    check_patches(&nights.archive.store, "bank").await.unwrap();
}

#[tokio::test]
async fn two_customers_whose_keys_begin_alike_each_get_their_own_row() {
    let twins = ["ipigdhbegleldmee", "libjdmeeoaakafpi"].map(|id| id.parse::<CustomerId>().unwrap());
    assert_eq!(twins[0].key().prefix(), twins[1].key().prefix());
    let mut nights = Nights::new();
    for (night, present) in (0..).zip([2, 2, 1, 2, 2]) {
        let customers = twins[..present].iter().copied().chain((0..48).map(CustomerId::from)).zip(0..);
        nights
            .seal_rows(
                "a",
                customers.map(|(id, at)| (id, ((at * 25 + night * 7) % 51).to_string())).collect(),
            )
            .await;
    }
    for _ in 0..2 {
        for (version, (roster, table)) in (1..).zip(&nights.tables) {
            let snapshot =
                Snapshot::load(nights.archive.store.clone(), "bank", Version(version)).await.unwrap();
            let sample = snapshot.sample(&[twins[0].key().prefix()]).await.unwrap();
            for (twin, row) in twins.into_iter().filter_map(|twin| Some((twin, roster.row(twin)?))) {
                assert_eq!(sample.cells_of(twin).unwrap(), table.cells(row), "version {version}");
            }
        }
        nights.tidy(&[5], 0).await;
    }
}

/// Whether version 1, which has only one of two customers whose keys begin alike, gives the other a row.
async fn a_stranger_is_given_a_row(is_patched: bool) -> bool {
    let [known, stranger] = ["ipigdhbegleldmee", "libjdmeeoaakafpi"].map(|id| id.parse().unwrap());
    let mut nights = Nights::new();
    for night in 0..2 {
        let customers = (0..48).map(CustomerId::from).chain([known]).zip(night..);
        nights.seal_rows("a", customers.map(|(id, at)| (id, (at % 49).to_string())).collect()).await;
    }
    if is_patched {
        nights.tidy(&[2], 0).await;
    }
    let snapshot = Snapshot::load(nights.archive.store.clone(), "bank", Version(1)).await.unwrap();
    let sample = snapshot.sample(&[known.key().prefix()]).await.unwrap();
    sample.cells_of(known).unwrap();
    sample.cells_of(stranger).is_ok()
}

#[tokio::test]
async fn a_whole_table_has_no_row_for_a_stranger_whose_key_begins_like_a_customers() {
    assert!(!a_stranger_is_given_a_row(false).await);
}

#[tokio::test]
async fn a_patched_table_has_no_row_for_a_stranger_whose_key_begins_like_a_customers() {
    assert!(!a_stranger_is_given_a_row(true).await, "the stranger is given another customer's row");
}

/// Two customers' keys begin alike. Each night has one of them, by number, with this value, or has neither.
async fn only_those_on_the_roster_have_rows(plan: &[Option<(usize, u64)>]) {
    let twins: [CustomerId; 2] = ["ipigdhbegleldmee", "libjdmeeoaakafpi"].map(|id| id.parse().unwrap());
    let mut nights = Nights::new();
    for twin in plan {
        let others = (0..48).map(|id| (CustomerId::from(id), id % 16));
        let customers = others.chain(twin.map(|(at, value)| (twins[at], value)));
        nights.seal_rows("a", customers.map(|(id, value)| (id, value.to_string())).collect()).await;
    }
    nights.tidy(&[plan.len() as u64], 0).await;
    for (version, (roster, table)) in (1..).zip(&nights.tables) {
        let snapshot = Snapshot::load(nights.archive.store.clone(), "bank", Version(version)).await.unwrap();
        let sample = snapshot.sample(&[twins[0].key().prefix()]).await.unwrap();
        let sealed = twins.map(|twin| roster.row(twin).map(|row| table.cells(row)));
        assert_eq!(twins.map(|twin| sample.cells_of(twin).ok()), sealed, "the roster of version {version}");
    }
}

#[tokio::test]
async fn patches_tell_apart_two_customers_whose_keys_begin_alike_and_who_come_and_go() {
    let [one, other] = [0, 1].map(|twin| move |value| Some((twin, value)));
    let plan = [one(1), one(1), one(9), None, other(9), other(9), one(1), other(9), other(9)];
    only_those_on_the_roster_have_rows(&plan).await;
}

/// D33.
#[tokio::test]
async fn a_patch_notices_that_a_customer_has_given_way_to_one_with_the_same_cells_and_a_like_key() {
    only_those_on_the_roster_have_rows(&[Some((0, 1)), Some((1, 1))]).await;
}

impl Nights {
    async fn log(&self) -> UpdateLog {
        let surroundings =
            Surroundings::real(self.archive.store.clone(), &self.folder.path().join("journal"));
        let log = UpdateLog::open(
            surroundings,
            Settings { is_bank: true, journal_kept_for: DAY, ..Settings::default() },
        )
        .await;
        log.look().await.unwrap();
        log
    }

    async fn row(&self, customer: u64, value: u64) -> Submission {
        let (store, csv) = (&self.archive.store, format!("customer_id,a\n{customer},{value}\n"));
        let bins = Snapshot::load(store.clone(), "bank", Version(1)).await.unwrap().preprocessing;
        let source = Description::default().open_rows("rows".as_ref(), csv.clone().into()).unwrap();
        let pieces = source.whole_rows(false, &RowBinner::new(bins), updates::PART_ROWS).unwrap();
        let id = Digest::of(csv.as_bytes());
        Submission::of_rows(id, id, &pieces)
    }

    /// Returns the cursor that ends with it.
    async fn send(&self, submission: Submission) -> LogCursor {
        let log = self.log().await;
        log.append(&[submission]).await.unwrap();
        log.index().cursor().clone()
    }

    /// The position of the row that version 1's reasons would cite.
    async fn cited(&self, customer: u64, rows: ExplainedRows) -> Result<Option<u64>> {
        let card = |name: &str| charter::Member {
            name: name.into(),
            public_key: PublicKey::of(&Secret::of_trial(1, name)),
            authority: format!("{name}'s certificate"),
        };
        let slopes = Slopes {
            member: "bank".into(),
            version: Version(1),
            signed_as: Version(1),
            rows,
            slopes: Vec::new(),
            typical: Vec::new(),
            charter: Charter::new(["bank", "insurer", "telecom"].map(card).into(), "bank", 1).to_toml(),
        };
        let snapshot = Snapshot::load(self.archive.store.clone(), "bank", Version(1)).await?;
        Ok(snapshot.rows(&[customer.into()], &slopes).await?.0[0].cited.position)
    }
}

/// Version 1 served a row that has since been replaced. The store lacks that version while it is tidied on these days,
/// and then a backup brings it. Returns whether that row is cited.
async fn is_cited_after_a_late_backup(days: &[u32]) -> Result<bool> {
    let nights = Nights::of(3).await;
    let cursor = nights.send(nights.row(7, 20).await).await;
    let (position, rows) = (cursor.position(), ExplainedRows::Latest { cursor, added: Vec::new() });
    nights.send(nights.row(7, 30).await).await;
    assert_eq!(nights.cited(7, rows.clone()).await.unwrap(), Some(position));

    let (store, mut backup) = (&nights.archive.store, Vec::new());
    for name in [store.list("signed").await?, store.list("sealed").await?].concat() {
        backup.push((store.get(&name).await?.unwrap(), name));
    }
    signed::forget(store, &[Version(1)]).await?;
    for &day in days {
        nights.tidy(&[3], day).await;
    }
    for (bytes, name) in backup {
        store.put(&name, bytes).await?;
    }
    nights.tidy(&[3], days[days.len() - 1]).await;
    Ok(nights.cited(7, rows).await? == Some(position))
}

#[tokio::test]
async fn r61_the_rows_of_a_version_that_the_store_has_lost_wait_for_its_backup() {
    assert!(is_cited_after_a_late_backup(&[0]).await.unwrap());
}

#[tokio::test]
async fn r61_a_version_that_a_backup_brings_after_its_rows_have_expired_is_refused() {
    let refusal = is_cited_after_a_late_backup(&[0, 91]).await.unwrap_err();
    assert!(refusal.to_string().contains("have expired"), "{refusal}");
}

/// R63. A row may have waited in the log and never been scored.
#[tokio::test]
async fn only_the_row_that_a_decision_names_is_cited() {
    let nights = Nights::of(1).await;
    let first = nights.send(nights.row(100, 10).await).await.position();
    let second = nights.send(nights.row(100, 20).await).await.position();
    for (customer, position) in [(100, None), (100, Some(first)), (100, Some(second)), (7, Some(0))] {
        assert_eq!(nights.cited(customer, ExplainedRows::At(position)).await.unwrap(), position);
    }
    nights.send(nights.row(100, 30).await.repaired_at(first, false)).await;
    for (customer, position, why) in [(100, 0, "not on"), (7, second, "no row"), (100, first, "several rows")]
    {
        let refusal = nights.cited(customer, ExplainedRows::At(Some(position))).await.unwrap_err();
        assert!(refusal.to_string().contains(why), "{refusal}");
    }
}
