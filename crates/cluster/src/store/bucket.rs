//! Named objects in an S3 bucket, which any of several servers can reach.

use std::{
    collections::{BTreeMap, HashSet},
    error::Error,
    ops::Range,
    sync::{
        OnceLock,
        atomic::{AtomicUsize, Ordering::Relaxed},
    },
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt, TryStreamExt, future::select_ok};
use http::Method;
use object_store::{
    GetOptions, GetResult, MultipartId, ObjectMeta, ObjectStore, ObjectStoreExt,
    aws::AmazonS3,
    list::{PaginatedListOptions, PaginatedListStore},
    multipart::{MultipartStore, PartId},
    path::Path as Key,
};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};

use super::{Listed, StoreConfig, endpoint::Endpoint, garage::Garage, hedge::Hedge, make::Make, replies};
use crate::{explain, failover::FailoverList, net};

/// How long a server may stay silent before the next is tried.
const SILENCE: Duration = Duration::from_secs(10);
/// Each time that a call has lasted this much longer, its server *races* the others at reading an absent object.
const RACE_EVERY: Duration = Duration::from_millis(250);
/// A server loses a race if it takes this much longer than the winner, and also [`LOSING_FACTOR`] times as long.
const LOSING_MARGIN: Duration = Duration::from_millis(250);
const LOSING_FACTOR: u32 = 5;
/// A longer race is begun again, since the others may have been waiting for the same frozen server.
const LONGEST_RACE: Duration = Duration::from_secs(1);
/// A call leaves its server after one lost race, and one more in a row for each this many bytes that it would move
/// again. A server that is busy with large calls loses now and then, and sending those again only makes the next one as
/// busy.
const BYTES_PER_LOSS: usize = 4 << 20;
const MOST_LOSSES: usize = 5;
/// A name that no object has, for probes.
const ABSENT: &str = "no-such-object";
/// An upload shows no progress, so it is allowed the time that it would take at this rate.
const SLOWEST_UPLOAD_BYTES_PER_S: u64 = 2 << 20;
/// A put is repeated only once a sound server would have taken its bytes, at this rate.
const USUAL_UPLOAD_BYTES_PER_MS: u64 = 20 << 10;
/// S3 takes at most 5 GB in one put, so a larger object than this is sent in parts of this size.
const PART_BYTES: usize = 1 << 30;
/// An object is damaged once this many reads in a row, and some at every server, have found its name and not its bytes.
const FAILED_READS: usize = 6;
/// A read that took longer to fail may have been waiting for a busy server that has the bytes.
const PROMPT_FAILURE: Duration = Duration::from_secs(2);
/// For this long, a call that every server failed goes round again. SeaweedFS takes no writes for
/// about 20 s after it loses its leading master.
pub const PERSISTENCE: Duration = Duration::from_secs(45);
const ROUND_PAUSE: Duration = Duration::from_millis(250);
/// Begins the name of an object that is put only to make its folder, and is then deleted.
const FOLDER_MAKER: &str = "folder-maker-";
/// S3's codes for a call to the wrong region, and the client's words for the redirect that Amazon sends.
const WRONG_REGION: [&str; 3] =
    ["AuthorizationHeaderMalformed", "IllegalLocationConstraint", "incorrectly configured region"];

pub type Failure = Box<dyn Error + Send + Sync>;

/// Every server understood a call, and said no.
#[derive(Debug, thiserror::Error)]
#[error("{0}")]
pub struct Refusal(String);

/// Garage has an object's name, and could not get its bytes from any server that it reaches.
#[derive(Debug, thiserror::Error)]
#[error("{UNREADABLE}")]
struct Unreadable;

/// The words by which a put is known to have failed because what it stored could not be read back.
pub const UNREADABLE: &str = "Garage cannot give back the bytes that it took, as when its disks are full";

pub struct Bucket {
    servers: FailoverList<Server>,
    prefix: Key,
    persistence: Duration,
    make: OnceLock<Make>,
    garage: Garage,
    reads: Hedge,
    listings: Hedge,
    puts: Hedge,
}

/// Whether a put that is slow may be sent again at once.
pub enum Haste {
    Patient,
    Prompt,
    /// The parts have been sent already, so the first attempt need only complete this upload.
    SentAhead(Upload),
}

/// A multipart upload that has all its parts. No read or listing shows it until it is completed. If it never is, the
/// bucket's rule for unfinished uploads removes it.
pub struct Upload(MultipartId, Vec<PartId>);

struct Server {
    endpoint: Endpoint,
    /// When the server's last race ended, and whether it lost. Calls share a race, so that a busy store gets no more
    /// work.
    raced: tokio::sync::Mutex<Option<(Instant, bool)>>,
}

impl Bucket {
    /// `location` is `bucket` or `bucket/prefix`. A call that fails is retried for as long as `persistence`.
    pub fn open(location: &str, config: &StoreConfig, persistence: Duration) -> Result<Self, Failure> {
        let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
        // Giving up early on a busy server is only of use to a caller that will try again.
        let connect_timeout = if persistence.is_zero() { SILENCE } else { net::CONNECT_TIMEOUT };
        let servers = Endpoint::all(bucket, config, connect_timeout)?;
        let servers = servers.into_iter().map(|endpoint| Server { endpoint, raced: Default::default() });
        let servers = FailoverList::new(servers.collect()).ok_or("there is no endpoint")?;
        let garage = Garage::new(config.garage_version.as_deref())?;
        let (make, reads, listings, puts) = Default::default();
        Ok(Self { servers, prefix: Key::parse(prefix)?, persistence, make, garage, reads, listings, puts })
    }

    /// Stores an object. If the call is dropped it sends nothing more, though what it has sent may still land.
    pub async fn put(&self, name: &str, bytes: Bytes, haste: Haste) -> Result<(), Failure> {
        let (key, bytes) = (&self.key(name), &bytes);
        let (at_stake, is_prompt) = (&AtomicUsize::new(bytes.len()), matches!(haste, Haste::Prompt));
        let ahead = &Mutex::new(if let Haste::SentAhead(upload) = haste { Some(upload) } else { None });
        let make = self.ask_endpoints(name, at_stake, |server| async move {
            let make = self.make(server).await?;
            if make == Make::Garage && self.garage.endangers(bytes.len()) {
                let ahead = ahead.lock().take();
                let upload = match ahead {
                    Some(upload) => upload,
                    None => self.upload_to_garage(server, key, bytes).await?,
                };
                upload.end(&server.client, key, bytes).await?;
                // Read it back. Another put or a deletion may have followed, so any outcome will do but an unreadable
                // object.
                self.read(server, key, None, at_stake).await?;
            } else if bytes.len() > PART_BYTES {
                Upload::of(&server.client, key, bytes).await?.end(&server.client, key, bytes).await?;
            } else {
                let put = || server.client.put(key, bytes.clone().into());
                let sending = Duration::from_millis(bytes.len() as u64 / USUAL_UPLOAD_BYTES_PER_MS);
                let put = if is_prompt { self.puts.call(sending, put).boxed() } else { put().boxed() };
                timeout(patience_with(bytes), put).await??;
            }
            Ok(make)
        });
        // Only SeaweedFS can lose a folder. On other servers the listing would walk every deleted name that they keep.
        let folder = name.rsplit_once('/').map_or("", |(folder, _)| folder);
        if make.await? == Make::Unknown { self.have_listed(folder).await } else { Ok(()) }
    }

    /// Makes the first two of the four calls that a put to an old Garage takes. Any other put has nothing to send ahead.
    pub async fn send_ahead(&self, name: &str, bytes: &Bytes) -> Result<Haste, Failure> {
        if self.make.get() != Some(&Make::Garage) || !self.garage.endangers(bytes.len()) {
            return Ok(Haste::Prompt);
        }
        let (key, at_stake) = (&self.key(name), &AtomicUsize::new(bytes.len()));
        let upload = self.ask_endpoints(name, at_stake, |server| self.upload_to_garage(server, key, bytes));
        upload.await.map(Haste::SentAhead)
    }

    async fn upload_to_garage(&self, server: &Endpoint, key: &Key, bytes: &Bytes) -> Result<Upload, Failure> {
        timeout(SILENCE, self.garage.have_unfinished_uploads_removed(server)).await??;
        Upload::of(&server.client, key, bytes).await
    }

    /// Which program serves the bucket. Calls do not share one question, since it may have gone to a silent server.
    async fn make(&self, server: &Endpoint) -> Result<Make, Failure> {
        if let Some(&make) = self.make.get() {
            return Ok(make);
        }
        let make = timeout(SILENCE, Make::of(server, &self.key(ABSENT))).await??;
        Ok(make.map_or(Make::Unknown, |make| *self.make.get_or_init(|| make)))
    }

    /// Makes sure that a folder shows in listings. SeaweedFS stores an object's name before its folder, and makes a
    /// folder only for a new name. So after a put that died between the two, its repeat is acknowledged and is in no
    /// listing, until a new name is put beside it. This must be checked after each put, since an emptied folder may be
    /// removed at any time. A listing that begins at the object's name would prove nothing, as it finds that without
    /// its folder.
    async fn have_listed(&self, folder: &str) -> Result<(), Failure> {
        let prefix = &format!("{}/", self.key(folder));
        self.ask(folder, |server| async move {
            let list = || {
                let first = PaginatedListOptions { max_keys: Some(1), ..PaginatedListOptions::default() };
                server.list_paginated(Some(prefix.trim_start_matches('/')), first)
            };
            let page = timeout(SILENCE, self.listings.call(Duration::ZERO, list)).await??;
            if page.result.objects.is_empty() && page.page_token.is_none() {
                let fresh = getrandom::u64().map_err(|error| format!("no randomness: {error}"))?;
                let maker = self.key(&format!("{folder}/{FOLDER_MAKER}{fresh:016x}"));
                timeout(SILENCE, server.put(&maker, Bytes::new().into())).await??;
                unless_absent(timeout(SILENCE, server.delete(&maker)).await?)?;
            }
            Ok(())
        })
        .await
    }

    pub async fn get(&self, name: &str) -> Result<Option<Bytes>, Failure> {
        self.read_anywhere(name, None).await
    }

    pub async fn get_part(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, Failure> {
        self.read_anywhere(name, Some(range)).await
    }

    /// Reads an object from whichever server can give it. One whose bytes are lost everywhere reads as empty, which
    /// every reader knows for damage. While any server is away, that one may have the bytes, so the read fails.
    async fn read_anywhere(&self, name: &str, range: Option<Range<u64>>) -> Result<Option<Bytes>, Failure> {
        let (key, range, servers) = (&self.key(name), &range, self.servers.all());
        let at_stake = &AtomicUsize::new(0);
        self.ask_endpoints(name, at_stake, |first| async move {
            let mut read = self.read(first, key, range.clone(), at_stake).await;
            for server in servers.iter().cycle().take(FAILED_READS.max(servers.len())) {
                if !read.as_ref().is_err_and(|it| it.is::<Unreadable>()) {
                    return read;
                }
                read = self.read(&server.endpoint, key, range.clone(), at_stake).await;
            }
            read.or_else(|it| if it.is::<Unreadable>() { Ok(Some(Bytes::new())) } else { Err(it) })
        })
        .await
    }

    /// One read at one server, which notes its length in `at_stake` once that is known.
    ///
    /// Garage finds a name only through a majority of its copies, and one of any majority was given the bytes. So only
    /// on Garage is a name without bytes [`Unreadable`]. SeaweedFS keeps names and bytes apart, so there it may be an
    /// outage.
    async fn read(
        &self,
        server: &Endpoint,
        key: &Key,
        range: Option<Range<u64>>,
        at_stake: &AtomicUsize,
    ) -> Result<Option<Bytes>, Failure> {
        let (mut progressed, is_whole) = (Instant::now(), range.is_none());
        let read = async {
            // That an object is absent is an answer, which a repeat may give too.
            let get = || {
                server.client.get_opts(key, GetOptions::new().with_range(range.clone())).map(unless_absent)
            };
            match timeout(SILENCE, self.reads.call(Duration::ZERO, get)).await? {
                Ok(Some(found)) => {
                    if is_whole {
                        replies::require_object(&found)?;
                    }
                    at_stake.store((found.range.end - found.range.start) as usize, Relaxed);
                    download(found, || progressed = Instant::now()).await.map(Some)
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
        let key = &self.key(probe);
        self.ask_endpoints(probe, &AtomicUsize::new(0), |server| async move {
            let reply = timeout(SILENCE, server.call(Method::DELETE, key, None, String::new())).await??;
            if !reply.status().is_success() {
                return Err(format!("a deletion was answered with {}", reply.status()).into());
            }
            Ok(reply.headers().get("x-amz-delete-marker").is_some_and(|it| it == "true"))
        })
        .await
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
        let at_stake = AtomicUsize::new((range.end - range.start) as usize);
        let bytes = self.ask_endpoints(&place, &at_stake, |server| async move {
            match timeout(SILENCE, server.client.get_opts(key, options.clone())).await? {
                Err(object_store::Error::Precondition { .. }) => Ok(None),
                found => match unless_absent(found)? {
                    Some(found) => download(found, || ()).await.map(Some),
                    None => Ok(None),
                },
            }
        });
        Ok(bytes.await?.filter(|bytes| bytes.len() as u64 == range.end - range.start))
    }

    /// The objects below the prefix. If there are none, the object that it names, under an empty name.
    pub async fn survey(&self) -> Result<Vec<(String, ObjectMeta)>, Failure> {
        let below = self.objects("", None).await.map(without_folder_markers);
        if self.prefix.is_root() || below.as_ref().map_or_else(|it| !it.is::<Refusal>(), |it| !it.is_empty())
        {
            return below;
        }
        // A key may be allowed to read one object, and not to list.
        let head = self.ask("", |server| async {
            match timeout(SILENCE, server.head(&self.prefix)).await? {
                // The answer to a HEAD has no words, so it does not say what was not found.
                Err(object_store::Error::NotFound { .. }) => {
                    Ok(unless_absent(timeout(SILENCE, server.get(&self.prefix)).await?)?.map(|it| it.meta))
                }
                found => Ok(Some(found?)),
            }
        });
        match head.await {
            Ok(Some(object)) => Ok(vec![(String::new(), object)]),
            absent => below.and(absent.map(|_| Vec::new())),
        }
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
        self.ask(prefix, |server| async move {
            let begin = || async {
                let mut objects = match after {
                    Some(after) => server.list_with_offset(Some(key), &self.key(after)),
                    None => server.list(Some(key)),
                };
                objects.try_next().await.map(|first| (first, objects))
            };
            let (mut next, mut objects) =
                timeout(SILENCE, self.listings.call(Duration::ZERO, begin)).await??;
            let mut found = Vec::new();
            while let Some(object) = next {
                let name = object.location.prefix_match(&self.prefix).map(Key::from_iter);
                found.extend(name.filter(|name| !name.is_root()).map(|name| (name.to_string(), object)));
                next = timeout(SILENCE, objects.try_next()).await??;
            }
            Ok(found)
        })
        .await
    }

    pub async fn delete(&self, name: &str) -> Result<(), Failure> {
        let key = &self.key(name);
        self.ask(name, |server| async move { unless_absent(timeout(SILENCE, server.delete(key)).await?) })
            .await
            .map(drop)
    }

    async fn ask<'a, T, F>(&'a self, name: &str, call: impl Fn(&'a AmazonS3) -> F) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        self.ask_endpoints(name, &AtomicUsize::new(0), |server| call(&server.client)).await
    }

    /// Makes a call at each server in turn, since every call may be repeated safely. The object's name picks the first,
    /// which spreads a table's shards over all of them. `at_stake` is how many bytes a repeat would move.
    async fn ask_endpoints<'a, T, F>(
        &'a self,
        name: &str,
        at_stake: &AtomicUsize,
        call: impl Fn(&'a Endpoint) -> F,
    ) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let (began, lane) = (Instant::now(), name.bytes().map(usize::from).sum());
        // Later rounds wait for every server, since the slowest may be the only one that can do it.
        let mut races_left = if self.persistence.is_zero() { 0 } else { self.servers.all().len() - 1 };
        loop {
            let mut failures = Vec::new();
            for attempt in self.servers.attempts(lane) {
                let endpoint = &attempt.server.endpoint;
                let outcome = tokio::select! {
                    biased;
                    outcome = Box::pin(call(endpoint)) => outcome,
                    () = self.until_outrun(attempt.server, at_stake).boxed(), if races_left > 0 => Err("it is far slower than another".into()),
                };
                races_left = races_left.saturating_sub(1);
                match outcome {
                    Ok(answer) => {
                        attempt.answered();
                        return Ok(answer);
                    }
                    Err(failure) => failures.push((&endpoint.name, failure)),
                }
            }
            let is_refused = failures.iter().all(|(_, failure)| is_refusal(failure));
            if is_refused || began.elapsed() >= self.persistence {
                let reason =
                    |(endpoint, failure): (_, Failure)| format!("{endpoint}: {}", explain(&*failure));
                let reasons = failures.into_iter().map(reason).collect::<Vec<_>>().join("; ");
                return Err(if is_refused {
                    Refusal(format!("{}{reasons}", advice(&reasons))).into()
                } else {
                    reasons.into()
                });
            }
            sleep(ROUND_PAUSE).await;
        }
    }

    /// Returns once this server has lost enough races. A long call may only be a large one, or the whole store may be
    /// busy. A race tells those from a server that is frozen, or that waits for a frozen peer, long before [`SILENCE`]
    /// would.
    async fn until_outrun(&self, server: &Server, at_stake: &AtomicUsize) {
        let mut losses = 0;
        loop {
            let began = Instant::now();
            sleep(RACE_EVERY).await;
            let mut raced = server.raced.lock().await;
            if raced.is_none_or(|(ended, _)| ended < began) {
                let has_lost = timeout(LONGEST_RACE, self.loses_a_race(server)).await.unwrap_or(false);
                *raced = Some((Instant::now(), has_lost));
            }
            losses = if raced.is_some_and(|(_, has_lost)| has_lost) { losses + 1 } else { 0 };
            if losses >= MOST_LOSSES.min(1 + at_stake.load(Relaxed) / BYTES_PER_LOSS) {
                return;
            }
        }
    }

    /// Races one server against the others. The winner gets its lane back, or all calls would end up at a few servers.
    async fn loses_a_race(&self, server: &Server) -> bool {
        let began = Instant::now();
        let others = self.servers.all().iter().enumerate().filter(|&(_, it)| !std::ptr::eq(it, server));
        let winner = select_ok(others.map(|(at, it)| Box::pin(self.read_nothing(it).map_ok(move |()| at))));
        let lead = winner.map_ok(|(at, _)| self.servers.restore(at)).and_then(|()| async {
            sleep(LOSING_MARGIN.max(began.elapsed() * (LOSING_FACTOR - 1))).await;
            Ok(())
        });
        tokio::select! {
            biased;
            _ = self.read_nothing(server) => false,
            Ok(()) = lead => true,
        }
    }

    async fn read_nothing(&self, server: &Server) -> Result<(), Failure> {
        unless_absent(server.endpoint.client.get(&self.key(ABSENT)).await).map(drop)
    }

    fn key(&self, name: &str) -> Key {
        self.prefix.parts().chain(Key::from(name).parts()).collect()
    }
}

/// Drops the empty objects, such as `year=2026/`, that Hadoop and pyarrow leave for folders. The client drops that last
/// slash, so a marker is known by the objects below it. Any other empty object may be a part that was cut short.
fn without_folder_markers(mut objects: Vec<(String, ObjectMeta)>) -> Vec<(String, ObjectMeta)> {
    let above = |name: &String| Vec::from_iter(name.match_indices('/').map(|(at, _)| name[..at].to_owned()));
    let folders: HashSet<String> = objects.iter().flat_map(|(name, _)| above(name)).collect();
    objects
        .retain(|(name, object)| object.size > 0 || !(folders.contains(name) || name.ends_with("_$folder$")));
    objects
}

fn patience_with(sent: &[u8]) -> Duration {
    SILENCE + Duration::from_secs(sent.len() as u64 / SLOWEST_UPLOAD_BYTES_PER_S)
}

impl Upload {
    async fn of(server: &AmazonS3, key: &Key, bytes: &Bytes) -> Result<Self, Failure> {
        let (id, mut parts) = (timeout(SILENCE, server.create_multipart(key)).await??, Vec::new());
        for (number, part) in bytes.chunks(PART_BYTES).enumerate() {
            let sent = server.put_part(key, &id, number, bytes.slice_ref(part).into());
            parts.push(timeout(patience_with(part), sent).await??);
        }
        Ok(Self(id, parts))
    }

    async fn end(self, server: &AmazonS3, key: &Key, bytes: &Bytes) -> Result<(), Failure> {
        timeout(patience_with(bytes), server.complete_multipart(key, &self.0, self.1)).await??;
        Ok(())
    }
}

async fn download(found: GetResult, mut on_progress: impl FnMut()) -> Result<Bytes, Failure> {
    let mut bytes = Vec::new();
    bytes.try_reserve_exact((found.range.end - found.range.start).try_into()?)?;
    let mut chunks = found.into_stream();
    while let Some(chunk) = timeout(SILENCE, chunks.try_next()).await?? {
        bytes.extend_from_slice(&chunk);
        on_progress();
    }
    Ok(bytes.into())
}

/// Whether a reply was cut off, as Garage's is at a block that it lacks. If that is the first, not even the status may
/// arrive, and a proxy then answers 502. Any other status is the server's own word on something else.
fn is_broken_off(failure: &Failure) -> bool {
    let words = explain(&**failure);
    let is_of_the_client = failure.is::<object_store::Error>();
    is_of_the_client && (!words.contains("status code: ") || words.contains("status code: 502"))
}

/// Turns S3's own `NoSuchKey` into `None`. A missing bucket, or a proxy with no server behind it, also gives a 404, and
/// must not pass for lost objects.
fn unless_absent<T>(result: object_store::Result<T>) -> Result<Option<T>, Failure> {
    match result {
        Err(object_store::Error::NotFound { source, .. }) if explain(&*source).contains("NoSuchKey") => {
            Ok(None)
        }
        result => Ok(Some(result?)),
    }
}

/// Whether the server understood and said no, which asking again will not change.
fn is_refusal(failure: &Failure) -> bool {
    use object_store::Error::{PermissionDenied, Unauthenticated};
    // A failed listing has no kind of its own, so only its words tell.
    let words = explain(&**failure);
    let says = |any: &[&str]| any.iter().any(|it| words.contains(it));
    // S3 also gives 400 for a body that the network has delayed, cut short or damaged, and for an upload that another has overtaken.
    let is_bad_request = says(&["400 Bad Request"])
        && !says(&["RequestTimeout", "IncompleteBody", "BadDigest", "ChecksumMismatch", "InvalidPart"]);
    matches!(failure.downcast_ref(), Some(PermissionDenied { .. } | Unauthenticated { .. }))
        || is_bad_request
        || says(&["403 Forbidden", "NoSuchBucket"])
        || says(&WRONG_REGION)
}

/// What to change after a refusal in these words, if they are too cryptic to say so themselves.
fn advice(reasons: &str) -> &'static str {
    let says = |any: &[&str]| any.iter().any(|it| reasons.contains(it));
    if says(&WRONG_REGION) {
        "the bucket seems to be in another region, so set `region`: "
    } else if says(&["ExpiredToken", "InvalidToken", "TokenRefreshRequired"]) {
        "the session token is no longer valid, so renew the credentials: "
    } else {
        ""
    }
}
