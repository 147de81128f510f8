//! A mark in the member's store, which names the last run that read its table by a description.
//!
//! An embedder that finds no TOML file could not otherwise tell a plain table from a folder that is not mounted. A run
//! that reads a plain table may have lost the file too, and halt for that, so the mark holds until a later run is served.
//! Beside it is every way in which runs have read the table, so that an embedder can tell that its own copy is out of date.

use charter::{CustomerId, CustomerKey, Digest, RunId, Version};
use cluster::{
    store::{Store, StoreError},
    tables::shapes::{note_shape, shapes},
    wire,
};
use data::{IdRewriter, Source};

use crate::signed;

const MARK: &str = "described/run";
/// It is there once a run has read a table that had a `customer_id` beside its column of IDs. It stays, since the
/// member's feeds may still send that key after its export has dropped it.
const OTHER_CUSTOMER_ID: &str = "described/other-customer-id";
/// Each `id_form` by which a run has read the table, under its digest. It is for commands, which have no TOML file.
const ID_FORMS: &str = "described/id-forms";

pub async fn last_run(store: &Store) -> Result<Option<RunId>, StoreError> {
    store.read_json(MARK).await
}

async fn mark(store: &Store, run: RunId) -> Result<(), StoreError> {
    if store.get_json(MARK).await? < Some(run) {
        store.put(MARK, wire::json(&run)).await?;
    }
    Ok(())
}

/// Keeps all that an embedder must know of how a run has read the table.
pub async fn note(store: &Store, run: RunId, table: &Source) -> Result<(), StoreError> {
    if table.needs_description() {
        mark(store, run).await?;
    }
    if table.has_other_customer_id() && !has_other_customer_id(store).await? {
        store.put(OTHER_CUSTOMER_ID, wire::json(&true)).await?;
    }
    if table.id_rewriter() != IdRewriter::default() {
        store.save(ID_FORMS, wire::json(&table.id_rewriter())).await?;
    }
    note_shape(store, run, table.shape()).await
}

/// These customers as they are written, and as each `id_form` rewrites them by which a run has read the table.
pub async fn keys_in_every_form(store: &Store, customers: &[CustomerId]) -> anyhow::Result<Vec<CustomerKey>> {
    let mut keys = Vec::from_iter(customers.iter().map(CustomerId::key));
    for digest in store.list(ID_FORMS).await?.iter().filter_map(|name| name.rsplit('/').next()?.parse().ok())
    {
        let form: IdRewriter = wire::document(&store.load(ID_FORMS, digest).await?)?;
        for &customer in customers {
            keys.extend(form.rewrite(customer)?.map(|it| it.key()));
        }
    }
    Ok(keys)
}

pub async fn has_other_customer_id(store: &Store) -> Result<bool, StoreError> {
    Ok(store.get(OTHER_CUSTOMER_ID).await?.is_some())
}

/// Whether the table once had this shape, but not in the newest run that was signed, nor since, nor in the run of a
/// later `served` version, which is a rollback. A run that halted replaces nothing. A shape that no run has used is taken for a
/// new one, since rows may have it before the next run.
pub async fn is_replaced(
    store: &Store,
    shape: Digest,
    served: Option<(Version, RunId)>,
) -> anyhow::Result<bool> {
    let shapes = shapes(store).await?;
    let replaced_by = shapes.iter().rposition(|&(_, used)| used == shape).and_then(|at| shapes.get(at + 1));
    let Some(&(run, _)) = replaced_by else { return Ok(false) };
    let mut signed = signed::numbered_manifests(store).await?;
    signed.retain(|(_, manifest)| manifest.contents.run >= run);
    let Some(replacement) = signed.iter().map(|&(version, _)| version).max() else { return Ok(false) };
    Ok(!served.is_some_and(|served| is_served_again(&shapes, shape, served, replacement)))
}

/// An embedder that has yet to hear of the `replacement` serves the former shape too, but under an earlier version.
fn is_served_again(
    shapes: &[(RunId, Digest)],
    shape: Digest,
    (version, run): (Version, RunId),
    replacement: Version,
) -> bool {
    version > replacement && shapes.iter().rfind(|it| it.0 <= run).is_some_and(|it| it.1 == shape)
}

#[test]
fn only_a_rollback_serves_a_replaced_shape_again() {
    let [old, new] = [b"old", b"new"].map(|it| Digest::of(it));
    let shapes = [(RunId(1), old), (RunId(2), new)];
    let is_served = |version, run| is_served_again(&shapes, old, (Version(version), RunId(run)), Version(2));
    assert_eq!([is_served(1, 1), is_served(2, 2), is_served(3, 1)], [false, false, true]);
}

#[tokio::test]
async fn a_damaged_note_is_not_taken_for_a_plain_table_and_the_next_run_mends_it() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(&cluster::store::StoreConfig::folder(folder.path())).unwrap();
    let shape = Digest::of(b"shape");
    for name in [MARK, cluster::tables::shapes::SHAPES] {
        store.put(name, "[".into()).await.unwrap();
    }
    assert!(last_run(&store).await.is_err() && is_replaced(&store, shape, None).await.is_err());
    tokio::try_join!(mark(&store, RunId(2)), note_shape(&store, RunId(2), shape)).unwrap();
    assert!(
        last_run(&store).await.unwrap() == Some(RunId(2)) && !is_replaced(&store, shape, None).await.unwrap()
    );
}
