//! Certificates and keys as they are kept in files.

use std::{fmt, path::Path};

use rustls::pki_types::{CertificateDer, pem::PemObject};

use super::IdentityError;
use crate::files;

/// A node's certificate and its private key.
#[derive(Clone)]
pub struct Credentials {
    pub certificate_pem: String,
    pub key_pem: String,
}

impl Credentials {
    pub(crate) fn read(certificate: &Path, key: &Path) -> anyhow::Result<Self> {
        Ok(Self { certificate_pem: files::read(certificate)?, key_pem: files::read(key)? })
    }
}

impl fmt::Debug for Credentials {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Credentials(..)")
    }
}

/// At least one.
pub(super) fn certificates(what: &str, pem: &str) -> Result<Vec<CertificateDer<'static>>, IdentityError> {
    match CertificateDer::pem_slice_iter(pem.as_bytes()).collect::<Result<Vec<_>, _>>() {
        Ok(none) if none.is_empty() => Err(IdentityError::unusable(what, "it holds no certificate in PEM")),
        read => read.map_err(|error| IdentityError::unusable(what, error)),
    }
}
