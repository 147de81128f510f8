//! The copy of a member's [`Stays`] in a store: its own, or the bank's.
//!
//! Each object is a whole copy, named by its digest, so writers need not take turns, and a write that lands late or a backup
//! that is copied in only adds one more to merge.

use std::time::Duration;

use charter::Digest;
use commit::presence::Stays;
use tokio::time::Instant;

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
        let folder = folder_of(member);
        let mut names = store.list(&folder).await?;
        loop {
            let stored = Self::among(store, folder.clone(), &names).await?;
            // An object that has gone since the listing was replaced by one that the listing may lack.
            let later =
                if stored.objects.len() < names.len() { store.list(&folder).await? } else { names.clone() };
            if later == names {
                return Ok(stored);
            }
            names = later;
        }
    }

    async fn among(store: &'a Store, folder: String, names: &[String]) -> Result<Self, StoreError> {
        let (mut objects, mut stays) = (Vec::new(), Stays::default());
        for name in names {
            let Some(json) = store.get(name).await? else { continue };
            let is_whole = *name == name_by_digest(&folder, Digest::of(&json))?;
            if is_whole {
                stays.merge(&wire::stays(&json).unwrap_or_default());
            }
            objects.push((name.clone(), is_whole));
        }
        Ok(Self { store, folder, objects, stays })
    }

    fn only_object(&self) -> Option<&str> {
        if let [(name, true)] = &self.objects[..] { Some(name) } else { None }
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

/// Reads one member's copy again and again. A listing costs twelve times as much as a get, so while the one object that it
/// last listed is whole, it only gets that. Whoever stores a later copy deletes that object at its next turn.
#[derive(Default)]
pub struct StaysReader(Option<(String, Instant)>);

impl StaysReader {
    /// How often the folder is listed anyway, in case a writer has died before deleting what it replaced.
    const LIST_EVERY: Duration = Duration::from_mins(1);

    pub async fn read<'a>(&mut self, store: &'a Store, member: &str) -> Result<StoredStays<'a>, StoreError> {
        if let Some((name, _)) = self.0.as_ref().filter(|(_, listed)| listed.elapsed() < Self::LIST_EVERY) {
            let stored = StoredStays::among(store, folder_of(member), std::slice::from_ref(name)).await?;
            if stored.only_object().is_some() {
                return Ok(stored);
            }
        }
        self.0 = None;
        let stored = StoredStays::read(store, member).await?;
        self.0 = stored.only_object().map(|name| (name.to_owned(), Instant::now()));
        Ok(stored)
    }

    /// [Merges](StoredStays::merge) into what it has just read.
    pub async fn merge(&mut self, stored: StoredStays<'_>, copy: &Stays) -> Result<Stays, StoreError> {
        // List again if this will put a copy, since even a put that fails may leave a second object.
        self.0.take_if(|_| stored.stays.clone().merge(copy));
        stored.merge(copy).await
    }
}

fn folder_of(member: &str) -> String {
    format!("stays/{member}")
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
    async fn a_reader_that_seldom_lists_finds_a_new_copy_once_its_writer_has_had_two_turns() {
        let folder = tempfile::tempdir().unwrap();
        let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
        let (mut writer, mut reader, mut copy) =
            (StaysReader::default(), StaysReader::default(), Stays::default());
        for tag in 1..=3 {
            copy.begin(Stay { unix_ms: tag, tag, random: tag });
            for _ in 0..2 {
                let stored = writer.read(&store, "payroll").await.unwrap();
                writer.merge(stored, &copy).await.unwrap();
            }
            assert_eq!(reader.read(&store, "payroll").await.unwrap().stays, copy);
            writer.read(&store, "payroll").await.unwrap();
        }
        std::fs::remove_dir_all(folder.path().join("stays")).unwrap();
        assert_eq!(reader.read(&store, "payroll").await.unwrap().stays, Stays::default());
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
