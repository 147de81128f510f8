//! Agreement against an S3 server that looks for a name and only later writes it, as SeaweedFS does in a fault.
//! It can also show an object that only one of its machines has, and walk deleted names, as Garage does.

use std::{collections::BTreeMap, fs, sync::Arc, time::Duration};

use axum::{
    Router,
    extract::State,
    http::{HeaderMap, Method, StatusCode, Uri},
    response::{IntoResponse, Response},
};
use bytes::Bytes;
use charter::{CustomerKey, Digest, Erasure, Secret};
use cluster::store::{
    Sequence, SequenceFolders, Store, StoreConfig,
    backup::{Backup, Owner, Restore},
};
use commit::Moment;
use futures::FutureExt;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::sync::Notify;
use updates::{LogView, Settings, Submission, Surroundings, UpdateLog};

mod unsound_stores;

const NAME: &str = "log/7";

#[derive(Default)]
struct Server {
    objects: Mutex<BTreeMap<String, Bytes>>,
    /// After so many more puts, one stalls between its look and its write.
    stall_after: Mutex<Option<usize>>,
    stalled_put: Mutex<Option<(String, Bytes)>>,
    /// The name of the put that is stalled now. A prompt put is sent again meanwhile, and that must not end the stall.
    stalling: Mutex<Option<String>>,
    /// Objects whose folder was never made. They are in no listing until a new name is put beside them.
    unlisted: Mutex<Vec<String>>,
    /// Objects of which no put has ended.
    half_written: Mutex<Vec<String>>,
    /// Objects that are listed, and that no read finds.
    unfound: Mutex<Vec<String>>,
    /// The ID of the version that each reply names.
    version: Mutex<Option<String>>,
    deleted: Mutex<Vec<String>>,
    /// How many of those the listings have gone through. Garage's do not stop where the prefix ends.
    walked: Mutex<usize>,
    /// A stalled put whose client hangs up takes the object that had its name.
    undoes_too_much: Mutex<bool>,
    /// The one part of the last multipart upload.
    part: Mutex<Bytes>,
    is_garage: Mutex<bool>,
    /// While this is set, each large object that is put joins the `unreadable`.
    is_full: Mutex<bool>,
    /// Objects that have a name and no bytes, so that each read is cut short.
    unreadable: Mutex<Vec<String>>,
    lifecycle: Mutex<Option<Bytes>>,
    /// A call gets 400 if its address has these words.
    refuses: Mutex<Option<&'static str>>,
    /// How many multipart uploads have begun.
    uploads: Mutex<usize>,
    has_versioning: Mutex<bool>,
    stall_ended: Notify,
    stalled: Notify,
    woken: Notify,
}

impl Server {
    fn write_half(&self, name: &str, bytes: Bytes) {
        self.objects.lock().insert(name.into(), bytes);
        self.half_written.lock().push(name.into());
    }

    fn lose_a_machine(&self) {
        self.half_written.lock().iter().for_each(|name| _ = self.objects.lock().remove(name));
    }
}

/// Its end takes the object of this name. If the client has hung up, the put goes no further.
struct Stall<'a>(&'a Server, Option<&'a String>);

impl Drop for Stall<'_> {
    fn drop(&mut self) {
        let Self(server, name) = *self;
        if let Some(name) = name {
            server.objects.lock().remove(name);
        }
        *server.stalling.lock() = None;
        server.stall_ended.notify_one();
    }
}

async fn answer(
    State(server): State<Arc<Server>>,
    method: Method,
    uri: Uri,
    headers: HeaderMap,
    body: Bytes,
) -> Response {
    let name = uri.path().trim_start_matches("/bucket").trim_start_matches('/').to_owned();
    let parameter = |key| uri.query().and_then(|query| query.split('&').find_map(|it| it.strip_prefix(key)));
    let prefix = parameter("prefix=");
    let found = server.objects.lock().get(&name).cloned().filter(|_| !server.unfound.lock().contains(&name));
    let has = |parameter| uri.query().is_some_and(|it| it.contains(parameter));
    let (status, body) = match (method, found) {
        _ if server.refuses.lock().is_some_and(|it| uri.to_string().contains(it)) => {
            (StatusCode::BAD_REQUEST, "<Error><Code>InvalidRequest</Code></Error>".into())
        }
        (Method::PUT, _) if has("lifecycle") => {
            *server.lifecycle.lock() = Some(body);
            (StatusCode::OK, Bytes::new())
        }
        _ if has("lifecycle") => match server.lifecycle.lock().clone() {
            Some(rules) => (StatusCode::OK, rules),
            None => (StatusCode::NOT_FOUND, Bytes::new()),
        },
        (Method::POST, _) if has("uploads") => {
            *server.uploads.lock() += 1;
            (StatusCode::OK, "<R><UploadId>0</UploadId></R>".into())
        }
        (Method::GET, Some(_)) if server.unreadable.lock().contains(&name) => {
            let cut = futures::stream::iter([Err::<Bytes, _>(std::io::Error::other("no such block"))]);
            return axum::body::Body::from_stream(cut).into_response();
        }
        (Method::PUT, _) if has("partNumber") => {
            *server.part.lock() = body;
            (StatusCode::OK, Bytes::new())
        }
        (Method::PUT | Method::POST, found) => {
            let is_plain = !has("uploadId");
            let body = if is_plain { body } else { server.part.lock().clone() };
            if found.is_none() {
                let folder = |name: &str| name.rsplit_once('/').map(|(folder, _)| folder.to_owned());
                server.unlisted.lock().retain(|it| folder(it) != folder(&name));
            }
            if !*server.is_garage.lock() && server.stalling.lock().as_ref() == Some(&name) {
                std::future::pending::<()>().await;
            }
            let before = server.stall_after.lock().take();
            *server.stall_after.lock() = before.and_then(|puts| puts.checked_sub(1));
            if before == Some(0) {
                *server.stalled_put.lock() = Some((name.clone(), body.clone()));
                *server.stalling.lock() = Some(name.clone());
                server.stalled.notify_one();
                let _stall = Stall(&server, (is_plain && *server.undoes_too_much.lock()).then_some(&name));
                server.woken.notified().await;
            }
            server.half_written.lock().retain(|it| *it != name);
            server.unreadable.lock().retain(|it| *it != name);
            if *server.is_full.lock() && body.len() >= 3072 {
                server.unreadable.lock().push(name.clone());
            }
            server.objects.lock().insert(name, body);
            (StatusCode::OK, if is_plain { "" } else { "<R><ETag>0</ETag></R>" }.into())
        }
        (Method::DELETE, _) => {
            server.objects.lock().remove(&name);
            server.deleted.lock().push(name);
            return [("x-amz-delete-marker", server.has_versioning.lock().to_string())].into_response();
        }
        _ if name.is_empty() => {
            let (prefix, objects) = (prefix.unwrap_or_default().replace("%2F", "/"), server.objects.lock());
            let after = parameter("start-after=").map_or(prefix.clone(), |it| it.replace("%2F", "/"));
            *server.walked.lock() += server.deleted.lock().iter().filter(|&name| *name >= after).count();
            let date = "<LastModified>2030-01-01T00:00:00Z</LastModified>";
            let names = objects.keys().filter(|&name| {
                name.starts_with(&prefix) && *name > after && !server.unlisted.lock().contains(name)
            });
            let list: String = names
                .map(|it| {
                    format!("<Contents><Key>{it}</Key><Size>{}</Size>{date}</Contents>", objects[it].len())
                })
                .collect();
            (StatusCode::OK, format!("<ListBucketResult>{list}</ListBucketResult>").into())
        }
        (_, Some(object)) if headers.contains_key("range") => {
            let last = headers["range"].to_str().unwrap().strip_prefix("bytes=0-").unwrap();
            let last = last.parse::<usize>().unwrap().min(object.len() - 1);
            let range = [("content-range", format!("bytes 0-{last}/{}", object.len()))];
            return (StatusCode::PARTIAL_CONTENT, range, object.slice(..=last)).into_response();
        }
        (_, Some(object)) => (StatusCode::OK, object),
        (_, None) if *server.is_garage.lock() => (
            StatusCode::NOT_FOUND,
            "<Error><Code>NoSuchKey</Code><Message>Key not found</Message></Error>".into(),
        ),
        (_, None) => (
            StatusCode::NOT_FOUND,
            "<Error><Code>NoSuchKey</Code><Message>The specified key does not exist.</Message></Error>"
                .into(),
        ),
    };
    let headers = [("etag", "\"0\""), ("last-modified", "Tue, 01 Jan 2030 00:00:00 GMT")];
    let version = server.version.lock().clone().map(|it| [("x-amz-version-id", it)]);
    (status, headers, version, body).into_response()
}

fn start() -> (Arc<Server>, Store) {
    let server = Arc::<Server>::default();
    let store = open(&server, |config| Store::open(&config).unwrap());
    (server, store)
}

/// Serves it at one more address.
fn open<T>(server: &Arc<Server>, open: impl FnOnce(StoreConfig) -> T) -> T {
    let (listener, address) = crate::consortium::listen_anywhere();
    tokio::spawn(
        axum::serve(listener, Router::new().fallback(answer).with_state(server.clone())).into_future(),
    );
    let dir = TempDir::new().unwrap();
    let credentials = dir.path().join("key.toml");
    fs::write(&credentials, "access_key_id = 'a'\nsecret_access_key = 'b'").unwrap();
    let (url, endpoints) = ("s3://bucket".into(), vec![format!("http://{address}")]);
    open(StoreConfig { url, endpoints, credentials: Some(credentials), ..StoreConfig::default() })
}

fn log(store: &Store) -> Sequence {
    store.sequence(SequenceFolders::at("log"))
}

async fn log_of_updates(store: &Store, disk: &TempDir) -> UpdateLog {
    let settings = Settings { is_bank: true, ..Settings::default() };
    UpdateLog::open(Surroundings::real(store.clone(), disk.path()), settings).await
}

fn erasure(customer: &str) -> [Submission; 1] {
    let sign = |name, customers, _, _| Erasure::sign(name, customers, [].into(), &Secret::new([0; 32]));
    let id = Digest::of(customer.as_bytes());
    [Submission::of_erasures(id, id, vec![CustomerKey::of(customer)], sign)]
}

/// The log, for a writer to whom the ledger always says this.
fn leased(store: &Store, seated_since: Option<Moment>) -> Sequence {
    log(store).with_leases(Some(Arc::new(move || std::future::ready(seated_since).boxed())))
}

const ALL_ALONG: Option<Moment> = Some(Moment(Duration::ZERO));

#[tokio::test]
async fn a_lease_is_waited_out_even_if_the_ledger_has_seated_two_writers() {
    let (server, store) = start();
    let claim = leased(&store, ALL_ALONG).claim(6).await.unwrap();
    let claim = leased(&store, ALL_ALONG).put(claim, 6, "earlier".into()).await.unwrap();
    *server.stall_after.lock() = Some(0);
    let own = leased(&store, ALL_ALONG);
    let first = tokio::spawn(async move { own.put(claim, 7, "first".into()).await.unwrap() });
    server.stalled.notified().await;

    let began = std::time::Instant::now();
    assert!(leased(&store, ALL_ALONG).put(None, 7, "second".into()).await.unwrap().is_some());
    assert!(began.elapsed() > commit::claim::LEASE);
    server.woken.notify_one();
    assert_eq!(first.await.unwrap(), None);
    assert_eq!(log(&store).chosen(7).await.unwrap().unwrap(), "second");
    assert_eq!(leased(&store, ALL_ALONG).claim(7).await.unwrap(), None, "the number is taken");
}

/// The successor does not wait, so to the first writer it is as if its own clock had stopped.
#[tokio::test]
async fn a_lease_counts_for_nothing_without_the_seat_or_over_a_new_connection_to_the_ledger() {
    for seated_since in [None, Some(Moment(Duration::MAX))] {
        let (_server, store) = start();
        let claim = leased(&store, ALL_ALONG).put(None, 6, "earlier".into()).await.unwrap();
        assert!(log(&store).put(None, 7, "second".into()).await.unwrap().is_some());
        assert_eq!(leased(&store, seated_since).put(claim, 7, "first".into()).await.unwrap(), None);
    }
    let (_server, store) = start();
    assert_eq!(leased(&store, None).put(None, 1, "deposed".into()).await.unwrap(), None);
    assert!(log(&store).votes().await.unwrap().is_empty());
}

#[tokio::test]
async fn a_put_that_lands_late_does_not_overwrite_an_acknowledged_one() {
    // A new writer's claim, its vote, and the vote of one that has its claim.
    for (has_claim, after) in [(false, 0), (false, 1), (true, 0)] {
        let (server, store) = start();
        let claim = log(&store).put(None, 6, "earlier".into()).await.unwrap().filter(|_| has_claim);
        *server.stall_after.lock() = Some(after);
        let own = log(&store);
        let first = tokio::spawn(async move { own.put(claim, 7, "first".into()).await.unwrap() });
        server.stalled.notified().await;
        assert!(log(&store).put(None, 7, "second".into()).await.unwrap().is_some());
        server.woken.notify_one();
        assert_eq!(first.await.unwrap(), None, "put {after}");
        assert_eq!(log(&store).chosen(7).await.unwrap().unwrap(), "second");
    }
}

/// S18.
#[tokio::test]
async fn a_restore_finishes_the_put_in_which_an_earlier_one_was_cut_short() {
    let ((server, store), [old, backup]) = (start(), [(); 2].map(|()| TempDir::new().unwrap()));
    let old = crate::store::folder(old.path());
    old.put(NAME, "first".into()).await.unwrap();
    Backup::begin(&old, Owner { member: "bank".into(), consortium: None }, backup.path())
        .await
        .unwrap()
        .finish(|_| ())
        .await
        .unwrap();
    server.write_half(NAME, "first".into());
    Restore::begin(&store, Owner { member: "bank".into(), consortium: None }, backup.path(), None)
        .await
        .unwrap()
        .finish(|_| ())
        .await
        .unwrap();
    server.lose_a_machine();
    assert_eq!(store.get(NAME).await.unwrap(), Some("first".into()));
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
async fn a_deleted_number_is_never_taken_again_and_its_losers_votes_go_too() {
    let (_server, store) = start();
    let slept = log(&store).put(None, 1, "first".into()).await.unwrap();
    let claim = log(&store).put(None, 2, "second".into()).await.unwrap();
    log(&store).put(claim, 3, "third".into()).await.unwrap().unwrap();
    log(&store).delete_through(2).await.unwrap();
    // A listing can miss both a deleted vote and a new one.
    store.delete(&store.list("log").await.unwrap()[0]).await.unwrap();
    assert_eq!(log(&store).put(slept, 2, "rival".into()).await.unwrap(), None);
    assert_eq!(log(&store).chosen(2).await.unwrap(), None);
    log(&store).delete_through(2).await.unwrap();
    assert_eq!(store.list("log").await.unwrap(), [""; 0]);
}

#[tokio::test]
async fn a_vote_that_is_listed_and_not_found_hides_no_chosen_one() {
    let (server, store) = start();
    for _ in 0..2 {
        log(&store).put(None, 1, "chosen".into()).await.unwrap().unwrap();
    }
    let highest = store.list("log").await.unwrap().remove(1);
    server.unfound.lock().push(highest);
    assert_eq!(log(&store).put(None, 1, "rival".into()).await.unwrap(), None);
    assert_eq!(log(&store).chosen(1).await.unwrap().unwrap(), "chosen");
}

/// S18.
#[tokio::test]
async fn a_mark_that_was_cut_short_does_not_replace_a_durable_one() {
    let (server, store) = start();
    let slept = log(&store).put(None, 1, "first".into()).await.unwrap();
    for number in 2..=5 {
        log(&store).put(None, number, "chosen".into()).await.unwrap().unwrap();
    }
    log(&store).delete_through(2).await.unwrap();
    let [cut_short, new] = [3, 4].map(|number| format!("log-marks/{number}-{}", Digest::default()));
    server.write_half(&cut_short, Bytes::new());
    log(&store).delete_through(4).await.unwrap();
    assert_eq!(log(&store).put(slept, 2, "rival".into()).await.unwrap(), None);
    // A listing that overlaps that tidying need show neither.
    server.unlisted.lock().extend([cut_short, new]);
    assert_eq!(log(&store).chosen(2).await.unwrap(), None);
}

#[tokio::test]
async fn a_writer_whose_claim_a_restore_took_away_outranks_no_successor() {
    let (server, store) = start();
    log(&store).put(None, 1, "first".into()).await.unwrap();
    let lost = log(&store).put(None, 2, "second".into()).await.unwrap();
    server.objects.lock().clear();
    log(&store).put(None, 3, "new".into()).await.unwrap().unwrap();
    assert_eq!(log(&store).put(lost, 3, "old".into()).await.unwrap(), None);
    assert_eq!(log(&store).chosen(3).await.unwrap().unwrap(), "new");
}

/// The log of updates needs no agreement, since each of its names has one writer.
#[tokio::test]
async fn a_batch_that_lands_after_its_writer_has_given_up_overwrites_none_and_is_no_loss() {
    let ((server, store), disk) = (start(), TempDir::new().unwrap());
    let log = log_of_updates(&store, &disk).await;
    let [first, second] = ["ann", "bob"].map(erasure);
    // The writer's claim and the intent come before the batch.
    *server.stall_after.lock() = Some(2);
    tokio::select! {
        _ = log.append(&first) => unreachable!(),
        () = server.stalled.notified() => {}
    }
    log.append(&second).await.unwrap();
    let acknowledged = server.objects.lock().clone();
    server.objects.lock().extend(server.stalled_put.lock().take());
    assert!(acknowledged.iter().all(|(name, bytes)| server.objects.lock()[name] == bytes));
    let floor = log.index().cursor().clone();
    let view = LogView::read(&store, &floor).await.unwrap();
    let index = view.index();
    assert_eq!((index.register().customers().len(), index.gap()), (2, None));
}

/// K22. Its writer has died too, so nobody repeats the put.
#[tokio::test]
async fn whoever_relies_on_an_object_that_is_in_no_listing_makes_its_folder() {
    let (server, store) = start();
    server.objects.lock().insert(NAME.into(), "first".into());
    server.unlisted.lock().push(NAME.into());
    store.secure(NAME).await.unwrap();
    assert_eq!(store.list("").await.unwrap(), [NAME]);
}

/// K22. Since this node saw the folder, that was emptied and removed, and another node's put of the same name died.
#[tokio::test]
async fn an_object_is_listed_although_its_folder_went_just_after_it_was_seen() {
    let (server, store) = start();
    store.put("log/6", "earlier".into()).await.unwrap();
    *server.objects.lock() = [(NAME.into(), "first".into())].into();
    server.unlisted.lock().push(NAME.into());
    store.put(NAME, "first".into()).await.unwrap();
    assert_eq!(store.list("").await.unwrap(), [NAME], "an acknowledged object is in no listing");
}

fn start_as_garage() -> (Arc<Server>, Store) {
    let (server, store) = start();
    *server.version.lock() = Some("9721ad5da1c54d95ed9235d153a2636332def3d3370563e2f749ff5b80557ffd".into());
    *server.undoes_too_much.lock() = true;
    *server.is_garage.lock() = true;
    (server, store)
}

/// S40.
#[tokio::test]
async fn a_put_to_garage_walks_no_deleted_name() {
    let (server, store) = start_as_garage();
    store.delete("log/6").await.unwrap();
    *server.walked.lock() = 0;
    store.put(NAME, "first".into()).await.unwrap();
    assert_eq!(*server.walked.lock(), 0);
    assert_eq!(store.list("log").await.unwrap(), [NAME]);
    assert_eq!(*server.walked.lock(), 1);
}

#[tokio::test]
async fn a_reader_of_the_newest_votes_walks_none_of_those_that_garage_has_deleted() {
    let ((server, store), mut claim) = (start_as_garage(), None);
    for number in 8..=12 {
        claim = log(&store).put(claim, number, "bytes".into()).await.unwrap();
    }
    log(&store).delete_through(9).await.unwrap();
    *server.walked.lock() = 0;
    assert_eq!(Vec::from_iter(log(&store).votes_from(11).await.unwrap().into_keys()), [11, 12]);
    assert_eq!(*server.walked.lock(), 0);
}

#[tokio::test]
async fn another_server_that_names_versions_still_has_its_folder_made() {
    for version in ["null", &"6f".repeat(16), &"Zz".repeat(32)] {
        let (server, store) = start();
        *server.version.lock() = Some(version.into());
        server.objects.lock().insert(NAME.into(), "first".into());
        server.unlisted.lock().push(NAME.into());
        store.put(NAME, "first".into()).await.unwrap();
        assert_eq!(store.list("").await.unwrap(), [NAME], "{version}");
    }
}

/// S40.
#[tokio::test]
async fn a_commit_to_garage_walks_no_more_names_for_the_commits_before_it() {
    let ((server, store), disk) = (start_as_garage(), TempDir::new().unwrap());
    let (log, mut walks) = (log_of_updates(&store, &disk).await, Vec::new());
    for at in 0..30 {
        *server.walked.lock() = 0;
        log.append(&erasure(&format!("c{at}"))).await.unwrap();
        walks.push(*server.walked.lock());
        if at % 10 == 9 {
            log.join().await.unwrap();
        }
    }
    assert_eq!(walks, [0; 30]);
}

async fn put_large(store: Store) {
    store.put(NAME, vec![7; 4096].into()).await.unwrap();
}

/// A node that can be killed.
fn node() -> tokio::runtime::Runtime {
    tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build().unwrap()
}

/// K7.
#[tokio::test]
async fn an_object_on_garage_outlasts_a_put_that_it_has_overtaken_and_that_is_given_up() {
    let (server, store) = start_as_garage();
    *server.stall_after.lock() = Some(0);
    tokio::select! {
        () = put_large(store.clone()) => unreachable!(),
        () = server.stalled.notified().then(|()| put_large(store.clone())) => {}
    }
    // The server shares this thread, so these calls give it the turns in which to notice a hang-up.
    for _ in 0..20 {
        assert_eq!(store.list("log").await.unwrap(), [NAME]);
    }
    server.woken.notify_one();
    server.stall_ended.notified().await;
    assert_eq!(store.list("log").await.unwrap(), [NAME]);
}

/// K7.
#[tokio::test]
async fn an_object_on_garage_outlasts_a_node_that_dies_while_it_puts_that_again() {
    let ((server, store), node) = (start_as_garage(), node());
    *server.stall_after.lock() = Some(1);
    node.spawn(put_large(store.clone()).then(|()| put_large(store)));
    server.stalled.notified().await;
    node.shutdown_background();
    server.stall_ended.notified().await;
    assert!(server.objects.lock().contains_key(NAME));
}

/// K7.
#[tokio::test]
async fn an_object_on_garage_outlasts_a_node_that_dies_in_a_put_that_it_has_overtaken() {
    let ((server, store), node) = (start_as_garage(), node());
    *server.stall_after.lock() = Some(0);
    node.spawn(put_large(store.clone()));
    server.stalled.notified().await;
    put_large(store).await;
    node.shutdown_background();
    server.stall_ended.notified().await;
    assert!(server.objects.lock().contains_key(NAME), "an acknowledged object is gone");
}
