//! What is made of the replies of a proxy, or of an S3 server in trouble.

use std::{
    fs,
    net::SocketAddr,
    sync::atomic::{AtomicUsize, Ordering::SeqCst},
    time::Duration,
};

use axum::{
    Router,
    body::{Body, to_bytes},
    http::{HeaderMap, StatusCode, Uri},
};
use cluster::{
    blocking,
    store::{Store, StoreConfig},
    tables,
};
use parking_lot::Mutex;
use tempfile::TempDir;

fn serve(reply: fn(&Uri) -> (StatusCode, String)) -> SocketAddr {
    serve_after(Duration::ZERO, reply)
}

fn serve_after(delay: Duration, reply: fn(&Uri) -> (StatusCode, String)) -> SocketAddr {
    let (listener, address) = crate::consortium::listen_anywhere();
    let headers = [("etag", "\"0\""), ("last-modified", "Tue, 01 Jan 2030 00:00:00 GMT")];
    let answer = async move |uri: Uri| {
        tokio::time::sleep(delay).await;
        let (status, body) = reply(&uri);
        (status, headers, body)
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback(answer)).into_future());
    address
}

fn with_a_key() -> TempDir {
    let dir = TempDir::new().unwrap();
    fs::write(dir.path().join("key.toml"), "access_key_id = 'a'\nsecret_access_key = 'b'").unwrap();
    dir
}

/// S9.
#[tokio::test]
async fn a_404_that_is_not_from_s3_says_nothing_of_an_object() {
    let proxy = serve(|_| (StatusCode::NOT_FOUND, "404 page not found".into()));
    let server = serve(|uri| match uri.path() {
        "/bucket/absent" => (StatusCode::NOT_FOUND, "<Error><Code>NoSuchKey</Code></Error>".into()),
        _ => (StatusCode::OK, "here".into()),
    });
    let dir = with_a_key();
    let config = StoreConfig {
        url: "s3://bucket".into(),
        endpoints: [proxy, server].map(|address| format!("http://{address}")).into(),
        credentials: Some(dir.path().join("key.toml")),
        ..StoreConfig::default()
    };
    // The name picks the server that is asked first.
    for name in ["a", "b"] {
        assert_eq!(Store::open(&config).unwrap().get(name).await.unwrap(), Some("here".into()));
    }
    let [proxy, server] = &Store::open_each_server(&config).unwrap()[..] else { unreachable!() };
    assert_eq!(server.get("absent").await.unwrap(), None);
    assert!(!proxy.get("a").await.unwrap_err().is_lost());
    assert!(proxy.get_part("a", 0..1).await.is_err());
    assert!(proxy.delete("a").await.is_err());
}

/// S17.
#[tokio::test]
async fn a_page_with_the_status_200_is_no_listing_no_object_and_no_deletion() {
    let (listener, proxy) = crate::consortium::listen_anywhere();
    let headers = [("etag", "\"0\""), ("last-modified", "Tue, 01 Jan 2030 00:00:00 GMT")];
    let answer = async move || (headers, axum::response::Html("<html><body>Back soon</body></html>"));
    tokio::spawn(axum::serve(listener, Router::new().fallback(answer)).into_future());
    let server =
        serve(|uri| if uri.query().is_some() { page("a/0", "") } else { (StatusCode::OK, "here".into()) });
    let dir = with_a_key();
    let mut config = StoreConfig {
        url: "s3://bucket".into(),
        endpoints: [proxy, server].map(|address| format!("http://{address}")).into(),
        credentials: Some(dir.path().join("key.toml")),
        ..StoreConfig::default()
    };
    assert!(Store::open_each_server(&config).unwrap()[0].delete("a").await.is_err());
    for _ in 0..2 {
        assert_eq!(Store::open(&config).unwrap().get("a/0").await.unwrap(), Some("here".into()));
        assert_eq!(Store::open(&config).unwrap().list("a").await.unwrap(), ["a/0"]);
        config.endpoints.reverse();
    }
}

fn page(name: &str, rest: &str) -> (StatusCode, String) {
    let object = format!("<Key>{name}</Key><Size>9</Size><LastModified>2030-01-01T00:00:00Z</LastModified>");
    (StatusCode::OK, format!("<ListBucketResult><Contents>{object}</Contents>{rest}</ListBucketResult>"))
}

/// D51 and S10.
#[tokio::test]
async fn a_failed_listing_of_a_table_shows_no_value_of_a_partition_and_no_token() {
    let odd_name = serve(|_| page("table/ward=oncology//0.csv", ""));
    // SeaweedFS goes on from a name.
    let breaks_off = serve(|uri| match uri.query() {
        Some(query) if !query.contains("continuation-token") => page(
            "table/ward=oncology/0.csv",
            "<NextContinuationToken>ward=oncology/0.csv</NextContinuationToken>",
        ),
        _ => (StatusCode::FORBIDDEN, String::new()),
    });
    let quotes = serve(|_| {
        (StatusCode::FORBIDDEN, "<Error><Code>ExpiredToken</Code><Token-0>hunter2</Token-0></Error>".into())
    });
    // S16.
    let echoes = serve(|_| (StatusCode::FORBIDDEN, "x-amz-security-token: hunter2".into()));
    let echoes_as_a_listing = serve(|_| (StatusCode::OK, "x-amz-security-token: hunter2".into()));
    for (address, words) in [
        (quotes, "ExpiredToken"),
        (echoes, "403"),
        (echoes_as_a_listing, "invalid list response"),
        (breaks_off, "broke off"),
        (odd_name, "an object's name"),
    ] {
        let error = open_table(address).await.err().unwrap().to_string();
        assert!(
            !error.contains("oncology") && !error.contains("hunter2") && error.contains(words),
            "{error}"
        );
    }
}

async fn open_table(address: SocketAddr) -> Result<data::Source, data::DataError> {
    let dir = with_a_key();
    let s3 = format!("s3 = {{ endpoints = ['http://{address}'], credentials = 'key.toml' }}");
    fs::write(dir.path().join("insurer.toml"), format!("source = 's3://bucket/table'\n{s3}")).unwrap();
    blocking(move || tables::find(dir.path(), "insurer")).await
}

#[tokio::test]
async fn a_wrong_region_or_an_expired_token_is_named_and_not_waited_on() {
    fn bad_request(code: &str) -> (StatusCode, String) {
        (StatusCode::BAD_REQUEST, format!("<Error><Code>{code}</Code></Error>"))
    }
    for (address, words) in [
        (serve(|_| bad_request("AuthorizationHeaderMalformed")), "set `region`"),
        (serve(|_| (StatusCode::MOVED_PERMANENTLY, String::new())), "set `region`"),
        (serve(|_| bad_request("ExpiredToken")), "renew the credentials"),
        (serve(|_| bad_request("InvalidBucketName")), "InvalidBucketName"),
    ] {
        let error = open_table(address).await.err().unwrap();
        assert!(error.is_bad_input() && error.to_string().contains(words), "{error}");
    }
    assert!(!open_table(serve(|_| bad_request("RequestTimeout"))).await.err().unwrap().is_bad_input());
}

const PART: &str = "customer_id,age\n1,30\n2,40\n";

/// A bucket whose objects are each empty, or hold [`PART`].
fn serve_objects(objects: &'static [(&'static str, usize)]) -> SocketAddr {
    let (listener, address) = crate::consortium::listen_anywhere();
    let answer = async move |uri: Uri, request: HeaderMap| {
        let headers = [
            ("etag", "\"0\"".into()),
            ("last-modified", "Tue, 01 Jan 2030 00:00:00 GMT".into()),
            ("content-range", format!("bytes 0-{}/{}", PART.len() - 1, PART.len())),
        ];
        let date = "<LastModified>2030-01-01T00:00:00Z</LastModified>";
        let listed =
            String::from_iter((objects.iter().filter(|(name, _)| name.starts_with("table/"))).map(
                |(name, size)| format!("<Contents><Key>{name}</Key><Size>{size}</Size>{date}</Contents>"),
            ));
        let found = objects.iter().find(|(name, _)| uri.path() == format!("/bucket/{name}"));
        let (status, body) = match (uri.query(), found) {
            (Some(_), _) => (StatusCode::OK, format!("<ListBucketResult>{listed}</ListBucketResult>")),
            (_, None) => (StatusCode::NOT_FOUND, "<Error><Code>NoSuchKey</Code></Error>".into()),
            _ if request.contains_key("range") => (StatusCode::PARTIAL_CONTENT, PART.into()),
            (_, Some(&(_, size))) => (StatusCode::OK, PART[..size].into()),
        };
        (status, headers, body)
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback(answer)).into_future());
    address
}

#[tokio::test]
async fn the_marker_of_a_folder_is_no_part_of_a_table() {
    const OBJECTS: [(&str, usize); 4] = [
        ("table", 0),
        ("table/ages.csv/", 0),
        ("table/ages.csv_$folder$", 0),
        ("table/ages.csv/0.csv", PART.len()),
    ];
    for objects in [&OBJECTS, &OBJECTS[1..]] {
        let table = open_table(serve_objects(objects)).await.unwrap();
        assert_eq!(blocking(move || table.customers().unwrap().len()).await, 2);
    }
}

/// X17.
#[tokio::test]
async fn a_table_or_a_part_whose_name_is_both_an_object_and_a_folder_is_refused() {
    const TABLE: [(&str, usize); 2] = [("table", PART.len()), ("table/0.csv", PART.len())];
    const A_PART: [(&str, usize); 2] = [("table/ages.csv", PART.len()), ("table/ages.csv/0.csv", PART.len())];
    for objects in [&TABLE, &A_PART] {
        let error = open_table(serve_objects(objects)).await.err().unwrap();
        assert!(error.is_bad_input() && error.to_string().contains("both an object and a folder"), "{error}");
    }
}

#[tokio::test]
async fn a_put_has_the_checksum_that_object_lock_requires() {
    let (listener, address) = crate::consortium::listen_anywhere();
    let answer = async |request: axum::extract::Request| {
        // The check value of CRC-64/NVME.
        let is_right =
            request.headers().get("x-amz-checksum-crc64nvme").is_some_and(|it| it == "rosUhgp5mIg=");
        let status =
            if is_right || request.method() != "PUT" { StatusCode::OK } else { StatusCode::BAD_REQUEST };
        let body = if request.method() == "PUT" { String::new() } else { page("folder/digits", "").1 };
        (status, [("etag", "\"0\"")], body)
    };
    tokio::spawn(axum::serve(listener, Router::new().fallback(answer)).into_future());
    let dir = with_a_key();
    let config = StoreConfig {
        url: "s3://bucket".into(),
        endpoints: vec![format!("http://{address}")],
        credentials: Some(dir.path().join("key.toml")),
        ..StoreConfig::default()
    };
    let store = Store::open(&config).unwrap();
    store.put("folder/digits", "123456789".into()).await.unwrap();
    assert!(store.put("folder/digits", "other".into()).await.is_err());
}

/// Its replies come within the time that a silent server is given, so nothing but a repeat would pass it over.
#[tokio::test]
async fn a_server_that_is_far_slower_is_passed_over_unless_it_alone_has_an_answer() {
    fn reply(uri: &Uri, speaker: &str) -> (StatusCode, String) {
        match (uri.path(), speaker) {
            ("/bucket/a" | "/bucket/b", _) | ("/bucket/rare", "slow") => (StatusCode::OK, speaker.into()),
            ("/bucket/rare", _) => (StatusCode::INTERNAL_SERVER_ERROR, String::new()),
            _ => (StatusCode::NOT_FOUND, "<Error><Code>NoSuchKey</Code></Error>".into()),
        }
    }
    let slow = serve_after(Duration::from_secs(3), |uri| reply(uri, "slow"));
    let dir = with_a_key();
    let config = StoreConfig {
        url: "s3://bucket".into(),
        endpoints: [slow, serve(|uri| reply(uri, "quick"))].map(|address| format!("http://{address}")).into(),
        credentials: Some(dir.path().join("key.toml")),
        ..StoreConfig::default()
    };
    let store = Store::open(&config).unwrap();
    for name in ["a", "b"] {
        // On a busy machine both may be slow for a while.
        let passed_over = async { while store.get(name).await.unwrap().unwrap() != "quick" {} };
        tokio::time::timeout(Duration::from_secs(300), passed_over).await.unwrap();
    }
    assert_eq!(store.get("rare").await.unwrap().unwrap(), "slow");
}

#[tokio::test]
async fn a_page_with_the_status_200_and_a_tag_is_no_put() {
    let dir = with_a_key();
    let put = async |server: SocketAddr| {
        let config = StoreConfig {
            url: "s3://bucket".into(),
            endpoints: vec![format!("http://{server}")],
            credentials: Some(dir.path().join("key.toml")),
            ..StoreConfig::default()
        };
        Store::open_each_server(&config).unwrap()[0].put("a", "bytes".into()).await
    };
    fn reply(uri: &Uri, to_a_put: &str) -> (StatusCode, String) {
        (StatusCode::OK, uri.query().map_or(to_a_put, |_| "<ListBucketResult></ListBucketResult>").into())
    }
    put(serve(|uri| reply(uri, ""))).await.unwrap();
    let error = put(serve(|uri| reply(uri, "Back soon"))).await.unwrap_err();
    assert!(error.to_string().contains("a proxy's page"), "{error}");
}

/// Two servers, which tell `answer` their number and the request's path.
fn store_of_two<F: Future<Output = String> + Send>(
    dir: &TempDir,
    answer: impl Fn(usize, String) -> F + Clone + Send + Sync + 'static,
) -> Store {
    let serve = |server| {
        let ((listener, address), answer) = (crate::consortium::listen_anywhere(), answer.clone());
        let headers = [("etag", "\"0\""), ("last-modified", "Tue, 01 Jan 2030 00:00:00 GMT")];
        let reply = move |uri: Uri, body: Body| async move {
            to_bytes(body, usize::MAX).await.ok();
            let text = answer(server, uri.path().into()).await;
            match uri.path() {
                NOTHING => (StatusCode::NOT_FOUND, headers, "<Error><Code>NoSuchKey</Code></Error>".into()),
                _ => (StatusCode::OK, headers, text),
            }
        };
        tokio::spawn(axum::serve(listener, Router::new().fallback(reply)).into_future());
        format!("http://{address}")
    };
    let config = StoreConfig {
        url: "s3://bucket".into(),
        endpoints: [0, 1].map(serve).into(),
        credentials: Some(dir.path().join("key.toml")),
        ..StoreConfig::default()
    };
    Store::open(&config).unwrap()
}

/// What a server is asked for, to see whether it answers.
const NOTHING: &str = "/bucket/no-such-object";

#[tokio::test]
async fn a_large_put_is_not_sent_again_because_its_server_has_lost_one_race() {
    static TAKERS: Mutex<Vec<usize>> = Mutex::new(Vec::new());
    static RACES: AtomicUsize = AtomicUsize::new(0);
    let dir = with_a_key();
    let store = store_of_two(&dir, async |server, path| {
        if path != NOTHING {
            TAKERS.lock().push(server);
            while TAKERS.lock().len() == 1 && RACES.load(SeqCst) < 2 {
                tokio::time::sleep(Duration::from_millis(10)).await;
            }
        } else if TAKERS.lock().first() == Some(&server) && RACES.fetch_add(1, SeqCst) == 0 {
            std::future::pending::<()>().await;
        }
        String::new()
    });
    store.put("large", vec![0; 20 << 20].into()).await.unwrap();
    assert_eq!(TAKERS.lock().len(), 1);
}

#[tokio::test]
async fn a_server_that_was_passed_over_is_used_again_once_the_other_is_busy() {
    static FROZEN: AtomicUsize = AtomicUsize::new(usize::MAX);
    static BUSY: AtomicUsize = AtomicUsize::new(usize::MAX);
    let dir = with_a_key();
    let store = store_of_two(&dir, async |server, path| {
        if FROZEN.load(SeqCst) == server {
            std::future::pending::<()>().await;
        } else if BUSY.load(SeqCst) == server {
            tokio::time::sleep(Duration::from_millis(if path == NOTHING { 50 } else { 600 })).await;
        }
        server.to_string()
    });
    let speaker = async || usize::from(store.get("a").await.unwrap().unwrap() == "1");
    let first = speaker().await;
    FROZEN.store(first, SeqCst);
    assert_ne!(speaker().await, first);
    FROZEN.store(usize::MAX, SeqCst);
    BUSY.store(1 - first, SeqCst);
    let used_again = async { while speaker().await != first {} };
    tokio::time::timeout(Duration::from_secs(60), used_again).await.unwrap();
}

/// X71.
#[tokio::test]
async fn calls_that_wait_through_a_stall_of_every_server_cause_few_others() {
    const CALLS: usize = 20;
    static ASKED: AtomicUsize = AtomicUsize::new(0);
    let dir = with_a_key();
    let store = store_of_two(&dir, async |_, _| {
        ASKED.fetch_add(1, SeqCst);
        tokio::time::sleep(Duration::from_secs(3)).await;
        String::new()
    });
    let began = std::time::Instant::now();
    futures::future::join_all((0..CALLS).map(async |name| store.get(&name.to_string()).await.unwrap())).await;
    let budget = 10 + began.elapsed().as_secs() as usize / 2;
    assert!(ASKED.load(SeqCst) <= CALLS + budget + 1, "{ASKED:?}");
}
