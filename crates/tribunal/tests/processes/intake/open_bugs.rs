//! Open bugs in what a member is charged for, and in the sizes that its tools can take.

use std::{fmt::Write, future::pending, sync::Arc};

use charter::Role;
use cluster::{
    quota::CHANGED_ROWS_PER_VERSION,
    wire::{
        self,
        embedder_server::{Embedder, EmbedderServer},
    },
};
use lab::imposter::Imposter;
use parking_lot::Mutex;
use tokio::{sync::Notify, time::timeout};
use tonic::{Request, Response, Status, service::Routes};

use super::*;
use crate::open_bugs::SOON;

/// Tables of one column keep many rows cheap.
async fn trained_on_one_column(customers: usize) -> Consortium {
    let consortium = Consortium::up_with(world(), |settings| {
        settings.replicas = 1;
        fs::remove_dir_all(&settings.data).and_then(|()| fs::create_dir(&settings.data)).unwrap();
        for member in ["bank", "payroll", "telecom"] {
            let mut table = format!("customer_id,value{}\n", if member == "bank" { ",default" } else { "" });
            for number in 0..customers {
                let label = if member == "bank" { [",0", ",1"][usize::from(number % 100 >= 80)] } else { "" };
                writeln!(table, "c{number},{}{label}", number % 100).unwrap();
            }
            fs::write(settings.data.join(format!("{member}.csv")), table).unwrap();
        }
    })
    .await;
    success(consortium.command(&["train", "--epochs", "1"]).await);
    consortium
}

/// Hands in a row for each of the first `count` customers that `name` gives, and returns their position.
async fn hand_in(intake: &Intake, id: &str, count: usize, name: impl Fn(usize) -> String) -> u64 {
    let mut rows = String::from("customer_id,value\n");
    (0..count).for_each(|number| writeln!(rows, "{},{}", name(number), number % 100).unwrap());
    let (rows, mut accepted) = (Bytes::from(rows), None);
    eventually("the rows are acknowledged", async || {
        accepted = intake.update(id, rows.clone()).await.ok();
        accepted.is_some()
    })
    .await;
    accepted.unwrap().position
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "open bug X80")]
#[ignore = "it takes over two minutes, since it sends ten million rows at the rate that a member is allowed"]
async fn rows_that_a_new_version_catches_up_on_leave_the_member_its_whole_quota() {
    const CUSTOMERS: usize = 200_000;
    let consortium = trained_on_one_column(CUSTOMERS).await;
    let (payroll, name) = (consortium.intake("payroll"), |number| format!("c{number}"));
    let pay = async |run: u64| hand_in(&payroll, &format!("run {run}"), CUSTOMERS, name).await;
    payroll.served(pay(0).await).await.unwrap();
    success(consortium.command(&["refresh"]).await);

    let last = CHANGED_ROWS_PER_VERSION / CUSTOMERS as u64;
    for run in 1..=last {
        // Over its quota, a member gets 200 rows a second, so a pay run would take ten minutes or more.
        let patience = if run < last { PATIENCE } else { 4 * SOON };
        let served = timeout(patience, payroll.served(pay(run).await)).await.map(Result::unwrap);
        assert!(served.is_ok(), "open bug X80: pay run {run} of the {last} in its quota is held back");
    }
}

/// What has been asked of an embedder that may be paused.
#[derive(Default)]
struct Asked {
    /// The most roster changes that the coordinator has known it to hold.
    held: u64,
    is_paused: bool,
    /// The calls for changes since the pause began, and the bytes of roster changes in those.
    unanswered: usize,
    relayed: usize,
}

/// Passes the coordinator's calls on to an embedder, and no gateway's.
struct Pausable {
    embedder: EmbedderClient<net::Channel>,
    asked: Arc<Mutex<Asked>>,
}

type Reply<T> = Result<Response<T>, Status>;

fn not_passed_on<T>() -> Reply<T> {
    Err(Status::unavailable("only updates get through"))
}

#[tonic::async_trait]
impl Embedder for Pausable {
    async fn changes(&self, request: Request<wire::ChangesRequest>) -> Reply<wire::ChangesReply> {
        let is_paused = {
            let (mut asked, versions) = (self.asked.lock(), &request.get_ref().versions);
            asked.held = versions.iter().map(|it| it.first_roster_change).fold(asked.held, u64::max);
            if asked.is_paused {
                asked.unanswered += 1;
                asked.relayed += versions.iter().map(|it| it.roster_changes.len()).sum::<usize>();
            }
            asked.is_paused
        };
        if is_paused { pending().await } else { self.embedder.clone().changes(request.into_inner()).await }
    }

    async fn exchange(&self, request: Request<wire::ExchangeRequest>) -> Reply<wire::ExchangeReply> {
        self.embedder.clone().exchange(request.into_inner()).await
    }

    async fn recall(&self, request: Request<wire::Empty>) -> Reply<wire::Floor> {
        self.embedder.clone().recall(request.into_inner()).await
    }

    async fn ping(&self, _: Request<wire::PresenceRequest>) -> Reply<wire::PresenceReply> {
        not_passed_on()
    }

    async fn record(&self, _: Request<wire::RecordRequest>) -> Reply<wire::RecordReply> {
        not_passed_on()
    }

    async fn backlog(&self, _: Request<wire::BacklogRequest>) -> Reply<wire::BacklogReply> {
        not_passed_on()
    }

    async fn vote(&self, _: Request<wire::VoteRequest>) -> Reply<wire::VoteReply> {
        not_passed_on()
    }

    async fn dismiss(&self, _: Request<wire::DismissRequest>) -> Reply<wire::Empty> {
        not_passed_on()
    }
}

/// Each roster change that is sent is charged to the member.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "open bug X81")]
async fn an_embedder_that_pauses_is_not_sent_the_additions_that_it_holds() {
    let mut consortium = trained_on_one_column(2000).await;
    let (cluster, asked) = (&mut consortium.cluster, Arc::<Mutex<Asked>>::default());
    let imposter = Imposter::displace(cluster.node("payroll-embedder-0").unwrap()).await.unwrap();
    let embedder = EmbedderClient::new(imposter.line_as(cluster, Role::Coordinator).unwrap());
    let routes = Routes::new(EmbedderServer::new(Pausable { embedder, asked: asked.clone() }));
    let _serving = imposter.serve(cluster, routes).unwrap();
    hand_in(&consortium.intake("bank"), "additions", 100, |number| format!("n{number}")).await;
    eventually("the embedder holds them", async || asked.lock().held == 100).await;

    asked.lock().is_paused = true;
    let is_over = |it: &Asked| it.relayed > 0 || it.unanswered > 3;
    eventually("the coordinator has tried again", async || is_over(&asked.lock())).await;
    let relayed = asked.lock().relayed;
    assert_eq!(relayed, 0, "open bug X81: the additions are sent again");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[should_panic(expected = "open bug X82")]
#[ignore = "it sends 70 MB of IDs"]
async fn new_customers_are_listed_although_their_ids_take_over_64_mb() {
    const PIECE: usize = 106_000;
    static IS_TOO_LONG: Notify = Notify::const_new();
    let consortium = trained_on_one_column(2000).await;
    let (bank, name) = (consortium.intake("bank"), |number| format!("n{number:0127}"));
    for piece in 0..5 {
        hand_in(&bank, &format!("piece {piece}"), PIECE, |number| name(piece * PIECE + number)).await;
    }
    hand_in(&bank, "last", 1, |_| name(5 * PIECE)).await;
    let (client, newest) = (consortium.client(), name(5 * PIECE).parse::<CustomerId>().unwrap());
    let is_answered = |it: Answer| it.risk.is_some() && it.missing.is_empty();
    eventually("payroll has heard of them all", async || {
        client.score(newest, false).await.is_ok_and(is_answered)
    })
    .await;

    // The client goes on trying for a minute, which need not be waited for.
    let payroll = consortium.intake("payroll").telling(|failures| {
        if failures.contains("length limit") {
            IS_TOO_LONG.notify_one();
        }
    });
    let listed = tokio::select! {
        listed = payroll.new_customers() => listed.map(|it| it.len()).map_err(|error| error.to_string()),
        () = IS_TOO_LONG.notified() => Err("the reply is too long".into()),
    };
    assert_eq!(listed, Ok(5 * PIECE + 1), "open bug X82: the list cannot be read");
}
