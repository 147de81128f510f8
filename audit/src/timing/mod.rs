//! Puts faults on the client's clock by asking it, so that no struck machine's own clock is trusted.
//!
//! The client reads its clock after the question is sent and before the answer is back. So a reading taken
//! once a fault holds is never too early, and one taken before it is lifted is never too late.

pub mod pause;
pub mod watch;

use std::net::UdpSocket;
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, bail};
use serde::Serialize;

const ASK_AGAIN_AFTER: Duration = Duration::from_millis(100);
const TRIES: usize = 10;

/// The asker's own number for its question, and the time.
type Told = [[u8; 8]; 2];

/// Time since 1970 that never jumps.
#[derive(Clone, Copy)]
pub struct Clock {
    began: Instant,
    began_us: u64,
}

#[derive(Debug, Serialize)]
pub struct Reading {
    pub client_us: u64,
    /// This machine's clock as it asked. It is kept as evidence, and nothing rests on it.
    pub own_us: u64,
    pub round_trip_us: u64,
}

impl Clock {
    pub fn start() -> Result<Self> {
        Ok(Self { began_us: wall_us()?, began: Instant::now() })
    }

    pub fn now_us(&self) -> u64 {
        self.began_us + self.began.elapsed().as_micros() as u64
    }

    /// Tells the time to whoever asks, for ever. A question or an answer that fails is as good as lost.
    pub fn tell(self, socket: UdpSocket) {
        let mut number = [0; 8];
        loop {
            if let Ok((_, asker)) = socket.recv_from(&mut number) {
                let told: Told = [number, self.now_us().to_le_bytes()];
                let _ = socket.send_to(told.as_flattened(), asker);
            }
        }
    }
}

pub fn listen(address: &str) -> Result<UdpSocket> {
    UdpSocket::bind(address).with_context(|| format!("listening on {address}"))
}

pub fn ask(client: &str) -> Result<Reading> {
    // A socket of its own can hear no answer to an earlier question.
    let socket = listen("0.0.0.0:0")?;
    socket.connect(client).with_context(|| format!("{client} should be a host and a port"))?;
    socket.set_read_timeout(Some(ASK_AGAIN_AFTER))?;
    let (own_us, asked) = (wall_us()?, Instant::now());
    let mut told = Told::default();
    for _ in 0..TRIES {
        if socket.send(&[0; 8]).and_then(|_| socket.recv(told.as_flattened_mut())).is_ok() {
            let round_trip_us = asked.elapsed().as_micros() as u64;
            return Ok(Reading { client_us: u64::from_le_bytes(told[1]), own_us, round_trip_us });
        }
    }
    bail!("no clock answers at {client}: is `audit record` running there?")
}

fn wall_us() -> Result<u64> {
    Ok(SystemTime::UNIX_EPOCH.elapsed()?.as_micros() as u64)
}

#[test]
fn a_reading_lies_between_the_question_and_the_answer() {
    // This client's clock is decades behind the asker's.
    let (clock, socket) = (Clock { began: Instant::now(), began_us: 0 }, listen("127.0.0.1:0").unwrap());
    let client = socket.local_addr().unwrap().to_string();
    std::thread::spawn(move || clock.tell(socket));
    let before_us = clock.now_us();
    let reading = ask(&client).unwrap();
    assert!((before_us..=clock.now_us()).contains(&reading.client_us), "{reading:?}");
}
