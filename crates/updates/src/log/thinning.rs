//! Taking dead rows out of the store, once no decision that can still be explained may have used them.
//!
//! After each version, the rows that are found dead for the first time are listed under its number. When that version
//! expires, their packs are rewritten without them. A list that is lost only makes its rows be found again.

use std::{
    collections::{BTreeMap, BTreeSet, HashMap},
    sync::Arc,
};

use anyhow::{Context, Result, bail, ensure};
use charter::{BatchId, CustomerKey, Version};
use cluster::folders::number_at;
use parking_lot::RwLock;
use serde::{Deserialize, Serialize};

use super::{UpdateLog, tidying::Condemned};
use crate::{
    BatchSet, Index,
    batch::{Content, Head, Keep, RowHead},
    pack::{Pack, decode, encode},
    reader::Depth,
    shelf::{self, DEAD, KEEPS_CHANGING, Read},
    surroundings::work,
};

/// Rows, by batch and offset.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct RowSet(BTreeMap<BatchId, BTreeSet<u32>>);

impl RowSet {
    fn has(&self, batch: BatchId, offset: u32) -> bool {
        self.0.get(&batch).is_some_and(|offsets| offsets.contains(&offset))
    }

    fn iter(&self) -> impl Iterator<Item = (BatchId, u32)> + '_ {
        self.0.iter().flat_map(|(&batch, offsets)| offsets.iter().map(move |&offset| (batch, offset)))
    }

    fn extend(&mut self, rows: impl IntoIterator<Item = (BatchId, u32)>) {
        rows.into_iter().for_each(|(batch, offset)| _ = self.0.entry(batch).or_default().insert(offset));
    }

    fn touches(&self, batches: &BatchSet) -> bool {
        batches.spans().any(|span| self.0.range(span.ids()).next().is_some())
    }
}

/// How much of each stored row is needed now.
#[derive(Clone)]
struct Needed {
    index: Arc<RwLock<Index>>,
    condemned: Arc<Condemned>,
}

impl Needed {
    fn of(&self, batch: BatchId, offset: u32) -> Keep {
        match self.index.read().has_omitted(batch, offset) {
            true => Keep::Nothing,
            false => self.condemned.get(&(batch, offset)).copied().unwrap_or(Keep::All),
        }
    }
}

/// One customer's rows that are due for thinning. The last must go last, or a reader would take another for the winner.
#[derive(Default)]
struct Due {
    last: (u64, BatchId),
    left: usize,
    /// An earlier row is dead too, and is not due yet.
    must_wait: bool,
}

/// Each row of a batch, with its place in its customer's history.
fn ranked_rows(head: &Head) -> impl Iterator<Item = (&RowHead, (u64, BatchId))> {
    let position = |content: &Content| content.receipt().map_or(0, |receipt| receipt.position);
    head.contents().flat_map(move |it| it.rows().iter().map(move |row| (row, (position(it), head.id))))
}

impl UpdateLog {
    pub(super) async fn thin(
        &self,
        condemned: Condemned,
        newest: Version,
        expired_below: Version,
    ) -> Result<()> {
        let _repacking = self.repacking.lock().await;
        let needed = Needed { index: self.reader.index.clone(), condemned: condemned.into() };
        let mut lists = self.read_lists(&needed).await?;
        let (mut due, mut listed) = <(RowSet, RowSet)>::default();
        for (&version, list) in &lists {
            if version < expired_below { &mut due } else { &mut listed }.extend(list.iter());
        }
        let (packs, mut customers) = self.gather(&due).await?;

        let (mut newly_dead, mut is_changed) = (lists.remove(&newest).unwrap_or_default(), false);
        let note_dead = |head: &Head| {
            for (row, rank) in ranked_rows(head).filter(|(row, _)| !due.has(head.id, row.offset)) {
                let keep = needed.of(head.id, row.offset);
                if keep < head.has(row.offset) && !listed.has(head.id, row.offset) {
                    newly_dead.extend([(head.id, row.offset)]);
                    is_changed = true;
                }
                if let Some(due) = customers.get_mut(&row.customer) {
                    due.must_wait |= keep == Keep::Nothing && rank < due.last;
                }
            }
        };
        self.reader.visit_heads(0, note_dead).await?;
        if is_changed {
            self.reader.store.put(&list_name(newest), encode(&newly_dead)).await?;
        }

        let mut unfinished = Vec::new();
        for name in packs {
            unfinished.extend(self.rewrite(name, &due, &needed, &mut customers).await?);
        }
        for name in unfinished {
            self.rewrite(name, &due, &needed, &mut customers).await?;
        }
        self.delete(&Vec::from_iter(lists.range(..expired_below).map(|(&it, _)| list_name(it)))).await?;
        self.check().await?;
        self.delete_damaged().await
    }

    /// Reads the lists of dead rows. A row that has come to life again is struck off, so that its time starts afresh.
    async fn read_lists(&self, needed: &Needed) -> Result<BTreeMap<Version, RowSet>> {
        let (store, mut lists) = (&self.reader.store, BTreeMap::new());
        for name in store.list(DEAD).await? {
            let (Some(version), Some(bytes)) = (number_at(&name, 2), store.get(&name).await?) else {
                continue;
            };
            let (stored, mut list): (RowSet, _) = (decode(&bytes).unwrap_or_default(), RowSet::default());
            list.extend(stored.iter().filter(|&(batch, offset)| needed.of(batch, offset) < Keep::All));
            if list != stored {
                store.put(&name, encode(&list)).await?;
            }
            lists.insert(Version(version), list);
        }
        Ok(lists)
    }

    /// Sees to it that each of these rows is in one pack, and nowhere else. It returns those packs, the oldest first.
    async fn gather(&self, due: &RowSet) -> Result<(Vec<String>, HashMap<CustomerKey, Due>)> {
        if self.reader.stock.lock().loose.values().any(|stored| due.touches(&stored.label.batches)) {
            self.join().await?;
        }
        while !due.0.is_empty() && self.merge().await? {}
        let holders = self.reader.holders(|batches| due.touches(batches)).into_iter().map(|(name, _)| name);
        let names = Vec::from_iter(holders.filter(|name| name.starts_with(shelf::PACKS)));
        let mut customers = HashMap::<_, Due>::new();
        for name in &names {
            let Read::Found(pack) = shelf::read_heads(&*self.reader.store, name).await? else {
                bail!(KEEPS_CHANGING)
            };
            for (row, rank) in pack.heads.iter().flat_map(|head| ranked_rows(head)) {
                if due.has(rank.1, row.offset) {
                    let due = customers.entry(row.customer).or_default();
                    (due.last, due.left) = (due.last.max(rank), due.left + 1);
                }
            }
        }
        Ok((names, customers))
    }

    /// Rewrites one pack without its due rows. Returns the new name if some had to stay until another pack is
    /// rewritten.
    async fn rewrite(
        &self,
        name: String,
        due: &RowSet,
        needed: &Needed,
        customers: &mut HashMap<CustomerKey, Due>,
    ) -> Result<Option<String>> {
        let names = vec![name];
        let pack = self.read_together(&names).await?.context(KEEPS_CHANGING)?;
        let rows = pack.batches.values().flat_map(|batch| ranked_rows(&batch.head));
        let rows = Vec::from_iter(rows.filter(|(row, (_, batch))| due.has(*batch, row.offset)));
        for (row, _) in &rows {
            customers.entry(row.customer).and_modify(|due| due.left = due.left.saturating_sub(1));
        }
        let (mut fates, mut is_unfinished) = (Condemned::new(), false);
        for (row, rank) in rows {
            match customers.get(&row.customer).filter(|due| !due.must_wait) {
                Some(due) if due.last == rank && due.left > 0 => is_unfinished = true,
                Some(_) => _ = fates.insert((rank.1, row.offset), needed.of(rank.1, row.offset)),
                None => {}
            }
        }
        ensure!(self.index().is_whole(), "the member's store has just lost updates");
        let forgotten = self.index().forgotten();
        let pack = work(pack.bytes(), move || thinned(pack, &fates, forgotten)).await?;
        let name = self.replace(names, pack).await?;
        self.announce_thinning().await?;
        Ok(is_unfinished.then_some(name))
    }

    /// Writes a summary that tells of the thinning, or another embedder would go on serving the rows from its cache.
    async fn announce_thinning(&self) -> Result<()> {
        self.follow(Depth::Quick).await?;
        let (summaries, packed) = {
            let stock = self.reader.stock.lock();
            (stock.summaries.clone(), BatchSet::from_iter([&stock.summarised, &stock.packed]))
        };
        shelf::write_summary(&*self.reader.store, &packed, &summaries, true).await?;
        self.delete(&summaries).await
    }
}

fn thinned(Pack { mut label, batches }: Pack, fates: &Condemned, forgotten: u64) -> Result<Pack> {
    label.is_thinned = true;
    let mut kept = BTreeMap::new();
    for (id, batch) in batches {
        let batch =
            batch.thinned(|row| fates.get(&(id, row.offset)).copied().unwrap_or(Keep::All), forgotten)?;
        if !batch.head.is_needless_in(&label.batches) {
            kept.insert(id, batch);
        }
    }
    Ok(Pack { label, batches: kept })
}

fn list_name(version: Version) -> String {
    format!("{DEAD}/{version}")
}
