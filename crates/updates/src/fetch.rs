//! Reading the cells of rows that an [`Index`](crate::Index) has named.

use std::{
    collections::{BTreeMap, HashMap, VecDeque},
    sync::Arc,
};

use anyhow::Result;
use charter::BatchId;
use data::Rows;
use futures::future::try_join_all;
use rayon::prelude::*;

use crate::{
    BatchSet, LoggedRow, ReadAhead,
    batch::{Batch, decompress},
    pack::Encoded,
    pool::{self, ROWS_IN_A_SHARE},
    reader::Reader,
    shelf::{self, Read},
    stock::Stored,
    surroundings::work,
};

const CACHE_BYTES: usize = 32 << 20;
/// So many are read and decompressed side by side.
const OBJECTS_AT_ONCE: usize = 8;

/// Some of the rows that were asked for.
pub struct Fetched {
    pub rows: Rows,
    /// For each of them, its place in the request.
    pub asked: Vec<usize>,
}

/// The objects that were last read or written, which are the ones about to be served.
#[derive(Default)]
pub(crate) struct Cache {
    objects: HashMap<String, Arc<Encoded>>,
    loose: HashMap<BatchId, Arc<Encoded>>,
    /// The oldest first, each with its size.
    order: VecDeque<(String, usize)>,
    bytes: usize,
    is_in_use: bool,
}

impl Cache {
    pub fn insert(&mut self, name: &str, object: Arc<Encoded>) {
        let bytes = object.bytes.len() + object.pack.bytes();
        self.is_in_use = true;
        self.loose.extend(object.pack.loose().map(|head| (head.id, object.clone())));
        if self.objects.insert(name.into(), object).is_none() {
            self.order.push_back((name.into(), bytes));
            self.bytes += bytes;
        }
        // The last stays however large it is, or it would be read again for each of its parts.
        self.evict(1);
    }

    pub fn has(&self, name: &str) -> bool {
        self.objects.contains_key(name)
    }

    /// Lets go of an object that is too large, unless the cache has been used since the last call.
    pub fn rest(&mut self) {
        if !std::mem::take(&mut self.is_in_use) {
            self.evict(0);
        }
    }

    fn evict(&mut self, spared: usize) {
        while self.bytes > CACHE_BYTES && self.order.len() > spared {
            let Some((name, bytes)) = self.order.pop_front() else { break };
            self.bytes -= bytes;
            if let Some(head) = self.objects.remove(&name).as_ref().and_then(|object| object.pack.loose()) {
                self.loose.remove(&head.id);
            }
        }
    }
}

impl Reader {
    pub async fn object(&self, name: &str) -> Result<Read<Arc<Encoded>>> {
        let cached = self.cache.lock().objects.get(name).cloned();
        match cached.filter(|_| !self.stock.lock().damaged.contains(name)) {
            Some(object) => Ok(Read::Found(object)),
            None => self.read_afresh(name).await,
        }
    }

    pub async fn read_afresh(&self, name: &str) -> Result<Read<Arc<Encoded>>> {
        let read = shelf::read(&*self.store, name).await?;
        match &read {
            Read::Found(_) => _ = self.stock.lock().damaged.remove(name),
            Read::Damaged => self.stock.lock().note_damage(name),
            Read::Gone => {}
        }
        Ok(read)
    }

    /// The loose batches and the packs that have what is wanted.
    pub fn holders(&self, has_it: impl Fn(&BatchSet) -> bool) -> Vec<(String, Stored)> {
        let among = |objects: &BTreeMap<String, Stored>| {
            let holders = objects.iter().filter(|(_, stored)| has_it(&stored.label.batches));
            Vec::from_iter(holders.map(|(name, stored)| (name.clone(), stored.clone())))
        };
        let stock = self.stock.lock();
        let (loose, packs) = (among(&stock.loose), stock.packs.clone());
        drop(stock);
        [loose, among(&packs)].concat()
    }

    /// `None` if no object that the last look found has it any more.
    pub async fn object_with(&self, batch: BatchId) -> Result<Option<Arc<Encoded>>> {
        {
            let mut cache = self.cache.lock();
            cache.is_in_use = true;
            if let Some(object) = cache.loose.get(&batch) {
                return Ok(Some(object.clone()));
            }
        }
        for (name, _) in self.holders(|batches| batches.contains(batch)) {
            if let Read::Found(object) = self.object(&name).await? {
                self.cache.lock().insert(&name, object.clone());
                return Ok(Some(object));
            }
        }
        Ok(None)
    }

    /// Leaves out the rows that have been thinned. It returns `None` if a thorough look must first find their objects.
    pub async fn rows(&self, asked: &[LoggedRow], ahead: &ReadAhead) -> Result<Option<Vec<Fetched>>> {
        let mut by_batch = by_batch(asked);
        let (mut fetched, mut wanted) = (Vec::new(), Vec::new());
        let take_from = |object: &Encoded, by_batch: &mut BTreeMap<_, _>| {
            let spans = object.pack.label.batches.spans();
            let ids = Vec::from_iter(spans.flat_map(|span| by_batch.range(span.ids())).map(|(&id, _)| id));
            let found =
                ids.iter().filter_map(|id| Some((by_batch.remove(id)?, object.pack.batches.get(id)?)));
            Vec::from_iter(found.map(|(rows, batch)| (batch.clone(), rows)))
        };
        for id in Vec::from_iter(by_batch.keys().copied()) {
            if by_batch.contains_key(&id)
                && let Some(object) = ahead.object_with(id).await
            {
                wanted.extend(take_from(&object, &mut by_batch));
            }
        }
        fetched.extend(pick_all(wanted).await?);
        while !by_batch.is_empty() {
            let (firsts, mut wanted) = (self.in_different_objects(by_batch.keys().copied()), Vec::new());
            for object in try_join_all(firsts.into_iter().map(|id| self.object_with(id))).await? {
                let Some(object) = object else { return Ok(None) };
                wanted.extend(take_from(&object, &mut by_batch));
            }
            fetched.extend(pick_all(wanted).await?);
        }
        Ok(Some(fetched))
    }

    /// The first of these batches in each of the next few objects.
    fn in_different_objects(&self, batches: impl Iterator<Item = BatchId>) -> Vec<BatchId> {
        let mut chosen = Vec::<(String, Stored)>::new();
        let is_in_another = |&id: &BatchId| {
            if chosen.iter().any(|(_, stored)| stored.label.batches.contains(id)) {
                return false;
            }
            if !self.cache.lock().loose.contains_key(&id) {
                chosen.extend(self.holders(|batches| batches.contains(id)).into_iter().next());
            }
            true
        };
        batches.filter(is_in_another).take(OBJECTS_AT_ONCE).collect()
    }
}

/// What [`pick`] is to take from each batch.
pub(crate) fn by_batch(asked: &[LoggedRow]) -> BTreeMap<BatchId, Vec<(u32, usize)>> {
    let mut by_batch = BTreeMap::<BatchId, Vec<(u32, usize)>>::new();
    for (at, row) in asked.iter().enumerate().filter(|(_, row)| !row.is_thinned) {
        by_batch.entry(row.batch).or_default().push((row.row, at));
    }
    by_batch
}

pub(crate) async fn pick_all(wanted: Vec<(Batch, Vec<(u32, usize)>)>) -> Result<Vec<Fetched>> {
    let rows: usize = wanted.iter().map(|(batch, _)| batch.head.len()).sum();
    let least = wanted.len() * ROWS_IN_A_SHARE / rows.max(1);
    work(wanted.iter().map(|(batch, _)| batch.bytes()).sum(), move || {
        let picked = wanted.into_par_iter().with_min_len(least).map(|(batch, rows)| pick(&batch, rows));
        Ok(pool::shared(rows, || picked.collect::<Result<Vec<_>>>())?.into_iter().flatten().collect())
    })
    .await
}

/// `wanted` has offsets in the batch, each with its place in the request.
fn pick(batch: &Batch, mut wanted: Vec<(u32, usize)>) -> Result<Vec<Fetched>> {
    wanted.sort_unstable();
    let (mut wanted, mut fetched) = (&wanted[..], Vec::new());
    for block in batch.blocks() {
        let end = batch.head.parts[block.end - 1].end;
        let within =
            wanted.split_off(..wanted.partition_point(|&(offset, _)| offset < end)).unwrap_or_default();
        if within.is_empty() {
            continue;
        }
        let offsets = Vec::from_iter(batch.lines(block.clone()).map(|row| row.offset));
        let found =
            within.iter().filter_map(|&(offset, at)| Some((offsets.binary_search(&offset).ok()?, at)));
        let (lines, asked): (Vec<_>, Vec<_>) = found.unzip();
        if !lines.is_empty() {
            fetched.push(Fetched { rows: decompress(&batch.cells[block.start])?.take(&lines), asked });
        }
    }
    Ok(fetched)
}
