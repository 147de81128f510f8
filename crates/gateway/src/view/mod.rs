//! What a request is answered from.

use std::sync::Arc;

use bundle::Snapshot;
use charter::MemberSet;
use commit::presence::Absence;
use futures::FutureExt;

pub use crate::versions::Versions as Views;
use crate::{answer::Refusal, presence::Partly, versions::Served};

/// How often one request may pin a version.
const PINS: usize = 3;

/// One version at one revision, and who was missing for it at one moment. All the answers of a call come from one.
pub struct View {
    pub snapshot: Arc<Snapshot>,
    pub missing: MemberSet,
    pub partly: Vec<Partly>,
    /// Whether every missing member was present within the charter's grace.
    pub recently_present: bool,
    /// No answer may name the version. Anyone's erasure may be overdue, or none of the bank's embedders, which
    /// keep the second copy of each decision, has answered a ping in time.
    pub is_withheld: bool,
}

impl Views {
    /// The view for every request that arrived before this call. With `None`, ask [`Self::settled`].
    pub fn current(&self) -> Option<Arc<View>> {
        self.wait().now_or_never()?.ok()
    }

    /// The same, but it may wait for the ledger, the members or the disk.
    pub async fn settled(&self) -> Result<Arc<View>, Refusal> {
        match self.current() {
            Some(view) => Ok(view),
            None => self.wait().await,
        }
    }

    async fn wait(&self) -> Result<Arc<View>, Refusal> {
        // The replies to pings may raise the floor, so it is checked again after the roll call. A request that a switch
        // has overtaken meanwhile starts afresh.
        for _ in 0..PINS {
            let Served { presence, .. } = self.pin().await?;
            let absence = presence.roll_call(self.patience).await?;
            let partly = presence.partly(&absence);
            // Those who are missing may be the only ones to remember a later version.
            let is_unsure = absence.missing.len() > 1 && !self.has_heard();
            if let Some((snapshot, behind)) = self.confirm(&presence) {
                let mut view = View::new(snapshot, &absence, partly, behind);
                view.is_withheld |= is_unsure;
                return Ok(Arc::new(view));
            }
        }
        Err(Refusal::CatchingUp)
    }
}

impl View {
    /// A member that is `behind`, whose acknowledged updates the snapshot lacks, is missing too, and has no grace.
    fn new(snapshot: Arc<Snapshot>, absence: &Absence, partly: Vec<Partly>, behind: MemberSet) -> Self {
        let (charter, bank) = (&snapshot.bundle.charter, snapshot.bundle.charter.bank());
        let unlisted = partly.iter().filter(|it| !it.holds_for(&snapshot)).map(|it| it.member);
        let behind: MemberSet = unlisted.chain(behind.iter()).collect();
        let missing = MemberSet::from_bits(absence.missing.bits() | behind.bits());
        let recently_present = behind.is_empty() && absence.longest < charter.policy.absence_grace();
        let is_withheld = [absence.unheard, absence.overdue, behind].iter().any(|it| it.contains(bank));
        Self { snapshot, missing, partly, recently_present, is_withheld }
    }
}
