//! Finishing a switch that a leader has decided, and that nobody has activated.
//!
//! A gateway that starts meanwhile cannot tell such a switch from one that was served and then lost, so it refuses.
//! Scoring must outlast the coordinators, and a decision is final. So any gateway activates it, as a new leader would.

use std::convert::Infallible;

use anyhow::ensure;
use charter::Charter;
use cluster::{
    ledger::{Entry, Ledger},
    release::Release,
    retry::Failures,
    store::Store,
    wire,
};
use commit::{Phase, Record, Stage, UnchangedTimer};
use control::{
    clock,
    ledger::{
        keys::{self, RECORD},
        mirror,
    },
    voters::Voters,
};

use crate::limits;

pub struct Finisher<'a> {
    pub charter: &'a Charter,
    pub ledger: Ledger,
    pub store: &'a Store,
    pub voters: Voters,
}

impl Finisher<'_> {
    pub async fn keep(self) -> Infallible {
        let (mut unchanged, mut failures) = (UnchangedTimer::default(), Failures::default());
        loop {
            tokio::time::sleep(limits::LEDGER_REREAD).await;
            if let Ok((record, entry)) = keys::record_as_stored(&self.ledger).await
                && record.phase() == Some(Phase::Decided)
                && unchanged.observe(entry.clone(), clock::now()) >= limits::SWITCH_STRANDED_AFTER
            {
                failures.note(self.finish(record, &entry).await, "cannot finish the decided switch yet");
            }
        }
    }

    async fn finish(&self, decided: Record, entry: &Entry) -> anyhow::Result<()> {
        let writer = decided.release.as_ref().and_then(|it| it.parse().ok());
        // This release would drop whatever a later one has added to the record.
        ensure!(writer <= Some(Release::ours()), "a later release has decided it");
        let copy = mirror::newest(self.store).await?;
        ensure!(!decided.is_behind(&copy), mirror::STALE_LEDGER);
        // The store must know of the decision before any client sees the version.
        if copy != decided {
            mirror::write(self.store, &decided).await?;
        }

        self.voters.close(&self.ledger, &decided).await?;
        let active = activated(decided, self.charter);
        if self.ledger.put_while(RECORD, wire::json(&active), &[], Some(entry)).await?.is_some() {
            let version = active.serving.version().unwrap_or_default();
            tracing::warn!(%version, "no coordinator has finished the switch, so this gateway has");
            mirror::write(self.store, &active).await?;
        }
        Ok(())
    }
}

fn activated(mut record: Record, charter: &Charter) -> Record {
    // A charter that the run's has replaced must not have any version deleted.
    let is_in_force = charter.descends_from(record.run_mut().charter);
    let keep_versions = if is_in_force { charter.keep_versions } else { usize::MAX };
    record.run_mut().reach(Stage::Ended, clock::unix_ms());
    record.activate(keep_versions, charter.serving.lease());
    // A restore may have taken back a leader's own next write, whose copy could still reach the store.
    Record { sequence: record.sequence + 2, ..record }
}
