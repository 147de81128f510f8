//! The certificates that a store's servers show.

use std::time::Duration;

use anyhow::Context;
use reqwest::{Certificate, Client, tls::TlsInfo};

use super::StoreConfig;
use crate::{
    files,
    identity::{Expiry, tls},
};

const PATIENCE: Duration = Duration::from_secs(5);

impl StoreConfig {
    /// When the certificate of one of its `endpoints` expires. It fails unless that server shows a valid one.
    pub async fn expiry_at(&self, endpoint: &str) -> anyhow::Result<Expiry> {
        let _ = tls::provider().install_default();
        let mut client = Client::builder().tls_info(true).redirect(reqwest::redirect::Policy::none());
        if let Some(file) = &self.authority {
            client = client.tls_certs_only(Certificate::from_pem_bundle(files::read(file)?.as_bytes())?);
        }
        let reply = client.timeout(PATIENCE).build()?.head(endpoint).send().await?;
        let shown = reply.extensions().get::<TlsInfo>().and_then(TlsInfo::peer_certificate);
        Ok(Expiry::of(&shown.context("it shows no certificate")?.into())?)
    }
}

#[tokio::test]
async fn a_servers_own_certificate_is_read_although_it_refuses_the_call() {
    use tokio::io::{AsyncReadExt, AsyncWriteExt};

    let (key, mut terms) =
        (rcgen::KeyPair::generate().unwrap(), rcgen::CertificateParams::new(["127.0.0.1".into()]).unwrap());
    terms.not_after = time::OffsetDateTime::now_utc() + Duration::from_hours(24);
    let (certificate, folder) = (terms.self_signed(&key).unwrap(), tempfile::tempdir().unwrap());
    let authority = folder.path().join("authority.crt");
    std::fs::write(&authority, certificate.pem()).unwrap();
    let server = rustls::ServerConfig::builder_with_provider(tls::provider().into());
    let server = server.with_safe_default_protocol_versions().unwrap().with_no_client_auth();
    let server =
        server.with_single_cert(vec![certificate.der().clone()], key.serialize_der().try_into().unwrap());
    let acceptor = tokio_rustls::TlsAcceptor::from(std::sync::Arc::new(server.unwrap()));
    let listener = tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let endpoint = format!("https://{}", listener.local_addr().unwrap());
    let refuse = async {
        let mut stream = acceptor.accept(listener.accept().await.unwrap().0).await.unwrap();
        assert!(stream.read(&mut [0; 1024]).await.unwrap() > 0);
        stream.write_all(b"HTTP/1.1 403 Forbidden\r\n\r\n").await.unwrap();
        stream.shutdown().await.unwrap();
    };
    let config = StoreConfig { authority: Some(authority), ..StoreConfig::folder(folder.path()) };
    let expiry = tokio::join!(config.expiry_at(&endpoint), refuse).0.unwrap();
    assert!(expiry.is_within_days(2) && !expiry.has_passed());
}
