//! Members who never stop handing in rows, and a bank that also adds and erases customers.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use hyper::Request;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::{Args, RESTING, Recorder, UPDATES, clients::in_origin_form};
use crate::cast::{self, FIRST_NEWCOMER, LEAVERS, REGULARS};
use crate::files;
use crate::gateway::{Body, Gateway, hear};
use crate::world::{BANK, MEMBERS, customer_id};

const PAUSE: Duration = Duration::from_millis(400);
/// Shorter than many faults, so that a frozen embedder wakes to a submission that the other has taken since.
const TRY_THE_OTHER_AFTER: Duration = Duration::from_secs(3);
/// Long enough for an order to be given, and to be wrongly served, without the updates that a store has lost.
const REPAIR_AFTER: Duration = Duration::from_secs(15);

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
    /// Whether the member had to hand in again, meanwhile, what a restored store had lost.
    #[serde(default)]
    pub met_a_loss: bool,
}

#[derive(Clone)]
struct Submission {
    id: u64,
    path: &'static str,
    body: Bytes,
}

pub struct Member {
    index: usize,
    embedders: Vec<Arc<Gateway>>,
    /// The last row that it has handed in for each customer.
    held: BTreeMap<u32, u8>,
    last: Option<Submission>,
}

/// Each submission shares half its regulars with the one before, and gives every customer another row than
/// they had. So it shows if one is lost, applied twice or applied out of turn.
pub async fn hand_in(recorder: Arc<Recorder>, index: usize) -> Result<()> {
    recorder.first_version().await?;
    for turn in 0.. {
        sleep(PAUSE).await;
        let mut member = recorder.members[index].lock().await;
        let newest = FIRST_NEWCOMER + recorder.newcomers.fetch_add(u32::from(index == BANK), Relaxed);
        let regulars = (0..16).map(|place| REGULARS.start + (8 * turn + place) % REGULARS.len() as u32);
        // The others also send rows for customers who have yet to be added, and for some who are erased.
        let others = match index {
            BANK => vec![newest],
            _ => vec![newest + 2, newest - 3, newest - 16, LEAVERS.start + turn % 64],
        };
        let next_row = |customer| {
            let filed = cast::filed(customer)?[index];
            Some((customer, member.held.get(&customer).unwrap_or(&filed) % 3 + 1))
        };
        let rows = regulars.chain(others).filter_map(next_row).collect();
        member.submit(&recorder, rows).await?;
        if index == BANK && turn >= 10 && turn % 2 == 0 {
            member.submit(&recorder, vec![(newest - 10, 0)]).await?;
        }
    }
    Ok(())
}

impl Member {
    pub fn new(dir: &Path, index: usize) -> Result<Self> {
        Ok(Self {
            index,
            embedders: Gateway::intakes(dir, MEMBERS[index])?,
            held: BTreeMap::new(),
            last: None,
        })
    }

    /// Returns once it is served. On the way it sends the last submission again, which must change nothing.
    pub async fn submit(&mut self, recorder: &Recorder, rows: Vec<(u32, u8)>) -> Result<()> {
        let note = |update: &Update| files::append_line(&recorder.args.out.join(UPDATES), update);
        let submission = self.prepare(recorder, &rows).await?;
        self.held.extend(rows.iter().copied());
        let mut update = Update { member: self.index, rows, sent_us: recorder.now_us(), ..Update::default() };
        note(&update)?;
        let accepted = self.send(&submission).await?;
        let Some(position) = accepted["position"].as_u64() else {
            return note(&Update { refusal: Some(accepted.to_string()), ..update });
        };
        update.durable_us = Some(recorder.now_us());
        note(&update)?;

        // While the operator rests a store may be put back, which would then take a repeat for a new submission.
        let repeatable = (!recorder.args.out.join(RESTING).exists()).then_some(submission);
        if let Some(last) = std::mem::replace(&mut self.last, repeatable) {
            self.send(&last).await?;
        }
        while update.served_us.is_none() {
            if !self.call(|embedder| embedder.get("/v1/lost")).await?["lost"].is_null() {
                sleep(REPAIR_AFTER).await;
                update.refusal = self.repair(recorder).await?;
                update.met_a_loss = true;
            }
            let served = self.call(|embedder| embedder.get(&format!("/v1/served/{position}"))).await?;
            match served["revision"].as_u64() {
                Some(revision) => (update.served_us, update.revision) = (Some(recorder.now_us()), revision),
                None => sleep(PAUSE).await,
            }
        }
        note(&update)
    }

    /// Hands in every customer's last row or erasure again, which changes no answer. Returns any refusal.
    async fn repair(&mut self, recorder: &Recorder) -> Result<Option<String>> {
        let (erased, kept): (Vec<_>, Vec<_>) = self.held.clone().into_iter().partition(|(_, row)| *row == 0);
        let mut submissions = Vec::new();
        for rows in [kept, erased].iter().filter(|rows| !rows.is_empty()) {
            submissions.push(self.prepare(recorder, rows).await?);
        }
        submissions.push(Submission { id: recorder.now_us() + 1, path: "/v1/repairs", body: Bytes::new() });
        for submission in submissions {
            let accepted = self.send(&submission).await?;
            if accepted["position"].is_null() {
                return Ok(Some(format!("{}: {accepted}", submission.path)));
            }
        }
        Ok(None)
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

    async fn send(&mut self, submission: &Submission) -> Result<Value> {
        self.call(|embedder| {
            let mut request = embedder.post(submission.path, submission.body.clone())?;
            request.headers_mut().insert("idempotency-key", submission.id.into());
            // A submission is sent again only where no restore can have lost it, or before anything follows it.
            request.headers_mut().insert("made-after", u64::MAX.into());
            Ok(request)
        })
        .await
    }

    /// Keeps to one embedder for as long as it answers, and never gives up.
    async fn call(&mut self, request: impl Fn(&Gateway) -> Result<Request<Body>>) -> Result<Value> {
        loop {
            let embedder = &self.embedders[0];
            let request = in_origin_form(request(embedder)?)?;
            let heard = async { hear(embedder.http1().await?.send_request(request)).await };
            if let Ok(Ok((..500, body))) = timeout(TRY_THE_OTHER_AFTER, heard).await {
                return Ok(serde_json::from_slice(&body).unwrap_or_else(|_| format!("{body:?}").into()));
            }
            self.embedders.rotate_left(1);
            sleep(Duration::from_millis(100)).await;
        }
    }
}
