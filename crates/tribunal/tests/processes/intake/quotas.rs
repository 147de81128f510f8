//! What a member is charged for, and the sizes that its tools can take.

use std::{fmt::Write, future::pending, sync::Arc};

use charter::{Role, Version};
use cluster::{
    quota::CHANGED_ROWS_PER_VERSION,
    wire::{
        self,
        embedder_server::{Embedder, EmbedderServer},
    },
};
use control::ledger::keys;
use lab::imposter::Imposter;
use parking_lot::Mutex;
use tokio::time::timeout;
use tonic::{Request, Response, Status, service::Routes};

use super::*;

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
async fn a_member_is_charged_neither_for_what_a_version_catches_up_on_nor_for_the_banks_additions() {
    let consortium = trained_on_one_column(2000).await;
    let (bank, payroll) = (consortium.intake("bank"), consortium.intake("payroll"));
    let charged_after = async |id: &str, rows, version| {
        payroll.served(hand_in(&payroll, id, rows, |number| format!("c{number}")).await).await.unwrap();
        let (head, _) = keys::overlay(&consortium.ledger()).await.unwrap();
        head.summary.charged_rows("payroll", Version(version))
    };
    bank.served(hand_in(&bank, "additions", 100, |number| format!("n{number}")).await).await.unwrap();
    assert_eq!(charged_after("a pay run", 2000, 1).await, 2000);
    success(consortium.command(&["refresh"]).await);
    assert_eq!(charged_after("after the refresh", 7, 2).await, 7);
    success(consortium.command(&["rollback", "--to", "1"]).await);
    assert_eq!(charged_after("after the rollback", 5, 3).await, 5);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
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
        let served = timeout(PATIENCE, payroll.served(pay(run).await)).await.map(Result::unwrap);
        assert!(served.is_ok(), "pay run {run} of the {last} in its quota is held back");
    }
}

/// What has been asked of an embedder that may be paused.
#[derive(Default)]
struct Asked {
    /// The most roster changes that it has said it holds, and that the coordinator has then gone on from.
    said: u64,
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
            asked.held =
                versions.iter().map(|it| it.first_roster_change).fold(asked.held, u64::max).min(asked.said);
            if asked.is_paused {
                asked.unanswered += 1;
                asked.relayed += versions.iter().map(|it| it.roster_changes.len()).sum::<usize>();
            }
            asked.is_paused
        };
        if is_paused {
            return pending().await;
        }
        let reply = self.embedder.clone().changes(request.into_inner()).await?;
        let mut asked = self.asked.lock();
        asked.said =
            reply.get_ref().versions.iter().map(|it| it.roster_changes_held).fold(asked.said, u64::max);
        Ok(reply)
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

/// The roster changes that are sent are charged to the member.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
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
    assert_eq!(relayed, 0, "the additions are sent again");
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn new_customers_are_listed_although_their_ids_take_over_64_mb() {
    // JSON takes six bytes for each of these characters.
    let name = |number| format!("n{}{number:07}", "\u{1}".repeat(120));
    const ADDED: usize = 92_000;
    let consortium = trained_on_one_column(2000).await;
    hand_in(&consortium.intake("bank"), "additions", ADDED, name).await;
    let (client, newest) = (consortium.client(), "last".parse::<CustomerId>().unwrap());
    hand_in(&consortium.intake("bank"), "last", 1, |_| newest.to_string()).await;
    let is_answered = |it: Answer| it.risk.is_some() && it.missing.is_empty();
    eventually("payroll has heard of them all", async || {
        client.score(newest, false).await.is_ok_and(is_answered)
    })
    .await;

    let listed = success(consortium.command(&["export", "new-customers", "--member", "payroll"]).await);
    let (mut listed, mut added) = (Vec::from_iter(listed.lines()), Vec::from_iter((0..ADDED).map(name)));
    added.insert(0, newest.to_string());
    listed.sort_unstable();
    assert!(listed == added, "{} of {} are listed", listed.len(), added.len());
}
