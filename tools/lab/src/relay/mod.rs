//! A bad network, without root: a TCP relay that delays bytes, queues them, or holds them back as a cut line would.
//!
//! A cut closes nothing and reports nothing. What was sent during it arrives once it heals, as it
//! would by TCP's retransmission, unless the sender has hung up and the receiver no longer listens.

mod snub;
mod wiring;

use std::{
    io,
    net::SocketAddr,
    sync::{Arc, Mutex, PoisonError},
    thread::{self, JoinHandle},
    time::Duration,
};

use bytes::BytesMut;
pub use snub::{ignore_a_coordinator, snub_the_leader};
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

/// A link that sends so many bytes a second, in the order in which they came. It drops nothing.
#[derive(Clone)]
pub struct Bottleneck {
    bytes_per_second: u32,
    busy_until: Arc<Mutex<Instant>>,
}

impl Bottleneck {
    pub fn new(bytes_per_second: u32) -> Self {
        Self { bytes_per_second, busy_until: Arc::new(Instant::now().into()) }
    }

    /// Queues these bytes, and returns when they will have left.
    fn enqueue(&self, bytes: usize) -> Instant {
        let mut busy_until = self.busy_until.lock().unwrap_or_else(PoisonError::into_inner);
        *busy_until =
            Instant::now().max(*busy_until) + Duration::from_secs(bytes as u64) / self.bytes_per_second;
        *busy_until
    }
}

#[derive(Default)]
struct Way {
    flow: Flow,
    bottleneck: Option<Bottleneck>,
}

#[derive(Default)]
struct Flows {
    to_server: Way,
    to_client: Way,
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
        self.flows.send_modify(|flows| (flows.to_server.flow, flows.to_client.flow) = (to_server, to_client));
    }

    /// Has the bytes going each way share a queue with all else that goes through the same bottleneck.
    pub fn squeeze(&self, to_server: Option<&Bottleneck>, to_client: Option<&Bottleneck>) {
        self.flows.send_modify(|flows| {
            (flows.to_server.bottleneck, flows.to_client.bottleneck) =
                (to_server.cloned(), to_client.cloned());
        });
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
    flows.wait_for(|flows| flows.to_server.flow != Flow::Cut && flows.to_client.flow != Flow::Cut).await.ok();
    let mut server = TcpStream::connect(server).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    let ((from_client, to_client), (from_server, to_server)) = (client.split(), server.split());
    tokio::try_join!(
        carry(from_client, to_server, flows.clone(), |flows| &flows.to_server),
        carry(from_server, to_client, flows, |flows| &flows.to_client),
    )?;
    Ok(())
}

/// One direction of one connection. Its end travels like any other chunk, as an empty one.
async fn carry(
    mut from: ReadHalf<'_>,
    mut to: WriteHalf<'_>,
    mut flows: watch::Receiver<Flows>,
    direction: fn(&Flows) -> &Way,
) -> io::Result<()> {
    let (line, mut arriving) = mpsc::channel(MAX_CHUNKS);
    let at_entry = flows.clone();
    let read = async move {
        let mut buffer = BytesMut::new();
        loop {
            if buffer.capacity() == 0 {
                buffer.reserve(CHUNK_BYTES);
            }
            let ended = from.read_buf(&mut buffer).await.unwrap_or(0) == 0;
            let queued = direction(&at_entry.borrow()).bottleneck.as_ref().map(|it| it.enqueue(buffer.len()));
            if line.send((queued.unwrap_or_else(Instant::now), buffer.split())).await.is_err() || ended {
                return Ok(());
            }
        }
    };
    let write = async move {
        while let Some((sent, chunk)) = arriving.recv().await {
            let uncut = flows.wait_for(|flows| direction(flows).flow != Flow::Cut);
            let due = match uncut.await.map(|flows| direction(&flows).flow) {
                Ok(Flow::Delayed(delay)) => sent + delay,
                _ => sent,
            };
            if due > Instant::now() {
                sleep_until(due).await;
            }
            to.write_all(&chunk).await?;
        }
        to.shutdown().await
    };
    tokio::try_join!(read, write).map(drop)
}
