//! What every stage of a term works with.

use std::{collections::BTreeMap, sync::Arc};

use bytes::Bytes;
use charter::{Charter, Digest, MemberId, Row, RunId, Term};
use cluster::{blocking, shards::Spool, store::Store, wire};
use commit::{Record, Reply, Run, Stage};
use control::clock;
use futures::{Stream, StreamExt};
use model::Layout;
use tokio::sync::{Mutex, Notify};
use tonic::Status;

use super::trainers::{Client, Trainers};
use crate::{error::RunError, leader::Leader};

const MAX_COLUMN_NAME_CHARS: usize = 64;

/// One term: the leader's attempt at a run, with one trainer of each member.
pub struct Attempt<'a> {
    pub leader: &'a Arc<Leader>,
    pub trainers: Trainers<'a>,
    pub run: RunId,
    pub term: Term,
    pub layout: Layout,
    /// The columns that each member says it uses, by its name. They are known once it has ingested.
    pub columns: Mutex<BTreeMap<String, Vec<String>>>,
    /// Told once every member's seal has arrived, after which the trainers have nothing to do until they sign.
    pub sealed: Notify,
}

impl Attempt<'_> {
    pub fn charter(&self) -> &Charter {
        self.leader.hub.charter()
    }

    pub fn store(&self) -> &Store {
        self.leader.hub.store()
    }

    /// Adds a warning about one member to the run's record.
    pub async fn warn(&self, member: MemberId, warning: impl ToString) {
        let (name, warning) = (self.charter().name(member).to_owned(), warning.to_string());
        self.leader.update(move |record| record.run_mut().warn(&name, &warning)).await;
    }

    pub async fn reach(&self, stage: Stage) {
        self.leader.update(move |record| record.run_mut().reach(stage, clock::unix_ms())).await;
    }

    /// The names are bound for a report, and a member may be hostile, so they are cut to size.
    pub async fn declare(&self, member: &str, columns: &[String]) {
        let shorten = |name: &String| cluster::quote(name.chars().take(MAX_COLUMN_NAME_CHARS).collect());
        let columns = columns.iter().take(data::MAX_COLUMNS).map(shorten).collect();
        self.columns.lock().await.insert(member.to_owned(), columns);
    }

    /// Holds a member to what it first sent in this run. Until this has returned, nothing that depends
    /// on the reply may be stored or sent.
    pub async fn pin(&self, member: MemberId, reply: Reply, digest: Digest) -> Result<(), RunError> {
        self.trainers.has_answered(member);
        let first = || self.pinned(|run| run.replies[member.index()].get(&reply).copied());
        if first().is_none() {
            let pin = move |record: &mut Record| {
                record.run_mut().replies[member.index()].entry(reply).or_insert(digest);
            };
            self.leader.update(pin).await;
        }
        if first() == Some(digest) { Ok(()) } else { Err(RunError::ReplyChanged(reply)) }
    }

    /// Each member's pinned embeddings of `count` rows: these rows of the history, or else the refit's.
    pub async fn embeddings(
        &self,
        reply: Reply,
        rows: &[Row],
        count: usize,
    ) -> Result<Vec<Vec<u8>>, RunError> {
        let embed = self.trainers.each(async |member, trainer| {
            let sent = self.embed(member, trainer, rows, count).await?;
            let (digest, sent) = blocking(|| (Digest::of(&sent), sent)).await;
            self.pin(member, reply, digest).await.map(|()| sent)
        });
        embed.await
    }

    /// One member's embeddings of `count` rows, as in [`Self::embeddings`], but with nothing pinned.
    pub async fn embed(
        &self,
        member: MemberId,
        mut trainer: Client,
        rows: &[Row],
        count: usize,
    ) -> Result<Vec<u8>, RunError> {
        let request = wire::EmbedRequest { term: self.term.0, rows: rows.iter().map(|row| row.0).collect() };
        let chunks = trainer.embed(request).await?.into_inner();
        let piece = |chunk: wire::Chunk| self.refund(member, chunk.data);
        let bytes = count * self.layout.embedding_bytes(member);
        Ok(collect(chunks, piece, bytes, Spool::in_memory()).await?.finish().await?.into())
    }

    /// Takes a piece of embeddings that is about to be collected off the member's quota.
    pub fn refund(&self, member: MemberId, piece: Bytes) -> Bytes {
        self.leader.hub.node.identity.accounts().of(member).refund_embeddings(piece.len());
        piece
    }

    /// Some part of what the ledger holds of this run.
    pub fn pinned<T>(&self, part: impl FnOnce(&Run) -> T) -> T {
        part(self.leader.record().active_run().expect("a term lies within its run"))
    }
}

/// Joins a stream of pieces that must come to exactly `bytes`.
pub async fn collect<T>(
    pieces: impl Stream<Item = Result<T, Status>> + Unpin,
    mut data: impl FnMut(T) -> Bytes,
    bytes: usize,
    mut joined: Spool,
) -> Result<Spool, RunError> {
    // An honest piece is a mebibyte. Without a limit, a member could send empty ones for ever.
    let mut pieces = pieces.take(bytes / 1024 + 16);
    while joined.len() <= bytes
        && let Some(piece) = pieces.next().await
    {
        joined.push(&data(piece?)).await;
    }
    match joined.len() {
        sent if sent == bytes => Ok(joined),
        sent => Err(RunError::WrongLength { sent, due: bytes }),
    }
}

#[cfg(test)]
mod tests {
    use futures::stream;

    use super::*;

    #[tokio::test]
    async fn a_reply_cannot_go_on_for_ever_in_empty_pieces() {
        let padded =
            |empty| stream::repeat(Bytes::new()).take(empty).chain(stream::iter(["four".into()])).map(Ok);
        assert!(collect(padded(3), |piece| piece, 4, Spool::in_memory()).await.is_ok());
        assert!(collect(padded(100_000), |piece| piece, 4, Spool::in_memory()).await.is_err());
    }
}
