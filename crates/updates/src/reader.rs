//! The look, which brings an [`Index`] up to date with the store.

use std::{
    collections::{BTreeMap, BTreeSet},
    sync::Arc,
    time::Duration,
};

use anyhow::{Result, bail};
use futures::{StreamExt, TryStreamExt, future::try_join_all, stream};
use parking_lot::{Mutex, RwLock};

use crate::{
    BatchSet, Index, Objects,
    batch::{Head, RowHead},
    fetch::Cache,
    index::{Recall, Saved},
    pack::{Encoded, Heads, Label, decode},
    shelf::{self, ATTEMPTS, CALLS, KEEPS_CHANGING, Read},
    stock::{Stock, Stored, batches_of},
    surroundings::work,
};

/// A batch may name one that the same listing missed. The look is then repeated, but a busy log never stands still.
const ROUNDS: usize = 3;

pub(crate) struct Reader {
    pub store: Arc<dyn Objects>,
    pub index: Arc<RwLock<Index>>,
    /// Held from deciding on a change to the index until it is made.
    pub editing: Arc<tokio::sync::Mutex<()>>,
    pub stock: Mutex<Stock>,
    pub cache: Mutex<Cache>,
    /// Whether it puts a batch again that may not be durable, as only embedders do. See [`Self::is_durable`].
    pub finishes_puts: bool,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Depth {
    /// Lists the packs only if it must, so that it costs the same however long the log is.
    Quick,
    Thorough,
}

/// The objects that one reading has listed, and then not found.
#[derive(Default)]
struct Gone {
    names: BTreeSet<String>,
    is_news: bool,
}

impl Gone {
    fn note(&mut self, name: &str) {
        self.is_news |= self.names.insert(name.into());
    }

    /// Whether an object has newly gone, and so has probably been replaced. One that is listed a second time is simply
    /// lost, as when an S3 server keeps a name and loses its bytes.
    fn calls_for_another_listing(&mut self) -> bool {
        std::mem::take(&mut self.is_news)
    }
}

impl Reader {
    pub fn new(store: Arc<dyn Objects>, index: Index) -> Self {
        let (editing, stock, cache) = Default::default();
        Self { store, index: RwLock::new(index).into(), editing, stock, cache, finishes_puts: false }
    }

    /// A reader that holds the same batches and lists none of their rows. It can still find their objects.
    pub fn without_rows(&self) -> Self {
        let mut index = Index::default();
        let label = Label { batches: self.index.read().held().clone(), is_thinned: false };
        index.add(&Heads { label, heads: Vec::new() }, None);
        Self::new(self.store.clone(), index)
    }

    /// Reads what is new, and notes what is missing. Calls must not overlap.
    ///
    /// `journal` is what can be put back, and `last_look` is the uptime at which the last look began.
    pub async fn look(&self, depth: Depth, journal: &BatchSet, last_look: Option<Duration>) -> Result<()> {
        if !self.stock.lock().has_looked {
            self.load_saved_index().await?;
        }
        let (mut rounds, mut gone) = (0, Gone::default());
        for _ in 0..ATTEMPTS {
            // Only what was known of before the listing began can be missing from it.
            let named = BatchSet::of(self.index.read().cursor());
            let Some(absent) = self.read_news(&named, depth, last_look, &mut gone).await? else { continue };
            self.note_absent(absent, journal).await?;
            rounds += 1;
            let index = self.index.read();
            if rounds == ROUNDS || named.covers(&BatchSet::of(index.cursor()).without(index.held())) {
                return Ok(());
            }
        }
        bail!(KEEPS_CHANGING)
    }

    /// Where a listing of the log or of the intents may begin. What has been lost may come back anywhere.
    pub fn start(&self) -> u64 {
        let is_whole = self.index.read().is_whole();
        if is_whole { self.stock.lock().start } else { 0 }
    }

    /// Fills an empty index from the saved one. That is only a cache, so one that is damaged is passed over.
    async fn load_saved_index(&self) -> Result<()> {
        let editing = self.editing.clone().lock_owned().await;
        let is_empty = self.index.read().held().is_empty();
        if is_empty && let Some(bytes) = self.store.get(shelf::INDEX).await? {
            let index = self.index.clone();
            work(bytes.len(), move || {
                decode::<Saved>(&bytes).into_iter().for_each(|saved| index.write().load(saved));
                drop(editing);
            })
            .await;
        }
        Ok(())
    }

    /// Returns which of `named` the store lacks, or `None` if something vanished between being listed and being read.
    async fn read_news(
        &self,
        named: &BatchSet,
        depth: Depth,
        last: Option<Duration>,
        gone: &mut Gone,
    ) -> Result<Option<BatchSet>> {
        let start = self.start();
        let listing = shelf::list_log(&*self.store, start).await?;
        let Some(summarised) = self.read_summaries(&listing.summaries, gone).await? else { return Ok(None) };
        let Some(loose) = self.read_loose(&listing.batches, last, gone).await? else { return Ok(None) };
        let (mut packed, is_plain) = {
            let (index, stock) = (self.index.read(), self.stock.lock());
            let joined = summarised.without(&stock.summarised);
            let packed = BatchSet::from_iter([&stock.packed, &joined]);
            let absent = named.without(&packed).without(&loose);
            let is_plain = stock.has_looked
                && summarised.covers(&stock.summarised)
                && shelf::thinnings(&listing.summaries) == shelf::thinnings(&stock.summaries)
                && index.held().covers(&joined)
                && index.absent().covers(&absent)
                && !joined.overlaps(index.absent())
                && !index.has_a_gap_that_was_put_back()
                && !listing.summaries.iter().any(|name| stock.damaged.contains(name));
            (packed, is_plain)
        };
        if depth == Depth::Thorough || !is_plain {
            let Some(found) = self.read_packs(last, gone).await? else { return Ok(None) };
            packed = found;
        }
        let absent = named.without(&packed).without(&loose);
        if start > 0 && !self.index.read().absent().covers(&absent) {
            self.stock.lock().start = 0;
            return Ok(None);
        }
        if self.stock.lock().summaries != listing.summaries {
            self.index.write().name(&summarised.cursor());
        }
        let mut stock = self.stock.lock();
        if self.store.lists_in_order() {
            stock.horizon = listing.horizon();
            stock.start = listing.names().filter_map(|it| shelf::position_of(it)).fold(stock.start, u64::min);
        }
        (stock.summaries, stock.summarised, stock.packed) = (listing.summaries, summarised, packed);
        stock.has_looked = true;
        Ok(Some(absent))
    }

    async fn read_summaries(&self, names: &[String], gone: &mut Gone) -> Result<Option<BatchSet>> {
        {
            let stock = self.stock.lock();
            if stock.summaries == names && !names.iter().any(|name| stock.damaged.contains(name)) {
                return Ok(Some(stock.summarised.clone()));
            }
        }
        let mut summarised = BatchSet::default();
        for name in names {
            let Some(bytes) = self.store.get(name).await? else {
                gone.note(name);
                if gone.calls_for_another_listing() {
                    return Ok(None);
                }
                // The packs are then read in its place. Some servers list a deleted name for a moment, so it is no alarm.
                self.stock.lock().damaged.insert(name.clone());
                continue;
            };
            match decode(&bytes) {
                Ok(batches) => {
                    summarised.add(&batches);
                    self.stock.lock().damaged.remove(name);
                }
                Err(_) => self.stock.lock().note_damage(name),
            }
        }
        Ok(Some(summarised))
    }

    async fn read_loose(
        &self,
        names: &[String],
        last_look: Option<Duration>,
        gone: &mut Gone,
    ) -> Result<Option<BatchSet>> {
        let unread = {
            let mut stock = self.stock.lock();
            stock.loose.retain(|name, _| names.binary_search(name).is_ok());
            Vec::from_iter(names.iter().filter(|&name| !stock.loose.contains_key(name)))
        };
        for names in unread.chunks(CALLS) {
            let reads = try_join_all(names.iter().map(|name| self.object(name))).await?;
            let found = names
                .iter()
                .zip(reads)
                .filter_map(|(&name, read)| Some((name.clone(), self.found(name, read, gone)?)));
            let found = Vec::from_iter(found);
            let are_durable = try_join_all(found.iter().map(|(_, object)| self.is_durable(object))).await?;
            let durable =
                found.into_iter().zip(are_durable).filter_map(|(it, is_durable)| is_durable.then_some(it));
            self.add_loose(durable.collect(), last_look).await?;
        }
        Ok((!gone.calls_for_another_listing()).then(|| batches_of(&self.stock.lock().loose)))
    }

    /// Whether a loose batch may count. Until its intent is emptied, it may be on only one of the store's servers, so
    /// that the next listing lacks it. It is therefore put again first, unless another reader has already named it.
    async fn is_durable(&self, object: &Encoded) -> Result<bool> {
        let is_news = |head: &&Head| !self.index.read().cursor().contains(head.id);
        let Some(head) = object.pack.loose().filter(|_| self.finishes_puts).filter(is_news) else {
            return Ok(true);
        };
        let is_intended = head.overlapped.is_some()
            && self.store.get(&shelf::intent_of(head)).await?.is_some_and(|it| !it.is_empty());
        if is_intended && shelf::write(&*self.store, object).await.is_err() {
            let mut stock = self.stock.lock();
            stock.unfinished = stock.unfinished.max(head.position);
            return Ok(false);
        }
        Ok(true)
    }

    fn found<T>(&self, name: &str, read: Read<T>, gone: &mut Gone) -> Option<T> {
        match read {
            Read::Found(found) => return Some(found),
            Read::Gone => gone.note(name),
            Read::Damaged => self.stock.lock().note_damage(name),
        }
        None
    }

    /// Lists the packs, alongside any look. It returns whether they hold just what the looks have taken them to.
    pub async fn check_packs(&self, last_look: Option<Duration>) -> Result<bool> {
        let packed = self.stock.lock().packed.clone();
        let absent = self.index.read().absent().clone();
        let found = self.read_packs(last_look, &mut Gone::default()).await?;
        Ok(found.is_some_and(|found| found.covers(&packed) && !found.overlaps(&absent)))
    }

    pub async fn add_loose(
        &self,
        objects: Vec<(String, Arc<Encoded>)>,
        arrived: Option<Duration>,
    ) -> Result<()> {
        // Whoever finds a row in the index must be able to find its object.
        let heads = objects.iter().map(|(_, object)| object.pack.heads()).collect();
        objects.iter().for_each(|(name, object)| self.cache.lock().insert(name, object.clone()));
        self.add(heads, arrived).await?;
        self.stock.lock().loose.extend(objects.into_iter().map(|(name, object)| (name, Stored::of(&object))));
        Ok(())
    }

    async fn read_packs(&self, last_look: Option<Duration>, gone: &mut Gone) -> Result<Option<BatchSet>> {
        let names = shelf::list_packs(&*self.store).await?;
        let labels = Vec::from_iter(names.iter().map(|name| self.label(name)));
        let labels: Vec<_> = stream::iter(labels).buffered(CALLS).try_collect().await?;
        let (held, mut packs) = (self.index.read().held().clone(), BTreeMap::new());
        for (name, read) in names.into_iter().zip(labels) {
            let Some(stored) = self.found(&name, read, gone) else { continue };
            let is_newly_thinned = stored.label.is_thinned && {
                let stock = self.stock.lock();
                stock.has_looked && !stock.packs.contains_key(&name)
            };
            if is_newly_thinned || !held.covers(&stored.label.batches) {
                let read = shelf::read_heads(&*self.store, &name).await?;
                let Some(heads) = self.found(&name, read, gone) else { continue };
                self.add(vec![heads], last_look).await?;
            }
            packs.insert(name, stored);
        }
        let packed = batches_of(&packs);
        self.stock.lock().packs = packs.into();
        Ok((!gone.calls_for_another_listing()).then_some(packed))
    }

    async fn label(&self, name: &str) -> Result<Read<Stored>> {
        let (known, is_damaged) = {
            let stock = self.stock.lock();
            (stock.packs.get(name).cloned(), stock.damaged.contains(name))
        };
        Ok(match known {
            Some(known) => Read::Found(known),
            None if is_damaged => self.object(name).await?.map(|object| Stored::of(&object)),
            None => {
                shelf::read_label(&*self.store, name).await?.map(|(label, bytes)| Stored { label, bytes })
            }
        })
    }

    async fn add(&self, new: Vec<Heads>, arrived: Option<Duration>) -> Result<()> {
        let editing = self.editing.clone().lock_owned().await;
        let recall = self.index.read().recall_for(&new);
        self.recall(recall).await?;
        let rows: usize = new.iter().flat_map(|it| &it.heads).map(|head| head.len()).sum();
        let index = self.index.clone();
        work(rows * size_of::<RowHead>(), move || {
            for head in new.iter().flat_map(|it| &it.heads) {
                head.contents().for_each(|content| index.write().prepare(head.id, content));
            }
            let mut index = index.write();
            new.iter().for_each(|heads| index.add(heads, arrived));
            drop(editing);
        })
        .await;
        Ok(())
    }

    async fn note_absent(&self, absent: BatchSet, journal: &BatchSet) -> Result<()> {
        if absent.is_empty() && self.index.read().absent().is_empty() {
            return Ok(());
        }
        let _editing = self.editing.lock().await;
        let recall = self.index.read().recall_without(&absent.without(journal));
        self.recall(recall).await?;
        self.index.write().note_absent(absent, journal);
        Ok(())
    }

    /// Reads some customers' omitted rows back into the index.
    pub async fn recall(&self, recall: Recall) -> Result<()> {
        if recall.customers.is_empty() {
            return Ok(());
        }
        self.visit_heads(recall.from, |head| self.index.write().recall(&recall, head)).await
    }

    /// Visits every stored batch at or above a position, and perhaps others. Some may come twice.
    pub async fn visit_heads(&self, from: u64, mut visit: impl FnMut(&Head)) -> Result<()> {
        let mut gone = Gone::default();
        for _ in 0..ATTEMPTS {
            // In this order, since a loose batch is deleted only once a pack has it.
            let mut names = shelf::list_log(&*self.store, from).await?.batches;
            names.extend(shelf::list_packs(&*self.store).await?);
            names.retain(|name| shelf::position_of(name).is_none_or(|highest| highest >= from));
            for names in names.chunks(CALLS) {
                let reads = names.iter().map(|name| shelf::read_heads(&*self.store, name));
                for (name, read) in names.iter().zip(try_join_all(reads).await?) {
                    let found = self.found(name, read, &mut gone);
                    found.iter().flat_map(|it| &it.heads).for_each(|head| visit(head));
                }
            }
            if !gone.calls_for_another_listing() {
                return Ok(());
            }
        }
        bail!(KEEPS_CHANGING)
    }
}
