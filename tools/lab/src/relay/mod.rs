//! A bad network, without root: a TCP relay that delays bytes, or holds them back as a cut line would.
//!
//! A cut closes nothing and reports nothing. What was sent during it arrives once it heals, as it
//! would by TCP's retransmission, unless the sender has hung up and the receiver no longer listens.

mod wiring;

use std::{
    io,
    net::SocketAddr,
    thread::{self, JoinHandle},
    time::Duration,
};

use bytes::BytesMut;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::{mpsc, watch},
    time::{Instant, sleep, sleep_until},
};
pub use wiring::Wiring;
pub(crate) use wiring::move_behind;

const CHUNK_BYTES: usize = 64 << 10;
/// Chunks on their way in one direction. Beyond it, the sender's socket fills.
const MAX_CHUNKS: usize = 1024;
const ACCEPT_PAUSE: Duration = Duration::from_millis(20);

/// What happens to the bytes going one way.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Flow {
    #[default]
    Open,
    Delayed(Duration),
    Cut,
}

#[derive(Clone, Copy, Default)]
struct Flows {
    to_server: Flow,
    to_client: Flow,
}

/// Relays on a thread of its own, so that a busy test is not a slow network. Stops when dropped.
pub struct Relay {
    address: SocketAddr,
    flows: watch::Sender<Flows>,
    // Declared after `flows`, whose closing is what ends the thread.
    _thread: Joined,
}

impl Relay {
    /// Listens on `address`, whose port may be 0, and connects each client to `server`.
    pub fn start(address: SocketAddr, server: SocketAddr) -> io::Result<Self> {
        let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
        let listener = {
            let _inside = runtime.enter();
            cluster::net::listen(address)
        };
        let listener = match listener {
            Ok(listener) => listener,
            Err(error) => {
                runtime.shutdown_background();
                return Err(error);
            }
        };
        let (address, (flows, watched)) = (listener.local_addr()?, watch::channel(Flows::default()));
        let thread = thread::spawn(move || runtime.block_on(accept(listener, server, watched)));
        Ok(Self { address, flows, _thread: Joined(Some(thread)) })
    }

    pub fn address(&self) -> SocketAddr {
        self.address
    }

    /// Applies to connections old and new.
    pub fn set(&self, to_server: Flow, to_client: Flow) {
        self.flows.send_replace(Flows { to_server, to_client });
    }
}

struct Joined(Option<JoinHandle<()>>);

impl Drop for Joined {
    fn drop(&mut self) {
        self.0.take().map(JoinHandle::join);
    }
}

async fn accept(listener: TcpListener, server: SocketAddr, flows: watch::Receiver<Flows>) {
    let mut owner = flows.clone();
    loop {
        tokio::select! {
            _dropped = owner.wait_for(|_| false) => return,
            accepted = listener.accept() => match accepted {
                Ok((client, _)) => drop(tokio::spawn(relay(client, server, flows.clone()))),
                Err(_) => sleep(ACCEPT_PAUSE).await,
            },
        }
    }
}

async fn relay(
    mut client: TcpStream,
    server: SocketAddr,
    mut flows: watch::Receiver<Flows>,
) -> io::Result<()> {
    // Across a cut, a client cannot even learn that nobody is listening.
    flows.wait_for(|flows| flows.to_server != Flow::Cut && flows.to_client != Flow::Cut).await.ok();
    let mut server = TcpStream::connect(server).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((from_client, to_client), (from_server, to_server)) = (client.split(), server.split());
    tokio::try_join!(
        carry(from_client, to_server, flows.clone(), |flows| flows.to_server),
        carry(from_server, to_client, flows, |flows| flows.to_client),
    )?;
    Ok(())
}

/// One direction of one connection. Its end travels like any other chunk, as an empty one.
async fn carry(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    mut flows: watch::Receiver<Flows>,
    direction: fn(&Flows) -> Flow,
) -> io::Result<()> {
    let (line, mut arriving) = mpsc::channel(MAX_CHUNKS);
    let read = async move {
        let mut buffer = BytesMut::new();
        loop {
            if buffer.capacity() == 0 {
                buffer.reserve(CHUNK_BYTES);
            }
            let ended = from.read_buf(&mut buffer).await.unwrap_or(0) == 0;
            if line.send((Instant::now(), buffer.split())).await.is_err() || ended {
                return Ok(());
            }
        }
    };
    let write = async move {
        while let Some((sent, chunk)) = arriving.recv().await {
            let flow =
                flows.wait_for(|flows| direction(flows) != Flow::Cut).await.map(|flows| direction(&flows));
            if let Ok(Flow::Delayed(delay)) = flow {
                sleep_until(sent + delay).await;
            }
            to.write_all(&chunk).await?;
        }
        to.shutdown().await
    };
    tokio::try_join!(read, write).map(drop)
}
