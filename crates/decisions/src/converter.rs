//! From finished segments to chained Parquet files. Recovery after a crash is this same work.
//!
//! Each file names the digest of the one before it. Once a segment's file is safe, the segment is
//! renamed to `<stream>.<next sequence number>.<the file's digest>` and emptied. That one step marks it as
//! done and keeps the link for the next file, and it needs no free space. A crash before that step only
//! makes the same file again.

use std::{
    fs::{self, TryLockError},
    io::Read,
    path::{Path, PathBuf},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use charter::Digest;
use cluster::blocking;
use rayon::{ThreadPool, ThreadPoolBuilder};

use crate::{
    file::{Closing, File},
    outbox::{Counts, Outbox},
    segment::{self, Contents, EXTENSION, End, Identity},
    stream::Stream,
};

/// How often a folder is looked at when its writer has finished nothing, in case converting failed.
pub const RESCAN: Duration = Duration::from_secs(1);

pub struct Converter<'a> {
    pub folder: &'a Path,
    pub outbox: &'a Outbox,
    pub counts: &'a Counts,
    /// Has one thread. The allocator gives each thread memory of its own, so a conversion on another thread would
    /// not reuse the last one's. Touching fresh memory can stall the answers for tens of milliseconds.
    pub pool: Arc<ThreadPool>,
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
    /// The link for the stream's next segment, if there is one.
    link: Option<PathBuf>,
    old_links: Vec<PathBuf>,
    damaged: bool,
}

pub fn pool() -> Result<Arc<ThreadPool>> {
    Ok(ThreadPoolBuilder::new().num_threads(1).thread_name(|_| "log-converter".into()).build()?.into())
}

impl Converter<'_> {
    /// A segment that cannot be converted holds up only the rest of its own stream.
    pub async fn convert_finished(&self) {
        let folder = self.folder.to_owned();
        let listed = blocking(move || list(&folder)).await.unwrap_or_default();
        let segments: Vec<_> = listed.into_iter().filter(|listed| listed.link.is_none()).collect();
        for stream in segments.chunk_by(|a, b| a.stream == b.stream) {
            for segment in stream {
                match self.convert_if_finished(segment.clone()).await {
                    Ok(true) => continue,
                    Ok(false) => {}
                    Err(error) => tracing::error!("cannot convert {}: {error:#}", segment.path.display()),
                }
                break;
            }
        }
    }

    async fn convert_if_finished(&self, segment: Listed) -> Result<bool> {
        let (folder, path) = (self.folder.to_owned(), segment.path.clone());
        let pool = self.pool.clone();
        let converted = blocking(move || pool.install(|| convert(&folder, &segment))).await?;
        let Some(converted) = converted else { return Ok(false) };
        let Converted { files, link, old_links, damaged } = converted;
        for file in files {
            self.outbox.post(file).await;
        }
        if damaged {
            tracing::error!("{} is damaged, so the decision log may have a gap", path.display());
            self.counts.damaged.inc();
        }
        blocking(move || {
            match &link {
                Some(link) => fs::rename(&path, link)?,
                None => fs::remove_file(&path)?,
            }
            // The segment's bytes and its old link may go only once it cannot come back under its old name.
            fs::File::open(path.with_file_name(""))?.sync_all()?;
            link.iter().try_for_each(|link| fs::File::create(link).map(drop))?;
            old_links.iter().filter(|&old| Some(old) != link.as_ref()).try_for_each(fs::remove_file)?;
            Ok(true)
        })
        .await
    }
}

/// `None` while the segment is still being written.
fn convert(folder: &Path, Listed { stream, first, path, .. }: &Listed) -> Result<Option<Converted>> {
    let (mut file, mut bytes) = (fs::File::open(path)?, Vec::new());
    match file.try_lock_shared() {
        Err(TryLockError::WouldBlock) => return Ok(None),
        locked => locked?,
    }
    file.read_to_end(&mut bytes)?;
    let contents = Contents::read(&bytes, Identity::of(&file.metadata()?));
    let (links, segments): (Vec<_>, Vec<_>) =
        list(folder)?.into_iter().filter(|it| it.stream == *stream).partition(|it| it.link.is_some());
    let previous = links.iter().find(|link| link.first == *first).and_then(|link| link.link);
    let goes_on = segments.iter().any(|other| other.first > *first);

    let (mut files, mut last, next) = (Vec::new(), previous, first + contents.rows());
    if next > *first {
        let file = File::of_decisions(stream, *first, previous, &contents)?;
        last = Some(file.digest);
        files.push(file);
    }
    match contents.end {
        End::Closed | End::Interrupted if !goes_on => {
            let recovered = contents.end == End::Interrupted;
            let seat = contents.seat.filter(|_| recovered);
            let closing = Closing { decisions: next, last, recovered, seat };
            files.push(File::of_closing(stream, closing, contents.secret.as_ref()));
        }
        End::Damaged => files.push(File::of_damaged_segment(stream, segment::without_header(&bytes))),
        _ => {}
    }
    Ok(Some(Converted {
        files,
        link: last.filter(|_| goes_on).map(|last| folder.join(format!("{stream}.{next:012}.{last}"))),
        old_links: links.into_iter().map(|link| link.path).collect(),
        damaged: contents.end == End::Damaged,
    }))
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
