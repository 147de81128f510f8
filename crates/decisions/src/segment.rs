//! A segment holds the last few seconds of a stream on a gateway's or a mirror's disk, as `<stream>.<first>.msgpack`.
//!
//! It is a sequence of MessagePack values, each a pair of a CRC-32 and the bytes that it covers. Those
//! bytes are MessagePack too: an [`Entry`], followed by its decisions if it is a group. Zeros come after
//! the last value. They are written well ahead, since syncing takes half as long when the file's size and
//! blocks stay the same. A writer holds a lock on its segment, so an unlocked one is finished.

use std::{
    fs::{self, File, Metadata},
    io::{self, Write},
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::SystemTime,
};

use charter::Secret;
use serde::{Deserialize, Serialize};
use serde_bytes::Bytes;

use crate::stream::{Origin, Seat, Stream};

pub const EXTENSION: &str = "msgpack";
/// Where a segment is written until it has its header and its lock.
const DRAFT: &str = ".draft";
/// No header is longer.
const HEADER_BYTES: usize = 8 << 10;
static ZEROS: [u8; 256 << 10] = [0; _];

#[derive(Serialize, Deserialize)]
enum Entry {
    /// The secret signs the stream's files. Release 1.0 wrote none. Only a mirror has a seat.
    Header(
        Origin,
        Identity,
        #[serde(default)] Option<Secret>,
        #[serde(default, skip_serializing_if = "Option::is_none")] Option<Seat>,
    ),
    Group {
        unix_us: i64,
        rows: u32,
    },
    /// The stream goes on in another segment, which was on the disk before this was written.
    Continued,
    Closed,
    /// Replaces the header's.
    Seat(Option<Seat>),
}

/// Tells a file from a copy of it, which may lack its last entries.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub struct Identity {
    inode: u64,
    created: Option<SystemTime>,
}

impl Identity {
    pub fn of(file: &Metadata) -> Self {
        Self { inode: file.ino(), created: file.created().ok() }
    }
}

pub struct Segment {
    path: PathBuf,
    file: File,
    identity: Identity,
    /// Where the entries end, and where the zeros after them end.
    length: u64,
    zeroed: u64,
    /// Kept between writes for the sake of their memory.
    payload: Vec<u8>,
    frame: Vec<u8>,
}

impl Segment {
    pub fn create(
        folder: &Path,
        stream: &Stream,
        first: u64,
        origin: &Origin,
        secret: &Secret,
        seat: Option<Seat>,
    ) -> io::Result<Self> {
        let (draft, path) = (folder.join(DRAFT), folder.join(format!("{stream}.{first:012}.{EXTENSION}")));
        let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(&draft)?;
        file.try_lock()?;
        file.set_len(0)?;
        let identity = Identity::of(&file.metadata()?);
        let (payload, frame) = Default::default();
        let mut segment = Self { path: draft, file, identity, length: 0, zeroed: 0, payload, frame };
        segment.append(&Entry::Header(origin.clone(), identity, Some(secret.clone()), seat))?;
        fs::rename(&segment.path, &path)?;
        File::open(folder)?.sync_all()?;
        segment.path = path;
        Ok(segment)
    }

    /// The decisions are already encoded. They would not survive a loss of power until [`Self::sync`].
    pub fn write_group<'a>(
        &mut self,
        unix_us: i64,
        rows: u32,
        decisions: impl IntoIterator<Item = &'a [u8]>,
    ) -> io::Result<()> {
        self.write(&Entry::Group { unix_us, rows }, decisions)
    }

    pub fn sync(&mut self) -> io::Result<()> {
        self.file.sync_data()?;
        self.check_in_place()
    }

    pub fn change_seat(&mut self, seat: Option<Seat>) -> io::Result<()> {
        self.append(&Entry::Seat(seat))
    }

    pub fn mark_continued(mut self) -> io::Result<()> {
        self.append(&Entry::Continued)
    }

    pub fn mark_closed(mut self) -> io::Result<()> {
        self.append(&Entry::Closed)
    }

    /// Writes to a deleted file succeed, so success alone does not show that a restart would find them.
    pub fn check_in_place(&self) -> io::Result<()> {
        match fs::metadata(&self.path) {
            Ok(found) if Identity::of(&found) == self.identity && found.len() == self.zeroed => Ok(()),
            _ => Err(io::Error::other(format!("{} was deleted, replaced or cut short", self.path.display()))),
        }
    }

    fn append(&mut self, entry: &Entry) -> io::Result<()> {
        self.write(entry, [])?;
        self.sync()
    }

    fn write<'a>(&mut self, entry: &Entry, rest: impl IntoIterator<Item = &'a [u8]>) -> io::Result<()> {
        self.payload.clear();
        rmp_serde::encode::write(&mut self.payload, entry).map_err(io::Error::other)?;
        rest.into_iter().try_for_each(|bytes| self.payload.write_all(bytes))?;
        self.frame.clear();
        let pair = (crc32fast::hash(&self.payload), Bytes::new(&self.payload));
        rmp_serde::encode::write(&mut self.frame, &pair).map_err(io::Error::other)?;

        // The zeros go first, so that a full disk leaves no entry half written.
        let end = self.length + self.frame.len() as u64;
        while self.zeroed <= end {
            self.file.write_all_at(&ZEROS, self.zeroed)?;
            self.zeroed += ZEROS.len() as u64;
        }
        self.file.write_all_at(&self.frame, self.length)?;
        self.length = end;
        Ok(())
    }
}

impl Drop for Segment {
    /// Closing is not enough. A child process that another thread is starting shares the lock until it runs its program.
    fn drop(&mut self) {
        self.file.unlock().ok();
    }
}

/// Makes a folder for segments that would survive a loss of power. The node's `data_dir` may be as new as it is.
pub fn make_folder(folder: &Path) -> io::Result<()> {
    fs::create_dir_all(folder)?;
    let folder = std::path::absolute(folder)?;
    let sync = |parent| File::open(parent).map_or(Ok(()), |parent| parent.sync_all());
    folder.ancestors().skip(1).take(3).try_for_each(sync)
}

/// Writes and syncs as much as a new segment would.
pub fn try_disk(folder: &Path) -> io::Result<()> {
    let draft = File::options().write(true).create_new(true).mode(0o600).open(folder.join(DRAFT))?;
    draft.write_all_at(&ZEROS, 0)?;
    draft.sync_data()
}

/// Nobody may be writing to it.
pub fn remove_folder_if_empty(folder: &Path) {
    fs::remove_file(folder.join(DRAFT)).ok();
    fs::remove_dir(folder).ok();
}

/// All that can be read of a finished segment.
pub struct Contents<'a> {
    pub origin: Origin,
    pub secret: Option<Secret>,
    /// It is there if this copy may lack answers that another mirror synced.
    pub seat: Option<Seat>,
    pub groups: Vec<Group<'a>>,
    pub end: End,
}

pub struct Group<'a> {
    pub unix_us: i64,
    pub rows: u32,
    pub decisions: &'a [u8],
}

#[derive(Clone, Copy, PartialEq)]
pub enum End {
    Continued,
    Closed,
    /// The writer crashed or failed. Everything that it synced is here.
    Interrupted,
    /// The writer had not finished, and this is a copy of its file. It may have written more afterwards.
    Copied,
    /// Something other than zeros follows the last whole entry.
    Damaged,
}

impl<'a> Contents<'a> {
    pub fn read(mut bytes: &'a [u8], found: Identity) -> Self {
        let mut contents = Self {
            origin: Origin::default(),
            secret: None,
            seat: None,
            groups: Vec::new(),
            end: End::Damaged,
        };
        let Some((Entry::Header(origin, written, secret, seat), _)) = take_entry(&mut bytes) else {
            return contents;
        };
        (contents.origin, contents.secret, contents.seat) = (origin, secret, seat);
        contents.end = loop {
            match take_entry(&mut bytes) {
                Some((Entry::Group { unix_us, rows }, decisions)) => {
                    contents.groups.push(Group { unix_us, rows, decisions });
                }
                Some((Entry::Seat(seat), _)) => contents.seat = seat,
                Some((Entry::Continued, _)) => break End::Continued,
                Some((Entry::Closed, _)) => break End::Closed,
                None if !bytes.is_empty() && bytes.iter().all(|&byte| byte == 0) => {
                    break if written == found { End::Interrupted } else { End::Copied };
                }
                _ => break End::Damaged,
            }
        };
        contents
    }

    pub fn rows(&self) -> u64 {
        self.groups.iter().map(|group| u64::from(group.rows)).sum()
    }
}

/// A damaged segment as it may go to the store: with zeros for its header, which holds the stream's secret.
pub fn without_header(bytes: &[u8]) -> Vec<u8> {
    let (mut rest, most) = (bytes, bytes.len().min(HEADER_BYTES));
    let end = match take_entry(&mut rest) {
        Some(_) => bytes.len() - rest.len(),
        None => (1..most).find(|&at| take_entry(&mut &bytes[at..]).is_some()).unwrap_or(most),
    };
    [&vec![0; end], &bytes[end..]].concat()
}

/// The next entry and the bytes that come with it, unless it is absent or damaged.
fn take_entry<'a>(bytes: &mut &'a [u8]) -> Option<(Entry, &'a [u8])> {
    let mut rest = *bytes;
    rmp::decode::read_array_len(&mut rest).ok()?;
    let checksum: u32 = rmp::decode::read_int(&mut rest).ok()?;
    let length = rmp::decode::read_bin_len(&mut rest).ok()?;
    let mut payload = rest.split_off(..length as usize).filter(|it| crc32fast::hash(it) == checksum)?;
    let entry = rmp_serde::from_read(&mut payload).ok()?;
    *bytes = rest;
    Some((entry, payload))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_header_from_before_seats_is_read() {
        #[derive(Serialize)]
        enum Earlier {
            Header(Origin, Identity, Option<Secret>),
        }
        let identity = Identity { inode: 1, created: None };
        let header = Earlier::Header(Origin::default(), identity, Some(Secret::new([7; _])));
        let payload = rmp_serde::to_vec(&header).unwrap();
        let mut bytes = rmp_serde::to_vec(&(crc32fast::hash(&payload), Bytes::new(&payload))).unwrap();
        bytes.push(0);
        let contents = Contents::read(&bytes, identity);
        assert!(contents.end == End::Interrupted && contents.secret.is_some() && contents.seat.is_none());
    }

    #[test]
    fn a_segment_is_finished_even_if_a_child_process_has_a_copy_of_its_descriptor() {
        let folder = tempfile::tempdir().unwrap();
        let origin = Origin { gateway: "gateway".into(), members: Vec::new() };
        let (stream, secret) = Stream::new(&origin.gateway, chrono::Utc::now()).unwrap();
        let segment = Segment::create(folder.path(), &stream, 0, &origin, &secret, None).unwrap();
        let (reader, _copy) = (File::open(&segment.path).unwrap(), segment.file.try_clone().unwrap());
        reader.try_lock_shared().unwrap_err();
        segment.mark_closed().unwrap();
        reader.try_lock_shared().unwrap();
    }
}
