use std::{
    fmt,
    fs::File,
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
    /// A locked file that says the same to those in other network namespaces.
    _lock: Option<File>,
}

impl Port {
    pub fn claim() -> Result<Self> {
        PORTS.into_iter().find_map(Self::at).with_context(none_is_free)
    }

    /// For a server that names a file in `/tmp` after this port. Tests in other network namespaces share that folder.
    pub fn claim_in_tmp() -> Result<Self> {
        let claim = |number| {
            let port = Self::at(number)?;
            let lock = File::create(format!("/tmp/tribunal-port-{number}.lock")).ok()?;
            lock.try_lock().ok().map(|()| Self { _lock: Some(lock), ..port })
        };
        PORTS.into_iter().find_map(claim).with_context(none_is_free)
    }

    fn at(number: u16) -> Option<Self> {
        let _claim = UdpSocket::bind((Ipv4Addr::LOCALHOST, number)).ok()?;
        TcpListener::bind((Ipv4Addr::LOCALHOST, number)).ok().map(|_| Self { number, _claim, _lock: None })
    }
}

fn none_is_free() -> String {
    format!("no port in {PORTS:?} is free")
}

impl fmt::Display for Port {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{}:{}", Ipv4Addr::LOCALHOST, self.number)
    }
}

#[test]
fn s14_a_port_that_names_a_file_is_not_given_out_again_in_another_network_namespace() {
    // There, our socket cannot be seen.
    let Port { number, _claim, _lock } = Port::claim_in_tmp().unwrap();
    drop(_claim);
    assert_ne!(Port::claim_in_tmp().unwrap().number, number);
}
