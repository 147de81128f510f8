//! Checking the log's objects for a backup, which cannot tell from their names whether they are whole.

use bytes::Bytes;

use crate::{
    pack::Pack,
    shelf::{LOG, PACKS},
};

/// `None` unless the name is that of a batch or a pack.
pub fn is_intact(name: &str, bytes: &Bytes) -> Option<bool> {
    let (folder, leaf) = name.rsplit_once('/')?;
    // Release 4 kept another format in these folders, under names of other shapes.
    let is_ours = match (folder, &Vec::from_iter(leaf.split('-'))[..]) {
        (LOG, [_, stream, _]) => *stream != "summary",
        (PACKS, [_, digest]) => digest.parse::<charter::Digest>().is_ok(),
        _ => false,
    };
    is_ours.then(|| Pack::from_bytes(bytes).is_ok())
}
