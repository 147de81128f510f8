//! The embedded ledger's file. redb runs one group of writes at a time, and syncs it before anyone sees it.

use std::{fs, ops::Bound, path::Path};

use bytes::Bytes;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition};
use tempfile::NamedTempFile;

use super::{
    LedgerRevision,
    etcd::{self, request_op::Request as Change},
};

/// Each key's revision and value.
const ENTRIES: TableDefinition<&[u8], (i64, &[u8])> = TableDefinition::new("entries");
/// The newest revision, which outlives the key that it was given to.
const NEWEST: TableDefinition<(), i64> = TableDefinition::new("newest revision");
/// The [`super::life::Life`] that last stopped in good order, unless another has begun since.
const LAST_LIFE: TableDefinition<(), u64> = TableDefinition::new("last life");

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
        find(request, &self.0.begin_read()?.open_table(ENTRIES)?)
    }

    /// Answers all the requests as of one moment.
    pub fn read_together(&self, requests: &[etcd::RangeRequest]) -> Result<etcd::TxnResponse, redb::Error> {
        let entries = self.0.begin_read()?.open_table(ENTRIES)?;
        let answer = |request| find(request, &entries).map(|it| etcd::ResponseOp { range: Some(it) });
        let responses = requests.iter().map(answer).collect::<Result<_, _>>()?;
        Ok(etcd::TxnResponse { header: None, succeeded: true, responses })
    }

    pub fn write(&self, request: &etcd::TxnRequest) -> Result<etcd::TxnResponse, redb::Error> {
        Ok(self.write_all(std::slice::from_ref(request))?.remove(0))
    }

    /// Carries the writes out in turn, and syncs them together.
    pub fn write_all(&self, requests: &[etcd::TxnRequest]) -> Result<Vec<etcd::TxnResponse>, redb::Error> {
        let transaction = self.0.begin_write()?;
        let mut entries = transaction.open_table(ENTRIES)?;
        let mut newest = transaction.open_table(NEWEST)?;
        let mut revision = newest.get(())?.map_or(0, |found| found.value());
        let mut replies = Vec::new();
        for request in requests {
            if !all_hold(&request.compare, &entries)? {
                replies.push(etcd::TxnResponse::default());
                continue;
            }
            revision += 1;
            newest.insert((), revision)?;
            for change in request.success.iter().filter_map(|change| change.request.as_ref()) {
                match change {
                    Change::Put(put) => entries.insert(&put.key[..], (revision, &put.value[..]))?,
                    Change::DeleteRange(delete) => entries.remove(&delete.key[..])?,
                    Change::Range(_) => None,
                };
            }
            let header = Some(etcd::ResponseHeader { revision });
            replies.push(etcd::TxnResponse { header, succeeded: true, responses: Vec::new() });
        }
        drop((entries, newest));
        if replies.iter().any(|reply| reply.succeeded) {
            transaction.commit()?;
        }
        Ok(replies)
    }

    pub(super) fn replace_last_life(&self, life: Option<u64>) -> Result<Option<u64>, redb::Error> {
        let transaction = self.0.begin_write()?;
        let mut table = transaction.open_table(LAST_LIFE)?;
        let before = table.remove(())?.map(|found| found.value());
        if let Some(life) = life {
            table.insert((), life)?;
        }
        drop(table);
        if before != life {
            transaction.commit()?;
        }
        Ok(before)
    }
}

impl etcd::TxnRequest {
    /// The transaction's reads, if it has nothing else.
    pub fn only_reads(&self) -> Option<Vec<etcd::RangeRequest>> {
        let read = |it: &etcd::RequestOp| match &it.request {
            Some(Change::Range(range)) if self.compare.is_empty() => Some(range.clone()),
            _ => None,
        };
        self.success.iter().map(read).collect::<Option<Vec<_>>>().filter(|reads| !reads.is_empty())
    }
}

fn find(
    request: &etcd::RangeRequest,
    entries: &redb::ReadOnlyTable<&[u8], (i64, &[u8])>,
) -> Result<etcd::RangeResponse, redb::Error> {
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

fn all_hold(
    conditions: &[etcd::Compare],
    entries: &redb::Table<&[u8], (i64, &[u8])>,
) -> Result<bool, redb::Error> {
    for condition in conditions {
        let found = entries.get(&condition.key[..])?;
        let holds = match condition.target() {
            etcd::compare::Target::Value => found.is_some_and(|found| found.value().1 == condition.value()),
            _ => found.map_or(LedgerRevision::ABSENT.0, |found| found.value().0) == condition.mod_revision(),
        };
        if !holds {
            return Ok(false);
        }
    }
    Ok(true)
}
