use std::sync::Arc;

use charter::{Role, Secret};
use cluster::identity::{Authority, Credentials, Identity, IdentityError, Key, Keys, Peer, provider};
use rcgen::{BasicConstraints, CertificateParams, DnType, IsCa, Issuer, KeyPair};
use rustls::{
    CertificateError, ClientConfig, ClientConnection, Connection, RootCertStore, ServerConfig,
    ServerConnection,
    pki_types::{CertificateDer, PrivateKeyDer, pem::PemObject},
};
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::TcpStream,
};
use tokio_rustls::TlsConnector;

use crate::consortium::*;

#[tokio::test]
async fn a_node_learns_its_caller_from_the_certificate() {
    let consortium = Consortium::new();
    let node = Node::start(consortium.identity(EMBEDDER));
    let gateway = consortium.identity(GATEWAY);
    assert_eq!(gateway.peer(), GATEWAY);
    let reply = call(&node.channel(&gateway, EMBEDDER), "/who").await.unwrap();
    assert_eq!(reply["who"], format!("{GATEWAY:?}"));
}

#[tokio::test]
async fn a_caller_of_the_wrong_member_or_role_is_refused() {
    let consortium = Consortium::new();
    let node = Node::start(consortium.identity(EMBEDDER));
    for caller in [Peer { member: INSURER, ..GATEWAY }, Peer { role: Role::Trainer, ..GATEWAY }] {
        call(&node.channel(&consortium.identity(caller), EMBEDDER), "/who").await.unwrap_err();
    }
}

#[tokio::test]
async fn a_server_of_the_wrong_member_or_role_or_a_forged_authority_is_refused() {
    let consortium = Consortium::new();
    let impostors = [
        consortium.identity(Peer { member: INSURER, ..EMBEDDER }),
        consortium.identity(Peer { role: Role::Trainer, ..EMBEDDER }),
        Consortium::new().identity(EMBEDDER),
    ];
    for impostor in impostors {
        let channel = Node::start(impostor).channel(&consortium.identity(GATEWAY), EMBEDDER);
        let error = call(&channel, "/who").await.unwrap_err();
        assert!(error.contains("invalid peer certificate"), "{error}");
    }
}

/// Whether an embedder speaks HTTP/2 to a client that presents whatever it likes.
async fn is_admitted(consortium: &Consortium, credentials: Option<Credentials>) -> bool {
    let node = Node::start(consortium.identity(EMBEDDER));
    let certificates =
        |pem: &str| CertificateDer::pem_slice_iter(pem.as_bytes()).flatten().collect::<Vec<_>>();
    let mut roots = RootCertStore::empty();
    roots.add_parsable_certificates(certificates(&consortium.charter.members[TELECOM.index()].authority));
    let config = ClientConfig::builder_with_provider(provider().into()).with_safe_default_protocol_versions();
    let config = config.unwrap().with_root_certificates(roots);
    let config = match credentials {
        Some(Credentials { certificate_pem, key_pem }) => {
            let key = PrivateKeyDer::from_pem_slice(key_pem.as_bytes()).unwrap();
            config.with_client_auth_cert(certificates(&certificate_pem), key).unwrap()
        }
        None => config.with_no_client_auth(),
    };
    let socket = TcpStream::connect(node.address).await.unwrap();
    let connecting =
        TlsConnector::from(Arc::new(config)).connect("embedder.tribunal".try_into().unwrap(), socket);
    let mut stream = connecting.await.unwrap();
    stream.write_all(b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n").await.is_ok() && stream.read_u8().await.is_ok()
}

#[tokio::test]
async fn a_caller_with_no_certificate_or_a_forged_authority_is_refused() {
    let consortium = Consortium::new();
    let gateway = |authority: &Authority| Some(authority.issue("gateway", Role::Gateway).unwrap());
    assert!(is_admitted(&consortium, gateway(&consortium.authorities[BANK.index()])).await);
    assert!(!is_admitted(&consortium, gateway(&Authority::generate("bank").unwrap())).await);
    assert!(!is_admitted(&consortium, None).await);
}

#[tokio::test]
async fn a_member_cannot_vouch_for_a_look_alike_of_another_authority() {
    let consortium = Consortium::new();
    let insurer = &consortium.authorities[INSURER.index()];
    let insurer_key = KeyPair::from_pem(&insurer.key_pem()).unwrap();
    let insurer = Issuer::from_ca_cert_pem(&insurer.certificate_pem(), insurer_key).unwrap();

    let (mut params, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
    params.distinguished_name.push(DnType::CommonName, "Tribunal authority of bank");
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let look_alike = params.signed_by(&key, &insurer).unwrap().pem();
    let forger = Authority::from_pem(&look_alike, &key.serialize_pem()).unwrap();
    let mut credentials = forger.issue("gateway", Role::Gateway).unwrap();
    credentials.certificate_pem += &look_alike;

    assert!(!is_admitted(&consortium, Some(credentials)).await);
}

#[test]
fn a_charter_whose_authorities_share_a_name_is_refused() {
    let consortium =
        Consortium::of(["bank", "bank", "telecom"].map(|name| Authority::generate(name).unwrap()));
    let credentials = consortium.authorities[0].issue("gateway", Role::Gateway).unwrap();
    let refused = Identity::new(consortium.charter, &credentials);
    assert!(matches!(refused, Err(IdentityError::SharedAuthority(..))));
}

#[test]
fn credentials_need_a_role_and_the_matching_key() {
    let Consortium { charter, authorities: [_, bank, _] } = Consortium::new();
    let bank = Authority::from_pem(&bank.certificate_pem(), &bank.key_pem()).unwrap();
    let issue = || bank.issue("gateway", Role::Gateway).unwrap();
    assert_eq!(Identity::new(charter.clone(), &issue()).unwrap().peer(), GATEWAY);

    let roleless = bank.issue_for_host("gateway", "example.com").unwrap();
    assert!(matches!(Identity::new(charter.clone(), &roleless), Err(IdentityError::NoRole)));
    let mismatched = Credentials { key_pem: issue().key_pem, ..issue() };
    assert!(matches!(Identity::new(charter, &mismatched), Err(IdentityError::Unusable { .. })));
}

#[test]
fn a_rotation_that_was_cut_short_issues_nothing_until_it_is_begun_again() {
    let folder = tempfile::tempdir().unwrap();
    let mut keys = Keys::create(folder.path(), "bank", Secret::new([1; 32])).unwrap();
    let card = std::fs::read(keys.card_file()).unwrap();
    keys.add_authority().unwrap();
    std::fs::write(keys.card_file(), card).unwrap();

    let mut keys = Keys::open(folder.path()).unwrap();
    let refusal = keys.issue("gateway", Role::Gateway, 1).unwrap_err();
    assert!(format!("{refusal:#}").contains("new-authority"), "{refusal:#}");
    keys.add_authority().unwrap();
    keys.issue("gateway", Role::Gateway, 1).unwrap();
}

/// An authority with this name, which `issuer` vouches for, or else it itself.
fn authority_named(name: &str, issuer: Option<&Authority>) -> Authority {
    let (mut params, key) = (CertificateParams::default(), KeyPair::generate().unwrap());
    params.distinguished_name.push(DnType::CommonName, name);
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let certificate = match issuer {
        Some(issuer) => {
            let issuer_key = KeyPair::from_pem(&issuer.key_pem()).unwrap();
            params.signed_by(&key, &Issuer::from_ca_cert_pem(&issuer.certificate_pem(), issuer_key).unwrap())
        }
        None => params.self_signed(&key),
    };
    Authority::from_pem(&certificate.unwrap().pem(), &key.serialize_pem()).unwrap()
}

#[test]
fn a_charter_with_an_outsized_authority_is_refused() {
    let consortium = Consortium::of(["a", "b", &"c".repeat(1500)].map(|name| authority_named(name, None)));
    let credentials = consortium.authorities[BANK.index()].issue("gateway", Role::Gateway).unwrap();
    let refusal = Identity::new(consortium.charter, &credentials).err().unwrap().to_string();
    assert!(refusal.contains("authority of telecom") && refusal.contains("new-authority"), "{refusal}");
}

/// Shakes hands in memory, and returns what the server sent.
fn shake_hands(client: ClientConfig, server: ServerConfig) -> Result<usize, rustls::Error> {
    let name = "embedder.tribunal".try_into().unwrap();
    let mut client = Connection::from(ClientConnection::new(client.into(), name)?);
    let mut server = Connection::from(ServerConnection::new(server.into())?);
    let pass = |from: &mut Connection, to: &mut Connection| {
        let mut sent = Vec::new();
        while from.wants_write() {
            from.write_tls(&mut sent).unwrap();
        }
        let mut rest = &sent[..];
        while !rest.is_empty() {
            to.read_tls(&mut rest).unwrap();
            to.process_new_packets()?;
        }
        Ok::<_, rustls::Error>(sent.len())
    };
    pass(&mut client, &mut server)?;
    let sent = pass(&mut server, &mut client)?;
    pass(&mut client, &mut server).map(|_| sent)
}

#[test]
fn a_handshake_does_not_grow_with_the_names_of_other_members_authorities() {
    let sent_beside = |name: &str| {
        let consortium = Consortium::of([name, "b", "c"].map(|name| authority_named(name, None)));
        let client = consortium.identity(GATEWAY).client_tls(TELECOM).unwrap();
        shake_hands(client, consortium.identity(EMBEDDER).server_tls().unwrap()).unwrap()
    };
    assert!(sent_beside(&"a".repeat(700)) < sent_beside("a") + 100);
}

/// A peer that may offer intermediates can offer so many that the search for a path takes a thread for a long time.
#[test]
fn no_handshake_looks_for_a_path_through_intermediates() {
    let consortium = Consortium::new();
    let (gateway, embedder) = (consortium.identity(GATEWAY), consortium.identity(EMBEDDER));
    let shown_by = |peer: Peer| {
        let between = authority_named("between", Some(&consortium.authorities[peer.member.index()]));
        let mut credentials = between.issue("node", peer.role).unwrap();
        credentials.certificate_pem += &between.certificate_pem();
        Arc::new(Key::new(&credentials).unwrap())
    };
    let (client, server) = (gateway.client_tls(TELECOM).unwrap(), embedder.server_tls().unwrap());
    let (mut devious_client, mut devious_server) = (client.clone(), server.clone());
    devious_client.client_auth_cert_resolver = shown_by(GATEWAY);
    devious_server.cert_resolver = shown_by(EMBEDDER);
    let unknown = Err(CertificateError::UnknownIssuer.into());
    assert_eq!(shake_hands(devious_client, server), unknown);
    assert_eq!(shake_hands(client, devious_server), unknown);
}

#[test]
fn an_endorsement_names_its_maker_even_once_the_certificate_has_expired() {
    let (consortium, statement) = (Consortium::new(), charter::Digest::of(b"stream"));
    let judge = consortium.identity(Peer { member: INSURER, role: Role::Gateway });
    let endorser = |maker: &Identity| judge.endorser(statement, &maker.endorse(statement).unwrap());
    let stranger = Consortium::new().identity(GATEWAY);
    assert_eq!([endorser(&judge), endorser(&stranger)], [Some(judge.peer()), None]);

    let bank = &consortium.authorities[GATEWAY.member.index()];
    let credentials = bank.issue("gateway", Role::Gateway).unwrap();
    let made = Identity::new(consortium.charter.clone(), &credentials).unwrap().endorse(statement).unwrap();
    assert_eq!(judge.endorser(charter::Digest::of(b"another"), &made), None);

    let mut params = CertificateParams::new(["gateway.tribunal".into()]).unwrap();
    params.not_after = rcgen::date_time_ymd(2001, 1, 1);
    let issuer =
        Issuer::from_ca_cert_pem(&bank.certificate_pem(), KeyPair::from_pem(&bank.key_pem()).unwrap());
    let expired =
        params.signed_by(&KeyPair::from_pem(&credentials.key_pem).unwrap(), &issuer.unwrap()).unwrap();
    let mut old = serde_json::json!(made);
    old["certificate"] = hex::encode(expired.der()).into();
    assert_eq!(judge.endorser(statement, &serde_json::from_value(old).unwrap()), Some(GATEWAY));
}

#[test]
fn new_keys_are_p256_and_nodes_agree_on_x25519() {
    let consortium = Consortium::new();
    let authority = &consortium.authorities[BANK.index()];
    for key in [authority.key_pem(), authority.issue("node", Role::Gateway).unwrap().key_pem] {
        assert_eq!(KeyPair::from_pem(&key).unwrap().algorithm(), &rcgen::PKCS_ECDSA_P256_SHA256);
    }
    let client = consortium.identity(GATEWAY).client_tls(TELECOM).unwrap();
    let mut client = ClientConnection::new(client.into(), "embedder.tribunal".try_into().unwrap()).unwrap();
    let mut server =
        ServerConnection::new(consortium.identity(EMBEDDER).server_tls().unwrap().into()).unwrap();
    let mut hello = Vec::new();
    client.write_tls(&mut hello).unwrap();
    server.read_tls(&mut &hello[..]).unwrap();
    server.process_new_packets().unwrap();
    assert_eq!(server.negotiated_key_exchange_group().map(|it| it.name()), Some(rustls::NamedGroup::X25519));
}

/// Releases up to 6.0.0 made P-384 keys, and a member renews its nodes' one at a time.
#[test]
fn a_node_with_a_p384_key_talks_to_one_with_a_new_key_under_a_p384_authority() {
    let old_key = || KeyPair::generate_for(&rcgen::PKCS_ECDSA_P384_SHA384).unwrap();
    let consortium = Consortium::of(NAMES.map(|name| {
        let (mut params, key) = (CertificateParams::default(), old_key());
        params.distinguished_name.push(DnType::CommonName, name);
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        Authority::from_pem(&params.self_signed(&key).unwrap().pem(), &key.serialize_pem()).unwrap()
    }));
    let old_node = |peer: Peer, name: &str| {
        let (authority, key) = (&consortium.authorities[peer.member.index()], old_key());
        let issuer_key = KeyPair::from_pem(&authority.key_pem()).unwrap();
        let issuer = Issuer::from_ca_cert_pem(&authority.certificate_pem(), issuer_key).unwrap();
        let certificate = CertificateParams::new([name.into()]).unwrap().signed_by(&key, &issuer).unwrap();
        let credentials = Credentials { certificate_pem: certificate.pem(), key_pem: key.serialize_pem() };
        Identity::new(consortium.charter.clone(), &credentials).unwrap()
    };
    let pairs = [
        (old_node(GATEWAY, "gateway.tribunal"), consortium.identity(EMBEDDER)),
        (consortium.identity(GATEWAY), old_node(EMBEDDER, "embedder.tribunal")),
    ];
    for (gateway, embedder) in pairs {
        shake_hands(gateway.client_tls(TELECOM).unwrap(), embedder.server_tls().unwrap()).unwrap();
        let statement = charter::Digest::of(b"stream");
        assert_eq!(embedder.endorser(statement, &gateway.endorse(statement).unwrap()), Some(GATEWAY));
    }
}
