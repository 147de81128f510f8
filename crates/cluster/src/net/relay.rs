//! Passes connections on to a server, and closes them once it has frozen.
//!
//! The kernel keeps a frozen process's connections open. Garage goes on asking such a peer first for over a minute, and
//! waits out its timeout on every read. A closed connection it passes over at once. See `journal/a-frozen-s3-server.md`.

use std::{convert::Infallible, io, net::SocketAddr, sync::Arc, time::Duration};

use parking_lot::Mutex;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    net::{
        TcpListener, TcpStream,
        tcp::{ReadHalf, WriteHalf},
    },
    sync::watch,
    time::{Instant, sleep, timeout},
};

use super::ACCEPT_PAUSE;

/// A server that has owed a reply for this long is knocked at.
const KNOCK_AFTER: Duration = Duration::from_millis(500);
/// It has frozen if it then ignores that for this long.
const KNOCK_TIMEOUT: Duration = Duration::from_millis(1500);
/// A server that answers a knock within this long was only slow, as on a saturated disk.
const SLOWEST_ANSWER: Duration = Duration::from_secs(10);
/// For this long after such an answer, it gets twice the time that it took.
const SLOWNESS_COUNTS_FOR: Duration = Duration::from_mins(2);
const BUFFER_BYTES: usize = 256 << 10;

struct Server {
    address: SocketAddr,
    /// When it gave each of its recent late answers to a knock, and how long that had taken.
    late_answers: Mutex<Vec<(Instant, Duration)>>,
}

#[derive(Clone, Copy, PartialEq)]
enum Turn {
    /// The server has yet to speak. Such a connection is left waiting, so that it is made the moment the server wakes.
    /// After a refusal, Garage would not try again for 30 s.
    Greeting,
    Clients,
    Servers,
}

pub async fn relay(listener: TcpListener, server: SocketAddr) -> Infallible {
    let server = Arc::new(Server { address: server, late_answers: Mutex::default() });
    loop {
        match listener.accept().await {
            Ok((client, _)) => drop(tokio::spawn(pass_on(client, server.clone()))),
            Err(_) => sleep(ACCEPT_PAUSE).await,
        }
    }
}

async fn pass_on(mut client: TcpStream, behind: Arc<Server>) -> io::Result<()> {
    let address = behind.address;
    let (peer, mut server) = (client.peer_addr()?, TcpStream::connect(address).await?);
    client.set_nodelay(true).and(server.set_nodelay(true))?;
    let ((from_client, to_client), (from_server, to_server)) = (client.split(), server.split());
    let turn = watch::Sender::new(Turn::Greeting);
    let requests = copy(from_client, to_server, || {
        if *turn.borrow() == Turn::Clients {
            turn.send_replace(Turn::Servers);
        }
    });
    let replies = copy(from_server, to_client, || _ = turn.send_replace(Turn::Clients));
    tokio::select! {
        biased;
        ended = futures::future::try_join(requests, replies) => ended.map(drop),
        () = until_frozen(&behind, turn.subscribe()) => {
            tracing::warn!("{address} has frozen, so its connection from {peer} is closed");
            Ok(())
        }
    }
}

async fn copy(mut from: ReadHalf<'_>, mut to: WriteHalf<'_>, heard: impl Fn()) -> io::Result<()> {
    let mut buffer = Vec::with_capacity(BUFFER_BYTES);
    while from.read_buf(&mut buffer).await? > 0 {
        heard();
        // Garage sends a message in pieces, and holds each back until the one before is acknowledged (Nagle's algorithm).
        // Linux would put that off for 40 ms. See `journal/quick-acknowledgements.md`.
        #[cfg(target_os = "linux")]
        from.as_ref().set_quickack(true).ok();
        to.write_all(&buffer).await?;
        buffer.clear();
    }
    to.shutdown().await
}

async fn until_frozen(server: &Arc<Server>, mut turn: watch::Receiver<Turn>) {
    let ignores_a_knock = async || loop {
        sleep(KNOCK_AFTER).await;
        if server.is_deaf().await {
            break;
        }
    };
    loop {
        turn.wait_for(|&turn| turn == Turn::Servers).await.map(drop).ok();
        tokio::select! {
            biased;
            _ = turn.changed() => {}
            () = ignores_a_knock() => return,
        }
    }
}

impl Server {
    /// Silence may only mean a long call. But a server that runs at all closes a connection whose client has left.
    async fn is_deaf(self: &Arc<Self>) -> bool {
        let (server, patience) = (self.clone(), self.patience());
        // Each step has its own timeout, so that a pause of this process is not laid on the server.
        let Ok(Ok(mut knock)) = timeout(patience, TcpStream::connect(self.address)).await else {
            return true;
        };
        knock.shutdown().await.ok();
        // It outlives the verdict, since only a later answer can show that the alarm was false.
        let answer = tokio::spawn(async move {
            let began = Instant::now();
            let has_answered = timeout(patience.max(SLOWEST_ANSWER), knock.read(&mut [0])).await.is_ok();
            if (KNOCK_TIMEOUT / 2..SLOWEST_ANSWER).contains(&began.elapsed()) {
                server.late_answers.lock().push((Instant::now(), began.elapsed()));
            }
            has_answered
        });
        !matches!(timeout(patience, answer).await, Ok(Ok(true)))
    }

    fn patience(&self) -> Duration {
        let mut late = self.late_answers.lock();
        late.retain(|(at, _)| at.elapsed() < SLOWNESS_COUNTS_FOR);
        late.iter().map(|&(_, took)| 2 * took).fold(KNOCK_TIMEOUT, Duration::max)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    async fn exchange(client: &mut TcpStream, served: &mut TcpStream) {
        client.write_u8(1).await.unwrap();
        assert_eq!(served.read_u8().await.unwrap(), 1);
        served.write_u8(2).await.unwrap();
        assert_eq!(client.read_u8().await.unwrap(), 2);
    }

    #[tokio::test]
    async fn a_slow_server_keeps_its_connections_and_a_frozen_one_only_those_that_await_its_greeting() {
        let listen = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (front, server) = (listen().await, listen().await);
        let address = front.local_addr().unwrap();
        tokio::spawn(relay(front, server.local_addr().unwrap()));
        let connect = async || (TcpStream::connect(address).await.unwrap(), server.accept().await.unwrap().0);
        let (mut old, mut new) = (connect().await, connect().await);
        exchange(&mut old.0, &mut old.1).await;

        old.0.write_u8(1).await.unwrap();
        for _ in 0..5 {
            drop(server.accept().await.unwrap());
        }
        exchange(&mut old.0, &mut old.1).await;

        new.0.write_u8(1).await.unwrap();
        old.0.write_u8(1).await.unwrap();
        old.0.read_u8().await.unwrap_err();
        exchange(&mut new.0, &mut new.1).await;
    }

    #[tokio::test]
    async fn after_a_false_alarm_a_server_gets_longer_and_is_still_cut_off_once_it_freezes() {
        let listen = async || TcpListener::bind("127.0.0.1:0").await.unwrap();
        let (front, server) = (listen().await, listen().await);
        let address = front.local_addr().unwrap();
        tokio::spawn(relay(front, server.local_addr().unwrap()));
        let connect = async || (TcpStream::connect(address).await.unwrap(), server.accept().await.unwrap().0);
        let (mut first, mut second) = (connect().await, connect().await);
        exchange(&mut first.0, &mut first.1).await;
        exchange(&mut second.0, &mut second.1).await;

        first.0.write_u8(1).await.unwrap();
        let knock = server.accept().await.unwrap();
        first.0.read_u8().await.unwrap_err();
        sleep(2 * KNOCK_TIMEOUT).await;
        drop(knock);

        second.0.write_u8(1).await.unwrap();
        let knock = server.accept().await.unwrap();
        sleep(KNOCK_TIMEOUT + KNOCK_AFTER).await;
        drop(knock);
        exchange(&mut second.0, &mut second.1).await;

        second.0.write_u8(1).await.unwrap();
        second.0.read_u8().await.unwrap_err();
    }
}
