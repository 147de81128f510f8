//! What a client with no valid token can make a gateway hold.

use std::convert::Infallible;

use futures::{future::join_all, stream};
use http_body_util::StreamBody;
use hyper::body::Frame;
use hyper_util::rt::{TokioExecutor, TokioIo};
use tokio::net::TcpStream;

use super::*;

#[tokio::test]
async fn only_a_connection_with_a_token_may_have_many_requests_under_way() {
    let consortium = Consortium::without_standbys().await;
    // The gateway waits for the form of a report before it can tell whose that is, and these never come.
    let replies = async |token: &str, requests: usize| {
        let socket = TokioIo::new(TcpStream::connect(address(&consortium, "gateway")).await.unwrap());
        let (h2, driver) = hyper::client::conn::http2::handshake(TokioExecutor::new(), socket).await.unwrap();
        tokio::spawn(driver);
        let send = |_| {
            let request = http::Request::post("http://gateway/console/reports/1")
                .header("authorization", format!("Bearer {token}"))
                .body(StreamBody::new(stream::pending::<Result<Frame<Bytes>, Infallible>>()));
            h2.clone().send_request(request.unwrap())
        };
        join_all((0..requests).map(send)).await.into_iter().flatten().count()
    };
    let (few, many, lenders) =
        tokio::join!(replies("a guess", 16), replies("a guess", 90), replies(&consortium.cluster.token, 40));
    assert_eq!((few, lenders), (16, 40));
    assert!(many < 90, "the stranger kept its connection");
}
