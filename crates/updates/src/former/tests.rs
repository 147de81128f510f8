use std::{
    ops::Range,
    process::Command,
    sync::{
        Arc,
        atomic::{AtomicUsize, Ordering::SeqCst},
    },
};

use charter::{CustomerKey, Digest, LogCursor};
use cluster::store::{Store, StoreConfig};
use data::{Description, Preprocessing, RowBinner};
use futures::future::BoxFuture;
use serde::Serialize;
use tempfile::TempDir;

use super::*;
use crate::{
    LogView, LoggedRow,
    batch::compress,
    pack::encode,
    pretend::PretendStore,
    rule::{Contains, History, Hold, Value},
};

/// The stores and disks that release 4.0.0 left.
struct Fixture(TempDir);

impl Fixture {
    fn unpack() -> Self {
        let archive = concat!(env!("CARGO_MANIFEST_DIR"), "/../tribunal/tests/upgrade/4.0.0.tar.xz");
        let folder = tempfile::tempdir().unwrap();
        assert!(
            Command::new("tar").args(["-xJf", archive, "-C"]).arg(folder.path()).status().unwrap().success()
        );
        Self(folder)
    }

    async fn store(&self, member: &str) -> Arc<PretendStore> {
        let folder =
            Store::open(&StoreConfig::folder(&self.0.path().join("cluster/stores").join(member))).unwrap();
        let store = PretendStore::default();
        for name in folder.list("updates").await.unwrap() {
            store.put(&name, folder.get(&name).await.unwrap().unwrap()).await.unwrap();
        }
        store.into()
    }

    async fn convert(&self, store: &dyn Objects, member: &str) -> Result<()> {
        let journal = self.0.path().join(format!("cluster/disks/{member}-embedder-0/updates"));
        assert!(has_journal(&journal));
        convert(store, Some(&journal), (member == "bank").then(bank), Version(6)).await
    }
}

fn bank() -> Bank {
    let members = [("payroll".into(), Version(0)), ("insurer".into(), Version(2))].into();
    Bank { name: "bank".into(), secret: Secret::new([1; 32]), members }
}

/// A node that dies at one of its calls to the store, which may still take effect.
struct Mortal {
    store: Arc<PretendStore>,
    calls_left: AtomicUsize,
}

impl Mortal {
    fn call<'a, T: Send + 'a>(&'a self, call: BoxFuture<'a, Result<T>>) -> BoxFuture<'a, Result<T>> {
        Box::pin(async {
            let result = call.await;
            ensure!(self.calls_left.fetch_sub(1, SeqCst) > 0, "killed");
            result
        })
    }
}

impl Objects for Mortal {
    fn put<'a>(&'a self, name: &'a str, bytes: Bytes) -> BoxFuture<'a, Result<()>> {
        self.call(self.store.put(name, bytes))
    }
    fn get<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<Option<Bytes>>> {
        self.call(self.store.get(name))
    }
    fn get_part<'a>(&'a self, name: &'a str, range: Range<u64>) -> BoxFuture<'a, Result<Option<Bytes>>> {
        self.call(self.store.get_part(name, range))
    }
    fn list<'a>(&'a self, folder: &'a str) -> BoxFuture<'a, Result<Vec<String>>> {
        self.call(self.store.list(folder))
    }
    fn delete<'a>(&'a self, name: &'a str) -> BoxFuture<'a, Result<()>> {
        self.call(self.store.delete(name))
    }
    fn lists_in_order(&self) -> bool {
        true
    }
}

#[tokio::test]
async fn a_conversion_that_is_killed_at_any_step_is_finished_by_the_next() {
    let fixture = Fixture::unpack();
    for member in ["bank", "payroll"] {
        let whole = fixture.store(member).await;
        let former = whole.0.lock().clone();
        fixture.convert(&*whole, member).await.unwrap();
        let converted = whole.0.lock().clone();
        assert!(former.iter().all(|(name, bytes)| converted[name] == bytes), "no former object is changed");
        assert!(converted.len() > former.len() + 3, "there are several packs, a summary and a mark");

        for calls in 0.. {
            let store = Arc::new(PretendStore(former.clone().into()));
            let mortal = Mortal { store: store.clone(), calls_left: calls.into() };
            if fixture.convert(&mortal, member).await.is_ok() {
                break;
            }
            let is_finished = *store.0.lock() == converted;
            assert_eq!(is_converted(&*store).await.unwrap(), is_finished, "{member}, after {calls} calls");
            fixture.convert(&*store, member).await.unwrap();
            assert!(*store.0.lock() == converted, "{member}, after {calls} calls");
        }
    }
}

#[tokio::test]
async fn a_log_that_the_former_release_had_yet_to_mend_is_refused_untouched() {
    let fixture = Fixture::unpack();
    let former = fixture.store("bank").await;
    let listing = Listing::of(&*former).await.unwrap();
    let head = FormerLog::survey(&*former, &listing).await.unwrap().head;
    let refusal = async |damage: &dyn Fn(&mut BTreeMap<String, Bytes>)| {
        let mut objects = former.0.lock().clone();
        damage(&mut objects);
        let store = PretendStore(objects.clone().into());
        let error = fixture.convert(&store, "bank").await.unwrap_err();
        assert!(*store.0.lock() == objects);
        error.to_string()
    };
    let (pack, vote) = (&listing.packs[0].name, format!("{BALLOTS}/{:020}.vote", head + 1));
    assert!(refusal(&|objects| _ = objects.remove(pack)).await.contains("must first repair"));
    assert!(refusal(&|objects| _ = objects.insert(pack.clone(), "?".into())).await.contains("is damaged"));
    assert!(
        refusal(&|objects| _ = objects.insert(vote.clone(), "rows".into()))
            .await
            .contains("must first finish")
    );
    assert!(refusal(&BTreeMap::clear).await.contains("must first put them back"));
}

#[tokio::test]
async fn the_former_objects_go_with_the_versions_that_they_explain() {
    let fixture = Fixture::unpack();
    let store = fixture.store("payroll").await;
    let former = Vec::from_iter(store.0.lock().keys().cloned());
    let left =
        |part: &str| former.iter().filter(|it| it.contains(part) && store.0.lock().contains_key(*it)).count();
    expire(&*store, Version(7)).await.unwrap();
    assert_eq!(left(""), former.len(), "nothing goes before it is converted");

    fixture.convert(&*store, "payroll").await.unwrap();
    let rows = view(&store).await.index().history(&CustomerKey::of("late-updated"));
    expire(&*store, Version(6)).await.unwrap();
    assert!(left("archive/1/") == 0 && left("archive/6/") > 0 && left("packs") > 0);
    expire(&*store, Version(7)).await.unwrap();
    assert_eq!(left(""), left("dropped"));
    assert!(is_converted(&*store).await.unwrap() && !rows.is_empty());
    assert_eq!(view(&store).await.index().history(&CustomerKey::of("late-updated")), rows);
    fixture.convert(&*store, "payroll").await.expect("an embedder that was away all that time still starts");
}

async fn view(store: &Arc<PretendStore>) -> LogView {
    LogView::read_from(store.clone(), &LogCursor::EMPTY).await.unwrap()
}

/// For the histories that only a race leaves. Its fields are those of [`format::Entry`].
#[derive(Default, Serialize)]
struct Made {
    position: u64,
    accepted_ms: u64,
    erases: bool,
    mark: Option<()>,
    submission: Option<(Digest, Digest)>,
    keys: Bytes,
    origin: Option<MadeOrigin>,
    past: (),
    positions_before: BTreeMap<&'static str, u64>,
    in_tables_from: Option<u64>,
    returns: Bytes,
    follows: (),
    lost_at: Option<u64>,
    is_put_back: bool,
    version: u64,
}

#[derive(Serialize)]
enum MadeOrigin {
    Journal { position: u64, accepted_ms: u64 },
}

impl Made {
    fn at(position: u64) -> Self {
        Self {
            position,
            submission: Some((Digest::of_json(&position), Digest::default())),
            ..Self::default()
        }
    }

    fn moved(from: u64, to: u64) -> Self {
        let origin = Some(MadeOrigin::Journal { position: from, accepted_ms: 0 });
        Self { origin, lost_at: Some(from), ..Self::at(to) }
    }

    fn store(self, store: &PretendStore, folder: &str, customers: &[&str]) {
        let lines = String::from_iter(customers.iter().map(|it| format!("{it},{}\n", self.position)));
        let open = |text: String| Description::default().open_rows(Path::new("rows"), text.into()).unwrap();
        let binner =
            RowBinner::new(Preprocessing::fit(&open("customer_id,debt\n1,1\n2,2\n".into()), false).unwrap());
        let rows = || open(format!("customer_id,debt\n{lines}")).whole_rows(false, &binner, 100).unwrap();
        let cells = if self.erases || customers.is_empty() { Bytes::new() } else { compress(&rows()[0]) };
        let (at, keys) = (self.position, customers.iter().flat_map(|it| CustomerKey::of(it).0).collect());
        let segment = ((at, at, vec![Self { keys, ..self }]), vec![cells]);
        store.0.lock().insert(format!("{folder}/{at:020}"), encode(&segment));
    }
}

/// Where the row stood that is served under a table at this position, or else what is served.
fn served(view: &LogView, register: &LogView, member: &str, customer: &str, table: u64) -> String {
    let (key, register) = (CustomerKey::of(customer), register.index().register().clone());
    let index = view.index();
    let rows = index.history(&key);
    match History::new(&key, &rows, &*index, &register, member).value(&Contains::up_to(table), Hold::Speaks) {
        Value::Row(row) => row.batch.number.to_string(),
        other => format!("{other:?}"),
    }
}

#[tokio::test]
async fn a_moved_entry_takes_its_first_position_and_stays_the_winner() {
    let store = Arc::<PretendStore>::default();
    Made::at(1).store(&store, reader::LOOSE, &["cat"]);
    Made::at(2).store(&store, reader::LOOSE, &["ann"]);
    Made { erases: true, ..Made::at(3) }.store(&store, reader::LOOSE, &["cat"]);
    Made::moved(1, 4).store(&store, reader::LOOSE, &["ann", "bob", "cat"]);
    convert(&*store, None, Some(bank()), Version(1)).await.unwrap();
    let view = view(&store).await;
    let under = |table| ["ann", "bob", "cat"].map(|customer| served(&view, &view, "bank", customer, table));
    assert_eq!(under(0), ["4", "4", "4"]);
    assert_eq!(under(1), ["4", "Table", "4"]);
}

#[tokio::test]
async fn a_former_erasure_ends_a_members_row_only_if_that_surely_came_first() {
    let [banks, members] = <[Arc<PretendStore>; 2]>::default();
    let erasure = |position, version, members: &[(&'static str, u64)]| Made {
        erases: true,
        version,
        positions_before: members.iter().copied().collect(),
        ..Made::at(position)
    };
    erasure(1, 0, &[]).store(&banks, reader::LOOSE, &["swept", "sent-since"]);
    erasure(2, 1, &[("payroll", 1), ("insurer", 1)]).store(
        &banks,
        reader::LOOSE,
        &["before", "after", "moved"],
    );
    Made::at(1).store(&members, &format!("{ARCHIVE}/1"), &["swept"]);
    Made::at(1).store(&members, reader::LOOSE, &["before", "sent-since"]);
    Made::at(2).store(&members, reader::LOOSE, &["after"]);
    Made { lost_at: None, ..Made::moved(1, 3) }.store(&members, reader::LOOSE, &["moved"]);
    convert(&*banks, None, Some(bank()), Version(3)).await.unwrap();
    convert(&*members, None, None, Version(3)).await.unwrap();
    let (banks, members) = (view(&banks).await, view(&members).await);
    let at = |member| {
        ["swept", "sent-since", "before", "after", "moved"].map(|it| served(&members, &banks, member, it, 0))
    };
    assert_eq!(at("payroll"), ["Table", "1", "NoRecord", "2", "Withheld"]);
    // The insurer has been admitted again since, perhaps with a new log.
    assert_eq!(at("insurer"), ["Table", "1", "Withheld", "2", "Withheld"]);
}

#[tokio::test]
async fn two_backups_of_one_log_give_each_row_the_same_offset() {
    let [earlier, later] = <[Arc<PretendStore>; 2]>::default();
    Made::at(1).store(&earlier, reader::LOOSE, &["ann", "bob", "cat", "dan"]);
    Made::at(1).store(&later, &format!("{ARCHIVE}/1"), &["bob"]);
    Made::at(1).store(&later, reader::LOOSE, &["dan"]);
    for store in [&earlier, &later] {
        convert(&**store, None, None, Version(1)).await.unwrap();
    }
    let dans: Vec<LoggedRow> = view(&later).await.index().history(&CustomerKey::of("dan"));
    for store in [&earlier, &later] {
        let fetched = view(store).await.rows(&dans).await.unwrap();
        assert!(fetched[0].rows.customers().eq(["dan".parse().unwrap()]));
    }
}

#[tokio::test]
async fn what_the_former_release_has_added_since_a_conversion_is_converted_too() {
    let store = Arc::<PretendStore>::default();
    for position in 1..=2 {
        Made::at(position).store(&store, reader::LOOSE, &["ann"]);
        assert!(!is_converted(&*store).await.unwrap());
        convert(&*store, None, None, Version(1)).await.unwrap();
        let view = view(&store).await;
        assert_eq!(served(&view, &view, "payroll", "ann", 0), position.to_string());
    }
}
