//! Some customers' rows in every table that the member has signed for, with which a run compares tonight's.

use std::collections::BTreeMap;

use anyhow::{Context, Result};
use charter::{Contents, CustomerId, CustomerKey};
use cluster::{
    store::{Store, StoreError},
    wire,
};
use data::{CustomerList, MISSING, Preprocessing, Roster};
use updates::tables::{Earlier, EarlierTable, EarlierTables};

use super::{
    Opening, is_lost,
    patch::Patch,
    whole::{TableId, Whole},
};
use crate::{signed, strangers::Strangers, waiting};

/// By stable key. See [`Whole`].
type Entries = BTreeMap<u64, Vec<u8>>;

/// It goes from the newest to the oldest, so that each patch is read once.
pub struct SignedTables {
    store: Store,
    member: String,
    bank: String,
    tonight: Opening,
    /// `None` until they have been listed.
    left: Option<BTreeMap<TableId, Contents>>,
    last: Option<(TableId, Entries)>,
}

impl EarlierTables for SignedTables {
    async fn next(&mut self, customers: &[CustomerKey]) -> Result<Earlier> {
        if self.left.is_none() {
            let signed = signed::manifests(&self.store).await?.into_iter();
            let tables =
                BTreeMap::from_iter(signed.map(|it| (TableId::of(&it.contents, &self.member), it.contents)));
            let runs = tables.keys().map(|it| it.run).collect();
            if !self.tonight.accounts_for_every_run(&self.store, &runs).await? {
                tracing::warn!("cannot compare with earlier tables: some run's rows are not kept");
                return Ok(Earlier::Unknown);
            }
            self.left = Some(tables);
        }
        let Some((table, contents)) = self.left.as_mut().and_then(BTreeMap::pop_last) else {
            return Ok(Earlier::NoMore);
        };
        let read = match self.read(table, &contents, customers).await {
            Err(error) if is_lost(&error) => self.read(table, &contents, customers).await,
            read => read,
        };
        match read {
            Ok(table) => Ok(Earlier::Table(table.into())),
            Err(error) if error.is::<StoreError>() && !is_lost(&error) => Err(error),
            Err(error) => {
                tracing::warn!(run = table.run.0, "cannot compare with an earlier table: {error:#}");
                Ok(Earlier::Unknown)
            }
        }
    }
}

impl SignedTables {
    pub fn new(store: Store, member: &str, bank: &str, tonight: Opening) -> Self {
        Self { store, member: member.into(), bank: bank.into(), tonight, left: None, last: None }
    }

    async fn read(
        &mut self,
        id: TableId,
        contents: &Contents,
        customers: &[CustomerKey],
    ) -> Result<EarlierTable> {
        let entries = self.entries(id, customers).await?;
        let store = &self.store;
        let place = contents.place(&self.member).context("the manifest leaves this member out")?;
        let bins = id.load(store, "preprocessing", contents.preprocessing[place.index()]).await?;
        let preprocessing: Preprocessing = wire::document(&bins)?;
        // It is asked only about those who are off the roster, and no roster is empty.
        let roster = Roster::for_inspection(&CustomerList::sorted([CustomerId::from(0)]))?;
        let table = waiting::table_with_bank(store, contents, &self.member, &self.bank, roster).await?;

        let (mut rows, mut strangers) = (Vec::new(), Vec::new());
        for &customer in customers {
            match entries[&customer.prefix()].split_first() {
                Some((1, cells)) => rows.push((customer, cells.to_vec())),
                // The bank's table may have had a row that an update kept off the roster, and nothing has kept that.
                Some((0, _)) if table.is_banks => {}
                Some((0, _)) if !table.may_have(&customer) => {
                    rows.push((customer, vec![MISSING; preprocessing.columns().len()]));
                }
                Some((0, _)) => strangers.push(customer),
                _ => {}
            }
        }
        if !strangers.is_empty()
            && let Some(kept) = Strangers::open(store, id, &preprocessing).await?
        {
            rows.extend(kept.find(&strangers).await?);
        }
        self.last = Some((id, entries));
        Ok(EarlierTable { contains: table.contains, preprocessing, rows: rows.into_iter().collect() })
    }

    async fn entries(&mut self, mut table: TableId, customers: &[CustomerKey]) -> Result<Entries> {
        let mut patches = Vec::new();
        let mut entries = loop {
            if let Some((_, entries)) = self.last.take_if(|(last, _)| *last == table) {
                break entries;
            }
            let Some(patch) = Patch::load(&self.store, table).await? else {
                let keys = Vec::from_iter(customers.iter().map(CustomerKey::prefix));
                break Whole::open(&self.store, table).await?.entries(&keys).await?;
            };
            patches.push((std::mem::replace(&mut table, patch.next), patch));
        };
        for (table, patch) in patches.iter().rev() {
            patch.apply(&self.store, *table, &mut entries, &mut BTreeMap::new()).await?;
        }
        Ok(entries)
    }
}
