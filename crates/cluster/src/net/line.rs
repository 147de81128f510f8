//! A *line* is one long call with a connection to itself, on the port and under the TLS of gRPC, but with no HTTP/2.
//! The called node reads it on the thread that does the work, so a message wakes one thread there, and not three.
//!
//! A frame is its kind, a length in four bytes, and so many bytes. The kind is a [`PULSE`], or one of gRPC's codes:
//! `OK` before a message, and any other before the text of the error that ends the call.

use std::{
    future::ready,
    io::{self, BufRead, Read, Write},
    net::{Shutdown, TcpStream},
    pin::pin,
    sync::Arc,
};

use bytes::{Buf, Bytes, BytesMut};
use futures::{FutureExt, Stream, StreamExt, stream};
use parking_lot::Mutex;
use prost::Message;
use rustls::ServerConnection;
use tokio::{
    io::{AsyncReadExt, AsyncWriteExt},
    time::{sleep, timeout},
};
use tokio_rustls::server::TlsStream;
use tokio_util::sync::CancellationToken;
use tonic::{Code, Status};

use super::{client::Dialler, *};
use crate::{
    identity::{Identity, Peer},
    quota::meter::MeteredSocket,
};

/// Each end sends one when it has been silent for a while. The caller begins with one, as no client of HTTP/2 does.
pub(super) const PULSE: u8 = 0xff;
const MESSAGE: u8 = Code::Ok as u8;
const HEAD_BYTES: usize = 5;
const MAX_REPLY_BYTES: usize = 16 << 10;
const SILENCE: Duration = PING_INTERVAL.saturating_add(PING_TIMEOUT);
/// What is read at once stays in the processor's cache while it is decrypted.
const READ_BYTES: usize = 128 << 10;
/// Once so much has arrived, the rest waits in the socket.
const MAX_ARRIVED_BYTES: usize = 2 << 20;

/// Sends the `messages` for as long as the replies are polled. The called node hangs up after the last of them.
pub async fn dial<Messages: Stream<Item: Message>, Reply: Message + Default>(
    identity: &Identity,
    address: &str,
    expected: Peer,
    messages: Messages,
) -> Result<impl Stream<Item = Result<Reply, Status>> + use<Messages, Reply>, Status> {
    let dialler = Dialler::of_node(identity, expected).map_err(broken)?;
    let (reader, mut writer) = tokio::io::split(dialler.connect(address).await.map_err(broken)?);
    let send = async move {
        let (mut messages, mut frame) = (pin!(messages), Vec::from(head(PULSE, 0)));
        loop {
            writer.write_all(&frame).await?;
            writer.flush().await?;
            frame.clear();
            match timeout(PING_INTERVAL, messages.next()).await {
                Ok(Some(message)) => {
                    frame.extend(head(MESSAGE, message.encoded_len()));
                    message.encode(&mut frame)?;
                }
                Ok(None) => return writer.shutdown().await,
                Err(_) => frame.extend(head(PULSE, 0)),
            }
        }
    };
    let replies = stream::try_unfold((reader, BytesMut::new()), async |(mut reader, mut arrived)| {
        loop {
            if let Some(reply) = take_message(&mut arrived, MAX_REPLY_BYTES)? {
                return Ok(Some((reply, (reader, arrived))));
            }
            if timeout(SILENCE, reader.read_buf(&mut arrived)).await.map_err(broken)?.map_err(broken)? == 0 {
                return Ok(None);
            }
        }
    });
    // After a failed write, the replies may still say why.
    Ok(stream::select(replies, send.into_stream().filter_map(|_| ready(None))))
}

/// The called end. Dropping it hangs up.
pub struct Line {
    replies: Replies,
    max_message_bytes: usize,
    encrypted: Vec<u8>,
    arrived: BytesMut,
}

/// Any thread may reply, and none ever waits: a caller that leaves the socket no room is hung up on.
#[derive(Clone)]
pub struct Replies(Arc<Shared>);

struct Shared {
    socket: TcpStream,
    tls: Mutex<ServerConnection>,
    ended: CancellationToken,
}

impl Line {
    /// Gives the line to `take`, and keeps it alive until it is dropped, or this future is.
    pub(super) async fn serve(
        stream: TlsStream<MeteredSocket>,
        max_message_bytes: usize,
        take: impl FnOnce(Self) -> Result<(), Status>,
    ) -> io::Result<()> {
        struct HangUp(Replies);
        impl Drop for HangUp {
            fn drop(&mut self) {
                self.0.hang_up();
            }
        }

        let (socket, tls) = stream.into_inner();
        let (socket, _place) = socket.into_blocking()?;
        socket.set_read_timeout(Some(SILENCE))?;
        let replies = Replies(Arc::new(Shared { socket, tls: tls.into(), ended: CancellationToken::new() }));
        let _hang_up = HangUp(replies.clone());
        let (encrypted, arrived) = (vec![0; READ_BYTES], BytesMut::new());
        if let Err(refusal) = take(Self { replies: replies.clone(), max_message_bytes, encrypted, arrived }) {
            replies.send(Err::<(), _>(refusal));
        }
        while replies.0.ended.run_until_cancelled(sleep(PING_INTERVAL)).await.is_some() {
            replies.send_frame(PULSE, &[]);
        }
        Ok(())
    }

    pub fn replies(&self) -> Replies {
        self.replies.clone()
    }

    /// Blocks until there is a message, and returns all that have come. It fails once the call has ended in any way.
    pub fn receive<M: Message + Default>(&mut self) -> Result<Vec<M>, Status> {
        let (mut messages, mut read) = (Vec::new(), 0);
        loop {
            self.decrypt(read)?;
            let has_more = read == READ_BYTES
                && rustix::io::ioctl_fionread(&self.replies.0.socket).is_ok_and(|it| it > 0);
            if !has_more || self.arrived.len() >= MAX_ARRIVED_BYTES {
                while let Some(message) = take_message(&mut self.arrived, self.max_message_bytes)? {
                    messages.push(message);
                }
                if !messages.is_empty() {
                    return Ok(messages);
                }
            }
            read = match (&self.replies.0.socket).read(&mut self.encrypted) {
                Ok(0) => return Err(broken("the caller has hung up")),
                Err(error) if error.kind() == io::ErrorKind::Interrupted => 0,
                read => read?,
            };
        }
    }

    fn decrypt(&mut self, bytes: usize) -> io::Result<()> {
        let (mut tls, mut encrypted) = (self.replies.0.tls.lock(), &self.encrypted[..bytes]);
        loop {
            let mut reader = tls.reader();
            while let Ok(plain @ [_, ..]) = reader.fill_buf() {
                self.arrived.extend_from_slice(plain);
                let taken = plain.len();
                reader.consume(taken);
            }
            if encrypted.is_empty() || tls.read_tls(&mut encrypted)? == 0 {
                return Ok(());
            }
            tls.process_new_packets().map_err(io::Error::other)?;
        }
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        self.replies.0.ended.cancel();
    }
}

impl Replies {
    pub fn send(&self, reply: Result<impl Message, Status>) {
        match reply {
            Ok(message) => self.send_frame(MESSAGE, &message.encode_to_vec()),
            Err(status) => self.send_frame(status.code() as u8, status.message().as_bytes()),
        }
    }

    fn send_frame(&self, kind: u8, body: &[u8]) {
        if self.write(|tls| tls.writer().write_all(&[&head(kind, body.len()), body].concat())).is_err() {
            self.hang_up();
        }
    }

    fn hang_up(&self) {
        let _ = self.write(|tls| {
            tls.send_close_notify();
            Ok(())
        });
        self.0.socket.shutdown(Shutdown::Both).ok();
        self.0.ended.cancel();
    }

    fn write(&self, add: impl FnOnce(&mut ServerConnection) -> io::Result<()>) -> io::Result<()> {
        let (mut tls, mut encrypted) = (self.0.tls.lock(), Vec::new());
        add(&mut tls)?;
        while tls.wants_write() {
            tls.write_tls(&mut encrypted)?;
        }
        let sent = socket2::SockRef::from(&self.0.socket)
            .send_with_flags(&encrypted, libc::MSG_DONTWAIT | libc::MSG_NOSIGNAL)?;
        if sent == encrypted.len() { Ok(()) } else { Err(io::ErrorKind::WouldBlock.into()) }
    }
}

fn head(kind: u8, bytes: usize) -> [u8; HEAD_BYTES] {
    let [a, b, c, d] = (bytes as u32).to_be_bytes();
    [kind, a, b, c, d]
}

fn take_message<M: Message + Default>(arrived: &mut BytesMut, max_bytes: usize) -> Result<Option<M>, Status> {
    while let Some(&[kind, ref length @ ..]) = arrived.first_chunk::<HEAD_BYTES>() {
        let length = u32::from_be_bytes(*length) as usize;
        if length > max_bytes {
            return Err(Status::resource_exhausted(format!("a message may have {max_bytes} bytes at most")));
        }
        if arrived.len() < HEAD_BYTES + length {
            break;
        }
        arrived.advance(HEAD_BYTES);
        let body = Bytes::from(arrived.split_to(length));
        match kind {
            PULSE => {}
            MESSAGE => return M::decode(body).map(Some).map_err(broken),
            code => return Err(Status::new(Code::from_i32(code.into()), String::from_utf8_lossy(&body))),
        }
    }
    Ok(None)
}

/// Whatever befalls the connection has this one code, so that it is not taken for the called node's own error.
fn broken(error: impl ToString) -> Status {
    Status::unavailable(error.to_string())
}

#[test]
fn frames_are_read_however_they_are_cut_and_a_long_one_is_refused_by_its_head() {
    let message = String::from("a message").encode_to_vec();
    let frames = [&head(PULSE, 0)[..], &head(MESSAGE, 0), &head(MESSAGE, message.len()), &message].concat();
    for piece_bytes in 1..=frames.len() {
        let (mut arrived, mut taken) = (BytesMut::new(), Vec::<String>::new());
        for piece in frames.chunks(piece_bytes) {
            arrived.extend_from_slice(piece);
            taken.extend(std::iter::from_fn(|| take_message::<String>(&mut arrived, 99).unwrap()));
        }
        assert_eq!(taken, ["", "a message"]);
    }
    let refusal = take_message::<String>(&mut BytesMut::from(&head(MESSAGE, 100)[..]), 99).unwrap_err();
    assert_eq!(refusal.code(), Code::ResourceExhausted);
}
