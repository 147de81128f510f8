//! Open-loop load from a client that fails over. Every try is recorded, also the one that lost the race.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use hyper::client::conn::http2::SendRequest;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::{Recorder, Reply, SECOND_US, any_cutoff};
use crate::answer::DEGRADED;
use crate::gateway::{Body, Gateway, hear};
use crate::world::mix;

const LINKS_PER_GATEWAY: usize = 24;
const MAX_IN_FLIGHT_PER_LINK: u32 = 200;
const DROP_SILENT_LINK_AFTER: Duration = Duration::from_secs(3);
/// Leaves a second gateway time to answer within 150 ms.
const HEDGE_AFTER: Duration = Duration::from_millis(80);
/// While this file exists in the record, the client is one that makes a bad moment worse.
const STORM: &str = "storm";
const STORM_RETRY_AFTER: Duration = Duration::from_millis(20);
const STORM_TRIES: usize = 6;

/// One HTTP/2 connection, opened again whenever it closes.
pub(super) struct Link {
    gateway: Arc<Gateway>,
    index: u32,
    sender: watch::Receiver<Option<SendRequest<Body>>>,
    in_flight: AtomicU32,
}

impl Link {
    pub fn open(gateway: Arc<Gateway>, index: u32, patience: Duration) -> Arc<Self> {
        let (current, sender) = watch::channel(None::<SendRequest<Body>>);
        let link = Arc::new(Self { gateway: gateway.clone(), index, sender, in_flight: 0.into() });
        tokio::spawn(async move {
            while !current.is_closed() {
                if current.borrow().as_ref().is_none_or(SendRequest::is_closed) {
                    current.send_replace(None);
                    current.send_replace(gateway.http2(patience).await.ok());
                }
                sleep(Duration::from_millis(100)).await;
            }
        });
        link
    }

    pub async fn ask(self: Arc<Self>, recorder: Arc<Recorder>, asked: Reply) -> Reply {
        let asked = Reply { gateway: self.index, sent_us: recorder.now_us(), ..asked };
        self.in_flight.fetch_add(1, Relaxed);
        let heard = async {
            let mut sender = self.sender.borrow().clone().context("not connected")?;
            hear(sender.send_request(self.gateway.single(&asked)?)).await
        };
        let reply = recorder.note_single(asked, heard.await);
        self.in_flight.fetch_sub(1, Relaxed);
        reply
    }
}

pub async fn send(recorder: Arc<Recorder>, gateways: Vec<Arc<Gateway>>) -> Result<()> {
    let links_to = |(index, gateway): (u32, Arc<Gateway>)| {
        (0..LINKS_PER_GATEWAY).map(move |_| Link::open(gateway.clone(), index, DROP_SILENT_LINK_AFTER))
    };
    let links: Arc<[Arc<Link>]> = (0..).zip(gateways).flat_map(links_to).collect();
    recorder.first_version().await?;
    let (began_us, mut elapsed_s) = (recorder.now_us(), 0.0);
    let mut storm = false;
    for application in 0.. {
        if application % 1000 == 0 {
            storm = recorder.args.out.join(STORM).exists();
        }
        let uniform = (mix(u64::from(application) + (1 << 32)) >> 11) as f64 / (1u64 << 53) as f64;
        elapsed_s -= (1.0 - uniform).ln() / f64::from(recorder.args.rate);
        let due_us = began_us + (elapsed_s * SECOND_US as f64) as u64;
        if let Some(early_us) = due_us.checked_sub(recorder.now_us()) {
            sleep(Duration::from_micros(early_us)).await;
        }
        let customer = recorder.any_customer(application.into());
        let asked = Reply {
            application,
            customer,
            due_us,
            cutoff: any_cutoff(application.into()),
            ..Reply::default()
        };
        tokio::spawn(apply(recorder.clone(), links.clone(), asked, storm));
    }
    Ok(())
}

async fn apply(recorder: Arc<Recorder>, links: Arc<[Arc<Link>]>, asked: Reply, storm: bool) {
    let (tries, patience) = if storm { (STORM_TRIES, STORM_RETRY_AFTER) } else { (2, HEDGE_AFTER) };
    let settled = |reply: &Reply| reply.answer.status >= DEGRADED || reply.http == 404;
    let mut last = None;
    for _ in 0..tries {
        let Some(link) = least_busy(&links, last).or_else(|| least_busy(&links, None).filter(|_| storm))
        else {
            break;
        };
        last = Some(link.index);
        let tried = tokio::spawn(link.clone().ask(recorder.clone(), asked));
        if matches!(timeout(patience, tried).await, Ok(Ok(reply)) if settled(&reply)) {
            break;
        }
    }
    if last.is_none() {
        recorder.note(Reply { sent_us: recorder.now_us(), ..asked });
    }
}

/// A gateway that falls silent keeps its requests in flight, and so is soon passed over.
fn least_busy(links: &[Arc<Link>], not_to: Option<u32>) -> Option<&Arc<Link>> {
    let open = links.iter().filter(|link| Some(link.index) != not_to && link.sender.borrow().is_some());
    let least = open.min_by_key(|link| link.in_flight.load(Relaxed));
    least.filter(|link| link.in_flight.load(Relaxed) < MAX_IN_FLIGHT_PER_LINK)
}
