//! Submissions that are streamed, so that their length is not known beforehand.

use std::{convert::Infallible, time::Duration};

use cluster::config::{self, ServersConfig, Tokens};
use futures::{Stream, StreamExt, future::join_all, stream};
use http::{Request, StatusCode};
use http_body_util::StreamBody;
use hyper::{body::Frame, client::conn::http2};
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::{net::TcpStream, sync::watch, time::sleep};

use super::*;

/// Sends the bodies side by side, on one HTTP/2 connection to the bank's embedder.
async fn upload(
    consortium: &Consortium,
    bodies: Vec<impl Stream<Item = Bytes> + Send + 'static>,
) -> Vec<StatusCode> {
    let mut intakes: HashMap<String, ServersConfig> =
        config::read(&consortium.cluster.dir.join("updates.toml")).unwrap();
    let ServersConfig { urls, tokens, .. } = intakes.remove("bank").unwrap();
    let token = Tokens::read(&consortium.cluster.dir.join(tokens)).unwrap().remove(0).token;
    let socket = TcpStream::connect(urls[0].trim_start_matches("http://")).await.unwrap();
    let (sender, connection) = http2::handshake(TokioExecutor::new(), TokioIo::new(socket)).await.unwrap();
    tokio::spawn(connection);
    let calls = bodies.into_iter().map(|body| {
        let frames = body.map(|piece| Ok::<_, Infallible>(Frame::data(piece))).boxed();
        let request = Request::post(format!("{}/v1/updates", urls[0]))
            .header("authorization", format!("Bearer {token}"))
            .body(StreamBody::new(frames));
        sender.clone().send_request(request.unwrap())
    });
    join_all(calls).await.into_iter().map(|reply| reply.unwrap().status()).collect()
}

async fn taking_updates() -> Consortium {
    let consortium = Consortium::up_with(world(), |settings| settings.replicas = 1).await;
    consortium.train().await;
    let customer = consortium.customers()[0];
    consortium.update_with("bank", customer, customer).await;
    consortium
}

#[tokio::test]
async fn slow_uploads_hold_up_no_erasure() {
    let consortium = taking_updates().await;
    let (done, begun) = (watch::Sender::new(false), watch::Sender::new(0));
    let trickle = |_| {
        let (done, begun) = (done.subscribe(), begun.clone());
        let line = move |()| {
            begun.send_modify(|lines| *lines += 1);
            (!*done.borrow()).then(|| Bytes::from("\n"))
        };
        let ticks = stream::repeat(()).then(|()| sleep(Duration::from_millis(200)));
        ticks.map(line).take_while(|it| std::future::ready(it.is_some())).filter_map(std::future::ready)
    };
    let erase = async {
        begun.subscribe().wait_for(|&lines| lines >= 20).await.unwrap();
        success(consortium.command(&["erase", consortium.customers()[1].as_str()]).await);
        done.send_replace(true);
    };
    let (statuses, ()) = tokio::join!(upload(&consortium, (0..4).map(trickle).collect()), erase);
    assert_eq!(statuses, [StatusCode::OK; 4]);
}

#[tokio::test]
async fn streamed_submissions_on_one_connection_do_not_stall_each_other() {
    let consortium = taking_updates().await;
    // Each is several times the connection's window.
    let blank_lines = || stream::repeat(Bytes::from("\n".repeat(16 << 10))).take(64);
    let statuses = upload(&consortium, (0..8).map(|_| blank_lines()).collect()).await;
    assert_eq!(statuses, [StatusCode::OK; 8]);
}
