//! Tells a gateway which of its customers have updates that it lacks. See [`commit::presence::Backlog`].

use std::{collections::HashMap, sync::Arc, time::Duration};

use anyhow::Result;
use charter::{CustomerKey, SignedVersion};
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
    async fn list(&self, signed: &SignedVersion, request: &BacklogRequest) -> Result<BacklogReply> {
        let (_, roster) = self.versions.with_roster(signed).await?;
        let (through, waiting) = self.waiting_after(request.since).await?;
        let mut reply = BacklogReply { through, ..BacklogReply::default() };
        let (mut rows, mut by_prefix) = (Vec::new(), HashMap::new());
        for (key, erases) in waiting {
            *by_prefix.entry(key.prefix()).or_default() |= erases;
            match roster.row_of_key(&key) {
                Some(row) => rows.push((row.0, erases)),
                None => reply.has_others = true,
            }
        }
        let added = (request.first_added..=u32::MAX).zip(&request.added);
        rows.extend(added.filter_map(|(row, prefix)| Some((row, *by_prefix.get(prefix)?))));
        rows.sort_unstable();
        for (row, erases) in rows {
            if erases { &mut reply.erased } else { &mut reply.changed }.push(row);
        }
        Ok(reply)
    }

    /// The customers in the next few entries, each with whether one erases them, and the position where those end.
    /// Nobody knows whose rows a loss held, so no list goes past one.
    async fn waiting_after(&self, since: u64) -> Result<(u64, HashMap<CustomerKey, bool>)> {
        let (began, head, mut through, mut waiting) =
            (Instant::now(), self.log.head(), since, HashMap::new());
        while through < head
            && (through == since || began.elapsed() < TURN)
            && let Some(segment) = self.log.segment(through + 1).await?
        {
            let first = through + 1;
            for entry in segment.entries().iter().filter(|entry| entry.position >= first) {
                let is_full = !waiting.is_empty() && waiting.len() + entry.keys().len() > ENTRY_ROWS;
                if is_full || entry.loss().is_some() {
                    return Ok((through, waiting));
                }
                entry.keys().for_each(|key| *waiting.entry(key).or_default() |= entry.erases);
                through = entry.position;
            }
            through = segment.last().max(first);
        }
        Ok((through, waiting))
    }
}
