//! From PEM to rustls: mutual TLS that carries HTTP/2.

use std::sync::Arc;

use rustls::{
    ClientConfig, RootCertStore, ServerConfig,
    crypto::CryptoProvider,
    pki_types::{CertificateDer, PrivateKeyDer, TrustAnchor, pem::PemObject},
    server::WebPkiClientVerifier,
    sign::{CertifiedKey, SingleCertAndKey},
};

use super::{Credentials, IdentityError};

const HTTP2: &[u8] = b"h2";

/// A certificate with the private key that matches it.
#[derive(Clone)]
pub struct Key(Arc<CertifiedKey>);

impl Key {
    pub fn new(credentials: &Credentials) -> Result<Self, IdentityError> {
        let chain = certificates("certificate", &credentials.certificate_pem)?;
        let key = PrivateKeyDer::from_pem_slice(credentials.key_pem.as_bytes())
            .map_err(|error| IdentityError::unusable("private key", error))?;
        let certified = CertifiedKey::from_der(chain, key, &provider())
            .map_err(|error| IdentityError::unusable("pair of certificate and private key", error))?;
        Ok(Self(Arc::new(certified)))
    }

    pub fn chain(&self) -> &[CertificateDer<'static>] {
        &self.0.cert
    }

    pub fn client(&self, roots: Vec<TrustAnchor<'static>>) -> Result<ClientConfig, IdentityError> {
        let mut config = ClientConfig::builder_with_provider(provider().into())
            .with_safe_default_protocol_versions()
            .map_err(unusable_settings)?
            .with_root_certificates(RootCertStore { roots })
            .with_client_cert_resolver(self.resolver());
        config.alpn_protocols = vec![HTTP2.into()];
        Ok(config)
    }

    pub fn server(&self, roots: Vec<TrustAnchor<'static>>) -> Result<ServerConfig, IdentityError> {
        let provider = Arc::new(provider());
        let roots = Arc::new(RootCertStore { roots });
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build();
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .map_err(unusable_settings)?
            .with_client_cert_verifier(verifier.map_err(unusable_settings)?)
            .with_cert_resolver(self.resolver());
        config.alpn_protocols = vec![HTTP2.into()];
        Ok(config)
    }

    fn resolver(&self) -> Arc<SingleCertAndKey> {
        Arc::new(self.0.clone().into())
    }
}

/// The one source of cryptography for TLS.
#[expect(deprecated, reason = "ring has no post-quantum key exchange, but needs only a C compiler")]
pub fn provider() -> CryptoProvider {
    rustls::crypto::ring::default_provider()
}

/// The authorities in `pem`, which errors call `what`.
pub fn anchors(what: &str, pem: &str) -> Result<Vec<TrustAnchor<'static>>, IdentityError> {
    let anchor = |certificate| match webpki::anchor_from_trusted_cert(certificate) {
        Ok(anchor) => Ok(anchor.to_owned()),
        Err(error) => Err(IdentityError::unusable(what, error)),
    };
    certificates(what, pem)?.iter().map(anchor).collect()
}

fn certificates(what: &str, pem: &str) -> Result<Vec<CertificateDer<'static>>, IdentityError> {
    match CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<Vec<_>, _>>() {
        Ok(none) if none.is_empty() => Err(IdentityError::unusable(what, "it holds no certificate in PEM")),
        read => read.map_err(|error| IdentityError::unusable(what, error)),
    }
}

fn unusable_settings(error: impl ToString) -> IdentityError {
    IdentityError::unusable("TLS configuration", error)
}
