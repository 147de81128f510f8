//! Three members with their authorities, and a node that says who called it.

use std::{net::SocketAddr, sync::Arc};

use charter::{Charter, Member, MemberId, PublicKey, Role, Secret};
use cluster::{
    identity::{Authority, Identity, Peer},
    net::{self, Channel},
};
use tokio::{net::TcpListener, task::JoinHandle};
use tokio_util::sync::CancellationToken;
use tonic::service::Routes;
use tower::ServiceExt;

pub const NAMES: [&str; 3] = ["insurer", "bank", "telecom"];
pub const INSURER: MemberId = MemberId(0);
pub const BANK: MemberId = MemberId(1);
pub const TELECOM: MemberId = MemberId(2);

pub const GATEWAY: Peer = Peer { member: BANK, role: Role::Gateway };
pub const EMBEDDER: Peer = Peer { member: TELECOM, role: Role::Embedder };

pub struct Consortium {
    pub charter: Arc<Charter>,
    pub authorities: [Authority; 3],
}

impl Consortium {
    pub fn new() -> Self {
        Self::of(NAMES.map(|name| Authority::generate(name).unwrap()))
    }

    pub fn of(authorities: [Authority; 3]) -> Self {
        let member = |(name, authority): (&&str, &Authority)| Member {
            name: (*name).to_owned(),
            public_key: PublicKey::of(&Secret::new([0; 32]).derive(name)),
            authority: authority.certificate_pem(),
        };
        let members = NAMES.iter().zip(&authorities).map(member).collect();
        Self { charter: Arc::new(Charter::new(members, "bank", 0)), authorities }
    }

    pub fn identity(&self, peer: Peer) -> Identity {
        let credentials = self.authorities[peer.member.index()].issue("node", peer.role).unwrap();
        Identity::new(self.charter.clone(), &credentials).unwrap()
    }
}

pub fn listen_anywhere() -> (TcpListener, SocketAddr) {
    let listener = net::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = listener.local_addr().unwrap();
    (listener, address)
}

/// A task that serves until it is stopped.
pub struct Node {
    pub address: SocketAddr,
    shutdown: CancellationToken,
    task: JoinHandle<()>,
}

impl Node {
    pub fn spawn<F>(listener: TcpListener, serve: impl FnOnce(TcpListener, CancellationToken) -> F) -> Self
    where
        F: Future<Output = ()> + Send + 'static,
    {
        let (address, shutdown) = (listener.local_addr().unwrap(), CancellationToken::new());
        Self { address, task: tokio::spawn(serve(listener, shutdown.clone())), shutdown }
    }

    /// Serves `router`, and `/who`, to the bank's gateway alone.
    pub fn serve(listener: TcpListener, identity: Identity, router: axum::Router) -> Self {
        let who = async |request: axum::extract::Request| {
            [("who", format!("{:?}", Peer::of(&tonic::Request::from_http(request)).unwrap()))]
        };
        let routes = Routes::from(router.route("/who", axum::routing::get(who)));
        Self::spawn(listener, |listener, shutdown| async move {
            net::serve(listener, &identity, |peer| peer == GATEWAY, routes, shutdown).await.unwrap();
        })
    }

    pub fn start(identity: Identity) -> Self {
        Self::serve(listen_anywhere().0, identity, axum::Router::new())
    }

    pub fn channel(&self, caller: &Identity, expected: Peer) -> Channel {
        net::channel(caller, &self.address.to_string(), expected).unwrap()
    }

    pub async fn stop(self) {
        self.shutdown.cancel();
        self.task.await.unwrap();
    }
}

pub async fn call(channel: &Channel, path: &str) -> Result<http::HeaderMap, String> {
    let request = http::Request::get(path).body(tonic::body::Body::empty()).unwrap();
    let response = channel.clone().oneshot(request).await.map_err(|error| cluster::explain(&error))?;
    Ok(response.headers().clone())
}
