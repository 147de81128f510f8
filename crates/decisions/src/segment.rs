//! A segment holds the last few seconds of a stream on a gateway's or a mirror's disk, as `<stream>.<first>.msgpack`.
//!
//! It is a sequence of MessagePack values, each a pair of a CRC-32 and the bytes that it covers. Those
//! bytes are MessagePack too: an [`Entry`], followed by its decisions if it is a group. Zeros come after
//! the last value. A writer holds a lock on its segment, so an unlocked one is finished.
//!
//! Each segment's successor is made ahead of time, as `.draft.<stream>.<first>` with that segment's `<first>`. It
//! counts from the moment that the segment's mark of [continuing](End::Continued) is on the disk, named or not.
//!
//! A busy stream's converted segment is kept as `.draft.<stream>.used`, and zeroed to become a successor. A disk that
//! is told of freed blocks can take 20 ms over a segment's, and every sync waits behind that.

use std::{
    ffi::OsStr,
    fs::{self, File, Metadata},
    io,
    os::unix::fs::{MetadataExt, OpenOptionsExt},
    path::{Path, PathBuf},
    time::SystemTime,
};

use charter::Secret;
use cluster::identity::Endorsement;
use serde::{Deserialize, Serialize};

use crate::{
    appender::{self, Appender},
    closing::{FormerSeat, Standing},
    stream::{Origin, Stream},
};

pub const EXTENSION: &str = "msgpack";
/// Where a segment is written until it has its header and its lock.
const DRAFT: &str = ".draft";
/// A smaller file is freed too quickly to delay a sync.
const LEAST_REUSED_BYTES: u64 = 1 << 20;
/// No header is longer.
pub const HEADER_BYTES: usize = 8 << 10;

#[derive(Serialize, Deserialize)]
enum Entry {
    /// The secret signs the stream's files. Release 1.0 wrote none.
    Header(
        Origin,
        Identity,
        #[serde(default)] Option<Secret>,
        #[serde(default, skip_serializing_if = "Option::is_none")] Option<FormerSeat>,
    ),
    Group {
        unix_us: i64,
        rows: u32,
    },
    /// The stream goes on in another segment, which was on the disk before this was written.
    Continued,
    Closed,
    /// Until release 5, this replaced the header's.
    Seat(Option<FormerSeat>),
    /// Since release 5, one follows the header, and a later one replaces it.
    Standing(Standing),
    /// The gateway's, on the stream's name.
    Endorsement(Endorsement),
}

/// What each of a copy's segments begins with.
#[derive(Clone)]
pub struct Header {
    pub stream: Stream,
    pub origin: Origin,
    pub secret: Secret,
    pub endorsement: Option<Endorsement>,
    pub standing: Standing,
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
    /// See [`Self::continue_in`].
    due_path: Option<PathBuf>,
    appender: Appender,
    identity: Identity,
    /// Kept between entries for the sake of its memory.
    entry: Vec<u8>,
}

impl Segment {
    /// No reader finds it until it is [named](Self::name).
    pub fn draft(folder: &Path, header: &Header) -> io::Result<Self> {
        let (path, file) = (folder.join(DRAFT), open_locked(&folder.join(DRAFT))?);
        file.set_len(0)?;
        Self::over(path, file, header)
    }

    /// Makes the successor of the segment that begins at `first`. It would survive a loss of power, and has about this
    /// many `zeros` unless it `is_needed` before they are written.
    pub fn successor(
        folder: &Path,
        header: &Header,
        first: u64,
        zeros: u64,
        is_needed: impl Fn() -> bool,
    ) -> io::Result<Self> {
        let path = successor_path(folder, &header.stream, first);
        fs::remove_file(&path).ok();
        fs::rename(used_path(folder, &header.stream), &path).ok();
        let mut segment = Self::over(path.clone(), open_locked(&path)?, header)?;
        segment.sync()?;
        cluster::durable::sync_names(folder)?;
        segment.appender.prepare(zeros, is_needed).map(|()| segment)
    }

    fn over(path: PathBuf, file: File, header: &Header) -> io::Result<Self> {
        let identity = Identity::of(&file.metadata()?);
        let mut segment =
            Self { path, due_path: None, appender: Appender::new(file)?, identity, entry: Vec::new() };
        segment
            .add(&Entry::Header(header.origin.clone(), identity, Some(header.secret.clone()), None), &[])?;
        segment.add_standing(header.standing)?;
        if let Some(endorsement) = header.endorsement.clone() {
            segment.add(&Entry::Endorsement(endorsement), &[])?;
        }
        Ok(segment)
    }

    /// The name would not survive a loss of power until the folder has been synced.
    pub fn name(&mut self, stream: &Stream, first: u64) -> io::Result<()> {
        self.due_path = Some(self.path.with_file_name(name(stream, first)));
        self.take_due_name()
    }

    /// Ends this segment. Once that has been synced, and before this one is dropped, the successor must
    /// [take its name](Self::take_due_name).
    pub fn continue_in(&mut self, successor: &mut Self, stream: &Stream, next: u64) -> io::Result<()> {
        successor.due_path = Some(self.path.with_file_name(name(stream, next)));
        self.add(&Entry::Continued, &[])
    }

    pub fn take_due_name(&mut self) -> io::Result<()> {
        if let Some(path) = self.due_path.take() {
            fs::rename(&self.path, &path)?;
            self.path = path;
        }
        Ok(())
    }

    /// Deletes a successor that was never needed.
    pub fn discard(self) {
        fs::remove_file(&self.path).ok();
    }

    /// The decisions are already encoded.
    pub fn add_group(&mut self, unix_us: i64, rows: u32, decisions: &[u8]) -> io::Result<()> {
        self.add(&Entry::Group { unix_us, rows }, decisions)
    }

    pub fn add_standing(&mut self, standing: Standing) -> io::Result<()> {
        self.add(&Entry::Standing(standing), &[])
    }

    pub fn add_closed(&mut self) -> io::Result<()> {
        self.add(&Entry::Closed, &[])
    }

    /// See [`Appender::zeros_for_another`].
    pub fn zeros_for_another(&self, room: u64) -> u64 {
        self.appender.zeros_for_another(room)
    }

    pub fn is_dirty(&self) -> bool {
        self.appender.is_dirty()
    }

    /// Writes all that has been added, so that it would survive a loss of power.
    pub fn sync(&mut self) -> io::Result<()> {
        self.appender.sync()
    }

    /// Writes to a deleted file succeed, so success alone does not show that a restart would find them.
    pub fn check_in_place(&self) -> io::Result<()> {
        match inode_and_size(&self.path) {
            Ok(found) if found == (self.identity.inode, self.appender.size()) => Ok(()),
            _ => Err(io::Error::other(format!("{} was deleted, replaced or cut short", self.path.display()))),
        }
    }

    fn add(&mut self, entry: &Entry, rest: &[u8]) -> io::Result<()> {
        self.entry.clear();
        rmp_serde::encode::write(&mut self.entry, entry).map_err(io::Error::other)?;
        let (length, mut checksum) = (self.entry.len(), crc32fast::Hasher::new());
        [&self.entry[..], rest].iter().for_each(|part| checksum.update(part));
        rmp::encode::write_array_len(&mut self.entry, 2)?;
        rmp::encode::write_uint(&mut self.entry, checksum.finalize().into())?;
        rmp::encode::write_bin_len(&mut self.entry, (length + rest.len()) as u32)?;
        let (entry, frame) = self.entry.split_at(length);
        [frame, entry, rest].iter().for_each(|part| self.appender.add(part));
        Ok(())
    }
}

fn open_locked(path: &Path) -> io::Result<File> {
    let file = File::options().write(true).create(true).truncate(false).mode(0o600).open(path)?;
    file.try_lock()?;
    Ok(file)
}

fn name(stream: &Stream, first: u64) -> String {
    format!("{stream}.{first:012}.{EXTENSION}")
}

pub fn is_a_draft(name: &OsStr) -> bool {
    name.as_encoded_bytes().starts_with(DRAFT.as_bytes())
}

fn successor_path(folder: &Path, stream: &Stream, first: u64) -> PathBuf {
    folder.join(format!("{DRAFT}.{stream}.{first:012}"))
}

fn used_path(folder: &Path, stream: &Stream) -> PathBuf {
    folder.join(format!("{DRAFT}.{stream}.used"))
}

/// Leaves an empty file in place of a converted segment, which a successor may then be made of. It needs no free space.
pub fn empty(converted: &Path, stream: &Stream) -> io::Result<()> {
    let (folder, found) = (converted.with_file_name(""), fs::metadata(converted)?);
    let room = crate::disk::room(&folder).map_or(0, |(free, _)| free);
    // Reuse no file that a backup has linked to. Under that name, later decisions would pass for this segment's.
    if found.nlink() == 1 && (LEAST_REUSED_BYTES..=appender::most_zeros(room)).contains(&found.len()) {
        // No writer may find the file while it still has its other name, or emptying that would destroy decisions.
        let aside = aside_path(&folder, stream);
        // A disk without a journal could lose the name along with a file that it had never been given.
        let stand_in = File::create(&aside).and_then(|file| file.sync_all());
        if stand_in.and_then(|()| exchange(&aside, converted)).is_ok() {
            return fs::rename(aside, used_path(&folder, stream));
        }
    }
    File::create(converted).map(drop)
}

/// Deletes the used segment that was kept for reuse, once its stream has ended.
pub fn remove_used(folder: &Path, stream: &Stream) {
    for path in [aside_path(folder, stream), used_path(folder, stream)] {
        fs::remove_file(path).ok();
    }
}

fn aside_path(folder: &Path, stream: &Stream) -> PathBuf {
    folder.join(format!("{DRAFT}.{stream}.aside"))
}

fn exchange(one: &Path, other: &Path) -> io::Result<()> {
    use rustix::fs::{CWD, RenameFlags, renameat_with};
    Ok(renameat_with(CWD, one, CWD, other, RenameFlags::EXCHANGE)?)
}

/// Deals with any successor that a finished segment's writer left unnamed. Unless the segment was continued in it, no
/// answer has rested on what it holds.
pub fn settle_successor(folder: &Path, stream: &Stream, first: u64, contents: &Contents) -> io::Result<()> {
    let path = successor_path(folder, stream, first);
    if !fs::exists(&path)? {
        return Ok(());
    }
    match contents.end {
        End::Continued => fs::rename(path, folder.join(name(stream, first + contents.rows()))),
        _ => fs::remove_file(path),
    }
}

/// Asks for no times. Once it has been asked, Linux dates a file's next write exactly, which a sync may have to write.
fn inode_and_size(path: &Path) -> io::Result<(u64, u64)> {
    #[cfg(target_os = "linux")]
    {
        use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
        if let Ok(found) = statx(CWD, path, AtFlags::empty(), StatxFlags::INO | StatxFlags::SIZE) {
            return Ok((found.stx_ino, found.stx_size));
        }
    }
    fs::metadata(path).map(|found| (found.ino(), found.len()))
}

impl Drop for Segment {
    /// Closing is not enough. A child process that another thread is starting shares the lock until it runs its program.
    fn drop(&mut self) {
        self.appender.file.unlock().ok();
    }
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
    pub endorsement: Option<Endorsement>,
    pub standing: Standing,
    pub groups: Vec<Group<'a>>,
    pub end: End,
}

pub struct Group<'a> {
    pub unix_us: i64,
    pub rows: u32,
    pub decisions: &'a [u8],
}

#[derive(Clone, Copy, Debug, PartialEq)]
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
            endorsement: None,
            standing: Standing::Former(None),
            groups: Vec::new(),
            end: End::Damaged,
        };
        let Some((Entry::Header(origin, written, secret, seat), _)) = take_entry(&mut bytes) else {
            return contents;
        };
        (contents.origin, contents.secret, contents.standing) = (origin, secret, Standing::Former(seat));
        contents.end = loop {
            match take_entry(&mut bytes) {
                Some((Entry::Group { unix_us, rows }, decisions)) => {
                    contents.groups.push(Group { unix_us, rows, decisions });
                }
                Some((Entry::Seat(seat), _)) => contents.standing = Standing::Former(seat),
                Some((Entry::Standing(standing), _)) => contents.standing = standing,
                Some((Entry::Endorsement(endorsement), _)) => contents.endorsement = Some(endorsement),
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
        let mut bytes =
            rmp_serde::to_vec(&(crc32fast::hash(&payload), serde_bytes::Bytes::new(&payload))).unwrap();
        bytes.push(0);
        let contents = Contents::read(&bytes, identity);
        assert!(contents.end == End::Interrupted && contents.secret.is_some());
        assert_eq!(contents.standing, Standing::Former(None));
    }

    fn header() -> Header {
        let origin = Origin { gateway: "gateway".into(), members: Vec::new() };
        let (stream, secret) = Stream::new(&origin.gateway, chrono::Utc::now()).unwrap();
        Header { stream, origin, secret, endorsement: None, standing: Standing::Begun }
    }

    #[test]
    fn a_successor_that_is_made_of_a_used_segment_has_none_of_its_decisions_however_soon_it_is_needed() {
        let used_bytes = 2 * LEAST_REUSED_BYTES;
        for (zeros, pieces_until_needed) in
            [(0, 99), (used_bytes, 0), (used_bytes, 3), (used_bytes, 99), (2 * used_bytes, 99)]
        {
            let (folder, header) = (tempfile::tempdir().unwrap(), header());
            let mut used = Segment::draft(folder.path(), &header).unwrap();
            (0..used_bytes / 1024).for_each(|_| used.add_group(0, 1, &[1; 1024]).unwrap());
            used.sync().unwrap();
            let (path, inode) = (used.path.clone(), used.identity.inode);
            drop(used);
            empty(&path, &header.stream).unwrap();
            assert!(fs::read(path).unwrap().is_empty());

            let asked = std::cell::Cell::new(0);
            let is_needed = || asked.replace(asked.get() + 1) >= pieces_until_needed;
            let mut successor = Segment::successor(folder.path(), &header, 0, zeros, is_needed).unwrap();
            successor.add_group(0, 7, &[2; 100]).and_then(|()| successor.sync()).unwrap();
            successor.check_in_place().unwrap();
            let bytes = fs::read(&successor.path).unwrap();
            let contents = Contents::read(&bytes, successor.identity);
            assert_eq!((contents.rows(), contents.end), (7, End::Interrupted));
            assert_eq!(successor.identity.inode, inode);
        }
    }

    #[test]
    fn a_segment_that_has_another_name_never_gets_later_decisions() {
        let (folder, header) = (tempfile::tempdir().unwrap(), header());
        let [converted, backup] = ["converted", "backup"].map(|name| folder.path().join(name));
        fs::write(&converted, vec![1; LEAST_REUSED_BYTES as usize]).unwrap();
        fs::hard_link(&converted, &backup).unwrap();
        empty(&converted, &header.stream).unwrap();
        let mut successor = Segment::successor(folder.path(), &header, 0, 0, || true).unwrap();
        successor.add_group(0, 7, &[2; 100]).and_then(|()| successor.sync()).unwrap();
        assert_eq!(Contents::read(&fs::read(backup).unwrap(), successor.identity).rows(), 0);
    }

    #[test]
    fn a_segment_is_finished_even_if_a_child_process_has_a_copy_of_its_descriptor() {
        let folder = tempfile::tempdir().unwrap();
        let segment = Segment::draft(folder.path(), &header()).unwrap();
        let (reader, _copy) =
            (File::open(&segment.path).unwrap(), segment.appender.file.try_clone().unwrap());
        reader.try_lock_shared().unwrap_err();
        drop(segment);
        reader.try_lock_shared().unwrap();
    }
}
