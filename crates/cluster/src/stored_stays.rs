//! The copy of a member's [`Stays`] in a store: its own, or the bank's.
//!
//! Each object is a whole copy, named by its digest, so writers need not take turns, and a write that lands late or a backup
//! that is copied in only adds one more to merge.

use charter::Digest;
use commit::presence::Stays;

use crate::{
    store::{Store, StoreError, name_by_digest},
    wire,
};

/// What one reading found.
pub struct StoredStays<'a> {
    store: &'a Store,
    folder: String,
    /// The names of the objects, each with whether it is whole.
    objects: Vec<(String, bool)>,
    pub stays: Stays,
}

impl<'a> StoredStays<'a> {
    pub async fn read(store: &'a Store, member: &str) -> Result<Self, StoreError> {
        let folder = format!("stays/{member}");
        let mut names = store.list(&folder).await?;
        loop {
            let (mut objects, mut stays) = (Vec::new(), Stays::default());
            for name in &names {
                let Some(json) = store.get(name).await? else { continue };
                let is_whole = *name == name_by_digest(&folder, Digest::of(&json))?;
                if is_whole {
                    stays.merge(&wire::stays(&json).unwrap_or_default());
                }
                objects.push((name.clone(), is_whole));
            }
            // An object that has gone since the listing was replaced by one that the listing may lack.
            let later = if objects.len() < names.len() { store.list(&folder).await? } else { names.clone() };
            if later == names {
                return Ok(Self { store, folder, objects, stays });
            }
            names = later;
        }
    }

    /// Merges `copy` into the store's, and returns what that then is.
    pub async fn merge(mut self, copy: &Stays) -> Result<Stays, StoreError> {
        self.stays.merge(copy);
        let json = wire::json(&self.stays);
        let merged = (name_by_digest(&self.folder, Digest::of(&json))?, true);
        if self.objects != [merged.clone()] && self.stays != Stays::default() {
            self.store.put(&merged.0, json).await?;
        }
        // The others go only at a later turn, since a listing that overlapped both steps could miss old and new alike.
        if self.objects.contains(&merged) {
            for (name, _) in self.objects.iter().filter(|&object| *object != merged) {
                self.store.delete(name).await?;
            }
        }
        Ok(self.stays)
    }
}

#[cfg(test)]
mod tests {
    use commit::presence::Stay;

    use super::*;
    use crate::store::StoreConfig;

    #[test]
    fn the_longest_copy_can_be_read() {
        let mut copy = Stays::default();
        for number in u64::MAX - 200..u64::MAX {
            let mark = charter::StreamMark { number, position: number, rows: Some(u32::MAX) };
            let stream = charter::StreamId { first_position: number, random: number };
            let stay = Stay { unix_ms: number, tag: number, random: number };
            copy.begin(Stay { random: u64::MAX, ..stay });
            copy.end(stay, &charter::LogCursor::new([(stream, mark)], 0));
        }
        assert_eq!(wire::stays(&wire::json(&copy)).unwrap(), copy);
    }

    #[tokio::test]
    async fn writers_that_overlap_lose_nothing_and_a_damaged_copy_is_written_again() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
        let read = async || StoredStays::read(&store, "payroll").await.unwrap();
        for (tag, reading) in [(1, read().await), (2, read().await)] {
            let mut copy = Stays::default();
            copy.begin(Stay { unix_ms: 0, tag, random: 0 });
            reading.merge(&copy).await.unwrap();
        }
        let both = read().await.merge(&Stays::default()).await.unwrap();
        assert_eq!(both.tags(), Some([1, 2].into()));
        assert_eq!(read().await.merge(&Stays::default()).await.unwrap(), both);
        let names = store.list("").await.unwrap();
        assert_eq!(names.len(), 1);

        store.put(&names[0], "damaged".into()).await.unwrap();
        read().await.merge(&both).await.unwrap();
        assert_eq!(read().await.stays, both);
    }
}
