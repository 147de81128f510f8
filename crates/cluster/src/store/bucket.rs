//! Named objects in an S3 bucket, which any of several servers can reach.

use std::{
    collections::{BTreeMap, HashSet},
    error::Error,
    ops::Range,
    sync::Arc,
    time::Duration,
};

use bytes::Bytes;
use futures::{FutureExt, TryFutureExt, TryStreamExt, future::select_ok};
use object_store::{
    Certificate, ClientOptions, GetOptions, GetResult, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, Checksum},
    list::{PaginatedListOptions, PaginatedListStore},
    path::Path as Key,
};
use serde::Deserialize;
use tokio::time::{Instant, sleep, timeout};

use super::{Listed, StoreConfig, garage, replies};
use crate::{explain, failover::FailoverList, files, identity::tls, net};

/// How long a server may stay silent before the next is tried.
const SILENCE: Duration = Duration::from_secs(10);
/// Each time that a call has lasted this much longer, its server is raced against the others.
const RACE_EVERY: Duration = Duration::from_millis(250);
/// It loses if it takes this long more than the winner, and also [`LOSING_FACTOR`] times as long.
const LOSING_MARGIN: Duration = Duration::from_millis(250);
const LOSING_FACTOR: u32 = 5;
/// A longer race is begun again, since the others may have been waiting for the same frozen server.
const LONGEST_RACE: Duration = Duration::from_secs(1);
/// What they race to read. No object has this name.
const RACED_FOR: &str = "no-such-object";
/// An upload shows no progress, so it is allowed the time that it would take at this rate.
const SLOWEST_UPLOAD_BYTES_PER_S: u64 = 2 << 20;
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

pub struct Bucket {
    servers: FailoverList<Server>,
    prefix: Key,
    persistence: Duration,
    puts: Arc<garage::Puts>,
}

struct Server {
    endpoint: String,
    client: AmazonS3,
    /// When its last race ended, and whether it lost. Calls share a race, so that a busy store gets no more work.
    raced: tokio::sync::Mutex<Option<(Instant, bool)>>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AccessKey {
    access_key_id: String,
    secret_access_key: String,
}

impl Bucket {
    /// `location` is `bucket` or `bucket/prefix`. A call that fails is retried for as long as `persistence`.
    pub fn open(location: &str, config: &StoreConfig, persistence: Duration) -> Result<Self, Failure> {
        // The HTTP client takes its cryptography from this global. It is fine if it is already set.
        let _ = tls::provider().install_default();
        let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
        // Giving up early on a busy server is only of use to a caller that will try again.
        let connect_timeout = if persistence.is_zero() { SILENCE } else { net::CONNECT_TIMEOUT };
        let builder = builder(config, connect_timeout)?.with_bucket_name(bucket);
        let from_environment = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint]
            .iter()
            .find_map(|key| builder.get_config_value(key));
        let endpoints = match &config.endpoints[..] {
            [] => vec![from_environment.as_deref()],
            listed => listed.iter().map(|endpoint| Some(endpoint.as_str())).collect(),
        };
        let server = |endpoint: Option<&str>| {
            let builder = match endpoint {
                Some(endpoint) => at_endpoint(builder.clone(), endpoint)?,
                None => builder.clone(),
            };
            let endpoint = endpoint.unwrap_or("Amazon S3").to_owned();
            Ok(Server { endpoint, client: builder.build()?, raced: Default::default() })
        };
        let servers = endpoints.into_iter().map(server).collect::<Result<_, Failure>>()?;
        let servers = FailoverList::new(servers).ok_or("there is no endpoint")?;
        Ok(Self { servers, prefix: Key::parse(prefix)?, persistence, puts: Arc::default() })
    }

    pub async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Failure> {
        let key = &self.key(name);
        let patience = SILENCE + Duration::from_secs(bytes.len() as u64 / SLOWEST_UPLOAD_BYTES_PER_S);
        let bytes = &bytes;
        let folder = name.rsplit_once('/').map_or("", |(folder, _)| folder);
        self.ask(name, |server| async move {
            timeout(patience, self.puts.put(server, key, bytes.clone())).await?
        })
        .await?;
        // Garage has no folders to lose, and its listing would walk every name that has been deleted there for a day.
        if self.puts.go_to_garage() { Ok(()) } else { self.have_listed(folder).await }
    }

    /// SeaweedFS stores an object's name before its folder, and makes a folder only for a new name. So after a put that
    /// died between the two, the next is acknowledged and is in no listing, until some new name is put beside it.
    /// No earlier sight of the folder will do, since one that is emptied may be removed at any time. Nor will a listing
    /// that begins at the object's name, which finds that without its folder.
    async fn have_listed(&self, folder: &str) -> Result<(), Failure> {
        let prefix = &format!("{}/", self.key(folder));
        self.ask(folder, |server| async move {
            let first = PaginatedListOptions { max_keys: Some(1), ..PaginatedListOptions::default() };
            let page = timeout(SILENCE, server.list_paginated(Some(prefix.trim_start_matches('/')), first))
                .await??;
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
        let key = &self.key(name);
        self.ask(name, |server| async move {
            let Some(found) = unless_absent(timeout(SILENCE, server.get(key)).await?)? else {
                return Ok(None);
            };
            replies::require_object(&found)?;
            download(found).await.map(Some)
        })
        .await
    }

    pub async fn get_part(&self, name: &str, range: Range<u64>) -> Result<Option<Bytes>, Failure> {
        let (key, options) = (&self.key(name), &GetOptions::new().with_range(Some(range)));
        self.ask(name, |server| async move {
            match unless_absent(timeout(SILENCE, server.get_opts(key, options.clone())).await?) {
                Ok(Some(found)) => download(found).await.map(Some),
                // The object ends before the range begins.
                Err(failure) if explain(&*failure).contains("416 Range Not") => Ok(Some(Bytes::new())),
                absent => absent.map(|_| None),
            }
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
        let bytes = self.ask(&place, |server| async move {
            match timeout(SILENCE, server.get_opts(key, options.clone())).await? {
                Err(object_store::Error::Precondition { .. }) => Ok(None),
                found => match unless_absent(found)? {
                    Some(found) => download(found).await.map(Some),
                    None => Ok(None),
                },
            }
        });
        Ok(bytes.await?.filter(|bytes| bytes.len() as u64 == range.end - range.start))
    }

    /// The objects below the prefix. If there are none, the object that it names, under an empty name.
    pub async fn survey(&self) -> Result<Vec<(String, ObjectMeta)>, Failure> {
        let below = self.objects("").await.map(without_folder_markers);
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

    pub(super) async fn list(&self, prefix: &str) -> Result<BTreeMap<String, Listed>, Failure> {
        let mut objects = self.objects(prefix).await?;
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

    async fn objects(&self, prefix: &str) -> Result<Vec<(String, ObjectMeta)>, Failure> {
        let key = &self.key(prefix);
        self.ask(prefix, |server| async move {
            let (mut objects, mut found) = (server.list(Some(key)), Vec::new());
            while let Some(object) = timeout(SILENCE, objects.try_next()).await?? {
                let name = object.location.prefix_match(&self.prefix).map(Key::from_iter);
                found.extend(name.filter(|name| !name.is_root()).map(|name| (name.to_string(), object)));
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

    /// Every call may be repeated safely, so each server is tried in turn. The object's name picks
    /// the first, which spreads a table's shards over all of them.
    async fn ask<'a, T, F>(&'a self, name: &str, call: impl Fn(&'a AmazonS3) -> F) -> Result<T, Failure>
    where
        F: Future<Output = Result<T, Failure>>,
    {
        let (began, lane) = (Instant::now(), name.bytes().map(usize::from).sum());
        // Later rounds wait for every server, since the slowest may be the only one that can do it.
        let mut races_left = if self.persistence.is_zero() { 0 } else { self.servers.all().len() - 1 };
        loop {
            let mut failures = Vec::new();
            for attempt in self.servers.attempts(lane) {
                let Server { endpoint, client, .. } = attempt.server;
                let outcome = tokio::select! {
                    biased;
                    outcome = call(client) => outcome,
                    () = self.until_outrun(attempt.server).boxed(), if races_left > 0 => Err("it is far slower than another".into()),
                };
                races_left = races_left.saturating_sub(1);
                match outcome {
                    Ok(answer) => {
                        attempt.answered();
                        return Ok(answer);
                    }
                    Err(failure) => failures.push((endpoint, failure)),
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

    /// A long call may only be a large one, or the whole store may be busy. A read of nothing tells those from a server
    /// that is frozen, or that waits for a frozen peer, long before [`SILENCE`] would.
    async fn until_outrun(&self, server: &Server) {
        loop {
            let began = Instant::now();
            sleep(RACE_EVERY).await;
            let mut raced = server.raced.lock().await;
            if raced.is_none_or(|(ended, _)| ended < began) {
                let has_lost = timeout(LONGEST_RACE, self.loses_a_race(server)).await.unwrap_or(false);
                *raced = Some((Instant::now(), has_lost));
            }
            if raced.is_some_and(|(_, has_lost)| has_lost) {
                return;
            }
        }
    }

    async fn loses_a_race(&self, server: &Server) -> bool {
        let began = Instant::now();
        let others = self.servers.all().iter().filter(|&it| !std::ptr::eq(it, server));
        let winner = select_ok(others.map(|it| Box::pin(self.read_nothing(it))));
        let lead = winner.map_ok(drop).and_then(|()| async {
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
        unless_absent(server.client.get(&self.key(RACED_FOR)).await).map(drop)
    }

    fn key(&self, name: &str) -> Key {
        self.prefix.parts().chain(Key::from(name).parts()).collect()
    }
}

/// Hadoop and pyarrow leave an empty object, such as `year=2026/`, for each folder. The client drops that last slash, so a
/// marker is known by the objects below it. Any other empty object may be a part that was cut short.
fn without_folder_markers(mut objects: Vec<(String, ObjectMeta)>) -> Vec<(String, ObjectMeta)> {
    let above = |name: &String| Vec::from_iter(name.match_indices('/').map(|(at, _)| name[..at].to_owned()));
    let folders: HashSet<String> = objects.iter().flat_map(|(name, _)| above(name)).collect();
    objects
        .retain(|(name, object)| object.size > 0 || !(folders.contains(name) || name.ends_with("_$folder$")));
    objects
}

async fn download(found: GetResult) -> Result<Bytes, Failure> {
    let mut bytes = Vec::new();
    bytes.try_reserve_exact((found.range.end - found.range.start).try_into()?)?;
    let mut chunks = found.into_stream();
    while let Some(chunk) = timeout(SILENCE, chunks.try_next()).await?? {
        bytes.extend_from_slice(&chunk);
    }
    Ok(bytes.into())
}

fn builder(config: &StoreConfig, connect_timeout: Duration) -> Result<AmazonS3Builder, Failure> {
    // We time calls ourselves, by their size and their progress.
    let mut options = ClientOptions::new().with_timeout_disabled().with_connect_timeout(connect_timeout);
    if let Some(file) = &config.authority {
        let authorities = Certificate::from_pem_bundle(files::read(file)?.as_bytes())?;
        options = authorities.into_iter().fold(options, ClientOptions::with_root_certificate);
        options = options.with_no_system_certificates(true);
    }
    let mut builder = match &config.credentials {
        Some(file) => {
            // The parser's own message would quote the secret.
            let key: AccessKey = toml::from_str(&files::read(file)?).map_err(|_| {
                format!("{} must be TOML with `access_key_id` and `secret_access_key` only", file.display())
            })?;
            AmazonS3Builder::new()
                .with_access_key_id(key.access_key_id)
                .with_secret_access_key(key.secret_access_key)
        }
        None => AmazonS3Builder::from_env(),
    };
    if let Some(region) = &config.region {
        builder = builder.with_region(region);
    }
    Ok(builder
        .with_client_options(options)
        .with_http_connector(replies::Wary)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_disable_bulk_delete(true)
        // Under Object Lock, Amazon refuses a put that has no checksum. This one is far quicker than SHA-256.
        .with_checksum_algorithm(Checksum::CRC64NVME)
        // Signing a body would hash it on an async thread. TLS and our own digests protect it.
        .with_unsigned_payload(true))
}

fn at_endpoint(builder: AmazonS3Builder, endpoint: &str) -> Result<AmazonS3Builder, String> {
    let uri = endpoint.parse::<http::Uri>().unwrap_or_default();
    let builder = builder.with_config(AmazonS3ConfigKey::S3Endpoint, endpoint);
    match (uri.scheme_str(), uri.host()) {
        (Some("https"), _) => Ok(builder.with_allow_http(false)),
        // A web proxy that the environment names would read plain HTTP. The client ignores those only if it is given a
        // proxy, so it gets one that does not apply to this host.
        (Some("http"), Some(host)) if charter::is_loopback(host) => Ok(builder
            .with_allow_http(true)
            .with_proxy_url(endpoint)
            .with_proxy_excludes(host.trim_matches(['[', ']']))),
        _ => Err(format!("the endpoint {endpoint:?} must be https://host:port, or http:// on loopback")),
    }
}

/// Only S3's own word counts. A missing bucket, or a proxy with no server behind it, also gives a 404, and must not pass
/// for lost objects.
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
    // S3 also gives 400 for a body that the network has delayed, cut short or damaged.
    let is_bad_request = says(&["400 Bad Request"])
        && !says(&["RequestTimeout", "IncompleteBody", "BadDigest", "ChecksumMismatch"]);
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
