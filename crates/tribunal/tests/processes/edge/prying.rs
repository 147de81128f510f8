//! A bank that chooses rosters, lists and gradients, and watches what an unmodified trainer replies.

use std::{
    fs,
    pin::pin,
    sync::{
        Arc,
        atomic::{AtomicU64, Ordering},
    },
    time::Duration,
};

use charter::{Contents, Digest, Row, RunId, Secret};
use cluster::wire::{self, from_trainer, to_trainer, trainer_client::TrainerClient};
use data::{CustomerList, Labelled, Roster};
use futures::{channel::mpsc, stream};
use tokio::time::timeout;

use super::*;

struct Bank {
    consortium: Consortium,
    run: AtomicU64,
    term: AtomicU64,
}

fn roster_of(customers: &[u64]) -> Roster {
    let customers = CustomerList::sorted(customers.iter().copied().map(CustomerId::from));
    Roster::new(&customers, &Secret::new([1; 32])).unwrap()
}

impl Bank {
    /// The telecom and the insurer hold the same file, in which customers 0 and 100 have equal rows.
    async fn new() -> Self {
        let consortium = serving(|_| ()).await;
        consortium.kill("coordinator").await;
        let bank = Self { consortium, run: AtomicU64::new(9), term: AtomicU64::new(0) };
        for member in ["telecom", "insurer"] {
            fs::remove_file(bank.consortium.file(member)).unwrap();
            bank.write(member, "");
        }
        bank
    }

    fn run(&self) -> u64 {
        self.run.load(Ordering::Relaxed)
    }

    /// A trainer may keep what it has read until the run ends.
    fn next_run(&self) {
        self.run.fetch_add(1, Ordering::Relaxed);
    }

    fn write(&self, member: &str, more_rows: &str) {
        self.next_run();
        let rows: String = (0..200).map(|id| format!("{id},{}\n", id % 100)).collect();
        let file = self.consortium.settings.data.join(format!("{member}.csv"));
        fs::write(file, format!("customer_id,pay\n{rows}{more_rows}")).unwrap();
    }

    fn trainer(&self, member: &str) -> TrainerClient<Channel> {
        TrainerClient::new(line(&self.consortium, "coordinator", &format!("{member}-trainer")))
    }

    /// Begins a term, in which the member ingests these customers.
    async fn ingest(
        &self,
        member: &str,
        (customers, labelled): (&[u64], &[u32]),
        pinned: Option<wire::Ingested>,
    ) -> Result<wire::IngestReply, String> {
        let (mut trainer, term) = (self.trainer(member), self.term.fetch_add(1, Ordering::Relaxed) + 1);
        let (charter, chain_json) = (
            wire::bytes(self.consortium.operator().charter.digest()),
            wire::json(&record(&self.consortium).await.chain),
        );
        trainer
            .begin(wire::BeginRequest { term, run: self.run(), charter, chain_json, ..Default::default() })
            .await
            .unwrap();

        let roster = roster_of(customers);
        let rows: Vec<_> = (0..labelled.len() as u32).map(Row).collect();
        // `Labelled` would refuse to repeat a row, so the rows are written over those of a sound list.
        let mut list = Labelled::new(&rows, &roster).unwrap().to_bytes().to_vec();
        list.truncate(list.len() - size_of_val(labelled));
        list.extend(labelled.iter().flat_map(|row| row.to_le_bytes()));
        let inputs = [roster.to_bytes(), list.into()];
        let [roster, labelled] = inputs.each_ref().map(|input| wire::bytes(Digest::of(input)));
        for data in inputs {
            trainer
                .supply(stream::iter([wire::SupplyRequest { term, data, begins_input: false }]))
                .await
                .unwrap();
        }
        let request = wire::IngestRequest {
            term,
            roster,
            labelled,
            epochs: Some(1),
            pinned,
            accept_change: true,
            ..Default::default()
        };
        trainer.ingest(request).await.map(|reply| reply.into_inner()).map_err(|error| error.message().into())
    }

    /// Trains the telecom for one step, in which only one of the labelled customers has a gradient.
    /// Returns the digests of its checkpoint and of its towers.
    async fn train(&self, lists: (&[u64], &[u32]), pulled: usize) -> [Bytes; 2] {
        self.ingest("telecom", lists, None).await.unwrap();
        let (mut trainer, term) = (self.trainer("telecom"), self.term.load(Ordering::Relaxed));
        let (outbox, outgoing) = mpsc::unbounded();
        let send = |body| {
            let message = wire::ToTrainer { run: self.run(), term, body: Some(body), ..Default::default() };
            outbox.unbounded_send(message).unwrap();
        };
        send(to_trainer::Body::Resume(Bytes::new()));
        let mut replies = trainer.train(outgoing).await.unwrap().into_inner();
        let digest = loop {
            match replies.message().await.unwrap().unwrap().body.unwrap() {
                from_trainer::Body::Stored(digest) => break digest,
                from_trainer::Body::Embeddings(batch) => {
                    let width = batch.values.len() / lists.1.len();
                    let gradient = |at| model::encode_gradient(f32::from(at / width == pulled));
                    let values = (0..batch.values.len()).flat_map(gradient).collect();
                    send(to_trainer::Body::Gradients(wire::Batch { values, ..batch }));
                }
            }
        };
        let from = Some(wire::freeze_request::From::Checkpoint(wire::Checkpoint {
            step: 1,
            digest: digest.clone(),
        }));
        [
            digest,
            trainer
                .freeze(wire::FreezeRequest { term, from, default_rate: 0.1 })
                .await
                .unwrap()
                .into_inner()
                .towers,
        ]
    }
}

#[tokio::test]
async fn a_roster_steers_no_bin_warning_list_or_error() {
    let bank = Bank::new().await;
    for more_rows in ["", "200,oops\n", "7,1\n"] {
        bank.write("telecom", more_rows);
        let mut replies = Vec::new();
        for in_a_run_of_its_own in [false, true] {
            for customers in [&[0, 100][..], &[0, 1], &[7], &[999]] {
                if in_a_run_of_its_own {
                    bank.next_run();
                }
                let reply = bank.ingest("telecom", (customers, &[0]), None).await;
                replies.push(reply.map(|it| (it.ingested.unwrap().preprocessing, it.warning, it.columns)));
            }
        }
        assert!(replies.iter().all(|reply| *reply == replies[0]), "{replies:#?}");
    }
}

#[tokio::test]
async fn a_table_is_bound_to_its_roster_and_a_list_names_nobody_twice() {
    let bank = Bank::new().await;
    let pinned = bank.ingest("telecom", (&[0, 1], &[0]), None).await.unwrap().ingested;
    // The first would draw new dithers for the same rows, and the second reach past the table's end.
    for invented in [&[900, 901][..], &[0, 1, 2]] {
        let refusal = bank.ingest("telecom", (invented, &[0]), pinned.clone()).await.unwrap_err();
        assert!(refusal.contains("another roster"), "{refusal}");
    }
    assert_eq!(bank.ingest("telecom", (&[0, 1], &[0]), pinned.clone()).await.unwrap().ingested, pinned);
    let refusal = bank.ingest("telecom", (&[0, 1], &[1, 1]), pinned).await.unwrap_err();
    assert!(refusal.contains("twice"), "{refusal}");
}

/// The store keeps a version's table for its reasons. If the bank could open that again, a member that has
/// since begun to grade would still have its raw columns trained on.
#[tokio::test]
async fn the_table_of_a_run_that_has_ended_cannot_be_opened_again() {
    let (bank, lists) = (Bank::new().await, (&[0, 1][..], &[0][..]));
    let pinned = bank.ingest("telecom", lists, None).await.unwrap().ingested;
    let grades: String = (0..200).map(|id| format!("{id},{}\n", id % 2)).collect();
    fs::write(bank.consortium.settings.data.join("telecom.csv"), format!("customer_id,grade\n{grades}"))
        .unwrap();
    assert!(bank.ingest("telecom", lists, pinned.clone()).await.unwrap_err().contains("begun to grade"));

    let chain_json = wire::json(&record(&bank.consortium).await.chain);
    let (through_run, kept_runs) = (bank.run(), vec![bank.run()]);
    let ended = wire::RetireRequest { through_run, kept_runs, chain_json, ..Default::default() };
    bank.trainer("telecom").retire(ended).await.unwrap();
    let refusal = bank.ingest("telecom", lists, pinned).await.unwrap_err();
    assert!(refusal.contains("changed"), "{refusal}");
    assert_eq!(bank.ingest("telecom", lists, None).await.unwrap().columns, ["grade"]);
}

#[tokio::test]
async fn a_raw_table_that_the_bank_keeps_open_is_closed_once_its_member_grades() {
    let (bank, lists) = (Bank::new().await, (&[0, 1][..], &[0][..]));
    let [digest, _] = bank.train(lists, 0).await;
    let from = Some(wire::freeze_request::From::Checkpoint(wire::Checkpoint { step: 1, digest }));
    let request = wire::FreezeRequest { term: bank.term.load(Ordering::Relaxed), from, default_rate: 0.1 };
    let is_open = async || bank.trainer("telecom").freeze(request.clone()).await.is_ok();
    assert!(is_open().await);
    fs::write(bank.consortium.settings.data.join("telecom.csv"), "customer_id,grade\n0,1\n1,2\n").unwrap();
    eventually("the raw table is closed", async || !is_open().await).await;
}

/// A table of one customer has so few possible cells that the bank could try them all against a plain digest.
#[tokio::test]
async fn the_digest_of_a_table_can_be_neither_guessed_nor_watched() {
    let bank = Bank::new().await;
    let digests = async |member| bank.ingest(member, (&[0], &[0]), None).await.unwrap().ingested.unwrap();
    let (telecom, insurer) = (digests("telecom").await, digests("insurer").await);
    assert!(telecom.table != insurer.table && telecom.preprocessing != insurer.preprocessing);

    // Two other customers swap their values. If the digest stayed, it would show whose rows change.
    bank.write("telecom", "200,1\n201,2\n");
    let before = digests("telecom").await;
    bank.write("telecom", "200,1\n201,2\n");
    assert_eq!(digests("telecom").await, before, "it is not the new run that moves the digest");
    bank.write("telecom", "200,2\n201,1\n");
    assert_ne!(digests("telecom").await.table, before.table);
}

#[tokio::test]
async fn digests_of_weights_do_not_show_whose_rows_are_equal() {
    let bank = Bank::new().await;
    let twins = &[0, 100][..];
    let swapped_customers = [bank.train((twins, &[0]), 0).await, bank.train((twins, &[1]), 0).await];
    let swapped_gradients = [bank.train((twins, &[0, 1]), 0).await, bank.train((twins, &[0, 1]), 1).await];
    assert_eq!(bank.train((twins, &[0]), 0).await, swapped_customers[0]);
    for [one, other] in [swapped_customers, swapped_gradients] {
        assert!(one[0] != other[0] && one[1] != other[1]);
    }
}

/// Signed manifests lie outside the store's quota.
#[tokio::test]
async fn padded_contents_are_not_sealed() {
    let (bank, lists) = (Bank::new().await, (&[0, 1][..], &[0][..]));
    let ingested = bank.ingest("telecom", lists, None).await.unwrap().ingested.unwrap();
    let [_, towers] = bank.train(lists, 0).await;
    let (roster, charter) = (roster_of(lists.0), bank.consortium.operator().charter);
    for padding in [0, 1] {
        let list = |digest: &Bytes| vec![wire::digest(digest).unwrap(); charter.members.len() + padding];
        let contents_json = wire::json(&Contents {
            run: RunId(bank.run()),
            charter: charter.digest(),
            members: charter.member_names(),
            roster: Digest::of(&roster.to_bytes()),
            salt: roster.salt(),
            towers: list(&towers),
            preprocessing: list(&ingested.preprocessing),
            tables: list(&ingested.table),
            positions: vec![ingested.position; charter.members.len() + padding],
            lives: Some(charter::Lives::default().digest()),
            ..Contents::default()
        });
        let request = wire::SealRequest { term: bank.term.load(Ordering::Relaxed), contents_json };
        assert_eq!(bank.trainer("telecom").seal(request).await.is_ok(), padding == 0);
    }
}

#[tokio::test]
async fn a_term_has_one_training_stream_at_a_time_and_only_short_notes() {
    let bank = Bank::new().await;
    bank.ingest("telecom", (&[0, 1], &[0]), None).await.unwrap();
    let (trainer, term) = (bank.trainer("telecom"), bank.term.load(Ordering::Relaxed));
    let open = async || {
        let body = Some(to_trainer::Body::Resume(Bytes::new()));
        let resume = stream::iter([wire::ToTrainer { run: bank.run(), term, body, ..Default::default() }]);
        trainer.clone().train(futures::StreamExt::chain(resume, stream::pending())).await
    };
    let _first = open().await.unwrap();
    assert!(open().await.unwrap_err().message().contains("in another stream"));

    let note = Some(wire::DrawNote { serial: 9, tagged: vec![0; 1 << 20].into() });
    let refusal = trainer.clone().keep_note(wire::KeepNoteRequest { term, note }).await.unwrap_err();
    assert!(refusal.message().contains("at most 4096 bytes"), "{refusal}");
}

/// A line on which the trainer can send the head of each reply, and none of its data.
fn line_that_never_reads(consortium: &Consortium, trainer: &str) -> tonic::transport::Channel {
    let (address, member) = (address(consortium, trainer), identity(consortium, trainer).peer().member);
    let tls = tokio_rustls::TlsConnector::from(Arc::new(
        identity(consortium, "coordinator").client_tls(member).unwrap(),
    ));
    let endpoint = tonic::transport::Endpoint::from_shared(format!("http://{address}")).unwrap();
    endpoint.initial_stream_window_size(0).connect_with_connector_lazy(tower::service_fn(move |_| {
        let (tls, address) = (tls.clone(), address.clone());
        async move {
            let socket = tokio::net::TcpStream::connect(address).await?;
            tls.connect("trainer.tribunal".try_into().unwrap(), socket)
                .await
                .map(hyper_util::rt::TokioIo::new)
        }
    }))
}

#[tokio::test]
async fn a_call_that_waits_behind_unread_replies_keeps_no_earlier_term_in_memory() {
    let bank = Bank::new().await;
    let [_, digest] = bank.train((&[0, 1], &[0]), 0).await;
    bank.ingest("telecom", (&Vec::from_iter(0..50_000), &Vec::from_iter(0..50_000)), None).await.unwrap();
    let (mut trainer, term) = (bank.trainer("telecom"), bank.term.load(Ordering::Relaxed));
    let from = Some(wire::freeze_request::From::Towers(wire::Earlier { run: bank.run(), digest }));
    trainer.freeze(wire::FreezeRequest { term, from, default_rate: 0.1 }).await.unwrap();

    let mut deaf = TrainerClient::new(line_that_never_reads(&bank.consortium, "telecom-trainer"));
    let request = || wire::EmbedRequest { term, rows: Vec::new() };
    let _unread = [deaf.embed(request()).await.unwrap(), deaf.embed(request()).await.unwrap()];
    let mut waiting = pin!(trainer.embed(request()));
    assert!(timeout(Duration::from_millis(500), &mut waiting).await.is_err());
    bank.ingest("telecom", (&[0, 1], &[0]), None).await.unwrap();
    let ended = timeout(Duration::from_secs(30), waiting).await.expect("the call outlives its term");
    assert!(ended.unwrap_err().message().contains("term"));
}
