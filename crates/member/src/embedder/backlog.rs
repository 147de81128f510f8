//! Tells a gateway which of its customers have updates that it lacks. See [`commit::presence::Backlog`].

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
    time::Duration,
};

use anyhow::Result;
use charter::SignedVersion;
use cluster::{
    on_own_thread,
    wire::{BacklogReply, BacklogRequest, MAX_ASKED_CUSTOMERS},
};
use tokio::time::Instant;
use tonic::Status;
use updates::ENTRY_ROWS;

use super::Home;

/// How long one call spends reading the log.
const TURN: Duration = Duration::from_millis(300);

impl Home {
    pub async fn backlog(self: &Arc<Self>, request: BacklogRequest) -> Result<BacklogReply, Status> {
        let signed = (&request.version.clone().unwrap_or_default()).try_into()?;
        if !self.has_signed(&signed) || request.added.len() > MAX_ASKED_CUSTOMERS {
            return Err(Status::invalid_argument(format!(
                "ask about a version that this member has signed, and at most {MAX_ASKED_CUSTOMERS} added customers"
            )));
        }
        let (home, turn) = (self.clone(), self.listing.clone().lock_owned().await);
        let list = async move {
            let _turn = turn;
            home.list(&signed, &request).await
        };
        on_own_thread(list).await.map_err(|error| Status::unavailable(cluster::quote(format!("{error:#}"))))
    }

    /// The bank must not hear of a customer whom it does not have, so the reply holds rows, and no keys.
    /// Nobody knows whose rows a loss held, so no list goes past one.
    async fn list(&self, signed: &SignedVersion, request: &BacklogRequest) -> Result<BacklogReply> {
        let (_, roster) = self.versions.with_roster(signed).await?;
        let (began, has_sealed) = (Instant::now(), request.added_through == 0);
        let end = self.log.head().min(if has_sealed { u64::MAX } else { request.added_through });
        let mut reply = BacklogReply { through: request.since, ..BacklogReply::default() };
        // For each customer who has an update, whether one erases them.
        let mut sealed = BTreeMap::<u32, bool>::new();
        let mut added: HashMap<u64, Option<bool>> = request.added.iter().map(|&it| (it, None)).collect();
        let is_late = |through| through > request.since && began.elapsed() >= TURN;
        'log: while reply.through < end
            && let Some(segment) = self.log.segment(reply.through + 1).await?
        {
            let first = reply.through + 1;
            for entry in segment.entries().iter().filter(|entry| entry.position >= first) {
                if entry.loss().is_some() || reply.through >= end {
                    break 'log;
                }
                let rows = roster.rows_of_keys(&Vec::from_iter(entry.keys().filter(|_| has_sealed)));
                // Customers who are not on the roster take no room in the reply.
                let is_full = !sealed.is_empty() && sealed.len() + rows.iter().flatten().count() > ENTRY_ROWS;
                if is_full || is_late(reply.through) {
                    reply.has_more = true;
                    break 'log;
                }
                reply.has_others |= rows.contains(&None);
                rows.iter().flatten().for_each(|row| *sealed.entry(row.0).or_default() |= entry.erases);
                for key in entry.keys() {
                    if let Some(erases) = added.get_mut(&key.prefix()) {
                        *erases.get_or_insert_default() |= entry.erases;
                    }
                }
                reply.through = entry.position;
            }
            reply.through = segment.last().max(first);
            if reply.through < end && is_late(reply.through) {
                reply.has_more = true;
                break;
            }
        }
        let asked = (request.first_added..=u32::MAX).zip(&request.added);
        for (row, erases) in sealed.into_iter().chain(asked.filter_map(|(row, it)| Some((row, added[it]?)))) {
            if erases { &mut reply.erased } else { &mut reply.changed }.push(row);
        }
        Ok(reply)
    }
}
