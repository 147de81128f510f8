//! Does one member's share of each run, as the coordinator asks. It remembers nothing between
//! terms but what is in the member's store, so any of a member's trainers can take over.

pub(crate) mod allowance;
mod binning;
mod check;
mod copies;
mod early_roster;
pub(crate) mod embedding;
mod grading;
mod ingest;
mod joining;
mod lesson;
mod merging;
mod new_ids;
mod reading;
mod seal;
pub(crate) mod seal_tasks;
mod session;
mod shares;
mod shelf;
mod sighting;
mod steps;
mod table;

use std::{
    path::PathBuf,
    sync::{
        Arc,
        atomic::{AtomicBool, Ordering::Relaxed},
    },
    time::{Duration, SystemTime},
};

use charter::{Digest, Role, Row, RunId, Secret, Term, Version};
use cluster::{
    LastRun, Node,
    cache::Cache,
    config::{self, Consent, TrainerConfig},
    delays::DiskProbe,
    folders::Retirement,
    identity::Peer,
    net, on_own_thread,
    store::{Store, StoreConfig},
    wire::{self, reasons_server::ReasonsServer, trainer_server},
    work::{Crew, Kinds, Workshop},
};
use commit::presence::Stays;
use futures::{StreamExt, TryFutureExt, stream, stream::BoxStream};
use parking_lot::Mutex;
use prometheus_client::metrics::gauge::Gauge;
use tokio::{
    net::TcpListener,
    sync::{Notify, OwnedSemaphorePermit, Semaphore, watch},
};
use tonic::{
    Request, Response, Status, Streaming,
    service::{Routes, interceptor::InterceptedService},
};

use self::{
    allowance::TRAININGS,
    early_roster::EarlyRoster,
    ingest::Storing,
    new_ids::NewIds,
    reading::{Reader, Wanted},
    session::Session,
    shares::Losses,
    shelf::Placed,
};
use crate::{
    archive::{Archive, Kept},
    audit::{self, Act, PARTS},
    consent_note::ConsentNote,
    draw_notes,
    enlist::Enlistment,
    error::TrainerError,
    holdings::Holdings,
    notes::Notes,
    reasons::{RELEASES, Releaser},
    signed,
    witness::Witness,
};

/// How many large replies may be in memory: the current term's, and one that a paused coordinator has left unread.
const MAX_LONG_REPLIES: usize = 2;

/// The folder of a trainer's disk that has its copies of the member's notes.
pub(crate) const OWN_NOTES: &str = "consent";

pub(crate) fn ingest_tasks(kinds: Kinds) -> Kinds {
    let kinds =
        kinds.with::<binning::Bin>().with::<Placed<binning::FindRepeats>>().with::<Placed<binning::Sift>>();
    kinds
        .with::<table::Ask>()
        .with::<Placed<merging::StoreStrangers>>()
        .with::<Placed<merging::StoreShards>>()
}

pub async fn run(node: Arc<Node>, config: TrainerConfig, listener: TcpListener) -> anyhow::Result<()> {
    let last_run = Arc::new(LastRun::of(&node));
    let enlistment = Enlistment::new(&node, &config.enlist)?;
    anyhow::ensure!(config.store_quota_gb > 0.0, "the trainer's `store_quota_gb` must be above 0");
    anyhow::ensure!(config.max_roster_mb > 0.0, "the trainer's `max_roster_mb` must be above 0");
    let bank = node.identity.accounts().of(node.charter.bank()).clone();
    let quota_bytes = (config.store_quota_gb * 1e9) as u64;
    let store = Store::open(&config.store)?.with_quota(quota_bytes, bank);
    let cache = node.cache_of(store.clone())?;
    let disk = Store::open(&StoreConfig::folder(&node.data_dir.join(OWN_NOTES)))?;
    let releases = Notes::open(&store, &disk, RELEASES);
    let home = Home {
        crew: Crew::new(Workshop::new(node.clone(), cache.clone(), config.data.clone())),
        data: config.data,
        consent: Consent::in_force(config.consent, &node.charter, node.identity.name()),
        secret: config::read_secret(&config.secret)?,
        trainings: Notes::open(&store, &disk, TRAININGS),
        new_ids: NewIds::new(&node, &store, &disk),
        parts: Notes::open(&store, &disk, PARTS),
        releases,
        disk,
        cache,
        quota_bytes,
        max_input_mb: config.max_roster_mb,
        step: node.register("trainer_step", "The step of the weights in memory", Gauge::default()),
        reader: Reader::default(),
        sighting: Arc::default(),
        early_roster: EarlyRoster::default(),
        storing: Storing::default(),
        losses: Losses::default(),
        headway: AtomicBool::default(),
        has_signed: Notify::new(),
        node: node.clone(),
    };
    let releaser = Releaser::new(
        home.raw_columns(),
        config.reason_codes,
        home.cache.store().clone(),
        home.data.clone(),
        home.releases.clone(),
    );
    let enlistment = enlistment.telling(last_run.clone(), home.crew.clone());
    let witness = Witness::new(home.cache.store().clone());
    let (store, member) = (home.cache.store().clone(), node.identity.name().to_owned());
    let (archive, (kept, told)) =
        (Archive { store, member, days: node.charter.explain_days }, watch::channel(None));
    let trainer = Trainer {
        disk: DiskProbe::start(node.data_dir.clone()),
        kept,
        home: Arc::new(home),
        witness,
        last_run: last_run.clone(),
        session: Mutex::default(),
        long_replies: Semaphore::new(MAX_LONG_REPLIES).into(),
    };
    let home = trainer.home.clone();
    let convert = async {
        // A run tries again.
        if let Some(Err(error)) = node.stopping.run_until_cancelled(home.convert_log()).await {
            tracing::warn!("{error:#}");
        }
        Ok(())
    };
    let service =
        trainer_server::TrainerServer::new(trainer).max_decoding_message_size(wire::MAX_MESSAGE_BYTES);

    let reasons = ReasonsServer::new(releaser).max_decoding_message_size(wire::MAX_MESSAGE_BYTES);
    let (coordinator, operator) = (node.bank(Role::Coordinator), node.bank(Role::Operator));
    // Workers may connect too, but only to offer themselves.
    let only = |caller: Peer| {
        move |request: Request<()>| match Peer::of(&request)? == caller {
            true => Ok(request),
            false => {
                Err(Status::permission_denied(format!("only the bank's {} may make this call", caller.role)))
            }
        }
    };
    let routes = Routes::new(InterceptedService::new(service, only(coordinator)))
        .add_service(InterceptedService::new(reasons, only(operator)))
        .add_service(Holdings::server(&node, home.cache.store()))
        .add_service(home.crew.service());
    let crew = home.crew.clone();
    let admit = move |peer| [coordinator, operator].contains(&peer) || crew.admits(peer);
    let serve = net::serve(listener, &node.identity, admit, routes, node.stopping.clone());
    let consent = ConsentNote::of(&node);
    let enlist = async {
        let stays =
            || consent.signed(&home.secret).map(|it| wire::json(&Stays::of_consent(it))).unwrap_or_default();
        node.stopping.run_until_cancelled(enlistment.keep(stays, |_| node.note_contact())).await;
        enlistment.leave(stays()).await;
        Ok(())
    };
    let tidy = async {
        node.stopping.run_until_cancelled(on_own_thread(keep_tidy(archive, told))).await;
        Ok(())
    };
    let count = async {
        node.stopping.run_until_cancelled(home.keep_copying_notes()).await;
        Ok(())
    };
    tokio::select! {
        ended = async { tokio::try_join!(serve, enlist, tidy, convert, count) } => Ok(ended.map(drop)?),
        never = home.keep_sighting_files() => match never {},
        never = last_run.keep() => match never {},
        never = home.keep_stating_consent(&consent, &config.enlist.advertise, config.consent.is_some()) => match never {},
    }
}

/// Tidying reads two tables, so no call waits for it. Whatever it misses is done after a later run.
async fn keep_tidy(archive: Archive, mut told: watch::Receiver<Option<Kept>>) {
    while told.changed().await.is_ok() {
        let Some(kept) = told.borrow_and_update().clone() else { continue };
        if let Err(error) = archive.tidy(&kept, SystemTime::now()).await {
            tracing::warn!("cannot tidy the tables of past versions yet: {error:#}");
        }
    }
}

/// What belongs to the member, whichever term it is.
struct Home {
    node: Arc<Node>,
    data: PathBuf,
    consent: Consent,
    trainings: Notes,
    new_ids: NewIds,
    /// Of the member's part in each run.
    parts: Notes,
    releases: Notes,
    /// This trainer's copy of the notes.
    disk: Store,
    secret: Secret,
    cache: Cache,
    crew: Crew,
    /// The store's quota, which bounds the copies on this disk too.
    quota_bytes: u64,
    max_input_mb: f64,
    step: Gauge,
    reader: Reader,
    /// Held while the table is [sighted](sighting) outside a run.
    sighting: Arc<tokio::sync::Mutex<()>>,
    early_roster: EarlyRoster,
    storing: Storing,
    losses: Losses,
    /// Set for each shard that is stored, loaded or embedded.
    headway: AtomicBool,
    /// Has the disk take its copies at once.
    has_signed: Notify,
}

impl Home {
    /// The largest input is a roster, and its length sets how much memory a term takes.
    fn admit_input(&self, bytes: usize) -> Result<(), TrainerError> {
        let max_mb = self.max_input_mb;
        if bytes as f64 > max_mb * 1e6 { Err(TrainerError::RosterTooLong { max_mb }) } else { Ok(()) }
    }

    /// The bank can free the store through another trainer, which leaves the copies here. Whatever it has this one
    /// copy begins with an input, so that is where they are bounded.
    async fn cache_with_room(&self) -> &Cache {
        self.cache.clear_if_over(self.quota_bytes).await;
        &self.cache
    }

    fn note_headway(&self) {
        self.headway.store(true, Relaxed);
    }

    /// Whether it is reading a file, or has made headway since it was last asked. Waiting for a store is neither.
    fn is_busy(&self) -> bool {
        self.headway.swap(false, Relaxed) || self.reader.is_reading()
    }
}

impl Session {
    /// Call this before the bank hears of the act.
    async fn note(&self, act: Act) -> Result<(), TrainerError> {
        Ok(audit::note(&self.home.parts, self.run, act).await?)
    }
}

struct Trainer {
    home: Arc<Home>,
    witness: Witness,
    disk: DiskProbe,
    last_run: Arc<LastRun>,
    kept: watch::Sender<Option<Kept>>,
    session: Mutex<Option<Arc<Session>>>,
    long_replies: Arc<Semaphore>,
}

type Reply<T> = Result<Response<T>, Status>;
type Replies<T> = BoxStream<'static, Result<T, Status>>;

impl Trainer {
    fn session(&self, term: u64) -> Result<Arc<Session>, Status> {
        let session = self.session.lock().clone().filter(|session| session.term == Term(term));
        session.ok_or_else(|| Status::aborted(format!("term {term} is not open here")))
    }

    /// The wait ends with the term. Otherwise each call that waited could keep another term's tables in memory.
    async fn room_for_a_long_reply(&self, session: &Session) -> Result<OwnedSemaphorePermit, TrainerError> {
        let room = session.ended.run_until_cancelled(self.long_replies.clone().acquire_owned()).await;
        Ok(room.ok_or(TrainerError::Superseded)?.expect("the semaphore is never closed"))
    }

    fn open(&self, run: RunId, term: Term) -> Result<Arc<Session>, Status> {
        let mut current = self.session.lock();
        if let Some(later) = current.as_ref().filter(|current| current.term > term) {
            return Err(Status::aborted(format!("term {} has already begun", later.term)));
        }
        tracing::info!(run = run.0, term = term.0, "beginning a term");
        self.last_run.raise_to(run);
        self.home.early_roster.end();
        let session = Arc::new(Session::new(self.home.clone(), run, term));
        if let Some(earlier) = current.replace(session.clone()) {
            earlier.ended.cancel();
        }
        Ok(session)
    }
}

/// Streams a reply that lies in memory, and keeps its room until the coordinator has read it or hung up.
fn long_reply<T>(
    pieces: impl Iterator<Item = Result<T, Status>> + Send + 'static,
    room: OwnedSemaphorePermit,
) -> Response<Replies<T>> {
    Response::new(stream::iter(pieces).inspect(move |_| _ = &room).boxed())
}

#[tonic::async_trait]
impl trainer_server::Trainer for Trainer {
    type TrainStream = Replies<wire::FromTrainer>;
    type EmbedStream = Replies<wire::Chunk>;
    type SealStream = Replies<wire::SealReply>;

    async fn ping(&self, request: Request<wire::PingRequest>) -> Reply<wire::PingReply> {
        self.witness.note(wire::document(&request.get_ref().chain_json)?);
        Ok(Response::new(wire::PingReply {
            busy: self.home.is_busy(),
            last_run: self.last_run.get().0,
            disk_ms: self.disk.wait().as_millis() as u64,
        }))
    }

    async fn prepare(&self, request: Request<wire::PrepareRequest>) -> Reply<wire::Empty> {
        let wire::PrepareRequest { run, history, preprocessing, floor } = request.into_inner();
        self.home.note_floor(&wire::cursor_set(&floor)?);
        let preprocessing = preprocessing.as_ref().map(wire::Earlier::parse).transpose()?;
        self.home.read_ahead(Wanted { run: RunId(run), history, preprocessing });
        Ok(Response::new(wire::Empty {}))
    }

    async fn supply_early(&self, request: Request<Streaming<wire::EarlyPiece>>) -> Reply<wire::Empty> {
        self.home.clone().keep_early_roster(request.into_inner()).await?;
        Ok(Response::new(wire::Empty {}))
    }

    async fn begin(&self, request: Request<wire::BeginRequest>) -> Reply<wire::BeginReply> {
        let request = request.into_inner();
        let (banks, own) = (wire::digest(&request.charter)?, &self.home.node.charter);
        // After an amendment members restart before coordinators. A halt here would count as this member's veto.
        if own.amends.contains(&banks) {
            return Err(Status::unavailable(
                "it has an amended charter, on which the coordinators must restart too",
            ));
        }
        if banks != own.digest() {
            let advice =
                "its charter differs from the bank's; give every node the same charter and restart them";
            return Err(Status::failed_precondition(advice));
        }
        self.witness.vouch(&wire::document(&request.chain_json)?).await?;
        let session = self.open(RunId(request.run), Term(request.term))?;
        let lacking = session.in_turn(session.lacking(request.inputs)).await?;
        let (signed, draw_note) =
            tokio::try_join!(signed::highest(session.store()), draw_notes::newest(session.store()))
                .map_err(TrainerError::from)?;
        Ok(Response::new(wire::BeginReply { lacking, signed: signed.0, draw_note }))
    }

    async fn supply(&self, request: Request<Streaming<wire::SupplyRequest>>) -> Reply<wire::Empty> {
        let mut pieces = request.into_inner();
        let first = pieces.message().await?.ok_or_else(|| Status::invalid_argument("the input is empty"))?;
        let session = self.session(first.term)?;
        session.in_turn(session.keep_inputs(first.data, pieces)).await?;
        Ok(Response::new(wire::Empty {}))
    }

    async fn ingest(&self, request: Request<wire::IngestRequest>) -> Reply<wire::IngestReply> {
        let request = request.into_inner();
        let order = ingest::Order {
            roster: wire::digest(&request.roster)?,
            history: (!request.history.is_empty()).then(|| wire::digest(&request.history)).transpose()?,
            months: (!request.months.is_empty()).then(|| wire::digest(&request.months)).transpose()?,
            lives: (!request.lives.is_empty()).then(|| wire::digest(&request.lives)).transpose()?,
            tags: (!request.tags.is_empty()).then(|| wire::digest(&request.tags)).transpose()?,
            labelled: wire::digest(&request.labelled)?,
            epochs: request.epochs,
            preprocessing: request.preprocessing.as_ref().map(wire::Earlier::parse).transpose()?,
            pinned: request.pinned.map(TryInto::try_into).transpose()?,
            accept_change: request.accept_change,
            served_run: request.served_run.map(RunId),
            sources: (!request.sources.is_empty()).then(|| wire::digest(&request.sources)).transpose()?,
        };
        let session = self.session(request.term)?;
        self.home.note_floor(&wire::cursor_set(&request.floor)?);
        if order.pinned.is_none() {
            session.in_turn(session.refuse_file_without_consent()).await?;
        }
        let (ingested, mut checked) = session.in_turn(session.ingest(order)).await?;
        checked.warnings.splice(..0, self.home.measure_new_ids());
        // This is the call that may take as long as a table is large. A run that fits its own preprocessing trains.
        if order.preprocessing.is_none() {
            session.in_turn(session.deal_rows()).await?;
        }
        session.note(Act::Read).await?;
        let material = session.material()?;
        if let Some(history) = &material.history {
            let act = if material.months.is_some() { Act::Joined } else { Act::Matched };
            session.note(act(history.records)).await?;
        }
        Ok(Response::new(wire::IngestReply {
            ingested: Some(ingested.into()),
            warning: check::summarise(&checked.warnings),
            has_shrunk: checked.has_shrunk,
            columns: material.preprocessing.columns().map(String::from).collect(),
            records: material.current.records,
            history_records: material.history.as_ref().map(|history| history.records),
        }))
    }

    async fn keep_note(&self, request: Request<wire::KeepNoteRequest>) -> Reply<wire::Empty> {
        let wire::KeepNoteRequest { term, note } = request.into_inner();
        let (session, note) = (self.session(term)?, note.unwrap_or_default());
        if note.tagged.len() > draw_notes::MAX_BYTES {
            return Err(TrainerError::InputTooLarge { max_bytes: draw_notes::MAX_BYTES }.into());
        }
        session.in_turn(draw_notes::keep(session.store(), note).err_into()).await?;
        Ok(Response::new(wire::Empty {}))
    }

    async fn survey(&self, request: Request<wire::SurveyRequest>) -> Reply<wire::SurveyReply> {
        let session = self.session(request.get_ref().term)?;
        let asked =
            request.get_ref().checkpoints.iter().map(wire::Checkpoint::parse).collect::<Result<_, _>>()?;
        let held = session.in_turn(session.checkpoints().held(asked).err_into()).await?;
        let (steps, table) =
            (held.into_iter().map(|step| step.0).collect(), session.salted_training_table()?);
        Ok(Response::new(wire::SurveyReply { steps, table: wire::bytes(table) }))
    }

    async fn train(&self, request: Request<Streaming<wire::ToTrainer>>) -> Reply<Self::TrainStream> {
        let mut inbox = request.into_inner();
        let Some(wire::ToTrainer {
            term,
            step,
            body: Some(wire::to_trainer::Body::Resume(digest)),
            shared_inputs,
            ..
        }) = inbox.message().await?
        else {
            return Err(Status::invalid_argument("training must open by saying where to resume"));
        };
        let from = (step > 0).then(|| wire::Checkpoint { step, digest }.parse()).transpose()?;
        let session = self.session(term)?;
        session.shared_inputs.get_or_init(|| Digest::of(&shared_inputs));
        let replies = steps::train(session.clone(), from, inbox).await?;
        session.note(Act::Trained).await?;
        Ok(Response::new(replies))
    }

    async fn freeze(&self, request: Request<wire::FreezeRequest>) -> Reply<wire::FreezeReply> {
        let session = self.session(request.get_ref().term)?;
        let towers = match &request.get_ref().from {
            Some(wire::freeze_request::From::Checkpoint(last)) => {
                session.in_turn(session.freeze_trained(last.parse()?, request.get_ref().default_rate)).await?
            }
            Some(wire::freeze_request::From::Towers(earlier)) => {
                let towers = session.earlier_towers(earlier.parse()?).await?;
                session.in_turn(session.freeze(towers)).await?
            }
            Some(wire::freeze_request::From::Lesson(lesson)) => {
                let retrain = session.retrain(lesson, request.get_ref().default_rate);
                return Ok(Response::new(session.in_turn(retrain).await?));
            }
            None => return Err(Status::invalid_argument("name the weights to freeze")),
        };
        Ok(Response::new(wire::FreezeReply { towers: wire::bytes(towers), ..Default::default() }))
    }

    async fn embed(&self, request: Request<wire::EmbedRequest>) -> Reply<Self::EmbedStream> {
        let session = self.session(request.get_ref().term)?;
        let room = self.room_for_a_long_reply(&session).await?;
        let rows = request.into_inner().rows.into_iter().map(Row).collect();
        let embeddings = session.in_turn(session.embeddings(rows)).await?;
        Ok(long_reply(wire::chunks(embeddings).map(|data| Ok(wire::Chunk { data })), room))
    }

    async fn seal(&self, request: Request<wire::SealRequest>) -> Reply<Self::SealStream> {
        let contents = wire::document(&request.get_ref().contents_json)?;
        let session = self.session(request.get_ref().term)?;
        let room = self.room_for_a_long_reply(&session).await?;
        let (embeddings, records, salt_key) = session.in_turn(session.seal(&contents)).await?;
        session.note(Act::Sealed).await?;
        let blank = session.blank()?;
        let mut pieces = (wire::chunks(embeddings), wire::chunks(records));
        let replies = std::iter::from_fn(move || match (pieces.0.next(), pieces.1.next()) {
            (None, None) => None,
            (embeddings, records) => Some(Ok(wire::SealReply {
                embeddings: embeddings.unwrap_or_default(),
                salt_key: salt_key.expose().to_vec().into(),
                records: records.unwrap_or_default(),
                blank: blank.clone(),
            })),
        });
        Ok(long_reply(replies, room))
    }

    async fn read_back(&self, request: Request<wire::ReadBackRequest>) -> Reply<wire::Empty> {
        let session = self.session(request.get_ref().term)?;
        match session.in_turn(session.is_roster_intact(session.material()?.roster_digest)).await? {
            true => Ok(Response::new(wire::Empty {})),
            false => Err(TrainerError::TableNotKept.into()),
        }
    }

    async fn sign(&self, request: Request<wire::SignRequest>) -> Reply<wire::SignReply> {
        let wire::SignRequest { term, version, manifest_json, chain_json, log } = request.into_inner();
        let session = self.session(term)?;
        self.witness.vouch(&wire::document(&chain_json)?).await?;
        // A higher number would make the store a former one by the very version that it is about to sign.
        session.store().file_log_identity(Version(log.min(version))).await.map_err(TrainerError::from)?;
        let signature = session.sign(Version(version), &wire::document(&manifest_json)?).await?;
        self.home.has_signed.notify_one();
        Ok(Response::new(wire::SignReply { signature: signature.0.to_vec().into() }))
    }

    async fn sight(&self, request: Request<wire::SightRequest>) -> Reply<wire::Empty> {
        self.home.note_floor(&wire::cursor_set(&request.get_ref().floor)?);
        if let Err(error) = self.home.sight_table().await {
            tracing::info!(%error, "cannot note the bytes of the table that the last run did not read");
        }
        Ok(Response::new(wire::Empty {}))
    }

    async fn retire(&self, request: Request<wire::RetireRequest>) -> Reply<wire::Empty> {
        let request = request.into_inner();
        self.witness.vouch(&wire::document(&request.chain_json)?).await?;
        let kept = request.kept_runs.into_iter().map(RunId).collect();
        let weights_of = request.weights_of_run.map(RunId);
        let retirement = Retirement { through: RunId(request.through_run), kept, weights_of };
        self.home.forget_files_of(retirement.through);
        self.home.storing.abandon(retirement.through);
        self.home.crew.retire(retirement.through);
        if let Some(ended) = self.session.lock().take_if(|session| session.run <= retirement.through) {
            ended.ended.cancel();
        }
        let versions = request.kept_versions.into_iter().map(Version).collect();
        let through = Version(request.through_version);
        let said =
            (request.unix_ms > 0).then(|| SystemTime::UNIX_EPOCH + Duration::from_millis(request.unix_ms));
        // Tidying the archive is dear, and could delete nothing.
        let is_backed_up = self.home.cache.store().is_being_backed_up().await.map_err(TrainerError::from)?;
        if !is_backed_up {
            self.kept.send_replace(Some(Kept { runs: retirement.clone(), through, versions, said }));
        }
        match retirement.apply(&self.home.cache).await.map_err(TrainerError::from)? {
            cluster::folders::Retired::Done if !is_backed_up => Ok(Response::new(wire::Empty {})),
            _ => Err(Status::aborted("a backup holds the member's store")),
        }
    }
}
