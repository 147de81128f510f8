use charter::Role;
use rcgen::{
    BasicConstraints, CertificateParams, DistinguishedName, DnType, ExtendedKeyUsagePurpose, IsCa, Issuer,
    KeyPair, KeyUsagePurpose, PKCS_ECDSA_P256_SHA256,
};
use time::{Duration, OffsetDateTime};

use super::{Credentials, IdentityError, Key, role_name};

/// A node whose clock is far behind must still be able to talk.
const BACKDATING: Duration = Duration::days(400);
pub const LONGEST_LIFE_DAYS: u32 = 3650;

/// One member's certificate authority. Its certificate is in the charter; its key stays at home.
pub struct Authority {
    certificate_pem: String,
    issuer: Issuer<'static, KeyPair>,
}

impl Authority {
    pub fn generate(member: &str) -> Result<Self, IdentityError> {
        let mut params = params(&format!("Tribunal authority of {member}"), Vec::new(), LONGEST_LIFE_DAYS)?;
        params.is_ca = IsCa::Ca(BasicConstraints::Constrained(0));
        params.key_usages = vec![KeyUsagePurpose::KeyCertSign];
        let key = new_key()?;
        Ok(Self { certificate_pem: params.self_signed(&key)?.pem(), issuer: Issuer::new(params, key) })
    }

    pub fn from_pem(certificate_pem: &str, key_pem: &str) -> Result<Self, IdentityError> {
        let credentials = Credentials { certificate_pem: certificate_pem.into(), key_pem: key_pem.into() };
        // Nothing below would notice a key that is not the certificate's.
        Key::new(&credentials)?;
        let issuer = Issuer::from_ca_cert_pem(certificate_pem, KeyPair::from_pem(key_pem)?)?;
        Ok(Self { certificate_pem: credentials.certificate_pem, issuer })
    }

    pub fn certificate_pem(&self) -> String {
        self.certificate_pem.clone()
    }

    pub fn key_pem(&self) -> String {
        self.issuer.key().serialize_pem()
    }

    pub fn issue(&self, node_name: &str, role: Role) -> Result<Credentials, IdentityError> {
        self.issue_for_host(node_name, &role_name(role))
    }

    /// Credentials for a DNS name or an IP address, as etcd and S3 servers need.
    pub fn issue_for_host(&self, name: &str, host: &str) -> Result<Credentials, IdentityError> {
        self.certify(name, vec![host.to_owned()], LONGEST_LIFE_DAYS)
    }

    pub fn certify(&self, name: &str, hosts: Vec<String>, days: u32) -> Result<Credentials, IdentityError> {
        let mut params = params(name, hosts, days)?;
        params.is_ca = IsCa::ExplicitNoCa;
        // Python refuses a certificate without it, since 3.13.
        params.use_authority_key_identifier_extension = true;
        params.key_usages = vec![KeyUsagePurpose::DigitalSignature];
        params.extended_key_usages =
            vec![ExtendedKeyUsagePurpose::ServerAuth, ExtendedKeyUsagePurpose::ClientAuth];
        let key = new_key()?;
        let certificate = params.signed_by(&key, &self.issuer)?;
        Ok(Credentials { certificate_pem: certificate.pem(), key_pem: key.serialize_pem() })
    }
}

/// A new P-256 key. The library's default is P-384, which signs over ten times slower, but is still accepted.
fn new_key() -> Result<KeyPair, rcgen::Error> {
    KeyPair::generate_for(&PKCS_ECDSA_P256_SHA256)
}

fn params(name: &str, hosts: Vec<String>, days: u32) -> Result<CertificateParams, rcgen::Error> {
    let mut params = CertificateParams::new(hosts)?;
    params.distinguished_name = DistinguishedName::new();
    params.distinguished_name.push(DnType::CommonName, name);
    let now = OffsetDateTime::now_utc();
    (params.not_before, params.not_after) = (now - BACKDATING, now + Duration::days(days.into()));
    Ok(params)
}
