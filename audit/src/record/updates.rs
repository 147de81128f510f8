//! Members who never stop handing in rows, and a bank that also adds and erases customers.

use std::collections::HashMap;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use bytes::Bytes;
use hyper::Request;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::time::{sleep, timeout};

use super::{Recorder, UPDATES, clients::in_origin_form};
use crate::cast::{self, FIRST_NEWCOMER, LEAVERS, REGULARS};
use crate::files;
use crate::gateway::{Body, Gateway, hear};
use crate::world::{BANK, MEMBERS, customer_id};

const PAUSE: Duration = Duration::from_millis(400);
/// Shorter than many faults, so that a frozen embedder wakes to a submission that the other has taken since.
const TRY_THE_OTHER_AFTER: Duration = Duration::from_secs(3);

/// One submission. It is written to the record again at each stage, and the last line counts.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Update {
    pub member: usize,
    /// Customers, each with a stock row. Row 0 is an erasure.
    pub rows: Vec<(u32, u8)>,
    pub sent_us: u64,
    /// When the submission before it was sent, if that one is sent a second time after this.
    pub repeats_us: Option<u64>,
    pub durable_us: Option<u64>,
    /// When the member was told that every live gateway serves it, and at which revision.
    pub served_us: Option<u64>,
    pub revision: u64,
    pub refusal: Option<String>,
}

#[derive(Clone)]
struct Submission {
    sent_us: u64,
    path: &'static str,
    body: Bytes,
}

pub struct Member {
    recorder: Arc<Recorder>,
    index: usize,
    embedders: Vec<Arc<Gateway>>,
    last: Option<Submission>,
}

/// Each submission shares half its regulars with the one before, and gives every customer another row than
/// they had. So it shows if one is lost, applied twice or applied out of turn.
pub async fn hand_in(recorder: Arc<Recorder>, index: usize) -> Result<()> {
    recorder.first_version().await?;
    let (mut member, mut held) = (Member::new(recorder.clone(), index)?, HashMap::new());
    for turn in 0.. {
        let newest = FIRST_NEWCOMER + recorder.newcomers.fetch_add(u32::from(index == BANK), Relaxed);
        let regulars = (0..16).map(|place| REGULARS.start + (8 * turn + place) % REGULARS.len() as u32);
        // The others also send rows for customers who have yet to be added, and for some who are erased.
        let others = match index {
            BANK => vec![newest],
            _ => vec![newest + 2, newest - 3, newest - 16, LEAVERS.start + turn % 64],
        };
        let next_row = |customer| {
            let row = held.entry(customer).or_insert(cast::filed(customer)?[index]);
            *row = *row % 3 + 1;
            Some((customer, *row))
        };
        member.submit(regulars.chain(others).filter_map(next_row).collect()).await?;
        if index == BANK && turn >= 10 && turn % 2 == 0 {
            member.submit(vec![(newest - 10, 0)]).await?;
        }
        sleep(PAUSE).await;
    }
    Ok(())
}

impl Member {
    pub fn new(recorder: Arc<Recorder>, index: usize) -> Result<Self> {
        let embedders = Gateway::intakes(&recorder.args.operator.dir, MEMBERS[index])?;
        Ok(Self { recorder, index, embedders, last: None })
    }

    /// Returns once it is served. On the way it sends the last submission again, which must change nothing.
    pub async fn submit(&mut self, rows: Vec<(u32, u8)>) -> Result<()> {
        let recorder = self.recorder.clone();
        let args = &recorder.args;
        let (path, body) = match rows[..] {
            [(customer, 0)] => {
                ("/v1/erasures", json!({"customer_ids": [customer_id(customer)]}).to_string().into())
            }
            _ => (
                "/v1/updates",
                args.world.update(self.index, &rows, &args.operator.tribunal, &args.data).await?,
            ),
        };
        let submission = Submission { sent_us: recorder.now_us(), path, body: body.into() };
        let last = self.last.replace(submission.clone());
        let (sent_us, repeats_us) = (submission.sent_us, last.as_ref().map(|last| last.sent_us));
        let mut update = Update { member: self.index, rows, sent_us, repeats_us, ..Update::default() };
        let note = |update: &Update| files::append_line(&args.out.join(UPDATES), update);
        note(&update)?;

        let accepted = self.send(&submission).await?;
        let Some(position) = accepted["position"].as_u64() else {
            return note(&Update { refusal: Some(accepted.to_string()), ..update });
        };
        update.durable_us = Some(recorder.now_us());
        note(&update)?;
        if let Some(last) = last {
            self.send(&last).await?;
        }
        while update.served_us.is_none() {
            let served = self.call(|embedder| embedder.get(&format!("/v1/served/{position}"))).await?;
            match served["revision"].as_u64() {
                Some(revision) => (update.served_us, update.revision) = (Some(recorder.now_us()), revision),
                None => sleep(PAUSE).await,
            }
        }
        note(&update)
    }

    async fn send(&mut self, submission: &Submission) -> Result<Value> {
        self.call(|embedder| {
            let mut request = embedder.post(submission.path, submission.body.clone())?;
            request.headers_mut().insert("idempotency-key", submission.sent_us.into());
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
