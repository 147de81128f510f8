//! Members who never stop handing in rows, and a bank that also adds and erases customers.

use std::collections::{BTreeMap, VecDeque};
use std::path::Path;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use hyper::Request;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::sync::Mutex;
use tokio::time::{sleep, timeout};

use super::{Args, RESTING, Recorder, UPDATES, clients::in_origin_form};
use crate::cast::{self, FIRST_NEWCOMER, LEAVERS, REGULARS};
use crate::files;
use crate::gateway::{Body, Gateway, hear};
use crate::world::{BANK, MEMBERS, customer_id};

const PAUSE: Duration = Duration::from_millis(400);
const LOOK_EVERY: Duration = Duration::from_millis(20);
/// Shorter than many faults, so that a frozen embedder wakes to a submission that the other has taken since.
const TRY_THE_OTHER_AFTER: Duration = Duration::from_secs(3);
/// With this many a customer could have any stock row, and an answer that lacked an overdue one would pass.
/// So every other customer is kept to one fewer.
const MOST_UNSERVED_ROWS: usize = 2;

/// One submission. It is written to the record again at each stage, and the last line counts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Update {
    pub member: usize,
    /// Customers, each with a stock row. Row 0 is an erasure.
    pub rows: Vec<(u32, u8)>,
    pub sent_us: u64,
    pub durable_us: Option<u64>,
    /// When the member was told that every live gateway serves it, and at which revision.
    pub served_us: Option<u64>,
    pub revision: u64,
    pub refusal: Option<String>,
}

#[derive(Clone)]
struct Submission {
    id: u64,
    path: &'static str,
    body: Bytes,
}

/// A submission that has been acknowledged, and is not yet known to be served.
#[derive(Clone)]
struct Unserved {
    update: Update,
    id: u64,
    position: u64,
}

/// A member's embedders, with the one that last answered first.
struct Intakes(Vec<Arc<Gateway>>);

pub struct Member {
    index: usize,
    sender: Mutex<Sender>,
    unserved: Mutex<VecDeque<Unserved>>,
}

struct Sender {
    intakes: Intakes,
    /// The last row that it has handed in for each customer.
    held: BTreeMap<u32, u8>,
    last: Option<Submission>,
}

/// Each submission shares half its regulars with the one before, and gives every customer another row than
/// they had. So it shows if one is lost, applied twice or applied out of turn.
pub async fn hand_in(recorder: Arc<Recorder>, index: usize) -> Result<()> {
    recorder.first_version().await?;
    let member = &recorder.members[index];
    for turn in 0.. {
        sleep(PAUSE).await;
        let newest = FIRST_NEWCOMER + recorder.newcomers.fetch_add(u32::from(index == BANK), Relaxed);
        let regulars = (0..16).map(|place| REGULARS.start + (8 * turn + place) % REGULARS.len() as u32);
        // The others also send rows for customers who have yet to be added, and for some who are erased.
        let others = match index {
            BANK => vec![newest],
            _ => vec![newest + 2, newest - 3, newest - 16, LEAVERS.start + turn % 64],
        };
        let mut rows = Vec::new();
        for customer in regulars.chain(others) {
            if let Some(filed) = cast::filed(customer)
                && (index == BANK || !cast::is_left_to_the_files(customer))
                && member.unserved_rows(customer).await < MOST_UNSERVED_ROWS - customer as usize % 2
            {
                let held = member.sender.lock().await.held.get(&customer).copied();
                rows.push((customer, held.unwrap_or(filed[index]) % 3 + 1));
            }
        }
        if !rows.is_empty() {
            member.submit(&recorder, rows).await?;
        }
        if index == BANK && turn >= 10 && turn % 2 == 0 {
            member.submit(&recorder, vec![(newest - 10, 0)]).await?;
        }
    }
    Ok(())
}

/// Notes when each of a member's submissions is served. That can take a lease, so the sending does not wait for it.
/// It never repairs anything: what was acknowledged must be served with nobody's help, even from a restored store.
pub async fn follow(recorder: Arc<Recorder>, index: usize) -> Result<()> {
    let mut intakes = Intakes::of(&recorder.args.operator.dir, index)?;
    loop {
        let oldest = recorder.members[index].unserved.lock().await.front().cloned();
        let Some(Unserved { update, id, position }) = oldest else {
            sleep(LOOK_EVERY).await;
            continue;
        };
        let served = intakes.call(id, |embedder| embedder.get(&format!("/v1/served/{position}"))).await?;
        let Some(revision) = served["revision"].as_u64() else {
            sleep(LOOK_EVERY).await;
            continue;
        };
        note(&recorder, &Update { served_us: Some(recorder.now_us()), revision, ..update })?;
        recorder.members[index].unserved.lock().await.pop_front();
    }
}

fn note(recorder: &Recorder, update: &Update) -> Result<()> {
    files::append_line(&recorder.args.out.join(UPDATES), update)
}

impl Member {
    pub fn new(dir: &Path, index: usize) -> Result<Self> {
        let sender = Sender { intakes: Intakes::of(dir, index)?, held: BTreeMap::new(), last: None };
        Ok(Self { index, sender: sender.into(), unserved: Mutex::default() })
    }

    /// Returns once the erasure is served.
    pub async fn erase(&self, recorder: &Recorder, customer: u32) -> Result<()> {
        self.submit(recorder, vec![(customer, 0)]).await?;
        while self.unserved_rows(customer).await > 0 {
            sleep(LOOK_EVERY).await;
        }
        Ok(())
    }

    async fn unserved_rows(&self, customer: u32) -> usize {
        let unserved = self.unserved.lock().await;
        unserved.iter().flat_map(|it| &it.update.rows).filter(|row| row.0 == customer).count()
    }

    /// Returns once it is durable. It then sends the last submission again, which must change nothing.
    async fn submit(&self, recorder: &Recorder, rows: Vec<(u32, u8)>) -> Result<()> {
        let mut sender = self.sender.lock().await;
        let submission = self.prepare(recorder, &rows).await?;
        sender.held.extend(rows.iter().copied());
        let mut update = Update { member: self.index, rows, sent_us: recorder.now_us(), ..Update::default() };
        note(recorder, &update)?;
        let accepted = sender.intakes.send(&submission).await?;
        let Some(position) = accepted["position"].as_u64() else {
            return note(recorder, &Update { refusal: Some(accepted.to_string()), ..update });
        };
        update.durable_us = Some(recorder.now_us());
        note(recorder, &update)?;
        self.unserved.lock().await.push_back(Unserved { update, id: submission.id, position });
        // While the operator rests a store may be put back, which would then take a repeat for a new submission.
        let repeatable = (!recorder.args.out.join(RESTING).exists()).then_some(submission);
        if let Some(last) = std::mem::replace(&mut sender.last, repeatable) {
            sender.intakes.send(&last).await?;
        }
        Ok(())
    }

    /// The rows are all erasures, or none is.
    async fn prepare(&self, recorder: &Recorder, rows: &[(u32, u8)]) -> Result<Submission> {
        let Args { world, operator, data, .. } = &recorder.args;
        let (path, body) = if rows[0].1 == 0 {
            let ids: Vec<String> = rows.iter().map(|(customer, _)| customer_id(*customer)).collect();
            ("/v1/erasures", json!({"customer_ids": ids}).to_string().into())
        } else {
            ("/v1/updates", world.update(self.index, rows, &operator.tribunal, data).await?)
        };
        Ok(Submission { id: recorder.now_us(), path, body: Vec::into(body) })
    }
}

impl Intakes {
    fn of(dir: &Path, member: usize) -> Result<Self> {
        Gateway::intakes(dir, MEMBERS[member]).map(Self)
    }

    async fn send(&mut self, submission: &Submission) -> Result<Value> {
        self.call(submission.id, |embedder| embedder.post(submission.path, submission.body.clone())).await
    }

    /// Keeps to one embedder for as long as it answers, and never gives up.
    async fn call(&mut self, id: u64, request: impl Fn(&Gateway) -> Result<Request<Body>>) -> Result<Value> {
        loop {
            let embedder = &self.0[0];
            let mut request = in_origin_form(request(embedder)?)?;
            request.headers_mut().insert("idempotency-key", id.into());
            // A submission is sent again only where no restore can have lost it, or before anything follows it.
            request.headers_mut().insert("made-after", u64::MAX.into());
            let heard = async { hear(embedder.http1().await?.send_request(request)).await };
            if let Ok(Ok((..500, body))) = timeout(TRY_THE_OTHER_AFTER, heard).await {
                return Ok(serde_json::from_slice(&body).unwrap_or_else(|_| format!("{body:?}").into()));
            }
            self.0.rotate_left(1);
            sleep(Duration::from_millis(100)).await;
        }
    }
}
