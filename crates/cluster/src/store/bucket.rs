//! Named objects in an S3 bucket, which any of several servers can reach.

use std::{collections::BTreeMap, error::Error, fs, path::Path, time::Duration};

use bytes::Bytes;
use futures::TryStreamExt;
use object_store::{
    Certificate, ClientOptions, ObjectStore, ObjectStoreExt, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey},
    path::Path as Key,
};
use serde::Deserialize;
use tokio::time::{Instant, sleep, timeout};

use super::StoreConfig;
use crate::{explain, failover::FailoverList, identity::tls, net};

/// How long a server may stay silent before the next is tried.
const SILENCE: Duration = Duration::from_secs(10);
/// An upload shows no progress, so it is allowed the time that it would take at this rate.
const SLOWEST_UPLOAD_BYTES_PER_S: u64 = 2 << 20;
/// For this long, a call that every server failed goes round again. SeaweedFS takes no writes for
/// about 20 s after it loses its leading master.
const PERSISTENCE: Duration = Duration::from_secs(45);
const ROUND_PAUSE: Duration = Duration::from_millis(250);

pub type Failure = Box<dyn Error + Send + Sync>;

pub struct Bucket {
    servers: FailoverList<Server>,
    prefix: Key,
    persistence: Duration,
}

struct Server {
    endpoint: String,
    client: AmazonS3,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AccessKey {
    access_key_id: String,
    secret_access_key: String,
}

impl Bucket {
    /// `location` is `bucket` or `bucket/prefix`.
    pub fn open(location: &str, config: &StoreConfig) -> Result<Self, Failure> {
        // The HTTP client takes its cryptography from this global. It is fine if it is already set.
        let _ = tls::provider().install_default();
        let (bucket, prefix) = location.split_once('/').unwrap_or((location, ""));
        let builder = builder(config)?.with_bucket_name(bucket);
        let from_environment = builder.get_config_value(&AmazonS3ConfigKey::Endpoint);
        let endpoints = match &config.endpoints[..] {
            [] => vec![from_environment.as_deref()],
            listed => listed.iter().map(|endpoint| Some(endpoint.as_str())).collect(),
        };
        let server = |endpoint: Option<&str>| {
            let builder = match endpoint {
                Some(endpoint) => {
                    builder.clone().with_endpoint(endpoint).with_allow_http(is_plain(endpoint)?)
                }
                None => builder.clone(),
            };
            Ok(Server { endpoint: endpoint.unwrap_or("Amazon S3").to_owned(), client: builder.build()? })
        };
        let servers = endpoints.into_iter().map(server).collect::<Result<_, Failure>>()?;
        Ok(Self {
            servers: FailoverList::new(servers).ok_or("there is no endpoint")?,
            prefix: Key::parse(prefix)?,
            persistence: PERSISTENCE,
        })
    }

    /// Makes each call try every server once, and no more.
    pub fn without_retries(self) -> Self {
        Self { persistence: Duration::ZERO, ..self }
    }

    pub async fn put(&self, name: &str, bytes: Bytes) -> Result<(), Failure> {
        let key = &self.key(name);
        let patience = SILENCE + Duration::from_secs(bytes.len() as u64 / SLOWEST_UPLOAD_BYTES_PER_S);
        let bytes = &bytes;
        self.ask(name, |server| async move {
            Ok(timeout(patience, server.put(key, bytes.clone().into())).await??)
        })
        .await
        .map(drop)
    }

    pub async fn get(&self, name: &str) -> Result<Option<Bytes>, Failure> {
        let key = &self.key(name);
        self.ask(name, |server| async move {
            let Some(found) = unless_absent(timeout(SILENCE, server.get(key)).await?)? else {
                return Ok(None);
            };
            let mut bytes = Vec::new();
            bytes.try_reserve_exact(found.meta.size.try_into()?)?;
            let mut chunks = found.into_stream();
            while let Some(chunk) = timeout(SILENCE, chunks.try_next()).await?? {
                bytes.extend_from_slice(&chunk);
            }
            Ok(Some(bytes.into()))
        })
        .await
    }

    /// The size of each object, by its name.
    pub async fn list(&self, prefix: &str) -> Result<BTreeMap<String, u64>, Failure> {
        let key = &self.key(prefix);
        self.ask(prefix, |server| async move {
            let (mut objects, mut sizes) = (server.list(Some(key)), BTreeMap::new());
            while let Some(object) = timeout(SILENCE, objects.try_next()).await?? {
                let parts = object.location.prefix_match(&self.prefix);
                sizes.extend(parts.map(|parts| (Key::from_iter(parts).to_string(), object.size)));
            }
            Ok(sizes)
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
        loop {
            let mut failures = Vec::new();
            for attempt in self.servers.attempts(lane) {
                let Server { endpoint, client } = attempt.server;
                match call(client).await {
                    Ok(answer) => {
                        attempt.answered();
                        return Ok(answer);
                    }
                    Err(failure) => failures.push((endpoint, failure)),
                }
            }
            if began.elapsed() >= self.persistence || failures.iter().all(|(_, failure)| is_refusal(failure))
            {
                let reason =
                    |(endpoint, failure): (_, Failure)| format!("{endpoint}: {}", explain(&*failure));
                return Err(failures.into_iter().map(reason).collect::<Vec<_>>().join("; ").into());
            }
            sleep(ROUND_PAUSE).await;
        }
    }

    fn key(&self, name: &str) -> Key {
        self.prefix.parts().chain(Key::from(name).parts()).collect()
    }
}

fn builder(config: &StoreConfig) -> Result<AmazonS3Builder, Failure> {
    // We time calls ourselves, by their size and their progress.
    let mut options = ClientOptions::new().with_timeout_disabled().with_connect_timeout(net::CONNECT_TIMEOUT);
    if let Some(file) = &config.authority {
        let authorities = Certificate::from_pem_bundle(read(file)?.as_bytes())?;
        options = authorities.into_iter().fold(options, ClientOptions::with_root_certificate);
        options = options.with_no_system_certificates(true);
    }
    let mut builder = match &config.credentials {
        Some(file) => {
            // The parser's own message would quote the secret.
            let key: AccessKey = toml::from_str(&read(file)?).map_err(|_| {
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
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_disable_bulk_delete(true)
        // Signing a body would hash it on an async thread. TLS and our own digests protect it.
        .with_unsigned_payload(true))
}

fn read(file: &Path) -> Result<String, String> {
    fs::read_to_string(file).map_err(|error| format!("cannot read {}: {error}", file.display()))
}

fn is_plain(endpoint: &str) -> Result<bool, String> {
    let uri = endpoint.parse::<http::Uri>().unwrap_or_default();
    match (uri.scheme_str(), uri.host()) {
        (Some("https"), _) => Ok(false),
        (Some("http"), Some(host)) if net::is_loopback(host) => Ok(true),
        _ => Err(format!("the endpoint {endpoint:?} must be https://host:port, or http:// on loopback")),
    }
}

/// A missing bucket is a mistake in the configuration, and must not pass for lost objects.
fn unless_absent<T>(result: object_store::Result<T>) -> Result<Option<T>, Failure> {
    match result {
        Err(object_store::Error::NotFound { source, .. }) if !explain(&*source).contains("NoSuchBucket") => {
            Ok(None)
        }
        result => Ok(Some(result?)),
    }
}

/// Whether the server understood and said no, which asking again will not change.
fn is_refusal(failure: &Failure) -> bool {
    use object_store::Error::{NotFound, PermissionDenied, Unauthenticated};
    matches!(failure.downcast_ref(), Some(NotFound { .. } | PermissionDenied { .. } | Unauthenticated { .. }))
}
