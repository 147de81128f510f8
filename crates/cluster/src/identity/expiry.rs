use std::fmt;

use rustls::pki_types::CertificateDer;
use time::OffsetDateTime;

use super::{IdentityError, pem};

/// When a certificate stops being valid.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Expiry {
    pub unix_seconds: i64,
}

impl Expiry {
    pub fn of(certificate: &CertificateDer<'_>) -> Result<Self, IdentityError> {
        let (_, parsed) = x509_parser::parse_x509_certificate(certificate)
            .map_err(|error| IdentityError::unusable("certificate", error))?;
        Ok(Self { unix_seconds: parsed.validity().not_after.timestamp() })
    }

    /// Of the first certificate in `pem`.
    pub fn of_pem(pem: &str) -> Result<Self, IdentityError> {
        Self::of(&pem::certificates("certificate", pem)?[0])
    }

    /// When the first certificate of a chain expires, since a chain is good only while every link is.
    pub fn of_chain(chain: &[CertificateDer<'_>]) -> Result<Self, IdentityError> {
        Self::of_each(chain)?.min().ok_or_else(|| IdentityError::unusable("certificate", "there is none"))
    }

    /// When the last authority in `pem` expires, since an old one stays beside its successor during a rotation.
    pub fn of_authorities(pem: &str) -> Result<Self, IdentityError> {
        let last = Self::of_each(&pem::certificates("authority", pem)?)?.max();
        last.ok_or_else(|| IdentityError::unusable("authority", "there is none"))
    }

    fn of_each(certificates: &[CertificateDer<'_>]) -> Result<std::vec::IntoIter<Self>, IdentityError> {
        Ok(certificates.iter().map(Self::of).collect::<Result<Vec<_>, _>>()?.into_iter())
    }

    pub fn has_passed(self) -> bool {
        self.is_within_days(0)
    }

    pub fn is_within_days(self, days: i64) -> bool {
        self.unix_seconds <= OffsetDateTime::now_utc().unix_timestamp() + days * 86_400
    }
}

impl fmt::Display for Expiry {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match OffsetDateTime::from_unix_timestamp(self.unix_seconds) {
            Ok(moment) => moment.date().fmt(f),
            Err(_) => f.write_str("no date"),
        }
    }
}
