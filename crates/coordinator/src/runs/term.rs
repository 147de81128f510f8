//! One attempt at a run, from the members' files to a signed version. There is no separate path
//! for recovery: every term does all of this, and what the ledger has pinned makes it quick.

use std::{sync::Arc, time::Instant};

use bytes::Bytes;
use charter::{
    Blinded, Candidate, CarriedOver, Contents, Digest, MemberId, MemberSet, Publication, Role, RunId,
    Signature, SignedVersion, UnblindedTowers, Version,
};
use cluster::{
    blocking,
    shards::Cut,
    store::unless_lost,
    tables::watched,
    wire::{self, freeze_request},
};
use commit::{Ingested, Job, Record, Reply, Run, Stage};
use control::{
    clock,
    reports::{self, Report},
};
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, future::try_join_all, stream};
use model::{Applications, Heads, Layout, Lesson, Outcomes, Plan};
use tokio::sync::oneshot;
use tracing::Instrument;

use super::{
    absent_table,
    attempt::Attempt,
    label_checks,
    labels::{self, Pinned},
    last_served,
    opening::{self, Reading},
    origins, steps,
    trainers::{TrainerQueues, Trainers},
};
use crate::{error::RunError, hub::probes, leader::Leader, timers};

/// So many of a kept version's shards are read back at once. Each is a megabyte at most, and is dropped at once.
const SHARDS_CHECKED_AT_ONCE: usize = 64;

/// How a term ends, if nothing gets in its way.
pub enum Ending {
    Announced,
    /// The candidate has passed the gates, and waits for approval.
    Held,
    Rejected(String),
    Exported(Digest),
}

pub async fn work(
    leader: &Arc<Leader>,
    queues: &mut TrainerQueues,
    excused: Option<MemberId>,
) -> Result<Ending, RunError> {
    let record = leader.record();
    let run = record.active_run().expect("a term lies within its run");
    if run.charter != leader.hub.charter().digest() {
        return Err(RunError::CharterChanged(run.id));
    }
    let (store, charter) = (leader.hub.store(), leader.hub.charter());
    let filed =
        leader.with_store(|| control::charters::before(store, charter, record.serving.active.as_ref())).await;
    record.serving.permits(run.job, charter, &filed)?;
    leader.progress.set_resuming(run.stage() > Stage::Ingest && !run.is_approved());
    let began = Instant::now();
    let mut begun = None;
    let task = match run.job {
        _ if run.is_approved() => Task::Sign,
        Job::Train { epochs } => {
            crate::sequencer::replaced_key::until_erasures_are_back(leader).await;
            Task::Train(pin_labels(leader, queues, run, None).await?, epochs)
        }
        Job::Refit | Job::Refresh => {
            let served = served(leader, &record).await?;
            Task::Refresh(pin_labels(leader, queues, run, Some(&served.contents)).await?, served.into())
        }
        Job::ExportLabels => Task::Export(labels::export(leader, run).await?),
        // A rollback is the operator's way out of trouble, so it meets no gate and needs no approval.
        Job::Rollback { to } => {
            let (candidate, report) = (earlier(&record, to)?, record.report_on(to).map(|it| it.stored));
            super::id_forms::require_erased_in(&leader.hub, &record, &candidate.manifest.contents).await?;
            let (made_under, bank) =
                (candidate.manifest.contents.charter, leader.hub.charter().label_holder.clone());
            let warning = match made_under == run.charter {
                true => String::new(),
                false => format!(
                    "version {to} was made under the earlier charter {made_under:.32}, whose cut-off and policy \
                     apply again until the next `tribunal refresh` or `tribunal train`"
                ),
            };
            let nominate = move |record: &mut Record| {
                record.run_mut().nominate(candidate, report);
                record.run_mut().warn(&bank, &warning);
                record.term = record.term.next();
            };
            begun = Some(leader.update(nominate).await.term);
            Task::Sign
        }
    };
    let members = match task {
        Task::Export(_) if record.serving.active.is_none() => witnesses(leader).await?,
        _ => excused.into_iter().fold(charter.everyone(), MemberSet::without),
    };
    if let (Task::Export(file), true) = (&task, members.is_empty()) {
        opening::recall(leader, Vec::new()).await;
        return Ok(Ending::Exported(*file));
    }
    let head_start = began.elapsed();
    let term = match begun {
        Some(term) => term,
        None => leader.update(|record| record.term = record.term.next()).await.term,
    };
    leader.hub.metrics.terms.inc();
    let attempt = Attempt {
        leader,
        trainers: Trainers::new(leader, members),
        run: run.id,
        term,
        layout: Layout::of(leader.hub.charter()),
        columns: <_>::default(),
        sealed: <_>::default(),
    };
    let work = async {
        tracing::info!("beginning a term");
        let is_loadable = async { if let Task::Sign = task { require_bundle(leader).await } else { Ok(()) } };
        let ((), ingested) = tokio::try_join!(is_loadable, attempt.open(queues, task.reading(), head_start))?;
        tokio::select! {
            done = attempt.publish(task, &ingested, excused) => done,
            gone = attempt.trainers.watch() => Err(gone),
        }
    };
    work.instrument(tracing::info_span!("term", term = term.0)).await
}

/// Who keeps a note of labels that are exported before the first version, beside the coordinators.
async fn witnesses(leader: &Leader) -> Result<MemberSet, RunError> {
    let (hub, mut pause) = (&leader.hub, None);
    loop {
        let addresses = hub.directory.addresses(Role::Trainer).await?;
        let (needed, present) =
            (witnesses_needed(&addresses), probes::trainers_answering(hub, addresses).await);
        if present.len() >= needed {
            return Ok(present);
        }
        let absent = hub.charter().everyone().iter().filter(|&it| !present.contains(it)).collect();
        let reason = "members must keep a note of the draw; start a trainer, which needs no table for that";
        leader.progress.keep_holding(&mut pause, absent, reason.into());
        tokio::time::sleep(timers::BEAT).await;
    }
}

/// A member that grades needs labels before it starts a node. So any two of the members that have enlisted a trainer will do,
/// and if none has, the export does without them.
pub fn witnesses_needed(addresses: &[Vec<String>]) -> usize {
    addresses.iter().filter(|addresses| !addresses.is_empty()).count().min(2)
}

/// At full size, reading the bank's file takes a minute and storing the roster two. Meanwhile the members read their own
/// files, and then store the roster too.
async fn pin_labels(
    leader: &Arc<Leader>,
    queues: &mut TrainerQueues,
    run: &Run,
    served: Option<&Contents>,
) -> Result<Pinned, RunError> {
    let (made, roster) = oneshot::channel();
    let prepare = async {
        let data = leader.hub.data.clone();
        let history = blocking(move || matches!(watched::history_in(&data), Ok(Some(_)))).await;
        let summary = leader.hub.announced().await.summary;
        let request = |member: MemberId| wire::PrepareRequest {
            run: run.id.0,
            history,
            preprocessing: served
                .map(|served| wire::Earlier::new(served.run, served.preprocessing[member.index()])),
            floor: summary.floor(leader.hub.charter().name(member)).to_bytes().into(),
        };
        let roster = roster.map(|files| files.map_or_else(|_| Vec::new(), |it| early_pieces(run.id, &it)));
        queues.prepare(leader, request, roster).await;
        std::future::pending().await
    };
    let pinned = tokio::select! {
        pinned = labels::pin(leader, run, |files| _ = made.send(files)) => pinned?,
        never = prepare, if run.inputs.is_none() => never,
    };
    absent_table::note_found(leader).await;
    Ok(pinned)
}

fn early_pieces(run: RunId, files: &[Cut; 2]) -> Vec<wire::EarlyPiece> {
    let piece = |data, ends_shard| wire::EarlyPiece { run: run.0, data, ends_shard };
    let of_shard = |shard| wire::chunks(shard).map(|it| piece(it, false)).chain([piece(Bytes::new(), true)]);
    files.iter().flat_map(Cut::shards).flat_map(of_shard).collect()
}

enum Task {
    Train(Pinned, Option<u32>),
    Refresh(Pinned, Box<Served>),
    /// The run has its candidate already.
    Sign,
    /// This file of noisy labels is handed out once every member has a note of their draw.
    Export(Digest),
}

impl Task {
    fn reading(&self) -> Option<Reading<'_>> {
        match self {
            Self::Train(pinned, epochs) => Some(Reading { pinned, epochs: *epochs, served: None }),
            Self::Refresh(pinned, served) => {
                Some(Reading { pinned, epochs: None, served: Some(&served.contents) })
            }
            Self::Sign | Self::Export(_) => None,
        }
    }
}

struct Served {
    contents: Contents,
    heads: Heads,
    unblinded: Option<UnblindedTowers>,
}

/// Fails if the heads are lost or no longer fit the charter, before any member has read a file for them.
async fn served(leader: &Leader, record: &Record) -> Result<Served, RunError> {
    let (hub, weights_of) = (&leader.hub, record.active_run().and_then(|run| run.weights_of));
    let weights = match weights_of {
        Some(version) => {
            origins::require_usable(hub, record, version).await?;
            origins::borrowed(hub, record).await?.map(|it| it.candidate)
        }
        None => record.weights(),
    };
    let Candidate { manifest, heads } = weights.ok_or(RunError::NoSuchVersion)?;
    let folder = match weights_of {
        Some(_) => control::models::OBJECTS.into(),
        None => origins::folder_of_heads(hub, record, manifest.contents.run).await?,
    };
    let (unblinded, heads) = (heads.towers, hub.store().load(&folder, heads.digest).await);
    let heads =
        Heads::from_bytes(&Layout::of(leader.hub.charter()), &heads.map_err(RunError::irreplaceable)?)?;
    Ok(Served { contents: manifest.contents, heads, unblinded })
}

/// Fails if the store has lost any part of a candidate that was made before this term. No gateway could load it, and its
/// roll-out would wait for them for ever.
async fn require_bundle(leader: &Leader) -> Result<(), RunError> {
    let candidate = leader.record().active_run().and_then(|run| run.candidate.clone());
    let Candidate { manifest, heads } = candidate.expect("a candidate is nominated before it is signed");
    let (store, folder) = (leader.hub.store(), &bundle::folder(manifest.contents.run));
    let lists = manifest.parts(heads.digest).into_iter().map(|part| store.pieces(folder, part));
    let lists = leader.promptly(try_join_all(lists)).await.map_err(RunError::irreplaceable)?;
    let load = |piece| leader.promptly(store.load(folder, piece).map_ok(drop));
    let loads = stream::iter(lists.concat()).map(load).buffer_unordered(SHARDS_CHECKED_AT_ONCE);
    loads.try_collect().await.map_err(RunError::irreplaceable)
}

/// What a kept version was made of.
fn earlier(record: &Record, version: Version) -> Result<Candidate, RunError> {
    let found = record.serving.kept().find(|kept| kept.version == version);
    found.map(Publication::candidate).ok_or(RunError::NoSuchVersion)
}

impl Attempt<'_> {
    async fn publish(
        &self,
        task: Task,
        ingested: &[Ingested],
        excused: Option<MemberId>,
    ) -> Result<Ending, RunError> {
        if !matches!(task, Task::Sign) {
            self.hand_out_draw_note().await?;
        }
        let (candidate, report) = match task {
            Task::Train(pinned, epochs) => {
                tokio::try_join!(self.train(&pinned, ingested, epochs), self.have_rosters_read_back())?.0
            }
            Task::Refresh(pinned, served) => {
                tokio::try_join!(self.refresh(&pinned, ingested, *served), self.have_rosters_read_back())?.0
            }
            Task::Sign => return self.announce(excused).await,
            Task::Export(file) => return Ok(Ending::Exported(file)),
        };
        if self.pinned(|run| run.candidate.as_ref() != Some(&candidate)) {
            let stored = Some(self.leader.with_store(|| reports::save(self.store(), &report)).await);
            // A rejected candidate spends no number, and no member signs it.
            if let Some(reason) = report.rejection() {
                self.leader.update(move |record| record.run_mut().report = stored).await;
                return Ok(Ending::Rejected(reason));
            }
            self.leader.update(move |record| record.run_mut().nominate(candidate, stored)).await;
        }
        if self.charter().gates.as_ref().is_some_and(|gates| gates.approval)
            && !self.pinned(|run| run.is_exempt)
        {
            self.reach(Stage::Approval).await;
            return Ok(Ending::Held);
        }
        self.announce(None).await
    }

    /// Fails if a member's store has damaged the version's roster, which the next term then mends. At full size this is
    /// most of what a member reads back, so it waits until the members are idle.
    async fn have_rosters_read_back(&self) -> Result<(), RunError> {
        self.sealed.notified().await;
        let request = wire::ReadBackRequest { term: self.term.0 };
        self.trainers
            .each_at_length(async |_, mut trainer| Ok(trainer.read_back(request).await?))
            .await
            .map(drop)
    }

    async fn announce(&self, excused: Option<MemberId>) -> Result<Ending, RunError> {
        let (job, candidate) = self.pinned(|run| (run.job, run.candidate.clone()));
        if let Some(Candidate { manifest, .. }) = candidate.filter(|_| !matches!(job, Job::Rollback { .. })) {
            let record = self.leader.record();
            if !record.has_examined_every_loss() {
                return Err(RunError::ExaminedBeforeALoss(self.run));
            }
            super::id_forms::require_none_erased_since(&self.leader.hub, &record, &manifest.contents).await?;
        }
        let mut publication = self.sign().await?;
        if let Some(member) = excused {
            self.carry_over(member, &mut publication).await?;
        }
        let keep_model = async {
            self.leader.with_store(|| control::models::keep(self.store(), &publication)).await;
            if let Some(approval) = self.pinned(|run| run.approval.clone()) {
                self.leader
                    .with_store(|| reports::keep_approval(self.store(), publication.version, &approval))
                    .await;
            }
        };
        tokio::join!(keep_model, self.leader.with_store(|| self.keep_blanks(&publication)));
        self.leader.hub.model_kept.notify_one();
        self.leader.with_store(|| last_served::file_past(self.leader)).await;
        crate::sequencer::until_another_version_is_allowed(self.leader).await;
        let announce = move |record: &mut Record| {
            record.run_mut().reach(Stage::Rollout, clock::unix_ms());
            record.announce(publication);
        };
        self.leader.update(announce).await;
        Ok(Ending::Announced)
    }

    async fn train(
        &self,
        pinned: &Pinned,
        ingested: &[Ingested],
        epochs: Option<u32>,
    ) -> Result<(Candidate, Report), RunError> {
        let plan = Plan::new(self.charter(), pinned.labelled.count(), epochs);
        self.reach(Stage::Training).await;
        let (heads, last) = steps::train(self, pinned, &plan).await?;
        self.reach(Stage::Refit).await;
        let checkpoint = |member: MemberId| wire::Checkpoint::new(last.step, last.towers[member.index()]);
        let noisy = pinned.labels.noisy(&plan.refit_positions());
        let rate = model::rate_behind(&noisy, self.charter().privacy.label_epsilon);
        let mut towers =
            self.freeze(Some(rate), |member| freeze_request::From::Checkpoint(checkpoint(member))).await?;
        let (mut lesson, mut unblinded) = (self.lesson(pinned, &plan).await?, None);
        if Lesson::is_due(&self.layout, &plan) {
            let retrained;
            (retrained, lesson) = self.retrain_bank(lesson, pinned.fitted_loans(), rate).await?;
            towers[self.charter().bank().index()] = retrained.blinded;
            unblinded = Some(retrained.unblinded);
        }
        let heads = self.refit(heads, pinned, &plan, lesson).await;
        self.seal(pinned, ingested, (towers, unblinded), heads.to_bytes().into()).await
    }

    /// Seals new data under the served towers, and under the served heads unless the job is to refit them.
    async fn refresh(
        &self,
        pinned: &Pinned,
        ingested: &[Ingested],
        Served { contents: served, mut heads, unblinded }: Served,
    ) -> Result<(Candidate, Report), RunError> {
        let earlier = |member: MemberId| wire::Earlier::new(served.run, served.towers[member.index()]);
        let towers = self.freeze(None, |member| freeze_request::From::Towers(earlier(member))).await?;
        // The alerts allow for towers that have changed, so no member may claim that of its own accord.
        let has_others = |member: &MemberId| towers[member.index()] != served.towers[member.index()];
        if let Some(member) = self.charter().everyone().iter().find(has_others) {
            return Err(RunError::of(member, RunError::OtherTowers));
        }
        if self.pinned(|run| run.job) == Job::Refit {
            self.reach(Stage::Refit).await;
            let plan = Plan::new(self.charter(), pinned.labelled.count(), None);
            heads = self.refit(heads, pinned, &plan, self.lesson(pinned, &plan).await?).await;
        }
        self.seal(pinned, ingested, (towers, unblinded), heads.to_bytes().into()).await
    }

    async fn freeze(
        &self,
        default_rate: Option<f64>,
        from: impl Fn(MemberId) -> freeze_request::From,
    ) -> Result<Vec<Digest>, RunError> {
        let freeze = self.trainers.each(async |member, mut trainer| {
            let (from, default_rate) = (Some(from(member)), default_rate.unwrap_or_default());
            let reply = trainer.freeze(wire::FreezeRequest { term: self.term.0, from, default_rate }).await?;
            let towers = wire::digest(&reply.get_ref().towers)?;
            self.pin(member, Reply::Towers, towers).await.map(|()| towers)
        });
        freeze.await
    }

    /// The refit's rows: every member's pinned embeddings, and the true labels.
    async fn lesson(&self, pinned: &Pinned, plan: &Plan) -> Result<Lesson, RunError> {
        let defaulted = pinned.refit_rows(plan).1;
        Ok(Lesson {
            embeddings: self
                .embeddings(Reply::RefitEmbeddings, pinned.fitted_loans(), defaulted.len())
                .await?,
            defaulted,
        })
    }

    /// The towers are frozen and nothing goes back to the members, so this may use the true labels.
    async fn refit(&self, heads: Heads, pinned: &Pinned, plan: &Plan, lesson: Lesson) -> Heads {
        let Lesson { embeddings, defaulted: labels } = lesson;
        let (rows, fields) = (pinned.refit_rows(plan).0, self.charter().application.clone());
        let (customers, values) = (pinned.training().0.stable_keys(&rows), pinned.loan_terms.pick(&rows));
        let seed = self.charter().seed;
        let (heads, suspects) = blocking(move || {
            let embeddings: Vec<_> = embeddings.iter().map(Vec::as_slice).collect();
            let suspects: Vec<_> =
                embeddings.iter().map(|sent| label_checks::gives_labels_away(sent, &labels)).collect();
            let applications = Applications { fields: &fields, values: &values };
            let outcomes =
                Outcomes { customers: &customers, embeddings: &embeddings, applications, defaulted: &labels };
            (heads.refit(outcomes, seed), suspects)
        })
        .await;
        for (member, _) in self.charter().everyone().iter().zip(suspects).filter(|&(_, is)| is) {
            let warning =
                "its data alone all but predicts the label, so one of its columns probably copies it";
            self.warn(member, warning).await;
        }
        heads
    }

    async fn seal(
        &self,
        pinned: &Pinned,
        ingested: &[Ingested],
        (towers, unblinded): (Vec<Digest>, Option<UnblindedTowers>),
        heads: Bytes,
    ) -> Result<(Candidate, Report), RunError> {
        self.reach(Stage::Sealing).await;
        let (store, folder) = (self.store(), bundle::folder(self.run));
        let blinded = Blinded {
            digest: store.save(&folder, heads.clone()).await?,
            nonce: self.pinned(|run| run.nonce),
            towers: unblinded,
        };
        let contents = Contents {
            run: self.run,
            charter: store.save(&folder, self.charter().to_toml().into()).await?,
            members: self.charter().member_names(),
            roster: pinned.inputs.roster,
            salt: pinned.roster.salt(),
            heads_commitment: blinded.commitment(),
            towers,
            preprocessing: ingested.iter().map(|member| member.preprocessing).collect(),
            tables: ingested.iter().map(|member| member.table).collect(),
            positions: ingested.iter().map(|member| member.position).collect(),
            lives: Some(pinned.lives.digest()),
        };
        if contents.lives_file().is_some() {
            store.save(&folder, pinned.lives.to_bytes().into()).await?;
        }
        let heads = Heads::from_bytes(&self.layout, &heads)?;
        let assessment = self.assessment(pinned).await?;
        // At full size each of these is gigabytes, which can be read back while the members seal.
        let restore = async |file: &Cut| match unless_lost(store.verify(&folder, file.digest).await)? {
            Some(()) => Ok(()),
            None => file.save(store, &folder).await.map(drop),
        };
        let (rows, customers) = assessment.everyone();
        let ((manifest, sampled, preview), later, _) = tokio::try_join!(
            self.examine(&contents, pinned, (&heads, blinded.digest), rows),
            async { Ok(self.later_rows(&contents, customers).await) },
            try_join_all(pinned.for_bundle.each_ref().map(restore)).err_into(),
        )?;
        let candidate = Candidate { manifest, heads: blinded };
        let report = self.assess((&candidate, heads), assessment, (sampled, preview), later).await?;
        if let Some(warning) = report.warning() {
            self.warn(self.charter().bank(), warning).await;
        }
        Ok((candidate, report))
    }

    async fn sign(&self) -> Result<Publication, RunError> {
        let version = match self.pinned(|run| run.version) {
            Some(version) => version,
            None => {
                let floor = self.leader.hub.highest_floor.get();
                let number = move |record: &mut Record| {
                    record.skip_past(floor);
                    record.number();
                };
                self.leader.update(number).await.numbered
            }
        };
        let Candidate { manifest, heads } =
            self.pinned(|run| run.candidate.clone()).expect("a candidate is nominated before it is signed");
        let request = wire::SignRequest {
            log: 0,
            term: self.term.0,
            version: version.0,
            manifest_json: wire::json(&manifest),
            chain_json: wire::json(&self.leader.record().chain),
        };
        let sign = self.trainers.each(async |member, mut trainer| {
            let log = self.leader.record().serving.logs.get(self.charter().name(member)).map_or(0, |it| it.0);
            let request = wire::SignRequest { log, ..request.clone() };
            let signature = trainer.sign(request).await?.into_inner().signature[..].try_into().map(Signature);
            let key = &self.charter().members[member.index()].public_key;
            let valid = signature.ok().filter(|signature| manifest.is_signed(version, key, signature));
            valid.ok_or(RunError::BadSignature(version))
        });
        Ok(Publication { version, signatures: sign.await?, manifest, heads, carried_over: None })
    }

    /// Fills in the signature that a member gave to the version that a rollback returns to.
    async fn carry_over(&self, member: MemberId, publication: &mut Publication) -> Result<(), RunError> {
        let record = self.leader.record();
        let earlier = record.serving.kept().filter(|kept| kept.manifest == publication.manifest).last();
        let signed = earlier.and_then(|earlier| earlier.signed_versions().nth(member.index()));
        let SignedVersion { version, signature, .. } = signed.ok_or(RunError::NoSuchVersion)?;
        publication.signatures.insert(member.index(), signature);
        publication.carried_over = Some(CarriedOver { member, version });
        let warning =
            format!("it has not signed this rollback, so its signature on version {version} stands in");
        self.warn(member, warning).await;
        Ok(())
    }
}
