//! The embedded ledger's file. redb runs one write at a time, and syncs it before anyone sees it.

use std::{fs, ops::Bound, path::Path};

use bytes::Bytes;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use tempfile::NamedTempFile;

use super::{
    Revision,
    etcd::{self, request_op::Request as Change},
};

/// Each key's revision and value.
const ENTRIES: TableDefinition<&[u8], (i64, &[u8])> = TableDefinition::new("entries");
/// The newest revision, which outlives the key that it was given to.
const NEWEST: TableDefinition<(), i64> = TableDefinition::new("newest revision");

pub struct Records(Database);

impl Records {
    pub fn open(file: &Path) -> Result<Self, redb::Error> {
        let file = std::path::absolute(file)?;
        if !file.try_exists()? {
            Self::create(&file)?;
        }
        Ok(Self(Database::open(file)?))
    }

    /// Makes the file under another name first, so that a crash leaves it whole or absent.
    fn create(file: &Path) -> Result<(), redb::Error> {
        let folder = file.parent().unwrap_or(file);
        fs::create_dir_all(folder)?;
        let draft = NamedTempFile::new_in(folder)?;
        let database = Database::create(draft.path())?;
        let transaction = database.begin_write()?;
        transaction.open_table(ENTRIES)?;
        transaction.open_table(NEWEST)?;
        transaction.commit()?;
        draft.persist_noclobber(file).map_err(|failed| failed.error)?;
        // Sync each folder above the file. One that we cannot open existed before, and needs no sync.
        let mut folders = folder.ancestors().map_while(|folder| fs::File::open(folder).ok());
        Ok(folders.try_for_each(|folder| folder.sync_all())?)
    }

    pub fn newest_revision(&self) -> Result<i64, redb::Error> {
        Ok(self.0.begin_read()?.open_table(NEWEST)?.get(())?.map_or(0, |found| found.value()))
    }

    pub fn read(&self, request: &etcd::RangeRequest) -> Result<etcd::RangeResponse, redb::Error> {
        let entries = self.0.begin_read()?.open_table(ENTRIES)?;
        let (first, end) = (&request.key[..], &request.range_end[..]);
        let end = if end.is_empty() { Bound::Included(first) } else { Bound::Excluded(end) };
        let mut kvs = Vec::new();
        for entry in entries.range((Bound::Included(first), end))? {
            let (key, entry) = entry?;
            let (mod_revision, value) = entry.value();
            let [key, value] = [key.value(), value].map(Bytes::copy_from_slice);
            kvs.push(etcd::KeyValue { key, mod_revision, value });
        }
        Ok(etcd::RangeResponse { kvs })
    }

    pub fn write(&self, request: &etcd::TxnRequest) -> Result<etcd::TxnResponse, redb::Error> {
        let transaction = self.0.begin_write()?;
        let mut entries = transaction.open_table(ENTRIES)?;
        for condition in &request.compare {
            let found = entries.get(&condition.key[..])?;
            let holds = match condition.target() {
                etcd::compare::Target::Value => {
                    found.is_some_and(|found| found.value().1 == condition.value())
                }
                _ => found.map_or(Revision::ABSENT.0, |found| found.value().0) == condition.mod_revision(),
            };
            if !holds {
                return Ok(etcd::TxnResponse { header: None, succeeded: false });
            }
        }
        let mut newest = transaction.open_table(NEWEST)?;
        let revision = newest.get(())?.map_or(0, |found| found.value()) + 1;
        newest.insert((), revision)?;
        for change in request.success.iter().filter_map(|change| change.request.as_ref()) {
            match change {
                Change::Put(put) => entries.insert(&put.key[..], (revision, &put.value[..]))?,
                Change::DeleteRange(delete) => entries.remove(&delete.key[..])?,
            };
        }
        drop((entries, newest));
        transaction.commit()?;
        Ok(etcd::TxnResponse { header: Some(etcd::ResponseHeader { revision }), succeeded: true })
    }
}
