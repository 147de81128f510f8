//! Open-loop load from a client that fails over. Every try is recorded, also the one that lost the race.

use std::sync::Arc;
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result};
use hyper::client::conn::http2::SendRequest;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::{Recorder, Reply, SECOND_US};
use crate::answer::DEGRADED;
use crate::gateway::{Body, Gateway, hear};
use crate::world::mix;

const LINKS_PER_GATEWAY: usize = 24;
const MAX_IN_FLIGHT_PER_LINK: u32 = 200;
const DROP_SILENT_LINK_AFTER: Duration = Duration::from_secs(3);
/// Leaves a second gateway time to answer within 150 ms.
const HEDGE_AFTER: Duration = Duration::from_millis(80);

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
    while recorder.args.operator.status().await?.version.is_none() {
        sleep(Duration::from_secs(1)).await;
    }
    sleep(Duration::from_secs(1)).await;
    let (began_us, mut elapsed_s) = (recorder.now_us(), 0.0);
    for application in 0.. {
        let uniform = (mix(u64::from(application) + (1 << 32)) >> 11) as f64 / (1u64 << 53) as f64;
        elapsed_s -= (1.0 - uniform).ln() / f64::from(recorder.args.rate);
        let due_us = began_us + (elapsed_s * SECOND_US as f64) as u64;
        if let Some(early_us) = due_us.checked_sub(recorder.now_us()) {
            sleep(Duration::from_micros(early_us)).await;
        }
        let customer = recorder.any_customer(application.into());
        let asked = Reply { application, customer, due_us, ..Reply::default() };
        tokio::spawn(apply(recorder.clone(), links.clone(), asked));
    }
    Ok(())
}

async fn apply(recorder: Arc<Recorder>, links: Arc<[Arc<Link>]>, asked: Reply) {
    let Some(first) = least_busy(&links, None) else {
        recorder.note(Reply { sent_us: recorder.now_us(), ..asked });
        return;
    };
    let tried = tokio::spawn(first.clone().ask(recorder.clone(), asked));
    let settled = |reply: &Reply| reply.answer.status >= DEGRADED || reply.http == 404;
    if !matches!(timeout(HEDGE_AFTER, tried).await, Ok(Ok(reply)) if settled(&reply))
        && let Some(second) = least_busy(&links, Some(first.index))
    {
        second.clone().ask(recorder, asked).await;
    }
}

/// A gateway that falls silent keeps its requests in flight, and so is soon passed over.
fn least_busy(links: &[Arc<Link>], not_to: Option<u32>) -> Option<&Arc<Link>> {
    let open = links.iter().filter(|link| Some(link.index) != not_to && link.sender.borrow().is_some());
    let least = open.min_by_key(|link| link.in_flight.load(Relaxed));
    least.filter(|link| link.in_flight.load(Relaxed) < MAX_IN_FLIGHT_PER_LINK)
}
