//! One of a member's embedders writes its log, and the other forwards to it or takes over.

use std::collections::BTreeSet;

use cluster::{
    config::RoleConfig,
    wire::{
        self,
        writer::{Piece, writer_client::WriterClient},
    },
};
use futures::future::join_all;
use rustix::process::Signal;

use super::*;

impl Consortium {
    fn each_intake(&self) -> [Intake; 2] {
        self.each_intake_of("payroll")
    }

    /// A client of each of the member's embedders alone.
    pub(super) fn each_intake_of(&self, member: &str) -> [Intake; 2] {
        let mut intakes: HashMap<String, cluster::config::ServersConfig> =
            cluster::config::read(&self.cluster.dir.join("updates.toml")).unwrap();
        let own = intakes.remove(member).unwrap();
        let tokens = cluster::config::Tokens::read(&self.cluster.dir.join(own.tokens)).unwrap();
        [0, 1].map(|at| Intake::new(vec![own.urls[at].clone()], tokens[0].token.clone(), None).unwrap())
    }

    async fn rows_written(&self) -> Vec<f64> {
        self.rows_written_by("payroll").await
    }

    /// How many rows each of the member's embedders has committed.
    async fn rows_written_by(&self, member: &str) -> Vec<f64> {
        let nodes = self.nodes(&format!("{member}-embedder"));
        join_all(
            nodes.iter().map(async |it| it.metric("tribunal_embedder_rows_accepted_total").await.unwrap()),
        )
        .await
    }

    async fn payrolls_writer(&self, body: &Bytes) -> usize {
        self.writer_of("payroll", body).await
    }

    /// Sends one row to both embedders until one has committed both, and returns its number.
    pub(super) async fn writer_of(&self, member: &str, body: &Bytes) -> usize {
        for round in 0.. {
            let before = self.rows_written_by(member).await;
            for (at, intake) in self.each_intake_of(member).iter().enumerate() {
                intake.update(&format!("finding {round} {at}"), body.clone()).await.unwrap();
            }
            let after = self.rows_written_by(member).await;
            match (0..2).find(|&at| after[at] == before[at] + 2.0) {
                Some(writer) => return writer,
                None => assert!(round < 5, "both embedders go on writing"),
            }
        }
        unreachable!()
    }
}

#[tokio::test]
async fn calls_to_either_embedder_are_committed_by_one_and_answered_as_there() {
    let consortium = Consortium::up().await;
    consortium.train().await;
    let [customer, donor] = consortium.customers().as_chunks().0[0];
    let (body, intakes) = (consortium.lent("payroll", &[(customer, donor)]), consortium.each_intake());
    let other = &intakes[1 - consortium.payrolls_writer(&body).await];

    let position = other.update("first", body.clone()).await.unwrap().position;
    assert_eq!(other.update("first", body).await.unwrap().position, position);
    let refusal = other.update("first", consortium.lent("payroll", &[(donor, customer)])).await.unwrap_err();
    assert!(refusal.to_string().contains("another submission has had this ID"), "{refusal}");
    let refusal = other.update("broken", "customer_id\n1\n".into()).await.unwrap_err();
    assert!(refusal.to_string().contains("column"), "{refusal}");
    consortium.until_every_gateway_has("payroll", position).await;
}

#[tokio::test]
async fn the_other_embedder_takes_over_from_a_writer_that_is_frozen_and_from_one_that_is_dead() {
    let consortium = Consortium::up().await;
    consortium.train().await;
    let [customer, donor] = consortium.customers().as_chunks().0[0];
    let (body, intakes) = (consortium.lent("payroll", &[(customer, donor)]), consortium.each_intake());
    let first = consortium.payrolls_writer(&body).await;
    let names = [first, 1 - first].map(|at| format!("payroll-embedder-{at}"));
    let mut positions = vec![intakes[first].update("before", body.clone()).await.unwrap().position];

    consortium.signal(&names[0], Signal::STOP);
    let held_up = intakes[first].update("held up", body.clone());
    let meanwhile = async {
        for id in ["held up", "frozen"] {
            positions.push(intakes[1 - first].update(id, body.clone()).await.unwrap().position);
        }
        consortium.signal(&names[0], Signal::CONT);
    };
    let (held_up, ()) = tokio::join!(held_up, meanwhile);
    assert_eq!(held_up.unwrap().position, positions[1], "one ID has two positions");

    consortium.kill(&names[1]).await;
    positions.push(intakes[first].update("dead", body.clone()).await.unwrap().position);
    assert_eq!(intakes[first].update("frozen", body).await.unwrap().position, positions[2]);
    assert!(positions.is_sorted_by(|a, b| a < b), "{positions:?}");
    consortium.until_every_gateway_has("payroll", positions[3]).await;
}

/// As with the firewall of release 6.0.0, whose embedders never called each other.
#[tokio::test]
async fn embedders_that_cannot_reach_each_other_take_turns() {
    let mut consortium = Consortium::up().await;
    consortium.stop("payroll-embedder").await;
    let closed = [0, 1].map(|_| std::net::TcpListener::bind("127.0.0.1:0").unwrap());
    for (node, silent) in consortium.nodes("payroll-embedder").iter().zip(&closed) {
        edit_config(node, |config| {
            let RoleConfig::Embedder(embedder) = &mut config.role else { panic!() };
            embedder.advertise_to_peers = Some(silent.local_addr().unwrap().to_string());
        });
    }
    consortium.start("payroll-embedder");
    // The first claim follows the training. An earlier one would name an address that the peer can reach.
    consortium.train().await;
    consortium.ready("payroll-embedder").await;
    let [customer, donor] = consortium.customers().as_chunks().0[0];
    let (body, intakes) = (consortium.lent("payroll", &[(customer, donor)]), consortium.each_intake());
    let feed = async |at: usize| {
        let mut positions = Vec::new();
        for number in 0..20 {
            positions
                .push(intakes[at].update(&format!("{at} {number}"), body.clone()).await.unwrap().position);
        }
        assert!(positions.is_sorted_by(|a, b| a < b), "{positions:?}");
        positions
    };
    let positions = BTreeSet::from_iter(join_all([0, 1].map(feed)).await.concat());
    assert_eq!((positions.len(), consortium.rows_written().await), (40, vec![20.0; 2]));
    consortium.until_every_gateway_has("payroll", *positions.last().unwrap()).await;

    let mut warnings = 0;
    for node in consortium.nodes("payroll-embedder") {
        let report = tribunal(&["doctor", "--config", text(&node.config)]).await.stdout;
        warnings += String::from_utf8(report).unwrap().matches("advertise_to_peers").count();
    }
    assert_eq!(warnings, 1, "the one that is not the writer cannot reach it");
}

/// The last claim then has an address that leads to an embedder which does not know it for its own.
#[tokio::test]
async fn updates_are_taken_after_the_writer_has_restarted_under_another_name_for_its_address() {
    let mut consortium = Consortium::up().await;
    consortium.train().await;
    let [customer, donor] = consortium.customers().as_chunks().0[0];
    let (body, intakes) = (consortium.lent("payroll", &[(customer, donor)]), consortium.each_intake());
    let before = intakes[0].update("before", body.clone()).await.unwrap().position;
    // Its first question would make an embedder take over.
    consortium.kill("coordinator").await;
    consortium.stop("payroll-embedder").await;
    for node in consortium.nodes("payroll-embedder") {
        edit_config(&node, |config| {
            let RoleConfig::Embedder(embedder) = &mut config.role else { panic!() };
            embedder.advertise_to_peers = Some(node.address.replace("127.0.0.1", "localhost"));
        });
    }
    consortium.start("payroll-embedder");
    for (at, intake) in intakes.iter().enumerate() {
        assert!(intake.update(&format!("after {at}"), body.clone()).await.unwrap().position > before);
    }
}

/// A forwarded call has no token, and comes to the port that the bank calls.
#[tokio::test]
async fn only_a_members_own_embedders_may_forward_a_submission() {
    let consortium = Consortium::up().await;
    consortium.train().await;
    let [customer, donor] = consortium.customers().as_chunks().0[0];
    let body = consortium.lent("payroll", &[(customer, donor)]);
    consortium.payrolls_writer(&body).await;
    // Either may be the writer at any moment, since the one that the leader asks takes over.
    let embedders = consortium.nodes("payroll-embedder");
    let forward_as = async |caller: &str, writer: &local::LocalNode| {
        let identity = consortium.nodes(caller)[0].identity().unwrap();
        let channel = net::channel(&identity, &writer.address, writer.identity().unwrap().peer()).unwrap();
        let random_id = wire::bytes(charter::Digest::of(caller.as_bytes()));
        let headers = [("content-length".into(), body.len().to_string().into())].into();
        let piece = Piece { path: "/v1/updates".into(), headers, random_id, body: body.clone() };
        WriterClient::new(channel).forward(futures::stream::iter([piece])).await.map(|it| it.get_ref().status)
    };
    let before = consortium.rows_written().await;
    for caller in ["coordinator", "gateway", "bank-embedder", "telecom-embedder", "payroll-trainer"] {
        for embedder in &embedders {
            assert!(forward_as(caller, embedder).await.is_err(), "{caller}");
        }
    }
    assert_eq!(consortium.rows_written().await, before);
    eventually("the writer takes a call from its own member's embedder", async || {
        let statuses = join_all(embedders.iter().map(|it| forward_as("payroll-embedder", it))).await;
        statuses.into_iter().any(|status| status.unwrap() == 200)
    })
    .await;
}

/// TW2.
#[tokio::test]
async fn erasures_leave_the_role_with_the_writer_whichever_embedder_the_bank_sends_them_to() {
    const ERASURES: usize = 10;
    let mut consortium = Consortium::up().await;
    consortium.train().await;
    // The test takes its place, so as to choose the embedder. That one cannot read a submission.
    consortium.kill("coordinator").await;
    let (other, broken) =
        (consortium.nodes("payroll-embedder").remove(0), consortium.cluster.dir.join("broken"));
    fs::create_dir(&broken).and_then(|()| fs::write(broken.join("payroll.toml"), "[")).unwrap();
    consortium.kill(&other.name).await;
    edit_config(&other, |config| {
        let RoleConfig::Embedder(embedder) = &mut config.role else { panic!() };
        embedder.intake.as_mut().unwrap().data = broken;
    });
    consortium.start(&other.name);
    consortium.ready(&other.name).await;
    let customers = consortium.customers();
    let (body, intakes) =
        (consortium.lent("payroll", &[(customers[0], customers[1])]), consortium.each_intake());
    let banks = consortium.nodes("bank-embedder").remove(0);
    let RoleConfig::Embedder(config) = config_of(&banks).role else { panic!() };
    let secret = cluster::config::read_secret(&banks.config.with_file_name("").join(config.secret)).unwrap();
    let takeovers = async || {
        let names = consortium.store_of("payroll").list(cluster::folders::WRITER).await.unwrap();
        let claims = names.iter().filter_map(|name| name.split_once("/claim-")?.1.parse().ok());
        claims.map(|it: commit::claim::Claim| it.round()).max().unwrap()
    };
    let embedder = consortium.embedder_of("payroll");
    intakes[1].update("first", body.clone()).await.unwrap();

    let (mut register, before) = (charter::Register::default(), takeovers().await);
    for customer in &customers[2..2 + ERASURES] {
        let name = charter::Digest::of(customer.as_str().as_bytes());
        let erasure = charter::Erasure::sign(name, vec![customer.key()], <_>::default(), &secret);
        let request = wire::ExchangeRequest { erasures: vec![wire::json(&erasure)], ..<_>::default() };
        register.insert(erasure);
        let reply = embedder.clone().exchange(request).await.unwrap().into_inner();
        assert_eq!(reply.register, wire::bytes(register.digest()));
        intakes[1].update(customer.as_str(), body.clone()).await.unwrap();
    }
    // On a busy machine a writer may seem silent now and then.
    let takeovers = takeovers().await - before;
    assert!(takeovers < ERASURES as u64, "{takeovers} takeovers");
}
