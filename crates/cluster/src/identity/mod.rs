//! Who a node is. A certificate states its own role, but never its member: that is whichever
//! member's authority signed it, so no member can mint another's identity.

mod authority;
pub(crate) mod tls;

use std::sync::Arc;

pub use authority::{Authority, Credentials};
use charter::{Charter, MemberId, Role};
use rustls::{
    ClientConfig, ServerConfig,
    pki_types::{CertificateDer, ServerName, TrustAnchor, UnixTime},
};
pub use tls::provider;
use webpki::{EndEntityCert, KeyUsage};

/// What a certificate proves about its holder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Peer {
    pub member: MemberId,
    pub role: Role,
}

impl Peer {
    /// Who sent a request that arrived through [`crate::net::serve`].
    pub fn of<T>(request: &tonic::Request<T>) -> Result<Self, tonic::Status> {
        let peer = request.extensions().get().copied();
        peer.ok_or_else(|| tonic::Status::unauthenticated("the request came with no certificate"))
    }
}

#[derive(Debug, thiserror::Error)]
pub enum IdentityError {
    #[error("cannot make or read a certificate: {0}")]
    Certificate(#[from] rcgen::Error),
    #[error("the {what} is unusable: {reason}")]
    Unusable { what: String, reason: String },
    #[error("the charter gives {0} and {1} authorities with the same name or key; each needs its own")]
    SharedAuthority(String, String),
    #[error("no authority in the charter vouches for the certificate ({0})")]
    Stranger(webpki::Error),
    #[error("the certificate must name exactly one role, such as `gateway.tribunal`")]
    NoRole,
}

impl IdentityError {
    fn unusable(what: impl Into<String>, reason: impl ToString) -> Self {
        Self::Unusable { what: what.into(), reason: reason.to_string() }
    }
}

/// A node's own credentials, and the charter by which it recognises others.
#[derive(Clone)]
pub struct Identity {
    peer: Peer,
    charter: Arc<Charter>,
    authorities: Arc<Authorities>,
    key: tls::Key,
}

impl Identity {
    pub fn new(charter: Arc<Charter>, credentials: &Credentials) -> Result<Self, IdentityError> {
        let authorities = Arc::new(Authorities::of(&charter)?);
        let key = tls::Key::new(credentials)?;
        Ok(Self { peer: authorities.recognise(key.chain())?, charter, authorities, key })
    }

    /// Who we are, by our own certificate.
    pub fn peer(&self) -> Peer {
        self.peer
    }

    pub fn charter(&self) -> &Arc<Charter> {
        &self.charter
    }

    /// Names a peer for people: "telecom's trainer".
    pub fn describe(&self, peer: Peer) -> String {
        format!("{}'s {}", self.charter.name(peer.member), peer.role)
    }

    pub(crate) fn recognise(&self, chain: &[CertificateDer<'_>]) -> Result<Peer, IdentityError> {
        self.authorities.recognise(chain)
    }

    /// TLS that completes only with a certificate from `member`'s authority.
    pub(crate) fn client_tls(&self, member: MemberId) -> Result<ClientConfig, IdentityError> {
        let authority = self.authorities.0.get(member.index()).cloned();
        self.key.client(authority.into_iter().collect())
    }

    /// TLS that completes only with a certificate from some member's authority.
    pub(crate) fn server_tls(&self) -> Result<ServerConfig, IdentityError> {
        self.key.server(self.authorities.0.clone())
    }
}

/// The DNS name by which a certificate states its role.
pub(crate) fn role_name(role: Role) -> String {
    format!("{role}.tribunal")
}

/// Each member's authority, in the charter's order.
struct Authorities(Vec<TrustAnchor<'static>>);

impl Authorities {
    /// Names must differ, so that a certificate's issuer points to one member only. Otherwise a
    /// member could list a look-alike of another's authority, and have their nodes taken for its own.
    fn of(charter: &Charter) -> Result<Self, IdentityError> {
        let mut anchors: Vec<TrustAnchor> = Vec::new();
        for member in &charter.members {
            let what = format!("authority of {} in the charter", member.name);
            let [anchor] = <[_; 1]>::try_from(tls::anchors(&what, &member.authority)?)
                .map_err(|_| IdentityError::unusable(what, "it must be exactly one certificate"))?;
            let alike = |other: &TrustAnchor| {
                other.subject == anchor.subject
                    || other.subject_public_key_info == anchor.subject_public_key_info
            };
            if let Some(earlier) = anchors.iter().position(alike) {
                let earlier = charter.members[earlier].name.clone();
                return Err(IdentityError::SharedAuthority(earlier, member.name.clone()));
            }
            anchors.push(anchor);
        }
        Ok(Self(anchors))
    }

    /// Intermediates are ignored: only a direct signature counts, so no chain leads from one
    /// member's certificates to another's authority.
    fn recognise(&self, chain: &[CertificateDer<'_>]) -> Result<Peer, IdentityError> {
        let stranger = IdentityError::Stranger;
        let leaf = chain.first().ok_or(stranger(webpki::Error::UnknownIssuer))?;
        let leaf = EndEntityCert::try_from(leaf).map_err(stranger)?;
        let issuer = self.0.iter().position(|anchor| anchor.subject.as_ref() == leaf.issuer());
        let index = issuer.ok_or(stranger(webpki::Error::UnknownIssuer))?;
        let algorithms = tls::provider().signature_verification_algorithms.all;
        let authority = &self.0[index..=index];
        leaf.verify_for_usage(
            algorithms,
            authority,
            &[],
            UnixTime::now(),
            KeyUsage::client_auth(),
            None,
            None,
        )
        .map_err(stranger)?;

        let mut roles = Role::ALL.into_iter().filter(|&role| {
            ServerName::try_from(role_name(role))
                .is_ok_and(|name| leaf.verify_is_valid_for_subject_name(&name).is_ok())
        });
        match (roles.next(), roles.next()) {
            (Some(role), None) => Ok(Peer { member: MemberId(index as u8), role }),
            _ => Err(IdentityError::NoRole),
        }
    }
}
