use std::collections::HashSet;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use charter::{Charter, Digest, Epsilon, MemberId, Row, RunId, Sharding, Step, Term};
use cluster::{
    blocking,
    folders::{self, Checkpoints},
    shards::{Cut, Source, Stored},
    store::{Store, unless_lost},
    wire,
};
use commit::Ingested;
use data::{Labelled, Months, Preprocessing, Profile, Roster, SHARD_ROWS, Table};
use futures::{StreamExt, TryStreamExt, stream};
use model::{Layout, Plan, Schedule, TowerTraining, Towers};
use tokio::{sync::Mutex, task::JoinSet};
use tokio_util::sync::CancellationToken;
use tonic::{Status, Streaming};
use tracing::{Instrument, Span};

use super::{Home, shares::Shares};
use crate::{
    disclosure::DatedView,
    error::TrainerError,
    precision,
    tables::{PARALLEL_SHARDS, TableRef},
};

/// No more of the bank's inputs is taken in while so much is on its way to the store.
const STORING_BYTES: usize = 64 << 20;

type Frozen = OnceLock<(Digest, Arc<Towers>)>;

/// One term at one member. Its parts are filled in the order that the coordinator calls.
pub struct Session {
    pub home: Arc<Home>,
    pub run: RunId,
    pub term: Term,
    pub layout: Layout,
    pub ended: CancellationToken,
    turn: Mutex<()>,
    /// Held by the one stream that is training.
    pub training: Arc<Mutex<()>>,
    /// That stream takes them.
    pub shares: parking_lot::Mutex<Shares>,
    pub material: OnceLock<Arc<Material>>,
    /// The bank's digest of what this training depends on beside the member's own inputs.
    pub shared_inputs: OnceLock<Digest>,
    /// The inputs that the bank has named. It names them in every term, so they need not outlast this disk.
    named_inputs: OnceLock<HashSet<Digest>>,
    rosters: Mutex<Vec<(Digest, Roster)>>,
    months: Mutex<Option<Cut>>,
    frozen: Frozen,
    /// At the bank, the towers from a lesson on true labels, which take the place of those.
    retrained: Frozen,
}

/// The member's data as the run has pinned it.
pub struct Material {
    pub roster_digest: Digest,
    /// See [`charter::Contents::lives_file`].
    pub lives: Option<Digest>,
    /// Rows of [`Self::training`].
    pub labelled: Labelled,
    pub epochs: Option<u32>,
    pub ingested: Ingested,
    pub preprocessing: Preprocessing,
    /// Today's rows, which are the ones that get sealed.
    pub current: Rows,
    pub history: Option<Rows>,
    /// If the history is dated, the month of each of its rows.
    pub months: Option<Months>,
}

/// One of the member's files, in the order of one of the bank's rosters.
pub struct Rows {
    pub roster: Roster,
    /// The trainer holds it only if it had no workers when the term began.
    pub table: Option<Arc<Table>>,
    /// Where a task finds it.
    pub stored: TableRef,
    /// How many rows have a record.
    pub records: u64,
    pub profile: Profile,
}

impl Material {
    /// What training, the refit and the report read.
    pub fn training(&self) -> &Rows {
        self.history.as_ref().unwrap_or(&self.current)
    }

    pub fn plan(&self, charter: &Charter) -> Result<Plan, TrainerError> {
        match self.labelled.count() {
            0 => Err(TrainerError::NoLabels),
            rows => Ok(Plan::new(charter, rows, self.epochs)),
        }
    }
}

impl Session {
    pub fn new(home: Arc<Home>, run: RunId, term: Term) -> Self {
        let layout = Layout::of(&home.node.charter);
        let (ended, turn, training, shares, material, rosters, frozen, retrained) = Default::default();
        Self {
            home,
            run,
            term,
            layout,
            shared_inputs: OnceLock::new(),
            named_inputs: OnceLock::new(),
            ended,
            turn,
            training,
            shares,
            material,
            rosters,
            months: Mutex::default(),
            frozen,
            retrained,
        }
    }

    /// Does `work` once the term's earlier calls are done, and abandons it if a later term begins. An
    /// honest coordinator makes one call at a time, so this only keeps another from multiplying the cost.
    pub async fn in_turn<T>(
        &self,
        work: impl Future<Output = Result<T, TrainerError>>,
    ) -> Result<T, TrainerError> {
        let done = self.ended.run_until_cancelled(async {
            let _turn = self.turn.lock().await;
            work.await
        });
        done.instrument(self.span()).await.unwrap_or(Err(TrainerError::Superseded))
    }

    pub fn span(&self) -> Span {
        tracing::info_span!("term", run = self.run.0, term = self.term.0)
    }

    pub fn charter(&self) -> &Charter {
        &self.home.node.charter
    }

    pub fn member(&self) -> MemberId {
        self.home.node.identity.peer().member
    }

    pub fn store(&self) -> &Store {
        self.home.cache.store()
    }

    pub fn checkpoints(&self) -> Checkpoints {
        Checkpoints::towers(self.store(), self.run)
    }

    pub fn material(&self) -> Result<Arc<Material>, TrainerError> {
        self.material.get().cloned().ok_or(TrainerError::NotIngested)
    }

    pub fn frozen(&self) -> Result<(Digest, Arc<Towers>), TrainerError> {
        self.retrained.get().or(self.frozen.get()).cloned().ok_or(TrainerError::NotFrozen)
    }

    /// One of the bank's inputs, which is joined from the shards that it has supplied.
    pub async fn input(&self, digest: Digest) -> Result<Cut, TrainerError> {
        let (cache, folder) = (self.home.cache_with_room().await, folders::scratch(self.run, "inputs"));
        if let Stored::Sharded(index) = cache.stored(&folder, digest).await? {
            if index.shards.len() > Sharding::of(u32::MAX as usize).count() {
                return Err(Status::invalid_argument("an input has too many shards").into());
            }
            self.home.admit_input(index.bytes().saturating_add(index.header.len()))?;
        }
        Ok(cache.cut(&folder, digest).await?)
    }

    /// The term holds its two rosters, so that each is joined once.
    pub async fn roster(&self, digest: Digest) -> Result<Roster, TrainerError> {
        let mut rosters = self.rosters.lock().await;
        if let Some((_, roster)) = rosters.iter().find(|(held, _)| *held == digest) {
            return Ok(roster.clone());
        }
        rosters.truncate(1);
        let file = self.input(digest).await?.file;
        let roster = blocking(|| Roster::from_bytes(file)).await?;
        rosters.insert(0, (digest, roster.clone()));
        Ok(roster)
    }

    /// The input that has the loans' months. The term holds it, since joining its shards may use them up.
    pub async fn months(&self, digest: Digest) -> Result<Cut, TrainerError> {
        let mut held = self.months.lock().await;
        match held.clone().filter(|it| it.digest == digest) {
            Some(months) => Ok(months),
            None => Ok(held.insert(self.input(digest).await?).clone()),
        }
    }

    /// Those of the bank's inputs, or of their shards, that it has yet to supply.
    pub async fn lacking(&self, inputs: Vec<Bytes>) -> Result<Vec<Bytes>, TrainerError> {
        let (cache, folder) = (self.home.cache_with_room().await, folders::scratch(self.run, "inputs"));
        let digests: Vec<_> = inputs.iter().map(|it| wire::digest(it)).collect::<Result<_, _>>()?;
        self.named_inputs.get_or_init(|| digests.iter().copied().collect());
        let (folder, kept) = (&folder, &folders::sealed(self.run, "roster"));
        let is_held = |digest| async move {
            if unless_lost(cache.part(folder, digest).await)?.is_some() {
                return Ok(true);
            }
            let Some(shard) = unless_lost(self.store().load(kept, digest).await)? else { return Ok(false) };
            cache.hold(folder, shard).await.map(|()| true)
        };
        let held: Vec<_> =
            stream::iter(digests).map(is_held).buffered(2 * PARALLEL_SHARDS).boxed().try_collect().await?;
        Ok(inputs.into_iter().zip(held).filter_map(|(input, is_held)| (!is_held).then_some(input)).collect())
    }

    /// Keeps the inputs that the bank supplies, several at once.
    pub async fn keep_inputs(
        self: &Arc<Self>,
        first: Bytes,
        mut pieces: Streaming<wire::SupplyRequest>,
    ) -> Result<(), TrainerError> {
        let (mut storing, mut storing_bytes) = (JoinSet::new(), 0);
        let mut input = Vec::from(first);
        loop {
            let piece = pieces.message().await?;
            if piece.as_ref().is_none_or(|piece| piece.begins_input) {
                self.home.admit_input(input.len())?;
                storing_bytes += input.len();
                storing.spawn(self.clone().keep_input(std::mem::take(&mut input).into()));
            }
            while (piece.is_none() || storing.len() >= PARALLEL_SHARDS || storing_bytes > STORING_BYTES)
                && let Some(stored) = storing.join_next().await
            {
                storing_bytes -= stored??;
            }
            let Some(piece) = piece else { return Ok(()) };
            self.home.admit_input(input.len() + piece.data.len())?;
            input.extend_from_slice(&piece.data);
        }
    }

    /// Returns its length.
    async fn keep_input(self: Arc<Self>, input: Bytes) -> Result<usize, TrainerError> {
        let (cache, folder) = (self.home.cache_with_room().await, folders::scratch(self.run, "inputs"));
        let (digest, input) = blocking(|| (Digest::of(&input), input)).await;
        match self.named_inputs.get().is_some_and(|named| named.contains(&digest)) {
            true => cache.hold(&folder, input.clone()).await?,
            false => cache.save(&folder, input.clone()).await.map(drop)?,
        }
        Ok(input.len())
    }

    /// The towers and their optimiser, from a checkpoint or else from the member's secret.
    pub async fn learner(&self, from: Option<(Step, Digest)>) -> Result<TowerTraining, TrainerError> {
        let material = self.material()?;
        let (plan, inputs) = (material.plan(self.charter())?, material.preprocessing.inputs());
        let mut learner = TowerTraining::new(&self.layout, self.member(), inputs, &plan, &self.home.secret);
        if let Some((step, digest)) = from {
            learner.restore(&self.checkpoints().load(step, digest).await?)?;
        }
        Ok(learner)
    }

    /// What training reads, as far as its first so many rows, for work that no worker does.
    pub async fn training_table(&self, rows: usize) -> Result<Arc<Table>, TrainerError> {
        let material = self.material()?;
        if let Some(table) = &material.training().table {
            return Ok(table.clone());
        }
        let stored = material.training().stored.part(0..rows.div_ceil(SHARD_ROWS));
        Ok(stored.load(self.home.crew.shop(), || self.home.note_headway()).await?.into())
    }

    pub async fn schedule(&self) -> Result<Schedule, TrainerError> {
        let (material, seed) = (self.material()?, self.charter().seed);
        let plan = material.plan(self.charter())?;
        Ok(blocking(move || {
            Schedule::new(&plan, seed, material.labelled.stable_keys(&material.training().roster))
        })
        .await)
    }

    pub async fn earlier_towers(&self, earlier: (RunId, Digest)) -> Result<Towers, TrainerError> {
        let bytes = crate::weights::earlier(self.store(), "towers", earlier).await;
        Ok(Towers::from_bytes(&self.layout, self.member(), &bytes.map_err(TrainerError::irreplaceable)?)?)
    }

    /// Fixes the towers that the refit's embeddings and the seal come from.
    pub async fn freeze(&self, towers: Towers) -> Result<Digest, TrainerError> {
        self.freeze_in(&self.frozen, towers).await
    }

    pub async fn refreeze(&self, towers: Towers) -> Result<Digest, TrainerError> {
        self.freeze_in(&self.retrained, towers).await
    }

    async fn freeze_in(&self, place: &Frozen, towers: Towers) -> Result<Digest, TrainerError> {
        if towers.inputs() != self.material()?.preprocessing.inputs() {
            return Err(TrainerError::OtherPreprocessing);
        }
        let digest =
            self.store().save(&folders::sealed(self.run, "towers"), towers.to_bytes().into()).await?;
        Ok(place.get_or_init(|| (digest, Arc::new(towers))).0)
    }

    /// Freezes the towers that this run has trained, and notes what they have learned from.
    pub async fn freeze_trained(
        &self,
        last: (Step, Digest),
        default_rate: f64,
    ) -> Result<Digest, TrainerError> {
        let (towers, material) = (self.learner(Some(last)).await?.towers(), self.material()?);
        let towers = towers.with_blank(|inputs| material.preprocessing.decode_blank(inputs));
        if let Some(allowance) = self.allowance()? {
            allowance.end(Digest::of(&towers.to_bytes())).await?;
        }
        let towers = self.freeze(towers).await?;
        let (labels, epsilon) = (material.labelled.count(), self.charter().privacy.label_epsilon);
        self.note_precision(towers, labels, default_rate, epsilon).await?;
        Ok(towers)
    }

    /// Of the `labels` that some towers were trained on, they have learned only from those whom the member holds.
    pub async fn note_precision(
        &self,
        towers: Digest,
        labels: usize,
        default_rate: f64,
        epsilon: Epsilon,
    ) -> Result<(), TrainerError> {
        let material = self.material()?;
        let sample = material.labelled.rows(&material.plan(self.charter())?.refit_positions());
        let held = labels as f64 / sample.len() as f64 * self.embed(None, sample).await?.records as f64;
        Ok(precision::keep(self.store(), towers, model::standard_error(held, default_rate, epsilon)).await?)
    }

    /// The frozen embedding of a customer of whom this member holds no record.
    pub fn blank(&self) -> Result<Bytes, TrainerError> {
        let (material, (_, towers)) = (self.material()?, self.frozen()?);
        Ok(towers.embed(1, |_, inputs| material.preprocessing.decode_blank(inputs)).into())
    }

    /// The frozen embeddings of these rows of the history, or else of the refit's rows.
    pub async fn embeddings(&self, rows: Vec<Row>) -> Result<Bytes, TrainerError> {
        let (material, towers, rows) = (self.material()?, self.frozen()?, self.rows_meant(rows)?);
        let values = self.embed(Some(towers.clone()), rows.clone()).await?.values.0;
        if let Some(months) = material.months.clone() {
            let (sent, blank) = (values.clone(), self.blank()?);
            let view =
                blocking(move || DatedView::of((&material.training().roster, &months), &rows, &sent, &blank));
            view.await.keep(self.store(), towers.0).await?;
        }
        Ok(values)
    }

    /// The rows of the history that a request names, or the refit's if it names none.
    pub fn rows_meant(&self, mut rows: Vec<Row>) -> Result<Vec<Row>, TrainerError> {
        let material = self.material()?;
        let history_rows = material.history.as_ref().map_or(0, |history| history.roster.len());
        if rows.is_empty() {
            rows = material.labelled.rows(&material.plan(self.charter())?.refit_positions());
        } else if !rows.is_sorted_by(|a, b| a < b) || rows.iter().any(|row| row.0 as usize >= history_rows) {
            return Err(Status::invalid_argument("the rows must be the history's, in rising order").into());
        }
        Ok(rows)
    }
}
