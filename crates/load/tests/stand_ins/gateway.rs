//! A stand-in gateway whose answer depends on the customer's last digit, and which can fall sick.

use std::{
    net::{SocketAddr, TcpListener},
    sync::{Arc, Mutex},
    thread::{self, JoinHandle},
    time::Duration,
};

use axum::{
    Json, Router,
    extract::State,
    http::{HeaderMap, StatusCode},
    routing::{get, post},
    serve::ListenerExt,
};
use client::Gateways;
use serde_json::{Value, json};
use tokio::sync::watch;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Health {
    Well,
    /// Scores after this long, but says at once that it is ready.
    Slow(Duration),
    /// Answers 503 to everything.
    Behind,
    /// Says that it is ready, and answers 429 to everything.
    Congested,
    /// Says that it is ready, and lacks a member for every customer.
    Degrading,
    /// Answers nothing until its health changes.
    Paused,
    /// Closes every socket, for good.
    Killed,
}

#[derive(Clone)]
struct Shared {
    health: watch::Sender<Health>,
    requests: Arc<Mutex<u64>>,
    connections: Arc<Mutex<u64>>,
}

pub struct Gateway {
    pub address: SocketAddr,
    shared: Shared,
    thread: Option<JoinHandle<()>>,
}

impl Gateway {
    pub fn start(health: Health) -> Self {
        let listener = TcpListener::bind("127.0.0.1:0").unwrap();
        listener.set_nonblocking(true).unwrap();
        let address = listener.local_addr().unwrap();
        let shared = Shared {
            health: watch::Sender::new(health),
            requests: Arc::default(),
            connections: Arc::default(),
        };
        let for_thread = shared.clone();
        Self { address, shared, thread: Some(thread::spawn(move || serve(listener, for_thread))) }
    }

    pub fn set(&self, health: Health) {
        self.shared.health.send_replace(health);
    }

    /// How many scoring requests have reached it.
    pub fn requests(&self) -> u64 {
        *self.shared.requests.lock().unwrap()
    }

    /// How many connections it has accepted.
    pub fn connections(&self) -> u64 {
        *self.shared.connections.lock().unwrap()
    }
}

impl Drop for Gateway {
    fn drop(&mut self) {
        self.set(Health::Killed);
        self.thread.take().unwrap().join().unwrap();
    }
}

pub fn gateways(all: &[&Gateway]) -> Gateways {
    let urls = all.iter().map(|gateway| format!("http://{}", gateway.address)).collect();
    Gateways { urls, token: "secret".into(), authority_pem: None }
}

#[tokio::main(flavor = "current_thread")]
async fn serve(listener: TcpListener, shared: Shared) {
    let mut health = shared.health.subscribe();
    let connections = shared.connections.clone();
    let accepted = move |stream: &mut tokio::net::TcpStream| {
        *connections.lock().unwrap() += 1;
        stream.set_nodelay(true).ok();
    };
    let routes = Router::new()
        .route("/v1/score", post(score))
        .route("/v1/score/batch", post(score))
        .route("/readyz", get(async |State(shared): State<Shared>| shared.readiness().await))
        .with_state(shared);
    let listener = tokio::net::TcpListener::from_std(listener).unwrap();
    tokio::select! {
        biased;
        _ = health.wait_for(|health| *health == Health::Killed) => {}
        _ = axum::serve(listener.tap_io(accepted), routes) => {}
    }
}

impl Shared {
    async fn readiness(&self) -> StatusCode {
        match *self.health.subscribe().wait_for(|health| *health != Health::Paused).await.unwrap() {
            Health::Behind => StatusCode::SERVICE_UNAVAILABLE,
            _ => StatusCode::OK,
        }
    }
}

async fn score(
    State(shared): State<Shared>,
    headers: HeaderMap,
    Json(request): Json<Value>,
) -> (StatusCode, Json<Value>) {
    *shared.requests.lock().unwrap() += 1;
    if headers["authorization"] != "Bearer secret" {
        return (StatusCode::UNAUTHORIZED, Json(json!({"error": "bad token"})));
    }
    let readiness = shared.readiness().await;
    let health = *shared.health.borrow();
    if let Health::Slow(delay) = health {
        tokio::time::sleep(delay).await;
    }
    let answer = |id: &Value| {
        let (code, status) = match id.as_str().unwrap().chars().last().unwrap() {
            _ if readiness != StatusCode::OK => (readiness, "refused"),
            _ if health == Health::Congested => (StatusCode::TOO_MANY_REQUESTS, "refused"),
            '8' if health == Health::Degrading => (StatusCode::NOT_FOUND, "refused"),
            _ if health == Health::Degrading => (StatusCode::OK, "degraded"),
            '6' => (StatusCode::OK, "flagged"),
            '7' => (StatusCode::OK, "degraded"),
            '8' => (StatusCode::NOT_FOUND, "refused"),
            '9' => (StatusCode::TOO_MANY_REQUESTS, "refused"),
            _ => (StatusCode::OK, "certified"),
        };
        (code, json!({"customer_id": id, "version": 1, "status": status, "action": "refer"}))
    };
    let (code, body) = match request["customer_ids"].as_array() {
        Some(ids) => {
            (StatusCode::OK, json!({"answers": ids.iter().map(|id| answer(id).1).collect::<Vec<_>>()}))
        }
        None => answer(&request["customer_id"]),
    };
    (code, Json(body))
}
