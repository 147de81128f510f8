//! The further copies: a gateway's log joined to real mirrors, with no network between them.

use cluster::wire::mirror::{Begin, Entry, Step, step::Kind};
use decisions::{Entries, Mirror};
use futures::{TryStreamExt, channel::mpsc, executor::block_on_stream};
use tokio::sync::watch;
use tokio_util::{sync::CancellationToken, task::AbortOnDropHandle};

use super::*;

/// A mirror on a disk of its own, and the log's call to it.
pub struct Joined {
    pub mirror: Arc<Mirror>,
    stopping: CancellationToken,
    pub is_frozen: watch::Sender<bool>,
    /// The entries that are sent meanwhile never arrive.
    pub is_cut: watch::Sender<bool>,
    call: AbortOnDropHandle<bool>,
}

/// Stands in for a line.
pub fn call<S: futures::Stream<Item = Entry> + Send + 'static>(
    mirror: &Mirror,
    entries: S,
) -> Result<impl futures::Stream<Item = Result<Synced, tonic::Status>> + use<S>, tonic::Status> {
    let ((arrived, arrivals), (reply, replies)) = (mpsc::channel(64), mpsc::unbounded());
    mirror.keep(block_on_stream(arrivals.ready_chunks(64)), move |it| _ = reply.unbounded_send(it))?;
    tokio::spawn(entries.map(Ok).forward(arrived));
    Ok(replies)
}

impl Site {
    pub async fn mirror(&self, disk: &str, stopping: CancellationToken) -> Arc<Mirror> {
        Mirror::open(&self.path(disk), self.store.clone(), Counts::default(), stopping).await.unwrap().into()
    }

    /// Returns once the mirror holds the open stream. One on the disk `far` is on another site.
    pub async fn join(&self, log: &DecisionLog, disk: &str) -> Joined {
        self.join_or_be_cut(log, disk, false).await
    }

    async fn join_or_be_cut(&self, log: &DecisionLog, disk: &str, is_cut: bool) -> Joined {
        let (stopping, (is_frozen, frozen)) = (CancellationToken::new(), watch::channel(false));
        let (mirror, before) = (self.mirror(disk, stopping.clone()).await, log.lines().mirrors());
        let (lines, called) = (log.lines(), mirror.clone());
        let (is_cut, cut) = watch::channel(is_cut);
        let (has_missed_one, missed) = watch::channel(false);
        let site = if disk == "far" { "south" } else { "north" };
        let call = move |entries: Entries| {
            let entries = entries.filter(move |_| {
                has_missed_one.send_replace(*cut.borrow());
                ready(!*cut.borrow())
            });
            let delay = move |entry| {
                let mut frozen = frozen.clone();
                async move {
                    frozen.wait_for(|&is_frozen| !is_frozen).await.ok();
                    entry
                }
            };
            let place = move |reply| Synced { site: site.into(), ..reply };
            ready(call(&called, entries.then(delay)).map(|replies| replies.map_ok(place)))
        };
        let call = AbortOnDropHandle::new(tokio::spawn(async move { lines.feed(call).await.is_ok() }));
        eventually(|| log.lines().mirrors() > before || *missed.borrow()).await;
        Joined { mirror, stopping, is_frozen, is_cut, call }
    }

    pub async fn unmirrored(&self) -> DecisionLog {
        DecisionLog::open(self.settings.clone(), self.store.clone()).await.unwrap()
    }
}

impl Joined {
    /// Sends all that the mirror holds to the store, once the call has ended.
    pub async fn ship(self) {
        self.is_frozen.send_replace(false);
        self.call.await.unwrap();
        self.stopping.cancel();
        self.mirror.ship().await;
    }
}

#[tokio::test]
async fn a_mirror_alone_gives_the_store_the_very_files_that_the_gateway_would() {
    for site in [Site::new(), Site::with_one_segment()] {
        let log = site.unmirrored().await;
        let joined = site.join(&log, "mirror").await;
        for group in [0..3, 3..9000, 9000..9001] {
            record(&log, group).await.unwrap();
        }
        crash(log).await;
        joined.ship().await;
        assert_eq!(site.logged().await, whole(0..9001), "the gateway's disk is not needed");
        assert_eq!(fs::read_dir(site.path("mirror/decisions")).unwrap().count(), 0);

        let files = site.files("store", ".parquet");
        site.recover().await;
        assert_eq!((site.files("store", ".parquet"), site.logged().await), (files, whole(0..9001)));
    }
}

#[tokio::test]
async fn nothing_is_released_without_a_mirror_or_counted_before_one_has_synced_it() {
    let site = Site::with_one_segment();
    let log = site.unmirrored().await;
    assert_eq!((record(&log, 0..1).await, log.is_writable()), (Err(Unavailable), false));
    assert_eq!(log.progress(), [], "a stream that has no second copy is not announced");

    let joined = site.join(&log, "mirror").await;
    record(&log, 0..2).await.unwrap();
    joined.is_frozen.send_replace(true);
    // An entry that is being held back has a receiver of its own.
    let break_the_call = async {
        eventually(|| joined.is_frozen.receiver_count() == 2).await;
        joined.call.abort();
    };
    assert_eq!(tokio::join!(record(&log, 2..4), break_the_call).0, Err(Unavailable));
    assert_eq!((log.progress()[0].logged, log.is_writable()), (2, false));

    let _other = site.join(&log, "other").await;
    record(&log, 4..5).await.unwrap();
}

#[tokio::test]
async fn mirrors_that_freeze_leave_and_come_back_empty_cost_no_answer_and_repeat_none() {
    for site in [Site::new(), Site::with_one_segment()] {
        let log = site.unmirrored().await;
        let (first, second) = (site.join(&log, "first").await, site.join(&log, "second").await);
        record(&log, 0..2).await.unwrap();
        first.is_frozen.send_replace(true);
        record(&log, 2..4).await.unwrap();

        // It comes back on an empty disk, and then has to stand in for the other.
        drop(first);
        eventually(|| log.lines().mirrors() == 1).await;
        record(&log, 4..6).await.unwrap();
        let first = site.join(&log, "wiped").await;
        record(&log, 6..8).await.unwrap();
        second.stopping.cancel();
        record(&log, 8..10).await.unwrap();
        second.ship().await;
        record(&log, 10..12).await.unwrap();

        crash(log).await;
        first.ship().await;
        assert_eq!(site.logged().await, whole(0..12));
    }
}

impl Site {
    /// The gateway crashes after six decisions, and one of its two mirrors has missed all but two of them.
    /// Returns the other, which has yet to send its copy.
    async fn crash_with_a_lagging_mirror(&self, lagging_is_first: bool) -> Joined {
        let log = self.unmirrored().await;
        let disks = if lagging_is_first { ["lagging", "ahead"] } else { ["ahead", "lagging"] };
        let (first, second) = (self.join(&log, disks[0]).await, self.join(&log, disks[1]).await);
        let (lagging, ahead) = if lagging_is_first { (first, second) } else { (second, first) };
        // While the other is frozen, each answer shows that this one has synced all that came before.
        ahead.is_frozen.send_replace(true);
        record(&log, 0..2).await.unwrap();
        ahead.is_frozen.send_replace(false);
        lagging.is_cut.send_replace(true);
        record(&log, 2..6).await.unwrap();
        crash(log).await;
        lagging.ship().await;
        ahead
    }
}

#[tokio::test]
async fn l25_one_of_two_mirrors_cannot_say_where_a_stream_ended() {
    for (site, lagging_is_first) in [(Site::new(), true), (Site::with_one_segment(), false)] {
        let ahead = site.crash_with_a_lagging_mirror(lagging_is_first).await;
        assert_eq!(site.logged().await, (vec![0, 1], vec![(2, None, Loss::Unclosed)]));
        ahead.ship().await;
        assert_eq!(site.logged().await, whole(0..6), "both together need no gateway");
    }
}

#[tokio::test]
async fn l25_a_gateways_own_disk_and_either_mirror_say_where_a_stream_ended() {
    let site = Site::with_one_segment();
    let _ahead = site.crash_with_a_lagging_mirror(true).await;
    let stream = Search::default().check(&site.store).await.unwrap().gaps.remove(0).stream;
    assert!(!decisions::has_arrived(&site.store, &stream, 0, false).await.unwrap());
    site.recover().await;
    assert!(decisions::has_arrived(&site.store, &stream, 6, false).await.unwrap());
    assert_eq!(site.logged().await, whole(0..6));
}

#[tokio::test]
async fn l25_a_mirror_that_is_told_of_the_end_needs_no_other() {
    let site = Site::with_one_segment();
    let log = site.unmirrored().await;
    let (_dead, told) = (site.join(&log, "dead").await, site.join(&log, "told").await);
    record(&log, 0..2).await.unwrap();
    let ended = stream_of(&log);
    fs::remove_dir_all(&site.settings.folder).unwrap();
    eventually(|| stream_of(&log) != ended).await;
    stop(log).await;
    told.ship().await;
    assert_eq!(site.logged().await, whole(0..2));
}

#[tokio::test]
async fn l26_a_mirror_that_never_heard_of_a_stream_leaves_no_gap() {
    let site = Site::with_one_segment();
    let log = site.unmirrored().await;
    let whole_copy = site.join(&log, "whole").await;
    let cut_off = site.join_or_be_cut(&log, "cut off", true).await;
    record(&log, 0..2).await.unwrap();
    crash(log).await;
    cut_off.ship().await;
    whole_copy.ship().await;
    let (rows, gaps) = site.logged().await;
    assert_eq!(rows, [0, 1]);
    assert_eq!(gaps, [], "a whole log has a gap");
}

#[tokio::test]
async fn a_gateways_own_disk_is_only_one_of_three_copies() {
    let site = Site::with_one_segment();
    let log = site.unmirrored().await;
    let (first, _second) = (site.join(&log, "first").await, site.join(&log, "second").await);
    record(&log, 0..2).await.unwrap();
    crash(log).await;
    site.recover().await;
    assert_eq!(site.logged().await, (vec![0, 1], vec![(2, None, Loss::Unclosed)]));
    first.ship().await;
    assert_eq!(site.logged().await, whole(0..2));
}

#[tokio::test]
async fn two_mirrors_do_without_the_gateways_disk_until_it_works_again() {
    let site = Site::with_one_segment();
    let log = site.unmirrored().await;
    let (first, second) = (site.join(&log, "first").await, site.join(&log, "second").await);
    record(&log, 0..2).await.unwrap();
    fs::rename(&site.settings.folder, site.path("dead")).unwrap();
    fs::write(&site.settings.folder, "not a folder").unwrap();
    record(&log, 2..4).await.unwrap();
    eventually(|| !log.lines().have_own_disk()).await;
    record(&log, 4..6).await.unwrap();
    fs::remove_file(&site.settings.folder).unwrap();
    eventually(|| log.lines().have_own_disk()).await;
    record(&log, 6..8).await.unwrap();
    crash(log).await;
    tokio::join!(first.ship(), second.ship());
    assert_eq!(site.logged().await, whole(0..8));
}

#[tokio::test]
async fn a_mirror_converts_nothing_that_the_store_has_and_can_still_send_it_again() {
    let site = Site::new();
    let log = site.unmirrored().await;
    let joined = site.join(&log, "mirror").await;
    for group in [0..2, 2..4, 4..6] {
        record(&log, group).await.unwrap();
    }
    stop(log).await;
    joined.call.await.unwrap();
    let files = site.files("store", ".parquet");
    fs::write(&files[1], "damaged").unwrap();

    let (counts, stopping) = (Counts::default(), CancellationToken::new());
    stopping.cancel();
    let open = async |stopping| {
        Mirror::open(&site.path("mirror"), site.store.clone(), counts.clone(), stopping).await
    };
    open(stopping).await.unwrap().ship().await;
    assert_eq!((counts.stored.get(), site.logged().await), (2, whole(0..6)));

    fs::remove_dir_all(site.path("store/decisions")).unwrap();
    let mirror = open(CancellationToken::new()).await.unwrap();
    tokio::select! {
        () = mirror.ship() => unreachable!(),
        () = eventually(|| site.files("store/decisions", "").len() == files.len() + 1) => {}
    }
    assert_eq!(site.logged().await, whole(0..6));
}

#[tokio::test]
async fn groups_are_sent_without_waiting_for_earlier_ones_and_need_no_runtime() {
    let site = Site::with_one_segment();
    let log = site.unmirrored().await;
    let joined = site.join(&log, "mirror").await;
    joined.is_frozen.send_replace(true);
    let append = |customer: &str| {
        let mut records = decisions::Records::default();
        (0..2).for_each(|_| records.push(&decision(customer)));
        log.append(&records)
    };
    let tickets =
        std::thread::scope(|scope| scope.spawn(|| ["1", "2", "the third"].map(append)).join().unwrap());
    let segment = site.files("disk", ".msgpack").remove(0);
    eventually(|| fs::read(&segment).unwrap().windows(9).any(|it| it == b"the third")).await;
    joined.is_frozen.send_replace(false);
    let wait = || tickets.map(|ticket| futures::executor::block_on(ticket).unwrap().sequence);
    assert_eq!(tokio::task::spawn_blocking(wait).await.unwrap(), [0, 2, 4]);
}

#[tokio::test]
async fn a_mirror_that_falls_far_behind_is_dropped() {
    let site = Site::with_one_segment();
    let log = site.start(&[]).await;
    let frozen = site.join(&log, "mirror").await;
    frozen.is_frozen.send_replace(true);
    let long = "x".repeat(1 << 16);
    for _ in 0..1100 {
        log.record([Decision { application_id: Some(&long), ..decision("7") }].into_iter()).await.unwrap();
    }
    assert!(!frozen.call.await.unwrap());
}

#[tokio::test]
async fn a_mirror_refuses_a_broken_disk_and_a_name_that_leads_out_of_its_folder() {
    let site = Site::new();
    let mirror = site.mirror("mirror", CancellationToken::new()).await;
    let accepted = async |stream: &str| {
        let begin = Begin { stream: stream.into(), secret: vec![7; 32].into(), ..Begin::default() };
        let entry = Entry { number: 1, steps: vec![Step { stream: 1, kind: Some(Kind::Begin(begin)) }] };
        let replies = call(&mirror, futures::stream::iter([entry])).unwrap();
        replies.map(|reply| reply.is_ok()).collect::<Vec<_>>().await
    };
    assert_eq!(accepted("2027-01-02-a").await, [true, true]);
    assert_eq!(accepted("2027-01-02-a/../../b").await, [true, false]);
    fs::remove_dir_all(site.path("mirror/decisions")).unwrap();
    fs::write(site.path("mirror/decisions"), "not a folder").unwrap();
    assert_eq!(accepted("2027-01-02-a").await, [false]);
}

#[tokio::test]
async fn a_mirror_closes_a_stream_that_a_loss_of_power_has_torn() {
    let site = Site::with_one_segment();
    let log = site.unmirrored().await;
    let joined = site.join(&log, "mirror").await;
    record(&log, 0..2).await.unwrap();
    crash(log).await;
    let segment = site.files("disk", ".msgpack").remove(0);
    let mut bytes = fs::read(&segment).unwrap();
    *bytes.last_mut().unwrap() = 0x92;
    fs::write(segment, bytes).unwrap();
    site.recover().await;
    assert_eq!(site.logged().await.1, [(2, None, Loss::Unclosed)]);
    joined.ship().await;
    assert_eq!(site.logged().await, whole(0..2));
}

#[tokio::test]
async fn a_segment_that_is_damaged_on_one_disk_is_no_gap_whichever_chain_is_followed() {
    let site = Site::new();
    let log = site.unmirrored().await;
    let joined = site.join(&log, "mirror").await;
    for group in [0..2, 2..4, 4..6] {
        record(&log, group).await.unwrap();
    }
    stop(log).await;
    let closing = site.files("store", "_closed").remove(0);
    fs::write(&site.files("mirror", ".msgpack")[0], "damaged").unwrap();
    // Otherwise the mirror would take the gateway's files, and never read its own.
    fs::rename(site.path("store/decisions"), site.path("decisions")).unwrap();
    joined.ship().await;
    copy(&site.path("decisions"), &site.path("store"));
    assert_eq!(site.files("store", ".parquet").len(), 5, "the mirror has had to begin a chain of its own");
    assert_eq!(site.logged().await, whole(0..6));

    fs::remove_file(closing).unwrap();
    assert_eq!(site.logged().await, whole(0..6));
    fs::remove_file(&site.files("store", ".parquet")[0]).unwrap();
    assert_eq!(site.logged().await, (vec![2, 3, 4, 5], vec![(0, Some(2), Loss::Missing)]));
}

#[tokio::test]
async fn a_mirror_takes_only_so_many_calls_and_another_once_one_has_ended() {
    let site = Site::new();
    let mirror = site.mirror("mirror", CancellationToken::new()).await;
    let call = || {
        let hang_up = CancellationToken::new();
        let entries = futures::stream::pending().take_until(hang_up.clone().cancelled_owned());
        call(&mirror, entries).ok().map(|replies| (replies, hang_up.drop_guard()))
    };
    let mut calls = Vec::from_iter(std::iter::from_fn(call).take(300));
    assert_eq!(calls.len(), 256);
    calls.pop();
    eventually(|| call().is_some()).await;
}

#[tokio::test]
async fn a_mirror_that_has_too_much_to_convert_holds_answers_back_until_it_has_less() {
    let site = Site::new();
    let log = site.unmirrored().await;
    let _joined = site.join(&log, "mirror").await;
    let backlog = site.path("mirror/decisions/backlog");
    fs::File::create(&backlog).unwrap().set_len(3 << 30).unwrap();
    // The second needs a new segment.
    let mut both =
        std::pin::pin!(async { (record(&log, 0..1).await.is_ok(), record(&log, 1..2).await.is_ok()) });
    timeout(Duration::from_millis(300), &mut both).await.unwrap_err();
    fs::remove_file(backlog).unwrap();
    assert_eq!(both.await, (true, true));
}

#[tokio::test]
async fn two_lines_to_one_disk_are_one_copy_and_the_second_takes_over_from_the_first() {
    let site = Site::with_one_segment();
    let log = site.unmirrored().await;
    let first = site.join(&log, "mirror").await;
    // The gateway reads a line's next reply only once it has dealt with the first.
    let (dealt_with, mut has_joined) = watch::channel(0);
    let same_as_own = site.mirror("disk", CancellationToken::new()).await;
    let _others = [first.mirror.clone(), same_as_own].map(|mirror| {
        let (lines, dealt_with) = (log.lines(), dealt_with.clone());
        let dial = async move |entries| {
            let mut replies = call(&mirror, entries)?;
            let greeting = futures::stream::iter(replies.next().await);
            let rest = async move {
                dealt_with.send_modify(|count| *count += 1);
                replies
            };
            Ok(greeting.chain(futures::stream::once(rest).flatten()))
        };
        AbortOnDropHandle::new(tokio::spawn(async move { lines.feed(dial).await }))
    });
    has_joined.wait_for(|&count| count == 2).await.unwrap();
    let before = stream_of(&log);
    drop(first);
    eventually(|| stream_of(&log) != before).await;
    record(&log, 0..2).await.unwrap();
    assert_eq!(log.lines().mirrors(), 1, "three lines lead to two disks");
}

#[tokio::test]
async fn a_mirror_that_is_far_behind_does_not_wait_for_a_store_that_is_slow_to_read() {
    let site = Site::new();
    let log = site.unmirrored().await;
    let joined = site.join(&log, "mirror").await;
    for customer in 0..20 {
        record(&log, customer..customer + 1).await.unwrap();
    }
    stop(log).await;
    // Each file becomes a pipe, which gives its bytes once, a while after it has been opened.
    let reads = Arc::new(AtomicI64::new(0));
    for file in site.files("store", ".parquet") {
        let (bytes, reads) = (fs::read(&file).unwrap(), reads.clone());
        fs::remove_file(&file).unwrap();
        assert!(Command::new("mkfifo").arg(&file).status().unwrap().success());
        let pipe = site.path(file.file_name().unwrap().to_str().unwrap());
        fs::hard_link(file, &pipe).unwrap();
        std::thread::spawn(move || {
            let mut opened = fs::File::options().write(true).open(pipe)?;
            reads.fetch_add(1, SeqCst);
            std::thread::sleep(Duration::from_millis(100));
            std::io::Write::write_all(&mut opened, &bytes)
        });
    }
    joined.ship().await;
    assert_eq!((reads.load(SeqCst), site.files("mirror/decisions", "")), (0, Vec::new()));
    assert_eq!(site.logged().await, whole(0..20));
}
