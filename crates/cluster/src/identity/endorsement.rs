//! A node's signature on something that is stored, under the key of its certificate.

use charter::Digest;
use rustls::pki_types::{CertificateDer, UnixTime};
use serde::{Deserialize, Serialize};
use webpki::EndEntityCert;

use super::{Expiry, Identity, IdentityError, Peer, tls};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Endorsement {
    #[serde(with = "hex")]
    certificate: Vec<u8>,
    #[serde(with = "hex")]
    signature: Vec<u8>,
}

impl Identity {
    pub fn endorse(&self, statement: Digest) -> Result<Endorsement, IdentityError> {
        let key = self.key.current();
        Ok(Endorsement { certificate: key.chain()[0].to_vec(), signature: key.sign(&message(statement))? })
    }

    /// Whose it is, if it is on this statement. It outlasts its certificate, but not that authority's place in the charter.
    pub fn endorser(&self, statement: Digest, endorsement: &Endorsement) -> Option<Peer> {
        let chain = [CertificateDer::from(&endorsement.certificate[..])];
        let last_second = Expiry::of(&chain[0]).ok()?.unix_seconds.try_into().ok()?;
        let at = UnixTime::since_unix_epoch(std::time::Duration::from_secs(last_second));
        let peer = self.authorities.recognise(&chain, at).ok()?;
        let (leaf, message) = (EndEntityCert::try_from(&chain[0]).ok()?, message(statement));
        let mut algorithms = tls::provider().signature_verification_algorithms.all.iter();
        algorithms
            .any(|&it| leaf.verify_signature(it, &message, &endorsement.signature).is_ok())
            .then_some(peer)
    }
}

/// What is signed. Handshakes use the same key, but all that TLS signs is longer, so neither passes for the other.
fn message(statement: Digest) -> Vec<u8> {
    [&b"tribunal endorsement"[..], &statement.0].concat()
}
