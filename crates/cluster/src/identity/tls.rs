//! From PEM to rustls: mutual TLS that carries HTTP/2.

use std::{fmt, sync::Arc};

use charter::{Digest, Member};
use parking_lot::RwLock;
use rustls::{
    ClientConfig, RootCertStore, ServerConfig, SignatureScheme,
    client::{ResolvesClientCert, Resumption, WebPkiServerVerifier},
    crypto::{CryptoProvider, ring::kx_group},
    pki_types::{CertificateDer, PrivateKeyDer, TrustAnchor, pem::PemObject},
    server::{ClientHello, ResolvesServerCert, WebPkiClientVerifier},
    sign::CertifiedKey,
};
use webpki::EndEntityCert;

use super::{Credentials, Expiry, IdentityError, bears, direct::Direct, pem::certificates, signer_name};
use crate::release::Release;

const HTTP2: &[u8] = b"h2";

/// A certificate with the private key that matches it.
#[derive(Clone)]
pub(crate) struct Certified {
    key: Arc<CertifiedKey>,
    pub expiry: Expiry,
    source: [Digest; 2],
}

fn digests(credentials: &Credentials) -> [Digest; 2] {
    [&credentials.certificate_pem, &credentials.key_pem].map(|pem| Digest::of(pem.as_bytes()))
}

impl Certified {
    pub fn new(credentials: &Credentials) -> Result<Self, IdentityError> {
        let chain = certificates("certificate", &credentials.certificate_pem)?;
        let expiry = Expiry::of_chain(&chain)?;
        let key = PrivateKeyDer::from_pem_slice(credentials.key_pem.as_bytes())
            .map_err(|_| IdentityError::unusable("private key", "it holds no key in PEM"))?;
        let certified = CertifiedKey::from_der(chain, key, &provider())
            .map_err(|error| IdentityError::unusable("pair of certificate and private key", error))?;
        Ok(Self { key: Arc::new(certified), expiry, source: digests(credentials) })
    }

    /// This is far cheaper than making another, which checks the key against the certificate.
    pub fn is_from(&self, credentials: &Credentials) -> bool {
        self.source == digests(credentials)
    }

    pub fn chain(&self) -> &[CertificateDer<'static>] {
        &self.key.cert
    }

    pub fn sign(&self, message: &[u8]) -> Result<Vec<u8>, IdentityError> {
        let schemes = provider().signature_verification_algorithms.supported_schemes();
        let signer = self.key.key.choose_scheme(&schemes);
        let signer = signer.ok_or_else(|| IdentityError::unusable("private key", "it cannot sign"))?;
        signer.sign(message).map_err(|error| IdentityError::unusable("private key", error))
    }

    /// A charter lists the keys that check its own signatures, so a forger could list his own. Our
    /// certificate names our member's true key, and that key has signed for the rest.
    pub fn check_signer(&self, member: &Member) -> Result<(), IdentityError> {
        let leaf = EndEntityCert::try_from(&self.chain()[0]).map_err(IdentityError::Stranger)?;
        let agrees = bears(&leaf, signer_name(&member.public_key));
        if agrees { Ok(()) } else { Err(IdentityError::OtherSigner(member.name.clone())) }
    }
}

/// What a node shows in its handshakes. All clones follow a renewal.
#[derive(Clone)]
pub struct Key(Arc<RwLock<Certified>>);

impl Key {
    pub fn new(credentials: &Credentials) -> Result<Self, IdentityError> {
        Ok(Self(Arc::new(RwLock::new(Certified::new(credentials)?))))
    }

    pub fn expiry(&self) -> Expiry {
        self.current().expiry
    }

    pub(crate) fn current(&self) -> Certified {
        self.0.read().clone()
    }

    pub(crate) fn replace(&self, renewed: Certified) {
        *self.0.write() = renewed;
    }

    pub(crate) fn client(&self, roots: Vec<TrustAnchor<'static>>) -> Result<ClientConfig, IdentityError> {
        let mut config = ClientConfig::builder_with_provider(provider().into())
            .with_safe_default_protocol_versions()
            .map_err(unusable_settings)?
            .with_root_certificates(RootCertStore { roots })
            .with_client_cert_resolver(Arc::new(self.clone()));
        config.alpn_protocols = vec![HTTP2.into()];
        // A resumed session would stand on the certificate that began it, even once that has expired.
        config.resumption = Resumption::disabled();
        Ok(config)
    }

    /// Like [`Self::client`], but one of `roots` must itself have signed the server's certificate.
    pub(crate) fn client_of_nodes(
        &self,
        roots: Vec<TrustAnchor<'static>>,
    ) -> Result<ClientConfig, IdentityError> {
        let mut config = self.client(Vec::new())?;
        let roots = Arc::new(RootCertStore { roots });
        let verifier = WebPkiServerVerifier::builder_with_provider(roots, provider().into()).build();
        config.dangerous().set_certificate_verifier(Arc::new(Direct(verifier.map_err(unusable_settings)?)));
        Ok(config)
    }

    pub(crate) fn server(&self, roots: Vec<TrustAnchor<'static>>) -> Result<ServerConfig, IdentityError> {
        let provider = Arc::new(quick_provider());
        let roots = Arc::new(RootCertStore { roots });
        let verifier = WebPkiClientVerifier::builder_with_provider(roots, provider.clone()).build();
        let mut config = ServerConfig::builder_with_provider(provider)
            .with_safe_default_protocol_versions()
            .map_err(unusable_settings)?
            .with_client_cert_verifier(Arc::new(Direct(verifier.map_err(unusable_settings)?)))
            .with_cert_resolver(Arc::new(self.clone()));
        config.alpn_protocols = Release::ours().protocols();
        Ok(config)
    }
}

impl ResolvesServerCert for Key {
    fn resolve(&self, _: ClientHello<'_>) -> Option<Arc<CertifiedKey>> {
        Some(self.current().key)
    }
}

impl ResolvesClientCert for Key {
    fn resolve(&self, _: &[&[u8]], _: &[SignatureScheme]) -> Option<Arc<CertifiedKey>> {
        Some(self.current().key)
    }

    fn has_certs(&self) -> bool {
        true
    }
}

impl fmt::Debug for Key {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Key(..)")
    }
}

/// The one source of cryptography for TLS.
#[expect(deprecated, reason = "ring has no post-quantum key exchange, but needs only a C compiler")]
pub fn provider() -> CryptoProvider {
    let kx_groups = vec![kx_group::X25519, kx_group::SECP256R1, kx_group::SECP384R1];
    CryptoProvider { kx_groups, ..rustls::crypto::ring::default_provider() }
}

/// A server's cryptography, without the key exchange over P-384. That takes over ten times as long as the others, and
/// rustls chooses it whenever both sides have it. Certificates with such keys work all the same.
pub(crate) fn quick_provider() -> CryptoProvider {
    CryptoProvider { kx_groups: vec![kx_group::X25519, kx_group::SECP256R1], ..provider() }
}

/// For an HTTP client that wants settings for TLS although it will use none.
pub(crate) fn trusting_nobody() -> ClientConfig {
    ClientConfig::builder_with_provider(provider().into())
        .with_safe_default_protocol_versions()
        .expect("the provider has the default versions")
        .with_root_certificates(RootCertStore::empty())
        .with_no_client_auth()
}

/// The authorities in `pem`, which errors call `what`.
pub fn anchors(what: &str, pem: &str) -> Result<Vec<TrustAnchor<'static>>, IdentityError> {
    let anchor = |certificate| match webpki::anchor_from_trusted_cert(certificate) {
        Ok(anchor) => Ok(anchor.to_owned()),
        Err(error) => Err(IdentityError::unusable(what, error)),
    };
    certificates(what, pem)?.iter().map(anchor).collect()
}

fn unusable_settings(error: impl ToString) -> IdentityError {
    IdentityError::unusable("TLS configuration", error)
}
