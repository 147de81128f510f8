//! Tells a gateway which of its customers have updates that it lacks. See [`commit::presence::Backlog`].

use std::{
    collections::{BTreeMap, HashMap},
    sync::Arc,
};

use anyhow::Result;
use charter::{CustomerKey, LogCursor, SignedVersion};
use cluster::{
    on_own_thread,
    wire::{self, BacklogReply, BacklogRequest, MAX_ASKED_CUSTOMERS},
};
use tonic::Status;
use updates::{Effect, PART_ROWS, StepKind};

use super::Home;

/// One call reads at most this many of the log's rows, or this many submissions.
const ROWS_PER_CALL: usize = 8 * PART_ROWS;
const SUBMISSIONS_PER_CALL: usize = 4096;

/// One submission that a gateway lacks, or a piece of a large one.
struct Waiting {
    customers: Vec<CustomerKey>,
    /// For each customer, whether the submission makes them unknown, as the bank's erasure or withdrawal does.
    removes: Vec<bool>,
    through: LogCursor,
}

impl Home {
    pub async fn backlog(self: &Arc<Self>, request: BacklogRequest) -> Result<BacklogReply, Status> {
        let signed = (&request.version.clone().unwrap_or_default()).try_into()?;
        if !self.has_signed(&signed) || request.added.len() > MAX_ASKED_CUSTOMERS {
            return Err(Status::invalid_argument(format!(
                "ask about a version that this member has signed, and at most {MAX_ASKED_CUSTOMERS} added customers"
            )));
        }
        let span = [wire::log_cursor(&request.since)?, wire::log_cursor(&request.through)?];
        let (home, turn) = (self.clone(), self.listing.clone().lock_owned().await);
        let list = async move {
            let _turn = turn;
            home.list(&signed, &request, span).await
        };
        on_own_thread(list).await.map_err(|error| Status::unavailable(cluster::quote(format!("{error:#}"))))
    }

    /// Lists the customers with updates between two cursors. The reply has roster rows and no keys, since the bank must
    /// not hear of a customer whom it does not have.
    async fn list(
        &self,
        signed: &SignedVersion,
        request: &BacklogRequest,
        span: [LogCursor; 2],
    ) -> Result<BacklogReply> {
        let (_, table) = self.versions.with_table(signed).await?;
        let [mut listed, through] = span.map(|it| self.log.index().expand(&it));
        let (waiting, has_more) = self.waiting(&listed, &through);
        let mut reply = BacklogReply { has_more, ..BacklogReply::default() };
        // For each row that has an update, whether some update makes its customer unknown.
        let mut sealed = BTreeMap::<u32, bool>::new();
        let mut added: HashMap<u64, Option<bool>> = request.added.iter().map(|&it| (it, None)).collect();
        for Waiting { customers, removes, through } in waiting {
            let rows = table.roster.rows_of_keys(if request.leaves_out_roster { &[] } else { &customers });
            // Customers who are not on the roster take no room in the reply.
            if !sealed.is_empty() && sealed.len() + rows.iter().flatten().count() > PART_ROWS {
                reply.has_more = true;
                break;
            }
            reply.has_others |= rows.contains(&None);
            reply.removes_others |= rows.iter().zip(&removes).any(|(row, &removes)| row.is_none() && removes);
            for (row, removes) in rows.iter().zip(&removes).filter_map(|(row, it)| Some(((*row)?, it))) {
                *sealed.entry(row.0).or_default() |= removes;
            }
            for (customer, removes) in customers.iter().zip(removes) {
                if let Some(is_removed) = added.get_mut(&customer.prefix()) {
                    *is_removed.get_or_insert_default() |= removes;
                }
            }
            listed = through;
        }
        // An ID that has not been counted as new is always reported as changed, which is safe. A true answer would let
        // the bank ask here about anyone, past the member's limit.
        let book = &self.admissions.book;
        if !self.is_bank && !added.is_empty() && book.read_limit().await?.is_some() {
            // A gateway keeps the answer, so it must not rest on notes that have yet to be read.
            if added.keys().any(|&id| !book.known.read().has(id)) {
                book.glance().await?;
                book.learn().await?;
            }
            let known = book.known.read();
            added.iter_mut().filter(|(id, _)| !known.has(**id)).for_each(|(_, it)| *it = Some(false));
        }
        let asked = (request.first_added..=u32::MAX).zip(&request.added);
        for (row, removes) in sealed.into_iter().chain(asked.filter_map(|(row, it)| Some((row, added[it]?))))
        {
            if removes { &mut reply.erased } else { &mut reply.changed }.push(row);
        }
        reply.through = self.log.index().shorten(&listed).to_bytes().into();
        Ok(reply)
    }

    /// The submissions that `through` has and `since` lacks, and whether there are more than fit in one call. It stops
    /// at a gap, since nobody knows whose rows that held.
    fn waiting(&self, since: &LogCursor, through: &LogCursor) -> (Vec<Waiting>, bool) {
        let index = self.log.index();
        let (mut waiting, mut reached, mut rows) = (Vec::new(), since.clone(), 0);
        for step in index.outside(since) {
            let mut further = reached.clone();
            step.advance(&mut further);
            if !through.covers(&further) {
                continue;
            }
            if rows >= ROWS_PER_CALL || waiting.len() >= SUBMISSIONS_PER_CALL {
                return (waiting, true);
            }
            // Another member's copy of an erasure changes nothing that it has sent.
            let effects =
                if step.kind() == StepKind::Erasure && !self.is_bank { Vec::new() } else { step.effects() };
            let removals =
                effects.into_iter().map(|(key, effect)| (key, self.is_bank && effect != Effect::Row));
            let (customers, removes): (Vec<_>, _) = removals.unzip();
            (rows, reached) = (rows + customers.len(), further);
            waiting.push(Waiting { customers, removes, through: reached.clone() });
        }
        (waiting, false)
    }
}
