//! The start of a term: each member's trainer takes its seat, and turns the member's files into a table.
//!
//! A member that could delay another's reading could choose between that one's old and new files, and so change
//! certified predictions. So no member waits for another here, and each one's table is pinned in the ledger as
//! soon as it is stored. Every later term, on any trainer, reads that table and not the files.

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use charter::{Contents, Digest, LogCursor, MemberId, RunId, Version};
use cluster::{shards::Cut, wire};
use commit::{Ingested, Record};
use futures::{StreamExt, stream};

use super::{
    attempt::Attempt,
    draws,
    labels::Pinned,
    member_checks::Table,
    mounted,
    trainers::{Client, TrainerQueues},
};
use crate::{error::RunError, leader::Leader};

/// What the members' tables are made for.
#[derive(Clone, Copy)]
pub struct Reading<'a> {
    pub pinned: &'a Pinned,
    pub epochs: Option<u32>,
    /// The version whose preprocessing is kept.
    pub served: Option<&'a Contents>,
}

/// What a member remembers on the bank's behalf.
#[derive(Clone)]
pub struct Memory {
    signed: Version,
    draw_note: Bytes,
}

impl Attempt<'_> {
    /// Returns each member's table, if the term reads any. The members began to read `head_start` ago.
    pub async fn open(
        &self,
        queues: &mut TrainerQueues,
        reading: Option<Reading<'_>>,
        head_start: Duration,
    ) -> Result<Vec<Ingested>, RunError> {
        let files =
            Vec::from_iter(reading.iter().flat_map(|it| &it.pinned.for_members).flat_map(Cut::pieces));
        let open = async |member, mut trainer| {
            let memory = self.begin(member, &mut trainer, &files).await?;
            if let Some(reading) = reading {
                self.ingest(member, &mut trainer, reading).await?;
            }
            Ok(memory)
        };
        let memories = self.trainers.seat(queues, reading.map(|_| head_start), open).await?;
        self.leader.progress.set_resuming(false);
        recall(self.leader, memories).await;
        let banks = self.pinned(|run| run.ingested.get(self.charter().bank().index()).copied().flatten());
        if let Some((reading, table)) = reading.zip(banks) {
            self.leader.hub.begin_bank_alone(self.run, reading.pinned, table).await;
        }
        Ok(self.pinned(|run| run.ingested.iter().flatten().copied().collect()))
    }

    async fn begin(
        &self,
        member: MemberId,
        trainer: &mut Client,
        inputs: &[(Digest, Bytes)],
    ) -> Result<Memory, RunError> {
        let term = self.term.0;
        let request = wire::BeginRequest {
            term,
            run: self.run.0,
            charter: wire::bytes(self.charter().digest()),
            chain_json: wire::json(&self.leader.record().chain),
            inputs: inputs.iter().map(|&(digest, _)| wire::bytes(digest)).collect(),
        };
        let wire::BeginReply { lacking, signed, draw_note } = trainer.begin(request).await?.into_inner();
        super::own_logs::require(self.leader, member, Version(signed)).await?;
        mounted::require(self.leader, member, Version(signed)).await?;
        let mut pieces = Vec::new();
        for (_, input) in inputs.iter().filter(|&&(digest, _)| lacking.contains(&wire::bytes(digest))) {
            // A shard may be empty.
            let own = wire::chunks(input.clone()).chain(input.is_empty().then(Bytes::new)).enumerate();
            pieces.extend(own.map(|(at, data)| wire::SupplyRequest { term, data, begins_input: at == 0 }));
        }
        if !pieces.is_empty() {
            let progress = self.leader.progress.clone();
            trainer.supply(stream::iter(pieces).inspect(move |_| progress.note_piece_sent(member))).await?;
        }
        self.leader.progress.end_supply(member);
        Ok(Memory { signed: Version(signed), draw_note })
    }

    async fn ingest(
        &self,
        member: MemberId,
        trainer: &mut Client,
        Reading { pinned, epochs, served }: Reading<'_>,
    ) -> Result<(), RunError> {
        // An earlier try's pin may still be on its way to the ledger.
        self.leader.settled().await;
        let (at, inputs) = (member.index(), &pinned.inputs);
        let known = self.pinned(|run| run.ingested[at]);
        let announced = self.leader.hub.announced().await.summary;
        let request = wire::IngestRequest {
            term: self.term.0,
            roster: wire::bytes(inputs.roster),
            history: inputs.history.map(wire::bytes).unwrap_or_default(),
            months: inputs.loans.as_ref().map(|loans| wire::bytes(loans.months)).unwrap_or_default(),
            labelled: wire::bytes(inputs.labelled),
            epochs,
            preprocessing: served.map(|served| wire::Earlier::new(served.run, served.preprocessing[at])),
            pinned: known.map(Into::into),
            accept_change: self.pinned(|run| run.accepted_changes.contains(member)),
            served_run: self.served_run_of(member).map(|run| run.0),
            floor: announced.floor(self.charter().name(member)).to_bytes().into(),
            tags: wire::bytes(pinned.tags),
            lives: inputs.lives.map(wire::bytes).unwrap_or_default(),
            sources: inputs
                .sources
                .filter(|_| member == self.charter().bank())
                .map(wire::bytes)
                .unwrap_or_default(),
        };
        let wire::IngestReply { ingested, warning, columns, records, history_records, has_shrunk } =
            trainer.ingest(request).await?.into_inner();
        let ingested = Ingested::try_from(ingested.unwrap_or_default())?;
        if ingested.position >= LogCursor::POSITION_LIMIT {
            return Err(
                tonic::Status::invalid_argument("its table is at a position that no log can reach").into()
            );
        }
        let name = self.charter().name(member).to_owned();
        self.declare(&name, &columns).await;
        if let Some(known) = known {
            return if known == ingested { Ok(()) } else { Err(RunError::DataChanged) };
        }
        let history = history_records.zip(pinned.history.as_ref());
        let history = history.map(|(records, (roster, _))| (Table::History, records, roster.len()));
        let loans_found =
            history.filter(|_| pinned.loans.is_some()).map(|(_, found, loans)| (found, loans as u64));
        let mut coverage = Vec::new();
        // A member with no columns takes part without data.
        if !columns.is_empty() {
            for (table, records, roster) in
                [(Table::Current, records, pinned.roster.len())].into_iter().chain(history)
            {
                coverage
                    .extend(self.check_coverage(member, table, (records, roster as u64), has_shrunk).await?);
            }
            if let Some(found) = loans_found {
                coverage.extend(
                    self.check_loans_found(member, found, (records, pinned.roster.len() as u64)).await?,
                );
            }
        }
        let pin = move |record: &mut Record| {
            record.run_mut().ingested[at] = Some(ingested);
            record.run_mut().records.insert(name.clone(), records);
            record.run_mut().loans_found.extend(loans_found.map(|it| (name.clone(), it)));
            record.run_mut().warn(&name, &cluster::quote(warning));
            record.run_mut().warn(&name, &coverage.join("; "));
        };
        self.leader.update(pin).await;
        Ok(())
    }

    /// The run that sealed the served version, unless this member was admitted since.
    pub fn served_run_of(&self, member: MemberId) -> Option<RunId> {
        let record = self.leader.record();
        let served = &record.serving.active.as_ref()?.manifest.contents;
        served.place(self.charter().name(member)).map(|_| served.run)
    }

    /// No member may hear of the noisy labels before this has returned.
    pub async fn hand_out_draw_note(&self) -> Result<(), RunError> {
        let Some(note) = &self.leader.record().draw_note else { return Ok(()) };
        let note = Some(draws::tag_note(&self.leader.hub.secret, note));
        let request = wire::KeepNoteRequest { term: self.term.0, note };
        let keep = self.trainers.each(async |_, mut trainer| Ok(trainer.keep_note(request.clone()).await?));
        keep.await.map(drop)
    }
}

/// Learns from the members and this node's disk which label draws and version numbers are spent, in case the bank has lost its record.
pub async fn recall(leader: &Arc<Leader>, memories: Vec<Memory>) {
    let has_heard_everyone = memories.len() == leader.hub.charter().members.len();
    let (mut signed, notes): (Vec<_>, Vec<_>) =
        memories.into_iter().map(|it| (it.signed, it.draw_note)).unzip();
    // Take the second highest number, since one lying member could otherwise use up every number.
    signed.sort_unstable();
    let (spent, mut notes) = (
        signed.into_iter().nth_back(1).unwrap_or_default(),
        draws::believed_notes(&leader.hub.secret, &notes),
    );
    notes.extend(leader.hub.spent.get().note);
    let served = leader.hub.highest_floor.get();
    let recall = move |record: &mut Record| {
        record.reconcile_draws(&notes, has_heard_everyone);
        record.recall_versions(spent, served);
    };
    let before = leader.record();
    let mut after = Record::clone(&before);
    recall(&mut after);
    if after.draw != before.draw {
        tracing::warn!("a node remembers noisy labels that the bank has lost, which now count as spent");
    }
    if after != *before {
        leader.hub.remember(&*leader.update(recall).await);
    }
}
