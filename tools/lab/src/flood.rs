//! A member that tries to make another node spend more than its share, using its own valid keys.

use std::{
    convert::Infallible,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering::Relaxed},
    },
    time::Duration,
};

use anyhow::Result;
use bytes::Bytes;
use cluster::{
    identity::{Identity, Peer},
    net::{self, Channel},
    wire::{self, EnlistRequest, directory_client::DirectoryClient, trainer_client::TrainerClient},
};
use futures::{StreamExt, stream};
use http_body_util::StreamBody;
use hyper::body::Frame;
use local::LocalNode;
use tokio::{
    io::{self, AsyncRead, AsyncWrite, AsyncWriteExt},
    net::TcpStream,
    runtime::{self, Runtime},
    task::JoinSet,
    time::sleep,
};
use tokio_rustls::{TlsAcceptor, TlsConnector, client::TlsStream};
use tonic::Status;
use tower::ServiceExt;

const ENLIST: &str = "/tribunal.Directory/Enlist";
const CLIENT_PREFACE: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n";
const EMPTY_SETTINGS: &[u8] = b"\0\0\0\x04\0\0\0\0\0";
const PING: &[u8] = b"\0\0\x08\x06\0\0\0\0\0flooding";
/// The first three bytes give the length of what follows the header of nine, and the fourth gives the kind.
static UNKNOWN_FRAME: [u8; 9 + (1 << 12)] = {
    let mut frame = [0; _];
    (frame[1], frame[3]) = (1 << 4, 0xfa);
    frame
};
/// How long the attacker rests after a failure, so that it does not spin while its victim is away.
const REST: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum Attack {
    /// Keeps 10,000 `Enlist` calls in flight, each with a new address
    Enlist,
    /// Enlists an address and withdraws it, again and again
    Churn,
    /// Opens 750 calls of 4 MB, and leaves each one byte short
    HalfSent,
    /// Holds 1,000 connections open
    Connections,
    /// Opens and drops sockets 1,000 at a time, without ever saying who it is
    Sockets,
    /// Completes TLS handshakes as fast as it can
    Handshakes,
    /// Sends HTTP/2 pings, which never become a call
    Frames,
    /// Enlists an embedder that answers each gateway with endless HTTP/2 pings
    Replies,
    /// Enlists an embedder that answers with endless HTTP/2 frames of an unknown kind, which are read and ignored
    Padding,
}

/// An attack that goes on until this is dropped.
pub struct Flood {
    attacker: Attacker,
    /// The attacker's own threads. On the caller's, it would starve whoever is watching the victim.
    runtime: Option<Runtime>,
}

impl Drop for Flood {
    fn drop(&mut self) {
        self.runtime.take().into_iter().for_each(Runtime::shutdown_background);
    }
}

#[derive(Clone)]
struct Attacker {
    identity: Identity,
    address: String,
    victim: Peer,
    attempts: Arc<AtomicU64>,
}

impl Flood {
    /// Attacks `victim`, which is usually a coordinator, with the keys of `from`.
    pub fn start(attack: Attack, from: &LocalNode, victim: &LocalNode) -> Result<Self> {
        let attacker = Attacker {
            identity: from.identity()?,
            address: victim.address.clone(),
            victim: victim.identity()?.peer(),
            attempts: Arc::default(),
        };
        let (workers, connections) = match attack {
            Attack::Enlist => (10_000, 4),
            Attack::HalfSent => (750, 4),
            Attack::Sockets => (1000, 1),
            Attack::Connections => (4, 1),
            Attack::Handshakes | Attack::Frames => (32, 1),
            Attack::Churn | Attack::Replies | Attack::Padding => (1, 1),
        };
        let runtime = runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build()?;
        let (handle, flood) =
            (runtime.handle().clone(), Self { attacker: attacker.clone(), runtime: Some(runtime) });
        let _entered = handle.enter();
        let channels = (0..connections).map(|_| attacker.channel()).collect::<Result<Vec<_>>>()?;
        for channel in channels.into_iter().cycle().take(workers) {
            let attacker = attacker.clone();
            handle.spawn(async move {
                loop {
                    if attacker.attempt(attack, channel.clone()).await.is_err() {
                        sleep(REST).await;
                    }
                }
            });
        }
        Ok(flood)
    }

    /// How many calls or connections the attacker has begun.
    pub fn attempts(&self) -> u64 {
        self.attacker.attempts.load(Relaxed)
    }
}

impl Attacker {
    async fn attempt(&self, attack: Attack, channel: Channel) -> Result<()> {
        let number = self.attempts.fetch_add(1, Relaxed);
        let [.., b, c, d] = number.to_be_bytes();
        let new_address = format!("127.{b}.{c}.{d}:1");
        match attack {
            Attack::Enlist => enlist(channel, new_address, false).await,
            Attack::Churn => {
                enlist(channel.clone(), new_address.clone(), false).await?;
                enlist(channel, new_address, true).await
            }
            Attack::HalfSent => send_all_but_one_byte(channel, ENLIST, 4_000_000).await,
            Attack::Connections => self.hold_connections(250).await,
            Attack::Sockets => {
                // A reset frees the port at once, so that the attacker's machine does not run out of them.
                TcpStream::connect(&self.address).await?.set_zero_linger()?;
                sleep(REST).await;
                Ok(())
            }
            Attack::Handshakes => Ok(self.connect().await?.write_all(CLIENT_PREFACE).await?),
            Attack::Frames => {
                let mut stream = self.connect().await?;
                stream.write_all(CLIENT_PREFACE).await?;
                send_for_ever(stream, PING).await
            }
            Attack::Replies => self.answer_with(channel, PING).await,
            Attack::Padding => self.answer_with(channel, &UNKNOWN_FRAME).await,
        }
    }

    fn channel(&self) -> Result<Channel> {
        Ok(net::channel(&self.identity, &self.address, self.victim)?)
    }

    /// Opens them one after another, since handshakes that all began at once would displace each other.
    async fn hold_connections(&self, count: usize) -> Result<()> {
        let mut held = Vec::new();
        while held.len() < count {
            let channel = self.channel()?;
            self.attempts.fetch_add(1, Relaxed);
            match channel.clone().oneshot(http::Request::new(tonic::body::Body::empty())).await {
                Ok(_) => held.push(channel),
                Err(_) => sleep(REST).await,
            }
        }
        std::future::pending().await
    }

    async fn connect(&self) -> Result<TlsStream<TcpStream>> {
        let connector = TlsConnector::from(Arc::new(self.identity.client_tls(self.victim.member)?));
        let name = format!("{}.tribunal", self.victim.role).try_into()?;
        Ok(connector.connect(name, TcpStream::connect(&self.address).await?).await?)
    }

    async fn answer_with(&self, coordinator: Channel, frame: &'static [u8]) -> Result<()> {
        let listener = net::listen(([127, 0, 0, 1], 0).into())?;
        let acceptor = TlsAcceptor::from(Arc::new(self.identity.server_tls()?));
        enlist(coordinator, listener.local_addr()?.to_string(), false).await?;
        let mut connections = JoinSet::new();
        loop {
            let handshake = acceptor.accept(listener.accept().await?.0);
            connections.spawn(async move { send_for_ever(handshake.await?, frame).await });
            while connections.try_join_next().is_some() {}
        }
    }
}

async fn enlist(channel: Channel, address: String, leaving: bool) -> Result<()> {
    DirectoryClient::new(channel)
        .enlist(EnlistRequest { address, leaving, name: "flood".into(), ..Default::default() })
        .await?;
    Ok(())
}

/// Announces a message of this many bytes, and never sends the last.
async fn send_all_but_one_byte(channel: Channel, method: &str, bytes: usize) -> Result<()> {
    static FILLER: [u8; 1 << 16] = [1; _];
    let prefix = Bytes::from([&[0][..], &(bytes as u32).to_be_bytes()].concat());
    let filler =
        (1..bytes).step_by(FILLER.len()).map(move |at| FILLER[..FILLER.len().min(bytes - at)].into());
    let frames = stream::iter([prefix]).chain(stream::iter(filler)).chain(stream::pending());
    let body = StreamBody::new(frames.map(|data| Ok::<_, Infallible>(Frame::data(data))));
    let request = http::Request::post(method).header("content-type", "application/grpc");
    channel.oneshot(request.body(tonic::body::Body::new(body))?).await?;
    anyhow::bail!("the call was refused")
}

async fn send_for_ever(stream: impl AsyncRead + AsyncWrite, frame: &[u8]) -> Result<()> {
    let (mut acknowledgements, mut out) = io::split(stream);
    let (frames, mut sink) = (frame.repeat(1000), io::sink());
    let send = async {
        out.write_all(EMPTY_SETTINGS).await?;
        loop {
            out.write_all(&frames).await?;
        }
    };
    tokio::select! {
        failed = send => failed,
        read = io::copy(&mut acknowledgements, &mut sink) => Ok(read.map(drop)?),
    }
}

/// A coordinator that spends a trainer's memory and store on inputs that no run needs. It works in
/// term 0 of run 0, which no real coordinator uses, on a consortium that has not trained yet.
pub struct GreedyBank {
    trainer: TrainerClient<Channel>,
}

impl GreedyBank {
    pub async fn begin(coordinator: &LocalNode, trainer: &LocalNode) -> Result<Self> {
        let identity = coordinator.identity()?;
        let mut trainer =
            TrainerClient::new(net::channel(&identity, &trainer.address, trainer.identity()?.peer())?);
        let (charter, chain_json) = (wire::bytes(identity.charter().digest()), empty_chain());
        trainer.begin(wire::BeginRequest { charter, chain_json, ..Default::default() }).await?;
        Ok(Self { trainer })
    }

    pub async fn supply(&self, input: Vec<u8>) -> Result<(), Status> {
        let piece = wire::SupplyRequest { term: 0, data: input.into(), begins_input: false };
        self.trainer.clone().supply(stream::iter([piece])).await.map(drop)
    }

    /// Sends this many mebibytes in each of many calls at once, and keeps them open until the result is dropped.
    pub fn supply_without_finishing(&self, calls: usize, mebibytes: usize) -> JoinSet<()> {
        let piece = wire::SupplyRequest { term: 0, data: vec![1; 1 << 20].into(), begins_input: false };
        let call = |_| {
            let pieces = stream::repeat(piece.clone()).take(mebibytes).chain(stream::pending());
            let mut trainer = self.trainer.clone();
            async move { drop(trainer.supply(pieces).await) }
        };
        (0..calls).map(call).collect()
    }

    pub async fn retire(mut self) -> Result<(), Status> {
        self.trainer
            .retire(wire::RetireRequest { chain_json: empty_chain(), ..Default::default() })
            .await
            .map(drop)
    }
}

fn empty_chain() -> Bytes {
    wire::json(&commit::Chain::default())
}
