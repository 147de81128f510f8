//! Erasures across a change of the bank's `id_form`.
//!
//! An erasure keeps only a hash of each ID, so it does not follow a customer whom another form gives another ID. No
//! version is therefore published that has an erased customer under such a second ID. The bank must erase that too.

use charter::{Contents, CustomerId, CustomerKey, Lives, RunId};
use cluster::{
    blocking, folders,
    shards::Source,
    store::{Store, StoreError},
    tables::watched,
    wire,
};
use commit::Record;
use data::{CustomerList, Description, IdRewriter, Roster};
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

/// Fails if today's table has a customer who is erased under an `earlier` form, and not under its own. This blocks.
pub fn require_still_erased(
    table: &Description,
    earlier: &[IdRewriter],
    erased: &Erased,
) -> Result<(), RunError> {
    let today = table.id_rewriter();
    if erased.gone.is_empty() || earlier.iter().all(|form| *form == today) {
        return Ok(());
    }
    let written = watched::open(table.clone().without_id_form())?.customers();
    let written = match written {
        // Only its form makes IDs of these, so the export has changed along with it, and shows nothing of the former IDs.
        Err(error) if error.is_bad_input() => return Ok(()),
        written => written?,
    };
    require_none_back(&written, &today, earlier, erased)
}

fn require_none_back(
    written: &CustomerList,
    today: &IdRewriter,
    earlier: &[IdRewriter],
    erased: &Erased,
) -> Result<(), RunError> {
    let is_back = |&id: &CustomerId| {
        let now = under(today, id);
        !(erased.gone.contains(&now) || erased.returned.contains_key(&now))
            && earlier.iter().any(|form| erased.gone.contains(&under(form, id)))
    };
    match written.iter().filter(is_back).count() {
        0 => Ok(()),
        count => Err(RunError::ErasedUnderFormerIds(count)),
    }
}

/// A version whose form is not that of all the others.
struct Odd {
    own: IdRewriter,
    others: Vec<IdRewriter>,
    log: MembersLog,
    customers: CustomerList,
}

impl Odd {
    async fn of(hub: &Hub, record: &Record, contents: &Contents) -> Result<Option<Self>, RunError> {
        let (store, bank) = (hub.store(), &hub.charter().label_holder);
        let own = of_run(store, contents.run).await?.unwrap_or_default();
        let mut others = Vec::from_iter(noted(store, record).await?.into_iter().flatten());
        others.retain(|form| *form != own);
        if others.is_empty() {
            return Ok(None);
        }
        let served = hub.announced().await.summary.floor(bank).clone();
        let log = MembersLog::once_refilled(store, bank, hub.node.own_key(), &served).await;
        let log = log.map_err(RunError::Erasures)?;
        let folder = bundle::folder(contents.run);
        let load = async |digest| hub.cache.cut(&folder, digest).await.map_err(RunError::irreplaceable);
        let roster = load(contents.roster).await?.file;
        let list = load(blocking(|| Roster::from_bytes(roster)).await?.list_digest()).await?.file;
        let customers = blocking(|| CustomerList::from_bytes(list)).await?;
        Ok(Some(Self { own, others, log, customers }))
    }
}

/// Fails if a run's candidate has a customer who has been erased under another form since its table was read.
pub async fn require_none_erased_since(
    hub: &Hub,
    record: &Record,
    contents: &Contents,
) -> Result<(), RunError> {
    let Some(Odd { others, log, customers, .. }) = Odd::of(hub, record, contents).await? else {
        return Ok(());
    };
    let contains = Contains::up_to(contents.positions[hub.charter().bank().index()]);
    blocking(move || {
        let erased = log.erased(&contains).map_err(|loss| RunError::Erasures(loss.into()))?;
        // The candidate's IDs are rewritten already.
        require_none_back(&customers, &IdRewriter::default(), &others, &erased)
    })
    .await
}

/// Fails if a kept version has a customer who has been erased under another version's form, and not under its own.
pub async fn require_erased_in(hub: &Hub, record: &Record, contents: &Contents) -> Result<(), RunError> {
    let Some(Odd { own, others, log, customers }) = Odd::of(hub, record, contents).await? else {
        return Ok(());
    };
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
