use std::{
    fmt,
    net::{Ipv4Addr, TcpListener, UdpSocket},
    ops::Range,
};

use anyhow::{Context, Result};

/// Below the ports that the kernel lends to clients, and above those of `tribunal up`. So nobody takes a
/// server's port while it is down, and no server takes a node's.
const PORTS: Range<u16> = 31_200..32_768;

/// A free TCP port on loopback. It displays as its address.
pub struct Port {
    pub number: u16,
    /// Holding the UDP port of the same number tells other tests, in any process, that this one is ours.
    _claim: UdpSocket,
}

impl Port {
    pub fn claim() -> Result<Self> {
        let claim = |number| {
            let _claim = UdpSocket::bind((Ipv4Addr::LOCALHOST, number)).ok()?;
            TcpListener::bind((Ipv4Addr::LOCALHOST, number)).ok().map(|_| Self { number, _claim })
        };
        PORTS.into_iter().find_map(claim).with_context(|| format!("no port in {PORTS:?} is free"))
    }
}

impl fmt::Display for Port {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", Ipv4Addr::LOCALHOST, self.number)
    }
}
