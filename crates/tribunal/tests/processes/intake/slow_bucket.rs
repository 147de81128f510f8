//! An S3 server in memory, whose calls a test can hold up and count.

use std::{collections::BTreeMap, convert::Infallible, fs, sync::Arc, time::Duration};

use bytes::Bytes;
use cluster::store::StoreConfig;
use http::{Method, Request, Response, StatusCode};
use http_body_util::{BodyExt, Full};
use hyper::{body::Incoming, server::conn::http1, service::service_fn};
use hyper_util::rt::TokioIo;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::{net::TcpListener, runtime::Runtime, sync::Notify, time::timeout};

/// One call. A listing is a `GET` that has its prefix for a name.
#[derive(Clone)]
pub struct Call {
    pub method: Method,
    pub name: String,
    /// Which of the two [addresses](SlowBucket::config) it came to.
    pub address: usize,
}

type Delay = dyn Fn(&Call) -> Duration + Send + Sync;

#[derive(Default)]
struct State {
    objects: BTreeMap<String, Bytes>,
    delay: Option<Box<Delay>>,
    calls: Vec<Call>,
    /// How many calls are being held up, and the most that have been at once.
    held: (usize, usize),
    released: Arc<Notify>,
}

pub struct SlowBucket {
    state: Arc<Mutex<State>>,
    endpoints: [String; 2],
    keys: TempDir,
    /// It has threads of its own, so that a busy test is not a slow store.
    runtime: Option<Runtime>,
}

impl SlowBucket {
    pub fn start() -> Self {
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(2).enable_all().build().unwrap();
        let (state, keys) = (Arc::<Mutex<State>>::default(), TempDir::new().unwrap());
        fs::write(keys.path().join("key.toml"), "access_key_id = 'a'\nsecret_access_key = 'b'").unwrap();
        let endpoints = [0, 1].map(|address| {
            let _inside = runtime.enter();
            let listener = cluster::net::listen(([127, 0, 0, 1], 0).into()).unwrap();
            let endpoint = format!("http://{}", listener.local_addr().unwrap());
            runtime.spawn(serve(listener, address, state.clone()));
            endpoint
        });
        Self { state, endpoints, keys, runtime: Some(runtime) }
    }

    pub fn config(&self, address: usize) -> StoreConfig {
        StoreConfig {
            url: "s3://bucket".into(),
            endpoints: vec![self.endpoints[address].clone()],
            credentials: Some(self.keys.path().join("key.toml")),
            ..StoreConfig::default()
        }
    }

    /// Holds up each later call for so long, and begins the counts again.
    pub fn delay(&self, delay: impl Fn(&Call) -> Duration + Send + Sync + 'static) {
        let mut state = self.state.lock();
        (state.delay, state.calls, state.held.1) = (Some(Box::new(delay) as Box<Delay>), Vec::new(), 0);
    }

    /// Lets the calls that are held up go on, and holds up no more. The counts go on too.
    pub fn release(&self) {
        let mut state = self.state.lock();
        state.delay = None;
        state.released.notify_waiters();
    }

    /// The names of the calls with this method whose names have this part, one for each call.
    pub fn calls(&self, method: &Method, part: &str) -> Vec<String> {
        let state = self.state.lock();
        let chosen = state.calls.iter().filter(|it| it.method == method && it.name.contains(part));
        chosen.map(|it| it.name.clone()).collect()
    }

    pub fn most_held_at_once(&self) -> usize {
        self.state.lock().held.1
    }

    pub fn size_of(&self, name: &str) -> usize {
        self.state.lock().objects.get(name).map_or(0, Bytes::len)
    }
}

impl Drop for SlowBucket {
    fn drop(&mut self) {
        self.runtime.take().unwrap().shutdown_background();
    }
}

async fn serve(listener: TcpListener, address: usize, state: Arc<Mutex<State>>) {
    while let Ok((stream, _)) = listener.accept().await {
        stream.set_nodelay(true).ok();
        let state = state.clone();
        // A call takes effect even if its caller hangs up.
        let service = service_fn(move |request| {
            let answering = tokio::spawn(answer(request, address, state.clone()));
            async move { Ok::<_, Infallible>(answering.await.unwrap_or_default().map(Full::new)) }
        });
        tokio::spawn(http1::Builder::new().serve_connection(TokioIo::new(stream), service));
    }
}

async fn answer(request: Request<Incoming>, address: usize, state: Arc<Mutex<State>>) -> Response<Bytes> {
    let (head, body) = request.into_parts();
    let reply = |status| Response::builder().status(status);
    let Ok(body) = body.collect().await else {
        return reply(StatusCode::BAD_REQUEST).body(Bytes::new()).unwrap();
    };
    let query = head.uri.query().unwrap_or_default().replace("%2F", "/");
    let parameter = |key| query.split('&').find_map(|it| it.strip_prefix(key));
    let key = head.uri.path().trim_start_matches("/bucket").trim_start_matches('/');
    let name = parameter("prefix=").unwrap_or(key).to_owned();

    let call = Call { method: head.method.clone(), name: name.clone(), address };
    let released = state.lock().released.clone().notified_owned();
    let delay = state.lock().delay.as_ref().map_or(Duration::ZERO, |delay| delay(&call));
    state.lock().calls.push(call);
    if !delay.is_zero() {
        {
            let (now, most) = &mut state.lock().held;
            (*now, *most) = (*now + 1, (*now + 1).max(*most));
        }
        timeout(delay, released).await.ok();
        state.lock().held.0 -= 1;
    }

    let objects = &mut state.lock().objects;
    let found = |status| {
        reply(status).header("etag", "\"0\"").header("last-modified", "Tue, 01 Jan 2030 00:00:00 GMT")
    };
    let range =
        head.headers.get("range").and_then(|it| it.to_str().ok()?.strip_prefix("bytes=")?.split_once('-'));
    let response = match (head.method, objects.get(key).cloned(), range) {
        (Method::GET, ..) if key.is_empty() && parameter("list-type=").is_some() => {
            let after = parameter("start-after=").unwrap_or_default();
            let listed = objects.range(name.clone()..).take_while(|(it, _)| it.starts_with(&name));
            let date = "<LastModified>2030-01-01T00:00:00Z</LastModified>";
            let lines = listed.filter(|(it, _)| it.as_str() > after).map(|(name, bytes)| {
                format!("<Contents><Key>{name}</Key><Size>{}</Size>{date}</Contents>", bytes.len())
            });
            let list = format!("<ListBucketResult>{}</ListBucketResult>", String::from_iter(lines));
            reply(StatusCode::OK).body(list.into())
        }
        (Method::PUT, ..) => {
            objects.insert(name, body.to_bytes());
            found(StatusCode::OK).body(Bytes::new())
        }
        (Method::DELETE, ..) => {
            objects.remove(key);
            reply(StatusCode::NO_CONTENT).body(Bytes::new())
        }
        (_, None, _) => reply(StatusCode::NOT_FOUND).body("<Error><Code>NoSuchKey</Code></Error>".into()),
        (_, Some(object), Some((first, last))) if !object.is_empty() => {
            let (first, last) =
                (first.parse().unwrap(), last.parse().unwrap_or(usize::MAX).min(object.len() - 1));
            let range = format!("bytes {first}-{last}/{}", object.len());
            found(StatusCode::PARTIAL_CONTENT).header("content-range", range).body(object.slice(first..=last))
        }
        (_, Some(object), _) => found(StatusCode::OK).body(object),
    };
    response.unwrap()
}
