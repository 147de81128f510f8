//! A member limits how many IDs that are new to it the bank may ask about, on rosters and among additions.

use std::{ops::Range, path::Path, time::SystemTime};

use charter::{Life, RosterChange};
use cluster::{
    config::{Consent, Limit},
    store::{Store, StoreConfig},
    wire::{self, BacklogRequest},
};

use super::*;
use crate::consent::restart_with;

const TERMS: [&str; 1] = ["privacy.label_epsilon = 'off'"];
const HALT: [&str; 2] = ["telecom", "`consent.new_ids_a_month`"];

fn open(folder: &Path) -> Store {
    Store::open(&StoreConfig::folder(folder)).unwrap()
}

fn three_members() -> synth::Settings {
    synth::Settings { members: 3, features: 18, ..world() }
}

/// The telecom holds them, and the bank does not.
fn subscribers(numbers: Range<u32>) -> Vec<CustomerId> {
    numbers.map(|number| format!("subscriber {number}").parse().unwrap()).collect()
}

/// No table has them.
fn nobodies(numbers: Range<u32>) -> Vec<CustomerId> {
    numbers.map(|number| format!("nobody {number}").parse().unwrap()).collect()
}

impl Consortium {
    async fn with_subscribers(world: synth::Settings, replicas: usize) -> Self {
        let seconds_left = || 86_400 - SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() % 86_400;
        eventually("midnight is not near", async || seconds_left() > 300).await;
        let it = Self::up_with(world, |settings| {
            settings.replicas = replicas;
            settings.amendments.extend(TERMS.map(String::from));
        })
        .await;
        it.write_table("telecom", &subscribers(0..300));
        it
    }

    /// The world's customers, and these others.
    fn write_table(&self, member: &str, others: &[CustomerId]) {
        let own = self.customers();
        let rows = own.iter().zip(&own).chain(others.iter().zip(own.iter().cycle()));
        let rows = Vec::from_iter(rows.map(|(&customer, &donor)| (customer, donor)));
        fs::rename(self.lend(member, &rows), self.file(member)).unwrap();
    }

    async fn limit_telecom(&mut self, new_ids_a_month: Option<Limit>) {
        restart_with(self, "telecom-trainer", Some(Consent { new_ids_a_month, ..Consent::FULL })).await;
    }

    async fn until_telecom_shows(&self, metric: &str, value: f64) {
        for node in self.nodes("telecom-trainer") {
            eventually(metric, async || node.metric(metric).await == Some(value)).await;
        }
    }

    async fn ask_telecom(&self, arguments: &[&str]) -> String {
        let config = self.nodes("telecom-trainer").remove(0).config;
        success(tribunal(&[arguments, &["--config", text(&config)]].concat()).await)
    }

    async fn new_ids(&self) -> Value {
        serde_json::from_str::<Value>(&self.ask_telecom(&["audit", "--json"]).await).unwrap()["new_ids"]
            .take()
    }

    /// Returns once the telecom has answered for them.
    async fn bank_adds(&self, customers: &[CustomerId]) {
        let donor = self.customers()[0];
        let file = self.lend("bank", &Vec::from_iter(customers.iter().map(|&it| (it, donor))));
        success(self.command(&["update", "--member", "bank", text(&file)]).await);
        self.update_with("telecom", donor, donor).await;
    }

    async fn lacking_telecom(&self, customers: &[CustomerId]) -> Vec<CustomerId> {
        let answers = self.client().score_all(customers, false).await.unwrap();
        let lacking = answers.iter().filter(|it| it.missing.contains(&"telecom".into()));
        lacking.map(|it| it.customer_id.parse().unwrap()).collect()
    }
}

/// Each list's kind, new IDs, verdict and matches.
fn lists(new_ids: &Value) -> Value {
    let brief = |it: &Value| json!([it["kind"], it["new_ids"], it["verdict"], it["matches"]]);
    new_ids["lists"].as_array().unwrap().iter().map(brief).collect()
}

#[tokio::test]
async fn outsiders_on_a_roster_halt_the_run_alike_whoever_they_are_and_growth_counts_once() {
    let mut it = Consortium::with_subscribers(three_members(), 1).await;
    it.train().await;
    // As after an upgrade, the roster that is served takes the place of the first.
    it.limit_telecom(Some(Limit::AtMost(100))).await;
    for outsiders in [subscribers(0..101), nobodies(0..101)] {
        it.write_table("bank", &outsiders);
        let words = [&HALT[..], &["have 101 IDs that are new to it, and its consent leaves 100 of 100"]];
        assert_fails_naming(it.command(&["refresh"]).await, &words.concat());
    }

    let grown = [subscribers(0..50), nobodies(0..30)].concat();
    it.write_table("bank", &grown);
    success(it.command(&["refresh"]).await);
    assert!(success(it.command(&["status"]).await).contains("80 IDs were new to it this month"));
    assert!(it.ask_telecom(&["status"]).await.contains("warning: at `consent.new_ids_a_month`"));
    it.until_telecom_shows("tribunal_new_ids", 80.0).await;
    for free in [&["refresh"][..], &["rollback", "--to", "1"], &["refresh", "--weights-of", "1"], &["train"]]
    {
        success(it.command(free).await);
    }
    for others in [&[][..], &grown[1..]] {
        it.write_table("bank", others);
        success(it.command(&["refresh"]).await);
    }
    let new_ids = it.new_ids().await;
    let refused = json!(["roster", 101, "refused", null]);
    assert_eq!(
        (&new_ids["this_month"], lists(&new_ids)),
        (
            &json!(80),
            json!([["roster", 3000, "free", null], refused, refused, ["roster", 80, "counted", 50]])
        )
    );
    assert!(it.ask_telecom(&["audit"]).await.contains("a roster of 3080 IDs, 80 new, of which it holds 50"));

    // Those who leave make no room.
    it.write_table("bank", &subscribers(50..71));
    assert_fails_naming(it.command(&["refresh"]).await, &HALT);
    it.go_to_day(32);
    it.restart_with_a_movable_clock("telecom-trainer").await;
    success(it.command(&["refresh"]).await);
}

#[tokio::test]
async fn an_abandoned_runs_ids_count_through_a_failover_a_restore_and_an_empty_disk() {
    let mut it = Consortium::with_subscribers(three_members(), 2).await;
    it.limit_telecom(Some(Limit::AtMost(100))).await;
    it.train().await;
    it.kill("telecom-trainer-1").await;
    it.kill("insurer-trainer").await;
    it.write_table("bank", &subscribers(0..60));
    let abandoned = tokio::spawn(it.command(&["refresh"]));
    eventually("they are counted", async || lists(&it.new_ids().await)[1][2] == "counted").await;
    success(it.command(&["cancel"]).await);
    assert!(!abandoned.await.unwrap().status.success());
    it.start("insurer-trainer");
    it.start("telecom-trainer-1");
    it.until_telecom_shows("tribunal_new_ids", 60.0).await;

    // Only the standby's disk is left to remember.
    it.kill("telecom-trainer").await;
    fs::remove_dir_all(&it.nodes("telecom-trainer-0")[0].data_dir).unwrap();
    fs::remove_dir_all(it.cluster.store("telecom").join("sealed/new-ids")).unwrap();
    it.start("telecom-trainer-1");
    it.write_table("bank", &subscribers(60..120));
    assert_fails_naming(it.command(&["refresh"]).await, &[&HALT[..], &["60 IDs", "leaves 40"]].concat());

    it.kill("telecom-trainer-1").await;
    it.start("telecom-trainer-0");
    it.write_table("bank", &subscribers(0..100));
    success(it.command(&["refresh"]).await);
    let counted = |new_ids| json!(["roster", new_ids, "counted", new_ids]);
    let refused = json!(["roster", 60, "refused", null]);
    assert_eq!(
        lists(&it.new_ids().await),
        json!([["roster", 3000, "free", null], counted(60), refused, counted(40)])
    );
}

#[tokio::test]
async fn beyond_its_limit_a_member_is_missing_for_additions_and_says_nothing_of_their_rows() {
    let mut it = Consortium::with_subscribers(three_members(), 2).await;
    it.train().await;
    let ([ann, bob], [early, late]) = (it.customers().as_chunks().0[0], [0..20, 40..42].map(subscribers));
    it.bank_adds(&early).await;
    it.limit_telecom(Some(Limit::AtMost(5))).await;
    it.until_telecom_shows("tribunal_new_ids_limit", 5.0).await;

    // Each embedder answers alone, and the second after a restore.
    it.stop("telecom-embedder-1").await;
    let first = [subscribers(20..22), nobodies(0..1)].concat();
    it.bank_adds(&first).await;
    let matches = async || it.new_ids().await["additions"].as_object().unwrap().values().next().cloned();
    eventually("the audit has them", async || matches().await == Some(json!({"new_ids": 3, "matches": 2})))
        .await;
    let disk = open(&it.nodes("telecom-embedder-0")[0].data_dir.join("consent"));
    let has_them =
        async || disk.list("sealed/added/new").await.unwrap().iter().any(|it| it.contains("/0003-"));
    eventually("even a slow disk has them", has_them).await;
    it.kill("telecom-").await;
    fs::remove_dir_all(it.cluster.store("telecom").join("sealed/added/new")).unwrap();
    it.start("telecom-");
    eventually("a disk puts them back", async || it.new_ids().await["this_month"] == 3).await;
    it.ready("telecom-").await;
    it.stop("telecom-embedder-0").await;
    let second = subscribers(30..32);
    it.bank_adds(&second).await;
    let refused = [late, nobodies(1..2)].concat();
    it.bank_adds(&refused).await;
    let all = [early, first, second, refused.clone()].concat();
    assert_eq!(it.lacking_telecom(&all).await, refused);

    // A row for one of those is sent no more than a stranger's. Anyone else's is.
    let embedder = it.nodes("telecom-embedder-1").remove(0);
    let sent = async || embedder.metric("tribunal_embedder_rows_sent_total").await.unwrap();
    let before = sent().await;
    it.update_with("telecom", refused[0], bob).await;
    assert_eq!(sent().await, before);
    it.update_with("telecom", all[20], ann).await;
    assert!(sent().await > before);

    // A customer who returns is not new, even to a version that never had them.
    success(
        it.command(&["erase", bob.as_str(), refused[0].as_str(), refused[1].as_str(), refused[2].as_str()])
            .await,
    );
    success(it.command(&["refresh"]).await);
    it.bank_adds(&[bob]).await;
    it.update_with("telecom", bob, ann).await;
    let known = [&all[..25], &[bob]].concat();
    assert_eq!(it.lacking_telecom(&known).await, []);
    success(it.command(&["rollback"]).await);
    assert_eq!(it.lacking_telecom(&known).await, []);
    let new_ids = it.new_ids().await;
    assert_eq!([&new_ids["this_month"], &new_ids["refused_additions"]], [5, 3]);

    // The additions have left a roster no room.
    fs::write(it.settings.data.join("bank.toml"), "source = 'bank.parquet'\ncontains_updates = 0").unwrap();
    it.write_table("bank", &subscribers(50..51));
    assert_fails_naming(it.command(&["refresh"]).await, &[&HALT[..], &["1 IDs", "leaves 0"]].concat());
    let last = subscribers(60..61);
    it.bank_adds(&last).await;
    assert_eq!(it.lacking_telecom(&last).await, last);
    it.limit_telecom(Some(Limit::AtMost(7))).await;
    success(it.command(&["refresh"]).await);
    assert_eq!(it.lacking_telecom(&last).await, []);
}

#[tokio::test]
async fn added_customers_rows_are_still_sent_once_the_store_and_every_disk_have_forgotten_them() {
    let mut it = Consortium::with_subscribers(three_members(), 1).await;
    it.limit_telecom(None).await;
    it.train().await;
    // They are more than one reply may let through.
    let (added, [ann, bob]) = (nobodies(0..1100), it.customers().as_chunks().0[0]);
    it.bank_adds(&added).await;
    it.kill("telecom-").await;
    fs::remove_dir_all(it.cluster.store("telecom").join("sealed/added")).unwrap();
    it.nodes("telecom-").iter().for_each(|node| fs::remove_dir_all(&node.data_dir).unwrap());
    it.start("telecom-");
    it.ready("telecom-").await;

    let rows = it.lend("telecom", &Vec::from_iter(added.iter().chain([&ann]).map(|&it| (it, bob))));
    success(it.command(&["update", "--member", "telecom", text(&rows)]).await);
    let held = it.held_from("telecom").await;
    assert_eq!(added.iter().filter(|it| held[&it.key()] != held[&ann.key()]).count(), 0, "rows are stale");
    assert_eq!(it.new_ids().await["this_month"], 1100);
}

#[tokio::test]
async fn a_reply_to_additions_beyond_the_limit_is_the_same_whoever_they_are() {
    let mut it = Consortium::with_subscribers(three_members(), 1).await;
    // A reply has room for only 1,024 who must be looked up in the table.
    let [held, unheld] = [subscribers, nobodies].map(|people| people(0..1100));
    it.write_table("telecom", &held);
    it.limit_telecom(Some(Limit::AtMost(0))).await;
    it.train().await;
    let served = it.operator().record().await.unwrap().serving.active.unwrap();
    let signed = served.signed_versions().nth(served.manifest.contents.place("telecom").unwrap().index());
    it.kill("coordinator").await;

    let ask = async |version, added: &[CustomerId]| {
        let added = Vec::from_iter(added.iter().map(|&it| RosterChange::Added(it, Life::EMPTY)));
        let (signed, roster_changes) = (signed.as_ref().map(Into::into), wire::RosterChange::list(&added));
        let versions = vec![wire::ChangesWanted { version, signed, roster_changes, ..Default::default() }];
        let request = wire::ChangesRequest { versions, ..Default::default() };
        let ask = async || it.embedder_of("telecom").changes(request.clone()).await.unwrap().into_inner();
        eventually("it answers", async || ask().await.versions[0].changes.is_some()).await;
        let changes = ask().await.versions.remove(0).changes.unwrap();
        (changes.until, changes.rows, changes.embeddings, changes.records, changes.positions)
    };
    let (of_held, of_unheld) = (ask(2, &held).await, ask(3, &unheld).await);
    assert_eq!([of_held.1.len(), of_unheld.1.len()], [1100; 2]);
    assert!(of_held == of_unheld);
}

#[tokio::test]
#[should_panic(expected = "open bug O40")]
async fn two_embedders_that_are_asked_at_once_stay_within_the_limit_together() {
    let mut it = Consortium::with_subscribers(three_members(), 2).await;
    it.limit_telecom(Some(Limit::AtMost(100))).await;
    it.train().await;
    let served = it.operator().record().await.unwrap().serving.active.unwrap();
    let signed = served.signed_versions().nth(served.manifest.contents.place("telecom").unwrap().index());
    it.kill("coordinator").await;

    let (identity, embedders) =
        (it.nodes("coordinator")[0].identity().unwrap(), it.nodes("telecom-embedder"));
    let ask = async |at: usize, added: Range<u32>| {
        let added =
            Vec::from_iter(subscribers(added).into_iter().map(|it| RosterChange::Added(it, Life::EMPTY)));
        let (signed, roster_changes) = (signed.as_ref().map(Into::into), wire::RosterChange::list(&added));
        let versions = vec![wire::ChangesWanted { version: 1, signed, roster_changes, ..Default::default() }];
        let peer = embedders[at].identity().unwrap().peer();
        let mut embedder =
            EmbedderClient::new(net::channel(&identity, &embedders[at].address, peer).unwrap());
        let reply = embedder.changes(wire::ChangesRequest { versions, ..Default::default() }).await;
        reply.map(|it| it.into_inner().versions.remove(0)).unwrap_or_default()
    };
    eventually("the first has loaded the version", async || ask(0, 0..1).await.changes.is_some()).await;
    // The first embedder is held up between its look at the count and its note, as if the other had come just then.
    let (towers, aside) =
        (it.cluster.store("telecom").join("sealed/1/towers"), it.cluster.dir.join("towers"));
    fs::rename(&towers, &aside).unwrap();
    eventually("the first has looked", async || {
        ask(0, 0..100).await.problem.contains("lacks the served version")
    })
    .await;
    fs::rename(&aside, &towers).unwrap();
    for (at, added) in [(1, 100..200), (0, 0..100)] {
        eventually("it answers", async || ask(at, added.clone()).await.changes.is_some()).await;
    }
    assert_eq!(it.new_ids().await["this_month"], 100, "open bug O40: each embedder has used the whole limit");
}

#[tokio::test]
async fn no_question_about_a_backlog_or_a_reason_shows_whom_a_member_holds_beyond_its_limit() {
    let mut it = Consortium::with_subscribers(three_members(), 1).await;
    it.limit_telecom(Some(Limit::AtMost(0))).await;
    it.train().await;
    let [ann, bob] = it.customers().as_chunks().0[0];
    let (held, unheld) = (subscribers(0..1)[0], nobodies(0..1)[0]);
    it.update_with("telecom", held, ann).await;
    it.bank_adds(&[held]).await;

    let (gateway, embedder) =
        (it.nodes("gateway")[0].identity().unwrap(), it.nodes("telecom-embedder").remove(0));
    let channel = net::channel(&gateway, &embedder.address, embedder.identity().unwrap().peer()).unwrap();
    let store = open(&it.cluster.store("telecom"));
    let log = updates::LogView::read(&store, &charter::LogCursor::EMPTY).await.unwrap();
    let through = log.index().cursor().to_bytes().into();
    let served = it.operator().record().await.unwrap().serving.active.unwrap();
    let signed = served.signed_versions().nth(served.manifest.contents.place("telecom").unwrap().index());
    let request = BacklogRequest {
        leaves_out_roster: true,
        version: signed.as_ref().map(Into::into),
        since: charter::LogCursor::EMPTY.to_bytes().into(),
        through,
        first_added: 0,
        added: [held, unheld, ann, bob].map(|it| it.key().prefix()).into(),
    };
    let reply = EmbedderClient::new(channel).backlog(request).await.unwrap().into_inner();
    assert_eq!(reply.changed, [0, 1, 2], "only those whom it may be asked about are told apart");

    // Reason codes are released only for those in a version's own notes of additions.
    let noted = store.list("sealed/added").await.unwrap();
    assert!(!noted.is_empty() && noted.iter().all(|it| it.starts_with("sealed/added/refused/")), "{noted:?}");
}

#[tokio::test]
async fn by_default_the_first_roster_and_history_are_free_and_a_sweep_through_a_history_halts() {
    let mut it = Consortium::with_subscribers(synth::Settings { history: true, ..three_members() }, 1).await;
    it.limit_telecom(None).await;
    it.train().await;
    let first = it.new_ids().await;
    let history = it.settings.data.join("history/bank.parquet");
    let records = Records::read(&history).unwrap();
    let borrowers = records.customers().unwrap();
    let sizes =
        Vec::from_iter(first["lists"].as_array().unwrap().iter().map(|it| json!([it["ids"], it["verdict"]])));
    assert_eq!(sizes, [json!([it.world.roster().count(), "free"]), json!([borrowers.len(), "free"])]);
    assert_eq!([&first["this_month"], &first["limit"]], [0, 10_000]);

    let write_history = |others: Vec<CustomerId>| {
        let others = others.into_iter().zip(borrowers.iter().copied().cycle());
        records
            .borrowed(borrowers.iter().map(|&it| (it, it)).chain(others))
            .unwrap()
            .write(&history)
            .unwrap();
    };
    write_history(nobodies(0..10_001));
    assert_fails_naming(it.command(&["train", "--accept-data-change", "bank"]).await, &HALT);
    // Someone who is new on both lists counts once.
    write_history(nobodies(0..30));
    let today = Records::read(&it.file("bank")).unwrap();
    let own = today.customers().unwrap();
    let rows = own.iter().copied().chain(nobodies(10..50)).zip(own.iter().copied().cycle());
    today.borrowed(rows).unwrap().write(&it.file("bank")).unwrap();
    it.train().await;
    assert_eq!(it.new_ids().await["this_month"], 50);
}

#[tokio::test]
async fn another_month_of_a_dated_history_costs_only_its_new_customers() {
    let book = |months| synth::Settings { months: Some(months), applying: Some(0.2), ..three_members() };
    let mut it = Consortium::under(book(20), &TERMS).await;
    it.limit_telecom(Some(Limit::AtMost(60))).await;
    let loans = it.train().await.rows;
    let later = synth::World::new(book(21)).unwrap();
    later.write(&it.settings.data, |_| ()).unwrap();
    assert!(it.train().await.rows > loans + 60);
    let new_ids = it.new_ids().await;
    let figure = |list: usize, name| new_ids["lists"][list][name].as_u64().unwrap();
    assert_eq!(figure(2, "new_ids"), later.roster().end - it.world.roster().end, "{new_ids}");
    // Some who have just joined the history had left before the first roster.
    assert!(
        figure(1, "ids") < loans && figure(3, "new_ids") < figure(3, "ids") - figure(1, "ids"),
        "{new_ids}"
    );
}
