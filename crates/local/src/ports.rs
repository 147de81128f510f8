use std::net::{Ipv4Addr, SocketAddr, TcpListener};

use anyhow::Context;

/// Below the ports that outgoing connections use, so that a dead node's stay free for its restart.
const FIRST: u16 = 10_240;
const BLOCK: u16 = 64;
const BLOCKS: u16 = 320;

/// A run of free ports. The first stays bound while this lives, which keeps off another `up`.
pub struct Ports {
    _claim: TcpListener,
    last: u16,
}

impl Ports {
    /// Starts from the block that holds `preferred`, if that is free.
    pub fn claim(count: u16, preferred: Option<u16>) -> anyhow::Result<Self> {
        let random =
            (0..BLOCKS).map(|_| FIRST + getrandom::u32().unwrap_or_default() as u16 % BLOCKS * BLOCK);
        let claim = |first: u16| {
            let bind = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok();
            let claim = bind(first)?;
            (1..=count).all(|at| bind(first + at).is_some()).then_some(Self { _claim: claim, last: first })
        };
        let mut firsts = preferred.map(|port| port / BLOCK * BLOCK).into_iter().chain(random);
        firsts
            .find_map(claim)
            .with_context(|| format!("cannot find {count} free ports in a row on 127.0.0.1"))
    }

    pub fn take(&mut self) -> SocketAddr {
        self.last += 1;
        (Ipv4Addr::LOCALHOST, self.last).into()
    }
}
