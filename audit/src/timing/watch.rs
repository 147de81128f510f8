//! Times partitions on the very paths that they cut, by probing other machines' clocks without a break.

use std::collections::BTreeMap;
use std::net::{SocketAddr, ToSocketAddrs};
use std::time::Duration;

use anyhow::{Context, Result};
use serde_json::json;

use super::{Told, ask, listen};

const BETWEEN_PROBES: Duration = Duration::from_millis(4);
/// Anything shorter is a few lost packets.
const SHORTEST_GAP_US: u64 = 500_000;

#[derive(clap::Args)]
pub struct Args {
    /// Where `record` tells the time, as HOST:PORT
    #[arg(long)]
    client: String,
    /// Where `clock` runs, each as HOST:PORT
    #[arg(required = true)]
    peers: Vec<String>,
}

/// The client's time just after each round of probes left, if it answered. An hour of them is under 30 MB.
type Readings = BTreeMap<u64, u64>;

pub fn run(args: &Args) -> Result<()> {
    let mut last_heard: BTreeMap<SocketAddr, (&str, Option<u64>)> = BTreeMap::new();
    for peer in &args.peers {
        let address = peer.to_socket_addrs().ok().and_then(|mut all| all.find(SocketAddr::is_ipv4));
        last_heard.insert(address.with_context(|| format!("{peer} has no IPv4 address"))?, (peer, None));
    }
    let socket = listen("0.0.0.0:0")?;
    socket.set_nonblocking(true)?;
    let (mut readings, mut told) = (Readings::new(), Told::default());
    for round in 0u64.. {
        for peer in last_heard.keys() {
            // A partition may refuse the probe outright.
            let _ = socket.send_to(&round.to_le_bytes(), peer);
        }
        readings.extend(ask(&args.client).map(|reading| (round, reading.client_us)));
        std::thread::sleep(BETWEEN_PROBES);
        while let Ok((_, sender)) = socket.recv_from(told.as_flattened_mut()) {
            let Some((peer, last)) = last_heard.get_mut(&sender) else { continue };
            let heard = u64::from_le_bytes(told[0]);
            if let Some((from_us, to_us)) = last.and_then(|last| gap(&readings, last, heard)) {
                println!("{}", json!({"peer": peer, "from_us": from_us, "to_us": to_us}));
            }
            *last = Some(heard).max(*last);
        }
    }
    Ok(())
}

/// The first lost probe had left by the first time, and the last had not left by the second.
fn gap(readings: &Readings, heard_before: u64, heard_after: u64) -> Option<(u64, u64)> {
    let (first_lost, last_lost) = (heard_before.checked_add(1)?, heard_after.checked_sub(1)?);
    let from_us = *readings.range(first_lost..).next()?.1;
    let to_us = *readings.range(..last_lost).next_back()?.1;
    (from_us + SHORTEST_GAP_US <= to_us).then_some((from_us, to_us))
}

#[test]
fn a_gap_lies_within_the_lost_probes() {
    const S: u64 = 1_000_000;
    let mut readings: Readings = (0..10).map(|round| (round, round * S)).collect();
    assert_eq!(gap(&readings, 2, 8), Some((3 * S, 6 * S)));
    assert_eq!([gap(&readings, 2, 3), gap(&readings, 2, 4), gap(&readings, 8, 2)], [None; 3]);
    readings.retain(|round, _| ![3, 6].contains(round));
    assert_eq!(gap(&readings, 2, 8), Some((4 * S, 5 * S)));
}
