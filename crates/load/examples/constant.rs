//! The gateway's HTTP stack with no work to do: the yardstick for requests per gateway core.
//!
//!     ulimit -n hard
//!     cargo run --release -p load --example constant -- 127.0.0.1:8080

use std::{net::SocketAddr, time::Duration};

use axum::{
    Router,
    body::Bytes,
    http::header,
    routing::{get, post},
    serve::ListenerExt,
};
use clap::Parser;
use http_body_util::{BodyExt, Full};
use hyper::{Request, Response, body::Incoming, service::service_fn};
use hyper_util::{
    rt::{TokioExecutor, TokioIo},
    server::conn::auto,
};
use tokio::net::{TcpListener, TcpSocket};

/// The gateway's own, or the yardstick would be too easy.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// The default of 128 overflows when a client opens its connections, and each one lost waits a second.
const BACKLOG: u32 = 4096;
const ANSWER: &str = concat!(
    r#"{"customer_id":"42","version":3,"status":"certified","prediction":"approve","action":"approve","#,
    r#""risk":0.08100000023841858,"risk_bounds":[0.052000001072883606,0.10899999737739563],"#,
    r#""offer":{"risk":0.09412345678901234,"limit":1.0},"could_flip":[],"missing":[],"alerts":[]}"#
);

/// Answers every application alike. TOKIO_WORKER_THREADS sets how many cores it uses.
#[derive(Parser)]
struct Arguments {
    listen: SocketAddr,
    /// Hold each answer this long, as a gateway does while it waits for the members
    #[arg(long)]
    delay_ms: Option<u64>,
    /// Leave axum out, to see what it costs
    #[arg(long, conflicts_with = "delay_ms")]
    bare: bool,
}

#[tokio::main]
async fn main() -> anyhow::Result<()> {
    let Arguments { listen, delay_ms, bare } = Arguments::parse();
    let socket = if listen.is_ipv4() { TcpSocket::new_v4() } else { TcpSocket::new_v6() }?;
    socket.set_reuseaddr(true)?;
    socket.bind(listen)?;
    let listener = socket.listen(BACKLOG)?;
    println!("http://{}", listener.local_addr()?);
    if bare {
        return serve_bare(listener).await;
    }
    let score = move |_application: Bytes| async move {
        if let Some(delay_ms) = delay_ms {
            tokio::time::sleep(Duration::from_millis(delay_ms)).await;
        }
        ([(header::CONTENT_TYPE, "application/json")], ANSWER)
    };
    let routes = Router::new().route("/v1/score", post(score)).route("/readyz", get(async || ()));
    Ok(axum::serve(listener.tap_io(|stream| drop(stream.set_nodelay(true))), routes).await?)
}

async fn serve_bare(listener: TcpListener) -> anyhow::Result<()> {
    let score = |request: Request<Incoming>| async {
        request.collect().await?;
        anyhow::Ok(
            Response::builder()
                .header(header::CONTENT_TYPE, "application/json")
                .body(Full::<Bytes>::from(ANSWER))?,
        )
    };
    loop {
        let (stream, _) = listener.accept().await?;
        stream.set_nodelay(true)?;
        let http = auto::Builder::new(TokioExecutor::new());
        tokio::spawn(http.serve_connection(TokioIo::new(stream), service_fn(score)).into_owned());
    }
}
