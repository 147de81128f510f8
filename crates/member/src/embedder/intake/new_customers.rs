//! Listing the customers for whom a member has yet to hand in a row that counts.
//!
//! There may be millions, so a caller can ask for pages. Each is a range of the customers' keys, and so means the same
//! at every embedder and under every version.

use std::{ops::Range, sync::Arc};

use charter::{CustomerId, CustomerKey, SignedVersion};
use cluster::blocking;
use serde_json::{Value, json};
use updates::{Index, LoggedRow, rule::Logged, version_table::VersionTable};

use super::{
    Intake,
    request::{Refusal, malformed, unavailable},
};
use crate::embedder::{
    Home,
    changes::{Contribution, Told},
    sealed::Sealed,
};

/// About how many customers are looked at for one page. With the longest IDs, that is 9 MB.
const PAGE_CUSTOMERS: usize = 65_536;

/// A range of the first four bytes of keys.
#[derive(Clone)]
struct Page(Range<u64>);

impl Page {
    const END: u64 = 1 << 32;

    /// The page that begins there, in a list of so many `customers`. With no beginning it is the whole list.
    fn new(from: Option<u32>, customers: usize) -> Self {
        let Some(from) = from.map(u64::from) else { return Self(0..Self::END) };
        let pages = customers.div_ceil(PAGE_CUSTOMERS).max(1) as u64;
        Self(from..Self::END.min(from + Self::END.div_ceil(pages)))
    }

    fn has(&self, customer: &CustomerKey) -> bool {
        self.0.contains(&(customer.prefix() >> 32))
    }

    fn next(&self) -> Option<u32> {
        self.0.end.try_into().ok()
    }
}

fn not_asked() -> Refusal {
    unavailable("the coordinator is not asking this embedder")
}

impl Intake {
    /// The customers whom the bank has added to the served version, and for whom this member has nothing that counts.
    /// Also those whom the version has sealed, and for whom it is missing.
    /// At the bank, those whom it has tried to add with a row that is withheld.
    pub async fn new_customers(&self, query: Option<&str>) -> Result<Value, Refusal> {
        let from = query.into_iter().flat_map(|it| it.split('&')).find_map(|it| it.strip_prefix("from="));
        let from = from.map(str::parse).transpose();
        let from = from.map_err(|_| malformed("`from` must be 0, or the `next` of the page before"))?;
        self.home.log.look().await.map_err(unavailable)?;
        let version = Told::active_now(&self.home.told).await.ok_or_else(not_asked)?;
        let (sealed, table) = self.home.versions.with_table(&version).await.map_err(unavailable)?;
        let (mut named, mut logged) = {
            let (home, table) = (self.home.clone(), table.clone());
            blocking(move || home.withheld_customers(&table)).await
        };
        let roster_changes = match self.home.is_bank {
            true => 0,
            false => self.home.told.lock().await.active().ok_or_else(not_asked)?.roster_changes.len(),
        };
        let page = Page::new(from, named.len() + logged.len() + roster_changes);
        named.retain(|(customer, _)| page.has(customer));
        logged.retain(|row| page.has(&row.customer));

        let mut ids = self.ids_of(&logged, None).await.map_err(unavailable)?;
        ids.extend(named.into_iter().map(|(_, id)| id));
        let mut ids = Vec::from_iter(ids.iter().map(CustomerId::to_string));
        ids.sort_unstable();
        ids.dedup();
        if !self.home.is_bank {
            ids.extend(self.additions_with_no_row(version, &sealed, table, page.clone()).await?);
        }
        let mut reply = json!({ "customer_ids": ids });
        if from.is_some() {
            reply["next"] = json!(page.next());
        }
        Ok(reply)
    }

    async fn additions_with_no_row(
        &self,
        version: SignedVersion,
        sealed: &Sealed,
        table: Arc<VersionTable>,
        page: Page,
    ) -> Result<Vec<String>, Refusal> {
        let (home, told) = (self.home.clone(), self.home.told.clone().lock_owned().await);
        let doubtful = blocking(move || {
            let changes =
                &told.active().filter(|it| it.signed == version).ok_or_else(not_asked)?.roster_changes;
            let lacking = home.with_index(changes.additions_among(|it| page.has(it)), |index, addition| {
                let rows = index.history(&addition.key);
                let history = home.history(index, &addition.key, &rows);
                // The table lacks a row that it is said to contain. Its export may only have left the customer out.
                let is_dropped =
                    |row: &LoggedRow| !row.is_withdrawal() && row.position <= table.contains.stated;
                let is_unexplained =
                    || !history.has_a_good_row() || history.winner(&table.contains).is_some_and(is_dropped);
                let unless_in_table = match home.contribution(index, &table, &addition.key, &rows) {
                    Contribution::Stranger(key) => Some(key),
                    Contribution::NoRecord(_) if is_unexplained() => None,
                    Contribution::Withheld => None,
                    Contribution::Logged(row) if row.is_thinned => None,
                    _ => return None,
                };
                Some((addition.customer.to_owned(), unless_in_table))
            });
            Ok::<_, Refusal>(Vec::from_iter(lacking))
        });
        let mut lacking = Vec::new();
        for some in doubtful.await?.chunks(data::SHARD_ROWS) {
            let strangers = Vec::from_iter(some.iter().filter_map(|&(_, key)| key));
            let found = sealed.newcomers.find(&strangers).await.map_err(unavailable)?;
            let is_in_table = |key| found.get(&key).is_some_and(|cells| data::has_record(cells));
            lacking
                .extend(some.iter().filter(|(_, key)| !key.is_some_and(is_in_table)).map(|it| it.0.clone()));
        }
        Ok(lacking)
    }
}

impl Home {
    /// The sealed customers for whom the member is missing, or at the bank all whose row is withheld. Each ID comes from
    /// the table, or else is in one of the logged rows.
    fn withheld_customers(&self, table: &VersionTable) -> (Vec<(CustomerKey, CustomerId)>, Vec<LoggedRow>) {
        let mut rows = self.withheld_winners(table);
        if self.is_bank {
            return (Vec::new(), rows);
        }
        let is_missing = |index: &Index, customer: &CustomerKey| {
            let contribution = || self.contribution(index, table, customer, &index.history(customer));
            table.sealed_row(customer, index.register()).is_some()
                && matches!(contribution(), Contribution::Withheld)
        };
        let named = self.with_index(&table.withheld, |index, (key, id)| {
            Some((*key, id.filter(|_| is_missing(index, key))?))
        });
        rows.extend(self.with_index(&table.left_out, |index, customer| index.history(customer).pop()));
        let logged = self.with_index(rows, |index, row| {
            (!row.is_thinned && is_missing(index, &row.customer)).then_some(row)
        });
        (named.collect(), logged.collect())
    }
}

#[test]
fn every_customer_is_on_one_short_page_although_the_list_grows_meanwhile() {
    let customers = Vec::from_iter((0..200_000).map(|id: u64| CustomerId::from(id).key()));
    let (mut from, mut listed) = (Some(0), 0);
    while from.is_some() {
        let page = Page::new(from, customers.len() + listed);
        let count = customers.iter().filter(|it| page.has(it)).count();
        assert!(count <= PAGE_CUSTOMERS);
        (from, listed) = (page.next(), listed + count);
    }
    assert_eq!(listed, customers.len());
    assert!(customers.iter().all(|it| Page::new(None, customers.len()).has(it)));
}
