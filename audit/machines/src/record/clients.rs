//! Naive clients, which keep asking one gateway whatever becomes of it.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use hyper::Request;
use tokio::time::{interval, sleep};

use super::load::Link;
use super::{NOT_LOAD, Recorder, Reply};
use crate::answer::{Answer, GARBLED, WrittenBatch};
use crate::gateway::{Body, Gateway, PATIENCE, hear};

const BATCH_CUSTOMERS: u64 = 20;

/// Goes on sending to a gateway that is frozen or cut off, which then wakes to requests newer than its version.
pub async fn persist(recorder: Arc<Recorder>, gateway: Arc<Gateway>, index: u32) -> Result<()> {
    let link = Link::open(gateway, index, PATIENCE);
    let mut ticks = interval(Duration::from_millis(5));
    loop {
        ticks.tick().await;
        tokio::spawn(link.clone().ask(recorder.clone(), question(&recorder, index)));
    }
}

/// Asks over HTTP/1.1 for one customer and then for a batch, each when the last is answered.
pub async fn take_turns(recorder: Arc<Recorder>, gateway: Arc<Gateway>, index: u32) -> Result<()> {
    loop {
        // A lost connection is no violation. The load's record shows what it cost.
        let _ = converse(&recorder, &gateway, index).await;
        sleep(Duration::from_millis(100)).await;
    }
}

async fn converse(recorder: &Recorder, gateway: &Gateway, index: u32) -> Result<()> {
    let mut sender = gateway.http1().await?;
    loop {
        sender.ready().await?;
        let asked = question(recorder, index);
        let request = in_origin_form(gateway.single(asked.customer, true)?)?;
        recorder.note_single(asked, hear(sender.send_request(request)).await);

        sender.ready().await?;
        let asked = Reply { batched: 1, ..question(recorder, index) };
        let customers: Vec<u32> =
            (0..BATCH_CUSTOMERS).map(|n| recorder.any_customer(asked.sent_us + n)).collect();
        let (http, body) = hear(sender.send_request(in_origin_form(gateway.batch(&customers)?)?)).await?;
        let batch = serde_json::from_slice::<WrittenBatch>(&body).ok();
        let batch = batch.filter(|batch| batch.answers.len() == customers.len());
        for (place, customer) in customers.into_iter().enumerate() {
            let answer = batch.as_ref().map_or(Answer::bare(GARBLED), |b| b.answers[place].about(customer));
            recorder.note(Reply { customer, http, answer, ..asked });
        }
        sleep(Duration::from_millis(10)).await;
    }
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
        ..Reply::default()
    }
}

fn in_origin_form(mut request: Request<Body>) -> Result<Request<Body>> {
    let host = request.uri().host().unwrap_or_default().parse()?;
    request.headers_mut().insert("host", host);
    *request.uri_mut() = request.uri().path().parse()?;
    Ok(request)
}
