//! Deals each step's rows among the workers that hold them, and gathers their embeddings and sums.
//!
//! The sums are exact, so it makes no difference to any bit who holds which rows. A worker that is lost ends the
//! term, and the next one deals the rows among those that are left.

use std::collections::HashMap;

use bytes::Bytes;
use charter::{Row, RunId};
use cluster::{
    explain,
    wire::{self, worker::shares_client::SharesClient},
    work::Worker,
};
use data::SHARD_ROWS;
use futures::{
    future::{join_all, try_join_all},
    stream,
};
use model::{StepTowers, TowerTraining};
use parking_lot::Mutex;
use tokio::{sync::mpsc, time::timeout};
use tonic::Status;

use super::session::{Rows, Session};
use crate::{
    error::TrainerError,
    share::{Line, Opening, READY},
    timers,
};

/// A worker that has ended so many of a run's terms gets no more of its rows, or it could end every one.
const MAX_LOSSES: u32 = 3;

/// How often each worker has been lost in the latest run.
#[derive(Default)]
pub struct Losses(Mutex<(RunId, HashMap<String, u32>)>);

impl Losses {
    fn of(&self, run: RunId, worker: &str, more: u32) -> u32 {
        let mut latest = self.0.lock();
        if latest.0 != run {
            *latest = (run, HashMap::new());
        }
        let losses = latest.1.entry(worker.into()).or_default();
        *losses += more;
        *losses
    }
}

/// The workers that hold the rows in one term. With none, the trainer holds them.
#[derive(Default)]
pub struct Shares {
    /// Those that were there when the rows were dealt, with any that could not take theirs.
    offered: Vec<String>,
    /// In the order of their rows.
    holders: Vec<Holder>,
    /// Who has the step's rows, in runs of so many, and who has those of the next step.
    dealt: Vec<(usize, usize)>,
    dealt_next: Vec<(usize, usize)>,
}

/// One step's rows, dealt.
pub struct Deal {
    runs: Vec<(usize, usize)>,
    /// Each holder's rows, and their customers.
    asked: Vec<[Vec<u8>; 2]>,
}

struct Holder {
    name: String,
    /// It is dealt the rows from here until the next one's first.
    first: usize,
    /// The row that its first shard begins with.
    origin: usize,
    line: Line,
}

impl Session {
    /// Has the workers load their rows, unless the same ones have already.
    pub async fn deal_rows(&self) -> Result<(), TrainerError> {
        let (material, mut workers) = (self.material()?, self.home.crew.workers());
        workers.retain(|worker| self.home.losses.of(self.run, &worker.name, 0) < MAX_LOSSES);
        let offered = Vec::from_iter(workers.iter().map(|worker| worker.name.clone()));
        if self.shares.lock().offered == offered {
            return Ok(());
        }
        *self.shares.lock() = Shares::default();
        let rows = material.training();
        // Nothing has been trained yet, so a worker that fails here is simply left out.
        loop {
            let threads = |workers: &[Worker]| workers.iter().map(|it| it.threads.max(1)).sum::<usize>();
            let bound = |at: usize| rows.roster.len() * threads(&workers[..at]) / threads(&workers);
            let open = |at| self.open_share(&workers[at], rows, [bound(at), bound(at + 1)]);
            let (opened, mut holders) = (join_all((0..workers.len()).map(open)).await, Vec::new());
            let mut left = Vec::new();
            for (worker, opened) in workers.iter().zip(opened) {
                match opened {
                    Ok(holder) => {
                        holders.push(holder);
                        left.push(worker.clone());
                    }
                    Err(error) => {
                        tracing::warn!(worker = worker.name, "it cannot hold rows: {}", explain(&error))
                    }
                }
            }
            if left.len() == workers.len() {
                *self.shares.lock() = Shares { offered, holders, ..Shares::default() };
                return Ok(());
            }
            workers = left;
        }
    }

    async fn open_share(
        &self,
        worker: &Worker,
        rows: &Rows,
        [first, end]: [usize; 2],
    ) -> Result<Holder, Status> {
        let shards = first / SHARD_ROWS..end.div_ceil(SHARD_ROWS);
        let (outbox, mut outgoing) = mpsc::unbounded_channel();
        let mut client =
            SharesClient::new(worker.channel.clone()).max_decoding_message_size(wire::MAX_MESSAGE_BYTES);
        let call = client.train(stream::poll_fn(move |context| outgoing.poll_recv(context)));
        let mut line = Line::new(outbox, in_time(call).await?.into_inner());
        let dither_key = TowerTraining::dither_key(&self.home.secret);
        line.send(wire::json(&Opening { table: rows.stored.part(shards.clone()), dither_key }));
        while in_time(line.receive()).await? != READY {
            self.home.note_headway();
        }
        Ok(Holder { name: worker.name.clone(), first, origin: shards.start * SHARD_ROWS, line })
    }

    /// Counts the loss, which ends the term.
    pub fn lose(&self, LostWorker(worker, error): LostWorker) -> TrainerError {
        tracing::warn!(worker, "lost while it trained: {}", explain(&error));
        self.home.losses.of(self.run, &worker, 1);
        TrainerError::WorkerLost
    }
}

pub struct LostWorker(String, Status);

impl Shares {
    pub fn is_empty(&self) -> bool {
        self.holders.is_empty()
    }

    /// Finds who has each of some rows, given with their customers.
    pub fn dealer(&self) -> impl Fn(&[Row], &[u64]) -> Deal + Send + use<> {
        let (firsts, origins): (Vec<_>, Vec<_>) =
            self.holders.iter().map(|it| (it.first, it.origin as u32)).unzip();
        move |mut rows, mut customers| {
            let mut deal = Deal { runs: Vec::new(), asked: vec![Default::default(); firsts.len()] };
            while let Some(row) = rows.first() {
                let at = firsts.partition_point(|&first| first <= row.0 as usize) - 1;
                let own = firsts[at]..firsts.get(at + 1).copied().unwrap_or(usize::MAX);
                let count = rows.iter().take_while(|row| own.contains(&(row.0 as usize))).count();
                let [numbers, keys] = &mut deal.asked[at];
                for (row, customer) in rows[..count].iter().zip(customers) {
                    numbers.extend((row.0 - origins[at]).to_le_bytes());
                    keys.extend(customer.to_le_bytes());
                }
                deal.runs.push((at, count));
                (rows, customers) = (&rows[count..], &customers[count..]);
            }
            deal
        }
    }

    /// Has the workers load the rows of the next step to begin. They do so while the one before waits for its gradients.
    pub fn load(&mut self, Deal { runs, asked }: Deal) {
        self.dealt_next = runs;
        for (holder, items) in self.holders.iter().zip(asked) {
            items.into_iter().for_each(|item| holder.line.send(item));
        }
    }

    /// Begins a step on the rows last dealt.
    pub fn begin(&mut self, towers: &StepTowers) {
        self.dealt = std::mem::take(&mut self.dealt_next);
        let towers = Bytes::from(towers.to_bytes());
        self.holders.iter().for_each(|holder| holder.line.send(towers.clone()));
    }

    /// The step's embeddings, which are `width` bytes a row.
    pub async fn embeddings(&mut self, width: usize) -> Result<Vec<u8>, LostWorker> {
        let mut due = vec![0; self.holders.len()];
        self.dealt.iter().for_each(|&(at, count)| due[at] += count * width);
        let mut embeddings = Vec::with_capacity(due.iter().sum());
        let replies = try_join_all(self.holders.iter_mut().zip(due).map(|(it, due)| it.reply(due))).await?;
        let mut replies = Vec::from_iter(replies.iter().map(|reply| &reply[..]));
        for &(at, count) in &self.dealt {
            embeddings.extend_from_slice(replies[at].split_off(..count * width).unwrap_or_default());
        }
        Ok(embeddings)
    }

    /// Ends the step.
    pub async fn backward(
        &mut self,
        learner: &mut TowerTraining,
        gradients: &[u8],
    ) -> Result<(), LostWorker> {
        let (mut dealt, mut rest) = (vec![Vec::new(); self.holders.len()], gradients);
        let width = gradients.len() / self.dealt.iter().map(|(_, count)| count).sum::<usize>();
        for &(at, count) in &self.dealt {
            dealt[at].extend_from_slice(rest.split_off(..count * width).unwrap_or_default());
        }
        let (scales, sum_bytes) = (learner.scales(gradients), learner.sum_bytes());
        let sent = Bytes::from(scales.to_bytes());
        for (holder, gradients) in self.holders.iter().zip(dealt) {
            holder.line.send(sent.clone());
            holder.line.send(gradients);
        }
        let sums = try_join_all(self.holders.iter_mut().map(|holder| holder.reply(sum_bytes))).await?;
        learner.end_step(gradients, &scales, &Vec::from_iter(sums.iter().map(|sums| &sums[..])));
        Ok(())
    }
}

impl Holder {
    async fn reply(&mut self, reply_bytes: usize) -> Result<Bytes, LostWorker> {
        let reply = in_time(self.line.receive()).await.and_then(|reply| match reply.len() == reply_bytes {
            true => Ok(reply),
            false => Err(Status::internal("its reply has the wrong length")),
        });
        reply.map_err(|error| LostWorker(self.name.clone(), error))
    }
}

async fn in_time<T>(call: impl Future<Output = Result<T, Status>>) -> Result<T, Status> {
    timeout(timers::WORKER_SILENCE, call)
        .await
        .map_err(|_| Status::deadline_exceeded("it has not answered"))?
}
