//! A go-between that stands at a trainer's address, with that trainer's keys, and passes everything
//! on to it. What happens to each message on the way is up to a closure. This is how the lab
//! eavesdrops, lies and breaks things with no switch in a production node.

mod ledger;
mod service;
mod wiretap;

use std::{
    sync::{Arc, Mutex, PoisonError},
    time::Duration,
};

use charter::{Role, Secret};
use cluster::wire::{self, trainer_client::TrainerClient, trainer_server::TrainerServer};
use local::LocalCluster;
use tokio::{sync::watch, time::sleep};
use tokio_util::sync::DropGuard;
use tonic::service::Routes;

pub use self::{
    ledger::{AilingLedger, Ailment, Calls},
    wiretap::Wiretap,
};
use crate::imposter::Imposter;

const POLL: Duration = Duration::from_millis(10);

/// What passes between a coordinator and a trainer.
#[derive(Clone, Debug, PartialEq)]
pub enum Message {
    /// A call that has yet to reach the trainer. It is held, and offered again, until it is passed on.
    Call(Call),
    /// A call that the trainer has carried out. Its reply is held in the same way.
    Reply(Call),
    /// The contents that the trainer is asked to seal, or the manifest that it is asked to sign. Unless
    /// this is passed on, the call fails, and so ends the term.
    Proposed(Call, serde_json::Value),
    ToTrainer(wire::ToTrainer),
    FromTrainer(wire::FromTrainer),
    /// The weights that the trainer is asked to freeze. Others may be put in their place.
    Weights(wire::freeze_request::From),
    /// A piece of the frozen embeddings that the heads are refitted on.
    Frozen(wire::Chunk),
    /// A piece of the embeddings that the trainer has sealed.
    Sealed(wire::SealReply),
}

/// The calls of the `Trainer` service, in the order that a term makes them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Call {
    Ping,
    Prepare,
    SupplyEarly,
    Begin,
    Supply,
    Ingest,
    KeepNote,
    Survey,
    Train,
    Freeze,
    Embed,
    Seal,
    ReadBack,
    Sign,
    Retire,
}

/// Serves until it is dropped.
pub struct GoBetween {
    meddler: Meddler,
    signer: watch::Sender<Option<Secret>>,
    feigns_work: watch::Sender<bool>,
    _serving: DropGuard,
}

impl GoBetween {
    /// Restarts the named trainer behind a go-between, which at first meddles with nothing.
    pub async fn stand_before(cluster: &mut LocalCluster, trainer: &str) -> anyhow::Result<Self> {
        let imposter = Imposter::displace(cluster.node(trainer)?).await?;
        let channel = imposter.line_as(cluster, Role::Coordinator)?;
        let meddler = Meddler(Arc::new(Mutex::new(Box::new(|message| vec![message]))));
        let (signer, feigns_work) = (watch::Sender::default(), watch::Sender::default());
        let service = service::Service {
            signer: signer.subscribe(),
            feigns_work: feigns_work.subscribe(),
            trainer: TrainerClient::new(channel).max_decoding_message_size(wire::MAX_MESSAGE_BYTES),
            meddler: meddler.clone(),
        };
        let routes =
            Routes::new(TrainerServer::new(service).max_decoding_message_size(wire::MAX_MESSAGE_BYTES));
        Ok(Self { meddler, signer, feigns_work, _serving: imposter.serve(cluster, routes)? })
    }

    /// From now on, `meddle` gets each message and returns what is sent in its place. So it can
    /// drop, repeat or alter a message, or keep it and return it with a later one.
    pub fn meddle(&self, meddle: impl FnMut(Message) -> Vec<Message> + Send + 'static) {
        *self.meddler.0.lock().unwrap_or_else(PoisonError::into_inner) = Box::new(meddle);
    }

    /// From now on, signs whatever the bank proposes with the member's secret, and does not ask the trainer.
    pub fn sign_anything(&self, secret: Secret) {
        self.signer.send_replace(Some(secret));
    }

    /// From now on, answers every ping by saying that the trainer is busy.
    pub fn feign_work(&self) {
        self.feigns_work.send_replace(true);
    }

    pub fn stop_meddling(&self) {
        self.feigns_work.send_replace(false);
        self.signer.send_replace(None);
        self.meddle(|message| vec![message]);
    }
}

type Meddle = Box<dyn FnMut(Message) -> Vec<Message> + Send>;

#[derive(Clone)]
struct Meddler(Arc<Mutex<Meddle>>);

impl Meddler {
    fn offer(&self, message: Message) -> Vec<Message> {
        self.0.lock().unwrap_or_else(PoisonError::into_inner)(message)
    }

    async fn hold(&self, message: Message) {
        while !self.offer(message.clone()).contains(&message) {
            sleep(POLL).await;
        }
    }
}
