//! The `Trainer` service, answered by asking the real one.

use charter::{Manifest, Secret, Version};
use cluster::{
    net::Channel,
    wire::{self, trainer_client::TrainerClient, trainer_server::Trainer},
};
use futures::{Stream, StreamExt, TryStreamExt, stream, stream::BoxStream};
use tokio::sync::{mpsc, watch};
use tonic::{Request, Response, Status, Streaming};

use super::{Call, Meddler, Message};

const QUEUE_MESSAGES: usize = 1024;

type Reply<T> = Result<Response<T>, Status>;

pub struct Service {
    pub trainer: TrainerClient<Channel>,
    pub meddler: Meddler,
    pub signer: watch::Receiver<Option<Secret>>,
    pub feigns_work: watch::Receiver<bool>,
}

impl Service {
    async fn pass<T>(&self, call: Call, ask: impl Future<Output = Reply<T>>) -> Reply<T> {
        self.meddler.hold(Message::Call(call)).await;
        let reply = ask.await?.into_inner();
        self.meddler.hold(Message::Reply(call)).await;
        Ok(Response::new(reply))
    }

    fn consider(&self, call: Call, json: &[u8]) -> Result<(), Status> {
        let proposed = Message::Proposed(call, wire::document(json)?);
        let passed = self.meddler.offer(proposed.clone()).contains(&proposed);
        if passed { Ok(()) } else { Err(Status::unavailable("please ask again")) }
    }

    /// For a reply that comes in pieces, each of which the meddler is offered.
    async fn pass_pieces<T: Piece>(
        &self,
        call: Call,
        ask: impl Future<Output = Reply<Streaming<T>>>,
        wrap: fn(T) -> Message,
    ) -> Reply<BoxStream<'static, Result<T, Status>>> {
        let meddler = self.meddler.clone();
        let meddled =
            move |piece| stream::iter(meddler.offer(wrap(piece)).into_iter().filter_map(T::of).map(Ok));
        Ok(self.pass(call, ask).await?.map(|pieces| pieces.map_ok(meddled).try_flatten().boxed()))
    }
}

trait Piece: Sized + Send + 'static {
    fn of(message: Message) -> Option<Self>;
}

impl Piece for wire::Chunk {
    fn of(message: Message) -> Option<Self> {
        if let Message::Frozen(chunk) = message { Some(chunk) } else { None }
    }
}

impl Piece for wire::SealReply {
    fn of(message: Message) -> Option<Self> {
        if let Message::Sealed(piece) = message { Some(piece) } else { None }
    }
}

#[tonic::async_trait]
impl Trainer for Service {
    type TrainStream = BoxStream<'static, Result<wire::FromTrainer, Status>>;
    type EmbedStream = BoxStream<'static, Result<wire::Chunk, Status>>;
    type SealStream = BoxStream<'static, Result<wire::SealReply, Status>>;

    async fn ping(&self, request: Request<wire::PingRequest>) -> Reply<wire::PingReply> {
        let mut reply = self.pass(Call::Ping, self.trainer.clone().ping(request.into_inner())).await?;
        reply.get_mut().busy |= *self.feigns_work.borrow();
        Ok(reply)
    }

    async fn prepare(&self, request: Request<wire::PrepareRequest>) -> Reply<wire::Empty> {
        self.pass(Call::Prepare, self.trainer.clone().prepare(request.into_inner())).await
    }

    async fn supply_early(&self, request: Request<Streaming<wire::EarlyPiece>>) -> Reply<wire::Empty> {
        let pieces: Vec<_> = request.into_inner().try_collect().await?;
        self.pass(Call::SupplyEarly, self.trainer.clone().supply_early(stream::iter(pieces))).await
    }

    async fn begin(&self, request: Request<wire::BeginRequest>) -> Reply<wire::BeginReply> {
        self.pass(Call::Begin, self.trainer.clone().begin(request.into_inner())).await
    }

    async fn supply(&self, request: Request<Streaming<wire::SupplyRequest>>) -> Reply<wire::Empty> {
        let pieces: Vec<_> = request.into_inner().try_collect().await?;
        self.pass(Call::Supply, self.trainer.clone().supply(stream::iter(pieces))).await
    }

    async fn ingest(&self, request: Request<wire::IngestRequest>) -> Reply<wire::IngestReply> {
        self.pass(Call::Ingest, self.trainer.clone().ingest(request.into_inner())).await
    }

    async fn keep_note(&self, request: Request<wire::KeepNoteRequest>) -> Reply<wire::Empty> {
        self.pass(Call::KeepNote, self.trainer.clone().keep_note(request.into_inner())).await
    }

    async fn survey(&self, request: Request<wire::SurveyRequest>) -> Reply<wire::SurveyReply> {
        self.pass(Call::Survey, self.trainer.clone().survey(request.into_inner())).await
    }

    async fn train(&self, request: Request<Streaming<wire::ToTrainer>>) -> Reply<Self::TrainStream> {
        let mut from_coordinator = request.into_inner();
        // The trainer answers nothing before the first message, so that one cannot be meddled with.
        let resume = from_coordinator.message().await?;
        let (to_trainer, inward) = mpsc::channel(QUEUE_MESSAGES);
        let inward = stream::iter(resume).chain(drain(inward));
        let from_trainer = self.pass(Call::Train, self.trainer.clone().train(inward)).await?.into_inner();

        let (to_coordinator, outward) = mpsc::channel(QUEUE_MESSAGES);
        let closed = || stream::iter([Err(Status::unavailable("the other end has hung up"))]);
        let mut messages = stream::select(
            from_coordinator.map_ok(Message::ToTrainer).chain(closed()),
            from_trainer.map_ok(Message::FromTrainer).chain(closed()),
        );
        let meddler = self.meddler.clone();
        tokio::spawn(async move {
            while let Some(message) = messages.next().await {
                let passed = match message {
                    Ok(message) => meddler.offer(message),
                    Err(status) => return drop(to_coordinator.send(Err(status)).await),
                };
                for message in passed {
                    match message {
                        Message::ToTrainer(message) => drop(to_trainer.send(message).await),
                        Message::FromTrainer(message) => drop(to_coordinator.send(Ok(message)).await),
                        _ => {}
                    }
                }
            }
        });
        Ok(Response::new(drain(outward).boxed()))
    }

    async fn freeze(&self, request: Request<wire::FreezeRequest>) -> Reply<wire::FreezeReply> {
        let mut request = request.into_inner();
        if let Some(asked) = request.from.clone()
            && let Some(Message::Weights(from)) = self.meddler.offer(Message::Weights(asked)).pop()
        {
            request.from = Some(from);
        }
        self.pass(Call::Freeze, self.trainer.clone().freeze(request)).await
    }

    async fn embed(&self, request: Request<wire::EmbedRequest>) -> Reply<Self::EmbedStream> {
        self.pass_pieces(Call::Embed, self.trainer.clone().embed(request.into_inner()), Message::Frozen).await
    }

    async fn seal(&self, request: Request<wire::SealRequest>) -> Reply<Self::SealStream> {
        self.consider(Call::Seal, &request.get_ref().contents_json)?;
        self.pass_pieces(Call::Seal, self.trainer.clone().seal(request.into_inner()), Message::Sealed).await
    }

    async fn read_back(&self, request: Request<wire::ReadBackRequest>) -> Reply<wire::Empty> {
        self.pass(Call::ReadBack, self.trainer.clone().read_back(request.into_inner())).await
    }

    async fn sign(&self, request: Request<wire::SignRequest>) -> Reply<wire::SignReply> {
        self.consider(Call::Sign, &request.get_ref().manifest_json)?;
        if let Some(secret) = &*self.signer.borrow() {
            let manifest: Manifest = wire::document(&request.get_ref().manifest_json)?;
            let signature = manifest.sign(Version(request.get_ref().version), secret).0.to_vec().into();
            return Ok(Response::new(wire::SignReply { signature }));
        }
        self.pass(Call::Sign, self.trainer.clone().sign(request.into_inner())).await
    }

    async fn sight(&self, request: Request<wire::SightRequest>) -> Reply<wire::Empty> {
        self.trainer.clone().sight(request.into_inner()).await
    }

    async fn retire(&self, request: Request<wire::RetireRequest>) -> Reply<wire::Empty> {
        self.pass(Call::Retire, self.trainer.clone().retire(request.into_inner())).await
    }
}

fn drain<T>(mut queue: mpsc::Receiver<T>) -> impl Stream<Item = T> {
    stream::poll_fn(move |context| queue.poll_recv(context))
}
