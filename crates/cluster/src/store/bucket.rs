//! Named objects in an S3 bucket, which any of several servers can reach.

use std::{
    collections::{BTreeMap, HashSet},
    error::Error,
    ops::Range,
    sync::{Arc, OnceLock},
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, TryStreamExt, future::BoxFuture};
use http::{Method, Response};
use object_store::{
    GetOptions, GetResult, MultipartId, ObjectMeta, ObjectStore, ObjectStoreExt,
    aws::AmazonS3,
    list::{PaginatedListOptions, PaginatedListStore},
    multipart::{MultipartStore, PartId},
    path::Path as Key,
};
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use super::{
    Listed, StoreConfig,
    bulk::Bulk,
    calls::{Calls, Kind, Progress, Server},
    endpoint::Endpoint,
    failures::{Refusal, is_broken_off, unless_absent},
    garage::Garage,
    make::Make,
    replies,
};
use crate::{explain, net};

/// How long a server may stay silent before its attempt fails.
const SILENCE: Duration = Duration::from_secs(10);
/// An upload shows no progress, so it is allowed the time that it would take at this rate.
const SLOWEST_UPLOAD_BYTES_PER_S: u64 = 2 << 20;
/// S3 takes at most 5 GB in one put, so a larger object than this is sent in parts of this size.
const PART_BYTES: usize = 1 << 30;
/// An object is damaged once this many reads in a row, and some at every server, have found its name and not its bytes.
const FAILED_READS: usize = 6;
/// A read that took longer to fail may have been waiting for a busy server that has the bytes.
const PROMPT_FAILURE: Duration = Duration::from_secs(2);
/// For this long, a call that every server failed goes round again. SeaweedFS takes no writes for
/// about 20 s after it loses its leading master.
pub const PERSISTENCE: Duration = Duration::from_secs(45);
/// About how many bytes an object takes in a listing.
const LISTED_BYTES: usize = 300;
/// Begins the name of an object that is put only to make its folder, and is then deleted.
const FOLDER_MAKER: &str = "folder-maker-";

pub type Failure = Box<dyn Error + Send + Sync>;

/// Garage has an object's name, and could not get its bytes from any server that it reaches.
#[derive(Debug, thiserror::Error)]
#[error("{UNREADABLE}")]
struct Unreadable;

/// A table's name, or that of one of its parts, is both an object's and a folder's.
#[derive(Debug, thiserror::Error)]
#[error("one name is both an object and a folder")]
pub struct Ambiguous;

/// The words by which a put is known to have failed because what it stored could not be read back.
pub const UNREADABLE: &str = "Garage cannot give back the bytes that it took, as when its disks are full";

pub struct Bucket {
    calls: Calls<Endpoint>,
    prefix: Key,
    make: OnceLock<Make>,
    garage: Garage,
    bulk: Arc<Bulk>,
}

/// Whether a put that is slow may be sent again at once.
pub enum Haste {
    /// It is patient, and a large one also [gives way](super::bulk).
    Bulk,
    Patient,
    Prompt,
    /// The parts have been sent already, so the first attempt need only complete this upload.
    SentAhead(Upload),
}

/// A multipart upload that has all its parts. No read or listing shows it until it is completed. If it never is, it
/// is [removed later](super::unfinished).
pub struct Upload(MultipartId, Vec<PartId>);

impl Bucket {
    /// `location` is `bucket` or `bucket/prefix`. A call that fails is retried for as long as `persistence`.
    pub fn open(location: &str, config: &StoreConfig, persistence: Duration) -> Result<Self, Failure> {
        let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
        // Giving up early on a busy server is only of use to a caller that will try again.
        let connect_timeout = if persistence.is_zero() { SILENCE } else { net::CONNECT_TIMEOUT };
        let prefix = Key::parse(prefix)?;
        let servers = Endpoint::all(bucket, &prefix, config, connect_timeout)?;
        let calls = Calls::new(servers, persistence).ok_or("there is no endpoint")?;
        let garage = Garage::new(config.garage_version.as_deref())?;
        Ok(Self { calls, prefix, make: OnceLock::new(), garage, bulk: Arc::default() })
    }

    /// Stores an object. If the call is dropped it sends nothing more, though what it has sent may still land.
    pub async fn put(&self, name: &str, bytes: Bytes, haste: Haste) -> Result<(), Failure> {
        let (key, bytes) = (&self.key(name), &bytes);
        let kind = if matches!(haste, Haste::Bulk | Haste::Patient) { Kind::Write } else { Kind::PromptPut };
        let ahead = &Mutex::new(if let Haste::SentAhead(upload) = haste { Some(upload) } else { None });
        let make = self.calls.ask(name, kind, |server, progress| async move {
            let (make, client) = (self.make(server).await?, &server.client);
            if make.may_be_garage() && self.garage.endangers(bytes.len()) {
                let ahead = ahead.lock().take();
                let upload = match ahead {
                    Some(upload) => upload,
                    None => Upload::of(client, key, bytes, &progress).await?,
                };
                upload.end(client, key, bytes, &progress).await?;
                // Read it back. Another put or a deletion may have followed, so any outcome will do but an unreadable
                // object.
                self.read(server, key, None, &progress).await?;
            } else if bytes.len() > PART_BYTES {
                Upload::of(client, key, bytes, &progress).await?.end(client, key, bytes, &progress).await?;
            } else {
                progress.step(bytes.len());
                timeout(patience_with(bytes), client.put(key, bytes.clone().into())).await??;
            }
            Ok(make)
        });
        // Only SeaweedFS can lose a folder. On other servers the listing would walk every deleted name that they keep.
        let folder = name.rsplit_once('/').map_or("", |(folder, _)| folder);
        if make.await?.may_be_seaweedfs() { self.have_listed(folder).await } else { Ok(()) }
    }

    pub async fn put_in_bulk(self: &Arc<Self>, name: &str, bytes: Bytes) -> Result<(), Failure> {
        let (bucket, name, length) = (self.clone(), name.to_owned(), bytes.len());
        let put = async move { bucket.put(&name, bytes, Haste::Bulk).await };
        self.bulk.run(length, put.boxed(), self.probe()).await
    }

    /// `length` is the object's, if the caller knows that.
    pub async fn get_in_bulk(
        self: &Arc<Self>,
        name: &str,
        length: Option<usize>,
    ) -> Result<Option<Bytes>, Failure> {
        let (bucket, name) = (self.clone(), name.to_owned());
        let get = async move { bucket.get(&name).await };
        let expected = length.unwrap_or_else(|| self.bulk.expected_bytes());
        let found = self.bulk.run(expected, get.boxed(), self.probe()).await?;
        if length.is_none() {
            self.bulk.note_read(found.as_ref().map_or(0, Bytes::len));
        }
        Ok(found)
    }

    /// A small call like any other, at a server that is picked at random. It yields whether it was answered.
    fn probe(self: &Arc<Self>) -> impl Fn() -> BoxFuture<'static, bool> + use<> {
        let bucket = self.clone();
        move || {
            let (bucket, lane) = (bucket.clone(), getrandom::u64().unwrap_or(0).to_string());
            Box::pin(async move {
                let read = bucket.calls.ask(&lane, Kind::Read, |server, _| async {
                    timeout(SILENCE, server.read_nothing()).await?
                });
                read.await.is_ok()
            })
        }
    }

    /// Makes the first two of the four calls that a put to an old Garage takes. Any other put has nothing to send ahead.
    pub async fn send_ahead(&self, name: &str, bytes: &Bytes) -> Result<Haste, Failure> {
        if self.make.get() != Some(&Make::Garage) || !self.garage.endangers(bytes.len()) {
            return Ok(Haste::Prompt);
        }
        let key = &self.key(name);
        let upload = self.calls.ask(name, Kind::PromptPut, |server, progress| async move {
            Upload::of(&server.client, key, bytes, &progress).await
        });
        upload.await.map(Haste::SentAhead)
    }

    /// Which program serves the bucket. Calls do not share one question, since it may have gone to a silent server.
    async fn make(&self, server: &Endpoint) -> Result<Make, Failure> {
        match self.make.get() {
            Some(&make) => Ok(make),
            None => match timeout(SILENCE, Make::of(server)).await?? {
                Make::Unknown => Ok(Make::Unknown),
                make => Ok(*self.make.get_or_init(|| make)),
            },
        }
    }

    pub(super) async fn may_be_on_garage(&self) -> Result<bool, Failure> {
        Ok(self.calls.ask("", Kind::Read, |server, _| self.make(server)).await?.may_be_garage())
    }

    /// Makes a [raw call](Endpoint::call). Only a server's own trouble is an error, and not a status that says no.
    pub(super) async fn call(
        &self,
        method: Method,
        key: &Key,
        query: &[(&str, &str)],
        body: &str,
    ) -> Result<Response<String>, Failure> {
        let (kind, method) = (if method == Method::GET { Kind::Listing } else { Kind::Write }, &method);
        let call = self.calls.ask(key.as_ref(), kind, |server, _| async move {
            timeout(SILENCE, server.call(method.clone(), key, query, body)).await?
        });
        call.await
    }

    /// What the full names of all its objects begin with.
    pub(super) fn folder(&self) -> String {
        if self.prefix.is_root() { String::new() } else { format!("{}/", self.prefix) }
    }

    /// Makes sure that a folder shows in listings. SeaweedFS stores an object's name before its folder, and makes a
    /// folder only for a new name. So after a put that died between the two, its repeat is acknowledged and is in no
    /// listing, until a new name is put beside it. This must be checked after each put, since an emptied folder may be
    /// removed at any time. A listing that begins at the object's name would prove nothing, as it finds that without
    /// its folder.
    async fn have_listed(&self, folder: &str) -> Result<(), Failure> {
        let prefix = &format!("{}/", self.key(folder));
        let page = self.calls.ask(folder, Kind::Listing, |server, _| async move {
            let first = PaginatedListOptions { max_keys: Some(1), ..PaginatedListOptions::default() };
            let page = server.client.list_paginated(Some(prefix.trim_start_matches('/')), first);
            Ok(timeout(SILENCE, page).await??)
        });
        let page = page.await?;
        if !page.result.objects.is_empty() || page.page_token.is_some() {
            return Ok(());
        }
        let made = self.calls.ask(folder, Kind::Write, |server, _| async move {
            let fresh = getrandom::u64().map_err(|error| format!("no randomness: {error}"))?;
            let maker = self.key(&format!("{folder}/{FOLDER_MAKER}{fresh:016x}"));
            timeout(SILENCE, server.client.put(&maker, Bytes::new().into())).await??;
            unless_absent(timeout(SILENCE, server.client.delete(&maker)).await?)
        });
        made.await.map(drop)
    }

    pub async fn get(&self, name: &str) -> Result<Option<Bytes>, Failure> {
        let began = Instant::now();
        self.read_anywhere(name, None).await.inspect(|_| self.bulk.note_time(began.elapsed()))
    }

    pub async fn get_part(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, Failure> {
        self.read_anywhere(name, Some(range)).await
    }

    /// Reads an object from whichever server can give it. One whose bytes are lost everywhere reads as empty, which
    /// every reader knows for damage. While any server is away, that one may have the bytes, so the read fails.
    async fn read_anywhere(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Bytes>, Failure> {
        let (key, range) = (&self.key(name), &range);
        let read = self.calls.ask(name, Kind::Read, |first, progress| async move {
            let mut read = self.read(first, key, range.clone(), &progress).await;
            let servers = Vec::from_iter(self.calls.servers());
            for at in 0..FAILED_READS.max(servers.len()) {
                if !read.as_ref().is_err_and(|it| it.is::<Unreadable>()) {
                    return read;
                }
                read = self.read(servers[at % servers.len()], key, range.clone(), &progress).await;
            }
            read.or_else(|it| if it.is::<Unreadable>() { Ok(Some(Bytes::new())) } else { Err(it) })
        });
        read.await
    }

    /// One read at one server.
    ///
    /// Garage finds a name only through a majority of its copies, and one of any majority was given the bytes. So only
    /// on Garage is a name without bytes [`Unreadable`]. SeaweedFS keeps names and bytes apart, so there it may be an
    /// outage.
    async fn read(
        &self,
        server: &Endpoint,
        key: &Key,
        range: Option<Range<u64>>,
        progress: &Progress,
    ) -> Result<Option<Bytes>, Failure> {
        let (mut progressed, is_whole) = (Instant::now(), range.is_none());
        let read = async {
            progress.step(0);
            let get = server.client.get_opts(key, GetOptions::new().with_range(range));
            match unless_absent(timeout(SILENCE, get).await?) {
                Ok(Some(found)) => {
                    if is_whole {
                        replies::require_object(&found)?;
                    }
                    download(found, progress, || progressed = Instant::now()).await.map(Some)
                }
                // The object ends before the range begins.
                Err(failure) if explain(&*failure).contains("416 Range Not") => Ok(Some(Bytes::new())),
                absent => absent.map(|_| None),
            }
        };
        let failure = match read.await {
            Err(failure) if progressed.elapsed() < PROMPT_FAILURE && is_broken_off(&failure) => failure,
            read => return read,
        };
        let is_named = async || matches!(timeout(PROMPT_FAILURE, server.client.head(key)).await, Ok(Ok(_)));
        let is_unreadable = is_named().await && matches!(self.make(server).await, Ok(Make::Garage));
        Err(if is_unreadable { Unreadable.into() } else { failure })
    }

    /// Whether deleting an object there leaves its bytes under an earlier version. It puts and deletes `probe` to see, since
    /// a key need not be allowed to read the bucket's settings.
    pub async fn keeps_versions(&self, probe: &str) -> Result<bool, Failure> {
        self.put(probe, Bytes::new(), Haste::Patient).await?;
        let reply = self.call(Method::DELETE, &self.key(probe), &[], "").await?;
        if !reply.status().is_success() {
            return Err(format!("a deletion was answered with {}", reply.status()).into());
        }
        Ok(reply.headers().get("x-amz-delete-marker").is_some_and(|it| it == "true"))
    }

    /// Part of an object that [`Self::survey`] found, or `None` if the object no longer has that tag.
    pub async fn get_range(
        &self,
        name: &str,
        tag: &str,
        range: Range<u64>,
    ) -> Result<Option<Bytes>, Failure> {
        // Others named these objects, so the names are taken as they are, and not escaped.
        let key = &Key::parse(format!("{}/{name}", self.prefix))?;
        let options = &GetOptions::new()
            .with_if_match(Some(tag).filter(|tag| !tag.is_empty()))
            .with_range(Some(range.clone()));
        // Many machines read one large file at once, and must not all do so through one server.
        let place = format!("{name} {}", range.start);
        let bytes = self.calls.ask(&place, Kind::Read, |server, progress| async move {
            match timeout(SILENCE, server.client.get_opts(key, options.clone())).await? {
                Err(object_store::Error::Precondition { .. }) => Ok(None),
                found => match unless_absent(found)? {
                    Some(found) => download(found, &progress, || ()).await.map(Some),
                    None => Ok(None),
                },
            }
        });
        Ok(bytes.await?.filter(|bytes| bytes.len() as u64 == range.end - range.start))
    }

    /// The objects below the prefix, or else the object that it names, under an empty name. S3 lets a name be both, and
    /// either may then be a stale export, so that is refused.
    pub async fn survey(&self) -> Result<Vec<(String, ObjectMeta)>, Failure> {
        // A key may be allowed to read one object and not to list, or to read only what lies below the prefix.
        let below = match self.objects("", None).await.and_then(without_folder_markers) {
            Err(failure) if !failure.is::<Refusal>() || self.prefix.is_root() => return Err(failure),
            below => below,
        };
        let named = if self.prefix.is_root() { Ok(None) } else { self.named_object().await };
        match (below, named) {
            (Ok(below), Ok(Some(object))) if !below.is_empty() => {
                if object.size > 0 {
                    Err(Ambiguous.into())
                } else {
                    Ok(below)
                }
            }
            (Ok(below), Err(failure)) if below.is_empty() || !failure.is::<Refusal>() => Err(failure),
            (_, Ok(Some(object))) => Ok(vec![(String::new(), object)]),
            (below, _) => below,
        }
    }

    async fn named_object(&self) -> Result<Option<ObjectMeta>, Failure> {
        let found = self.calls.ask("", Kind::Read, |server, _| async {
            match timeout(SILENCE, server.client.head(&self.prefix)).await? {
                // The answer to a HEAD has no words, so it does not say what was not found.
                Err(object_store::Error::NotFound { .. }) => {
                    let found = timeout(SILENCE, server.client.get(&self.prefix)).await?;
                    Ok(unless_absent(found)?.map(|it| it.meta))
                }
                found => Ok(Some(found?)),
            }
        });
        found.await
    }

    pub(super) async fn list(
        &self,
        prefix: &str,
        after: Option<&str>,
    ) -> Result<BTreeMap<String, Listed>, Failure> {
        let mut objects = self.objects(prefix, after).await?;
        let is_maker =
            |it: &ObjectMeta| it.location.filename().is_some_and(|it| it.starts_with(FOLDER_MAKER));
        objects.retain(|(name, object)| super::is_name(name) && !is_maker(object));
        let listed = |object: ObjectMeta| Listed {
            bytes: object.size,
            written: object.last_modified.into(),
            stamp: format!("{} {}", object.e_tag.unwrap_or_default(), object.last_modified),
        };
        Ok(objects.into_iter().map(|(name, object)| (name, listed(object))).collect())
    }

    async fn objects(&self, prefix: &str, after: Option<&str>) -> Result<Vec<(String, ObjectMeta)>, Failure> {
        let key = &self.key(prefix);
        let listing = self.calls.ask(prefix, Kind::Listing, |server, progress| async move {
            let mut objects = match after {
                Some(after) => server.client.list_with_offset(Some(key), &self.key(after)),
                None => server.client.list(Some(key)),
            };
            let mut found = Vec::new();
            while let Some(object) = timeout(SILENCE, objects.try_next()).await?? {
                let name = object.location.prefix_match(&self.prefix).map(Key::from_iter);
                found.extend(name.filter(|name| !name.is_root()).map(|name| (name.to_string(), object)));
                progress.step(found.len() * LISTED_BYTES);
            }
            Ok(found)
        });
        listing.await
    }

    pub async fn delete(&self, name: &str) -> Result<(), Failure> {
        let key = &self.key(name);
        let deletion = self.calls.ask(name, Kind::Write, |server, _| async move {
            unless_absent(timeout(SILENCE, server.client.delete(key)).await?)
        });
        deletion.await.map(drop)
    }

    fn key(&self, name: &str) -> Key {
        self.prefix.parts().chain(Key::from(name).parts()).collect()
    }
}

/// Drops the empty objects, such as `year=2026/`, that Hadoop and pyarrow leave for folders. The client drops that last
/// slash, so a marker is known by the objects below it. Any other empty object may be a part that was cut short.
fn without_folder_markers(
    mut objects: Vec<(String, ObjectMeta)>,
) -> Result<Vec<(String, ObjectMeta)>, Failure> {
    let above = |name: &String| Vec::from_iter(name.match_indices('/').map(|(at, _)| name[..at].to_owned()));
    let folders: HashSet<String> = objects.iter().flat_map(|(name, _)| above(name)).collect();
    objects
        .retain(|(name, object)| object.size > 0 || !(folders.contains(name) || name.ends_with("_$folder$")));
    if objects.iter().any(|(name, _)| folders.contains(name)) { Err(Ambiguous.into()) } else { Ok(objects) }
}

fn patience_with(sent: &[u8]) -> Duration {
    SILENCE + Duration::from_secs(sent.len() as u64 / SLOWEST_UPLOAD_BYTES_PER_S)
}

impl Upload {
    async fn of(server: &AmazonS3, key: &Key, bytes: &Bytes, progress: &Progress) -> Result<Self, Failure> {
        let (id, mut parts) = (timeout(SILENCE, server.create_multipart(key)).await??, Vec::new());
        for (number, part) in bytes.chunks(PART_BYTES).enumerate() {
            progress.step(part.len());
            let sent = server.put_part(key, &id, number, bytes.slice_ref(part).into());
            parts.push(timeout(patience_with(part), sent).await??);
        }
        Ok(Self(id, parts))
    }

    async fn end(
        self,
        server: &AmazonS3,
        key: &Key,
        bytes: &Bytes,
        progress: &Progress,
    ) -> Result<(), Failure> {
        progress.step(bytes.len());
        timeout(patience_with(bytes), server.complete_multipart(key, &self.0, self.1)).await??;
        Ok(())
    }
}

async fn download(
    found: GetResult,
    progress: &Progress,
    mut on_progress: impl FnMut(),
) -> Result<Bytes, Failure> {
    let mut bytes = Vec::new();
    bytes.try_reserve_exact((found.range.end - found.range.start).try_into()?)?;
    let mut chunks = found.into_stream();
    progress.downloads(0);
    while let Some(chunk) = timeout(SILENCE, chunks.try_next()).await?? {
        progress.received(bytes.len(), bytes.len() + chunk.len());
        bytes.extend_from_slice(&chunk);
        on_progress();
    }
    Ok(bytes.into())
}
