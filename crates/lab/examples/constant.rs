//! The gateway's HTTP stack with no work to do: the yardstick for requests per gateway core.
//!
//!     cargo run --release -p lab --example constant -- 127.0.0.1:8080

use std::net::SocketAddr;

use axum::{
    Router,
    body::Bytes,
    http::header,
    routing::{get, post},
    serve::ListenerExt,
};
use clap::Parser;

const ANSWER: &str = concat!(
    r#"{"customer_id":"42","version":3,"status":"certified","prediction":"approve","action":"approve","#,
    r#""risk":0.08100000023841858,"risk_bounds":[0.052000001072883606,0.10899999737739563],"#,
    r#""could_flip":[],"missing":[],"alerts":[]}"#
);

/// Answers every application alike. TOKIO_WORKER_THREADS sets how many cores it uses.
#[derive(Parser)]
struct Arguments {
    listen: SocketAddr,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let listener = tokio::net::TcpListener::bind(Arguments::parse().listen).await?;
    println!("http://{}", listener.local_addr()?);
    let score = async |_application: Bytes| ([(header::CONTENT_TYPE, "application/json")], ANSWER);
    let routes = Router::new().route("/v1/score", post(score)).route("/readyz", get(async || ()));
    Ok(axum::serve(listener.tap_io(|stream| drop(stream.set_nodelay(true))), routes).await?)
}
