//! Put-if-absent against an S3 server that looks for a name and only later writes it, as SeaweedFS does in a fault.

use std::{collections::BTreeMap, fs, sync::Arc};

use axum::{
    Router,
    extract::State,
    http::{HeaderMap, Method, StatusCode, Uri},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use charter::{CustomerId, Digest};
use cluster::store::{Store, StoreConfig};
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::{sync::Notify, task::JoinHandle};
use updates::{Log, Submission, position::Extent};

const NAME: &str = "log/7";

#[derive(Default)]
struct Server {
    objects: Mutex<BTreeMap<String, Bytes>>,
    /// After so many more puts, one stalls between its look and its write.
    stall_after: Mutex<Option<usize>>,
    /// Objects whose folder was never made. They are in no listing until a new name is put beside them.
    unlisted: Mutex<Vec<String>>,
    stalled: Notify,
    woken: Notify,
}

async fn answer(
    State(server): State<Arc<Server>>,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let name = uri.path().trim_start_matches("/bucket").trim_start_matches('/').to_owned();
    let prefix = uri.query().and_then(|query| query.split('&').find_map(|it| it.strip_prefix("prefix=")));
    let found = server.objects.lock().get(&name).cloned();
    let (status, body) = match (method, found) {
        (Method::PUT, Some(_)) if headers.contains_key("if-none-match") => {
            (StatusCode::PRECONDITION_FAILED, Bytes::new())
        }
        (Method::PUT, found) => {
            if found.is_none() {
                let folder = |name: &str| name.rsplit_once('/').map(|(folder, _)| folder.to_owned());
                server.unlisted.lock().retain(|it| folder(it) != folder(&name));
            }
            let before = server.stall_after.lock().take();
            *server.stall_after.lock() = before.and_then(|puts| puts.checked_sub(1));
            if before == Some(0) {
                server.stalled.notify_one();
                server.woken.notified().await;
            }
            server.objects.lock().insert(name, body);
            (StatusCode::OK, Bytes::new())
        }
        (Method::DELETE, _) => {
            server.objects.lock().remove(&name);
            (StatusCode::OK, Bytes::new())
        }
        _ if name.is_empty() => {
            let (prefix, objects) = (prefix.unwrap_or_default().replace("%2F", "/"), server.objects.lock());
            let rest = "<Size>0</Size><LastModified>2030-01-01T00:00:00Z</LastModified>";
            let names = objects
                .keys()
                .filter(|name| name.starts_with(&prefix) && !server.unlisted.lock().contains(name));
            let list: String =
                names.map(|it| format!("<Contents><Key>{it}</Key>{rest}</Contents>")).collect();
            (StatusCode::OK, format!("<ListBucketResult>{list}</ListBucketResult>").into())
        }
        (_, Some(object)) => (StatusCode::OK, object),
        (_, None) => (StatusCode::NOT_FOUND, "<Error><Code>NoSuchKey</Code></Error>".into()),
    };
    (status, [("etag", "\"0\""), ("last-modified", "Tue, 01 Jan 2030 00:00:00 GMT")], body).into_response()
}

fn start() -> (Arc<Server>, Store) {
    let (server, (listener, address)) = (Arc::<Server>::default(), crate::consortium::listen_anywhere());
    tokio::spawn(
        axum::serve(listener, Router::new().fallback(answer).with_state(server.clone())).into_future(),
    );
    let dir = TempDir::new().unwrap();
    let credentials = dir.path().join("key.toml");
    fs::write(&credentials, "access_key_id = 'a'\nsecret_access_key = 'b'").unwrap();
    let (url, endpoints) = ("s3://bucket".into(), vec![format!("http://{address}")]);
    let config = StoreConfig { url, endpoints, credentials: Some(credentials), ..StoreConfig::default() };
    (server, Store::open(&config).unwrap())
}

/// Begins a put-if-absent, and returns once one of its puts has stalled.
async fn stall(server: &Server, store: &Store, after: usize) -> JoinHandle<bool> {
    *server.stall_after.lock() = Some(after);
    let store = store.clone();
    let put = tokio::spawn(async move { store.put_if_absent(NAME, "first".into()).await.unwrap() });
    server.stalled.notified().await;
    put
}

#[tokio::test]
async fn a_put_that_lands_late_does_not_overwrite_an_acknowledged_one() {
    // The claim, the vote, and the object itself.
    for after in 0..3 {
        let (server, store) = start();
        let first = stall(&server, &store, after).await;
        let second = store.put_if_absent(NAME, "second".into()).await.unwrap();
        let read = store.get(NAME).await.unwrap().unwrap();
        server.woken.notify_one();
        assert_eq!([first.await.unwrap(), second], [read == "first", read == "second"], "put {after}");
        assert_eq!(store.get(NAME).await.unwrap().unwrap(), read);
    }
}

/// S15.
#[tokio::test]
async fn an_object_is_listed_although_an_earlier_put_of_it_died_before_it_made_the_folder() {
    let (server, store) = start();
    server.objects.lock().insert(NAME.into(), "first".into());
    server.unlisted.lock().push(NAME.into());
    store.put(NAME, "first".into()).await.unwrap();
    assert_eq!(store.list("").await.unwrap(), [NAME]);
    assert_eq!(server.objects.lock().len(), 1, "it has left something behind");
}

#[tokio::test]
async fn a_name_is_free_again_once_its_object_is_deleted() {
    let (_server, store) = start();
    for bytes in ["first", "second"] {
        assert!(store.put_if_absent(NAME, bytes.into()).await.unwrap());
        assert_eq!(store.list("").await.unwrap(), [NAME]);
        store.delete(NAME).await.unwrap();
    }
}

#[tokio::test]
async fn a_dead_writers_ballots_go_only_when_their_name_is_chosen() {
    let (server, store) = start();
    stall(&server, &store, 2).await.abort();
    store.delete_ballots("log", |name| name != NAME).await.unwrap();
    assert_eq!(store.list("").await.unwrap().len(), 2);
    store.delete_ballots("log", |name| name == NAME).await.unwrap();
    assert_eq!(store.list("").await.unwrap(), [""; 0]);
}

#[tokio::test]
async fn a_damaged_vote_is_named_and_never_published() {
    let (server, store) = start();
    stall(&server, &store, 2).await.abort();
    let vote = store.list("").await.unwrap().pop().unwrap();
    store.put(&vote, "rot".into()).await.unwrap();
    let error = store.put_if_absent(NAME, "second".into()).await.unwrap_err().to_string();
    assert!(error.contains(&format!("{vote} is damaged")), "{error}");
    assert_eq!(store.get(NAME).await.unwrap(), None);
}

#[tokio::test]
async fn a_dead_writers_put_is_finished_without_waiting_for_another_writer() {
    let ((server, store), mut seen) = (start(), Vec::new());
    stall(&server, &store, 2).await.abort();
    // At first sight its writer may be alive.
    for is_next in [true, false] {
        store.settle_votes("log", &mut seen, |_| is_next).await.unwrap();
        assert_eq!(store.get(NAME).await.unwrap(), None);
    }
    store.settle_votes("log", &mut seen, |name| name == NAME).await.unwrap();
    assert_eq!(store.get(NAME).await.unwrap().unwrap(), "first");
    assert_eq!(store.list("").await.unwrap(), [NAME]);
}

#[tokio::test]
async fn a_dead_losers_vote_does_not_take_the_place_of_an_object_that_is_lost_later() {
    let ((server, store), mut seen) = (start(), Vec::new());
    stall(&server, &store, 2).await.abort();
    // The vote lands only after another writer has won, and has tidied up.
    let late = std::mem::take(&mut *server.objects.lock());
    assert!(store.put_if_absent(NAME, "second".into()).await.unwrap());
    server.objects.lock().extend(late);
    for _ in 0..2 {
        store.settle_votes("log", &mut seen, |_| false).await.unwrap();
    }
    store.delete(NAME).await.unwrap();
    assert!(store.put_if_absent(NAME, "a mark of the loss".into()).await.unwrap());
}

/// An embedder votes for an erasure as the first entry of its log, and dies.
async fn abandon_an_append(server: &Server, store: &Store) {
    let log = Log::open(store.clone()).await.unwrap();
    let erasure =
        [Submission::of_erasures(Digest::of(b"id"), Digest::default(), &[CustomerId::from(1).key()])];
    *server.stall_after.lock() = Some(2);
    tokio::select! {
        _ = log.append(&erasure, 0) => unreachable!(),
        () = server.stalled.notified() => {}
    }
}

#[tokio::test]
async fn a_run_finishes_a_dead_embedders_append_before_it_reads_the_table() {
    let (server, store) = start();
    abandon_an_append(&server, &store).await;
    for (served, head) in [(1, 0), (0, 1)] {
        Extent::settled(&store, served).await.unwrap();
        assert_eq!(Log::open(store.clone()).await.unwrap().head(), head);
    }
}

/// Another writer went on to win the position, which was served, and no journal has its entry.
#[tokio::test]
async fn a_losers_vote_in_a_backup_hides_no_loss() {
    let (server, store) = start();
    abandon_an_append(&server, &store).await;
    let (log, mut seen) = (Log::open(store).await.unwrap(), Vec::new());
    for served in [None, None, Some(1)] {
        log.finish_abandoned(&mut seen, served).await.unwrap();
    }
    log.append(&[], 1).await.unwrap();
    assert!(log.open_loss().is_some(), "the loss is unmarked");
}

#[tokio::test]
async fn an_embedder_finishes_its_dead_peers_append() {
    let (server, store) = start();
    abandon_an_append(&server, &store).await;
    let (log, mut seen) = (Log::open(store.clone()).await.unwrap(), Vec::new());
    for _ in 0..2 {
        log.finish_abandoned(&mut seen, Some(0)).await.unwrap();
    }
    assert_eq!(updates::erased(&store).await.unwrap().len(), 1);
}
