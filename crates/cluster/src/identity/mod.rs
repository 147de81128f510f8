//! Who a node is. A certificate states its own role, but never its member: that is whichever
//! member's authority signed it, so no member can mint another's identity.

mod authority;
mod charter_file;
mod direct;
mod endorsement;
mod expiry;
mod keys;
mod pem;

pub(crate) mod tls;

use std::sync::Arc;

pub use authority::{Authority, LONGEST_LIFE_DAYS};
use charter::{Charter, MemberId, PublicKey, Role};
pub use charter_file::CharterFile;
pub use endorsement::Endorsement;
pub use expiry::Expiry;
pub use keys::{Keys, read_secret};
pub use pem::Credentials;
use rustls::{
    ClientConfig, ServerConfig,
    pki_types::{CertificateDer, ServerName, TrustAnchor, UnixTime},
};
pub(crate) use tls::quick_provider;
pub use tls::{Key, provider};
use webpki::{EndEntityCert, KeyUsage};

use crate::{quota::Accounts, release::Release};

/// For one member: the authority in use, and during a rotation its predecessor.
const MAX_AUTHORITIES: usize = 2;
/// Of one authority's certificate. Those from `tribunal keys` have about 400.
const MAX_AUTHORITY_BYTES: usize = 2048;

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
    #[error("the certificate expired on {0}; issue another with `tribunal keys issue`")]
    Expired(Expiry),
    #[error(
        "the charter gives {0} a signing key other than the one that {0}'s own certificate names; \
         the charter is forged, or the certificate did not come from `tribunal keys issue`"
    )]
    OtherSigner(String),
}

impl IdentityError {
    fn unusable(what: impl Into<String>, reason: impl ToString) -> Self {
        Self::Unusable { what: what.into(), reason: reason.to_string() }
    }
}

/// A node's own credentials, the charter by which it recognises others, and their accounts with it.
#[derive(Clone)]
pub struct Identity {
    peer: Peer,
    charter: Arc<Charter>,
    authorities: Arc<Authorities>,
    pub(crate) key: Key,
    accounts: Arc<Accounts>,
}

impl Identity {
    pub fn new(charter: Arc<Charter>, credentials: &Credentials) -> Result<Self, IdentityError> {
        let authorities = Arc::new(Authorities::of(&charter)?);
        let key = Key::new(credentials)?;
        if key.expiry().has_passed() {
            return Err(IdentityError::Expired(key.expiry()));
        }
        let peer = authorities.recognise(key.current().chain(), UnixTime::now())?;
        let accounts = Arc::new(Accounts::new(&charter, peer));
        Ok(Self { peer, charter, authorities, key, accounts })
    }

    /// Checks that the charter gives our own member its true signing key.
    pub(crate) fn check_signer(&self) -> Result<(), IdentityError> {
        self.key.current().check_signer(&self.charter.members[self.peer.member.index()])
    }

    pub fn expiry(&self) -> Expiry {
        self.key.expiry()
    }

    /// Who we are, by our own certificate.
    pub fn peer(&self) -> Peer {
        self.peer
    }

    /// Our own member's name.
    pub fn name(&self) -> &str {
        self.charter.name(self.peer.member)
    }

    pub fn charter(&self) -> &Arc<Charter> {
        &self.charter
    }

    /// What each member has made this node spend. All clones of an identity share them.
    pub fn accounts(&self) -> &Accounts {
        &self.accounts
    }

    /// Names a peer for people: "telecom's trainer".
    pub fn describe(&self, peer: Peer) -> String {
        format!("{}'s {}", self.charter.name(peer.member), peer.role)
    }

    pub(crate) fn recognise(&self, chain: &[CertificateDer<'_>]) -> Result<Peer, IdentityError> {
        self.authorities.recognise(chain, UnixTime::now())
    }

    /// TLS that completes only with a certificate from `member`'s authority.
    pub fn client_tls(&self, member: MemberId) -> Result<ClientConfig, IdentityError> {
        let mut tls = self.key.client_of_nodes(self.authorities.anchors(|owner| owner == member))?;
        tls.alpn_protocols = Release::ours().protocols();
        Ok(tls)
    }

    /// TLS that completes only with a certificate from some member's authority.
    pub fn server_tls(&self) -> Result<ServerConfig, IdentityError> {
        self.key.server(self.authorities.anchors(|_| true))
    }
}

/// The DNS name by which a certificate states its role.
pub(crate) fn role_name(role: Role) -> String {
    format!("{role}.tribunal")
}

/// The DNS name by which a certificate states its own member's signing key.
fn signer_name(key: &PublicKey) -> String {
    format!("{:.48}.signer.tribunal", key.digest())
}

fn bears(leaf: &EndEntityCert<'_>, name: String) -> bool {
    ServerName::try_from(name).is_ok_and(|name| leaf.verify_is_valid_for_subject_name(&name).is_ok())
}

/// Every authority in the charter, and whose it is.
struct Authorities(Vec<(MemberId, TrustAnchor<'static>)>);

impl Authorities {
    /// Names must differ, so that a certificate's issuer points to one member only. Otherwise a
    /// member could list a look-alike of another's authority, and have their nodes taken for its own.
    fn of(charter: &Charter) -> Result<Self, IdentityError> {
        let mut all: Vec<(MemberId, TrustAnchor)> = Vec::new();
        for (owner, member) in charter.everyone().iter().zip(&charter.members) {
            let what = format!("authority of {} in the charter", member.name);
            let anchors = tls::anchors(&what, &member.authority)?;
            if anchors.len() > MAX_AUTHORITIES {
                return Err(IdentityError::unusable(
                    what,
                    "it must be one certificate, or two in a rotation",
                ));
            }
            if pem::certificates(&what, &member.authority)?.iter().any(|it| it.len() > MAX_AUTHORITY_BYTES) {
                let reason = format!(
                    "its certificate has over {MAX_AUTHORITY_BYTES} bytes; make one with `tribunal keys new-authority`"
                );
                return Err(IdentityError::unusable(what, reason));
            }
            for anchor in anchors {
                let alike = |(_, other): &&(_, TrustAnchor)| {
                    other.subject == anchor.subject
                        || other.subject_public_key_info == anchor.subject_public_key_info
                };
                if let Some(&(earlier, _)) = all.iter().find(alike) {
                    let earlier = charter.name(earlier).to_owned();
                    return Err(IdentityError::SharedAuthority(earlier, member.name.clone()));
                }
                all.push((owner, anchor));
            }
        }
        Ok(Self(all))
    }

    fn anchors(&self, chosen: impl Fn(MemberId) -> bool) -> Vec<TrustAnchor<'static>> {
        self.0.iter().filter(|(owner, _)| chosen(*owner)).map(|(_, anchor)| anchor.clone()).collect()
    }

    /// Intermediates are ignored: only a direct signature counts, so no chain leads from one
    /// member's certificates to another's authority.
    fn recognise(&self, chain: &[CertificateDer<'_>], at: UnixTime) -> Result<Peer, IdentityError> {
        let stranger = IdentityError::Stranger;
        let leaf = chain.first().ok_or(stranger(webpki::Error::UnknownIssuer))?;
        let leaf = EndEntityCert::try_from(leaf).map_err(stranger)?;
        let issuer = self.0.iter().find(|(_, anchor)| anchor.subject.as_ref() == leaf.issuer());
        let (member, anchor) = issuer.ok_or(stranger(webpki::Error::UnknownIssuer))?;
        let algorithms = tls::provider().signature_verification_algorithms.all;
        let authority = std::slice::from_ref(anchor);
        leaf.verify_for_usage(algorithms, authority, &[], at, KeyUsage::client_auth(), None, None)
            .map_err(stranger)?;

        let mut roles = Role::ALL.into_iter().filter(|&role| bears(&leaf, role_name(role)));
        match (roles.next(), roles.next()) {
            (Some(role), None) => Ok(Peer { member: *member, role }),
            _ => Err(IdentityError::NoRole),
        }
    }
}
