//! Stores whose word is not to be taken: Garage with full disks, and buckets that keep what is deleted.

use cluster::store::StoreError;

use super::*;

fn large() -> Bytes {
    vec![7; 4096].into()
}

/// It tries each call once.
fn impatient(config: StoreConfig) -> Store {
    Store::open_each_server(&config).unwrap().remove(0)
}

/// J9.
#[tokio::test]
async fn a_put_to_garages_full_disks_is_not_acknowledged_until_there_is_room() {
    let (server, store) = start_as_garage();
    *server.is_full.lock() = true;
    let refusal = open(&server, impatient).put(NAME, large()).await.unwrap_err();
    assert!(matches!(refusal, StoreError::Full { .. }), "{refusal}");

    let make_room = async {
        while *server.uploads.lock() < 3 {
            store.list("log").await.unwrap();
        }
        *server.is_full.lock() = false;
    };
    tokio::join!(store.put(NAME, large()), make_room).0.unwrap();
    assert_eq!(store.get(NAME).await.unwrap(), Some(large()));
}

#[tokio::test]
async fn only_a_large_object_on_a_garage_that_may_be_old_is_sent_as_an_upload() {
    for (is_garage, version, bytes, uploads) in [
        (true, None, 3072, 1),
        (true, Some("2.5.1"), 3072, 1),
        (true, None, 3071, 0),
        (true, Some("2.6"), 3072, 0),
        (false, None, 3072, 0),
    ] {
        let (server, garage_version) = (Arc::<Server>::default(), version.map(String::from));
        *server.is_garage.lock() = is_garage;
        let store = open(&server, |config| impatient(StoreConfig { garage_version, ..config }));
        store.put(NAME, vec![7; bytes].into()).await.unwrap();
        assert_eq!(*server.uploads.lock(), uploads, "{is_garage} {version:?} {bytes}");
        assert_eq!(*server.lifecycle.lock(), None, "X1: such a rule destroys finished objects");
    }
}

#[tokio::test]
async fn a_prepared_put_sends_an_old_garage_its_bytes_once_and_ahead_and_shows_nothing_until_it_is_awaited() {
    for (version, sent_ahead) in [(None, large()), (Some("2.6"), Bytes::new())] {
        let ((server, _), garage_version) = (start_as_garage(), version.map(String::from));
        let store = open(&server, |config| impatient(StoreConfig { garage_version, ..config }));
        store.put("first", Bytes::new()).await.unwrap();
        let put = store.prepare_put(NAME, large()).await.unwrap();
        assert!(*server.part.lock() == sent_ahead && !server.objects.lock().contains_key(NAME));
        put.await.unwrap();
        assert_eq!(store.get(NAME).await.unwrap(), Some(large()));
        assert_eq!(*server.uploads.lock(), usize::from(version.is_none()));
    }
}

#[tokio::test]
async fn a_prepared_put_to_garages_full_disks_is_sent_anew_once_there_is_room() {
    let (server, store) = start_as_garage();
    store.put("first", Bytes::new()).await.unwrap();
    *server.is_full.lock() = true;
    let put = store.prepare_put(NAME, large()).await.unwrap();
    let make_room = async {
        while *server.uploads.lock() < 2 {
            store.list("log").await.unwrap();
        }
        *server.is_full.lock() = false;
    };
    tokio::join!(put, make_room).0.unwrap();
    assert_eq!(store.get(NAME).await.unwrap(), Some(large()));
}

/// X2.
#[tokio::test]
async fn garage_is_known_though_it_refuses_signed_urls_as_it_does_those_of_a_slow_clock() {
    let (server, _) = start_as_garage();
    *server.refuses.lock() = Some("X-Amz-Signature");
    *server.is_full.lock() = true;
    let refusal = open(&server, impatient).put(NAME, large()).await.unwrap_err();
    assert!(matches!(refusal, StoreError::Full { .. }), "{refusal}");
}

/// X2.
#[tokio::test]
async fn a_store_whose_make_cannot_be_learned_gets_garages_precautions() {
    let (server, _) = start_as_garage();
    *server.refuses.lock() = Some("no-such-object");
    open(&server, impatient).put("log/sound", large()).await.unwrap();
    *server.is_full.lock() = true;
    open(&server, impatient).put(NAME, large()).await.unwrap_err();
    assert_eq!(*server.uploads.lock(), 2);
}

/// J9.
#[tokio::test]
async fn an_object_that_garage_lists_and_cannot_read_is_damaged_and_is_not_replaced_by_nothing() {
    let (server, store) = start_as_garage();
    let digest = store.save("log", large()).await.unwrap();
    let name = format!("log/{digest}");
    server.unreadable.lock().push(name.clone());
    assert!(matches!(store.load("log", digest).await, Err(StoreError::Corrupt { .. })));
    assert_eq!(store.secure(&name).await.unwrap(), None);
    assert_eq!(server.objects.lock()[&name], large());
}

#[tokio::test]
async fn a_read_that_is_cut_short_is_no_damage_on_other_stores_or_while_a_server_has_the_bytes() {
    let (other, store) = start();
    store.put(NAME, large()).await.unwrap();
    other.unreadable.lock().push(NAME.into());
    assert!(matches!(open(&other, impatient).get(NAME).await, Err(StoreError::Unreachable { .. })));

    let [(lacking, _), (having, _)] = [(); 2].map(|()| start_as_garage());
    [&lacking, &having].iter().for_each(|it| _ = it.objects.lock().insert(NAME.into(), large()));
    lacking.unreadable.lock().push(NAME.into());
    for servers in [[&lacking, &having], [&having, &lacking]] {
        let endpoints = open(servers[0], |config| config.endpoints);
        let both = |config: StoreConfig| {
            Store::open(&StoreConfig { endpoints: [endpoints, config.endpoints].concat(), ..config }).unwrap()
        };
        assert_eq!(open(servers[1], both).get(NAME).await.unwrap(), Some(large()));
    }
}

/// J9.
#[tokio::test]
async fn a_batch_that_garage_lists_and_cannot_read_is_put_back_from_the_journal() {
    let ((server, store), disk) = (start_as_garage(), TempDir::new().unwrap());
    log_of_updates(&store, &disk).await.append(&erasure("ann")).await.unwrap();
    *server.unreadable.lock() = store.list("updates/log").await.unwrap();
    log_of_updates(&store, &disk).await.look().await.unwrap();
    assert_eq!(*server.unreadable.lock(), [""; 0]);
    let view = LogView::read(&store, &charter::LogCursor::EMPTY).await.unwrap();
    assert_eq!(view.index().register().customers().len(), 1);
}

#[tokio::test]
async fn a_put_that_was_given_up_on_garage_does_not_go_on_to_bring_a_deleted_object_back() {
    let (server, store) = start_as_garage();
    put_large(store.clone()).await;
    *server.stall_after.lock() = Some(0);
    tokio::select! {
        () = put_large(store.clone()) => unreachable!(),
        () = server.stalled.notified() => {}
    }
    store.delete(NAME).await.unwrap();
    // The server shares this thread, so these calls give it the turns in which to notice a hang-up.
    for _ in 0..20 {
        store.list("log").await.unwrap();
    }
    server.woken.notify_one();
    server.stall_ended.notified().await;
    assert_eq!(store.list("log").await.unwrap(), [""; 0]);
}

/// J10.
#[tokio::test]
async fn a_bucket_that_keeps_what_is_deleted_is_found_out() {
    for has_versioning in [false, true] {
        let (server, store) = start();
        *server.has_versioning.lock() = has_versioning;
        assert_eq!(store.keeps_versions("doctor/probe").await.unwrap(), has_versioning);
        assert!(server.objects.lock().is_empty());
    }
}

/// J10.
#[tokio::test]
async fn the_decision_logs_own_bucket_gets_only_the_log_and_is_backed_up_and_restored_with_the_rest() {
    let parted = |server| {
        open(server, |config| {
            let (url, decision_log_url) = ("s3://bucket/own".into(), Some("s3://bucket/log".into()));
            Store::open(&StoreConfig { url, decision_log_url, ..config }).unwrap()
        })
    };
    let names = |server: &Server| Vec::from_iter(server.objects.lock().keys().cloned());
    let (server, new) = (Arc::<Server>::default(), Arc::<Server>::default());
    // Either bucket may once have been the whole store.
    for name in ["own/decisions/earlier", "log/sealed/stale"] {
        server.objects.lock().insert(name.into(), "1".into());
    }
    let (store, backup) = (parted(&server), TempDir::new().unwrap());
    let put = ["decision-spares/a", "decision-vouchers/a", "decisions/later", "updates/a"];
    for name in put {
        store.put(name, "2".into()).await.unwrap();
    }
    let in_log = Vec::from_iter(names(&server).into_iter().filter(|it| it.starts_with("log/")));
    assert_eq!(in_log, ["log/decision-vouchers/a", "log/decisions/later", "log/sealed/stale"]);
    assert_eq!(store.list("decisions").await.unwrap(), ["decisions/earlier", "decisions/later"]);
    assert_eq!(store.get("decisions/earlier").await.unwrap(), Some("1".into()));
    assert_eq!(store.get("sealed/stale").await.unwrap(), None);

    let owner = || Owner { member: "bank".into(), consortium: None };
    Backup::begin(&store, owner(), backup.path()).await.unwrap().finish(|_| ()).await.unwrap();
    Restore::begin(&parted(&new), owner(), backup.path(), None).await.unwrap().finish(|_| ()).await.unwrap();
    let restored = [
        "log/decision-vouchers/a",
        "log/decisions/earlier",
        "log/decisions/later",
        "own/decision-log-url",
        "own/decision-spares/a",
        "own/updates/a",
    ];
    assert_eq!(names(&new), restored);

    for name in store.list("decisions").await.unwrap() {
        store.delete(&name).await.unwrap();
    }
    assert_eq!(store.list("decisions").await.unwrap(), [""; 0]);
}

async fn back_up(store: &Store, folder: &TempDir) -> anyhow::Result<usize> {
    let owner = Owner { member: "bank".into(), consortium: None };
    Ok(Backup::begin(store, owner, folder.path()).await?.finish(|_| ()).await?.objects)
}

#[tokio::test]
async fn a_backup_that_is_not_told_of_the_decision_logs_own_bucket_fails() {
    let (server, folder) = (Arc::<Server>::default(), TempDir::new().unwrap());
    let [whole, parted] = [None, Some("s3://bucket/log".into())].map(|decision_log_url| {
        open(&server, |config| {
            Store::open(&StoreConfig { url: "s3://bucket/own".into(), decision_log_url, ..config }).unwrap()
        })
    });
    whole.put("decisions/earlier", "1".into()).await.unwrap();
    parted.put("notes/a", "1".into()).await.unwrap();
    assert_eq!(back_up(&whole, &folder).await.unwrap(), 2);

    parted.put("decisions/later", "2".into()).await.unwrap();
    let refusal = back_up(&whole, &folder).await.unwrap_err().to_string();
    assert!(refusal.contains("s3://bucket/log") && refusal.contains("`decision_log_url`"), "{refusal}");
    assert_eq!(back_up(&parted, &folder).await.unwrap(), 3);
}

#[tokio::test]
async fn a_backup_takes_an_object_that_garage_cannot_read_for_damaged_and_looks_at_it_again() {
    let ((server, store), folder) = (start_as_garage(), TempDir::new().unwrap());
    store.put("notes/a", large()).await.unwrap();
    server.unreadable.lock().push("notes/a".into());
    let failure = back_up(&store, &folder).await.unwrap_err().to_string();
    assert!(failure.contains("damaged 1 of its objects, such as notes/a"), "{failure}");

    server.unreadable.lock().clear();
    back_up(&store, &folder).await.unwrap();
    assert_eq!(std::fs::read(folder.path().join("notes/a")).unwrap(), large());
}

#[tokio::test]
async fn a_deleted_name_that_garage_still_lists_stops_no_backup() {
    let ((server, store), folder) = (start_as_garage(), TempDir::new().unwrap());
    for name in ["notes/deleted", "notes/kept"] {
        store.put(name, "1".into()).await.unwrap();
    }
    server.unfound.lock().push("notes/deleted".into());
    assert_eq!(back_up(&store, &folder).await.unwrap(), 1);
}

#[tokio::test]
async fn a_decision_log_within_its_store_or_of_another_kind_is_refused() {
    for (log, words) in [("s3://bucket/log", "within"), ("s3://bucket/", "within"), ("file:///log", "both")] {
        let decision_log_url = Some(log.into());
        let opened = open(&Arc::default(), |config| Store::open(&StoreConfig { decision_log_url, ..config }));
        assert!(opened.err().unwrap().to_string().contains(words), "{log}");
    }
}

/// J10.
#[tokio::test]
async fn a_listing_after_a_name_walks_none_of_the_deleted_names_before_it() {
    let (server, store) = start_as_garage();
    store.delete("log/5").await.unwrap();
    for name in ["log/4", NAME] {
        store.put(name, "kept".into()).await.unwrap();
    }
    *server.walked.lock() = 0;
    assert_eq!(store.list_after("log", Some("log/6")).await.unwrap(), [NAME]);
    assert_eq!(*server.walked.lock(), 0);
}

#[tokio::test]
async fn an_object_over_a_gibibyte_is_sent_in_parts_so_that_none_meets_s3s_limit() {
    let (parts, (listener, address)) =
        (Arc::<Mutex<Vec<usize>>>::default(), crate::consortium::listen_anywhere());
    let count =
        async |State(parts): State<Arc<Mutex<Vec<usize>>>>, method: Method, body: axum::body::Body| {
            let add = async |sum, chunk: Result<Bytes, _>| sum + chunk.unwrap().len();
            let bytes = futures::StreamExt::fold(body.into_data_stream(), 0, add).await;
            let (status, body) = match method {
                Method::GET => (StatusCode::NOT_FOUND, "NoSuchKey"),
                Method::POST => (StatusCode::OK, "<R><UploadId>0</UploadId><ETag>0</ETag></R>"),
                _ => (StatusCode::OK, ""),
            };
            parts.lock().extend((method == Method::PUT).then_some(bytes));
            (status, [("etag", "\"0\""), ("server", "AmazonS3")], body)
        };
    tokio::spawn(
        axum::serve(listener, Router::new().fallback(count).with_state(parts.clone())).into_future(),
    );
    let endpoints = vec![format!("http://{address}")];
    let store = open(&Arc::default(), |config| impatient(StoreConfig { endpoints, ..config }));
    // Its pages are never written, and so take no memory.
    store.put(NAME, vec![0; (1 << 30) + 5].into()).await.unwrap();
    assert_eq!(*parts.lock(), [1 << 30, 5]);
}
