//! Reading rows while the store is away.

use anyhow::Result;

use super::UpdateLog;
use crate::{
    BatchSet, Fetched, LoggedRow,
    batch::Head,
    fetch::{by_batch, pick_all},
};

impl UpdateLog {
    /// Fetches cells like [`Self::rows`], but from the journal. It calls the store only if the journal lacks some of
    /// them.
    pub async fn rows_from_the_journal(&self, asked: &[LoggedRow]) -> Result<Vec<Fetched>> {
        let (mut wanted, mut fetched) = (by_batch(asked), Vec::new());
        let with_cells = || asked.iter().filter(|row| !row.is_thinned);
        let mut unread =
            BatchSet::from_iter(with_cells().map(|row| Head::new(row.batch, row.position).span()));
        while let Some(objects) = self.read_journal(&unread).await {
            for object in objects {
                unread = unread.without(&object.pack.label.batches);
                let batches = object.pack.batches.iter();
                let batches = batches.filter_map(|(id, batch)| Some((batch.clone(), wanted.remove(id)?)));
                fetched.extend(pick_all(batches.collect()).await?);
            }
        }
        let found: usize = fetched.iter().map(|it| it.asked.len()).sum();
        if found == with_cells().count() { Ok(fetched) } else { self.rows(asked).await }
    }

    #[cfg(test)]
    pub(crate) fn empty_the_cache(&self) {
        *self.reader.cache.lock() = Default::default();
    }
}
