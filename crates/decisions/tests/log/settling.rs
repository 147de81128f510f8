//! A bucket that acknowledges the first put of each file of decisions, and forgets it, as in a power cut.

use std::collections::{BTreeMap, BTreeSet};

use axum::{
    Router,
    extract::State,
    http::{Method, StatusCode, Uri},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use parking_lot::Mutex;
use tokio_util::sync::CancellationToken;

use super::*;

#[derive(Default)]
struct Forgetful {
    objects: BTreeMap<String, Bytes>,
    forgotten: BTreeSet<String>,
}

async fn answer(
    State(bucket): State<Arc<Mutex<Forgetful>>>,
    method: Method,
    uri: Uri,
    body: Bytes,
) -> Response {
    let decode = |text: &str| text.replace("%2F", "/").replace("%3D", "=");
    let (name, mut bucket) =
        (decode(uri.path().trim_start_matches("/bucket").trim_start_matches('/')), bucket.lock());
    let headers = [("etag", "\"0\""), ("last-modified", "Tue, 01 Jan 2030 00:00:00 GMT")];
    let body = match method {
        Method::PUT => {
            if !name.ends_with(".parquet") || !bucket.forgotten.insert(name.clone()) {
                bucket.objects.insert(name, body);
            }
            Bytes::new()
        }
        Method::DELETE => bucket.objects.remove(&name).map(|_| Bytes::new()).unwrap_or_default(),
        _ if name.is_empty() => {
            let prefix = uri.query().and_then(|it| it.split('&').find_map(|it| it.strip_prefix("prefix=")));
            let prefix = decode(prefix.unwrap_or_default());
            let rest = "<Size>0</Size><LastModified>2030-01-01T00:00:00Z</LastModified>";
            let names = bucket.objects.keys().filter(|name| name.starts_with(&prefix));
            let list: String =
                names.map(|it| format!("<Contents><Key>{it}</Key>{rest}</Contents>")).collect();
            format!("<ListBucketResult>{list}</ListBucketResult>").into()
        }
        _ => match bucket.objects.get(&name) {
            Some(object) => object.clone(),
            None => return (StatusCode::NOT_FOUND, "<Error><Code>NoSuchKey</Code></Error>").into_response(),
        },
    };
    (headers, body).into_response()
}

impl Site {
    async fn move_to_a_forgetful_bucket(&mut self) -> Arc<Mutex<Forgetful>> {
        let (bucket, listener) =
            (Arc::default(), tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap());
        let (endpoints, credentials) =
            (vec![format!("http://{}", listener.local_addr().unwrap())], self.path("key"));
        let router = Router::new().fallback(answer).with_state(Arc::clone(&bucket));
        tokio::spawn(axum::serve(listener, router).into_future());
        fs::write(&credentials, "access_key_id = 'a'\nsecret_access_key = 'b'").unwrap();
        let (url, credentials) = ("s3://bucket".into(), Some(credentials));
        self.store =
            Store::open(&StoreConfig { url, endpoints, credentials, ..StoreConfig::default() }).unwrap();
        bucket
    }
}

fn has_decisions(bucket: &Mutex<Forgetful>) -> bool {
    bucket.lock().objects.keys().any(|name| name.ends_with(".parquet"))
}

#[tokio::test]
async fn a_file_that_the_disk_cannot_keep_is_not_dropped_on_the_buckets_first_word() {
    for blocked in ["disk/sent", "disk/outbox"] {
        let mut site = Site::new();
        let bucket = site.move_to_a_forgetful_bucket().await;
        fs::create_dir_all(site.path(blocked)).unwrap();
        fs::write(site.path(blocked).join("decisions"), "a file where a folder should be").unwrap();
        stop(site.start(std::slice::from_ref(&(0..2))).await).await;
        assert!(has_decisions(&bucket), "{blocked}");
    }
}

#[tokio::test]
async fn a_copy_that_mends_the_bucket_as_it_expires_stays_until_the_bucket_has_kept_it() {
    let mut site = Site::new();
    stop(site.start(std::slice::from_ref(&(0..2))).await).await;
    let bucket = site.move_to_a_forgetful_bucket().await;
    let [copy] = &site.files("disk/sent", ".parquet")[..] else { panic!("there is not one copy") };
    fs::File::open(copy).unwrap().set_modified(std::time::UNIX_EPOCH).unwrap();
    let node = site.mirror("disk", CancellationToken::new()).await;
    let expired = async {
        while copy.exists() {
            sleep(Duration::from_millis(20)).await;
        }
    };
    tokio::select! {
        () = node.ship() => unreachable!(),
        expired = timeout(Duration::from_secs(600), expired) => expired.unwrap(),
    }
    assert!(has_decisions(&bucket));
}
