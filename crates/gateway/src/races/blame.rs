use bundle::{Loaded, LoadedSeal};
use bytes::Bytes;
use charter::{
    Charter, Contents, CustomerId, Digest, Manifest, MemberId, Publication, Role, Row, RunId, Version,
};
use cluster::{
    identity::Identity,
    net,
    wire::{
        self, LookupReply, LookupRequest, PrepareReply, PrepareRequest,
        embedder_server::{Embedder, EmbedderServer},
    },
};
use commit::Link;
use control::ledger::directory::Directory;
use data::{CustomerList, Roster};
use model::{Heads, Layout, seal::Sealing, verdict::Rule};
use tokio::{
    sync::{mpsc, oneshot},
    task::yield_now,
    time::{Instant, advance},
};
use tokio_util::sync::CancellationToken;
use tonic::{Request, Response, Status, service::Routes};

use super::{DEADLINE, Gateway, with_the_clock_stopped};

const BANK: MemberId = MemberId(0);
const INDEX: Digest = Digest([1; 32]);

#[tokio::test(start_paused = true)]
async fn a_late_error_is_not_held_against_the_embedder_that_was_asked_next() {
    with_the_clock_stopped(the_first_fails_while_the_second_is_asked(Err(Status::internal("no")))).await;
}

#[tokio::test(start_paused = true)]
async fn a_late_forgery_is_not_held_against_the_embedder_that_was_asked_next() {
    with_the_clock_stopped(the_first_fails_while_the_second_is_asked(Ok("no opening".into()))).await;
}

async fn the_first_fails_while_the_second_is_asked(failure: Result<Bytes, Status>) {
    let gateway = Gateway::new();
    let (embedders, charter) = (gateway.embedders.clone(), gateway.node.charter.clone());
    let directory = Directory { ledger: gateway.ledger.clone(), charter: charter.clone() };
    let (asked, mut lookups) = mpsc::channel(1);
    let mut addresses = Vec::new();
    for _ in 0..3 {
        addresses.push(enlist(&gateway, &directory, asked.clone()).await);
    }
    tokio::spawn(async move { gateway.embedders.discover(directory).await });
    // `None` until the gateway has found that it can use the embedder.
    let is_suspected = |address: &str| Some(embedders.replica(BANK, address)?.reluctance(INDEX)?.0);
    while addresses.iter().any(|address| is_suspected(address).is_none()) {
        yield_now().await;
    }

    let story = async {
        let first = lookups.recv().await.unwrap();
        advance(DEADLINE / 2).await;
        let second = lookups.recv().await.unwrap();
        first.reply.send(failure).unwrap();
        let third = lookups.recv().await.unwrap();
        let suspected = [&first.address, &second.address, &third.address].map(|it| is_suspected(it).unwrap());
        assert_eq!(suspected, [true, false, false]);
    };
    let version = version(&charter);
    tokio::select! {
        () = story => {}
        _ = embedders.ask(BANK, &version, &[(charter::Fingerprint([0; 16]), Row(0))], Instant::now() + DEADLINE) => {
            panic!("the gateway gave up before its deadline");
        }
    }
}

/// A lookup that waits for the test to answer it.
struct Lookup {
    address: String,
    reply: oneshot::Sender<Result<Bytes, Status>>,
}

struct Puppet {
    address: String,
    asked: mpsc::Sender<Lookup>,
}

/// Starts one more of the bank's embedders, and returns its address.
async fn enlist(gateway: &Gateway, directory: &Directory, asked: mpsc::Sender<Lookup>) -> String {
    let credentials = gateway.keys.issue("embedder", Role::Embedder, 1).unwrap();
    let identity = Identity::new(gateway.node.charter.clone(), &credentials).unwrap();
    let socket = net::listen(([127, 0, 0, 1], 0).into()).unwrap();
    let address = socket.local_addr().unwrap().to_string();
    directory.update(identity.peer(), |nodes| nodes.insert(address.clone(), String::new())).await.unwrap();
    let routes = Routes::new(EmbedderServer::new(Puppet { address: address.clone(), asked }));
    tokio::spawn(
        async move { net::serve(socket, &identity, |_| true, routes, CancellationToken::new()).await },
    );
    address
}

#[tonic::async_trait]
impl Embedder for Puppet {
    async fn prepare(&self, _: Request<PrepareRequest>) -> Result<Response<PrepareReply>, Status> {
        let (ready, head_json) = (vec![wire::bytes(INDEX)], wire::json(&Link::default()));
        Ok(Response::new(PrepareReply { ready, draining: false, head_json }))
    }

    async fn lookup(&self, _: Request<LookupRequest>) -> Result<Response<LookupReply>, Status> {
        let (reply, replied) = oneshot::channel();
        self.asked.send(Lookup { address: self.address.clone(), reply }).await.ok();
        let openings = replied.await.map_err(|_| Status::cancelled("the story is over"))??;
        Ok(Response::new(LookupReply { openings }))
    }
}

/// Only its seal's index matters, since no reply passes.
fn version(charter: &Charter) -> Loaded {
    let (none, layout) = (Digest::default(), Layout::of(charter));
    let contents = Contents { run: RunId(1), ..Contents::default() };
    let sealing = Sealing::new(contents.digest(), BANK, layout.embedding_bytes(BANK));
    let manifest = Manifest { contents, customers: 1, seals: Vec::new(), alerts: none };
    Loaded {
        publication: Publication { version: Version(1), manifest, signatures: Vec::new() },
        charter: charter.clone(),
        roster: Roster::new(&CustomerList::sorted([CustomerId::from(1)]), &charter::Secret::new([1; 32]))
            .unwrap(),
        heads: Heads::seeded(&layout, 0),
        rule: Rule::new(charter.everyone(), charter.cutoff),
        seals: vec![LoadedSeal { index: INDEX, sealing, crown: Bytes::new(), tree: Default::default() }],
        alerts: Bytes::new(),
        alerts_tree: Default::default(),
        layout,
    }
}
