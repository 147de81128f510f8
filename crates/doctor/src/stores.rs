//! Whether a store works, and still holds the served version.

use std::{
    collections::BTreeMap,
    path::Path,
    time::{Duration, Instant},
};

use anyhow::{Context, ensure};
use charter::{Charter, Digest, MemberId, Publication, RunId};
use cluster::{
    config::WorkerConfig,
    folders,
    identity::Identity,
    store::{SequenceFolders, Store, StoreConfig},
};
use decisions::Day;
use futures::future::{join_all, select_ok, try_join_all};
use rustix::fs::{Access, access};
use tokio::time::timeout;

use crate::{Check, Finding, identity::expiry};

/// Enough to pass over one silent S3 server.
const PATIENCE: Duration = Duration::from_secs(15);
/// After this, a version's objects are only looked for, and no longer read.
const READING: Duration = Duration::from_secs(5);
const PROBES: &str = "doctor";
/// A full disk still takes a small object, and a store spreads its objects over its disks. So each server
/// is given several large ones at once. A store that tries another disk hides most failures, so that is repeated.
const PROBE_ROUNDS: usize = 4;
const PROBE_OBJECTS: usize = 8;
const PROBE_BYTES: usize = 1 << 20;
/// Writers of one name give way to each other, so more would only take longer.
const RACERS: u8 = 4;
/// A day of the decision log has about 2,500 files at the peak, once they are joined.
const MAX_FILES_A_DAY: usize = 10_000;
const JOINING_ADVICE: &str = "see the logs of the bank's embedders for why they cannot join them. If the store refuses \
    deletes, raise `limits.log_every_ms`, or it may run out of names";
const VERSIONING_ADVICE: &str = "move the store to a bucket that has never had versioning or Object Lock. Only the bank's \
    decision log may have those, in a bucket of its own that `decision_log_url` names";
const LIFECYCLE_ADVICE: &str = "delete every lifecycle rule that aborts uploads, from the store's bucket and the \
    decision log's, as docs/etcd-and-s3.md says under \"Garage\". Nodes remove unfinished uploads themselves";

pub async fn works(member: &str, config: &StoreConfig) -> Finding {
    let subject = Check::Store.of(member);
    let fix = "check its `store` settings, its servers, the free space on each of their disks and in the etcd that holds their names, and this user's rights to it";
    let examine = async {
        if let Some(folder) = unmade_folder(config) {
            return can_write(folder).map(|()| subject.ok(format!("{} is yet to be made", config.url)));
        }
        let servers = Store::open_each_server(config)?;
        // This matters most while a server is down, so it comes before the probes that would find that.
        let rules = select_ok(servers.iter().map(|it| Box::pin(it.has_rule_that_destroys_objects())));
        let rules = timeout(PATIENCE, rules).await.context("its lifecycle rules were not read in time");
        let rules = rules.and_then(|it| Ok(it?.0));
        if let Ok(true) = rules {
            let fault = "a lifecycle rule aborts uploads, so a Garage server that was away can destroy finished objects";
            return Ok(subject.failed(fault, LIFECYCLE_ADVICE));
        }
        let mut probed = Vec::new();
        for _ in 0..PROBE_ROUNDS {
            let of_server = |server| join_all((0..PROBE_OBJECTS).map(move |_| probe(server)));
            probed = join_all(servers.iter().map(of_server)).await;
            if config.endpoints.is_empty() || probed.iter().flatten().any(Result::is_err) {
                break;
            }
        }
        // Calls pass over a server that is down, but a server that takes only some writes stalls a run.
        let all =
            |passes: bool| probed.iter().filter(move |server| server.iter().all(|it| it.is_ok() == passes));
        let (sound, down) = (all(true).count(), all(false).count());
        let failures: Vec<_> = probed.iter().flatten().filter_map(|probe| probe.as_ref().err()).collect();
        let Some(first) = failures.first() else {
            let races = timeout(PATIENCE, try_join_all((0..PROBE_ROUNDS).map(|_| race(&servers)))).await;
            if let Err(error) = races.with_context(|| format!("a race of writers took over {PATIENCE:?}"))? {
                return Ok(subject.failed(
                    error,
                    "use a store whose servers all list an object at once, or updates can be lost",
                ));
            }
            if let Some(finding) = keeps_only_its_log_for_good(member, config, &servers[0]).await? {
                return Ok(finding);
            }
            if let Err(error) = rules {
                return Ok(subject.warning(format!("{error:#}"), LIFECYCLE_ADVICE));
            }
            let today = report::day_of(control::clock::unix_ms());
            if let Ok(Err(error)) = timeout(READING, joins_its_log(&servers[0], today)).await {
                return Ok(subject.warning(error, JOINING_ADVICE));
            }
            return Ok(subject.ok(format!("{} can be written and read", config.url)));
        };
        let detail =
            format!("{} of {} test objects failed: {first:#}", failures.len(), servers.len() * PROBE_OBJECTS);
        Ok(if sound > 0 && sound + down == servers.len() {
            subject.warning(detail, fix)
        } else {
            subject.failed(detail, fix)
        })
    };
    examine.await.unwrap_or_else(|error| subject.failed(error, fix))
}

/// The certificate of each server that shows a valid one. [`works`] speaks of the others.
pub async fn certificates(configs: impl IntoIterator<Item = &StoreConfig>) -> Vec<Finding> {
    let servers =
        configs.into_iter().flat_map(|config| config.endpoints.iter().map(move |url| (url, config)));
    let servers = BTreeMap::from_iter(servers.filter(|(url, _)| url.starts_with("https://")));
    let check = async |(url, config): (&String, &StoreConfig)| {
        let fix = "give that server a new certificate, or no node will reach it";
        Some(expiry(&Check::Certificate.of(url), config.expiry_at(url).await.ok()?, fix))
    };
    join_all(servers.into_iter().map(check)).await.into_iter().flatten().collect()
}

/// A failure, if the store's own bucket keeps old versions, or the decision log's cannot be written.
async fn keeps_only_its_log_for_good(
    member: &str,
    config: &StoreConfig,
    store: &Store,
) -> anyhow::Result<Option<Finding>> {
    let (subject, probe) =
        (Check::Store.of(member), format!("{PROBES}/{}", Digest::of(&local::random::<16>()?)));
    let late = || format!("a server did not answer in {PATIENCE:?}");
    if timeout(PATIENCE, store.keeps_versions(&probe)).await.with_context(late)?? {
        let fault = format!("{} has versioning, so erased and expired data stays readable there", config.url);
        return Ok(Some(subject.failed(fault, VERSIONING_ADVICE)));
    }
    if let Err(error) = timeout(PATIENCE, store.require_its_log()).await.with_context(late)? {
        return Ok(Some(
            subject.failed(error, "give all of the bank's configurations one `decision_log_url`"),
        ));
    }
    let probed = timeout(PATIENCE, store.probe_decision_log(PROBES)).await.with_context(late)?;
    Ok(probed.err().map(|error| {
        let fault = format!("its decision log's bucket cannot be used: {error}");
        subject.failed(fault, "check `decision_log_url`, and that the store's key may use that bucket too")
    }))
}

/// Yesterday's files may have had no time yet, so this counts those of the day before. Only the bank's store has any.
async fn joins_its_log(store: &Store, today: Day) -> anyhow::Result<()> {
    let day = today.pred_opt().and_then(|day| day.pred_opt()).unwrap_or(today);
    let files = store.list(&decisions::folder(day)).await.map_or(0, |names| names.len());
    ensure!(files <= MAX_FILES_A_DAY, "the decision log still has {files} files of {day}");
    Ok(())
}

/// Writes an object of its own, sees it listed, reads it back, and deletes it.
async fn probe(store: &Store) -> anyhow::Result<()> {
    // Some servers compress what they store, so it must look random.
    let seed = local::random::<16>()?;
    let blocks = std::iter::successors(Some(Digest::of(&seed)), |block| Some(Digest::of(&block.0)));
    let object: Vec<u8> = blocks.flat_map(|block| block.0).take(PROBE_BYTES).collect();
    let probe = async {
        let digest = store.save(PROBES, object.into()).await?;
        let name = format!("{PROBES}/{digest}");
        let (listed, loaded) = (store.list(PROBES).await, store.load(PROBES, digest).await);
        store.delete_even_if_held(&name).await.and(loaded)?;
        ensure!(listed?.contains(&name), "a new object was not listed, and stores must list one at once");
        Ok(())
    };
    timeout(PATIENCE, probe).await.with_context(|| format!("a server did not answer in {PATIENCE:?}"))?
}

/// Nodes agree on the order of updates through the store. So of several writers at once, through any
/// servers, only one may take a number, and nobody after them.
async fn race(servers: &[Store]) -> anyhow::Result<()> {
    let (folder, store) = (format!("{PROBES}/{}", Digest::of(&local::random::<16>()?)), &servers[0]);
    let take = async |server: &Store, writer: u8| {
        let sequence = server.sequence(SequenceFolders::at(&format!("{folder}/votes")));
        sequence.put(None, 1, vec![writer].into()).await
    };
    let writers = (0..RACERS).zip(servers.iter().cycle());
    let taken = join_all(writers.map(|(writer, server)| take(server, writer))).await;
    let taken_late = take(store, RACERS).await;
    try_join_all(store.list(&folder).await?.iter().map(|name| store.delete_even_if_held(name))).await?;
    // A writer may give up, if the others keep getting in its way.
    let winners = taken.into_iter().flatten().chain([taken_late?]).flatten().count();
    ensure!(winners <= 1, "its servers disagree: {winners} writers each took the same number");
    Ok(())
}

/// Opening such a store would make the folder, and perhaps as the wrong user.
fn unmade_folder(config: &StoreConfig) -> Option<&Path> {
    config.url.strip_prefix("file://").map(Path::new).filter(|folder| !folder.exists())
}

/// Whether this user could write in `folder`, or make it.
pub fn can_write(folder: &Path) -> anyhow::Result<()> {
    let folder = std::path::absolute(folder)?;
    let nearest = folder.ancestors().find(|above| above.exists()).unwrap_or(&folder);
    ensure!(nearest.is_dir(), "{} is not a folder", nearest.display());
    access(nearest, Access::WRITE_OK).with_context(|| format!("cannot write in {}", nearest.display()))
}

/// Nodes serve from their caches, so a loss here would otherwise show only when one is replaced.
pub async fn holds(
    charter: &Charter,
    member: MemberId,
    config: &StoreConfig,
    served: &Publication,
) -> Finding {
    let (subject, version) = (Check::Store.of(charter.name(member)), served.version);
    let (manifest, began) = (&served.manifest, Instant::now());
    let contents = &manifest.contents;
    let Some(place) = contents.place(charter.name(member)) else {
        return subject.ok(format!("its member was admitted after version {version}"));
    };
    let look = async {
        ensure!(unmade_folder(config).is_none(), "{} does not exist", config.url);
        let store = Store::open(config)?;
        if member == charter.bank() {
            let parts = manifest.parts(served.heads.digest);
            all_there(&store, &bundle::folder(contents.run), parts, began).await?;
        }
        let towers =
            *contents.towers.get(place.index()).context("the version has no towers of this member")?;
        all_there(&store, &folders::sealed(contents.run, "towers"), vec![towers], began).await?;
        // A rollback has an earlier run's towers, so only this shows that the store is not from before it.
        let signed = served.signed_versions().nth(place.index()).context("this member has not signed it")?;
        member::signed_manifest(&store, &signed).await?;
        anyhow::Ok(())
    };
    match timeout(PATIENCE, look).await {
        Ok(Ok(())) => past_tables(charter.name(member), config)
            .await
            .unwrap_or_else(|| subject.ok(format!("it holds version {version}"))),
        Ok(Err(error)) => subject.failed(
            error.context(format!("version {version} cannot be loaded from it")),
            "check that all this member's nodes share one store. If they do, restore the store from its backup, \
             or run `tribunal train` for a new version",
        ),
        Err(_) => {
            subject.warning(format!("there was no time to look for version {version}"), "check its speed")
        }
    }
}

/// A warning, if the bank's store has lost the noisy labels. Only a training would otherwise show that.
pub async fn noisy_labels(bank: &str, config: &StoreConfig, run: RunId, digest: Digest) -> Option<Finding> {
    let store = unmade_folder(config).is_none().then(|| Store::open(config))?.ok()?;
    let folder = folders::draw(run);
    let error =
        timeout(PATIENCE, all_there(&store, &folder, vec![digest], Instant::now())).await.ok()?.err()?;
    Some(Check::Store.of(bank).warning(
        format!("its noisy labels cannot be loaded: {error:#}"),
        "restore them from a backup before the next training, since a new draw spends more label privacy",
    ))
}

/// A warning, if the store has lost a table from which its member gives reasons.
pub async fn past_tables(member: &str, config: &StoreConfig) -> Option<Finding> {
    let store = unmade_folder(config).is_none().then(|| Store::open(config))?.ok()?;
    let error = timeout(READING, member::check_patches(&store, member)).await.ok()?.err()?;
    Some(Check::Store.of(member).warning(format!("{error:#}"), "restore that object from a backup"))
}

/// A bare mount point passes every other check, so a worker's store is held to its trainers'.
pub async fn is_the_trainers(worker: &WorkerConfig, identity: &Identity) -> Option<Finding> {
    let store =
        unmade_folder(&worker.store).is_none().then(|| Store::open(&worker.store)).transpose().ok()?;
    let ask = |address| timeout(PATIENCE, member::is_belied_by_trainer(store.as_ref(), address, identity));
    let replies = join_all(worker.trainers.iter().map(String::as_str).map(ask)).await;
    replies.iter().any(|it| matches!(it, Ok(Ok(true)))).then(|| {
        let fault = format!("{} has no version, though the trainers' store has", worker.store.url);
        Check::Store.of(identity.name()).failed(fault, "see that it is mounted, and is the trainers' store")
    })
}

async fn all_there(store: &Store, folder: &str, objects: Vec<Digest>, began: Instant) -> anyhow::Result<()> {
    let names = store.list(folder).await?;
    for object in objects {
        for digest in store.pieces(folder, object).await? {
            if began.elapsed() < READING || names.binary_search(&format!("{folder}/{digest}")).is_err() {
                store.load(folder, digest).await?;
            }
        }
    }
    Ok(())
}

#[tokio::test]
async fn servers_that_each_let_a_writer_take_the_same_name_are_found_out() {
    let folder = tempfile::tempdir().unwrap();
    let server = |name| Store::open(&StoreConfig::folder(&folder.path().join(name))).unwrap();
    race(&[server("shared"), server("shared")]).await.unwrap();
    let error = race(&[server("one"), server("other")]).await.unwrap_err();
    assert!(error.to_string().contains("2 writers each took"));
}

#[tokio::test]
async fn a_day_of_decisions_that_was_never_joined_is_found_out() {
    let folder = tempfile::tempdir().unwrap();
    let store = Store::open(&StoreConfig::folder(folder.path())).unwrap();
    let day = folder.path().join("decisions/day=2027-01-02");
    std::fs::create_dir_all(&day).unwrap();
    (0..=MAX_FILES_A_DAY).for_each(|file| std::fs::write(day.join(file.to_string()), "").unwrap());
    joins_its_log(&store, "2027-01-03".parse().unwrap()).await.unwrap();
    let error = joins_its_log(&store, "2027-01-04".parse().unwrap()).await.unwrap_err();
    assert!(error.to_string().contains("10001 files of 2027-01-02"));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn a_bucket_with_versioning_fails_and_so_does_a_decision_log_out_of_reach() {
    let s3 = servers::S3::start(&["plain", "versioned"]).unwrap();
    s3.shell("s3.bucket.versioning -name versioned -enable\n").unwrap();
    let fault = async |bucket, log: &str| {
        let (url, decision_log_url) = (format!("s3://{bucket}/own"), Some(format!("s3://{log}/log")));
        let config = StoreConfig { url, decision_log_url, ..s3.config(bucket) };
        let finding = keeps_only_its_log_for_good("bank", &config, &Store::open(&config).unwrap()).await;
        finding.unwrap().map(|it| it.detail)
    };
    assert_eq!(fault("plain", "plain").await, None);
    assert!(fault("versioned", "versioned").await.unwrap().contains("has versioning"));
    assert!(fault("plain", "versioned").await.unwrap().contains("decision log's bucket"));
}

/// X1.
#[tokio::test]
async fn a_rule_that_aborts_uploads_on_garage_fails_even_while_a_server_is_silent() {
    use tokio::io::{AsyncBufReadExt, AsyncWriteExt, BufReader};
    let listen = async || tokio::net::TcpListener::bind("127.0.0.1:0").await.unwrap();
    let (silent, garage, folder) = (listen().await, listen().await, tempfile::tempdir().unwrap());
    let credentials = folder.path().join("key.toml");
    std::fs::write(&credentials, "access_key_id = 'a'\nsecret_access_key = 'b'").unwrap();
    let endpoints = [&silent, &garage].map(|it| format!("http://{}", it.local_addr().unwrap())).into();
    let config = StoreConfig {
        url: "s3://bank".into(),
        endpoints,
        credentials: Some(credentials),
        ..Default::default()
    };
    tokio::spawn(async move {
        while let Ok((mut socket, _)) = garage.accept().await {
            let (mut lines, mut asks_for_rules) = (BufReader::new(&mut socket).lines(), false);
            while let Some(line) = lines.next_line().await.unwrap().filter(|it| !it.is_empty()) {
                asks_for_rules |= line.contains("?lifecycle");
            }
            let (status, body) = match asks_for_rules {
                true => (200, "<Rule><ID>own</ID><AbortIncompleteMultipartUpload/></Rule>"),
                false => (404, "<Code>NoSuchKey</Code><Message>Key not found</Message>"),
            };
            socket
                .write_all(format!("HTTP/1.1 {status} -\r\nconnection: close\r\n\r\n{body}").as_bytes())
                .await
                .ok();
        }
    });
    let finding = works("bank", &config).await;
    assert!(finding.detail.contains("a lifecycle rule aborts uploads"), "{}", finding.detail);
}
