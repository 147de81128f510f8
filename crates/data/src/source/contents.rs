//! Knowing each of a table's files by a digest of its bytes, without reading again one that cannot have changed.

use std::{
    collections::BTreeMap,
    thread,
    time::{Duration, SystemTime},
};

use charter::Digest;
use rayon::prelude::*;

use super::{Entry, Source, first_error, hashing::cut};
use crate::DataError;

/// Raised when the same bytes give other dates or other rows, so that no earlier check or join is taken for today's.
const RULES: u8 = 3;
const PIECE_BYTES: u64 = 1 << 20;
/// Longer than a tick of the clock by which a file system stamps its files.
const TICK: Duration = Duration::from_millis(25);

/// The digests of files' bytes, by those of their stamps. It has only stamps that their storage vouches for.
pub(super) type Stamps = BTreeMap<Digest, Digest>;

impl Source {
    /// For each file that may have rows, a digest of its bytes, its name, which may hold its date, and how it is read.
    /// Also gives what the next call should have as `known`.
    pub(super) fn contents(
        &self,
        known: &Stamps,
        carry_on: &(dyn Fn() -> Result<(), DataError> + Sync),
    ) -> Result<(BTreeMap<usize, Digest>, Stamps), DataError> {
        let stamp = |file: usize| {
            let Entry { name, len, written, stamp } = &self.files[file];
            Digest::of_json(&(name, len, written.duration_since(SystemTime::UNIX_EPOCH).ok(), stamp, RULES))
        };
        if !self.is_remote() && self.filled().any(|file| !known.contains_key(&stamp(file))) {
            // A second write within the first one's tick leaves the stamp as it was listed, so all else must come after.
            thread::sleep(TICK);
        }
        let sure_stamp = |file| self.storage.vouches_for(&self.files[file]).then(|| stamp(file));
        let files = Vec::from_iter(self.filled().map(|file| (file, sure_stamp(file))));
        let digest = |&(file, stamp): &(usize, Option<Digest>)| {
            let entry = &self.files[file];
            match stamp.and_then(|stamp| known.get(&stamp)) {
                Some(&digest) => Ok(digest),
                // An object's stamp is the store's own digest of it, and no other bytes are read under that.
                None if self.is_remote() && stamp.is_some() => {
                    Ok(Digest::of_json(&(entry.len, &entry.stamp)))
                }
                None => {
                    let hash = |piece| {
                        carry_on()?;
                        let bytes = self.storage.read(entry, piece).map_err(|it| self.error_in(file, it))?;
                        Ok(Digest::of(&bytes))
                    };
                    let pieces = Vec::from_iter(cut(0..entry.len, PIECE_BYTES)).into_par_iter();
                    first_error(pieces.map(hash)).map(|digests| Digest::of_json(&digests))
                }
            }
        };
        let digests = first_error::<_, DataError>(files.par_iter().map(digest))?;
        let (mut contents, mut stamps, reading) =
            (BTreeMap::new(), Stamps::new(), (self.description.reading(), RULES));
        for ((file, stamp), bytes) in files.into_iter().zip(digests) {
            contents.insert(file, Digest::of_json(&(reading, &self.files[file].name, bytes)));
            stamps.extend(stamp.map(|stamp| (stamp, bytes)));
        }
        Ok((contents, stamps))
    }
}
