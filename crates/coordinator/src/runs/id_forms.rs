//! Erasures across a change of the bank's `id_form`.
//!
//! An erasure keeps only a hash of each ID, so it does not follow a customer whom another form gives another ID. No
//! version is therefore published that has an erased customer under such a second ID. The bank must erase that too,
//! unless the erasure comes during the run, whose [new keys](new_keys) it then takes by itself.

use std::collections::HashSet;

use charter::{Contents, CustomerId, CustomerKey, Lives, Row, RunId};
use cluster::{
    blocking, folders,
    shards::Source,
    store::{Store, StoreError},
    tables::{
        new_keys::{self, NewKeys, PAIRS_PER_SHARD},
        watched,
    },
    wire,
};
use commit::Record;
use data::{CustomerList, Description, IdRewriter, Roster};
use tokio::runtime::Handle;
use updates::{
    rule::Contains,
    tables::{Erased, MembersLog},
};

use crate::{error::RunError, hub::Hub};

fn name(run: RunId) -> String {
    folders::sealed(run, "id-form")
}

/// Notes how this run has read the bank's IDs.
pub async fn file(store: &Store, run: RunId, form: &IdRewriter) -> Result<(), StoreError> {
    store.put(&name(run), wire::json(form)).await
}

/// `None` if the note is lost, or the run was made by a release that kept none.
async fn of_run(store: &Store, run: RunId) -> Result<Option<IdRewriter>, StoreError> {
    store.get_json(&name(run)).await
}

/// The forms under which erasures may have been made since those of the kept versions were last compared.
async fn noted(store: &Store, record: &Record) -> Result<Vec<Option<IdRewriter>>, StoreError> {
    let mut forms = Vec::new();
    for kept in record.serving.kept().chain(&record.serving.latest_run) {
        let form = of_run(store, kept.manifest.contents.run).await?;
        if !forms.contains(&form) {
            forms.push(form);
        }
    }
    Ok(forms)
}

/// A form that is not known is taken to have left the IDs as they are written.
pub async fn of_kept_versions(store: &Store, record: &Record) -> Result<Vec<IdRewriter>, StoreError> {
    Ok(noted(store, record).await?.into_iter().map(Option::unwrap_or_default).collect())
}

fn under(form: &IdRewriter, id: CustomerId) -> CustomerKey {
    form.rewrite(id).ok().flatten().unwrap_or(id).key()
}

/// The form of the served version. One that is not known is taken to have left the IDs as they are written.
pub async fn of_served_version(store: &Store, record: &Record) -> Result<Option<IdRewriter>, StoreError> {
    let Some(served) = &record.serving.active else { return Ok(None) };
    Ok(Some(of_run(store, served.manifest.contents.run).await?.unwrap_or_default()))
}

/// The table's IDs as they are written. This blocks.
fn written_in(table: &Description) -> Result<CustomerList, RunError> {
    match watched::open(table.clone().without_id_form())?.customers() {
        // Only its form makes IDs of these, so the export has changed along with it, and shows nothing of the former IDs.
        Err(error) if error.is_bad_input() => Ok(CustomerList::sorted([])),
        written => Ok(written?),
    }
}

/// Fails if today's table has a customer who is erased under an `earlier` form, and not under its own. Otherwise it stores
/// the run's new keys, if the `served` form is another. This blocks.
pub fn carry_erasures_over(
    (store, run): (&Store, RunId),
    table: &Description,
    (earlier, served): (&[IdRewriter], Option<&IdRewriter>),
    erased: &Erased,
) -> Result<(), RunError> {
    let today = table.id_rewriter();
    let served = served.filter(|form| **form != today);
    if served.is_none() && (erased.gone.is_empty() || earlier.iter().all(|form| *form == today)) {
        return Ok(());
    }
    let written = written_in(table)?;
    let is_back = |&id: &CustomerId| {
        !is_accounted_for(erased, &under(&today, id))
            && earlier.iter().any(|form| erased.gone.contains(&under(form, id)))
    };
    require_none_back(written.iter().filter(is_back).count())?;
    let Some(served) = served else { return Ok(()) };

    let pair = |id| [served, &today].map(|form| under(form, id));
    let changed = written.iter().zip(0..).filter_map(|(id, row)| {
        let [old, new] = pair(id);
        (old != new && !erased.gone.contains(&new)).then(|| (old.prefix(), row))
    });
    // The pairs themselves would take four times the memory.
    let mut changed: Vec<(u64, u32)> = changed.collect();
    changed.sort_unstable();
    let (count, mut changed) = (changed.len().div_ceil(PAIRS_PER_SHARD), changed.into_iter().peekable());
    let shard = |shard| {
        let rows = std::iter::from_fn(|| changed.next_if(|it| new_keys::shard_of(it.0, count) == shard));
        rows.map(|(_, row)| pair(written.customer(Row(row)))).collect()
    };
    Ok(Handle::current().block_on(NewKeys::save(store, run, (0..count).map(shard)))?)
}

fn is_accounted_for(erased: &Erased, customer: &CustomerKey) -> bool {
    erased.gone.contains(customer) || erased.returned.contains_key(customer)
}

fn require_none_back(customers: usize) -> Result<(), RunError> {
    if customers == 0 { Ok(()) } else { Err(RunError::ErasedUnderFormerIds(customers)) }
}

async fn banks_log(hub: &Hub) -> Result<MembersLog, RunError> {
    let bank = &hub.charter().label_holder;
    let served = hub.announced().await.summary.floor(bank).clone();
    MembersLog::once_refilled(hub.store(), bank, hub.node.own_key(), &served)
        .await
        .map_err(RunError::Erasures)
}

/// Fails if an erasure has missed the candidate's new keys, as one does that comes while they are being stored.
pub async fn require_none_erased_since(
    hub: &Hub,
    record: &Record,
    contents: &Contents,
) -> Result<(), RunError> {
    let store = hub.store();
    let forms = of_run(store, contents.run).await?.zip(of_served_version(store, record).await?);
    let mut lists = NewKeys::latest(store).await.map_err(RunError::Erasures)?;
    lists.retain(|it| it.run == contents.run);
    if lists.is_empty() && forms.is_none_or(|(own, served)| own == served) {
        return Ok(());
    }
    let (log, contains) =
        (banks_log(hub).await?, Contains::up_to(contents.positions[hub.charter().bank().index()]));
    let erased = blocking(move || log.erased(&contains)).await.map_err(|it| RunError::Erasures(it.into()))?;
    if lists.is_empty() {
        return require_none_back(erased.gone.len());
    }
    let mut back = HashSet::new();
    for list in lists {
        let pairs =
            list.of(store, erased.gone.iter().copied().collect()).await.map_err(RunError::irreplaceable)?;
        back.extend(pairs.into_iter().map(|[_, new]| new).filter(|it| !is_accounted_for(&erased, it)));
    }
    require_none_back(back.len())
}

/// Fails if a kept version has a customer who has been erased under another version's form, and not under its own.
pub async fn require_erased_in(hub: &Hub, record: &Record, contents: &Contents) -> Result<(), RunError> {
    let own = of_run(hub.store(), contents.run).await?.unwrap_or_default();
    let mut others = Vec::from_iter(noted(hub.store(), record).await?.into_iter().flatten());
    others.retain(|form| *form != own);
    if others.is_empty() {
        return Ok(());
    }
    let (log, folder) = (banks_log(hub).await?, bundle::folder(contents.run));
    let load = async |digest| hub.cache.cut(&folder, digest).await.map_err(RunError::irreplaceable);
    let roster = load(contents.roster).await?.file;
    let list = load(blocking(|| Roster::from_bytes(roster)).await?.list_digest()).await?.file;
    let customers = blocking(|| CustomerList::from_bytes(list)).await?;
    blocking(move || {
        let erased = log.standing_erased(&Lives::default());
        // A form cannot be undone, so nothing shows which of these IDs another form would have given an erased customer.
        if own != IdRewriter::default() && !erased.is_empty() {
            return Err(RunError::RewrittenIds);
        }
        let is_back = |&id: &CustomerId| {
            !erased.contains(&id.key()) && others.iter().any(|form| erased.contains(&under(form, id)))
        };
        match customers.iter().filter(is_back).count() {
            0 => Ok(()),
            count => Err(RunError::ErasedUnderLaterIds(count)),
        }
    })
    .await
}
