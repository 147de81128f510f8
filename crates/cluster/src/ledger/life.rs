//! How the embedded ledger shows its clients that it was only restarted, and not restored.
//!
//! Each process draws a number. As it stops in good order it writes that to the ledger's file, and then to its own disk.
//! The next process takes the note off its disk before it serves anything. If the two agreed, the file is the very one
//! that its forerunner left, and no process has served it since. A backup of the file cannot bring the note back.

use std::{fs, io, path::Path};

use serde::{Deserialize, Serialize};
use tonic::{Response, metadata::MetadataValue};

use super::Records;
use crate::{files, wire};

const HEADER: &str = "tribunal-life-bin";
const NOTE: &str = "last-life";

/// One process of the embedded ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Life {
    pub number: u64,
    /// The life whose every write this one began with.
    pub continues: Option<u64>,
}

impl Life {
    pub fn begin(records: &Records, data_dir: &Path) -> Result<Self, redb::Error> {
        let note = data_dir.join(NOTE);
        let noted = fs::read_to_string(&note).ok().and_then(|it| it.parse().ok());
        let is_taken = fs::remove_file(&note).is_ok() && files::sync(data_dir).is_ok();
        let continues = records.replace_last_life(None)?.filter(|&it| is_taken && Some(it) == noted);
        Ok(Self { number: getrandom::u64().map_err(|error| io::Error::other(error.to_string()))?, continues })
    }

    /// Nothing may be written to the records after this.
    pub fn end(self, records: &Records, data_dir: &Path) -> Result<(), redb::Error> {
        records.replace_last_life(Some(self.number))?;
        Ok(fs::write(data_dir.join(NOTE), self.number.to_string())?)
    }

    pub fn sign<T>(self, mut reply: Response<T>) -> Response<T> {
        reply.metadata_mut().insert_bin(HEADER, MetadataValue::from_bytes(&wire::json(&self)));
        reply
    }

    /// etcd's replies have none.
    pub fn of<T>(reply: &Response<T>) -> Option<Self> {
        serde_json::from_slice(&reply.metadata().get_bin(HEADER)?.to_bytes().ok()?).ok()
    }
}
