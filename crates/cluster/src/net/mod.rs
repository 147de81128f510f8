//! gRPC over mutual TLS, with both ends checked against the charter, and HTTP for everyone else.

mod channel;
pub(crate) mod client;
mod connection_table;
mod handshakes;
mod heads;
mod hosts;
mod http2;
mod line;
mod pace;
mod page;
mod plain;
mod probe;
mod public;
mod relay;
mod server;
mod sips;
mod unread;

use std::{os::fd::AsFd, time::Duration};

pub use channel::Channel;
pub use client::channel;
pub use connection_table::Caller;
pub use handshakes::Tls;
pub use line::{Line, Replies, dial};
pub use pace::Owner;
pub use page::metrics_page;
pub use probe::{ProbeReply, probe};
pub use public::{FAIL_OVER, PublicListener, Site};
pub use relay::relay;
pub use server::{LineTaker, listen, serve, serve_with_lines};

use crate::identity::IdentityError;

/// To connect and shake hands.
pub(crate) const CONNECT_TIMEOUT: Duration = Duration::from_secs(2);
const PING_INTERVAL: Duration = Duration::from_secs(1);
/// Longer than the pauses that a connection should outlive.
const PING_TIMEOUT: Duration = Duration::from_secs(5);

const ACCEPT_PAUSE: Duration = Duration::from_millis(20);
/// Before a peer of an incompatible release is dialled again, so that its quota of handshakes is not used up.
const REFUSAL_PAUSE: Duration = Duration::from_secs(1);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

// A stream's window fills 3 Gbit/s over a round trip of 20 ms.
const STREAM_WINDOW_BYTES: u32 = 8 << 20;
const CONNECTION_WINDOW_BYTES: u32 = 64 << 20;
const FRAME_BYTES: u32 = 256 << 10;

/// When a peer pauses, every call in flight may be cancelled at once, which HTTP/2's default limits
/// would take for an attack and answer by hanging up.
const MAX_RESET_STREAMS: usize = 16_384;

/// How many calls a listener may find cancelled before it has begun them, on a connection that has room for this many.
fn max_cancelled_calls(calls_in_flight: usize) -> usize {
    MAX_RESET_STREAMS.min(calls_in_flight * 4)
}

#[derive(Debug, thiserror::Error)]
pub enum NetError {
    #[error("{0:?} is not an address: write it as host:port")]
    Address(String),
    #[error(transparent)]
    Identity(#[from] IdentityError),
}

/// Asks the queues on the way to let this socket's packets go first. A listener passes that on to its
/// connections. It is only a hint, so a system that refuses it is no error.
pub fn mark_low_delay(socket: &impl AsFd) {
    /// The code point AF22, which is for "low-latency data" in RFC 4594. It also has the older low-delay bit,
    /// by which Linux chooses a packet's priority.
    const TRAFFIC_CLASS: u32 = 0x50;
    let socket = socket2::SockRef::from(socket);
    socket.set_tos_v4(TRAFFIC_CLASS).ok();
    socket.set_tclass_v6(TRAFFIC_CLASS).ok();
}
