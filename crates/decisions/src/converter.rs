//! From finished segments to chained Parquet files. Recovery after a crash is this same work.
//!
//! Each file names the digest of the one before it. Once a segment's file is safe, the segment is
//! renamed to `<stream>.<next sequence number>.<the file's digest>` and emptied. That one step marks it as
//! done and keeps the link for the next file, and it needs no free space. A crash before that step only
//! makes the same file again.
//!
//! Every copy would make the same files, so only the one in seat 0 does. The others fetch each from the store, which
//! shows that it arrived intact, and keep it in case the store loses it. They convert only what does not arrive.
//!
//! A node that holds 2 GiB which it has yet to convert takes no more until it has caught up. So one that is behind
//! converts everything itself: the store must not set its pace.

use std::{
    collections::BTreeMap,
    fs::{self, TryLockError},
    io::Read,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use charter::Digest;
use cluster::blocking;
use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::time::{Instant, timeout};

use crate::{
    closing::{Closing, Standing},
    disk::Disk,
    file::{self, File},
    id_index::Indexer,
    outbox::Outbox,
    segment::{self, Contents, EXTENSION, End, HEADER_BYTES, Identity},
    stream::Stream,
};

/// How often a folder is looked at when its writer has finished nothing.
pub const RESCAN: Duration = Duration::from_secs(1);
/// A copy waits this long for each seat before its own to send a file, while the gateway is there.
const TURN: Duration = Duration::from_secs(3);
/// A store that takes longer to list a stream, or to give a file, is taken to lack it.
const LIST_TIMEOUT: Duration = Duration::from_secs(1);
const FETCH_TIMEOUT: Duration = Duration::from_secs(5);
/// A copy with more of one stream's segments than this is behind. Waiting for its turn leaves it with about half as many.
const MAX_WAITING_SEGMENTS: usize = 8;

pub struct Converter {
    pub outbox: Outbox,
    disk: Disk,
    /// Has one thread. The allocator gives each thread memory of its own, so a conversion on another thread would
    /// not reuse the last one's. Touching fresh memory can stall the answers for tens of milliseconds.
    pool: Arc<ThreadPool>,
    indexer: Arc<Mutex<Indexer>>,
    /// The streams whose next file is expected from another copy, and since when.
    awaited: Mutex<BTreeMap<Stream, Instant>>,
}

/// What is known of one stream during one look at its folder.
struct Round {
    is_patient: bool,
    is_behind: bool,
    waiting_since: Instant,
    /// The stream's files in the store, once they have been needed.
    stored: Option<Vec<String>>,
}

/// A segment or a link.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
struct Listed {
    stream: Stream,
    first: u64,
    /// A link has the digest of the file that ends before `first`.
    link: Option<Digest>,
    path: PathBuf,
}

struct Converted {
    /// To be posted in this order.
    files: Vec<File>,
    /// The link for the stream's next segment, if there is one: its first sequence number, and the last file's digest.
    link: Option<(u64, Digest)>,
    damaged: bool,
}

enum Outcome {
    Done,
    BeingWritten,
    Awaited,
}

impl Converter {
    pub fn new(outbox: Outbox, disk: Disk) -> Result<Self> {
        let pool = ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "log-converter".into()).build()?;
        Ok(Self { outbox, disk, pool: pool.into(), indexer: Arc::default(), awaited: Mutex::default() })
    }

    /// Unless it `is_patient`, it waits for no other copy. A segment that cannot be converted holds up only the rest
    /// of its own stream.
    pub async fn convert_finished(&self, folder: &Path, is_patient: bool) {
        let folder = folder.to_owned();
        let listed = blocking(move || list(&folder)).await.unwrap_or_default();
        let segments: Vec<_> = listed.into_iter().filter(|listed| listed.link.is_none()).collect();
        for segments in segments.chunk_by(|a, b| a.stream == b.stream) {
            let stream = &segments[0].stream;
            let waiting_since = self.awaited.lock().remove(stream).unwrap_or_else(Instant::now);
            let is_behind = segments.len() > MAX_WAITING_SEGMENTS;
            let mut round = Round { is_patient, is_behind, waiting_since, stored: None };
            for (at, segment) in segments.iter().enumerate() {
                match self.retire(segment, segments.get(at + 1).map(|next| next.first), &mut round).await {
                    Ok(Outcome::Done) => continue,
                    Ok(Outcome::BeingWritten) => {}
                    Ok(Outcome::Awaited) => {
                        _ = self.awaited.lock().insert(stream.clone(), round.waiting_since)
                    }
                    Err(error) => tracing::error!("cannot convert {}: {error:#}", segment.path.display()),
                }
                break;
            }
        }
    }

    /// `next` is where the stream's next segment begins, if one has been seen.
    async fn retire(&self, segment: &Listed, next: Option<u64>, round: &mut Round) -> Result<Outcome> {
        let own = segment.clone();
        let Some((seat, end)) = blocking(move || glance(&own, next)).await? else {
            return Ok(Outcome::BeingWritten);
        };
        let mut fetched = None;
        let disk = self.disk.clone();
        if let Some(end) = end.filter(|&end| end > segment.first && !round.is_behind)
            && !blocking(move || disk.is_crowded()).await
        {
            fetched = self.fetch(segment, end, round).await;
            if fetched.is_some() {
                round.waiting_since = Instant::now();
            } else if round.is_patient && round.waiting_since.elapsed() < TURN * seat {
                return Ok(Outcome::Awaited);
            }
        }
        let (own, pool, indexer) = (segment.clone(), self.pool.clone(), self.indexer.clone());
        let Converted { files, link, damaged } = match next.zip(fetched) {
            link @ Some(_) => Converted { files: Vec::new(), link, damaged: false },
            None => blocking(move || pool.install(|| convert(&own, fetched, &mut indexer.lock()))).await?,
        };
        for file in files {
            self.outbox.post(file).await;
        }
        if damaged {
            tracing::error!("{} is damaged, so the decision log may have a gap", segment.path.display());
            self.outbox.counts.damaged.inc();
        }
        let own = segment.clone();
        blocking(move || replace_with_link(&own, link)).await.map(|()| Outcome::Done)
    }

    /// Keeps the store's file for the segment, if it has one that is intact and signed, and returns its digest.
    async fn fetch(
        &self,
        Listed { stream, first, .. }: &Listed,
        end: u64,
        round: &mut Round,
    ) -> Option<Digest> {
        let store = &self.outbox.store;
        // After a failure the listing stays empty, so that a silent store costs a round only one wait.
        let names = match round.stored.replace(Vec::new()) {
            Some(names) => names,
            None => timeout(LIST_TIMEOUT, store.list(&file::stream_folder(stream))).await.ok()?.ok()?,
        };
        let mut found = None;
        if let Some(name) = names.iter().find(|name| file::numbers(name) == Some(*first..end)).cloned() {
            let bytes = timeout(FETCH_TIMEOUT, store.get(&name)).await.ok()?.ok()?;
            found = blocking(move || File::checked(&name, bytes?).filter(|file| !file.is_forged())).await;
        }
        round.stored = Some(names);
        let digest = found.as_ref()?.digest;
        self.outbox.sent.add(found?).await.ok().map(|()| digest)
    }
}

/// A segment's seat, and unless that is the first, the sequence number after its last decision. `None` while it is
/// still being written.
fn glance(segment: &Listed, next: Option<u64>) -> Result<Option<(u32, Option<u64>)>> {
    let mut file = fs::File::open(&segment.path)?;
    match file.try_lock_shared() {
        Err(TryLockError::WouldBlock) => return Ok(None),
        locked => locked?,
    }
    let (identity, mut bytes) = (Identity::of(&file.metadata()?), Vec::new());
    (&file).take(2 * HEADER_BYTES as u64).read_to_end(&mut bytes)?;
    let seat = match Contents::read(&bytes, identity).standing {
        Standing::Confirmed(seat) if seat.number > 0 => seat.number,
        _ => return Ok(Some((0, None))),
    };
    if next.is_none() {
        file.read_to_end(&mut bytes)?;
    }
    Ok(Some((seat, next.or_else(|| Some(segment.first + Contents::read(&bytes, identity).rows())))))
}

/// Makes no file of decisions if that has been `fetched`.
fn convert(
    Listed { stream, first, path, .. }: &Listed,
    fetched: Option<Digest>,
    indexer: &mut Indexer,
) -> Result<Converted> {
    let (bytes, identity) = (fs::read(path)?, Identity::of(&fs::metadata(path)?));
    let contents = Contents::read(&bytes, identity);
    segment::settle_successor(&path.with_file_name(""), stream, *first, &contents)?;
    let (links, segments): (Vec<_>, Vec<_>) = beside(path, stream)?.partition(|it| it.link.is_some());
    let previous = links.iter().find(|link| link.first == *first).and_then(|link| link.link);
    let goes_on = segments.iter().any(|other| other.first > *first);

    let (mut files, mut last, next) = (Vec::new(), fetched.or(previous), first + contents.rows());
    if next > *first && fetched.is_none() {
        let file = File::of_decisions(stream, *first, previous, &contents)?;
        last = Some(file.digest);
        files.push(file);
    }
    files.extend(indexer.add(stream, *first, &contents, goes_on)?);
    if let Some(closing) = Closing::of(contents.standing, contents.end, next, last).filter(|_| !goes_on) {
        files.push(File::of_closing(stream, closing, &contents));
    }
    let damaged = contents.end == End::Damaged;
    if damaged {
        files.push(File::of_damaged_segment(stream, segment::without_header(&bytes)));
    }
    Ok(Converted { files, link: last.filter(|_| goes_on).map(|last| (next, last)), damaged })
}

fn replace_with_link(Listed { stream, path, .. }: &Listed, link: Option<(u64, Digest)>) -> Result<()> {
    let link = link.map(|(next, last)| path.with_file_name(format!("{stream}.{next:012}.{last}")));
    // Until the next segment's name is safe, a restart could find that only through this one.
    cluster::durable::sync_name(path)?;
    match &link {
        Some(link) => fs::rename(path, link)?,
        None => {
            segment::remove_used(&path.with_file_name(""), stream);
            fs::remove_file(path)?;
        }
    }
    // The segment's bytes and its old link may go only once it cannot come back under its old name.
    cluster::durable::sync_name(path)?;
    link.iter().try_for_each(|link| segment::empty(link, stream))?;
    let mut old_links =
        beside(path, stream)?.filter(|it| it.link.is_some() && Some(&it.path) != link.as_ref());
    Ok(old_links.try_for_each(|old| fs::remove_file(old.path))?)
}

/// The stream's segments and links in the same folder as this one.
fn beside(path: &Path, stream: &Stream) -> Result<impl Iterator<Item = Listed>> {
    Ok(list(&path.with_file_name(""))?.into_iter().filter(move |it| it.stream == *stream))
}

/// In order of stream, and then of sequence number.
fn list(folder: &Path) -> Result<Vec<Listed>> {
    let parse = |path: PathBuf| {
        let mut parts = path.file_name()?.to_str()?.split('.');
        let (stream, first) = (parts.next()?.parse().ok()?, parts.next()?.parse().ok()?);
        let link = match parts.next()? {
            EXTENSION => None,
            digest => Some(digest.parse().ok()?),
        };
        Some(Listed { stream, first, link, path })
    };
    let mut listed = Vec::new();
    for entry in fs::read_dir(folder)? {
        listed.extend(parse(entry?.path()));
    }
    listed.sort_unstable();
    Ok(listed)
}
