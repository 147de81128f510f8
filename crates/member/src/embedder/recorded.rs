//! What the gateways have on their disks of how far this member's log has come.
//!
//! If the member's store and journals are lost together, nothing else can show that an update went with them. So none is
//! acknowledged until a gateway has recorded it. See `journal/acknowledging-after-the-bank.md`.

use anyhow::{Result, anyhow, bail};
use charter::{BatchId, CursorSet, Digest};
use cluster::wire::{self, RecordReply, RecordRequest};
use tokio::time::timeout;
use tonic::Status;

use super::Home;
use crate::timers;

const UNRECORDED: &str = "no gateway of the bank's has recorded this submission, so its loss could go unnoticed. It \
                          may yet be applied; send it again under the same ID";

impl Home {
    /// Takes in what one gateway has on its disk, and replies once there is more for it to record.
    pub async fn record(&self, request: RecordRequest) -> Result<RecordReply, Status> {
        let told = wire::cursor_set(&request.recorded)?;
        self.recorded.send_modify(|recorded| {
            for cursor in told.iter() {
                if !recorded.covers(cursor) && cursor.is_by(&self.key) {
                    recorded.insert(cursor);
                }
            }
        });
        let mut changes = self.log.changes();
        let news =
            async { while told.covers(&self.signed_cursors()[0]) && changes.changed().await.is_ok() {} };
        self.node.stopping.run_until_cancelled(timeout(timers::NEWS_AWAITED_FOR, news)).await;
        Ok(RecordReply { cursor: self.signed_cursors()[0].to_bytes().into() })
    }

    /// Waits until a gateway has recorded these submissions, which have been committed.
    pub async fn until_recorded(&self, ids: impl IntoIterator<Item = Digest>) -> Result<()> {
        let mut batches = Vec::from_iter(self.with_index(ids, |index, id| Some(index.submission(id)?.batch)));
        batches.dedup();
        let mut calls = self.recorded.subscribe();
        let recorded = async {
            while !self.is_recorded(&batches) {
                // A gateway whose disk is merely slow goes on calling.
                let call = timeout(timers::ASKED_WITHIN, calls.changed());
                if !matches!(self.node.stopping.run_until_cancelled(call).await, Some(Ok(_))) {
                    bail!(UNRECORDED);
                }
            }
            Ok(())
        };
        timeout(timers::RECORD_AWAITED_FOR, recorded).await.map_err(|_| anyhow!(UNRECORDED))?
    }

    fn is_recorded(&self, batches: &[BatchId]) -> bool {
        let recorded: CursorSet = self.recorded.borrow().clone();
        let index = self.log.index();
        let exact = Vec::from_iter(recorded.iter().map(|cursor| index.expand(cursor)));
        batches.iter().all(|&batch| exact.iter().any(|cursor| cursor.contains(batch)))
    }
}
