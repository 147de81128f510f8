//! Naive clients, which keep asking one gateway whatever becomes of it.

use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use hyper::Request;
use tokio::time::{interval, sleep};

use super::load::Link;
use super::{NOT_LOAD, Recorder, Reply, any_cutoff};
use crate::answer::{Answer, GARBLED, SILENCE, WrittenBatch};
use crate::cast::FIRST_NEWCOMER;
use crate::gateway::{Body, Gateway, PATIENCE, hear};
use crate::inference;

const BATCH: std::ops::Range<u64> = 0..20;

/// Goes on sending to a gateway that is frozen or cut off, which then wakes to requests newer than its version.
pub async fn persist(recorder: Arc<Recorder>, gateway: Arc<Gateway>, index: u32) -> Result<()> {
    let link = Link::open(gateway, index, PATIENCE);
    let mut ticks = interval(Duration::from_millis(5));
    loop {
        ticks.tick().await;
        tokio::spawn(link.clone().ask(recorder.clone(), question(&recorder, index)));
    }
}

/// Asks over HTTP/1.1 for one customer, a batch and an inference, each when the last is answered.
pub async fn take_turns(recorder: Arc<Recorder>, gateway: Arc<Gateway>, index: u32) -> Result<()> {
    while !recorder.ending.load(Relaxed) {
        // A lost connection is no violation. The load's record shows what it cost.
        let _ = converse(&recorder, &gateway, index).await;
        sleep(Duration::from_millis(100)).await;
    }
    std::future::pending().await
}

async fn converse(recorder: &Recorder, gateway: &Gateway, index: u32) -> Result<()> {
    let mut sender = gateway.http1().await?;
    while !recorder.ending.load(Relaxed) {
        sender.ready().await?;
        let asked = question(recorder, index);
        let request = in_origin_form(gateway.single(&asked)?)?;
        recorder.note_single(asked, hear(sender.send_request(request)).await);

        for inference in [false, true] {
            sender.ready().await?;
            let asked = Reply { batched: 1, explained: u8::from(!inference), ..question(recorder, index) };
            let customers =
                BATCH.map(|place| recorder.any_customer(asked.sent_us + place)).collect::<Vec<_>>();
            let request = if inference {
                gateway.infer(&customers, asked.cutoff)
            } else {
                gateway.batch(&customers, true, asked.cutoff)
            };
            let (http, body) = hear(sender.send_request(in_origin_form(request?)?)).await.unwrap_or_default();
            let answers = match (http, inference) {
                (0, _) | (429 | 503, true) => Some(vec![Answer::bare(SILENCE); customers.len()]),
                (_, true) => {
                    inference::as_batch(&body, &customers).and_then(|batch| answers(&batch, &customers))
                }
                (_, false) => answers(&body, &customers),
            };
            note_batch(recorder, Reply { http, ..asked }, &customers, answers);
        }
        sleep(Duration::from_millis(10)).await;
    }
    Ok(())
}

/// Asks a gateway about every customer, in the largest batches that it must take.
pub async fn sweep(recorder: &Recorder, gateway: &Gateway, index: u32) -> Result<()> {
    let newcomers = FIRST_NEWCOMER..FIRST_NEWCOMER + recorder.newcomers.load(Relaxed);
    for customers in (0..recorder.args.world.customers).chain(newcomers).collect::<Vec<_>>().chunks(1000) {
        let asked = Reply { batched: 1, explained: 0, ..question(recorder, index) };
        let (http, body) = gateway.ask(gateway.batch(customers, false, asked.cutoff)?).await?;
        note_batch(recorder, Reply { http, ..asked }, customers, answers(&body, customers));
    }
    Ok(())
}

fn note_batch(recorder: &Recorder, asked: Reply, customers: &[u32], answers: Option<Vec<Answer>>) {
    for (place, &customer) in customers.iter().enumerate() {
        let answer = answers.as_ref().map_or(Answer::bare(GARBLED), |answers| answers[place]);
        recorder.note(Reply { customer, answer, ..asked });
    }
}

fn answers(body: &[u8], customers: &[u32]) -> Option<Vec<Answer>> {
    let batch: WrittenBatch = serde_json::from_slice(body).ok()?;
    let answers =
        batch.answers.iter().zip(customers).map(|(written, customer)| written.about(*customer, NOT_LOAD));
    (batch.answers.len() == customers.len()).then(|| answers.collect())
}

fn question(recorder: &Recorder, gateway: u32) -> Reply {
    let sent_us = recorder.now_us();
    let customer = recorder.any_customer(sent_us);
    Reply {
        application: NOT_LOAD,
        customer,
        gateway,
        due_us: sent_us,
        sent_us,
        explained: 1,
        cutoff: any_cutoff(sent_us),
        ..Reply::default()
    }
}

pub fn in_origin_form(mut request: Request<Body>) -> Result<Request<Body>> {
    let host = request.uri().host().unwrap_or_default().parse()?;
    request.headers_mut().insert("host", host);
    *request.uri_mut() = request.uri().path().parse()?;
    Ok(request)
}
