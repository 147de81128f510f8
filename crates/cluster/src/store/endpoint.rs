//! One S3 server's client, as a store's configuration describes it.

use std::time::Duration;

use futures::future::BoxFuture;
use http::{Method, Request, Response, StatusCode};
use object_store::{
    Certificate, ClientOptions, ObjectStoreExt, RetryConfig,
    aws::{AmazonS3, AmazonS3Builder, AmazonS3ConfigKey, AwsAuthorizer, Checksum},
    client::{HttpClient, HttpConnector},
    path::Path as Key,
    signer::Signer,
};
use serde::Deserialize;

use super::{StoreConfig, bucket::Failure, calls::Server, failures::unless_absent, replies};
use crate::{files, identity::tls};

/// A name that no object has, for probes.
const ABSENT: &str = "no-such-object";
/// The client's own default.
const REGION: &str = "us-east-1";

pub struct Endpoint {
    name: String,
    pub client: AmazonS3,
    /// A key of the store's that no object has.
    pub absent: Key,
    /// For the calls that `client` lacks.
    http: HttpClient,
    region: String,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct AccessKey {
    access_key_id: String,
    secret_access_key: String,
}

impl Endpoint {
    /// An endpoint for each of the configuration's `endpoints`, or else the environment's, or else Amazon's.
    pub fn all(
        bucket: &str,
        prefix: &Key,
        config: &StoreConfig,
        connect_timeout: Duration,
    ) -> Result<Vec<Self>, Failure> {
        // The HTTP client takes its cryptography from this global. It is fine if it is already set.
        let _ = tls::provider().install_default();
        let (builder, options) =
            (builder(config)?.with_bucket_name(bucket), options(config, connect_timeout)?);
        let from_environment = [AmazonS3ConfigKey::S3Endpoint, AmazonS3ConfigKey::Endpoint]
            .iter()
            .find_map(|key| builder.get_config_value(key));
        let addresses = match &config.endpoints[..] {
            [] => vec![from_environment.as_deref()],
            listed => listed.iter().map(|address| Some(address.as_str())).collect(),
        };
        let open = |address: Option<&str>| {
            let (builder, options) = match address {
                Some(address) => (
                    builder.clone().with_config(AmazonS3ConfigKey::S3Endpoint, address),
                    at_address(options.clone(), address)?,
                ),
                None => (builder.clone(), options.clone()),
            };
            let (name, http) = (address.unwrap_or("Amazon S3").to_owned(), replies::Wary.connect(&options)?);
            let region = builder.get_config_value(&AmazonS3ConfigKey::Region).unwrap_or(REGION.into());
            let client = builder.with_client_options(options).build()?;
            Ok(Self { name, client, absent: prefix.clone().join(ABSENT), http, region })
        };
        addresses.into_iter().map(open).collect()
    }

    /// Makes a raw call about an object, or with the empty key about the bucket. Only a status that tells of the
    /// server's own trouble is an error.
    ///
    /// The call is signed in a header, as the client's are. Garage holds a signed URL to a stricter clock.
    pub async fn call(
        &self,
        method: Method,
        key: &Key,
        query: &[(&str, &str)],
        body: &str,
    ) -> Result<Response<String>, Failure> {
        // The client shows an object's address only in a signed URL.
        let mut url = self.client.signed_url(method.clone(), key, Duration::from_secs(1)).await?;
        url.set_query(None);
        query.iter().for_each(|(name, value)| _ = url.query_pairs_mut().append_pair(name, value));
        let mut request =
            Request::builder().method(&method).uri(url.as_str()).body(body.to_owned().into())?;
        let credential = self.client.credentials().get_credential().await?;
        AwsAuthorizer::new(&credential, "s3", &self.region).try_authorize(&mut request, None)?;
        let (head, body) = self.http.execute(request).await?.into_parts();
        let is_trouble = head.status.is_server_error() && head.status != StatusCode::NOT_IMPLEMENTED;
        if is_trouble || head.status == StatusCode::TOO_MANY_REQUESTS {
            return Err(format!("a {method} was answered with {}", head.status).into());
        }
        Ok(Response::from_parts(head, String::from_utf8_lossy(&body.bytes().await?).into()))
    }
}

impl Server for Endpoint {
    fn name(&self) -> &str {
        &self.name
    }

    fn read_nothing(&self) -> BoxFuture<'_, Result<(), Failure>> {
        Box::pin(async { unless_absent(self.client.get(&self.absent).await).map(drop) })
    }
}

fn options(config: &StoreConfig, connect_timeout: Duration) -> Result<ClientOptions, Failure> {
    // We time calls ourselves, by their size and their progress.
    let options = ClientOptions::new().with_timeout_disabled().with_connect_timeout(connect_timeout);
    let Some(file) = &config.authority else { return Ok(options) };
    let authorities = Certificate::from_pem_bundle(files::read(file)?.as_bytes())?;
    Ok(authorities
        .into_iter()
        .fold(options, ClientOptions::with_root_certificate)
        .with_no_system_certificates(true))
}

fn builder(config: &StoreConfig) -> Result<AmazonS3Builder, Failure> {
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
        .with_http_connector(replies::Wary)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() })
        .with_disable_bulk_delete(true)
        // Under Object Lock, Amazon refuses a put that has no checksum. This one is far quicker than SHA-256.
        .with_checksum_algorithm(Checksum::CRC64NVME)
        // Signing a body would hash it on an async thread. TLS and our own digests protect it.
        .with_unsigned_payload(true))
}

fn at_address(options: ClientOptions, address: &str) -> Result<ClientOptions, String> {
    let uri = address.parse::<http::Uri>().unwrap_or_default();
    match (uri.scheme_str(), uri.host()) {
        (Some("https"), _) => Ok(options.with_allow_http(false)),
        // A web proxy that the environment names would read plain HTTP. The client ignores those only if it is given a
        // proxy, so it gets one that does not apply to this host.
        (Some("http"), Some(host)) if charter::is_loopback(host) => Ok(options
            .with_allow_http(true)
            .with_proxy_url(address)
            .with_proxy_excludes(host.trim_matches(['[', ']']))),
        _ => Err(format!("the endpoint {address:?} must be https://host:port, or http:// on loopback")),
    }
}
