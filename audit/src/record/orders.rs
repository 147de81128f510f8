//! An operator who seldom rests: one order after another, and `status` all the while.

use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;

use anyhow::Result;
use tokio::time::{sleep, timeout};

use super::{EXPELLED, ORDERS, Ordered, POLLS, Poll, RESTING, Recorder};
use crate::cast::LEAVERS;
use crate::files;
use crate::operator::{EPOCHS, Order};
use crate::world::{BANK, BROKEN_NIGHT};

/// A training, ten rollbacks between it and the one before, and a refresh.
const ORDERS_PER_ROUND: usize = 12;

/// Most versions differ from the one before, so that a mix of the two would show.
pub async fn order(recorder: Arc<Recorder>) -> Result<()> {
    let mut versions: Vec<u64> = Vec::new();
    let (mut trainings, mut last_night) = (0, None);
    let (mut leavers, mut was_expelled) = (LEAVERS, false);
    while !recorder.ending.load(Relaxed) {
        let night = std::fs::read_to_string(&recorder.args.night)?.trim().parse().ok();
        let resting = recorder.args.out.join(RESTING);
        if night.is_none() {
            std::fs::write(resting, "")?;
            sleep(Duration::from_millis(100)).await;
            continue;
        }
        if resting.exists() {
            std::fs::remove_file(resting)?;
        }
        if !was_expelled && recorder.args.out.join(EXPELLED).exists() {
            // Only a training can follow, and no rollback may cross it.
            (was_expelled, versions) = (true, Vec::new());
        }
        if night == Some(BROKEN_NIGHT) && night != last_night {
            // The gates should reject it, and it is not given again.
            versions.extend(give(&recorder, Order::Refresh { night: BROKEN_NIGHT }).await?);
            last_night = night;
        }
        let good_night = night.filter(|night| *night != BROKEN_NIGHT);
        let order = match (good_night, versions.len() % ORDERS_PER_ROUND, versions.iter().nth_back(1)) {
            (Some(night), turn, Some(_)) if turn == 0 || Some(night) != last_night => {
                // Later runs leave this customer out, so the twins must know which runs those are.
                if let Some(leaver) = leavers.next() {
                    recorder.members[BANK].erase(&recorder, leaver).await?;
                }
                Order::Refresh { night }
            }
            (Some(night), 1, _) | (Some(night), _, None) => {
                trainings += 1;
                Order::Train { night, epochs: EPOCHS[trainings % EPOCHS.len()] }
            }
            (_, _, before_served) => Order::Rollback { to: before_served.copied().unwrap_or(1) },
        };
        last_night = night;
        versions.push(insist(&recorder, order).await?);
    }
    Ok(())
}

/// A failed order is noted, and given again.
async fn insist(recorder: &Recorder, order: Order) -> Result<u64> {
    loop {
        match give(recorder, order).await? {
            Some(version) => return Ok(version),
            None => sleep(Duration::from_secs(2)).await,
        }
    }
}

async fn give(recorder: &Recorder, order: Order) -> Result<Option<u64>> {
    let sent_us = recorder.now_us();
    let outcome = recorder.args.operator.order(order).await.map_err(|error| error.to_string());
    let ordered = Ordered { sent_us, received_us: recorder.now_us(), order, outcome };
    files::append_line(&recorder.args.out.join(ORDERS), &ordered)?;
    Ok(ordered.outcome.ok().map(|published| published.version))
}

pub async fn poll(recorder: Arc<Recorder>) -> Result<()> {
    loop {
        let sent_us = recorder.now_us();
        if let Ok(Ok(status)) = timeout(Duration::from_secs(5), recorder.args.operator.status()).await {
            let poll = Poll { sent_us, received_us: recorder.now_us(), status };
            files::append_line(&recorder.args.out.join(POLLS), &poll)?;
        }
        sleep(Duration::from_millis(200)).await;
    }
}
